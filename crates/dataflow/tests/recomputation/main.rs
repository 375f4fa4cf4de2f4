//! Every view equals its recomputation at every time that can be read.
//!
//! `SEEDS=1000` runs more seeds than the default, and `FIRST_SEED` picks where they start.

mod histories;
mod recursions;
mod simulation;
mod views;

use dataflow::Tuning;
use recursions::RECURSIVE_VIEWS;
use simulation::{Outcome, Seen, Simulation, Storm, Weather};
use views::{KEY_KEEPING_VIEWS, SLICED_VIEWS, TEXT_VIEWS, VIEWS, View, WIDE_JOIN_VIEWS, WINNING_VIEWS};

#[global_allocator]
static ALLOCATOR: heap::Allocator = heap::Allocator;

/// A view that reads three pieces in one tick lags.
fn tight() -> Tuning {
    Tuning { allowance_updates: 2_500, ..Tuning::default() }
}

fn seeds(default_count: u64) -> impl Iterator<Item = u64> {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    (setting("FIRST_SEED", 0)..).take(setting("SEEDS", default_count) as usize)
}

fn run(weather: Weather) -> Seen {
    run_with(VIEWS, weather)
}

fn run_with(views: &'static [View], weather: Weather) -> Seen {
    let mut seen = Seen::default();
    for seed in seeds(if views.len() > VIEWS.len() { 10 } else { 25 }) {
        println!("seed {seed}");
        // So few rows have so much history that a worker would seldom keep it for a checkpoint.
        let held_history_percent = if seed % 4 == 0 { 50 } else { 5000 };
        // Builds then take one pass, a few, or one for each row.
        let pass_updates = [1_000_000, 20_000, 1_000][seed as usize % 3];
        // Most commits then look only at what has changed.
        let tidy_ms = if seed % 5 < 2 { 300 } else { 0 };
        let tuning = Tuning { held_history_percent, pass_updates, tidy_ms, ..weather.tuning };
        let weather = Weather { tuning, ..weather };
        Simulation::run(seed, weather, views, if weather.absences { 60 } else { 30 }, &mut seen);
    }
    println!("{seen:?}");
    assert!(seen.answers > 0 && seen.errors > 0, "{seen:?}");
    seen
}

#[test]
fn views_are_right_in_any_order_of_steps_over_any_hops_and_credits() {
    run(Weather { failures: false, absences: false, new_views: false, tuning: Tuning::default() });
}

#[test]
fn views_are_right_when_workers_are_lost_and_shards_move_in_mid_round() {
    let seen = run(Weather { failures: true, absences: false, new_views: false, tuning: Tuning::default() });
    assert!(seen.increments > 0 && seen.restored_views > 0 && seen.restored_tails > 0);
}

#[test]
fn views_created_and_dropped_under_load_are_right() {
    run(Weather { failures: false, absences: false, new_views: true, tuning: Tuning::default() });
}

#[test]
fn views_that_lag_and_rejoin_are_right() {
    assert!(run(Weather { failures: false, absences: false, new_views: false, tuning: tight() }).lagging > 0);
}

#[test]
fn views_are_right_when_all_of_that_happens_at_once() {
    assert!(run(Weather { failures: true, absences: false, new_views: true, tuning: tight() }).lagging > 0);
}

/// Almost any key that fills a batch is spread, and is soon gathered again.
fn feverish(tuning: Tuning) -> Tuning {
    Tuning { hot_updates: 2, review_ms: 2, ..tuning }
}

#[test]
fn views_are_right_while_keys_are_spread_and_gathered() {
    let seen = run(Weather { failures: false, absences: false, new_views: false, tuning: feverish(Tuning::default()) });
    assert!(seen.spread > 0 && seen.gathered > 0 && seen.spread_in_tables > 0);
}

#[test]
fn winners_are_right_through_failures_new_views_lagging_and_hot_keys() {
    for (absences, tuning) in [(false, tight()), (true, feverish(tight()))] {
        let seen = run_with(WINNING_VIEWS, Weather { failures: true, absences, new_views: true, tuning });
        assert!(seen.restored_views > 0 && seen.lagging > 0);
    }
}

#[test]
fn joins_that_skip_columns_are_right_through_failures_hot_keys_and_lagging() {
    let tuning = feverish(Tuning { allowance_updates: 4_500, ..Tuning::default() });
    let seen = run_with(WIDE_JOIN_VIEWS, Weather { failures: true, absences: false, new_views: true, tuning });
    assert!(seen.spread > 0 && seen.lagging > 0);
}

#[test]
fn hot_keys_stay_right_through_failures_new_views_and_lagging() {
    for allowance_updates in [4_500, 500_000] {
        let tuning = feverish(Tuning { allowance_updates, ..Tuning::default() });
        let seen = run(Weather { failures: true, absences: false, new_views: true, tuning });
        assert!(seen.cut_switches > 0);
        assert!(seen.spread > 0 && seen.gathered > 0 && seen.spread_in_tables > 0);
    }
}

