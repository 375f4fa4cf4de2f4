//! What each worker says at the end of a stage, and all workers know by the start of the next.
//!
//! Merging is commutative, associative and idempotent. So every worker ends with the same stage summary, by
//! whatever paths the others' reached it, and can decide on it with no coordinator.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use repr::{ArrangementId, HashRanges, Time, WorkerId};
use serde::{Deserialize, Serialize};

use crate::conditional::{Refusal, WriteId};
use crate::fault::{Fault, Result};
use crate::hot::{HotKeys, Weights};
use crate::layout::{Fallback, Holdings};
use crate::plan::Plan;
use crate::reduce::Aliases;

/// For each checkpoint and each view that it may have as of an earlier time, the earliest such time.
pub(crate) type SavedTimes = BTreeMap<(Time, ArrangementId), Time>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StageSummary {
    /// Arrangements for which some worker sent updates.
    pub changed: BTreeSet<ArrangementId>,
    /// Arrangements that some worker can't advance in this round.
    pub left: BTreeSet<ArrangementId>,
    /// For each arrangement being built, the latest time before which some worker merged its history.
    pub floors: BTreeMap<ArrangementId, Time>,
    /// In a pass: the key hashes that the workers scan or reduce.
    pub covered: HashRanges,
    /// In an iteration: the least depth that some worker has on each recursion's agenda.
    pub least_depths: BTreeMap<ArrangementId, i32>,
    /// A tick's first stage: the views that have had a fault.
    pub faults: BTreeMap<ArrangementId, String>,
    /// A tick's first stage: the views that failed for lack of memory, and that some worker would try again.
    pub might_fit: BTreeSet<ArrangementId>,
    /// A tick's first stage: the views whose background rounds some worker has not finished.
    pub in_background: BTreeSet<ArrangementId>,
    /// A tick's first stage: the views that have cost some worker more to catch up than their input has earned them.
    pub costly: BTreeSet<ArrangementId>,
    /// A tick's first stage: whether some worker began it before the last tick was reopened, if it was. That worker could
    /// not name the views that were then sent to the background.
    pub may_predate_reopening: bool,
    /// A tick's first stage: the most input that one worker admitted.
    pub input_updates: usize,
    /// A tick's first stage: the views that follow the input, and that some worker did not derive from its own.
    pub underived: BTreeSet<ArrangementId>,
    /// A tick's first stage: whether some worker owned far less of the last tick's input than another admitted.
    pub was_input_uneven: bool,
    /// A tick's first stage: the producers that some upserts name by an alias.
    pub aliases: Aliases,
    /// A tick's first stage: whether some worker sent conditional writes.
    pub has_conditional_writes: bool,
    /// A tick's first stage: whether one owner may accept an insert that another refuses.
    pub has_insert_of_several_rows: bool,
    /// A tick's first stage: the tables whose staged writes take effect.
    pub published: BTreeSet<ArrangementId>,
    /// A tick's verdict: the inserts that some owner has refused.
    pub refusals: BTreeMap<WriteId, Refusal>,
    /// The first stage after a change of plan: the workers that have each plan, by its fingerprint.
    pub plans: BTreeMap<u64, BTreeSet<WorkerId>>,
    /// A generation's first stage summary: the programs that the workers run.
    pub programs: BTreeSet<u64>,
    /// A generation's first stage summary: the arrangements that are in every worker's plan.
    pub planned_by_all: Option<BTreeSet<ArrangementId>>,
    /// A generation's first stage summary: what the workers have of each view.
    pub holdings: BTreeMap<ArrangementId, Holdings>,
    /// A generation's first stage summary: the latest time before which some worker has merged each arrangement's history.
    pub latest_since: BTreeMap<ArrangementId, Time>,
    /// A generation's first stage summary: how far back the views go that checkpoints have as of earlier times.
    pub saved_times: SavedTimes,
    /// A generation's first stage summary: why some worker has let go of the history since the last checkpoint.
    pub history_lost: Option<Fallback>,
    /// A first stage: the earliest history that some worker keeps or wants.
    pub kept_since: BTreeMap<ArrangementId, Time>,
    /// A generation's first stage summary: the splits of each table, from the one worker that has their record.
    pub splits: BTreeMap<ArrangementId, HotKeys>,
    /// A tick's first stage: the heaviest keys, and what they are measured against.
    pub weights: BTreeMap<ArrangementId, Weights>,
    /// A tick's first stage, at a review: the least memory that some node can spare for moving keys.
    pub spare_bytes: Option<usize>,
    /// The homes of keys that some worker's sample finds hot.
    pub hot: BTreeSet<(ArrangementId, u64)>,
    /// The homes of spread keys that some worker would keep so.
    pub warm: BTreeSet<(ArrangementId, u64)>,
}

