//! Amends a plan so that it does not wait for nodes that are *passed over*, whose disks have failed to take new copies.
//!
//! Such a node keeps the shards that it owns and the copies that it has whole. Where it would have to fill a copy, another
//! node *stands in* for it, if any can. Only goals are amended, so no copy is dropped before its stand-in is whole.

use std::collections::BTreeMap;

use super::Site;
use super::balance::Loads;
use super::neighbours::Ring;
use crate::topology::machines;
use crate::{Goal, NodeId, Owner, Shard, Topology};

impl Site<'_> {
    fn stays(&self, node: NodeId) -> bool {
        !self.draining.contains(&self.members[node.index()].address)
    }

    /// Whether `node` is passed over, and has no whole copy of `shard`.
    fn is_stuck(&self, shard: &Shard, node: NodeId) -> bool {
        self.passed_over.contains(&self.members[node.index()].address)
            && !shard.replica_on(node).is_some_and(|copy| copy.whole)
    }

    /// Whether a copy on `node` would add a machine to `set`, and one that is wanted.
    fn has_vacancy(&self, set: &[NodeId], node: NodeId) -> bool {
        let machine = |node: NodeId| &self.members[node.index()].machine;
        set.len() < self.copies as usize && set.iter().all(|other| machine(*other) != machine(node))
    }

    /// The nodes that could hold `shard` beside those in `set`.
    fn stand_ins(&self, shard: &Shard, set: &[NodeId]) -> impl Iterator<Item = NodeId> {
        let nodes = (0..self.members.len() as u32).map(NodeId);
        nodes.filter(move |node| self.has_vacancy(set, *node) && self.stays(*node) && !self.is_stuck(shard, *node))
    }
}

/// The copies that must be whole before the switch to `goal`: all but that of an owner which has a stand-in.
pub(super) fn awaited(topology: &Topology, goal: &Goal) -> Vec<NodeId> {
    let machines = |nodes: &[NodeId]| machines(nodes.iter().map(|node| topology.member(*node)));
    let others = Vec::from_iter(goal.copies.iter().copied().filter(|node| *node != goal.owner.node));
    let has_stand_in = machines(&others) >= machines(&goal.copies).min(topology.copies as usize);
    if has_stand_in { others } else { goal.copies.clone() }
}

/// Whether a shard waits for a node that `site` passes over, though another could stand in. It never holds right after a
/// [`super::repair`] for that site.
pub(crate) fn can_stand_in(topology: &Topology, site: &Site) -> bool {
    topology.shards.iter().any(|shard| {
        let present = || shard.copies.iter().map(|copy| copy.node).collect();
        let planned = shard.goal.as_ref().map_or_else(present, |goal| awaited(topology, goal));
        let (stuck, sound): (Vec<_>, Vec<_>) = planned.into_iter().partition(|node| site.is_stuck(shard, *node));
        !stuck.is_empty() && site.stand_ins(shard, &sound).next().is_some()
    })
}

/// A shard stays with its owner rather than move to one that is stuck. If its owner is leaving, it goes to the least loaded.
pub(super) fn amend_owners(site: &Site, shards: &[Shard], owners: &mut [Owner]) {
    let mut loads = Loads::new(site);
    let mut homeless = Vec::new();
    for (shard, owner) in shards.iter().zip(owners) {
        if site.is_stuck(shard, owner.node) && owner.node != shard.owner.node {
            if !site.stays(shard.owner.node) {
                homeless.push((shard, owner));
                continue;
            }
            *owner = shard.owner;
        }
        loads.add(*owner, shard.range);
    }
    for (shard, owner) in homeless {
        let new_owners = Vec::from_iter(site.stand_ins(shard, &[]));
        if !new_owners.is_empty() {
            *owner = loads.least_loaded_of(&new_owners);
        }
        loads.add(*owner, shard.range);
    }
}

/// Replaces the stuck nodes in `set`: with the first of `holders` that will do, or else with one of the owner's neighbours,
/// or with any node, and above all in a zone that lacks a copy. The owner, which comes first, stays beside its stand-in. `uses` counts how often each has stood in.
pub(super) fn amend_replicas(
    site: &Site,
    shard: &Shard,
    set: &mut Vec<NodeId>,
    holders: &[NodeId],
    ring: &Ring,
    uses: &mut BTreeMap<NodeId, usize>,
) {
    let owner = set[0];
    let stuck = Vec::from_iter(set.extract_if(.., |node| site.is_stuck(shard, *node)));
    if stuck.is_empty() {
        return;
    }
    loop {
        let rank = |node: &NodeId| {
            let as_holder = holders.iter().position(|holder| holder == node).unwrap_or(holders.len());
            (!ring.fits(set, *node), as_holder, !ring.neighbours(owner).contains(node), uses.get(node).copied())
        };
        let Some(stand_in) = site.stand_ins(shard, set).min_by_key(rank) else { break };
        *uses.entry(stand_in).or_default() += 1;
        set.push(stand_in);
    }
    for node in stuck {
        if site.has_vacancy(set, node) {
            set.push(node);
        }
    }
    if !set.contains(&owner) {
        set.push(owner);
    }
}
