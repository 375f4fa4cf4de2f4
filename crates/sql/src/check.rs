//! Checks incoming batches against a table.
//!
//! A batch passes wholly or not at all, and a refusal names the column and the first row at fault, counting from 0.

mod exact;
mod retractions;
mod row_size;
mod size;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::compute::cast_with_options;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{
    DataType, Decimal128Type, DurationNanosecondType, Field, Int64Type, IntervalMonthDayNanoType, IntervalUnit, Schema,
    SchemaRef, Time64NanosecondType, TimeUnit, TimestampNanosecondType,
};
use arrow::util::display::array_value_to_string;
use datafusion::common::ScalarValue;
pub use exact::{IS_AMBIGUOUS, Rounding, WOULD_ROUND};
use repr::{SqlType, Time};
pub use retractions::OwnRetractions;
pub use row_size::MAX_ROW_BYTES;
pub use size::{decoding_bytes, spelled_out_bytes};
use trace::Updates;

use crate::kernel::{Precision, STRICT, array, convert, storable};
use crate::scalar::{Evaluator, Scalar, build};
use crate::{DIFF, Error, Layout, Relation, Result, SqlState, types};

#[derive(Clone, Copy, PartialEq)]
enum Conversion {
    Lossless,
    AsInsert { now: Option<Time> },
    Exact { now: Option<Time>, rounding: Rounding },
}

impl Relation {
    /// Turns a batch that holds this table's columns by name, and perhaps `_diff`, into a *signed batch*: every column
    /// in SQL's order and type, then `_diff`. Only a column with a constant `DEFAULT` may be absent. Nothing is rounded
    /// or cut short.
    pub fn check(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        self.signed(batch, Conversion::Lossless)
    }

    /// As [`Self::check`], but does as `INSERT` does: text is parsed, numbers are rounded, and any column may be absent.
    /// `now` is needed only if [`Self::has_default_of_now`].
    pub fn assign(&self, batch: &RecordBatch, now: Option<Time>) -> Result<RecordBatch> {
        self.signed(batch, Conversion::AsInsert { now })
    }

    /// As [`Self::assign`], for the rows of a file or an ingest: a value is stored exactly, or refused. A refusal counts
    /// rows from `first_row`. The whole write must also pass [`OwnRetractions`].
    pub fn import(
        &self,
        batch: &RecordBatch,
        first_row: u64,
        now: Option<Time>,
        rounding: Rounding,
    ) -> Result<RecordBatch> {
        self.require_whole_retractions(batch, Self::default_varies_by_row)?;
        self.signed(batch, Conversion::Exact { now, rounding })
            .map_err(|error| Self::counting_from(first_row, &error).unwrap_or(error))
    }

    /// If `error` names a batch's row by its index: the same, with the batch's rows counted from `first_row`.
    pub fn counting_from(first_row: u64, error: &Error) -> Option<Error> {
        if let Some(row) = error.detail.as_ref().and_then(|it| it.strip_prefix("It is row ")?.strip_suffix('.')) {
            return Some(error.clone().with_detail(format!("It is row {}.", first_row + row.parse::<u64>().ok()?)));
        }
        let (column, rest) = error.message.split_once(", but row ")?;
        let (row, value) = rest.split_once(' ')?;
        let message = format!("{column}, but row {} {value}", first_row + row.parse::<u64>().ok()?);
        Some(Error { message, ..error.clone() })
    }

    pub fn has_default_of_now(&self) -> bool {
        self.rules.iter().flat_map(|rule| &rule.default).any(Scalar::uses_now)
    }

    /// Whether the default of the column at `position` calls a sequence, which only a statement can do.
    pub fn has_default_of_sequence(&self, position: usize) -> bool {
        self.rules[position].default.as_ref().is_some_and(Scalar::has_effects)
    }

    /// The zone in which this table's defaults, checks, generated columns and expiry read a `TIMESTAMP`.
    pub fn zone(&self) -> &crate::Zone {
        &self.zone
    }

