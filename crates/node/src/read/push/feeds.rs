//! What has been pushed to this node, until its subscribers take it.
//!
//! A *feed* is one interest, and the time through which it has been served. Each of its subscribers has a queue of the rounds
//! that brought rows, or left some out. The queues share one budget, and beyond it the longest is dropped. Its subscriber joins
//! again when it comes back, and fetches what it has missed. So a slow one holds nobody up, and its state is still only a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use arrow::datatypes::DataType;
use futures::StreamExt;
use host::Bug;
use parking_lot::Mutex;
use repr::{HashRanges, Time};
use sql::budget::Budget;
use sql::{Error, Result, Scan, SignedStream};
use tokio::sync::Notify;
use trace::Updates;

use super::layouts::Layouts;
use super::{Announcement, Digest, FeedId, Interest, Reach, rows, sections};
use crate::core::blocking;
use crate::errors::{dropped, from_trace};
use crate::read::Serving;
use crate::read::protocol::{Span, homes};
use crate::read::selection::MAX_APPLIED_ROWS;
use crate::read::stalls::pieces;

/// A new feed may begin so long before the last commit. Its owners read older history only in a fetch, for which nobody else waits.
const JOIN_WINDOW_MS: u64 = 2000;
/// With more keys than this, owners pass through all changes in any case.
const MAX_ROUTED_KEYS: usize = 1000;
/// A subscriber with no changes is told of progress after so long for each one here, which makes 5,000 such words a second.
const QUIET_TIME_A_SUBSCRIBER: Duration = Duration::from_micros(200);
/// With the wait for the next tick, that is still a time each second.
const MAX_QUIET_TIME: Duration = Duration::from_millis(400);
/// So many bytes of rows are read in about 100 µs. More are worth another thread.
const MAX_INLINE_BYTES: usize = 32 << 10;

pub struct Feeds {
    max_bytes: usize,
    /// Of all the rounds that exist, each counted once.
    queued_bytes: Arc<AtomicUsize>,
    has_unannounced: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    feeds: BTreeMap<FeedId, Feed>,
    ids: BTreeMap<Digest, FeedId>,
    /// Those that the owners have, and have yet to be told of their end.
    ended: Vec<FeedId>,
    /// For feeds and queues alike.
    last_number: u64,
    queue_count: u32,
}

struct Feed {
    interest: Arc<Interest>,
    digest: Digest,
    through: Time,
    stage: Stage,
    /// There is at least one.
    queues: BTreeMap<u64, Queue>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unannounced,
    /// In the round that is under way.
    Announced,
    Standing,
}

struct Queue {
    rounds: VecDeque<Arc<Round>>,
    last_news: Instant,
    waiting: Option<Waker>,
    failure: Option<Error>,
}

/// A feed's changes in `(after, through]`.
struct Round {
    after: Time,
    through: Time,
    /// `None` if some were left out.
    rows: Option<Vec<u8>>,
    /// The same, once a subscriber has read them.
    updates: OnceLock<Option<Updates>>,
    queued_bytes: Arc<AtomicUsize>,
}

/// One subscriber's place in a feed. Dropping it gives that up.
pub struct Follower {
    serving: Arc<Serving>,
    interest: Arc<Interest>,
    digest: Digest,
    types: Arc<[DataType]>,
    is_quick: bool,
    /// Its feed, and its queue there, unless that has been dropped.
    place: (FeedId, u64),
}

/// What has changed in `span`. Nothing has between the subscriber's time and that.
pub struct News {
    pub span: Span,
    /// `None` if they are to be fetched.
    pub rows: Option<Pushed>,
}

#[derive(Default)]
pub struct Pushed(Vec<Arc<Round>>);

impl Pushed {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Round {
    fn new(after: Time, through: Time, rows: Option<Vec<u8>>, queued_bytes: &Arc<AtomicUsize>) -> Arc<Self> {
        assert!(after < through, "a round goes from {after} to {through}");
        let round = Self { after, through, rows, updates: OnceLock::new(), queued_bytes: queued_bytes.clone() };
        queued_bytes.fetch_add(round.size_bytes(), Relaxed);
        Arc::new(round)
    }

    fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.rows.as_ref().map_or(0, Vec::len) + self.updates.get().map_or(0, updates_bytes)
    }

    /// Those later than `after`.
    fn updates(&self, types: &[DataType], after: Time) -> Result<Updates> {
        let updates = self.updates.get_or_init(|| {
            let updates = self.rows.as_ref().and_then(|bytes| rows::read(bytes, types, self.after));
            self.queued_bytes.fetch_add(updates_bytes(&updates), Relaxed);
            updates
        });
        let updates = updates.as_ref().ok_or_else(|| Error::internal("a peer has pushed rows that can't be read"))?;
        rows::within(updates, after, self.through).map_err(from_trace)
    }
}

fn updates_bytes(updates: &Option<Updates>) -> usize {
    let columns = |updates: &Updates| updates.columns.iter().map(|it| it.get_buffer_memory_size()).sum::<usize>();
    updates.as_ref().map_or(0, |updates| columns(updates) + 2 * size_of_val(&updates.diffs[..]))
}

impl Drop for Round {
    fn drop(&mut self) {
        self.queued_bytes.fetch_sub(self.size_bytes(), Relaxed);
    }
}

impl State {
    fn quiet_time(&self) -> Duration {
        (QUIET_TIME_A_SUBSCRIBER * self.queue_count).min(MAX_QUIET_TIME)
    }

    fn leave(&mut self, (id, queue): (FeedId, u64)) -> Option<Queue> {
        let feed = self.feeds.get_mut(&id)?;
        let queue = feed.queues.remove(&queue)?;
        self.queue_count -= 1;
        if feed.queues.is_empty() {
            self.ids.remove(&feed.digest);
            self.ended.extend((feed.stage != Stage::Unannounced).then_some(id));
            self.feeds.remove(&id);
        }
        Some(queue)
    }
}

