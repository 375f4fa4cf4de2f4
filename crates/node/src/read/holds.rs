//! The past times that this node's readers still need.
//!
//! A hold is a lease on a monotonic clock. It lapses when its reader stops making progress, and in any case once the
//! same time has been held for long, so that no reader can pin history. A read whose time has gone fails explicitly.
//!
//! A subscriber's hold also covers the times from which it may resume. What it was sent proves nothing, since the way to
//! it can be cut in silence. So the hold starts shortly before its last [`Contact`], but never trails by more than the
//! window in which it may resume. Its node may be gone before that is over, so each generation begins with the
//! holds of the last.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use control::{Era, Resource, Room};
use dataflow::ArrangementId;
use parking_lot::Mutex;
use trace::{Generation, Time};

use super::Serving;

/// How long a hold outlasts its reader's last progress.
const LEASE: Duration = Duration::from_secs(20);
/// The same while writes have no room, which the history may be taking. A disk that has stayed full is not helped by it.
const SHORT_LEASE: Duration = Duration::from_secs(3);
/// How long one time can be held, however busy its reader.
const LONGEST: Duration = Duration::from_secs(600);
/// A subscriber has 15 s to resume. The rest is for its request, and the new hold, to arrive.
pub const RESUME_WINDOW: Duration = Duration::from_secs(16);
/// It may have been 2 s behind when it was cut off. The rest is for the wait between ticks, and a ping's way back.
const MAX_RESUMABLE_LAG: Duration = Duration::from_secs(3);
/// Commits are remembered no closer together than this, which bounds their number.
const MIN_COMMIT_SPACING: Duration = Duration::from_millis(50);
/// In a vote, the hold that applies to every arrangement. No arrangement has this id.
pub const EVERYTHING: u64 = 0;

#[derive(Default)]
pub struct Holds {
    holds: Mutex<Vec<Weak<Hold>>>,
    /// What was committed at some recent moments, oldest first. Times can't stand for moments, as clocks may jump.
    commits: Mutex<VecDeque<(Instant, Time)>>,
    /// When this node first voted in its generation.
    first_vote: Mutex<Option<(Generation, Instant)>>,
}

/// When a client last proved that it receives what it is sent. Clones share it. By default it never has.
#[derive(Clone, Default)]
pub struct Contact(Arc<Mutex<Option<Instant>>>);

