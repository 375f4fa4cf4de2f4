//! The first rows of each key, in an order.
//!
//! The rows come in that order, and their counts are kept in prefix sums while the history is replayed. At each time only
//! three kinds of row are looked at: those whose count changed, those that an edge of the kept ranks has passed, and, if
//! ranks are shown, those whose rank moved. So a key costs about its input and its output, however many times it has.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::Int64Array;
use repr::Time;
use trace::Ranking;

use super::history::{Change, Chosen, Histories, ROWS_AT_ONCE, Replay, Row};
use super::outputs::Outputs;
use super::portions::{Portions, TieKeys};
use super::prefix_sums::PrefixSums;
use super::task::Meter;
use crate::fault::{Fault, Result};
use crate::plan::Top;
use crate::span::Span;

/// A count can stand for more rows than any node holds. A key may have so many numbered copies, beyond one of each row.
pub(super) const MAX_NUMBERED_COPIES: u128 = 1 << 22;

pub(super) async fn reduce(top: &Top, histories: Histories, span: Span, out: &mut Outputs) -> Result<()> {
    let Histories { portions, mut rows, keys } = histories;
    let tied_by = if top.ranking == Ranking::RowNumber { &[][..] } else { &top.order };
    let tie_keys = portions.tie_keys(tied_by, &mut out.meter).await?;
    let mut ranker = Ranker {
        top,
        span,
        portions: &portions,
        replay: Replay::default(),
        ranks: Ranks::default(),
        kept: 0..0,
        shown: Vec::new(),
        numbered_copies: 0,
        chosen: Chosen::default(),
        chosen_ranks: Vec::new(),
    };
    for key in keys {
        ranker.reduce_key(&mut rows[key], &tie_keys, out).await?;
    }
    ranker.give(out).await
}

/// How many ranks come before each of a key's rows.
#[derive(Default)]
pub(super) struct Ranks {
    pub copies: PrefixSums,
    /// For each row, the rows that share its rank. Row numbers have no ties, and this is then empty.
    ties: Vec<Range<u32>>,
    /// For dense ranks, 1 at the first row of each tie that has any copies.
    dense: Option<PrefixSums>,
}

impl Ranks {
    pub async fn reset(&mut self, ranking: Ranking, rows: &[Row], tie_keys: &TieKeys, meter: &mut Meter) {
        self.copies.reset(rows.len(), meter).await;
        if ranking == Ranking::DenseRank {
            self.dense.get_or_insert_default().reset(rows.len(), meter).await;
        }
        if ranking == Ranking::RowNumber {
            return;
        }
        meter.reset(&mut self.ties, rows.len()).await;
        let key = |row: usize| tie_keys.get(rows[row].position());
        for row in 0..rows.len() {
            let is_tied = row > 0 && key(row - 1) == key(row);
            self.ties[row].start = if is_tied { self.ties[row - 1].start } else { row as u32 };
            meter.spend(1).await;
        }
        for row in (0..rows.len()).rev() {
            let next = self.ties.get(row + 1).filter(|next| next.start == self.ties[row].start);
            self.ties[row].end = next.map_or(row as u32 + 1, |next| next.end);
            meter.spend(1).await;
        }
    }

    #[inline]
    pub fn tie(&self, row: usize) -> Range<usize> {
        self.ties.get(row).map_or(row..row + 1, |tie| tie.start as usize..tie.end as usize)
    }

    #[inline]
    pub fn add(&mut self, Change { row, gain }: Change) {
        let tie = self.tie(row);
        self.copies.add(row, gain.into());
        if let Some(dense) = &mut self.dense {
            let copies = self.copies.before(tie.end) - self.copies.before(tie.start);
            let had_copies = copies.wrapping_add_signed(-i128::from(gain)) > 0;
            dense.add(tie.start, i128::from(copies > 0) - i128::from(had_copies));
        }
    }

    pub fn sums(&self) -> &PrefixSums {
        self.dense.as_ref().unwrap_or(&self.copies)
    }

