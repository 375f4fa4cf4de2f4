//! Chooses the nodes that back a shard.
//!
//! A node's shards are backed by its few *neighbours*, in equal shares. So a tick's copies cross few links, and yet a
//! dead node's work is spread widely. Nodes stand in a ring that takes one from each machine and each zone in turn, and a
//! node's neighbours are the next ones that could hold a copy beside it. A change of members alters few neighbourhoods much.

use std::collections::{BTreeMap, BTreeSet};

use super::Site;
use crate::NodeId;

pub(crate) const MAX_NEIGHBOURS: usize = 8;
/// No zone is given more than this many times its nodes' share of the copies, just to keep them apart. At two, the one node in
/// a zone of a cluster of five has a copy of everything, but not the first that returns to a zone of ten.
const MAX_ZONE_SHARES: usize = 2;

/// For an owner and a node, how many of that owner's shards the node copies.
type Uses = BTreeMap<(NodeId, NodeId), usize>;

pub(super) struct Ring {
    machines: Vec<usize>,
    zones: Vec<usize>,
    /// The most copies of one shard that a zone should have.
    copies_a_zone: usize,
    neighbours: Vec<Vec<NodeId>>,
    copies_now: usize,
    copies_after_drains: usize,
}

impl Ring {
    pub fn new(site: &Site) -> Self {
        let (mut machines, mut in_zones) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (machine, nodes) in site.members.chunk_by(|a, b| a.machine == b.machine).enumerate() {
            // A machine is in one zone, whatever its other nodes say.
            let zone = nodes.iter().find(|it| it.zone.is_some()).unwrap_or(&nodes[0]).domain();
            in_zones.entry(zone).or_default().push(machines.len()..machines.len() + nodes.len());
            machines.extend(std::iter::repeat_n(machine, nodes.len()));
        }
        let (mut zones, mut ring) = (vec![0; machines.len()], Vec::new());
        for (zone, in_zone) in in_zones.values().enumerate() {
            for (place, nodes) in in_zone.iter().enumerate() {
                zones[nodes.clone()].fill(zone);
                // Each zone's machines are spaced evenly round the ring.
                let angle = (2 * place + 1) * machines.len().pow(2) / in_zone.len();
                ring.extend(nodes.clone().enumerate().map(|(rank, node)| ((rank, angle, zone), NodeId(node as u32))));
            }
        }
        ring.sort();
        let ring = Vec::from_iter(ring.into_iter().map(|(_, node)| node));
        let stays = |node: &NodeId| !site.draining.contains(&site.members[node.index()].address);
        let staying = Vec::from_iter(ring.iter().copied().filter(stays));
        let machines_of = |nodes: &[NodeId]| BTreeSet::from_iter(nodes.iter().map(|it| machines[it.index()])).len();
        let [copies_now, count] = [&ring, &staying].map(|nodes| machines_of(nodes).min(site.copies as usize));

        let mut by_zone = vec![Vec::new(); in_zones.len()];
        staying.iter().for_each(|node| by_zone[zones[node.index()]].push(*node));
        let has_room = |each: &usize| {
            let room = |zone: &Vec<_>| {
                (staying.len() * machines_of(zone).min(*each)).min(MAX_ZONE_SHARES * count * zone.len())
            };
            by_zone.iter().map(room).sum::<usize>() >= count * staying.len()
        };
        let copies_a_zone = (1..count).find(has_room).unwrap_or(copies_now);

        let neighbours = vec![Vec::new(); ring.len()];
        let mut this = Self { machines, zones, copies_a_zone, neighbours, copies_now, copies_after_drains: count };
        for (position, node) in ring.iter().enumerate() {
            let (mut chosen, mut reached) = (Vec::new(), vec![*node]);
            for next in ring[position..].iter().chain(&ring[..position]).copied().filter(stays) {
                let has_room = chosen.len() < MAX_NEIGHBOURS;
                if !has_room && reached.len() >= copies_now {
                    break;
                }
                let reaches_further = this.fits(&reached, next);
                reached.extend(reaches_further.then_some(next));
                chosen.extend((reaches_further || (has_room && this.fits(&[*node], next))).then_some(next));
            }
            this.neighbours[node.index()] = chosen;
        }
        this
    }

    /// How many copies there are machines for.
    pub fn copies_now(&self) -> usize {
        self.copies_now
    }

    pub fn neighbours(&self, node: NodeId) -> &[NodeId] {
        &self.neighbours[node.index()]
    }

    /// Whether `node` is on none of the machines of `set`.
    fn is_apart(&self, set: &[NodeId], node: NodeId) -> bool {
        set.iter().all(|other| self.machines[other.index()] != self.machines[node.index()])
    }

    /// Whether it is also in a zone that should have another copy.
    pub fn fits(&self, set: &[NodeId], node: NodeId) -> bool {
        let in_zone = set.iter().filter(|other| self.zones[other.index()] == self.zones[node.index()]);
        self.is_apart(set, node) && in_zone.count() < self.copies_a_zone
    }

