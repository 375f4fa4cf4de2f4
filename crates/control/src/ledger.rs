//! The replicated state: the current topology, and how far it has committed.
//!
//! Applying a command here is the only way for a tick to commit or a generation to end. A tick commits only in the
//! current generation and directly after the last committed one, and a generation starts from whatever is
//! committed when its command is applied. So each tick is either within its generation's end, or never commits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use exchange::Address;
use repr::{Generation, Lineage, Stamp, Time};
use serde::{Deserialize, Serialize};

use crate::retention::Retention;
use crate::{Catalog, Checkpoints, Edit, Holds, Incarnation, Member, NodeId, Shard, Shed, Topology};

/// How many drained processes are remembered, so as not to let them in again.
const DRAINED_REMEMBERED: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub topology: Option<Arc<Topology>>,
    pub committed: Time,
    pub retention: Retention,
    pub holds: Holds,
    pub checkpoints: Checkpoints,
    pub catalog: Catalog,
    pub drained: Arc<Vec<Incarnation>>,
    /// How many commands have taken effect.
    pub applied: u64,
    evaluator: Evaluator,
    lineage: Arc<Lineage>,
    /// See [`Draft::passed_over`].
    pub passed_over: Arc<BTreeSet<Address>>,
    /// The topology of the last commit, since later ones forget which of their holders were whole then. It only says whom to try
    /// first, and is not stored: a voter lacks it from when it loads a snapshot until the next commit.
    #[serde(skip)]
    pub last_committed: Option<Arc<Topology>>,
}

/// How the nodes of the current generation evaluate SQL. Only nodes that agree on that can talk to each other.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Evaluator {
    /// An [`exchange::Evaluation`].
    id: u64,
    /// See [`Topology::evaluator_changed`].
    changed: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Begin(Box<Draft>),
    /// Commits every tick after `previous`, through `time`.
    Commit {
        generation: Generation,
        previous: Time,
        time: Time,
        /// From the opening of the tick at `previous` to that of the one at `time`, or zero in a generation's first.
        gap: Duration,
        holds: Holds,
        checkpoints: Checkpoints,
        catalog: Option<Edit>,
    },
    /// With `release`, shards that have all their whole copies forget their former holders.
    Revise {
        generation: Generation,
        replica_reports: Vec<(NodeId, ReplicaReport)>,
        release: bool,
    },
    /// Removes entries of the catalog and begins a generation without them, when no tick can run to do that.
    RemoveAndBegin(Edit, Box<Draft>),
}

/// The part of a topology that the coordinator chooses. The rest depends on what has committed when it is applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub generation: Generation,
    /// Why it is needed, for the operator.
    pub cause: String,
    pub coordinator: Address,
    pub fan_out: u32,
    pub members: Vec<Member>,
    pub absent: Vec<Member>,
    pub shed: Vec<Shed>,
    pub draining: BTreeSet<Address>,
    /// Processes that have finished draining, or were drained while they were absent.
    pub drained: Vec<Incarnation>,
    pub set_aside: BTreeSet<u64>,
    pub shards: Vec<Shard>,
    pub copies: u32,
    pub writable: bool,
    pub evaluator: u64,
    pub stamp: Stamp,
    /// Members that are given no new copies, because their disks have failed to take some.
    pub passed_over: BTreeSet<Address>,
}

/// What a node says about its own copy of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaReport {
    /// A position in [`Topology::shards`].
    pub shard: usize,
    pub whole: bool,
}

impl Ledger {
    /// The current generation, or 0 before the first.
    pub fn generation(&self) -> Generation {
        self.topology.as_ref().map_or(Generation(0), |topology| topology.generation)
    }

    /// [`Self::last_committed`], while the current generation has committed nothing.
    pub fn before_stall(&self) -> Option<&Topology> {
        self.last_committed.as_deref().filter(|last| last.generation != self.generation())
    }

    /// Whether the topology's copy of the catalog is part of a history that is to be erased. Only a new generation replaces it.
    pub fn keeps_erased(&self) -> bool {
        self.topology.as_ref().is_some_and(|topology| topology.catalog.erased_at() != self.catalog.erased_at())
    }

    fn begin(&mut self, draft: Draft) {
        let mut ends = self.topology.as_ref().map(|topology| topology.ends.clone()).unwrap_or_default();
        ends.push(self.generation(), self.committed);
        if self.topology.is_some() {
            self.retention.interrupt();
        }
        if !exchange::Evaluation(draft.evaluator).is_like(exchange::Evaluation(self.evaluator.id)) {
            self.evaluator.changed = self.committed;
        }
        self.evaluator.id = draft.evaluator;
        Arc::make_mut(&mut self.lineage).push(self.committed, draft.stamp);
        self.passed_over = Arc::new(draft.passed_over);
        let drained = Arc::make_mut(&mut self.drained);
        drained.extend(draft.drained);
        drained.drain(..drained.len().saturating_sub(DRAINED_REMEMBERED));
        self.topology = Some(Arc::new(Topology {
            generation: draft.generation,
            cause: draft.cause,
            revision: 0,
            start: self.committed,
            since: self.retention.since(),
            holds: self.holds.clone(),
            checkpoints: self.checkpoints,
            catalog: self.catalog.clone(),
            set_aside: draft.set_aside,
            ends,
            coordinator: draft.coordinator,
            fan_out: draft.fan_out,
            members: draft.members,
            absent: draft.absent,
            shed: draft.shed,
            draining: draft.draining,
            shards: draft.shards,
            copies: draft.copies,
            writable: draft.writable,
            evaluator_changed: self.evaluator.changed,
            lineage: self.lineage.clone(),
        }));
    }
}

