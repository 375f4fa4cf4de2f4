//! Says which members hold ticks up though they finish them, and which of those should be shed.
//!
//! One rule covers pauses, disks and links: a node goes once it has cost the ticks as much time as a dead machine would
//! have, which is longer under `overload`. It must stand out from the median member both in that time and in its present figure,
//! so nodes that are equally slow all stay, as does the last to come out of a stall that they shared. A lack of cores is left
//! to `relief`, since every machine has its turn at that, and one that left would cost copies.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Roster, Situation, headroom};
use crate::clock::{SLOW, SLOW_ROUND_TRIP, UNFINISHED};
use crate::{Delay, Delays, Measurements, NodeId, Remedy, Replica, Shed, Slowness, Straggler, Topology};

/// Well beyond the differences between busy machines of one kind.
pub const OUTLIER_FACTOR: u32 = 3;
/// Beyond the median member's. Nodes that share cores see the same figure, however busy those are.
const MIN_CORES_TAKEN_PERCENT: u32 = 40;
/// A node that is left a tenth of its cores is as good as stopped.
const STARVED_PERCENT: u32 = 90;
/// At most one node in this many is shed. More would cost the others more than they gain.
pub const NODES_FOR_ONE_SHED: usize = 4;
const MAX_REPORTED: usize = 16;

/// The lower median of each figure that says how fast a node is. Among a few of the `members` it would mean nothing.
pub fn median(members: &[Option<Measurements>]) -> Option<Measurements> {
    let of = |figure: fn(&Measurements) -> u32| {
        let mut figures = Vec::from_iter(members.iter().flatten().map(figure));
        let middle = (2 * figures.len() > members.len()).then(|| (figures.len() - 1) / 2)?;
        Some(*figures.select_nth_unstable(middle).1)
    };
    Some(Measurements {
        paused_percent: of(|it| it.paused_percent)?,
        cores_taken_percent: of(|it| it.cores_taken_percent)?,
        cores_idle_percent: of(|it| it.cores_idle_percent)?,
        sync_ms: of(|it| it.sync_ms)?,
        round_trip_ms: of(|it| it.round_trip_ms)?,
        delays: Delays {
            pauses: Delay(of(|it| it.delays.pauses.0)?),
            disk: Delay(of(|it| it.delays.disk.0)?),
            link: Delay(of(|it| it.delays.link.0)?),
        },
        ..Measurements::default()
    })
}

fn stands_out(figure: u32, median: u32, min: u128) -> bool {
    u128::from(figure) >= min && figure >= median.saturating_mul(OUTLIER_FACTOR)
}

pub(super) fn has_slower_disk(node: &Measurements, other: &Measurements) -> bool {
    stands_out(node.sync_ms, other.sync_ms, SLOW.as_millis())
}

/// Each way in which a node is at present much slower than the `median`. A pause lengthens the rest, so it comes first.
pub(super) fn symptoms(node: &Measurements, median: &Measurements) -> impl Iterator<Item = Slowness> + use<> {
    let Measurements { paused_percent, sync_ms, round_trip_ms, cores_taken_percent, .. } = *node;
    let pauses = stands_out(paused_percent, median.paused_percent, (100 / Delay::LEAK).into());
    // A distant node waits as the others do. One that is much busier than they are may only be slow to answer.
    let is_distant = stands_out(round_trip_ms, median.round_trip_ms, SLOW_ROUND_TRIP.as_millis())
        && node.cores_idle_percent >= median.cores_idle_percent / 2;
    let lacks_cores = cores_taken_percent >= median.cores_taken_percent.saturating_add(MIN_CORES_TAKEN_PERCENT);
    let symptoms = [
        pauses.then_some(Slowness::Pausing { percent: paused_percent }),
        has_slower_disk(node, median).then_some(Slowness::SlowDisk { sync_ms }),
        is_distant.then_some(Slowness::Distant { round_trip_ms }),
        lacks_cores.then_some(Slowness::ShortOfCores { taken_percent: cores_taken_percent }),
    ];
    symptoms.into_iter().flatten()
}

/// Whether a member's own work leaves it less time than a delay may cost for ever. Round trips then don't set the pace, and
/// may only be the queues of an overload, which one machine fewer would make worse.
fn has_no_time_to_wait(member: &Measurements) -> bool {
    let is_measured = member.cores_idle_percent > 0;
    is_measured && member.cores_idle_percent.saturating_add(member.cores_taken_percent) < 100 / Delay::LEAK
}

/// The time that a node has cost the ticks by its `slowness`, and the others have not.
fn cost(slowness: Slowness, node: &Measurements, median: &Measurements, tick_age: Duration) -> Duration {
    let delay: fn(Delays) -> Delay = match slowness {
        Slowness::Pausing { .. } => |it| it.pauses,
        Slowness::SlowDisk { .. } => |it| it.disk,
        Slowness::Distant { .. } if has_no_time_to_wait(median) => return Duration::ZERO,
        Slowness::Distant { .. } => |it| it.link,
        Slowness::ShortOfCores { taken_percent } if taken_percent >= STARVED_PERCENT => return tick_age,
        Slowness::ShortOfCores { .. } => return Duration::ZERO,
    };
    let own = delay(node.delays);
    if stands_out(own.0, delay(median.delays).0, 0) { own.get() } else { Duration::ZERO }
}

