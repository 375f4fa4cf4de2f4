//! Exact decimal numbers, one at a time. Rounding is half away from zero, and overflow gives `None`.

use arrow::datatypes::{DataType, i256};
use datafusion::common::ScalarValue;

use crate::types::MAX_DIGITS;

/// `units` times ten to the power of minus `scale`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Decimal {
    pub units: i256,
    pub scale: i32,
}

fn power_of_ten(exponent: u32) -> Option<i256> {
    match 10_i128.checked_pow(exponent) {
        Some(power) => Some(i256::from_i128(power)),
        None => i256::from_i128(10).checked_pow(exponent),
    }
}

fn rounded_quotient(dividend: i256, divisor: i256) -> Option<i256> {
    let quotient = dividend.checked_div(divisor)?;
    let remainder = dividend.wrapping_sub(quotient.wrapping_mul(divisor)).wrapping_abs();
    if remainder < divisor.wrapping_abs().wrapping_sub(remainder) {
        return Some(quotient);
    }
    quotient.checked_add(dividend.signum().wrapping_mul(divisor.signum()))
}

impl Decimal {
    pub fn new(units: i128, scale: i8) -> Self {
        Self { units: i256::from_i128(units), scale: scale.into() }
    }

    /// Reads digits with an optional sign, point and exponent.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.trim();
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        if whole.is_empty() && fraction.is_empty() {
            return None;
        }
        let mut units = i256::ZERO;
        for digit in whole.chars().chain(fraction.chars()) {
            units = units.checked_mul(i256::from(10))?.checked_add(i256::from(digit.to_digit(10)? as i32))?;
        }
        let units = if mantissa.starts_with('-') { units.wrapping_neg() } else { units };
        Some(Self { units, scale: fraction.len() as i32 - i32::from(exponent.parse::<i16>().ok()?) })
    }

    /// The float's first 15 significant digits, which is what PostgreSQL keeps.
    pub fn from_float(value: f64) -> Option<Self> {
        Self::parse(&format!("{value:.14e}"))
    }

    /// The nearest float.
    pub fn to_float(self) -> f64 {
        match self.units.to_i128() {
            // Both numbers are exact as floats, so the one division rounds correctly.
            Some(units) if units.unsigned_abs() < 1 << 53 && (0..=22).contains(&self.scale) => {
                units as f64 / 10_i128.pow(self.scale as u32) as f64
            }
            // 5^30 is below 2^70, so the quotient has over 54 bits, and its last can stand for the remainder in rounding.
            Some(units) if units != 0 && (0..=30).contains(&self.scale) => {
                let (shift, divisor) = (units.unsigned_abs().leading_zeros(), 5_u128.pow(self.scale as u32));
                let dividend = units.unsigned_abs() << shift;
                let quotient = (dividend / divisor) | u128::from(!dividend.is_multiple_of(divisor));
                libm::scalbn(quotient as f64, -(shift as i32) - self.scale) * units.signum() as f64
            }
            _ => format!("{}e{}", self.units, -self.scale).parse().unwrap_or(f64::NAN),
        }
    }

    /// The digits of a number's text, from the first that is not zero to the last.
    pub fn significant_digits(text: &str) -> String {
        let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
        String::from_iter(mantissa.chars().filter(char::is_ascii_digit)).trim_matches('0').to_owned()
    }

    /// The number as a value of the narrowest type that has its scale, or as many of its last zeros as fit. It is
    /// never rounded.
    pub fn literal(self) -> Option<ScalarValue> {
        let exactly = |scale: i8| {
            let units = self.fit(MAX_DIGITS, scale)?;
            let is_exact = units == 0 && self.units == i256::ZERO
                || i32::from(scale) >= self.scale
                || Self::new(units, scale).units_at(self.scale) == Some(self.units);
            is_exact.then_some((units, scale))
        };
        let (units, scale) = (0..=self.scale.clamp(0, MAX_DIGITS.into()) as i8).rev().find_map(exactly)?;
        let digits = units.unsigned_abs().checked_ilog10().map_or(1, |log| log as u8 + 1);
        Some(ScalarValue::Decimal128(Some(units), digits.max(scale as u8), scale))
    }

    fn units_at(self, scale: i32) -> Option<i256> {
        let power = power_of_ten(scale.abs_diff(self.scale));
        match scale.cmp(&self.scale) {
            std::cmp::Ordering::Equal => Some(self.units),
            std::cmp::Ordering::Greater => self.units.checked_mul(power?),
            std::cmp::Ordering::Less => power.map_or(Some(i256::ZERO), |power| rounded_quotient(self.units, power)),
        }
    }

    /// The units of the nearest `DECIMAL(precision, scale)`.
    pub fn fit(self, precision: u8, scale: i8) -> Option<i128> {
        self.units_at(scale.into())?.to_i128().filter(|units| units.unsigned_abs() < 10_u128.pow(precision.into()))
    }

    /// Applies `operation` to both numbers' units at the larger of their scales.
    pub fn aligned(self, other: Self, operation: fn(i256, i256) -> Option<i256>) -> Option<Self> {
        let scale = self.scale.max(other.scale);
        Some(Self { units: operation(self.units_at(scale)?, other.units_at(scale)?)?, scale })
    }

    pub fn times(self, other: Self) -> Option<Self> {
        Some(Self { units: self.units.checked_mul(other.units)?, scale: self.scale + other.scale })
    }

    /// The quotient at `scale`, which is at least this number's.
    pub fn over(self, divisor: Self, scale: i8) -> Option<Self> {
        let dividend = self.units_at(i32::from(scale) + divisor.scale)?;
        Some(Self { units: rounded_quotient(dividend, divisor.units)?, scale: scale.into() })
    }
}

/// The scale of a decimal type, and 0 for any other.
pub fn scale_of(data_type: &DataType) -> i8 {
    match data_type {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => *scale,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_becomes_the_float_that_its_text_does_also_halfway_between_two() {
        let mut mixed = 1_i128;
        for (scale, bits) in (0..=38_i8).flat_map(|scale| (0..127).map(move |bits| (scale, bits))) {
            mixed = mixed.wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645).wrapping_add(1);
            let halfway = (1 << 53) + 1 + 2 * (bits & 1);
            let halfway = 5_i128.pow(scale as u32).checked_mul(halfway << (bits / 2)).unwrap_or(0);
            for units in [mixed >> bits, halfway - 1, halfway, -halfway - 1] {
                let expected: f64 = format!("{units}e-{scale}").parse().unwrap();
                assert_eq!(Decimal::new(units, scale).to_float().to_bits(), expected.to_bits(), "{units}e-{scale}");
            }
        }
    }
}
