//! Decides when a new generation is needed, and who is in it.
//!
//! A failure is acted on as soon as the verdicts on its neighbours are in. Arrivals, drains and moves wait until the
//! cluster is committing, and has caught up with the last change. No generation starts unless some member may hold each shard, and no living node is left
//! out while the cluster needs it. None starts with both ends of a link that is known to be cut, if other members would do.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use repr::HashRange;

use super::calm;
use super::connected::{self, AtStake, Nodes};
use super::health::{GOOD_STANDING, Health, Offence};
use super::links::Links;
use super::stall::{Stall, has_hung};
use super::{Action, Coordinator, Phase};
use crate::ledger::{Command, Draft};
use crate::message::Status;
use crate::placement;
use crate::topology::{can_save, machines};
use crate::{Incarnation, Member, NodeId, Shard, Topology};

/// When most nodes have just started, the others get this long after the last arrival before they are evicted.
const COLD_WAIT: Duration = Duration::from_secs(8);
/// How long to wait for a shard's whole copies, before trying to piece it together from other holders.
const IN_SYNC_REPLICA_WAIT: Duration = Duration::from_secs(5);
/// Nodes tend to arrive together, and should join in one generation.
const ARRIVAL_WAIT: Duration = Duration::from_millis(300);
/// The least time between two generations that only try again. It doubles while the trouble lasts.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// How many nodes and shards a search for connected members may look at, in all its steps. The coordinator does nothing
/// else meanwhile.
const MAX_SEARCHED: usize = 500_000;

/// What is wrong with the current generation.
#[derive(Default)]
pub(super) struct Concerns {
    pub stall: Stall,
    pub links: Links,
    pub unfit: BTreeSet<NodeId>,
    pub blocked: Option<Blocked>,
    /// Since when a new generation has been wanted.
    wanted_since: Option<Duration>,
    /// The members of each generation that has waited for data in vain, since the last commit or the last round of tries.
    lacking: BTreeSet<BTreeSet<Incarnation>>,
    next_retry: Duration,
    retries: u32,
}

/// Why no generation can start.
pub(super) struct Blocked {
    pub reason: String,
    pub missing: Vec<HashRange>,
}

impl Concerns {
    pub fn begin(&mut self, now: Duration) {
        self.stall.begin();
        self.links.begin(now);
        self.unfit.clear();
        (self.blocked, self.wanted_since) = (None, None);
    }

    pub fn committed(&mut self, topology: &Topology) {
        self.links.committed(topology);
        self.lacking.clear();
    }

    /// Whether a new generation waits only for the verdicts on doubtful members.
    pub fn awaits_verdicts(&self) -> bool {
        self.wanted_since.is_some() && self.blocked.is_none()
    }

    /// Whether the generation can't go on, though its members may all be there.
    fn want_retry(&self, now: Duration) -> bool {
        (!self.links.broken.is_empty() || !self.unfit.is_empty() || self.stall.is_hopeless()) && now >= self.next_retry
    }

    fn retried(&mut self, now: Duration) {
        self.retries = if now < self.next_retry + GOOD_STANDING { self.retries + 1 } else { 1 };
        self.next_retry = now + RETRY_GAP * (1 << (self.retries - 1).min(4));
    }
}

impl Coordinator {
    pub(super) fn review(&mut self, now: Duration, out: &mut Vec<Action>) {
        if matches!(self.phase, Phase::Beginning) {
            return;
        }
        let drafted = match self.ledger.topology.clone() {
            None => self.review_founding(now),
            Some(topology) => self.review_topology(now, &topology),
        };
        self.concerns.blocked = None;
        match drafted {
            Ok(Some(draft)) => {
                out.push(Action::Propose(match self.removal_for_room() {
                    Some(edit) => Command::RemoveAndBegin(edit.clone(), Box::new(draft)),
                    None => Command::Begin(Box::new(draft)),
                }));
                (self.phase, self.drains) = (Phase::Beginning, BTreeSet::new());
            }
            Ok(None) => {}
            Err(blocked) => self.concerns.blocked = Some(blocked),
        }
    }

    fn review_founding(&self, now: Duration) -> Result<Option<Draft>, Blocked> {
        self.check_not_behind(now)?;
        let members = sorted(self.roster.present(now).map(|status| &status.member));
        let expect = self.settings.expect;
        // The log was founded by all of them, so any that stay away have failed since.
        if members.is_empty() || (members.len() < expect && now < self.roster.last_arrival + 4 * COLD_WAIT) {
            return Err(blocked(format!("{} of the {expect} nodes that are expected have joined", members.len())));
        }
        Ok(Some(self.draft_first(members)))
    }

