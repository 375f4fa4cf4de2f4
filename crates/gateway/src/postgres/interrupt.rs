//! What ends a statement early: a request to cancel it, its time limit, or its client going away.
//!
//! Only work that has no effect is ever interrupted. Once a write has gone into a tick it runs to its end, so that the
//! client learns its outcome.
//!
//! The work is polled first, and may use up all that the runtime lets a task do in one poll. So what is polled after it is
//! [`unconstrained`], or it would never be ready.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use session::timed_out;
use sql::budget::Budget;
use sql::{Error, Result, SqlState};
use tokio::sync::watch;
use tokio::task::coop::unconstrained;
use tokio::time::Instant;

use super::wire::{CONNECTION_FAILURE, Wire};

pub struct Interrupt {
    cancelled: watch::Receiver<()>,
    limit: Option<(Instant, Duration)>,
    /// A copy of the two, for work that can't wait for them, and asks now and then.
    shared: Arc<Mutex<Terms>>,
    /// Whether the statement now running has taken effect, and has only its answer left to send.
    committed: bool,
}

struct Terms {
    cancelled: watch::Receiver<()>,
    limit: Option<(Instant, Duration)>,
}

impl Interrupt {
    /// `cancelled` changes with each request to cancel.
    pub fn new(cancelled: watch::Receiver<()>) -> Self {
        let shared = Arc::new(Mutex::new(Terms { cancelled: cancelled.clone(), limit: None }));
        Self { cancelled, limit: None, shared, committed: false }
    }

    /// A request to cancel that came while nothing ran does not apply to what comes next.
    pub fn forget_requests(&mut self) {
        self.cancelled.mark_unchanged();
        self.committed = false;
        *self.shared.lock() = Terms { cancelled: self.cancelled.clone(), limit: None };
    }

    pub fn start_clock(&mut self, limit: Option<Duration>) {
        self.limit = limit.map(|limit| (Instant::now(), limit));
        self.shared.lock().limit = self.limit;
        self.committed = false;
    }

    /// Lowers the limit of the statement now running to `limit`.
    pub fn limit_to(&mut self, limit: Duration) {
        self.limit = Some(self.limit.map_or((Instant::now(), limit), |(started, own)| (started, own.min(limit))));
        self.shared.lock().limit = self.limit;
    }

    /// Lets the statement now running go to its end, since an error would say that it took no effect.
    pub fn mark_committed(&mut self) {
        self.committed = true;
    }

    /// Starts a clock for computation alone, before a statement has begun.
    pub fn limit_computing(&self, limit: Option<Duration>) {
        self.shared.lock().limit = limit.map(|limit| (Instant::now(), limit));
    }

    /// Stops computation for the same reasons that [`Self::guard`] stops waiting.
    pub fn budget(&self, has_left: impl Fn() -> bool + Send + Sync + 'static) -> Budget {
        let is_wanted = self.is_wanted();
        Budget::new(move || {
            is_wanted()?;
            if has_left() { Err(Error::new(CONNECTION_FAILURE, "the client has left")) } else { Ok(()) }
        })
    }

    /// A check that fails once the statement then running has been cancelled, or has timed out.
    pub fn is_wanted(&self) -> impl Fn() -> Result<()> + Send + Sync + use<> {
        let shared = self.shared.clone();
        move || {
            let terms = shared.lock();
            match terms.limit {
                _ if terms.cancelled.has_changed().unwrap_or(true) => Err(cancelled()),
                Some((started, limit)) if started.elapsed() >= limit => Err(timed_out(limit)),
                _ => Ok(()),
            }
        }
    }

    /// Runs `work` unless it is interrupted. While it waits, buffered output goes to the client.
    pub async fn guard<T>(&mut self, wire: &mut Wire, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.watch(async {
            tokio::select! {
                biased;
                outcome = work => outcome,
                error = unconstrained(wire.lost()) => Err(error),
            }
        })
        .await
    }

    /// As [`Self::guard`], for a wait that is seldom long enough to be worth a packet of its own.
    pub async fn guard_briefly<T>(&mut self, wire: &mut Wire, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.watch(async {
            tokio::select! {
                biased;
                outcome = work => outcome,
                error = unconstrained(wire.closed()) => Err(error),
            }
        })
        .await
    }

    /// As [`Self::guard`], for work on the wire itself.
    pub async fn watch<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        if self.committed {
            return work.await;
        }
        let (started, limit) = self.limit.unwrap_or_else(|| (Instant::now(), Duration::ZERO));
        if self.limit.is_some() && started.elapsed() >= limit && !self.cancelled.has_changed().unwrap_or(true) {
            return Err(timed_out(limit));
        }
        // Work that need not wait sets no timer.
        tokio::select! {
            biased;
            _ = self.cancelled.changed() => Err(cancelled()),
            outcome = work => outcome,
            () = unconstrained(tokio::time::sleep(limit.saturating_sub(started.elapsed()))), if self.limit.is_some() => {
                Err(timed_out(limit))
            }
        }
    }

    /// The same for work that seldom has to wait, and so seldom needs a timer.
    pub async fn watch_if_slow<T>(&mut self, mut work: impl Future<Output = T> + Unpin) -> Result<T> {
        match futures::future::poll_immediate(&mut work).await {
            Some(outcome) => Ok(outcome),
            None => self.watch(async { Ok(work.await) }).await,
        }
    }
}

fn cancelled() -> Error {
    Error::new(SqlState::QUERY_CANCELED, "canceling statement due to user request")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_that_uses_up_every_poll_is_stopped_at_its_time_limit() {
        let (_cancel, cancelled) = watch::channel(());
        let mut interrupt = Interrupt::new(cancelled);
        interrupt.start_clock(Some(Duration::from_millis(50)));
        let began = Instant::now();
        let work = async {
            while began.elapsed() < Duration::from_secs(30) {
                tokio::task::coop::consume_budget().await;
            }
            Ok(())
        };
        assert_eq!(interrupt.watch(work).await.unwrap_err().sqlstate, SqlState::QUERY_CANCELED);
    }
}
