//! Follows the log, and writes whole upstream transactions, many at a time.
//!
//! Rows collect until a commit, and go out with the position after it. A transaction that outgrows memory, or truncates a
//! table, goes out in parts as a staged write, and is published at its commit. Only a position that has committed here is
//! confirmed to the slot. While our tables are idle, the position alone is written, so the slot still advances.
//!
//! It ends whenever a table needs a [job](super::jobs), or gets back from one, and begins again with the tables that it then has.
//!
//! No position is written before a [review](super::review) of the upstream's catalog that began after it, and that could see every
//! transaction that we have received. So no reader sees a table as it was before some DDL, beside a commit that came after that.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use node::{Position, PositionWriter, Reading, StagedWrite};
use pgwire_replication::Lsn;
use sql::{Connector, Error, Relation, Result, SqlState};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::catch_up::CatchUp;
use super::changes::TableChanges;
use super::drift::{Drift, Loss};
use super::events::Events;
use super::filter::Filter;
use super::gaps::{Unfilled, bytes_of};
use super::history::{self, Commit};
use super::jobs::{Hold, Jobs, Worker};
use super::layouts::Layouts;
use super::pgoutput::{self, Change, Event, Message, Oid, Xid};
use super::refit::{Prepared, Start};
use super::resume::Log;
use super::review::Known;
use super::tables::{Followed, KEYS_CLASH, is_about_a_value};
use super::upstream::{Horizon, Upstream, slot_name};
use super::{expired, resume, review, stage_part};
use crate::postgres::connect::{CONNECTION_FAILURE, Server};
use crate::task::{Failure, Progress, Task};

/// The least time between two writes that are not full.
const WRITE_SPACING: Duration = Duration::from_millis(10);
/// The same for those that have no rows, and how often an idle stream looks up.
const IDLE_WRITE_SPACING: Duration = Duration::from_secs(1);
const IDLE_TURN_SPACING: Duration = Duration::from_millis(200);
/// A review is followed by a rest of so many times its length: before another for the sake of a write, and before an idle one.
const REST_A_REVIEW_TIME: u32 = 4;
const IDLE_REST_A_REVIEW_TIME: u32 = 20;
/// However slow the last review was, the next for a write's sake waits no longer. An idle one waits at least so long.
pub const REVIEW_SPACING: Duration = Duration::from_secs(1);
/// A write is full at this share of a staged write's part, and a transaction is staged once it passes a whole one.
const WRITES_A_PART: usize = 4;
/// From 1970 to 2000, where PostgreSQL's times begin.
const EPOCH: Duration = Duration::from_secs(946_684_800);

type Batches = Vec<(Arc<Relation>, RecordBatch)>;

/// Why a stream ends.
enum End {
    Failed(Failure),
    /// There is work for a [job](super::jobs), or one has ended. So it begins again at the committed position.
    Again,
}

impl<E: Into<Failure>> From<E> for End {
    fn from(failure: E) -> Self {
        Self::Failed(failure.into())
    }
}

struct Stream<'a> {
    on: Worker<'a>,
    events: Events,
    /// The stream of a job has neither. It only stages rows.
    lead: Option<(&'a mut PositionWriter, &'a mut Jobs)>,
    tables: HashMap<Oid, TableChanges>,
    filters: HashMap<Oid, Filter>,
    layouts: Layouts,
    /// Until these are published, all rows are staged.
    pending: Option<Prepared>,
    /// Whether the rows before that take more than one part, and have yet to be published.
    has_staged_backlog: bool,
    part_bytes: usize,
    /// Every transaction that committed before this has been received.
    received: Lsn,
    last_commit: Commit,
    /// The position at which this stream began.
    start: Lsn,
    /// The transaction that is being received, and where it commits.
    open_transaction: Option<(Xid, Lsn)>,
    /// Those that have been received, or begun to be, and that the last review could not see.
    unreviewed: Vec<Xid>,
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
    /// What `received` and `unsent_rows` were at the last report.
    reported: (Lsn, u64),
    last_turn: Instant,
    next_turn: Instant,
    /// When the last review ended, and how long it took.
    last_review: (Instant, Duration),
    /// That of the last review.
    reviewed: Horizon,
    /// An end of the log that has not been received yet, and when it was seen.
    unreached: Option<(Lsn, SystemTime)>,
    /// While the source is behind.
    catch_up: Option<CatchUp>,
}

