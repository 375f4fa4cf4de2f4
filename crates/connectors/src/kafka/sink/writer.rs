//! One producer of a Kafka sink, and its open transaction. All calls block.

use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use node::Time;
use rdkafka::Offset;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use sql::{Error, Result};

use super::ends::{self, End, Ends};
use super::settings::Settings;
use super::spread::Spread;
use crate::kafka::encode::{Objects, put_change, put_event};
use crate::kafka::inquiry::{Inquiry, Origin};
use crate::kafka::progress::{self, Entry};
use crate::kafka::{Context, Envelope, FIRST_WAIT, Reports, TIMEOUT, Topic, UNREACHABLE, WATCHED, native};
use crate::sink::net::Net;
use crate::sink::pairs::{Pair, Pairs};
use crate::sink::{Delivered, Identity, RETRACTED, Step, diffs};
use crate::verify::tally::Difference;

pub const TIME_HEADER: &str = "time";
/// After so long with no message delivered, the transaction is given up.
const MAX_STALL: Duration = Duration::from_secs(20);
const POLL_WAIT: Duration = Duration::from_millis(1);
/// How often it makes sure that the topic is still the same.
const REVIEW_SPACING: Duration = Duration::from_secs(1);
const MAX_BATCH_BYTES: u64 = 1_000_000;
/// Of the messages that wait to be delivered, unless one alone takes more.
const MAX_QUEUED_BYTES: u64 = 32 << 20;
/// The library's limit on a message before compression. The topic's, which is after it, chooses within these.
const MESSAGE_BYTES: (u64, u64) = (33_000_000, 1_000_000_000);

pub struct Writer {
    settings: Settings,
    inquiry: Inquiry,
    pub origin: Origin,
    pub partitions: i32,
    spread: Option<Spread>,
    last_review: Instant,
    progress: Topic,
    /// Where the progress topic was seen to end, until a commit has proved that.
    assumed_end: Option<i64>,
    /// The offset of this writer's last message there.
    last_entry: Option<i64>,
    /// Where the partitions ended when this writer took over, and under which leaders.
    began_at: Ends,
    /// Where the sink's messages end.
    pub ends: Ends,
    producer: BaseProducer<Context>,
    /// The bytes sent since the library's queue was last emptied, if that has room for more than [`MAX_QUEUED_BYTES`].
    queued_bytes: Option<u64>,
    in_transaction: bool,
    /// Of the time that is being written: how many messages it has so far,
    messages: u64,
    /// the changes that wait to be cancelled, if they have two types,
    net: Option<Net>,
    /// and those that wait for others of their key.
    pairs: Option<Pairs>,
    /// The last time that has ended, with its number of messages, until the progress topic is sent it.
    unnoted: Option<(Time, u64)>,
    value: Vec<u8>,
}

impl Writer {
    /// Creates the progress topic, unless that exists.
    pub fn new(settings: Settings) -> Result<Self> {
        let inquiry = Inquiry::new(settings.topic.clone())?;
        // Brokers that create topics on demand do so only for a producer.
        let asking: BaseProducer<Context> = settings.topic.client(&[])?;
        let partitions = settings.topic.partitions(asking.client(), || asking.poll(50 * POLL_WAIT));
        let partitions = partitions
            .or_else(|error| if error.sqlstate == UNREACHABLE { Err(error) } else { Ok(inquiry.describe()?.1) })?;
        let of_topic = inquiry.settings()?;
        if of_topic.get("cleanup.policy").is_some_and(|policy| policy.contains("compact")) {
            settings.check_compactable()?;
        }
        let topic_bytes = of_topic.get("max.message.bytes").and_then(|bytes| bytes.parse::<u64>().ok());
        let message_bytes = topic_bytes.unwrap_or(0).clamp(MESSAGE_BYTES.0, MESSAGE_BYTES.1);
        // Compression can also make a batch larger.
        let batch_bytes = topic_bytes.map_or(MAX_BATCH_BYTES, |bytes| (bytes * 9 / 10).clamp(1, MAX_BATCH_BYTES));
        let progress = progress::topic_of(&settings.topic);
        progress::create(&progress, inquiry.copies()?, &of_topic)?;
        let producer = settings.topic.client(&[
            ("transactional.id", &format!("deltrie-{}", settings.topic.name)),
            ("transaction.timeout.ms", &(u64::from(settings.transaction_seconds) * 1000).to_string()),
            ("compression.type", "lz4"),
            ("linger.ms", "2"),
            ("queue.buffering.max.kbytes", &message_bytes.max(MAX_QUEUED_BYTES).div_ceil(1024).to_string()),
            ("message.max.bytes", &message_bytes.to_string()),
            ("batch.size", &batch_bytes.to_string()),
        ])?;
        Ok(Self {
            origin: inquiry.describe()?.0,
            inquiry,
            partitions,
            spread: None,
            last_review: Instant::now(),
            progress,
            assumed_end: None,
            last_entry: None,
            began_at: Ends::new(),
            ends: Ends::new(),
            settings,
            producer,
            queued_bytes: (message_bytes > MAX_QUEUED_BYTES).then_some(0),
            in_transaction: false,
            messages: 0,
            net: None,
            pairs: None,
            unnoted: None,
            value: Vec::new(),
        })
    }

