//! Turns messages into a signed batch of their table. A message takes effect wholly, or is rejected with a reason.
//!
//! Each format yields text for each column, which the table converts and checks as it does a file's. What becomes of a
//! message does not depend on those that it is read with.

pub mod avro;
mod columns;
mod debezium;
mod rows;
mod spelling;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use node::Time;
use repr::{TimeZone, Version};
use sql::{Error, Kind, Relation, Result, Rounding, SqlState, SqlType, Zone};

use self::avro::{Registry, Role};
use self::columns::Columns;
pub use self::debezium::{ARRAY_HEADER_BYTES, Doubt, without_placeholder};
use self::rows::{Cell, Row, Rows};
pub use self::spelling::Decimals;
use self::spelling::Spelling;
use super::Envelope;
use super::messages::{Message, Messages};
use crate::format::csv::{Dialect, Record, value};
use crate::format::json::Object;
use crate::memory::converting;

const MAX_BRIEF_MESSAGES: usize = 1024;
const TIMESTAMP: SqlType = SqlType::Timestamp(TimeZone::Without);

/// Why a message is rejected.
type Reason = String;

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
    /// The index of each row's message.
    pub origins: Vec<usize>,
    /// This and the next are by the message's index.
    pub doubtful: BTreeMap<usize, Doubt>,
    pub rejected: BTreeMap<usize, Reason>,
}

pub struct Decoder {
    rules: Rules,
    columns: Columns,
    local_columns: Vec<usize>,
    /// How plain JSON writes each column.
    spellings: Vec<Spelling>,
    debezium: debezium::Schemas,
    record: Record,
}

impl Rules {
    /// Refuses columns that these messages could not fill rightly, in a cluster of this `version`.
    pub fn check_columns(&self, table: &Relation, version: Version) -> Result<()> {
        if self.envelope != Envelope::None && has_generated_key(table) {
            return Err(Error::new(SqlState::INVALID_DEFINITION, "this envelope can't have a generated primary key")
                .with_hint(
                    "A deletion has nothing to compute it from. A plain column is filled from the message's key.",
                ));
        }
        let name = |column: usize| table.schema.field(column).name();
        if version >= Version::SECOND {
            let mut defaulted = table.defaults().map(|(column, _)| column).filter(|&it| self.may_lack(it, table));
            if let Some(column) = defaulted.find(|&column| table.has_default_of_sequence(column)) {
                return Err(Error::unsupported(format!("in a source, a sequence for column \"{}\"", name(column)))
                    .with_hint(
                        "Declare it as a plain integer if the messages have it. To number them, use offset_column.",
                    ));
            }
        } else if let Some(column) = local_columns(table).next() {
            // A node of the first release would fill it in UTC.
            return Err(Error::unsupported("during an upgrade, a source with a TIMESTAMP and a time zone")
                .with_hint(format!("Declare \"{}\" as TIMESTAMPTZ, or first SET TIME ZONE 'UTC'.", name(column))));
        }
        if self.envelope == Envelope::Debezium { debezium::check_columns(table) } else { Ok(()) }
    }

    /// Whether a message may leave `column` to its default. CSV and Debezium have whole rows, and no default makes up a key.
    fn may_lack(&self, column: usize, table: &Relation) -> bool {
        let is_in_key = table.layout.as_ref().is_some_and(|layout| layout.key.contains(&column));
        self.syntax == Syntax::Json
            && self.metadata.iter().all(|it| it.1 != column)
            && (self.envelope == Envelope::None || self.envelope == Envelope::Upsert && !is_in_key)
    }
}

/// The `TIMESTAMP` columns of a table that reads them in another zone than UTC.
fn local_columns(table: &Relation) -> impl Iterator<Item = usize> {
    let is_local = |column: &usize| SqlType::of_field(table.schema.field(*column)) == TIMESTAMP;
    (0..table.schema.fields().len()).filter(move |column| !table.zone().is_utc() && is_local(column))
}

fn has_generated_key(table: &Relation) -> bool {
    table.layout.iter().flat_map(|layout| &layout.key).any(|&column| table.is_generated(column))
}

impl Decoder {
    pub fn new(table: Arc<Relation>, rules: Rules) -> Self {
        let columns = Columns::new(table, &rules);
        Self {
            spellings: columns.types.iter().map(Spelling::plain).collect(),
            debezium: debezium::Schemas::new(&columns.table, rules.decimals),
            record: Record::default(),
            local_columns: local_columns(&columns.table).collect(),
            columns,
            rules,
        }
    }

