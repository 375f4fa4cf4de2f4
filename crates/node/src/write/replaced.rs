//! Asks the owners what a write of upserts costs beyond its own size, since its tick reads and retracts the rows that it replaces.
//!
//! Each owner answers from its own chunks and its own disk. They are asked only if their votes say that the table has rows on disk,
//! or rows that may be much larger than the write's. So a stream into a resident table of even rows asks nobody.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use control::{NodeId, Topology};
use exchange::Call;
use futures::future::join_all;
use repr::ArrangementId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use trace::KeyBounds;

use super::queued::Part;
use super::{Ingest, size_bytes};
use crate::core::{blocking, in_place};
use crate::memory::spill::NARROW_ROW_BYTES;
use crate::read::Serving;

/// One answer for each shard that is asked about.
const QUOTE: Call<Question, Vec<Cost>> = Call::bulk("node.quote");
/// A write may retract this much more than it has without being looked into.
const NEGLIGIBLE_BYTES: usize = 64 << 10;
/// The same for a number of rows on disk.
const NEGLIGIBLE_COLD_ROWS: usize = 16;
/// Half a megabyte of them. Of a write with more, every so many stand for the rest. If it is staged, each part is asked about again.
const MAX_ASKED_KEYS: usize = 1 << 16;
/// No node is to hear from more than a few dozen others in a tick. Beyond that, those with the most keys stand for the rest.
const MAX_ASKED_OWNERS: usize = 32;
/// A worker searches one run after another, and has about so many reads under way.
const READS_AT_ONCE: u32 = 4;
/// A worker or a disk that takes longer is stuck, which the ticks will show.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// What the rows that a write replaces would cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replaced {
    /// How much larger they are than its own rows, on the node that owns most of that and on all.
    pub owner_bytes: usize,
    pub all_bytes: usize,
    /// The same for the disk whose copies take most.
    pub disk_bytes: usize,
    /// How long the slowest worker would wait for its disk.
    pub read_time: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
struct Question {
    table: ArrangementId,
    /// Only what a stored row has beyond this counts.
    own_row_bytes: usize,
    /// How many of the write's keys each of these stands for.
    stride: usize,
    bounds: KeyBounds,
    /// In the order of their workers.
    shards: Vec<ShardKeys>,
}

#[derive(Debug, Serialize, Deserialize)]
struct ShardKeys {
    worker: u32,
    key_hashes: Vec<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Cost {
    bytes: u64,
    /// That of its worker, for all its shards.
    read_time: Duration,
}

pub(super) fn serve(serving: &Arc<Serving>) {
    let owner = serving.clone();
    serving.network.serve(QUOTE, move |_, question| quote(owner.clone(), question));
}

/// A shard that this node does not have costs it nothing.
async fn quote(serving: Arc<Serving>, question: Question) -> Vec<Cost> {
    let Question { table, own_row_bytes, stride, bounds, shards } = question;
    let of_worker = async |shards: &[ShardKeys]| {
        let (worker, workers) = (shards[0].worker as usize, &serving.workers);
        let asked = (worker < workers.count()).then(|| workers.ask(worker, move |state| state.worker.reader(table)));
        let reader = match asked {
            Some(asked) => timeout(MAX_WAIT, asked).await.ok().flatten(),
            None => None,
        };
        let Some(reader) = reader else { return vec![Cost { bytes: 0, read_time: Duration::ZERO }; shards.len()] };
        let (keys, bounds) = (Vec::from_iter(shards.iter().map(|shard| shard.key_hashes.clone())), bounds.clone());
        let estimate = move || {
            let mut all = trace::ProbeEstimate::default();
            let mut of_shard = |mut key_hashes: Vec<u64>| {
                key_hashes.sort_unstable();
                key_hashes.dedup();
                reader.estimate_probe(&key_hashes, &bounds, own_row_bytes, &mut all).saturating_mul(stride) as u64
            };
            let bytes = Vec::from_iter(keys.into_iter().map(&mut of_shard));
            let read_time = all.time_reads(stride) / READS_AT_ONCE;
            Vec::from_iter(bytes.into_iter().map(|bytes| Cost { bytes, read_time }))
        };
        blocking(estimate).await
    };
    let mut answers = Vec::new();
    for shards in shards.chunk_by(|first, next| first.worker == next.worker) {
        answers.push(of_worker(shards));
    }
    join_all(answers).await.concat()
}

impl Ingest {
    /// Gives a cost to each of `parts` that has none. An owner that does not answer adds nothing to it.
    pub(super) async fn ask_owners(&self, parts: &mut [Part]) {
        for part in parts.iter_mut().filter(|part| part.replaced.is_none() && self.may_replace_much(part)) {
            part.replaced = Some(Box::pin(self.cost_of(part)).await.unwrap_or_default());
        }
    }

