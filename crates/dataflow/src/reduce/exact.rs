//! Numbers whose sums never round or wrap, and so don't depend on the order of their terms.

use arrow::datatypes::i256;
use num_bigint::{BigInt, Sign};
use repr::{Numeric, NumericSum};

/// Beyond any exponent that sums of floats and integers reach.
const EXPONENT_LIMIT: u32 = 4096;

/// An exact sum. It stays a machine integer for as long as it can.
#[derive(Clone, Debug, Default)]
pub struct Exact {
    /// Times 2^`exponent`. That is 0 in a sum of integers, and floats of a similar size share one.
    small: i128,
    exponent: i32,
    /// Added to that.
    large: Option<Box<Large>>,
}

/// `mantissa` × 2^`exponent`, with the counts of NaN, +∞ and -∞, which no sum could give back.
#[derive(Clone, Debug, Default)]
struct Large {
    mantissa: BigInt,
    exponent: i32,
    special: [i128; 3],
    /// A sum of `NUMERIC`s has nothing else.
    numerics: NumericSum,
}

impl Large {
    fn add(&mut self, other: &Large, times: i64) {
        let lowest = match self.mantissa.sign() {
            _ if other.mantissa.sign() == Sign::NoSign => self.exponent,
            Sign::NoSign => other.exponent,
            _ => self.exponent.min(other.exponent),
        };
        self.mantissa <<= self.exponent.abs_diff(lowest);
        self.mantissa += (&other.mantissa * times) << other.exponent.abs_diff(lowest);
        self.exponent = lowest;
        self.numerics.add(&other.numerics, times);
        for (own, other) in self.special.iter_mut().zip(other.special) {
            *own = own.wrapping_add(other.wrapping_mul(times.into()));
        }
    }
}

impl Exact {
    #[inline]
    pub fn add_integer(&mut self, value: i128, times: i64) {
        self.add_scaled(value, 0, times);
    }

    /// Adds `value` × 2^`exponent`, `times` over.
    #[inline]
    fn add_scaled(&mut self, value: i128, exponent: i32, times: i64) {
        let term = if times == 1 { Some(value) } else { value.checked_mul(times.into()) };
        let sum = term.and_then(|term| match (self.small, term) {
            _ if exponent == self.exponent => Some((self.small.checked_add(term)?, exponent)),
            (0, _) => Some((term, exponent)),
            (_, 0) => Some((self.small, self.exponent)),
            _ if exponent > self.exponent => {
                Some((self.small.checked_add(shifted(term, exponent.abs_diff(self.exponent))?)?, self.exponent))
            }
            _ => Some((shifted(self.small, exponent.abs_diff(self.exponent))?.checked_add(term)?, exponent)),
        });
        match sum {
            Some(sum) => (self.small, self.exponent) = sum,
            None => self.add_large(&Large { mantissa: value.into(), exponent, ..Large::default() }, times),
        }
    }

    pub fn add_wide(&mut self, value: i256, times: i64) {
        match value.to_i128() {
            Some(value) => self.add_integer(value, times),
            None => {
                let mantissa = BigInt::from_signed_bytes_le(&value.to_le_bytes());
                self.add_large(&Large { mantissa, ..Large::default() }, times);
            }
        }
    }

    pub fn add_float(&mut self, value: f64, times: i64) {
        if !value.is_finite() {
            let special = [value.is_nan(), value > 0.0, value < 0.0].map(i128::from);
            return self.add_large(&Large { special, ..Large::default() }, times);
        }
        let (biased, fraction) = ((value.to_bits() >> 52) as i32 & 0x7ff, value.to_bits() & ((1 << 52) - 1));
        let magnitude = (fraction | u64::from(biased > 0) << 52).cast_signed();
        let term = i128::from(if value < 0.0 { -magnitude } else { magnitude }) * i128::from(times);
        self.add_scaled(term, biased.max(1) - 1075, 1);
    }

    /// Adds the `NUMERIC` that is held as `text`.
    pub fn add_numeric(&mut self, text: &str, times: i64) {
        self.large.get_or_insert_default().numerics.add_term(&Numeric::stored(text), times);
    }

