//! Counts the writes that retract from a table that is loaded, so that an interrupted load can tell that its first rows may be gone.
//!
//! Every write passes admission, which adds to the count in the write's own tick. The count is that of one row in the record of
//! saved batches, so writers on any nodes add to it without reading it. Each load has a row for its own retractions, and all
//! other writers share one. Rows that expire are not counted, since they go whenever they are loaded.

use std::sync::Arc;

use arrow::array::RecordBatch;
use control::Urgency;
use dataflow::Input;
use repr::{RelationId, Time};
use sql::{Catalog, Relation, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::queued::{Author, Write};
use super::{Lock, SHARED_PRODUCER_PREFIX, parts_of, saved};
use crate::Node;
use crate::errors::unavailable;

impl Node {
    /// How many writes have retracted from `table` since this was first asked of it, but for the batches of the load that has
    /// this `producer`.
    pub async fn retractions_beside(&self, table: &Relation, producer: &str) -> Result<u64> {
        if !self.known_catalog().counts_retractions(table.lineage) {
            self.alter(|catalog| Ok(catalog.count_retractions(table.lineage))).await?;
        }
        let counts = self.0.serving.saved_batches(&counter(table.lineage)).await?;
        let own = load_of(producer);
        Ok(counts.iter().filter(|count| Some(count.hash.taken) != own).map(|count| count.seq).sum())
    }

    /// For a transaction that is about to commit other versions of the tables that it `replaces`. What it has retracted from those
    /// is only missing from the new ones, so each counts as retracted from.
    pub async fn note_replacing(&self, replaces: impl Fn(RelationId) -> bool) -> Result<()> {
        let catalog = self.known_catalog();
        let replaced = catalog.relations().filter(|it| catalog.counts_retractions(it.lineage) && replaces(it.id));
        let retracted = Vec::from_iter(replaced.map(|table| table.lineage));
        if retracted.is_empty() {
            return Ok(());
        }
        let (ingest, author) = (&self.0.ingest, Author::Statement { lock: None, condition: None });
        let (mut write, outcome) = ingest.prepare(Vec::new(), author, Arc::new(|_| Ok(()))).await?;
        write.retracted = retracted;
        ingest.queue(write, Some(Urgency::Awaited));
        outcome.await.unwrap_or_else(|_| Err(unavailable("the node is stopping"))).map(drop)
    }

    /// As [`Self::write`], for the retractions of rows that have expired.
    pub async fn expire(&self, table: Arc<Relation>, signed: RecordBatch, lock: Option<&Lock>) -> Result<Time> {
        let mut parts = parts_of(&[(table, signed)]);
        parts.iter_mut().for_each(|part| part.retracts = false);
        self.0.ingest.commit(parts, lock, None, Arc::new(|_| Ok(()))).await
    }
}

/// What `writes` add to the counts. A staged write counts as it is published.
pub(super) fn record(catalog: &Catalog, writes: &[Write]) -> Option<Input> {
    let mut counts = Vec::new();
    for write in writes {
        let is_final = write.stage.as_ref().is_none_or(|stage| !stage.publishes.is_empty());
        let own = write.parts.iter().filter(|part| is_final && part.retracts).map(|part| part.table.lineage);
        for table in own.chain(write.retracted.iter().copied()).filter(|table| catalog.counts_retractions(*table)) {
            counts.push((counter(table), write.producer().and_then(|producer| load_of(producer)).unwrap_or(0)));
        }
    }
    (!counts.is_empty()).then(|| saved::count(&counts))
}

fn counter(lineage: RelationId) -> String {
    format!("{}{}", lineage.0, saved::COUNTER_SUFFIX)
}

/// The same for all producers of one load, whose names differ only in their last word. It is stored.
fn load_of(producer: &str) -> Option<u64> {
    let (load, _) = producer.strip_prefix(SHARED_PRODUCER_PREFIX)?.rsplit_once(' ')?;
    Some(xxh3_64(load.as_bytes()))
}
