//! Works out what a statement changes, under a lock on all that it reads.
//!
//! One that names its primary keys locks only those. Any other locks its tables. One that its user may not write stays
//! locked only until the statement has taken its time, so that user can't keep the table's writers out.
//! After the wait for a lock, its names are resolved again.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::ScalarValue;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt};
use node::{IfLocked, Lock, LockSet};
use repr::RelationId;
use sql::{Catalog, Changes, Error, KeyedWrite, Prepared, Reach, Relation, Result, Scan, Source, Verb};

use super::overlay::diffs;
use super::validate::{check_rows_remain, check_scan, has_any_row};
use super::{Isolation, Transaction, kept_bytes, tables_under};
use crate::replaced;

/// Rows that are fetched for writes by key are not charged for. If they take more than this, their statements' plans run.
const MAX_FETCHED_BYTES: usize = 1 << 20;

/// What is stored under some keys that the transaction has locked.
pub type Fetched = HashMap<(RelationId, Vec<ScalarValue>), Option<RecordBatch>>;

impl Transaction {
    /// What the write `plan` must lock, if anything.
    pub async fn reach(&mut self, plan: &Prepared, parameters: &[ScalarValue]) -> Result<Option<Reach>> {
        if plan.may_yield() && self.has_fixed_time() {
            Box::pin(self.check_conflicting_rows(plan, parameters)).await?;
        }
        if !plan.locks_rows() && (!plan.needs_lock() || self.has_fixed_time()) {
            return Ok(None);
        }
        if plan.uses_now() && self.state.now.is_none() {
            // This takes no snapshot, which is best taken under the lock.
            self.state.now = Some(Box::pin(self.node.read(None)).await?.time());
        }
        plan.reach(self.state.now, parameters).map(Some)
    }

    /// Fails if a row that an `ON CONFLICT` may yield to has changed since the snapshot. The commit checks only what is written.
    async fn check_conflicting_rows(&self, plan: &Prepared, parameters: &[ScalarValue]) -> Result<()> {
        let table = plan.target().filter(|table| !table.id.is_provisional());
        let Some((table, snapshot)) = table.zip(self.state.reading.as_ref()) else { return Ok(()) };
        let scans = match plan.reach(self.state.now, parameters)? {
            Reach::OneKey(write) => vec![Scan::of_keys(table, write.key())?],
            Reach::Scans(scans) => scans,
        };
        let latest = self.node.read(None).await?;
        for scan in scans.iter().filter(|scan| scan.relation().id == table.id) {
            check_rows_remain(snapshot, &latest, Arc::new(scan.whole_rows()?)).await?;
        }
        Ok(())
    }

    /// Works out an `INSERT`, `UPDATE` or `DELETE`, and keeps its changes. Gives how many rows, and what it returns.
    /// If it reads, it is planned again for the catalog of its time. `reach` is from [`Self::reach`].
    pub async fn change(
        &mut self,
        mut plan: Arc<Prepared>,
        reach: Option<Reach>,
        plan_again: impl Fn(&Arc<Catalog>) -> Result<Arc<Prepared>>,
        parameters: &[ScalarValue],
    ) -> Result<(u64, Vec<RecordBatch>)> {
        plan.target().map_or(Ok(()), |table| self.check_use(table))?;
        let changes = match self.work_out(&mut plan, reach, plan_again, parameters).await {
            Ok(changes) => changes,
            Err(error) => return Err(Box::pin(replaced::explain(&self.node, &plan, error)).await),
        };
        let table = plan.target().ok_or_else(|| Error::internal("a write has no table"))?;
        self.note_use(table)?;
        if plan.verb() == Some(Verb::Truncate) && self.has_fixed_time() {
            self.state.truncated.add(&self.as_committed(table).clone(), self.state.savepoints_made)?;
        }
        if plan.empties_table() {
            self.state.emptied.add(&self.as_committed(table).clone(), self.state.savepoints_made)?;
        }
        self.note_touched_rows(&plan, &changes).await?;
        let written_rows = changes.batches.iter().map(RecordBatch::num_rows).sum();
        changes.batches.into_iter().try_for_each(|batch| self.keep(table, batch, plan.needs_new_keys()))?;
        if let Some(given) = plan.signed_columns() {
            self.require_own_retractions(table, written_rows, |name| given.iter().any(|it| it == name))?;
        }
        Ok((changes.rows, changes.returned))
    }

    /// Notes whether an `UPDATE` or a `DO UPDATE` has left a row as it was.
    pub(super) async fn note_touched_rows(&mut self, plan: &Prepared, changes: &Changes) -> Result<()> {
        if self.mode().isolation != Isolation::RepeatableRead || self.state.touched_a_row {
            return Ok(());
        }
        self.state.touched_a_row = match plan.target().zip(self.state.reading.as_ref()) {
            Some((table, snapshot)) if plan.updates_on_conflict() => {
                Box::pin(has_any_row(snapshot, table, &changes.batches)).await?
            }
            _ => changes.leaves_a_row_unchanged()?,
        };
        Ok(())
    }

