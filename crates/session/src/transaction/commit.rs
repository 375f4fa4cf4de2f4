//! A transaction's commit: its checks, its writes, and the changes to the catalog that waited for it.
//!
//! All of it takes effect in one tick, or none of it does. After SQLSTATE 40003 it is not known which, and any other error
//! means that nothing was done.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::execution::memory_pool::MemoryReservation;
use node::{IfLocked, Lock, LockSet, Permission};
use sql::{Altered, Catalog, Created, Error, KeyedWrite, Need, Prepared, Relation, Result, SqlState, Staging};

use super::unique::refuse_stored;
use super::validate::{Checks, conflict};
use super::write_set::{WriteSet, Writes, coalesced};
use super::{Isolation, State, Transaction};
use crate::alter::Attached;
use crate::introspection::oid;
use crate::replaced;

impl Transaction {
    /// Ends the transaction, whatever the outcome.
    pub async fn commit(&mut self) -> Result<()> {
        self.commit_and_list().await.map(drop)
    }

    /// As [`Self::commit`]. Gives the relations that had waited to be created, which may not be built yet.
    pub async fn commit_and_list(&mut self) -> Result<Vec<Arc<Relation>>> {
        let conditions = self.conditions();
        let outcome = self.try_commit(&conditions).await;
        self.roll_back();
        match outcome {
            Err(error) => Err(Box::pin(replaced::explain_by(&self.node, error, |latest| conditions(latest))).await),
            created => created,
        }
    }

    /// What must be true of the catalog in the tick that commits the transaction.
    fn conditions(&mut self) -> Permission {
        let counts_reads = self.mode().isolation == Isolation::Serializable;
        let used = std::mem::take(if counts_reads { &mut self.state.used } else { &mut self.state.held });
        let drawn = self.sequences.drawn();
        Arc::new(move |catalog| used.check_all(catalog).and_then(|()| drawn.check(catalog)))
    }

    /// Runs and commits `write`, which is all of a [blank](Self::is_blank) transaction, in one tick and with no lock.
    /// Gives how many rows, and what it returns. After `None`, nothing is done, and the transaction goes on.
    pub async fn commit_by_key(
        &mut self,
        plan: &Prepared,
        write: &KeyedWrite,
    ) -> Result<Option<(u64, Vec<RecordBatch>)>> {
        assert!(self.is_blank(), "a write by key commits alone");
        let is_held_back = || self.node.is_locked(write.table().id);
        let table = write.table().clone();
        let is_current = Arc::new(move |catalog: &Catalog| replaced::check_current(catalog, &table));
        let is_allowed = both(self.caller.permission(plan.need()), is_current);
        match self.waits.write(is_allowed, is_held_back, |permission| self.node.write_by_key(write, permission)).await {
            Ok(changes) => Ok(changes.inspect(|_| self.roll_back()).map(|changes| (changes.rows, changes.returned))),
            Err(error) => Err(Box::pin(replaced::explain(&self.node, plan, error)).await),
        }
    }

    async fn try_commit(&mut self, conditions: &Permission) -> Result<Vec<Arc<Relation>>> {
        let mut with_own_sequences = None;
        if self.sequences.has_own() {
            // Another's sequence of the same name would give the same values again.
            self.state.deferred.note_write();
            let latest = self.node.known_catalog();
            let preview = self.preview(&latest)?;
            for change in self.sequences.saving_own(&preview) {
                self.state.deferred.push(&latest, &change)?;
            }
            with_own_sequences = Some(preview);
        }
        let isolation = self.mode().isolation;
        let has_changes = self.has_changes();
        let mut state = std::mem::take(&mut self.state);
        let memory = self.memory.take();
        if !has_changes {
            if let Some(lock) = state.lock.as_ref().filter(|_| state.explicit && state.relies_on_lock()) {
                conditions(&*self.node.catalog().await?)?;
                lock.check()?;
            }
            return Ok(Vec::new());
        }
        // Rights are checked by the node's catalog, which must know all that was confirmed before this request.
        if !self.caller.is_administrator() && (state.explicit || !state.catalog_confirmed) {
            self.node.catalog().await?;
        }
        if let Some(staged) = &mut state.staged {
            Box::pin(staged.write.finish_claim(&mut state.lock)).await?;
            Box::pin(staged.settle()).await?;
        }
        self.waits.regain_lock(&mut state).await?;
        // Writes to a table that is dropped or rewritten are checked too, since its rows may have been copied.
        let mut writes = coalesced(state.writes.all())?;
        // To create conflicts with no write.
        if isolation.repeats_reads()
            && (!writes.is_empty()
                || state.staged.is_some()
                || !state.truncated.is_empty()
                || state.deferred.drops_anything())
        {
            Box::pin(self.validate(&mut state, isolation, &writes, &memory)).await?;
        }
        // Owners can refuse inserts within their tick, but can't take back anything that goes with them.
        let owners_check_keys = state.writes.has_only_inserts() && state.deferred.is_empty() && state.staged.is_none();
        if !owners_check_keys {
            Box::pin(self.claim_keys(&mut state)).await?;
        }
        for table in state.emptied.relations() {
            Box::pin(self.node.note_emptying(oid(table))).await.map_err(not_committed)?;
        }
        if state.deferred.drops_anything() {
            Box::pin(self.node.note_replacing(|table| state.deferred.drops(table))).await.map_err(not_committed)?;
        }
        state.writes = WriteSet::default();
        writes.retain(|(table, _)| !state.deferred.drops(table.id));
        if state.deferred.is_empty() {
            return self.save(&mut state, writes, owners_check_keys, conditions).await.map(|()| Vec::new());
        }
        let created = Box::pin(self.save_and_alter(&mut state, writes, conditions)).await?;
        if let Some(preview) = with_own_sequences {
            self.sequences.follow_commit(&preview, &self.node.known_catalog());
        }
        Ok(created.into_values().collect())
    }

