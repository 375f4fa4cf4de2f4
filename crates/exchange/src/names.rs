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
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::{Address, Error};

/// For a name that has had no answer yet.
const MAX_FIRST_WAIT: Duration = Duration::from_millis(2500);
/// For the others. A probe may be waiting, and a node is taken for dead after a second.
const MAX_WAIT: Duration = Duration::from_millis(200);
/// A lookup that hangs keeps one of the threads that also do the disk's work, and a dead peer is dialled many times a second.
const MAX_RENEWALS: usize = 64;

pub(crate) struct Names {
    answers: Arc<Mutex<HashMap<Address, Vec<SocketAddr>>>>,
    /// For the lookups of names that have had an answer.
    renewals: Arc<Semaphore>,
}

impl Default for Names {
    fn default() -> Self {
        Self { answers: Arc::default(), renewals: Arc::new(Semaphore::new(MAX_RENEWALS)) }
    }
}

impl Names {
    /// Where to dial `peer`. The `lookup` runs to its end, so that a late answer serves the next connection.
    pub async fn find(
        &self,
        peer: &Address,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> Result<Vec<SocketAddr>, Error> {
        let last = self.answers.lock().get(peer).cloned();
        let (answers, name, is_known) = (self.answers.clone(), peer.clone(), last.is_some());
        let found = async {
            let turn = if is_known { self.renewals.clone().acquire_owned().await.ok() } else { None };
            let lookup = async move {
                let _turn = turn;
                lookup.await.inspect(|found| _ = answers.lock().insert(name, found.clone()))
            };
            tokio::spawn(lookup).await?
        };
        let found = timeout(if is_known { MAX_WAIT } else { MAX_FIRST_WAIT }, found).await;
        let found = found.unwrap_or_else(|elapsed| Err(elapsed.into()));
        found.or_else(|error| last.ok_or(Error::Unresolved { peer: peer.clone(), reason: error.to_string() }))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending, ready};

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
    async fn lookups_that_hang_do_not_pile_up_or_hold_back_a_new_name() {
        let (names, peer) = (Names::default(), Address::new("peer", 7));
        names.find(&peer, ready(Ok(at(1)))).await.unwrap();
        let under_way = Arc::new(());
        let dial = |_| {
            let counted = under_way.clone();
            names.find(&peer, async move {
                let _counted = counted;
                pending().await
            })
        };
        for found in join_all((0..1000).map(dial)).await {
            assert_eq!(found.unwrap(), at(1));
        }
        assert!(Arc::strong_count(&under_way) <= 100);
        assert_eq!(names.find(&Address::new("new", 7), ready(Ok(at(2)))).await.unwrap(), at(2));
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
