//! Compares many rows with an aggregate that keeps changing, as in `balance > (SELECT avg(balance) ...)`.
//!
//! A plain join would test every row of the group again at each change. So the rows are arranged by *band*, a short
//! range of the value that they compare. Those in the threshold's own band are tested. The others pass or fail with
//! their band, which is decided again only when the threshold moves to another.

use dataflow::{Flow, Reducer};
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::Maintainer;
use super::join::{Condition, scalars};
use super::rows::Rows;
use crate::Result;
use crate::kernel::{Kernel, OnBytes};
use crate::logical_plan::{JoinKey, with_used};
use crate::scalar::{Column, Columns, Op, Scalar, build};

/// A band is the floats that differ in only this many last bits, a 4,096th of the range between two powers of two.
const BAND_BITS: i64 = 40;

impl Maintainer<'_> {
    /// The `needed` columns of the rows of `many` that have a match, if each meets one row of `groups`, and the only
    /// use of that row is one comparison.
    pub(super) fn against_threshold(
        &mut self,
        many: &Rows,
        groups: &Rows,
        condition: &Condition,
        needed: &Columns,
    ) -> Result<Option<Rows>> {
        let (values, group_keys): (Vec<_>, Vec<_>) =
            condition.keys.iter().map(|key| (key.left.clone(), key.right.clone())).unzip();
        let is_threshold = (groups.is_single() || groups.aggregated)
            && groups.is_unique_on(&group_keys)
            && !many.is_unique_on(&values)
            && !self.is_of_working_rows(many);
        let ([test], [], true) = (&condition.rest[..], &groups.among(needed)[..], is_threshold) else {
            return Ok(None);
        };
        let Some((value, beyond, threshold)) = inequality(test, many, groups) else { return Ok(None) };
        // What could fail must not be evaluated for rows that meet no group.
        let bands = band(value).zip(band(threshold)).filter(|_| values.is_empty() || !value.can_fail());
        let Some((band, edge)) = bands else { return Ok(None) };

        // The rows are arranged by their join's keys and then their band, under these columns.
        let (values, width) = ([values, vec![band]].concat(), group_keys.len());
        let own = Vec::from_iter(values.iter().map(|value| self.scratch(&value.data_type())));
        let on = |lefts: &[Column], rights: &[Scalar]| {
            let nulls_match = |index: usize| condition.keys.get(index).is_none_or(|key| key.nulls_match);
            let key = |(index, (left, right)): (usize, (&Column, &Scalar))| JoinKey {
                left: left.scalar(),
                right: right.clone(),
                nulls_match: nulls_match(index),
            };
            Vec::from_iter(lefts.iter().zip(rights).enumerate().map(key))
        };
        let (outputs, carried) = (many.among(needed), with_used(needed, group_keys.iter().chain([test])));
        let present = many.clone().filter([&build::not(build::is_null(value.clone()))]);
        let banded = self.arrange(&present, &values, &carried, false)?.naming(own.iter().zip(0..));
        let (bands, occupied) = self.occupied(&banded, width + 1, many.unique)?;
        let mut groups = groups.clone();
        if threshold.can_fail() {
            let (met, columns) = self.distinct(&bands, &scalars(&occupied[..width]))?;
            groups = self.equijoin(met, groups, &on(&columns, &group_keys), &carried)?;
        }
        let places = [group_keys, vec![edge]].concat();
        let near = self.equijoin(banded.clone(), groups.clone(), &on(&own, &places), &carried)?.filter([test]);

        let columns = Vec::from_iter(places.iter().map(|place| self.scratch(&place.data_type())));
        let edges = Rows::of(groups.flow(&places)?, &columns);
        let passes = build::test(occupied[width].scalar(), beyond, columns[width].scalar());
        let kept = with_used(&occupied.iter().cloned().collect(), [&passes]);
        let passing =
            self.equijoin(bands, edges, &on(&occupied[..width], &scalars(&columns)), &kept)?.filter([&passes]);
        let far = self.equijoin(banded, passing, &on(&own, &scalars(&occupied)), needed)?;
        let flow = Flow::union(vec![near.flow_of(&outputs)?, far.flow_of(&outputs)?])?;
        Ok(Some(Rows { key: many.key_among(&outputs), ..Rows::of(flow, &outputs) }))
    }

    /// The first `keys` columns of some row. Unless counts are all `positive`, those of a band could add up to none.
    fn occupied(&mut self, banded: &Rows, keys: usize, positive: bool) -> Result<(Rows, Vec<Column>)> {
        let mut rows =
            banded.flow_resolved(&Vec::from_iter((0..banded.width()).map(|position| banded.at(position))))?;
        if !positive {
            let mut present = |flow| {
                let id = self.plan.derive(flow, banded.width(), Some(Reducer::Accumulate(Vec::new())))?;
                self.plan.get(id)
            };
            rows = Flow::union(vec![present(rows.clone())?, present(rows.negate())?])?;
        }
        let columns = Vec::from_iter((0..keys).map(|position| self.scratch(&banded.at(position).data_type())));
        self.distinct(&Rows::of(rows, &columns), &scalars(&columns))
    }
}

/// What `test` compares of each side, and the strict form of its operator.
pub fn inequality<'a>(test: &'a Scalar, left: &Rows, right: &Rows) -> Option<(&'a Scalar, Operator, &'a Scalar)> {
    let [left, right]: [Columns; 2] = [left, right].map(|side| side.defined.keys().cloned().collect());
    let mut sides = test.comparisons().into_iter().filter(|_| !test.uses_now());
    match sides.find(|(a, _, b)| a.uses_only(&left) && b.uses_only(&right))? {
        (a, Operator::Gt | Operator::GtEq, b) => Some((a, Operator::Gt, b)),
        (a, Operator::Lt | Operator::LtEq, b) => Some((a, Operator::Lt, b)),
        _ => None,
    }
}

/// A larger value is never in a lower band.
fn band(value: &Scalar) -> Option<Scalar> {
    let number = match value.data_type() {
        SqlType::Date => build::cast(value.clone(), &SqlType::Int32),
        SqlType::Timestamp(..) => build::cast(value.clone(), &SqlType::Int64),
        SqlType::Bytea => {
            return Some(build::kernel(Kernel::OnBytes(OnBytes::Prefix), vec![value.clone()], SqlType::Int64));
        }
        number if number.is_numeric() => value.clone(),
        _ => return None,
    };
    let ordinal = build::ordinal(number);
    let shift = Op::Infix(Operator::BitwiseShiftRight);
    Some(build::call(shift, vec![ordinal, build::literal(BAND_BITS)], SqlType::Int64))
}
