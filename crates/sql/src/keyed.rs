//! An `UPDATE`, `DELETE` or `INSERT ... ON CONFLICT` of the one row under a primary key, as a program for that row.
//!
//! The program can run on the key's owner within a tick, or in a transaction that has locked the key. Either way it does
//! what the statement's plan would. It takes microseconds: a statement or a row that could cost more is left to that plan.

mod conflict;
mod program;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::{ArrangementId, RelationId};

use crate::bind::RowChange;
use crate::kernel::storable;
use crate::scalar::{Column, Scalar, build};
use crate::{Catalog, Changes, Error, Kind, Layout, Relation, Result, SqlType};
pub(crate) use conflict::ConflictClause;
pub use conflict::Upsert;
use program::{Action, Outcome, Program, Value};

pub struct KeyedWrite {
    table: Arc<Relation>,
    key: Vec<ArrayRef>,
    program: Program,
    /// The columns of `RETURNING`.
    schema: SchemaRef,
}

impl KeyedWrite {
    /// `None` unless `change` names one primary key that has no `NUMERIC`, keeps it, reads nothing else, and is quick.
    pub(crate) fn new(table: &Arc<Relation>, change: RowChange, schema: SchemaRef) -> Option<Self> {
        let layout =
            table.layout.as_ref().filter(|layout| table.kind == Kind::UpsertTable && layout.sort_keyed.is_empty())?;
        let RowChange { stored, proposed, mut conditions, updated, returned_row, returned } = change;
        let in_row = |(column, &position): (&Column, &usize)| {
            (column.clone(), Column { id: position, ..column.clone() }.scalar())
        };
        let rows = [&stored, &returned_row].into_iter().flat_map(|row| row.iter().zip(&layout.columns));
        let mut definitions = BTreeMap::from_iter(rows.map(in_row));
        let returned = returned
            .iter()
            .zip(schema.fields())
            .map(|(value, field)| build::cast(value.without_marks(), &SqlType::of_field(field)));
        let returning = returned.map(|value| defined(&value, &definitions)).collect::<Option<_>>()?;

        let mut if_absent = None;
        let key: Vec<Scalar> = match &proposed {
            None => layout
                .key
                .iter()
                .map(|&column| take_equality(&mut conditions, &stored[column]))
                .collect::<Option<_>>()?,
            Some(proposed) => {
                let [row] = <[_; 1]>::try_from(proposed.literal_rows(1)?).ok()?;
                let order = Layout::order(&layout.key, &[], stored.len());
                let values = order.iter().map(|&column| row[column].as_literal().cloned());
                let values = values.collect::<Option<Vec<_>>>()?;
                // The plan says what is wrong with it, even if its key exists.
                program::signed(table, &values, 1).ok()?;
                if_absent = Some(values.into_iter().map(Value).collect());
                definitions.extend(proposed.columns().into_iter().zip(row.iter().cloned()));
                layout.key.iter().map(|&column| row[column].clone()).collect()
            }
        };
        let action = match updated {
            None if proposed.is_some() => Action::Keep,
            None => Action::Delete,
            Some(values) => {
                let mut assignments = Vec::new();
                for ((value, old), &position) in values.iter().zip(&stored).zip(&layout.columns) {
                    if value.unmarked().as_column() != Some(old) {
                        assignments.push((position, defined(value, &definitions)?));
                    }
                }
                if assignments.iter().any(|(position, value)| {
                    key.get(*position).is_some_and(|old| old.as_literal() != value.as_literal())
                }) {
                    return None;
                }
                assignments.retain(|(position, _)| *position >= key.len());
                Action::Set(assignments)
            }
        };
        let conditions = conditions.iter().map(|condition| defined(condition, &definitions)).collect::<Option<_>>()?;
        let program = Some(Program { if_absent, conditions, action, returning }).filter(|it| it.is_quick(table))?;
        let to_array =
            |value: &Scalar| storable(&value.as_literal().filter(|value| !value.is_null())?.to_array().ok()?).ok();
        Some(Self { table: table.clone(), key: key.iter().map(to_array).collect::<Option<_>>()?, program, schema })
    }

