//! Writes that come from SQL statements, and the locks that make reading and then writing serializable.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::RecordBatch;
use control::Lease;
use sql::{Catalog, Relation, RelationId, Result};
use tokio::task::JoinSet;
use trace::Time;

use super::Ingest;
use super::Permission;
use super::admission::Author;
use super::locks::LEASE_MS;
use super::orders::{Asked, Number, Order};
use crate::errors::{lock_lost, outcome_unknown};

/// Keeps other writers out of some tables, until it is dropped or its lease ends.
pub struct Lock {
    ingest: Arc<Ingest>,
    number: Number,
    /// Ends the lease by this node's steady clock, since the ticks' times stand nearly still after clocks are set back.
    expiry: JoinSet<()>,
    /// Cleared by whichever comes first: `expiry`, or a change to the catalog, which goes by the ticks' times alone.
    may_expire: Arc<AtomicBool>,
}

impl Lock {
    /// Keeps the lock from ending before its [`Self::lease`] does, unless it is dropped. Call this only once.
    pub(crate) fn pin(&self) -> Result<()> {
        if self.may_expire.swap(false, Relaxed) { Ok(()) } else { Err(lock_lost()) }
    }

    pub(crate) fn lease(&self) -> Result<Lease> {
        self.ingest.admission.lock().lease(self.number)
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        self.ingest.unlock(self.number);
    }
}

impl Ingest {
    fn unlock(&self, Number { generation, number }: Number) {
        // If this fails, the generation is over and its locks with it; at worst the lease runs out.
        _ = self.core.control.order(generation, Order::Unlock { number }.encode());
    }

    pub(crate) async fn write(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        locks: &[Lock],
        permission: Permission,
    ) -> Result<Time> {
        let author = Author::Statement { locks: locks.iter().map(|lock| lock.number).collect() };
        let outcome = self.submit(batches, author, permission).await?;
        outcome.await.unwrap_or_else(|_| Err(outcome_unknown("the node is stopping")))
    }

    pub(crate) async fn lock(self: &Arc<Self>, relations: &[Arc<Relation>], held: &[Lock]) -> Result<Lock> {
        let tables = tables_under(&self.core.progress.borrow().catalog, relations);
        let locked = async {
            loop {
                // Made before the wait, so that a caller who gives up also withdraws the request.
                let mut lock = None;
                let order = |number: Number| {
                    let may_expire = Arc::new(AtomicBool::new(true));
                    lock = Some(Lock { ingest: self.clone(), number, expiry: JoinSet::new(), may_expire });
                    let held = held.iter().map(|lock| lock.number).filter(|held| held.generation == number.generation);
                    Order::Lock {
                        number: number.number,
                        tables: tables.clone(),
                        holds: held.map(|held| held.number).collect(),
                    }
                };
                if let Some(((), mut lock)) = self.ask(Asked::Lock, order).await?.zip(lock) {
                    let (ingest, number) = (self.clone(), lock.number);
                    let may_expire = lock.may_expire.clone();
                    lock.expiry.spawn(async move {
                        tokio::time::sleep(Duration::from_millis(LEASE_MS)).await;
                        if may_expire.swap(false, Relaxed) {
                            ingest.unlock(number);
                        }
                    });
                    return Ok(lock);
                }
            }
        };
        self.core.patiently(locked).await?
    }
}

/// The tables that `relations` are, or are made from.
fn tables_under(catalog: &Catalog, relations: &[Arc<Relation>]) -> Vec<RelationId> {
    let mut pending = relations.to_vec();
    let mut seen = std::collections::BTreeSet::new();
    let mut tables = Vec::new();
    while let Some(relation) = pending.pop() {
        if seen.insert(relation.id) {
            tables.extend(relation.is_table().then_some(relation.id));
            pending.extend(relation.depends_on.iter().filter_map(|id| catalog.by_id(*id).cloned()));
        }
    }
    tables
}
