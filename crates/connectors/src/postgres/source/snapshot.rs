//! Copies the publication's tables as of one place in the log, over several connections, and publishes them at one time.
//!
//! A temporary slot gives that place, with a snapshot that has exactly the commits before it. The source's own slot is older, and
//! is moved up to that place. The rows are a staged write: after a failure they are rolled back, and the next attempt takes a new
//! snapshot.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use node::{PositionClaim, PositionWriter, StagedWrite};
use pgwire_replication::Lsn;
use repr::{RelationId, Time};
use session::rewrite::Filling;
use sql::{Catalog, Connector, Error, Result, Source, SqlState, quote_identifier, quote_literal};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, block_in_place};

use super::dead_rows::DeadRows;
use super::drift::Drift;
use super::filter::{self, Filter};
use super::history::Commit;
use super::refit::{Prepared, Refit, Start};
use super::rows::Rows;
use super::shape::{Column, Shape};
use super::tables::{Followed, KEYS_CLASH, is_about_a_value};
use super::upstream::{Upstream, lsn, slot_name};
use super::{HISTORY, Replication, expired, history, snapshot_connections, stage_part};
use crate::postgres::connect::{Server, describe};
use crate::task::{Failure, Progress, Task};

/// A table is cut into pieces of so many pages, which is 16 MiB.
const PAGES_A_PIECE: i64 = 2048;
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = '10s'";
/// What a [`select`] fails with once its table has another name.
const NO_SUCH_NAME: [&str; 3] = ["3F000", "42704", "42P01"];
const WRITES_AT_ONCE: usize = 4;
const REPORT_PERIOD: Duration = Duration::from_millis(500);

/// A table, and its filter of rows.
type Published = (Shape, Option<String>);
/// A `COPY` of some of the rows of the table at this position.
type Piece = (usize, String);
/// Some rows of the table at this position, or why our types can't hold them.
type Part = (usize, Result<RecordBatch>);

#[derive(Default)]
struct Counts {
    pieces: AtomicU64,
    pieces_read: AtomicU64,
    rows: AtomicU64,
}

pub async fn take(task: &Task, server: &Server, writer: &mut PositionWriter) -> Result<(), Failure> {
    let counts = Arc::new(Counts::default());
    let probe = Upstream::connect(server, &task.options).await?;
    let mut copy = std::pin::pin!(probe.while_alive(Box::pin(copy_all(task, server, writer, &counts))));
    let (behind_since, mut reported) = (Some(SystemTime::now()), 0);
    loop {
        let outcome = tokio::time::timeout(REPORT_PERIOD, &mut copy).await;
        let rows = counts.rows.load(Relaxed);
        let position = match counts.pieces.load(Relaxed) {
            0 => "waiting for the transactions that are open in PostgreSQL".to_owned(),
            pieces => format!("{rows} rows, {}%", 100 * counts.pieces_read.load(Relaxed) / pieces),
        };
        if !matches!(outcome, Ok(Err(_))) {
            let records = rows - std::mem::replace(&mut reported, rows);
            task.report_attempt(Progress { state: "snapshotting", position, behind_since, records });
        }
        if let Ok(outcome) = outcome {
            return outcome;
        }
    }
}