    pub fn table(&self) -> &Arc<Relation> {
        &self.table
    }

    /// One row of the key's columns.
    pub fn key(&self) -> &[ArrayRef] {
        &self.key
    }

    pub fn only_deletes(&self) -> bool {
        matches!(self.program.action, Action::Delete)
    }

    /// What is sent to the key's owner.
    pub fn program(&self) -> Result<Vec<u8>> {
        postcard::to_stdvec(&self.program).map_err(Error::internal)
    }

    /// What the owner has done, with no batches left to apply. `None` if it has left the statement to its plan.
    pub fn read_answer(&self, answer: &[u8]) -> Result<Option<Changes>> {
        let outcome = postcard::from_bytes::<Result<Outcome>>(answer);
        self.changes(outcome.map_err(|_| Error::internal("an expression failed unexpectedly"))??)
    }

    /// What it does to the key's `stored` row, which is a signed batch of one. `None` if that is left to its plan.
    pub fn apply(&self, stored: Option<&RecordBatch>) -> Result<Option<Changes>> {
        let values = |stored| {
            let columns = self.table.updates(stored, repr::Time::MIN).columns;
            columns.iter().map(|column| ScalarValue::try_from_array(column, 0)).collect::<Result<Vec<_>, _>>()
        };
        let mut row = stored.map(values).transpose()?;
        let Some(mut changes) = self.changes(self.program.run(&self.table, &mut row)?)? else { return Ok(None) };
        match (row, stored) {
            _ if changes.rows == 0 => {}
            (Some(row), _) => changes.batches.push(program::signed(&self.table, &row, 1)?),
            (None, Some(stored)) => changes.batches.push(program::signed(&self.table, &values(stored)?, -1)?),
            (None, None) => unreachable!("a row that is affected is there before or after"),
        }
        Ok(Some(changes))
    }

    fn changes(&self, outcome: Outcome) -> Result<Option<Changes>> {
        let mut changes = Changes::default();
        match outcome {
            Outcome::TooLarge => return Ok(None),
            Outcome::Unaffected => {}
            Outcome::Affected { returned } => {
                changes.rows = 1;
                if !returned.is_empty() {
                    let columns = returned.iter().map(|value| value.0.to_array()).collect::<Result<_, _>>()?;
                    changes.returned.push(RecordBatch::try_new(self.schema.clone(), columns)?);
                }
            }
        }
        Ok(Some(changes))
    }
}

impl dataflow::Editor for Catalog {
    fn edit(&self, table: ArrangementId, program: &[u8], row: &mut Option<Vec<ScalarValue>>) -> Vec<u8> {
        let mut run = || {
            let table = self.by_id(RelationId(table.0)).ok_or_else(|| Error::internal("an edit has no table"))?;
            postcard::from_bytes::<Program>(program).map_err(Error::internal)?.run(table, row)
        };
        postcard::to_stdvec(&run()).expect("values of the types that a table can hold serialise")
    }
}

/// `scalar` with `definitions` in place of its columns, unless it has others, as it does if it has a subquery.
fn defined(scalar: &Scalar, definitions: &BTreeMap<Column, Scalar>) -> Option<Scalar> {
    let has_others = scalar.any(&mut |part| part.as_column().is_some_and(|column| !definitions.contains_key(column)));
    (!has_others).then(|| scalar.without_marks().substitute(definitions))
}

/// Removes a condition that `column` equals a literal, and gives the literal.
fn take_equality(conditions: &mut Vec<Scalar>, column: &Column) -> Option<Scalar> {
    let equates = |&(left, operator, right): &(&Scalar, Operator, &Scalar)| {
        left.as_column() == Some(column) && operator == Operator::Eq && right.as_literal().is_some()
    };
    let found = |(index, condition): (usize, &Scalar)| {
        Some((index, condition.comparisons().into_iter().find(equates)?.2.clone()))
    };
    let (index, literal) = conditions.iter().enumerate().find_map(found)?;
    conditions.remove(index);
    Some(literal)
}
