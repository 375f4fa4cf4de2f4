//! Decides how far `since` may advance, so that subscribers can resume. It is part of the ledger, so a new coordinator
//! carries on where the last one stopped.
//!
//! `since` trails the commits, and each new generation holds it where it then was for a while longer. A subscriber can't
//! tell a planned pause from a failure, so all generations count alike. However often they come, `since` keeps moving,
//! and the more often they come the less service it trails by: that history is what each rebuild has to replay.

use std::collections::VecDeque;
use std::time::Duration;

use repr::Time;
use serde::{Deserialize, Serialize};

/// A subscriber may be 2 s behind and still resume.
const LAG: Duration = Duration::from_secs(3);
/// After a failure it has 15 s to do so.
const RESUME_WINDOW: Duration = Duration::from_secs(16);
/// A later outage uses up a window too, but never this last part of it, since nobody can resume meanwhile.
const LAST_CHANCE: Duration = Duration::from_secs(4);
/// Of a longer gap between one generation's ticks, only this much counts.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// `since` advances in steps of about this much, which bounds what is remembered.
const STEP: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// For how long ticks have been committing, by the coordinators' steady clocks.
    served: Duration,
    /// Some commits of the last [`LAG`], by `served`.
    recent: VecDeque<(Duration, Time)>,
    old_enough: Time,
    /// Oldest first.
    windows: VecDeque<Window>,
    /// Whether a generation has begun since the last commit.
    interrupted: bool,
}

/// The time in which those whom one generation's start cut off can resume.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Window {
    since: Time,
    left: Duration,
}

impl Retention {
    pub fn interrupt(&mut self) {
        self.interrupted = true;
    }

    /// `gap` runs from the opening of the tick at `previous` to that of the one at `time`, if they share a generation.
    pub fn commit(&mut self, previous: Time, time: Time, gap: Duration) {
        // A generation that commits only once still counts for something.
        let gap = if self.interrupted { STEP } else { gap.min(LONGEST_GAP) };
        if std::mem::take(&mut self.interrupted) {
            // Only the ticks' times span coordinators. If they have jumped, windows still keep their last chance.
            let outage = Duration::from_millis(time.0 - previous.0);
            for window in &mut self.windows {
                window.left = window.left.saturating_sub(outage).max(window.left.min(LAST_CHANCE));
            }
            self.windows.push_back(Window { since: self.old_enough, left: RESUME_WINDOW });
        }
        self.windows.iter_mut().for_each(|window| window.left = window.left.saturating_sub(gap));
        self.windows.retain(|window| !window.left.is_zero());

        while let Some((_, time)) = self.recent.pop_front_if(|(at, _)| *at + LAG <= self.served) {
            self.old_enough = time;
        }
        self.served += gap;
        if self.recent.back().is_none_or(|(at, _)| *at + STEP <= self.served) {
            self.recent.push_back((self.served, time));
        }
    }

    pub fn since(&self) -> Time {
        self.windows.front().map_or(self.old_enough, |window| window.since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_MS: u64 = 100;

    /// Serves for `up_ms` and is out for `down_ms`, again and again. Gives each commit's time and `since`.
    fn flap(up_ms: u64, down_ms: u64) -> Vec<(u64, u64)> {
        let (mut retention, mut commits) = (Retention::default(), vec![(0, 0)]);
        let times = (TICK_MS..300_000).step_by(TICK_MS as usize).filter(|ms| ms % (up_ms + down_ms) >= down_ms);
        for ms in times {
            let (previous, _) = commits[commits.len() - 1];
            let gap_ms = if ms - previous == TICK_MS { TICK_MS } else { 0 };
            if gap_ms == 0 {
                retention.interrupt();
            }
            retention.commit(Time(previous), Time(ms), Duration::from_millis(gap_ms));
            commits.push((ms, retention.since().0));
        }
        commits
    }

    #[test]
    fn whoever_asks_within_fifteen_seconds_of_a_recovery_can_resume_even_if_it_must_wait_out_another_failure() {
        for (up_ms, down_ms) in [(30_000, 2_000), (5_000, 100), (3_000, 3_000), (1_000, 5_000), (9_000, 40_000)] {
            let commits = flap(up_ms, down_ms);
            for pair in commits.windows(2).filter(|pair| pair[1].0 - pair[0].0 > TICK_MS) {
                let (cut_off, ready) = (pair[0].0, pair[1].0);
                let served = commits.iter().find(|(time, _)| *time >= ready + 15_000);
                assert!(served.is_none_or(|(_, since)| *since <= cut_off.saturating_sub(2_000)), "{up_ms} {ready}");
            }
        }
    }

    #[test]
    fn if_the_fifteen_seconds_run_out_in_another_outage_up_to_four_are_left_after_it() {
        let commits = flap(9_000, 40_000);
        let since_at = |ms| commits.iter().find(|(time, _)| *time == ms).unwrap().1;
        // It is cut off at 49 s. The cluster is ready from 89 to 98 s, and again from 138 s.
        assert!(since_at(97_900) <= 47_000 && since_at(141_900) <= 47_000);
        assert!(since_at(142_100) > 49_000);
    }

    #[test]
    fn the_more_of_the_time_is_outage_the_fewer_ticks_are_kept() {
        let most_kept_ms = |commits: Vec<(u64, u64)>| {
            let kept = |at: usize| commits[..at].iter().rev().take_while(|(time, _)| *time > commits[at].1).count();
            (0..commits.len()).map(kept).max().unwrap() as u64 * TICK_MS
        };
        assert!(most_kept_ms(flap(5_000, 100)) < 20_000);
        assert!(most_kept_ms(flap(1_000, 5_000)) < 11_000);
        assert!(most_kept_ms(flap(100, 400)) < 20_000);
    }
}
