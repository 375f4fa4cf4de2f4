//! Takes shards over from their snapshots, without reading them.
//!
//! The tables go into the spines at once, and the log after the snapshots is then loaded as usual. The views are only
//! offered: the generation's first exchange decides whether they fit what the other workers have. Those that do are
//! brought up to date from where their tails end, or else from the checkpoint. The rest are computed from the tables.

use std::collections::{BTreeMap, BTreeSet};

use repr::{ArrangementId, HashRange, HashRanges, Time};
use trace::{Batch, Chunk, ChunkLoader, ChunkSource, ChunkSummary, Schema};

use super::Worker;
use super::image::{SavedView, SavedViews};
use super::recovery::Offer;
use super::tail::Tail;
use crate::layout::Layout;
use crate::part::Part;
use crate::saved::SpineId;

/// What a replica has of a shard, besides the log.
pub struct StoredShard {
    pub range: HashRange,
    /// A base, and the increments that follow it.
    pub chain: Vec<StoredSnapshot>,
    pub tail: Tail,
}

/// One of a chain of snapshots, as [`SnapshotPlan`](super::SnapshotPlan) had it.
pub struct StoredSnapshot {
    pub through: Time,
    pub since: BTreeMap<u64, Time>,
    pub views: SavedViews,
    pub batches: Vec<StoredBatch>,
}

pub struct StoredBatch {
    pub spine: u64,
    pub chunks: Vec<(ChunkSummary, Box<dyn ChunkSource>)>,
}

/// What goes into one arrangement, from snapshots that agree on its layout.
#[derive(Default)]
struct Gathered {
    key_hashes: HashRanges,
    since: Time,
    /// By the end of the snapshot or tail segment, the part, and whether there is more than one time. Different shards' batches of one
    /// kind are laid end to end, so that a spine gets no more runs for taking over many shards than for one.
    runs: BTreeMap<(Time, Part, bool), Vec<Vec<Chunk>>>,
}

impl Gathered {
    fn add(&mut self, through: Time, part: Part, batch: Batch) {
        let Some(first) = batch.chunks().first() else { return };
        let runs = self.runs.entry((through, part, batch.min_time() < batch.max_time())).or_default();
        match runs
            .iter_mut()
            .find(|run| run.last().is_some_and(|last| last.key_hashes().last < first.key_hashes().first))
        {
            Some(run) => run.extend_from_slice(batch.chunks()),
            None => runs.push(batch.chunks().to_vec()),
        }
    }

    fn into_batches(self) -> Vec<(Part, Batch)> {
        let runs = self.runs.into_iter().flat_map(|((_, part, _), runs)| runs.into_iter().map(move |run| (part, run)));
        let batch = |run: Vec<Chunk>| Batch::from_stored(&run[0].schema().clone(), run).expect("it was put in order");
        runs.map(|(part, run)| (part, batch(run))).collect()
    }
}

impl Worker {
    /// The key hashes for which some table or view could use snapshots, until `rebuild` is called.
    pub fn restorable(&self) -> HashRanges {
        let views = self.arrangements.iter().filter(|(_, shards)| !shards.program.is_table());
        let lacking = views.map(|(id, _)| self.recovery.lacking(id, &self.arrangements));
        lacking.fold(self.missing(), |all, lacking| all.union(&lacking)).difference(&self.restored)
    }

    /// The earliest time as of which it has restored a view, until `rebuild` is called.
    pub fn views_restored_through(&self) -> Option<Time> {
        self.recovery.earliest_offer()
    }

    /// Takes what it lacks of some shards, in order of key hash. If it fails, it has taken nothing.
    ///
    /// Gives the means to load the chunks ahead of need, those that are likeliest to be needed first.
    pub fn restore(&mut self, shards: Vec<StoredShard>) -> trace::Result<Vec<ChunkLoader>> {
        let key_hashes = HashRanges::from_iter(shards.iter().map(|shard| shard.range));
        let mut gathered = BTreeMap::new();
        for shard in shards {
            self.gather(shard, &mut gathered)?;
        }
        self.restored = self.restored.union(&key_hashes);
        let mut chunks = Vec::new();
        for ((id, layout), gathered) in gathered {
            let key_hashes = gathered.key_hashes.clone();
            let own_since = gathered.since;
            let batches = gathered.into_batches();
            // Views are probed, and most tables are not. Recent batches are small, and merge soon.
            let urgency = |batch: &Batch| (layout.is_none(), batch.size_bytes());
            chunks.extend(batches.iter().map(|(_, batch)| (urgency(batch), batch.clone())));
            match layout {
                Some(mut layout) => {
                    if host::is_planted(host::Bug::StaleViews) {
                        layout.frontier = self.time;
                    }
                    self.recovery.offer(id, Offer { layout, since: own_since, key_hashes, batches });
                }
                None => {
                    batches.into_iter().for_each(|(part, batch)| self.arrangements[id].inherit(part, batch));
                    self.arrangements[id].set_since(own_since);
                }
            }
        }
        chunks.sort_by_key(|(urgency, _)| *urgency);
        Ok(chunks.iter().flat_map(|(_, batch)| batch.chunks()).map(Chunk::loader).collect())
    }

