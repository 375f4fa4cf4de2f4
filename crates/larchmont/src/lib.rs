//! Larchmont Freight: the workload, its oracle and the load generator.
//!
//! This crate is a client. It shares no code with the engine, so its answers are a second opinion.
//! [`workload`] makes the updates and the expected answers, [`client`] carries them to and from a
//! cluster through failures, and [`bench`] paces the load, measures it and checks it.

#[cfg(feature = "client")]
pub mod bench;
#[cfg(feature = "client")]
pub mod client;
pub mod workload;
