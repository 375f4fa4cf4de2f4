//! Delivers a relation's changes to a destination, each once and in whole times.
//!
//! The destination commits a time together with its changes, and is the only judge of what it has. A writer first fences
//! the one before it, and then goes on from that time. The cluster keeps all changes after a time that the destination has
//! confirmed, as history or in an [`outbox`]. So nothing is skipped however long either side is down. A quota bounds that backlog.
//!
//! What a sink has written at a time is its relation's version of that time, in that version's types. So it crosses to the next by
//! the difference, whatever it has been through. If history is lost, it starts over: the destination is made equal to a snapshot.

mod census;
mod columns;
pub(crate) mod net;
pub(crate) mod outbox;
pub(crate) mod pairs;
pub mod postgres;
mod quota;

use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use node::{Change, Start, Time};
use sql::{Connector, Error, Result, Role, SqlState, System};

pub(crate) use self::columns::Columns;
use self::outbox::Feed;
pub use self::quota::watch_quotas;
pub(crate) use self::quota::{OPTION as QUOTA_OPTION, quota_note};
use crate::options::Options;
use crate::task::{Failure, Progress, Task};

/// Lets a sink take a destination that has rows, or is another's. It holds for the statement that has it, and is not kept.
pub(crate) const REPLACE_OPTION: &str = "replace";
/// An idle sink commits its time this often, so that the history before it can go.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Times that are waiting join a transaction until it is this old.
const MAX_TRANSACTION_AGE: Duration = Duration::from_millis(500);
/// While a commit takes longer, the subscription is let go, with the history that it holds.
const SLOW_COMMIT: Duration = Duration::from_secs(2);

/// One writer's connection to a destination. After any error it is dropped, and what it has not committed is lost.
pub(crate) trait Destination: Sized {
    /// Whether a snapshot replaces all that it has, so that it needs no record of what it was given.
    const SNAPSHOT_REPLACES_ALL: bool;

    /// Fences every earlier writer. Also gives what has been committed.
    async fn open(task: &Task, columns: &Columns, sink: Identity) -> Result<(Self, Option<Delivered>)>;

    /// Readies it for a snapshot that takes the place of what it has been given.
    async fn start_over(&mut self, _: &Task, _: &Columns) -> Result<()> {
        Ok(())
    }

    /// Whether several times may be written as one.
    fn merges(&self) -> bool;

    /// Adds some of a time's signed rows to the transaction.
    async fn write(&mut self, step: Step, rows: RecordBatch) -> Result<()>;

    /// Follows the last rows of a time, which may have had none.
    async fn end_time(&mut self, step: Step) -> Result<()>;

    /// `time` is the last that has been ended.
    async fn commit(&mut self, time: Time) -> Result<()>;
}

/// The time that is being written.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub time: Time,
    pub is_snapshot: bool,
    /// As in [`Change`].
    pub has_two_types: bool,
}

/// Tells a sink from an earlier one of its name, and from its copy in a cluster that was restored from a backup.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Identity {
    pub id: u64,
    pub created: Time,
}

/// What a destination says of its last transaction.
pub(crate) struct Delivered {
    pub sink: Identity,
    pub time: Time,
}

/// The destination does not have the rows that it was given.
pub(crate) const DIVERGED: SqlState = SqlState::DATA_CORRUPTED;
/// A sink that only appends has met a row that goes.
pub(crate) const RETRACTED: SqlState = SqlState::new(b"09000");
const NOT_UNIQUE: SqlState = SqlState::CARDINALITY_VIOLATION;
const OWED: SqlState = SqlState::DATA_EXCEPTION;

