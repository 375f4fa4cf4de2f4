//! Among how many partitions a sink spreads its keys. That number never changes, so no key ever moves.

use std::collections::BTreeMap;

use rdkafka::{Message, Offset};
use sql::{Connector, Result};

use crate::kafka::{Topic, native, peek};

const NOTE: &str = "partitions";
const BY_SPELLING_NOTE: &str = "partitions_by_spelling";
const SAMPLED_KEYS_A_PARTITION: usize = 64;

#[derive(Clone, Copy)]
pub struct Spread {
    pub partitions: i32,
    /// The first release hashed a key as it was spelled, and its sinks go on doing so.
    pub is_by_spelling: bool,
}

impl Spread {
    pub fn noted(sink: &Connector) -> Option<Self> {
        let (name, count) = [NOTE, BY_SPELLING_NOTE].into_iter().find_map(|name| sink.notes.get_key_value(name))?;
        Some(Self { partitions: count.parse().ok()?, is_by_spelling: name == BY_SPELLING_NOTE })
    }

    pub fn note(self) -> (String, String) {
        (if self.is_by_spelling { BY_SPELLING_NOTE } else { NOTE }.into(), self.partitions.to_string())
    }

    /// For a sink that has noted none. Its topic may have grown to its `present` size since the sink last ran, so this is the
    /// largest that explains where keys are. It blocks.
    pub fn found_in(topic: &Topic, present: i32) -> Result<Self> {
        let mut counts = Vec::from_iter(1..=present);
        let mut sampled = BTreeMap::<i32, usize>::new();
        let starts = (0..present).map(|partition| (partition, Offset::Beginning));
        let read = peek::read(&peek::consumer(topic, "read_committed")?, &topic.name, starts, |message| {
            counts.retain(|&count| {
                message.key().is_none_or(|key| native::partition_of(key, count) == message.partition())
            });
            *sampled.entry(message.partition()).and_modify(|keys| *keys += 1).or_insert(1) < SAMPLED_KEYS_A_PARTITION
        });
        read.map_err(|error| topic.failure(error))?;
        Ok(Self { partitions: counts.pop().unwrap_or(present), is_by_spelling: true })
    }
}
