//! Merges the batches that a stage brings for one spine into one, in bounded steps.
//!
//! A tick's few batches are merged once, at the end. A build's thousands are merged in tiers as they
//! come, so no merge is wider than [`FAN_IN`] batches a tier.
//!
//! Batches of huge rows are merged two at a time, so that the many copies of one that a join can make add up as they
//! come, and are not all held at once.

use trace::{Batch, Fuel, Merge, Schema};

const FAN_IN: usize = 32;
/// A copy of a smaller row in each of [`FAN_IN`] batches comes to some tens of megabytes.
const HUGE_ROW_BYTES: usize = 1 << 20;
const STEP_FUEL: Fuel = Fuel(100_000);

pub(crate) struct MergeBuffer {
    schema: Schema,
    tiers: Vec<Vec<Batch>>,
    /// The merge under way, and the tier that its result joins.
    merging: Option<(Merge, usize)>,
    /// What that merge began with.
    merging_bytes: usize,
}

impl MergeBuffer {
    pub fn new(schema: &Schema) -> MergeBuffer {
        MergeBuffer { schema: schema.clone(), tiers: Vec::new(), merging: None, merging_bytes: 0 }
    }

    pub fn push(&mut self, batch: Batch) {
        self.add(batch, 0);
    }

    pub fn size_bytes(&self) -> usize {
        self.tiers.iter().flatten().map(Batch::size_bytes).sum::<usize>() + self.merging_bytes
    }

    fn add(&mut self, batch: Batch, tier: usize) {
        self.tiers.resize(self.tiers.len().max(tier + 1), Vec::new());
        self.tiers[tier].push(batch);
    }

    pub fn has_work(&self) -> bool {
        self.merging.is_some() || self.tiers.iter().any(|tier| tier.len() >= FAN_IN || has_huge_pair(tier))
    }

    /// Does a step of merging if a tier is full, and says whether it did.
    pub fn work(&mut self) -> bool {
        let merging = self.merging.take().or_else(|| {
            let (batches, tier) = self.tiers.iter_mut().zip(0..).find_map(|(tier, at)| Some((take_due(tier)?, at)))?;
            self.merging_bytes = batches.iter().map(Batch::size_bytes).sum();
            Some((Merge::new(&self.schema, batches), tier + 1))
        });
        let Some((mut merge, tier)) = merging else { return false };
        if merge.work(STEP_FUEL) {
            self.merging = Some((merge, tier));
        } else {
            self.merging_bytes = 0;
            self.add(merge.finish(), tier);
        }
        true
    }

    /// The batches as they are, once there is no [work](Self::work) left.
    pub fn into_batches(self) -> Vec<Batch> {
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
        self.merging_bytes = batches.iter().map(Batch::size_bytes).sum();
        self.merging = Some((Merge::new(&self.schema, batches), 0));
        None
    }
}

/// Removes the batches of `tier` that should be merged now, if there are any.
fn take_due(tier: &mut Vec<Batch>) -> Option<Vec<Batch>> {
    if has_huge_pair(tier) {
        return Some(tier.extract_if(.., |batch| has_huge_rows(batch)).take(2).collect());
    }
    (tier.len() >= FAN_IN).then(|| std::mem::take(tier))
}

fn has_huge_pair(tier: &[Batch]) -> bool {
    tier.iter().filter(|batch| has_huge_rows(batch)).count() >= 2
}

fn has_huge_rows(batch: &Batch) -> bool {
    batch.size_bytes() > HUGE_ROW_BYTES * batch.len().max(1)
}
