//! Several workers in one process, for tests and benchmarks of everything above the network.

mod cluster;
mod exchange;

pub use cluster::LocalCluster;
pub use exchange::LocalExchange;
