//! Turns messages into a signed batch of their table. A message gives one row, or none, or is rejected with a reason.
//!
//! Each format yields text for each column, which the table converts and checks as it does a file's. What becomes of a
//! message does not depend on those that it is read with.

pub mod avro;
mod debezium;
mod spelling;

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringBuilder};
use arrow::compute::concat_batches;
use sql::{DIFF, Relation, Result, Rounding, SqlType};

pub use self::spelling::Decimals;
use self::spelling::Spelling;
use super::Envelope;
use super::messages::{Message, Messages};
use crate::format::csv::{Dialect, Record, value};
use crate::format::json::{Key, Object};
use crate::format::position_of;

/// Keys that are made up for each message must not fill memory.
const MAX_REMEMBERED_KEYS: usize = 4096;
const MAX_BRIEF_MESSAGES: usize = 1024;

/// Why a message is rejected.
type Reason = String;
/// The text of each column.
type Row<'a> = [Option<Cow<'a, str>>];

/// Avro is translated to JSON first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Syntax {
    Json,
    Csv { delimiter: u8 },
}

/// What a column can take from a message besides its value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Metadata {
    Key,
    Partition,
    Offset,
    Time,
}

#[derive(Clone)]
pub struct Rules {
    pub syntax: Syntax,
    pub envelope: Envelope,
    /// Each with the position of its column.
    pub metadata: Vec<(Metadata, usize)>,
    pub rounding: Rounding,
    pub decimals: Option<Decimals>,
}

pub struct Decoded {
    pub signed: RecordBatch,
    /// By the message's index.
    pub rejected: BTreeMap<usize, Reason>,
}

pub struct Decoder {
    rules: Rules,
    columns: Columns,
    /// How plain JSON writes each column.
    spellings: Vec<Spelling>,
    debezium: debezium::Schemas,
    record: Record,
}

/// Finds a table's columns in messages.
struct Columns {
    table: Arc<Relation>,
    /// Those that a message's value fills.
    of_value: Vec<usize>,
    primary_key: Vec<usize>,
    /// The column of each JSON key so far, if it has one.
    positions: HashMap<String, Option<usize>>,
}

impl Decoder {
    pub fn new(table: Arc<Relation>, rules: Rules) -> Self {
        let is_metadata = |column: &usize| rules.metadata.iter().any(|(_, position)| position == column);
        let types = table.schema.fields().iter().map(|field| SqlType::of_field(field));
        Self {
            spellings: types.map(|to| Spelling::plain(&to)).collect(),
            debezium: debezium::Schemas::new(&table, rules.decimals),
            record: Record::default(),
            columns: Columns {
                of_value: (0..table.schema.fields().len()).filter(|column| !is_metadata(column)).collect(),
                primary_key: table.layout.iter().flat_map(|layout| layout.key.clone()).collect(),
                positions: HashMap::new(),
                table,
            },
            rules,
        }
    }

    /// Passes over the messages that have been `rejected` already.
    pub fn decode(&mut self, messages: &Messages, mut rejected: BTreeMap<usize, Reason>) -> Result<Decoded> {
        let table = self.columns.table.clone();
        let mut row = vec![None; table.schema.fields().len()];
        let mut texts = Vec::from_iter(row.iter().map(|_| StringBuilder::with_capacity(messages.len(), 0)));
        let mut diffs = Vec::with_capacity(messages.len());
        let mut origins = Vec::with_capacity(messages.len());
        for (index, message) in messages.iter().enumerate() {
            if rejected.contains_key(&index) {
                continue;
            }
            match self.read(message, &mut row) {
                Ok(Some(diff)) => {
                    texts.iter_mut().zip(&mut row).for_each(|(texts, text)| texts.append_option(text.take()));
                    diffs.push(diff);
                    origins.push(index);
                }
                outcome => {
                    row.fill(None);
                    rejected.extend(outcome.err().map(|reason| (index, reason)));
                }
            }
        }
        let names = table.schema.fields().iter().map(|field| field.name().as_str()).chain([DIFF]);
        let texts = texts.iter_mut().map(|texts| Arc::new(texts.finish()) as ArrayRef);
        let rows = RecordBatch::try_from_iter(names.zip(texts.chain([Arc::new(Int64Array::from(diffs)) as _])))?;
        let mut parts = Vec::new();
        self.import(&rows, 0..rows.num_rows(), &mut parts, &mut |row, why| _ = rejected.insert(origins[row], why));
        let signed = match <[_; 1]>::try_from(parts) {
            Ok([whole]) => whole,
            Err(parts) => concat_batches(&table.signed_schema(), &parts)?,
        };
        Ok(Decoded { signed, rejected })
    }

