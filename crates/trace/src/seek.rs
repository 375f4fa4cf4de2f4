//! Reads outwards from any row of a key, in runs whose values are in SQL's order.
//!
//! A [`KeyCursor`] has taken all the updates of a range of its key's rows, and none of any other row. Finding its first row is a
//! bisection of each run. Each extension takes at most a chunk of each run, and the rest of the row at which that ends.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use repr::HashRange;

use crate::chunk::{Pin, gallop, must_stop_for};
use crate::hash::Row;
use crate::rows::Rows;
use crate::run::Run;
use crate::scratch::Scratch;
use crate::spine::Heat;
use crate::value_order::{self, LaneOrder};
use crate::{Chunk, Read, Result, Schema, Updates, convert};

/// When a seek stops for a cold chunk, those of so many later targets are asked for too.
const TARGETS_READ_AHEAD: usize = 16;
/// A chunk has at most sixteen such rows.
const WIDE_ROW_BYTES: usize = crate::builder::CHUNK_BYTES / 16;

/// The two ends of a [`KeyCursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Towards {
    Start,
    End,
}

/// Rows to seek: each is a key and its first value columns.
#[derive(Clone)]
pub struct Targets {
    rows: Arc<Rows>,
    value_lanes: Arc<[LaneOrder]>,
}

/// What has been taken of one key.
pub struct KeyCursor {
    targets: Arc<Rows>,
    target: usize,
    key_hash: u64,
    /// For each end, the runs that have more of the key beyond it.
    remainders: [Vec<Remainder>; 2],
}

/// The updates of a key that are left in one chunk, beyond one end of a cursor. There is at least one.
struct Remainder {
    run: usize,
    chunk_index: usize,
    loaded: Chunk,
    rows: Range<usize>,
}

/// Moves cursors through a snapshot, and gathers the updates that they take.
///
/// A method that gives `None` has stopped for cold chunks, and has done nothing. A count that overflows comes as several updates.
pub struct Seeker {
    schema: Schema,
    runs: Vec<Run>,
    read: Read,
    heat: Option<Heat>,
    gathered: Rows,
    /// Keeps the cold chunks of a call that stopped, until it is made again.
    pins: Vec<Pin>,
    read_ahead: Vec<Pin>,
    skipped_updates: usize,
}

impl KeyCursor {
    pub fn has_reached(&self, end: Towards) -> bool {
        self.remainders[end as usize].is_empty()
    }

    /// Whether some update lies between the two, which neither has taken. They are of one seeker and one key.
    pub fn is_beyond(&self, earlier: &KeyCursor) -> bool {
        let is_beyond = |own: &Remainder, other: &Remainder| {
            own.run == other.run && (own.chunk_index, own.rows.end) > (other.chunk_index, other.rows.start)
        };
        let others = &earlier.remainders[Towards::End as usize];
        self.remainders[Towards::Start as usize].iter().any(|own| others.iter().any(|other| is_beyond(own, other)))
    }

    /// The key's updates in one chunk of `run`.
    fn rows_in(&self, run: &Run, chunk_index: usize, loaded: &Chunk) -> Range<usize> {
        let schema = loaded.schema();
        let own = run.rows_of(chunk_index);
        let hashed = loaded.rows_in(HashRange::new(self.key_hash, self.key_hash));
        let rows = own.start.max(hashed.start)..own.end.min(hashed.end);
        let order = |row| loaded.row(row).compare_lanes(&self.targets.row(self.target), schema, schema.key_lanes());
        let start = gallop(rows.clone(), rows.start, |row| order(row).is_lt());
        start..gallop(start..rows.end, rows.end, |row| order(row).is_le())
    }

    /// The chunk beside `chunk_index`, if it may have more of the key.
    fn next_chunk(&self, run: &Run, chunk_index: usize, towards: Towards) -> Option<usize> {
        let next = chunk_index.checked_add_signed(if towards == Towards::Start { -1 } else { 1 })?;
        run.chunks().get(next)?.key_hashes().contains(self.key_hash).then_some(next)
    }

    /// Moves a `remainder` that is used up to the next chunk. It stays empty if the run has no more of the key.
    fn refill(&self, runs: &[Run], remainder: &mut Remainder, towards: Towards) {
        let run = &runs[remainder.run];
        if remainder.rows.is_empty()
            && let Some(next) = self.next_chunk(run, remainder.chunk_index, towards)
        {
            remainder.chunk_index = next;
            remainder.loaded = run.chunks()[next].loaded().into_owned();
            remainder.rows = self.rows_in(run, next, &remainder.loaded);
        }
    }
}

