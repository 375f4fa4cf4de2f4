//! The types and timings that openraft runs with.

use std::{fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use exchange::Address;
use openraft::{ChangeMembers, SnapshotPolicy, type_config::alias, vote::RaftTerm};
use serde::{Deserialize, Serialize};

use crate::seats::{Role, Seat, Seating, Seats};

openraft::declare_raft_types!(
    pub Types: D = Command, R = Bytes, NodeId = Address, Node = Seat, Term = Ballot,
);

/// Names one entry for good. Later entries of one log compare greater, and so do logs that Raft prefers.
pub type Position = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type Membership = openraft::Membership<Address, Seat>;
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

/// A follower stands for election after the longer of these plus a random time between them: 1.2 to 1.6 s.
const ELECTION_TIMEOUT_MS: (u64, u64) = (400, 800);
const ENTRIES_BETWEEN_SNAPSHOTS: u64 = 2000;
const ENTRIES_KEPT_BEHIND_SNAPSHOT: u64 = 500;

pub(crate) fn config() -> Arc<openraft::Config> {
    Arc::new(openraft::Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: ELECTION_TIMEOUT_MS.0,
        election_timeout_max: ELECTION_TIMEOUT_MS.1,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(ENTRIES_BETWEEN_SNAPSHOTS),
        max_in_snapshot_log_to_keep: ENTRIES_KEPT_BEHIND_SNAPSHOT,
        max_payload_entries: 64,
        install_snapshot_timeout: 10_000,
        backoff: Some("50ms".into()),
        enable_pre_vote: Some(true),
        allow_log_reversion: Some(true),
        // A voter stands for election only once it has caught up.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // The leader's sync and its followers' then run side by side.
        broadcast_submitted_on_append: Some(true),
        ..Default::default()
    })
}

pub(crate) fn membership(seats: &Seats) -> Option<Membership> {
    Membership::new(vec![seats.voters().cloned().collect()], seats.0.clone()).ok()
}

/// The voters of the two differ by at most one, so Raft logs this as one entry, with no joint step.
pub(crate) fn change(from: &Seats, to: &Seats) -> ChangeMembers<Address, Seat> {
    let dropped_learners = from.0.keys().filter(|it| from.role(it) == Some(Role::Learner) && to.role(it).is_none());
    ChangeMembers::Batch(vec![
        ChangeMembers::SetNodes(to.0.clone()),
        ChangeMembers::ReplaceAllVoters(to.voters().cloned().collect()),
        ChangeMembers::RemoveNodes(dropped_learners.cloned().collect()),
    ])
}

pub(crate) fn seating(at: Position, membership: &Membership) -> Seating {
    Seating { at, seats: Seats(membership.nodes().map(|(address, seat)| (address.clone(), seat.clone())).collect()) }
}

pub(crate) fn stored_seating(stored: &StoredMembership) -> Option<Seating> {
    Some(seating(stored.log_id().clone()?, stored.membership()))
}