    /// Going on from a log that has lost its end would undo what was acknowledged.
    fn check_not_behind(&self, now: Duration) -> Result<(), Blocked> {
        let is_ahead = |it: &&Status| {
            it.witnessed.generation > self.ledger.generation() || it.witnessed.time > self.ledger.committed
        };
        let Some(Status { member, witnessed, .. }) = self.roster.present(now).find(is_ahead) else { return Ok(()) };
        Err(blocked(format!(
            "{} has seen time {} committed in generation {}, but the coordinator's log ends at {} in generation {}; \
             start the nodes that have the rest of the log",
            member.address,
            witnessed.time,
            witnessed.generation,
            self.ledger.committed,
            self.ledger.generation()
        )))
    }

    fn review_topology(&mut self, now: Duration, topology: &Topology) -> Result<Option<Draft>, Blocked> {
        self.check_not_behind(now)?;
        let members = self.choose_members(now, topology);
        let gathering = matches!(self.phase, Phase::Gathering);
        let retry = self.concerns.want_retry(now);
        let sets_aside = !self.roster.views_to_set_aside().is_subset(&topology.set_aside);
        let is_stuck = retry || sets_aside || self.can_relieve(topology) || self.removal_for_room().is_some();
        let failed = gathering || is_stuck || self.has_lost_member(now, topology, &members);
        let is_joining = members != topology.members;
        let is_filled = || placement::filled_and_filling(topology).0 > 0;
        let objection = self.objection_to_plans(now);
        self.calm.count(
            now,
            is_joining || topology.shards_moving() > 0,
            objection.is_some() && (is_joining || is_filled()),
        );
        let is_planned = !failed && !self.is_repair(now, topology, &members);
        if !failed && !(self.has_plans(now, topology, &members) && (objection.is_none() || !is_planned)) {
            self.concerns.wanted_since = None;
            return Ok(None);
        }

        // Failures come together, a machine's nodes for one, and should be dealt with in one generation.
        let wanted_for = now - *self.concerns.wanted_since.get_or_insert(now);
        if self.with_health(now, topology, Health::Doubtful).next().is_some() && wanted_for < self.roster.time_limit() {
            return Ok(None);
        }
        if self.awaits_preparation(now, topology, &members, wanted_for) {
            return Ok(None);
        }
        self.blame_links(now, topology);
        let wanted = self.choose_members(now, topology);
        if self.concerns.stall.lacks_data() && wanted_for >= IN_SYNC_REPLICA_WAIT {
            self.concerns.lacking.insert(topology.members.iter().map(|member| member.incarnation).collect());
        }
        let connected = self.choose_connected(now, topology, &wanted);
        // A member that should go stays, if the others can't go on together.
        if !gathering && !is_stuck && connected.as_ref() == Some(&topology.members) {
            return Ok(None);
        }
        if connected.is_none() {
            self.concerns.lacking.clear();
        }
        let members = connected.unwrap_or_else(|| wanted.clone());
        if gathering {
            self.check_cold_start(now, topology, &members)?;
        }
        // Those that had everything at the last commit still do, whatever the generations since then list.
        // Nor does waiting bring a node that is here already, and is left out for a cut.
        let is_cut_down = members != wanted && self.concerns.links.is_any_cut_among(topology, &wanted);
        let need_not_wait =
            self.ledger.before_stall().is_some() && (is_cut_down || self.may_have_everything(topology, &members));
        check_data(topology, &members, if need_not_wait { IN_SYNC_REPLICA_WAIT } else { wanted_for })?;
        check_machines(topology, &members)?;

        for dead in self.with_health(now, topology, Health::Dead).collect::<Vec<_>>() {
            self.roster.ban(now, &dead.address, Offence::Died);
        }
        for left_out in wanted.iter().filter(|it| members.binary_search_by_key(&sort_key(it), sort_key).is_err()) {
            let peers = members.iter().filter(|member| self.concerns.links.is_cut(member, left_out));
            let peers = Vec::from_iter(peers.map(|it| it.address.clone()));
            // One that has no cut was left out for being unwell, which keeps it out too.
            if !peers.is_empty() {
                self.roster.ban(now, &left_out.address, Offence::CutOffFrom(peers));
            }
        }
        if retry && members == topology.members {
            self.concerns.retried(now);
        }
        if is_planned {
            self.calm.count(now, false, false);
        }
        Ok(Some(self.draft_next(now, topology, members, failed)))
    }

