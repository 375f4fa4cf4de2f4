//! Tells from the chunks' summaries and filters what a probe would find and read, for keys that have one row each.

use std::time::{Duration, Instant};

use super::screen::Screen;
use crate::{Chunk, KeyBounds, Read, Snapshot};

/// A key within the bounds of a chunk of narrower rows is simply taken to be there.
const MIN_SOUGHT_ROW_BYTES: usize = 1 << 10;
/// One read in so many is timed,
const READS_A_TIMED_READ: usize = 64;
/// but only so many, and for about so long.
const MAX_TIMED_READS: usize = 8;
const MAX_TIMING: Duration = Duration::from_millis(100);

/// The reads that some probes would make.
#[derive(Default)]
pub struct ProbeEstimate {
    cold_chunks: Vec<Chunk>,
    /// No number of keys would need more.
    most_reads: usize,
}

impl Snapshot {
    /// About how much the rows of some keys within `bounds` take beyond `own_row_bytes` each. A row counts as the average of its
    /// chunk. `key_hashes` are distinct and in order. Nothing is read, but what would be is added to `reads`.
    pub fn estimate_probe(
        &self,
        key_hashes: &[u64],
        bounds: &KeyBounds,
        own_row_bytes: usize,
        reads: &mut ProbeEstimate,
    ) -> usize {
        let (mut row_bytes, mut most_reads) = (vec![own_row_bytes; key_hashes.len()], 0);
        for run in &self.runs {
            let is_in_bounds = run.cold_bounds().is_some_and(|cold| cold.overlaps(bounds));
            let has_wider_rows = run.widest_row_bytes > own_row_bytes;
            if !is_in_bounds && (!has_wider_rows || run.tally.cold_bytes == run.tally.bytes) {
                continue;
            }
            most_reads += run.chunks().len();
            for (index, asked) in Screen::new(run, None).chunks_needed(&Read::all(), key_hashes, None) {
                let chunk = &run.chunks()[index];
                if chunk.cold().is_some() && !is_in_bounds {
                    continue;
                }
                let bytes = chunk.row_bytes();
                for key in asked.filter(|&key| bytes < MIN_SOUGHT_ROW_BYTES || may_have(chunk, key_hashes[key])) {
                    row_bytes[key] = bytes.max(row_bytes[key]);
                }
                reads.cold_chunks.extend(chunk.cold().map(|_| chunk.clone()));
            }
        }
        reads.most_reads = reads.most_reads.max(most_reads);
        row_bytes.iter().map(|bytes| bytes - own_row_bytes).sum()
    }
}

fn may_have(chunk: &Chunk, key_hash: u64) -> bool {
    match chunk.is_loaded() {
        true => !chunk.rows_in(repr::HashRange::new(key_hash, key_hash)).is_empty(),
        false => chunk.may_have(key_hash),
    }
}

impl ProbeEstimate {
    /// About how long the reads of so many `times` the keys would take one after another. It blocks for a few of them, since a
    /// disk's speed changes.
    pub fn time_reads(&self, times: usize) -> Duration {
        let reads = self.cold_chunks.len();
        let began = Instant::now();
        let sample = self.cold_chunks.iter().step_by(READS_A_TIMED_READ.max(reads.div_ceil(MAX_TIMED_READS)));
        let mut timed = 0;
        for chunk in sample.take_while(|_| began.elapsed() < MAX_TIMING) {
            chunk.read_past_cache();
            timed += 1;
        }
        began
            .elapsed()
            .mul_f64(reads.saturating_mul(times).min(self.most_reads.max(reads)) as f64 / f64::from(timed.max(1)))
    }
}
