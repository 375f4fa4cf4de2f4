//! Staged writes: of any size and to any tables, in the memory of one part, and yet taking effect at one time.
//!
//! The writer claims its tables in the catalog, which opens a [span](repr::StagedSpan) for each. Its parts are ordinary writes, so
//! they are saved, copied and recovered like any others. It publishes them by closing the spans, in one change to the catalog.
//!
//! A claim outlasts failures. If its writer is gone, some member takes it over, writes the opposite of all that is staged, and
//! publishes the sum, which is nothing. That can start over at any point, since it goes by what is staged by then.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::compute::{filter_record_batch, kernels::cmp::neq};
use arrow::datatypes::Int64Type;
use futures::{Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use repr::{RelationId, Time};
use sql::{Altered, Catalog, Error, Relation, Result, Scan, SignedStream, Staging};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;

use super::locks::LEASE_MS;
use super::queued::{Author, Condition, Stage};
use super::statement::refuse_duplicate;
use super::undo_room::UndoRoom;
use super::{IfLocked, Lock, LockSet, Permission, parts_of, size_bytes};
use crate::errors::{OUT_OF_RANGE, UNAVAILABLE, lock_lost, outcome_unknown};
use crate::{Node, Reading, deadline};

/// A part makes its tick no longer than a full one.
const MAX_PART_BYTES: usize = 16 << 20;
/// One part is written while the next is read, and neither waits for room as a large write does.
const MEMORY_BYTES_A_PART_BYTE: usize = 256;
const REVIEW_PERIOD: Duration = Duration::from_secs(1);

/// The staged writes of this process.
#[derive(Default)]
pub(crate) struct Writers {
    count: AtomicU64,
    all: Mutex<Vec<Weak<Writer>>>,
    one_has_ended: Notify,
}

struct Writer {
    id: Staging,
    /// When it counts as gone, if it is idle.
    deadline: Mutex<Option<Instant>>,
    /// Parts that were queued under an earlier number go into no tick.
    attempt: AtomicU64,
    /// The lineages of the tables that it has retracted from.
    retracted: Mutex<BTreeSet<RelationId>>,
}

/// Dropping it rolls back what is not published. After an error it must be dropped, or [undone](Self::undo_after).
pub struct StagedWrite {
    node: Node,
    writer: Arc<Writer>,
    tables: Vec<RelationId>,
    /// Set while a claim has been asked for, and is not known to have committed.
    is_claiming: bool,
    permission: Permission,
    undo_room: UndoRoom,
}

/// The counts that a retraction cancels.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Signs {
    Positive,
    Negative,
    Both,
}

impl Node {
    /// Begins a staged write, once no other writer has any of `tables`. Others' writes and locks then wait for it. Readers don't.
    pub async fn stage(&self, tables: &[RelationId], permission: Permission) -> Result<StagedWrite> {
        let mut staged = StagedWrite::new(self, permission);
        staged.claim(tables, &mut None).await?;
        Ok(staged)
    }
}

impl StagedWrite {
    /// One that has no tables yet.
    pub fn new(node: &Node, permission: Permission) -> Self {
        let writers = &node.0.ingest.writers;
        let id = Staging { process: node.incarnation(), number: writers.count.fetch_add(1, Relaxed) };
        let writer = Arc::new(Writer {
            id,
            deadline: Mutex::default(),
            attempt: AtomicU64::new(0),
            retracted: Mutex::default(),
        });
        let mut all = writers.all.lock();
        all.retain(|earlier| earlier.strong_count() > 0);
        all.push(Arc::downgrade(&writer));
        Self {
            node: node.clone(),
            writer,
            tables: Vec::new(),
            is_claiming: false,
            permission,
            undo_room: UndoRoom::default(),
        }
    }

    pub fn tables(&self) -> &[RelationId] {
        &self.tables
    }

    /// As [`Node::lock`], for the transaction that this is part of. What it has claimed needs no lock.
    pub async fn lock(
        &self,
        first: Option<&Lock>,
        lock: &mut Option<Lock>,
        mut wanted: LockSet,
        if_locked: IfLocked,
    ) -> Result<()> {
        self.tables.iter().for_each(|&table| wanted.remove_table(table));
        let claimant = (self.is_claiming || !self.tables.is_empty()).then_some(self.writer.id);
        self.node.0.ingest.lock(lock, wanted, if_locked, claimant, first).await
    }

