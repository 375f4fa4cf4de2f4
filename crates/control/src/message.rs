//! What nodes say to each other.
//!
//! Every message states how things stand, not what has changed, and is repeated until its effect is seen. So any
//! of them may be lost, doubled or late. [`Down`] and [`Up`] follow the tree and carry all that happens in every
//! tick. The others go straight to or from the coordinator, and are sent only when something is asked or amiss.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use exchange::Address;
use repr::{Generation, HashRange, HashRanges, Time};
use serde::{Deserialize, Serialize};

use crate::Urgency;
use crate::ledger::ReplicaReport;
use crate::{
    Commit, Edit, Measurements, Member, NodeId, Open, Preparation, Straggler, Topology, Trouble, Vote, Witnessed,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Member(ToMember),
    Coordinator(ToCoordinator),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToMember {
    Down(Down),
    Up(Up),
    /// Answered with [`ToCoordinator::Answer`].
    Probe {
        coordinator: Address,
        asked: Duration,
    },
    Notice(Notice),
    /// For a node that is left out until it has planned the catalog.
    Prepare(CatalogAt, Preparation),
    /// The other members have no room for the shards of `address`.
    DrainRefused {
        address: Address,
        reason: String,
    },
    /// From a node that tries whether it can reach this one, or that measures how far it is. `sent` is its uptime.
    Ping {
        from: Address,
        sent: Duration,
    },
    Pong {
        from: Address,
        sent: Duration,
        findings: Findings,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToCoordinator {
    Up(Up),
    /// From a node that sees no ticks. Answered with [`ToMember::Notice`].
    Hello(Member),
    /// `asked` is the probe's, so that a late answer from a process that has since died can be told from a new one.
    Answer {
        asked: Duration,
        status: Status,
    },
    Request {
        generation: Generation,
        from: NodeId,
        request: Request,
    },
}

/// From a parent to a child: what the child is not yet known to have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Down {
    pub generation: Generation,
    pub topology: Option<Arc<Topology>>,
    /// Whether `topology` has only its catalog's version. A child without that version waits for the topology to be repeated.
    pub omits_catalog: bool,
    /// That of `topology`, whose encoding leaves it out.
    pub evaluator_changed: Time,
    /// Likewise. It is there if `topology` is.
    pub lineage: Option<Arc<repr::Lineage>>,
    pub marks: Option<Marks>,
    /// The latest commit, which implies the earlier ones. Its catalog came with the tick, and is left out.
    pub commit: Option<Commit>,
    pub ticks: Vec<Tick>,
    pub read: Read,
    /// The members that hold ticks up. Only heartbeats say.
    pub stragglers: Option<Vec<Straggler>>,
}

/// From a child to its parent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Up {
    pub generation: Generation,
    pub from: NodeId,
    pub known: Known,
    pub tally: Tally,
    /// Raised to ask for the committed time.
    pub read_ticket: u64,
    /// Those of the sender and all below it that are new since it last spoke. They are not repeated.
    pub measured: Vec<(NodeId, Measurements)>,
}

/// How much of a generation one node has heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Known {
    pub revision: u64,
    pub opened: Time,
    pub committed: Time,
}

/// The joint word of a node and all below it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// Nothing until all are ready. Then the topology's start, and later the last tick on which all have voted.
    pub voted: Option<Time>,
    /// Each node's latest vote, with `updates` counted from the start of the generation.
    pub vote: Vote,
    /// Some node wants a tick later than this one, and how urgently.
    pub wake_after: Option<(Time, Urgency)>,
    /// The last tick that is to commit without its change to the catalog, as the member that asked for that says.
    pub struck: Option<Time>,
}

impl Tally {
    pub fn merge(&mut self, other: &Tally) {
        // The path is that of the vote which the others wait for, and which is the latest of its tick.
        if (other.voted, self.vote.path.length()) < (self.voted, other.vote.path.length()) {
            self.vote.path.clone_from(&other.vote.path);
        }
        self.voted = self.voted.min(other.voted);
        self.vote.merge(&other.vote);
        self.wake_after = self.wake_after.max(other.wake_after);
        self.struck = self.struck.max(other.struck);
    }
}

