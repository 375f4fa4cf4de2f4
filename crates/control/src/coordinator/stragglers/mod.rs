//! Sheds the members that are alive but set the pace of every tick, and takes them back when they are well.
//!
//! A member earns *blame* for the time in which ticks are late and its own measurements stand out ([`diagnosis`]).
//! With enough of it, it is left out of the next generation, so it is in none of a tick's barriers. Nobody is shed
//! while ticks are on time, while blame is spread widely, or if the cluster needs it ([`headroom`]). Under overload, only
//! pauses earn blame. A disk that has as good as failed is left out regardless, as a dead node would be.
//!
//! A node that is shed goes on measuring itself, and returns after a *probation* in which it was well throughout. That
//! doubles each time. The topology records who is shed, so a new coordinator keeps them out too.

mod diagnosis;
mod headroom;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;

use crate::measurements::WINDOW;
use crate::topology::machines;
use crate::{Backoff, Measurements, Member, NodeId, Remedy, Shed, Slowness, Straggler, Topology};

/// Ticks are late when the newest committed one was opened this long ago. An idle cluster's are 250 ms apart.
const LATE: Duration = Duration::from_millis(400);
/// Arrivals and moves wait this long, at most, for a new generation's ticks to be on time.
const MAX_CATCHING_UP: Duration = Duration::from_secs(3);
/// Beyond so many members, a new generation costs more than a slow machine does in a while. It takes a second among a thousand.
const MANY_MEMBERS: usize = 64;
/// So it lasts this long for each further one, unless a node fails or is slow for another reason than its cores.
const LIFE_A_MEMBER: Duration = Duration::from_millis(60);
/// One stall earns at most a [`WINDOW`] of blame, and is over by the time that it is known. This takes more.
const BLAME_TO_SHED_S: f64 = 3.0;
/// Once ticks have been late by this much, and while they still are, a stall is not over.
const STALLED: Duration = Duration::from_millis(1200);
/// A failing disk that stands out, or a machine whose cores are taken, is then shed for this much.
const BLAME_TO_END_A_STALL_S: f64 = BLAME_TO_REPORT_S;
/// A failing disk is given this long where leaving it out costs a copy.
const BLAME_TO_EVICT_S: f64 = 6.0;
/// Long enough for a stall every ten seconds to add up.
const BLAME_HALF_LIFE: Duration = Duration::from_secs(20);
/// Recovery loads the successors' disks, so a failing one is given over three times as long then.
const BLAME_RATE_IN_RECOVERY: f64 = 0.4;
/// Where every machine is saturated, a figure must stand out for about four times as long to mean as much.
const BLAME_RATE_IF_SATURATED: f64 = 0.3;
/// A member is a suspect if it has this share of the blame of the worst.
const SUSPECT_SHARE: f64 = 1.0 / 3.0;
/// Less blame than this is not worth a word to the operator.
const BLAME_TO_REPORT_S: f64 = 1.0;
const MAX_REPORTED: usize = 16;
/// At most one node in this many is shed. More would cost the others more than they gain.
const NODES_FOR_ONE_SHED: usize = 4;
const PROBATION: Backoff = Backoff {
    // With the `WINDOW`, this outlasts the gaps of any trouble that can add up to `BLAME_TO_SHED_S` in two stalls.
    min: Duration::from_secs(12),
    // A trouble that shows only under load then costs a few seconds in every quarter of an hour.
    max: Duration::from_secs(768),
    forgiveness: Duration::from_secs(600),
};

/// How far the generation has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    /// For data that no member has, which is no member's fault.
    Blocked,
    Recovering,
    Ticking,
}

