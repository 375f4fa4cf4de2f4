//! Collects consolidated rows into full chunks: [`Schema::chunk_rows`] updates, or fewer if they hold long strings.

use crate::chunk;
use crate::rows::Rows;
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
    changes: Vec<u64>,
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

    /// Takes the rows of `window` at `order`, and adds any chunks that they fill to `chunks`.
    pub fn push(&mut self, schema: &Schema, window: &SortBuffer, mut order: &[u32], chunks: &mut Vec<Chunk>) {
        while !order.is_empty() {
            let (now, later) = order.split_at(self.room_for(schema, &window.rows, order));
            self.rows.gather(schema, &window.rows, &window.varying, now);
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
        chunk.prefetch(rows.clone(), |_| true);
        chunk.loaded().unpack(rows, &mut self.rows);
        self.flush_if_full(chunk.schema(), chunks);
    }

    /// Takes the updates of `chunk`, which is loaded, at `picked`, which rise.
    pub fn pick(&mut self, chunk: &Chunk, picked: &[u32], chunks: &mut Vec<Chunk>) {
        if self.rows.len() + picked.len() > chunk.schema().chunk_rows() || self.rows.all_tail_bytes() >= CHUNK_BYTES {
            self.flush(chunk.schema(), chunks);
        }
        if !picked.is_empty() {
            chunk.pick(picked, &mut self.rows);
        }
    }

    /// Makes a chunk of the rows that are waiting, if any are.
    pub fn flush(&mut self, schema: &Schema, chunks: &mut Vec<Chunk>) {
        if self.rows.len() > 0 {
            chunks.push(chunk::encode(schema, &mut self.rows, &mut self.changes));
            self.reset(schema);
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
