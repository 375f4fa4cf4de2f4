//! Replays a stretch, and gives the answers that change at each time.
//!
//! The rows are kept twice: as they were before the time, and as they are after it. Answers are compared for the rows whose
//! frames may hold a change, and after those for as long as they differ. They include the carry, so once one is the same, all
//! are until the next change.

use std::ops::Range;

use repr::Time;
use trace::Updates;

use super::cuts::{Cut, Cuts, Remainder};
use super::frames::{Frames, has_tree};
use super::loaded::{KeyRows, Loaded};
use super::partial::Partial;
use super::reach::{Neighbours, Reach};
use super::results::Results;
use crate::fault::Result;
use crate::reduce::WORKING_MEMORY_FACTOR;
use crate::reduce::history::{Change, Replay, Row};
use crate::reduce::outputs::Outputs;
use crate::reduce::top::{MAX_NUMBERED_COPIES, too_many_copies};
use crate::sorter::size_bytes;
use crate::span::Span;
use crate::window::{Bound, Function, Window};

/// About what a row takes in counts, ranks and lists of changes.
const ROW_BYTES: usize = 160;
/// Finding and aggregating a frame costs about so many visits.
const FRAME_FUEL: usize = 4;

/// About the memory that it takes to answer a stretch.
pub(super) fn working_bytes(window: &Window, portions: &[Updates]) -> usize {
    let trees = window.calls.iter().filter(|call| has_tree(&call.function)).count();
    // There are two of each tree, with about three nodes a row.
    let row_bytes = ROW_BYTES + trees * 6 * size_of::<Partial>();
    portions.iter().map(|portion| (WORKING_MEMORY_FACTOR * size_bytes(portion)).max(row_bytes * portion.len())).sum()
}

pub(super) struct Answerer<'a> {
    reach: &'a Reach,
    span: Span,
    /// Whether the copies of a row may have different answers.
    tells_copies_apart: bool,
    rows: KeyRows<'a>,
    unreplayed: Vec<Row>,
    replay: Replay,
    /// Each row's copies, also where the cut keeps them from `new`. The replay is a time ahead.
    counts: Vec<i64>,
    /// What `new` has and `old` has not.
    changes: Vec<Change>,
    old: Frames<'a>,
    new: Frames<'a>,
    /// One copy's old and new results, each followed by its carry.
    answers: [Vec<Partial<'a>>; 2],
    results: Results<'a>,
}

impl<'a> Answerer<'a> {
    pub fn new(window: &'a Window, reach: &'a Reach, span: Span, loaded: &'a Loaded) -> Self {
        let has_tiles = window.calls.iter().any(|call| matches!(call.function, Function::Tile(_)));
        let rows = KeyRows { loaded, all: &[] };
        Answerer {
            reach,
            span,
            tells_copies_apart: has_tiles || window.bounds().any(|bound| matches!(bound, Bound::Rows(_))),
            rows,
            unreplayed: Vec::new(),
            replay: Replay::default(),
            counts: Vec::new(),
            changes: Vec::new(),
            old: Frames::new(window, rows),
            new: Frames::new(window, rows),
            answers: Default::default(),
            results: Results::new(window, &loaded.portions),
        }
    }

    /// Answers the rows from `start` on. If the partition goes on after them, it leaves a `remainder` to the next stretch.
    pub async fn answer(
        &mut self,
        rows: KeyRows<'a>,
        start: &'a Cuts,
        mut remainder: Option<&mut Remainder>,
        out: &mut Outputs,
    ) -> Result<()> {
        self.rows = rows;
        rows.all.clone_into(&mut self.unreplayed);
        self.replay.reset(rows.len(), &mut out.meter).await;
        out.meter.reset(&mut self.counts, rows.len()).await;
        self.changes.clear();
        self.old.reset(rows, self.reach.ranking(), &mut out.meter).await;
        self.new.reset(rows, self.reach.ranking(), &mut out.meter).await;
        let mut cut = &start.before_span;
        let mut later_cuts = start.later.iter().peekable();
        self.new.set_carry(&cut.carry)?;
        let mut answered = self.cut_off(cut, None, remainder.as_deref_mut());

        let portions = &rows.loaded.portions;
        let mut replayed = self.replay.advance(&mut self.unreplayed, portions, &mut out.meter).await?;
        while let Some(time) = replayed.into_iter().chain(later_cuts.peek().map(|(time, _)| *time)).min() {
            let old_cut = cut;
            cut = later_cuts.next_if(|(from, _)| *from == time).map_or(cut, |(_, cut)| cut);
            self.old.apply(&self.changes, &mut out.meter).await;
            self.old.set_carry(&old_cut.carry)?;
            self.find_changes(replayed == Some(time), [old_cut.first_read, cut.first_read]);
            if replayed == Some(time) {
                replayed = self.replay.advance(&mut self.unreplayed, portions, &mut out.meter).await?;
            }
            self.new.apply(&self.changes, &mut out.meter).await;
            self.new.set_carry(&cut.carry)?;
            let time_in_span = Some(time).filter(|_| Some(time) > self.span.lower);
            let old = std::mem::replace(&mut answered, self.cut_off(cut, time_in_span, remainder.as_deref_mut()));
            if time_in_span.is_some() {
                let both = old.start.max(answered.start)..old.end.min(answered.end);
                self.compare_affected(both, cut.carry != old_cut.carry, time, out).await?;
                self.compare_crossed([old, answered.clone()], time, out).await?;
            }
        }
        Ok(())
    }

