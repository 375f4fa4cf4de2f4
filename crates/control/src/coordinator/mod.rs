//! The coordinator, as a state machine with no I/O or clock of its own. One is made for each term of the log's leader.
//!
//! It starts a generation of its own before it opens any tick, and tells members only what the log has confirmed. So
//! a deposed coordinator can neither commit nor answer a read, and all that it knew and did not log can be lost.

mod calm;
mod capacity;
mod clocks;
mod draft;
mod health;
mod overload;
mod pace;
mod paths;
mod prepare;
mod relief;
mod review;
mod run;
mod stall;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use consensus::{Node, Standing};
use exchange::Address;
use repr::Generation;

use crate::clock::{Awake, BEAT, Every, HEARTBEAT, Now, PERIOD, SILENCE, UNFINISHED};
use crate::ledger::{Command, Ledger};
use crate::membership::MAX_FULL_SURVEY;
use crate::message::{Drain, Message, Notice, Request, ToCoordinator, ToMember};
use crate::{Member, NodeId, Remedy, Shed, Topology, Trouble, tree};
use calm::Calm;
use clocks::Clocks;
use draft::Moves;
pub(crate) use health::Turns;
use health::{Offence, Roster};
use overload::Overload;
pub use pace::{MAX_OPEN_TICKS, STREAMING_TICK};
use relief::Relief;
use review::Concerns;
use run::Run;

/// News of a failure comes in bursts. This is how long to wait for the rest, before deciding ahead of the next beat.
const BURST: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub(crate) struct Settings {
    pub address: Address,
    pub expect: usize,
    pub fan_out: u32,
    pub evaluator: u64,
    pub stamp: repr::Stamp,
}

#[derive(Debug)]
pub(crate) enum Event {
    Beat,
    /// Asked for with [`Action::Timer`].
    Timer,
    Message(ToCoordinator),
    /// Nothing listens at this address.
    Refused(Address),
    Voters(Vec<Address>),
    /// The log has confirmed a proposal, and this is the state after it. If one fails, drop the coordinator.
    Decided(Ledger),
    /// This node still led the log after [`Action::Confirm`] was asked for in this generation.
    Confirmed(Generation),
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most actions are messages")]
pub(crate) enum Action {
    Send(Address, Message),
    /// Send [`ToMember::Probe`], and say if the connection is refused.
    Probe {
        to: Address,
        asked: Duration,
    },
    /// Proposals must be logged in this order.
    Propose(Command),
    Confirm(Generation),
    Timer(Duration),
    /// The nodes that may hold a seat in the log.
    Seat(Vec<(Node, Standing)>),
    /// Whether the voters may give up on this node sooner than usual.
    Hasten(bool),
    /// Hand the lead to another voter: to this one, if it keeps up with the log.
    Resign(Option<Address>),
}

pub(crate) struct Coordinator {
    settings: Settings,
    /// As last confirmed.
    ledger: Ledger,
    awake: Awake,
    roster: Roster,
    clocks: Clocks,
    phase: Phase,
    concerns: Concerns,
    to_shed: Vec<Shed>,
    calm: Calm,
    overload: Overload,
    moves: Moves,
    relief: Relief,
    /// Nodes that have been asked to leave, since the last generation was drafted.
    drains: BTreeSet<Address>,
    heartbeat: Every,
    read_clocks: Every,
    /// If the log was last told only of the nodes that have seats already: when most disks were last seen to be failing.
    seats_held_at: Option<Duration>,
    review_is_timed: bool,
    /// The uptime at the last beat.
    last_beat: Option<Duration>,
    /// When a tick last committed in this term, or else that began.
    committed_at: Duration,
    /// As they were when this term began.
    turns: Turns,
}

enum Phase {
    /// Finding out who is there, before the first generation of this term.
    Gathering,
    /// A new generation has been proposed. The last one may still commit ticks, but nobody is told.
    Beginning,
    Running(Box<Run>),
}

impl Coordinator {
    /// `ledger` must hold everything that earlier leaders logged. The last was silent for `predecessor_silence`.
    pub fn new(settings: Settings, ledger: Ledger, turns: Turns, predecessor_silence: Duration) -> Self {
        Self {
            settings,
            roster: Roster::new(ledger.topology.as_deref(), predecessor_silence),
            relief: Relief::new(ledger.topology.as_deref(), &ledger.passed_over),
            turns,
            ledger,
            awake: Awake::default(),
            clocks: Clocks::default(),
            phase: Phase::Gathering,
            concerns: Concerns::default(),
            to_shed: Vec::new(),
            calm: Calm::default(),
            overload: Overload::default(),
            moves: Moves::default(),
            drains: BTreeSet::new(),
            heartbeat: Every::default(),
            read_clocks: Every::default(),
            seats_held_at: None,
            review_is_timed: false,
            last_beat: None,
            committed_at: Duration::ZERO,
        }
    }

