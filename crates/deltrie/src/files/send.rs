//! Sends rows to a table so that sending them again adds only what is missing.
//!
//! The rows go as the numbered batches of a series of producers. A node remembers every batch of each, so the cluster
//! itself knows how far a load came. A later run that has the load's [cuts](super::cuts) goes on from there. Any other sends
//! them all again, and is refused at the first that differs.

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use client::{Acknowledgements, Cluster, Failure, OutOfSequence, Producer};
use indicatif::{HumanCount, ProgressBar};
use sql::{Relation, Rounding};
use tokio::sync::mpsc;

use super::cuts::Cuts;
use super::digest::Digest;
use super::fit::advice_on_date;
use super::identity::Rewritten;
use super::load::retracts;
use super::read::{Part, Parts};
use super::{Definition, counted, exact, progress_bar};
use crate::output::remark;

/// A progress bar has this many steps.
pub const STEPS: u64 = 10_000;
/// A node remembers a producer's last 1,024 batches, and can compare no others.
const MAX_PRODUCER_BATCHES: u64 = 1_000;
/// Well under what a node accepts, so that even a small one has room for it.
pub const MAX_BATCH_BYTES: usize = 16 << 20;

#[derive(Debug, thiserror::Error)]
#[error("an earlier run has loaded other rows in the place of these")]
pub struct Changed;

/// What has been sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// Rows that earlier runs loaded.
    pub before: u64,
    /// Rows that this one did.
    pub now: u64,
    /// The batches that all those rows took.
    pub batches: u64,
    /// Of all those rows, if it was asked for.
    pub digest: Option<Digest>,
}

impl Tally {
    pub fn plus(self, other: Self) -> Self {
        let digest = self.digest.zip(other.digest).map(|(own, other)| own.plus(other));
        Self {
            before: self.before + other.before,
            now: self.now + other.now,
            batches: self.batches + other.batches,
            digest,
        }
    }
}

/// Whether any rows have been saved under the name `load`.
pub async fn has_begun(cluster: &Cluster, load: &str) -> Result<bool> {
    Ok(cluster.client(0).last_saved(&first_producer(load)).await? > 0)
}

/// How many batches all of a load's producers have saved.
pub async fn saved_batches(client: &mut client::Client, load: &str) -> Result<u64> {
    let mut batches = 0;
    loop {
        let saved = client.last_saved(&producer_name(load, batches / MAX_PRODUCER_BATCHES)).await?;
        batches += saved;
        if saved < MAX_PRODUCER_BATCHES {
            return Ok(batches);
        }
    }
}

/// If this producer has saved other batches than a load's, none of the load is applied.
pub fn first_producer(load: &str) -> String {
    producer_name(load, 0)
}

/// The load whose first producer this is, if any.
pub fn load_of(producer: &str) -> Option<&str> {
    producer.strip_prefix(node::SHARED_PRODUCER_PREFIX)?.strip_suffix(" 0")
}

/// It is the same producer for every user, so whoever runs a load again doubles nothing.
pub fn producer_name(load: &str, part: impl Display) -> String {
    format!("{}{load} {part}", node::SHARED_PRODUCER_PREFIX)
}

/// How a file's rows become batches.
#[derive(Clone, Copy)]
pub struct Conversion<'a> {
    pub table: &'a Arc<Relation>,
    /// If only some columns are given, the others may get other values in each run, and say nothing of whether two batches
    /// are the same.
    pub given: Option<&'a [String]>,
    /// For a `DEFAULT now()`.
    pub now: Option<node::Time>,
    pub rounding: Rounding,
    /// Without them, each part of the file is a batch.
    pub cuts: Option<&'a Cuts>,
}

/// Sends `parts` under the name `load`, after the batches that `tally` has counted.
pub async fn send(
    cluster: &Cluster,
    load: &str,
    definition: &Definition,
    parts: Parts,
    Conversion { table, given, now, rounding, cuts }: Conversion<'_>,
    tally: Tally,
) -> Result<Tally> {
    let bar = progress_bar("{prefix} {wide_bar} {percent}%  {msg}  {eta} left").with_prefix(table.name.clone());
    bar.set_length(STEPS);
    let batches = Batches {
        parts: read_ahead(parts),
        table: table.clone(),
        now,
        rounding,
        batch_rows: cuts.map(|cuts| cuts.batches().collect()),
        converted: VecDeque::new(),
        tally,
    };
    let schema = table.signed_schema();
    let fields = schema.fields().iter().map(|field| {
        let mut field = field.as_ref().clone();
        if field.name() != sql::DIFF && given.is_some_and(|given| !given.contains(field.name())) {
            field.metadata_mut().insert(node::SentHash::LEFT_OUT.to_owned(), String::new());
        }
        field
    });
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let outcome = send_batches(cluster, load, definition, &schema, batches, &bar).await;
    bar.finish_and_clear();
    outcome
}

