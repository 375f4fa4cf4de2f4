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
use node::{PositionWriter, StagedWrite};
use pgwire_replication::Lsn;
use session::rewrite::Filling;
use sql::{Catalog, Connector, Error, Result, SqlState, Unreadable, quote_identifier, quote_literal};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, block_in_place};

use super::dead_rows::DeadRows;
use super::drift::Drift;
use super::filter::{self, Filter};
use super::history::Commit;
use super::rows::Rows;
use super::shape::{Column, Shape};
use super::tables::{Followed, KEYS_CLASH, add_enums, is_about_a_value};
use super::upstream::{Upstream, lsn, slot_name};
use super::widen::Widening;
use super::{HISTORY, Replication, history, snapshot_connections, stage_part};
use crate::postgres::connect::{Server, describe};
use crate::task::{Failure, Progress, Task};

/// A table is cut into pieces of so many pages, which is 16 MiB.
const PAGES_A_PIECE: i64 = 2048;
const WRITES_AT_ONCE: usize = 4;
const REPORT_PERIOD: Duration = Duration::from_millis(500);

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
    let (start, history, published) = loop {
        let (start, history) = share_snapshot(server, &connections).await?;
        let published = first.published().await?;
        let shapes = Vec::from_iter(published.iter().map(|(shape, _)| shape));
        let now = dead.count_again(&outside, &shapes).await?;
        let before = std::mem::replace(&mut dead, now);
        // Otherwise they may be of a change that came after the snapshot.
        if dead.doubt(&before).is_none() {
            break (start, history, published);
        }
        try_join_all(connections.iter().map(|connection| connection.execute("ROLLBACK"))).await?;
    };
    lock(&connections, &published).await?;
    check_unchanged(&outside, &published, |old, new| {
        old.files == new.files && !matches!(old.drift(new), Drift::Lost(_))
    })
    .await?;

    task.alter(|catalog, source| prepare_tables(catalog, source, &published)).await?;
    let widened = |table: Followed| {
        let (shape, _) = same_name(&published, &table)?;
        (shape.columns.len() > table.shape.columns.len()).then(|| (table, shape.clone()))
    };
    let widened = Followed::running(task)?.into_iter().filter_map(widened).collect();
    let widening = Widening::begin(task, widened, Filling::Empty).await?;
    let mut tables = widening.running(task)?;
    let (mut pieces, mut filters) = (VecDeque::new(), Vec::new());
    for (position, table) in tables.iter_mut().enumerate() {
        let (shape, filter) =
            same_name(&published, table).ok_or_else(|| Error::internal("a table is not published"))?;
        table.shape = shape.clone();
        if let Some(condition) = filter {
            filters.push(Filter::note(first, shape, condition).await?);
        }
        pieces.extend(cut(first, &table.shape, filter.as_deref()).await?.into_iter().map(|copy| (position, copy)));
    }
    counts.pieces.store(pieces.len().max(1) as u64, Relaxed);

    let ids = Vec::from_iter(tables.iter().map(|table| table.relation.id));
    let staged = task.node.stage(&ids, task.permission()).await?;
    try_join_all(tables.iter().map(|table| staged.truncate(&table.relation))).await?;
    let refusals = copy_pieces(connections, pieces, &tables, &staged, counts).await?;
    // No lock keeps a type from being altered, and values are printed by the catalog as it is, not as it was.
    let prints_alike = |(old, new): (&Column, &Column)| {
        let enums = old.enum_type.as_ref().zip(new.enum_type.as_ref());
        old.version != new.version || old.facts == new.facts && enums.is_none_or(|(old, new)| old.is_untouched_in(new))
    };
    check_unchanged(&outside, &published, |old, new| old.columns.iter().zip(&new.columns).all(prints_alike)).await?;
    // Only this connection can tell that the roots were left alone meanwhile. If they weren't, the first review excuses no row.
    let shapes = Vec::from_iter(published.iter().map(|(shape, _)| shape));
    let now = dead.count_again(&outside, &shapes).await?;
    let dead = if now.doubt(&dead).is_none() { now } else { DeadRows::default() };
    // After a crash the slot may be back where it is now. Unless we know what lies between, that costs another snapshot.
    let quiet_since = outside.quiet_since(&slot, start).await.ok().flatten().unwrap_or(start);
    outside.advance_slot(&slot, start).await?;
    let note = |source: &mut Connector| {
        source.notes.insert(HISTORY.to_owned(), history.clone());
        source.notes.retain(|name, _| !name.starts_with(filter::NOTE_PREFIX));
        source.notes.extend(filters.clone());
        dead.save(source)?;
        refusals.iter().for_each(|(table, why)| tables[*table].stop(source, &why.message));
        tables.iter().try_for_each(|table| table.save(source))
    };
    Ok(widening.publish(task, writer, history::position(start, Commit::any_before(quiet_since)), &staged, note).await?)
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

