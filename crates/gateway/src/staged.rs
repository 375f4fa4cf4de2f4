//! Drops the tables that commits have staged and then left, because of a crash or another failure.
//!
//! A commit whose table is dropped fails with nothing done, so to take one for abandoned too soon loses nothing. A table
//! whose rows were saved together with writes to other tables is kept, since the rows may now be nowhere else.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::TryStreamExt;
use node::Node;
use parking_lot::Mutex;
use sql::{Relation, Result, Scan, Source, SqlState, Staging};

use crate::Gateway;

const SWEEP_PERIOD: Duration = Duration::from_secs(1);

/// How many commits of this process have staged tables, and those that may be under way.
#[derive(Default)]
pub struct Stagings(Mutex<(u64, Vec<Weak<Staging>>)>);

impl Stagings {
    /// The commit is under way until what this gives is dropped.
    pub fn begin(&self, node: &Node, has_old_tables: bool) -> Arc<Staging> {
        let process = node.incarnation();
        let (count, under_way) = &mut *self.0.lock();
        *count += 1;
        let staging = Arc::new(Staging { process, number: *count, has_old_tables });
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

pub async fn sweep(gateway: Arc<Gateway>) -> Infallible {
    let node = &gateway.node;
    let mut settled = BTreeSet::new();
    loop {
        tokio::time::sleep(SWEEP_PERIOD).await;
        let catalog = node.known_catalog();
        settled.retain(|id| catalog.by_id(*id).is_some());
        for (table, staging) in catalog.staged() {
            if !settled.contains(&table.id) && gateway.stagings.should_drop(node, staging) {
                match drop_unless_needed(node, table, staging).await {
                    Err(error) if error.sqlstate != SqlState::DEPENDENT_OBJECTS => {}
                    _ => _ = settled.insert(table.id),
                }
            }
        }
    }
}

async fn drop_unless_needed(node: &Node, table: &Arc<Relation>, staging: Staging) -> Result<()> {
    let mut locks = Vec::new();
    if staging.has_old_tables {
        // The commit's node may only have been left out for a while, and still have its write.
        locks.push(node.lock(std::slice::from_ref(table), &[]).await?);
        let reading = node.read(None).await?;
        let mut batches = reading.scan(Arc::new(Scan::everything(table)?));
        while let Some(batch) = batches.try_next().await? {
            if batch.num_rows() > 0 {
                return Ok(());
            }
        }
    }
    if node.alter_under(&locks, |catalog| catalog.unstage(table)).await?.catalog.is_some() {
        tracing::info!(table = table.name, "dropped a table that a commit had left");
    }
    Ok(())
}
