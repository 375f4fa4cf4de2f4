//! Turns messages into a signed batch of their table. A message takes effect wholly, or is rejected with a reason.
//!
//! Each format yields text for each column, which the table converts and checks as it does a file's. What becomes of a
//! message does not depend on those that it is read with.

pub mod avro;
mod columns;
mod connect;
mod debezium;
mod encodings;
mod rows;
mod spelling;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use node::Time;
use repr::TimeZone;
use serde_json::json;
use sql::{ColumnHistory, Error, Kind, Relation, Result, Rounding, SqlState, SqlType, Zone};

use self::avro::{Registry, Role};
use self::columns::Columns;
use self::connect::Layouts;
pub use self::debezium::{TrueNulls, is_own};
pub use self::encodings::Encodings;
use self::rows::{Cell, Row, Rows};
use self::spelling::{Spelling, Unit, hex};
use super::Envelope;
use super::messages::{Message, Messages};
use crate::format::csv::{Dialect, Record, value};
use crate::format::json::Object;
use crate::memory::converting;

const MAX_BRIEF_MESSAGES: usize = 1024;
/// With its hyphens.
const UUID_BYTES: usize = 36;
const TIMESTAMP: SqlType = SqlType::Timestamp(TimeZone::Without);

/// Why a message is rejected.
type Reason = String;

#[derive(Clone, PartialEq, Eq)]
pub struct Rejection {
    pub reason: Reason,
    /// What to declare, if the message is sound, and it is the source that can't tell what it means. All its like would be
    /// lost with it, so it is never skipped.
    pub demand: Option<String>,
}

impl<T: Into<Reason>> From<T> for Rejection {
    fn from(reason: T) -> Self {
        Self { reason: reason.into(), demand: None }
    }
}

impl Rejection {
    fn after(self, words: &str) -> Self {
        Self { reason: format!("{words} {}", self.reason), ..self }
    }
}

/// Avro is translated to JSON first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Syntax {
    Json,
    Csv { delimiter: u8 },
}

/// What a column can take from a message besides the fields of its value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Metadata {
    Key,
    /// The whole of it.
    Value,
    Headers,
    Partition,
    Offset,
    Time,
}

#[derive(Clone)]
pub struct Rules {
    /// Its name.
    pub source: String,
    pub history: ColumnHistory,
    pub syntax: Syntax,
    pub envelope: Envelope,
    /// Each with the position of its column.
    pub metadata: Vec<(Metadata, usize)>,
    pub rounding: Rounding,
    pub encodings: Encodings,
    pub true_nulls: Option<TrueNulls>,
    /// Whether Connect is declared to write no default in place of NULL.
    pub keeps_nulls: bool,
    /// Whether a message's key must be its row's primary key.
    pub checks_keys: bool,
    /// Whether two spellings of one key could be in two partitions.
    pub doubts_spellings: bool,
}

pub struct Decoded {
    pub signed: RecordBatch,
    /// By the message's index.
    pub rejected: BTreeMap<usize, Rejection>,
}

pub struct Decoder {
    rules: Rules,
    columns: Columns,
    /// The `TIMESTAMP` columns, if the table reads them in another zone than UTC.
    local_columns: Vec<usize>,
    layouts: Layouts,
    record: Record,
}

/// The text of a key or a value, without any framing or wrapper, and Connect's schema for it.
type Part<'a> = (Cow<'a, str>, Option<&'a str>);

impl Rules {
    /// Refuses columns that these messages could not fill rightly.
    pub fn check_columns(&self, table: &Relation) -> Result<()> {
        if self.envelope != Envelope::None && has_generated_key(table) {
            let error = Error::new(SqlState::INVALID_DEFINITION, "this envelope can't have a generated primary key");
            return Err(
                error.with_hint("A deletion has nothing to compute it from. A plain column comes from the key.")
            );
        }
        let mut defaulted = table.defaults().map(|(column, _)| column).filter(|&it| self.may_lack(it, table));
        if let Some(column) = defaulted.find(|&column| table.has_default_of_sequence(column)) {
            let what = format!("in a source, a sequence for column \"{}\"", table.schema.field(column).name());
            let hint = "Declare it as a plain integer if the messages have it. To number them, use offset_column.";
            return Err(Error::unsupported(what).with_hint(hint));
        }
        for field in table.schema.fields().iter().filter(|_| self.envelope == Envelope::Debezium) {
            let to = SqlType::of_field(field);
            if !debezium::is_understood(to.item().unwrap_or(&to)) {
                let what = format!("Debezium's encoding of {to}, for column \"{}\",", field.name());
                return Err(Error::unsupported(what).with_hint(
                    "Leave the column out, or declare it as what Debezium sends: BOOLEAN, BYTEA or JSONB.",
                ));
            }
        }
        Ok(())
    }

