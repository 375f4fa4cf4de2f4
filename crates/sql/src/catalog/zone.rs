//! The time zone of a definition.
//!
//! A statement whose meaning depends on its creator's zone is kept with that zone in its text, as `WITH (timezone = ...)`.
//! So it means the same on every node, after a restart, and when a dump of it is restored.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use repr::Time;

use super::expiry::Expiry;
use super::options::Options;
use super::{Catalog, Relation};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::kernel::{array, parse_instants};
use crate::scalar::{Evaluator, build};
use crate::statement::with_option;
use crate::types::{Declared, timestamptz};
use crate::{Alter, Result, Zone, ast, identifier, quote_literal};

impl Catalog {
    /// The text to keep of `statement`. If that can't be bound, planning it will say why.
    pub(super) fn text_with_zone(&self, statement: &Alter) -> String {
        let mut binder = Binder::new(self, None).in_zone(&statement.zone);
        let names_no_zone = |options| Options::parse(options).is_ok_and(|options| options.zone.is_none());
        let is_bound = match &*statement.ast {
            _ if statement.zone.is_utc() => false,
            ast::Statement::CreateView(view) if names_no_zone(&view.options) => binder.plan(&view.query).is_ok(),
            ast::Statement::CreateTable(table) if names_no_zone(&table.table_options) => {
                table.columns.iter().all(|column| bind_default(&mut binder, column).is_ok())
                    && bind_expiry(&mut binder, table).is_ok()
            }
            _ => false,
        };
        if !(is_bound && binder.asked_for_zone) {
            return statement.text.clone();
        }
        with_option(&statement.text, &format!("timezone = {}", quote_literal(statement.zone.name())))
    }
}

fn bind_default(binder: &mut Binder, column: &ast::ColumnDef) -> Result<()> {
    for option in &column.options {
        if let ast::ColumnOption::Default(value) = &option.option {
            binder.column_default(
                value,
                &column.name.value,
                &Declared::of(&column.data_type, crate::Edition::CURRENT)?.data_type(),
            )?;
        }
    }
    Ok(())
}

fn bind_expiry(binder: &mut Binder, table: &ast::CreateTable) -> Result<()> {
    let Some(expires_at) = Options::parse(&table.table_options)?.expires_at else { return Ok(()) };
    let typed = |column: &ast::ColumnDef| {
        Ok((identifier(&column.name), Declared::of(&column.data_type, crate::Edition::CURRENT)?.data_type()))
    };
    Expiry::bind(binder, &expires_at, table.columns.iter().map(typed).collect::<Result<_>>()?).map(drop)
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
                && rule.default.as_ref().is_some_and(|it| it.uses_now())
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
