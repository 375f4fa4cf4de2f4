//! When a voter that has just read its disk may take part again. No I/O and no clocks.
//!
//! Any disk may be older than it looks, and an empty or damaged one is only the case where we know it. So a voter
//! neither votes nor acknowledges until it has asked the others what they hold. Every witness has synced every
//! confirmed entry, so one truthful witness among those who answer is enough: the best log shown then holds all that
//! was confirmed. That log becomes the voter's *floor*. It grants no vote to a log below the floor, and does not stand
//! for election until its own has reached it.

use std::collections::BTreeMap;

use exchange::Address;
use serde::{Deserialize, Serialize};

use crate::{
    raft::{Position, Vote},
    seats::{Role, Seating},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trust {
    /// The disk was found empty or damaged, and has not been filled since.
    #[default]
    Partial,
    /// The disk looks whole, but may be old.
    Cold,
    /// The running process has caught up, and memory does not go back in time.
    Live,
}

/// What one node says of its log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    pub trust: Trust,
    pub vote: Option<Vote>,
    pub last: Option<Position>,
    /// The last seating in the log, confirmed or not.
    pub seating: Option<Seating>,
}

/// What a voter must take on before it takes part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The greatest vote shown, which stands in for any that the voter has forgotten.
    pub vote: Option<Vote>,
    pub floor: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wait {
    #[error("a node that holds the cluster's log: those that answer have empty, damaged or old disks")]
    Log,
    #[error("the voters {}: start them, with an empty folder if their disk is lost", list(.0))]
    Voters(Vec<Address>),
}

fn list(addresses: &[Address]) -> String {
    addresses.iter().map(Address::to_string).collect::<Vec<_>>().join(", ")
}

/// Weighs the answers to one roll call, the caller's own among them. `confirmed` is any position known to be
/// confirmed. `waited` says that absent voters have had time to start, and that a leader cut off has had time to resign.
pub fn verdict(
    answers: &BTreeMap<Address, Testimony>,
    confirmed: Option<&Position>,
    waited: bool,
) -> Result<Terms, Wait> {
    // Only a voter's log can be the floor: nobody could catch up with a learner's.
    let logs = answers.iter().filter_map(|(address, answer)| {
        let seats = &answer.seating.as_ref()?.seats;
        seats.voters().any(|voter| voter == address).then_some((answer.last.as_ref()?, seats))
    });
    let (floor, seats) =
        logs.max_by_key(|(last, _)| *last).filter(|best| Some(best.0) >= confirmed).ok_or(Wait::Log)?;

    let present: Vec<_> = seats.voters().filter_map(|voter| Some((voter, answers.get(voter)?))).collect();
    let absent: Vec<_> = seats.voters().filter(|voter| !answers.contains_key(voter)).cloned().collect();
    let is_witness = |voter, answer: &Testimony| match (seats.role(voter), &answer.last) {
        (Some(Role::Witness { from_index }), Some(last)) => answer.trust != Trust::Partial && last.index >= from_index,
        _ => false,
    };
    let witnesses: Vec<_> = present.iter().filter(|(voter, answer)| is_witness(voter, answer)).collect();
    let live_witness = witnesses.iter().any(|(_, answer)| answer.trust == Trust::Live);
    let live = present.iter().filter(|(_, answer)| answer.trust == Trust::Live).count();

    let nobody_left_to_ask = absent.is_empty() && !witnesses.is_empty();
    let live_quorum = live >= seats.majority() && live_witness;
    let one_old_disk_cannot_mislead = present.len() >= seats.majority() && (live_witness || witnesses.len() >= 2);
    if nobody_left_to_ask || live_quorum || (waited && one_old_disk_cannot_mislead) {
        let vote = present.iter().filter_map(|(_, answer)| answer.vote.as_ref()).max_by_key(|vote| &vote.leader_id);
        Ok(Terms { vote: vote.cloned(), floor: floor.clone() })
    } else if absent.is_empty() {
        Err(Wait::Log)
    } else {
        Err(Wait::Voters(absent))
    }
}
