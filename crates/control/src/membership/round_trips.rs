//! Measures how far this node is from the others, while that may be why ticks are slow.
//!
//! It pings a few members in turn, and goes by the quickest answer, less this node's own lateness. So a node counts as
//! distant only if it is far from all of them, and not because one of them is slow, or because it is busy itself.

use std::collections::VecDeque;
use std::time::Duration;

use exchange::Address;

use crate::{Member, Topology};

/// They are evenly spaced among the members, so that they are on different machines where there are enough.
const PEERS: usize = 3;

#[derive(Default)]
pub(super) struct RoundTrips {
    turn: usize,
    asked: [Option<Address>; PEERS],
    /// Up to two from each peer, each with the longest that this node ran late before it.
    latest: VecDeque<(Duration, Duration)>,
    lateness: Duration,
}

impl RoundTrips {
    /// Whom to ping now. `topology` is the last that `me` entered.
    pub fn next_peer(&mut self, me: &Member, topology: &Topology) -> Option<Address> {
        self.turn = self.turn % PEERS + 1;
        let count = topology.members.len();
        let own =
            topology.members.partition_point(|member| (&member.machine, &member.address) < (&me.machine, &me.address));
        let peer = &topology.members[(own + (self.turn * count).div_ceil(PEERS + 1)) % count];
        self.asked[self.turn - 1] = (peer.machine != me.machine).then(|| peer.address.clone());
        self.asked[self.turn - 1].clone()
    }

    pub fn ran_late(&mut self, delay: Duration) {
        self.lateness = self.lateness.max(delay);
    }

    pub fn observe(&mut self, from: &Address, took: Duration) {
        if self.asked.iter().flatten().any(|peer| peer == from) {
            self.latest.push_front((took, std::mem::take(&mut self.lateness)));
            self.latest.truncate(2 * PEERS);
        }
    }

    /// Zero until each peer could have answered.
    pub fn typical(&self) -> Duration {
        let quickest = self.latest.iter().map(|(took, lateness)| took.saturating_sub(*lateness)).min();
        quickest.filter(|_| self.latest.len() >= PEERS).unwrap_or_default()
    }
}
