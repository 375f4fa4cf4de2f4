//! The tree along which ticks go down and votes come up, so that no node hears from more than a few others.
//!
//! The coordinator is the root, and the members follow in the order of their ids. A parent sends each child what is
//! new at once, and on every heartbeat whatever the child has not yet confirmed. A child therefore ends up with
//! every tick, in order, whatever was lost on the way. A large catalog is left out of the topology the first time, since most
//! children have it.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use exchange::Address;

use crate::clock::{Every, time_limit};
use crate::message::{Down, Known, Marks, Read, Tally, Tick, Up};
use crate::{Commit, NodeId, Straggler, Topology};

/// This makes a star of up to 16 members, and three levels of up to 4,368.
pub(crate) const FAN_OUT: u32 = 16;

/// The parent of `node`, or nothing if that is the coordinator.
pub(crate) fn parent(topology: &Topology, node: NodeId) -> Option<NodeId> {
    (node.0 / topology.fan_out).checked_sub(1).map(NodeId)
}

/// The children of a member, or of the coordinator.
pub(crate) fn children(topology: &Topology, of: Option<NodeId>) -> impl Iterator<Item = NodeId> + use<> {
    let first = of.map_or(0, |node| node.0.saturating_add(1).saturating_mul(topology.fan_out));
    (first..first.saturating_add(topology.fan_out).min(topology.members.len() as u32)).map(NodeId)
}

/// What a node knows of its generation, and passes on.
pub(crate) struct Feed {
    pub topology: Arc<Topology>,
    pub commit: Option<Commit>,
    /// The ticks that are open, oldest first.
    pub ticks: VecDeque<Tick>,
    pub stragglers: Vec<Straggler>,
}

impl Feed {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self { topology, commit: None, ticks: VecDeque::new(), stragglers: Vec::new() }
    }

    pub fn known(&self) -> Known {
        let committed = self.commit.as_ref().map_or(self.topology.start, |commit| commit.time);
        let opened = self.ticks.back().map_or(committed, |tick| tick.open.time);
        Known { revision: self.topology.revision, opened, committed }
    }

    /// What a child lacks that has `known`, or not even the topology.
    fn after(&self, known: Option<Known>, read: Read) -> Down {
        let has = known.unwrap_or(Known { revision: self.topology.revision, ..Known::default() });
        let ticks: Vec<_> = self.ticks.iter().filter(|tick| tick.open.time > has.opened).cloned().collect();
        Down {
            generation: self.topology.generation,
            topology: known.is_none().then(|| self.topology.clone()),
            omits_catalog: false,
            evaluator_changed: self.topology.evaluator_changed,
            lineage: known.is_none().then(|| self.topology.lineage.clone()),
            marks: (has.revision < self.topology.revision).then(|| Marks::of(&self.topology)),
            // A tick never travels without the commit that made room for it.
            commit: self.commit.clone().filter(|commit| commit.time > has.committed || !ticks.is_empty()),
            ticks,
            read,
            stragglers: None,
        }
    }
}

/// A parent's record of its children.
pub(crate) struct Children(Vec<Child>);

struct Child {
    node: NodeId,
    heard: Duration,
    confirmed: Option<Known>,
    sent: Option<Known>,
    topology_again: Every,
    was_sent_topology: bool,
    tally: Tally,
    /// The child's latest ticket.
    read_asked: u64,
    /// The ticket that the child had asked for when the parent asked in turn.
    read_forwarded: u64,
    read: Read,
    read_sent: bool,
}

impl Children {
    pub fn new(topology: &Topology, of: Option<NodeId>, now: Duration) -> Self {
        let child = |node| Child {
            node,
            heard: now,
            confirmed: None,
            sent: None,
            topology_again: Every::default(),
            was_sent_topology: false,
            tally: Tally::default(),
            read_asked: 0,
            read_forwarded: 0,
            read: Read::default(),
            read_sent: true,
        };
        Self(children(topology, of).map(child).collect())
    }

    /// Takes in a message of this generation, keeping what is newer if it is late.
    pub fn hear(&mut self, now: Duration, up: Up) {
        let Some(child) = self.0.iter_mut().find(|child| child.node == up.from) else { return };
        child.heard = now;
        child.confirmed = Some(up.known);
        child.read_asked = child.read_asked.max(up.read_ticket);
        let wake_after = child.tally.wake_after.max(up.tally.wake_after);
        if up.tally.voted >= child.tally.voted {
            child.tally = up.tally;
        }
        child.tally.wake_after = wake_after;
    }

    /// Adds the children's word to the parent's own.
    pub fn tally(&self, mut own: Tally) -> Tally {
        self.0.iter().for_each(|child| own.merge(&child.tally));
        own
    }

    /// The children that have been silent for longer than `limit`.
    pub fn silent(&self, now: Duration, limit: Duration) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |child| now > child.heard + limit).map(|child| child.node)
    }

    pub fn want_read(&self) -> bool {
        self.0.iter().any(|child| child.read_asked > child.read.ticket)
    }

    /// Notes that the parent asks for the committed time now. Its answer will be good for what was asked so far.
    pub fn forward_reads(&mut self) {
        self.0.iter_mut().for_each(|child| child.read_forwarded = child.read_asked);
    }

    pub fn answer_reads(&mut self, time: repr::Time) {
        for child in self.0.iter_mut().filter(|child| child.read_forwarded > child.read.ticket) {
            child.read = Read { ticket: child.read_forwarded, time };
            child.read_sent = false;
        }
    }

    /// Sends each child what is new to it, or on a heartbeat what it has not confirmed.
    pub fn send(&mut self, now: Duration, feed: &Feed, heartbeat: bool, mut send: impl FnMut(Address, Down)) {
        let known = Some(feed.known());
        let without_catalog =
            || Arc::new(Topology { catalog: feed.topology.catalog.version_only(), ..Topology::clone(&feed.topology) });
        let first_topology = LazyCell::new(|| feed.topology.catalog.is_large().then(without_catalog));
        for child in &mut self.0 {
            if heartbeat && child.confirmed.is_some() {
                child.sent = child.confirmed;
            }
            // A topology is large, so it is repeated less often than the rest.
            if child.confirmed.is_none() && child.topology_again.due(now, time_limit(feed.topology.members.len()) / 3) {
                child.sent = None;
            }
            if heartbeat || child.sent != known || !child.read_sent {
                let stragglers = heartbeat.then(|| feed.stragglers.clone());
                let mut down = Down { stragglers, ..feed.after(child.sent, child.read) };
                if !std::mem::replace(&mut child.was_sent_topology, true) && first_topology.is_some() {
                    down.topology.clone_from(&first_topology);
                    down.lineage = Some(feed.topology.lineage.clone());
                    down.omits_catalog = true;
                }
                send(feed.topology.member(child.node).address.clone(), down);
                (child.sent, child.read_sent) = (known, true);
            }
        }
    }
}