    async fn save_and_alter(&self, state: &mut State, mut writes: Writes, conditions: &Permission) -> Result<Created> {
        self.check_late_rows_are_kept(state, &writes)?;
        // Once this is dropped, the tables that are still staged are swept up.
        let staging = self.frontend.stagings.begin(&self.node);
        let staged = self.stage(state, &mut writes, *staging).await?;
        if self.node.is_long_write(&writes).await {
            Box::pin(self.stage_at_commit(state, std::mem::take(&mut writes), &staged, false)).await?;
        }
        let alter = async |state: &State| {
            let writes = Attached {
                batches: &writes,
                lock: state.lock.as_ref(),
                staged: state.staged.as_ref().map(|it| &it.write),
            };
            self.frontend.alter_all(&self.caller, &state.deferred, &staged, writes, conditions).await
        };
        match alter(state).await {
            Err(error) if error.sqlstate == node::NEEDS_LOCK => {
                Box::pin(self.lock_written(state, &writes)).await?;
                alter(state).await
            }
            outcome => outcome,
        }
    }

    /// Late rows are told apart as they commit, and go to the table as it was. Its successor has been filled by then.
    fn check_late_rows_are_kept(&self, state: &State, writes: &Writes) -> Result<()> {
        let catalog = self.node.known_catalog();
        let staged = state.staged.iter().flat_map(|staged| staged.write.tables()).copied();
        let written = writes.iter().map(|(table, _)| table.id).chain(staged).filter(|id| !state.deferred.drops(*id));
        let mut late = written.filter_map(|id| catalog.companion_of(catalog.by_id(id)?));
        let Some(late) = late.find(|late| state.deferred.drops(late.id)) else { return Ok(()) };
        let what = format!("writing events in a transaction that rewrites \"{}\"", late.name);
        Err(Error::unsupported(what).with_hint("Run the ALTER TABLE in a transaction of its own."))
    }

    /// Stages the new tables that have `writes`, and has the writes go there.
    async fn stage(&self, state: &State, writes: &mut Writes, staging: Staging) -> Result<Created> {
        let wanted = BTreeSet::from_iter(writes.iter().map(|(table, _)| table.id).filter(|id| id.is_provisional()));
        if wanted.is_empty() {
            return Ok(Created::new());
        }
        let staged =
            self.frontend.stage(&self.caller, &state.deferred, &wanted, staging).await.map_err(not_committed)?;
        for (table, _) in writes {
            *table = staged.get(&table.id).unwrap_or(table).clone();
        }
        Ok(staged)
    }

