//! Tells a producer that streams from one that waits for its acknowledgements.
//!
//! Producers don't say how far ahead of their acknowledgements they are willing to be. So one is taken to wait whenever it
//! is as far ahead as it has been seen to go, which is its *window*. A wrong guess costs a tick, or one tick's delay.

use std::time::Duration;

use control::{STREAMING_TICK, Urgency};

/// While ticks are quick, even a producer that never waits is never ahead. So this often all are held up for one tick,
/// together, by the wall clock. It costs one that does wait a fiftieth of its time.
const TRIAL_PERIOD: Duration = Duration::from_secs(8);
/// A stream is spared that until it has sent so many batches.
const MIN_BATCHES_FOR_TRIAL: u64 = 16;
/// A window shrinks once its producer has stopped for so many acknowledgements in a row. One could be a hiccup.
const STOPS_TO_SHRINK: u32 = 2;

#[derive(Default)]
pub(super) struct Cadence {
    window: usize,
    batches: u64,
    /// When the last batch came, and how far ahead it was.
    last: (Duration, usize),
    stops: u32,
}

impl Cadence {
    /// Takes note of a batch that comes at the wall time `now`. With it, `ahead` batches are not acknowledged.
    pub fn observe(&mut self, now: Duration, ahead: usize) -> Urgency {
        let (last_came, last_ahead) = std::mem::replace(&mut self.last, (now, ahead));
        if ahead <= last_ahead {
            let had_stopped = now.saturating_sub(last_came) >= STREAMING_TICK / 2;
            self.stops = if had_stopped { self.stops.saturating_add(1) } else { 0 };
            if self.stops >= STOPS_TO_SHRINK {
                self.window = last_ahead;
            }
        }
        self.window = self.window.max(ahead);
        self.batches += 1;
        let is_on_trial = self.batches > MIN_BATCHES_FOR_TRIAL
            && now.as_millis() % TRIAL_PERIOD.as_millis() < STREAMING_TICK.as_millis();
        if ahead < self.window || is_on_trial { Urgency::Streamed } else { Urgency::Awaited }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_MS: u64 = 5;

    /// Runs a producer that sends a batch every `period_ms` while it is less than `window` ahead, from second `from` to
    /// second `until`. Gives the number of batches and of ticks.
    fn run(cadence: &mut Cadence, period_ms: u64, window: usize, [from, until]: [u64; 2]) -> (u64, u64) {
        let (mut batches, mut ticks) = (0, 0);
        let (mut queued, mut in_tick) = (0, 0);
        let (mut opened_ms, mut due_ms) = (from * 1000, from * 1000);
        let mut wanted = None;
        for now_ms in from * 1000..until * 1000 {
            if now_ms >= opened_ms + TICK_MS {
                in_tick = 0;
            }
            if now_ms >= due_ms && queued + in_tick < window {
                queued += 1;
                batches += 1;
                due_ms = now_ms + period_ms;
                wanted = wanted.max(Some(cadence.observe(Duration::from_millis(now_ms), queued + in_tick)));
            }
            let has_waited = Duration::from_millis(now_ms - opened_ms) >= STREAMING_TICK;
            if in_tick == 0 && wanted.take_if(|urgency| *urgency == Urgency::Awaited || has_waited).is_some() {
                in_tick = std::mem::take(&mut queued);
                opened_ms = now_ms;
                ticks += 1;
            }
        }
        (batches, ticks)
    }

    #[test]
    fn a_producer_that_never_waits_comes_to_share_its_ticks() {
        let mut cadence = Cadence::default();
        run(&mut cadence, 50, usize::MAX, [1, 17]);
        let (batches, ticks) = run(&mut cadence, 50, usize::MAX, [17, 27]);
        assert!(batches == 200 && ticks <= 70, "{batches} batches took {ticks} ticks");
    }

    #[test]
    fn a_producer_that_waits_is_hardly_held_up_though_it_once_streamed() {
        for window in [1, 4] {
            let mut cadence = Cadence::default();
            run(&mut cadence, 1, usize::MAX, [1, 2]);
            let (batches, _) = run(&mut cadence, 10, window, [2, 42]);
            assert!(batches >= 3800, "a window of {window} sent {batches} of 4,000 batches");
        }
    }
}
