//! A model of machines that are slow in various ways, and what the cluster does about them.

use std::time::Duration;

use super::faults::Fault;
use super::tests::{assert_holds_unless, settled, shape};
use super::{Bug, Checked, Event, HostId, Shape, World, ms};
use crate::clock::BEAT;
use crate::membership::Sample;
use crate::{Measurements, Remedy, Space, membership};

const GIB: u64 = 1 << 30;
/// A tick crosses a link about this many times in sequence.
const STEPS_A_TICK: u32 = 8;

/// How fast a host is, apart from its disk.
pub(super) struct Machine {
    pub send_delay: Duration,
    /// The CPU time of a round.
    pub work: Duration,
    pub running_percent: u32,
    /// How many other threads want each core.
    pub rivals: u32,
    /// How many of its own syncs each one waits behind.
    queued_syncs: u32,
    /// When it was last slow for another reason than its cores.
    pub troubled_at: Option<Duration>,
    pub memory: Space,
    pub strain: Option<super::relief::Strain>,
    beat_at: Option<Duration>,
    /// Its disk is taken to sync all the time. This is when it last began to, and how long the sync before took.
    sync_began: Duration,
    sync_took: Duration,
}

impl Default for Machine {
    fn default() -> Self {
        Self {
            send_delay: Duration::ZERO,
            work: Duration::ZERO,
            running_percent: 30,
            rivals: 0,
            queued_syncs: 0,
            troubled_at: None,
            memory: Space { used_bytes: GIB, spare_bytes: 2 * GIB },
            strain: None,
            beat_at: None,
            sync_began: Duration::ZERO,
            sync_took: Duration::ZERO,
        }
    }
}

impl Machine {
    pub fn heal(&mut self) {
        self.send_delay = Duration::ZERO;
        self.rivals = 0;
    }

    pub fn crowd(&mut self, rivals: u32) {
        (self.rivals, self.work) = (rivals, self.work.max(ms(50 * u64::from(rivals))));
    }

    pub fn round_takes(&self) -> Duration {
        self.work * (1 + self.rivals) + self.send_delay * STEPS_A_TICK
    }
}

impl World {
    /// Called on every beat.
    pub(super) fn measure(&mut self, host: HostId) -> Checked {
        let now = self.now;
        let started = now - self.clocks(host).uptime;
        let sync_takes = self.hosts[host].sync_takes;
        let refuses_replicas = self.hosts[host].process.as_ref().is_some_and(|it| now < it.refuses_replicas_until);
        let (bug, machine) = (self.bug, &mut self.hosts[host].machine_state);
        let last_beat = machine.beat_at.replace(now).unwrap_or(now).max(started);
        machine.sync_began = machine.sync_began.max(started);
        if now >= machine.sync_began + sync_takes {
            let ended = (machine.sync_began + sync_takes).max(now.saturating_sub(sync_takes.min(BEAT)));
            (machine.sync_began, machine.sync_took) = (ended, sync_takes);
        }
        let syncing_for = if bug == Some(Bug::FinishedSyncsOnly) { ms(0) } else { now - machine.sync_began };
        let served = if bug == Some(Bug::QueueAsSlowDisk) { 1 } else { 1 + machine.queued_syncs };
        let mut paused = now.saturating_sub(last_beat + BEAT);
        if paused.max(sync_takes).max(machine.send_delay) >= BEAT {
            machine.troubled_at = Some(now);
        }
        if bug == Some(Bug::CoresAsPauses) {
            paused += BEAT * machine.rivals;
        }
        let cores_taken_percent = if machine.rivals > 0 { 100 - machine.running_percent } else { 0 };
        let idle_percent = (100 - cores_taken_percent).saturating_sub(machine.running_percent);
        let figures = Measurements {
            cores_taken_percent,
            cores_idle_percent: if bug == Some(Bug::AlwaysIdle) { 50 } else { idle_percent },
            sync_ms: (machine.sync_took.max(syncing_for) / served).as_millis() as u32,
            memory: machine.memory,
            refuses_replicas,
            loaded_shards: self.preload(host),
            ..Measurements::default()
        };
        let figures = self.with_strain(host, self.with_sizes(host, figures));
        self.tell(host, membership::Event::Measured(Sample { figures, paused, syncing_for }))
    }

