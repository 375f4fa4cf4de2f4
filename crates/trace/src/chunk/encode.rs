//! Writes a chunk's bytes, in the [`format`](super::format).
//!
//! Each lane is gathered, measured and packed before the next is begun, so it stays in the first-level cache however wide the
//! rows are. A chunk's size is therefore known only at the end, and it is written to a buffer first.

use super::format::{CHECKSUM_BYTES, CODED, HEADER_BYTES, MOVED, PACKING_BYTES, VERSION, add_negatives, seal};
use super::layering::Layering;
use super::{Chunk, Layer};
use crate::Schema;
use crate::packing::{GROUP, Packing};
use crate::rows::Selection;
use crate::tails::tail_bytes;
use bytes::BufMut;

/// A buffer that has grown beyond this becomes the chunk, so that a huge row is not held once more.
const MAX_KEPT_BYTES: usize = 4 << 20;

/// Buffers for encoding.
#[derive(Default)]
pub(crate) struct Encoder {
    bytes: Vec<u8>,
    words: Vec<u64>,
    ends: Vec<u64>,
}

impl Encoder {
    pub fn capacity_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    /// Packs `updates`, which are in order, and between 1 and [`MAX_ROWS`](super::MAX_ROWS). `row_tail_bytes` is what
    /// [`Rows::measure_tails`](crate::rows::Rows::measure_tails) gives for their rows.
    pub fn encode(&mut self, schema: &Schema, updates: Selection, row_tail_bytes: &[usize]) -> Chunk {
        let Self { bytes, words, ends } = self;
        let rows = updates.rows;
        let retractions = Retractions::among(updates, updates.lane(schema.diff_lane(), words), row_tail_bytes);
        let layering = Layering::of(schema, updates, ends, words);
        let [keys, values] = layering.first_rows(updates);
        let entries = [keys.as_deref(), values.as_deref(), None]
            .map(|firsts| Selection { rows, order: firsts.or(updates.order) });

        let lanes_start = HEADER_BYTES + (schema.lanes().len() + 2) * PACKING_BYTES;
        let varying_lanes = (0..schema.lanes().len()).filter(|&lane| rows.constant(lane).is_none()).count() + 2;
        let max_lane_bytes = (updates.len() + GROUP) * size_of::<u64>();
        bytes.clear();
        bytes.reserve_exact(lanes_start + varying_lanes * max_lane_bytes + retractions.all_tail_bytes);
        bytes.resize(lanes_start, 0);
        let mut stored_tail_bytes = 0;
        for (lane, &layer) in layering.layers.iter().enumerate() {
            let is_moved = layer != Layer::of(schema, lane);
            if rows.may_have_tails(schema, lane) {
                let tails = entries[layer as usize].lane(lane, words);
                stored_tail_bytes += list_ends(tails, ends);
                write_lane(lane, is_moved, ends, false, bytes);
                rows.tails.write(tails, bytes);
            } else if let Some(word) = rows.constant(lane) {
                write_lane(lane, is_moved, &[word], false, bytes);
            } else {
                write_lane(lane, is_moved, entries[layer as usize].lane(lane, words), true, bytes);
            }
        }
        for (lane, offsets) in (schema.lanes().len()..).zip(&layering.offsets) {
            write_lane(lane, false, offsets, false, bytes);
        }

        let retracted_share = retractions.share_of(bytes.len(), stored_tail_bytes);
        let mut header = &mut bytes[CHECKSUM_BYTES..HEADER_BYTES];
        header.put_u16_le(VERSION);
        entries.iter().for_each(|entries| header.put_u16_le(entries.len() as u16));
        header.put_u16_le(layering.repeats as u16);
        header.put_u16_le(retracted_share);
        header.put_u32_le(schema.fingerprint());
        let mut bytes = if bytes.capacity() > MAX_KEPT_BYTES { std::mem::take(bytes) } else { bytes.clone() };
        bytes.shrink_to_fit();
        seal(schema, bytes)
    }
}

/// Appends the `words` of `lane` to `bytes`, and says in the header how they are packed.
fn write_lane(lane: usize, is_moved: bool, words: &[u64], may_code: bool, bytes: &mut Vec<u8>) {
    let mut packing = Packing::fitting(words);
    match may_code.then(|| packing.coding(words)).flatten() {
        Some((coded, dictionary, codes)) => {
            packing = coded;
            packing.pack(&dictionary, &codes, bytes);
        }
        None => packing.pack(&[], words, bytes),
    }
    let mut header = &mut bytes[HEADER_BYTES + lane * PACKING_BYTES..];
    header.put_u64_le(packing.base);
    header.put_u8(packing.bits | if is_moved { MOVED } else { 0 });
    header.put_u8(if packing.is_coded { CODED } else { packing.shift });
}

/// Sets `ends` to where each of `tails` ends when they follow one another, and returns the last.
fn list_ends(tails: &[u64], ends: &mut Vec<u64>) -> usize {
    let mut end = 0;
    ends.resize(tails.len(), 0);
    for (stored, &tail) in ends.iter_mut().zip(tails) {
        end += tail_bytes(tail);
        *stored = end as u64;
    }
    end
}

/// How much of some rows is retractions. One large retraction among many small insertions may be most of the bytes.
struct Retractions {
    share_of_rows: f64,
    tail_bytes: usize,
    /// Those of the insertions too.
    all_tail_bytes: usize,
}

impl Retractions {
    fn among(updates: Selection, diffs: &[u64], row_tail_bytes: &[usize]) -> Self {
        let share_of_rows = add_negatives(0, diffs) as f64 / diffs.len() as f64;
        let mut retractions = Self { share_of_rows, tail_bytes: 0, all_tail_bytes: 0 };
        if !row_tail_bytes.is_empty() {
            for (at, diff) in diffs.iter().enumerate() {
                let bytes = row_tail_bytes[updates.row(at)];
                retractions.all_tail_bytes += bytes;
                retractions.tail_bytes += bytes * (diff >> 63) as usize;
            }
        }
        retractions
    }

    /// Their share of a chunk of `size_bytes`, of which `tail_bytes` are tails, as the header holds it.
    fn share_of(&self, size_bytes: usize, tail_bytes: usize) -> u16 {
        let share_of_tails = self.tail_bytes as f64 / self.all_tail_bytes.max(1) as f64;
        let retracted_bytes =
            self.share_of_rows * (size_bytes - tail_bytes) as f64 + share_of_tails * tail_bytes as f64;
        (retracted_bytes / size_bytes as f64 * f64::from(u16::MAX)).ceil() as u16
    }
}
