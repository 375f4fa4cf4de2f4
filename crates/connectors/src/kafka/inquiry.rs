//! Asks the brokers about a topic: which one it is, where its partitions begin and end, and what compaction keeps.
//!
//! An error is never taken for an offset. The questions have connections of their own, so that none waits behind a fetch. All calls block.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::metadata::Metadata;
use rdkafka::{Offset, TopicPartitionList};
use sql::{Error, Result, SqlState};

use super::{Context, FIRST_WAIT, TIMEOUT, Topic, UNDEFINED_TOPIC, native, peek};

const CLUSTER_NOTE: &str = "cluster_id";
const TOPIC_NOTE: &str = "topic_id";
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What offsets are offsets in. Old brokers give neither id, and a connector of an earlier release has noted none.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Origin {
    cluster_id: Option<String>,
    topic_id: Option<String>,
}

impl Origin {
    /// As a connector's notes have it.
    pub fn noted(notes: &BTreeMap<String, String>) -> Self {
        Self { cluster_id: notes.get(CLUSTER_NOTE).cloned(), topic_id: notes.get(TOPIC_NOTE).cloned() }
    }

    pub fn notes(&self) -> impl Iterator<Item = (String, String)> {
        let ids = [(CLUSTER_NOTE, &self.cluster_id), (TOPIC_NOTE, &self.topic_id)];
        ids.into_iter().filter_map(|(note, id)| Some((note.to_owned(), id.clone()?)))
    }

    /// Fails if what the brokers `now` have under the name `topic` is known to be another. The caller adds a hint.
    pub fn check(&self, now: &Self, topic: &str) -> Result<()> {
        let differ = |old: &Option<String>, new: &Option<String>| old.is_some() && new.is_some() && old != new;
        let message = if differ(&self.cluster_id, &now.cluster_id) {
            format!("the brokers belong to another Kafka cluster than before, so topic \"{topic}\" is another too")
        } else if differ(&self.topic_id, &now.topic_id) {
            format!("topic \"{topic}\" has been deleted and created again")
        } else {
            return Ok(());
        };
        Err(Error::new(SqlState::DATA_CORRUPTED, message))
    }
}

/// Which topic it is, and how many partitions it has.
pub type Description = (Origin, i32);

pub struct Inquiry {
    pub topic: Topic,
    consumer: BaseConsumer<Context>,
}

impl Inquiry {
    pub fn new(topic: Topic) -> Result<Self> {
        // A partition's end is thus past the messages that an open transaction holds back.
        let consumer = topic.consumer(&[("isolation.level", "read_uncommitted"), ("enable.partition.eof", "true")])?;
        Ok(Self { topic, consumer })
    }

    pub fn describe(&self) -> Result<Description> {
        self.describe_at(answering_broker(&self.metadata()?))
    }

    /// As one broker knows it.
    pub fn describe_at(&self, broker: i32) -> Result<Description> {
        let client = self.consumer.client();
        let described = self.patiently(|wait| native::describe(client, broker, &self.topic.name, wait))?;
        let origin = Origin { cluster_id: client.fetch_cluster_id(Duration::ZERO), topic_id: described.id };
        Ok((origin, described.partitions as i32))
    }

    /// The offset at which each of `partitions` has its `edge`, which is [`Offset::Beginning`] or [`Offset::End`].
    ///
    /// The library's `fetch_watermarks` won't do: if the leader changes between its two requests, it gives the end for both.
    pub fn offsets(&self, partitions: &[i32], edge: Offset) -> Result<BTreeMap<i32, i64>> {
        self.offsets_for(&self.consumer, partitions, edge)
    }

    fn offsets_for(&self, consumer: &BaseConsumer<Context>, of: &[i32], edge: Offset) -> Result<BTreeMap<i32, i64>> {
        let found = self.patiently(|wait| native::edges(consumer.client(), &self.topic.name, of, edge, wait))?;
        Ok(found.into_iter().map(|(partition, offset, _)| (partition, offset)).collect())
    }

    /// Up to where a consumer of committed messages can read each partition.
    pub fn committed_ends(&self) -> Result<BTreeMap<i32, i64>> {
        self.offsets_for(&self.topic.consumer(&[])?, &Vec::from_iter(0..self.describe()?.1), Offset::End)
    }

    /// It may, if we may not see its settings.
    pub fn may_be_compacted(&self) -> Result<bool> {
        Ok(self.tombstone_life(Some(Duration::ZERO))?.is_some())
    }

