//! Links that are cut, alone or beside disks that hang or are slow.

use super::*;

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
fn a_cut_between_two_machines_of_many_nodes_costs_one_of_them_and_at_most_two_generations() {
    for (seed, nodes) in [20, 20, 20, 40, 40].into_iter().chain([20; 45]).enumerate() {
        let mut world = World::new(seed as u64, Shape { nodes_a_machine: 4, fan_out: 64, ..shape(nodes) }, None);
        world.await_repair(ms(30_000)).unwrap();
        // As in the engine, where it takes several attempts to dial.
        world.link_report_takes = ms(7_000);
        let generation = world.topology().generation;
        world.cut(|from, to| [from.min(to) / 4, from.max(to) / 4] == [3, 4], FOR_EVER);
        world.run_for(ms(14_000)).unwrap();
        assert!(world.count_during(ms(1_000)).1 > 0, "seed {seed}");
        assert!(world.topology().generation.0 - generation.0 <= 2, "seed {seed}");
        assert_eq!(world.topology().members.len(), nodes - 4, "seed {seed}");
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

/// A known issue: see journal 1043.
#[test]
#[should_panic = "did not go on"]
fn the_lead_comes_to_a_voter_that_is_beyond_one_with_no_majority() {
    let links = [[0, 2], [0, 4], [2, 4], [0, 6], [5, 6], [1, 5], [3, 5]];
    for seed in 0..40 {
        let mut world = World::new(seed, Shape { fan_out: 16, ..shape(7) }, None);
        world.log.voters = Vec::from_iter(0..7);
        world.await_repair(ms(30_000)).unwrap();
        (world.filling_needs_ticks, world.finds_in_sync_replicas) = (true, true);
        world.cut(|from, to| !links.contains(&[from.min(to), from.max(to)]), FOR_EVER);
        world.run_for(ms(1_000)).unwrap();
        assert!(commits_within(&mut world, 20), "seed {seed} did not go on");
    }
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
    let delay = match crate::simulation::known_cuts::of(seed) {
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
fn the_lead_soon_comes_to_a_voter_that_can_go_on() {
    let cut = |world: &mut World, hung| cut_at_random_but(world, None, hung);
    for timing in 0..40 {
        let mut world = with_another_timing(timing, 5216, true, cut).unwrap();
        assert!(commits_within(&mut world, 30), "{}\nthe lead wandered for over half a minute", world.story.join("\n"));
    }
}

/// Cuts any links, and perhaps hangs a disk. Gives nothing unless some voter with a majority reaches nodes that can go on.
fn with_service_due(seed: u64, bug: Option<Bug>) -> Option<World> {
    let nodes = 4 + seed as usize % 5;
    let mut world = World::new(seed, Shape { copies: 2 + seed as u32 / 5 % 2, fan_out: 16, ..shape(nodes) }, bug);
    world.log.voters = Vec::from_iter(0..if world.rng.random() { nodes.min(7) } else { 3 });
    world.await_repair(ms(30_000)).unwrap();
    (world.filling_needs_ticks, world.finds_in_sync_replicas) = (true, true);
    world.link_report_takes = ms(if world.rng.random() { 7_000 } else { 0 });
    let hung = world.rng.random_bool(0.5).then_some(nodes - 1);
    let pairs = (0..nodes).flat_map(|b| (0..b).map(move |a| [a, b]));
    let cuts = Vec::from_iter(pairs.filter(|_| world.rng.random_bool(0.35)));
    let works = |a: HostId, b: HostId| ![Some(a), Some(b)].contains(&hung) && !cuts.contains(&[a.min(b), a.max(b)]);
    let (topology, voters) = (world.topology(), &world.log.voters);
    let can_serve = |set: Vec<HostId>| {
        let reaches_all = |node: &HostId| set.iter().all(|peer| works(*node, *peer));
        let has_majority = |voter: &&HostId| 2 * voters.iter().filter(|it| works(**voter, **it)).count() > voters.len();
        let has = |copy: &crate::Replica| set.contains(&host_at(&topology.member(copy.node).address));
        set.iter().all(reaches_all)
            && voters.iter().filter(has_majority).any(reaches_all)
            && topology.shards.iter().all(|shard| shard.copies.iter().any(has))
    };
    (0..1 << nodes).any(|set| can_serve(Vec::from_iter((0..nodes).filter(|it| set >> it & 1 == 1)))).then_some(())?;
    world.cut(|from, to| cuts.contains(&[from.min(to), from.max(to)]), FOR_EVER);
    hung.into_iter().for_each(|host| world.inflict(Fault::SlowDisk(host, FOR_EVER)).unwrap());
    world.run_for(ms(1_000)).unwrap();
    Some(world)
}

#[test]
fn the_lead_finds_nodes_with_every_shard_that_are_three_links_away() {
    for seed in 0..10 {
        let mut world = World::new(seed, Shape { fan_out: 16, ..shape(5) }, None);
        world.await_repair(ms(30_000)).unwrap();
        // The leader reaches one voter, which reaches the other, and only that one reaches nodes 3 and 4.
        let leader = world.log.leader.unwrap();
        let [near, far] = [1, 2].map(|step| (leader + step) % 3);
        let links = [[leader, near], [near, far], [far, 3], [far, 4], [3, 4]];
        world.cut(|from, to| !links.contains(&[from, to]) && !links.contains(&[to, from]), FOR_EVER);
        world.run_for(ms(1_000)).unwrap();
        assert!(commits_within(&mut world, 20), "seed {seed} did not go on");
    }
}

#[test]
fn whatever_links_are_cut_the_lead_soon_comes_to_a_voter_that_reaches_nodes_with_every_shard() {
    assert_holds_unless(Bug::NoHearsay, |bug| {
        // The mistake shows in about one seed of 800, and the search ends there.
        for (seed, mut world) in (0..10_000).filter_map(|seed| Some((seed, with_service_due(seed, bug)?))) {
            if !commits_within(&mut world, 20) {
                return Err(format!("{}\nseed {seed} did not go on", world.story.join("\n")));
            }
        }
        Ok(())
    });
}

#[test]
fn a_node_returns_within_twenty_seconds_once_its_connections_are_no_longer_reset() {
    for seed in 0..20 {
        let mut world = World::new(seed, Shape { fan_out: 16, ..shape(5) }, None);
        world.await_repair(ms(30_000)).unwrap();
        for _ in 0..180 + 10 * seed {
            let peer = world.hosts[world.rng.random_range(0..4)].address.clone();
            if let Some(generation) = world.work(4).generation() {
                world.work(4).spoiled = true;
                world.tell(4, Event::Report(generation, Report::Trouble(crate::Trouble::Link { peer }))).unwrap();
            }
            world.run_for(ms(500)).unwrap();
        }
        let took = world.time_until(|world| (0..5).all(|host| world.is_member(host)));
        assert!(took < ms(20_000) && world.topology().generation.0 <= 40, "{}\n{took:?}", world.story.join("\n"));
    }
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
fn a_coordinator_whose_members_load_in_vain_makes_way() {
    let mut world = World::new(109_876, Shape { fan_out: 16, ..shape(6) }, None);
    world.log.voters = Vec::from_iter(0..6);
    world.await_repair(ms(30_000)).unwrap();
    (world.filling_needs_ticks, world.finds_in_sync_replicas, world.loading_takes) = (true, true, ms(10_000));
    // Nodes 0, 2, 3 and 5 could go on, but node 4 reaches neither 2 nor 3.
    world.cut(|from, to| [[1, 3], [2, 4], [3, 4], [1, 5]].contains(&[from.min(to), from.max(to)]), FOR_EVER);
    world.run_for(ms(500)).unwrap();
    for process in world.hosts.iter_mut().filter_map(|host| host.process.as_mut()) {
        process.coordinator = None;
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
        assert!(went_on, "{}\nthe lead circled until the links were mended", world.story.join("\n"));
    }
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
