//! Reads only the first rows of some keys, from runs whose values are in SQL's order.
//!
//! A key's *front* is a prefix of its rows, each with its whole history, after which no row has one of the wanted ranks at
//! any time of the read. A row counts towards those ranks with the fewest copies that it has at any of the times, and
//! with none if that is negative. So a front is about as long as the ranks and the changes among them.
//!
//! A quota of each key's updates is taken from each run. Rows before the earliest cut are then complete. If the front
//! does not end among those, the key is read again with a larger quota, and in the end by a sweep, a window at a time.

use std::collections::VecDeque;

use arrow::array::ArrayRef;
use repr::Time;

use super::keys::{Keys, NO_KEY};
use super::search::Search;
use crate::run::Run;
use crate::scratch::Scratch;
use crate::sort_buffer::SortBuffer;
use crate::sweep::Sweep;
use crate::value_order::{self, LaneOrder};
use crate::{Read, Result, Schema, Updates, convert};

/// The first quota allows for so many updates that have been retracted.
const SPARE_UPDATES: usize = 5;
/// Each quota is this many times the last.
const QUOTA_FACTOR: usize = 8;

/// SQL's ranking functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ranking {
    RowNumber,
    Rank,
    DenseRank,
}

/// Asks for the rows that have one of the first `ranks`, at any time from `floor` to `through`.
#[derive(Clone, Copy, Debug)]
pub struct Front {
    pub ranking: Ranking,
    pub ranks: u64,
    /// Earlier times are given as this one.
    pub floor: Time,
    pub through: Time,
    /// Whether a front with no update after `floor` may be left out.
    pub skips_unchanged: bool,
}

impl Front {
    /// A count past a cut is only part of a sum, and may overflow where the whole does not.
    pub(crate) fn read(&self) -> Read {
        Read { splits_counts: true, ..Read::history(self.floor, self.through) }
    }
}

/// The fronts of some keys, some thousands of updates at a time. It owns what it reads. An item may be empty.
///
/// Each key's updates are together and in batch order, but the keys are in no order. A count that overflows comes as
/// several updates.
pub struct Fronts {
    schema: Schema,
    front: Front,
    keys: Keys,
    search: Search,
    /// The key hashes whose fronts did not end within the quota of `search`.
    unfinished: Vec<u64>,
    /// Each is over one key that holds more than a window. None is done.
    sweeps: VecDeque<Sweep>,
    /// What the first of them has given, once it has begun.
    swept: Option<RankCount>,
    skipped_updates: usize,
}

impl Fronts {
    pub(crate) fn new(schema: &Schema, runs: Vec<Run>, keys: &[ArrayRef], rows: usize, front: Front) -> Result<Self> {
        assert!(schema.order().is_some(), "only ordered values have a front");
        let keys = Keys::new(schema, convert::import_keys(schema, keys, rows)?, None, &front.read().key_hashes);
        let quota = usize::try_from(front.ranks).unwrap_or(usize::MAX).saturating_add(SPARE_UPDATES);
        Ok(Self {
            schema: schema.clone(),
            front,
            search: Search::new(runs, keys.key_hashes.clone(), Some(quota)),
            keys,
            unfinished: Vec::new(),
            sweeps: VecDeque::new(),
            swept: None,
            skipped_updates: 0,
        })
    }

    /// How many stored updates it has read that cancelled, since the last call.
    pub fn take_skipped_updates(&mut self) -> usize {
        std::mem::take(&mut self.skipped_updates)
    }

    /// Leaves the next keys' fronts in `window`, or else nothing and some sweeps.
    fn fetch(&mut self, window: &mut SortBuffer) {
        let read = self.front.read();
        if !self.search.look_further(&self.schema, &read, &self.keys, None) {
            return window.merge(&self.schema, &read);
        }
        self.sweeps = self.search.fetch(&read, &self.keys, window);
        window.merge(&self.schema, &read);
        self.skipped_updates += window.rows.len() - window.order.len();
        let keys = self.keys.of_rows(&self.schema, window);
        let ranked = RankedWindow::new(&self.schema, self.front, window);
        let key_hash = |row: u32| window.key_hashes[row as usize];

        self.search.cuts.sort_by_key(|&cut| key_hash(cut));
        let earliest = |cuts: &[u32]| cuts.iter().copied().min_by(|&a, &b| ranked.compare(&ranked.row_lanes, a, b));
        let mut cuts = self.search.cuts.chunk_by(|&a, &b| key_hash(a) == key_hash(b)).filter_map(earliest).peekable();

        let mut kept = Vec::with_capacity(keys.len());
        let mut rest = &window.order[..];
        for same in keys.chunk_by(u32::eq) {
            let updates = rest.split_off(..same.len()).expect("each update has a key");
            if same[0] == NO_KEY {
                continue;
            }
            let own_hash = key_hash(updates[0]);
            while let Some(passed) = cuts.next_if(|&cut| key_hash(cut) < own_hash) {
                self.unfinished.push(key_hash(passed));
            }
            let end = match cuts.peek().filter(|&&cut| key_hash(cut) == own_hash) {
                None => ranked.front_end(updates, &mut RankCount::default()).unwrap_or(updates.len()),
                // Keys that collide are read again together, so none may be given before all can.
                Some(_) if self.keys.at_key_hash(own_hash).len() > 1 => continue,
                Some(&cut) => {
                    let complete = updates.partition_point(|&row| ranked.compare(&ranked.row_lanes, row, cut).is_lt());
                    let Some(end) = ranked.front_end(&updates[..complete], &mut RankCount::default()) else { continue };
                    cuts.next();
                    end
                }
            };
            if ranked.is_wanted(&updates[..end]) {
                kept.extend_from_slice(&updates[..end]);
            }
        }
        self.unfinished.extend(cuts.map(key_hash));
        window.order.clone_from(&kept);
    }

