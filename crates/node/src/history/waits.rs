//! A tick's critical path as people are shown it: with nodes' addresses, and with what came before and after the tick.

use std::sync::Arc;

use exchange::{Address, Cause, CriticalPath};
use serde::Serialize;

use super::millis;

/// Shorter waits would be most of the rows, and explain nothing.
const MIN_MS: f64 = 1.0;

/// As a [`Cause`], or one of the first and last few.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// The tick's opening.
    Queue,
    /// The same, while the members or the owners changed.
    Generation,
    EarlierTick,
    Computing,
    Core,
    ColdRows,
    Disk,
    Link,
    Commit,
    /// One that trails the ticks.
    View,
}

#[derive(Clone, Debug, Serialize)]
pub struct Wait {
    pub cause: Awaited,
    /// For a link, the sender.
    pub node: Option<String>,
    /// For a link, the receiver.
    pub peer: Option<String>,
    pub ms: f64,
}

/// The longest first. `others` are the milliseconds that were spent outside the tick.
pub(super) fn named(path: &CriticalPath, members: &[Address], others: [(Awaited, f64); 3]) -> Arc<[Wait]> {
    let name = |node: Option<u32>| Some(members.get(node? as usize)?.to_string());
    let legs = path.legs().map(|(wait, length)| {
        let cause = match wait.cause {
            Cause::Computing => Awaited::Computing,
            Cause::Core => Awaited::Core,
            Cause::ColdRows => Awaited::ColdRows,
            Cause::Disk => Awaited::Disk,
            Cause::Link => Awaited::Link,
            Cause::EarlierTick => Awaited::EarlierTick,
            Cause::Commit => Awaited::Commit,
        };
        Wait { cause, node: name(wait.node), peer: name(wait.peer), ms: millis(length) }
    });
    let others = others.map(|(cause, ms)| Wait { cause, node: None, peer: None, ms });
    let mut waits = Vec::from_iter(legs.chain(others).filter(|wait| wait.ms >= MIN_MS));
    waits.sort_by(|one, other| other.ms.total_cmp(&one.ms));
    waits.into()
}
