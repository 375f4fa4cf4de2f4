//! Finds the rows whose count is negative.
//!
//! A view adds up the counts of rows that are equal in the columns it keeps. A query could do so only by holding back
//! all its rows, and negative counts are rare. So it first asks whether it will meet one, and streams if it won't.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::kernels::numeric::neg;
use dataflow::Origin;
use futures::TryStreamExt;

use crate::bind::Bound;
use crate::logical_plan::Counts;
use crate::{Catalog, Error, Kind, Prepared, Relation, Result, Scan, Source, SqlState};

impl Prepared {
    /// Fails if a table that it reads has negative rows.
    pub async fn require_no_negative_rows(&self, source: &dyn Source) -> Result<()> {
        for table in self.reads() {
            if table.has_negative_rows(source).await? {
                let message =
                    format!("table \"{}\" has rows with negative counts, which this would leave out", table.name);
                let hint = "negative_rows() lists them. deltrie dump and deltrie backup keep them, and pg_dump can't.";
                return Err(Error::new(SqlState::DATA_EXCEPTION, message).with_hint(hint));
            }
        }
        Ok(())
    }
}

impl Relation {
    /// False of anything but a table without a primary key.
    pub(crate) async fn has_negative_rows(self: &Arc<Self>, source: &dyn Source) -> Result<bool> {
        Ok(self.kind == Kind::Table && Scan::everything(self)?.has_negative_rows(source).await?)
    }
}

impl Scan {
    /// Whether its relation can have any rows with negative counts.
    pub fn may_be_negative(&self, catalog: &Catalog) -> bool {
        may_be_negative(catalog, self.relation())
    }

    pub async fn has_negative_rows(&self, source: &dyn Source) -> Result<bool> {
        Ok(matches!(counts(source, vec![self.only_negative()?]).await?, Counts::Signed))
    }
}

/// Scans that all give no row, unless a negative count matters to the answer. They read no more than its own scans.
pub fn probes(catalog: &Catalog, bound: &Bound) -> Result<Vec<Scan>> {
    let scans = bound.tree.scans_that_drop_counts(&bound.columns()).into_iter();
    let doubtful = scans.filter(|(relation, ..)| may_be_negative(catalog, relation));
    doubtful
        .map(|(relation, columns, predicates)| Scan::negative_counts(catalog, relation, columns, predicates))
        .collect()
}

pub async fn counts(source: &dyn Source, probes: Vec<Scan>) -> Result<Counts> {
    for probe in probes {
        let mut batches = source.probe(Arc::new(probe));
        while let Some(batch) = batches.try_next().await? {
            if batch.num_rows() > 0 {
                return Ok(Counts::Signed);
            }
        }
    }
    Ok(Counts::Positive)
}

/// A negative count starts in a table without a primary key, and no reducer passes one on.
fn may_be_negative(catalog: &Catalog, relation: &Relation) -> bool {
    let plan = catalog.plan();
    let (mut pending, mut seen) = (vec![relation], BTreeSet::new());
    while let Some(relation) = pending.pop() {
        if relation.kind == Kind::Table {
            return true;
        }
        let arrangement = relation.layout.as_ref().and_then(|layout| plan.arrangement(layout.arrangement));
        if !arrangement.is_some_and(|it| matches!(it.origin, Origin::Derived { reducer: Some(_), .. })) {
            let inputs = relation.depends_on.iter().filter(|id| seen.insert(**id));
            pending.extend(inputs.filter_map(|id| catalog.by_id(*id)).map(|input| &**input));
        }
    }
    false
}

/// The updates that cancel a signed batch of `table`.
pub fn cancelling(table: &Relation, signed: &RecordBatch) -> Result<RecordBatch> {
    let (columns, diffs) = signed.columns().split_at(signed.num_columns() - 1);
    Ok(RecordBatch::try_new(table.signed_schema(), [columns, &[neg(&diffs[0])?]].concat())?)
}
