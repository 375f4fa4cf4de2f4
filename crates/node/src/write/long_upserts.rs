//! Stages a producer's batch of upserts if its tick would be long.
//!
//! Upserts can't be sorted beforehand as other writes are, since most of their cost is finding the rows that they replace. So
//! they go in parts, each in an ordinary tick, and the batch's number is saved in the tick that publishes them all.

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

/// A signed batch that is too large for one tick.
pub(super) struct LongUpserts<'a> {
    node: &'a Node,
    table: &'a Arc<Relation>,
    signed: &'a RecordBatch,
    max_rows: usize,
}

impl<'a> LongUpserts<'a> {
    /// `None` if the batch had better go whole. Staging takes room before it frees any, even for deletes.
    pub fn of(node: &'a Node, table: &'a Arc<Relation>, signed: &'a RecordBatch) -> Option<Self> {
        let max_rows = MAX_VALUES_A_WORKER * node.0.ingest.workers / (signed.num_columns() + ADDED_VALUES);
        let is_long = table.kind == Kind::UpsertTable && signed.num_rows() > max_rows;
        (is_long && node.has_room_for_inserts()).then_some(Self { node, table, signed, max_rows })
    }

    /// Gives the time at which it took effect. After `None` nothing has been done, since the table could not be claimed.
    pub async fn write(self, author: Author, permission: Permission) -> Result<Option<Time>> {
        let claimed = self.node.stage(&[self.table.id], permission).await;
        deadline::next_request();
        let Ok(staged) = claimed else { return Ok(None) };
        match self.write_claimed(staged, author).await {
            // After a failure another node may have rolled it back. To a producer that is an outage like any other.
            Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE => Err(unavailable(error.message)),
            outcome => outcome.map(Some),
        }
    }

    async fn write_claimed(&self, staged: StagedWrite, author: Author) -> Result<Time> {
        let rows = self.signed.num_rows();
        let part_rows = self.part_rows(&staged);
        for first in (0..rows).step_by(part_rows) {
            staged.write(vec![(self.table.clone(), self.signed.slice(first, part_rows.min(rows - first)))]).await?;
        }
        let unchanged = |_: &Catalog| Ok(Altered { catalog: None, created: None, notices: Vec::new() });
        Ok(staged.publish_as(author, &[], None, unchanged).await?.1)
    }

    fn part_rows(&self, staged: &StagedWrite) -> usize {
        let row_bytes = size_bytes(self.signed.columns()).div_ceil(self.signed.num_rows()).max(1);
        (self.max_rows / MIN_PARTS).min(staged.part_bytes() / row_bytes).max(1)
    }
}
