//! Rows unpacked into lanes of words: the working form between Arrow arrays and chunks.
//!
//! A tail lane's word locates bytes in [`Tails`]. Buffers only grow, so reuse costs nothing.
//! A lane remembers being filled with one word, so that constant lanes, which are common, are never touched again.

use crate::Schema;
use crate::hash::Row;
use crate::packing::GROUP;
use crate::schema::Lane;
use crate::tails::{Tails, add_tail_bytes};
use std::ops::Range;

#[derive(Default)]
pub(crate) struct Rows {
    /// The first `width` are in use, and are at least `len + GROUP` long.
    lanes: Vec<Vec<u64>>,
    /// For each lane, a word and how many copies of it the lane is known to start with.
    filled: Vec<(u64, usize)>,
    width: usize,
    len: usize,
    pub tails: Tails,
}

impl Rows {
    /// Leaves no rows, of `width` lanes.
    pub fn reset(&mut self, width: usize) {
        if self.lanes.len() < width {
            self.lanes.resize_with(width, Vec::new);
            self.filled.resize(width, (0, 0));
        }
        (self.width, self.len) = (width, 0);
        self.tails.clear();
    }

    /// Adds `rows` rows, whose words the caller must then write, and returns where they are.
    pub fn grow(&mut self, rows: usize) -> Range<usize> {
        self.len += rows;
        for lane in &mut self.lanes[..self.width] {
            if lane.len() < self.len + GROUP {
                lane.resize(self.len + GROUP, 0);
            }
        }
        self.len - rows..self.len
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn has_tails(&self) -> bool {
        self.tails.len() > 0
    }

    pub fn all_tail_bytes(&self) -> usize {
        self.tails.len()
    }

    /// Sets `sums` to the length of each row's tails together, or to nothing if there are no tails.
    pub fn measure_tails(&self, schema: &Schema, sums: &mut Vec<usize>) {
        sums.clear();
        if self.has_tails() {
            sums.resize(self.len, 0);
            for lane in (0..self.width).filter(|&lane| self.may_have_tails(schema, lane)) {
                add_tail_bytes(self.lane(lane), sums);
            }
        }
    }

    pub fn may_have_tails(&self, schema: &Schema, lane: usize) -> bool {
        schema.lanes()[lane] == Lane::Tail && self.has_tails() && self.constant(lane) != Some(0)
    }

    pub fn capacity_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.capacity() * 8).sum::<usize>() + self.tails.capacity_bytes()
    }

    #[inline]
    pub fn lane(&self, lane: usize) -> &[u64] {
        &self.lanes[lane][..self.len]
    }

    #[inline]
    pub fn lane_mut(&mut self, lane: usize) -> &mut [u64] {
        self.filled[lane].1 = 0;
        &mut self.lanes[lane][..self.len]
    }

    /// Sets `lane` to `word` from row `start` on.
    #[inline]
    pub fn fill(&mut self, lane: usize, start: usize, word: u64) {
        let (known, copies) = &mut self.filled[lane];
        if start == 0 && *known != word {
            (*known, *copies) = (word, 0);
        }
        if *known != word || *copies < start {
            self.writer(lane, start).0.fill(word);
        } else if *copies < self.len {
            self.lanes[lane][*copies..self.len].fill(word);
            *copies = self.len;
        }
    }

    /// The only word in `lane`, if it is known to have just one.
    #[inline]
    pub fn constant(&self, lane: usize) -> Option<u64> {
        Some(self.filled[lane].0).filter(|_| self.filled[lane].1 >= self.len)
    }

    /// One lane for reading and a later one for writing.
    pub fn two_lanes(&mut self, read: usize, write: usize) -> (&[u64], &mut [u64]) {
        self.filled[write].1 = 0;
        let (before, after) = self.lanes.split_at_mut(write);
        (&before[read][..self.len], &mut after[0][..self.len])
    }

    /// `lane` and the next, from row `start` on.
    pub fn lane_pair_mut(&mut self, lane: usize, start: usize) -> [&mut [u64]; 2] {
        self.filled[lane..lane + 2].iter_mut().for_each(|(_, copies)| *copies = start.min(*copies));
        let pair: &mut [_; 2] = self.lanes[lane..].first_chunk_mut().expect("it is not the last lane");
        pair.each_mut().map(|words| &mut words[start..self.len])
    }

    /// A lane from row `start` on, with [`GROUP`] spare words past the last row, and the tails.
    #[inline]
    pub fn writer(&mut self, lane: usize, start: usize) -> (&mut [u64], &mut Tails) {
        self.filled[lane].1 = self.filled[lane].1.min(start);
        (&mut self.lanes[lane][start..self.len + GROUP], &mut self.tails)
    }

    #[inline]
    pub fn tail(&self, word: u64) -> &[u8] {
        self.tails.get(word)
    }

    /// Whether the tails that two words refer to are different bytes.
    #[inline]
    pub fn tails_differ(&self, a: u64, b: u64) -> bool {
        self.tails.differ(a, &self.tails, b)
    }

    #[inline]
    pub fn row(&self, index: usize) -> impl Row + '_ {
        RowAt { rows: self, index }
    }

    /// Whether the words of `lane` are not all the same.
    pub fn varies(&self, lane: usize) -> bool {
        self.constant(lane).is_none() && varies(self.lane(lane))
    }

    /// Appends the rows of `from` at `order`. The lanes that `varying` doesn't mark must be constant in `from`.
    pub fn gather(&mut self, schema: &Schema, from: &Rows, varying: &[bool], order: &[u32]) {
        let start = self.grow(order.len()).start;
        for (lane, &kind) in schema.lanes()[..self.width].iter().enumerate() {
            match from.lane(lane).first() {
                Some(&word) if !varying[lane] && (kind != Lane::Tail || word == 0) => self.fill(lane, start, word),
                _ => self.gather_lane(lane, kind, (from, lane), order),
            }
        }
    }

    /// Sets `lane` of the last few rows to what the rows at `order` have in some lane of other rows.
    #[inline]
    pub fn gather_lane(&mut self, lane: usize, kind: Lane, (from, from_lane): (&Rows, usize), order: &[u32]) {
        let start = self.len - order.len();
        if let Some(word) = from.constant(from_lane) {
            return self.fill(lane, start, word);
        }
        let source = from.lane(from_lane);
        let (out, tails) = self.writer(lane, start);
        gather(order, out, |row| source[row]);
        if kind == Lane::Tail {
            tails.push_each(from.tails.as_bytes(), &mut out[..order.len()]);
        }
    }

    /// Sets `changes[i]` to something other than 0 where row `i + 1` differs from row `i` in `lanes`.
    pub fn mark_changes(&self, schema: &Schema, lanes: Range<usize>, changes: &mut [u64]) {
        for lane in lanes.filter(|&lane| self.constant(lane).is_none()) {
            self.mark_changes_among(schema.lanes()[lane], self.lane(lane), changes);
        }
    }

    /// The same for any `words` of one lane.
    pub fn mark_changes_among(&self, kind: Lane, words: &[u64], changes: &mut [u64]) {
        if kind != Lane::Tail {
            mark_changes(words, changes);
        } else if self.has_tails() {
            for (change, pair) in changes.iter_mut().zip(words.windows(2)).filter(|(change, _)| **change == 0) {
                *change = u64::from(self.tails_differ(pair[0], pair[1]));
            }
        }
    }
}