    pub(super) fn machine(&mut self, host: HostId) -> &mut Machine {
        &mut self.hosts[host].machine_state
    }

    fn afflict(&mut self, host: HostId, trouble: Trouble) {
        match trouble {
            Trouble::Pauses { for_ms, every_ms } => {
                for start_ms in (0..600_000).step_by(every_ms) {
                    self.after(ms(start_ms), Event::Fault(Fault::Pause(host, ms(for_ms))));
                }
            }
            Trouble::Distant => self.machine(host).send_delay = ms(100),
            Trouble::SlowDisk => self.hosts[host].sync_takes = ms(450),
            Trouble::Rivals => self.machine(host).rivals = 3,
        }
    }

    /// What a member that is well would tell the operator about `host`.
    fn remedy_for(&self, host: HostId) -> Option<Remedy> {
        let stragglers = self.outlook((host + 1) % self.hosts.len()).stragglers;
        stragglers.iter().find(|it| it.address == self.hosts[host].address).map(|it| it.remedy)
    }
}

#[derive(Clone, Copy, Debug)]
enum Trouble {
    Pauses { for_ms: u64, every_ms: usize },
    Distant,
    SlowDisk,
    Rivals,
}

const TROUBLES: [Trouble; 4] =
    [Trouble::Pauses { for_ms: 400, every_ms: 500 }, Trouble::Distant, Trouble::SlowDisk, Trouble::Rivals];

/// A cluster whose rounds take a tenth of a second.
pub(super) fn loaded(shape: Shape) -> World {
    let mut world = settled(shape);
    (0..shape.nodes).for_each(|host| world.machine(host).work = ms(100));
    world.run_for(ms(3_000)).unwrap();
    world
}

#[test]
fn any_straggler_is_shed_within_seconds_stays_out_while_it_is_slow_and_returns_when_it_is_well() {
    for trouble in TROUBLES.into_iter().filter(|trouble| !matches!(trouble, Trouble::Rivals)) {
        for victim in 0..8 {
            let mut world = loaded(shape(8));
            world.afflict(victim, trouble);
            let took = world.time_until(|world| !world.is_member(victim) && world.log.leader != Some(victim));
            println!("{trouble:?} on node {victim}: {took:?}");
            assert!(took < ms(5_000), "{trouble:?} on node {victim} took {took:?}\n{}", world.story.join("\n"));
            world.run_for(ms(10_000)).unwrap();
            assert_eq!(world.count_during(ms(120_000)).0, 0, "{trouble:?} on node {victim}");
            assert!(world.outlook(victim).waiting.unwrap().contains("held ticks up"));
            world.heal();
            world.await_repair(ms(40_000)).unwrap();
            assert_eq!(world.history.evictions, [(victim, 1)].into());
        }
    }
}

#[test]
fn a_disk_that_stalls_the_ticks_is_shed_as_soon_as_a_dead_machine_would_be() {
    for sync_ms in [800, 4_000] {
        assert_holds_unless(Bug::FinishedSyncsOnly, |bug| {
            let mut world = World { bug, ..loaded(shape(8)) };
            let victim = (0..8).rfind(|host| world.log.leader != Some(*host)).unwrap();
            world.hosts[victim].sync_takes = ms(sync_ms);
            world.run_for(ms(1_600))?;
            if world.is_member(victim) { Err(format!("a disk of {sync_ms} ms stayed")) } else { Ok(()) }
        });
    }
}

#[test]
fn a_node_that_queues_its_own_syncs_on_a_disk_like_the_others_stays() {
    assert_holds_unless(Bug::QueueAsSlowDisk, |bug| {
        for sync_ms in [50, 250, 500, 1_000] {
            let mut world = World { bug, ..loaded(shape(8)) };
            world.hosts.iter_mut().for_each(|host| host.sync_takes = ms(sync_ms));
            (world.hosts[5].sync_takes, world.machine(5).queued_syncs) = (ms(5 * sync_ms), 4);
            if world.count_during(ms(20_000)).0 > 0 {
                return Err(world.story.join("\n"));
            }
        }
        Ok(())
    });
}

