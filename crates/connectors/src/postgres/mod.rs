//! PostgreSQL: how to reach it, and the source that follows it.

mod connect;

pub use connect::{Server, connect, describe, describe_replication, password_in};
