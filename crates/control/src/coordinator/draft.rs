//! Writes out the next generation, once its members are chosen.
//!
//! Shards stay exactly where they are unless the members have changed, an owner lacks memory, a disk takes no new copies or
//! is to be tried again, or it is time for them to move.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use repr::HashRanges;

use super::health::Roster;
use super::{Coordinator, Phase};
use crate::ledger::Draft;
use crate::placement::{self, Site};
use crate::topology::{can_save, machines};
use crate::{Edit, Member, NodeId, Shard, Shed, Topology};

const LONGEST_REST: Duration = Duration::from_secs(20);
/// A checkpoint is fresh for this long after it is saved.
const FRESH: Duration = Duration::from_millis(500);
/// By this long after a checkpoint, members have said which replicas it has made whole.
const REPORTS_WAIT: Duration = Duration::from_millis(300);
/// Moves that have made no progress for this long are stuck, and the shards that are filled go ahead of them.
const STUCK_TIME: Duration = Duration::from_secs(10);
const MAX_ABSENT: usize = 256;

/// Decides when moving shards switch owners. Each switch pauses the ticks, so a node gets all its shards together, once it has read
/// them into memory, and so do all nodes that began to wait together. But none waits for one that began later, or a wave of
/// restarts would hold them all back. Shards switch just after a checkpoint, so that there is next to nothing to recompute.
#[derive(Default)]
pub(super) struct Moves {
    not_before: Duration,
    fresh_until: Duration,
    reports_due: Duration,
    /// The next owners that have waited longest.
    first: BTreeSet<Address>,
    /// The topology's revision, and how many shards each next owner has read.
    progress: (u64, BTreeMap<NodeId, u32>),
    stuck_at: Duration,
}

impl Moves {
    pub fn begin(&mut self, topology: &Topology) {
        let waiting = placement::handovers(topology).into_keys().map(|node| topology.member(node).address.clone());
        let waiting = BTreeSet::from_iter(waiting);
        self.first = if self.first.is_disjoint(&waiting) { waiting } else { &self.first & &waiting };
        self.progress = Default::default();
    }

    /// Input piles up during a pause, and should be worked off before the next.
    pub fn recovered(&mut self, now: Duration, took: Duration) {
        self.not_before = now + (2 * took).min(LONGEST_REST);
        self.stuck_at = now + STUCK_TIME;
    }

    pub fn observe(&mut self, now: Duration, topology: &Topology, roster: &Roster) {
        let loaded = |node| {
            let (generation, shards) = roster.measurements(now, &topology.member(node).address)?.loaded_shards;
            (generation == topology.generation).then_some((node, shards))
        };
        let progress = (topology.revision, placement::handovers(topology).into_keys().filter_map(loaded).collect());
        if self.progress != progress {
            (self.progress, self.stuck_at) = (progress, now + STUCK_TIME);
        }
    }

    /// The next owners that would rather have none of their shards yet.
    fn unready(&self, now: Duration, topology: &Topology) -> BTreeSet<NodeId> {
        let mut handovers = placement::handovers(topology);
        handovers.retain(|node, it| {
            self.progress.1.get(node).map_or(0, |loaded| *loaded as usize) < it.loadable
                || it.filled == 0
                || (it.filling > 0 && now < self.stuck_at)
        });
        handovers.into_keys().collect()
    }

    /// Whether all that is moving is ready to switch.
    fn are_ready(&self, now: Duration, topology: &Topology) -> bool {
        placement::can_switch(topology) && self.unready(now, topology).is_empty()
    }

    pub fn checkpoint_saved(&mut self, now: Duration) {
        if now >= self.fresh_until {
            self.reports_due = now + REPORTS_WAIT;
        }
        self.fresh_until = now + FRESH;
    }

    pub fn wants_checkpoint(&self, now: Duration, topology: &Topology) -> bool {
        now >= self.not_before.max(self.fresh_until) && self.are_ready(now, topology)
    }

