//! Draws a cluster and its faults from a seed, and checks that the cluster mends itself.
//!
//! A run is a few storms, each of which begins on a cluster that is whole. Crashes, losses of power, pauses and cuts are
//! unlimited. Disks keep to the fault budget: a storm harms those of fewer machines than there are copies.

mod aimed;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use host::Bug;
use node::Init;

use crate::clients::{Clients, stacked};
use crate::context::{self, Health, NodeId, Simulator, Trap, chance, count, draw, ms, pick, up_to};
use crate::disk::Image;
use crate::history::PRODUCERS;
use crate::libc_hooks::{self, DISK_BYTES, now};
use crate::network;
use crate::world::{Event, Shape, World, address_of, folder_of};

/// Nodes, and nodes on each machine. Small clusters are cheap, so they come up more often.
const SIZES: [(usize, usize); 11] =
    [(2, 1), (2, 1), (3, 1), (3, 1), (3, 1), (3, 1), (3, 1), (4, 1), (4, 1), (5, 1), (4, 2)];
/// A node that kept failing may be left out for over a minute, and then has shards to fill.
const MAX_REPAIR_TIME: Duration = Duration::from_secs(180);
/// A view that has been emptied is tried again within five minutes.
const MAX_EMPTIED_TIME: Duration = Duration::from_secs(330);
/// A disk counts as bad until its node has been ready for this long.
const READY_TIME: Duration = Duration::from_secs(2);
/// Damage that nobody has seen counts until the scrub has found it, which takes a pass and the wait before one.
const SCRUB_TIME: Duration = Duration::from_secs(12);
/// A node is judged by how it did in the last two seconds, which it reports twice a second.
const JUDGEMENT_TIME: Duration = Duration::from_secs(3);
/// History is kept for many seconds, which cost as much to simulate as the rest of a seed.
const CHANCE_OF_AWAITING_COMPACTION: f64 = 0.05;
/// In a long storm, faults meet recoveries that earlier ones have begun. It costs several short ones.
const CHANCE_OF_LONG_STORM: f64 = 0.1;
/// A node's snapshots may go on failing for this long after a storm, while the others' copies are filled.
const MAX_UNSAVED_CALM: Duration = Duration::from_secs(8);
/// A relief takes about as long as the rest of a seed.
const SEEDS_FOR_ONE_CROWDED: u64 = 10;
const LOOK_PERIOD: Duration = ms(100);

struct Scenario {
    world: World,
    clients: Clients,
    /// The nodes that belong in the cluster.
    members: BTreeSet<NodeId>,
    has_grown: bool,
    /// It goes on suffering faults with the members, but need never be ready again.
    drained: Option<NodeId>,
    /// That of each node, when nothing is wrong with it.
    usual_health: Health,
    /// Only one machine's clock is ever wrong.
    bad_clock: NodeId,
    /// Earlier states of the disks, to roll them back to.
    backups: BTreeMap<NodeId, Image>,
    /// The nodes whose disks were harmed last. They may have damage that nobody has seen.
    harmed: BTreeSet<NodeId>,
    has_failing_snapshots: bool,
    /// Set when the storm that is raging is over, which cancels what it has planned.
    is_storm_over: Rc<Cell<bool>>,
    storm_ended: Duration,
}