    /// It saturates, beyond any limit and any rank that can be shown.
    fn before(&self, row: usize) -> u64 {
        self.sums().before(self.tie(row).start).try_into().unwrap_or(u64::MAX)
    }

    /// The first of `rows` that has at least `ranks` before it, or else their number.
    fn edge(&self, ranks: u64, rows: usize) -> usize {
        ranks.checked_sub(1).map_or(0, |last| self.tie(self.sums().find(last.into())).end.min(rows))
    }
}

/// What a row's output follows from. One that has no output has the default.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Shown {
    ranks_before: u64,
    count: i64,
}

impl Shown {
    /// The row's ranks that `top` keeps, counted from zero, and how many copies have each.
    #[inline]
    fn ranks(self, top: &Top) -> (Range<u128>, i64) {
        let (ranks, copies) = if top.ranking == Ranking::RowNumber { (self.count, 1) } else { (1, self.count) };
        let start = u128::from(self.ranks_before);
        let end = start + u128::from(ranks.unsigned_abs());
        let limit = top.limit.map_or(u128::MAX, |limit| top.offset.saturating_add(limit).into());
        let kept = start.max(top.offset.into())..end.min(limit);
        if kept.is_empty() || copies == 0 { (0..0, 0) } else { (kept, copies) }
    }
}

struct Ranker<'a> {
    top: &'a Top,
    span: Span,
    portions: &'a Portions,
    replay: Replay,
    ranks: Ranks,
    /// The rows whose first rank is kept. The row before them may have later copies that are.
    kept: Range<usize>,
    shown: Vec<Shown>,
    numbered_copies: u128,
    chosen: Chosen,
    chosen_ranks: Vec<i64>,
}

