//! Keeps most of a very slow disk for the ticks.
//!
//! A write waits for up to three ticks of two syncs each. If a sync takes seconds, it is answered in time only if few others come
//! between those. So while that lasts, the syncs that no tick needs come some commits apart. Nothing waits otherwise.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::Directive;
use crate::measurements::FAILING_SYNC_MS;

/// How many commits come before each test of the disk, and before each snapshot's sync.
const COMMITS_A_TEST: usize = 8;
const COMMITS_A_SNAPSHOT: usize = 2;
/// If nothing commits for this long, it is not for lack of turns.
const MAX_WAIT_FOR_A_COMMIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct SpareSyncs {
    open_since: Mutex<VecDeque<Instant>>,
    /// How long the last tick took. It is zero until this node's generation commits.
    latency: watch::Sender<Duration>,
    snapshots: tokio::sync::Mutex<()>,
}

impl SpareSyncs {
    pub fn follow(&self, directive: &Directive) {
        match directive {
            Directive::Open(..) => self.open_since.lock().push_back(Instant::now()),
            Directive::Commit(_) => {
                let opened = self.open_since.lock().pop_front();
                self.latency.send_replace(opened.map_or(Duration::ZERO, |opened| opened.elapsed()));
            }
            Directive::Enter(_) | Directive::Excluded { .. } => {
                self.open_since.lock().clear();
                self.latency.send_replace(Duration::ZERO);
            }
            Directive::Prepare(_) | Directive::Revise(_) => {}
        }
    }

    /// `sync` is how long this disk has lately taken for one block.
    pub async fn turn_to_test(&self, sync: Duration) {
        self.let_commit(COMMITS_A_TEST, sync).await;
    }

    /// The turn lasts until what this gives is dropped.
    pub async fn turn_for_snapshot(&self, sync: Duration) -> Option<impl Sized + use<'_>> {
        if !is_held_up(*self.latency.borrow(), sync) {
            return None;
        }
        let turn = self.snapshots.lock().await;
        self.let_commit(COMMITS_A_SNAPSHOT, sync).await;
        Some(turn)
    }

    /// It ends at the first quick tick, so a disk that has recovered is soon tested again, and is not blamed for long.
    async fn let_commit(&self, commits: usize, sync: Duration) {
        let mut latency = self.latency.subscribe();
        for _ in 0..commits {
            let is_slow = is_held_up(*latency.borrow_and_update(), sync);
            if !is_slow || timeout(MAX_WAIT_FOR_A_COMMIT, latency.changed()).await.is_err() {
                return;
            }
        }
    }
}

fn is_held_up(latency: Duration, sync: Duration) -> bool {
    sync > Duration::from_millis(FAILING_SYNC_MS.into()) && latency >= sync
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a test waits on a disk that takes `sync_ms`, after a tick of 4 s, if the next ones take so long.
    async fn wait_ms(sync_ms: u64, ticks_ms: &[u64]) -> u128 {
        let (syncs, began) = (SpareSyncs::default(), Instant::now());
        syncs.latency.send_replace(Duration::from_secs(4));
        let ticks = async {
            for tick in ticks_ms.iter().copied().map(Duration::from_millis) {
                tokio::time::sleep(tick).await;
                syncs.latency.send_replace(tick);
            }
        };
        let test = async {
            syncs.turn_to_test(Duration::from_millis(sync_ms)).await;
            began.elapsed().as_millis()
        };
        tokio::join!(test, ticks).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_goes_untested_only_while_it_is_failing_and_slow_ticks_keep_committing() {
        assert_eq!(wait_ms(2000, &[4000; 20]).await, 32_000);
        assert_eq!(wait_ms(700, &[4000; 20]).await, 0);
        assert_eq!(wait_ms(2000, &[4000, 250, 4000]).await, 4250);
        assert_eq!(wait_ms(2000, &[60_000]).await, 10_000);
    }
}
