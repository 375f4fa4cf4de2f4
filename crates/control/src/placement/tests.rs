use std::sync::Arc;

use consensus::Machine;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use repr::Generation;

use super::*;
use crate::Incarnation;
use crate::ledger::{Command, Draft, Ledger};

/// Members with these numbers, `a_machine` to a machine.
fn members(numbers: impl IntoIterator<Item = u16>, a_machine: u16, workers: u32) -> Vec<Member> {
    let member = |number: u16| Member {
        address: Address::new("host", number),
        machine: format!("{:04}", number / a_machine).into(),
        zone: None,
        workers,
        copies: None,
        incarnation: Incarnation(0),
    };
    numbers.into_iter().map(member).collect()
}

fn topology(members: Vec<Member>, copies: u32, key_hash: impl FnOnce(&Site) -> Vec<Shard>) -> Topology {
    let draining = BTreeSet::new();
    let shards = key_hash(&Site {
        members: &members,
        draining: &draining,
        copies,
        passed_over: &draining,
        is_uneven: false,
        returning: Vec::new(),
        resting: BTreeSet::new(),
    });
    let draft = Draft {
        set_aside: Default::default(),
        generation: Generation(1),
        cause: String::new(),
        coordinator: members[0].address.clone(),
        fan_out: 2,
        members,
        absent: Vec::new(),
        shed: Vec::new(),
        draining,
        drained: Vec::new(),
        shards,
        copies,
        writable: true,
        evaluator: 0,
        stamp: repr::Stamp(1),
        passed_over: BTreeSet::new(),
    };
    let mut ledger = Ledger::default();
    ledger.apply(Command::Begin(Box::new(draft))).unwrap();
    Arc::unwrap_or_clone(ledger.topology.unwrap())
}

/// The topology after a change of members, once every copy has been filled and every move made.
fn settle(old: &Topology, members: Vec<Member>) -> Topology {
    finish(topology(members, old.copies, |site| repair(old, site, &Default::default())))
}

fn finish(mut topology: Topology) -> Topology {
    topology.shards.iter_mut().flat_map(|shard| &mut shard.copies).for_each(|copy| copy.whole = true);
    topology.shards = switch(&topology, &BTreeSet::new());
    topology.shards.iter_mut().for_each(|shard| shard.former.clear());
    topology
}

/// The most that a worker owns, as a multiple of the mean.
fn worst_load(topology: &Topology) -> f64 {
    let mut widths = BTreeMap::<Owner, u128>::new();
    topology.shards.iter().for_each(|shard| *widths.entry(shard.owner).or_default() += shard.range.width());
    let workers: u32 = topology.members.iter().map(|member| member.workers).sum();
    *widths.values().max().unwrap() as f64 * f64::from(workers) / HashRange::ALL.width() as f64
}

fn owners(topology: &Topology) -> Vec<(HashRange, u16, u32)> {
    topology
        .shards
        .iter()
        .map(|it| (it.range, topology.member(it.owner.node).address.port(), it.owner.worker))
        .collect()
}

/// The most nodes that back one node.
fn widest_neighbourhood(topology: &Topology) -> usize {
    let mut backers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for shard in &topology.shards {
        backers.entry(shard.owner.node).or_default().extend(shard.copies.iter().map(|copy| copy.node));
    }
    backers.values().map(|nodes| nodes.len() - 1).max().unwrap()
}

#[test]
fn a_dead_nodes_shards_go_in_nearly_equal_shares_to_whole_copies() {
    for (nodes, copies) in [(3, 3), (4, 2), (4, 3), (8, 2), (8, 3), (128, 2), (128, 3)] {
        let before = topology(members(0..nodes, 1, 1), copies, found);
        let after = topology(members((0..nodes).filter(|node| *node != 1), 1, 1), copies, |site| {
            repair(&before, site, &Default::default())
        });
        let new_owners = f64::from(nodes - 1).min(8.0);
        let load = worst_load(&after) * f64::from(nodes) / f64::from(nodes - 1);
        println!("{nodes} nodes, {copies} copies: the busiest new_owner owns {load:.3} of what it did");
        assert!(load <= 1.0 + 1.5 / new_owners + 1e-6, "{nodes} nodes, {copies} copies: {load}");
        assert!(after.shards.iter().all(|shard| shard.replica_on(shard.owner.node).unwrap().whole));
    }
}

