//! Replays a stretch, and gives the answers that change at each time.
//!
//! The rows are kept twice: as they were before the time, and as they are after it. Answers are compared for the rows whose
//! frames may hold a change, and after those for as long as they differ. They include the carry, so once one is the same, all
//! are until the next change.

use std::ops::Range;

use repr::Time;
use trace::Updates;

use super::frames::{Frames, has_tree};
use super::loaded::{KeyRows, Loaded};
use super::partial::Partial;
use super::reach::{Neighbours, Reach, Start};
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

/// A carry as it was before the span, and then each that replaces it, by rising time.
pub(super) type Carries = Vec<(Time, Vec<u8>)>;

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
            changes: Vec::new(),
            old: Frames::new(window, rows),
            new: Frames::new(window, rows),
            answers: Default::default(),
            results: Results::new(window, &loaded.portions),
        }
    }

    /// Answers the rows from `start` until the `next` stretch, if there is one, and gives that stretch's carries.
    pub async fn answer(
        &mut self,
        rows: KeyRows<'a>,
        start: Start,
        next: Option<Start>,
        carries: &'a Carries,
        out: &mut Outputs,
    ) -> Result<Carries> {
        self.rows = rows;
        rows.all.clone_into(&mut self.unreplayed);
        self.replay.reset(rows.len(), &mut out.meter).await;
        self.changes.clear();
        self.old.reset(rows, self.reach.ranking(), &mut out.meter).await;
        self.new.reset(rows, self.reach.ranking(), &mut out.meter).await;
        let mut carry = &carries[0].1;
        let mut later_carries = carries[1..].iter().peekable();
        self.new.set_carry(carry)?;
        let mut next_carries = Carries::new();
        self.note_carry(next, None, &mut next_carries);

        let answered = start.first_answered..next.map_or(rows.len(), |next| next.first_answered);
        let portions = &rows.loaded.portions;
        let mut replayed = self.replay.advance(&mut self.unreplayed, portions, &mut out.meter).await?;
        while let Some(time) = replayed.into_iter().chain(later_carries.peek().map(|(time, _)| *time)).min() {
            self.old.apply(&self.changes, &mut out.meter).await;
            self.old.set_carry(carry)?;
            self.changes.clear();
            if replayed == Some(time) {
                self.changes.extend(self.replay.changes.iter().filter(|change| change.row >= start.first_read));
                replayed = self.replay.advance(&mut self.unreplayed, portions, &mut out.meter).await?;
            }
            self.new.apply(&self.changes, &mut out.meter).await;
            let new_carry = later_carries.next_if(|(from, _)| *from == time);
            if let Some((_, new_carry)) = new_carry {
                carry = new_carry;
                self.new.set_carry(carry)?;
            }
            let is_in_span = Some(time) > self.span.lower;
            if is_in_span {
                self.compare_affected(answered.clone(), new_carry.is_some(), time, out).await?;
            }
            self.note_carry(next, is_in_span.then_some(time), &mut next_carries);
        }
        Ok(next_carries)
    }

    /// Notes the carry that the `next` stretch has from `time` on, or before the span.
    fn note_carry(&self, next: Option<Start>, time: Option<Time>, carries: &mut Carries) {
        let Some(next) = next else { return };
        let carry = self.new.carry(next.first_read).fold(Vec::new(), |carry, partial| partial.encode(carry));
        if time.is_none() {
            carries.clear();
        }
        if carries.last().is_none_or(|(_, last)| *last != carry) {
            carries.push((time.unwrap_or_default(), carry));
        }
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
            if !self.compare(row, time, out).await? && row >= affected_end {
                break;
            }
        }
        Ok(())
    }

    /// Gives the changes to one row's answers, and says whether there were any.
    async fn compare(&mut self, row: usize, time: Time, out: &mut Outputs) -> Result<bool> {
        let counts = [self.old.counts[row], self.new.counts[row]];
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
