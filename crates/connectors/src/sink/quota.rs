//! Bounds what each sink keeps, as history and in its outbox, whether or not it runs.
//!
//! Past its quota a sink loses its hold. One that can start over then does so from a snapshot. Any other stops for good.

use std::time::Duration;

use node::{Node, Time};
use sql::{Connector, Error, Result, Role, Scan, SqlState, System};

use super::outbox;
use crate::format::size::Size;
use crate::options::Options;

pub const OPTION: &str = "quota";
const NOTE: &str = "quota_bytes";
const DEFAULT_BYTES: u64 = 10 << 30;
const SPACING: Duration = Duration::from_secs(2);
/// About so much history is kept for any subscriber, so a sink that is no further behind is not weighed.
const FREE_LAG_MS: u64 = 5_000;

/// What the catalog is to keep of a sink's `options`.
pub fn quota_note(options: &Options) -> Result<(String, String)> {
    let given = options.get(OPTION).map(str::parse::<Size>).transpose();
    let given = given.map_err(|why| Error::new(SqlState::INVALID_PARAMETER_VALUE, why))?;
    Ok((NOTE.to_owned(), given.map_or(DEFAULT_BYTES, |size| size.bytes).to_string()))
}

pub fn exceeded() -> Error {
    Error::new(SqlState::LIMIT_EXCEEDED, "the sink's backlog has passed its quota, and has been given up")
        .with_detail("The destination has every change up to its last time, and none after.")
        .with_hint("Create the sink again, with a larger quota. It starts with a new snapshot.")
}

/// Runs on every node, of which one at a time does the work.
pub async fn watch_quotas(node: Node) {
    loop {
        host::next_beat(SPACING).await;
        if node.member_incarnations().first() != Some(&node.incarnation()) {
            continue;
        }
        for connector in node.known_catalog().connectors() {
            // What fails is tried again soon.
            _ = enforce(&node, connector).await;
        }
        _ = outbox::drop_unneeded(&node).await;
    }
}

async fn enforce(node: &Node, connector: &Connector) -> Result<()> {
    let Role::Sink { from } = &connector.role else { return Ok(()) };
    let Some((position, held)) = node.sink_position(connector.id).zip(node.sink_hold(connector.id)) else {
        return Ok(());
    };
    let latest = Time(node.outline().time);
    let Some(relation) = node.known_catalog().current(*from).cloned() else { return Ok(()) };
    if latest.0.saturating_sub(position.0) <= FREE_LAG_MS {
        return Ok(());
    }
    let quota_bytes = connector.notes.get(NOTE).and_then(|bytes| bytes.parse().ok()).unwrap_or(DEFAULT_BYTES);
    let history_bytes = node.history_bytes(&Scan::everything(&relation)?, held).await;
    let backlog_bytes = history_bytes + outbox::size_bytes(node, connector.id).await?;
    if backlog_bytes > quota_bytes {
        tracing::warn!(sink = connector.name, backlog_bytes, quota_bytes, "a sink's backlog has passed its quota");
        node.advance_sink(connector.id, if connector.system == System::Postgres { latest } else { node::RELEASED });
    }
    Ok(())
}
