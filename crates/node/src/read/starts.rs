//! Bounds how many scans a node starts at once.
//!
//! Owners send the first rows of a scan unasked, and those are charged to their query only once it takes them. A crowd
//! of scans that started together would fill the node before any could be refused. So few are starting at a time: a scan
//! counts until its first rows are taken, or until it has shown that it is slow. A slow one still needs room for those
//! rows, and once there is no more, scans start one at a time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// One scan may be starting for so much of the node's limit. A few owners send it a megabyte or two each.
const BYTES_PER_START: u64 = 32 << 20;
/// What the first rows of a scan may take, from a few owners.
const FIRST_ROWS_BYTES: u64 = 4 << 20;
/// Many times what an owner takes for its first step, and short enough that slow scans hold up others only briefly.
const MAX_START_TIME: Duration = Duration::from_millis(100);
/// About how long a quick scan takes.
const RETRY_SPACING: Duration = Duration::from_millis(2);

pub(super) struct Starts {
    max_count: usize,
    /// Unlike a semaphore's permits they expire, so a scan that nobody polls any more holds up no other.
    began: Mutex<Vec<(Instant, Weak<()>)>>,
}

/// Dropping it says that the scan has started.
pub(super) struct Starting {
    _alive: Arc<()>,
}

impl Starts {
    pub fn new(limit_bytes: u64) -> Self {
        Self { max_count: (limit_bytes / BYTES_PER_START).max(1) as usize, began: Mutex::default() }
    }

    /// `room_bytes` says how much memory the node can spare.
    pub async fn admit(&self, room_bytes: impl Fn() -> u64) -> Starting {
        loop {
            match self.try_admit(room_bytes()) {
                Some(starting) => return starting,
                None => sleep(RETRY_SPACING).await,
            }
        }
    }

    fn try_admit(&self, room_bytes: u64) -> Option<Starting> {
        let mut began = self.began.lock();
        let now = Instant::now();
        began.retain(|(_, alive)| alive.strong_count() > 0);
        let recent_count = began.iter().filter(|(at, _)| now < *at + MAX_START_TIME).count();
        let has_room = (began.len() as u64 + 1) * FIRST_ROWS_BYTES <= room_bytes;
        (recent_count < if has_room { self.max_count } else { 1 }).then(|| {
            let alive = Arc::new(());
            began.push((now, Arc::downgrade(&alive)));
            Starting { _alive: alive }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_scan_waits_until_another_has_started_or_proved_slow() {
        let starts = Starts::new(2 * BYTES_PER_START);
        let began = Instant::now();
        let quick = starts.admit(|| u64::MAX).await;
        let _slow = starts.admit(|| u64::MAX).await;
        assert!(starts.try_admit(u64::MAX).is_none());
        drop(quick);
        let _also_slow = starts.admit(|| u64::MAX).await;
        assert_eq!(began.elapsed(), Duration::ZERO);
        starts.admit(|| u64::MAX).await;
        assert_eq!(began.elapsed(), MAX_START_TIME);
    }

    #[tokio::test(start_paused = true)]
    async fn without_room_for_their_first_rows_scans_start_one_at_a_time() {
        let starts = Starts::new(8 * BYTES_PER_START);
        let _first = starts.admit(|| 0).await;
        assert!(starts.try_admit(FIRST_ROWS_BYTES).is_none());
        assert!(starts.try_admit(2 * FIRST_ROWS_BYTES).is_some());
    }
}
