//! Orders and consolidates a bounded number of unpacked rows. Sorts, merges, reads and probes all go through here.
//!
//! The rows stay where they are. The result is `order`: the rows that are left, in batch order, each with the sum of
//! the counts of all that equal it at its time. No count is zero, and none has wrapped: a sum that doesn't fit stays
//! spread over several rows.
//!
//! Hashes only propose which rows are equal. Their lanes decide, so a collision costs time and nothing else.

use crate::hash::{self};
use crate::order::{Fields, Order};
use crate::rows::{Rows, count_nonzero, tail_bytes};
use crate::schema::Lane;
use crate::{Error, Read, Result, Schema, Updates, convert};
use std::ops::Range;

#[derive(Default)]
pub(crate) struct Window {
    pub rows: Rows,
    /// The lengths of the sorted runs that `rows` consists of.
    runs: Vec<usize>,
    pub order: Vec<u32>,
    /// For each lane, whether its words differ.
    pub varying: Vec<bool>,
    overflowed: bool,
    words: Order,
    places: Vec<u64>,
    /// For each pair of neighbours in `order`, 0 if they are alike in the way that is being looked at.
    changes: Vec<u64>,
    /// Neighbours in `order` that differ at most in time and count.
    ties: Vec<[u32; 2]>,
}

impl Window {
    pub fn reset(&mut self, schema: &Schema) {
        self.rows.reset(schema.lanes().len());
        self.runs.clear();
    }

    pub fn capacity_bytes(&self) -> usize {
        self.rows.capacity_bytes() + 7 * self.places.capacity() * size_of::<u64>()
    }

    /// Notes that the rows added since the last call are in order.
    pub fn end_run(&mut self) {
        let added = self.rows.len() - self.runs.iter().sum::<usize>();
        self.runs.extend((added > 0).then_some(added));
    }

    /// Consolidates rows that are in no order.
    pub fn sort(&mut self, schema: &Schema) {
        self.survey(schema);
        self.pack_words(schema);
        self.words.sort();
        self.find_ties(schema);
        self.add_up(schema);
    }

    /// Consolidates sorted runs, keeping the times that `read` asks for.
    pub fn merge(&mut self, schema: &Schema, read: &Read) {
        let (times, diffs) = self.rows.two_lanes(schema.time_lane(), schema.diff_lane());
        drop_other_times(times, diffs, read);
        advance_times(self.rows.lane_mut(schema.time_lane()), read.floor.0);
        self.survey(schema);
        if self.runs.len() > 1 {
            self.pack_words(schema);
            self.words.merge(&self.runs);
            self.find_ties(schema);
        } else {
            self.find_ties_in_one_run(schema);
        }
        self.add_up(schema);
    }

    /// The consolidated rows, with `columns` or all of them.
    pub fn export(&self, schema: &Schema, columns: Option<&[usize]>) -> Result<Updates> {
        if self.overflowed {
            return Err(Error::Overflow);
        }
        convert::export(schema, &self.rows, &self.order, columns)
    }

    /// A bound on the size of any one row, which is at least 1.
    pub fn longest_row_bytes(&self, schema: &Schema) -> usize {
        let longest = |lane: usize| match schema.lanes()[lane] {
            Lane::Tail if self.rows.has_tails() => self.rows.lane(lane).iter().map(|&word| tail_bytes(word)).max(),
            _ => Some(8),
        };
        (0..schema.lanes().len()).filter_map(longest).sum()
    }

    /// Works out `varying`.
    pub fn survey(&mut self, schema: &Schema) {
        self.varying.clear();
        self.varying.extend((0..schema.diff_lane()).map(|lane| self.rows.varies(lane)).chain([true]));
    }

    fn pack_words(&mut self, schema: &Schema) {
        hash::places(schema, &self.rows, &mut self.places);
        self.words.pack(&self.places, None);
    }

    /// Refines the order by place one lane at a time, within the stretches that are still tied.
    fn find_ties(&mut self, schema: &Schema) {
        self.order.resize(self.rows.len(), 0);
        take_rows(self.words.fields, &self.words.words, &mut self.order);
        let (mut tied, mut start) = (Vec::new(), 0);
        for same in self.words.words.chunk_by(|&a, &b| self.words.fields.tie(a, b)) {
            tied.extend((same.len() > 1).then_some(start..start + same.len()));
            start += same.len();
        }
        tied = refine(&mut self.order, &tied, |row| self.places[row]);
        for lane in (0..schema.time_lane()).filter(|&lane| self.varying[lane]) {
            let words = self.rows.lane(lane);
            tied = match schema.lanes()[lane] {
                Lane::Tail => refine(&mut self.order, &tied, |row| self.rows.tail(words[row])),
                _ => refine(&mut self.order, &tied, |row| words[row]),
            };
        }
        if self.varying[schema.time_lane()] {
            let times = self.rows.lane(schema.time_lane());
            refine(&mut self.order, &tied, |row| times[row]);
        }
        self.ties.clear();
        tied.into_iter().for_each(|same| self.ties.extend(self.order[same].array_windows()));
    }

