//! Tells a node that writes have filled from one that is full of something else.
//!
//! Statements, large batches and views that are being built can all take a node past the mark for inserts, and all give
//! their memory back. Stopping every producer for them would free nothing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use dataflow::Worker;
use repr::ArrangementId;

use crate::memory::{Mark, Memory};

/// Weighing visits every arrangement, so it is not done for each step. A tick is seldom shorter when memory is short.
const WEIGHING_SPACING: Duration = Duration::from_millis(5);

/// What writes have added to one worker's arrangements since its node last had memory to spare.
#[derive(Default)]
pub struct Growth {
    /// Each arrangement's size at that time, or when it was built if that is later.
    first_bytes: BTreeMap<ArrangementId, usize>,
    weighed: Option<Instant>,
    grown_bytes: usize,
}

impl Growth {
    /// Gives the growth so far. To be called before each of the worker's steps.
    pub fn follow(&mut self, worker: &Worker, memory: &Memory) -> usize {
        if !memory.is_past(Mark::GreedyStatements) {
            *self = Self::default();
        } else if self.weighed.is_none_or(|weighed| weighed.elapsed() >= WEIGHING_SPACING) {
            let sizes = worker.stats().into_iter().map(|it| (it.id, it.spines.stored_bytes, it.built_share >= 1.0));
            self.weigh(sizes);
            self.weighed = Some(Instant::now());
        }
        self.grown_bytes
    }

    /// Takes each arrangement's size, and whether it is built.
    fn weigh(&mut self, sizes: impl Iterator<Item = (ArrangementId, usize, bool)>) {
        let earlier = std::mem::take(&mut self.first_bytes);
        let mut all_bytes = 0;
        for (id, bytes, _) in sizes.filter(|(.., is_built)| *is_built) {
            self.first_bytes.insert(id, earlier.get(&id).copied().unwrap_or(bytes));
            all_bytes += bytes;
        }
        self.grown_bytes = all_bytes.saturating_sub(self.first_bytes.values().sum());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_counts_only_for_what_it_gains_once_it_is_built() {
        let table = |bytes| (ArrangementId(16), bytes, true);
        let view = |bytes, is_built| (ArrangementId(17), bytes, is_built);
        let mut growth = Growth::default();
        let mut weigh = |sizes: &[_]| {
            growth.weigh(sizes.iter().copied());
            growth.grown_bytes
        };
        assert_eq!(weigh(&[table(100), view(10, false)]), 0);
        assert_eq!(weigh(&[table(105), view(900, true)]), 5);
        assert_eq!(weigh(&[table(105), view(930, true)]), 35);
        assert_eq!(weigh(&[table(107)]), 7);
    }
}
