//! Merges the batches that a stage brings for one spine into one, in bounded steps.
//!
//! A tick's few batches are merged once, at the end. A build's thousands are merged in tiers as they
//! come, so no merge is wider than [`FAN_IN`] batches a tier.
//!
//! Batches of huge rows are merged two at a time, so that the many copies of one that a join can make add up as they
//! come, and are not all held at once.
//!
//! A pass can't be cut within a key. So what a pass brings, or makes, goes to disk once it is well over what was meant.

use std::sync::Arc;

use trace::{Batch, Chunk, Fuel, Merge, Schema};

const FAN_IN: usize = 32;
/// A merge holds some chunks of each batch that is on disk.
const SPILLED_FAN_IN: usize = 8;
/// A copy of a smaller row in each of [`FAN_IN`] batches comes to some tens of megabytes.
const HUGE_ROW_BYTES: usize = 1 << 20;
const STEP_FUEL: Fuel = Fuel(100_000);

/// Writes chunks to disk at once, and puts cold ones in their place. It leaves those that it can't write.
pub type SpillChunks = Arc<dyn Fn(&mut [Chunk]) + Send + Sync>;

/// Where a buffer puts what it should not keep in memory.
#[derive(Clone)]
pub(crate) struct Spillway {
    pub spill: SpillChunks,
    pub max_resident_bytes: usize,
    /// A buffer that is larger spills no more, so that a view which explodes can't fill the disk.
    pub max_bytes: usize,
}

pub(crate) struct MergeBuffer {
    schema: Schema,
    tiers: Vec<Vec<Batch>>,
    /// The merge under way, and the tier that its result joins.
    merging: Option<(Merge, usize)>,
    /// What that merge began with.
    merging_bytes: usize,
    spillway: Option<Spillway>,
    fan_in: usize,
    step_updates: usize,
}

impl MergeBuffer {
    pub fn new(schema: &Schema) -> MergeBuffer {
        MergeBuffer {
            schema: schema.clone(),
            tiers: Vec::new(),
            merging: None,
            merging_bytes: 0,
            spillway: None,
            fan_in: FAN_IN,
            step_updates: 0,
        }
    }

    pub fn spilling(self, spillway: Option<Spillway>) -> MergeBuffer {
        MergeBuffer { spillway, ..self }
    }

    pub fn with_fan_in(self, fan_in: usize) -> MergeBuffer {
        MergeBuffer { fan_in, ..self }
    }

    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// About how many updates a step of its last merge takes.
    pub fn step_updates(&self) -> usize {
        self.step_updates
    }

    fn begin_merge(&mut self, batches: Vec<Batch>) -> Merge {
        self.merging_bytes = batches.iter().map(Batch::size_bytes).sum();
        self.step_updates = batches.iter().map(|batch| batch.fuel().0).sum::<usize>().min(STEP_FUEL.0);
        Merge::new(&self.schema, batches)
    }

    pub fn push(&mut self, batch: Batch) {
        self.add(batch, 0);
    }

    /// The memory that it takes.
    pub fn size_bytes(&self) -> usize {
        self.waiting(Batch::resident_bytes) + self.merging.as_ref().map_or(0, |(merge, _)| merge.resident_bytes())
    }

    fn waiting(&self, bytes: fn(&Batch) -> usize) -> usize {
        self.tiers.iter().flatten().map(bytes).sum()
    }

    fn spill(&mut self) {
        let has_room = |it: &&Spillway| self.waiting(Batch::size_bytes) + self.merging_bytes <= it.max_bytes;
        let Some(Spillway { spill, max_resident_bytes, .. }) = self.spillway.as_ref().filter(has_room) else { return };
        if self.waiting(Batch::resident_bytes) > *max_resident_bytes {
            self.tiers.iter_mut().flatten().for_each(|batch| batch.spill(&**spill));
            self.fan_in = SPILLED_FAN_IN;
        }
        self.merging.iter_mut().for_each(|(merge, _)| merge.spill(*max_resident_bytes, &**spill));
    }

    fn add(&mut self, batch: Batch, tier: usize) {
        self.tiers.resize(self.tiers.len().max(tier + 1), Vec::new());
        self.tiers[tier].push(batch);
        self.spill();
    }

    pub fn has_work(&self) -> bool {
        self.merging.is_some() || self.tiers.iter().any(|tier| tier.len() >= self.fan_in || has_huge_pair(tier))
    }

    /// Does a step of merging if a tier is full, and says whether it did.
    pub fn work(&mut self) -> bool {
        let merging = self.merging.take().or_else(|| {
            let (batches, tier) =
                self.tiers.iter_mut().zip(0..).find_map(|(tier, at)| Some((take_due(tier, self.fan_in)?, at)))?;
            Some((self.begin_merge(batches), tier + 1))
        });
        let Some((mut merge, tier)) = merging else { return false };
        if merge.work(STEP_FUEL) {
            self.merging = Some((merge, tier));
            self.spill();
        } else {
            self.merging_bytes = 0;
            self.add(merge.finish(), tier);
        }
        true
    }

    /// The batches as they are, once there is no [work](Self::work) left.
    pub fn batches(&self) -> Vec<Batch> {
        assert!(self.merging.is_none(), "a merge is under way");
        self.tiers.concat()
    }

    /// Does a step towards one batch, and gives it once it is there.
    pub fn close(&mut self) -> Option<Batch> {
        if self.work() {
            return None;
        }
        let mut batches: Vec<Batch> = self.tiers.drain(..).flatten().collect();
        if batches.len() <= 1 {
            return Some(batches.pop().unwrap_or_else(|| Batch::empty(&self.schema)));
        }
        self.merging = Some((self.begin_merge(batches), 0));
        None
    }
}

/// Removes the batches of `tier` that should be merged now, if there are any.
fn take_due(tier: &mut Vec<Batch>, fan_in: usize) -> Option<Vec<Batch>> {
    if has_huge_pair(tier) {
        return Some(tier.extract_if(.., |batch| has_huge_rows(batch)).take(2).collect());
    }
    (tier.len() >= fan_in).then(|| std::mem::take(tier))
}

fn has_huge_pair(tier: &[Batch]) -> bool {
    tier.iter().filter(|batch| has_huge_rows(batch)).count() >= 2
}

fn has_huge_rows(batch: &Batch) -> bool {
    batch.size_bytes() > HUGE_ROW_BYTES * batch.len().max(1)
}
