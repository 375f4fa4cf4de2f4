//! Sources and sinks: what reads changes from PostgreSQL and Kafka, and writes results back to them.
//!
//! Each is an entry in the catalog, which [`execute`] makes and changes, and one or more *tasks*. Every node [`run`]s the
//! tasks that fall to it, and starts them again when they fail. A task keeps nothing that a restart could lose: a source's
//! position commits with its rows, and a sink's is at its destination. Two nodes may briefly run one task, so each kind
//! fences the other.

pub mod format;
mod kafka;
pub mod kinds;
pub mod memory;
mod migration;
pub mod options;
pub mod postgres;
mod runner;
mod sink;
mod spill;
mod statements;
pub mod task;
pub mod verify;
pub mod writer;

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::BoxFuture;
use session::Frontend;
pub use statements::execute;

/// Runs the tasks that fall to this node. It is boxed so that it is compiled in this crate, and not in its caller.
pub fn run(frontend: Arc<Frontend>) -> BoxFuture<'static, Infallible> {
    memory::set_limit(frontend.node.memory().limit_bytes());
    sql::Connector::check_tables_with(kafka::source::check_altered);
    Box::pin(runner::run(frontend))
}
