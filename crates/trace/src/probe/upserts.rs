//! Turns writes by key into signed updates: each key's row is retracted, and its last write is inserted unless that deletes.
//!
//! The writes are taken a few thousand keys at a time, straight from the batches in which they came. Old rows and new ones then meet
//! in one window, where a row that replaces itself cancels. So each is unpacked once and packed once, and none becomes Arrow.

use super::drop_keyless;
use super::keys::Keys;
use super::screen::keys_in_cold_bounds;
use super::search::Search;
use crate::builder::CHUNK_BYTES;
use crate::hash::Row;
use crate::rows::{Rows, count_nonzero};
use crate::scratch::Scratch;
use crate::sort_buffer::SortBuffer;
use crate::sweep::{Sweep, fuel_of, window_rows};
use crate::{Batch, Chunk, Column, Error, Fuel, Read, Result, Schema, Snapshot, convert};
use arrow::array::AsArray;
use arrow::datatypes::DataType;
use repr::{HashRanges, Time};
use std::cell::LazyCell;
use std::cmp::Ordering;
use std::collections::VecDeque;

/// Some writes that are being resolved, a bounded amount at a time.
pub struct Upserts<F> {
    table: Snapshot,
    /// Gives the rows that are replaced.
    read: Read,
    time: Time,
    write_schema: Schema,
    writes: Sweep,
    compare_writers: F,
    /// The last write so far of a key that may have more.
    unfinished: Rows,
    stretch: Option<Stretch>,
    chunks: Vec<Chunk>,
}

/// Some keys with all their writes.
struct Stretch {
    keys: Keys,
    /// The last write of each.
    last_writes: Vec<u32>,
    /// How many of them have been resolved.
    resolved: usize,
    search: Search,
    /// The rest of a key hash that the search has left to them, and the rows that they have found so far.
    sweeps: VecDeque<Sweep>,
    swept: Rows,
}

impl Schema {
    /// That of the writes to a table of this schema: its columns, then a writer's name and an ordinal. A write with a negative count
    /// deletes, and its values may be NULL.
    pub fn of_upserts(&self) -> Result<Schema> {
        let values = self.value().iter().map(|column| Column::new(column.data_type.clone(), true));
        let order = [Column::new(DataType::Utf8, false), Column::new(DataType::UInt64, false)];
        Schema::new(self.key().to_vec(), values.chain(order).collect())
    }
}

impl<F: Fn(&str, &str) -> Ordering> Upserts<F> {
    /// Resolves `writes` against `table` as of `before`, into updates at `time`. A key's last write is that of the greatest writer, and
    /// then of the greatest ordinal. The table must be fit for [`Snapshot::probe_latest`].
    pub fn new(table: Snapshot, writes: Vec<Batch>, before: Time, time: Time, compare_writers: F) -> Result<Self> {
        assert!(!table.schema.has_salt(), "writes and rows must have the same key hashes");
        let write_schema = table.schema.of_upserts()?;
        let writes = Sweep::new(writes.into_iter().map(|batch| batch.into_run(&write_schema)));
        let read = Read::contents(before);
        Ok(Self {
            table,
            read,
            time,
            write_schema,
            writes,
            compare_writers,
            unfinished: Rows::default(),
            stretch: None,
            chunks: Vec::new(),
        })
    }

    /// Does one step, which may stop short for cold chunks. The last gives the updates.
    pub fn work(&mut self, fuel: Fuel) -> Result<Option<Batch>> {
        let schema = &self.table.schema.clone();
        Scratch::with(schema, |Scratch { window, builder }| {
            let mut spent = 0;
            while !self.is_done() && spent < fuel.0.max(1) {
                let mut stretch = match self.stretch.take() {
                    Some(stretch) if !stretch.is_done() => stretch,
                    done => self.next_stretch(done.map(|stretch| stretch.keys.rows).unwrap_or_default(), &mut spent)?,
                };
                let has_stopped = !stretch.fetch_replaced(schema, &self.read, self.table.since, window, &mut spent);
                if !has_stopped && stretch.sweeps.is_empty() {
                    stretch.replace(schema, &self.write_schema, self.time, window)?;
                    builder.push(schema, window, &window.order, &mut self.chunks);
                    spent += fuel_of(schema, window.rows.len(), &window.rows);
                }
                self.stretch = Some(stretch);
                if has_stopped {
                    break;
                }
            }
            builder.flush(schema, &mut self.chunks);
            Ok(self.is_done().then(|| Batch::of(schema, std::mem::take(&mut self.chunks))))
        })
    }

