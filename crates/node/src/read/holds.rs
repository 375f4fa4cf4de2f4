//! The past times that this node's readers still need.
//!
//! A hold is a lease on a monotonic clock. It lapses when its reader stops making progress, and in any case once the
//! same time has been held for long, so that no reader can pin history. Nor can readers that take turns: a time that
//! is long past is held only where `retain` would have kept it until lately. A read whose time has gone fails explicitly.
//!
//! A subscriber's hold also covers the times from which it may resume. What it was sent proves nothing, since the way to
//! it can be cut in silence. So the hold starts shortly before its last [`Contact`], but never trails by more than the
//! window in which it may resume. Its node may be gone before that is over, so each generation begins with the
//! holds of the last. A subscriber that waits for a lagging view is prompt, so its window counts from the end of that wait,
//! however old its time is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use control::{Commit, Headroom, Resource, Topology, is_durable};
use dataflow::{ArrangementStats, Plan};
use futures::future::join_all;
use parking_lot::Mutex;
use repr::{ArrangementId, Generation, Time};

use super::{Serving, ticks};
use crate::core::Progress;

/// How long a hold outlasts its reader's last progress.
const LEASE: Duration = Duration::from_secs(20);
/// The same while writes have no room, which the history may be taking. A disk that has stayed full is not helped by it.
pub const SHORT_LEASE: Duration = Duration::from_secs(3);
/// How often a reader that waits renews its lease.
const RENEWAL_SPACING: Duration = Duration::from_secs(1);
/// How long one time can be held, however busy its reader.
const LONGEST: Duration = Duration::from_secs(600);
/// A subscriber has 15 s to resume. The rest is for its request, and the new hold, to arrive.
pub const RESUME_WINDOW: Duration = Duration::from_secs(16);
/// It may have been 2 s behind when it was cut off. The rest is for the wait between ticks, and a ping's way back.
const MAX_RESUMABLE_LAG: Duration = Duration::from_secs(3);
/// Commits are remembered no closer together than this, which bounds their number.
const MIN_COMMIT_SPACING: Duration = Duration::from_millis(50);
/// A subscriber's hold is never shortened while its history takes less than one part in this many of a node's memory.
const LIGHT_HISTORY_SHARE: u64 = 256;
/// For how long one summary of the subscribers' holds is used.
const SUMMARY_LIFE: Duration = Duration::from_millis(100);
/// How often histories are weighed while writes have no room.
const WEIGHING_SPACING: Duration = Duration::from_millis(250);
/// In a vote, the hold that applies to every arrangement. No arrangement has this id.
pub const EVERYTHING: u64 = 0;

#[derive(Default)]
pub struct Holds {
    of_statements: Mutex<Vec<Weak<Hold>>>,
    of_subscribers: Mutex<SubscribersHolds>,
    /// What was committed at some moments of the last [`LONGEST`], oldest first. Times can't stand for moments, as
    /// clocks may jump.
    commits: Mutex<VecDeque<(Instant, Time)>>,
    /// When this node first voted in its generation.
    first_vote: Mutex<Option<(Generation, Instant)>>,
    kept: Mutex<Kept>,
    /// While writes have no room, the arrangements whose history is worth freeing, and all that are made from them.
    heavy: Mutex<BTreeSet<ArrangementId>>,
}

/// There may be thousands, which is too many to go through for every vote. They move on slowly, so a recent summary will do.
#[derive(Default)]
struct SubscribersHolds {
    holds: Vec<Weak<Hold>>,
    oldest: control::Holds,
    /// When `oldest` was found, and for what length of lease. `None` once a hold has been added.
    summarized: Option<(Instant, Duration)>,
}

/// What the workers have been told to keep, besides what is retained.
#[derive(Default)]
struct Kept {
    /// Everything is readable from this time on.
    since: Time,
    /// The whole cluster's holds, in the last commit.
    holds: Arc<BTreeMap<ArrangementId, Time>>,
}

impl Kept {
    fn holds(&self, what: ArrangementId, time: Time) -> bool {
        self.holds.get(&what).is_some_and(|held| *held <= time)
    }
}