    /// A signed batch of this table as updates of its arrangement. Nothing is copied.
    pub fn updates(&self, signed: &RecordBatch, time: Time) -> Updates {
        let width = self.schema.fields().len();
        let layout = self.layout.as_ref().expect("a table is stored");
        let order = Layout::order(&layout.key, &layout.sort_keyed, width);
        let mut columns = layout.keys_of(&self.schema, signed);
        columns.extend(order[layout.key.len()..].iter().map(|&column| signed.column(column).clone()));
        Updates::new(columns, time, signed.column(width).as_primitive::<Int64Type>().values().clone())
    }

    /// The inverse of [`Self::updates`].
    pub fn signed_rows(&self, updates: &Updates) -> Result<RecordBatch> {
        let columns = self.stored()?.columns.iter().map(|&position| updates.columns[position].clone());
        let diffs: ArrayRef = Arc::new(Int64Array::new(updates.diffs.clone(), None));
        Ok(RecordBatch::try_new(self.signed_schema(), columns.chain([diffs]).collect())?)
    }

    /// The schema of this relation's signed batches.
    pub fn signed_schema(&self) -> SchemaRef {
        Arc::new(Schema::new([&self.schema.fields()[..], &[Arc::new(diff_field())]].concat()))
    }

    fn signed(&self, batch: &RecordBatch, conversion: Conversion) -> Result<RecordBatch> {
        let (schema, width) = (self.signed_schema(), self.schema.fields().len());
        let mut given = vec![None; width + 1];
        for (field, array) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            let position = if field.name() == DIFF { width } else { self.position(field.name())? };
            if given[position].replace((field.as_ref(), array)).is_some() {
                return Err(Error::new(
                    SqlState::DUPLICATE_COLUMN,
                    format!("the batch has column \"{}\" twice", field.name()),
                ));
            }
        }
        let column = |(position, array): (usize, Option<(&Field, &ArrayRef)>)| match array {
            Some((source, array)) => self.converted(
                schema.field(position),
                self.rules.get(position).and_then(|rule| rule.precision),
                source,
                array,
                conversion,
            ),
            None => self.absent(position, batch.num_rows(), conversion),
        };
        let mut columns = given.into_iter().enumerate().map(column).collect::<Result<Vec<_>>>()?;
        self.generate(&mut columns)?;
        self.constrained(columns)
    }

    /// Makes a signed batch of columns that have the right types, if they keep the table's constraints.
    pub(crate) fn constrained(&self, mut columns: Vec<ArrayRef>) -> Result<RecordBatch> {
        let schema = self.signed_schema();
        for position in (0..columns.len()).rev() {
            let field = schema.field(position);
            columns[position] = storable(&columns[position]).map_err(|(row, holds)| {
                self.fault(SqlState::DATETIME_OVERFLOW, field, &SqlType::of_field(field).to_string(), row, holds)
            })?;
            if !field.is_nullable() && columns[position].null_count() > 0 {
                columns[position] = self.without_nulls(field, position, &columns)?;
            }
            self.check_characters(field, position, &columns)?;
            let Some(max) = self.rules.get(position).and_then(|rule| rule.max_characters) else { continue };
            let is_longer = |text: &str| text.len() as u64 > max && text.chars().count() as u64 > max;
            let is_array = SqlType::of_field(field).item().is_some();
            let has_longer = |items: Vec<array::Item>| items.iter().flatten().any(|item| is_longer(item));
            let too_long = |text: &str| is_longer(text) && (!is_array || array::items(text).is_ok_and(has_longer));
            if let Some(row) = columns[position].as_string::<i32>().iter().position(|text| text.is_some_and(too_long)) {
                return Err(self.fault(
                    SqlState::STRING_TOO_LONG,
                    field,
                    &format!("VARCHAR({max})"),
                    row,
                    "longer text",
                ));
            }
        }
        let diffs = columns[columns.len() - 1].as_primitive::<Int64Type>();
        if let Some(row) = diffs.values().iter().position(|&diff| diff == i64::MIN) {
            let holds = format!("{}, which has no opposite", i64::MIN);
            return Err(self.fault(SqlState::NUMERIC_OUT_OF_RANGE, &diff_field(), "a count", row, &holds));
        }
        if self.is_append_only && diffs.values().iter().any(|&diff| diff < 0) {
            self.require_may_retract()?;
        }
        let signed = RecordBatch::try_new(schema, columns)?;
        row_size::check(&self.name, &signed)?;
        self.check_expiry(&signed)?;
        self.check_constraints(&signed)?;
        Ok(signed)
    }

    /// Refuses a NUL, at which clients would cut the text short, and a blank at the end of a `CHAR(n)`, which would count
    /// here and not in PostgreSQL. A row that has either can still be removed.
    fn check_characters(&self, field: &Field, position: usize, columns: &[ArrayRef]) -> Result<()> {
        let Some(texts) = columns[position].as_string_opt::<i32>() else { return Ok(()) };
        let diffs = columns[columns.len() - 1].as_primitive::<Int64Type>().values();
        let first_added = |test: fn(&str) -> bool| {
            texts.iter().zip(diffs).position(|(text, &diff)| diff > 0 && text.is_some_and(test))
        };
        let offsets = texts.value_offsets();
        let bytes = &texts.value_data()[offsets[0] as usize..offsets[texts.len()] as usize];
        if memchr::memchr(0, bytes).is_some()
            && let Some(row) = first_added(|text| text.contains('\0'))
        {
            return Err(self.fault(SqlState::new(b"22021"), field, "TEXT", row, "a NUL character"));
        }
        if SqlType::of_field(field) == SqlType::Char
            && let Some(row) = first_added(|text| text.ends_with(' '))
        {
            let error = self.fault(SqlState::DATA_EXCEPTION, field, "CHAR", row, "text that ends in a blank");
            return Err(error.with_hint("Trim the text, or make the column a VARCHAR, in which blanks count."));
        }
        Ok(())
    }

    /// A row that deletes by primary key needs no other values. Its NULLs give way to zeros that nobody will see,
    /// and not to what lies beneath them, which may differ when the batch is sent again.
    fn without_nulls(&self, field: &Field, position: usize, columns: &[ArrayRef]) -> Result<ArrayRef> {
        let (array, diffs) = (&columns[position], columns[columns.len() - 1].as_primitive::<Int64Type>());
        let in_key = self.layout.as_ref().is_some_and(|layout| layout.key.contains(&position));
        let excusable = self.kind == crate::Kind::UpsertTable && !in_key && field.name() != DIFF;
        match (0..array.len()).find(|&row| array.is_null(row) && !(excusable && diffs.value(row) < 0)) {
            Some(row) => Err(self.fault(SqlState::NOT_NULL_VIOLATION, field, "NOT NULL", row, "NULL")),
            None => {
                let zero = ScalarValue::new_default(field.data_type())?.to_scalar()?;
                Ok(zip(&arrow::compute::is_not_null(array)?, array, &zero)?)
            }
        }
    }

    fn absent(&self, position: usize, rows: usize, conversion: Conversion) -> Result<ArrayRef> {
        let Some(rule) = self.rules.get(position) else { return Ok(Arc::new(Int64Array::from_value(1, rows))) };
        rule.default_error.clone().map_or(Ok(()), Err)?;
        let field = self.schema.field(position);
        let repeated = |default: &Scalar| Ok(Evaluator::constant(default)?.to_array_of_size(rows)?);
        match (&rule.default, conversion) {
            _ if rule.generated.is_some() => Ok(new_null_array(field.data_type(), rows)),
            (Some(default), _)
                if default.is_volatile()
                    && !default.has_effects()
                    && !default.uses_now()
                    && conversion != Conversion::Lossless =>
            {
                let options = RecordBatchOptions::new().with_row_count(Some(rows));
                let rows = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &options)?;
                Evaluator::new(default, rows.schema_ref())?.evaluate(&rows)
            }
            (Some(default), _) if !default.uses_now() && !default.is_volatile() => repeated(default),
            (Some(default), Conversion::AsInsert { now: Some(now) } | Conversion::Exact { now: Some(now), .. })
                if !default.is_volatile() =>
            {
                repeated(&default.at_time(&build::instant(now)))
            }
            (None, Conversion::AsInsert { .. } | Conversion::Exact { .. }) => {
                Ok(new_null_array(field.data_type(), rows))
            }
            _ => {
                let message = format!("the batch lacks column \"{}\" of table \"{}\"", field.name(), self.name);
                Err(Error::new(SqlState::UNDEFINED_COLUMN, message))
            }
        }
    }

    fn converted(
        &self,
        field: &Field,
        precision: Option<Precision>,
        source: &Field,
        array: &ArrayRef,
        conversion: Conversion,
    ) -> Result<ArrayRef> {
        let from = SqlType::holding(array.data_type());
        let to = &SqlType::of_field(field).or_plain_text();
        if let (Some(_), Some(item_type)) = (from.item(), to.item()) {
            // Each item is held to the rules for a column of its type.
            let item = item_type.field(field.name());
            let converted = |items: &ArrayRef| {
                let source = match source.metadata() == SqlType::Numeric.field("").metadata() {
                    true => source.clone().with_data_type(items.data_type().clone()),
                    false => Field::new("", items.data_type().clone(), true),
                };
                self.converted(&item, precision, &source, items, conversion).map_err(|error| Error {
                    message: error.message.replacen(", but row ", " in an array, but the batch's item ", 1),
                    ..error
                })
            };
            return array::of_lists(array, item_type, converted);
        }
        let is_plain_text =
            from == SqlType::Text && matches!(SqlType::of_field(source), SqlType::Text | SqlType::Foreign(_));
        // Arrow has no type for numbers that differ in scale, so they come as texts that are marked as a `NUMERIC`.
        let conversion = match conversion {
            Conversion::Lossless if SqlType::of_field(source) == SqlType::Numeric && to.is_numeric() => {
                Conversion::Exact { now: None, rounding: Rounding::Refused }
            }
            // An array's text does not say how fine its items are.
            Conversion::Lossless if to.item().is_some() && is_plain_text => {
                Conversion::Exact { now: None, rounding: Rounding::Refused }
            }
            other => other,
        };
        let is_convertible = match conversion {
            // Such a number stands for something else, as for a month of pandas.
            Conversion::Lossless if from.is_numeric() && source.extension_type_name().is_some() => false,
            Conversion::Lossless => types::common(&from, to).is_some() || is_other_form(array.data_type(), to),
            Conversion::AsInsert { .. } => from.is_text() || types::assignable(&from, to),
            Conversion::Exact { .. } => exact::is_convertible(source, array, to),
        };
        if !is_convertible {
            let held = source.extension_type_name().map_or_else(|| array.data_type().to_string(), str::to_owned);
            let message = format!(
                "column \"{}\" of table \"{}\" is {to}, but the batch holds {held} there",
                field.name(),
                self.name
            );
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let typed = |array: &ArrayRef| match conversion {
            Conversion::Lossless => losslessly(array, to),
            Conversion::AsInsert { .. } => require_storable_times(array).and_then(|()| convert(array, to)),
            Conversion::Exact { rounding, .. } => exact::exactly(array, to, rounding),
        };
        let attempt = |array: &ArrayRef| match (precision, conversion) {
            // PostgreSQL's dumps and files pad a `CHAR(n)`.
            (_, Conversion::AsInsert { .. } | Conversion::Exact { .. })
                if SqlType::of_field(field) == SqlType::Char =>
            {
                let padded = typed(array)?;
                let trimmed = padded.as_string::<i32>().iter().map(|text| Some(text?.trim_end_matches(' ')));
                Ok(Arc::new(arrow::array::StringArray::from_iter(trimmed)) as ArrayRef)
            }
            (None, _) => typed(array),
            (Some(precision), Conversion::AsInsert { .. } | Conversion::Exact { rounding: Rounding::Allowed, .. }) => {
                precision.round(&typed(array)?, to)
            }
            (Some(precision), _) => precision.fit_exactly(&typed(array)?, to),
        };
        attempt(array).map_err(|error| {
            let (mut row, mut end) = (0, array.len());
            while end - row > 1 {
                let middle = row + (end - row) / 2;
                if attempt(&array.slice(row, middle - row)).is_ok() { row = middle } else { end = middle }
            }
            let value = if row < end { array_value_to_string(array, row).unwrap_or_default() } else { String::new() };
            let mut value = String::from_iter(value.chars().take(100));
            if row < end
                && let Err(Error { hint: Some(why), .. }) = require_storable_times(&array.slice(row, 1))
            {
                value = format!("{value}, {why}");
            } else if row < end
                && let Err(Error { hint: Some(why), sqlstate: SqlState::DATA_EXCEPTION, .. }) =
                    attempt(&array.slice(row, 1))
            {
                value = format!("{value}, {why}");
            }
            self.fault(error.sqlstate, field, &to.to_string(), row, &value)
        })
    }

    fn fault(&self, sqlstate: SqlState, field: &Field, is: &str, row: usize, holds: &str) -> Error {
        let (column, table) = (field.name(), &self.name);
        Error::new(sqlstate, format!("column \"{column}\" of table \"{table}\" is {is}, but row {row} holds {holds}"))
    }
}