pub async fn follow(task: &Task, server: &Server, writer: &mut PositionWriter) -> Result<Infallible, Failure> {
    let committed = |writer: &PositionWriter| {
        writer.committed().map(|(position, _)| position).ok_or_else(|| Error::internal("a source has no position"))
    };
    let (upstream, claim) = (&Upstream::connect(server, &task.options).await?, &writer.held_claim());
    upstream.check_publication().await?.map_err(Failure::Stop)?;
    let mut opened = Some(resume::open(task, server, upstream, writer, committed(writer)?).await?);
    let (on, mut jobs) = (Worker { task, server, upstream, claim }, Jobs::default());
    loop {
        let position = committed(writer)?;
        let at = Lsn(position.offset);
        let confirmed = jobs.confirmable(at);
        let pending = Box::pin(jobs.arrange(&on, at)).await?;
        let from = pending.as_ref().map_or(at, |pending| pending.start.since.min(at));
        let log = match opened.take() {
            Some(log) => log,
            None => resume::reopen(task, server, upstream, from, confirmed).await?,
        };
        let mut tables = Vec::new();
        for table in Followed::running(task)? {
            let is_pending =
                pending.iter().flat_map(|it| &it.tables).any(|it| it.relation.lineage == table.relation.lineage);
            if let Some(refit) = jobs.going_on().find(|it| it.table.relation.lineage == table.relation.lineage) {
                let table = Followed { shape: refit.later.clone(), ..table };
                tables.push(TableChanges::new(table, Some(refit.table.shape.clone()), Start::at(at)));
            } else if !is_pending && !jobs.has(table.relation.lineage) {
                tables.push(TableChanges::new(table, None, Start::at(at)));
            }
        }
        if let Some(pending) = &pending {
            let live = pending.tables.iter().filter(|it| pending.never_behind.contains(&it.shape.oid));
            tables.extend(live.map(|it| TableChanges::new(it.clone(), pending.former_of(it), Start::at(at))));
        }
        let mut stream = Stream::new(on, log, tables, pending, position).await?;
        (stream.lead, stream.received) = (Some((&mut *writer, &mut jobs)), from);
        let Err(end) = stream.run().await;
        let has_staged_backlog = stream.has_staged_backlog;
        drop(stream);
        match end {
            // All of it is one write, which would fill the disks again at every attempt.
            End::Failed(Failure::Retry(error)) if has_staged_backlog && error.sqlstate == SqlState::DISK_FULL => {
                let why = "the backlog before a migration does not fit on the disks";
                return Err(review::reload(task, claim, why).await.into());
            }
            End::Failed(failure) => return Err(failure),
            End::Again => writer.flush().await?,
        }
    }
}

/// Stages the changes of the `prepared` tables, until they have all that is before a position which the source's slot then `hold`s.
pub async fn read_missed(on: Worker<'_>, events: Events, prepared: Prepared, hold: &Hold) -> Result<Prepared> {
    let position = history::position(prepared.start.since, Commit::any_before(prepared.start.since));
    let mut stream = Stream::new(on, Log::of(events), Vec::new(), Some(prepared), position).await?;
    let read = async {
        let mut goal = hold.renew();
        let mut rounds = CatchUp::to((goal, Instant::now()));
        loop {
            while stream.received < goal || stream.open_transaction.is_some() {
                let event = stream.events.next().await?;
                stream.take(event).await?;
            }
            stream.stage_rows().await?;
            stream.finish_part().await?;
            stream.events.confirm(stream.received);
            let latest = (hold.position(), Instant::now());
            if rounds.is_done(stream.received, latest, latest.1) {
                return Ok(());
            }
            goal = hold.renew();
        }
    };
    match on.upstream.while_alive(read).await {
        Ok(()) => {}
        Err(End::Failed(Failure::Retry(error) | Failure::Stop(error))) => return Err(error),
        Err(End::Again) => return Err(Error::new(SqlState::SERIALIZATION_FAILURE, "a table was altered once more")),
    }
    let mut prepared = stream.take_pending().ok_or_else(|| Error::internal("a job has no tables"))?;
    prepared.start.since = prepared.start.since.max(stream.received);
    let staged = stream.staged.take().and_then(Arc::into_inner);
    Ok(Prepared { staged: Some(staged.ok_or_else(|| Error::internal("a staged write is still in use"))?), ..prepared })
}

