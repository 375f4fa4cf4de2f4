//! A subscription: the contents at one committed time, then each later change at its own time.
//!
//! Changes are [pushed](super::push), or else fetched, a stretch of ticks at a time. A subscriber is given each tick of it that
//! changed its rows, and the last in any case. One that asks to merge is given only the last, with the net changes.
//!
//! Each stretch begins where the last one ended, so there is no gap and no repeat, and the subscriber's position is
//! just a time. That is why it can resume on any node, and why it outlives a generation.
//!
//! It follows a relation that is altered or replaced to its next [version](super::versions). It fails while its relation is
//! [out of step](sql::Catalog::ticks_out_of_step), and afterwards gives the changes of those ticks as one, with the next.
//! A sink that merges has the time of its start, and needs none between that and the latest. So only the latest must be readable.
//!
//! It ends when a relation that it names is dropped, before it gives that time or any later one. Indexes come and go
//! unnoticed. It can't resume from a time that was never committed, or at which the cluster evaluated SQL differently.
//! It also ends where an upgrade changes what its own query gives.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use repr::{Time, Versions};
use sql::{Relation, Result, Scan};

use super::Serving;
use super::consolidate::consolidate;
use super::holds::{Contact, Hold, RESUME_WINDOW};
use super::protocol::{Pass, Span};
use super::push::{Follower, News};
use super::stalls::{must_give_way, unless_stalled};
use super::timeline::{TimeChanges, Timeline, without_times};
use super::versions;
use crate::core::Progress;
use crate::deadline;
use crate::errors::{never_committed, other_evaluator, query_changed};

/// One subscriber's rows may take one part in this many of the node's memory while they are sorted by time,
const SORTING_SHARE: u64 = 32;
/// and no more than this.
const MAX_SORTING_BYTES: u64 = 256 << 20;

/// Where a subscription begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// With the contents at the latest complete time.
    Snapshot,
    /// With the changes after the latest complete time.
    Now,
    After(Time),
    /// With the contents at a tick that is still held.
    SnapshotAt(Time),
}

impl Start {
    /// The hint of every error after which only a snapshot will do.
    pub const SNAPSHOT_HINT: &str = "Subscribe again, with a snapshot.";
}

/// Some of the changes at one time, in `Scan::schema`'s columns.
#[derive(Clone, Debug)]
pub struct Change {
    pub time: Time,
    /// Whether these are the last of that time. Only then may `rows` be empty.
    pub complete: bool,
    pub rows: RecordBatch,
    /// Whether more rows, of this time or of later ones, have been fetched and wait for the subscriber.
    pub has_more: bool,
    /// Whether this time's rows are of versions with different types, so that some which read alike have not cancelled. Only a
    /// sink gets such a time.
    pub has_two_types: bool,
}

/// What a client asks to follow.
pub struct Subscribe {
    pub scan: Arc<Scan>,
    /// The relations that its query names. One may be a plain view, of which the scan knows nothing.
    pub named: Vec<Arc<Relation>>,
    pub start: Start,
    /// Whether several times may be given as their net changes, at the last of them.
    pub merge: bool,
    /// `None` for a sink, which has its own hold to resume from.
    pub contact: Option<Contact>,
}

/// Is told the versions of the relations that a query names, and from which time they are read, before any is.
pub type OnVersion = Box<dyn Fn(&sql::Catalog, &[Arc<Relation>], Time) + Send + Sync>;

struct Subscription {
    on_version: OnVersion,
    serving: Arc<Serving>,
    named: Vec<Arc<Relation>>,
    /// As the client asked for it. A route's scan may have times as well.
    scan: Arc<Scan>,
    /// See [`Scan::alike_in`].
    alike_in: Versions,
    /// Whether it is of a sink that merges.
    passes_over: bool,
    route: Route,
    hold: Arc<Hold>,
    contact: Option<Contact>,
}

