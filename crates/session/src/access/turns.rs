//! Bounds how fast a password can be guessed, on all ports together.
//!
//! Attempts from one network under one name get their verdicts one at a time, in the order of their arrival. Each that is
//! not found right holds up the next for [`PAUSE`]. So neither more connections nor leaving early gains a guesser anything,
//! and a right password must wait too, or its quick answer would tell it from the wrong ones. Nobody is refused for
//! others' guesses, and other networks and names don't wait at all. Whether the name is a user's plays no part.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// Ten guesses a second. A user who shares its address with 100 guessers then waits 10 s, which is half of a handshake's time.
const PAUSE: Duration = Duration::from_millis(100);
/// One host is usually given all of a /64.
const IPV6_NETWORK: u128 = u128::MAX << 64;

type Queue = tokio::sync::Mutex<()>;

#[derive(Default)]
pub struct Turns {
    /// By a hash of network and name, since a stranger's name may be long.
    queues: Mutex<HashMap<u64, Weak<Queue>>>,
    hasher: RandomState,
}

/// Leave to check one password. It counts as a wrong one unless [`Self::was_right`] is called.
pub struct Turn(Option<OwnedMutexGuard<()>>);

impl Turns {
    pub async fn take(&self, client: IpAddr, name: &str) -> Turn {
        let network = match client.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & IPV6_NETWORK).into(),
            address => address,
        };
        Turn(Some(self.queue(self.hasher.hash_one((network, name))).lock_owned().await))
    }

    fn queue(&self, key: u64) -> Arc<Queue> {
        let mut queues = self.queues.lock();
        if let Some(queue) = queues.get(&key).and_then(Weak::upgrade) {
            return queue;
        }
        // Room for as many again keeps this to a constant cost for each attempt.
        if queues.len() == queues.capacity() {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let in_use = queues.len();
            queues.reserve(in_use);
        }
        let queue = Arc::default();
        queues.insert(key, Arc::downgrade(&queue));
        queue
    }
}

impl Turn {
    pub fn was_right(mut self) {
        self.0 = None;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(queue) = self.0.take() {
            tokio::spawn(async move {
                tokio::time::sleep(PAUSE).await;
                drop(queue);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn must_wait(turns: &Turns, client: &str, name: &str) -> bool {
        // The runtime would otherwise make a task that never yields wait for a free lock.
        tokio::task::unconstrained(turns.take(client.parse().unwrap(), name))
            .now_or_never()
            .map(Turn::was_right)
            .is_none()
    }

    #[tokio::test]
    async fn an_attempt_that_is_not_found_right_holds_up_only_its_own_network_and_name() {
        let turns = Turns::default();
        for guesser in ["192.0.2.1", "2001:db8::1"] {
            assert!(!must_wait(&turns, guesser, "ada"));
            drop(turns.take(guesser.parse().unwrap(), "ada").await);
            assert!(!must_wait(&turns, guesser, "bo"));
        }
        for same in ["192.0.2.1", "::ffff:192.0.2.1", "2001:db8::2"] {
            assert!(must_wait(&turns, same, "ada"));
        }
        for other in ["192.0.2.2", "2001:db8:0:1::1"] {
            assert!(!must_wait(&turns, other, "ada"));
        }
        turns.take("192.0.2.1".parse().unwrap(), "ada").await.was_right();
    }

    #[tokio::test]
    async fn names_that_nobody_waits_under_are_forgotten_and_no_others() {
        let turns = Turns::default();
        drop(turns.take("192.0.2.1".parse().unwrap(), "ada").await);
        assert!((0..10_000).all(|name| !must_wait(&turns, "192.0.2.1", &name.to_string())));
        assert!(turns.queues.lock().len() < 100 && must_wait(&turns, "192.0.2.1", "ada"));
    }
}
