//! Ports for the tests that must name them.

use std::net::{Ipv4Addr, TcpListener};
use std::sync::atomic::{AtomicU32, Ordering};

/// Enough for three nodes.
const RUN: u16 = 12;

/// The first of a run of ports that nothing listens on, and that no other test of this process has been given.
pub fn free() -> u16 {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let next_run = |_| (std::process::id() + TRIED.fetch_add(1, Ordering::Relaxed)) % 1_000;
    let mut firsts = (0..1_000).map(next_run).map(|run| 20_000 + run as u16 * RUN);
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    firsts.find(|&first| (first..first + RUN).all(is_free)).expect("no ports are free")
}
