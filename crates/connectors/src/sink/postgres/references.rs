//! The foreign keys through which a sink's changes could reach rows that it does not mean to change.
//!
//! One may be added at any moment, so nothing here is remembered from one transaction to the next.

use postgres_protocol::escape::escape_identifier;
use sql::{Error, Result};
use tokio_postgres::types::{FromSqlOwned, Type};
use tokio_postgres::{Client, Row};

use crate::postgres::describe;

/// Every query starts with this: the table, and all that are below it.
const OWN_TABLES: &str = "WITH RECURSIVE own (id) AS (
    SELECT to_regclass($1)::oid UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM own)";
/// Before PostgreSQL 15, an update that moves a row to another partition acts as its deletion.
const FIND_DIRECT: &str = "
    SELECT array_agg(a.attname::text ORDER BY place), array_agg(b.attname::text ORDER BY place),
        bool_or(confdeltype IN ('c', 'n', 'd')), bool_or(confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd')
            AND current_setting('server_version_num')::int < 150000 AND (SELECT count(*) FROM own) > 1)
    FROM pg_constraint, unnest(conkey, confkey) WITH ORDINALITY pair (a, b, place), pg_attribute a, pg_attribute b
    WHERE conrelid = to_regclass($1) AND confrelid = conrelid
        AND (a.attrelid, a.attnum, b.attrelid, b.attnum) = (conrelid, pair.a, conrelid, pair.b)
    GROUP BY oid";
/// It follows the table's other keys, and then those that act, for as far as they lead. The copies of a key that PostgreSQL
/// makes for partitions are no other keys.
const FIND_INDIRECT: &str = ",
    keys AS (SELECT * FROM pg_constraint WHERE conrelid = ANY (ARRAY(TABLE own)) AND contype = 'f'),
    reached (id, acts) AS (
        SELECT confrelid, confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd') FROM keys
        WHERE conparentid NOT IN (SELECT oid FROM keys) AND NOT (conrelid = to_regclass($1) AND confrelid = conrelid)
      UNION
        SELECT unnest(ARRAY(
            SELECT confrelid FROM pg_constraint
            WHERE conrelid = id AND (confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd'))
            UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = id)), acts FROM reached)
    SELECT bool_or(acts) FROM reached WHERE id IN (TABLE own)";

/// Those by which a change to the table can come back to it.
pub struct References {
    pub direct: Vec<SelfReference>,
    /// Whether any acts, if there are some that lead through other tables, or that only a partition has.
    indirect: Option<bool>,
}

/// A foreign key from a table to itself. Its columns are quoted.
pub struct SelfReference {
    pub from: Vec<String>,
    pub to: Vec<String>,
    /// Whether it then changes or deletes the rows that refer to a value which goes.
    pub acts_on_delete: bool,
    pub acts_on_update: bool,
}

impl References {
    /// They hold until the transaction ends.
    pub async fn of(client: &Client, table: &str) -> Result<Self> {
        // This takes a writer's locks, and so waits for a key that is being added. `LOCK` would refuse a foreign table.
        let lock = format!("EXPLAIN DELETE FROM {table}");
        let lock = async { client.batch_execute(&lock).await.map_err(|error| describe(&error)) };
        let ((), direct, indirect) =
            futures::try_join!(lock, ask(client, table, FIND_DIRECT), value(client, table, FIND_INDIRECT))?;
        let quoted = |names: Vec<&str>| names.into_iter().map(escape_identifier).collect();
        let read = |row: Row| SelfReference {
            from: quoted(row.get(0)),
            to: quoted(row.get(1)),
            acts_on_delete: row.get(2),
            acts_on_update: row.get(3),
        };
        Ok(Self { direct: direct.into_iter().map(read).collect(), indirect })
    }

    pub fn is_empty(&self) -> bool {
        self.direct.is_empty() && self.indirect.is_none()
    }

    /// What such a key does can't be foreseen from the table's own rows.
    pub fn may_act_indirectly(&self) -> bool {
        self.indirect == Some(true)
    }
}

/// Whether deleting some of the table's rows could change any other row.
pub async fn act_on_deletion(client: &Client, table: &str) -> Result<bool> {
    act_on_rows_of(client, table, "true").await
}

/// The same for deleting them all, which leaves none of its own to change.
pub async fn act_on_emptying(client: &Client, table: &str) -> Result<bool> {
    act_on_rows_of(client, table, "conrelid NOT IN (TABLE own)").await
}

async fn act_on_rows_of(client: &Client, table: &str, referrers: &str) -> Result<bool> {
    let query = format!(
        "SELECT EXISTS (SELECT FROM pg_constraint
            WHERE confdeltype IN ('c', 'n', 'd') AND confrelid IN (TABLE own) AND {referrers})"
    );
    value(client, table, &query).await
}

/// Within a transaction, it grows by each row of the table that is updated or deleted, unless `track_counts` is off.
pub async fn touched_rows(client: &Client, table: &str) -> Result<u64> {
    let query = "SELECT sum(pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id))::int8 FROM own";
    value(client, table, query).await.map(i64::cast_unsigned)
}

async fn ask(client: &Client, table: &str, query: &str) -> Result<Vec<Row>> {
    let found = client.query_typed(&format!("{OWN_TABLES} {query}"), &[(&table, Type::TEXT)]).await;
    found.map_err(|error| describe(&error))
}

async fn value<T: FromSqlOwned>(client: &Client, table: &str, query: &str) -> Result<T> {
    let row = ask(client, table, query).await?.pop().ok_or_else(|| Error::internal("PostgreSQL has given no row"))?;
    row.try_get(0).map_err(|error| describe(&error))
}