/// Whether an arrangement's column can have this type.
pub fn can_be_stored(data_type: &DataType) -> bool {
    trace::Schema::new(Vec::new(), vec![trace::Column::new(data_type.clone(), true)]).is_ok()
}

pub(crate) fn diff_field() -> Field {
    Field::new(DIFF, DataType::Int64, false)
}

/// Refuses dates, times and intervals that are finer than any here. To cut them would make equal keys of different ones.
/// The hint goes on from the value.
pub fn require_storable_times(array: &ArrayRef) -> Result<()> {
    let values = match array.data_type() {
        DataType::Dictionary(_, values) => values,
        DataType::RunEndEncoded(_, values) => values.data_type(),
        plain => plain,
    };
    let plain = || cast_with_options(array, values, &STRICT);
    let is_finer = |nanos: i64| nanos % 1000 != 0;
    let (what, has_fraction) = match values {
        DataType::Date64 if !exact::are_whole_days(&plain()?) => {
            return Err(Error::new(SqlState::DATA_EXCEPTION, "a date64 has a time of day").with_hint(exact::HAS_TIME));
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            ("a timestamp", plain()?.as_primitive::<TimestampNanosecondType>().iter().flatten().any(is_finer))
        }
        DataType::Time64(TimeUnit::Nanosecond) => {
            ("a time", plain()?.as_primitive::<Time64NanosecondType>().iter().flatten().any(is_finer))
        }
        DataType::Duration(TimeUnit::Nanosecond) => {
            ("an interval", plain()?.as_primitive::<DurationNanosecondType>().iter().flatten().any(is_finer))
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            let plain = plain()?;
            let mut intervals = plain.as_primitive::<IntervalMonthDayNanoType>().iter().flatten();
            ("an interval", intervals.any(|interval| is_finer(interval.nanoseconds)))
        }
        _ => return Ok(()),
    };
    if has_fraction {
        let error = Error::new(SqlState::DATETIME_OVERFLOW, format!("{what} has a fraction of a microsecond"));
        return Err(error.with_hint(exact::IS_TOO_FINE));
    }
    Ok(())
}

