//! Changes to the catalog, on any port.
//!
//! Each is logged with its user, even if the client leaves before its outcome is known. Only views and indexes
//! are ever undone, when a build fails: a table may hold others' rows as soon as it exists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use node::{Lock, StagedWrite};
use parking_lot::Mutex;
use repr::RelationId;
use sql::{
    Altered, Applied, Catalog, Change, Created, Deferred, Error, Kind, Need, Relation, Result, Rights, SqlState,
    Staging,
};

use crate::Frontend;
use crate::access::Caller;
use crate::rewrite::Rewrite;

/// Writes its lines when it is dropped.
struct Log<'a> {
    caller: &'a Caller,
    /// The tag and subject of each change that has been proposed, and not refused.
    proposed: Mutex<Vec<(&'static str, String)>>,
    is_confirmed: bool,
}

impl Log<'_> {
    fn settle(&mut self, outcome: &Result<Altered>) {
        self.is_confirmed = outcome.is_ok();
        if outcome.as_ref().is_err_and(|error| error.sqlstate != SqlState::OUTCOME_UNKNOWN) {
            self.proposed.get_mut().clear();
        }
    }
}

impl Drop for Log<'_> {
    fn drop(&mut self) {
        let outcome = if self.is_confirmed { "changed the catalog" } else { "may have changed the catalog" };
        for (command, what) in self.proposed.get_mut().drain(..) {
            tracing::info!(by = &*self.caller.name, command, what, "{outcome}");
        }
    }
}

/// The writes that take effect with a change to the catalog.
#[derive(Clone, Copy, Default)]
pub struct Attached<'a> {
    pub batches: &'a [(Arc<Relation>, RecordBatch)],
    pub lock: Option<&'a Lock>,
    pub staged: Option<&'a StagedWrite>,
}

impl Frontend {
    /// Makes one change that carries no rows, without waiting for what it creates to be built.
    pub(crate) async fn alter(&self, caller: &Caller, change: &Change) -> Result<Altered> {
        let apply = |catalog: &Catalog| {
            let altered = change.apply(catalog)?;
            let created = altered.created.and_then(|id| altered.catalog.as_ref()?.by_id(id));
            if created.is_some_and(|new| new.is_table() && new.id != new.lineage) {
                return Err(Error::new(
                    SqlState::SERIALIZATION_FAILURE,
                    "another session has changed the table meanwhile",
                ));
            }
            let (tag, what) = line(change);
            let what = created.map_or(what, |relation| relation.name.clone());
            Ok((altered, vec![(tag, what)]))
        };
        self.alter_and_log(caller, change.rights(&caller.name), Attached::default(), apply).await
    }

    /// The part of a lone `statement` that takes long, and can be given up. See [`Self::prepare_rewrite`].
    pub(crate) async fn prepare(
        &self,
        caller: &Caller,
        statement: &sql::Alter,
        session: &sql::Session,
    ) -> Result<Option<Rewrite>> {
        if !statement.may_rewrite() {
            return Ok(None);
        }
        self.prepare_rewrite(statement, |catalog| catalog.alter(statement), session, caller.permission(Need::AnyCreate))
            .await
    }

    /// The rest of it.
    pub(crate) async fn finish(&self, caller: &Caller, statement: &sql::Alter, rewrite: Rewrite) -> Result<Altered> {
        let mut log =
            Log { caller, proposed: Mutex::new(vec![(statement.tag, statement.subject())]), is_confirmed: false };
        let change =
            |catalog: &Catalog| self.access.require(caller, Need::AnyCreate).and_then(|()| catalog.alter(statement));
        let outcome = self.switch(rewrite, change).await;
        log.settle(&outcome);
        outcome
    }

    /// Stages the `wanted` among a transaction's new tables.
    pub(crate) async fn stage(
        &self,
        caller: &Caller,
        deferred: &Deferred,
        wanted: &BTreeSet<RelationId>,
        staging: Staging,
    ) -> Result<Created> {
        let staged = Mutex::new(Created::new());
        let change = |catalog: &Catalog| {
            let (catalog, tables) = deferred.stage(catalog, wanted, staging)?;
            let created = tables.values().next().map(|table| table.id);
            *staged.lock() = tables;
            Ok((Altered { catalog: Some(catalog), created, notices: Vec::new() }, Vec::new()))
        };
        self.alter_and_log(caller, Rights::None, Attached::default(), change).await?;
        Ok(staged.into_inner())
    }

