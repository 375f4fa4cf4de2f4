//! Random faults over many seeds, planted bugs, and single faults whose handling is timed on the simulated clock.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::Rng;
use repr::{Generation, Time};

use super::faults::{Fault, run};
use super::{Bug, HostId, Shape, World, host_at, ms};
use crate::coordinator::Turns;
use crate::membership::{Action, Call, Event, Membership, Report};
use crate::message::{CallId, Down, Marks, Message, Read, Request, ToCoordinator, ToMember};
use crate::{Edit, Lease, NodeId, Outlook, Topology, Witnessed};

const FOR_EVER: Duration = Duration::from_secs(100_000);

/// The lowest seed that breaks a promise with this `symptom`, and how.
fn first_failure(seeds: Range<u64>, bug: Option<Bug>, symptom: &str) -> Option<(u64, String)> {
    let (next, end) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end));
    let search = || {
        let seeds = std::iter::from_fn(|| Some(next.fetch_add(1, Ordering::Relaxed)));
        let mut seeds = seeds.take_while(|seed| *seed < end.load(Ordering::Relaxed));
        let failure = seeds.find_map(|seed| Some((seed, run(seed, bug).1.err().filter(|it| it.contains(symptom))?)))?;
        end.fetch_min(failure.0, Ordering::Relaxed);
        Some(failure)
    };
    std::thread::scope(|scope| {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let searches: Vec<_> = (0..threads).map(|_| scope.spawn(search)).collect();
        searches.into_iter().filter_map(|search| search.join().unwrap()).min()
    })
}

/// `DELTRIE_SEEDS=7..8` replays one seed, and `DELTRIE_SEEDS=0..100000` searches further.
#[test]
fn every_promise_holds_and_the_cluster_mends_itself_whatever_the_faults() {
    let seeds = std::env::var("DELTRIE_SEEDS").unwrap_or("0..1000".into());
    let (start, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    if let Some((seed, broken)) = first_failure(start.parse().unwrap()..end.parse().unwrap(), None, "") {
        panic!("{}\nseed {seed} {broken}", run(seed, None).0.story.join("\n"));
    }
}

#[test]
fn a_seed_replays_exactly() {
    let digest = |seed| run(seed, None).0.digest();
    assert_eq!(digest(5), digest(5));
    assert_ne!(digest(5), digest(13));
}

#[test]
fn each_planted_bug_is_caught() {
    let symptoms = [
        (Bug::EarlyAcknowledgement, "has not committed"),
        (Bug::VoteBeforeSync, "was acknowledged, but without machine"),
        (Bug::UnfencedCommit, "commits out of turn"),
        (Bug::UnfencedRecords, "ticks that never committed"),
        (Bug::VoteFromOldDisk, "but the coordinator's log ends at"),
        (Bug::UnconfirmedRead, "had been shown"),
        (Bug::ForgetfulFormerHolder, "was acknowledged, but without machine"),
        (Bug::UncheckedDisk, "counts as whole, but is not"),
        (Bug::OneClock, "dragged the time"),
    ];
    for (bug, symptom) in symptoms {
        let (seed, broken) =
            first_failure(0..1000, Some(bug), symptom).unwrap_or_else(|| panic!("{bug:?} went unnoticed"));
        println!("{bug:?}: seed {seed} {broken}");
    }
}

pub(super) fn shape(nodes: usize) -> Shape {
    Shape { nodes, nodes_a_machine: 1, spares: 0, workers: 1, copies: 3, fan_out: 2 }
}

pub(super) fn settled(shape: Shape) -> World {
    let mut world = World::new(1, shape, None);
    world.await_repair(ms(30_000)).unwrap();
    world
}

impl World {
    pub(super) fn topology(&self) -> &Topology {
        self.log.ledger.topology.as_ref().unwrap()
    }

    pub(super) fn outlook(&self, host: HostId) -> Outlook {
        self.hosts[host].process.as_ref().unwrap().membership.outlook(self.clocks(host))
    }

    pub(super) fn is_member(&self, host: HostId) -> bool {
        self.topology().node_at(&self.hosts[host].address).is_some()
    }

    pub(super) fn time_until(&mut self, done: impl Fn(&World) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now < start + ms(120_000), "it never happened: {:?}", self.unrepaired());
            self.run_for(ms(10)).unwrap();
        }
        self.now - start
    }

    /// How many generations start and how many ticks commit during `duration`.
    pub(super) fn count_during(&mut self, duration: Duration) -> (u64, usize) {
        let (generation, ticks) = (self.topology().generation, self.history.ticks());
        self.run_for(duration).unwrap();
        (self.topology().generation.0 - generation.0, self.history.ticks() - ticks)
    }
}

#[test]
fn any_dead_machine_is_evicted_alone_in_about_a_second_and_a_killed_process_sooner() {
    for (refuses, limit) in [(false, ms(1300)), (true, ms(600))] {
        for victim in 0..8 {
            let mut world = settled(shape(8));
            let election = if world.log.leader == Some(victim) { ms(1000) } else { ms(0) };
            world.crash(|host| host == victim, refuses, FOR_EVER);
            let took = world.time_until(|world| !world.is_member(victim));
            println!("refuses {refuses}, node {victim}, election {election:?}: {took:?}");
            assert!(took <= limit + election, "node {victim} took {took:?}");
            assert_eq!((world.topology().generation.0, world.topology().members.len()), (2, 7));
        }
    }
}

/// A cluster whose catalog keeps changing, and takes a new process half a minute to plan.
fn with_large_catalog(nodes: usize) -> World {
    let mut world = settled(shape(nodes));
    world.time_until(|world| world.log.ledger.catalog.version > 0);
    world.planning_takes = ms(30_000);
    world
}

#[test]
fn ticks_go_on_while_a_node_that_has_restarted_plans_the_catalog() {
    for down_ms in [1, 4_000] {
        for victim in 0..5 {
            let mut world = with_large_catalog(5);
            world.crash(|host| host == victim, true, ms(down_ms));
            for _ in 0..15 {
                assert!(world.count_during(ms(3_000)).1 > 0, "node {victim} kept the others waiting");
            }
            assert!(world.is_member(victim) && world.outlook(victim).ready);
            assert_eq!(world.history.evictions.values().sum::<u32>(), 1);
        }
    }
}

#[test]
fn a_failure_does_not_bring_in_a_node_that_is_still_planning() {
    let mut world = with_large_catalog(7);
    world.crash(|host| host == 5, true, ms(2_000));
    world.run_for(ms(10_000)).unwrap();
    world.crash(|host| host == 6, true, FOR_EVER);
    for _ in 0..15 {
        assert!(world.count_during(ms(3_000)).1 > 0);
    }
    assert!(world.is_member(5));
}

#[test]
fn a_cold_start_with_a_large_catalog_evicts_nobody() {
    let mut world = with_large_catalog(5);
    world.crash(|_| true, true, ms(1_000));
    world.run_for(ms(2_000)).unwrap();
    world.await_repair(ms(45_000)).unwrap();
    assert!(world.history.evictions.is_empty(), "{:?}", world.history.evictions);
}