    /// Completes a [claim](Self::claim) that failed or was given up, and yet may have committed. `lock` is the same.
    pub async fn finish_claim(&mut self, lock: &mut Option<Lock>) -> Result<()> {
        if self.is_claiming { self.claim(&[], lock).await } else { Ok(()) }
    }

    /// Claims more `tables`, and all that `lock` has any of. The claims then take that lock's place.
    ///
    /// Where it has the [rest](Node::lacks_for_long_write) of a table, no key of another lock's may be staged.
    pub async fn claim(&mut self, tables: &[RelationId], lock: &mut Option<Lock>) -> Result<()> {
        let mut all = BTreeSet::from_iter(tables.iter().copied().chain(lock.iter().flat_map(Lock::tables)));
        all.extend(super::late::tables_beside(all.iter().copied(), &self.node.known_catalog()));
        let new = Vec::from_iter(all.into_iter().filter(|table| !self.tables.contains(table)));
        if !new.is_empty() {
            let mut wanted = LockSet::default();
            let is_whole = |table: &&RelationId| !lock.as_ref().is_some_and(|lock| lock.has_rest_of(**table));
            new.iter().filter(is_whole).for_each(|&table| wanted.add_table(table));
            self.lock(None, lock, wanted, IfLocked::Wait).await?;
            self.is_claiming = true;
            let claim = |catalog: &Catalog| catalog.pass_claims(&new, None, Some(self.writer.id)).map(changed_to);
            self.node.alter_and_write(&[], lock.as_ref(), claim).await.map_err(nothing_applied)?;
            self.tables.extend(new);
            self.is_claiming = false;
        }
        *lock = None;
        Ok(())
    }

    /// While it `is_idle`, it lasts only as long as a lock does.
    pub fn set_idle(&self, is_idle: bool) {
        *self.writer.deadline.lock() = is_idle.then(|| Instant::now() + Duration::from_millis(LEASE_MS));
    }

    /// Checked as each part, and the publication, go into their ticks.
    pub fn set_permission(&mut self, permission: Permission) {
        self.permission = permission;
    }

    /// The size of a part that holds up no other writer.
    pub fn part_bytes(&self) -> usize {
        MAX_PART_BYTES.min(self.node.memory().limit_bytes() as usize / MEMORY_BYTES_A_PART_BYTE)
    }

    /// The latest time, with all that has been staged so far.
    pub async fn read(&self) -> Result<Reading> {
        let latest = self.node.read(None).await?;
        latest.catalog().check_claims(&self.tables, self.writer.id)?;
        Ok(latest.with_staged(&self.tables, &latest))
    }

    /// Stages signed batches of the claimed tables.
    pub async fn write(&self, part: Vec<(Arc<Relation>, RecordBatch)>) -> Result<()> {
        self.write_part(part, false).await
    }

    /// The same for rows whose primary keys must be new. It fails with SQLSTATE 23505 if one is stored, staged or given twice.
    pub async fn insert(&self, part: Vec<(Arc<Relation>, RecordBatch)>) -> Result<()> {
        let (decision, mut decided) = oneshot::channel();
        self.submit(&part, Some(Condition { program: None, decision }), false).await?;
        refuse_duplicate(&part, decided.try_recv().ok())
    }

    /// Stages all of a stream of signed batches of `table`, in parts.
    pub async fn write_all(&self, table: &Arc<Relation>, rows: impl Stream<Item = Result<RecordBatch>>) -> Result<()> {
        let mut rows = std::pin::pin!(rows.fuse());
        self.write_stream(table, &mut rows, false).await?
    }

    /// Stages the removal of every row of `table`.
    pub async fn truncate(&self, table: &Arc<Relation>) -> Result<()> {
        self.retract(Arc::new(Scan::everything(table)?), Signs::Both).await.map(drop)
    }

    /// Stages the removal of what `scan` selects, which gives whole rows. Says how many had positive counts.
    pub async fn retract(&self, scan: Arc<Scan>, signs: Signs) -> Result<u64> {
        self.cancel(&scan, None, signs).await
    }

