//! Tells which rows of a chunk each of many scans can want, without running any.
//!
//! Most subscribers follow some values of a few columns. Those columns are hashed once for them all, so a chunk costs its rows and
//! not its rows times its subscribers. A scan still applies its whole filter to the rows that it is given.

use std::collections::BTreeMap;

use arrow::array::ArrayRef;
use serde::{Deserialize, Serialize};
use sql::Scan;
use trace::{Column, Schema};

/// So about one in this many of the rows that nobody wants is searched for.
const PREFIXES_A_VALUE: usize = 32;

/// Some columns of an arrangement, and the hash of each combination of values that a scan's rows can have there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Needles {
    columns: Vec<usize>,
    /// Distinct.
    hashes: Vec<u64>,
}

/// The values that are wanted of each set of columns. Scans are known by numbers of the caller's choosing.
#[derive(Clone, Default)]
pub struct Sieve(BTreeMap<Vec<usize>, WantedValues>);

#[derive(Clone, Default)]
struct WantedValues {
    /// Pairs of a hash and a scan that wants it, in order.
    wanted: Vec<(u64, u64)>,
    /// A bit for each prefix of a hash, set if some wanted hash has it.
    prefixes: Vec<u64>,
}

impl Needles {
    pub fn of(scan: &Scan) -> Option<Self> {
        let (columns, values) = scan.allowed_values()?;
        Self::new(columns, &values)
    }

    fn new(columns: Vec<usize>, values: &[ArrayRef]) -> Option<Self> {
        let mut hashes = hashes(values).ok()?;
        hashes.sort_unstable();
        hashes.dedup();
        Some(Self { columns, hashes })
    }

    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// What they take, here and in a sieve.
    pub fn size_bytes(&self) -> usize {
        self.hashes.len() * (size_of::<u64>() + size_of::<(u64, u64)>())
    }
}

impl Sieve {
    /// Takes time for all that it has, so scans are best added together. Their numbers must be new.
    pub fn extend(&mut self, scans: impl IntoIterator<Item = (u64, Needles)>) {
        for (scan, Needles { columns, hashes }) in scans {
            self.0.entry(columns).or_default().wanted.extend(hashes.into_iter().map(|hash| (hash, scan)));
        }
        self.0.values_mut().for_each(WantedValues::reindex);
    }

    /// Those that [`Self::sift`] needs. They may repeat.
    pub fn columns(&self) -> impl Iterator<Item = &usize> {
        self.0.keys().flatten()
    }

    /// Pairs of a scan and a row that it may want, in order. `values` gives the chunk's columns.
    pub fn sift(&self, values: impl Fn(usize) -> ArrayRef) -> trace::Result<Vec<(u64, u32)>> {
        let mut found = Vec::new();
        for (columns, wanted) in &self.0 {
            let values = Vec::from_iter(columns.iter().copied().map(&values));
            for (row, hash) in (0..).zip(hashes(&values)?) {
                found.extend(wanted.scans_of(hash).map(|scan| (scan, row)));
            }
        }
        found.sort_unstable();
        Ok(found)
    }
}

impl WantedValues {
    fn reindex(&mut self) {
        // This sort is quick where most is in order already.
        self.wanted.sort();
        self.prefixes = vec![0; (self.wanted.len() * PREFIXES_A_VALUE / u64::BITS as usize).next_power_of_two()];
        for (hash, _) in &self.wanted {
            let (word, bit) = self.prefix_bit(*hash);
            self.prefixes[word] |= bit;
        }
    }

    fn scans_of(&self, hash: u64) -> impl Iterator<Item = u64> {
        let (word, bit) = self.prefix_bit(hash);
        let candidates = if self.prefixes[word] & bit == 0 { &[] } else { &self.wanted[..] };
        let first = candidates.partition_point(|(wanted, _)| *wanted < hash);
        candidates[first..].iter().take_while(move |(wanted, _)| *wanted == hash).map(|(_, scan)| *scan)
    }

    /// The word and the bit of `prefixes` that stand for `hash`.
    fn prefix_bit(&self, hash: u64) -> (usize, u64) {
        let prefix = hash >> (u64::BITS - u64::BITS.ilog2() - self.prefixes.len().ilog2());
        ((prefix / u64::from(u64::BITS)) as usize, 1 << (prefix % u64::from(u64::BITS)))
    }
}

/// The hashes by which keys are placed, so values that are equal as keys have the same. There is at least one column.
fn hashes(values: &[ArrayRef]) -> trace::Result<Vec<u64>> {
    let columns = values.iter().map(|values| Column::new(values.data_type().clone(), true));
    Schema::new(columns.collect(), Vec::new())?.key_hashes(values, values[0].len())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int64Array, StringArray};

    use super::*;

    fn rows(values: ArrayRef, column: ArrayRef) -> Vec<u32> {
        let mut sieve = Sieve::default();
        sieve.extend([(0, Needles::new(vec![0], &[values]).unwrap())]);
        sieve.sift(|_| column.clone()).unwrap().into_iter().map(|(_, row)| row).collect()
    }

    #[test]
    fn a_scan_gets_the_rows_that_have_its_values_as_sql_compares() {
        let texts = |texts: &[Option<&str>]| Arc::new(StringArray::from(texts.to_vec()));
        assert_eq!(rows(texts(&[Some("b")]), texts(&[Some("b"), None, Some("a"), Some("b")])), [0, 3]);
        assert_eq!(rows(texts(&[Some("")]), texts(&[None, Some("a"), Some("b")])), [0; 0]);
        let floats = |floats: &[f64]| Arc::new(Float64Array::from(floats.to_vec()));
        assert_eq!(rows(floats(&[0.0]), floats(&[1.0, -0.0])), [1]);
        assert_eq!(rows(floats(&[0.0, -0.0]), floats(&[1.0, -0.0])), [1]);
        assert_eq!(rows(floats(&[f64::NAN]), floats(&[-f64::NAN])), [0]);
    }

    #[test]
    fn each_of_many_scans_gets_its_own_rows() {
        let column_of = |scan: u64| scan as usize % 2;
        let values_of = |scan: u64| [scan as i64 / 4 * 3, 700 + scan as i64 % 50];
        let needles = |scan| {
            let values: ArrayRef = Arc::new(Int64Array::from(values_of(scan).to_vec()));
            (scan, Needles::new(vec![column_of(scan)], &[values]).unwrap())
        };
        let mut sieve = Sieve::default();
        sieve.extend((200..600).map(needles));
        sieve.extend((600..900).map(needles));

        let value_at = |column: usize, row: u32| i64::from(row) * 7 % (1000 + column as i64);
        let column = |column| Int64Array::from_iter_values((0..3000).map(|row| value_at(column, row)));
        let pairs = (200..900).flat_map(|scan| (0..3000).map(move |row| (scan, row)));
        let expected =
            Vec::from_iter(pairs.filter(|&(scan, row)| values_of(scan).contains(&value_at(column_of(scan), row))));
        assert_eq!(sieve.sift(|wanted| Arc::new(column(wanted))).unwrap(), expected);
    }
}