impl<'a> Stream<'a> {
    /// One for `tables`, and for the `pending` ones that lack a part of the log.
    async fn new(
        on: Worker<'a>,
        log: Log,
        mut tables: Vec<TableChanges>,
        mut pending: Option<Prepared>,
        position: Position,
    ) -> Result<Self> {
        let Worker { task, upstream, .. } = on;
        let mut source = Connector::clone(task.current(&task.node.known_catalog())?);
        let mut staged = None;
        if let Some(pending) = &mut pending {
            pending.note_filters(&mut source);
            let needs_log = |oid| !pending.refused.contains_key(oid) && !pending.never_behind.contains(oid);
            for table in pending.tables.iter().filter(|it| needs_log(&it.shape.oid)) {
                tables.push(TableChanges::new(table.clone(), pending.former_of(table), pending.start.clone()));
            }
            staged = pending.staged.take();
        }
        if let Some(staged) = &mut staged {
            staged.claim(&Vec::from_iter(tables.iter().map(|it| it.table.relation.id)), &mut None).await?;
        }
        let mut tables = HashMap::from_iter(tables.into_iter().map(|it| (it.table.shape.oid, it)));
        for (&partition, root) in &log.roots {
            if let Some((table, layout)) = tables.get_mut(root).zip(log.layouts.of(partition)) {
                // One that is gone had its changes before the snapshot.
                _ = table.set_partition(layout);
            }
        }
        let filter = |(&oid, it): (_, &TableChanges)| Some((oid, Filter::noted(&source, &it.table.shape)?));
        let (at, now) = (Lsn(position.offset), Instant::now());
        Ok(Self {
            on,
            events: log.events.after(log.first),
            lead: None,
            filters: tables.iter().filter_map(filter).collect(),
            tables,
            layouts: log.layouts,
            pending,
            has_staged_backlog: false,
            part_bytes: StagedWrite::new(&task.node, task.permission()).part_bytes(),
            received: at,
            last_commit: Commit::before(position),
            start: at,
            open_transaction: None,
            unreviewed: Vec::new(),
            staged: staged.map(Arc::new),
            part_under_way: None,
            unwritten_bytes: 0,
            unsent_since: None,
            sent: (at, now),
            in_flight: VecDeque::new(),
            unsent_rows: 0,
            reported: (at, 0),
            last_turn: now,
            next_turn: now,
            last_review: (now, Duration::ZERO),
            reviewed: upstream.check_publication().await??,
            unreached: None,
            catch_up: None,
        })
    }

    fn writer(&mut self) -> Result<&mut PositionWriter> {
        self.lead.as_mut().map(|(writer, _)| &mut **writer).ok_or_else(|| Error::internal("a job writes no position"))
    }

    /// Waits until all that was sent has committed.
    async fn flush(&mut self) -> Result<()> {
        let Some((writer, _)) = &mut self.lead else { return Ok(()) };
        writer.flush().await
    }

    /// With the shapes that the last review has found.
    fn take_pending(&mut self) -> Option<Prepared> {
        let mut pending = self.pending.take()?;
        for table in &mut pending.tables {
            self.tables.get(&table.shape.oid).into_iter().for_each(|known| table.shape = known.table.shape.clone());
        }
        Some(pending)
    }

