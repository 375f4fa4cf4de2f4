//! Whose a table of PostgreSQL is. The table `deltrie_sinks` beside it names its sink, that sink's writer, and its time.
//!
//! A sink gets a table only if that is empty and nobody's, or if the sink has been told to replace just that table.
//!
//! After the writer's name come a digest of the table's files and columns, and its [`Contents`], as of the last commit. So a later writer
//! tells a `TRUNCATE` or an `ALTER` that rounds from a `VACUUM FULL` or a new partition. They have no columns of their own, since the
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
#[derive(Clone)]
pub struct Ownership {
    table: String,
    progress: String,
    /// The table, as a value.
    destination: String,
    /// The condition that it, and each of its partitions, has the file that it had. `TRUNCATE` gives them others.
    has_same_files: String,
    has_same_columns: String,
    /// Of both. A column that is dropped and added again loses its values in the same files.
    layout_digest: String,
    /// With the open transaction's changes.
    pub contents: Contents,
    /// Names this connection, and no other.
    pub writer: String,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Contents {
    rows: i64,
    /// The sum of their hashes.
    checksum: i64,
}

impl Contents {
    pub async fn measure(client: &Client, query: &str) -> Result<Self> {
        let found = client.query_typed(query, &[]).await.map_err(|error| describe(&error))?;
        Ok(found.first().map_or_else(Self::default, |row| Self { rows: row.get(0), checksum: row.get(1) }))
    }

    pub fn add(&mut self, more: Self) {
        *self = Self { rows: self.rows.wrapping_add(more.rows), checksum: self.checksum.wrapping_add(more.checksum) };
    }
}

pub struct Owner {
    pub sink: Identity,
    name: String,
    writer: String,
    /// With the digest of the files and columns.
    contents: Option<(String, Contents)>,
    /// `None` until its snapshot has committed.
    time: Option<Time>,
}

impl Ownership {
    pub async fn prepare(client: &Client, target: &Target) -> Result<Self> {
        let Target { table, progress, .. } = target;
        let writer = format!("deltrie sink {:016x}", rand::random::<u64>());
        run(client, &format!("SET application_name = '{writer}'")).await?;
        create_progress(client, progress).await?;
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
            has_same_columns: target.has_same_columns.clone(),
            layout_digest: format!("{}{}", now.get::<_, &str>(0), target.columns_digest),
            contents: Contents::default(),
            writer,
        })
    }

    pub async fn owner(&self, client: &Client) -> Result<Option<Owner>> {
        Ok(Self::owners(client, &self.progress, &self.destination).await?.pop())
    }

    async fn owners(client: &Client, progress: &str, destinations: &str) -> Result<Vec<Owner>> {
        let query =
            format!("SELECT id, created, time, sink, writer FROM {progress} WHERE destination IN ({destinations})");
        let rows = client.query(&query, &[]).await.map_err(|error| describe(&error))?;
        let read = |row: Row| {
            let number = |column| row.get::<_, Option<i64>>(column).map(i64::cast_unsigned);
            let sink = Identity { id: number(0).unwrap_or_default(), created: Time(number(1).unwrap_or_default()) };
            let mut parts = row.get::<_, &str>(4).split(',').map(str::to_owned);
            let writer = parts.next().unwrap_or_default();
            let (digest, mut numbers) = (parts.next(), parts.filter_map(|it| it.parse().ok()));
            let contents =
                digest.zip(numbers.next().zip(numbers.next()).map(|(rows, checksum)| Contents { rows, checksum }));
            Owner { sink, time: number(2).map(Time), name: row.get(3), writer, contents }
        };
        Ok(rows.into_iter().map(read).collect())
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
        match owner {
            Some(owner) if owner.is_connected(client).await? => Err(taken(owner)),
            _ => Ok(()),
        }
    }

    /// Fails if a table above or below this one, and so with some of the same rows, has a sink other than our `own`.
    pub async fn check_relatives_free(&self, client: &Client, own: Option<u64>, catalog: &Catalog) -> Result<()> {
        let Self { table, destination, .. } = self;
        let by_schema = format!(
            "WITH RECURSIVE above (id) AS (SELECT {destination}::oid UNION SELECT inhparent FROM above JOIN pg_inherits ON inhrelid = id),
                below (id) AS (SELECT {destination}::oid UNION SELECT inhrelid FROM below JOIN pg_inherits ON inhparent = id)
            SELECT progress.oid::regclass::text, string_agg(id || '::oid', ', ')
            FROM (TABLE above UNION TABLE below) relatives JOIN pg_class c ON c.oid = id JOIN pg_class progress USING (relnamespace)
            WHERE id <> {destination} AND progress.relname = 'deltrie_sinks'
                AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(progress.oid, 'SELECT')
            GROUP BY 1"
        );
        for found in client.query(&by_schema, &[]).await.map_err(|error| describe(&error))? {
            for owner in Self::owners(client, found.get(0), found.get(1)).await? {
                if Some(owner.sink.id) != own
                    && (catalog.connector_by_id(owner.sink.id).is_some() || owner.is_connected(client).await?)
                {
                    let message = format!("table {table} shares its rows with the table of sink \"{}\"", owner.name);
                    return Err(occupied(message).with_hint("Choose another table, or drop that sink."));
                }
            }
        }
        Ok(())
    }

    /// Makes this the table's only writer, unless the table has passed from its `owner` to a third sink meanwhile. Gives what
    /// the table has been given, and still has. `measure` is the query for its contents. If the sink `replaces` those,
    /// rows that it has not written are no error.
    pub async fn take(
        &mut self,
        client: &Client,
        name: &str,
        sink: Identity,
        owner: Option<&Owner>,
        measure: &str,
        replaces: bool,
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
            Some(owner) if owner.time.is_some() && self.finds_all_rows(client, &owner, measure, replaces).await? => {
                Some(owner.delivered())
            }
            _ => None,
        })
    }

    pub async fn has_rows(&self, client: &Client) -> Result<bool> {
        ask(client, &format!("EXISTS (SELECT FROM {})", self.table)).await
    }

    /// Whether the table has those of its `owner`'s last commit. They are read only if they may have been replaced, or are to be.
    async fn finds_all_rows(&mut self, client: &Client, owner: &Owner, measure: &str, replaces: bool) -> Result<bool> {
        let seems_emptied = self.may_have_been_emptied(client).await?;
        self.contents = match &owner.contents {
            Some((digest, contents)) if *digest == self.layout_digest && !seems_emptied && !replaces => *contents,
            _ => Contents::measure(client, measure).await?,
        };
        let Some((_, written)) = owner.contents else { return Ok(!seems_emptied) };
        if replaces && self.contents != written {
            // The leave is used up before the snapshot commits, which a later writer must still be able to take.
            let Self { progress, destination, writer, .. } = self;
            let forget = format!(
                "UPDATE {progress} SET time = NULL WHERE destination = {destination} AND writer LIKE '{writer}%'"
            );
            run(client, &forget).await?;
        } else if self.contents.rows > written.rows {
            return Err(occupied(format!("table {} has rows that the sink has not written", self.table))
                .with_hint("Take those away. If you empty the table, or say ALTER SINK ... SET (replace = true), the sink fills it again."));
        }
        Ok(self.contents == written)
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
        let Self { progress, destination, has_same_files, has_same_columns, writer, layout_digest, .. } = self;
        let Contents { rows, checksum } = self.contents;
        format!(
            "UPDATE {progress} SET time = {}, writer = '{writer},{layout_digest},{rows},{checksum}'
                WHERE destination = {destination} AND writer LIKE '{writer}%' AND {has_same_files} AND {has_same_columns}",
            time.0
        )
    }

    /// Begins a transaction that sees the table and its row as of one moment. The lock comes before the snapshot, in which a
    /// table that is truncated later would look empty.
    pub fn begin_reading(&self) -> String {
        format!("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK {} IN ACCESS SHARE MODE", self.table)
    }

    /// In such a transaction, whether the table differs from what was last committed.
    pub async fn is_changed(&self, client: &Client, measure: &str) -> Result<bool> {
        let committed = self.owner(client).await?.filter(|it| it.time.is_some()).and_then(|it| it.contents);
        let Some((_, written)) = committed else { return Ok(false) };
        Ok(Contents::measure(client, measure).await? != written)
    }

    /// From the next commit on, a new writer compares the table before it goes on.
    pub fn doubt_contents(&mut self) {
        self.layout_digest.clear();
    }

    /// Keeps the sink's writer at its time until the transaction ends.
    pub fn lock(&self) -> String {
        format!("SELECT FROM {} WHERE destination = {} FOR UPDATE", self.progress, self.destination)
    }

    /// Needs the rights that [`Self::take`] needs, and changes nothing.
    pub fn trial(&self) -> String {
        let progress = &self.progress;
        format!("INSERT INTO {progress} SELECT * FROM {progress} WHERE false; {}", self.advance(Time::MIN))
    }
}

