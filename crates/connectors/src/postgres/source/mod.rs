//! The PostgreSQL source: a snapshot of a publication's tables, and then their changes from a logical replication slot.
//!
//! Its position is a place in the upstream's log. Our tables hold exactly the transactions that committed before it, since
//! every write ends at a commit and carries the position. So at every time they equal the upstream at one of its commits,
//! but for those that the catalog says are behind, while they are [copied or rebuilt](jobs).

mod catch_up;
mod changes;
mod dead_rows;
mod drift;
mod events;
mod expired;
mod filter;
mod gaps;
mod history;
mod jobs;
mod layouts;
mod names;
mod pgoutput;
mod refit;
mod replication;
mod resume;
mod review;
mod rows;
mod shape;
mod snapshot;
mod stream;
mod tables;
mod upstream;
mod verify;
mod watch;

use std::convert::Infallible;
use std::time::{Duration, Instant};

use node::PositionWriter;
use repr::RelationId;
use sql::{
    Catalog, Connector, Error, PUBLIC, QualifiedName, Result, SqlState, Unreadable, WrittenName, quote_identifier,
};

use super::connect::Server;
use crate::kinds::{Checked, New};
use crate::options::{Options, invalid};
use crate::statements::{erase_positions, position_name};
use crate::task::{Failure, Task};
use replication::Replication;
pub(crate) use shape::OTHER_TYPE;
use shape::Shape;
pub(crate) use tables::note_stored_as_text;
use tables::{EXPIRES_AT, Followed};
use upstream::{NOT_READY, Upstream, slot_name};
pub(crate) use verify::verify;
pub(crate) use watch::watch;

/// The note that names the upstream's history.
const HISTORY: &str = "history";
const DEFAULT_SNAPSHOT_CONNECTIONS: usize = 4;
const MAX_SNAPSHOT_CONNECTIONS: usize = 64;
const MAX_WAIT_FOR_MEMORY: Duration = Duration::from_secs(60);
const MEMORY_WAIT_STEP: Duration = Duration::from_millis(100);

pub async fn check(new: &New) -> Result<Checked> {
    let options = &new.options;
    options.allow(&["connection", "publication", "snapshot_connections", EXPIRES_AT])?;
    let expires_at = options.get(EXPIRES_AT);
    if let Some(existing) = &new.existing
        && tables::expires_at(existing)? != expires_at
    {
        return Err(invalid("a source's expires_at can't be changed"));
    }
    snapshot_connections(options)?;
    let server = Server::of(options)?;
    let upstream = Upstream::connect(&server, options).await?;
    upstream.check_settings(if new.existing.is_some() { 0 } else { 2 }).await?;
    upstream.check_publication().await??;
    Replication::connect(&server).await.map_err(|error| {
        error.with_hint("The user needs ALTER ROLE ... REPLICATION, and max_wal_senders must leave room for it.")
    })?;
    let tables = upstream.published().await?;
    if tables.is_empty() {
        let name = quote_identifier(&upstream.publication);
        let empty = Error::new(NOT_READY, format!("publication {name} has no tables"));
        return Err(empty.with_hint(format!("Run ALTER PUBLICATION {name} ADD TABLE ... there.")));
    }
    let (mut trial, mut any_expires) = (Catalog::default(), false);
    for (shape, filter) in tables {
        if new.existing.is_none() {
            shape.gap_in_log().map_or(Ok(()), |why| Err(cannot_follow(&shape, Error::new(NOT_READY, why))))?;
            let name = names::free_name(&trial, PUBLIC, &shape).unwrap_or_else(|| shape.name.clone());
            let name = QualifiedName::new(PUBLIC, &name);
            any_expires |= tables::create_table(&mut trial, &name, &shape, expires_at, &new.zone)?.expiry.is_some();
        }
        check_is_readable(&upstream, &shape, filter.as_deref()).await?;
    }
    if expires_at.is_none() || new.existing.is_some() {
        return Ok(Checked::default());
    } else if !any_expires {
        return Err(Error::new(SqlState::UNDEFINED_COLUMN, "no published table has the columns that expires_at names"));
    }
    Ok(Checked { notes: [(tables::ZONE.to_owned(), new.zone.name().to_owned())].into(), ..Checked::default() })
}

pub async fn run(task: &Task) -> Result<Infallible, Failure> {
    let Task { node, connector, .. } = task;
    let mut writer = node.position_writer(&position_name(connector.id, connector.reloads), task.permission()).await?;
    let Err(failure) = load_and_follow(task, &mut writer).await;
    // To a writer that has been replaced unawares, its successor's work looks like damage.
    writer.confirm_claim().await?;
    Err(failure)
}