    /// Leaves in `plan` the one that it ran.
    async fn work_out(
        &mut self,
        plan: &mut Arc<Prepared>,
        reach: Option<Reach>,
        plan_again: impl Fn(&Arc<Catalog>) -> Result<Arc<Prepared>>,
        parameters: &[ScalarValue],
    ) -> Result<Changes> {
        if !plan.needs_lock() && !plan.needs_source() {
            return plan.write(None, parameters, self.room_bytes()).await;
        }
        let (reach, brief_lock) = Box::pin(self.lock_for(plan, reach, &plan_again, parameters)).await?;
        // The other levels must note what is read, which a plan's scans do.
        if let Some(Reach::OneKey(write)) = reach.as_ref().filter(|_| !self.mode().isolation.repeats_reads())
            && let Some(changes) = self.change_by_key(write).await?
        {
            // Its rights may have ended meanwhile.
            let latest = plan_again(&self.preview(&self.node.known_catalog())?)?;
            return check_same_target(plan, &latest).map(|()| changes);
        }
        let reading = Box::pin(self.reading()).await?;
        drop(brief_lock);
        let latest = self.plan_at(&reading, &plan_again)?;
        check_same_target(plan, &latest)?;
        let source = self.source(reading, &latest)?;
        *plan = latest;
        Box::pin(self.write_or_stage(plan, source, plan_again, parameters)).await
    }

    /// Before a query that has `FOR UPDATE` takes its time.
    pub async fn lock_for_update(
        &mut self,
        mut plan: Arc<Prepared>,
        plan_again: impl Fn(&Arc<Catalog>) -> Result<Arc<Prepared>>,
        parameters: &[ScalarValue],
    ) -> Result<()> {
        self.check_writable()?;
        let reach = self.reach(&plan, parameters).await?;
        self.lock_for(&mut plan, reach, plan_again, parameters).await.map(drop)
    }

    /// Locks the `reach` of `plan`. If its names have come to mean something else meanwhile, it is planned and locked again.
    /// Gives the last reach, and a lock on the part of it that the user may only read.
    async fn lock_for(
        &mut self,
        plan: &mut Arc<Prepared>,
        mut reach: Option<Reach>,
        plan_again: impl Fn(&Arc<Catalog>) -> Result<Arc<Prepared>>,
        parameters: &[ScalarValue],
    ) -> Result<(Option<Reach>, Option<Lock>)> {
        while let Some(wanted) = &reach {
            let brief_lock = self.lock(wanted, plan).await?;
            let catalog = self.preview(&self.node.known_catalog())?;
            let Some(outdated) = replaced::relations_of(plan).find(|relation| !catalog.still_has(relation)) else {
                let tables = tables_under(&catalog, plan.reads());
                replaced::relations_of(plan).chain(tables).try_for_each(|relation| self.note_use(relation))?;
                return Ok((reach, brief_lock));
            };
            drop(brief_lock);
            let latest = plan_again(&catalog)?;
            // The client may have been told what the answer's columns are.
            if latest.schema() != plan.schema() {
                return Err(replaced::conflict(outdated));
            }
            *plan = latest;
            reach = self.reach(plan, parameters).await?;
        }
        Ok((None, None))
    }

    async fn lock(&mut self, reach: &Reach, plan: &Prepared) -> Result<Option<Lock>> {
        let (mut wanted, mut read_only) = (LockSet::default(), LockSet::default());
        match reach {
            Reach::OneKey(write) => wanted.add_keys(write.table(), write.key()),
            Reach::Scans(scans) => {
                let catalog = self.preview(&self.node.known_catalog())?;
                let is_target = |table: &Relation| plan.target().is_some_and(|target| target.id == table.id);
                let may_lock = |table: &Arc<Relation>| is_target(table) || self.may_lock(table);
                for scan in scans {
                    add_scan(&mut wanted, scan, &catalog, may_lock);
                    add_scan(&mut read_only, scan, &catalog, |table| !may_lock(table));
                }
            }
        }
        let if_locked = if plan.waits_for_locks() { IfLocked::Wait } else { IfLocked::Fail };
        self.waits.lock(&mut self.state, wanted, if_locked).await?;
        if !self.has_fixed_time() {
            self.state.reading = None;
            // This comes last, so that it is not held during any wait.
            return self.waits.lock_briefly(&self.state, read_only, if_locked).await;
        }
        if let (Some(snapshot), Reach::Scans(scans)) = (&self.state.reading, reach) {
            // The snapshot's rows would not be those that are locked.
            let latest = Box::pin(self.node.read(None)).await?;
            for scan in scans.iter().filter(|scan| !scan.relation().id.is_provisional()) {
                check_scan(snapshot, &latest, &Arc::new(scan.whole_rows()?)).await?;
            }
        }
        Ok(None)
    }

