//! What an Avro schema says about the bytes of a value. Defaults, aliases and orders don't bear on that, and are passed over.

use std::collections::HashMap;

use serde_json::{Value, json};

use crate::kafka::decode::Reason;
use crate::kafka::decode::spelling::Unit;

/// Types refer to each other by their positions here, since a record may contain itself.
pub struct Schema {
    pub types: Vec<Type>,
    pub root: usize,
    /// The JSON of Connect's schema for the same values, as far as columns need it.
    pub connect: String,
    /// As the parser has them.
    pub marks: HashMap<usize, (String, Value)>,
}

pub enum Type {
    Null,
    Boolean,
    /// With Connect's name for its width.
    Integer(&'static str),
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
    /// The name and the parameters that Connect has given a type.
    marks: HashMap<usize, (String, Value)>,
    /// The default that it has given one.
    defaults: HashMap<usize, Value>,
}

impl Schema {
    pub fn parse(json: &str) -> Result<Self, Reason> {
        let mut parser = Parser::default();
        let root = parser.add(&serde_json::from_str(json).map_err(|error| error.to_string())?, "")?;
        Ok(Self { connect: parser.connect(root, "", 0).to_string(), types: parser.types, marks: parser.marks, root })
    }
}

impl Parser {
    /// Gives the type's position.
    fn add(&mut self, json: &Value, namespace: &str) -> Result<usize, Reason> {
        if let Value::Array(variants) = json {
            let variants = variants.iter().map(|it| self.add(it, namespace)).collect::<Result<_, _>>()?;
            return Ok(self.push(Type::Union(variants), json));
        }
        let Some(kind) = json.as_str().or(json["type"].as_str()) else {
            return self.add(json.get("type").ok_or("a type is missing")?, namespace);
        };
        let logical = json["logicalType"].as_str().unwrap_or_default();
        let timestamp = |unit| Type::Timestamp { unit, is_local: logical.starts_with("local-") };
        let parsed = match (kind, logical) {
            ("null", _) => Type::Null,
            ("boolean", _) => Type::Boolean,
            ("int", "date") => Type::Date,
            ("int", "time-millis") => Type::Time(Unit::Millis),
            ("long", "time-micros") => Type::Time(Unit::Micros),
            ("long", "timestamp-millis" | "local-timestamp-millis") => timestamp(Unit::Millis),
            ("long", "timestamp-micros" | "local-timestamp-micros") => timestamp(Unit::Micros),
            ("long", "timestamp-nanos" | "local-timestamp-nanos") => timestamp(Unit::Nanos),
            ("int", _) if json.get("connect.type").is_some() => Type::Integer("int16"),
            ("int", _) => Type::Integer("int32"),
            ("long", _) => Type::Integer("int64"),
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
        Ok(self.push(parsed, json))
    }

    fn add_named(&mut self, json: &Value, kind: &str, namespace: &str) -> Result<usize, Reason> {
        let name = full_name(&text(&json["name"])?, json["namespace"].as_str().unwrap_or(namespace));
        let namespace = name.rsplit_once('.').map_or("", |(namespace, _)| namespace);
        let position = self.push(Type::Null, json);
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

    fn push(&mut self, new: Type, json: &Value) -> usize {
        if let Some(name) = json["connect.name"].as_str() {
            let parameters = json.get("connect.parameters").cloned().unwrap_or(json!({}));
            self.marks.insert(self.types.len(), (name.into(), parameters));
        }
        self.defaults.extend(json.get("connect.default").map(|it| (self.types.len(), it.clone())));
        self.types.push(new);
        self.types.len() - 1
    }

    /// Only the root and an event's new row list their fields, since a record may contain itself.
    fn connect(&self, position: usize, field: &str, depth: usize) -> Value {
        let mut schema = match &self.types[position] {
            Type::Union(variants) => {
                match Vec::from_iter(variants.iter().filter(|&&it| !matches!(self.types[it], Type::Null)))[..] {
                    [&only] => {
                        let mut schema = self.connect(only, field, depth);
                        let is_plain = matches!(self.types[only], Type::Boolean | Type::Integer(_) | Type::String);
                        (schema["optional"], schema["is_default_encoded"]) =
                            (json!(variants.len() > 1), json!(!is_plain));
                        schema["default"] = json!(self.defaults.get(&only));
                        return schema;
                    }
                    _ => json!({"type": "union"}),
                }
            }
            Type::Record(fields) if depth == 0 || depth == 1 && field == "after" => {
                let fields = fields.iter().map(|(name, it)| self.connect(*it, name, depth + 1));
                json!({"type": "struct", "fields": Vec::from_iter(fields)})
            }
            &Type::Array(items) => json!({"type": "array", "items": self.connect(items, "", depth + 1)}),
            Type::Integer(width) => json!({"type": width}),
            Type::String => json!({"type": "string"}),
            Type::Bytes(_, Content::Plain) => json!({"type": "bytes"}),
            _ => json!({"type": "other"}),
        };
        if let Some((name, parameters)) = self.marks.get(&position) {
            (schema["name"], schema["parameters"]) = (json!(name), parameters.clone());
        }
        schema["field"] = json!(field);
        schema
    }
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
