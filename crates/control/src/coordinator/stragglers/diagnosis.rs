//! Says whether one node's measurements stand out from the other members'.
//!
//! A figure counts only if it is both large enough to hold ticks up and far beyond the median member's. So nodes
//! that are all equally slow are left alone, and so is one that merely has more to do.

use crate::{Measurements, Slowness};

/// Well beyond the differences between busy machines of one kind.
const OUTLIER_FACTOR: u32 = 3;
/// Ticks lose at least the share of the time for which a member stands still.
const MIN_PAUSED_PERCENT: u32 = 20;
/// A tick waits for one sync on each node, and for another in the coordinator's log.
const MIN_SYNC_MS: u32 = 200;
/// A tick crosses each link about ten times in sequence.
const MIN_ROUND_TRIP_MS: u32 = 40;
/// Beyond the median member's. Nodes that share cores see the same figure, however busy those are.
const MIN_CORES_TAKEN_PERCENT: u32 = 40;
/// A machine with this little idle time, while the median member's has plenty, sets the pace by itself. It is then enough that
/// others take half as much, and more CPU time is no excuse: on a crowded host the same work takes two or three times as long.
const EXHAUSTED_IDLE_PERCENT: u32 = 15;
const PLENTY_IDLE_PERCENT: u32 = 40;
/// For each worker, beyond the median member's. Rivals that give way at once do no harm.
const MIN_WAITING_PERCENT: u32 = 25;
/// Three threads for each worker are waiting at all times.
const CROWDED_OUT_WAITING_PERCENT: u32 = 300;
/// A node that uses this many percent of the median's CPU time has more work, as the owner of a hot key or the host
/// of a large query has. Its threads are in each other's way, and would be on any other machine.
const OVERWORKED_PERCENT: u32 = 150;
/// For each worker. A node that has this much traffic, and twice the median's, is copying replicas or passing a large answer on.
/// A network that runs on its cores can then take most of them, which is no fault of its machine.
const HEAVY_TRAFFIC_MB_PER_S: u32 = 20;
/// Below this share of a core for each worker, its own work can't be what makes a node slow to answer.
const BUSY_PERCENT: u32 = 50;
/// More than seven busy nodes take from an eighth on the same machine.
const SATURATED_PERCENT: u32 = 90;
/// Barriers leave some of the cores idle even at full speed.
const MAX_IDLE_PERCENT_IF_OVERLOADED: u32 = 25;
/// A network that runs on a node's cores can take as much of them again.
const MIN_OWN_PERCENT_IF_OVERLOADED: u32 = 35;
/// A node that was shed must get this many times further from each limit, so that one near a limit does not flap.
const HYSTERESIS: u32 = 2;

/// The same measurements, with CPU times and traffic for one worker, so that nodes of different sizes can be compared.
pub(super) fn for_one_worker(node: Measurements, workers: u32) -> Measurements {
    Measurements {
        running_percent: node.running_percent / workers.max(1),
        waiting_for_cores_percent: node.waiting_for_cores_percent / workers.max(1),
        traffic_mb_per_s: node.traffic_mb_per_s / workers.max(1),
        ..node
    }
}