    /// Makes all of a transaction's changes and `writes` at one time and under its `lock`, though the client has left or cancelled.
    pub(crate) async fn alter_all(
        &self,
        caller: &Caller,
        deferred: &Deferred,
        staged: &Created,
        writes: Attached<'_>,
        conditions: &node::Permission,
    ) -> Result<Created> {
        let all_created = Mutex::new(Created::new());
        // A new table's rows come with its creation, which is checked as it is made.
        let is_new = |table: &Relation| staged.values().any(|new| new.id == table.id);
        let written =
            Vec::from_iter(writes.batches.iter().filter(|(it, _)| !is_new(it)).map(|(table, _)| table.lineage));
        let change = |catalog: &Catalog| {
            self.access.require(caller, Need::AnyWriteTo(written.clone()))?;
            conditions(catalog)?;
            let Applied { catalog, created: relations, made } =
                sql::budget::to_its_end(|| deferred.apply(catalog, staged))?;
            // To create waits for memory, but a `DROP` is the way out of a lack of it, and staged tables have theirs.
            let needs_room = !deferred.drops_anything() && staged.is_empty();
            let created = relations.values().next().map(|relation| relation.id).filter(|_| needs_room);
            *all_created.lock() = relations;
            let catalog = (!made.is_empty()).then_some(catalog);
            Ok((Altered { catalog, created, notices: Vec::new() }, made.into_iter().map(line).collect()))
        };
        self.alter_and_log(caller, deferred.rights(&caller.name), writes, change).await?;
        Ok(all_created.into_inner())
    }

    async fn alter_and_log(
        &self,
        caller: &Caller,
        needed: Rights,
        writes: Attached<'_>,
        change: impl Fn(&Catalog) -> Result<(Altered, Vec<(&'static str, String)>)> + Send + Sync,
    ) -> Result<Altered> {
        let mut log = Log { caller, proposed: Mutex::default(), is_confirmed: false };
        let change = |catalog: &Catalog| {
            self.access.require(caller, needed)?;
            let (altered, lines) = change(catalog)?;
            *log.proposed.lock() = if altered.catalog.is_some() { lines } else { Vec::new() };
            Ok(altered)
        };
        let Attached { batches, lock, staged } = writes;
        let outcome = match staged {
            Some(staged) => staged.publish_with(batches, lock, change).await.map(|(altered, _)| altered),
            None => self.node.alter_and_write(batches, lock, change).await,
        };
        log.settle(&outcome);
        outcome
    }

    /// What a `CREATE` comes to, once the wait for its relation has ended in `waited`. If the relation is dropped
    /// again, so are the views and indexes in `along`.
    pub async fn settle_build(&self, relation: &Relation, along: &[Arc<Relation>], waited: Result<()>) -> Result<()> {
        let Err(error) = waited else { return Ok(()) };
        // To drop a successor would not bring back the version before it.
        if !needs_build(relation.kind) || relation.id != relation.lineage {
            return Ok(());
        }
        let by_age = BTreeMap::from_iter(along.iter().map(Arc::as_ref).chain([relation]).map(|it| (it.id, it)));
        let undo = |catalog: &Catalog| {
            let mut undone = None;
            for relation in by_age.values().rev() {
                undone = undone.as_ref().unwrap_or(catalog).undo(relation)?.catalog.or(undone);
            }
            Ok(Altered { catalog: undone, created: None, notices: Vec::new() })
        };
        if error.sqlstate != node::UNAVAILABLE && self.node.alter(undo).await.is_ok() {
            return Err(error);
        }
        let message = format!("\"{}\" was created, but can't be read yet: {error}", relation.name);
        Err(Error::new(SqlState::OUTCOME_UNKNOWN, message).with_hint("It goes on being built unless it is dropped."))
    }
}

fn needs_build(kind: Kind) -> bool {
    matches!(kind, Kind::MaterializedView | Kind::Index { .. })
}

/// The tag and the subject of `change`. A definition may hold a secret, so only its name is logged.
fn line(change: &Change) -> (&'static str, String) {
    match change {
        Change::Relation(statement) => (statement.tag, statement.subject()),
        Change::User(user, _) => (user.tag, format!("{}: {:?}", user.name, user.action)),
    }
}
