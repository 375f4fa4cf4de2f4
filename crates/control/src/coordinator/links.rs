//! Deals with broken links between members that are both alive.
//!
//! The first break costs only a new generation, which makes every link afresh. If the same two processes lose each
//! other again soon, the cluster can't run with both, and one must be left out. If the end that is blamed can't be
//! spared, the members are chosen anew, as a set with no such link in it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use trace::Generation;

use crate::{Era, Incarnation, Member, NodeId};

/// A link that breaks twice within this time is not going to mend by itself.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Links {
    /// Who has complained in this generation, and about whom.
    pub broken: BTreeSet<(NodeId, NodeId)>,
    first_breaks: BTreeMap<[Incarnation; 2], (Generation, Duration)>,
    /// Those of `first_breaks` that have broken again.
    cut: BTreeSet<[Incarnation; 2]>,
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
        self.cut.retain(|ends| self.first_breaks.contains_key(ends));
        let address = |node: NodeId| era.member(node).address.clone();
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for &(a, b) in self.broken.iter().filter(|(a, b)| a != b && is_alive(&address(*a)) && is_alive(&address(*b))) {
            let ends = ends(era.member(a), era.member(b));
            if self.first_breaks.entry(ends).or_insert((era.generation, now)).0 != era.generation {
                self.cut.insert(ends);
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

    /// Whether the link between two processes has lately broken more than once.
    pub fn is_cut(&self, a: &Member, b: &Member) -> bool {
        self.cut.contains(&ends(a, b))
    }

    /// The ends of some link among `members` that keeps breaking, and has done so in this generation.
    pub fn cut_among<'a>(&self, era: &'a Era, members: &[Member]) -> Option<[&'a Member; 2]> {
        let mut broken = self.broken.iter().map(|(a, b)| [era.member(*a), era.member(*b)]);
        broken.find(|[a, b]| self.is_cut(a, b) && members.contains(a) && members.contains(b))
    }

    /// The `candidates`, in their order, without each that is cut off from one that was taken before it.
    pub fn connected<'a>(&self, candidates: impl Iterator<Item = &'a Member>) -> Vec<&'a Member> {
        let mut taken: Vec<&Member> = Vec::new();
        for candidate in candidates {
            if taken.iter().all(|member| member.address != candidate.address && !self.is_cut(member, candidate)) {
                taken.push(candidate);
            }
        }
        taken
    }
}

fn ends(a: &Member, b: &Member) -> [Incarnation; 2] {
    [a.incarnation.min(b.incarnation), a.incarnation.max(b.incarnation)]
}
