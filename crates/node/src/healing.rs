//! When the gap that this node's last process left has been made up for, so that another machine may be taken away.
//!
//! It is once no shard lacks a copy that it could have. A node that came back with all its own copies whole left no gap,
//! as after a cold start. Later failures of others don't take it back: each of those nodes answers for its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use control::{Shard, Topology};

use crate::start::Parts;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Sets [`Parts::has_healed`] when it has, and ends.
pub async fn watch(parts: Arc<Parts>) {
    let first = ready_topology(&parts).await;
    let me = first.node_at(&parts.config.address);
    let own = Vec::from_iter(first.shards.iter().filter_map(|shard| shard.replica_on(me?)));
    if own.is_empty() || own.iter().any(|copy| !copy.whole) {
        while lacks_copies(&*ready_topology(&parts).await) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
    parts.has_healed.store(true, Relaxed);
}

/// Until a generation is ready, it may count copies that are lost.
async fn ready_topology(parts: &Parts) -> Arc<Topology> {
    loop {
        let outlook = parts.core.control.outlook();
        match outlook.topology {
            Some(topology) if outlook.ready => return topology,
            _ => tokio::time::sleep(LOOK_EVERY).await,
        }
    }
}

fn lacks_copies(topology: &Topology) -> bool {
    let machines = BTreeSet::from_iter(topology.members.iter().map(|member| &member.machine)).len();
    let could_have_more = |shard: &Shard| {
        let whole = shard.copies.iter().filter(|copy| copy.whole);
        BTreeSet::from_iter(whole.map(|copy| &topology.member(copy.node).machine)).len() < machines
    };
    topology.shards.iter().any(|shard| topology.is_short_of_copies(shard) && could_have_more(shard))
}
