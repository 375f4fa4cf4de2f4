//! Reads Debezium's events. Each replaces or deletes the row with its key, so one that is sent twice does no harm.
//!
//! Debezium writes dates, times and decimals as numbers and bytes. The schema in a message says in which unit. If it has
//! none, the unit is the one that Debezium chooses by default for a column of the table's own type.

use std::collections::HashMap;
use std::sync::Arc;

use serde::Deserialize;
use sql::{Error, Relation, SqlType};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::columns::Columns;
use super::rows::{Cell, Row};
use super::spelling::{Decimals, Spelling, Unit};
use super::{Reason, object};
use crate::format::json::{Key, Object};
use crate::format::position_of;

/// Stands for a long value that an update left alone, and that PostgreSQL therefore did not log. These are its forms, without
/// JSON's quotes and brackets: in text, `hstore`, bytes, Avro's bytes, an array of integers or dates, and one of UUIDs.
const PLACEHOLDERS: [&str; 6] = [
    "__debezium_unavailable_value",
    "__debezium_unavailable_value:__debezium_unavailable_value",
    "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==",
    "x5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
    "95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101",
    "b68a35a7-17ad-35b3-af2a-ae46edb4545a",
];
/// Of the types that are only stored, those that Debezium sends as text.
const SENT_AS_TEXT: &str =
    "daterange hstore int4range int8range ltree macaddr macaddr8 numrange timetz tsrange tstzrange tsvector xml";
/// Debezium's default for `money.fraction.digits`.
const MONEY_SCALE: i32 = 2;
/// How `source` starts in the events of a sink of ours, which has values in plain JSON.
const OWN_SOURCE: &str = r#"{"connector":"deltrie""#;
/// The key's and the value's, in a few versions.
const MAX_REMEMBERED_SCHEMAS: usize = 8;
/// What PostgreSQL leaves in a row of a value that it stores apart.
const POINTER_BYTES: usize = 18;
pub const ARRAY_HEADER_BYTES: usize = 32;
/// A replica identity comes as an old row even if it has not changed, if one of its values is stored apart.
const MIN_LONG_KEY_BYTES: usize = 128;

/// How each column is written.
pub struct Schemas {
    without_schema: Vec<Spelling>,
    plain: Vec<Spelling>,
    without_placeholder: Arc<[usize]>,
    /// By the schema's text.
    recent: Vec<(String, Vec<Spelling>)>,
}

/// What an event says besides its row.
pub struct Change<'a> {
    pub diff: i64,
    /// The primary key that an updated row had before.
    pub former_key: Option<Vec<Cell<'a>>>,
    pub doubt: Option<Doubt>,
}

/// An update with NULLs that may stand for values which it left alone.
pub struct Doubt {
    /// Their columns.
    pub nulls: Vec<usize>,
    /// Without one, the upstream surely lacks `REPLICA IDENTITY FULL`.
    pub has_old_row: bool,
    /// About how much of the upstream's row is in the columns that we don't have.
    pub undeclared_bytes: usize,
    /// Only a repeat of the event has the same. `None` if it does not say where in the upstream's log it is.
    pub digest: Option<u64>,
    /// The changed columns with their old values, unless those are NULL. `None` if they can't show that the old row is whole.
    pub replaced: Option<Vec<(usize, String)>>,
}

/// One of Kafka Connect's schemas.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Schema {
    r#type: String,
    name: String,
    field: String,
    fields: Vec<Schema>,
    items: Option<Box<Schema>>,
    parameters: HashMap<String, String>,
}

pub fn check_columns(table: &Relation) -> sql::Result<()> {
    for field in table.schema.fields() {
        let to = SqlType::of_field(field);
        if usual_spelling(to.item().unwrap_or(&to), None, None) == Spelling::Unknown {
            return Err(Error::unsupported(format!("Debezium's encoding of {to}, for column \"{}\",", field.name()))
                .with_hint("Leave the column out, or declare it as what Debezium sends: BOOLEAN, BYTEA or JSONB."));
        }
    }
    Ok(())
}

