//! Statements and transactions that meet another session's replacement of a table or a view.
//!
//! A drop waits for nobody, so readers lose the rows that they had yet to read, and writers their table. If the name stands for
//! another relation by then, that is a conflict and not a missing table. A query that has given no row, and may take another
//! time, starts again. A transaction never goes on with the successor of a relation that it has [used](Used).

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use node::Node;
use repr::RelationId;
use sql::{Catalog, Error, Prepared, Relation, Result, RowStream, SqlState};

/// How often such a query is started.
pub const READ_ATTEMPTS: usize = 5;

/// What each name has stood for in one transaction, and how many savepoints it had made when it first used that name.
#[derive(Default)]
pub struct Used(BTreeMap<String, (RelationId, u64)>);

impl Used {
    /// Fails if another relation was used under that name. Those that the transaction itself creates don't count.
    pub fn check(&self, relation: &Relation) -> Result<()> {
        match self.0.get(&relation.name) {
            Some((id, _)) if *id != relation.id && !relation.id.is_provisional() => Err(conflict(relation)),
            _ => Ok(()),
        }
    }

    /// Fails if `catalog` has a successor of any of them.
    pub fn check_all(&self, catalog: &Catalog) -> Result<()> {
        self.0.keys().filter_map(|name| catalog.relation(name).ok()).try_for_each(|relation| self.check(relation))
    }

    pub fn add(&mut self, relation: &Relation, savepoints_made: u64) -> Result<()> {
        if !relation.id.is_provisional() && !self.0.contains_key(&relation.name) {
            self.0.insert(relation.name.clone(), (relation.id, savepoints_made));
        }
        self.check(relation)
    }

    /// Forgets what was first used after the savepoint with that number.
    pub fn roll_back_to(&mut self, savepoint: u64) {
        self.0.retain(|_, (_, savepoints_made)| *savepoints_made < savepoint);
    }
}

fn conflict(relation: &Relation) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, format!("another session has replaced \"{}\"", relation.name))
        .with_hint("Run the transaction again.")
}

/// `error`, or SQLSTATE 40001 if it comes of the replacement of a relation that `plan` reads or writes.
pub async fn explain(node: &Node, plan: &Prepared, error: Error) -> Error {
    explain_by(node, error, |latest| {
        let mut committed =
            plan.named().iter().chain(plan.reads()).chain(plan.target()).filter(|old| !old.id.is_provisional());
        let old = committed.find(|old| latest.relation(&old.name).is_ok_and(|new| new.id != old.id));
        old.map_or(Ok(()), |old| Err(conflict(old)))
    })
    .await
}

/// `error`, unless it says that a relation is missing, and `check` finds fault with the latest catalog.
pub async fn explain_by(node: &Node, error: Error, check: impl FnOnce(&Catalog) -> Result<()>) -> Error {
    if error.sqlstate != SqlState::UNDEFINED_TABLE {
        return error;
    }
    node.catalog().await.and_then(|latest| check(&latest)).err().unwrap_or(error)
}

/// The answer that `running` gives to `plan`, with its errors [explained](explain).
pub async fn answer(
    node: &Node,
    plan: &Arc<Prepared>,
    running: impl Future<Output = Result<RowStream>>,
) -> Result<RowStream> {
    let rows = match running.await {
        Ok(rows) => rows,
        Err(error) => return Err(explain(node, plan, error).await),
    };
    let (node, plan) = (node.clone(), plan.clone());
    let explained = move |error| {
        let (node, plan) = (node.clone(), plan.clone());
        async move { Err(explain(&node, &plan, error).await) }
    };
    Ok(rows.or_else(explained).boxed())
}

/// `rows`, once its first row or its end has come.
pub async fn begun(mut rows: RowStream) -> Result<RowStream> {
    while let Some(batch) = rows.try_next().await? {
        if batch.num_rows() > 0 {
            return Ok(stream::iter([Ok(batch)]).chain(rows).boxed());
        }
    }
    Ok(stream::empty().boxed())
}
