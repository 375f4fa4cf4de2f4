//! Who votes, and how that changes. No I/O and no clocks.
//!
//! The seats are Raft's membership, so they change through the log. The voters change by joint consensus: one entry
//! calls for a quorum of both the old and the new voters, and once that is confirmed another leaves only the new.

use std::collections::{BTreeMap, BTreeSet};

use exchange::Address;
use serde::{Deserialize, Serialize};

use crate::{
    Node, Standing,
    quorum::{self, Warmth},
    raft::Position,
};

/// The fewest that go on without one of them.
const MIN_VOTERS: usize = 3;
/// With three copies, seven go on without any three while they run, and without any one after a cold start.
const MAX_VOTERS: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Voter,
    /// While the voters change, one of the new only.
    Joining,
    /// While the voters change, one of the old only.
    Leaving,
    /// Is being sent the log, and will then vote.
    Learner,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterEntry {
    pub machine: String,
    pub role: Role,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterSet(pub BTreeMap<Address, VoterEntry>);

/// VoterSet, and the entry that set them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    pub at: Position,
    pub seats: VoterSet,
}

/// The seats that there should be, with each one's machine.
pub type Wanted = BTreeMap<Address, String>;

struct Candidate<'a> {
    address: &'a Address,
    machine: &'a str,
    zone: &'a str,
    standing: Standing,
}

impl<'a> Candidate<'a> {
    fn new(address: &'a Address, machine: &'a str, zone: &'a Option<String>, standing: Standing) -> Self {
        Self { address, machine, zone: zone.as_deref().unwrap_or(machine), standing }
    }

    fn is_up(&self) -> bool {
        self.standing == Standing::Up
    }
}

impl VoterSet {
    pub fn founding(founder: &Address, nodes: impl IntoIterator<Item = Node>) -> Self {
        let nodes: Vec<_> = nodes.into_iter().map(|node| (node, Standing::Up)).collect();
        let seat = |(address, machine)| (address, VoterEntry { machine, role: Role::Voter });
        Self(Self::default().wanted(founder, &nodes).into_iter().map(seat).collect())
    }

    pub fn voters(&self) -> impl Iterator<Item = &Address> {
        self.0.iter().filter(|(_, seat)| seat.role != Role::Learner).map(|(address, _)| address)
    }

    /// The old voters and the new, which are the same unless they are changing.
    pub(crate) fn voter_sets(&self) -> [impl Iterator<Item = (&Address, &VoterEntry)>; 2] {
        [Role::Leaving, Role::Joining]
            .map(|only_here| self.0.iter().filter(move |(_, seat)| seat.role == Role::Voter || seat.role == only_here))
    }

    pub(crate) fn is_joint(&self) -> bool {
        self.0.values().any(|seat| matches!(seat.role, Role::Joining | Role::Leaving))
    }

    pub fn role(&self, address: &Address) -> Option<Role> {
        self.0.get(address).map(|seat| seat.role)
    }

    /// Whether those who have an `answer` are a quorum, of both the old and the new voters.
    pub fn is_quorum(&self, bad_disks: usize, answer: impl Fn(&Address) -> Option<Warmth>) -> bool {
        self.voter_sets().into_iter().all(|set| {
            let voters = Vec::from_iter(set.map(|(voter, seat)| (&seat.machine, answer(voter))));
            quorum::is_quorum(&voters, bad_disks)
        })
    }

    /// Whether no quorum, of the old voters or of the new, is without one that is `chosen`.
    pub(crate) fn every_quorum_has(&self, chosen: impl Fn(&Address) -> bool) -> bool {
        self.voter_sets().into_iter().all(|set| {
            let others = set.map(|(voter, seat)| (&seat.machine, (!chosen(voter)).then_some(Warmth::Warm)));
            !quorum::is_quorum(&Vec::from_iter(others), 0)
        })
    }

    pub(crate) fn majority_is_at_risk(&self, bad_disks: usize) -> bool {
        let machines = self.voter_sets().map(|set| Vec::from_iter(set.map(|(_, seat)| &seat.machine)));
        machines.iter().any(|machines| quorum::majority_is_at_risk(machines, bad_disks))
    }

