//! Copies and rebuilds tables beside the stream, which goes on with the others.
//!
//! A *job* [prepares](Prepared) some tables as of a place in the log. The stream waits a moment for it. If that is not enough, the
//! catalog first notes that they are [unsettled](sql::Unsettled), and then the stream goes on. Those that only gain columns stay
//! with it meanwhile, and the others stand still. A long job reads the log that it has missed through a slot of its own.
//!
//! In the end the stream goes back to where the job has ended, and publishes its tables with a position. A job leaves nothing
//! that lasts before that. So after a failure at any step, the tables are as they were, and the unsettled ones are copied.
//!
//! The upstream has few connections and senders, and a copy takes some of each. So it first waits for one of a few *lanes*.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::select_all;
use node::PositionClaim;
use pgwire_replication::Lsn;
use repr::RelationId;
use session::rewrite::Filling;
use sql::{Catalog, Connector, Error, Result, SqlState};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::drift::Loss;
use super::events::{Events, Request};
use super::pgoutput::Oid;
use super::refit::{Prepared, Refit, Start};
use super::review::{self, Known};
use super::shape::Shape;
use super::tables::Followed;
use super::upstream::{Upstream, in_time, slot_name};
use super::{names, snapshot, stream};
use crate::migration::{COPY_FAILED, current, unsettle};
use crate::postgres::connect::Server;
use crate::task::Task;

/// The other tables are to stay within 2 s. The rest of that is for finding the change, and for opening the log again.
const PATIENCE: Duration = Duration::from_millis(750);
const POLL_PERIOD: Duration = Duration::from_millis(5);
const RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];
/// So many are for the copies that wait for the upstream's open transactions, and as many for the others.
const LANES: usize = 2;

struct Job {
    /// Its tables, with the shapes that they had when it began, or are to get.
    tables: Vec<Followed>,
    /// Those that stay with the stream meanwhile, each with the shape that it had.
    going_on: Vec<Refit>,
    /// Whether it has nothing to copy or to build, and so is always worth waiting for.
    is_prompt: bool,
    hold: Hold,
    outcome: AbortOnDropHandle<Result<Prepared>>,
}

/// Keeps the source's slot from moving past the log that a job will need from it.
#[derive(Clone)]
pub struct Hold {
    /// The source's committed position. The slot is never past it.
    position: Arc<AtomicU64>,
    held: Arc<AtomicU64>,
}

impl Hold {
    /// Holds the source's present position, and gives that.
    pub fn renew(&self) -> Lsn {
        // The stream must not confirm a later one before it sees this hold.
        self.held.store(0, SeqCst);
        let position = self.position.load(SeqCst);
        self.held.store(position, SeqCst);
        Lsn(position)
    }

    pub fn position(&self) -> Lsn {
        Lsn(self.position.load(SeqCst))
    }

    fn release(&self) {
        self.held.store(u64::MAX, SeqCst);
    }
}

/// Dropping it gives them all up.
#[derive(Default)]
pub struct Jobs {
    running: Vec<Job>,
    position: Arc<AtomicU64>,
    confirmed: Lsn,
    lanes: Arc<[Mutex<()>; 2 * LANES]>,
    /// The published tables that can't be ours as they are.
    left_out: HashSet<Oid>,
    /// Those that are ours.
    considered: HashSet<Oid>,
    /// Our tables at that time.
    considered_beside: Vec<RelationId>,
}

impl Jobs {
    /// How far the slot may move, now that the source has `committed` a position.
    pub fn confirmable(&mut self, committed: Lsn) -> Lsn {
        self.position.store(committed.0, SeqCst);
        let held = self.running.iter().map(|job| Lsn(job.hold.held.load(SeqCst))).fold(committed, Lsn::min);
        self.confirmed = self.confirmed.max(held);
        self.confirmed
    }

