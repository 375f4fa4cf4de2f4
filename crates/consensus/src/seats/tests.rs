use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{Ballot, Vote};

fn nodes(machines: &str) -> Vec<Node> {
    let node = |(machine, port): (char, u16)| Node { address: Address::new("node", port), machine: machine.into() };
    machines.chars().zip(0..).map(node).collect()
}

fn position(index: u64) -> Position {
    Position::new(Vote::new(Ballot::default(), Address::new("node", 0)).leader_id, index)
}

fn founded(machines: &str) -> Seating {
    Seating { at: position(0), seats: Seats::founding(&Address::new("node", 0), nodes(machines)) }
}

#[test]
fn seats_are_spread_over_as_many_machines_as_there_are() {
    let cases = [("a", "a"), ("aaaa", "aaa"), ("ab", "ab"), ("aaabbb", "aabb"), ("aabcd", "abc"), ("aabcdef", "abcde")];
    for (machines, seated) in cases {
        assert_eq!(founded(machines).seats.0.values().map(|seat| &*seat.machine).collect::<String>(), seated);
    }
}

#[test]
fn a_majority_is_not_enough_to_confirm_until_the_straggler_is_excused() {
    let seating = founded("abc");
    let synced = |node: &Address| Some(position(if node.port() == 2 { 3 } else { 9 }));
    assert_eq!(seating.confirmable(&position(9), synced), Some(position(3)));

    let seats = seating.seats.with_role([Address::new("node", 2)].iter(), Role::Excused);
    assert_eq!(Seating { at: position(10), seats: seats.clone() }.confirmable(&position(9), synced), None);
    assert_eq!(Seating { at: position(9), seats }.confirmable(&position(9), synced), Some(position(9)));
}

#[test]
fn the_only_witness_on_a_second_machine_is_never_excused() {
    let (seating, leader) = (founded("aab"), Address::new("node", 0));
    let pace = |node: &Address| if node.port() == 2 { Pace::Late } else { Pace::Prompt };
    assert_eq!(seating.next(&leader, &seating.seats.wanted(&leader, &[]), &seating.at, Some(&seating.at), pace), None);
}

#[test]
fn seats_change_one_voter_at_a_time_stay_sound_and_come_to_rest_where_they_are_wanted() {
    for seed in 0..500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let machines: String = (0..rng.random_range(1..9)).map(|_| rng.random_range('a'..'h')).collect();
        let (mut seating, leader) = (founded(&machines[..1]), Address::new("node", 0));
        for is_last in [false, false, false, true] {
            let mut standing = |node: &Node| match rng.random_range(0..6) {
                0 if node.address != leader && !is_last => Standing::Evicted,
                1 if node.address != leader => Standing::Leaving,
                _ => Standing::Up,
            };
            let listed: Vec<_> = nodes(&machines).into_iter().map(|node| (node.clone(), standing(&node))).collect();
            let is_down = |node: &Address| listed[usize::from(node.port())].1 == Standing::Evicted;
            let pace = |node: &Address| if is_down(node) { Pace::Late } else { Pace::Prompt };
            let wanted = |seating: &Seating| seating.seats.wanted(&leader, &listed);
            let mut steps = 0..30;
            while let Some(next) = seating.next(&leader, &wanted(&seating), &seating.at, Some(&seating.at), pace) {
                let [before, after] = [&seating.seats, &next].map(|seats| BTreeSet::from_iter(seats.voters()));
                assert!(before.symmetric_difference(&after).count() <= 1, "seed {seed}");
                assert!(next.witnesses().count() >= next.majority() && steps.next().is_some(), "seed {seed}");
                seating = Seating { at: position(seating.at.index + 1), seats: next };
            }
            assert!(!is_last || seating.seats.witnesses().eq(wanted(&seating).keys()), "seed {seed}");
        }
    }
}