    pub fn column_of(&self, metadata: Metadata) -> Option<usize> {
        self.metadata.iter().find(|(it, _)| *it == metadata).map(|(_, column)| *column)
    }

    fn is_added(&self, column: usize, table: &Relation) -> bool {
        self.history.added.contains(table.schema.field(column).name())
    }

    /// Whether the primary key has a column that is filled from that part of a message.
    pub fn is_keyed_by(&self, metadata: Metadata, table: &Relation) -> bool {
        table.layout.iter().flat_map(|layout| &layout.key).any(|&column| self.metadata.contains(&(metadata, column)))
    }

    /// Whether two messages with one key may have different primary keys.
    pub fn is_keyed_by_message(&self, table: &Relation) -> bool {
        let own = [Metadata::Offset, Metadata::Time, Metadata::Value, Metadata::Headers];
        own.into_iter().any(|metadata| self.is_keyed_by(metadata, table))
    }

    /// Whether a message may leave `column` to its default. CSV and Debezium have whole rows but for what was added later, and no
    /// default makes up a key.
    fn may_lack(&self, column: usize, table: &Relation) -> bool {
        let is_in_key = table.layout.as_ref().is_some_and(|layout| layout.key.contains(&column));
        let has_whole_rows = self.syntax != Syntax::Json || self.envelope == Envelope::Debezium;
        (!has_whole_rows || self.is_added(column, table))
            && self.metadata.iter().all(|it| it.1 != column)
            && (self.envelope == Envelope::None || !is_in_key)
    }
}

fn has_generated_key(table: &Relation) -> bool {
    table.layout.iter().flat_map(|layout| &layout.key).any(|&column| table.is_generated(column))
}

impl Decoder {
    pub fn new(table: Arc<Relation>, rules: Rules) -> Self {
        let columns = Columns::new(table, &rules);
        let is_local = |column: &usize| !columns.table.zone().is_utc() && columns.types[*column] == TIMESTAMP;
        Self {
            layouts: Layouts::new(rules.encodings.clone(), rules.envelope == Envelope::Debezium, &columns),
            record: Record::default(),
            local_columns: (0..columns.types.len()).filter(is_local).collect(),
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
            registry.learn(&Vec::from_iter(parts.flatten())).await?;
        }
        let mut work = || {
            let mut rows = Rows::new(self.columns.table.clone(), messages.len());
            let mut read = |message, index| self.read(registry.as_deref(), message, index, &mut rows).err();
            let rejected = messages.iter().zip(0..).filter_map(|(it, index)| Some((index, read(it, index)?))).collect();
            let mismatch = other_key("its key is not its row's primary key", &self.columns);
            converting(rows.size_bytes(), || rows.convert(rejected, &mismatch, now, self.rules.rounding))
        };
        // If that may take long, the runtime's other tasks move to another thread meanwhile.
        if messages.len() <= MAX_BRIEF_MESSAGES { work() } else { tokio::task::block_in_place(work) }
    }

    fn reads_keys(&self) -> bool {
        self.rules.envelope != Envelope::None || self.rules.column_of(Metadata::Key).is_some()
    }

    /// `None` if it stands for nothing.
    fn open<'a>(&mut self, avro: Option<&'a Registry>, part: &'a [u8], role: Role) -> Result<Option<Part<'a>>, Reason> {
        let text = match (avro, avro::unframed(part)) {
            (Some(registry), Some((id, bytes))) => return registry.translate(id, bytes, role, &mut self.columns),
            // Confluent's serializer for JSON Schema has the same framing.
            (None, Some((_, json @ ([b'{', .., b'}'] | [b'"', .., b'"'])))) => utf8(json)?,
            (None, Some(_)) => return Err("it starts with a zero, as messages for format = 'avro' do".into()),
            (_, None) => utf8(part)?,
        };
        let (text, schema) = match self.rules.syntax {
            // Connect writes a deletion so, if it has a schema and is told to leave that out.
            Syntax::Json if role != Role::Key && text.trim() == "null" => (None, None),
            Syntax::Json => connect::unwrapped(text, role, &mut self.columns).unwrap_or((Some(text), None)),
            Syntax::Csv { .. } => (Some(text), None),
        };
        Ok(text.map(|text| (text.into(), schema)))
    }