/// The lower median of each figure that says how fast a node is.
pub(super) fn median(nodes: &[Measurements]) -> Measurements {
    let median_of = |figure: fn(&Measurements) -> u32| {
        let mut figures = Vec::from_iter(nodes.iter().map(figure));
        figures.sort_unstable();
        figures.get(figures.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    };
    Measurements {
        paused_percent: median_of(|node| node.paused_percent),
        running_percent: median_of(|node| node.running_percent),
        waiting_for_cores_percent: median_of(|node| node.waiting_for_cores_percent),
        cores_taken_percent: median_of(|node| node.cores_taken_percent),
        cores_idle_percent: median_of(|node| node.cores_idle_percent),
        traffic_mb_per_s: median_of(|node| node.traffic_mb_per_s),
        sync_ms: median_of(|node| node.sync_ms),
        round_trip_ms: median_of(|node| node.round_trip_ms),
        ..Measurements::default()
    }
}

/// Why a member would hold up others that are like `median`, if it would.
pub(super) fn diagnose(node: &Measurements, median: &Measurements) -> Option<Slowness> {
    let has_heavy_traffic =
        node.traffic_mb_per_s >= HEAVY_TRAFFIC_MB_PER_S.max(median.traffic_mb_per_s.saturating_mul(2));
    let is_overworked = has_heavy_traffic
        || u64::from(node.running_percent) * 100 > u64::from(median.running_percent) * u64::from(OVERWORKED_PERCENT);
    let waits = node.waiting_for_cores_percent >= median.waiting_for_cores_percent.saturating_add(MIN_WAITING_PERCENT);
    // Where no core is ever idle, others take as much from the members that wait for it, and only its queue stands out.
    let is_crowded_out = node.cores_taken_percent >= SATURATED_PERCENT
        && stands_out(node.waiting_for_cores_percent, median.waiting_for_cores_percent, CROWDED_OUT_WAITING_PERCENT)
        && node.running_percent <= median.running_percent;
    let is_starved = is_crowded_out || (waits && extra_cores_taken_percent(node, median) >= MIN_CORES_TAKEN_PERCENT);
    let is_exhausted = waits
        && node.cores_idle_percent <= EXHAUSTED_IDLE_PERCENT
        && median.cores_idle_percent >= PLENTY_IDLE_PERCENT
        && extra_cores_taken_percent(node, median) >= MIN_CORES_TAKEN_PERCENT / 2;
    let lacks_cores = (is_starved && !is_overworked) || (is_exhausted && !has_heavy_traffic);
    let is_slow_to_answer = (is_overworked && node.running_percent >= BUSY_PERCENT)
        || (waits && node.waiting_for_cores_percent > median.waiting_for_cores_percent.saturating_mul(2));
    let is_credible = |slowness: &Slowness| !(is_slow_to_answer && matches!(slowness, Slowness::Distant { .. }));
    let short_of_cores = Slowness::ShortOfCores { taken_percent: node.cores_taken_percent };
    diagnose_at_any_load(node, median).filter(is_credible).or(lacks_cores.then_some(short_of_cores))
}

/// Whether the machines are so busy that syncs and round trips scatter widely on all of them.
pub(super) fn is_saturated(median: &Measurements) -> bool {
    median.cores_taken_percent >= SATURATED_PERCENT
}

/// Whether the cluster's own work fills the members' cores. Members that waited for a straggler would have cores to spare.
pub(super) fn is_overloaded(median: &Measurements) -> bool {
    let own_percent = 100_u32.saturating_sub(median.cores_idle_percent).saturating_sub(median.cores_taken_percent);
    median.cores_idle_percent <= MAX_IDLE_PERCENT_IF_OVERLOADED && own_percent >= MIN_OWN_PERCENT_IF_OVERLOADED
}

/// Whether a node that was shed for `slowness` is rid of it, beside members that are like `median`.
///
/// Pauses and a failing disk always count against it. A shortage of cores may show in any figure.
pub(super) fn is_well(node: &Measurements, median: &Measurements, slowness: Slowness) -> bool {
    let magnified = Measurements {
        paused_percent: node.paused_percent.saturating_mul(HYSTERESIS),
        sync_ms: node.sync_ms.saturating_mul(HYSTERESIS),
        round_trip_ms: node.round_trip_ms.saturating_mul(HYSTERESIS),
        ..*node
    };
    // Where something fills every idle core, it also takes all of a node's that has no work. Only a trial can tell then.
    let has_rivals = matches!(slowness, Slowness::ShortOfCores { .. })
        && median.cores_idle_percent > 100 - SATURATED_PERCENT
        && extra_cores_taken_percent(node, median) >= MIN_CORES_TAKEN_PERCENT / HYSTERESIS;
    // On a busy machine every figure stands out now and then. If each began the probation again, it might never end.
    let pauses = Measurements { paused_percent: magnified.paused_percent, ..Measurements::default() };
    let relevant = match slowness {
        _ if node.has_failing_disk() => magnified,
        Slowness::Pausing { .. } => pauses,
        Slowness::SlowDisk { .. } => Measurements { sync_ms: magnified.sync_ms, ..pauses },
        Slowness::Distant { .. } => Measurements { round_trip_ms: magnified.round_trip_ms, ..pauses },
        Slowness::ShortOfCores { .. } => magnified,
    };
    diagnose_at_any_load(&relevant, median).is_none() && !has_rivals
}

fn extra_cores_taken_percent(node: &Measurements, median: &Measurements) -> u32 {
    node.cores_taken_percent.saturating_sub(median.cores_taken_percent)
}

/// A pause lengthens the other figures too, so it comes first.
fn diagnose_at_any_load(node: &Measurements, median: &Measurements) -> Option<Slowness> {
    if stands_out(node.paused_percent, median.paused_percent, MIN_PAUSED_PERCENT) {
        Some(Slowness::Pausing { percent: node.paused_percent })
    } else if has_slow_disk(node, median) {
        Some(Slowness::SlowDisk { sync_ms: node.sync_ms })
    } else if stands_out(node.round_trip_ms, median.round_trip_ms, MIN_ROUND_TRIP_MS) {
        Some(Slowness::Distant { round_trip_ms: node.round_trip_ms })
    } else {
        None
    }
}

pub(super) fn has_slow_disk(node: &Measurements, median: &Measurements) -> bool {
    stands_out(node.sync_ms, median.sync_ms, MIN_SYNC_MS)
}

fn stands_out(figure: u32, median: u32, min: u32) -> bool {
    figure >= min.max(median.saturating_mul(OUTLIER_FACTOR))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(running_percent: u32, waiting_for_cores_percent: u32) -> Measurements {
        let cores_taken_percent = 99 - running_percent;
        Measurements { running_percent, waiting_for_cores_percent, cores_taken_percent, ..Measurements::default() }
    }

    /// The figures were taken on a machine with no idle core, with a dozen busy loops beside one node and without.
    #[test]
    fn where_no_core_is_idle_a_node_that_is_crowded_out_is_found_and_the_busiest_is_not() {
        assert_eq!(diagnose(&node(3, 518), &node(8, 30)), Some(Slowness::ShortOfCores { taken_percent: 96 }));
        assert_eq!(diagnose(&node(70, 323), &node(53, 161)), None);
        assert_eq!(diagnose(&node(42, 244), &node(46, 177)), None);
    }

    /// The figures are from machines of two cores, some of whose hosts were crowded.
    #[test]
    fn a_machine_on_a_crowded_host_does_not_pass_for_one_with_more_work() {
        let machine = |running_percent, cores_taken_percent, waiting_percent| Measurements {
            cores_taken_percent,
            cores_idle_percent: 100 - running_percent - cores_taken_percent,
            ..node(running_percent, waiting_percent)
        };
        let median = machine(19, 21, 15);
        assert_eq!(diagnose(&machine(45, 49, 90), &median), Some(Slowness::ShortOfCores { taken_percent: 49 }));
        assert_eq!(diagnose(&machine(70, 24, 90), &median), None);
        assert_eq!(diagnose(&machine(31, 42, 50), &median), None);
    }

    #[test]
    fn cores_that_its_own_traffic_takes_are_not_held_against_a_node() {
        let median = Measurements { cores_taken_percent: 15, traffic_mb_per_s: 15, ..node(25, 10) };
        let starved = Measurements { traffic_mb_per_s: 18, ..node(30, 60) };
        assert_eq!(diagnose(&starved, &median), Some(Slowness::ShortOfCores { taken_percent: 69 }));
        assert_eq!(diagnose(&Measurements { traffic_mb_per_s: 80, ..starved }, &median), None);
    }

    #[test]
    fn a_node_that_was_shed_for_pausing_is_kept_out_by_pauses_or_a_failing_disk_and_not_by_jitter() {
        let median = Measurements { sync_ms: 60, round_trip_ms: 10, ..Measurements::default() };
        let pausing = Slowness::Pausing { percent: 40 };
        let jittery = Measurements { sync_ms: 120, round_trip_ms: 25, ..median };
        assert!(is_well(&jittery, &median, pausing));
        assert!(!is_well(&jittery, &median, Slowness::SlowDisk { sync_ms: 450 }));
        assert!(!is_well(&jittery, &median, Slowness::Distant { round_trip_ms: 100 }));
        assert!(!is_well(&Measurements { paused_percent: 15, ..median }, &median, pausing));
        assert!(!is_well(&Measurements { sync_ms: 1000, ..median }, &median, pausing));
    }
}
