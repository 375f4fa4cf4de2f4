//! Zones: a cluster at rest has its shards spread over them, and goes on without any one of three.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::tests::{assert_holds_unless, shape};
use super::{Bug, Checked, HostId, Shape, World, host_at, ms};
use crate::{NodeId, Shard, Topology};

impl World {
    pub(super) fn zone_of(&self, host: HostId) -> Option<usize> {
        self.hosts[host].machine.checked_rem(self.shape.zones)
    }

    /// Cuts the power of every machine in the zone of `host`.
    pub(super) fn lose_zone(&mut self, host: HostId, lasts: Duration) {
        let zones = Vec::from_iter((0..self.hosts.len()).map(|it| self.zone_of(it)));
        self.crash(|it| zones[it] == zones[host], false, lasts);
    }

    /// Unless some zone has under half of an equal share of the nodes, a shard is in as many as it can be.
    pub(super) fn check_zones(&self, topology: &Topology) -> Checked {
        let zone = |node: NodeId| self.zone_of(host_at(&topology.member(node).address));
        let mut sizes = BTreeMap::<_, usize>::new();
        topology.nodes().for_each(|node| *sizes.entry(zone(node)).or_default() += 1);
        let are_even = sizes.values().all(|size| 2 * size * sizes.len() >= topology.members.len());
        let wanted = if are_even { sizes.len().min(topology.copies as usize) } else { 1 };
        let is_crowded = |it: &&Shard| BTreeSet::from_iter(it.copies.iter().map(|it| zone(it.node))).len() < wanted;
        topology.shards.iter().find(is_crowded).map_or(Ok(()), |shard| Err(format!("{shard:?} is in too few zones")))
    }
}

#[test]
fn any_one_zone_of_three_can_be_lost_with_all_its_disks_and_ticks_go_on() {
    assert_holds_unless(Bug::UnmentionedZone, |bug| {
        for (nodes, nodes_a_machine, copies) in [(9, 1, 3), (10, 1, 2), (24, 2, 3)] {
            let mut world = World::new(1, Shape { nodes_a_machine, zones: 3, copies, ..shape(nodes) }, bug);
            world.await_repair(ms(30_000))?;
            for zone in 0..3 {
                let lost = Vec::from_iter((0..nodes).filter(|host| world.zone_of(*host) == Some(zone)));
                world.lose_zone(lost[0], ms(100_000_000));
                world.run_for(ms(1))?;
                world.history.bad_disks = lost.iter().copied().collect();
                lost.iter().for_each(|host| world.hosts[*host].disk = Default::default());
                world.log.suspect.extend(lost.iter().filter(|host| world.log.voters.contains(host)));
                let generation = world.topology().generation;
                world.run_for(ms(3_500))?;
                let topology = world.topology();
                if topology.generation != generation.next() || world.log.ledger.committed == topology.start {
                    return Err(format!("one generation brought no ticks without zone {zone} of {nodes} nodes"));
                }
                world.time_until(|world| world.topology().shards_short_of_copies() == 0);
                world.check_zones(world.topology())?;
                world.heal();
                world.await_repair(ms(120_000))?;
            }
        }
        Ok(())
    });
}
