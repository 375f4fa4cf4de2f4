//! `sum` of floats and of `NUMERIC`s for one-off queries: exact, as in views, and for floats rounded once.
//!
//! Rows arrive from the workers in no fixed order, so a running float would give different answers for one time.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use dataflow::Exact;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};
use repr::{Numeric, SqlType};

use crate::Error;
use crate::kernel::out_of_range;

/// Its arguments are a value of `data_type`, and how many times to add it. With `DISTINCT`, each value is added once.
/// A `BYTEA` is an owner's encoded sum.
pub fn udaf(data_type: &SqlType, result: &SqlType) -> Arc<AggregateUDF> {
    let result = if *data_type == SqlType::Bytea { result } else { data_type }.arrow();
    let is_of_floats = result.is_floating();
    let inputs = vec![data_type.arrow(), DataType::Int64];
    let state = Arc::new(vec![DataType::Binary, DataType::Int64]);
    let start = Arc::new(move |args: AccumulatorArgs| {
        Ok(Box::new(Sum { is_of_floats, seen: args.is_distinct.then(HashSet::new), ..Sum::default() }) as _)
    });
    Arc::new(create_udaf("exact_sum", inputs, Arc::new(result), Volatility::Immutable, start, state))
}

fn decode(part: &[u8]) -> Result<Exact> {
    Exact::decode(part).ok_or_else(|| Error::internal("a partial sum is damaged").raise())
}

#[derive(Debug, Default)]
struct Sum {
    is_of_floats: bool,
    total: Exact,
    terms: i64,
    /// With `DISTINCT`, the terms so far.
    seen: Option<HashSet<ScalarValue>>,
}

impl Sum {
    fn add(&mut self, args: &[ArrayRef], sign: i64) -> Result<()> {
        let values = &args[0];
        let counts = args[1].as_primitive::<Int64Type>().values();
        let floats = values.as_primitive_opt::<Float64Type>();
        for row in (0..values.len()).filter(|&row| values.is_valid(row)) {
            if let Some(seen) = &mut self.seen
                && !seen.insert(ScalarValue::try_from_array(values, row)?)
            {
                continue;
            }
            let times = counts[row].saturating_mul(sign);
            match floats {
                Some(floats) => self.total.add_float(floats.value(row), times),
                None if let Some(parts) = values.as_binary_opt::<i32>() => {
                    self.total.add(&decode(parts.value(row))?, times)
                }
                None => self.total.add_numeric(values.as_string::<i32>().value(row), times),
            }
            // A partial sum's weight does not say how many terms it has.
            let is_partial = values.as_binary_opt::<i32>().is_some();
            self.terms = self.terms.saturating_add(if is_partial { sign } else { times });
        }
        Ok(())
    }
}

impl Accumulator for Sum {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.add(args, 1)
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.add(args, -1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let total = Some(&self.total).filter(|_| self.terms > 0);
        if self.is_of_floats {
            let rounded = |total: &Exact| total.to_f64().ok_or_else(|| out_of_range(&SqlType::Float64).raise());
            return Ok(ScalarValue::Float64(total.map(rounded).transpose()?));
        }
        let text =
            |total: &Exact| total.to_numeric().map(|sum| sum.to_string()).ok_or_else(|| Numeric::overflow().raise());
        Ok(ScalarValue::Utf8(total.map(text).transpose()?))
    }

    fn size(&self) -> usize {
        // The digits of an exact sum seldom take more than this again.
        4 * size_of::<Self>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        if self.seen.is_some() {
            return Err(Error::internal("a sum of distinct values is computed in two phases").raise());
        }
        Ok(vec![ScalarValue::Binary(Some(self.total.encode())), self.terms.into()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for part in states[0].as_binary::<i32>().iter().flatten() {
            self.total.add(&decode(part)?, 1);
        }
        self.terms = states[1].as_primitive::<Int64Type>().iter().flatten().fold(self.terms, i64::saturating_add);
        Ok(())
    }
}
