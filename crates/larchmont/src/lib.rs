//! Larchmont Freight: the workload, its oracle and the load generator.
//!
//! This crate is a client. It shares no code with the engine, so its answers are a second opinion.
//! [`workload`] makes the updates and the expected answers, and [`bench`] paces the load, measures it and
//! checks it.

#[cfg(feature = "bench")]
pub mod bench;
pub mod workload;
