//! Times a node's disk by the ticks' own syncs, finished or not, and keeps most of a very slow disk for them.
//!
//! A node that waits for another has no tick to sync, and so can't tell whether its own disk has stalled as well. Only then,
//! and while it is in no generation, does it sync a file for the sake of timing that.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use host::Syncs;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::Directive;
use crate::clock::{BEAT, FAILING_SYNC, HUNG_SYNC, MIN_SILENCE, OVERDUE_TICK, SLOW};

/// A tick's record is allowed the time that it takes to write at this rate, which any disk manages on a busy machine.
const SLOWEST_BYTES_PER_S: f64 = 20e6;
/// A member's disk rests this many times as long as its last sync took before it is tested, so tests take little of it.
const REST_FACTOR: u32 = 8;
/// A write waits for up to three ticks of two syncs each. On a failing disk it is answered in time only if few others come
/// between those, so this many commits come before each snapshot's sync.
const COMMITS_A_SNAPSHOT: usize = 2;

#[derive(Default)]
pub(crate) struct Disk {
    state: Mutex<State>,
    /// When the last tick committed, or the generation began. It is `None` while the node is in none.
    committed_at: watch::Sender<Option<Instant>>,
    snapshots: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    under_way: Vec<Begun>,
    /// When the last one ended, and its [`Begun::share`].
    last: Option<(Instant, Duration)>,
}

#[derive(Clone, Copy, PartialEq)]
struct Begun {
    /// Its start, plus what its size is allowed.
    due: Instant,
    ended_before: u64,
}

impl Begun {
    /// Its time so far, shared out among the node's syncs that the disk has served meanwhile. One that copies shards has many.
    fn share(&self, is_over: bool) -> Duration {
        let served = Syncs::ended() - self.ended_before + u64::from(!is_over);
        self.due.elapsed() / served.max(1) as u32
    }
}

impl Disk {
    /// Times `save`, which writes so many `bytes` and syncs them.
    pub fn time<T>(&self, bytes: u64, save: impl FnOnce() -> T) -> T {
        let due = Instant::now() + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_S);
        let begun = Begun { due, ended_before: Syncs::ended() };
        self.state.lock().under_way.push(begun);
        let outcome = save();
        let mut state = self.state.lock();
        state.under_way.retain(|other| *other != begun);
        state.last = Some((Instant::now(), begun.share(true)));
        outcome
    }

    /// What a sync takes: the last, or one under way if that has taken longer.
    pub fn sync_takes(&self) -> Duration {
        let State { under_way, last } = &*self.state.lock();
        under_way.iter().map(|begun| begun.share(false)).chain(last.map(|(_, took)| took)).max().unwrap_or_default()
    }

    /// For how long the oldest sync has been under way.
    pub fn syncing_for(&self) -> Duration {
        self.state.lock().under_way.iter().map(|begun| begun.due.elapsed()).max().unwrap_or_default()
    }

    pub fn follow(&self, directive: &Directive) {
        match directive {
            Directive::Enter(_) | Directive::Commit(_) => _ = self.committed_at.send_replace(Some(Instant::now())),
            Directive::Excluded { .. } => _ = self.committed_at.send_replace(None),
            Directive::Open(..) | Directive::Prepare(_) | Directive::Revise(_) => {}
        }
    }

    fn is_test_due(&self) -> bool {
        let State { under_way, last } = &*self.state.lock();
        let has_rested = |(ended, took): (Instant, Duration)| match *self.committed_at.borrow() {
            None => ended.elapsed() >= MIN_SILENCE,
            Some(committed) => {
                let waits = ended > committed || committed.elapsed() >= OVERDUE_TICK;
                waits && ended.elapsed() >= (took * REST_FACTOR).clamp(SLOW, HUNG_SYNC)
            }
        };
        under_way.is_empty() && last.is_none_or(has_rested)
    }

    /// Syncs the file `scratch` whenever no tick shows how the disk is. It never returns.
    pub async fn test(self: &Arc<Self>, scratch: &Path) {
        loop {
            if self.is_test_due() {
                let (disk, scratch) = (self.clone(), scratch.to_owned());
                let sync = move || {
                    let mut file = File::create(scratch)?;
                    file.write_all(b"This file is synced to time the disk.\n")?;
                    Syncs::count(|| file.sync_data())
                };
                // Only the time matters. The store reports a disk that fails, or is full.
                _ = host::spawn_blocking(move || disk.time(0, sync)).await;
            }
            host::next_beat(BEAT).await;
        }
    }

    /// The turn lasts until what this gives is dropped. There is no wait for it unless the disk is failing and ticks need it.
    pub async fn turn_for_snapshot(&self) -> Option<impl Sized + use<'_>> {
        let is_needed = || self.sync_takes() > FAILING_SYNC && self.committed_at.borrow().is_some();
        if !is_needed() {
            return None;
        }
        let turn = self.snapshots.lock().await;
        let mut commits = self.committed_at.subscribe();
        for _ in 0..COMMITS_A_SNAPSHOT {
            if !is_needed() || timeout(HUNG_SYNC, commits.changed()).await.is_err() {
                break;
            }
        }
        Some(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// A member's disk, whose last sync ended after the last commit.
    async fn waiting(took: Duration) -> Disk {
        let disk = Disk::default();
        disk.committed_at.send_replace(Some(Instant::now()));
        tokio::time::advance(ms(1)).await;
        disk.state.lock().last = Some((Instant::now(), took));
        disk
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_is_tested_only_while_its_node_waits_and_seldom_if_it_is_slow() {
        for (took_ms, rest_ms) in [(3, 200), (1000, 8000), (60_000, 10_000)] {
            let disk = waiting(ms(took_ms)).await;
            tokio::time::advance(ms(rest_ms - 1)).await;
            assert!(!disk.is_test_due());
            tokio::time::advance(ms(1)).await;
            assert!(disk.is_test_due() && !disk.time(0, || disk.is_test_due()));
            tokio::time::advance(ms(1)).await;
            disk.committed_at.send_replace(Some(Instant::now()));
            tokio::time::advance(ms(1000)).await;
            assert!(!disk.is_test_due());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_snapshot_waits_for_two_commits_only_on_a_failing_disk() {
        for (took_ms, commit_ms, wait_ms) in [(700, 4000, 0), (2000, 4000, 8000), (2000, 60_000, 10_000)] {
            let (disk, began) = (waiting(ms(took_ms)).await, Instant::now());
            let commit = async {
                loop {
                    tokio::time::sleep(ms(commit_ms)).await;
                    disk.committed_at.send_replace(Some(Instant::now()));
                }
            };
            tokio::select! {
                _ = disk.turn_for_snapshot() => assert_eq!(began.elapsed(), ms(wait_ms)),
                () = commit => {}
            }
        }
    }

    #[test]
    fn a_sync_counts_before_it_ends_but_not_for_its_size() {
        let disk = Disk::default();
        let observed = |bytes| disk.time(bytes, || (std::thread::sleep(ms(30)), disk.syncing_for()).1);
        assert!(observed(0) >= ms(30));
        assert_eq!((observed(1 << 40), disk.sync_takes()), (ms(0), ms(0)));
    }
}
