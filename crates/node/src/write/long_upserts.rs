//! Stages a write of upserts if its tick would be long, or would retract more than fits in memory.
//!
//! Upserts can't be sorted beforehand as other writes are, since most of their cost is finding the rows that they replace. So
//! they go in parts, each in an ordinary tick. A producer's number is saved in the tick that publishes them all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use control::Shard;
use repr::Time;
use sql::{Altered, Catalog, Error, Kind, Relation, Result, SqlState};

use super::queued::{Author, Part};
use super::{IfLocked, Lock, LockSet, Permission, StagedWrite, parts_of, size_bytes};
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
/// After so many parts the disk is timed again. That can be too low as well, so parts grow only so many times at once.
const PARTS_A_TIMING: u32 = 8;
const MAX_PART_GROWTH: f64 = 4.0;
/// So that a part computes for about a tenth of a second.
const MIN_PARTS: u32 = 5;
/// A write also carries its count, its producer and its position.
const ADDED_VALUES: usize = 4;

type SignedBatches = [(Arc<Relation>, RecordBatch)];

impl Node {
    /// Whether one write of `batches` had better be staged.
    pub async fn is_long_write(&self, batches: &SignedBatches) -> bool {
        self.is_long(&mut parts_of(batches)).await
    }

    /// Staging takes room before it frees any, even for deletes.
    pub(super) async fn is_long(&self, parts: &mut [Part]) -> bool {
        if parts.iter().map(Part::len).sum::<usize>() <= 1 {
            return false;
        }
        self.0.ingest.ask_owners(parts).await;
        let by_replaced = |part| self.length_by_replaced_bytes(part).max(length_by_reads(part, MAX_READ_TIME));
        let by_replaced: f64 = parts.iter().map(by_replaced).sum();
        (self.has_many_values(parts) || by_replaced > 1.0) && self.has_room_for_inserts()
    }

    fn has_many_values(&self, parts: &[Part]) -> bool {
        let upserts = parts.iter().filter(|part| part.table.kind == Kind::UpsertTable);
        upserts.map(|part| self.length_by_values(part)).sum::<f64>() > 1.0
    }

    /// What `lock` lacks before a long write of `batches` can claim its tables. Ask again after each grant, until it is nothing.
    ///
    /// A client can't foresee what its write replaces, so that must not make it wait for other keys' locks, or deadlock. Only
    /// one that is long by itself takes whole tables. The others take their own keys, and whatever nobody has.
    pub fn lacks_for_long_write(&self, batches: &SignedBatches, lock: Option<&Lock>) -> Option<LockSet> {
        let (parts, admission) = (parts_of(batches), &self.0.ingest.admission);
        let (is_long_by_itself, mut wanted) = (self.has_many_values(&parts), LockSet::default());
        lock.into_iter().flat_map(Lock::tables).for_each(|table| wanted.add_rest(table, BTreeSet::new()));
        for part in &parts {
            let table = part.table.id;
            let is_by_key = part.table.kind == Kind::UpsertTable && !is_long_by_itself && !table.is_provisional();
            match is_by_key.then(|| in_place(size_bytes(part.keys()), || part.key_hashes())).flatten() {
                Some(_) if host::is_planted(host::Bug::ClaimedLockedKeys) => wanted.add_rest(table, BTreeSet::new()),
                Some(keys) => wanted.add_rest(table, admission.lock().keys_taken(table, keys, lock.map(Lock::number))),
                None => wanted.add_table(table),
            }
        }
        Some(wanted).filter(|wanted| !wanted.is_empty() && lock.is_none_or(|lock| !lock.covers(wanted)))
    }

    /// For a writer that has no locks. It never waits while it holds any, so it is in nobody's deadlock.
    async fn claim_for(&self, batches: &SignedBatches, permission: Permission) -> Result<StagedWrite> {
        let (mut lock, mut wanted) = (None, LockSet::default());
        while let Some(more) = self.lacks_for_long_write(batches, lock.as_ref()) {
            wanted.extend(&more);
            lock = None;
            self.lock(&mut lock, wanted.clone(), IfLocked::Wait).await?;
        }
        let mut staged = StagedWrite::new(self, permission);
        staged.claim(&[], &mut lock).await?;
        Ok(staged)
    }

    /// Its share of the longest write that is not staged.
    fn length_by_values(&self, part: &Part) -> f64 {
        let values = part.len() * (part.updates.columns.len() + ADDED_VALUES);
        values as f64 / (MAX_VALUES_A_WORKER * self.0.ingest.workers) as f64
    }

    fn length_by_replaced_bytes(&self, part: &Part) -> f64 {
        let share_bytes = self.memory().limit_bytes() as usize / MEMORY_BYTES_A_REPLACED_BYTE;
        let max_bytes = host::scaled(share_bytes.min(MAX_REPLACED_BYTES_A_WORKER * self.0.ingest.workers) as u64);
        part.replaced.unwrap_or_default().owner_bytes as f64 / max_bytes as f64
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

    /// Prepares to cut `batches` into the parts of a `staged` write.
    pub async fn parts_of_long_write(&self, staged: &StagedWrite, batches: &SignedBatches) -> LongWrite<'_> {
        let mut wholes = parts_of(batches);
        self.0.ingest.ask_owners(&mut wholes).await;
        let mut rest = VecDeque::new();
        for ((table, signed), whole) in batches.iter().zip(&wholes).filter(|(_, whole)| whole.len() > 0) {
            let (by_values, by_replaced) = (self.length_by_values(whole), self.length_by_replaced_bytes(whole));
            let (bytes, by_reads) = (size_bytes(signed.columns()), length_by_reads(whole, PART_READ_TIME));
            let reorder = || in_place(bytes, || self.in_stored_order(signed, whole.key_hashes()?));
            let may_reorder = by_reads > 1.0 && self.memory().claim(bytes, Mark::Deletes);
            let by_bytes = bytes as f64 / staged.part_bytes() as f64;
            rest.push_back(Uncut {
                table: table.clone(),
                signed: may_reorder.then(reorder).flatten().unwrap_or_else(|| signed.clone()),
                size_share: by_bytes.max(f64::from(MIN_PARTS) * by_values.max(by_replaced)) / whole.len() as f64,
                read_share: by_reads / whole.len() as f64,
                parts: 0,
            });
        }
        LongWrite { node: self, rest }
    }

