//! Takes a subscription from one version of its relation to the next, when that is altered or replaced.
//!
//! The subscriber is given the old version's changes before the time of the switch, at that time whatever makes its rows
//! those of the new version, and then the new version's changes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::StreamExt;
use repr::Time;
use sql::{Catalog, Error, Relation, Result, Scan, SignedStream, SqlState};
use tokio::time::{Instant, timeout_at};

use super::Serving;
use super::consolidate::consolidate;
use super::protocol::Span;
use crate::errors::dropped;

/// The time at which `relation` gave way to its successor.
pub fn retired_at(catalog: &Catalog, relation: &Relation) -> Option<Time> {
    catalog.retirement(relation.id)?.time
}

/// A subscriber hears nothing while it waits for a source's table, and a sink that is silent for longer is called stalled.
const MAX_WAIT_FOR_TABLE: Duration = Duration::from_secs(9);

impl Serving {
    /// As [`Catalog::ticks_out_of_step`], but first waits a while for a table that is behind the rest of its source.
    /// Also gives the catalog and the committed time that it has gone by.
    pub(super) async fn ticks_out_of_step(
        &self,
        named: &[Arc<Relation>],
        (after, through): (Time, Time),
    ) -> Result<(Option<Range<Time>>, Arc<Catalog>, Time)> {
        let (mut progress, deadline) = (self.core.progress.subscribe(), Instant::now() + MAX_WAIT_FOR_TABLE);
        loop {
            // This node's catalog is at least as new as any time that it shows.
            let (catalog, committed) = {
                let progress = progress.borrow_and_update();
                (progress.catalog.clone(), progress.committed)
            };
            match catalog.ticks_out_of_step(named, after, through, committed) {
                Err(refusal)
                    if catalog.has_table_behind(named) || catalog.check_in_step(named, false, Time::MAX).is_ok() =>
                {
                    if !matches!(timeout_at(deadline, progress.changed()).await, Ok(Ok(()))) {
                        return Err(refusal);
                    }
                    crate::deadline::next_part();
                }
                ticks => return Ok((ticks?, catalog, committed)),
            }
        }
    }

    /// The time at which the oldest version was retired that a query, a subscriber or a sink may still read.
    pub(crate) fn first_retirement_ahead_of_readers(&self, catalog: &Catalog) -> Option<Time> {
        let held = catalog.retired().filter(|(version, end)| {
            version.layout.as_ref().is_some_and(|layout| self.is_held(layout.arrangement, Time(end.0 - 1)))
        });
        held.map(|(_, end)| end).chain(self.first_retirement_ahead_of_sinks(catalog)).min()
    }
}

/// `scan`, and the relations that its query `named`, in the versions that they had at `time`, as far as those are kept.
pub fn at_time(
    catalog: &Catalog,
    scan: &Arc<Scan>,
    named: &[Arc<Relation>],
    time: Time,
) -> Result<(Arc<Scan>, Vec<Arc<Relation>>)> {
    let relation = version_at(catalog, scan.relation(), time)?;
    let scan =
        if relation.id == scan.relation().id { scan.clone() } else { Arc::new(scan.of_version(catalog, &relation)?) };
    Ok((scan, named.iter().map(|relation| version_at(catalog, relation, time)).collect::<Result<_>>()?))
}

fn version_at<'a>(catalog: &'a Catalog, mut version: &'a Arc<Relation>, time: Time) -> Result<Arc<Relation>> {
    version = catalog.version_back_at(version, time);
    while let Some(retirement) =
        catalog.retirement(version.id).filter(|it| it.time.is_some_and(|retired| retired <= time))
    {
        if !catalog.can_follow(version) {
            return Err(Error::new(SqlState::UNDEFINED_TABLE, format!("view \"{}\" has been replaced", version.name)));
        }
        let gone = || catalog.why_set_aside(retirement.successor).unwrap_or_else(|| dropped(&version.name));
        version = catalog.by_id(retirement.successor).ok_or_else(gone)?;
    }
    Ok(version.clone())
}

/// The rows of the `new` scan at its time, less those of the `old` at its own. Each comes once. If their types differ, nothing cancels.
pub fn difference(serving: &Arc<Serving>, old: (Arc<Scan>, Time), new: (Arc<Scan>, Time)) -> SignedStream {
    let contents = |(scan, time): (Arc<Scan>, Time)| {
        let serving = serving.clone();
        move || serving.gather(scan.clone(), Span::contents(time))
    };
    let sum =
        |schema, rows: Box<dyn Fn() -> SignedStream + Send>| consolidate(serving.memory.clone(), schema, rows(), rows);
    let (old_schema, new_schema, has_same_types) = (old.0.schema(), new.0.schema(), old.0.has_types_of(&new.0));
    let (old, new) = (contents(old), contents(new));
    let old = move || old().map(|rows| negated(&rows?)).boxed();
    if has_same_types {
        sum(new_schema, Box::new(move || old().chain(new()).boxed()))
    } else {
        sum(old_schema, Box::new(old)).chain(sum(new_schema, Box::new(new))).boxed()
    }
}

fn negated(signed: &RecordBatch) -> Result<RecordBatch> {
    let mut columns = signed.columns().to_vec();
    let counts = columns.pop().expect("a signed batch has counts");
    columns.push(Arc::new(counts.as_primitive::<Int64Type>().unary::<_, Int64Type>(i64::wrapping_neg)));
    Ok(RecordBatch::try_new(signed.schema(), columns)?)
}
