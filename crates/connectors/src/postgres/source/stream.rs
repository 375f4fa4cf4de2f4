//! Follows the log, and writes whole upstream transactions, many at a time.
//!
//! Rows collect until a commit, and go out with the position after it. A transaction that outgrows memory, or truncates a
//! table, goes out in parts as a staged write, and is published at its commit. Only a position that has committed here is
//! confirmed to the slot. While our tables are idle, the position alone is written, so the slot still advances.
//!
//! No position is written before a [review](super::review) of the upstream's catalog that began after it. So no reader sees a
//! table as it was before some DDL, beside a commit that came after that.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use node::{PositionWriter, StagedWrite};
use pgwire_replication::Lsn;
use sql::{Error, Relation, Result, SqlState};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::changes::TableChanges;
use super::events::Events;
use super::history::{self, Commit};
use super::pgoutput::{self, Event, Layout, Message, Oid};
use super::review::{self, Verdict};
use super::tables::{Followed, is_about_a_value};
use super::upstream::{Upstream, slot_name};
use super::{resume, rows, stage_part};
use crate::postgres::connect::{CONNECTION_FAILURE, Server};
use crate::task::{Failure, Progress, Task, changed_to};

/// The least time between two writes that are not full.
const WRITE_SPACING: Duration = Duration::from_millis(10);
/// The same for those that have no rows, and how often an idle stream looks up.
const IDLE_WRITE_SPACING: Duration = Duration::from_secs(1);
const IDLE_TURN_SPACING: Duration = Duration::from_millis(200);
/// A review is followed by a rest of so many times its length: before another for the sake of a write, and before an idle one.
const REST_A_REVIEW_TIME: u32 = 4;
const IDLE_REST_A_REVIEW_TIME: u32 = 20;
/// However slow the last review was, the next for a write's sake waits no longer. An idle one waits at least so long.
const REVIEW_SPACING: Duration = Duration::from_secs(1);
/// A commit is in the log a moment before others can see it, or longer if it waits for a standby.
const MAX_WAIT_FOR_CATALOG: Duration = Duration::from_secs(5);
/// A write is full at this share of a staged write's part, and a transaction is staged once it passes a whole one.
const WRITES_A_PART: usize = 4;
/// From 1970 to 2000, where PostgreSQL's times begin.
const EPOCH: Duration = Duration::from_secs(946_684_800);

/// Why a stream ends.
enum End {
    Failed(Failure),
    /// A table has other columns now, so it begins again at the committed position.
    Widen(Vec<review::Widening>),
}

impl<E: Into<Failure>> From<E> for End {
    fn from(failure: E) -> Self {
        Self::Failed(failure.into())
    }
}

struct Stream<'a> {
    task: &'a Task,
    upstream: Upstream,
    events: Events,
    writer: &'a mut PositionWriter,
    tables: HashMap<Oid, TableChanges>,
    layouts: HashMap<Oid, Layout>,
    part_bytes: usize,
    /// Every transaction that committed before this has been received.
    received: Lsn,
    last_commit: Option<Commit>,
    /// Where the commit is of the transaction that is being received.
    open_transaction: Option<Lsn>,
    staged: Option<Arc<StagedWrite>>,
    /// Its last part, which is written while the next is received.
    part_under_way: Option<AbortOnDropHandle<Result<()>>>,
    /// Of the rows that have been received, and are in no write yet.
    unwritten_bytes: usize,
    /// When the oldest transaction that has not been sent was committed.
    unsent_since: Option<SystemTime>,
    /// The last position that was sent, and when.
    sent: (Lsn, Instant),
    /// For each write with rows that has yet to commit: its position, its `unsent_since`, and its number of rows.
    in_flight: VecDeque<(Lsn, SystemTime, u64)>,
    unsent_rows: u64,
    last_turn: Instant,
    next_turn: Instant,
    /// When the last review ended, and how long it took.
    last_review: (Instant, Duration),
    /// Where the log ended just before the last review.
    reviewed: Lsn,
    /// An end of the log that has not been received yet, and when it was seen.
    unreached: Option<(Lsn, SystemTime)>,
}

