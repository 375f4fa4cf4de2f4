//! Runs many scans over one pass through some updates, and collects what each selects.
//!
//! Each scan has an outcome of its own. One that fails, is slow or selects too much is left out from then on, and the others go on.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use dataflow::Reader;
use repr::{HashRanges, Time};
use sql::budget::Budget;
use sql::{Result, Scan, SqlState};
use trace::{Read, Updates};

use super::bundle::Polled;
use super::registry::SiftedScan;
use super::sieve::Sieve;
use super::slices::{Slice, Slices};
use crate::errors::from_trace;

/// To run a scan costs as much as to read hundreds of rows, so chunks are put together up to this size first.
const SIFTED_BYTES: usize = 1 << 20;
/// An expression's output can be far larger than its input, and is weighed only afterwards.
const MAX_APPLIED_ROWS: usize = 4096;

/// One scan's rows, as they grow.
pub struct Selection<'a> {
    pub scan: SiftedScan,
    /// Until it fails or has too many.
    rows: Result<Slices, Polled>,
    /// Later updates are left out.
    through: Time,
    time_left: Duration,
    /// What is left for all the scans.
    room_bytes: &'a Cell<usize>,
}

impl<'a> Selection<'a> {
    pub fn new(scan: SiftedScan, through: Time, max_time: Duration, room_bytes: &'a Cell<usize>) -> Self {
        let rows = Ok(Slices { are_inputs: scan.is_deferred, ..Slices::default() });
        Self { scan, rows, through, time_left: max_time, room_bytes }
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
        if !self.is_open() {
            return Ok(());
        }
        let scan = &self.scan.scan;
        let mut inputs = columns_for(scan, updates, columns);
        let in_time = (0..updates.len()).map(|row| updates.times.get(row) <= self.through);
        if !in_time.clone().all(|is| is) {
            inputs = inputs.filter(&BooleanArray::from(Vec::from_iter(in_time)))?;
        }
        let began = Instant::now();
        let rows = match self.scan.is_deferred {
            true => scan.inputs(&inputs),
            false => Budget::default().for_at_most(self.time_left).run(|| scan.apply(&inputs)),
        };
        self.time_left = self.time_left.saturating_sub(began.elapsed());
        match rows {
            _ if self.time_left.is_zero() => self.end(Polled::Many),
            Err(error) if error.sqlstate == SqlState::QUERY_CANCELED => self.end(Polled::Many),
            Err(error) => self.end(Polled::Failed(error)),
            Ok(rows) if rows.num_rows() > 0 && self.make_room(rows.get_array_memory_size()) => {
                self.push(Slice::whole(rows))
            }
            Ok(_) => {}
        }
        Ok(())
    }

    /// Says whether rows of that size may be pushed. If not, it has ended.
    fn make_room(&mut self, size_bytes: usize) -> bool {
        match (&mut self.rows, self.room_bytes.get().checked_sub(size_bytes)) {
            (Ok(selected), Some(left_bytes)) => {
                self.room_bytes.set(left_bytes);
                selected.size_bytes += size_bytes;
            }
            _ => self.end(Polled::Many),
        }
        self.is_open()
    }

    fn push(&mut self, slice: Slice) {
        if let Ok(selected) = &mut self.rows {
            selected.slices.push(slice);
        }
    }

    fn end(&mut self, answer: Polled) {
        if let Ok(selected) = &self.rows {
            self.room_bytes.update(|room| room + selected.size_bytes);
            self.rows = Err(answer);
        }
    }
}

/// The rows of some updates that are wanted by deferred scans with the same inputs. They are copied out all at once.
struct Picked {
    /// One of the scans.
    scan: Arc<Scan>,
    updates: Updates,
    rows: Vec<u32>,
    /// Each selection's position, and how many of `rows` are its.
    shares: Vec<(usize, usize)>,
}