    /// Gives the spread that it will use, if its messages have keys.
    pub fn spread_keys(&mut self, noted: Option<Spread>) -> Result<Option<Spread>> {
        if !self.settings.key.is_empty() {
            self.spread = Some(noted.map_or_else(|| Spread::found_in(&self.settings.topic, self.partitions), Ok)?);
        }
        Ok(self.spread)
    }

    pub fn last_commit(&self) -> Result<Option<Delivered>> {
        Ok(progress::read_end(&self.progress)?.last.map(|(delivered, _)| delivered))
    }

    /// Once a partition has a new leader, the sink looks for its last messages there.
    pub fn require_readable(&self) -> Result<()> {
        self.inquiry
            .require_readable()
            .map_err(|error| error.with_hint("A sink needs the right to read its topic too."))
    }

    /// Takes up the transactional id, and fails if the brokers would never grant that.
    pub fn check_transactions(&self) -> Result<()> {
        match self.producer.init_transactions(TIMEOUT) {
            Err(KafkaError::Transaction(error)) if error.is_retriable() => Ok(()),
            outcome => outcome.map_err(|error| self.failure(error)),
        }
    }

    /// Gives what has been committed. If that is another sink's, this one may not write.
    pub fn take_over(&mut self, sink: Identity, replaces: bool) -> Result<Option<Delivered>> {
        let may_follow =
            |other: Identity| other == sink || replaces && other.id != sink.id && other.created < sink.created;
        // The other is not even fenced.
        if let Some(other) = self.last_commit()?.filter(|last| !may_follow(last.sink)) {
            return Ok(Some(other));
        }
        self.producer.init_transactions(TIMEOUT).map_err(|error| self.failure(error))?;
        let end = progress::read_end(&self.progress)?;
        self.assumed_end = Some(end.offset);
        self.began_at = self.present_ends(0..self.partitions)?;
        match end.last {
            Some((own, ends)) if own.sink == sink => {
                let present = || self.began_at.clone().into_iter().filter(|(_, end)| end.0 > 0).collect();
                self.ends = ends.unwrap_or_else(present);
                ends::check(&self.inquiry, &self.ends, &self.began_at)?;
                Ok(Some(own).filter(|own| own.time != Time::MIN))
            }
            // It must learn at once that it is to stop, or it would fence this one in every long snapshot.
            Some((older, _)) if may_follow(older.sink) => self.commit(sink, Time::MIN).map(|()| None),
            other => Ok(other.map(|(delivered, _)| delivered)),
        }
    }

    /// The producer asks, since another client might still go to a leader that it has left.
    fn present_ends(&self, partitions: impl Iterator<Item = i32>) -> Result<Ends> {
        let partitions = Vec::from_iter(partitions);
        let ask =
            |wait| native::edges(self.producer.client(), &self.settings.topic.name, &partitions, Offset::End, wait);
        let found = self.inquiry.patiently(ask)?.into_iter();
        Ok(found.map(|(partition, offset, epoch)| (partition, End(offset, epoch))).collect())
    }

    pub fn write(&mut self, step: Step, rows: &RecordBatch) -> Result<()> {
        let objects = Objects::new(rows)?;
        let partitions = Spread::partitions_of(self.spread, &self.settings.key, rows, &objects)?;
        let mut key = Vec::new();
        let mut json = Vec::new();
        for (row, (&diff, partition)) in diffs(rows).iter().zip(partitions).enumerate() {
            key.clear();
            json.clear();
            objects.put_some(self.settings.key.iter().copied(), row, &mut key);
            objects.put_row(row, &mut json);
            key.extend(partition.to_le_bytes());
            match step.has_two_types {
                true => self.net.get_or_insert_default().push(&key, &json, diff)?,
                false => self.add(step, &key, &json, diff)?,
            }
        }
        Ok(())
    }