    /// Whether its shape is the one that the catalog has for it, and not one that a job is to give it.
    fn is_saved(&self, table: &Followed) -> bool {
        let lineage = table.relation.lineage;
        self.pending.iter().flat_map(|it| &it.tables).all(|it| it.relation.lineage != lineage)
            && self.lead.as_ref().is_some_and(|(_, jobs)| !jobs.has(lineage))
    }

    async fn run(&mut self) -> Result<Infallible, End> {
        let Worker { task, claim, .. } = self.on;
        self.review().await?;
        loop {
            tokio::select! {
                biased;
                event = self.events.next() => match event {
                    Ok(event) => {
                        if self.take(event).await? && (self.is_full() || Instant::now() >= self.next_turn) {
                            Box::pin(self.turn()).await?;
                        }
                    }
                    Err(error) => return Err(review::pass_over(task, claim, error).await.into()),
                },
                () = sleep_until(self.next_turn) => self.turn().await?,
            }
        }
    }

    /// Says whether a write may have become due.
    async fn take(&mut self, event: Event) -> Result<bool, End> {
        match event {
            Event::Data(data) => return self.take_message(pgoutput::parse(&data)?).await.map(|()| false),
            Event::Begin { commit, time_micros, xid } => {
                self.open_transaction = Some((xid, commit));
                if commit >= self.reviewed.log_end || !self.reviewed.has_ended(xid) {
                    self.unreviewed.push(xid);
                }
                let since_epoch = EPOCH + Duration::from_micros(time_micros.max(0) as u64);
                if commit >= self.start {
                    self.unsent_since.get_or_insert(SystemTime::UNIX_EPOCH + since_epoch);
                }
                return Ok(false);
            }
            Event::Commit { end, time_micros, .. } => {
                (self.open_transaction, self.received) = (None, self.received.max(end));
                if end > self.start {
                    self.last_commit = Commit::new(end, time_micros);
                }
                self.next_turn = self.next_turn.min(self.last_turn + WRITE_SPACING);
            }
            Event::Reached(end) if self.open_transaction.is_none() => {
                self.received = self.received.max(end);
                if self.pending.is_some() {
                    self.next_turn = self.next_turn.min(self.last_turn + WRITE_SPACING);
                }
            }
            _ => {}
        }
        Ok(true)
    }

    async fn take_message(&mut self, message: Message<'_>) -> Result<(), End> {
        match message {
            Message::Change(oid, change) => return self.take_change(oid, &change).await,
            Message::Relation(layout) => {
                self.tables.get_mut(&layout.table).into_iter().for_each(TableChanges::forget_layout);
                self.layouts.announce(layout);
            }
            Message::Truncate(mut oids) => {
                self.layouts.note_truncation();
                let lacks_it = |table: &TableChanges| {
                    self.open_transaction.is_some_and(|(xid, commit)| !table.start.has(commit, xid))
                };
                oids.retain(|oid| self.tables.get(oid).is_some_and(lacks_it));
                if !oids.is_empty() {
                    Box::pin(self.truncate(&oids)).await?;
                }
            }
            Message::Other => {}
        }
        Ok(())
    }

    async fn take_change(&mut self, oid: Oid, change: &Change<'_>) -> Result<(), End> {
        let partition = self.layouts.note_change(oid);
        let Some(((open, commit), table)) = self.open_transaction.zip(self.tables.get_mut(&oid)) else { return Ok(()) };
        if table.start.has(commit, open) {
            // Its later changes are not announced again.
            partition.and_then(|it| self.layouts.of(it)).into_iter().for_each(|it| _ = table.set_partition(it));
            return Ok(());
        }
        if partition.is_some() || self.tables.get(&oid).is_some_and(|table| !table.knows_layout()) {
            Box::pin(self.check_layout(oid, partition)).await?;
        }
        let Some(table) = self.tables.get_mut(&oid) else { return Ok(()) };
        let bytes_before = table.rows.size_bytes();
        let outcome =
            table.check_labels(change, |xid| self.reviewed.is_since(open, xid)).and_then(|()| table.push(change));
        self.unwritten_bytes += table.rows.size_bytes() - bytes_before;
        self.unsent_rows += 1;
        self.filters.get_mut(&oid).into_iter().for_each(|filter| filter.push(self.received, change));
        if let Err(loss) = outcome {
            Box::pin(self.lose(oid, loss)).await?;
        }
        if self.unwritten_bytes >= self.part_bytes {
            Box::pin(self.stage_rows()).await?;
        }
        Ok(())
    }

