//! A sample of a file's *shingles*, its runs of consecutive rows.
//!
//! Those with the least hashes are taken, so two files that share many rows in order take the same ones, wherever those are.

use std::collections::{BTreeSet, VecDeque};

/// So many are kept. A file that has grown tenfold still has the least of its former self among them, 999 times in 1,000.
const SAMPLE: usize = 64;

pub struct Shingles {
    width: usize,
    /// The hashes of the last rows, all different. Runs with equal rows are left out, as unrelated files share those.
    recent: VecDeque<u64>,
    least: BTreeSet<u64>,
}

impl Shingles {
    pub fn of_width(width: usize) -> Self {
        Self { width, recent: VecDeque::new(), least: BTreeSet::new() }
    }

    pub fn add_row(&mut self, hash: u64) {
        if let Some(equal) = self.recent.iter().position(|other| *other == hash) {
            self.recent.drain(..=equal);
        }
        self.recent.push_back(hash);
        if self.recent.len() == self.width {
            let chain = |seed, row: &u64| xxhash_rust::xxh3::xxh3_64_with_seed(&row.to_le_bytes(), seed);
            self.least.insert(self.recent.iter().fold(0, chain));
            if self.least.len() > SAMPLE {
                self.least.pop_last();
            }
            self.recent.pop_front();
        }
    }

    /// Their hashes, the least first.
    pub fn sample(self) -> impl Iterator<Item = u64> {
        self.least.into_iter()
    }
}
