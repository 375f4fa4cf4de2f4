//! Reads a source's topic again up to the source's position, by the columns and options that it has now, and compares.
//!
//! It corrects nothing. A topic forgets, and what a message gives can change, so a row that differs may well be right.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::AsArray;
use futures::TryStreamExt;
use node::{Reading, Time};
use rdkafka::Offset;
use sql::{Error, Kind, Relation, Result, Scan, Source};

use super::Offsets;
use super::check::{first_offset, positions};
use super::place::Place;
use super::reader::{Reader, Stretch};
use super::settings::Settings;
use crate::kafka::UNREACHABLE;
use crate::kafka::decode::{Decoded, Decoder, Rules};
use crate::kafka::inquiry::{Inquiry, Origin};
use crate::kafka::thread::OnThread;
use crate::task::{Failure, Task};
use crate::verify::table::TableTally;
use crate::verify::tally::End;
use crate::verify::{Findings, NOT_READY};

const MAX_SILENCE: Duration = Duration::from_secs(30);

struct Rereading {
    table: Arc<Relation>,
    time: Time,
    settings: Settings,
    decoder: Decoder,
    asking: OnThread<Arc<Inquiry>>,
    reader: Reader,
    /// The table has what is before these.
    positions: Offsets,
    read: Offsets,
    /// Whether the messages after the positions matter.
    reads_on: bool,
    /// The places of the messages that the source is known to have skipped.
    skipped: HashSet<String>,
    is_compacted: bool,
    /// Why a row that differs may be right all the same.
    doubt: Option<String>,
    tally: TableTally,
}

pub async fn verify(task: &Task, repairs: bool) -> Result<Findings> {
    if repairs {
        return Err(Error::unsupported("REPAIR of a Kafka source")
            .with_detail("Its topic may no longer have what made a row right.")
            .with_hint("To read the topic again, create another source."));
    }
    let Rereading { tally, time, doubt, .. } = Box::pin(Rereading::up_to_now(task)).await?;
    let mut findings = tally.finish(time).await?;
    findings.remarks.extend(doubt);
    Ok(findings)
}

impl Rereading {
    async fn up_to_now(task: &Task) -> Result<Self> {
        let reading = task.node.read(None).await?;
        let (catalog, time, in_use) = (reading.catalog().clone(), reading.time(), reading.in_use());
        let source = catalog.connector_by_id(task.connector.id).filter(|it| it.reloads == task.connector.reloads);
        let source = source.ok_or_else(altered)?.clone();
        let [table, rejected] = [0, 1].map(|at| catalog.current(source.tables()[at]).cloned().ok_or_else(altered));
        let (table, rejected) = (table?, rejected?);
        let settings = Settings::of(&task.options, &table, &source)?;
        let mut tally = tally_of(&table, time, &settings)?;

        let inquiry = Arc::new(Inquiry::new(settings.topic.clone())?);
        let asking = OnThread::new("kafka-ask", inquiry.clone())?;
        let ask = |inquiry: &mut Arc<Inquiry>| {
            let (origin, count) = inquiry.describe()?;
            Ok((origin, inquiry.offsets(&Vec::from_iter(0..count), Offset::Beginning)?, inquiry.may_be_compacted()?))
        };
        let (origin, starts, is_compacted) = asking.call(ask).await?;
        Origin::noted(&source.notes).check(&origin, &settings.topic.name)?;
        let reader = Reader::new(inquiry, origin, None, &settings.rules, task.node.memory().limit_bytes())?;
        let (positions, mut read) = (positions(&task.node, &source, starts.len() as i32, time).await?, Offsets::new());
        // Compaction keeps the last message of each key, which is all that matters only if that is the primary key.
        tally.tally.is_whole =
            !is_compacted || settings.rules.checks_keys && !settings.rules.is_keyed_by_message(&table);
        for (partition, start) in starts {
            let first = first_offset(&source, partition).unwrap_or(0);
            tally.tally.is_whole &= start <= first || positions[&partition] <= first;
            reader.add(partition, Place { next_offset: first.max(start), last: None }, None, start).await?;
            read.insert(partition, first.max(start));
        }
        tally.add_stored(&reading).await?;
        let mut rereading = Self {
            skipped: skipped_places(&reading, &rejected).await?,
            decoder: Decoder::new(table.clone(), settings.rules.clone()),
            reads_on: table.kind == Kind::UpsertTable && is_compacted,
            doubt: None,
            is_compacted,
            table,
            time,
            settings,
            asking,
            reader,
            positions,
            read,
            tally,
        };
        drop((reading, in_use));
        rereading.read_until(rereading.positions.clone()).await?;
        rereading.doubt = rereading.doubt.or_else(|| doubt_of(&rereading.table, &rereading.settings, is_compacted));
        rereading.read_on().await.map(|()| rereading)
    }

    async fn read_on(&mut self) -> Result<()> {
        if !self.reads_on {
            return Ok(());
        }
        let known = self.read.len();
        let ends = self.asking.call(|inquiry| inquiry.committed_ends()).await?;
        if ends.len() > known { Err(altered()) } else { self.read_until(ends).await }
    }