/// Runs one seed to its end. It panics at the first broken promise.
pub fn run(seed: u64, bug: Option<Bug>) {
    context::set_seed(seed);
    let (nodes, nodes_a_machine) = pick(&SIZES);
    let max_copies = (nodes / nodes_a_machine).min(3) as u32;
    let shape = Shape {
        nodes,
        nodes_a_machine,
        has_zones: seed % 5 == 4,
        workers: pick(&[&[1][..], &[1], &[1], &[2], &[1, 3, 2, 1]]),
        copies: draw(2..=max_copies),
        // A small node's messages are short, so that pushed rows are trimmed on their way.
        memory_bytes: if stacked::is_on() { pick(&[256 << 20, 1 << 30, 16 << 30]) } else { 16 << 30 },
        timer_slack_ms: pick(&[1, 7, 17, 17]),
    };
    let scale_divisor = pick(&[1, 256, 256, 1024, 1024, 1024, 1024, 4096]);
    let spill_budget_bytes = [None, Some(0), None, Some(32 << 10)][seed as usize % 4];
    host::install(Box::leak(Box::new(Simulator { scale_divisor, spill_budget_bytes, bug })));
    // At 5 ms, planning the view of the clock would pass its limit.
    let cpu_time_a_reading = pick(&[ms(0), ms(0), ms(1) / 10, if stacked::is_on() { ms(1) / 2 } else { ms(5) }]);
    libc_hooks::set_cpu_time_a_reading(cpu_time_a_reading);
    network::with(|network| network.max_delay = pick(&[ms(1) / 5, ms(2), ms(20)]));
    tracing::info!(?shape, scale_divisor, spill_budget_bytes, ?cpu_time_a_reading, "seed {seed}");

    let mut world = World::new(shape);
    let mut scenario = Scenario {
        clients: Clients::start(&mut world, pick(&[ms(1500), ms(3000), ms(6000)])),
        world,
        members: BTreeSet::new(),
        has_grown: false,
        drained: None,
        usual_health: Health {
            slowness: pick(&[(0.0, ms(0)), (0.02, ms(50)), (0.2, ms(4))]),
            is_late_for_pushes: stacked::is_on(),
            ..Health::default()
        },
        bad_clock: draw(0..nodes),
        backups: BTreeMap::new(),
        harmed: BTreeSet::new(),
        has_failing_snapshots: std::env::var_os("SIMULATION_UNSAVED").is_some(),
        is_storm_over: Rc::default(),
        storm_ended: Duration::ZERO,
    };
    (0..nodes).for_each(|node| scenario.add(node));
    if chance(0.1) {
        scenario.storm(false);
    }
    if nodes > 2
        && scale_divisor > 1
        && (seed % SEEDS_FOR_ONE_CROWDED == 6 || std::env::var_os("SIMULATION_CROWDED").is_some())
    {
        scenario.await_repair();
        scenario.crowd();
    }
    for _ in 0..pick(&[1, 1, 1, 1, 1, 2]) {
        scenario.await_repair();
        let chance_of_drain = if scenario.has_failing_snapshots { 0.8 } else { 0.15 };
        if nodes > 3 && nodes_a_machine == 1 && scenario.drained.is_none() && chance(chance_of_drain) {
            scenario.drain();
        }
        // The budget of a cluster that is shrinking is that of its smaller self.
        scenario.storm(scenario.drained.is_none() && (aimed::follows_shared_syncs() || chance(0.5)));
    }
    scenario.await_repair();
    scenario.finish();
    count("simulated ms", now().as_millis() as u64);
    // The process is about to end, and its nodes need not be taken down.
    std::mem::forget(scenario);
}

impl Scenario {
    fn add(&mut self, node: NodeId) {
        self.members.insert(node);
        context::of(node, |it| it.health = self.usual_health);
        self.world.start(node);
    }

    fn drain(&mut self) {
        let leaving = self.victim();
        tracing::info!("drain n{leaving}");
        count("nodes drained", 1);
        context::of(leaving, |it| it.fails_snapshots = self.has_failing_snapshots);
        let request = self.world.spawn(self.any_member(), async move |node| {
            while node.drain(address_of(leaving), false).await.is_err() {
                tokio::time::sleep(LOOK_PERIOD).await;
            }
        });
        self.run_while(|_| (!request.is_finished()).then(|| "a drain is refused".to_owned()));
        self.drained = Some(leaving);
        // Otherwise the storm begins while its shards are moving.
        if self.has_failing_snapshots && chance(0.5) {
            self.await_whole_for(READY_TIME);
        }
    }