    pub fn add(&mut self, other: &Exact, times: i64) {
        self.add_scaled(other.small, other.exponent, times);
        if let Some(large) = &other.large {
            self.add_large(large, times);
        }
    }

    #[cold]
    fn add_large(&mut self, term: &Large, times: i64) {
        self.large.get_or_insert_default().add(term, times);
    }

    /// The whole sum, with an odd or zero mantissa.
    fn normal(&self) -> Large {
        let mut sum = self.large.as_deref().cloned().unwrap_or_default();
        sum.add(&Large { mantissa: self.small.into(), exponent: self.exponent, ..Large::default() }, 1);
        match sum.mantissa.trailing_zeros() {
            Some(zeros) => (sum.mantissa, sum.exponent) = (sum.mantissa >> zeros, sum.exponent + zeros as i32),
            None => sum.exponent = 0,
        }
        sum
    }

    #[inline]
    pub fn is_zero(&self) -> bool {
        if self.large.is_none() {
            return self.small == 0;
        }
        let sum = self.normal();
        sum.mantissa.sign() == Sign::NoSign && sum.special == [0; 3] && sum.numerics.is_empty()
    }

    #[inline]
    pub fn is_positive(&self) -> bool {
        if self.large.is_none() { self.small > 0 } else { self.normal().mantissa.sign() == Sign::Plus }
    }

    /// The sum of integers, if it fits.
    #[inline]
    pub fn to_i128(&self) -> Option<i128> {
        if self.large.is_none() && self.exponent == 0 { Some(self.small) } else { self.to_i256()?.to_i128() }
    }

    pub fn to_i256(&self) -> Option<i256> {
        if self.large.is_none() && self.exponent == 0 {
            return Some(i256::from_i128(self.small));
        }
        let sum = self.normal();
        let whole = sum.mantissa << u32::try_from(sum.exponent).ok()?;
        let mut bytes = [if whole.sign() == Sign::Minus { 0xff } else { 0 }; 32];
        let own = whole.to_signed_bytes_le();
        bytes.get_mut(..own.len())?.copy_from_slice(&own);
        Some(i256::from_le_bytes(bytes))
    }

    /// The sum of `NUMERIC`s, if it is within their limits.
    pub fn to_numeric(&self) -> Option<Numeric> {
        self.large.as_ref().map_or_else(Numeric::default, |large| large.numerics.total()).within_limits().ok()
    }

    /// The nearest float, unless finite terms add up to more than any.
    pub fn to_f64(&self) -> Option<f64> {
        if self.large.is_none() {
            return scaled(self.small as f64, self.exponent);
        }
        let sum = self.normal();
        match sum.special.map(|count| count > 0) {
            [true, ..] | [_, true, true] => return Some(f64::NAN),
            [_, true, _] => return Some(f64::INFINITY),
            [_, _, true] => return Some(f64::NEG_INFINITY),
            _ => {}
        }
        // The mantissa is odd, so setting the last bit kept stands for all dropped bits in rounding.
        let dropped = sum.mantissa.bits().saturating_sub(64);
        let leading = u64::try_from(sum.mantissa.magnitude() >> dropped).ok()? | u64::from(dropped > 0);
        let magnitude = scaled(leading as f64, sum.exponent + dropped as i32)?;
        Some(if sum.mantissa.sign() == Sign::Minus { -magnitude } else { magnitude })
    }

