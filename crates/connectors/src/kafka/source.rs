//! Reads a topic into a table, each committed message once.
//!
//! A partition's next offset commits with its rows, so at every time the table has a prefix of each partition. The
//! brokers keep nothing for us. Partitions are dealt out to the source's tasks in turn, new ones too.

mod reader;
mod settings;

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use sql::{Error, Relation, Result, SqlState};

use self::reader::{Reader, Stretch};
use self::settings::Settings;
use super::Envelope;
use super::decode::{Decoded, Decoder, Metadata, computing};
use super::messages::Messages;
use crate::kinds::{Checked, New};
use crate::task::{Failure, Progress, Task};
use crate::writer::{Rejected, Writer};

/// The note of how many partitions there were when the source was made. Later ones are read from offset zero.
const FIRST_PARTITIONS: &str = "partitions";
const MAX_TASKS_A_NODE: usize = 4;
const SURVEY_SPACING: Duration = Duration::from_secs(1);
/// If a survey takes longer, the source no longer claims to be up to date.
const MAX_SURVEY_WAIT: Duration = Duration::from_secs(2);
const MAX_UNREACHED_SURVEYS: usize = 4096;

pub async fn check(new: &New) -> Result<Checked> {
    let table = new.table.as_ref().ok_or_else(|| Error::internal("a Kafka source has a table"))?;
    let settings = Settings::of(&new.options, table)?;
    let reader = Reader::new(settings.topic)?;
    let partitions = reader.first_count().await?;
    // This is the first request to an address that a broker advertises.
    reader.offsets(0).await?;
    if let Some(registry) = &settings.registry {
        registry.check().await?;
    }
    let nodes = new.node.member_incarnations().len().max(1);
    let tasks = (partitions as usize).clamp(nodes.min(MAX_TASKS_A_NODE), nodes * MAX_TASKS_A_NODE);
    let mut notes = BTreeMap::from([super::topic_note(new)?]);
    notes.extend(new.existing.is_none().then(|| (FIRST_PARTITIONS.to_owned(), partitions.to_string())));
    Ok(Checked { tasks: tasks as u32, notes, ..Checked::default() })
}

pub async fn run(task: &Task) -> Result<Infallible, Failure> {
    let table = task.table()?;
    let settings = Settings::of(&task.options, &table)?;
    let mut source = Source {
        reader: Reader::new(settings.topic.clone())?,
        decoder: Decoder::new(table.clone(), settings.rules.clone()),
        partitions: BTreeMap::new(),
        unreached: VecDeque::new(),
        has_advanced: false,
        task,
        table,
        settings,
    };
    source.open_partitions(source.reader.first_count().await?).await?;
    let mut reading = source.reader.read();
    let mut surveying = Some(source.reader.survey().boxed());
    let mut surveyed = SystemTime::now();
    let mut knows_ends = false;
    loop {
        let stretches = reading.await?;
        reading = source.reader.read();
        let mut records = 0;
        for (partition, stretch) in stretches {
            records += stretch.messages.len() as u64;
            source.write(partition, stretch).await?;
        }
        let waited = |since: SystemTime| since.elapsed().unwrap_or(Duration::MAX);
        if let Some(survey) = surveying.as_mut().and_then(FutureExt::now_or_never) {
            let (count, ends) = survey?;
            surveying = None;
            knows_ends = true;
            source.open_partitions(count).await?;
            source.unreached.truncate(MAX_UNREACHED_SURVEYS);
            source.unreached.push_back((surveyed, ends));
        } else if surveying.is_none() && waited(surveyed) >= SURVEY_SPACING {
            surveying = Some(source.reader.survey().boxed());
            surveyed = SystemTime::now();
        }
        let is_in_doubt = !knows_ends || surveying.is_some() && waited(surveyed) > MAX_SURVEY_WAIT;
        source.report(records, is_in_doubt.then_some(surveyed))?;
    }
}

struct Source<'a> {
    task: &'a Task,
    table: Arc<Relation>,
    settings: Settings,
    reader: Reader,
    decoder: Decoder,
    partitions: BTreeMap<i32, Partition>,
    /// Where the partitions ended at some moments, oldest first, if the table may lack any of that.
    unreached: VecDeque<(SystemTime, BTreeMap<i32, i64>)>,
    /// Whether this attempt has read anything, or found that there is nothing to read.
    has_advanced: bool,
}

struct Partition {
    writer: Writer,
    /// All before it has been sent.
    next_offset: i64,
}

/// A writer's position counts from one.
fn position_before(offset: i64) -> u64 {
    offset.unsigned_abs() + 1
}

fn offset_at(position: u64) -> i64 {
    position.cast_signed() - 1
}

