//! Decides where shards live in the next generation.
//!
//! No node that may hold data is ever dropped from a shard: it stays as a copy, or is remembered as a former
//! holder. An owner changes only when its node is gone or too small, or when all the copies of the shard's goal are whole.
//! Copies are on different machines, except that a moving shard keeps its old ones until it switches, and that an
//! owner which can't save its own has a stand-in ([`stand_ins`]). They are in as many zones as have the nodes for that.

mod affinity;
mod balance;
mod neighbours;
mod relief;
mod spread;
mod stand_ins;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use exchange::Address;
use repr::{HashRange, HashRanges};

use crate::{Goal, Member, NodeId, Owner, Replica, Shard, Topology};
use balance::Loads;
pub(crate) use neighbours::MAX_NEIGHBOURS;
use neighbours::Ring;
pub(crate) use relief::relieve;
pub(crate) use stand_ins::can_stand_in;

/// A worker owns from this many shards to twice as many.
const SHARDS_A_WORKER: usize = 8;

/// Most simulated clusters have fewer shards, each of which costs files at every checkpoint.
fn min_shards_a_worker() -> usize {
    (host::scaled(SHARDS_A_WORKER as u64) as usize).max(2)
}

/// The cluster that shards are to be placed on.
#[derive(Clone)]
pub(crate) struct Site<'a> {
    /// Not empty, and sorted by machine.
    pub members: &'a [Member],
    /// Leaves at least one member.
    pub draining: &'a BTreeSet<Address>,
    pub copies: u32,
    /// Members that are to fill no copy which another can.
    pub passed_over: &'a BTreeSet<Address>,
    /// Whether some are passed over, or were in the last generation. Shares may be uneven then.
    pub is_uneven: bool,
    /// Members that were not in the last generation, with the key hashes that their disks have snapshots of.
    pub returning: Vec<(NodeId, HashRanges)>,
    /// Members that keep copies, but are to own no shard that another can.
    pub resting: BTreeSet<Address>,
}

impl<'a> Site<'a> {
    /// That of `topology`, were these members `passed_over`.
    pub fn of(topology: &'a Topology, passed_over: &'a BTreeSet<Address>) -> Self {
        let is_uneven = !passed_over.is_empty();
        Self {
            members: &topology.members,
            draining: &topology.draining,
            copies: topology.copies,
            passed_over,
            is_uneven,
            returning: Vec::new(),
            resting: BTreeSet::new(),
        }
    }
}

/// The shards of a new cluster. With nothing written yet, every copy is whole.
pub(crate) fn found(site: &Site) -> Vec<Shard> {
    let ring = Ring::new(site);
    // A multiple of the number of neighbours, so that they can share a dead node's shards equally.
    let each = min_shards_a_worker().next_multiple_of(ring.neighbours(NodeId(0)).len().max(1));
    let owners: Vec<_> = Loads::new(site).workers().flat_map(|owner| std::iter::repeat_n(owner, each)).collect();
    let mut sets: Vec<_> = owners.iter().map(|owner| vec![owner.node]).collect();
    ring.complete(&mut sets, ring.copies_now());
    let shard = |((range, owner), set): ((_, _), Vec<_>)| {
        let copies = set.into_iter().map(|node| Replica { node, whole: true }).collect();
        Shard { range, owner, copies, former: Vec::new(), goal: None }
    };
    HashRange::ALL.split(owners.len()).zip(owners).zip(sets).map(shard).collect()
}

