//! One consumer, which reads some partitions of a topic from given places.
//!
//! It gives only messages of the topic that it was told of, and of the log that each place is in. Otherwise it stops the source.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{Message as _, Offset, TopicPartitionList};
use sql::{Error, Result, SqlState};

use super::order::Order;
use super::place::Place;
use super::start_over;
use crate::kafka::decode::{Metadata, Rules, headers_as_json};
use crate::kafka::inquiry::{Inquiry, Origin};
use crate::kafka::messages::{Message, Messages};
use crate::kafka::thread::OnThread;
use crate::kafka::{Context, TIMEOUT, is_harmless, native, peek};
use crate::task::Failure;

const MAX_READ_MESSAGES: usize = 32 << 10;
/// Larger reads leave the cache before they are decoded, and take fresh pages.
const MAX_READ_BYTES: usize = 1_000_000;
/// A read ends this long after its first message,
const LINGER: Duration = Duration::from_millis(10);
/// or after this long without any.
const IDLE_WAIT: Duration = Duration::from_millis(200);
/// The library decompresses a whole answer at once, and messages may shrink some hundred times. So a fetch asks for this
/// part of the node's memory. A broker still sends a batch that is larger.
const FETCHES_IN_MEMORY: u64 = 8192;
/// More might not cross a slow link before the request's time is up.
const MAX_FETCH_BYTES: u64 = 1 << 20;
/// The library would follow a topic's name to a new topic, but takes longer than this to get there.
const ORIGIN_LASTS: Duration = Duration::from_millis(200);

/// What has been read of one partition.
#[derive(Default)]
pub struct Stretch {
    pub messages: Messages,
    /// As in a [`Place`].
    pub next_offset: i64,
}

pub struct Reader(OnThread<Fetcher>);

struct Fetcher {
    consumer: BaseConsumer<Context>,
    inquiry: Arc<Inquiry>,
    origin: Origin,
    origin_checked: Option<Instant>,
    order: Option<Order>,
    reads_headers: bool,
    /// Where each partition was resumed, until it has given a message after that.
    resumed: BTreeMap<i32, Resumed>,
}

struct Resumed {
    place: Place,
    /// No message before the place is of a later one. It is needed only if the place has no last message.
    epoch: Option<u32>,
    is_asking_leader: bool,
}

impl Reader {
    pub fn new(
        inquiry: Arc<Inquiry>,
        origin: Origin,
        order: Option<Order>,
        rules: &Rules,
        memory_bytes: u64,
    ) -> Result<Self> {
        let fetch_bytes = (memory_bytes / FETCHES_IN_MEMORY).clamp(1 << 10, MAX_FETCH_BYTES).to_string();
        let consumer = inquiry.topic.consumer(&[
            ("queued.max.messages.kbytes", "8192"),
            ("fetch.max.bytes", &fetch_bytes),
            ("max.partition.fetch.bytes", &fetch_bytes),
            ("message.max.bytes", &fetch_bytes),
            ("receive.message.max.bytes", &crate::memory::max_batch_bytes().to_string()),
            // By default a full queue stops fetching for a second.
            ("fetch.queue.backoff.ms", "5"),
            // A leader that hangs does not say that it has been replaced.
            ("topic.metadata.refresh.interval.ms", "5000"),
            ("metadata.max.age.ms", "900000"),
        ])?;
        let reads_headers = rules.column_of(Metadata::Headers).is_some();
        let fetcher =
            Fetcher { consumer, inquiry, origin, order, reads_headers, origin_checked: None, resumed: BTreeMap::new() };
        OnThread::new("kafka-fetch", fetcher).map(Self)
    }

    /// Begins to read a partition whose log starts at `first_offset`.
    pub fn add(
        &self,
        partition: i32,
        place: Place,
        epoch: Option<u32>,
        first_offset: i64,
    ) -> impl Future<Output = Result<()>> + use<> {
        self.0.call(move |fetcher| {
            let place = Place { last: place.last.filter(|last| last.offset + 1 >= first_offset), ..place };
            let from = place.last.map_or(place.next_offset, |last| last.offset.max(first_offset));
            fetcher.resumed.insert(partition, Resumed { place, epoch, is_asking_leader: false });
            let (topic, mut added) = (&fetcher.inquiry.topic, TopicPartitionList::new());
            let listed = added.add_partition_offset(&topic.name, partition, Offset::Offset(from));
            listed.and_then(|()| fetcher.consumer.incremental_assign(&added)).map_err(|error| topic.failure(error))
        })
    }

    /// The next messages, by partition. It begins at once, and ends soon even if there are none.
    pub fn read(&self) -> impl Future<Output = Result<BTreeMap<i32, Stretch>, Failure>> + use<> {
        let reading = self.0.call(|fetcher| Ok(fetcher.read()));
        async { reading.await? }
    }
}

