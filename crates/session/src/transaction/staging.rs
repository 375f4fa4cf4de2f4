//! A `DELETE` or a `TRUNCATE` that is too large to wait here for the commit, and so is [staged](StagedWrite) in its table.
//!
//! The transaction's lock becomes a claim, which lasts through failures. The transaction reads what it has staged, and its
//! commit publishes that together with the writes that did wait here. If those are millions of upserts, it stages them first.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::{filter_record_batch, not};
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use node::{IfLocked, LockSet, Reading, Signs, StagedWrite, Time};
use repr::RelationId;
use sql::{Catalog, Changes, Created, Kind, Need, Prepared, Relation, Result, Scan, Source, SqlState, Verb};

use super::change::check_same_target;
use super::commit::not_committed;
use super::validate::check_scan;
use super::write_set::Writes;
use super::{State, Transaction};

/// A deletion is staged if it is larger than this, or than one part in so many of the node's memory. Its tick would hold up
/// all other writers.
const MAX_KEPT_BYTES: usize = 64 << 20;
const MEMORY_BYTES_A_KEPT_BYTE: usize = 16;

pub struct Staged {
    pub write: StagedWrite,
    /// One for each statement that has staged rows, in order.
    statements: Vec<Statement>,
    /// Set by a rollback to a savepoint, until that has been carried out.
    undo_after: Option<Time>,
}

struct Statement {
    table: RelationId,
    savepoints_made: u64,
    /// Earlier than all that it has staged, and no earlier than what was staged before.
    began: Time,
}

impl Staged {
    fn new(node: &node::Node, permission: node::Permission) -> Self {
        Self { write: StagedWrite::new(node, permission), statements: Vec::new(), undo_after: None }
    }

    /// The tables that it has staged rows in.
    pub fn written(&self) -> impl Iterator<Item = RelationId> {
        self.statements.iter().map(|statement| statement.table)
    }

    /// Gives up what was staged after the savepoint with that number.
    pub fn roll_back_to(&mut self, savepoint: u64) {
        let kept = self.statements.partition_point(|statement| statement.savepoints_made < savepoint);
        let first_undone = self.statements.drain(kept..).next();
        self.undo_after = first_undone.map(|statement| statement.began).or(self.undo_after);
        self.write.set_idle(true);
    }

    /// Carries out any rollback to a savepoint.
    pub async fn settle(&mut self) -> Result<()> {
        if let Some(time) = self.undo_after {
            self.write.set_idle(false);
            self.write.undo_after(time).await?;
            self.write.set_idle(true);
            self.undo_after = None;
        }
        Ok(())
    }

    /// `reading`, with what is staged. Nobody else has written to those tables since the transaction took its time.
    pub async fn laid_over(&mut self, reading: &Reading) -> Result<Arc<Reading>> {
        self.settle().await?;
        Ok(Arc::new(reading.with_staged(&Vec::from_iter(self.written()), &self.write.read().await?)))
    }
}

impl Transaction {
    /// `reading` as this transaction sees it, but for the writes that wait here.
    pub(super) async fn with_staged(&mut self, reading: Arc<Reading>) -> Result<Arc<Reading>> {
        match &mut self.state.staged {
            Some(staged) => staged.laid_over(&reading).await,
            None => Ok(reading),
        }
    }

    /// As [`Prepared::write`]. A deletion that is too large for that is staged, and leaves little or nothing to keep.
    pub(super) async fn write_or_stage(
        &mut self,
        plan: &mut Arc<Prepared>,
        source: Arc<dyn Source>,
        plan_again: impl Fn(&Arc<Catalog>) -> Result<Arc<Prepared>>,
        parameters: &[ScalarValue],
    ) -> Result<Changes> {
        let is_stored = plan.target().is_some_and(|table| !table.id.is_provisional());
        // Staging takes room before it frees any.
        if !(plan.only_removes() && is_stored && self.node.has_room_for_inserts()) {
            return plan.write(Some(source), parameters, self.room_bytes()).await;
        }
        let max_bytes = MAX_KEPT_BYTES.min(self.node.memory().limit_bytes() as usize / MEMORY_BYTES_A_KEPT_BYTE);
        match plan.write(Some(source), parameters, self.room_bytes().min(max_bytes)).await {
            Err(error) if [SqlState::LIMIT_EXCEEDED, SqlState::OUT_OF_MEMORY].contains(&error.sqlstate) => {}
            outcome => return outcome,
        }
        self.claim(plan).await?;
        let reading = self.reading().await?;
        let latest = self.plan_at(&reading, plan_again)?;
        check_same_target(plan, &latest)?;
        *plan = latest;
        let changes = self.stage_removal(plan, reading, parameters).await;
        self.staged().write.set_idle(true);
        changes
    }

