//! Intervals: read from text as PostgreSQL reads them, and taken apart.
//!
//! An interval is months, days and whole microseconds, each with its own sign. Whatever [`crate::print::interval`]
//! prints is read back as the same three numbers.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use serde::{Deserialize, Serialize};

use super::datetime::{Cursor, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND, fraction_micros};
use super::{MICROS_PER_DAY, out_of_range};
use crate::Result;
use crate::types::INTERVAL;

/// What a fraction of a month is worth.
const DAYS_PER_MONTH: f64 = 30.0;

/// One of the three numbers that make an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IntervalPart {
    Months,
    Days,
    Micros,
}

impl IntervalPart {
    pub(super) fn of(self, intervals: &ArrayRef) -> ArrayRef {
        let part = |interval: IntervalMonthDayNano| match self {
            Self::Months => interval.months.into(),
            Self::Days => interval.days.into(),
            Self::Micros => interval.nanoseconds / 1000,
        };
        Arc::new(intervals.as_primitive::<IntervalMonthDayNanoType>().unary::<_, Int64Type>(part))
    }
}

/// A unit of time, as so many of one part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Unit(pub IntervalPart, pub i64);

impl Unit {
    const YEAR: Self = Self(IntervalPart::Months, 12);
    const MONTH: Self = Self(IntervalPart::Months, 1);
    const WEEK: Self = Self(IntervalPart::Days, 7);
    const DAY: Self = Self(IntervalPart::Days, 1);
    const HOUR: Self = Self(IntervalPart::Micros, MICROS_PER_HOUR);
    const MINUTE: Self = Self(IntervalPart::Micros, MICROS_PER_MINUTE);
    const SECOND: Self = Self(IntervalPart::Micros, MICROS_PER_SECOND);
    const MILLISECOND: Self = Self(IntervalPart::Micros, 1000);
    const MICROSECOND: Self = Self(IntervalPart::Micros, 1);

    pub fn named(name: &str) -> Option<Self> {
        Some(match name.to_ascii_lowercase().as_str() {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecond" | "microseconds" => Self::MICROSECOND,
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecond" | "milliseconds" => Self::MILLISECOND,
            "s" | "sec" | "secs" | "second" | "seconds" => Self::SECOND,
            "m" | "min" | "mins" | "minute" | "minutes" => Self::MINUTE,
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::HOUR,
            "d" | "day" | "days" => Self::DAY,
            "w" | "week" | "weeks" => Self::WEEK,
            "mon" | "mons" | "month" | "months" => Self::MONTH,
            "y" | "yr" | "yrs" | "year" | "years" => Self::YEAR,
            "dec" | "decs" | "decade" | "decades" => Self(IntervalPart::Months, 120),
            "c" | "cent" | "century" | "centuries" => Self(IntervalPart::Months, 1_200),
            "mil" | "mils" | "millennium" | "millennia" => Self(IntervalPart::Months, 12_000),
            _ => return None,
        })
    }
}

/// What follows the text in `INTERVAL '1:30' MINUTE TO SECOND(2)`.
#[derive(Clone, Copy)]
pub struct Qualifier {
    pub first: Unit,
    /// The unit of a last number that names none. Anything smaller is cut off, but for fractions of a second.
    pub last: Unit,
    /// To how many places seconds are rounded.
    pub places: u32,
}

impl Qualifier {
    pub const NONE: Self = Self { first: Unit::YEAR, last: Unit::SECOND, places: 6 };
}

/// Gives `None` for text that spells no interval, and an error for an interval that is too long.
pub fn parse(text: &str, qualifier: Qualifier) -> Option<Result<IntervalMonthDayNano>> {
    Some(add_up(text, qualifier)?.cut(qualifier).fit().ok_or_else(|| out_of_range(&INTERVAL)))
}

/// Whether [`parse`] would round `text`, to whole microseconds or, for a fraction of years, to whole months.
pub fn is_rounded(text: &str) -> bool {
    text.contains('.') && add_up(text.trim(), Qualifier::NONE).is_some_and(|sum| sum.is_rounded)
}

fn add_up(text: &str, qualifier: Qualifier) -> Option<Sum> {
    match text.strip_prefix('P') {
        Some(rest) => with_designators(rest),
        None => with_units(text, qualifier),
    }
}

