//! Tables with a `WATERMARK`, and views with `EMIT ON WINDOW CLOSE`.
//!
//! Each has a *companion*: an ordinary table that is named after it. `scans_late` takes the rows that come behind the watermark of
//! `scans`. `counts_closed` has the closed windows of the view `counts`, which only shows that table. So all that can't be computed again
//! is in tables, but for three times, which the catalog keeps ([`progress`]).

mod companions;
mod late;
mod progress;

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::kernels::numeric::neg;
use arrow::datatypes::{Schema, TimestampMicrosecondType};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::{RelationId, SqlType};

pub(super) use self::progress::Progress;
pub use self::progress::{EventTimes, Micros, SavedEventTimes};
use super::expiry::Expiry;
use super::{Catalog, Definition, Input, Kind, Relation, Table, WrittenName};
use crate::bind::{Binder, Bound, Windows, refuse};
use crate::budget::Planning;
use crate::scalar::{Scalar, build};
use crate::{Error, Result, Scan, SqlState, ast, identifier, parse_expression};

pub const WATERMARK: &str = "watermark";
pub const APPEND_ONLY: &str = "append_only";
/// The name under which a view's definition keeps its companion among its inputs.
const CLOSED_INPUT: &str = "the table of its closed windows";

#[derive(Debug)]
pub struct Watermark {
    /// The position of the column that has each row's time.
    pub column: usize,
    pub delay: Micros,
    /// That column as a `TIMESTAMPTZ`, for comparing it with the clock.
    instant: Scalar,
}

/// What makes a view `EMIT ON WINDOW CLOSE`.
#[derive(Debug)]
pub struct Emission {
    /// The table whose watermark closes its windows.
    pub events: RelationId,
    /// Its companion.
    pub closed: RelationId,
    pub windows: Windows,
}

/// The name of the column in a watermark's expression, and the delay.
pub(crate) fn watermark_parts(sql: &str) -> Result<(String, Option<ast::Expr>)> {
    match &parse_expression(sql)? {
        ast::Expr::Identifier(column) => Ok((identifier(column), None)),
        ast::Expr::BinaryOp { left, op: ast::BinaryOperator::Minus, right }
            if let ast::Expr::Identifier(column) = &**left =>
        {
            Ok((identifier(column), Some(ast::Expr::clone(right))))
        }
        _ => Err(bad_watermark()),
    }
}

pub(crate) fn bad_watermark() -> Error {
    Error::new(SqlState::INVALID_DEFINITION, "a watermark is its column, less a constant interval of days or less")
        .with_hint("Write WATERMARK FOR at AS at - INTERVAL '10 minutes'.")
}

impl Watermark {
    pub(super) fn bind(binder: &mut Binder, table: &Relation, form: &Table, sql: &str) -> Result<Self> {
        let (name, delay) = watermark_parts(sql)?;
        let column = table.position(&name)?;
        let field = table.schema.field(column);
        if !matches!(SqlType::of_field(field), SqlType::Timestamp(_)) {
            let message = format!("a watermark needs a timestamp, and \"{name}\" is {}", SqlType::of_field(field));
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        refuse(&[
            (field.is_nullable(), "NULL in the column of a watermark"),
            (form.columns[column].generated.is_some(), "a watermark for a generated column"),
        ])?;
        let delay = delay.map_or(Ok(0), |delay| binder.delay(&delay)?.ok_or_else(bad_watermark))?;
        let columns = table.schema.fields().iter().map(|field| (field.name().clone(), SqlType::of_field(field)));
        let instant = Expiry::bind(binder, &crate::quote_identifier(&name), columns.collect())?.instant;
        Ok(Self { column, delay, instant })
    }
}

/// `value` as a literal like `time`.
pub(crate) fn time_like(time: &Scalar, value: Micros) -> Scalar {
    let zone = if let arrow::datatypes::DataType::Timestamp(_, zone) = time.data_type().arrow() { zone } else { None };
    Scalar::Literal(ScalarValue::TimestampMicrosecond(Some(value), zone), time.data_type())
}

impl Relation {
    /// Whether not even the cluster retracts its rows. Only a successor can differ in that.
    pub fn only_grows(&self) -> bool {
        self.is_append_only && self.expiry.is_none() && self.watermark.is_none()
    }

    pub(crate) fn require_may_retract(&self) -> Result<()> {
        if !self.is_append_only {
            return Ok(());
        }
        let message = format!("table \"{}\" is append-only, so its rows can't be retracted or changed", self.name);
        Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
    }

    /// This view's columns, of the `rows` of its companion.
    pub(crate) fn columns_among(&self, closed: &Self, rows: Bound) -> Result<Bound> {
        let output = |field: &Arc<arrow::datatypes::Field>| Ok(rows.outputs[closed.position(field.name())?].clone());
        Ok(Bound { outputs: self.schema.fields().iter().map(output).collect::<Result<_>>()?, ..rows })
    }

    fn time_column(&self) -> Result<(&Watermark, Scalar)> {
        let watermark = self.watermark.as_ref().ok_or_else(|| Error::internal("a table has no watermark"))?;
        Ok((watermark, self.scalar_columns()[watermark.column].scalar()))
    }

