//! What depends on the calendar: truncation, ages and time zones. Timestamps here have no zone of their own.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray, TimestampMicrosecondArray};
use arrow::datatypes::{IntervalMonthDayNano, TimestampMicrosecondType};
use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, NaiveTime};
use repr::SqlType;
use serde::{Deserialize, Serialize};

use super::out_of_range;
use crate::Result;
use crate::types::TIMESTAMP;
use crate::zone::Rules;

pub const MICROS_PER_DAY: i64 = 86_400_000_000;

/// Cuts time into equal periods, one of which starts at `origin`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Period {
    /// The origin is in microseconds since 1970.
    Micros { length: i64, origin: i64 },
    /// The origin is in months since the start of the year 0.
    Months { length: i32, origin: i32 },
}

impl Period {
    /// One of the units of `date_trunc`.
    pub fn named(unit: &str) -> Option<Self> {
        let (micros, months) =
            (|length| Self::Micros { length, origin: 0 }, |length, origin| Self::Months { length, origin });
        Some(match unit.trim_end_matches('s') {
            "microsecond" => micros(1),
            "millisecond" => micros(1_000),
            "second" | "sec" => micros(1_000_000),
            "minute" | "min" => micros(60_000_000),
            "hour" => micros(3_600_000_000),
            "day" => micros(MICROS_PER_DAY),
            "week" => Self::Micros { length: 7 * MICROS_PER_DAY, origin: 4 * MICROS_PER_DAY },
            "month" | "mon" => months(1, 0),
            "quarter" => months(3, 0),
            "year" => months(12, 0),
            "decade" => months(120, 0),
            "century" => months(1_200, 12),
            "millennium" => months(12_000, 12),
            _ => return None,
        })
    }

    pub fn length(self) -> IntervalMonthDayNano {
        match self {
            Self::Micros { length, .. } => {
                IntervalMonthDayNano::new(0, (length / MICROS_PER_DAY) as i32, length % MICROS_PER_DAY * 1000)
            }
            Self::Months { length, .. } => IntervalMonthDayNano::new(length, 0, 0),
        }
    }

    /// The start of the period that each timestamp is in.
    pub(super) fn starts(self, stamps: &ArrayRef) -> Result<ArrayRef> {
        let start = |micros: i64| match self {
            Self::Micros { length, origin } => {
                micros.checked_sub(micros.checked_sub(origin)?.checked_rem_euclid(length)?)
            }
            Self::Months { length, origin } => {
                let at = civil(micros).ok()?;
                let month = at.year() * 12 + at.month0() as i32;
                let first = month - month.checked_sub(origin)?.checked_rem_euclid(length)?;
                let date = NaiveDate::from_ymd_opt(first.div_euclid(12), first.rem_euclid(12) as u32 + 1, 1)?;
                Some(micros_of(date.into()))
            }
        };
        let starts: TimestampMicrosecondArray =
            micros(stamps).try_unary(|micros| start(micros).ok_or_else(|| out_of_range(&TIMESTAMP)))?;
        Ok(Arc::new(starts.with_data_type(stamps.data_type().clone())))
    }
}

pub(super) fn micros(stamps: &ArrayRef) -> &TimestampMicrosecondArray {
    stamps.as_primitive::<TimestampMicrosecondType>()
}

pub(super) fn civil(micros: i64) -> Result<NaiveDateTime> {
    DateTime::from_timestamp_micros(micros).map(|at| at.naive_utc()).ok_or_else(|| out_of_range(&TIMESTAMP))
}

pub(super) fn micros_of(at: NaiveDateTime) -> i64 {
    at.and_utc().timestamp_micros()
}

/// Subtracts field by field. A borrowed month is as long as that of the earlier timestamp.
pub(super) fn ages(ends: &ArrayRef, starts: &ArrayRef) -> Result<ArrayRef> {
    let age = |(end, start): (i64, i64)| {
        let (sign, late, early) = (if end < start { -1 } else { 1 }, civil(end.max(start))?, civil(end.min(start))?);
        let of_day = |at: NaiveDateTime| (at.time() - NaiveTime::MIN).num_microseconds().unwrap_or_default();
        let micros = of_day(late) - of_day(early);
        let days = late.day() as i32 - early.day() as i32 - i32::from(micros < 0);
        let months = (late.year() - early.year()) * 12 + late.month() as i32 - early.month() as i32;
        let (months, days) =
            if days < 0 { (months - 1, days + i32::from(early.num_days_in_month())) } else { (months, days) };
        Ok(IntervalMonthDayNano::new(
            sign * months,
            sign * days,
            i64::from(sign) * micros.rem_euclid(MICROS_PER_DAY) * 1000,
        ))
    };
    let pairs = micros(ends).iter().zip(micros(starts)).map(|(end, start)| end.zip(start).map(age).transpose());
    Ok(Arc::new(pairs.collect::<Result<IntervalMonthDayNanoArray>>()?))
}

/// `AT TIME ZONE`: instants as the clocks of a zone show them, or such readings as instants, as `result` asks.
pub(super) fn at_zones(zones: &ArrayRef, stamps: &ArrayRef, result: &SqlType) -> Result<ArrayRef> {
    let shifted = |(name, micros): (&str, i64)| {
        let zone = Rules::named(name)?;
        let shifted = if *result == TIMESTAMP { zone.shown_at(micros) } else { zone.instant_of(micros) };
        shifted.ok_or_else(|| out_of_range(result))
    };
    let pairs = zones.as_string::<i32>().iter().zip(micros(stamps));
    let shifted = pairs.map(|(zone, micros)| zone.zip(micros).map(shifted).transpose());
    Ok(Arc::new(shifted.collect::<Result<TimestampMicrosecondArray>>()?.with_data_type(result.arrow())))
}