pub(crate) async fn run<D: Destination>(task: &Task) -> Result<Infallible, Failure> {
    let attached;
    let task = if task.connector.awaits_relation() {
        task.alter(|catalog, sink| catalog.find_awaited(sink)).await?;
        attached = Task { connector: task.current(&*task.node.catalog().await?)?.clone(), ..task.fork() };
        &attached
    } else {
        task
    };
    let Role::Sink { from } = task.connector.role else { return Err(Error::internal("it is no sink").into()) };
    let catalog = task.node.catalog().await?;
    let unreadable = || Error::new(SqlState::UNDEFINED_TABLE, "its relation can't be read");
    let relation = catalog.current(from).ok_or_else(|| catalog.why_set_aside(from).unwrap_or_else(unreadable))?;
    let columns = Columns::of(&task.connector, relation).map_err(Failure::Stop)?;
    let created = task.connector.created.ok_or_else(|| Error::internal("the sink has not been committed"))?;
    let sink = Identity { id: task.connector.id, created };
    note_if_missing(task, vec![columns.primary_key_note()]).await?;
    let checked_key = checked_key(task.connector.system, &task.options, &columns)?;
    // Why it starts over, once it does.
    let has_moved = task.connector.notes.contains_key(Connector::MOVED_NOTE);
    let mut loss = has_moved.then(|| Error::new(node::OUT_OF_RANGE, "its relation was dropped and created again"));
    loop {
        let held = task.node.sink_position(sink.id).unwrap_or(created);
        if held == node::RELEASED {
            return Err(Failure::Stop(quota::exceeded()));
        }
        let (mut destination, delivered) = match D::open(task, &columns, sink).await {
            Err(error) if error.sqlstate == DIVERGED && !D::SNAPSHOT_REPLACES_ALL => return Err(Failure::Stop(error)),
            opened => opened?,
        };
        let start = match start_of::<D>(sink, held, delivered, skips_snapshot(&task.options)?)? {
            start if loss.is_none() => start,
            Start::After(_) => {
                let detail = loss.as_ref().map(|loss| format!("It had to start over, because {}.", loss.message));
                destination.start_over(task, &columns).await.map_err(|error| Error { detail, ..error })?;
                Start::Snapshot
            }
            _ => Start::Snapshot,
        };
        let feed = Feed {
            node: task.node.clone(),
            sink: sink.id,
            scan: columns.scan.clone(),
            merge: destination.merges(),
            checked_key: checked_key.clone(),
        };
        let mut delivery = Delivery { task, destination, committed: None, has_read: false, has_committed: false };
        let Err(error) = delivery.follow(&feed, start, held).await;
        if error.sqlstate == RETRACTED {
            return Err(Failure::Stop(error));
        }
        let has_bad_rows = [NOT_UNIQUE, OWED].contains(&error.sqlstate);
        if has_bad_rows && delivery.committed.is_some() && !feed.merge {
            let hint = "Mend the rows, and then let the sink pass over that time: ALTER SINK ... SET (merge = true), and RESUME.";
            return Err(Failure::Stop(error.with_hint(hint)));
        }
        // Its latest version has all the sink's columns, so one on the way there has lacked some.
        let is_latest = task.node.known_catalog().current(from).is_some_and(|it| it.id == relation.id);
        let is_of_another_shape = error.sqlstate == SqlState::UNDEFINED_COLUMN && (is_latest || !delivery.has_read);
        let has_diverged = error.sqlstate == DIVERGED && D::SNAPSHOT_REPLACES_ALL;
        let is_lost = error.sqlstate == node::OUT_OF_RANGE || has_diverged || is_of_another_shape;
        let is_of_a_past_time = is_lost || error.sqlstate.as_str().starts_with("22") && error.hint.is_none();
        // Otherwise some of the times that it would pass over can be given, so that is for its owner to decide.
        let has_only_snapshots = error.hint.as_deref() == Some(Start::SNAPSHOT_HINT);
        if is_of_a_past_time && delivery.committed.is_some() && !feed.merge && !has_only_snapshots {
            let hint = "Once its relation can be read again, ALTER SINK ... SET (merge = true) passes over the times at which it could not.";
            return Err(error.with_hint(hint).into());
        }
        // Any later snapshot will do, if the view can't be read at the first.
        let is_passing = [node::UNAVAILABLE, SqlState::OUT_OF_MEMORY].contains(&error.sqlstate);
        let is_unreadable =
            matches!(start, Start::SnapshotAt(_)) && (has_bad_rows || !delivery.has_read && !is_passing);
        if loss.is_some() || !(is_lost || is_unreadable) {
            return Err(error.into());
        }
        loss = Some(error);
    }
}

