//! What a node is told to do, and what it answers.
//!
//! After [`Directive::Enter`] a node gets every tick of that generation once, in order: first its `Open`, and later,
//! unless the generation ends first, its `Commit`. At most [`crate::MAX_OPEN_TICKS`] are open at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use exchange::{Address, CriticalPath};
use repr::{Generation, HashRange, Time};
use serde::{Deserialize, Serialize};

use crate::{Catalog, CheckpointVote, Checkpoints, Edit, Holds, NodeId, Topology};

/// An instruction to the node, to be carried out in order.
#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "half of all directives are commits")]
pub enum Directive {
    /// This node is in no generation, and is let into one only once it has planned this. Then say `prepared`.
    Prepare(Preparation),
    /// A generation begins. Ticks that are still open committed if [`Topology::ended_at`] says so; discard the others.
    /// Say which copies differ from what the topology believes, load and rebuild, and then say `ready`.
    Enter(Arc<Topology>),
    /// The same generation, with copies that became whole or were lost, or former holders that may forget.
    Revise(Arc<Topology>),
    /// Run this tick, sync it, and vote. The first one says that every member is ready. If the tick has a change to
    /// the catalog that this node asked for with an attachment, put that into the tick, or else strike the change.
    Open(Open, Option<Attachment>),
    /// The oldest open tick is saved, and may be acknowledged and shown.
    Commit(Commit),
    /// The cluster goes on without this node. Stop work, refuse requests, and wait for the next `Enter`, which says
    /// what became of the open ticks. For a node that has been `drained` or shed, none is expected soon.
    Excluded { reason: String, drained: bool },
}

/// What a node needs to be ready for a generation. No later [`Directive::Enter`] has less.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preparation {
    pub catalog: Catalog,
    /// As in [`Topology::set_aside`].
    pub set_aside: BTreeSet<u64>,
}

/// How soon a tick is wanted. The more urgent sorts last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// It can wait for the beat, and does so while input flows.
    Background,
    /// Someone waits for the tick.
    Awaited,
}

/// The start of a tick.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    pub time: Time,
    /// The tick before this one, or the topology's start.
    pub previous: Time,
    /// Whether it is the first of a beat, for which streamed input has gathered.
    pub is_on_beat: bool,
    /// The same on every node. One node's orders keep the order in which it gave them.
    pub broadcasts: Vec<BroadcastCommand>,
}

/// Bytes that a member asked every member to see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BroadcastCommand {
    pub from: NodeId,
    pub bytes: Bytes,
}

/// The ticks in which some locks hold: those of one generation, before a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    pub generation: Generation,
    pub end: Time,
}

/// Names input that a node holds, and that is to take effect in the same tick as a change to the catalog, or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attachment(pub u64);

/// The end of a tick.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub time: Time,
    /// The oldest time that must stay readable whatever the holds are. It never goes back.
    pub since: Time,
    /// The least of every member's holds, in this tick's votes or a later tick's.
    pub holds: Holds,
    /// As of this tick or a later one, so the target may be yet to commit here.
    pub checkpoints: Checkpoints,
    /// The least room that any member has.
    pub pressure: Pressure,
    /// What the members have admitted, as of this tick's votes or a later tick's. Only people look at it.
    pub demand: Demand,
    /// What this tick's round, or a later tick's, cost the busiest workers.
    pub cost: RoundCost,
    /// What the newest of the ticks that commit together waited for.
    pub path: CriticalPath,
    /// As in [`Vote`], by this tick's votes or a later tick's.
    pub last_reopened: Time,
    /// The members whose cores are full while the others' are not. They ask their clients to go elsewhere.
    pub crowded: Vec<NodeId>,
    /// The catalog's version after this tick or a later one. It shows whether a tick's edit was made.
    pub catalog_version: u64,
    /// The edit of the catalog that this tick made, if any. No later tick is open then.
    pub catalog: Option<Edit>,
}

/// How much room a node has left for writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pressure {
    pub inserts: Headroom,
    /// For writes that only delete.
    pub deletes: Headroom,
    /// With its reserve. A large write may overdraw the room above, but not this.
    pub spare_disk_bytes: u64,
    /// Those whose retractions wait, if deletes have room only [after a checkpoint](Headroom::AFTER_CHECKPOINT).
    pub outrun_tables: TableFilter,
    pub costly_rows: CostlyRows,
}

/// The tables with a primary key whose rows some owner finds costly to replace. A large write to one first asks the owners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostlyRows {
    pub cold_tables: TableFilter,
    pub wide_tables: TableFilter,
    /// In any of those.
    pub widest_row_bytes: u64,
}

impl CostlyRows {
    pub fn merge(&mut self, other: CostlyRows) {
        self.cold_tables.0 |= other.cold_tables.0;
        self.wide_tables.0 |= other.wide_tables.0;
        self.widest_row_bytes = self.widest_row_bytes.max(other.widest_row_bytes);
    }
}

/// A set of tables that has a fixed size, and so may seem to hold others too. Any 64 that were created in a row are told apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableFilter(u64);

impl TableFilter {
    fn bit(table: repr::ArrangementId) -> u64 {
        1 << (table.0 % u64::from(u64::BITS))
    }

    pub fn may_contain(self, table: repr::ArrangementId) -> bool {
        self.0 & Self::bit(table) != 0
    }
}