#[test]
fn hot_keys_stay_right_when_workers_return_and_rebuilds_are_cut_short() {
    let seen = run(Weather { failures: true, absences: true, new_views: false, tuning: feverish(Tuning::default()) });
    assert!(seen.returns > 0 && seen.cut_rebuilds > 0 && seen.spread > 0 && seen.gathered > 0);
    assert!(seen.resumed_builds > 0 && seen.restored_tails > 0);
}

#[test]
fn new_and_lagging_views_stay_right_when_workers_return_and_rebuilds_are_cut_short() {
    let tuning = feverish(Tuning { allowance_updates: 4_500, ..Tuning::default() });
    let seen = run(Weather { failures: true, absences: true, new_views: true, tuning });
    assert!(seen.returns > 0 && seen.cut_rebuilds > 0 && seen.commits_in_rebuilds > 0 && seen.lagging > 0);
}

#[test]
fn views_are_right_at_every_time_that_is_left_when_snapshots_lack_the_history_that_nobody_held() {
    let tuning = Tuning { allowance_updates: 4_500, min_unheld_bytes: 0, ..Tuning::default() };
    for tuning in [tuning, feverish(tuning)] {
        assert!(run(Weather { failures: true, absences: true, new_views: true, tuning }).lost_histories > 0);
    }
}

#[test]
fn views_that_are_emptied_at_any_step_are_right_whenever_they_can_be_read() {
    let mut seen = Seen::default();
    for seed in seeds(32) {
        println!("seed {seed}");
        let is_set = |bit: u32| seed >> bit & 1 == 1;
        let tuning = Tuning {
            held_history_percent: 5000,
            pass_updates: [1_000_000, 20_000, 1_000][seed as usize % 3],
            allowance_updates: if is_set(0) { 4_500 } else { 500_000 },
            ..Tuning::default()
        };
        let tuning = if is_set(1) { feverish(tuning) } else { tuning };
        let weather = Weather { failures: is_set(2), absences: is_set(2) && is_set(3), new_views: is_set(4), tuning };
        let views = if seed % 5 == 0 { KEY_KEEPING_VIEWS } else { VIEWS };
        for views in [views].into_iter().chain((seed % 3 == 1).then_some(SLICED_VIEWS)) {
            for is_tight in [false, true] {
                Simulation::run_with_shortages(seed, weather, is_tight, views, &mut seen);
            }
        }
    }
    println!("{seen:?}");
    assert!(seen.answers > 0 && seen.emptied > 0, "{seen:?}");
}

#[test]
fn recursions_are_right_in_any_order_of_steps_and_when_they_lag() {
    for tuning in [Tuning::default(), Tuning { allowance_updates: 300, ..Tuning::default() }] {
        run_with(RECURSIVE_VIEWS, Weather { failures: false, absences: false, new_views: true, tuning });
    }
}

#[test]
fn recursions_stay_right_through_failures_returns_new_views_and_hot_keys() {
    for allowance_updates in [2_500, 500_000] {
        let tuning = feverish(Tuning { allowance_updates, ..Tuning::default() });
        let seen = run_with(RECURSIVE_VIEWS, Weather { failures: true, absences: true, new_views: true, tuning });
        assert!(seen.lagging > 0 && seen.cut_rebuilds > 0 && seen.restored_tails > 0 && seen.spread_in_tables > 0);
    }
}

#[test]
fn recursions_that_are_emptied_at_any_step_are_right_whenever_they_can_be_read() {
    let mut seen = Seen::default();
    for seed in seeds(12) {
        println!("seed {seed}");
        let tuning = Tuning { held_history_percent: 5000, ..if seed % 2 == 0 { tight() } else { Tuning::default() } };
        let weather = Weather { failures: seed % 3 == 0, absences: false, new_views: true, tuning };
        for is_tight in [false, true] {
            Simulation::run_with_shortages(seed, weather, is_tight, RECURSIVE_VIEWS, &mut seen);
        }
    }
    assert!(seen.answers > 0 && seen.emptied > 0, "{seen:?}");
}

/// Each pass of a build reads about one row on each worker.
fn stormy(tuning: Tuning) -> Weather {
    let tuning = Tuning { pass_updates: 1, held_history_percent: 5000, ..tuning };
    Weather { failures: true, absences: false, new_views: false, tuning }
}

const LIGHT_INPUT: Storm = Storm { saves_checkpoints: true, has_full_input: false, failures_a_worker: 2 };
const FULL_INPUT: Storm = Storm { has_full_input: true, ..LIGHT_INPUT };