    fn gather(
        &self,
        StoredShard { range, chain, tail }: StoredShard,
        gathered: &mut BTreeMap<(ArrangementId, Option<Layout>), Gathered>,
    ) -> trace::Result<()> {
        assert!(!self.restored.overlaps(range), "{range} is restored twice");
        // For each arrangement that is taken, its layout if it is a view, and the first snapshot that counts.
        let mut taken = BTreeMap::new();
        let mut with_tails = BTreeSet::new();
        for (mut view, first) in whole_views(&chain) {
            if self.arrangements.get(view.id).is_some()
                && self.recovery.lacking(view.id, &self.arrangements).covers(range)
            {
                let mut batches = Vec::new();
                if let Some(tail) = tail.after(&view, &self.arrangements[view.id].program.parts, self.time) {
                    with_tails.insert(view.id);
                    view.layout = tail.end.layout;
                    view.since = tail.end.since;
                    batches = tail.batches;
                }
                let into = gathered.entry((view.id, Some(view.layout.clone()))).or_default();
                batches.into_iter().for_each(|(through, part, batch)| into.add(through, part, batch.slice(range)));
                into.key_hashes.insert(range);
                into.since = into.since.max(view.since);
                taken.insert(view.id, (Some(view.layout), first));
            }
        }
        let tables = chain.iter().flat_map(|snapshot| &snapshot.since).filter(|_| self.missing().covers(range));
        for (&spine, &since) in tables.filter(|(spine, _)| self.plan.saved_schema(SpineId(**spine)).is_some()) {
            let into = gathered.entry((SpineId(spine).table(), None)).or_default();
            into.since = into.since.max(since);
            taken.insert(SpineId(spine).table(), (None, 0));
        }
        let last = chain.len().saturating_sub(1);
        for (position, StoredSnapshot { through, views, batches, .. }) in chain.into_iter().enumerate() {
            for StoredBatch { spine, chunks } in batches {
                let Some((id, part)) = views.spine(spine) else { continue };
                let Some((layout, _)) = taken.get(&id).filter(|(_, first)| *first <= position) else { continue };
                let schema = self.arrangements[id].program.parts.get(part.index());
                let batch = open(schema.ok_or(trace::Error::Damaged("it is of no spine"))?, chunks)?;
                let complete = views.0.iter().find(|view| view.id == id).and_then(|view| view.complete_through);
                let is_continued = position < last || with_tails.contains(&id);
                if is_continued && complete.is_some_and(|complete| batch.min_time() > complete) {
                    continue;
                }
                gathered.entry((id, layout.clone())).or_default().add(through, part, batch.slice(range));
            }
        }
        Ok(())
    }
}

fn open(schema: &Schema, chunks: Vec<(ChunkSummary, Box<dyn ChunkSource>)>) -> trace::Result<Batch> {
    let chunks = chunks.into_iter().map(|(summary, source)| Chunk::stored(schema, summary, source));
    Batch::from_stored(schema, chunks.collect::<trace::Result<_>>()?)
}

/// The views that a chain has all of, as its last snapshot describes them, each with the last snapshot that had it whole.
fn whole_views(chain: &[StoredSnapshot]) -> Vec<(SavedView, usize)> {
    let mut known = BTreeMap::<ArrangementId, (&SavedView, Time, usize)>::new();
    for (position, snapshot) in chain.iter().enumerate() {
        let continued = snapshot.views.0.iter().filter_map(|view| {
            let (since, first) = match known.get(&view.id) {
                _ if view.is_whole => (view.since, position),
                Some(&(_, since, first)) => (view.since.max(since), first),
                None => return None,
            };
            Some((view.id, (view, since, first)))
        });
        known = continued.collect();
    }
    known.into_values().map(|(view, since, first)| (SavedView { since, ..view.clone() }, first)).collect()
}
