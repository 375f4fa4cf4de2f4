//! Troubles that don't wait for repair, in a cluster whose replicas take time to fill.

use std::time::Duration;

use rand::Rng;
use repr::HashRanges;

use super::faults::Fault;
use super::tests::{assert_holds_unless, shape};
use super::{Bug, Checked, Event, HostId, Shape, World, ms};
use crate::Shard;

const NODES: usize = 12;
/// What a replica has missed in a short absence is this many times smaller than all of it.
const CATCH_UPS_A_FETCH: usize = 10;

fn whole_copies(shard: &Shard) -> usize {
    shard.copies.iter().filter(|copy| copy.whole).count()
}

/// Leaves those of a node's `filling` replicas that it can fill in the time of one fetch, the most endangered first.
pub(super) fn keep_one_turn(filling: &mut Vec<&Shard>, with_bases: &HashRanges) {
    filling.sort_by_key(|shard| whole_copies(shard));
    let mut spent = 0;
    filling.retain(|shard| {
        let has_time = spent < CATCH_UPS_A_FETCH;
        spent += if with_bases.covers(shard.range) { 1 } else { CATCH_UPS_A_FETCH };
        has_time
    });
}

/// Each node has 48 replicas, so an empty one needs about half a minute.
fn cluster(seed: u64, spares: usize) -> World {
    let mut world = World::new(seed, Shape { workers: 2, spares, ..shape(NODES) }, None);
    world.await_repair(ms(30_000)).unwrap();
    world.fetching_takes = ms(500);
    world.filling_needs_ticks = true;
    world
}

/// The worst that was seen of the shards.
#[derive(Debug)]
struct Exposure {
    longest_short: Duration,
    fewest_whole: usize,
}

impl World {
    fn plan_fault(&mut self, second: u64, fault: Fault) {
        self.after(Duration::from_secs(second), Event::Fault(fault));
    }

    fn plan_restart(&mut self, second: u64, host: HostId) {
        self.plan_fault(second, Fault::Kill { host, refuses: true });
        self.plan_fault(second + 3, Fault::Start(host));
    }

    fn watch_replicas(&mut self, seconds: u64) -> Exposure {
        let mut exposure = Exposure { longest_short: Duration::ZERO, fewest_whole: usize::MAX };
        let mut last_whole = self.now;
        for _ in 0..10 * seconds {
            self.run_for(ms(100)).unwrap();
            let fewest = self.topology().shards.iter().map(whole_copies).min().unwrap();
            if self.topology().shards_short_of_copies() == 0 {
                last_whole = self.now;
            }
            exposure.fewest_whole = exposure.fewest_whole.min(fewest);
            exposure.longest_short = exposure.longest_short.max(self.now - last_whole);
        }
        exposure
    }
}

#[test]
fn a_rolling_restart_never_leaves_a_shard_with_one_whole_copy() {
    for seed in 0..10 {
        let mut world = cluster(seed, 0);
        (0..NODES).for_each(|host| world.plan_restart(9 * host as u64, host));
        let exposure = world.watch_replicas(9 * NODES as u64);
        println!("seed {seed}: {exposure:?}");
        assert!(exposure.fewest_whole == 2 && exposure.longest_short <= ms(9000), "seed {seed}: {exposure:?}");
        world.await_repair(ms(30_000)).unwrap();
    }
}

#[test]
fn copies_are_whole_within_twenty_seconds_of_three_troubles_that_overlap() {
    for seed in 0..20 {
        let mut world = cluster(seed, 0);
        // They are neighbours, so they share shards. The one that is lost for good is no voter.
        let first = world.rng.random_range(1..NODES - 2);
        let [pause_at, restart_at, loss_at] = [(); 3].map(|()| world.rng.random_range(0..6));
        world.plan_fault(pause_at, Fault::Pause(first, ms(4000)));
        world.plan_restart(restart_at, first + 1);
        world.plan_fault(loss_at, Fault::Kill { host: first + 2, refuses: false });
        let exposure = world.watch_replicas(40);
        println!("seed {seed}: {exposure:?}");
        assert!((ms(1)..=ms(20_000)).contains(&exposure.longest_short), "seed {seed}: {exposure:?}");
        world.await_repair(ms(30_000)).unwrap();
    }
}

impl World {
    /// Runs until all is repaired, and says in how many generations `host` gained shards. It must have read each before.
    fn count_gains(&mut self, host: HostId, limit: Duration) -> Checked<usize> {
        let address = self.hosts[host].address.clone();
        let (deadline, mut gains, mut owned, mut read) =
            (self.now + limit, 0, HashRanges::empty(), HashRanges::empty());
        while owned.is_empty() || self.unrepaired().is_some() {
            assert!(self.now < deadline, "{:?}", self.unrepaired());
            let now = self.now;
            self.work(host)
                .preloaded_at
                .iter()
                .filter(|(_, at)| **at <= now)
                .for_each(|(range, _)| read.insert(*range));
            self.run_for(ms(1))?;
            let topology = self.topology();
            let shards = topology.shards.iter().filter(|shard| topology.member(shard.owner.node).address == address);
            let gained = HashRanges::from_iter(shards.map(|shard| shard.range)).difference(&owned);
            if !gained.difference(&read).is_empty() {
                return Err("it was given shards that it had not read".into());
            }
            gains += usize::from(!gained.is_empty());
            owned = owned.union(&gained);
        }
        Ok(gains)
    }
}

