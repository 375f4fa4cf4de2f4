//! Adds up an answer as it arrives, and rejects what no right answer contains.

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;

use crate::workload::{Digest, Format, GroupCounts, Relation};

#[derive(Clone, Debug)]
pub struct Tally {
    relation: Relation,
    digest: Digest,
    groups: GroupCounts,
}

impl Tally {
    pub fn new(relation: Relation) -> Self {
        Self { relation, digest: Digest::default(), groups: GroupCounts::default() }
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        for_each_row(batch, |row, diff| {
            ensure!(diff != 0, "the row {row:?} of {} came with a count of 0", self.relation.name());
            self.digest.add(self.relation, row, diff);
            if self.relation.is_grouped() { self.groups.add(row, diff) } else { Ok(()) }
        })
    }

    /// The digest of the rows so far, which must make up a complete time.
    pub fn complete(&mut self) -> Result<Digest> {
        self.groups.check().map_err(|error| error.context(format!("{} is wrong", self.relation.name())))?;
        Ok(self.digest)
    }
}

/// Calls `each` with the numbers that each row stands for, and its `_diff` or else 1.
pub fn for_each_row(batch: &RecordBatch, mut each: impl FnMut(&[i64], i64) -> Result<()>) -> Result<()> {
    let mut columns =
        Format::numeric_columns(batch)?.iter().map(|column| Format::numbers(column)).collect::<Result<Vec<_>>>()?;
    let diffs = batch.schema_ref().index_of("_diff").ok().map(|index| columns.remove(index));
    let mut row = vec![0; columns.len()];
    for index in 0..batch.num_rows() {
        row.iter_mut().zip(&columns).for_each(|(value, column)| *value = column[index]);
        each(&row, diffs.as_ref().map_or(1, |diffs| diffs[index]))?;
    }
    Ok(())
}
