//! Reads that meet another session's replacement of a table or a view.
//!
//! A drop does not wait for readers, so they lose the rows that they had yet to read. If the name stands for another relation
//! by then, that is a conflict and not a missing table. A query that has given no row, and may take another time, starts again.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use node::Node;
use sql::{Error, Prepared, Result, RowStream, SqlState};

/// How often such a query is started.
pub const READ_ATTEMPTS: usize = 5;

/// `error`, or SQLSTATE 40001 if it comes of the replacement of a relation that `plan` reads.
pub async fn explain(node: &Node, plan: &Prepared, error: Error) -> Error {
    if error.sqlstate != SqlState::UNDEFINED_TABLE {
        return error;
    }
    let latest = match node.catalog().await {
        Ok(latest) => latest,
        Err(unavailable) => return unavailable,
    };
    let mut committed = plan.named().iter().chain(plan.reads()).filter(|relation| !relation.id.is_provisional());
    let Some(old) = committed.find(|old| latest.relation(&old.name).is_ok_and(|new| new.id != old.id)) else {
        return error;
    };
    Error::new(SqlState::SERIALIZATION_FAILURE, format!("another session has replaced \"{}\"", old.name))
        .with_hint("Run the transaction again.")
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
