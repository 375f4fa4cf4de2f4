//! Runs the rule against a model of a view's rounds.

use super::*;

const TABLE: ArrangementId = ArrangementId(16);
const OTHER: ArrangementId = ArrangementId(17);
const TICK_MS: u64 = 50;
/// The producer offers ten batches in each tick, which is 20 updates a millisecond.
const BATCHES_A_TICK: u64 = 10;
const BATCH_UPDATES: usize = 100;
const RUN_MS: u64 = 600_000;

#[derive(Clone, Copy, Default)]
struct View {
    /// How many times as long as the producer it takes for an update.
    overload: f64,
    /// What each round takes besides.
    fixed_ms: u64,
    build_ms: u64,
}

#[derive(Debug, Default)]
struct Outcome {
    worst_lag_ms: u64,
    /// In the second half of the run.
    settled_lag_ms: u64,
    /// Of what was offered.
    admitted_share: f64,
}

fn plan() -> Arc<Plan> {
    let mut plan = Plan::default();
    for table in [TABLE, OTHER] {
        plan.add_table(table, trace::Schema::new(Vec::new(), Vec::new()).unwrap()).unwrap();
    }
    Arc::new(plan)
}

fn lagging(frontier: Option<Time>) -> BTreeMap<ArrangementId, Lag> {
    [(TABLE, Lag { frontier, may_slow_writes: true })].into()
}

fn run(view: View) -> Outcome {
    run_with(view, BATCH_UPDATES)
}

/// The table stands for its view as well, since it is upstream of itself.
fn run_with(view: View, batch_updates: usize) -> Outcome {
    let plan = plan();
    let mut backpressure = Backpressure::default();
    let mut outcome = Outcome::default();
    let mut frontier = (view.build_ms == 0).then_some(Time(0));
    let mut round_through = Time(0);
    let mut round_ends_ms = view.build_ms;
    let mut waiting_batches = 0;
    for now in (TICK_MS..RUN_MS).step_by(TICK_MS as usize).map(Time) {
        assert!(backpressure.allows(OTHER, usize::MAX, now));
        for _ in 0..BATCHES_A_TICK {
            if backpressure.allows(TABLE, batch_updates, now) {
                backpressure.admit(TABLE, batch_updates, now);
                waiting_batches += 1;
                outcome.admitted_share += TICK_MS as f64 / (RUN_MS * BATCHES_A_TICK) as f64;
            }
        }
        if now.0 >= round_ends_ms {
            let offered_in_ms = std::mem::take(&mut waiting_batches) * TICK_MS / BATCHES_A_TICK;
            frontier = Some(std::mem::replace(&mut round_through, now));
            round_ends_ms = now.0 + view.fixed_ms + (offered_in_ms as f64 * view.overload) as u64;
        }
        backpressure.observe(now, &plan, &lagging(frontier));
        let lag_ms = frontier.map_or(0, |frontier| elapsed_ms(frontier, now));
        outcome.worst_lag_ms = outcome.worst_lag_ms.max(lag_ms);
        if now.0 > RUN_MS / 2 {
            outcome.settled_lag_ms = outcome.settled_lag_ms.max(lag_ms);
        }
    }
    outcome
}

#[test]
fn an_overloaded_view_settles_at_a_few_seconds_of_lag_and_is_kept_busy() {
    for overload in [1.2, 2.0, 5.0, 20.0] {
        let outcome = run(View { overload, ..View::default() });
        println!("{overload}: {outcome:?}");
        assert!(outcome.settled_lag_ms < 5_000, "{overload}: {outcome:?}");
        assert!(outcome.admitted_share * overload > 0.9, "{overload}: {outcome:?}");
    }
}

#[test]
fn the_reserve_does_not_outrun_a_view_that_takes_a_few_updates_a_second() {
    // It is offered 200 a second, and takes 20.
    let outcome = run_with(View { overload: 10.0, ..View::default() }, 1);
    assert!(outcome.settled_lag_ms < 5_000 && outcome.admitted_share > 0.09, "{outcome:?}");
}

#[test]
fn a_view_that_is_built_and_then_gains_on_its_table_slows_nobody() {
    let outcome = run(View { overload: 0.3, build_ms: 100_000, ..View::default() });
    assert!(outcome.admitted_share > 0.999, "{outcome:?}");
}

#[test]
fn writes_are_not_starved_for_a_view_whose_rounds_are_long_however_little_is_written() {
    let outcome = run(View { fixed_ms: 5_000, ..View::default() });
    assert!(outcome.admitted_share > 0.9, "{outcome:?}");
}

#[test]
fn behind_a_view_that_stands_still_small_writes_go_at_once_and_large_ones_now_and_then() {
    let plan = plan();
    let mut backpressure = Backpressure::default();
    let mut large_writes = 0;
    for now in (1..=100).map(|second| Time(1000 * second)) {
        if backpressure.allows(TABLE, 1_000_000, now) {
            backpressure.admit(TABLE, 1_000_000, now);
            large_writes += u32::from(now > Time(50_000));
        }
        assert!(backpressure.allows(TABLE, 10, now));
        backpressure.admit(TABLE, 10, now);
        backpressure.observe(now, &plan, &lagging(Some(Time(0))));
    }
    assert_eq!(large_writes, 5);
}

#[test]
fn a_view_that_is_computed_again_counts_as_stale_and_a_new_one_does_not() {
    for (plan_before, lag_ms) in [(plan(), 7_000), (Arc::default(), 0)] {
        let mut backpressure = Backpressure::default();
        backpressure.observe(Time(1_000), &plan_before, &BTreeMap::new());
        for now in [2_000, 9_000] {
            backpressure.observe(Time(now), &plan(), &lagging(None));
        }
        assert_eq!(backpressure.lag(), Duration::from_millis(lag_ms));
        assert!(!backpressure.slows(TABLE));
    }
}

#[test]
fn a_view_that_has_not_asked_to_slows_nobody_and_its_lag_is_reported() {
    let mut backpressure = Backpressure::default();
    for now in (1..=100).map(|second| Time(1000 * second)) {
        assert!(backpressure.allows(TABLE, 1_000_000, now));
        backpressure.admit(TABLE, 1_000_000, now);
        backpressure.observe(now, &plan(), &[(TABLE, Lag { frontier: Some(Time(0)), may_slow_writes: false })].into());
    }
    assert_eq!(backpressure.lag(), Duration::from_secs(99));
}
