//! Starts no drain or join whose moves would not fit on the nodes that receive them.
//!
//! A move can't be taken back, and a shard that its owner can't load stops the cluster. Sizes are estimated from the
//! median member, so one that is stale or has a hot key counts for little. What has not been measured is taken to fit.
//! Repair after a failure is never held back.

use std::collections::BTreeSet;
use std::time::Duration;

use exchange::Address;
use repr::HashRanges;

use super::{Coordinator, Phase};
use crate::ledger::Draft;
use crate::message::Status;
use crate::placement::{self, Site};
use crate::{Measurements, Member, NodeId, Shard, Topology};

const MIB: u64 = 1 << 20;
/// Once members have loaded their shards, it takes this long for the coordinator to hear how large those are.
const MEASURING_TIME: Duration = Duration::from_secs(2);
/// A little more than a new owner of one failure owns. That is common, and loading from others' disks would make its start slow.
const MAX_SHARES_AT_START: f64 = 1.6;
const ALL_PLACES: f64 = (1_u128 << 64) as f64;

impl Coordinator {
    /// Why `leaving` can't be drained along with the members that have been asked to leave already, if it can't.
    pub(super) fn objection_to_drain(
        &self,
        now: Duration,
        topology: &Topology,
        leaving: &Address,
        passed_over: &BTreeSet<Address>,
    ) -> Option<String> {
        topology.node_at(leaving)?;
        let draining = BTreeSet::from_iter(topology.draining.iter().chain(&self.drains).chain([leaving]).cloned());
        let site = Site { draining: &draining, resting: self.relief.resting(), ..Site::of(topology, passed_over) };
        let planned = placement::repair(topology, &site, &HashRanges::default());

        let (owned, saved) =
            (shares(topology, &topology.shards, owner), shares(topology, &topology.shards, in_sync_replicas));
        let stored_bytes = self.total_bytes(now, topology, &owned, |it| it.stored_bytes);
        let file_bytes = self.total_bytes(now, topology, &saved, |it| it.disk.used_bytes);
        let will_own = shares(topology, &planned, |it| vec![it.goal.as_ref().map_or(it.owner, |goal| goal.owner).node]);
        // Old copies stay until all the new ones are whole.
        let will_save = shares(topology, &planned, |it| Vec::from_iter(it.copies.iter().map(|copy| copy.node)));

        topology.members.iter().enumerate().find_map(|(node, member)| {
            let disk = self.measured(now, member)?.disk;
            let disk_bytes = disk.used_bytes.saturating_add(disk.spare_bytes);
            let memory_bytes = self.roster.answer(&member.address)?.capacity_bytes;
            let needs = [
                ("in memory", owned[node], will_own[node], stored_bytes, memory_bytes),
                ("on its disk", saved[node], will_save[node], file_bytes, disk_bytes),
            ];
            needs.into_iter().find_map(|(place, share, next_share, total_bytes, room_bytes)| {
                let needed_bytes = (total_bytes * next_share as f64 / ALL_PLACES) as u64;
                (next_share > share && room_bytes > 0 && needed_bytes > room_bytes).then(|| {
                    let (address, needed, room) = (&member.address, needed_bytes.div_ceil(MIB), room_bytes / MIB);
                    format!(
                        "without {leaving}, {address} would hold about {needed} MiB {place}, and has room for {room}. \
                         Add a node, or give --force"
                    )
                })
            })
        })
    }

