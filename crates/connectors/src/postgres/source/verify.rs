//! Compares a source's tables with one snapshot of the upstream.
//!
//! Our tables have the commits before their position, and a later snapshot has some more. Just those are read from a copy of the
//! slot, and added to what we have. So both ends are at the same commits, though neither was held up.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use node::{POSITION_SUFFIX, Reading};
use pgwire_replication::Lsn;
use repr::RelationId;
use sql::{Catalog, Connector, Error, Result, Source, SqlState};
use tokio::task::block_in_place;

use super::changes::TableChanges;
use super::drift::{Drift, Loss};
use super::events::{Events, Request};
use super::layouts::Layouts;
use super::pgoutput::{self, Event, Message, Oid};
use super::refit::Start;
use super::rows::Rows;
use super::snapshot;
use super::tables::Followed;
use super::upstream::{NOT_READY, Upstream, in_time, slot_name};
use crate::postgres::connect::{Server, describe};
use crate::statements::{loaded, position_name};
use crate::task::Task;
use crate::verify::Findings;
use crate::verify::table::TableTally;
use crate::verify::tally::End;

/// The log between the position and the snapshot is kept in memory, up to this part of it.
const BACKLOGS_IN_MEMORY: u64 = 16;
const BATCH_BYTES: usize = 1 << 20;
/// A source finds a migration within a second, and most take no longer.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const MAX_RETRYING: Duration = Duration::from_secs(15);

/// What one of our tables lacks of the snapshot.
struct Backlog {
    changes: TableChanges,
    is_truncated: bool,
}

pub(crate) async fn verify(task: &Task, repairs: bool) -> Result<Vec<Findings>> {
    let (server, began) = (Server::of(&task.options)?, Instant::now());
    let mut all = loop {
        let outside = Upstream::connect(&server, &task.options).await?;
        match outside.while_alive(Box::pin(compare(task, &server, &outside))).await {
            Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE && began.elapsed() < MAX_RETRYING => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            outcome => break outcome?,
        }
    };
    let differing = Vec::from_iter(all.iter().filter(|(_, it)| repairs && it.differs()).map(|(table, _)| *table));
    if !differing.is_empty() {
        let copy_again = |catalog: &mut Catalog, source: &mut Connector| {
            let loss = Loss::Reload("a check has found that it differs".to_owned());
            let tables =
                Followed::all(catalog, source)?.into_iter().filter(|it| differing.contains(&it.relation.lineage));
            Vec::from_iter(tables).iter().try_for_each(|table| table.lose(catalog, source, &loss))
        };
        if task.connector.is_paused {
            return Err(
                Error::new(NOT_READY, "a source that is paused can't be repaired").with_hint("RESUME it first.")
            );
        }
        task.alter(copy_again).await?;
    }
    for (table, findings) in all.iter_mut().filter(|(table, _)| differing.contains(table)) {
        loaded(&task.frontend, task.connector.id, Some(*table)).await?;
        findings.remarks.push("repaired".to_owned());
    }
    Ok(all.into_iter().map(|(_, findings)| findings).collect())
}

async fn compare(task: &Task, server: &Server, outside: &Upstream) -> Result<Vec<(RelationId, Findings)>> {
    let (node, slot) = (&task.node, slot_name(task.connector.id));
    if let Some(failure) = &task.connector.failure {
        return Err(Error::new(NOT_READY, format!("the source has stopped: {failure}")));
    }
    // The slot is never past the position, so a copy that is made first has all the log after that.
    let (publication, start) = (outside.publication.clone(), Lsn(0));
    let request =
        Request { server: server.clone(), slot: slot.clone(), copies_slot: true, publication, start, confirmed: start };
    let events = in_time(Events::start(request, node.memory().limit_bytes())).await?;
    let confirmed = outside.slot(&slot).await?.and_then(|slot| slot.confirmed);
    let reading = node.read(None).await?;
    let (catalog, time, _in_use) = (reading.catalog(), reading.time(), reading.in_use());
    let source = catalog.connector_by_id(task.connector.id).filter(|source| !source.is_loading);
    let source = source.ok_or_else(|| not_yet("the source has yet to get its snapshot"))?;
    let record = position_name(source.id, source.reloads) + POSITION_SUFFIX;
    let position = node.last_numbers(time).await?.get(&record).copied().map(Lsn);
    let Some(position) = position.filter(|position| confirmed.is_some_and(|confirmed| confirmed <= *position)) else {
        return Err(Error::new(NOT_READY, format!("the replication slot {slot} is past the source's position")));
    };

    let connections = [Upstream::connect(server, &task.options).await?];
    let seen = snapshot::share_since(server, &connections, outside, position).await?;
    let mut published = connections[0].published().await?;
    let (mut backlogs, mut all) = (HashMap::new(), Vec::new());
    for table in Followed::all(catalog, source)? {
        let (lineage, name) = (table.relation.lineage, &table.relation.name);
        if let Some(why) = source.why_stopped(lineage) {
            all.push((lineage, Findings::unchecked(name, format!("it was not checked, since {why}"))));
            continue;
        }
        let later = published.iter().map(|(shape, _)| shape).find(|shape| shape.oid == table.shape.oid);
        let is_alike = later.is_some_and(|it| *it == table.shape || table.shape.drift(it) == Drift::Harmless);
        if !is_alike || source.unsettled.contains_key(&lineage) {
            return Err(not_yet(&format!("\"{name}\" has yet to follow a migration")));
        }
        backlogs.insert(
            table.shape.oid,
            Backlog { changes: TableChanges::new(table, None, Start::at(position)), is_truncated: false },
        );
    }
    published.retain(|(shape, _)| backlogs.contains_key(&shape.oid));
    snapshot::lock_unchanged(&connections, outside, &published).await?;
    let max_bytes = (node.memory().limit_bytes() / BACKLOGS_IN_MEMORY) as usize;
    read_backlogs(events, &mut backlogs, position, &seen, max_bytes).await?;

    for (shape, filter) in &published {
        let Some(backlog) = backlogs.remove(&shape.oid) else { continue };
        let table = backlog.changes.table.relation.clone();
        let mut tally = backlog.into_tally(&reading, max_bytes).await?;
        let copy = format!("COPY ({}) TO STDOUT", snapshot::select(shape, filter.as_deref()));
        let lines = connections[0].client.copy_out(&copy).await.map_err(|error| describe(&error))?;
        let (mut lines, mut rows) = (std::pin::pin!(lines), Rows::new(&table));
        let mut add = |rows: &mut Rows| block_in_place(|| tally.add(End::There(0), &rows.take()?.signed));
        while let Some(line) = lines.try_next().await.map_err(|error| describe(&error))? {
            rows.push_copied(&line)?;
            if rows.size_bytes() >= BATCH_BYTES {
                add(&mut rows)?;
            }
        }
        add(&mut rows)?;
        all.push((table.lineage, tally.finish(time).await?));
    }
    snapshot::check_printed_alike(outside, &published).await.map(|()| all)
}