#[test]
fn a_starved_machine_that_stalls_the_ticks_is_shed_while_they_still_wait_for_it() {
    let mut world = loaded(shape(8));
    let victim = (0..8).rfind(|host| world.log.leader != Some(*host)).unwrap();
    (world.machine(victim).rivals, world.machine(victim).running_percent) = (50, 2);
    let took = world.time_until(|world| !world.is_member(victim));
    assert!(took < ms(2_500), "{took:?}");
}

#[test]
fn machines_that_lack_cores_in_turn_are_named_and_cost_no_generation() {
    let mut world = loaded(shape(8));
    for host in (0..30).map(|turn| turn * 3 % 8) {
        world.afflict(host, Trouble::Rivals);
        let (generations, ticks) = world.count_during(ms(20_000));
        assert!(generations == 0 && ticks >= 20, "{generations} generations, {ticks} ticks");
        assert_eq!(world.remedy_for(host), Some(Remedy::KeptForCost));
        world.machine(host).heal();
    }
}

#[test]
fn among_hundreds_of_nodes_those_that_return_one_by_one_join_together() {
    let mut world = settled(shape(250));
    let away = (100..200).step_by(20);
    away.clone().for_each(|host| world.after(ms(0), Event::Fault(Fault::Kill { host, refuses: true })));
    world.time_until(|world| away.clone().all(|host| !world.is_member(host)));
    away.clone().for_each(|host| world.after(ms(75 * (host as u64 - 100)), Event::Fault(Fault::Start(host))));
    // The catalog keeps changing here, so at any moment some are planning it again.
    assert_eq!(world.count_during(ms(25_000)).0, 2);
    assert!(away.into_iter().all(|host| world.is_member(host)));
}

#[test]
fn stalls_are_forgiven_while_views_stay_fresh_and_frequent_ones_are_not() {
    let mut world = loaded(shape(8)).with_full_cores();
    world.afflict(5, Trouble::Pauses { for_ms: 800, every_ms: 10_000 });
    for _ in 0..120 {
        assert!(matches!(world.count_during(ms(1_500)), (0, 1..)));
    }
    let mut world = loaded(shape(8)).with_full_cores();
    world.afflict(5, Trouble::Pauses { for_ms: 800, every_ms: 2_500 });
    assert!(world.time_until(|world| !world.is_member(5)) < ms(10_000));
    assert_eq!(world.count_during(ms(300_000)).0, 0);
}

#[test]
fn machines_that_are_all_equally_slow_are_left_alone() {
    for trouble in TROUBLES {
        let mut world = loaded(shape(8));
        (0..8).for_each(|host| world.afflict(host, trouble));
        assert_eq!(world.count_during(ms(120_000)).0, 0, "{trouble:?}");
    }
}

#[test]
fn the_last_disk_to_come_out_of_a_stall_that_all_shared_is_left_alone() {
    for nodes in [3, 5] {
        for last in 0..nodes {
            let mut world = settled(shape(nodes));
            world.run_for(ms(30_000)).unwrap();
            for step in 1..=16 {
                world.hosts.iter_mut().for_each(|host| host.sync_takes = ms(500 * step));
                world.run_for(ms(500)).unwrap();
            }
            (0..nodes).filter(|host| *host != last).for_each(|host| world.hosts[host].sync_takes = ms(3));
            world.run_for(ms(1_000)).unwrap();
            world.heal();
            world.end_syncs();
            world.run_for(ms(20_000)).unwrap();
            assert!(world.history.evictions.is_empty(), "{:?} among {nodes} nodes", world.history.evictions);
        }
    }
}

