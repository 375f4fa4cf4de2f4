//! What an Avro schema says about the bytes of a value. Defaults, aliases and orders don't bear on that, and are passed over.

use std::collections::HashMap;

use serde_json::Value;

use crate::kafka::decode::Reason;
use crate::kafka::decode::spelling::Unit;

/// Types refer to each other by their positions here, since a record may contain itself.
pub struct Schema {
    pub types: Vec<Type>,
    pub root: usize,
}

pub enum Type {
    Null,
    Boolean,
    Integer,
    Float,
    Double,
    String,
    /// With a fixed length, or else with one before each value.
    Bytes(Option<usize>, Content),
    Date,
    Time(Unit),
    Timestamp {
        unit: Unit,
        is_local: bool,
    },
    /// An integer that only its `connect.name` calls a time, or a timestamp.
    Count {
        unit: Unit,
        is_timestamp: bool,
    },
    /// The same for a date.
    Days,
    Enum(Vec<String>),
    Array(usize),
    Map(usize),
    Union(Vec<usize>),
    Record(Vec<(String, usize)>),
}

#[derive(Clone, Copy)]
pub enum Content {
    Plain,
    Decimal { scale: i32 },
    Uuid,
    Duration,
}

#[derive(Default)]
struct Parser {
    types: Vec<Type>,
    by_full_name: HashMap<String, usize>,
}

impl Schema {
    pub fn parse(json: &str) -> Result<Self, Reason> {
        let mut parser = Parser::default();
        let root = parser.add(&serde_json::from_str(json).map_err(|error| error.to_string())?, "")?;
        Ok(Self { types: parser.types, root })
    }

    /// Whether each value is plain bytes, or null.
    pub fn is_of_bytes(&self) -> bool {
        let is_bytes = |position: &usize| matches!(self.types[*position], Type::Null | Type::Bytes(_, Content::Plain));
        if let Type::Union(variants) = &self.types[self.root] {
            variants.iter().all(is_bytes)
        } else {
            is_bytes(&self.root)
        }
    }
}

impl Parser {
    /// Gives the type's position.
    fn add(&mut self, json: &Value, namespace: &str) -> Result<usize, Reason> {
        if let Value::Array(variants) = json {
            let variants = variants.iter().map(|it| self.add(it, namespace)).collect::<Result<_, _>>()?;
            return Ok(self.push(Type::Union(variants)));
        }
        let Some(kind) = json.as_str().or(json["type"].as_str()) else {
            return self.add(json.get("type").ok_or("a type is missing")?, namespace);
        };
        let timestamp = |unit, is_local| Type::Timestamp { unit, is_local };
        let parsed = match (kind, json["logicalType"].as_str().unwrap_or_default()) {
            ("null", _) => Type::Null,
            ("boolean", _) => Type::Boolean,
            ("int", "date") => Type::Date,
            ("int", "time-millis") => Type::Time(Unit::Millis),
            ("long", "time-micros") => Type::Time(Unit::Micros),
            ("long", "timestamp-millis") => timestamp(Unit::Millis, false),
            ("long", "timestamp-micros") => timestamp(Unit::Micros, false),
            ("long", "timestamp-nanos") => timestamp(Unit::Nanos, false),
            ("long", "local-timestamp-millis") => timestamp(Unit::Millis, true),
            ("long", "local-timestamp-micros") => timestamp(Unit::Micros, true),
            ("long", "local-timestamp-nanos") => timestamp(Unit::Nanos, true),
            ("int" | "long", _) => integer(json),
            ("float", _) => Type::Float,
            ("double", _) => Type::Double,
            ("string", _) => Type::String,
            ("bytes", _) => bytes(json, None)?,
            ("array", _) => Type::Array(self.add(&json["items"], namespace)?),
            ("map", _) => Type::Map(self.add(&json["values"], namespace)?),
            ("record" | "error" | "enum" | "fixed", _) if json.is_object() => {
                return self.add_named(json, kind, namespace);
            }
            (name, _) => {
                let found = self.by_full_name.get(&full_name(name, namespace)).or(self.by_full_name.get(name));
                return found.copied().ok_or_else(|| format!("it does not define the type \"{name:.100}\""));
            }
        };
        Ok(self.push(parsed))
    }

    fn add_named(&mut self, json: &Value, kind: &str, namespace: &str) -> Result<usize, Reason> {
        let name = full_name(&text(&json["name"])?, json["namespace"].as_str().unwrap_or(namespace));
        let namespace = name.rsplit_once('.').map_or("", |(namespace, _)| namespace);
        let position = self.push(Type::Null);
        self.by_full_name.insert(name.clone(), position);
        let list = |key| json[key].as_array().ok_or_else(|| format!("\"{name:.100}\" has no {key}"));
        self.types[position] = match kind {
            "fixed" => bytes(json, Some(json["size"].as_u64().ok_or("a size is missing")? as usize))?,
            "enum" => Type::Enum(list("symbols")?.iter().map(text).collect::<Result<_, _>>()?),
            _ => {
                let field = |it: &Value| Ok((text(&it["name"])?, self.add(&it["type"], namespace)?));
                Type::Record(list("fields")?.iter().map(field).collect::<Result<_, Reason>>()?)
            }
        };
        Ok(position)
    }

    fn push(&mut self, new: Type) -> usize {
        self.types.push(new);
        self.types.len() - 1
    }
}

fn integer(json: &Value) -> Type {
    let name = json["connect.name"].as_str().and_then(|name| name.strip_prefix("io.debezium.time."));
    let Some((prefix, rest @ ("" | "stamp"))) = name.and_then(|name| name.split_once("Time")) else {
        return if name == Some("Date") { Type::Days } else { Type::Integer };
    };
    let unit = match prefix {
        "" => Unit::Millis,
        "Micro" => Unit::Micros,
        "Nano" => Unit::Nanos,
        _ => return Type::Integer,
    };
    Type::Count { unit, is_timestamp: !rest.is_empty() }
}

fn bytes(json: &Value, length: Option<usize>) -> Result<Type, Reason> {
    let content = match (json["logicalType"].as_str(), length) {
        (Some("decimal"), _) => {
            let scale = json.get("scale").map_or(Some(0), |scale| scale.as_i64()?.try_into().ok());
            Content::Decimal { scale: scale.ok_or("a decimal's scale is no integer")? }
        }
        (Some("uuid"), Some(16)) => Content::Uuid,
        (Some("duration"), Some(12)) => Content::Duration,
        _ => Content::Plain,
    };
    Ok(Type::Bytes(length, content))
}

fn full_name(name: &str, namespace: &str) -> String {
    if name.contains('.') || namespace.is_empty() { name.to_owned() } else { format!("{namespace}.{name}") }
}

fn text(json: &Value) -> Result<String, Reason> {
    Ok(json.as_str().ok_or("a name is missing")?.to_owned())
}
