//! The past times that this node's readers still need.
//!
//! A hold is a lease on a monotonic clock. It lapses when its reader stops making progress, and in any case once the
//! same time has been held for long, so that no reader can pin history. A read whose time has gone fails explicitly.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use control::Room;
use dataflow::ArrangementId;
use parking_lot::Mutex;
use trace::Time;

use crate::core::Core;

/// How long a hold outlasts its reader's last progress.
const LEASE: Duration = Duration::from_secs(20);
/// The same while writes have no room, which the history may be taking.
const SHORT_LEASE: Duration = Duration::from_secs(3);
/// How long one time can be held, however busy its reader.
const LONGEST: Duration = Duration::from_secs(600);
/// In a vote, the hold that applies to every arrangement. No arrangement has this id.
pub const EVERYTHING: u64 = 0;

#[derive(Default)]
pub struct Holds(Mutex<Vec<Weak<Hold>>>);

/// Dropping it ends the hold.
pub struct Hold {
    what: u64,
    lease: Mutex<Lease>,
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

impl Core {
    /// How long a reader may now stall before it loses what it holds.
    pub(crate) fn lease(&self) -> Duration {
        let progress = self.progress.borrow();
        if progress.ticking && progress.pressure.inserts <= Room::NONE_YET { SHORT_LEASE } else { LEASE }
    }
}

impl Holds {
    /// Holds one arrangement, or all of them, at `time`.
    pub fn hold(&self, arrangement: Option<ArrangementId>, time: Time) -> Arc<Hold> {
        let what = arrangement.map_or(EVERYTHING, |id| id.0);
        let hold = Arc::new(Hold { what, lease: Mutex::new(Lease::new(time)) });
        self.0.lock().push(Arc::downgrade(&hold));
        hold
    }

    /// The oldest time held of each thing, for a vote.
    pub fn oldest(&self, now: Instant, length: Duration) -> control::Holds {
        let mut oldest = control::Holds::new();
        self.0.lock().retain(|hold| {
            let Some(hold) = hold.upgrade() else { return false };
            let lease = hold.lease.lock();
            if now < lease.renewed + length && now < lease.taken + LONGEST {
                oldest.entry(hold.what).and_modify(|time| *time = lease.time.min(*time)).or_insert(lease.time);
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
}