/// A coordinator that is elected as the stall ends has not seen that the other disks shared it.
#[test]
fn a_new_coordinator_leaves_the_last_disk_to_come_out_of_a_shared_stall_alone() {
    let mut world = settled(shape(3));
    world.run_for(ms(30_000)).unwrap();
    let last = world.log.leader.unwrap();
    let successor = (last + 1) % 3;
    for step in 1..=16 {
        world.hosts.iter_mut().for_each(|host| host.sync_takes = ms(500 * step));
        world.run_for(ms(500)).unwrap();
    }
    // Such a stall can depose the leader of the real log, but not that of the model.
    world.hosts[last].process.as_mut().unwrap().coordinator = None;
    world.log.successor = Some(successor);
    (0..3).filter(|host| *host != last).for_each(|host| world.hosts[host].sync_takes = ms(3));
    world.time_until(|world| world.log.leader == Some(successor));
    assert!(world.history.evictions.is_empty(), "{:?} before the election", world.history.evictions);
    world.run_for(ms(500)).unwrap();
    world.heal();
    world.end_syncs();
    world.run_for(ms(20_000)).unwrap();
    assert!(world.history.evictions.is_empty(), "{:?}", world.history.evictions);
}

#[test]
fn a_disk_that_goes_on_hanging_after_a_stall_that_all_shared_is_evicted() {
    for (nodes, others_relapse) in [(3, false), (3, true), (5, false), (5, true)] {
        for hung in 0..nodes {
            let mut world = settled(shape(nodes));
            world.run_for(ms(30_000)).unwrap();
            for step in 1..=16 {
                world.hosts.iter_mut().for_each(|host| host.sync_takes = ms(500 * step));
                world.run_for(ms(500)).unwrap();
            }
            for step in 1..=24 {
                let others_take = if others_relapse && step % 8 > 4 { ms(500 * (step % 8 - 4)) } else { ms(3) };
                world.hosts.iter_mut().for_each(|host| host.sync_takes = others_take);
                world.hosts[hung].sync_takes = ms(8_000 + 500 * step);
                world.run_for(ms(500)).unwrap();
            }
            assert!(!world.is_member(hung), "node {hung} of {nodes} stayed\n{}", world.story.join("\n"));
        }
    }
}

#[test]
fn a_node_that_leaves_a_tick_unfinished_is_evicted_after_about_six_seconds() {
    for nodes in [3, 40] {
        let mut world = loaded(shape(nodes));
        let member = (world.log.leader.unwrap() + 1) % nodes;
        world.machine(member).work = ms(100_000);
        let took = world.time_until(|world| !world.is_member(member));
        assert!((ms(5_500)..ms(7_000)).contains(&took), "it was evicted after {took:?}, among {nodes}");
    }
}

#[test]
fn pauses_that_go_round_all_the_machines_shed_none() {
    for pause_ms in [100, 600] {
        let mut world = loaded(shape(8));
        // The model's rounds end only at a moment when every member runs.
        let period_ms = pause_ms + 150;
        for turn in 0..120_000 / period_ms {
            world.inflict(Fault::Pause(turn as usize * 3 % 8, ms(pause_ms))).unwrap();
            world.run_for(ms(period_ms)).unwrap();
        }
        assert!(world.history.evictions.is_empty(), "{}", world.story.join("\n"));
    }
}

#[test]
fn the_owner_of_a_hot_key_is_not_mistaken_for_a_slow_machine() {
    let mut world = loaded(shape(8));
    // It has three times the work, and only a little else runs on its machine.
    *world.machine(5) = Machine { work: ms(300), running_percent: 90, rivals: 1, ..Machine::default() };
    assert_eq!(world.count_during(ms(120_000)).0, 0);
    assert_eq!(world.remedy_for(5), None);
}

#[test]
fn members_that_are_all_saturated_keep_a_node_that_is_slow_to_answer_until_they_have_time_to_spare() {
    for running_percent in [85, 99] {
        let mut world = loaded(shape(8));
        for host in 0..8 {
            *world.machine(host) = Machine { work: ms(400), running_percent, ..Machine::default() };
        }
        world.run_for(ms(3_000)).unwrap();
        world.afflict(5, Trouble::Distant);
        assert_eq!(world.count_during(ms(120_000)).0, 0, "{}", world.story.join("\n"));
        (0..8).for_each(|host| world.machine(host).running_percent = 50);
        assert!(world.time_until(|world| !world.is_member(5)) < ms(8_000));
    }
}

