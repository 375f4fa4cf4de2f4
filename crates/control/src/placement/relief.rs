//! Passes the ownership of shards between a slow node and the others that have them whole.
//!
//! No copy is made or dropped, so this costs only the reading of the shards, and leaves the fault budget as it is.

use std::collections::BTreeSet;

use repr::HashRange;

use super::Site;
use super::balance::Loads;
use crate::{Goal, NodeId, Owner, Shard, Topology};

impl Topology {
    /// The members that are to own under half their share, because they are leaving or have been relieved. They relay for nobody.
    pub fn light_members(&self) -> BTreeSet<NodeId> {
        let mut widths = vec![0; self.members.len()];
        self.shards.iter().for_each(|shard| widths[planned_owner(shard).node.index()] += shard.range.width());
        let workers: u128 = self.members.iter().map(|member| u128::from(member.workers)).sum();
        let share = |node: NodeId| HashRange::ALL.width() * u128::from(self.member(node).workers) / workers;
        self.nodes().filter(|node| widths[node.index()] < share(*node) / 2).collect()
    }
}

fn planned_owner(shard: &Shard) -> Owner {
    shard.next_owner().unwrap_or(shard.owner)
}

/// One that is moving or being repaired is left until that has ended.
fn is_settled(shard: &Shard) -> bool {
    shard.goal.is_none() && shard.copies.iter().all(|copy| copy.whole)
}

/// Gives goals to the shards of the resting members, and to enough others that those who have `recovered` get their shares back.
/// Says whether there were any. Right after that there are none.
pub(crate) fn relieve(site: &Site, shards: &mut [Shard], recovered: &BTreeSet<NodeId>) -> bool {
    let mut loads = Loads::new(site);
    shards.iter().for_each(|shard| loads.add(planned_owner(shard), shard.range));
    let mut has_moved = false;
    let mut pass = |loads: &mut Loads, shard: &mut Shard, owner| {
        loads.pass(shard.range, shard.owner, owner);
        shard.goal = Some(Goal { owner, copies: shard.copies.iter().map(|copy| copy.node).collect() });
        has_moved = true;
    };
    let rests = |node: NodeId| site.resting.contains(&site.members[node.index()].address);
    for shard in shards.iter_mut().filter(|shard| is_settled(shard) && rests(shard.owner.node)) {
        let heir = loads.least_loaded_of(&Vec::from_iter(shard.copies.iter().map(|copy| copy.node)));
        if loads.of(heir).is_some() && !rests(heir.node) {
            pass(&mut loads, shard, heir);
        }
    }
    for &node in recovered {
        loop {
            let taker = loads.least_loaded_of(&[node]);
            let is_held = |shard: &&mut Shard| is_settled(shard) && shard.replica_on(node).is_some();
            let held = shards.iter_mut().filter(is_held).filter(|shard| shard.owner.node != node);
            let spare = held.filter(|shard| loads.narrows_gap(shard.range, shard.owner, taker));
            let Some(shard) = spare.min_by_key(|shard| std::cmp::Reverse(loads.of(shard.owner))) else { break };
            pass(&mut loads, shard, taker);
        }
    }
    has_moved
}
