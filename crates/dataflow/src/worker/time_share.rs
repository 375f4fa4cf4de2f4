//! Divides a worker's time between its ticks and its background rounds.
//!
//! Background rounds get all the time in which a tick waits. On a worker that never waits they still get a few steps
//! for each tick, though no more time than the tick has, so that builds end and other views stay fresh. While a view is recovering from a change of owners, its
//! readers are waiting already, and the rounds get as much time as the ticks.

use std::time::Duration;

/// Background rounds get a turn for each so many updates of a tick's input, and one step in `TURN_SPACING` takes one.
const UPDATES_PER_TURN: usize = 8_000;
const TURN_SPACING: u64 = 3;

/// What a step was spent on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    Tick,
    AheadOfTick,
    WhileTickWaits,
}

/// The account of one tick.
#[derive(Default)]
pub(super) struct TimeShare {
    /// In the whole generation.
    steps: u64,
    /// The steps that background rounds may still take ahead of the tick.
    turns: usize,
    is_recovering: bool,
    tick_cpu: Duration,
    background_cpu: Duration,
}

impl TimeShare {
    pub fn begin_tick(&mut self, input_updates: usize, is_recovering: bool) {
        let turns = 1 + input_updates / UPDATES_PER_TURN;
        *self = TimeShare { steps: self.steps, turns, is_recovering, ..TimeShare::default() };
    }

    /// Counts a step, and says whether a background round may have it though the tick could use it.
    pub fn puts_background_first(&mut self) -> bool {
        self.steps += 1;
        let has_turn =
            self.turns > 0 && self.background_cpu <= self.tick_cpu && self.steps.is_multiple_of(TURN_SPACING);
        self.turns -= usize::from(has_turn);
        has_turn || self.is_recovering && self.background_cpu < self.tick_cpu
    }

    pub fn charge(&mut self, turn: Turn, cpu: Duration) {
        match turn {
            Turn::Tick => self.tick_cpu += cpu,
            Turn::AheadOfTick | Turn::WhileTickWaits => self.background_cpu += cpu,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The steps of 10 ms that background rounds get beside a tick of 200 ms that never waits.
    fn background_steps(is_recovering: bool) -> usize {
        let mut share = TimeShare::default();
        share.begin_tick(0, is_recovering);
        let mut steps = 0;
        for _ in 0..2_000 {
            while share.puts_background_first() {
                share.charge(Turn::AheadOfTick, Duration::from_millis(10));
                steps += 1;
            }
            share.charge(Turn::Tick, Duration::from_micros(100));
        }
        steps
    }

    #[test]
    fn a_recovery_gets_half_of_a_busy_worker_and_a_build_one_step_of_a_small_tick() {
        assert_eq!(background_steps(true), 20);
        assert_eq!(background_steps(false), 1);
    }
}
