use super::*;
use crate::bench::record::Sample;
use crate::workload::{Digest, Format, Mix, Relation, Workload};

const START_MS: u64 = 1_000_000;

/// Two minutes with a batch due every 100 ms. Each takes effect at the time it was due, and is held `lag_ms` later.
fn record(machine: u32, machines: u32, lag_ms: impl Fn(u64) -> u64) -> Record {
    let mut record = Record::new(Settings {
        workload: Workload { seed: 1, parcels: 1_000, shares: 2, even_depots: false },
        format: Format::Integers,
        hot: false,
        keyed_by_depot: false,
        upserts: false,
        subscribers: 2,
        workers: 1,
        cores: 1,
        machine,
        machines,
        batch_ms: 100,
        check_every_s: 0,
        check_rows: 1_000,
        lookups_per_s: 0,
    });
    let phase = Phase { mix: Mix::Steady, seconds: 120, rate: Rate::PerSecond(1_000) };
    record.start_ms = START_MS;
    record.phases.push(PhaseRecord { phase, start_ms: START_MS, end_ms: START_MS + 120_000, finished: true });
    for due_ms in (START_MS..START_MS + 120_000).step_by(100) {
        record.batches.entry(due_ms).or_default().insert(due_ms, 1);
        record.held.push((due_ms, due_ms + lag_ms(due_ms - START_MS)));
    }
    record.last_sample = Some(Sample { time: START_MS + 120_000, ..Sample::default() });
    record
}

fn phase(records: &[Record]) -> PhaseReport {
    Report::of(records).unwrap().phases.remove(0)
}

fn digest(row: i64) -> Digest {
    let mut digest = Digest::default();
    digest.add(Relation::Parcels, &[row], 1);
    digest
}

#[test]
fn freshness_ends_at_the_last_subscriber_on_any_load_machine() {
    let report = phase(&[record(1, 2, |_| 700), record(0, 2, |_| 50)]);
    assert_eq!(report.freshness_ms, Spread { count: 2_400, p50: 700, p99: 700, max: 700 });
    assert!(report.fresh);
}

#[test]
fn a_stall_that_the_whole_runs_percentile_hides_spoils_its_minute() {
    let report = phase(&[record(0, 1, |due_ms| if (70_000..73_000).contains(&due_ms) { 73_000 - due_ms } else { 0 })]);
    assert!(report.freshness_ms.p99 <= 2_000 && report.freshness_ms.max == 3_000);
    assert!(!report.fresh);
}

#[test]
fn a_refusal_or_a_batch_that_never_reached_a_subscriber_is_not_fresh() {
    let mut refused = record(0, 1, |_| 50);
    refused.seconds.entry(START_MS / 1_000 + 5).or_default().refusals = 1;
    let mut lost = record(0, 1, |_| 50);
    lost.held.pop();
    assert!(!phase(&[refused]).fresh && !phase(&[lost]).fresh);
}

#[test]
fn a_fresh_phase_whose_backlog_grows_is_not_sustained() {
    let report = phase(&[record(0, 1, |due_ms| due_ms / 100)]);
    assert!(report.fresh && !report.is_sustained());
}

#[test]
fn a_row_that_one_machine_wrote_and_another_read_is_right_only_if_unchanged() {
    let right = |read| {
        let mut records = [record(0, 2, |_| 0), record(1, 2, |_| 0)];
        records[0].last_sample.as_mut().unwrap().expected[Relation::Parcels] = digest(1);
        records[1].last_sample.as_mut().unwrap().found[Relation::Parcels] = digest(read);
        Report::of(&records).unwrap().answers.right
    };
    assert!(right(1) && !right(2));
}

#[test]
fn a_subscriber_is_compared_unless_it_may_have_started_again_after_the_sample() {
    let verdict = |held, restarts| {
        let mut record = record(0, 1, |_| 0);
        record.seconds.entry(START_MS / 1000).or_default().restarted_subscribers = restarts;
        let (expected_by_subscriber, found_by_subscriber) = (vec![digest(1)], [(0, (held, digest(2)))].into());
        let time = START_MS + 150;
        record.samples.push(Sample { time, expected_by_subscriber, found_by_subscriber, ..Sample::default() });
        Report::of(&[record]).unwrap().answers
    };
    assert!(!verdict(START_MS + 100, 1).right && !verdict(START_MS, 0).right);
    assert!(verdict(START_MS, 1).right && verdict(START_MS, 1).subscribers_checked == 0);
}

#[test]
fn a_missing_load_machine_is_an_error() {
    assert!(Report::of(&[record(0, 2, |_| 0)]).is_err());
}
