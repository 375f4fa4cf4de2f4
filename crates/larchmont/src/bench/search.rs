//! The search for the highest rate that stays fresh.
//!
//! A burst at full speed shows roughly what the cluster can take. Open-loop trials then close in
//! from there, each starting with nothing outstanding.

use anyhow::{Context, Result};

use super::report::{PhaseReport, WORST_FRESHNESS_MS};
use super::{Phase, Rate, Report, Run};
use crate::workload::Mix;

const MAX_BURST_SECONDS: u64 = 15;
const MAX_TRIALS: usize = 8;
/// The search ends when a rate that failed is within this factor of one that passed.
const PRECISION: f64 = 1.06;

impl Run {
    /// Runs trials of `seconds` each. It judges them alone, so there must be one load machine.
    pub async fn search(&mut self, mix: Mix, seconds: u64) -> Result<()> {
        self.ledger.write(|record| record.searched = true);
        let burst = self.trial(Phase { mix, seconds: seconds.min(MAX_BURST_SECONDS), rate: Rate::Max }).await?;
        let mut bracket = Bracket { guess: burst.acknowledged_per_s as f64, passed: None, failed: None };
        for _ in 0..MAX_TRIALS {
            let Some(rate) = bracket.next() else { break };
            let passed = self.trial(Phase { mix, seconds, rate: Rate::PerSecond(rate as u64) }).await?.is_sustained();
            *(if passed { &mut bracket.passed } else { &mut bracket.failed }) = Some(rate);
        }
        Ok(())
    }

    async fn trial(&mut self, phase: Phase) -> Result<PhaseReport> {
        self.phase(phase, WORST_FRESHNESS_MS).await?;
        self.drain().await?;
        Report::of(&[self.ledger.record()])?.phases.pop().context("a trial is a phase")
    }
}

/// The highest rate that has passed, and the lowest that has failed.
struct Bracket {
    guess: f64,
    passed: Option<f64>,
    failed: Option<f64>,
}

impl Bracket {
    fn next(&self) -> Option<f64> {
        let rate = match (self.passed, self.failed) {
            (None, None) => self.guess * 0.9,
            (Some(passed), None) => passed * (passed / self.guess).max(1.1),
            (None, Some(failed)) => failed * (failed / self.guess).max(0.5),
            (Some(passed), Some(failed)) if failed / passed <= PRECISION => return None,
            (Some(passed), Some(failed)) => (passed * failed).sqrt(),
        };
        Some((rate / 1e3).round().max(1.0) * 1e3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_below_the_limit_even_from_a_poor_guess() {
        for limit in [400e3, 700e3, 950e3, 1_300e3] {
            let mut bracket = Bracket { guess: 1e6, passed: None, failed: None };
            for _ in 0..MAX_TRIALS {
                let Some(rate) = bracket.next() else { break };
                *(if rate <= limit { &mut bracket.passed } else { &mut bracket.failed }) = Some(rate);
            }
            assert!(bracket.passed.is_some_and(|rate| rate * PRECISION >= limit), "{:?} for {limit}", bracket.passed);
        }
    }
}
