//! Lays the narrow lanes of some rows side by side, in as few words a row as their spreads allow.
//!
//! Reordering and comparing rows go a word at a time, while joining and splitting lanes use whole vectors. So it pays to
//! move a row of eight numbers as two or three words.

use crate::Schema;
use crate::packing::{GROUP, Packing};
use crate::rows::Rows;
use crate::schema::Lane;
use std::ops::Range;

/// A wider lane would seldom share its word.
const MAX_JOINED_BITS: u8 = 40;
/// With fewer rows, laying them out costs more than it saves.
const MIN_JOINED_ROWS: usize = 64;
/// Only the last few columns are searched for room, since a row may have thousands.
const OPEN_COLUMNS: usize = 4;

/// Where a lane's words are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Field {
    Constant(u64),
    /// In the lane itself.
    Apart,
    Joined(Bits),
}

/// Some bits of the words of one column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Bits {
    pub column: usize,
    first: u32,
    packing: Packing,
}

impl Bits {
    /// Sets each of `words` to the lane's word in `joined`.
    pub fn split(self, joined: &[u64], words: &mut [u64]) {
        split(joined, self.packing, self.first, words);
    }

    fn mask(self) -> u64 {
        u64::MAX >> (64 - self.packing.bits) << self.first
    }
}

/// The first few lanes of some rows. It holds for as long as those don't change.
#[derive(Default)]
pub(crate) struct Joined {
    fields: Vec<Field>,
    /// For each column that is in use, how many of its bits are.
    taken_bits: Vec<u32>,
    columns: Vec<Vec<u64>>,
    len: usize,
}

impl Joined {
    pub fn clear(&mut self) {
        self.fields.clear();
        self.taken_bits.clear();
    }

    pub fn capacity_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.capacity() * size_of::<u64>()).sum()
    }

    /// One for each lane that has been joined.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// Each has a word for each row.
    pub fn columns(&self) -> impl Iterator<Item = &[u64]> {
        self.columns[..self.taken_bits.len()].iter().map(|column| &column[..self.len])
    }

    /// The lanes that are in `column`.
    pub fn lanes_in(&self, column: usize) -> impl Iterator<Item = (usize, Bits)> {
        self.fields.iter().enumerate().filter_map(move |(lane, field)| match *field {
            Field::Joined(bits) if bits.column == column => Some((lane, bits)),
            _ => None,
        })
    }

    /// The bits of `column` that hold some of `lanes`.
    pub fn mask(&self, column: usize, lanes: Range<usize>) -> u64 {
        self.lanes_in(column).filter(|(lane, _)| lanes.contains(lane)).fold(0, |mask, (_, bits)| mask | bits.mask())
    }

    /// Takes in those of the lanes before `end` that it lacks.
    pub fn extend(&mut self, schema: &Schema, rows: &Rows, end: usize) {
        self.len = rows.len();
        for lane in self.fields.len()..end {
            let field = match (schema.lanes()[lane], rows.constant(lane)) {
                (Lane::Tail, Some(0)) => Field::Constant(0),
                (Lane::Tail, _) if rows.has_tails() => Field::Apart,
                (_, Some(word)) => Field::Constant(word),
                (_, None) => self.add(rows.lane(lane)),
            };
            self.fields.push(field);
        }
    }

    fn add(&mut self, words: &[u64]) -> Field {
        if words.len() < MIN_JOINED_ROWS || Packing::fitting(&words[..GROUP]).bits > MAX_JOINED_BITS {
            return Field::Apart;
        }
        let packing = Packing::fitting(words);
        if packing.bits == 0 {
            return Field::Constant(packing.base);
        }
        if packing.bits > MAX_JOINED_BITS {
            return Field::Apart;
        }
        let mut open = self.taken_bits.len().saturating_sub(OPEN_COLUMNS)..self.taken_bits.len();
        let has_room = |&column: &usize| self.taken_bits[column] + u32::from(packing.bits) <= u64::BITS;
        let column = open.find(has_room).unwrap_or_else(|| self.add_column());
        let first = self.taken_bits[column];
        self.taken_bits[column] += u32::from(packing.bits);
        join(words, packing, first, &mut self.columns[column]);
        Field::Joined(Bits { column, first, packing })
    }

    fn add_column(&mut self) -> usize {
        let column = self.taken_bits.len();
        self.taken_bits.push(0);
        self.columns.resize_with(self.columns.len().max(column + 1), Vec::new);
        if self.columns[column].len() < self.len {
            self.columns[column].resize(self.len, 0);
        }
        column
    }
}

vectorised! {
    /// Puts `words` into `joined` from `first_bit` up, and keeps the bits below that.
    fn join(words: &[u64], packing: Packing, first_bit: u32, joined: &mut [u64]) {
        let below = !(u64::MAX << first_bit);
        for (joined, word) in joined.iter_mut().zip(words) {
            *joined = *joined & below | word.wrapping_sub(packing.base) >> packing.shift << first_bit;
        }
    }

    fn split(joined: &[u64], packing: Packing, first_bit: u32, words: &mut [u64]) {
        for (word, joined) in words.iter_mut().zip(joined) {
            *word = packing.word(joined >> first_bit);
        }
    }
}
