//! What a Kafka sink's options say.

use sql::Result;

use crate::kafka::{Envelope, MAX_TOPIC_BYTES, OPTIONS, Topic, progress};
use crate::options::{Options, invalid};
use crate::sink::{Columns, QUOTA_OPTION, REPLACE_OPTION};

/// A snapshot is one transaction. By default brokers allow up to a quarter of an hour.
const DEFAULT_TRANSACTION_SECONDS: u32 = 600;

pub struct Settings {
    pub(super) topic: Topic,
    pub(super) envelope: Envelope,
    /// Empty if messages have none.
    pub key: Vec<usize>,
    pub merges: bool,
    pub transaction_seconds: u32,
}

impl Settings {
    pub fn of(options: &Options, columns: &Columns) -> Result<Self> {
        let own = ["key", "merge", "transaction_seconds", QUOTA_OPTION, REPLACE_OPTION];
        options.allow(&Vec::from_iter(OPTIONS.split(' ').chain(own)))?;
        options.one_of("format", &["json"])?;
        let envelope = Envelope::of(options)?;
        let key = match envelope {
            Envelope::None => columns.named_key(options)?.unwrap_or_default(),
            Envelope::Upsert | Envelope::Debezium => columns.unique_key(options)?,
        };
        let topic = Topic::of(options)?;
        if topic.name.len() + progress::SUFFIX.len() > MAX_TOPIC_BYTES {
            return Err(invalid(format!("the topic's name is too long to take \"{}\"", progress::SUFFIX)));
        }
        let transaction_seconds = options.number("transaction_seconds")?.unwrap_or(DEFAULT_TRANSACTION_SECONDS);
        Ok(Self { topic, envelope, key, merges: options.flag("merge")?, transaction_seconds })
    }
}

/// The key by which consumers keep rows, if the envelope has them do so.
pub fn unique_key(options: &Options, columns: &Columns) -> Result<Option<Vec<usize>>> {
    Settings::of(options, columns).map(|it| (it.envelope != Envelope::None).then_some(it.key))
}
