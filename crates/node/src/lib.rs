//! A running node: its threads, and the wiring between its parts.
//!
//! Updates come in through `write` (ingest), go through a tick in `tick`, are kept on disk by `replicas` (replication),
//! and go out through `read` (serving). Each owns its state, and `start` puts them together. Every call that needs the
//! cluster waits through a failure for under 15 s, and then fails with [`UNAVAILABLE`].

mod batcher;
mod blame;
mod confirm;
mod core;
mod deadline;
mod errors;
mod growth;
mod healing;
mod history;
mod hot_keys;
mod memory;
mod read;
mod replicas;
mod start;
mod status;
mod system;
mod tasks;
mod tick;
mod tracer;
mod view_costs;
mod workers;
mod write;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use repr::Version;
use sql::{Altered, Catalog, Changes, KeyedWrite, Relation, Result};

pub use crate::core::in_place;
pub use control::{Init, InitStage};
pub use dataflow::panic_is_contained;
pub use deadline::{
    delegated, next_request, next_statement, paced_by_client, part_of_request, request, streamed_request,
};
pub use errors::{DEADLOCK, NEEDS_LOCK, NUMBER_USED, OUT_OF_RANGE, OUT_OF_SEQUENCE, SUPERSEDED, UNAVAILABLE};
pub use exchange::{Address, Build, Tls, Upgrade, sockets};
pub use history::waits::{Awaited, Wait};
pub use history::{Event, Sample, Severity};
pub use hot_keys::{HotKeyStatus, HotKeysStatus};
pub use memory::{Mark, Memory};
pub use read::{Change, Contact, OnVersion, RELEASED, ReadPoint, Reading, Start, Subscribe};
pub use replicas::Backup;
pub use repr::Time;
pub use status::{ArrangementStatus, NodeStatus, Status, WorkerStatus};
pub use system::ask_for_short_slices;
pub use tasks::{TaskReport, TaskStatus, Tasks};
pub use write::{
    Ack, IfLocked, Lock, LockSet, Permission, Producer, Receipt, SHARED_PRODUCER_PREFIX, SentHash, Signs, StagedWrite,
};
pub use write::{Burst, POSITION_SUFFIX, PRODUCER_STOP, Position, PositionClaim, PositionWriter};

use crate::core::Progress;
use crate::errors::{from_control, outcome_unknown};
use crate::start::Parts;
use crate::write::AttachedWrite;

/// How long `CREATE` waits while memory is full. What has just been dropped takes a moment to be given back.
const MAX_WAIT_FOR_ROOM: Duration = Duration::from_secs(5);
/// Every node plans a change's entries within its tick, which can take seconds if they are more than this.
const MAX_QUICK_ENTRIES: usize = 100;

/// How a node is started.
#[derive(Clone)]
pub struct Config {
    pub dir: PathBuf,
    /// The node's name, H:P.
    pub address: Address,
    pub seeds: Vec<Address>,
    /// Whether this node's disk is trusted after a restart, unless it is found empty or damaged.
    pub disk_never_goes_back: bool,
    /// The failure domain.
    pub machine: String,
    /// The machines that may fail together.
    pub zone: Option<String>,
    pub workers: usize,
    pub copies: Option<u32>,
    pub sealing_keys: Arc<sql::SealingKeys>,
    /// A bound on the whole process. By default it is all that the system lets the process have.
    pub memory_bytes: Option<u64>,
    /// After so long without a batch, only a producer's last is remembered.
    pub producer_idle_time: Duration,
    /// Whether to listen for peers on every interface, and not only on the address's host.
    pub listen_everywhere: bool,
    /// With which nodes prove to each other that they belong.
    pub tls: Option<Tls>,
    pub build: Build,
    pub upgrade: Option<Upgrade>,
}

/// A handle on the node. Clones share it, and the node runs as long as its process.
#[derive(Clone)]
pub struct Node(Arc<Parts>);

impl Node {
    /// Opens the folder and the peers' port, and returns without waiting for the cluster.
    pub async fn start(config: Config) -> Result<Self> {
        let node = Self(start::start(config).await?);
        tokio::spawn(write::roll_back_abandoned(node.clone()));
        Ok(node)
    }

