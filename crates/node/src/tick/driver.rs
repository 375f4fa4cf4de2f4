//! Decides what a node does in each tick. It has no I/O, clocks or threads: events go in, and actions come out.
//!
//! Workers run one round at a time, so a tick is sealed only once they are done with the one before. A node that is
//! late thus takes all that has gathered in one pass. With a backlog that gains nothing, and the workers sort ahead instead.
//!
//! The node votes on a tick only once every worker is done with it and its record is synced, and votes in the order of
//! the ticks. A commit reaches the workers before readers are shown it, and readers before writers are answered. Reports
//! from a generation that is over are dropped.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use control::{Attachment, Checkpoints, Commit, Directive, Headroom, Open, Preparation, RoundCost, Topology, Trouble};
use dataflow::{Plan, SpineId};
use exchange::Address;
use repr::{Generation, RoundId, Time};
use sql::Catalog;
use trace::Batch;

use super::action::{Action, Event};
use super::intake::Intake;
use super::recover::Readiness;
use super::watchdog::{Stuck, Watchdog};
use super::{Report, oldest_readable};
use crate::blame::Causes;
use crate::core::{LocalTopology, Progress};
use crate::history::Timing;
use crate::read::{self, ticks};
use crate::workers::StepUnderWay;
use crate::write::{Quota, Sealed, saved};

/// How often the driver is to be given [`Event::Watch`].
pub const WATCH_PERIOD: Duration = Duration::from_millis(100);

/// The part of the driver's state that ends with a generation.
struct Run {
    local_topology: LocalTopology,
    readiness: Readiness,
    entered: Instant,
    first_commit: Option<Time>,
    has_reported_lost_chunks: bool,
    has_blamed_disputed_view: bool,
    /// The open ticks that have their input, and the later ones that don't.
    open: VecDeque<OpenTick>,
    unsealed: VecDeque<(Open, Option<Attachment>)>,
    /// Whether some node's last tick was full.
    has_backlog: bool,
    /// When the last round ended, before which the next can't have begun.
    round_ended: Instant,
    /// The latest tick that one of this node's workers has reopened.
    last_reopened: Time,
}

struct OpenTick {
    time: Time,
    previous: Time,
    opened: Instant,
    updates: usize,
    backlog: bool,
    timing: Timing,
    cost: RoundCost,
    tables: Vec<(SpineId, Batch)>,
    workers_with_tables: usize,
    workers_done: usize,
    synced: bool,
    voted: bool,
}

/// What goes on once a question is answered.
enum Suspended {
    Prepare,
    Enter(Arc<Topology>),
    Open { previous: Time, time: Time, has_attachment: bool },
    Commit(Box<Commit>),
}

pub struct Driver {
    address: Address,
    workers: usize,
    run: Option<Run>,
    /// The last generation entered, to which the workers' state and the sealed writes belong.
    generation: Option<Generation>,
    /// As it was last published.
    progress: Progress,
    catalog: Arc<Catalog>,
    /// What `catalog` was made from.
    saved_catalog: control::Catalog,
    set_aside: BTreeSet<u64>,
    plan: Arc<Plan>,
    intake: Intake,
    watchdog: Watchdog,
    suspended: Option<Suspended>,
    actions: Vec<Action>,
}

impl Driver {
    pub fn new(address: Address, workers: usize, keys: Arc<sql::SealingKeys>) -> Self {
        assert_eq!(sql::ERASE_ENTRY, control::ERASE_ENTRY, "the one writes what the other heeds");
        let catalog = Arc::new(Catalog::empty_at(repr::Version::OLDEST).with_keys(keys));
        Self {
            address,
            workers,
            run: None,
            generation: None,
            progress: Progress::default(),
            plan: plan_of(&catalog),
            catalog,
            saved_catalog: control::Catalog::default(),
            set_aside: BTreeSet::new(),
            intake: Intake::new(workers),
            watchdog: Watchdog::default(),
            suspended: None,
            actions: Vec::new(),
        }
    }

    pub fn on(&mut self, now: Instant, event: Event) -> Vec<Action> {
        let is_opening = matches!(event, Event::Directive(Directive::Open(..)));
        match (self.suspended.take(), event) {
            (None, Event::Directive(directive)) => self.follow(now, directive),
            (None, Event::Report(generation, report)) => self.hear(now, generation, report),
            (None, Event::Watch { oldest_step, have_lost_chunks }) => self.watch(now, oldest_step, have_lost_chunks),
            (None, Event::DiskFull) => {
                // The writes that a full disk failed must not fill it again before a vote has said so.
                let pressure = &mut self.progress.pressure;
                pressure.inserts = pressure.inserts.min(Headroom::NONE_YET);
                pressure.deletes = pressure.deletes.min(Headroom::NONE_YET);
            }
            (Some(Suspended::Open { previous, time, has_attachment }), Event::Sealed(sealed)) => {
                if has_attachment && !sealed.has_attachment {
                    self.actions.extend(self.generation.map(|generation| Action::Strike(generation, time)));
                }
                self.open(now, previous, time, sealed);
            }
            (Some(suspended), Event::Planned(catalog)) => self.adopt(now, catalog, suspended),
            _ => unreachable!("a question is answered at once, and nothing else is"),
        }
        if self.suspended.is_none() {
            self.ask_for_input(!is_opening);
        }
        std::mem::take(&mut self.actions)
    }