    async fn validate(
        &self,
        state: &mut State,
        isolation: Isolation,
        writes: &Writes,
        memory: &MemoryReservation,
    ) -> Result<()> {
        let Some(snapshot) = state.reading.take() else { return Ok(()) };
        let reads = (isolation == Isolation::Serializable || state.touched_a_row).then_some(&*state.reads);
        let checks = Checks::new(reads, writes).with_all_of(state.truncated.relations())?;
        let wanted = checks.lock_set(snapshot.catalog(), |_| true);
        let is_unchanged = |lock: &Lock| lock.covers(&wanted) && !state.locked_after_snapshot;
        if wanted.is_empty() || state.lock.as_ref().is_some_and(is_unchanged) {
            return Ok(());
        }
        // What the user may only read is locked last, so that it never waits for anything while it has that.
        let mut writable = checks.lock_set(snapshot.catalog(), |table| self.may_lock(table));
        let locking = async {
            if writable != wanted {
                writes.iter().for_each(|(table, signed)| writable.add_rows(table, signed));
                self.waits.lock(state, writable, IfLocked::Wait).await?;
            }
            let read_only = checks.lock_set_of_reads(snapshot.catalog(), |table| !self.may_lock(table));
            self.waits.lock_reads(state, wanted, &read_only).await
        };
        match locking.await {
            Err(error) if error.sqlstate == node::DEADLOCK => {
                return Err(conflict("concurrent update", error.detail.unwrap_or_default()));
            }
            locked => locked?,
        }
        checks.run(&snapshot, &*self.node.read(None).await?, memory).await
    }

    /// Locks the keys that must be new, and fails if one is stored.
    async fn claim_keys(&self, state: &mut State) -> Result<()> {
        let mut claims = state.writes.all_claims()?;
        claims.retain(|(table, _)| !table.id.is_provisional());
        if claims.is_empty() {
            return Ok(());
        }
        self.lock_written(state, &claims).await?;
        let mut latest = self.node.read(None).await?;
        if let Some(staged) = &mut state.staged {
            latest = staged.laid_over(&latest).await?;
        }
        refuse_stored(&latest, claims).await
    }

    async fn save(
        &self,
        state: &mut State,
        mut writes: Writes,
        owners_check_keys: bool,
        conditions: &Permission,
    ) -> Result<()> {
        if writes.is_empty() && state.staged.is_none() {
            return Ok(());
        }
        if self.node.is_long_write(&writes).await {
            Box::pin(self.stage_at_commit(state, std::mem::take(&mut writes), &Created::new(), owners_check_keys))
                .await?;
        }
        match self.send(&writes, state, owners_check_keys, conditions).await {
            Err(error) if error.sqlstate == node::NEEDS_LOCK => {
                Box::pin(self.lock_written(state, &writes)).await?;
                self.send(&writes, state, owners_check_keys, conditions).await
            }
            outcome => outcome,
        }
    }

    async fn send(
        &self,
        writes: &Writes,
        state: &State,
        owners_check_keys: bool,
        conditions: &Permission,
    ) -> Result<()> {
        let lock = state.lock.as_ref();
        let is_allowed =
            self.caller.permission(Need::AnyWriteTo(writes.iter().map(|(table, _)| table.lineage).collect()));
        let is_allowed = both(is_allowed, conditions.clone());
        if let Some(staged) = &state.staged {
            let unchanged =
                |latest: &_| is_allowed(latest).map(|()| Altered { catalog: None, created: None, notices: Vec::new() });
            return Box::pin(staged.write.publish_with(writes, lock, unchanged)).await.map(drop);
        }
        let is_held_back = || lock.is_none() && writes.iter().any(|(table, _)| self.node.is_locked(table.id));
        let write = |permission| async move {
            if owners_check_keys {
                self.node.insert(writes.clone(), lock, permission).await
            } else {
                self.node.write(writes.clone(), lock, permission).await
            }
        };
        self.waits.write(is_allowed, is_held_back, write).await.map(drop)
    }

    /// Waits in turn for what `writes` change, unless it is locked already.
    async fn lock_written(&self, state: &mut State, writes: &Writes) -> Result<()> {
        let (mut wanted, catalog) = (LockSet::default(), self.node.known_catalog());
        for (table, signed) in writes {
            wanted.add_rows(table, signed);
            // Any of its rows may be late by the time they commit.
            if let Some(late) = catalog.by_id(table.id).and_then(|table| catalog.companion_of(table)) {
                wanted.add_table(late.id);
            }
        }
        self.waits.lock(state, wanted, IfLocked::Wait).await
    }
}

fn both(first: Permission, second: Permission) -> Permission {
    Arc::new(move |catalog| first(catalog).and_then(|()| second(catalog)))
}

/// What a commit fails with, after an `error` in what precedes it, such as filling its new tables.
pub(super) fn not_committed(error: Error) -> Error {
    // They are swept up if this node is left out of the cluster.
    if ![SqlState::OUTCOME_UNKNOWN, SqlState::UNDEFINED_TABLE].contains(&error.sqlstate) {
        return error;
    }
    Error::new(node::UNAVAILABLE, "the cluster is unavailable, and the transaction was not committed")
        .with_detail(format!("In preparing its commit, {}.", error.message))
        .with_hint("Try again, on any node.")
}
