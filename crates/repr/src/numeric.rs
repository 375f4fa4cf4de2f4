//! `NUMERIC`: exact numbers, each with a scale of its own.
//!
//! A value is held as the text that PostgreSQL prints for it, so `1.0` and `1.00` are two values that are equal. Sums,
//! differences, products and remainders are exact. Whatever rounds does so half away from zero.

mod integer;
mod sort_key;
mod sum;

use std::cmp::Ordering;
use std::fmt;

use num_bigint::{BigInt, Sign};

use integer::Integer;
pub use sum::NumericSum;

use crate::{Error, Result, SqlState};

/// `units` times ten to the power of minus `scale`.
#[derive(Clone, Debug, Default)]
pub struct Numeric {
    units: Integer,
    pub scale: u32,
}

/// What becomes of the digits that a number has no place for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Rounding {
    Nearest,
    TowardsZero,
    Down,
    Up,
}

impl Numeric {
    /// A value has at most this many digits before its point, and as many after it.
    pub const MAX_DIGITS: u32 = 1000;
    /// A result that can't be exact gets about this many significant digits, or more.
    pub const MIN_SIGNIFICANT_DIGITS: i32 = 16;

    pub fn new(units: BigInt, scale: u32) -> Self {
        Self { units: units.into(), scale }
    }

    pub fn small(units: i128, scale: u32) -> Self {
        Self { units: Integer::Small(units), scale }
    }

    pub fn units(&self) -> BigInt {
        self.units.to_big().into_owned()
    }

    /// Reads digits with an optional sign, point and exponent. `None` if `text` is no number.
    #[inline]
    pub fn parse(text: &str) -> Option<Result<Self>> {
        Self::parse_plain(text.as_bytes()).map(Ok).or_else(|| Self::parse_any(text))
    }

    /// Reads what a value of up to 38 digits is held as, in one pass.
    #[inline]
    fn parse_plain(text: &[u8]) -> Option<Self> {
        let unsigned = text.strip_prefix(b"-").unwrap_or(text);
        if unsigned.len() > i128::MAX.ilog10() as usize || !unsigned.first()?.is_ascii_digit() {
            return None;
        }
        let mut units = 0;
        let mut scale = None;
        for (index, &byte) in unsigned.iter().enumerate() {
            match byte {
                b'0'..=b'9' => units = units * 10 + i128::from(byte - b'0'),
                b'.' if scale.is_none() => scale = Some(unsigned.len() - index - 1),
                _ => return None,
            }
        }
        Some(Self::small(if unsigned.len() < text.len() { -units } else { units }, scale.unwrap_or(0) as u32))
    }