    /// Takes one machine's cores until it begins to give its shards away. Sometimes it goes on until it begins to take them back.
    fn crowd(&mut self) {
        const IDLE: (u32, u32) = (0, 90);
        let slow = self.victim();
        tracing::info!("take the cores of n{slow}");
        self.members.iter().for_each(|&node| context::of(node, |it| it.taken_and_idle_percent = IDLE));
        context::of(slow, |it| it.taken_and_idle_percent = (70, 1));
        let is_moving = |scenario: &Self| {
            let mut nodes = scenario.members.iter().filter_map(|node| scenario.world.node(*node));
            nodes.any(|node| node.outline().shards_moving > 0)
        };
        let mut next_pause = now();
        let deadline = now() + MAX_REPAIR_TIME;
        while !is_moving(self) {
            assert!(now() < deadline, "n{slow} is not relieved");
            // Ticks must be late too.
            if now() >= next_pause {
                self.world.pause(self.any_member(), ms(800));
                next_pause = now() + ms(4_000);
            }
            self.world.run_for(LOOK_PERIOD / 5);
        }
        count("machines relieved", 1);
        if chance(0.3) {
            self.await_whole_for(Duration::ZERO);
            context::of(slow, |it| it.taken_and_idle_percent = IDLE);
            self.run_while(|scenario| (!is_moving(scenario)).then(|| format!("n{slow} gets no shards back")));
            count("reliefs ended", 1);
        }
        if chance(0.7) {
            self.storm(false);
        }
        // Otherwise a move might begin at any moment, while the cluster is taken to be whole.
        self.members.iter().for_each(|&node| context::of(node, |it| it.taken_and_idle_percent = (0, 0)));
    }

    fn staying_members(&self) -> Vec<NodeId> {
        self.members.iter().copied().filter(|node| Some(*node) != self.drained).collect()
    }

    fn any_member(&self) -> NodeId {
        pick(&Vec::from_iter(self.members.iter().copied()))
    }

    /// Any member, with the coordinator more likely than the others.
    fn victim(&self) -> NodeId {
        let any = self.any_member();
        let coordinator = self.world.node(any).and_then(|node| node.outline().coordinator).filter(|_| chance(0.25));
        self.members.iter().copied().find(|node| Some(address_of(*node).to_string()) == coordinator).unwrap_or(any)
    }

    fn members_on_machine_of(&self, node: NodeId) -> Vec<NodeId> {
        self.members.range(self.world.machine_of(node)).copied().collect()
    }

    fn storm(&mut self, harms_disks: bool) {
        self.is_storm_over = Rc::default();
        let unsaved = (self.has_failing_snapshots && self.drained.is_none()).then(|| self.victim());
        // Harm waits until earlier damage is mended, and a disk that takes no snapshots can't be.
        if harms_disks && unsaved.is_some_and(|node| self.harmed.contains(&node)) {
            self.await_whole_for(SCRUB_TIME);
        }
        unsaved.into_iter().for_each(|node| context::of(node, |it| it.fails_snapshots = true));
        if harms_disks {
            self.harm_disks();
        } else {
            self.world.run_for(up_to(ms(2000)));
        }
        let max_gap = pick(&[ms(100), ms(1000), ms(2000)]);
        let max_faults = if chance(CHANCE_OF_LONG_STORM) { 25 } else { 5 };
        for _ in 0..draw(0..=max_faults) + usize::from(!harms_disks) {
            self.draw_fault();
            self.world.run_for(up_to(max_gap));
        }
        self.world.run_for(up_to(pick(&[ms(500), ms(2000), ms(2000), ms(3000), ms(10_000)])));

        tracing::info!("the storm is over");
        self.is_storm_over.set(true);
        self.storm_ended = now();
        network::with(|network| {
            network.cuts.clear();
            network.loss = 0.0;
        });
        for &node in &self.members {
            context::of(node, |it| it.health = self.usual_health);
            self.world.set_trap(node, None, |_| {});
            self.world.pause(node, Duration::ZERO);
            self.world.start(node);
        }
        if let Some(node) = unsaved {
            self.world.run_for(up_to(MAX_UNSAVED_CALM));
            context::of(node, |it| it.fails_snapshots = false);
        }
    }

