//! One worker: its shards of every arrangement, and the rounds that advance them.
#![allow(unused)]

use std::collections::BTreeMap;
use std::sync::Arc;

use trace::{Batch, PlaceSet, SpineStats, Time, Updates};

use crate::{ArrangementId, Exchange, Plan, Reader, Routes, WorkerId};

/// Rows written to a table.
#[derive(Clone, Debug)]
pub struct Input {
    pub table: ArrangementId,
    /// The table's key columns, then its value columns. Their times are ignored.
    pub updates: Updates,
    /// With `ordinal`, orders the writes to an upsert table within a tick: the greatest wins.
    pub producer: Arc<str>,
    /// The first row's position among its producer's. Later rows count on from it, and no two of a
    /// producer's rows for one table and tick may share a position.
    pub ordinal: u64,
}

/// What a worker tells its node.
#[derive(Clone, Debug)]
pub enum Event {
    /// The rebuild round is over.
    Rebuilt,
    /// The plain signed updates that the tick made to this worker's shards of tables, at most one batch
    /// a table and none empty. Comes once a tick, before the views are computed.
    Tables { time: Time, batches: Vec<(ArrangementId, Batch)> },
    /// Every view that does not trail is up to date through `time`.
    Done { time: Time },
    /// A peer's frame or the node's input was unusable. The worker only merges until the next `enter`.
    Failed { why: String },
}

/// Whether [`Worker::step`] should be called again at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Busy,
    /// Nothing can be done until the node calls the worker or the exchange wakes it.
    Idle,
}

/// One worker's figures for one arrangement.
#[derive(Clone, Debug)]
pub struct ArrangementStats {
    pub id: ArrangementId,
    /// Its rows, its error rows and its reducer's state together.
    pub spines: SpineStats,
    /// Whether it is being built or caught up outside the tick.
    pub trailing: bool,
    /// The updates that this worker has computed for it.
    pub computed_updates: u64,
}

/// A worker, with no threads, sockets or clocks of its own.
///
/// A generation goes: `enter`, `load` what is `missing`, `rebuild`, then `open` and `commit` ticks.
/// `enter` may come at any moment. Calls only queue work, and `step` does it.
#[derive(Default)]
pub struct Worker {}

impl Worker {
    /// Starts a generation whose last committed time is `start`. Discards all that is later, all queued
    /// work and events, the places that this worker no longer owns, and loads that no `rebuild` followed.
    pub fn enter(&mut self, routes: Routes, me: WorkerId, exchange: Box<dyn Exchange>, start: Time, plan: Arc<Plan>) {
        todo!()
    }

    /// Discards every row. For a worker that missed a generation, before it enters the next.
    pub fn clear(&mut self) {
        todo!()
    }

    /// The places for which every table must be loaded before `rebuild`.
    pub fn missing(&self) -> PlaceSet {
        todo!()
    }

    /// Adds committed updates of a table, in any order, whose times are exact from `since` on. What lies
    /// outside `missing`, or belongs to a dropped table, is left out. Steps between loads merge them.
    pub fn load(&mut self, table: ArrangementId, batch: Batch, since: Time) {
        todo!()
    }

    /// Says that loading is over, and starts the rebuild round. Every worker calls it in every
    /// generation. What it rebuilds is readable from `since`, less each arrangement's `retain_ms`.
    pub fn rebuild(&mut self, since: Time) {
        todo!()
    }

    /// Takes effect after the ticks already opened. All workers call it between the same two ticks. A
    /// new view is built in the next tick if that is little work, and otherwise in the background.
    pub fn set_plan(&mut self, plan: Arc<Plan>) {
        todo!()
    }

    /// Queues a tick. Input for a table that the plan doesn't have is left out.
    pub fn open(&mut self, time: Time, inputs: Vec<Input>) {
        todo!()
    }

    /// Says that `time` is committed, and that history before `since` may go, except what `retain_ms`,
    /// `holds` and trailing views need. These hold back everything upstream too.
    pub fn commit(&mut self, time: Time, since: Time, holds: &BTreeMap<ArrangementId, Time>) {
        todo!()
    }

    /// Does a few milliseconds of work: on the oldest tick, on trailing views, or on merges.
    pub fn step(&mut self) -> Step {
        todo!()
    }

    /// The next event, in order.
    pub fn poll(&mut self) -> Option<Event> {
        todo!()
    }

    /// Under memory pressure, merges come before ticks, and are done for small gains too.
    pub fn set_pressure(&mut self, pressed: bool) {
        todo!()
    }

    /// The latest time at which an arrangement can be read, or `None` while it is unknown or not built.
    pub fn frontier(&self, id: ArrangementId) -> Option<Time> {
        todo!()
    }

    /// An arrangement as it is now, or `None` while it is unknown or not built.
    pub fn reader(&self, id: ArrangementId) -> Option<Reader> {
        todo!()
    }

    pub fn stats(&self) -> Vec<ArrangementStats> {
        todo!()
    }
}
