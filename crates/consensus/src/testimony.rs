//! Lets any node confirm that a leader still leads, by asking the voters itself. No I/O.
//!
//! A later leader needs the votes of a quorum. So if a quorum, asked after a read began, has voted for nobody since this
//! leader, none was elected before the read. That is the test that [`Log::read`] makes with heartbeats, and cold voters count
//! by the same rule. It only looks at the voters, and so costs them no turn in Raft.

use std::time::Instant;

use exchange::Address;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};

use crate::answers::{self, VoterState};
use crate::quorum::ANSWER_LIFE;
use crate::raft::{self, Vote};
use crate::seats::VoterSet;
use crate::{Log, Machine, Term};

/// A voter's last vote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    vote: Vote,
    state: VoterState,
}

/// A node's word that it leads, and whose testimony can confirm that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    vote: Vote,
    seats: VoterSet,
}

impl Claim {
    /// Whether no later leader had been elected at the moment `asked`, after which all of `testimonies` were given.
    pub fn is_confirmed(&self, asked: Instant, testimonies: &[(&Address, Testimony)]) -> bool {
        let supports = |voter: &Address| {
            let (_, Testimony { vote, state }) = testimonies.iter().find(|(witness, _)| *witness == voter)?;
            let is_loyal = vote.leader_id == self.vote.leader_id || host::is_planted(host::Bug::UncheckedVote);
            is_loyal.then_some(*state)
        };
        asked.elapsed() < ANSWER_LIFE && answers::is_quorum(&self.seats, supports)
    }
}

impl<M: Machine> Log<M> {
    /// `None` unless this node runs Raft, and has voted.
    pub fn testimony(&self) -> Option<Testimony> {
        self.shared.voter.lock().as_ref()?;
        let mut state = self.shared.voter_state();
        let contents = self.shared.contents.lock();
        // The log may have just been read again from an old disk.
        state.cold_since = state.cold_since.or((!contents.is_warm).then_some(contents.load));
        Some(Testimony { vote: contents.vote.clone()?, state })
    }

    /// `None` once `term` is known to be over.
    pub fn claim(&self, term: Term) -> Option<Claim> {
        let office = self.office(term).ok()?;
        let membership = office.voter.raft.metrics().borrow_watched().membership_config.clone();
        Some(Claim { vote: office.vote, seats: raft::stored_seating(&membership)?.seats })
    }
}

#[cfg(test)]
mod tests {
    use openraft::vote::RaftTerm;

    use super::*;
    use crate::folder::LoadId;
    use crate::{Ballot, Node};

    /// Of three voters: `w` is warm and `c` cold, `l` has voted for a later leader, and `-` is silent.
    fn is_confirmed(answers: &str, asked: Instant) -> bool {
        let nodes = Vec::from_iter((0..3).map(|port| Address::new("node", port)));
        let voters =
            nodes.iter().map(|address| Node { address: address.clone(), machine: address.to_string(), zone: None });
        let vote = Vote::new(Ballot::default(), nodes[0].clone());
        let claim = Claim { vote: vote.clone(), seats: VoterSet::founding(&nodes[0], voters) };
        let testimony = |answer| Testimony {
            vote: if answer == 'l' { Vote::new(Ballot::default().next(), nodes[2].clone()) } else { vote.clone() },
            state: VoterState { cold_since: (answer == 'c').then(LoadId::default), bad_disks: 2, has_lost_log: false },
        };
        let given = nodes.iter().zip(answers.chars()).filter(|(_, answer)| *answer != '-');
        claim.is_confirmed(asked, &Vec::from_iter(given.map(|(node, answer)| (node, testimony(answer)))))
    }

    #[test]
    fn only_a_fresh_quorum_that_has_voted_for_nobody_later_confirms_a_leader() {
        let now = Instant::now();
        assert!(is_confirmed("ww-", now) && is_confirmed("wwl", now) && is_confirmed("wcc", now));
        assert!(!is_confirmed("w--", now) && !is_confirmed("wl-", now) && !is_confirmed("wc-", now));
        assert!(!is_confirmed("www", now - ANSWER_LIFE));
    }
}