    /// Waits until the node can't go on, as when its folder belongs to another cluster, and says why.
    pub async fn failed(&self) -> sql::Error {
        // In a task, since every tick wakes it, and the caller may have a thread to itself.
        let core = self.0.core.clone();
        let mut watch = tokio::task::JoinSet::new();
        watch.spawn(async move { core.until(|progress| progress.failure.is_some()).await.failure });
        watch.join_all().await.pop().flatten().expect("it was waited for")
    }

    /// The last catalog that this node has seen. It may be behind; [`Self::catalog`] is not.
    pub fn known_catalog(&self) -> Arc<Catalog> {
        self.0.core.progress.borrow().catalog.clone()
    }

    /// The last time that this node has seen committed.
    pub fn known_time(&self) -> Time {
        self.0.core.progress.borrow().committed
    }

    /// Whether [`Self::known_catalog`] is the cluster's. It is empty from the node's start until it first sees a commit.
    pub fn knows_catalog(&self) -> bool {
        self.0.core.progress.borrow().committed > Time::MIN
    }

    /// A catalog with every change that was confirmed before this call.
    pub async fn catalog(&self) -> Result<Arc<Catalog>> {
        loop {
            let catalog = match self.0.core.if_confirmed_at_once(|progress| progress.catalog.clone()) {
                Some(catalog) => catalog,
                None => self.0.core.latest().await?.catalog,
            };
            if catalog.version() >= Version::OLDEST {
                return Ok(catalog);
            }
            self.leave_earlier_version().await?;
        }
    }

