//! Stops a source that replaces rows if a key's messages may be in several partitions, since nothing orders those, and an
//! older value could win. Producers choose a partition by the key, and by the number of partitions.

use sql::{Connector, Error, Kind, Relation, SqlState, quote_identifier};

use super::check::FIRST_PARTITIONS;
use super::settings::Settings;
use crate::kafka::decode::Metadata;
use crate::task::Failure;

pub struct Order {
    source: String,
    /// How many the topic had when the source was made, or has been declared to have.
    partitions: i32,
    needs_keys: bool,
}

impl Order {
    /// `None` if the order makes no difference. The topic has `count` partitions.
    pub fn of(source: &Connector, settings: &Settings, table: &Relation, count: i32) -> Option<Self> {
        let first = source.notes.get(FIRST_PARTITIONS).and_then(|first| first.parse().ok()).unwrap_or(count);
        let matters = table.kind == Kind::UpsertTable && !settings.rules.is_keyed_by(Metadata::Partition, table);
        let (source, partitions) = (quote_identifier(&source.name), first.max(settings.partitions));
        matters.then_some(Self { source, partitions, needs_keys: settings.rules.checks_keys })
    }

    /// Whether it takes the order of a topic of `count` partitions on trust, and messages' keys can show that to be wrong.
    pub fn trusts(&self, count: i32) -> bool {
        self.needs_keys && count <= self.partitions
    }

    /// For messages that were read before the topic was seen to have `count` partitions.
    pub fn check(&self, count: i32, any_lacks_key: bool) -> Result<(), Failure> {
        let Self { source, partitions, needs_keys } = self;
        let (why, option, condition) = if count > *partitions {
            let condition = "no key has moved, or the source had read every earlier message. Otherwise, once it has caught \
                up, have each key sent again";
            (format!("grown from {partitions} to {count} partitions"), format!("partitions = {count}"), condition)
        } else if count > 1 && any_lacks_key && *needs_keys {
            let why = "several partitions, and messages without keys".into();
            (why, "message_key = 'other'".into(), "all the messages of a row are in one partition")
        } else {
            return Ok(());
        };
        let error = Error::new(SqlState::DATA_EXCEPTION, format!("a key's order is not known: the topic has {why}"));
        let hint =
            format!("To go on, ALTER SOURCE {source} SET ({option}) and RESUME it. That is right if {condition}.");
        Err(Failure::Stop(error.with_hint(hint)))
    }
}
