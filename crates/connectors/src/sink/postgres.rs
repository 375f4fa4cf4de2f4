//! Keeps a table of PostgreSQL equal to a relation, at a complete time after each transaction.
//!
//! The table `deltrie_sinks` beside it has a row with that time and the name of the writer. Every transaction starts by
//! changing that row, and only if it still has the writer's own name. So one that has been replaced commits nothing.
//!
//! Each change must find the row that it replaces. If one doesn't, or a [`review`] finds other rows, the table is filled again
//! from a snapshot.

mod owner;
mod references;
mod review;
mod silence;
mod statements;
mod target;
mod verify;

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch, StringArray};
use arrow::compute::nullif;
use bytes::Bytes;
use futures::SinkExt;
use node::Time;
use sql::{Connector, Error, Result, SqlState, SqlType};
use tokio_postgres::{Client, CopyInSink, SimpleQueryMessage};
use tokio_util::task::AbortOnDropHandle;

use self::owner::{Contents, Ownership};
use self::references::References;
use self::silence::Watch;
use self::statements::{KINDS, Kind, Statements, Updating};
use self::target::Target;
pub use self::verify::verify;
use super::net::Net;
use super::pairs::{Pair, Pairs};
use super::{Columns, DIVERGED, Delivered, Destination, Identity, QUOTA_OPTION, REPLACE_OPTION, Step, diffs, owed};
use crate::kinds::{Checked, New};
use crate::options::Options;
use crate::postgres::{Server, describe};
use crate::task::Task;

const NULL: &[u8] = b"\\N";
/// Rows are sent in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
/// Those of `UNIQUE` and of `EXCLUDE`.
const CLASHES: [SqlState; 2] = [SqlState::new(b"23505"), SqlState::new(b"23P01")];

pub(crate) struct Table {
    client: Client,
    watch: Arc<Watch>,
    /// It checks a snapshot's doubtful values. Its rows may refer to each other, and so must all be in one `COPY`.
    /// It must not touch the table, or it could wait behind someone who waits for the first.
    second_client: Option<Client>,
    target: Target,
    ownership: Ownership,
    statements: Statements,
    key: Vec<usize>,
    width: usize,
    in_transaction: bool,
    /// The changes of the time that is being written. Of a snapshot they are only the keys.
    pairs: Option<Pairs>,
    /// It ends once someone else is seen to have changed the table.
    review: Option<AbortOnDropHandle<()>>,
    /// They wait here first, if they have two types.
    net: Option<Net>,
    snapshot: Option<std::pin::Pin<Box<CopyInSink<Bytes>>>>,
}

/// Tries every statement, on no rows, so that a missing column or right is found now.
pub async fn check(new: &New) -> Result<Checked> {
    let (columns, mut notes) = Columns::of_new(new)?;
    notes.push(super::quota_note(&new.options)?);
    let table = Table::connect(&new.options, &columns).await?;
    let Table { client, target, ownership, statements, .. } = &table;
    let changes = KINDS.map(|kind| statements.apply(kind, false, Updating::InPlace)).join("; ");
    table.run(&format!("BEGIN; {changes}; {}", ownership.trial())).await?;
    table.copy(&statements.copy_rows()).await?.as_mut().finish().await.map_err(|error| describe(&error))?;
    table.run("ROLLBACK").await?;
    let owner = ownership.owner(client).await?;
    let replaces = new.options.flag(REPLACE_OPTION)?;
    notes.extend(replaces.then(|| (Connector::REPLACES_NOTE.into(), target.identity.clone())));
    if new.existing.as_ref().zip(owner.as_ref()).is_none_or(|(sink, owner)| sink.id != owner.sink.id) {
        target.check_types(&columns)?;
        let catalog = new.node.catalog().await?;
        ownership.check_relatives_free(client, new.existing.as_ref().map(|sink| sink.id), &catalog).await?;
        if !replaces {
            ownership.check_free(client, owner.as_ref(), &catalog).await?;
        }
    }
    Ok(Checked { tasks: 1, notes: notes.into_iter().collect(), ..Checked::default() })
}