    fn may_replace_much(&self, part: &Part) -> bool {
        if part.table.kind != sql::Kind::UpsertTable {
            return false;
        }
        let (table, costly) = (part.arrangement(), self.core.progress.borrow().pressure.costly_rows);
        let mut is_cold = costly.cold_tables.may_contain(table);
        // A node that has none of its rows knows only that they are narrow.
        let mut widest_row_bytes = 0;
        for own in self.serving.workers.spill.upsert_table(table) {
            is_cold |= own.cold_bytes > 0;
            widest_row_bytes = widest_row_bytes.max(own.widest_row_bytes);
        }
        if widest_row_bytes == 0 {
            widest_row_bytes = NARROW_ROW_BYTES;
        }
        if costly.wide_tables.may_contain(table) {
            widest_row_bytes = widest_row_bytes.max(costly.widest_row_bytes as usize);
        }
        is_cold && part.len() > NEGLIGIBLE_COLD_ROWS
            || part.len().saturating_mul(widest_row_bytes) > size_bytes(&part.updates.columns) + NEGLIGIBLE_BYTES
    }

    async fn cost_of(&self, part: &Part) -> Option<Replaced> {
        let local = self.core.progress.borrow().local_topology.clone()?;
        let (topology, own_bytes) = (&local.topology, size_bytes(&part.updates.columns));
        let (own_row_bytes, stride) = (own_bytes.checked_div(part.len())?, part.len().div_ceil(MAX_ASKED_KEYS));
        let (bounds, mut by_owner) = in_place(own_bytes, || {
            Some((bounds_of(part)?, by_owner(topology, part.key_hashes()?.iter().copied().step_by(stride))))
        })?;
        let keys = |shards: &[(usize, ShardKeys)]| shards.iter().map(|(_, it)| it.key_hashes.len()).sum::<usize>();
        by_owner.sort_by_key(|(_, shards)| std::cmp::Reverse(keys(shards)));
        let all_keys: usize = by_owner.iter().map(|(_, shards)| keys(shards)).sum();
        by_owner.truncate(MAX_ASKED_OWNERS);
        let asked_keys: usize = by_owner.iter().map(|(_, shards)| keys(shards)).sum();

        let ask = async |(owner, shards): (NodeId, Vec<(usize, ShardKeys)>)| {
            let (indexes, shards): (Vec<_>, Vec<_>) = shards.into_iter().unzip();
            let question =
                Question { table: part.arrangement(), own_row_bytes, stride, bounds: bounds.clone(), shards };
            let costs = match owner == local.me {
                true => timeout(MAX_WAIT, quote(self.serving.clone(), question)).await.ok(),
                false => {
                    self.serving.network.call(&topology.member(owner).address, QUOTE, &question, MAX_WAIT).await.ok()
                }
            };
            Vec::from_iter(indexes.into_iter().zip(costs.unwrap_or_default()))
        };
        let mut replaced = Replaced::default();
        let (mut owned, mut kept) = (BTreeMap::<NodeId, usize>::new(), BTreeMap::<NodeId, usize>::new());
        for (index, cost) in join_all(by_owner.into_iter().map(ask)).await.concat() {
            // No write replaces so much, and sums of such can't overflow.
            let (shard, bytes) = (&topology.shards[index], cost.bytes.min(1 << 40) as usize);
            *owned.entry(shard.owner.node).or_default() += bytes;
            shard.copies.iter().for_each(|copy| *kept.entry(copy.node).or_default() += bytes);
            replaced.all_bytes += bytes;
            replaced.read_time = replaced.read_time.max(cost.read_time);
        }
        replaced.all_bytes = (replaced.all_bytes as f64 * (all_keys as f64 / asked_keys as f64)) as usize;
        replaced.owner_bytes = owned.into_values().max()?;
        let even_bytes =
            replaced.all_bytes / topology.members.len() * topology.members.len().min(topology.copies as usize);
        replaced.disk_bytes = kept.into_values().fold(even_bytes, usize::max);
        Some(replaced)
    }
}

/// Each owner's shards that have some of `key_hashes`, with their places in the topology.
fn by_owner(topology: &Topology, key_hashes: impl Iterator<Item = u64>) -> Vec<(NodeId, Vec<(usize, ShardKeys)>)> {
    let mut by_shard = vec![Vec::new(); topology.shards.len()];
    key_hashes.for_each(|it| by_shard[topology.shards.partition_point(|shard| shard.range.last < it)].push(it));
    let mut owners = BTreeMap::<NodeId, Vec<(usize, ShardKeys)>>::new();
    for (index, key_hashes) in by_shard.into_iter().enumerate().filter(|(_, keys)| !keys.is_empty()) {
        let owner = topology.shards[index].owner;
        owners.entry(owner.node).or_default().push((index, ShardKeys { worker: owner.worker, key_hashes }));
    }
    owners.values_mut().for_each(|shards| shards.sort_by_key(|(_, shard)| shard.worker));
    owners.into_iter().collect()
}

fn bounds_of(part: &Part) -> Option<KeyBounds> {
    part.table.key_schema(part.keys()).ok()?.key_bounds(part.keys(), part.len()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Question>("question").of::<Cost>("cost").assert_unchanged("quotes");
    }
}
