//! The bounds on a number that a query checks row by row.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{Float64Type, Int64Type};
use repr::SqlType;
use serde::{Deserialize, Serialize};

use super::calendar::civil;
use super::{convert, infinite};
use crate::{Error, Result, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Limit {
    SubqueryRows,
    RowsOfKey,
    TextBytes,
    /// A year that is not 0.
    Year,
    /// An hour, a minute or a second, from 0 to this.
    Clock(u8),
    /// A timestamp whose fields can be told.
    Calendar,
    /// A character's number, which is above 0.
    CharacterCode,
    /// A date or a timestamp that is not infinite.
    Finite,
    /// How many sums did not fit their type, which is none.
    Overflows,
}

impl Limit {
    pub(super) fn check(self, amounts: &ArrayRef) -> Result<()> {
        if self == Self::Finite {
            return if infinite::are_infinite(amounts).true_count() == 0 { Ok(()) } else { Err(self.error()) };
        }
        // A fraction is rounded away from zero, so that it passes a limit that it is beyond.
        let outwards = |floats: &Float64Array| floats.unary::<_, Float64Type>(|x| x.abs().ceil().copysign(x));
        let rounded = amounts.as_primitive_opt().map(|floats| Arc::new(outwards(floats)) as ArrayRef);
        let amounts = convert(rounded.as_ref().unwrap_or(amounts), &SqlType::Int64)?;
        let amounts = amounts.as_primitive::<Int64Type>();
        let ends = [arrow::compute::min(amounts), arrow::compute::max(amounts)];
        let is_within = |amount: i64| match self {
            Self::SubqueryRows | Self::RowsOfKey => amount <= 1,
            Self::TextBytes => amount <= dataflow::MAX_CONCATENATED_BYTES,
            Self::Year => !amounts.iter().any(|year| year == Some(0)),
            Self::Clock(most) => (0..=most.into()).contains(&amount),
            Self::Calendar => civil(amount).is_ok(),
            Self::CharacterCode => amount > 0,
            Self::Finite => true,
            Self::Overflows => amount == 0,
        };
        if ends.into_iter().flatten().all(is_within) { Ok(()) } else { Err(self.error()) }
    }

    pub(crate) fn error(self) -> Error {
        let many = SqlState::CARDINALITY_VIOLATION;
        let (sqlstate, message) = match self {
            Self::SubqueryRows => (many, "more than one row returned by a subquery used as an expression"),
            Self::RowsOfKey => (many, "ON CONFLICT DO UPDATE command cannot affect row a second time"),
            Self::TextBytes => {
                (SqlState::LIMIT_EXCEEDED, "the text, array or JSON of an aggregate in a view is over 16 MiB")
            }
            Self::Year => (SqlState::DATETIME_OVERFLOW, "date field value out of range: there is no year 0"),
            Self::Clock(_) => (SqlState::DATETIME_OVERFLOW, "time field value out of range"),
            Self::Calendar => (SqlState::DATETIME_OVERFLOW, "timestamp out of range"),
            Self::Finite => {
                (SqlState::DATETIME_OVERFLOW, "an infinite date or timestamp is no number of days or seconds away")
            }
            Self::Overflows => (SqlState::new(b"22003"), "numeric overflow: a sum is out of range for its type"),
            Self::CharacterCode => (SqlState::LIMIT_EXCEEDED, "a character's number must be above zero"),
        };
        Error::new(sqlstate, message)
    }
}
