//! Lets many requests share one round trip.
//!
//! One batch is in flight at a time, and the next takes all that came meanwhile. So a lone request waits for nothing,
//! batches grow with the load, and each batch starts after all its requests were made.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The requests for the next batch. It is `None` while no batch is in flight.
type Waiting<Request, Reply> = Mutex<Option<Vec<(Request, oneshot::Sender<Reply>)>>>;

/// Its queue is bounded by its callers, each of which waits for its reply.
pub struct Batcher<Request, Reply>(Arc<Waiting<Request, Reply>>);

impl<Request, Reply> Default for Batcher<Request, Reply> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Request: Send + 'static, Reply: Send + 'static> Batcher<Request, Reply> {
    /// `send` gives the replies in order, and must do the same for every caller. If it gives too few, the rest fail.
    pub fn submit<Replies: Future<Output = Vec<Reply>> + Send>(
        &self,
        request: Request,
        send: impl Fn(Vec<Request>) -> Replies + Send + 'static,
    ) -> oneshot::Receiver<Reply> {
        let (caller, reply) = oneshot::channel();
        match &mut *self.0.lock() {
            Some(next) => {
                next.push((request, caller));
                return reply;
            }
            idle => *idle = Some(vec![(request, caller)]),
        }
        let waiting = self.0.clone();
        let next_batch = move || {
            let mut waiting = waiting.lock();
            let batch = waiting.take().filter(|batch| !batch.is_empty())?;
            *waiting = Some(Vec::new());
            Some(batch)
        };
        tokio::spawn(async move {
            loop {
                // Tasks that are ready to run may have requests too.
                tokio::task::yield_now().await;
                let Some(batch) = next_batch() else { break };
                let (requests, callers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
                let replies = send(requests);
                replies.await.into_iter().zip(callers).for_each(|(reply, caller)| _ = caller.send(reply));
            }
        });
        reply
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_never_joins_a_batch_that_has_started() {
        let batcher = Batcher::default();
        let began = Instant::now();
        let send = move |requests: Vec<char>| async move {
            let started_ms = began.elapsed().as_millis();
            sleep(Duration::from_millis(10)).await;
            Vec::from_iter(requests.into_iter().map(|request| (request, started_ms)))
        };
        let mut replies = Vec::new();
        for request in ['a', 'b', 'c', 'd'] {
            replies.push(batcher.submit(request, send));
            sleep(Duration::from_millis(4)).await;
        }
        let replies = futures::future::try_join_all(replies).await.unwrap();
        assert_eq!(replies, [('a', 0), ('b', 10), ('c', 10), ('d', 20)]);
    }
}
