//! Says which nodes can't reach each other.
//!
//! A link is *cut* if both ends have pinged in vain. One end is not enough, since the other may only have been paused.
//! Pings can pass where ticks don't, so a link is also cut if it has broken in two generations. The first break costs only
//! a new generation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use repr::Generation;

use super::Roster;
use super::connected::Nodes;
use crate::clock::GOOD_STANDING;
use crate::message::{Findings, Status};
use crate::{Incarnation, Member};

/// The links between members that have lately broken.
#[derive(Default)]
pub(in crate::coordinator) struct Breaks(BTreeMap<[Incarnation; 2], Break>);

struct Break {
    ends: [Member; 2],
    at: Duration,
    /// The generation in which it broke, if it was only one.
    only_in: Option<Generation>,
}

impl Breaks {
    pub fn note(&mut self, now: Duration, generation: Generation, mut ends: [&Member; 2]) {
        ends.sort_by_key(|end| end.incarnation);
        let key = ends.map(|end| end.incarnation);
        let only_in = Some(generation).filter(|_| self.0.get(&key).is_none_or(|it| it.only_in == Some(generation)));
        self.0.insert(key, Break { ends: ends.map(Member::clone), at: now, only_in });
    }

    /// Finding a break can take a good part of [`GOOD_STANDING`], so it is remembered for twice that.
    pub fn forget(&mut self, now: Duration) {
        self.0.retain(|_, it| now < it.at + 2 * GOOD_STANDING);
    }

    /// The links whose ends `are_on_trial` count as cut only if they break again.
    pub fn forgive(&mut self, are_on_trial: impl Fn(&[Member; 2]) -> bool) {
        let cut = self.0.values_mut().filter(|it| it.only_in.is_none() && are_on_trial(&it.ends));
        cut.for_each(|it| it.only_in = Some(Generation(0)));
    }

    /// Whether a link between two machines has lately broken. It seldom does so alone.
    pub fn is_between(&self, machines: [&str; 2]) -> bool {
        let joins =
            |[a, b]: &[Member; 2]| machines == [&*a.machine, &b.machine] || machines == [&*b.machine, &a.machine];
        machines[0] != machines[1] && self.0.values().any(|it| joins(&it.ends))
    }
}

/// What is known of the links at one moment.
pub(super) struct Links<'a> {
    /// Of the nodes that the coordinator can't reach, but some other can.
    pub hearsay: BTreeMap<&'a Address, &'a Findings>,
    cuts: BTreeMap<&'a Address, BTreeSet<&'a Address>>,
}

impl<'a> Links<'a> {
    pub fn new(roster: &'a Roster, now: Duration) -> Self {
        let present = BTreeMap::from_iter(roster.present(now).map(|it| (&it.member.address, it)));
        let recent = BTreeMap::from_iter(roster.recent_answers(now).map(|it| (&it.member.address, it)));
        let reached = recent.values().flat_map(|status| &status.reached);
        let hearsay = BTreeMap::from_iter(reached.filter(|(node, _)| !present.contains_key(node)));
        let mut findings = hearsay.clone();
        findings.extend(recent.iter().map(|(node, status)| (*node, &status.findings)));

        let is_member = |node: &Address| present.get(node).is_some_and(|it| roster.is_member(&it.member));
        // Members that commit ping nobody, so the word of one that waits to join has to do.
        let is_cut = |&(a, b): &(&Address, &Address)| {
            findings.get(b).is_some_and(|it| it.missed.contains(a))
                || (is_member(b) && !is_member(a) && recent.get(b).is_none_or(|it| !it.reached.contains_key(a)))
        };
        let missed = findings.iter().flat_map(|(node, it)| it.missed.iter().map(move |peer| (*node, peer)));
        // Between members a ping proves nothing, since it is the ticks' own link that has failed.
        let reaches =
            |a: &Status, b: &Status| !roster.is_member(&a.member) && a.reached.contains_key(&b.member.address);
        let broken = roster.breaks.0.values().filter(|it| it.only_in.is_none()).filter_map(|it| {
            let [a, b] = it.ends.each_ref().map(|end| present.get(&end.address).filter(|it| it.member == *end));
            (!reaches(a?, b?) && !reaches(b?, a?)).then_some((&it.ends[0].address, &it.ends[1].address))
        });
        let mut cuts = BTreeMap::<_, BTreeSet<_>>::new();
        for (a, b) in missed.filter(is_cut).chain(broken).filter(|(a, b)| a != b) {
            cuts.entry(a).or_default().insert(b);
            cuts.entry(b).or_default().insert(a);
        }
        Self { hearsay, cuts }
    }

    pub fn cut_from(&self, node: &Address) -> impl Iterator<Item = &'a Address> {
        self.cuts.get(node).into_iter().flatten().copied()
    }

    pub fn is_cut(&self, a: &Address, b: &Address) -> bool {
        self.cuts.get(a).is_some_and(|peers| peers.contains(b))
    }

    /// For each of `nodes`, those that it can't reach.
    pub fn among(&self, nodes: &[&Member]) -> Vec<Nodes> {
        let ends = nodes.iter().map(|node| &node.address).zip(0..).filter(|(node, _)| self.cuts.contains_key(node));
        let ends = BTreeMap::from_iter(ends);
        nodes.iter().map(|it| self.cut_from(&it.address).filter_map(|peer| ends.get(peer).copied()).collect()).collect()
    }
}
