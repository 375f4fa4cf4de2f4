//! Who votes, whose sync a confirmation waits for, and how both change. No I/O and no clocks.
//!
//! The seats are Raft's membership, so they change through the log. Every step keeps the *witnesses* a majority of the
//! voters and on two machines, if the voters are. The voters change by one at a time, and only once the last change is
//! confirmed, so the majorities of any two seatings that can be in use at once overlap even if a disk forgets.

use std::collections::{BTreeMap, BTreeSet};

use exchange::Address;
use serde::{Deserialize, Serialize};

use crate::{Node, Standing, raft::Position};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A voter without whose sync nothing is confirmed. Once its log reaches `from_index`, it holds all that is.
    Witness { from_index: u64 },
    /// A voter that was late, and that confirmations no longer wait for.
    Excused,
    /// Is being sent the log, and will then vote.
    Learner,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub machine: String,
    pub role: Role,
}

impl Seat {
    pub fn is_witness(&self) -> bool {
        matches!(self.role, Role::Witness { .. })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(pub BTreeMap<Address, Seat>);

/// Seats, and the entry that set them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    pub at: Position,
    pub seats: Seats,
}

/// How well a seated node keeps up with the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Prompt,
    /// Too slow to be made a witness, but not slow enough to be excused. The gap keeps seats from flapping.
    Slow,
    Late,
}

/// The seats that there should be, with each one's machine.
pub type Wanted = BTreeMap<Address, String>;

impl Seats {
    pub fn founding(founder: &Address, nodes: impl IntoIterator<Item = Node>) -> Self {
        let nodes: Vec<_> = nodes.into_iter().map(|node| (node, Standing::Up)).collect();
        let seat = |(address, machine)| (address, Seat { machine, role: Role::Witness { from_index: 0 } });
        Self(Self::default().wanted(founder, &nodes).into_iter().map(seat).collect())
    }

    pub fn voters(&self) -> impl Iterator<Item = &Address> {
        self.0.iter().filter(|(_, seat)| seat.role != Role::Learner).map(|(address, _)| address)
    }

    pub fn witnesses(&self) -> impl Iterator<Item = &Address> {
        self.0.iter().filter(|(_, seat)| seat.is_witness()).map(|(address, _)| address)
    }

    pub fn role(&self, address: &Address) -> Option<Role> {
        self.0.get(address).map(|seat| seat.role)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// One seat on each of five machines, or else of three. Two machines get two each, so that either can spare a
    /// node, and a lone machine gets three. Those who sit stay seated where they can.
    pub fn wanted(&self, leader: &Address, nodes: &[(Node, Standing)]) -> Wanted {
        let seated = self.0.iter().map(|(address, seat)| (address, (seat.machine.as_str(), Standing::Up)));
        let listed = nodes.iter().map(|(node, standing)| (&node.address, (node.machine.as_str(), *standing)));
        let mut candidates = Vec::from_iter(seated.chain(listed).collect::<BTreeMap<_, _>>());
        candidates.retain(|(address, (_, standing))| match standing {
            Standing::Up => true,
            Standing::Evicted => self.role(address).is_some_and(|role| role != Role::Learner),
            Standing::Leaving => false,
        });
        candidates.sort_by_key(|&(address, (_, standing))| {
            let rank = match self.role(address) {
                Some(Role::Witness { .. }) => 0,
                Some(Role::Excused) => 1,
                Some(Role::Learner) => 2,
                None => 3,
            };
            (standing != Standing::Up, address != leader, rank)
        });

        let machines: BTreeSet<_> = candidates.iter().map(|(_, (machine, _))| machine).collect();
        let up: BTreeSet<_> = candidates.iter().filter(|(_, node)| node.1 == Standing::Up).map(|(_, n)| n.0).collect();
        let (seats, seats_a_machine) = match machines.len() {
            1 => (3, 3),
            2 => (4, 2),
            _ if up.len() >= 5 => (5, 1),
            _ => (3, 1),
        };
        let mut wanted = Wanted::new();
        for (address, (machine, _)) in candidates {
            if wanted.len() < seats && wanted.values().filter(|taken| *taken == machine).count() < seats_a_machine {
                wanted.insert(address.clone(), machine.to_owned());
            }
        }
        wanted
    }

    /// Whether what all the witnesses have synced survives an election and the loss of a machine.
    fn is_sound(&self) -> bool {
        let machines = |of: &mut dyn Iterator<Item = &Address>| {
            of.map(|address| &self.0[address].machine).collect::<BTreeSet<_>>().len().min(2)
        };
        self.witnesses().count() >= self.majority() && machines(&mut self.witnesses()) == machines(&mut self.voters())
    }

    fn with_role<'a>(&self, addresses: impl Iterator<Item = &'a Address>, role: Role) -> Self {
        let mut next = self.clone();
        for address in addresses {
            next.0.entry(address.clone()).and_modify(|seat| seat.role = role);
        }
        next
    }
}

impl Seating {
    /// The last entry that a leader may confirm, given the last that Raft has committed and what each node has synced.
    /// Nothing is confirmed before the seating itself is, so whoever holds a confirmed entry knows who else must.
    pub fn confirmable(&self, committed: &Position, synced: impl Fn(&Address) -> Option<Position>) -> Option<Position> {
        let least = self.seats.witnesses().try_fold(committed.clone(), |least, who| Some(least.min(synced(who)?)))?;
        (least >= self.at).then_some(least)
    }

    /// The next step towards the wanted seats, if there is one to take now. Nothing may be confirmed between this
    /// call and the step's entry, and `committed` must be of the leader's own term, so that it covers all that is
    /// confirmed. A leader never unseats itself: it hands over first.
    pub fn next(
        &self,
        leader: &Address,
        wanted: &Wanted,
        committed: &Position,
        confirmed: Option<&Position>,
        pace: impl Fn(&Address) -> Pace,
    ) -> Option<Seats> {
        let seats = &self.seats;
        let witness = Role::Witness { from_index: committed.index };
        let prompt = |role| {
            let pace = &pace;
            seats.0.keys().filter(move |who| seats.role(who) == Some(role) && pace(who) == Pace::Prompt)
        };

        let recalled = seats.with_role(prompt(Role::Excused), witness);
        let excused = recalled.with_role(seats.witnesses().filter(|who| pace(who) == Pace::Late), Role::Excused);
        let mut next = if excused.is_sound() { excused } else { recalled };
        if next != *seats {
            return Some(next);
        }

        next.0.retain(|address, seat| seat.role != Role::Learner || wanted.contains_key(address));
        for (address, machine) in wanted {
            let role = seats.role(address).unwrap_or(Role::Learner);
            next.0.insert(address.clone(), Seat { machine: machine.clone(), role });
        }
        if next != *seats {
            return Some(next);
        }

        if confirmed < Some(&self.at) {
            return None;
        }
        if let Some(learner) = prompt(Role::Learner).next() {
            return Some(seats.with_role([learner].into_iter(), witness));
        }
        if seats.voters().count() < seats.0.len() {
            return None;
        }
        let spare = seats.voters().filter(|who| !wanted.contains_key(who) && *who != leader);
        let without = |who| Seats(seats.0.clone().into_iter().filter(|(address, _)| address != who).collect());
        spare.map(without).find(Seats::is_sound)
    }
}

#[cfg(test)]
mod tests;
