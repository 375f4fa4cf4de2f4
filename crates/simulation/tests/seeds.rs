//! Runs the simulation as a program, since it replaces functions of the C library.
#![cfg(target_os = "linux")]

use std::process::Command;

/// All that the simulation prints with these variables, and whether every seed passed.
fn simulate(variables: &[(&str, &str)]) -> (String, bool) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_simulation"));
    let output = command.env_clear().envs(variables.iter().copied()).output().unwrap();
    (String::from_utf8([output.stdout, output.stderr].concat()).unwrap(), output.status.success())
}

#[test]
fn every_promise_holds_and_the_cluster_mends_itself_whatever_the_faults() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..200")]);
    assert!(passed && output.contains("seeds: 200\n"), "{output}");
}

#[test]
fn a_commit_that_writes_and_changes_the_catalog_is_whole_whatever_the_faults() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..40"), ("SIMULATION_COMMITS", "1")]);
    assert!(passed && output.contains("commits that changed the catalog: "), "{output}");
}

#[test]
fn each_event_is_late_or_counted_once_whatever_the_faults() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..30"), ("SIMULATION_EVENTS", "1")]);
    let has_all = ["late events seen: ", "expired events seen: "].iter().all(|count| output.contains(count));
    assert!(passed && has_all, "{output}");
}

#[test]
fn a_staged_write_shows_whole_or_not_at_all_whatever_the_faults() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..40"), ("SIMULATION_STAGED", "1")]);
    assert!(passed && output.contains("writes published: ") && output.contains("writes abandoned: "), "{output}");
}

#[test]
fn a_long_write_is_staged_beside_locked_keys_and_changes_none_of_them() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..40"), ("SIMULATION_REPLACED", "1")]);
    assert!(passed && output.contains("commits beside a claim: "), "{output}");
}

#[test]
fn a_write_by_key_takes_effect_once_and_whole_whatever_the_faults() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..40"), ("SIMULATION_KEYS", "1")]);
    assert!(passed && output.contains("increments by key: ") && output.contains("a key that exists: "), "{output}");
}

#[test]
fn a_lookup_reads_one_time_and_misses_no_write_whatever_the_faults() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..40"), ("SIMULATION_LOOKUPS", "1")]);
    assert!(passed && output.contains("lookups: "), "{output}");
}

#[test]
fn shards_are_copied_and_nothing_is_lost_while_their_owner_cannot_write_snapshots() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..40"), ("SIMULATION_UNSAVED", "1")]);
    assert!(passed && output.contains("failed snapshots: ") && output.contains("nodes drained: "), "{output}");
}

#[test]
fn nothing_is_lost_whatever_faults_meet_a_machine_that_gives_its_shards_away_or_takes_them_back() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..30"), ("SIMULATION_CROWDED", "1")]);
    assert!(passed && output.contains("machines relieved: "), "{output}");
}

#[test]
fn views_are_right_though_their_owners_have_computed_them_differently_and_die_in_mid_answer() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..30"), ("SIMULATION_STACKED", "1")]);
    assert!(passed && output.contains("traps in mid-answer: ") && output.contains("views built again: "), "{output}");
}

#[test]
fn nothing_is_lost_in_a_blackout_just_after_ticks_have_shared_a_sync() {
    let (output, passed) = simulate(&[("SIMULATION_SEEDS", "0..30"), ("SIMULATION_SHARED_SYNCS", "1")]);
    assert!(passed && output.contains("traps after a shared sync: "), "{output}");
}

#[test]
fn a_seed_replays_exactly_whatever_runs_beside_it() {
    // A seed's digest covers every byte on every link, and every answer, each with its moment. Those of seeds are added.
    let digest = |seeds: &str, jobs| -> u64 {
        let (output, _) = simulate(&[("SIMULATION_SEEDS", seeds), ("SIMULATION_JOBS", jobs)]);
        output.lines().find_map(|line| line.strip_prefix("digest: ")).expect(&output).parse().unwrap()
    };
    let alone = Vec::from_iter((0..8).map(|seed| digest(&seed.to_string(), "1")));
    assert_ne!(alone[0], alone[1]);
    assert_eq!(digest("0..8", "4"), alone.into_iter().fold(0, u64::wrapping_add));
}

