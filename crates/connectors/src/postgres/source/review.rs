//! Acts on the changes to the upstream's tables that its log does not show.
//!
//! A table that can't be followed is stopped. One whose rows may have changed is noted as unsettled. That one, and one that has
//! had a routine migration, is left for a [job](super::jobs).

use std::collections::HashMap;

use node::PositionClaim;
use sql::{Catalog, Connector, Error, Result, SqlState};

use super::dead_rows::{self, DeadRows};
use super::drift::{Drift, Loss};
use super::pgoutput::Oid;
use super::shape::Shape;
use super::tables::Followed;
use super::upstream::Upstream;
use crate::task::Task;

/// The published tables, and whether we may read each.
pub type Members = HashMap<Oid, bool>;

/// A table that takes the log's changes.
pub struct Known<'a> {
    pub table: &'a Followed,
    /// Otherwise its shape is one that a job is to give it.
    pub is_saved: bool,
}

#[derive(Default)]
pub struct Findings {
    /// Those that there are now.
    pub shapes: HashMap<Oid, Shape>,
    pub members: Members,
    pub harmless: Vec<Oid>,
    pub migrated: Vec<Oid>,
    pub stopped: Vec<Oid>,
    /// These are unsettled, or the work that is under way for them is in vain.
    pub lost: Vec<Oid>,
}

/// Compares `known` with the upstream's catalog, and commits what need not wait for a job. Jobs have the `others`.
pub async fn compare(
    task: &Task,
    upstream: &Upstream,
    claim: &PositionClaim,
    known: &[Known<'_>],
    others: &[&Followed],
) -> Result<Findings> {
    let all = Vec::from_iter(known.iter().map(|it| it.table).chain(others.iter().copied()));
    let ids = Vec::from_iter(all.iter().map(|table| table.shape.oid));
    let (shapes, members) = futures::try_join!(upstream.shapes(&ids), upstream.members())?;
    let shapes = HashMap::from_iter(shapes.into_iter().map(|shape| (shape.oid, shape)));
    let mut found = Findings::default();
    let (mut saved, mut stopped, mut dropped, mut lost) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for &Known { table, is_saved } in known {
        let oid = table.shape.oid;
        match shapes.get(&oid).map(|shape| (*shape != table.shape).then(|| table.shape.drift(shape))) {
            Some(None) => {}
            Some(Some(Drift::Harmless)) => {
                found.harmless.push(oid);
                saved.extend(
                    is_saved.then(|| Followed { relation: table.relation.clone(), shape: shapes[&oid].clone() }),
                );
            }
            _ if !is_saved => found.lost.push(oid),
            None => dropped.push(table),
            Some(Some(Drift::Migrated)) => found.migrated.push(oid),
            Some(Some(Drift::Lost(Loss::Stop(why)))) => stopped.push((table, why)),
            _ if !members.contains_key(&oid) => stopped.push((table, "it was taken out of the publication".to_owned())),
            Some(Some(Drift::Lost(loss))) => lost.push((table, loss)),
        }
    }
    found.stopped.extend(stopped.iter().map(|(table, _)| table).chain(&dropped).map(|table| table.shape.oid));
    let later = |table: &Followed| shapes.get(&table.shape.oid).filter(|it| !found.stopped.contains(&it.oid));
    let pairs = Vec::from_iter(known.iter().filter_map(|it| Some((it.table, later(it.table)?))));
    let (before, after): (Vec<_>, Vec<_>) = pairs.iter().map(|(table, later)| (&table.shape, *later)).unzip();
    for (id, label) in dead_rows::renamed_labels(upstream, task.connector.id, &before, &after).await? {
        let has_it = |shape: &Shape| shape.columns.iter().flat_map(|it| it.labels()).any(|(other, _)| *other == id);
        let loss = || Loss::Reload(format!("the new label \"{label}\" has had another name"));
        lost.extend(pairs.iter().filter(|(_, later)| has_it(later)).map(|(table, _)| (*table, loss())));
    }
    let noted = DeadRows::noted(task.current(&task.node.known_catalog())?);
    let dead = noted.count_again(upstream, &Vec::from_iter(all.iter().filter_map(|table| later(table)))).await?;
    for &table in &all {
        let links = later(table).and_then(|shape| Some(&shape.traces.as_ref()?.links));
        lost.extend(links.into_iter().flat_map(|links| dead.losses(&noted, links)).map(|loss| (table, loss)));
    }
    found.lost.extend(lost.iter().map(|(table, _)| table.shape.oid));
    found.migrated.retain(|table| !found.lost.contains(table));
    if !(saved.is_empty() && found.stopped.is_empty() && lost.is_empty() && dead == noted) {
        claim.confirm().await?;
        let record = |catalog: &mut Catalog, source: &mut Connector| {
            dead.save(source)?;
            saved.iter().try_for_each(|table| table.save(catalog, source))?;
            stopped.iter().for_each(|(table, why)| table.stop(source, why));
            lost.iter().try_for_each(|(table, loss)| table.lose(catalog, source, loss))?;
            dropped.iter().try_for_each(|table| table.drop_or_stop(catalog, source, "it was dropped"))
        };
        task.alter(record).await?;
    }
    Ok(Findings { shapes, members, ..found })
}

/// Commits what `loss` means for `tables`.
pub async fn lose(task: &Task, claim: &PositionClaim, tables: &[Followed], loss: &Loss) -> Result<()> {
    claim.confirm().await?;
    task.alter(|catalog, source| tables.iter().try_for_each(|table| table.lose(catalog, source, loss))).await
}

/// Has the source start over, and gives the error that ends this attempt.
pub async fn reload(task: &Task, claim: &PositionClaim, why: &str) -> Error {
    if let Err(replaced) = claim.confirm().await {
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
pub async fn pass_over(task: &Task, claim: &PositionClaim, error: Error) -> Error {
    if !["0A", "22", "42704", "54", "XX"].iter().any(|class| error.sqlstate.as_str().starts_with(class)) {
        return error;
    }
    reload(task, claim, &format!("a part of the log can't be read ({error})")).await
}
