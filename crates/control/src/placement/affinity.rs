//! Says where shards would best go, because their data is there already or on its way.
//!
//! A node that returns is offered the shards that its disk still has, and a move that has begun keeps its goal. So the next
//! trouble undoes no filling. These are only preferences: shares stay as even as without them, and a replica counts as
//! whole only when its node says so.

use std::ops::Range;

use repr::HashRange;

use super::Holders;
use super::Site;
use super::balance::{Offer, run_lengths};
use super::neighbours::Ring;
use crate::{Member, NodeId, Shard};

/// The members that are returning with snapshots of `shard`.
pub(super) fn returning(site: &Site, shard: &Shard) -> Vec<NodeId> {
    let holding = site.returning.iter().filter(|(_, held)| held.covers(shard.range));
    holding.map(|(node, _)| *node).collect()
}

/// The changes of owner that need least copying, best first.
pub(super) fn offers(site: &Site, ring: &Ring, shards: &[(Shard, &Holders)]) -> Vec<Offer> {
    let runs = run_lengths(&Vec::from_iter(shards.iter().map(|(shard, _)| (shard.range, shard.owner))));
    let homes = homes(site);
    let mut begun = Vec::new();
    let mut returns = Vec::new();
    for (position, (shard, held)) in shards.iter().enumerate() {
        let offer = |to| Offer { shard: position, to };
        let middle = u128::from(shard.range.first) + shard.range.width() / 2;
        let is_away = |node: NodeId| !homes[node.index()].contains(&middle);
        let goal_owner = held.goal_owner.filter(|node| *node != shard.owner.node);
        begun.extend(goal_owner.map(|node| (is_away(node), offer(node))));
        for &node in &held.returning {
            // A node's own shards were backed by its neighbours, and now lie apart from the rest of their owners'.
            let strangers = held.copies.iter().filter(|copy| !ring.neighbours(node).contains(&copy.node)).count();
            let is_with_stranger = !ring.neighbours(node).contains(&shard.owner.node);
            returns.push(((is_with_stranger, is_away(node), runs[position], strangers), offer(node)));
        }
    }
    returns.sort_by_key(|(cost, _)| *cost);
    begun.sort_by_key(|(cost, _)| *cost);
    begun.into_iter().map(|(_, offer)| offer).chain(returns.into_iter().map(|(_, offer)| offer)).collect()
}

/// The key hashes that each member would own in a new cluster. Unless the members have changed, it owned those before.
fn homes(site: &Site) -> Vec<Range<u128>> {
    let workers: u128 = site.members.iter().map(|member| u128::from(member.workers)).sum();
    let mut end = 0;
    let home = |member: &Member| {
        let start = end;
        end += HashRange::ALL.width() * u128::from(member.workers) / workers;
        start..end
    };
    site.members.iter().map(home).collect()
}

/// The nodes that should keep or get replicas of a shard that `owner` is to have, best first.
pub(super) fn replicas(shard: &Shard, held: &Holders, owner: NodeId) -> Vec<NodeId> {
    let mut nodes = held.returning.clone();
    if held.goal_owner == Some(owner) {
        nodes.extend(&held.goal_replicas);
    }
    nodes.extend(held.best_first());
    nodes.extend(shard.copies.iter().map(|copy| copy.node));
    nodes
}
