//! A transaction, on any port: the time that it reads, and the writes that it has yet to commit.
//!
//! Writes stay here until the commit, and then take effect at one time. Reads see those writes in
//! tables. Only the cluster could bring a view of a written table up to date, so to read one is refused after `BEGIN`, and
//! otherwise runs its query.
//!
//! The levels are PostgreSQL's. Under `READ COMMITTED` each statement reads the latest time. `UPDATE` and `DELETE` first
//! lock what they read until the commit, so they lose no update. Under `REPEATABLE READ` and `SERIALIZABLE` the time can't
//! move once it is taken. They then go on without a lock, and [`validate`] finds out at the commit whether that did harm.
//!
//! At every level `now()` is the first time that the transaction read.
//!
//! Changes to the catalog wait here too, and the transaction sees the catalog as they will leave it.
//!
//! What it has written or locked must still have the same name and definition in the tick that commits it. Under `SERIALIZABLE`,
//! so must what it has read.

mod alter;
mod change;
mod commit;
mod lookup;
mod overlay;
mod staging;
mod unique;
mod upsert;
mod validate;
mod waits;
mod write_set;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, RecordBatch};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use node::{Lock, LockSet, Node, Reading, Time};
use repr::RelationId;
use sql::{Catalog, Deferred, Error, Need, Prepared, Relation, Result, Source, SqlState};

use crate::Frontend;
use crate::access::Caller;
use crate::replaced::Used;
use crate::sequences::SessionSequences;
pub use alter::{Changed, ReadyChange};
use change::Fetched;
use overlay::Overlay;
use validate::{Checks, ReadSet};
use waits::Waits;
use write_set::WriteSet;

/// The most that one statement or transaction may write, as Arrow holds it.
const WRITE_LIMIT_BYTES: usize = 1 << 30;
/// What a column costs to keep, beside its values.
const COLUMN_OVERHEAD_BYTES: usize = 256;
/// So much of a transaction's changes to the catalog is not charged, so that a `DROP` works however full the node is.
const FREE_DEFERRED_BYTES: usize = 256 << 10;
const MAX_SAVEPOINTS: usize = 1000;
const WRITE_IN_PARTS: &str = "Nothing was applied. Write it in smaller parts, or through Flight.";

const READ_ONLY: SqlState = SqlState::new(b"25006");
const NO_TRANSACTION: SqlState = SqlState::new(b"25P01");
const ACTIVE: SqlState = SqlState::new(b"25001");
const FAILED: SqlState = SqlState::new(b"25P02");
const NO_SUCH_SAVEPOINT: SqlState = SqlState::new(b"3B001");

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    /// Differs from `ReadCommitted` only in name, as in PostgreSQL.
    ReadUncommitted,
    /// Each statement reads the latest time.
    #[default]
    ReadCommitted,
    /// Reads share one time, and the commit fails if another has since changed a row that this one writes.
    RepeatableRead,
    /// A commit that writes also fails if another has since changed what this one has read.
    Serializable,
}

