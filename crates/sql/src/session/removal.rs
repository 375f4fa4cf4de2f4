//! The rows that a `DELETE` removes, as one scan or as a stream, so that they need never be all in one place.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use datafusion::common::ScalarValue;
use futures::{StreamExt, TryFutureExt};
use repr::Time;

use super::{Prepared, RowStream, bind_unoptimized};
use crate::budget::{self, Planning};
use crate::logical_plan::{Origin, Tree};
use crate::scalar::{Column, Scalar, build};
use crate::{Catalog, Error, Relation, Result, Scan, Source, Statement, Verb, ast};

impl Prepared {
    /// If it is a write.
    pub fn verb(&self) -> Option<Verb> {
        if let Statement::Write(write) = &self.statement { Some(write.verb) } else { None }
    }

    /// Whether it is a `DELETE` or a `TRUNCATE`, and returns no rows.
    pub fn only_removes(&self) -> bool {
        matches!(self.verb(), Some(Verb::Delete | Verb::Truncate)) && self.schema().fields().is_empty()
    }

    /// Whether it is a `TRUNCATE`, or a `DELETE` with no condition.
    pub fn empties_table(&self) -> bool {
        let Statement::Write(write) = &self.statement else { return false };
        matches!(&*write.ast, ast::Statement::Delete(ast::Delete { selection: None, .. }))
    }

    /// The signed batches of one that [only removes](Self::only_removes), with a count of -1 for each row.
    pub async fn removals(&self, source: Arc<dyn Source>, parameters: &[ScalarValue]) -> Result<RowStream> {
        let table = self.target.clone().ok_or_else(|| Error::internal("the statement is not a write"))?;
        let signed = move |rows: RecordBatch| {
            table.constrained([rows.columns(), &[Arc::new(Int64Array::from_value(-1, rows.num_rows()))]].concat())
        };
        let rows = self.rows(Some(source), parameters);
        let rows = budget::metered_rows(rows.map_ok(|rows| rows.map(move |batch| signed(batch?)).boxed())).await?;
        // The plan stays charged for any batch that it does not free itself, and these are kept until their tick has ended.
        let copy =
            |rows: RecordBatch| take_record_batch(&rows, &UInt32Array::from_iter_values(0..rows.num_rows() as u32));
        Ok(rows.map(move |rows| Ok(copy(rows?)?)).boxed())
    }

    /// For a `DELETE` or a `TRUNCATE`. `None` unless each row's fate depends on that row alone, and none is returned.
    pub fn rows_to_remove(&self, now: Time, parameters: &[ScalarValue]) -> Result<Option<Scan>> {
        Planning::Statement.run(|| {
            let mut binder = self.binder(parameters);
            binder.transaction_time = Some(now);
            let (bound, _) = bind_unoptimized(&mut binder, &self.statement)?;
            let (input, predicates) = match &bound.tree {
                Tree::Filter { input, predicates } => (&**input, &predicates[..]),
                unfiltered => (unfiltered, &[][..]),
            };
            let Tree::Get { origin: Origin::Relation(table), columns } = input else { return Ok(None) };
            if predicates.iter().any(Scalar::is_volatile) || !self.schema().fields().is_empty() {
                return Ok(None);
            }
            let settled = |predicate: &Scalar| predicate.without_marks().at_time(&build::instant(now));
            whole_rows_where(table, columns, &Vec::from_iter(predicates.iter().map(settled))).map(Some)
        })
    }
}

/// `predicates` know the table's columns as `columns`. It uses no index.
pub(crate) fn whole_rows_where(table: &Arc<Relation>, columns: &[Column], predicates: &[Scalar]) -> Result<Scan> {
    let names = table.schema.fields().iter().map(|field| field.name().clone());
    Scan::of(&Catalog::default(), table, columns, predicates, names.zip(columns.iter().map(Column::scalar)).collect())
}