impl Table {
    async fn connect(options: &Options, columns: &Columns) -> Result<Self> {
        options.allow(&["connection", "table", "key", QUOTA_OPTION, REPLACE_OPTION])?;
        let key = columns.unique_key(options)?;
        let name = options.require("table")?;
        let server = Server::of(options)?;
        let client = server.connect().await?;
        let target = Target::find(&client, name).await?;
        let statements = Statements::new(&target, columns, &key);
        let client = Self::prepared(client, &statements.prepare()).await?;
        let ownership = Ownership::prepare(&client, &target).await?;
        let width = columns.schema.fields().len();
        Ok(Self {
            client,
            watch: Arc::new(Watch { server, writer: ownership.writer.clone() }),
            second_client: None,
            target,
            ownership,
            statements,
            key,
            width,
            in_transaction: false,
            pairs: None,
            review: None,
            net: None,
            snapshot: None,
        })
    }

    async fn prepared(client: Client, statements: &str) -> Result<Client> {
        client.batch_execute(statements).await.map_err(|error| describe(&error))?;
        Ok(client)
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
        if self.run(&format!("{begin}{}", self.ownership.advance(time))).await?.last() != Some(&1) {
            return Err(Error::new(
                node::SUPERSEDED,
                "another writer has taken over the table, or it has been replaced, altered or rewritten",
            ));
        }
        Ok(())
    }

    async fn copy(&self, statement: &str) -> Result<std::pin::Pin<Box<CopyInSink<Bytes>>>> {
        Ok(Box::pin(self.client.copy_in(statement).await.map_err(|error| describe(&error))?))
    }