impl Ranker<'_> {
    async fn reduce_key(&mut self, rows: &mut [Row], tie_keys: &TieKeys, out: &mut Outputs) -> Result<()> {
        self.replay.reset(rows.len(), &mut out.meter).await;
        self.ranks.reset(self.top.ranking, rows, tie_keys, &mut out.meter).await;
        out.meter.reset(&mut self.shown, rows.len()).await;
        self.numbered_copies = 0;
        let mut is_first_time = true;
        while let Some(time) = self.replay.advance(rows, self.portions, &mut out.meter).await? {
            for changes in self.replay.changes.chunks(ROWS_AT_ONCE) {
                changes.iter().for_each(|&change| self.ranks.add(change));
                out.meter.spend(changes.len()).await;
            }
            let Top { offset, limit, with_rank, .. } = *self.top;
            let end = limit.map_or(rows.len(), |limit| self.ranks.edge(offset.saturating_add(limit), rows.len()));
            let before = std::mem::replace(&mut self.kept, self.ranks.edge(offset, rows.len())..end);
            // At the first time every row that is there has changed.
            if !std::mem::take(&mut is_first_time) {
                if with_rank {
                    self.show_moved(rows, time, out).await?;
                }
                self.show_passed(before.start, self.kept.start, rows, time, out).await?;
                if limit.is_some() {
                    self.show_passed(before.end, self.kept.end, rows, time, out).await?;
                }
            }
            for change in 0..self.replay.changes.len() {
                let row = self.replay.changes[change].row;
                if row < self.kept.end || self.shown[row] != Shown::default() {
                    self.show(row, rows, time, out).await?;
                }
            }
        }
        Ok(())
    }

    /// Between two changes all ranks move by the same amount. So if one has stayed, the rest have too.
    async fn show_moved(&mut self, rows: &[Row], time: Time, out: &mut Outputs) -> Result<()> {
        for change in 0..self.replay.changes.len() {
            let after = |change: &Change| self.ranks.tie(change.row).end;
            let start = after(&self.replay.changes[change]).max(self.kept.start);
            let end = self.replay.changes.get(change + 1).map_or(rows.len(), after).min(self.kept.end);
            let mut row = self.next_present(start..end);
            while row < end && !self.has_kept_its_rank(row) {
                self.show(row, rows, time, out).await?;
                row = self.next_present(row + 1..end);
            }
            out.meter.spend(1).await;
        }
        Ok(())
    }

    fn has_kept_its_rank(&self, row: usize) -> bool {
        self.shown[row].count > 0 && self.shown[row].ranks_before == self.ranks.before(row)
    }

    /// The rows between an edge's two positions, and the one before, whose copies the edge may cut.
    async fn show_passed(&mut self, from: usize, to: usize, rows: &[Row], time: Time, out: &mut Outputs) -> Result<()> {
        let end = from.max(to);
        let mut row = self.next_present(from.min(to).saturating_sub(1)..end);
        while row < end {
            self.show(row, rows, time, out).await?;
            row = self.next_present(row + 1..end);
        }
        Ok(())
    }

    /// The first of `rows` that has copies, or else some number beyond them.
    fn next_present(&self, rows: Range<usize>) -> usize {
        if rows.is_empty() || self.replay.count(rows.start) > 0 {
            return rows.start;
        }
        self.ranks.copies.next_nonzero(rows.start)
    }

    /// Brings one row's output up to date.
    async fn show(&mut self, row: usize, rows: &[Row], time: Time, out: &mut Outputs) -> Result<()> {
        out.meter.spend(1).await;
        let now = Shown { ranks_before: self.ranks.before(row), count: self.replay.count(row) };
        let (new, new_copies) = now.ranks(self.top);
        let (old, old_copies) = self.shown[row].ranks(self.top);
        self.shown[row] = if new.is_empty() { Shown::default() } else { now };
        let is_output = Some(time) > self.span.lower;
        let len = |ranks: &Range<u128>| ranks.end - ranks.start;
        if !self.top.with_rank {
            let diff = len(&new) as i64 * new_copies - len(&old) as i64 * old_copies;
            if is_output && diff != 0 {
                self.chosen.push(rows[row].position(), time, diff);
                if self.chosen.len() >= self.portions.rows_at_once() {
                    self.give(out).await?;
                }
            }
            return Ok(());
        }
        self.numbered_copies = self.numbered_copies + len(&new).saturating_sub(1) - len(&old).saturating_sub(1);
        if self.numbered_copies > MAX_NUMBERED_COPIES {
            return Err(too_many_copies());
        }
        if !is_output {
            return Ok(());
        }
        let same = if new_copies == old_copies { new.start.max(old.start)..new.end.min(old.end) } else { 0..0 };
        let retractions = without(old, &same).map(|rank| (rank, -old_copies));
        let insertions = without(new, &same).map(|rank| (rank, new_copies));
        for (rank, diff) in retractions.chain(insertions) {
            self.chosen.push(rows[row].position(), time, diff);
            self.chosen_ranks.push(i64::try_from(rank + 1).map_err(|_| trace::Error::Overflow)?);
            if self.chosen.len() >= self.portions.rows_at_once() {
                self.give(out).await?;
            }
        }
        Ok(())
    }

    async fn give(&mut self, out: &mut Outputs) -> Result<()> {
        let mut values = self.portions.gather(self.portions.value_columns(), &self.chosen.positions)?;
        if self.top.with_rank {
            values.push(Arc::new(Int64Array::from(std::mem::take(&mut self.chosen_ranks))));
        }
        out.push_rows(self.chosen.take(self.portions, values, self.span)?).await
    }
}

/// `ranks`, less `part`, which is empty or lies within them.
fn without(ranks: Range<u128>, part: &Range<u128>) -> impl Iterator<Item = u128> + use<> {
    let part = if part.is_empty() { ranks.end..ranks.end } else { part.clone() };
    (ranks.start..part.start).chain(part.end..ranks.end)
}

pub(super) fn too_many_copies() -> Fault {
    Fault(format!("numbering overflows: over {MAX_NUMBERED_COPIES} of the rows are copies of others; retract some"))
}
