//! How far an arrangement has come.
//!
//! The views that are in the tick share one frontier, so that a tick advances those which it leaves alone without visiting them.
//! A view must therefore be [halted](Shards::halt) before the end of a tick that it does not finish.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use repr::{ArrangementId, Time};

use super::{Arrangements, Shards, ViewState};

#[derive(Clone, Default)]
pub(super) struct SharedFrontier(Arc<AtomicU64>);

pub(super) enum Frontier {
    Own(Option<Time>),
    Shared(SharedFrontier),
}

impl Shards {
    /// The time through which it is complete, except in its backfills. `None` until its build has ended a pass.
    pub fn frontier(&self) -> Option<Time> {
        match &self.frontier {
            Frontier::Own(time) => *time,
            Frontier::Shared(shared) => Some(Time(shared.0.load(Relaxed))),
        }
    }

    /// Gives it a frontier of its own.
    pub fn set_frontier(&mut self, time: Time) {
        self.frontier = Frontier::Own(Some(time));
    }

    /// Keeps its frontier where it is, when that of the tick's views moves on.
    pub fn halt(&mut self) {
        self.frontier = Frontier::Own(self.frontier());
    }

    /// Says that a round has taken it to `time`.
    pub fn advance(&mut self, time: Time) {
        if let Frontier::Own(own) = &mut self.frontier {
            *own = Some(time);
        }
    }
}

impl Arrangements {
    /// The frontier of the views that are in the tick.
    pub fn live_frontier(&self) -> Time {
        Time(self.live_frontier.0.load(Relaxed))
    }

    pub fn set_live_frontier(&mut self, time: Time) {
        self.live_frontier.0.store(time.0, Relaxed);
    }

    /// Puts a view in the tick. It has come as far as the others there, unless this worker has a fault to tell of.
    pub fn make_live(&mut self, id: ArrangementId) {
        let (shared, time) = (self.live_frontier.clone(), self.live_frontier());
        let view = &mut self[id];
        view.view_state = ViewState::Live;
        if view.fault.is_none() {
            assert_eq!(view.frontier(), Some(time), "{id} would skip some ticks");
            view.frontier = Frontier::Shared(shared);
        }
    }
}
