//! Digests by which a restore knows that it read what was dumped, and that the cluster then holds it.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, SortField};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

/// The sum of each row's hash times its count. So it depends on neither the rows' order nor how counts are split.
///
/// It is never saved, since Arrow's encoding of rows may change between releases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest(u128);

impl Digest {
    pub fn plus(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }

    /// Adds rows whose last column is their count.
    pub fn add(&mut self, signed: &RecordBatch) -> Result<()> {
        let signed = sql::for_arrow_clients(signed)?;
        let (counts, columns) = signed.columns().split_last().context("the rows have no counts")?;
        let counts = counts.as_primitive_opt::<Int64Type>().context("the rows' counts are not integers")?;
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
        let rows = RowConverter::new(fields.collect())?.convert_columns(columns)?;
        for (row, count) in rows.iter().zip(counts.values()) {
            let term = xxh3_128(row.as_ref()).wrapping_mul(i128::from(*count).cast_unsigned());
            self.0 = self.0.wrapping_add(term);
        }
        Ok(())
    }
}

/// A hash of a file's bytes, in hexadecimal.
pub fn checksum(path: &Path) -> Result<String> {
    let mut input = BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?);
    let mut hash = Xxh3::new();
    while let bytes @ [_, ..] = input.fill_buf()? {
        let length = bytes.len();
        hash.update(bytes);
        input.consume(length);
    }
    Ok(format!("{:032x}", hash.digest128()))
}
