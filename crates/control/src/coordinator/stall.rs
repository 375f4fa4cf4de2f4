//! Deals with nodes that are alive, and yet keep a tick or a recovery waiting.
//!
//! The tree says only that somebody is late. Once a step is overdue, every member is asked how far it is. If a minority
//! is behind the rest for long, or again and again, it is at fault. Failing that, the work may just be large, and the
//! generation is started afresh only after a much longer wait, which doubles each time. The wait is short if a few
//! disks hang, since that is no matter of work. Nodes that finish each step, but slowly, are for [`super::health`].
//!
//! The ends of a cut link are behind too, and that takes over 6 s to be reported. So a node's time counts from the roll call
//! that finds it behind. Only if it shows that it reaches every member does it count from the tick's opening.

use std::collections::BTreeMap;
use std::time::Duration;

use exchange::Address;
use repr::{Generation, HashRange, HashRanges, Time};

use super::Action;
use super::health::{Offence, Roster};
use super::links::MAX_FULL_SURVEY;
use super::run::Awaited;
use crate::clock::{Every, HUNG_SYNC};
use crate::message::Status;
use crate::{NodeId, Topology};

struct Limits {
    minority: Duration,
    everybody: Duration,
}

fn limits(recovering: bool) -> Limits {
    let [minority, everybody] = if recovering { [20, 120] } else { [6, 30] }.map(Duration::from_secs);
    Limits { minority, everybody }
}

const OVERDUE: Duration = Duration::from_millis(1500);
/// Nodes repeat that data is missing for as long as it is.
const MISSING_LIFE: Duration = Duration::from_secs(2);
/// A node that keeps nobody waiting for this long is cleared of all blame.
const FORGIVENESS: Duration = Duration::from_secs(30);
const MAX_NAMED: usize = 4;

#[derive(Default)]
pub(super) struct Stall {
    roll_call: Every,
    /// The step that was overdue at the last roll call.
    asked_about: Option<Time>,
    laggards: Vec<Address>,
    /// Those that have been among a few behind at every roll call since then, all about one tick.
    behind_since: BTreeMap<Address, Duration>,
    /// The share of its limit for which each node has kept the others waiting, in whatever steps and generations.
    blamed: BTreeMap<Address, f64>,
    hopeless: bool,
    awaits_hung_disk: bool,
    /// How many generations in a row were given up with nobody to blame.
    given_up: u32,
    /// When a disk was last seen to hang. It may be only slow, so a tick that finishes soon after does not end that row.
    hung_at: Option<Duration>,
    /// What each node has said that it lacks, and when.
    missing: BTreeMap<NodeId, (Duration, Vec<HashRange>)>,
    /// Likewise, what each has no memory for.
    too_large: BTreeMap<Address, (Duration, Vec<HashRange>)>,
}

impl Stall {
    pub fn begin(&mut self) {
        let (given_up, blamed) = (self.given_up + u32::from(self.hopeless), std::mem::take(&mut self.blamed));
        *self = Self { given_up, blamed, hung_at: self.hung_at, ..Self::default() };
    }

    pub fn missing(&mut self, now: Duration, from: NodeId, ranges: Vec<HashRange>) {
        self.missing.insert(from, (now, ranges));
    }

    pub fn too_large(&mut self, now: Duration, from: &Address, ranges: Vec<HashRange>) {
        self.too_large.insert(from.clone(), (now, ranges));
    }

    /// The key hashes whose owners have no memory for them.
    pub fn unloadable(&self) -> HashRanges {
        self.too_large.values().flat_map(|(_, ranges)| ranges.iter().copied()).collect()
    }

    pub fn lacks_memory(&self) -> bool {
        self.too_large.values().any(|(_, ranges)| !ranges.is_empty())
    }

    /// Whether recovery waits for data that no member has, or that its owner can't load.
    pub fn lacks_data(&self) -> bool {
        self.missing.values().chain(self.too_large.values()).any(|(_, ranges)| !ranges.is_empty())
    }

    /// Whether the generation should be started afresh.
    pub fn is_hopeless(&self) -> bool {
        self.hopeless
    }

    /// Whether ticks wait for a disk that hangs, though starting afresh has been tried.
    pub fn awaits_hung_disk(&self) -> bool {
        self.awaits_hung_disk
    }

