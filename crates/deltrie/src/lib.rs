//! The command line. Each command is a module with an `Arguments` and a `run`.

#![deny(clippy::print_stdout, clippy::print_stderr, reason = "they panic on a closed pipe; see `output`")]

mod bench;
mod config_file;
mod cores;
mod credentials;
mod demo;
mod drain;
mod files;
mod init;
mod local_cluster;
mod local_paths;
mod output;
mod process;
mod remote;
mod serve;
mod status;
#[cfg(target_os = "linux")]
mod unpacking;
mod up;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: heap::Allocator = heap::Allocator;

/// Keeps SQL views exactly up to date over a durable stream of signed updates.
#[derive(Parser)]
#[command(name = "deltrie", version = concat!(env!("CARGO_PKG_VERSION"), ", build ", env!("DELTRIE_BUILD")))]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// A file of lines like DELTRIE_PORT=7400. Flags and the environment take precedence over it
    #[arg(long, global = true, env = config_file::VARIABLE, value_name = "FILE")]
    config: Option<std::path::PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Watch three views stay fresh on a local cluster under load
    Demo(demo::Arguments),
    /// Start a cluster on this machine, each node a process of its own
    Up(up::Arguments),
    /// Run one node of a cluster
    Node(serve::Arguments),
    /// Found a cluster, once its nodes are running
    Init(init::Arguments),
    /// Show a cluster's state
    Status(status::Arguments),
    /// Move everything off a node, so that it can be stopped
    Drain(drain::Arguments),
    /// Load CSV, JSON lines or Parquet into a table, or restore a dump
    Load(files::load::Arguments),
    /// Write all tables at one time, with the schema, or one table or view
    Dump(files::dump::Arguments),
    /// Back a cluster up to a folder or S3, sending only what is not there yet
    Backup(files::backup::Arguments),
    /// Restore a backup into an empty cluster of any size
    Restore(files::backup::restore::Arguments),
    /// Turn the stopped folders of the first release, in format 1, into a backup
    Migrate(files::backup::migrate::Arguments),
    /// Make the certificates and the first password for a secure cluster
    Credentials(credentials::Arguments),
    /// Measure rate, freshness and size, and check every answer
    Bench(bench::Arguments),
}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments).await,
            Self::Up(arguments) => up::run(arguments).await,
            Self::Node(arguments) => serve::run(arguments).await,
            Self::Init(arguments) => init::run(arguments).await,
            Self::Status(arguments) => status::run(arguments).await,
            Self::Drain(arguments) => drain::run(arguments).await,
            Self::Load(arguments) => files::load::run(arguments).await,
            Self::Dump(arguments) => files::dump::run(arguments).await,
            Self::Backup(arguments) => files::backup::run(arguments).await,
            Self::Restore(arguments) => files::backup::restore::run(arguments).await,
            Self::Migrate(arguments) => files::backup::migrate::run(arguments).await,
            Self::Credentials(arguments) => credentials::run(&arguments),
            Self::Bench(arguments) => bench::run(arguments).await,
        }
    }
}

pub fn main() -> ExitCode {
    // It reads the environment as it is built, so it is built again once the file has added to that.
    let grammar = || local_paths::only(CommandLine::command());
    let outcome = config_file::adopt(grammar()).and_then(|()| {
        let command = CommandLine::from_arg_matches(&grammar().get_matches())?.command;
        let runtime =
            process::runtime(if let Command::Node(node) = &command { node.cores() } else { process::cores() })?;
        let outcome = runtime.block_on(command.run());
        // Everything that was acknowledged is already synced, so nothing is worth waiting for.
        // Nor is it shut down: that detaches threads while they end, which can crash glibc's `pthread_detach`.
        std::mem::forget(runtime);
        outcome
    });
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::remark!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