    /// Raises the version of a cluster that an earlier release has stopped. No node needs to be asked, since only those
    /// connect that have [`Version::OLDEST`].
    fn leave_earlier_version(&self) -> BoxFuture<'_, Result<()>> {
        let raise = |catalog: &Catalog| Ok(catalog.raise_version(Version::OLDEST));
        Box::pin(async move { self.commit_change(None, None, raise).await.map(drop) })
    }

    /// The catalog that the generation began with, if that was at `time` or later and it has committed nothing, as far as this
    /// node knows. [`Self::catalog`] would wait.
    pub fn catalog_in_recovery(&self, time: Time) -> Option<Arc<Catalog>> {
        self.0.core.in_recovery(time).map(|progress| progress.catalog)
    }

    /// Commits what `change` makes of the current catalog, calling it again if another change comes first.
    pub async fn alter(&self, change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync) -> Result<Altered> {
        self.alter_and_write(&[], None, change).await
    }

    /// As [`Self::alter`] and [`Self::write`] in one tick: both take effect, or neither. The tables of the `batches` must
    /// exist already. If another has locked one, it fails with [`NEEDS_LOCK`]. If the `lock` no longer holds, it fails
    /// with SQLSTATE 40001. That is to be dropped afterwards.
    pub async fn alter_and_write(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        lock: Option<&Lock>,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
    ) -> Result<Altered> {
        let write = if batches.is_empty() { None } else { Some(self.0.ingest.attach(batches, lock).await?) };
        Ok(self.commit_change(write, lock, change).await?.0)
    }

    /// Also gives the time of the change, or the latest if there was nothing to do.
    async fn commit_change(
        &self,
        mut write: Option<AttachedWrite<'_>>,
        lock: Option<&Lock>,
        change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync,
    ) -> Result<(Altered, Time)> {
        let attachment = write.as_ref().map(|write| write.attachment);
        lock.map_or(Ok(()), Lock::pin)?;
        loop {
            if let Some(write) = &mut write {
                write.ready().await?;
            }
            let (latest, altered) = self.draft_change(&change).await?;
            // A `DROP` that is to let recovery finish can't wait for that.
            if latest.ticking && altered.catalog.as_ref().is_some_and(|changed| changed.version() < Version::OLDEST) {
                self.leave_earlier_version().await?;
                continue;
            }
            if let Some(changed) = &altered.catalog {
                self.0.serving.spare_backlogs(&latest.catalog, changed).await?;
            }
            let lease = lock.map(Lock::lease).transpose()?;
            if altered.catalog.is_none() && write.is_none() {
                return Ok((altered, latest.committed));
            }
            let has_room = |progress: &Progress| progress.pressure.inserts.full() != Some(control::Resource::Memory);
            if altered.created.is_some()
                && tokio::time::timeout(MAX_WAIT_FOR_ROOM, self.0.core.until(has_room)).await.is_err()
            {
                let full = sql::Error::new(sql::SqlState::OUT_OF_MEMORY, "a node's memory is full");
                return Err(full.with_hint("Delete rows or drop something first, or give the nodes more --memory."));
            }
            let entries = altered.catalog.as_ref().map_or_else(Vec::new, |it| it.entries_since(&latest.catalog));
            if entries.len() > MAX_QUICK_ENTRIES {
                deadline::expect_long_ticks();
            }
            let changed = async {
                let time =
                    self.0.core.control.change_catalog(latest.catalog_version, entries, lease, attachment).await?;
                let shows_it = |it: &Progress| it.committed >= time && it.catalog_version > latest.catalog_version;
                self.0.core.until(shows_it).await;
                Ok(time)
            };
            match self.0.core.in_time(changed).await.map_err(|_| outcome_unknown(self.0.core.why_waiting()))? {
                Ok(time) => {
                    write.into_iter().for_each(AttachedWrite::count_as_acknowledged);
                    return Ok((altered, time));
                }
                Err(control::Error::Conflict) => {}
                Err(error) => return Err(from_control(error)),
            }
        }
    }

    /// What `change` makes of the latest catalog. That can't be confirmed while recovery lacks memory, but a `DROP` is a way
    /// out, so it goes by the catalog at hand: it commits only if that was the latest.
    async fn draft_change(&self, change: impl Fn(&Catalog) -> Result<Altered>) -> Result<(Progress, Altered)> {
        let core = &self.0.core;
        let mut confirmed = std::pin::pin!(core.latest());
        let mut objection = None;
        let latest = tokio::select! {
            biased;
            latest = &mut confirmed => latest,
            known = core.lacking_memory() => {
                let only_removes = |catalog: &Catalog| {
                    let entries = catalog.entries_since(&known.catalog);
                    !entries.is_empty() && entries.iter().all(|(_, bytes)| bytes.is_none())
                };
                match change(&known.catalog) {
                    Ok(altered) if altered.catalog.as_ref().is_some_and(only_removes) => return Ok((known, altered)),
                    outcome => objection = outcome.err(),
                }
                confirmed.await
            }
        };
        let latest = latest.map_err(|error| match objection {
            Some(why) => error.with_detail(format!("By the last catalog that this node has seen: {why}")),
            None => error,
        })?;
        let altered = change(&latest.catalog)?;
        Ok((latest, altered))
    }

    /// Waits until a new view or index can be read. Dropping the future only stops the waiting.
    pub async fn built(&self, relation: &Relation) -> Result<()> {
        // It may have been paused meanwhile.
        let built = self.0.serving.built(relation).await;
        if self.known_catalog().is_paused(relation.id) { Ok(()) } else { built }
    }

    /// About how much of a new view or index has been built, from zero to one. It asks every node.
    pub async fn built_share(&self, relation: &Relation) -> f64 {
        self.0.built_share(relation).await
    }

    /// The lines of `EXPLAIN subject`, with the keys that are hot now.
    pub async fn explain(&self, subject: &sql::Statement, session: &sql::Session) -> Result<Vec<String>> {
        let catalog = self.catalog().await?;
        let hot = self.0.hot_keys().await.into_iter().map(|(id, keys)| (id, keys.to_string()));
        catalog.explain(subject, session, &hot.collect())
    }

    /// The same for a subscription to a view, with what each arrangement has cost. It asks every node.
    pub async fn explain_costs(&self, subject: &sql::Statement, session: &sql::Session) -> Result<Vec<String>> {
        let sql::Statement::Subscribe(view) = subject else { return self.explain(subject, session).await };
        let catalog = self.catalog().await?;
        let arrangements = catalog.arrangements_of(view, session)?;
        let (remarks, summary) = view_costs::remarks(&self.0.status().await, &catalog.plan(), &arrangements);
        Ok([catalog.explain(subject, session, &remarks)?, summary].concat())
    }

    /// Holds the latest complete time, or `as_of`, for reading.
    pub async fn read(&self, as_of: Option<Time>) -> Result<Arc<Reading>> {
        Reading::begin(self.0.serving.clone(), as_of).await.map(Arc::new)
    }

    /// The latest complete time, for [`Self::rows_by_key`]. If either gives `None`, use [`Self::read`] instead.
    pub async fn read_point(&self) -> Option<ReadPoint> {
        self.0.serving.read_point().await
    }

    /// Answers the lookup that `plan` makes for a point, as of the latest complete time, which it also gives. If it gives `None`,
    /// use [`Self::read`] instead. `plan` may first be called for a point that proves too old.
    pub async fn look_up(&self, plan: impl Fn(&ReadPoint) -> Option<sql::Lookup>) -> Option<(RecordBatch, Time)> {
        self.0.serving.look_up(plan).await
    }

    /// The rows of `table` under `keys`, as a signed batch, if the short path for lookups finds them.
    pub async fn rows_by_key(&self, point: &ReadPoint, table: &Relation, keys: &[ArrayRef]) -> Option<RecordBatch> {
        let target = sql::LookupTarget::whole_rows(&point.catalog, table)?;
        match self.0.serving.find(point, &target, keys).await? {
            Some(found) => table.signed_rows(&found).ok(),
            None => Some(RecordBatch::new_empty(table.signed_schema())),
        }
    }

    /// Applies signed batches (see `Relation::check`) to their tables, all at one time, which it returns.
    /// Where waiting for others' locks might never end, it fails with [`NEEDS_LOCK`].
    pub async fn write(
        &self,
        batches: Vec<(Arc<Relation>, RecordBatch)>,
        lock: Option<&Lock>,
        permission: Permission,
    ) -> Result<Time> {
        self.0.ingest.write(&batches, lock, permission).await
    }

    /// As [`Self::write`], for rows of tables with a primary key, each with a count of one. If a table has one of their
    /// keys, or they have one twice, none is written, and it fails with SQLSTATE 23505.
    pub async fn insert(
        &self,
        batches: Vec<(Arc<Relation>, RecordBatch)>,
        lock: Option<&Lock>,
        permission: Permission,
    ) -> Result<Time> {
        self.0.ingest.insert(&batches, lock, permission).await
    }

    /// Whether a quick look finds no row of `table` under any of these hashes of primary keys. It may see a tick that
    /// will not commit, so only [`Self::insert`], or a read under a lock, can make sure.
    pub async fn seem_absent(&self, table: &Relation, key_hashes: &[u64]) -> bool {
        self.0.serving.seem_absent(repr::ArrangementId(table.id.0), key_hashes).await
    }

    /// Has the owner of its key carry out `write`, in one tick. Gives `None`, with nothing done, if that would take
    /// a worker too long.
    pub async fn write_by_key(&self, write: &KeyedWrite, permission: Permission) -> Result<Option<Changes>> {
        write.read_answer(&self.0.ingest.edit(write, permission).await?)
    }

    /// Makes or extends a transaction's `lock`, which then holds back all other writes to what is `wanted`, until it is
    /// dropped or its lease ends. Read after this returns, then write with the lock. A lock that has been lost makes that
    /// write, or this call, fail with SQLSTATE 40001. If waiting would never end, this fails with 40P01.
    pub async fn lock(&self, lock: &mut Option<Lock>, wanted: LockSet, if_locked: IfLocked) -> Result<()> {
        self.lock_beside(None, lock, wanted, if_locked).await
    }

    /// As [`Self::lock`], for a transaction that may have a `first` lock too, which is to last longer.
    pub async fn lock_beside(
        &self,
        first: Option<&Lock>,
        lock: &mut Option<Lock>,
        wanted: LockSet,
        if_locked: IfLocked,
    ) -> Result<()> {
        self.0.ingest.lock(lock, wanted, if_locked, None, first).await
    }

    /// False if some node's memory or disk is full.
    pub fn has_room_for_inserts(&self) -> bool {
        self.0.core.progress.borrow().pressure.inserts.full().is_none()
    }

    /// Whether a transaction's lock holds back any writes to `table`.
    pub fn is_locked(&self, table: repr::RelationId) -> bool {
        self.0.ingest.admission.lock().is_locked(table)
    }

    /// Whether a lock or a lagging view does.
    pub fn holds_back(&self, table: repr::RelationId) -> bool {
        self.0.ingest.admission.lock().holds_back(table)
    }

    /// Takes over the producer called `name`, ending its older streams on every node. Afterwards [`Self::known_catalog`] has
    /// every change that was confirmed before the call.
    pub async fn producer(&self, name: &str, permission: Permission) -> Result<Producer> {
        Producer::claim(self, name, None, permission).await
    }

    /// Takes over the position of a source's partition called `name`, fencing its older writers on every node.
    pub async fn position_writer(&self, name: &str, permission: Permission) -> Result<PositionWriter> {
        PositionWriter::claim(self, name, permission).await
    }

    /// Those of sources and sinks that run here.
    pub fn tasks(&self) -> &Tasks {
        &self.0.meters.tasks
    }

    pub fn memory(&self) -> &Arc<Memory> {
        &self.0.memory
    }

    /// The number and time of a producer's last saved batch. Fails while a restore has yet to bring that batch's rows.
    pub async fn last_saved(&self, name: &str) -> Result<Option<(u64, Time)>> {
        match self.0.serving.saved_batches(name).await?.last() {
            Some(last) if last.is_mark() => Err(errors::restore_unfinished(name)),
            last => Ok(last.map(|saved| (saved.seq, saved.time))),
        }
    }

    /// Whether a producer waits for a restore to finish.
    pub async fn is_being_restored(&self, name: &str) -> Result<bool> {
        Ok(self.0.serving.saved_batches(name).await?.last().is_some_and(write::saved::Saved::is_mark))
    }

    /// A producer's last number, and whether that came in with a restore and not with a batch.
    pub async fn last_number(&self, name: &str) -> Result<Option<(u64, bool)>> {
        Ok(write::saved::last_number(&self.0.serving.saved_batches(name).await?))
    }

    /// The number of each producer's last batch at a time that is still held.
    pub async fn last_numbers(&self, time: Time) -> Result<BTreeMap<String, u64>> {
        let _held = self.read(Some(time)).await?;
        self.0.serving.last_numbers(time).await
    }

    /// One of the rows that make `view` fail now. It may be of any table that the view is made from.
    pub async fn failing_row(&self, view: &sql::Relation) -> Result<Option<dataflow::FailingRow>> {
        let held = self.read(None).await?;
        self.0.serving.failing_row(view, sql::Source::time(&*held)).await
    }

    /// Follows a scan. Times with no changes are given too, several a second.
    pub async fn subscribe(&self, request: Subscribe) -> Result<BoxStream<'static, Result<Change>>> {
        self.subscribe_with(request, Box::new(|_, _, _| ())).await
    }

    pub async fn subscribe_with(
        &self,
        request: Subscribe,
        on_version: OnVersion,
    ) -> Result<BoxStream<'static, Result<Change>>> {
        self.0.serving.subscribe(request, on_version).await
    }

    /// The sum of signed `rows`, each once. They are asked for again if they don't fit in memory.
    pub fn consolidate(
        &self,
        schema: arrow::datatypes::SchemaRef,
        rows: impl Fn() -> sql::SignedStream + Send + 'static,
    ) -> sql::SignedStream {
        read::consolidate::consolidate(self.0.memory.clone(), schema, rows(), rows)
    }

    /// A time that the destination of `sink` has, or [`RELEASED`]. This node may not know it yet, or know only an earlier one.
    pub fn sink_position(&self, sink: u64) -> Option<Time> {
        self.0.serving.sink_position(sink)
    }

    /// The same of the time from which the cluster keeps history for it. That is later if it has an outbox.
    pub fn sink_hold(&self, sink: u64) -> Option<Time> {
        self.0.serving.sink_hold(sink)
    }

    /// Versions of relations that were retired at this time or later must stay, since one may still be read.
    pub fn first_retirement_ahead_of_readers(&self, catalog: &Catalog) -> Option<Time> {
        self.0.serving.first_retirement_ahead_of_readers(catalog)
    }

    /// Lets go of what `sink` holds before `position`. A position never goes back.
    pub fn advance_sink(&self, sink: u64, position: Time) {
        self.0.serving.advance_sink(sink, position);
    }

    /// The same for the times up to `through`, which are safe in its outbox.
    pub fn advance_sink_hold(&self, sink: u64, through: Time) {
        self.0.serving.advance_sink_hold(sink, through);
    }

    /// About how much the cluster stores only so that `scan` can be followed from `after`. It asks every node.
    pub async fn history_bytes(&self, scan: &sql::Scan, after: Time) -> u64 {
        self.0.serving.history_bytes(scan.arrangement(), after).await
    }

    /// Takes a founding, or the acceptance of a loss, one step further. Repeat it until the node is ready.
    pub async fn init(&self, request: Init) -> InitStage {
        self.0.core.control.init(request).await
    }

    /// Starts moving the shards off a node, so that it can leave. The others must have room, unless it `is_forced`.
    pub async fn drain(&self, address: Address, is_forced: bool) -> Result<()> {
        let core = &self.0.core;
        match core.control.drain(address.clone(), is_forced).await {
            // This node may have gone by an old list of members.
            Err(control::Error::Refused(_)) => {
                core.latest().await?;
                core.control.drain(address, is_forced).await.map_err(from_control)
            }
            outcome => outcome.map_err(from_control),
        }
    }

    /// Whether this node is a member of a cluster that is committing ticks.
    pub fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    /// Whether the copies that went with its absence have been made up for. Until then no other node should be removed.
    pub fn has_healed(&self) -> bool {
        healing::has_healed(&self.0)
    }

    /// For the parts above this one that speak to their like on other nodes.
    pub fn network(&self) -> &exchange::Network {
        &self.0.network
    }

    /// This node, and the others of its generation.
    pub fn peers(&self) -> Vec<Address> {
        let progress = self.0.core.progress.borrow();
        let members = progress.local_topology.iter().flat_map(|local| &local.topology.members);
        let others = members.map(|member| &member.address).filter(|address| *address != self.0.network.address());
        others.chain([self.0.network.address()]).cloned().collect()
    }

    /// Names this run of the node's process.
    pub fn incarnation(&self) -> u64 {
        self.0.core.control.outlook().incarnation.0
    }

    /// Those of the members, in the same order on each. There are none while this node is in no generation.
    pub fn member_incarnations(&self) -> Vec<u64> {
        let progress = self.0.core.progress.borrow();
        progress
            .local_topology
            .iter()
            .flat_map(|local_topology| &local_topology.topology.members)
            .map(|member| member.incarnation.0)
            .collect()
    }

    /// The nodes that this node's latest generation goes on without. It answers at once, even during a recovery.
    pub fn evicted(&self) -> Vec<String> {
        let topology = self.0.core.control.outlook().topology;
        topology.iter().flat_map(|topology| &topology.absent).map(|member| member.address.to_string()).collect()
    }

    /// The cluster as this node knows it, without asking any other. It lists no nodes.
    pub fn outline(&self) -> Status {
        self.0.outline()
    }

    /// This node alone, at no cost to the others.
    pub async fn own_status(&self) -> NodeStatus {
        self.0.own_status().await
    }

    /// The cluster's last quarter of an hour, a second at a time, as this node saw it. It asks no other node.
    pub fn samples(&self) -> Vec<Sample> {
        self.0.history.lock().samples()
    }

    /// The latest failures, repairs and changes of members that this node has seen, oldest first.
    pub fn events(&self) -> Vec<Event> {
        self.0.history.lock().events()
    }

    /// Asks every node, and answers within a second or so.
    pub async fn status(&self) -> Status {
        self.0.status().await
    }
}
