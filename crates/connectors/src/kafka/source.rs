//! Reads a topic into a table, each committed message once.
//!
//! A partition's place commits with its rows, so at every time the table has a prefix of each partition. The brokers keep
//! nothing for us. Partitions are dealt out to the source's tasks in turn, new ones too.

mod check;
mod compaction;
mod epoch;
mod long_arrays;
mod partition;
mod place;
mod reader;
mod settings;

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use rdkafka::Offset;
use sql::{Catalog, Connector, Error, Relation, Result, SqlState};

pub use self::check::check;
use self::compaction::is_older;
use self::partition::Partition;
use self::reader::{Reader, Stretch};
use self::settings::Settings;
use super::decode::{Decoded, Decoder};
use super::inquiry::{Inquiry, Origin};
use super::messages::Messages;
use super::thread::OnThread;
use super::{Envelope, UNREACHABLE};
use crate::task::{Failure, Progress, Task};
use crate::writer::Rejected;

const SURVEY_SPACING: Duration = Duration::from_secs(1);
/// If a survey takes longer, the source no longer claims to be up to date.
const MAX_SURVEY_WAIT: Duration = Duration::from_secs(2);
/// Rows that take more are written in several parts.
const MAX_WRITE_BYTES: usize = 32 << 20;
const MAX_UNREACHED_SURVEYS: usize = 4096;
/// How often a topic's settings are looked at.
const SETTINGS_SPACING: Duration = Duration::from_secs(60);

/// By partition.
type Offsets = BTreeMap<i32, i64>;

pub async fn run(task: &Task) -> Result<Infallible, Failure> {
    let mut source = Source::start(task).await?;
    let mut reading = source.reader.read();
    let mut surveying = Some(source.survey().boxed());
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
            surveying = None;
            knows_ends = true;
            source.take(survey?, surveyed).await?;
        } else if surveying.is_none() && waited(surveyed) >= SURVEY_SPACING {
            surveyed = SystemTime::now();
            surveying = Some(source.survey().boxed());
        }
        let is_in_doubt = !knows_ends || surveying.is_some() && waited(surveyed) > MAX_SURVEY_WAIT;
        source.report(records, is_in_doubt.then_some(surveyed)).await?;
    }
}

struct Source<'a> {
    task: &'a Task,
    table: Arc<Relation>,
    settings: Settings,
    decoder: Decoder,
    accepted: long_arrays::Accepted,
    origin: Origin,
    asking: OnThread<Arc<Inquiry>>,
    reader: Reader,
    partitions: BTreeMap<i32, Partition>,
    /// Where the partitions ended at some moments, oldest first, if the table may lack any of that.
    unreached: VecDeque<(SystemTime, Offsets)>,
    /// How long compaction keeps a deletion, if that matters, and when that was last asked.
    tombstone_life: Option<Duration>,
    settings_asked: Instant,
    /// Whether this attempt has read anything, or found that there is nothing to read.
    has_advanced: bool,
}

/// What the brokers say of the topic.
struct Survey {
    origin: Origin,
    partitions: i32,
    /// Of those that are being read.
    ends: Offsets,
    /// How far they had been read before.
    read: Offsets,
    /// If it was asked for.
    tombstone_life: Option<Option<Duration>>,
}

/// For a topic that is no longer the one that was read.
fn start_over(error: Error) -> Failure {
    Failure::Stop(error.with_hint("What was read is no longer a part of it. Drop the source, and create it again."))
}

impl<'a> Source<'a> {
    async fn start(task: &'a Task) -> Result<Self, Failure> {
        let table = task.table()?;
        let settings = Settings::of(&task.options, &table)?;
        let inquiry = Arc::new(Inquiry::new(settings.topic.clone())?);
        let asking = OnThread::new("kafka-ask", inquiry.clone())?;
        let has_deletions = settings.rules.envelope != Envelope::None;
        let ask = move |it: &mut Arc<Inquiry>| {
            Ok((it.origin()?, it.partitions()?, if has_deletions { it.tombstone_life()? } else { None }))
        };
        let (origin, count, tombstone_life) = asking.call(ask).await?;
        let noted = Origin::noted(&task.connector.notes);
        noted.check(&origin, &settings.topic.name).map_err(start_over)?;
        let mut source = Self {
            accepted: long_arrays::Accepted::default(),
            reader: Reader::new(inquiry, origin.clone(), task.node.memory().limit_bytes())?,
            decoder: Decoder::new(table.clone(), settings.rules.clone()),
            partitions: BTreeMap::new(),
            unreached: VecDeque::new(),
            settings_asked: Instant::now(),
            has_advanced: false,
            task,
            table,
            settings,
            origin,
            asking,
            tombstone_life,
        };
        source.open_partitions(count).await?;
        if source.origin.notes().any(|(note, _)| !task.connector.notes.contains_key(&note)) {
            let note = |_: &mut Catalog, connector: &mut Connector| {
                Origin::noted(&connector.notes).check(&source.origin, &source.settings.topic.name)?;
                connector.notes.extend(source.origin.notes());
                Ok(())
            };
            task.alter(note).await?;
        }
        Ok(source)
    }

