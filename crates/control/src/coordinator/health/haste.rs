//! Says which machines may be given up on in half the usual time.
//!
//! That is worth it while input flows, since views then go stale. It is safe where silence has no innocent cause, and a
//! mistake costs little: the machine had cores to spare, no other is silent or has lately been late, and the rest have the
//! copies, the room and the time.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Roster, headroom};
use crate::{Delay, NodeId, Topology};

pub(in crate::coordinator) fn is_dispensable(
    roster: &Roster,
    now: Duration,
    topology: &Topology,
    node: NodeId,
) -> bool {
    let is_beside = |other: &NodeId| topology.member(*other).machine == topology.member(node).machine;
    let (nodes, measured) =
        (BTreeSet::from_iter(topology.nodes().filter(is_beside)), roster.measured_members(now, topology));
    let is_prompt = |node: &NodeId| {
        measured[node.index()].is_some_and(|it| it.cores_idle_percent >= 100 / Delay::LEAK)
            && roster.has_been_prompt(now, &topology.member(*node).address)
    };
    let has_any_paused = measured.iter().flatten().any(|it| it.paused_percent > 0);
    !has_any_paused && nodes.iter().all(is_prompt) && headroom::objection(topology, &nodes, &measured).is_none()
}

/// Takes the members for dead that have been silent for long enough, if they are all on one dispensable machine.
pub(in crate::coordinator) fn give_up_early(roster: &mut Roster, now: Duration, topology: &Topology) {
    let is_overdue = |node: &NodeId| roster.is_overdue(now, &topology.member(*node).address);
    let overdue = Vec::from_iter(topology.nodes().filter(is_overdue));
    let is_alone =
        |first: NodeId| overdue.iter().all(|it| topology.member(*it).machine == topology.member(first).machine);
    if overdue.first().is_some_and(|first| is_alone(*first) && is_dispensable(roster, now, topology, *first)) {
        overdue.iter().for_each(|node| roster.give_up(&topology.member(*node).address));
    }
}
