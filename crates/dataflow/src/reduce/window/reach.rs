//! How far a window's frames reach, and so which rows a stretch must hold.
//!
//! The margin before a change is measured in the copies that are there at every time of the span. No frame reaches further
//! at any one time.

use std::ops::Range;

use trace::Ranking;

use super::cuts::{Cut, Cuts};
use super::loaded::KeyRows;
use crate::reduce::history::{Change, Row};
use crate::reduce::portions::Position;
use crate::reduce::prefix_sums::PrefixSums;
use crate::reduce::task::Meter;
use crate::reduce::top::Ranks;
use crate::span::Span;
use crate::window::{Bound, Window};

/// A first margin allows for so many updates that are not of rows that stay.
const SPARE_UPDATES: u64 = 2;
const MAX_FIRST_MARGIN: u64 = 1_024;

/// The furthest that any frame goes from its row. What a carry stands for does not count.
pub(super) struct Reach {
    rows: Distances,
    /// `None` if no frame tells peers from other rows.
    groups: Option<Distances>,
    envelopes: Vec<usize>,
    is_whole_partition: bool,
    pub has_carry: bool,
}

#[derive(Clone, Copy, Default)]
struct Distances {
    back: u64,
    ahead: u64,
}

/// Which rows around a given one are meant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Neighbours {
    /// Those that its frames may hold.
    Read,
    /// Those whose frames may hold it.
    Affected,
}

/// Where the stretch around a change begins, among rows that may go further back.
#[derive(Clone, Copy)]
pub(super) struct Start {
    /// A carry stands for all earlier rows.
    pub first_read: usize,
    pub first_answered: usize,
    /// The row whose earlier output has that carry, if it must be looked up.
    pub carrier: Option<Position>,
}

impl Start {
    pub const OF_PARTITION: Start = Start { first_read: 0, first_answered: 0, carrier: None };

    pub fn with(self, carry: Vec<u8>) -> Cuts {
        Cuts::unchanging(Cut { first_read: self.first_read, first_answered: self.first_answered, carry })
    }
}

impl Distances {
    fn include(&mut self, distance: i64) {
        let own = if distance < 0 { &mut self.back } else { &mut self.ahead };
        *own = distance.unsigned_abs().max(*own);
    }

    /// `rows`, and on each side those that make up its distance in `weights`. The end may be past the last row.
    fn around(self, rows: Range<usize>, weights: &PrefixSums, neighbours: Neighbours) -> Range<usize> {
        let [back, ahead] =
            if neighbours == Neighbours::Read { [self.back, self.ahead] } else { [self.ahead, self.back] };
        let Range { mut start, mut end } = rows;
        if back > 0 {
            start = weights.before(start).checked_sub(back.into()).map_or(0, |first| weights.find(first));
        }
        if ahead > 0 {
            end = weights.find(weights.before(end) + u128::from(ahead - 1)) + 1;
        }
        start..end
    }
}

impl Reach {
    pub fn of(window: &Window) -> Reach {
        let has_carry = window.has_carry();
        let mut reach = Reach {
            // A carry is looked up by a row that was there before.
            rows: Distances { back: has_carry.into(), ahead: 0 },
            groups: None,
            envelopes: Vec::new(),
            is_whole_partition: window.reads_whole_partition(),
            has_carry,
        };
        for bound in window.bounds() {
            match bound {
                Bound::Unbounded => {}
                Bound::Rows(distance) => reach.rows.include(distance),
                Bound::Groups(distance) => reach.groups.get_or_insert_default().include(distance),
                Bound::Value { envelope, .. } => {
                    reach.groups.get_or_insert_default();
                    reach.envelopes.push(envelope);
                }
            }
        }
        reach.envelopes.sort_unstable();
        reach.envelopes.dedup();
        reach
    }

    /// What [`Ranks`] must keep for it.
    pub fn ranking(&self) -> Ranking {
        if self.groups.is_some() { Ranking::DenseRank } else { Ranking::RowNumber }
    }

