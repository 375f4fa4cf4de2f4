//! Tells a producer that has had to leave its own node when to go back.
//!
//! Otherwise every failure would leave the load more uneven than the last. A node counts as back once it gives the producer's
//! last number, since only a member can, and only after the cluster has confirmed that it is up to date.

use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Client;

/// The node is asked this often, and has this long to answer. One that is slower would be no better than where the producer is.
const ASK_PERIOD: Duration = Duration::from_secs(1);
/// Changing nodes delays a producer's batches by a tick or two. So one whose node answers, and then fails it again, is late for
/// only a few in a hundred.
const RETURN_SPACING: Duration = Duration::from_secs(10);

/// That a client's own node has answered.
pub(crate) struct Sighting(Instant);

impl Sighting {
    /// Whether no later question has gone unanswered.
    pub fn is_current(&self) -> bool {
        self.0.elapsed() < 2 * ASK_PERIOD
    }
}

impl Client {
    pub(crate) fn is_away(&self) -> bool {
        self.node != self.home
    }

    /// Resolves the next time that this client's own node answers for `producer`. It may be dropped at any time.
    pub(crate) fn next_sighting(&self, producer: &str) -> impl Future<Output = Sighting> + use<> {
        let (mut asker, question) = (self.cluster.client(self.home), json!({"producer": producer}).to_string());
        let mut due =
            (Instant::now() + ASK_PERIOD).max(self.returned.map_or_else(Instant::now, |at| at + RETURN_SPACING));
        async move {
            loop {
                sleep_until(due).await;
                due = Instant::now() + ASK_PERIOD;
                if let Ok(Ok(_)) = timeout(ASK_PERIOD, asker.act("producer", question.clone())).await {
                    return Sighting(Instant::now());
                }
                asker.flight = None;
            }
        }
    }

    pub(crate) fn go_home(&mut self) {
        (self.node, self.flight, self.returned) = (self.home, None, Some(Instant::now()));
    }
}
