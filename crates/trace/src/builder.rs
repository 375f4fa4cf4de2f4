//! Collects consolidated rows into full chunks: [`Schema::chunk_rows`] updates, or fewer if they hold long strings.

use crate::chunk;
use crate::joined::Field;
use crate::rows::{Rows, gather};
use crate::schema::Lane;
use crate::sort_buffer::SortBuffer;
use crate::tails::tail_bytes;
use crate::{Chunk, Schema};
use std::ops::Range;

/// A chunk ends with the row that takes its strings to this size.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Builder {
    rows: Rows,
    /// A buffer.
    words: Vec<u64>,
}

impl Builder {
    pub fn reset(&mut self, schema: &Schema) {
        self.rows.reset(schema.lanes().len());
    }

    pub fn capacity_bytes(&self) -> usize {
        self.rows.capacity_bytes()
    }

    pub fn text_capacity_bytes(&self) -> usize {
        self.rows.tails.capacity_bytes()
    }

    /// Takes the consolidated rows of `window`, and adds any chunks that they fill to `chunks`.
    pub fn push(&mut self, schema: &Schema, window: &mut SortBuffer, chunks: &mut Vec<Chunk>) {
        window.joined.extend(schema, &window.rows, schema.lanes().len());
        let mut order = &window.order[..];
        while !order.is_empty() {
            let (now, later) = order.split_at(self.room_for(schema, &window.rows, order));
            self.gather(schema, window, now);
            self.flush_if_full(schema, chunks);
            order = later;
        }
    }

    /// Takes `rows` of `chunk`, which is passed on as it is if they are all of it.
    pub fn copy(&mut self, chunk: &Chunk, rows: Range<usize>, chunks: &mut Vec<Chunk>) {
        let is_whole = rows.len() == chunk.len();
        if is_whole || self.rows.len() + rows.len() > chunk.schema().chunk_rows() {
            self.flush(chunk.schema(), chunks);
        }
        if is_whole {
            return chunks.push(chunk.clone());
        }
        chunk.loaded().unpack(rows, &mut self.rows);
        self.flush_if_full(chunk.schema(), chunks);
    }

    /// Makes a chunk of the rows that are waiting, if any are.
    pub fn flush(&mut self, schema: &Schema, chunks: &mut Vec<Chunk>) {
        if self.rows.len() > 0 {
            chunks.push(chunk::encode(schema, &mut self.rows, &mut self.words));
            self.reset(schema);
        }
    }

    /// Appends the rows of `window` at `order`.
    fn gather(&mut self, schema: &Schema, SortBuffer { rows, joined, .. }: &SortBuffer, order: &[u32]) {
        let start = self.rows.grow(order.len()).start;
        for (lane, field) in joined.fields().iter().enumerate() {
            match *field {
                Field::Constant(word) => self.rows.fill(lane, start, word),
                Field::Apart => self.rows.gather_lane(schema, lane, start, rows, order),
                Field::Joined(_) => {}
            }
        }
        self.words.resize(order.len(), 0);
        for (column, words) in joined.columns().enumerate() {
            gather(order, &mut self.words, |row| words[row]);
            joined.lanes_in(column).for_each(|(lane, bits)| bits.split(&self.words, self.rows.writer(lane, start).0));
        }
    }

    fn flush_if_full(&mut self, schema: &Schema, chunks: &mut Vec<Chunk>) {
        if self.rows.len() >= schema.chunk_rows() || self.rows.all_tail_bytes() >= CHUNK_BYTES {
            self.flush(schema, chunks);
        }
    }

    /// How many of `order` go into the current chunk: at least one.
    fn room_for(&self, schema: &Schema, from: &Rows, order: &[u32]) -> usize {
        let order = &order[..order.len().min(schema.chunk_rows().saturating_sub(self.rows.len()))];
        if !from.has_tails() {
            return order.len();
        }
        let tail_lanes = (0..schema.time_lane()).filter(|&lane| schema.lanes()[lane] == Lane::Tail);
        let tail_lanes = tail_lanes.filter(|&lane| from.constant(lane) != Some(0));
        let tails = Vec::from_iter(tail_lanes.map(|lane| from.lane(lane)));
        let mut bytes = self.rows.all_tail_bytes();
        let last = order.iter().position(|&row| {
            bytes += tails.iter().map(|words| tail_bytes(words[row as usize])).sum::<usize>();
            bytes >= CHUNK_BYTES
        });
        last.map_or(order.len(), |last| last + 1)
    }
}