    /// Takes back all that was staged later than `time`, including any part whose outcome is not known.
    pub async fn undo_after(&self, time: Time) -> Result<()> {
        self.writer.attempt.fetch_add(1, Relaxed);
        self.write_part(Vec::new(), true).await?;
        let catalog = self.node.known_catalog();
        for table in self.tables.iter().filter_map(|&table| catalog.by_id(table)) {
            let scan = Arc::new(Scan::everything(table)?);
            // New rows go first, since a retraction deletes whatever has its primary key.
            self.cancel(&scan, Some(time), Signs::Positive).await?;
            self.cancel(&scan, Some(time), Signs::Negative).await?;
        }
        Ok(())
    }

    /// Has all of it take effect at one time, which it returns. Only SQLSTATE 40003 leaves that in doubt.
    pub async fn publish(self) -> Result<Time> {
        let unchanged = |_: &Catalog| Ok(Altered { catalog: None, created: None, notices: Vec::new() });
        Ok(self.publish_with(&[], None, unchanged).await?.1)
    }

    /// The same, in one tick with what [`Node::alter_and_write`] does. `batches` may be of any tables.
    pub async fn publish_with(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        lock: Option<&Lock>,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
    ) -> Result<(Altered, Time)> {
        let author = Author::Statement { lock: lock.map(Lock::number), condition: None };
        self.publish_as(author, batches, lock, change).await
    }

    pub(super) async fn publish_as(
        &self,
        author: Author,
        batches: &[(Arc<Relation>, RecordBatch)],
        lock: Option<&Lock>,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
    ) -> Result<(Altered, Time)> {
        // Rows that went into a span which this does not close would be rolled back with it.
        if self.is_claiming {
            return Err(Error::internal("a staged write is published before its claim is finished"));
        }
        self.set_idle(false);
        let ingest = &self.node.0.ingest;
        let (mut write, refusal) = ingest.prepare(parts_of(batches), author, self.while_claimed()).await?;
        write.retracted = Vec::from_iter(self.writer.retracted.lock().iter().copied());
        write.stage = Some(Stage { writer: self.writer.id, publishes: self.tables.clone() });
        let publish = |catalog: &Catalog| {
            catalog.check_claims(&self.tables, self.writer.id)?;
            let published = catalog.pass_claims(&self.tables, Some(self.writer.id), None)?;
            let altered = change(&published)?;
            Ok(Altered { catalog: altered.catalog.or(Some(published)), ..altered })
        };
        self.node.commit_change(Some(ingest.keep_attached(write, refusal)), lock, publish).await
    }

    fn while_claimed(&self) -> Permission {
        let (tables, permission) = (self.tables.clone(), self.permission.clone());
        let (writer, attempt) = (Arc::downgrade(&self.writer), self.writer.attempt.load(Relaxed));
        Arc::new(move |catalog| {
            let writer = writer.upgrade().filter(|it| it.attempt.load(Relaxed) == attempt).ok_or_else(lock_lost)?;
            catalog.check_claims(&tables, writer.id)?;
            permission(catalog)
        })
    }

    async fn write_part(&self, part: Vec<(Arc<Relation>, RecordBatch)>, is_undoing: bool) -> Result<()> {
        self.submit(&part, None, is_undoing).await
    }

    async fn submit(
        &self,
        part: &[(Arc<Relation>, RecordBatch)],
        condition: Option<Condition>,
        is_undoing: bool,
    ) -> Result<()> {
        assert!(part.iter().all(|(table, _)| self.tables.contains(&table.id)), "only a claimed table is staged to");
        let ingest = &self.node.0.ingest;
        let author = Author::Statement { lock: None, condition };
        let (mut write, outcome) = ingest.prepare(parts_of(part), author, self.while_claimed()).await?;
        if is_undoing {
            // It gives whole rows, so the estimate has only seen versions that were retracted before.
            (write.logged_bytes, write.is_small) = (write.size_bytes, ingest.budget.is_small(write.size_bytes));
        } else {
            // A successor that is given up is dropped instead.
            let catalog = self.node.known_catalog();
            let is_lasting = |table: &Relation| catalog.current(table.lineage).is_some_and(|it| it.id == table.id);
            let sent = part.iter().filter(|(table, _)| is_lasting(table)).map(|(_, rows)| size_bytes(rows.columns()));
            let replaced = write.parts.iter().filter(|it| is_lasting(&it.table)).flat_map(|it| &it.replaced);
            self.undo_room.keep_for(&self.node, sent.chain(replaced.map(|it| it.all_bytes)).sum())?;
            let retracting = write.parts.iter().filter(|it| it.retracts && is_lasting(&it.table));
            self.writer.retracted.lock().extend(retracting.map(|it| it.table.lineage));
        }
        write.stage = Some(Stage { writer: self.writer.id, publishes: Vec::new() });
        // A staged retraction frees nothing yet. The room that is kept for deletes is left for undoing it.
        write.inserts = !is_undoing;
        ingest.queue(write, Some(control::Urgency::Awaited));
        let outcome = outcome.await.unwrap_or_else(|_| Err(outcome_unknown("the node is stopping")));
        deadline::next_part();
        outcome.map(drop).map_err(nothing_applied)
    }

