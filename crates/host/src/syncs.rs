//! Counts this process's syncs, so that a disk that is slow can be told from one that the node itself keeps busy.
//!
//! Some disks sync one file at a time, and others many at once. So only a sync that began with no other under way shows what
//! one costs. Simulated nodes share a process, and nothing is counted for them.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// This process's syncs, as of one moment.
#[derive(Clone, Copy, Debug)]
pub struct Syncs {
    pub begun: u64,
    pub ended: u64,
    /// How long the last one took that began with no other under way.
    pub took_alone: Duration,
}

static SYNCS: Mutex<Syncs> = Mutex::new(Syncs { begun: 0, ended: 0, took_alone: Duration::ZERO });

fn lock() -> MutexGuard<'static, Syncs> {
    SYNCS.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Syncs {
    pub fn now() -> Self {
        *lock()
    }

    /// Runs `sync`, which syncs one file or directory in the node's folder.
    pub fn count<T>(sync: impl FnOnce() -> T) -> T {
        if crate::simulator().is_some() {
            return sync();
        }
        let is_alone = {
            let mut syncs = lock();
            syncs.begun += 1;
            syncs.begun == syncs.ended + 1
        };
        let began = Instant::now();
        let outcome = sync();
        let mut syncs = lock();
        syncs.ended += 1;
        if is_alone {
            syncs.took_alone = began.elapsed();
        }
        outcome
    }
}
