//! Spreads the replicas that a repair must fill, so that it does not wait for one node.
//!
//! A node that has just joined or returned backs the fewest shards, so it would be given every vacancy. Those beyond its
//! quota go to other neighbours of their owners. Goals later move them to where they belong, once the shards are safe.

use std::collections::BTreeSet;

use super::neighbours::Ring;
use super::{Holders, Site};
use crate::NodeId;

/// Any node may be asked to fill this small a part of a node's replicas. A lone failure asks about an eighth.
const REPLICAS_A_FILL: usize = 6;

/// Amends `sets`, each of which starts with its owner.
pub(super) fn spread_fills(site: &Site, ring: &Ring, holders: &[Holders], sets: &mut [Vec<NodeId>]) {
    let mut fills = vec![0; site.members.len()];
    let mut helpers = BTreeSet::<NodeId>::new();
    for (set, held) in sets.iter().zip(holders) {
        for node in set[1..].iter().filter(|node| starts_from_nothing(held, **node)) {
            fills[node.index()] += 1;
            helpers.extend(ring.neighbours(set[0]));
        }
    }
    let even_share = fills.iter().sum::<usize>().div_ceil(helpers.len().max(1));
    let replicas_a_node = sets.len() * ring.copies_now() / site.members.len();
    let quota = (even_share + even_share / 4).max(replicas_a_node / REPLICAS_A_FILL);

    for (set, held) in sets.iter_mut().zip(holders) {
        for position in 1..set.len() {
            let busy = set[position];
            if fills[busy.index()] <= quota || !starts_from_nothing(held, busy) {
                continue;
            }
            set.remove(position);
            let can_help = |node: &NodeId| {
                let is_passed_over = site.passed_over.contains(&site.members[node.index()].address);
                fills[node.index()] < quota && ring.fits(set, *node) && !is_passed_over
            };
            let neighbours = ring.neighbours(set[0]).iter().copied();
            let chosen = neighbours.filter(can_help).min_by_key(|node| fills[node.index()]).unwrap_or(busy);
            set.insert(position, chosen);
            fills[busy.index()] -= 1;
            fills[chosen.index()] += 1;
        }
    }
}

/// Whether any other node would do as well. If no replica is whole, every piece may be needed.
fn starts_from_nothing(held: &Holders, node: NodeId) -> bool {
    !held.replica_on(node).whole && !held.former.contains(&node) && held.copies.iter().any(|copy| copy.whole)
}
