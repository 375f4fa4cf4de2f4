//! What a node measures of itself, so that a straggler can be told from the nodes that wait for it.
//!
//! Every member waits for the slowest, so all of them see equally late ticks. None of these figures rises by waiting
//! for another node. Each covers about the last [`WINDOW`], and is taken on one node's clock alone.

use std::time::Duration;

use exchange::Address;
use serde::{Deserialize, Serialize};

/// How often a node measures itself.
pub(crate) const PERIOD: Duration = Duration::from_millis(500);
/// Long enough to span several ticks, and short enough that a single stall is soon forgotten.
pub(crate) const WINDOW: Duration = Duration::from_secs(2);
/// A disk that takes longer than this to sync one block has as good as failed.
pub(crate) const FAILING_SYNC_MS: u32 = 750;

/// A node's own figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    /// The share of the time in which the whole process stood still.
    pub paused_percent: u32,
    /// The CPU time of all its threads, as a share of one core.
    pub running_percent: u32,
    /// Likewise, the time in which they were ready to run and had no core.
    pub waiting_for_cores_percent: u32,
    /// The share of the cores that it may use which other processes took. Its own threads also wait for each other.
    pub cores_taken_percent: u32,
    /// The share of them that nobody used.
    pub cores_idle_percent: u32,
    /// What it sends to other nodes, and fetches from them. The network's work on that may count as other processes'.
    pub traffic_mb_per_s: u32,
    /// For one block.
    pub sync_ms: u32,
    /// To nodes on other machines.
    pub round_trip_ms: u32,
    pub memory: Space,
    pub disk: Space,
    /// The part of its memory that holds its shards, and would move with them.
    pub stored_bytes: u64,
    /// Whether its disk has lately kept failing to save a copy that it lacks.
    pub refuses_replicas: bool,
}

impl Measurements {
    pub(crate) fn has_failing_disk(&self) -> bool {
        self.sync_ms > FAILING_SYNC_MS
    }
}

/// How much of its memory or its disk a node uses, and how much more it could before writes are held back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub used_bytes: u64,
    pub spare_bytes: u64,
}

/// Why a node holds ticks up, with its own figure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slowness {
    Pausing { percent: u32 },
    SlowDisk { sync_ms: u32 },
    Distant { round_trip_ms: u32 },
    ShortOfCores { taken_percent: u32 },
}

/// As a clause.
impl std::fmt::Display for Slowness {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Pausing { percent } => write!(formatter, "it stood still for {percent}% of the time"),
            Self::SlowDisk { sync_ms } => write!(formatter, "its disk is too slow ({sync_ms} ms a sync)"),
            Self::Distant { round_trip_ms } => write!(formatter, "a round trip to it takes {round_trip_ms} ms"),
            Self::ShortOfCores { taken_percent } => {
                write!(formatter, "other processes take {taken_percent}% of its cores")
            }
        }
    }
}

/// What the cluster does about a straggler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remedy {
    Watched,
    /// It is left out until it has been well for this long.
    Shed {
        probation_s: u32,
    },
    KeptForReplicas,
    KeptForSpace,
    KeptAmongMany,
}

/// As a sentence, without its full stop.
impl std::fmt::Display for Remedy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Watched => "It will be left out if this goes on",
            Self::Shed { probation_s } => {
                return write!(formatter, "It is left out until it has been well for {probation_s} s");
            }
            Self::KeptForReplicas => "It stays, because shards would be short of copies without it",
            Self::KeptForSpace => "It stays, because the others have no memory or disk for its shards",
            Self::KeptAmongMany => "It stays, because too many nodes are slow to do without them all",
        })
    }
}

/// A node that is alive, and holds ticks up or was shed for that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Straggler {
    pub address: Address,
    pub slowness: Slowness,
    pub remedy: Remedy,
}
