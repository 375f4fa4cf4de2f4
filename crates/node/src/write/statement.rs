//! Writes that come from SQL statements.

use std::sync::Arc;

use arrow::array::RecordBatch;
use control::{Attachment, Headroom};
use repr::Time;
use sql::{KeyedWrite, Relation, Result};
use tokio::sync::oneshot;
use trace::Updates;

use super::queued::{Author, Condition, Decision, Part, Write};
use super::{Ingest, Lock, Permission, parts_of};
use crate::core::Progress;
use crate::deadline::Wait;
use crate::errors::outcome_unknown;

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
        let claimed = self.ingest.admission.lock().claims_awaited_by(self.attachment);
        let is_free = |it: &Progress| claimed.iter().all(|table| it.catalog.claimed_since(*table).is_none());
        let core = &self.ingest.core;
        core.patiently(core.until(|it| room(it) != Headroom::NONE_YET && is_free(it))).await.map(drop)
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
    pub(crate) async fn write(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        lock: Option<&Lock>,
        permission: Permission,
    ) -> Result<Time> {
        self.commit(parts_of(batches), lock, None, permission).await
    }

    pub(crate) async fn insert(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        lock: Option<&Lock>,
        permission: Permission,
    ) -> Result<Time> {
        assert!(batches.iter().all(|(table, _)| table.kind == sql::Kind::UpsertTable), "only a primary key is unique");
        let (decision, mut decided) = oneshot::channel();
        let time =
            self.commit(parts_of(batches), lock, Some(Condition { program: None, decision }), permission).await?;
        refuse_duplicate(batches, decided.try_recv().ok()).map(|()| time)
    }

    /// Gives the owner's answer.
    pub(crate) async fn edit(&self, write: &KeyedWrite, permission: Permission) -> Result<Vec<u8>> {
        let key = Updates::new(write.key().to_vec(), Time::MIN, vec![if write.only_deletes() { -1 } else { 1 }]);
        let (decision, mut decided) = oneshot::channel();
        let condition = Condition { program: Some(write.program()?.into()), decision };
        self.commit(vec![Part::new(write.table().clone(), key)], None, Some(condition), permission).await?;
        match decided.try_recv() {
            Ok(Decision::Answer(answer)) => Ok(answer),
            _ => Err(outcome_unknown("the key's owner gave no answer")),
        }
    }

    pub(super) async fn commit(
        &self,
        parts: Vec<Part>,
        lock: Option<&Lock>,
        condition: Option<Condition>,
        permission: Permission,
    ) -> Result<Time> {
        let outcome =
            self.submit(parts, Author::Statement { lock: lock.map(Lock::number), condition }, permission).await?;
        let _wait = Wait::begin();
        outcome.await.unwrap_or_else(|_| Err(outcome_unknown("the node is stopping")))
    }

    /// Rights are not checked here: the caller does that as it drafts the change, which is to one version of the catalog.
    pub(crate) async fn attach(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        lock: Option<&Lock>,
    ) -> Result<AttachedWrite<'_>> {
        let author = Author::Statement { lock: lock.map(Lock::number), condition: None };
        let (write, refusal) = self.prepare(parts_of(batches), author, Arc::new(|_| Ok(()))).await?;
        Ok(self.keep_attached(write, refusal))
    }

    pub(super) fn keep_attached(&self, write: Write, refusal: oneshot::Receiver<Result<Time>>) -> AttachedWrite<'_> {
        let inserts = write.inserts;
        let attachment = self.admission.lock().attach(write);
        AttachedWrite { ingest: self, attachment, inserts, refusal }
    }
}

/// Fails if the owners' `decision` on an insert of `batches` names one of its keys.
pub(super) fn refuse_duplicate(batches: &[(Arc<Relation>, RecordBatch)], decision: Option<Decision>) -> Result<()> {
    let Some(Decision::Duplicate { table: id, key_hash }) = decision else { return Ok(()) };
    for (table, rows) in batches.iter().filter(|(table, _)| table.id == id) {
        if let Some(row) = table.key_hashes(&table.keys_of(rows))?.iter().position(|&hash| hash == key_hash) {
            return Err(table.duplicate_key(rows, row));
        }
    }
    Err(sql::Error::internal("an insert was refused for a key that it does not have"))
}