async fn copy_all(
    task: &Task,
    server: &Server,
    writer: &mut PositionWriter,
    counts: &Arc<Counts>,
) -> Result<(), Failure> {
    let connect = |_| Upstream::connect(server, &task.options);
    let connections = try_join_all((0..snapshot_connections(&task.options)?).map(connect)).await?;
    let first = &connections[0];
    first.check_publication().await?.map_err(Failure::Stop)?;
    if task.connector.is_from_backup {
        let unsure = Error::new(SqlState::new(b"55000"), "the source was in a backup before it had its snapshot");
        return Err(Failure::Stop(unsure.with_hint("ALTER SOURCE ... RELOAD takes one, with a slot of its own.")));
    }
    // It is in no transaction, and so sees the catalog as it is now.
    let outside = Upstream::connect(server, &task.options).await?;
    outside.fence(task.connector.id).await?;
    writer.confirm_claim().await?;
    task.current(&*task.node.catalog().await?)?;
    let slot = slot_name(task.connector.id);
    keep_log(&outside, &slot).await?;
    let mut dead = DeadRows::noted(&task.connector);
    let began = task.node.read(None).await?.time();
    let (start, history, published) = loop {
        let (start, history) = share_snapshot(server, &connections, &lane_slot(task, 0)).await?;
        let published = first.published().await?;
        let shapes = Vec::from_iter(published.iter().map(|(shape, _)| shape));
        let now = dead.count_again(&outside, &shapes).await?;
        let before = std::mem::replace(&mut dead, now);
        // Otherwise they may be of a change that came after the snapshot.
        if !dead.may_have_grown(&before) {
            break (start, history, published);
        }
        try_join_all(connections.iter().map(|connection| connection.execute("ROLLBACK"))).await?;
    };
    let (claim, run) = (&writer.held_claim(), outside.run().await?);
    let make_ready = |catalog: &mut Catalog, source: &mut Connector| {
        if source.notes.get(history::RUN) != Some(&run) {
            Followed::forget_ids(catalog, source)?;
        }
        let shapes = Vec::from_iter(published.iter().map(|(shape, _)| shape));
        Followed::make_way(catalog, source, &shapes, |id| shapes.iter().any(|it| it.oid == id)).map(drop)
    };
    claim.confirm().await?;
    task.alter(make_ready).await?;
    let copying = Copying { task, claim, outside: &outside, published: &published, began, chosen: None };
    let mut prepared = copying.run(connections, counts).await?;
    let staged = prepared.staged.take().ok_or_else(|| Error::internal("a snapshot has not been staged"))?;
    // Only this connection can tell that the roots were left alone meanwhile. If they weren't, the first review excuses no row.
    let shapes = Vec::from_iter(published.iter().map(|(shape, _)| shape));
    let now = dead.count_again(&outside, &shapes).await?;
    let dead = if now.may_have_grown(&dead) { DeadRows::default() } else { now };
    // After a crash the slot may be back where it is now. Unless we know what lies between, that costs another snapshot.
    let quiet_since = outside.quiet_since(&slot, start).await.ok().flatten().unwrap_or(start);
    outside.advance_slot(&slot, start).await?;
    let note = |source: &mut Connector| {
        source.notes.extend([(HISTORY.to_owned(), history.clone()), (history::RUN.to_owned(), run.clone())]);
        source.notes.retain(|name, _| !name.starts_with(filter::NOTE_PREFIX) && name != history::MIGRATED);
        dead.save(source)
    };
    Ok(prepared.publish(task, writer, history::position(start, Commit::any_before(quiet_since)), &staged, note).await?)
}

/// Copies the `chosen` tables, while the source goes on from the position `since`.
///
/// Any snapshot will do for that, since the log names each transaction, and so the ones that the snapshot has seen can be left out.
/// All that committed before the position are among them. So it waits for no open transaction, unless the log may lack a part of one.
pub async fn copy_some(
    task: &Task,
    server: &Server,
    claim: &PositionClaim,
    chosen: &[RelationId],
    since: Lsn,
    lane: usize,
) -> Result<Prepared> {
    let began = task.node.read(None).await?.time();
    let connect = |_| Upstream::connect(server, &task.options);
    let mut connections = try_join_all((0..snapshot_connections(&task.options)? + 1).map(connect)).await?;
    let outside = connections.pop().ok_or_else(|| Error::internal("there is no connection"))?;
    let mut tables = Followed::running(task)?;
    tables.retain(|table| chosen.contains(&table.relation.lineage));
    let copy = async {
        // A standby does not say which transactions its snapshots see.
        let mut needs_slot = tables.iter().any(|table| table.shape.needs_slot()) || outside.is_standby().await?;
        let (start, published) = loop {
            let start = match needs_slot {
                true => Start::at(share_snapshot(server, &connections, &lane_slot(task, lane)).await?.0),
                false => share_present(&connections, &outside, since).await?,
            };
            let (members, published) = (connections[0].members().await?, connections[0].published().await?);
            let now = |table: &Followed| published.iter().map(|(shape, _)| shape).find(|it| it.oid == table.shape.oid);
            if let Some(table) = tables.iter().find(|it| members.contains_key(&it.shape.oid) && now(it).is_none()) {
                return Err(altered_meanwhile(&table.shape));
            } else if needs_slot || tables.iter().all(|it| now(it).is_some_and(|now| it.shape.is_published_as(now))) {
                break (start, published);
            }
            try_join_all(connections.iter().map(|connection| connection.execute("ROLLBACK"))).await?;
            needs_slot = true;
        };
        let (outside, published) = (&outside, &published[..]);
        let copying = Copying { task, claim, outside, published, began, chosen: Some(chosen) };
        Ok(Prepared { start, ..copying.run(connections, &Arc::default()).await? })
    };
    outside.while_alive(copy).await
}

