//! Statements and transactions that meet another session's replacement of a table or a view.
//!
//! A drop waits for no reader, and a lone one for nobody. So readers lose the rows that they had yet to read, and writers their table. If the name stands for
//! another relation by then, that is a conflict and not a missing table. A query that has given no row, and may take another
//! time, starts again. A transaction never goes on with the successor of a relation that it has [used](Used).

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use futures::{StreamExt, TryStreamExt, stream};
use node::Node;
use sql::{Catalog, Error, Prepared, QualifiedName, Relation, Result, RowStream, Source, SqlState};

/// How often such a query is started.
pub const READ_ATTEMPTS: usize = 5;

/// What each name has stood for in one transaction, and how many savepoints it had made when it first used that name.
#[derive(Default)]
pub struct Used(BTreeMap<QualifiedName, (Arc<Relation>, u64)>);

impl Used {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn relations(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.0.values().map(|(relation, _)| relation)
    }

    /// Fails if another relation or definition was used under that name. Those that the transaction itself creates don't count.
    pub fn check(&self, relation: &Relation) -> Result<()> {
        match self.0.get(&relation.qualified) {
            Some((used, _)) if !used.is_defined_as(relation) && !relation.id.is_provisional() => {
                Err(conflict(relation))
            }
            _ => Ok(()),
        }
    }

    /// Fails if any of them has been altered, renamed or replaced in the `committed` catalog.
    pub fn check_all(&self, committed: &Catalog) -> Result<()> {
        self.relations().try_for_each(|used| check_current(committed, used))
    }

    /// The same, but a change that leaves a relation its name and its version does not count.
    pub fn check_names(&self, committed: &Catalog) -> Result<()> {
        let is_in_place = |used: &Relation| {
            committed.current(used.lineage).is_some_and(|now| now.id == used.id && now.qualified == used.qualified)
        };
        self.relations().filter(|used| !is_in_place(used)).try_for_each(|used| check_current(committed, used))
    }

    pub fn add(&mut self, relation: &Arc<Relation>, savepoints_made: u64) -> Result<()> {
        if !relation.id.is_provisional() && !self.0.contains_key(&relation.qualified) {
            self.0.insert(relation.qualified.clone(), (relation.clone(), savepoints_made));
        }
        self.check(relation)
    }

    /// Forgets what was first used after the savepoint with that number.
    pub fn roll_back_to(&mut self, savepoint: u64) {
        self.0.retain(|_, (_, savepoints_made)| *savepoints_made < savepoint);
    }
}

/// Fails if `relation` has been altered, renamed or replaced in `catalog`.
pub fn check_current(catalog: &Catalog, relation: &Relation) -> Result<()> {
    if catalog.has_replaced(relation) { Err(conflict(relation)) } else { Ok(()) }
}

/// All that `plan` names, reads or writes. One may come several times.
pub fn relations_of(plan: &Prepared) -> impl Iterator<Item = &Arc<Relation>> {
    plan.named().iter().chain(plan.reads()).chain(plan.target())
}

pub fn conflict(relation: &Relation) -> Error {
    Error::new(
        SqlState::SERIALIZATION_FAILURE,
        format!("another session has altered or replaced \"{}\"", relation.name),
    )
    .with_hint("Run the transaction again.")
}

/// `error`, or SQLSTATE 40001 if it comes of the replacement of a relation that `plan` reads or writes.
pub async fn explain(node: &Node, plan: &Prepared, error: Error) -> Error {
    explain_by(node, error, |latest| {
        let mut committed = relations_of(plan).filter(|old| !old.id.is_provisional());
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

/// The answer to `plan`, with its errors [explained](explain). It starts over if it is interrupted before its first row.
pub async fn answer(
    node: &Node,
    plan: &Arc<Prepared>,
    source: Option<Arc<dyn Source>>,
    parameters: &[ScalarValue],
) -> Result<RowStream> {
    let rows = match plan.query(source.clone(), parameters).await {
        Err(error) if error.is_interruption => stream::iter([Err(error)]).boxed(),
        Ok(rows) => rows,
        Err(error) => return Err(explain(node, plan, error).await),
    };
    let rows = started_over(rows, plan.clone(), source, parameters.to_vec());
    let (node, plan) = (node.clone(), plan.clone());
    let explained = move |error| {
        let (node, plan) = (node.clone(), plan.clone());
        async move { Err(explain(&node, &plan, error).await) }
    };
    Ok(rows.or_else(explained).boxed())
}

fn started_over(
    mut rows: RowStream,
    plan: Arc<Prepared>,
    source: Option<Arc<dyn Source>>,
    parameters: Vec<ScalarValue>,
) -> RowStream {
    let first_row = async move {
        for _ in 1..Prepared::ATTEMPTS {
            match begun(rows).await {
                Err(error) if error.is_interruption => {}
                begun => return begun,
            }
            let again = Box::pin(plan.query(source.clone(), &parameters)).await;
            rows = again.unwrap_or_else(|error| stream::iter([Err(error)]).boxed());
        }
        Ok(rows)
    };
    stream::once(first_row).try_flatten().boxed()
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
