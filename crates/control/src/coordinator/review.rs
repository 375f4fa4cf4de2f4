//! Decides when to act on the verdict of [`health`], by beginning a new generation or by giving up the lead.
//!
//! A failure is acted on as soon as the probes of its neighbours are answered. Arrivals, drains and moves wait until the
//! cluster is committing, and [`calm`]. No generation starts unless some member may hold each shard.

use std::collections::BTreeSet;
use std::time::Duration;

use exchange::Address;
use repr::HashRange;

use super::health::{
    self, Aim, Health, Lead, Offence, Situation, Verdict, has_in_sync_replica, holders, includes, sorted,
};
use super::relief::Scene;
use super::stall::Stall;
use super::{Action, Coordinator, Phase, calm};
use crate::clock::{BEAT, DATA_WAIT, GOOD_STANDING, MIN_SILENCE, OVERDUE_TICK, WINDOW, beats};
use crate::ledger::{Command, Draft};
use crate::message::Status;
use crate::topology::{can_save, machines};
use crate::{Member, NodeId, Shard, Topology, placement};

/// When most nodes have just started, the others get this long after the last arrival before they are evicted.
const COLD_WAIT: Duration = beats(80);
/// Nodes tend to arrive together, and should join in one generation.
const ARRIVAL_WAIT: Duration = beats(3);

/// What is wrong with the current generation.
#[derive(Default)]
pub(super) struct Concerns {
    pub stall: Stall,
    /// Who has complained of a link, and about whom.
    pub broken: BTreeSet<(NodeId, NodeId)>,
    pub unfit: BTreeSet<NodeId>,
    pub blocked: Option<Blocked>,
    /// Since when a new generation has been wanted.
    wanted_since: Option<Duration>,
    next_retry: Duration,
    retries: u32,
}

/// Why no generation can start.
pub(super) struct Blocked {
    pub reason: String,
    pub missing: Vec<HashRange>,
}

impl Concerns {
    pub fn begin(&mut self) {
        self.stall.begin();
        self.broken.clear();
        self.unfit.clear();
        (self.blocked, self.wanted_since) = (None, None);
    }

    /// Whether a new generation waits only for the verdicts on doubtful members.
    pub fn awaits_verdicts(&self) -> bool {
        self.wanted_since.is_some() && self.blocked.is_none()
    }

    /// Whether the generation can't go on, though its members may all be there.
    fn want_retry(&self, now: Duration) -> bool {
        (!self.broken.is_empty() || !self.unfit.is_empty() || self.stall.is_hopeless())
            && now >= self.next_retry
            && !self.stall.is_loading
    }

    /// The gap between generations that only try again doubles while the trouble lasts.
    fn retried(&mut self, now: Duration) {
        self.retries = if now < self.next_retry + GOOD_STANDING { self.retries + 1 } else { 1 };
        self.next_retry = now + MIN_SILENCE * (1 << (self.retries - 1).min(4));
    }
}