/// When a client last proved that it receives what it is sent. Clones share it. By default it never has.
#[derive(Clone, Default)]
pub struct Contact(Arc<Mutex<Option<Instant>>>);

impl Contact {
    pub fn confirm(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// A copy that later confirmations leave alone.
    fn frozen(&self) -> Self {
        Self(Arc::new(Mutex::new(*self.0.lock())))
    }

    fn silence(&self, now: Instant) -> Duration {
        self.0.lock().map_or(Duration::MAX, |confirmed| now.saturating_duration_since(confirmed))
    }
}

/// Dropping it ends the hold.
pub struct Hold {
    what: u64,
    lease: Mutex<Lease>,
    /// Only a subscriber's hold has one.
    contact: Option<Contact>,
    /// For each of a subscriber's recent long waits for its view, the time from which it may resume, and the wait's end.
    waits: Mutex<BTreeMap<Time, Instant>>,
    /// How many [`InUse`] it has.
    users: AtomicUsize,
}

/// Keeps a lease from lapsing while its reader computes.
pub struct InUse(Arc<Hold>);

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.renew();
        self.0.users.fetch_sub(1, Relaxed);
    }
}

struct Lease {
    time: Time,
    taken: Instant,
    renewed: Instant,
    /// Whether a subscriber is going through past times one by one, as it has been since `taken`.
    is_catching_up: bool,
}

impl Lease {
    fn new(time: Time) -> Self {
        let now = Instant::now();
        Self { time, taken: now, renewed: now, is_catching_up: false }
    }
}

/// The holds with which the last generation ended, of which some may be for subscribers that have yet to resume.
pub(crate) fn inherited_holds(topology: &Topology) -> BTreeMap<ArrangementId, Time> {
    // This also keeps a series of failures from holding one time for ever.
    let oldest_resumable =
        Time(topology.start.0.saturating_sub((RESUME_WINDOW + MAX_RESUMABLE_LAG).as_millis() as u64));
    // A sink resumes however late.
    let positions = topology.holds.iter().filter(|(what, _)| is_durable(**what));
    let oldest_resumable = positions.map(|(_, position)| *position).fold(oldest_resumable, Time::min);
    with_ticks(on_arrangements(&topology.holds).map(|(what, time)| (what, oldest_resumable.max(time))).collect())
}

fn on_arrangements(holds: &control::Holds) -> impl Iterator<Item = (u64, Time)> {
    holds.iter().map(|(what, time)| (*what, *time)).filter(|(what, _)| *what != EVERYTHING && !is_durable(*what))
}

/// To read a held time, or to resume from it, also takes the record of ticks.
fn with_ticks(holds: control::Holds) -> BTreeMap<ArrangementId, Time> {
    let for_ticks = holds.values().min().map(|time| (ticks::TABLE, *time));
    holds.into_iter().map(|(id, time)| (ArrangementId(id), time)).chain(for_ticks).collect()
}

/// The holds of `commit`. For the generation's first seconds, those that nodes still vote for as inherited have their full
/// age, which a subscriber of a lagging view needs. No vote carries that age, so no later generation inherits it.
pub(crate) fn holds_in_force(
    commit: &Commit,
    topology: &Topology,
    first_commit: Time,
) -> BTreeMap<ArrangementId, Time> {
    let mut holds = control::Holds::clone(&commit.holds);
    let age = Duration::from_millis(commit.time.0 - first_commit.0);
    if age < RESUME_WINDOW && lease_for(commit.pressure.inserts) == LEASE {
        for (what, held) in on_arrangements(&topology.holds) {
            holds.entry(what).and_modify(|time| *time = held.min(*time));
        }
    }
    with_ticks(holds)
}

fn lease_for(room: Headroom) -> Duration {
    if [Headroom::NONE_YET, Headroom::Full(Resource::Memory)].contains(&room) { SHORT_LEASE } else { LEASE }
}

fn current_lease(progress: &Progress) -> Duration {
    if progress.ticking { lease_for(progress.pressure.inserts) } else { LEASE }
}