/// Whether Arrow's programs commonly hold values of `to` in a type that would otherwise stand for another.
fn is_other_form(from: &DataType, to: &SqlType) -> bool {
    match SqlType::holding(from) {
        SqlType::Text => to.is_held_as_printed() || *to == SqlType::Uuid,
        other => other == SqlType::Uuid && *to == SqlType::Bytea,
    }
}

/// Converts, and makes sure of it by converting back.
fn losslessly(array: &ArrayRef, to: &SqlType) -> Result<ArrayRef> {
    let array = match array.data_type() {
        DataType::Dictionary(_, values) => &cast_with_options(array, values, &STRICT)?,
        DataType::RunEndEncoded(_, values) => &cast_with_options(array, values.data_type(), &STRICT)?,
        DataType::UInt64 => &cast_with_options(array, &DataType::Decimal128(20, 0), &STRICT)?,
        _ => array,
    };
    let (from, converted) = (&SqlType::of(array.data_type()), convert(array, to)?);
    if let SqlType::Decimal(precision, _) = to {
        converted.as_primitive::<Decimal128Type>().validate_decimal_precision(*precision)?;
    }
    let floats = array.data_type().is_floating() && *to == SqlType::Float64;
    let sure = floats
        || SqlType::holding(array.data_type()).is_text()
        || *from == SqlType::Unknown
        || to.is_text()
        || (!to.is_floating() && from.is_numeric() && types::always_converts(from, to));
    if sure || from == to || distinct(&convert(&converted, from)?, array)?.true_count() == 0 {
        return Ok(converted);
    }
    Err(Error::new(SqlState::DATA_EXCEPTION, "the value would change"))
}
