//! What a node says about itself and its cluster. `/status` is [`Status`] as JSON.

use serde::{Deserialize, Serialize};

/// The cluster, as one node sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Whether this node is a member of a cluster that is committing ticks.
    pub ready: bool,
    /// The last committed time that this node knows of.
    pub time: u64,
    pub generation: u64,
    pub shards_short_of_copies: usize,
    pub shards: usize,
    /// How many copies each shard should have.
    pub copies: u32,
    /// The node that runs the ticks.
    pub coordinator: Option<String>,
    /// Why this node is not ready, or why writes are refused.
    pub waiting: Option<String>,
    /// Shards of which no good copy can be reached.
    pub missing: Vec<String>,
    pub nodes: Vec<NodeStatus>,
}

/// One node. If it is down, or did not answer, only its name and machine are known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub address: String,
    pub machine: String,
    pub up: bool,
    pub draining: bool,
    pub resident_bytes: u64,
    pub memory_limit_bytes: Option<u64>,
    pub disk_bytes: u64,
    /// Input that is admitted and not yet acknowledged.
    pub queued_bytes: u64,
    /// Updates acknowledged by this node since its process started.
    pub acknowledged_updates: u64,
    /// Ticks committed since its process started.
    pub ticks: u64,
    /// From the last committed tick's opening to its commit.
    pub last_tick_ms: f64,
    /// How long the last tick's record took to write and sync.
    pub last_sync_ms: f64,
    pub producers: usize,
    pub subscribers: usize,
    pub workers: Vec<WorkerStatus>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub stored_bytes: u64,
    pub stored_updates: u64,
    /// The most CPU time that one step has taken.
    pub longest_step_ms: f64,
    /// An estimate of `stored_bytes` once everything is consolidated.
    pub live_bytes: u64,
    /// CPU time used since the process started.
    pub cpu_seconds: f64,
    pub arrangements: Vec<ArrangementStatus>,
}

/// One worker's part of one arrangement.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArrangementStatus {
    /// As `EXPLAIN` prints it.
    pub id: String,
    /// The table, view or index whose rows these are, if they are not a step on the way to one.
    pub relation: Option<String>,
    pub stored_bytes: u64,
    pub stored_updates: u64,
    pub live_bytes: u64,
    /// Stored updates with a negative count. Once all is merged, these are the negative rows.
    pub negative_updates: u64,
    pub batches: usize,
    /// The time through which it is complete. It is `None` while it is being built.
    pub frontier: Option<u64>,
}
