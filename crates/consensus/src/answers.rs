//! Counts the answers that a candidate or a leader gets, by the rule in [`crate::quorum`].
//!
//! openraft counts plain majorities. So a candidate is shown its votes only once they are a quorum, and a leader's
//! commits and reads count only once its followers' answers are one.

use std::{collections::BTreeMap, time::Instant};

use exchange::Address;
use serde::{Deserialize, Serialize};

use crate::{
    folder::LoadId,
    quorum::{ANSWER_LIFE, Warmth},
    raft::{Position, Vote},
    seats::VoterSet,
};

/// What a voter says of itself with every answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VoterState {
    /// While the voter is cold, the reading of its disk that made it so.
    pub cold_since: Option<LoadId>,
    /// As it was configured. The most that any answer asks for applies, so one mistaken flag weakens nothing.
    pub bad_disks: usize,
    /// Whether its log was found empty or damaged and is not yet refilled, unless `deltrie init` has excused that.
    pub has_lost_log: bool,
}

impl VoterState {
    pub(crate) fn warmth(self) -> Warmth {
        if self.cold_since.is_some() { Warmth::Cold } else { Warmth::Warm }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub asked: Instant,
    pub state: VoterState,
}

impl Answer {
    fn unexpired(&self) -> Option<VoterState> {
        (self.asked.elapsed() < ANSWER_LIFE).then_some(self.state)
    }
}

pub(crate) fn is_quorum(seats: &VoterSet, answer: impl Fn(&Address) -> Option<VoterState>) -> bool {
    let bad_disks = seats.voters().filter_map(&answer).map(|state| state.bad_disks).max().unwrap_or(0);
    seats.is_quorum(bad_disks, |voter| answer(voter).map(VoterState::warmth))
        && seats.every_quorum_has(|voter| answer(voter).is_some_and(|state| !state.has_lost_log))
}

/// The last entry that a quorum has synced. Where all of a majority could be on bad disks, every voter that keeps
/// up must have synced it too, so that in a healthy cluster any one disk has all that is confirmed.
pub(crate) fn synced_by_quorum<'a>(
    seats: &VoterSet,
    bad_disks: usize,
    synced: impl Fn(&Address) -> Option<(&'a Position, VoterState)>,
    keeps_up: impl Fn(&Address) -> bool,
) -> Option<&'a Position> {
    let mut positions = Vec::from_iter(seats.voters().filter_map(|voter| Some(synced(voter)?.0)));
    positions.sort();
    let reached = |position, voter: &Address| synced(voter).filter(|(synced, _)| *synced >= position);
    let mut last = positions.into_iter().rfind(|it| is_quorum(seats, |voter| Some(reached(*it, voter)?.1)))?;
    let bad_disks = seats.voters().filter_map(&synced).map(|(_, state)| state.bad_disks).fold(bad_disks, usize::max);
    if seats.majority_is_at_risk(bad_disks) {
        let prompt = seats.voters().filter(|voter| keeps_up(voter));
        last = prompt.filter_map(|voter| Some(synced(voter)?.0)).fold(last, Ord::min);
    }
    Some(last)
}

/// One round of votes, or of pre-votes.
pub(crate) struct Election {
    pub ballot: Vote,
    /// The last seats in the candidate's log.
    seats: VoterSet,
    candidate: VoterState,
    grants: BTreeMap<Address, Answer>,
    pub is_won: bool,
}

impl Election {
    pub(crate) fn new(ballot: Vote, seats: VoterSet, candidate: VoterState) -> Self {
        Self { ballot, seats, candidate, grants: BTreeMap::new(), is_won: false }
    }

    pub(crate) fn grant(&mut self, voter: Address, answer: Answer) {
        self.grants.insert(voter, answer);
        let me = &self.ballot.leader_id.node_id;
        let granted = |it: &Address| if it == me { Some(self.candidate) } else { self.grants.get(it)?.unexpired() };
        self.is_won |= is_quorum(&self.seats, granted);
    }
}

/// Tells a cold follower that the leader's entry at `index` is confirmed, and was written after its `load`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct WarmUp {
    pub load: LoadId,
    pub index: u64,
}

/// What a leader has heard from one node.
pub(crate) struct Follower {
    /// The latest answer that accepted the leader.
    pub latest: Answer,
    /// The furthest that it has said it has synced.
    synced: Option<(Position, Answer)>,
    /// While it is cold: what to tell it once that is true.
    pub warm_up: Option<WarmUp>,
}

impl Follower {
    pub(crate) fn accepted_since(&self, moment: Instant) -> Option<VoterState> {
        self.latest.unexpired().filter(|_| self.latest.asked >= moment)
    }

    pub(crate) fn synced(&self) -> Option<(&Position, VoterState)> {
        let (position, answer) = self.synced.as_ref()?;
        Some((position, answer.unexpired()?))
    }
}

/// The nodes whose last request in this node's latest term did not fail.
#[derive(Default)]
pub(crate) struct Followers {
    term: Option<Vote>,
    nodes: BTreeMap<Address, Follower>,
}

