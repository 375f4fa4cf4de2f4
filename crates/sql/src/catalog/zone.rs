//! The time zone of a definition.
//!
//! A statement whose meaning depends on its creator's zone is kept with that zone in its text, as `WITH (timezone = ...)`.
//! So it means the same on every node, after a restart, and when a dump of it is restored. A domain has no zone. Its
//! literals are kept with their offsets, and the rest is computed in the zone of the table that uses it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use repr::Time;

use super::create::Part;
use super::options::Options;
use super::{Catalog, Definition, Form, Relation, Table};
use crate::bind::{Binder, refuse};
use crate::budget::Planning;
use crate::kernel::{array, parse_instants};
use crate::scalar::{Evaluator, Scalar, build};
use crate::statement::{CREATE_FUNCTION, parse_view, spliced, with_option};
use crate::types::timestamptz;
use crate::{Alter, Result, Zone, ast, parse_expression, quote_literal};

const OPTION: &str = "timezone";

impl Catalog {
    /// Gives a new `definition` the zone of its `statement`, if it needs that. If it can't be bound, planning it will say why.
    pub(super) fn give_zone(&self, definition: &mut Definition, statement: &Alter) {
        let zone = &statement.zone;
        let needs_it = match &definition.form {
            // A function is read in the zone of its caller.
            _ if zone.is_utc() || statement.tag == CREATE_FUNCTION => false,
            Some(Form::View) => self.view_needs_zone(definition, statement).unwrap_or(false),
            Some(Form::Table(table)) => {
                table.option(OPTION).is_none() && !self.zoned_parts(definition, table, zone, statement).is_empty()
            }
            _ => false,
        };
        if needs_it && let Some(Form::Table(table)) = &mut definition.form {
            Arc::make_mut(table).options.push((OPTION.to_owned(), zone.name().to_owned()));
        }
        if needs_it && !definition.sql.is_empty() {
            definition.sql = with_option(&definition.sql, &format!("{OPTION} = {}", quote_literal(zone.name())));
        }
    }

    fn view_needs_zone(&self, definition: &Definition, statement: &Alter) -> Result<bool> {
        let view = parse_view(&definition.sql)?;
        if Options::parse(&view.options)?.zone.is_some() {
            return Ok(false);
        }
        let mut binder = self.binder_in(&statement.zone, definition, statement);
        Planning::Definition.run(|| binder.query(&view.query))?;
        // A plain view may be replaced by one that needs a zone, and is computed in that of its reader.
        let mut read = binder.names.mentions.iter().filter_map(|mention| self.by_id(mention.input.id));
        Ok(binder.asked_for_zone || view.materialized && read.any(|it| it.kind.is_inlined()))
    }

    fn binder_in(&self, zone: &Zone, definition: &Definition, statement: &Alter) -> Binder<'_> {
        Binder::new(self, None).in_zone(zone).in_edition(definition.edition).on_path(&statement.path)
    }

    /// The parts of `table` that mean something else in `zone` than in UTC. Its names are on the path of `statement`.
    fn zoned_parts(&self, definition: &Definition, table: &Table, zone: &Zone, statement: &Alter) -> BTreeSet<Part> {
        let mut binder = self.binder_in(zone, definition, statement);
        let bind = || self.bind_table(&mut binder, &mut Relation::unplanned(definition)?, &mut table.clone());
        // As the table itself is planned again: a default that is no longer accepted must not hide the other parts.
        Planning::Replay.run(bind).unwrap_or_default()
    }

    /// A table has one zone. If what `statement` adds to `old` needs the session's, and nothing that stays needs the table's, `after`
    /// gets the session's. Both forms have their names in full, but for what is added.
    pub(super) fn settle_zone(
        &self,
        old: &Relation,
        before: &Table,
        after: &mut Table,
        statement: &Alter,
    ) -> Result<()> {
        if statement.zone == old.zone || before.option(OPTION) != after.option(OPTION) {
            return Ok(());
        }
        let zoned = |table: &Table| {
            let zones = [&statement.zone, &old.zone].into_iter().filter(|zone| !zone.is_utc());
            BTreeSet::from_iter(
                zones.flat_map(|zone| self.zoned_parts(&self.definitions[&old.id], table, zone, statement)),
            )
        };
        let (earlier, later) = (zoned(before), zoned(after));
        if later.is_subset(&earlier) {
            return Ok(());
        }
        let is_in_use = !old.zone.is_utc() || !later.is_disjoint(&earlier);
        refuse(&[(is_in_use, "an expression in another time zone than its table's")])
            .map_err(|error| error.with_hint(format!("First SET TIME ZONE '{}'.", old.zone.name())))?;
        after.options.retain(|(name, _)| name != OPTION);
        after.options.push((OPTION.to_owned(), statement.zone.name().to_owned()));
        Ok(())
    }

    /// `sql` with an offset in each literal that `bind` reads as an instant in `zone`, so that any zone reads it alike.
    pub(super) fn with_offsets(
        &self,
        sql: &str,
        zone: &Zone,
        bind: impl Fn(&mut Binder, &ast::Expr) -> Result<Scalar>,
    ) -> Result<String> {
        let (mut binder, parsed) = (Binder::new(self, None).in_zone(zone), parse_expression(sql)?);
        binder.instants = Some(BTreeMap::new());
        let meaning = bind(&mut binder, &parsed)?;
        let (instants, mut edits) = (binder.instants.unwrap_or_default(), Vec::new());
        _ = crate::visit::visit_expressions(&parsed, |part| {
            if let ast::Expr::Value(literal) | ast::Expr::TypedString(ast::TypedString { value: literal, .. }) = part
                && let Some(instant) = literal.value.clone().into_string().and_then(|text| instants.get(&text))
            {
                edits.push((literal.span, quote_literal(instant)));
            }
            ControlFlow::<()>::Continue(())
        });
        let keeps_meaning = |edits: &[_]| {
            let edited = parse_expression(&spliced(sql, edits.to_vec()));
            edited.and_then(|it| bind(&mut Binder::new(self, None).in_zone(zone), &it)).is_ok_and(|it| it == meaning)
        };
        // The same text may stand for a date too.
        if !keeps_meaning(&edits) {
            edits.retain(|edit| keeps_meaning(std::slice::from_ref(edit)));
        }
        Ok(spliced(sql, edits))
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
        Ok(if columns.is_empty() { rows.clone() } else { RecordBatch::try_from_iter_with_nullable(columns)? })
    }
}