    /// How many updates to read at first on each side of a change.
    pub fn likely_margin(&self) -> usize {
        let unknown = if self.is_whole_partition || !self.envelopes.is_empty() { 32 } else { 0 };
        let distances = self.groups.iter().chain([&self.rows]).flat_map(|distances| [distances.back, distances.ahead]);
        distances.fold(unknown + SPARE_UPDATES, u64::saturating_add).min(MAX_FIRST_MARGIN) as usize
    }

    /// It has whole groups, and never goes back from one `row` to the next. If it touches an end of `rows`, it may go further.
    pub fn around(&self, row: usize, neighbours: Neighbours, rows: KeyRows, ranks: &Ranks) -> Range<usize> {
        if self.is_whole_partition {
            return 0..rows.len();
        }
        let by_groups = self.groups.map(|groups| groups.around(ranks.tie(row), ranks.sums(), neighbours));
        let by_values = self.envelopes.iter().map(|&column| {
            let value =
                |row: &Row, is_reader: bool| if is_reader { rows.bound(column, row) } else { rows.peer_key(row) };
            let own = value(&rows.all[row], neighbours == Neighbours::Read);
            let order = |other: &Row| value(other, neighbours == Neighbours::Affected).cmp(&own);
            rows.all.partition_point(|other| order(other).is_lt())
                ..rows.all.partition_point(|other| order(other).is_le())
        });
        let by_rows = self.rows.around(row..row + 1, &ranks.copies, neighbours);
        let all =
            by_values.chain(by_groups).fold(by_rows, |all, more| all.start.min(more.start)..all.end.max(more.end));
        ranks.tie(all.start).start..ranks.tie(all.end.min(rows.len()) - 1).end
    }

    /// The first row whose frames may go on after `rows`. The last one's may.
    pub fn first_without_frames(&self, rows: KeyRows, ranks: &Ranks) -> usize {
        let mut unknown = 0..rows.len() - 1;
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            let has_its_frames = self.around(middle, Neighbours::Read, rows, ranks).end < rows.len();
            unknown = if has_its_frames { middle + 1..unknown.end } else { unknown.start..middle };
        }
        unknown.start
    }
}

/// Says how far back a stretch must go.
pub(super) struct Margins<'a> {
    reach: &'a Reach,
    span: Span,
    lasting: Ranks,
}

impl<'a> Margins<'a> {
    pub fn new(reach: &'a Reach, span: Span) -> Self {
        Margins { reach, span, lasting: Ranks::default() }
    }

    /// [`Self::start`] must be given the same `rows`.
    pub async fn measure(&mut self, rows: KeyRows<'_>, meter: &mut Meter) -> &Self {
        let first_time = self.span.lower.unwrap_or(self.span.floor);
        self.lasting.reset(self.reach.ranking(), rows.all, &rows.loaded.peers, meter).await;
        for (index, row) in rows.all.iter().enumerate() {
            let gain = row.fewest_copies(&rows.loaded.portions, first_time..=self.span.upper);
            self.lasting.add(Change { row: index, gain });
            meter.spend(1).await;
        }
        self
    }

    /// Where to begin for the first change, unless that may be before `rows`.
    pub fn start(&self, rows: KeyRows) -> Option<Start> {
        let first_change = (0..rows.len()).find(|&row| rows.has_changed(row, self.span))?;
        let first_answered = self.reach.around(first_change, Neighbours::Affected, rows, &self.lasting).start;
        let first_read = self.reach.around(first_answered, Neighbours::Read, rows, &self.lasting).start;
        let was_there = |row: &&Row| {
            self.span.lower.is_some_and(|lower| row.fewest_copies(&rows.loaded.portions, lower..=lower) > 0)
        };
        let carrier = rows.all[first_read..].iter().find(was_there).filter(|_| self.reach.has_carry);
        (first_read > 0).then_some(Start { first_read, first_answered, carrier: carrier.map(|row| row.position()) })
    }
}
