//! Tells when the threads that run clients' statements have all run out of work.
//!
//! Where no threads report here, as in the simulation, none is ever busy.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tokio::sync::Notify;

static THREADS: AtomicUsize = AtomicUsize::new(0);
static PARKED: AtomicUsize = AtomicUsize::new(0);
static ALL_PARKED: Notify = Notify::const_new();

/// Says that so many threads are about to start, and will each call [`on_park`] and [`on_unpark`] in turn.
pub fn follow(threads: usize) {
    THREADS.fetch_add(threads, SeqCst);
}

pub fn on_park() {
    if PARKED.fetch_add(1, SeqCst) + 1 == THREADS.load(SeqCst) {
        ALL_PARKED.notify_waiters();
    }
}

pub fn on_unpark() {
    PARKED.fetch_sub(1, SeqCst);
}

/// For a caller that is about to give the threads work. Resolves when they have been busy since this call, and are no longer.
pub fn next() -> impl Future<Output = ()> + Send + 'static {
    let mut parked = ALL_PARKED.notified();
    async move {
        while THREADS.load(SeqCst) > 0 {
            parked.await;
            parked = ALL_PARKED.notified();
            if PARKED.load(SeqCst) == THREADS.load(SeqCst) {
                break;
            }
        }
    }
}
