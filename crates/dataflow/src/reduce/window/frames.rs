//! A stretch's rows at one time, kept so that finding any frame and aggregating it take logarithmic time.
//!
//! A row stands for as many *copies* as its count says. Frames are ranges of copies, which are numbered from the stretch's start.

use std::ops::Range;

use trace::Ranking;

use super::loaded::KeyRows;
use super::partial::Partial;
use crate::fault::Result;
use crate::reduce::history::{Change, ROWS_AT_ONCE};
use crate::reduce::task::Meter;
use crate::reduce::top::Ranks;
use crate::window::{Bound, Call, Function, Window};

pub(super) struct Frames<'a> {
    calls: &'a [Call],
    rows: KeyRows<'a>,
    pub ranks: Ranks,
    pub counts: Vec<i64>,
    /// For each call that [`has_tree`], a segment tree. Node `i` aggregates nodes `2i` and `2i + 1`, and the second half are the rows.
    trees: Vec<Vec<Partial<'a>>>,
    /// For each call, the aggregate of what its frames hold before the stretch.
    carry: Vec<Partial<'a>>,
}

pub(super) fn has_tree(function: &Function) -> bool {
    matches!(function, Function::Count(_) | Function::Sum(..) | Function::Min(_) | Function::Max(_))
}

impl<'a> Frames<'a> {
    pub fn new(window: &'a Window, rows: KeyRows<'a>) -> Self {
        let calls = &window.calls[..];
        let trees = vec![Vec::new(); calls.len()];
        Frames {
            calls,
            rows,
            ranks: Ranks::default(),
            counts: Vec::new(),
            trees,
            carry: vec![Partial::default(); calls.len()],
        }
    }

    /// Starts on `rows`, with no copies of any.
    pub async fn reset(&mut self, rows: KeyRows<'a>, ranking: Ranking, meter: &mut Meter) {
        self.rows = rows;
        self.ranks.reset(ranking, rows.all, &rows.loaded.peers, meter).await;
        meter.reset(&mut self.counts, rows.len()).await;
        for (tree, call) in self.trees.iter_mut().zip(self.calls) {
            meter.reset(tree, if has_tree(&call.function) { 2 * rows.len().next_power_of_two() } else { 0 }).await;
        }
    }

    pub fn set_carry(&mut self, mut carry: &'a [u8]) -> Result<()> {
        for (own, _) in self.carry.iter_mut().zip(self.calls).filter(|(_, call)| call.start == Bound::Unbounded) {
            *own = Partial::decode(&mut carry)?;
        }
        Ok(())
    }

    /// `changes` are by rising row.
    pub async fn apply(&mut self, changes: &[Change], meter: &mut Meter) {
        for changes in changes.chunks(ROWS_AT_ONCE) {
            for &change in changes {
                self.ranks.add(change);
                self.counts[change.row] += change.gain;
            }
            for call in (0..self.calls.len()).filter(|&call| has_tree(&self.calls[call].function)) {
                self.update_tree(call, changes);
            }
            meter.spend(changes.len() * self.calls.len()).await;
        }
    }

    fn update_tree(&mut self, call: usize, changes: &[Change]) {
        let function = &self.calls[call].function;
        let tree = &mut self.trees[call];
        let mut nodes = Vec::from_iter(changes.iter().map(|change| tree.len() / 2 + change.row));
        for (&node, change) in nodes.iter().zip(changes) {
            tree[node] = self.rows.aggregate(call, function, change.row, self.counts[change.row]);
        }
        while nodes[0] > 1 {
            nodes.iter_mut().for_each(|node| *node /= 2);
            nodes.dedup();
            for &node in &nodes {
                let mut both = tree[2 * node].clone();
                both.add(&tree[2 * node + 1], function);
                tree[node] = both;
            }
        }
    }

    /// The first of `rows` that has copies.
    pub fn first_present(&self, rows: Range<usize>) -> Option<usize> {
        (!rows.is_empty()).then(|| self.ranks.copies.next_nonzero(rows.start)).filter(|&row| row < rows.end)
    }

    /// All of them.
    pub fn present(&self, rows: Range<usize>) -> impl Iterator<Item = usize> {
        std::iter::successors(self.first_present(rows.clone()), move |row| self.first_present(row + 1..rows.end))
    }

