//! Tells whether a probe could wait for the disk, so that a thread which must not wait can leave it to another.

use super::search::chunks_asked;
use crate::{Read, Snapshot};

impl Snapshot {
    /// Whether all chunks that may hold `key_hashes`, which are distinct and in order, are in memory.
    pub fn is_resident_at(&self, key_hashes: &[u64]) -> bool {
        let mut doubtful = self.runs.iter().filter(|run| run.tally.stored > 0 || run.tally.cold_bytes > 0);
        doubtful.all(|run| {
            chunks_asked(run, &Read::all(), key_hashes, None).all(|(index, _)| run.chunks()[index].is_loaded())
        })
    }
}