    pub fn has(&self, table: RelationId) -> bool {
        self.tables().any(|it| it.relation.lineage == table)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Followed> {
        self.running.iter().flat_map(|job| &job.tables)
    }

    pub fn going_on(&self) -> impl Iterator<Item = &Refit> {
        self.running.iter().flat_map(|job| &job.going_on)
    }

    pub fn has_one_ended(&self) -> bool {
        self.running.iter().any(|job| job.outcome.is_finished())
    }

    /// Gives up the work on `table`, and on those that were to be published with it.
    pub fn cancel(&mut self, table: Oid) {
        self.running.retain(|job| job.tables.iter().all(|it| it.shape.oid != table));
    }

    /// Whether any of the publication's `members` that we may read has no table yet.
    pub fn has_newcomer(&self, source: &Connector, members: &review::Members) -> bool {
        source.tables() != self.considered_beside
            || members.iter().any(|(id, may)| *may && !self.considered.contains(id))
    }

    /// Begins whatever the tables need at the committed `position`, and gives what is ready to be published. The stream can then
    /// go on with that, and with the tables that no job has.
    pub async fn arrange(&mut self, on: &Worker<'_>, position: Lsn) -> Result<Option<Prepared>> {
        let (task, deadline) = (on.task, Instant::now() + PATIENCE);
        self.confirmable(position);
        loop {
            let before = self.running.len();
            self.begin(on).await?;
            if self.running.len() > before {
                let is_awaited = |job: &Job| !job.outcome.is_finished() && (job.is_prompt || Instant::now() < deadline);
                while self.running.last().is_some_and(is_awaited) {
                    sleep(POLL_PERIOD).await;
                }
            }
            let ended = self.running.iter().rposition(|job| job.outcome.is_finished());
            let prepared = match ended.map(|ended| self.running.remove(ended)) {
                None => None,
                Some(job) => match job.outcome.await.map_err(Error::internal)? {
                    Ok(prepared) => Some(prepared),
                    Err(error) => {
                        let why = format!("a migration has failed ({})", task.options.scrub(error));
                        review::lose(task, on.claim, &job.tables, &Loss::Reload(why)).await?;
                        continue;
                    }
                },
            };
            self.leave_behind(on).await?;
            return Ok(prepared);
        }
    }

    /// Starts a job for the tables that can be migrated, and one for those that must be copied.
    async fn begin(&mut self, on: &Worker<'_>) -> Result<()> {
        let Worker { task, upstream, claim, .. } = on;
        let source = task.current(&task.node.known_catalog())?.clone();
        let (busy, free): (Vec<_>, Vec<_>) = Followed::running(task)?
            .into_iter()
            .partition(|it| self.has(it.relation.lineage) || source.unsettled.contains_key(&it.relation.lineage));
        let known = Vec::from_iter(free.iter().map(|table| Known { table, is_saved: true }));
        let findings = review::compare(task, upstream, claim, &known, &Vec::from_iter(&busy)).await?;
        findings.lost.iter().for_each(|table| self.cancel(*table));
        self.settle_names(on, &findings).await?;

        let mut migrated = Vec::new();
        for table in Followed::running(task)?.into_iter().filter(|it| !self.has(it.relation.lineage)) {
            let Some(later) = findings.shapes.get(&table.shape.oid).cloned() else { continue };
            // An earlier release left the names of a migration that it gave up, though the upstream may have taken them back.
            let ours = &table.relation;
            let has_other_columns =
                !ours.schema.fields().iter().map(|it| it.name()).eq(later.columns.iter().map(|it| &it.name));
            let is_trusted = !source.unsettled.contains_key(&ours.lineage) && !findings.lost.contains(&later.oid);
            if findings.migrated.contains(&later.oid) || has_other_columns && is_trusted {
                migrated.push(Refit { table, later });
            }
        }
        // Rows that have expired by one rule may not have by the other.
        let has_new_expiry = |refit: &mut Refit| refit.target(&source).is_ok_and(|it| it.expiry.is_some());
        let expiring = Vec::from_iter(migrated.extract_if(.., has_new_expiry).map(|refit| refit.table));
        if !expiring.is_empty() {
            let loss = Loss::Reload("other columns have the names that expires_at uses".to_owned());
            review::lose(task, claim, &expiring, &loss).await?;
        }
        if !migrated.is_empty() {
            claim.confirm().await?;
            task.alter(|catalog, source| Refit::begin_all(catalog, source, &migrated)).await?;
        }
        self.add_newcomers(on, &findings.members).await?;

        let (catalog, running) = (task.node.known_catalog(), Followed::running(task)?);
        let source = task.current(&catalog)?;
        let is_unsettled = |it: &&Followed| source.unsettled.contains_key(&it.relation.lineage);
        let copied = running.iter().filter(is_unsettled).filter(|it| !self.has(it.relation.lineage));
        // One that waits for the upstream's open transactions, or for the right to read it, must not hold up one that need not.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for table in copied {
            let group = (may_read(&findings.members, table), !table.shape.needs_slot());
            groups.entry(group).or_default().push(table.clone());
        }
        for tables in groups.into_values() {
            for table in &tables {
                let why = &source.unsettled[&table.relation.lineage].why;
                tracing::info!(source = source.name, "{why}, so its table takes a new snapshot");
            }
            self.spawn(on, tables.clone(), Vec::new(), false, async move |helper| helper.copy(&tables).await);
        }
        migrated.retain(|refit| source.why_stopped(refit.table.relation.lineage).is_none());
        if !migrated.is_empty() {
            let (reading, until) = (task.node.read(None).await?, upstream.end_of_visible_commits().await?);
            for refit in &mut migrated {
                refit.table.relation = current(&catalog, refit.table.relation.lineage)?;
            }
            let tables = migrated.iter().map(|refit| refit.table.clone()).collect();
            let going_on = migrated.iter().filter(|refit| refit.goes_on(source)).cloned().collect();
            let statement = |refit: &Refit| refit.target(source)?.statement(&catalog);
            let is_prompt = migrated.iter().all(|refit| matches!(statement(refit), Ok(None)));
            let since = Lsn(self.position.load(SeqCst));
            self.spawn(on, tables, going_on, is_prompt, async move |helper| {
                let carried = Prepared::new(&helper.task, migrated, Filling::Carried(reading));
                let start = Start { since, seen: None, until };
                helper.with_missed_log(since, async { Ok(Prepared { start, ..carried.await? }) }).await
            });
        }
        Ok(())
    }