    /// Gives the `COPY` that takes a snapshot's rows. The first call empties the table.
    async fn snapshot_copy(&mut self, time: Time) -> Result<&mut std::pin::Pin<Box<CopyInSink<Bytes>>>> {
        if !self.in_transaction {
            self.advance(time).await?;
            if references::act_on_emptying(&self.client, &self.target.table).await?
                && self.ownership.has_rows(&self.client).await?
            {
                let message = format!("to fill {} again would change other rows, by a foreign key", self.target.table);
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message)
                    .with_hint("Empty the table yourself, or drop the foreign key until the sink has its snapshot."));
            }
            self.run(&self.statements.clear()).await?;
        }
        let copy = match self.snapshot.take() {
            Some(copy) => copy,
            None => self.copy(&self.statements.copy_rows()).await?,
        };
        Ok(self.snapshot.insert(copy))
    }

    /// Until then the connection takes no statement.
    async fn end_snapshot(&mut self, time: Time) -> Result<()> {
        self.snapshot_copy(time).await?;
        if let Some(mut copy) = self.snapshot.take() {
            copy.as_mut().finish().await.map_err(|error| describe(&error))?;
        }
        self.second_client = None;
        self.ownership.contents = Contents::measure(&self.client, &self.statements.measure()).await?;
        Ok(())
    }

    fn texts_of(&self, signed: &RecordBatch) -> Result<Vec<StringArray>> {
        let texts = signed.columns()[..self.width].iter().map(|column| sql::convert(column, &SqlType::Text));
        texts.map(|texts| Ok(texts?.as_string().clone())).collect()
    }

    async fn apply(&mut self, pairs: Pairs) -> Result<()> {
        let mut copy = self.copy(Statements::COPY_CHANGES).await?;
        let mut expected = [0; KINDS.len()];
        let mut has_null_keys = false;
        let mut lines = Vec::new();
        for group in pairs.groups() {
            for Pair { key, before, after } in group?.pairs()? {
                has_null_keys |= key.split(|byte| *byte == b'\t').any(|field| field == NULL);
                let old = before.map(|row| (if after.is_some() { Kind::BeforeUpdate } else { Kind::Deleted }, row));
                let new = after.map(|row| (if before.is_some() { Kind::AfterUpdate } else { Kind::Inserted }, row));
                for (kind, row) in old.into_iter().chain(new) {
                    expected[kind as usize] += 1;
                    lines.extend([b'0' + kind as u8, b'\t']);
                    lines.extend_from_slice(row);
                    lines.push(b'\n');
                }
            }
            if lines.len() >= PIECE_BYTES {
                copy.send(std::mem::take(&mut lines).into()).await.map_err(|error| describe(&error))?;
            }
        }
        copy.send(lines.into()).await.map_err(|error| describe(&error))?;
        copy.as_mut().finish().await.map_err(|error| describe(&error))?;
        let measure = self.statements.measure_changes();
        let has_rivals = async {
            let has_several = expected[Kind::AfterUpdate as usize] > 1;
            Ok(has_several && self.run(&self.statements.find_rival_updates()).await? != [0])
        };
        let (references, added, has_rivals) = futures::try_join!(
            References::of(&self.client, &self.target.table),
            Contents::measure(&self.client, &measure),
            has_rivals
        )?;
        // Their rows would all get the values of one of them, and the counts would not show that.
        if has_rivals {
            return Err(Error::new(DIVERGED, "PostgreSQL takes the keys of two of the sink's rows for one")
                .with_hint("Create the sink with a key that tells all rows apart there too."));
        }
        self.ownership.contents.add(added);
        let passes = &[false, true][..=usize::from(has_null_keys)];
        let changed = match self.apply_copied(passes, &references, Updating::InPlace).await {
            Err(error) if CLASHES.contains(&error.sqlstate) => {
                self.run("ROLLBACK TO changes; RELEASE changes").await?;
                if references::act_on_deletion(&self.client, &self.target.table).await? {
                    return Err(error.with_hint("If rows only exchange their values, make the constraint DEFERRABLE."));
                }
                self.apply_copied(passes, &references, Updating::Afresh).await
            }
            outcome => outcome,
        };
        if changed? != expected {
            return Err(Error::new(DIVERGED, "the table does not have the rows that the sink has written")
                .with_hint("The sink's key must be unique, and nothing else may change the table."));
        }
        Ok(())
    }

    /// Gives how many changes of each kind have found the table as it should be. Each of the `passes` is over the keys
    /// with a NULL, or over the others.
    async fn apply_copied(&self, passes: &[bool], references: &References, updating: Updating) -> Result<Vec<u64>> {
        if !references.is_empty() {
            let statement = self.statements.apply_at_once(passes, &references.direct, updating);
            return self.apply_copied_at_once(&statement, references).await;
        }
        let of_kind = |kind| passes.iter().map(move |&with_nulls| self.statements.apply(kind, with_nulls, updating));
        let changes = Vec::from_iter(KINDS.into_iter().flat_map(of_kind)).join("; ");
        let counts =
            self.run(&format!("SAVEPOINT changes; {changes}; {}; RELEASE changes", Statements::FORGET_CHANGES)).await?;
        Ok(counts[1..].chunks(passes.len()).take(KINDS.len()).map(|counts| counts.iter().sum()).collect())
    }

    /// The same for a table whose rows refer to each other.
    async fn apply_copied_at_once(&self, statement: &str, references: &References) -> Result<Vec<u64>> {
        self.run("SAVEPOINT changes").await?;
        let touched_rows = || references::touched_rows(&self.client, &self.target.table);
        let touched_before = if references.may_act_indirectly() { Some(touched_rows().await?) } else { None };
        let outcome = self.client.query_one(statement, &[]).await.map_err(|error| describe(&error))?;
        let changed = |kind: Kind| outcome.get::<_, i64>(kind as usize).cast_unsigned();
        let mut has_acted: bool = outcome.get(KINDS.len());
        if let Some(before) = touched_before.filter(|_| !has_acted)
            && touched_rows().await? != before + changed(Kind::Deleted) + changed(Kind::AfterUpdate)
        {
            // There may be no counts, or only a column that is not ours may have changed.
            has_acted = Contents::measure(&self.client, &self.statements.measure()).await? != self.ownership.contents;
        }
        if has_acted {
            let message =
                format!("a foreign key of {} would change a row that refers to one which goes", self.target.table);
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message)
                .with_hint("Change or delete that row here too, or drop the foreign key."));
        }
        self.run(&format!("{}; RELEASE changes", Statements::FORGET_CHANGES)).await?;
        Ok(KINDS.map(changed).into())
    }
}

impl Destination for Table {
    const SNAPSHOT_REPLACES_ALL: bool = true;