/// Copies tables from a snapshot that some connections share.
struct Copying<'a> {
    task: &'a Task,
    claim: &'a PositionClaim,
    /// It is in no transaction, and so sees the catalog as it is now.
    outside: &'a Upstream,
    /// As the snapshot has them.
    published: &'a [Published],
    /// A time before the snapshot. Rows that had expired by then are left out.
    began: Time,
    /// `None` stands for all that are published.
    chosen: Option<&'a [RelationId]>,
}

impl Copying<'_> {
    async fn run(&self, connections: Vec<Upstream>, counts: &Arc<Counts>) -> Result<Prepared> {
        let Self { task, claim, outside, .. } = self;
        let paired = |catalog: &Catalog| self.pairs(catalog, task.current(catalog)?);
        let ours = paired(&task.node.known_catalog())?;
        let is_ours =
            |shape: &Shape| ours.iter().any(|(_, refit)| refit.as_ref().is_some_and(|it| it.later.oid == shape.oid));
        let published =
            Vec::from_iter(self.published.iter().filter(|(it, _)| self.chosen.is_none() || is_ours(it)).cloned());
        lock_unchanged(&connections, outside, &published).await?;

        claim.confirm().await?;
        task.alter(|catalog, source| self.prepare_tables(catalog, source)).await?;
        let refits = paired(&task.node.known_catalog())?.into_iter().filter_map(|(_, refit)| refit).collect();
        let mut prepared = Prepared::new(task, refits, Filling::Empty).await?;
        let mut pieces = VecDeque::new();
        for (position, Followed { shape, .. }) in prepared.tables.iter().enumerate() {
            let filter = published.iter().find(|(it, _)| it.oid == shape.oid).and_then(|(_, filter)| filter.as_deref());
            if let Some(condition) = filter {
                prepared.filters.push(Filter::note(&connections[0], shape, condition).await?);
            }
            pieces.extend(cut(&connections[0], shape, filter).await?.into_iter().map(|copy| (position, copy)));
        }
        counts.pieces.store(pieces.len().max(1) as u64, Relaxed);

        let tables = &prepared.tables;
        let ids = Vec::from_iter(tables.iter().map(|table| table.relation.id));
        let staged = task.node.stage(&ids, task.permission()).await?;
        try_join_all(tables.iter().map(|table| staged.truncate(&table.relation))).await?;
        let refusals = copy_pieces(connections, pieces, tables, &staged, self.began, counts).await?;
        check_printed_alike(outside, &published).await?;
        let refused = refusals.into_iter().map(|(table, why)| (tables[table].shape.oid, why.message)).collect();
        Ok(Prepared { staged: Some(staged), refused, ..prepared })
    }

    /// Each of our chosen tables, with the published one that it is to follow: the same as so far, or else the one with its name.
    fn pairs(&self, catalog: &Catalog, source: &Connector) -> Result<Vec<(Followed, Option<Refit>)>> {
        let mut all = Followed::all(catalog, source)?;
        // Several stopped ones may have followed tables of one name.
        all.sort_by_key(|table| source.why_stopped(table.relation.lineage).is_some());
        let mut free = Vec::from_iter(self.published.iter().map(|(shape, _)| shape));
        let mut take = |is_it: &dyn Fn(&Shape) -> bool| free.iter().position(|it| is_it(it)).map(|at| free.remove(at));
        let same = Vec::from_iter(all.iter().map(|table| take(&|it| it.oid == table.shape.oid)));
        let pairs = all.into_iter().zip(same).map(|(table, same)| {
            let later = same.or_else(|| take(&|it| (&it.schema, &it.name) == (&table.shape.schema, &table.shape.name)));
            let refit = later.map(|it| Refit { table: table.clone(), later: it.clone() });
            (table, refit)
        });
        let is_chosen = |table: &Followed| {
            let lineage = table.relation.lineage;
            self.chosen.is_none_or(|chosen| chosen.contains(&lineage) && source.why_stopped(lineage).is_none())
        };
        Ok(pairs.filter(|(table, _)| is_chosen(table)).collect())
    }

    /// Leaves running exactly those of our chosen tables that can fit a published one, and makes those that are missing.
    fn prepare_tables(&self, catalog: &mut Catalog, source: &mut Connector) -> Result<()> {
        let mut refits = Vec::new();
        for (table, refit) in self.pairs(catalog, source)? {
            match refit {
                Some(_) => table.revive(source),
                None if self.chosen.is_some() => table.drop_or_stop(catalog, source, "it is not in the publication")?,
                None => table.stop(source, "it is not in the publication"),
            }
            refits.extend(refit);
        }
        Refit::begin_all(catalog, source, &refits)?;
        for (shape, _) in self.published.iter().filter(|_| self.chosen.is_none()) {
            if refits.iter().all(|refit| refit.later.oid != shape.oid) {
                Followed::create(catalog, source, shape)?;
            }
        }
        Ok(())
    }
}