    fn follow(&mut self, now: Instant, directive: Directive) {
        match directive {
            Directive::Prepare(Preparation { catalog, set_aside }) => {
                self.set_aside = set_aside;
                self.ask_for_plan(catalog, Suspended::Prepare);
            }
            Directive::Enter(topology) => {
                self.leave(false);
                if topology.catalog.version == self.saved_catalog.version && topology.set_aside == self.set_aside {
                    return self.enter(now, topology);
                }
                self.set_aside = topology.set_aside.clone();
                self.ask_for_plan(topology.catalog.clone(), Suspended::Enter(topology));
            }
            Directive::Revise(topology) => {
                self.progress
                    .local_topology
                    .iter_mut()
                    .for_each(|local_topology| local_topology.topology = topology.clone());
                self.publish();
            }
            Directive::Open(tick, attachment) => {
                let Some(run) = &mut self.run else { return };
                self.actions.push(Action::NoteOpen(tick.time));
                run.unsealed.push_back((tick, attachment));
            }
            Directive::Commit(commit) => self.commit(now, commit),
            Directive::Excluded { reason, drained } => {
                tracing::warn!(reason, "the cluster goes on without this node");
                self.leave(drained);
            }
        }
    }

    fn publish(&mut self) {
        self.actions.push(Action::Publish(self.progress.clone()));
    }

    fn leave(&mut self, is_drained: bool) {
        self.run = None;
        self.actions.push(Action::Leave);
        self.progress.local_topology = None;
        self.progress.ticking = false;
        self.publish();
        self.actions.push(Action::SetDrained(is_drained));
    }

    fn ask_for_plan(&mut self, saved: control::Catalog, then: Suspended) {
        let earlier = std::mem::replace(&mut self.saved_catalog, saved.clone());
        let set_aside = self.set_aside.clone();
        self.actions.push(Action::Plan { catalog: self.catalog.clone(), earlier, saved, set_aside });
        self.suspended = Some(then);
    }

    fn adopt(&mut self, now: Instant, catalog: Arc<Catalog>, then: Suspended) {
        self.plan = plan_of(&catalog);
        self.catalog = catalog;
        match then {
            Suspended::Prepare => self.actions.push(Action::Prepare(self.plan.clone())),
            Suspended::Enter(topology) => self.enter(now, topology),
            Suspended::Commit(commit) => {
                self.actions.push(Action::SetPlan(self.plan.clone()));
                self.show(now, &commit);
            }
            Suspended::Open { .. } => unreachable!("an open tick waits for its input, not for a plan"),
        }
    }

    fn enter(&mut self, now: Instant, topology: Arc<Topology>) {
        let Some(me) = topology.node_at(&self.address) else {
            return self.actions.push(Action::Fail(sql::Error::internal("told to enter as no member")));
        };
        let ended = self.generation.replace(topology.generation).map(|last| topology.ended_at(last));
        let missed_ticks = ended != Some(topology.start);
        let local_topology = LocalTopology::new(topology, me);
        self.actions.push(Action::Enter {
            local_topology: local_topology.clone(),
            plan: self.plan.clone(),
            missed_ticks,
        });

        self.progress.local_topology = Some(local_topology.clone());
        self.publish_commit(local_topology.topology.start, local_topology.topology.checkpoints);
        self.actions.push(Action::Readmit {
            ended: ended.unwrap_or(Time::MIN),
            local_topology: local_topology.clone(),
            missed_ticks,
        });
        self.run = Some(Run {
            local_topology,
            readiness: Readiness::default(),
            entered: now,
            first_commit: None,
            has_reported_lost_chunks: false,
            has_blamed_disputed_view: false,
            open: VecDeque::new(),
            unsealed: VecDeque::new(),
            has_backlog: false,
            round_ended: now,
            last_reopened: Time::MIN,
        });
    }

    fn publish_commit(&mut self, time: Time, checkpoints: Checkpoints) {
        self.progress.committed = time;
        self.progress.checkpoints = checkpoints;
        self.progress.catalog = self.catalog.clone();
        self.progress.catalog_version = self.saved_catalog.version;
        self.publish();
    }