impl Feeds {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, queued_bytes: Arc::default(), has_unannounced: Notify::new(), state: Mutex::default() }
    }

    /// Gives a place to a subscriber that has everything through `position`.
    fn join(&self, interest: &Arc<Interest>, digest: Digest, position: Time, committed: Time) -> (FeedId, u64) {
        let state = &mut *self.state.lock();
        state.last_number += 1;
        state.queue_count += 1;
        let id = *state.ids.entry(digest).or_insert(state.last_number);
        let feed = state.feeds.entry(id).or_insert_with(|| {
            self.has_unannounced.notify_one();
            let is_recent = committed.0.saturating_sub(position.0) <= host::scaled(JOIN_WINDOW_MS);
            let through = if is_recent { position } else { committed };
            Feed { interest: interest.clone(), digest, through, stage: Stage::Unannounced, queues: BTreeMap::new() }
        });
        let has_missed = position < feed.through && !host::is_planted(Bug::UnfetchedGap);
        let rounds =
            VecDeque::from_iter(has_missed.then(|| Round::new(position, feed.through, None, &self.queued_bytes)));
        feed.queues
            .insert(state.last_number, Queue { rounds, last_news: Instant::now(), waiting: None, failure: None });
        (id, state.last_number)
    }

    pub async fn until_unannounced(&self) {
        while !self.state.lock().feeds.values().any(|feed| feed.stage == Stage::Unannounced) {
            self.has_unannounced.notified().await;
        }
    }

    /// What this `node` has to say in a round, if anything. Interests beyond `max_bytes` wait for the next.
    pub fn announce(&self, node: usize, max_bytes: usize) -> Option<Announcement> {
        let mut state = self.state.lock();
        let (mut begun, mut size_bytes) = (Vec::new(), 0);
        for (id, feed) in state.feeds.iter_mut().filter(|(_, feed)| feed.stage == Stage::Unannounced) {
            if size_bytes <= max_bytes {
                size_bytes += feed.interest.size_bytes();
                feed.stage = Stage::Announced;
                begun.push((*id, feed.digest, Interest::clone(&feed.interest), feed.through));
            }
        }
        let ended = std::mem::take(&mut state.ended);
        (!begun.is_empty() || !ended.is_empty()).then_some(Announcement { node, begun, ended })
    }

    /// What has been delivered was committed, and stays.
    pub fn forget_generation(&self) {
        let mut state = self.state.lock();
        state.ended.clear();
        state.feeds.values_mut().for_each(|feed| feed.stage = Stage::Unannounced);
    }

    /// Ends a round, in which all owners together have sent this node `part`.
    pub fn deliver(&self, reach: &Reach, layouts: &Layouts, part: &[u8]) {
        let sections = sections::read(part);
        let mut brought = BTreeMap::<FeedId, Option<Vec<u8>>>::new();
        for (feed, more) in sections.iter().flatten() {
            let rows = brought.entry(*feed).or_insert(Some(Vec::new()));
            rows.take_if(|_| more.is_empty() && !host::is_planted(Bug::SilentOmission));
            rows.iter_mut().for_each(|rows| rows.extend_from_slice(more));
        }
        let (mut state, now, mut woken) = (self.state.lock(), Instant::now(), Vec::new());
        let quiet_time = state.quiet_time();
        for (id, feed) in state.feeds.iter_mut().filter(|(_, feed)| feed.stage != Stage::Unannounced) {
            let through = reach.through(feed.interest.arrangement);
            if std::mem::replace(&mut feed.stage, Stage::Standing) == Stage::Announced || through <= feed.through {
                continue;
            }
            let after = std::mem::replace(&mut feed.through, through);
            let is_disputed = layouts.is_disputed((feed.interest.arrangement, after));
            let is_whole = sections.is_some() && (!is_disputed || host::is_planted(Bug::UncomparedHotKeys));
            let rows = if is_whole { brought.remove(id) } else { Some(None) };
            let round = rows.map(|rows| Round::new(after, through, rows, &self.queued_bytes));
            for queue in feed.queues.values_mut() {
                assert!(queue.rounds.back().is_none_or(|last| last.through <= after), "rounds overlap after {after}");
                queue.rounds.extend(round.clone());
                woken.extend(queue.waiting.take_if(|_| round.is_some() || now >= queue.last_news + quiet_time));
            }
        }
        if self.queued_bytes.load(Relaxed) > self.max_bytes {
            self.drop_longest_queues(&mut state);
        }
        drop(state);
        woken.into_iter().for_each(Waker::wake);
    }

    /// Pushed rows count their times from the start of their span, so owners must serve each feed from just where it stands.
    pub fn assert_served_from(&self, starts: BTreeMap<FeedId, Time>) {
        for (id, feed) in self.state.lock().feeds.iter().filter(|(_, feed)| feed.stage == Stage::Standing) {
            assert_eq!(starts.get(id), Some(&feed.through), "owners have lost the place of feed {id}");
        }
    }

    fn drop_longest_queues(&self, state: &mut State) {
        let mut queues = Vec::new();
        for (id, feed) in &state.feeds {
            let size_bytes = |queue: &Queue| queue.rounds.iter().map(|round| round.size_bytes()).sum::<usize>();
            queues.extend(feed.queues.iter().map(|(number, queue)| (size_bytes(queue), (*id, *number))));
        }
        queues.sort_unstable();
        while let Some((1.., place)) = queues.pop().filter(|_| self.queued_bytes.load(Relaxed) > self.max_bytes) {
            state.leave(place).and_then(|queue| queue.waiting).into_iter().for_each(Waker::wake);
        }
    }

    /// Ends the subscribers that wait for a round.
    pub fn fail_waiting(&self, error: &Error) {
        for queue in self.state.lock().feeds.values_mut().flat_map(|feed| feed.queues.values_mut()) {
            if let Some(waker) = queue.waiting.take() {
                queue.failure = Some(error.clone());
                waker.wake();
            }
        }
    }

    /// The next news after `position`: of one round, or of all that wait if they may be `merged`. `None` if the place is lost.
    fn take(&self, place: (FeedId, u64), position: Time, merged: bool, waker: &Waker) -> Poll<Option<Result<News>>> {
        let mut state = self.state.lock();
        let quiet_time = state.quiet_time();
        let Some(Feed { through, queues, .. }) = state.feeds.get_mut(&place.0) else { return Poll::Ready(None) };
        let Some(queue) = queues.get_mut(&place.1) else { return Poll::Ready(None) };
        if let Some(error) = queue.failure.take() {
            return Poll::Ready(Some(Err(error)));
        }
        let (rounds, now) = (&mut queue.rounds, Instant::now());
        rounds.drain(..rounds.partition_point(|round| round.through <= position));
        let count = match rounds.front() {
            None if *through <= position || now < queue.last_news + quiet_time => {
                queue.waiting = Some(waker.clone());
                return Poll::Pending;
            }
            None => 0,
            Some(_) if merged => rounds.len(),
            Some(first) if first.rows.is_some() => 1,
            // A fetch costs much whatever its span, so one does for all that need one.
            Some(_) => rounds.iter().rposition(|round| round.rows.is_none()).map_or(1, |last| last + 1),
        };
        queue.last_news = now;
        let taken = Vec::from_iter(rounds.drain(..count));
        let after = taken.first().map_or(position, |first| first.after.max(position));
        let span = Span::changes(after, taken.last().map_or(*through, |last| last.through));
        assert!(after < span.through, "a subscriber that has {after} is told of {}", span.through);
        let rows = taken.iter().all(|round| round.rows.is_some()).then_some(Pushed(taken));
        Poll::Ready(Some(Ok(News { span, rows })))
    }
}