/// Some of `rows`, in some order.
#[derive(Clone, Copy)]
pub(crate) struct Selection<'a> {
    pub rows: &'a Rows,
    /// `None` for all of them, as they are.
    pub order: Option<&'a [u32]>,
}

impl<'a> Selection<'a> {
    pub fn len(self) -> usize {
        self.order.map_or(self.rows.len(), <[u32]>::len)
    }

    /// Where one of them is in `rows`.
    #[inline]
    pub fn row(self, at: usize) -> usize {
        self.order.map_or(at, |order| order[at] as usize)
    }

    /// Their words in one lane, which are gathered in `buffer` if need be.
    pub fn lane<'b>(self, lane: usize, buffer: &'b mut Vec<u64>) -> &'b [u64]
    where
        'a: 'b,
    {
        let words = self.rows.lane(lane);
        let Some(order) = self.order else { return words };
        buffer.resize(buffer.len().max(order.len()), 0);
        gather(order, buffer, |row| words[row]);
        &buffer[..order.len()]
    }
}

/// Writes `value` of each row of `order` to the start of `out`. Unrolled, it takes little over half the time.
#[inline(always)]
pub(crate) fn gather<T>(order: &[u32], out: &mut [T], value: impl Fn(usize) -> T) {
    let ((groups, rest), (out_groups, out_rest)) =
        (order.as_chunks::<GROUP>(), out[..order.len()].as_chunks_mut::<GROUP>());
    for (out, rows) in out_groups.iter_mut().zip(groups) {
        for i in 0..GROUP {
            out[i] = value(rows[i] as usize);
        }
    }
    out_rest.iter_mut().zip(rest).for_each(|(out, &row)| *out = value(row as usize));
}

#[derive(Clone, Copy)]
struct RowAt<'a> {
    rows: &'a Rows,
    index: usize,
}

impl Row for RowAt<'_> {
    #[inline]
    fn word(&self, lane: usize) -> u64 {
        self.rows.lanes[lane][self.index]
    }

    #[inline]
    fn tail(&self, lane: usize) -> &[u8] {
        self.rows.tail(self.word(lane))
    }
}

vectorised! {
    fn varies(words: &[u64]) -> bool {
        let mut differing = 0;
        for stretch in words.chunks(128) {
            for word in stretch {
                differing |= word ^ words[0];
            }
            if differing != 0 {
                return true;
            }
        }
        false
    }

    fn mark_changes(words: &[u64], changes: &mut [u64]) {
        for (change, (word, next)) in changes.iter_mut().zip(words.iter().zip(words.get(1..).unwrap_or_default())) {
            *change |= word ^ next;
        }
    }

    /// How many of `words` are not 0.
    pub(crate) fn count_nonzero(words: &[u64]) -> usize {
        let mut count = 0usize;
        for &word in words {
            count = count.wrapping_add(usize::from(word != 0));
        }
        count
    }
}
