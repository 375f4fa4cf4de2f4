//! What depends on the calendar: truncation, ages and time zones. Timestamps here have no zone of their own.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray, TimestampMicrosecondArray};
use arrow::datatypes::{IntervalMonthDayNano, TimestampMicrosecondType};
use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, NaiveTime, Offset, TimeDelta, TimeZone};
use repr::SqlType;
use serde::{Deserialize, Serialize};

use super::datetime::{MICROS_PER_HOUR, MICROS_PER_SECOND};
use super::out_of_range;
use crate::types::TIMESTAMP;
use crate::{Error, Result, SqlState};

pub const MICROS_PER_DAY: i64 = 86_400_000_000;
/// The tables of time zones list no change of clocks from this year on.
const END_OF_ZONES: i32 = 2100;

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

/// The abbreviations of zones that mean one thing, with their hours east of Greenwich. None has summer time.
#[rustfmt::skip]
const ABBREVIATIONS: [(&str, i64); 14] = [
    ("UTC", 0), ("GMT", 0), ("Z", 0), ("CET", 1), ("CEST", 2), ("JST", 9), ("EST", -5),
    ("EDT", -4), ("CST", -6), ("CDT", -5), ("MST", -7), ("MDT", -6), ("PST", -8), ("PDT", -7),
];

#[derive(Clone, Copy)]
pub(super) enum Zone {
    Fixed { ahead_micros: i64 },
    Place(Tz),
}

impl Zone {
    /// A name such as `+02` is refused, since PostgreSQL reads it as west of Greenwich.
    pub fn named(name: &str) -> Result<Self> {
        if let Some((_, hours)) = ABBREVIATIONS.iter().find(|(known, _)| name.eq_ignore_ascii_case(known)) {
            return Ok(Self::Fixed { ahead_micros: hours * MICROS_PER_HOUR });
        }
        let place = name.parse().ok().filter(|_| name.contains('/'));
        let message = || format!("time zone \"{name}\" not recognized: use a name such as Europe/Paris");
        place.map(Self::Place).ok_or_else(|| Error::new(SqlState::INVALID_PARAMETER_VALUE, message()))
    }

    /// What the zone's clocks show at an instant.
    fn shown_at(self, instant: i64) -> Option<i64> {
        instant.checked_add(match self {
            Self::Fixed { ahead_micros } => ahead_micros,
            Self::Place(place) => ahead_micros(place, in_a_known_year(civil(instant).ok()?)?),
        })
    }

    /// A reading that comes twice is the later instant, and one that is skipped counts as before the change.
    pub fn instant_of(self, shown: i64) -> Option<i64> {
        shown.checked_sub(match self {
            Self::Fixed { ahead_micros } => ahead_micros,
            Self::Place(place) => {
                let shown = in_a_known_year(civil(shown).ok()?)?;
                let instant = place.from_local_datetime(&shown).latest().map(|instant| instant.naive_utc());
                ahead_micros(place, instant.or(shown.checked_sub_signed(TimeDelta::days(1)))?)
            }
        })
    }
}

fn ahead_micros(place: Tz, instant: NaiveDateTime) -> i64 {
    i64::from(place.offset_from_utc_datetime(&instant).fix().local_minus_utc()) * MICROS_PER_SECOND
}

/// Past the end of the zones' tables, clocks change as they do in a late year that has the same calendar.
fn in_a_known_year(at: NaiveDateTime) -> Option<NaiveDateTime> {
    if at.year() < END_OF_ZONES {
        return Some(at);
    }
    let mut late = (END_OF_ZONES - 40..END_OF_ZONES).rev().filter_map(|year| at.with_year(year));
    late.find(|other| (other.weekday(), other.date().leap_year()) == (at.weekday(), at.date().leap_year()))
}

/// `AT TIME ZONE`: instants as the clocks of a zone show them, or such readings as instants, as `result` asks.
pub(super) fn at_zones(zones: &ArrayRef, stamps: &ArrayRef, result: &SqlType) -> Result<ArrayRef> {
    let shifted = |(name, micros): (&str, i64)| {
        let zone = Zone::named(name)?;
        let shifted = if *result == TIMESTAMP { zone.shown_at(micros) } else { zone.instant_of(micros) };
        shifted.ok_or_else(|| out_of_range(result))
    };
    let pairs = zones.as_string::<i32>().iter().zip(micros(stamps));
    let shifted = pairs.map(|(zone, micros)| zone.zip(micros).map(shifted).transpose());
    Ok(Arc::new(shifted.collect::<Result<TimestampMicrosecondArray>>()?.with_data_type(result.arrow())))
}
