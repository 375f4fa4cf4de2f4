//! Whose a table of PostgreSQL is. The table `deltrie_sinks` beside it names its sink, that sink's writer, and its time.
//!
//! A sink gets a table only if that is empty and nobody's, or if the sink has been told to replace just that table.
//!
//! After the writer's name come a digest of the table's files and its number of rows, as of the last commit. So a later writer
//! tells a `TRUNCATE` of any partition from a `VACUUM FULL` or a new partition. They have no columns of their own, since the
//! first release's table lacks those, and only its owner could add them.

use std::time::{Duration, Instant};

use node::Time;
use postgres_protocol::escape::escape_literal;
use sql::{Catalog, Result};
use tokio_postgres::{Client, Row};

use super::target::Target;
use crate::postgres::describe;
use crate::sink::{Delivered, Identity, occupied};

/// The writer of a sink that has just been dropped is gone after this.
const DEPARTURE: Duration = Duration::from_secs(3);

/// One connection's dealings with the table's row.
pub struct Ownership {
    table: String,
    progress: String,
    /// The table, as a value.
    destination: String,
    /// The condition that it, and each of its partitions, has the file that it had. `TRUNCATE` gives them others.
    has_same_files: String,
    files_digest: String,
    /// How many the table has, with the open transaction's.
    pub rows: i64,
    /// Names this connection, and no other.
    writer: String,
}

pub struct Owner {
    pub sink: Identity,
    name: String,
    writer: String,
    /// The digest of the files, and the number of rows.
    contents: Option<(String, i64)>,
    /// `None` until its snapshot has committed.
    time: Option<Time>,
}

