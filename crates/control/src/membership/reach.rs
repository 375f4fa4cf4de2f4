//! Finds out whom this node reaches, whenever it sees no ticks commit.
//!
//! It needs no coordinator for that, so one that takes over has every node's findings with its first probes. Each answer
//! carries the peer's own findings, which is how a coordinator learns of nodes that it can't reach itself.

use std::collections::BTreeMap;
use std::time::Duration;

use exchange::Address;

use crate::message::Findings;

/// In a cluster of up to this many nodes, every one pings every other. In a larger one the coordinator says whom.
pub(crate) const MAX_FULL_SURVEY: usize = 32;

#[derive(Default)]
pub(super) struct Reach(BTreeMap<Address, Peer>);

struct Peer {
    asked_at: Duration,
    /// Since its last answer, or else the first ping.
    silent_since: Duration,
    answer: Option<Findings>,
}

impl Reach {
    pub fn ask(&mut self, now: Duration, peer: &Address) {
        self.0.entry(peer.clone()).or_insert(Peer { asked_at: now, silent_since: now, answer: None }).asked_at = now;
    }

    pub fn hear(&mut self, now: Duration, from: &Address, findings: Findings) {
        if let Some(peer) = self.0.get_mut(from) {
            (peer.silent_since, peer.answer) = (now, Some(findings));
        }
    }

    /// Earlier answers no longer show that a peer is reached.
    pub fn doubt(&mut self) {
        self.0.values_mut().for_each(|peer| peer.answer = None);
    }

    /// A peer that is no longer asked is neither reached nor missed.
    pub fn forget_unasked(&mut self, now: Duration, limit: Duration) {
        self.0.retain(|_, peer| now < peer.asked_at + limit);
    }

    /// Those that have answered within `limit`.
    pub fn reached(&self, now: Duration, limit: Duration) -> BTreeMap<Address, Findings> {
        let recent = self.0.iter().filter(|(_, peer)| now < peer.silent_since + limit);
        recent.filter_map(|(address, peer)| Some((address.clone(), peer.answer.clone()?))).collect()
    }

    /// Those that have been asked for that long in vain.
    pub fn missed(&self, now: Duration, limit: Duration) -> Vec<Address> {
        self.0.iter().filter(|(_, peer)| now >= peer.silent_since + limit).map(|(address, _)| address.clone()).collect()
    }
}
