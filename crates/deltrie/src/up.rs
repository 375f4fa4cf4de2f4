//! `deltrie up`: a cluster on this machine that runs until Ctrl-C, and comes back with its data on the same folder.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::files::Draft;
use crate::local_cluster::{Layout, LocalCluster, USUAL_PORT, was_founded};
use crate::output::{remark, say};
use crate::process;
use connectors::format::size::Size;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many nodes [default: 3, or as many as the folder had]
    #[arg(long, env = "DELTRIE_NODES", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Workers on each node [default: a share of the cores, up to 4, or what the folder was given]
    #[arg(long, env = "DELTRIE_WORKERS", value_parser = clap::value_parser!(u16).range(1..))]
    workers: Option<u16>,
    /// How many machines the nodes stand in for [default: one each]
    #[arg(long, env = "DELTRIE_MACHINES")]
    machines: Option<u16>,
    /// Where the nodes keep their data and logs
    #[arg(long, env = "DELTRIE_DIR", default_value = "deltrie-data")]
    dir: PathBuf,
    /// The first port; each node takes the next four [default: 7400, or the one that the folder had]
    #[arg(long, env = "DELTRIE_PORT", value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Copies of each shard [default: 3, or 2 on two machines, or what the folder was given]
    #[arg(long, env = "DELTRIE_COPIES", value_parser = clap::value_parser!(u32).range(1..=7))]
    copies: Option<u32>,
    /// Each node's memory limit, such as 2GiB [default: what the folder was given]
    #[arg(long, env = "DELTRIE_MEMORY")]
    memory: Option<Size>,
    /// The folder made by `deltrie credentials`. Turns on TLS and passwords [default: what the folder was given]
    #[arg(long, env = "DELTRIE_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
}

/// The shape and the settings of a folder's cluster. They are kept there, so that the same cluster comes back.
#[derive(PartialEq, Serialize, Deserialize)]
struct Roster {
    nodes: u16,
    machines: u16,
    port: u16,
    copies: Option<u32>,
    workers: Option<u16>,
    memory_bytes: Option<u64>,
    credentials: Option<PathBuf>,
}

impl Roster {
    const FILE: &str = "cluster.json";

    fn choose(arguments: &Arguments) -> anyhow::Result<Self> {
        let saved = Self::read(&arguments.dir)?;
        let saved = saved.as_ref();
        let nodes = arguments.nodes.or(saved.map(|saved| saved.nodes)).unwrap_or(3);
        let port = arguments.port.or(saved.map(|saved| saved.port)).unwrap_or(USUAL_PORT);
        let same_size = saved.filter(|saved| saved.nodes == nodes);
        let machines = arguments.machines.or(same_size.map(|saved| saved.machines)).unwrap_or(nodes);
        if let Some(saved) = saved.filter(|saved| port != saved.port || nodes < saved.nodes)
            && was_founded(&arguments.dir, saved.nodes.into())
        {
            bail!(
                "{} holds a cluster of {} nodes from port {}. Start it with those, or give another --dir",
                arguments.dir.display(),
                saved.nodes,
                saved.port
            );
        }
        let credentials = arguments.credentials.as_ref().map(std::path::absolute).transpose()?;
        Ok(Self {
            nodes,
            machines,
            port,
            copies: arguments.copies.or(saved.and_then(|saved| saved.copies)),
            workers: arguments.workers.or(saved.and_then(|saved| saved.workers)),
            memory_bytes: arguments.memory.map(|size| size.bytes).or(saved.and_then(|saved| saved.memory_bytes)),
            credentials: credentials.or(saved.and_then(|saved| saved.credentials.clone())),
        })
    }

    /// A file that can't be read is an error, since the defaults would open a cluster that had passwords.
    fn read(dir: &Path) -> anyhow::Result<Option<Self>> {
        let path = dir.join(Self::FILE);
        let advice = || format!("cannot read {}. Delete it, and give the cluster's flags again", path.display());
        match std::fs::read(&path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
            bytes => serde_json::from_slice(&bytes.with_context(advice)?).with_context(advice),
        }
    }