    /// Lets a dropped table's views follow one that is renamed into its place, and hands out the names that have become free.
    async fn settle_names(&mut self, on: &Worker<'_>, findings: &review::Findings) -> Result<()> {
        let members = &findings.members;
        let readable = Vec::from_iter(findings.shapes.values().filter(|it| members.get(&it.oid) == Some(&true)));
        let settle = |catalog: &mut Catalog, source: &mut Connector| {
            let freed = Followed::make_way(catalog, source, &readable, |id| members.contains_key(&id))?;
            Ok::<_, Error>((freed, names::rename_tables(catalog, source, &[])?))
        };
        let mut trial = Catalog::clone(&on.task.node.known_catalog());
        let mut source = Connector::clone(on.task.current(&trial)?);
        let (freed, has_renamed) = settle(&mut trial, &mut source)?;
        if freed.is_empty() && !has_renamed {
            return Ok(());
        }
        freed.into_iter().for_each(|table| self.cancel(table));
        on.claim.confirm().await?;
        on.task.alter(|catalog, source| settle(catalog, source).map(drop)).await
    }

    /// Makes a table for each published one that has none. One that can't be made, as for lack of columns, stays a newcomer.
    pub async fn add_newcomers(&mut self, on: &Worker<'_>, members: &review::Members) -> Result<()> {
        let Worker { task, upstream, claim, .. } = on;
        let catalog = task.node.known_catalog();
        let source = task.current(&catalog)?;
        let ours = HashSet::<_>::from_iter(Followed::all(&catalog, source)?.iter().map(|it| it.shape.oid));
        let new = Vec::from_iter(members.iter().filter(|(id, may)| **may && !ours.contains(id)).map(|(id, _)| *id));
        let mut shapes = if new.is_empty() { Vec::new() } else { upstream.shapes(&new).await? };
        let with = |catalog: &Catalog, source: &Connector, shape: &Shape| {
            let mut trial = (catalog.clone(), source.clone());
            Followed::add(&mut trial.0, &mut trial.1, shape, members).map(|_| trial)
        };
        let earlier = std::mem::take(&mut self.left_out);
        shapes.retain(|shape| {
            let Err(error) = with(&catalog, source, shape) else { return true };
            if !earlier.contains(&shape.oid) {
                tracing::warn!(source = source.name, %error, "a published table is left out");
            }
            self.left_out.insert(shape.oid);
            false
        });
        if !shapes.is_empty() {
            claim.confirm().await?;
            let add = |catalog: &mut Catalog, source: &mut Connector| {
                for shape in &shapes {
                    with(catalog, source, shape).into_iter().for_each(|added| (*catalog, *source) = added);
                }
                Ok(())
            };
            task.alter(add).await?;
        }
        self.considered = ours.into_iter().chain(shapes.iter().map(|shape| shape.oid)).collect();
        self.considered_beside = task.current(&task.node.known_catalog())?.tables().to_vec();
        Ok(())
    }

    fn spawn<F: Future<Output = Result<Prepared>> + Send + 'static>(
        &mut self,
        on: &Worker,
        tables: Vec<Followed>,
        going_on: Vec<Refit>,
        is_prompt: bool,
        work: impl FnOnce(Helper) -> F,
    ) {
        let hold = Hold { position: self.position.clone(), held: Arc::default() };
        hold.renew();
        let (server, claim, lanes) = (on.server.clone(), on.claim.clone(), self.lanes.clone());
        let helper = Helper { task: on.task.fork(), server, claim, hold: hold.clone(), lanes };
        let outcome = AbortOnDropHandle::new(tokio::spawn(Box::pin(work(helper))));
        self.running.push(Job { tables, going_on, is_prompt, hold, outcome });
    }

    /// No later position is written until this has committed, so no reader sees a table fall behind the others.
    async fn leave_behind(&self, on: &Worker<'_>) -> Result<()> {
        let note = |source: &mut Connector| {
            for Followed { relation, shape } in self.tables() {
                if source.tables().contains(&relation.lineage) && source.why_stopped(relation.lineage).is_none() {
                    let goes_on = self.going_on().any(|it| it.table.relation.lineage == relation.lineage);
                    let why = format!("{} was altered, and its migration has yet to end", shape.sql_name());
                    unsettle(source, relation.lineage, &why).is_behind |= !goes_on;
                }
            }
        };
        let known = on.task.current(&on.task.node.known_catalog())?.clone();
        let mut noted = Connector::clone(&known);
        note(&mut noted);
        if noted.unsettled == known.unsettled {
            return Ok(());
        }
        on.claim.confirm().await?;
        let commit = |_: &mut Catalog, source: &mut Connector| {
            note(source);
            Ok(())
        };
        on.task.alter(commit).await
    }
}

