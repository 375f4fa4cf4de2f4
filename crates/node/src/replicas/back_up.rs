//! Leads one attempt at a backup: asks for a checkpoint, and has every owner upload its shards as of that time.
//!
//! The time is later than every write that was acknowledged before the attempt. Any failure ends the attempt. The next
//! one takes a new checkpoint, and finds what this one stored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use backup::{Location, Manifest, Piece, Progress};
use exchange::{Address, Network};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use repr::Time;
use sql::{Catalog, Error, Result};
use tokio::task::JoinHandle;

use super::Replication;
use super::keeper::PERIOD;
use super::supply::TIMEOUT;
use super::upload::{UPLOAD, Upload, Uploaded};
use crate::errors::{UNAVAILABLE, unavailable};
use crate::{Node, POSITION_SUFFIX, Position};

/// An attempt waits at least so long for a time at which no table is claimed.
const MIN_WAIT_FOR_CLAIMS: Duration = Duration::from_secs(30);

/// An attempt that is under way. Dropping it stops the owners.
pub struct Backup {
    pub time: Time,
    pub cluster: Option<String>,
    /// As of `time`.
    pub catalog: Arc<Catalog>,
    uploads: BoxStream<'static, Result<Uploaded>>,
    producers: JoinHandle<Result<Records>>,
    progress: Progress,
    pieces: Vec<Piece>,
}

/// Each producer's last number, and each source's position.
type Records = (BTreeMap<String, u64>, BTreeMap<String, Position>);

impl Backup {
    pub async fn begin(node: &Node, request: backup::Request) -> Result<Self> {
        let core = &node.0.core;
        let earlier = last_pieces(&request.address).await.unwrap_or_default();
        core.latest().await?;
        let (time, catalog) = core.patiently(next_checkpoint(&node.0.replication)).await??;
        // At once, since that time stays readable only for seconds.
        let reader = node.clone();
        let producers = tokio::spawn(async move { records(&reader, time).await });
        core.patiently(core.until(|progress| progress.checkpoints.saved >= time)).await?;

        let topology = core.serving().await?.topology;
        let mut overlapping = BTreeMap::<u64, Vec<Piece>>::new();
        for piece in earlier.into_iter().filter(|piece| piece.key_hashes.width() > 0) {
            for shard in topology.shards_in(piece.key_hashes).iter().filter(|shard| piece.shard.covers(shard.range)) {
                overlapping.entry(shard.range.first).or_default().push(piece.clone());
            }
        }
        let mut owned = BTreeMap::<_, Vec<_>>::new();
        for shard in topology.shards.iter() {
            let earlier = overlapping.remove(&shard.range.first).unwrap_or_default();
            owned.entry(shard.owner.node).or_default().push((shard.range, earlier));
        }
        let tables = catalog.relations().filter(|it| it.is_table() && !sql::is_temporary(&it.qualified.schema));
        let tables = BTreeSet::from_iter(tables.filter_map(|table| Some(table.layout.as_ref()?.arrangement)));
        let uploads = stream::select_all(owned.into_iter().map(|(owner, shards)| {
            let upload = Upload { request: request.clone(), checkpoint: time, tables: tables.clone(), shards };
            ask(node.0.network.clone(), topology.member(owner).address.clone(), upload)
        }));
        let uploads = uploads.boxed();
        let cluster = node.0.network.cluster().map(|id| format!("{:032x}", id.0));
        Ok(Self { time, cluster, catalog, uploads, producers, progress: Progress::default(), pieces: Vec::new() })
    }

    /// How far the owners have come, at least once a second, until they are done.
    pub async fn progress(&mut self) -> Result<Option<Progress>> {
        let Some(Uploaded { progress, pieces }) = self.uploads.try_next().await? else { return Ok(None) };
        self.progress += progress;
        self.pieces.extend(pieces);
        Ok(Some(self.progress))
    }

    /// The tables' pieces and the writers' records, once [`Self::progress`] has ended.
    pub async fn finish(self) -> Result<(Vec<Piece>, Records)> {
        let Progress { total_bytes, found_bytes, sent_bytes } = self.progress;
        if found_bytes + sent_bytes != total_bytes {
            return Err(unavailable("a node's part of the backup was cut short"));
        }
        Ok((self.pieces, self.producers.await.map_err(Error::internal)??))
    }
}

async fn records(node: &Node, time: Time) -> Result<Records> {
    let _held = node.read(Some(time)).await?;
    let numbers = node.last_numbers(time).await?;
    let mut positions = BTreeMap::new();
    for record in numbers.keys() {
        if let Some(name) = record.strip_suffix(POSITION_SUFFIX)
            && let Some(saved) = node.0.serving.saved_batches_at(record, time).await?.pop()
        {
            positions.insert(name.to_owned(), Position::of(saved));
        }
    }
    Ok((numbers, positions))
}

/// Those of the last backup at `address`, if it can be read. They only spare work. One that names no cluster is
/// not built on, so that a snapshot which the next shares with it shows whose it is.
async fn last_pieces(address: &backup::Address) -> Option<Vec<Piece>> {
    let location = Location::open(address).await.ok()??;
    Some(Manifest::load(&location, None).await.ok().filter(|last| last.cluster.is_some())?.pieces)
}

/// Asks for checkpoints until one begins whose catalog is known: the same one was seen before and after its time. Chunks
/// don't say which of their updates are staged, so it also waits until no table is claimed.
async fn next_checkpoint(core: &Replication) -> Result<(Time, Arc<Catalog>)> {
    loop {
        let may_begin =
            core.until(|it| it.ticking && !it.checkpoints.is_under_way() && it.catalog.claims().count() == 0);
        let before = tokio::select! {
            biased;
            before = may_begin => before,
            error = overtaken_by_claims(core) => return Err(error),
        };
        core.keeping.lock().vote.wanted_after = Some(before.checkpoints.saved);
        core.control.wake();
        // A new generation forgets the wish.
        let begun = core.until(|progress| progress.checkpoints.target > before.committed);
        if let Ok(after) = tokio::time::timeout(PERIOD, begun).await
            && after.committed >= after.checkpoints.target
            && after.catalog.only_advances(&before.catalog)
        {
            return Ok((after.checkpoints.target, after.catalog));
        }
    }
}

/// Completes once the staged writes that are open now have ended, and others are open. That could go on for ever.
async fn overtaken_by_claims(core: &Replication) -> Error {
    let first = BTreeSet::from_iter(core.progress.borrow().catalog.claims());
    tokio::time::sleep(MIN_WAIT_FOR_CLAIMS).await;
    let are_all_new = |it: &Catalog| it.claims().count() > 0 && it.claims().all(|claim| !first.contains(&claim));
    let catalog = core.until(|progress| are_all_new(&progress.catalog)).await.catalog;
    let names = Vec::from_iter(catalog.claims().filter_map(|(table, _)| Some(catalog.by_id(table)?.name.as_str())));
    let message = format!("a backup can't begin while large writes keep overlapping, as now in {}", names.join(", "));
    Error::new(UNAVAILABLE, message).with_hint("Leave a few seconds between them.")
}

fn ask(network: Network, owner: Address, upload: Upload) -> BoxStream<'static, Result<Uploaded>> {
    let items = async_stream::try_stream! {
        let mut items = network.stream(&owner, UPLOAD, &upload, TIMEOUT).map_err(unavailable)?;
        while let Some(item) = items.next().await {
            yield item.map_err(unavailable)??;
        }
    };
    items.boxed()
}
