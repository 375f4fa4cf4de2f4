//! A model of how much room shards take, and what the cluster does about drains, joins and recoveries that lack it.

use super::tests::{settled, shape};
use super::{Checked, HostId, Shape, World, host_at, ms};
use crate::membership::Call;
use crate::message::Drain;
use crate::{Attachment, Measurements, Shard, Space, Topology};

const MIB: u64 = 1 << 20;

impl World {
    pub(super) fn drain(&mut self, asked: HostId, leaving: HostId, is_forced: bool) -> Checked {
        self.call(asked, Call::Drain(Drain { address: self.hosts[leaving].address.clone(), is_forced }))
    }

    fn shard_bytes(&self, shard: &Shard) -> u64 {
        ((u128::from(self.data_bytes) * shard.range.width()) >> 64) as u64
    }

    pub(super) fn owned_bytes(&self, topology: &Topology, host: HostId) -> u64 {
        let is_owned =
            |shard: &&Shard| self.data_bytes > 0 && host_at(&topology.member(shard.owner.node).address) == host;
        topology.shards.iter().filter(is_owned).map(|shard| self.shard_bytes(shard)).sum()
    }

    pub(super) fn can_load(&self, topology: &Topology, host: HostId) -> bool {
        let lacks_room = |(key_hash, roomy): (u64, HostId)| host != roomy && owner_of(topology, key_hash) == host;
        self.owned_bytes(topology, host) <= self.max_loaded_bytes && !self.hot_key.is_some_and(lacks_room)
    }

    fn change_entry(&mut self, host: HostId, name: &str, bytes: Option<&'static str>) {
        let expected_version = self.work(host).catalog_version;
        let entries = vec![(name.into(), bytes.map(Into::into))];
        self.call(host, Call::ChangeCatalog { expected_version, entries, lease: None, attachment: None }).unwrap();
    }

    pub(super) fn with_sizes(&self, host: HostId, measurements: Measurements) -> Measurements {
        let Some(topology) = self.log.ledger.topology.as_ref().filter(|_| self.data_bytes > 0) else {
            return measurements;
        };
        let is_host = |node| host_at(&topology.member(node).address) == host;
        let has_loaded = self.hosts[host].process.as_ref().is_some_and(|process| process.work.has_loaded);
        let stored_bytes = if has_loaded { self.owned_bytes(topology, host) } else { 0 };
        let saved = topology.shards.iter().filter(|shard| shard.copies.iter().any(|it| it.whole && is_host(it.node)));
        let used_bytes = saved.map(|shard| self.shard_bytes(shard)).sum();
        let disk = Space { used_bytes, spare_bytes: self.hosts[host].disk_bytes.saturating_sub(used_bytes) };
        Measurements { stored_bytes, disk, ..measurements }
    }
}

fn owner_of(topology: &Topology, key_hash: u64) -> HostId {
    let shard = &topology.shards[topology.shards.partition_point(|it| it.range.last < key_hash)];
    host_at(&topology.member(shard.owner.node).address)
}

/// A cluster with two copies of 600 MiB, and one node to spare. Each has so much room.
pub(super) fn filled(nodes: usize, memory_mib: u64, disk_mib: u64) -> World {
    let mut world = settled(Shape { copies: 2, spares: 1, ..shape(nodes) });
    for host in &mut world.hosts {
        host.capacity_bytes = memory_mib * MIB;
        host.disk_bytes = disk_mib * MIB;
    }
    world.data_bytes = 600 * MIB;
    world.crash(|host| host < nodes, true, ms(100));
    world.run_for(ms(30_000)).unwrap();
    assert_eq!((world.topology().members.len(), world.topology().shards_moving()), (nodes, 0));
    world
}

#[test]
fn of_drains_that_start_together_as_many_are_done_as_fit_in_memory() {
    let mut world = filled(6, 170, 10_000);
    (2..6).for_each(|leaving| world.drain(0, leaving, false).unwrap());
    world.run_for(ms(30_000)).unwrap();
    assert_eq!(world.topology().members.len(), 4);
    let refusals = &world.history.refused_drains;
    assert!(refusals.len() == 2 && refusals.iter().all(|reason| reason.contains("in memory")), "{refusals:?}");
}