    /// The inner error is that of `rows`. All that they gave before it has then been staged.
    async fn write_stream(
        &self,
        table: &Arc<Relation>,
        rows: &mut (impl Stream<Item = Result<RecordBatch>> + Unpin),
        is_undoing: bool,
    ) -> Result<Result<()>> {
        let slices = rows.map_ok(|batch| futures::stream::iter(slices_of(batch, self.part_bytes() / 2).map(Ok)));
        let rows = &mut slices.try_flatten();
        let (mut part, mut outcome) = next_part(table, rows, self.part_bytes()).await;
        while outcome.is_ok() && !part.is_empty() {
            let next = async { Ok(next_part(table, rows, self.part_bytes()).await) };
            (_, (part, outcome)) = futures::try_join!(self.write_part(part, is_undoing), next)?;
        }
        if !part.is_empty() {
            self.write_part(part, is_undoing).await?;
        }
        Ok(outcome)
    }

    /// Stages the opposite of what `scan` finds: of its changes later than `after`, or else of its contents.
    async fn cancel(&self, scan: &Arc<Scan>, after: Option<Time>, signs: Signs) -> Result<u64> {
        let table = scan.relation();
        let mut removed = 0;
        loop {
            let mut has_found_any = false;
            let mut is_incomplete = false;
            let found: SignedStream = self.read().await?.staged_changes(scan.clone(), after);
            let opposite = found.and_then(|rows| {
                let counts = rows.column(rows.num_columns() - 1).as_primitive::<Int64Type>().values();
                let positive = counts.iter().filter(|_| signs != Signs::Negative).map(|&count| count.max(0) as u64);
                removed = positive.fold(removed, u64::saturating_add);
                is_incomplete |= signs != Signs::Positive && counts.contains(&i64::MIN);
                std::future::ready(opposite_of(table, &rows, signs).inspect(|it| has_found_any |= it.num_rows() > 0))
            });
            match self.write_stream(table, &mut opposite.fuse(), after.is_some()).await? {
                // A scan that is cut short is begun again, and finds only what is left.
                Err(error)
                    if has_found_any
                        && [UNAVAILABLE, OUT_OF_RANGE, sql::SqlState::OUT_OF_MEMORY].contains(&error.sqlstate) => {}
                Ok(()) if is_incomplete => {}
                outcome => return outcome.map(|()| removed),
            }
        }
    }
}

impl Drop for StagedWrite {
    fn drop(&mut self) {
        *self.writer.deadline.lock() = Some(Instant::now());
        self.node.0.ingest.writers.one_has_ended.notify_one();
    }
}

/// At most about `max_bytes` each, so that the last does not take its part far beyond its size.
fn slices_of(batch: RecordBatch, max_bytes: usize) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    let slice_rows = (rows * max_bytes / size_bytes(batch.columns()).max(1)).max(1);
    (0..rows).step_by(slice_rows).map(move |first| batch.slice(first, slice_rows.min(rows - first)))
}