/// The columns for whose unchanged long values it may send NULL. An array of integers may be one of `SMALLINT`s upstream.
pub fn without_placeholder(table: &Relation) -> impl Iterator<Item = usize> {
    (0..table.schema.fields().len()).filter(|&column| {
        use SqlType::{Bytea, Date, Text, Uuid, Varchar};
        let to = SqlType::of_field(table.schema.field(column));
        to.item().is_some_and(|item| !matches!(item, Bytea | Date | Text | Uuid | Varchar))
    })
}

impl Schemas {
    pub fn new(table: &Relation, decimals: Option<Decimals>) -> Self {
        let columns = table.schema.fields().iter();
        let usual = columns.map(|it| usual_spelling(&SqlType::of_field(it), table.type_modifier(it.name()), decimals));
        let plain = table.schema.fields().iter().map(|it| Spelling::plain(&SqlType::of_field(it)));
        let without_placeholder = without_placeholder(table).collect();
        let (mut without_schema, mut plain) = (Vec::from_iter(usual), Vec::from_iter(plain));
        // Some of Debezium's modes write an upstream's `TIMESTAMP` as an instant.
        for column in super::local_columns(table) {
            for spellings in [&mut without_schema, &mut plain] {
                spellings[column] = Spelling::Zoneless(spellings[column].clone().into());
            }
        }
        Self { without_schema, plain, without_placeholder, recent: Vec::new() }
    }

    /// Fills `row`. `moves_key` says that a deletion is the first half of an update of the primary key.
    pub fn read_change<'a>(
        &mut self,
        json: &'a str,
        moves_key: bool,
        columns: &mut Columns,
        row: &mut Row<'a>,
    ) -> Result<Change<'a>, Reason> {
        let without_placeholder = self.without_placeholder.clone();
        let (event, spellings) = self.open(json, &columns.table)?;
        let mut before = columns.empty_row();
        let mut fill = |part, row: &mut Row<'a>| {
            let mut values = match event.get(part) {
                Some(values) => object(values.get())?,
                None if part == "after" => return Err("it has no \"after\"".into()),
                None => return Ok(()),
            };
            if part == "before" {
                values.0.retain(|(Key(name), _)| {
                    columns.position(name, 0).is_some_and(|it| columns.primary_key.contains(&it))
                });
            }
            let mut lacking = values.0.iter().filter(|(_, value)| is_placeholder(value.get()));
            if let Some((Key(name), _)) = lacking.find(|(Key(name), _)| columns.position(name, 0).is_some()) {
                return Err(format!(
                    "it lacks the value of \"{name}\"; set REPLICA IDENTITY FULL on the upstream table"
                ));
            }
            columns.fill(row, &values, spellings)
        };
        let change = |diff| Change { diff, former_key: None, doubt: None };
        match event.get("op").map(|op| op.get()) {
            Some("\"c\"" | "\"r\"") => fill("after", row).map(|()| change(1)),
            Some("\"u\"") => {
                fill("after", row).and(fill("before", &mut before))?;
                let nulls = without_placeholder.iter().copied().filter(|&it| row[it] == Cell::Null).collect();
                Ok(Change { diff: 1, former_key: Some(before), doubt: Doubt::of(&event, nulls, columns, spellings)? })
            }
            // The second half may go to another partition, and passes for an insertion.
            Some("\"d\"") if moves_key => {
                fill("before", row)?;
                Ok(Change { doubt: Doubt::of(&event, without_placeholder.to_vec(), columns, spellings)?, ..change(-1) })
            }
            Some("\"d\"") => fill("before", row).map(|()| change(-1)),
            Some("\"t\"") => Err("it says that the table was truncated, which a source can't follow".into()),
            _ => Err("it is not one of Debezium's changes: it has no \"op\" of c, r, u or d".into()),
        }
    }

    pub fn read_key<'a>(&mut self, json: &'a str, columns: &mut Columns, row: &mut Row<'a>) -> Result<(), Reason> {
        let (key, spellings) = self.open(json, &columns.table)?;
        columns.fill(row, &key, spellings)
    }

    /// The payload of a key or a value, and how its columns are written.
    fn open<'a>(&mut self, json: &'a str, table: &Relation) -> Result<(Object<'a>, &[Spelling]), Reason> {
        let whole = object(json)?;
        let (Some(payload), 1 | 2) = (whole.get("payload").filter(|it| it.get().starts_with('{')), whole.0.len())
        else {
            let is_own = whole.get("source").is_some_and(|source| source.get().starts_with(OWN_SOURCE));
            return Ok((whole, if is_own { &self.plain } else { &self.without_schema }));
        };
        let payload = object(payload.get())?;
        let Some(text) = whole.get("schema").map(|schema| schema.get()) else {
            return Ok((payload, &self.without_schema));
        };
        if let Some(known) = self.recent.iter().position(|(known, _)| known == text) {
            return Ok((payload, &self.recent[known].1));
        }
        let schema: Schema = serde_json::from_str(text).map_err(|error| format!("its schema is not valid: {error}"))?;
        let of_row = schema.fields.iter().find(|it| it.field == "after" && it.r#type == "struct").unwrap_or(&schema);
        let mut spellings = self.without_schema.clone();
        // A field with just a column's name comes last, and so counts.
        let (exact, others): (Vec<_>, Vec<_>) =
            of_row.fields.iter().partition(|it| table.schema.column_with_name(&it.field).is_some());
        for field in others.into_iter().chain(exact) {
            if let Some(column) = position_of(&table.schema, &field.field) {
                spellings[column] = field.spelling(&SqlType::of_field(table.schema.field(column)));
            }
        }
        self.recent.truncate(MAX_REMEMBERED_SCHEMAS - 1);
        self.recent.insert(0, (text.to_owned(), spellings));
        Ok((payload, &self.recent[0].1))
    }
}