impl Owner {
    /// Nothing else shows that another cluster's sink still exists.
    pub async fn is_connected(&self, client: &Client) -> Result<bool> {
        let (writer, began) = (escape_literal(&self.writer), Instant::now());
        while ask(client, &format!("EXISTS (SELECT FROM pg_stat_activity WHERE application_name = {writer})")).await? {
            if began.elapsed() > DEPARTURE {
                return Ok(true);
            }
            tokio::time::sleep(DEPARTURE / 100).await;
        }
        Ok(false)
    }

    pub fn delivered(&self) -> Delivered {
        Delivered { sink: self.sink, time: self.time.unwrap_or(Time::MIN) }
    }
}

/// `IF NOT EXISTS` would not do. It takes the right to create even if the table exists, and fails beside another that creates it.
async fn create_progress(client: &Client, progress: &str) -> Result<()> {
    let exists = format!("to_regclass({}) IS NOT NULL", escape_literal(progress));
    if ask(client, &exists).await? {
        return Ok(());
    }
    let create = format!(
        "CREATE TABLE {progress} (destination regclass PRIMARY KEY, sink text NOT NULL,
            id bigint NOT NULL, created bigint NOT NULL, writer text NOT NULL, time bigint)"
    );
    // The loser of a race fails only once the winner has committed.
    match run(client, &create).await {
        Err(_) if ask(client, &exists).await == Ok(true) => Ok(()),
        outcome => outcome,
    }
}

async fn run(client: &Client, statements: &str) -> Result<()> {
    client.batch_execute(statements).await.map_err(|error| describe(&error))
}

async fn ask(client: &Client, condition: &str) -> Result<bool> {
    Ok(client.query_one(&format!("SELECT {condition}"), &[]).await.map_err(|error| describe(&error))?.get(0))
}