/// Both parts have the number's sign.
#[derive(Clone, Copy)]
struct Amount<'a> {
    whole: i64,
    fraction: f64,
    fraction_digits: &'a str,
}

impl<'a> Amount<'a> {
    fn read(text: &mut Cursor<'a>, sign: i64) -> Option<Self> {
        let whole = text.digits();
        let fraction_digits = if text.eat('.') { text.digits() } else { "" };
        if whole.is_empty() && fraction_digits.is_empty() {
            return None;
        }
        let whole = if whole.is_empty() { 0 } else { whole.parse::<i64>().ok()? };
        let fraction = format!("0.{fraction_digits}").parse::<f64>().ok()?;
        Some(Self { whole: sign * whole, fraction: sign as f64 * fraction, fraction_digits })
    }
}

/// Whether the fraction with these `digits`, times `factor`, is a whole number.
fn is_whole_multiple(digits: &str, factor: i64) -> bool {
    // Long multiplication, from the last digit. Every digit of the product's fraction must be zero.
    let step = |carry: i64, digit: u8| {
        let sum = i64::from(digit - b'0') * factor + carry;
        (sum % 10 == 0).then_some(sum / 10)
    };
    digits.bytes().rev().try_fold(0, step).is_some()
}

/// An interval that is being added up. Each unit comes once, so nothing here can overflow.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    units: Vec<Unit>,
    is_rounded: bool,
}

impl Sum {
    fn claim(&mut self, units: &[Unit]) -> Option<()> {
        units.iter().all(|unit| !self.units.contains(unit)).then(|| self.units.extend(units))
    }

    /// A fraction of years is rounded to months. Any other spills into days, and then into microseconds.
    fn add(&mut self, amount: Amount, unit: Unit) -> Option<()> {
        self.claim(&[unit])?;
        if unit == Unit::SECOND && amount.fraction != 0.0 {
            self.claim(&[Unit::MILLISECOND, Unit::MICROSECOND])?;
        }
        let Unit(part, size) = unit;
        let whole = i128::from(amount.whole) * i128::from(size);
        let fraction = amount.fraction * size as f64;
        let steps = match part {
            IntervalPart::Months if unit == Unit::MONTH => DAYS_PER_MONTH as i64 * MICROS_PER_DAY,
            IntervalPart::Days => size * MICROS_PER_DAY,
            IntervalPart::Months | IntervalPart::Micros => size,
        };
        self.is_rounded |= !is_whole_multiple(amount.fraction_digits, steps);
        match part {
            IntervalPart::Months if unit == Unit::MONTH => {
                self.months += whole;
                self.spill_days(fraction * DAYS_PER_MONTH);
            }
            IntervalPart::Months => self.months += whole + fraction.round_ties_even() as i128,
            IntervalPart::Days => {
                self.days += whole;
                self.spill_days(fraction);
            }
            IntervalPart::Micros => self.micros += whole + nearest(fraction),
        }
        Some(())
    }

    fn spill_days(&mut self, days: f64) {
        self.days += days as i128;
        self.micros += nearest(days.fract() * MICROS_PER_DAY as f64);
    }

    /// Adds `h:m`, `h:m:s.f` or `m:s.f`. The text is after the first colon.
    fn add_clock(&mut self, text: &mut Cursor, sign: i64, first: i64, qualifier: Qualifier) -> Option<()> {
        self.claim(&[Unit::HOUR, Unit::MINUTE, Unit::SECOND, Unit::MILLISECOND, Unit::MICROSECOND])?;
        let second = text.number()?;
        let third = if text.eat(':') { Some(text.number()?) } else { None };
        let mut fraction = None;
        if text.eat('.') {
            let digits = text.digits();
            self.is_rounded |= !is_whole_multiple(digits, MICROS_PER_SECOND);
            fraction = Some(fraction_micros(digits)?);
        }
        let from_minutes = qualifier.first == Unit::MINUTE && qualifier.last == Unit::SECOND;
        let [hours, minutes, seconds] = match third {
            Some(third) => [first, second, third],
            None if fraction.is_some() || from_minutes => [0, first, second],
            None => [first, second, 0],
        };
        if minutes > 59 || seconds > 60 {
            return None;
        }
        let in_hour = minutes * MICROS_PER_MINUTE + seconds * MICROS_PER_SECOND + fraction.unwrap_or(0);
        self.micros += i128::from(sign) * (i128::from(hours) * i128::from(MICROS_PER_HOUR) + i128::from(in_hour));
        Some(())
    }

