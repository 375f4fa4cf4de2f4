//! What a worker shows to readers.
//!
//! A view's errors are kept in the views that it is made from, which are saved, restored and compacted each by itself. So it can
//! be read only at the times that all of those have.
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
        self.frontier_with(self.arrangements.get(id)?, &self.upstream_views(id))
    }

    /// An arrangement as it is now, or `None` while it is unknown or not built.
    pub fn reader(&self, id: ArrangementId) -> Option<Reader> {
        let (shards, views) = (self.arrangements.get(id)?, self.upstream_views(id));
        let own_since = shards.since().max(shards.staged().visible_through(shards.readable_since));
        Some(Reader {
            frontier: self.frontier_with(shards, &views)?,
            since: views.iter().map(|view| view.since()).fold(own_since, Time::max),
            rows: self.arrangements.rows(shards, shards.hot.clone()),
            errors: views.iter().map(|view| view.errors()).collect(),
            failure: failure(&views).map(str::to_owned),
            follows_the_clock: views.iter().any(|view| view.program.follows_the_clock()),
        })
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

    /// `id` and all that it is made from, the nearest first, without the tables.
    fn upstream_views(&self, id: ArrangementId) -> Vec<&Shards> {
        let upstream = self.plan.upstream(id).into_iter().filter_map(|id| self.arrangements.get(id));
        upstream.filter(|shards| !shards.program.is_table()).collect()
    }

    fn frontier_with(&self, shards: &Shards, upstream_views: &[&Shards]) -> Option<Time> {
        let is_known =
            if shards.program.is_table() { self.loaded == *self.arrangements.owned } else { self.is_settled };
        if !is_known {
            return None;
        }
        let frontiers = upstream_views.iter().map(|view| view.complete_through());
        let frontier = frontiers.fold(shards.complete_through(), Option::min);
        let frontier = frontier.filter(|&time| time >= shards.readable_since);
        if frontier < Some(self.time) && failure(upstream_views).is_some() { Some(self.time) } else { frontier }
    }
}

/// Why the first of `views` that has failed has done so.
fn failure<'a>(views: &[&'a Shards]) -> Option<&'a str> {
    views.iter().find_map(|view| view.own_failure())
}
