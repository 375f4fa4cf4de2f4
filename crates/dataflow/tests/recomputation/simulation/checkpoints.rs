//! Chains of snapshots that workers make at checkpoints, and that new owners take shards over from.

use std::collections::BTreeMap;

use bytes::Bytes;
use dataflow::{SavedViews, SpineId, StoredBatch, StoredShard, StoredSnapshot};
use rand::prelude::*;
use repr::{HashRange, Time};
use trace::{Batch, Chunk, ChunkSource};

use super::{SHARDS, Simulation};

pub struct Snapshot {
    through: Time,
    since: BTreeMap<u64, Time>,
    views: SavedViews,
    batches: Vec<(u64, Vec<Chunk>)>,
}

/// What the disks hold.
#[derive(Default)]
pub struct Disks {
    /// The tables' batches of every tick that some shard's chain lacks.
    pub log: Vec<(SpineId, Batch)>,
    chains: [Vec<Snapshot>; SHARDS],
    /// Those for the target, each with whether it is a base. They count once all are there.
    pending: [Option<(bool, Snapshot)>; SHARDS],
    pub saved: Time,
    pub target: Time,
    /// Whether checkpoints are taken only when the test says, and are then always written and used.
    pub is_scripted: bool,
}

impl Disks {
    pub fn saved_views(&self, shard: usize) -> SavedViews {
        self.chains[shard].last().map(|last| last.views.clone()).unwrap_or_default()
    }
}

struct InMemory(Bytes);

impl ChunkSource for InMemory {
    fn read(&self) -> Option<Bytes> {
        Some(self.0.clone())
    }

    fn prefetch(&self) {}

    fn report_unreadable(&self) {
        panic!("a chunk does not match its summary");
    }
}

impl Snapshot {
    fn unread(&self) -> StoredSnapshot {
        let unread = |chunk: &Chunk| (chunk.summary(), Box::new(InMemory(chunk.as_bytes())) as Box<dyn ChunkSource>);
        let batch = |(spine, chunks): &(u64, Vec<Chunk>)| StoredBatch {
            spine: *spine,
            chunks: chunks.iter().map(unread).collect(),
        };
        let batches = self.batches.iter().map(batch).collect();
        StoredSnapshot { through: self.through, since: self.since.clone(), views: self.views.clone(), batches }
    }
}

pub fn ranges() -> impl Iterator<Item = (usize, HashRange)> {
    HashRange::ALL.split(SHARDS).enumerate()
}

fn end_of(chain: &[Snapshot]) -> Time {
    chain.last().map_or(Time::MIN, |last| last.through)
}

