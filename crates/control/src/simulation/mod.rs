//! Runs the real coordinator, members and ledger in a simulated cluster, under faults drawn from one seed.
//!
//! Only what surrounds them is modelled: the network and clocks here, the replicated log in [`log`], and a node's
//! work and disk in [`node`] and [`disk`]. [`history`] checks safety as things happen, and [`faults`] checks that
//! the cluster repairs itself once the faults stop. Nothing depends on anything but the seed, so a run replays exactly.

mod beat;
mod calm;
mod capacity;
mod disk;
mod faults;
mod haste;
mod history;
mod known_cuts;
mod log;
mod node;
mod refusals;
mod relief;
mod repair;
mod seats;
mod stragglers;
mod tests;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use repr::{Generation, Time};

use crate::clock::{BEAT, Now};
use crate::coordinator::{self, Coordinator, Turns};
use crate::membership::{self, Membership};
use crate::message::{Message, ToCoordinator, ToMember};
use crate::{Incarnation, Member, Urgency};
use disk::Disk;
use history::History;
use log::Log;
use stragglers::Machine;

/// The time of day when a run starts.
const EPOCH_MS: u64 = 1_800_000_000_000;

/// A broken promise.
type Checked<T = ()> = Result<T, String>;

/// A mistake made on purpose, at the edge of the state machines, to show that the checks would catch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    /// A tick is announced when it is proposed.
    EarlyAcknowledgement,
    VoteBeforeSync,
    /// A deposed coordinator's tick commits in the next generation.
    UnfencedCommit,
    /// A disk keeps the ticks that were logged after their generation's end.
    UnfencedRecords,
    /// A voter takes part in elections without catching up.
    VoteFromOldDisk,
    /// The coordinator answers reads without asking whether it still leads.
    UnconfirmedRead,
    /// A node forgets a shard as soon as it is no longer a copy.
    ForgetfulFormerHolder,
    /// A node does not check its disk against the topology.
    UncheckedDisk,
    /// Ticks follow the coordinator's own clock.
    OneClock,
    /// Plans wait for checkpoints, but not for late ticks.
    PlansAmongLateTicks,
    PlansDuringCheckpoints,
    /// Votes don't say that views are behind.
    HiddenViewLag,
    /// Plans wait for calm, however long that takes.
    EndlessWait,
    /// A node is shed as soon under overload as at any other time.
    UnnoticedOverload,
    /// A node takes its wait for cores for a pause.
    CoresAsPauses,
    /// A node speaks of a sync only once it has ended.
    FinishedSyncsOnly,
    /// A node holds its own other syncs against its disk.
    QueueAsSlowDisk,
    /// Work in the background asks for ticks as a statement does, or the other way round.
    NudgeAsWake,
    WakeAsNudge,
    /// A member is not told of a tick while an earlier one is open.
    BeatAwaitsCommit,
    /// A node's answer to a ping does not say whom it misses.
    NoHearsay,
    /// A node says that it has read the shards that are coming to it, as soon as its disk has them.
    ColdSwitch,
    /// A node says that it has read its shards only once all other nodes have read theirs.
    OneSwitchForAll,
    /// A node that returns does not say which snapshots it has.
    UnmentionedSnapshots,
    /// A node does not say which zone it is in.
    UnmentionedZone,
    /// A node says that half of its cores are idle, whatever they do.
    AlwaysIdle,
    /// The voters wait as long for a leader that is dispensable.
    FullLease,
    /// A node says that others take the cores which it uses itself.
    OwnWorkAsTheft,
    /// A node that is not full says that the time which its host takes is idle.
    TheftAsIdleness,
    /// A node does not say how much memory it uses.
    UnmentionedMemory,
}

/// The cluster to simulate.
#[derive(Clone, Copy, Debug)]
struct Shape {
    nodes: usize,
    nodes_a_machine: usize,
    /// The machines are in so many zones in turn, or in none.
    zones: usize,
    /// Further nodes, which are not started until a fault adds them.
    spares: usize,
    workers: u32,
    copies: u32,
    fan_out: u32,
}

/// A position in [`World::hosts`].
type HostId = usize;

/// What outlives a process.
struct Host {
    address: Address,
    machine: usize,
    disk: Disk,
    process: Option<Process>,
    /// Whether connections are refused while no process runs. Otherwise the machine is off.
    refuses: bool,
    paused_until: Duration,
    clock_error_ms: i64,
    sync_takes: Duration,
    machine_state: Machine,
    /// What its shards may take, in memory and on its disk.
    capacity_bytes: u64,
    disk_bytes: u64,
    fails_snapshots: bool,
    messages_heard: u64,
}

