//! PostgreSQL: how to reach it, and the source that follows it.

mod connect;
mod connection_string;
pub mod source;
mod tls;

pub use connect::{CONNECTION_FAILURE, Server, connect, describe, password_in};