    /// Adds the rows of the message at `index`, unless it fails.
    fn read(
        &mut self,
        avro: Option<&Registry>,
        message: Message,
        index: usize,
        rows: &mut Rows,
    ) -> Result<(), Rejection> {
        let Rules { envelope, syntax, true_nulls, keeps_nulls, checks_keys, doubts_spellings, .. } = self.rules;
        let value = message.value.filter(|value| !value.is_empty());
        if avro.is_some() && value.is_some_and(|value| avro::unframed(value).is_none()) {
            return Err("it does not start with a zero and the number of its schema".into());
        }
        let role = if envelope == Envelope::Debezium { Role::Event } else { Role::Row };
        // A value that is only kept whole need not be in any format.
        let whole = self.rules.column_of(Metadata::Value).map(|column| &self.columns.types[column]);
        let is_only_kept =
            whole.is_some() && role == Role::Row && self.columns.of_value.iter().all(|&it| !self.columns.is_filled(it));
        let value = match value {
            Some(_) if is_only_kept && whole == Some(&SqlType::Bytea) => Some(("".into(), None)),
            value => value.map_or(Ok(None), |value| self.open(avro, value, role))?,
        };
        // A key need not be in Avro, or even text, unless it is used.
        let key = message.key.filter(|_| self.reads_keys()).map_or(Ok(None), |key| self.open(avro, key, Role::Key));

        let columns = &mut self.columns;
        let (mut row, mut is_own) = (columns.empty_row(), false);
        let (diff, mut former_key) = match (&value, envelope, syntax) {
            (None, Envelope::None, _) => return Err("its value is empty, which needs envelope = 'upsert'".into()),
            // Debezium follows each deletion with a tombstone, which matters only once compaction has removed the deletion.
            // Where keys name no rows, the gap that this leaves has stopped the source.
            (None, Envelope::Debezium, _) if !checks_keys || key == Ok(None) => return Ok(()),
            (None, ..) if !checks_keys => return Err("it deletes by its key, which is not the primary key".into()),
            (None, ..) => (-1, None),
            _ if is_only_kept => (1, None),
            (Some((text, _)), _, Syntax::Csv { delimiter }) => {
                split(&mut self.record, text, delimiter, &columns.of_value, columns.least_fields, &mut row)
                    .map(|()| (1, None))?
            }
            (Some((json, schema)), Envelope::Debezium, _) => {
                let event = object(json)?;
                is_own = debezium::is_own(&event);
                let layout = self.layouts.of(*schema, is_own, columns)?;
                let read = debezium::read(&event, message.had_other_key, true_nulls, layout, columns, &mut row)?;
                let is_of_connect = schema.is_some() || event.get("source").is_some();
                layout.check_defaults(&row, keeps_nulls || !is_of_connect, columns).map(|()| read)?
            }
            (Some((json, schema)), ..) => {
                let layout = self.layouts.of(*schema, false, columns)?;
                columns.fill_from_value(&mut row, &object(json)?, &layout.spellings)?;
                if layout.is_unwrapped {
                    debezium::check_arrays(&row, &[], false, true_nulls, layout, columns)?;
                }
                layout.check_defaults(&row, keeps_nulls, columns).map(|()| (1, None))?
            }
        };
        if diff < 0 && (has_generated_key(&columns.table) || self.rules.is_keyed_by_message(&columns.table)) {
            return Err("it deletes a row, but the primary key is generated, or is of one message alone".into());
        }
        for &(metadata, column) in &self.rules.metadata {
            let (to, zone) = (&columns.types[column], columns.table.zone());
            let is_avro = metadata == Metadata::Key && avro.and(message.key).and_then(avro::unframed).is_some();
            row[column] = match &key {
                _ if metadata == Metadata::Value && *to != SqlType::Bytea => {
                    value.as_ref().map(|it| it.0.as_ref().into())
                }
                // A string or bytes are as those that were sent without the framing. A binary number starts with a zero too.
                Ok(key) if is_avro => key.as_ref().map(|(json, schema)| match unquoted(json) {
                    text if *to == SqlType::Bytea && !connect::is_of_bytes(*schema) => hex(text.as_bytes()).into(),
                    text => text,
                }),
                Err(reason) if is_avro && *to != SqlType::Bytea => return Err(reason.into()),
                _ => metadata.text(message, to, zone)?,
            }
            .into();
        }

        // The key fills what the row lacks of the primary key, and must agree with the rest.
        let mut named = None;
        let is_lacking = columns.message_key.iter().any(|&column| row[column].text().is_none());
        if is_lacking && !checks_keys {
            return Err("its value lacks the primary key, and its key is declared to be something else".into());
        } else if is_lacking || checks_keys && !columns.message_key.is_empty() && key != Ok(None) {
            let key = key.as_ref().map(Option::as_ref).transpose();
            let key = key.ok_or("it has no key, and its value lacks the primary key")?.map_err(Rejection::from);
            let key = key.and_then(|key| self.read_key(key, is_own)).map_err(|it| match it.demand {
                None if !is_lacking => other_key(&format!("its key can't be read: {}", it.reason), &self.columns),
                _ => it,
            })?;
            self.columns.complete_key(&mut row, &key);
            if doubts_spellings && !is_own {
                check_spelling(&key, &self.columns)?;
            }
            named = Some(key);
        }
        self.localize(&mut row)?;
        for other in former_key.iter_mut().chain(&mut named) {
            self.localize(other)?;
            self.columns.complete_key(other, &row);
        }
        let differs = |other: &&Vec<Cell>| self.columns.primary_key.iter().any(|&it| other[it] != row[it]);
        former_key.iter().filter(differs).for_each(|old| rows.push(index, old, -1));
        named.iter().filter(differs).for_each(|named| rows.require_key(index, named));
        rows.push(index, &row, diff);
        Ok(())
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

    /// A key of one column may be just its value.
    fn read_key<'a>(&mut self, (key, schema): &'a Part, is_own: bool) -> Result<Vec<Cell<'a>>, Rejection> {
        let (mut row, columns) = (self.columns.empty_row(), &mut self.columns);
        let is_object = key.trim_start().strip_prefix('{').is_some_and(|rest| rest.trim_start().starts_with('"'));
        let spellings = &self.layouts.of(*schema, is_own, columns)?.spellings;
        match (self.rules.syntax, &columns.message_key[..]) {
            (Syntax::Csv { .. }, &[only]) if !key.starts_with('"') => {
                row[only] = Cell::Text(key.trim_end_matches(['\r', '\n']).into());
            }
            (Syntax::Csv { delimiter }, all) => split(&mut self.record, key, delimiter, all, all.len(), &mut row)?,
            (Syntax::Json, &[only]) if !is_object => {
                let is_plain = matches!(spellings[only], Spelling::Text | Spelling::Json);
                row[only] = match (!is_plain).then(|| serde_json::from_str(key)) {
                    Some(Ok(value)) => spellings[only].text(value).map_err(|why| why.after("its key is"))?.into(),
                    _ => Cell::Text(unquoted(key)),
                };
            }
            _ => {
                let values = object(key)?;
                columns.fill(&mut row, &values, spellings)?;
                let has_all = columns.message_key.iter().all(|&column| row[column].text().is_some());
                if self.rules.checks_keys && !(has_all && values.0.len() == columns.message_key.len()) {
                    return Err(other_key("its key has other columns than the primary key", columns));
                }
            }
        }
        Ok(row)
    }
}

