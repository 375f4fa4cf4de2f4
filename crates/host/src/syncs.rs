//! Counts this process's syncs, so that a disk that is slow can be told from one that the node itself keeps busy.
//!
//! Simulated nodes share a process, and nothing is counted for them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static ENDED: AtomicU64 = AtomicU64::new(0);

/// This process's syncs.
pub struct Syncs;

impl Syncs {
    pub fn ended() -> u64 {
        ENDED.load(Relaxed)
    }

    /// Runs `sync`, which syncs one file or directory in the node's folder.
    pub fn count<T>(sync: impl FnOnce() -> T) -> T {
        let outcome = sync();
        ENDED.fetch_add(crate::simulator().is_none().into(), Relaxed);
        outcome
    }
}
