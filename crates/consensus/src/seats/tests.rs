use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

fn nodes(machines: &str) -> Vec<Node> {
    let node = |(machine, port): (char, u16)| Node {
        address: Address::new("node", port),
        machine: machine.into(),
        zone: None,
    };
    machines.chars().zip(0..).map(node).collect()
}

fn founded(machines: &str) -> VoterSet {
    VoterSet::founding(&Address::new("node", 0), nodes(machines))
}

fn seated_machines(seats: &VoterSet) -> String {
    seats.0.values().map(|seat| &*seat.machine).collect()
}

#[test]
fn every_machine_has_a_seat_up_to_seven() {
    let cases =
        [("a", "a"), ("aaaa", "aaa"), ("ab", "ab"), ("aaabbb", "aabb"), ("aabcd", "abcd"), ("abcdefghi", "abcdefg")];
    for (machines, seated) in cases {
        assert_eq!(seated_machines(&founded(machines)), seated);
    }
}

/// One machine for each letter, in the zone of that name.
fn in_zones(zones: &str) -> Vec<Node> {
    let node = |(node, zone): (Node, char)| Node { zone: Some(zone.into()), ..node };
    nodes("ABCDEFGHIJKLMNOP").into_iter().zip(zones.chars()).map(node).collect()
}

#[test]
fn seats_are_taken_from_the_zones_in_turn() {
    let cases = [("aaaabbbbcccc", "aaabbcc"), ("aabc", "abc"), ("aaaaabbc", "aabbc"), ("aaaaaaab", "aaaaaab")];
    for (zones, seated) in cases {
        let seats = VoterSet::founding(&Address::new("node", 0), in_zones(zones));
        assert_eq!(
            String::from_iter(seats.voters().map(|it| zones.as_bytes()[usize::from(it.port())] as char)),
            seated
        );
    }
}

#[test]
fn whoever_sat_before_the_voters_come_to_outlive_any_one_of_three_zones_or_more() {
    let leader = Address::new("node", 0);
    for seed in 0..500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let zones = String::from_iter((0..rng.random_range(0..12)).map(|_| rng.random_range('a'..'e'))) + "abc";
        let zone_of = |node: &Address| zones.as_bytes()[usize::from(node.port())] as char;
        let mut seats = founded(&"ABCDEFGHIJKLMNOP"[..zones.len()]);
        for lost in [None, Some(rng.random_range('a'..'d')).filter(|it| *it != zone_of(&leader)), None] {
            let is_up = |node: &Address| Some(zone_of(node)) != lost;
            let standing = |node: &Node| if is_up(&node.address) { Standing::Up } else { Standing::Evicted };
            let listed = Vec::from_iter(in_zones(&zones).into_iter().map(|node| (node.clone(), standing(&node))));
            let mut steps = 0..30;
            while let Some(next) = seats.next(&leader, &seats.wanted(&leader, &listed), is_up) {
                assert!(steps.next().is_some(), "seed {seed}");
                seats = next;
            }
            for gone in ('a'..'e').filter(|gone| lost.is_none_or(|lost| lost == *gone)) {
                assert!(seats.is_quorum(2, |node| (zone_of(node) != gone).then_some(Warmth::Warm)), "seed {seed}");
            }
        }
    }
}

#[test]
fn an_evicted_voter_keeps_its_seat_unless_one_more_failure_would_then_stop_the_rest() {
    let cases = [("abc", 1, 3), ("abcd", 1, 3), ("abcde", 1, 5), ("abcde", 2, 3), ("abcdef", 1, 6), ("abcdefg", 2, 7)];
    for (machines, evicted, seats) in cases {
        let listed = nodes(machines).into_iter().rev().take(evicted).map(|node| (node, Standing::Evicted));
        let wanted = founded(machines).wanted(&Address::new("node", 0), &Vec::from_iter(listed));
        assert_eq!(wanted.len(), seats, "{machines} less {evicted}");
    }
}

#[test]
fn while_the_voters_change_a_quorum_of_the_new_is_not_enough() {
    let mut seats = founded("abcde");
    seats.0.values_mut().skip(3).for_each(|seat| seat.role = Role::Leaving);
    let answered = |count| seats.is_quorum(2, |node| (node.port() < count).then_some(Warmth::Warm));
    assert!(!answered(2) && answered(3));
}

#[test]
fn voters_change_only_through_both_sets_never_lose_their_quorum_and_come_to_rest_where_they_are_wanted() {
    let leader = Address::new("node", 0);
    let sets = |seats: &VoterSet| seats.voter_sets().map(|set| Vec::from_iter(set.map(|(node, _)| node.clone())));
    for seed in 0..500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let machines: String = (0..rng.random_range(1..12)).map(|_| rng.random_range('a'..'k')).collect();
        let mut seats = founded(&machines[..1]);
        for is_last in [false, false, false, true] {
            let mut standing = |node: &Node| match rng.random_range(0..6) {
                0 if node.address != leader && !is_last => Standing::Evicted,
                1 if node.address != leader => Standing::Leaving,
                _ => Standing::Up,
            };
            let listed: Vec<_> = nodes(&machines).into_iter().map(|node| (node.clone(), standing(&node))).collect();
            let is_up = |node: &Address| listed[usize::from(node.port())].1 != Standing::Evicted;
            let mut steps = 0..30;
            while let Some(next) = seats.next(&leader, &seats.wanted(&leader, &listed), is_up) {
                assert_eq!(sets(&seats)[1], sets(&next)[0], "seed {seed}");
                let goes_on = next.is_quorum(2, |node| is_up(node).then_some(Warmth::Warm));
                assert!((goes_on || sets(&seats) == sets(&next)) && steps.next().is_some(), "seed {seed}");
                seats = next;
            }
            assert!(!is_last || seats.voters().eq(seats.wanted(&leader, &listed).keys()), "seed {seed}");
        }
    }
}
