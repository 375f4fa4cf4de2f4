//! The rows that a `DELETE` removes, as one scan, so that they need never be all in one place.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use repr::Time;

use super::{Prepared, bind_unoptimized};
use crate::budget::Planning;
use crate::logical_plan::{Origin, Tree};
use crate::scalar::{Column, Scalar, build};
use crate::{Catalog, Relation, Result, Scan};

impl Prepared {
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
