//! Fits the rows of a file, in any format, to their table: each column gets the table's name for it, partitions become
//! columns, and dates and numbers are respelled as the user's options say.
//!
//! A column that is left out, on either side, is named in a remark or by `--ignore`.

use std::borrow::Cow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::{Field, Schema, SchemaRef};

use connectors::format::position_of;
use sql::{Relation, SqlType};

use super::folders::Partition;
use super::options::{DateOrder, DecimalMark, Options};
use super::read::{Part, Parts, text_field};
use crate::output::remark;

pub struct Fitter {
    path: PathBuf,
    table: String,
    columns: SchemaRef,
    /// Whether a file that lacks each of the `columns` may be loaded all the same.
    have_defaults: Vec<bool>,
    options: Options,
    partitions: Vec<Partition>,
    fitted_rows: usize,
}

impl Fitter {
    pub fn new(path: &Path, table: &Relation, options: &Options, partitions: Vec<Partition>) -> Self {
        Self {
            path: path.to_owned(),
            table: table.name.clone(),
            columns: table.signed_schema(),
            have_defaults: (0..table.schema.fields().len()).map(|at| !table.has_default_of_sequence(at)).collect(),
            options: options.clone(),
            partitions,
            fitted_rows: 0,
        }
    }

    pub fn fit_all(mut self, parts: Parts) -> Parts {
        Box::new(parts.map(move |part| self.fit(part?)))
    }

    pub fn fit(&mut self, Part { rows, share }: Part) -> Result<Part> {
        let mut given: Vec<Option<(Field, ArrayRef)>> = vec![None; self.columns.fields().len()];
        for (index, (field, values)) in rows.schema_ref().fields().iter().zip(rows.columns()).enumerate() {
            let name = field.name();
            match position_of(&self.columns, name) {
                _ if self.options.ignores(name) => {}
                Some(position) => {
                    let earlier = given[position].replace((field.as_ref().clone(), values.clone()));
                    ensure!(earlier.is_none(), "it has column \"{}\" twice", self.columns.field(position).name());
                }
                None if is_unnamed_index(name, index) => {
                    self.remark(&format!("column {}, \"{name}\", is left out as a data frame's index", index + 1));
                }
                None if name.trim().is_empty() => self.require_empty(values, index)?,
                None => return Err(unknown_column(&self.table, name)),
            }
        }
        for Partition { column, value, was_typed } in &self.partitions {
            match position_of(&self.columns, column) {
                _ if self.options.ignores(column) => {}
                Some(position) if given[position].is_none() => {
                    let values = StringArray::from_iter(std::iter::repeat_n(value.as_ref(), rows.num_rows()));
                    given[position] = Some((text_field(column), Arc::new(values)));
                }
                Some(_) => self.remark(&format!("it has its own column \"{column}\", so its folder's is not used")),
                None if *was_typed => self.remark(&format!("its folder's \"{column}\" is no column, and is left out")),
                None => return Err(unknown_column(&self.table, column)),
            }
        }
        let mut fields = Vec::new();
        let mut columns = Vec::new();
        for (at, (target, given)) in self.columns.fields().iter().zip(given).enumerate() {
            let name = target.name();
            if let Some((field, values)) = given {
                self.check_decimal_marks(&values, target)?;
                let values = self.respelled(values, &SqlType::of_field(target))?;
                fields.push(field.with_name(name).with_data_type(values.data_type().clone()).with_nullable(true));
                columns.push(values);
            } else if name != sql::DIFF && self.have_defaults[at] {
                self.remark(&format!("it has no column \"{name}\", which gets its default, or NULL"));
            }
        }
        ensure!(!columns.is_empty(), "it has no column of table \"{}\"", self.table);
        self.fitted_rows += rows.num_rows();
        Ok(Part { rows: RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?, share })
    }

    /// Every batch of a file has the same columns, so only the first is remarked on.
    fn remark(&self, what: &str) {
        if self.fitted_rows == 0 && !self.options.is_quiet {
            remark!("{}: {what}", self.path.display());
        }
    }

    fn require_empty(&self, values: &ArrayRef, index: usize) -> Result<()> {
        let is_empty_text = |row| values.as_string_opt::<i32>().is_some_and(|texts| texts.value(row).is_empty());
        match (0..values.len()).find(|&row| values.is_valid(row) && !is_empty_text(row)) {
            Some(row) => {
                bail!("column {} has no name, but row {} has a value there", index + 1, self.fitted_rows + row + 1)
            }
            None => Ok(()),
        }
    }

