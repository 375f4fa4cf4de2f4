//! Chooses who leads next, when a coordinator can't reach the nodes that the cluster needs.
//!
//! The lead goes to the voter that has gone longest without a turn. So it can't stay among some voters while one of
//! them reaches another. But members may also come by every shard in memory, if they stay members under a few coordinators
//! that each reach other holders. So where that could help, every second turn of a node ends in favour of a member.

use std::cmp::Reverse;
use std::time::Duration;

use exchange::Address;
use repr::Time;

/// For how many turns since the last commit a node resigns without giving its members a full try.
const HASTY_TURNS: u32 = 2;
/// How long a full try lasts at least. A recovery that takes longer is started afresh in any case.
const FULL_TRY: Duration = Duration::from_secs(120);

/// What a node remembers of the lead from one term to the next. If it is lost, some turns are only taken again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns {
    /// The voters that this node has seen lead, or has offered the lead. The latest is last.
    leaders: Vec<Address>,
    /// The last commit, if this node's last turn since then ended in favour of a member.
    favoured_member_after: Option<Time>,
    /// A commit, how often this node has passed the lead on since, and the longest of its full tries since.
    passed: (Time, u32, Duration),
}

/// A voter that is fit to lead.
pub(super) struct Successor<'a> {
    pub address: &'a Address,
    /// Whether it is a member, and the members could load what they lack.
    pub keeps_members: bool,
    /// How many nodes it reaches that the coordinator seeks.
    pub reaches: usize,
}

impl Turns {
    /// As a long outage leaves them.
    #[cfg(test)]
    pub fn after_hasty_ones(committed: Time) -> Self {
        Self { passed: (committed, HASTY_TURNS, Duration::ZERO), ..Self::default() }
    }

    pub fn note(&mut self, leader: &Address) {
        self.leaders.retain(|it| it != leader);
        self.leaders.push(leader.clone());
    }

    /// Whether to resign on the mere chance that another voter does better, in a term that has `lasted` so long.
    /// A recovery may take longer than such a turn, so later turns begin with a full try, and those grow.
    pub(super) fn is_hasty(&self, committed: Time, lasted: Duration) -> bool {
        let (count, longest) = self.passed_since(committed);
        count < HASTY_TURNS || lasted >= FULL_TRY.max(2 * longest)
    }

    fn passed_since(&self, committed: Time) -> (u32, Duration) {
        let (since, count, longest) = self.passed;
        if since == committed { (count, longest) } else { Default::default() }
    }

    /// The next to lead, if any is fit, and what to remember. That is its turn, even if it can't be elected.
    pub(super) fn pass<'a>(
        &self,
        committed: Time,
        lasted: Duration,
        successors: impl Iterator<Item = Successor<'a>>,
    ) -> (Option<Address>, Self) {
        let (count, longest) = self.passed_since(committed);
        let may_favour = self.favoured_member_after != Some(committed);
        let is_favoured = |successor: &Successor| may_favour && successor.keeps_members;
        let last_turn = |successor: &Successor| self.leaders.iter().position(|it| it == successor.address);
        let successor = successors
            .min_by_key(|successor| (!is_favoured(successor), last_turn(successor), Reverse(successor.reaches)));
        let mut next = Self {
            leaders: self.leaders.clone(),
            favoured_member_after: successor.as_ref().is_some_and(is_favoured).then_some(committed),
            passed: (committed, count + 1, if count < HASTY_TURNS { longest } else { longest.max(lasted) }),
        };
        successor.iter().for_each(|successor| next.note(successor.address));
        (successor.map(|successor| successor.address.clone()), next)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_voter_soon_leads_whichever_links_are_left_and_whoever_is_favoured() {
        let voters = Vec::from_iter((0..5).map(|port| Address::new("voter", port)));
        let pairs = Vec::from_iter((0..5).flat_map(|b| (0..b).map(move |a| [a, b])));
        for (links, members) in (0..1 << pairs.len()).flat_map(|links| (0..32).map(move |members| (links, members))) {
            let links = Vec::from_iter((0..pairs.len()).filter(|at| links >> at & 1 == 1).map(|at| pairs[at]));
            let peers = |a: usize| Vec::from_iter((0..5).filter(|&b| links.contains(&[a.min(b), a.max(b)])));
            let mut waiting = BTreeSet::from([0]);
            (0..5).for_each(|_| waiting.extend(waiting.clone().into_iter().flat_map(peers)));

            let (mut turns, mut leader) = (vec![Turns::default(); 5], 0);
            for _ in 0..25 {
                waiting.remove(&leader);
                peers(leader).into_iter().for_each(|peer| turns[peer].note(&voters[leader]));
                let successor =
                    |at: usize| Successor { address: &voters[at], keeps_members: members >> at & 1 == 1, reaches: 0 };
                let (successor, next) =
                    turns[leader].pass(Time(1), Duration::ZERO, peers(leader).into_iter().map(successor));
                let Some(successor) = successor.filter(|_| !waiting.is_empty()) else { break };
                turns[leader] = next;
                leader = usize::from(successor.port());
            }
            assert!(waiting.is_empty(), "{waiting:?} never led, with links {links:?} and members {members:05b}");
        }
    }
}
