//! The errors that only a running node gives.

use std::fmt::Display;

use control::Resource;
use repr::Time;
use sql::{Error, SqlState};

use crate::Start;

/// A failure is being handled. A statement that fails so took no effect; a producer's batch is in doubt.
pub const UNAVAILABLE: SqlState = SqlState::CANNOT_CONNECT_NOW;
/// A newer stream has taken over the producer.
pub const SUPERSEDED: SqlState = SqlState::new(b"57P01");
/// A gap in a producer's numbers, a number too old to check, or a used number with other content.
pub const OUT_OF_SEQUENCE: SqlState = SqlState::new(b"55000");
/// A used number, with content that may be the same, but can't be compared since its table was altered.
pub const NUMBER_USED: SqlState = SqlState::new(b"55D01");
/// A statement's write took no effect, and must lock all that it writes before it is tried again.
pub const NEEDS_LOCK: SqlState = SqlState::new(b"55P03");
/// A lock was refused, since waiting for it would never end.
pub const DEADLOCK: SqlState = SqlState::new(b"40P01");
/// A time that can't be read: it is too old, or not yet complete.
pub const OUT_OF_RANGE: SqlState = SqlState::SNAPSHOT_TOO_OLD;

pub(crate) fn unavailable(why: impl Display) -> Error {
    Error::new(UNAVAILABLE, format!("the cluster is unavailable: {why}")).with_hint("Try again, on any node.")
}

pub(crate) fn outcome_unknown(why: impl Display) -> Error {
    Error::new(SqlState::OUTCOME_UNKNOWN, format!("the write may or may not take effect: {why}"))
        .with_hint("It takes effect wholly or not at all. Read, on any node, to find out which.")
}

pub(crate) fn restore_unfinished(producer: &str) -> Error {
    Error::new(OUT_OF_SEQUENCE, format!("producer \"{producer}\" waits for a restore that has not finished"))
        .with_hint("Let the restore finish, or run it again. To give it up, drop its tables and DROP PRODUCER.")
}

pub(crate) fn deadlock() -> Error {
    Error::new(DEADLOCK, "deadlock detected")
        .with_detail("Another transaction has locked rows that this one needs, and waits for some that this one has.")
        .with_hint("Nothing was applied. Run the transaction again.")
}

pub(crate) fn needs_lock() -> Error {
    Error::new(NEEDS_LOCK, "another transaction has locked rows that this one writes")
}

pub(crate) fn lock_not_available() -> Error {
    Error::new(NEEDS_LOCK, "could not obtain lock on a row, since another transaction has it")
}

pub(crate) fn queued_too_long() -> Error {
    unavailable("other transactions' locks, and a failure or slow ticks, have held this statement up for too long")
}

pub(crate) fn lock_lost() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "the transaction's lock was lost, so nothing was applied")
        .with_detail("A lock lasts for 20 s, and ends when nodes join or leave.")
        .with_hint("Run the transaction again.")
}

pub(crate) fn too_old(time: Time, since: Time) -> Error {
    Error::new(OUT_OF_RANGE, format!("time {time} is no longer readable; the oldest that is, is {since}"))
        .with_hint("Read a later time, or create the table or view WITH (retain = '...') to keep more history.")
}

pub(crate) fn other_evaluator(time: Time) -> Error {
    Error::new(
        OUT_OF_RANGE,
        format!("time {time} is from before an upgrade to a build that may evaluate SQL differently"),
    )
    .with_detail("Changes might not add up with the rows of that time.")
    .with_hint(Start::SNAPSHOT_HINT)
}

pub(crate) fn query_changed() -> Error {
    Error::new(OUT_OF_RANGE, "an upgrade has changed the results of a function in this subscription")
        .with_hint(Start::SNAPSHOT_HINT)
}

pub(crate) fn never_committed(time: Time, last_before: Time) -> Error {
    Error::new(OUT_OF_RANGE, format!("time {time} was never committed here; the last before it is {last_before}"))
        .with_detail("If a subscriber was given that time, it came from another cluster, or from writes that are lost.")
        .with_hint(Start::SNAPSHOT_HINT)
}

pub(crate) fn failed_meanwhile(after: Time, failure: &Error) -> Error {
    Error::new(OUT_OF_RANGE, format!("some times after {after} can't be given: {}", failure.message))
        .with_hint("That has been put right since. Subscribe again with a snapshot, or skip them with merge = true.")
}

pub(crate) fn dropped(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" has been dropped"))
}

pub(crate) fn full(resource: Resource, inserts: bool) -> Error {
    let sqlstate = if resource == Resource::Memory { SqlState::OUT_OF_MEMORY } else { SqlState::DISK_FULL };
    Error::new(sqlstate, format!("a node's {resource} is full, so nothing in this write was applied")).with_hint(
        match inserts {
            true => "Delete rows, drop a table, a view or an index, or add nodes. Writes that only delete still work.",
            false => "Deleting has not made room either. Drop a table, a view or an index, or add nodes.",
        },
    )
}

pub(crate) fn too_large_for_disk(size_bytes: u64) -> Error {
    let message = format!("a node's disk has no room for a write of {} MiB", size_bytes.div_ceil(1 << 20));
    Error::new(SqlState::DISK_FULL, message).with_hint("Try again with fewer rows at a time, or add nodes.")
}

pub(crate) fn from_control(error: control::Error) -> Error {
    match error {
        control::Error::Unavailable(why) => unavailable(why),
        control::Error::Unknown(why) => outcome_unknown(why),
        control::Error::Conflict => Error::new(SqlState::SERIALIZATION_FAILURE, error.to_string()),
        control::Error::Refused(why) => Error::new(SqlState::INVALID_PARAMETER_VALUE, why),
    }
}

pub(crate) fn from_trace(error: trace::Error) -> Error {
    match error {
        trace::Error::Overflow => Error::new(SqlState::NUMERIC_OUT_OF_RANGE, error.to_string()),
        _ => Error::internal(error),
    }
}
