//! The values of the columns that a writer leaves out or can't give: defaults that differ from row to row, and generated columns.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{filter_record_batch, take};
use arrow::datatypes::{Int64Type, Schema};
use repr::Time;

use super::{Catalog, Kind, Relation};
use crate::budget::Planning;
use crate::scalar::{Evaluator, Scalar, build, schema_of};
use crate::{Result, Session};

impl Relation {
    /// Whether an `INSERT` or a `COPY` must fail if one of its keys exists. A key from a sequence never replaces a row.
    pub fn needs_new_keys(&self, is_given: impl Fn(usize) -> bool, names_diff: bool) -> bool {
        let mut key = self.layout.iter().flat_map(|layout| &layout.key).filter(|_| self.kind == Kind::UpsertTable);
        let is_drawn = key.any(|&at| !is_given(at) && self.rules[at].default.as_ref().is_some_and(Scalar::has_effects));
        is_drawn || self.refuses_duplicates && !names_diff
    }

    pub fn is_generated(&self, position: usize) -> bool {
        self.rules.get(position).is_some_and(|rule| rule.generated.is_some())
    }

    /// `rows`, with those of the absent columns whose defaults differ from row to row.
    pub fn with_defaults(
        &self,
        rows: RecordBatch,
        catalog: &Catalog,
        session: &Session,
        now: Option<Time>,
    ) -> Result<RecordBatch> {
        self.require_whole_retractions(&rows, Self::default_varies_by_row)?;
        let mut defaults = Vec::new();
        for (position, (field, rule)) in self.schema.fields().iter().zip(&self.rules).enumerate() {
            if rule.default.as_ref().is_some_and(Scalar::is_volatile) && rows.column_by_name(field.name()).is_none() {
                let default = Planning::Statement.run(|| {
                    let default = session.binder(catalog).default(self, position)?.without_marks();
                    Ok(now.map_or_else(|| default.clone(), |now| default.at_time(&build::instant(now))))
                })?;
                defaults.push((position, default));
            }
        }
        self.with_columns(rows, defaults)
    }

    /// A producer's `rows`, with the added columns that they lack and whose defaults are not constant. Also gives the
    /// positions of those. They say nothing of whether two batches are the same.
    pub fn with_added_columns(&self, rows: RecordBatch, now: Time) -> Result<(RecordBatch, Vec<usize>)> {
        let super::Form::Table(table) = &self.form else { return Ok((rows, Vec::new())) };
        self.require_whole_retractions(&rows, Self::default_varies)?;
        let varies = |default: &&Scalar| (default.uses_now() || default.is_volatile()) && !default.has_effects();
        let lacking =
            table.columns.iter().enumerate().filter(|(_, it)| it.is_added && rows.column_by_name(&it.name).is_none());
        let lacking =
            Vec::from_iter(lacking.filter_map(|(at, _)| Some((at, self.rules[at].default.as_ref().filter(varies)?))));
        if lacking.is_empty() {
            return Ok((rows, Vec::new()));
        }
        let at_time = |&(position, default): &(usize, &Scalar)| (position, default.at_time(&build::instant(now)));
        let filled = self.with_columns(rows, Planning::Statement.run(|| Ok(lacking.iter().map(at_time).collect()))?)?;
        Ok((filled, lacking.into_iter().map(|(position, _)| position).collect()))
    }

    /// `rows`, with values of their own in more columns, which are given by their positions.
    fn with_columns(&self, rows: RecordBatch, columns: Vec<(usize, Scalar)>) -> Result<RecordBatch> {
        if columns.is_empty() {
            return Ok(rows);
        }
        let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
        let no_columns = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &options)?;
        let (positions, values): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
        let values = crate::bind::evaluate_in_order(&values, &no_columns)?;
        let added = positions.iter().map(|&at| Arc::new(self.schema.field(at).clone().with_nullable(true)));
        let fields = Vec::from_iter(rows.schema_ref().fields().iter().cloned().chain(added));
        Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), [rows.columns(), &values].concat())?)
    }

    /// Computes the generated ones among the `columns` of a signed batch. A deletion by key needs none but its key's.
    pub(crate) fn generate(&self, columns: &mut [ArrayRef]) -> Result<()> {
        for (position, rule) in self.rules.iter().enumerate() {
            let Some(value) = &rule.generated else { continue };
            let schema = schema_of(&self.scalar_columns());
            let (counts, given) = columns.split_last().expect("a signed batch has counts");
            let is_optional = self.kind == Kind::UpsertTable && !self.stored()?.key.contains(&position);
            let is_needed =
                BooleanArray::from_unary(counts.as_primitive::<Int64Type>(), |count| count > 0 || !is_optional);
            let rows = filter_record_batch(&RecordBatch::try_new(schema.clone(), given.to_vec())?, &is_needed)?;
            let values = Planning::Statement.run(|| Evaluator::new(value, &schema))?.evaluate(&rows)?;
            let mut places = 0..;
            let places =
                UInt32Array::from_iter(is_needed.values().iter().map(|it| it.then(|| places.next()).flatten()));
            columns[position] = take(&values, &places, None)?;
        }
        Ok(())
    }
}
