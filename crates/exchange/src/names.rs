//! Looks up the names of peers, and outlasts an outage of the service that does so.
//!
//! A name is looked up for each new connection. If that fails or is slow, its last answer is used. A stale one does no
//! harm, since the node that answers must be the one that was dialled.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{Address, Error};

/// For a name that has had no answer yet.
const MAX_FIRST_WAIT: Duration = Duration::from_millis(2500);
/// For the others. A probe may be waiting, and a node is taken for dead after a second.
const MAX_WAIT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Names(Arc<Mutex<HashMap<Address, Vec<SocketAddr>>>>);

impl Names {
    /// Where to dial `peer`. The `lookup` runs to its end, so that a late answer serves the next connection.
    pub async fn find(
        &self,
        peer: &Address,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> Result<Vec<SocketAddr>, Error> {
        let last = self.0.lock().get(peer).cloned();
        let (answers, name) = (self.0.clone(), peer.clone());
        let lookup =
            tokio::spawn(async move { lookup.await.inspect(|found| _ = answers.lock().insert(name, found.clone())) });
        let found = async { timeout(if last.is_some() { MAX_WAIT } else { MAX_FIRST_WAIT }, lookup).await?? };
        found
            .await
            .or_else(|error: io::Error| last.ok_or(Error::Unresolved { peer: peer.clone(), reason: error.to_string() }))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{pending, ready};

    use super::*;

    fn at(host: u8) -> Vec<SocketAddr> {
        vec![SocketAddr::from(([10, 0, 0, host], 7))]
    }

    #[tokio::test]
    async fn the_last_answer_stands_in_for_a_lookup_that_fails_or_hangs() {
        let (names, peer) = (Names::default(), Address::new("peer", 7));
        let failing = || ready(Err(io::Error::other("no such name")));
        assert!(matches!(names.find(&peer, failing()).await, Err(Error::Unresolved { .. })));
        assert_eq!(names.find(&peer, ready(Ok(at(1)))).await.unwrap(), at(1));
        assert_eq!(names.find(&peer, failing()).await.unwrap(), at(1));
        assert_eq!(names.find(&peer, pending()).await.unwrap(), at(1));
        assert_eq!(names.find(&peer, ready(Ok(at(2)))).await.unwrap(), at(2));
    }

    #[tokio::test]
    async fn an_answer_that_comes_too_late_serves_the_next_connection() {
        let (names, peer) = (Names::default(), Address::new("peer", 7));
        names.find(&peer, ready(Ok(at(1)))).await.unwrap();
        let (answer, late) = tokio::sync::oneshot::channel();
        assert_eq!(names.find(&peer, async { late.await.unwrap() }).await.unwrap(), at(1));
        answer.send(Ok(at(2))).unwrap();
        tokio::task::yield_now().await;
        assert_eq!(names.find(&peer, pending()).await.unwrap(), at(2));
    }
}