/// Returns once tables have been given new columns, and is then to be called again.
pub async fn follow(task: &Task, server: &Server, writer: &mut PositionWriter) -> Result<(), Failure> {
    let (position, _) = writer.committed().ok_or_else(|| Error::internal("a source has no position"))?;
    let upstream = Upstream::connect(server, &task.options).await?;
    let log = resume::open(task, server, &upstream, position).await?;
    let catalog = task.node.known_catalog();
    let tables = Followed::running(&catalog, task.current(&catalog)?)?;
    let mut stream = Stream {
        task,
        upstream,
        events: log.events,
        writer,
        tables: tables.into_iter().map(|table| (table.shape.oid, TableChanges::new(table))).collect(),
        layouts: log.layouts.into_iter().map(|layout| (layout.table, layout)).collect(),
        part_bytes: StagedWrite::new(&task.node, task.permission()).part_bytes(),
        received: Lsn(position.offset),
        last_commit: Commit::before(position),
        open_transaction: None,
        staged: None,
        part_under_way: None,
        unwritten_bytes: 0,
        unsent_since: None,
        sent: (Lsn(position.offset), Instant::now()),
        in_flight: VecDeque::new(),
        unsent_rows: 0,
        last_turn: Instant::now(),
        next_turn: Instant::now(),
        last_review: (Instant::now(), Duration::ZERO),
        reviewed: Lsn::ZERO,
        unreached: None,
    };
    let Err(end) = stream.run(log.first).await;
    drop(stream);
    match end {
        End::Failed(failure) => Err(failure),
        End::Widen(widenings) => {
            writer.flush().await?;
            Ok(review::widen(task, widenings).await?)
        }
    }
}

