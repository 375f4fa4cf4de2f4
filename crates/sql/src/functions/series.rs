//! `generate_series`, where it is called for each row. A series of constants is a table, which binding makes.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, TimestampMicrosecondArray};
use arrow::datatypes::{IntervalMonthDayNanoType, TimestampMicrosecondType};
use repr::{Numeric, SqlType, TimeZone};

use super::Body::Rows;
use super::{BIGINT, Builtin, INTEGER, NUMERIC, Row, Type, function};
use crate::kernel::array::Item;
use crate::kernel::{Zoned, printed, span_of};
use crate::{Error, Result, SqlState};

const MAX_ROWS: usize = 1_000_000;
const TIMESTAMP: Type = Type::Is(&SqlType::Timestamp(TimeZone::Without));
const TIMESTAMPTZ: Type = Type::Is(&SqlType::Timestamp(TimeZone::With));
const INTERVAL: Type = Type::Is(&SqlType::Interval);

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("generate_series", &[INTEGER, INTEGER, INTEGER], INTEGER, Rows(integers)).optional(1).means("The numbers from the first to the second, in steps of 1 or the third. At most a million, unless the arguments are constants."),
    function("generate_series", &[BIGINT, BIGINT, BIGINT], BIGINT, Rows(integers)).optional(1).means("The same."),
    function("generate_series", &[NUMERIC, NUMERIC, NUMERIC], NUMERIC, Rows(numerics)).optional(1).means("The same."),
    function("generate_series", &[TIMESTAMP, TIMESTAMP, INTERVAL], TIMESTAMP, Rows(times)).means("The times from the first to the second. Each is the one before plus the interval."),
    function("generate_series", &[TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL], TIMESTAMPTZ, Rows(times)).means("The same, and of dates too. Days and months are those of the session's time zone."),
];

fn integers(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    let [first, last] = [0, 1].map(|argument| i128::from(row.bigint(argument)));
    let step = if row.count() == 3 { i128::from(row.bigint(2)) } else { 1 };
    series(first, |value| Ok(value + step), step.cmp(&0), |value| value.cmp(&last)).map(spelled)
}

fn numerics(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    let [first, last, step] = [0, 1, 2].map(|argument| Numeric::stored(row.text_or_null(argument).unwrap_or("1")));
    let direction = step.compare(&Numeric::default());
    series(first, |value| Ok(value.plus(&step)), direction, |value| value.compare(&last)).map(spelled)
}

fn times(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    let [first, last] = [0, 1].map(|argument| row.primitive::<TimestampMicrosecondType>(argument));
    let step = row.primitive::<IntervalMonthDayNanoType>(2);
    let out_of_range = || Error::new(SqlState::DATETIME_OVERFLOW, "timestamp out of range");
    let next = |&time: &i64| Zoned::Add.of(row.zone().rules(), step, time).ok_or_else(out_of_range);
    let times = TimestampMicrosecondArray::from(series(first, next, span_of(step).cmp(&0), |time| time.cmp(&last))?);
    let times: ArrayRef = Arc::new(times.with_data_type(row.data_type(0).arrow()));
    Ok(spelled(printed::texts(&times, row.data_type(0))?.iter().flatten()))
}

/// The values from `first` until one is past the last, in the `direction` of the step.
fn series<T>(
    first: T,
    next: impl Fn(&T) -> Result<T>,
    direction: Ordering,
    compare_with_last: impl Fn(&T) -> Ordering,
) -> Result<Vec<T>> {
    if direction.is_eq() {
        return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
    }
    let mut values = Vec::new();
    let mut value = first;
    while compare_with_last(&value) != direction {
        if values.len() == MAX_ROWS {
            let message = format!("a series whose ends are not constants can have at most {MAX_ROWS} rows");
            return Err(Error::new(SqlState::new(b"54000"), message));
        }
        let following = next(&value)?;
        values.push(std::mem::replace(&mut value, following));
    }
    Ok(values)
}

fn spelled(values: impl IntoIterator<Item = impl ToString>) -> Vec<Item<'static>> {
    values.into_iter().map(|value| Some(value.to_string().into())).collect()
}
