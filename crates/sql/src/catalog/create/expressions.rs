//! Binds the types and expressions of a table. Planning and the choice of its zone both go by this one walk, so neither can
//! miss a part.

use std::collections::BTreeSet;
use std::mem::take;

use arrow::datatypes::Field;
use repr::SqlType;

use super::{positions, schema};
use crate::bind::{Binder, Names, refuse};
use crate::catalog::check::Check;
use crate::catalog::event_time::{WATERMARK, Watermark};
use crate::catalog::expiry::Expiry;
use crate::catalog::{ColumnId, ConstraintKind, Rule, Table, TableColumn};
use crate::kernel::Kernel;
use crate::scalar::{Scalar, build};
use crate::statement::{parse_type, printable};
use crate::types::{self, Declared, INTERVAL};
use crate::{Catalog, Error, Object, Relation, Result, SqlState, ast, budget, parse_expression};

/// One of a table's expressions, with enough of its text to tell whether `ALTER TABLE` has changed it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Default(ColumnId, Option<String>),
    /// The checks of the domain that a column has.
    Domain(ColumnId, String),
    Generated(ColumnId),
    Check(String),
    Expiry(String),
    Watermark,
}

impl Catalog {
    /// Gives `table` the columns, rules, checks and expiry of `form`. A check that can't be enforced is marked so there.
    /// Gives the parts that the binder's zone makes a difference to.
    pub(in crate::catalog) fn bind_table(
        &self,
        binder: &mut Binder,
        table: &mut Relation,
        form: &mut Table,
    ) -> Result<BTreeSet<Part>> {
        let (mut zoned, mut outdated) = (BTreeSet::new(), BTreeSet::new());
        let mut note = |binder: &mut Binder, part: Part| {
            // A default has no bearing on the rows that are stored.
            let is_outdated = take(&mut binder.gate.has_denied) && !matches!(part, Part::Default(..));
            outdated.extend(is_outdated.then(|| part.clone()));
            zoned.extend(take(&mut binder.asked_for_zone).then_some(part));
        };
        let mut fields = Vec::new();
        for column in &form.columns {
            let (field, rule) = self.define_column(binder, column)?;
            note(binder, Part::Default(column.id, column.default.clone()));
            let in_primary = form.primary_key().is_some_and(|key| key.columns.contains(field.name()));
            if in_primary && SqlType::of_field(&field) == INTERVAL {
                return Err(Error::unsupported("an INTERVAL in a PRIMARY KEY")
                    .with_hint("'1 month' equals '30 days', but is another value. Use a number, such as of seconds."));
            }
            fields.push(if in_primary { field.with_nullable(false) } else { field });
            let warning = rule.default_error.as_ref().map(|why| format!("{why}, so each write must give a value"));
            table.warnings.extend(warning);
            table.rules.push(rule);
        }
        table.schema = schema(fields)?;
        table.column_ids = form.columns.iter().map(|column| column.id).collect();
        for (position, column) in form.columns.iter().enumerate() {
            let checks = Check::of_domain(binder, table, position, &column.data_type)?;
            table.checks.extend(checks);
            note(binder, Part::Domain(column.id, column.data_type.clone()));
            bind_generated(binder, table, form, position)?;
            note(binder, Part::Generated(column.id));
        }
        for constraint in &mut form.constraints {
            positions(table, &constraint.columns)?;
            if let ConstraintKind::Check { condition, is_valid: is_valid @ true } = &mut constraint.kind {
                match Check::bind(binder, table, &constraint.name, condition) {
                    Err(why) if lacks_function(&why) || why.message.contains("such as now()") => {
                        table.warnings.push(format!("CHECK constraint \"{}\" is not enforced: {why}", constraint.name));
                        *is_valid = false;
                    }
                    check => {
                        let check = check?;
                        let name = |&at: &usize| table.schema.field(at).name().clone();
                        constraint.columns = check.columns().iter().map(name).collect();
                        table.checks.push(check);
                    }
                }
                note(binder, Part::Check(condition.clone()));
            }
        }
        if let Some(sql) = form.option("expires_at") {
            let columns = table.schema.fields().iter().map(|field| (field.name().clone(), SqlType::of_field(field)));
            table.expiry = Some(Expiry::bind(binder, sql, columns.collect())?);
            note(binder, Part::Expiry(sql.to_owned()));
        }
        if let Some(sql) = form.option(WATERMARK) {
            table.watermark = Some(Watermark::bind(binder, table, form, sql)?);
            note(binder, Part::Watermark);
        }
        table.outdated_parts = outdated;
        // What is not enforced or computed must keep its names too.
        form.clone().rewrite_row_expressions(|sql| {
            survey(binder, sql);
            String::new()
        });
        Ok(zoned)
    }