#[test]
fn a_new_node_reads_all_its_shards_and_gets_them_at_once() {
    assert_holds_unless(Bug::ColdSwitch, |bug| {
        let mut world = cluster(0, 1);
        (world.bug, world.wants_checkpoints, world.preloading_takes) = (bug, true, ms(3000));
        let before = world.topology().generation;
        world.start(NODES);
        assert_eq!(world.count_gains(NODES, ms(100_000))?, 1);
        assert!(world.topology().generation.0 <= before.0 + 3);
        Ok(())
    });
}

#[test]
fn a_restart_costs_at_most_four_generations() {
    for seed in 0..10 {
        let mut world = cluster(seed, 0);
        (world.wants_checkpoints, world.preloading_takes) = (seed % 2 == 0, ms(100 * seed));
        let (before, host) = (world.topology().generation, 1 + seed as usize);
        world.plan_restart(0, host);
        world.run_for(ms(3001)).unwrap();
        assert_eq!(world.count_gains(host, ms(60_000)), Ok(1), "seed {seed}");
        let generations = world.topology().generation.0 - before.0;
        println!("seed {seed}: {generations} generations");
        assert!(generations <= 4, "seed {seed}");
    }
}

#[test]
fn copies_that_move_without_their_owners_wait_no_longer_for_calm_than_others() {
    let mut world = cluster(0, 0);
    world.wants_checkpoints = true;
    world.plan_restart(0, 1);
    world.time_until(|world| world.topology().cause == "shards are moving");
    assert!(world.topology().shards_moving() > 0 && world.topology().shards.iter().all(|it| it.next_owner().is_none()));
    world.views_behind_until = Duration::MAX;
    world.await_repair(ms(30_000)).unwrap();
}

#[test]
fn shards_move_back_while_nodes_restart_in_turn() {
    let mut world = cluster(0, 0);
    world.wants_checkpoints = true;
    // The first two overlap, so a generation begins with filled shards that have yet to switch.
    world.plan_restart(0, 1);
    (2..NODES).for_each(|host| world.plan_restart(9 * host as u64 - 12, host));
    let mut switches = std::collections::BTreeSet::new();
    for _ in 0..900 {
        world.run_for(ms(100)).unwrap();
        let topology = world.topology();
        switches.extend((topology.cause == "shards are moving").then_some(topology.generation));
    }
    assert!(switches.len() >= 3, "no shard moved back after most restarts: {switches:?}");
}

/// No node is ready for its shards before the next has gone. Never may more than two be without theirs.
fn wave_of_restarts(bug: Option<Bug>, work: Duration) -> Checked {
    let mut world = cluster(0, 0);
    (world.bug, world.wants_checkpoints) = (bug, true);
    (world.preloading_takes, world.checkpoint_takes, world.machine(0).work) = (ms(400), ms(1500), work);
    (0..8).for_each(|turn| world.plan_restart(9 * turn as u64, 3 + turn));
    for _ in 0..720 {
        world.run_for(ms(100))?;
        let topology = world.topology();
        let handovers = crate::placement::handovers(topology);
        let waiting: usize = handovers.values().map(|it| it.filled + it.filling).sum();
        if waiting > 2 * topology.shards.len() / NODES {
            return Err(format!("{waiting} shards wait for {} nodes at {:?}", handovers.len(), world.now));
        }
    }
    Ok(())
}

#[test]
fn in_a_wave_of_restarts_no_node_waits_for_those_that_came_back_after_it() {
    assert_holds_unless(Bug::OneSwitchForAll, |bug| wave_of_restarts(bug, ms(0)));
}

/// See `journal/bugs/bug-new-shards-wait-while-every-restart-meets-a-repair.md`.
#[test]
#[should_panic(expected = "shards wait for")]
fn in_a_wave_of_restarts_shards_move_back_though_ticks_are_always_late() {
    for work_ms in [600, 900, 1200] {
        wave_of_restarts(None, ms(work_ms)).unwrap();
    }
}

#[test]
fn the_replacements_of_a_node_that_is_soon_back_stop_filling() {
    assert_holds_unless(Bug::UnmentionedSnapshots, |bug| {
        let mut world = cluster(0, 0);
        (world.bug, world.fetching_takes) = (bug, ms(5000));
        world.plan_restart(0, 5);
        world.run_for(ms(3001))?;
        world.time_until(|world| world.is_member(5));
        let topology = world.topology();
        let filling = topology.shards.iter().flat_map(|shard| &shard.copies).filter(|copy| !copy.whole);
        let others = filling.filter(|copy| topology.member(copy.node).address != world.hosts[5].address).count();
        if others == 0 { Ok(()) } else { Err(format!("{others} copies are filled on other nodes")) }
    });
}
