//! Adds up the counts of equal rows, for a subscription whose projection makes different rows alike, or whose rows
//! move from one owner to another.
//!
//! Such rows can come from different owners, so nothing may be sent until all are in. They wait in a spine, packed
//! and consolidated as they come. They need not all fit: they are then asked for again, and added up a range of their
//! hashes at a time.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch, make_comparator};
use arrow::compute::SortOptions;
use arrow::datatypes::{Int64Type, SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};
use repr::{HashRange, Time};
use sql::{Error, Result, SignedStream, SqlState};
use trace::{Batch, Column, CompactionMode, Fuel, Read, Schema, Spine, Updates};

use crate::core::blocking;
use crate::errors::from_trace;
use crate::memory::{Mark, Memory};

/// Each pass reads all the rows again. With this many, even a node that is short of memory adds up as much as it has.
const MAX_PASSES: u128 = 256;
/// So few rows are added up in less time than it takes to hand them to another thread.
const MAX_INLINE_ROWS: usize = 256;
const MAX_COMPARED_ROWS: usize = 32;

/// `rows` have `schema`, whose last column is the count. `again` gives rows with the same sum.
pub fn consolidate(
    memory: Arc<Memory>,
    schema: SchemaRef,
    rows: SignedStream,
    again: impl Fn() -> SignedStream + Send + 'static,
) -> SignedStream {
    let consolidated = async_stream::try_stream! {
        let mut rows = rows.fuse();
        let head: Vec<RecordBatch> = rows.by_ref().take(2).try_collect().await?;
        if let [only] = &head[..] && are_few_and_distinct(only)? {
            yield only.clone();
            return;
        }
        let mut first = Some(stream::iter(head).map(Ok).chain(rows).boxed());
        let mut next_hashes = Some(HashRange::ALL);
        while let Some(hashes) = next_hashes {
            let mut rows = if let Some(rows) = first.take() { rows } else { again() };
            let mut tally = Tally::within(schema.clone(), hashes)?;
            while let Some(batch) = rows.try_next().await? {
                tally = tally.add_or_narrow(batch, &memory).await?;
            }
            next_hashes = tally.next_hashes();
            for rows in tally.into_rows() {
                yield rows?;
            }
        }
    };
    consolidated.boxed()
}

/// Most times give a subscriber a row or two, and to compare those costs far less than a spine.
fn are_few_and_distinct(rows: &RecordBatch) -> Result<bool> {
    if rows.num_rows() > MAX_COMPARED_ROWS {
        return Ok(false);
    }
    // Floats with different bits may be equal, so they prove nothing.
    let columns = rows.columns()[..rows.num_columns() - 1].iter().filter(|column| !column.data_type().is_floating());
    let comparators = columns.map(|column| make_comparator(column, column, SortOptions::default()));
    let comparators = comparators.collect::<Result<Vec<_>, _>>()?;
    let differ = |one, other| comparators.iter().any(|compare| compare(one, other).is_ne());
    Ok((0..rows.num_rows()).all(|one| (0..one).all(|other| differ(one, other))))
}

/// The sum of signed batches.
pub struct Tally {
    schema: SchemaRef,
    spine: Spine,
    /// The hashes of the rows that it adds up. Other rows are left out.
    hashes: HashRange,
}

impl Tally {
    pub fn within(schema: SchemaRef, hashes: HashRange) -> Result<Self> {
        let fields = &schema.fields()[..schema.fields().len() - 1];
        let key = fields.iter().map(|field| Column::new(field.data_type().clone(), true));
        Ok(Self { spine: Spine::new(&Schema::new(key.collect(), Vec::new()).map_err(from_trace)?), schema, hashes })
    }

    /// The sum of rows that are all at hand.
    pub fn of(schema: SchemaRef, rows: &[RecordBatch]) -> Result<Self> {
        rows.iter().try_fold(Self::within(schema, HashRange::ALL)?, Self::push)
    }

    /// Adds `rows`. If it is full, it first gives up the upper half of its hashes. The caller must then go through
    /// the rows again, for the [`Self::next_hashes`].
    pub async fn add_or_narrow(mut self, rows: RecordBatch, memory: &Memory) -> Result<Self> {
        if rows.num_rows() + self.spine.stats().stored_updates <= MAX_INLINE_ROWS && !self.is_full(memory) {
            return self.push(&rows);
        }
        if !self.is_full(memory) {
            return blocking(move || self.push(&rows)).await;
        }
        if self.hashes.width() * MAX_PASSES <= HashRange::ALL.width() {
            return Err(too_many());
        }
        self.hashes = self.hashes.split(2).next().expect("a range has a first half");
        blocking(move || {
            self.spine.retain(&self.hashes.into());
            self.push(&rows)
        })
        .await
    }