/// Gives a sink or a source of an earlier release the `notes` that a new one gets when it is created.
pub(crate) async fn note_if_missing(task: &Task, mut notes: Vec<(String, String)>) -> Result<()> {
    notes.retain(|(name, _)| !task.connector.notes.contains_key(name));
    let add = |_: &mut _, sink: &mut Connector| {
        notes.iter().for_each(|(name, value)| _ = sink.notes.entry(name.clone()).or_insert_with(|| value.clone()));
        Ok(())
    };
    if notes.is_empty() { Ok(()) } else { task.alter(add).await }
}

/// Removes a note that this attempt has acted on, unless it has been given another value since.
pub(crate) async fn use_up_note(task: &Task, name: &str) -> Result<()> {
    let Some(read) = task.connector.notes.get(name) else { return Ok(()) };
    let remove = |_: &mut _, sink: &mut Connector| {
        sink.notes.retain(|other, value| other != name || value != read);
        Ok(())
    };
    task.alter(remove).await
}

/// Whether it delivers only the changes after its creation.
pub(crate) fn skips_snapshot(options: &Options) -> Result<bool> {
    Ok(options.one_of("snapshot", &["true", "false"])? == Some("false"))
}

/// The key that must be seen to tell all rows apart, where the destination would not notice.
fn checked_key(system: System, options: &Options, columns: &Columns) -> Result<Option<Vec<usize>>> {
    match system {
        System::Postgres => Ok(None),
        System::Kafka => crate::kafka::sink::unique_key(options, columns),
    }
}

/// `held` is a time that the destination has once confirmed, unless it is that of the sink's creation.
fn start_of<D: Destination>(
    sink: Identity,
    held: Time,
    delivered: Option<Delivered>,
    skips_snapshot: bool,
) -> Result<Start, Failure> {
    let error = |message: &str, hint: &str| Error::new(node::OUT_OF_SEQUENCE, message).with_hint(hint);
    let has_forgotten = |time| !D::SNAPSHOT_REPLACES_ALL && held > sink.created.max(time);
    // A copy that is behind may have answered, so it is asked again.
    let forgotten = Failure::Retry(error(
        "the destination has lost the record of what it was given",
        "If this lasts, create the sink again, with a new topic.",
    ));
    match delivered {
        Some(Delivered { sink: owner, time }) if owner == sink => {
            if has_forgotten(time) {
                Err(forgotten)
            } else {
                Ok(Start::After(time))
            }
        }
        Some(delivered) if delivered.sink.created > sink.created => {
            Err(Failure::Stop(error("a newer sink has taken over the destination", "Drop this one.")))
        }
        Some(delivered) if delivered.sink.id == sink.id => Err(Failure::Stop(error(
            "the sink has been restored from a backup, and its destination has the changes of the original",
            match D::SNAPSHOT_REPLACES_ALL {
                true => {
                    "The original is still connected. Drop that, or say ALTER SINK ... SET (replace = true), and RESUME."
                }
                false => "Create it again, with a new topic.",
            },
        ))),
        Some(_) => Err(Failure::Stop(occupied("another sink has written to the destination"))),
        None if D::SNAPSHOT_REPLACES_ALL => Ok(Start::Snapshot),
        None if has_forgotten(Time::MIN) => Err(forgotten),
        None if skips_snapshot => Ok(Start::After(sink.created)),
        None => Ok(Start::SnapshotAt(sink.created)),
    }
}

/// The error for a destination that the sink has not been told to replace.
pub(crate) fn occupied(message: impl Into<String>) -> Error {
    Error::new(SqlState::new(b"55006"), message).with_hint(
        "Choose another destination. Or give the option replace = true, in CREATE SINK or ALTER SINK ... SET, to overwrite this one.",
    )
}

struct Delivery<'a, D> {
    task: &'a Task,
    destination: D,
    committed: Option<Time>,
    /// Whether the subscription has given anything.
    has_read: bool,
    /// Until it has, the last attempt's error stays on show.
    has_committed: bool,
}

