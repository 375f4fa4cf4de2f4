//! Tells which of many scans can have rows in a chunk of changes, without running each.
//!
//! Most subscribers follow one value of some column, and most values are absent from any one owner's changes. The
//! column is hashed once for them all. A scan that passes the sieve still applies its whole filter.

use std::collections::{HashMap, HashSet};

use arrow::array::ArrayRef;
use sql::Scan;
use trace::{Column, Schema};

/// A column of an arrangement, and the hash of the one value that a scan's rows have there.
#[derive(Clone, Copy)]
pub struct Needle {
    column: usize,
    hash: u64,
}

/// For one chunk, the hashes of the values in each column that has been asked about.
#[derive(Default)]
pub struct Sieve(HashMap<usize, Option<HashSet<u64>>>);

impl Needle {
    pub fn of(scan: &Scan) -> Option<Self> {
        let (column, value) = scan.equalities().first()?;
        Some(Self { column: *column, hash: hashes(value.to_array().ok()?)?[0] })
    }
}

impl Sieve {
    pub fn passes(&mut self, needle: Needle, values: impl FnOnce(usize) -> ArrayRef) -> bool {
        let present =
            self.0.entry(needle.column).or_insert_with(|| hashes(values(needle.column)).map(HashSet::from_iter));
        present.as_ref().is_none_or(|present| present.contains(&needle.hash))
    }
}

/// The hashes by which keys are placed, so values that are equal as keys have the same.
fn hashes(values: ArrayRef) -> Option<Vec<u64>> {
    let schema = Schema::new(vec![Column::new(values.data_type().clone(), true)], Vec::new()).ok()?;
    let len = values.len();
    schema.places(&[values], len).ok()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, StringArray};

    use super::*;

    fn passes(value: ArrayRef, column: ArrayRef) -> bool {
        Sieve::default().passes(Needle { column: 0, hash: hashes(value).unwrap()[0] }, |_| column)
    }

    #[test]
    fn a_scan_passes_if_its_value_is_there_as_sql_compares() {
        let texts = |texts: &[Option<&str>]| Arc::new(StringArray::from(texts.to_vec()));
        assert!(passes(texts(&[Some("b")]), texts(&[None, Some("a"), Some("b")])));
        assert!(!passes(texts(&[Some("")]), texts(&[None, Some("a"), Some("b")])));
        let floats = |floats: &[f64]| Arc::new(Float64Array::from(floats.to_vec()));
        assert!(passes(floats(&[0.0]), floats(&[1.0, -0.0])));
        assert!(passes(floats(&[f64::NAN]), floats(&[-f64::NAN])));
    }
}