    /// One seat on each machine, up to seven, taken from the zones in turn. Two machines get two each, so that either can
    /// spare a node, and a lone machine gets three. Those who sit stay seated where they can.
    pub fn wanted(&self, leader: &Address, nodes: &[(Node, Standing)]) -> Wanted {
        let seated = self.0.iter().map(|(address, seat)| Candidate::new(address, &seat.machine, &None, Standing::Up));
        let listed = nodes.iter().map(|(it, standing)| Candidate::new(&it.address, &it.machine, &it.zone, *standing));
        let latest = BTreeMap::from_iter(seated.chain(listed).map(|it| (it.address, it)));
        let mut candidates = Vec::from_iter(latest.into_values().filter(|it| match it.standing {
            Standing::Up => true,
            Standing::Evicted => self.role(it.address).is_some_and(|role| role != Role::Learner),
            Standing::Leaving => false,
        }));
        candidates.sort_by_key(|it| (it.address != leader, self.role(it.address).is_none(), self.role(it.address)));

        let machines = BTreeSet::from_iter(candidates.iter().map(|it| it.machine));
        let up = BTreeSet::from_iter(candidates.iter().filter(|it| it.is_up()).map(|it| it.machine));
        let (seats, seats_a_machine) = match machines.len() {
            1 => (MIN_VOTERS, MIN_VOTERS),
            2 => (4, 2),
            // A voter that is evicted may well return, and then counts at once. So it stays while those who are up
            // could lose one more and still be a majority: while seats / 2 < up - 1.
            _ => ((2 * up.len()).saturating_sub(3).clamp(MIN_VOTERS, MAX_VOTERS), 1),
        };
        let in_zone = |chosen: &[Candidate], zone: &str| chosen.iter().filter(|it| it.zone == zone).count();
        let mut chosen = Vec::<Candidate>::new();
        while chosen.len() < seats {
            candidates.retain(|it| chosen.iter().filter(|other| other.machine == it.machine).count() < seats_a_machine);
            let order = |at: &usize| (!candidates[*at].is_up(), in_zone(&chosen, candidates[*at].zone));
            let Some(next) = (0..candidates.len()).min_by_key(order) else { break };
            chosen.push(candidates.remove(next));
        }
        // With three zones up, fewer voters are better than a zone that takes the majority with it.
        if BTreeSet::from_iter(chosen.iter().filter(|it| it.is_up()).map(|it| it.zone)).len() >= MIN_VOTERS {
            while let Some(extra) = chosen.iter().rposition(|it| 2 * in_zone(&chosen, it.zone) >= chosen.len()) {
                chosen.remove(extra);
            }
        }
        chosen.into_iter().map(|it| (it.address.clone(), it.machine.to_owned())).collect()
    }

    /// The next step towards the wanted seats, if there is one to take now. These seats must be confirmed, and so must
    /// an entry of the leader's own term. A leader never unseats itself: it hands over first.
    pub fn next(
        &self,
        leader: &Address,
        wanted: &Wanted,
        is_warm_and_prompt: impl Fn(&Address) -> bool,
    ) -> Option<Self> {
        let mut next = self.clone();
        if self.is_joint() {
            next.0.retain(|_, seat| seat.role != Role::Leaving);
            next.0.values_mut().filter(|seat| seat.role == Role::Joining).for_each(|seat| seat.role = Role::Voter);
            return next.role(leader).map(|_| next);
        }

        next.0.retain(|node, seat| seat.role != Role::Learner || wanted.contains_key(node));
        for (node, machine) in wanted {
            let role = self.role(node).unwrap_or(Role::Learner);
            next.0.insert(node.clone(), VoterEntry { machine: machine.clone(), role });
        }
        if next != *self {
            return Some(next);
        }

        let successors_are_ready =
            self.0.iter().all(|(node, seat)| seat.role == Role::Voter || is_warm_and_prompt(node));
        for (node, seat) in &mut next.0 {
            if seat.role == Role::Learner && is_warm_and_prompt(node) {
                seat.role = Role::Joining;
            } else if !wanted.contains_key(node) && node != leader && successors_are_ready {
                seat.role = Role::Leaving;
            }
        }
        // Only warm answers are counted here, so bad disks make no difference.
        let can_be_confirmed = next.is_quorum(usize::MAX, |node| is_warm_and_prompt(node).then_some(Warmth::Warm));
        (next != *self && can_be_confirmed).then_some(next)
    }
}

#[cfg(test)]
mod tests;