    /// Before all is ready, those that are go with any checkpoint that comes.
    pub fn is_due(&self, now: Duration, topology: &Topology) -> bool {
        let is_part_due = || {
            let unready = self.unready(now, topology);
            let is_first = |node: &NodeId| self.first.contains(&topology.member(*node).address);
            // A pause would also hold up a repair.
            let is_their_turn = !unready.iter().any(is_first) && topology.shards_short_of_copies() == 0;
            unready.len() < placement::handovers(topology).len() && (is_their_turn || now >= self.stuck_at)
        };
        (self.not_before..self.fresh_until).contains(&now)
            && (self.are_ready(now, topology) || (now >= self.reports_due && is_part_due()))
    }
}

impl Coordinator {
    pub(super) fn draft_first(&self, members: Vec<Member>) -> Draft {
        let mut draft = self.draft_members(members, Vec::new());
        draft.shards = placement::found(&self.site(&draft));
        draft.cause = "the cluster is new".into();
        draft
    }

    /// After a failure no move is made, so that recovery is as short as it can be.
    pub(super) fn draft_next(&self, now: Duration, old: &Topology, members: Vec<Member>, failed: bool) -> Draft {
        let is_gone = |old: &&Member| !members.iter().any(|member| member.address == old.address);
        let (drained, evicted): (Vec<_>, Vec<_>) =
            old.members.iter().filter(is_gone).partition(|it| self.has_left(old, it));
        let (forgotten, remembered): (Vec<_>, Vec<_>) =
            old.absent.iter().filter(is_gone).partition(|it| self.drains.contains(&it.address));
        let absent = remembered.into_iter().chain(evicted).cloned().collect();

        let mut draft = self.draft_members(members, absent);
        let is_absent = |shed: &&Shed| draft.absent.contains(&shed.member);
        draft.shed = old.shed.iter().chain(&self.to_shed).filter(is_absent).cloned().collect();
        // A node that is forgotten may only be paused, or have restarted and be waiting to join.
        let last_heard =
            forgotten.into_iter().map(|it| self.roster.answer(&it.address).map_or(it, |last| &last.member));
        draft.drained = drained.into_iter().chain(last_heard).map(|member| member.incarnation).collect();
        let is_known = |address: &&Address| draft.members.iter().chain(&draft.absent).any(|it| it.address == **address);
        draft.draining = old.draining.union(&self.drains).filter(is_known).cloned().collect();
        if !can_save(draft.members.iter().filter(|it| !draft.draining.contains(&it.address)), draft.copies) {
            draft.draining.clear();
        }

        draft.set_aside = &old.set_aside | &self.roster.views_to_set_aside();
        let must_repair = !is_same_site(old, &draft) || self.can_relieve(old);
        let to_pass_over = if failed || must_repair { None } else { self.to_pass_over(now, old) };
        let passed_over = to_pass_over.as_ref().unwrap_or(&self.ledger.passed_over);
        let members = draft.members.iter().map(|member| &member.address);
        draft.passed_over = members.filter(|address| passed_over.contains(address)).cloned().collect();
        draft.shards = if must_repair || to_pass_over.is_some() {
            let site = Site { returning: self.returning(old, &draft.members), ..self.site(&draft) };
            placement::repair(old, &site, &self.concerns.stall.unloadable())
        } else if !failed && (self.moves.are_ready(now, old) || self.moves.is_due(now, old)) {
            placement::switch(old, &self.moves.unready(now, old))
        } else {
            old.shards.clone()
        };
        let mut shards = std::mem::take(&mut draft.shards);
        // Nodes' numbers are those of `old`.
        let is_relief = !failed && !must_repair && self.relieve(old, &self.site(&draft), &mut shards);
        draft.shards = shards;
        let overload = self.overload_at_start(old, &draft);
        draft.shards.iter_mut().filter(|shard| overload.overlaps(shard.range)).for_each(placement::hand_over_early);
        draft.cause = self.cause(now, old, &draft, is_relief);
        draft
    }