    /// For each row whose time is later than `after`: that time, and the instant which it stands for. Both are `BIGINT`s.
    pub fn event_times_after(self: &Arc<Self>, after: Micros) -> Result<Scan> {
        Planning::Statement.run(|| {
            let (watermark, time) = self.time_column()?;
            let is_later = build::test(time.clone(), Operator::Gt, time_like(&time, after));
            let outputs = [("time", time.clone()), ("instant", watermark.instant.clone())];
            let outputs = outputs.map(|(name, value)| (name.to_owned(), build::cast(value, &SqlType::Int64)));
            let tests = [is_later, build::is_finite(time)];
            Scan::of(&Catalog::default(), self, &self.scalar_columns(), &tests, outputs.into())
        })
    }

    /// The whole rows whose times are before `end`, and that `expires_at` does not keep beyond `now`.
    pub fn events_before(self: &Arc<Self>, end: Micros, now: repr::Time) -> Result<Scan> {
        Planning::Statement.run(|| {
            let (_, time) = self.time_column()?;
            let mut tests = vec![build::test(time.clone(), Operator::Lt, time_like(&time, end))];
            tests.extend(self.expiry.as_ref().map(|expiry| expiry.is_before(now)));
            crate::session::whole_rows_where(self, &self.scalar_columns(), &tests)
        })
    }

    /// The retractions of some rows of [`Self::events_before`], and the last of their times.
    pub fn expiry_of(&self, rows: &RecordBatch) -> Result<(RecordBatch, Micros)> {
        let times = rows.column(self.time_column()?.0.column).as_primitive::<TimestampMicrosecondType>();
        let (counts, columns) = rows.columns().split_last().expect("a signed batch has counts");
        let signed = RecordBatch::try_new(self.signed_schema(), [columns, &[neg(counts)?]].concat())?;
        Ok((signed, arrow::compute::max(times).unwrap_or(EventTimes::FIRST)))
    }
}

impl Catalog {
    /// Gives `view` its [`Emission`]. Returns the rows that it is to store, which are those of its companion.
    pub(super) fn bind_emission(
        &self,
        view: &mut Relation,
        definition: &Definition,
        query: &ast::Query,
    ) -> Result<Bound> {
        let mut binder = Binder::of_definition(self, view, &view.inputs).in_edition(self.edition());
        binder.has_barriers = definition.has_barriers;
        let (events, windows) = binder.windows_to_close(query)?;
        let written = WrittenName::bare(CLOSED_INPUT);
        let closed = match definition.inputs.iter().find(|input| input.written == written) {
            Some(saved) => self.planned(saved.id)?,
            None => self.required_companion(&view.qualified, companions::CLOSED)?,
        };
        require_fits(closed, &view.schema, &view.name)?;
        let input = Input { written, id: closed.id, columns: Vec::new() };
        view.inputs = view.inputs.iter().cloned().chain([input]).collect();
        view.emission = Some(Emission { events, closed: closed.id, windows });
        view.columns_among(closed, Binder::new(self, None).relation(closed)?)
    }

    /// The views whose windows the watermark of `table` closes.
    pub fn views_closed_by<'a>(
        &'a self,
        table: &'a Relation,
    ) -> impl Iterator<Item = (&'a Arc<Relation>, &'a Emission)> {
        let views = self.relations().filter_map(|view| Some((view, view.emission.as_ref()?)));
        views.filter(|(_, emission)| emission.events == table.id)
    }
}

/// Fails unless `companion` takes any row with these `columns` as it is.
fn require_fits(companion: &Relation, columns: &Schema, owner: &str) -> Result<()> {
    let name = &companion.name;
    let misfit = |why: String| {
        Error::new(SqlState::INVALID_DEFINITION, format!("\"{name}\" must take the rows of \"{owner}\", but {why}"))
    };
    let has_rules = companion.rules.iter().any(|rule| {
        rule.generated.is_some() || rule.max_characters.is_some() || rule.precision.is_some() || rule.refuses_values
    });
    let has_required = companion.schema.fields().iter().any(|field| !field.is_nullable());
    if companion.kind != Kind::Table || has_rules || has_required || !companion.checks.is_empty() {
        return Err(misfit("would be no plain table without constraints".to_owned()));
    }
    for field in columns.fields() {
        let (column, wanted) = (field.name(), companions::stored_type(field));
        match companion.schema.field_with_name(column).map(companions::stored_type) {
            Ok(own) if own.is_same_but_for_labels(&wanted) => {}
            Ok(own) => {
                return Err(misfit(format!("column \"{column}\" would be {own} there, and not {wanted}"))
                    .with_hint("Give the column of the new type another name."));
            }
            Err(_) => {
                let (table, added) = (companion.qualified.sql(), crate::spelled(column));
                return Err(misfit(format!("would lack column \"{column}\""))
                    .with_hint(format!("If it is new, first ALTER TABLE {table} ADD COLUMN {added} {wanted}.")));
            }
        }
    }
    Ok(())
}
