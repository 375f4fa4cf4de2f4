//! A transaction's commit: its checks, its writes, and the changes to the catalog that waited for it.
//!
//! All of it takes effect in one tick, or none of it does. After SQLSTATE 40003 it is not known which, and any other error
//! means that nothing was done.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use datafusion::execution::memory_pool::MemoryReservation;
use node::Lock;
use sql::{Created, Error, Relation, Result, SqlState, Staging};

use super::validate::Checks;
use super::{Isolation, State, Transaction, coalesced, tables_under};
use crate::replaced;

/// How often a commit that waits for a lock asks whether it is still wanted.
const WANTED_PERIOD: Duration = Duration::from_millis(50);
const LOCK_NOT_AVAILABLE: SqlState = SqlState::new(b"55P03");

type Writes = Vec<(Arc<Relation>, RecordBatch)>;

impl Transaction {
    /// Ends the transaction, whatever the outcome.
    pub async fn commit(&mut self) -> Result<()> {
        self.commit_and_list().await.map(drop)
    }

    /// As [`Self::commit`]. Gives the relations that had waited to be created, which may not be built yet.
    pub async fn commit_and_list(&mut self) -> Result<Vec<Arc<Relation>>> {
        let used = std::mem::take(&mut self.state.used);
        match self.try_commit().await {
            Err(error) => Err(replaced::explain_by(&self.node, error, |latest| used.check_all(latest)).await),
            created => created,
        }
    }

    async fn try_commit(&mut self) -> Result<Vec<Arc<Relation>>> {
        let isolation = self.mode().isolation;
        let has_changes = self.has_changes();
        let mut state = std::mem::take(&mut self.state);
        let memory = self.memory.take();
        if !has_changes {
            return Ok(Vec::new());
        }
        // Rights are checked by the node's catalog, which must know all that was confirmed before this request.
        if !self.caller.is_administrator() && (state.explicit || !state.catalog_confirmed) {
            self.node.catalog().await?;
        }
        let mut writes = std::mem::take(&mut state.writes);
        writes.retain(|(table, _)| !state.deferred.drops(table.id));
        let writes = coalesced(writes)?;
        // To create conflicts with no write.
        if isolation.repeats_reads() && (!writes.is_empty() || state.deferred.drops_anything()) {
            self.validate(&mut state, isolation, &writes, &memory).await?;
        }
        if state.deferred.is_empty() {
            return self.save(&mut state, writes).await.map(|()| Vec::new());
        }
        self.save_and_alter(&mut state, writes).await.map(|created| created.into_values().collect())
    }

    async fn save_and_alter(&self, state: &mut State, mut writes: Writes) -> Result<Created> {
        // Once this is dropped, the tables that are still staged are swept up.
        let staging = self.frontend.stagings.begin(&self.node);
        let staged = self.stage(state, &mut writes, *staging).await?;
        match self.frontend.alter_all(&self.caller, &state.deferred, &staged, &writes, &state.locks).await {
            Err(error) if error.sqlstate == node::NEEDS_LOCK => {
                self.lock_written(state, &writes).await?;
                self.frontend.alter_all(&self.caller, &state.deferred, &staged, &writes, &state.locks).await
            }
            outcome => outcome,
        }
    }

    /// Stages the new tables that have `writes`, and has the writes go there.
    async fn stage(&self, state: &State, writes: &mut Writes, staging: Staging) -> Result<Created> {
        let wanted = BTreeSet::from_iter(writes.iter().map(|(table, _)| table.id).filter(|id| id.is_provisional()));
        if wanted.is_empty() {
            return Ok(Created::new());
        }
        let staged = match self.frontend.stage(&self.caller, &state.deferred, &wanted, staging).await {
            Err(error) if error.sqlstate == SqlState::OUTCOME_UNKNOWN => return Err(interrupted(&error)),
            outcome => outcome?,
        };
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
        let checks = Checks::new(reads, writes);
        let tables = tables_under(snapshot.catalog(), checks.relations());
        // A lock that is held was taken before the snapshot, so nothing has changed under it.
        if tables.keys().all(|table| state.locked.contains(table)) {
            return Ok(());
        }
        // With no lock held, this can't be refused as a deadlock.
        state.locks.clear();
        state.locked = tables.keys().copied().collect();
        state.locks.push(self.lock_while_wanted(&Vec::from_iter(tables.into_values()), &[]).await?);
        checks.run(&snapshot, &*self.node.read(None).await?, memory).await
    }