pub(super) fn hold_back(holds: &mut control::Holds, what: u64, held: Time) {
    holds.entry(what).and_modify(|time| *time = held.min(*time)).or_insert(held);
}

/// The arrangements that have over `max_bytes` of history, with that of all that they read.
fn with_heavy_history(plan: &Plan, stats: &[ArrangementStats], max_bytes: usize) -> BTreeSet<ArrangementId> {
    let mut history_bytes = BTreeMap::<ArrangementId, usize>::new();
    for ArrangementStats { id, spines, .. } in stats {
        *history_bytes.entry(*id).or_default() += spines.stored_bytes.saturating_sub(spines.live_bytes);
    }
    let held_bytes = |id| plan.upstream(id).iter().filter_map(|id| history_bytes.get(id)).sum::<usize>();
    history_bytes.keys().copied().filter(|&id| held_bytes(id) > max_bytes).collect()
}

impl Serving {
    /// How long a reader may now stall before it loses what it holds.
    pub(crate) fn lease(&self) -> Duration {
        current_lease(&self.core.progress.borrow())
    }

    /// The oldest time held of each thing, for a vote.
    pub(crate) fn held_times(&self) -> control::Holds {
        let now = Instant::now();
        let (committed, topology, plan, length) = {
            let progress = self.core.progress.borrow();
            let topology = progress.local_topology.as_ref().map(|local_topology| local_topology.topology.clone());
            (progress.committed, topology, progress.catalog.plan(), current_lease(&progress))
        };
        self.holds.note_commit(now, committed);
        let mut oldest = self.holds.oldest(now, length, &plan);
        if let Some(topology) = topology {
            let age = self.holds.age_of(topology.generation, now);
            for (ArrangementId(what), held) in inherited_holds(&topology) {
                if age < RESUME_WINDOW.min(self.holds.lease_of(what, length)) {
                    hold_back(&mut oldest, what, held);
                }
            }
        }
        self.positions.vote(&self.core.progress.borrow(), &mut oldest);
        oldest
    }

    /// Notes what a commit has the workers keep: everything from `since` on, and the whole cluster's `holds`.
    pub(crate) fn note_kept(&self, since: Time, holds: Arc<BTreeMap<ArrangementId, Time>>) {
        self.positions.learn(holds.iter().map(|(what, time)| (what.0, *time)));
        self.holds.note_kept(since, holds);
    }

    /// Whether a reader on any node holds `arrangement` at `time` or before.
    pub(super) fn is_held(&self, arrangement: ArrangementId, time: Time) -> bool {
        let kept = self.holds.kept.lock();
        kept.holds(ArrangementId(EVERYTHING), time) || kept.holds(arrangement, time)
    }

    /// Whether an owner should still wait for a scan of `time` that has not been read for `stall`. Its reader may be
    /// computing for as long as that time is held, unless writes need the room.
    pub(super) fn may_yet_be_read(&self, arrangement: ArrangementId, time: Time, stall: Duration) -> bool {
        let length = self.lease();
        stall < if self.is_held(arrangement, time) && length == LEASE { LONGEST } else { 2 * length }
    }

    /// Finds the subscribers' holds that are worth shortening, whenever writes have no room. This node's shards stand
    /// for all.
    pub(super) async fn weigh_histories(self: Arc<Self>) {
        loop {
            let plan = self.core.until(|progress| current_lease(progress) < LEASE).await.catalog.plan();
            let ask = |worker| self.workers.ask(worker, |worker_state| worker_state.worker.stats());
            // A worker that meets damage never answers.
            let stats = tokio::time::timeout(LEASE, join_all((0..self.workers.count()).map(ask))).await;
            let max_bytes = (self.memory.limit_bytes() / LIGHT_HISTORY_SHARE) as usize;
            *self.holds.heavy.lock() = with_heavy_history(&plan, &stats.unwrap_or_default().concat(), max_bytes);
            tokio::time::sleep(WEIGHING_SPACING).await;
            if self.lease() == LEASE {
                self.holds.heavy.lock().clear();
            }
        }
    }
}

