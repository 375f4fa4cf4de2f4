//! What a worker shows to readers.
//!
//! A question about one arrangement costs only that arrangement and those that it is made from. Readers that wait need
//! ask again only about what has [`Advanced`], so their number adds nothing to a step that leaves their views alone.

use std::collections::BTreeSet;

use repr::{ArrangementId, Time};

use super::Worker;
use crate::reader::Reader;
use crate::shards::Shards;

/// The arrangements whose [`Worker::frontier`] may have moved on.
#[derive(Debug, PartialEq, Eq)]
pub enum Advanced {
    These(BTreeSet<ArrangementId>),
    /// As when a tick ends, or the plan changes.
    Any,
}

impl Default for Advanced {
    fn default() -> Self {
        Self::These(BTreeSet::new())
    }
}

impl Advanced {
    pub(super) fn note(&mut self, id: ArrangementId) {
        if let Self::These(ids) = self {
            ids.insert(id);
        }
    }
}

impl Worker {
    /// What has advanced since the last call. That a view has failed through one of its inputs shows in the next tick.
    pub fn take_advanced(&mut self) -> Advanced {
        std::mem::take(&mut self.advanced)
    }

    /// The latest time at which an arrangement can be read, or `None` while it is unknown or not built.
    /// One that has failed can be read at any time, to learn why.
    pub fn frontier(&self, id: ArrangementId) -> Option<Time> {
        let shards = self.arrangements.get(id)?;
        let is_known =
            if shards.program.is_table() { self.loaded == *self.arrangements.owned } else { self.is_settled };
        if !is_known {
            return None;
        }
        let frontier = shards.complete_through().filter(|&time| time >= shards.readable_since);
        if frontier < Some(self.time) && self.failure(id).is_some() { Some(self.time) } else { frontier }
    }

    /// An arrangement as it is now, or `None` while it is unknown or not built.
    pub fn reader(&self, id: ArrangementId) -> Option<Reader> {
        let (frontier, shards) = (self.frontier(id)?, self.arrangements.get(id)?);
        let upstream = self.plan.upstream(id).into_iter().filter_map(|id| self.arrangements.get(id));
        let errors = upstream.filter(|shards| !shards.program.is_table()).map(Shards::errors);
        let rows = self.arrangements.rows(shards, shards.hot.clone());
        let since = shards.since().max(shards.staged().visible_through(shards.readable_since));
        Some(Reader { rows, since, frontier, errors: errors.collect(), failure: self.failure(id) })
    }

    /// The arrangements for which this worker stores error rows, present or past, and all that are made from them.
    pub fn views_with_errors(&self) -> BTreeSet<ArrangementId> {
        let mut views = BTreeSet::new();
        for id in self.arrangements.order() {
            let shards = &self.arrangements[id];
            let inherits = shards.program.inputs.iter().any(|input| views.contains(input));
            if inherits || !shards.program.is_table() && !shards.errors().is_empty() {
                views.insert(id);
            }
        }
        views
    }

    /// Why an arrangement, or else the nearest that it is made from, has failed.
    fn failure(&self, id: ArrangementId) -> Option<String> {
        let own_failure = |id| self.arrangements.get(id)?.own_failure();
        self.plan.upstream(id).into_iter().find_map(own_failure).map(str::to_owned)
    }
}
