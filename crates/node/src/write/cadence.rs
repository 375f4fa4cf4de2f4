//! Tells a producer that streams from one that waits for its acknowledgements.
//!
//! Producers don't say how far ahead of their acknowledgements they are willing to be. So one is taken to wait whenever it
//! is as far ahead as it has been seen to go, which is its *window*. A wrong guess costs a tick, or one beat's delay.
//!
//! While ticks are quick, even a producer that never waits is never far ahead. So one that keeps reaching its window is put
//! on *trial*: an acknowledgement is kept back, though its batch takes effect as ever. A stream then shows a window that
//! ticks on the beat never reach, and is not tried again.

use std::time::{Duration, Instant};

use control::{STREAMING_TICK, Urgency};

/// Short streams are spared a trial.
const MIN_BATCHES_FOR_TRIAL: u64 = 16;
const FIRST_TRIAL_AFTER: Duration = Duration::from_secs(2);
/// Each pause between trials is four times the last, up to this. They then cost a producer that waits under 1% of its time.
const MAX_TRIAL_SPACING: Duration = Duration::from_secs(32);
/// A trial lasts a beat, and goes on for this long if the producer has not stopped. That is over twice the usual wait.
const LONG_TRIAL: Duration = STREAMING_TICK.saturating_mul(3);
/// A producer that has sent nothing for this long has stopped.
pub const STOP: Duration = STREAMING_TICK.checked_div(2).unwrap();
/// A window shrinks once its producer has stopped for so many acknowledgements in a row. One could be a hiccup.
const STOPS_TO_SHRINK: u32 = 2;

pub(super) struct Cadence {
    window: usize,
    batches: u64,
    /// When the last batch came, and how far ahead it was.
    last: (Instant, usize),
    stops: u32,
    /// When it last asked for a tick.
    asked: Instant,
    next_trial: Instant,
    trial_spacing: Duration,
    trial: Option<Trial>,
}

#[derive(Clone, Copy)]
struct Trial {
    end: Instant,
    is_long: bool,
    /// The window at its start.
    window: usize,
}

/// What to do with a batch.
pub(super) struct Verdict {
    /// `None` if it waits for the beat.
    pub urgency: Option<Urgency>,
    pub acknowledge_after: Option<Instant>,
}

impl Cadence {
    pub fn new(now: Instant) -> Self {
        Self {
            window: 0,
            batches: 0,
            last: (now, 0),
            stops: 0,
            asked: now,
            next_trial: now + FIRST_TRIAL_AFTER,
            trial_spacing: FIRST_TRIAL_AFTER,
            trial: None,
        }
    }

    /// Whether it has sent for some beats without once asking for a tick.
    pub fn is_streaming(&self) -> bool {
        self.stops == 0 && self.last.0 >= self.asked + LONG_TRIAL
    }

    /// Takes note of a batch, with which `ahead` are not acknowledged. If it `was_kept_waiting`, the silence before it was this node's.
    pub fn observe(&mut self, now: Instant, ahead: usize, was_kept_waiting: bool) -> Verdict {
        let (last_came, last_ahead) = std::mem::replace(&mut self.last, (now, ahead));
        let silence = if was_kept_waiting { Duration::ZERO } else { now - last_came };
        if ahead <= last_ahead {
            self.stops = if silence >= STOP { self.stops.saturating_add(1) } else { 0 };
            if self.stops >= STOPS_TO_SHRINK {
                self.window = last_ahead;
            }
        }
        self.window = self.window.max(ahead);
        self.batches += 1;
        let is_at_window = ahead == self.window;
        let ended = self.trial.take_if(|trial| now >= trial.end);
        let goes_on = ended.is_some_and(|trial| !trial.is_long && self.window > trial.window && silence < STOP);
        let is_due = is_at_window && now >= self.next_trial && self.batches > MIN_BATCHES_FOR_TRIAL;
        let acknowledge_after = (goes_on || is_due).then(|| self.begin_trial(now, goes_on));
        let urgency = match () {
            // No tick would bring its answer sooner. But one that has stopped must have it when the trial ends.
            () if is_at_window && self.trial.is_none_or(|trial| ahead <= trial.window) => Some(Urgency::Awaited),
            // A cluster with no other input need not keep it for the beat, and may be resting.
            () if silence >= STREAMING_TICK => Some(Urgency::Background),
            () => None,
        };
        self.asked = if urgency.is_some() { now } else { self.asked };
        Verdict { urgency, acknowledge_after }
    }

