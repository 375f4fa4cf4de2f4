//! The Postgres port.
//!
//! [`startup`] lets a client in. Its [`connection`] then turns the simple and extended protocols into statements,
//! [`execute`] runs each within a [`transaction`](crate::transaction), and [`rows`] streams what they answer.

mod alter;
mod connection;
pub mod copy;
mod execute;
mod inner_client;
mod interrupt;
mod long_insert;
mod producers;
mod rows;
mod session_commands;
mod settings;
mod startup;
mod statement;
mod users;
pub mod value;
mod wire;

use std::convert::Infallible;
use std::sync::Arc;

pub use inner_client::{Reply, ask};
pub use settings::SERVER_VERSION;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;

use crate::Gateway;
use crate::lanes::Lanes;
use crate::listener::Listener;

/// Sockets beyond the limit on connections, for requests to cancel, and for telling clients that the limit is reached.
pub const SPARE_CONNECTIONS: usize = 64;

/// What the port's connections share.
struct Port {
    gateway: Arc<Gateway>,
    tls: Option<TlsAcceptor>,
    places: Semaphore,
    /// For all long messages that are arriving, and not yet charged for.
    lanes: Lanes,
    cancellers: interrupt::Cancellers,
}

pub async fn serve(gateway: Arc<Gateway>, mut listener: Listener, tls: Option<TlsAcceptor>) -> Infallible {
    let places = Semaphore::new(gateway.limits.connections);
    let lanes = Lanes::new(gateway.node.memory().limit_bytes() as usize / 8);
    let port = Arc::new(Port { gateway, tls, places, lanes, cancellers: interrupt::Cancellers::default() });
    loop {
        let socket = listener.accept().await;
        port.gateway.sql_runtime.spawn(node::request(startup::serve(port.clone(), socket)));
    }
}
