//! Orders and consolidates a bounded number of unpacked rows. Sorts, merges, reads and probes all go through here.
//!
//! The rows stay where they are. The result is `order`: the rows that are left, in batch order, each with the sum of
//! the counts of all that equal it at its time. No count is zero, and none has wrapped: a sum that doesn't fit stays
//! spread over several rows.
//!
//! Hashes only propose which rows are equal. Their lanes decide, so a collision costs time and nothing else.

use repr::Time;

use crate::hash::{self, Row};
use crate::order::{Fields, Order};
use crate::positions::{MASK_BITS, list_set_bits, mark_zeros};
use crate::rows::{Rows, count_nonzero, gather};
use crate::schema::Lane;
use crate::tails::tail_bytes;
use crate::{Error, Read, Result, Schema, Updates, convert, value_hashes, value_order};
use std::ops::Range;

#[derive(Default)]
pub(crate) struct SortBuffer {
    pub rows: Rows,
    /// The lengths of the sorted runs that `rows` consists of.
    pub runs: Vec<usize>,
    pub order: Vec<u32>,
    /// For each lane, whether its words differ.
    pub varying: Vec<bool>,
    overflowed: bool,
    words: Order,
    /// Each row's key hash, once `is_placed`.
    pub key_hashes: Vec<u64>,
    is_placed: bool,
    /// The hash of each row's value, or its abbreviation if the schema is ordered.
    hashes: Vec<u64>,
    /// For each pair of neighbours in `order` or in `ties`, 0 if they are alike in the way that is being looked at.
    changes: Vec<u64>,
    /// Neighbours in `order` that differ at most in time and count.
    ties: Vec<[u32; 2]>,
    /// Buffers for listing them.
    masks: Vec<u64>,
    positions: Vec<u32>,
}

impl SortBuffer {
    pub fn reset(&mut self, schema: &Schema) {
        self.rows.reset(schema.lanes().len());
        self.runs.clear();
        self.is_placed = false;
    }

    pub fn capacity_bytes(&self) -> usize {
        self.rows.capacity_bytes() + 7 * self.key_hashes.capacity() * size_of::<u64>()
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
        self.settle_times(schema, read);
        self.survey(schema);
        if self.runs.len() > 1 {
            self.pack_words(schema);
            self.words.merge(&self.runs);
            self.find_ties(schema);
        } else {
            self.find_ties_in_one_run(schema);
        }
        self.add_up(schema);
        self.overflowed &= !read.splits_counts;
    }

    /// The same, as if all rows had zeros in the `skipped` lanes, which need not have been written.
    pub fn sort_without(&mut self, schema: &Schema, read: &Read, skipped: &[bool]) {
        (0..skipped.len()).filter(|&lane| skipped[lane]).for_each(|lane| self.rows.fill(lane, 0, 0));
        self.settle_times(schema, read);
        self.runs.clear();
        self.sort(schema);
        // Such a sum may be of rows that differ, each of whose counts fits.
        self.overflowed = false;
    }

    /// Cancels the updates at times that `read` does not ask for, and moves the times of the others as it says.
    fn settle_times(&mut self, schema: &Schema, read: &Read) {
        let (times, diffs) = self.rows.two_lanes(schema.time_lane(), schema.diff_lane());
        drop_other_times(times, diffs, read);
        if read.floor >= read.through {
            self.rows.fill(schema.time_lane(), 0, read.floor.0);
        } else {
            if !read.staged.is_empty() {
                let times = self.rows.lane_mut(schema.time_lane());
                times.iter_mut().for_each(|time| *time = read.staged.effective_time(Time(*time)).0);
            }
            self.advance_times(schema, read.floor);
        }
    }

    /// Moves earlier times up to `floor`.
    pub fn advance_times(&mut self, schema: &Schema, floor: Time) {
        match self.rows.constant(schema.time_lane()) {
            Some(time) => self.rows.fill(schema.time_lane(), 0, time.max(floor.0)),
            None if floor == Time::MIN => {}
            None => advance_times(self.rows.lane_mut(schema.time_lane()), floor.0),
        }
    }