/// Makes sure that the source's slot keeps the log from now on.
async fn keep_log(upstream: &Upstream, slot: &str) -> Result<()> {
    upstream.release_slot(slot).await?;
    match upstream.slot(slot).await? {
        Some(existing) if !existing.is_invalid && existing.confirmed.is_some() => return Ok(()),
        Some(_) => upstream.drop_slot(slot).await?,
        None => {}
    }
    upstream.create_slot(slot).await
}

/// The temporary slot of the copy in a [lane](super::jobs), so that each ends what its last one has left.
fn lane_slot(task: &Task, lane: usize) -> String {
    format!("deltrie_snapshot_{:016x}_{lane}", task.connector.id)
}

/// Begins a transaction on each connection, all with one snapshot. Gives its place in the log, and the name of that log.
async fn share_snapshot(server: &Server, connections: &[Upstream], slot: &str) -> Result<(Lsn, String)> {
    // A sender that waits for the open transactions does not notice that its connection has been closed.
    connections[0].release_slot(slot).await?;
    let is_standby = connections[0].is_standby().await?;
    let mut replication = Replication::connect(server).await?;
    let (history, _) = history::identify(&mut replication).await?;
    let create = format!("CREATE_REPLICATION_SLOT {slot} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')");
    let answer = replication.command(&create).await?;
    let text = |column: usize| {
        let text = answer.get(column).filter(|text| !text.is_empty());
        text.ok_or_else(|| Error::new(SqlState::PROTOCOL_VIOLATION, "PostgreSQL has exported no snapshot"))
    };
    import(connections, text(2)?).await?;
    replication.command(&format!("DROP_REPLICATION_SLOT {slot}")).await?;
    Ok((lsn(text(1)?)?, history::to_remember(&history, is_standby)))
}

/// The same with an ordinary snapshot, for tables that have what committed before `since`.
async fn share_present(connections: &[Upstream], outside: &Upstream, since: Lsn) -> Result<Start> {
    connections[0].execute(BEGIN).await?;
    let name: String = connections[0].ask_for_one("SELECT pg_export_snapshot()", "").await?.get(0);
    let seen = Some(Arc::new(connections[0].check_publication().await??));
    import(&connections[1..], &name).await?;
    Ok(Start { since, seen, until: outside.end_of_visible_commits().await? })
}

/// Either of those. A standby does not say which transactions its snapshots see.
pub async fn share_since(server: &Server, connections: &[Upstream], outside: &Upstream, since: Lsn) -> Result<Start> {
    let slot = format!("deltrie_snapshot_{:016x}", rand::random::<u64>());
    match outside.is_standby().await? {
        true => Ok(Start::at(share_snapshot(server, connections, &slot).await?.0)),
        false => share_present(connections, outside, since).await,
    }
}

async fn import(connections: &[Upstream], snapshot: &str) -> Result<()> {
    let begin = format!("{BEGIN}; SET TRANSACTION SNAPSHOT {}", quote_literal(snapshot));
    try_join_all(connections.iter().map(|connection| connection.execute(&begin))).await.map(drop)
}