    /// Whether a shard with these copies is in as many zones as it should be.
    pub fn is_spread(&self, copies: &[NodeId]) -> bool {
        self.apart(copies[0], copies.iter().copied(), usize::MAX).len() >= self.copies_after_drains.min(copies.len())
    }

    /// `owner` and the first of `candidates` that fit beside it, up to `count` in all.
    pub fn apart(&self, owner: NodeId, candidates: impl Iterator<Item = NodeId>, count: usize) -> Vec<NodeId> {
        self.extend(vec![owner], candidates, count, Self::fits)
    }

    /// The copies to go on with. A `whole` one is kept in whatever zone, since only a goal may drop it.
    pub fn keep(&self, owner: NodeId, whole: &[NodeId], others: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let set = self.apart(owner, whole.iter().copied(), self.copies_now);
        let set = self.extend(set, whole.iter().copied(), self.copies_now, Self::is_apart);
        self.extend(set, others, self.copies_now, Self::fits)
    }

    fn extend(
        &self,
        mut set: Vec<NodeId>,
        candidates: impl Iterator<Item = NodeId>,
        count: usize,
        fits: fn(&Self, &[NodeId], NodeId) -> bool,
    ) -> Vec<NodeId> {
        for node in candidates {
            if set.len() < count && fits(self, &set, node) {
                set.push(node);
            }
        }
        set
    }

    /// Brings each set, which starts with its owner, up to `count` with the owner's least used neighbours.
    pub fn complete(&self, sets: &mut [Vec<NodeId>], count: usize) {
        let mut uses = count_uses(sets);
        for set in sets {
            while set.len() < count {
                let Some(node) = self.least_used(set, &uses) else { break };
                *uses.entry((set[0], node)).or_default() += 1;
                set.push(node);
            }
        }
    }

    /// Among the neighbours of the owner that `set` starts with, and that fit beside it.
    fn least_used(&self, set: &[NodeId], uses: &Uses) -> Option<NodeId> {
        let fitting = self.neighbours(set[0]).iter().copied().filter(|node| self.fits(set, *node));
        fitting.min_by_key(|node| uses.get(&(set[0], *node)).copied().unwrap_or(0))
    }

    /// The copies that shards should end up with, given each one's owner and present holders. A holder is kept if
    /// it is a neighbour that has no more than its share.
    pub fn ideal(&self, shards: Vec<(NodeId, Vec<NodeId>)>) -> Vec<Vec<NodeId>> {
        let count = self.copies_after_drains;
        let mut owned = vec![0_usize; self.machines.len()];
        shards.iter().for_each(|(owner, _)| owned[owner.index()] += 1);
        let share = |owner: NodeId, node: NodeId| {
            let (neighbours, owned) = (self.neighbours(owner), owned[owner.index()]);
            let is_beside = |it: &NodeId| self.zones[it.index()] == self.zones[node.index()];
            // Few neighbours in one zone have to take all that the other zones can't.
            let left = count - self.apart(owner, neighbours.iter().copied().filter(|it| !is_beside(it)), count).len();
            let beside = neighbours.iter().copied().filter(is_beside).count();
            (owned * (count - 1)).div_ceil(neighbours.len().max(1)).max((owned * left).div_ceil(beside.max(1)))
        };
        let mut uses = Uses::new();
        let mut sets = Vec::with_capacity(shards.len());
        for (owner, holders) in shards {
            let neighbours = self.neighbours(owner);
            let has_room = |node: &NodeId| uses.get(&(owner, *node)).is_none_or(|uses| *uses < share(owner, *node));
            let set =
                self.apart(owner, holders.into_iter().filter(|it| neighbours.contains(it)).filter(has_room), count);
            set.iter().for_each(|node| *uses.entry((owner, *node)).or_default() += 1);
            sets.push(set);
        }
        self.complete(&mut sets, count);
        self.level(&mut sets, share);
        sets
    }

    /// Passes copies from neighbours that are over their share to those under it. Keeping holders leaves the vacancies
    /// in a few sets, and a newcomer can fill only one in each.
    fn level(&self, sets: &mut [Vec<NodeId>], share: impl Fn(NodeId, NodeId) -> usize) {
        let mut uses = count_uses(sets);
        for set in sets {
            let owner = set[0];
            for position in 1..set.len() {
                let old = set.remove(position);
                let is_under = |node: &NodeId| uses.get(&(owner, *node)).is_none_or(|uses| *uses < share(owner, *node));
                let relief = self.least_used(set, &uses).filter(|_| uses[&(owner, old)] > share(owner, old));
                let new = relief.filter(is_under).unwrap_or(old);
                *uses.entry((owner, old)).or_default() -= 1;
                *uses.entry((owner, new)).or_default() += 1;
                set.insert(position, new);
            }
        }
    }
}

fn count_uses(sets: &[Vec<NodeId>]) -> Uses {
    let mut uses = Uses::new();
    sets.iter().for_each(|set| set.iter().for_each(|node| *uses.entry((set[0], *node)).or_default() += 1));
    uses
}
