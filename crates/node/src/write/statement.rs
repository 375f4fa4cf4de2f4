//! Writes that come from SQL statements, and the locks that make reading and then writing serializable.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use control::{Attachment, Headroom, Lease};
use repr::{RelationId, Time};
use sql::{Catalog, Relation, Result};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::Ingest;
use super::Permission;
use super::admission::Author;
use super::broadcasts::{Asked, BroadcastCommand, Number};
use super::locks::LEASE_MS;
use crate::core::Progress;
use crate::errors::{lock_lost, outcome_unknown};

/// Keeps other writers out of some tables, until it is dropped or its lease ends.
pub struct Lock {
    ingest: Arc<Ingest>,
    number: Number,
    /// Ends the lease by this node's steady clock, since the ticks' times stand nearly still after clocks are set back.
    expiry: JoinSet<()>,
    /// Set by whichever comes first: `expiry`, or a change to the catalog, which goes by the ticks' times alone.
    is_pinned: Arc<OnceLock<bool>>,
}

impl Lock {
    /// Keeps the lock from ending before its [`Self::lease`] does, unless it is dropped.
    pub(crate) fn pin(&self) -> Result<()> {
        if *self.is_pinned.get_or_init(|| true) { Ok(()) } else { Err(lock_lost()) }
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

/// A write that goes into the tick of a change to the catalog. Once this is dropped, no further tick takes it.
pub(crate) struct AttachedWrite<'a> {
    ingest: &'a Ingest,
    pub attachment: Attachment,
    inserts: bool,
    refusal: oneshot::Receiver<Result<Time>>,
}

impl AttachedWrite<'_> {
    /// Waits until a tick may take the write. Fails if one has refused it.
    pub async fn ready(&mut self) -> Result<()> {
        if let Ok(Err(refusal)) = self.refusal.try_recv() {
            return Err(refusal);
        }
        let room = |it: &Progress| if self.inserts { it.pressure.inserts } else { it.pressure.deletes };
        let core = &self.ingest.core;
        core.patiently(core.until(|progress| room(progress) != Headroom::NONE_YET)).await.map(drop)
    }

    pub fn count_as_acknowledged(self) {
        let mut admission = self.ingest.admission.lock();
        let write = admission.detach(self.attachment);
        admission.acknowledged_updates += write.as_ref().map_or(0, |write| write.updates as u64);
        drop(admission);
    }
}

impl Drop for AttachedWrite<'_> {
    fn drop(&mut self) {
        self.ingest.admission.lock().detach(self.attachment);
    }
}

impl Ingest {
    fn unlock(&self, Number { generation, number }: Number) {
        // If this fails, the generation is over and its locks with it; at worst the lease runs out.
        _ = self.core.control.broadcast(generation, BroadcastCommand::Unlock { number }.encode());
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

    /// Rights are not checked here: the caller does that as it drafts the change, which is to one version of the catalog.
    pub(crate) async fn attach(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        locks: &[Lock],
    ) -> Result<AttachedWrite<'_>> {
        let author = Author::Statement { locks: locks.iter().map(|lock| lock.number).collect() };
        let (write, refusal) = self.prepare(batches, author, Arc::new(|_| Ok(()))).await?;
        let inserts = write.inserts;
        let attachment = self.admission.lock().attach(write);
        Ok(AttachedWrite { ingest: self, attachment, inserts, refusal })
    }

    pub(crate) async fn lock(self: &Arc<Self>, relations: &[Arc<Relation>], held: &[Lock]) -> Result<Lock> {
        let tables = tables_under(&self.core.progress.borrow().catalog, relations);
        let locked = async {
            loop {
                // Made before the wait, so that a caller who gives up also withdraws the request.
                let mut lock = None;
                let broadcast = |number: Number| {
                    lock =
                        Some(Lock { ingest: self.clone(), number, expiry: JoinSet::new(), is_pinned: Arc::default() });
                    let held = held.iter().map(|lock| lock.number).filter(|held| held.generation == number.generation);
                    BroadcastCommand::Lock {
                        number: number.number,
                        tables: tables.clone(),
                        holds: held.map(|held| held.number).collect(),
                    }
                };
                if let Some(((), mut lock)) = self.ask(Asked::Lock, broadcast).await?.zip(lock) {
                    let (ingest, number) = (self.clone(), lock.number);
                    let is_pinned = lock.is_pinned.clone();
                    lock.expiry.spawn(async move {
                        tokio::time::sleep(Duration::from_millis(LEASE_MS)).await;
                        if is_pinned.set(false).is_ok() {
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