impl Picked {
    /// Those for `scan`, which are added to `all` if they are not there. `updates` hold the arrangement's `columns`.
    fn among<'p>(all: &'p mut Vec<Picked>, scan: &Arc<Scan>, updates: &Updates, columns: &[usize]) -> &'p mut Picked {
        let position = all.iter().position(|picked| picked.scan.has_inputs_of(scan)).unwrap_or_else(|| {
            let updates = columns_for(scan, updates, columns);
            all.push(Picked { scan: scan.clone(), updates, rows: Vec::new(), shares: Vec::new() });
            all.len() - 1
        });
        &mut all[position]
    }

    fn add(&mut self, position: usize, selection: &mut Selection, rows: impl ExactSizeIterator<Item = u32> + Clone) {
        let column_bytes = |column: &ArrayRef| match text_offsets(column) {
            Some(offsets) => rows.clone().map(|row| (offsets[row as usize + 1] - offsets[row as usize]) as usize).sum(),
            None => 0,
        };
        let fixed_bytes = |column: &ArrayRef| column.data_type().primitive_width().unwrap_or(size_of::<i32>());
        let row_bytes = self.updates.columns.iter().map(fixed_bytes).sum::<usize>() + 2 * size_of::<i64>();
        if selection.make_room(rows.len() * row_bytes + self.updates.columns.iter().map(column_bytes).sum::<usize>()) {
            self.shares.push((position, rows.len()));
            self.rows.extend(rows);
        }
    }

    fn hand_out(self, selections: &mut [&mut Selection]) -> trace::Result<()> {
        let batch = self.scan.inputs(&self.updates.take(&self.rows.into())?).map(Arc::new);
        let mut first = 0;
        for (position, count) in self.shares {
            match &batch {
                Ok(batch) => selections[position].push(Slice { batch: batch.clone(), rows: first..first + count }),
                Err(error) => selections[position].end(Polled::Failed(error.clone())),
            }
            first += count;
        }
        Ok(())
    }
}

fn text_offsets(column: &ArrayRef) -> Option<&[i32]> {
    let text = column.as_string_opt::<i32>().map(|text| text.value_offsets());
    text.or_else(|| column.as_binary_opt::<i32>().map(|binary| binary.value_offsets()))
}

/// `updates`, which hold the arrangement's `columns`, with just those that `scan` reads.
fn columns_for(scan: &Scan, updates: &Updates, columns: &[usize]) -> Updates {
    let read = scan.columns().iter().map(|wanted| column_of(updates, columns, *wanted)).collect();
    Updates::new(read, updates.times.clone(), updates.diffs.clone())
}

/// The arrangement's column `wanted`, which is among the `columns` that `updates` hold.
fn column_of(updates: &Updates, columns: &[usize], wanted: usize) -> ArrayRef {
    updates.columns[columns.binary_search(&wanted).expect("every column that is needed is read")].clone()
}

/// Adds what `read` gives to each of `selections`. `sieve` has all of them that have a number. One that is deferred must
/// want every time that is read.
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
        for position in numbered(&by_number, None) {
            by_number[position].add(&updates, &columns)?;
        }
        let mut picked = Vec::new();
        for pairs in sieve.sift(|wanted| column_of(&updates, &columns, wanted))?.chunk_by(|a, b| a.0 == b.0) {
            let rows = pairs.iter().map(|(_, row)| *row);
            for position in numbered(&by_number, Some(pairs[0].0)) {
                let selection = &mut *by_number[position];
                if selection.is_open() && selection.scan.is_deferred {
                    let picked = Picked::among(&mut picked, &selection.scan.scan, &updates, &columns);
                    picked.add(position, selection, rows.clone());
                } else if selection.is_open() {
                    selection.add(&updates.take(&UInt32Array::from_iter_values(rows.clone()))?, &columns)?;
                }
            }
        }
        picked.into_iter().try_for_each(|picked| picked.hand_out(&mut by_number))?;
        Ok(by_number.iter().any(|selection| selection.is_open()))
    };
    while step().map_err(from_trace)? {}
    Ok(())
}

/// The positions of those that have `number`, by which they are sorted.
fn numbered(selections: &[&mut Selection], number: Option<u64>) -> std::ops::Range<usize> {
    let first = selections.partition_point(|selection| selection.scan.number < number);
    first..first + selections[first..].iter().take_while(|selection| selection.scan.number == number).count()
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
