//! Floats, dates, times and intervals as PostgreSQL prints them, for every value that Arrow can hold.
//!
//! Casts to text and the Postgres port both print with these, so the two always agree.

use std::fmt::{Error, LowerExp, Result, Write};
use std::ops::Range;

use arrow::datatypes::IntervalMonthDayNano;
use chrono::{Datelike, NaiveDate};

use crate::Zone;
pub use crate::kernel::array::of as array;
pub use crate::kernel::json::of_values as json;
pub use crate::kernel::uuid::print as uuid;
use crate::kernel::{CYCLE_DAYS, MICROS_PER_DAY};

pub fn real(output: &mut impl Write, value: f32) -> Result {
    float(output, value, 1e-4..1e6, f32::MANTISSA_DIGITS)
}

pub fn double(output: &mut impl Write, value: f64) -> Result {
    float(output, value, 1e-4..1e15, f64::MANTISSA_DIGITS)
}

/// The fewest digits that are nearer to `value` than to any other float, with an exponent unless its size is `plain`.
fn float<F>(output: &mut impl Write, value: F, plain: Range<F>, mantissa_bits: u32) -> Result
where
    F: ryu::Float + Into<f64> + LowerExp,
{
    let wide: f64 = value.into();
    if !wide.is_finite() {
        let infinity = if wide > 0.0 { "Infinity" } else { "-Infinity" };
        return output.write_str(if wide.is_nan() { "NaN" } else { infinity });
    }
    let mut buffer = ryu::Buffer::new();
    let shortest = buffer.format_finite(value);
    if wide == 0.0 || (plain.start.into()..plain.end.into()).contains(&wide.abs()) {
        return output.write_str(shortest.strip_suffix(".0").unwrap_or(shortest));
    }
    let mut decimal = Decimal::parse(shortest).ok_or(Error)?;
    let mut places = decimal.digits.ilog10() as usize;
    // Such a text does read back as `value`, since a tie goes to the even float, but PostgreSQL doesn't rely on that.
    while decimal.is_midway_between_floats(mantissa_bits) {
        places += 1;
        decimal = Decimal::parse(&format!("{value:.places$e}")).ok_or(Error)?;
    }
    let digits = decimal.digits.to_string();
    let (first, rest) = digits.split_at(1);
    let sign = if wide < 0.0 { "-" } else { "" };
    let point = if rest.is_empty() { "" } else { "." };
    write!(output, "{sign}{first}{point}{rest}e{:+03}", decimal.exponent + rest.len() as i32)
}

/// `digits` times ten to the `exponent`, where `digits` does not end in 0.
struct Decimal {
    digits: u64,
    exponent: i32,
}

impl Decimal {
    /// The size of a printed float that is not zero.
    fn parse(text: &str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
        let places = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        let digits = mantissa.replace(['-', '.'], "");
        let significant = digits.trim_end_matches('0');
        let zeros = digits.len() - significant.len();
        let exponent = exponent.parse::<i32>().ok()? + zeros as i32 - places as i32;
        Some(Self { digits: significant.parse().ok()?, exponent })
    }

    /// Whether it is an integer that takes exactly one bit more than a float has. A midpoint that is a fraction has
    /// more digits than the floats beside it, so it is never the shortest text of either.
    fn is_midway_between_floats(&self, mantissa_bits: u32) -> bool {
        let fives = u32::try_from(self.exponent).ok().and_then(|exponent| 5_u64.checked_pow(exponent));
        let odd_part = fives.and_then(|fives| fives.checked_mul(self.digits >> self.digits.trailing_zeros()));
        odd_part.is_some_and(|odd_part| odd_part.ilog2() == mantissa_bits)
    }
}

pub fn bytes(output: &mut impl Write, bytes: &[u8]) -> Result {
    output.write_str("\\x")?;
    hex(output, bytes)
}

pub(crate) fn hex(output: &mut impl Write, bytes: &[u8]) -> Result {
    output.write_str(&hex::encode(bytes))
}

pub fn date(output: &mut impl Write, days: i32) -> Result {
    if matches!(days, i32::MIN | i32::MAX) {
        return infinity(output, days < 0);
    }
    let era = day(output, days.into())?;
    output.write_str(era)
}

pub fn timestamp(output: &mut impl Write, micros: i64) -> Result {
    if matches!(micros, i64::MIN | i64::MAX) {
        return infinity(output, micros < 0);
    }
    let era = day_and_clock(output, micros, 0)?;
    output.write_str(era)
}

/// A `TIMESTAMPTZ`, as the clocks of `zone` show it.
pub fn instant(output: &mut impl Write, micros: i64, zone: &Zone) -> Result {
    if matches!(micros, i64::MIN | i64::MAX) {
        return infinity(output, micros < 0);
    }
    let ahead_micros = zone.rules().ahead_micros(micros);
    let era = day_and_clock(output, micros, ahead_micros)?;
    offset(output, ahead_micros / 1_000_000)?;
    output.write_str(era)
}

fn infinity(output: &mut impl Write, is_negative: bool) -> Result {
    output.write_str(if is_negative { "-infinity" } else { "infinity" })
}

