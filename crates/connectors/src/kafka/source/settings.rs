//! The options of a Kafka source, checked against its table.

use std::time::Duration;

use sql::{Connector, Error, Kind, Relation, Result, Rounding, SqlState, SqlType};

use super::check::FIRST_PARTITIONS;
use super::start;
use crate::kafka::decode::avro::Registry;
use crate::kafka::decode::{Encodings, Metadata, Rules, Syntax, TrueNulls};
use crate::kafka::{self, Envelope, Topic, invalid};
use crate::options::Options;

const OPTIONS: &str = "registry registry_user registry_password delimiter round on_error on_gap \
    encodings decimals replica_identity short_arrays keeps_nulls message_key one_spelling partitions resend delete_retention_ms";
pub const METADATA: [(&str, Metadata); 6] = [
    ("value_column", Metadata::Value),
    ("headers_column", Metadata::Headers),
    ("key_column", Metadata::Key),
    ("partition_column", Metadata::Partition),
    ("offset_column", Metadata::Offset),
    ("time_column", Metadata::Time),
];

pub struct Settings {
    pub topic: Topic,
    /// Only for Avro.
    pub registry: Option<Registry>,
    pub rules: Rules,
    pub stops_on_error: bool,
    pub stops_on_gap: bool,
    /// As the options declare it, or else zero, which is always safe.
    pub partitions: i32,
    /// The same. `None` if the envelope has no deletions.
    pub tombstone_life: Option<Duration>,
}

impl Settings {
    pub fn of(options: &Options, table: &Relation, source: &Connector) -> Result<Self> {
        options.allow(&Vec::from_iter(
            [kafka::OPTIONS, OPTIONS].join(" ").split(' ').chain(METADATA.map(|it| it.0)).chain(start::OPTIONS),
        ))?;
        let rules = rules_of(options, table, source)?;
        let stops = |option| Ok::<_, Error>(options.one_of(option, &["skip", "stop"])? != Some("skip"));
        let life = Duration::from_millis(options.number("delete_retention_ms")?.unwrap_or(0));
        Ok(Self {
            partitions: options.number("partitions")?.unwrap_or(0),
            tombstone_life: (rules.envelope != Envelope::None).then_some(life),
            topic: Topic::of(options)?,
            registry: registry_of(options)?,
            rules,
            stops_on_error: stops("on_error")?,
            stops_on_gap: stops("on_gap")?,
        })
    }
}

fn format_of(options: &Options) -> Result<&'static str> {
    Ok(options.one_of("format", &["json", "csv", "avro"])?.unwrap_or("json"))
}

/// Only for Avro.
pub fn registry_of(options: &Options) -> Result<Option<Registry>> {
    let login = options.get("registry_user").map(|user| (user, options.get("registry_password")));
    (format_of(options)? == "avro").then(|| Registry::new(options.require("registry")?, login)).transpose()
}

/// It needs no option that is secret.
pub fn rules_of(options: &Options, table: &Relation, source: &Connector) -> Result<Rules> {
    let envelope = Envelope::of(options)?;
    if envelope != Envelope::None && table.kind != Kind::UpsertTable {
        return Err(Error::new(SqlState::INVALID_DEFINITION, "this envelope needs a primary key")
            .with_hint("Add PRIMARY KEY (...) to the source's columns."));
    }
    let format = format_of(options)?;
    for (option, wanted) in [("registry", "avro"), ("delimiter", "csv")] {
        if options.get(option).is_some() && format != wanted {
            return Err(invalid(format!("the option {option} needs format = '{wanted}'")));
        }
    }
    let syntax = match (format, options.get("delimiter").unwrap_or(",").as_bytes()) {
        ("csv", _) if envelope == Envelope::Debezium => return Err(invalid("Debezium's messages are not CSV")),
        ("csv", &[delimiter]) if !b"\"\r\n".contains(&delimiter) => Syntax::Csv { delimiter },
        ("csv", _) => return Err(invalid("the option delimiter must be one byte, and no quote or line end")),
        _ => Syntax::Json,
    };
    let has_text_decimals = options.one_of("decimals", &["base64", "text"])? == Some("text");
    let is_full = options.one_of("replica_identity", &["default", "full"])? == Some("full");
    let short_arrays = options.flag("short_arrays")?.then_some(TrueNulls::ShortArrays);
    let has_other_keys = options.one_of("message_key", &["primary", "other"])? == Some("other");
    let first_partitions = source.notes.get(FIRST_PARTITIONS).and_then(|count| count.parse::<i32>().ok());
    let has_several_partitions = first_partitions.max(options.number("partitions")?) > Some(1);
    let mut rules = Rules {
        source: source.name.clone(),
        history: source.column_history()?,
        keeps_nulls: options.flag("keeps_nulls")?,
        syntax,
        envelope,
        metadata: metadata(options, table)?,
        rounding: if options.flag("round")? { Rounding::Allowed } else { Rounding::Refused },
        encodings: Encodings::parse(options.get("encodings").unwrap_or_default(), has_text_decimals, table)?,
        true_nulls: short_arrays.or(is_full.then_some(TrueNulls::FullIdentity)),
        checks_keys: !has_other_keys && envelope != Envelope::None,
        doubts_spellings: !options.flag("one_spelling")? && has_several_partitions,
    };
    rules.doubts_spellings &= !rules.is_keyed_by(Metadata::Partition, table);
    Ok(rules)
}

fn metadata(options: &Options, table: &Relation) -> Result<Vec<(Metadata, usize)>> {
    let mut columns = Vec::new();
    for (option, metadata) in METADATA {
        let Some(name) = options.get(option) else { continue };
        let unknown =
            || Error::new(SqlState::UNDEFINED_COLUMN, format!("{option} names \"{name}\", which is no column"));
        let (position, column) = table.schema.column_with_name(name).ok_or_else(unknown)?;
        let (fits, wanted) = match (metadata, SqlType::of_field(column)) {
            (Metadata::Key, _) => (true, ""),
            (Metadata::Value, to) => {
                (matches!(to, SqlType::Bytea | SqlType::Text | SqlType::Json | SqlType::Jsonb), "BYTEA, TEXT or JSON")
            }
            (Metadata::Headers, to) => (matches!(to, SqlType::Json | SqlType::Jsonb), "JSON or JSONB"),
            (Metadata::Partition, to) => (to.is_integer(), "an integer"),
            (Metadata::Offset, to) => (to == SqlType::Int64, "a BIGINT"),
            (Metadata::Time, to) => (matches!(to, SqlType::Int64 | SqlType::Timestamp(_)), "a timestamp or a BIGINT"),
        };
        if !fits {
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, format!("the column of {option} must be {wanted}")));
        }
        if columns.iter().any(|(_, taken)| *taken == position) {
            return Err(invalid(format!("two options name column \"{name}\"")));
        }
        columns.push((metadata, position));
    }
    Ok(columns)
}
