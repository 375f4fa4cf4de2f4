//! What ends a statement early: a request to cancel it, its time limit, or its client going away.
//!
//! Only work that has no effect is ever interrupted. Once a commit has begun it runs to its end, so that the client
//! learns its outcome.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use sql::{Error, Result, SqlState};
use tokio::sync::watch;
use tokio::time::Instant;

use super::wire::Wire;
use crate::timed_out;

/// The connections that a request to cancel may name.
#[derive(Default)]
pub struct Cancellers {
    by_key: Mutex<HashMap<(i32, i32), watch::Sender<()>>>,
}

/// A connection's entry in [`Cancellers`], for as long as this lives.
pub struct Key<'a> {
    pub id: i32,
    pub secret: i32,
    cancellers: &'a Cancellers,
}

pub struct Interrupt {
    cancelled: watch::Receiver<()>,
    limit: Option<(Instant, Duration)>,
}

impl Cancellers {
    pub fn register(&self) -> (Key<'_>, Interrupt) {
        let (id, secret) = (rand::random_range(1..i32::MAX), rand::random());
        let (sender, cancelled) = watch::channel(());
        self.by_key.lock().insert((id, secret), sender);
        (Key { id, secret, cancellers: self }, Interrupt { cancelled, limit: None })
    }

    pub fn cancel(&self, id: i32, secret: i32) {
        if let Some(sender) = self.by_key.lock().get(&(id, secret)) {
            sender.send_replace(());
        }
    }
}

impl Drop for Key<'_> {
    fn drop(&mut self) {
        self.cancellers.by_key.lock().remove(&(self.id, self.secret));
    }
}

impl Interrupt {
    /// A request to cancel that came while nothing ran does not apply to what comes next.
    pub fn forget_requests(&mut self) {
        self.cancelled.mark_unchanged();
    }

    pub fn start_clock(&mut self, limit: Option<Duration>) {
        self.limit = limit.map(|limit| (Instant::now(), limit));
    }

    /// Runs `work` unless it is interrupted. While it waits, buffered output goes to the client.
    pub async fn guard<T>(&mut self, wire: &mut Wire, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.watch(async {
            tokio::select! {
                biased;
                outcome = work => outcome,
                error = wire.lost() => Err(error),
            }
        })
        .await
    }

    /// As [`Self::guard`], for work on the wire itself.
    pub async fn watch<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let (started, limit) = self.limit.unwrap_or_else(|| (Instant::now(), Duration::ZERO));
        tokio::select! {
            biased;
            _ = self.cancelled.changed() => {
                Err(Error::new(SqlState::QUERY_CANCELED, "canceling statement due to user request"))
            }
            () = tokio::time::sleep(limit.saturating_sub(started.elapsed())), if self.limit.is_some() => {
                Err(timed_out(limit))
            }
            outcome = work => outcome,
        }
    }
}
