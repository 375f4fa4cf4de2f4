//! Keeps some thousands of rows small, in a new order, until a sort takes them back a few at a time.
//!
//! Lanes lie side by side in as few words a row as their spreads allow. Reordering is the costly step, since it moves one
//! word at a time, and here it moves each of those few words and not each lane.

use crate::Schema;
use crate::packing::{Packing, prefetch};
use crate::rows::Rows;
use crate::schema::Lane;
use crate::tails::{Tails, tail_bytes};
use std::ops::Range;

const WORDS_PER_CACHE_LINE: usize = 8;
/// A wider lane, as those of text are, would leave others little room in its column. It is neither measured nor joined.
const MAX_SHARING_BITS: u8 = 48;
/// Such a lane mostly shows it among so many words.
const SAMPLED_WORDS: usize = 8;

pub(super) struct Block {
    /// One for each lane.
    fields: Vec<Field>,
    /// Each has a word for each row.
    columns: Vec<Vec<u64>>,
    tails: Vec<u8>,
}

/// Where a lane is.
enum Field {
    Constant(u64),
    /// In one column's words, from `first_bit` up.
    Bits {
        column: usize,
        first_bit: u32,
        packing: Packing,
    },
    /// In `tails`, from `start` on. The column says where each row's tail ends.
    Tail {
        column: usize,
        start: usize,
    },
}

impl Block {
    /// The rows at `order`. `joined` is a buffer.
    pub fn new(schema: &Schema, rows: &Rows, order: &[u32], joined: &mut Vec<u64>) -> Self {
        let mut block =
            Self { fields: Vec::new(), columns: Vec::new(), tails: Vec::with_capacity(rows.all_tail_bytes()) };
        let reorder = |words: &[u64]| crate::take_values(words, order);
        joined.resize(rows.len(), 0);
        // The column that `joined` is to become, and how many of its bits are taken.
        let mut open: Option<(usize, u32)> = None;
        for (lane, &kind) in schema.lanes().iter().enumerate() {
            let words = rows.lane(lane);
            if kind == Lane::Tail && rows.has_tails() && rows.constant(lane) != Some(0) {
                block.add_tails(&rows.tails, reorder(words));
                continue;
            }
            if Packing::fitting(&words[..words.len().min(SAMPLED_WORDS)]).bits > MAX_SHARING_BITS {
                let (column, packing) = (block.add_column(reorder(words)), Packing { bits: 64, ..Packing::default() });
                block.fields.push(Field::Bits { column, first_bit: 0, packing });
                continue;
            }
            let packing = Packing::fitting(if rows.constant(lane).is_some() { &words[..1] } else { words });
            if packing.bits == 0 {
                block.fields.push(Field::Constant(packing.base));
                continue;
            }
            if let Some((full, _)) = open.take_if(|(_, taken)| *taken + u32::from(packing.bits) > u64::BITS) {
                block.columns[full] = reorder(joined);
            }
            let (column, first_bit) = open.unwrap_or_else(|| (block.add_column(Vec::new()), 0));
            join(words, packing, first_bit, joined);
            block.fields.push(Field::Bits { column, first_bit, packing });
            open = Some((column, first_bit + u32::from(packing.bits)));
        }
        if let Some((last, _)) = open {
            block.columns[last] = reorder(joined);
        }
        block
    }

    fn add_column(&mut self, words: Vec<u64>) -> usize {
        self.columns.push(words);
        self.columns.len() - 1
    }

    /// Adds a lane whose `words` refer to `tails`.
    fn add_tails(&mut self, tails: &Tails, mut words: Vec<u64>) {
        let start = self.tails.len();
        tails.write(&words, &mut self.tails);
        let mut end = start;
        for word in &mut words {
            end += tail_bytes(*word);
            *word = end as u64;
        }
        let column = self.add_column(words);
        self.fields.push(Field::Tail { column, start });
    }

    pub fn size_bytes(&self) -> usize {
        self.columns.iter().map(|column| size_of_val(&column[..])).sum::<usize>() + self.tails.capacity()
    }

    /// Appends the rows in `range` to `rows`, and asks for as many after them.
    pub fn unpack(&self, range: Range<usize>, rows: &mut Rows) {
        if range.is_empty() {
            return;
        }
        for column in &self.columns {
            let next = &column[range.end..column.len().min(range.end + range.len())];
            next.chunks(WORDS_PER_CACHE_LINE).for_each(|line| prefetch(line.as_ptr().cast()));
        }
        let first_row = rows.grow(range.len()).start;
        for (lane, field) in self.fields.iter().enumerate() {
            match *field {
                Field::Constant(word) => rows.fill(lane, first_row, word),
                Field::Bits { column, first_bit, packing } => {
                    split(&self.columns[column][range.clone()], packing, first_bit, rows.writer(lane, first_row).0);
                }
                Field::Tail { column, start } => {
                    let ends = &self.columns[column];
                    let start = range.start.checked_sub(1).map_or(start, |before| ends[before] as usize);
                    let (words, tails) = rows.writer(lane, first_row);
                    let words = &mut words[..range.len()];
                    words.copy_from_slice(&ends[range.clone()]);
                    tails.push_all(&self.tails, start, words);
                }
            }
        }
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