fn may_read(members: &review::Members, table: &Followed) -> bool {
    members.get(&table.shape.oid) != Some(&false)
}

/// What the stream works with.
#[derive(Clone, Copy)]
pub struct Worker<'a> {
    pub task: &'a Task,
    pub server: &'a Server,
    /// It is in no transaction.
    pub upstream: &'a Upstream,
    pub claim: &'a PositionClaim,
}

/// What a job works with.
struct Helper {
    task: Task,
    server: Server,
    claim: PositionClaim,
    hold: Hold,
    lanes: Arc<[Mutex<()>; 2 * LANES]>,
}

impl Helper {
    /// It goes on trying, and shows why it has to. It fails only if its tables are to be grouped anew.
    async fn copy(&self, group: &[Followed]) -> Result<Prepared> {
        let tables = &Vec::from_iter(group.iter().map(|it| it.relation.lineage));
        let [mut pause, max_pause] = RETRY_PAUSES;
        let first = if group.iter().any(|table| table.shape.needs_slot()) { 0 } else { LANES };
        loop {
            self.hold.release();
            let (taken, lane, _) = select_all(self.lanes[first..][..LANES].iter().map(|it| Box::pin(it.lock()))).await;
            let since = self.hold.renew();
            let Self { task, server, claim, .. } = self;
            let copied = Box::pin(snapshot::copy_some(task, server, claim, tables, since, first + lane));
            let error = match self.with_missed_log(since, copied).await {
                Ok(prepared) => return Ok(prepared),
                Err(error) => self.task.options.scrub(error),
            };
            self.hold.release();
            drop(taken);
            tracing::warn!(source = self.task.connector.name, %error, "the copy of a table has failed");
            self.claim.confirm().await?;
            let why = format!("{COPY_FAILED}: {}", error.in_full());
            let show = |_: &mut Catalog, source: &mut Connector| {
                let own = source.unsettled.iter_mut().filter(|(table, _)| tables.contains(table));
                own.for_each(|(_, unsettled)| unsettled.why.clone_from(&why));
                Ok(())
            };
            self.task.alter(show).await?;
            if error.sqlstate == SqlState::INSUFFICIENT_PRIVILEGE {
                let members = Upstream::connect(&self.server, &self.task.options).await?.members().await?;
                if group.iter().any(|table| may_read(&members, table) != may_read(&members, &group[0])) {
                    return Err(error);
                }
            }
            sleep(pause).await;
            pause = max_pause.min(2 * pause);
        }
    }

    /// If `prepare` takes long, its tables are also given the log `since` that position, so that little is left for the stream.
    async fn with_missed_log(&self, since: Lsn, prepare: impl Future<Output = Result<Prepared>>) -> Result<Prepared> {
        let Self { task, server, claim, hold, .. } = self;
        let mut prepare = std::pin::pin!(prepare);
        tokio::select! {
            prepared = &mut prepare => return prepared,
            () = sleep_until(Instant::now() + 2 * PATIENCE) => {}
        }
        let open = async {
            let publication = task.options.require("publication")?.to_owned();
            let (server, slot) = (server.clone(), slot_name(task.connector.id));
            let request = Request { server, slot, copies_slot: true, publication, start: since, confirmed: since };
            match in_time(Events::start(request, task.node.memory().limit_bytes())).await {
                Ok(events) => {
                    hold.release();
                    Ok(Some(events))
                }
                Err(error) => {
                    let error = task.options.scrub(error);
                    tracing::info!(%error, "all tables of a source will wait while some read the log that they have missed");
                    Ok::<_, Error>(None)
                }
            }
        };
        let (prepared, events) = futures::try_join!(prepare, open)?;
        let Some(events) = events else { return Ok(prepared) };
        let upstream = &Upstream::connect(server, &task.options).await?;
        Box::pin(stream::read_missed(Worker { task, server, upstream, claim }, events, prepared, hold)).await
    }
}