    /// With a `registry`, the messages are in Avro. `now` is for the columns' defaults.
    pub async fn decode(
        &mut self,
        messages: &Messages,
        mut registry: Option<&mut Registry>,
        now: Time,
    ) -> Result<Decoded> {
        if let Some(registry) = &mut registry {
            let parts = messages.iter().flat_map(|it| [it.value, it.key.filter(|_| self.reads_keys())]);
            let parts = Vec::from_iter(parts.flatten());
            registry.learn(&parts).await?;
        }
        computing(messages.len(), || {
            let mut rows = Rows::new(self.columns.table.clone(), messages.len());
            let (mut rejected, mut doubtful) = (BTreeMap::new(), BTreeMap::new());
            for (index, message) in messages.iter().enumerate() {
                let push = |row: &Row, diff| rows.push(index, row, diff);
                let outcome = match &registry {
                    Some(registry) => self.read_avro(registry, message, push),
                    None => self.read(message, message.key, push),
                };
                match outcome {
                    Ok(doubt) => doubtful.extend(doubt.map(|doubt| (index, doubt))),
                    Err(reason) => _ = rejected.insert(index, reason),
                }
            }
            let converted = converting(rows.size_bytes(), || rows.convert(rejected, now, self.rules.rounding))?;
            Ok(Decoded { doubtful, ..converted })
        })
    }

    fn reads_keys(&self) -> bool {
        self.rules.envelope != Envelope::None || self.rules.metadata.iter().any(|(it, _)| *it == Metadata::Key)
    }

    /// Its key need not be in Avro.
    fn read_avro(
        &mut self,
        registry: &Registry,
        message: Message,
        push: impl FnMut(&Row, i64),
    ) -> Result<Option<Doubt>, Reason> {
        let role = if self.rules.envelope == Envelope::Debezium { Role::Event } else { Role::Row };
        let mut value = None;
        if let Some(avro) = message.value.filter(|value| !value.is_empty()) {
            let json = registry.translate(avro, role, &mut self.columns)?;
            value = Some(json.ok_or("it does not start with a zero and the number of its schema")?);
        }
        let message = Message { value: value.as_deref().filter(|json| *json != "null").map(str::as_bytes), ..message };
        let key = message.key.filter(|_| self.reads_keys()).unwrap_or_default();
        let key_type = self.rules.metadata.iter().find(|it| it.0 == Metadata::Key).map(|it| &self.columns.types[it.1]);
        let (is_stored, is_binary) = (key_type.is_some(), key_type == Some(&SqlType::Bytea));
        // One that does not fit may be a binary number, which starts with a zero too.
        match registry.translate(key, Role::Row, &mut self.columns) {
            Ok(None) => self.read(message, message.key, push),
            Err(_) if is_binary || !is_stored && message.value.is_some() => self.read(message, None, push),
            Err(reason) => Err(reason),
            Ok(Some(json)) if json == "null" => self.read(Message { key: None, ..message }, None, push),
            Ok(Some(json)) => {
                // For `key_column`, a string or bytes are as those that were sent without the framing.
                let text = unquoted(&json);
                let bytes = (is_binary && registry.is_bytes(key)).then(|| spelling::bytes_of(&text)).flatten();
                let plain = bytes.as_deref().unwrap_or(text.as_bytes());
                self.read(Message { key: Some(plain), ..message }, Some(json.as_bytes()), push)
            }
        }
    }