    /// Does what is due. Within a transaction, nothing is sent.
    async fn turn(&mut self) -> Result<(), End> {
        let is_due = self.unsent_since.is_some() || self.sent.1.elapsed() >= IDLE_WRITE_SPACING;
        let is_due = if let Some(pending) = &self.pending {
            self.received >= pending.start.until.max(pending.start.since).max(self.start)
        } else {
            self.received > self.sent.0 && is_due
        };
        let has_write = self.open_transaction.is_none() && is_due;
        let (rest, review_time) = (self.last_review.0.elapsed(), self.last_review.1);
        let has_rested = rest >= REVIEW_SPACING.min(REST_A_REVIEW_TIME * review_time);
        let write_needs_it = has_write && !self.is_reviewed() && (has_rested || self.is_full());
        if write_needs_it || rest >= REVIEW_SPACING.max(IDLE_REST_A_REVIEW_TIME * review_time) {
            self.review().await?;
        }
        if has_write && self.is_reviewed() {
            self.send().await?;
        }
        self.end_standstill().await?;
        self.confirm_and_report()?;
        if self.staged.is_none()
            && self.pending.is_none()
            && self.lead.as_ref().is_some_and(|(_, it)| it.has_one_ended())
        {
            return Err(End::Again);
        }
        let is_idle = self.in_flight.is_empty() && self.unsent_since.is_none() && self.catch_up.is_none();
        self.last_turn = Instant::now();
        self.next_turn = self.last_turn + if is_idle { IDLE_TURN_SPACING } else { WRITE_SPACING };
        Ok(())
    }

    /// Lets our tables be read beside others again, if they have caught up.
    async fn end_standstill(&mut self) -> Result<()> {
        let is_all_sent = self.unsent_since.is_none() && self.pending.is_none();
        let written = if is_all_sent { self.received } else { self.sent.0 };
        let latest = (self.reviewed.log_end, self.last_review.0);
        if self.on.task.current(&self.on.task.node.known_catalog())?.is_behind {
            self.catch_up.get_or_insert_with(|| CatchUp::to(latest));
        }
        if self.catch_up.take_if(|rounds| rounds.is_done(written, latest, Instant::now())).is_none() {
            return Ok(());
        }
        self.flush().await?;
        self.on.claim.confirm().await?;
        let go_on = |_: &mut _, source: &mut sql::Connector| {
            source.is_behind = false;
            Ok(())
        };
        self.on.task.alter(go_on).await
    }

    fn is_reviewed(&self) -> bool {
        self.received <= self.reviewed.log_end && self.unreviewed.is_empty()
    }

    fn is_full(&self) -> bool {
        self.staged.is_some() || self.unwritten_bytes >= self.part_bytes / WRITES_A_PART
    }

    async fn send(&mut self) -> Result<(), End> {
        let position = history::position(self.received, self.last_commit);
        let batches = self.take_batches().await?;
        if self.staged.is_some() || self.pending.is_some() || batches.iter().any(expired::may_leave_negative) {
            let staged = self.stage(batches).await?;
            self.finish_part().await?;
            self.staged = None;
            let pending = self.take_pending().unwrap_or_default();
            let may_rename = !pending.tables.is_empty();
            pending.publish(self.on.task, self.writer()?, position, &staged, |_| Ok(())).await?;
            if may_rename {
                let catalog = self.on.task.node.catalog().await?;
                self.tables.values_mut().for_each(|table| table.take_names_from(&catalog));
            }
            self.has_staged_backlog = false;
        } else {
            self.writer()?.send(position, &batches).await?;
        }
        self.sent = (self.received, Instant::now());
        let rows = std::mem::take(&mut self.unsent_rows);
        self.in_flight.extend(self.unsent_since.take().map(|since| (self.received, since, rows)));
        Ok(())
    }

