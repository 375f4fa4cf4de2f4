//! Deals with broken links between members that are both alive.
//!
//! The first break costs only a new generation, which makes every link afresh. If the same two processes lose each
//! other again soon, the cluster can't run with both, and one must be left out. If the end that is blamed can't be
//! spared, the members are chosen anew, as a set with no such link in it.
//!
//! A link seldom breaks alone, and ticks would find the others only one generation at a time. So after a break, and
//! until a tick commits, all the nodes of those two machines ping each other. Two that both get no answer count as cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use exchange::Address;
use trace::Generation;

use super::roster::{Health, Roster};
use crate::{Era, Incarnation, Member, NodeId};

/// A link that breaks twice within this time is not going to mend by itself.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Links {
    /// Who has complained in this generation, and about whom.
    pub broken: BTreeSet<(NodeId, NodeId)>,
    /// The generation in which each link first broke, and when it last did.
    breaks: BTreeMap<[Incarnation; 2], (Generation, Duration)>,
    /// Those of `breaks` that have broken again, or have failed a survey.
    cut: BTreeSet<[Incarnation; 2]>,
    /// For each machine, the others to which a link has broken, and when.
    suspects: BTreeMap<Arc<str>, BTreeMap<Arc<str>, Duration>>,
    /// Since when their nodes have been told to ping each other, in this generation and with none of them dead.
    survey_since: Option<Duration>,
}

impl Links {
    pub fn begin(&mut self, now: Duration) {
        self.broken.clear();
        self.survey_since = None;
        self.suspects.values_mut().for_each(|others| others.retain(|_, at| now < *at + MEMORY));
        self.suspects.retain(|_, others| !others.is_empty());
    }

    /// The members that `member` should ping.
    pub fn to_survey<'a>(&'a self, era: &'a Era, member: &Member) -> impl Iterator<Item = NodeId> + use<'a> {
        let suspects = self.suspects.get(&member.machine).into_iter();
        suspects.flat_map(|others| era.nodes().filter(|node| others.contains_key(&era.member(*node).machine)))
    }

    /// Takes the pings that have gone unanswered both ways for broken links. Gives the members that take part.
    pub fn survey<'a>(&mut self, now: Duration, era: &'a Era, roster: &Roster) -> Vec<&'a Member> {
        let surveyed =
            Vec::from_iter(era.nodes().filter(|node| self.suspects.contains_key(&era.member(*node).machine)));
        // A node that was paused has had no time to answer anyone.
        self.survey_since
            .take_if(|_| surveyed.iter().any(|node| roster.health(now, &era.member(*node).address) == Health::Dead));
        let due = *self.survey_since.get_or_insert(now) + roster.time_to_reach(now);
        let misses = |from: NodeId, to: NodeId| {
            let answer = roster.answer_since(due, era.member(from));
            answer.is_some_and(|status| !status.reached.contains(&era.member(to).address))
        };
        for &a in surveyed.iter().filter(|_| now >= due) {
            for b in Vec::from_iter(self.to_survey(era, era.member(a)).filter(|b| misses(a, *b) && misses(*b, a))) {
                let ends = ends(era.member(a), era.member(b));
                self.broken.insert((a, b));
                self.breaks.entry(ends).or_insert((era.generation, now)).1 = now;
                self.cut.insert(ends);
            }
        }
        Vec::from_iter(surveyed.into_iter().map(|node| era.member(node)))
    }

    /// Few nodes without which no link that keeps breaking is left, each with the peers that it can't reach.
    pub fn culprits(
        &mut self,
        now: Duration,
        era: &Era,
        is_alive: impl Fn(&Member) -> bool,
    ) -> Vec<(Address, Vec<Address>)> {
        self.breaks.retain(|_, (_, at)| now < *at + MEMORY);
        self.cut.retain(|ends| self.breaks.contains_key(ends));
        let address = |node: NodeId| era.member(node).address.clone();
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for &(a, b) in &self.broken {
            let [one, other] = [era.member(a), era.member(b)];
            if a == b || !is_alive(one) || !is_alive(other) {
                continue;
            }
            if one.machine != other.machine {
                self.suspects.entry(one.machine.clone()).or_default().insert(other.machine.clone(), now);
                self.suspects.entry(other.machine.clone()).or_default().insert(one.machine.clone(), now);
            }
            let ends = ends(one, other);
            let (first_generation, last_at) = self.breaks.entry(ends).or_insert((era.generation, now));
            *last_at = now;
            if *first_generation != era.generation || self.cut.contains(&ends) {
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
