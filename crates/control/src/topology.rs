//! What is true throughout one generation: who takes part, and who holds which shard.
//!
//! The shards of a topology are sorted, and cover every key hash exactly once. Within a generation only two things
//! change, and each change raises [`Topology::revision`]: whether a copy is whole, and whether former holders are
//! still remembered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use exchange::Address;
use repr::{Generation, HashRange, Lineage, Time};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Checkpoints, Slowness};

/// A position in [`Topology::members`]. It means nothing in another generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl NodeId {
    /// The position, for indexing.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// One run of a node's process. A restart draws a new one, so that nothing meant for the old process is believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// A node, as it introduced itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredMember", into = "StoredMember")]
pub struct Member {
    pub address: Address,
    /// No two copies of a shard are on one.
    pub machine: Arc<str>,
    /// The machines that may fail together.
    pub zone: Option<Arc<str>>,
    pub workers: u32,
    /// How many copies it was told that shards should have, if it was told.
    pub copies: Option<u32>,
    pub incarnation: Incarnation,
}

impl Member {
    /// Its zone. A machine that names none is one by itself.
    pub fn domain(&self) -> &str {
        self.zone.as_ref().unwrap_or(&self.machine)
    }
}

/// Stored ledgers have no field for a zone. So it follows the machine's name after a NUL, which no flag can hold.
#[derive(Serialize, Deserialize)]
struct StoredMember {
    address: Address,
    machine: String,
    workers: u32,
    copies: Option<u32>,
    incarnation: Incarnation,
}

impl From<Member> for StoredMember {
    fn from(Member { address, machine, zone, workers, copies, incarnation }: Member) -> Self {
        let machine = zone.map_or_else(|| machine.to_string(), |zone| format!("{machine}\0{zone}"));
        Self { address, machine, workers, copies, incarnation }
    }
}

impl From<StoredMember> for Member {
    fn from(StoredMember { address, machine, workers, copies, incarnation }: StoredMember) -> Self {
        let (machine, zone) = machine.split_once('\0').map_or((&*machine, None), |(it, zone)| (it, Some(zone.into())));
        Self { address, machine: machine.into(), zone, workers, copies, incarnation }
    }
}

/// One worker of one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Owner {
    pub node: NodeId,
    /// Counted from 0 within the node.
    pub worker: u32,
}

/// A member that logs every tick of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub node: NodeId,
    /// False while the copy is filling: it logs new ticks, but lacks older data.
    pub whole: bool,
}

/// Where a shard is moving. Its `copies` are filled first, and a later generation makes the switch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goal {
    pub owner: Owner,
    /// The owner is always among them, even if another node stands in for its disk. Earlier builds read stored goals too.
    pub copies: Vec<NodeId>,
}

/// A range of key hashes, with the nodes that hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub range: HashRange,
    pub owner: Owner,
    /// Every node that logs this shard, the owner's included. The owner's own copy may be filling.
    pub copies: Vec<Replica>,
    /// Nodes that held a copy earlier, and must keep it until the shard has all its whole copies again. They need
    /// not be members.
    pub former: Vec<Address>,
    pub goal: Option<Goal>,
}

impl Shard {
    /// The worker that it is moving to, if that is another.
    pub fn next_owner(&self) -> Option<Owner> {
        self.goal.as_ref().map(|goal| goal.owner).filter(|owner| *owner != self.owner)
    }

    /// The copy on `node`, if it has one.
    pub fn replica_on(&self, node: NodeId) -> Option<Replica> {
        self.copies.iter().copied().find(|copy| copy.node == node)
    }
}

/// A process that is left out because it held ticks up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shed {
    pub member: Member,
    pub slowness: Slowness,
    /// For how long it must be well before it returns.
    pub probation_s: u32,
}

/// For each thing held, such as an arrangement, the oldest time that some node still reads.
pub type Holds = BTreeMap<u64, Time>;

/// Tables' ids are below this, and other arrangements' have their top bit set.
const FIRST_DURABLE_KEY: u64 = 1 << 56;

/// Where [`Holds`] has the position of the sink with this random id. Of the members' votes for it, the latest counts.
pub fn durable_key(sink: u64) -> u64 {
    FIRST_DURABLE_KEY + sink % FIRST_DURABLE_KEY
}