impl<D: Destination> Delivery<'_, D> {
    /// The destination is known to have had the time that is `held`.
    async fn follow(&mut self, feed: &Feed, start: Start, held: Time) -> Result<Infallible> {
        let Task { node, connector, .. } = self.task;
        if let Start::After(time) = start {
            self.committed = Some(time);
            self.report(Some(time), 0);
        }
        let mut changes = feed.changes(start);
        // When the open transaction got its first rows, and their time.
        let mut unsaved: Option<(Instant, Time)> = None;
        // Changes that are merged may be of any time after this.
        let mut last_time = self.committed.unwrap_or(held);
        let mut last_commit = Instant::now();
        while let Some(Change { time, complete, rows, has_more, has_two_types }) = changes.try_next().await? {
            self.has_read = true;
            let step = Step { time, is_snapshot: self.committed.is_none(), has_two_types };
            if rows.num_rows() > 0 {
                let made = if feed.merge || step.is_snapshot { last_time } else { time };
                let (_, oldest) = *unsaved.get_or_insert((Instant::now(), made));
                self.report(Some(oldest), rows.num_rows() as u64);
                self.destination.write(step, rows).await?;
            }
            if !complete {
                continue;
            }
            self.destination.end_time(step).await?;
            last_time = time;
            let is_due = match unsaved {
                Some((began, _)) => !has_more || began.elapsed() >= MAX_TRANSACTION_AGE,
                None => !self.has_committed || last_commit.elapsed() >= HEARTBEAT,
            };
            if is_due || step.is_snapshot {
                self.report(Some(unsaved.take().map_or(time, |(_, oldest)| oldest)), 0);
                // What was written after a DROP or a PAUSE had returned is never delivered.
                self.task.current(&*node.catalog().await?)?;
                let mut commit = Box::pin(self.destination.commit(time));
                // One that has started over past its quota has no other hold.
                let patience = if D::SNAPSHOT_REPLACES_ALL { Duration::MAX } else { SLOW_COMMIT };
                if let Ok(outcome) = tokio::time::timeout(patience, &mut commit).await {
                    outcome?;
                } else {
                    changes = feed.changes(Start::After(time));
                    commit.as_mut().await?;
                }
                drop(commit);
                (self.committed, self.has_committed) = (Some(time), true);
                last_commit = Instant::now();
                node.advance_sink(connector.id, time);
                if step.is_snapshot {
                    use_up_note(self.task, Connector::MOVED_NOTE).await?;
                }
                if node.sink_position(connector.id) == Some(node::RELEASED) {
                    return Err(quota::exceeded());
                }
            }
            if unsaved.is_none() {
                let is_recent = moment(time).elapsed().is_ok_and(|age| age < HEARTBEAT) && !has_more;
                self.report((!is_recent).then_some(time), 0);
            }
        }
        Err(Error::new(node::UNAVAILABLE, "the node is stopping"))
    }

    fn report(&self, behind_since: Option<Time>, records: u64) {
        let report = if self.has_committed { Task::report } else { Task::report_attempt };
        report(
            self.task,
            Progress {
                state: if self.committed.is_some() { "running" } else { "snapshotting" },
                position: self.committed.map_or_else(String::new, |time| time.to_string()),
                behind_since: behind_since.map(moment),
                records,
            },
        );
    }
}

fn moment(time: Time) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(time.0)
}

/// The counts of signed rows.
pub(crate) fn diffs(rows: &RecordBatch) -> &[i64] {
    rows.column(rows.num_columns() - 1).as_primitive::<Int64Type>().values()
}

/// A destination that keeps rows by key has no way to say that a row is owed.
fn owed() -> Error {
    Error::new(OWED, "the sink's relation has a row with a negative count")
        .with_hint("Insert the row that was retracted, or sink a view that passes over it, such as SELECT DISTINCT.")
}

fn not_unique(key: &str) -> Error {
    Error::new(NOT_UNIQUE, format!("the sink's key is not unique: several rows have {key:.200}"))
        .with_hint("Create the sink with a key that tells all rows apart.")
}