impl Remainder {
    /// The update that is so many away from the cursor.
    fn row(&self, distance: usize, towards: Towards) -> impl Row + '_ {
        self.loaded.row(self.index(distance, towards))
    }

    fn index(&self, distance: usize, towards: Towards) -> usize {
        if towards == Towards::Start { self.rows.end - 1 - distance } else { self.rows.start + distance }
    }

    /// Removes the `count` updates that are nearest the cursor.
    fn take(&mut self, count: usize, towards: Towards) -> Range<usize> {
        if towards == Towards::Start {
            self.rows.end -= count;
            self.rows.end..self.rows.end + count
        } else {
            self.rows.start += count;
            self.rows.start - count..self.rows.start
        }
    }
}

impl Seeker {
    pub(crate) fn new(schema: &Schema, mut runs: Vec<Run>, read: Read, heat: Option<Heat>) -> Self {
        assert!(schema.order().is_some(), "only ordered values can be sought");
        // A chunk of large rows often has no time of `read`, and would be read only to be skipped.
        let is_wide = |run: &Run| run.widest_row_bytes > WIDE_ROW_BYTES && !read.covers(run.min_time, run.max_time);
        runs.iter_mut().filter(|run| is_wide(run)).for_each(|run| *run = run.within(HashRange::ALL, &read));
        runs.retain(|run| !run.is_empty());
        runs.sort_by_key(|run| (run.min_time, run.max_time));
        let mut gathered = Rows::default();
        gathered.reset(schema.lanes().len());
        let schema = schema.clone();
        Self { schema, runs, read, heat, gathered, pins: Vec::new(), read_ahead: Vec::new(), skipped_updates: 0 }
    }

    /// `columns` are the schema's first, and include its key and all that it is ordered by.
    pub fn targets(&self, columns: &[ArrayRef], len: usize) -> Result<Targets> {
        self.heat.iter().for_each(|heat| heat.add(len));
        let lanes = columns.len().checked_sub(1).map_or(0, |last| self.schema.column_lanes(last).end);
        let mut rows = Rows::default();
        rows.reset(lanes);
        convert::import_columns(&self.schema, &self.schema.columns()[..columns.len()], columns, len, &mut rows)?;
        let value_lanes = self.schema.value_order().iter().copied().take_while(|order| order.lane < lanes).collect();
        Ok(Targets { rows: Arc::new(rows), value_lanes })
    }

    /// A cursor that has taken nothing, just before the first row that is not before one of `targets`.
    pub fn seek(&mut self, targets: &Targets, target: usize) -> Option<KeyCursor> {
        let Self { schema, runs, pins, .. } = self;
        let sought = targets.rows.row(target);
        let key_hash = sought.key_hash(schema);
        let mut cursor = KeyCursor { targets: targets.rows.clone(), target, key_hash, remainders: Default::default() };
        let is_before = |chunk: &Chunk, row: usize| {
            let row = chunk.row(row);
            let by_key = row.compare_lanes(&sought, schema, schema.key_lanes());
            by_key.then_with(|| value_order::compare(schema, &targets.value_lanes, &row, &sought)).is_lt()
        };
        for (run_index, run) in runs.iter().enumerate() {
            let mut candidates = chunks_at(run, key_hash);
            while !candidates.is_empty() {
                let chunk_index = candidates.start + (candidates.len() - 1) / 2;
                let Some(loaded) = load(&run.chunks()[chunk_index], pins) else {
                    self.read_ahead_of(targets, target);
                    return None;
                };
                // Every candidate but the last ends at the key hash.
                if candidates.len() > 1 && is_before(&loaded, loaded.len() - 1) {
                    candidates.start = chunk_index + 1;
                } else if candidates.len() > 1 {
                    candidates.end = chunk_index + 1;
                } else {
                    let rows = cursor.rows_in(run, chunk_index, &loaded);
                    let found = gallop(rows.clone(), rows.end, |row| is_before(&loaded, row));
                    for (towards, rows) in [(Towards::Start, rows.start..found), (Towards::End, found..rows.end)] {
                        let mut remainder = Remainder { run: run_index, chunk_index, loaded: (*loaded).clone(), rows };
                        cursor.refill(runs, &mut remainder, towards);
                        cursor.remainders[towards as usize].extend((!remainder.rows.is_empty()).then_some(remainder));
                    }
                    break;
                }
            }
        }
        pins.clear();
        Some(cursor)
    }

    fn read_ahead_of(&mut self, targets: &Targets, target: usize) {
        let key_hashes = (target..targets.rows.len()).map(|target| targets.rows.row(target).key_hash(&self.schema));
        let mut pins = Vec::new();
        for key_hash in key_hashes.take(TARGETS_READ_AHEAD) {
            for run in &self.runs {
                let last = chunks_at(run, key_hash).next_back();
                pins.extend(last.and_then(|index| run.chunks()[index].read_for_probe(false)));
            }
        }
        self.read_ahead = pins;
    }