#[derive(Default)]
pub(super) struct Stragglers {
    nodes: BTreeMap<Address, Record>,
    /// The uptime at which this generation's newest committed tick was opened. Only uptime shows this node's own pauses.
    fresh_as_of: Option<Duration>,
    /// The uptime until which ticks count as late. Measurements describe the last [`WINDOW`], so this does too.
    late_until: Duration,
    are_ticks_late: bool,
    are_ticks_stalled: bool,
    /// Among the members.
    pub is_any_disk_failing: bool,
    last_watch: Option<Duration>,
    /// The uptime at which this node's own disk was last failing before it was elected. It has seen no other's until then.
    pub own_disk_failed_at: Option<Duration>,
    generation_began: Duration,
    /// See [`LIFE_A_MEMBER`].
    lasts_until: Duration,
    /// The members that should not be in the next generation.
    to_shed: Vec<Shed>,
    /// The nodes that were shed, and have yet to finish their probation.
    on_probation: Vec<Member>,
    reported: Vec<Straggler>,
}

#[derive(Default)]
struct Record {
    /// With when they came.
    measured: Option<(Duration, Measurements)>,
    blame_s: f64,
    /// What it was last blamed for.
    slowness: Option<Slowness>,
    /// When its disk was last failing, but no more than the others'.
    failed_with_others_at: Option<Duration>,
    /// Its last probation, and when it was last out.
    last_shed: Option<(Duration, Duration)>,
    /// While it is shed: when it was last unwell or silent, and when its disk was last failing.
    unwell_at: Option<Duration>,
    failing_at: Option<Duration>,
}

impl Record {
    fn recent(&self, now: Duration) -> Option<Measurements> {
        self.measured.filter(|(at, _)| now < *at + 2 * WINDOW).map(|(_, measurements)| measurements)
    }

    fn next_probation_s(&self, now: Duration) -> u32 {
        PROBATION.next(now, self.last_shed).as_secs() as u32
    }
}

impl Stragglers {
    pub fn begin(&mut self, now: Duration, topology: &Topology) {
        self.generation_began = now;
        self.lasts_until = now + LIFE_A_MEMBER * topology.members.len().saturating_sub(MANY_MEMBERS) as u32;
        self.fresh_as_of = None;
        self.late_until = Duration::ZERO;
        self.to_shed.clear();
        self.reported.clear();
        self.on_probation = Vec::from_iter(topology.shed.iter().map(|shed| shed.member.clone()));
        let known = BTreeSet::from_iter(topology.members.iter().chain(&topology.absent).map(|member| &member.address));
        self.nodes.retain(|address, _| known.contains(address));
        for (address, record) in &mut self.nodes {
            if topology.shed_at(address).is_some() {
                record.blame_s = 0.0;
                record.unwell_at.get_or_insert(now);
            } else {
                record.unwell_at = None;
                record.failing_at = None;
            }
        }
    }

    pub fn hear(&mut self, now: Duration, from: &Member, measurements: Measurements) {
        let measurements = diagnosis::for_one_worker(measurements, from.workers);
        self.nodes.entry(from.address.clone()).or_default().measured = Some((now, measurements));
    }

    pub fn recent_measurements(&self, now: Duration, address: &Address) -> Option<Measurements> {
        self.nodes.get(address)?.recent(now)
    }

    /// A tick has committed that was opened `latency` ago, or the first is about to open. Its pace allows it `leeway` before it is late.
    pub fn committed(&mut self, uptime: Duration, latency: Duration, leeway: Duration) {
        self.note_lateness(uptime);
        self.fresh_as_of = Some(uptime.saturating_sub(latency) + leeway);
    }

    fn note_lateness(&mut self, uptime: Duration) {
        if self.fresh_as_of.is_some_and(|opened| uptime >= opened + LATE) {
            self.late_until = uptime + WINDOW;
        }
    }

    /// Whether the generation is too young for a planned change. While its ticks are still late, one would lengthen the same delay.
    pub fn defers_plans(&self, now: Duration) -> bool {
        now < self.lasts_until || (self.are_ticks_late && now < self.generation_began + MAX_CATCHING_UP)
    }

    /// Whether this very process should not be in the next generation.
    pub fn keeps_out(&self, member: &Member) -> bool {
        self.on_probation.contains(member) || self.to_shed.iter().any(|shed| shed.member == *member)
    }

