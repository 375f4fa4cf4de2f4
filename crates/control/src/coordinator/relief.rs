//! Gives a machine that is full, while the others have room, less to do.
//!
//! Every tick waits for every machine, so the slowest sets the pace of all. It is not shed, which would cost copies. First it
//! is *crowded*: it asks its clients to use other nodes, which takes no generation. If it stays full because others take its
//! cores, it *rests*: by a planned move it gives its shards to the nodes that have their copies, and relays for nobody. It still
//! keeps its own copies. It gets all back once it would have had room for it for a while, which doubles each time (journal 1030).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;

use super::health;
use crate::clock::{GOOD_STANDING, WINDOW};
use crate::{Measurements, NodeId, Topology};

/// Longer than a large merge, which fills any machine. Each client that leaves is late by a tick or two.
const FULL_BEFORE_CROWDED: Duration = WINDOW.saturating_mul(3);
/// About as long as a move takes. Most spells of crowding are shorter, and would be over before it helped.
const FULL_BEFORE_REST: Duration = GOOD_STANDING;
/// A host is crowded for half a minute or for hours, and moves should take a small part of the time in either case.
const FIRST_PROBATION: Duration = GOOD_STANDING.saturating_mul(2);
const LAST_PROBATION: Duration = FIRST_PROBATION.saturating_mul(16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Working,
    Crowded,
    Resting,
}

impl Stage {
    /// What is left of a machine's work, in percent (journal 1030).
    fn work_percent(self) -> u32 {
        match self {
            Self::Working => 100,
            Self::Crowded => 80,
            Self::Resting => 45,
        }
    }
}

#[derive(Default)]
struct Case {
    stage: Stage,
    /// By how much it has lately been full for longer than not.
    full_for: Duration,
    /// That of its last relief, and what is left of it. It runs down while the node would have room, and up again while not.
    probation: Duration,
    unserved: Duration,
    released_at: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Relief {
    cases: BTreeMap<Address, Case>,
    last_look: Duration,
}

/// What relief depends on.
pub(super) struct Scene<'a> {
    pub topology: &'a Topology,
    /// By [`NodeId`].
    pub measured: &'a [Option<Measurements>],
    pub late_at: Option<Duration>,
    /// Whether some shards fit nowhere, so that every node's memory is needed.
    pub lacks_memory: bool,
}

impl Relief {
    /// A new coordinator knows only who has been given nothing. Members that are `passed_over` may have little for another reason.
    pub fn new(topology: Option<&Topology>, passed_over: &BTreeSet<Address>) -> Self {
        let Some(topology) = topology else { return Self::default() };
        let light = topology.light_members().into_iter().map(|node| topology.member(node).address.clone());
        let resting = light.filter(|address| !topology.draining.contains(address) && !passed_over.contains(address));
        let (stage, probation) = (Stage::Resting, scaled(FIRST_PROBATION));
        let case = |address| (address, Case { stage, probation, unserved: probation, ..Case::default() });
        Self { cases: resting.map(case).collect(), ..Self::default() }
    }