    /// Takes about `quota` more updates from each run, or fewer. Gives how many were left once they were consolidated.
    pub fn extend(&mut self, cursor: &mut KeyCursor, towards: Towards, quota: usize) -> Option<usize> {
        let Self { schema, runs, pins, .. } = self;
        for remainder in cursor.remainders[towards as usize].iter().filter(|remainder| remainder.rows.len() <= quota) {
            if let Some(next) = cursor.next_chunk(&runs[remainder.run], remainder.chunk_index, towards) {
                load(&runs[remainder.run].chunks()[next], pins)?;
            }
        }
        let outwards = |order: Ordering| if towards == Towards::Start { order.reverse() } else { order };
        let lanes = schema.value_order();
        let mut remainders = std::mem::take(&mut cursor.remainders[towards as usize]);
        // A run that gives all that it has left does not hold the others back, unless each could so give a huge row.
        let has_more = |each: &&Remainder| {
            each.rows.len() > quota
                || each.loaded.ends_with_huge_row()
                || cursor.next_chunk(&runs[each.run], each.chunk_index, towards).is_some()
        };
        let ends = remainders.iter().filter(has_more);
        let ends = ends.map(|each| (&each.loaded, each.index(quota.clamp(1, each.rows.len()) - 1, towards)));
        let nearest = ends.min_by(|a, b| outwards(value_order::compare(schema, lanes, &a.0.row(a.1), &b.0.row(b.1))));
        let nearest = nearest.map(|(chunk, row)| (chunk.clone(), row));
        let last = nearest.as_ref().map(|(chunk, row)| chunk.row(*row));
        let kept = Scratch::with(schema, |Scratch { window, .. }| {
            let mut pieces = Vec::new();
            for remainder in &mut remainders {
                loop {
                    let count = last.as_ref().map_or(remainder.rows.len(), |last| {
                        let order =
                            |distance| value_order::compare(schema, lanes, &remainder.row(distance, towards), last);
                        gallop(0..remainder.rows.len(), quota, |distance| outwards(order(distance)).is_le())
                    });
                    pieces.push((remainder.loaded.clone(), remainder.take(count, towards)));
                    let has_passed_last = !remainder.rows.is_empty();
                    cursor.refill(runs, remainder, towards);
                    if has_passed_last || remainder.rows.is_empty() {
                        break;
                    }
                }
                if towards == Towards::Start {
                    pieces.reverse();
                }
                pieces.drain(..).for_each(|(chunk, rows)| chunk.unpack(rows, &mut window.rows));
                window.end_run();
            }
            window.merge(schema, &self.read);
            self.gathered.gather(schema, &window.rows, &window.varying, &window.order);
            self.skipped_updates += window.rows.len() - window.order.len();
            window.order.len()
        });
        remainders.retain(|remainder| !remainder.rows.is_empty());
        cursor.remainders[towards as usize] = remainders;
        pins.clear();
        Some(kept)
    }

    pub fn gathered_bytes(&self) -> usize {
        self.gathered.len() * self.schema.lanes().len() * size_of::<u64>() + self.gathered.all_tail_bytes()
    }

    /// What the extensions since the last call have taken, one after another. Each one's updates are in batch order.
    pub fn take_gathered(&mut self) -> Result<Updates> {
        let updates = convert::export(&self.schema, &self.gathered, None, None);
        self.gathered.reset(self.schema.lanes().len());
        updates
    }

    /// How many stored updates it has read that cancelled, or that were of other times.
    pub fn skipped_updates(&self) -> usize {
        self.skipped_updates
    }
}

/// The chunks of `run` that may have `key_hash`.
fn chunks_at(run: &Run, key_hash: u64) -> Range<usize> {
    let chunks = run.chunks();
    let start = chunks.partition_point(|chunk| chunk.key_hashes().last < key_hash);
    let end = gallop(start..chunks.len(), start, |index| chunks[index].key_hashes().first <= key_hash);
    if end == start + 1 && !chunks[start].may_have(key_hash) { start..start } else { start..end }
}

/// `None` if the caller must stop until it has been read.
fn load<'a>(chunk: &'a Chunk, pins: &mut Vec<Pin>) -> Option<Cow<'a, Chunk>> {
    let pin = chunk.read_for_probe(true);
    let must_stop = pin.is_some() && must_stop_for(pin.iter());
    pins.extend(pin);
    (!must_stop).then(|| chunk.loaded())
}
