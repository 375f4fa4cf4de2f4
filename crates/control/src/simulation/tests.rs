//! Random faults over many seeds, planted bugs, and single faults whose handling is timed on the simulated clock.

mod cuts;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::Rng;
use repr::{Generation, Time};

use super::faults::{Fault, run};
use super::{Bug, HostId, Shape, World, host_at, ms};
use crate::membership::{Action, Call, Event, Membership, Report};
use crate::message::{CallId, Down, Marks, Message, Read, Request, ToCoordinator, ToMember};
use crate::{Edit, Lease, NodeId, Outlook, Topology, Witnessed};

const FOR_EVER: Duration = Duration::from_secs(100_000);
/// The same seeds must keep every promise, and show each planted bug.
const SEEDS: u64 = 1000;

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
    let seeds = std::env::var("DELTRIE_SEEDS").unwrap_or(format!("0..{SEEDS}"));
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
        (Bug::PlansAmongLateTicks, "shards moved while ticks were late"),
        (Bug::HiddenViewLag, "shards moved while views were behind"),
        (Bug::UnmentionedZone, "is in too few zones"),
        (Bug::CoresAsPauses, "was shed, though it only lacks cores"),
    ];
    for (bug, symptom) in symptoms {
        let (seed, broken) =
            first_failure(0..SEEDS, Some(bug), symptom).unwrap_or_else(|| panic!("{bug:?} went unnoticed"));
        println!("{bug:?}: seed {seed} {broken}");
    }
}

pub(super) fn shape(nodes: usize) -> Shape {
    Shape { nodes, nodes_a_machine: 1, zones: 0, spares: 0, workers: 1, copies: 3, fan_out: 2 }
}

pub(super) fn settled(shape: Shape) -> World {
    let mut world = World::new(1, shape, None);
    world.await_repair(ms(30_000)).unwrap();
    world
}

/// Requires that a `rule` holds, and that its check is sharp enough to catch `bug`.
pub(super) fn assert_holds_unless(bug: Bug, rule: impl Fn(Option<Bug>) -> super::Checked) {
    assert_eq!(rule(None), Ok(()));
    println!("{bug:?}: {}", rule(Some(bug)).expect_err("the mistake went unnoticed"));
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

#[test]
fn times_go_on_at_half_speed_after_all_clocks_step_back_until_those_have_caught_up() {
    let mut world = settled(shape(3));
    let start = world.log.ledger.committed;
    world.hosts.iter_mut().for_each(|host| host.clock_error_ms = -20_000);
    let mut gained_s_after = |seconds: u64| {
        world.run_for(ms(1000 * seconds)).unwrap();
        (world.log.ledger.committed.0 - start.0 + 500) / 1000
    };
    assert!(gained_s_after(30).abs_diff(15) <= 1);
    assert!(gained_s_after(30).abs_diff(60 - 20) <= 1);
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
    let mut world = settled(shape(8)).with_full_cores();
    for round in 0..40 {
        world.inflict(Fault::Pause(3 + round % 5, ms(1300.min(700 + 100 * round as u64)))).unwrap();
        assert_eq!(world.count_during(ms(1500)).0, 0);
    }
}

#[test]
fn a_coordinator_that_was_starved_itself_is_more_patient() {
    let mut world = settled(shape(8)).with_full_cores();
    world.inflict(Fault::Pause(world.log.leader.unwrap(), ms(700))).unwrap();
    world.run_for(ms(1000)).unwrap();
    world.inflict(Fault::Pause(7, ms(1300))).unwrap();
    assert_eq!(world.count_during(ms(3000)).0, 0);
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
        world.inflict(Fault::SlowDisk(member, ms(6_000))).unwrap();
        let took = world.time_until(|world| !world.is_member(member));
        assert!(took < ms(6_000 + 1_000), "{took:?} among {nodes} nodes");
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
    let first = world.topology().generation.0;
    let mut last_evicted_in = None;
    for kill in 1..=100 {
        world.crash(|host| host == 4, true, ms(1000));
        let (began, ticks) = (world.now, world.history.ticks());
        world.time_until(|world| !world.is_member(4));
        // One each to evict the node, let it in and give its shards back. The last may begin just after the kill.
        let evicted_in = world.topology().generation.0;
        let generations = evicted_in - last_evicted_in.replace(evicted_in).unwrap_or(evicted_in);
        world.run_for(began + ms(3000) - world.now).unwrap();
        let ticks = world.history.ticks() - ticks;
        assert!(generations <= 3 && ticks > 0, "{generations} generations, {ticks} ticks");
        assert!(world.topology().generation.0 - first <= 3 * kill && world.is_member(4), "after {kill} kills");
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
        let open = crate::Open { time, previous, is_on_beat: true, broadcasts: Vec::new() };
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