    /// Seals the next tick, if its time has come.
    fn ask_for_input(&mut self, was_put_off: bool) {
        let Some(run) = &mut self.run else { return };
        let is_due = run.has_backlog || run.open.back().is_none_or(|last| last.workers_done == self.workers);
        let Some((mut tick, attachment)) = run.unsealed.pop_front_if(|_| is_due) else { return };
        // It takes what has gathered for later beats too.
        tick.is_on_beat |= run.unsealed.iter().any(|(later, _)| later.is_on_beat);
        let copies = run.local_topology.topology.copies;
        let quota = Quota {
            updates: self.intake.limit(),
            pressure: self.progress.pressure,
            workers: self.workers,
            copies,
            members: run.local_topology.topology.members.len(),
            retracting_bytes: u64::MAX,
        };
        let writable = run.local_topology.topology.writable;
        self.suspended =
            Some(Suspended::Open { previous: tick.previous, time: tick.time, has_attachment: attachment.is_some() });
        let catalog = self.catalog.clone();
        self.actions.push(Action::Seal { tick, was_put_off, attachment, quota, catalog, writable });
    }

    fn open(&mut self, now: Instant, previous: Time, time: Time, sealed: Sealed) {
        let run = self.run.as_mut().expect("input is asked for only within a generation");
        let Sealed { mut inputs, conditional, published, updates, backlog, waited, .. } = sealed;
        if run
            .local_topology
            .topology
            .shards_in(ticks::key_hash())
            .iter()
            .any(|shard| shard.owner.node == run.local_topology.me)
        {
            inputs.push(ticks::input(previous, time));
        }
        let relay = RoundId::Tick(time).relay(&(0..self.workers as u32)).0 as usize;
        self.actions.push(Action::Compute {
            time,
            shares: self.intake.share(inputs, (run.local_topology.topology.members.len() > 1).then_some(relay)),
            conditional: conditional.into_shares(self.workers),
            published,
            catalog: self.catalog.clone(),
        });
        run.open.push_back(OpenTick {
            time,
            previous,
            opened: now,
            updates,
            backlog,
            timing: Timing { waited, ..Timing::default() },
            cost: RoundCost { updates: updates.div_ceil(self.workers) as u64, ..RoundCost::default() },
            tables: Vec::new(),
            workers_with_tables: 0,
            workers_done: 0,
            synced: false,
            voted: false,
        });
        if !std::mem::replace(&mut self.progress.ticking, true) {
            self.publish();
        }
    }

    fn commit(&mut self, now: Instant, commit: Commit) {
        let Commit { time, since, checkpoints, .. } = commit;
        let Some(run) = &mut self.run else { return };
        run.has_backlog = commit.demand.backlog;
        let Some(tick) = run.open.front() else { return };
        assert!(tick.time == time && tick.voted, "tick {time} was committed without this node's vote");
        self.intake.observe(tick.updates, tick.backlog, commit.cost);
        let first_commit = *run.first_commit.get_or_insert(time);
        let holds = read::holds_in_force(&commit, &run.local_topology.topology, first_commit);
        let readable = oldest_readable(since, &commit.holds);
        // A subscriber's node may have failed before it could vote for its hold. `since` passes the failure once none can resume.
        let start = run.local_topology.topology.start;
        let are_holds_known = since > start || start == Time::MIN;
        let held_since = if are_holds_known { oldest_readable(time, &commit.holds) } else { readable };
        let previous = tick.previous;
        self.actions.push(Action::Commit { previous, time, since, readable, held_since, holds, checkpoints });

        let Some(edit) = &commit.catalog else { return self.show(now, &commit) };
        let mut saved = self.saved_catalog.clone();
        saved.apply(edit, time);
        self.ask_for_plan(saved, Suspended::Commit(commit.into()));
    }

    /// Ends the oldest open tick, of whose commit the workers have been told.
    fn show(&mut self, now: Instant, commit: &Commit) {
        let &Commit { time, checkpoints, pressure, demand, .. } = commit;
        let run = self.run.as_mut().expect("a tick commits within a generation");
        let tick = run.open.pop_front().expect("the committed tick is still open");
        let had_no_room = self.progress.pressure.inserts == Headroom::NONE_YET;
        let writes_stand_still = pressure.inserts == Headroom::NONE_YET;
        let [awaited_checkpoint, awaits_checkpoint] =
            [self.progress.pressure, pressure].map(|it| it.deletes == Headroom::AFTER_CHECKPOINT);
        self.progress.pressure = pressure;
        self.progress.last_reopened = commit.last_reopened;
        self.progress.is_crowded = commit.crowded.contains(&run.local_topology.me);
        self.publish_commit(time, checkpoints);
        let timing = Timing { committed: now - tick.opened, ..tick.timing };
        self.actions.push(Action::Acknowledge { time, demand, timing, path: commit.path.clone(), writes_stand_still });
        if (had_no_room && !writes_stand_still) || (awaited_checkpoint && !awaits_checkpoint) {
            self.actions.push(Action::Wake);
        }
    }

