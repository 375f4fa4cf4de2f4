//! What a change to the catalog takes of its transaction, beyond being kept for the commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use node::{IfLocked, LockSet};
use sql::{Carrier, Catalog, Change, Error, Kind, Notice, Relation, Result, Scan, Session, Source};

use super::overlay::Overlay;
use super::{Transaction, tables_under};
use crate::rewrite::carry;

impl Transaction {
    /// As [`Self::defer`]. If `change` gives a table its next version, this locks the table and carries its rows over.
    pub async fn alter(&mut self, latest: &Arc<Catalog>, change: &Change, session: &Session) -> Result<Vec<Notice>> {
        let before = self.preview(latest)?;
        let steps_before = self.state.deferred.len();
        let notices = self.defer(latest, change)?;
        let after = self.preview(latest)?;
        let created = self.state.deferred.created_since(steps_before).and_then(|id| after.by_id(id));
        let versions = created.filter(|new| new.is_table()).and_then(|new| Some([before.current(new.lineage)?, new]));
        let (Some([old, new]), Change::Relation(statement)) = (versions, change) else { return Ok(notices) };
        if self.state.staged.is_some() {
            return Err(Error::unsupported("this ALTER TABLE, after a very large deletion in its transaction,"));
        }
        self.lock_tables(&before, std::slice::from_ref(old), IfLocked::Wait).await?;
        // Even a transaction with an older snapshot must carry every row.
        let reading = self.node.read(None).await?;
        let now = *self.state.now.get_or_insert(reading.time());
        let own = self.state.writes.of(old.id)?.map(|writes| (old.id, writes));
        let mut rows =
            Overlay::new(reading, now, BTreeMap::from_iter(own), None).scan(Arc::new(Scan::everything(old)?));
        let carrier = Carrier::new([old.clone(), new.clone()], statement, after.clone(), session, now)?;
        while let Some(signed) = rows.try_next().await? {
            if signed.num_rows() > 0 {
                let kept = self.keep(new, carry(&carrier, &signed)?, carrier.needs_new_keys());
                kept.map_err(|error| error.with_hint("Outside a transaction, ALTER TABLE takes a table of any size."))?;
            }
        }
        self.state.deferred.note_write();
        self.check_inserts().await.map(|()| notices)
    }

    /// Keeps other writers out of `relations`, or of the tables that they are made from, until the transaction ends.
    pub async fn lock_tables(
        &mut self,
        catalog: &Catalog,
        relations: &[Arc<Relation>],
        if_locked: IfLocked,
    ) -> Result<()> {
        if let Some(index) = relations.iter().find(|relation| matches!(relation.kind, Kind::Index { .. })) {
            return Err(Error::unsupported(format!("locking the index \"{}\"", index.name)));
        }
        let mut wanted = LockSet::default();
        tables_under(catalog, relations)
            .into_keys()
            .filter(|id| !id.is_provisional())
            .for_each(|id| wanted.add_table(id));
        if wanted.is_empty() {
            return Ok(());
        }
        self.waits.lock(&mut self.state.lock, wanted, if_locked).await?;
        self.state.locked_after_snapshot |= self.has_fixed_time();
        Ok(())
    }
}
