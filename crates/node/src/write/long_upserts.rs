//! Stages a write of upserts if its tick would be long, or would retract more than fits in memory.
//!
//! Upserts can't be sorted beforehand as other writes are, since most of their cost is finding the rows that they replace. So
//! they go in parts, each in an ordinary tick. A producer's number is saved in the tick that publishes them all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use control::Shard;
use repr::Time;
use sql::{Altered, Catalog, Kind, Relation, Result, SqlState};

use super::queued::{Author, Part};
use super::replaced::Replaced;
use super::{Lock, Permission, StagedWrite, parts_of, size_bytes};
use crate::core::in_place;
use crate::errors::unavailable;
use crate::{Mark, Node, deadline};

/// A worker resolves about so many values in half a second.
const MAX_VALUES_A_WORKER: usize = 8_000_000;
/// It retracts and saves about so much in that time.
const MAX_REPLACED_BYTES_A_WORKER: usize = 64 << 20;
/// Retractions are held several times over until their tick is saved.
const MEMORY_BYTES_A_REPLACED_BYTE: usize = 16;
/// Requests take a longer tick for a failure.
const MAX_READ_TIME: Duration = Duration::from_secs(3);
/// It is far less, since some parts find more than their share on disk, and merges read too.
const PART_READ_TIME: Duration = Duration::from_millis(200);
/// So that a part computes for about a tenth of a second.
const MIN_PARTS: u32 = 5;
/// A write also carries its count, its producer and its position.
const ADDED_VALUES: usize = 4;

type SignedBatches = [(Arc<Relation>, RecordBatch)];

impl Node {
    /// Whether one write of `batches`, whose transaction has `lock`, had better be staged.
    pub async fn is_long_write(&self, batches: &SignedBatches, lock: Option<&Lock>) -> bool {
        self.is_long(&mut parts_of(batches), lock).await
    }

    /// Staging takes room before it frees any, even for deletes.
    pub(super) async fn is_long(&self, parts: &mut [Part], lock: Option<&Lock>) -> bool {
        if parts.iter().map(Part::len).sum::<usize>() <= 1 {
            return false;
        }
        self.0.ingest.estimate_replaced(parts).await;
        let upserts = || parts.iter().filter(|part| part.table.kind == Kind::UpsertTable);
        let by_values: f64 = upserts().map(|part| self.length_by_values(part)).sum();
        let by_replaced: f64 = upserts().map(|part| self.length_by_replaced(part)).sum();
        // A client can't foresee what its write replaces. So that must not make it wait for other keys' locks, or deadlock.
        let mut claimed = parts.iter().map(|part| part.table.id).chain(lock.into_iter().flat_map(Lock::tables));
        let is_shared = |table| self.0.ingest.admission.lock().has_keys_locked(table, lock.map(Lock::number));
        (by_values > 1.0 || by_replaced > 1.0 && !claimed.any(is_shared)) && self.has_room_for_inserts()
    }

    /// Its share of the longest write that is not staged.
    fn length_by_values(&self, part: &Part) -> f64 {
        let values = part.len() * (part.updates.columns.len() + ADDED_VALUES);
        values as f64 / (MAX_VALUES_A_WORKER * self.0.ingest.workers) as f64
    }

    fn length_by_replaced(&self, part: &Part) -> f64 {
        let Replaced { local_bytes, read_time, .. } = part.replaced.unwrap_or_default();
        let share_bytes = self.memory().limit_bytes() as usize / MEMORY_BYTES_A_REPLACED_BYTE;
        let max_bytes = share_bytes.min(MAX_REPLACED_BYTES_A_WORKER * self.0.ingest.workers);
        (local_bytes as f64 / max_bytes as f64).max(read_time.div_duration_f64(MAX_READ_TIME))
    }

