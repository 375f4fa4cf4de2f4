//! Turns what a node observes of itself into the [`Measurements`] that it publishes.
//!
//! The node keeps its own account of the time that it has cost the ticks. So a new coordinator knows as much as the last,
//! and a stall that all have shared stays in all their accounts, however soon some came out of it.

use std::time::Duration;

use crate::clock::{BEAT, PERIOD, SLOW, SLOW_ROUND_TRIP, WINDOW};
use crate::{Delay, Delays, Measurements};

/// What a node observes in one beat.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    /// Without the pauses, the round trip and the delays.
    pub figures: Measurements,
    pub paused: Duration,
    /// The age of the oldest sync under way.
    pub syncing_for: Duration,
}

#[derive(Default)]
pub(super) struct Gauges {
    pub latest: Measurements,
    /// With the uptime at which it was taken.
    last: (Duration, Sample),
    published_at: Duration,
    paused_share: f64,
}

impl Gauges {
    /// Says whether to publish the result now.
    pub fn take(&mut self, uptime: Duration, sample: Sample, round_trip: Duration) -> bool {
        let (last_uptime, last) = std::mem::replace(&mut self.last, (uptime, sample));
        let elapsed = uptime - last_uptime;
        let if_slow = |time: Duration| if time >= SLOW { time } else { Duration::ZERO };
        let paused = if_slow(sample.paused);
        let kept = 1.0 - elapsed.div_duration_f64(WINDOW).min(1.0);
        self.paused_share = (kept * self.paused_share + paused.div_duration_f64(WINDOW)).min(1.0);

        // A slow sync counts from its start. But neither a disk nor a link is charged for a pause of the process.
        let awake = elapsed.min(2 * BEAT);
        let is_same_sync = sample.syncing_for > last.syncing_for && last.syncing_for >= SLOW;
        let syncing = if is_same_sync { awake } else { if_slow(sample.syncing_for).min(SLOW + awake) };
        let travelling = if round_trip >= SLOW_ROUND_TRIP { awake } else { Duration::ZERO };
        let before = self.latest.delays;
        let next = |delay: Delay, cost| delay.after(elapsed, cost);
        let delays = Delays {
            pauses: next(before.pauses, paused),
            disk: next(before.disk, syncing),
            link: next(before.link, travelling),
        };
        let (paused_percent, round_trip_ms) = ((100.0 * self.paused_share) as u32, round_trip.as_millis() as u32);
        let has_news =
            sample.figures.loaded_shards != self.latest.loaded_shards || !(paused + syncing + travelling).is_zero();
        self.latest = Measurements { paused_percent, round_trip_ms, delays, ..sample.figures };

        let is_due = has_news || uptime >= self.published_at + PERIOD;
        self.published_at = if is_due { uptime } else { self.published_at };
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delays after one beat for each of these pauses and ages of a sync, in milliseconds.
    fn delays_ms(beats: impl IntoIterator<Item = (u64, u64)>) -> [u128; 2] {
        let (mut gauges, mut uptime) = (Gauges::default(), Duration::ZERO);
        for (paused, syncing_for) in beats.into_iter().map(|it| <[_; 2]>::from(it).map(Duration::from_millis).into()) {
            uptime += BEAT + paused;
            gauges.take(uptime, Sample { paused, syncing_for, ..Sample::default() }, Duration::ZERO);
        }
        [gauges.latest.delays.pauses, gauges.latest.delays.disk].map(|delay| delay.get().as_millis())
    }

    #[test]
    fn a_slow_sync_counts_from_its_start_and_a_quick_one_not_at_all() {
        assert_eq!(delays_ms((1..=8).map(|beat| (0, 100 * beat))), [0, 800]);
        assert_eq!(delays_ms([(150, 190); 50]), [0, 0]);
    }

    #[test]
    fn a_disk_is_not_charged_for_a_pause_of_its_process() {
        assert_eq!(delays_ms([(0, 1), (5000, 5101)]), [4980, 0]);
    }
}