fn run_storm(seed: u64, storm: Storm) -> Outcome {
    let tuning = if seed.is_multiple_of(2) { Tuning::default() } else { feverish(Tuning::default()) };
    let mut seen = Seen::default();
    let outcome = Simulation::run_storm(seed, stormy(tuning), storm, &mut seen);
    assert!(seen.resumed_builds > 0 || !storm.saves_checkpoints, "seed {seed}");
    outcome
}

#[test]
fn views_are_built_though_each_worker_fails_many_times_meanwhile() {
    seeds(4).for_each(|seed| assert_eq!(run_storm(seed, LIGHT_INPUT), Outcome::Current, "seed {seed}"));
}

#[test]
fn under_full_input_views_become_current_in_such_a_storm() {
    seeds(4).for_each(|seed| assert_eq!(run_storm(seed, FULL_INPUT), Outcome::Current, "seed {seed}"));
}

#[test]
fn under_light_input_views_become_current_in_the_storm_of_seed_7217() {
    assert_eq!(run_storm(7217, LIGHT_INPUT), Outcome::Current);
}

#[test]
fn under_full_input_views_become_current_in_the_storm_of_seed_9() {
    assert_eq!(run_storm(9, FULL_INPUT), Outcome::Current);
}

#[test]
fn views_follow_inputs_that_a_storm_keeps_behind() {
    let (storm, mut seen) = (Storm { failures_a_worker: 6, ..FULL_INPUT }, Seen::default());
    Simulation::run_storm(2, stormy(Tuning::default()), storm, &mut seen);
    assert!(seen.last_lag_ticks <= 60, "{} of the storm's 432 ticks", seen.last_lag_ticks);
}

/// Known to fail. Each row takes a pass, and the passes that fit between two failures don't keep up with the input.
/// The views are checked once the storm is over.
#[test]
#[should_panic(expected = "built, but stale for as long as the storm lasts")]
fn under_full_input_views_become_current_in_a_storm_three_times_as_fast() {
    let storm = Storm { failures_a_worker: 6, ..FULL_INPUT };
    assert_ne!(run_storm(0, storm), Outcome::Built, "built, but stale for as long as the storm lasts");
}

#[test]
fn such_a_storm_starves_builds_that_no_checkpoint_saves() {
    for storm in [LIGHT_INPUT, FULL_INPUT] {
        assert_eq!(run_storm(0, Storm { saves_checkpoints: false, ..storm }), Outcome::Unbuilt);
    }
}

#[test]
fn views_that_keep_their_key_are_right_when_ticks_are_reopened_for_errors_and_for_views_that_leave() {
    for tuning in [Tuning::default(), Tuning { allowance_updates: 1_500, ..Tuning::default() }, tight()] {
        let weather = Weather { failures: false, absences: false, new_views: false, tuning };
        assert!(run_with(KEY_KEEPING_VIEWS, weather).reopened > 0);
    }
}

#[test]
fn reopened_ticks_stay_right_through_failures_new_views_and_hot_keys() {
    for tuning in [tight(), feverish(tight()), feverish(Tuning::default())] {
        let seen = run_with(KEY_KEEPING_VIEWS, Weather { failures: true, absences: true, new_views: true, tuning });
        assert!(seen.reopened > 0);
    }
}

#[test]
fn sliced_and_idle_views_are_right() {
    for tuning in [Tuning::default(), Tuning { allowance_updates: 1_500, ..Tuning::default() }] {
        run_with(SLICED_VIEWS, Weather { failures: false, absences: false, new_views: false, tuning });
    }
}

#[test]
fn sliced_and_idle_views_stay_right_through_failures_new_views_pauses_lagging_and_hot_keys() {
    for tuning in [feverish(Tuning { allowance_updates: 1_500, ..Tuning::default() }), feverish(Tuning::default())] {
        let seen = run_with(SLICED_VIEWS, Weather { failures: true, absences: true, new_views: true, tuning });
        assert!(seen.lagging > 0 && seen.spread > 0 && seen.paused > 0);
    }
}

#[test]
fn views_that_keep_long_texts_equal_recomputation_through_failures_and_hot_keys() {
    for tuning in [tight(), feverish(Tuning::default())] {
        run_with(TEXT_VIEWS, Weather { failures: true, absences: true, new_views: true, tuning });
    }
}

#[test]
fn views_and_their_changes_are_right_at_every_readable_time_whatever_meets_whatever() {
    let mut seen = Seen::default();
    // The last has a view that is restored further than the one beneath it, which fails meanwhile. Few seeds do.
    for seed in seeds(100).chain([184]) {
        println!("seed {seed}");
        Simulation::run_extreme(seed, &mut seen);
    }
    println!("{seen:?}");
    assert!(seen.errors > 0 && seen.emptied > 0 && seen.paused > 0 && seen.published > 0 && seen.between_ticks > 0);
}
