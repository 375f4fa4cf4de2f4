//! Links between nodes, the shape of an all-to-all, and credits.
//!
//! A [`Network`] carries typed requests between any two nodes:
//!
//! ```
//! # use std::time::Duration;
//! use exchange::{Call, Network, NetworkConfig};
//!
//! const DOUBLE: Call<u32, u32> = Call::new("example.double");
//!
//! # #[tokio::main] async fn main() -> Result<(), exchange::Error> {
//! let here = Network::bind(NetworkConfig::loopback()).await?;
//! let there = Network::bind(NetworkConfig::loopback()).await?;
//! there.serve(DOUBLE, |_from, number| async move { number * 2 });
//! assert_eq!(here.call(there.address(), DOUBLE, &21, Duration::from_secs(30)).await?, 42);
//! # Ok(()) }
//! ```
//!
//! A [`Mesh`] is the links of one generation. It gives each local worker a [`Port`], through which
//! frames travel between nodes in the hops of a [`Shape`], and the node a [`Channel`] for batches bound for copies.

mod address;
mod build;
mod connection;
mod critical_path;
mod error;
mod mesh;
mod names;
mod network;
mod outbox;
mod pending_connections;
mod request;
mod shape;
pub mod sockets;
mod survey;
mod wire;

pub use address::Address;
pub use build::{Build, Evaluation, Upgrade};
pub use connection::{ClusterId, Tls};
pub use critical_path::{Cause, CriticalPath, Wait};
pub use error::Error;
pub use mesh::{Channel, Member, Mesh, Port};
pub use network::{Network, NetworkConfig, Traffic};
pub use request::{Call, Items, Notice, Payload, STREAM_CREDIT_BYTES, StreamItem, Streaming, WithBytes};
pub use shape::Shape;
pub use survey::Survey;