async fn next_part(
    table: &Arc<Relation>,
    rows: &mut (impl Stream<Item = Result<RecordBatch>> + Unpin),
    part_bytes: usize,
) -> (Vec<(Arc<Relation>, RecordBatch)>, Result<()>) {
    let mut part = Vec::new();
    let mut bytes = 0;
    while bytes < part_bytes {
        match rows.try_next().await {
            Ok(Some(batch)) if batch.num_rows() == 0 => {}
            Ok(Some(batch)) => {
                bytes += size_bytes(batch.columns());
                part.push((table.clone(), batch));
            }
            ended => return (part, ended.map(drop)),
        }
    }
    (part, Ok(()))
}

/// The updates that cancel those counts of a signed batch that have these `signs`, but for one of the least count.
fn opposite_of(table: &Relation, rows: &RecordBatch, signs: Signs) -> Result<RecordBatch> {
    let (counts, columns) = rows.columns().split_last().expect("a signed batch has counts");
    let diffs: Int64Array = counts.as_primitive::<Int64Type>().unary(|count| match signs {
        Signs::Positive => -count.max(0),
        Signs::Negative => count.min(0).saturating_neg(),
        Signs::Both => count.saturating_neg(),
    });
    let is_needed = neq(&diffs, &Int64Array::new_scalar(0))?;
    let signed = RecordBatch::try_new(table.signed_schema(), [columns, &[Arc::new(diffs)]].concat())?;
    Ok(filter_record_batch(&signed, &is_needed)?)
}

fn changed_to(catalog: Catalog) -> Altered {
    Altered { catalog: Some(catalog), created: None, notices: Vec::new() }
}

/// Before the publication nothing has taken effect, whatever became of the step that failed.
fn nothing_applied(error: Error) -> Error {
    if error.sqlstate != sql::SqlState::OUTCOME_UNKNOWN {
        return error;
    }
    Error::new(UNAVAILABLE, "the cluster is unavailable, and nothing was applied")
        .with_detail(format!("In staging a large write, {}.", error.message))
        .with_hint("Try again, on any node.")
}

/// Rolls back the staged writes whose writers are gone, for as long as the node runs.
pub(crate) async fn roll_back_abandoned(node: Node) {
    let writers = &node.0.ingest.writers;
    let mut tasks = JoinSet::new();
    let mut under_way = BTreeSet::new();
    loop {
        _ = tokio::time::timeout(REVIEW_PERIOD, writers.one_has_ended.notified()).await;
        while let Some(ended) = tasks.try_join_next() {
            under_way.remove(&ended.expect("a rollback does not panic"));
        }
        let claims = BTreeMap::from_iter(node.known_catalog().claims());
        for (table, writer) in claims {
            if writers.should_roll_back(&node, writer) && under_way.insert(table) {
                tasks.spawn(roll_back(node.clone(), table, writer));
            }
        }
    }
}

impl Writers {
    /// Each member looks after its own, and the first also after those of processes that are gone.
    fn should_roll_back(&self, node: &Node, id: Staging) -> bool {
        let me = node.incarnation();
        if id.process == me {
            let is_alive = |writer: Arc<Writer>| writer.deadline.lock().is_none_or(|end| Instant::now() < end);
            return !self.all.lock().iter().filter_map(Weak::upgrade).filter(|writer| writer.id == id).any(is_alive);
        }
        let members = node.member_incarnations();
        members.first() == Some(&me) && !members.contains(&id.process)
    }
}

/// Gives `table` back once it has ended. If it has failed, the claim is then abandoned again.
async fn roll_back(node: Node, table: RelationId, abandoned: Staging) -> RelationId {
    let mut staged = StagedWrite::new(&node, Arc::new(|_| Ok(())));
    staged.tables = vec![table];
    let outcome = async {
        let take_over = |catalog: &Catalog| catalog.pass_claims(&[table], Some(abandoned), Some(staged.writer.id));
        let taken = node.alter(|catalog| take_over(catalog).map(changed_to)).await?.catalog;
        let opened = taken.and_then(|catalog| catalog.claimed_since(table));
        staged.undo_after(opened.ok_or_else(|| Error::internal("a claim has no beginning"))?).await?;
        staged.publish().await
    };
    match outcome.await {
        Ok(_) => tracing::info!(table = table.0, "rolled back a staged write"),
        Err(error) => {
            tracing::info!(table = table.0, %error, "a staged write is not rolled back yet");
            tokio::time::sleep(REVIEW_PERIOD).await;
        }
    }
    table
}