    fn confirm_and_report(&mut self) -> Result<()> {
        let Some((writer, jobs)) = &mut self.lead else { return Ok(()) };
        writer.take_answers()?;
        let committed = Lsn(writer.committed().map_or(0, |(position, _)| position.offset));
        self.events.confirm(jobs.confirmable(committed));
        let mut records = 0;
        while let Some((.., rows)) = self.in_flight.pop_front_if(|(position, ..)| *position <= committed) {
            records += rows;
        }
        self.unreached.take_if(|(end, _)| *end <= self.received);
        let waiting = [self.in_flight.front().map(|it| it.1), self.unsent_since, self.unreached.map(|it| it.1)];
        let behind_since = waiting.into_iter().flatten().min();
        let has_got_on = committed > self.start || behind_since.is_none();
        let has_read = std::mem::replace(&mut self.reported, (self.received, self.unsent_rows)) != self.reported;
        let steps = u64::from(has_read || behind_since.is_none());
        let table_behind_since = self.on.task.current(&self.on.task.node.known_catalog())?.table_behind_since();
        let table_behind_since = table_behind_since.map(|time| SystemTime::UNIX_EPOCH + Duration::from_millis(time.0));
        let behind_since = behind_since.into_iter().chain(table_behind_since).min();
        let progress = Progress { state: "running", position: committed.to_string(), behind_since, records };
        if has_got_on {
            self.on.task.report(progress);
            self.on.task.node.tasks().update(self.on.task.connector.id, 0, |report| report.steps += steps);
        } else {
            self.on.task.report_attempt(progress);
        }
        Ok(())
    }

    async fn stage_rows(&mut self) -> Result<Arc<StagedWrite>, End> {
        let batches = self.take_batches().await?;
        Ok(self.stage(batches).await?)
    }

    /// Adds `batches` to the staged write, which it begins if there is none.
    async fn stage(&mut self, batches: Batches) -> Result<Arc<StagedWrite>> {
        self.has_staged_backlog |= self.pending.as_ref().is_some_and(|it| self.received < it.start.until);
        let staged = if let Some(staged) = &self.staged {
            staged.clone()
        } else {
            self.flush().await?;
            let tables = Vec::from_iter(self.tables.values().map(|table| table.table.relation.id));
            self.staged.insert(Arc::new(self.on.task.node.stage(&tables, self.on.task.permission()).await?)).clone()
        };
        self.finish_part().await?;
        if !batches.is_empty() {
            let staged = staged.clone();
            let write = tokio::spawn(async move {
                stage_part(|| staged.write(batches.clone())).await?;
                expired::cancel_negative(&staged, &batches).await
            });
            self.part_under_way = Some(AbortOnDropHandle::new(write));
        }
        self.confirm_and_report().map(|()| staged)
    }

    async fn finish_part(&mut self) -> Result<()> {
        let Some(write) = self.part_under_way.take() else { return Ok(()) };
        write.await.map_err(Error::internal)?
    }

    async fn truncate(&mut self, oids: &[Oid]) -> Result<(), End> {
        let staged = self.stage_rows().await?;
        self.finish_part().await?;
        for table in oids.iter().filter_map(|oid| self.tables.get(oid)) {
            staged.truncate(&table.table.relation).await?;
        }
        Ok(())
    }