    /// The rows of `signed`, so that any that follow one another lie close together on each worker. Different parts then read
    /// different chunks. The writes of one key keep their order.
    fn in_stored_order(&self, signed: &RecordBatch, key_hashes: &[u64]) -> Option<RecordBatch> {
        let local = self.0.core.progress.borrow().local_topology.clone()?;
        let shards = &local.topology.shards;
        let mut counts = BTreeMap::new();
        let rank = |shard: &Shard| {
            *counts.entry((shard.owner.node, shard.owner.worker)).and_modify(|it| *it += 1).or_insert(0u32)
        };
        let ranks = Vec::from_iter(shards.iter().map(rank));
        let place = |key_hash: u64| {
            let index = shards.partition_point(|shard| shard.range.last < key_hash);
            let range = shards.get(index)?.range;
            Some((ranks[index], ((u128::from(key_hash - range.first) << u32::BITS) / range.width()) as u32))
        };
        let mut order = Vec::from_iter(0..signed.num_rows() as u32);
        order.sort_by_cached_key(|&row| place(key_hashes[row as usize]));
        take_record_batch(signed, &UInt32Array::from(order)).ok()
    }

    /// Cuts `batches` into the parts of a `staged` write, in their order.
    pub async fn parts_of_long_write(
        &self,
        staged: &StagedWrite,
        batches: &SignedBatches,
    ) -> Vec<Vec<(Arc<Relation>, RecordBatch)>> {
        let mut wholes = parts_of(batches);
        self.0.ingest.estimate_replaced(&mut wholes).await;
        let mut parts = vec![Vec::new()];
        // How much of the last part is taken.
        let mut taken = 0.0;
        for ((table, signed), whole) in batches.iter().zip(&wholes).filter(|(_, whole)| whole.len() > 0) {
            let (by_values, by_replaced) = (self.length_by_values(whole), self.length_by_replaced(whole));
            let bytes = size_bytes(signed.columns());
            let by_reads = whole.replaced.unwrap_or_default().read_time.div_duration_f64(PART_READ_TIME);
            let reorder = || in_place(bytes, || self.in_stored_order(signed, whole.key_hashes()?));
            let may_reorder = by_reads > 1.0 && self.memory().claim(bytes, Mark::Deletes);
            let signed = may_reorder.then(reorder).flatten().unwrap_or_else(|| signed.clone());
            let by_bytes = bytes as f64 / staged.part_bytes() as f64;
            let row_share = by_bytes.max(by_reads).max(f64::from(MIN_PARTS) * by_values.max(by_replaced))
                / signed.num_rows() as f64;
            let part_rows = (row_share.recip() as usize).max(1);
            for first in (0..signed.num_rows()).step_by(part_rows) {
                let slice = signed.slice(first, part_rows.min(signed.num_rows() - first));
                let share = slice.num_rows() as f64 * row_share;
                if taken > 0.0 && taken + share > 1.0 {
                    parts.push(Vec::new());
                    taken = 0.0;
                }
                taken += share;
                parts.last_mut().expect("there is one from the start").push((table.clone(), slice));
            }
        }
        parts
    }

    /// Stages a producer's batch, and gives the time at which it took effect. After `None` nothing has been done, since the table
    /// could not be claimed.
    pub(super) async fn write_long_batch(
        &self,
        batch: &(Arc<Relation>, RecordBatch),
        mut sent: Option<sql::ColumnNames>,
        author: Author,
        permission: Permission,
    ) -> Result<Option<Time>> {
        let mut batch = batch.clone();
        let staged = loop {
            let (table, signed) = &batch;
            let claimed = self.stage(&[table.id], permission.clone()).await;
            deadline::paced_by_client();
            deadline::next_part();
            // The claim may have waited for a change of the table.
            let catalog = self.known_catalog();
            match (catalog.current(table.lineage).filter(|current| current.must_adopt(table, &sent)), claimed) {
                // An ordinary write would only wait as long again.
                (_, Err(error)) if error.sqlstate == crate::UNAVAILABLE => return Err(error),
                _ if catalog.has_given_away_name_of(table) => return Ok(None),
                (Some(current), _) => {
                    batch = (current.clone(), current.adopt(table, signed, &mut sent, self.known_time())?)
                }
                (None, Ok(staged)) => break staged,
                (None, Err(_)) => return Ok(None),
            }
        };
        let write = async {
            for part in self.parts_of_long_write(&staged, std::slice::from_ref(&batch)).await {
                staged.write(part).await?;
            }
            let unchanged = |_: &Catalog| Ok(Altered { catalog: None, created: None, notices: Vec::new() });
            staged.publish_as(author, &[], None, unchanged).await
        };
        match write.await {
            // After a failure another node may have rolled it back. To a producer that is an outage like any other.
            Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE => Err(unavailable(error.message)),
            outcome => outcome.map(|(_, time)| Some(time)),
        }
    }
}
