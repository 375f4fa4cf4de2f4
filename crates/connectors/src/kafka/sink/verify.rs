//! Adds up a sink's topic as a consumer would, up to the last time in its progress topic, and compares that with its relation.
//!
//! A repair pauses the sink, and commits the messages that make up the difference as more of that time.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Instant;

use futures::TryStreamExt;
use node::Time;
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset};
use sql::{Catalog, Connector, Error, Result, Source};
use tokio::task::block_in_place;

use super::settings::Settings;
use super::spread::{ANY_PARTITION, Spread};
use super::writer::TIME_HEADER;
use super::{Ends, check_origin, connect};
use crate::format::json::Object;
use crate::kafka::encode::Objects;
use crate::kafka::inquiry::Inquiry;
use crate::kafka::thread::OnThread;
use crate::kafka::{Envelope, TIMEOUT, UNREACHABLE, native, peek, progress};
use crate::sink::{Identity, Step, diffs};
use crate::task::{Task, changed_to};
use crate::verify::tally::{Difference, End, Tally};
use crate::verify::{Findings, NOT_READY, SinkPoint};

/// What a consumer has after the sink's messages up to a time, and after all that are not the sink's.
struct Consumer {
    settings: Settings,
    sink: Arc<Connector>,
    time: Time,
    tally: Tally,
    is_compacted: bool,
    unreadable: u64,
}

pub async fn verify(task: &Task, repairs: bool) -> Result<Findings> {
    let (held, began) = (task.node.read(None).await?, Instant::now());
    let in_use = held.in_use();
    let topic = progress::topic_of(&Settings::of(&task.options, &SinkPoint::columns(task, held.time())?)?.topic);
    let asking = OnThread::new("kafka-ask", topic)?;
    let (delivered, ends) = loop {
        let (delivered, ends) = asking.call(|topic| progress::read_end(topic)).await?.last.unzip();
        if !SinkPoint::is_worth_waiting(task, &held, delivered.as_ref(), began).await {
            break (delivered, ends.flatten());
        }
    };
    let point = SinkPoint::at(task, delivered.as_ref()).await?;
    drop((held, in_use));
    let (mut tally, mut findings) = compare(task, point, ends.unwrap_or_default()).await?;
    while let Some(differences) = block_in_place(|| tally.next_differences())? {
        for Difference { here, there, count, is_certain, .. } in differences {
            findings.unverified += if is_certain { 0 } else { count.unsigned_abs() };
            let rows = here.map(|row| (row, count)).into_iter().chain(there.map(|row| (row, -count)));
            rows.filter(|_| is_certain).for_each(|(row, surplus)| findings.note(&row, surplus));
        }
        tokio::task::yield_now().await;
    }
    if repairs && findings.differs() {
        // It runs to its end even if the statement is canceled, so that the sink does not stay paused.
        let task = task.fork();
        let remark = tokio::spawn(async move {
            let is_paused = set_paused(&task, true).await?;
            let outcome = Box::pin(repair(&task)).await;
            if is_paused { outcome } else { set_paused(&task, false).await.and(outcome) }
        });
        findings.remarks.push(remark.await.map_err(Error::internal)??.to_owned());
    }
    Ok(findings)
}

/// Says whether it was so before.
async fn set_paused(task: &Task, is_paused: bool) -> Result<bool> {
    let set = |catalog: &Catalog| {
        let sink =
            catalog.connector_by_id(task.connector.id).ok_or_else(|| Error::new(NOT_READY, "the sink was dropped"))?;
        if sink.is_paused == is_paused || sink.failure.is_some() {
            return Ok(sql::Altered::nothing());
        }
        catalog.with_connector(Connector { is_paused, ..Connector::clone(sink) }).map(changed_to)
    };
    Ok(task.node.alter(set).await?.catalog.is_none())
}

/// Anyone who takes the topic over meanwhile fences this writer, so nothing but the difference at its time is committed.
async fn repair(task: &Task) -> Result<&'static str> {
    let sink = Identity { id: task.connector.id, created: task.connector.created.unwrap_or(Time::MIN) };
    let settings = Settings::of(&task.options, &SinkPoint::columns(task, task.node.known_time())?)?;
    let (appends, writer) = (settings.appends, connect(settings).await?);
    let (delivered, ends) = writer.call(move |it| Ok((it.take_over(sink, false)?, it.ends.clone()))).await?;
    let point = SinkPoint::at(task, delivered.as_ref()).await?;
    let step = Step { time: point.time, is_snapshot: false };
    let (mut tally, _) = compare(task, point, ends).await?;
    let correct = move |writer: &mut super::Writer| {
        let mut remark = "repaired";
        while let Some(differences) = tally.next_differences()? {
            for difference in differences.iter().filter(|it| it.is_certain) {
                if appends && difference.there.is_some() {
                    remark = "the missing rows were added, but a sink that only appends can take none back";
                } else {
                    writer.correct(step, difference)?;
                }
            }
        }
        writer.end_time(sink, step)?;
        writer.commit(sink, step.time).map(|()| remark)
    };
    writer.call(correct).await
}

/// The sink's messages of the time of `point` are before `ends`.
async fn compare(task: &Task, point: SinkPoint, ends: Ends) -> Result<(Tally, Findings)> {
    let settings = Settings::of(&task.options, &point.columns)?;
    let sink = task.node.known_catalog().connector_by_id(task.connector.id).unwrap_or(&task.connector).clone();
    let (mut tally, mut findings) = (Tally::new(settings.envelope != Envelope::None), point.findings());
    let (spread, mut stored) = (Spread::noted(&sink), point.reading.scan(point.columns.scan.clone()));
    let (mut key, mut json) = (Vec::new(), Vec::new());
    while let Some(rows) = stored.try_next().await? {
        findings.count(&rows);
        let objects = Objects::new(&rows)?;
        let partitions = Spread::partitions_of(spread, &settings.key, &rows, &objects)?;
        for (row, (&diff, partition)) in diffs(&rows).iter().zip(partitions).enumerate() {
            key.clear();
            json.clear();
            objects.put_some(settings.key.iter().copied(), row, &mut key);
            key.extend(partition.to_le_bytes());
            objects.put_row(row, &mut json);
            tally.add(End::Here, &key, &json, diff)?;
        }
    }
    let mut consumer = Consumer { settings, sink, time: point.time, tally, is_compacted: false, unreadable: 0 };
    drop((stored, point));
    let is_awaited = Arc::new(());
    let waiter = Arc::downgrade(&is_awaited);
    let read = move |(): &mut ()| consumer.read(&ends, &waiter).map(|()| consumer);
    let Consumer { tally, unreadable, .. } = OnThread::new("kafka-check", ())?.call(read).await?;
    findings.remarks.extend((unreadable > 0).then(|| format!("{unreadable} messages are not in the sink's envelope")));
    Ok((tally, findings))
}

impl Consumer {
    /// It blocks, but gives up once the `waiter` has.
    fn read(&mut self, ends: &Ends, waiter: &Weak<()>) -> Result<()> {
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
        self.tally.is_whole = is_uncut && !skips_snapshot && !loses_rows;
        if skips_retractions || envelope == Envelope::None && !appends && !self.tally.is_whole {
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
