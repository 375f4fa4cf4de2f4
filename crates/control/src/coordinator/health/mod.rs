//! Judges the cluster's health: who should be a member, and whether the lead should pass on.
//!
//! There is one table, the [`Roster`]. It has what every node publishes: whom it reaches, what its ticks' syncs take, and the
//! time that it has cost them. Beside that it has what only the coordinator sees: who answers, who lags, which links broke,
//! and who has offended lately. [`judge`] is a pure function of that table and the [`Situation`].
//!
//! A verdict only says which generation to try. The ledger decides what commits, and a generation whose members lack some
//! data commits nothing, so a wrong verdict costs time and never an answer.
//!
//! | Module | Says |
//! | --- | --- |
//! | `stragglers`, `headroom` | who is slow, and whether the rest have room to do without them |
//! | `haste` | who may be taken for dead in half the time |
//! | `links` | which nodes can't reach each other |
//! | `members`, `connected` | the best set of nodes that all do |
//! | `lead` | whether another voter could find a better one |

mod connected;
mod haste;
mod headroom;
mod lead;
mod links;
mod members;
mod roster;
mod stragglers;

use std::collections::BTreeSet;
use std::time::Duration;

use exchange::Address;
pub(super) use haste::{give_up_early, is_dispensable};
pub(super) use headroom::{has_memory_without, is_any_full};
pub(crate) use lead::Turns;
pub(super) use lead::{Lead, sought};
pub(super) use members::{has_in_sync_replica, holders, includes, is_complete, sorted};
pub(super) use roster::{Health, Offence, Roster};
pub(super) use stragglers::{NODES_FOR_ONE_SHED, OUTLIER_FACTOR, median};

use super::stall::Stall;
use crate::ledger::Ledger;
use crate::{Incarnation, Member, Shed, Straggler, Topology};

/// All that a verdict depends on, apart from the roster.
pub(super) struct Situation<'a> {
    pub now: Duration,
    pub me: &'a Address,
    pub voters: &'a [Address],
    pub turns: &'a Turns,
    pub ledger: &'a Ledger,
    pub topology: &'a Topology,
    pub stall: &'a Stall,
    /// Processes that are wanted only if the cluster can't do without them, however well they are.
    pub unwanted: BTreeSet<Incarnation>,
    pub are_ticks_late: bool,
    pub is_overloaded: bool,
    /// For how long the oldest tick has waited for votes.
    pub tick_age: Duration,
    /// For how long nothing has committed, within this term.
    pub outage: Duration,
    /// Whether no generation could start at the last verdict.
    pub is_blocked: bool,
}

pub(super) struct Verdict {
    /// Sorted as in a topology.
    pub members: Vec<Member>,
    pub aim: Aim,
    /// The present members that are left out, each with those of `members` that it can't reach.
    pub cut_off: Vec<(Address, Vec<Address>)>,
    /// Whether any node at all is left out for a cut.
    pub is_cut_down: bool,
    /// The members that go for being slow, unless they are among `members` all the same.
    pub shed: Vec<Shed>,
    pub stragglers: Vec<Straggler>,
    pub lead: Lead,
}

/// What a generation of the chosen members can do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Aim {
    /// They have no cut link, may hold every shard, and have not been tried in vain.
    #[default]
    Commit,
    /// No nodes are like that. But these have every shard between them, and can each load what is within their reach.
    Load,
    Wait,
}

pub(super) fn judge(roster: &Roster, situation: &Situation) -> Verdict {
    let (shed, stragglers) = stragglers::judge(roster, situation);
    let links = links::Links::new(roster, situation.now);
    let (members, aim) = members::choose(roster, situation, &links, &shed);
    assert!(members.is_sorted_by(|a, b| (&a.machine, &a.address) < (&b.machine, &b.address)));

    let unreached = |node: &Member| {
        let peers = links.cut_from(&node.address).filter(|peer| members.iter().any(|it| it.address == **peer));
        Vec::from_iter(peers.cloned())
    };
    assert!(aim != Aim::Commit || members.iter().all(|it| unreached(it).is_empty()), "both ends of a cut were chosen");
    let left_out = roster.present(situation.now).map(|it| &it.member).filter(|it| !includes(&members, it));
    let cut_off = Vec::from_iter(left_out.map(|it| (it, unreached(it))).filter(|(_, peers)| !peers.is_empty()));
    let is_cut_down = !cut_off.is_empty();
    let cut_off = cut_off.into_iter().filter(|(node, _)| roster.is_member(node));
    let cut_off = cut_off.map(|(node, peers)| (node.address.clone(), peers)).collect();
    let lead = lead::choose(roster, situation, &links, aim);
    Verdict { members, aim, cut_off, is_cut_down, shed, stragglers, lead }
}