/// The committed time, as it stood after `ticket` was asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Read {
    pub ticket: u64,
    pub time: Time,
}

/// An open tick.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tick {
    pub open: Open,
    pub change: Option<Change>,
}

/// An edit of the catalog, and who asked for it. That member strikes it from its tick if it is no longer wanted. No tick
/// commits without the member's vote, so a request that comes late can do nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    pub from: NodeId,
    pub call: CallId,
    pub catalog: Edit,
}

/// Names a call that awaits its answer, within one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct CallId(pub u64);

/// All that can change within a generation, in about a byte a shard, so that a revision spreads cheaply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub revision: u64,
    /// Bit 0 is set if the shard has former holders, and bit 1 + n if its copy n is whole.
    shards: Vec<u64>,
}

impl Marks {
    pub fn of(topology: &Topology) -> Self {
        let shards = topology.shards.iter().map(|shard| {
            let whole = shard.copies.iter().rev().fold(0, |bits, copy| bits << 1 | u64::from(copy.whole));
            whole << 1 | u64::from(!shard.former.is_empty())
        });
        Self { revision: topology.revision, shards: shards.collect() }
    }

    pub fn apply(&self, topology: &mut Topology) {
        topology.revision = self.revision;
        for (shard, mut bits) in topology.shards.iter_mut().zip(self.shards.iter().copied()) {
            if bits & 1 == 0 {
                shard.former.clear();
            }
            for copy in &mut shard.copies {
                bits >>= 1;
                copy.whole = bits & 1 == 1;
            }
        }
    }
}

/// How one node stands, in its own words.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    pub member: Member,
    pub wall: Time,
    pub witnessed: Witnessed,
    /// The last generation that this process entered.
    pub entered: Option<Generation>,
    /// As in [`Tally`], for this node alone.
    pub voted: Option<Time>,
    pub measurements: Measurements,
    /// See [`crate::Config::capacity_bytes`].
    pub capacity_bytes: u64,
    /// The key hashes that its disk has snapshots of. It says so only while it sees no ticks.
    pub held: HashRanges,
    /// The peers that have just answered its pings, and what they said.
    pub reached: BTreeMap<Address, Findings>,
    pub findings: Findings,
    /// The view that was under way, for each time that the node has lately crashed or been stuck.
    pub blamed_views: Vec<u64>,
    /// The last catalog that it has planned outside a generation, and whether it is planning another.
    pub prepared: CatalogAt,
    pub is_preparing: bool,
}

/// Which catalog the cluster had at a committed time. The default is a new cluster's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CatalogAt {
    pub generation: Generation,
    pub time: Time,
    pub version: u64,
}

/// Why a node sees no ticks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub generation: Generation,
    /// Whether `generation` goes on without the receiver.
    pub excluded: bool,
    /// Whether that is because it was asked to leave.
    pub drained: bool,
    /// Whether that is because it held ticks up.
    pub shed: bool,
    pub reason: String,
    pub missing: Vec<HashRange>,
    /// Nodes that the receiver must reach before it is let in again, or that the coordinator wants it to try.
    pub must_reach: Vec<Address>,
    /// See [`crate::Outlook::lacks_memory`].
    pub lacks_memory: bool,
}

/// What a node tells even a coordinator that can't reach it, through the nodes that can.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    /// The peers that it has pinged in vain.
    pub missed: Vec<Address>,
    pub has_hung_disk: bool,
}

/// Something that a member wants of the coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// A member's orders are numbered from 0 in each generation.
    Broadcasts {
        first: u64,
        broadcasts: Vec<Bytes>,
    },
    Catalog {
        call: CallId,
        catalog: Edit,
    },
    ReplicaReports(Vec<ReplicaReport>),
    Trouble(Trouble),
    /// Neighbours in the tree that have not been heard from.
    Silent(Vec<NodeId>),
    Drain(Drain),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Drain {
    pub address: Address,
    /// Whether to go ahead although the others seem to lack the room.
    pub is_forced: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Message>("message").assert_unchanged("messages");
    }
}
