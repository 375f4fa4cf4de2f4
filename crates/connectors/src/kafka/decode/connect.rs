//! Kafka Connect's schemas, whose names mark how a value is written: as a count of days, a scaled number, a document in text.
//!
//! One comes around a message in JSON, or is made from Avro's. Its marks mean the same in every format and envelope.
//! Unless they are told not to, Connect's converters write an optional field's default in place of its NULL. So that value is
//! stored only once it is declared to be true. In an event without a schema, it could be any value.

use std::collections::HashMap;

use serde::Deserialize;
use serde_json::value::RawValue;
use sql::{Kind, SqlType};

use super::columns::Columns;
use super::encodings::{Encodings, is_decimal};
use super::rows::Row;
use super::spelling::{Spelling, Unit};
use super::{Reason, Rejection, Role, TIMESTAMP, object};

/// The key's and the value's, in some versions.
const MAX_REMEMBERED_SCHEMAS: usize = 32;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Schema {
    r#type: String,
    name: String,
    field: String,
    optional: bool,
    default: Option<Box<RawValue>>,
    /// For one of Avro's: whether its default is written otherwise than its values.
    is_default_encoded: bool,
    fields: Vec<Schema>,
    items: Option<Box<Schema>>,
    parameters: HashMap<String, String>,
}

/// How a message writes each column.
pub struct Layout {
    pub spellings: Vec<Spelling>,
    /// The arrays for whose unchanged long values Debezium may send NULL.
    pub without_placeholder: Vec<usize>,
    /// The columns in which a value may stand for NULL, each with the text of that value, or `None` if it could be any.
    defaults: Vec<(usize, Option<String>)>,
    /// Whether it is one of Debezium's rows, whose event has been taken off.
    pub is_unwrapped: bool,
}

pub struct Layouts {
    encodings: Encodings,
    is_debezium: bool,
    without_schema: Layout,
    /// That of the events of our own sinks.
    own: Layout,
    /// By the schema's text.
    recent: Vec<(String, Layout)>,
}

/// The payload and the schema, if `json` is Connect's wrapper.
pub fn unwrapped<'a>(json: &'a str, role: Role, columns: &mut Columns) -> Option<(Option<&'a str>, Option<&'a str>)> {
    let is_its_key = |key: &str| matches!(key, "schema" | "payload");
    let first_key = &json[json.bytes().position(|byte| byte == b'"')? + 1..];
    (first_key.starts_with("schema\"") || first_key.starts_with("payload\"")).then_some(())?;
    let whole = object(json).ok().filter(|it| it.0.len() == 2 && it.0.iter().all(|(key, _)| is_its_key(&key.0)))?;
    let [payload, schema] = ["payload", "schema"].map(|key| whole.get(key).map(|it| it.get()));
    // A table may take the payload whole, in a column of that name. A null one is no row even so, unless the table takes both.
    let is_row = role == Role::Row && (payload.is_some() || columns.position("schema", 0).is_some());
    if let Some(column) = columns.position("payload", 0).filter(|_| is_row) {
        object(payload?).ok()?.0.iter().find(|(key, _)| columns.position(&key.0, 0) == Some(column))?;
    }
    schema.is_none_or(|it| it.starts_with('{')).then_some((payload, schema))
}