/// The shards of `old` after a change of members. Each must have a copy or a former holder among them.
/// Those in `unloadable` did not fit their owners, and are given out again.
pub(crate) fn repair(old: &Topology, site: &Site, unloadable: &HashRanges) -> Vec<Shard> {
    let ring = Ring::new(site);
    let ids: BTreeMap<_, _> = site.members.iter().zip(0..).map(|(member, id)| (&member.address, NodeId(id))).collect();
    let renamed: Vec<_> = old.members.iter().map(|member| ids.get(&member.address).copied()).collect();
    let holders = |shard: &Shard| Holders {
        copies: shard.copies.iter().filter_map(|it| Some(Replica { node: renamed[it.node.index()]?, ..*it })).collect(),
        former: shard.former.iter().filter_map(|address| ids.get(address).copied()).collect(),
        returning: affinity::returning(site, shard),
        next_owner: shard.next_owner().and_then(|owner| seat(site, &renamed, owner)),
        goal_owner: shard.goal.as_ref().and_then(|goal| renamed[goal.owner.node.index()]),
        goal_replicas: shard.goal.iter().flat_map(|goal| &goal.copies).filter_map(|it| renamed[it.index()]).collect(),
    };
    let holders: Vec<_> = old.shards.iter().map(holders).collect();

    let mut loads = Loads::new(site);
    let owners = take_over(old, site, &renamed, &holders, unloadable, &mut loads);
    let kept = |(owner, held): (&Owner, &Holders)| ring.keep(owner.node, &held.with(true), held.best_first());
    let mut sets = Vec::from_iter(owners.iter().zip(&holders).map(kept));
    ring.complete(&mut sets, ring.copies_now());
    let grown = site.members.iter().zip(0..).any(|(_, id)| !renamed.contains(&Some(NodeId(id))));
    let moving = old.shards.iter().any(|shard| shard.goal.is_some());
    if grown || moving {
        spread::spread_fills(site, &ring, &holders, &mut sets);
    }

    let mut shards = Vec::with_capacity(sets.len());
    for (((was, owner), mut set), held) in old.shards.iter().zip(owners).zip(sets).zip(&holders) {
        let mut former = was.former.clone();
        former.extend(was.copies.iter().map(|copy| old.member(copy.node).address.clone()));
        // An owner that is not whole must not displace its stand-in. The goal drops that when it is no longer needed.
        if site.is_uneven && !held.replica_on(owner.node).whole {
            set.extend(Vec::from_iter(held.with(true).into_iter().filter(|node| !set.contains(node))));
        }
        let copies = set.into_iter().map(|node| held.replica_on(node)).collect();
        shards.push((Shard { range: was.range, owner, copies, former, goal: None }, held));
    }
    // A lone failure starts no move, since the node may be back soon. Nor does one that comes in the middle of others.
    let mut planned = Loads::new(site);
    shards.iter().for_each(|(shard, held)| planned.add(held.next_owner.unwrap_or(shard.owner), shard.range));
    let is_spread = shards.iter().all(|(shard, held)| ring.is_spread(&planned_copies(shard, held, &ring)));
    if grown || site.is_uneven || !site.draining.is_empty() || planned.is_lopsided() || !is_spread {
        shards = set_goals(shards, site, &ring, loads);
    } else {
        keep_goals(&mut shards, &ring);
    }
    shards.into_iter().map(|(shard, _)| tidy_former(shard, site.members)).collect()
}

/// Whether [`repair`] would give some of the `unloadable` shards to a worker that owns much less than their owner does.
/// It never holds again right after that repair, so a cluster that is simply too small starts no generation.
pub(crate) fn can_relieve(topology: &Topology, unloadable: &HashRanges) -> bool {
    if unloadable.is_empty() {
        return false;
    }
    let mut loads = Loads::new(&Site::of(topology, &BTreeSet::new()));
    topology.shards.iter().for_each(|shard| loads.add(shard.owner, shard.range));
    let unloadable = Vec::from_iter(topology.shards.iter().filter(|shard| unloadable.overlaps(shard.range)));
    let Some(widest) = unloadable.iter().map(|shard| shard.range).max_by_key(|range| range.width()) else {
        return false;
    };
    unloadable.iter().any(|shard| loads.gains_by_giving(shard.owner, widest))
}

/// Whether some shards are moving, and every copy that they need is whole.
pub(crate) fn can_switch(topology: &Topology) -> bool {
    topology.shards.iter().any(|shard| shard.goal.is_some())
        && topology.shards.iter().all(|shard| shard.goal.is_none() || is_filled(topology, shard))
}

/// How far the shards that are to go to one node have come.
#[derive(Clone, Copy, Default)]
pub(crate) struct Handovers {
    /// They have every copy that they need.
    pub filled: usize,
    /// Those of them that it can read from its own disk.
    pub loadable: usize,
    pub filling: usize,
}

