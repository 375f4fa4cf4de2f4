//! Paces the copying and loading that follow a failure or a move, so that they take only what ticks and readers leave.
//!
//! Every tick waits for every machine, and unchecked this work takes all the cores of those that it falls on. So it starts
//! at a modest rate, which rises while the machine has idle cores and falls as soon as it has none. It never falls below
//! that start, which bounds the time of a repair.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// At this rate a worker's share of a lost machine is copied in about 20 s, for a quarter of a slow core.
const MIN_BYTES_PER_S_A_WORKER: f64 = 24e6;
const MAX_TIMES_MIN: f64 = 64.0;
const REVIEW_PERIOD: Duration = Duration::from_millis(500);
/// Idleness is measured over four periods, so the rate must not grow much in that time.
const GROWTH: f64 = 1.2;
/// Barriers leave some of the cores idle even on a machine that holds all others up.
const MIN_IDLE_PERCENT: u32 = 35;
/// What has gone unused for this long is lost, and so is what was learnt.
const MEMORY: Duration = Duration::from_secs(1);

/// One for each node. What it sends, receives and loads all count.
pub(super) struct Throttle {
    min_bytes_per_s: f64,
    state: Mutex<State>,
}

struct State {
    bytes_per_s: f64,
    /// When all the work so far will have been paid for.
    paid_at: Instant,
    reviewed: Instant,
}

impl Throttle {
    pub fn new(now: Instant, workers: usize) -> Self {
        let min_bytes_per_s = MIN_BYTES_PER_S_A_WORKER * workers.max(1) as f64;
        Self { min_bytes_per_s, state: Mutex::new(State { bytes_per_s: min_bytes_per_s, paid_at: now, reviewed: now }) }
    }

    /// Counts `bytes` of work, and says how long to wait before any more.
    pub fn charge(&self, now: Instant, bytes: usize, idle_percent: u32) -> Duration {
        let mut state = self.state.lock();
        if now > state.paid_at + MEMORY {
            *state = State { bytes_per_s: self.min_bytes_per_s, paid_at: now, reviewed: now };
        } else if now >= state.reviewed + REVIEW_PERIOD {
            let factor = if idle_percent >= MIN_IDLE_PERCENT { GROWTH } else { 0.5 };
            let times_min = (factor * state.bytes_per_s / self.min_bytes_per_s).clamp(1.0, MAX_TIMES_MIN);
            (state.bytes_per_s, state.reviewed) = (times_min * self.min_bytes_per_s, now);
        }
        let cost = Duration::from_secs_f64(bytes as f64 / state.bytes_per_s);
        state.paid_at += cost;
        state.paid_at.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The megabytes that are let through in each second, on a machine with so much idle time.
    fn rates(idle_percents: &[u32]) -> Vec<u32> {
        let start = Instant::now();
        let (throttle, mut now) = (Throttle::new(start, 2), start);
        let mut rates = vec![0; idle_percents.len()];
        while let second = (now - start).as_secs() as usize
            && let Some(&idle_percent) = idle_percents.get(second)
        {
            now += throttle.charge(now, 1_000_000, idle_percent);
            rates[second] += 1;
        }
        rates
    }

    #[test]
    fn a_busy_machine_keeps_to_the_least_rate() {
        assert!(rates(&[0; 10]).iter().all(|rate| (47..=49).contains(rate)));
    }

    #[test]
    fn the_rate_rises_while_cores_are_idle_and_falls_sooner_than_it_rose() {
        let rates = rates(&[80, 80, 80, 80, 80, 80, 10, 10, 10]);
        assert!(rates[5] > 300 && rates[8] < 50, "{rates:?}");
    }

    #[test]
    fn a_quiet_spell_earns_no_burst() {
        let start = Instant::now();
        let wait = Throttle::new(start, 1).charge(start + Duration::from_secs(60), 24_000_000, 100);
        assert_eq!(wait, Duration::from_secs(1));
    }
}