/// Whether `node` fills a replica, or is filled. Its round trips may then be only the queue that this makes on its link.
fn is_copying(topology: &Topology, node: NodeId) -> bool {
    let is_filling = |copies: &[Replica]| copies.iter().any(|it| !it.whole) && copies.iter().any(|it| it.node == node);
    topology.shards.iter().any(|shard| is_filling(&shard.copies))
}

/// The members to shed, and all that hold ticks up, the worst first.
pub(super) fn judge(roster: &Roster, situation: &Situation) -> (Vec<Shed>, Vec<Straggler>) {
    let Situation { now, topology, are_ticks_late, is_overloaded, tick_age, .. } = *situation;
    let measured = roster.measured_members(now, topology);
    let patience = roster.silence_of_dead(now).max(if is_overloaded { UNFINISHED } else { Duration::ZERO });
    let Some(median) = median(&measured) else { return Default::default() };
    let has_failed = |slowness: Slowness, cost: Duration, own: &Measurements| {
        matches!(slowness, Slowness::SlowDisk { .. }) && own.has_failing_disk() && cost >= UNFINISHED
    };
    let light = topology.light_members();
    let diagnose = |(node, own): (NodeId, &Option<Measurements>)| {
        let own = own.as_ref()?;
        // One that has been relieved may use under a tenth of its cores, and yet have all that it needs.
        let is_served = own.cores_idle_percent > 1 && light.contains(&node);
        let tick_age = if is_served { Duration::ZERO } else { tick_age };
        let with_cost = symptoms(own, &median).map(|slowness| (slowness, cost(slowness, own, &median, tick_age)));
        let (slowness, cost) = with_cost.min_by_key(|(_, cost)| std::cmp::Reverse(*cost))?;
        let (lacks_cores, has_failed) =
            (matches!(slowness, Slowness::ShortOfCores { .. }), has_failed(slowness, cost, own));
        let is_suspect = has_failed || (are_ticks_late && (lacks_cores || cost >= patience / 2));
        is_suspect.then_some((node, slowness, cost, has_failed))
    };
    let mut suspects = Vec::from_iter(topology.nodes().zip(&measured).filter_map(diagnose));
    suspects.sort_by_key(|(_, _, cost, _)| std::cmp::Reverse(*cost));

    // A machine's nodes are slow together, so once one is due, those that are half way go in the same generation.
    let is_any_due = suspects.first().is_some_and(|(_, _, cost, _)| *cost >= patience);
    let out = topology.shed.iter().filter(|it| roster.measurements(now, &it.member.address).is_some()).count();
    let going = suspects.iter().filter(|(_, _, cost, _)| *cost >= patience / 2).count();
    let are_few = out + going <= (out + topology.members.len()).div_ceil(NODES_FOR_ONE_SHED);
    let (mut shed, mut reported, mut leaving) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (node, slowness, cost, has_failed) in suspects {
        leaving.insert(node);
        let objection = match () {
            () if has_failed => None,
            () if matches!(slowness, Slowness::ShortOfCores { .. }) && cost < patience => Some(Remedy::KeptForCost),
            () if matches!(slowness, Slowness::Distant { .. }) && is_copying(topology, node) => {
                Some(Remedy::KeptForReplicas)
            }
            () if !are_few => Some(Remedy::KeptAmongMany),
            () if !is_any_due => Some(Remedy::Watched),
            () => headroom::objection(topology, &leaving, &measured),
        };
        let member = topology.member(node);
        if objection.is_some() {
            leaving.remove(&node);
        } else {
            shed.push(Shed { member: member.clone(), slowness, probation_s: roster.next_probation_s(now, member) });
        }
        // One that is shed is reported by the topology. Until then the cluster can't do without it.
        let remedy = objection.unwrap_or(Remedy::KeptForReplicas);
        reported.push(Straggler { address: member.address.clone(), slowness, remedy });
    }
    reported.truncate(MAX_REPORTED);
    (shed, reported)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_whose_cores_are_not_measured_are_not_taken_for_saturated() {
        let idle = |cores_idle_percent| Measurements { cores_idle_percent, ..Measurements::default() };
        assert_eq!([0, 1, 20].map(|percent| has_no_time_to_wait(&idle(percent))), [false, true, false]);
    }

    #[test]
    fn a_node_that_is_busier_than_the_rest_is_not_taken_for_distant() {
        let median = Measurements { round_trip_ms: 5, cores_idle_percent: 40, ..Measurements::default() };
        let far = Measurements { round_trip_ms: 100, ..median };
        assert_eq!(Vec::from_iter(symptoms(&far, &median)), [Slowness::Distant { round_trip_ms: 100 }]);
        assert_eq!(symptoms(&Measurements { cores_idle_percent: 2, ..far }, &median).next(), None);
    }
}