impl Coordinator {
    pub(super) fn review(&mut self, now: Duration, out: &mut Vec<Action>) {
        let topology = self.ledger.topology.clone();
        let verdict = topology.as_ref().map(|topology| self.take_verdict(now, topology, out));
        // A successor may keep members that this node would have to leave out.
        if matches!(self.phase, Phase::Beginning)
            || verdict.as_ref().is_some_and(|it| matches!(it.lead, Lead::PassTo(_)))
        {
            return;
        }
        let drafted = match topology.zip(verdict) {
            None => self.review_founding(now),
            Some((topology, verdict)) => self.review_topology(now, &topology, verdict),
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

    /// Brings the roster up to date, has it judged, and does all that needs no new generation.
    fn take_verdict(&mut self, now: Duration, topology: &Topology, out: &mut Vec<Action>) -> Verdict {
        self.roster.follow_probations(now, topology);
        let run = if let Phase::Running(run) = &self.phase { Some(run) } else { None };
        self.overload.observe(now, run.and_then(|run| run.keeps_beat()));
        let is_urgent = run.is_some_and(|run| run.has_input(now)) && !self.overload.is_present();
        if is_urgent {
            health::give_up_early(&mut self.roster, now, topology);
        }
        let me = topology.node_at(&self.settings.address).filter(|_| is_urgent);
        out.push(Action::Hasten(me.is_some_and(|me| health::is_dispensable(&self.roster, now, topology, me))));
        for (from, peer) in self.concerns.broken.iter().filter(|(from, peer)| from != peer) {
            let ends = [topology.member(*from), topology.member(*peer)];
            if ends.iter().all(|end| self.roster.has_answered(end)) {
                self.roster.breaks.note(now, topology.generation, ends);
            }
        }
        // Nodes that have yet to plan the catalog are left out, unless the cluster would wait for some of them anyway.
        let is_cold_start = 2 * self.restarted(now, topology).count() > topology.members.len();
        let mut verdict = health::judge(&self.roster, &self.situation(now, topology, is_cold_start));
        let is_unprepared = |it: &Member| self.roster.answer(&it.address).is_some_and(|it| !self.is_prepared(it));
        if !is_cold_start && verdict.members.iter().any(is_unprepared) {
            verdict = health::judge(&self.roster, &self.situation(now, topology, true));
        }
        if verdict.aim == Aim::Wait && !self.concerns.stall.tried.is_empty() && matches!(verdict.lead, Lead::Keep) {
            self.concerns.stall.tried.clear();
            return self.take_verdict(now, topology, out);
        }
        self.concerns.stall.is_loading = verdict.aim == Aim::Load && verdict.members == topology.members;
        self.to_shed = std::mem::take(&mut verdict.shed);
        if let Phase::Running(run) = &mut self.phase {
            run.report_stragglers(&verdict.stragglers);
            let measured = self.roster.measured_members(now, topology);
            run.set_slow_disk(measured.iter().flatten().any(|it| it.has_failing_disk()));
            let lacks_memory = self.concerns.stall.lacks_memory();
            self.relief.observe(now, &Scene { topology, measured: &measured, late_at: run.late_at(), lacks_memory });
        }
        match &verdict.lead {
            Lead::Keep => {}
            Lead::AskVoters => self.ask_voters(now, out),
            Lead::Resign => out.push(Action::Resign(None)),
            Lead::PassTo(successor) => out.push(Action::Resign(Some(successor.clone()))),
        }
        verdict
    }

    fn situation<'a>(&'a self, now: Duration, topology: &'a Topology, takes_unprepared: bool) -> Situation<'a> {
        let is_wanted =
            |it: &&Status| (takes_unprepared || self.is_prepared(it)) && !self.has_left(topology, &it.member);
        let (mut wanted, mut unwanted): (Vec<_>, Vec<_>) = self.roster.present(now).partition(is_wanted);
        // A cluster that has stopped for lack of memory takes whatever it can get.
        if !self.concerns.stall.lacks_memory() {
            wanted.retain(|it| !self.roster.keeps_out(now, topology, it));
            unwanted.extend(self.take_too_small(now, topology, &mut wanted));
        }
        let run = if let Phase::Running(run) = &self.phase { Some(run).filter(|run| run.is_ready()) } else { None };
        Situation {
            now,
            me: &self.settings.address,
            voters: self.clocks.voters(),
            turns: &self.turns,
            ledger: &self.ledger,
            topology,
            stall: &self.concerns.stall,
            unwanted: unwanted.iter().map(|it| it.member.incarnation).collect(),
            are_ticks_late: run.is_some_and(|run| run.was_late_within(now, WINDOW)),
            is_overloaded: self.overload.is_present(),
            tick_age: run.and_then(|run| run.awaited()).map_or(Duration::ZERO, |tick| now - tick.since),
            outage: now - self.committed_at,
            is_blocked: self.concerns.blocked.is_some(),
        }
    }

    fn review_topology(
        &mut self,
        now: Duration,
        topology: &Topology,
        verdict: Verdict,
    ) -> Result<Option<Draft>, Blocked> {
        self.check_not_behind(now)?;
        let Verdict { members, cut_off, is_cut_down, .. } = verdict;
        let gathering = matches!(self.phase, Phase::Gathering);
        let retry = self.concerns.want_retry(now);
        let sets_aside = !self.roster.views_to_set_aside().is_subset(&topology.set_aside);
        let is_stuck = retry || sets_aside || self.can_relieve(topology) || self.removal_for_room().is_some();
        let failed = gathering || is_stuck || self.has_lost_member(now, topology, &members);
        let wants_relief = self.wants_relief(topology);
        let is_wanted = members != topology.members || self.ledger.keeps_erased() || wants_relief;
        let is_filled =
            || placement::can_switch(topology) || placement::handovers(topology).values().any(|it| it.filled > 0);
        // While the catalog keeps changing, a node that waits to join has to plan it again and again.
        let is_preparing =
            self.roster.present(now).any(|it| !self.is_prepared(it) && !self.has_left(topology, &it.member));
        let objection = match &self.phase {
            // It only names new owners, and a checkpoint is under way for most of the time in which it is needed.
            Phase::Running(run) if wants_relief && members == topology.members => {
                self.calm.objection(now, run, Default::default())
            }
            _ => self.objection_to_plans(now),
        };
        self.calm.count(
            now,
            is_wanted || is_preparing || topology.shards_moving() > 0,
            objection.is_some() && (is_wanted || is_filled()),
        );
        let is_planned = !failed && !self.is_repair(now, topology, &members);
        if !failed && !(self.has_plans(now, topology, &members, wants_relief) && (objection.is_none() || !is_planned)) {
            self.concerns.wanted_since = None;
            return Ok(None);
        }

        // Failures come together, a machine's nodes for one, and should be dealt with in one generation.
        let wanted_for = now - *self.concerns.wanted_since.get_or_insert(now);
        if self.with_health(now, topology, Health::Doubtful).next().is_some() && wanted_for < self.roster.time_limit() {
            return Ok(None);
        }
        // A roll call's answers come one by one, and the first may show only a part of a cut.
        if !cut_off.is_empty() && wanted_for < BEAT {
            return Ok(None);
        }
        if self.awaits_preparation(now, topology, &members, wanted_for) {
            return Ok(None);
        }
        if gathering {
            self.check_cold_start(now, topology, &members)?;
        }
        // Those that had everything at the last commit still do, whatever the generations since then list.
        // Nor does waiting bring a node that is here already, and is left out for a cut.
        let is_complete = health::is_complete(&self.ledger, topology, &members);
        let need_not_wait = self.ledger.before_stall().is_some() && (is_cut_down || is_complete);
        check_data(topology, &members, if need_not_wait { DATA_WAIT } else { wanted_for })?;
        check_machines(topology, &members)?;

        for dead in self.with_health(now, topology, Health::Dead).collect::<Vec<_>>() {
            self.roster.ban(now, &dead.address, Offence::Died);
        }
        for (node, peers) in cut_off {
            self.roster.ban(now, &node, Offence::CutOffFrom(peers, now < self.committed_at + 2 * OVERDUE_TICK));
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
            self.roster.present(now).any(|it| it.member == *member && !self.roster.keeps_out(now, topology, it))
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
    fn has_plans(&self, now: Duration, topology: &Topology, members: &[Member], wants_relief: bool) -> bool {
        // An operator waits for the answer to a drain.
        let may_end = |run| !calm::is_young(now, run) || !self.drains.is_empty();
        let committing = matches!(&self.phase, Phase::Running(run) if run.has_committed() && may_end(run));
        if members != topology.members {
            let settled = now >= self.roster.last_arrival + ARRIVAL_WAIT;
            // A disk that hangs never says that it lacks data.
            let is_complete = |members| health::is_complete(&self.ledger, topology, members);
            let brings_data = || !is_complete(&topology.members) && is_complete(members);
            return settled && (committing || self.concerns.stall.lacks_data() || brings_data());
        }
        committing
            && (!self.drains.is_empty()
                || self.ledger.keeps_erased()
                || wants_relief
                || self.moves.is_due(now, topology)
                || self.to_pass_over(now, topology).is_some())
    }

    /// A drained process may have been called back since, because the cluster could not do without it.
    pub(super) fn has_left(&self, topology: &Topology, node: &Member) -> bool {
        self.ledger.drained.contains(&node.incarnation) || has_drained(topology, &node.address)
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

/// Whether a draining member holds nothing that is still needed.
fn has_drained(topology: &Topology, address: &Address) -> bool {
    let can_spare = |node| {
        topology.kept_by(node).all(|it| it.replica_on(node).is_none() && it.copies.iter().all(|copy| copy.whole))
    };
    topology.draining.contains(address) && topology.node_at(address).is_some_and(can_spare)
}

/// A shard whose whole copies are all away is waited for. After a while it is enough that some node holds part of
/// it, since its new owner may be able to piece it together, and will say so if it can't.
fn check_data(topology: &Topology, members: &[Member], waited: Duration) -> Result<(), Blocked> {
    let present: BTreeSet<_> = members.iter().map(|member| &member.address).collect();
    let must_wait = |shard: &&Shard| {
        let may_come = waited < DATA_WAIT && shard.copies.iter().any(|copy| copy.whole);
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