    /// As many hashes again, after its own, unless there are none. Rows are as dense there, so they should fit too.
    pub fn next_hashes(&self) -> Option<HashRange> {
        let first = self.hashes.last.checked_add(1)?;
        Some(HashRange::new(first, first.saturating_add(self.hashes.last - self.hashes.first)))
    }

    fn is_full(&self, memory: &Memory) -> bool {
        let allowed_bytes = memory.limit_bytes() / if memory.is_past(Mark::Deletes) { 256 } else { 8 };
        self.spine.stats().stored_bytes as u64 > allowed_bytes
    }

    fn push(mut self, rows: &RecordBatch) -> Result<Self> {
        let (diffs, columns) = rows.columns().split_last().expect("a signed batch has its counts");
        let updates = Updates::new(columns.to_vec(), Time::MIN, diffs.as_primitive::<Int64Type>().values().clone());
        let batch = Batch::sort(self.spine.schema(), &[updates]).map_err(from_trace)?;
        self.spine.push(batch.slice(self.hashes));
        self.spine.commit(Time::MIN);
        while self.spine.merge(Fuel(rows.num_rows().max(1)), CompactionMode::Time) {}
        Ok(self)
    }

    pub fn into_rows(self) -> impl Iterator<Item = Result<RecordBatch>> {
        self.spine.snapshot().read(Read::contents(Time::MIN)).map(move |updates| {
            let Updates { mut columns, diffs, .. } = updates.map_err(from_trace)?;
            columns.push(Arc::new(Int64Array::new(diffs, None)));
            Ok(RecordBatch::try_new(self.schema.clone(), columns)?)
        })
    }
}

fn too_many() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "too many rows of this subscription have to be added up at once")
        .with_hint("Select all the columns, follow fewer rows, or give the node more memory.")
}

#[cfg(test)]
mod tests {
    use arrow::array::ArrayRef;

    use super::*;

    fn signed(ids: std::ops::Range<i64>, diff: i64) -> RecordBatch {
        let diffs: ArrayRef = Arc::new(Int64Array::from_iter_values(ids.clone().map(|_| diff)));
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(ids));
        RecordBatch::try_from_iter_with_nullable([("id", ids, true), ("_diff", diffs, false)]).unwrap()
    }

    #[tokio::test]
    async fn a_subscribers_rows_that_do_not_fit_at_once_are_each_given_once() {
        let rows = || {
            let hundreds = |count: i64, diff| (0..count).map(move |n| Ok(signed(100 * n..100 * n + 100, diff)));
            futures::stream::iter(hundreds(300, 1).chain(hundreds(100, -1))).boxed()
        };
        let sums = consolidate(Arc::new(Memory::new(8 << 20)), signed(0..0, 1).schema(), rows(), rows);
        let sums: Vec<RecordBatch> = sums.try_collect().await.unwrap();
        let mut ids =
            Vec::from_iter(sums.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>().values().to_vec()));
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(10_000..30_000));
    }

    #[tokio::test]
    async fn moved_rows_that_do_not_fit_at_once_cancel_in_several_passes() {
        let memory = Memory::new(8 << 20);
        let hundreds = |count: i64, diff| (0..count).map(move |n| signed(100 * n..100 * n + 100, diff));
        let mut left = Vec::<i64>::new();
        let mut passes = 0;
        let mut hashes = Some(HashRange::ALL);
        while let Some(within) = hashes {
            let mut tally = Tally::within(signed(0..0, 1).schema(), within).unwrap();
            for rows in hundreds(300, -1).chain(hundreds(301, 1)) {
                tally = tally.add_or_narrow(rows, &memory).await.unwrap();
            }
            hashes = tally.next_hashes();
            passes += 1;
            for rows in tally.into_rows() {
                left.extend(rows.unwrap().column(0).as_primitive::<Int64Type>().values());
            }
        }
        left.sort_unstable();
        assert_eq!(left, Vec::from_iter(30_000..30_100));
        assert!(passes > 1);
    }
}