    fn with_health<'a>(
        &self,
        now: Duration,
        topology: &'a Topology,
        health: Health,
    ) -> impl Iterator<Item = &'a Member> {
        topology.members.iter().filter(move |member| self.roster.health(now, &member.address) == health)
    }

    /// Whether a process that the generation waits for is not among `members`. One that is only leaving, having
    /// drained, still does its part.
    fn has_lost_member(&self, now: Duration, topology: &Topology, members: &[Member]) -> bool {
        let is_sound = |member: &Member| {
            self.roster.present(now).any(|it| it.member == *member && !self.roster.is_banned(now, it))
        };
        topology
            .members
            .iter()
            .any(|it| !(includes(members, it) || (has_drained(topology, &it.address) && is_sound(it))))
    }

    /// Why a join or a move should wait, as a clause.
    pub(super) fn objection_to_plans(&self, now: Duration) -> Option<&'static str> {
        let Phase::Running(run) = &self.phase else { return None };
        self.calm.objection(now, run, self.ledger.checkpoints)
    }

    /// Whether a generation of `members` would restore copies or service, or answer an operator who waits.
    fn is_repair(&self, now: Duration, topology: &Topology, members: &[Member]) -> bool {
        let is_short = |shard: &&Shard| topology.is_short_of_copies(shard);
        let restores = |node: &Member| {
            machines(&topology.members) < topology.copies as usize
                || topology.shards.iter().filter(is_short).any(|shard| shard.former.contains(&node.address))
        };
        !matches!(&self.phase, Phase::Running(run) if run.has_committed())
            || !self.drains.is_empty()
            || members.iter().filter(|it| !self.roster.is_member(it)).any(restores)
            || self.to_pass_over(now, topology).is_some()
    }

    /// Whether there is a change to make that no failure forces.
    fn has_plans(&self, now: Duration, topology: &Topology, members: &[Member]) -> bool {
        // An operator waits for the answer to a drain.
        let may_end = |run| !calm::is_young(now, run) || !self.drains.is_empty();
        let committing = matches!(&self.phase, Phase::Running(run) if run.has_committed() && may_end(run));
        if members != topology.members {
            let settled = now >= self.roster.last_arrival + ARRIVAL_WAIT;
            // A disk that hangs never says that it lacks data.
            let brings_data = || {
                let missed = self.missed_sources(now);
                members.iter().any(|it| missed.contains(&it.address) && !self.roster.is_member(it))
            };
            return settled && (committing || self.concerns.stall.lacks_data() || brings_data());
        }
        committing
            && (!self.drains.is_empty()
                || self.moves.is_due(now, topology)
                || self.to_pass_over(now, topology).is_some())
    }

    /// Nodes that have yet to plan the catalog are left out, unless the cluster would wait for some of them anyway.
    fn choose_members(&self, now: Duration, topology: &Topology) -> Vec<Member> {
        let is_cold_start = 2 * self.restarted(now, topology).count() > topology.members.len();
        let prepared = self.choose_among(now, topology, |node| self.is_prepared(node));
        let must_wait = is_cold_start || prepared.iter().any(|node| !self.is_prepared(node));
        let chosen = if must_wait { self.choose_among(now, topology, |_| true) } else { prepared };
        sorted(chosen.into_iter().map(|status| &status.member))
    }

    /// The nodes that are present, `eligible` and welcome, and those others that the cluster can't do without.
    fn choose_among(&self, now: Duration, topology: &Topology, eligible: impl Fn(&Status) -> bool) -> Vec<&Status> {
        let is_kept_out = |it: &Status| {
            self.roster.is_banned(now, it)
                || self.roster.is_on_probation(now, topology, &it.member)
                || self.to_shed.iter().any(|shed| shed.member == it.member)
        };
        let is_welcome = |it: &&Status| eligible(it) && !is_kept_out(it) && !self.has_left(topology, &it.member);
        let (mut welcome, mut unwelcome): (Vec<_>, Vec<_>) = self.roster.present(now).partition(is_welcome);
        // A cluster that has stopped for lack of memory takes whatever it can get.
        if !self.concerns.stall.lacks_memory() {
            unwelcome.extend(self.take_too_small(now, topology, &mut welcome));
        }
        let intact = welcome.iter().filter(|it| self.roster.is_member(&it.member)).count() == topology.members.len();
        if unwelcome.is_empty() || (intact && !self.concerns.stall.lacks_data()) {
            return welcome;
        }
        let present = welcome.iter().map(|it| &it.member.address).collect();
        let stranded =
            Vec::from_iter(topology.shards.iter().filter(|shard| !has_in_sync_replica(topology, shard, &present)));
        let mut former = BTreeSet::from_iter(topology.shards.iter().flat_map(|shard| &shard.former));
        // One that has been called back is listed as a copy again, but as whole only once it has said so.
        former.extend(self.ledger.before_stall().into_iter().flat_map(|last| stranded_sources(last, &present)));
        let worth = |nodes: &[&Status]| {
            let present = nodes.iter().map(|it| &it.member.address).collect();
            let whole = stranded.iter().filter(|shard| has_in_sync_replica(topology, shard, &present)).count();
            (whole, can_save(nodes.iter().map(|it| &it.member), topology.copies))
        };
        let is_needed = |node: &Status, others: &[&Status]| {
            let without = worth(others);
            let short = without.0 < stranded.len() || self.concerns.stall.lacks_data();
            let may_hold_missing = short && former.contains(&node.member.address);
            may_hold_missing || worth(&[others, &[node]].concat()) != without
        };
        // A node that was only cut off works well without its peer, but one that is unwell holds everybody up.
        unwelcome.sort_by_key(|node| self.roster.is_unwell(now, node));
        let first_unwelcome = welcome.len();
        for node in unwelcome {
            if is_needed(node, &welcome) {
                welcome.push(node);
            }
        }
        // A node that had to be kept after all may do the part of an earlier one, which may not even reach it.
        for at in (first_unwelcome..welcome.len()).rev() {
            let node = welcome.remove(at);
            if is_needed(node, &welcome) {
                welcome.insert(at, node);
            }
        }
        welcome
    }

    /// A drained process may have been called back since, because the cluster could not do without it.
    pub(super) fn has_left(&self, topology: &Topology, node: &Member) -> bool {
        self.ledger.drained.contains(&node.incarnation) || has_drained(topology, &node.address)
    }

    /// Bans a node at one end of each link that keeps breaking.
    fn blame_links(&mut self, now: Duration, topology: &Topology) {
        let is_alive = |member: &Member| {
            let has_restarted = self.roster.answer(&member.address).is_some_and(|status| status.member != *member);
            !has_restarted && self.roster.health(now, &member.address) == Health::Alive
        };
        for (culprit, peers) in self.concerns.links.culprits(now, topology, is_alive) {
            self.roster.ban(now, &culprit, Offence::CutOffFrom(peers));
        }
    }

    /// If the `wanted` members include both ends of a link that keeps breaking, or a disk that hangs, no tick could commit.
    /// This calls back former holders of shards, and returns the best set with no such link that may hold every shard. What
    /// a former holder has shows only in a generation, so a set that has lacked data makes way for the next best.
    fn choose_connected(&self, now: Duration, topology: &Topology, wanted: &[Member]) -> Option<Vec<Member>> {
        let Concerns { links, stall, .. } = &self.concerns;
        let is_unwell = |node: &Status| self.roster.is_unwell(now, node);
        // The lead may pass on before any one coordinator has waited in vain for a disk that hangs.
        let has_failed = |node: &Status| stall.is_hopeless() || (links.are_unknown && has_hung(node));
        // A member that is only slow is for the stragglers' rules, which know whether the others have room.
        let may_hang = |node: &Status| is_unwell(node) && (has_failed(node) || !self.roster.is_member(&node.member));
        let wanted_nodes = Vec::from_iter(self.roster.present(now).filter(|it| includes(wanted, &it.member)));
        let may_be_cut = stall.lacks_data() || !self.cuts_among(&wanted_nodes).iter().all(Nodes::is_empty);
        if !may_be_cut && !wanted_nodes.into_iter().any(may_hang) {
            return None;
        }
        let former = BTreeSet::from_iter(topology.shards.iter().flat_map(|shard| &shard.former));
        let is_candidate =
            |node: &Member| includes(wanted, node) || self.roster.is_member(node) || former.contains(&node.address);
        let candidates = Vec::from_iter(self.roster.present(now).filter(|it| is_candidate(&it.member)));
        // Nodes that are unwell are the last resort, but their memory is as good as any.
        if !stall.lacks_memory() && candidates.iter().any(|node| is_unwell(node)) {
            let well = Vec::from_iter(candidates.iter().copied().filter(|node| !is_unwell(node)));
            let best = self.search(now, topology, &well, &self.cuts_among(&well));
            // Once waiting has failed they get a full try in any case, since they may have a shard in pieces.
            let is_worth_a_try =
                |it: &Vec<_>| stall.is_hopeless() || *it == topology.members || self.may_have_everything(topology, it);
            if let Some(members) = best.filter(is_worth_a_try) {
                return Some(members);
            }
        }
        let cuts = self.cuts_among(&candidates);
        (may_be_cut && !cuts.iter().all(Nodes::is_empty))
            .then(|| self.search(now, topology, &candidates, &cuts))
            .flatten()
    }

    /// Whether `members` have every shard as it was at the last commit. If that is not known, only a try can tell.
    pub(super) fn may_have_everything(&self, topology: &Topology, members: &[Member]) -> bool {
        let Some(last) = &self.ledger.last_committed else { return true };
        let present = members.iter().map(|member| &member.address).collect();
        topology.shards.iter().all(|shard| has_in_sync_replica(topology, shard, &present))
            || last.shards.iter().all(|shard| sources(last, shard).any(|node| present.contains(node)))
    }

    /// Until a generation commits: the nodes that at the last commit had the shards which none of its well members had.
    pub(super) fn missed_sources(&self, now: Duration) -> BTreeSet<&Address> {
        let Some((topology, last)) = self.ledger.topology.as_deref().zip(self.ledger.before_stall()) else {
            return BTreeSet::new();
        };
        // A disk that is only slow still gives its shards, in the end.
        let is_slow = |it: &Status| it.measurements.has_failing_disk() && !has_hung(it);
        let is_well =
            |it: &&Status| self.roster.is_member(&it.member) && (is_slow(it) || !self.roster.is_unwell(now, it));
        let well = self.roster.present(now).filter(is_well).map(|it| &it.member.address).collect();
        if topology.shards.iter().all(|shard| has_in_sync_replica(topology, shard, &well)) {
            return BTreeSet::new();
        }
        stranded_sources(last, &well).collect()
    }

    /// For each of `nodes`, those that it can't reach.
    fn cuts_among(&self, nodes: &[&Status]) -> Vec<Nodes> {
        // Between members a ping proves nothing, since it is the ticks' own link that has failed.
        let reaches =
            |a: &Status, b: &Status| !self.roster.is_member(&a.member) && a.reached.contains(&b.member.address);
        let is_cut = |a: &Status, b: &Status| {
            self.concerns.links.is_cut(&a.member, &b.member) && !reaches(a, b) && !reaches(b, a)
        };
        let ends = self.concerns.links.ends_of_cuts();
        let ends = Vec::from_iter((0..nodes.len()).filter(|at| ends.contains(&nodes[*at].member.incarnation)));
        nodes.iter().map(|node| ends.iter().copied().filter(|at| is_cut(node, nodes[*at])).collect()).collect()
    }

    /// The best untried set of `candidates` with none of the `cuts`, that may hold every shard.
    fn search(
        &self,
        now: Duration,
        topology: &Topology,
        candidates: &[&Status],
        cuts: &[Nodes],
    ) -> Option<Vec<Member>> {
        let (last_committed, lacking) = (&self.ledger.last_committed, &self.concerns.lacking);
        let positions = BTreeMap::from_iter(candidates.iter().map(|node| &node.member.address).zip(0..));
        let among =
            |nodes: &mut dyn Iterator<Item = &Address>| nodes.filter_map(|it| positions.get(it).copied()).collect();
        let at_commit =
            last_committed.iter().flat_map(|last| last.shards.iter().map(|it| among(&mut sources(last, it))));
        let at_commit = AtStake::new(cuts, at_commit);
        let whole =
            AtStake::new(cuts, topology.shards.iter().map(|shard| among(&mut in_sync_replicas(topology, shard))));
        let held = AtStake::new(cuts, topology.shards.iter().map(|shard| among(&mut holders(topology, shard))));
        let is_well = Vec::from_iter(candidates.iter().map(|node| !self.roster.is_unwell(now, node)));

        let members = |nodes: &Nodes| Vec::from_iter(nodes.iter().map(|at| &candidates[*at].member));
        let score = |nodes: &Nodes| {
            let well = nodes.iter().filter(|at| is_well[**at]).count();
            let score = (Reverse(at_commit.lost(nodes)), Reverse(whole.lost(nodes)), well);
            (held.lost(nodes) == 0 && can_save(members(nodes), topology.copies)).then_some(score)
        };
        let is_untried = |nodes: &Nodes| !lacking.contains(&members(nodes).iter().map(|it| it.incarnation).collect());
        let step_size = 1 + candidates.len() + at_commit.len() + whole.len() + held.len();
        Some(sorted(members(&connected::best(cuts, MAX_SEARCHED / step_size, score, is_untried)?).into_iter()))
    }

    /// After a power cut nodes come back one by one, and evicting the slower ones would move their data for nothing.
    fn check_cold_start(&self, now: Duration, topology: &Topology, members: &[Member]) -> Result<(), Blocked> {
        let fresh = self.roster.present(now).filter(|status| status.entered.is_none()).count();
        let away =
            topology.members.iter().filter(|member| self.roster.health(now, &member.address) == Health::Dead).count();
        if away > 0 && 2 * fresh > members.len() && now < self.roster.last_arrival + COLD_WAIT {
            return Err(blocked(format!(
                "{away} of the cluster's {} nodes have not started yet",
                topology.members.len()
            )));
        }
        Ok(())
    }
}

