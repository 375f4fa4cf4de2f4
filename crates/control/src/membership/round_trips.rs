//! Measures how far this node is from the others.
//!
//! It pings a few members in turn, and goes by nearly the quickest answer. So a node counts as distant only if it is
//! far from all of them, and never because one of them is slow.

use std::collections::VecDeque;
use std::time::Duration;

use exchange::Address;

use crate::{Member, Topology};

/// They are evenly spaced among the members, so that they are on different machines where there are enough.
const PEERS: usize = 3;
/// Two from each peer.
const SAMPLES: usize = 2 * PEERS;

#[derive(Default)]
pub(super) struct RoundTrips {
    turn: usize,
    latest: VecDeque<Duration>,
}

impl RoundTrips {
    /// Whom to ping now. `topology` is the last that `me` entered.
    pub fn next_peer<'a>(&mut self, me: &Member, topology: &'a Topology) -> Option<&'a Address> {
        self.turn = self.turn % PEERS + 1;
        let count = topology.members.len();
        let own =
            topology.members.partition_point(|member| (&member.machine, &member.address) < (&me.machine, &me.address));
        let peer = &topology.members[(own + (self.turn * count).div_ceil(PEERS + 1)) % count];
        (peer.machine != me.machine).then_some(&peer.address)
    }

    pub fn observe(&mut self, took: Duration) {
        self.latest.push_front(took);
        self.latest.truncate(SAMPLES);
    }

    /// The second quickest, so that one lucky answer does not hide a link that loses packets.
    pub fn typical_ms(&self) -> u32 {
        let mut sorted = Vec::from_iter(&self.latest);
        sorted.sort();
        sorted.get(1).filter(|_| sorted.len() == SAMPLES).map_or(0, |took| took.as_millis() as u32)
    }
}
