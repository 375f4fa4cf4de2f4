//! Replays the history of a key in order of time, visiting each update once.
//!
//! A row's updates are together and by rising time, as in any batch. So a heap of each row's next time gives the
//! key's changes in order. A row's updates may go on from one portion to the
//! next, so that no step has to copy all of a huge row's.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Range, RangeInclusive};

use arrow::array::ArrayRef;
use repr::Time;
use trace::{Times, Updates};

use super::keys::{Whole, continues, runs};
use super::portions::{Portions, Position};
use super::task::Meter;
use crate::fault::{Fault, Result};
use crate::span::Span;

/// Short loops count their work for so many rows at once.
pub(super) const ROWS_AT_ONCE: usize = 1_024;

/// One row, and its updates that have not been replayed.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub next: Position,
    /// Where its updates in that portion end.
    end: u32,
}

impl Row {
    /// Where its values are.
    #[inline]
    pub fn position(self) -> Position {
        Position { update: self.end - 1, ..self.next }
    }

    /// How many copies it has at every one of `times`. Its updates must be in one portion, and none replayed.
    pub fn fewest_copies(self, portions: &Portions, times: RangeInclusive<Time>) -> i64 {
        let updates = (self.next.update..self.end).map(|update| Position { update, ..self.next });
        let mut count = 0_i64;
        let mut fewest = i64::MAX;
        for at in updates.take_while(|&at| portions.time(at) <= *times.end()) {
            if portions.time(at) > *times.start() {
                fewest = fewest.min(count);
            }
            count = count.saturating_add(portions.diff(at));
        }
        fewest.min(count).max(0)
    }

    /// Moves on to the next portion if the row goes on there, and says whether it does.
    #[cold]
    fn enter_next_portion(&mut self, portions: &Portions) -> bool {
        let portion = self.next.portion as usize + 1;
        let Some(&end @ 1..) = portions.continuations.get(portion) else { return false };
        *self = Row { next: Position::new(portion, 0), end };
        true
    }
}

/// All the updates of some keys.
pub(super) struct Histories {
    pub portions: Portions,
    pub rows: Vec<Row>,
    /// Each key's rows.
    pub keys: Vec<Range<usize>>,
}

impl Histories {
    pub async fn of(whole: Whole, key_columns: usize, meter: &mut Meter) -> Result<Histories> {
        let portions = match whole {
            Whole::Keys(groups) => {
                let rows = Vec::from_iter(rows_of(0, &runs(&groups.updates.columns, groups.updates.len())?));
                let mut start = 0;
                let keys = groups.ranges.iter().map(|updates| {
                    let count = rows[start..].iter().take_while(|row| row.end as usize <= updates.end).count();
                    start += count;
                    start - count..start
                });
                let keys = keys.collect();
                return Ok(Histories { portions: Portions::new(vec![groups.updates], key_columns), rows, keys });
            }
            Whole::LargeKey(portions) => portions,
        };
        let columns = portions[0].columns.len();
        let mut rows = Vec::with_capacity(portions.iter().map(Updates::len).sum());
        let mut continuations = vec![0; portions.len()];
        for (index, portion) in portions.iter().enumerate() {
            let ranges = runs(&portion.columns, portion.len())?;
            let is_continuation = index > 0 && continues(&portions[index - 1], portion, columns)?;
            if is_continuation {
                continuations[index] = ranges[0].end as u32;
            }
            rows.extend(rows_of(index, &ranges[usize::from(is_continuation)..]));
            meter.spend(portion.len()).await;
            meter.spend_bytes(crate::sorter::size_bytes(portion)).await;
        }
        let keys = std::iter::once(0..rows.len()).collect();
        let mut portions = Portions::new(portions, key_columns);
        portions.continuations = continuations;
        Ok(Histories { portions, rows, keys })
    }
}

fn rows_of(portion: usize, ranges: &[Range<usize>]) -> impl Iterator<Item = Row> {
    ranges.iter().map(move |updates| Row { next: Position::new(portion, updates.start), end: updates.end as u32 })
}

/// A row's count has changed by `gain`, where a negative count is taken as none.
#[derive(Clone, Copy)]
pub(super) struct Change {
    pub row: usize,
    pub gain: i64,
}

