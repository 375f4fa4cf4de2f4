//! Lets the many rows of an `INSERT ... VALUES` be converted a column at a time, as those of a `COPY` are. A plan
//! converts each cell by itself, which takes ten times as long.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Field;
use datafusion::common::ScalarValue;
use repr::SqlType;

use super::Prepared;
use crate::Relation;
use crate::bind::Effects;
use crate::keyed::ConflictClause;

/// With fewer rows, little would be gained, unless there is an `ON CONFLICT`. One row of that goes to its owner as a program.
const MIN_ROWS: usize = 8;

/// That of an `INSERT ... VALUES` which `reads` only its own table.
pub(super) fn conflict_clause(
    effects: &Effects,
    target: Option<&Arc<Relation>>,
    reads: &[Arc<Relation>],
) -> Option<ConflictClause> {
    let table = target.filter(|table| matches!(reads, [only] if only.id == table.id))?;
    effects.plain_insert.as_ref().filter(|_| !effects.tells_time && !effects.reads_sequence)?;
    ConflictClause::new(table, effects.row_change.as_ref()?)
}

impl Prepared {
    /// The columns that it gives, if it is an `INSERT ... VALUES` that does no more with its rows than a `COPY` would, or
    /// than [`Self::upsert`] can.
    pub fn plainly_inserted(&self) -> Option<Vec<&Field>> {
        let schema = &self.target.as_ref()?.schema;
        let insert =
            self.effects.plain_insert.as_ref().filter(|it| !it.has_on_conflict || self.upserts_by_columns())?;
        Some(insert.targets.iter().map(|&position| schema.field(position)).collect())
    }

    /// The rows of such a statement, if they are nothing but `parameters` of their columns' types.
    pub fn rows_of_parameters(&self, parameters: &[ScalarValue]) -> Option<RecordBatch> {
        let insert = self.effects.plain_insert.as_ref().filter(|insert| insert.has_only_parameters)?;
        let width = insert.targets.len();
        if parameters.len() != width * insert.rows || insert.rows < if insert.has_on_conflict { 2 } else { MIN_ROWS } {
            return None;
        }
        let column = |(index, field): (usize, &Field)| {
            let own = SqlType::of_field(field);
            let types = self.parameter_types.iter().skip(index).step_by(width);
            let values = || parameters.iter().skip(index).step_by(width);
            let are_alike = types.zip(values()).all(|(declared, value)| converts_alike(value, declared, &own));
            let first = values().find(|value| !value.is_null()).map_or(ScalarValue::Utf8(None), widened);
            let null = ScalarValue::try_new_null(&first.data_type()).ok().filter(|_| are_alike)?;
            let values = values().map(|value| if value.is_null() { null.clone() } else { widened(value) });
            Some((field.name().clone(), ScalarValue::iter_to_array(values).ok()?, true))
        };
        let columns: Option<Vec<_>> = self.plainly_inserted()?.into_iter().enumerate().map(column).collect();
        RecordBatch::try_from_iter_with_nullable(columns?).ok()
    }
}

/// Whether `value` is the same in a column of type `own`, with and without first taking the type that is `declared` for it.
fn converts_alike(value: &ScalarValue, declared: &SqlType, own: &SqlType) -> bool {
    use SqlType::{Numeric, Text, Varchar};
    match (declared, own) {
        _ if value.is_null() => true,
        _ if own.item().is_some() => false,
        (Text | Varchar, Text | Varchar) => true,
        (Numeric, _) if own.is_decimal() => true,
        _ => declared == own || declared.is_integer() && own.is_integer() && value.data_type().is_integer(),
    }
}

/// Some drivers send each integer in the least type that holds it.
fn widened(value: &ScalarValue) -> ScalarValue {
    match *value {
        ScalarValue::Int16(number) => number.map(i64::from).into(),
        ScalarValue::Int32(number) => number.map(i64::from).into(),
        _ => value.clone(),
    }
}