#[test]
fn a_node_that_returns_gets_back_the_ranges_that_it_left() {
    for workers in [1, 4] {
        let before = topology(members(0..20, 1, workers), 2, found);
        let without = settle(&before, members((0..20).filter(|node| *node != 7), 1, workers));
        let after = settle(&without, members(0..20, 1, workers));
        let moved = owners(&after).into_iter().zip(owners(&before)).filter(|(now, then)| now != then).count();
        assert!(worst_load(&after) < 1.001 && moved <= 2 * workers as usize, "{moved} shards are elsewhere");
    }
}

/// What the node with this number has whole.
fn held_by(topology: &Topology, number: u16) -> HashRanges {
    let node = topology.node_at(&Address::new("host", number)).unwrap();
    let held = topology.shards.iter().filter(|shard| shard.replica_on(node).is_some_and(|copy| copy.whole));
    held.map(|shard| shard.range).collect()
}

/// The topology as a node returns with its disk, and how many replicas then have to be fetched from nothing.
fn restart(before: &Topology, number: u16, is_replaced: bool) -> (Topology, usize) {
    let held = held_by(before, number);
    let node = before.node_at(&Address::new("host", number)).unwrap();
    let others = Vec::from_iter(before.members.iter().filter(|it| it.address.port() != number).cloned());
    let mut without = topology(others, before.copies, |site| repair(before, site, &Default::default()));
    without.shards.iter_mut().flat_map(|shard| &mut shard.copies).for_each(|copy| copy.whole |= is_replaced);
    let after = topology(before.members.clone(), before.copies, |site| {
        repair(&without, &Site { returning: vec![(node, held.clone())], ..site.clone() }, &Default::default())
    });
    let new_replicas = |shard: &Shard| {
        let was = without.shard_at(shard.range.first);
        let has_some = |copy: &&Replica| match without.node_at(&after.member(copy.node).address) {
            Some(stayed) => was.replica_on(stayed).is_some(),
            None => held.covers(shard.range),
        };
        shard.copies.len() - shard.copies.iter().filter(has_some).count()
    };
    let count = after.shards.iter().map(new_replicas).sum();
    (after, count)
}

#[test]
fn nodes_that_restart_in_turn_get_back_the_replicas_that_they_had() {
    for (nodes, workers) in [(4, 2), (8, 2), (20, 4), (64, 2)] {
        for is_replaced in [false, true] {
            let mut topology = topology(members(0..nodes, 1, workers), 3, found);
            for number in 0..nodes {
                let (returned, new_replicas) = restart(&topology, number, is_replaced);
                assert_eq!(new_replicas, 0, "node {number} of {nodes}");
                topology = finish(returned);
                assert!(worst_load(&topology) < 1.001);
            }
        }
    }
}

#[test]
fn a_neighbours_restart_does_not_undo_a_move_that_is_under_way() {
    let founded = topology(members(0..20, 1, 4), 3, found);
    let (first, _) = restart(&founded, 7, true);
    let (second, _) = restart(&first, 8, true);
    let settled = finish(second);
    assert!(worst_load(&settled) < 1.001);
    for number in [7, 8] {
        let had = held_by(&founded, number);
        let has = held_by(&settled, number);
        let new = settled.shards.iter().filter(|shard| has.covers(shard.range) && !had.covers(shard.range)).count();
        assert_eq!(new, 0, "node {number} is given replicas that it never had");
    }
}

#[test]
fn a_failure_in_the_middle_of_a_move_starts_no_other() {
    let (moving, _) = restart(&topology(members(0..20, 1, 4), 3, found), 7, false);
    let without = |it: &u16| *it != 8;
    let after = topology(members((0..20).filter(without), 1, 4), 3, |site| repair(&moving, site, &Default::default()));
    let next_owners = |it: &Topology| Vec::from_iter(it.shards.iter().map(|shard| Some(shard.next_owner()?.node)));
    assert_eq!(next_owners(&after), next_owners(&moving));
    assert!(after.is_well_formed() && after.shards_moving() > 0);
}

