//! The tails that owners send after commits. They arrive at once, late, twice or never, and outlive owners and checkpoints.
//! An owner goes by where it takes a tail to end, and is not always told that it is wrong.

use dataflow::{Tail, TailEnds, TailExtension};
use rand::prelude::*;

use super::checkpoints::ranges;
use super::{SHARDS, Simulation};

pub struct Tails {
    random: StdRng,
    /// The chance that a shard's tail is extended at a commit.
    diligence: f64,
    pub held: [Tail; SHARDS],
    known_ends: [TailEnds; SHARDS],
    delayed: Vec<(usize, TailExtension)>,
}

impl Tails {
    pub fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(!seed);
        let diligence = *[0.0, 0.3, 0.7, 1.0].choose(&mut random).unwrap();
        Tails { random, diligence, held: Default::default(), known_ends: Default::default(), delayed: Vec::new() }
    }
}

impl Simulation<'_> {
    pub(super) fn send_tails(&mut self) {
        if self.disks.is_scripted {
            return;
        }
        let images = Vec::from_iter(self.workers.iter().map(|worker| worker.image(self.time())));
        let Tails { random, diligence, held, known_ends, delayed } = &mut self.tails;
        for (shard, range) in ranges() {
            let image = images[self.owners[shard] as usize].as_ref();
            let Some(image) = image.filter(|_| random.random_bool(*diligence)) else { continue };
            let saved = self.disks.saved_views(shard);
            let max_bytes = if random.random_bool(0.1) { 1_000 } else { usize::MAX };
            let max_bytes = self.extremes.max_tail_bytes.unwrap_or(max_bytes);
            if random.random_bool(0.7) {
                known_ends[shard] = held[shard].trim(&saved);
            }
            let extension = image.extend_tail(range, &known_ends[shard], max_bytes);
            known_ends[shard].advance(&extension);
            assert!(extension.size_bytes() <= max_bytes);
            if random.random_bool(0.2) {
                delayed.push((shard, extension.clone()));
            }
            if random.random_bool(0.85) {
                assert_eq!(held[shard].extend(&saved, extension), held[shard].trim(&saved));
            }
        }
        for (shard, extension) in delayed.extract_if(.., |_| random.random_bool(0.2)) {
            held[shard].extend(&self.disks.saved_views(shard), extension);
        }
    }
}
