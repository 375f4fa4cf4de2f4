//! The topic `<topic>-progress`, which has each time of a sink and its number of messages, in the same transaction.
//!
//! Its last committed message says where the sink goes on. It is compacted, so that this one is never deleted.

use std::collections::BTreeMap;
use std::time::Instant;

use node::Time;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::consumer::Consumer;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{Message, Offset};
use serde::{Deserialize, Serialize};
use sql::{Error, Result, SqlState};

use super::inquiry::Inquiry;
use super::sink::Ends;
use super::{Context, TIMEOUT, Topic, native, peek};
use crate::sink::{Delivered, Identity};

pub const SUFFIX: &str = "-progress";
pub const PARTITION: i32 = 0;
pub const KEY: &str = "progress";
/// Consumers can read every time for a week.
const KEPT_MS: &str = "604800000";
/// How many offsets before the end the search for the last message begins. The rest may be aborted, or marks.
const FIRST_SEARCH_OFFSETS: i64 = 16_384;

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub time: u64,
    pub messages: u64,
    /// In hexadecimal, since some readers of JSON round long numbers.
    pub sink: String,
    pub created: u64,
    /// Only a transaction's last entry has them, and none of the first release's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ends: Option<Ends>,
}

/// How the topic ends.
pub struct End {
    /// What its last committed message says.
    pub last: Option<(Delivered, Option<Ends>)>,
    /// That of the next message.
    pub offset: i64,
}

impl Entry {
    pub fn new(sink: Identity, time: Time, messages: u64, ends: Option<Ends>) -> Self {
        Self { time: time.0, messages, sink: format!("{:016x}", sink.id), created: sink.created.0, ends }
    }

    fn read(json: &[u8]) -> Option<(Delivered, Option<Ends>)> {
        let Self { time, sink, created, ends, .. } = serde_json::from_slice(json).ok()?;
        let sink = Identity { id: u64::from_str_radix(&sink, 16).ok()?, created: Time(created) };
        Some((Delivered { sink, time: Time(time) }, ends))
    }
}

pub fn topic_of(data: &Topic) -> Topic {
    Topic { name: format!("{}{SUFFIX}", data.name), ..data.clone() }
}

/// Creates it, unless it exists, as safe as the data's topic is by its `copies` and `settings`. It blocks.
pub fn create(topic: &Topic, copies: i32, settings: &BTreeMap<String, String>) -> Result<()> {
    let consumer = topic.consumer(&[])?;
    if topic.partitions(consumer.client(), || {}).is_ok() {
        return Ok(());
    }
    let admin: AdminClient<Context> = topic.client(&[])?;
    let new = NewTopic::new(&topic.name, 1, TopicReplication::Fixed(copies));
    let new = new.set("cleanup.policy", "compact").set("min.compaction.lag.ms", KEPT_MS);
    let shared = ["min.insync.replicas", "unclean.leader.election.enable"].map(|name| settings.get_key_value(name));
    let new = shared.into_iter().flatten().fold(new, |new, (name, value)| new.set(name, value));
    let options = AdminOptions::new().request_timeout(Some(TIMEOUT)).operation_timeout(Some(TIMEOUT));
    let outcomes = futures::executor::block_on(admin.create_topics([&new], &options));
    if let Some(Err((_, code))) = outcomes.map_err(|error| topic.failure(error))?.pop()
        && code != RDKafkaErrorCode::TopicAlreadyExists
    {
        let hint = "Create that topic, with one partition and cleanup.policy=compact, or allow the user to.";
        return Err(topic.failure(KafkaError::AdminOp(code)).with_hint(hint));
    }
    // It takes a moment to get a leader. The next request says so if it never does.
    let began = Instant::now();
    let inquiry = Inquiry::new(topic.clone())?;
    let is_led = || inquiry.describe().and_then(|_| inquiry.offsets(&[PARTITION], Offset::End)).is_ok();
    while !is_led() && began.elapsed() < TIMEOUT {
        std::thread::sleep(TIMEOUT / 100);
    }
    Ok(())
}

/// It blocks.
pub fn read_end(topic: &Topic) -> Result<End> {
    let inquiry = Inquiry::new(topic.clone())?;
    let offset_at = |edge| inquiry.offsets(&[PARTITION], edge).map(|offsets| offsets[&PARTITION]);
    let offsets = offset_at(Offset::Beginning)?..offset_at(Offset::End)?;
    let consumer = topic.consumer(&[("enable.partition.eof", "true"), ("fetch.message.max.bytes", "16777216")])?;
    let (json, offset) = last_message(topic, &consumer, offsets).map_err(|error| topic.failure(error))?;
    let foreign =
        || Error::new(SqlState::DATA_CORRUPTED, format!("topic \"{}\" ends in no sink's message", topic.name));
    Ok(End { last: json.map(|json| Entry::read(&json).ok_or_else(foreign)).transpose()?, offset })
}

/// Also gives how far it has read.
fn last_message(
    topic: &Topic,
    consumer: &rdkafka::consumer::BaseConsumer<Context>,
    std::ops::Range { start: first, end }: std::ops::Range<i64>,
) -> Result<(Option<Vec<u8>>, i64), KafkaError> {
    let mut read_to = end;
    let mut start = end;
    let mut last = None;
    while last.is_none() && start > first {
        start = first.max(end - FIRST_SEARCH_OFFSETS.max(8 * (end - start)));
        peek::read(consumer, &topic.name, [(PARTITION, Offset::Offset(start))], |message| {
            last = Some(message.payload().unwrap_or_default().to_vec());
            // A sink that is writing would keep a reader from ever getting to the end.
            message.offset() < end || last.as_deref().and_then(Entry::read).is_none_or(|(_, ends)| ends.is_none())
        })?;
        read_to = native::fetched_end(consumer.client(), &topic.name, PARTITION)?.min(end);
    }
    Ok((last, read_to))
}
