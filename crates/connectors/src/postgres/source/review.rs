//! Acts on the changes to the upstream's tables that its log does not show.
//!
//! A table that no longer fits is stopped. One that has new columns or labels gets them. If rows may have been rewritten, the source
//! takes a new snapshot, and until that is published its tables stay as they were.

use std::collections::HashMap;

use sql::{Catalog, Connector, Error, Result, SqlState};

use super::shape::{Drift, Shape};
use super::tables::Followed;
use super::upstream::Upstream;
use crate::task::Task;

pub enum Verdict {
    /// Only its shape is to be remembered.
    Note(Shape),
    Widen(Shape),
    Reload,
    Stop(String),
}

pub struct Widening {
    table: Followed,
    shape: Shape,
}

/// One for each of the `known` tables that has changed.
pub async fn judge(upstream: &Upstream, known: &[&Followed]) -> Result<Vec<(Followed, Verdict)>> {
    let shapes = upstream.shapes(&Vec::from_iter(known.iter().map(|table| table.shape.oid))).await?;
    let mut shapes: HashMap<_, _> = shapes.into_iter().map(|shape| (shape.oid, shape)).collect();
    let judged = |table: &&Followed| {
        let verdict = match shapes.remove(&table.shape.oid) {
            None => Verdict::Stop("it was dropped".to_owned()),
            Some(shape) if shape == table.shape => return None,
            Some(shape) => match table.shape.drift(&shape) {
                Drift::Harmless => Verdict::Note(shape),
                Drift::Widened { rewritten: false } => Verdict::Widen(shape),
                Drift::Widened { rewritten: true } | Drift::Rewritten => Verdict::Reload,
                Drift::Broken(why) => Verdict::Stop(why),
            },
        };
        Some((Followed::clone(table), verdict))
    };
    Ok(known.iter().filter_map(judged).collect())
}

/// Gives what is left for [`widen`]. Fails, and so ends the attempt, if the source is to take a new snapshot.
pub async fn carry_out(task: &Task, verdicts: &[(Followed, Verdict)]) -> Result<Vec<Widening>> {
    if let Some((table, _)) = verdicts.iter().find(|(_, verdict)| matches!(verdict, Verdict::Reload)) {
        return Err(reload(task, &format!("the rows of {} may have been rewritten", table.shape.sql_name())).await);
    }
    let record = |_: &mut Catalog, source: &mut Connector| {
        for (table, verdict) in verdicts {
            match verdict {
                Verdict::Note(shape) => Followed { shape: shape.clone(), ..table.clone() }.save(source)?,
                Verdict::Stop(why) => table.stop(source, why),
                Verdict::Widen(_) | Verdict::Reload => {}
            }
        }
        Ok(())
    };
    task.alter(record).await?;
    let widening = |(table, verdict): &(Followed, Verdict)| match verdict {
        Verdict::Widen(shape) => Some(Widening { table: table.clone(), shape: shape.clone() }),
        _ => None,
    };
    Ok(verdicts.iter().filter_map(widening).collect())
}

/// No write of the source may be under way.
pub async fn widen(task: &Task, widenings: Vec<Widening>) -> Result<()> {
    for Widening { table, shape } in widenings {
        table.widen(task, &shape, |_| ()).await?;
    }
    Ok(())
}

/// Has the source start over, and gives the error that ends this attempt.
pub async fn reload(task: &Task, why: &str) -> Error {
    let start_over = |_: &mut Catalog, source: &mut Connector| {
        (source.is_loading, source.reloads) = (true, source.reloads + 1);
        Ok(())
    };
    let reason = Error::new(SqlState::QUERY_CANCELED, format!("{why}, so the source takes a new snapshot"));
    tracing::info!(source = task.connector.name, "{reason}");
    task.alter(start_over).await.err().unwrap_or(reason)
}