impl Stream<'_> {
    async fn run(&mut self, first: Option<Event>) -> Result<std::convert::Infallible, End> {
        self.review().await?;
        if let Some(first) = first {
            self.take(first).await?;
        }
        loop {
            tokio::select! {
                biased;
                event = self.events.next() => self.take(event?).await?,
                () = sleep_until(self.next_turn) => self.turn().await?,
            }
        }
    }

    async fn take(&mut self, event: Event) -> Result<(), End> {
        match event {
            Event::Data(data) => return self.take_message(pgoutput::parse(&data)?).await,
            Event::Begin { commit, time_micros, .. } => {
                self.open_transaction = Some(commit);
                let since_epoch = EPOCH + Duration::from_micros(time_micros.max(0) as u64);
                self.unsent_since.get_or_insert(SystemTime::UNIX_EPOCH + since_epoch);
                return Ok(());
            }
            Event::Commit { end, time_micros, .. } => {
                (self.open_transaction, self.received) = (None, end);
                self.last_commit = Some(Commit::new(end, time_micros));
                self.next_turn = self.next_turn.min(self.last_turn + WRITE_SPACING);
            }
            Event::Reached(end) if self.open_transaction.is_none() => {
                self.received = self.received.max(end);
            }
            _ => {}
        }
        if self.is_full() || Instant::now() >= self.next_turn { Box::pin(self.turn()).await } else { Ok(()) }
    }

    async fn take_message(&mut self, message: Message<'_>) -> Result<(), End> {
        match message {
            Message::Change(oid, change) => {
                if self.tables.get(&oid).is_some_and(|table| !table.knows_layout()) {
                    Box::pin(self.check_layout(oid)).await?;
                }
                let Some(table) = self.tables.get_mut(&oid) else { return Ok(()) };
                let bytes_before = table.rows.size_bytes();
                let outcome = table.push(&change);
                self.unwritten_bytes += table.rows.size_bytes() - bytes_before;
                self.unsent_rows += 1;
                if let Err(why) = outcome {
                    Box::pin(self.stop_table(oid, &why)).await?;
                }
                if self.unwritten_bytes >= self.part_bytes {
                    Box::pin(self.stage_rows()).await?;
                }
            }
            Message::Relation(layout) => {
                self.tables.get_mut(&layout.table).into_iter().for_each(TableChanges::forget_layout);
                self.layouts.insert(layout.table, layout);
            }
            Message::Truncate(oids) if oids.iter().any(|oid| self.tables.contains_key(oid)) => {
                Box::pin(self.truncate(&oids)).await?;
            }
            Message::Truncate(_) | Message::Other => {}
        }
        Ok(())
    }

    /// Does what is due. Within a transaction, nothing is sent.
    async fn turn(&mut self) -> Result<(), End> {
        let is_due = self.unsent_since.is_some() || self.sent.1.elapsed() >= IDLE_WRITE_SPACING;
        let has_write = self.open_transaction.is_none() && self.received > self.sent.0 && is_due;
        let (rest, review_time) = (self.last_review.0.elapsed(), self.last_review.1);
        let has_rested = rest >= REVIEW_SPACING.min(REST_A_REVIEW_TIME * review_time);
        let write_needs_it = has_write && self.received > self.reviewed && (has_rested || self.is_full());
        if write_needs_it || rest >= REVIEW_SPACING.max(IDLE_REST_A_REVIEW_TIME * review_time) {
            self.review().await?;
        }
        if has_write && self.received <= self.reviewed {
            self.send().await?;
        }
        self.confirm_and_report()?;
        let is_idle = self.in_flight.is_empty() && self.unsent_since.is_none();
        self.last_turn = Instant::now();
        self.next_turn = self.last_turn + if is_idle { IDLE_TURN_SPACING } else { WRITE_SPACING };
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.staged.is_some() || self.unwritten_bytes >= self.part_bytes / WRITES_A_PART
    }

    async fn send(&mut self) -> Result<(), End> {
        let position = history::position(self.received, self.last_commit);
        if self.staged.is_some() {
            self.stage_rows().await?;
            self.finish_part().await?;
        }
        if let Some(staged) = self.staged.take() {
            self.writer.publish(position, &staged, |catalog| Ok(changed_to(catalog.clone()))).await?;
        } else {
            let batches = self.take_batches().await?;
            self.writer.send(position, &batches).await?;
        }
        self.sent = (self.received, Instant::now());
        let rows = std::mem::take(&mut self.unsent_rows);
        self.in_flight.extend(self.unsent_since.take().map(|since| (self.received, since, rows)));
        Ok(())
    }

    fn confirm_and_report(&mut self) -> Result<()> {
        self.writer.take_answers()?;
        let committed = Lsn(self.writer.committed().map_or(0, |(position, _)| position.offset));
        self.events.confirm(committed);
        let mut records = 0;
        while let Some((.., rows)) = self.in_flight.pop_front_if(|(position, ..)| *position <= committed) {
            records += rows;
        }
        self.unreached.take_if(|(end, _)| *end <= self.received);
        let waiting = [self.in_flight.front().map(|it| it.1), self.unsent_since, self.unreached.map(|it| it.1)];
        let behind_since = waiting.into_iter().flatten().min();
        self.task.report(Progress { state: "running", position: committed.to_string(), behind_since, records });
        Ok(())
    }

    /// Moves the unwritten rows into a staged write, which it begins if there is none.
    async fn stage_rows(&mut self) -> Result<(), End> {
        if self.staged.is_none() {
            self.writer.flush().await?;
            let tables = Vec::from_iter(self.tables.values().map(|table| table.table.relation.id));
            self.staged = Some(Arc::new(self.task.node.stage(&tables, self.task.permission()).await?));
        }
        let batches = self.take_batches().await?;
        self.finish_part().await?;
        if let Some(staged) = self.staged.clone().filter(|_| !batches.is_empty()) {
            let write = tokio::spawn(async move { stage_part(&staged, batches).await });
            self.part_under_way = Some(AbortOnDropHandle::new(write));
        }
        Ok(self.confirm_and_report()?)
    }

    async fn finish_part(&mut self) -> Result<()> {
        let Some(write) = self.part_under_way.take() else { return Ok(()) };
        write.await.map_err(Error::internal)?
    }

    async fn truncate(&mut self, oids: &[Oid]) -> Result<(), End> {
        self.stage_rows().await?;
        self.finish_part().await?;
        let staged = self.staged.as_ref().ok_or_else(|| Error::internal("nothing is staged"))?;
        for table in oids.iter().filter_map(|oid| self.tables.get(oid)) {
            staged.truncate(&table.table.relation).await?;
        }
        Ok(())
    }

    /// The unwritten rows, as signed batches. A table with a value that it can't hold is stopped.
    async fn take_batches(&mut self) -> Result<Vec<(Arc<Relation>, RecordBatch)>, End> {
        let changed = self.tables.iter_mut().filter(|(_, table)| table.rows.len() > 0);
        let take = || Vec::from_iter(changed.map(|(&oid, it)| (oid, it.table.relation.clone(), it.rows.take())));
        let is_large = std::mem::take(&mut self.unwritten_bytes) >= self.part_bytes / WRITES_A_PART;
        let mut batches = Vec::new();
        for (oid, table, taken) in if is_large { block_in_place(take) } else { take() } {
            match taken {
                Ok((signed, gaps)) if gaps.is_empty() => batches.push((table, signed)),
                Ok((signed, gaps)) => {
                    let filled = self.fill(&table, &signed, &gaps).await?;
                    batches.push((table, filled));
                }
                Err(error) if is_about_a_value(&error) => {
                    // It may be an enum's new label.
                    self.review().await?;
                    self.stop_table(oid, &error.message).await?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(batches)
    }

    async fn fill(&mut self, table: &Arc<Relation>, signed: &RecordBatch, gaps: &[rows::Gap]) -> Result<RecordBatch> {
        self.writer.flush().await?;
        self.finish_part().await?;
        let before = match &self.staged {
            Some(staged) => Arc::new(staged.read().await?),
            None => self.task.node.read(None).await?,
        };
        if let Some(filled) = rows::fill(table, signed, gaps, &before).await? {
            return Ok(filled);
        }
        // A filter of rows can let in an update of a row that we never had.
        self.writer.confirm_claim().await?;
        Err(review::reload(self.task, &format!("an update of \"{}\" lacks a large value", table.name)).await)
    }

    /// Before a table's first change in a layout, which may be the first after an `ALTER`.
    async fn check_layout(&mut self, oid: Oid) -> Result<(), End> {
        let unannounced = || Error::new(SqlState::PROTOCOL_VIOLATION, "PostgreSQL has sent a change before its table");
        let layout = self.layouts.get(&oid).cloned().ok_or_else(unannounced)?;
        let deadline = Instant::now() + MAX_WAIT_FOR_CATALOG;
        if self.open_transaction >= Some(self.reviewed) {
            self.review().await?;
        }
        while let Some(Err(why)) = self.tables.get_mut(&oid).map(|table| table.set_layout(&layout)) {
            if Instant::now() >= deadline {
                return Ok(self.stop_table(oid, &why).await?);
            }
            tokio::time::sleep(IDLE_TURN_SPACING).await;
            self.review().await?;
        }
        Ok(())
    }

    /// Compares the upstream's catalog with what we know of it.
    async fn review(&mut self) -> Result<(), End> {
        let began = Instant::now();
        self.reviewed = self.upstream.check_publication().await?.map_err(Failure::Stop)?;
        let known = Vec::from_iter(self.tables.values().map(|table| &table.table));
        let verdicts = review::judge(&self.upstream, &known).await?;
        // A connection that is cut in silence would otherwise pass for an idle one.
        if self.unreached.is_some_and(|(_, seen)| seen.elapsed().is_ok_and(|wait| wait >= REVIEW_SPACING))
            && !self.upstream.slot(&slot_name(self.task.connector.id)).await?.is_some_and(|slot| slot.is_active)
        {
            return Err(Error::new(CONNECTION_FAILURE, "PostgreSQL has ended the replication").into());
        }
        self.unreached.get_or_insert((self.reviewed, SystemTime::now()));
        self.last_review = (Instant::now(), began.elapsed());
        if verdicts.is_empty() {
            return Ok(());
        }
        self.writer.confirm_claim().await?;
        let widenings = review::carry_out(self.task, &verdicts).await?;
        if !widenings.is_empty() {
            return Err(End::Widen(widenings));
        }
        for (table, verdict) in verdicts {
            match (self.tables.get_mut(&table.shape.oid), verdict) {
                (Some(known), Verdict::Note(shape)) => known.table.shape = shape,
                _ => _ = self.tables.remove(&table.shape.oid),
            }
        }
        Ok(())
    }

    /// No later position is written until this has committed, so no reader sees the table fall behind the others.
    async fn stop_table(&mut self, oid: Oid, why: &str) -> Result<()> {
        let Some(TableChanges { table, .. }) = self.tables.remove(&oid) else { return Ok(()) };
        table.stop_for(self.task, why).await
    }
}
