//! Fills a replica from its owner's memory, when the owner's own disk has not taken the shard's snapshot.
//!
//! The owner sends the tables as of the checkpoint that is being taken, and the replica writes them as a base of its own.
//! That counts like any other snapshot: only once all of it is synced and the checkpoint is saved. It costs the owner
//! a pass over the shard for each replica, so only those that are not whole ask for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use control::{Shard, Topology};
use dataflow::{SavedViews, SnapshotPlan};
use exchange::Streaming;
use futures::{Stream, StreamExt};
use repr::{Generation, HashRange, Time};
use serde::{Deserialize, Serialize};
use store::Page;

use super::Replication;
use super::checkpoint::{Pager, describe, size_bytes};
use super::mirror::ReplicaHeadroom;
use super::supply::TIMEOUT;
use crate::core::blocking;
use crate::memory::turns;

const BASE: Streaming<Request, Result<Item, String>> = Streaming::new("node.unstored-base");

#[derive(Serialize, Deserialize)]
struct Request {
    generation: Generation,
    range: HashRange,
    target: Time,
}

#[derive(Serialize, Deserialize)]
enum Item {
    Begin {
        since: BTreeMap<u64, Time>,
    },
    /// `None` after a stretch of updates that all cancelled.
    Page(Option<Page>),
    End,
}

pub fn serve(core: &Arc<Replication>) {
    let owner = core.clone();
    core.network.serve_stream(BASE, move |_, request| supply(owner.clone(), request));
}

/// Leaves a base of `shard` pending for the checkpoint `target`, if its owner has given up on writing a snapshot for that.
pub async fn fetch(core: &Replication, topology: &Topology, shard: &Shard, target: Time) -> Result<()> {
    let range = shard.range;
    let mut room = ReplicaHeadroom::new(core, topology, shard);
    let request = Request { generation: topology.generation, range, target };
    let mut items = core.network.stream(&topology.member(shard.owner.node).address, BASE, &request, TIMEOUT)?;
    let mut writer = None;
    while let Some(item) = items.next().await {
        writer = match (item?.map_err(|why| anyhow!(why))?, writer) {
            (Item::Begin { since }, None) => {
                let description = describe(core.network.build(), range, None, target, since, &SavedViews::default())?;
                let store = core.store.clone();
                Some(blocking(move || store.begin_snapshot(description)).await?)
            }
            (Item::Page(None), Some(writer)) => Some(writer),
            (Item::Page(Some(page)), Some(mut writer)) => {
                ensure!(page.chunks.len() == page.summaries.len(), "a page is malformed");
                room.take(core, true, false, size_bytes(&page))?;
                Some(blocking(move || writer.write(page).map(|_| writer)).await?)
            }
            (Item::End, Some(writer)) => {
                blocking(move || writer.finish()).await?;
                tracing::info!(%range, "a shard's owner could not save it, so it was copied from its memory");
                return Ok(());
            }
            _ => bail!("its parts are out of order"),
        };
    }
    writer.is_none().then_some(()).context("it was cut short")
}

fn supply(core: Arc<Replication>, request: Request) -> impl Stream<Item = Result<Item, String>> {
    let items = async_stream::try_stream! {
        if let Some(SnapshotPlan { since, batches, .. }) = plan(&core, request).await? {
            yield Item::Begin { since };
            let mut pager = Pager::new(batches);
            while !pager.is_done() {
                core.give_way_to_ticks().await;
                let memory = core.memory.clone();
                let pages;
                (pages, pager) = blocking(move || (turns::in_turn(&memory, || pager.step()), pager)).await;
                if pages.is_empty() {
                    yield Item::Page(None);
                }
                for page in pages {
                    yield Item::Page(Some(page));
                }
            }
            yield Item::End;
        }
    };
    items.boxed()
}

/// Gives `None` unless this node has given up on the snapshot. If it has one, the replica is filled from its chain.
async fn plan(core: &Replication, request: Request) -> Result<Option<SnapshotPlan>, String> {
    let Request { generation, range, target } = request;
    let local_topology = core
        .progress
        .borrow()
        .local_topology
        .clone()
        .filter(|local_topology| local_topology.topology.generation == generation);
    let local_topology = local_topology.ok_or_else(|| format!("its owner is not in generation {generation}"))?;
    let shard = local_topology
        .topology
        .shards
        .iter()
        .find(|shard| shard.range == range && shard.owner.node == local_topology.me);
    let worker = shard.ok_or("the node that was asked is not its owner")?.owner.worker as usize;
    let has_tried = core.keeping.lock().written >= target;
    if !has_tried || core.store.pending(range, target).is_some() {
        return Ok(None);
    }
    let image = core.workers.ask(worker, move |worker_state| {
        worker_state.worker.image(target).filter(|_| worker_state.generation == generation)
    });
    let image = image.await.filter(|image| image.covers(range));
    let mut image = image.ok_or("its tables can no longer be read at that time")?;
    // Later checkpoints will leave this one behind, and its views would then be of no use.
    image.drop_views();
    Ok(Some(blocking(move || image.plan_snapshot(range, None)).await))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Request>("request").of::<Item>("item").assert_unchanged("unstored");
    }
}