    /// An event that has `event` happen `delay` after itself, unless the storm is over by then.
    fn later(&self, delay: Duration, event: impl FnOnce(&mut World) + 'static) -> Event {
        let is_storm_over = self.is_storm_over.clone();
        Box::new(move |world| {
            world.after(delay, move |world| {
                if !is_storm_over.get() {
                    event(world);
                }
            })
        })
    }

    fn draw_fault(&mut self) {
        count("faults", 1);
        let node = self.victim();
        let other = self.any_member();
        let lasts = up_to(pick(&[ms(300), ms(2000), ms(10_000)]));
        if std::env::var_os("SIMULATION_LOOKUPS").is_some() && chance(0.3) {
            return self.unsettle_reads(node);
        }
        if stacked::is_on() && chance(0.6) {
            return self.unsettle_views(node, lasts);
        }
        match draw(0..24) {
            0..3 => self.crash(node, vec![node], World::kill, lasts, |_| {}),
            3..6 => self.crash(node, self.members_on_machine_of(node), World::power_off, lasts, |_| {}),
            6..8 => self.crash(node, self.members.iter().copied().collect(), World::power_off, lasts, |_| {}),
            8 | 9 => self.world.pause(node, lasts),
            10 => self.cut(lasts, |from, to| [from, to] == [node, other] || [to, from] == [node, other]),
            11 => self.cut(lasts, |from, to| from == node || to == node),
            12 => self.cut(lasts, |from, to| if other.is_multiple_of(2) { from == node } else { to == node }),
            13 => {
                let side = Vec::from_iter(self.members.iter().copied().filter(|_| chance(0.5)));
                self.cut(lasts, |from, to| side.contains(&from) != side.contains(&to));
            }
            14 => {
                tracing::info!("reset connections of n{node}");
                network::with(|network| network.reset(node, draw(0.0..=1.0)));
            }
            15 => {
                tracing::info!("lose packets");
                network::with(|network| network.loss = draw(0.0..0.2));
            }
            16 | 20..23 => {
                let health = context::of(node, |it| {
                    worsen(&mut it.health, self.world.shape.memory_bytes);
                    it.health
                });
                tracing::info!("n{node} now has {health:?}");
            }
            // They are no copy, so this does not count as a bad disk.
            23 => {
                tracing::info!("damage the scratch files of n{node}");
                context::of(node, |it| it.disk.damage(&folder_of(node).join("scratch")));
            }
            17 => {
                let error_ms = draw(-1000..=1000) * pick(&[1, 30, 3600]);
                tracing::info!(error_ms, "set the clock of n{}", self.bad_clock);
                context::of(self.bad_clock, |it| it.clock_error_ms = error_ms);
            }
            18 => {
                tracing::info!("make the saved views of n{node} useless");
                self.crash(node, vec![node], World::kill, lasts, move |_| {
                    context::of(node, |it| it.saved_views_id += 1)
                });
            }
            _ if !std::mem::replace(&mut self.has_grown, true) => {
                count("nodes added", 1);
                self.add(self.world.shape.nodes);
            }
            _ => {}
        }
    }

