//! Checks that a slow machine is given less, that this moves no copy and does not swing to and fro, and that it ends.

use std::collections::BTreeSet;

use rand::Rng;

use super::faults::Fault;
use super::stragglers::loaded;
use super::tests::{assert_holds_unless, shape};
use super::{Bug, Checked, HostId, Shape, World, host_at, ms};
use crate::{Measurements, Space};

/// A machine whose use of its cores follows what it is given to do.
#[derive(Clone, Copy, Debug)]
pub(super) struct Strain {
    /// How many times longer its host makes all work take.
    robbed: u32,
    /// How many times the usual work it has.
    hot: u32,
    /// What the usual work, with all its clients and shards, takes of its cores.
    usual_percent: u32,
}

const WELL: Strain = Strain { robbed: 1, hot: 1, usual_percent: 25 };

impl World {
    pub(super) fn with_strain(&mut self, host: HostId, figures: Measurements) -> Measurements {
        let Some(Strain { robbed, hot, usual_percent }) = self.machine(host).strain else { return figures };
        let work_percent = hot * (45 + 35 * self.share_percent(host) / 100 + 20 * u32::from(!self.is_crowded(host)));
        let busy = (robbed * usual_percent * work_percent / 100).min(99);
        self.machine(host).work = ms((robbed * work_percent).into());
        let (taken, idle) = match self.bug {
            Some(Bug::OwnWorkAsTheft) => (busy, 100 - busy),
            Some(Bug::TheftAsIdleness) if busy < 99 => (0, 100 - busy / robbed),
            _ => (busy - busy / robbed, 100 - busy),
        };
        let memory = if self.has(Bug::UnmentionedMemory) { Space::default() } else { figures.memory };
        Measurements { cores_taken_percent: taken, cores_idle_percent: idle, memory, ..figures }
    }

    /// What it owns, of an equal share.
    fn share_percent(&self, host: HostId) -> u32 {
        let Some(topology) = &self.log.ledger.topology else { return 0 };
        let owned = topology.shards.iter().filter(|it| host_at(&topology.member(it.owner.node).address) == host);
        ((100 * topology.members.len() as u128 * owned.map(|it| it.range.width()).sum::<u128>() + (1 << 63)) >> 64)
            as u32
    }

    fn is_crowded(&self, host: HostId) -> bool {
        self.hosts[host].process.as_ref().is_some_and(|process| process.work.is_crowded)
    }

    fn rob(&mut self, host: HostId, robbed: u32) {
        self.machine(host).strain = Some(Strain { robbed, ..WELL });
    }

    fn copies(&self) -> Vec<BTreeSet<u32>> {
        self.topology().shards.iter().map(|shard| shard.copies.iter().map(|copy| copy.node.0).collect()).collect()
    }

    fn expect_generations(&mut self, seconds: u64, expected: u64) -> Checked {
        let (generations, _) = self.count_during(ms(1000 * seconds));
        if generations == expected { Ok(()) } else { Err(format!("{generations} generations in {seconds} s")) }
    }
}

fn strained(shape: Shape, bug: Option<Bug>) -> World {
    let mut world = World { bug, ..loaded(shape) };
    (0..world.hosts.len()).for_each(|host| world.rob(host, 1));
    world
}

#[test]
fn a_slow_machine_gives_up_its_clients_then_its_shards_and_gets_all_back_with_no_copy_moved() {
    for (nodes, workers, victims) in [(3, 1, &[1][..]), (8, 2, &[0]), (24, 2, &[5, 7, 20])] {
        let mut world = strained(Shape { workers, ..shape(nodes) }, None);
        let copies = world.copies();
        victims.iter().for_each(|host| world.rob(*host, 6));
        world.expect_generations(5, 0).unwrap();
        assert!(!(0..nodes).any(|host| world.is_crowded(host)));
        world.expect_generations(3, 0).unwrap();
        assert!((0..nodes).all(|host| world.is_crowded(host) == victims.contains(&host)));
        world.expect_generations(21, 0).unwrap();
        world.expect_generations(25, 2).unwrap();
        assert!(victims.iter().all(|host| world.share_percent(*host) == 0 && world.is_member(*host)));
        assert_eq!(world.topology().light_members().len(), victims.len());
        assert!((0..nodes).all(|host| world.share_percent(host) <= 150));
        assert_eq!(world.copies(), copies);

        victims.iter().for_each(|host| world.rob(*host, 1));
        world.expect_generations(55, 0).unwrap();
        // Each serves its own probation, so their moves may begin apart.
        assert!((2..=victims.len() as u64 + 1).contains(&world.count_during(ms(20_000)).0));
        assert!((0..nodes).all(|host| !world.is_crowded(host) && (85..=115).contains(&world.share_percent(host))));
        assert_eq!(world.copies(), copies);
        world.expect_generations(120, 0).unwrap();
    }
}

#[test]
fn a_machine_that_has_room_once_its_clients_have_left_keeps_its_shards_and_does_not_ask_them_back() {
    let mut world = strained(shape(8), None);
    // It is then busy for 88% of the time, and without its clients for 70%.
    world.machine(5).strain = Some(Strain { robbed: 4, usual_percent: 22, ..WELL });
    world.run_for(ms(8_000)).unwrap();
    for _ in 0..300 {
        world.expect_generations(1, 0).unwrap();
        assert!(world.is_crowded(5));
    }
}

#[test]
fn a_machine_that_stays_slow_is_not_given_its_shards_back() {
    assert_holds_unless(Bug::TheftAsIdleness, |bug| {
        let mut world = strained(shape(8), bug);
        world.rob(5, 6);
        world.expect_generations(400, 2)
    });
}