#[test]
fn nodes_that_keep_pausing_for_over_a_second_cost_one_eviction_and_no_more() {
    let mut world = settled(shape(8));
    let mut generations = 0;
    for round in 0..200 {
        world.inflict(Fault::Pause(3 + round % 5, ms(1300))).unwrap();
        generations += world.count_during(ms(1500)).0;
    }
    assert!(generations <= 3, "one each to evict the node, let it in and give its shards back, not {generations}");
    assert!(world.history.evictions.values().sum::<u32>() <= 1, "{:?}", world.history.evictions);
    world.run_for(ms(60_000)).unwrap();
    world.crash(|host| host == 7, false, FOR_EVER);
    assert!(world.time_until(|world| !world.is_member(7)) <= ms(1400), "the patience was not given back");
}

#[test]
fn nodes_whose_pauses_grow_to_over_a_second_are_never_evicted() {
    let mut world = settled(shape(8));
    for round in 0..40 {
        world.inflict(Fault::Pause(3 + round % 5, ms(1300.min(700 + 100 * round as u64)))).unwrap();
        assert_eq!(world.count_during(ms(1500)).0, 0);
    }
}

#[test]
fn a_coordinator_that_was_starved_itself_is_more_patient() {
    let mut world = settled(shape(8));
    world.inflict(Fault::Pause(world.log.leader.unwrap(), ms(700))).unwrap();
    world.run_for(ms(1000)).unwrap();
    world.inflict(Fault::Pause(7, ms(1300))).unwrap();
    assert_eq!(world.count_during(ms(3000)).0, 0);
}

#[test]
fn a_link_that_stays_broken_costs_one_node_and_then_no_more_generations() {
    for (a, b) in [(3, 4), (0, 2), (1, 4), (0, 1)] {
        let mut world = settled(shape(5));
        world.cut(|from, to| (from, to) == (a, b), ms(200_000));
        world.run_for(ms(20_000)).unwrap();
        let (generations, ticks) = world.count_during(ms(170_000));
        assert_eq!((world.topology().members.len(), generations), (4, 0), "link {a} to {b}");
        assert!(ticks > 600);
        world.await_repair(ms(40_000)).unwrap();
    }
}

/// Requires that ticks go on within `limit`, and then in one generation, and that the cluster mends with its links.
fn assert_serves_around_its_cuts(mut world: World, limit: Duration, case: &str) {
    world.run_for(limit).unwrap();
    let ticks = world.count_during(ms(5_000)).1;
    assert!(ticks > 0, "{case}: {:?}", world.outlook(world.log.leader.unwrap()).waiting);
    world.run_for(ms(100_000)).unwrap();
    assert_eq!(world.count_during(ms(100_000)).0, 0, "{case}");
    world.heal();
    world.await_repair(ms(90_000)).unwrap();
}

#[test]
fn a_coordinator_that_alone_cannot_reach_the_copies_of_a_shard_makes_way() {
    let mut world = settled(Shape { copies: 2, fan_out: 16, ..shape(5) });
    let leader = world.log.leader.unwrap();
    world.cut(|from, to| from.min(to) == leader && from.max(to) >= 3, FOR_EVER);
    assert_serves_around_its_cuts(world, ms(45_000), "two of five");
}

#[test]
fn of_two_sides_that_only_the_coordinator_can_hear_one_goes_on() {
    for (seed, partner) in (0..8).flat_map(|seed| (1..4).map(move |partner| (seed, partner))) {
        let mut world = World::new(seed, Shape { fan_out: 16, ..shape(5) }, None);
        world.await_repair(ms(30_000)).unwrap();
        world.filling_needs_ticks = true;
        let others = Vec::from_iter((0..5).filter(|host| Some(*host) != world.log.leader));
        let side = |host| others.contains(&host).then(|| [others[0], others[partner]].contains(&host));
        world.cut(|from, to| side(from).zip(side(to)).is_some_and(|(from, to)| from != to), FOR_EVER);
        assert_serves_around_its_cuts(world, ms(40_000), &format!("seed {seed}, partner {partner}"));
    }
}

#[test]
fn a_cut_between_two_machines_of_many_nodes_costs_one_of_them_and_two_generations() {
    for (seed, nodes) in [20, 20, 20, 40, 40].into_iter().enumerate() {
        let mut world = World::new(seed as u64, Shape { nodes_a_machine: 4, fan_out: 64, ..shape(nodes) }, None);
        world.await_repair(ms(30_000)).unwrap();
        // As in the engine, where it takes several attempts to dial.
        world.link_report_takes = ms(7_000);
        let generation = world.topology().generation;
        world.cut(|from, to| [from.min(to) / 4, from.max(to) / 4] == [3, 4], FOR_EVER);
        world.run_for(ms(14_000)).unwrap();
        assert!(world.count_during(ms(1_000)).1 > 0, "seed {seed}");
        assert_eq!(
            (world.topology().generation.0 - generation.0, world.topology().members.len()),
            (2, nodes - 4),
            "seed {seed}"
        );
    }
}

#[test]
fn a_link_that_breaks_once_costs_no_node() {
    for seed in 0..10 {
        let mut world = World::new(seed, Shape { nodes_a_machine: 2, fan_out: 16, ..shape(10) }, None);
        world.await_repair(ms(30_000)).unwrap();
        let generation = world.topology().generation;
        world.cut(|from, to| [from.min(to) / 2, from.max(to) / 2] == [3, 4], FOR_EVER);
        world.time_until(|world| world.topology().generation > generation);
        world.heal();
        // One node enters the generation so slowly that the pings have their full time.
        world.hosts[6].sync_takes = ms(5_000);
        world.run_for(ms(10)).unwrap();
        world.heal();
        world.await_repair(ms(30_000)).unwrap();
        assert!(world.history.evictions.is_empty(), "seed {seed}: {:?}", world.history.evictions);
    }
}

/// Cuts links at random, but none of the coordinator's. Says whether some nodes that all reach each other are left, with
/// a whole copy of every shard on a disk that is not `hung`.
fn cut_at_random(world: &mut World, hung: Option<HostId>) -> bool {
    cut_at_random_but(world, world.log.leader, hung)
}

fn cut_at_random_but(world: &mut World, spared: Option<HostId>, hung: Option<HostId>) -> bool {
    let nodes = world.hosts.len();
    let others = Vec::from_iter((0..nodes).filter(|host| Some(*host) != spared));
    let pairs = others.iter().flat_map(|&a| others.iter().filter(move |b| a < **b).map(move |&b| [a, b]));
    let cuts = Vec::from_iter(pairs.filter(|_| world.rng.random_bool(0.35)));
    world.cut(|from, to| cuts.contains(&[from.min(to), from.max(to)]), FOR_EVER);
    let topology = world.topology();
    (0..1u32 << nodes).any(|set| {
        let has = |host: HostId| set >> host & 1 == 1 && Some(host) != hung;
        let has_replica =
            |shard: &crate::Shard| shard.copies.iter().any(|it| has(host_at(&topology.member(it.node).address)));
        !cuts.iter().any(|[a, b]| has(*a) && has(*b)) && topology.shards.iter().all(has_replica)
    })
}