    fn parse_any(text: &str) -> Option<Result<Self>> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let written = whole.bytes().chain(fraction.bytes());
        if whole.len() + fraction.len() == 0 || !written.clone().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let scale = fraction.len() as i64 - i64::from(exponent.parse::<i32>().ok()?);
        let digits = written.clone().skip_while(|&digit| digit == b'0');
        let count = digits.clone().count() as i64;
        let max = i64::from(Self::MAX_DIGITS);
        let kept_scale = scale.clamp(0, max) as u32;
        if count == 0 {
            return Some(Ok(Self::small(0, kept_scale)));
        }
        let dropped = (scale - max).max(0);
        if count - scale > max || written.rev().take(dropped as usize).any(|digit| digit != b'0') {
            return Some(Err(Self::overflow()));
        }
        let kept = digits.take((count - dropped) as usize).map(|digit| digit - b'0');
        let zeros = std::iter::repeat_n(0, scale.min(0).unsigned_abs() as usize);
        let sign = if mantissa.starts_with('-') { Sign::Minus } else { Sign::Plus };
        Some(Ok(Self::new(BigInt::from_radix_be(sign, &Vec::from_iter(kept.chain(zeros)), 10)?, kept_scale)))
    }

    /// Reads a value of a column. What stands in for one that nobody will see, such as an empty text, is zero.
    #[inline]
    pub fn stored(text: &str) -> Self {
        Self::parse(text).and_then(Result::ok).unwrap_or_default()
    }

    /// This number, less any last zeros that it has no room for, or an error if it has too many other digits.
    pub fn within_limits(self) -> Result<Self> {
        if self.exponent() >= Self::MAX_DIGITS as i32 {
            return Err(Self::overflow());
        }
        if self.scale <= Self::MAX_DIGITS {
            return Ok(self);
        }
        let shorter = self.rounded(Self::MAX_DIGITS as i32, Rounding::TowardsZero);
        if shorter.compare(&self).is_eq() { Ok(shorter) } else { Err(Self::overflow()) }
    }

    pub fn overflow() -> Error {
        let message = format!("a NUMERIC has at most {} digits on each side of its point", Self::MAX_DIGITS);
        Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message)
    }

    pub fn power_of_ten(exponent: u32) -> BigInt {
        Integer::power_of_ten(exponent).to_big().into_owned()
    }

    pub fn is_zero(&self) -> bool {
        self.units.sign() == Sign::NoSign
    }

    pub fn is_negative(&self) -> bool {
        self.units.sign() == Sign::Minus
    }

    /// The power of ten of its first digit that is not zero, or 0 if it has none.
    pub fn exponent(&self) -> i32 {
        self.units.exponent().map_or(0, |of_units| of_units as i32 - self.scale as i32)
    }

    /// The same in powers of 10,000. PostgreSQL counts in those when it chooses the scale of a result.
    pub fn weight(&self) -> i32 {
        self.exponent().div_euclid(4)
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        self.minus(other).units.sign().cmp(&Sign::NoSign)
    }

    pub fn plus(&self, other: &Self) -> Self {
        self.aligned(other, Integer::plus)
    }

    pub fn minus(&self, other: &Self) -> Self {
        self.aligned(other, Integer::minus)
    }

    pub fn times(&self, other: &Self) -> Self {
        Self { units: self.units.times(&other.units), scale: self.scale + other.scale }
    }

    /// It has the sign of this number.
    pub fn remainder(&self, divisor: &Self) -> Result<Self> {
        divisor.require_not_zero()?;
        Ok(self.aligned(divisor, |left, right| left.over(right).1))
    }

    /// The quotient, with as many places as PostgreSQL gives it.
    pub fn over(&self, divisor: &Self) -> Result<Self> {
        let first_group = |number: &Self| number.units_at(-4 * number.weight(), Rounding::TowardsZero);
        let weight =
            self.weight() - divisor.weight() - i32::from(first_group(divisor).is_as_large_as(&first_group(self)));
        self.over_at(divisor, Self::scale_for(4 * weight, [self, divisor]), Rounding::Nearest)
    }

    pub fn over_at(&self, divisor: &Self, scale: u32, rounding: Rounding) -> Result<Self> {
        divisor.require_not_zero()?;
        let places = self.scale.max(scale + divisor.scale);
        let dividend = self.units_at(places as i32, rounding);
        let divisor = divisor.units_at((places - scale) as i32, rounding);
        Ok(Self { units: quotient(&dividend, &divisor, rounding), scale })
    }

    /// The scale of an inexact result of about ten to the `exponent`. It is no less than that of any of `operands`.
    pub fn scale_for<const N: usize>(exponent: i32, operands: [&Self; N]) -> u32 {
        let significant = (Self::MIN_SIGNIFICANT_DIGITS - exponent).max(0).unsigned_abs();
        operands.iter().map(|operand| operand.scale).fold(significant, u32::max).min(Self::MAX_DIGITS)
    }

    /// With exactly so many `places`. If that is negative, it is a multiple of ten to the opposite, and has none.
    pub fn rounded(&self, places: i32, rounding: Rounding) -> Self {
        let units = self.units_at(places, rounding);
        match u32::try_from(places) {
            Ok(scale) => Self { units, scale },
            Err(_) => Self { units: units.times(&Integer::power_of_ten(places.unsigned_abs())), scale: 0 },
        }
    }

    /// The equal value with the least scale.
    pub fn trimmed(&self) -> Self {
        if self.is_zero() {
            return Self::default();
        }
        let last_zeros = self.units.with_digits(|digits| digits.len() - digits.trim_end_matches('0').len());
        self.rounded(self.scale.saturating_sub(last_zeros as u32) as i32, Rounding::TowardsZero)
    }

    fn units_at(&self, places: i32, rounding: Rounding) -> Integer {
        let power = || Integer::power_of_ten(places.abs_diff(self.scale as i32));
        match places.cmp(&(self.scale as i32)) {
            Ordering::Equal => self.units.clone(),
            Ordering::Greater => self.units.times(&power()),
            Ordering::Less => quotient(&self.units, &power(), rounding),
        }
    }

    fn aligned(&self, other: &Self, operation: impl Fn(&Integer, &Integer) -> Integer) -> Self {
        let scale = self.scale.max(other.scale);
        let units = |number: &Self| number.units_at(scale as i32, Rounding::Nearest);
        Self { units: operation(&units(self), &units(other)), scale }
    }

    fn require_not_zero(&self) -> Result<()> {
        if self.is_zero() { Err(Error::new(SqlState::DIVISION_BY_ZERO, "division by zero")) } else { Ok(()) }
    }
}