impl Simulation<'_> {
    /// Whether snapshots may lack the times before their checkpoint. No reader holds any here.
    pub(super) fn drops_unheld_history(&self) -> bool {
        self.weather.tuning.min_unheld_bytes < dataflow::Tuning::default().min_unheld_bytes
    }

    /// At a commit, perhaps begins a checkpoint, or ends one that began at an earlier commit.
    pub(super) fn tend_checkpoints(&mut self) {
        if self.disks.is_scripted {
            return;
        }
        if self.extremes.saves_shards_apart && self.disks.target > self.disks.saved {
            self.end_checkpoint_if_whole();
        } else if self.disks.target > self.disks.saved && self.random.random_bool(0.6) {
            self.save_checkpoint();
        } else if self.disks.target == self.disks.saved && self.random.random_bool(0.3) {
            self.disks.target = self.time();
        }
    }

    pub(super) fn save_checkpoint(&mut self) {
        // Now and then an owner fails to do its part.
        self.disks.pending = std::array::from_fn(|shard| self.snapshot_of(shard, 0.99));
        self.end_checkpoint();
    }

    /// Owners take their pictures at different moments, and in different generations.
    pub(super) fn save_some_shards(&mut self) {
        for shard in (0..SHARDS).filter(|_| self.disks.target > self.disks.saved).collect::<Vec<_>>() {
            if self.disks.pending[shard].is_none() {
                self.disks.pending[shard] = self.snapshot_of(shard, 0.4);
            }
        }
    }

    fn snapshot_of(&mut self, shard: usize, odds: f64) -> Option<(bool, Snapshot)> {
        let Disks { saved, target, .. } = self.disks;
        let worker = &self.workers[self.owners[shard] as usize];
        let is_lean = self.drops_unheld_history() && self.random.random_bool(0.7);
        let image = if is_lean { worker.lean_image(target, target, &BTreeMap::new()) } else { worker.image(target) };
        let image = image.filter(|_| self.disks.is_scripted || self.random.random_bool(odds))?;
        let chain = &self.disks.chains[shard];
        let is_base = end_of(chain) != saved || !image.can_follow(saved) || self.random.random_bool(0.15);
        let parent = chain.last().filter(|_| !is_base).map(|parent| (saved, &parent.views));
        self.seen.increments += usize::from(parent.is_some());
        let (_, range) = ranges().nth(shard).unwrap();
        let plan = image.plan_snapshot(range, parent);
        let batches = plan.batches.into_iter().map(|(spine, batch)| (spine, Vec::from_iter(batch.flatten())));
        let batches = batches.filter(|(_, chunks)| !chunks.is_empty()).collect();
        Some((is_base, Snapshot { through: target, since: plan.since, views: plan.views, batches }))
    }

    fn end_checkpoint_if_whole(&mut self) {
        if self.disks.pending.iter().all(Option::is_some) {
            self.end_checkpoint();
        }
    }

    fn end_checkpoint(&mut self) {
        for (chain, pending) in self.disks.chains.iter_mut().zip(&mut self.disks.pending) {
            let Some((is_base, snapshot)) = pending.take() else { continue };
            if is_base {
                chain.clear();
            }
            chain.push(snapshot);
        }
        self.disks.saved = self.disks.target;
        let oldest = self.disks.chains.iter().map(|chain| end_of(chain)).min().unwrap();
        self.disks.log.retain(|(_, batch)| batch.max_time() > oldest);
    }

    /// Gives each worker what it lacks: most shards from their snapshots, and some only from the tables in them.
    pub(super) fn load_workers(&mut self) {
        let restoring = *[0.0, 0.9, 1.0, 1.0].choose(&mut self.random).unwrap();
        let since = self.since().min(self.disks.saved);
        for worker in &mut self.workers {
            let wanted = worker.restorable();
            let mut restored = Vec::new();
            for (shard, range) in ranges().filter(|(_, range)| wanted.covers(*range)) {
                self.disks.pending[shard] = None;
                let chain = &self.disks.chains[shard];
                if self.disks.is_scripted || self.random.random_bool(restoring) {
                    let chain = chain.iter().map(Snapshot::unread).collect();
                    restored.push(StoredShard { range, chain, tail: self.tails.held[shard].clone() });
                    continue;
                }
                for Snapshot { since, batches, .. } in chain {
                    for (&spine, &since) in since {
                        let schema = self.plan.saved_schema(SpineId(spine)).unwrap();
                        worker.load(SpineId(spine), Batch::empty(&schema), since);
                    }
                    for (spine, chunks) in batches {
                        let Some(schema) = self.plan.saved_schema(SpineId(*spine)) else { continue };
                        worker.load(SpineId(*spine), Batch::from_chunks(&schema, chunks.clone()).unwrap(), Time::MIN);
                    }
                }
            }
            worker.restore(restored).unwrap();
            self.seen.restored_tails += usize::from(worker.views_restored_through() > Some(self.disks.saved));
            for (shard, range) in ranges().filter(|(_, range)| wanted.covers(*range)) {
                let after = end_of(&self.disks.chains[shard]);
                for (spine, batch) in self.disks.log.iter().filter(|(_, batch)| batch.max_time() > after) {
                    worker.load(*spine, batch.slice(range), Time::MIN);
                }
            }
            worker.rebuild(since);
        }
    }
}
