//! Says whether the cluster can do without some members that are only slow.
//!
//! Shedding never costs a shard more than one of its whole copies, which the node that is shed still holds meanwhile.
//! It leaves enough machines for all the copies, and room on each new owner for what it inherits.

use std::collections::BTreeSet;

use crate::topology::machines;
use crate::{Measurements, NodeId, Remedy, Shard, Space, Topology};

/// Shards are not shared out exactly evenly, and are held twice for a moment as they are merged.
const MARGIN: f64 = 1.25;

/// Why the members in `leaving` must stay, if they must. `measured` is by [`NodeId`].
pub(super) fn objection(
    topology: &Topology,
    leaving: &BTreeSet<NodeId>,
    measured: &[Option<Measurements>],
) -> Option<Remedy> {
    let stays = |node: &NodeId| !leaving.contains(node) && !topology.draining.contains(&topology.member(*node).address);
    let copies = topology.copies as usize;
    let keeps_replicas = |shard: &Shard| {
        let is_touched = shard.copies.iter().any(|copy| copy.whole && leaving.contains(&copy.node));
        !is_touched || machines(new_owners(shard, leaving).map(|node| topology.member(node))) >= (copies - 1).max(1)
    };
    if machines(topology.nodes().filter(stays).map(|node| topology.member(node))) < copies
        || !topology.shards.iter().all(keeps_replicas)
    {
        return Some(Remedy::KeptForReplicas);
    }
    let fits = |space: fn(&Measurements) -> Space| {
        let spaces = Vec::from_iter(measured.iter().map(|node| node.as_ref().map(space)));
        fits_on_new_owners(topology, leaving, &spaces)
    };
    (is_any_full(measured) || !fits(|node| node.memory) || !fits(|node| node.disk)).then_some(Remedy::KeptForSpace)
}

/// Whether the shards of the members in `leaving` would fit in the memory of the others that have them whole.
pub fn has_memory_without(topology: &Topology, leaving: &BTreeSet<NodeId>, measured: &[Option<Measurements>]) -> bool {
    fits_on_new_owners(topology, leaving, &Vec::from_iter(measured.iter().map(|node| node.map(|it| it.memory))))
}

/// Whether some member holds writes back for want of space.
pub fn is_any_full(measured: &[Option<Measurements>]) -> bool {
    let mut spaces = measured.iter().flatten().flat_map(|node| [node.memory, node.disk]);
    spaces.any(|space| space.used_bytes > 0 && space.spare_bytes == 0)
}

fn new_owners<'a>(shard: &'a Shard, leaving: &'a BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> + 'a {
    shard.copies.iter().filter(|copy| copy.whole && !leaving.contains(&copy.node)).map(|copy| copy.node)
}

/// Takes all that a node uses to be for the shards that it owns, and each shard to be split among its new owners.
fn fits_on_new_owners(topology: &Topology, leaving: &BTreeSet<NodeId>, spaces: &[Option<Space>]) -> bool {
    let width = |shard: &Shard| (shard.range.last - shard.range.first) as f64 + 1.0;
    let mut inherited_bytes = vec![0.0; spaces.len()];
    for node in leaving {
        let owned = Vec::from_iter(topology.shards.iter().filter(|shard| shard.owner.node == *node));
        let used_bytes = spaces[node.index()].map_or(0, |space| space.used_bytes) as f64;
        let owned_width: f64 = owned.iter().copied().map(width).sum();
        for shard in owned {
            let bytes_per_new_owner =
                used_bytes * width(shard) / owned_width / new_owners(shard, leaving).count() as f64;
            new_owners(shard, leaving).for_each(|new_owner| inherited_bytes[new_owner.index()] += bytes_per_new_owner);
        }
    }
    let has_room =
        |(bytes, space): (&f64, &Option<Space>)| MARGIN * bytes <= space.map_or(0, |space| space.spare_bytes) as f64;
    inherited_bytes.iter().zip(spaces).all(has_room)
}