    /// Begins to read those of this task's partitions that it does not read yet. The topic has `count`.
    async fn open_partitions(&mut self, count: i32) -> Result<(), Failure> {
        let all = (self.task.index as i32..count).step_by(self.task.connector.tasks as usize);
        let new = Vec::from_iter(all.filter(|partition| !self.partitions.contains_key(partition)));
        let open = |&number: &i32| Partition::open(self.task, &self.settings, &self.asking, &self.reader, number);
        let opened = futures::future::try_join_all(new.iter().map(open)).await?;
        self.partitions.extend(new.into_iter().zip(opened));
        Ok(())
    }

    fn survey(&mut self) -> impl Future<Output = Result<Survey>> + use<> {
        let read = Offsets::from_iter(self.partitions.iter().map(|(&number, it)| (number, it.next_offset())));
        let asks_settings =
            self.settings.rules.envelope != Envelope::None && self.settings_asked.elapsed() > SETTINGS_SPACING;
        if asks_settings {
            self.settings_asked = Instant::now();
        }
        self.asking.call(move |inquiry| {
            Ok(Survey {
                partitions: inquiry.partitions()?,
                ends: inquiry.offsets(&Vec::from_iter(read.keys().copied()), Offset::End)?,
                origin: inquiry.origin()?,
                tombstone_life: asks_settings.then(|| inquiry.tombstone_life()).transpose()?,
                read,
            })
        })
    }

    async fn take(&mut self, survey: Survey, began: SystemTime) -> Result<(), Failure> {
        let name = &self.settings.topic.name;
        self.origin.check(&survey.origin, name).map_err(start_over)?;
        // Opening it again shows whether that lasts.
        if let Some((number, _)) = survey.ends.iter().find(|(number, end)| survey.read.get(number) > Some(end)) {
            let message = format!("partition {number} of topic \"{name}\" has become shorter");
            return Err(Error::new(UNREACHABLE, message).into());
        }
        self.tombstone_life = survey.tombstone_life.unwrap_or(self.tombstone_life);
        self.unreached.truncate(MAX_UNREACHED_SURVEYS);
        self.unreached.push_back((began, survey.ends));
        self.open_partitions(survey.partitions).await
    }

    async fn write(&mut self, number: i32, stretch: Stretch) -> Result<(), Failure> {
        if self.partitions.get(&number).is_none_or(|partition| stretch.next_offset <= partition.next_offset()) {
            return Ok(());
        }
        let mut gap = self.compacted_gap(number, &stretch)?;
        let mut unwritten = vec![stretch];
        while let Some(mut stretch) = unwritten.pop() {
            let decoded = self.decode(number, &stretch.messages).await;
            // Defaults and generated columns can make rows far larger than their messages.
            let is_too_much = match &decoded {
                Ok(decoded) => decoded.signed.get_array_memory_size() > MAX_WRITE_BYTES,
                Err(error) => error.sqlstate == SqlState::OUT_OF_MEMORY,
            };
            if is_too_much && stretch.messages.len() > 1 {
                let messages = stretch.messages.split_off(stretch.messages.len() / 2);
                let next_offset = std::mem::replace(&mut stretch.next_offset, messages.get(0).offset);
                unwritten.extend([Stretch { messages, next_offset }, stretch]);
            } else {
                self.write_decoded(number, stretch, decoded?, gap.take()).await?;
            }
        }
        Ok(())
    }

    async fn write_decoded(
        &mut self,
        number: i32,
        stretch: Stretch,
        mut decoded: Decoded,
        gap: Option<Rejected>,
    ) -> Result<(), Failure> {
        let Stretch { mut messages, mut next_offset } = stretch;
        // An enum may have gained a label, which this node has yet to hear of.
        if !decoded.rejected.is_empty() && self.follow_table(&*self.task.node.catalog().await?)? {
            decoded = self.decode(number, &messages).await?;
        }
        let mut stop = None;
        while let Some((index, reason)) = self.settings.stops_on_error.then(|| decoded.rejected.pop_first()).flatten() {
            next_offset = messages.get(index).offset;
            messages.truncate(index);
            decoded = self.decode(number, &messages).await?;
            let message = format!("the message at offset {next_offset} of partition {number} can't be read: {reason}");
            stop = Some(Error::new(SqlState::DATA_EXCEPTION, message));
        }
        let Decoded { signed, rejected, .. } = decoded;
        let partition = self.partitions.get_mut(&number).expect("only open partitions are read");
        if next_offset > partition.next_offset() {
            let rejected = rejected.into_iter().map(|(index, reason)| {
                let message = messages.get(index);
                let bytes = message.value.or(message.key).unwrap_or_default().to_vec();
                Rejected { position: format!("{number}:{}", message.offset), bytes, reason }
            });
            let rows = Vec::from_iter((signed.num_rows() > 0).then(|| (self.table.clone(), signed)));
            partition
                .send(self.task, messages.last(), next_offset, rows, gap.into_iter().chain(rejected).collect())
                .await?;
        }
        let Some(error) = stop else { return Ok(()) };
        partition.flush().await?;
        Err(Failure::Stop(error.with_hint("To go on without it, SET (on_error = 'skip') and RESUME the source.")))
    }

