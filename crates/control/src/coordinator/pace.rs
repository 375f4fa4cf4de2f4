//! Decides when the next tick opens.
//!
//! Input that finds the cluster idle gets a tick at once. Input that arrives while a tick is open shows that more is
//! coming, so it waits for company: the higher the rate and the larger the cluster, the longer. The wait grows as the
//! square root of the rate, so that a trickle stays fresh and a flood pays each tick's fixed costs only a few times a
//! second.

use std::time::Duration;

/// Subscribers see a new time this often even when nothing is written.
const IDLE_TICK: Duration = Duration::from_millis(250);
/// Times are whole milliseconds and rise strictly, so faster ticks would run ahead of the clocks.
const SHORTEST_TICK: Duration = Duration::from_millis(1);
/// How long before a long tick is expected to commit the next one opens.
const OVERLAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_secs(1);
const SMALL_WORKERS: u64 = 16;
/// The rate is averaged over about this long.
const MEMORY_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Pace {
    last_open: Option<Duration>,
    /// Set when a tick is wanted: true if the cluster was idle then.
    wanted_while_idle: Option<bool>,
    /// From open to commit, for the last tick.
    latency: Duration,
    updates_a_second: u64,
    updates_counted: u64,
    counted_at: Duration,
}

impl Pace {
    pub fn want(&mut self, idle: bool) {
        self.wanted_while_idle.get_or_insert(idle);
    }

    pub fn opened(&mut self, now: Duration) {
        (self.last_open, self.wanted_while_idle) = (Some(now), None);
    }

    /// `updates` counts from the start of the generation.
    pub fn committed(&mut self, now: Duration, latency: Duration, updates: u64) {
        let elapsed_ms = (now - self.counted_at).as_millis() as u64;
        let recent = self.updates_a_second.saturating_add(updates.saturating_sub(self.updates_counted));
        self.updates_a_second = recent.saturating_mul(MEMORY_MS) / (MEMORY_MS + elapsed_ms);
        self.updates_counted = self.updates_counted.max(updates);
        self.counted_at += Duration::from_millis(elapsed_ms);
        self.latency = latency;
    }

    /// When the next tick should open, as things stand. With a `backlog`, waiting would not make it any larger.
    pub fn next_open(&self, idle: bool, backlog: bool, workers: u64) -> Option<Duration> {
        let Some(last_open) = self.last_open else { return Some(Duration::ZERO) };
        let gap = match self.wanted_while_idle {
            None if idle => IDLE_TICK,
            None => return None,
            Some(true) => SHORTEST_TICK,
            Some(false) if backlog => SHORTEST_TICK,
            Some(false) => {
                // 40 ms at 50,000 updates a second a worker, and 195 ms at a million.
                let for_rate = Duration::from_millis(((self.updates_a_second / workers).isqrt() / 5).saturating_sub(5));
                // In a large cluster a tick is thousands of packets, however little it carries.
                let for_size = Duration::from_millis(workers.saturating_sub(SMALL_WORKERS) * 3 / 2);
                // Two open ticks overlap best when they are evenly staggered.
                let staggered = for_rate.max(for_size).max(self.latency / 2).clamp(SHORTEST_TICK, IDLE_TICK);
                // A long tick is nearly all round, and the next round can't start sooner by being opened sooner.
                if idle { staggered } else { staggered.max(self.latency.saturating_sub(OVERLAP).min(LONGEST_GAP)) }
            }
        };
        Some(last_open + gap)
    }
}