#[test]
fn nodes_that_return_or_join_get_their_share_of_the_copies() {
    for (nodes, away, workers, copies) in
        [(4, 1, 1, 3), (4, 2, 1, 3), (5, 1, 1, 3), (4, 1, 4, 3), (6, 1, 1, 4), (4, 1, 1, 2)]
    {
        let all = || members(0..nodes, 1, workers);
        let fewer = || members(away..nodes, 1, workers);
        for without in [settle(&topology(all(), copies, found), fewer()), topology(fewer(), copies, found)] {
            let after = settle(&without, all());
            let share = |node| {
                let width = after.kept_by(node).map(|shard| shard.range.width()).sum::<u128>();
                width as f64 * f64::from(nodes) / f64::from(copies) / HashRange::ALL.width() as f64
            };
            let shares = Vec::from_iter(after.nodes().map(share));
            println!("{away} of {nodes} nodes with {copies} copies: {shares:.2?}");
            assert!(shares.iter().all(|share| (0.8..1.1).contains(share)));
        }
    }
}

#[test]
fn adding_a_node_moves_only_its_share() {
    let before = topology(members(0..128, 1, 1), 3, found);
    let moving = topology(members(0..129, 1, 1), 3, |site| repair(&before, site, &Default::default()));
    let copied = moving.shards.iter().flat_map(|shard| &shard.copies).filter(|copy| !copy.whole).count();
    let moved = owners(&settle(&before, members(0..129, 1, 1))).into_iter().zip(owners(&before));
    let moved = moved.filter(|(now, then)| now != then).count();
    println!("of {} shards, {moved} change owner and {copied} copies are filled", before.shards.len());
    assert!(moved <= 8 && copied <= 64);
}

#[test]
fn shards_switch_only_once_their_copies_are_filled_and_then_all_at_once() {
    let before = topology(members(0..4, 1, 1), 3, found);
    let mut moving = topology(members(0..8, 1, 1), 3, |site| repair(&before, site, &Default::default()));
    assert!(!can_switch(&moving));
    moving.shards.iter_mut().flat_map(|shard| &mut shard.copies).for_each(|copy| copy.whole = true);
    let switched = switch(&moving, &BTreeSet::new());
    assert!(switched.iter().all(|shard| shard.goal.is_none()));
    assert!((4..8).all(|node| switched.iter().filter(|shard| shard.owner.node == NodeId(node)).count() >= 8));
}

/// Members with these numbers, each on its own machine, and in the zone that `zones` has at that place.
fn in_zones(numbers: impl IntoIterator<Item = u16>, zones: &str) -> Vec<Member> {
    let zone = |member: &Member| zones[usize::from(member.address.port())..][..1].into();
    members(numbers, 1, 2).into_iter().map(|member| Member { zone: Some(zone(&member)), ..member }).collect()
}

/// The fewest zones that a shard is in, and the most copies that a node has as a multiple of the mean.
fn spread(topology: &Topology) -> (usize, f64) {
    let zones = |it: &Shard| BTreeSet::from_iter(it.copies.iter().map(|it| topology.member(it.node).domain())).len();
    let kept = |node| topology.kept_by(node).map(|shard| shard.range.width()).sum::<u128>() as f64;
    let mean = HashRange::ALL.width() as f64 * f64::from(topology.copies) / topology.members.len() as f64;
    (topology.shards.iter().map(zones).min().unwrap(), topology.nodes().map(kept).fold(0.0, f64::max) / mean)
}

