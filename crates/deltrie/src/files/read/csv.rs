//! Reads CSV as programs and spreadsheets save it. An empty field is NULL, and `""` is empty text.
//!
//! The table's column names decide what the delimiter is. What could be read in two ways is refused, with the option
//! that settles it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema};
use connectors::format::csv::{Dialect, Record, value};
use connectors::format::position_of;
use sql::{Relation, SqlType};

use super::{Text, TextBatch};
use crate::files::folders::is_tsv;
use crate::files::options::{EmptyRows, Options};
use crate::output::remark;

const DELIMITERS: [u8; 4] = [b',', b'\t', b';', b'|'];
/// So many lines are searched for the column names, to say where they are.
const MAX_TITLE_LINES: usize = 20;
const NOT_UTF8: &str = "its encoding is not UTF-8; save the file as UTF-8";

pub(super) fn batches(
    mut text: Text,
    path: &Path,
    table: &Relation,
    options: &Options,
) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
    let columns = table.signed_schema();
    let Header { dialect, names, .. } = Header::take(&mut text, path, table, options)?;
    let fields = Vec::from_iter(names.iter().map(|name| Some(columns.field(position_of(&columns, name)?))));
    let batch = TextBatch::new(names.iter().map(String::as_str).zip(fields.iter().map(|it| it.map(Field::data_type))));
    let types = fields.iter().map(|field| field.map(SqlType::of_field));
    // Semicolons part the fields where a comma is the decimal mark, and there a point parts thousands.
    let may_part_thousands = |to: &SqlType| match dialect.delimiter {
        _ if options.decimal_mark.is_some() => false,
        b',' => false,
        b';' => to.is_numeric(),
        _ => to.is_integer(),
    };
    let column = |(name, to): (String, Option<SqlType>)| Column {
        can_be_empty: to
            .as_ref()
            .is_some_and(|to| to.is_text() || matches!(to, SqlType::Citext | SqlType::Enum(_) | SqlType::Opaque(_))),
        may_part_thousands: !options.ignores(&name) && to.as_ref().is_some_and(may_part_thousands),
        name,
    };
    let mut reader = Reader {
        text,
        path: path.to_owned(),
        dialect,
        columns: names.into_iter().zip(types).map(column).collect(),
        empty_rows: options.empty_rows,
        record: Record::default(),
        batch,
        rows: 0,
        undecided_rows: 0,
        has_remarked_on_nulls: options.is_quiet,
        has_remarked_on_spaces: options.is_quiet,
    };
    Ok(std::iter::from_fn(move || reader.next_batch().transpose()))
}

/// One way to read a line as column names.
struct Header {
    dialect: Dialect,
    names: Vec<String>,
    /// How many of them the table has.
    known: usize,
    length_bytes: usize,
}

impl Header {
    fn take(text: &mut Text, path: &Path, table: &Relation, options: &Options) -> Result<Self> {
        let columns = table.signed_schema();
        let usual_delimiter = if is_tsv(path) { b'\t' } else { b',' };
        let mut lines = 0;
        loop {
            let line = next_line(text)?;
            ensure!(!line.is_empty(), "it is empty: it has not even a line of column names");
            if lines >= options.skip_lines && !line.trim_ascii().is_empty() {
                ensure!(str::from_utf8(line).is_ok(), NOT_UTF8);
                break;
            }
            text.taken_bytes += line.len();
            lines += 1;
        }
        let first = Self::best(text, usual_delimiter, &columns);
        let first = first.context("its first line must name columns, but its quotes don't pair up")?;
        if first.known > 0 {
            text.taken_bytes += first.length_bytes;
            return Ok(first);
        }
        let complaint = format!(
            "its first line must name columns, but table \"{}\" has no column \"{:.100}\"",
            table.name, first.names[0]
        );
        for skipped in lines + 1..=lines + MAX_TITLE_LINES {
            text.taken_bytes += next_line(text)?.len();
            if Self::best(text, usual_delimiter, &columns).is_some_and(|header| header.known > 0) {
                bail!(
                    "{complaint}. If that is a title above the header in line {}, give --skip-lines {skipped}",
                    skipped + 1
                );
            }
        }
        bail!(complaint)
    }

    /// The reading of the next line that names the most columns.
    fn best(text: &Text, usual_delimiter: u8, columns: &Schema) -> Option<Self> {
        let readings = DELIMITERS.into_iter().filter_map(|delimiter| {
            let plain = Self::read(text, Dialect { delimiter, is_spaced: false }, columns)?;
            let is_spaced = |name: &String| name.starts_with(' ') && columns.index_of(name).is_err();
            match plain.names.len() > 1 && plain.names[1..].iter().all(is_spaced) {
                true => Self::read(text, Dialect { delimiter, is_spaced: true }, columns),
                false => Some(plain),
            }
        });
        readings.max_by_key(|header| (header.known, header.dialect.delimiter == usual_delimiter))
    }

    fn read(text: &Text, dialect: Dialect, columns: &Schema) -> Option<Self> {
        let mut record = Record::default();
        record.parse(text.rest(), text.is_last, dialect).ok().filter(|is_whole| *is_whole)?;
        let line = str::from_utf8(&text.rest()[..record.length_bytes]).ok()?;
        let names = Vec::from_iter(record.fields.iter().map(|field| value(line, field).into_owned()));
        let known = names.iter().filter(|name| position_of(columns, name).is_some()).count();
        Some(Self { dialect, names, known, length_bytes: record.length_bytes })
    }
}

