//! One consumer, which reads some partitions of a topic from given offsets, and finds where they end.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaError;
use rdkafka::{Message as _, Offset, TopicPartitionList};
use sql::Result;

use crate::kafka::messages::{Message, Messages};
use crate::kafka::thread::OnThread;
use crate::kafka::{Context, TIMEOUT, Topic, is_harmless};

const MAX_READ_MESSAGES: usize = 32 << 10;
/// Larger reads leave the cache before they are decoded, and take fresh pages.
const MAX_READ_BYTES: usize = 1_000_000;
/// A read ends this long after its first message,
const LINGER: Duration = Duration::from_millis(10);
/// or after this long without any.
const IDLE_WAIT: Duration = Duration::from_millis(200);

/// What has been read of one partition.
#[derive(Default)]
pub struct Stretch {
    pub messages: Messages,
    /// Where to go on. It is also past the marks that end transactions, and the messages of those that were aborted.
    pub next_offset: i64,
}

pub struct Reader {
    fetching: OnThread<Arc<Client>>,
    /// Requests that may hang don't hold up the messages that have arrived.
    asking: OnThread<Arc<Client>>,
}

struct Client {
    topic: Topic,
    consumer: BaseConsumer<Context>,
}

impl Reader {
    pub fn new(topic: Topic) -> Result<Self> {
        let consumer = topic.consumer(&[
            ("queued.max.messages.kbytes", "8192"),
            ("fetch.max.bytes", "8388608"),
            // By default a full queue stops fetching for a second.
            ("fetch.queue.backoff.ms", "5"),
        ])?;
        let client = Arc::new(Client { topic, consumer });
        Ok(Self {
            fetching: OnThread::new("kafka-fetch", client.clone())?,
            asking: OnThread::new("kafka-ask", client)?,
        })
    }

    /// How many partitions the topic has. Only for a reader that reads none yet.
    pub async fn first_count(&self) -> Result<i32> {
        self.asking.call(|client| client.topic.partitions(client.consumer.client(), || client.hear_complaints())).await
    }

    /// The offsets that a partition has.
    pub async fn offsets(&self, partition: i32) -> Result<Range<i64>> {
        let ask = move |client: &mut Arc<Client>| {
            let offsets = client.consumer.fetch_watermarks(&client.topic.name, partition, TIMEOUT);
            offsets.map(|(first, end)| first..end).map_err(|error| client.topic.failure(error))
        };
        self.asking.call(ask).await
    }

    /// How many partitions the topic has, and where those that are being read end.
    pub fn survey(&self) -> impl Future<Output = Result<(i32, BTreeMap<i32, i64>)>> + use<> {
        self.asking.call(|client| {
            let Client { topic, consumer } = &**client;
            let count = topic.partitions(consumer.client(), || {})?;
            let ends = consumer.assignment().and_then(|mut wanted| {
                if wanted.count() == 0 {
                    return Ok(wanted);
                }
                wanted.set_all_offsets(Offset::End)?;
                let ends = consumer.offsets_for_times(wanted, TIMEOUT)?;
                ends.elements().iter().try_for_each(|end| end.error())?;
                Ok(ends)
            });
            Ok((count, offsets_in(&ends.map_err(|error| topic.failure(error))?).collect()))
        })
    }

    pub async fn add(&self, partition: i32, offset: i64) -> Result<()> {
        let add = move |client: &mut Arc<Client>| {
            let mut added = TopicPartitionList::new();
            let listed = added.add_partition_offset(&client.topic.name, partition, Offset::Offset(offset));
            listed
                .and_then(|()| client.consumer.incremental_assign(&added))
                .map_err(|error| client.topic.failure(error))
        };
        self.asking.call(add).await
    }

    /// The next messages, by partition. It begins at once, and ends soon even if there are none.
    pub fn read(&self) -> impl Future<Output = Result<BTreeMap<i32, Stretch>>> + use<> {
        self.fetching.call(|client| client.read().map_err(|error| client.topic.failure(error)))
    }
}

impl Client {
    fn hear_complaints(&self) {
        while self.consumer.poll(Duration::from_millis(10)).is_some() {}
    }

    fn read(&self) -> Result<BTreeMap<i32, Stretch>, KafkaError> {
        let mut stretches = BTreeMap::<i32, Stretch>::new();
        let mut deadline = Instant::now() + IDLE_WAIT;
        let mut count = 0;
        let mut size_bytes = 0;
        while count < MAX_READ_MESSAGES && size_bytes < MAX_READ_BYTES {
            // Messages that have arrived already are taken even after the deadline, so a backlog fills each read.
            let wait = || self.consumer.poll(deadline.checked_duration_since(Instant::now())?);
            let message = match self.consumer.poll(Duration::ZERO).or_else(wait) {
                None => break,
                Some(Ok(message)) => message,
                Some(Err(error)) if is_harmless(&error) => continue,
                Some(Err(error)) => return Err(error),
            };
            if count == 0 {
                deadline = Instant::now() + LINGER;
            }
            let (partition, offset) = (message.partition(), message.offset());
            let time_ms = message.timestamp().to_millis();
            let stretch = stretches.entry(partition).or_default();
            stretch.messages.push(Message { partition, offset, time_ms, key: message.key(), value: message.payload() });
            stretch.next_offset = offset + 1;
            count += 1;
            size_bytes += message.key_len() + message.payload_len();
        }
        for (partition, offset) in offsets_in(&self.consumer.position()?) {
            let stretch = stretches.entry(partition).or_default();
            stretch.next_offset = stretch.next_offset.max(offset);
        }
        Ok(stretches)
    }
}

fn offsets_in(list: &TopicPartitionList) -> impl Iterator<Item = (i32, i64)> {
    list.elements().into_iter().filter_map(|entry| match entry.offset() {
        Offset::Offset(offset) => Some((entry.partition(), offset)),
        _ => None,
    })
}
