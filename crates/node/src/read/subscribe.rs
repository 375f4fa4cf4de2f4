//! A subscription: the contents at one committed time, then each later change at its own time.
//!
//! Changes are fetched a stretch of ticks at a time. A subscriber is given each tick of it that changed its rows, and the last
//! in any case. One that asks to merge is given only the last, with the net changes.
//!
//! Each stretch begins where the last one ended, so there is no gap and no repeat, and the subscriber's position is
//! just a time. That is why it can resume on any node, and why it outlives a generation.
//!
//! It follows a relation that is altered or replaced to its next [version](super::versions). It fails while its relation is
//! [out of step](sql::Catalog::ticks_out_of_step), and afterwards gives the changes of those ticks as one, with the next.
//!
//! It ends when a relation that it names is dropped, before it gives that time or any later one. Indexes come and go
//! unnoticed. It can't resume from a time that was never committed, or at which the cluster evaluated SQL differently.
//! It also ends where an upgrade changes what its own query gives.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use repr::{HashRange, HashRanges, Time, Versions};
use sql::{Relation, Result, Scan, SqlState};

use super::Serving;
use super::bundle::Changed;
use super::consolidate::consolidate;
use super::feed::{Interest, News};
use super::gather::may_be_the_index;
use super::holds::{Contact, Hold, RESUME_WINDOW};
use super::protocol::{Pass, ScanDigest, Span};
use super::relay::FAN_OUT;
use super::stalls::{must_give_way, pieces, unless_stalled};
use super::stretches::Stretches;
use super::timeline::{TimeChanges, Timeline, without_times};
use super::versions;
use crate::core::Progress;
use crate::deadline;
use crate::errors::{never_committed, other_evaluator, query_changed};

/// A subscriber is owed a time each second. An index that takes longer is being built, or has fallen behind.
const MAX_INDEX_WAIT: Duration = Duration::from_secs(1);
/// Every poll says where a subscriber's keys are, unless they are more than this. All owners are then asked.
const MAX_ROUTED_KEYS: usize = 8;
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
    /// Whether its relation can have changes between two ticks.
    follows_the_clock: bool,
    /// Reads the relation itself. Only its history is held.
    direct: Route,
    /// Asks fewer owners for the same rows.
    indexed: Option<Route>,
    hold: Arc<Hold>,
    contact: Option<Contact>,
}

/// One way to a subscription's rows.
struct Route {
    scan: Arc<Scan>,
    interest: Arc<Interest>,
    stretches: Stretches,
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
        if matches!(start, Start::After(_)) && !alike_in.contains(catalog.version_at(position)) {
            return Err(query_changed());
        }
        let (scan, named) = versions::at_time(&catalog, &scan, &named, position)?;
        catalog.check_existed(&named, position)?;
        if !matches!(start, Start::After(_)) {
            catalog.check_in_step(&named, false, position)?;
        }
        let evaluator_changed =
            local_topology.map_or(latest, |local_topology| local_topology.topology.evaluator_changed);
        if matches!(start, Start::After(_)) && position <= evaluator_changed && !scan.evaluates_nothing() {
            return Err(other_evaluator(position));
        }
        let (direct, indexed) = Route::both(self, &scan, merge)?;
        let arrangement = direct.scan.arrangement();
        if position != latest && !self.recent_ticks.contains(position) {
            let last_tick = self.tick_at(position).await?;
            if last_tick != position {
                return Err(never_committed(position, last_tick));
            }
        }
        if position != latest && self.seems_gone(arrangement, position).await? {
            self.check_readable(&direct.scan, Span::changes(position, latest)).await?;
        }