pub(crate) fn handovers(topology: &Topology) -> BTreeMap<NodeId, Handovers> {
    let mut by_node = BTreeMap::<_, Handovers>::new();
    for (shard, owner) in topology.shards.iter().filter_map(|shard| Some((shard, shard.next_owner()?))) {
        let handovers = by_node.entry(owner.node).or_default();
        if is_filled(topology, shard) {
            handovers.filled += 1;
            handovers.loadable += usize::from(shard.replica_on(owner.node).is_some_and(|copy| copy.whole));
        } else {
            handovers.filling += 1;
        }
    }
    by_node
}

/// Switches every filled shard to its goal, unless its next owner is `unready`.
pub(crate) fn switch(topology: &Topology, unready: &BTreeSet<NodeId>) -> Vec<Shard> {
    let mut shards = topology.shards.clone();
    let is_awaited = |shard: &Shard| shard.next_owner().is_none_or(|owner| !unready.contains(&owner.node));
    for shard in shards.iter_mut().filter(|shard| is_filled(topology, shard) && is_awaited(shard)) {
        let goal = shard.goal.take().expect("only a shard that has a goal is filled");
        shard.owner = goal.owner;
        let dropped = shard.copies.extract_if(.., |copy| !goal.copies.contains(&copy.node));
        shard.former.extend(dropped.map(|copy| topology.member(copy.node).address.clone()));
    }
    shards
}

/// Gives a moving shard to the owner that it was going to get anyway, who fetches what it lacks. No copy is dropped.
pub(crate) fn hand_over_early(shard: &mut Shard) {
    let Some(goal) = shard.goal.take() else { return };
    shard.owner = goal.owner;
    shard.goal = (shard.copies.len() > goal.copies.len()).then_some(goal);
}

fn is_filled(topology: &Topology, shard: &Shard) -> bool {
    let is_whole = |node: &NodeId| shard.replica_on(*node).is_some_and(|copy| copy.whole);
    shard.goal.as_ref().is_some_and(|goal| stand_ins::awaited(topology, goal).iter().all(is_whole))
}

/// Who among the new members holds some of a shard.
struct Holders {
    copies: Vec<Replica>,
    former: Vec<NodeId>,
    /// See [`Site::returning`].
    returning: Vec<NodeId>,
    /// Where it was moving, if it was.
    next_owner: Option<Owner>,
    goal_owner: Option<NodeId>,
    goal_replicas: Vec<NodeId>,
}

impl Holders {
    fn with(&self, whole: bool) -> Vec<NodeId> {
        self.copies.iter().filter(|copy| copy.whole == whole).map(|copy| copy.node).collect()
    }

    /// For keeping as copies. A node that is back before its replacement is filled has less to fetch than that has. Otherwise a
    /// filling copy has every recent tick, which a former holder lacks.
    fn best_first(&self) -> impl Iterator<Item = NodeId> {
        [self.with(true), self.returning.clone(), self.with(false), self.former.clone()].into_iter().flatten()
    }

    /// For becoming the owner. A former holder has the old data, which is most of it.
    fn new_owners(&self) -> Vec<NodeId> {
        [self.with(true), self.former.clone(), self.with(false)]
            .into_iter()
            .find(|it| !it.is_empty())
            .unwrap_or_default()
    }

    fn replica_on(&self, node: NodeId) -> Replica {
        Replica { node, whole: self.copies.contains(&Replica { node, whole: true }) }
    }
}

/// What has become of a worker, if its node is still there.
fn seat(site: &Site, renamed: &[Option<NodeId>], owner: Owner) -> Option<Owner> {
    let node = renamed[owner.node.index()]?;
    Some(Owner { node, worker: owner.worker % site.members[node.index()].workers })
}

/// Keeps each owner that is still there, and gives the other shards to the least loaded of their new owners.
fn take_over(
    old: &Topology,
    site: &Site,
    renamed: &[Option<NodeId>],
    holders: &[Holders],
    unloadable: &HashRanges,
    loads: &mut Loads,
) -> Vec<Owner> {
    let mut survivor = |shard: &Shard| {
        let owner = seat(site, renamed, shard.owner).filter(|_| !unloadable.overlaps(shard.range))?;
        loads.add(owner, shard.range);
        Some(owner)
    };
    let survivors: Vec<_> = old.shards.iter().map(&mut survivor).collect();
    let owner = |((shard, survivor), held): ((&Shard, Option<Owner>), &Holders)| {
        survivor.unwrap_or_else(|| {
            // Any node can load a shard from others' disks, and memory matters more than time here.
            let anyone = || held.best_first().chain((0..site.members.len() as u32).map(NodeId)).collect();
            let new_owners = if unloadable.overlaps(shard.range) { anyone() } else { held.new_owners() };
            let new_owner = loads.least_loaded_of(&new_owners);
            loads.add(new_owner, shard.range);
            new_owner
        })
    };
    old.shards.iter().zip(survivors).zip(holders).map(owner).collect()
}

