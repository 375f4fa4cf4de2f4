//! Gives a join one more key, if it asks that one side's value be within a fixed distance of the other's.
//!
//! Values are cut into cells as wide as the range, which then touches at most two. A change meets only the rows of those.

use dataflow::Flow;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::Maintainer;
use super::join::{Condition, scalars};
use super::rows::Rows;
use super::threshold::inequality;
use crate::Result;
use crate::kernel::{Arithmetic, Kernel};
use crate::logical_plan::{JoinKey, with_used};
use crate::scalar::{Columns, Scalar, build};

/// That `value`, of one side, is at least or at most `base`, of the other, plus `offset`.
struct Bound<'a> {
    value: &'a Scalar,
    base: &'a Scalar,
    offset: i128,
    is_lower: bool,
}

impl Maintainer<'_> {
    /// Pairs of rows, each at most once, that have equal keys, and among which are all that pass the `rest`.
    pub(super) fn within_range(
        &mut self,
        left: &Rows,
        right: &Rows,
        Condition { keys, rest }: &Condition,
        needed: &Columns,
    ) -> Result<Option<Rows>> {
        let bounds = Vec::from_iter(rest.iter().filter_map(|test| bound(test, left, right)));
        let mut pairs = bounds.iter().flat_map(|lower| bounds.iter().map(move |upper| (lower, upper)));
        let is_range = |(a, b): &(&Bound, &Bound)| a.is_lower && !b.is_lower && a.value == b.value && a.base == b.base;
        let Some((lower, upper)) = pairs.find(is_range) else { return Ok(None) };
        let cell = |number: &Scalar, offset: i128| {
            let exact = |number: i128| build::literal(ScalarValue::Decimal128(Some(number), 20, 0));
            let whole = if number.data_type() == SqlType::Date {
                build::cast(number.clone(), &SqlType::Int32)
            } else {
                number.clone()
            };
            // An infinite time stays where it is, whatever is added to it.
            let offset = match number.data_type().is_temporal() && offset != 0 {
                true => build::case([(build::is_finite(number.clone()), exact(offset))], exact(0)),
                false => exact(offset),
            };
            let moved = build::arithmetic(build::cast(whole, &SqlType::Int64), Arithmetic::Add, offset)?;
            let clamped = build::kernel(Kernel::FirstWhole { strictly: false }, vec![moved], SqlType::Int64);
            let width = (upper.offset - lower.offset).clamp(2, i64::MAX.into()) as i64;
            build::arithmetic(clamped, Arithmetic::Divide, build::literal(width))
        };
        let (first, columns) =
            (cell(lower.base, lower.offset)?, right.among(&with_used(needed, keys.iter().map(|key| &key.right))));
        let second = build::arithmetic(first.clone(), Arithmetic::Add, build::literal(1_i64))?;
        let copies = [first, second].map(|cell| right.flow(&[scalars(&columns), vec![cell]].concat()));
        let key = self.scratch(&SqlType::Int64);
        let copies = Rows::of(Flow::union(copies.into_iter().collect::<Result<_>>()?)?, columns.iter().chain([&key]));
        let key = JoinKey { left: cell(lower.value, 0)?, right: key.scalar(), nulls_match: false };
        self.equijoin(left.clone(), copies, &[&keys[..], &[key]].concat(), needed).map(Some)
    }
}

fn bound<'a>(test: &'a Scalar, left: &Rows, right: &Rows) -> Option<Bound<'a>> {
    let (value, operator, base) = inequality(test, left, right)?;
    let is_lower = operator == Operator::Gt;
    let ((value, less), (base, more)) = (value.without_offset(), base.without_offset());
    let is_whole = matches!(
        value.data_type(),
        SqlType::Int16 | SqlType::Int32 | SqlType::Int64 | SqlType::Date | SqlType::Timestamp(..)
    );
    (is_whole && !value.can_fail() && !base.can_fail() && (more - less).abs() < 1 << 61).then_some(Bound {
        value,
        base,
        offset: more - less,
        is_lower,
    })
}
