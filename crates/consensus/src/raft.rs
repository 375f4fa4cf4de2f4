//! The types and timings that openraft runs with.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use exchange::Address;
use openraft::{ChangeMembers, SnapshotPolicy, type_config::alias, vote::RaftTerm};
use serde::{Deserialize, Serialize};

use crate::seats::{Role, Seating, VoterEntry, VoterSet};

// All that Raft keeps of a node is its machine.
openraft::declare_raft_types!(
    pub Types: D = Command, R = Bytes, NodeId = Address, Node = String, Term = Ballot,
);

/// Names one entry for good. Later entries of one log compare greater, and so do logs that Raft prefers.
pub type Position = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type Membership = openraft::Membership<Address, String>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type Raft = openraft::Raft<Types, crate::replica::Replica>;

/// One of the machine's commands, encoded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command(pub(crate) Bytes);

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

/// Raft's term, with a random part. A node on an old disk may win a round that it has won before, and without the
/// nonce it would then give new entries the names of old ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    round: u64,
    nonce: u32,
}

impl RaftTerm for Ballot {
    fn next(&self) -> Self {
        Self { round: self.round.saturating_add(1), nonce: rand::random() }
    }

    fn as_u64(&self) -> Option<u64> {
        Some(self.round)
    }
}

impl fmt::Display for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}~{:08x}", self.round, self.nonce)
    }
}

pub(crate) const HEARTBEAT: Duration = Duration::from_millis(100);

/// A follower votes for nobody else for this long after a request from its leader, which is eight heartbeats.
pub(crate) const LEADER_LEASE: Duration = Duration::from_millis(800);
/// An election that chooses nobody is held again after a random time between this and [`LEADER_LEASE`].
const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(400);
const ENTRIES_BETWEEN_SNAPSHOTS: u64 = 2000;
const ENTRIES_KEPT_BEHIND_SNAPSHOT: u64 = 500;

pub(crate) fn config() -> Arc<openraft::Config> {
    Arc::new(openraft::Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: MIN_ELECTION_TIMEOUT.as_millis() as u64,
        election_timeout_max: LEADER_LEASE.as_millis() as u64,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(ENTRIES_BETWEEN_SNAPSHOTS),
        max_in_snapshot_log_to_keep: ENTRIES_KEPT_BEHIND_SNAPSHOT,
        max_payload_entries: 64,
        install_snapshot_timeout: 10_000,
        backoff: Some("50ms".into()),
        enable_pre_vote: Some(true),
        allow_log_reversion: Some(true),
        // `succession` says when a voter may stand for election.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // The leader's sync and its followers' then run side by side.
        broadcast_submitted_on_append: Some(true),
        ..Default::default()
    })
}

/// Whether no log can hold both entries.
pub(crate) fn diverge(a: &Position, b: &Position) -> bool {
    let earlier = a.min(b);
    let later = a.max(b);
    earlier != later && earlier.index >= later.index
}

/// While the voters change, this is a joint configuration of the old and the new.
pub(crate) fn membership(seats: &VoterSet) -> Option<Membership> {
    let mut configs =
        Vec::from(seats.voter_sets().map(|set| set.map(|(voter, _)| voter.clone()).collect::<BTreeSet<_>>()));
    configs.dedup();
    Membership::new(configs, machines(seats)).ok()
}

/// A change that leaves the voters as they are.
pub(crate) fn change_of_learners(from: &VoterSet, to: &VoterSet) -> ChangeMembers<Address, String> {
    let dropped = from.0.keys().filter(|node| to.role(node).is_none());
    ChangeMembers::Batch(vec![
        ChangeMembers::SetNodes(machines(to)),
        ChangeMembers::RemoveNodes(dropped.cloned().collect()),
    ])
}

fn machines(seats: &VoterSet) -> BTreeMap<Address, String> {
    seats.0.iter().map(|(node, seat)| (node.clone(), seat.machine.clone())).collect()
}

pub(crate) fn seating(at: Position, membership: &Membership) -> Seating {
    let configs = membership.get_joint_config();
    let seat = |(node, machine): (&Address, &String)| {
        let role = match [configs.first(), configs.last()].map(|set| set.is_some_and(|set| set.contains(node))) {
            [true, true] => Role::Voter,
            [false, true] => Role::Joining,
            [true, false] => Role::Leaving,
            [false, false] => Role::Learner,
        };
        (node.clone(), VoterEntry { machine: machine.clone(), role })
    };
    Seating { at, seats: VoterSet(membership.nodes().map(seat).collect()) }
}

pub(crate) fn stored_seating(stored: &StoredMembership) -> Option<Seating> {
    Some(seating(stored.log_id().clone()?, stored.membership()))
}
