//! Remembers the long pauses between ticks, such as outages.
//!
//! A view of the clock is read as of the last tick before the time that is asked for. To retain a time, it must
//! therefore retain that tick. Between two ticks that a worker knows of, with none that it has seen, it takes all the
//! time for a pause. Of the time before it started, it knows the last tick of each generation.

use std::collections::VecDeque;

use repr::Time;

/// Ticks that are closer together are not remembered, and every time is taken to be this long after a tick.
const MIN_PAUSE_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Pauses {
    last_tick: Time,
    /// The ticks before and after each, oldest first.
    between: VecDeque<(Time, Time)>,
}

impl Pauses {
    /// Ticks are noted in order. One that is not later than the last changes nothing.
    pub fn note_tick(&mut self, time: Time) {
        if time.0.saturating_sub(self.last_tick.0) > MIN_PAUSE_MS {
            self.between.push_back((self.last_tick, time));
        }
        self.last_tick = self.last_tick.max(time);
    }

    /// Forgets the pauses that ended more than `retain_ms` before `time`.
    pub fn trim(&mut self, time: Time, retain_ms: u64) {
        while self.between.pop_front_if(|(_, end)| end.0.saturating_add(retain_ms) < time.0).is_some() {}
    }

    /// A time that is no later than the last tick at or before `time`.
    pub fn before_last_tick(&self, time: Time) -> Time {
        let usual = Time(time.0.saturating_sub(MIN_PAUSE_MS));
        let next = self.between.partition_point(|(_, end)| *end <= time);
        self.between.get(next).map_or(usual, |(start, _)| usual.min(*start))
    }
}