/// Begins a transaction on each connection, all with one snapshot. Gives its place in the log, and the name of that log.
async fn share_snapshot(server: &Server, connections: &[Upstream]) -> Result<(Lsn, String)> {
    let is_standby = connections[0].is_standby().await?;
    let mut replication = Replication::connect(server).await?;
    let (history, _) = history::identify(&mut replication).await?;
    let slot = format!("deltrie_snapshot_{:016x}", rand::random::<u64>());
    let create = format!("CREATE_REPLICATION_SLOT {slot} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')");
    let answer = replication.command(&create).await?;
    let text = |column: usize| {
        let text = answer.get(column).filter(|text| !text.is_empty());
        text.ok_or_else(|| Error::new(SqlState::PROTOCOL_VIOLATION, "PostgreSQL has exported no snapshot"))
    };
    let begin = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT {}; SET LOCAL lock_timeout = '10s'",
        quote_literal(text(2)?)
    );
    try_join_all(connections.iter().map(|connection| connection.execute(&begin))).await?;
    replication.command(&format!("DROP_REPLICATION_SLOT {slot}")).await?;
    Ok((lsn(text(1)?)?, history::to_remember(&history, is_standby)))
}

/// Keeps most DDL off the tables. One that has been rewritten, truncated or detached since the snapshot looks empty in it.
async fn lock(connections: &[Upstream], published: &[(Shape, Option<String>)]) -> Result<()> {
    let read_nothing = |(shape, _): &(Shape, _)| format!("{} LIMIT 0;", select(shape, None));
    let statements = String::from_iter(published.iter().map(read_nothing));
    try_join_all(connections.iter().map(|connection| connection.execute(&statements))).await.map(drop)
}

/// Fails unless each table's shape in the snapshot `is_as_good` as the one that it has now.
async fn check_unchanged(
    outside: &Upstream,
    published: &[(Shape, Option<String>)],
    is_as_good: impl Fn(&Shape, &Shape) -> bool,
) -> Result<()> {
    let now = outside.shapes(&Vec::from_iter(published.iter().map(|(shape, _)| shape.oid))).await?;
    let now = HashMap::<_, _>::from_iter(now.iter().map(|shape| (shape.oid, shape)));
    let is_changed = |old: &&Shape| !now.get(&old.oid).is_some_and(|new| old == new || is_as_good(old, new));
    let Some(changed) = published.iter().map(|(shape, _)| shape).find(is_changed) else { return Ok(()) };
    Err(Error::new(SqlState::SERIALIZATION_FAILURE, format!("{} was altered during the snapshot", changed.sql_name())))
}

/// By name, since a database that was restored from a dump has other ids.
fn same_name<'a>(published: &'a [(Shape, Option<String>)], table: &Followed) -> Option<&'a (Shape, Option<String>)> {
    published.iter().find(|(shape, _)| (&shape.schema, &shape.name) == (&table.shape.schema, &table.shape.name))
}

/// Leaves running exactly those of our tables that fit a published one, and makes those that are missing.
fn prepare_tables(catalog: &mut Catalog, source: &mut Connector, published: &[(Shape, Option<String>)]) -> Result<()> {
    let existing = Followed::all(catalog, source)?;
    for table in &existing {
        let gone = || Some("it is not in the publication".to_owned());
        let misfit = |(shape, _): &(Shape, _)| {
            table.shape.misfit(shape).or_else(|| Some(add_enums(catalog, &source.name, shape).err()?.message))
        };
        match same_name(published, table).map_or_else(gone, misfit) {
            Some(why) => table.stop(source, &why),
            None if source.why_stopped(table.relation.lineage).is_some() => {
                source.unreadable.insert(table.relation.lineage, Unreadable::Loading);
            }
            None => {}
        }
    }
    for one in published.chunks(1).filter(|one| !existing.iter().any(|table| same_name(one, table).is_some())) {
        Followed::create(catalog, source, &one[0].0)?;
    }
    Ok(())
}

/// The published rows and columns. It ends in a condition.
pub fn select(shape: &Shape, filter: Option<&str>) -> String {
    let columns = Vec::from_iter(shape.columns.iter().map(|column| quote_identifier(&column.name))).join(", ");
    let only = if shape.is_partitioned { "" } else { "ONLY " };
    format!("SELECT {columns} FROM {only}{} WHERE ({})", shape.sql_name(), filter.unwrap_or("true"))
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
    counts: &Arc<Counts>,
) -> Result<Vec<(usize, Error)>> {
    let (sender, mut parts) = mpsc::channel(1);
    let reader = Reader {
        pieces: Arc::new(Mutex::new(pieces)),
        tables: tables.into(),
        part_bytes: staged.part_bytes(),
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
        let batch = block_in_place(|| rows.take()).map(|taken| taken.signed);
        self.parts.send((table, batch)).await.map_err(Error::internal)
    }
}