fn quotient(dividend: &Integer, divisor: &Integer, rounding: Rounding) -> Integer {
    let (truncated, remainder) = dividend.over(divisor);
    let dropped = remainder.sign() * divisor.sign();
    let goes_on = match rounding {
        Rounding::Nearest => remainder.plus(&remainder).is_as_large_as(divisor),
        Rounding::TowardsZero => false,
        Rounding::Down => dropped == Sign::Minus,
        Rounding::Up => dropped == Sign::Plus,
    };
    match dropped {
        Sign::Plus if goes_on => truncated.plus(&Integer::Small(1)),
        Sign::Minus if goes_on => truncated.minus(&Integer::Small(1)),
        _ => truncated,
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_negative() {
            f.write_str("-")?;
        }
        let scale = self.scale as usize;
        self.units.with_digits(|digits| match digits.split_at(digits.len().saturating_sub(scale)) {
            (whole, "") => f.write_str(whole),
            ("", fraction) => write!(f, "0.{fraction:0>scale$}"),
            (whole, fraction) => [whole, ".", fraction].into_iter().try_for_each(|part| f.write_str(part)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Option<Result<String, SqlState>> {
        Numeric::parse(text).map(|read| read.map(|number| number.to_string()).map_err(|error| error.sqlstate))
    }

    #[test]
    fn a_number_keeps_the_scale_that_it_is_written_with() {
        let cases = [("+007.50", "7.50"), ("-.0", "0.0"), ("1.20e1", "12.0"), ("5.E2", "500"), ("-1e-3", "-0.001")];
        for (written, printed) in cases {
            assert_eq!(read(written), Some(Ok(printed.to_owned())));
        }
        for text in ["", ".", "-", "1e", "e1", "1.2.3", "NaN", "1 ", "--1", "１"] {
            assert_eq!(read(text), None, "{text}");
        }
    }

    #[test]
    fn a_number_past_the_limit_is_refused_unless_only_zeros_are() {
        for text in ["1e1000", "1e-1001", "1e2000000000", "-1e-2000000000", &"7".repeat(1 << 20)] {
            assert_eq!(read(text), Some(Err(SqlState::NUMERIC_OUT_OF_RANGE)));
        }
        assert_eq!(read("1e999").unwrap().unwrap().len(), 1000);
        assert_eq!(read("10e-1001"), read("1e-1000"));
        assert_eq!(read("0e2000000000"), read("0"));
    }
}
