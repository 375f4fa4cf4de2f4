//! Takes a client away from a node that is crowded, and tells a producer that has left its own node when to go back.
//!
//! Otherwise every failure would leave the load more uneven than the last. A node counts as back once it gives the producer's
//! last number, since only a member can, and only after the cluster has confirmed that it is up to date. It must
//! also not say that it is crowded.

use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Client;

/// The node is asked this often, and has this long to answer. One that is slower would be no better than where the producer is.
const ASK_PERIOD: Duration = Duration::from_secs(1);
/// Changing nodes delays a producer's batches by a tick or two. So one whose node answers, and then fails it again, is late for
/// only a few in a hundred.
const RETURN_SPACING: Duration = Duration::from_secs(10);

/// A node stays crowded for at least this long, so a client that has left it for that does not try it sooner.
const CROWDED_FOR: Duration = Duration::from_secs(60);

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
                match timeout(ASK_PERIOD, asker.act("producer", question.clone())).await {
                    Ok(Ok(answers)) if answers.iter().any(|it| it["crowded"] == true) => due += RETURN_SPACING,
                    Ok(Ok(_)) => return Sighting(Instant::now()),
                    _ => asker.flight = None,
                }
            }
        }
    }

    /// Says whether it has found another node than its own, which is crowded.
    pub(crate) fn leave_crowded_node(&mut self) -> bool {
        self.crowded.retain(|_, at| at.elapsed() < CROWDED_FOR);
        self.crowded.insert(self.node, Instant::now());
        // The next few nodes in the list are likely to be those that get its shards.
        let (count, evicted) = (self.cluster.nodes.len(), self.cluster.evictions.lately());
        let is_better = |other: &usize| {
            let (host, port) = &self.cluster.nodes[*other];
            !self.crowded.contains_key(other) && !evicted.contains(&format!("{host}:{port}"))
        };
        let choices = Vec::from_iter((0..count).map(|step| (self.node + count / 2 + step) % count).filter(is_better));
        let Some(choice) = choices.get(self.turn % choices.len().max(1)) else { return false };
        (self.node, self.flight) = (*choice, None);
        true
    }

    pub(crate) fn go_home(&mut self) {
        (self.node, self.flight, self.returned) = (self.home, None, Some(Instant::now()));
    }
}