impl FromIterator<repr::ArrangementId> for TableFilter {
    fn from_iter<I: IntoIterator<Item = repr::ArrangementId>>(tables: I) -> Self {
        Self(tables.into_iter().fold(0, |bits, table| bits | Self::bit(table)))
    }
}

impl Default for Pressure {
    fn default() -> Self {
        Self {
            inserts: Headroom::default(),
            deletes: Headroom::default(),
            spare_disk_bytes: u64::MAX,
            outrun_tables: TableFilter::default(),
            costly_rows: CostlyRows::default(),
        }
    }
}

/// Less room sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Headroom {
    /// There is none, and waiting won't make any.
    Full(Resource),
    BytesAWorker(u64),
}

impl Headroom {
    /// There is none, but waiting may make some.
    pub const NONE_YET: Headroom = Headroom::BytesAWorker(0);
    /// There is none, but not because of writes. So the smallest ticks go on.
    pub const SMALL_WRITES: Headroom = Headroom::BytesAWorker(1);
    /// For deletes: there is room, but checkpoints have fallen behind what is retracted. So large writes that retract wait a while.
    pub const AFTER_CHECKPOINT: Headroom = Headroom::BytesAWorker(2);

    pub fn full(self) -> Option<Resource> {
        if let Headroom::Full(resource) = self { Some(resource) } else { None }
    }
}

impl Default for Headroom {
    fn default() -> Headroom {
        Headroom::BytesAWorker(u64::MAX)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    Memory,
    Disk,
}

impl std::fmt::Display for Resource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(if *self == Resource::Memory { "memory" } else { "disk" })
    }
}

/// The whole cluster's input, from its [`Vote`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// Counted from the start of the generation.
    pub updates: u64,
    pub waited_ms: u32,
    pub backlog: bool,
}

/// What one tick's round cost. Each figure is the greatest on any worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundCost {
    /// The input that a worker was given.
    pub updates: u64,
    /// The time for which it computed.
    pub cpu: Duration,
    /// That, and the time for which it waited.
    pub elapsed: Duration,
}

impl RoundCost {
    fn merge(&mut self, other: RoundCost) {
        self.updates = self.updates.max(other.updates);
        self.cpu = self.cpu.max(other.cpu);
        self.elapsed = self.elapsed.max(other.elapsed);
    }
}

/// A member's word that a tick's round is done and its record is synced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub holds: Holds,
    pub checkpoint: CheckpointVote,
    pub pressure: Pressure,
    /// How many updates this node admitted to the tick.
    pub updates: u64,
    /// Whether input was left waiting because the tick was full. The next tick then opens without a pause.
    pub backlog: bool,
    /// The longest that any of the tick's input had waited when the tick opened.
    pub waited_ms: u32,
    pub cost: RoundCost,
    /// What the vote waited for.
    pub path: CriticalPath,
    /// The generation's latest tick whose views may have changed after some worker had finished with them.
    pub last_reopened: Time,
    /// Whether some view is catching up.
    pub are_views_behind: bool,
}

impl Vote {
    pub(crate) fn demand(&self) -> Demand {
        Demand { updates: self.updates, waited_ms: self.waited_ms, backlog: self.backlog }
    }

    /// Makes this the vote of both.
    pub(crate) fn merge(&mut self, other: &Vote) {
        for (held, time) in &other.holds {
            let choose = if crate::is_durable(*held) { Time::max } else { Time::min };
            self.holds.entry(*held).and_modify(|chosen| *chosen = choose(*chosen, *time)).or_insert(*time);
        }
        self.checkpoint.merge(other.checkpoint);
        self.pressure.inserts = self.pressure.inserts.min(other.pressure.inserts);
        self.pressure.deletes = self.pressure.deletes.min(other.pressure.deletes);
        self.pressure.spare_disk_bytes = self.pressure.spare_disk_bytes.min(other.pressure.spare_disk_bytes);
        self.pressure.outrun_tables.0 |= other.pressure.outrun_tables.0;
        self.pressure.costly_rows.merge(other.pressure.costly_rows);
        self.updates = self.updates.saturating_add(other.updates);
        self.backlog |= other.backlog;
        self.are_views_behind |= other.are_views_behind;
        self.waited_ms = self.waited_ms.max(other.waited_ms);
        self.cost.merge(other.cost);
        self.last_reopened = self.last_reopened.max(other.last_reopened);
    }
}

/// Something that keeps a node from doing its part in a generation. Each need be reported only once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// Data to or from `peer` was lost, so the generation can't go on. If the peer is alive, a new generation starts
    /// with both. If the same link breaks again, one of the two is left out until it can reach the other.
    Link { peer: Address },
    /// This node can't go on: a write failed, say, or a worker is stuck. It is left out for a while, which grows
    /// each time.
    Unfit { reason: String },
    /// No node within reach has all of these shards. Keep trying, and report the list again when it changes or is empty.
    /// Meanwhile the cluster waits, and starts a new generation whenever a node arrives.
    Missing { ranges: Vec<HashRange> },
    /// This node hasn't the memory to load these shards. It is reported and waited for as `Missing` is, and the shards
    /// go to a node that arrives if that holds them too.
    TooLarge { ranges: Vec<HashRange> },
}
