//! The Postgres port.
//!
//! [`startup`] lets a client in. Its [`connection`] then turns the simple and extended protocols into statements,
//! [`execute`] runs each within a [`transaction`](session::transaction), and [`rows`] streams what they answer.

mod alter;
mod analyze;
mod connection;
mod connectors;
pub mod copy;
mod execute;
mod inner_client;
mod interrupt;
mod long_insert;
mod lookup;
mod pipeline;
mod plain_insert;
mod prepare;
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
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

pub use inner_client::{Reply, ask};
use session::Frontend;
pub(crate) use settings::check_header;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;

use crate::lanes::Lanes;
use crate::listener::Listener;

/// Sockets beyond the limit on connections, for requests to cancel, and for telling clients that the limit is reached.
pub const SPARE_CONNECTIONS: usize = 64;

/// What the port's connections share.
struct Port {
    frontend: Arc<Frontend>,
    tls: Option<TlsAcceptor>,
    max_connections: usize,
    places: Semaphore,
    /// For all long messages that are arriving, and not yet charged for.
    lanes: Lanes,
}

pub async fn serve(
    frontend: Arc<Frontend>,
    mut listener: Listener,
    max_connections: usize,
    tls: Option<TlsAcceptor>,
) -> Infallible {
    let places = Semaphore::new(max_connections);
    let lanes = Lanes::new(frontend.node.memory().limit_bytes() as usize / 8);
    let port = Arc::new(Port { frontend, tls, max_connections, places, lanes });
    loop {
        // A socket is polled by the runtime that it was accepted in. With any other, each request would wake two threads.
        let mut accepted = pin!(listener.accept());
        let socket = poll_fn(|context| {
            let _runtime = port.frontend.sql_runtime.enter();
            accepted.as_mut().poll(context)
        })
        .await;
        port.frontend.sql_runtime.spawn(node::request(startup::serve(port.clone(), socket)));
    }
}