impl Holds {
    /// Holds one arrangement, or all of them, at `time`.
    pub fn hold(&self, arrangement: Option<ArrangementId>, time: Time) -> Arc<Hold> {
        self.add(arrangement.map_or(EVERYTHING, |id| id.0), time, None)
    }

    /// Holds an arrangement at `time`, and at any earlier time from which a subscriber with a `contact` may resume.
    pub fn hold_for_subscriber(&self, arrangement: ArrangementId, time: Time, contact: Option<Contact>) -> Arc<Hold> {
        self.add(arrangement.0, time, contact)
    }

    /// The same for a subscriber that had `hold`, and has left. The last committed time is `committed`.
    pub fn hold_for_resuming(&self, hold: &Hold, committed: Time) -> Arc<Hold> {
        let successor = self.add(hold.what, committed, hold.contact.as_ref().map(Contact::frozen));
        *successor.waits.lock() = hold.waits.lock().clone();
        successor
    }

    fn add(&self, what: u64, time: Time, contact: Option<Contact>) -> Arc<Hold> {
        let hold = Arc::new(Hold {
            what,
            lease: Mutex::new(Lease::new(time)),
            contact,
            waits: Mutex::default(),
            users: AtomicUsize::new(0),
        });
        if hold.contact.is_some() {
            let mut of_subscribers = self.of_subscribers.lock();
            of_subscribers.holds.push(Arc::downgrade(&hold));
            of_subscribers.summarized = None;
        } else {
            self.of_statements.lock().push(Arc::downgrade(&hold));
        }
        hold
    }

    /// For how long this node has been voting in `generation`.
    fn age_of(&self, generation: Generation, now: Instant) -> Duration {
        let mut first_vote = self.first_vote.lock();
        first_vote.take_if(|(known, _)| *known != generation);
        now.saturating_duration_since(first_vote.get_or_insert((generation, now)).1)
    }

    fn note_commit(&self, now: Instant, committed: Time) {
        let mut commits = self.commits.lock();
        if commits.back().is_none_or(|(at, _)| *at + MIN_COMMIT_SPACING <= now) {
            commits.push_back((now, committed));
        }
        while commits.get(1).is_some_and(|(at, _)| *at + LONGEST <= now) {
            commits.pop_front();
        }
    }

    fn note_kept(&self, since: Time, holds: Arc<BTreeMap<ArrangementId, Time>>) {
        let mut kept = self.kept.lock();
        *kept = Kept { since: kept.since.max(since), holds };
    }

    /// How long a hold on `what` lasts, while one that pins much history lasts for `length`.
    fn lease_of(&self, what: u64, length: Duration) -> Duration {
        if what == EVERYTHING || self.heavy.lock().contains(&ArrangementId(what)) { length } else { LEASE }
    }

    /// `length` is how long a lease lasts, which also bounds the window for resuming.
    fn oldest(&self, now: Instant, length: Duration, plan: &Plan) -> control::Holds {
        let commits = self.commits.lock();
        let resumable_from = |hold: &Hold, length| {
            let age = hold.contact.as_ref()?.silence(now).min(RESUME_WINDOW).min(length) + MAX_RESUMABLE_LAG;
            let old_enough = commits.partition_point(|(at, _)| *at + age <= now);
            let committed = commits.get(old_enough.saturating_sub(1)).map(|(_, time)| time);
            let mut waits = hold.waits.lock();
            waits.retain(|_, until| now < *until + age);
            waits.keys().chain(committed).min().copied()
        };
        let mut read_times = BTreeSet::new();
        // Says whether the hold still exists.
        let mut count = |hold: &Weak<Hold>, oldest: &mut control::Holds| {
            let Some(hold) = hold.upgrade() else { return false };
            let lease = hold.lease.lock();
            let length = self.lease_of(hold.what, length);
            let is_active = hold.users.load(Relaxed) > 0 || now < lease.renewed + length;
            // One that reads more slowly than others write makes progress, and yet pins ever more.
            let longest = if lease.is_catching_up && length < LEASE { length } else { LONGEST };
            if is_active && now < lease.taken + longest {
                let resumable = resumable_from(&hold, length);
                match hold.what {
                    EVERYTHING => _ = read_times.insert(lease.time),
                    what => hold_back(oldest, what, resumable.map_or(lease.time, |time| time.min(lease.time))),
                }
            }
            true
        };
        let SubscribersHolds { holds, oldest, summarized } = &mut *self.of_subscribers.lock();
        if summarized.is_none_or(|(at, for_length)| now >= at + SUMMARY_LIFE || for_length != length) {
            oldest.clear();
            holds.retain(|hold| count(hold, oldest));
            *summarized = Some((now, length));
        }
        let mut oldest = oldest.clone();
        self.of_statements.lock().retain(|hold| count(hold, &mut oldest));
        let long_ago = commits.front().filter(|(at, _)| *at + LONGEST <= now).map_or(Time::MIN, |(_, time)| *time);
        let committed = commits.back().map_or(Time::MIN, |(_, time)| *time);
        self.hold_read_times(&read_times, long_ago, committed, plan, &mut oldest);
        oldest
    }

