//! Deals with broken links between members that are both alive.
//!
//! The first break costs only a new generation, which makes every link afresh. If the same two processes lose each
//! other again soon, the cluster can't run with both, and one must be left out. If the end that is blamed can't be
//! spared, the members are chosen anew, as a set with no such link in it.
//!
//! A link seldom breaks alone, and ticks would find the others only one generation at a time. So after a break, and
//! until a tick commits, the nodes of those two machines, or all of a small cluster, ping each other. Two that both get
//! no answer count as cut. The voters keep the known cuts for the next coordinator. One that takes over while nothing commits
//! may not know of all, so a small cluster pings then too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use exchange::Address;
use repr::Generation;

use super::health::{Health, Roster};
use crate::message::Cut;
use crate::{Incarnation, Member, NodeId, Topology};

/// A link that breaks twice within this time is not going to mend by itself.
const MEMORY: Duration = Duration::from_secs(60);
/// In a cluster of up to this many nodes, a break has every one ping every other.
pub(super) const MAX_FULL_SURVEY: usize = 32;
/// Nearly all the links of such a cluster. A successor finds any further cuts by itself.
const MAX_INHERITED_CUTS: usize = 480;

#[derive(Default)]
pub(super) struct Links {
    /// Who has complained in this generation, and about whom.
    pub broken: BTreeSet<(NodeId, NodeId)>,
    /// Whether an earlier coordinator may have known of breaks: its last generation committed nothing, nor has any since.
    pub are_unknown: bool,
    breaks: BTreeMap<[Incarnation; 2], Break>,
    /// For each machine, the others to which a link has broken, and when.
    suspects: BTreeMap<Arc<str>, BTreeMap<Arc<str>, Duration>>,
    /// Since when their nodes have been told to ping each other, in this generation and with none of them dead.
    survey_since: Option<Duration>,
    /// Whether their answers have been weighed in this generation.
    is_surveyed: bool,
}

/// What is known of a link that has lately broken.
struct Break {
    forgotten_at: Duration,
    /// The generation in which it broke, if it was only one. Without that, or after a failed survey, the link is *cut*.
    only_in: Option<Generation>,
}

impl Break {
    fn cut(forgotten_at: Duration) -> Self {
        Self { forgotten_at, only_in: None }
    }

    fn is_cut(&self) -> bool {
        self.only_in.is_none()
    }
}

impl Links {
    /// What the voters keep for the next coordinator.
    pub fn to_bequeath(&self, now: Duration) -> Vec<Cut> {
        let with_age = |(&ends, it): (_, &Break)| Some(Cut { ends, age: MEMORY - it.forgotten_at.checked_sub(now)? });
        self.breaks.iter().filter(|(_, it)| it.is_cut()).filter_map(with_age).take(MAX_INHERITED_CUTS).collect()
    }

    pub fn inherit(&mut self, now: Duration, cuts: &[Cut]) {
        for cut in cuts.iter().filter(|cut| cut.age < MEMORY) {
            self.breaks.entry(cut.ends).or_insert(Break::cut(now + (MEMORY - cut.age)));
        }
    }

    /// Links among the members of a generation that commits count as cut only if they break again.
    pub fn committed(&mut self, topology: &Topology) {
        self.are_unknown = false;
        let is_member = |end: &Incarnation| topology.members.iter().any(|member| member.incarnation == *end);
        for (_, it) in self.breaks.iter_mut().filter(|(ends, it)| it.is_cut() && ends.iter().all(is_member)) {
            it.only_in = Some(Generation(0));
        }
    }

    pub fn begin(&mut self, now: Duration) {
        self.broken.clear();
        (self.survey_since, self.is_surveyed) = (None, false);
        self.suspects.values_mut().for_each(|others| others.retain(|_, at| now < *at + MEMORY));
        self.suspects.retain(|_, others| !others.is_empty());
    }

    pub fn wants_survey(&self) -> bool {
        (self.are_unknown || !self.suspects.is_empty()) && !self.is_surveyed
    }