#[test]
fn overload_sheds_no_node_for_its_queues_or_its_cores_but_a_slow_disk_or_link_still_goes() {
    for trouble in [Trouble::Distant, Trouble::SlowDisk] {
        let mut world = loaded(shape(8));
        (0..8).for_each(|host| (world.machine(host).work, world.machine(host).running_percent) = (ms(400), 60));
        // One has no idle time and is slow to answer, one has a queue at its disk, and one is on a crowded host.
        (world.machine(2).running_percent, world.machine(2).send_delay) = (100, ms(50));
        (world.hosts[3].sync_takes, world.machine(3).queued_syncs) = (ms(450), 8);
        (world.machine(4).running_percent, world.machine(4).rivals) = (30, 1);
        assert_eq!(world.count_during(ms(120_000)).0, 0, "{}", world.story.join("\n"));
        world.afflict(5, trouble);
        assert!(world.time_until(|world| !world.is_member(5)) < ms(8_000), "{trouble:?}");
    }
}

#[test]
fn an_overloaded_cluster_sits_out_stalled_syncs_and_sheds_a_disk_that_stays_slow() {
    assert_holds_unless(Bug::UnnoticedOverload, |bug| {
        let mut world = World { bug, ..loaded(shape(8)) };
        (0..8).for_each(|host| world.machine(host).work = ms(700));
        world.run_for(ms(10_000))?;
        let followers = Vec::from_iter((0..8).filter(|host| world.log.leader != Some(*host)));
        for (&host, stall_ms) in followers.iter().zip([1_500, 2_000, 4_000].into_iter().cycle()) {
            world.hosts[host].sync_takes = ms(stall_ms);
            let during = world.count_during(ms(stall_ms)).0;
            world.heal();
            world.end_syncs();
            if during + world.count_during(ms(3_000)).0 > 0 {
                return Err(format!("a sync of {stall_ms} ms cost a generation"));
            }
        }
        world.hosts[followers[0]].sync_takes = ms(1_500);
        assert!(world.time_until(|world| !world.is_member(followers[0])) < ms(8_000));

        // Once the load has fallen, a stall is again worth no more than a death.
        world.heal();
        (0..8).for_each(|host| world.machine(host).work = ms(100));
        world.run_for(ms(60_000))?;
        world.hosts[followers[1]].sync_takes = ms(4_000);
        assert!(world.time_until(|world| !world.is_member(followers[1])) < ms(1_600));
        Ok(())
    });
}

#[test]
fn a_node_whose_link_is_queued_by_its_own_filling_stays_and_goes_if_it_is_still_slow_afterwards() {
    let mut world = loaded(shape(8));
    world.fetching_takes = ms(20_000);
    world.inflict(Fault::SwapDisk(5, Box::default())).unwrap();
    world.run_for(ms(3_000)).unwrap();
    world.time_until(|world| world.is_member(5));
    world.afflict(5, Trouble::Distant);
    for _ in 0..120 {
        world.run_for(ms(100)).unwrap();
        assert!(world.is_member(5), "{}", world.story.join("\n"));
    }
    world.fetching_takes = Duration::ZERO;
    world.time_until(|world| !world.is_member(5));
}

#[test]
fn a_slow_machine_stays_while_ticks_are_on_time() {
    let mut world = settled(shape(8));
    world.afflict(5, Trouble::Rivals);
    assert_eq!(world.count_during(ms(120_000)).0, 0);
}

#[test]
fn a_straggler_that_the_cluster_needs_stays_and_is_named() {
    let short_of_memory = |world: &mut World| (0..5).for_each(|host| world.machine(host).memory.spare_bytes = GIB / 8);
    let among_many = |world: &mut World| [3, 5, 6].into_iter().for_each(|host| world.afflict(host, Trouble::SlowDisk));
    let cases = [
        (3, &(|_: &mut World| {}) as &dyn Fn(&mut World), Remedy::KeptForReplicas),
        (5, &short_of_memory, Remedy::KeptForSpace),
        (8, &among_many, Remedy::KeptAmongMany),
    ];
    for (nodes, prepare, remedy) in cases {
        let mut world = loaded(shape(nodes));
        prepare(&mut world);
        world.afflict(1, Trouble::SlowDisk);
        assert_eq!(world.count_during(ms(60_000)).0, 0, "{remedy:?}");
        assert_eq!(world.remedy_for(1), Some(remedy));
    }
}

