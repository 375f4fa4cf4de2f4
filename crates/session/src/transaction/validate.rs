//! Finds out whether what others have committed since a transaction's snapshot conflicts with it.
//!
//! The transaction locks the keys and tables concerned, reads their net changes since its snapshot, and writes under that lock.
//! If none is to a row that it replaces or removes, no update is lost: the first to commit wins. If none is selected by
//! any of its scans either, it would have read the same at its commit, so transactions are serializable in the order of
//! their commits. One that only reads takes its place at its snapshot, and never fails.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use node::{LockSet, Reading};
use parking_lot::Mutex;
use repr::RelationId;
use sql::{Catalog, Error, Identity, Kind, Relation, Result, Scan, SignedStream, Source, SqlState};

use super::change::add_scan;
use super::overlay::diffs;

/// Beyond this many scans of one relation, or this many keys in them, all of it counts as read. That bounds a
/// transaction's memory, and the time for which its commit holds a lock.
const MAX_SCANS: usize = 64;
const MAX_KEYS: usize = 10_000;
/// Each check is a round trip to some owners, and the lock is held until the last is back.
const CHECKS_AT_ONCE: usize = 16;

/// The scans that a transaction has run.
#[derive(Default)]
pub struct ReadSet(Mutex<BTreeMap<RelationId, Vec<Arc<Scan>>>>);

impl ReadSet {
    pub fn add(&self, scan: &Arc<Scan>) -> Result<()> {
        let scan = &scan.unsummarized()?.map_or_else(|| scan.clone(), Arc::new);
        let mut by_relation = self.0.lock();
        let scans = by_relation.entry(scan.relation().id).or_default();
        // The counts of changes are not those of the contents, so a condition on counts would pass changes over.
        scans.push(if scan.filters_by_count() { Arc::new(scan.whole_rows()?) } else { scan.clone() });
        let keys: usize = scans.iter().filter_map(|scan| Some(scan.keys()?.first()?.len())).sum();
        if scans.len() > MAX_SCANS || keys > MAX_KEYS {
            *scans = vec![Arc::new(Scan::everything(scan.relation())?)];
        }
        Ok(())
    }
}

/// What must not have changed.
pub struct Checks {
    scans: Vec<Arc<Scan>>,
    /// The batches that replace or remove rows. Adding rows to a bag conflicts with nothing.
    writes: BTreeMap<RelationId, (Arc<Relation>, Vec<RecordBatch>)>,
}

impl Checks {
    pub fn new(reads: Option<&ReadSet>, writes: &[(Arc<Relation>, RecordBatch)]) -> Self {
        let scans = reads.map_or_else(Vec::new, |reads| reads.0.lock().values().flatten().cloned().collect());
        let mut checks = Self { scans, writes: BTreeMap::new() };
        for (table, batch) in writes.iter().filter(|(table, _)| !table.id.is_provisional()) {
            if diffs(batch).iter().any(|&diff| overwrites(table, diff)) {
                checks.writes.entry(table.id).or_insert_with(|| (table.clone(), Vec::new())).1.push(batch.clone());
            }
        }
        checks
    }

    pub fn with_all_of<'a>(mut self, tables: impl Iterator<Item = &'a Arc<Relation>>) -> Result<Self> {
        for table in tables {
            self.scans.push(Arc::new(Scan::everything(table)?));
        }
        Ok(self)
    }

    /// What must be locked for the outcome to stay true, but for what was read of tables that one may not lock.
    pub fn lock_set(&self, catalog: &Catalog, may_lock: impl Fn(&Arc<Relation>) -> bool) -> LockSet {
        let mut set = self.lock_set_of_reads(catalog, may_lock);
        for (table, batches) in self.writes.values() {
            batches.iter().for_each(|signed| set.add_rows(table, signed));
        }
        set
    }

    /// The same for just what was read, of the tables that are `chosen`.
    pub fn lock_set_of_reads(&self, catalog: &Catalog, chosen: impl Fn(&Arc<Relation>) -> bool) -> LockSet {
        let mut set = LockSet::default();
        self.scans.iter().for_each(|scan| add_scan(&mut set, scan, catalog, &chosen));
        set
    }

    /// Fails with SQLSTATE 40001 if any of it differs between the two times, or if that can no longer be told.
    pub async fn run(&self, snapshot: &Reading, latest: &Reading, memory: &MemoryReservation) -> Result<()> {
        if snapshot.time() == latest.time() {
            return Ok(());
        }
        // A table that is newer than the snapshot can only have been written blindly.
        for (table, batches) in self.writes.values().filter(|(table, _)| snapshot.catalog().by_id(table.id).is_some()) {
            check_writes(snapshot, latest, table, batches, &memory.new_empty()).await?;
        }
        let checks = Vec::from_iter(self.scans.iter().map(|scan| check_scan(snapshot, latest, scan)));
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect().await
    }
}

