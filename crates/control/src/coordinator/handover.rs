//! Decides when the coordinator gives up the lead. [`super::turns`] chooses who gets it.
//!
//! There are two reasons: its own disk is failing, or the cluster waits for nodes that it can't reach. In both cases it first
//! has the voters ping, and resigns only on evidence that one of them would do better.

use std::collections::BTreeSet;
use std::time::Duration;

use exchange::Address;

use super::health::Health;
use super::review::Concerns;
use super::stall::has_hung;
use super::turns::Successor;
use super::{Action, Coordinator};
use crate::Topology;
use crate::message::Status;

/// For how long a stopped cluster waits for nodes that only other voters can reach, before one of those takes over.
const MAX_CUT_OFF: Duration = Duration::from_secs(5);
/// How many such nodes the voters are asked to try.
const MAX_SOUGHT: usize = 8;

impl Coordinator {
    pub(super) fn consider_handover(&mut self, awake: Duration, out: &mut Vec<Action>) {
        if self.has_failing_disk() {
            self.leave_failing_disk(awake, out);
        }
        let sought = self.sought(awake);
        // Nodes that only a voter with a hung disk reaches can't give the log a majority without it.
        let needed = self.sought_if(awake, false);
        let helps =
            |it: &Status| it.reached.iter().any(|node| if has_hung(it) { &needed } else { &sought }.contains(node));
        let is_voter = |status: &&Status| self.clocks.voters().contains(&status.member.address);
        let is_cut_off = !sought.is_empty() && self.roster.present(awake).filter(is_voter).any(helps);
        self.cut_off.take_if(|(_, last)| awake >= *last + MAX_CUT_OFF);
        if is_cut_off {
            let first = self.cut_off.map_or(awake, |(first, _)| first);
            self.cut_off = Some((first, awake));
            if awake >= first + MAX_CUT_OFF {
                let others = self.living_voters(awake).filter(|it| it.member.address != self.settings.address);
                // A slow voter may be the only way to the nodes that are needed.
                let fit = others.filter(|it| !it.measurements.has_failing_disk() || (!has_hung(it) && helps(it)));
                out.push(self.make_way(awake, fit.map(|it| &it.member.address), &sought));
            }
        }
    }

    /// With its own log stuck, this node could not even evict itself. But if every majority needs its disk, another
    /// leader would be no faster, and an election would cost many of its syncs.
    fn leave_failing_disk(&mut self, awake: Duration, out: &mut Vec<Action>) {
        let sound = Vec::from_iter(self.living_voters(awake).filter(|it| !it.measurements.has_failing_disk()));
        let is_stuck = self.roster.answer(&self.settings.address).is_some_and(has_hung);
        let has_majority = |voter: &&Status| {
            let reaches =
                |other: &&&Status| other.member == voter.member || voter.reached.contains(&other.member.address);
            let backers = if is_stuck { sound.len() } else { sound.iter().filter(reaches).count() };
            2 * backers > self.clocks.voters().len()
        };
        if sound.iter().any(has_majority) {
            return out.push(Action::Resign);
        }
        for voter in Vec::from_iter(sound.iter().map(|it| it.member.clone())) {
            out.push(self.notice_for(awake, &voter));
            self.roster.probe(awake, &voter.address, out);
        }
    }

    pub(super) fn for_voters_to_ping(&self, awake: Duration) -> Vec<Address> {
        let voters = if self.has_failing_disk() { self.clocks.voters() } else { &[] };
        [&self.sought(awake), voters].concat()
    }

    pub(super) fn has_failing_disk(&self) -> bool {
        self.roster.answer(&self.settings.address).is_some_and(|status| self.roster.has_worse_disk(status))
    }

    fn living_voters(&self, awake: Duration) -> impl Iterator<Item = &Status> {
        let alive = self.clocks.voters().iter().filter(move |it| self.roster.health(awake, it) != Health::Dead);
        alive.filter_map(|it| self.roster.answer(it))
    }

    fn make_way<'a>(&self, awake: Duration, voters: impl Iterator<Item = &'a Address>, sought: &[Address]) -> Action {
        let well = self.roster.present(awake).filter(|it| !self.roster.is_unwell(awake, it));
        let well = Vec::from_iter(well.map(|it| it.member.clone()));
        let could_load = |topology: &Topology| {
            topology.members.iter().all(|it| well.contains(it)) && self.may_have_everything(topology, &well)
        };
        let worth_keeping = self.ledger.topology.as_deref().filter(|topology| could_load(topology));
        let successor = |address| {
            let reached = self.roster.answer(address).into_iter().flat_map(|status| &status.reached);
            let keeps_members = worth_keeping.is_some_and(|topology| topology.node_at(address).is_some());
            Successor { address, keeps_members, reaches: reached.filter(|node| sought.contains(node)).count() }
        };
        let (successor, turns) = self.turns.pass(self.ledger.committed, awake, voters.map(successor));
        Action::ResignTo(successor, turns)
    }

    /// While the cluster waits for nodes, their data, a disk that hangs or a cut link: some that this node can't reach.
    /// In its first turns it seeks at once those with data that the members may lack, since a try without them is slow.
    fn sought(&self, awake: Duration) -> Vec<Address> {
        self.sought_if(awake, self.log_awaits_hung_disk(awake))
    }

    fn sought_if(&self, awake: Duration, log_waits: bool) -> Vec<Address> {
        let Concerns { blocked, stall, links, .. } = &self.concerns;
        let is_split =
            self.ledger.topology.as_ref().is_some_and(|topology| links.is_any_cut_among(topology, &topology.members));
        let waits = blocked.is_some() || stall.lacks_data() || stall.awaits_hung_disk() || is_split || log_waits;
        let is_hasty = self.turns.is_hasty(self.ledger.committed, awake);
        let missed = if is_hasty { self.missed_sources(awake) } else { BTreeSet::new() };
        let topology = self.ledger.topology.iter().filter(|_| waits || !missed.is_empty());
        let nodes = topology
            .flat_map(|topology| topology.members.iter().chain(topology.absent.iter().rev()))
            .map(|node| &node.address);
        let nodes = nodes.filter(|node| waits || missed.contains(node));
        nodes.filter(|node| self.roster.health(awake, node) == Health::Dead).take(MAX_SOUGHT).cloned().collect()
    }

    /// A voter whose disk hangs still answers, and so keeps this node in the lead though nothing can be logged.
    fn log_awaits_hung_disk(&self, awake: Duration) -> bool {
        let (hung, sound): (Vec<_>, Vec<_>) = self.living_voters(awake).partition(|it| has_hung(it));
        !hung.is_empty() && 2 * sound.len() <= self.clocks.voters().len()
    }
}