    /// Faults after which a read may be stale, and that are too rare among the others.
    fn unsettle_reads(&mut self, node: NodeId) {
        let coordinator = self.world.node(node).and_then(|node| node.outline().coordinator);
        let is_coordinator = |node: &NodeId| Some(address_of(*node).to_string()) == coordinator;
        let coordinator = self.members.iter().copied().find(is_coordinator).unwrap_or(node);
        let until_replaced = ms(1000) + up_to(ms(2000));
        let until_in_doubt = ms(13_000) + up_to(ms(3000));
        match draw(0..8) {
            // It wakes up deposed, and can reach only one node, which may not be the one that would tell it.
            0..4 => {
                self.world.pause(coordinator, until_replaced);
                let other = self.any_member();
                self.cut(2 * until_replaced, |from, to| {
                    [from, to].contains(&coordinator) && ![from, to].contains(&other)
                });
            }
            4..6 => self.cut(until_replaced, |from, to| from == coordinator || to == coordinator),
            6 => {
                self.cut(until_in_doubt, |from, to| from == node || to == node);
                self.world.run_for(until_in_doubt);
            }
            _ => {
                self.members.iter().for_each(|&node| context::of(node, |it| it.health.slowness = (0.5, ms(20_000))));
                self.world.run_for(until_in_doubt);
                self.members.iter().for_each(|&node| context::of(node, |it| it.health = self.usual_health));
            }
        }
        self.world.run_for(until_replaced);
    }

    /// Stops `nodes` at once, or when `trigger` is about to sync something. They start again within `lasts`.
    fn crash(
        &mut self,
        trigger: NodeId,
        nodes: Vec<NodeId>,
        stop: fn(&mut World, NodeId),
        lasts: Duration,
        meanwhile: impl FnOnce(&mut World) + 'static,
    ) {
        let death = self.death(nodes, stop, lasts, meanwhile);
        match draw(0..3) {
            0 => death(&mut self.world),
            kind => {
                let counts_only_directories = kind == 1;
                let syncs_left = if counts_only_directories { draw(0..3) } else { draw(0..20) };
                self.world.set_trap(trigger, Some(Trap { syncs_left, counts_only_directories, awaits: None }), death);
            }
        }
    }

    /// An event that stops `nodes`. They start again within `lasts`.
    fn death(
        &self,
        nodes: Vec<NodeId>,
        stop: fn(&mut World, NodeId),
        lasts: Duration,
        meanwhile: impl FnOnce(&mut World) + 'static,
    ) -> Event {
        let restart = |&node: &NodeId| self.later(up_to(lasts), move |world| world.start(node));
        let restarts = Vec::from_iter(nodes.iter().map(restart));
        Box::new(move |world| {
            nodes.into_iter().for_each(|node| stop(world, node));
            meanwhile(world);
            restarts.into_iter().for_each(|restart| restart(world));
        })
    }

    fn cut(&mut self, lasts: Duration, is_cut: impl Fn(NodeId, NodeId) -> bool) {
        let pairs = self.members.iter().flat_map(|from| self.members.iter().map(|to| (*from, *to)));
        let cuts = Vec::from_iter(pairs.filter(|&(from, to)| from != to && is_cut(from, to)));
        tracing::info!("cut {cuts:?} for {lasts:?}");
        network::with(|network| network.cuts.extend(&cuts));
        let mend = move |_: &mut World| network::with(|network| network.cuts.retain(|cut| !cuts.contains(cut)));
        self.later(lasts, mend)(&mut self.world);
    }