impl Source<'_> {
    /// Begins to read those of this task's partitions that it does not read yet. The topic has `count`.
    async fn open_partitions(&mut self, count: i32) -> Result<(), Failure> {
        let all = (self.task.index as i32..count).step_by(self.task.connector.tasks as usize);
        let new = Vec::from_iter(all.filter(|partition| !self.partitions.contains_key(partition)));
        let opened = futures::future::try_join_all(new.iter().map(|&partition| self.open(partition))).await?;
        self.partitions.extend(new.into_iter().zip(opened));
        Ok(())
    }

    async fn open(&self, partition: i32) -> Result<Partition, Failure> {
        let mut writer = self.task.writer(partition.unsigned_abs()).await?;
        let kept = self.reader.offsets(partition).await?;
        let first_partitions = self.task.connector.notes.get(FIRST_PARTITIONS).and_then(|count| count.parse().ok());
        let start = if first_partitions.is_none_or(|count| partition < count) { kept.start } else { 0 };
        let wanted = writer.position().map_or(start, offset_at);
        let place = format!("partition {partition} of topic \"{}\"", self.settings.topic.name);
        if wanted > kept.end {
            let message = format!("{place} ends at offset {}, but was read up to {wanted}", kept.end);
            return Err(Failure::Stop(Error::new(SqlState::DATA_CORRUPTED, message).with_hint(
                "The topic has lost messages, or has been created again. Drop the source, and create it again.",
            )));
        }
        let mut gaps = Vec::new();
        if wanted < kept.start {
            let reason =
                format!("offsets {wanted} to {} of {place} were deleted before they were read", kept.start - 1);
            if self.settings.stops_on_gap {
                return Err(Failure::Stop(Error::new(SqlState::SNAPSHOT_TOO_OLD, reason).with_hint(
                    "Raise the topic's retention. To go on without them, SET (on_gap = 'skip') and RESUME the source.",
                )));
            }
            gaps.push(Rejected { position: format!("{partition}:{wanted}"), bytes: Vec::new(), reason });
        }
        let next_offset = wanted.max(kept.start);
        // Even the start is saved, so that a gap before the first message is noticed.
        if writer.position() != Some(position_before(next_offset)) {
            writer.send(position_before(next_offset), Vec::new(), gaps).await?;
        }
        self.reader.add(partition, next_offset).await?;
        Ok(Partition { writer, next_offset })
    }

    async fn write(&mut self, number: i32, Stretch { mut messages, mut next_offset }: Stretch) -> Result<(), Failure> {
        if self.partitions.get(&number).is_none_or(|partition| next_offset <= partition.next_offset) {
            return Ok(());
        }
        let Decoded { mut signed, mut rejected } = self.decode(&messages).await?;
        let mut stop = None;
        if let Some((index, reason)) = self.settings.stops_on_error.then(|| rejected.pop_first()).flatten() {
            next_offset = messages.get(index).offset;
            messages.truncate(index);
            Decoded { signed, rejected } = self.decode(&messages).await?;
            let message = format!("the message at offset {next_offset} of partition {number} can't be read: {reason}");
            stop = Some(Error::new(SqlState::DATA_EXCEPTION, message));
        }
        let partition = self.partitions.get_mut(&number).expect("only open partitions are read");
        if next_offset > partition.next_offset {
            let rejected = rejected.into_iter().map(|(index, reason)| {
                let message = messages.get(index);
                let bytes = message.value.or(message.key).unwrap_or_default().to_vec();
                Rejected { position: format!("{number}:{}", message.offset), bytes, reason }
            });
            let rows = Vec::from_iter((signed.num_rows() > 0).then(|| (self.table.clone(), signed)));
            partition.writer.send(position_before(next_offset), rows, rejected.collect()).await?;
            partition.next_offset = next_offset;
        }
        let Some(error) = stop else { return Ok(()) };
        partition.writer.flush().await?;
        Err(Failure::Stop(error.with_hint("To go on without it, SET (on_error = 'skip') and RESUME the source.")))
    }

    async fn decode(&mut self, messages: &Messages) -> Result<Decoded> {
        let Settings { registry, rules, .. } = &mut self.settings;
        let Some(registry) = registry else {
            return computing(messages.len(), || self.decoder.decode(messages, BTreeMap::new()));
        };
        let reads_keys = rules.envelope != Envelope::None || rules.metadata.iter().any(|(it, _)| *it == Metadata::Key);
        let (in_json, rejected) = registry.translate(messages, reads_keys).await?;
        computing(messages.len(), || self.decoder.decode(&in_json, rejected))
    }

    /// Nothing is known of the topic from `in_doubt_since` on.
    fn report(&mut self, records: u64, in_doubt_since: Option<SystemTime>) -> Result<()> {
        let mut saved = BTreeMap::new();
        for (&number, partition) in &mut self.partitions {
            saved.insert(number, partition.writer.committed()?.map_or(0, offset_at));
        }
        let is_reached = |ends: &BTreeMap<i32, i64>| ends.iter().all(|(number, end)| saved.get(number) >= Some(end));
        while self.unreached.pop_front_if(|(_, ends)| is_reached(ends)).is_some() {}
        let position = Vec::from_iter(saved.iter().map(|(number, offset)| format!("{number}:{offset}"))).join(" ");
        let behind_since = self.unreached.front().map(|(when, _)| *when).or(in_doubt_since);
        // Until then the error and the lag of the last attempt stand.
        self.has_advanced |= records > 0 || behind_since.is_none();
        if self.has_advanced {
            self.task.report(Progress { state: "running", position, behind_since, records });
        }
        Ok(())
    }
}
