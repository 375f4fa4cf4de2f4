//! Chooses the nodes that back a shard.
//!
//! A node's shards are backed by its few *neighbours*, in equal shares. So a tick's copies cross few links, and yet a
//! dead node's work is spread widely. Nodes stand in a ring that takes one from each machine in turn, and a
//! node's neighbours are the next ones on other machines. A change of members alters only nearby neighbourhoods.

use std::collections::{BTreeMap, BTreeSet};

use super::Site;
use crate::NodeId;

const MAX_NEIGHBOURS: usize = 8;

/// For an owner and a node, how many of that owner's shards the node copies.
type Uses = BTreeMap<(NodeId, NodeId), usize>;

pub(super) struct Ring {
    machines: Vec<usize>,
    neighbours: Vec<Vec<NodeId>>,
    copies_now: usize,
    copies_after_drains: usize,
}

impl Ring {
    pub fn new(site: &Site) -> Self {
        let (mut machines, mut ring) = (Vec::new(), Vec::new());
        for (machine, nodes) in site.members.chunk_by(|a, b| a.machine == b.machine).enumerate() {
            for rank in 0..nodes.len() {
                ring.push((rank, NodeId(machines.len() as u32)));
                machines.push(machine);
            }
        }
        ring.sort();
        let stays = |node: &NodeId| !site.draining.contains(&site.members[node.index()].address);
        let replicas_on = |nodes: &mut dyn Iterator<Item = NodeId>| {
            nodes.map(|node| machines[node.index()]).collect::<BTreeSet<_>>().len().min(site.copies as usize)
        };
        let copies_now = replicas_on(&mut ring.iter().map(|(_, node)| *node));
        let copies_after_drains = replicas_on(&mut ring.iter().map(|(_, node)| *node).filter(stays));

        let mut neighbours = vec![Vec::new(); ring.len()];
        for (position, (_, node)) in ring.iter().enumerate() {
            let (chosen, own) = (&mut neighbours[node.index()], machines[node.index()]);
            let mut reached = BTreeSet::from([own]);
            for next in ring[position..].iter().chain(&ring[..position]).map(|(_, next)| *next).filter(stays) {
                let has_room = chosen.len() < MAX_NEIGHBOURS;
                if !has_room && reached.len() >= copies_now {
                    break;
                }
                if reached.insert(machines[next.index()]) || (has_room && machines[next.index()] != own) {
                    chosen.push(next);
                }
            }
        }
        Self { machines, neighbours, copies_now, copies_after_drains }
    }

    /// How many copies there are machines for.
    pub fn copies_now(&self) -> usize {
        self.copies_now
    }

    pub fn neighbours(&self, node: NodeId) -> &[NodeId] {
        &self.neighbours[node.index()]
    }

    /// Whether `node` is on none of the machines of `set`.
    pub fn fits(&self, set: &[NodeId], node: NodeId) -> bool {
        set.iter().all(|other| self.machines[other.index()] != self.machines[node.index()])
    }

    /// `owner` and the first of `candidates` that are on further machines, up to `count` in all.
    pub fn apart(&self, owner: NodeId, candidates: impl Iterator<Item = NodeId>, count: usize) -> Vec<NodeId> {
        let mut set = vec![owner];
        for node in candidates {
            if set.len() < count && self.fits(&set, node) {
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

    /// Among the neighbours of the owner that `set` starts with, and that are on none of its machines.
    fn least_used(&self, set: &[NodeId], uses: &Uses) -> Option<NodeId> {
        let fitting = self.neighbours(set[0]).iter().copied().filter(|node| self.fits(set, *node));
        fitting.min_by_key(|node| uses.get(&(set[0], *node)).copied().unwrap_or(0))
    }

    /// The copies that shards should end up with, given each one's owner and present holders. A holder is kept if
    /// it is a neighbour that has no more than its share.
    pub fn ideal(&self, shards: Vec<(NodeId, Vec<NodeId>)>) -> Vec<Vec<NodeId>> {
        let count = self.copies_after_drains;
        let mut backups = vec![0_usize; self.machines.len()];
        shards.iter().for_each(|(owner, _)| backups[owner.index()] += count - 1);
        let share = |owner: NodeId| backups[owner.index()].div_ceil(self.neighbours(owner).len().max(1));
        let mut uses = Uses::new();
        let mut sets = Vec::with_capacity(shards.len());
        for (owner, holders) in shards {
            let neighbours = self.neighbours(owner);
            let has_room = |node: &NodeId| uses.get(&(owner, *node)).is_none_or(|uses| *uses < share(owner));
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
    fn level(&self, sets: &mut [Vec<NodeId>], share: impl Fn(NodeId) -> usize) {
        let mut uses = count_uses(sets);
        for set in sets {
            let (owner, share) = (set[0], share(set[0]));
            for position in 1..set.len() {
                let old = set.remove(position);
                let is_under = |node: &NodeId| uses.get(&(owner, *node)).is_none_or(|uses| *uses < share);
                let relief = self.least_used(set, &uses).filter(|node| uses[&(owner, old)] > share && is_under(node));
                let new = relief.unwrap_or(old);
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