#[test]
fn a_node_that_was_shed_is_called_back_when_copies_or_memory_run_short() {
    let lose_a_machine = |world: &mut World| world.crash(|host| host == 2, true, ms(600_000));
    let fill_up = |world: &mut World| world.machine(2).memory.spare_bytes = 0;
    for need in [&lose_a_machine as &dyn Fn(&mut World), &fill_up] {
        let mut world = loaded(shape(4));
        world.afflict(3, Trouble::Distant);
        world.time_until(|world| !world.is_member(3));
        world.run_for(ms(20_000)).unwrap();
        need(&mut world);
        assert!(world.time_until(|world| world.is_member(3)) < ms(5_000));
        world.run_for(ms(120_000)).unwrap();
        assert!(world.is_member(3) && world.history.evictions[&3] == 1);
    }
}

#[test]
fn a_machine_that_is_slow_only_under_load_is_tried_less_and_less_often() {
    let mut world = loaded(shape(5));
    while world.now < ms(900_000) {
        world.hosts[4].sync_takes = ms(if world.is_member(4) { 450 } else { 3 });
        world.run_for(ms(500)).unwrap();
    }
    // Probations of 12, 24, 48, 96, 192, 384 and 768 s.
    assert_eq!(world.history.evictions, [(4, 7)].into());
}

#[test]
fn a_new_coordinator_keeps_a_straggler_out() {
    let mut world = loaded(shape(8));
    world.afflict(5, Trouble::Distant);
    world.time_until(|world| !world.is_member(5));
    world.run_for(ms(20_000)).unwrap();
    let leader = world.log.leader.unwrap();
    world.crash(|host| host == leader, true, ms(1_000));
    for _ in 0..600 {
        world.run_for(ms(100)).unwrap();
        assert!(!world.is_member(5));
    }
}

#[test]
fn the_nodes_of_a_slow_machine_are_shed_in_one_generation() {
    let mut world = loaded(Shape { nodes_a_machine: 4, fan_out: 4, ..shape(24) });
    (20..24).for_each(|host| world.afflict(host, Trouble::Distant));
    assert_eq!(world.count_during(ms(60_000)).0, 1);
    assert_eq!(world.topology().shed.len(), 4);
}

#[test]
fn every_promise_holds_when_other_faults_strike_beside_a_straggler() {
    for seed in 0..100 {
        let nodes = 4 + seed as usize % 3;
        let copies = 2 + seed as u32 % 2;
        let mut world = World::new(seed, Shape { copies, ..shape(nodes) }, None);
        let victim = seed as usize / 4 % nodes;
        world.machine(victim).work = ms(100);
        world.afflict(victim, TROUBLES[seed as usize % TROUBLES.len()]);
        if let Err(broken) = world.suffer(ms(4_000), 0) {
            panic!("{}\nseed {seed} {broken}", world.story.join("\n"));
        }
    }
}

#[test]
fn among_saturated_machines_a_bad_moment_is_forgiven_but_a_lasting_trouble_is_not() {
    // The first cluster only just keeps the beat. The second misses it by itself, so it is overloaded.
    for (work_ms, moment_ms, limit_ms) in [(70, 700, 3_000), (100, 3_000, 8_000)] {
        let mut world = loaded(shape(8));
        for host in 0..8 {
            *world.machine(host) = Machine { work: ms(work_ms), rivals: 3, running_percent: 5, ..Machine::default() };
        }
        assert_eq!(world.count_during(ms(30_000)).0, 0);
        world.afflict(5, Trouble::SlowDisk);
        world.run_for(ms(moment_ms)).unwrap();
        world.hosts[5].sync_takes = ms(3);
        assert_eq!(world.count_during(ms(8_000)).0, 0);
        assert!(world.history.evictions.is_empty());
        world.afflict(5, Trouble::SlowDisk);
        assert!(world.time_until(|world| !world.is_member(5)) < ms(limit_ms));
    }
}