impl Doubt {
    fn of(
        event: &Object,
        mut nulls: Vec<usize>,
        columns: &mut Columns,
        spellings: &[Spelling],
    ) -> Result<Option<Self>, Reason> {
        if nulls.is_empty() {
            return Ok(None);
        }
        let part = |name| event.get(name).map(|values| object(values.get())).transpose();
        let (before, after) = (part("before")?, part("after")?);
        let mut replaced =
            before.as_ref().zip(after.as_ref()).filter(|(old, new)| old.0.len() == new.0.len()).map(|_| Vec::new());
        let old_values = before.iter().flat_map(|it| &it.0).enumerate();
        for (index, (Key(name), old)) in old_values.filter(|(_, (_, old))| old.get() != "null") {
            let column = columns.position(name, index);
            // An update that has a column's old value has its new one too.
            nulls.retain(|&it| Some(it) != column);
            let new = after.as_ref().and_then(|it| it.0.get(index)).filter(|(Key(same), _)| same == name);
            if old.get().len() >= MIN_LONG_KEY_BYTES || new.is_none_or(|(_, new)| new.get() != old.get()) {
                let column = column.filter(|&it| !columns.table.is_generated(it));
                match (&mut replaced, column.and_then(|it| Some((it, spellings[it].text(old).ok()??.into_owned())))) {
                    (Some(all), Some(value)) => all.push(value),
                    _ => replaced = None,
                }
            }
        }
        if nulls.is_empty() {
            return Ok(None);
        }
        let size = |json: &str| match json.as_bytes().first() {
            Some(b'[' | b'{') => ARRAY_HEADER_BYTES + json.len().max(size_of::<i64>() * json.split(',').count()),
            Some(b'"') => json.len(),
            Some(b'n') => POINTER_BYTES,
            _ => size_of::<i64>(),
        };
        let has_old_row = before.is_some();
        let row = after.or(before);
        let values = row.iter().flat_map(|it| &it.0).enumerate();
        let undeclared = values.filter(|(index, (Key(name), _))| columns.position(name, *index).is_none());
        Ok(Some(Self {
            nulls,
            has_old_row,
            undeclared_bytes: undeclared.map(|(_, (_, value))| size(value.get())).sum(),
            digest: digest(event),
            replaced: replaced.filter(|it| !it.is_empty()),
        }))
    }
}

