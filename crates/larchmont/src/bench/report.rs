//! The figures and verdicts of a run, from the records of all its load machines.
//!
//! A batch's freshness runs from when it was due until the last subscriber, on whichever load
//! machine, held a complete time that includes it. Percentiles are over batches, and exact.

mod verdict;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::record::{PhaseRecord, Second, Weight};
use super::{Phase, Rate, Record, Settings};
pub use verdict::Verdict;

const P99_FRESHNESS_MS: u64 = 2_000;
pub const WORST_FRESHNESS_MS: u64 = 5_000;
/// A short trial can be fresh while its backlog grows. It fails if freshness worsens by more than this.
const MAX_DRIFT_MS: i64 = 500;
const MINUTE_MS: u64 = 60_000;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub settings: Settings,
    pub preload_ms: u64,
    pub searched: bool,
    pub phases: Vec<PhaseReport>,
    pub answers: Verdict,
    pub interruptions: BTreeMap<String, u64>,
    /// The local nodes, before anything was created and after the last check.
    pub nodes_when_empty: Vec<Weight>,
    pub nodes_at_end: Vec<Weight>,
    /// Each second, from the start of the first phase to the end of the last.
    pub timeline: Vec<Moment>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    #[serde(flatten)]
    pub phase: Phase,
    /// False if it was abandoned for being too far behind.
    pub finished: bool,
    pub fresh: bool,
    /// After the first fifth of the phase, in which queues fill.
    pub acknowledged_per_s: u64,
    pub freshness_ms: Spread,
    pub freshness_ms_by_minute: Vec<Spread>,
    /// How much the median freshness rose from the second fifth of the phase to the last.
    pub drift_ms: i64,
    pub refusals: u64,
    pub restarted_subscribers: u64,
    pub lookup_us: Spread,
    pub nodes: Vec<NodeUse>,
}

/// What one local node used in a phase. Sizes are the largest seen.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeUse {
    pub resident_bytes: u64,
    pub disk_bytes: u64,
    pub busy_cores: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Moment {
    pub second: u64,
    /// Seconds since 1970.
    pub at: u64,
    pub acknowledged_updates: u64,
    /// Of the batches that were due in this second.
    pub freshness_ms: Spread,
    pub refusals: u64,
    pub nodes: Vec<Weight>,
}

/// Percentiles, all 0 if there were no values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Spread {
    pub count: u64,
    pub p50: u64,
    pub p99: u64,
    pub max: u64,
}

impl Spread {
    /// From values, each with the number of times that it occurred.
    fn of(values: impl Iterator<Item = (u64, u64)>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable();
        let count: u64 = values.iter().map(|&(_, times)| times).sum();
        let percentile = |percent: u64| {
            let mut seen = 0;
            let reached = values.iter().find(|&&(_, times)| {
                seen += times;
                seen * 100 >= count * percent
            });
            reached.map_or(0, |&(value, _)| value)
        };
        Self { count, p50: percentile(50), p99: percentile(99), max: percentile(100) }
    }
}

impl Report {
    /// `records` has one for each load machine, in any order.
    pub fn of(records: &[Record]) -> Result<Self> {
        let first = records.first().context("there are no records")?;
        check_that_they_belong_together(first, records)?;
        let records = Records(records);
        let weighed = || first.seconds.values().map(|second| &second.weights).filter(|weights| !weights.is_empty());
        let mut interruptions = BTreeMap::new();
        for (kind, count) in records.0.iter().flat_map(|record| &record.interruptions) {
            *interruptions.entry(kind.clone()).or_default() += count;
        }
        let phase_count = records.0.iter().map(|record| record.phases.len()).min().unwrap_or(0);
        let seconds = first.start_ms / 1_000..first.phases.last().map_or(0, |phase| phase.end_ms.div_ceil(1_000));
        Ok(Self {
            settings: first.settings,
            preload_ms: records.0.iter().map(|record| record.preload_ms).max().unwrap_or_default(),
            searched: first.searched,
            phases: first.phases[..phase_count]
                .iter()
                .enumerate()
                .map(|(index, phase)| records.phase(index, phase))
                .collect(),
            answers: Verdict::of(records.0),
            interruptions,
            nodes_when_empty: weighed().next().cloned().unwrap_or_default(),
            nodes_at_end: weighed().next_back().cloned().unwrap_or_default(),
            timeline: (0..).zip(seconds).map(|(second, at)| records.moment(second, at)).collect(),
        })
    }

    /// The phase that speaks for the run: a search's best trial, or else the least fresh.
    pub fn headline(&self) -> Option<&PhaseReport> {
        let best = self.phases.iter().filter(|phase| self.searched && phase.is_sustained()).max_by_key(|p| p.rate());
        let paced = self.phases.iter().filter(|report| report.phase.rate != Rate::Max);
        best.or_else(|| paced.max_by_key(|phase| (!phase.fresh, phase.worst_p99_ms()))).or(self.phases.last())
    }
}

impl PhaseReport {
    pub fn is_sustained(&self) -> bool {
        self.fresh && self.drift_ms <= MAX_DRIFT_MS
    }

    /// The offered rate if the cluster stayed fresh under it, and otherwise what the cluster took.
    pub fn rate(&self) -> u64 {
        match self.phase.rate {
            Rate::PerSecond(rate) if self.fresh => rate,
            _ => self.acknowledged_per_s,
        }
    }