/// Producers choose a partition by a key's bytes. So where a type has several spellings of a value, only one can be trusted.
fn check_spelling(key: &Row, columns: &Columns) -> Result<(), Rejection> {
    let unusual = columns.message_key.iter().find_map(|&column| {
        let is_usual = |text: &str| match columns.item_type(column) {
            SqlType::Citext => text.to_lowercase() == text,
            SqlType::Uuid => text.len() == UUID_BYTES && !text.contains(char::is_uppercase),
            // Any sign after the date begins an offset.
            SqlType::Timestamp(TimeZone::With) => {
                let offset = text.split_once(':').and_then(|(_, time)| time.split_once(['+', '-']));
                offset.is_none_or(|(_, offset)| offset.bytes().all(|byte| b"0:".contains(&byte)))
            }
            SqlType::Numeric => !(text.contains('.') && text.ends_with('0')),
            _ => true,
        };
        key[column].text().filter(|text| !is_usual(text)).map(|text| (columns.table.schema.field(column).name(), text))
    });
    let Some((name, text)) = unusual else { return Ok(()) };
    let demand = format!(
        "Create the source with \"{name}\" as TEXT, so that each spelling is a row of its own. Or, if no key ever changes only \
        its spelling, or all spellings of a key go to one partition, {}.",
        columns.setting("one_spelling = true")
    );
    let reason = format!("its key has {text:.100}, which another partition may have in another spelling");
    Err(Rejection { reason, demand: Some(demand) })
}