    pub fn watch(
        &mut self,
        now: Duration,
        awaited: Option<Awaited>,
        topology: &Topology,
        roster: &mut Roster,
        out: &mut Vec<Action>,
    ) {
        let recovering = awaited.is_some_and(|awaited| awaited.time == topology.start);
        self.missing.retain(|_, (at, _)| recovering && now < *at + MISSING_LIFE);
        self.too_large.retain(|_, (at, _)| recovering && now < *at + MISSING_LIFE);
        if awaited.is_none() && self.hung_at.is_none_or(|at| now >= at + FORGIVENESS) {
            self.given_up = 0;
        }
        if !self.roll_call.due(now, roster.time_limit() / 2) {
            return;
        }
        let asked_about = self.asked_about.take();
        self.laggards = asked_about.map(|time| laggards(time, topology, roster)).unwrap_or_default();
        self.blame(now, limits(recovering).minority, topology, roster);

        let Some(overdue) = awaited.filter(|awaited| now >= awaited.since + OVERDUE) else {
            self.behind_since.clear();
            return (self.hopeless, self.awaits_hung_disk) = (false, false);
        };
        self.follow_laggards(now, overdue, asked_about == Some(overdue.time) && !recovering, topology, roster);
        self.asked_about = Some(overdue.time);
        topology.members.iter().for_each(|member| roster.probe(now, &member.address, out));
        let doubling = 1 << self.given_up.min(5);
        let has_hung = have_few_hung(HUNG_SYNC, topology, roster);
        self.hung_at = has_hung.then_some(now).or(self.hung_at);
        self.awaits_hung_disk = self.given_up > 0 && has_hung;
        let has_hung_throughout = have_few_hung(HUNG_SYNC * doubling, topology, roster);
        let limit = if has_hung_throughout { HUNG_SYNC } else { limits(recovering).everybody } * doubling;
        self.hopeless = now >= overdue.since + limit && !self.lacks_data();
    }

    /// Blames the laggards if they are a minority.
    fn blame(&mut self, now: Duration, limit: Duration, topology: &Topology, roster: &mut Roster) {
        let are_at_fault = self.laggards.len() <= topology.members.len() / 2 && !self.lacks_data();
        let suspects = if are_at_fault { &self.laggards[..] } else { &[] };
        let period = roster.time_limit() / 2;
        for (_, share) in self.blamed.iter_mut().filter(|(address, _)| !suspects.contains(address)) {
            *share -= period.div_duration_f64(FORGIVENESS);
        }
        for address in suspects {
            let share = self.blamed.entry(address.clone()).and_modify(|share| *share += period.div_duration_f64(limit));
            if *share.or_default() >= 1.0 {
                roster.ban(now, address, Offence::Stalled);
            }
        }
        self.blamed.retain(|_, share| (0.0..1.0).contains(share));
    }

    /// Evicts those that alone have kept a `tick` open for too long, though no link of theirs is cut.
    fn follow_laggards(
        &mut self,
        now: Duration,
        tick: Awaited,
        are_its: bool,
        topology: &Topology,
        roster: &mut Roster,
    ) {
        let members = &topology.members;
        let are_few = are_its && self.laggards.len() <= members.len() / 2 && members.len() <= MAX_FULL_SURVEY;
        let since = |laggard: &Address| (laggard.clone(), *self.behind_since.get(laggard).unwrap_or(&now));
        self.behind_since = self.laggards.iter().filter(|_| are_few).map(since).collect();
        let limit = limits(false).minority;
        for (laggard, since) in &self.behind_since {
            let reaches_all =
                |it: &Status| members.iter().all(|peer| peer.address == *laggard || it.reached.contains(&peer.address));
            // After a stall that all have shared, one is always the last.
            if now >= (tick.since + limit).max(*since + limit / 2) && roster.answer(laggard).is_some_and(reaches_all) {
                roster.ban(now, laggard, Offence::Stalled);
            }
        }
    }

    /// Whether a member should show whom it reaches.
    pub fn must_ping(&self, member: &Address) -> bool {
        self.behind_since.contains_key(member)
    }

    /// What the generation is waiting for, and which shards are missing.
    pub fn explain(&self, generation: Generation) -> (String, Vec<HashRange>) {
        let named: Vec<_> = self.laggards.iter().take(MAX_NAMED).map(Address::to_string).collect();
        let missing: HashRanges = self.missing.values().flat_map(|(_, ranges)| ranges.iter().copied()).collect();
        if let Some((node, _)) = self.too_large.iter().find(|(_, (_, ranges))| !ranges.is_empty()) {
            let advice = "start any nodes that are down, add a node, restart it with more --memory, or DROP a table \
                          or a view, outside a transaction";
            return (format!("the shards of {node} don't fit in its memory; {advice}"), missing.into());
        }
        let reason = match (missing.ranges(), self.laggards.len()) {
            ([first, ..], _) => {
                format!("no node within reach has all the data of shard {first}; start any that are down")
            }
            ([], 0) => format!("generation {generation} is waiting for its members"),
            ([], count) => {
                format!("generation {generation} is waiting for {count} nodes, such as {}", named.join(", "))
            }
        };
        (reason, missing.into())
    }
}

/// The members that, by their answers to the last roll call, had not finished the step at `time`.
fn laggards(time: Time, topology: &Topology, roster: &Roster) -> Vec<Address> {
    let is_behind = |it: &Status| it.entered != Some(topology.generation) || it.voted < Some(time);
    let addresses = topology.members.iter().map(|member| &member.address);
    addresses.filter(|it| roster.answer(it).is_none_or(is_behind)).cloned().collect()
}

pub(super) fn has_hung(status: &Status) -> bool {
    status.measurements.has_hung_disk()
}

/// Whether some members, but at most half, say that a sync has taken this `long`.
fn have_few_hung(long: Duration, topology: &Topology, roster: &Roster) -> bool {
    let answers = topology.members.iter().filter_map(|member| roster.answer(&member.address));
    let hung = answers.filter(|it| Duration::from_millis(it.measurements.sync_ms.into()) >= long).count();
    (1..=topology.members.len() / 2).contains(&hung)
}
