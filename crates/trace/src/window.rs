//! Orders and consolidates a bounded number of unpacked rows. Sorts, merges, reads and probes all go through here.
//!
//! The rows stay where they are. The result is `order`: the rows that are left, in batch order, each with the sum of
//! the counts of all that equal it at its time. No count is zero, and none has wrapped: a sum that doesn't fit stays
//! spread over several rows.
//!
//! Hashes only propose which rows are equal. Their lanes decide, so a collision costs time and nothing else.

use crate::hash::{self, Row};
use crate::order::{self, SortWord};
use crate::rows::{Rows, tail_bytes};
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
    words: Vec<SortWord>,
    spare: Vec<SortWord>,
    places: Vec<u64>,
    hashes: Vec<u64>,
    /// Neighbours in `order` that differ at most in time and count.
    ties: Vec<[u32; 2]>,
}

impl Window {
    pub fn reset(&mut self, schema: &Schema) {
        self.rows.reset(schema.lanes().len());
        self.runs.clear();
    }

    pub fn capacity_bytes(&self) -> usize {
        self.rows.capacity_bytes() + 2 * self.words.capacity() * size_of::<SortWord>()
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
        order::sort(&mut self.words, &mut self.spare);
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
            order::merge(&mut self.words, &mut self.spare, &self.runs);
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

    fn survey(&mut self, schema: &Schema) {
        self.varying.clear();
        self.varying.extend((0..schema.diff_lane()).map(|lane| self.rows.varies(lane)).chain([true]));
    }

    fn pack_words(&mut self, schema: &Schema) {
        const STRETCH: usize = 1024;
        self.words.clear();
        for start in (0..self.rows.len()).step_by(STRETCH) {
            let range = start..self.rows.len().min(start + STRETCH);
            hash::places(schema, &self.rows, range.clone(), &mut self.places);
            hash::hashes(schema, schema.value_lanes(), &self.rows, range.clone(), &mut self.hashes);
            let hashed = self.places.iter().zip(&self.hashes).zip(range);
            self.words.extend(hashed.map(|((&place, &hash), row)| SortWord::new(place, hash, row)));
        }
        self.spare.resize(self.words.len(), SortWord::default());
    }

    /// Takes `words`, which are sorted, to `order` and `ties`.
    fn find_ties(&mut self, schema: &Schema) {
        let keys_collide = self.keys_collide(schema);
        neighbours(&self.words, &mut self.ties, SortWord::ties_with);
        let times = self.rows.lane(schema.time_lane());
        let times_fall = self.varying[schema.time_lane()]
            && self.ties.iter().fold(false, |fall, &[a, b]| fall | (times[a as usize] > times[b as usize]));
        if keys_collide || times_fall || self.any_tie_differs(schema, schema.value_lanes()) {
            self.settle_by_lanes(schema, keys_collide);
        }
        self.order.clear();
        self.order.extend(self.words.iter().map(|word| word.row()));
    }

    fn keys_collide(&mut self, schema: &Schema) -> bool {
        let mut varying = schema.key_lanes().filter(|&lane| self.varying[lane]).map(|lane| schema.lanes()[lane]);
        if matches!((varying.next(), varying.next()), (None | Some(Lane::Word), None)) {
            return false;
        }
        neighbours(&self.words, &mut self.ties, |a, b| a.place() == b.place());
        self.any_tie_differs(schema, schema.key_lanes())
    }

    fn any_tie_differs(&self, schema: &Schema, lanes: Range<usize>) -> bool {
        lanes.filter(|&lane| self.varying[lane]).any(|lane| {
            let words = self.rows.lane(lane);
            let mut pairs = self.ties.iter().map(|&[a, b]| (words[a as usize], words[b as usize]));
            match schema.lanes()[lane] {
                Lane::Tail => pairs.any(|(a, b)| a != b && self.rows.tail(a) != self.rows.tail(b)),
                Lane::Null | Lane::Word => pairs.fold(0, |differing, (a, b)| differing | (a ^ b)) != 0,
            }
        })
    }

    /// Orders by their lanes the rows that hashes left tied, and keeps only true ties.
    #[cold]
    fn settle_by_lanes(&mut self, schema: &Schema, keys_collide: bool) {
        let compare =
            |a: u32, b: u32, lanes| self.rows.row(a as usize).compare_lanes(&self.rows.row(b as usize), schema, lanes);
        for tied in self.words.chunk_by_mut(|a, b| if keys_collide { a.place() == b.place() } else { a.ties_with(*b) })
        {
            tied.sort_by(|a, b| {
                compare(a.row(), b.row(), schema.key_lanes())
                    .then(a.value_hash().cmp(&b.value_hash()))
                    .then_with(|| compare(a.row(), b.row(), schema.value_lanes().start..schema.diff_lane()))
            });
        }
        neighbours(&self.words, &mut self.ties, SortWord::ties_with);
        self.ties.retain(|&[a, b]| compare(a, b, 0..schema.time_lane()).is_eq());
    }

    fn find_ties_in_one_run(&mut self, schema: &Schema) {
        let changes = &mut self.hashes;
        changes.clear();
        changes.resize(self.rows.len().saturating_sub(1), 0);
        for lane in (0..schema.time_lane()).filter(|&lane| self.varying[lane]) {
            self.rows.mark_changes(schema, lane..lane + 1, changes);
        }
        self.ties.clear();
        self.ties.extend((0..).zip(changes.iter()).filter(|(_, change)| **change == 0).map(|(row, _)| [row, row + 1]));
        self.order.clear();
        self.order.extend(0..self.rows.len() as u32);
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
        let (order, mut kept) = (&mut self.order[..], 0);
        for at in 0..order.len() {
            let row = order[at];
            order[kept] = row;
            kept += usize::from(diffs[row as usize] != 0);
        }
        self.order.truncate(kept);
    }
}

/// Sets `pairs` to the rows of the neighbouring words that are `alike`.
#[inline(always)]
fn neighbours(words: &[SortWord], pairs: &mut Vec<[u32; 2]>, alike: impl Fn(SortWord, SortWord) -> bool) {
    pairs.resize(words.len(), [0; 2]);
    let (out, mut found) = (&mut pairs[..], 0);
    for pair in words.windows(2) {
        out[found] = [pair[0].row(), pair[1].row()];
        found += usize::from(alike(pair[0], pair[1]));
    }
    pairs.truncate(found);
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
    fn drop_other_times(times: &[u64], diffs: &mut [u64], read: &Read) {
        let (after, through) = (read.after.map(|after| after.0), read.through.0);
        if after.is_some() || through < u64::MAX {
            for (&time, diff) in times.iter().zip(diffs) {
                *diff = if after < Some(time) && time <= through { *diff } else { 0 };
            }
        }
    }

    fn advance_times(times: &mut [u64], floor: u64) {
        times.iter_mut().for_each(|time| *time = floor.max(*time));
    }
}