/// Gives each table the transactions from `position` on that the snapshot has `seen`. Two of them that touch one row became visible
/// in the log's order, since the second waited for the first.
async fn read_backlogs(
    mut events: Events,
    backlogs: &mut HashMap<Oid, Backlog>,
    position: Lsn,
    seen: &Start,
    max_bytes: usize,
) -> Result<()> {
    let (mut layouts, mut size_bytes) = (Layouts::default(), 0);
    // Whether the transaction that is being received is wanted.
    let mut open = None;
    loop {
        let data = match in_time(events.next()).await? {
            Event::Begin { commit, xid, .. } if commit < seen.until => {
                open = Some(commit >= position && seen.has(commit, xid));
                continue;
            }
            Event::Begin { .. } => return Ok(()),
            Event::Commit { end, .. } if end >= seen.until => return Ok(()),
            Event::Commit { .. } => {
                open = None;
                continue;
            }
            Event::Reached(end) if open.is_none() && end >= seen.until => return Ok(()),
            Event::Data(data) => data,
            _ => continue,
        };
        match pgoutput::parse(&data)? {
            Message::Relation(layout) => {
                backlogs.get_mut(&layout.table).into_iter().for_each(|it| it.changes.forget_layout());
                layouts.announce(layout);
            }
            Message::Change(oid, change) if open == Some(true) => {
                let Some(Backlog { changes, .. }) = backlogs.get_mut(&oid) else { continue };
                let layout = layouts.of(oid).filter(|_| !changes.knows_layout());
                let pushed = layout.map_or(Ok(()), |it| changes.set_layout(it)).and_then(|()| changes.push(&change));
                pushed.map_err(|(Loss::Reload(why) | Loss::Republished(why) | Loss::Stop(why))| not_yet(&why))?;
                size_bytes += data.len();
                if size_bytes > max_bytes {
                    return Err(not_yet("the source is too far behind"));
                }
            }
            Message::Truncate(oids) if open == Some(true) => {
                for (_, backlog) in backlogs.iter_mut().filter(|(oid, _)| oids.contains(oid)) {
                    (backlog.changes.rows, backlog.is_truncated) = (Rows::new(&backlog.changes.table.relation), true);
                }
            }
            _ => {}
        }
    }
}

impl Backlog {
    /// Our end: what `reading` has, and then these changes.
    async fn into_tally(mut self, reading: &Reading, max_bytes: usize) -> Result<TableTally> {
        let mut tally = TableTally::new(&self.changes.table.relation, reading.time(), |_| true)?;
        if !self.is_truncated {
            tally.add_stored(reading).await?;
        }
        let mut rows = block_in_place(|| self.changes.rows.take())?;
        let signed = match rows.gaps.is_empty() {
            true => Some(rows.signed),
            false => rows.take_filled(reading, max_bytes).await?.filter(|_| rows.signed.num_rows() == 0),
        };
        tally.add(End::Here, &signed.ok_or_else(|| not_yet("the source has yet to get some large values"))?)?;
        Ok(tally)
    }
}

fn not_yet(why: &str) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, format!("the source can't be checked now: {why}"))
        .with_hint("Try again once system.sources shows that it has caught up.")
}