    /// Waits until no disk counts as bad, and then harms as many as the budget allows, or fewer.
    fn harm_disks(&mut self) {
        for &node in &self.members {
            if !self.backups.contains_key(&node) || chance(0.5) {
                self.backups.insert(node, context::of(node, |it| it.disk.image()));
            }
        }
        let calm = if self.harmed.is_empty() { READY_TIME } else { SCRUB_TIME };
        self.await_whole_for(calm + up_to(ms(1000)));
        let machines = Vec::from_iter((1..self.world.shape.copies).map(|_| self.victim()));
        let harmed = BTreeSet::from_iter(machines.iter().flat_map(|node| self.members_on_machine_of(*node)));
        self.harmed = harmed.clone();
        if !aimed::follows_shared_syncs() && chance(0.25) {
            tracing::info!("damage the files of {harmed:?} while they run");
            // The Raft log is scrubbed only while its node has a seat, so damage to it might count for ever.
            return harmed
                .iter()
                .for_each(|&node| context::of(node, |it| it.disk.damage(&folder_of(node).join("tables"))));
        }

        let backups = self.backups.clone();
        let is_blackout = chance(0.5);
        let stopped = Vec::from_iter(if is_blackout { &self.members } else { &harmed }.iter().copied());
        let has_happened = Rc::new(Cell::new(false));
        let happened = has_happened.clone();
        let voters = self.world.node(self.staying_members()[0]).expect("the cluster is whole").outline().voters;
        let harmed_voters = harmed.iter().filter(|node| voters.contains(&address_of(**node).to_string())).count();
        let harm = move |world: &mut World| {
            happened.set(true);
            // The rest can't know that these took no write without them. None did, so even this must lose nothing.
            if 2 * harmed_voters > voters.len() {
                count("storms that harm most voters' disks", 1);
                world.init = Some(Init { expect: world.shape.nodes, accept_loss: true });
            }
            harmed.into_iter().for_each(|node| harm_disk(node, &backups[&node]));
        };
        if aimed::follows_shared_syncs() {
            return self.black_out_after_a_shared_sync(harm, &has_happened);
        }
        let trigger = pick(&stopped);
        self.crash(trigger, stopped, World::power_off, up_to(pick(&[ms(300), ms(5000)])), harm);
        // A later fault must not come first, or the cluster would no longer be whole.
        let deadline = now() + READY_TIME;
        while !has_happened.get() && now() < deadline {
            self.world.run_for(ms(20));
        }
        self.world.set_trap(trigger, None, |_| {});
    }

    /// Why the cluster is not whole, if it is not.
    fn what_is_wrong(&self) -> Option<String> {
        let mut generation = None;
        for id in self.staying_members() {
            let Some(node) = self.world.node(id) else { return Some(format!("n{id} is starting")) };
            let status = node.outline();
            let has_all_copies = status.shards_short_of_copies == 0 && status.shards_moving == 0;
            let agrees = *generation.get_or_insert(status.generation) == status.generation;
            if !(status.ready && status.waiting.is_none() && has_all_copies && agrees && node.evicted().is_empty()) {
                return Some(format!("n{id} goes on without {:?}, and says {status:?}", node.evicted()));
            }
        }
        None
    }

    /// Runs until `problem` is gone, which it must be in time.
    fn run_while(&mut self, problem: impl FnMut(&Self) -> Option<String>) {
        self.run_for_at_most(MAX_REPAIR_TIME, problem);
    }

    fn run_for_at_most(&mut self, limit: Duration, mut problem: impl FnMut(&Self) -> Option<String>) {
        let deadline = now() + limit;
        while let Some(problem) = problem(self) {
            assert!(now() < deadline, "service has not come back: {problem}");
            self.world.run_for(LOOK_PERIOD);
        }
    }

    fn await_whole_for(&mut self, time: Duration) {
        let mut whole_since = now();
        self.run_while(|scenario| {
            let problem = scenario.what_is_wrong().inspect(|_| whole_since = now());
            problem.or_else(|| (now() < whole_since + time).then(|| "it does not stay whole".to_owned()))
        });
    }

    fn await_repair(&mut self) {
        self.await_whole_for(Duration::ZERO);
        self.run_while(|scenario| (!scenario.clients.state().has_schema).then(|| "nothing can be created".to_owned()));
        self.world.init = None;
        tracing::info!("the cluster is whole");
    }