impl Follower {
    /// Follows the rows of `scan`, which reads no index, after `position`.
    pub fn new(serving: &Arc<Serving>, scan: &Scan, position: Time) -> Result<Self> {
        let (plan, committed) = {
            let progress = serving.core.progress.borrow();
            (progress.catalog.plan(), progress.committed)
        };
        let schema = &plan.arrangement(scan.arrangement()).ok_or_else(|| dropped(&scan.relation().name))?.schema;
        let key_hashes = Some(homes(schema, scan)?).filter(|homes| homes.ranges().len() <= MAX_ROUTED_KEYS);
        let (interest, is_sifted) = Interest::of(scan, key_hashes.unwrap_or_else(HashRanges::all))?;
        let (digest, interest) = (interest.digest()?, Arc::new(interest));
        Ok(Self {
            serving: serving.clone(),
            types: scan.columns().iter().map(|column| schema.columns()[*column].data_type.clone()).collect(),
            is_quick: is_sifted && scan.computes_no_column(),
            place: serving.push.feeds.join(&interest, digest, position, committed),
            interest,
            digest,
        })
    }

    /// Waits for a committed time later than `position`.
    pub async fn news(&mut self, position: Time, merged: bool) -> Result<News> {
        let Self { serving, interest, digest, place, .. } = self;
        let news = std::future::poll_fn(|context| {
            loop {
                if let Some(news) =
                    std::task::ready!(serving.push.feeds.take(*place, position, merged, context.waker()))
                {
                    return Poll::Ready(news);
                }
                let committed = serving.core.progress.borrow().committed;
                *place = serving.push.feeds.join(interest, *digest, position, committed);
            }
        });
        serving.core.patiently(news).await?
    }

    /// What `scan` makes of the `pushed` rows that are later than `after`, each at its own time.
    pub fn rows(&self, scan: Arc<Scan>, pushed: Pushed, after: Time) -> SignedStream {
        let (types, is_quick) = (self.types.clone(), self.is_quick);
        let rows = async_stream::try_stream! {
            for round in pushed.0 {
                let (is_small, types) = (round.rows.as_ref().is_none_or(|rows| rows.len() <= MAX_INLINE_BYTES), types.clone());
                let read = move || round.updates(&types, after);
                let updates = if is_small { read() } else { blocking(read).await }?;
                for first in (0..updates.len()).step_by(MAX_APPLIED_ROWS) {
                    let (scan, updates) = (scan.clone(), updates.slice(first, MAX_APPLIED_ROWS.min(updates.len() - first)));
                    let rows = match is_quick {
                        true => scan.apply(&updates),
                        false => {
                            let (budget, _stop) = Budget::until_dropped();
                            blocking(move || budget.run(|| scan.apply(&updates))).await
                        }
                    };
                    for piece in pieces(rows?) {
                        yield piece?;
                    }
                }
            }
        };
        rows.boxed()
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.serving.push.feeds.state.lock().leave(self.place);
    }
}
