//! Collects one table's rows as PostgreSQL prints them, and makes signed batches of them.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryBuilder, Int64Array, RecordBatch, StringArray};
use sql::{DIFF, Error, Relation, Result, SqlState, SqlType};

use super::gaps::{Gap, Unfilled};
use crate::memory::converting;

const NOT_UTF_8: SqlState = SqlState::new(b"22021");
/// What a value takes besides its text.
const VALUE_BYTES: usize = 4;

pub struct Rows {
    table: Arc<Relation>,
    columns: Vec<BinaryBuilder>,
    /// PostgreSQL pads a `CHAR(n)` with blanks, and we don't.
    is_padded: Vec<bool>,
    diffs: Vec<i64>,
    gaps: Vec<Gap>,
    new_keys: Vec<usize>,
    size_bytes: usize,
}

impl Rows {
    pub fn new(table: &Arc<Relation>) -> Self {
        let fields = table.schema.fields();
        Self {
            table: table.clone(),
            columns: fields.iter().map(|_| BinaryBuilder::with_capacity(0, 0)).collect(),
            is_padded: fields.iter().map(|field| SqlType::of_field(field) == SqlType::Char).collect(),
            diffs: Vec::new(),
            gaps: Vec::new(),
            new_keys: Vec::new(),
            size_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.diffs.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Each column of a row gets this or a gap, once.
    pub fn push(&mut self, column: usize, text: Option<&[u8]>) {
        let mut text = text;
        if self.is_padded[column] {
            text = text.map(|text| &text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)]);
        }
        self.size_bytes += VALUE_BYTES + text.map_or(0, <[u8]>::len);
        self.columns[column].append_option(text);
    }

    /// `has_moved` says that the row before this one deletes its former key.
    pub fn push_gap(&mut self, column: usize, has_moved: bool) {
        let row = self.len();
        self.gaps.push(Gap { row, column, former: row - usize::from(has_moved) });
        // Its size is not known yet, but a smaller value would have been sent.
        self.size_bytes += 2 << 10;
        self.push(column, None);
    }

    /// Has the next row checked for a [clash](Unfilled::has_clash).
    pub fn expect_new_key(&mut self) {
        self.new_keys.push(self.len());
    }

    pub fn end_row(&mut self, diff: i64) {
        self.diffs.push(diff);
        self.size_bytes += size_of::<i64>();
    }

    /// Adds a line of `COPY`'s text format.
    pub fn push_copied(&mut self, line: &[u8]) -> Result<()> {
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        let has_escapes = memchr::memchr(b'\\', line).is_some();
        let mut ends = memchr::memchr_iter(b'\t', line).chain([line.len()]);
        let mut start = 0;
        for column in 0..self.columns.len() {
            let too_few = || Error::new(SqlState::PROTOCOL_VIOLATION, "PostgreSQL has sent a row with too few columns");
            let end = ends.next().ok_or_else(too_few)?;
            match &line[start..end] {
                b"\\N" => self.push(column, None),
                text if has_escapes && text.contains(&b'\\') => self.push(column, Some(&unescaped(text))),
                text => self.push(column, Some(text)),
            }
            start = end + 1;
        }
        self.end_row(1);
        Ok(())
    }

    /// Takes the rows so far. Fails if our types can't hold one of their values.
    pub fn take(&mut self) -> Result<Unfilled> {
        let Self { table, mut columns, diffs, gaps, new_keys, size_bytes, .. } =
            std::mem::replace(self, Self::new(&self.table));
        let mut named = Vec::<(&str, ArrayRef)>::new();
        for (field, column) in table.schema.fields().iter().zip(&mut columns) {
            let not_text =
                |_| Error::new(NOT_UTF_8, format!("a value of its column \"{}\" is not UTF-8", field.name()));
            named.push((field.name(), Arc::new(StringArray::try_from_binary(column.finish()).map_err(not_text)?)));
        }
        named.push((DIFF, Arc::new(Int64Array::from(diffs))));
        let signed = converting(size_bytes, || table.assign(&RecordBatch::try_from_iter(named)?, None))?;
        Ok(Unfilled { signed, table, gaps, new_keys })
    }
}

fn unescaped(text: &[u8]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(text.len());
    let mut bytes = text.iter().copied();
    while let Some(byte) = bytes.next() {
        plain.push(match if byte == b'\\' { bytes.next() } else { None } {
            None => byte,
            Some(b'b') => 8,
            Some(b't') => b'\t',
            Some(b'n') => b'\n',
            Some(b'v') => 11,
            Some(b'f') => 12,
            Some(b'r') => b'\r',
            Some(other) => other,
        });
    }
    plain
}
