//! What a source asks of its upstream outside the log: its settings, its publication and its slot.
//!
//! A source has one slot, named after its id, for as long as it exists. The slot is never confirmed past our position, so one
//! that is ahead of it, or gone, means that changes are lost.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pgwire_replication::Lsn;
use sql::{Error, Result, SqlState};
use tokio::sync::{Mutex, OnceCell};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Row, Statement};

use super::pgoutput::{Oid, Xid};
use super::shape::Shape;
use crate::options::Options;
use crate::postgres::connect::{CONNECTION_FAILURE, Server};
use crate::postgres::describe;

pub const NOT_READY: SqlState = SqlState::new(b"55000");
const MIN_VERSION: i32 = 150_000;
/// For a question about the catalog.
const ANSWER_TIME_LIMIT: Duration = Duration::from_secs(30);
const MAX_PEEKED_BYTES: u64 = 16 << 20;
const PROBE_PERIOD: Duration = Duration::from_secs(2);
const POLL_PERIOD: Duration = Duration::from_millis(5);
const RELEASE_TIME_LIMIT_MS: u32 = 5_000;

pub struct Upstream {
    pub client: Client,
    pub publication: String,
    /// It takes much longer to plan than to run.
    shapes: OnceCell<Statement>,
    members: OnceCell<Statement>,
    /// With the tables that it watches.
    stamp: Mutex<Option<(BTreeSet<Oid>, Statement)>>,
}

pub struct Slot {
    /// `None` while it is being created.
    pub confirmed: Option<Lsn>,
    /// Whether the server has removed log that it needs.
    pub is_invalid: bool,
    pub is_active: bool,
}

/// How far the upstream had come just before a look at its catalog.
pub struct Horizon {
    /// How far its log had been written.
    pub log_end: Lsn,
    /// No transaction from this one on had ended.
    first_unended: Xid,
    /// Nor had these. One whose commit is in the log counts until others can see it, which may wait for a standby.
    unended: Vec<Xid>,
}

impl Horizon {
    pub fn has_ended(&self, xid: Xid) -> bool {
        (xid.wrapping_sub(self.first_unended) as i32) < 0 && !self.unended.contains(&xid)
    }

    /// Whether `xid` is `first` or began after it, and before the horizon. Very old ids have wrapped around.
    pub fn is_since(&self, first: Xid, xid: Xid) -> bool {
        xid.wrapping_sub(first) < self.first_unended.wrapping_sub(first) && self.has_ended(first)
    }
}

pub fn slot_name(source: u64) -> String {
    format!("deltrie_{source:016x}")
}

impl Upstream {
    pub async fn connect(server: &Server, options: &Options) -> Result<Self> {
        let upstream = Self {
            client: server.connect().await?,
            publication: options.require("publication")?.to_owned(),
            shapes: OnceCell::new(),
            members: OnceCell::new(),
            stamp: Mutex::default(),
        };
        // Row security then refuses a snapshot, instead of hiding rows that the log would show.
        let settings = "SET search_path = pg_catalog; SET row_security = off; SET lock_timeout = 0; SET jit = off; \
            SET plan_cache_mode = force_generic_plan";
        in_time(upstream.execute(settings)).await?;
        Ok(upstream)
    }

    /// It may take as long as it likes.
    pub async fn execute(&self, statements: &str) -> Result<()> {
        self.client.batch_execute(statements).await.map_err(|error| describe(&error))
    }