struct Process {
    incarnation: Incarnation,
    started: Duration,
    membership: Membership,
    /// With the term in which it was made.
    coordinator: Option<(u64, Coordinator)>,
    turns: Turns,
    work: node::Work,
    refuses_replicas_until: Duration,
}

#[allow(clippy::large_enum_variant, reason = "most events are messages")]
enum Event {
    /// For whichever process runs there when it arrives.
    Message(HostId, Message),
    For(HostId, Incarnation, Local),
    Log(log::Step),
    Fault(faults::Fault),
}

enum Local {
    Beat,
    Coordinator(u64, Box<coordinator::Event>),
    Work(Generation, node::Step),
    Prepared,
}

struct World {
    shape: Shape,
    bug: Option<Bug>,
    /// For a process to plan its first catalog.
    planning_takes: Duration,
    /// For an owner to load shards that are not in its memory. A new generation starts that again.
    loading_takes: Duration,
    /// For a node to fetch one replica of which it has no base. If it is zero, all are filled at once, at a random time.
    fetching_takes: Duration,
    /// Whether members ask for one checkpoint after another.
    wants_checkpoints: bool,
    /// For all members to be done with one.
    checkpoint_takes: Duration,
    /// For a shard's next owner to read it. A node reads one at a time.
    preloading_takes: Duration,
    views_behind_until: Duration,
    /// For a node to give up on a link that carries nothing.
    link_report_takes: Duration,
    /// For a large edit of the catalog to reach the last host.
    large_edit_takes: Duration,
    /// Whether copies are filled only in a generation that has committed a tick.
    filling_needs_ticks: bool,
    /// Whether a node that enters a generation says which of its filling copies its disk already has whole.
    finds_in_sync_replicas: bool,
    rng: SmallRng,
    now: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    events_made: u64,
    hosts: Vec<Host>,
    /// Links that carry nothing from the first host to the second.
    cuts: BTreeSet<(HostId, HostId)>,
    /// The chance that a message is lost, and also that it is doubled or long delayed.
    noise: f64,
    /// On each beat a node's clients act with a chance of 37 in this many.
    clients_in: u32,
    sent_large_catalog: BTreeSet<HostId>,
    /// The size of one copy of all shards.
    data_bytes: u64,
    /// A key hash with a hot key, which only this host has the memory to own.
    hot_key: Option<(u64, HostId)>,
    /// An owner of more than this stops its recovery.
    max_loaded_bytes: u64,
    log: Log,
    history: History,
    unrest: calm::Unrest,
    /// The faults and generations so far, to explain a failure.
    story: Vec<String>,
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn host_at(address: &Address) -> HostId {
    usize::from(address.port())
}

impl World {
    fn new(seed: u64, shape: Shape, bug: Option<Bug>) -> Self {
        let host = |id: usize| Host {
            address: Address::new("host", id as u16),
            machine: id / shape.nodes_a_machine,
            disk: Disk::default(),
            process: None,
            refuses: true,
            paused_until: Duration::ZERO,
            clock_error_ms: 0,
            sync_takes: ms(3),
            machine_state: Machine::default(),
            capacity_bytes: u64::MAX,
            disk_bytes: u64::MAX,
            fails_snapshots: false,
            messages_heard: 0,
        };
        let mut world = Self {
            shape,
            bug,
            planning_takes: ms(50),
            loading_takes: Duration::ZERO,
            fetching_takes: Duration::ZERO,
            wants_checkpoints: false,
            checkpoint_takes: Duration::ZERO,
            preloading_takes: Duration::ZERO,
            views_behind_until: Duration::ZERO,
            link_report_takes: Duration::ZERO,
            large_edit_takes: Duration::ZERO,
            filling_needs_ticks: false,
            finds_in_sync_replicas: false,
            rng: SmallRng::seed_from_u64(seed),
            now: Duration::ZERO,
            events: BTreeMap::new(),
            events_made: 0,
            hosts: (0..shape.nodes + shape.spares).map(host).collect(),
            cuts: BTreeSet::new(),
            noise: 0.0,
            clients_in: 100,
            sent_large_catalog: BTreeSet::new(),
            data_bytes: 0,
            hot_key: None,
            max_loaded_bytes: u64::MAX,
            log: Log::new((0..shape.nodes).step_by(shape.nodes_a_machine).take(3)),
            history: History::default(),
            unrest: calm::Unrest::default(),
            story: Vec::new(),
        };
        (0..shape.nodes).for_each(|host| world.start(host));
        world.after(ms(0), Event::Log(log::Step::Elect));
        world
    }