/// Whether it is a [`durable_key`].
pub fn is_durable(key: u64) -> bool {
    (FIRST_DURABLE_KEY..2 * FIRST_DURABLE_KEY).contains(&key)
}

/// The last committed time of every generation that is over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ends(Vec<(Generation, Time)>);

impl Ends {
    /// Records that `generation`, later than any recorded so far, ended at `time`.
    pub(crate) fn push(&mut self, generation: Generation, time: Time) {
        if self.of(generation) != time {
            self.0.push((generation, time));
        }
    }

    /// In order.
    pub fn times(&self) -> impl Iterator<Item = Time> {
        self.0.iter().map(|(_, time)| *time)
    }

    /// A generation that committed nothing has no entry: it ended where the one before it did.
    fn of(&self, generation: Generation) -> Time {
        let entries = self.0.partition_point(|(earlier, _)| *earlier <= generation);
        self.0[..entries].last().map_or(Time(0), |(_, time)| *time)
    }
}

/// One generation of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// Counted from 1.
    pub generation: Generation,
    /// Why it was needed, in words for a person.
    pub cause: String,
    /// The number of times that copies have changed within this generation.
    pub revision: u64,
    /// The last time committed before this generation, or 0 in a new cluster.
    pub start: Time,
    /// As committed at `start`.
    pub since: Time,
    /// As committed at `start`.
    pub holds: Holds,
    /// As committed at `start`.
    pub checkpoints: Checkpoints,
    /// As committed at `start`.
    pub catalog: Catalog,
    /// The views that nodes keep dying in, and that are not to be planned or computed.
    pub set_aside: BTreeSet<u64>,
    pub ends: Ends,
    /// The node that runs this generation's ticks. It need not be a member.
    pub coordinator: Address,
    /// How many children a node has in the tree that carries ticks and votes.
    pub fan_out: u32,
    /// Sorted by machine, then by address.
    pub members: Vec<Member>,
    /// Nodes that were evicted and have not come back.
    pub absent: Vec<Member>,
    /// Those of the absent that were alive, but too slow.
    pub shed: Vec<Shed>,
    /// Members whose shards are moving away, so that they can leave.
    pub draining: BTreeSet<Address>,
    pub shards: Vec<Shard>,
    /// How many whole copies a shard should have. With too few machines it has fewer.
    pub copies: u32,
    /// False if the cluster has never had enough machines to save anything. Ticks go on, but writes must be refused.
    /// A cluster that loses too many machines starts no generation instead.
    pub writable: bool,
    /// The last time committed by builds that may evaluate SQL differently from these members', or 0. Stored topologies have no
    /// room for it, so the ledger and the message that brings a topology each keep it beside that.
    #[serde(skip)]
    pub evaluator_changed: Time,
    /// Through this generation. It is kept beside the topology in the same way.
    #[serde(skip)]
    pub lineage: Arc<Lineage>,
}

impl Topology {
    /// The last time committed in `generation`, which must be earlier than this one. A tick that was opened in it
    /// took effect if and only if its time is at most this.
    pub fn ended_at(&self, generation: Generation) -> Time {
        self.ends.of(generation)
    }

    /// The member at `address`, if there is one.
    pub fn node_at(&self, address: &Address) -> Option<NodeId> {
        self.nodes().find(|node| self.member(*node).address == *address)
    }

    /// The node at `address`, if it is shed.
    pub fn shed_at(&self, address: &Address) -> Option<&Shed> {
        self.shed.iter().find(|shed| shed.member.address == *address)
    }

    /// The member with an id from this topology.
    pub fn member(&self, node: NodeId) -> &Member {
        &self.members[node.index()]
    }

    /// The shard that holds `key_hash`.
    pub fn shard_at(&self, key_hash: u64) -> &Shard {
        &self.shards[self.shards.partition_point(|shard| shard.range.last < key_hash)]
    }