    /// Leaves in `window` the next part of the first sweep's front.
    fn sweep(&mut self, window: &mut SortBuffer) {
        let sweep = &mut self.sweeps[0];
        if self.swept.is_some() && sweep.must_stop() {
            return window.merge(&self.schema, &self.front.read());
        }
        let began_inside_row = sweep.is_inside_row();
        let is_first_window = self.swept.is_none();
        let fill = if is_first_window { Sweep::fill_from_cache } else { Sweep::fill };
        let taken = fill(sweep, &self.schema, &self.front.read(), window);
        self.skipped_updates += taken.saturating_sub(window.order.len());
        let ranked = RankedWindow::new(&self.schema, self.front, window);
        let count = self.swept.get_or_insert_default();
        // A row that spans windows is not counted, which only makes the front longer.
        let has_whole_rows = !began_inside_row && !sweep.is_inside_row();
        let end = has_whole_rows.then(|| ranked.front_end(&window.order, count)).flatten();
        if let Some(end) = end {
            let is_wanted = !is_first_window || ranked.is_wanted(&window.order[..end]);
            window.order.truncate(if is_wanted { end } else { 0 });
        }
        if end.is_some() || sweep.is_done() {
            self.sweeps.pop_front();
            self.swept = None;
        }
    }
}

impl Iterator for Fronts {
    type Item = Result<Updates>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.sweeps.is_empty() && self.search.is_done() {
            if self.unfinished.is_empty() {
                return None;
            }
            self.search = self.search.deeper(std::mem::take(&mut self.unfinished), QUOTA_FACTOR);
            self.keys.rewind();
        }
        Some(Scratch::with(&self.schema.clone(), |Scratch { window, .. }| {
            if self.sweeps.is_empty() {
                self.fetch(window);
            }
            if !self.sweeps.is_empty() {
                self.sweep(window);
            }
            window.export(&self.schema, None)
        }))
    }
}

/// The ranks that a key's rows so far take up at every time.
#[derive(Default)]
struct RankCount {
    ranks: u64,
    /// Whether the last row, or one that ties with it, is there at every time.
    is_tie_counted: bool,
}

/// A consolidated window, and the lanes in which its rows may differ.
struct RankedWindow<'a> {
    schema: &'a Schema,
    front: Front,
    window: &'a SortBuffer,
    /// The key's lanes, and then the value's.
    row_lanes: Vec<LaneOrder>,
    value_lanes: Vec<LaneOrder>,
    ranking_lanes: Vec<LaneOrder>,
}

impl<'a> RankedWindow<'a> {
    fn new(schema: &'a Schema, front: Front, window: &'a SortBuffer) -> Self {
        let varies = |order: &LaneOrder| window.varying[order.lane];
        let value_lanes = Vec::from_iter(schema.value_order().iter().copied().filter(varies));
        let ranking_lanes = schema.ranking_order().iter().copied().filter(varies).collect();
        let row_lanes = schema.key_lanes().map(LaneOrder::unsigned).filter(varies).chain(value_lanes.clone()).collect();
        Self { schema, front, window, row_lanes, value_lanes, ranking_lanes }
    }

    #[inline]
    fn compare(&self, lanes: &[LaneOrder], first: u32, second: u32) -> std::cmp::Ordering {
        let rows = &self.window.rows;
        value_order::compare(self.schema, lanes, &rows.row(first as usize), &rows.row(second as usize))
    }

    #[inline]
    fn is_change(&self, update: u32) -> bool {
        self.window.rows.lane(self.schema.time_lane())[update as usize] > self.front.floor.0
    }

    fn is_wanted(&self, front: &[u32]) -> bool {
        !self.front.skips_unchanged || front.iter().any(|&update| self.is_change(update))
    }

    /// Where the front ends, if that is among `updates`. They are whole rows of one key, and follow those in `count`.
    fn front_end(&self, updates: &[u32], count: &mut RankCount) -> Option<usize> {
        let Front { ranking, ranks, .. } = self.front;
        let mut start = 0;
        for history in updates.chunk_by(|&a, &b| self.compare(&self.value_lanes, a, b).is_eq()) {
            // The first row may tie with one of an earlier window.
            let starts_tie = ranking == Ranking::RowNumber
                || start > 0 && self.compare(&self.ranking_lanes, updates[start - 1], history[0]).is_ne();
            if starts_tie && count.ranks >= ranks {
                return Some(start);
            }
            count.is_tie_counted &= !starts_tie;
            let copies = self.fewest_copies(history);
            let gain =
                if ranking == Ranking::DenseRank { (copies > 0 && !count.is_tie_counted).into() } else { copies };
            count.ranks = count.ranks.saturating_add(gain);
            count.is_tie_counted |= copies > 0;
            start += history.len();
        }
        (ranking == Ranking::RowNumber && count.ranks >= ranks).then_some(start)
    }

    /// How many copies of a row there are at every time.
    #[inline]
    fn fewest_copies(&self, history: &[u32]) -> u64 {
        if self.is_change(history[0]) {
            return 0;
        }
        let diffs = self.window.rows.lane(self.schema.diff_lane());
        let mut count = 0;
        let mut fewest = i128::from(u64::MAX);
        for &update in history {
            count += i128::from(diffs[update as usize].cast_signed());
            fewest = fewest.min(count);
        }
        fewest.max(0) as u64
    }
}
