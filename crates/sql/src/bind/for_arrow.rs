//! The types in which Arrow's clients get computed numbers.
//!
//! A quotient, a root or a variance of decimals is a `NUMERIC`, whose values differ in scale. Arrow has no such number,
//! and text would serve its programs badly. They get the decimal or the float that the first edition's rules give the
//! same expression. Only what is made from a `NUMERIC` column, or fits no decimal, reaches them as text.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use repr::SqlType;

use super::Binder;
use crate::types::LOOSE_DECIMAL;
use crate::{Edition, Result, ast};

impl Binder<'_> {
    /// `exact`, which has the columns of `query`, as Arrow's clients get them.
    pub fn schema_for_arrow(mut self, query: &ast::Query, exact: &SchemaRef) -> Result<SchemaRef> {
        let scalar = |own: SqlType| own.item().cloned().unwrap_or(own);
        if exact.fields().iter().all(|field| scalar(SqlType::of_field(field)) != SqlType::Numeric) {
            return Ok(exact.clone());
        }
        self.edition = Edition::First;
        self.is_for_arrow = true;
        self.parameter_types.iter_mut().flatten().for_each(|each| *each = parameter_for_arrow(each));
        let outputs = match self.query(query) {
            Ok(bound) => bound.outputs,
            // These are the classes of what those rules can't say, such as a literal of 50 digits.
            Err(refusal) if ["0A", "22", "42"].contains(&&refusal.sqlstate.as_str()[..2]) => return Ok(exact.clone()),
            Err(error) => return Err(error),
        };
        let fields = exact.fields().iter().zip(outputs).map(|(field, (_, fixed))| {
            match scalar(SqlType::of_field(field)) == SqlType::Numeric && scalar(fixed.data_type.clone()).is_numeric() {
                true => Arc::new(fixed.data_type.field(field.name()).with_nullable(field.is_nullable())),
                false => field.clone(),
            }
        });
        Ok(Arc::new(Schema::new(Vec::from_iter(fields))))
    }
}

/// The type that Arrow's clients are asked to give a parameter in. They may also give a `NUMERIC` as text.
pub fn parameter_for_arrow(own: &SqlType) -> SqlType {
    if *own == SqlType::Numeric { LOOSE_DECIMAL } else { own.clone() }
}