    /// The consolidated rows, with `columns` or all of them.
    pub fn export(&self, schema: &Schema, columns: Option<&[usize]>) -> Result<Updates> {
        if self.overflowed {
            return Err(Error::Overflow);
        }
        let is_as_stored = self.runs.len() == 1 && self.order.len() == self.rows.len();
        convert::export(schema, &self.rows, (!is_as_stored).then_some(&self.order), columns)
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
    fn survey(&mut self, schema: &Schema) {
        self.varying.clear();
        self.varying.extend((0..schema.diff_lane()).map(|lane| self.rows.varies(lane)).chain([true]));
    }

    /// Works out `key_hashes`, unless that has been done.
    pub fn place_rows(&mut self, schema: &Schema) {
        if !std::mem::replace(&mut self.is_placed, true) {
            hash::key_hashes(schema, &self.rows, &mut self.key_hashes);
        }
    }

    fn pack_words(&mut self, schema: &Schema) {
        self.place_rows(schema);
        match schema.order() {
            Some(_) => value_order::abbreviate(schema, &self.rows, &self.varying, &mut self.hashes),
            None => value_hashes::where_needed(schema, &self.rows, &self.key_hashes, &self.runs, &mut self.hashes),
        }
        self.words.pack(&self.key_hashes, Some(&self.hashes));
    }

    /// Takes the sorted words to `order` and `ties`.
    fn find_ties(&mut self, schema: &Schema) {
        self.take_order();
        if self.keys_mingle(schema) {
            let fields = self.words.fields;
            let mut words = std::mem::take(&mut self.words.words);
            words
                .chunk_by_mut(|&a, &b| fields.share_key_hash(a, b))
                .for_each(|alike| self.sort_by_lanes(schema, alike));
            self.words.words = words;
            return self.keep_true_ties(schema);
        }
        self.list_hash_ties();
        self.mark_false_ties(schema, schema.value_lanes());
        if self.varying[schema.time_lane()] {
            let times = self.rows.lane(schema.time_lane());
            for (doubt, &[a, b]) in self.changes.iter_mut().zip(&self.ties) {
                *doubt |= u64::from(times[a as usize] > times[b as usize]);
            }
        }
        if count_nonzero(&self.changes) > 0 {
            self.sort_doubtful_ties(schema);
            self.keep_true_ties(schema);
        }
    }

    fn take_order(&mut self) {
        self.order.resize(self.rows.len(), 0);
        take_rows(self.words.fields, &self.words.words, &mut self.order);
    }

    fn list_hash_ties(&mut self) {
        mark_tied(self.words.fields, &self.words.words, &mut self.masks);
        self.list_marked_ties();
    }

    /// Sets `ties` to the neighbours in `order` whose bit in `masks` is set.
    fn list_marked_ties(&mut self) {
        list_set_bits(&self.masks, &mut self.positions);
        let order = &self.order[..];
        self.ties.clear();
        self.ties.extend(self.positions.iter().map(|&at| [order[at as usize], order[at as usize + 1]]));
    }

    /// Whether the words show the same key hash for neighbours whose keys differ.
    fn keys_mingle(&mut self, schema: &Schema) -> bool {
        schema.key_lanes().filter(|&lane| self.varying[lane]).any(|lane| {
            let (keys, Order { words, fields, .. }) = (self.rows.lane(lane), &self.words);
            if schema.lanes()[lane] == Lane::Tail {
                let tail = |word: u64| keys[fields.row(word) as usize];
                return words
                    .array_windows()
                    .any(|&[a, b]| fields.share_key_hash(a, b) && self.rows.tails_differ(tail(a), tail(b)));
            }
            self.changes.resize(keys.len(), 0);
            gather(&self.order, &mut self.changes, |row| keys[row]);
            differ_within_a_key_hash(*fields, words, &self.changes)
        })
    }

    /// Sets `changes` to something other than 0 for each of `ties` whose rows differ in `lanes`.
    fn mark_false_ties(&mut self, schema: &Schema, lanes: Range<usize>) {
        self.changes.clear();
        self.changes.resize(self.ties.len(), 0);
        for lane in lanes.filter(|&lane| self.varying[lane]) {
            let words = self.rows.lane(lane);
            let pairs = self.ties.iter().map(|&[a, b]| (words[a as usize], words[b as usize])).zip(&mut self.changes);
            match schema.lanes()[lane] {
                Lane::Tail => pairs.for_each(|((a, b), change)| *change |= u64::from(self.rows.tails_differ(a, b))),
                Lane::Null | Lane::Word => pairs.for_each(|((a, b), change)| *change |= a ^ b),
            }
        }
    }

    /// Orders each stretch of tied rows in which `changes` marks a tie.
    fn sort_doubtful_ties(&mut self, schema: &Schema) {
        let (fields, mut words) = (self.words.fields, std::mem::take(&mut self.words.words));
        let mut positions = vec![0; self.order.len()];
        self.order.iter().zip(0u32..).for_each(|(&row, position)| positions[row as usize] = position);
        let mut end = 0;
        for (tie, _) in self.ties.iter().zip(&self.changes).filter(|(_, change)| **change != 0) {
            let at = positions[tie[0] as usize] as usize;
            if at >= end {
                let is_tied = |word: &&u64| fields.tie(**word, words[at]);
                let start = at - words[..at].iter().rev().take_while(is_tied).count();
                end = at + words[at..].iter().take_while(is_tied).count();
                self.sort_by_lanes(schema, &mut words[start..end]);
            }
        }
        self.words.words = words;
    }

    fn sort_by_lanes(&self, schema: &Schema, words: &mut [u64]) {
        words.sort_by(|&a, &b| {
            let [a, b] = [a, b].map(|word| self.words.fields.row(word) as usize);
            let compare = |lanes| self.rows.row(a).compare_lanes(&self.rows.row(b), schema, lanes);
            (self.key_hashes[a].cmp(&self.key_hashes[b]))
                .then_with(|| compare(schema.key_lanes()))
                .then((self.hashes[a] >> 32).cmp(&(self.hashes[b] >> 32)))
                .then_with(|| value_order::compare(schema, schema.value_order(), &self.rows.row(a), &self.rows.row(b)))
                .then_with(|| compare(schema.value_lanes().start..schema.diff_lane()))
        });
    }

    /// Takes the words, which are now in the exact order, to `order` and `ties`.
    fn keep_true_ties(&mut self, schema: &Schema) {
        self.take_order();
        self.list_hash_ties();
        self.mark_false_ties(schema, 0..schema.time_lane());
        let mut changes = self.changes.iter();
        self.ties.retain(|_| changes.next() == Some(&0));
    }

    fn find_ties_in_one_run(&mut self, schema: &Schema) {
        self.changes.clear();
        self.changes.resize(self.rows.len().saturating_sub(1), 0);
        for lane in (0..schema.time_lane()).filter(|&lane| self.varying[lane]) {
            self.rows.mark_changes(schema, lane..lane + 1, &mut self.changes);
        }
        self.order.clear();
        self.order.extend(0..self.rows.len() as u32);
        mark_zeros(&self.changes, true, &mut self.masks);
        self.list_marked_ties();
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
        self.changes.resize(self.order.len(), 0);
        gather(&self.order, &mut self.changes, |row| diffs[row] as u64);
        mark_zeros(&self.changes, false, &mut self.masks);
        list_set_bits(&self.masks, &mut self.positions);
        self.positions.iter_mut().for_each(|at| *at = self.order[*at as usize]);
        std::mem::swap(&mut self.order, &mut self.positions);
    }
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

    /// Sets `masks` to a bit for each of `words` that ties with the next.
    fn mark_tied(fields: Fields, words: &[u64], masks: &mut Vec<u64>) {
        masks.clear();
        for (words, nexts) in words.chunks(MASK_BITS).zip(words.get(1..).unwrap_or_default().chunks(MASK_BITS)) {
            let mut tied = 0u64;
            for (bit, (&word, &next)) in words.iter().zip(nexts).enumerate() {
                tied |= u64::from(fields.tie(word, next)) << bit;
            }
            masks.push(tied);
        }
    }

    /// Whether neighbours whose `words` show the same key hash have different `keys`.
    fn differ_within_a_key_hash(fields: Fields, words: &[u64], keys: &[u64]) -> bool {
        let (mut differing, keys) = (0, &keys[..words.len()]);
        for at in 1..words.len() {
            differing |= (keys[at - 1] ^ keys[at]) & u64::from(fields.share_key_hash(words[at - 1], words[at])).wrapping_neg();
        }
        differing != 0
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
