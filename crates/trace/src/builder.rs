//! Collects consolidated rows into full chunks: [`Schema::chunk_rows`] updates, or fewer if they hold long strings.
//!
//! Wide rows are not collected if one window has enough of them for a chunk. They are encoded where they lie, since copying
//! them would cost more than full chunks save.

use crate::chunk::Encoder;
use crate::rows::{Rows, Selection};
use crate::sort_buffer::SortBuffer;
use crate::{Chunk, Schema};
use std::ops::Range;

/// A chunk ends with the row that takes its strings to this size.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;
/// A row with longer strings has chunks of its own, so that it need not be read for its neighbours' sake.
pub(crate) const LONE_ROW_BYTES: usize = 2 * CHUNK_BYTES;

/// Rows are wide if they take this much unpacked.
const WIDE_ROW_BYTES: usize = 192;

#[derive(Default)]
pub(crate) struct Builder {
    rows: Rows,
    encoder: Encoder,
    /// A buffer for [`Rows::measure_tails`].
    tail_bytes: Vec<usize>,
    /// Whether even wide rows are collected, so that where a chunk ends does not depend on the windows.
    pub is_canonical: bool,
}

impl Builder {
    pub fn reset(&mut self, schema: &Schema) {
        self.rows.reset(schema.lanes().len());
    }

    pub fn capacity_bytes(&self) -> usize {
        self.rows.capacity_bytes() + self.encoder.capacity_bytes()
    }

    pub fn text_capacity_bytes(&self) -> usize {
        self.rows.tails.capacity_bytes()
    }

    /// Takes the rows of `window` at `order`, and adds any chunks that they fill to `chunks`.
    pub fn push(&mut self, schema: &Schema, window: &SortBuffer, mut order: &[u32], chunks: &mut Vec<Chunk>) {
        let mut tail_bytes = std::mem::take(&mut self.tail_bytes);
        window.rows.measure_tails(schema, &mut tail_bytes);
        let bytes_of = |order: &[u32]| match tail_bytes.is_empty() {
            true => 0,
            false => order.iter().map(|&row| tail_bytes[row as usize]).sum(),
        };
        let mut left_bytes: usize = bytes_of(order);
        let are_wide = schema.lanes().len() * size_of::<u64>() + left_bytes / order.len().max(1) >= WIDE_ROW_BYTES;
        let are_wide = are_wide && !self.is_canonical;
        let are_enough = |rows, bytes| are_wide && (rows >= schema.chunk_rows() / 4 || bytes >= CHUNK_BYTES / 4);
        while !order.is_empty() {
            if bytes_of(&order[..1]) > LONE_ROW_BYTES {
                self.flush(schema, chunks);
            }
            let mut len = order.len().min(schema.chunk_rows().saturating_sub(self.rows.len()));
            if are_wide {
                // Equal shares leave no remainder that is too small.
                let shares = order.len().div_ceil(schema.chunk_rows()).max(left_bytes.div_ceil(CHUNK_BYTES));
                len = len.min(order.len().div_ceil(shares));
            }
            let (now, later) = order.split_at(self.room_for(&order[..len], &tail_bytes));
            let now_bytes = bytes_of(now);
            if self.rows.len() == 0 && are_enough(now.len(), now_bytes) {
                chunks.push(self.encoder.encode(
                    schema,
                    Selection { rows: &window.rows, order: Some(now) },
                    &tail_bytes,
                ));
            } else {
                self.rows.gather(schema, &window.rows, &window.varying, now);
                if are_enough(self.rows.len(), self.rows.all_tail_bytes()) {
                    self.flush(schema, chunks);
                }
                self.flush_if_full(schema, chunks);
            }
            order = later;
            left_bytes -= now_bytes;
        }
        self.tail_bytes = tail_bytes;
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
            self.rows.measure_tails(schema, &mut self.tail_bytes);
            chunks.push(self.encoder.encode(schema, Selection { rows: &self.rows, order: None }, &self.tail_bytes));
            self.reset(schema);
        }
    }

    fn flush_if_full(&mut self, schema: &Schema, chunks: &mut Vec<Chunk>) {
        if self.rows.len() >= schema.chunk_rows() || self.rows.all_tail_bytes() >= CHUNK_BYTES {
            self.flush(schema, chunks);
        }
    }

    /// How many of `order` go into the current chunk before their strings fill it.
    fn room_for(&self, order: &[u32], tail_bytes: &[usize]) -> usize {
        if tail_bytes.is_empty() {
            return order.len();
        }
        let mut bytes = self.rows.all_tail_bytes();
        let last = order.iter().position(|&row| {
            bytes += tail_bytes[row as usize];
            bytes >= CHUNK_BYTES
        });
        last.map_or(order.len(), |last| {
            last + usize::from(last == 0 || tail_bytes[order[last] as usize] <= LONE_ROW_BYTES)
        })
    }
}
