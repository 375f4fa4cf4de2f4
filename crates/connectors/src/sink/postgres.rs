//! Keeps a table of PostgreSQL equal to a relation, at a complete time after each transaction.
//!
//! The table `deltrie_sinks` beside it has a row with that time and the name of the writer. Every transaction starts by
//! changing that row, and only if it still has the writer's own name. So one that has been replaced commits nothing.
//!
//! Each change must find the row that it replaces. If one doesn't, the table is filled again from a snapshot.

mod statements;

use arrow::array::{Array, AsArray, RecordBatch, StringArray};
use bytes::Bytes;
use futures::SinkExt;
use node::Time;
use sql::{Error, Result, SqlState, SqlType};
use tokio_postgres::{Client, CopyInSink, SimpleQueryMessage};

use self::statements::Statements;
use super::pairs::{Pair, Pairs};
use super::{Columns, DIVERGED, Delivered, Destination, Identity, QUOTA_OPTION, Step, check_positive, diffs};
use crate::kinds::{Checked, New};
use crate::options::Options;
use crate::postgres::{connect, describe};
use crate::task::Task;

const NULL: &[u8] = b"\\N";
/// Rows are sent in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;

pub(crate) struct Table {
    client: Client,
    statements: Statements,
    key: Vec<usize>,
    width: usize,
    in_transaction: bool,
    /// The changes of the time that is being written. Of a snapshot they are only the keys.
    pairs: Option<Pairs>,
    snapshot: Option<std::pin::Pin<Box<CopyInSink<Bytes>>>>,
}

/// Tries every statement, on no rows, so that a missing column or right is found now.
pub async fn check(new: &New) -> Result<Checked> {
    let (columns, columns_note) = Columns::of_new(new)?;
    let notes = [super::quota_note(&new.options)?, columns_note].into();
    let table = Table::connect(&new.options, &columns).await?;
    let trial = format!("BEGIN; {}; {}; ROLLBACK", table.statements.apply(false), table.statements.try_progress());
    table.run(&trial).await?;
    Ok(Checked { tasks: 1, notes, ..Checked::default() })
}

impl Table {
    async fn connect(options: &Options, columns: &Columns) -> Result<Self> {
        options.allow(&["connection", "table", "key", QUOTA_OPTION])?;
        let key = columns.unique_key(options)?;
        let name = options.require("table")?;
        let client = connect(options).await?;
        let statements = Statements::prepare(&client, name, columns, &key).await?;
        let width = columns.schema.fields().len();
        Ok(Self { client, statements, key, width, in_transaction: false, pairs: None, snapshot: None })
    }

    /// How many rows each of some statements has changed.
    async fn run(&self, statements: &str) -> Result<Vec<u64>> {
        let answers = self.client.simple_query(statements).await.map_err(|error| describe(&error))?;
        let count = |answer| if let SimpleQueryMessage::CommandComplete(rows) = answer { Some(rows) } else { None };
        Ok(answers.into_iter().filter_map(count).collect())
    }

    /// Notes `time` in the open transaction, or in a new one, unless this writer has been replaced.
    async fn advance(&mut self, time: Time) -> Result<()> {
        let begin = if std::mem::replace(&mut self.in_transaction, true) { "" } else { "BEGIN; " };
        if self.run(&format!("{begin}{}", self.statements.advance(time))).await?.last() != Some(&1) {
            return Err(Error::new(
                node::SUPERSEDED,
                "another writer has taken over the table, or it has been replaced",
            ));
        }
        Ok(())
    }

    async fn copy(&self, statement: &str) -> Result<std::pin::Pin<Box<CopyInSink<Bytes>>>> {
        Ok(Box::pin(self.client.copy_in(statement).await.map_err(|error| describe(&error))?))
    }

    async fn begin_snapshot(&mut self, time: Time) -> Result<()> {
        if self.snapshot.is_none() {
            self.advance(time).await?;
            self.run(&self.statements.clear()).await?;
            self.snapshot = Some(self.copy(&self.statements.copy_rows()).await?);
        }
        Ok(())
    }

