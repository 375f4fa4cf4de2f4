//! Bytes that compare as numbers do: equal numbers have equal keys, whatever their scales.
//!
//! A key is a byte for the sign, two for the power of ten of the first digit, one for each pair of significant digits,
//! and an end. A negative number has all but the first inverted. No key starts with another, so what is appended to
//! keys decides only among equal numbers.

use num_bigint::{BigInt, Sign};

use super::Numeric;

const NEGATIVE: u8 = 1;
const ZERO: u8 = 2;
const POSITIVE: u8 = 3;
/// Below every pair of digits, since those count from 1.
const END: u8 = 0;
const EXPONENT_BIAS: i32 = 1 << 15;

impl Numeric {
    /// Appends the key of the value that is held as `text`.
    pub fn put_sort_key(text: &str, key: &mut Vec<u8>) {
        let unsigned = text.trim_start_matches('-');
        let is_padding = |character| matches!(character, '0' | '.');
        let Some(first) = unsigned.find(|character| !is_padding(character)) else { return key.push(ZERO) };
        let point = unsigned.find('.').unwrap_or(unsigned.len());
        let exponent = point as i32 - first as i32 - i32::from(first < point);
        let is_negative = unsigned.len() < text.len();
        let mask = if is_negative { u8::MAX } else { 0 };

        key.push(if is_negative { NEGATIVE } else { POSITIVE });
        key.extend(((exponent + EXPONENT_BIAS) as u16).to_be_bytes().map(|byte| byte ^ mask));
        let significant = unsigned.trim_matches(is_padding).bytes();
        let mut digits = significant.filter(u8::is_ascii_digit).map(|digit| digit - b'0');
        while let Some(tens) = digits.next() {
            key.push((1 + 10 * tens + digits.next().unwrap_or(0)) ^ mask);
        }
        key.push(END ^ mask);
    }

    /// The value that has this key and this scale, if there is one.
    pub fn from_sort_key(key: &[u8], scale: u32) -> Option<Self> {
        let &[sign, high, low, ref pairs @ .., _] = key else {
            return (key == [ZERO]).then_some(Self::small(0, scale));
        };
        let mask = if sign == NEGATIVE { u8::MAX } else { 0 };
        let exponent = i32::from(u16::from_be_bytes([high ^ mask, low ^ mask])) - EXPONENT_BIAS;
        let pairs = Vec::from_iter(pairs.iter().map(|pair| (pair ^ mask).wrapping_sub(1)));
        let digits = BigInt::from_radix_be(if sign == NEGATIVE { Sign::Minus } else { Sign::Plus }, &pairs, 100)?;
        let shift = scale as i32 + exponent + 1 - 2 * pairs.len() as i32;
        Some(Self { units: Self::new(digits, 0).units_at(shift, super::Rounding::TowardsZero), scale })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(text: &str) -> Vec<u8> {
        let mut key = Vec::new();
        Numeric::put_sort_key(text, &mut key);
        key
    }

    #[test]
    fn keys_compare_as_their_numbers_do_and_give_them_back() {
        let sizes =
            ["0", "0.00", "0.001", "0.0100", "0.1", "0.11", "0.111", "1", "1.0", "1.001", "9.99", "10", "100.50"];
        let negative = sizes[2..].iter().map(|size| format!("-{size}"));
        let texts = Vec::from_iter(negative.chain(sizes.map(String::from)));
        for left in &texts {
            for right in &texts {
                let expected = left.parse::<f64>().unwrap().total_cmp(&right.parse().unwrap());
                assert_eq!(key(left).cmp(&key(right)), expected, "{left} and {right}");
            }
            assert_eq!(Numeric::from_sort_key(&key(left), Numeric::stored(left).scale).unwrap().to_string(), *left);
        }
    }
}