    /// Here and below, a key ends in its partition.
    fn add(&mut self, step: Step, key: &[u8], row: &[u8], diff: i64) -> Result<()> {
        if self.settings.envelope == Envelope::None {
            self.send_row(step, key, row, diff)
        } else if step.is_snapshot {
            self.send_pair(step, &Pair { key, before: None, after: Some(row) })
        } else {
            self.pairs.get_or_insert_default().push(key, row, diff)
        }
    }

    /// Adds what gives consumers the rows that are here, in place of those that are there.
    pub fn correct(&mut self, step: Step, Difference { key, here, there, count, .. }: &Difference) -> Result<()> {
        if self.settings.appends && there.is_some() {
            return Err(for_good(Error::new(
                RETRACTED,
                "the sink only appends, but its topic has rows that have gone",
            )));
        }
        let mut rows = here.iter().map(|row| (row, *count)).chain(there.iter().map(|row| (row, -count)));
        rows.try_for_each(|(row, diff)| self.add(Step { is_snapshot: false, ..step }, key, row, diff))
    }

    /// With no envelope, or as an addition.
    fn send_row(&mut self, step: Step, key: &[u8], row: &[u8], diff: i64) -> Result<()> {
        let (key, partition) = key.split_last_chunk().expect("it has been added");
        let (key, partition) = (Some(key).filter(|_| !self.settings.key.is_empty()), i32::from_le_bytes(*partition));
        if !self.settings.appends {
            let mut json = std::mem::take(&mut self.value);
            json.clear();
            put_change(step.time, diff, row, &mut json);
            self.send_change(partition, key, Some(&json), None)?;
            self.value = json;
            return Ok(());
        } else if diff < 0 && !self.settings.skips_retractions {
            let message =
                format!("the sink only appends, but a row was retracted: {:.200}", String::from_utf8_lossy(row));
            let hint =
                "To deliver only the rows that are added, ALTER SINK ... SET (on_retraction = 'skip'), and RESUME.";
            return Err(Error::new(RETRACTED, message).with_hint(hint));
        }
        (0..diff).try_for_each(|_| self.send_change(partition, key, Some(row), Some(time_header(step.time))))
    }

    pub fn end_time(&mut self, sink: Identity, step: Step) -> Result<()> {
        self.net.take().map_or(Ok(()), |net| net.drain(|key, row, diff| self.add(step, key, row, diff)))?;
        if let Some(pairs) = self.pairs.take() {
            // Deletions go first, since a consumer may take a key and its new spelling for one.
            for deletions in [true, false] {
                for group in pairs.groups() {
                    let group = group?;
                    let mut chosen = group.pairs()?.filter(|pair| pair.after.is_none() == deletions);
                    chosen.try_for_each(|pair| self.send_pair(step, &pair))?;
                }
            }
        }
        if self.messages > 0
            && let Some((time, messages)) = self.unnoted.replace((step.time, std::mem::take(&mut self.messages)))
        {
            self.note(&Entry::new(sink, time, messages, None))?;
        }
        Ok(())
    }

    pub fn commit(&mut self, sink: Identity, time: Time) -> Result<()> {
        if let Some((earlier, messages)) = self.unnoted.take_if(|(last, _)| *last != time) {
            self.note(&Entry::new(sink, earlier, messages, None))?;
        }
        self.advance_ends()?;
        let messages = self.unnoted.take().map_or(0, |(_, messages)| messages);
        self.note(&Entry::new(sink, time, messages, Some(self.ends.clone())))?;
        self.flush()?;
        if self.last_review.elapsed() >= REVIEW_SPACING {
            self.origin.check(&self.inquiry.describe()?.0, &self.settings.topic.name).map_err(for_good)?;
            self.last_review = Instant::now();
        }
        self.in_transaction = false;
        self.producer.commit_transaction(TIMEOUT).map_err(|error| self.failure(error))
    }

    /// Waits for all messages, and fails unless the leaders that this writer began with have taken them.
    fn advance_ends(&mut self) -> Result<()> {
        let epoch_in = |ends: &Ends, partition| ends.get(&partition).map(|end| end.1);
        for (partition, offset) in self.flush()?.last_offsets {
            self.ends.insert(partition, End(offset + 1, epoch_in(&self.began_at, partition).flatten()));
        }
        let now = self.present_ends(self.ends.keys().copied())?;
        if let Some(partition) = now.keys().find(|&&it| epoch_in(&now, it) != epoch_in(&self.began_at, it)) {
            let message = format!("partition {partition} of topic \"{}\" has a new leader", self.settings.topic.name);
            return Err(Error::new(UNREACHABLE, message));
        }
        Ok(())
    }