    /// Whether shards should begin to move from a node that rests, or back to one that has.
    pub(super) fn wants_relief(&self, topology: &Topology) -> bool {
        let site = Site { resting: self.relief.resting(), ..Site::of(topology, &self.ledger.passed_over) };
        (!site.resting.is_empty() || self.relief.released().next().is_some())
            && self.relieve(topology, &site, &mut topology.shards.clone())
    }

    fn relieve(&self, old: &Topology, site: &Site, shards: &mut [Shard]) -> bool {
        let released = BTreeSet::from_iter(self.relief.released().filter_map(|address| old.node_at(address)));
        // After a failure the heirs have enough to do, and it is they that are full.
        old.shards_short_of_copies() == 0 && placement::relieve(site, shards, &(&released & &old.light_members()))
    }

    /// The members to pass over from now on, if shards should be placed anew for that.
    ///
    /// Each node says for how long it refuses copies. It is tried again only once the moves that went round it are over,
    /// or if they are stuck themselves, so that a try undoes no work.
    pub(super) fn to_pass_over(&self, now: Duration, topology: &Topology) -> Option<BTreeSet<Address>> {
        let passed_over = &*self.ledger.passed_over;
        let refuses = |address: &&Address| {
            let measured = self.roster.measurements(now, address);
            measured.map_or(passed_over.contains(address), |it| it.refuses_replicas)
        };
        let refusing =
            BTreeSet::from_iter(topology.members.iter().map(|member| &member.address).filter(refuses).cloned());
        let all = &refusing | passed_over;
        if all.is_empty() || now < self.moves.not_before {
            return None;
        }
        let helps = |nodes| placement::can_stand_in(topology, &Site::of(topology, nodes));
        let next = if helps(&all) {
            all
        } else if refusing != all && (topology.shards_moving() == 0 || helps(&refusing)) {
            refusing
        } else {
            return None;
        };
        // A drain that is under way was allowed on the assumption that those nodes take their shares.
        let leaving = topology.draining.iter().find(|address| topology.node_at(address).is_some());
        let is_stricter = !next.is_subset(passed_over);
        (!is_stricter || leaving.and_then(|it| self.objection_to_drain(now, topology, it, &next)).is_none())
            .then_some(next)
    }