    fn find_ties_in_one_run(&mut self, schema: &Schema) {
        self.changes.clear();
        self.changes.resize(self.rows.len().saturating_sub(1), 0);
        for lane in (0..schema.time_lane()).filter(|&lane| self.varying[lane]) {
            self.rows.mark_changes(schema, lane..lane + 1, &mut self.changes);
        }
        self.order.clear();
        self.order.extend(0..self.rows.len() as u32);
        list_unchanged(&self.changes, &self.order, &mut self.ties);
    }

    /// Passes each count on to the next row if that is equal and at the same time, and drops the zeros.
    fn add_up(&mut self, schema: &Schema) {
        let (times, diffs) = self.rows.two_lanes(schema.time_lane(), schema.diff_lane());
        let diffs: &mut [i64] = bytemuck::cast_slice_mut(diffs);
        let mut held_back = false;
        for [a, b] in self.ties.iter().map(|tie| tie.map(|row| row as usize)) {
            let passed = diffs[a] & -i64::from(times[a] == times[b]);
            match diffs[b].checked_add(passed) {
                Some(sum) => (diffs[a], diffs[b]) = (diffs[a] - passed, sum),
                None => held_back = true,
            }
        }
        self.overflowed = held_back && add_up_exactly(&self.ties, times, diffs);
        if count_nonzero(bytemuck::cast_slice(diffs)) == diffs.len() {
            return;
        }
        let (order, mut kept) = (&mut self.order[..], 0);
        for at in 0..order.len() {
            let row = order[at];
            order[kept] = row;
            kept += usize::from(diffs[row as usize] != 0);
        }
        self.order.truncate(kept);
    }
}

/// Sorts each of the `tied` stretches of `order` by `key`, and returns those that are still tied.
fn refine<K: Ord + Copy>(order: &mut [u32], tied: &[Range<usize>], key: impl Fn(usize) -> K) -> Vec<Range<usize>> {
    let (mut still_tied, mut keyed) = (Vec::with_capacity(tied.len()), Vec::new());
    for stretch in tied {
        if let [a, b] = &mut order[stretch.clone()] {
            match key(*a as usize).cmp(&key(*b as usize)) {
                std::cmp::Ordering::Less => {}
                std::cmp::Ordering::Equal => still_tied.push(stretch.clone()),
                std::cmp::Ordering::Greater => std::mem::swap(a, b),
            }
            continue;
        }
        keyed.clear();
        keyed.extend(order[stretch.clone()].iter().map(|&row| (key(row as usize), row)));
        keyed.sort_by_key(|pair| pair.0);
        order[stretch.clone()].iter_mut().zip(&keyed).for_each(|(row, pair)| *row = pair.1);
        let mut start = stretch.start;
        for same in keyed.chunk_by(|a, b| a.0 == b.0) {
            still_tied.extend((same.len() > 1).then_some(start..start + same.len()));
            start += same.len();
        }
    }
    still_tied
}

/// Spreads each sum of tied rows over as few of them as it fits in. Returns whether any needs more than one.
#[cold]
fn add_up_exactly(ties: &[[u32; 2]], times: &[u64], diffs: &mut [i64]) -> bool {
    let ties = Vec::from_iter(ties.iter().filter(|[a, b]| times[*a as usize] == times[*b as usize]));
    let mut overflowed = false;
    for chain in ties.chunk_by(|tie, next| tie[1] == next[0]) {
        let rows = || chain.iter().map(|tie| tie[1]).chain([chain[0][0]]).map(|row| row as usize);
        let mut sum: i128 = rows().map(|row| i128::from(diffs[row])).sum();
        overflowed |= i64::try_from(sum).is_err();
        for row in rows() {
            diffs[row] = sum.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
            sum -= i128::from(diffs[row]);
        }
    }
    overflowed
}

vectorised! {
    fn take_rows(fields: Fields, words: &[u64], rows: &mut [u32]) {
        for (row, &word) in rows.iter_mut().zip(words) {
            *row = fields.row(word);
        }
    }

    /// Sets `pairs` to the neighbours in `order` whose entry in `changes` is 0.
    fn list_unchanged(changes: &[u64], order: &[u32], pairs: &mut Vec<[u32; 2]>) {
        pairs.clear();
        for (start, changes) in (0..).step_by(64).zip(changes.chunks(64)) {
            let mut unchanged = 0u64;
            for (bit, &change) in changes.iter().enumerate() {
                unchanged |= u64::from(change == 0) << bit;
            }
            while unchanged != 0 {
                let at = start + unchanged.trailing_zeros() as usize;
                pairs.push([order[at], order[at + 1]]);
                unchanged &= unchanged - 1;
            }
        }
    }

    fn drop_other_times(times: &[u64], diffs: &mut [u64], read: &Read) {
        let (is_bounded, after, through) = (read.after.is_some(), read.after.unwrap_or_default().0, read.through.0);
        if is_bounded || through < u64::MAX {
            for (&time, diff) in times.iter().zip(diffs) {
                *diff &= u64::from((!is_bounded | (after < time)) & (time <= through)).wrapping_neg();
            }
        }
    }

    fn advance_times(times: &mut [u64], floor: u64) {
        for time in times {
            *time = floor.max(*time);
        }
    }
}
