//! Starts and ends the spells of hot keys, at the start of a tick.
//!
//! Each worker puts what it sees in the tick's first note, and all act on the merged note. Only views
//! that are in the tick are reviewed, so a spell never starts or ends at a time already computed.

use std::sync::Arc;

use trace::Time;

use super::Tuning;
use crate::hot;
use crate::round::Note;
use crate::shards::{Shards, Shelf, Standing};

/// Spread keys are weighed at one review in this many.
const REVIEWS_PER_COOLING: u64 = 100;

/// The review that falls due between two ticks.
#[derive(Clone, Copy)]
pub(super) struct Review {
    time: Time,
    /// If spread keys are weighed: the time before which their spells must have started.
    cooling: Option<Time>,
    workers: u32,
}

impl Review {
    pub fn due(previous: Time, time: Time, workers: u32, tuning: Tuning) -> Option<Review> {
        let passes = |period_ms: u64| previous.0 / period_ms != time.0 / period_ms;
        let period_ms = tuning.review_ms.max(1);
        let cooling_ms = period_ms.saturating_mul(REVIEWS_PER_COOLING);
        let cooling = passes(cooling_ms).then_some(Time(time.0.saturating_sub(cooling_ms)));
        passes(period_ms).then_some(Review { time, cooling, workers })
    }

    pub fn write(self, note: &mut Note, tuning: Tuning, shelf: &Shelf) {
        for (id, shards) in shelf.iter().filter(|(_, shards)| is_reviewed(shards)) {
            if self.workers > 1 {
                let rows = shards.rows(shards.hot.clone());
                let seen = hot::review(&rows, self.time, tuning.hot_updates, self.workers, self.cooling.is_some());
                note.hot.extend(seen.hot.into_iter().map(|place| (id, place)));
                note.warm.extend(seen.warm.into_iter().map(|place| (id, place)));
            }
            if self.cooling.is_some() && !shards.hot.is_empty() {
                note.kept_since.insert(id, shards.since());
            }
        }
    }

    pub fn act(self, note: &Note, shelf: &mut Shelf) {
        for id in shelf.order() {
            let shards = &mut shelf[id];
            if !is_reviewed(shards) {
                continue;
            }
            if let Some((settled, &since)) = self.cooling.zip(note.kept_since.get(&id)) {
                let hot = Arc::make_mut(&mut shards.hot);
                hot.forget(since);
                hot.cool(self.time, settled, |place| note.warm.contains(&(id, place)));
            }
            for &(_, place) in note.hot.range((id, 0)..=(id, u64::MAX)) {
                Arc::make_mut(&mut shards.hot).start(place, self.time, self.workers);
            }
        }
    }
}

fn is_reviewed(shards: &Shards) -> bool {
    shards.program.may_spread && matches!(shards.standing, Standing::Live { .. })
}
