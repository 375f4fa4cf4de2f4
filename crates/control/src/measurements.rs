//! What a node measures of itself, so that a straggler can be told from the nodes that wait for it.
//!
//! Every member waits for the slowest, so all of them see equally late ticks. None of these figures rises by waiting
//! for another node. Each covers about the last two seconds, and is taken on one node's clock alone.

use std::time::Duration;

use exchange::Address;
use repr::Generation;
use serde::{Deserialize, Serialize};

use crate::clock::{FAILING_SYNC, HUNG_SYNC, OVERDUE_TICK};

/// A node's own figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    /// The share of the time in which the whole process stood still.
    pub paused_percent: u32,
    /// The share of the cores that it may use which other processes took.
    pub cores_taken_percent: u32,
    /// The share of them that nobody used.
    pub cores_idle_percent: u32,
    /// For a tick's record, finished or not, less the wait for the node's other syncs.
    pub sync_ms: u32,
    /// To nodes on other machines. It is measured only while ticks are slow, or the node is left out.
    pub round_trip_ms: u32,
    pub delays: Delays,
    pub memory: Space,
    pub disk: Space,
    /// The part of its memory that holds its shards, and would move with them.
    pub stored_bytes: u64,
    /// Whether its disk has lately kept failing to save a copy that it lacks.
    pub refuses_replicas: bool,
    /// How many of the shards that are to become its own it has read into memory, and in which generation it counted them.
    pub loaded_shards: (Generation, u32),
}

impl Measurements {
    /// One such sync is not enough, unless it has made a tick overdue by itself.
    pub(crate) fn has_failing_disk(&self) -> bool {
        self.sync() > FAILING_SYNC && self.delays.disk.get() >= OVERDUE_TICK
    }

    pub(crate) fn has_hung_disk(&self) -> bool {
        self.sync() >= HUNG_SYNC
    }

    pub(crate) fn sync(&self) -> Duration {
        Duration::from_millis(self.sync_ms.into())
    }
}

/// The time that a node has lately cost the ticks, by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays {
    pub pauses: Delay,
    pub disk: Delay,
    pub link: Delay,
}

/// A leaky bucket of milliseconds. Short delays add up in it only if they take over a sixth of the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay(pub u32);

impl Delay {
    /// It takes this many times as long to empty as to fill.
    pub(crate) const LEAK: u32 = 5;

    /// After some time has `elapsed`, which has had that `cost`. It is full at [`HUNG_SYNC`], so that any past is forgiven.
    pub(crate) fn after(self, elapsed: Duration, cost: Duration) -> Self {
        let level = (self.get() + cost).saturating_sub(elapsed.saturating_sub(cost) / Self::LEAK);
        Self(level.min(HUNG_SYNC).as_millis() as u32)
    }

    pub(crate) fn get(self) -> Duration {
        Duration::from_millis(self.0.into())
    }
}

/// How much of its memory or its disk a node uses, and how much more it could before writes are held back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub used_bytes: u64,
    pub spare_bytes: u64,
}

/// Why a node holds ticks up, with its own figure. Topologies store this.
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
    KeptForCost,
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
            Self::KeptForCost => "It stays, because going on without it would cost more",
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