    /// Reads everything through `node`, which must not refuse. The one excuse is that it is left out while the last storm
    /// can still be the cause. Then it must come back, and answer without any excuse.
    fn read_everything(&mut self, node: NodeId) {
        let aftermath = if self.harmed.is_empty() { JUDGEMENT_TIME } else { SCRUB_TIME };
        let aftermath_ends = self.storm_ended + aftermath;
        let mut was_left_out = false;
        let mut look = |scenario: &Self| {
            was_left_out |= now() < aftermath_ends && scenario.is_left_out(node);
            was_left_out
        };
        let Some(refusal) = self.try_to_read_everything(node, |scenario| _ = look(scenario)) else { return };
        // The node may hear of it before the others do.
        while !look(self) {
            assert!(now() < aftermath_ends, "{refusal}");
            self.world.run_for(LOOK_PERIOD);
        }
        count("last reads that met an eviction", 1);
        self.await_whole_for(aftermath);
        if let Some(refusal) = self.try_to_read_everything(node, |_| {}) {
            panic!("{refusal}");
        }
    }

    /// Also waits for the subscribers to catch up. Gives the refusal, if there is one.
    fn try_to_read_everything(&mut self, node: NodeId, mut look: impl FnMut(&Self)) -> Option<String> {
        let end = self.clients.state().history.latest;
        let reads = self.clients.read_everything(&mut self.world, node);
        self.run_while(|scenario| {
            look(scenario);
            let is_behind = !scenario.clients.state().have_subscribers_reached(end);
            (is_behind || !reads.is_finished()).then(|| "a reader or a subscriber is not answered".to_owned())
        });
        self.clients.state().last_read_refusal.take()
    }

    fn is_left_out(&self, node: NodeId) -> bool {
        let mut members = self.staying_members().into_iter().filter_map(|member| self.world.node(member));
        members.any(|member| member.evicted().contains(&address_of(node).to_string()))
    }

    /// Has every batch acknowledged and everything read, and checks all that the clients have seen.
    fn finish(&mut self) {
        self.clients.state().max_pause = None;
        self.run_while(|scenario| {
            let waiting = (0..PRODUCERS).find(|producer| !scenario.clients.state().is_done(*producer));
            waiting.map(|producer| format!("producer {producer} is not answered"))
        });
        let node = pick(&self.staying_members());
        if stacked::is_on() {
            let built = self.clients.await_views(&mut self.world, node);
            self.run_for_at_most(MAX_EMPTIED_TIME, |_| (!built.is_finished()).then(|| "a view stays empty".to_owned()));
        }
        self.read_everything(node);
        self.clients.state().history.check();
        if chance(CHANCE_OF_AWAITING_COMPACTION) {
            let compacted = self.clients.await_compaction(&mut self.world, node);
            self.run_while(|_| (!compacted.is_finished()).then(|| "compaction does not catch up".to_owned()));
        }
        let status = self.world.node(node).expect("it is running").outline();
        count("generations", status.generation);
        count("seeds with a checkpoint", (status.checkpoint > 0).into());
    }
}

fn worsen(health: &mut Health, memory_bytes: u64) {
    match draw(0..4) {
        0 => health.slowness = (draw(0.0..=1.0), pick(&[ms(20), ms(200), ms(2000)])),
        1 => health.chance_of_failed_sync = pick(&[0.01, 0.1, 1.0]),
        // These fall between the marks at which a node merges harder, refuses inserts, and stops loading shards.
        2 => health.used_memory_bytes = memory_bytes / 100 * pick(&[60, 80, 89]),
        // Likewise, where it rewrites snapshots, leaves views out of them, refuses inserts, and writes none.
        _ => health.used_disk_bytes = DISK_BYTES - (pick(&[500, 300, 100, 0]) << 20),
    }
}

fn harm_disk(node: NodeId, backup: &Image) {
    context::of(node, |it| match draw(0..3) {
        0 => {
            tracing::info!("empty the disk of n{node}");
            count("disks emptied", 1);
            *it.disk.unmount() = Image::default();
        }
        1 => {
            tracing::info!("roll back the disk of n{node}");
            count("disks rolled back", 1);
            *it.disk.unmount() = backup.clone();
            it.disk.unmount().lose_power();
        }
        _ => {
            tracing::info!("damage the disk of n{node}");
            it.disk.damage(&folder_of(node));
        }
    });
}