    pub fn to_shed(&self) -> &[Shed] {
        &self.to_shed
    }

    /// The members that hold ticks up, the worst first.
    pub fn reported(&self) -> &[Straggler] {
        &self.reported
    }

    /// Decides afresh who is to be shed, and who may return.
    pub fn watch(&mut self, now: Duration, uptime: Duration, topology: &Topology, progress: Progress) {
        let elapsed = now - self.last_watch.replace(now).unwrap_or(now);
        self.note_lateness(uptime);
        self.are_ticks_late = uptime < self.late_until;
        self.are_ticks_stalled = self.fresh_as_of.is_some_and(|opened| uptime >= opened + LATE + STALLED);
        let recent = |member: &Member| self.recent_measurements(now, &member.address);
        let measured = Vec::from_iter(topology.members.iter().map(recent));
        let median = diagnosis::median(&Vec::from_iter(measured.iter().flatten().copied()));
        self.is_any_disk_failing = measured.iter().flatten().any(Measurements::has_failing_disk);
        // Among a few, a median means nothing.
        let is_known = 2 * measured.iter().flatten().count() > measured.len();

        let fading = 0.5_f64.powf(elapsed.div_duration_f64(BLAME_HALF_LIFE));
        self.nodes.values_mut().for_each(|record| record.blame_s *= fading);
        let rate_while_late = if diagnosis::is_saturated(&median) { BLAME_RATE_IF_SATURATED } else { 1.0 };
        let mut slow = BTreeSet::new();
        for (node, own) in topology.nodes().zip(&measured).filter(|_| is_known) {
            let Some(own) = own else { continue };
            let record = self.nodes.entry(topology.member(node).address.clone()).or_default();
            if own.has_failing_disk() && !diagnosis::has_slow_disk(own, &median) {
                record.failed_with_others_at = Some(now);
            }
            let Some(slowness) = diagnosis::diagnose(own, &median) else { continue };
            let rate = match progress {
                Progress::Ticking if own.has_failing_disk() => 1.0,
                // Overload makes ticks late and queues long by itself, and one machine fewer would make it worse.
                _ if diagnosis::is_overloaded(&median) && !matches!(slowness, Slowness::Pausing { .. }) => continue,
                Progress::Ticking if uptime < self.late_until => rate_while_late,
                Progress::Recovering if own.has_failing_disk() => BLAME_RATE_IN_RECOVERY,
                _ => continue,
            };
            record.blame_s += rate * elapsed.as_secs_f64();
            // Blame starts only once a sync is long, and fades, so one that hangs counts by its own length. In a recovery
            // that holds only if it began earlier, and so not under that load. It may have made the last coordinator
            // resign, whose record of blame is gone.
            let sync = Duration::from_millis(own.sync_ms.into());
            let is_excused = progress == Progress::Recovering && sync <= now - self.generation_began;
            // After a stall that all disks shared, one is always the last to say that it is over.
            let shared = [
                record.failed_with_others_at.map(|at| now - at),
                self.own_disk_failed_at.map(|at| uptime.saturating_sub(at)),
            ];
            let alone = shared.into_iter().flatten().fold(sync, Duration::min);
            if alone.as_secs_f64() >= BLAME_TO_EVICT_S && !is_excused {
                record.blame_s = record.blame_s.max(BLAME_TO_EVICT_S);
            }
            record.slowness = Some(slowness);
            slow.insert(node);
        }
        self.judge(now, topology, &slow, &measured);
        self.review_probations(now, topology, &median, &measured);
    }