    /// Stops the source, or gives what to record, if `stretch` lacks an offset that may have held a deletion.
    fn compacted_gap(&mut self, number: i32, stretch: &Stretch) -> Result<Option<Rejected>, Failure> {
        let partition = self.partitions.get_mut(&number).expect("only open partitions are read");
        let Some(life) = self.tombstone_life.filter(|life| partition.has_been_behind_for(*life)) else {
            return Ok(None);
        };
        let offsets = stretch.messages.iter().map(|message| message.offset).chain([stretch.next_offset]);
        let Some((missing, _)) = (partition.next_offset()..).zip(offsets).find(|(due, offset)| due != offset) else {
            return Ok(None);
        };
        let was_unwritten = |ends: &Offsets| ends.get(&number).is_some_and(|end| *end <= missing);
        if self.unreached.iter().any(|(when, ends)| !is_older(*when, life) && was_unwritten(ends)) {
            return Ok(None);
        }
        let reason = format!(
            "compaction may have removed deletions from offset {missing} of partition {number} of topic \"{}\" on, since \
            the source has been behind for more than delete.retention.ms, which is {}",
            self.settings.topic.name,
            life.as_millis()
        );
        if self.settings.stops_on_gap {
            return Err(Failure::Stop(Error::new(SqlState::SNAPSHOT_TOO_OLD, reason).with_hint(
                "Drop the source, and create it again. To go on, perhaps with rows that were deleted, SET (on_gap = 'skip') \
                and RESUME it.",
            )));
        }
        partition.was_complete_at(SystemTime::now());
        Ok(Some(Rejected { position: format!("{number}:{missing}"), bytes: Vec::new(), reason }))
    }

    /// Takes the table as `catalog` has it. Says whether it has changed.
    fn follow_table(&mut self, catalog: &Catalog) -> Result<bool> {
        let Some(table) = catalog.current(self.table.lineage).filter(|it| !Arc::ptr_eq(it, &self.table)) else {
            return Ok(false);
        };
        self.settings.rules = Settings::of(&self.task.options, table)?.rules;
        self.decoder = Decoder::new(table.clone(), self.settings.rules.clone());
        self.table = table.clone();
        Ok(true)
    }

    async fn decode(&mut self, number: i32, messages: &Messages) -> Result<Decoded> {
        let node = &self.task.node;
        self.follow_table(&node.known_catalog())?;
        let mut decoded = self.decoder.decode(messages, self.settings.registry.as_mut(), node.known_time()).await?;
        if self.settings.rules.envelope != Envelope::Debezium {
            return Ok(decoded);
        }
        let long_columns = long_arrays::note_long_columns(self.task, &self.table, &decoded.signed).await?;
        if !decoded.doubtful.is_empty() {
            self.partitions.get_mut(&number).expect("only open partitions are read").flush().await?;
            let before = node.read(None).await?;
            long_arrays::reject_doubtful(&mut decoded, &self.table, &before, &long_columns, &mut self.accepted).await?;
        }
        Ok(decoded)
    }

    /// Nothing is known of the topic from `in_doubt_since` on.
    async fn report(&mut self, records: u64, in_doubt_since: Option<SystemTime>) -> Result<()> {
        let mut saved = BTreeMap::new();
        for (&number, partition) in &mut self.partitions {
            saved.insert(number, partition.saved_offset()?);
        }
        let is_reached = |ends: &Offsets| ends.iter().all(|(number, end)| saved.get(number) >= Some(end));
        while let Some((when, ends)) = self.unreached.pop_front_if(|(_, ends)| is_reached(ends)) {
            let surveyed = self.partitions.iter_mut().filter(|(number, _)| ends.contains_key(number));
            surveyed.for_each(|(_, partition)| partition.was_complete_at(when));
        }
        for partition in self.partitions.values_mut() {
            partition.save_horizon(self.tombstone_life).await?;
        }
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
