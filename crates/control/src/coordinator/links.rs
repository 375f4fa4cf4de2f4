//! Deals with broken links between members that are both alive.
//!
//! The first break costs only a new generation, which makes every link afresh. If the same two processes lose each
//! other again soon, the cluster can't run with both, and one must be left out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use trace::Generation;

use crate::{Era, Incarnation, NodeId};

/// A link that breaks twice within this time is not going to mend by itself.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Links {
    /// Who has complained in this generation, and about whom.
    pub broken: BTreeSet<(NodeId, NodeId)>,
    first_breaks: BTreeMap<[Incarnation; 2], (Generation, Duration)>,
}

impl Links {
    /// Few nodes without which no link that keeps breaking is left, each with the peers that it can't reach.
    pub fn culprits(
        &mut self,
        now: Duration,
        era: &Era,
        is_alive: impl Fn(&Address) -> bool,
    ) -> Vec<(Address, Vec<Address>)> {
        self.first_breaks.retain(|_, (_, at)| now < *at + MEMORY);
        let address = |node: NodeId| era.member(node).address.clone();
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for &(a, b) in self.broken.iter().filter(|(a, b)| a != b && is_alive(&address(*a)) && is_alive(&address(*b))) {
            let mut ends = [a, b].map(|end| era.member(end).incarnation);
            ends.sort();
            if self.first_breaks.entry(ends).or_insert((era.generation, now)).0 != era.generation {
                peers.entry(a).or_default().insert(b);
                peers.entry(b).or_default().insert(a);
            }
        }

        let mut culprits = Vec::new();
        let blame = |(node, peers): &(&NodeId, &BTreeSet<_>)| (peers.len(), address(**node) != era.coordinator);
        while let Some((&culprit, _)) = peers.iter().max_by_key(blame) {
            culprits.push((address(culprit), peers.remove(&culprit).into_iter().flatten().map(address).collect()));
            peers.retain(|_, others| {
                others.remove(&culprit);
                !others.is_empty()
            });
        }
        culprits
    }
}