impl Contact {
    pub fn confirm(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// A copy that later confirmations leave alone.
    pub(super) fn frozen(&self) -> Self {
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
}

impl Lease {
    fn new(time: Time) -> Self {
        let now = Instant::now();
        Self { time, taken: now, renewed: now }
    }
}

/// The holds with which the last generation ended, of which some may be for subscribers that have yet to resume.
pub(crate) fn inherited_holds(era: &Era) -> BTreeMap<ArrangementId, Time> {
    // This also keeps a series of failures from holding one time for ever.
    let oldest_resumable = Time(era.start.0.saturating_sub((RESUME_WINDOW + MAX_RESUMABLE_LAG).as_millis() as u64));
    let holds = era.holds.iter().filter(|(what, _)| **what != EVERYTHING);
    holds.map(|(what, time)| (ArrangementId(*what), oldest_resumable.max(*time))).collect()
}

fn lease_for(room: Room) -> Duration {
    if [Room::NONE_YET, Room::Full(Resource::Memory)].contains(&room) { SHORT_LEASE } else { LEASE }
}

impl Serving {
    /// How long a reader may now stall before it loses what it holds.
    pub(crate) fn lease(&self) -> Duration {
        let progress = self.core.progress.borrow();
        if progress.ticking { lease_for(progress.pressure.inserts) } else { LEASE }
    }

    /// The oldest time held of each thing, for a vote.
    pub(crate) fn held_times(&self) -> control::Holds {
        let now = Instant::now();
        let (committed, era) = {
            let progress = self.core.progress.borrow();
            (progress.committed, progress.tenure.as_ref().map(|tenure| tenure.era.clone()))
        };
        let length = self.lease();
        self.holds.note_commit(now, committed);
        let mut oldest = self.holds.oldest(now, length);
        if let Some(era) = era.filter(|era| self.holds.age_of(era.generation, now) < RESUME_WINDOW.min(length)) {
            for (ArrangementId(what), held) in inherited_holds(&era) {
                oldest.entry(what).and_modify(|time| *time = held.min(*time)).or_insert(held);
            }
        }
        oldest
    }
}

impl Holds {
    /// Holds one arrangement, or all of them, at `time`.
    pub fn hold(&self, arrangement: Option<ArrangementId>, time: Time) -> Arc<Hold> {
        self.add(arrangement.map_or(EVERYTHING, |id| id.0), time, None)
    }

    /// Holds an arrangement at `time`, and at any earlier time from which the subscriber may resume.
    pub fn hold_for_subscriber(&self, arrangement: ArrangementId, time: Time, contact: Contact) -> Arc<Hold> {
        self.add(arrangement.0, time, Some(contact))
    }

    fn add(&self, what: u64, time: Time, contact: Option<Contact>) -> Arc<Hold> {
        let hold = Arc::new(Hold { what, lease: Mutex::new(Lease::new(time)), contact, users: AtomicUsize::new(0) });
        self.holds.lock().push(Arc::downgrade(&hold));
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
        while commits.get(1).is_some_and(|(at, _)| *at + RESUME_WINDOW + MAX_RESUMABLE_LAG <= now) {
            commits.pop_front();
        }
    }

    /// `length` is how long a lease lasts, which also bounds the window for resuming.
    fn oldest(&self, now: Instant, length: Duration) -> control::Holds {
        let commits = self.commits.lock();
        let resumable_from = |contact: &Contact| {
            let age = contact.silence(now).min(RESUME_WINDOW).min(length) + MAX_RESUMABLE_LAG;
            let old_enough = commits.partition_point(|(at, _)| *at + age <= now);
            commits.get(old_enough.saturating_sub(1)).map(|(_, time)| *time)
        };
        let mut oldest = control::Holds::new();
        self.holds.lock().retain(|hold| {
            let Some(hold) = hold.upgrade() else { return false };
            let lease = hold.lease.lock();
            let is_active = hold.users.load(Relaxed) > 0 || now < lease.renewed + length;
            if is_active && now < lease.taken + LONGEST {
                let held = hold.contact.iter().filter_map(resumable_from).fold(lease.time, Time::min);
                oldest.entry(hold.what).and_modify(|time| *time = held.min(*time)).or_insert(held);
            }
            true
        });
        oldest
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
        let mut wait = std::pin::pin!(wait);
        loop {
            self.renew();
            if let Ok(outcome) = tokio::time::timeout(SHORT_LEASE / 3, &mut wait).await {
                return outcome;
            }
        }
    }

    /// Lets go of everything before `time`.
    pub fn advance(&self, time: Time) {
        *self.lease.lock() = Lease::new(time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_ends_when_it_is_dropped_or_its_reader_stalls() {
        let holds = Holds::default();
        let (early, _late) = (holds.hold(None, Time(5)), holds.hold(None, Time(9)));
        assert_eq!(holds.oldest(Instant::now(), LEASE)[&EVERYTHING], Time(5));
        drop(early);
        assert_eq!(holds.oldest(Instant::now(), LEASE)[&EVERYTHING], Time(9));
        assert!(holds.oldest(Instant::now() + LEASE, LEASE).is_empty());
    }

    #[test]
    fn a_hold_lasts_while_its_reader_computes_but_not_for_ever() {
        let holds = Holds::default();
        let hold = holds.hold(None, Time(5));
        let computing = hold.in_use();
        assert_eq!(holds.oldest(Instant::now() + 2 * LEASE, LEASE)[&EVERYTHING], Time(5));
        assert!(holds.oldest(Instant::now() + LONGEST, LEASE).is_empty());
        drop(computing);
        assert!(holds.oldest(Instant::now() + LEASE, LEASE).is_empty());
    }

    #[test]
    fn a_full_disk_leaves_a_subscriber_its_whole_window() {
        assert!(lease_for(Room::Full(Resource::Disk)) >= RESUME_WINDOW);
        assert_eq!(lease_for(Room::Full(Resource::Memory)), SHORT_LEASE);
    }

    #[test]
    fn a_subscribers_hold_stays_at_its_last_contact_until_the_window_for_resuming_is_over() {
        let holds = Holds::default();
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let contact = Contact::default();
        let hold = holds.hold_for_subscriber(ArrangementId(16), Time(0), contact.clone());
        for second in 0..60 {
            holds.note_commit(at(second), Time(second));
            *hold.lease.lock() = Lease { time: Time(second), taken: at(second), renewed: at(second) };
            *contact.0.lock() = Some(at(second.min(30)));
            let expected = match second {
                ..=30 => second.saturating_sub(3),
                31..=46 => 27,
                47.. => second - 19,
            };
            assert_eq!(holds.oldest(at(second), LEASE)[&16], Time(expected), "at second {second}");
        }
    }
}
