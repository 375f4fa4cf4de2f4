//! A model check of the rule for quorums, which calls the real `quorum::is_quorum`.
//!
//! It covers elections, writes, changes of voters, restarts, and disks that go back to any moment. Reads, snapshots
//! and founding are left to `tests/cluster`.

mod search;
mod world;

use world::{Flaw, Setup, Violation};

/// One election and one write, with every node a voter.
fn setup(machines: &'static str, bad_disks: usize) -> Setup {
    Setup {
        machines,
        voters: machines.len(),
        bad_disks,
        elections: 1,
        writes: 1,
        changes_voters: false,
        has_restarts_and_strays: false,
        flaw: None,
    }
}

fn changing(machines: &'static str, voters: usize, bad_disks: usize) -> Setup {
    Setup { voters, changes_voters: true, ..setup(machines, bad_disks) }
}

fn long(setup: Setup) -> Setup {
    Setup {
        elections: world::MAX_BALLOTS as u8 - 1,
        writes: world::MAX_ENTRIES as u8 - 1,
        has_restarts_and_strays: true,
        ..setup
    }
}

fn in_parallel(setups: &[Setup], check: impl Fn(&Setup) + Sync) {
    std::thread::scope(|scope| setups.iter().for_each(|setup| drop(scope.spawn(|| check(setup)))));
}

fn assert_always_right(setups: &[Setup]) {
    in_parallel(setups, |setup| assert_eq!(search::exhaust(setup), None, "{setup:?}"));
}

fn assert_walks_are_right(walks: u64) {
    let fixed = [("abc", 1), ("abc", 2), ("aabb", 1), ("abcd", 2), ("abcde", 2), ("abcdef", 2), ("abcdefg", 2)];
    let fixed = fixed.map(|(machines, bad_disks)| setup(machines, bad_disks));
    let changing = [changing("abcde", 3, 1), changing("abcdef", 4, 2), changing("abcdefgh", 7, 2)];
    in_parallel(&Vec::from_iter(fixed.into_iter().chain(changing).map(long)), |setup| {
        let found = search::walk(setup, walks);
        assert!(found.is_none(), "{setup:?}: {found:#?}");
    });
}

#[test]
fn no_short_history_of_three_to_seven_machines_loses_an_entry_or_gets_stuck() {
    assert_always_right(&[
        Setup { writes: 2, has_restarts_and_strays: true, ..setup("abc", 1) },
        Setup { writes: 2, ..setup("abc", 2) },
        setup("abcd", 1),
        setup("abcd", 2),
        setup("abcde", 2),
        Setup { elections: 0, ..setup("abcdef", 2) },
        Setup { elections: 0, ..setup("abcdefg", 2) },
    ]);
}

#[test]
fn nor_does_one_of_two_machines() {
    assert_always_right(&[
        Setup { writes: 2, ..setup("ab", 1) },
        Setup { writes: 2, ..setup("aab", 1) },
        setup("aabb", 1),
    ]);
}

#[test]
fn nor_does_one_in_which_the_voters_change() {
    assert_always_right(&[changing("abcd", 3, 1), Setup { elections: 0, writes: 2, ..changing("abcde", 4, 2) }]);
}

#[test]
fn nor_do_long_histories_at_random() {
    assert_walks_are_right(2_000);
}

#[test]
fn an_entry_is_lost_without_any_one_clause_of_the_rule() {
    let without = |flaw, setup| Setup { flaw: Some(flaw), ..setup };
    let flawed = [
        without(Flaw::MajorityElects, setup("abc", 1)),
        without(Flaw::MajorityConfirms, Setup { writes: 2, ..setup("abc", 1) }),
        without(Flaw::OneAnswerFewer, setup("abcde", 2)),
        without(Flaw::MachinesAreIgnored, setup("aabb", 1)),
        without(Flaw::AnOldEntryWarms, setup("abc", 1)),
        without(Flaw::AnUnconfirmedEntryWarms, Setup { writes: 2, ..setup("abc", 1) }),
        without(Flaw::AnswersNeverExpire, Setup { writes: 2, ..setup("abcde", 1) }),
        without(Flaw::OnlyNewVotersCount, changing("abcde", 3, 1)),
        without(Flaw::LeaversForget, Setup { elections: 0, writes: 2, ..changing("abcde", 3, 1) }),
    ];
    in_parallel(&flawed, |setup| {
        let found = search::exhaust(setup).map(|(violation, _)| violation);
        assert_eq!(found, Some(Violation::Lost), "{setup:?}");
    });
}

#[test]
fn a_cold_start_can_get_stuck_if_a_learner_refuses_its_vote_for_an_entry_that_only_it_has() {
    let setup = Setup { writes: 2, flaw: Some(Flaw::LearnersCompareWholeLogs), ..changing("abcd", 3, 1) };
    assert_eq!(search::exhaust(&setup).map(|(violation, _)| violation), Some(Violation::Stuck));
}

#[test]
fn the_random_histories_find_such_a_loss_too() {
    let flawed = [
        (Flaw::MajorityConfirms, setup("abcde", 2)),
        (Flaw::OneAnswerFewer, setup("abcdefg", 2)),
        (Flaw::OnlyNewVotersCount, changing("abcdef", 4, 2)),
    ];
    in_parallel(&flawed.map(|(flaw, setup)| Setup { flaw: Some(flaw), ..long(setup) }), |setup| {
        assert!(search::walk(setup, 20_000).is_some(), "{setup:?}");
    });
}

#[test]
fn longer_histories_lose_nothing_either() {
    assert_always_right(&[
        Setup { elections: 2, writes: 2, ..setup("abc", 2) },
        Setup { writes: 2, ..setup("abcd", 2) },
        Setup { writes: 2, ..setup("aabb", 1) },
        setup("abcdef", 2),
        setup("abcdefg", 2),
        Setup { writes: 2, ..changing("abcd", 3, 1) },
        Setup { writes: 3, ..changing("abc", 2, 1) },
    ]);
    assert_walks_are_right(50_000);
}
