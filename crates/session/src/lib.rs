//! Statements, transactions, rights and `pg_catalog`, whatever port they come from.
//!
//! Nothing here knows a protocol or a socket, so a statement means the same, and needs the same rights, on every port.

pub mod access;
pub mod activity;
mod alter;
pub mod backups;
pub mod event_time;
pub mod expiry;
mod failing_row;
pub mod introspection;
mod memory;
pub mod monitor;
pub mod pg_types;
pub mod replaced;
pub mod rewrite;
pub mod sealing;
mod sequences;
pub mod staged;
pub mod subscription;
mod sweep;
pub mod temporary;
pub mod transaction;
pub mod upgrade;

use std::sync::Arc;
use std::time::Duration;

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use node::Node;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

/// The release whose catalog and protocol are followed.
pub const SERVER_VERSION: &str = "15.0";

/// What all of a node's connections share.
pub struct Frontend {
    pub node: Node,
    pub access: access::Access,
    pub activity: activity::Activity,
    pub monitor: monitor::Monitor,
    stagings: staged::Stagings,
    sequence_blocks: sequences::Blocks,
    temporary_schemas: temporary::InUse,
    pub session: sql::Session,
    pub memory: Arc<dyn MemoryPool>,
    /// The limit for one query or write. Subscriptions and the building of views have none.
    pub query_time: Duration,
    /// Where SQL is planned and run, so that a heavy query can't delay the node's heartbeats or its producers.
    pub sql_runtime: Handle,
}

impl Frontend {
    /// `administrator` is `None` if the node runs without credentials.
    pub fn new(
        node: Node,
        administrator: Option<access::SaltedPassword>,
        query_time: Duration,
        sql_runtime: Handle,
    ) -> Self {
        let memory: Arc<dyn MemoryPool> = Arc::new(memory::Pool::new(node.clone()));
        sql::budget::share(memory.clone(), sql_runtime.metrics().num_workers());
        Self {
            access: access::Access::new(node.clone(), administrator),
            activity: activity::Activity::new(node.clone()),
            monitor: monitor::Monitor::new(node.clone()),
            stagings: staged::Stagings::default(),
            sequence_blocks: sequences::Blocks::default(),
            temporary_schemas: temporary::InUse::default(),
            session: sql::Session::spilling(node.query_space(), memory::spilling_bytes(&node)),
            node,
            memory,
            query_time,
            sql_runtime,
        }
    }

    /// Runs `work` where SQL is run, within a budget that ends at the limit on a query's time. Dropping the future stops it.
    pub fn spawn_sql<T: Send + 'static, F: Future<Output = sql::Result<T>> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = sql::Result<T>> + use<T, F> {
        let (budget, stop) = sql::budget::Budget::until_dropped();
        let task = self.sql_runtime.spawn(budget.for_at_most(self.query_time).govern(work));
        let task = AbortOnDropHandle::new(task);
        async move {
            let _stop = stop;
            task.await.map_err(sql::Error::internal)?
        }
    }

    /// Sets aside what parsing and planning `text` will take. Short statements are free, so that a way out always is.
    pub fn memory_for(&self, text: &str) -> sql::Result<MemoryReservation> {
        const FREE_BYTES: usize = 2 << 10;
        const BYTES_PER_SEPARATOR: usize = 1000;
        const COPIES_OF_TEXT: usize = 8;
        if text.len() <= FREE_BYTES {
            return self.charge(0);
        }
        let unquoted = text.split('\'').step_by(2).flat_map(str::bytes);
        let separators = unquoted.filter(|byte| !byte.is_ascii_alphanumeric()).count();
        self.charge(separators * BYTES_PER_SEPARATOR + text.len() * COPIES_OF_TEXT)
    }

    pub fn charge(&self, bytes: usize) -> sql::Result<MemoryReservation> {
        let reservation = MemoryConsumer::new("statement").register(&self.memory);
        if bytes > 0 {
            reservation.try_grow(bytes).map_err(|_| {
                sql::Error::new(sql::SqlState::OUT_OF_MEMORY, "the statement is too long for this node's memory")
                    .with_hint("Send many rows with COPY or through Flight, and close statements that are not needed.")
            })?;
        }
        Ok(reservation)
    }
}

/// The error of a statement that ran past `limit`.
pub fn timed_out(limit: Duration) -> sql::Error {
    sql::Error::new(sql::SqlState::QUERY_CANCELED, "canceling statement due to statement timeout")
        .with_detail(format!("The limit is {limit:?}."))
}