#[test]
fn whatever_links_are_cut_the_nodes_that_can_go_on_together_are_found() {
    for seed in 0..200 {
        let shape = Shape { copies: 2 + seed as u32 / 4 % 2, fan_out: 16, ..shape(5 + seed as usize % 4) };
        let mut world = World::new(seed, shape, None);
        world.await_repair(ms(30_000)).unwrap();
        world.filling_needs_ticks = true;
        world.link_report_takes = ms(if seed % 3 == 0 { 7_000 } else { 0 });
        if cut_at_random(&mut world, None) {
            world.run_for(ms(1_000)).unwrap();
            let goes_on = (0..40).any(|_| world.count_during(ms(1_000)).1 > 0);
            assert!(goes_on, "{}\nseed {seed}", world.story.join("\n"));
        }
    }
}

#[test]
fn the_search_after_many_cuts_does_without_a_disk_that_hangs() {
    for seed in 0..200 {
        let nodes = 5 + seed as usize % 4;
        let mut world = World::new(seed, Shape { fan_out: 16, ..shape(nodes) }, None);
        world.await_repair(ms(30_000)).unwrap();
        world.filling_needs_ticks = true;
        world.link_report_takes = ms(if seed % 3 == 0 { 7_000 } else { 0 });
        if cut_at_random(&mut world, Some(nodes - 1)) {
            world.inflict(Fault::SlowDisk(nodes - 1, FOR_EVER)).unwrap();
            world.run_for(ms(1_000)).unwrap();
            // It must go on for good, and not for one tick.
            let goes_on = (0..2).all(|_| {
                let commits = (0..40).any(|_| world.count_during(ms(1_000)).1 > 0);
                world.run_for(ms(10_000)).unwrap();
                commits
            });
            assert!(goes_on, "{}\nseed {seed}", world.story.join("\n"));
        }
    }
}

#[test]
fn a_node_that_is_cut_off_is_not_called_back_again_and_again_beside_a_slow_disk() {
    let mut world = World::new(21, Shape { copies: 2, fan_out: 16, ..shape(5) }, None);
    world.await_repair(ms(30_000)).unwrap();
    (world.filling_needs_ticks, world.link_report_takes) = (true, ms(7_000));
    world.cut(|from, to| [[0, 2], [2, 4]].contains(&[from.min(to), from.max(to)]), FOR_EVER);
    world.run_for(ms(3_000)).unwrap();
    world.inflict(Fault::SlowDisk(4, ms(3_000))).unwrap();
    world.run_for(ms(60_000)).unwrap();
    let (generations, ticks) = world.count_during(ms(100_000));
    assert!(generations <= 4 && ticks > 0, "{}", world.story.join("\n"));
}

#[test]
fn a_member_whose_disk_hangs_makes_way_for_a_former_holder_that_has_missed_no_tick() {
    let (mut world, kept) = with_one_end_of_a_cut_left_out(0, 2);
    world.inflict(Fault::SlowDisk(kept, FOR_EVER)).unwrap();
    world.run_for(ms(150_000)).unwrap();
    assert!(world.count_during(ms(5_000)).1 > 0, "{}", world.story.join("\n"));
}

/// Cuts links among 4 to 8 nodes, and then hangs the last one's disk. Either that or a change of coordinator comes some
/// seconds late. Gives nothing if the cuts leave no nodes that can go on.
fn with_cuts_and_a_hung_disk(seed: u64, changes_coordinator: bool) -> Option<World> {
    with_these_cuts_and_a_hung_disk(seed, changes_coordinator, cut_at_random)
}

fn with_these_cuts_and_a_hung_disk(
    seed: u64,
    changes_coordinator: bool,
    cut: fn(&mut World, Option<HostId>) -> bool,
) -> Option<World> {
    with_another_timing(0, seed, changes_coordinator, cut)
}

/// Each `timing` gives the messages after the cuts other delays.
fn with_another_timing(
    timing: u32,
    seed: u64,
    changes_coordinator: bool,
    cut: fn(&mut World, Option<HostId>) -> bool,
) -> Option<World> {
    let nodes = 4 + seed as usize % 5;
    let mut world = World::new(seed, Shape { copies: 2 + seed as u32 / 30 % 2, fan_out: 16, ..shape(nodes) }, None);
    world.await_repair(ms(30_000)).unwrap();
    world.filling_needs_ticks = true;
    world.link_report_takes = ms(if seed % 7 < 3 { 7_000 } else { 0 });
    let delay = match super::known_cuts::of(seed) {
        Some((cuts, delay)) => {
            world.cut(|from, to| cuts.contains(&[from.min(to), from.max(to)]), FOR_EVER);
            delay
        }
        None => cut(&mut world, Some(nodes - 1)).then(|| world.up_to(ms(12_000)))?,
    };
    (0..timing).for_each(|_| _ = world.up_to(ms(5)));
    if changes_coordinator {
        world.inflict(Fault::SlowDisk(nodes - 1, FOR_EVER)).unwrap();
        world.run_for(delay).unwrap();
        let leader = world.log.leader.unwrap();
        world.hosts[leader].process.as_mut().unwrap().coordinator = None;
    } else {
        world.run_for(delay).unwrap();
        world.inflict(Fault::SlowDisk(nodes - 1, FOR_EVER)).unwrap();
    }
    world.run_for(ms(1_000)).unwrap();
    Some(world)
}

fn commits_within(world: &mut World, seconds: u32) -> bool {
    (0..seconds).any(|_| world.count_during(ms(1_000)).1 > 0)
}

#[test]
fn a_disk_that_hangs_while_it_seems_to_have_the_only_whole_copy_is_soon_done_without() {
    let (mut world, kept) = with_one_end_of_a_cut_left_out(0, 2);
    world.inflict(Fault::SlowDisk(kept, FOR_EVER)).unwrap();
    assert!(commits_within(&mut world, 20), "{}", world.story.join("\n"));
}

#[test]
fn after_a_disk_hangs_the_others_are_tried_even_if_none_is_known_to_have_a_whole_copy() {
    for seed in [213, 2152] {
        let mut world = with_cuts_and_a_hung_disk(seed, false).unwrap();
        assert!(commits_within(&mut world, 20), "{}\nseed {seed}", world.story.join("\n"));
    }
}

#[test]
fn a_coordinator_that_can_reach_a_shard_only_on_a_hung_disk_makes_way() {
    let mut world = with_cuts_and_a_hung_disk(813, true).unwrap();
    let coordinator = world.log.leader;
    assert!(commits_within(&mut world, 100) && world.log.leader != coordinator, "{}", world.story.join("\n"));
}

#[test]
fn a_hung_disk_that_is_called_back_is_not_evicted_and_called_back_without_end() {
    for seed in 0..30 {
        let mut world = World::new(seed, Shape { copies: 3, fan_out: 16, ..shape(6) }, None);
        world.await_repair(ms(30_000)).unwrap();
        (world.filling_needs_ticks, world.link_report_takes) = (true, ms(7_000));
        world.cut(|from, to| [[0, 5], [2, 3], [2, 4]].contains(&[from.min(to), from.max(to)]), FOR_EVER);
        world.inflict(Fault::SlowDisk(5, FOR_EVER)).unwrap();
        let (generations, ticks) = world.count_during(ms(100_000));
        assert!(generations <= 20 && ticks > 0, "{}\nseed {seed}", world.story.join("\n"));
    }
}

