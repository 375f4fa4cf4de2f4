//! How far the node has come, and how its parts wait for it to come further.
//!
//! This is all that ingest, replication and serving have in common. Each keeps the rest of its state to itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use control::{Checkpoints, Control, Headroom, NodeId, Pressure, Topology};
use parking_lot::Mutex;
use repr::{HashRanges, Time};
use sql::{Catalog, Result};
use tokio::sync::watch;

use crate::batcher::Batcher;
use crate::deadline::Pulse;
use crate::errors::unavailable;

const OUTLOOK_PERIOD: Duration = Duration::from_millis(200);

pub struct Core {
    pub control: Control,
    /// Only the tick's driver changes it, and only after the workers have been told.
    pub progress: watch::Sender<Progress>,
    /// Whether this node was drained or shed, so that requests are refused at once. It is apart from
    /// `progress` because every request waits on it.
    pub drained: watch::Sender<bool>,
    pub pulse: Mutex<Pulse>,
    pub confirmations: Batcher<(), Time>,
}

/// How far this node has come.
#[derive(Clone)]
pub struct Progress {
    /// The generation that this node takes part in, if any.
    pub local_topology: Option<LocalTopology>,
    /// Whether that generation's ticks have begun, which says that every member has rebuilt its shards.
    pub ticking: bool,
    pub committed: Time,
    /// What was read of this tick, or of an earlier one, before it had committed may be wrong.
    pub last_reopened: Time,
    pub catalog: Arc<Catalog>,
    pub catalog_version: u64,
    pub pressure: Pressure,
    pub checkpoints: Checkpoints,
    /// See [`control::Commit::crowded`].
    pub is_crowded: bool,
    /// Why the node can't go on at all.
    pub failure: Option<sql::Error>,
}

/// A generation, and this node's place in it.
#[derive(Clone)]
pub struct LocalTopology {
    pub topology: Arc<Topology>,
    pub me: NodeId,
    /// The key hashes of each of its workers that has any.
    pub owned: Arc<BTreeMap<usize, HashRanges>>,
}

impl LocalTopology {
    pub fn new(topology: Arc<Topology>, me: NodeId) -> Self {
        let mut owned = BTreeMap::<usize, HashRanges>::new();
        for shard in topology.shards.iter().filter(|shard| shard.owner.node == me) {
            owned.entry(shard.owner.worker as usize).or_default().insert(shard.range);
        }
        Self { topology, me, owned: Arc::new(owned) }
    }
}

impl Default for Progress {
    fn default() -> Self {
        Self {
            local_topology: None,
            ticking: false,
            committed: Time::MIN,
            last_reopened: Time::MIN,
            catalog: Arc::new(Catalog::empty_at(repr::Version::OLDEST)),
            catalog_version: 0,
            pressure: Pressure {
                inserts: Headroom::NONE_YET,
                deletes: Headroom::NONE_YET,
                spare_disk_bytes: 0,
                ..Pressure::default()
            },
            checkpoints: Checkpoints::default(),
            is_crowded: false,
            failure: None,
        }
    }
}

impl Core {
    pub fn new(control: Control) -> Self {
        Self {
            control,
            progress: watch::Sender::new(Progress::default()),
            drained: watch::Sender::new(false),
            pulse: Mutex::new(Pulse::new(Instant::now())),
            confirmations: Batcher::default(),
        }
    }

    /// Waits, without a bound, until `holds` is true.
    pub async fn until(&self, holds: impl FnMut(&Progress) -> bool) -> Progress {
        self.progress.subscribe().wait_for(holds).await.expect("the sender is in this core").clone()
    }

    /// Waits until this node takes part in a generation whose ticks have begun.
    pub async fn serving(&self) -> Result<LocalTopology> {
        let progress = self.patiently(self.until(|progress| progress.ticking)).await?;
        progress.local_topology.ok_or_else(|| unavailable(self.why_waiting()))
    }

    /// Waits, without a bound, until recovery has stopped because shards don't fit in memory.
    pub async fn lacking_memory(&self) -> Progress {
        loop {
            tokio::time::sleep(OUTLOOK_PERIOD).await;
            if self.control.outlook().lacks_memory {
                return self.progress.borrow().clone();
            }
        }
    }
}

impl crate::Node {
    /// Whether this node's cores are full while the others' are not, so that its clients would do better elsewhere.
    pub fn is_crowded(&self) -> bool {
        self.0.core.progress.borrow().is_crowded
    }
}

/// Runs computation or disk I/O off the threads that serve the network.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let work = || {
        let _reuse = heap::BlockReuse::begin();
        work()
    };
    match host::spawn_blocking(work).await {
        Ok(outcome) => outcome,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and will drop this task.
        Err(_) => std::future::pending().await,
    }
}

/// Runs `work` that goes through so many `bytes`. If that is long, the thread's other tasks move to another meanwhile:
/// they include the answers by which this node is known to be alive.
pub fn in_place<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    /// Some milliseconds, even if each bit is a value.
    const MAX_BRIEF_BYTES: usize = 4 << 20;
    if bytes <= MAX_BRIEF_BYTES { work() } else { tokio::task::block_in_place(work) }
}