    /// Holds the `times` that statements read, but only where they are still kept: a hold on a time that is gone would
    /// save nothing, and stop compaction. Those before `long_ago` have been held for long enough, but for `retain`.
    fn hold_read_times(
        &self,
        times: &BTreeSet<Time>,
        long_ago: Time,
        committed: Time,
        plan: &Plan,
        oldest: &mut control::Holds,
    ) {
        let kept = self.kept.lock();
        let kept_for_all = kept.since.max(long_ago);
        if let Some(&time) = times.range(kept_for_all..).next() {
            hold_back(oldest, EVERYTHING, time);
        }
        if times.first().is_none_or(|time| *time >= kept_for_all) {
            return;
        }
        for (id, arrangement) in plan.arrangements() {
            let retained = |time: Time| Time(time.0.saturating_sub(arrangement.retain_ms));
            let kept_since = kept.holds.get(&id).map_or(retained(committed), |held| retained(committed).min(*held));
            if let Some(&time) = times.range(kept_since.max(retained(long_ago))..).next()
                && time < kept_for_all
            {
                hold_back(oldest, id.0, time);
            }
        }
    }
}

impl Hold {
    fn renew(&self) {
        self.lease.lock().renewed = Instant::now();
    }

    pub fn in_use(self: &Arc<Self>) -> InUse {
        self.users.fetch_add(1, Relaxed);
        InUse(self.clone())
    }

    /// Keeps the lease while the reader waits for the cluster, which is not the reader's fault.
    pub async fn during<T>(&self, wait: impl Future<Output = T>) -> T {
        self.renewing(wait, || {}).await
    }

    /// The same for a subscriber that has been given all there is, and waits for its view to move.
    pub async fn while_prompt<T>(&self, wait: impl Future<Output = T>) -> T {
        // As ever, its client may be a little behind what it was given.
        let time = Time(self.lease.lock().time.0.saturating_sub(MAX_RESUMABLE_LAG.as_millis() as u64));
        self.renewing(wait, || _ = self.waits.lock().insert(time, Instant::now() + RENEWAL_SPACING)).await
    }

    async fn renewing<T>(&self, wait: impl Future<Output = T>, still_waiting: impl Fn()) -> T {
        let mut wait = std::pin::pin!(wait);
        loop {
            self.renew();
            if let Ok(outcome) = tokio::time::timeout(RENEWAL_SPACING, &mut wait).await {
                return outcome;
            }
            still_waiting();
        }
    }

    /// Lets go of everything before `time`.
    pub fn advance(&self, time: Time) {
        *self.lease.lock() = Lease::new(time);
    }

    /// The same for a subscriber that has later times still to go through. The lease is no younger for it.
    pub fn pass(&self, time: Time) {
        let mut lease = self.lease.lock();
        *lease = Lease { taken: lease.taken, is_catching_up: true, ..Lease::new(time) };
    }
}

#[cfg(test)]
mod tests;