    /// What has become of the messages since the last call.
    fn flush(&mut self) -> Result<Reports> {
        // The library's own wait takes a tenth of a second at least.
        self.wait_until(|writer| writer.producer.in_flight_count() == 0)?;
        let mut reports = std::mem::take(&mut *self.producer.context().reports.lock());
        if let Some(error) = reports.failure.take() {
            return Err(self.failure(error));
        }
        for &offset in &reports.watched_offsets {
            let has_gone_back = self.last_entry.replace(offset) >= Some(offset);
            // A broker that has lost its leadership may still be read, but takes no message.
            if has_gone_back || self.assumed_end.take().is_some_and(|end| offset != end) {
                let message = format!("a broker has answered from an old copy of topic \"{}\"", self.progress.name);
                return Err(Error::new(UNREACHABLE, message));
            }
        }
        Ok(reports)
    }

    fn note(&mut self, entry: &Entry) -> Result<()> {
        let json = serde_json::to_vec(entry).map_err(Error::internal)?;
        self.begin()?;
        let record = BaseRecord::with_opaque_to(&self.progress.name, WATCHED).partition(progress::PARTITION);
        self.send(record.key(progress::KEY.as_bytes()).payload(&json[..]))
    }

    fn send_pair(&mut self, step: Step, pair: &Pair) -> Result<()> {
        let (key, partition) = pair.key.split_last_chunk().expect("it has been added");
        let partition = i32::from_le_bytes(*partition);
        if self.settings.envelope == Envelope::Upsert {
            return self.send_change(partition, Some(key), pair.after, Some(time_header(step.time)));
        }
        let mut json = std::mem::take(&mut self.value);
        json.clear();
        put_event(pair, step.time, step.is_snapshot, &mut json);
        self.send_change(partition, Some(key), Some(&json), None)?;
        self.value = json;
        Ok(())
    }

    fn send_change(
        &mut self,
        partition: i32,
        key: Option<&[u8]>,
        payload: Option<&[u8]>,
        headers: Option<OwnedHeaders>,
    ) -> Result<()> {
        self.begin()?;
        self.make_room((key.unwrap_or_default().len() + payload.unwrap_or_default().len()) as u64)?;
        self.messages += 1;
        let record = BaseRecord::with_opaque_to(&self.settings.topic.name, 0).partition(partition);
        self.send(BaseRecord { key, payload, headers, ..record })
    }

    /// Keeps small messages from filling a queue that is sized for one very large one.
    fn make_room(&mut self, bytes: u64) -> Result<()> {
        let Some(mut queued_bytes) = self.queued_bytes else { return Ok(()) };
        if queued_bytes + bytes > MAX_QUEUED_BYTES {
            while let queued @ 1.. = self.producer.in_flight_count() {
                self.wait_until(|writer| writer.producer.in_flight_count() < queued)?;
            }
            queued_bytes = 0;
        }
        self.queued_bytes = Some(queued_bytes + bytes);
        Ok(())
    }

    fn begin(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.in_transaction, true) {
            return Ok(());
        }
        self.producer.begin_transaction().map_err(|error| self.failure(error))
    }

    fn send(&self, mut record: BaseRecord<[u8], [u8], usize>) -> Result<()> {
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
        let cause = self.producer.context().reports.lock().failure.take();
        self.settings.topic.failure(cause.unwrap_or(error))
    }
}

fn time_header(time: Time) -> OwnedHeaders {
    OwnedHeaders::new_with_capacity(1).insert(Header { key: TIME_HEADER, value: Some(&time.to_string()) })
}

/// Until it timed out, an open transaction would keep consumers from all later messages.
impl Drop for Writer {
    fn drop(&mut self) {
        if self.in_transaction {
            self.producer.purge(rdkafka::producer::PurgeConfig::default().queue());
            _ = self.producer.flush(FIRST_WAIT).and_then(|()| self.producer.abort_transaction(FIRST_WAIT));
        }
    }
}

/// For a topic that no longer has what it was given.
pub fn for_good(error: Error) -> Error {
    error.with_hint("Create the sink again, with a new topic or with replace = true.")
}