/// The ways to a subscription's rows. Both scans have times, unless it merges.
struct Route {
    /// Reads the relation itself. Only its history is held, and its changes pushed.
    direct: Arc<Scan>,
    /// May read an index, and so fetch from fewer owners.
    planned: Arc<Scan>,
    follower: Follower,
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.serving.subscribers.fetch_sub(1, Ordering::Relaxed);
        if self.contact.is_none() {
            return;
        }
        // Only the connection may have failed, which the coordinator does not hear of.
        let committed = self.serving.core.progress.borrow().committed;
        let hold = self.serving.holds.hold_for_resuming(&self.hold, committed);
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(tokio::time::sleep(RESUME_WINDOW).map(move |()| drop(hold)));
        }
    }
}

impl Serving {
    pub(crate) async fn subscribe(
        self: &Arc<Self>,
        request: Subscribe,
        on_version: OnVersion,
    ) -> Result<BoxStream<'static, Result<Change>>> {
        let Subscribe { scan, named, start, merge, contact } = request;
        let in_recovery = if let Start::After(time) = start { self.core.in_recovery(time) } else { None };
        let Progress { committed: latest, catalog, local_topology, .. } = match in_recovery {
            Some(progress) => progress,
            None => self.core.latest().await?,
        };
        let position = match start {
            Start::Snapshot | Start::Now => latest,
            Start::After(time) | Start::SnapshotAt(time) => super::complete(time, latest)?,
        };
        let alike_in = scan.alike_in;
        let is_resumed = matches!(start, Start::After(_));
        if is_resumed && !alike_in.contains(catalog.version_at(position)) {
            return Err(query_changed());
        }
        let (scan, named) = versions::at_time(&catalog, &scan, &named, position)?;
        let is_of_the_past = matches!(start, Start::After(_) | Start::SnapshotAt(_));
        let passes_over = merge && contact.is_none();
        if passes_over && is_of_the_past {
            catalog.check_lifetimes(&named, position)?;
        } else {
            catalog.check_existed(&named, position)?;
            if !is_resumed {
                catalog.check_in_step(&named, false, position)?;
            }
        }
        let evaluator_changed =
            local_topology.map_or(latest, |local_topology| local_topology.topology.evaluator_changed);
        if is_of_the_past && position <= evaluator_changed && !scan.evaluates_nothing() {
            return Err(other_evaluator(position));
        }
        let route = Route::new(self, &scan, merge, position)?;
        let arrangement = route.direct.arrangement();
        if position != latest && !self.recent_ticks.contains(position) {
            let last_tick = self.tick_at(position).await?;
            if last_tick != position {
                return Err(never_committed(position, last_tick));
            }
        }
        if position != latest && self.seems_gone(arrangement, position).await? {
            self.check_readable(&route.direct, Span::changes(position, latest)).await?;
        }

        let hold = self.holds.hold_for_subscriber(arrangement, position, contact.clone());
        self.subscribers.fetch_add(1, Ordering::Relaxed);
        on_version(&catalog, &named, position);
        let subscription = Subscription {
            on_version,
            serving: self.clone(),
            named,
            scan,
            alike_in,
            passes_over,
            route,
            hold,
            contact,
        };
        let serving = self.clone();
        let is_too_long = move |stall| must_give_way(stall, serving.lease(), |mark| serving.memory.is_past(mark));
        Ok(unless_stalled(
            subscription.follow(position, matches!(start, Start::Snapshot | Start::SnapshotAt(_))),
            is_too_long,
        ))
    }
}

impl Route {
    fn new(serving: &Arc<Serving>, scan: &Arc<Scan>, merge: bool, position: Time) -> Result<Self> {
        let planned = if merge { scan.clone() } else { Arc::new(scan.with_times()?) };
        let direct = if planned.uses_index() { Arc::new(planned.without_index()?) } else { planned.clone() };
        Ok(Self { follower: Follower::new(serving, &direct, position)?, direct, planned })
    }

    fn merges(&self) -> bool {
        !self.direct.has_times()
    }
}