    /// Waits for `work` on other connections, however long it takes, but only while the server answers on this one. TCP does not
    /// notice a server that is frozen, or that has vanished behind a proxy.
    pub async fn while_alive<T, E: From<Error>>(&self, work: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let silence = async {
            loop {
                tokio::time::sleep(PROBE_PERIOD).await;
                if let Err(error) = self.ask("SELECT", "").await {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = silence => Err(error.into()),
        }
    }

    /// `name` is the one parameter.
    pub async fn ask(&self, query: &str, name: &str) -> Result<Vec<Row>> {
        let parameters: [(&(dyn ToSql + Sync), Type); 1] = [(&name, Type::TEXT)];
        in_time(async { self.client.query_typed(query, &parameters).await.map_err(|error| describe(&error)) }).await
    }

    /// It stays the same only on one connection, and only while none of the `tables` is altered, or gains or loses a partition.
    ///
    /// After any such change, PostgreSQL parses a prepared statement that names the table again, and so gives `'now'` a new value.
    pub async fn stamp(&self, tables: &BTreeSet<Oid>) -> Result<String> {
        let mut prepared = self.stamp.lock().await;
        let ask = async {
            let statement = match prepared.take().filter(|(watched, _)| watched == tables) {
                Some((_, statement)) => statement,
                None => {
                    let names = Vec::from_iter(tables.iter().map(|id| format!("'{id}'::regclass"))).join(", ");
                    self.client.prepare(&format!("SELECT 'now'::timestamptz::text, ARRAY[{names}] IS NULL")).await?
                }
            };
            self.client.query_one(&prepared.insert((tables.clone(), statement)).1, &[]).await?.try_get(0)
        };
        in_time(async { ask.await.map_err(|error| describe(&error)) }).await
    }

    pub async fn ask_for_one(&self, query: &str, name: &str) -> Result<Row> {
        self.ask(query, name).await?.pop().ok_or_else(|| Error::internal("PostgreSQL has given no row"))
    }

    /// Fails, and says what to do, unless the server can be a source.
    pub async fn check_settings(&self, needed_slots: i64) -> Result<()> {
        let query = "SELECT current_setting('server_version_num')::int, current_setting('wal_level'), \
            current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots)";
        let row = self.ask_for_one(query, "").await?;
        let (version, level, free_slots): (i32, &str, i64) = (row.get(0), row.get(1), row.get(2));
        let (problem, hint) = if version < MIN_VERSION {
            (format!("it has version {}", version / 10_000), "A source needs PostgreSQL 15 or later.")
        } else if level != "logical" {
            (format!("its wal_level is {level}"), "Run ALTER SYSTEM SET wal_level = logical there, and restart it.")
        } else if free_slots < needed_slots {
            let hint =
                "A source needs one, and another during its snapshot. Raise max_replication_slots, or drop a slot.";
            ("it has too few free replication slots".to_owned(), hint)
        } else {
            return Ok(());
        };
        Err(Error::new(NOT_READY, format!("the PostgreSQL server can't be a source: {problem}")).with_hint(hint))
    }

    /// The inner error says why the publication can't be followed.
    pub async fn check_publication(&self) -> Result<Result<Horizon>> {
        let query = "SELECT (SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = $1), \
            (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END)::text, \
            pg_snapshot_xmax(pg_current_snapshot())::xid::text::oid, \
            ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::xid::text::oid), \
            CASE WHEN NOT pg_is_in_recovery() THEN current_setting('synchronous_standby_names') ELSE '' END, \
            current_setting('application_name')";
        let row = self.ask_for_one(query, &self.publication).await?;
        check_is_no_standby(row.get(4), row.get(5))?;
        let name = sql::quote_identifier(&self.publication);
        Ok(match row.get(0) {
            Some(true) => Ok(Horizon { log_end: lsn(row.get(1))?, first_unended: row.get(2), unended: row.get(3) }),
            Some(false) => Err(Error::new(NOT_READY, format!("publication {name} leaves out some kinds of changes"))
                .with_hint(format!(
                    "Run ALTER PUBLICATION {name} SET (publish = 'insert, update, delete, truncate') there."
                ))),
            None => {
                Err(Error::new(SqlState::new(b"42704"), format!("publication {name} does not exist in PostgreSQL"))
                    .with_hint(format!(
                        "Run CREATE PUBLICATION {name} FOR TABLE ... in the database that the connection names."
                    )))
            }
        })
    }

    /// The same, once others can see all of the `committed` transactions.
    pub async fn horizon_after(&self, committed: &[Xid]) -> Result<Result<Horizon>> {
        let began = Instant::now();
        loop {
            match self.check_publication().await? {
                Ok(horizon) if !committed.iter().all(|xid| horizon.has_ended(*xid)) => {}
                outcome => return Ok(outcome),
            }
            if began.elapsed() >= ANSWER_TIME_LIMIT {
                return Err(Error::new(NOT_READY, "a commit is in PostgreSQL's log, but can't be seen there yet")
                    .with_hint("It probably waits for a synchronous standby."));
            }
            tokio::time::sleep(POLL_PERIOD.max(began.elapsed() / 16)).await;
        }
    }

    /// Gives a place in the log that is after every commit that can be seen now, and that the log has been flushed to. With
    /// `synchronous_commit` off, a commit is seen before that. The connection must be in no transaction.
    pub async fn end_of_visible_commits(&self) -> Result<Lsn> {
        let query = "SELECT CASE WHEN pg_is_in_recovery() THEN array_fill(pg_last_wal_replay_lsn(), '{2}') \
                ELSE ARRAY[pg_current_wal_flush_lsn(), pg_current_wal_insert_lsn()] END::text[]";
        let ends = async || {
            let row = self.ask_for_one(query, "").await?;
            let ends: Vec<&str> = row.get(0);
            Ok::<_, Error>((lsn(ends[0])?, lsn(ends[1])?))
        };
        let (began, (mut flushed, inserted)) = (Instant::now(), ends().await?);
        if flushed < inserted {
            self.have_log_flushed().await?;
        }
        while flushed < inserted {
            tokio::time::sleep(POLL_PERIOD.max(began.elapsed() / 16)).await;
            (flushed, _) = ends().await?;
        }
        Ok(flushed)
    }

    /// An idle server leaves the end of its log unflushed for 15 s or more, unless that is a commit. So this makes an empty one.
    pub async fn have_log_flushed(&self) -> Result<()> {
        self.ask("SELECT CASE WHEN NOT pg_is_in_recovery() THEN pg_current_xact_id() END", "").await.map(drop)
    }

    /// Names this database in this run of its server. No restore can happen within one.
    pub async fn run(&self) -> Result<String> {
        let query = "SELECT concat(extract(epoch FROM pg_postmaster_start_time()), ' ', oid) \
            FROM pg_database WHERE datname = current_database()";
        Ok(self.ask_for_one(query, "").await?.get(0))
    }

    /// Ends the other connections that have called this for `source`. A node that was frozen could otherwise create, move or drop
    /// its slot long after it was replaced, or after the source was dropped.
    pub async fn fence(&self, source: u64) -> Result<()> {
        let (high, low) = ((source >> 32) as u32, source as u32);
        let query = format!(
            "SELECT pg_advisory_lock_shared({}), (SELECT count(pg_terminate_backend(pid, {RELEASE_TIME_LIMIT_MS})) \
                FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND classid = {high} AND objid = {low} \
                AND pid <> pg_backend_pid() AND pg_has_role(usesysid, 'USAGE'))",
            source.cast_signed()
        );
        self.ask(&query, "").await.map(drop)
    }

    pub async fn is_standby(&self) -> Result<bool> {
        Ok(self.ask_for_one("SELECT pg_is_in_recovery()", "").await?.get(0))
    }

    /// The publication's tables, each with its filter of rows. The sinks' own table is no user's data.
    pub async fn published(&self) -> Result<Vec<(Shape, Option<String>)>> {
        let query = "SELECT c.oid, rowfilter FROM pg_publication_tables \
            JOIN pg_namespace n ON nspname = schemaname JOIN pg_class c ON relname = tablename AND relnamespace = n.oid \
            WHERE pubname = $1 AND tablename <> 'deltrie_sinks'";
        let rows = self.ask(query, &self.publication).await?;
        let filters =
            std::collections::HashMap::<Oid, Option<String>>::from_iter(rows.iter().map(|it| (it.get(0), it.get(1))));
        let shapes = self.shapes(&Vec::from_iter(filters.keys().copied())).await?;
        Ok(shapes
            .into_iter()
            .map(|shape| (filters[&shape.oid].clone(), shape))
            .map(|(filter, shape)| (shape, filter))
            .collect())
    }

    /// Those of `tables` that exist. Those in `public` come first.
    pub async fn shapes(&self, tables: &[Oid]) -> Result<Vec<Shape>> {
        let rows = async {
            let prepare = || self.client.prepare_typed(include_str!("shapes.sql"), &[Type::TEXT, Type::OID_ARRAY]);
            self.client.query(self.shapes.get_or_try_init(prepare).await?, &[&self.publication, &tables]).await
        };
        let rows = in_time(async { rows.await.map_err(|error| describe(&error)) }).await?;
        rows.iter().map(|row| serde_json::from_str(row.get(0)).map_err(Error::internal)).collect()
    }

    pub async fn members(&self) -> Result<super::review::Members> {
        let rows = async {
            let prepare = || self.client.prepare_typed(include_str!("members.sql"), &[Type::TEXT]);
            self.client.query(self.members.get_or_try_init(prepare).await?, &[&self.publication]).await
        };
        let rows = in_time(async { rows.await.map_err(|error| describe(&error)) }).await?;
        Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
    }

    pub async fn slot(&self, name: &str) -> Result<Option<Slot>> {
        let query = "SELECT confirmed_flush_lsn::text, \
                coalesce(wal_status = 'lost' OR to_jsonb(s) ->> 'invalidation_reason' IS NOT NULL, false), active \
            FROM pg_replication_slots s WHERE slot_name = $1 AND database = current_database()";
        let Some(row) = self.ask(query, name).await?.pop() else { return Ok(None) };
        Ok(Some(Slot {
            confirmed: row.get::<_, Option<&str>>(0).map(lsn).transpose()?,
            is_invalid: row.get(1),
            is_active: row.get(2),
        }))
    }

    /// Ends the connection that uses the slot. A node that is paused or cut off would otherwise keep it for a minute.
    pub async fn release_slot(&self, name: &str) -> Result<()> {
        let query = format!(
            "SELECT pg_terminate_backend(active_pid, {RELEASE_TIME_LIMIT_MS}) FROM pg_replication_slots WHERE slot_name = $1"
        );
        self.ask(&query, name).await.map(drop)
    }

    /// It waits for the transactions that are open there. Where standbys can keep a copy of a slot, they are asked to.
    pub async fn create_slot(&self, name: &str) -> Result<()> {
        let query = "SELECT current_setting('server_version_num')::int >= 170000 AND NOT pg_is_in_recovery()";
        let failover = if self.ask_for_one(query, "").await?.get(0) { ", failover => true" } else { "" };
        // Names are the whole server's, and the source may have followed another of its databases.
        let stale = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots \
            WHERE slot_name = $1 AND database <> current_database()";
        self.ask(stale, name).await?;
        self.execute(&format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput'{failover})")).await
    }

    /// Where the slot is, if that is shortly before `position`, and no published transaction has committed between them.
    pub async fn quiet_since(&self, name: &str, position: Lsn) -> Result<Option<Lsn>> {
        let query = format!(
            "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE CASE \
                WHEN slot_name = '{name}' AND '{position}' - restart_lsn < {MAX_PEEKED_BYTES} THEN NOT EXISTS (\
                SELECT FROM pg_logical_slot_peek_binary_changes(\
                    slot_name, '{position}', 1, 'proto_version', '1', 'publication_names', quote_ident($1))) END"
        );
        self.ask(&query, &self.publication).await?.first().map(|row| lsn(row.get(0))).transpose()
    }

    /// Passes over the log before `position`, without decoding it.
    pub async fn advance_slot(&self, name: &str, position: Lsn) -> Result<()> {
        self.execute(&format!("SELECT pg_replication_slot_advance('{name}', '{position}')")).await
    }

    pub async fn drop_slot(&self, name: &str) -> Result<()> {
        self.release_slot(name).await?;
        let query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1";
        self.ask(query, name).await.map(drop)
    }
}

/// A commit that we have confirmed would count as safe on a standby, and we would wait to see a commit that waits for us.
fn check_is_no_standby(standbys: &str, application: &str) -> Result<()> {
    let mut names =
        standbys.split([',', '(', ')']).map(|name| name.trim().trim_matches('"')).filter(|it| !it.is_empty());
    if !names.any(|name| name == "*" || name.eq_ignore_ascii_case(application)) {
        return Ok(());
    }
    Err(Error::new(NOT_READY, "PostgreSQL would count the source as one of its synchronous standbys")
        .with_hint("List the real standbys in synchronous_standby_names by name, and not as * or by the source's application_name."))
}

pub async fn in_time<T>(answer: impl Future<Output = Result<T>>) -> Result<T> {
    let silent = |_| Error::new(CONNECTION_FAILURE, format!("PostgreSQL has not answered for {ANSWER_TIME_LIMIT:?}"));
    tokio::time::timeout(ANSWER_TIME_LIMIT, answer).await.map_err(silent)?
}

pub fn lsn(text: &str) -> Result<Lsn> {
    Lsn::parse(text).map_err(Error::internal)
}