fn other_key(reason: &str, columns: &Columns) -> Rejection {
    let demand = format!(
        "A message's key must be just the columns of the primary key, in the value's format. If it is not, but all the \
        messages of a row are in one partition, and none deletes by its key alone, {}.",
        columns.setting("message_key = 'other'")
    );
    Rejection { reason: reason.into(), demand: Some(demand) }
}

/// An object in which a name may come several times. What is not text is written as SQL writes bytes.
pub fn headers_as_json<'a>(headers: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> String {
    let text = |bytes: &[u8]| {
        str::from_utf8(bytes).ok().filter(|it| !it.contains('\0')).map_or_else(|| hex(bytes), str::to_owned)
    };
    let entries = headers.map(|(name, value)| format!("{}:{}", json!(text(name)), json!(value.map(text))));
    format!("{{{}}}", Vec::from_iter(entries).join(","))
}

impl Metadata {
    /// That of a column which no list declares.
    pub fn usual_type(self) -> &'static str {
        match self {
            Self::Key => "BYTEA",
            Self::Value | Self::Headers => "JSONB",
            Self::Partition => "INTEGER",
            Self::Offset => "BIGINT",
            Self::Time => "TIMESTAMPTZ",
        }
    }

    fn text<'a>(self, message: Message<'a>, to: &SqlType, zone: &Zone) -> Result<Option<Cow<'a, str>>, Reason> {
        Ok(match self {
            Self::Key if *to == SqlType::Bytea => message.key.map(|key| hex(key).into()),
            Self::Key => message.key.map(utf8).transpose()?.map(Cow::Borrowed),
            Self::Value => message.value.map(|value| hex(value).into()),
            Self::Headers => message.headers.map(utf8).transpose()?.map(Cow::Borrowed),
            Self::Partition => Some(message.partition.to_string().into()),
            Self::Offset => Some(message.offset.to_string().into()),
            Self::Time if to.is_integer() => message.time_ms.map(|ms| ms.to_string().into()),
            Self::Time => {
                message.time_ms.map(|ms| Unit::Millis.timestamp(ms, zone.is_utc())).transpose()?.map(Cow::Owned)
            }
        })
    }
}

/// The text of a key, which may be a string of JSON.
fn unquoted(key: &str) -> Cow<'_, str> {
    key.starts_with('"').then(|| serde_json::from_str(key).ok()).flatten().map_or(key.into(), Cow::Owned)
}

fn utf8(bytes: &[u8]) -> Result<&str, Reason> {
    let text = str::from_utf8(bytes).map_err(|error| format!("it is not UTF-8: {error}"))?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(text))
}

fn object(json: &str) -> Result<Object<'_>, Reason> {
    Object::parse(json).map_err(|error| format!("it is not one JSON object: {:.200}", error.to_string()))
}

/// Fills `columns`, or the `least` first of them, from one record of CSV. An empty field is NULL, and `""` is empty text.
fn split<'a>(
    record: &mut Record,
    text: &'a str,
    delimiter: u8,
    columns: &[usize],
    least: usize,
    row: &mut Row<'a>,
) -> Result<(), Reason> {
    let parsed = record.parse(text.as_bytes(), true, Dialect { delimiter, is_spaced: false });
    parsed.map_err(|why| format!("field {} is malformed: {why}", record.fields.len() + 1))?;
    if record.length_bytes < text.len() {
        return Err("it has more than one line of CSV".into());
    }
    if !(least..=columns.len()).contains(&record.fields.len()) {
        return Err(format!("it has {} fields, and should have {}", record.fields.len(), columns.len()));
    }
    for (field, &column) in record.fields.iter().zip(columns) {
        row[column] = (field.is_quoted || !field.span.is_empty()).then(|| value(text, field)).into();
    }
    Ok(())
}
