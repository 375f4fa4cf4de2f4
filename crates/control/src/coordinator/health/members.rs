//! Chooses the members of the next generation.
//!
//! They all reach each other, and hold as much of the data as any such nodes do. Within that, members stay members, and
//! a node that is not *welcome* is taken only if the cluster needs it. One that is *unwell* would hold up any others, so it
//! is the last resort. What a former holder has shows only in a generation, so a set that has lacked data makes way for the next best.
//!
//! If no such set has every shard on its disks, the members are joined for a while by holders that only some of them reach.
//! Nothing commits then, but they keep what they load, and may go on without those afterwards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use exchange::Address;

use super::connected::{self, AtStake, Nodes};
use super::links::Links;
use super::{Aim, Roster, Situation};
use crate::ledger::Ledger;
use crate::topology::can_save;
use crate::{Member, Shard, Shed, Topology};

/// How many nodes and shards a search may look at, in all its steps. The coordinator does nothing else meanwhile.
const MAX_SEARCHED: usize = 500_000;

#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub node: &'a Member,
    pub is_member: bool,
    /// Whether it was one before this generation.
    pub is_senior: bool,
    pub is_welcome: bool,
    pub is_unwell: bool,
}

pub(super) fn choose(roster: &Roster, situation: &Situation, links: &Links, shed: &[Shed]) -> (Vec<Member>, Aim) {
    let Situation { now, topology, stall, ledger, .. } = *situation;
    let all = Vec::from_iter(roster.present(now).map(|status| {
        let (node, is_member) = (&status.member, roster.is_member(&status.member));
        let is_shed = shed.iter().any(|it| it.member == *node);
        // A member whose disk is only slow is for the stragglers' rule, which knows whether the others have room.
        let is_unwell = roster.is_at_fault(now, status)
            || (roster.has_worse_disk(status) && (!is_member || is_shed || status.measurements.has_hung_disk()));
        let is_unwanted = situation.unwanted.contains(&node.incarnation) || roster.keeps_out(now, topology, status);
        // One that was called back for its data has yet to show what it has, as long as nothing has committed.
        let is_unwanted = is_unwanted && !(is_member && topology.start == ledger.committed);
        let (is_senior, is_welcome) = (roster.is_senior(node), !(is_unwell || is_shed || is_unwanted));
        Candidate { node, is_member, is_senior, is_welcome, is_unwell }
    }));
    let welcome = Vec::from_iter(all.iter().filter(|it| it.is_welcome).map(|it| it.node));
    let is_intact = all.iter().filter(|it| it.is_welcome && it.is_member).count() == topology.members.len();
    if is_intact && !stall.lacks_data() && links.among(&welcome).iter().all(Nodes::is_empty) {
        return (sorted(welcome.into_iter()), Aim::Commit);
    }

    // The memory of an unwell node is as good as any.
    let well = Vec::from_iter(all.iter().copied().filter(|it| !it.is_unwell || stall.lacks_memory()));
    let of_well = search(situation, links, &well);
    // They may have a shard in pieces, so once waiting has failed they get a try in any case.
    let is_worth_a_try = |members: &Vec<Member>| {
        well.len() == all.len()
            || stall.is_hopeless()
            || *members == topology.members
            || ledger.last_committed.is_none()
            || is_complete(ledger, topology, members)
    };
    let best = of_well.clone().filter(is_worth_a_try).or_else(|| search(situation, links, &all)).or(of_well);
    let is_known_to_lack = |it: &Vec<_>| ledger.last_committed.is_some() && !is_complete(ledger, topology, it);
    if !stall.tried.is_empty() && best.as_ref().is_none_or(is_known_to_lack) {
        let with_holders = needed(situation, well);
        if !stall.has_tried(&with_holders) && is_complete(ledger, topology, &with_holders) {
            return (with_holders, Aim::Load);
        }
    }
    best.map_or_else(|| (needed(situation, all), Aim::Wait), |members| (members, Aim::Commit))
}

/// The best untried set of `candidates` with no cut link, that may hold every shard.
pub(super) fn search(situation: &Situation, links: &Links, candidates: &[Candidate]) -> Option<Vec<Member>> {
    let Situation { topology, ledger, stall, me, .. } = *situation;
    let cuts = &links.among(&Vec::from_iter(candidates.iter().map(|it| it.node)));
    let positions = BTreeMap::from_iter(candidates.iter().map(|it| &it.node.address).zip(0..));
    let among = |nodes: &mut dyn Iterator<Item = &Address>| nodes.filter_map(|it| positions.get(it).copied()).collect();
    let last = ledger.last_committed.as_deref();
    let at_commit = last.map(|last| AtStake::new(cuts, last.shards.iter().map(|it| among(&mut sources(last, it)))));
    let whole = AtStake::new(cuts, topology.shards.iter().map(|it| among(&mut in_sync_replicas(topology, it))));
    let held = AtStake::new(cuts, topology.shards.iter().map(|it| among(&mut holders(topology, it))));

    let of = |nodes: &Nodes| Vec::from_iter(nodes.iter().map(|at| candidates[*at]));
    let score = |nodes: &Nodes| {
        let lost = Some((at_commit.as_ref().unwrap_or(&whole).lost(nodes), whole.lost(nodes)))
            .filter(|(then, now)| *then > 0 && *now > 0);
        let chosen = of(nodes);
        let count = |is: &dyn Fn(&Candidate) -> bool| chosen.iter().filter(|it| is(it)).count();
        let counts = [
            count(&|it| it.is_welcome && it.is_member),
            count(&|it| it.is_welcome),
            count(&|it| !it.is_unwell),
            count(&|it| it.node.address == *me),
        ];
        let can_serve = held.lost(nodes) == 0 && can_save(chosen.iter().map(|it| it.node), topology.copies);
        can_serve.then_some((lost.is_none(), count(&|it| it.is_welcome && it.is_senior), Reverse(lost), counts))
    };
    let is_untried = |nodes: &Nodes| stall.tried.is_empty() || !stall.has_tried(&needed(situation, of(nodes)));
    let step_size = 1 + candidates.len() + 2 * whole.len() + held.len();
    Some(needed(situation, of(&connected::best(cuts, MAX_SEARCHED / step_size, score, is_untried)?)))
}