    pub fn on(&mut self, now: Now, event: Event) -> Vec<Action> {
        let awake = self.awake.advance(now);
        let mut out = Vec::new();
        let mut heartbeat = false;
        if let Phase::Running(run) = &mut self.phase {
            run.note_lateness(awake, now.uptime);
        }
        match event {
            Event::Beat => {
                heartbeat = self.heartbeat.due(awake, HEARTBEAT);
                let last_beat = self.last_beat.replace(now.uptime).unwrap_or(now.uptime);
                self.roster.ran_late(awake, now.uptime.saturating_sub(last_beat + BEAT));
                self.review(awake, &mut out);
                self.watch(awake, &mut out);
            }
            Event::Timer if std::mem::take(&mut self.review_is_timed) => self.review(awake, &mut out),
            Event::Timer => {}
            Event::Message(message) => self.receive(now, awake, message, &mut out),
            Event::Refused(address) => {
                self.roster.refused(&address);
                self.review_soon(&mut out);
            }
            Event::Voters(voters) => self.clocks.set_voters(now, voters),
            Event::Decided(ledger) => self.decided(awake, ledger, &mut out),
            Event::Confirmed(generation) => {
                if let Some(run) = self.run_in(generation) {
                    run.confirmed(now.uptime);
                }
            }
        }
        if let Phase::Running(run) = &mut self.phase {
            if let Some(took) = run.became_ready(awake) {
                self.moves.recovered(awake, took);
            }
            run.advance(awake, now.uptime, &self.ledger, || self.clocks.median(now), &mut out);
            run.send(awake, heartbeat, &mut out);
        }
        out
    }

    /// What a read would be told if [`Event::Confirmed`] came now. The time may be that of an open tick.
    pub fn read_time(&self, uptime: Duration) -> Option<repr::Time> {
        match &self.phase {
            Phase::Running(run) if run.takes_reads() => Some(run.read_time(uptime)),
            _ => None,
        }
    }

    fn run_in(&mut self, generation: Generation) -> Option<&mut Run> {
        match &mut self.phase {
            Phase::Running(run) if run.topology().generation == generation => Some(run),
            _ => None,
        }
    }

    fn review_soon(&mut self, out: &mut Vec<Action>) {
        if !std::mem::replace(&mut self.review_is_timed, true) {
            out.push(Action::Timer(BURST));
        }
    }

    fn watch(&mut self, awake: Duration, out: &mut Vec<Action>) {
        if self.read_clocks.due(awake, PERIOD) {
            self.clocks.voters().iter().for_each(|voter| self.roster.probe(awake, voter, out));
        }
        if let Phase::Running(run) = &mut self.phase {
            let topology = run.topology().clone();
            let is_calm = self.calm.objection(awake, run, Default::default()).is_none();
            self.moves.observe(awake, &topology, &self.roster);
            run.wants_checkpoint = is_calm && self.moves.wants_checkpoint(awake, &topology);
            for node in run.silent_children(awake, SILENCE) {
                self.roster.probe_silent(awake, &topology, node, out);
            }
            self.concerns.stall.watch(awake, run.awaited(), &topology, &mut self.roster, out);
        }
        if self.seats_held_at.is_some()
            && !self.hold_seats(awake)
            && let Some(topology) = self.ledger.topology.clone()
        {
            self.seat(awake, &topology, None, out);
        }
        self.roster.beat(awake, out);
    }