async fn load_and_follow(task: &Task, writer: &mut PositionWriter) -> Result<Infallible, Failure> {
    let Task { node, connector, .. } = task;
    note_stored_as_text(node, connector.id).await?;
    let server = Server::of(&task.options)?;
    tables::drop_copies_of_sinks_table(task).await?;
    if writer.committed().is_none() {
        snapshot::take(task, &server, writer).await?;
    }
    if let Some((_, loaded)) = writer.committed().filter(|_| connector.is_loading) {
        let open = |_: &mut Catalog, source: &mut Connector| {
            let loading = source.unreadable.values_mut().filter(|why| **why == Unreadable::Loading);
            loading.for_each(|why| *why = Unreadable::Before(loaded));
            source.is_loading = false;
            Ok(())
        };
        task.alter(open).await?;
        erase_positions(node, connector.id, |reload| reload < connector.reloads).await?;
    }
    stream::follow(task, &server, writer).await
}

/// Looks for the published table that is called `name` upstream. Gives what has a source copy it.
pub async fn find_table(
    options: &Options,
    name: &WrittenName,
) -> Result<impl Fn(&mut Catalog, &mut Connector) -> Result<RelationId> + use<>> {
    let upstream = Upstream::connect(&Server::of(options)?, options).await?;
    let is_it = |it: &Shape| it.name == name.name && name.schema.as_ref().is_none_or(|schema| *schema == it.schema);
    let Some((shape, filter)) = upstream.published().await?.into_iter().find(|(shape, _)| is_it(shape)) else {
        let publication = quote_identifier(&upstream.publication);
        return Err(Error::new(
            SqlState::UNDEFINED_TABLE,
            format!("publication {publication} has no table \"{name}\""),
        )
        .with_hint(format!("Run ALTER PUBLICATION {publication} ADD TABLE ... in PostgreSQL first.")));
    };
    check_is_readable(&upstream, &shape, filter.as_deref()).await?;
    let members = upstream.members().await?;
    Ok(move |catalog: &mut Catalog, source: &mut Connector| Followed::add(catalog, source, &shape, &members))
}

async fn check_is_readable(upstream: &Upstream, shape: &Shape, filter: Option<&str>) -> Result<()> {
    upstream.execute(&format!("{} LIMIT 0", snapshot::select(shape, filter))).await.map_err(|error| {
        cannot_follow(shape, error)
            .with_hint("The user needs SELECT on it, USAGE on its schema, and BYPASSRLS if it has row security.")
    })
}

fn cannot_follow(shape: &Shape, error: Error) -> Error {
    Error { message: format!("cannot follow {}: {error}", shape.sql_name()), ..error }
}

pub async fn remove(source: &Connector, options: Result<Options>) -> Result<()> {
    let slot = slot_name(source.id);
    let removed = async {
        if source.is_from_backup {
            return Err(Error::new(NOT_READY, "the source came out of a backup, and the original may still use it"));
        }
        let options = options?;
        let upstream = Upstream::connect(&Server::of(&options)?, &options).await?;
        upstream.fence(source.id).await?;
        upstream.drop_slot(&slot).await
    };
    removed.await.map_err(|why| {
        Error::new(why.sqlstate, format!("the replication slot {slot} was not removed: {why}")).with_hint(format!(
            "A slot keeps PostgreSQL's log from being freed. There, run SELECT pg_drop_replication_slot('{slot}')."
        ))
    })
}

fn snapshot_connections(options: &Options) -> Result<usize> {
    let count =
        options.get("snapshot_connections").map_or(Some(DEFAULT_SNAPSHOT_CONNECTIONS), |text| text.parse().ok());
    let count = count.filter(|count| (1..=MAX_SNAPSHOT_CONNECTIONS).contains(count));
    count.ok_or_else(|| invalid(format!("snapshot_connections is a number from 1 to {MAX_SNAPSHOT_CONNECTIONS}")))
}

/// Stages a part, waiting a while if memory is full. Giving up would throw away all the parts before it.
async fn stage_part<F: Future<Output = Result<()>>>(write: impl Fn() -> F) -> Result<()> {
    let deadline = Instant::now() + MAX_WAIT_FOR_MEMORY;
    loop {
        match write().await {
            Err(full) if full.sqlstate == SqlState::OUT_OF_MEMORY && Instant::now() < deadline => {
                tokio::time::sleep(MEMORY_WAIT_STEP).await;
            }
            outcome => return outcome,
        }
    }
}
