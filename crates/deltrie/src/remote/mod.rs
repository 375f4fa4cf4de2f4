//! A running cluster, as the commands reach it: through one node's HTTP port, which names the others.

mod http;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use client::{Cluster, Login};
use gateway::ADMINISTRATOR;
use serde::Deserialize;

use crate::output::remark;
pub use http::{Refused, call, is_ready};

/// The flags of every command that asks a running cluster.
#[derive(clap::Args)]
pub struct Remote {
    /// The node to ask, by its first port
    #[arg(long, env = "DELTRIE_AT", value_name = "H:P", default_value = "127.0.0.1:7400")]
    pub at: String,
    /// For a secure cluster: a folder with its ca.pem, and with the password of --user in a file called password
    #[arg(long, env = "DELTRIE_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Who to be. Anyone but the administrator needs --credentials
    #[arg(long, env = "DELTRIE_USER", default_value = ADMINISTRATOR)]
    user: String,
}

impl Remote {
    pub fn login(&self) -> Result<Option<Login>> {
        // A request that names no user is the administrator's.
        ensure!(
            self.credentials.is_some() || self.user == ADMINISTRATOR,
            "nothing was done, as user \"{}\" needs --credentials: a password is only sent over TLS",
            self.user
        );
        self.credentials.as_ref().map(|dir| Login::load(dir, &self.user)).transpose()
    }

    /// The nodes that are up, the one that was named first.
    pub async fn cluster(&self) -> Result<Cluster> {
        let login = self.login()?;
        let status = Status::fetch(&self.at, login.as_ref()).await?;
        if !status.ready {
            remark!("Trying, though node {} is not ready: {}", self.at, status.why_not_ready());
        }
        let others = status.up().map(|node| &node.address).filter(|&address| *address != self.at);
        let cluster = Cluster::new(&Vec::from_iter([&self.at].into_iter().chain(others).cloned()), login)?;
        Ok(cluster.reporting(|why| remark!("{why}; still trying")))
    }

    pub async fn version(&self) -> Result<repr::Version> {
        Ok(repr::Version(Status::fetch(&self.at, self.login()?.as_ref()).await?.version))
    }
}

/// The way in of the user that a cluster starts with.
pub fn administrator(credentials: Option<&PathBuf>) -> Result<Option<Login>> {
    credentials.map(|dir| Login::load(dir, ADMINISTRATOR)).transpose()
}

/// What the commands read of [`node::Status`]. Other fields may come and go between releases.
#[derive(Deserialize)]
pub struct Status {
    pub ready: bool,
    pub time: u64,
    pub generation: u64,
    #[serde(default)]
    pub version: u32,
    #[serde(default)]
    pub pinned: Vec<String>,
    pub shards: usize,
    pub shards_short_of_copies: usize,
    #[serde(default)]
    pub shards_being_copied: usize,
    pub shards_moving: usize,
    pub copies: usize,
    pub voters: Vec<String>,
    pub waiting: Option<String>,
    #[serde(default)]
    pub foreign_nodes: Vec<String>,
    #[serde(default)]
    pub stragglers: Vec<Straggler>,
    #[serde(default)]
    pub troubles: Vec<String>,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Deserialize)]
pub struct Straggler {
    pub address: String,
    pub shed: bool,
    pub cause: String,
    pub remedy: String,
}

#[derive(Deserialize)]
pub struct NodeStatus {
    pub address: String,
    pub machine: String,
    pub up: bool,
    pub draining: bool,
    #[serde(default)]
    pub build: String,
    #[serde(default)]
    pub version: u32,
    #[serde(default)]
    pub shed: bool,
    pub memory_limit_bytes: Option<u64>,
    pub workers: Vec<WorkerStatus>,
}

#[derive(Deserialize)]
pub struct WorkerStatus {
    #[serde(default)]
    pub late: bool,
    pub stored_bytes: u64,
    pub stored_updates: u64,
    pub live_bytes: u64,
}

impl Status {
    pub async fn fetch(address: &str, login: Option<&Login>) -> Result<Self> {
        let status = call(address, login, "/status", None).await?;
        serde_json::from_value(status).with_context(|| format!("node {address} is of a release with another status"))
    }

    pub fn up(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(|node| node.up)
    }

    pub fn node(&self, address: &str) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.address == address)
    }

    pub fn why_not_ready(&self) -> &str {
        self.waiting.as_deref().unwrap_or("shards are being loaded")
    }
}