fn blocked(reason: String) -> Blocked {
    Blocked { reason, missing: Vec::new() }
}

fn sort_key(member: &Member) -> (&str, &Address) {
    (&member.machine, &member.address)
}

/// `members` must be sorted.
fn includes(members: &[Member], node: &Member) -> bool {
    members.binary_search_by_key(&sort_key(node), sort_key).is_ok_and(|at| members[at] == *node)
}

fn sorted<'a>(nodes: impl Iterator<Item = &'a Member>) -> Vec<Member> {
    let mut members: Vec<_> = nodes.cloned().collect();
    members.sort_by(|a, b| sort_key(a).cmp(&sort_key(b)));
    members
}

/// Whether a draining member holds nothing that is still needed.
fn has_drained(topology: &Topology, address: &Address) -> bool {
    let can_spare = |node| {
        topology.kept_by(node).all(|it| it.replica_on(node).is_none() && it.copies.iter().all(|copy| copy.whole))
    };
    topology.draining.contains(address) && topology.node_at(address).is_some_and(can_spare)
}

/// The nodes that may have some of a shard.
fn holders<'a>(topology: &'a Topology, shard: &'a Shard) -> impl Iterator<Item = &'a Address> {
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

/// The [`sources`] of the shards that have none among those `present`.
fn stranded_sources<'a>(topology: &'a Topology, present: &BTreeSet<&Address>) -> impl Iterator<Item = &'a Address> {
    let stranded =
        topology.shards.iter().filter(move |shard| !sources(topology, shard).any(|node| present.contains(node)));
    stranded.flat_map(|shard| sources(topology, shard))
}

