//! Has the tables of a source [stand still](sql::Catalog::check_in_step) once it has got nowhere for a while.
//!
//! That goes by its progress alone, so it does not matter whether it can't connect, keeps failing, or waits for a server that is
//! frozen. The source ends the standstill itself, once it has [caught up](super::catch_up).

use std::convert::Infallible;
use std::time::Duration;

use node::Node;
use sql::{Altered, Catalog, Connector};

const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// These make 10 s, after which a task is also called stalled. They are counted, so that a node which was frozen, and whose source
/// has gone on elsewhere, does not take its own pause for the source's.
const MAX_IDLE_LOOKS: u32 = 20;

/// Runs beside all attempts of the task.
pub async fn watch(node: &Node, source: u64) -> Infallible {
    let (mut steps, mut idle_looks) = (0, 0);
    loop {
        tokio::time::sleep(LOOK_PERIOD).await;
        let is_idle = std::mem::replace(&mut steps, node.tasks().steps(source, 0)) == steps;
        idle_looks = if is_idle { idle_looks + 1 } else { 0 };
        let behind = |catalog: &Catalog| {
            let found = catalog.connector_by_id(source).filter(|it| !it.is_behind);
            let found = found.filter(|_| node.tasks().steps(source, 0) == steps);
            found.map(|it| catalog.with_connector(Connector { is_behind: true, ..Connector::clone(it) })).transpose()
        };
        if idle_looks >= MAX_IDLE_LOOKS && matches!(behind(&node.known_catalog()), Ok(Some(_))) {
            let change =
                |catalog: &Catalog| Ok(Altered { catalog: behind(catalog)?, created: None, notices: Vec::new() });
            if let Err(error) = node.alter(change).await {
                tracing::debug!(%error, "a source's standstill is left for the next look");
            }
        }
    }
}