/// Keeps most DDL off the tables. One that has been rewritten, truncated or detached since the snapshot looks empty in it.
pub async fn lock_unchanged(connections: &[Upstream], outside: &Upstream, published: &[Published]) -> Result<()> {
    let read_nothing = |(shape, _): &(Shape, _)| format!("{} LIMIT 0;", select(shape, None));
    let statements = String::from_iter(published.iter().map(read_nothing));
    try_join_all(connections.iter().map(|connection| connection.execute(&statements))).await?;
    let is_as_good = |old: &Shape, new: &Shape| {
        old.files == new.files && old.is_read_alike_in(new) && !matches!(old.drift(new), Drift::Lost(_))
    };
    check_unchanged(outside, published, is_as_good).await
}

/// No lock keeps a type from being altered, and values are printed by the catalog as it is, not as it was.
pub async fn check_printed_alike(outside: &Upstream, published: &[Published]) -> Result<()> {
    let prints_alike = |(old, new): (&Column, &Column)| {
        let enums = old.enum_type.as_ref().zip(new.enum_type.as_ref());
        old.version != new.version || old.facts == new.facts && enums.is_none_or(|(old, new)| old.is_untouched_in(new))
    };
    check_unchanged(outside, published, |old, new| old.columns.iter().zip(&new.columns).all(prints_alike)).await
}

/// Fails unless each table's shape in the snapshot `is_as_good` as the one that it has now.
async fn check_unchanged(
    outside: &Upstream,
    published: &[Published],
    is_as_good: impl Fn(&Shape, &Shape) -> bool,
) -> Result<()> {
    let now = outside.shapes(&Vec::from_iter(published.iter().map(|(shape, _)| shape.oid))).await?;
    let now = HashMap::<_, _>::from_iter(now.iter().map(|shape| (shape.oid, shape)));
    let is_changed = |old: &&Shape| !now.get(&old.oid).is_some_and(|new| old == new || is_as_good(old, new));
    let Some(changed) = published.iter().map(|(shape, _)| shape).find(is_changed) else { return Ok(()) };
    Err(altered_meanwhile(changed))
}

fn altered_meanwhile(table: &Shape) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, format!("{} was altered during the snapshot", table.sql_name()))
}

/// The published rows and columns. It ends in a condition.
///
/// No lock keeps a schema from being renamed, and a name is looked up in the catalog as it is now. So the statement asks for a
/// setting that does not exist, and fails, if the name has passed to another table. The planner does away with that otherwise.
pub fn select(shape: &Shape, filter: Option<&str>) -> String {
    let columns = Vec::from_iter(shape.columns.iter().map(|column| quote_identifier(&column.name))).join(", ");
    let only = if shape.is_partitioned { "" } else { "ONLY " };
    let (name, id, filter) = (shape.sql_name(), shape.oid, filter.unwrap_or("true"));
    let is_it = format!("{}::regclass = '{id}'::regclass", quote_literal(&name));
    let guard = format!("CASE WHEN {is_it} THEN true ELSE current_setting('deltrie.table_was_renamed')::bool END");
    format!("SELECT {columns} FROM {only}{name} WHERE {guard} AND ({filter})")
}

/// Statements that together copy each row once. A range of pages applies to each of a table's partitions.
async fn cut(upstream: &Upstream, shape: &Shape, filter: Option<&str>) -> Result<Vec<String>> {
    let query = "SELECT coalesce(max(pg_relation_size(id)), 0) / current_setting('block_size')::int \
        FROM unnest(string_to_array($1, ',')::oid[]) id";
    let leaves = Vec::from_iter(shape.files.iter().map(|(table, _)| table.to_string())).join(",");
    let pages: i64 = upstream.ask(query, &leaves).await?.first().map_or(0, |row| row.get(0));
    // A partition that is attached meanwhile would be read too.
    let own = if shape.is_partitioned { format!(" AND tableoid = ANY ('{{{leaves}}}')") } else { String::new() };
    let all = select(shape, filter) + &own;
    let copy = |first: i64| {
        let end = first + PAGES_A_PIECE;
        let before_end = if end < pages { format!(" AND ctid < '({end},0)'") } else { String::new() };
        format!("COPY ({all} AND ctid >= '({first},0)'{before_end}) TO STDOUT")
    };
    Ok((0..pages.max(1)).step_by(PAGES_A_PIECE as usize).map(copy).collect())
}

