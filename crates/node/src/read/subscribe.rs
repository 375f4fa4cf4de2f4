//! A subscription: the contents at one committed time, then the net changes from each such time to a later one.
//!
//! Each stretch begins where the last one ended, so there is no gap and no repeat, and the subscriber's position is
//! just a time. That is why it can resume on any node, and why it outlives a generation.
//!
//! It ends when a relation that it names is dropped, before it gives that time or any later one. Indexes come and go
//! unnoticed. It can't resume from a time at which the cluster evaluated SQL differently.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use repr::Time;
use sql::{Relation, Result, Scan, SignedStream, SqlState};

use super::Serving;
use super::bundle::Changed;
use super::consolidate::consolidate;
use super::feed::{Interest, News};
use super::gather::may_be_the_index;
use super::holds::{Contact, Hold, RESUME_WINDOW};
use super::owner::STEP_BYTES;
use super::protocol::Span;
use super::stalls::{must_give_way, pieces, unless_stalled};
use crate::core::Progress;
use crate::deadline;
use crate::errors::other_evaluator;

/// A subscriber is owed a time each second. An index that takes longer is being built, or has fallen behind.
const MAX_INDEX_WAIT: Duration = Duration::from_secs(1);

/// Where a subscription begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// With the contents at the latest complete time.
    Snapshot,
    /// With the changes after the latest complete time.
    Now,
    After(Time),
}

/// Some of the changes at one time, in `Scan::schema`'s columns.
#[derive(Clone, Debug)]
pub struct Change {
    pub time: Time,
    /// Whether these are the last of that time. Only then may `rows` be empty.
    pub complete: bool,
    pub rows: RecordBatch,
}

/// What a client asks to follow.
pub struct Subscribe {
    pub scan: Arc<Scan>,
    /// The relations that its query names. One may be a plain view, of which the scan knows nothing.
    pub named: Vec<Arc<Relation>>,
    pub start: Start,
    pub contact: Contact,
}

struct Subscription {
    serving: Arc<Serving>,
    named: Vec<Arc<Relation>>,
    /// Reads the relation itself. Only its history is held.
    direct: Route,
    /// Asks fewer owners for the same rows.
    indexed: Option<Route>,
    hold: Arc<Hold>,
    contact: Contact,
}

/// One way to a subscription's rows.
struct Route {
    scan: Arc<Scan>,
    interest: Arc<Interest>,
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.serving.subscribers.fetch_sub(1, Ordering::Relaxed);
        // Only the connection may have failed, which the coordinator does not hear of.
        let committed = self.serving.core.progress.borrow().committed;
        let hold =
            self.serving.holds.hold_for_subscriber(self.direct.scan.arrangement(), committed, self.contact.frozen());
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(tokio::time::sleep(RESUME_WINDOW).map(move |()| drop(hold)));
        }
    }
}

impl Serving {
    pub(crate) async fn subscribe(self: &Arc<Self>, request: Subscribe) -> Result<BoxStream<'static, Result<Change>>> {
        let Subscribe { scan, named, start, contact } = request;
        let Progress { committed: latest, catalog, local_topology, .. } = self.core.latest().await?;
        let asked = match start {
            Start::Snapshot | Start::Now => latest,
            Start::After(time) => super::complete(time, latest)?,
        };
        catalog.check_existed(&named, asked)?;
        let evaluator_changed =
            local_topology.map_or(latest, |local_topology| local_topology.topology.evaluator_changed);
        if matches!(start, Start::After(_)) && asked <= evaluator_changed && !scan.evaluates_nothing() {
            return Err(other_evaluator(asked));
        }
        let direct = Route::new(self, if scan.uses_index() { Arc::new(scan.without_index()?) } else { scan.clone() })?;
        // The index may have been dropped since the scan was planned.
        let indexed = if scan.uses_index() { Route::new(self, scan).ok() } else { None };
        let arrangement = direct.scan.arrangement();
        let may_be_between_ticks = asked != latest && catalog.plan().follows_the_clock(arrangement);
        let position = if may_be_between_ticks { self.tick_at(asked).await? } else { asked };
        if position != latest && self.seems_gone(arrangement, position).await? {
            self.check_readable(&direct.scan, Span::changes(position, latest)).await?;
        }

