//! Keeps some thousands of rows small, in a new order, until a sort takes them back a few at a time.

use crate::Schema;
use crate::joined::{Field, Joined};
use crate::packing::prefetch;
use crate::rows::{Rows, gather};
use crate::schema::Lane;
use crate::tails::Tails;
use std::ops::Range;

const WORDS_PER_CACHE_LINE: usize = 8;

pub(super) struct Block {
    /// One for each lane.
    fields: Vec<Field>,
    len: usize,
    /// The joined columns, and then the lanes that are apart, each with a word for each row. A tail's word is where it ends.
    words: Vec<u64>,
    joined_columns: usize,
    /// A lane's after those of the lane before.
    tails: Tails,
}

impl Block {
    /// The rows at `order`. `joined` is a buffer.
    pub fn new(schema: &Schema, rows: &Rows, order: &[u32], joined: &mut Joined) -> Self {
        joined.clear();
        joined.extend(schema, rows, schema.lanes().len());
        let fields = joined.fields().to_vec();
        let apart = || (0..fields.len()).filter(|&lane| fields[lane] == Field::Apart);
        let joined_columns = joined.columns().count();
        let len = order.len();
        let mut words = vec![0; (joined_columns + apart().count()) * len];
        let mut tails = Tails::with_capacity(rows.all_tail_bytes());
        let columns = joined.columns().map(|column| (column, Lane::Word));
        let sources = columns.chain(apart().map(|lane| (rows.lane(lane), schema.lanes()[lane])));
        for ((source, kind), out) in sources.zip(words.chunks_mut(len.max(1))) {
            gather(order, out, |row| source[row]);
            if kind == Lane::Tail {
                for word in out {
                    tails.push_from(&rows.tails, *word);
                    *word = tails.len() as u64;
                }
            }
        }
        Self { fields, len, words, joined_columns, tails }
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.words[..]) + self.tails.capacity_bytes()
    }

    /// Appends the rows in `range` to `rows`, and asks for as many after them.
    pub fn unpack(&self, schema: &Schema, range: Range<usize>, rows: &mut Rows) {
        if range.is_empty() {
            return;
        }
        for column in self.words.chunks(self.len) {
            let next = &column[range.end..self.len.min(range.end + range.len())];
            next.chunks(WORDS_PER_CACHE_LINE).for_each(|line| prefetch(line.as_ptr().cast()));
        }
        let first_row = rows.grow(range.len()).start;
        let mut apart = self.words.chunks(self.len).skip(self.joined_columns);
        let mut first_tail = 0;
        for (lane, field) in self.fields.iter().enumerate() {
            match *field {
                Field::Constant(word) => rows.fill(lane, first_row, word),
                Field::Joined(bits) => {
                    bits.split(&self.words[bits.column * self.len..][range.clone()], rows.writer(lane, first_row).0);
                }
                Field::Apart => {
                    let column = apart.next().expect("each such lane has a column");
                    let (words, tails) = rows.writer(lane, first_row);
                    let words = &mut words[..range.len()];
                    words.copy_from_slice(&column[range.clone()]);
                    if schema.lanes()[lane] == Lane::Tail {
                        let start = range.start.checked_sub(1).map_or(first_tail, |before| column[before]);
                        tails.push_all(self.tails.as_bytes(), start as usize, words);
                        first_tail = column[self.len - 1];
                    }
                }
            }
        }
    }
}