#[test]
fn a_machine_that_is_slow_whenever_it_has_shards_is_tried_less_and_less_often() {
    let mut world = strained(shape(8), None);
    let first = world.topology().generation.0;
    for _ in 0..1800 {
        world.rob(5, if world.share_percent(5) > 0 { 6 } else { 1 });
        world.run_for(ms(1_000)).unwrap();
    }
    // Probations of 1, 2, 4 and 8 minutes have ended.
    assert_eq!(world.topology().generation.0 - first, 4 * 4 + 2);
}

#[test]
fn a_machine_that_is_full_of_its_own_work_keeps_its_shards() {
    assert_holds_unless(Bug::OwnWorkAsTheft, |bug| {
        let mut world = strained(shape(8), bug);
        world.machine(5).strain = Some(Strain { hot: 6, ..WELL });
        world.expect_generations(120, 0)
    });
}

#[test]
fn shards_stay_on_a_slow_machine_if_the_others_lack_the_memory() {
    assert_holds_unless(Bug::UnmentionedMemory, |bug| {
        let mut world = strained(shape(8), bug);
        (0..8).for_each(|host| world.machine(host).memory = Space { used_bytes: 100 << 20, spare_bytes: 10 << 20 });
        world.rob(5, 6);
        world.expect_generations(120, 0)
    });
}

#[test]
fn nobody_is_relieved_if_most_are_full_and_never_more_than_a_quarter() {
    for (slow, relieved) in [(8, 0), (4, 0), (3, 2)] {
        let mut world = strained(shape(8), None);
        (0..slow).for_each(|host| world.rob(host, 6));
        world.run_for(ms(120_000)).unwrap();
        assert_eq!((0..8).filter(|host| world.is_crowded(*host)).count(), relieved);
    }
}

#[test]
fn a_resting_machine_that_uses_under_a_tenth_of_its_cores_is_shed_only_if_it_has_no_idle_time() {
    let mut world = strained(shape(8), None);
    world.rob(5, 6);
    world.time_until(|world| world.share_percent(5) == 0);
    world.run_for(ms(2_000)).unwrap();
    // It is busy for 97% of the time, and has 5%. Overload makes all ticks long.
    world.machine(5).strain = Some(Strain { robbed: 18, usual_percent: 12, ..WELL });
    (0..5).for_each(|host| world.machine(host).strain = Some(Strain { hot: 20, usual_percent: 2, ..WELL }));
    world.expect_generations(30, 0).unwrap();
    world.rob(5, 40);
    world.machine(5).rivals = 9;
    world.time_until(|world| !world.is_member(5));
}

#[test]
fn no_relief_begins_while_shards_are_short_of_copies() {
    let mut world = strained(shape(12), None);
    world.fetching_takes = ms(100_000);
    world.rob(8, 6);
    world.inflict(Fault::Kill { host: 11, refuses: true }).unwrap();
    world.time_until(|world| !world.is_member(11));
    world.expect_generations(60, 0).unwrap();
    assert!(world.is_crowded(8) && world.topology().shards_short_of_copies() > 0);
}

#[test]
fn a_new_coordinator_leaves_a_resting_machine_alone() {
    let mut world = strained(shape(12), None);
    let leader = world.log.leader.unwrap();
    world.rob(8, 6);
    world.time_until(|world| world.share_percent(8) == 0);
    world.inflict(Fault::Kill { host: leader, refuses: true }).unwrap();
    for _ in 0..100 {
        world.run_for(ms(1_000)).unwrap();
        assert_eq!(world.share_percent(8), 0);
    }
    assert!(!world.is_member(leader) && world.is_crowded(8));
}

#[test]
fn every_promise_holds_and_every_machine_gets_its_share_again_whatever_faults_meet_a_relief() {
    let seeds = std::env::var("DELTRIE_SEEDS").unwrap_or("0..40".into());
    let (start, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        let (nodes, nodes_a_machine) = [(3, 1), (4, 1), (7, 1), (8, 2)][seed as usize % 4];
        let (workers, copies) = (1 + (seed / 4 % 2) as u32, 2 + (seed / 8 % 2) as u32);
        let mut world = World::new(seed, Shape { nodes_a_machine, spares: 1, workers, copies, ..shape(nodes) }, None);
        if let Err(broken) = world.suffer_while_slow() {
            panic!("{}\nseed {seed} {broken}", world.story.join("\n"));
        }
    }
}

impl World {
    /// The faults begin at any point of a relief, or of its end.
    fn suffer_while_slow(&mut self) -> Checked {
        let (hosts, slow) = (self.hosts.len(), self.rng.random_range(0..self.shape.nodes));
        (0..hosts).for_each(|host| self.rob(host, if host == slow { 6 } else { 1 }));
        self.preloading_takes = ms(300);
        let slow_for = ms(35_000) + self.up_to(ms(20_000));
        self.run_for(slow_for)?;
        if self.rng.random_bool(0.3) {
            self.rob(slow, 1);
            self.run_for(ms(58_000))?;
        }
        for _ in 0..10 {
            let gap = self.up_to(ms(4_000));
            self.run_for(gap)?;
            self.draw_fault(0)?;
        }
        self.heal();
        self.rob(slow, 1);
        self.run_for(ms(140_000))?;
        self.await_repair(ms(60_000))?;
        let light = self.topology().light_members();
        if light.is_empty() { Ok(()) } else { Err(format!("{light:?} still have too little")) }
    }
}
