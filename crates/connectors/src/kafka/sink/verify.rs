//! Compares what a [`Consumer`] has of a sink's topic, up to the last time in its progress topic, with the sink's relation.
//!
//! A repair pauses the sink, and commits the messages that make up the difference as more of that time.

use std::time::Instant;

use futures::TryStreamExt;
use node::Time;
use sql::{Catalog, Connector, Error, Result, Source};
use tokio::task::block_in_place;

use super::consumer::{Consumer, Purpose};
use super::settings::Settings;
use super::{Ends, connect};
use crate::kafka::progress;
use crate::kafka::thread::OnThread;
use crate::sink::{Identity, Step};
use crate::task::{Task, changed_to};
use crate::verify::tally::{Difference, Tally};
use crate::verify::{Findings, NOT_READY, SinkPoint};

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
    let step = Step { time: point.time, is_snapshot: false, has_two_types: false };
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
    let (mut consumer, mut findings) = (Consumer::new(settings, sink, point.time, Purpose::Checking), point.findings());
    let mut stored = point.reading.scan(point.columns.scan.clone());
    while let Some(rows) = stored.try_next().await? {
        findings.count(&rows);
        consumer.expect(&rows)?;
    }
    drop((stored, point));
    let Consumer { tally, unreadable, .. } = consumer.read(ends).await?;
    findings.remarks.extend((unreadable > 0).then(|| format!("{unreadable} messages are not in the sink's envelope")));
    Ok((tally, findings))
}