    /// The 99th percentile of freshness in the worst minute.
    pub fn worst_p99_ms(&self) -> u64 {
        self.freshness_ms_by_minute.iter().map(|minute| minute.p99).max().unwrap_or_default()
    }
}

fn check_that_they_belong_together(first: &Record, records: &[Record]) -> Result<()> {
    let mut machines: Vec<_> = records.iter().map(|record| record.settings.machine).collect();
    machines.sort_unstable();
    let expected = first.settings.machines;
    ensure!(
        machines.iter().copied().eq(0..expected),
        "the run had {expected} load machines, but these are {machines:?}"
    );
    for record in records {
        let same_settings = Settings { machine: first.settings.machine, ..record.settings } == first.settings;
        let may_lack_phases = record.abandoned.is_some() || first.abandoned.is_some();
        let same_phases = record.phases.iter().zip(&first.phases).all(|(one, other)| one.phase == other.phase)
            && (may_lack_phases || record.phases.len() == first.phases.len());
        let same_run = same_settings && same_phases && record.start_ms == first.start_ms;
        ensure!(same_run, "load machine {} had other flags, or was part of another run", record.settings.machine);
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct Records<'a>(&'a [Record]);

impl<'a> Records<'a> {
    /// Of the batches that were due in `due_ms`. One that a subscriber never held is as stale as can be, or as it
    /// was when the run was abandoned.
    fn freshness(self, due_ms: Range<u64>) -> Spread {
        let never = |record: &Record| record.abandoned.as_ref().map_or(u64::MAX, |(at_ms, _)| *at_ms);
        let held_ms =
            |time| self.0.iter().map(|record| record.held_ms(time).unwrap_or(never(record))).max().unwrap_or(0);
        let batches = self.0.iter().flat_map(|record| record.batches.range(due_ms.clone()));
        Spread::of(batches.flat_map(|(&due_ms, times)| {
            times.iter().map(move |(&time, &count)| (held_ms(time).saturating_sub(due_ms), count.into()))
        }))
    }

    fn seconds(self, seconds: Range<u64>) -> impl Iterator<Item = &'a Second> {
        self.0.iter().flat_map(move |record| record.seconds.range(seconds.clone())).map(|(_, second)| second)
    }

    fn total(self, seconds: Range<u64>, field: impl Fn(&Second) -> u64) -> u64 {
        self.seconds(seconds).map(field).sum()
    }

    fn phase(self, index: usize, &PhaseRecord { phase, start_ms, end_ms, .. }: &PhaseRecord) -> PhaseReport {
        let seconds = start_ms / 1_000..end_ms.div_ceil(1_000);
        let filled = seconds.start + (seconds.end - seconds.start).div_ceil(5).min(phase.seconds - 1)..seconds.end;
        let fifth = |index| start_ms + (end_ms - start_ms) * index / 5;
        let minutes = (start_ms..end_ms).step_by(MINUTE_MS as usize);
        let mut report = PhaseReport {
            phase,
            finished: self.0.iter().all(|record| record.phases[index].finished),
            fresh: false,
            acknowledged_per_s: self.total(filled.clone(), |second| second.acknowledged_updates)
                / (filled.end - filled.start).max(1),
            freshness_ms: self.freshness(start_ms..end_ms),
            freshness_ms_by_minute: minutes.map(|from| self.freshness(from..end_ms.min(from + MINUTE_MS))).collect(),
            drift_ms: self.freshness(fifth(4)..end_ms).p50.wrapping_sub(self.freshness(fifth(1)..fifth(2)).p50) as i64,
            refusals: self.total(seconds.clone(), |second| second.refusals),
            restarted_subscribers: self.total(seconds.clone(), |second| second.restarted_subscribers),
            lookup_us: Spread::of(self.seconds(seconds.clone()).flat_map(|it| &it.lookups_us).map(|&us| (us, 1))),
            nodes: node_use(&self.0[0], seconds),
        };
        report.fresh = phase.rate != Rate::Max
            && report.finished
            && report.refusals == 0
            && report.worst_p99_ms() <= P99_FRESHNESS_MS
            && report.freshness_ms.max <= WORST_FRESHNESS_MS;
        report
    }

    fn moment(self, second: u64, at: u64) -> Moment {
        Moment {
            second,
            at,
            acknowledged_updates: self.total(at..at + 1, |second| second.acknowledged_updates),
            freshness_ms: self.freshness(at * 1_000..(at + 1) * 1_000),
            refusals: self.total(at..at + 1, |second| second.refusals),
            nodes: self.seconds(at..at + 1).flat_map(|second| second.weights.iter().copied()).collect(),
        }
    }
}

fn node_use(record: &Record, seconds: Range<u64>) -> Vec<NodeUse> {
    let nodes = record.seconds.values().map(|second| second.weights.len()).max().unwrap_or(0);
    let node = |node: usize| {
        let weights = record.seconds.range(seconds.start..=seconds.end);
        let weights: Vec<_> = weights.filter_map(|(&at, second)| Some((at, *second.weights.get(node)?))).collect();
        let (&(from, first), &(to, last)) = weights.first().zip(weights.last())?;
        Some(NodeUse {
            resident_bytes: weights.iter().map(|(_, weight)| weight.resident_bytes).max()?,
            disk_bytes: weights.iter().map(|(_, weight)| weight.disk_bytes).max()?,
            busy_cores: last.cpu_ms.saturating_sub(first.cpu_ms) as f64 / 1e3 / (to - from).max(1) as f64,
        })
    };
    (0..nodes).filter_map(node).collect()
}