fn has_in_sync_replica(topology: &Topology, shard: &Shard, present: &BTreeSet<&Address>) -> bool {
    in_sync_replicas(topology, shard).any(|address| present.contains(address))
}

/// A shard whose whole copies are all away is waited for. After a while it is enough that some node holds part of
/// it, since its new owner may be able to piece it together, and will say so if it can't.
fn check_data(topology: &Topology, members: &[Member], waited: Duration) -> Result<(), Blocked> {
    let present: BTreeSet<_> = members.iter().map(|member| &member.address).collect();
    let must_wait = |shard: &&Shard| {
        let may_come = waited < IN_SYNC_REPLICA_WAIT && shard.copies.iter().any(|copy| copy.whole);
        may_come || !holders(topology, shard).any(|address| present.contains(address))
    };
    let stranded: Vec<_> =
        topology.shards.iter().filter(|shard| !has_in_sync_replica(topology, shard, &present)).collect();
    let Some(example) = stranded.iter().copied().find(must_wait) else { return Ok(()) };
    let away = holders(topology, example).filter(|address| !present.contains(address));
    let away: Vec<_> = away.map(|address| address.to_string()).collect();
    Err(Blocked {
        reason: format!(
            "{} shards have no whole copy within reach; for {}, start {}",
            stranded.len(),
            example.range,
            away.join(" or ")
        ),
        missing: stranded.iter().map(|shard| shard.range).collect(),
    })
}

/// Even empty ticks must not commit on one disk: were it lost, no other could show that it has missed nothing.
fn check_machines(topology: &Topology, members: &[Member]) -> Result<(), Blocked> {
    if topology.writable && !can_save(members, topology.copies) {
        return Err(blocked("only one machine is within reach, and saving anything takes two; start another".into()));
    }
    Ok(())
}
