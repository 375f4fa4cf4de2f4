//! Workers that run short of memory at any step, and so empty views.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use dataflow::{Shortage, StepMemory};
use rand::prelude::*;

use super::{Seen, Simulation, Weather};
use crate::views::View;

const TICKS: usize = 50;
/// Longer than any view waits to be built again.
const RETRY_MS: u64 = 400_000;
/// A batch or two of a few rows.
const TIGHT_WORK_BYTES: usize = 1_500;

/// Is asked by every step of a view.
#[derive(Default)]
pub struct Fickle {
    refusal_odds: f64,
    /// Whether work is cut very small, and views are tried again as soon as there is room.
    is_tight: bool,
    is_short: AtomicBool,
    is_over: AtomicBool,
}

impl StepMemory for Fickle {
    fn grant(&self, granted_bytes: usize, _: usize) -> bool {
        granted_bytes > 0 || !self.is_short.load(Relaxed)
    }

    fn release(&self, _: usize) {}

    fn free_bytes(&self) -> usize {
        0
    }

    fn work_bytes(&self) -> usize {
        if self.is_tight { TIGHT_WORK_BYTES } else { usize::MAX }
    }

    fn is_at_ease(&self) -> bool {
        self.is_tight && !self.is_short.load(Relaxed)
    }
}

impl Simulation<'_> {
    pub fn run_with_shortages(
        seed: u64,
        weather: Weather,
        is_tight: bool,
        definitions: &'static [View],
        seen: &mut Seen,
    ) {
        Simulation::new(seed, weather, definitions, seen).run_short_of_memory(is_tight);
    }

    pub(super) fn run_short_of_memory(&mut self, is_tight: bool) {
        let refusal_odds = *[0.0003, 0.002, 0.01].choose(&mut self.random).unwrap();
        let memory = Arc::new(Fickle { refusal_odds, is_tight, ..Fickle::default() });
        self.memory = Some(memory.clone());
        self.new_generation();
        while self.committed.len() <= TICKS {
            let commits = self.committed.len();
            self.act();
            if self.committed.len() > commits {
                self.check_all();
                self.clock += if self.random.random_bool(0.15) { RETRY_MS } else { 0 };
            }
        }
        memory.is_over.store(true, Relaxed);
        // Each view that is built again may let the next one try.
        for _ in 0..3 {
            self.settle();
            self.clock += RETRY_MS;
            self.open();
        }
        self.check_caught_up();
    }

    fn check_all(&mut self) {
        let times = Vec::from_iter(self.committed.iter().rev().take(2).map(|world| repr::Time(world.now as u64)));
        for view in self.views.clone().into_keys() {
            times.iter().for_each(|&time| _ = self.check(view, time));
        }
    }

    /// Decides whether a worker's next step is refused, or it must give up a view before that.
    pub(super) fn run_short(&mut self, worker: usize) {
        let Some(memory) = &self.memory else { return };
        let odds = if memory.is_over.load(Relaxed) { 0.0 } else { memory.refusal_odds };
        memory.is_short.store(self.random.random_bool(odds), Relaxed);
        self.workers[worker].limit_steps(memory.clone());
        if self.random.random_bool(odds / 8.0) {
            self.workers[worker].shed(Shortage { share_bytes: 0, is_acute: true, can_spill: false }, |_| None);
        }
    }
}
