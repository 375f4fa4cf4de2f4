//! A report, and a run's progress, for people. A report's last line is also for programs, and is stable.

use std::fmt::{self, Display, Formatter};

use super::report::{PhaseReport, Spread};
use super::{Progress, Rate, Report, Stage};

/// A number with its thousands set apart.
pub fn grouped(number: u64) -> String {
    if number < 1_000 { number.to_string() } else { format!("{},{:03}", grouped(number / 1_000), number % 1_000) }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (settings, answers) = (&self.settings, &self.answers);
        writeln!(
            f,
            "{} parcels loaded in {:.1} s; {} workers, {} producers, {} subscribers",
            grouped(settings.workload.parcels),
            self.preload_ms as f64 / 1e3,
            settings.workers,
            settings.workload.shares,
            settings.subscribers,
        )?;
        self.phases.iter().try_for_each(|phase| write!(f, "\n{phase}"))?;
        writeln!(f)?;
        if !self.nodes_at_end.is_empty() {
            let peak_bytes: u64 = self.nodes_at_end.iter().map(|node| node.peak_resident_bytes).sum();
            let each = peak_bytes / answers.parcels.max(1) as u64;
            writeln!(f, "Peak memory: {} MiB over all nodes, {each} bytes a parcel", grouped(peak_bytes >> 20))?;
        }
        self.interruptions.iter().try_for_each(|(kind, count)| writeln!(f, "Interrupted {count} times: {kind}"))?;
        answers.times_missed.iter().try_for_each(|why| writeln!(f, "A time could not be checked: {why}"))?;
        answers.wrong.iter().try_for_each(|wrong| writeln!(f, "WRONG: {wrong}"))?;
        answers.abandoned.iter().try_for_each(|why| writeln!(f, "ABANDONED: {why}"))?;
        let verdict = match (answers.right, answers.wrong.is_empty()) {
            (true, _) => "all right",
            (false, true) => "NOT ALL CHECKED",
            (false, false) => "WRONG",
        };
        let last_check = match answers.abandoned.is_empty() {
            true => format!("one at the end, of {} parcels", grouped(answers.parcels as u64)),
            false => "none at the end".to_owned(),
        };
        writeln!(
            f,
            "Answers: {verdict}. Checks: {last_check}; {} under load; {} of subscribers' rows",
            answers.times_checked_under_load, answers.subscribers_checked,
        )?;
        let Some(phase) = self.headline() else { return Ok(()) };
        write!(
            f,
            "larchmont mix={} workers={} cores={} parcels={} rate={} rate_per_core={} p99_ms={} worst_ms={} fresh={} right={}",
            phase.phase.mix,
            settings.workers,
            settings.cores,
            settings.workload.parcels,
            phase.rate(),
            phase.rate() / u64::from(settings.cores.max(1)),
            phase.worst_p99_ms(),
            phase.freshness_ms.max,
            phase.fresh,
            answers.right,
        )
    }
}

impl Display for PhaseReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let verdict = match self.phase.rate {
            Rate::Max => "not paced",
            _ if !self.finished => "NOT FRESH, and abandoned",
            _ if !self.fresh => "NOT FRESH",
            _ if !self.is_sustained() => "fresh, but falling behind",
            _ => "fresh",
        };
        writeln!(f, "{}: {verdict}", self.phase)?;
        writeln!(f, "  acknowledged   {} updates/s", grouped(self.acknowledged_per_s))?;
        let Spread { p50, p99, max, .. } = self.freshness_ms;
        writeln!(f, "  freshness      median {p50} ms, p99 {p99} ms, worst {max} ms")?;
        if self.freshness_ms_by_minute.len() > 1 {
            writeln!(f, "  p99 by minute  {} ms", list(&self.freshness_ms_by_minute, |minute| minute.p99.to_string()))?;
        }
        if self.refusals + self.restarted_subscribers > 0 {
            writeln!(
                f,
                "  refusals       {}; {} subscribers could not resume",
                self.refusals, self.restarted_subscribers
            )?;
        }
        if let Spread { count: 1.., p50, p99, .. } = self.lookup_us {
            writeln!(f, "  lookups        median {:.1} ms, p99 {:.1} ms", p50 as f64 / 1e3, p99 as f64 / 1e3)?;
        }
        if !self.nodes.is_empty() {
            writeln!(f, "  busy cores     {}", list(&self.nodes, |node| format!("{:.2}", node.busy_cores)))?;
            writeln!(f, "  memory         {} MiB", list(&self.nodes, |node| (node.resident_bytes >> 20).to_string()))?;
            writeln!(f, "  disk           {} MiB", list(&self.nodes, |node| (node.disk_bytes >> 20).to_string()))?;
        }
        Ok(())
    }
}

fn list<T>(items: &[T], text: impl Fn(&T) -> String) -> String {
    items.iter().map(text).collect::<Vec<_>>().join(" ")
}

impl Display for Progress {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (seconds, rate) = (self.seconds_in_stage, grouped(self.updates_per_s));
        match self.stage {
            Stage::Creating => write!(f, "creating the tables and views: {seconds} s"),
            Stage::Preloading => write!(f, "loading: {} rows, {rate} a second", grouped(self.acknowledged_updates)),
            Stage::Subscribing => write!(f, "waiting for the subscribers' snapshots: {seconds} s"),
            Stage::Running(phase) => {
                write!(f, "{phase}: {seconds} s, {rate} updates/s")?;
                self.freshness_ms.map_or(Ok(()), |freshness_ms| write!(f, ", freshness {freshness_ms} ms"))
            }
            Stage::Checking => write!(f, "checking every answer: {seconds} s"),
        }?;
        self.interruption.iter().try_for_each(|interruption| write!(f, " ({interruption:.100})"))
    }
}
