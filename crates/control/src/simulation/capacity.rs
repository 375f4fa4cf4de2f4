//! A model of how much room shards take, and what the cluster does about drains and joins that lack it.

use super::tests::{settled, shape};
use super::{Checked, HostId, Shape, World, host_at, ms};
use crate::membership::Call;
use crate::message::Drain;
use crate::{Measurements, Shard, Space};

const MIB: u64 = 1 << 20;

impl World {
    pub(super) fn drain(&mut self, asked: HostId, leaving: HostId, is_forced: bool) -> Checked {
        self.call(asked, Call::Drain(Drain { address: self.hosts[leaving].address.clone(), is_forced }))
    }

    pub(super) fn with_sizes(&self, host: HostId, measurements: Measurements) -> Measurements {
        let Some(era) = self.log.ledger.era.as_ref().filter(|_| self.data_bytes > 0) else { return measurements };
        let size = |shard: &Shard| ((u128::from(self.data_bytes) * shard.range.width()) >> 64) as u64;
        let is_host = |node| host_at(&era.member(node).address) == host;
        let stored_bytes = era.shards.iter().filter(|shard| is_host(shard.owner.node)).map(size).sum();
        let saved = era.shards.iter().filter(|shard| shard.copies.iter().any(|it| it.whole && is_host(it.node)));
        let used_bytes = saved.map(size).sum();
        let disk = Space { used_bytes, spare_bytes: self.hosts[host].disk_bytes.saturating_sub(used_bytes) };
        Measurements { stored_bytes, disk, ..measurements }
    }
}

/// A cluster with two copies of 600 MiB, and one node to spare. Each has so much room.
fn filled(nodes: usize, memory_mib: u64, disk_mib: u64) -> World {
    let mut world = settled(Shape { copies: 2, spares: 1, ..shape(nodes) });
    for host in &mut world.hosts {
        host.capacity_bytes = memory_mib * MIB;
        host.disk_bytes = disk_mib * MIB;
    }
    world.data_bytes = 600 * MIB;
    world.crash(|host| host < nodes, true, ms(100));
    world.run_for(ms(30_000)).unwrap();
    assert_eq!((world.era().members.len(), world.era().shards_moving()), (nodes, 0));
    world
}

#[test]
fn of_drains_that_start_together_as_many_are_done_as_fit_in_memory() {
    let mut world = filled(6, 170, 10_000);
    (2..6).for_each(|leaving| world.drain(0, leaving, false).unwrap());
    world.run_for(ms(30_000)).unwrap();
    assert_eq!(world.era().members.len(), 4);
    let refusals = &world.history.refused_drains;
    assert!(refusals.len() == 2 && refusals.iter().all(|reason| reason.contains("in memory")), "{refusals:?}");
}

#[test]
fn a_drain_that_does_not_fit_on_the_disks_is_refused_unless_it_is_forced() {
    let mut world = filled(4, 10_000, 500);
    let mut members_after = |leaving, is_forced| {
        world.drain(0, leaving, is_forced).unwrap();
        world.run_for(ms(30_000)).unwrap();
        world.era().members.len()
    };
    assert_eq!([members_after(3, false), members_after(2, false), members_after(2, true)], [3, 3, 2]);
    assert!(matches!(&world.history.refused_drains[..], [reason] if reason.contains("on its disk")));
}

#[test]
fn a_node_that_can_not_hold_its_share_is_told_so_and_joins_once_it_can() {
    let mut world = filled(3, 1_000, 10_000);
    world.hosts[3].capacity_bytes = 140 * MIB;
    world.start(3);
    assert_eq!(world.count_during(ms(30_000)).0, 0);
    assert!(world.outlook(3).waiting.unwrap().contains("more --memory"));
    world.data_bytes = 500 * MIB;
    world.time_until(|world| world.is_member(3));
}

#[test]
fn a_node_like_the_others_joins_however_full_they_are() {
    let mut world = filled(3, 140, 10_000);
    world.start(3);
    world.time_until(|world| world.is_member(3));
}
