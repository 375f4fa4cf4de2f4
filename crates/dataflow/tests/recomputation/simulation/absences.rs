//! Workers that miss generations and return, failures that follow each other closely, and tables that empty.

use dataflow::{Input, Step, Worker};
use rand::prelude::*;

use super::{Simulation, updates};
use crate::views::{BOUNDS, FACTS, World};

/// Tables fill for the first part of each period, and are empty for the rest. That is long enough for every key to
/// cool, and for the record of that to pass `since`.
const PERIOD_MS: u64 = 4_500;
const FILLING_MS: u64 = 2_000;

/// A worker that is paused or cut off, with all that it had.
pub struct Absent {
    worker: Worker,
    /// Its position among the workers.
    position: usize,
    /// How many ticks had been committed when it left.
    commits: usize,
}

impl Simulation<'_> {
    /// Whether to cut the generation short. Most such failures come before its first commit.
    pub(super) fn fails_early(&mut self) -> bool {
        let is_young = self.committed.len() == self.commits_on_entry;
        self.weather.absences && self.random.random_bool(if is_young { 0.03 } else { 0.015 })
    }

    /// Now and then lets a generation run until nothing moves, since the next failure would hide a deadlock.
    pub(super) fn look_for_deadlock(&mut self) {
        if self.weather.absences && self.random.random_bool(0.4) {
            while (0..self.workers.len()).filter(|&worker| self.step(worker) == Step::Busy).count() > 0 {}
            assert_eq!(self.rebuilding, 0, "the rebuild is stuck");
            assert!(self.uncommitted.iter().all(|tick| tick.done == self.workers.len()), "a tick is stuck");
        }
    }

    /// Swaps some workers for empty ones, and brings back some that left earlier. As in a node, one that returns is
    /// cleared only if ticks were committed without it.
    pub(super) fn come_and_go(&mut self) {
        let commits = self.committed.len();
        self.commits_on_entry = commits;
        for mut absent in std::mem::take(&mut self.absent) {
            if absent.commits != commits {
                absent.worker.clear();
            }
            if let Some(worker) = self.workers.get_mut(absent.position) {
                self.seen.returns += usize::from(absent.commits == commits);
                *worker = absent.worker;
            }
        }
        for (position, worker) in self.workers.iter_mut().enumerate() {
            if self.random.random_bool(0.25) {
                let worker = std::mem::replace(worker, Worker::new(self.weather.tuning));
                self.absent.push(Absent { worker, position, commits });
            }
        }
    }

    /// In the later part of each period, the input that retracts every row of the tables whose keys can be hot.
    pub(super) fn emptying(&self, world: &mut World) -> Option<Vec<Input>> {
        if !self.weather.absences || self.clock % PERIOD_MS < FILLING_MS {
            return None;
        }
        let mut inputs = Vec::new();
        for (table, rows) in [(FACTS, &mut world.facts), (BOUNDS, &mut world.bounds)] {
            let retractions = Vec::from_iter(std::mem::take(rows).into_iter().map(|(row, count)| (row, -count)));
            if !retractions.is_empty() {
                inputs.push(Input {
                    table,
                    updates: updates(&retractions),
                    presorted: None,
                    producer: "a".into(),
                    ordinal: 0,
                });
            }
        }
        Some(inputs)
    }
}
