//! The topic `<topic>-progress`, which has each time of a sink and its number of messages, in the same transaction.
//!
//! Its last committed message says where the sink goes on. It is compacted, so that this one is never deleted.

use std::time::Instant;

use node::Time;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::consumer::Consumer;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{Message, Offset, TopicPartitionList};
use serde::{Deserialize, Serialize};
use sql::{Error, Result, SqlState};

use super::{Context, TIMEOUT, Topic};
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
}

impl Entry {
    pub fn new(sink: Identity, time: Time, messages: u64) -> Self {
        Self { time: time.0, messages, sink: format!("{:016x}", sink.id), created: sink.created.0 }
    }

    fn read(json: &[u8]) -> Option<Delivered> {
        let Self { time, sink, created, .. } = serde_json::from_slice(json).ok()?;
        let sink = Identity { id: u64::from_str_radix(&sink, 16).ok()?, created: Time(created) };
        Some(Delivered { sink, time: Time(time) })
    }
}

pub fn topic_of(data: &Topic) -> Topic {
    Topic { name: format!("{}{SUFFIX}", data.name), ..data.clone() }
}

/// Creates it, unless it exists. It blocks.
pub fn create(topic: &Topic) -> Result<()> {
    let consumer = topic.consumer(&[])?;
    if topic.partitions(consumer.client(), || {}).is_ok() {
        return Ok(());
    }
    let admin: AdminClient<Context> = topic.client(&[])?;
    // The brokers choose the number of replicas.
    let new = NewTopic::new(&topic.name, 1, TopicReplication::Fixed(-1));
    let new = new.set("cleanup.policy", "compact").set("min.compaction.lag.ms", KEPT_MS);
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
    let is_led = || admin.inner().fetch_watermarks(&topic.name, PARTITION, TIMEOUT).is_ok();
    while !is_led() && began.elapsed() < TIMEOUT {
        std::thread::sleep(TIMEOUT / 100);
    }
    Ok(())
}

/// What its last committed message says. It blocks.
pub fn last(topic: &Topic) -> Result<Option<Delivered>> {
    let json = last_message(
        topic,
        &topic.consumer(&[("enable.partition.eof", "true"), ("fetch.message.max.bytes", "16777216")])?,
    );
    let foreign =
        || Error::new(SqlState::DATA_CORRUPTED, format!("topic \"{}\" ends in no sink's message", topic.name));
    json.map_err(|error| topic.failure(error))?.map(|json| Entry::read(&json).ok_or_else(foreign)).transpose()
}

fn last_message(
    topic: &Topic,
    consumer: &rdkafka::consumer::BaseConsumer<Context>,
) -> Result<Option<Vec<u8>>, KafkaError> {
    let (first, end) = consumer.fetch_watermarks(&topic.name, PARTITION, TIMEOUT)?;
    let mut start = end;
    let mut last = None;
    while last.is_none() && start > first {
        start = first.max(end - FIRST_SEARCH_OFFSETS.max(8 * (end - start)));
        let mut wanted = TopicPartitionList::new();
        wanted.add_partition_offset(&topic.name, PARTITION, Offset::Offset(start))?;
        consumer.assign(&wanted)?;
        let mut heard = Instant::now();
        loop {
            match consumer.poll(TIMEOUT.saturating_sub(heard.elapsed())) {
                Some(Ok(message)) => {
                    last = Some(message.payload().unwrap_or_default().to_vec());
                    heard = Instant::now();
                }
                Some(Err(KafkaError::PartitionEOF(_))) => break,
                Some(Err(error)) if !super::is_harmless(&error) => return Err(error),
                _ if heard.elapsed() < TIMEOUT => {}
                _ => return Err(KafkaError::NoMessageReceived),
            }
        }
    }
    Ok(last)
}
