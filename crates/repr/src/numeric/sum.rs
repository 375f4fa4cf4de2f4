//! A sum of `NUMERIC`s from which terms can be taken away again.
//!
//! A sum has the largest scale among its terms, and must lose that scale with the last term that has it. So the terms
//! of each scale are counted and added up apart.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use super::{Integer, Numeric};

/// Equal sums are serialised alike, in whatever order their terms came and went.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(into = "Serialised", from = "Serialised")]
pub struct NumericSum {
    /// In order of scale. None has both a count and a sum of zero.
    parts: Vec<Part>,
}

#[derive(Clone, Debug)]
struct Part {
    terms: i128,
    sum: Numeric,
}

/// The scale, the count and the units of each part. Snapshots hold this.
type Serialised = Vec<(u16, i128, Vec<u8>)>;

impl NumericSum {
    pub fn add_term(&mut self, term: &Numeric, times: i64) {
        self.add_part(1, term, times);
    }

    pub fn add(&mut self, other: &Self, times: i64) {
        other.parts.iter().for_each(|part| self.add_part(part.terms, &part.sum, times));
    }

    fn add_part(&mut self, terms: i128, sum: &Numeric, times: i64) {
        let index = self.parts.binary_search_by_key(&sum.scale, |part| part.sum.scale).unwrap_or_else(|index| {
            self.parts.insert(index, Part { terms: 0, sum: Numeric::small(0, sum.scale) });
            index
        });
        let part = &mut self.parts[index];
        part.terms = part.terms.wrapping_add(terms.wrapping_mul(times.into()));
        part.sum.units = part.sum.units.plus(&sum.units.times(&Integer::Small(times.into())));
        if part.terms == 0 && part.sum.is_zero() {
            self.parts.remove(index);
        }
    }

    /// Whether its terms have all cancelled.
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn total(&self) -> Numeric {
        self.parts.iter().fold(Numeric::default(), |total, part| total.plus(&part.sum))
    }
}

impl From<NumericSum> for Serialised {
    fn from(sum: NumericSum) -> Self {
        sum.parts
            .iter()
            .map(|part| (part.sum.scale as u16, part.terms, part.sum.units().to_signed_bytes_le()))
            .collect()
    }
}

impl From<Serialised> for NumericSum {
    fn from(parts: Serialised) -> Self {
        let mut sum = Self::default();
        for (scale, terms, units) in parts {
            sum.add_part(terms, &Numeric::new(BigInt::from_signed_bytes_le(&units), scale.into()), 1);
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_has_a_scale_for_as_long_as_a_term_has_it() {
        let mut sum = NumericSum::default();
        let steps =
            [("2", 1, "2"), ("0.50", 1, "2.50"), ("-0.50", 1, "2.00"), ("0.50", -1, "1.50"), ("-0.50", -1, "2")];
        for (term, times, total) in steps {
            sum.add_term(&Numeric::stored(term), times);
            assert_eq!(sum.total().to_string(), total);
        }
    }
}
