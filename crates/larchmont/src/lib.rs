//! Larchmont Freight: the workload, its oracle and the load generator.
//!
//! This crate is a client. It shares no code with the engine, so its answers are a second opinion.

pub mod workload;