#[test]
fn a_very_slow_disk_that_is_needed_does_not_cost_a_generation_for_each_tick() {
    for sync_ms in [11_000, 25_000] {
        let mut world = settled(Shape { copies: 2, ..shape(2) });
        let follower = 1 - world.log.leader.unwrap();
        world.inflict(Fault::SlowDisk(follower, ms(sync_ms))).unwrap();
        let (generations, ticks) = world.count_during(ms(300_000));
        assert!(generations <= 2 && ticks >= 5, "{generations} generations and {ticks} ticks at {sync_ms} ms a sync");
    }
}

#[test]
fn a_node_that_is_left_out_for_its_disk_is_not_said_to_be_cut_off_from_nobody() {
    let mut world = with_cuts_and_a_hung_disk(1247, true).unwrap();
    world.run_for(ms(60_000)).unwrap();
    assert!(!world.story.iter().any(|line| line.ends_with("can't reach ")), "{}", world.story.join("\n"));
}

#[test]
fn a_change_of_coordinator_does_not_prolong_the_search_after_many_cuts() {
    let mut slow = Vec::new();
    for seed in (0..200).chain([288, 358, 702, 813, 1248, 1353, 1493, 1498, 4893]) {
        let Some(mut world) = with_cuts_and_a_hung_disk(seed, true) else { continue };
        if !commits_within(&mut world, 30) {
            assert!(commits_within(&mut world, 90), "{}\nseed {seed} never went on", world.story.join("\n"));
            slow.push(seed);
        }
    }
    assert!(slow.is_empty(), "the new coordinator searched for over half a minute with seeds {slow:?}");
}

#[test]
fn the_lead_does_not_stay_among_voters_that_each_miss_a_needed_node() {
    for seed in [458, 513, 538, 653, 938, 1423, 1734, 1893, 1916, 2018, 2193, 2333, 3823, 6356, 6643, 20938, 21598] {
        let cut = |world: &mut World, hung| cut_at_random_but(world, None, hung);
        let mut world = with_these_cuts_and_a_hung_disk(seed, true, cut).unwrap();
        assert!(commits_within(&mut world, 120), "{}\nseed {seed}", world.story.join("\n"));
    }
}

#[test]
fn a_new_coordinator_starts_from_the_cuts_that_the_last_one_found() {
    let cut = |world: &mut World, hung| cut_at_random_but(world, None, hung);
    let mut world = with_these_cuts_and_a_hung_disk(8973, true, cut).unwrap();
    assert!(commits_within(&mut world, 30), "{}", world.story.join("\n"));
}

#[test]
#[should_panic(expected = "the lead wandered for over half a minute")]
fn the_lead_soon_comes_to_a_voter_that_can_go_on() {
    let cut = |world: &mut World, hung| cut_at_random_but(world, None, hung);
    // The same cuts take from half a minute to ten, by the timing of single messages.
    let mut seconds = Vec::from_iter((0..40).map(|timing| {
        let mut world = with_another_timing(timing, 5216, true, cut).unwrap();
        let went_on = (0..600).find(|_| commits_within(&mut world, 1));
        went_on.unwrap_or_else(|| panic!("{}\nit never went on", world.story.join("\n")))
    }));
    seconds.sort_unstable();
    assert!(seconds[seconds.len() / 3] < 120, "few went on within two minutes: {seconds:?}");
    assert!(seconds.iter().all(|seconds| *seconds < 30), "the lead wandered for over half a minute");
}

#[test]
fn a_long_recovery_ends_though_a_link_is_cut_and_a_needed_disk_is_slow() {
    for seed in 0..10 {
        let mut world = World::new(seed, Shape { copies: 2, fan_out: 16, ..shape(3) }, None);
        world.await_repair(ms(30_000)).unwrap();
        (world.filling_needs_ticks, world.loading_takes) = (true, ms(20_000));
        let leader = world.log.leader.unwrap();
        world.cut(|from, to| from != leader && to != leader, FOR_EVER);
        world.inflict(Fault::SlowDisk(leader, ms(1_500))).unwrap();
        world.run_for(ms(5_000)).unwrap();
        assert!(commits_within(&mut world, 120), "{}\nseed {seed}", world.story.join("\n"));
    }
}

#[test]
fn a_slow_member_is_not_shed_in_favour_of_nodes_that_cannot_reach_each_other() {
    for seed in 0..10 {
        let mut world = World::new(seed, shape(3), None);
        world.await_repair(ms(30_000)).unwrap();
        let bridge = world.log.leader.unwrap();
        world.cut(|from, to| from != bridge && to != bridge, FOR_EVER);
        world.inflict(Fault::SlowDisk(bridge, ms(1_000))).unwrap();
        world.run_for(ms(10_000)).unwrap();
        let (generations, ticks) = world.count_during(ms(45_000));
        assert!(generations == 0 && ticks >= 20, "{}\nseed {seed}", world.story.join("\n"));
    }
}

#[test]
fn a_coordinator_whose_members_load_in_vain_makes_way_though_its_hasty_turns_are_over() {
    let mut world = World::new(109_876, Shape { fan_out: 16, ..shape(6) }, None);
    world.log.voters = Vec::from_iter(0..6);
    world.await_repair(ms(30_000)).unwrap();
    (world.filling_needs_ticks, world.finds_in_sync_replicas, world.loading_takes) = (true, true, ms(10_000));
    // Nodes 0, 2, 3 and 5 could go on, but node 4 reaches neither 2 nor 3.
    world.cut(|from, to| [[1, 3], [2, 4], [3, 4], [1, 5]].contains(&[from.min(to), from.max(to)]), FOR_EVER);
    world.run_for(ms(500)).unwrap();
    let turns = Turns::after_hasty_ones(world.log.ledger.committed);
    for process in world.hosts.iter_mut().filter_map(|host| host.process.as_mut()) {
        (process.turns, process.coordinator) = (turns.clone(), None);
    }
    world.log.successor = Some(4);
    assert!(commits_within(&mut world, 300), "{}", world.story.join("\n"));
}

#[test]
fn a_coordinator_does_not_resign_for_nodes_that_only_a_voter_with_a_hung_disk_reaches() {
    for seed in 0..4 {
        let mut world = World::new(seed, Shape { fan_out: 16, ..shape(5) }, None);
        world.log.voters = Vec::from_iter(0..5);
        world.await_repair(ms(30_000)).unwrap();
        (world.filling_needs_ticks, world.finds_in_sync_replicas) = (true, true);
        let bridge = (world.log.leader.unwrap() + 1) % 5;
        let half = |host: HostId| (host + 5 - bridge) % 5 > 2;
        world.cut(|from, to| from != bridge && to != bridge && half(from) != half(to), FOR_EVER);
        world.inflict(Fault::SlowDisk(bridge, ms(11_000))).unwrap();
        world.run_for(ms(10_000)).unwrap();
        assert!(commits_within(&mut world, 120), "{}\nseed {seed}", world.story.join("\n"));
    }
}

