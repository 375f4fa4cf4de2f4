//! Estimates what a write of upserts costs beyond its own size, since its tick reads and retracts the rows that it replaces.
//!
//! Keys are spread by their hashes, so the shards that this node owns stand for all. They are looked at only if the table has
//! rows on disk, or rows that are much larger than the write's.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use repr::HashRange;
use tokio::time::timeout;

use super::queued::Part;
use super::{Ingest, size_bytes};
use crate::core::{blocking, in_place};

/// A write may retract this much more than it has without being looked into.
const NEGLIGIBLE_BYTES: usize = 64 << 10;
/// The same for a number of rows on disk.
const NEGLIGIBLE_COLD_ROWS: usize = 16;
/// A worker searches one run after another, and has about so many reads under way.
const READS_AT_ONCE: u32 = 4;
/// A worker or a disk that takes longer is stuck, which the ticks will show.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// What the rows that a write replaces would cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replaced {
    /// How much larger they are than its own rows, on this node and on all.
    pub local_bytes: usize,
    pub all_bytes: usize,
    /// The same for the copies on one disk.
    pub disk_bytes: usize,
    /// How long a worker would wait for the disk.
    pub read_time: Duration,
}

impl Ingest {
    /// Gives an estimate to each of `parts` that has none. It is of nothing where that can't be told.
    pub(super) async fn estimate_replaced(&self, parts: &mut [Part]) {
        for part in parts.iter_mut().filter(|part| part.replaced.is_none() && self.may_replace_much(part)) {
            let estimate = timeout(MAX_WAIT, Box::pin(self.look_at_replaced(part))).await;
            part.replaced = Some(estimate.ok().flatten().unwrap_or_default());
        }
    }

    fn may_replace_much(&self, part: &Part) -> bool {
        part.table.kind == sql::Kind::UpsertTable
            && self.serving.workers.spill.upsert_table(part.arrangement()).any(|stored| {
                stored.cold_bytes > 0 && part.len() > NEGLIGIBLE_COLD_ROWS
                    || part.len() * stored.widest_row_bytes > size_bytes(&part.updates.columns) + NEGLIGIBLE_BYTES
            })
    }

    async fn look_at_replaced(&self, part: &Part) -> Option<Replaced> {
        let local = self.core.progress.borrow().local_topology.clone()?;
        let (table, own_bytes) = (part.arrangement(), size_bytes(&part.updates.columns));
        let own_row_bytes = own_bytes / part.len();
        let mut by_worker = BTreeMap::<usize, Vec<u64>>::new();
        in_place(own_bytes, || {
            for &key_hash in part.key_hashes().unwrap_or_default() {
                let shards = local.topology.shards_in(HashRange::new(key_hash, key_hash));
                for shard in shards.iter().filter(|shard| shard.owner.node == local.me) {
                    by_worker.entry(shard.owner.worker as usize).or_default().push(key_hash);
                }
            }
        });
        let look = async |(worker, mut key_hashes): (usize, Vec<u64>)| {
            let reader = self.serving.workers.ask(worker, move |state| state.worker.reader(table)).await?;
            let estimate = move || {
                key_hashes.sort_unstable();
                key_hashes.dedup();
                let probe = reader.estimate_probe(&key_hashes);
                (probe.row_bytes.saturating_sub(key_hashes.len() * own_row_bytes), probe.time_reads() / READS_AT_ONCE)
            };
            Some(blocking(estimate).await)
        };
        let (bytes, read_times): (Vec<_>, Vec<_>) =
            join_all(by_worker.into_iter().map(look)).await.into_iter().flatten().unzip();
        let local_bytes: usize = bytes.iter().sum();
        let all_bytes = local_bytes * local.topology.members.len();
        // A few keys that are all this node's say nothing of others' shards.
        let widest_bytes = self.serving.workers.spill.upsert_table(table).map(|it| it.widest_row_bytes).max();
        let most_bytes = widest_bytes.map_or(usize::MAX, |bytes| part.len() * bytes.saturating_sub(own_row_bytes));
        let disk_bytes = all_bytes.min(local_bytes * local.topology.copies as usize).min(most_bytes);
        Some(Replaced { local_bytes, all_bytes, disk_bytes, read_time: read_times.into_iter().max()? })
    }
}
