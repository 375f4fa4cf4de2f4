//! Opens the log at a source's position, and makes sure that nothing is missing before it, or different.

use std::collections::HashMap;

use node::{Position, PositionWriter};
use pgwire_replication::Lsn;
use sql::{Error, QualifiedName, Result};

use super::events::{Events, Request};
use super::history::{self, Commit};
use super::layouts::Layouts;
use super::pgoutput::{self, Event, Message, Oid};
use super::upstream::{NOT_READY, Upstream, in_time, slot_name};
use super::{HISTORY, Replication, review};
use crate::postgres::connect::Server;
use crate::task::{Failure, Task};

/// The log from a position on.
pub struct Log {
    pub events: Events,
    /// Its first event, if that has been read.
    pub first: Option<Event>,
    /// Those that were announced before the position.
    pub layouts: Layouts,
    /// The partitions among them, each with its published root.
    pub roots: HashMap<Oid, Oid>,
}

pub async fn open(
    task: &Task,
    server: &Server,
    upstream: &Upstream,
    writer: &PositionWriter,
    position: Position,
) -> Result<Log, Failure> {
    let (slot, at) = (slot_name(task.connector.id), Lsn(position.offset));
    let is_standby = upstream.is_standby().await?;
    let mut probe = Replication::connect(server).await?;
    let (history, end) = history::identify(&mut probe).await?;
    let (source, run) = (task.current(&task.node.known_catalog())?.clone(), upstream.run().await?);
    let known = source.notes.get(HISTORY).cloned().unwrap_or_default();
    let has_restarted = source.notes.get(history::RUN) != Some(&run);
    if end < at && is_standby {
        return Err(Error::new(NOT_READY, format!("the PostgreSQL standby has yet to reach the position {at}")).into());
    } else if end < at || !history::continues(&mut probe, &known, &history, at).await? {
        return Err(restored(task));
    }
    drop(probe);
    if task.connector.is_from_backup && upstream.slot(&slot).await?.is_some_and(|slot| slot.is_active) {
        return Err(lost(
            task,
            format!("the source came out of a backup, and the original still uses its slot {slot}"),
        ));
    }
    upstream.release_slot(&slot).await?;
    let confirmed = match upstream.slot(&slot).await?.map(|slot| (slot.is_invalid, slot.confirmed)) {
        Some((false, Some(confirmed))) if confirmed <= at => confirmed,
        Some((false, Some(confirmed))) => {
            return Err(lost(task, format!("the replication slot {slot} is at {confirmed}, past the position {at}")));
        }
        Some((true, _)) => return Err(lost(task, format!("PostgreSQL has invalidated the replication slot {slot}"))),
        _ => return Err(lost(task, format!("the replication slot {slot} is gone"))),
    };
    let last = Commit::before(position);
    let mut log = Log::start(task, server, upstream, confirmed, confirmed).await?;
    let replayed = if confirmed < at { upstream.while_alive(log.skip_to(at)).await } else { Ok(None) };
    let proved = replayed.iter().flatten().map(|commit| commit.end).fold(confirmed, Lsn::max);
    // The slot was confirmed only to places in our log, so the server has that log at least so far.
    let is_ours = match replayed {
        Ok(Some(replayed)) if last.is_known() || replayed.end > last.end => Some(last.is(replayed)),
        Ok(None) if last.is_known() || confirmed >= last.end => Some(confirmed >= last.end),
        Ok(_) => None,
        Err(error) => return Err(review::pass_over(task, &writer.held_claim(), error).await.into()),
    };
    if is_ours == Some(false) {
        return Err(restored(task));
    }
    let is_proved = is_ours.is_some() && (!has_restarted || proved >= history::last_migration(&source));
    let history = history::to_remember(&history, is_standby);
    if history != known || task.connector.is_from_backup || has_restarted && is_proved {
        let adopt = |_: &mut _, source: &mut sql::Connector| {
            source.notes.insert(HISTORY.to_owned(), history.clone());
            source.notes.extend(is_proved.then(|| (history::RUN.to_owned(), run.clone())));
            // A backup is as old as it is.
            source.is_behind |= std::mem::take(&mut source.is_from_backup);
            Ok(())
        };
        task.alter(adopt).await?;
    }
    if !is_proved {
        return Err(review::reload(
            task,
            &writer.held_claim(),
            "nothing shows that the log is still the one that was read",
        )
        .await
        .into());
    }
    Ok(log)
}

/// Opens the log at `start` once more. It is still the same one, if `upstream` has been connected since [`open`].
pub async fn reopen(task: &Task, server: &Server, upstream: &Upstream, start: Lsn, confirmed: Lsn) -> Result<Log> {
    upstream.release_slot(&slot_name(task.connector.id)).await?;
    let log = Log::start(task, server, upstream, start, confirmed).await?;
    let slot = upstream.slot(&slot_name(task.connector.id)).await?;
    match slot.and_then(|slot| slot.confirmed) {
        Some(confirmed) if confirmed <= start => Ok(log),
        _ => Err(Error::new(NOT_READY, "the replication slot has been moved")),
    }
}

impl Log {
    pub fn of(events: Events) -> Self {
        Self { events, first: None, layouts: Layouts::default(), roots: HashMap::new() }
    }

    async fn start(task: &Task, server: &Server, upstream: &Upstream, start: Lsn, confirmed: Lsn) -> Result<Self> {
        let (server, slot, publication) = (server.clone(), slot_name(task.connector.id), upstream.publication.clone());
        let request = Request { server, slot, copies_slot: false, publication, start, confirmed };
        in_time(Events::start(request, task.node.memory().limit_bytes())).await.map(Self::of)
    }

    /// Gives the last commit before `position`, if there was one.
    async fn skip_to(&mut self, position: Lsn) -> Result<Option<Commit>> {
        let mut last = None;
        let mut is_in_transaction = false;
        loop {
            match self.events.next().await? {
                begin @ Event::Begin { commit, .. } if commit >= position => {
                    self.first = Some(begin);
                    return Ok(last);
                }
                Event::Begin { .. } => is_in_transaction = true,
                Event::Reached(end) if end >= position && !is_in_transaction => {
                    return Ok(last);
                }
                Event::Commit { end, time_micros, .. } => {
                    (last, is_in_transaction) = (Some(Commit::new(end, time_micros)), false);
                    if end >= position {
                        return Ok(last);
                    }
                }
                Event::Data(data) => match pgoutput::parse(&data)? {
                    Message::Relation(layout) => self.layouts.announce(layout),
                    Message::Change(table, _) => self.roots.extend(self.layouts.note_change(table).zip(Some(table))),
                    Message::Truncate(_) => self.layouts.note_truncation(),
                    Message::Other => {}
                },
                _ => {}
            }
        }
    }
}

fn restored(task: &Task) -> Failure {
    lost(
        task,
        "the PostgreSQL server has been restored or replaced, and its log is not the one that was read. A promoted \
         standby is sure to have all of that only if it was in synchronized_standby_slots"
            .to_owned(),
    )
}

fn lost(task: &Task, why: String) -> Failure {
    let name = QualifiedName::new("", &task.connector.name).sql();
    let error = Error::new(NOT_READY, why).with_detail("The tables are as they were at the source's position.");
    Failure::Stop(error.with_hint(format!("ALTER SOURCE {name} RELOAD takes a new snapshot, and keeps the views.")))
}
