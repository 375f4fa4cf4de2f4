//! Tells which rows of a chunk of changes each of many scans can want, without running any.
//!
//! Most subscribers follow one value of some column. The column is hashed once for them all, so a chunk costs its rows and
//! not its rows times its subscribers. A scan still applies its whole filter to the rows that it is given.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, UInt32Array};
use sql::Scan;
use trace::{Column, Schema};

/// The leading bits of a hash that rule most rows out. Even a thousand values then let under two in a hundred others by.
const PREFIX_BITS: u32 = 16;

/// A column of an arrangement, and the hash of the one value that a scan's rows have there.
#[derive(Clone, Copy)]
pub struct Needle {
    column: usize,
    hash: u64,
}

/// The values that are wanted of each column.
pub struct Sieve(BTreeMap<usize, WantedValues>);

struct WantedValues {
    /// Distinct, and in order.
    hashes: Vec<u64>,
    /// A bit for each prefix, set if one of `hashes` has it.
    prefixes: Vec<u64>,
    /// For each of `hashes`, its rows in the last chunk. `None` if the column could not be hashed.
    rows: Option<Vec<Vec<u32>>>,
}

impl Needle {
    pub fn of(scan: &Scan) -> Option<Self> {
        let (column, value) = scan.equalities().first()?;
        Some(Self { column: *column, hash: hashes(value.to_array().ok()?)?[0] })
    }
}

impl Sieve {
    pub fn new(needles: impl IntoIterator<Item = Needle>) -> Self {
        let mut by_column = BTreeMap::<usize, Vec<u64>>::new();
        needles.into_iter().for_each(|needle| by_column.entry(needle.column).or_default().push(needle.hash));
        Self(by_column.into_iter().map(|(column, hashes)| (column, WantedValues::new(hashes))).collect())
    }

    /// Goes on to the chunk whose columns `values` gives.
    pub fn sift(&mut self, values: impl Fn(usize) -> ArrayRef) {
        for (&column, wanted) in &mut self.0 {
            wanted.rows = hashes(values(column)).map(|hashes| wanted.rows_among(&hashes));
        }
    }

    /// The rows of the last chunk that may have the needle's value, or `None` if any may.
    pub fn rows(&self, needle: Needle) -> Option<UInt32Array> {
        let wanted = self.0.get(&needle.column)?;
        let index = wanted.hashes.binary_search(&needle.hash).ok()?;
        Some(wanted.rows.as_ref()?[index].clone().into())
    }
}

impl WantedValues {
    fn new(mut hashes: Vec<u64>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        let mut prefixes = vec![0; (1 << PREFIX_BITS) / u64::BITS as usize];
        for (word, bit) in hashes.iter().copied().map(prefix_bit) {
            prefixes[word] |= bit;
        }
        Self { hashes, prefixes, rows: None }
    }

    fn rows_among(&self, hashes: &[u64]) -> Vec<Vec<u32>> {
        let mut rows = vec![Vec::new(); self.hashes.len()];
        for (row, &hash) in (0..).zip(hashes) {
            let (word, bit) = prefix_bit(hash);
            if self.prefixes[word] & bit != 0
                && let Ok(index) = self.hashes.binary_search(&hash)
            {
                rows[index].push(row);
            }
        }
        rows
    }
}

/// The word and the bit of [`WantedValues::prefixes`] that stand for `hash`.
fn prefix_bit(hash: u64) -> (usize, u64) {
    let prefix = (hash >> (u64::BITS - PREFIX_BITS)) as u32;
    ((prefix / u64::BITS) as usize, 1 << (prefix % u64::BITS))
}

/// The hashes by which keys are placed, so values that are equal as keys have the same.
fn hashes(values: ArrayRef) -> Option<Vec<u64>> {
    let schema = Schema::new(vec![Column::new(values.data_type().clone(), true)], Vec::new()).ok()?;
    let len = values.len();
    schema.key_hashes(&[values], len).ok()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int64Array, StringArray};

    use super::*;

    fn needle(column: usize, value: ArrayRef) -> Needle {
        Needle { column, hash: hashes(value).unwrap()[0] }
    }

    fn rows(value: ArrayRef, column: ArrayRef) -> Vec<u32> {
        let needle = needle(0, value);
        let mut sieve = Sieve::new([needle]);
        sieve.sift(|_| column.clone());
        sieve.rows(needle).unwrap().values().to_vec()
    }

    #[test]
    fn a_scan_gets_the_rows_that_have_its_value_as_sql_compares() {
        let texts = |texts: &[Option<&str>]| Arc::new(StringArray::from(texts.to_vec()));
        assert_eq!(rows(texts(&[Some("b")]), texts(&[Some("b"), None, Some("a"), Some("b")])), [0, 3]);
        assert_eq!(rows(texts(&[Some("")]), texts(&[None, Some("a"), Some("b")])), [0; 0]);
        let floats = |floats: &[f64]| Arc::new(Float64Array::from(floats.to_vec()));
        assert_eq!(rows(floats(&[0.0]), floats(&[1.0, -0.0])), [1]);
        assert_eq!(rows(floats(&[f64::NAN]), floats(&[-f64::NAN])), [0]);
    }

    #[test]
    fn each_of_many_scans_gets_its_own_rows_of_each_chunk() {
        let wanted = Vec::from_iter((0..2).flat_map(|column| (0..900).map(move |scan| (column, scan / 2 * 3))));
        let needle_of = |&(column, value): &(usize, i64)| needle(column, Arc::new(Int64Array::from(vec![value])));
        let mut sieve = Sieve::new(wanted.iter().map(needle_of));
        for chunk in 1..3 {
            let value_at = |column: usize, row: u32| i64::from(row) * chunk % (1000 + column as i64);
            sieve.sift(|column| Arc::new(Int64Array::from_iter_values((0..3000).map(|row| value_at(column, row)))));
            for scan @ &(column, value) in &wanted {
                let expected = Vec::from_iter((0..3000).filter(|&row| value_at(column, row) == value));
                assert_eq!(sieve.rows(needle_of(scan)).unwrap().values()[..], expected);
            }
        }
    }
}