impl Isolation {
    pub fn repeats_reads(self) -> bool {
        matches!(self, Self::RepeatableRead | Self::Serializable)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Mode {
    pub isolation: Isolation,
    pub read_only: bool,
}

pub struct Transaction {
    frontend: Arc<Frontend>,
    node: Node,
    waits: Waits,
    caller: Caller,
    sequences: Arc<SessionSequences>,
    memory: MemoryReservation,
    /// What the connection's default was at the transaction's first statement.
    default_mode: Mode,
    state: State,
}

#[derive(Default)]
struct State {
    has_started: bool,
    explicit: bool,
    failed: bool,
    /// `None` while the default holds.
    mode: Option<Mode>,
    /// Whether the node's catalog is known to be as new as the client's request.
    catalog_confirmed: bool,
    reading: Option<Arc<Reading>>,
    /// Whether the statement now running comes in pieces, which must read one time.
    in_pieces: bool,
    /// The first time that a statement took, which is `now()` for all. It also settles the isolation level.
    now: Option<Time>,
    /// Whether `reading` is older than a change that this transaction has made to the catalog.
    catalog_changed: bool,
    /// Whether a statement may have shown or stored the time of `reading`.
    has_told_time: bool,
    /// Kept only at the levels that repeat reads.
    reads: Arc<ReadSet>,
    /// Whether an `UPDATE` has left a row as it was, which is done to make transactions conflict.
    touched_a_row: bool,
    /// What it has written or locked, and what it has read unless each statement reads the latest time.
    used: Used,
    /// Just what it has written or locked.
    held: Used,
    /// What it has emptied as of its snapshot. No later row may be left there.
    truncated: Used,
    /// What it has emptied in any way, which interrupted loads must learn of.
    emptied: Used,
    writes: WriteSet,
    staged: Option<staging::Staged>,
    deferred: Deferred,
    lock: Option<Lock>,
    /// Whether it has locked anything but the `redefined`.
    has_locked_rows: bool,
    /// Whether it has said `LOCK TABLE`.
    has_locked_tables: bool,
    /// The tables that it has locked to drop, rename or alter them.
    redefined: LockSet,
    read_tables: BTreeSet<RelationId>,
    /// Whether rows under the lock may have changed since `reading`.
    locked_after_snapshot: bool,
    fetched: Fetched,
    savepoints: Vec<Savepoint>,
    savepoints_made: u64,
}

struct Savepoint {
    name: String,
    /// Counts from 1 in each transaction.
    number: u64,
    writes_before: usize,
    deferred_before: usize,
    /// `READ ONLY` that is set after a savepoint ends with it.
    was_read_only: bool,
}

impl Transaction {
    pub fn new(frontend: &Arc<Frontend>, caller: Caller) -> Self {
        let memory = MemoryConsumer::new("transaction").register(&frontend.memory);
        Self {
            frontend: frontend.clone(),
            node: frontend.node.clone(),
            waits: Waits { node: frontend.node.clone(), is_wanted: Box::new(|| Ok(())), lock_timeout: None },
            sequences: Arc::new(SessionSequences::new(frontend, caller.clone())),
            caller,
            memory,
            default_mode: Mode::default(),
            state: State::default(),
        }
    }

    /// Lets `is_wanted` end a commit that waits for another's lock.
    pub fn while_wanted(self, is_wanted: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self { waits: Waits { is_wanted: Box::new(is_wanted), ..self.waits }, ..self }
    }

    pub fn set_lock_timeout(&mut self, limit: Option<Duration>) {
        self.waits.lock_timeout = limit;
    }

    pub fn set_caller(&mut self, caller: Caller) {
        *self.sequences.caller.lock() = caller.clone();
        self.caller = caller;
    }

    /// One whose statements use sequences as part of this transaction and of those after it.
    pub fn session(&self) -> sql::Session {
        let mut session = self.frontend.session.clone();
        session.set_sequences(self.sequences.clone());
        session
    }

    /// What `currval` and `lastval` would give.
    pub fn forget_sequences(&self) {
        self.sequences.forget();
    }

    pub fn is_explicit(&self) -> bool {
        self.state.explicit
    }

    /// Whether a statement run now, and committed at once, could be run again if that failed.
    pub fn is_blank(&self) -> bool {
        let State { explicit, mode, reading, lock, .. } = &self.state;
        !explicit && mode.is_none() && reading.is_none() && !self.has_changes() && lock.is_none()
    }

    /// Whether its commit depends on values that it has taken from a sequence.
    pub fn has_drawn(&self) -> bool {
        !self.sequences.drawn().is_empty()
    }

    pub fn has_changes(&self) -> bool {
        let State { writes, staged, truncated, .. } = &self.state;
        !writes.is_empty() || staged.is_some() || !truncated.is_empty() || self.has_deferred()
    }

    fn written_tables(&self) -> impl Iterator<Item = RelationId> {
        self.state.writes.tables().chain(self.state.staged.iter().flat_map(staging::Staged::written))
    }

    /// Whether changes to the catalog wait for the commit.
    pub fn has_deferred(&self) -> bool {
        !self.state.deferred.is_empty()
    }

    pub fn deferred_count(&self) -> usize {
        self.state.deferred.len()
    }

    /// Whether to drop what the commit creates would leave nothing of it.
    pub fn only_creates(&self) -> bool {
        self.written_tables().next().is_none() && self.state.deferred.only_creates()
    }

    /// What is charged for the changes to the catalog.
    fn deferred_bytes(&self) -> usize {
        self.state.deferred.size_bytes().saturating_sub(FREE_DEFERRED_BYTES)
    }

    /// That of the password which the commit will give the transaction's own user.
    pub fn new_verifier(&self) -> Option<String> {
        self.state.deferred.changes().filter_map(|change| change.new_verifier(&self.caller.name)).last().map(Into::into)
    }

    /// `committed`, with the changes that wait for the commit.
    pub fn preview(&mut self, committed: &Arc<Catalog>) -> Result<Arc<Catalog>> {
        self.state.deferred.preview(committed)
    }

    pub fn has_failed(&self) -> bool {
        self.state.failed
    }

    pub fn mode(&self) -> Mode {
        self.state.mode.unwrap_or(self.default_mode)
    }

    /// Before each statement. A transaction keeps the default that it found at its first.
    pub fn start(&mut self, default_mode: Mode) {
        if !std::mem::replace(&mut self.state.has_started, true) {
            self.default_mode = default_mode;
        }
        self.sequences.is_read_only.store(self.mode().read_only, std::sync::atomic::Ordering::Relaxed);
    }

    pub fn set_mode(&mut self, mode: Mode) -> Result<()> {
        if self.state.now.is_some() && mode.isolation != self.mode().isolation {
            return Err(Error::new(ACTIVE, "SET TRANSACTION ISOLATION LEVEL must be called before any query"));
        }
        self.state.mode = Some(mode);
        Ok(())
    }

    pub fn begin(&mut self) {
        self.state.explicit = true;
        self.state.mode = Some(self.mode());
    }

    pub fn check_alive(&self) -> Result<()> {
        let message = "current transaction is aborted, commands ignored until end of transaction block";
        if self.state.failed { Err(Error::new(FAILED, message)) } else { Ok(()) }
    }

    pub fn check_writable(&self) -> Result<()> {
        let refusal = || Error::new(READ_ONLY, "cannot write in a read-only transaction");
        if self.mode().read_only { Err(refusal()) } else { Ok(()) }
    }

    /// After an error. What can no longer be committed is let go of at once, locks above all.
    pub fn fail(&mut self) {
        let explicit = self.state.explicit;
        if self.state.savepoints.is_empty() {
            self.roll_back();
        }
        self.state.staged.iter().for_each(|staged| staged.write.set_idle(true));
        (self.state.explicit, self.state.failed) = (explicit, explicit);
    }

    pub fn roll_back(&mut self) {
        self.state = State::default();
        self.sequences.end_transaction();
        self.memory.free();
    }

    /// Frees the locks and the time of an implicit transaction that has no changes, before a long wait.
    pub fn let_go(&mut self) {
        let mode = self.mode();
        self.roll_back();
        self.start(mode);
    }

    pub fn require_block(&self, command: &str) -> Result<()> {
        let refusal = || Error::new(NO_TRANSACTION, format!("{command} can only be used in transaction blocks"));
        if self.state.explicit { Ok(()) } else { Err(refusal()) }
    }

    /// For a `command` that takes effect at once.
    pub fn refuse_in_block(&self, command: &str) -> Result<()> {
        if self.state.explicit || self.has_changes() { Err(must_be_alone(command)) } else { Ok(()) }
    }

    pub fn savepoint(&mut self, name: String) -> Result<()> {
        self.require_block("SAVEPOINT")?;
        if self.state.savepoints.len() == MAX_SAVEPOINTS {
            return Err(Error::new(
                SqlState::LIMIT_EXCEEDED,
                format!("at most {MAX_SAVEPOINTS} savepoints may be open"),
            ));
        }
        self.state.savepoints_made += 1;
        let number = self.state.savepoints_made;
        let was_read_only = self.mode().read_only;
        self.state.savepoints.push(Savepoint {
            name,
            number,
            writes_before: self.state.writes.len(),
            deferred_before: self.state.deferred.len(),
            was_read_only,
        });
        Ok(())
    }

    pub fn open_savepoints(&self) -> usize {
        self.state.savepoints.len()
    }

    /// Those that are gone count too.
    pub fn savepoints_made(&self) -> u64 {
        self.state.savepoints_made
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        self.require_block("RELEASE SAVEPOINT")?;
        let index = self.find_savepoint(name)?;
        self.restore_mode(index);
        self.state.savepoints.truncate(index);
        Ok(())
    }

    /// Returns what [`Self::savepoints_made`] was just after that savepoint.
    pub fn roll_back_to(&mut self, name: &str) -> Result<u64> {
        self.require_block("ROLLBACK TO SAVEPOINT")?;
        let index = self.find_savepoint(name)?;
        self.restore_mode(index);
        self.state.savepoints.truncate(index + 1);
        self.state.writes.truncate(self.state.savepoints[index].writes_before);
        self.state.deferred.truncate(self.state.savepoints[index].deferred_before);
        self.sequences.follow(&self.state.deferred);
        self.state.fetched.clear();
        for used in [&mut self.state.used, &mut self.state.held, &mut self.state.truncated, &mut self.state.emptied] {
            used.roll_back_to(self.state.savepoints[index].number);
        }
        self.state.staged.iter_mut().for_each(|staged| staged.roll_back_to(self.state.savepoints[index].number));
        self.state.failed = false;
        self.memory.resize(self.state.writes.size_bytes() + self.deferred_bytes());
        Ok(self.state.savepoints[index].number)
    }

    fn restore_mode(&mut self, savepoint: usize) {
        self.state.mode = Some(Mode { read_only: self.state.savepoints[savepoint].was_read_only, ..self.mode() });
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        let index = self.state.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        index.ok_or_else(|| Error::new(NO_SUCH_SAVEPOINT, format!("savepoint \"{name}\" does not exist")))
    }

    /// Before each request of the client, which may have seen others change the catalog or set a sequence since its last.
    pub fn begin_request(&mut self) {
        self.state.catalog_confirmed = false;
    }

    /// A catalog at least as new as the request. Only the first call asks the cluster.
    pub async fn catalog(&mut self) -> Result<Arc<Catalog>> {
        let catalog =
            if self.state.catalog_confirmed { self.node.known_catalog() } else { self.node.catalog().await? };
        self.state.catalog_confirmed = true;
        self.preview(&catalog)
    }

    fn has_fixed_time(&self) -> bool {
        self.state.reading.is_some() && self.mode().isolation.repeats_reads()
    }

    /// The time that the statement now running reads.
    pub async fn reading(&mut self) -> Result<Arc<Reading>> {
        if std::mem::take(&mut self.state.catalog_changed) {
            Box::pin(self.fit_snapshot_to_changes()).await?;
        }
        if let Some(reading) = &self.state.reading {
            return self.with_staged(reading.clone()).await;
        }
        let reading = self.node.read(None).await?;
        self.state.reading = self.shares_time().then(|| reading.clone());
        self.state.now.get_or_insert(reading.time());
        self.with_staged(reading).await
    }

    /// What `now()` is, once a statement has taken a time.
    pub fn now(&self) -> Option<Time> {
        self.state.now
    }

    /// Before a lone statement that failed is run again. `now` is what [`Self::now`] was before its first run.
    pub fn restart(&mut self, now: Option<Time>) {
        self.roll_back();
        self.state.now = now;
    }

    /// After a change to the catalog, which was worked out on the latest. The snapshot stays if it has the same definitions,
    /// except in a migration: what that copies from a table that it has locked should not lack the rows since some earlier read.
    async fn fit_snapshot_to_changes(&mut self) -> Result<()> {
        let Some(snapshot) = &self.state.reading else { return Ok(()) };
        let latest = self.node.known_catalog();
        let is_migration = self.state.has_locked_tables || !self.state.redefined.is_empty();
        if !is_migration && snapshot.catalog().has_lasting_definitions_of(&latest) {
            // The session's may have been committed just for this change.
            let wider = Arc::new(snapshot.with_temporary_schemas_of(&latest));
            if self.preview(wider.catalog()).is_ok() {
                self.state.reading = Some(wider);
                return Ok(());
            }
        }
        self.extend_snapshot().await
    }

    /// The catalog that its statements are run in, if they all read one time.
    pub fn snapshot_catalog(&mut self) -> Result<Option<Arc<Catalog>>> {
        let snapshot = self.state.reading.clone().filter(|_| self.has_fixed_time());
        snapshot.map(|snapshot| self.preview(snapshot.catalog())).transpose()
    }

    /// Moves to the latest time if the transaction would have gone just the same had it begun then. Otherwise it stays,
    /// and fails if it has built on what others have created since.
    async fn extend_snapshot(&mut self) -> Result<()> {
        // An open cursor has yet to read all that it will.
        let has_no_cursor = Arc::strong_count(&self.state.reads) == 1;
        let Some(snapshot) = self.state.reading.as_ref().filter(|_| has_no_cursor && !self.state.has_told_time) else {
            return Ok(());
        };
        let latest = self.node.read(None).await?;
        let checks = Checks::new(Some(&self.state.reads), &self.state.writes.all());
        match checks.run(snapshot, &latest, &self.memory).await {
            Ok(()) => {
                self.state.used.check_names(latest.catalog())?;
                if self.state.used.check_all(latest.catalog()).is_ok() {
                    self.state.reading = Some(latest);
                }
            }
            Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub fn shares_time(&self) -> bool {
        self.state.in_pieces || self.mode().isolation.repeats_reads()
    }

    pub fn set_in_pieces(&mut self, in_pieces: bool) {
        self.state.in_pieces = in_pieces;
        if !self.shares_time() {
            self.state.reading = None;
        }
    }

    /// What `now()` is in the defaults of `table`, if they use it.
    pub async fn time_for(&mut self, table: &Relation) -> Result<Option<Time>> {
        if table.has_default_of_now() && self.state.now.is_none() {
            self.reading().await?;
        }
        Ok(self.state.now)
    }

    /// What `plan_for` makes of the catalog of `reading`, as this transaction sees it.
    pub fn plan_at(
        &mut self,
        reading: &Reading,
        plan_for: impl Fn(&Arc<Catalog>) -> Result<Arc<Prepared>>,
    ) -> Result<Arc<Prepared>> {
        let catalog = self.preview(reading.catalog())?;
        let plan = plan_for(&catalog)?;
        if self.state.explicit || self.stale_view(&catalog, &plan).is_none() {
            return Ok(plan);
        }
        let catalog = Arc::new(catalog.after_writes_to(self.written_tables()));
        let hint = "After writes that were sent with it, a view is read by running its query. COMMIT first.";
        plan_for(&catalog).map_err(|error| error.with_hint(hint))
    }

    /// A view that `plan` reads, and that the uncommitted writes would change.
    fn stale_view<'a>(&self, catalog: &Catalog, plan: &'a Prepared) -> Option<&'a Relation> {
        let written = |table: &RelationId| {
            self.state.writes.has(*table) || self.state.staged.iter().any(|it| it.written().any(|id| id == *table))
        };
        let mut views = plan.reads().iter().filter(|relation| !relation.is_table());
        views.find(|view| tables_under(catalog, [*view]).any(|table| written(&table.id))).map(Arc::as_ref)
    }

    /// What `plan` is to run over: `reading`, with the uncommitted writes laid over it.
    pub fn source(&mut self, reading: Arc<Reading>, plan: &Prepared) -> Result<Arc<dyn Source>> {
        refuse_provisional(plan.reads().iter().filter(|relation| !relation.is_table()))?;
        if let Some(view) = self.stale_view(reading.catalog(), plan) {
            let what = format!("reading view \"{}\" after writing to its tables in the same transaction", view.name);
            return Err(Error::unsupported(what).with_hint("COMMIT first, or read the tables."));
        }
        let tables = Vec::from_iter(tables_under(reading.catalog(), plan.reads()));
        for relation in plan.named().iter().chain(plan.reads()).chain(tables.iter().copied()) {
            if self.shares_time() { self.note_read(relation) } else { self.check_use(relation) }?;
        }
        if self.shares_time() {
            let is_read =
                |it: &Relation| self.state.read_tables.contains(&it.id) || tables.iter().any(|table| table.id == it.id);
            reading.catalog().check_sources_whole(is_read, reading.time())?;
        }
        self.state.has_told_time |= plan.tells_time();
        let mut writes = BTreeMap::new();
        for table in tables {
            self.state.read_tables.insert(table.id);
            writes.extend(self.state.writes.of(table.id)?.map(|writes| (table.id, writes)));
        }
        let repeats_reads = self.mode().isolation.repeats_reads();
        if !writes.is_empty() && !repeats_reads && self.state.relies_on_lock() {
            // Without the lock, the writes could hide what others have since committed to the same rows.
            self.state.lock.as_ref().map_or(Ok(()), Lock::check)?;
        }
        let reads = repeats_reads.then(|| self.state.reads.clone());
        let now = self.state.now.unwrap_or(reading.time());
        Ok(Arc::new(Overlay::new(reading, now, writes, reads)))
    }

    /// For what is written or locked.
    fn note_use(&mut self, relation: &Arc<Relation>) -> Result<()> {
        self.note_read(relation)?;
        let relation = self.as_committed(relation).clone();
        self.state.held.add(&relation, self.state.savepoints_made)
    }

    fn note_read(&mut self, relation: &Arc<Relation>) -> Result<()> {
        let relation = self.as_committed(relation).clone();
        self.state.used.add(&relation, self.state.savepoints_made)
    }

    fn check_use(&self, relation: &Arc<Relation>) -> Result<()> {
        self.state.used.check(self.as_committed(relation))
    }

    /// `relation` as others know it, if this transaction has renamed or altered it.
    fn as_committed<'a>(&'a self, relation: &'a Arc<Relation>) -> &'a Arc<Relation> {
        self.state.deferred.before_changes(relation.id).unwrap_or(relation)
    }

    /// Whether the user may keep others' writes out of `table`, as it could by a write of its own.
    fn may_lock(&self, table: &Arc<Relation>) -> bool {
        self.frontend.access.require(&self.caller, Need::AnyWriteTo(vec![table.lineage])).is_ok()
    }

    /// How much more may be written.
    fn room_bytes(&self) -> usize {
        WRITE_LIMIT_BYTES.saturating_sub(self.memory.size())
    }

    /// Keeps `rows` as an `INSERT` of them would. `now` is from [`Self::time_for`].
    pub fn insert(
        &mut self,
        table: &Arc<Relation>,
        rows: &RecordBatch,
        session: &sql::Session,
        now: Option<Time>,
    ) -> Result<()> {
        let has = |name: &str| rows.column_by_name(name).is_some();
        let needs_new_keys = table.needs_new_keys(|at| has(table.schema.field(at).name()), has(sql::DIFF));
        let signed = self.assigned(table, rows, session, now)?;
        self.keep(table, signed, needs_new_keys)
    }

    /// The signed batch that an `INSERT` makes of `rows`.
    fn assigned(
        &mut self,
        table: &Relation,
        rows: &RecordBatch,
        session: &sql::Session,
        now: Option<Time>,
    ) -> Result<RecordBatch> {
        let rows = &table.with_defaults(rows.clone(), &*self.preview(&self.node.known_catalog())?, session, now)?;
        let converting = self.memory.new_empty();
        converting.try_grow(table.conversion_bytes(rows).min(isize::MAX as usize)).map_err(|_| out_of_memory())?;
        table.assign(rows, now)
    }

    /// For the end of an `INSERT`, a `COPY` or an ingest, which has written the last `rows` of `table`. Fails if one of them is a
    /// retraction that has got a default which varies, and whose row is not of this transaction.
    pub fn require_own_retractions(
        &self,
        table: &Relation,
        rows: usize,
        is_given: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let Some(mut own) = sql::OwnRetractions::of(table, is_given) else { return Ok(()) };
        let (all, memory, mut seen) = (self.state.writes.batches_of(table.id), self.memory.new_empty(), 0);
        node::in_place(self.state.writes.size_bytes(), || {
            for signed in all.iter().rev() {
                if seen >= rows {
                    break;
                }
                seen += signed.num_rows();
                let retractions = overlay::diffs(signed).iter().filter(|count| **count < 0).count();
                if retractions > 0 {
                    memory.try_grow(retractions * sql::OwnRetractions::ROW_BYTES).map_err(|_| out_of_memory())?;
                    own.note_retractions(signed)?;
                }
            }
            if own.has_any() {
                all.iter().try_for_each(|signed| own.count(signed))?;
            }
            own.require_matched()
        })
    }

    /// The signed batches that wait for the commit.
    pub fn written(&self) -> Vec<RecordBatch> {
        self.state.writes.all().into_iter().map(|(_, signed)| signed).collect()
    }

    /// Keeps a signed batch, whose rows replace by primary key.
    pub fn write(&mut self, table: &Arc<Relation>, signed: RecordBatch) -> Result<()> {
        self.keep(table, signed, false)
    }

    /// After an error, none of the batch is kept.
    fn keep(&mut self, table: &Arc<Relation>, signed: RecordBatch, needs_new_keys: bool) -> Result<()> {
        self.note_use(table)?;
        if kept_bytes(&signed) > self.room_bytes() {
            let message = "a transaction may write at most 1 GiB";
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message).with_hint(WRITE_IN_PARTS));
        }
        if needs_new_keys && overlay::diffs(&signed).iter().any(|&count| count != 1) {
            let refusal = Error::unsupported("a _diff other than 1 for a row whose primary key is made for it");
            return Err(refusal.with_hint("Give the key."));
        }
        let writes_before = self.state.writes.len();
        if signed.num_rows() > 0 {
            self.state.writes.push(table, signed, needs_new_keys);
        }
        self.charge().inspect_err(|_| self.state.writes.truncate(writes_before))?;
        self.state.deferred.note_write();
        Ok(())
    }

