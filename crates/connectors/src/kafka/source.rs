//! Reads a topic into a table, each committed message once.
//!
//! A partition's place commits with its rows, so at every time the table has a prefix of each partition. The brokers keep
//! nothing for us. Partitions are dealt out to the source's tasks in turn, new ones too.

mod check;
mod columns;
mod compaction;
mod epoch;
mod moved;
mod order;
mod partition;
mod place;
mod reader;
mod settings;
mod start;
mod verify;

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use rdkafka::Offset;
use sql::{Catalog, Error, Relation, Result, SqlState};

use self::check::FIRST_PARTITIONS;
pub use self::check::check;
pub use self::columns::{check_altered, columns_from_registry};
use self::compaction::is_older;
pub use self::moved::RESEND_OPTION;
use self::order::Order;
use self::partition::Partition;
use self::reader::{Reader, Stretch};
use self::settings::{Settings, rules_of};
pub use self::verify::verify;
use super::UNREACHABLE;
use super::decode::{Decoded, Decoder, Rejection};
use super::inquiry::{Description, Inquiry, Origin};
use super::messages::Messages;
use super::thread::OnThread;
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
    description: Description,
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

fn stop_at(partition: i32, offset: i64, Rejection { reason, demand }: &Rejection) -> Failure {
    let message = format!("the message at offset {offset} of partition {partition} can't be read: {reason}");
    let hint = demand.as_deref().unwrap_or("To go on without it, SET (on_error = 'skip').");
    Failure::Stop(Error::new(SqlState::DATA_EXCEPTION, message).with_hint(format!("{hint} Then RESUME the source.")))
}

