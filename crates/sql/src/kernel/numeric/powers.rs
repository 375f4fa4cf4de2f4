//! Roots, powers and logarithms of exact numbers, right to their last place.
//!
//! Each is worked out in integers, with [`GUARD_BITS`] more than its result needs, and is then rounded once. Floats only
//! estimate a result's size, to choose the scale that PostgreSQL would.

use num_bigint::{BigInt, Sign};
use repr::{Numeric, Rounding};

use crate::{Error, Result, SqlState};

/// Far more than the errors of a few thousand terms add up to.
const GUARD_BITS: u32 = 64;
/// A whole power of up to about this size is multiplied out, so that it is rounded rightly even at a tie.
const MAX_EXACT_POWER_BITS: u64 = 1 << 14;
/// PostgreSQL 15 gives a whole power 16 places however small it is. From ten to this down, we keep 16 significant digits.
const TINY_POWER_EXPONENT: i32 = -8;
const BAD_LOGARITHM: SqlState = SqlState::new(b"2201E");
const BAD_POWER: SqlState = SqlState::new(b"2201F");

pub fn sqrt(x: &Numeric) -> Result<Numeric> {
    if x.is_negative() {
        return Err(Error::new(BAD_POWER, "a negative number has no square root"));
    }
    Ok(sqrt_at(x, Numeric::scale_for(2 * x.weight() + 1, [x])))
}

/// `x` is not negative, and has no more than `scale` places.
pub fn sqrt_at(x: &Numeric, scale: u32) -> Numeric {
    let finer = scale + 1;
    let units = (x.units() * Numeric::power_of_ten(2 * finer - x.scale)).sqrt();
    Numeric::new(units, finer).rounded(scale as i32, Rounding::Nearest)
}

pub fn exp(x: &Numeric) -> Result<Numeric> {
    let exponent = exponent_of_exp(x)?;
    let scale = Numeric::scale_for(exponent, [x]);
    Ok(exp_at(exponent, scale, 0, |fixed| fixed.of(x)))
}

pub fn ln(x: &Numeric) -> Result<Numeric> {
    let scale = Numeric::scale_for(exponent_of_ln(x)?, [x]);
    let fixed = Fixed::with_places(scale as i32);
    Ok(fixed.rounded(&fixed.ln(x), scale))
}

pub fn log(base: &Numeric, x: &Numeric) -> Result<Numeric> {
    let of_base = exponent_of_ln(base)?;
    let exponent = exponent_of_ln(x)? - of_base;
    let scale = Numeric::scale_for(exponent, [base, x]);
    // The errors of both logarithms grow with the quotient, and as the divisor shrinks.
    let fixed = Fixed::with_places(scale as i32 + exponent.max(0) - of_base.min(0));
    Numeric::new(fixed.ln(x), 0).over_at(&Numeric::new(fixed.ln(base), 0), scale, Rounding::Nearest)
}

pub fn power(base: &Numeric, x: &Numeric) -> Result<Numeric> {
    let whole = Some(x.trimmed()).filter(|x| x.scale == 0).map(|x| x.units());
    if base.is_zero() && x.is_negative() {
        return Err(Error::new(BAD_POWER, "zero has no negative powers"));
    }
    if base.is_negative() && whole.is_none() {
        return Err(Error::new(BAD_POWER, "a negative number has only whole powers"));
    }
    let usual_scale = Numeric::scale_for(0, [base]);
    if base.is_zero() {
        return Ok(Numeric::small(x.is_zero().into(), 0).rounded(usual_scale as i32, Rounding::Nearest));
    }

    let size = Numeric::new(base.units().into_parts().1.into(), base.scale);
    let logarithm = |fixed: &Fixed| fixed.ln(&size) * x.units() / Numeric::power_of_ten(x.scale);
    // The error of the base's logarithm is multiplied by `x`.
    let lost_places = x.exponent().max(0);
    let rough = Fixed::with_places(lost_places + Numeric::MIN_SIGNIFICANT_DIGITS);
    let exponent = exponent_of_exp(&rough.rounded(&logarithm(&rough), 8))?;
    let times = whole.as_ref().and_then(|whole| i32::try_from(whole).ok());
    let is_usual = times.is_some() && exponent > TINY_POWER_EXPONENT;
    let scale = if is_usual { usual_scale } else { Numeric::scale_for(exponent, [base, x]) };
    if let Some(exact) = times.and_then(|times| multiplied_out(base, times, scale)) {
        return exact;
    }
    let result = exp_at(exponent, scale, lost_places, logarithm);
    let is_negative = base.is_negative() && whole.is_some_and(|whole| whole.bit(0));
    Ok(if is_negative { Numeric::default().minus(&result) } else { result })
}

fn multiplied_out(base: &Numeric, times: i32, scale: u32) -> Option<Result<Numeric>> {
    let base = base.trimmed();
    let count = times.unsigned_abs();
    if base.units().bits().max(base.scale.into()) * u64::from(count) > MAX_EXACT_POWER_BITS {
        return None;
    }
    let product = Numeric::new(base.units().pow(count), base.scale * count);
    if times < 0 {
        return Some(Numeric::small(1, 0).over_at(&product, scale, Rounding::Nearest));
    }
    Some(Ok(product.rounded(scale as i32, Rounding::Nearest)))
}