#[test]
fn shards_are_in_as_many_zones_as_have_the_nodes_for_that() {
    let large = ["a", "b", "c"].map(|zone| zone.repeat(21)).concat();
    let lopsided = ["a".repeat(10), "b".repeat(10), "c".into()].concat();
    let cases = [
        ("abcabc", 3, 3, 1.01),
        (&large, 3, 3, 1.01),
        (&large, 2, 2, 1.01),
        ("aaaabbbccc", 3, 3, 1.25),
        ("aabbc", 3, 3, 1.7),
        ("aaaaabbbbb", 3, 2, 1.2),
        (&lopsided, 3, 2, 1.3),
        ("aaaaaaaaab", 3, 1, 1.3),
    ];
    for (zones, copies, fewest, most) in cases {
        let nodes = || 0..zones.len() as u16;
        let named_later = settle(&topology(members(nodes(), 1, 2), copies, found), in_zones(nodes(), zones));
        for topology in [topology(in_zones(nodes(), zones), copies, found), named_later] {
            let found = spread(&topology);
            println!("{zones} with {copies} copies: {found:.2?}");
            assert!(found.0 == fewest && found.1 <= most, "{zones} with {copies} copies: {found:?}");
            assert_eq!(topology.shards_in_one_zone() == 0, fewest > 1);
        }
    }
}

#[test]
fn a_lost_zone_is_made_up_for_in_both_others_and_gets_its_copies_back_with_none_dropped_early() {
    let zones = "abc".repeat(10);
    let founded = topology(in_zones(0..30, &zones), 3, found);
    let mut now = settle(&founded, in_zones((0..30).filter(|node| node % 3 != 2), &zones));
    assert!(spread(&now).0 == 2 && spread(&now).1 < 1.2 && worst_load(&now) < 1.15, "{:?}", spread(&now));
    for back in 1..=10 {
        let members = in_zones((0..30).filter(|node| node % 3 != 2 || node / 3 < back), &zones);
        let moving = topology(members, 3, |site| repair(&now, site, &Default::default()));
        assert_eq!((moving.shards_short_of_copies(), moving.shards_in_one_zone()), (0, 0));
        now = finish(moving);
        assert!(spread(&now).0 >= 2 && spread(&now).1 < 2.2, "with {back} back: {:?}", spread(&now));
    }
    assert!(spread(&now).0 == 3 && spread(&now).1 < 1.1, "{:?}", spread(&now));
}

#[test]
fn among_zones_a_failure_starts_no_move_a_restart_fetches_nothing_new_and_a_join_moves_little() {
    let zones = "abc".repeat(43);
    for nodes in [9, 10, 32, 128] {
        let before = topology(in_zones(0..nodes, &zones), 3, found);
        let without = topology(in_zones(1..nodes, &zones), 3, |site| repair(&before, site, &Default::default()));
        assert_eq!((without.shards_moving(), spread(&without).0), (0, 3));
        assert_eq!(restart(&before, 4, true).1, 0, "{nodes} nodes");
        let grown = topology(in_zones(0..=nodes, &zones), 3, |site| repair(&before, site, &Default::default()));
        let copies = || grown.shards.iter().flat_map(|shard| &shard.copies);
        let filled = copies().filter(|copy| !copy.whole).count() as f64 / (3 * grown.shards.len()) as f64;
        println!("a node that joins {nodes} has {filled:.3} of all copies filled");
        assert!(filled < 0.1 + 2.0 / f64::from(nodes));
    }
}

