//! Fingerprints of answers, which add up.
//!
//! A digest is linear in counts and in a group's totals. So it can be taken over changes that have
//! not been consolidated, and the digests of each producer's parcels add up to that of a whole view.

use std::collections::HashMap;
use std::iter::Sum;
use std::ops::AddAssign;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::draw::{nth, scramble};
use super::{NULL, Relation};

/// An order-independent summary of a bag of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The rows, or for a grouped view the rows that were grouped.
    pub rows: i64,
    hash: u64,
}

impl Digest {
    /// Adds a row of `relation`, `diff` times. A grouped view's row may hold a part of its group's totals.
    #[inline]
    pub fn add(&mut self, relation: Relation, row: &[i64], diff: i64) {
        let (rows, hash) = match *row {
            [ref key @ .., count, sum] if relation.is_grouped() => {
                let (key, sum) = (hash(key), if sum == NULL { 0 } else { sum });
                (count, key.wrapping_mul(count as u64).wrapping_add((scramble(key) | 1).wrapping_mul(sum as u64)))
            }
            _ => (1, hash(row)),
        };
        *self += Self { rows: rows.wrapping_mul(diff), hash: hash.wrapping_mul(diff as u64) };
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.rows = self.rows.wrapping_add(other.rows);
        self.hash = self.hash.wrapping_add(other.hash);
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
    }
}

/// Odd, so that no multiple of it by a count vanishes.
#[inline]
fn hash(row: &[i64]) -> u64 {
    scramble((0..).zip(row).fold(0, |sum, (index, &column)| nth(column as u64, index).wrapping_add(sum))) | 1
}

/// Checks what a digest can't see: that a group's totals are on one row, and an empty group has none.
#[derive(Clone, Debug, Default)]
pub struct GroupCounts {
    rows: HashMap<u64, i64>,
    changed: Vec<u64>,
}

impl GroupCounts {
    pub fn add(&mut self, row: &[i64], diff: i64) -> Result<()> {
        let [ref key @ .., count, sum] = *row else { bail!("the row {row:?} lacks a count or a sum") };
        // Every weight and charge is positive or NULL.
        ensure!(count > 0 && (sum > 0 || sum == NULL), "group {key:?} has the count {count} and the sum {sum}");
        *self.rows.entry(hash(key)).or_default() += diff;
        self.changed.push(hash(key));
        Ok(())
    }

    /// To be called when the rows added so far make up a complete time.
    pub fn check(&mut self) -> Result<()> {
        for key in self.changed.drain(..) {
            let rows = self.rows[&key];
            ensure!(rows == 0 || rows == 1, "one group has {rows} rows");
        }
        Ok(())
    }
}
