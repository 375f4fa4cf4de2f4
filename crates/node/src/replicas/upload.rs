//! An owner's part in a backup: it stores the tables' chunks from its shards' chains, unless they are there already.
//!
//! It takes hold of all its chains at once, so later checkpoints and moves don't disturb it, and it holds no history in
//! memory. A stream that ends without an error has listed every chunk of the tables in those shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use backup::{Location, Object, PIECE_BYTES, Piece, Progress};
use bytes::Bytes;
use dataflow::SpineId;
use exchange::Streaming;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use repr::{ArrangementId, HashRange, Time};
use serde::{Deserialize, Serialize};
use sql::{Error, Result, SqlState};
use store::{Snapshot, SnapshotId, StoredChunk, VIEW_SPINE_BIT};
use tokio::time::timeout;

use super::difference::Difference;
use super::supply::TIMEOUT;
use super::{Replication, promote};
use crate::core::blocking;
use crate::errors::unavailable;
use crate::memory::Mark;

pub(super) const UPLOAD: Streaming<Upload, Result<Uploaded>> = Streaming::new("node.upload");
const PIECES_AT_ONCE_A_WORKER: usize = 2;
const KEEP_ALIVE: Duration = Duration::from_secs(1);
const IO_ERROR: SqlState = SqlState::new(b"58030");

#[derive(Serialize, Deserialize)]
pub(super) struct Upload {
    pub request: backup::Request,
    pub checkpoint: Time,
    pub tables: BTreeSet<ArrangementId>,
    /// Each with the last backup's pieces that overlap it.
    pub shards: Vec<(HashRange, Vec<Piece>)>,
}

/// What has been done since the last item. The default only says that the owner is alive.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Uploaded {
    pub progress: Progress,
    pub pieces: Vec<Piece>,
}

/// A piece that is yet to be read.
#[derive(Clone)]
pub(super) struct UnreadPiece {
    pub snapshot: SnapshotId,
    pub spine: u64,
    pub shard: HashRange,
    pub key_hashes: HashRange,
    pub size_bytes: u64,
    chunks: Vec<Arc<StoredChunk>>,
}

impl UnreadPiece {
    pub fn read(&self) -> Result<Vec<Bytes>> {
        let read = |chunk: &Arc<StoredChunk>| {
            chunk.read().ok_or_else(|| {
                chunk.report_damage();
                unavailable("a node has found damage on its disk")
            })
        };
        self.chunks.iter().map(read).collect()
    }
}

pub fn serve(core: &Arc<Replication>) {
    let owner = core.clone();
    core.network.serve_stream(UPLOAD, move |_, request| {
        stream::unfold(upload(owner.clone(), request), |mut items| async {
            let item = timeout(KEEP_ALIVE, items.next()).await.unwrap_or_else(|_| Some(Ok(Uploaded::default())));
            Some((item?, items))
        })
    });
}

fn upload(core: Arc<Replication>, upload: Upload) -> BoxStream<'static, Result<Uploaded>> {
    let Upload { request: backup::Request { address }, checkpoint, tables, shards } = upload;
    let items = async_stream::try_stream! {
        let saved = core.until(|progress| progress.checkpoints.saved >= checkpoint);
        timeout(TIMEOUT, saved).await.map_err(|_| unavailable("a node has not heard of the backup's checkpoint"))?;
        promote(&core, checkpoint).await;
        let mut spines = BTreeMap::<_, (Vec<UnreadPiece>, Vec<Piece>)>::new();
        for (shard, earlier) in shards {
            for snapshot in chain_through(&core, shard, checkpoint, &tables)? {
                for piece in cut(&snapshot, shard, &tables) {
                    spines.entry((shard.first, piece.spine)).or_default().0.push(piece);
                }
            }
            for piece in earlier {
                spines.entry((shard.first, piece.spine)).and_modify(|(_, earlier)| earlier.push(piece));
            }
        }
        let total_bytes = spines.values().flat_map(|(present, _)| present).map(|piece| piece.size_bytes).sum();
        yield Uploaded { progress: Progress { total_bytes, ..Progress::default() }, pieces: Vec::new() };

        let location = Location::open(&address).await.map_err(|error| failed(&core, error))?;
        let unmarked = "is not marked for backups there. A folder must be shared by all nodes and the command's machine";
        let location = location.ok_or_else(|| failed(&core, format!("{address} {unmarked}")))?;
        let plan = core.progress.borrow().catalog.plan();
        let mut pieces = Vec::new();
        let mut differences = Vec::new();
        for ((_, spine), (present, earlier)) in spines {
            match plan.saved_schema(SpineId(spine)) {
                Some(schema) => differences.push(Difference { schema, present, earlier }),
                None => pieces.extend(present),
            }
        }
        let attempt = |difference| try_difference(core.clone(), location.clone(), difference, checkpoint);
        for await outcome in stream::iter(differences).map(attempt).buffer_unordered(core.workers.count()) {
            match outcome {
                Ok(uploaded) => yield uploaded,
                Err(present) => pieces.extend(present),
            }
        }
        let send = |piece| send(core.clone(), location.clone(), piece);
        for await uploaded in stream::iter(pieces).map(send).buffer_unordered(PIECES_AT_ONCE_A_WORKER * core.workers.count()) {
            yield uploaded?;
        }
    };
    items.boxed()
}