    /// A power cut leaves the old file whole, and a start with the same settings needs no room on the disk.
    fn save(&self, dir: &Path) -> anyhow::Result<()> {
        if Self::read(dir)?.as_ref() == Some(self) {
            return Ok(());
        }
        let path = dir.join(Self::FILE);
        let draft = Draft::new(&path)?;
        serde_json::to_writer(draft.file(), self).with_context(|| format!("cannot write {}", path.display()))?;
        draft.publish()
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut stop = std::pin::pin!(process::told_to_stop()?);
    let roster = Roster::choose(&arguments)?;
    let nodes = usize::from(roster.nodes);
    let layout = Layout {
        dir: arguments.dir,
        nodes,
        workers: roster.workers.map_or((process::cores() / nodes).clamp(1, 4), usize::from),
        machines: roster.machines.into(),
        port: Some(roster.port),
        copies: roster.copies,
        memory: roster.memory_bytes.map(|bytes| Size { bytes }),
        cores: None,
        credentials: roster.credentials.clone(),
    };
    say!("Starting {nodes} node{} in {}", if nodes == 1 { "" } else { "s" }, layout.dir.display());
    if layout.machines == 1 && layout.copies != Some(1) {
        say!("One machine can't keep two copies, so writes will be refused. To accept one copy, add --copies 1.");
    }
    let first_port = layout.prepare()?;
    let _lock = lock_folder(&layout.dir)?;
    let had_lost_roster = Roster::read(&layout.dir)?.is_none() && was_founded(&layout.dir, nodes);
    // Once the nodes run they may found a cluster and take writes, however this command ends.
    roster.save(&layout.dir)?;
    let mut cluster = LocalCluster::spawn(&layout, first_port)?;
    let started = tokio::select! {
        biased;
        () = &mut stop => Ok(false),
        ready = cluster.wait_until_ready(&layout) => ready.map(|()| true),
    };
    if !matches!(started, Ok(true)) {
        cluster.stop().await;
        if started.is_err() && had_lost_roster {
            // The flags may have been a wrong guess, which must not bind the next one.
            _ = std::fs::remove_file(layout.dir.join(Roster::FILE));
        }
        return started.map(drop);
    }
    print_welcome(&cluster, roster.port, layout.credentials.is_some());
    loop {
        tokio::select! {
            biased;
            () = &mut stop => break,
            obituary = cluster.next_exit() => remark!("{obituary}"),
        }
        ensure!(!cluster.nodes.is_empty(), "every node has stopped");
    }
    cluster.stop().await;
    say!("Stopped. The data stays in {}", layout.dir.display());
    Ok(())
}

/// Keeps another `up` from putting its settings in place of those that the nodes run with, where there are locks.
fn lock_folder(dir: &Path) -> anyhow::Result<File> {
    let folder = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
    let is_taken = matches!(folder.try_lock(), Err(TryLockError::WouldBlock));
    ensure!(!is_taken, "{} is in use by another `deltrie up`", dir.display());
    Ok(folder)
}

fn print_welcome(cluster: &LocalCluster, port: u16, secure: bool) {
    let (grpc, http) = if secure { ("grpc+tls", "https") } else { ("grpc", "http") };
    say!("");
    for node in &cluster.nodes {
        say!("  node {}   machine {}   pid {}   log {}", node.address, node.machine, node.pid, node.log.display());
    }
    say!("\nThe machines are stand-ins: every copy is on this computer, and is lost with it.\n");
    say!("  SQL       psql postgresql://deltrie@127.0.0.1:{port}/deltrie");
    say!("  Flight    {grpc}://127.0.0.1:{}", port + 1);
    say!("  Console   {http}://127.0.0.1:{}", port + 2);
    say!("\nThe cluster is ready. Ctrl-C stops it.");
}