/// Gives the tables that have a value which ours can't hold.
async fn copy_pieces(
    connections: Vec<Upstream>,
    pieces: VecDeque<Piece>,
    tables: &[Followed],
    staged: &StagedWrite,
    began: Time,
    counts: &Arc<Counts>,
) -> Result<Vec<(usize, Error)>> {
    let (sender, mut parts) = mpsc::channel(1);
    let reader = Reader {
        pieces: Arc::new(Mutex::new(pieces)),
        tables: tables.into(),
        part_bytes: staged.part_bytes(),
        began,
        parts: sender,
        counts: counts.clone(),
    };
    let mut readers = JoinSet::from_iter(connections.into_iter().map(|upstream| reader.clone().read(upstream)));
    drop(reader);
    let read = async {
        while let Some(outcome) = readers.join_next().await {
            outcome.map_err(Error::internal)??;
        }
        Ok(())
    };
    let write = |(table, rows): Part| async move {
        let Followed { relation, shape } = &tables[table];
        let written = async {
            let part = vec![(relation.clone(), rows?)];
            if !shape.has_loose_key() {
                return stage_part(|| staged.write(part.clone())).await;
            }
            stage_part(|| staged.insert(part.clone())).await.map_err(|error| match error.sqlstate.as_str() {
                "23505" => Error::new(error.sqlstate, KEYS_CLASH),
                _ => error,
            })
        };
        match written.await {
            Ok(()) => Ok(None),
            Err(error) if is_about_a_value(&error) => Ok(Some((table, error))),
            Err(error) => Err(error),
        }
    };
    let written =
        futures::stream::poll_fn(|context| parts.poll_recv(context)).map(write).buffer_unordered(WRITES_AT_ONCE);
    let refusals = written.try_filter_map(|refusal| std::future::ready(Ok(refusal))).try_collect();
    Ok(futures::try_join!(read, refusals)?.1)
}

#[derive(Clone)]
struct Reader {
    pieces: Arc<Mutex<VecDeque<Piece>>>,
    tables: Arc<[Followed]>,
    part_bytes: usize,
    began: Time,
    parts: mpsc::Sender<Part>,
    counts: Arc<Counts>,
}

impl Reader {
    /// Copies pieces until none is left.
    async fn read(self, upstream: Upstream) -> Result<()> {
        // Otherwise a table with a stale estimate may be scanned whole for each of its pieces.
        upstream
            .execute("SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0; SAVEPOINT s")
            .await?;
        let next = || self.pieces.lock().ok()?.pop_front();
        while let Some((table, copy)) = next() {
            match self.copy(&upstream, table, &copy).await {
                // The server can't print a value, for example in UTF-8.
                Err(error) if error.sqlstate.as_str().starts_with("22") => {
                    upstream.execute("ROLLBACK TO s").await?;
                    self.parts.send((table, Err(error))).await.map_err(Error::internal)?;
                }
                Err(error) if NO_SUCH_NAME.contains(&error.sqlstate.as_str()) => {
                    return Err(altered_meanwhile(&self.tables[table].shape));
                }
                outcome => outcome?,
            }
            self.counts.pieces_read.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    async fn copy(&self, upstream: &Upstream, table: usize, statement: &str) -> Result<()> {
        let mut rows = Rows::new(&self.tables[table].relation);
        let mut lines = std::pin::pin!(upstream.client.copy_out(statement).await.map_err(|error| describe(&error))?);
        while let Some(line) = lines.try_next().await.map_err(|error| describe(&error))? {
            rows.push_copied(&line)?;
            if rows.size_bytes() >= self.part_bytes {
                self.send(table, &mut rows).await?;
            }
        }
        self.send(table, &mut rows).await
    }

    async fn send(&self, table: usize, rows: &mut Rows) -> Result<()> {
        if rows.len() == 0 {
            return Ok(());
        }
        self.counts.rows.fetch_add(rows.len() as u64, Relaxed);
        let batch = block_in_place(|| rows.take().and_then(|it| expired::leave_out(&it.table, it.signed, self.began)));
        if batch.as_ref().is_ok_and(|batch| batch.num_rows() == 0) {
            return Ok(());
        }
        self.parts.send((table, batch)).await.map_err(Error::internal)
    }
}
