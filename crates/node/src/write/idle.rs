//! Trims the record of a producer that has long been idle to its last batch.
//!
//! The last number is never forgotten, so a batch that is sent again is refused as too old, and never applied twice.
//! Each node looks after the records that it owns. It trims one under a claim, so no stream retracts the same rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use repr::Time;
use sql::Result;

use super::{Ingest, POSITION_SUFFIX, Producer, SHARED_PRODUCER_PREFIX, saved};
use crate::core::blocking;
use crate::errors::{from_trace, unavailable};
use crate::read::unless_unreadable;
use crate::workers::Workers;

/// Each look reads all the records that this node owns.
const MAX_LOOK_SPACING: Duration = Duration::from_secs(3600);

impl Ingest {
    /// Runs for as long as the node.
    pub(crate) async fn trim_idle_producers(self: Arc<Self>, workers: Arc<Workers>, idle_time: Duration) {
        loop {
            // Taken before a wait by the steady clock, so that a jump of the ticks' time can't make a producer idle.
            let now = self.core.until(|progress| progress.ticking).await.committed;
            tokio::time::sleep(idle_time.min(MAX_LOOK_SPACING)).await;
            let idle_since = Time(now.0.saturating_sub(idle_time.as_millis() as u64));
            if let Err(error) = self.trim_producers(&workers, idle_since).await {
                tracing::debug!(%error, "idle producers' records are left for the next look");
            }
        }
    }

    async fn trim_producers(self: &Arc<Self>, workers: &Workers, idle_since: Time) -> Result<()> {
        for worker in 0..workers.count() {
            for (name, record) in self.records_of(workers, worker).await? {
                // A load that is run again sends all its batches again, and each must be recognised.
                let is_a_load = name.starts_with(SHARED_PRODUCER_PREFIX);
                if record.batches > 1
                    && record.last_time <= idle_since
                    && !is_a_load
                    && !name.ends_with(POSITION_SUFFIX)
                {
                    Producer::trim(self.clone(), &name, idle_since).await?;
                }
            }
        }
        Ok(())
    }

    async fn records_of(&self, workers: &Workers, worker: usize) -> Result<BTreeMap<String, saved::Summary>> {
        let generation = self.core.serving().await?.topology.generation;
        let time = self.core.progress.borrow().committed;
        let reader = workers.reader(worker, generation, saved::TABLE, time).await;
        let reader = reader.ok_or_else(|| unavailable("the generation has ended"))?;
        blocking(move || unless_unreadable(|| saved::summarize(&reader, time).map_err(from_trace))).await
    }
}
