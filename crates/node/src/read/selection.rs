//! Runs many scans over one pass through some updates, and collects what each selects.
//!
//! Each scan has an outcome of its own. One that fails, is slow or selects too much is left out from then on, and the others go on.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array};
use dataflow::Reader;
use repr::{HashRanges, Time};
use sql::budget::Budget;
use sql::{Result, Scan};
use trace::{Read, Updates};

use super::sieve::Sieve;
use crate::errors::from_trace;

/// To run a scan costs as much as to read hundreds of rows, so chunks are put together up to this size first.
const SIFTED_BYTES: usize = 1 << 20;
/// An expression's output can be far larger than its input, and is weighed only afterwards.
pub const MAX_APPLIED_ROWS: usize = 4096;

/// One scan's rows, as they grow.
pub struct Selection<'a> {
    pub scan: Arc<Scan>,
    /// Until it fails or has too many.
    rows: Option<Vec<RecordBatch>>,
    size_bytes: usize,
    /// Later updates are left out.
    through: Time,
    time_left: Duration,
    /// What is left for all the scans.
    room_bytes: &'a Cell<usize>,
}

impl<'a> Selection<'a> {
    pub fn new(scan: Arc<Scan>, through: Time, max_time: Duration, room_bytes: &'a Cell<usize>) -> Self {
        Self { scan, rows: Some(Vec::new()), size_bytes: 0, through, time_left: max_time, room_bytes }
    }

    /// With their size.
    pub fn into_rows(self) -> Option<(Vec<RecordBatch>, usize)> {
        Some((self.rows?, self.size_bytes))
    }

    /// Adds what the scan selects of `updates`, which hold the arrangement's `columns`.
    fn add(&mut self, updates: &Updates, columns: &[usize]) -> trace::Result<()> {
        (0..updates.len()).step_by(MAX_APPLIED_ROWS).try_for_each(|first| {
            self.add_slice(&updates.slice(first, MAX_APPLIED_ROWS.min(updates.len() - first)), columns)
        })
    }

    fn add_slice(&mut self, updates: &Updates, columns: &[usize]) -> trace::Result<()> {
        let (Some(selected), scan) = (&mut self.rows, &self.scan) else { return Ok(()) };
        let mut inputs = columns_for(scan, updates, columns);
        let in_time = (0..updates.len()).map(|row| updates.times.get(row) <= self.through);
        if !in_time.clone().all(|is| is) {
            inputs = inputs.filter(&BooleanArray::from(Vec::from_iter(in_time)))?;
        }
        let began = Instant::now();
        let rows = Budget::default().for_at_most(self.time_left).run(|| scan.apply(&inputs));
        self.time_left = self.time_left.saturating_sub(began.elapsed());
        match rows.ok().filter(|_| !self.time_left.is_zero()) {
            Some(rows) if rows.num_rows() == 0 => {}
            Some(rows) if rows.get_array_memory_size() <= self.room_bytes.get() => {
                self.room_bytes.update(|room| room - rows.get_array_memory_size());
                self.size_bytes += rows.get_array_memory_size();
                selected.push(rows);
            }
            _ => {
                self.room_bytes.update(|room| room + self.size_bytes);
                self.rows = None;
            }
        }
        Ok(())
    }
}

/// `updates`, which hold the arrangement's `columns`, with just those that `scan` reads.
pub fn columns_for(scan: &Scan, updates: &Updates, columns: &[usize]) -> Updates {
    let read = scan.columns().iter().map(|wanted| column_of(updates, columns, *wanted)).collect();
    Updates::new(read, updates.times.clone(), updates.diffs.clone())
}

/// The arrangement's column `wanted`, which is among the `columns` that `updates` hold.
pub fn column_of(updates: &Updates, columns: &[usize], wanted: usize) -> ArrayRef {
    updates.columns[columns.binary_search(&wanted).expect("every column that is needed is read")].clone()
}

/// Adds what `read` gives to each of `selections`. `sieve` has them all, by their positions.
pub fn select_for_all(
    readers: &[(Reader, HashRanges)],
    read: Read,
    sieve: &Sieve,
    selections: &mut [Selection],
) -> Result<()> {
    let columns = selections.iter().flat_map(|selection| selection.scan.columns()).chain(sieve.columns());
    let columns = Vec::from_iter(BTreeSet::from_iter(columns.copied()));
    let read = read.project(columns.clone());
    let mut chunks =
        readers.iter().flat_map(|(reader, key_hashes)| reader.read(read.clone().within(key_hashes.clone())));
    let mut step = || {
        let updates = next_chunks(&mut chunks)?;
        if updates.is_empty() {
            return Ok(false);
        }
        for pairs in sieve.sift(|wanted| column_of(&updates, &columns, wanted))?.chunk_by(|a, b| a.0 == b.0) {
            let rows = UInt32Array::from_iter_values(pairs.iter().map(|(_, row)| *row));
            selections[pairs[0].0 as usize].add(&updates.take(&rows)?, &columns)?;
        }
        Ok(selections.iter().any(|selection| selection.rows.is_some()))
    };
    while step().map_err(from_trace)? {}
    Ok(())
}

/// Empty only at the end.
pub fn next_chunks(chunks: &mut impl Iterator<Item = trace::Result<Updates>>) -> trace::Result<Updates> {
    let mut parts = Vec::new();
    let mut size_bytes = 0;
    while size_bytes < SIFTED_BYTES
        && let Some(chunk) = chunks.next().transpose()?
    {
        if !chunk.is_empty() {
            size_bytes += size_of_val(&chunk.diffs[..]);
            size_bytes += chunk.columns.iter().map(|column| column.get_array_memory_size()).sum::<usize>();
            parts.push(chunk);
        }
    }
    Updates::concat(&parts)
}
