//! Has the ports bring their streaming producers' batches in once a beat, just before the tick is sealed.
//!
//! A batch that arrives alone wakes a thread onto cold caches, and costs several times what it does in a burst. So a port
//! may leave them with the kernel, and sign up here to be called.

use std::time::{Duration, Instant};

use control::STREAMING_TICK;
use parking_lot::Mutex;
use tokio::sync::mpsc;

/// A burst takes a few milliseconds. What is not in after this long goes into the next tick.
const MAX_WAIT: Duration = Duration::from_millis(50);

/// The tick is sealed once every copy of this is dropped.
#[derive(Clone)]
pub struct Burst(mpsc::Sender<()>);

impl Burst {
    /// With what completes once every copy is dropped.
    pub fn begin() -> (Self, impl Future<Output = ()>) {
        let (burst, mut end) = mpsc::channel(1);
        (Self(burst), async move { _ = end.recv().await })
    }

    /// Whether the tick has been sealed without waiting any longer.
    pub fn is_over(&self) -> bool {
        self.0.is_closed()
    }
}

type Call = Box<dyn FnOnce(Burst) + Send>;

#[derive(Default)]
pub(crate) struct Gathering {
    /// With when the first of them signed up.
    waiting: Mutex<Option<(Instant, Vec<Call>)>>,
}

impl Gathering {
    pub fn sign_up(&self, call: Call) {
        self.waiting.lock().get_or_insert_with(|| (Instant::now(), Vec::new())).1.push(call);
    }

    pub async fn gather(&self) {
        let Some((_, calls)) = self.waiting.lock().take() else { return };
        let (burst, end) = Burst::begin();
        calls.into_iter().for_each(|call| call(burst.clone()));
        drop(burst);
        _ = tokio::time::timeout(MAX_WAIT, end).await;
    }

    /// Connections are read though no tick comes, since they also carry pings and the ends of streams.
    pub async fn gather_if_overdue(&self) {
        if self.waiting.lock().as_ref().is_some_and(|(since, _)| since.elapsed() > STREAMING_TICK + MAX_WAIT) {
            self.gather().await;
        }
    }
}

impl crate::Node {
    /// Has `call` called once, just before the next beat's tick is sealed, or soon after that was due.
    pub fn before_next_beat(&self, call: impl FnOnce(Burst) + Send + 'static) {
        self.0.ingest.gathering.sign_up(Box::new(call));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_tick_waits_for_its_burst_but_only_so_long() {
        for takes in [MAX_WAIT / 5, MAX_WAIT * 5] {
            let (gathering, began) = (Gathering::default(), tokio::time::Instant::now());
            let (read, was_over) = tokio::sync::oneshot::channel();
            gathering.sign_up(Box::new(drop));
            gathering.sign_up(Box::new(move |burst| {
                tokio::spawn(async move {
                    tokio::time::sleep(takes).await;
                    read.send(burst.is_over())
                });
            }));
            gathering.gather().await;
            assert_eq!((began.elapsed(), was_over.await), (takes.min(MAX_WAIT), Ok(takes > MAX_WAIT)));
        }
    }
}
