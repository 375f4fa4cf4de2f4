//! Writes a relation's changes to a topic, whole times in each of Kafka's transactions.
//!
//! A topic has one transactional id. A writer that takes it up fences the last, whose open transaction is then settled.
//! Only after that does it read from the progress topic where to go on.

use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use node::Time;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use sql::{Error, Result};

use super::encode::{Objects, put_event};
use super::progress::{self, Entry};
use super::thread::OnThread;
use super::{Context, Envelope, MAX_TOPIC_BYTES, TIMEOUT, Topic, invalid};
use crate::kinds::{Checked, New};
use crate::options::Options;
use crate::sink::pairs::{Pair, Pairs};
use crate::sink::{self, Columns, Delivered, Destination, Identity, QUOTA_OPTION, Step, check_positive, diffs};
use crate::task::Task;

/// A snapshot is one transaction. By default brokers allow up to a quarter of an hour.
const DEFAULT_TRANSACTION_SECONDS: u32 = 600;
/// After so long with no message delivered, the transaction is given up.
const MAX_STALL: Duration = Duration::from_secs(20);
const POLL_WAIT: Duration = Duration::from_millis(1);

struct Settings {
    topic: Topic,
    envelope: Envelope,
    /// Empty if messages have none.
    key: Vec<usize>,
    merges: bool,
    transaction_seconds: u32,
}

impl Settings {
    fn of(options: &Options, columns: &Columns) -> Result<Self> {
        options.allow(&[&super::OPTIONS[..], &["key", "merge", "transaction_seconds", QUOTA_OPTION]].concat())?;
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
        let seconds = options.get("transaction_seconds").map(str::parse::<u32>).transpose();
        let seconds = seconds.map_err(|_| invalid("the option transaction_seconds must be a whole number"))?;
        let transaction_seconds = seconds.unwrap_or(DEFAULT_TRANSACTION_SECONDS);
        Ok(Self { topic, envelope, key, merges: options.flag("merge")?, transaction_seconds })
    }
}

/// Does not take up the transactional id, which would fence a sink that runs.
pub async fn check(new: &New) -> Result<Checked> {
    let (columns, columns_note) = Columns::of_new(new)?;
    let notes = [sink::quota_note(&new.options)?, super::topic_note(new)?, columns_note].into();
    let writer = OnThread::new("kafka-sink", Writer::new(Settings::of(&new.options, &columns)?)?)?;
    writer.call(|writer| writer.find_topics().and_then(|()| progress::last(&writer.progress))).await?;
    Ok(Checked { tasks: 1, notes, ..Checked::default() })
}

pub(crate) struct Sink {
    writer: OnThread<Writer>,
    identity: Identity,
    merges: bool,
}

impl Destination for Sink {
    const CAN_START_OVER: bool = false;

    async fn open(task: &Task, columns: &Columns, identity: Identity) -> Result<(Self, Option<Delivered>)> {
        let settings = Settings::of(&task.options, columns)?;
        let merges = settings.merges;
        let writer = OnThread::new("kafka-sink", Writer::new(settings)?)?;
        let delivered = writer.call(Writer::take_over).await?;
        // An older sink must learn at once that it is to stop, or it would fence this one in every long snapshot.
        if delivered.as_ref().is_some_and(|it| it.sink.id != identity.id && it.sink.created < identity.created) {
            writer.call(move |writer| writer.commit(identity, Time::MIN)).await?;
        }
        let delivered = delivered.filter(|it| it.sink != identity || it.time != Time::MIN);
        Ok((Self { writer, identity, merges }, delivered))
    }

    fn merges(&self) -> bool {
        self.merges
    }

    async fn write(&mut self, step: Step, rows: RecordBatch) -> Result<()> {
        self.writer.call(move |writer| writer.write(step, &rows)).await
    }

    async fn end_time(&mut self, step: Step) -> Result<()> {
        let identity = self.identity;
        self.writer.call(move |writer| writer.end_time(identity, step)).await
    }

    async fn commit(&mut self, time: Time) -> Result<()> {
        let identity = self.identity;
        self.writer.call(move |writer| writer.commit(identity, time)).await
    }
}

/// Its calls block.
struct Writer {
    settings: Settings,
    progress: Topic,
    producer: BaseProducer<Context>,
    in_transaction: bool,
    /// Of the time that is being written: how many messages it has so far,
    messages: u64,
    /// and the changes that wait for others of their key. Of a snapshot they are only the keys.
    pairs: Option<Pairs>,
    /// The last time that the progress topic has been sent.
    noted: Option<Time>,
    value: Vec<u8>,
}

impl Writer {
    fn new(settings: Settings) -> Result<Self> {
        let producer = settings.topic.client(&[
            ("transactional.id", &format!("deltrie-{}", settings.topic.name)),
            ("transaction.timeout.ms", &(u64::from(settings.transaction_seconds) * 1000).to_string()),
            // As Java's clients do, so that a key has the same partition in other topics.
            ("partitioner", "murmur2_random"),
            ("compression.type", "lz4"),
            ("linger.ms", "2"),
            ("queue.buffering.max.kbytes", "32768"),
            // The topic decides how large one may be.
            ("message.max.bytes", "33000000"),
            ("delivery.report.only.error", "true"),
        ])?;
        Ok(Self {
            progress: progress::topic_of(&settings.topic),
            settings,
            producer,
            in_transaction: false,
            messages: 0,
            pairs: None,
            noted: None,
            value: Vec::new(),
        })
    }

