//! Joins two histories of a key in order of time.
//!
//! Pairing every update with every other is quadratic in the history, and nearly all of those pairs cancel. Here each
//! update meets only the rows that the other side has at its time. The sum is the same, for any two sets of updates.
//! So a history that is too long to hold at once is replayed in blocks, each against each of the other side's.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::UInt32Array;
use repr::Time;
use trace::{Cursor, Matches, Times, Updates};

use crate::fault::Result;
use crate::reduce::runs;
use crate::sorter::size_bytes;

/// With no more updates than this under each key, pairing all of them wastes less than sorting them would.
const MAX_SHORT_HISTORY: usize = 4;
/// Rows this large come so few to a portion that it does not show their history, and each wasted pair is costly.
const LARGE_ROW_BYTES: usize = 64 << 10;
/// Replaying two blocks starts with a sort of some tens of milliseconds, and takes some tens of megabytes.
const BLOCK_UPDATES: usize = 250_000;
const BLOCK_BYTES: usize = 8 << 20;
/// Room for the longest concatenated text, and then its retraction.
const MAX_BLOCK_BYTES: usize = 20 << 20;
/// What a portion counts for at least, since it may be what is left of thousands that cancelled.
const MIN_PORTION_UPDATES: usize = 1_000;
/// About as many pairs as one item of a probe has.
pub(super) const PAIRS_AT_ONCE: usize = 8_192;

/// Whether some key's history may be long enough to be worth replaying.
pub(super) fn has_long_history(changes: &Updates, key_columns: usize) -> Result<bool> {
    if size_bytes(changes) > LARGE_ROW_BYTES * changes.len() {
        return Ok(true);
    }
    if matches!(changes.times, Times::One(_)) || changes.diffs.iter().all(|&diff| diff > 0) {
        return Ok(false);
    }
    Ok(runs(&changes.columns[..key_columns], changes.len())?.iter().any(|key| key.len() > MAX_SHORT_HISTORY))
}

/// `first`, and as many of `rest` as fill a block with it.
fn take_block<T>(
    first: T,
    rest: &mut impl Iterator<Item = trace::Result<T>>,
    updates_of: impl Fn(&T) -> &Updates,
) -> Result<Vec<T>> {
    let mut block = Vec::new();
    let mut updates = 0;
    let mut bytes = 0;
    for item in std::iter::once(Ok(first)).chain(rest) {
        let item = item?;
        updates += updates_of(&item).len().max(MIN_PORTION_UPDATES);
        bytes += size_bytes(updates_of(&item));
        // A row that is parted from its retraction meets all later rows of the other side, twice.
        let ends_a_row = updates_of(&item).diffs.last().is_some_and(|&diff| diff < 0);
        block.push(item);
        if updates >= BLOCK_UPDATES || bytes >= if ends_a_row { BLOCK_BYTES } else { MAX_BLOCK_BYTES } {
            break;
        }
    }
    Ok(block)
}

pub(super) fn block_of_changes(first: Updates, rest: &mut Cursor) -> Result<Updates> {
    Ok(Updates::concat(&take_block(first, rest, |changes| changes)?)?)
}

pub(super) fn block_of_matches(
    first: Matches,
    rest: &mut impl Iterator<Item = trace::Result<Matches>>,
) -> Result<Matches> {
    let block = take_block(first, rest, |matches| &matches.updates)?;
    let probes = UInt32Array::from_iter_values(block.iter().flat_map(|matches| matches.probes.values()).copied());
    let updates = Updates::concat(&Vec::from_iter(block.into_iter().map(|matches| matches.updates)))?;
    Ok(Matches { probes, updates })
}

/// Updates of the join, each of a changed row and a probed one.
#[derive(Default)]
pub(super) struct Pairs {
    pub rows: [Vec<u32>; 2],
    pub times: Vec<u64>,
    pub diffs: Vec<i64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Event {
    key: u32,
    time: Time,
    /// Retractions come first, so that a row seldom meets one that goes at the same time.
    diff: i64,
    side: usize,
    /// The first of the side's adjacent updates that have these values.
    row: u32,
}

/// Gives the pairs of some changes and their matches, a bounded number at a time.
pub(super) struct Replay {
    events: std::vec::IntoIter<Event>,
    key: u32,
    /// Each side's rows of that key whose counts are not zero.
    present: [BTreeMap<u32, i128>; 2],
}

impl Replay {
    /// `matches` come from probing for each of `keys` once. They are ranges of `changes`.
    pub fn new(changes: &Updates, keys: &[Range<usize>], matches: &Matches) -> Result<Replay> {
        let mut events = Vec::new();
        let probes = matches.probes.values();
        let changed_rows = rows_of(changes)?;
        for key in probes.chunk_by(u32::eq).map(|same| same[0]) {
            events.extend(keys[key as usize].clone().map(|at| event(key, 0, changes, at, changed_rows[at])));
        }
        let probed_rows = rows_of(&matches.updates)?;
        events.extend(probes.iter().enumerate().map(|(at, &key)| event(key, 1, &matches.updates, at, probed_rows[at])));
        events.sort_unstable();
        Ok(Replay { events: events.into_iter(), key: 0, present: Default::default() })
    }

    fn apply(&mut self, Event { key, time, diff, side, row }: Event, pairs: &mut Pairs) -> Result<()> {
        if std::mem::replace(&mut self.key, key) != key {
            self.present = Default::default();
        }
        for (&other, &count) in &self.present[1 - side] {
            let product = count.checked_mul(diff.into()).and_then(|product| product.try_into().ok());
            pairs.diffs.push(product.ok_or(trace::Error::Overflow)?);
            pairs.rows[side].push(row);
            pairs.rows[1 - side].push(other);
            pairs.times.push(time.0);
        }
        let count = self.present[side].entry(row).or_default();
        *count += i128::from(diff);
        if *count == 0 {
            self.present[side].remove(&row);
        }
        Ok(())
    }
}

impl Iterator for Replay {
    type Item = Result<Pairs>;

    fn next(&mut self) -> Option<Result<Pairs>> {
        let mut pairs = Pairs::default();
        while pairs.diffs.len() < PAIRS_AT_ONCE
            && let Some(event) = self.events.next()
        {
            if let Err(fault) = self.apply(event, &mut pairs) {
                return Some(Err(fault));
            }
        }
        (!pairs.diffs.is_empty()).then_some(Ok(pairs))
    }
}

fn event(key: u32, side: usize, updates: &Updates, at: usize, row: u32) -> Event {
    Event { key, time: updates.times.get(at), diff: updates.diffs[at], side, row }
}

/// [`Event::row`] for each update.
fn rows_of(updates: &Updates) -> Result<Vec<u32>> {
    let rows = runs(&updates.columns, updates.len())?;
    Ok(rows.into_iter().flat_map(|row| std::iter::repeat_n(row.start as u32, row.len())).collect())
}
