//! Runs an `INSERT ... ON CONFLICT` whose rows have been read as columns. It locks, reads and notes what its plan would.

use std::sync::Arc;

use arrow::array::RecordBatch;
use node::{IfLocked, LockSet};
use sql::{Catalog, Prepared, Result, Source, SqlState, Upsert};

use super::Transaction;
use super::validate::check_rows_remain;
use crate::replaced;

/// A plan would only fail in the same way, and could not say at which row.
const FINAL: [SqlState; 3] = [node::UNAVAILABLE, SqlState::NOT_NULL_VIOLATION, SqlState::CHECK_VIOLATION];

impl Transaction {
    /// As [`Self::change`], with `rows` in the place of those of `plan`, which [has such a clause](Prepared::upserts_by_columns).
    /// `None` leaves the statement to a plan of all its rows, with nothing written: if a value can't be converted, or if
    /// the table's name has come to mean something else.
    pub async fn upsert(
        &mut self,
        plan: &Prepared,
        rows: RecordBatch,
        session: &sql::Session,
        plan_again: impl Fn(&Arc<Catalog>) -> Result<Arc<Prepared>>,
    ) -> Result<Option<(u64, Vec<RecordBatch>)>> {
        let table = plan.target().expect("an insert has a table");
        self.check_use(table)?;
        if plan.uses_now() && self.state.now.is_none() {
            // This takes no snapshot, which is best taken under the lock.
            self.state.now = Some(self.node.read(None).await?.time());
        }
        let now = self.state.now;
        let rows = table.settle_zone(rows, session.zone(), now);
        let signed = match rows.and_then(|rows| self.assigned(table, &rows, session, now)) {
            Err(error) if FINAL.contains(&error.sqlstate) => return Err(error),
            Err(_) => return Ok(None),
            Ok(signed) => signed,
        };
        let upsert = plan.upsert(signed)?;
        match self.apply_upsert(plan, &upsert, plan_again).await {
            Err(error) => Err(replaced::explain(&self.node, plan, error).await),
            outcome => outcome,
        }
    }

    async fn apply_upsert(
        &mut self,
        plan: &Prepared,
        upsert: &Upsert<'_>,
        plan_again: impl Fn(&Arc<Catalog>) -> Result<Arc<Prepared>>,
    ) -> Result<Option<(u64, Vec<RecordBatch>)>> {
        let table = plan.target().expect("an insert has a table");
        if !self.has_fixed_time() {
            let mut wanted = LockSet::default();
            upsert.scans().iter().flat_map(|scan| scan.keys()).for_each(|keys| wanted.add_keys(table, keys));
            self.waits.lock(&mut self.state, wanted, IfLocked::Wait).await?;
            self.state.reading = None;
            let catalog = self.preview(&self.node.known_catalog())?;
            if replaced::relations_of(plan).any(|relation| !catalog.still_has(relation)) {
                return Ok(None);
            }
            self.note_use(table)?;
        } else if let Some(snapshot) = &self.state.reading
            && plan.may_yield()
            && !table.id.is_provisional()
        {
            let latest = self.node.read(None).await?;
            for scan in upsert.scans() {
                check_rows_remain(snapshot, &latest, scan.clone()).await?;
            }
        }
        let reading = self.reading().await?;
        let latest = self.plan_at(&reading, plan_again)?;
        if latest.target().is_none_or(|now| now.id != table.id) || !self.preview(reading.catalog())?.still_has(table) {
            return Ok(None);
        }
        let source = self.source(reading, &latest)?;
        let changes = upsert.changes(&*source, self.room_bytes()).await?;
        self.note_use(table)?;
        self.note_touched_rows(plan, &changes).await?;
        changes.batches.into_iter().try_for_each(|batch| self.keep(table, batch, false))?;
        Ok(Some((changes.rows, changes.returned)))
    }
}