    /// Has the voters show whether they reach each other, though ticks may be committing.
    fn ask_voters(&mut self, awake: Duration, out: &mut Vec<Action>) {
        for voter in self.clocks.voters().to_vec() {
            out.extend(self.roster.answer(&voter).map(|status| self.notice_for(awake, &status.member)));
            self.roster.probe(awake, &voter, out);
        }
    }

    fn receive(&mut self, now: Now, awake: Duration, message: ToCoordinator, out: &mut Vec<Action>) {
        match message {
            ToCoordinator::Up(mut up) => {
                let Some(run) = self.run_in(up.generation) else { return };
                let measured = std::mem::take(&mut up.measured);
                run.hear(awake, up);
                let Some(topology) = &self.ledger.topology else { return };
                for (node, measurements) in
                    measured.into_iter().filter(|(node, _)| node.index() < topology.members.len())
                {
                    self.roster.hear(awake, &topology.member(node).address, measurements);
                }
            }
            ToCoordinator::Hello(member) => {
                out.push(self.notice_for(awake, &member));
                // A greeting shows only that the node can send, and the answer also has what it has found of its links. The
                // members of a large cluster are left to the roll call, or some probe would always be unanswered.
                let is_small = self.ledger.topology.as_ref().is_none_or(|it| it.members.len() <= MAX_FULL_SURVEY);
                let is_known = self.roster.is_member(&member) && self.roster.has_answered(&member);
                if is_small || !is_known {
                    self.roster.probe(awake, &member.address, out);
                }
            }
            ToCoordinator::Answer { asked, status } => {
                self.clocks.sample(now, &status.member.address, status.wall);
                let address = status.member.address.clone();
                self.roster.answered(awake, asked, status);
                out.extend(self.roster.answer(&address).and_then(|status| self.preparation_for(status)));
                if matches!(self.phase, Phase::Gathering) || self.concerns.awaits_verdicts() {
                    self.review_soon(out);
                }
            }
            ToCoordinator::Request { generation, from, request } => self.request(awake, generation, from, request, out),
        }
    }

    fn request(
        &mut self,
        awake: Duration,
        generation: Generation,
        from: NodeId,
        request: Request,
        out: &mut Vec<Action>,
    ) {
        let Some(run) = self.run_in(generation) else { return };
        let topology = run.topology().clone();
        let Some(sender) = topology.members.get(from.index()).map(|member| &member.address) else { return };
        match request {
            Request::Broadcasts { first, broadcasts } => run.take_broadcasts(from, first, broadcasts),
            Request::Catalog { call, catalog } => run.take_change(from, call, catalog),
            Request::ReplicaReports(replica_reports) => run.take_replica_reports(from, replica_reports),
            Request::Silent(nodes) => {
                for node in nodes.into_iter().filter(|node| node.index() < topology.members.len()) {
                    self.roster.probe_silent(awake, &topology, node, out);
                }
            }
            Request::Drain(Drain { address, is_forced }) => {
                let is_new = topology.awaits_drain(&address) && !self.drains.contains(&address);
                if !is_new || !topology.can_spare(&address, &self.drains) {
                    return;
                }
                let objection = self.objection_to_drain(awake, &topology, &address, &self.ledger.passed_over);
                if let Some(reason) = objection.filter(|_| !is_forced) {
                    let refusal = ToMember::DrainRefused { address, reason };
                    return out.push(Action::Send(sender.clone(), Message::Member(refusal)));
                }
                self.drains.insert(address);
            }
            Request::Trouble(Trouble::Link { peer }) => {
                let Some(peer) = topology.node_at(&peer) else { return };
                if self.concerns.broken.insert((from, peer)) {
                    for node in tree::children(&topology, Some(peer)).chain([peer]) {
                        self.roster.probe(awake, &topology.member(node).address, out);
                    }
                    self.review_soon(out);
                }
            }
            Request::Trouble(Trouble::Unfit { reason }) => {
                if self.concerns.unfit.insert(from) {
                    self.roster.ban(awake, sender, Offence::Unfit(reason));
                }
            }
            Request::Trouble(Trouble::Missing { ranges }) => self.concerns.stall.missing(awake, from, ranges),
            Request::Trouble(Trouble::TooLarge { ranges }) => self.concerns.stall.too_large(awake, sender, ranges),
        }
    }