/// The exponential of `argument`, which is about ten to the `exponent`. The argument's last `lost_places` are wrong.
fn exp_at(exponent: i32, scale: u32, lost_places: i32, argument: impl Fn(&Fixed) -> BigInt) -> Numeric {
    if exponent < -(scale as i32) - 1 {
        return Numeric::small(0, scale);
    }
    let fixed = Fixed::with_places(scale as i32 + exponent.max(0) + lost_places);
    fixed.rounded(&fixed.exp(&argument(&fixed)), scale)
}

/// About the power of ten of `exp(x)`, or an error if no `NUMERIC` is that large.
fn exponent_of_exp(x: &Numeric) -> Result<i32> {
    let exponent = to_float(x) * std::f64::consts::LOG10_E;
    let max = f64::from(Numeric::MAX_DIGITS);
    if exponent > max + 1.0 { Err(Numeric::overflow()) } else { Ok(exponent.max(-2.0 * max) as i32) }
}

/// About the power of ten of `ln(x)`, or an error if there is no such number.
fn exponent_of_ln(x: &Numeric) -> Result<i32> {
    if x.is_zero() || x.is_negative() {
        return Err(Error::new(BAD_LOGARITHM, "only a positive number has a logarithm"));
    }
    let from_one = x.minus(&Numeric::small(1, 0));
    if to_float(&from_one).abs() <= 0.1 {
        return Ok(from_one.exponent());
    }
    // PostgreSQL goes by the first two groups of four digits.
    let leading = x.rounded(4 - 4 * x.weight(), Rounding::TowardsZero);
    let mantissa = Numeric::new(leading.units(), (leading.scale as i32 + x.exponent()).unsigned_abs());
    let logarithm = libm::log(to_float(&mantissa)) + f64::from(x.exponent()) * std::f64::consts::LN_10;
    Ok(libm::log10(logarithm.abs()) as i32)
}

fn to_float(x: &Numeric) -> f64 {
    x.to_string().parse().unwrap_or(f64::NAN)
}

/// Arithmetic on integers that count units of two to the minus `bits`.
struct Fixed {
    bits: u32,
}

impl Fixed {
    fn with_places(places: i32) -> Self {
        Self { bits: places.unsigned_abs() * 10 / 3 + GUARD_BITS }
    }

    fn one(&self) -> BigInt {
        BigInt::from(1) << self.bits
    }

    fn of(&self, x: &Numeric) -> BigInt {
        (x.units() << self.bits) / Numeric::power_of_ten(x.scale)
    }

    fn rounded(&self, x: &BigInt, scale: u32) -> Numeric {
        Numeric::new((x * Numeric::power_of_ten(scale) + (self.one() >> 1_u32)) >> self.bits, scale)
    }

    /// It rounds towards zero, so that terms which shrink end at zero.
    fn times(&self, left: &BigInt, right: &BigInt) -> BigInt {
        let (sign, size) = (left * right).into_parts();
        BigInt::from_biguint(sign, size >> self.bits)
    }

    /// Takes out a power of two, which leaves a number between a half and two.
    fn ln(&self, x: &Numeric) -> BigInt {
        let denominator = Numeric::power_of_ten(x.scale);
        let twos = x.units().bits() as i64 - denominator.bits() as i64;
        let rest = (x.units() << (u64::from(self.bits) + denominator.bits())) / (&denominator << x.units().bits());
        let of_rest = self.ln_near_one(&rest);
        if twos == 0 { of_rest } else { of_rest + self.ln_two() * twos }
    }

    fn ln_two(&self) -> BigInt {
        self.ln_near_one(&(self.one() << 1_u32))
    }

    /// With z = (x - 1) / (x + 1), the logarithm is 2 (z + z³/3 + z⁵/5 + ...).
    fn ln_near_one(&self, x: &BigInt) -> BigInt {
        let mut power = ((x - self.one()) << self.bits) / (x + self.one());
        let square = self.times(&power, &power);
        let mut sum = BigInt::ZERO;
        let mut odd = 1_u32;
        while power.sign() != Sign::NoSign {
            sum += &power / odd;
            power = self.times(&power, &square);
            odd += 2;
        }
        sum << 1_u32
    }

    /// Takes out a multiple of ln 2, which is a shift, and sums the series 1 + r + r²/2! + ... of the rest.
    fn exp(&self, x: &BigInt) -> BigInt {
        let ln_two = self.ln_two();
        let twos = i32::try_from(x / &ln_two).expect("the result's size has been checked");
        let rest = x - ln_two * twos;
        let mut sum = BigInt::ZERO;
        let mut term = self.one();
        let mut index = 0_u32;
        while term.sign() != Sign::NoSign {
            sum += &term;
            index += 1;
            term = self.times(&term, &rest) / index;
        }
        if twos < 0 { sum >> twos.unsigned_abs() } else { sum << twos.unsigned_abs() }
    }
}
