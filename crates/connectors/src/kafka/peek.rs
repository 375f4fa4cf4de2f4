//! Reads a few messages from each of some partitions. All calls block.

use std::collections::BTreeSet;
use std::time::Instant;

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, KafkaResult};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use sql::{Error, Result};

use super::{Context, TIMEOUT, Topic, is_harmless};

/// One that fetches little ahead.
pub fn consumer(topic: &Topic, isolation: &str) -> Result<BaseConsumer<Context>> {
    topic.consumer(&[
        ("isolation.level", isolation),
        ("enable.partition.eof", "true"),
        ("fetch.max.bytes", "1048576"),
        ("queued.max.messages.kbytes", "1024"),
        ("fetch.queue.backoff.ms", "5"),
    ])
}

/// Shows `wants_more` each partition's messages from its start, until it says no or the partition ends.
pub fn read(
    consumer: &BaseConsumer<Context>,
    topic: &str,
    starts: impl IntoIterator<Item = (i32, Offset)>,
    wants_more: impl FnMut(&BorrowedMessage) -> bool,
) -> KafkaResult<()> {
    let mut wanted = TopicPartitionList::new();
    starts.into_iter().try_for_each(|(partition, start)| wanted.add_partition_offset(topic, partition, start))?;
    consumer.assign(&wanted)?;
    read_on(consumer, topic, wanted.elements().iter().map(|it| it.partition()).collect(), wants_more)
}

/// The same, from where `consumer` is. It keeps only the partition that is done last.
pub fn read_on(
    consumer: &BaseConsumer<Context>,
    topic: &str,
    mut partitions: BTreeSet<i32>,
    mut wants_more: impl FnMut(&BorrowedMessage) -> bool,
) -> KafkaResult<()> {
    let mut heard = Instant::now();
    while !partitions.is_empty() {
        let (partition, goes_on) = match consumer.poll(TIMEOUT.saturating_sub(heard.elapsed())) {
            Some(Ok(it)) => (it.partition(), partitions.contains(&it.partition()) && wants_more(&it)),
            Some(Err(KafkaError::PartitionEOF(partition))) => (partition, false),
            Some(Err(error)) if !is_harmless(&error) => return Err(error),
            _ if heard.elapsed() < TIMEOUT => continue,
            _ => return Err(KafkaError::NoMessageReceived),
        };
        heard = Instant::now();
        if !goes_on && partitions.remove(&partition) && !partitions.is_empty() {
            let mut done = TopicPartitionList::new();
            done.add_partition(topic, partition);
            consumer.incremental_unassign(&done)?;
        }
    }
    Ok(())
}

/// Whether a leader has said that its log of an epoch ends before the position that was sought. The library has one code for
/// this, and for an offset that retention has deleted.
pub fn is_truncation(error: &Error) -> bool {
    error.message.contains("truncation")
}
