//! When the gap that this node's absence left has been made up for, so that another machine may be taken away.
//!
//! It is once no shard lacks a copy that it could have. A node that came back with all its own copies whole left no gap,
//! as after a cold start. Later failures of others don't take it back: each of those nodes answers for its own. But one
//! that was paused or cut off returns with no whole copy, and has a new gap to answer for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use control::{Replica, Shard, Topology};

use crate::start::Parts;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Keeps [`Parts::has_healed`].
pub async fn watch(parts: Arc<Parts>) {
    let own = own_copies(&parts, &*ready_topology(&parts).await);
    let mut has_gap = own.is_empty() || own.iter().any(|copy| !copy.whole);
    let mut last_seen = None;
    loop {
        let topology = ready_topology(&parts).await;
        // A look goes through all the cluster's shards.
        if last_seen.replace(topology.clone()).is_none_or(|last| !Arc::ptr_eq(&last, &topology)) {
            has_gap = has_gap && lacks_copies(&topology) || has_returned(&parts, &topology);
            parts.has_healed.store(!has_gap, Relaxed);
        }
        host::next_beat(LOOK_EVERY).await;
    }
}

/// It looks for itself, since a node is ready before [`watch`] has seen it return.
pub fn has_healed(parts: &Parts) -> bool {
    parts.core.control.outlook().topology.is_some_and(|topology| !has_returned(parts, &topology))
        && parts.has_healed.load(Relaxed)
}

fn has_returned(parts: &Parts, topology: &Topology) -> bool {
    own_copies(parts, topology).iter().all(|copy| !copy.whole) && lacks_copies(topology)
}

fn own_copies(parts: &Parts, topology: &Topology) -> Vec<Replica> {
    let me = topology.node_at(&parts.config.address);
    topology.shards.iter().filter_map(|shard| shard.replica_on(me?)).collect()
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