    /// Converts some of `rows`. Halving finds the few among many that the table refuses.
    fn import(
        &self,
        rows: &RecordBatch,
        some: Range<usize>,
        parts: &mut Vec<RecordBatch>,
        reject: &mut impl FnMut(usize, Reason),
    ) {
        if some.is_empty() {
            return;
        }
        match self.columns.table.import(&rows.slice(some.start, some.len()), 0, None, self.rules.rounding) {
            Ok(signed) => parts.push(signed),
            Err(error) if some.len() == 1 => reject(some.start, error.message.replacen("row 0", "the message", 1)),
            Err(_) => {
                let middle = some.start + some.len() / 2;
                self.import(rows, some.start..middle, parts, reject);
                self.import(rows, middle..some.end, parts, reject);
            }
        }
    }

    /// Fills `row`, and gives its count. A message that says nothing has none.
    fn read<'a>(&mut self, message: Message<'a>, row: &mut Row<'a>) -> Result<Option<i64>, Reason> {
        let diff = match (self.rules.envelope, message.value.filter(|value| !value.is_empty())) {
            (Envelope::None, None) => return Err("its value is empty, which needs envelope = 'upsert'".into()),
            (_, None) => -1,
            (Envelope::Debezium, Some(value)) => self.debezium.read_change(utf8(value)?, &mut self.columns, row)?,
            (_, Some(value)) => {
                let text = utf8(value)?;
                match self.rules.syntax {
                    Syntax::Json => self.columns.fill(row, object(text)?, &self.spellings)?,
                    Syntax::Csv { delimiter } => split(&mut self.record, text, delimiter, &self.columns.of_value, row)?,
                }
                1
            }
        };
        for &(metadata, column) in &self.rules.metadata {
            row[column] = metadata.text(message, self.columns.table.schema.field(column))?;
        }
        if self.rules.envelope == Envelope::None || self.columns.has_key(row) {
            return Ok(Some(diff));
        }
        match message.key {
            Some(key) => self.read_key(utf8(key)?, row)?,
            // Debezium follows the deletion of a row that has no key with a tombstone that has none either.
            None if self.rules.envelope == Envelope::Debezium && message.value.is_none() => return Ok(None),
            None => return Err("it has no key, and its value lacks the primary key".into()),
        }
        Ok(Some(diff))
    }

    /// Fills the primary key from a message's key. A key of one column may be just its text.
    fn read_key<'a>(&mut self, key: &'a str, row: &mut Row<'a>) -> Result<(), Reason> {
        let mut found = vec![None; row.len()];
        let columns = &mut self.columns;
        match (self.rules.syntax, &columns.primary_key[..]) {
            (Syntax::Csv { .. }, &[only]) => found[only] = Some(key.into()),
            (Syntax::Csv { delimiter }, all) => split(&mut self.record, key, delimiter, all, &mut found)?,
            (Syntax::Json, &[only]) if !key.starts_with('{') => {
                let string = key.starts_with('"').then(|| serde_json::from_str::<String>(key).ok()).flatten();
                found[only] = Some(string.map_or(key.into(), Cow::Owned));
            }
            _ if self.rules.envelope == Envelope::Debezium => self.debezium.read_key(key, columns, &mut found)?,
            _ => columns.fill(&mut found, object(key)?, &self.spellings)?,
        }
        for &column in &columns.primary_key {
            row[column] = row[column].take().or(found[column].take());
        }
        Ok(())
    }
}

