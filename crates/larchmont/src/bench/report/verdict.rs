//! Whether the answers were right: each check, summed over the load machines.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::bench::Record;
use crate::bench::record::Sample;
use crate::bench::watch::Interest;
use crate::workload::{Answers, Digest, Relation};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// Whether the last check was made, and no check found anything wrong.
    pub right: bool,
    pub times_checked_under_load: usize,
    /// Why other times could not be checked, as when a node failed in mid-answer.
    pub times_missed: Vec<String>,
    /// How often a subscriber's accumulated rows were compared.
    pub subscribers_checked: usize,
    /// The table's size at the end.
    pub parcels: i64,
    pub wrong: Vec<String>,
    /// Why load machines stopped before the last check.
    pub abandoned: Vec<String>,
}

impl Verdict {
    pub(super) fn of(records: &[Record]) -> Self {
        let times_missed = records.iter().flat_map(|record| record.missed_samples.clone()).collect();
        let abandoned = records.iter().filter_map(|record| Some(record.abandoned.clone()?.1)).collect();
        let mut verdict = Self { times_missed, abandoned, ..Self::default() };
        let batches = records.iter().flat_map(|record| record.batches.values());
        let has_restarts = records.iter().flat_map(|it| it.seconds.values()).any(|it| it.restarted_subscribers > 0);
        let changed: BTreeSet<u64> = batches.filter(|_| has_restarts).flat_map(|times| times.keys().copied()).collect();
        for time in records[0].samples.iter().map(|sample| sample.time) {
            let parts = records.iter().map(|record| record.samples.iter().find(|sample| sample.time == time));
            if let Some(parts) = parts.collect::<Option<Vec<_>>>() {
                verdict.compare(&records[0], &parts, &changed);
                verdict.times_checked_under_load += 1;
            }
        }
        if let Some(parts) = records.iter().map(|record| record.last_sample.as_ref()).collect::<Option<Vec<_>>>() {
            verdict.compare(&records[0], &parts, &changed);
            verdict.parcels = parts.iter().map(|part| part.expected[Relation::Parcels].rows).sum();
            verdict.right = verdict.wrong.is_empty();
        }
        verdict
    }

    /// `changed` has the times at which a batch took effect that some subscriber may not have heard of.
    fn compare(&mut self, record: &Record, parts: &[&Sample], changed: &BTreeSet<u64>) {
        let time = parts[0].time;
        let expected: Answers = parts.iter().map(|part| part.expected).sum();
        let found: Answers = parts.iter().map(|part| part.found).sum();
        for relation in Relation::ALL {
            self.expect(relation.name(), time, expected[relation], found[relation]);
        }
        for (&subscriber, &(held, found)) in parts.iter().flat_map(|part| &part.found_by_subscriber) {
            // A subscriber that started again from a later snapshot never held what the oracle computed.
            if changed.range(held + 1..).next().is_none_or(|&next| next > time) {
                let expected = parts.iter().filter_map(|part| part.expected_by_subscriber.get(subscriber as usize));
                let query = Interest::of(subscriber, &record.settings).query(&record.settings);
                self.expect(&format!("the subscriber to `{query}`"), time, expected.copied().sum(), found);
                self.subscribers_checked += 1;
            }
        }
    }

    fn expect(&mut self, what: &str, time: u64, expected: Digest, found: Digest) {
        if found.rows != expected.rows {
            self.wrong.push(format!("at time {time}, {what} accounts for {} rows, not {}", found.rows, expected.rows));
        } else if found != expected {
            self.wrong.push(format!("at time {time}, {what} has the right number of rows, with wrong values"));
        }
    }
}