impl Fetcher {
    fn read(&mut self) -> Result<BTreeMap<i32, Stretch>, Failure> {
        let topic = &self.inquiry.topic;
        let failure = |error: KafkaError| topic.failure(error);
        let mut stretches = BTreeMap::<i32, Stretch>::new();
        let mut deadline = Instant::now() + IDLE_WAIT;
        let (mut count, mut size_bytes, mut broker) = (0, 0, None);
        while count < MAX_READ_MESSAGES && size_bytes < MAX_READ_BYTES {
            // Messages that have arrived already are taken even after the deadline, so a backlog fills each read.
            let wait = || self.consumer.poll(deadline.checked_duration_since(Instant::now())?);
            let fetched = match self.consumer.poll(Duration::ZERO).or_else(wait) {
                None => break,
                Some(Ok(message)) => message,
                Some(Err(error)) if is_harmless(&error) => continue,
                Some(Err(error @ KafkaError::MessageConsumption(RDKafkaErrorCode::BadCompression))) => {
                    return Err(Failure::Stop(failure(error).with_hint(
                        "A batch is too large to unpack, or is damaged. Give the nodes more --memory, and RESUME the source.",
                    )));
                }
                Some(Err(error)) => {
                    let error = failure(error);
                    let is_cut = self.resumed.values().any(|it| it.is_asking_leader) && peek::is_truncation(&error);
                    return Err(if is_cut { other_log("a partition", &topic.name) } else { error.into() });
                }
            };
            let headers = self.reads_headers.then(|| headers_as_json(native::headers(&fetched)));
            let message = Message {
                headers: headers.as_ref().map(String::as_bytes),
                partition: fetched.partition(),
                offset: fetched.offset(),
                epoch: native::leader_epoch(&fetched),
                time_ms: fetched.timestamp().to_millis(),
                key: fetched.key(),
                value: fetched.payload(),
                had_other_key: native::has_header(&fetched, c"__debezium.oldkey"),
            };
            if let Some(resumed) = self.resumed.get_mut(&message.partition) {
                match judge(resumed.place, resumed.epoch, message) {
                    Resumption::Found => {
                        resumed.place.last = None;
                        continue;
                    }
                    Resumption::GoesOn => _ = self.resumed.remove(&message.partition),
                    Resumption::AskLeader { end, epoch } => {
                        (resumed.place.last, resumed.epoch, resumed.is_asking_leader) = (None, None, true);
                        let wanted = native::position_in_epoch(&topic.name, message.partition, end, epoch);
                        let sought = wanted.and_then(|wanted| self.consumer.seek_partitions(wanted, TIMEOUT));
                        sought.and_then(|it| it.elements()[0].error()).map_err(failure)?;
                        continue;
                    }
                    Resumption::OtherLog => {
                        return Err(other_log(&format!("partition {}", message.partition), &topic.name));
                    }
                }
            }
            if count == 0 {
                deadline = Instant::now() + LINGER;
            }
            let stretch = stretches.entry(message.partition).or_default();
            stretch.messages.push(message);
            stretch.next_offset = message.offset + 1;
            broker = Some(native::broker_of(&fetched));
            count += 1;
            size_bytes += fetched.key_len() + fetched.payload_len() + headers.map_or(0, |json| json.len());
        }
        for entry in self.consumer.position().map_err(failure)?.elements() {
            if let Offset::Offset(offset) = entry.offset() {
                let stretch = stretches.entry(entry.partition()).or_default();
                stretch.next_offset = stretch.next_offset.max(offset);
            }
        }
        // Keys move between the old partitions too, so no message is given that may have come after the topic grew.
        let is_due = self.order.is_some() || self.origin_checked.is_none_or(|when| when.elapsed() > ORIGIN_LASTS);
        if let Some(broker) = broker.filter(|_| is_due) {
            self.origin_checked = Some(Instant::now());
            let (origin, partitions) = self.inquiry.describe_at(broker)?;
            self.origin.check(&origin, &topic.name).map_err(start_over)?;
            let any_lacks_key = stretches.values().flat_map(|it| it.messages.iter()).any(|it| it.key.is_none());
            self.order.iter().try_for_each(|order| order.check(partitions, any_lacks_key))?;
        }
        Ok(stretches)
    }
}

fn other_log(partition: &str, topic: &str) -> Failure {
    let message =
        format!("{partition} of topic \"{topic}\" has lost messages that were read, and others have their offsets");
    start_over(Error::new(SqlState::DATA_CORRUPTED, message))
}

/// What a message shows of a partition that is read again from the last message before a place.
#[derive(Debug, PartialEq, Eq)]
enum Resumption {
    /// It is that message.
    Found,
    /// It is the next.
    GoesOn,
    /// That message is gone, and the leader has changed since. Only the leader knows whether it was compacted away, or cut
    /// off with the `end` of its `epoch`.
    AskLeader {
        end: i64,
        epoch: u32,
    },
    OtherLog,
}

fn judge(place: Place, epoch: Option<u32>, message: Message) -> Resumption {
    let (end, epoch) = place.last.map_or((place.next_offset, epoch), |last| (last.offset + 1, last.epoch));
    match epoch.zip(message.epoch) {
        _ if place.last.is_some_and(|last| last.is_of(message)) => Resumption::Found,
        _ if message.offset < place.next_offset => Resumption::OtherLog,
        Some((epoch, next)) if next < epoch && place.last.is_some() => Resumption::OtherLog,
        Some((epoch, next)) if next > epoch => Resumption::AskLeader { end, epoch },
        _ => Resumption::GoesOn,
    }
}

#[cfg(test)]
mod tests {
    use super::super::place::Landmark;
    use super::*;

    #[test]
    fn a_partition_goes_on_only_in_the_log_that_was_read() {
        let message =
            |offset, epoch, value| Message { offset, epoch: Some(epoch), value: Some(value), ..Message::default() };
        let place = Place { next_offset: 12, last: Some(Landmark::of(message(9, 3, b"a"))) };
        for (next, expected) in [
            (message(9, 3, b"a"), Resumption::Found),
            (message(9, 3, b"b"), Resumption::OtherLog),
            (message(9, 4, b"a"), Resumption::OtherLog),
            (message(11, 3, b"b"), Resumption::OtherLog),
            (message(12, 2, b"b"), Resumption::OtherLog),
            (message(12, 3, b"b"), Resumption::GoesOn),
            (message(12, 4, b"b"), Resumption::AskLeader { end: 10, epoch: 3 }),
        ] {
            assert_eq!(judge(place, None, next), expected, "{next:?}");
        }
    }
}