    async fn save(&self, state: &mut State, writes: Writes) -> Result<()> {
        if writes.is_empty() {
            return Ok(());
        }
        match self.write_while_wanted(&writes, &state.locks).await {
            Err(error) if error.sqlstate == node::NEEDS_LOCK => {
                self.lock_written(state, &writes).await?;
                self.write_while_wanted(&writes, &state.locks).await
            }
            outcome => outcome,
        }
    }

    /// Waits in turn for those tables of `writes` that are not locked yet.
    async fn lock_written(&self, state: &mut State, writes: &Writes) -> Result<()> {
        let mut tables = tables_under(&self.node.known_catalog(), writes.iter().map(|(table, _)| table));
        tables.retain(|table, _| !state.locked.contains(table));
        let lock = self.lock_while_wanted(&Vec::from_iter(tables.into_values()), &state.locks).await?;
        state.locks.push(lock);
        Ok(())
    }

    pub(super) async fn lock_while_wanted(&self, tables: &[Arc<Relation>], held: &[Lock]) -> Result<Lock> {
        tokio::select! {
            biased;
            lock = self.node.lock(tables, held) => lock,
            error = self.unwanted(|| true) => Err(error),
            error = self.lock_timed_out(|| tables.iter().any(|table| self.node.is_locked(table.id))) => Err(error),
        }
    }

    /// A write that another's lock holds back is withdrawn by taking its permission away. That is asked for as the
    /// write goes into a tick, so one that is in a tick already runs to its end.
    async fn write_while_wanted(&self, writes: &Writes, locks: &[Lock]) -> Result<()> {
        let withdrawal = Arc::new(OnceLock::<Error>::new());
        let permission: node::Permission = {
            let withdrawal = withdrawal.clone();
            let is_allowed = self.caller.permission();
            Arc::new(move |catalog| withdrawal.get().map_or_else(|| is_allowed(catalog), |why| Err(why.clone())))
        };
        let is_held_back = || locks.is_empty() && writes.iter().any(|(table, _)| self.node.is_locked(table.id));
        let withdraw = async {
            _ = withdrawal.set(tokio::select! {
                biased;
                error = self.unwanted(is_held_back) => error,
                error = self.lock_timed_out(is_held_back) => error,
            });
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            outcome = self.node.write(writes.clone(), locks, permission) => outcome.map(drop),
            never = withdraw => match never {},
        }
    }

    /// Returns once `is_held_back` has been true for as long as `lock_timeout`. To wait for a tick does not count.
    async fn lock_timed_out(&self, is_held_back: impl Fn() -> bool) -> Error {
        let Some(mut left) = self.lock_timeout else { return std::future::pending().await };
        while !left.is_zero() {
            tokio::time::sleep(WANTED_PERIOD).await;
            if is_held_back() {
                left = left.saturating_sub(WANTED_PERIOD);
            }
        }
        Error::new(LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
    }

    /// Returns once the statement has been cancelled or has timed out, and `may_stop`.
    async fn unwanted(&self, may_stop: impl Fn() -> bool) -> Error {
        loop {
            tokio::time::sleep(WANTED_PERIOD).await;
            if let Err(why) = (self.is_wanted)()
                && may_stop()
            {
                return why;
            }
        }
    }
}

/// The error of a commit that is in `doubt` only about its staged tables.
fn interrupted(doubt: &Error) -> Error {
    Error::new(node::UNAVAILABLE, "the cluster is unavailable, and the transaction was not committed")
        .with_detail(format!("In preparing its new tables, {}.", doubt.message))
        .with_hint("Try again, on any node.")
}