impl Subscription {
    fn follow(mut self, mut position: Time, snapshot: bool) -> BoxStream<'static, Result<Change>> {
        let changes = async_stream::try_stream! {
            let mut no_rows = RecordBatch::new_empty(self.scan.schema());
            if snapshot {
                let rows = self.serving.gather_in(Pass::Shared, self.scan.clone(), Span::contents(position));
                for await change in self.one_time(None, TimeChanges { time: position, rows, may_repeat: false }) {
                    yield change?;
                }
                // Not sooner: the wait for the first time counts with the waits to subscribe.
                deadline::next_part();
            }
            loop {
                let hold = self.hold.clone();
                hold.advance(position);
                let merges = self.route.merges();
                let news = hold.while_prompt(self.route.follower.news(position, merges)).await?;
                let through = news.span.through;
                let (passed_over, catalog, committed) = hold.during(self.ticks_out_of_step(position, through)).await?;
                if catalog.version_at(through) > self.alike_in.newest {
                    Err(query_changed())?;
                }
                let retired = versions::retired_at(&catalog, self.scan.relation()).filter(|time| *time <= through);
                // No time is given from its start on, until its end comes with the difference.
                let retired = retired.map(|time| time..if self.passes_over { through } else { time });
                let leap = [passed_over, retired].into_iter().flatten().min_by_key(|it| it.start);
                let switch = leap.as_ref().map(|leap| leap.start);
                if switch.is_none() || !self.passes_over {
                    catalog.check_existed(&self.named, switch.map_or(through, |time| Time(time.0 - 1)))?;
                }
                if news.rows.as_ref().is_none_or(|pushed| !pushed.is_empty()) {
                    let mut times = hold.during(self.times(news, switch)).await?;
                    while let Some(changes) = hold.during(times.try_next()).await?.filter(|it| switch.is_none_or(|time| it.time < time)) {
                        let after = std::mem::replace(&mut position, changes.time);
                        assert!(after < position && position <= through, "{position} is not in ({after}, {through}]");
                        for await change in self.one_time(Some(after), changes) {
                            let change = change?;
                            yield Change { has_more: change.has_more || position < through, ..change };
                        }
                        hold.pass(position);
                        deadline::next_part();
                    }
                }
                if let Some(end) = leap.map(|leap| leap.end) {
                    let time = self.first_in_step(&catalog, end, committed)?;
                    let old = (self.scan.clone(), std::mem::replace(&mut position, time));
                    self.switch(&catalog, time)?;
                    if self.passes_over {
                        catalog.check_existed(&self.named, time)?;
                    }
                    no_rows = RecordBatch::new_empty(self.scan.schema());
                    let has_two_types = !old.0.has_types_of(&self.scan);
                    let rows = versions::difference(&self.serving, old, (self.scan.clone(), time));
                    let mut changes = self.marked(time, rows);
                    while let Some(change) = hold.during(changes.try_next()).await? {
                        yield Change { has_two_types, ..change };
                    }
                    deadline::next_part();
                } else if std::mem::replace(&mut position, through) < through {
                    yield Change { time: through, complete: true, rows: no_rows.clone(), has_more: false, has_two_types: false };
                    deadline::next_part();
                }
            }
        };
        changes.boxed()
    }

    /// Those among the times that it needs, which are later than `after`.
    async fn ticks_out_of_step(
        &self,
        after: Time,
        through: Time,
    ) -> Result<(Option<Range<Time>>, Arc<sql::Catalog>, Time)> {
        if !self.passes_over {
            return self.serving.ticks_out_of_step(&self.named, (after, through)).await;
        }
        let catalog = self.serving.core.progress.borrow().catalog.clone();
        let (_, latest) = versions::at_time(&catalog, &self.scan, &self.named, through)?;
        self.serving.ticks_out_of_step(&latest, (Time(through.0 - 1), through)).await
    }

    /// The first tick from `time` on at which the versions of that tick are in step. A new one may read more than the last.
    fn first_in_step(&self, catalog: &sql::Catalog, mut time: Time, committed: Time) -> Result<Time> {
        loop {
            let (_, named) = versions::at_time(catalog, &self.scan, &self.named, time)?;
            match catalog.end_of_all(&named, time, committed)? {
                end if end == time => return Ok(time),
                end => time = end,
            }
        }
    }

    /// Goes on with the versions that `time` has brought.
    fn switch(&mut self, catalog: &sql::Catalog, time: Time) -> Result<()> {
        (self.scan, self.named) = versions::at_time(catalog, &self.scan, &self.named, time)?;
        (self.on_version)(catalog, &self.named, time);
        self.route = Route::new(&self.serving, &self.scan, self.route.merges(), time)?;
        let arrangement = self.route.direct.arrangement();
        self.hold = self.serving.holds.hold_for_subscriber(arrangement, time, self.contact.clone());
        Ok(())
    }

    /// The `news`, in the order of their times. A time without changes may be left out, as may any from `end` on.
    async fn times(&self, news: News, end: Option<Time>) -> Result<BoxStream<'static, Result<TimeChanges>>> {
        let scan = self.route.planned.clone();
        let News { mut span, rows } = news;
        let after = span.oldest();
        // A retired view is still computed, from inputs of which some stand still, and its rows may fail for that.
        let rows = rows.filter(|_| end.is_none());
        if let Some(end) = end {
            // A subscriber that merges gets all that it lacks with the switch.
            let has_ticks = scan.has_times() && after < end;
            let ticks = if has_ticks { self.serving.ticks_between(after, end).await? } else { Vec::new() };
            let Some(last) = ticks.into_iter().filter(|tick| *tick < end).max() else {
                return Ok(stream::empty().boxed());
            };
            span = Span::changes(after, last);
        }
        let through = span.through;
        let serving = self.serving.clone();
        let is_one_tick = serving.recent_ticks.between(after, through).is_some_and(|ticks| ticks == [through]);
        let may_repeat = rows.is_some() && !is_one_tick;
        let rows = match rows {
            Some(pushed) => self.route.follower.rows(self.route.direct.clone(), pushed, after),
            None => serving.gather(scan.clone(), span),
        };
        let at_once = |rows| stream::iter([Ok(TimeChanges { time: through, rows, may_repeat })]).boxed();
        if !scan.has_times() {
            return Ok(at_once(rows));
        }
        if is_one_tick {
            return Ok(at_once(rows.map_ok(without_times).boxed()));
        }
        let max_bytes = MAX_SORTING_BYTES.min(serving.memory.limit_bytes() / SORTING_SHARE) as usize;
        let fetch = move |span| serving.gather(scan.clone(), span);
        Ok(Timeline { fetch, max_bytes }.in_order(after, rows))
    }

    /// `changes` with each row once, and the last batch marked. They are all that has changed `after` a time.
    fn one_time(&self, after: Option<Time>, changes: TimeChanges) -> BoxStream<'static, Result<Change>> {
        let TimeChanges { time, mut rows, may_repeat } = changes;
        let schema = self.scan.schema();
        if may_repeat || !self.route.direct.keeps_rows_distinct() {
            let serving = self.serving.clone();
            let scan = self.scan.clone();
            let again = move || serving.gather(scan.clone(), Span { after, ..Span::contents(time) });
            rows = consolidate(self.serving.memory.clone(), schema, rows, again);
        }
        self.marked(time, rows)
    }

    /// All the `rows` of one time, with the last batch marked.
    fn marked(&self, time: Time, mut rows: sql::SignedStream) -> BoxStream<'static, Result<Change>> {
        let (hold, schema) = (self.hold.clone(), self.scan.schema());
        let changes = async_stream::try_stream! {
            let mut last = None;
            while let Some(next) = hold.during(rows.try_next()).await? {
                if next.num_rows() > 0 && let Some(rows) = last.replace(next) {
                    yield Change { time, complete: false, rows, has_more: true, has_two_types: false };
                }
            }
            let rows = last.unwrap_or_else(|| RecordBatch::new_empty(schema));
            yield Change { time, complete: true, rows, has_more: false, has_two_types: false };
        };
        changes.boxed()
    }
}
