//! Adds up a sink's topic as a consumer would, and finds the rows in which that differs from what it should have.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Instant;

use arrow::array::RecordBatch;
use node::Time;
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset};
use sql::{Connector, Error, Result};

use super::settings::Settings;
use super::spread::{ANY_PARTITION, Spread};
use super::writer::TIME_HEADER;
use super::{Ends, check_origin};
use crate::format::json::Object;
use crate::kafka::encode::Objects;
use crate::kafka::inquiry::Inquiry;
use crate::kafka::thread::OnThread;
use crate::kafka::{Envelope, TIMEOUT, UNREACHABLE, native, peek};
use crate::sink::diffs;
use crate::verify::NOT_READY;
use crate::verify::tally::{End, Tally};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Messages that are not the sink's count too, and some differences may be uncertain.
    Checking,
    /// The sink has lost its history. Only its own messages count, and the topic must have all that matter.
    GoingOn,
}

/// What a consumer has after the sink's messages up to a time.
pub struct Consumer {
    settings: Settings,
    sink: Arc<Connector>,
    time: Time,
    purpose: Purpose,
    is_compacted: bool,
    pub tally: Tally,
    pub unreadable: u64,
}

impl Consumer {
    pub fn new(settings: Settings, sink: Arc<Connector>, time: Time, purpose: Purpose) -> Self {
        let tally = Tally::new(settings.envelope != Envelope::None);
        Self { settings, sink, time, purpose, is_compacted: false, tally, unreadable: 0 }
    }

    /// Takes some of the rows that it should have.
    pub fn expect(&mut self, rows: &RecordBatch) -> Result<()> {
        let objects = Objects::new(rows)?;
        let partitions = Spread::partitions_of(Spread::noted(&self.sink), &self.settings.key, rows, &objects)?;
        let (mut key, mut json) = (Vec::new(), Vec::new());
        for (row, (&diff, partition)) in diffs(rows).iter().zip(partitions).enumerate() {
            key.clear();
            json.clear();
            objects.put_some(self.settings.key.iter().copied(), row, &mut key);
            key.extend(partition.to_le_bytes());
            objects.put_row(row, &mut json);
            self.tally.add(End::Here, &key, &json, diff)?;
        }
        Ok(())
    }

    /// The sink's messages of its time are before `ends`.
    pub async fn read(mut self, ends: Ends) -> Result<Self> {
        let is_awaited = Arc::new(());
        let waiter = Arc::downgrade(&is_awaited);
        OnThread::new("kafka-check", ())?.call(move |()| self.read_all(&ends, &waiter).map(|()| self)).await
    }

    /// It blocks, but gives up once the `waiter` has.
    fn read_all(&mut self, ends: &Ends, waiter: &Weak<()>) -> Result<()> {
        let topic = self.settings.topic.clone();
        let inquiry = Inquiry::new(topic.clone())?;
        check_origin(&self.sink, &inquiry.describe()?.0, &topic.name)?;
        // A transaction's end reaches its partitions one by one.
        let (began, mut committed) = (Instant::now(), inquiry.committed_ends()?);
        while ends.iter().any(|(partition, end)| committed.get(partition) < Some(&end.0)) {
            if began.elapsed() > TIMEOUT {
                let message = format!("topic \"{}\" can't be read as far as the sink has written", topic.name);
                return Err(Error::new(UNREACHABLE, message).with_hint("Another producer's transaction may be open."));
            }
            committed = inquiry.committed_ends()?;
        }
        self.is_compacted = inquiry.may_be_compacted()?;
        let partitions = Vec::from_iter(committed.keys().copied());
        let is_uncut =
            || Ok::<_, Error>(inquiry.offsets(&partitions, Offset::Beginning)?.values().all(|start| *start == 0));
        self.note_losses(is_uncut()?)?;
        let starts = partitions.iter().map(|partition| (*partition, Offset::Beginning));
        self.read_between(starts, &committed, waiter)?;
        // Compaction may have taken a message away meanwhile, for the sake of one that came later.
        if self.is_compacted {
            let starts = committed.iter().map(|(partition, end)| (*partition, Offset::Offset(*end)));
            self.read_between(starts, &inquiry.committed_ends()?, waiter)?;
        }
        self.note_losses(is_uncut()?)
    }