        let hold = self.holds.hold_for_subscriber(arrangement, position, contact.clone());
        self.subscribers.fetch_add(1, Ordering::Relaxed);
        let follows_the_clock = catalog.plan().follows_the_clock(arrangement);
        on_version(&catalog, &named, position);
        let subscription = Subscription {
            on_version,
            serving: self.clone(),
            named,
            scan,
            alike_in,
            follows_the_clock,
            direct,
            indexed,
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
    /// The direct one, and that through an index.
    fn both(serving: &Serving, scan: &Arc<Scan>, merge: bool) -> Result<(Self, Option<Self>)> {
        let polled = if merge { scan.clone() } else { Arc::new(scan.with_times()?) };
        let direct = if polled.uses_index() { Arc::new(polled.without_index()?) } else { polled.clone() };
        let direct = Route::new(serving, direct)?;
        // The index may have been dropped since the scan was planned.
        let indexed = if polled.uses_index() { Route::new(serving, polled).ok() } else { None };
        Ok((direct, indexed))
    }

    fn new(serving: &Serving, scan: Arc<Scan>) -> Result<Self> {
        let mut key_hashes = serving.key_hashes_of(&scan)?;
        // Only the owner of the error rows knows of a time at which the view failed.
        if scan.has_times() && !scan.fallible().is_empty() {
            key_hashes.insert(HashRange::new(dataflow::error_key_hash(), dataflow::error_key_hash()));
        }
        if key_hashes.ranges().len() > MAX_ROUTED_KEYS {
            key_hashes = HashRanges::all();
        }
        let encoded = scan.encode()?;
        let interest = Interest {
            arrangement: scan.arrangement(),
            name: scan.relation().name.clone(),
            digest: ScanDigest::of(&encoded),
            scan: encoded.into(),
            key_hashes,
        };
        Ok(Self { scan, interest: Arc::new(interest), stretches: Stretches::default() })
    }

    /// Also gives the scan that the news are of.
    async fn news(&mut self, serving: &Arc<Serving>, after: Time) -> Result<(News, Arc<Scan>)> {
        loop {
            let shown = serving.core.progress.borrow().shown;
            let missed = if self.stretches.is_behind() { self.ticks(serving, after, shown).await? } else { Vec::new() };
            let (news, ticks) = match self.stretches.next(&missed) {
                Some(stretch @ [.., through]) => {
                    self.stretches.note_fit(stretch.len());
                    let span = Span::changes(after, *through);
                    (Box::pin(serving.past_news(&mut self.interest, &self.scan, span)).await?, Some(stretch.len()))
                }
                _ => (serving.news(&mut self.interest, &self.scan, after).await?, None),
            };
            if news.rows.is_some() {
                return Ok((news, self.scan.clone()));
            }
            let ticks = match ticks {
                Some(ticks) => ticks,
                None => self.ticks(serving, after, news.span.through).await?.len(),
            };
            if !self.stretches.note_overflow(ticks) {
                let span = Span::changes(news.span.oldest(), news.span.through.max(shown));
                return Ok((News { span, rows: None }, self.scan.clone()));
            }
        }
    }

    /// The ticks by which changes are worth cutting. A small cluster's owners are all asked at once in any case, and a
    /// subscriber that merges has less to be told of a long span than of its parts.
    async fn ticks(&self, serving: &Arc<Serving>, after: Time, through: Time) -> Result<Vec<Time>> {
        let members = serving.core.progress.borrow().local_topology.as_ref().map(|it| it.topology.members.len());
        if members.is_some_and(|members| members <= FAN_OUT) || !self.scan.has_times() || through <= after {
            return Ok(Vec::new());
        }
        serving.ticks_between(after, through).await
    }
}

impl Subscription {
    fn follow(mut self, mut position: Time, snapshot: bool) -> BoxStream<'static, Result<Change>> {
        let changes = async_stream::try_stream! {
            let no_rows = RecordBatch::new_empty(self.scan.schema());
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
                let (news, scan) = hold.while_prompt(self.news_of_version(position)).await?;
                let through = news.span.through;
                // This node's catalog is at least as new as any time that it shows.
                let (catalog, committed) = {
                    let progress = self.serving.core.progress.borrow();
                    (progress.catalog.clone(), progress.committed)
                };
                if catalog.version_at(through) > self.alike_in.newest {
                    Err(query_changed())?;
                }
                let retired = versions::retired_at(&catalog, self.scan.relation()).filter(|time| *time <= through);
                let passed_over = catalog.ticks_out_of_step(&self.named, position, through, committed)?;
                // No time is given from its start on, until its end comes with the difference.
                let leap = [passed_over, retired.map(|time| time..time)].into_iter().flatten().min_by_key(|it| it.start);
                let switch = leap.as_ref().map(|leap| leap.start);
                catalog.check_existed(&self.named, switch.map_or(through, |time| Time(time.0 - 1)))?;
                if news.rows.as_ref().is_none_or(|changed| !changed.rows.is_empty()) {
                    let mut times = hold.during(self.times(scan, news, switch)).await?;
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
                    let rows = versions::difference(&self.serving, old, (self.scan.clone(), time));
                    let mut changes = self.marked(time, rows);
                    while let Some(change) = hold.during(changes.try_next()).await? {
                        yield change;
                    }
                    deadline::next_part();
                } else if std::mem::replace(&mut position, through) < through {
                    yield Change { time: through, complete: true, rows: no_rows.clone(), has_more: false };
                    deadline::next_part();
                }
            }
        };
        changes.boxed()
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
        (self.direct, self.indexed) = Route::both(&self.serving, &self.scan, !self.direct.scan.has_times())?;
        let arrangement = self.direct.scan.arrangement();
        self.follows_the_clock = catalog.plan().follows_the_clock(arrangement);
        self.hold = self.serving.holds.hold_for_subscriber(arrangement, time, self.contact.clone());
        Ok(())
    }

    /// A retired view is still computed, from inputs of which some stand still, and may fail for that. So its failure says
    /// nothing of the times before its end, and those are left to be fetched.
    async fn news_of_version(&mut self, after: Time) -> Result<(News, Arc<Scan>)> {
        self.news(after).await.or_else(|error| {
            let progress = self.serving.core.progress.borrow();
            let end = versions::retired_at(&progress.catalog, self.scan.relation());
            let end = end.filter(|end| *end <= progress.committed).ok_or(error)?;
            Ok((News { span: Span::changes(after, end), rows: None }, self.direct.scan.clone()))
        })
    }

    async fn news(&mut self, after: Time) -> Result<(News, Arc<Scan>)> {
        if let Some(indexed) = &mut self.indexed {
            match tokio::time::timeout(MAX_INDEX_WAIT, indexed.news(&self.serving, after)).await {
                Ok(Err(error)) if error.sqlstate == SqlState::UNDEFINED_TABLE => self.indexed = None,
                Ok(Err(error)) if may_be_the_index(&error) => {}
                Ok(outcome) => return outcome,
                Err(_late) => {}
            }
        }
        self.direct.news(&self.serving, after).await
    }

    /// The `news` of `scan`, in the order of their times. A time without changes may be left out, as may any from `end` on.
    async fn times(
        &self,
        scan: Arc<Scan>,
        news: News,
        end: Option<Time>,
    ) -> Result<BoxStream<'static, Result<TimeChanges>>> {
        let News { mut span, rows } = news;
        let after = span.oldest();
        if let Some(end) = end.filter(|_| rows.is_none()) {
            // A subscriber that merges gets all that it lacks with the switch.
            let ticks = if scan.has_times() { self.serving.ticks_between(after, end).await? } else { Vec::new() };
            let Some(last) = ticks.into_iter().filter(|tick| *tick < end).max() else {
                return Ok(stream::empty().boxed());
            };
            span = Span::changes(after, last);
        }
        let through = span.through;
        let serving = self.serving.clone();
        let rows = match rows {
            Some(Changed { rows, .. }) if rows.is_empty() => return Ok(stream::empty().boxed()),
            Some(Changed { rows, .. }) => stream::iter(rows.into_iter().flat_map(pieces)).boxed(),
            None => serving.gather(scan.clone(), span),
        };
        let at_once = |rows| stream::iter([Ok(TimeChanges { time: through, rows, may_repeat: false })]).boxed();
        if !scan.has_times() {
            return Ok(at_once(rows));
        }
        let ticks = if self.follows_the_clock { Some(serving.ticks_between(after, through).await?) } else { None };
        if ticks.is_none() && serving.recent_ticks.between(after, through).is_some_and(|ticks| ticks == [through]) {
            return Ok(at_once(rows.map_ok(without_times).boxed()));
        }
        let max_bytes = MAX_SORTING_BYTES.min(serving.memory.limit_bytes() / SORTING_SHARE) as usize;
        let fetch = move |span| serving.gather(scan.clone(), span);
        Ok(Timeline { fetch, ticks, max_bytes }.in_order(after, rows))
    }

    /// `changes` with each row once, and the last batch marked. They are all that has changed `after` a time.
    fn one_time(&self, after: Option<Time>, changes: TimeChanges) -> BoxStream<'static, Result<Change>> {
        let TimeChanges { time, mut rows, may_repeat } = changes;
        let schema = self.scan.schema();
        if may_repeat || !self.direct.scan.keeps_rows_distinct() {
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
                    yield Change { time, complete: false, rows, has_more: true };
                }
            }
            let rows = last.unwrap_or_else(|| RecordBatch::new_empty(schema));
            yield Change { time, complete: true, rows, has_more: false };
        };
        changes.boxed()
    }
}
