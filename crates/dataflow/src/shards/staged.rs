//! Gives tables' spines the spans of their staged writes.
//!
//! The plan says when a span opens. It closes within the tick that publishes it, so that views follow in that tick. The next plan
//! says the same if the tick commits, and the last one opens the span again if it does not.

use repr::{StagedSpans, Time};

use super::{Arrangements, Shards};
use crate::part::Part;
use crate::plan::Plan;

impl Shards {
    pub fn staged(&self) -> &StagedSpans {
        self.spines[Part::ROWS.index()].staged()
    }

    /// Has all that is staged take effect at `time`.
    pub fn publish(&mut self, time: Time) {
        self.spines_and_caches_mut().for_each(|spine| spine.set_staged(spine.staged().closed_at(time)));
    }
}

impl Arrangements {
    pub(super) fn follow_staged_spans(&mut self, plan: &Plan) {
        for (id, spans, forgotten_through) in plan.staged_spans() {
            for spine in self.get_mut(id).into_iter().flat_map(Shards::spines_and_caches_mut) {
                // A view may lag by more than the plan remembers.
                let forgotten = spine.staged().all().iter().filter(|span| span.until <= forgotten_through);
                spine.set_staged(forgotten.chain(spans.all()).copied().collect());
            }
        }
    }

    /// Gives up the history that has spans which `plan` no longer lists. Shards that are loaded would be read without them.
    pub fn drop_history_of_forgotten_spans(&mut self, plan: &Plan) {
        for (id, _, forgotten_through) in plan.staged_spans() {
            self.get_mut(id).into_iter().for_each(|table| table.set_since(forgotten_through));
        }
    }
}