    /// `None` if the row is too large for that.
    async fn change_by_key(&mut self, write: &KeyedWrite) -> Result<Option<Changes>> {
        let mut row = self.known_row(write)?;
        if row.is_none() {
            Box::pin(self.fetch(&[write])).await?;
            row = self.known_row(write)?;
        }
        row.map_or(Ok(None), |row| write.apply(row.as_ref()))
    }

    /// What is under the key of `write`, if the transaction has written or fetched it.
    fn known_row(&mut self, write: &KeyedWrite) -> Result<Option<Option<RecordBatch>>> {
        let table = write.table().id;
        let written = self.state.writes.of(table)?.map(|writes| writes.last_of(write.key())).transpose()?;
        Ok(match written.flatten() {
            Some(row) => Some(Some(row).filter(|row| diffs(row)[0] > 0)),
            None if table.is_provisional() => Some(None),
            None => self.state.fetched.get(&(table, values(write.key(), 0)?)).cloned(),
        })
    }

    /// Whether `write` will wait for a lock and a read, which later statements could share through [`Self::fetch`].
    pub fn must_fetch(&mut self, write: &KeyedWrite) -> Result<bool> {
        Ok(!self.mode().isolation.repeats_reads() && self.known_row(write)?.is_none())
    }

    /// Locks the keys of `writes` in one tick, and reads their rows.
    pub async fn fetch(&mut self, writes: &[&KeyedWrite]) -> Result<()> {
        let mut wanted = LockSet::default();
        let mut fetched = Fetched::new();
        let mut by_table = BTreeMap::<_, Vec<&KeyedWrite>>::new();
        for &write in writes {
            if fetched.insert((write.table().id, values(write.key(), 0)?), None).is_none() {
                wanted.add_keys(write.table(), write.key());
                by_table.entry(write.table().id).or_default().push(write);
            }
        }
        self.waits.lock(&mut self.state, wanted, IfLocked::Wait).await?;
        // The short path shows only what is committed.
        let point = if self.state.staged.is_none() { self.node.read_point().await } else { None };
        point.iter().for_each(|point| self.note_lookup(point.time));
        let mut fetched_bytes = 0;
        by_table.retain(|table, _| !table.is_provisional());
        for writes in by_table.into_values() {
            let (table, keys) = (writes[0].table(), keys_of(&writes)?);
            let found =
                OptionFuture::from(point.as_ref().map(|point| self.node.rows_by_key(point, table, &keys))).await;
            let mut stored = match found.flatten() {
                Some(rows) => futures::stream::iter([Ok(rows)]).boxed(),
                None => Box::pin(self.reading()).await?.scan(Arc::new(Scan::of_keys(table, &keys)?)),
            };
            while let Some(rows) = stored.try_next().await? {
                fetched_bytes += kept_bytes(&rows);
                if fetched_bytes > MAX_FETCHED_BYTES {
                    return Ok(());
                }
                let keys = table.keys_of(&rows);
                for row in 0..rows.num_rows() {
                    fetched.insert((table.id, values(&keys, row)?), Some(rows.slice(row, 1)));
                }
            }
        }
        self.state.fetched = fetched;
        Ok(())
    }
}

/// Fails unless the `latest` plan of a statement writes to the table that `plan` does.
pub fn check_same_target(plan: &Prepared, latest: &Prepared) -> Result<()> {
    match plan.target().zip(latest.target()) {
        Some((table, now)) if table.id != now.id => Err(replaced::conflict(table)),
        _ => Ok(()),
    }
}

/// Adds to `set` what must be locked for the rows of `scan` to stay as they are, in the tables that one `may_lock`.
pub fn add_scan(set: &mut LockSet, scan: &Scan, catalog: &Catalog, may_lock: impl Fn(&Arc<Relation>) -> bool) {
    for table in tables_under(catalog, [scan.relation()]).filter(|table| may_lock(table)) {
        match scan.keys().filter(|_| scan.relation().is_table() && !scan.uses_index()) {
            Some(keys) => set.add_keys(table, keys),
            None => set.add_table(table.id),
        }
    }
}

/// The keys of some `writes` to one table, as columns.
fn keys_of(writes: &[&KeyedWrite]) -> Result<Vec<ArrayRef>> {
    let column =
        |index: usize| arrow::compute::concat(&Vec::from_iter(writes.iter().map(|write| &*write.key()[index])));
    Ok((0..writes[0].key().len()).map(column).collect::<Result<_, _>>()?)
}

fn values(columns: &[ArrayRef], row: usize) -> Result<Vec<ScalarValue>> {
    Ok(columns.iter().map(|column| ScalarValue::try_from_array(column, row)).collect::<Result<_, _>>()?)
}