    fn read_between(
        &mut self,
        starts: impl Iterator<Item = (i32, Offset)>,
        ends: &BTreeMap<i32, i64>,
        waiter: &Weak<()>,
    ) -> Result<()> {
        let (topic, mut outcome) = (self.settings.topic.clone(), Ok(()));
        let read = peek::read(&peek::consumer(&topic, "read_committed")?, &topic.name, starts, |message| {
            let is_wanted = ends.get(&message.partition()) > Some(&message.offset());
            let goes_on = is_wanted && outcome.is_ok() && waiter.strong_count() > 0;
            if goes_on {
                outcome = self.take(message);
            }
            goes_on
        });
        read.map_err(|error| topic.failure(error)).and(outcome)
    }

    /// Fails if what the topic has could not be added up to the relation.
    fn note_losses(&mut self, is_uncut: bool) -> Result<()> {
        let Settings { envelope, appends, skips_retractions, skips_snapshot, .. } = self.settings;
        let loses_rows = self.is_compacted && envelope == Envelope::None && !self.settings.key.is_empty();
        self.tally.is_whole = is_uncut && !skips_snapshot && !skips_retractions && !loses_rows;
        if self.purpose == Purpose::GoingOn {
            let hint = "DROP SINK, and create it again with a new topic, or with replace = true if its consumers can take a second snapshot.";
            let message = "the sink can't go on by the difference, since its topic does not add up to its rows";
            return if self.tally.is_whole { Ok(()) } else { Err(Error::new(NOT_READY, message).with_hint(hint)) };
        } else if skips_retractions || envelope == Envelope::None && !appends && !self.tally.is_whole {
            return Err(Error::new(
                NOT_READY,
                "the sink's topic lacks some of the changes that add up to its relation",
            )
            .with_hint("With envelope = 'upsert' or 'debezium', the keys that it still has could be checked."));
        }
        Ok(())
    }

    fn take(&mut self, message: &BorrowedMessage) -> Result<()> {
        let has_keys = !self.settings.key.is_empty();
        let key = if has_keys { message.key() } else { Some(&b"{}"[..]) };
        let Some((key, (time, diff, row))) = key.zip(self.change_in(message)) else {
            self.unreadable += 1;
            return Ok(());
        };
        let end = match time {
            // Consumers have discarded what the sink before this one gave them.
            Some(time) if Some(time) < self.sink.created => return Ok(()),
            Some(time) if time > self.time && self.is_compacted => End::PassedOver,
            Some(time) if time > self.time => return Ok(()),
            None if self.purpose == Purpose::GoingOn => return Ok(()),
            _ => End::There(0),
        };
        let partition = if has_keys { message.partition() } else { ANY_PARTITION };
        self.tally.add(end, &[key, &partition.to_le_bytes()].concat(), row, diff)
    }

    /// Its time if it is a sink's, its count, and its row.
    fn change_in<'a>(&self, message: &'a BorrowedMessage) -> Option<(Option<Time>, i64, &'a [u8])> {
        let time_in = |text: &str| text.parse().ok().map(Time);
        let object = || serde_json::from_slice::<Object>(message.payload()?).ok();
        let (time, row) = match self.settings.envelope {
            Envelope::None if !self.settings.appends => {
                let change = object()?;
                let [time, diff, row] = ["time", "diff", "row"].map(|key| Some(change.get(key)?.get()));
                return Some((time.and_then(time_in), diff?.parse().ok()?, row?.as_bytes()));
            }
            Envelope::Debezium if message.payload().is_some() => {
                let event = object().filter(|event| event.get("op").is_some())?;
                let time = event.get("ts_ms").filter(|_| crate::kafka::decode::is_own(&event));
                (time.and_then(|it| time_in(it.get())), event.get("after").map(|row| row.get().as_bytes()))
            }
            _ => {
                let header = native::headers(message).find(|(name, _)| *name == TIME_HEADER.as_bytes());
                (header.and_then(|(_, time)| time_in(str::from_utf8(time?).ok()?)), message.payload())
            }
        };
        (row.is_some() || !self.settings.appends)
            .then(|| (time, if row.is_some() { 1 } else { -1 }, row.unwrap_or_default()))
    }
}
