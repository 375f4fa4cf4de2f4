//! Retracts the rows whose `expires_at` has passed, by sweeping each table that has one every so often.
//!
//! A sweep goes by a committed time, so no row goes early. Tables are dealt out among the members. Two may sweep the same one
//! while members change, which does no harm.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use node::Node;
use sql::{Relation, Result, Source};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::Frontend;
use crate::sweep::Sweep;

pub(crate) const REVIEW_PERIOD: Duration = Duration::from_secs(1);
const MIN_REST: Duration = Duration::from_secs(5);
const MAX_REST: Duration = Duration::from_secs(1200);
/// A scan reads the whole table, and is given one part in this many of the time.
const REST_A_SCAN_TIME: u32 = 20;
const SWEEPS_AT_ONCE: usize = 4;

pub async fn expire(frontend: Arc<Frontend>) -> Infallible {
    let node = &frontend.node;
    let turns = Arc::new(Semaphore::new(SWEEPS_AT_ONCE));
    let mut tasks = BTreeMap::<_, AbortOnDropHandle<()>>::new();
    loop {
        host::next_beat(REVIEW_PERIOD).await;
        let members = node.member_incarnations();
        let Some(position) = members.iter().position(|member| *member == node.incarnation()) else { continue };
        // Events must also wait for their windows, so `event_time` sweeps those.
        let is_mine = |table: &&Arc<Relation>| {
            table.expiry.is_some() && table.watermark.is_none() && table.id.0 as usize % members.len() == position
        };
        let mut earlier = std::mem::take(&mut tasks);
        for table in node.known_catalog().relations().filter(is_mine) {
            let start = || frontend.sql_runtime.spawn(keep_sweeping(node.clone(), table.clone(), turns.clone()));
            let running = earlier.remove(&table.id).filter(|task| !task.is_finished());
            tasks.insert(table.id, running.unwrap_or_else(|| AbortOnDropHandle::new(start())));
        }
    }
}

async fn keep_sweeping(node: Node, table: Arc<Relation>, turns: Arc<Semaphore>) {
    loop {
        let turn = turns.acquire().await;
        let scan_time = sweep(&node, &table).await.unwrap_or_else(|error| {
            tracing::warn!(table = table.name, %error, "expired rows are left for the next sweep");
            Duration::ZERO
        });
        drop(turn);
        tokio::time::sleep(rest_after(scan_time)).await;
    }
}

pub(crate) fn rest_after(scan_time: Duration) -> Duration {
    (REST_A_SCAN_TIME * scan_time).clamp(MIN_REST, MAX_REST)
}

/// Gives how long it waited for its scan.
async fn sweep(node: &Node, table: &Arc<Relation>) -> Result<Duration> {
    let start = node.read(None).await?;
    // Its columns' types can change without a new version, as when an enum gets a label.
    let Some(table) = start.catalog().by_id(table.id) else { return Ok(Duration::ZERO) };
    // The upstream may have put off the expiry of a row that stands still here.
    if start.catalog().source_of(table.lineage).is_some_and(|source| source.stands_still(table.lineage)) {
        return Ok(Duration::ZERO);
    }
    let Some(scan) = table.expired_by(start.time())? else { return Ok(Duration::ZERO) };
    let mut sweep = Sweep::new(node, start, scan)?;
    let mut scan_time = Duration::ZERO;
    loop {
        let asked = Instant::now();
        let part = sweep.next_part().await?;
        scan_time += asked.elapsed();
        let Some(part) = part else { return Ok(scan_time) };
        sweep.retract(part).await?;
    }
}