    /// The id of every member, in order.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.members.len() as u32).map(NodeId)
    }

    /// The shards that overlap `range`.
    pub fn shards_in(&self, range: HashRange) -> &[Shard] {
        let from = &self.shards[self.shards.partition_point(|shard| shard.range.last < range.first)..];
        &from[..from.partition_point(|shard| shard.range.first <= range.last)]
    }

    /// The shards of which `node` must keep what it has, as a copy or as a former holder. It may forget the rest.
    pub fn kept_by(&self, node: NodeId) -> impl Iterator<Item = &Shard> {
        let address = &self.member(node).address;
        self.shards.iter().filter(move |shard| shard.replica_on(node).is_some() || shard.former.contains(address))
    }

    /// Whether `shard` has whole copies on fewer machines than it should.
    pub fn is_short_of_copies(&self, shard: &Shard) -> bool {
        // Every node asks this of every shard several times a second, so it must not allocate.
        let machines = || shard.copies.iter().filter(|copy| copy.whole).map(|copy| &self.member(copy.node).machine);
        let is_first = |(position, machine): &(usize, _)| !machines().take(*position).any(|other| other == *machine);
        machines().enumerate().filter(is_first).count() < self.copies as usize
    }

    /// How many shards have whole copies on fewer machines than they should.
    pub fn shards_short_of_copies(&self) -> usize {
        self.shards.iter().filter(|shard| self.is_short_of_copies(shard)).count()
    }

    /// How many shards would have no whole copy left if some zone were lost. It is 0 unless the nodes name several.
    pub fn shards_in_one_zone(&self) -> usize {
        let named = BTreeSet::from_iter(self.members.iter().chain(&self.absent).filter_map(|it| it.zone.as_ref()));
        let is_confined = |shard: &&Shard| {
            let mut zones = shard.copies.iter().filter(|copy| copy.whole).map(|copy| self.member(copy.node).domain());
            zones.next().is_some_and(|first| zones.all(|zone| zone == first))
        };
        if named.len() < 2 { 0 } else { self.shards.iter().filter(is_confined).count() }
    }

    /// How many shards have yet to reach the owner and the copies that they are to have.
    pub fn shards_moving(&self) -> usize {
        self.shards.iter().filter(|shard| shard.goal.is_some()).count()
    }

    /// Whether the former holders of `shard` are of no more use. When there are too few machines for all its copies,
    /// those that are away are still remembered, since they are the best start for the copies that it lacks.
    pub(crate) fn may_release(&self, shard: &Shard) -> bool {
        let is_back = |address| self.node_at(address).is_some();
        !self.is_short_of_copies(shard)
            || (shard.copies.iter().all(|copy| copy.whole) && shard.former.iter().all(is_back))
    }

    /// Whether `address` is a member that is not yet draining, or an absent node that is not yet forgotten.
    pub(crate) fn awaits_drain(&self, address: &Address) -> bool {
        (self.node_at(address).is_some() && !self.draining.contains(address))
            || self.absent.iter().any(|member| member.address == *address)
    }

    /// Whether writes can still be saved without `address`, the members that are draining, and those `about_to_drain`.
    pub(crate) fn can_spare(&self, address: &Address, about_to_drain: &BTreeSet<Address>) -> bool {
        let leaves = |it: &Address| it == address || self.draining.contains(it) || about_to_drain.contains(it);
        self.node_at(address).is_none() || can_save(self.members.iter().filter(|it| !leaves(&it.address)), self.copies)
    }

    /// Whether the shards cover every key hash once, and name only workers that exist. A topology comes from a peer.
    pub(crate) fn is_well_formed(&self) -> bool {
        let mut next = Some(0);
        let fits = |shard: &Shard| {
            let follows = std::mem::replace(&mut next, shard.range.last.checked_add(1)) == Some(shard.range.first);
            follows
                && shard.range.first <= shard.range.last
                && shard.copies.iter().all(|copy| copy.node.index() < self.members.len())
                && shard.replica_on(shard.owner.node).is_some()
                && shard.owner.worker < self.member(shard.owner.node).workers
        };
        self.shards.iter().all(fits) && next.is_none() && self.fan_out > 0
    }
}

/// On how many machines `members` are.
pub(crate) fn machines<'a>(members: impl IntoIterator<Item = &'a Member>) -> usize {
    members.into_iter().map(|member| &member.machine).collect::<BTreeSet<_>>().len()
}

/// Whether `members` are enough to save a write: it takes two machines, unless one copy is all that is wanted.
pub(crate) fn can_save<'a>(members: impl IntoIterator<Item = &'a Member>, copies: u32) -> bool {
    machines(members) >= copies.min(2) as usize
}