    /// Takes out of `nodes` the newcomers that could not hold their shares, the smallest first.
    pub(super) fn take_too_small<'a>(
        &self,
        now: Duration,
        topology: &Topology,
        nodes: &mut Vec<&'a Status>,
    ) -> Vec<&'a Status> {
        let mut too_small = Vec::new();
        loop {
            let newcomers = nodes.iter().copied().filter(|it| !self.roster.is_member(&it.member));
            let Some(smallest) = newcomers.min_by_key(|it| capacity_a_worker(it)) else { return too_small };
            let workers = staying_workers(topology, nodes.iter().map(|it| &it.member));
            if !self.awaits_sizes(now, topology, smallest)
                && self.excessive_share_bytes(now, topology, smallest, workers).is_none()
            {
                return too_small;
            }
            nodes.retain(|it| it.member != smallest.member);
            too_small.push(smallest);
        }
    }

    /// Why a node that is left out could not hold its share, if it could not.
    pub(super) fn objection_to_join(&self, now: Duration, address: &Address) -> Option<String> {
        let (topology, node) = (self.ledger.topology.as_ref()?, self.roster.answer(address)?);
        let workers = staying_workers(topology, topology.members.iter().chain([&node.member]));
        let needed = self.excessive_share_bytes(now, topology, node, workers)?.div_ceil(MIB);
        Some(format!(
            "this node is left out, because it would hold about {needed} MiB in memory, and has room for {}; restart it \
             with more --memory or fewer --workers",
            node.capacity_bytes / MIB
        ))
    }

    /// The places of those nodes in `draft` that have just started, own far more than their share, and may be short of memory.
    ///
    /// Such a node has yet to take what serving needs, so shards that only just load would take it past its limit. All that
    /// is known of their size is that of its files.
    pub(super) fn overload_at_start(&self, old: &Topology, draft: &Draft) -> HashRanges {
        let staying = draft.members.iter().filter(|it| !draft.draining.contains(&it.address));
        let workers: f64 = staying.map(|it| f64::from(it.workers)).sum();
        let mut owned = vec![0; draft.members.len()];
        draft.shards.iter().for_each(|shard| owned[shard.owner.node.index()] += shard.range.width());
        let is_overloaded = |(member, places): (&Member, u128)| {
            let may_be_short = |it: &Status| it.measurements.disk.used_bytes > it.capacity_bytes / 2;
            places as f64 / ALL_PLACES > MAX_SHARES_AT_START * f64::from(member.workers) / workers
                && self.roster.answer(&member.address).is_some_and(may_be_short)
                && !old.members.contains(member)
        };
        let overloaded = Vec::from_iter(draft.members.iter().zip(owned).map(is_overloaded));
        draft.shards.iter().filter(|shard| overloaded[shard.owner.node.index()]).map(|shard| shard.range).collect()
    }

    /// A node whose workers have as much memory as some member's can only help, however full the cluster is.
    fn is_small_newcomer(&self, topology: &Topology, node: &Status) -> bool {
        let mut members = topology.members.iter().filter_map(|member| self.roster.answer(&member.address));
        topology.node_at(&node.member.address).is_none()
            && members.all(|member| capacity_a_worker(member) > capacity_a_worker(node))
    }

    /// Members that are loading their shards seem to store little. Only a node that has had its share before is let in
    /// on those figures.
    fn awaits_sizes(&self, now: Duration, topology: &Topology, node: &Status) -> bool {
        let ready_at = if let Phase::Running(run) = &self.phase { run.ready_at() } else { None };
        let is_returning = topology.absent.iter().any(|absent| absent.address == node.member.address);
        ready_at.is_none_or(|at| now < at + MEASURING_TIME) && !is_returning && self.is_small_newcomer(topology, node)
    }

    /// The share of a newcomer in a cluster of so many `workers`, if that is too much for it.
    fn excessive_share_bytes(&self, now: Duration, topology: &Topology, node: &Status, workers: u64) -> Option<u64> {
        if !self.is_small_newcomer(topology, node) {
            return None;
        }
        let stored_bytes =
            self.total_bytes(now, topology, &shares(topology, &topology.shards, owner), |it| it.stored_bytes);
        let share_bytes = (stored_bytes * f64::from(node.member.workers) / workers.max(1) as f64) as u64;
        (share_bytes > node.capacity_bytes).then_some(share_bytes)
    }

    /// What all places would take, going by the `bytes` that members use for their `shares`.
    fn total_bytes(&self, now: Duration, topology: &Topology, shares: &[u128], bytes: fn(&Measurements) -> u64) -> f64 {
        let estimate = |(member, share): (&Member, &u128)| {
            Some(bytes(&self.measured(now, member).filter(|_| *share > 0)?) as f64 * ALL_PLACES / *share as f64)
        };
        let mut estimates = Vec::from_iter(topology.members.iter().zip(shares).filter_map(estimate));
        estimates.sort_by(f64::total_cmp);
        estimates.get(estimates.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
    }

    /// A new coordinator has only the answers to its probes.
    fn measured(&self, now: Duration, member: &Member) -> Option<Measurements> {
        let answered = || Some(self.roster.answer(&member.address)?.measurements);
        self.roster.measurements(now, &member.address).or_else(answered)
    }
}

/// For each member, the number of places in those `shards` of which it is among the `holders`.
fn shares(topology: &Topology, shards: &[Shard], holders: fn(&Shard) -> Vec<NodeId>) -> Vec<u128> {
    let mut shares = vec![0; topology.members.len()];
    for shard in shards {
        holders(shard).into_iter().for_each(|node| shares[node.index()] += shard.range.width());
    }
    shares
}

fn owner(shard: &Shard) -> Vec<NodeId> {
    vec![shard.owner.node]
}

fn in_sync_replicas(shard: &Shard) -> Vec<NodeId> {
    Vec::from_iter(shard.copies.iter().filter(|copy| copy.whole).map(|copy| copy.node))
}

fn capacity_a_worker(node: &Status) -> u64 {
    node.capacity_bytes / u64::from(node.member.workers.max(1))
}

fn staying_workers<'a>(topology: &Topology, nodes: impl Iterator<Item = &'a Member>) -> u64 {
    nodes.filter(|node| !topology.draining.contains(&node.address)).map(|node| u64::from(node.workers)).sum()
}