    /// Stages all of a commit's `writes`, so that it has only to publish them. Nobody sees its `new` tables until then, so those
    /// need no claim.
    pub(super) async fn stage_at_commit(
        &self,
        state: &mut State,
        writes: Writes,
        new: &Created,
        needs_new_keys: bool,
    ) -> Result<()> {
        let is_new = |table: &Relation| new.values().any(|new| new.id == table.id);
        let mut visible = Writes::from_iter(writes.iter().filter(|(table, _)| !is_new(table)).cloned());
        let permission = self.caller.permission(Need::AnyWriteTo(visible.iter().map(|(it, _)| it.lineage).collect()));
        visible.retain(|(table, _)| state.staged.as_ref().is_none_or(|it| !it.write.tables().contains(&table.id)));
        self.waits.regain_lock(state).await?;
        // The claim would wait for this lock too, but could not be cancelled.
        while let Some(wanted) = self.node.lacks_for_long_write(&visible, state.lock.as_ref()) {
            self.waits.lock(state, wanted, IfLocked::Wait).await?;
        }
        drop(visible);
        let staged = &mut state.staged.get_or_insert_with(|| Staged::new(&self.node, permission.clone())).write;
        staged.set_permission(permission.clone());
        staged.set_idle(false);
        staged.claim(&[], &mut state.lock).await?;
        let mut parts = self.node.parts_of_long_write(staged, &writes).await;
        drop(writes);
        while let Some(part) = parts.next_part().await {
            (self.waits.is_wanted)()?;
            let (unseen, claimed): (Writes, Writes) = part.into_iter().partition(|(table, _)| is_new(table));
            if !unseen.is_empty() {
                node::part_of_request(self.node.write(unseen, None, permission.clone()))
                    .await
                    .map_err(not_committed)?;
            }
            match claimed.is_empty() {
                true => {}
                false if needs_new_keys => staged.insert(claimed).await?,
                false => staged.write(claimed).await?,
            }
        }
        Ok(())
    }

    fn staged(&mut self) -> &mut Staged {
        self.state.staged.as_mut().expect("a statement claims its table before it stages")
    }

    async fn claim(&mut self, plan: &Prepared) -> Result<()> {
        let table = plan.target().expect("a deletion has a table");
        let permission = self.caller.permission(plan.need());
        self.note_use(table)?;
        let mut wanted = LockSet::default();
        wanted.add_table(table.id);
        self.waits.lock(&mut self.state, wanted, IfLocked::Wait).await?;
        let staged = self.state.staged.get_or_insert_with(|| Staged::new(&self.node, permission.clone()));
        staged.settle().await?;
        staged.write.set_permission(permission);
        staged.write.set_idle(false);
        staged.write.claim(&[table.id], &mut self.state.lock).await?;
        self.state.fetched.clear();

        let latest = self.node.read(None).await?;
        if let Some(snapshot) = &self.state.reading {
            check_scan(snapshot, &latest, &Arc::new(Scan::everything(table)?)).await?;
        }
        let savepoints_made = self.state.savepoints_made;
        self.staged().statements.push(Statement { table: table.id, savepoints_made, began: latest.time() });
        Ok(())
    }

    async fn stage_removal(
        &mut self,
        plan: &Prepared,
        reading: Arc<Reading>,
        parameters: &[ScalarValue],
    ) -> Result<Changes> {
        let table = plan.target().expect("a deletion has a table");
        let source = self.source(reading, plan)?;
        let waiting = self.state.writes.of(table.id)?;
        if plan.verb() == Some(Verb::Truncate) {
            self.staged().write.truncate(table).await?;
            let reading = self.reading().await?;
            return plan.write(Some(self.source(reading, plan)?), parameters, self.room_bytes()).await;
        }
        // One scan can go on after a failure, where a plan must start over.
        if let Some(scan) = plan.rows_to_remove(source.now(), parameters)?.filter(|_| waiting.is_none()) {
            let rows = self.staged().write.retract(Arc::new(scan), Signs::Positive).await?;
            return Ok(Changes { rows, ..Changes::default() });
        }
        // The writes that wait here come after all that is staged, so those of the same primary keys must wait too.
        let waiting = waiting.filter(|_| table.kind == Kind::UpsertTable);
        let mut changes = Changes::default();
        let mut set_aside = |removed: RecordBatch| {
            changes.rows += removed.num_rows() as u64;
            let Some(waiting) = &waiting else { return Ok(removed) };
            let must_wait = BooleanArray::from(waiting.may_have_keys(&removed)?);
            changes
                .batches
                .extend((must_wait.true_count() > 0).then(|| filter_record_batch(&removed, &must_wait)).transpose()?);
            Ok(filter_record_batch(&removed, &not(&must_wait)?)?)
        };
        let removed = plan.removals(source, parameters).await?.and_then(|it| std::future::ready(set_aside(it)));
        self.staged().write.write_all(table, removed).await?;
        Ok(changes)
    }
}
