//! Fetches the snapshots that this node's replicas lack, up to the last checkpoint, and if need be the ticks after that.
//!
//! Shards with the fewest whole replicas go first, several at once, and never wait for a less urgent one. A fill outlives
//! generations, for as long as this node mirrors the shard and its source is a member. It never chases checkpoints:
//! every replica takes each new snapshot as it is written, whether or not it has the older ones yet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use control::{Checkpoints, NodeId, Owner, Shard};
use repr::HashRange;
use tokio::task::JoinSet;

use super::mirror::Wanted;
use super::{Replication, SHARDS_AT_ONCE_A_WORKER, checkpoint, end_of, keeper, missed, promote};
use crate::core::{LocalTopology, Progress};

/// Fills begin once the views are fresh again, or when the generation is this old.
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(1);
const MAX_MOVE_DELAY: Duration = Duration::from_secs(3);
/// A checkpoint has usually made up for missed ticks before a generation is this old.
const MAX_WAIT_FOR_CHECKPOINT: Duration = Duration::from_secs(1);

/// The most urgent sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// The shard is short of replicas, and other nodes have so many whole.
    Repair { whole: usize },
    /// The shard is safe without this replica.
    Move,
}

#[derive(Clone, Copy, Debug)]
struct Fill {
    urgency: Urgency,
    source: Owner,
}

impl Fill {
    fn of(shard: &Shard, me: NodeId, copies: u32) -> Self {
        let whole = shard.copies.iter().filter(|copy| copy.whole && copy.node != me).count();
        let urgency = if whole < copies as usize { Urgency::Repair { whole } } else { Urgency::Move };
        Self { urgency, source: shard.owner }
    }

    /// One worker's shards come one at a time. That spreads the reading, and the parts of a shard that has been split
    /// would each fetch the files that they share.
    fn may_begin<'a>(&self, under_way: impl Iterator<Item = &'a Fill>, workers: usize) -> bool {
        let ahead = Vec::from_iter(under_way.filter(|other| other.urgency <= self.urgency));
        let max_fills = if self.urgency == Urgency::Move { workers } else { SHARDS_AT_ONCE_A_WORKER * workers };
        ahead.len() < max_fills && ahead.iter().all(|other| other.source != self.source)
    }
}

/// Runs for as long as the node.
pub(super) async fn fill_replicas(core: Arc<Replication>) {
    let mut under_way = BTreeMap::<HashRange, Fill>::new();
    let mut tasks = JoinSet::new();
    loop {
        let progress = core.until(keeper::has_committed).await;
        let local_topology = progress.local_topology.expect("it has committed");
        let mut waiting = most_urgent_first(&local_topology);
        waiting.retain(|(fill, shard)| {
            let has_work =
                || is_behind(&core, shard.range) || needs_ticks(&core, shard, local_topology.me, fill.urgency);
            !under_way.contains_key(&shard.range) && has_work()
        });

        // A fill that fails is tried again only in the next period.
        let period_end = Instant::now() + keeper::PERIOD;
        loop {
            waiting.retain(|(fill, shard)| {
                let begins = fill.may_begin(under_way.values(), core.workers.count());
                if begins {
                    under_way.insert(shard.range, *fill);
                    tasks.spawn(run(core.clone(), local_topology.clone(), shard.clone(), fill.urgency));
                }
                !begins
            });
            tokio::select! {
                biased;
                Some(ended) = tasks.join_next() => match ended {
                    Ok(range) => _ = under_way.remove(&range),
                    Err(error) if error.is_cancelled() => return,
                    Err(error) => std::panic::resume_unwind(error.into_panic()),
                },
                () = tokio::time::sleep_until(period_end.into()) => break,
            }
        }
    }
}

fn most_urgent_first(local_topology: &LocalTopology) -> Vec<(Fill, Shard)> {
    let LocalTopology { topology, me, .. } = local_topology;
    let mirrored = keeper::mirrored(local_topology).into_iter();
    let mut fills = Vec::from_iter(mirrored.map(|shard| (Fill::of(&shard, *me, topology.copies), shard)));
    // A node that has returned may have made its replacement needless.
    let is_dropped = |shard: &Shard| shard.goal.as_ref().is_some_and(|goal| !goal.copies.contains(me));
    fills.retain(|(fill, shard)| fill.urgency != Urgency::Move || !is_dropped(shard));
    // Among equals, those that this node is to own relieve the others soonest.
    let is_for_another = |shard: &Shard| shard.goal.as_ref().is_none_or(|goal| goal.owner.node != *me);
    fills.sort_by_key(|(fill, shard)| (fill.urgency, is_for_another(shard)));
    fills
}