/// With its end, and whatever quotes it has. It is empty only at the end of the file.
fn next_line(text: &mut Text) -> Result<&[u8]> {
    let length = loop {
        let rest = text.rest();
        match memchr::memchr2(b'\n', b'\r', rest) {
            Some(end) if end + 1 < rest.len() => break end + 1 + usize::from(rest[end..].starts_with(b"\r\n")),
            _ if text.is_last => break rest.len(),
            _ => text.read_more()?,
        }
    };
    Ok(&text.rest()[..length])
}

struct Column {
    name: String,
    /// Whether the empty text is a value of its type.
    can_be_empty: bool,
    may_part_thousands: bool,
}

struct Reader {
    text: Text,
    path: PathBuf,
    dialect: Dialect,
    columns: Vec<Column>,
    empty_rows: Option<EmptyRows>,
    record: Record,
    batch: TextBatch,
    /// How many have been put in batches.
    rows: u64,
    /// Empty rows since the last that had a value. They are rows of NULLs if another follows. At the end of a file they
    /// may as well be what an editor or a spreadsheet left there.
    undecided_rows: u64,
    has_remarked_on_nulls: bool,
    has_remarked_on_spaces: bool,
}

impl Reader {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        while !self.batch.is_full() {
            if self.text.is_last && self.text.rest().is_empty() {
                ensure!(
                    self.undecided_rows == 0,
                    "it ends in empty rows, from row {} on, which may be NULLs or just blank; give --empty-rows null or skip",
                    self.rows + 1
                );
                break;
            }
            match self.record.parse(self.text.rest(), self.text.is_last, self.dialect) {
                Ok(true) => self.gather()?,
                Ok(false) => self.text.read_more().with_context(|| self.position(self.record.fields.len()))?,
                Err(malformed) => bail!("{}: {malformed}", self.position(self.record.fields.len())),
            }
        }
        self.batch.take()
    }

    /// Adds at most one row to the batch: an empty one that the record has decided, or else the record's own.
    fn gather(&mut self) -> Result<()> {
        let fields = &self.record.fields;
        let line = str::from_utf8(&self.text.rest()[..self.record.length_bytes]).map_err(|error| {
            let column = fields.iter().take_while(|field| field.span.end <= error.valid_up_to()).count();
            anyhow!("{}: {NOT_UTF8}", self.position(column))
        })?;
        let has_only_spaces = line.trim_ascii().is_empty();
        // In a file of one column, such a line may be a value.
        let is_blank =
            has_only_spaces && (fields.len() < self.columns.len() || self.empty_rows == Some(EmptyRows::Skip));
        let is_empty = fields.iter().all(|field| field.span.is_empty() && !field.is_quoted);
        if is_blank || is_empty && self.empty_rows != Some(EmptyRows::Null) {
            self.undecided_rows += u64::from(!is_blank && self.empty_rows.is_none());
            self.text.taken_bytes += self.record.length_bytes;
            return Ok(());
        }
        if self.undecided_rows > 0 {
            self.gather_nulls();
            return Ok(());
        }
        if fields.len() != self.columns.len() {
            bail!(
                "{}: the row has {} fields, and the header has {}",
                self.position(fields.len()),
                fields.len(),
                self.columns.len()
            );
        }
        if has_only_spaces && !is_empty && !std::mem::replace(&mut self.has_remarked_on_spaces, true) {
            remark!(
                "{}: row {} has only spaces, and such rows are values unless --empty-rows says skip",
                self.path.display(),
                self.rows + 1
            );
        }
        for (index, (field, column)) in fields.iter().zip(&self.columns).enumerate() {
            let value = value(line, field);
            if column.may_part_thousands && looks_like_thousands(&value) {
                bail!(
                    "{}: the point in {value} may be decimal or part thousands; give --decimal-mark",
                    self.position(index)
                );
            }
            let is_null = value.is_empty() && !(field.is_quoted && column.can_be_empty);
            self.batch.push(index, (!is_null).then_some(&value));
        }
        self.batch.rows += 1;
        self.rows += 1;
        self.text.taken_bytes += self.record.length_bytes;
        Ok(())
    }

    fn gather_nulls(&mut self) {
        (0..self.columns.len()).for_each(|column| self.batch.push(column, None));
        self.batch.rows += 1;
        self.rows += 1;
        self.undecided_rows -= 1;
        if !std::mem::replace(&mut self.has_remarked_on_nulls, true) {
            remark!(
                "{}: row {} is empty, and such rows are loaded as NULLs unless --empty-rows says skip",
                self.path.display(),
                self.rows
            );
        }
    }

    /// Where a field of the record is, for a message.
    fn position(&self, field: usize) -> String {
        let row = self.rows + self.undecided_rows + 1;
        match self.columns.get(field) {
            Some(column) => format!("row {row}, column \"{}\"", column.name),
            None => format!("row {row}"),
        }
    }
}

/// As `1.234` does.
fn looks_like_thousands(number: &str) -> bool {
    let Some((whole, rest)) = number.trim().trim_start_matches(['-', '+']).split_once('.') else { return false };
    let are_digits = whole.bytes().chain(rest.bytes()).all(|byte| byte.is_ascii_digit());
    are_digits && (1..=3).contains(&whole.len()) && !whole.starts_with('0') && rest.len() == 3
}