    fn hear(&mut self, now: Instant, generation: Generation, report: Report) {
        let Some(run) = self.run.as_mut().filter(|run| run.local_topology.topology.generation == generation) else {
            return;
        };
        match report {
            Report::Trouble(trouble) => self.actions.push(Action::Trouble(generation, trouble)),
            Report::Worker(dataflow::Event::Failed { why }) => self.report_unfit(why),
            // No tick can run, not even to drop the view, until it is set aside. All workers may say so, and count as one.
            Report::Worker(dataflow::Event::Disputed { arrangements }) => {
                if !std::mem::replace(&mut run.has_blamed_disputed_view, true) {
                    let causes = Causes::default();
                    causes.follow(&self.catalog);
                    let oldest = arrangements.into_iter().filter_map(|id| causes.of(id)).min();
                    self.actions.extend(oldest.map(Action::Blame));
                }
            }
            Report::Worker(dataflow::Event::Loaded) => run.readiness.worker_loaded(now),
            Report::Worker(dataflow::Event::Rebuilt) => {
                if run.readiness.worker_rebuilt(self.workers) {
                    tracing::info!(%generation, took = ?(now - run.entered), "loaded and rebuilt");
                }
                self.announce_if_ready(now);
            }
            Report::Worker(dataflow::Event::Decided { time, outcomes }) => {
                self.actions.push(Action::NoteOutcomes(time, outcomes))
            }
            Report::Worker(dataflow::Event::Tables { time, batches }) => {
                let tick = tick_at(&mut run.open, time);
                tick.tables.extend(batches);
                tick.workers_with_tables += 1;
                if tick.workers_with_tables == self.workers {
                    let tables = std::mem::take(&mut tick.tables);
                    self.actions.push(Action::Save { previous: tick.previous, time, tables });
                }
            }
            Report::Worker(dataflow::Event::Done { time, cpu, was_reopened }) => {
                if was_reopened {
                    run.last_reopened = run.last_reopened.max(time);
                }
                let tick = tick_at(&mut run.open, time);
                tick.cost.cpu = tick.cost.cpu.max(cpu);
                tick.workers_done += 1;
                if tick.workers_done == self.workers {
                    tick.timing.computed = now - tick.opened;
                    tick.cost.elapsed = now - tick.opened.max(run.round_ended);
                    run.round_ended = now;
                }
            }
            Report::Synced(time) => tick_at(&mut run.open, time).synced = true,
        }
        self.vote(now);
    }

    fn vote(&mut self, now: Instant) {
        let Some(run) = &mut self.run else { return };
        let generation = run.local_topology.topology.generation;
        let unvoted = run.open.iter_mut().filter(|tick| !tick.voted);
        for tick in unvoted.take_while(|tick| tick.synced && tick.workers_done == self.workers) {
            tick.voted = true;
            tick.timing.voted = now - tick.opened;
            let OpenTick { time, updates, backlog, cost, .. } = *tick;
            let waited = tick.timing.waited;
            let last_reopened = run.last_reopened;
            self.actions.push(Action::Vote { generation, time, updates, backlog, waited, cost, last_reopened });
        }
    }

    fn announce_if_ready(&mut self, now: Instant) {
        let Some(run) = &mut self.run else { return };
        if run.readiness.becomes_ready(self.workers, now) {
            self.actions.push(Action::Ready(run.local_topology.topology.generation));
        }
    }

    fn report_unfit(&mut self, reason: String) {
        let Some(run) = &self.run else { return };
        self.actions.push(Action::Trouble(run.local_topology.topology.generation, Trouble::Unfit { reason }));
    }

    fn watch(&mut self, now: Instant, step: Option<(StepUnderWay, Duration)>, have_lost_chunks: bool) {
        self.announce_if_ready(now);
        if let Some(Stuck { blamed }) = self.watchdog.look(step.filter(|_| self.generation.is_some())) {
            self.actions.extend(blamed.map(Action::Blame));
            self.report_unfit("a worker is stuck".into());
        }
        if let Some(run) = &mut self.run
            && have_lost_chunks
            && !std::mem::replace(&mut run.has_reported_lost_chunks, true)
        {
            self.report_unfit("a file that holds some of its rows is damaged".into());
        }
    }
}

/// The catalog's plan, with the node's own tables added.
fn plan_of(catalog: &Catalog) -> Arc<Plan> {
    let mut plan = Plan::clone(&catalog.plan());
    saved::add_to(&mut plan);
    ticks::add_to(&mut plan);
    Arc::new(plan)
}

fn tick_at(open: &mut VecDeque<OpenTick>, time: Time) -> &mut OpenTick {
    open.iter_mut().find(|tick| tick.time == time).expect("a tick is open until this node has voted on it")
}