    pub fn observe(&mut self, now: Duration, &Scene { topology, measured, late_at, lacks_memory }: &Scene) {
        let elapsed = now - std::mem::replace(&mut self.last_look, now);
        let needs_all = lacks_memory || health::is_any_full(measured);
        for (address, case) in self.cases.iter_mut().filter(|(_, case)| case.stage == Stage::Resting) {
            if needs_all || topology.draining.contains(address) {
                case.release(now);
            }
        }
        self.cases.retain(|address, case| {
            let is_known = topology.members.iter().chain(&topology.absent).any(|it| it.address == *address);
            let is_remembered = case.released_at.is_some_and(|at| now < at + LAST_PROBATION);
            is_known && (case.stage > Stage::Working || !case.full_for.is_zero() || is_remembered)
        });
        let Some(median) = health::median(measured).filter(|it| it.cores_idle_percent > 0) else { return };
        // What the usual machine would have left, once it had taken its part of another's work.
        let heirs = (topology.members.len().clamp(2, crate::placement::MAX_NEIGHBOURS + 1) - 1) as u32;
        let room = median.cores_idle_percent.saturating_sub(busy_percent(&median) / heirs);

        let known = topology.nodes().zip(measured).filter_map(|(node, it)| Some((node, it.as_ref()?)));
        let mut known = Vec::from_iter(known.filter(|(_, it)| it.cores_idle_percent > 0));
        known.sort_by_key(|(_, it)| it.cores_idle_percent);
        let relieved = self.cases.values().filter(|case| case.stage > Stage::Working).count();
        let mut vacancies = topology.members.len().div_ceil(health::NODES_FOR_ONE_SHED).saturating_sub(relieved);
        for (node, own) in known {
            let address = &topology.member(node).address;
            let is_full = own.cores_idle_percent.saturating_mul(health::OUTLIER_FACTOR) <= room;
            if !is_full && !self.cases.contains_key(address) {
                continue;
            }
            let may_rest = |this: &Self| {
                // A node that fills its cores by itself has a hot key or many readers, and its heirs would be as full.
                let is_robbed = own.cores_taken_percent.saturating_mul(2) >= busy_percent(own);
                let leaving = this.among(topology, Stage::Resting).chain([node]).collect();
                is_robbed
                    && late_at.is_some_and(|at| now < at + FULL_BEFORE_REST)
                    && !needs_all
                    && !topology.draining.contains(address)
                    && health::has_memory_without(topology, &leaving, measured)
            };
            let is_due = |case: &Case| case.stage == Stage::Crowded && case.full_for >= scaled(FULL_BEFORE_REST);
            let rests = is_full && self.cases.get(address).is_some_and(is_due) && may_rest(self);
            let case = self.cases.entry(address.clone()).or_default();
            case.full_for = moved(case.full_for, elapsed, is_full, scaled(FULL_BEFORE_REST));
            if case.stage == Stage::Working {
                if case.full_for >= scaled(FULL_BEFORE_CROWDED) && vacancies > 0 {
                    vacancies -= 1;
                    case.probation = (2 * case.probation).clamp(scaled(FIRST_PROBATION), LAST_PROBATION);
                    (case.stage, case.unserved) = (Stage::Crowded, case.probation);
                    tracing::info!(node = %address, "its cores are full while others' are not, so its clients are asked to leave");
                }
                continue;
            }
            // Between a third of the usual room and a half, a node stays as it is.
            let idle_with_all = 100_u32.saturating_sub(busy_percent(own) * 100 / case.stage.work_percent());
            case.unserved = moved(case.unserved, elapsed, 2 * idle_with_all < room.max(1), case.probation);
            if rests {
                (case.stage, case.unserved) = (Stage::Resting, case.probation);
            } else if case.unserved.is_zero() {
                case.release(now);
            }
        }
    }

    fn among<'a>(&'a self, topology: &'a Topology, least: Stage) -> impl Iterator<Item = NodeId> + 'a {
        self.cases.iter().filter(move |(_, case)| case.stage >= least).filter_map(|(at, _)| topology.node_at(at))
    }

    /// The members whose clients should go elsewhere.
    pub fn crowded(&self, topology: &Topology) -> Vec<NodeId> {
        self.among(topology, Stage::Crowded).collect()
    }

    /// The nodes that should own no shards.
    pub fn resting(&self) -> BTreeSet<Address> {
        self.cases.iter().filter(|(_, case)| case.stage == Stage::Resting).map(|(at, _)| at.clone()).collect()
    }

    /// The nodes that may have rested, and should have their shares again.
    pub fn released(&self) -> impl Iterator<Item = &Address> {
        let is_released = |case: &Case| case.stage < Stage::Resting && case.released_at.is_some();
        self.cases.iter().filter(move |(_, case)| is_released(case)).map(|(address, _)| address)
    }
}

impl Case {
    fn release(&mut self, now: Duration) {
        (self.stage, self.full_for, self.released_at) = (Stage::Working, Duration::ZERO, Some(now));
    }
}

/// The simulation of whole nodes runs for only seconds.
fn scaled(time: Duration) -> Duration {
    Duration::from_millis(host::scaled(time.as_millis() as u64)).max(WINDOW)
}

fn busy_percent(node: &Measurements) -> u32 {
    100_u32.saturating_sub(node.cores_idle_percent)
}

pub(super) fn moved(level: Duration, by: Duration, is_up: bool, max: Duration) -> Duration {
    if is_up { (level + by).min(max) } else { level.saturating_sub(by) }
}