impl StageSummary {
    pub fn merge(&mut self, other: StageSummary) {
        self.changed.extend(other.changed);
        self.left.extend(other.left);
        merge_by(&mut self.floors, other.floors, Ord::max);
        self.covered = self.covered.union(&other.covered);
        merge_by(&mut self.least_depths, other.least_depths, Ord::min);
        merge_by(&mut self.faults, other.faults, Ord::min);
        self.might_fit.extend(other.might_fit);
        self.in_background.extend(other.in_background);
        self.costly.extend(other.costly);
        self.may_predate_reopening |= other.may_predate_reopening;
        self.input_updates = self.input_updates.max(other.input_updates);
        self.underived.extend(other.underived);
        self.was_input_uneven |= other.was_input_uneven;
        self.aliases.merge(other.aliases);
        self.has_conditional_writes |= other.has_conditional_writes;
        self.has_insert_of_several_rows |= other.has_insert_of_several_rows;
        self.published.extend(other.published);
        merge_by(&mut self.refusals, other.refusals, Ord::max);
        other.plans.into_iter().for_each(|(plan, workers)| self.plans.entry(plan).or_default().extend(workers));
        self.programs.extend(other.programs);
        self.planned_by_all = self.planned_by_all.take().into_iter().chain(other.planned_by_all).reduce(|a, b| &a & &b);
        merge_by(&mut self.holdings, other.holdings, Holdings::merge);
        merge_by(&mut self.latest_since, other.latest_since, Ord::max);
        merge_by(&mut self.saved_times, other.saved_times, Ord::min);
        self.history_lost = self.history_lost.max(other.history_lost);
        merge_by(&mut self.kept_since, other.kept_since, Ord::min);
        self.splits.extend(other.splits);
        merge_by(&mut self.weights, other.weights, Weights::merge);
        self.spare_bytes = self.spare_bytes.into_iter().chain(other.spare_bytes).min();
        self.hot.extend(other.hot);
        self.warm.extend(other.warm);
    }

    /// Fails unless `me` has the plan that most workers have. The others can then finish no round that needs it, and
    /// can go on in a generation without it.
    pub fn check_plan(&self, me: WorkerId) -> Result<()> {
        match self.plans.values().max_by_key(|workers| workers.len()) {
            Some(most) if self.plans.len() > 1 && !most.contains(&me) => Err(Fault(format!(
                "it plans the views differently from {} other workers; run the same build on every node",
                most.len()
            ))),
            _ => Ok(()),
        }
    }

    /// Those of `plan`'s arrangements that some worker lacks, though all run one program. No restart would mend that.
    pub fn disputed(&self, plan: &Plan) -> Vec<ArrangementId> {
        let Some(agreed) = self.planned_by_all.as_ref().filter(|_| self.programs.len() == 1) else { return Vec::new() };
        plan.arrangements().map(|(id, _)| id).filter(|id| !agreed.contains(id)).collect()
    }

    /// A stage summary that says nothing takes no bytes.
    pub fn encode(&self) -> Bytes {
        if *self == StageSummary::default() {
            return Bytes::new();
        }
        postcard::to_stdvec(self).expect("sets and numbers serialise").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<StageSummary> {
        if bytes.is_empty() {
            return Ok(StageSummary::default());
        }
        postcard::from_bytes(bytes).map_err(|error| Fault(format!("a peer's note is damaged: {error}")))
    }
}

fn merge_by<K: Ord, V>(own: &mut BTreeMap<K, V>, other: BTreeMap<K, V>, pick: fn(V, V) -> V) {
    for (id, value) in other {
        let value = match own.remove(&id) {
            Some(known) => pick(known, value),
            None => value,
        };
        own.insert(id, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<StageSummary>("note").assert_unchanged("note");
    }
}