impl Ownership {
    pub async fn prepare(client: &Client, target: &Target) -> Result<Self> {
        let Target { table, progress, .. } = target;
        let writer = format!("deltrie sink {:016x}", rand::random::<u64>());
        run(client, &format!("SET application_name = '{writer}'")).await?;
        // To create it takes a right, even if it exists.
        if ask(client, &format!("to_regclass({}) IS NULL", escape_literal(progress))).await? {
            let create = format!(
                "CREATE TABLE IF NOT EXISTS {progress} (destination regclass PRIMARY KEY, sink text NOT NULL,
                    id bigint NOT NULL, created bigint NOT NULL, writer text NOT NULL, time bigint)"
            );
            run(client, &create).await?;
        }
        let destination = format!("{}::regclass", escape_literal(table));
        let files = format!(
            "(SELECT md5(array_agg(pg_relation_filenode(relid) ORDER BY relid)::text)
                FROM (SELECT relid FROM pg_partition_tree({destination}) UNION SELECT {destination}) parts)"
        );
        let now = client.query_one(&format!("SELECT {files}"), &[]).await.map_err(|error| describe(&error))?;
        let has_same_files = format!("{files} = {}", escape_literal(now.get(0)));
        Ok(Self {
            table: table.clone(),
            progress: progress.clone(),
            destination,
            has_same_files,
            files_digest: now.get(0),
            rows: 0,
            writer,
        })
    }

    pub async fn owner(&self, client: &Client) -> Result<Option<Owner>> {
        let Self { progress, destination, .. } = self;
        let query = format!("SELECT id, created, time, sink, writer FROM {progress} WHERE destination = {destination}");
        let row = client.query_opt(&query, &[]).await.map_err(|error| describe(&error))?;
        let read = |row: Row| {
            let number = |column| row.get::<_, Option<i64>>(column).map(i64::cast_unsigned);
            let sink = Identity { id: number(0).unwrap_or_default(), created: Time(number(1).unwrap_or_default()) };
            let mut parts = row.get::<_, &str>(4).split(',').map(str::to_owned);
            let writer = parts.next().unwrap_or_default();
            let contents = parts.next().zip(parts.next().and_then(|rows| rows.parse().ok()));
            Owner { sink, time: number(2).map(Time), name: row.get(3), writer, contents }
        };
        Ok(row.map(read))
    }

    /// Fails if the table has rows, or if its `owner` still exists.
    pub async fn check_free(&self, client: &Client, owner: Option<&Owner>, catalog: &Catalog) -> Result<()> {
        let table = &self.table;
        let taken = |owner: &Owner| occupied(format!("table {table} belongs to sink \"{}\"", owner.name));
        if let Some(owner) = owner.filter(|owner| catalog.connector_by_id(owner.sink.id).is_some()) {
            return Err(taken(owner));
        }
        if self.has_rows(client).await? {
            return Err(occupied(format!("table {table} has rows, which the sink would delete")));
        }
        // It may be another cluster's.
        let Some(owner) = owner else { return Ok(()) };
        let writer = escape_literal(&owner.writer);
        let began = Instant::now();
        while ask(client, &format!("EXISTS (SELECT FROM pg_stat_activity WHERE application_name = {writer})")).await? {
            if began.elapsed() > DEPARTURE {
                return Err(taken(owner));
            }
            tokio::time::sleep(DEPARTURE / 100).await;
        }
        Ok(())
    }

    /// Makes this the table's only writer, unless the table has passed from its `owner` to a third sink meanwhile. Gives what
    /// the table has been given, and still has.
    pub async fn take(
        &mut self,
        client: &Client,
        name: &str,
        sink: Identity,
        owner: Option<&Owner>,
    ) -> Result<Option<Delivered>> {
        let Self { progress, destination, writer, .. } = self;
        if let Some(owner) = owner {
            // A writer that hangs within a transaction would keep its locks. It belongs to the user who signed in.
            let end = format!(
                "SET LOCAL ROLE NONE; SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                    WHERE application_name = {} AND pg_has_role(usesysid, 'USAGE')",
                escape_literal(&owner.writer)
            );
            run(client, &end).await?;
        }
        let [(id, created), (old_id, old_created)] =
            [sink, owner.map_or(sink, |owner| owner.sink)].map(|it| (it.id.cast_signed(), it.created.0));
        let claim = format!(
            "INSERT INTO {progress} AS p VALUES ({destination}, {}, {id}, {created}, '{writer}', NULL) ON CONFLICT (destination)
                DO UPDATE SET sink = excluded.sink, id = excluded.id, created = excluded.created,
                    writer = regexp_replace(p.writer, '^[^,]*', excluded.writer),
                    time = CASE WHEN (p.id, p.created) = (excluded.id, excluded.created) THEN p.time END
                WHERE (p.id, p.created) = ({old_id}, {old_created})",
            escape_literal(name),
        );
        run(client, &claim).await?;
        Ok(match self.owner(client).await? {
            Some(owner) if owner.sink != sink => Some(owner.delivered()),
            Some(owner) if owner.time.is_some() && self.finds_all_rows(client, &owner).await? => {
                Some(owner.delivered())
            }
            _ => None,
        })
    }

    pub async fn has_rows(&self, client: &Client) -> Result<bool> {
        ask(client, &format!("EXISTS (SELECT FROM {})", self.table)).await
    }

    /// Whether the table has as many as at its `owner`'s last commit. They are counted only if some may be gone.
    async fn finds_all_rows(&mut self, client: &Client, owner: &Owner) -> Result<bool> {
        let seems_emptied = self.may_have_been_emptied(client).await?;
        self.rows = match &owner.contents {
            Some((digest, rows)) if *digest == self.files_digest && !seems_emptied => *rows,
            _ => {
                let counted = client.query_one(&format!("SELECT count(*) FROM {}", self.table), &[]).await;
                counted.map_err(|error| describe(&error))?.get(0)
            }
        };
        Ok(owner.contents.as_ref().map_or(!seems_emptied, |(_, rows)| *rows <= self.rows))
    }

    /// As by `TRUNCATE`, or by a crash, which empties all that is `UNLOGGED`.
    async fn may_have_been_emptied(&self, client: &Client) -> Result<bool> {
        let has_empty_part = format!(
            "EXISTS (SELECT FROM pg_partition_tree({}) JOIN pg_class ON oid = relid
                WHERE isleaf AND relpersistence = 'u' AND pg_relation_size(oid) = 0)",
            self.destination
        );
        Ok(!self.has_rows(client).await? || ask(client, &has_empty_part).await?)
    }

    /// Changes one row, unless this writer has been replaced, or the table has.
    pub fn advance(&self, time: Time) -> String {
        let Self { progress, destination, has_same_files, writer, files_digest, rows, .. } = self;
        format!(
            "UPDATE {progress} SET time = {}, writer = '{writer},{files_digest},{rows}'
                WHERE destination = {destination} AND writer LIKE '{writer}%' AND {has_same_files}",
            time.0
        )
    }

    /// Needs the rights that [`Self::take`] needs, and changes nothing.
    pub fn trial(&self) -> String {
        let progress = &self.progress;
        format!("INSERT INTO {progress} SELECT * FROM {progress} WHERE false; {}", self.advance(Time::MIN))
    }
}

impl Owner {
    pub fn delivered(&self) -> Delivered {
        Delivered { sink: self.sink, time: self.time.unwrap_or(Time::MIN) }
    }
}

async fn run(client: &Client, statements: &str) -> Result<()> {
    client.batch_execute(statements).await.map_err(|error| describe(&error))
}

async fn ask(client: &Client, condition: &str) -> Result<bool> {
    Ok(client.query_one(&format!("SELECT {condition}"), &[]).await.map_err(|error| describe(&error))?.get(0))
}