    /// Gives `push` the message's rows with their counts, unless it fails. `key` is for what they lack of the primary key.
    fn read<'a>(
        &mut self,
        message: Message<'a>,
        key: Option<&'a [u8]>,
        mut push: impl FnMut(&Row, i64),
    ) -> Result<Option<Doubt>, Reason> {
        let (envelope, value) = (self.rules.envelope, message.value.filter(|value| !value.is_empty()));
        let (mut row, mut doubt) = (self.columns.empty_row(), None);
        let (diff, mut replaced) = match (envelope, value.map(utf8).transpose()?, self.rules.syntax) {
            (Envelope::None, None, _) => return Err("its value is empty, which needs envelope = 'upsert'".into()),
            (_, None, _) => (-1, None),
            (Envelope::Debezium, Some(text), _) => {
                let change = self.debezium.read_change(text, message.moves_key, &mut self.columns, &mut row)?;
                doubt = change.doubt;
                (change.diff, change.former_key)
            }
            (_, Some(text), Syntax::Json) => {
                self.columns.fill(&mut row, &object(text)?, &self.spellings).map(|()| (1, None))?
            }
            (_, Some(text), Syntax::Csv { delimiter }) => {
                split(&mut self.record, text, delimiter, &self.columns.of_value, &mut row).map(|()| (1, None))?
            }
        };
        for &(metadata, column) in &self.rules.metadata {
            row[column] = metadata.text(message, &self.columns.types[column], self.columns.table.zone())?.into();
        }
        if diff < 0 && has_generated_key(&self.columns.table) {
            return Err("it deletes a row, but the primary key is generated".into());
        }
        if envelope != Envelope::None && !self.columns.has_key(&row) {
            if let Some(key) = key {
                self.read_key(utf8(key)?, &mut row)?;
            }
            // Debezium follows each deletion with a tombstone, even if messages are not keyed by the primary key.
            if envelope == Envelope::Debezium && value.is_none() && !self.columns.has_key(&row) {
                return Ok(None);
            }
            key.ok_or("it has no key, and its value lacks the primary key")?;
        }
        self.localize(&mut row)?;
        if let Some(old) = &mut replaced {
            self.localize(old)?;
            for &column in &self.columns.primary_key {
                if old[column].text().is_none() {
                    old[column] = row[column].clone();
                }
            }
            if self.columns.primary_key.iter().any(|&column| old[column] != row[column]) {
                push(old, -1);
            }
        }
        push(&row, diff);
        Ok(doubt)
    }

    /// Gives each `TIMESTAMP` that names its zone the reading that the table takes for the same instant.
    fn localize(&self, row: &mut Row) -> Result<(), Reason> {
        let Columns { table, primary_key, .. } = &self.columns;
        for &column in &self.local_columns {
            let Some((reading, is_exact)) = row[column].text().and_then(|it| table.zone().reading_at(it)) else {
                continue;
            };
            if !is_exact && table.kind == Kind::UpsertTable && primary_key.contains(&column) {
                let (name, zone) = (table.schema.field(column).name(), table.zone().name());
                return Err(format!(
                    "its key has {reading}, which comes twice in {zone}; make \"{name}\" a TIMESTAMPTZ"
                ));
            }
            row[column] = Cell::Text(reading.into());
        }
        Ok(())
    }

    /// Fills what `row` lacks of the primary key from a message's key. A key of one column may be just its text.
    fn read_key<'a>(&mut self, key: &'a str, row: &mut Row<'a>) -> Result<(), Reason> {
        let columns = &mut self.columns;
        let mut found = columns.empty_row();
        let is_object = key.trim_start().strip_prefix('{').is_some_and(|rest| rest.trim_start().starts_with('"'));
        match (self.rules.syntax, &columns.primary_key[..]) {
            (Syntax::Csv { .. }, &[only]) if !key.starts_with('"') => {
                found[only] = Cell::Text(key.trim_end_matches(['\r', '\n']).into());
            }
            (Syntax::Csv { delimiter }, all) => split(&mut self.record, key, delimiter, all, &mut found)?,
            (Syntax::Json, &[only]) if !is_object => found[only] = Cell::Text(unquoted(key)),
            _ if self.rules.envelope == Envelope::Debezium => self.debezium.read_key(key, columns, &mut found)?,
            _ => columns.fill(&mut found, &object(key)?, &self.spellings)?,
        }
        for &column in &columns.primary_key {
            // No default makes up a key.
            if row[column].text().is_none() {
                row[column] =
                    if found[column] == Cell::Absent { Cell::Null } else { std::mem::take(&mut found[column]) };
            }
        }
        Ok(())
    }
}

impl Metadata {
    fn text<'a>(self, message: Message<'a>, to: &SqlType, zone: &Zone) -> Result<Option<Cow<'a, str>>, Reason> {
        Ok(match self {
            Self::Key if *to == SqlType::Bytea => message.key.map(|key| spelling::hex(key).into()),
            Self::Key => message.key.map(utf8).transpose()?.map(Cow::Borrowed),
            Self::Partition => Some(message.partition.to_string().into()),
            Self::Offset => Some(message.offset.to_string().into()),
            Self::Time if to.is_integer() => message.time_ms.map(|ms| ms.to_string().into()),
            Self::Time if !zone.is_utc() => {
                message.time_ms.map(|ms| (spelling::timestamp(ms.saturating_mul(1000)) + "+00").into())
            }
            Self::Time => message.time_ms.map(|ms| spelling::timestamp(ms.saturating_mul(1000)).into()),
        })
    }
}

/// The text of a key, which may be a string of JSON.
fn unquoted(key: &str) -> Cow<'_, str> {
    key.starts_with('"').then(|| serde_json::from_str(key).ok()).flatten().map_or(key.into(), Cow::Owned)
}

/// Runs `work` on so many messages. If that may take long, the runtime's other tasks move to another thread meanwhile.
fn computing<T>(messages: usize, work: impl FnOnce() -> T) -> T {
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
        row[column] = (field.is_quoted || !field.span.is_empty()).then(|| value(text, field)).into();
    }
    Ok(())
}
