//! Spares a backup from sending a table's shard again, only because its chain has been rewritten since the last backup.
//!
//! The owner reads that backup's pieces, subtracts them from its chain, and stores what is left beside them. The sum is the
//! chain whatever those pieces hold, so nothing rests on their being of the same table, or even of the same cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use backup::{Location, Object, PIECE_BYTES, Piece, Progress, Term};
use futures::{FutureExt, TryStreamExt};
use repr::{HashRange, Time};
use trace::{Batch, Chunk, Read, Schema, Updates};

use super::Replication;
use super::upload::{UnreadPiece, Uploaded, wait_for_room};
use crate::core::blocking;

/// A restore reads all earlier pieces, so a shard is sent whole once they are this many times its size.
const MAX_EARLIER_RATIO: u64 = 2;
/// So it is once they are from this many snapshots and differences.
const MAX_EARLIER_LAYERS: usize = 64;
/// The parts of a shard that was split share the size of its pieces, up to this many. A restore reads a piece for each.
const MAX_SHARERS: u128 = 4;
/// A difference is given up once it is more than one part in this many of the chain.
const CHAIN_BYTES_A_SENT_BYTE: u64 = 2;

/// One spine of one shard.
pub(super) struct Difference {
    pub schema: Schema,
    /// Of the chain. There is at least one.
    pub present: Vec<UnreadPiece>,
    /// Of the last backup.
    pub earlier: Vec<Piece>,
}

impl Difference {
    fn chain_bytes(&self) -> u64 {
        self.present.iter().map(|piece| piece.size_bytes).sum()
    }

    /// Whether most of the chain would have to be sent otherwise, and the last backup is worth building on.
    pub fn is_promising(&self) -> bool {
        let layers = BTreeSet::from_iter(self.earlier.iter().map(Piece::snapshot));
        let lacking = self.present.iter().filter(|piece| !layers.contains(&Some(piece.snapshot.0)));
        let lacking_bytes: u64 = lacking.map(|piece| piece.size_bytes).sum();
        let shard_width = self.present[0].shard.width();
        let sharers = |piece: &Piece| piece.key_hashes.width().div_ceil(shard_width).clamp(1, MAX_SHARERS) as u64;
        let earlier_bytes = self.earlier.iter().map(|it| it.size_bytes / sharers(it)).fold(0, u64::saturating_add);
        (1..MAX_EARLIER_LAYERS).contains(&layers.len())
            && CHAIN_BYTES_A_SENT_BYTE * lacking_bytes > self.chain_bytes()
            && earlier_bytes < MAX_EARLIER_RATIO * self.chain_bytes()
    }

    /// Fails if too much has changed, or an earlier piece is damaged. The chain must then be sent as it is.
    pub async fn send(&self, core: &Arc<Replication>, location: &Location, checkpoint: Time) -> Result<Uploaded> {
        let UnreadPiece { spine, shard, .. } = self.present[0];
        let chain_bytes = self.chain_bytes();
        let mut pieces = Vec::from_iter(self.earlier.iter().map(|piece| Piece { shard, ..piece.clone() }));
        let mut unsent = Vec::<Chunk>::new();
        let mut sent_bytes = 0;
        let mut stretches = std::pin::pin!(backup::sum(self.schema.clone(), shard, self.terms(core, location)));
        let mut has_ended = false;
        while !has_ended {
            let mut covered = shard;
            match stretches.try_next().await? {
                Some((stretch, updates)) => {
                    let add_up = move || {
                        Vec::from_iter(updates.compact(stretch, Read::history(checkpoint, Time::MAX)).flatten())
                    };
                    unsent.extend(blocking(add_up).await);
                    covered.last = stretch.last;
                }
                None => has_ended = true,
            }
            let unsent_bytes: u64 = unsent.iter().map(|chunk| chunk.as_bytes().len() as u64).sum();
            if !unsent.is_empty() && (has_ended || unsent_bytes >= PIECE_BYTES) {
                let covered_bytes = (u128::from(chain_bytes) * covered.width() / shard.width()) as u64;
                sent_bytes += unsent_bytes;
                ensure!(CHAIN_BYTES_A_SENT_BYTE * sent_bytes <= covered_bytes, "too much has changed");
                let key_hashes =
                    HashRange::new(unsent[0].key_hashes().first, unsent[unsent.len() - 1].key_hashes().last);
                let object =
                    Object::of_chunks(checkpoint.0, &Vec::from_iter(unsent.drain(..).map(|chunk| chunk.as_bytes())));
                pieces.push(object.as_piece(spine, shard, key_hashes));
                location.put(object).await?;
            }
        }
        Ok(Uploaded {
            progress: Progress { total_bytes: 0, found_bytes: chain_bytes - sent_bytes, sent_bytes },
            pieces,
        })
    }

    fn terms(&self, core: &Arc<Replication>, location: &Location) -> Vec<Term> {
        let mut terms = Vec::new();
        for piece in self.present.iter().cloned() {
            let core = core.clone();
            let schema = self.schema.clone();
            let key_hashes = piece.key_hashes;
            let load = async move {
                wait_for_room(&core, piece.size_bytes).await?;
                blocking(move || Ok(Batch::decode(&schema, piece.read()?)?)).await
            };
            terms.push(Term { key_hashes, load: load.boxed() });
        }
        for piece in self.earlier.iter().cloned() {
            let core = core.clone();
            let schema = self.schema.clone();
            let location = location.clone();
            let key_hashes = piece.key_hashes;
            let load = async move {
                wait_for_room(&core, piece.size_bytes).await?;
                let chunks = piece.chunks(&location).await?;
                blocking(move || negated(&Batch::decode(&schema, chunks)?)).await
            };
            terms.push(Term { key_hashes, load: load.boxed() });
        }
        terms
    }
}

/// At the earliest time. Only one chunk is unpacked at once.
fn negated(batch: &Batch) -> Result<Batch> {
    let mut chunks = Vec::new();
    for chunk in batch.chunks() {
        let updates = Updates { times: Time::MIN.into(), ..chunk.updates(None)?.negate()? };
        chunks.extend_from_slice(Batch::sort(batch.schema(), &[updates])?.chunks());
    }
    Ok(Batch::from_chunks(batch.schema(), chunks)?)
}
