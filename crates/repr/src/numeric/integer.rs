//! Integers of any size that allocate nothing while they fit 128 bits, as nearly all do.

use std::borrow::Cow;

use num_bigint::{BigInt, Sign};

#[derive(Clone, Debug)]
pub(super) enum Integer {
    Small(i128),
    /// It does not fit the other.
    Large(BigInt),
}

const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

impl Integer {
    #[inline]
    pub fn power_of_ten(exponent: u32) -> Self {
        match POWERS_OF_TEN.get(exponent as usize) {
            Some(&small) => Self::Small(small),
            None => Self::Large(BigInt::from(10).pow(exponent)),
        }
    }

    pub fn to_big(&self) -> Cow<'_, BigInt> {
        match self {
            Self::Small(small) => Cow::Owned((*small).into()),
            Self::Large(large) => Cow::Borrowed(large),
        }
    }

    #[inline]
    pub fn sign(&self) -> Sign {
        match self {
            Self::Small(..0) => Sign::Minus,
            Self::Small(0) => Sign::NoSign,
            Self::Small(_) => Sign::Plus,
            Self::Large(large) => large.sign(),
        }
    }

    /// The power of ten of its first digit, unless it is zero.
    #[inline]
    pub fn exponent(&self) -> Option<u32> {
        match self {
            Self::Small(small) => {
                // 1233 / 4096 is log₁₀ 2, closely enough that this is right or one too high.
                let guess = ((small.unsigned_abs().checked_ilog2()? + 1) * 1233) >> 12;
                Some(guess - u32::from(small.unsigned_abs() < POWERS_OF_TEN[guess as usize].unsigned_abs()))
            }
            Self::Large(_) => Some(self.with_digits(str::len) as u32 - 1),
        }
    }

    /// Calls `read` with its decimal digits, which have no sign.
    #[inline]
    pub fn with_digits<T>(&self, read: impl FnOnce(&str) -> T) -> T {
        match self {
            Self::Small(small) => read(itoa::Buffer::new().format(small.unsigned_abs())),
            Self::Large(large) => read(&large.magnitude().to_string()),
        }
    }

    /// Whether it is at least as far from zero as `other`.
    #[inline]
    pub fn is_as_large_as(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Small(own), Self::Small(other)) => own.unsigned_abs() >= other.unsigned_abs(),
            _ => self.to_big().magnitude() >= other.to_big().magnitude(),
        }
    }

    #[inline]
    pub fn plus(&self, other: &Self) -> Self {
        self.combine(other, i128::checked_add, |left, right| left + right)
    }

    #[inline]
    pub fn minus(&self, other: &Self) -> Self {
        self.combine(other, i128::checked_sub, |left, right| left - right)
    }

    #[inline]
    pub fn times(&self, other: &Self) -> Self {
        self.combine(other, i128::checked_mul, |left, right| left * right)
    }

    /// The quotient towards zero, and the remainder. The divisor is not zero.
    #[inline]
    pub fn over(&self, divisor: &Self) -> (Self, Self) {
        let quotient = self.combine(divisor, i128::checked_div, |left, right| left / right);
        let remainder = self.minus(&quotient.times(divisor));
        (quotient, remainder)
    }

    #[inline]
    fn combine(
        &self,
        other: &Self,
        small: impl Fn(i128, i128) -> Option<i128>,
        large: fn(&BigInt, &BigInt) -> BigInt,
    ) -> Self {
        match (self, other) {
            (&Self::Small(left), &Self::Small(right)) if let Some(result) = small(left, right) => Self::Small(result),
            _ => self.combine_large(other, large),
        }
    }

    #[cold]
    fn combine_large(&self, other: &Self, operation: fn(&BigInt, &BigInt) -> BigInt) -> Self {
        operation(&self.to_big(), &other.to_big()).into()
    }
}

impl Default for Integer {
    fn default() -> Self {
        Self::Small(0)
    }
}

impl From<BigInt> for Integer {
    fn from(integer: BigInt) -> Self {
        i128::try_from(&integer).map_or(Self::Large(integer), Self::Small)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_exponent_is_right_beside_every_power_of_two_and_of_ten() {
        let powers = (0..127).map(|bits| 1 << bits).chain(POWERS_OF_TEN);
        for value in powers.flat_map(|power| [power - 1, power, -power]).chain([i128::MIN, i128::MAX]) {
            assert_eq!(Integer::Small(value).exponent(), value.unsigned_abs().checked_ilog10(), "{value}");
        }
    }
}
