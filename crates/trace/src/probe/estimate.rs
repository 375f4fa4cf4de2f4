//! Tells from the chunks' summaries and filters what a probe would find and read, for keys that have one row each.

use std::time::{Duration, Instant};

use super::screen::Screen;
use crate::{Chunk, Read, Snapshot};

/// A key within the bounds of a chunk of narrower rows is simply taken to be there.
const MIN_SOUGHT_ROW_BYTES: usize = 1 << 10;
/// One read in so many is timed,
const READS_A_TIMED_READ: usize = 64;
/// but only so many, and for about so long.
const MAX_TIMED_READS: usize = 8;
const MAX_TIMING: Duration = Duration::from_millis(100);

pub struct ProbeEstimate {
    /// About what the keys' rows take. Each counts as the average of its chunk.
    pub row_bytes: usize,
    cold_chunks: Vec<Chunk>,
}

impl Snapshot {
    /// `key_hashes` are distinct and in order. Nothing is read.
    pub fn estimate_probe(&self, key_hashes: &[u64]) -> ProbeEstimate {
        let mut row_bytes = vec![0; key_hashes.len()];
        let mut cold_chunks = Vec::new();
        for run in &self.runs {
            for (index, asked) in Screen::new(run, None).chunks_needed(&Read::all(), key_hashes, None) {
                let chunk = &run.chunks()[index];
                let bytes = chunk.row_bytes();
                for key in asked.filter(|&key| bytes < MIN_SOUGHT_ROW_BYTES || may_have(chunk, key_hashes[key])) {
                    row_bytes[key] = bytes.max(row_bytes[key]);
                }
                cold_chunks.extend(chunk.cold().map(|_| chunk.clone()));
            }
        }
        ProbeEstimate { row_bytes: row_bytes.iter().sum(), cold_chunks }
    }
}

fn may_have(chunk: &Chunk, key_hash: u64) -> bool {
    match chunk.is_loaded() {
        true => !chunk.rows_in(repr::HashRange::new(key_hash, key_hash)).is_empty(),
        false => chunk.may_have(key_hash),
    }
}

impl ProbeEstimate {
    /// About how long its reads would take one after another. It blocks for a few of them, since a disk's speed changes.
    pub fn time_reads(&self) -> Duration {
        let reads = self.cold_chunks.len();
        let began = Instant::now();
        let sample = self.cold_chunks.iter().step_by(READS_A_TIMED_READ.max(reads.div_ceil(MAX_TIMED_READS)));
        let mut timed = 0;
        for chunk in sample.take_while(|_| began.elapsed() < MAX_TIMING) {
            chunk.read_past_cache();
            timed += 1;
        }
        began.elapsed().mul_f64(reads as f64 / f64::from(timed.max(1)))
    }
}
