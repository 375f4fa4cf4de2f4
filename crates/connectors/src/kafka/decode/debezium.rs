//! Reads Debezium's events. Each replaces or deletes the row with its key, so one that is sent twice does no harm.
//!
//! Debezium writes dates, times and decimals as numbers and bytes. The schema in a message says in which unit. If it has
//! none, the unit is the one that Debezium chooses by default for a column of the table's own type.

use std::collections::HashMap;

use serde::Deserialize;
use sql::{Relation, SqlType};

use super::spelling::{Decimals, Spelling, Unit};
use super::{Columns, Reason, Row, object};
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
/// The key's and the value's, in a few versions.
const MAX_REMEMBERED_SCHEMAS: usize = 8;

/// How each column is written.
pub struct Schemas {
    without_schema: Vec<Spelling>,
    /// By the schema's text.
    recent: Vec<(String, Vec<Spelling>)>,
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

impl Schemas {
    pub fn new(table: &Relation, decimals: Option<Decimals>) -> Self {
        let columns = table.schema.fields().iter();
        let usual = columns.map(|it| usual_spelling(&SqlType::of_field(it), table.type_modifier(it.name()), decimals));
        Self { without_schema: usual.collect(), recent: Vec::new() }
    }

    /// Fills `row`, and gives its count.
    pub fn read_change<'a>(&mut self, json: &'a str, columns: &mut Columns, row: &mut Row<'a>) -> Result<i64, Reason> {
        let (event, spellings) = self.open(json, &columns.table)?;
        let (part, diff) = match event.get("op").map(|op| op.get()) {
            Some("\"c\"" | "\"r\"" | "\"u\"") => ("after", 1),
            Some("\"d\"") => ("before", -1),
            Some("\"t\"") => return Err("it says that the table was truncated, which a source can't follow".into()),
            _ => return Err("it is not one of Debezium's changes: it has no \"op\" of c, r, u or d".into()),
        };
        let values = match event.get(part) {
            Some(values) => object(values.get())?,
            None if diff > 0 => return Err("it has no \"after\"".into()),
            None => return Ok(diff),
        };
        for (Key(name), _) in values.0.iter().filter(|(_, value)| is_placeholder(value.get())) {
            if columns.position(name, 0).is_some_and(|column| diff > 0 || columns.primary_key.contains(&column)) {
                return Err(format!(
                    "it lacks the value of \"{name}\"; set REPLICA IDENTITY FULL on the upstream table"
                ));
            }
        }
        columns.fill(row, values, spellings)?;
        for column in (0..row.len()).filter(|column| diff < 0 && !columns.primary_key.contains(column)) {
            row[column] = None;
        }
        Ok(diff)
    }

    pub fn read_key<'a>(&mut self, json: &'a str, columns: &mut Columns, row: &mut Row<'a>) -> Result<(), Reason> {
        let (key, spellings) = self.open(json, &columns.table)?;
        columns.fill(row, key, spellings)
    }

    /// The payload of a key or a value, and how its columns are written.
    fn open<'a>(&mut self, json: &'a str, table: &Relation) -> Result<(Object<'a>, &[Spelling]), Reason> {
        let whole = object(json)?;
        let (Some(payload), 1 | 2) = (whole.get("payload").filter(|it| it.get().starts_with('{')), whole.0.len())
        else {
            return Ok((whole, &self.without_schema));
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
        for field in &of_row.fields {
            if let Some(column) = position_of(&table.schema, &field.field) {
                spellings[column] = field.spelling(&SqlType::of_field(table.schema.field(column)));
            }
        }
        self.recent.truncate(MAX_REMEMBERED_SCHEMAS - 1);
        self.recent.insert(0, (text.to_owned(), spellings));
        Ok((payload, &self.recent[0].1))
    }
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
            ("Time", ..) => Spelling::Time(Unit::Millis),
            ("MicroTime", ..) => Spelling::Time(Unit::Micros),
            ("NanoTime", ..) => Spelling::Time(Unit::Nanos),
            ("MicroDuration", ..) => Spelling::Duration(Unit::Micros),
            (.., SqlType::Char) => Spelling::Padded,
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
