//! Keeps a tick open for the clients that the last one has just answered.
//!
//! Clients that write again at once would otherwise miss the next tick by a moment. They would fall into two groups that take
//! turns, and each write would take two ticks. So after a tick that answered many statements, the next is sealed once the
//! SQL threads have nothing left to do. That never waits for a client, only for work that has already arrived.

use std::pin::Pin;
use std::time::{Duration, Instant};

/// Fewer have little to gain, and a busy SQL thread would cost each a whole step of the timer.
const MIN_STATEMENTS: usize = 4;
/// About what it takes to answer one and to prepare the next. It bounds the wait when the threads have other work too.
const WAIT_A_STATEMENT: Duration = Duration::from_micros(50);
const MAX_WAIT: Duration = Duration::from_millis(10);

pub struct GroupCommit {
    lull: Pin<Box<dyn Future<Output = ()> + Send + Sync>>,
    deadline: Instant,
}

impl GroupCommit {
    /// To be called just before so many `statements` are answered.
    pub fn begin(statements: usize) -> Option<Self> {
        let deadline = Instant::now() + (WAIT_A_STATEMENT * statements as u32).min(MAX_WAIT);
        (statements >= MIN_STATEMENTS).then(|| Self { lull: Box::pin(crate::lull::next()), deadline })
    }

    pub async fn wait(self) {
        if Instant::now() < self.deadline {
            _ = tokio::time::timeout_at(self.deadline.into(), self.lull).await;
        }
    }
}