/// Such as `+09` or `-03:30`.
pub(crate) fn offset(output: &mut impl Write, seconds_east: i64) -> Result {
    let seconds = seconds_east.unsigned_abs();
    write!(output, "{}{:02}", if seconds_east < 0 { '-' } else { '+' }, seconds / 3600)?;
    match (seconds / 60 % 60, seconds % 60) {
        (0, 0) => Ok(()),
        (minutes, 0) => write!(output, ":{minutes:02}"),
        (minutes, seconds) => write!(output, ":{minutes:02}:{seconds:02}"),
    }
}

/// Returns the same as [`day`]. The sum of the two times need not fit 64 bits.
fn day_and_clock(output: &mut impl Write, micros: i64, ahead_micros: i64) -> std::result::Result<&'static str, Error> {
    let of_day = micros.rem_euclid(MICROS_PER_DAY) + ahead_micros;
    let era = day(output, micros.div_euclid(MICROS_PER_DAY) + of_day.div_euclid(MICROS_PER_DAY))?;
    output.write_char(' ')?;
    clock(output, of_day.rem_euclid(MICROS_PER_DAY).unsigned_abs()).map(|()| era)
}

/// Returns what must follow the whole value.
fn day(output: &mut impl Write, days: i64) -> std::result::Result<&'static str, Error> {
    let date = NaiveDate::default() + chrono::Days::new(days.rem_euclid(CYCLE_DAYS).unsigned_abs());
    let year = i64::from(date.year()) + 400 * days.div_euclid(CYCLE_DAYS);
    let (year, era) = if year > 0 { (year, "") } else { (1 - year, " BC") };
    write!(output, "{year:04}-{:02}-{:02}", date.month(), date.day()).map(|()| era)
}

pub fn clock(output: &mut impl Write, micros: u64) -> Result {
    let (seconds, mut fraction, mut digits) = (micros / 1_000_000, micros % 1_000_000, 6);
    write!(output, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    if fraction == 0 {
        return Ok(());
    }
    while fraction % 10 == 0 {
        (fraction, digits) = (fraction / 10, digits - 1);
    }
    write!(output, ".{fraction:0digits$}")
}

pub fn interval(output: &mut impl Write, interval: IntervalMonthDayNano) -> Result {
    // A positive part that follows a negative one shows its sign.
    let (mut space, mut plus) = ("", "");
    for (count, unit) in [(interval.months / 12, "year"), (interval.months % 12, "mon"), (interval.days, "day")] {
        if count != 0 {
            let (sign, plural) = (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
            write!(output, "{space}{sign}{count} {unit}{plural}")?;
            (space, plus) = (" ", if count < 0 { "+" } else { "" });
        }
    }
    let micros = interval.nanoseconds / 1000;
    if micros == 0 && !space.is_empty() {
        return Ok(());
    }
    write!(output, "{space}{}", if micros < 0 { "-" } else { plus })?;
    clock(output, micros.unsigned_abs())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn printed(print: impl FnOnce(&mut String) -> Result) -> String {
        let mut text = String::new();
        print(&mut text).unwrap();
        text
    }

    #[test]
    fn floats_read_as_postgres_prints_them() {
        let cases = [(1.0, "1"), (0.1, "0.1"), (1e15, "1e+15"), (-1.5e-5, "-1.5e-05"), (f64::NAN, "NaN")];
        for (value, expected) in cases {
            assert_eq!(printed(|text| double(text, value)), expected);
        }
    }

    #[test]
    fn a_float_is_never_printed_as_the_midpoint_beside_it() {
        assert_eq!(printed(|text| double(text, 4.54137304e20)), "4.5413730400000003e+20");
        assert_eq!(printed(|text| double(text, -1e23)), "-9.999999999999999e+22");
        assert_eq!(printed(|text| real(text, 3e10)), "3.0000001e+10");
    }

    #[test]
    fn of_two_texts_equally_near_to_a_float_the_even_one_is_printed() {
        assert_eq!(printed(|text| double(text, 2_f64.powi(49) + 0.25)), "562949953421312.2");
        assert_eq!(printed(|text| double(text, 2_f64.powi(50) + 0.25)), "1.1258999068426242e+15");
    }

    #[test]
    fn dates_and_times_read_as_postgres_prints_them() {
        assert_eq!(printed(|text| date(text, 0)), "1970-01-01");
        assert_eq!(printed(|text| date(text, -719_163)), "0001-12-31 BC");
        assert_eq!(printed(|text| date(text, i32::MAX - 1)), "5881580-07-10");
        assert_eq!(printed(|text| instant(text, -500_000, &Zone::default())), "1969-12-31 23:59:59.5+00");
        assert_eq!(printed(|text| timestamp(text, 946_684_800_000_010)), "2000-01-01 00:00:00.00001");
    }

    #[test]
    fn intervals_read_as_postgres_prints_them() {
        let text = |months, days, nanos| printed(|text| interval(text, IntervalMonthDayNano::new(months, days, nanos)));
        assert_eq!(text(0, 0, 0), "00:00:00");
        assert_eq!(text(14, 1, 0), "1 year 2 mons 1 day");
        assert_eq!(text(-1, 2, -90_500_000_000), "-1 mons +2 days -00:01:30.5");
    }
}