pub fn is_of_bytes(schema: Option<&str>) -> bool {
    schema.and_then(|it| serde_json::from_str::<Schema>(it).ok()).is_some_and(|it| it.r#type == "bytes")
}

impl Layouts {
    pub fn new(encodings: Encodings, is_debezium: bool, columns: &Columns) -> Self {
        let own = Layout::new(&Schema::default(), &Encodings::default(), false, true, columns);
        Self {
            without_schema: Layout::new(&Schema::default(), &encodings, is_debezium, is_debezium, columns),
            own: Layout { without_placeholder: Vec::new(), ..own },
            recent: Vec::new(),
            encodings,
            is_debezium,
        }
    }

    pub fn of(&mut self, schema: Option<&str>, is_own: bool, columns: &Columns) -> Result<&Layout, Reason> {
        let Some(text) = schema else { return Ok(if is_own { &self.own } else { &self.without_schema }) };
        if let Some(known) = self.recent.iter().position(|(known, _)| known == text) {
            return Ok(&self.recent[known].1);
        }
        let schema: Schema = serde_json::from_str(text).map_err(|error| format!("its schema is not valid: {error}"))?;
        let after = schema.fields.iter().find(|it| self.is_debezium && it.field == "after" && it.r#type == "struct");
        let layout =
            Layout::new(after.unwrap_or(&schema), &self.encodings, self.is_debezium, self.is_debezium, columns);
        self.recent.truncate(MAX_REMEMBERED_SCHEMAS - 1);
        self.recent.insert(0, (text.to_owned(), layout));
        Ok(&self.recent[0].1)
    }
}

impl Layout {
    fn new(row: &Schema, encodings: &Encodings, is_debezium: bool, is_event: bool, columns: &Columns) -> Self {
        let (table, unknown) = (&columns.table, Schema::default());
        let mut layout = Self {
            spellings: Vec::new(),
            without_placeholder: Vec::new(),
            defaults: Vec::new(),
            is_unwrapped: !is_event && row.name.ends_with(".Value"),
        };
        for (column, to) in columns.types.iter().enumerate() {
            let exact = row.fields.iter().rfind(|it| it.field == *table.schema.field(column).name());
            let alike = || row.fields.iter().find(|it| columns.named(&it.field) == Some(column));
            // A key of one column may be just its value.
            let bare = (row.fields.is_empty() && columns.message_key == [column]).then_some(row);
            let field = exact.or_else(alike).or(bare).unwrap_or(&unknown);
            let (item, to_item) = (field.items.as_deref().unwrap_or(field), columns.item_type(column));
            let mut spelling = match if to.item().is_some() { item } else { field } {
                it if it.mark() == "MicroDuration" && !to_item.is_numeric() => encodings.of_interval(column, columns),
                it => it.spelling(to_item).unwrap_or_else(|| encodings.spelling(column, is_debezium, columns)),
            };
            // Whatever has a schema, or is our own, marks its documents.
            if matches!(&spelling, Spelling::Undeclared(inner, _) if **inner == Spelling::Json)
                && (is_event || !field.r#type.is_empty())
            {
                spelling = Spelling::Json;
            }
            // Some of Debezium's modes write an upstream's `TIMESTAMP` as an instant.
            let is_local = is_event && !table.zone().is_utc() && field.mark() != "ZonedTimestamp";
            if *to == TIMESTAMP && (is_local || field.mark() == "IsoTimestamp") {
                spelling = Spelling::Zoneless(spelling.into());
            }
            layout.spellings.push(if to.item().is_some() { Spelling::Array(spelling.into()) } else { spelling });
            let is_in_key = table.kind == Kind::UpsertTable && columns.primary_key.contains(&column);
            let may_be_null = table.schema.field(column).is_nullable() && !is_in_key && columns.is_filled(column);
            if may_be_null && is_debezium && row.r#type.is_empty() {
                layout.defaults.push((column, None));
            } else if let Some(default) = field.default.as_ref().filter(|_| may_be_null && field.optional) {
                let default = serde_json::from_str(default.get()).ok().filter(|_| !field.is_default_encoded);
                let text = default.and_then(|it| layout.spellings[column].text(it).ok()?);
                layout.defaults.push((column, text.map(String::from)));
            }
            if (to.item().is_some() || field.items.is_some()) && !item.has_placeholder(to_item) {
                layout.without_placeholder.push(column);
            }
        }
        layout
    }

    /// Fails if `row` has a value that may stand for NULL.
    pub fn check_defaults(&self, row: &Row, keeps_nulls: bool, columns: &Columns) -> Result<(), Rejection> {
        let doubted = self.defaults.iter().filter(|_| !keeps_nulls).find_map(|(column, default)| {
            let text = row[*column].text().filter(|text| default.as_ref().is_none_or(|it| it == text))?;
            Some((columns.table.schema.field(*column).name(), text))
        });
        let Some((name, text)) = doubted else { return Ok(()) };
        let reason =
            format!("column \"{name}\" has {text:.100}, which may be the default that Kafka Connect sends for NULL");
        let demand = format!(
            "If the converter has replace.null.with.default=false, or for Avro ignore.default.for.nullables=true, or if no \
            upstream column with a default is ever NULL, {}. Otherwise set the converter so, declare the same, and have \
            Debezium take a new snapshot.",
            columns.setting("keeps_nulls = true")
        );
        Err(Rejection { reason, demand: Some(demand) })
    }
}

impl Schema {
    fn mark(&self) -> &str {
        let is_known = ["io.debezium.", "org.apache.kafka.connect."].iter().any(|it| self.name.starts_with(it));
        self.name.rsplit('.').next().filter(|_| is_known).unwrap_or_default()
    }

    /// `None` if it says nothing that bears on a column of this type.
    fn spelling(&self, to: &SqlType) -> Option<Spelling> {
        Some(match (self.mark(), self.r#type.as_str()) {
            ("Decimal" | "VariableScaleDecimal", _) => {
                Spelling::Decimal { scale: self.parameters.get("scale").and_then(|it| it.parse().ok()).unwrap_or(0) }
            }
            ("Json", _) => Spelling::Text,
            _ if matches!(to, SqlType::Json | SqlType::Jsonb | SqlType::Char) => return None,
            (_, kind) if to.is_numeric() || is_decimal(to) => {
                (!matches!(kind, "" | "bytes")).then_some(Spelling::Text)?
            }
            ("Date", _) => Spelling::Days,
            ("Timestamp", _) => Spelling::Timestamp(Unit::Millis),
            ("MicroTimestamp" | "ZonedTimestamp", _) => Spelling::Timestamp(Unit::Micros),
            ("NanoTimestamp", _) => Spelling::Timestamp(Unit::Nanos),
            ("Time", _) => Spelling::Time(Unit::Millis),
            ("MicroTime", _) => Spelling::Time(Unit::Micros),
            ("NanoTime", _) => Spelling::Time(Unit::Nanos),
            (_, "bytes") if !matches!(to, SqlType::Opaque(_)) => Spelling::Bytes,
            _ => return None,
        })
    }

    /// For an array of these, in a column of `to`. Without a schema, an integer may be a `SMALLINT`, which has none.
    fn has_placeholder(&self, to: &SqlType) -> bool {
        use SqlType::{Bytea, Date, Json, Jsonb, Text, Uuid, Varchar};
        match (self.mark(), self.r#type.as_str()) {
            ("" | "Json" | "Uuid", "" | "string" | "bytes") => {
                matches!(to, Bytea | Date | Json | Jsonb | Text | Uuid | Varchar)
            }
            ("" | "Date", "int32" | "int64") => true,
            _ => false,
        }
    }
}