impl Columns {
    fn has_key(&self, row: &Row) -> bool {
        self.primary_key.iter().all(|&column| row[column].is_some())
    }

    /// Of a key that comes twice, the last value counts.
    fn fill<'a>(&mut self, row: &mut Row<'a>, object: Object<'a>, spellings: &[Spelling]) -> Result<(), Reason> {
        for (index, (Key(key), value)) in object.0.into_iter().enumerate() {
            let Some(column) = self.position(&key, index) else { continue };
            row[column] = spellings[column].text(value).map_err(|why| format!("column \"{key}\" has {why}"))?;
        }
        Ok(())
    }

    /// Keys usually come in the table's order, so the key's `index` in its object is tried first.
    fn position(&mut self, key: &str, index: usize) -> Option<usize> {
        let schema = &self.table.schema;
        if let Some(&column) = self.of_value.get(index).filter(|&&column| schema.field(column).name() == key) {
            return Some(column);
        }
        if let Some(position) = self.positions.get(key) {
            return *position;
        }
        let position = position_of(schema, key).filter(|column| self.of_value.contains(column));
        if self.positions.len() < MAX_REMEMBERED_KEYS && key.len() < usize::from(u8::MAX) {
            self.positions.insert(key.to_owned(), position);
        }
        position
    }
}

impl Metadata {
    fn text<'a>(self, message: Message<'a>, column: &arrow::datatypes::Field) -> Result<Option<Cow<'a, str>>, Reason> {
        let to = || SqlType::of_field(column);
        Ok(match self {
            Self::Key if to() == SqlType::Bytea => message.key.map(|key| spelling::hex(key).into()),
            Self::Key => message.key.map(utf8).transpose()?.map(Cow::Borrowed),
            Self::Partition => Some(message.partition.to_string().into()),
            Self::Offset => Some(message.offset.to_string().into()),
            Self::Time if to().is_integer() => message.time_ms.map(|ms| ms.to_string().into()),
            Self::Time => message.time_ms.map(|ms| spelling::timestamp(ms.saturating_mul(1000)).into()),
        })
    }
}

/// Runs `work` on so many messages. If that may take long, the runtime's other tasks move to another thread meanwhile.
pub fn computing<T>(messages: usize, work: impl FnOnce() -> T) -> T {
    if messages <= MAX_BRIEF_MESSAGES { work() } else { tokio::task::block_in_place(work) }
}

fn utf8(bytes: &[u8]) -> Result<&str, Reason> {
    let text = str::from_utf8(bytes).map_err(|error| format!("it is not UTF-8: {error}"))?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(text))
}

fn object(json: &str) -> Result<Object<'_>, Reason> {
    serde_json::from_str(json).map_err(|error| format!("it is not one JSON object: {:.200}", error.to_string()))
}

/// Fills `columns` from one record of CSV. An empty field is NULL, and `""` is empty text.
fn split<'a>(
    record: &mut Record,
    text: &'a str,
    delimiter: u8,
    columns: &[usize],
    row: &mut Row<'a>,
) -> Result<(), Reason> {
    let parsed = record.parse(text.as_bytes(), true, Dialect { delimiter, is_spaced: false });
    parsed.map_err(|why| format!("field {} is malformed: {why}", record.fields.len() + 1))?;
    if record.length_bytes < text.len() {
        return Err("it has more than one line of CSV".into());
    }
    if record.fields.len() != columns.len() {
        return Err(format!("it has {} fields, and should have {}", record.fields.len(), columns.len()));
    }
    for (field, &column) in record.fields.iter().zip(columns) {
        row[column] = (field.is_quoted || !field.span.is_empty()).then(|| value(text, field));
    }
    Ok(())
}
