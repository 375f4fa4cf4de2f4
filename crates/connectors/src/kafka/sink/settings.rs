//! What a Kafka sink's options say.

use sql::Result;

use crate::kafka::{Envelope, MAX_TOPIC_BYTES, OPTIONS, Topic, progress};
use crate::options::{Options, invalid};
use crate::sink::{Columns, QUOTA_OPTION, REPLACE_OPTION, skips_snapshot};

/// A snapshot is one transaction. By default brokers allow up to a quarter of an hour.
const DEFAULT_TRANSACTION_SECONDS: u32 = 600;

pub struct Settings {
    pub(super) topic: Topic,
    pub(super) envelope: Envelope,
    /// Empty if messages have none.
    pub key: Vec<usize>,
    pub merges: bool,
    /// Whether each value is just a row that was added. The envelope is then none.
    pub appends: bool,
    pub skips_retractions: bool,
    pub skips_snapshot: bool,
    pub transaction_seconds: u32,
}

impl Settings {
    pub fn of(options: &Options, columns: &Columns) -> Result<Self> {
        let own = ["key", "merge", "snapshot", "on_retraction", "transaction_seconds", QUOTA_OPTION, REPLACE_OPTION];
        options.allow(&Vec::from_iter(OPTIONS.split(' ').chain(own)))?;
        options.one_of("format", &["json"])?;
        let appends = options.one_of("envelope", &["none", "upsert", "debezium", "append"])? == Some("append");
        let envelope = if appends { Envelope::None } else { Envelope::of(options)? };
        let on_retraction = options.one_of("on_retraction", &["stop", "skip"])?;
        if on_retraction.is_some() && !appends {
            return Err(invalid("the option on_retraction needs envelope = 'append'"));
        }
        let key = match envelope {
            Envelope::None => columns.named_key(options)?.unwrap_or_default(),
            Envelope::Upsert | Envelope::Debezium => columns.unique_key(options)?,
        };
        let topic = Topic::of(options)?;
        if topic.name.len() + progress::SUFFIX.len() > MAX_TOPIC_BYTES {
            return Err(invalid(format!("the topic's name is too long to take \"{}\"", progress::SUFFIX)));
        }
        let transaction_seconds = options.number("transaction_seconds")?.unwrap_or(DEFAULT_TRANSACTION_SECONDS);
        Ok(Self {
            topic,
            envelope,
            key,
            merges: options.flag("merge")?,
            appends,
            skips_retractions: on_retraction == Some("skip"),
            skips_snapshot: skips_snapshot(options)?,
            transaction_seconds,
        })
    }

    /// Fails unless the last message of each key says all that there is to know of it.
    pub fn check_compactable(&self) -> Result<()> {
        let lacked = match self.envelope {
            Envelope::None if !self.appends => "envelope = 'upsert' or 'debezium'",
            _ if self.key.is_empty() => "the option key",
            _ => return Ok(()),
        };
        Err(invalid(format!("topic \"{}\" is compacted, so the sink needs {lacked}", self.topic.name))
            .with_hint("Create the sink with that, or give the topic cleanup.policy=delete."))
    }
}

/// The key by which consumers keep rows, if the envelope has them do so.
pub fn unique_key(options: &Options, columns: &Columns) -> Result<Option<Vec<usize>>> {
    Settings::of(options, columns).map(|it| (it.envelope != Envelope::None).then_some(it.key))
}
