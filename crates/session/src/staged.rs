//! Drops the tables that commits have staged and then left, because of a crash or another failure, and the versions of
//! relations that have been retired for long enough.
//!
//! No statement can see them. A commit whose table is dropped fails with nothing done, so to take one
//! for abandoned too soon loses nothing.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use node::Node;
use parking_lot::Mutex;
use sql::Staging;

use crate::Frontend;

const SWEEP_PERIOD: Duration = Duration::from_secs(1);

/// How many commits of this process have staged tables, and those that may be under way.
#[derive(Default)]
pub struct Stagings(Mutex<(u64, Vec<Weak<Staging>>)>);

impl Stagings {
    /// The commit is under way until what this gives is dropped.
    pub fn begin(&self, node: &Node) -> Arc<Staging> {
        let process = node.incarnation();
        let (count, under_way) = &mut *self.0.lock();
        *count += 1;
        let staging = Arc::new(Staging { process, number: *count });
        under_way.retain(|earlier| earlier.strong_count() > 0);
        under_way.push(Arc::downgrade(&staging));
        staging
    }

    /// Each member looks after its own tables, and the first also after those of processes that are gone.
    fn should_drop(&self, node: &Node, staging: Staging) -> bool {
        let me = node.incarnation();
        if staging.process == me {
            return !self.0.lock().1.iter().filter_map(Weak::upgrade).any(|under_way| *under_way == staging);
        }
        let members = node.member_incarnations();
        members.first() == Some(&me) && !members.contains(&staging.process)
    }
}

pub async fn sweep(frontend: Arc<Frontend>) -> Infallible {
    let node = &frontend.node;
    let unstage = |catalog: &sql::Catalog| catalog.unstage(|staging| frontend.stagings.should_drop(node, staging));
    loop {
        host::next_beat(SWEEP_PERIOD).await;
        if unstage(&node.known_catalog()).catalog.is_some()
            && node.alter(|catalog| Ok(unstage(catalog))).await.is_ok_and(|altered| altered.catalog.is_some())
        {
            tracing::info!("dropped the tables that a commit had staged and left");
        }
        let forget = |catalog: &sql::Catalog| {
            let now = node.known_time();
            let long_ago = node::Time(now.0.saturating_sub(sql::RETIREMENT_MS));
            let unread = node.first_retirement_ahead_of_readers(catalog).map_or(long_ago, |it| it.min(long_ago));
            catalog.forget_retired(unread, now)
        };
        if forget(&node.known_catalog()).is_ok_and(|altered| altered.catalog.is_some()) {
            _ = node.alter(forget).await;
        }
    }
}