    /// The memory that its updates take so far.
    pub fn resolved_bytes(&self) -> usize {
        self.chunks.iter().map(Chunk::size_bytes).sum()
    }

    fn is_done(&self) -> bool {
        self.writes.is_done() && self.stretch.as_ref().is_none_or(Stretch::is_done)
    }

    /// Takes the next writes. `buffer` is used again for them.
    fn next_stretch(&mut self, buffer: Rows, spent: &mut usize) -> Result<Stretch> {
        let schema = &self.write_schema;
        let all_vary = vec![true; schema.lanes().len()];
        let mut writes = SortBuffer::default();
        writes.rows = buffer;
        writes.reset(schema);
        if self.unfinished.len() > 0 {
            writes.rows.gather(schema, &self.unfinished, &all_vary, &[0]);
            writes.end_run();
        }
        loop {
            self.writes.unpack_window(schema, &Read::all(), &mut writes);
            let is_enough = 2 * writes.rows.len() >= window_rows(schema) || writes.rows.all_tail_bytes() >= CHUNK_BYTES;
            if is_enough || self.writes.is_done() {
                break;
            }
        }
        *spent += fuel_of(schema, writes.rows.len(), &writes.rows);
        let mut keys = Keys::in_runs(schema, writes.rows, &writes.runs, None, &HashRanges::all());
        let mut last_writes = self.last_writes(&keys)?;
        self.unfinished.reset(0);
        if let Some(last) = last_writes.pop_if(|_| !self.writes.is_done()) {
            keys.forget_last();
            self.unfinished.reset(schema.lanes().len());
            self.unfinished.gather(schema, &keys.rows, &all_vary, &[last]);
        }
        let runs = self.table.runs_for(&self.read);
        if let Some(heat) = &self.table.heat {
            heat.add_with(last_writes.len(), runs.iter().map(|run| keys_in_cold_bounds(run, &keys)).max().unwrap_or(0));
        }
        let search = Search::new(runs, keys.key_hashes.clone(), None);
        Ok(Stretch { keys, last_writes, resolved: 0, search, sweeps: VecDeque::new(), swept: Rows::default() })
    }

    fn last_writes(&self, keys: &Keys) -> Result<Vec<u32>> {
        if keys.key_hashes.len() == keys.probes.len() {
            return Ok(keys.probes.clone());
        }
        let (schema, rows) = (&self.write_schema, &keys.rows);
        let writer_column = schema.columns().len() - 2;
        let writers = LazyCell::new(|| convert::export_column(schema, rows, None, writer_column));
        let ordinals = rows.lane(schema.column_lanes(writer_column + 1).start);
        let diffs = rows.lane(schema.diff_lane());
        let writer_lanes = schema.column_lanes(writer_column).filter(|&lane| rows.constant(lane).is_none());
        let writer_words = Vec::from_iter(writer_lanes.map(|lane| rows.lane(lane)));
        let later = |known: u32, &other: &u32| {
            let [a, b] = [known as usize, other as usize];
            let mut order = Ordering::Equal;
            if writer_words.iter().any(|words| words[a] != words[b]) {
                let writers =
                    writers.as_ref().map_err(|_| Error::Damaged("a writer's name is not text"))?.as_string::<i32>();
                order = (self.compare_writers)(writers.value(a), writers.value(b));
            }
            // Even a tie must not be decided by the order of arrival.
            let by_contents = || rows.row(a).compare(&rows.row(b), schema).then(diffs[a].cmp(&diffs[b]));
            Ok(if order.then(ordinals[a].cmp(&ordinals[b])).then_with(by_contents).is_lt() { other } else { known })
        };
        let mut last_writes = Vec::with_capacity(keys.key_hashes.len());
        for key in 0..keys.key_hashes.len() as u32 {
            let writes = &keys.probes[keys.probes_of(key)];
            let last: Result<u32> = writes[1..].iter().try_fold(writes[0], later);
            last_writes.push(last?);
        }
        Ok(last_writes)
    }
}