    /// Equal sums have equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        let encode = |parts: (&[u8], i32, [i128; 3])| postcard::to_extend(&parts, Vec::with_capacity(32));
        let encoded = if self.large.is_none() && self.small != 0 {
            let odd = self.small >> self.small.trailing_zeros();
            let bytes = (128 - (odd ^ odd >> 127).leading_zeros() as usize) / 8 + 1;
            encode((&odd.to_le_bytes()[..bytes], self.exponent + self.small.trailing_zeros() as i32, [0; 3]))
        } else {
            let sum = self.normal();
            let bytes = encode((&sum.mantissa.to_signed_bytes_le(), sum.exponent, sum.special));
            if sum.numerics.is_empty() {
                bytes
            } else {
                bytes.and_then(|bytes| postcard::to_extend(&sum.numerics, bytes))
            }
        };
        encoded.expect("bytes and integers serialise")
    }

    /// `None` if the bytes are damaged.
    pub fn decode(bytes: &[u8]) -> Option<Exact> {
        match postcard::take_from_bytes::<(&[u8], i32, [i128; 3])>(bytes) {
            Ok(((mantissa @ [.., top], exponent, [0, 0, 0]), []))
                if mantissa.len() <= 16 && exponent.unsigned_abs() <= EXPONENT_LIMIT =>
            {
                let mut bytes = [(top.cast_signed() >> 7).cast_unsigned(); 16];
                bytes[..mantissa.len()].copy_from_slice(mantissa);
                Some(Exact { small: i128::from_le_bytes(bytes), exponent, large: None })
            }
            Ok(((mantissa, exponent, special), rest)) if exponent.unsigned_abs() <= EXPONENT_LIMIT => {
                let numerics = if rest.is_empty() { NumericSum::default() } else { postcard::from_bytes(rest).ok()? };
                let large = Large { mantissa: BigInt::from_signed_bytes_le(mantissa), exponent, special, numerics };
                Some(Exact { large: Some(Box::new(large)), ..Exact::default() })
            }
            _ => None,
        }
    }
}

/// `value` × 2^`bits`, if that fits.
#[inline]
fn shifted(value: i128, bits: u32) -> Option<i128> {
    value.checked_shl(bits).filter(|shifted| shifted >> bits == value)
}

/// `value` × 2^`exponent`, if that is finite.
fn scaled(value: f64, exponent: i32) -> Option<f64> {
    let exponent = exponent.clamp(-2000, 2000);
    let power = |exponent: i32| f64::from_bits(u64::from((exponent + 1023).unsigned_abs()) << 52);
    Some(value * power(exponent / 2) * power(exponent - exponent / 2)).filter(|scaled| scaled.is_finite())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sum(terms: &[(f64, i64)]) -> Exact {
        let mut sum = Exact::default();
        terms.iter().for_each(|&(value, times)| sum.add_float(value, times));
        Exact::decode(&sum.encode()).unwrap()
    }

    proptest! {
        #[test]
        fn two_floats_sum_as_the_hardware_rounds_them_whatever_else_came_and_went(
            first: f64, scale in -1e3..1e3_f64, other in proptest::num::f64::ANY, times in 1..i64::MAX,
        ) {
            let second = first * scale;
            prop_assume!(second.is_finite());
            let exact = sum(&[(other, times), (first, 1), (second, 1), (other, -times)]);
            prop_assert_eq!(exact.to_f64(), Some(first + second).filter(|sum| sum.is_finite()));
        }

        #[test]
        fn a_sum_is_the_same_whether_or_not_it_has_left_machine_integers(
            terms in proptest::collection::vec((-1e3..1e3_f64, -40..40, -3..3_i64), 0..20), scale in -1070..900,
        ) {
            let (mut small, mut large) = (Exact::default(), Exact::default());
            for (value, exponent, times) in terms {
                let value = scaled(value, exponent + scale).unwrap();
                small.add_float(value, times);
                let mut term = Exact::default();
                term.add_float(value, 1);
                large.add_large(&term.normal(), times);
            }
            prop_assert_eq!((small.encode(), small.to_f64()), (large.encode(), large.to_f64()));
            prop_assert_eq!(Exact::decode(&small.encode()).unwrap().to_f64(), large.to_f64());
        }

        #[test]
        fn an_integer_sum_that_passes_128_bits_comes_back(value: i128, times in 1..i64::MAX, rest: i64) {
            let mut sum = Exact::default();
            sum.add_integer(value, times);
            prop_assert_eq!(sum.to_i256(), i256::from_i128(value).checked_mul(times.into()));
            sum.add_integer(rest.into(), 1);
            sum.add_integer(value, -times);
            prop_assert_eq!(sum.to_i128(), Some(rest.into()));
        }
    }

    #[test]
    fn opposite_infinities_sum_to_nan_until_one_is_retracted() {
        let both = [(f64::INFINITY, 1), (f64::NEG_INFINITY, 1), (f64::INFINITY, -1)];
        assert!(sum(&both[..2]).to_f64().unwrap().is_nan());
        assert_eq!(sum(&both).to_f64(), Some(f64::NEG_INFINITY));
    }
}