/// The same parts, of which a thread reads the next while the last is converted.
pub fn read_ahead(parts: Parts) -> Parts {
    let (output, input) = std::sync::mpsc::sync_channel(0);
    let reader = std::thread::spawn(move || {
        for part in parts {
            let has_failed = part.is_err();
            if output.send(part).is_err() || has_failed {
                break;
            }
        }
    });
    // A reader that has panicked must not pass for the end of its file.
    let failure = std::iter::once_with(move || reader.join().is_err().then(|| Err(anyhow!("its reader has failed"))));
    Box::new(input.into_iter().chain(failure.flatten()))
}

async fn send_batches(
    cluster: &Cluster,
    load: &str,
    definition: &Definition,
    schema: &SchemaRef,
    mut batches: Batches,
    bar: &ProgressBar,
) -> Result<Tally> {
    // A load is named after this very table. Rows that it sent to a later one would be sent again by the next run.
    let oid = definition.oid.parse().context("the cluster gave the table no oid")?;
    for index in batches.tally.batches / MAX_PRODUCER_BATCHES.. {
        let name = producer_name(load, index);
        let mut client = cluster.client(0).for_bulk();
        let saved = client.last_saved(&name).await?;
        let producer = Producer::new(client, name, &definition.name, schema, Progress(bar.clone()))
            .after(batches.tally.batches % MAX_PRODUCER_BATCHES);

        let (output, input) = mpsc::channel(2);
        let feeding = tokio::task::spawn_blocking(move || batches.feed(saved, &output).map(|sent| (batches, sent)));
        match producer.only_to(oid).run(input).await {
            Err(error) if error.is::<OutOfSequence>() => Err(error.context(Changed)),
            outcome => outcome,
        }?;
        let sent;
        (batches, sent) = feeding.await??;
        ensure!(sent >= saved, Changed);
        if sent < MAX_PRODUCER_BATCHES {
            break;
        }
    }
    Ok(batches.tally)
}

/// A file's rows as signed batches of its table. The same file always gives the same batches.
struct Batches {
    parts: Parts,
    table: Arc<Relation>,
    /// For a `DEFAULT now()`.
    now: Option<node::Time>,
    rounding: Rounding,
    /// Of each batch of the load, if that is settled.
    batch_rows: Option<Vec<u64>>,
    /// What is left of the last parts.
    converted: VecDeque<Part>,
    tally: Tally,
}

impl Batches {
    /// Passes on one producer's batches, of which the first `saved` are in already. Says how many there were.
    fn feed(&mut self, saved: u64, output: &mpsc::Sender<(RecordBatch, (f64, u64))>) -> Result<u64> {
        let mut sent = self.tally.batches % MAX_PRODUCER_BATCHES;
        while sent < MAX_PRODUCER_BATCHES {
            let done = self.tally.before + self.tally.now;
            let Some(Part { rows, share }) = self.next(done).map_err(|error| stopped_after(error, self.tally))? else {
                break;
            };
            let count = rows.num_rows() as u64;
            sent += 1;
            self.tally.batches += 1;
            *(if sent <= saved { &mut self.tally.before } else { &mut self.tally.now }) += count;
            if let Some(digest) = &mut self.tally.digest {
                digest.add(&rows)?;
            }
            output.blocking_send((rows, (share, done + count))).ok().context("the producer has stopped")?;
        }
        Ok(sent)
    }

    fn next(&mut self, rows_before: u64) -> Result<Option<Part>> {
        let Some(batch_rows) = &self.batch_rows else { return self.next_piece(rows_before) };
        let wanted = batch_rows.get(self.tally.batches as usize).map_or(0, |rows| *rows as usize);
        let (mut pieces, mut held) = (Vec::new(), 0);
        while let Some(Part { rows, share }) = self.next_piece(rows_before + held as u64)? {
            ensure!(wanted > 0, "it has more rows than when it was checked");
            let taken = rows.num_rows().min(wanted - held);
            if taken < rows.num_rows() {
                self.converted.push_front(Part { rows: rows.slice(taken, rows.num_rows() - taken), share });
            }
            pieces.push(rows.slice(0, taken));
            held += taken;
            if held == wanted {
                return Ok(Some(Part { rows: concat_batches(rows.schema_ref(), &pieces)?, share }));
            }
        }
        ensure!(wanted == 0, "it has fewer rows than when it was checked");
        Ok(None)
    }