/// Any change to the engine may move these seeds off what they once met, so they only have to pass.
#[test]
fn seeds_that_once_failed_pass() {
    let superseded_stream = [("SIMULATION_SEEDS", "887083")];
    let shed_at_the_last_read = [("SIMULATION_SEEDS", "886415")];
    let damage_found_at_the_last_read = [("SIMULATION_SEEDS", "892141"), ("SIMULATION_COMMITS", "1")];
    let rebuilt_in_a_read = [("SIMULATION_SEEDS", "1449173"), ("SIMULATION_COMMITS", "1"), ("SIMULATION_UNSAVED", "1")];
    let power_lost_in_the_founding = [("SIMULATION_SEEDS", "472")];
    let all_workers_stalled = [("SIMULATION_SEEDS", "5400293"), ("SIMULATION_LOOKUPS", "1")];
    let never_calm_for_copies = [("SIMULATION_SEEDS", "47"), ("SIMULATION_UNSAVED", "1")];
    let never_calm_for_a_join = [("SIMULATION_SEEDS", "164"), ("SIMULATION_STAGED", "1")];
    let all = [
        &superseded_stream[..],
        &shed_at_the_last_read,
        &damage_found_at_the_last_read,
        &rebuilt_in_a_read,
        &power_lost_in_the_founding,
        &all_workers_stalled,
        &never_calm_for_copies,
        &never_calm_for_a_join,
    ];
    for variables in all {
        let (output, passed) = simulate(variables);
        assert!(passed, "{output}");
    }
}

/// A release build has no bugs to plant.
#[cfg(debug_assertions)]
mod planted {
    fn is_caught(bug: &str) {
        is_caught_with(bug, &[]);
    }

    /// The search stops at the first seed that fails, which must pass without the bug.
    fn is_caught_with(bug: &str, clients: &[(&str, &str)]) {
        let simulate = |variables: &[(&str, &str)]| super::simulate(&[variables, clients].concat());
        let (output, _) = simulate(&[("SIMULATION_SEEDS", "0..5000"), ("SIMULATION_BUG", bug)]);
        let failure = output.lines().find(|line| line.contains("FAILED")).expect(&output);
        let (output, passed) = simulate(&[("SIMULATION_SEEDS", failure.split(' ').nth(1).unwrap())]);
        assert!(passed, "{output}");
    }

    #[test]
    fn a_file_that_is_deleted_too_early_is_caught() {
        is_caught("EarlyDeletion");
    }

    #[test]
    fn stale_views_that_are_taken_for_current_are_caught() {
        is_caught("StaleViews");
    }

    #[test]
    fn a_tail_that_repeats_some_of_its_snapshot_is_caught() {
        is_caught("OverlappingTail");
    }

    #[test]
    fn a_file_that_is_published_before_it_is_synced_is_caught() {
        is_caught("UnsyncedPublication");
    }

    #[test]
    fn void_ticks_that_come_back_after_a_loss_of_power_and_count_are_caught() {
        is_caught("TrustedCut");
    }

    #[test]
    fn a_subscriber_that_is_told_of_a_time_before_its_view_has_it_is_caught() {
        is_caught("OvertakenView");
    }

    #[test]
    fn pushed_rows_from_beyond_their_round_are_caught() {
        is_caught("EarlyRows");
    }

    #[test]
    fn pushed_rows_that_are_left_out_in_silence_are_caught() {
        is_caught("SilentOmission");
    }

    #[test]
    fn a_message_that_is_trimmed_in_silence_is_caught() {
        is_caught_with("SilentTrimming", &[("SIMULATION_STACKED", "1")]);
    }

    #[test]
    fn pushed_rows_of_owners_that_spread_different_keys_are_caught() {
        is_caught_with("UncomparedHotKeys", &[("SIMULATION_STACKED", "1")]);
    }

    #[test]
    fn a_shared_sync_that_is_skipped_is_caught() {
        is_caught_with("UnsyncedGroup", &[("SIMULATION_SHARED_SYNCS", "1")]);
    }

    #[test]
    fn a_subscriber_that_joins_a_feed_and_skips_what_it_has_missed_is_caught() {
        is_caught("UnfetchedGap");
    }

    #[test]
    fn a_record_that_loses_its_rows_by_sharing_a_sync_is_caught() {
        is_caught("HollowGroup");
    }

    #[test]
    fn a_long_write_that_replaces_a_row_under_anothers_lock_is_caught() {
        is_caught_with("ClaimedLockedKeys", &[("SIMULATION_REPLACED", "1")]);
    }

    #[test]
    fn a_late_node_that_drops_some_of_what_has_gathered_is_caught() {
        is_caught("DroppedLateInput");
    }

    #[test]
    fn a_voter_that_confirms_a_deposed_coordinator_is_caught() {
        is_caught_with("UncheckedVote", &[("SIMULATION_LOOKUPS", "1")]);
    }

    #[test]
    fn a_read_that_does_not_wait_for_the_coordinators_time_is_caught() {
        is_caught_with("UnawaitedCommit", &[("SIMULATION_LOOKUPS", "1")]);
    }

    #[test]
    fn a_lookup_that_keeps_an_answer_from_before_the_confirmed_time_is_caught() {
        is_caught_with("StaleEarlyAnswer", &[("SIMULATION_LOOKUPS", "1")]);
    }

    #[test]
    fn a_lookup_that_does_not_ask_the_other_voters_is_caught() {
        is_caught_with("UnconfirmedLookup", &[("SIMULATION_LOOKUPS", "1")]);
    }
}