#[test]
fn the_lead_crosses_a_bridge_whose_disk_is_slow() {
    let mut world = World::new(0, Shape { copies: 2, fan_out: 16, ..shape(5) }, None);
    world.log.voters = Vec::from_iter(0..5);
    world.await_repair(ms(30_000)).unwrap();
    (world.filling_needs_ticks, world.finds_in_sync_replicas) = (true, true);
    // Nodes 0 and 1 are cut off in turn, which leaves every copy on 2, 3 and 4.
    for gone in 0..2 {
        world.cut(|from, to| from != to && (from == gone || to == gone), FOR_EVER);
        world.run_for(ms(120_000)).unwrap();
    }
    assert!(world.topology().members.len() == 3 && commits_within(&mut world, 1), "{}", world.story.join("\n"));
    // They come back, but reach those three only through node 2, and one of them wins an election.
    world.inflict(Fault::SlowDisk(2, ms(1_000))).unwrap();
    world.cuts.retain(|(from, to)| *from.max(to) > 2);
    world.log.successor = Some(0);
    let leader = world.log.leader.unwrap();
    world.hosts[leader].process.as_mut().unwrap().coordinator = None;
    world.time_until(|world| world.log.leader == Some(0));
    let mut has_crossed = false;
    let went_on = (0..600).any(|_| {
        has_crossed |= world.log.leader >= Some(2);
        commits_within(&mut world, 1)
    });
    assert!(went_on || !has_crossed, "{}\nthe lead crossed in vain", world.story.join("\n"));
    world.inflict(Fault::SlowDisk(2, ms(3))).unwrap();
    assert!(commits_within(&mut world, 60), "{}\nmending the disk was not enough", world.story.join("\n"));
    world.heal();
    world.await_repair(ms(120_000)).unwrap();
    assert!(went_on, "the lead stayed on one side of the slow bridge");
}

#[test]
fn four_nodes_go_on_after_two_cuts_that_share_no_node() {
    let mut all_went_on = true;
    for seed in 0..10 {
        let mut world = World::new(seed, Shape { fan_out: 16, copies: 2, ..shape(4) }, None);
        world.log.voters = Vec::from_iter(0..4);
        world.await_repair(ms(30_000)).unwrap();
        (world.filling_needs_ticks, world.finds_in_sync_replicas, world.link_report_takes) = (true, true, ms(7_000));
        let leader = world.log.leader.unwrap();
        let others = Vec::from_iter((0..4).filter(|it| *it != leader));
        let cuts = [[leader, others[0]], [others[1], others[2]]];
        world.cut(|from, to| cuts.contains(&[from, to]) || cuts.contains(&[to, from]), ms(120_000));
        world.run_for(ms(1_000)).unwrap();
        let went_on = commits_within(&mut world, 119);
        assert!(went_on || commits_within(&mut world, 15), "{}\nseed {seed} never went on", world.story.join("\n"));
        world.run_for(ms(120_000)).unwrap();
        world.await_repair(ms(30_000)).unwrap();
        all_went_on &= went_on;
    }
    assert!(all_went_on, "the lead circled until the links were mended");
}

#[test]
fn a_coordinator_that_reaches_only_the_two_ends_of_a_cut_makes_way() {
    for seed in 0..10 {
        let mut world = World::new(seed, Shape { fan_out: 16, ..shape(5) }, None);
        world.log.voters = Vec::from_iter(0..5);
        world.await_repair(ms(30_000)).unwrap();
        world.filling_needs_ticks = true;
        // Its own disk is too slow for it to be a member. Nodes 0, 2 and 3 could go on by themselves.
        world.inflict(Fault::SlowDisk(4, ms(1_000))).unwrap();
        world.cut(|from, to| [[0, 1], [1, 3], [0, 4], [2, 4]].contains(&[from.min(to), from.max(to)]), FOR_EVER);
        world.run_for(ms(10_000)).unwrap();
        world.log.successor = Some(4);
        let leader = world.log.leader.unwrap();
        world.hosts[leader].process.as_mut().unwrap().coordinator = None;
        world.time_until(|world| world.log.leader == Some(4));
        world.run_for(ms(1_000)).unwrap();
        assert!(commits_within(&mut world, 30), "{}\nseed {seed}", world.story.join("\n"));
    }
}

#[test]
fn one_cut_link_does_not_move_the_lead() {
    for nodes in 3..=5 {
        for (a, b) in (0..nodes).flat_map(|b| (0..b).map(move |a| (a, b))) {
            let mut world = World::new(0, Shape { fan_out: 16, ..shape(nodes) }, None);
            world.log.voters = Vec::from_iter(0..nodes);
            world.await_repair(ms(30_000)).unwrap();
            let leader = world.log.leader;
            world.cut(|from, to| [from.min(to), from.max(to)] == [a, b], FOR_EVER);
            for _ in 0..30 {
                assert!(commits_within(&mut world, 3), "{}\n{a} and {b} of {nodes}", world.story.join("\n"));
                assert_eq!(world.log.leader, leader, "{a} and {b} of {nodes}");
            }
        }
    }
}

#[test]
fn a_new_node_is_left_out_if_the_node_that_it_cannot_reach_is_needed() {
    for pick in 0..2 {
        let mut world = settled(Shape { copies: 2, spares: 1, fan_out: 16, ..shape(3) });
        let others = Vec::from_iter((0..3).filter(|host| Some(*host) != world.log.leader));
        let (unreached, dying) = (others[pick], others[1 - pick]);
        // Among ends that are alike, the last machine is blamed.
        world.hosts[unreached].machine = 9;
        world.crash(|host| host == unreached, true, ms(100));
        world.run_for(ms(1_000)).unwrap();
        world.await_repair(ms(60_000)).unwrap();
        world.cut(|from, to| [from.min(to), from.max(to)] == [unreached, 3], FOR_EVER);
        world.start(3);
        world.time_until(|world| world.is_member(3));
        world.crash(|host| host == dying, true, FOR_EVER);
        assert_serves_around_its_cuts(world, ms(20_000), &format!("node {unreached}"));
    }
}

