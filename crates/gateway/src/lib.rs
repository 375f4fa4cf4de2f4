//! A node's three ports for clients: Postgres, Arrow Flight and HTTP.
//!
//! All three check rights through [`session::access`], so a user may do the same on each. Nothing here keeps data: a request is
//! turned into calls on the [`Node`], and every answer is streamed at the pace that its client reads.

mod credentials;
mod flight;
mod http;
mod lanes;
mod listener;
mod postgres;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use credentials::{Credentials, NODE_NAME};
use listener::Listener;
use node::{Address, Node};
pub use session::access::ADMINISTRATOR;
use session::{Frontend, staged};
use tokio::runtime::Handle;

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
    http_server: http::Server,
    config: Config,
    /// The node's host, if all that protects it is that it listens on loopback.
    local_host: Option<String>,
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
        let http_server = http::Server::new(config.credentials.as_ref().map(|it| it.acceptor("http/1.1")));
        Ok(Self { postgres, flight, http, http_server, config, local_host })
    }

    /// Answers `/health`, `/ready` and `/whole` until `start` is done. Other clients wait for [`Self::serve`].
    pub async fn answer_checks_during<T>(&mut self, start: impl Future<Output = T>) -> T {
        tokio::select! {
            started = start => started,
            never = self.http_server.accept(&mut self.http) => match never {},
        }
    }

    /// Serves until dropped, or until a port fails.
    pub async fn serve(mut self, node: Node) -> io::Result<()> {
        let Config { credentials, limits, sql_runtime } = self.config;
        if credentials.is_some() {
            [&mut self.postgres, &mut self.flight, &mut self.http].into_iter().for_each(|port| port.guard(&node));
        }
        let tls = |protocol| credentials.as_ref().map(|credentials| credentials.acceptor(protocol));
        let administrator = credentials.as_ref().map(|credentials| credentials.administrator.clone());
        let frontend = Arc::new(Frontend::new(node, administrator, limits.query_time, sql_runtime));
        self.http_server.set_started(frontend.node.clone(), http::routes(frontend.clone(), self.local_host));
        tokio::select! {
            never = postgres::serve(frontend.clone(), self.postgres, limits.connections, tls("postgresql")) => match never {},
            never = connectors::run(frontend.clone()) => match never {},
            never = session::expiry::expire(frontend.clone()) => match never {},
            never = session::event_time::advance(frontend.clone()) => match never {},
            never = session::temporary::drop_abandoned(frontend.clone()) => match never {},
            never = session::upgrade::finish(frontend.clone()) => match never {},
            never = session::sealing::seal_exposed(frontend.clone()) => match never {},
            never = staged::sweep(frontend.clone()) => match never {},
            outcome = flight::serve(frontend.clone(), self.flight.sockets(tls("h2"))) => outcome,
            never = self.http_server.accept(&mut self.http) => match never {},
        }
    }
}
