//! The time zone of a definition.
//!
//! A statement whose meaning depends on its creator's zone is kept with that zone in its text, as `WITH (timezone = ...)`.
//! So it means the same on every node, after a restart, and when a dump of it is restored.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use repr::Time;

use super::expiry::Expiry;
use super::options::Options;
use super::{Catalog, ConstraintKind, Form, Relation, Table};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::kernel::{array, parse_instants};
use crate::scalar::{Column, Evaluator, build};
use crate::statement::{parse_view, with_option};
use crate::types::timestamptz;
use crate::{Alter, Result, SqlType, Zone, parse_expression, quote_literal};

impl Catalog {
    /// The text to keep of `statement`, which has this `form`. If that can't be bound, planning it will say why.
    pub(super) fn text_with_zone(&self, form: &mut Form, statement: &Alter) -> String {
        let mut binder = Binder::new(self, None).in_zone(&statement.zone).on_path(&statement.path);
        let is_bound = match &*form {
            _ if statement.zone.is_utc() => false,
            Form::View => parse_view(&statement.text).is_ok_and(|view| {
                Options::parse(&view.options).is_ok_and(|options| options.zone.is_none())
                    && binder.plan(&view.query).is_ok()
            }),
            Form::Table(table) => table.option("timezone").is_none() && self.bind_table(&mut binder, table).is_ok(),
            Form::Index(_) => false,
        };
        if !(is_bound && binder.asked_for_zone) {
            return statement.text.clone();
        }
        if let Form::Table(table) = form {
            Arc::make_mut(table).options.push(("timezone".to_owned(), statement.zone.name().to_owned()));
        }
        with_option(&statement.text, &format!("timezone = {}", quote_literal(statement.zone.name())))
    }

    /// Binds all the expressions of `table`.
    pub(super) fn bind_table(&self, binder: &mut Binder, table: &Table) -> Result<()> {
        let mut columns = Vec::new();
        for column in &table.columns {
            columns.push((column.name.clone(), SqlType::of_field(&self.define_column(binder, column)?.0)));
        }
        for constraint in &table.constraints {
            if let ConstraintKind::Check { condition, is_valid: true } = &constraint.kind {
                let named = columns.iter().enumerate().map(|(at, (name, own))| (name.clone(), Column::at(at, own)));
                binder.check(&parse_expression(condition)?, "", named.collect())?;
            }
        }
        table.option("expires_at").map_or(Ok(()), |expires_at| Expiry::bind(binder, expires_at, columns).map(drop))
    }
}

impl Relation {
    /// `rows` of a `COPY`, with all settled that depends on the writer's `zone`: instants that are given as text, and
    /// the defaults that use `now`.
    pub fn settle_zone(&self, rows: RecordBatch, zone: &Zone, now: Option<Time>) -> Result<RecordBatch> {
        if zone.is_utc() && self.zone.is_utc() {
            return Ok(rows);
        }
        let mut columns = Vec::new();
        for (given, values) in rows.schema().fields().iter().zip(rows.columns()) {
            let is_instant =
                self.schema.field_with_name(given.name()).is_ok_and(|it| *it.data_type() == timestamptz().arrow());
            let values = match values.as_string_opt() {
                Some(texts) if is_instant => parse_instants(texts, zone).map_err(|error| {
                    error.with_detail(format!("It is in column \"{}\" of table \"{}\".", given.name(), self.name))
                })?,
                Some(texts) if self.schema.field_with_name(given.name()).is_ok_and(array::holds_instants) => {
                    Arc::new(array::cast(texts, &repr::SqlType::Text, &timestamptz(), zone)?)
                }
                _ => Arc::clone(values),
            };
            columns.push((given.name().clone(), values, true));
        }
        let catalog = Catalog::default();
        let mut binder = Binder::new(&catalog, None).in_zone(zone);
        for (position, (field, rule)) in self.schema.fields().iter().zip(&self.rules).enumerate() {
            if let Some(now) = now
                && rule.default.as_ref().is_some_and(|it| it.uses_now() && !it.is_volatile())
                && rows.column_by_name(field.name()).is_none()
            {
                let value = Planning::Statement
                    .run(|| Evaluator::constant(&binder.default(self, position)?.at_time(&build::instant(now))))?;
                columns.push((field.name().clone(), value.to_array_of_size(rows.num_rows())?, true));
            }
        }
        Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
    }
}