impl Followers {
    pub(crate) fn get(&self, term: &Vote, node: &Address) -> Option<&Follower> {
        self.nodes.get(node).filter(|_| self.term.as_ref() == Some(term))
    }

    /// `synced` is `None` if the node's log does not match. `next_index` must not have been written yet.
    pub(crate) fn note(
        &mut self,
        term: &Vote,
        node: &Address,
        answer: Answer,
        synced: Option<Position>,
        next_index: u64,
    ) {
        match &self.term {
            Some(known) if known == term => {}
            Some(known) if known.leader_id > term.leader_id => return,
            _ => *self = Self { term: Some(term.clone()), nodes: BTreeMap::new() },
        }
        let follower =
            self.nodes.entry(node.clone()).or_insert(Follower { latest: answer, synced: None, warm_up: None });
        if answer.asked >= follower.latest.asked {
            follower.latest = answer;
            follower.warm_up = answer.state.cold_since.map(|load| {
                follower.warm_up.filter(|known| known.load == load).unwrap_or(WarmUp { load, index: next_index })
            });
        }
        // A heartbeat asks only about what was synced when it was made, which may be less than is known by now.
        let is_outdated = synced.as_ref().zip(follower.synced()).is_some_and(|(said, (known, _))| said < known);
        if !is_outdated {
            follower.synced = synced.map(|position| (position, answer));
        }
    }

    /// A request that was `asked` then has failed. If the node has answered a later one, it was only slow to sync.
    pub(crate) fn note_failure(&mut self, node: &Address, asked: Instant) {
        if self.nodes.get(node).is_some_and(|follower| follower.latest.asked <= asked) {
            self.nodes.remove(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ballot, Node};

    const WARM: VoterState = VoterState { cold_since: None, bad_disks: 2, has_lost_log: false };

    fn node(port: u16) -> Address {
        Address::new("node", port)
    }

    fn election(voters: u16, candidate: VoterState) -> Election {
        let nodes = (0..voters).map(|port| Node { address: node(port), machine: port.to_string(), zone: None });
        Election::new(Vote::new(Ballot::default(), node(0)), VoterSet::founding(&node(0), nodes), candidate)
    }

    #[test]
    fn a_majority_of_three_is_not_enough_to_confirm_while_the_third_keeps_up() {
        let Election { ballot, seats, .. } = election(3, WARM);
        let positions = [9, 9, 3].map(|index| Position::new(ballot.leader_id.clone(), index));
        let synced = |voter: &Address| Some((&positions[usize::from(voter.port())], WARM));
        assert_eq!(synced_by_quorum(&seats, 2, synced, |_| true), Some(&positions[2]));
        assert_eq!(synced_by_quorum(&seats, 2, synced, |voter| *voter != node(2)), Some(&positions[0]));
    }

    #[test]
    fn a_leader_that_allows_for_one_bad_disk_waits_for_the_third_voter_if_another_allows_for_two() {
        let Election { ballot, seats, .. } = election(3, WARM);
        let positions = [9, 9, 3].map(|index| Position::new(ballot.leader_id.clone(), index));
        let state = |voter: &Address| VoterState { bad_disks: if *voter == node(0) { 1 } else { 2 }, ..WARM };
        let synced = |voter: &Address| Some((&positions[usize::from(voter.port())], state(voter)));
        assert_eq!(synced_by_quorum(&seats, 1, synced, |_| true), Some(&positions[2]));
    }

    #[test]
    fn a_follower_is_forgotten_for_a_failed_request_only_if_it_has_answered_no_later_one() {
        let (term, first) = (election(3, WARM).ballot, Instant::now());
        for (failed, is_kept) in [(first, true), (first + 2 * ANSWER_LIFE, false)] {
            let mut followers = Followers::default();
            followers.note(&term, &node(1), Answer { asked: first + ANSWER_LIFE, state: WARM }, None, 0);
            followers.note_failure(&node(1), failed);
            assert_eq!(followers.get(&term, &node(1)).is_some(), is_kept);
        }
    }

    #[test]
    fn a_vote_that_has_expired_does_not_help_to_win() {
        let mut election = election(5, WARM);
        election.grant(node(1), Answer { asked: Instant::now() - ANSWER_LIFE, state: WARM });
        election.grant(node(2), Answer { asked: Instant::now(), state: WARM });
        assert!(!election.is_won);
        election.grant(node(3), Answer { asked: Instant::now(), state: WARM });
        assert!(election.is_won);
    }

    #[test]
    fn a_candidate_that_allows_for_no_bad_disk_defers_to_a_voter_that_does() {
        let cold = |bad_disks| VoterState { cold_since: Some(LoadId::default()), bad_disks, ..WARM };
        for (bad_disks, is_won) in [(0, true), (2, false)] {
            let mut election = election(3, cold(0));
            election.grant(node(1), Answer { asked: Instant::now(), state: cold(bad_disks) });
            assert_eq!(election.is_won, is_won);
        }
    }
}
