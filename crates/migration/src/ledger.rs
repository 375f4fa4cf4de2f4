//! What the voters replicated, as far as a migration needs it: which ticks committed, the catalog, and the topology.
//!
//! The encoding names no fields, so those that are of no use here must be decoded too.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use repr::{Generation, HashRange, Time};
use serde::Deserialize;

const UNREADABLE: &str = "the consensus log holds something that no release of format 1 wrote";

#[derive(Default)]
pub struct Ledger {
    pub generation: Generation,
    pub committed: Time,
    pub catalog: Bytes,
    pub members: Vec<Address>,
    pub shards: Vec<HashRange>,
    /// The last committed time of earlier generations. One that is not listed ended where the one before it did.
    ends: BTreeMap<Generation, Time>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Address {
    host: String,
    port: u16,
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

type Holds = BTreeMap<u64, Time>;
/// Its version, and its JSON.
type VersionedCatalog = (u64, Bytes);
/// A member's position, and a worker's within it.
type Owner = (u32, u32);
type Retention = (Duration, Vec<(Duration, Time)>, Time, Vec<(Time, Duration)>, bool);

#[derive(Deserialize)]
struct SavedLedger {
    topology: Option<SavedTopology>,
    committed: Time,
    _retention: Retention,
    _holds: Holds,
    catalog: VersionedCatalog,
}

#[derive(Deserialize)]
struct SavedTopology {
    generation: Generation,
    _cause: String,
    _revision: u64,
    _at_start: (Time, Time, Holds, VersionedCatalog),
    ends: BTreeMap<Generation, Time>,
    nodes: Nodes,
    shards: Vec<SavedShard>,
    _copies: u32,
    _is_writable: bool,
}

#[derive(Deserialize)]
struct Nodes {
    _coordinator: Address,
    _fan_out: u32,
    members: Vec<SavedMember>,
    _evicted: Vec<SavedMember>,
    _draining: Vec<Address>,
}

#[derive(Deserialize)]
struct SavedMember {
    address: Address,
    _machine: String,
    _workers: u32,
    _copies: Option<u32>,
    _incarnation: u64,
}

#[derive(Deserialize)]
struct SavedShard {
    range: HashRange,
    _owner: Owner,
    _copies: Vec<(u32, bool)>,
    _former: Vec<Address>,
    _goal: Option<(Owner, Vec<u32>)>,
}

/// Each is a message of its own, so its last fields can be left out.
#[derive(Deserialize)]
enum Command {
    Begin {
        generation: Generation,
        _cause: String,
        nodes: Nodes,
        _drained: Vec<u64>,
        shards: Vec<SavedShard>,
    },
    Commit {
        generation: Generation,
        previous: Time,
        time: Time,
        _gap: Duration,
        _holds: Holds,
        catalog: Option<VersionedCatalog>,
    },
    Revise,
}

impl Ledger {
    pub fn decode(snapshot: &[u8]) -> Result<Self> {
        let SavedLedger { topology, committed, catalog: (_, catalog), .. } =
            postcard::from_bytes(snapshot).context(UNREADABLE)?;
        let mut ledger = Self { committed, catalog, ..Self::default() };
        if let Some(SavedTopology { generation, ends, nodes, shards, .. }) = topology {
            ledger.ends = ends;
            ledger.enter(generation, nodes, shards);
        }
        Ok(ledger)
    }

    /// A command that was out of date changes nothing.
    pub fn apply(&mut self, command: &[u8]) -> Result<()> {
        match postcard::from_bytes(command).context(UNREADABLE)? {
            Command::Begin { generation, nodes, shards, .. } if generation == self.generation.next() => {
                self.ends.insert(self.generation, self.committed);
                self.enter(generation, nodes, shards);
            }
            Command::Commit { generation, previous, time, catalog, .. }
                if generation == self.generation && previous == self.committed && previous < time =>
            {
                self.committed = time;
                if let Some((_, catalog)) = catalog {
                    self.catalog = catalog;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn enter(&mut self, generation: Generation, nodes: Nodes, shards: Vec<SavedShard>) {
        self.generation = generation;
        self.members = nodes.members.into_iter().map(|member| member.address).collect();
        self.shards = shards.into_iter().map(|shard| shard.range).collect();
    }

    /// Whether the tick that `generation` opened at `time` took effect.
    pub fn has_committed(&self, generation: Generation, time: Time) -> bool {
        if generation >= self.generation {
            return generation == self.generation && time <= self.committed;
        }
        self.ends.range(..=generation).next_back().is_some_and(|(_, &end)| time <= end)
    }
}