    /// The members that `member` should ping.
    pub fn to_survey(&self, topology: &Topology, member: &Member) -> Vec<NodeId> {
        if topology.members.len() <= MAX_FULL_SURVEY {
            return topology.nodes().filter(|node| topology.member(*node) != member).collect();
        }
        let Some(machines) = self.suspects.get(&member.machine) else { return Vec::new() };
        topology.nodes().filter(|node| machines.contains_key(&topology.member(*node).machine)).collect()
    }

    /// The members that have some other to ping.
    pub fn surveyed(&self, topology: &Topology) -> Vec<NodeId> {
        let is_full = topology.members.len() <= MAX_FULL_SURVEY;
        topology.nodes().filter(|node| is_full || self.suspects.contains_key(&topology.member(*node).machine)).collect()
    }

    /// Once all have had time and have said whom they reach, takes two that miss each other for a broken link.
    pub fn survey(&mut self, now: Duration, topology: &Topology, roster: &Roster) {
        let surveyed = self.surveyed(topology);
        // A node that was paused has had no time to answer anyone.
        let is_dead = |node: &NodeId| roster.health(now, &topology.member(*node).address) == Health::Dead;
        self.survey_since.take_if(|_| surveyed.iter().any(is_dead));
        let due = *self.survey_since.get_or_insert(now) + roster.time_to_reach(now);
        let reached =
            |node: NodeId| Some((node, BTreeSet::from_iter(&roster.answer_since(due, topology.member(node))?.reached)));
        let Some(reached) = surveyed.into_iter().map(reached).collect::<Option<BTreeMap<_, _>>>() else { return };
        let misses = |from, to| reached.get(&from).is_some_and(|peers| !peers.contains(&topology.member(to).address));
        for &a in reached.keys() {
            for b in self.to_survey(topology, topology.member(a)).into_iter().filter(|&b| misses(a, b) && misses(b, a))
            {
                self.broken.insert((a, b));
                self.breaks.insert(ends(topology.member(a), topology.member(b)), Break::cut(now + MEMORY));
            }
        }
        self.is_surveyed = true;
    }

    /// Few nodes without which no link that keeps breaking is left, each with the peers that it can't reach.
    pub fn culprits(
        &mut self,
        now: Duration,
        topology: &Topology,
        is_alive: impl Fn(&Member) -> bool,
    ) -> Vec<(Address, Vec<Address>)> {
        self.breaks.retain(|_, it| now < it.forgotten_at);
        let address = |node: NodeId| topology.member(node).address.clone();
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for &(a, b) in &self.broken {
            let [one, other] = [topology.member(a), topology.member(b)];
            if a == b || !is_alive(one) || !is_alive(other) {
                continue;
            }
            if one.machine != other.machine {
                self.suspects.entry(one.machine.clone()).or_default().insert(other.machine.clone(), now);
                self.suspects.entry(other.machine.clone()).or_default().insert(one.machine.clone(), now);
            }
            let this_generation = Some(topology.generation);
            let is_cut = self.breaks.get(&ends(one, other)).is_some_and(|it| it.only_in != this_generation);
            let only_in = this_generation.filter(|_| !is_cut);
            self.breaks.insert(ends(one, other), Break { forgotten_at: now + MEMORY, only_in });
            if is_cut {
                peers.entry(a).or_default().insert(b);
                peers.entry(b).or_default().insert(a);
            }
        }

        let mut culprits = Vec::new();
        let blame = |(node, peers): &(&NodeId, &BTreeSet<_>)| (peers.len(), address(**node) != topology.coordinator);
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
        self.breaks.get(&ends(a, b)).is_some_and(Break::is_cut)
    }

    pub fn ends_of_cuts(&self) -> BTreeSet<Incarnation> {
        self.breaks.iter().filter(|(_, it)| it.is_cut()).flat_map(|(ends, _)| *ends).collect()
    }

    /// Whether some link among `members` keeps breaking, and has done so in this generation.
    pub fn is_any_cut_among(&self, topology: &Topology, members: &[Member]) -> bool {
        let mut broken = self.broken.iter().map(|(a, b)| [topology.member(*a), topology.member(*b)]);
        broken.any(|[a, b]| self.is_cut(a, b) && members.contains(a) && members.contains(b))
    }
}

fn ends(a: &Member, b: &Member) -> [Incarnation; 2] {
    [a.incarnation.min(b.incarnation), a.incarnation.max(b.incarnation)]
}
