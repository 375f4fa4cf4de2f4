//! Where a sink's messages end in each partition, and whether the brokers still have them.
//!
//! A log loses its end only when it gets a new leader, and an offset with its leader's epoch names one message for ever. So a
//! writer commits only under the leaders that it began with, and each commit records its last messages. The next writer looks
//! for those wherever the leader has changed. All calls block.

use std::collections::BTreeMap;

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaResult;
use rdkafka::{Message, Offset};
use serde::{Deserialize, Serialize};
use sql::{Error, Result};

use super::writer::for_good;
use crate::kafka::inquiry::Inquiry;
use crate::kafka::{Context, TIMEOUT, Topic, UNREACHABLE, native, peek};
use crate::sink::DIVERGED;

/// The offset after a message, and the epoch of the leader that took it. Old brokers give none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct End(pub i64, pub Option<u32>);

/// By partition.
pub type Ends = BTreeMap<i32, End>;

/// Fails unless consumers can read all that was `committed`, or could until retention or compaction took it. `now` has the
/// present leaders' epochs. The sink's transactions must all have ended.
pub fn check(inquiry: &Inquiry, committed: &Ends, now: &Ends) -> Result<()> {
    let topic = &inquiry.topic;
    if committed.keys().any(|partition| !now.contains_key(partition)) {
        return Err(lost(topic));
    }
    let partitions = Vec::from_iter(committed.keys().copied());
    let (firsts, lasts) =
        (inquiry.offsets(&partitions, Offset::Beginning)?, inquiry.offsets(&partitions, Offset::End)?);
    let mut doubtful = Ends::new();
    for (&partition, &End(end, epoch)) in committed {
        if lasts[&partition] < end || now[&partition].1 < epoch {
            inquiry.require_agreed_leader(partition)?;
            return Err(lost(topic));
        }
        if now[&partition].1 != epoch && firsts[&partition] < end {
            doubtful.insert(partition, End(end, epoch));
        }
    }
    if doubtful.is_empty() { Ok(()) } else { look_for(topic, doubtful) }
}

fn look_for(topic: &Topic, ends: Ends) -> Result<()> {
    let failure = |error| topic.failure(error);
    let consumer = peek::consumer(topic, "read_uncommitted")?;
    let found = last_messages(topic, &consumer, &ends).map_err(failure)?;
    let (present, absent): (Ends, Ends) =
        ends.into_iter().partition(|(partition, end)| found.get(partition).is_some_and(|it| it.0 == end.0));
    if present.iter().any(|(partition, end)| end.1.is_some() && found[partition].1 > end.1) {
        return Err(lost(topic));
    }
    // Only the leader knows whether one was compacted away, or cut off with the end of its epoch.
    for (partition, End(end, epoch)) in absent {
        let Some(epoch) = epoch else { continue };
        let ask = || {
            let wanted = native::position_in_epoch(&topic.name, partition, end, epoch)?;
            // A seek needs a partition that is being fetched.
            peek::read(&consumer, &topic.name, [(partition, Offset::End)], |_| false)?;
            consumer.seek_partitions(wanted, TIMEOUT)?.elements()[0].error()?;
            peek::read_on(&consumer, &topic.name, [partition].into(), |_| false)
        };
        ask().map_err(failure).map_err(|error| if peek::is_truncation(&error) { lost(topic) } else { error })?;
    }
    // A cut may also have taken only the mark that committed one.
    let found = last_messages(topic, &peek::consumer(topic, "read_committed")?, &present).map_err(failure)?;
    match present.iter().find(|(partition, end)| found.get(partition).is_none_or(|it| it.0 != end.0)) {
        None => Ok(()),
        Some((partition, _)) if found.contains_key(partition) => Err(lost(topic)),
        Some((partition, _)) => {
            let place = format!("partition {partition} of topic \"{}\"", topic.name);
            Err(Error::new(UNREACHABLE, format!("consumers can't read what the sink has committed to {place}")).with_hint(
                "Another's open transaction may hold it back. If this lasts, the brokers have lost the commit: create the sink again, with a new topic.",
            ))
        }
    }
}

/// The first message that `consumer` gets when it asks for the last before each of `ends`.
fn last_messages(topic: &Topic, consumer: &BaseConsumer<Context>, ends: &Ends) -> KafkaResult<Ends> {
    let mut found = Ends::new();
    let starts = ends.iter().map(|(&partition, end)| (partition, Offset::Offset(end.0 - 1)));
    peek::read(consumer, &topic.name, starts, |message| {
        found.insert(message.partition(), End(message.offset() + 1, native::leader_epoch(message)));
        false
    })?;
    Ok(found)
}

fn lost(topic: &Topic) -> Error {
    for_good(Error::new(DIVERGED, format!("topic \"{}\" has lost messages that the sink had committed", topic.name)))
}
