//! Says whether the coordinator should give up the lead, and to whom.
//!
//! An election costs several syncs, so it goes only on evidence that another voter would do better: one whose disk is sound
//! where its own is failing, or one that reaches nodes with every shard where it does not. If none is known to, the voters
//! take turns, since only a try shows what former holders have.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use exchange::Address;

use super::links::Links;
use super::members::{self, Candidate, is_complete};
use super::{Aim, Health, Roster, Situation, stragglers};
use crate::clock::{DATA_WAIT, OVERDUE_TICK, UNFINISHED};
use crate::membership::MAX_FULL_SURVEY;
use crate::message::{Findings, Status};
use crate::{Member, Topology};

#[derive(Debug, PartialEq, Eq)]
pub(in crate::coordinator) enum Lead {
    Keep,
    /// Its disk is failing, and the voters have yet to show that they could elect another.
    AskVoters,
    Resign,
    PassTo(Address),
}

/// The voters that this node has seen lead, or has offered the lead, the latest last. It outlives a term.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns {
    leaders: Vec<Address>,
    /// This changes with each offer.
    is_even: bool,
}

impl Turns {
    pub fn note(&mut self, leader: &Address) {
        self.leaders.retain(|it| it != leader);
        self.leaders.push(leader.clone());
    }

    /// That is the voter's turn, even if it can't be elected.
    pub fn offer(&mut self, successor: &Address) {
        self.note(successor);
        self.is_even ^= true;
    }

    /// It is least for the voter that has gone longest without a turn.
    fn last_of(&self, voter: &Address) -> Option<usize> {
        self.leaders.iter().position(|it| it == voter)
    }
}

/// Some nodes that the coordinator can't reach, for the voters to try.
pub(in crate::coordinator) fn sought<'a>(
    roster: &Roster,
    now: std::time::Duration,
    topology: &'a Topology,
) -> impl Iterator<Item = &'a Member> {
    let known = topology.members.iter().chain(topology.absent.iter().rev());
    known.filter(move |node| roster.health(now, &node.address) == Health::Dead).take(MAX_FULL_SURVEY)
}

pub(super) fn choose(roster: &Roster, situation: &Situation, links: &Links, aim: Aim) -> Lead {
    let Situation { me, outage, .. } = *situation;
    let Some(own) = roster.answer(me) else { return Lead::Keep };
    // Once both ends have found a link cut, the others have made their findings too. In a large cluster only one end pings.
    let is_known = |node| links.hearsay.contains_key(node) && (links.is_cut(me, node) || outage >= UNFINISHED);
    let is_cut_off = outage >= OVERDUE_TICK && own.findings.missed.iter().any(is_known);
    match is_cut_off.then(|| successor(roster, situation, links, aim)).flatten() {
        Some(successor) => Lead::PassTo(successor.clone()),
        None if roster.has_worse_disk(own) => leave_failing_disk(roster, situation, links, own),
        None => Lead::Keep,
    }
}

/// With its own log stuck, this node could not even evict itself. But if every majority needs its disk, another leader
/// would be no faster.
fn leave_failing_disk(roster: &Roster, situation: &Situation, links: &Links, own: &Status) -> Lead {
    let is_sound = |it: &&Status| stragglers::has_slower_disk(&own.measurements, &it.measurements);
    let voters = roster.present(situation.now).filter(|it| situation.voters.contains(&it.member.address));
    let sound = Vec::from_iter(voters.filter(is_sound));
    // Once it hangs there is nothing to lose, so the voters need not show that they reach each other.
    let unreached = situation.voters.iter().filter_map(|it| links.hearsay.get(it)).filter(|it| !it.has_hung_disk);
    let all_sound = sound.len() + unreached.count();
    let has_majority = |voter: &&Status| {
        let reaches = |it: &&&Status| it.member == voter.member || voter.reached.contains_key(&it.member.address);
        let backers = if own.measurements.has_hung_disk() { all_sound } else { sound.iter().filter(reaches).count() };
        2 * backers > situation.voters.len()
    };
    if sound.iter().any(has_majority) { Lead::Resign } else { Lead::AskVoters }
}

fn successor<'a>(roster: &Roster, situation: &Situation<'a>, links: &Links, aim: Aim) -> Option<&'a Address> {
    let Situation { now, me, voters, turns, ledger, topology, stall, outage, is_blocked, .. } = *situation;
    let present = BTreeMap::from_iter(roster.present(now).map(|it| (&it.member.address, it)));
    let findings = |node| present.get(node).map(|it| &it.findings).or(links.hearsay.get(node).copied());
    // A link that nobody within hearing knows about is taken to work. The voter that gets the lead will know more.
    let can_use = |voter: &Address, node| {
        let is_within_reach = present.contains_key(node)
            || present.get(voter).is_none_or(|it| voter != me && it.reached.contains_key(node));
        // Of a node that is beyond hearsay, it is enough that a voter which has tried them all does not miss it.
        let has_found = |it: &&Findings| it.missed.contains(me) && !it.missed.contains(node);
        let is_vouched_for =
            topology.members.len() <= MAX_FULL_SURVEY && links.hearsay.get(voter).is_some_and(has_found);
        findings(node).map_or(is_vouched_for, |it| !it.has_hung_disk) && is_within_reach && !links.is_cut(voter, node)
    };
    let can_lead =
        |voter| can_use(voter, voter) && 2 * voters.iter().filter(|it| can_use(voter, it)).count() > voters.len();
    let unreached = sought(roster, now, topology).filter(|it| !present.contains_key(&it.address));
    let known = Vec::from_iter(present.values().map(|it| &it.member).chain(unreached));
    let members_under = |voter| {
        let usable = known.iter().filter(|node| can_use(voter, &node.address));
        let candidates = usable.map(|node| Candidate {
            node,
            is_member: false,
            is_senior: false,
            is_welcome: true,
            is_unwell: false,
        });
        let members = members::search(situation, links, &Vec::from_iter(candidates));
        members.filter(|members| is_complete(ledger, topology, members))
    };
    if can_lead(me) && members_under(me).is_some() {
        return None;
    }

    // Only a voter that has kept up with the log can be elected, so the lead passes from neighbour to neighbour.
    let mut fit = Vec::from_iter(voters.iter().filter(|voter| *voter != me && can_lead(voter)));
    // Every second time a member is favoured, so that the members keep what they have loaded.
    fit.sort_by_key(|voter| (turns.is_even || topology.node_at(voter).is_none(), turns.last_of(voter)));
    let mut paths = VecDeque::from_iter(fit.iter().filter(|it| present.contains_key(**it)).map(|it| (*it, *it)));
    let (next_in_turn, mut seen) = (paths.front()?.0, BTreeSet::from_iter(paths.iter().map(|(it, _)| *it)));
    while let Some((first, voter)) = paths.pop_front() {
        if members_under(voter).is_some() {
            return Some(first);
        }
        paths.extend(fit.iter().filter(|it| can_use(voter, it) && seen.insert(**it)).map(|it| (first, *it)));
    }
    // A turn is long enough to wait for whole copies, to try some members, and to try them again once they have loaded.
    let has_tried = aim != Aim::Load
        && links.among(&Vec::from_iter(&topology.members)).iter().all(BTreeSet::is_empty)
        && (ledger.last_committed.is_some() || stall.tried.len() > 1)
        && stall.has_tried(&topology.members);
    let waits_in_vain = is_blocked || aim == Aim::Wait || stall.lacks_data() || stall.awaits_hung_disk();
    (has_tried || (waits_in_vain && outage >= 5 * DATA_WAIT)).then_some(next_in_turn)
}
