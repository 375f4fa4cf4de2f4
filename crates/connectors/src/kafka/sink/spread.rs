//! Among how many partitions a sink spreads its keys. That number never changes, so no key ever moves.

use std::collections::BTreeMap;

use arrow::array::{Array, AsArray, RecordBatch};
use rdkafka::{Message, Offset};
use sql::{Connector, Result};

use crate::kafka::encode::Objects;
use crate::kafka::{Topic, native, peek};

/// The library then chooses.
pub const ANY_PARTITION: i32 = -1;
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

    /// Each row's. It is the one that Java's clients choose for its key, except that all spellings of a key share one.
    pub fn partitions_of(
        spread: Option<Self>,
        key: &[usize],
        rows: &RecordBatch,
        objects: &Objects,
    ) -> Result<Vec<i32>> {
        let Some(Self { partitions: count, is_by_spelling }) = spread.filter(|_| !key.is_empty()) else {
            return Ok(vec![ANY_PARTITION; rows.num_rows()]);
        };
        let identity = sql::Identity::by_key(rows.schema_ref(), key)?;
        let sort_keys = |&column: &usize| (column, identity.sort_keys(rows, column).filter(|_| !is_by_spelling));
        let sort_keys = Vec::from_iter(key.iter().map(sort_keys));
        let mut bytes = Vec::new();
        let of_row = |row| {
            bytes.clear();
            objects.put_some(sort_keys.iter().filter(|it| it.1.is_none()).map(|it| it.0), row, &mut bytes);
            for values in sort_keys.iter().filter_map(|it| it.1.as_ref()).filter(|values| values.is_valid(row)) {
                bytes.extend_from_slice(values.as_binary::<i32>().value(row));
            }
            native::partition_of(&bytes, count)
        };
        Ok((0..rows.num_rows()).map(of_row).collect())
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