    /// Says when it ends.
    fn begin_trial(&mut self, now: Instant, is_long: bool) -> Instant {
        let end = now + if is_long { LONG_TRIAL } else { STREAMING_TICK };
        if !is_long {
            self.trial_spacing = MAX_TRIAL_SPACING.min(4 * self.trial_spacing);
            self.next_trial = now + self.trial_spacing;
        }
        self.trial = Some(Trial { end, is_long, window: self.window });
        end
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    struct Stream {
        cadence: Cadence,
        now: Instant,
        tick_takes: Duration,
    }

    impl Stream {
        fn new(tick_ms: u64) -> Self {
            let now = Instant::now();
            Self { cadence: Cadence::new(now), now, tick_takes: Duration::from_millis(tick_ms) }
        }

        /// Sends a batch every `period_ms` while it is less than `window` ahead. Gives the number of batches, and of ticks off the beat.
        fn run(&mut self, period_ms: u64, window: usize, seconds: u64) -> (u64, u64) {
            let (mut batches, mut ticks, mut due_ms) = (0, 0, 0);
            // When each batch commits, once it has a tick, and when it may be acknowledged.
            let mut unanswered = VecDeque::<(Option<Instant>, Option<Instant>)>::new();
            for ms in 0..seconds * 1000 {
                self.now += Duration::from_millis(1);
                let now = Some(self.now);
                while unanswered.pop_front_if(|(at, after)| at.is_some() && now >= *at.max(after)).is_some() {}
                let mut is_awaited = false;
                if ms >= due_ms && unanswered.len() < window {
                    let verdict = self.cadence.observe(self.now, unanswered.len() + 1, false);
                    unanswered.push_back((None, verdict.acknowledge_after));
                    is_awaited = verdict.urgency == Some(Urgency::Awaited);
                    (batches, ticks, due_ms) = (batches + 1, ticks + u64::from(is_awaited), ms + period_ms);
                }
                if is_awaited || u128::from(ms) % STREAMING_TICK.as_millis() == 0 {
                    unanswered.iter_mut().for_each(|(at, _)| _ = at.get_or_insert(self.now + self.tick_takes));
                }
            }
            (batches, ticks)
        }
    }

    #[test]
    fn a_producer_that_never_waits_soon_adds_no_tick_to_the_beat() {
        for (period_ms, tick_ms) in [(5, 5), (50, 5), (50, 200), (100, 60)] {
            let mut stream = Stream::new(tick_ms);
            stream.run(period_ms, usize::MAX, 4);
            assert_eq!(stream.run(period_ms, usize::MAX, 60), (60_000 / period_ms, 0));
            assert!(stream.cadence.is_streaming());
        }
    }

    #[test]
    fn a_producer_that_waits_is_hardly_held_up_though_it_once_streamed() {
        for (window, streamed_s) in [(1, 0), (1, 4), (4, 0), (4, 4), (20, 0)] {
            let mut stream = Stream::new(5);
            stream.run(1, usize::MAX, streamed_s);
            let (batches, _) = stream.run(10, window, 40);
            assert!(batches >= 3800, "a window of {window} sent {batches} of 4,000 batches");
            assert!(!stream.cadence.is_streaming());
        }
    }

    #[test]
    fn a_stream_that_is_read_once_a_beat_is_not_taken_to_have_stopped() {
        let mut stream = Stream::new(5);
        stream.run(50, usize::MAX, 4);
        for beat in 1..20 {
            let now = stream.now + beat * STREAMING_TICK;
            assert!((1..=5).all(|ahead| stream.cadence.observe(now, ahead, true).urgency.is_none()));
        }
    }
}