/// Those of the `candidates` that are welcome, and the others that those can't do without.
fn needed(situation: &Situation, candidates: Vec<Candidate>) -> Vec<Member> {
    let Situation { topology, ledger, stall, .. } = *situation;
    let (welcome, mut others): (Vec<Candidate>, Vec<_>) = candidates.into_iter().partition(|it| it.is_welcome);
    let mut nodes = Vec::from_iter(welcome.iter().map(|it| it.node));
    if others.is_empty() {
        return sorted(nodes.into_iter());
    }
    let present = nodes.iter().map(|it| &it.address).collect();
    let stranded = Vec::from_iter(topology.shards.iter().filter(|it| !has_in_sync_replica(topology, it, &present)));
    let mut former = BTreeSet::from_iter(topology.shards.iter().flat_map(|shard| &shard.former));
    // One that has been called back is listed as a copy again, but as whole only once it has said so.
    if let Some(last) = ledger.before_stall() {
        let lost = last.shards.iter().filter(|shard| !sources(last, shard).any(|node| present.contains(node)));
        former.extend(lost.flat_map(|shard| sources(last, shard)));
    }
    let worth = |nodes: &[&Member]| {
        let present = nodes.iter().map(|it| &it.address).collect();
        let whole = stranded.iter().filter(|shard| has_in_sync_replica(topology, shard, &present)).count();
        (whole, can_save(nodes.iter().copied(), topology.copies))
    };
    let is_needed = |node: &Member, rest: &[&Member]| {
        let without = worth(rest);
        let is_short = without.0 < stranded.len() || stall.lacks_data() || !stall.tried.is_empty();
        (is_short && former.contains(&node.address)) || worth(&[rest, &[node]].concat()) != without
    };
    // The least wanted are let go first, since another may do their part.
    others.sort_by_key(|it| (it.is_unwell, !it.is_member));
    nodes.extend(others.iter().map(|it| it.node));
    for at in (welcome.len()..nodes.len()).rev() {
        let node = nodes.remove(at);
        if is_needed(node, &nodes) {
            nodes.insert(at, node);
        }
    }
    sorted(nodes.into_iter())
}

/// Whether `members` are known to have every shard as it was at the last commit.
pub(in crate::coordinator) fn is_complete(ledger: &Ledger, topology: &Topology, members: &[Member]) -> bool {
    let present = BTreeSet::from_iter(members.iter().map(|member| &member.address));
    let has_all = |it: &Topology| it.shards.iter().all(|shard| sources(it, shard).any(|node| present.contains(node)));
    topology.shards.iter().all(|shard| has_in_sync_replica(topology, shard, &present))
        || ledger.last_committed.as_deref().is_some_and(has_all)
}

fn sort_key(member: &Member) -> (&str, &Address) {
    (&member.machine, &member.address)
}

/// `members` must be sorted.
pub(in crate::coordinator) fn includes(members: &[Member], node: &Member) -> bool {
    members.binary_search_by_key(&sort_key(node), sort_key).is_ok_and(|at| members[at] == *node)
}

pub(in crate::coordinator) fn sorted<'a>(nodes: impl Iterator<Item = &'a Member>) -> Vec<Member> {
    let mut members: Vec<_> = nodes.cloned().collect();
    members.sort_by(|a, b| sort_key(a).cmp(&sort_key(b)));
    members
}

/// The nodes that may have some of a shard.
pub(in crate::coordinator) fn holders<'a>(
    topology: &'a Topology,
    shard: &'a Shard,
) -> impl Iterator<Item = &'a Address> {
    shard.copies.iter().map(|copy| &topology.member(copy.node).address).chain(&shard.former)
}

fn in_sync_replicas<'a>(topology: &'a Topology, shard: &'a Shard) -> impl Iterator<Item = &'a Address> {
    shard.copies.iter().filter(|copy| copy.whole).map(|copy| &topology.member(copy.node).address)
}

/// The nodes that had all of a shard when `topology` committed. Before any copy is filled, that is its owner.
fn sources<'a>(topology: &'a Topology, shard: &'a Shard) -> impl Iterator<Item = &'a Address> {
    let is_unfilled = shard.copies.iter().all(|copy| !copy.whole);
    in_sync_replicas(topology, shard).chain(is_unfilled.then(|| &topology.member(shard.owner.node).address))
}

pub(in crate::coordinator) fn has_in_sync_replica(
    topology: &Topology,
    shard: &Shard,
    present: &BTreeSet<&Address>,
) -> bool {
    in_sync_replicas(topology, shard).any(|address| present.contains(address))
}