fn revise(topology: &mut Topology, replica_reports: &[(NodeId, ReplicaReport)], release: bool) {
    topology.revision += 1;
    for (node, replica_report) in replica_reports {
        let copies = topology.shards.get_mut(replica_report.shard).into_iter().flat_map(|shard| &mut shard.copies);
        copies.filter(|copy| copy.node == *node).for_each(|copy| copy.whole = replica_report.whole);
    }
    for shard in 0..topology.shards.len() {
        if release && !topology.shards[shard].former.is_empty() && topology.may_release(&topology.shards[shard]) {
            topology.shards[shard].former.clear();
        }
    }
}

impl consensus::Machine for Ledger {
    type Command = Command;
    /// [`Ledger::applied`] after the command, or nothing if the command was out of date.
    type Reply = Option<u64>;

    fn erasure(&self) -> Option<u64> {
        Some(self.topology.as_ref()?.catalog.erased_at()?.0)
    }

    fn apply(&mut self, command: Command) -> Option<u64> {
        let current = self.generation();
        match command {
            Command::Begin(draft) if draft.generation == current.next() => self.begin(*draft),
            Command::RemoveAndBegin(edit, draft)
                if draft.generation == current.next() && edit.version == self.catalog.version + 1 =>
            {
                self.catalog.apply(&edit, self.committed);
                self.begin(*draft);
            }
            Command::Commit { generation, previous, time, gap, holds, checkpoints, catalog }
                if generation == current && previous == self.committed && previous < time =>
            {
                self.committed = time;
                self.last_committed = self.topology.clone();
                self.retention.commit(previous, time, gap);
                self.holds = holds;
                self.checkpoints = checkpoints;
                if let Some(edit) = catalog {
                    self.catalog.apply(&edit, time);
                }
            }
            Command::Revise { generation, replica_reports, release } if generation == current => {
                revise(Arc::make_mut(self.topology.as_mut()?), &replica_reports, release);
            }
            _ => return None,
        }
        self.applied += 1;
        Some(self.applied)
    }
}

#[cfg(test)]
mod tests {
    use consensus::Machine;

    use super::*;

    fn begin(generation: u64, evaluator: u64) -> Command {
        Command::Begin(Box::new(Draft {
            generation: Generation(generation),
            cause: String::new(),
            coordinator: Address::new("node", 1),
            fan_out: 2,
            members: Vec::new(),
            absent: Vec::new(),
            shed: Vec::new(),
            draining: BTreeSet::new(),
            drained: Vec::new(),
            set_aside: BTreeSet::new(),
            shards: Vec::new(),
            copies: 3,
            writable: true,
            evaluator,
            stamp: Stamp(evaluator),
            passed_over: BTreeSet::new(),
        }))
    }

    #[test]
    fn each_topology_knows_when_the_evaluator_last_changed_also_after_a_snapshot() {
        let mut ledger = Ledger::default();
        for (generation, evaluator, changed) in [(1, 7, 0), (2, 7, 0), (3, 8, 20), (4, 8, 20), (5, 7, 40)] {
            ledger.apply(begin(generation, evaluator)).unwrap();
            assert_eq!(ledger.topology.as_ref().unwrap().evaluator_changed, Time(changed));
            ledger.committed = Time(10 * generation);
            ledger = postcard::from_bytes(&postcard::to_stdvec(&ledger).unwrap()).unwrap();
        }
    }

    #[test]
    fn a_committed_time_keeps_its_stamp_also_after_a_snapshot() {
        let mut ledger = Ledger::default();
        for (generation, stamp, end) in [(1, 1, 10), (2, 7, 20), (3, 8, 20), (4, 7, 30), (5, 2, 40), (6, 9, 50)] {
            ledger.apply(begin(generation, stamp)).unwrap();
            ledger.committed = Time(end);
            ledger = postcard::from_bytes(&postcard::to_stdvec(&ledger).unwrap()).unwrap();
        }
        ledger.apply(begin(7, 6)).unwrap();
        let lineage = &ledger.topology.unwrap().lineage;
        assert_eq!(
            [10, 11, 21, 30, 31, 41, 50, 51].map(|time| lineage.at(Time(time)).unwrap().0),
            [1, 7, 7, 7, 2, 9, 9, 6]
        );
    }

    /// These bytes are in users' folders, so they are never renewed.
    #[test]
    fn what_c356bd0_stored_is_read() {
        for sample in include_str!("../samples/ledger-of-c356bd0.txt").lines() {
            let (kind, hex) = sample.split_once(' ').unwrap();
            let byte = |start| u8::from_str_radix(&hex[start..start + 2], 16).unwrap();
            let stored = Vec::from_iter((0..hex.len()).step_by(2).map(byte));
            let again = match kind {
                "command" => postcard::to_stdvec(&postcard::from_bytes::<Command>(&stored).unwrap()),
                _ => postcard::to_stdvec(&postcard::from_bytes::<Ledger>(&stored).unwrap()),
            };
            assert_eq!(again.unwrap(), stored, "{sample} is misread");
        }
    }

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Command>("command").of::<Ledger>("ledger").assert_unchanged("ledger");
    }
}
