//! The least and greatest values of each key.
//!
//! While the history is replayed, each extreme has a heap of the rows that have come. A row that has gone is removed
//! only when it reaches the top, so each update is pushed and popped at most once.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::history::{Chosen, Histories, ROWS_AT_ONCE, Replay};
use super::outputs::Outputs;
use super::portions::{Portions, Position, SortKey};
use crate::fault::Result;
use crate::plan::{Extreme, Order};
use crate::span::Span;

pub(super) async fn reduce(extremes: &[Extreme], histories: Histories, span: Span, out: &mut Outputs) -> Result<()> {
    let Histories { portions, mut rows, keys } = histories;
    let orders = Vec::from_iter(extremes.iter().map(|&extreme| order_of(extreme)));
    let mut sort_keys = Vec::new();
    for order in &orders {
        sort_keys.push(portions.sort_keys(&[*order], &mut out.meter).await?);
    }
    let mut candidates = vec![Candidates::default(); extremes.len()];
    let mut replay = Replay::default();
    let mut winners = Winners { chosen: Chosen::default(), values: vec![Vec::new(); extremes.len()] };
    let mut shown = Vec::new();
    let mut best = Vec::new();
    for key in keys {
        let rows = &mut rows[key];
        replay.reset(rows.len(), &mut out.meter).await;
        candidates.iter_mut().for_each(Candidates::clear);
        let mut copies = 0_i128;
        while let Some(time) = replay.advance(rows, &portions, &mut out.meter).await? {
            let was_present = copies > 0;
            for changes in replay.changes.chunks(ROWS_AT_ONCE) {
                copies += changes.iter().map(|change| i128::from(change.gain)).sum::<i128>();
                for (candidates, sort_keys) in candidates.iter_mut().zip(&sort_keys) {
                    for change in changes.iter().filter(|change| replay.count(change.row) == change.gain) {
                        candidates.push((sort_keys.get(rows[change.row].position()), change.row));
                    }
                }
                out.meter.spend(changes.len() * extremes.len()).await;
            }
            best.clear();
            for candidates in &mut candidates {
                while candidates.first.is_some_and(|(_, row)| replay.count(row) == 0) {
                    let moved = candidates.drop_first();
                    out.meter.spend(moved).await;
                }
                best.extend(candidates.first.map(|(value, row)| (value, rows[row].position())));
            }
            let is_present = copies > 0;
            let is_same = was_present == is_present && best.iter().zip(&shown).all(is_same_value);
            if Some(time) > span.lower && !is_same {
                if was_present {
                    winners.push(rows[0].position(), &shown, time, -1);
                }
                if is_present {
                    winners.push(rows[0].position(), &best, time, 1);
                }
                if winners.chosen.len() * extremes.len().max(1) >= portions.rows_at_once() {
                    winners.give(&orders, &portions, span, out).await?;
                }
            }
            std::mem::swap(&mut shown, &mut best);
        }
    }
    winners.give(&orders, &portions, span, out).await
}

/// A row's value and its number.
type Candidate<'a> = (SortKey<'a>, usize);

/// The rows that have come, for one extreme. The first seldom goes, so a few of the others wait unordered until it does.
#[derive(Clone, Default)]
struct Candidates<'a> {
    first: Option<Candidate<'a>>,
    unordered: Vec<Reverse<Candidate<'a>>>,
    heap: BinaryHeap<Reverse<Candidate<'a>>>,
}

impl<'a> Candidates<'a> {
    fn clear(&mut self) {
        self.first = None;
        self.unordered.clear();
        self.heap.clear();
    }

    #[inline]
    fn push(&mut self, mut candidate: Candidate<'a>) {
        let Some(first) = &mut self.first else { return self.first = Some(candidate) };
        if candidate < *first {
            std::mem::swap(first, &mut candidate);
        }
        self.unordered.push(Reverse(candidate));
        if self.unordered.len() >= ROWS_AT_ONCE {
            self.heap.extend(self.unordered.drain(..));
        }
    }

    /// Gives how many candidates that moved.
    fn drop_first(&mut self) -> usize {
        let moved = 1 + self.unordered.len();
        self.heap.extend(self.unordered.drain(..));
        self.first = self.heap.pop().map(|Reverse(first)| first);
        moved
    }
}

/// The order whose first value is `extreme`, unless all are NULL.
fn order_of(extreme: Extreme) -> Order {
    match extreme {
        Extreme::Min(column) => Order { column, descending: false, nulls_first: false },
        Extreme::Max(column) => Order { column, descending: true, nulls_first: false },
    }
}

/// One extreme's value as its sort key, and an update that has it.
type Best<'a> = (SortKey<'a>, Position);

fn is_same_value(((first, _), (second, _)): (&Best, &Best)) -> bool {
    first == second
}

/// Output updates, each of whose values comes from a row of its own.
struct Winners {
    chosen: Chosen,
    values: Vec<Vec<Position>>,
}

impl Winners {
    fn push(&mut self, key: Position, best: &[Best], time: repr::Time, diff: i64) {
        self.chosen.push(key, time, diff);
        self.values.iter_mut().zip(best).for_each(|(values, &(_, position))| values.push(position));
    }

    async fn give(&mut self, orders: &[Order], portions: &Portions, span: Span, out: &mut Outputs) -> Result<()> {
        let mut columns = Vec::new();
        for (order, positions) in orders.iter().zip(&mut self.values) {
            let column = portions.key_columns + order.column;
            columns.extend(portions.gather(column..column + 1, &std::mem::take(positions))?);
        }
        out.push_rows(self.chosen.take(portions, columns, span)?).await
    }
}
