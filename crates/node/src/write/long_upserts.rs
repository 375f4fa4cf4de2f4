//! Stages a write of upserts if its tick would be long.
//!
//! Upserts can't be sorted beforehand as other writes are, since most of their cost is finding the rows that they replace. So
//! they go in parts, each in an ordinary tick. A producer's number is saved in the tick that publishes them all.

use std::sync::Arc;

use arrow::array::RecordBatch;
use repr::Time;
use sql::{Altered, Catalog, Kind, Relation, Result, SqlState};

use super::queued::Author;
use super::{Permission, StagedWrite, size_bytes};
use crate::errors::unavailable;
use crate::{Node, deadline};

/// A worker resolves about so many values in half a second.
const MAX_VALUES_A_WORKER: usize = 8_000_000;
/// So that a part takes about a tenth of a second.
const MIN_PARTS: usize = 5;
/// A write also carries its producer and its position.
const ADDED_VALUES: usize = 3;

type SignedBatches = [(Arc<Relation>, RecordBatch)];

impl Node {
    /// Whether one write of `batches` had better be staged. Staging takes room before it frees any, even for deletes.
    pub fn is_long_write(&self, batches: &SignedBatches) -> bool {
        let upserts = batches.iter().filter(|(table, _)| table.kind == Kind::UpsertTable);
        upserts.map(|(_, signed)| values(signed)).sum::<usize>() > self.max_values() && self.has_room_for_inserts()
    }

    fn max_values(&self) -> usize {
        MAX_VALUES_A_WORKER * self.0.ingest.workers
    }

    /// Cuts `batches` into the parts of a `staged` write, in their order.
    pub fn parts_of_long_write(
        &self,
        staged: &StagedWrite,
        batches: &SignedBatches,
    ) -> Vec<Vec<(Arc<Relation>, RecordBatch)>> {
        let mut parts = vec![Vec::new()];
        // How much of the last part is taken.
        let mut taken = 0.0;
        for (table, signed) in batches.iter().filter(|(_, signed)| signed.num_rows() > 0) {
            let by_values = (MIN_PARTS * values(signed)) as f64 / self.max_values() as f64;
            let by_bytes = size_bytes(signed.columns()) as f64 / staged.part_bytes() as f64;
            let row_share = by_values.max(by_bytes) / signed.num_rows() as f64;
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
            deadline::next_request();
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
            for part in self.parts_of_long_write(&staged, std::slice::from_ref(&batch)) {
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

fn values(signed: &RecordBatch) -> usize {
    signed.num_rows() * (signed.num_columns() + ADDED_VALUES)
}
