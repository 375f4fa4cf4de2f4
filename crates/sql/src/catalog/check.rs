//! `CHECK` constraints. They hold for every row that is added, by whatever way it comes. Any row may be retracted.

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;

use super::Relation;
use crate::bind::Binder;
use crate::budget::Planning;
use crate::scalar::{Column, Evaluator, Scalar, build, schema_of};
use crate::{Error, Result, SqlState, SqlType, parse_expression};

#[derive(Clone, Debug)]
pub struct Check {
    name: String,
    /// Of [`Relation::scalar_columns`].
    pub(super) condition: Scalar,
}

impl Check {
    pub(super) fn bind(binder: &mut Binder, table: &Relation, name: &str, condition: &str) -> Result<Self> {
        let names = table.schema.fields().iter().map(|field| field.name().clone());
        let columns = names.zip(table.scalar_columns()).collect();
        let condition = binder.check(&parse_expression(condition)?, &table.qualified.name, columns)?;
        Ok(Self { name: name.to_owned(), condition })
    }

    /// Those that the column at `position` has from its type, if that is a domain.
    pub(super) fn of_domain(
        binder: &mut Binder,
        table: &Relation,
        position: usize,
        spelled: &str,
    ) -> Result<Vec<Self>> {
        let (_, domain) = binder.declared_for_column(&crate::statement::parse_type(spelled)?)?;
        let Some((object, domain)) = domain.and_then(|object| Some((object, object.domain()?))) else {
            return Ok(Vec::new());
        };
        binder.in_domain(object, |binder| {
            let bind = |(name, condition): &(String, String)| {
                let value = ("value".to_owned(), table.scalar_columns().swap_remove(position));
                let condition = binder.check(&parse_expression(condition)?, &table.qualified.name, vec![value])?;
                Ok(Self { name: name.clone(), condition })
            };
            domain.checks.iter().map(bind).collect()
        })
    }

    /// The positions of the columns that it uses.
    pub(super) fn columns(&self) -> Vec<usize> {
        self.condition.columns().iter().map(|column| column.id).collect()
    }
}

impl Relation {
    pub(crate) fn scalar_columns(&self) -> Vec<Column> {
        self.schema.fields().iter().enumerate().map(|(at, field)| Column::at(at, &SqlType::of_field(field))).collect()
    }

    /// Fails if a row that `signed` adds makes a constraint false.
    pub(crate) fn check_constraints(&self, signed: &RecordBatch) -> Result<()> {
        if self.checks.is_empty() {
            return Ok(());
        }
        let (schema, width) = (schema_of(&self.scalar_columns()), self.schema.fields().len());
        let is_added = BooleanArray::from_unary(signed.column(width).as_primitive::<Int64Type>(), |diff| diff > 0);
        let added =
            filter_record_batch(&RecordBatch::try_new(schema.clone(), signed.columns()[..width].to_vec())?, &is_added)?;
        for Check { name, condition } in self.checks.iter().filter(|_| added.num_rows() > 0) {
            let verdicts = Planning::Statement.run(|| Evaluator::new(condition, &schema))?.evaluate(&added)?;
            let Some(failed) = verdicts.as_boolean().iter().position(|verdict| verdict == Some(false)) else {
                continue;
            };
            let row = is_added.values().set_indices().nth(failed).unwrap_or(failed);
            return Err(self.violation(name).with_detail(format!("It is row {row}.")));
        }
        Ok(())
    }

    /// For each check, the condition that `row` breaks it, and the error.
    pub(crate) fn violations(&self, row: &[Column]) -> impl Iterator<Item = (Scalar, Error)> {
        self.checks.iter().map(|Check { name, condition }| {
            (build::not(condition.rewrite(&|part| Some(row[part.as_column()?.id].scalar()))), self.violation(name))
        })
    }

    fn violation(&self, check: &str) -> Error {
        let message = format!("new row for relation \"{}\" violates check constraint \"{check}\"", self.name);
        Error::new(SqlState::CHECK_VIOLATION, message)
    }

    /// The conditions of a table's checks, and the values of its generated columns.
    pub(crate) fn computed_for_each_row(&self) -> impl Iterator<Item = &Scalar> {
        let generated = self.rules.iter().filter_map(|rule| rule.generated.as_ref());
        self.checks.iter().map(|check| &check.condition).chain(generated)
    }
}