/// One key's rows at one time after another. Rows are numbered by their position in the slice that is replayed.
#[derive(Default)]
pub(super) struct Replay {
    counts: Vec<i64>,
    /// What changed at the current time, by rising row.
    pub changes: Vec<Change>,
    has_begun: bool,
    upcoming: BinaryHeap<Reverse<(Time, u32)>>,
}

impl Replay {
    /// Goes to before the first update of a key with so many rows.
    pub async fn reset(&mut self, rows: usize, meter: &mut Meter) {
        meter.reset(&mut self.counts, rows).await;
        self.has_begun = false;
        self.changes.clear();
        self.changes.reserve(rows);
        self.upcoming.clear();
        self.upcoming.reserve(rows);
    }

    /// How many copies of `row` there are now.
    #[inline]
    pub fn count(&self, row: usize) -> i64 {
        self.counts[row].max(0)
    }

    /// Goes to the next time that has updates, if there is one.
    pub async fn advance(&mut self, rows: &mut [Row], portions: &Portions, meter: &mut Meter) -> Result<Option<Time>> {
        self.changes.clear();
        if !std::mem::replace(&mut self.has_begun, true) {
            // Most updates are at the first time, and these skip the heap.
            let mut first = Time::MAX;
            for rows in rows.chunks(ROWS_AT_ONCE) {
                first = rows.iter().map(|row| portions.time(row.next)).fold(first, Time::min);
                meter.spend(rows.len()).await;
            }
            for (start, rows) in (0..).step_by(ROWS_AT_ONCE).zip(rows.chunks_mut(ROWS_AT_ONCE)) {
                (start..).zip(&mut *rows).try_for_each(|(index, row)| self.apply(index, row, first, portions))?;
                meter.spend(rows.len()).await;
            }
            return Ok(Some(first));
        }
        let Some(&Reverse((time, _))) = self.upcoming.peek() else { return Ok(None) };
        while let Some(&Reverse((_, index))) = self.upcoming.peek().filter(|Reverse((next, _))| *next == time) {
            self.upcoming.pop();
            self.apply(index as usize, &mut rows[index as usize], time, portions)?;
            meter.spend(1).await;
        }
        Ok(Some(time))
    }

    #[inline(always)]
    fn apply(&mut self, index: usize, row: &mut Row, time: Time, portions: &Portions) -> Result<()> {
        let before = self.count(index);
        let mut updates = &portions.all[row.next.portion as usize];
        loop {
            if row.next.update == row.end {
                if (row.end as usize) < updates.len() || !row.enter_next_portion(portions) {
                    break;
                }
                updates = &portions.all[row.next.portion as usize];
            }
            let next_time = updates.times.get(row.next.update as usize);
            if next_time != time {
                assert!(next_time > time, "a row's updates are by rising time");
                self.upcoming.push(Reverse((next_time, index as u32)));
                break;
            }
            let count = self.counts[index].checked_add(updates.diffs[row.next.update as usize]);
            self.counts[index] = count.ok_or_else(overflow)?;
            row.next.update += 1;
        }
        let gain = self.count(index) - before;
        if gain != 0 {
            self.changes.push(Change { row: index, gain });
        }
        Ok(())
    }
}

#[cold]
fn overflow() -> Fault {
    trace::Error::Overflow.into()
}

/// Output updates that have yet to be given their columns.
#[derive(Default)]
pub(super) struct Chosen {
    /// For each, an input update with its key.
    pub positions: Vec<Position>,
    times: Vec<u64>,
    diffs: Vec<i64>,
}

impl Chosen {
    pub fn len(&self) -> usize {
        self.positions.len()
    }

    #[inline]
    pub fn push(&mut self, position: Position, time: Time, diff: i64) {
        self.positions.push(position);
        self.times.push(time.0);
        self.diffs.push(diff);
    }

    /// Gives the updates, with their keys and then `values`, and starts again.
    pub fn take(&mut self, portions: &Portions, values: Vec<ArrayRef>, span: Span) -> Result<Updates> {
        let Chosen { positions, times, diffs } = std::mem::take(self);
        let mut columns = portions.gather(0..portions.key_columns, &positions)?;
        columns.extend(values);
        Ok(Updates::new(columns, if span.is_instant() { span.upper.into() } else { Times::from(times) }, diffs))
    }
}