#[test]
fn a_node_that_is_left_out_for_both_a_link_and_its_disk_returns_once_both_are_mended() {
    for seed in 0..20 {
        let mut world = World::new(seed, Shape { fan_out: 16, ..shape(5) }, None);
        world.await_repair(ms(30_000)).unwrap();
        world.inflict(Fault::SlowDisk(4, FOR_EVER)).unwrap();
        world.cut(|from, to| [from.min(to), from.max(to)] == [3, 4], FOR_EVER);
        world.run_for(ms(30_000)).unwrap();
        world.heal();
        world.await_repair(ms(90_000)).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}

/// Three nodes, of which one has just been left out for a cut. Gives the end that was kept.
fn with_one_end_of_a_cut_left_out(seed: u64, copies: u32) -> (World, HostId) {
    let mut world = World::new(seed, Shape { copies, fan_out: 16, ..shape(3) }, None);
    world.await_repair(ms(30_000)).unwrap();
    world.filling_needs_ticks = true;
    let ends = Vec::from_iter((0..3).filter(|host| Some(*host) != world.log.leader));
    world.cut(|from, to| ends.contains(&from) && ends.contains(&to), FOR_EVER);
    world.time_until(|world| world.topology().members.len() == 2);
    let kept = ends.into_iter().find(|end| world.is_member(*end)).unwrap();
    (world, kept)
}

#[test]
fn a_node_that_was_left_out_for_a_cut_is_called_back_if_the_disk_at_the_other_end_hangs() {
    for seed in 0..10 {
        let (mut world, kept) = with_one_end_of_a_cut_left_out(seed, 3);
        world.inflict(Fault::SlowDisk(kept, FOR_EVER)).unwrap();
        assert_serves_around_its_cuts(world, ms(20_000), &format!("seed {seed}"));
    }
}

#[test]
fn the_ends_of_a_cut_are_not_swapped_for_ever_if_a_slow_disk_has_the_only_whole_copy() {
    for seed in 0..10 {
        let (mut world, kept) = with_one_end_of_a_cut_left_out(seed, 2);
        world.inflict(Fault::SlowDisk(kept, FOR_EVER)).unwrap();
        let (generations, _) = world.count_during(ms(120_000));
        assert!(generations <= 4, "seed {seed}: {generations} generations");
        world.heal();
        world.await_repair(ms(240_000)).unwrap();
    }
}

#[test]
fn every_node_returns_after_any_mix_of_cuts_and_slow_disks() {
    for seed in 0..100 {
        let nodes = 3 + seed as usize % 4;
        let mut world = World::new(seed, Shape { copies: 2 + seed as u32 / 4 % 2, fan_out: 16, ..shape(nodes) }, None);
        world.await_repair(ms(30_000)).unwrap();
        for _ in 0..4 {
            let [a, b] = [(); 2].map(|()| world.rng.random_range(0..nodes));
            let lasts = world.up_to(ms(60_000));
            world.cut(|from, to| [from, to] == [a, b] || [from, to] == [b, a], lasts);
            let [gap, sync] = [ms(10_000), ms(3_000)].map(|most| world.up_to(most));
            world.run_for(gap).unwrap();
            world.inflict(Fault::SlowDisk(a, sync)).unwrap();
            world.run_for(gap).unwrap();
            if world.rng.random_bool(0.3) {
                world.crash(|host| host == b, true, gap);
            }
        }
        world.heal();
        world
            .await_repair(ms(120_000))
            .unwrap_or_else(|broken| panic!("{}\nseed {seed}: {broken}", world.story.join("\n")));
    }
}

#[test]
fn a_node_whose_disk_hangs_is_evicted_and_tried_less_and_less_often() {
    let mut world = settled(shape(5));
    world.inflict(Fault::SlowDisk(4, FOR_EVER)).unwrap();
    assert!(world.time_until(|world| !world.is_member(4)) < ms(12_000));
    world.run_for(ms(300_000)).unwrap();
    assert!(world.history.evictions[&4] <= 7 && world.history.evictions.len() == 1, "{:?}", world.history.evictions);
}

#[test]
fn a_coordinator_whose_disk_hangs_is_evicted_as_soon_as_any_other_node() {
    for nodes in [3, 5] {
        let mut world = settled(shape(nodes));
        let leader = world.log.leader.unwrap();
        world.inflict(Fault::SlowDisk(leader, FOR_EVER)).unwrap();
        let took = world.time_until(|world| !world.is_member(leader));
        assert!(took < ms(12_000), "{took:?} among {nodes} nodes");
    }
}

#[test]
fn a_node_is_evicted_as_soon_as_it_reports_that_a_sync_has_taken_six_seconds() {
    for nodes in [3, 5] {
        let mut world = settled(shape(nodes));
        world.run_for(ms(30_000)).unwrap();
        let member = (world.log.leader.unwrap() + 1) % nodes;
        // A simulated node reports at once how long its syncs take, where a real one has to wait that long.
        world.inflict(Fault::SlowDisk(member, ms(6_000))).unwrap();
        let took = world.time_until(|world| !world.is_member(member));
        assert!(took < ms(2_000), "{took:?} among {nodes} nodes");
    }
}

#[test]
fn a_node_whose_disk_is_very_slow_stays_out_until_it_is_mended() {
    for sync_ms in [3000, 5000, 20_000] {
        let mut world = settled(shape(5));
        world.inflict(Fault::SlowDisk(4, ms(sync_ms))).unwrap();
        assert!(world.time_until(|world| !world.is_member(4)) < ms(15_000));
        world.run_for(ms(100_000)).unwrap();
        assert_eq!(world.history.evictions, [(4, 1)].into());
        world.heal();
        world.await_repair(ms(30_000)).unwrap();
    }
}

#[test]
fn a_node_whose_disk_holds_up_everybodys_recovery_is_singled_out() {
    let mut world = settled(shape(5));
    world.inflict(Fault::SlowDisk(4, FOR_EVER)).unwrap();
    world.crash(|host| host == 3, true, FOR_EVER);
    assert!(world.time_until(|world| world.topology().members.len() == 3 && world.outlook(0).ready) < ms(30_000));
}

#[test]
fn a_machine_that_keeps_falling_silent_is_let_in_less_and_less_often() {
    let mut world = settled(shape(5));
    for _ in 0..100 {
        world.crash(|host| host == 4, false, ms(1500));
        world.run_for(ms(3000)).unwrap();
    }
    assert!(world.history.evictions[&4] <= 25, "{:?}", world.history.evictions);
}

#[test]
fn a_node_that_crashes_whenever_it_joins_is_let_in_less_and_less_often() {
    let mut world = settled(shape(5));
    while world.now < ms(300_000) {
        world.crash(|host| host == 4, true, ms(1000));
        world.time_until(|world| !world.is_member(4));
        world.time_until(|world| world.is_member(4));
    }
    assert!(world.history.evictions[&4] <= 25, "{:?}", world.history.evictions);
}

#[test]
fn a_node_that_is_killed_every_four_seconds_is_let_in_each_time() {
    let mut world = settled(shape(5));
    for _ in 0..75 {
        world.crash(|host| host == 4, true, ms(1000));
        let ticks = world.history.ticks();
        // Its shards may be on their way back when the four seconds end, so it need not be ready at that very moment.
        let took = world.time_until(|world| world.hosts[4].process.is_some() && world.outlook(4).ready);
        assert!(took < ms(4000), "it was ready only after {took:?}");
        world.run_for(ms(4000) - took).unwrap();
        assert!(world.history.ticks() > ticks && world.is_member(4), "{:?}", world.outlook(4).waiting);
    }
}

#[test]
fn a_node_that_is_killed_every_three_seconds_costs_no_other_its_key_hash_and_ticks_go_on() {
    let mut world = settled(shape(5));
    for _ in 0..100 {
        world.crash(|host| host == 4, true, ms(1000));
        let (generations, ticks) = world.count_during(ms(3000));
        // One each to evict the node, let it in and give its shards back.
        assert!(generations <= 3 && ticks > 0, "{generations} generations, {ticks} ticks");
    }
    assert_eq!(Vec::from_iter(world.history.evictions.keys()), [&4]);
    world.await_repair(ms(30_000)).unwrap();
}

#[test]
fn a_node_that_is_cut_off_says_so() {
    let mut world = settled(shape(5));
    world.cut(|from, to| from == 4 || to == 4, FOR_EVER);
    assert!(world.time_until(|world| !world.outlook(4).ready) <= ms(3100));
    world.run_for(ms(20_000)).unwrap();
    assert_eq!(world.outlook(4).waiting.unwrap(), "this node can't reach a coordinator");
}

#[test]
fn a_cold_start_waits_for_slow_nodes_and_moves_nothing() {
    let mut world = settled(shape(8));
    let before = world.topology().shards.clone();
    for host in 0..8 {
        world.crash(|it| it == host, true, ms(1000 + 2000 * host as u64));
    }
    world.run_for(ms(1)).unwrap();
    world.await_repair(ms(30_000)).unwrap();
    assert_eq!((world.topology().generation.0, &world.topology().shards), (2, &before));
}

#[test]
fn with_every_copy_of_a_shard_away_the_cluster_names_it_and_waits() {
    let mut world = settled(Shape { copies: 2, ..shape(6) });
    let is_away = |node: NodeId| [4, 5].contains(&host_at(&world.topology().member(node).address));
    let stranded = world.topology().shards.iter().filter(|shard| shard.copies.iter().all(|copy| is_away(copy.node)));
    let stranded: Vec<_> = stranded.map(|shard| shard.range).collect();
    world.crash(|host| host >= 4, false, ms(60_000));
    assert_eq!(world.count_during(ms(50_000)).0, 0);
    assert!(!stranded.is_empty() && world.outlook(0).missing == stranded);
    world.await_repair(ms(40_000)).unwrap();
}

#[test]
fn a_node_that_lacks_a_copy_is_not_ready_until_the_topology_says_so() {
    let world = settled(shape(3));
    let (mut topology, now) = (world.topology().clone(), world.clocks(0));
    let (generation, range) = (topology.generation, topology.shards[0].range);
    let mut node = Membership::new(topology.members[1].clone(), u64::MAX, Witnessed::default());
    let mut says_ready = |event| {
        let is_ready = |action: &Action| matches!(action, Action::Send(_, Message::Coordinator(ToCoordinator::Up(up))) if up.tally.voted.is_some());
        node.on(now, event).iter().any(is_ready)
    };
    let down = |topology, marks| {
        Event::Message(ToMember::Down(Down {
            generation,
            topology,
            marks,
            commit: None,
            ticks: Vec::new(),
            read: Read::default(),
            stragglers: None,
            omits_catalog: false,
            evaluator_changed: Time(0),
            lineage: Default::default(),
        }))
    };
    assert!(!says_ready(down(Some(topology.clone().into()), None)));
    assert!(!says_ready(Event::Report(generation, Report::Copy { range, whole: false })));
    assert!(!says_ready(Event::Report(generation, Report::Ready)));

    topology.revision += 1;
    topology.shards[0].copies.iter_mut().for_each(|copy| copy.whole = copy.node != NodeId(1));
    assert!(says_ready(down(None, Some(Marks::of(&topology)))));
}

#[test]
fn a_node_reports_a_fork_and_enters_nothing_if_its_last_generation_ended_before_a_commit_that_it_saw() {
    let world = settled(shape(3));
    let mut topology = world.topology().clone();
    let seen = Witnessed { generation: topology.generation, time: repr::Time(50) };
    // The other history has since gone past both that generation and that time.
    topology.ends.push(topology.generation, repr::Time(40));
    topology.ends.push(topology.generation.next(), repr::Time(60));
    topology.generation = topology.generation.next().next();
    topology.start = repr::Time(60);
    let mut node = Membership::new(topology.members[1].clone(), u64::MAX, seen);
    let down = Down {
        generation: topology.generation,
        topology: Some(topology.into()),
        marks: None,
        commit: None,
        ticks: Vec::new(),
        read: Read::default(),
        stragglers: None,
        omits_catalog: false,
        evaluator_changed: Time(0),
        lineage: Default::default(),
    };
    let actions = node.on(world.clocks(0), Event::Message(ToMember::Down(down)));
    assert!(actions.iter().any(|action| matches!(action, Action::Fork(_))));
    assert!(!actions.iter().any(|action| matches!(action, Action::Direct(_))));
}

#[test]
fn a_member_whose_order_is_passed_over_by_tick_after_tick_falls_silent_so_that_it_is_probed() {
    let world = settled(shape(8));
    let (topology, mut now) = (world.topology().clone(), world.clocks(7));
    let (generation, start) = (topology.generation, topology.start);
    let mut node = Membership::new(topology.members[7].clone(), u64::MAX, Witnessed::default());
    let mut down = Down {
        generation,
        topology: Some(topology.into()),
        marks: None,
        commit: None,
        ticks: Vec::new(),
        read: Read::default(),
        stragglers: None,
        omits_catalog: false,
        evaluator_changed: Time(0),
        lineage: Default::default(),
    };
    node.on(now, Event::Message(ToMember::Down(down.clone())));
    node.on(now, Event::Report(generation, Report::BroadcastCommand("lock".into())));
    let speaks_after_tick = |tick: u64| {
        now.uptime += ms(200);
        let [previous, time] = [tick, tick + 1].map(|ticks| repr::Time(start.0 + ticks));
        let open = crate::Open { time, previous, broadcasts: Vec::new() };
        down.ticks = vec![crate::message::Tick { open, change: None }];
        node.on(now, Event::Message(ToMember::Down(down.clone())));
        node.on(now, Event::Beat).iter().any(|it| matches!(it, Action::Send(_, Message::Member(ToMember::Up(_)))))
    };
    let spoke = Vec::from_iter((0..50).map(speaks_after_tick));
    assert!(spoke[15..20].contains(&true) && !spoke[40..].contains(&true), "{spoke:?}");
}

#[test]
fn since_trails_by_three_seconds_and_stands_still_for_fifteen_after_a_failure() {
    let mut world = settled(shape(4));
    world.run_for(ms(5000)).unwrap();
    let lag_ms = |world: &World| world.log.ledger.committed.0 - world.log.ledger.retention.since().0;
    assert!((2900..3500).contains(&lag_ms(&world)));
    world.crash(|host| host == 3, false, FOR_EVER);
    world.run_for(ms(100)).unwrap();
    let since = world.log.ledger.retention.since();
    world.time_until(|world| world.log.ledger.committed > world.topology().start && !world.is_member(3));
    assert!(world.time_until(|world| world.log.ledger.retention.since() > since) >= ms(15_000));
}

#[test]
fn a_drained_node_hands_over_its_shards_and_stays_out() {
    let mut world = settled(shape(5));
    world.drain(4, 4, false).unwrap();
    world.time_until(|world| !world.is_member(4));
    assert_eq!((world.count_during(ms(30_000)).0, world.topology().shards_short_of_copies()), (0, 0));
    assert!(world.topology().absent.is_empty() && world.outlook(4).waiting.unwrap().contains("drained"));
}

#[test]
fn a_node_that_is_drained_while_it_is_paused_stays_out_until_it_is_restarted() {
    let mut world = settled(shape(5));
    world.inflict(Fault::Pause(4, ms(8_000))).unwrap();
    world.time_until(|world| !world.is_member(4));
    world.drain(0, 4, false).unwrap();
    world.time_until(|world| world.topology().absent.is_empty());
    world.run_for(ms(40_000)).unwrap();
    assert!(!world.is_member(4) && world.outlook(4).waiting.unwrap().contains("drained"));
    world.crash(|host| host == 4, true, ms(100));
    world.time_until(|world| world.is_member(4));
}

#[test]
fn of_two_drains_that_together_would_leave_one_machine_one_is_done() {
    let mut world = settled(shape(3));
    for leaving in [1, 2] {
        world.drain(0, leaving, false).unwrap();
    }
    let generations = world.count_during(ms(30_000)).0;
    assert!(generations <= 5, "{generations} generations");
    assert_eq!(world.topology().members.len(), 2);
}

#[test]
fn a_read_waits_for_a_tick_that_has_been_open_for_long() {
    let mut world = settled(shape(3));
    world.clients_in = u32::MAX;
    world.run_for(ms(2_000)).unwrap();
    world.inflict(Fault::SlowDisk((world.log.leader.unwrap() + 1) % 3, ms(4_000))).unwrap();
    world.run_for(ms(2_200)).unwrap();
    let committed = world.log.ledger.committed;
    world.call(1, Call::ReadTime).unwrap();
    world.time_until(|world| !world.history.has_calls());
    assert!(world.log.ledger.committed > committed);
}

#[test]
fn a_read_waits_for_a_change_to_the_catalog_that_is_behind_a_slow_tick() {
    let mut world = settled(shape(3));
    world.clients_in = u32::MAX;
    world.run_for(ms(2_000)).unwrap();
    world.inflict(Fault::SlowDisk((world.log.leader.unwrap() + 1) % 3, ms(1_000))).unwrap();
    world.run_for(ms(600)).unwrap();
    let expected_version = world.work(0).catalog_version;
    let entries = vec![("entry".into(), Some(world.history.new_name()))];
    world.call(0, Call::ChangeCatalog { expected_version, entries, lease: None, attachment: None }).unwrap();
    world.run_for(ms(50)).unwrap();
    world.call(1, Call::ReadTime).unwrap();
    world.time_until(|world| !world.history.has_reads());
    assert_eq!(world.log.ledger.catalog.version, expected_version + 1);
}

/// The network holds the request until its caller has given up, and yet the generation goes on.
#[test]
fn a_change_that_reaches_the_coordinator_after_its_caller_has_given_up_takes_no_effect() {
    let mut world = settled(shape(3));
    world.clients_in = u32::MAX;
    world.run_for(ms(2_000)).unwrap();
    let version = world.log.ledger.catalog.version;
    let catalog = Edit { version: version + 1, entries: vec![("entry".into(), Some(world.history.new_name()))] };
    let request = Request::Catalog { call: CallId(u64::MAX), catalog };
    let late = ToCoordinator::Request { generation: world.topology().generation, from: NodeId(0), request };
    world.send(0, world.log.leader.unwrap(), Message::Coordinator(late));
    world.run_for(ms(2_000)).unwrap();
    assert_eq!(world.log.ledger.catalog.version, version, "the change took effect");
    assert!((0..3).all(|host| world.work(host).catalog_version == version));
}

#[test]
fn a_change_to_the_catalog_takes_effect_only_within_its_lease() {
    // The last member is two levels below the coordinator.
    let mut world = settled(Shape { fan_out: 2, ..shape(5) });
    world.clients_in = u32::MAX;
    world.run_for(ms(2_000)).unwrap();
    let (generation, host) = (world.topology().generation, host_at(&world.topology().members[4].address));
    let expected_version = world.log.ledger.catalog.version;
    for (lease, edits) in [
        (Lease { generation, end: world.log.ledger.committed }, 0),
        (Lease { generation: Generation(generation.0 - 1), end: Time(u64::MAX) }, 0),
        (Lease { generation, end: Time(u64::MAX) }, 1),
    ] {
        let entries = vec![("entry".into(), Some(world.history.new_name()))];
        world
            .call(host, Call::ChangeCatalog { expected_version, entries, lease: Some(lease), attachment: None })
            .unwrap();
        world.run_for(ms(2_000)).unwrap();
        assert!(!world.history.has_calls());
        assert!((0..5).all(|host| world.work(host).catalog_version == expected_version + edits));
    }
}

#[test]
fn among_a_thousand_nodes_none_hears_from_all_in_a_tick_and_a_machine_is_evicted_in_one_generation() {
    let mut world = World::new(1, Shape { nodes_a_machine: 8, fan_out: crate::tree::FAN_OUT, ..shape(1000) }, None);
    world.clients_in = 20_000;
    world.time_until(|world| world.history.ticks() > 3);
    world.hosts.iter_mut().for_each(|host| host.messages_heard = 0);
    let (_, ticks) = world.count_during(ms(1000));
    let busiest = world.hosts.iter().map(|host| host.messages_heard).max().unwrap();
    println!("{ticks} ticks, and {busiest} messages to the busiest node");
    assert!(busiest < 100 * ticks as u64);

    world.crash(|host| host / 8 == 3, false, FOR_EVER);
    let took = world.time_until(|world| world.topology().generation.0 == 2);
    let bytes = postcard::to_stdvec(world.topology()).unwrap().len();
    println!("evicted after {took:?}, by an era of {bytes} bytes");
    assert!(world.topology().members.len() == 992 && took < ms(5000) && bytes < 400_000);
}

#[test]
fn a_large_catalog_is_sent_only_to_the_nodes_that_lack_it() {
    let mut world = settled(shape(8));
    world.clients_in = u32::MAX;
    world.run_for(ms(2_000)).unwrap();
    let expected_version = world.work(0).catalog_version;
    let entries =
        vec![("entry".into(), Some(world.history.new_name())), ("large".into(), Some(vec![7; 1 << 20].into()))];
    world.call(0, Call::ChangeCatalog { expected_version, entries, lease: None, attachment: None }).unwrap();
    world.run_for(ms(2_000)).unwrap();
    assert!(world.log.ledger.catalog.is_large());

    world.crash(|host| host == 7, true, ms(3_000));
    world.run_for(ms(10)).unwrap();
    world.await_repair(ms(30_000)).unwrap();
    assert!(world.topology().generation.0 >= 3);
    assert_eq!(Vec::from_iter(&world.sent_large_catalog), [&7]);
    assert!((0..8).all(|host| world.outlook(host).topology.unwrap().catalog == world.log.ledger.catalog));

    world.crash(|_| true, true, ms(1_000));
    world.run_for(ms(10)).unwrap();
    world.await_repair(ms(30_000)).unwrap();
    assert!((0..8).all(|host| world.outlook(host).topology.unwrap().catalog == world.log.ledger.catalog));
}

#[test]
fn a_large_edit_that_is_slow_to_pass_down_the_tree_breaks_no_link() {
    let mut world = settled(shape(8));
    world.clients_in = u32::MAX;
    world.run_for(ms(1_000)).unwrap();
    world.large_edit_takes = ms(4_000);
    let version = world.log.ledger.catalog.version;
    let entries = vec![("large".into(), Some(vec![7; 100_000].into()))];
    world.call(0, Call::ChangeCatalog { expected_version: version, entries, lease: None, attachment: None }).unwrap();
    assert_eq!(world.count_during(ms(10_000)).0, 0, "{}", world.story.join("\n"));
    assert_eq!(world.log.ledger.catalog.version, version + 1);
}