/// Whether a row with this count takes the place of one that `table` holds.
fn overwrites(table: &Relation, diff: i64) -> bool {
    diff < 0 || diff > 0 && table.kind == Kind::UpsertTable
}

async fn check_writes(
    snapshot: &Reading,
    latest: &Reading,
    table: &Arc<Relation>,
    batches: &[RecordBatch],
    memory: &MemoryReservation,
) -> Result<()> {
    let identity = Identity::new(table)?;
    let identities = identity.of_all(batches, memory)?;
    let rows = identities.iter().zip(batches).flat_map(|(rows, batch)| rows.iter().zip(diffs(batch)));
    let written: HashSet<_> = rows.filter(|(_, diff)| overwrites(table, **diff)).map(|(row, _)| row.data()).collect();
    let mut changes = changes_between(snapshot, latest, Arc::new(Scan::near(table, batches)?))?;
    while let Some(batch) = changes.try_next().await.map_err(unchecked)? {
        let changed = identity.of(&batch)?;
        if changed.iter().zip(diffs(&batch)).any(|(row, &diff)| overwrites(table, diff) && written.contains(row.data()))
        {
            let detail = format!("Another write has changed a row of \"{}\" that this one changes.", table.name);
            return Err(conflict("concurrent update", detail));
        }
    }
    Ok(())
}

pub async fn check_scan(snapshot: &Reading, latest: &Reading, scan: &Arc<Scan>) -> Result<()> {
    let mut changes = changes_between(snapshot, latest, scan.clone())?;
    while let Some(batch) = changes.try_next().await.map_err(unchecked)? {
        if batch.num_rows() > 0 {
            let detail = format!("Another write has changed what this one read of \"{}\".", scan.relation().name);
            return Err(conflict("read/write dependencies among transactions", detail));
        }
    }
    Ok(())
}

/// Fails if a row that `scan` gave has been changed or deleted since. New rows don't count.
pub async fn check_rows_remain(snapshot: &Reading, latest: &Reading, scan: Arc<Scan>) -> Result<()> {
    let detail = format!("Another write has changed a row of \"{}\" that this one may meet.", scan.relation().name);
    let mut changes = changes_between(snapshot, latest, scan)?;
    while let Some(batch) = changes.try_next().await.map_err(unchecked)? {
        if diffs(&batch).iter().any(|diff| *diff < 0) {
            return Err(conflict("concurrent update", detail));
        }
    }
    Ok(())
}

/// Whether `snapshot` has one of the rows that `batches` write to `table` just so. No batch has a primary key twice.
pub async fn has_any_row(snapshot: &Reading, table: &Arc<Relation>, batches: &[RecordBatch]) -> Result<bool> {
    if snapshot.catalog().by_id(table.id).is_none() {
        return Ok(false);
    }
    for signed in batches.iter().filter(|signed| diffs(signed).first().is_some_and(|diff| *diff > 0)) {
        let rows =
            RowConverter::new(signed.columns().iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
        let written = rows.convert_columns(signed.columns())?;
        let written = HashSet::<_>::from_iter(written.iter());
        let mut stored = snapshot.scan(Arc::new(Scan::of_keys(table, &table.keys_of(signed))?));
        while let Some(batch) = stored.try_next().await? {
            if rows.convert_columns(batch.columns())?.iter().any(|row| written.contains(&row)) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Fails if the relation has got a successor, since all later changes are that one's.
fn changes_between(snapshot: &Reading, latest: &Reading, scan: Arc<Scan>) -> Result<SignedStream> {
    match latest.catalog().retirement(scan.relation().id) {
        Some(_) => Err(crate::replaced::conflict(scan.relation())),
        None => Ok(snapshot.changes_until(latest, scan)),
    }
}

/// The changes can't be read: the snapshot has lapsed, a relation is gone, or a new row makes a scan fail.
fn unchecked(error: Error) -> Error {
    match error.sqlstate {
        node::UNAVAILABLE | SqlState::OUT_OF_MEMORY => error,
        _ => conflict("changes that can't be checked", error.message),
    }
}

pub fn conflict(cause: &str, detail: String) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, format!("could not serialize access due to {cause}"))
        .with_detail(detail)
        .with_hint("Nothing was applied. Run the transaction again.")
}