    /// Lists what changes at a time, given the first rows that are read before it and from then on.
    fn find_changes(&mut self, is_replayed: bool, [old_first, first]: [usize; 2]) {
        let replayed = if is_replayed { &self.replay.changes[..] } else { &[] };
        replayed.iter().for_each(|change| self.counts[change.row] += change.gain);
        let crossed = old_first.min(first)..old_first.max(first);
        let gain = |row: usize| if first < old_first { self.counts[row] } else { -self.new.counts[row] };
        self.changes.clear();
        self.changes.extend(crossed.clone().map(|row| Change { row, gain: gain(row) }).filter(|it| it.gain != 0));
        self.changes.extend(replayed.iter().filter(|change| change.row >= crossed.end));
    }

    /// Notes the cut that the `remainder` has from `time` on, or before the span. Gives the rows between `start` and that.
    fn cut_off(&self, start: &Cut, time: Option<Time>, remainder: Option<&mut Remainder>) -> Range<usize> {
        let Some(Remainder { cuts, is_kept }) = remainder else { return start.first_answered..self.rows.len() };
        let ranks = &self.new.ranks;
        let first_answered = self.reach.first_without_frames(self.rows, ranks).max(start.first_answered);
        let first_read = self.reach.around(first_answered, Neighbours::Read, self.rows, ranks).start;
        let first_read = first_read.max(start.first_read);
        let changed = self.changes.iter().map(|change| change.row);
        let changed = changed.filter(|&row| row >= first_read && self.new.counts[row] > 0);
        changed.chain(self.new.present(first_read..cuts.latest().first_read)).for_each(|row| is_kept[row] = true);
        let carry = self.new.carry(first_read).fold(Vec::new(), |carry, partial| partial.encode(carry));
        cuts.push(time, Cut { first_read, first_answered, carry });
        start.first_answered..first_answered
    }

    /// Retracts the answers of the rows that are only in the old range, and gives those of the rows that are only in the new.
    /// Another stretch does the reverse.
    async fn compare_crossed(&mut self, ranges: [Range<usize>; 2], time: Time, out: &mut Outputs) -> Result<()> {
        for side in 0..2 {
            let (own, other) = (&ranges[side], &ranges[1 - side]);
            for mut rows in [own.start..own.end.min(other.start), own.start.max(other.end)..own.end] {
                while let Some(row) = [&self.old, &self.new][side].first_present(rows.clone()) {
                    let mut counts = [0; 2];
                    counts[side] = [&self.old, &self.new][side].counts[row];
                    self.compare(row, counts, time, out).await?;
                    rows.start = row + 1;
                }
            }
        }
        Ok(())
    }

    async fn compare_affected(
        &mut self,
        mut unseen: Range<usize>,
        has_carry_changed: bool,
        time: Time,
        out: &mut Outputs,
    ) -> Result<()> {
        if has_carry_changed {
            self.compare_from(&mut unseen, 0, time, out).await?;
        }
        for change in 0..self.changes.len() {
            let affected =
                self.reach.around(self.changes[change].row, Neighbours::Affected, self.rows, &self.old.ranks);
            unseen.start = unseen.start.max(affected.start);
            self.compare_from(&mut unseen, affected.end, time, out).await?;
            out.meter.spend(FRAME_FUEL).await;
            if unseen.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Takes from `unseen` the rows before `affected_end`, and then those to which a change is carried.
    async fn compare_from(
        &mut self,
        unseen: &mut Range<usize>,
        affected_end: usize,
        time: Time,
        out: &mut Outputs,
    ) -> Result<()> {
        while unseen.start < unseen.end {
            let mut row = unseen.start;
            if self.old.counts[row] == 0 && self.new.counts[row] == 0 {
                row = self.old.ranks.copies.next_nonzero(row).min(self.new.ranks.copies.next_nonzero(row));
            }
            if row >= unseen.end || row >= affected_end && !self.reach.has_carry {
                break;
            }
            unseen.start = row + 1;
            if !self.compare(row, [self.old.counts[row], self.new.counts[row]], time, out).await? && row >= affected_end
            {
                break;
            }
        }
        Ok(())
    }

    /// Gives the changes to the answers for the old and new `counts` of one row, and says whether there were any.
    async fn compare(&mut self, row: usize, counts: [i64; 2], time: Time, out: &mut Outputs) -> Result<bool> {
        let distinct_copies = if self.tells_copies_apart { counts[0].max(counts[1]) } else { 1 };
        if u128::from(distinct_copies.unsigned_abs()) > MAX_NUMBERED_COPIES {
            return Err(too_many_copies());
        }
        let mut has_changed = false;
        for copy in 0..distinct_copies {
            let counts = counts.map(|count| if self.tells_copies_apart { i64::from(copy < count) } else { count });
            for ((answer, frames), count) in self.answers.iter_mut().zip([&self.old, &self.new]).zip(counts) {
                answer.clear();
                if count > 0 {
                    answer.extend(frames.results(row, copy));
                    answer.extend(self.reach.has_carry.then(|| frames.carry(row)).into_iter().flatten());
                }
            }
            let [old, new] = &self.answers;
            let fuel = FRAME_FUEL * (old.len() + new.len());
            if counts[0] != counts[1] || old != new {
                has_changed = true;
                self.results.push(self.rows.all[row].position(), old, time, -counts[0])?;
                self.results.push(self.rows.all[row].position(), new, time, counts[1])?;
            }
            if self.results.is_full() {
                self.give(out).await?;
            }
            out.meter.spend(fuel).await;
        }
        Ok(has_changed)
    }

    pub async fn give(&mut self, out: &mut Outputs) -> Result<()> {
        out.push_rows(self.results.take(self.span)?).await
    }
}
