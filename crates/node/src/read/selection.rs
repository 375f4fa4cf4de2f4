//! Runs many scans over one pass through some updates, and collects what each selects.
//!
//! Each scan has an outcome of its own. One that fails, is slow or selects too much is left out from then on, and the others go on.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, BooleanArray, UInt32Array};
use dataflow::Reader;
use repr::{HashRanges, Time};
use sql::budget::Budget;
use sql::{Result, SqlState};
use trace::{Read, Updates};

use super::bundle::{Changed, Polled};
use super::registry::SiftedScan;
use super::sieve::Sieve;
use crate::errors::from_trace;

/// To run a scan costs as much as to read hundreds of rows, so chunks are put together up to this size first.
const SIFTED_BYTES: usize = 1 << 20;
/// An expression's output can be far larger than its input, and is weighed only afterwards.
const MAX_APPLIED_ROWS: usize = 4096;

/// One scan's rows, as they grow.
pub struct Selection<'a> {
    pub scan: SiftedScan,
    /// Until it fails or has too many.
    rows: Result<Changed, Polled>,
    /// Later updates are left out.
    through: Time,
    time_left: Duration,
    /// What is left for all the scans.
    room_bytes: &'a Cell<usize>,
}

impl<'a> Selection<'a> {
    pub fn new(scan: SiftedScan, through: Time, max_time: Duration, room_bytes: &'a Cell<usize>) -> Self {
        Self { scan, rows: Ok(Changed::default()), through, time_left: max_time, room_bytes }
    }

    pub fn is_open(&self) -> bool {
        self.rows.is_ok()
    }

    pub fn into_answer(self) -> Polled {
        self.rows.map_or_else(|ended| ended, Polled::Changed)
    }

    /// Adds what the scan selects of `updates`, which hold the arrangement's `columns`.
    pub fn add(&mut self, updates: &Updates, columns: &[usize]) -> trace::Result<()> {
        (0..updates.len()).step_by(MAX_APPLIED_ROWS).try_for_each(|first| {
            self.add_slice(&updates.slice(first, MAX_APPLIED_ROWS.min(updates.len() - first)), columns)
        })
    }

    fn add_slice(&mut self, updates: &Updates, columns: &[usize]) -> trace::Result<()> {
        let Ok(selected) = &mut self.rows else { return Ok(()) };
        let scan = &self.scan.scan;
        let inputs = scan.columns().iter().map(|wanted| column_of(updates, columns, *wanted)).collect();
        let mut inputs = Updates::new(inputs, updates.times.clone(), updates.diffs.clone());
        let in_time = (0..updates.len()).map(|row| updates.times.get(row) <= self.through);
        if !in_time.clone().all(|is| is) {
            inputs = inputs.filter(&BooleanArray::from(Vec::from_iter(in_time)))?;
        }
        let began = Instant::now();
        let rows = Budget::default().for_at_most(self.time_left).run(|| scan.apply(&inputs));
        self.time_left = self.time_left.saturating_sub(began.elapsed());
        let ended = match rows {
            _ if self.time_left.is_zero() => Polled::Many,
            Err(error) if error.sqlstate == SqlState::QUERY_CANCELED => Polled::Many,
            Err(error) => Polled::Failed(error),
            Ok(rows) if rows.num_rows() == 0 => return Ok(()),
            Ok(rows) if rows.get_array_memory_size() > self.room_bytes.get() => Polled::Many,
            Ok(rows) => {
                self.room_bytes.update(|room| room - rows.get_array_memory_size());
                selected.size_bytes += rows.get_array_memory_size();
                selected.rows.push(rows);
                return Ok(());
            }
        };
        self.room_bytes.update(|room| room + selected.size_bytes);
        self.rows = Err(ended);
        Ok(())
    }
}

/// The arrangement's column `wanted`, which is among the `columns` that `updates` hold.
fn column_of(updates: &Updates, columns: &[usize], wanted: usize) -> ArrayRef {
    updates.columns[columns.binary_search(&wanted).expect("every column that is needed is read")].clone()
}

/// Adds what `read` gives to each of `selections`. `sieve` has all of them that have a number.
pub fn select_for_all(
    readers: &[(Reader, HashRanges)],
    read: Read,
    sieve: &Sieve,
    selections: &mut [Selection],
) -> Result<()> {
    let columns = selections.iter().flat_map(|selection| selection.scan.scan.columns()).chain(sieve.columns());
    let columns = Vec::from_iter(BTreeSet::from_iter(columns.copied()));
    let read = read.project(columns.clone());
    let mut chunks =
        readers.iter().flat_map(|(reader, key_hashes)| reader.read(read.clone().within(key_hashes.clone())));
    let mut by_number = Vec::from_iter(selections);
    by_number.sort_by_key(|selection| selection.scan.number);
    let mut step = || {
        let updates = next_chunks(&mut chunks)?;
        if updates.is_empty() {
            return Ok(false);
        }
        for selection in numbered(&mut by_number, None) {
            selection.add(&updates, &columns)?;
        }
        for pairs in sieve.sift(|wanted| column_of(&updates, &columns, wanted))?.chunk_by(|a, b| a.0 == b.0) {
            for selection in numbered(&mut by_number, Some(pairs[0].0)) {
                let rows = UInt32Array::from_iter_values(pairs.iter().map(|(_, row)| *row));
                selection.add(&updates.take(&rows)?, &columns)?;
            }
        }
        Ok(by_number.iter().any(|selection| selection.is_open()))
    };
    while step().map_err(from_trace)? {}
    Ok(())
}

/// Those that are open and have `number`, by which they are sorted.
fn numbered<'s, 'a>(
    selections: &'s mut [&mut Selection<'a>],
    number: Option<u64>,
) -> impl Iterator<Item = &'s mut Selection<'a>> {
    let first = selections.partition_point(|selection| selection.scan.number < number);
    let alike = selections[first..].iter_mut().take_while(move |selection| selection.scan.number == number);
    alike.map(|selection| &mut **selection).filter(|selection| selection.is_open())
}

/// Empty only at the end.
fn next_chunks(chunks: &mut impl Iterator<Item = trace::Result<Updates>>) -> trace::Result<Updates> {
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
