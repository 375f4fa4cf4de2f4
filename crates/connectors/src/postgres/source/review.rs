//! Acts on the changes to the upstream's tables that its log does not show.
//!
//! A table that no longer fits is stopped. If rows may have changed, the source takes a new snapshot, and until that is published
//! its tables stay as they were. New columns and labels are left for the caller to [add](super::widen).

use std::collections::HashMap;

use node::PositionWriter;
use sql::{Catalog, Connector, Error, Result, SqlState};

use super::dead_rows::{self, DeadRows};
use super::drift::{Drift, Loss};
use super::pgoutput::Oid;
use super::shape::Shape;
use super::tables::Followed;
use super::upstream::Upstream;
use crate::task::Task;

/// The tables that have changed, with their new shapes.
#[derive(Default)]
pub struct Findings {
    pub stopped: Vec<Oid>,
    /// These have been saved.
    pub harmless: Vec<Shape>,
    pub widened: Vec<Shape>,
}

/// Compares `known` with the upstream's catalog. Fails, and so ends the attempt, if the source is to take a new snapshot.
/// Any change to a table that has yet to get its new columns counts as another widening.
pub async fn compare(
    task: &Task,
    upstream: &Upstream,
    writer: &PositionWriter,
    known: &[&Followed],
) -> Result<Findings> {
    let shapes = upstream.shapes(&Vec::from_iter(known.iter().map(|table| table.shape.oid))).await?;
    let shapes: HashMap<_, _> = shapes.into_iter().map(|shape| (shape.oid, shape)).collect();
    let catalog = task.node.known_catalog();
    let (mut harmless, mut widened, mut stopped) = (Vec::new(), Vec::new(), Vec::new());
    for &table in known {
        let is_current = || catalog.current(table.relation.lineage).is_some_and(|it| it.id == table.relation.id);
        match shapes.get(&table.shape.oid) {
            None => stopped.push((table, "it was dropped".to_owned())),
            Some(shape) if *shape == table.shape => {}
            Some(shape) if !is_current() => widened.push(shape.clone()),
            Some(shape) => match table.shape.drift(shape) {
                Drift::Harmless => harmless.push(Followed { relation: table.relation.clone(), shape: shape.clone() }),
                Drift::Widened => widened.push(shape.clone()),
                Drift::Lost(Loss::Stop(why)) => stopped.push((table, why)),
                Drift::Lost(Loss::Reload(why)) => return Err(reload(task, writer, &why).await),
            },
        }
    }
    let goes_on = |shape: &&Shape| !stopped.iter().any(|(table, _)| table.shape.oid == shape.oid);
    let later = Vec::from_iter(shapes.values().filter(goes_on));
    let earlier = Vec::from_iter(known.iter().map(|table| &table.shape));
    if let Some(label) = dead_rows::renamed_label(upstream, task.connector.id, &earlier, &later).await? {
        return Err(reload(task, writer, &format!("the new label \"{label}\" has had another name")).await);
    }
    let noted = DeadRows::noted(task.current(&catalog)?);
    let dead = noted.count_again(upstream, &later).await?;
    if let Some(why) = dead.doubt(&noted) {
        return Err(reload(task, writer, why).await);
    }
    if !(harmless.is_empty() && stopped.is_empty() && dead == noted) {
        writer.confirm_claim().await?;
        let record = |_: &mut Catalog, source: &mut Connector| {
            stopped.iter().for_each(|(table, why)| table.stop(source, why));
            dead.save(source)?;
            harmless.iter().try_for_each(|table| table.save(source))
        };
        task.alter(record).await?;
    }
    Ok(Findings {
        stopped: stopped.iter().map(|(table, _)| table.shape.oid).collect(),
        harmless: harmless.into_iter().map(|table| table.shape).collect(),
        widened,
    })
}

/// Has the source start over, and gives the error that ends this attempt.
pub async fn reload(task: &Task, writer: &PositionWriter, why: &str) -> Error {
    if let Err(replaced) = writer.confirm_claim().await {
        return replaced;
    }
    let start_over = |_: &mut Catalog, source: &mut Connector| {
        (source.is_loading, source.reloads) = (true, source.reloads + 1);
        Ok(())
    };
    let reason = Error::new(SqlState::QUERY_CANCELED, format!("{why}, so the source takes a new snapshot"));
    let reason = task.options.scrub(reason);
    tracing::info!(source = task.connector.name, "{reason}");
    task.alter(start_over).await.err().unwrap_or(reason)
}

/// What to make of an `error` in reading the log. One about a value or the catalog as it then was would come at that place for ever.
pub async fn pass_over(task: &Task, writer: &PositionWriter, error: Error) -> Error {
    if !["0A", "22", "42704", "54", "XX"].iter().any(|class| error.sqlstate.as_str().starts_with(class)) {
        return error;
    }
    reload(task, writer, &format!("a part of the log can't be read ({error})")).await
}
