//! A cluster on this machine, each node a child process with its own folder, ports and log.
//!
//! No node outlives its [`LocalCluster`]: dropping it kills them, and each exits by itself if this process is killed.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use gateway::Credentials;
use node::{Init, InitStage};
use tokio::net::TcpSocket;
use tokio::process::{Child, ChildStdin, Command};

use crate::cores::Cores;
use crate::output::remark;
use crate::{init, process, remote};
use connectors::format::size::Size;

pub const USUAL_PORT: u16 = 7400;
const PORTS_PER_NODE: usize = 4;
/// Only seeds are asked for the way into the cluster, so a few are enough.
const MAX_SEEDS: usize = 5;
const POLL: Duration = Duration::from_millis(25);
const TIME_LIMIT: Duration = Duration::from_secs(600);

/// What to start.
#[derive(Clone, Debug)]
pub struct Layout {
    /// Node `i` keeps its data in `node-i` and its log in `node-i.log` under this folder.
    pub dir: PathBuf,
    pub nodes: usize,
    /// Workers on each node.
    pub workers: usize,
    /// How many stand-in machines the nodes are labelled as.
    pub machines: usize,
    /// The first node's first port; the others follow it. `None` finds free ones.
    pub port: Option<u16>,
    pub copies: Option<u32>,
    /// Each node's limit.
    pub memory: Option<Size>,
    /// Cores to divide among the nodes in order, each node pinned to its share.
    pub cores: Option<Cores>,
    /// The folder of credentials, for a secure cluster.
    pub credentials: Option<PathBuf>,
}

impl Layout {
    /// Checks all that can be checked before a node starts, makes the folder, and gives the first port.
    pub fn prepare(&self) -> anyhow::Result<u16> {
        ensure!((1..=self.nodes).contains(&self.machines), "--machines must be between 1 and the number of nodes");
        remote::administrator(self.credentials.as_ref())?;
        self.credentials.as_deref().map(Credentials::load).transpose().context("cannot load the credentials")?;
        let ports = self.nodes * PORTS_PER_NODE;
        let first_port = match self.port {
            Some(port) => check_ports(port, ports).map(|()| port)?,
            None => find_ports(ports)?,
        };
        fs::create_dir_all(&self.dir).with_context(|| format!("cannot create {}", self.dir.display()))?;
        Ok(first_port)
    }
}

pub struct LocalCluster {
    pub nodes: Vec<LocalNode>,
}

pub struct LocalNode {
    /// `H:P`. Postgres is on P, Flight on P+1 and HTTP on P+2.
    pub address: String,
    pub port: usize,
    pub machine: String,
    pub pid: u32,
    pub dir: PathBuf,
    pub log: PathBuf,
    child: Child,
    /// Held apart from `child`, which would close it when waited for.
    _lifeline: Option<ChildStdin>,
}

impl LocalCluster {
    /// Starts the nodes and waits until all are ready. Fails, with its last words, if one exits.
    pub async fn start(layout: &Layout) -> anyhow::Result<Self> {
        let mut cluster = Self::spawn(layout, layout.prepare()?)?;
        cluster.wait_until_ready(layout).await?;
        Ok(cluster)
    }

    /// Starts the nodes of a layout that has been [prepared](Layout::prepare).
    pub fn spawn(layout: &Layout, first_port: u16) -> anyhow::Result<Self> {
        let nodes = (0..layout.nodes).map(|index| LocalNode::spawn(layout, first_port, index));
        Ok(Self { nodes: nodes.collect::<anyhow::Result<_>>()? })
    }

