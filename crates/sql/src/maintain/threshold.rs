//! Compares many rows with one that keeps changing, as in `balance > (SELECT avg(balance) ...)`.
//!
//! A plain join would test every row again at each change. So the rows are arranged by *band*, a short range of the
//! value that they compare. Those in the threshold's own band are tested. The others pass or fail with their band, which
//! is decided again only when the threshold moves to another.

use arrow::datatypes::DataType;
use dataflow::{Flow, Reducer};
use datafusion::logical_expr::Operator;

use super::Maintainer;
use super::rows::Rows;
use crate::Result;
use crate::kernel::Kernel;
use crate::scalar::{Column, Columns, Op, Scalar, build};
use crate::tree::{JoinKey, with_used};

/// A band is the floats that differ in only this many last bits, a 4,096th of the range between two powers of two.
const BAND_BITS: i64 = 40;

impl Maintainer<'_> {
    /// The `needed` columns of the rows of `many` that pass `tests`, if the only use of `single` is one comparison.
    pub(super) fn against_threshold(
        &mut self,
        many: &Rows,
        single: &Rows,
        tests: &[Scalar],
        needed: &Columns,
    ) -> Result<Option<Rows>> {
        let (own, other): (Columns, Columns) =
            (many.defined.keys().cloned().collect(), single.defined.keys().cloned().collect());
        let ([test], []) = (tests, &single.among(needed)[..]) else { return Ok(None) };
        let mut sides = test.comparisons().into_iter().filter(|_| !test.uses_now());
        let Some((value, operator, threshold)) = sides.find(|(a, _, b)| a.uses_only(&own) && b.uses_only(&other))
        else {
            return Ok(None);
        };
        let beyond = match operator {
            Operator::Gt | Operator::GtEq => Operator::Gt,
            Operator::Lt | Operator::LtEq => Operator::Lt,
            _ => return Ok(None),
        };
        let Some((band, edge)) = band(value).zip(band(threshold)) else { return Ok(None) };
        let (key, edge_column) = (self.scratch(&DataType::Int64), self.scratch(&DataType::Int64));
        let on = |right: &Scalar| [JoinKey { left: key.scalar(), right: right.clone(), nulls_match: true }];
        let (outputs, carried) = (many.among(needed), with_used(needed, [test]));
        let present = many.clone().filter([&build::not(build::is_null(value.clone()))]);
        let banded = self.arrange(&present, &[band], &carried, false)?.naming([(&key, 0)]);
        let (bands, columns) = self.occupied(&banded, many.unique)?;
        let mut single = single.clone();
        if threshold.can_fail() {
            let (any_row, _) = self.distinct(&bands, &[])?;
            single = self.equijoin(single, any_row, &[], &carried)?;
        }
        let near = self.equijoin(banded.clone(), single.clone(), &on(&edge), &carried)?.filter([test]);
        let edges = Rows::of(single.flow(&[edge])?, [&edge_column]);
        let passes = build::test(columns[0].scalar(), beyond, edge_column.scalar());
        let passing = self.equijoin(bands, edges, &[], &passes.columns())?.filter([&passes]);
        let far = self.equijoin(banded, passing, &on(&columns[0].scalar()), needed)?;
        let flow = Flow::union(vec![near.flow_of(&outputs)?, far.flow_of(&outputs)?])?;
        Ok(Some(Rows { key: many.key_among(&outputs), ..Rows::of(flow, &outputs) }))
    }

    /// The bands that have rows. Unless counts are all `positive`, those of different rows could add up to none.
    fn occupied(&mut self, banded: &Rows, positive: bool) -> Result<(Rows, Vec<Column>)> {
        let mut rows =
            banded.flow_resolved(&Vec::from_iter((0..banded.width()).map(|position| banded.at(position))))?;
        if !positive {
            let mut present = |flow| {
                let id = self.plan.derive(flow, banded.width(), Some(Reducer::Accumulate(Vec::new())))?;
                self.plan.get(id)
            };
            rows = Flow::union(vec![present(rows.clone())?, present(rows.negate())?])?;
        }
        let band = self.scratch(&DataType::Int64);
        self.distinct(&Rows::of(rows, [&band]), &[band.scalar()])
    }
}

/// A larger value is never in a lower band.
fn band(value: &Scalar) -> Option<Scalar> {
    let number = match value.data_type() {
        DataType::Date32 => build::cast(value.clone(), &DataType::Int32),
        DataType::Timestamp(..) => build::cast(value.clone(), &DataType::Int64),
        number if number.is_numeric() => value.clone(),
        _ => return None,
    };
    let ordinal = build::kernel(Kernel::Ordinal, vec![build::cast(number, &DataType::Float64)], DataType::Int64);
    let shift = Op::Infix(Operator::BitwiseShiftRight);
    Some(build::call(shift, vec![ordinal, build::literal(BAND_BITS)], DataType::Int64))
}
