//! Evens out how much of the space of key hashes each worker owns, moving few shards.
//!
//! Moves that need little copying are made first. After those, workers give up their most isolated shards, and the shards
//! that move are dealt out in order. So a worker's shards tend to be contiguous.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use repr::HashRange;

use super::{Site, min_shards_a_worker};
use crate::{Member, NodeId, Owner};

/// A range's width, coarse enough that ranges which were cut to be equal are.
fn weight(range: HashRange) -> u64 {
    ((range.width() + (1 << 23)) >> 24) as u64
}

/// Whether moving `weight` narrows a `gap` between two loads. The twentieth allows for rounding.
fn is_worth_moving(gap: u64, weight: u64) -> bool {
    gap > weight + weight / 20
}

/// A node that could take a shard cheaply.
pub(super) struct Offer {
    /// A position among the shards.
    pub shard: usize,
    pub to: NodeId,
}

/// How much each worker owns.
pub(super) struct Loads {
    staying: BTreeMap<Owner, u64>,
    /// With those that rest.
    draining: BTreeMap<Owner, u64>,
}

impl Loads {
    pub fn new(site: &Site) -> Self {
        let mut loads = Self { staying: BTreeMap::new(), draining: BTreeMap::new() };
        let is_off =
            |member: &Member| site.draining.contains(&member.address) || site.resting.contains(&member.address);
        let may_rest = !site.members.iter().all(is_off);
        for (member, id) in site.members.iter().zip(0..) {
            let is_off = if may_rest { is_off(member) } else { site.draining.contains(&member.address) };
            let group = if is_off { &mut loads.draining } else { &mut loads.staying };
            group.extend((0..member.workers).map(|worker| (Owner { node: NodeId(id), worker }, 0)));
        }
        loads
    }

    /// The workers that are staying, in order.
    pub fn workers(&self) -> impl Iterator<Item = Owner> {
        self.staying.keys().copied()
    }

    pub fn add(&mut self, owner: Owner, range: HashRange) {
        if let Some(load) = self.staying.get_mut(&owner).or(self.draining.get_mut(&owner)) {
            *load += weight(range);
        }
    }

    /// That of a worker which is staying.
    pub fn of(&self, owner: Owner) -> Option<u64> {
        self.staying.get(&owner).copied()
    }

    pub fn pass(&mut self, range: HashRange, from: Owner, to: Owner) {
        self.staying.entry(from).and_modify(|load| *load -= weight(range));
        self.add(to, range);
    }

    /// Whether two workers that are staying would be more even if one passed `range` to the other.
    pub fn narrows_gap(&self, range: HashRange, from: Owner, to: Owner) -> bool {
        self.of(from).zip(self.of(to)).is_some_and(|(from, to)| is_worth_moving(from.saturating_sub(to), weight(range)))
    }

    /// The least loaded worker of `nodes`, preferring those that are staying.
    pub fn least_loaded_of(&self, nodes: &[NodeId]) -> Owner {
        let least = |group: &BTreeMap<Owner, u64>| {
            let workers = |&node: &NodeId| group.range(Owner { node, worker: 0 }..=Owner { node, worker: u32::MAX });
            nodes.iter().flat_map(workers).min_by_key(|(_, load)| **load).map(|(owner, _)| *owner)
        };
        least(&self.staying).or_else(|| least(&self.draining)).unwrap_or(Owner { node: NodeId(0), worker: 0 })
    }

    fn fair_share(&self) -> u64 {
        weight(HashRange::ALL) / self.staying.len() as u64
    }

    /// Whether things are uneven enough to be worth moving data for, though nobody has joined or is leaving.
    pub fn is_lopsided(&self) -> bool {
        self.staying.values().any(|load| *load == 0 || *load > self.fair_share() * 13 / 10)
    }

    /// Whether shares would be more even if `owner` gave as much as `range` to the worker that has least.
    pub fn gains_by_giving(&self, owner: Owner, range: HashRange) -> bool {
        let least = self.staying[&self.extremes().0];
        // One that is draining should own nothing.
        self.staying.get(&owner).is_none_or(|load| is_worth_moving(load - least, weight(range)))
    }

    /// Into how many pieces a shard must be cut for shares to come out nearly equal.
    pub fn pieces_for(&self, range: HashRange) -> usize {
        let widest = self.fair_share() / min_shards_a_worker() as u64 * 21 / 20;
        weight(range).div_ceil(widest).next_power_of_two() as usize
    }

