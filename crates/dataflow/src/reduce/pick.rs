//! Percentiles and modes: the values at some positions among a key's values, and the commonest.
//!
//! A changed key's distinct values are read once, in order. Each time in its history then costs only its changes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use arrow::array::BooleanArray;
use arrow::compute::nullif;
use trace::{ColumnOrder, Ranking};

use super::history::{Chosen, Histories, ROWS_AT_ONCE, Replay};
use super::outputs::Outputs;
use super::portions::{Portions, Position};
use super::top::Ranks;
use crate::fault::Result;
use crate::plan::Pick;
use crate::span::Span;

impl Pick {
    /// Its position among `count` values, of which there are some, if it goes by position.
    pub fn position(self, count: u128) -> Option<u128> {
        let last = count - 1;
        let position = match self {
            Pick::Covering(fraction) => (f64::from_bits(fraction) * count as f64).ceil() - 1.0,
            Pick::Before(fraction) => (f64::from_bits(fraction) * last as f64).floor(),
            Pick::After(fraction) => (f64::from_bits(fraction) * last as f64).ceil(),
            Pick::Commonest => return None,
        };
        Some((position as u128).min(last))
    }
}

pub(super) async fn reduce(picks: &[Pick], histories: Histories, span: Span, out: &mut Outputs) -> Result<()> {
    let Histories { portions, mut rows, keys } = histories;
    let is_null =
        |at: Position| portions.all[at.portion as usize].columns[portions.key_columns].is_null(at.update as usize);
    let mut replay = Replay::default();
    let mut ranks = Ranks::default();
    let other_columns = 1..portions.value_columns().len();
    let tied_by =
        Vec::from_iter(other_columns.map(|column| ColumnOrder { column, descending: false, nulls_first: false }));
    let ranking = if tied_by.is_empty() { Ranking::RowNumber } else { Ranking::Rank };
    let tie_keys = portions.tie_keys(&tied_by, &mut out.meter).await?;
    let equal_copies =
        |ranks: &Ranks, row| ranks.copies.before(ranks.tie(row).end) - ranks.copies.before(ranks.tie(row).start);
    let mut picked =
        Picked { portions: &portions, span, chosen: Chosen::default(), columns: vec![Vec::new(); picks.len()] };
    for key in keys {
        let rows = &mut rows[key];
        replay.reset(rows.len(), &mut out.meter).await;
        ranks.reset(ranking, rows, &tie_keys, &mut out.meter).await;
        // An entry whose count is no longer its row's is dropped when it comes to the top.
        let mut by_count = BinaryHeap::new();
        let mut has_nulls = false;
        let mut shown: Option<Vec<Option<usize>>> = None;
        while let Some(time) = replay.advance(rows, &portions, &mut out.meter).await? {
            for changes in replay.changes.chunks(ROWS_AT_ONCE) {
                for change in changes {
                    if is_null(rows[change.row].position()) {
                        has_nulls = replay.count(change.row) > 0;
                        continue;
                    }
                    ranks.add(*change);
                    if picks.contains(&Pick::Commonest) {
                        by_count.push((equal_copies(&ranks, change.row), Reverse(ranks.tie(change.row).start)));
                    }
                }
                out.meter.spend(changes.len()).await;
            }
            while by_count.peek().is_some_and(|&(count, Reverse(row))| count != equal_copies(&ranks, row)) {
                by_count.pop();
                out.meter.spend(1).await;
            }
            let count = ranks.copies.before(rows.len());
            let commonest = by_count.peek().map(|&(_, Reverse(row))| ranks.copies.next_nonzero(row));
            let row_of = |pick: &Pick| {
                (count > 0).then(|| pick.position(count).map(|at| ranks.copies.find(at)).or(commonest))?
            };
            let now = (count > 0 || has_nulls).then(|| Vec::from_iter(picks.iter().map(row_of)));
            if now != shown && Some(time) > span.lower {
                for (answer, diff) in [(&shown, -1), (&now, 1)] {
                    let Some(answer) = answer else { continue };
                    picked.chosen.push(rows[0].position(), time, diff);
                    for (column, row) in picked.columns.iter_mut().zip(answer) {
                        column.push(row.map(|row| rows[row].position()));
                    }
                }
                if picked.chosen.len() * picks.len() >= portions.rows_at_once() {
                    picked.give(out).await?;
                }
            }
            shown = now;
            out.meter.spend(picks.len()).await;
        }
    }
    picked.give(out).await
}

struct Picked<'a> {
    portions: &'a Portions,
    span: Span,
    chosen: Chosen,
    /// For each pick, where each output's value is, unless it is NULL.
    columns: Vec<Vec<Option<Position>>>,
}

impl Picked<'_> {
    async fn give(&mut self, out: &mut Outputs) -> Result<()> {
        let mut values = Vec::new();
        for column in self.columns.iter_mut().map(std::mem::take) {
            let positions =
                Vec::from_iter(column.iter().zip(&self.chosen.positions).map(|(at, any)| at.unwrap_or(*any)));
            let are_null = BooleanArray::from_iter(column.iter().map(|at| Some(at.is_none())));
            values.push(nullif(&self.portions.gather(self.portions.value_columns(), &positions)?[0], &are_null)?);
        }
        out.push_rows(self.chosen.take(self.portions, values, self.span)?).await
    }
}