    fn next_piece(&mut self, rows_before: u64) -> Result<Option<Part>> {
        if self.converted.is_empty()
            && let Some(Part { rows, share }) = self.parts.next().transpose()?
        {
            let signed = signed(&self.table, &rows, rows_before, self.now, self.rounding)?;
            self.converted.extend(cut_to_size(signed).into_iter().map(|rows| Part { rows, share }));
        }
        Ok(self.converted.pop_front())
    }
}

/// Some rows of a file, whose columns have the table's names, as a signed batch of the table.
pub fn signed(
    table: &Relation,
    rows: &RecordBatch,
    rows_before: u64,
    now: Option<node::Time>,
    rounding: Rounding,
) -> Result<RecordBatch> {
    let mut fields = Vec::new();
    let mut columns = Vec::new();
    for (field, column) in rows.schema_ref().fields().iter().zip(rows.columns()) {
        let column = match table.schema.field_with_name(field.name()) {
            Ok(target) => exact::decode(column, target.data_type())?,
            Err(_) => column.clone(),
        };
        fields.push(field.as_ref().clone().with_data_type(column.data_type().clone()).with_nullable(true));
        columns.push(column);
    }
    let decoded = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?;
    let lacks_sequence = |(at, field): &(usize, &FieldRef)| {
        table.has_default_of_sequence(*at) && rows.column_by_name(field.name()).is_none() && !retracts(rows)
    };
    table.import(&decoded, rows_before + 1, now, rounding).map_err(|error| match error.message {
        _ if let Some((_, field)) = table.schema.fields().iter().enumerate().find(lacks_sequence) => anyhow!(
            "it has no column \"{}\", and a load can't draw from that column's sequence. Give the column, or use \\copy in psql",
            field.name()
        ),
        message if message.ends_with(sql::WOULD_ROUND) => anyhow!("{message}; --round allows that"),
        message if message.ends_with(sql::IS_AMBIGUOUS) => anyhow!("{message}; {}", advice_on_date(&message)),
        message if let Some(detail) = &error.detail => anyhow!("{message}. {}", detail.trim_end_matches('.')),
        message => anyhow!(message),
    })
}

/// A load has stopped at a fault in its file.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Stopped(String);

/// For a load that has stopped before its first row.
pub fn stopped(error: anyhow::Error) -> anyhow::Error {
    stopped_after(error, Tally::default())
}

/// Adds how far a load has come to the reason why it has stopped.
fn stopped_after(error: anyhow::Error, sent: Tally) -> anyhow::Error {
    let message = match sent.before + sent.now {
        0 => format!("{error:#}. This run loaded nothing of it"),
        rows if error.is::<Rewritten>() => {
            format!(
                "{error:#}. The first {} rows are in, and only the file as it was can finish them",
                HumanCount(rows)
            )
        }
        rows => format!("{error:#}. The first {} rows are in; correct the rest, and run this again", HumanCount(rows)),
    };
    anyhow!(Stopped(message))
}

/// One row is never too large, since a table takes none that a batch could not hold.
pub fn cut_to_size(rows: RecordBatch) -> Vec<RecordBatch> {
    let half = rows.num_rows() / 2;
    if half == 0 || super::size_bytes(&rows) <= MAX_BATCH_BYTES {
        return vec![rows];
    }
    [rows.slice(0, half), rows.slice(half, rows.num_rows() - half)].into_iter().flat_map(cut_to_size).collect()
}

struct Progress(ProgressBar);

impl Acknowledgements for Progress {
    /// The share of the file, and the rows, that are in with a batch.
    type Tag = (f64, u64);

    fn acknowledged(&mut self, (share, rows): Self::Tag, _time: u64) {
        self.0.set_position((share * STEPS as f64) as u64);
        self.0.set_message(counted(rows));
    }

    fn interrupted(&mut self, failure: &Failure) {
        self.0.suspend(|| remark!("{failure}; trying another node"));
    }
}
