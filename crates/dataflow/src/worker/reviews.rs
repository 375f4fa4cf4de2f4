//! Starts and ends the spells of hot keys, between two ticks.
//!
//! Each worker puts what it sees in a tick's first note, and all act on the merged note before the next tick, whose
//! input is then the first to be placed anew. Only arrangements that are in the tick are reviewed, so a spell never
//! starts or ends at a time already computed.

use std::sync::Arc;

use trace::Time;

use super::Tuning;
use crate::fault::Result;
use crate::hot::{self, HotKeys};
use crate::round::Note;
use crate::shards::{Part, Shards, Shelf, Standing};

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
            let rows = shelf.rows(shards, shards.hot.clone());
            let weights = (self.workers > 1).then(|| hot::weigh(&rows, self.time, tuning.hot_updates));
            note.weights.extend(weights.filter(|weights| *weights != Default::default()).map(|weights| (id, weights)));
            if self.cooling.is_some() && !shards.hot.is_empty() {
                let is_warm = hot::is_warm(&rows, self.time, tuning.hot_updates);
                note.warm.extend(shards.hot.current().filter(|&home| is_warm(home)).map(|home| (id, home)));
                note.kept_since.insert(id, shards.since());
            }
        }
    }

    /// Starts and ends spells at `time`, which is that of the tick after the one that brought `note`.
    pub fn act(self, note: &Note, time: Time, shelf: &mut Shelf) {
        for id in shelf.order() {
            let shards = &mut shelf[id];
            if !is_reviewed(shards) {
                continue;
            }
            if let Some((settled, &since)) = self.cooling.zip(note.kept_since.get(&id)) {
                let hot = Arc::make_mut(&mut shards.hot);
                hot.forget(since);
                hot.cool(time, settled, |place| note.warm.contains(&(id, place)));
                hot.widen(time, self.workers);
            }
            for place in note.weights.get(&id).map(|weights| weights.hot(&shards.hot)).unwrap_or_default() {
                Arc::make_mut(&mut shards.hot).start(place, time, self.workers);
            }
        }
    }
}

fn is_reviewed(shards: &Shards) -> bool {
    shards.program.may_spread && matches!(shards.standing, Standing::Live { .. })
}

/// Puts the spells that this worker knows of in a rebuild's first note: a view's from memory, and a table's from its
/// record. The record forgets spells along with its history, so no worker may keep the table readable for longer.
pub(super) fn recall(note: &mut Note, start: Time, shelf: &Shelf) -> Result<()> {
    for (id, shards) in shelf.iter().filter(|(_, shards)| shards.program.may_spread) {
        let spells = if shards.program.is_table() {
            note.floors.insert(id, shards.since());
            hot::record::read(&shards.snapshot(Part::SPELLS), start)?
        } else {
            HotKeys::clone(&shards.hot)
        };
        note.spells.extend((!spells.is_empty()).then_some((id, spells)));
    }
    Ok(())
}