    /// The unwritten rows, as signed batches. If their large values outgrow a part, the first are staged instead. A table with a
    /// value that it can't hold is stopped.
    async fn take_batches(&mut self) -> Result<Batches, End> {
        self.check_filters().await?;
        let changed = self.tables.iter_mut().filter(|(_, table)| table.rows.len() > 0);
        let take = || Vec::from_iter(changed.map(|(&oid, it)| (oid, it.rows.take())));
        let is_large = std::mem::take(&mut self.unwritten_bytes) >= self.part_bytes / WRITES_A_PART;
        let mut batches = Vec::new();
        for (oid, taken) in if is_large { block_in_place(take) } else { take() } {
            match taken {
                Ok(rows) if rows.gaps.is_empty() && rows.new_keys.is_empty() => batches.push((rows.table, rows.signed)),
                Ok(rows) => self.fill(oid, rows, &mut batches).await?,
                Err(error) if is_about_a_value(&error) => {
                    // It may be an enum's new label.
                    self.review().await?;
                    self.lose(oid, Loss::Stop(error.message)).await?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(batches)
    }

    async fn check_filters(&mut self) -> Result<(), End> {
        let mut lifted = Vec::new();
        for (&oid, filter) in &mut self.filters {
            match filter.has_been_lifted(self.on.upstream).await {
                Ok(false) => {}
                Ok(true) => lifted.push(oid),
                Err(error) if is_about_a_value(&error) => lifted.push(oid),
                Err(error) => return Err(error.into()),
            }
        }
        for oid in lifted {
            self.lose(oid, Loss::Republished("the log has a row that its filter refuses".to_owned())).await?;
        }
        Ok(())
    }

    /// Adds `rows` to `batches`, once they have been compared with what our table has.
    async fn fill(&mut self, oid: Oid, mut rows: Unfilled, batches: &mut Batches) -> Result<(), End> {
        let mut before = self.read_written().await?;
        if !rows.new_keys.is_empty() && rows.has_clash(&before).await? {
            return self.lose(oid, Loss::Stop(KEYS_CLASH.to_owned())).await;
        }
        loop {
            let Some(filled) = rows.take_filled(&before, self.part_bytes).await? else {
                // A filter of rows can let in an update of a row that we never had.
                let why = format!("an update of \"{}\" lacks a large value", rows.table.name);
                return self.lose(oid, Loss::Reload(why)).await;
            };
            batches.push((rows.table.clone(), filled));
            let is_last = rows.signed.num_rows() == 0;
            if !is_last || batches.iter().map(|(_, batch)| bytes_of(batch.columns())).sum::<usize>() > self.part_bytes {
                self.stage(std::mem::take(batches)).await?;
            }
            if is_last {
                return Ok(());
            }
            before = self.read_written().await?;
        }
    }

    /// Our tables with all that has been sent or staged.
    async fn read_written(&mut self) -> Result<Arc<Reading>> {
        self.flush().await?;
        self.finish_part().await?;
        match &self.staged {
            Some(staged) => staged.read().await.map(Arc::new),
            None => self.on.task.node.read(None).await,
        }
    }

    /// Before the first change in a layout of a table or of its `partition`, which may be the first after an `ALTER`.
    async fn check_layout(&mut self, oid: Oid, partition: Option<Oid>) -> Result<(), End> {
        if !self.unreviewed.is_empty() {
            self.review().await?;
        }
        self.filters.get_mut(&oid).into_iter().for_each(Filter::doubt);
        if let Some(own) = partition.and_then(|partition| self.tables.get(&partition)) {
            let why = format!("{} has been a partition for a while", own.table.shape.sql_name());
            self.lose(oid, Loss::Reload(why)).await?;
        }
        let Some(table) = self.tables.get_mut(&oid) else { return Ok(()) };
        let unannounced = || Error::new(SqlState::PROTOCOL_VIOLATION, "PostgreSQL has sent a change before its table");
        let mut outcome = table.set_layout(self.layouts.of(oid).ok_or_else(unannounced)?);
        if let Some(layout) = partition.and_then(|partition| self.layouts.of(partition)) {
            outcome = outcome.and(table.set_partition(layout));
        }
        if let Some((partition, (open, _))) = partition.zip(self.open_transaction) {
            outcome = outcome.and(table.check_partition(partition, |xid| self.reviewed.is_since(open, xid)));
        }
        let Err(loss) = outcome else { return Ok(()) };
        self.lose(oid, loss).await
    }

    /// Compares the upstream's catalog with what we know of it.
    async fn review(&mut self) -> Result<(), End> {
        let (Worker { task, upstream, claim, .. }, began) = (self.on, Instant::now());
        self.reviewed = upstream.horizon_after(&self.unreviewed).await?.map_err(Failure::Stop)?;
        self.unreviewed.clear();
        self.filters.values_mut().for_each(|filter| filter.note_review(self.reviewed.log_end));
        let Some((_, jobs)) = &self.lead else { return self.review_own().await };
        let known = self.tables.values().map(|it| Known { table: &it.table, is_saved: self.is_saved(&it.table) });
        let others = Vec::from_iter(jobs.tables().filter(|it| !self.tables.contains_key(&it.shape.oid)));
        let mut findings = review::compare(task, upstream, claim, &Vec::from_iter(known), &others).await?;
        let is_overdue = |(_, seen): &(_, SystemTime)| seen.elapsed().is_ok_and(|wait| wait >= REVIEW_SPACING);
        if let Some((end, _)) = self.unreached.filter(is_overdue) {
            // A connection that is cut in silence would otherwise pass for an idle one.
            if !upstream.slot(&slot_name(task.connector.id)).await?.is_some_and(|slot| slot.is_active) {
                return Err(Error::new(CONNECTION_FAILURE, "PostgreSQL has ended the replication").into());
            }
            // The log may have been flushed up to the middle of a record, which can't be received.
            if end == self.reviewed.log_end {
                upstream.have_log_flushed().await?;
            }
        }
        self.unreached.get_or_insert((self.reviewed.log_end, SystemTime::now()));
        self.last_review = (Instant::now(), began.elapsed());
        findings.stopped.iter().for_each(|oid| _ = self.tables.remove(oid));
        for mut shape in findings.harmless.iter().filter_map(|oid| findings.shapes.remove(oid)) {
            if let Some(known) = self.tables.get(&shape.oid).filter(|it| !self.is_saved(&it.table)) {
                shape.keep_older_values(&known.table.shape);
            }
            self.tables.entry(shape.oid).and_modify(|known| known.table.shape = shape);
        }
        let Some((_, jobs)) = &mut self.lead else { return Ok(()) };
        findings.lost.iter().for_each(|table| jobs.cancel(*table));
        if !findings.migrated.is_empty() || !findings.lost.is_empty() {
            return Err(End::Again);
        }
        if jobs.has_newcomer(task.current(&task.node.known_catalog())?, &findings.members) {
            jobs.add_newcomers(&self.on, &findings.members).await?;
        }
        // What can wait does not throw away what has been staged.
        let has_work = task.current(&task.node.known_catalog())?.unsettled.keys().any(|it| !jobs.has(*it));
        if has_work && self.pending.is_none() && self.staged.is_none() { Err(End::Again) } else { Ok(()) }
    }

    /// A job's part of a review. The rest is done once the source's own stream has its tables.
    async fn review_own(&mut self) -> Result<(), End> {
        for mut shape in self.on.upstream.shapes(&Vec::from_iter(self.tables.keys().copied())).await? {
            let Some(TableChanges { table, .. }) = self.tables.get_mut(&shape.oid) else { continue };
            if table.shape != shape && table.shape.drift(&shape) != Drift::Harmless {
                return Err(End::Again);
            }
            shape.keep_older_values(&table.shape);
            table.shape = shape;
        }
        Ok(())
    }

    /// No later position is written until this has committed, so no reader sees the table fall behind the others.
    async fn lose(&mut self, oid: Oid, loss: Loss) -> Result<(), End> {
        let Some(TableChanges { table, .. }) = self.tables.remove(&oid) else { return Ok(()) };
        let goes_on = matches!(loss, Loss::Stop(_)) && self.is_saved(&table);
        review::lose(self.on.task, self.on.claim, &[table], &loss).await?;
        self.lead.iter_mut().for_each(|(_, jobs)| jobs.cancel(oid));
        if goes_on { Ok(()) } else { Err(End::Again) }
    }
}