    /// Refuses a number with the other mark, while it is still spelled as in the file.
    fn check_decimal_marks(&self, values: &ArrayRef, target: &Field) -> Result<()> {
        let Some(texts) = values.as_string_opt::<i32>().filter(|_| SqlType::of_field(target).is_numeric()) else {
            return Ok(());
        };
        let (other, advice) = match self.options.decimal_mark {
            None => (b',', "if its comma is decimal, give --decimal-mark comma"),
            Some(DecimalMark::Point) => (b',', "--decimal-mark says point"),
            Some(DecimalMark::Comma) => (b'.', "--decimal-mark says comma"),
        };
        if memchr::memchr(other, texts.value_data()).is_some()
            && let Some(at) = texts.iter().position(|text| text.is_some_and(|text| text.as_bytes().contains(&other)))
        {
            let (column, row, value) = (target.name(), self.fitted_rows + at + 1, texts.value(at));
            bail!(
                "column \"{column}\" of table \"{}\" is {}, but row {row} holds {value:.100}; {advice}. Marks between \
                 thousands are not read",
                self.table,
                SqlType::of_field(target)
            );
        }
        Ok(())
    }

    fn respelled(&self, values: ArrayRef, to: &SqlType) -> Result<ArrayRef> {
        if SqlType::holding(values.data_type()) != SqlType::Text {
            return Ok(values);
        }
        let respell: fn(&str) -> Option<String> = match (to, self.options.date_order) {
            (SqlType::Date | SqlType::Timestamp(..), Some(DateOrder::Dmy)) => |text| year_first(text, DateOrder::Dmy),
            (SqlType::Date | SqlType::Timestamp(..), Some(DateOrder::Mdy)) => |text| year_first(text, DateOrder::Mdy),
            _ if to.is_numeric() && self.options.decimal_mark == Some(DecimalMark::Comma) => with_decimal_point,
            _ => return Ok(values),
        };
        let texts = sql::convert(&values, &SqlType::Text)?;
        let respelled = |text| respell(text).map_or(Cow::Borrowed(text), Cow::Owned);
        Ok(Arc::new(StringArray::from_iter(texts.as_string::<i32>().iter().map(|text| text.map(respelled)))))
    }
}

pub fn unknown_column(table: &str, name: &str) -> anyhow::Error {
    anyhow!("table \"{table}\" has no column \"{name:.100}\"; to leave it out, name it with --ignore")
}

/// What to do about the date that `refusal` calls ambiguous.
pub fn advice_on_date(refusal: &str) -> &'static str {
    match refusal.rsplit_once(" holds ").and_then(|(_, date)| year_first(date, DateOrder::Dmy)) {
        Some(_) => "give --date-order dmy or mdy",
        None => "write it as 2024-01-31, since --date-order needs a month in digits and a year of four",
    }
}

/// Whether pandas gives this name, at this position, to an index that has none of its own.
fn is_unnamed_index(name: &str, position: usize) -> bool {
    name.starts_with("__index_level_") || name == "Unnamed: 0" || position == 0 && name.is_empty()
}

/// `01/02/2024 10:30` as `2024-02-01 10:30`. A year of two digits is left to be refused, as its century is unknown.
fn year_first(text: &str, order: DateOrder) -> Option<String> {
    let text = text.trim();
    let separator = text.chars().find(|character| !character.is_ascii_digit()).filter(|it| "-/.".contains(*it))?;
    let (first, rest) = text.split_once(separator)?;
    let (second, rest) = rest.split_once(separator)?;
    let (year, time) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    (first.len() <= 2 && second.len() <= 2 && year.len() == 4).then(|| match order {
        DateOrder::Dmy => format!("{year}-{second:0>2}-{first:0>2}{time}"),
        DateOrder::Mdy => format!("{year}-{first:0>2}-{second:0>2}{time}"),
    })
}

/// A point would part thousands there. It becomes a comma, which no number may have.
fn with_decimal_point(text: &str) -> Option<String> {
    let swap = |character| match character {
        ',' => '.',
        '.' => ',',
        other => other,
    };
    text.contains([',', '.']).then(|| text.chars().map(swap).collect())
}