    async fn open(task: &Task, columns: &Columns, sink: Identity) -> Result<(Self, Option<Delivered>)> {
        let mut table = Self::connect(&task.options, columns).await?;
        let Self { client, target, ownership, statements, .. } = &mut table;
        let owner = ownership.owner(client).await?;
        if let Some(newer) = owner.as_ref().filter(|owner| owner.sink.created > sink.created) {
            return Ok((table, Some(newer.delivered())));
        }
        let replaces = task.connector.notes.get(Connector::REPLACES_NOTE) == Some(&target.identity);
        if owner.as_ref().is_none_or(|owner| owner.sink.id != sink.id) {
            let catalog = task.node.catalog().await?;
            ownership.check_relatives_free(client, Some(sink.id), &catalog).await?;
            if !replaces {
                ownership.check_free(client, owner.as_ref(), &catalog).await?;
            }
        }
        // A trial restore must not take the table from its original.
        if let Some(original) = owner.as_ref().filter(|owner| owner.sink.id == sink.id && owner.sink != sink)
            && task.connector.is_from_backup
            && !replaces
            && original.is_connected(client).await?
        {
            return Ok((table, Some(original.delivered())));
        }
        let (name, measure) = (&task.connector.name, statements.measure());
        let delivered = ownership.take(client, name, sink, owner.as_ref(), &measure, replaces).await?;
        let review = review::until_changed(Server::of(&task.options)?, ownership.clone(), measure);
        table.review = Some(AbortOnDropHandle::new(tokio::spawn(review)));
        super::use_up_note(task, Connector::REPLACES_NOTE).await?;
        Ok((table, delivered))
    }

    fn merges(&self) -> bool {
        true
    }

    async fn write(&mut self, step: Step, rows: RecordBatch) -> Result<()> {
        if step.is_snapshot && diffs(&rows).iter().any(|diff| *diff < 0) {
            return Err(owed());
        }
        let texts = self.texts_of(&rows)?;
        // What the first release has cut must still be able to go.
        let is_retracted = BooleanArray::from_iter(diffs(&rows).iter().map(|diff| Some(*diff < 0)));
        for (field, texts) in rows.schema_ref().fields().iter().zip(&texts) {
            let added = nullif(texts, &is_retracted)?;
            let texts = added.as_string();
            if self.target.doubt(field, texts).is_some() {
                if step.is_snapshot && self.second_client.is_none() {
                    self.second_client =
                        Some(Self::prepared(self.watch.server.connect().await?, statements::SETTINGS).await?);
                }
                self.target.check_values(self.second_client.as_ref().unwrap_or(&self.client), field, texts).await?;
            }
        }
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
                match step.has_two_types {
                    true => self.net.get_or_insert_default().push(&key, &lines, diff)?,
                    false => pairs.push(&key, &lines, diff)?,
                }
                lines.clear();
            }
        }
        if step.is_snapshot {
            let watch = self.watch.clone();
            let send =
                async { self.snapshot_copy(step.time).await?.send(lines.into()).await.map_err(|it| describe(&it)) };
            watch.over(send).await?;
        }
        Ok(())
    }

    async fn end_time(&mut self, step: Step) -> Result<()> {
        let (pairs, watch) = (self.pairs.take(), self.watch.clone());
        if step.is_snapshot {
            pairs.map_or(Ok(()), Pairs::check_unique)?;
            return watch.over(self.end_snapshot(step.time)).await;
        }
        let Some(mut pairs) = pairs else { return Ok(()) };
        self.net.take().map_or(Ok(()), |net| net.drain(|key, row, diff| pairs.push(key, row, diff)))?;
        watch.over(self.advance(step.time)).await?;
        watch.over(self.apply(pairs)).await
    }

    async fn commit(&mut self, time: Time) -> Result<()> {
        let watch = self.watch.clone();
        let is_changed = self.review.as_ref().is_some_and(AbortOnDropHandle::is_finished);
        if is_changed {
            self.ownership.doubt_contents();
        }
        watch.over(self.advance(time)).await?;
        self.in_transaction = false;
        watch.over(self.run("COMMIT")).await?;
        if is_changed { Err(Error::new(node::SUPERSEDED, "someone else has changed the table's rows")) } else { Ok(()) }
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
