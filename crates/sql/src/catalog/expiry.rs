//! `WITH (expires_at = '...')`: the instant after which a table's row is to be retracted.
//!
//! It depends on the row alone. A write is refused if it can't be computed, so no stored row makes a sweep fail.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use datafusion::logical_expr::Operator;
use repr::{SqlType, Time};

use super::{Kind, Relation};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::scalar::{Column, Evaluator, Scalar, build, schema_of};
use crate::{Error, Result, Scan, parse_expression};

#[derive(Debug)]
pub struct Expiry {
    pub sql: String,
    /// Of `columns`, as a `TIMESTAMPTZ`.
    pub(super) instant: Scalar,
    columns: Vec<Column>,
}

impl Expiry {
    /// `columns` are the table's.
    pub(super) fn bind(binder: &mut Binder, sql: &str, columns: Vec<(String, SqlType)>) -> Result<Self> {
        let named =
            columns.into_iter().enumerate().map(|(index, (name, data_type))| (name, Column::at(index, &data_type)));
        let named = Vec::from_iter(named);
        let columns = named.iter().map(|(_, column)| column.clone()).collect();
        let instant = parse_expression(sql).and_then(|written| binder.expiry(&written, named));
        let instant = instant.map_err(|error| Error { message: format!("in expires_at: {error}"), ..error })?;
        Ok(Self { sql: sql.to_owned(), instant, columns })
    }

    /// Whether it depends on the table's column at `position`.
    pub fn uses(&self, position: usize) -> bool {
        self.instant.columns().contains(&self.columns[position])
    }

    /// Whether each row of a signed batch has expired by `time`.
    pub fn has_passed(&self, signed: &RecordBatch, time: Time) -> Result<BooleanArray> {
        let has_expired = Planning::Statement.run(|| Ok(self.is_before(time)))?;
        Ok(self.evaluate(&has_expired, signed)?.as_boolean().clone())
    }

    pub(super) fn is_before(&self, time: Time) -> Scalar {
        build::test(self.instant.clone(), Operator::Lt, build::instant(time))
    }

    fn evaluate(&self, value: &Scalar, signed: &RecordBatch) -> Result<ArrayRef> {
        let schema = schema_of(&self.columns);
        let rows = RecordBatch::try_new(schema.clone(), signed.columns()[..self.columns.len()].to_vec())?;
        Planning::Statement.run(|| Evaluator::new(value, &schema))?.evaluate(&rows)
    }
}

impl Relation {
    /// The whole rows that have expired by `time`, if any can.
    pub fn expired_by(self: &Arc<Self>, time: Time) -> Result<Option<Scan>> {
        let Some(expiry) = &self.expiry else { return Ok(None) };
        Planning::Statement
            .run(|| crate::session::whole_rows_where(self, &expiry.columns, &[expiry.is_before(time)]).map(Some))
    }

    /// Fails if a row that `signed` would store has no instant of expiry, not even NULL.
    pub(crate) fn check_expiry(&self, signed: &RecordBatch) -> Result<()> {
        let Some(expiry) = &self.expiry else { return Ok(()) };
        let mut rows = signed.clone();
        if self.kind == Kind::UpsertTable {
            let diffs = signed.column(expiry.columns.len()).as_primitive::<Int64Type>();
            rows = filter_record_batch(&rows, &BooleanArray::from_unary(diffs, |diff| diff > 0))?;
        }
        expiry.evaluate(&expiry.instant, &rows).map(drop).map_err(|error| Error {
            message: format!("in the expires_at of table \"{}\": {error}", self.name),
            ..error
        })
    }
}