    /// The owner that each shard should have, given the one that it has. The loads must be those of `shards`.
    pub fn balance(mut self, shards: &[(HashRange, Owner)], offers: &[Offer]) -> Vec<Owner> {
        let mut owners: Vec<_> = shards.iter().map(|(_, owner)| *owner).collect();
        let mut accepted = self.accept(shards, offers);
        accepted.sort_by_key(|(_, to)| *to);
        for moves in accepted.chunk_by(|a, b| a.1.node == b.1.node) {
            deal(shards, moves.to_vec(), &mut owners);
        }

        let mut spare = most_isolated_last(shards);
        spare.iter_mut().for_each(|(owner, spare)| spare.retain(|shard| owners[*shard] == *owner));
        let mut moves = Vec::new();
        for owner in self.draining.keys().copied().collect::<Vec<_>>() {
            for shard in spare.remove(&owner).unwrap_or_default() {
                let to = self.extremes().0;
                self.add(to, shards[shard].0);
                moves.push((shard, to));
            }
        }
        loop {
            let (to, from) = self.extremes();
            let Some(shard) = spare.get_mut(&from).and_then(Vec::pop) else { break };
            let moved = weight(shards[shard].0);
            if !is_worth_moving(self.staying[&from] - self.staying[&to], moved) {
                break;
            }
            self.pass(shards[shard].0, from, to);
            moves.push((shard, to));
        }
        deal(shards, moves, &mut owners);
        owners
    }

    /// Takes the `offers` that move a shard from a worker with more than its share to one with less.
    fn accept(&mut self, shards: &[(HashRange, Owner)], offers: &[Offer]) -> Vec<(usize, Owner)> {
        let fair_share = self.fair_share();
        let mut moved = BTreeSet::new();
        let mut moves = Vec::new();
        for offer in offers {
            let (range, from) = shards[offer.shard];
            let to = self.least_loaded_of(&[offer.to]);
            let rounding = weight(range) / 20;
            let Some(&load) = self.staying.get(&to).filter(|load| **load + rounding < fair_share) else { continue };
            let can_give = |giver: &u64| *giver > fair_share + rounding && is_worth_moving(giver - load, weight(range));
            if to.node != from.node && self.staying.get(&from).is_none_or(can_give) && moved.insert(offer.shard) {
                self.pass(range, from, to);
                moves.push((offer.shard, to));
            }
        }
        moves
    }

    /// The least and the most loaded of the workers that are staying.
    fn extremes(&self) -> (Owner, Owner) {
        let least = self.workers().zip(self.staying.values()).min_by_key(|(_, load)| **load);
        let most = self.workers().zip(self.staying.values()).max_by_key(|(_, load)| **load);
        least.zip(most).map(|(least, most)| (least.0, most.0)).expect("a site has a member that is staying")
    }
}

/// Makes the `moves`, but in order: among shards of one width it makes no difference to the loads who gets which.
fn deal(shards: &[(HashRange, Owner)], mut moves: Vec<(usize, Owner)>, owners: &mut [Owner]) {
    let mut by_key_hash = moves.clone();
    by_key_hash.sort_by_key(|(shard, _)| (weight(shards[*shard].0), *shard));
    moves.sort_by_key(|(shard, to)| (weight(shards[*shard].0), *to));
    by_key_hash.into_iter().zip(moves).for_each(|((shard, _), (_, to))| owners[shard] = to);
}

/// For each shard, how many contiguous shards of one worker it is among.
pub(super) fn run_lengths(shards: &[(HashRange, Owner)]) -> Vec<usize> {
    shards.chunk_by(|a, b| a.1 == b.1).flat_map(|run| std::iter::repeat_n(run.len(), run.len())).collect()
}

/// Each worker's shards, with those of its longest contiguous run first.
fn most_isolated_last(shards: &[(HashRange, Owner)]) -> BTreeMap<Owner, Vec<usize>> {
    let mut order: Vec<_> = run_lengths(shards).into_iter().map(Reverse).zip(0..).collect();
    order.sort();
    let mut owned = BTreeMap::<_, Vec<_>>::new();
    for (_, shard) in order {
        let (_, owner): (_, Owner) = shards[shard];
        owned.entry(owner).or_default().push(shard);
    }
    owned
}
