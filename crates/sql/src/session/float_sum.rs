//! `sum` of floats for one-off queries: exact, and rounded once, as in views.
//!
//! Rows arrive from the workers in no fixed order, so a running float would give different answers for one time.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use dataflow::Exact;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};

use crate::Error;
use crate::kernel::out_of_range;

/// Its arguments are a float, and how many times to add it. With `DISTINCT`, each float is added once.
pub fn udaf() -> Arc<AggregateUDF> {
    static SUM: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
        let (inputs, result) = (vec![DataType::Float64, DataType::Int64], Arc::new(DataType::Float64));
        let state = Arc::new(vec![DataType::new_list(DataType::Float64, true), DataType::Int64]);
        let start = Arc::new(|args: AccumulatorArgs| {
            Ok(Box::new(Sum { seen: args.is_distinct.then(HashSet::new), ..Sum::default() }) as _)
        });
        Arc::new(create_udaf("exact_sum", inputs, result, Volatility::Immutable, start, state))
    });
    SUM.clone()
}

#[derive(Debug, Default)]
struct Sum {
    total: Exact,
    terms: i64,
    /// With `DISTINCT`, the bits of the terms. Equal floats have equal bits.
    seen: Option<HashSet<u64>>,
}

impl Sum {
    fn add(&mut self, args: &[ArrayRef], sign: i64) -> Result<()> {
        for (value, &times) in
            args[0].as_primitive::<Float64Type>().iter().zip(args[1].as_primitive::<Int64Type>().values())
        {
            if let Some(value) = value
                && self.seen.as_mut().is_none_or(|seen| seen.insert(value.to_bits()))
            {
                self.total.add_float(value, times.saturating_mul(sign));
                self.terms = self.terms.saturating_add(times.saturating_mul(sign));
            }
        }
        Ok(())
    }
}

fn rounded(total: &Exact) -> Result<f64> {
    total.to_f64().ok_or_else(|| out_of_range(&repr::SqlType::Float64).raise())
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
        Ok(ScalarValue::Float64((self.terms > 0).then(|| rounded(&self.total)).transpose()?))
    }

    fn size(&self) -> usize {
        // The digits of an exact sum seldom take more than this again.
        4 * size_of::<Self>()
    }

    /// Floats that add up to the total exactly.
    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        if self.seen.is_some() {
            return Err(Error::internal("a sum of distinct floats is computed in two phases").raise());
        }
        let (mut rest, mut parts) = (self.total.clone(), Vec::new());
        loop {
            let part = rounded(&rest)?;
            parts.push(ScalarValue::from(part));
            if part == 0.0 || !part.is_finite() {
                return Ok(vec![
                    ScalarValue::List(ScalarValue::new_list(&parts, &DataType::Float64, true)),
                    self.terms.into(),
                ]);
            }
            rest.add_float(part, -1);
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for parts in states[0].as_list::<i32>().iter().flatten() {
            parts.as_primitive::<Float64Type>().iter().flatten().for_each(|part| self.total.add_float(part, 1));
        }
        self.terms = states[1].as_primitive::<Int64Type>().iter().flatten().fold(self.terms, i64::saturating_add);
        Ok(())
    }
}