    /// Stages the `batches` of a producer or a source, which has only to publish them then. After `None` nothing has been done,
    /// since the tables could not be claimed.
    pub(super) async fn stage_long_write(
        &self,
        batches: &SignedBatches,
        sent: Option<sql::ColumnNames>,
        permission: Permission,
    ) -> Result<Option<StagedWrite>> {
        let (mut batches, mut sent) = (batches.to_vec(), vec![sent; batches.len()]);
        let staged = loop {
            let claimed = self.claim_for(&batches, permission.clone()).await;
            deadline::paced_by_client();
            deadline::next_part();
            let claimed = match claimed {
                // An ordinary write would only wait as long again.
                Err(error) if error.sqlstate == crate::UNAVAILABLE => return Err(error),
                claimed => claimed,
            };
            // The claim may have waited for a change of a table.
            let (catalog, mut has_changed) = (self.known_catalog(), false);
            for ((table, signed), sent) in batches.iter_mut().zip(&mut sent) {
                if catalog.has_given_away_name_of(table) {
                    return Ok(None);
                }
                if let Some(current) = catalog.current(table.lineage).filter(|current| current.must_adopt(table, sent))
                {
                    *signed = current.adopt(table, signed, sent, self.known_time())?;
                    (*table, has_changed) = (current.clone(), true);
                }
            }
            match claimed {
                _ if has_changed => {}
                Ok(staged) => break staged,
                Err(_) => return Ok(None),
            }
        };
        let mut parts = self.parts_of_long_write(&staged, &batches).await;
        while let Some(part) = parts.next_part().await {
            staged.write(part).await.map_err(as_outage)?;
        }
        Ok(Some(staged))
    }
}

impl StagedWrite {
    /// Publishes what [`Node::stage_long_write`] has staged, and gives the time at which it took effect.
    pub(super) async fn publish_long_write(&self, author: Author) -> Result<Time> {
        let unchanged = |_: &Catalog| Ok(Altered { catalog: None, created: None, notices: Vec::new() });
        Ok(self.publish_as(author, &[], None, unchanged).await.map_err(as_outage)?.1)
    }
}

/// After a failure another node may have rolled a write back. To a producer that is an outage like any other.
fn as_outage(error: Error) -> Error {
    if error.sqlstate == SqlState::SERIALIZATION_FAILURE { unavailable(error.message) } else { error }
}

/// How many times it would read for `time`.
fn length_by_reads(part: &Part, time: Duration) -> f64 {
    part.replaced.unwrap_or_default().read_time.div_duration_f64(time)
}

/// What is left of a write that is being staged.
pub struct LongWrite<'a> {
    node: &'a Node,
    rest: VecDeque<Uncut>,
}

struct Uncut {
    table: Arc<Relation>,
    signed: RecordBatch,
    /// How much of a part one row takes, by its size and by the time to read what it replaces.
    size_share: f64,
    read_share: f64,
    /// How many have been cut from it.
    parts: u32,
}

impl LongWrite<'_> {
    /// The parts keep the order of the batches.
    pub async fn next_part(&mut self) -> Option<Vec<(Arc<Relation>, RecordBatch)>> {
        let (mut part, mut taken) = (Vec::new(), 0.0);
        if let Some(first) = self.rest.front_mut().filter(|it| it.parts > 0 && it.parts % PARTS_A_TIMING == 0) {
            first.time_again(self.node).await;
        }
        while let Some(Uncut { table, signed, size_share, read_share, parts }) = self.rest.front_mut() {
            let row_share = size_share.max(*read_share);
            let rows = (row_share.recip() as usize).clamp(1, signed.num_rows());
            taken += rows as f64 * row_share;
            if !part.is_empty() && taken > 1.0 {
                break;
            }
            part.push((table.clone(), signed.slice(0, rows)));
            *signed = signed.slice(rows, signed.num_rows() - rows);
            *parts += 1;
            self.rest.pop_front_if(|it| it.signed.num_rows() == 0);
        }
        (!part.is_empty()).then_some(part)
    }
}

impl Uncut {
    /// A timing is of so few reads that one hiccup of the disk can make thousands of parts, and each costs a tick.
    async fn time_again(&mut self, node: &Node) {
        if self.read_share > self.size_share {
            let mut rest = parts_of(&[(self.table.clone(), self.signed.clone())]);
            node.0.ingest.ask_owners(&mut rest).await;
            let read_share = length_by_reads(&rest[0], PART_READ_TIME) / self.signed.num_rows() as f64;
            // A disk that is too slow to be timed gives nothing.
            if read_share > 0.0 {
                self.read_share = read_share.max(self.read_share / MAX_PART_GROWTH);
            }
        }
    }
}