    async fn read_until(&mut self, ends: Offsets) -> Result<()> {
        let lack = |read: &Offsets| ends.iter().map(|(partition, end)| (end - read[partition]).max(0)).sum::<i64>();
        let mut advanced = Instant::now();
        // The next read runs while this one is decoded.
        let mut next = (lack(&self.read) > 0).then(|| self.reader.read());
        while let Some(reading) = next {
            let stretches = reading.await.map_err(|(Failure::Retry(error) | Failure::Stop(error))| error)?;
            let lacked = lack(&self.read);
            for (partition, stretch) in &stretches {
                self.read.entry(*partition).and_modify(|read| *read = stretch.next_offset.max(*read));
            }
            if lack(&self.read) < lacked {
                advanced = Instant::now();
            } else if advanced.elapsed() > MAX_SILENCE {
                let message = format!("topic \"{}\" can't be read as far as the source has", self.settings.topic.name);
                return Err(Error::new(UNREACHABLE, message));
            }
            next = (lack(&self.read) > 0).then(|| self.reader.read());
            for (partition, stretch) in stretches {
                self.add(partition, stretch).await?;
            }
        }
        Ok(())
    }

    async fn add(&mut self, partition: i32, Stretch { mut messages, .. }: Stretch) -> Result<()> {
        let position = self.positions[&partition];
        let later = messages.split_off(messages.iter().take_while(|it| it.offset < position).count());
        let decoded = self.decoder.decode(&messages, self.settings.registry.as_mut(), self.time).await?;
        self.tally.add(End::There(partition), &decoded.signed)?;
        self.note_rejections(&decoded);
        for (index, rejection) in decoded.rejected {
            let place = format!("{partition}:{}", messages.get(index).offset);
            if !self.skipped.contains(&place) {
                self.tally.tally.is_whole = false;
                let why = [rejection.reason].into_iter().chain(rejection.demand);
                self.doubt.get_or_insert_with(|| {
                    format!("the message at {place} can't be read now: {}", Vec::from_iter(why).join(". "))
                });
            }
        }
        if self.reads_on && later.len() > 0 {
            let decoded = self.decoder.decode(&later, self.settings.registry.as_mut(), self.time).await?;
            self.note_rejections(&decoded);
            self.tally.add(End::PassedOver, &decoded.signed)?;
        }
        Ok(())
    }

    /// Compaction may have removed the message that gave a row, for the sake of one that can't be read.
    fn note_rejections(&mut self, decoded: &Decoded) {
        self.tally.tally.is_whole &= !self.is_compacted || decoded.rejected.is_empty();
    }
}

fn doubt_of(table: &Relation, settings: &Settings, is_compacted: bool) -> Option<String> {
    let Rules { history, checks_keys, .. } = &settings.rules;
    if let Some(name) = history.rewritten.first() {
        Some(format!("old messages no longer give what column \"{name}\" has after its ALTER TABLE"))
    } else if history.had_other_key {
        Some("rows have replaced each other by an earlier primary key".to_owned())
    } else {
        let may_lose_last = is_compacted && table.kind == Kind::UpsertTable && !checks_keys;
        may_lose_last.then(|| "the topic may be compacted by other keys than the primary key".to_owned())
    }
}

/// It leaves out the columns whose defaults could not be computed again.
fn tally_of(table: &Arc<Relation>, time: Time, settings: &Settings) -> Result<TableTally> {
    let varies = |column: usize| table.may_differ_in(column) && settings.rules.metadata.iter().all(|it| it.1 != column);
    let mut tally = TableTally::new(table, time, |column| !varies(column))?;
    let left_out = Vec::from_iter((0..table.schema.fields().len()).filter(|&column| varies(column)));
    let is_in_key =
        |column: &usize| table.kind == Kind::UpsertTable && table.layout.iter().any(|it| it.key.contains(column));
    for column in &left_out {
        let why = format!("the default of column \"{}\" is not always the same", table.schema.field(*column).name());
        if is_in_key(column) || left_out.len() == table.schema.fields().len() {
            return Err(Error::new(NOT_READY, format!("the source's rows can't be made again, since {why}")));
        }
        tally.findings.remarks.push(format!("{why}, so that is not compared"));
    }
    Ok(tally)
}

async fn skipped_places(reading: &Reading, rejected: &Arc<Relation>) -> Result<HashSet<String>> {
    let column = (rejected.schema.index_of("position")?, "position".to_owned());
    let (mut rows, mut places) = (reading.scan(Arc::new(Scan::of_columns(rejected, &[column])?)), HashSet::new());
    while let Some(rows) = rows.try_next().await? {
        places.extend(rows.column(0).as_string::<i32>().iter().flatten().map(str::to_owned));
    }
    Ok(places)
}

fn altered() -> Error {
    Error::new(sql::SqlState::SERIALIZATION_FAILURE, "the source or its topic has been changed meanwhile")
        .with_hint("Run the statement again.")
}