pub(super) fn is_behind(core: &Replication, range: HashRange) -> bool {
    let Checkpoints { saved, target, .. } = core.progress.borrow().checkpoints;
    let has_new_base = core.store.pending(range, target).is_some_and(|next| next.description().parent.is_none());
    !has_new_base && core.store.pending(range, saved).is_none() && end_of(&core.store.chain(range)) < saved
}

/// Whether this node's replica should not wait for the next checkpoint to become whole.
fn needs_ticks(core: &Replication, shard: &Shard, me: NodeId, urgency: Urgency) -> bool {
    urgency != Urgency::Move
        && shard.replica_on(me).is_some_and(|copy| !copy.whole)
        && core.keeping.lock().entered.elapsed() >= MAX_WAIT_FOR_CHECKPOINT
        && !core.disk_usage().is_short()
}

async fn run(core: Arc<Replication>, local_topology: LocalTopology, shard: Shard, urgency: Urgency) -> HashRange {
    let source = local_topology.topology.member(shard.owner.node);
    let is_of_use = |LocalTopology { topology, me, .. }: &LocalTopology| {
        let mut parts = topology.shards_in(shard.range).iter();
        parts.any(|part| keeper::is_mirrored(part, *me)) && topology.members.contains(source)
    };
    // Between two generations there is no topology.
    let is_over = |progress: &Progress| !progress.local_topology.as_ref().is_none_or(is_of_use);
    tokio::select! {
        biased;
        _ = core.until(is_over) => {}
        () = fetch(&core, &local_topology, &shard, urgency) => {}
    }
    shard.range
}

async fn fetch(core: &Replication, local_topology: &LocalTopology, shard: &Shard, urgency: Urgency) {
    let max_delay = match urgency {
        Urgency::Repair { whole: 0 | 1 } => Duration::ZERO,
        Urgency::Repair { .. } => MAX_REPAIR_DELAY,
        Urgency::Move => MAX_MOVE_DELAY,
    };
    checkpoint::give_way_to_takeover(core, 0, max_delay).await;
    let was_behind = is_behind(core, shard.range);
    let has_owners_chain = was_behind && keeper::fetch(core, local_topology, shard, Wanted::Chain).await;
    let saved = core.progress.borrow().checkpoints.saved;
    promote(core, saved).await;
    if (has_owners_chain || !was_behind) && needs_ticks(core, shard, local_topology.me, urgency) {
        match missed::fetch(core, local_topology, shard).await {
            Ok(()) if has_owners_chain => core.keeping.lock().level_with_owner.insert(shard.range),
            Ok(()) => {}
            Err(error) => {
                tracing::debug!(range = %shard.range, error = format!("{error:#}"), "missed ticks are left to a checkpoint");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use control::Replica;

    use super::*;

    const ME: NodeId = NodeId(9);

    /// Of a shard that `source` owns, and that so many others have whole.
    fn fill(source: u32, whole: u32) -> Fill {
        let copies = (0..whole).map(NodeId).chain([ME]).map(|node| Replica { node, whole: true }).collect();
        let owner = Owner { node: NodeId(source), worker: 0 };
        Fill::of(&Shard { range: HashRange::ALL, owner, copies, former: Vec::new(), goal: None }, ME, 3)
    }

    #[test]
    fn an_endangered_shard_waits_for_no_safer_one() {
        let busy = |whole| [fill(0, whole), fill(1, whole)];
        for (whole, ahead, begins) in [(1, 2, true), (2, 3, true), (2, 2, false), (2, 1, false), (3, 2, false)] {
            assert_eq!(fill(2, whole).may_begin(busy(ahead).iter(), 1), begins, "{whole} behind {ahead}");
        }
    }

    #[test]
    fn repairs_run_side_by_side_if_their_sources_differ() {
        assert!(fill(1, 2).may_begin([fill(0, 2)].iter(), 1));
        assert!(!fill(0, 2).may_begin([fill(0, 2)].iter(), 1));
    }
}