    async fn apply(&mut self, time: Time, pairs: Pairs) -> Result<()> {
        self.advance(time).await?;
        let mut copy = self.copy(Statements::COPY_CHANGES).await?;
        let no_row = vec![NULL; self.width].join(&b'\t');
        // Of deletes, updates and inserts.
        let mut expected = [0; 3];
        let mut has_null_keys = false;
        let mut lines = Vec::new();
        for group in pairs.into_groups() {
            for Pair { key, before, after } in group?.pairs()? {
                let kind = usize::from(after.is_some()) + usize::from(before.is_none());
                expected[kind] += 1;
                has_null_keys |= key.split(|byte| *byte == b'\t').any(|field| field == NULL);
                lines.push(statements::KINDS[kind]);
                for row in [before, after] {
                    lines.push(b'\t');
                    lines.extend_from_slice(row.unwrap_or(&no_row));
                }
                lines.push(b'\n');
            }
            if lines.len() >= PIECE_BYTES {
                copy.send(std::mem::take(&mut lines).into()).await.map_err(|error| describe(&error))?;
            }
        }
        copy.send(lines.into()).await.map_err(|error| describe(&error))?;
        copy.as_mut().finish().await.map_err(|error| describe(&error))?;
        let mut changed = [0; 3];
        for (index, rows) in self.run(&self.statements.apply(has_null_keys)).await?.into_iter().take(6).enumerate() {
            changed[index % 3] += rows;
        }
        if changed != expected {
            return Err(Error::new(DIVERGED, "the table does not have the rows that the sink has written")
                .with_hint("The sink's key must be unique, and nothing else may change the table."));
        }
        Ok(())
    }
}

impl Destination for Table {
    const CAN_START_OVER: bool = true;

    async fn open(task: &Task, columns: &Columns, sink: Identity) -> Result<(Self, Option<Delivered>)> {
        let table = Self::connect(&task.options, columns).await?;
        let delivered = table.statements.take_over(&table.client, &task.connector.name, sink).await?;
        Ok((table, delivered))
    }

    fn merges(&self) -> bool {
        true
    }

    async fn write(&mut self, step: Step, rows: RecordBatch) -> Result<()> {
        check_positive(step, &rows)?;
        let texts = rows.columns()[..self.width].iter().map(|column| sql::convert(column, &SqlType::Text));
        let texts = Vec::from_iter(texts.collect::<Result<Vec<_>>>()?.iter().map(|texts| texts.as_string().clone()));
        let pairs = self.pairs.get_or_insert_default();
        let mut key = Vec::new();
        let mut lines = Vec::new();
        for (row, &diff) in diffs(&rows).iter().enumerate() {
            key.clear();
            put_fields(self.key.iter().map(|&column| &texts[column]), row, &mut key);
            put_fields(&texts, row, &mut lines);
            if step.is_snapshot {
                pairs.push(&key, &[], diff)?;
                lines.push(b'\n');
            } else {
                pairs.push(&key, &lines, diff)?;
                lines.clear();
            }
        }
        if step.is_snapshot {
            self.begin_snapshot(step.time).await?;
            let copy = self.snapshot.as_mut().expect("it has begun");
            copy.send(lines.into()).await.map_err(|error| describe(&error))?;
        }
        Ok(())
    }

    async fn end_time(&mut self, step: Step) -> Result<()> {
        let pairs = self.pairs.take();
        if step.is_snapshot {
            pairs.map_or(Ok(()), Pairs::check_unique)?;
            self.begin_snapshot(step.time).await?;
            let mut copy = self.snapshot.take().expect("it has begun");
            return copy.as_mut().finish().await.map(drop).map_err(|error| describe(&error));
        }
        match pairs {
            Some(pairs) => self.apply(step.time, pairs).await,
            None => Ok(()),
        }
    }

    async fn commit(&mut self, time: Time) -> Result<()> {
        self.advance(time).await?;
        self.in_transaction = false;
        self.run("COMMIT").await.map(drop)
    }
}

/// Adds a row's fields as `COPY` reads them.
fn put_fields<'a>(columns: impl IntoIterator<Item = &'a StringArray>, row: usize, line: &mut Vec<u8>) {
    for (index, texts) in columns.into_iter().enumerate() {
        line.extend((index > 0).then_some(b'\t'));
        if texts.is_null(row) {
            line.extend_from_slice(NULL);
            continue;
        }
        for byte in texts.value(row).bytes() {
            match byte {
                b'\\' => line.extend_from_slice(b"\\\\"),
                b'\t' => line.extend_from_slice(b"\\t"),
                b'\n' => line.extend_from_slice(b"\\n"),
                b'\r' => line.extend_from_slice(b"\\r"),
                plain => line.push(plain),
            }
        }
    }
}

fn no_such_table(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("PostgreSQL has no table \"{name}\""))
        .with_hint("Create it there first, with the columns of the sink's relation and a primary key on its key.")
}