#[test]
fn a_drain_that_does_not_fit_on_the_disks_is_refused_unless_it_is_forced() {
    let mut world = filled(4, 10_000, 500);
    let mut members_after = |leaving, is_forced| {
        world.drain(0, leaving, is_forced).unwrap();
        world.run_for(ms(30_000)).unwrap();
        world.topology().members.len()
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

#[test]
fn a_node_that_can_not_hold_its_share_stays_out_while_the_others_load_theirs() {
    let mut world = filled(3, 1_000, 10_000);
    world.hosts[3].capacity_bytes = 140 * MIB;
    world.start(3);
    world.crash(|host| host < 3, true, ms(100));
    world.run_for(ms(30_000)).unwrap();
    assert!(world.outlook(0).ready && !world.is_member(3));
}

/// Two nodes of three, neither of which can load its half. The catalog has an entry called "table".
fn stopped_for_lack_of_memory() -> World {
    let mut world = filled(3, 220, 10_000);
    world.clients_in = u32::MAX;
    world.run_for(ms(2_000)).unwrap();
    world.change_entry(0, "table", Some("its definition"));
    world.run_for(ms(2_000)).unwrap();
    world.max_loaded_bytes = 250 * MIB;
    world.crash(|host| host == 2, true, ms(1_000_000));
    world.time_until(|world| world.outlook(0).lacks_memory);
    world.run_for(ms(10_000)).unwrap();
    assert_eq!(world.count_during(ms(30_000)), (0, 0));
    world
}

#[test]
fn a_removal_takes_effect_while_shards_do_not_fit_and_no_other_change_does() {
    let mut world = stopped_for_lack_of_memory();
    assert!(world.outlook(1).waiting.unwrap().contains("DROP"));
    let before = world.log.ledger.catalog.clone();
    world.change_entry(0, "another", Some("its definition"));
    assert_eq!(world.count_during(ms(2_000)), (0, 0));

    world.change_entry(1, "table", None);
    assert_eq!(world.count_during(ms(2_000)), (1, 0));
    assert_eq!(Vec::from_iter(world.topology().catalog.changes_since(&before)), [("table", None)]);
    assert!(!world.history.has_calls());
    world.data_bytes = 0;
    world.time_until(|world| world.outlook(0).ready);
}

#[test]
fn a_removal_with_an_attachment_is_never_made_without_a_tick() {
    let mut world = stopped_for_lack_of_memory();
    let expected_version = world.work(1).catalog_version;
    let entries = vec![("table".into(), None)];
    let attachment = Some(Attachment(1));
    world.call(1, Call::ChangeCatalog { expected_version, entries, lease: None, attachment }).unwrap();
    assert_eq!(world.count_during(ms(2_000)), (0, 0));
    assert_eq!(world.log.ledger.catalog.version, expected_version);
}

#[test]
fn a_new_node_takes_shards_that_do_not_fit_even_if_it_is_smaller_than_the_others() {
    let mut world = stopped_for_lack_of_memory();
    world.hosts[3].capacity_bytes = 190 * MIB;
    world.start(3);
    world.time_until(|world| world.outlook(0).ready);
}

/// Has the first of three nodes inherit every shard, and then starts them together. Returns once they have a generation.
fn start_with_one_successor(world: &mut World, memory_mib: u64) {
    world.crash(|host| host == 2, true, ms(1_000_000));
    world.run_for(ms(30_000)).unwrap();
    world.start(2);
    world.time_until(|world| world.is_member(2));
    world.run_for(ms(300)).unwrap();
    world.crash(|host| host == 1, true, ms(1_000_000));
    world.time_until(|world| !world.is_member(1));
    assert!(world.owned_bytes(world.topology(), 0) > 590 * MIB);

    let before = world.topology().generation;
    world.max_loaded_bytes = memory_mib * MIB;
    world.crash(|host| host < 3, true, ms(1_000_000));
    world.run_for(ms(1_000)).unwrap();
    (0..3).for_each(|host| world.start(host));
    world.time_until(|world| world.topology().generation > before);
}

fn most_mib_owned_at_a_cold_start(memory_mib: u64) -> u64 {
    let mut world = filled(3, memory_mib, 10_000);
    start_with_one_successor(&mut world, memory_mib);
    let most_bytes = (0..3).map(|host| world.owned_bytes(world.topology(), host)).max().unwrap();
    world.time_until(|world| world.outlook(0).ready);
    most_bytes.div_ceil(MIB)
}

#[test]
fn a_cold_start_spreads_the_shards_of_a_node_that_has_them_all_unless_it_has_ample_memory() {
    assert!(most_mib_owned_at_a_cold_start(550) <= 300);
    assert_eq!(most_mib_owned_at_a_cold_start(10_000), 600);
}

#[test]
fn a_cold_start_leaves_a_hot_key_with_the_only_node_that_has_room_for_it() {
    // With ample memory the shards move only after the start.
    for (memory_mib, shard) in [10_000, 550].into_iter().flat_map(|mib| (0..8).map(move |shard| (mib, shard))) {
        let mut world = filled(3, memory_mib, 10_000);
        let key_hash = world.topology().shards[shard].range.first;
        assert_eq!(owner_of(world.topology(), key_hash), 0);
        world.hot_key = Some((key_hash, 0));
        start_with_one_successor(&mut world, memory_mib);
        world.run_for(ms(60_000)).unwrap();
        assert!(world.outlook(0).ready, "{memory_mib} MiB, shard {shard}: {:?}", world.outlook(0).waiting);
        assert_eq!(world.topology().shards_moving(), 0);
    }
}