/// A server that replaces the upstream has the same places in its log, but not at the same times.
fn digest(event: &Object) -> Option<u64> {
    let source = object(event.get("source")?.get()).ok()?;
    let place = [source.get("lsn")?, source.get("ts_ms")?];
    let parts = place.into_iter().chain(["before", "after"].into_iter().filter_map(|part| event.get(part)));
    Some(parts.fold(0, |digest, part| xxh3_64_with_seed(part.get().as_bytes(), digest)))
}

fn is_placeholder(json: &str) -> bool {
    let bare = json.bytes().filter(|byte| !br#"[]{}"\ "#.contains(byte));
    PLACEHOLDERS.iter().any(|placeholder| json.len() > placeholder.len() && bare.clone().eq(placeholder.bytes()))
}

impl Schema {
    fn spelling(&self, to: &SqlType) -> Spelling {
        let is_ours = ["io.debezium.", "org.apache.kafka.connect."].iter().any(|prefix| self.name.starts_with(prefix));
        let name = self.name.rsplit('.').next().filter(|_| is_ours).unwrap_or_default();
        match (name, self.r#type.as_str(), to) {
            ("Decimal" | "VariableScaleDecimal", ..) => {
                let scale = self.parameters.get("scale").and_then(|scale| scale.parse().ok());
                Spelling::Decimal { scale: scale.unwrap_or(0), is_certain: true }
            }
            _ if to.is_integer() => Spelling::Text,
            ("Date", ..) => Spelling::Days,
            ("Timestamp", ..) => Spelling::Timestamp(Unit::Millis),
            ("MicroTimestamp" | "ZonedTimestamp", ..) => Spelling::Timestamp(Unit::Micros),
            ("NanoTimestamp", ..) => Spelling::Timestamp(Unit::Nanos),
            ("IsoTimestamp", ..) if *to == super::TIMESTAMP => Spelling::Zoneless(Spelling::Text.into()),
            ("Time", ..) => Spelling::Time(Unit::Millis),
            ("MicroTime", ..) => Spelling::Time(Unit::Micros),
            ("NanoTime", ..) => Spelling::Time(Unit::Nanos),
            ("MicroDuration", ..) => Spelling::Duration(Unit::Micros),
            (.., SqlType::Char | SqlType::Opaque(_)) => usual_spelling(to, None, Some(Decimals::Text)),
            (_, "bytes", _) => Spelling::Bytes,
            (_, "array", SqlType::Array(item)) => {
                Spelling::Array(self.items.as_ref().map_or(Spelling::Text, |items| items.spelling(item)).into())
            }
            _ => Spelling::Text,
        }
    }
}

fn usual_spelling(to: &SqlType, type_modifier: Option<i32>, decimals: Option<Decimals>) -> Spelling {
    let unit = if type_modifier.is_some_and(|places| places <= 3) { Unit::Millis } else { Unit::Micros };
    let decimal = |scale| Spelling::Decimal { scale, is_certain: decimals.is_some() };
    match to {
        SqlType::Decimal(..) | SqlType::Numeric if decimals == Some(Decimals::Text) => Spelling::Text,
        SqlType::Decimal(_, scale) => decimal((*scale).into()),
        // The scale is in the last 11 bits, with its sign.
        SqlType::Numeric => decimal(type_modifier.map_or(0, |modifier| (modifier - 4) << 21 >> 21)),
        SqlType::Opaque(name) => match &**name {
            "money" if decimals != Some(Decimals::Text) => decimal(MONEY_SCALE),
            name if name == "money" || SENT_AS_TEXT.split(' ').any(|known| known == name) => Spelling::Text,
            _ => Spelling::Unknown,
        },
        SqlType::Char => Spelling::Padded,
        SqlType::Bytea => Spelling::Bytes,
        SqlType::Date => Spelling::Days,
        SqlType::Time => Spelling::Time(unit),
        SqlType::Timestamp(_) => Spelling::Timestamp(unit),
        SqlType::Interval => Spelling::Duration(Unit::Micros),
        SqlType::Array(item) => Spelling::Array(usual_spelling(item, type_modifier, decimals).into()),
        _ => Spelling::Text,
    }
}