    /// Chooses among the members that are `slow` at this moment.
    fn judge(
        &mut self,
        now: Duration,
        topology: &Topology,
        slow: &BTreeSet<NodeId>,
        measured: &[Option<Measurements>],
    ) {
        self.to_shed.clear();
        self.reported.clear();
        let with_record = |node: NodeId| Some((node, self.nodes.get(&topology.member(node).address)?));
        let mut suspects = Vec::from_iter(topology.nodes().filter_map(with_record));
        let worst_s = suspects.iter().map(|(_, record)| record.blame_s).fold(0.0, f64::max);
        suspects.retain(|(_, record)| record.blame_s >= BLAME_TO_REPORT_S.max(SUSPECT_SHARE * worst_s));
        suspects.sort_by(|(_, one), (_, other)| other.blame_s.total_cmp(&one.blame_s));

        let is_alive = |shed: &&Shed| self.nodes.get(&shed.member.address).is_some_and(|it| it.recent(now).is_some());
        let already_shed = topology.shed.iter().filter(is_alive).count();
        let are_few =
            already_shed + suspects.len() <= (already_shed + topology.members.len()).div_ceil(NODES_FOR_ONE_SHED);
        let is_due = suspects.iter().any(|(node, record)| slow.contains(node) && record.blame_s >= BLAME_TO_SHED_S);
        let mut leaving = BTreeSet::new();
        for (node, record) in suspects.into_iter().filter(|(node, _)| slow.contains(node)) {
            let Some(slowness) = record.slowness else { continue };
            let probation_s = record.next_probation_s(now);
            let is_failing = matches!(slowness, Slowness::SlowDisk { .. })
                && measured[node.index()].is_some_and(|own| own.has_failing_disk());
            let has_failed = is_failing && record.blame_s >= BLAME_TO_EVICT_S;
            let can_stall = is_failing || matches!(slowness, Slowness::ShortOfCores { .. });
            let stalls_ticks = can_stall && self.are_ticks_stalled && record.blame_s >= BLAME_TO_END_A_STALL_S;
            leaving.insert(node);
            let objection = if has_failed {
                None
            } else if !are_few {
                Some(Remedy::KeptAmongMany)
            } else if now < self.lasts_until && matches!(slowness, Slowness::ShortOfCores { .. }) {
                Some(Remedy::Watched)
            } else if !stalls_ticks && (!is_due || record.blame_s < BLAME_TO_SHED_S / 2.0) {
                // A machine's nodes are slow together, so those that are nearly due go in the same generation.
                Some(Remedy::Watched)
            } else {
                headroom::objection(topology, &leaving, measured)
            };
            let member = topology.member(node);
            if objection.is_some() {
                leaving.remove(&node);
            } else {
                self.to_shed.push(Shed { member: member.clone(), slowness, probation_s });
            }
            // One that is to be shed is reported by the topology once it is. Until then the cluster can't do without it.
            let remedy = objection.unwrap_or(Remedy::KeptForReplicas);
            self.reported.push(Straggler { address: member.address.clone(), slowness, remedy });
        }
        self.reported.truncate(MAX_REPORTED);
    }

    fn review_probations(
        &mut self,
        now: Duration,
        topology: &Topology,
        median: &Measurements,
        members: &[Option<Measurements>],
    ) {
        let is_needed = || machines(&topology.members) < topology.copies as usize || headroom::is_any_full(members);
        self.on_probation.clear();
        for shed in &topology.shed {
            let record = self.nodes.entry(shed.member.address.clone()).or_default();
            record.last_shed = Some((Duration::from_secs(shed.probation_s.into()), now));
            let own = record.recent(now);
            if record.unwell_at.is_none() || !own.is_some_and(|own| diagnosis::is_well(&own, median, shed.slowness)) {
                record.unwell_at = Some(now);
            }
            if own.is_some_and(|own| own.has_failing_disk()) {
                record.failing_at = Some(now);
            }
            // A slow node is better than too few copies, or than refusing writes.
            let unfit_at = if is_needed() { record.failing_at } else { record.unwell_at };
            if unfit_at.is_some_and(|at| now < at + Duration::from_secs(shed.probation_s.into())) {
                self.on_probation.push(shed.member.clone());
            }
        }
    }
}