    fn site<'a>(&self, draft: &'a Draft) -> Site<'a> {
        let Draft { members, draining, copies, passed_over, .. } = draft;
        let is_uneven = !passed_over.is_empty() || !self.ledger.passed_over.is_empty();
        Site {
            members,
            draining,
            copies: *copies,
            passed_over,
            is_uneven,
            returning: Vec::new(),
            resting: self.relief.resting(),
        }
    }

    /// See [`Site::returning`].
    fn returning(&self, old: &Topology, members: &[Member]) -> Vec<(NodeId, HashRanges)> {
        let stayed = BTreeSet::from_iter(old.members.iter().map(|member| &member.address));
        let arrivals = members.iter().zip(0..).filter(|(member, _)| !stayed.contains(&member.address));
        arrivals
            .filter_map(|(member, id)| Some((NodeId(id), self.roster.answer(&member.address)?.held.clone())))
            .collect()
    }

    /// Whether shards that don't fit in their owner's memory have somewhere better to go.
    pub(super) fn can_relieve(&self, topology: &Topology) -> bool {
        placement::can_relieve(topology, &self.concerns.stall.unloadable())
    }

    /// A `DROP` that waits for a tick, while ticks wait for shards that don't fit. It takes effect between generations.
    pub(super) fn removal_for_room(&self) -> Option<&Edit> {
        let Phase::Running(run) = &self.phase else { return None };
        run.waiting_removal().filter(|_| self.concerns.stall.lacks_memory())
    }

    fn draft_members(&self, members: Vec<Member>, mut absent: Vec<Member>) -> Draft {
        absent.drain(..absent.len().saturating_sub(MAX_ABSENT));
        // The most that any node asks for, so that one mistaken flag never makes the others drop their copies.
        let usual = machines(members.iter().chain(&absent)).clamp(2, 3) as u32;
        let copies = members.iter().chain(&absent).map(|node| node.copies.unwrap_or(usual)).max().unwrap_or(usual);
        Draft {
            generation: self.ledger.generation().next(),
            cause: String::new(),
            coordinator: self.settings.address.clone(),
            fan_out: self.settings.fan_out,
            writable: can_save(&members, copies),
            members,
            absent,
            shed: Vec::new(),
            draining: Default::default(),
            drained: Vec::new(),
            set_aside: Default::default(),
            shards: Vec::new(),
            copies,
            evaluator: self.settings.evaluator,
            stamp: self.settings.stamp,
            passed_over: BTreeSet::new(),
        }
    }

    fn cause(&self, now: Duration, old: &Topology, draft: &Draft, is_relief: bool) -> String {
        let evicted = old.members.iter().find(|member| draft.absent.contains(member)).map(|member| &member.address);
        let new = draft.members.iter().find(|member| !self.roster.is_member(member)).map(|member| &member.address);
        let name = |node: &NodeId| &old.member(*node).address;
        if let Some(Shed { member, slowness, .. }) = draft.shed.iter().find(|it| Some(&it.member.address) == evicted) {
            return format!("{} is shed for holding ticks up, because {slowness}", member.address);
        }
        match (evicted, new, self.concerns.broken.first(), self.concerns.unfit.first()) {
            (Some(evicted), ..) => {
                format!("{evicted} is evicted, because {}", self.roster.explain_absence(now, evicted).0)
            }
            (_, Some(new), ..) if old.node_at(new).is_some() => format!("{new} has restarted"),
            (_, Some(new), ..) => format!("{new} has joined"),
            (_, _, Some((from, peer)), _) => format!("the link from {} to {} broke", name(from), name(peer)),
            (.., Some(unfit)) => format!("{} is unfit, but can't be spared", name(unfit)),
            _ if draft.set_aside != old.set_aside => "a view is set aside, because nodes keep failing in it".into(),
            _ if self.removal_for_room().is_some() => "something is dropped, so that the shards may fit".into(),
            _ if self.can_relieve(old) => "some shards don't fit in their owner's memory".into(),
            _ if self.concerns.stall.is_hopeless() => "the last generation has stalled".into(),
            _ if matches!(self.phase, Phase::Gathering) => "there is a new coordinator".into(),
            _ if self.ledger.keeps_erased() => "secrets have been sealed, and their former copies are erased".into(),
            _ if !draft.drained.is_empty() => "a node has finished draining".into(),
            _ => match draft.passed_over.symmetric_difference(&self.ledger.passed_over).next() {
                Some(node) if draft.passed_over.contains(node) => format!("{node} can't save new copies"),
                Some(node) => format!("{node} is given new copies again"),
                None if is_relief => self.cause_of_relief(old, draft),
                None => "shards are moving".into(),
            },
        }
    }

    fn cause_of_relief(&self, old: &Topology, draft: &Draft) -> String {
        let (resting, name) = (self.relief.resting(), |node: NodeId| &old.member(node).address);
        let begun = draft.shards.iter().filter(|it| old.shard_at(it.range.first).goal != it.goal);
        match begun.filter_map(|it| Some((name(it.owner.node), name(it.next_owner()?.node)))).next() {
            Some((from, _)) if resting.contains(from) => {
                format!("{from} is short of cores, and gives its shards to the nodes that have their copies")
            }
            Some((_, to)) => format!("{to} has cores to spare again, and takes its shards back"),
            None => "shards are moving".into(),
        }
    }
}

/// Whether nothing has changed that placement depends on. A node that has only restarted keeps its shards.
fn is_same_site(old: &Topology, new: &Draft) -> bool {
    let seat = |member: &Member| (member.address.clone(), member.machine.clone(), member.zone.clone(), member.workers);
    old.members.iter().map(seat).eq(new.members.iter().map(seat))
        && old.draining == new.draining
        && old.copies == new.copies
}