    fn find_topics(&self) -> Result<()> {
        self.settings.topic.partitions(self.producer.client(), || self.producer.poll(50 * POLL_WAIT))?;
        progress::create(&self.progress)
    }

    fn take_over(&mut self) -> Result<Option<Delivered>> {
        self.find_topics()?;
        self.producer.init_transactions(TIMEOUT).map_err(|error| self.failure(error))?;
        progress::last(&self.progress)
    }

    fn write(&mut self, step: Step, rows: &RecordBatch) -> Result<()> {
        let envelope = self.settings.envelope;
        if envelope != Envelope::None {
            check_positive(step, rows)?;
        }
        let objects = Objects::new(rows)?;
        let has_key = !self.settings.key.is_empty();
        let mut key = Vec::new();
        let mut json = Vec::new();
        for (row, &diff) in diffs(rows).iter().enumerate() {
            key.clear();
            json.clear();
            objects.put_some(self.settings.key.iter().copied(), row, &mut key);
            if envelope == Envelope::None {
                objects.put_change(step.time, diff, row, &mut json);
                self.send_change(has_key.then_some(&key), Some(&json), None)?;
                continue;
            }
            objects.put_row(row, &mut json);
            self.pairs.get_or_insert_default().push(&key, if step.is_snapshot { &[] } else { &json }, diff)?;
            if step.is_snapshot {
                self.send_pair(step, &Pair { key: &key, before: None, after: Some(&json) })?;
            }
        }
        Ok(())
    }

    fn end_time(&mut self, sink: Identity, step: Step) -> Result<()> {
        match self.pairs.take() {
            Some(keys) if step.is_snapshot => keys.check_unique()?,
            Some(pairs) => {
                for group in pairs.into_groups() {
                    group?.pairs()?.try_for_each(|pair| self.send_pair(step, &pair))?;
                }
            }
            None => {}
        }
        if self.messages > 0 { self.note(sink, step.time) } else { Ok(()) }
    }

    fn commit(&mut self, sink: Identity, time: Time) -> Result<()> {
        if self.noted != Some(time) {
            self.note(sink, time)?;
        }
        // The library's own wait takes a tenth of a second at least.
        self.wait_until(|writer| writer.producer.in_flight_count() == 0)?;
        self.in_transaction = false;
        self.producer.commit_transaction(TIMEOUT).map_err(|error| self.failure(error))
    }

    fn note(&mut self, sink: Identity, time: Time) -> Result<()> {
        let entry = Entry::new(sink, time, std::mem::take(&mut self.messages));
        let json = serde_json::to_vec(&entry).map_err(Error::internal)?;
        self.noted = Some(time);
        self.begin()?;
        let record = BaseRecord::to(&self.progress.name).partition(progress::PARTITION);
        self.send(record.key(progress::KEY.as_bytes()).payload(&json[..]))
    }

    fn send_pair(&mut self, step: Step, pair: &Pair) -> Result<()> {
        if self.settings.envelope == Envelope::Upsert {
            let time = Header { key: "time", value: Some(&step.time.to_string()) };
            return self.send_change(Some(pair.key), pair.after, Some(OwnedHeaders::new_with_capacity(1).insert(time)));
        }
        let mut json = std::mem::take(&mut self.value);
        json.clear();
        put_event(pair, step.time, step.is_snapshot, &mut json);
        self.send_change(Some(pair.key), Some(&json), None)?;
        self.value = json;
        Ok(())
    }

    fn send_change(&mut self, key: Option<&[u8]>, payload: Option<&[u8]>, headers: Option<OwnedHeaders>) -> Result<()> {
        self.begin()?;
        self.messages += 1;
        self.send(BaseRecord { key, payload, headers, ..BaseRecord::to(&self.settings.topic.name) })
    }

    fn begin(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.in_transaction, true) {
            return Ok(());
        }
        self.producer.begin_transaction().map_err(|error| self.failure(error))
    }

    fn send(&self, mut record: BaseRecord<[u8], [u8]>) -> Result<()> {
        loop {
            record = match self.producer.send(record) {
                Ok(()) => return Ok(()),
                Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), record)) => record,
                Err((error, _)) => return Err(self.failure(error)),
            };
            let queued = self.producer.in_flight_count();
            self.wait_until(|writer| writer.producer.in_flight_count() < queued.max(1))?;
        }
    }

    fn wait_until(&self, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let began = Instant::now();
        while !is_done(self) {
            if began.elapsed() > MAX_STALL {
                return Err(self.failure(KafkaError::Flush(RDKafkaErrorCode::OperationTimedOut)));
            }
            self.producer.poll(POLL_WAIT);
        }
        Ok(())
    }

    fn failure(&self, error: KafkaError) -> Error {
        self.producer.poll(10 * POLL_WAIT);
        self.settings.topic.failure(error)
    }
}