    pub(in crate::catalog) fn define_column(&self, binder: &mut Binder, column: &TableColumn) -> Result<(Field, Rule)> {
        let name = &column.name;
        let (declared, object) = binder.declared_for_column(&parse_type(&column.data_type)?)?;
        let domain = object.and_then(Object::domain);
        let mut rule = Rule {
            default: None,
            default_sql: None,
            default_inputs: [].into(),
            default_error: None,
            generated: None,
            refuses_values: column.identity == Some(true) || column.generated.is_some(),
            max_characters: declared.max_characters(),
            precision: declared.precision(),
        };
        match (&column.default, object.zip(domain)) {
            (Some(sql), _) => bind_default(self, binder, sql, column, &declared, &mut rule)?,
            (None, Some((object, domain))) if let Some(sql) = &domain.default => {
                // Earlier releases bound it on the path of the table's creator, and saved that with the table.
                let of_table = domain.inputs.is_none().then(|| binder.names.inputs.clone());
                binder.in_domain(object, |binder| {
                    binder.names.inputs = of_table.unwrap_or_else(|| binder.names.inputs.clone());
                    bind_default(self, binder, sql, column, &declared, &mut rule)
                })?;
            }
            (None, _) => {}
        }
        let not_null = column.not_null || domain.is_some_and(|domain| domain.not_null);
        Ok((declared.data_type().field(name).with_nullable(!not_null), rule))
    }
}

/// Records the names in an expression, whether or not it can be bound.
pub(super) fn survey(binder: &mut Binder, sql: &str) {
    parse_expression(sql).iter().for_each(|parsed| binder.survey(parsed));
}

fn bind_default(
    catalog: &Catalog,
    binder: &mut Binder,
    sql: &str,
    column: &TableColumn,
    to: &Declared,
    rule: &mut Rule,
) -> Result<()> {
    let (value, name, earlier) = (parse_expression(sql)?, &column.name, binder.names.mentions.len());
    match binder.column_default(&value, name, &to.data_type()) {
        Ok(mut bound) => {
            if let Some(precision) = to.precision() {
                bound = build::kernel(Kernel::Round(precision), vec![bound], to.data_type());
            }
            (rule.default_sql, rule.default) = (shown_default(catalog, sql, &value, &bound), Some(bound));
        }
        // A table can't be set aside, so an error in replaying would stop the node.
        Err(error) if lacks_function(&error) || budget::is_replaying() => {
            let what = if lacks_function(&error) { "can't be computed" } else { "is no longer accepted" };
            let message = format!("the DEFAULT of column \"{name}\" {what}: {}", error.message);
            rule.default_error = Some(Error::new(error.sqlstate, message).with_hint("Give the column a value."));
            rule.default_sql.clone_from(&column.default);
            binder.survey(&value);
        }
        Err(error) => return Err(error),
    }
    let own = Names { mentions: binder.names.mentions.split_off(earlier), ..Names::default() };
    rule.default_inputs = own.found().into();
    binder.names.mentions.extend(own.mentions);
    Ok(())
}

fn bind_generated(binder: &mut Binder, table: &mut Relation, form: &Table, position: usize) -> Result<()> {
    let TableColumn { name, generated: Some(sql), .. } = &form.columns[position] else { return Ok(()) };
    match binder.of_row(&parse_expression(sql)?, table, table, position) {
        Err(why) if lacks_function(&why) => {
            let message = format!("generated column \"{name}\" can't be computed: {}", why.message);
            table.warnings.push(format!("{message}, so it holds what each write gives it"));
            let rule = &mut table.rules[position];
            rule.default_error = Some(Error::new(why.sqlstate, message).with_hint("Give the column a value."));
            rule.refuses_values = false;
        }
        value => {
            let value = value?;
            let uses_another = value.columns().iter().any(|it| form.columns[it.id].generated.is_some());
            refuse(&[(uses_another, "a generated column that uses another")])?;
            table.rules[position].generated = Some(value);
        }
    }
    Ok(())
}

/// A quoted constant is shown with its type, as in PostgreSQL. Any other default is shown as it was written.
fn shown_default(catalog: &Catalog, sql: &str, written: &ast::Expr, bound: &Scalar) -> Option<String> {
    let ast::Expr::Value(literal) = written else {
        // The parser's printer makes a comment of `- -1`.
        let printed = printable(written).to_string();
        return Some(if parse_expression(&printed).is_ok_and(|again| again == *written) {
            printed
        } else {
            sql.to_owned()
        });
    };
    let type_name = match bound.data_type() {
        _ if literal.value == ast::Value::Null => return None,
        _ if literal.value.clone().into_string().is_none() => return Some(written.to_string()),
        SqlType::Time => "time without time zone".to_owned(),
        types::TIMESTAMP => "timestamp without time zone".to_owned(),
        SqlType::Timestamp(..) => "timestamp with time zone".to_owned(),
        SqlType::Decimal(..) | SqlType::Numeric => "numeric".to_owned(),
        SqlType::Boolean | SqlType::Int32 => return Some(bound.to_string()),
        other if !other.labels().is_empty() => catalog.type_in_full(&other),
        other => other.or_plain_text().to_string().to_lowercase(),
    };
    Some(format!("{}::{type_name}", printable(written)))
}

/// Real schemas call functions of their own, and of extensions. That must not keep a table out.
fn lacks_function(error: &Error) -> bool {
    [SqlState::FEATURE_NOT_SUPPORTED, SqlState::UNDEFINED_FUNCTION].contains(&error.sqlstate)
        && error.message.trim_start_matches("the ").starts_with("function ")
}
