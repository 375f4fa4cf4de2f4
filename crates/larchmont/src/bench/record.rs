//! What one load machine sent and saw.
//!
//! A moment whose name ends in `_ms` is the load machine's own clock, in milliseconds since 1970.
//! A `time` is the cluster's. Freshness compares only the former, so only load machines' clocks must agree.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Phase;
use crate::workload::{Answers, Digest, Format, Workload};

/// How a run is set up. All its load machines have the same settings, but for `machine`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Each share has a producer.
    pub workload: Workload,
    pub format: Format,
    /// Whether the statements that keep rows by depot are there.
    pub hot: bool,
    /// Whether the key of `parcels` is the depot, so that the table itself has a hot key.
    pub keyed_by_depot: bool,
    /// Whether `parcels` has a primary key, so that a correction is sent as one row. It still counts as two updates.
    #[serde(default)]
    pub upserts: bool,
    pub subscribers: u32,
    /// The cluster's workers.
    pub workers: u32,
    /// The cores that rates are divided by.
    pub cores: u32,
    pub machine: u32,
    pub machines: u32,
    /// How often each producer has a batch due.
    pub batch_ms: u64,
    /// How often answers are checked under load; 0 is never.
    pub check_every_s: u64,
    /// A check under load reads about this many rows, at most, of each relation that has a row for a parcel.
    pub check_rows: u64,
    /// By each load machine.
    pub lookups_per_s: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub settings: Settings,
    pub preload_ms: u64,
    pub start_ms: u64,
    pub phases: Vec<PhaseRecord>,
    /// Whether the phases were the trials of a search for the highest fresh rate.
    pub searched: bool,
    /// For each moment, the times at which the batches due then took effect, and how many at each.
    pub batches: BTreeMap<u64, BTreeMap<u64, u32>>,
    /// Rising pairs of a time and the moment from which every subscriber here held it.
    pub held: Vec<(u64, u64)>,
    /// By second since 1970.
    pub seconds: BTreeMap<u64, Second>,
    /// What interrupted producers, subscribers and lookups, and how often.
    pub interruptions: BTreeMap<String, u64>,
    pub samples: Vec<Sample>,
    /// Why checks under load did not happen.
    pub missed_samples: Vec<String>,
    pub last_sample: Option<Sample>,
    /// If the run was cut short, as by a subscriber that gave up: when, and why.
    pub abandoned: Option<(u64, String)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PhaseRecord {
    pub phase: Phase,
    pub start_ms: u64,
    pub end_ms: u64,
    /// False if it was abandoned for being too far behind.
    pub finished: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub acknowledged_updates: u64,
    pub refusals: u64,
    /// Subscribers that could not resume, and started again from a snapshot.
    pub restarted_subscribers: u64,
    pub lookups_us: Vec<u64>,
    /// Each local node's, if they could be weighed.
    pub weights: Vec<Weight>,
}

/// What a node's process uses, as the operating system counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weight {
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
    pub disk_bytes: u64,
    pub cpu_ms: u64,
}

/// One load machine's part of a check. Summed over all of them, `found` must equal `expected`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub time: u64,
    /// From the oracle, for this machine's producers.
    pub expected: Answers,
    /// From the cluster, for the rows that it fell to this machine to read.
    pub found: Answers,
    /// For every subscriber, wherever it is, the part that is due to this machine's producers.
    pub expected_by_subscriber: Vec<Digest>,
    /// This machine's subscribers: the last time that each completed up to `time`, and what it held then.
    pub found_by_subscriber: BTreeMap<u32, (u64, Digest)>,
}

impl Record {
    pub(super) fn new(settings: Settings) -> Self {
        Self {
            settings,
            preload_ms: 0,
            start_ms: 0,
            phases: Vec::new(),
            searched: false,
            batches: BTreeMap::new(),
            held: Vec::new(),
            seconds: BTreeMap::new(),
            interruptions: BTreeMap::new(),
            samples: Vec::new(),
            missed_samples: Vec::new(),
            last_sample: None,
            abandoned: None,
        }
    }

    /// The moment from which every subscriber here held a complete time that includes `time`.
    pub(super) fn held_ms(&self, time: u64) -> Option<u64> {
        self.held.get(self.held.partition_point(|&(held, _)| held < time)).map(|&(_, at_ms)| at_ms)
    }
}
