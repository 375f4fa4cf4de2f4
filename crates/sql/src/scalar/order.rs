//! Expressions that keep the order of what they are computed from.

use datafusion::common::ScalarValue;
use repr::SqlType;

use super::{Op, Scalar, build};
use crate::kernel::{Arithmetic, Kernel, MICROS_PER_DAY};
use crate::types;

impl Scalar {
    /// Takes literal amounts off a whole number or a time, whose unit stays the same.
    pub fn without_offset(&self) -> (&Self, i128) {
        let amount = |literal: &ScalarValue| match *literal {
            ScalarValue::Int16(amount) => amount.map(i128::from),
            ScalarValue::Int32(amount) => amount.map(i128::from),
            ScalarValue::Int64(amount) => amount.map(i128::from),
            ScalarValue::IntervalMonthDayNano(Some(by)) if by.months == 0 => {
                Some(i128::from(by.days) * i128::from(MICROS_PER_DAY) + i128::from(by.nanoseconds / 1000))
            }
            _ => None,
        };
        let (inner, step) = match self.as_call() {
            Some((Op::Kernel(Kernel::Cast), [inner])) => {
                let (from, to) = (inner.data_type(), self.data_type());
                let widens = types::always_converts(&from, &to) && (to.is_integer() || to.is_temporal());
                (inner, widens.then_some(0))
            }
            Some((Op::Kernel(Kernel::Arithmetic(Arithmetic::Add)), [inner, Scalar::Literal(by, _)])) => {
                (inner, amount(by))
            }
            Some((Op::Kernel(Kernel::Arithmetic(Arithmetic::Subtract)), [inner, Scalar::Literal(by, _)])) => {
                (inner, amount(by).map(|by| -by))
            }
            _ => (self, None),
        };
        let Some(step) = step else { return (self, 0) };
        let (inner, offset) = inner.without_offset();
        (inner, offset + step)
    }

    /// Whether it is sure not to fall as `other` rises, and is NULL just where that is.
    pub fn rises_with(&self, other: &Self) -> bool {
        let (own, other) = (self.in_sql_order(), other.in_sql_order());
        if own == other || own.without_offset().0 == other.without_offset().0 {
            return true;
        }
        match own.as_call() {
            Some((Op::Kernel(Kernel::Cast), [inner])) => {
                let is_of = |kind: fn(&SqlType) -> bool| kind(&inner.data_type()) && kind(&own.data_type());
                (is_of(SqlType::is_numeric) || is_of(|it| matches!(it, SqlType::Text | SqlType::Varchar)))
                    && inner.rises_with(other)
            }
            _ => false,
        }
    }

    /// The value that this stands for in a sort or an extreme.
    fn in_sql_order(&self) -> &Self {
        let Some((_, [value])) = self.as_call() else { return self };
        let stands_for_it = match value.data_type() {
            float if float.is_floating() => *self == build::ordinal(value.clone()),
            own if build::needs_sort_key(&own) => {
                [build::sortable, build::packed].iter().any(|of| *self == of(value.clone()))
            }
            _ => false,
        };
        if stands_for_it { value } else { self }
    }
}