    fn decided(&mut self, awake: Duration, ledger: Ledger, out: &mut Vec<Action>) {
        let last = std::mem::replace(&mut self.ledger, ledger);
        let Some(topology) = self.ledger.topology.clone() else { return };
        if topology.generation == last.generation() {
            if let Phase::Running(run) = &mut self.phase {
                if run.decided(awake, &self.ledger, self.relief.crowded(&topology)) {
                    self.roster.breaks.forgive(|ends| ends.iter().all(|end| topology.members.contains(end)));
                    self.concerns.stall.tried.clear();
                    self.committed_at = awake;
                }
                if self.ledger.checkpoints.saved > last.checkpoints.saved {
                    run.wants_checkpoint = false;
                    self.moves.checkpoint_saved(awake);
                    self.calm.checkpoint_saved(awake);
                }
            }
            return;
        }
        // An end that is let in has shown that it reaches the other. Were the cut held against it, it would go again at once.
        let is_new = |end: &Member| last.topology.as_ref().is_some_and(|last| !last.members.contains(end));
        self.roster
            .breaks
            .forgive(|ends| ends.iter().all(|end| topology.members.contains(end)) && ends.iter().any(is_new));
        self.roster.begin(awake, &topology);
        self.concerns.begin();
        self.to_shed.clear();
        self.moves.begin(&topology);
        self.phase = Phase::Running(Box::new(Run::new(topology.clone(), awake)));
        let is_gone = |member: &&Member| topology.node_at(&member.address).is_none();
        let last = last.topology.as_deref();
        out.extend(
            last.iter().flat_map(|last| &last.members).filter(is_gone).map(|member| self.notice_for(awake, member)),
        );
        self.seat(awake, &topology, last, out);
        // What made this node a bad member makes it a bad leader too. For a failing disk, see [`health`].
        let me = &self.settings.address;
        let was_member = last.is_some_and(|last| last.node_at(me).is_some() && last.coordinator == *me);
        let is_left_out = (was_member && topology.node_at(me).is_none()) || topology.shed_at(me).is_some();
        // If all voters are left out, they would pass the lead round, and none would keep it long enough to end a probation.
        let voters = self.clocks.voters();
        let has_better = voters.is_empty() || voters.iter().any(|voter| topology.node_at(voter).is_some());
        if is_left_out && has_better && !self.roster.answer(me).is_some_and(|own| self.roster.has_worse_disk(own)) {
            out.push(Action::Resign(None));
        }
    }

    /// A change of seats takes several syncs in a row. While most disks are failing, ticks need those, so no seat is given.
    /// A disk's figure is that of its last sync, which may have seemed quick, so the hold outlasts a tick. Says whether it is on.
    fn hold_seats(&mut self, awake: Duration) -> bool {
        let earlier = self.seats_held_at.filter(|at| awake < *at + UNFINISHED);
        self.seats_held_at = self.roster.are_disks_failing().then_some(awake).or(earlier);
        self.seats_held_at.is_some()
    }

    fn seat(&mut self, awake: Duration, topology: &Topology, last: Option<&Topology>, out: &mut Vec<Action>) {
        let are_held = self.hold_seats(awake);
        let mut standings = standings(topology, last, self.clocks.voters());
        standings.retain(|(node, _)| !are_held || self.clocks.voters().contains(&node.address));
        out.push(Action::Seat(standings));
    }