    /// The first offset whose message is of the time `ms` or later, in those of `partitions` that have one.
    pub fn first_since(&self, partitions: &[i32], ms: i64) -> Result<BTreeMap<i32, i64>> {
        self.patiently(|wait| {
            let mut list = TopicPartitionList::new();
            partitions
                .iter()
                .try_for_each(|&it| list.add_partition_offset(&self.topic.name, it, Offset::Offset(ms)))?;
            let mut firsts = BTreeMap::new();
            for found in self.consumer.offsets_for_times(list, wait)?.elements() {
                if let Offset::Offset(offset) = found.error().map(|()| found.offset())? {
                    firsts.insert(found.partition(), offset);
                }
            }
            Ok(firsts)
        })
    }

    /// Fails unless all brokers name the same leader. One that is cut off from the controller goes on answering as the
    /// leader, from a log that has stopped growing.
    pub fn require_agreed_leader(&self, partition: i32) -> Result<()> {
        let metadata = self.metadata()?;
        let leader = metadata.topics()[0].partitions().iter().find(|it| it.id() == partition).map(|it| it.leader());
        for broker in metadata.brokers() {
            let describe = |wait| native::describe(self.consumer.client(), broker.id(), &self.topic.name, wait);
            if self.patiently(describe)?.leaders.get(&partition) != leader.as_ref() {
                let hint = format!("The brokers disagree on which of them leads partition {partition}.");
                let error = KafkaError::MetadataFetch(RDKafkaErrorCode::LeaderNotAvailable);
                return Err(self.topic.failure(error).with_hint(hint));
            }
        }
        Ok(())
    }

    /// Of its partitions, on the brokers' disks.
    pub fn copies(&self) -> Result<i32> {
        Ok(self.metadata()?.topics()[0].partitions().iter().map(|it| it.replicas().len()).fold(1, usize::max) as i32)
    }

    /// None, if we may not see them.
    pub fn settings(&self) -> Result<BTreeMap<String, String>> {
        use RDKafkaErrorCode::{TopicAuthorizationFailed, UnsupportedFeature};
        let broker = answering_broker(&self.metadata()?);
        self.patiently(|wait| match native::settings(self.consumer.client(), broker, &self.topic.name, wait) {
            Err(KafkaError::AdminOp(TopicAuthorizationFailed | UnsupportedFeature)) => Ok(BTreeMap::new()),
            outcome => outcome,
        })
    }

    /// How long compaction keeps a deletion. If we may not see that, it is as `declared`. `None` if the topic is not
    /// compacted, or nothing is declared.
    pub fn tombstone_life(&self, declared: Option<Duration>) -> Result<Option<Duration>> {
        let Some(declared) = declared else { return Ok(None) };
        let settings = self.settings()?;
        let life_ms = settings.get("delete.retention.ms").and_then(|ms| ms.parse().ok());
        let is_compacted = settings.get("cleanup.policy").is_none_or(|policy| policy.contains("compact"));
        Ok(is_compacted.then(|| life_ms.map_or(declared, Duration::from_millis)))
    }

    /// Fails unless messages can be fetched. All else here needs only the right to describe the topic.
    pub fn require_readable(&self) -> Result<()> {
        let read = peek::read(&self.consumer, &self.topic.name, [(0, Offset::End)], |_| false);
        read.and_then(|()| self.consumer.unassign()).map_err(|error| self.topic.failure(error))
    }

    /// A topic that has just been created takes a moment to be known to every broker.
    fn metadata(&self) -> Result<Metadata> {
        let began = Instant::now();
        loop {
            self.hear_complaints(Duration::ZERO);
            match self.topic.metadata(self.consumer.client(), || self.hear_complaints(RETRY_PAUSE / 10)) {
                Err(error) if error.sqlstate == UNDEFINED_TOPIC && began.elapsed() < FIRST_WAIT => {
                    std::thread::sleep(RETRY_PAUSE);
                }
                outcome => return outcome,
            }
        }
    }

    fn hear_complaints(&self, wait: Duration) {
        while self.consumer.poll(wait).is_some() {}
    }

    /// Leaders move, and a new partition has none at first. So `request` is made again until its time is up.
    pub fn patiently<T>(&self, request: impl Fn(Duration) -> KafkaResult<T>) -> Result<T> {
        let began = Instant::now();
        loop {
            let error = match request(TIMEOUT.saturating_sub(began.elapsed()).max(FIRST_WAIT)) {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            if began.elapsed() >= TIMEOUT {
                self.hear_complaints(Duration::ZERO);
                return Err(self.topic.failure(error));
            }
            std::thread::sleep(RETRY_PAUSE);
            self.metadata()?;
        }
    }
}

/// The one that gave `metadata`, and so is alive. A connection to an address in `brokers` has no broker's id.
fn answering_broker(metadata: &Metadata) -> i32 {
    let leaders = metadata.topics()[0].partitions().iter().map(|partition| partition.leader());
    let all = [metadata.orig_broker_id()].into_iter().chain(leaders).chain(metadata.brokers().iter().map(|it| it.id()));
    all.into_iter().find(|id| *id >= 0).unwrap_or_default()
}
