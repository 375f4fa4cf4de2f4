//! What a source asks of its upstream outside the log: its settings, its publication and its slot.
//!
//! A source has one slot, named after its id, for as long as it exists. The slot is never confirmed past our position, so one
//! that is ahead of it, or gone, means that changes are lost.

use std::time::Duration;

use pgwire_replication::Lsn;
use sql::{Error, Result, SqlState};
use tokio::sync::OnceCell;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Row, Statement};

use super::pgoutput::Oid;
use super::shape::Shape;
use crate::options::Options;
use crate::postgres::connect::{CONNECTION_FAILURE, Server};
use crate::postgres::describe;

pub const NOT_READY: SqlState = SqlState::new(b"55000");
const MIN_VERSION: i32 = 150_000;
/// For a question about the catalog.
const ANSWER_TIME_LIMIT: Duration = Duration::from_secs(30);
const RELEASE_TIME_LIMIT_MS: u32 = 5_000;

pub struct Upstream {
    pub client: Client,
    pub publication: String,
    /// It takes much longer to plan than to run.
    shapes: OnceCell<Statement>,
}

pub struct Slot {
    /// `None` while it is being created.
    pub confirmed: Option<Lsn>,
    /// Whether the server has removed log that it needs.
    pub is_invalid: bool,
    pub is_active: bool,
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
        };
        // Row security then refuses a snapshot, instead of hiding rows that the log would show.
        upstream.execute("SET search_path = pg_catalog; SET row_security = off; SET jit = off; SET plan_cache_mode = force_generic_plan").await?;
        let limits = "'lock_timeout', 'idle_session_timeout', 'transaction_timeout'";
        upstream
            .execute(&format!("SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ({limits})"))
            .await?;
        Ok(upstream)
    }

    /// It may take as long as it likes.
    pub async fn execute(&self, statements: &str) -> Result<()> {
        self.client.batch_execute(statements).await.map_err(|error| describe(&error))
    }

    /// `name` is the one parameter.
    pub async fn ask(&self, query: &str, name: &str) -> Result<Vec<Row>> {
        let parameters: [(&(dyn ToSql + Sync), Type); 1] = [(&name, Type::TEXT)];
        in_time(async { self.client.query_typed(query, &parameters).await.map_err(|error| describe(&error)) }).await
    }

    async fn ask_for_one(&self, query: &str, name: &str) -> Result<Row> {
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

    /// Gives how far the log has been written. The inner error says why the publication can't be followed.
    pub async fn check_publication(&self) -> Result<Result<Lsn>> {
        let query = "SELECT (SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = $1), \
            (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END)::text";
        let row = self.ask_for_one(query, &self.publication).await?;
        let name = sql::quote_identifier(&self.publication);
        Ok(match row.get(0) {
            Some(true) => Ok(lsn(row.get(1))?),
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

    pub async fn is_standby(&self) -> Result<bool> {
        Ok(self.ask_for_one("SELECT pg_is_in_recovery()", "").await?.get(0))
    }

    /// The publication's tables, each with its filter of rows.
    pub async fn published(&self) -> Result<Vec<(Shape, Option<String>)>> {
        let query = "SELECT c.oid, rowfilter FROM pg_publication_tables \
            JOIN pg_namespace n ON nspname = schemaname JOIN pg_class c ON relname = tablename AND relnamespace = n.oid \
            WHERE pubname = $1";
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
        self.execute(&format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput'{failover})")).await
    }

    pub async fn drop_slot(&self, name: &str) -> Result<()> {
        self.release_slot(name).await?;
        let query = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1";
        self.ask(query, name).await.map(drop)
    }
}

pub async fn in_time<T>(answer: impl Future<Output = Result<T>>) -> Result<T> {
    let silent = |_| Error::new(CONNECTION_FAILURE, format!("PostgreSQL has not answered for {ANSWER_TIME_LIMIT:?}"));
    tokio::time::timeout(ANSWER_TIME_LIMIT, answer).await.map_err(silent)?
}

pub fn lsn(text: &str) -> Result<Lsn> {
    Lsn::parse(text).map_err(Error::internal)
}