        let hold = self.holds.hold_for_subscriber(arrangement, position, contact.clone());
        self.subscribers.fetch_add(1, Ordering::Relaxed);
        let subscription = Subscription { serving: self.clone(), named, direct, indexed, hold, contact };
        let serving = self.clone();
        let is_too_long = move |stall| must_give_way(stall, serving.lease(), |mark| serving.memory.is_past(mark));
        Ok(unless_stalled(subscription.follow(position, start == Start::Snapshot), is_too_long))
    }
}

impl Route {
    fn new(serving: &Serving, scan: Arc<Scan>) -> Result<Self> {
        let interest = Interest {
            arrangement: scan.arrangement(),
            name: scan.relation().name.clone(),
            scan: scan.encode()?.into(),
            key_hashes: serving.key_hashes_of(&scan)?,
        };
        Ok(Self { scan, interest: Arc::new(interest) })
    }

    async fn next_stretch(&mut self, serving: &Arc<Serving>, after: Time) -> Result<(Time, SignedStream)> {
        let News { through, rows } = serving.news(&mut self.interest, after).await?;
        let rows = match rows {
            Some(Changed { rows, size_bytes }) if rows.len() > 1 && size_bytes <= STEP_BYTES => {
                stream::iter([Ok(arrow::compute::concat_batches(&self.scan.schema(), &rows)?)]).boxed()
            }
            Some(Changed { rows, .. }) => stream::iter(rows.into_iter().flat_map(pieces)).boxed(),
            None => serving.gather(self.scan.clone(), Span::changes(after, through)),
        };
        Ok((through, rows))
    }
}

impl Subscription {
    fn follow(mut self, mut position: Time, snapshot: bool) -> BoxStream<'static, Result<Change>> {
        let changes = async_stream::try_stream! {
            let scan = self.indexed.as_ref().unwrap_or(&self.direct).scan.clone();
            let mut rows = snapshot.then(|| self.serving.gather(scan, Span::contents(position)));
            let mut span = Span::contents(position);
            let hold = self.hold.clone();
            loop {
                if let Some(rows) = rows {
                    for await change in self.one_time(span, rows) {
                        yield change?;
                    }
                    // Not sooner: the wait for the first time counts with the waits to subscribe.
                    deadline::next_request();
                }
                hold.advance(position);
                let (through, changed) = hold.during(self.next_stretch(position)).await?;
                // This node's catalog is at least as new as any time that it shows.
                let catalog = self.serving.core.progress.borrow().catalog.clone();
                catalog.check_existed(&self.named, through)?;
                span = Span::changes(position, through);
                (position, rows) = (through, Some(changed));
            }
        };
        changes.boxed()
    }

    async fn next_stretch(&mut self, after: Time) -> Result<(Time, SignedStream)> {
        if let Some(indexed) = &mut self.indexed {
            match tokio::time::timeout(MAX_INDEX_WAIT, indexed.next_stretch(&self.serving, after)).await {
                Ok(Err(error)) if error.sqlstate == SqlState::UNDEFINED_TABLE => self.indexed = None,
                Ok(Err(error)) if may_be_the_index(&error) => {}
                Ok(outcome) => return outcome,
                Err(_late) => {}
            }
        }
        self.direct.next_stretch(&self.serving, after).await
    }

    /// The `rows` of `span` as the changes at its end, each row once, with the last batch marked.
    fn one_time(&self, span: Span, rows: SignedStream) -> BoxStream<'static, Result<Change>> {
        let time = span.through;
        let (schema, hold) = (self.direct.scan.schema(), self.hold.clone());
        let mut rows = if self.direct.scan.keeps_rows_distinct() {
            rows
        } else {
            let (serving, scan) = (self.serving.clone(), self.direct.scan.clone());
            consolidate(self.serving.memory.clone(), schema.clone(), rows, move || serving.gather(scan.clone(), span))
        };
        let changes = async_stream::try_stream! {
            let mut last = None;
            while let Some(next) = hold.during(rows.try_next()).await? {
                if next.num_rows() > 0 && let Some(rows) = last.replace(next) {
                    yield Change { time, complete: false, rows };
                }
            }
            yield Change { time, complete: true, rows: last.unwrap_or_else(|| RecordBatch::new_empty(schema)) };
        };
        changes.boxed()
    }
}
