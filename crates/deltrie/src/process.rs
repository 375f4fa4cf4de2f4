//! What the operating system gives this process: cores, open files, signals and a parent.

use std::io::Read;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Context;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::output::remark;

/// Set for a node that must not outlive its parent, which then holds the node's standard input open.
pub const SUPERVISED: &str = "DELTRIE_SUPERVISED";

const IO_THREAD: &str = "io";
const SQL_THREAD: &str = "sql";
/// Spare threads take turns, so even an idle node's syncs would keep dozens alive for longer, each with its buffers.
const SPARE_THREAD_LIFE: Duration = Duration::from_millis(500);

/// The cores that this process may use, after pinning and container quotas.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

pub fn runtime(cores: usize) -> anyhow::Result<Runtime> {
    allow_many_open_files();
    runtime_named(IO_THREAD, cores)
}

/// A second runtime, which lasts as long as the process.
pub fn sql_runtime(cores: usize) -> anyhow::Result<Handle> {
    Ok(Box::leak(Box::new(runtime_named(SQL_THREAD, cores)?)).handle().clone())
}

/// It has a thread for each core, and at least two, so that one long poll can't silence all other tasks.
fn runtime_named(name: &str, cores: usize) -> anyhow::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(cores.clamp(2, 16))
        .thread_keep_alive(SPARE_THREAD_LIFE)
        .on_thread_park(heap::tidy_this_thread)
        .on_thread_unpark(move || {
            heap::reuse_blocks(true);
            // Most requests take microseconds, and would otherwise wait for a worker's whole turn on the core.
            node::ask_for_short_slices();
        })
        .on_thread_stop(|| heap::reuse_blocks(false))
        .thread_name(name)
        .thread_stack_size(sql::budget::STACK_BYTES)
        .enable_all()
        .build()
        .context("cannot start threads")
}

/// A node that has lost a worker or its disk's thread must die, so that the cluster goes on without it. A panic in a
/// task ends only that request, and one in a view's expression only fails that view.
pub fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let thread = std::thread::current();
        let backtrace = std::backtrace::Backtrace::capture();
        tracing::error!(thread = thread.name(), %backtrace, "{panic}");
        if !matches!(thread.name(), Some(IO_THREAD | SQL_THREAD)) && !node::panic_is_contained() {
            std::process::abort();
        }
    }));
}

/// The usual soft limit of 1,024 is below the number of subscribers that one node can serve.
fn allow_many_open_files() {
    if let Err(error) = rlimit::increase_nofile_limit(1 << 16) {
        remark!("warning: cannot raise the limit on open files: {error}");
    }
}

/// How many of `wanted` connections each port for clients can take, so that the node always has files for its own work.
pub fn connections_within_open_files(wanted: usize) -> usize {
    /// For the store, the peers, and strangers at the peers' port. Under a low limit, half of that is kept.
    const OWN_FILES: u64 = 4096;
    let Ok(files) = rlimit::increase_nofile_limit(4 * wanted as u64 + 2 * OWN_FILES) else { return wanted };
    let sockets = usize::try_from(files - OWN_FILES.min(files / 2)).unwrap_or(usize::MAX);
    let connections = wanted.min(gateway::Limits::connections_within(sockets));
    if connections < wanted {
        tracing::warn!(files, connections, "the limit on open files allows fewer connections than --max-connections");
    }
    connections
}

/// Resolves on Ctrl-C or a request to terminate. A supervised process also exits when its parent is gone.
///
/// Signals are caught from this call on, not from the first poll.
pub fn told_to_stop() -> anyhow::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    if std::env::var_os(SUPERVISED).is_some() {
        std::thread::Builder::new().name("parent".into()).spawn(exit_with_parent)?;
    }
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// The pipe closes however the parent ends, even by SIGKILL.
fn exit_with_parent() {
    while matches!(std::io::stdin().read(&mut [0; 64]), Ok(1..)) {}
    std::process::exit(0);
}
