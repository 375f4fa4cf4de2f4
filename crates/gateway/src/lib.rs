//! A node's three ports for clients: Postgres, Arrow Flight and HTTP.
//!
//! All three check rights through [`access`], so a user may do the same on each. Nothing here keeps data: a request is
//! turned into calls on the [`Node`], and every answer is streamed at the pace that its client reads.

mod access;
mod alter;
mod credentials;
mod flight;
mod http;
mod introspection;
mod lanes;
mod listener;
mod memory;
mod monitor;
mod postgres;
mod replaced;
mod staged;
mod transaction;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use access::ADMINISTRATOR;
pub use credentials::{Credentials, NODE_NAME};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use listener::Listener;
use node::{Address, Node};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

/// Values as PostgreSQL writes and reads them, for programs that keep them in files.
pub mod text {
    pub use crate::postgres::copy::{Dialect, Reader};
    pub use crate::postgres::value::Column;
}

/// Flight listens this far above a node's own port.
pub const FLIGHT_PORT_OFFSET: u16 = 1;
pub const HTTP_PORT_OFFSET: u16 = 2;

pub struct Config {
    /// Without them there is no TLS, and every client may do everything.
    pub credentials: Option<Credentials>,
    pub limits: Limits,
    /// Where SQL is planned and run, so that a heavy query can't delay the node's heartbeats or its producers.
    pub sql_runtime: Handle,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// On each port.
    pub connections: usize,
    /// For one query or write. Subscriptions and the building of views have no limit.
    pub query_time: Duration,
}

/// How many producers' numbers one call may restore.
pub const MAX_PRODUCERS_A_CALL: usize = 256;

impl Limits {
    /// The most connections that each port can take, if all three may have `sockets` between them.
    pub fn connections_within(sockets: usize) -> usize {
        (sockets.saturating_sub(postgres::SPARE_CONNECTIONS) / 3).saturating_sub(listener::CLOSING_SOCKETS).max(1)
    }
}

/// The ports, bound and not yet served. Binding comes first, so that a node that can't listen touches nothing.
pub struct Ports {
    postgres: Listener,
    flight: Listener,
    http: Listener,
    config: Config,
    /// The node's host, if all that protects it is that it listens on loopback.
    local_host: Option<String>,
}

/// What every connection shares.
struct Gateway {
    node: Node,
    access: access::Access,
    monitor: monitor::Monitor,
    stagings: staged::Stagings,
    session: sql::Session,
    memory: Arc<dyn MemoryPool>,
    limits: Limits,
    sql_runtime: Handle,
}

impl Ports {
    /// Listens on `host`, at the ports of the node named `address`.
    pub async fn bind(host: &str, address: &Address, config: Config) -> io::Result<Self> {
        let bind = |protocol, offset, spare| {
            Listener::bind(protocol, host, address.port() + offset, config.limits.connections, spare)
        };
        let postgres = bind("Postgres", 0, postgres::SPARE_CONNECTIONS).await?;
        let flight = bind("Flight", FLIGHT_PORT_OFFSET, 0).await?.reading_from_strangers(flight::STRANGER_BYTES);
        let http = bind("HTTP", HTTP_PORT_OFFSET, 0).await?;
        let local_host = (config.credentials.is_none() && http.is_loopback()).then(|| host.to_owned());
        Ok(Self { postgres, flight, http, config, local_host })
    }

    /// Serves until dropped, or until a port fails.
    pub async fn serve(mut self, node: Node) -> io::Result<()> {
        let Config { credentials, limits, sql_runtime } = self.config;
        if credentials.is_some() {
            [&mut self.postgres, &mut self.flight, &mut self.http].into_iter().for_each(|port| port.guard(&node));
        }
        let tls = |protocol| credentials.as_ref().map(|credentials| credentials.acceptor(protocol));
        let memory: Arc<dyn MemoryPool> = Arc::new(memory::Pool::new(node.clone()));
        sql::budget::share(memory.clone(), sql_runtime.metrics().num_workers());
        let access = access::Access::new(node.clone(), credentials.as_ref());
        let session = sql::Session::default();
        let (monitor, local_host) = (monitor::Monitor::new(node.clone()), self.local_host);
        let stagings = staged::Stagings::default();
        let gateway = Arc::new(Gateway { node, access, monitor, stagings, session, memory, limits, sql_runtime });
        tokio::select! {
            never = postgres::serve(gateway.clone(), self.postgres, tls("postgresql")) => match never {},
            never = staged::sweep(gateway.clone()) => match never {},
            outcome = flight::serve(gateway.clone(), self.flight.sockets(tls("h2"))) => outcome,
            outcome = http::serve(gateway, self.http.sockets(tls("http/1.1")), local_host) => outcome,
        }
    }
}

impl Gateway {
    /// Runs `work` where SQL is run, within a budget that ends at the limit on a query's time. Dropping the future stops it.
    fn spawn_sql<T: Send + 'static, F: Future<Output = sql::Result<T>> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = sql::Result<T>> + use<T, F> {
        let (budget, stop) = sql::budget::Budget::until_dropped();
        let task = self.sql_runtime.spawn(budget.for_at_most(self.limits.query_time).govern(work));
        let task = AbortOnDropHandle::new(task);
        async move {
            let _stop = stop;
            task.await.map_err(sql::Error::internal)?
        }
    }

    /// Sets aside what parsing and planning `text` will take. Short statements are free, so that a way out always is.
    fn memory_for(&self, text: &str) -> sql::Result<MemoryReservation> {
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

    fn charge(&self, bytes: usize) -> sql::Result<MemoryReservation> {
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
fn timed_out(limit: Duration) -> sql::Error {
    sql::Error::new(sql::SqlState::QUERY_CANCELED, "canceling statement due to statement timeout")
        .with_detail(format!("The limit is {limit:?}."))
}