    fn cut(self, qualifier: Qualifier) -> Self {
        let whole = |amount: i128, size: i64| amount - amount % i128::from(size);
        match qualifier.last {
            Unit::YEAR => Self { months: whole(self.months, 12), days: 0, micros: 0, ..self },
            Unit::MONTH => Self { days: 0, micros: 0, ..self },
            Unit::DAY => Self { micros: 0, ..self },
            Unit::HOUR | Unit::MINUTE => Self { micros: whole(self.micros, qualifier.last.1), ..self },
            _ => {
                let step = 10_i64.pow(6_u32.saturating_sub(qualifier.places));
                Self { micros: whole(self.micros + self.micros.signum() * i128::from(step / 2), step), ..self }
            }
        }
    }

    fn fit(self) -> Option<IntervalMonthDayNano> {
        let nanos = self.micros.checked_mul(1000)?.try_into().ok()?;
        Some(IntervalMonthDayNano::new(self.months.try_into().ok()?, self.days.try_into().ok()?, nanos))
    }
}

/// Halves go towards zero.
fn nearest(micros: f64) -> i128 {
    (if micros.fract().abs() > 0.5 { micros.round() } else { micros }) as i128
}

/// `1 year 2 mons -3 days +04:05:06 ago`, and the standard's `1-2 3 4:05:06`.
fn with_units(text: &str, qualifier: Qualifier) -> Option<Sum> {
    let mut text = Cursor(text.strip_prefix('@').unwrap_or(text));
    let mut sum = Sum::default();
    // A number with no unit is days if hours follow it, and otherwise must come last.
    let mut bare = None;
    while !text.skip_separators().is_empty() {
        if text.0.eq_ignore_ascii_case("ago") && bare.is_none() && !sum.units.is_empty() {
            return Some(Sum { months: -sum.months, days: -sum.days, micros: -sum.micros, ..sum });
        }
        let sign = text.sign().unwrap_or(1);
        text.skip_separators();
        let amount = Amount::read(&mut text, sign)?;
        let is_whole = amount.fraction == 0.0;
        let days = bare.take();
        let unit = if is_whole && text.eat(':') {
            sum.add_clock(&mut text, sign, amount.whole.abs(), qualifier)?;
            Unit::HOUR
        } else if is_whole && text.eat('-') {
            // With a third part it would be a date.
            let months = text.number().filter(|&months| months < 12 && !text.0.starts_with('-'))?;
            let whole = amount.whole.checked_mul(12)?.checked_add(sign * months)?;
            sum.add(Amount { whole, ..amount }, Unit::MONTH)?;
            Unit::MONTH
        } else {
            text.skip_separators();
            let unit = match text.word() {
                "" if text.0.is_empty() => qualifier.last,
                "" if days.is_none() => {
                    bare = Some(amount);
                    continue;
                }
                name => Unit::named(name)?,
            };
            sum.add(amount, unit)?;
            unit
        };
        if let Some(days) = days {
            sum.add(Some(days).filter(|_| unit == Unit::HOUR)?, Unit::DAY)?;
        }
    }
    (!sum.units.is_empty()).then_some(sum)
}

/// ISO 8601's `P1Y2M3DT4H5M6S`, after its `P`.
fn with_designators(text: &str) -> Option<Sum> {
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let of_date = [('Y', Unit::YEAR), ('M', Unit::MONTH), ('W', Unit::WEEK), ('D', Unit::DAY)];
    let of_time = [('H', Unit::HOUR), ('M', Unit::MINUTE), ('S', Unit::SECOND)];
    let mut sum = Sum::default();
    for (mut text, units) in [(Cursor(date), &of_date[..]), (Cursor(time), &of_time[..])] {
        while !text.0.is_empty() {
            let sign = text.sign().unwrap_or(1);
            let amount = Amount::read(&mut text, sign)?;
            let &(_, unit) = units.iter().find(|(letter, _)| text.eat(*letter))?;
            sum.add(amount, unit)?;
        }
    }
    (!sum.units.is_empty()).then_some(sum)
}