    fn note(&mut self, what: std::fmt::Arguments) {
        self.story.push(format!("{:9.3?} {what}", self.now));
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=most.as_micros() as u64))
    }

    fn after(&mut self, delay: Duration, event: Event) {
        self.events_made += 1;
        self.events.insert((self.now + delay, self.events_made), event);
    }

    /// Schedules something for the process that runs on `host` now.
    fn after_on(&mut self, delay: Duration, host: HostId, local: Local) {
        if let Some(process) = &self.hosts[host].process {
            self.after(delay, Event::For(host, process.incarnation, local));
        }
    }

    fn start(&mut self, id: HostId) {
        let incarnation = Incarnation(self.rng.random());
        let disk = self.with_sizes(id, Default::default()).disk;
        let zone = self.zone_of(id).filter(|_| !self.has(Bug::UnmentionedZone));
        let host = &mut self.hosts[id];
        if host.process.is_none() {
            let machine = format!("machine{:04}", host.machine).into();
            let member = Member {
                address: host.address.clone(),
                machine,
                zone: zone.map(|zone| format!("zone{zone}").into()),
                workers: self.shape.workers,
                copies: Some(self.shape.copies),
                incarnation,
            };
            let mut membership = Membership::new(member, host.capacity_bytes, host.disk.witnessed);
            membership.set_disk(disk);
            let work = node::Work::default();
            host.process = Some(Process {
                incarnation,
                started: self.now,
                membership,
                coordinator: None,
                turns: Turns::default(),
                work,
                refuses_replicas_until: Duration::ZERO,
            });
            let delay = self.up_to(BEAT);
            self.after_on(delay, id, Local::Beat);
        }
    }

    fn is_running(&self, host: HostId) -> bool {
        self.hosts[host].process.is_some() && self.hosts[host].paused_until <= self.now
    }

    /// Whether two hosts can hold a conversation.
    fn linked(&self, a: HostId, b: HostId) -> bool {
        self.is_running(a) && self.is_running(b) && !self.cuts.contains(&(a, b)) && !self.cuts.contains(&(b, a))
    }

    fn clocks(&self, host: HostId) -> Now {
        let host = &self.hosts[host];
        let wall = Time((EPOCH_MS + self.now.as_millis() as u64).saturating_add_signed(host.clock_error_ms));
        Now { uptime: self.now - host.process.as_ref().map_or(self.now, |process| process.started), wall }
    }

    fn run_for(&mut self, duration: Duration) -> Checked {
        let end = self.now + duration;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            self.handle(event).map_err(|broken| format!("at {at:.3?}: {broken}"))?;
        }
        self.now = end;
        Ok(())
    }

    fn handle(&mut self, event: Event) -> Checked {
        match event {
            Event::Message(host, _) | Event::For(host, ..) if self.hosts[host].paused_until > self.now => {
                self.after(self.hosts[host].paused_until - self.now, event);
                Ok(())
            }
            Event::Message(host, Message::Member(message)) => self.tell(host, membership::Event::Message(message)),
            Event::Message(host, Message::Coordinator(message)) => {
                self.tell_coordinator(host, None, coordinator::Event::Message(message))
            }
            Event::For(host, incarnation, local) => match &self.hosts[host].process {
                Some(process) if process.incarnation == incarnation => self.handle_local(host, local),
                _ => Ok(()),
            },
            Event::Log(step) => self.step_log(step),
            Event::Fault(fault) => self.inflict(fault),
        }
    }

    fn handle_local(&mut self, host: HostId, local: Local) -> Checked {
        match local {
            Local::Beat => {
                let jitter = self.up_to(ms(2));
                self.after_on(BEAT + jitter, host, Local::Beat);
                self.measure(host)?;
                if self.work(host).generation().is_none() && !self.has(Bug::UnmentionedSnapshots) {
                    self.tell(host, membership::Event::Held(self.hosts[host].disk.key_hashes_with_bases()))?;
                }
                self.tell(host, membership::Event::Beat)?;
                self.tell_coordinator(host, None, coordinator::Event::Beat)?;
                self.serve_clients(host)
            }
            Local::Coordinator(term, event) => self.tell_coordinator(host, Some(term), *event),
            Local::Prepared => self.tell(host, membership::Event::Prepared),
            Local::Work(generation, step) => self.step_work(host, generation, step),
        }
    }

    fn send(&mut self, from: HostId, to: HostId, mut message: Message) {
        if let (true, Message::Member(ToMember::Down(down))) = (self.has(Bug::BeatAwaitsCommit), &mut message) {
            down.ticks.retain(|tick| tick.open.previous <= self.log.ledger.committed);
        }
        if let (true, Message::Member(ToMember::Pong { findings, .. })) = (self.has(Bug::NoHearsay), &mut message) {
            findings.missed.clear();
        }
        if from == to {
            return self.after(Duration::ZERO, Event::Message(to, message));
        }
        if let Some(heartbeat) = crate::transfers::heartbeat_beside(&message) {
            self.send(from, to, heartbeat);
        }
        if self.cuts.contains(&(from, to)) || self.rng.random_bool(self.noise) {
            return;
        }
        if self.rng.random_bool(self.noise) {
            let late = self.up_to(ms(5000));
            self.after(late, Event::Message(to, message.clone()));
        }
        self.hosts[to].messages_heard += 1;
        self.sent_large_catalog.extend(crate::transfers::has_large_catalog(&message).then_some(to));
        let mut delay = self.up_to(ms(1)) + self.hosts[from].machine_state.send_delay;
        if to == self.hosts.len() - 1 && crate::transfers::has_large_edit(&message) {
            delay += self.large_edit_takes;
        }
        self.after(delay, Event::Message(to, message));
    }

    fn tell(&mut self, host: HostId, event: membership::Event) -> Checked {
        let now = self.clocks(host);
        let event = match (self.bug, event) {
            (Some(Bug::NudgeAsWake), membership::Event::Wake(_)) => membership::Event::Wake(Urgency::Awaited),
            (Some(Bug::WakeAsNudge), membership::Event::Wake(_)) => membership::Event::Wake(Urgency::Background),
            (_, event) => event,
        };
        let Some(process) = &mut self.hosts[host].process else { return Ok(()) };
        for action in process.membership.on(now, event) {
            match action {
                membership::Action::Send(to, message) => self.send(host, host_at(&to), message),
                membership::Action::Hello(member) => {
                    if let Some(leader) = self.log.leader {
                        self.send(host, leader, Message::Coordinator(ToCoordinator::Hello(member)));
                    }
                }
                membership::Action::Direct(directive) => self.follow(host, directive)?,
                membership::Action::Answer(id, answer) => self.check_answer(id, answer)?,
                membership::Action::Fork(evidence) => return Err(evidence),
            }
        }
        Ok(())
    }

    /// Tells the host's coordinator, if it has one and it is of the term `meant`.
    fn tell_coordinator(&mut self, host: HostId, meant: Option<u64>, event: coordinator::Event) -> Checked {
        let now = self.clocks(host);
        let lead = self.hosts[host].process.as_mut().and_then(|process| process.coordinator.as_mut());
        let Some((term, coordinator)) = lead.filter(|(term, _)| meant.is_none_or(|meant| meant == *term)) else {
            return Ok(());
        };
        let term = *term;
        match self.bug {
            Some(Bug::PlansAmongLateTicks) => coordinator.pretend_to_have_waited(ms(10_000)),
            Some(Bug::PlansDuringCheckpoints) => coordinator.pretend_to_have_waited(ms(40_000)),
            Some(Bug::EndlessWait) => coordinator.pretend_to_have_waited(ms(0)),
            Some(Bug::UnnoticedOverload) => coordinator.forget_overload(),
            _ => {}
        }
        for action in coordinator.on(now, event) {
            match action {
                coordinator::Action::Send(to, message) => self.send(host, host_at(&to), message),
                coordinator::Action::Probe { to, asked } => self.probe(host, term, to, asked),
                coordinator::Action::Propose(command) => self.propose(host, term, command),
                coordinator::Action::Confirm(generation) => self.confirm(host, term, generation),
                coordinator::Action::Timer(delay) => {
                    self.after_on(delay, host, Local::Coordinator(term, Box::new(coordinator::Event::Timer)));
                }
                coordinator::Action::Seat(nodes) => self.log.may_be_seated = nodes.len(),
                coordinator::Action::Hasten(is_dispensable) => self.hasten(term, is_dispensable),
                coordinator::Action::Resign(successor) => {
                    let turns = &mut self.hosts[host].process.as_mut().expect("it has a coordinator").turns;
                    successor.iter().for_each(|successor| turns.offer(successor));
                    self.resign_to(host, term, successor.as_ref().map(host_at));
                }
            }
        }
        Ok(())
    }

    fn probe(&mut self, host: HostId, term: u64, to: Address, asked: Duration) {
        let target = &self.hosts[host_at(&to)];
        if target.process.is_none() && target.refuses && !self.cuts.contains(&(host, host_at(&to))) {
            return self.after_on(ms(1), host, Local::Coordinator(term, Box::new(coordinator::Event::Refused(to))));
        }
        let coordinator = self.hosts[host].address.clone();
        self.send(host, host_at(&to), Message::Member(ToMember::Probe { coordinator, asked }));
    }
}