    /// Charges for all that waits for the commit. After a failure, the statement must be undone.
    fn charge(&mut self) -> Result<()> {
        self.memory.try_resize(self.state.writes.size_bytes() + self.deferred_bytes()).map_err(|_| out_of_memory())
    }
}

/// Fails if one of `relations` is not created until the commit.
pub fn refuse_provisional<'a>(mut relations: impl Iterator<Item = &'a Arc<Relation>>) -> Result<()> {
    let Some(relation) = relations.find(|relation| relation.id.is_provisional()) else { return Ok(()) };
    let what = format!("reading \"{}\" in this way, in the transaction that creates it,", relation.name);
    Err(Error::unsupported(what).with_hint("COMMIT first."))
}

pub fn must_be_alone(command: &str) -> Error {
    Error::new(ACTIVE, format!("{command} cannot run inside a transaction block"))
        .with_hint("It can't be undone. Send it alone, in autocommit.")
}

pub fn out_of_memory() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "the transaction needs more memory than this node can spare")
        .with_hint(WRITE_IN_PARTS)
}

pub fn kept_bytes(batch: &RecordBatch) -> usize {
    let bytes = |column: &dyn Array| column.to_data().get_slice_memory_size().unwrap_or(0) + COLUMN_OVERHEAD_BYTES;
    batch.columns().iter().map(|column| bytes(column)).sum()
}

/// The tables that `relations` are, or are made from.
fn tables_under<'a>(
    catalog: &'a Catalog,
    relations: impl IntoIterator<Item = &'a Arc<Relation>>,
) -> impl Iterator<Item = &'a Arc<Relation>> {
    catalog.with_all_inputs(relations).into_values().filter(|relation| relation.is_table())
}