impl<'a> Source<'a> {
    async fn start(task: &'a Task) -> Result<Self, Failure> {
        let table = task.table()?;
        let settings = Settings::of(&task.options, &table, &task.connector)?;
        let inquiry = Arc::new(Inquiry::new(settings.topic.clone())?);
        let asking = OnThread::new("kafka-ask", inquiry.clone())?;
        let life = settings.tombstone_life;
        let ask = move |it: &mut Arc<Inquiry>| Ok((it.describe()?, it.tombstone_life(life)?));
        let ((origin, count), tombstone_life) = asking.call(ask).await?;
        Origin::noted(&task.connector.notes).check(&origin, &settings.topic.name).map_err(start_over)?;
        let order = Order::of(&task.connector, &settings, &table, count);
        let mut source = Self {
            reader: Reader::new(inquiry, origin.clone(), order, &settings.rules, task.node.memory().limit_bytes())?,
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
        let notes = source.origin.notes().chain([(FIRST_PARTITIONS.into(), count.to_string())]);
        crate::sink::note_if_missing(task, notes.collect()).await?;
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
        let asks_settings = self.settings_asked.elapsed() > SETTINGS_SPACING;
        if asks_settings {
            self.settings_asked = Instant::now();
        }
        let life = self.settings.tombstone_life;
        self.asking.call(move |inquiry| {
            Ok(Survey {
                ends: inquiry.offsets(&Vec::from_iter(read.keys().copied()), Offset::End)?,
                description: inquiry.describe()?,
                tombstone_life: asks_settings.then(|| inquiry.tombstone_life(life)).transpose()?,
                read,
            })
        })
    }

    async fn take(&mut self, survey: Survey, began: SystemTime) -> Result<(), Failure> {
        let (name, (origin, count)) = (&self.settings.topic.name, survey.description);
        self.origin.check(&origin, name).map_err(start_over)?;
        // Opening it again shows whether that lasts.
        if let Some((number, _)) = survey.ends.iter().find(|(number, end)| survey.read.get(number) > Some(end)) {
            let message = format!("partition {number} of topic \"{name}\" has become shorter");
            return Err(Error::new(UNREACHABLE, message).into());
        }
        self.tombstone_life = survey.tombstone_life.unwrap_or(self.tombstone_life);
        self.unreached.truncate(MAX_UNREACHED_SURVEYS);
        self.open_partitions(count).await?;
        // It says nothing of a partition that it has only just found.
        if survey.read.len() == self.partitions.len() {
            self.unreached.push_back((began, survey.ends));
        }
        Ok(())
    }

    async fn write(&mut self, number: i32, stretch: Stretch) -> Result<(), Failure> {
        if self.partitions.get(&number).is_none_or(|partition| stretch.next_offset <= partition.next_offset()) {
            return Ok(());
        }
        let mut gap = self.compacted_gap(number, &stretch)?;
        let mut unwritten = vec![stretch];
        while let Some(mut stretch) = unwritten.pop() {
            let (decoded, count) = (self.decode(&stretch.messages).await, stretch.messages.len());
            let partition = self.partitions.get_mut(&number).expect("only open partitions are read");
            let stops = |(_, it): &(&usize, &Rejection)| self.settings.stops_on_error || it.demand.is_some();
            let stop = decoded.iter().flat_map(|it| &it.rejected).find(stops);
            let cut = match (&decoded, stop) {
                // Defaults and generated columns can make rows far larger than their messages.
                (Ok(it), _) if count > 1 && it.signed.get_array_memory_size() > MAX_WRITE_BYTES => count / 2,
                (Err(error), _) if count > 1 && error.sqlstate == SqlState::OUT_OF_MEMORY => count / 2,
                (_, Some((0, rejection))) if stretch.messages.get(0).offset <= partition.next_offset() => {
                    partition.writer.flush().await?;
                    return Err(stop_at(number, partition.next_offset(), rejection));
                }
                (_, Some((&index, _))) => index,
                (_, None) => {
                    partition.send(self.task, &self.table, stretch, decoded?, gap.take()).await?;
                    continue;
                }
            };
            let messages = stretch.messages.split_off(cut);
            let next_offset = std::mem::replace(&mut stretch.next_offset, messages.get(0).offset);
            unwritten.extend([Stretch { messages, next_offset }, stretch]);
        }
        Ok(())
    }

    /// Stops the source, or gives what to record, if `stretch` lacks an offset that may have held a deletion.
    fn compacted_gap(&mut self, number: i32, stretch: &Stretch) -> Result<Option<Rejected>, Failure> {
        let partition = self.partitions.get_mut(&number).expect("only open partitions are read");
        // A message that names no row by its key may be removed at once, for the sake of one that says less, or is of another row.
        let has_other_keys = !self.settings.rules.checks_keys;
        let life = self.tombstone_life.map(|life| if has_other_keys { Duration::ZERO } else { life });
        let Some(life) = life.filter(|life| partition.has_been_behind_for(*life)) else { return Ok(None) };
        let offsets = stretch.messages.iter().map(|message| message.offset).chain([stretch.next_offset]);
        let Some((missing, _)) = (partition.next_offset()..).zip(offsets).find(|(due, offset)| due != offset) else {
            return Ok(None);
        };
        let was_unwritten = |ends: &Offsets| ends.get(&number).is_some_and(|end| *end <= missing);
        if self.unreached.iter().any(|(when, ends)| !is_older(*when, life) && was_unwritten(ends)) {
            return Ok(None);
        }
        let (why, remedy) = if has_other_keys {
            let remedy = "Create the source again, with the columns of the messages' keys as its primary key.";
            ("the messages' keys are not the primary key".to_owned(), remedy)
        } else {
            let remedy = "Drop the source, and create it again. If the user may not describe the topic's settings, \
                SET (delete_retention_ms = N) to its own instead.";
            (
                format!("the source has been behind for more than delete.retention.ms, which is {}", life.as_millis()),
                remedy,
            )
        };
        let reason = format!(
            "compaction may have removed deletions from offset {missing} of partition {number} of topic \"{}\" on, since {why}",
            self.settings.topic.name,
        );
        if self.settings.stops_on_gap {
            return Err(Failure::Stop(Error::new(SqlState::SNAPSHOT_TOO_OLD, reason).with_hint(format!(
                "{remedy} To go on, perhaps with rows that were deleted, SET (on_gap = 'skip') and RESUME the source."
            ))));
        }
        partition.was_complete_at(SystemTime::now());
        Ok(Some(Rejected { position: format!("{number}:{missing}"), bytes: Vec::new(), reason }))
    }

    /// Takes the table as `catalog` has it. Says whether it has changed.
    fn follow_table(&mut self, catalog: &Catalog) -> Result<bool> {
        let Some(table) = catalog.current(self.table.lineage).filter(|it| !Arc::ptr_eq(it, &self.table)) else {
            return Ok(false);
        };
        self.decoder = Decoder::new(table.clone(), rules_of(&self.task.options, table, &self.task.connector)?);
        self.table = table.clone();
        Ok(true)
    }

    async fn decode(&mut self, messages: &Messages) -> Result<Decoded> {
        let node = &self.task.node;
        self.follow_table(&node.known_catalog())?;
        let decoded = self.decoder.decode(messages, self.settings.registry.as_mut(), node.known_time()).await?;
        // An enum may have gained a label, which this node has yet to hear of.
        if decoded.rejected.is_empty() || !self.follow_table(&*node.catalog().await?)? {
            return Ok(decoded);
        }
        self.decoder.decode(messages, self.settings.registry.as_mut(), node.known_time()).await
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
            let complete_at = when.elapsed().ok().and_then(|age| Instant::now().checked_sub(age));
            self.task.node.tasks().update(self.task.connector.id, self.task.index, |it| it.complete_at = complete_at);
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