#[test]
fn a_zone_is_stored_with_its_member() {
    for member in [in_zones([0], "a"), members([0], 1, 1)].concat() {
        assert_eq!(postcard::from_bytes::<Member>(&postcard::to_stdvec(&member).unwrap()).unwrap(), member);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn after_any_growth_and_losses_shards_are_even_and_apart_with_few_backers(
        founders in 2..30_u16,
        a_machine in 1..4_u16,
        workers in 1..4_u32,
        copies in 2..4_u32,
        changes in prop::collection::vec((0..40_u16, 1..12_u16), 1..5),
    ) {
        let mut nodes: BTreeSet<_> = (0..founders * a_machine).collect();
        let mut topology = topology(members(nodes.clone(), a_machine, workers), copies, found);
        for (lost, added) in changes {
            nodes.remove(&lost);
            let next = nodes.last().unwrap() + 2;
            nodes.extend(next..next + added);
            topology = settle(&topology, members(nodes.clone(), a_machine, workers));
            let machines = crate::topology::machines(&topology.members).min(copies as usize);
            for shard in &topology.shards {
                prop_assert_eq!(crate::topology::machines(shard.copies.iter().map(|it| topology.member(it.node))), machines);
                prop_assert_eq!(shard.copies.len(), machines);
            }
            prop_assert!(topology.is_well_formed());
            prop_assert!(worst_load(&topology) < 1.14, "{}", worst_load(&topology));
            prop_assert!(widest_neighbourhood(&topology) <= 9);
        }
    }

    #[test]
    fn one_repair_goes_round_the_nodes_that_are_passed_over_and_drops_no_copy_that_counts(
        nodes in 2..14_u16,
        a_machine in 1..3_u16,
        copies in 1..4_u32,
        rounds in prop::collection::vec((any::<u16>(), any::<u16>(), any::<u64>()), 1..5),
    ) {
        let mut topology = topology(members(0..nodes, a_machine, 1), copies, found);
        let whole = |topology: &Topology, shard: &Shard| {
            let whole = shard.copies.iter().filter(|copy| copy.whole).map(|copy| topology.member(copy.node));
            crate::topology::machines(whole).min(copies as usize)
        };
        for (passed_over, leaving, seed) in rounds {
            let mut rng = SmallRng::seed_from_u64(seed);
            topology.shards.iter_mut().flat_map(|shard| &mut shard.copies).for_each(|it| it.whole = rng.random_bool(0.7));
            let addresses = || topology.members.iter().map(|member| member.address.clone());
            let passed_over = BTreeSet::from_iter(addresses().filter(|it| passed_over >> it.port() & 1 == 1));
            topology.draining = addresses().filter(|it| it.port() == leaving % (2 * nodes)).collect();
            let site = Site { is_uneven: true, ..Site::of(&topology, &passed_over) };
            let next = Topology { shards: repair(&topology, &site, &Default::default()), ..topology.clone() };
            prop_assert!(next.is_well_formed() && !can_stand_in(&next, &site));
            // An earlier build keeps only the goal's copies at the switch.
            let mut goals = next.shards.iter().filter_map(|shard| shard.goal.as_ref());
            prop_assert!(goals.all(|goal| goal.copies.contains(&goal.owner.node)));
            let mut switched = next.clone();
            switched.shards.iter_mut().flat_map(|shard| &mut shard.copies).for_each(|copy| copy.whole = true);
            switched.shards = switch(&switched, &BTreeSet::new());
            prop_assert!(switched.is_well_formed());
            let staying = crate::topology::machines(topology.members.iter().filter(|it| !topology.draining.contains(&it.address)));
            for (shard, switched) in next.shards.iter().zip(&switched.shards) {
                prop_assert!(whole(&next, shard) >= whole(&topology, topology.shard_at(shard.range.first)));
                prop_assert!(whole(&next, switched) >= staying.min(copies as usize));
            }
            topology = next;
        }
    }
}

#[test]
fn shards_that_do_not_fit_go_once_to_a_member_that_has_just_returned() {
    for (nodes, copies) in [(3, 3), (5, 2), (12, 3)] {
        let founded = topology(members(0..nodes, 1, 1), copies, found);
        let without_first = settle(&founded, members(1..nodes, 1, 1));
        let returned =
            topology(members(0..nodes, 1, 1), copies, |site| repair(&without_first, site, &Default::default()));
        let owned_by = |topology: &Topology, node| {
            HashRanges::from_iter(
                topology.shards.iter().filter(|shard| shard.owner.node == node).map(|shard| shard.range),
            )
        };
        assert!(owned_by(&returned, NodeId(0)).is_empty());

        let unloadable = owned_by(&returned, NodeId(1));
        assert!(can_relieve(&returned, &unloadable));
        let relieved = topology(members(0..nodes, 1, 1), copies, |site| repair(&returned, site, &unloadable));
        assert!(!owned_by(&relieved, NodeId(0)).is_empty());
        assert!(!can_relieve(&relieved, &unloadable));
        assert!(!can_relieve(&founded, &HashRange::ALL.into()));
    }
}