    /// Tells a node why it sees no ticks.
    fn notice_for(&self, awake: Duration, member: &Member) -> Action {
        let generation = self.ledger.generation();
        let excluded = self.ledger.topology.is_some() && !self.roster.is_member(member);
        // Whatever reason it is given, a node that was cut off gets back in only by reaching its peers.
        let (because, must_reach) =
            if excluded { self.roster.explain_absence(awake, &member.address) } else { Default::default() };
        let mut notice = Notice { generation, excluded, must_reach, ..Notice::default() };
        let shed =
            self.ledger.topology.as_ref().and_then(|topology| topology.shed.iter().find(|shed| shed.member == *member));
        if self.ledger.drained.contains(&member.incarnation) {
            notice.drained = true;
            notice.reason = "this node has been drained; stop it, or restart it to join again".into();
        } else if let Some(blocked) = &self.concerns.blocked {
            (notice.reason, notice.missing) = (blocked.reason.clone(), blocked.missing.clone());
        } else if excluded && self.roster.answer(&member.address).is_some_and(|status| status.is_preparing) {
            notice.reason = "this node is planning the catalog's views, and will join when it has".into();
        } else if let Some(shed) = shed {
            let remedy = Remedy::Shed { probation_s: shed.probation_s };
            notice.reason = format!("this node held ticks up, because {}. {remedy}", shed.slowness);
            notice.shed = true;
        } else if let Some(reason) = self.objection_to_join(awake, &member.address) {
            notice.reason = reason;
        } else if let Some(reason) = self.objection_to_plans(awake).filter(|_| excluded && because.is_empty()) {
            notice.reason = format!("this node will join shortly, but not while {reason}");
        } else if excluded {
            let because = if because.is_empty() { "it has only just arrived" } else { &because };
            notice.reason = format!("this node is left out for now, because {because}");
        } else if matches!(self.phase, Phase::Running(_)) {
            (notice.reason, notice.missing) = self.concerns.stall.explain(generation);
            notice.lacks_memory = self.concerns.stall.lacks_memory();
        } else {
            notice.reason = "a new generation is being formed".into();
        }
        if let Some(topology) = self.ledger.topology.as_ref().filter(|_| !notice.drained) {
            notice.must_reach.extend(self.to_survey(awake, topology, member));
        }
        Action::Send(member.address.clone(), Message::Member(ToMember::Notice(notice)))
    }

    /// Whom a node should ping, besides those that it pings by itself in a small cluster.
    fn to_survey(&self, awake: Duration, topology: &Topology, node: &Member) -> Vec<Address> {
        let (laggards, voters) = (&self.concerns.stall.laggards, self.clocks.voters());
        let is_small = topology.members.len() <= MAX_FULL_SURVEY;
        let is_laggard = laggards.len() <= MAX_FULL_SURVEY && laggards.contains(&node.address);
        let is_suspect = |peer: &&Member| {
            let has_broken = || self.roster.breaks.is_between([&node.machine, &peer.machine]);
            if is_small { !self.roster.is_member(node) } else { is_laggard || has_broken() }
        };
        let mut peers = BTreeSet::from_iter(topology.members.iter().filter(is_suspect).map(|peer| &peer.address));
        if voters.contains(&node.address) {
            peers.extend(health::sought(&self.roster, awake, topology).map(|peer| &peer.address).chain(voters));
        }
        peers.into_iter().cloned().collect()
    }
}

/// The log hears of the nodes that only the `last` topology knew, and of `voters` that none does, so that it unseats them.
fn standings(topology: &Topology, last: Option<&Topology>, voters: &[Address]) -> Vec<(Node, Standing)> {
    let present = |address| if topology.draining.contains(address) { Standing::Leaving } else { Standing::Up };
    let known = last.into_iter().flat_map(|last| last.members.iter().chain(&last.absent));
    let known = known
        .map(|member| (member, Standing::Leaving))
        .chain(topology.absent.iter().map(|member| (member, Standing::Evicted)))
        .chain(topology.members.iter().map(|member| (member, present(&member.address))));
    let seat = |address: &Address, machine: &str, zone: Option<&str>, standing| {
        let node = Node { address: address.clone(), machine: machine.into(), zone: zone.map(Into::into) };
        (address.clone(), (node, standing))
    };
    let known = known.map(|(it, standing)| seat(&it.address, &it.machine, it.zone.as_deref(), standing));
    let voters = voters.iter().map(|voter| seat(voter, "", None, Standing::Leaving));
    BTreeMap::from_iter(voters.chain(known)).into_values().collect()
}