/// Splits shards that have grown too wide, and gives a goal to each that is not where it should be.
fn set_goals<'a>(
    shards: Vec<(Shard, &'a Holders)>,
    site: &Site,
    ring: &Ring,
    loads: Loads,
) -> Vec<(Shard, &'a Holders)> {
    let mut split = Vec::with_capacity(shards.len());
    for (shard, held) in shards {
        let pieces = shard.range.split(loads.pieces_for(shard.range));
        split.extend(pieces.map(|range| (Shard { range, ..shard.clone() }, held)));
    }
    let owned = Vec::from_iter(split.iter().map(|(shard, _)| (shard.range, shard.owner)));
    let mut owners = loads.balance(&owned, &affinity::offers(site, ring, &split));
    // A whole copy that the repair has left out comes back as it was.
    let as_held = |(shard, held): &(Shard, &Holders)| Shard { copies: held.copies.clone(), ..shard.clone() };
    let as_held = Vec::from_iter(split.iter().map(as_held));
    stand_ins::amend_owners(site, &as_held, &mut owners);
    let holding = |(shard, held): &(Shard, &Holders)| {
        held.best_first().chain(shard.copies.iter().map(|copy| copy.node)).collect::<Vec<_>>()
    };
    let preferred = |(owner, (shard, held)): (&Owner, &(Shard, &Holders))| {
        (owner.node, affinity::replicas(shard, held, owner.node))
    };
    let mut sets = ring.ideal(owners.iter().zip(&split).map(preferred).collect());
    let mut uses = BTreeMap::new();
    for ((shard, holders), set) in as_held.iter().zip(split.iter().map(holding)).zip(&mut sets) {
        stand_ins::amend_replicas(site, shard, set, &holders, ring, &mut uses);
    }
    for (((shard, held), owner), copies) in split.iter_mut().zip(owners).zip(sets) {
        aim(shard, held, Goal { owner, copies });
    }
    split
}

/// Lets the moves that have begun go on, without the nodes that are gone.
fn keep_goals(shards: &mut [(Shard, &Holders)], ring: &Ring) {
    for (shard, held) in shards.iter_mut().filter(|(_, held)| held.goal_owner.is_some()) {
        let goal = Goal { owner: held.next_owner.unwrap_or(shard.owner), copies: planned_copies(shard, held, ring) };
        aim(shard, held, goal);
    }
}

/// The copies that `shard` ends up with if its move goes on, and no other starts.
fn planned_copies(shard: &Shard, held: &Holders, ring: &Ring) -> Vec<NodeId> {
    let goal = held.goal_replicas.iter().copied().filter(|_| held.goal_owner.is_some());
    let holders = Vec::from_iter(goal.chain(shard.copies.iter().map(|copy| copy.node)));
    ring.keep(held.next_owner.unwrap_or(shard.owner).node, &holders, std::iter::empty())
}

/// Gives `shard` the `goal` and the copies that it needs, unless it is there already.
fn aim(shard: &mut Shard, held: &Holders, goal: Goal) {
    let lacking = Vec::from_iter(goal.copies.iter().copied().filter(|node| shard.replica_on(*node).is_none()));
    if goal.owner != shard.owner || !lacking.is_empty() || goal.copies.len() != shard.copies.len() {
        shard.copies.extend(lacking.into_iter().map(|node| held.replica_on(node)));
        shard.goal = Some(goal);
    }
}

fn tidy_former(mut shard: Shard, members: &[Member]) -> Shard {
    shard.former.retain(|address| !shard.copies.iter().any(|copy| members[copy.node.index()].address == *address));
    shard.former.sort();
    shard.former.dedup();
    shard
}