    /// Founds the cluster if the folders are empty. It accepts no loss of disks.
    pub async fn wait_until_ready(&mut self, layout: &Layout) -> anyhow::Result<()> {
        let login = remote::administrator(layout.credentials.as_ref())?;
        let deadline = Instant::now() + TIME_LIMIT;
        let request = Init { expect: layout.nodes, accept_loss: false };
        let mut wait = init::Wait::default();
        let mut ready = 0;
        while let Some(node) = self.nodes.get(ready) {
            if remote::is_ready(&node.address, login.as_ref()).await {
                ready += 1;
                continue;
            }
            ensure!(Instant::now() < deadline, "node {} is still not ready; see {}", node.address, node.log.display());
            if let Ok(answer) = init::ask(&node.address, login.as_ref(), request).await
                && let Some(reason) = wait.has_lasted(answer.why_not_ready())
                && answer.stage == InitStage::LacksDisks
            {
                remark!("Node {} is not ready: {reason}", node.address);
            }
            for node in &mut self.nodes {
                if let Some(exit) = node.child.try_wait()? {
                    bail!(node.obituary(exit));
                }
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    /// Waits for a node to exit, removes it from `nodes`, and says what happened. Safe to cancel.
    pub async fn next_exit(&mut self) -> String {
        loop {
            for index in 0..self.nodes.len() {
                if let Ok(Some(exit)) = self.nodes[index].child.try_wait() {
                    return self.nodes.remove(index).obituary(exit);
                }
            }
            tokio::time::sleep(10 * POLL).await;
        }
    }

    /// Kills the last node, as a crash would, and removes it from `nodes`.
    pub async fn kill_last(&mut self) {
        if let Some(mut node) = self.nodes.pop() {
            node.child.kill().await.ok();
        }
    }

    /// Starts those of the layout's nodes that are not in `nodes`, on their own folders.
    pub fn start_missing(&mut self, layout: &Layout, first_port: u16) -> anyhow::Result<()> {
        for index in 0..layout.nodes {
            if !self.nodes.iter().any(|node| node.dir == node_dir(&layout.dir, index)) {
                self.nodes.insert(index, LocalNode::spawn(layout, first_port, index)?);
            }
        }
        Ok(())
    }

    /// Kills the nodes and waits until their ports and folders are free. Nothing acknowledged needs a gentler end.
    pub async fn stop(mut self) {
        for node in &mut self.nodes {
            node.child.start_kill().ok();
        }
        for node in &mut self.nodes {
            node.child.wait().await.ok();
        }
    }
}

impl LocalNode {
    fn spawn(layout: &Layout, first_port: u16, index: usize) -> anyhow::Result<Self> {
        let port = |index| usize::from(first_port) + index * PORTS_PER_NODE;
        let address = |index| format!("{}:{}", Ipv4Addr::LOCALHOST, port(index));
        let seeds: Vec<String> = (0..layout.nodes.min(MAX_SEEDS)).map(address).collect();
        let machine = format!("stand-in-{}", index % layout.machines);
        let dir = node_dir(&layout.dir, index);
        let log = layout.dir.join(format!("node-{index}.log"));
        let output = File::options().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;

        let program = std::env::current_exe()?;
        let mut command = match &layout.cores {
            Some(cores) => cores.share(index, layout.nodes).command(&program).into(),
            None => Command::new(program),
        };
        command.arg("node").arg("--dir").arg(&dir);
        command.args(["--host", &Ipv4Addr::LOCALHOST.to_string(), "--port", &port(index).to_string()]);
        command.args(["--seeds", &seeds.join(",")]);
        command.args(["--machine", &machine, "--workers", &layout.workers.to_string()]);
        command.args(layout.copies.map(|copies| format!("--copies={copies}")));
        command.args(layout.memory.map(|memory| format!("--memory={}", memory.bytes)));
        command.env_remove("DELTRIE_CREDENTIALS").env_remove("DELTRIE_EXPECT");
        command.envs(layout.credentials.iter().map(|dir| ("DELTRIE_CREDENTIALS", dir)));
        command.env(process::SUPERVISED, "1").stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(output);
        let mut child = command.kill_on_drop(true).spawn().context("cannot start a node")?;
        let pid = child.id().context("a node exited at once")?;
        Ok(Self {
            address: address(index),
            port: port(index),
            machine,
            pid,
            dir,
            log,
            _lifeline: child.stdin.take(),
            child,
        })
    }

    fn obituary(&self, exit: ExitStatus) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let last_words = log.lines().last().unwrap_or_default();
        format!("node {} stopped ({exit}). {} ends with:\n{last_words}", self.address, self.log.display())
    }
}

fn node_dir(dir: &Path, index: usize) -> PathBuf {
    dir.join(format!("node-{index}"))
}

/// Whether the `nodes` nodes in `dir` got as far as founding a cluster. If that can't be seen, they may have.
pub fn was_founded(dir: &Path, nodes: usize) -> bool {
    // A charter is saved a moment after the cluster is ready, and a node that has no vote may have no log.
    let has = |index, name| node_dir(dir, index).join("coordinator").join(name).try_exists().unwrap_or(true);
    (0..nodes).any(|index| has(index, "log") || has(index, "charter"))
}

/// Whether `nodes` nodes could listen from the port `first` on.
pub fn ports_are_free(first: u16, nodes: usize) -> bool {
    check_ports(first, nodes * PORTS_PER_NODE).is_ok()
}

fn check_ports(first: u16, count: usize) -> anyhow::Result<()> {
    for port in usize::from(first)..usize::from(first) + count {
        let port = u16::try_from(port).ok().context("the nodes' ports would pass 65535; choose a lower --port")?;
        if let Err(error) = probe(port) {
            bail!("cannot listen on port {port}: {error}. The nodes need {count} ports; choose others with --port");
        }
    }
    Ok(())
}

/// Fails if something listens on `port`. It binds without listening, so it stands in the way of no other probe, and of no node.
fn probe(port: u16) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}

/// Looks below the range that the system hands to outgoing connections, from a place that differs between processes.
fn find_ports(count: usize) -> anyhow::Result<u16> {
    let starts = (0..200).map(|attempt| 10_000 + (std::process::id() as usize * 97 + attempt * 1_009) % 10_000);
    let mut starts = starts.map(|start| start as u16);
    starts.find(|&start| check_ports(start, count).is_ok()).with_context(|| format!("no {count} free ports in a row"))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_probe_finds_a_listener_and_never_another_probe() {
        let first = find_ports(PORTS_PER_NODE).unwrap();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert!((0..2_000).all(|_| ports_are_free(first, 1))));
            }
        });
        let _listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, first + 3)).unwrap();
        assert!(!ports_are_free(first, 1));
    }
}
