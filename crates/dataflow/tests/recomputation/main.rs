//! Every view equals its recomputation at every time that can be read.
//!
//! `SEEDS=1000` runs more seeds than the default, and `FIRST_SEED` picks where they start.

mod simulation;
mod views;

use dataflow::Tuning;
use simulation::{Seen, Simulation, Weather};

/// A view that reads three pieces in one tick trails.
fn tight() -> Tuning {
    Tuning { allowance_updates: 2_500, ..Tuning::default() }
}

fn run(weather: Weather) -> Seen {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut seen = Seen::default();
    for seed in (setting("FIRST_SEED", 0)..).take(setting("SEEDS", 25) as usize) {
        println!("seed {seed}");
        Simulation::run(seed, weather, 30, &mut seen);
    }
    println!("{seen:?}");
    assert!(seen.answers > 0 && seen.errors > 0, "{seen:?}");
    seen
}

#[test]
fn views_are_right_in_any_order_of_steps_over_any_hops_and_credits() {
    run(Weather { failures: false, new_views: false, tuning: Tuning::default() });
}

#[test]
fn views_are_right_when_workers_are_lost_and_shards_move_in_mid_round() {
    assert!(run(Weather { failures: true, new_views: false, tuning: Tuning::default() }).handovers > 0);
}

#[test]
fn views_created_and_dropped_under_load_are_right() {
    run(Weather { failures: false, new_views: true, tuning: Tuning::default() });
}

#[test]
fn views_that_trail_and_rejoin_are_right() {
    assert!(run(Weather { failures: false, new_views: false, tuning: tight() }).trailing > 0);
}

#[test]
fn views_are_right_when_all_of_that_happens_at_once() {
    assert!(run(Weather { failures: true, new_views: true, tuning: tight() }).trailing > 0);
}

/// Almost any key that fills a batch is spread, and is soon gathered again.
fn feverish(tuning: Tuning) -> Tuning {
    Tuning { hot_updates: 2, review_ms: 2, ..tuning }
}

#[test]
fn views_are_right_while_keys_are_spread_and_gathered() {
    let seen = run(Weather { failures: false, new_views: false, tuning: feverish(Tuning::default()) });
    assert!(seen.spread > 0 && seen.gathered > 0 && seen.spread_in_tables > 0);
}

#[test]
fn hot_keys_stay_right_through_failures_new_views_and_trailing() {
    for allowance_updates in [4_500, 500_000] {
        let tuning = feverish(Tuning { allowance_updates, ..Tuning::default() });
        let seen = run(Weather { failures: true, new_views: true, tuning });
        assert!(seen.cut_switches > 0);
        assert!(seen.spread > 0 && seen.gathered > 0 && seen.spread_in_tables > 0);
    }
}