    /// Each call's result for one copy of `row`.
    pub fn results(&self, row: usize, copy: i64) -> impl Iterator<Item = Partial<'a>> {
        let current = self.ranks.copies.before(row) + u128::from(copy.unsigned_abs());
        let total = self.ranks.copies.before(self.rows.len());
        self.calls.iter().enumerate().map(move |(index, call)| {
            if let Function::Tile(tiles) = call.function {
                return Partial { count: tile(current, total, tiles.into()).cast_signed(), ..Partial::default() };
            }
            let start = self.edge(call.start, false, row, current).unwrap_or(0);
            self.aggregate(index, start..self.edge(call.end, true, row, current).map_or(total, |end| end.min(total)))
        })
    }

    /// The aggregates of all the partition's rows before `row`, for the calls whose frames start with it.
    pub fn carry(&self, row: usize) -> impl Iterator<Item = Partial<'a>> {
        let carried = (0..self.calls.len()).filter(|&call| self.calls[call].start == Bound::Unbounded);
        carried.map(move |call| self.aggregate(call, 0..self.ranks.copies.before(row)))
    }

    /// The first copy of the frame of the copy `current`, or for its end the one after the last.
    fn edge(&self, bound: Bound, is_end: bool, row: usize, current: u128) -> Option<u128> {
        let moved = |from: u128, distance: i64| (from + u128::from(is_end)).saturating_add_signed(distance.into());
        let edge_row = match bound {
            Bound::Unbounded => return None,
            Bound::Rows(distance) => return Some(moved(current, distance)),
            Bound::Groups(0) if is_end => self.ranks.tie(row).end,
            Bound::Groups(distance) => {
                let groups = self.ranks.sums();
                groups.find(moved(groups.before(self.ranks.tie(row).start), distance))
            }
            Bound::Value { column, .. } => {
                let value = self.rows.bound(column, &self.rows.all[row]);
                self.rows.all.partition_point(|other| {
                    let order = self.rows.peer_key(other).cmp(&value);
                    if is_end { order.is_le() } else { order.is_lt() }
                })
            }
        };
        Some(self.ranks.copies.before(edge_row))
    }

    /// A call's aggregate of its carry, and then of `frame`.
    fn aggregate(&self, call: usize, frame: Range<u128>) -> Partial<'a> {
        let mut partial = self.carry[call].clone();
        if frame.is_empty() {
            return partial;
        }
        let function = &self.calls[call].function;
        let copies = &self.ranks.copies;
        let len = (frame.end - frame.start).cast_signed();
        let value_at = |copy: u128| self.rows.aggregate(call, function, copies.find(copy), 1).value;
        match *function {
            Function::CountRows => partial.count += len,
            Function::CountGroups => {
                let groups_through = |copy| self.ranks.sums().before(self.ranks.tie(copies.find(copy)).end);
                partial.count += (groups_through(frame.end - 1) - groups_through(frame.start) + 1).cast_signed();
            }
            Function::Last(_) => partial.value = value_at(frame.end - 1),
            Function::Nth(_, number) => {
                let missing = i128::from(number) - partial.count;
                if (1..=len).contains(&missing) {
                    partial.value = value_at(frame.start + missing.cast_unsigned() - 1);
                }
                partial.count += missing.min(len);
            }
            _ => {
                let first = copies.find(frame.start);
                let last = copies.find(frame.end - 1);
                // The frame may have only some copies of the rows at its ends.
                for row in [first, last].into_iter().skip(usize::from(first == last)) {
                    let start = copies.before(row);
                    let end = start + u128::from(self.counts[row].unsigned_abs());
                    let inside = (end.min(frame.end) - start.max(frame.start)) as i64;
                    partial.add(&self.rows.aggregate(call, function, row, inside), function);
                }
                add_range(&mut partial, &self.trees[call], first + 1..last, function);
            }
        }
        partial
    }
}

fn add_range<'a>(partial: &mut Partial<'a>, tree: &[Partial<'a>], rows: Range<usize>, function: &Function) {
    let mut nodes = tree.len() / 2 + rows.start..tree.len() / 2 + rows.end;
    while !nodes.is_empty() {
        if nodes.start % 2 == 1 {
            partial.add(&tree[nodes.start], function);
        }
        if nodes.end % 2 == 1 {
            partial.add(&tree[nodes.end - 1], function);
        }
        nodes = nodes.start.div_ceil(2)..nodes.end / 2;
    }
}

/// Where the copies can't be shared out evenly, the first tiles have one more.
fn tile(current: u128, total: u128, tiles: u128) -> u128 {
    let size = total / tiles;
    let larger_tiles = total % tiles;
    1 + match current.checked_sub(larger_tiles * (size + 1)) {
        None => current / (size + 1),
        Some(beyond) => larger_tiles + beyond / size,
    }
}