/// A saved checkpoint may lack a shard, or a table that was dropped before the shard was written.
fn chain_through(
    core: &Replication,
    shard: HashRange,
    checkpoint: Time,
    tables: &BTreeSet<ArrangementId>,
) -> Result<Vec<Snapshot>> {
    let mut chain = core.store.chain(shard);
    chain.retain(|snapshot| snapshot.description().through <= checkpoint);
    let last = chain.last().map(Snapshot::description);
    let Some(last) = last.filter(|last| last.through == checkpoint && core.store.has_entered()) else {
        let node = core.network.address();
        return Err(unavailable(format!("node {node} has not saved a shard at the backup's time; its log says why")));
    };
    if !tables.iter().all(|table| last.since.contains_key(&table.0)) {
        return Err(unavailable("a table was dropped as the backup began"));
    }
    Ok(chain)
}

/// The same snapshot always gives the same pieces of a table.
fn cut(snapshot: &Snapshot, shard: HashRange, tables: &BTreeSet<ArrangementId>) -> Vec<UnreadPiece> {
    let is_wanted = |spine| spine & VIEW_SPINE_BIT == 0 && tables.contains(&SpineId(spine).table());
    let mut pieces = Vec::new();
    for batch in snapshot.batches().filter(|batch| is_wanted(batch.spine)) {
        let mut open = None;
        for (summary, chunk) in batch.chunks {
            let piece = open.get_or_insert_with(|| UnreadPiece {
                snapshot: snapshot.description().id,
                spine: batch.spine,
                shard,
                key_hashes: summary.key_hashes(),
                chunks: Vec::new(),
                size_bytes: 0,
            });
            piece.key_hashes.last = summary.key_hashes().last;
            piece.size_bytes += chunk.size_bytes();
            piece.chunks.push(Arc::new(chunk));
            pieces.extend(open.take_if(|piece| piece.size_bytes >= PIECE_BYTES));
        }
        pieces.extend(open);
    }
    pieces
}

/// Gives the chain's pieces back if they are to be sent as they are.
async fn try_difference(
    core: Arc<Replication>,
    location: Location,
    difference: Difference,
    checkpoint: Time,
) -> Result<Uploaded, Vec<UnreadPiece>> {
    if !difference.is_promising() {
        return Err(difference.present);
    }
    difference.send(&core, &location, checkpoint).await.map_err(|error| {
        tracing::debug!(error = format!("{error:#}"), "a table's shard is backed up whole");
        difference.present
    })
}

/// Before a piece of this size is read.
pub(super) async fn wait_for_room(core: &Replication, size_bytes: u64) -> Result<()> {
    core.give_way_to_ticks().await;
    core.memory.wait_for(2 * size_bytes as usize, Mark::Full, "a backup").await
}

async fn send(core: Arc<Replication>, location: Location, piece: UnreadPiece) -> Result<Uploaded> {
    let UnreadPiece { snapshot, spine, shard, key_hashes, size_bytes, .. } = piece;
    wait_for_room(&core, size_bytes).await?;
    let object = blocking(move || piece.read().map(|chunks| Object::of_chunks(snapshot.0, &chunks))).await?;
    let piece = object.as_piece(spine, shard, key_hashes);
    let mut progress = Progress::default();
    if location.has(&object).await.map_err(|error| failed(&core, error))? {
        progress.found_bytes = size_bytes;
    } else {
        location.put(object).await.map_err(|error| failed(&core, error))?;
        progress.sent_bytes = size_bytes;
    }
    Ok(Uploaded { progress, pieces: vec![piece] })
}

fn failed(core: &Replication, why: impl std::fmt::Display) -> Error {
    Error::new(IO_ERROR, format!("on node {}: {why:#}", core.network.address()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Upload>("upload").of::<Uploaded>("uploaded").assert_unchanged("upload");
    }
}