impl Stretch {
    fn is_done(&self) -> bool {
        self.resolved == self.last_writes.len()
    }

    /// Works towards filling `window` with updates that add up to the rows of the next keys. They are there once no sweep is
    /// left. Gives false if it has stopped for cold chunks.
    fn fetch_replaced(
        &mut self,
        schema: &Schema,
        read: &Read,
        since: Time,
        window: &mut SortBuffer,
        spent: &mut usize,
    ) -> bool {
        window.reset(schema);
        let Some(sweep) = self.sweeps.front_mut() else {
            if self.search.is_done() {
                return true;
            }
            let has_found = self.search.look_further(schema, read, &self.keys, Some(since.min(read.through)));
            if has_found {
                self.sweeps = self.search.fetch(read, &self.keys, window);
                self.swept.reset(if self.sweeps.is_empty() { 0 } else { schema.lanes().len() });
            }
            return has_found;
        };
        if sweep.must_stop() {
            return false;
        }
        let taken = sweep.fill(schema, read, window);
        *spent += fuel_of(schema, taken, &window.rows);
        self.sweeps.pop_front_if(|sweep| sweep.is_done());
        self.drop_other_keys(schema, window);
        self.swept.gather(schema, &window.rows, &window.varying, &window.order);
        if self.sweeps.is_empty() {
            window.reset(schema);
            let all = Vec::from_iter(0..self.swept.len() as u32);
            window.rows.gather(schema, &self.swept, &vec![true; schema.lanes().len()], &all);
            window.end_run();
        }
        true
    }

    /// Retracts what has been fetched to `window`, and inserts the last writes of its keys and of those that have no row.
    fn replace(&mut self, schema: &Schema, write_schema: &Schema, time: Time, window: &mut SortBuffer) -> Result<()> {
        window.rows.lane_mut(schema.diff_lane()).iter_mut().for_each(|diff| *diff = diff.wrapping_neg());
        let end = self.search.next_wanted().map_or(self.last_writes.len(), |next| self.keys.at_key_hash(next).start);
        let diffs = self.keys.rows.lane(write_schema.diff_lane());
        let mut inserted = self.last_writes[std::mem::replace(&mut self.resolved, end)..end].to_vec();
        inserted.retain(|&write| diffs[write as usize].cast_signed() > 0);
        insert(schema, write_schema, &self.keys.rows, &inserted, &mut window.rows)?;
        window.end_run();
        window.rows.fill(schema.time_lane(), 0, time.0);
        window.merge(schema, &Read::all());
        self.drop_other_keys(schema, window);
        Ok(())
    }

    /// Leaves out the rows that only share a key hash with some key.
    fn drop_other_keys(&mut self, schema: &Schema, window: &mut SortBuffer) {
        if !self.keys.is_exact {
            let mut keys = self.keys.of_rows(schema, window);
            drop_keyless(&mut window.order, &mut keys);
        }
    }
}

/// Appends the `writes` that are `inserted` to `rows`, each with a count of one, and without its time.
fn insert(schema: &Schema, write_schema: &Schema, writes: &Rows, inserted: &[u32], rows: &mut Rows) -> Result<()> {
    let start = rows.grow(inserted.len()).start;
    for column in 0..schema.columns().len() {
        let lanes = schema.column_lanes(column);
        let write_lanes = write_schema.column_lanes(column);
        if write_lanes.len() > lanes.len() && writes.constant(write_lanes.start) != Some(0) {
            let nulls = Vec::from_iter(inserted.iter().map(|&write| writes.lane(write_lanes.start)[write as usize]));
            if count_nonzero(&nulls) > 0 {
                return Err(Error::Mismatch(format!("column {column} holds a NULL, but is not nullable")));
            }
        }
        for (lane, write_lane) in lanes.rev().zip(write_lanes.rev()) {
            rows.gather_lane(lane, schema.lanes()[lane], (writes, write_lane), inserted);
        }
    }
    rows.fill(schema.diff_lane(), start, 1);
    Ok(())
}
