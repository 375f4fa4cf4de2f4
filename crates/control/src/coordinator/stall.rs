//! Finds out what a tick or a recovery waits for, while all members are alive.
//!
//! The tree says only that somebody is late. Once a step is overdue, every member is asked how far it is. If a minority
//! is behind the rest, the roster charges them for the time. Failing that, the work may just be large, and the generation is
//! started afresh only after a much longer wait, which doubles each time. The wait is short if a few disks hang, since
//! that is no matter of work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use exchange::Address;
use repr::{Generation, HashRange, HashRanges, Time};

use super::Action;
use super::health::Roster;
use super::run::Awaited;
use crate::clock::{DATA_WAIT, Every, GOOD_STANDING, HUNG_SYNC, OVERDUE_TICK, WINDOW};
use crate::message::Status;
use crate::{Incarnation, Member, NodeId, Topology};

/// A recovery loads shards from disk, so it is given this many times as long as a tick.
const RECOVERY_FACTOR: u32 = 4;
const MAX_NAMED: usize = 4;

#[derive(Default)]
pub(super) struct Stall {
    roll_call: Every,
    /// The step that was overdue at the last roll call.
    asked_about: Option<Time>,
    /// Those that were behind then.
    pub laggards: Vec<Address>,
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
    lacking_since: Option<Duration>,
    /// Whether the members have been brought together only to load what they can.
    pub is_loading: bool,
    /// The members of each generation that has waited for data in vain, since the last commit or the last round of tries.
    pub tried: BTreeSet<BTreeSet<Incarnation>>,
}

impl Stall {
    pub fn begin(&mut self) {
        let (given_up, tried) = (self.given_up + u32::from(self.hopeless), std::mem::take(&mut self.tried));
        *self = Self { given_up, tried, hung_at: self.hung_at, ..Self::default() };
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

    pub fn has_tried(&self, members: &[Member]) -> bool {
        self.tried.contains(&members.iter().map(|member| member.incarnation).collect())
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
        // Nodes repeat that data is missing for as long as it is.
        self.missing.retain(|_, (at, _)| recovering && now < *at + WINDOW);
        self.too_large.retain(|_, (at, _)| recovering && now < *at + WINDOW);
        self.lacking_since = self.lacking_since.or(Some(now)).filter(|_| self.is_loading || self.lacks_data());
        if self.lacking_since.is_some_and(|since| now >= since + DATA_WAIT) {
            // Those that have lacked data before may have it now.
            self.tried.retain(|_| !self.is_loading);
            self.tried.insert(topology.members.iter().map(|member| member.incarnation).collect());
        }
        if awaited.is_none() && self.hung_at.is_none_or(|at| now >= at + GOOD_STANDING) {
            self.given_up = 0;
        }
        if !self.roll_call.due(now, roster.time_limit() / 2) {
            return;
        }
        let asked_about = self.asked_about.take();
        self.laggards = asked_about.map(|time| laggards(time, topology, roster)).unwrap_or_default();
        let are_at_fault = self.laggards.len() <= topology.members.len() / 2 && !self.lacks_data();
        let factor = if recovering { RECOVERY_FACTOR } else { 1 };
        let tick = awaited.filter(|it| Some(it.time) == asked_about && !recovering);
        let tick_age = tick.map_or(Duration::ZERO, |tick| now - tick.since);
        roster.charge(now, if are_at_fault { &self.laggards } else { &[] }, roster.time_limit() / 2 / factor, tick_age);

        let Some(overdue) = awaited.filter(|awaited| now >= awaited.since + OVERDUE_TICK) else {
            return (self.hopeless, self.awaits_hung_disk) = (false, false);
        };
        self.asked_about = Some(overdue.time);
        topology.members.iter().for_each(|member| roster.probe(now, &member.address, out));
        let doubling = 1 << self.given_up.min(5);
        let has_hung = have_few_hung(HUNG_SYNC, topology, roster);
        self.hung_at = has_hung.then_some(now).or(self.hung_at);
        self.awaits_hung_disk = self.given_up > 0 && has_hung;
        let has_hung_throughout = have_few_hung(HUNG_SYNC * doubling, topology, roster);
        let limit = if has_hung_throughout { HUNG_SYNC } else { GOOD_STANDING * factor } * doubling;
        self.hopeless = now >= overdue.since + limit && !self.lacks_data();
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

/// Whether some members, but at most half, say that a sync has taken this `long`.
fn have_few_hung(long: Duration, topology: &Topology, roster: &Roster) -> bool {
    let answers = topology.members.iter().filter_map(|member| roster.answer(&member.address));
    let hung = answers.filter(|it| it.measurements.sync() >= long).count();
    (1..=topology.members.len() / 2).contains(&hung)
}
