//! The options in `WITH (key = '...', retain = '...', on_conflict = '...', expires_at = '...')`.

use std::time::Duration;

use datafusion::common::ScalarValue;

use super::event_time::{APPEND_ONLY, WATERMARK};
use super::pace::{BACKPRESSURE, PAUSED};
use crate::scalar::{Evaluator, build};
use crate::statement::identifier;
use crate::types::INTERVAL;
use crate::{Edition, Error, Result, SqlState, Zone, ast};

#[derive(Default)]
pub struct Options {
    pub key: Option<Vec<String>>,
    pub retain: Option<Duration>,
    /// Whether `on_conflict` is `'replace'`, and not `'error'`.
    pub replaces: Option<bool>,
    pub expires_at: Option<String>,
    pub watermark: Option<String>,
    pub is_append_only: Option<bool>,
    pub zone: Option<Zone>,
    pub is_paused: Option<bool>,
    pub has_backpressure: Option<bool>,
    /// For pg_dump, which can't put `EDITION` before a statement.
    pub edition: Option<Edition>,
}

impl Options {
    pub fn parse(options: &ast::CreateTableOptions) -> Result<Self> {
        Self::of(&Self::given(options)?)
    }

    /// Each name and value, without those that have no effect.
    pub fn given(options: &ast::CreateTableOptions) -> Result<Vec<(String, String)>> {
        let options = match options {
            ast::CreateTableOptions::None => &[][..],
            ast::CreateTableOptions::With(options) => options,
            other => return Err(Error::unsupported(other)),
        };
        let mut given = Vec::new();
        for option in options {
            let ast::SqlOption::KeyValue { key, value } = option else { return Err(invalid_option(option)) };
            let text = match value {
                ast::Expr::Value(value) if let ast::Value::Boolean(flag) = value.value => Some(flag.to_string()),
                ast::Expr::Value(value) => value.value.clone().into_string(),
                ast::Expr::Identifier(word) => Some(crate::spelled(&identifier(word))),
                _ => None,
            };
            if !is_storage_parameter(&identifier(key)) {
                given.push((identifier(key), text.ok_or_else(|| invalid_option(option))?));
            }
        }
        Ok(given)
    }

    pub fn of(options: &[(String, String)]) -> Result<Self> {
        let mut parsed = Self::default();
        for (name, text) in options.iter().cloned() {
            let written = format!("{name} = {}", crate::quote_literal(&text));
            let invalid = || invalid_option(&written);
            match name.as_str() {
                "timezone" if parsed.zone.is_none() => parsed.zone = Some(Zone::parse(&text)?),
                "edition" if parsed.edition.is_none() => parsed.edition = Some(Edition::numbered(&text)?),
                PAUSED if parsed.is_paused.is_none() => parsed.is_paused = Some(flag(&text).ok_or_else(invalid)?),
                BACKPRESSURE if parsed.has_backpressure.is_none() => {
                    parsed.has_backpressure = Some(flag(&text).ok_or_else(invalid)?);
                }
                "expires_at" if parsed.expires_at.is_none() => parsed.expires_at = Some(text),
                WATERMARK if parsed.watermark.is_none() => parsed.watermark = Some(text),
                APPEND_ONLY if parsed.is_append_only.is_none() => {
                    parsed.is_append_only = Some(flag(&text).ok_or_else(invalid)?);
                }
                "key" if parsed.key.is_none() => parsed.key = Some(text.split(',').map(column_name).collect()),
                "retain" if parsed.retain.is_none() => parsed.retain = Some(duration(&text).ok_or_else(invalid)?),
                "on_conflict" if parsed.replaces.is_none() => match text.to_ascii_lowercase().as_str() {
                    "replace" => parsed.replaces = Some(true),
                    "error" => parsed.replaces = Some(false),
                    _ => return Err(invalid().with_hint("on_conflict is 'error' or 'replace'.")),
                },
                _ => return Err(invalid()),
            }
        }
        Ok(parsed)
    }

    /// Fails if it has one that only a materialized view can.
    pub fn check_has_no_pace(&self) -> Result<()> {
        let given = self.is_paused.map(|_| PAUSED).or(self.has_backpressure.map(|_| BACKPRESSURE));
        given.map_or(Ok(()), |name| Err(invalid_option(name).with_hint("It is only for a materialized view.")))
    }
}

pub fn invalid_option(option: impl std::fmt::Display) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("{option} is not a valid option"))
        .with_hint("Options look like this: WITH (key = 'a, b', retain = '1 minute').")
}

/// Whether the option only tunes how PostgreSQL stores a table or an index.
pub fn is_storage_parameter(name: &str) -> bool {
    const NAMES: &str = "fillfactor oids parallel_workers toast_tuple_target log_autovacuum_min_duration \
        user_catalog_table deduplicate_items fastupdate gin_pending_list_limit pages_per_range autosummarize buffering";
    ["autovacuum_", "vacuum_", "toast."].iter().any(|start| name.starts_with(start))
        || NAMES.split(' ').any(|known| known == name)
}

pub(super) fn column_name(written: &str) -> String {
    let written = written.trim();
    let quoted = written.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    quoted.map_or_else(|| written.to_ascii_lowercase(), str::to_owned)
}

/// A keyword that is written as a word comes in quotes.
pub(super) fn flag(text: &str) -> Option<bool> {
    match text.trim_matches('"').to_ascii_lowercase().as_str() {
        "true" | "on" => Some(true),
        "false" | "off" => Some(false),
        _ => None,
    }
}

fn duration(text: &str) -> Option<Duration> {
    let interval = Evaluator::cast(&text.into(), &INTERVAL).ok()?;
    let ScalarValue::Decimal128(Some(nanos), ..) = Evaluator::cast(&interval, &build::SPAN).ok()? else { return None };
    nanos.try_into().ok().map(Duration::from_nanos)
}
