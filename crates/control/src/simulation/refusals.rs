//! Disks that log ticks but take no snapshots, and so fill no new copy.

use std::time::Duration;

use rand::Rng;
use repr::HashRange;

use super::tests::{settled, shape};
use super::{Checked, HostId, Shape, World, host_at, ms};
use crate::topology::machines;

/// For how long a node refuses copies after it has failed to fill one.
pub(super) const REFUSAL: Duration = Duration::from_secs(30);
const FOR_EVER: Duration = Duration::from_secs(100_000);

impl World {
    fn is_at_rest(&self) -> bool {
        let topology = self.topology();
        topology.shards_short_of_copies() == 0 && topology.shards_moving() == 0 && topology.draining.is_empty()
    }

    /// As a share of all key hashes.
    fn owned_by(&self, host: HostId) -> f64 {
        let topology = self.topology();
        let owned = topology.shards.iter().filter(|shard| host_at(&topology.member(shard.owner.node).address) == host);
        owned.map(|shard| shard.range.width()).sum::<u128>() as f64 / HashRange::ALL.width() as f64
    }

    fn in_sync_replicas_on(&self, host: HostId) -> Vec<HashRange> {
        let node = self.topology().node_at(&self.hosts[host].address).unwrap();
        let whole = self.topology().shards.iter().filter(|shard| shard.replica_on(node).is_some_and(|copy| copy.whole));
        whole.map(|shard| shard.range).collect()
    }

    /// Runs for `duration`, in which no shard may be short of copies. Says how many generations began.
    fn stay_whole_for(&mut self, duration: Duration) -> u64 {
        let (end, first) = (self.now + duration, self.topology().generation);
        while self.now < end {
            self.run_for(ms(50)).unwrap();
            assert_eq!(self.topology().shards_short_of_copies(), 0);
        }
        self.topology().generation.0 - first.0
    }

    /// Whether the cluster is at rest, or lacks the sound machines for that.
    fn has_done_what_it_can(&self) -> bool {
        let Some(topology) = &self.log.ledger.topology else { return false };
        let staying = topology.members.iter().filter(|member| !topology.draining.contains(&member.address));
        let sound = staying.filter(|member| !self.hosts[host_at(&member.address)].fails_snapshots);
        self.is_at_rest() || machines(sound) < topology.copies as usize
    }

    fn run_until(&mut self, what: &str, is_done: impl Fn(&World) -> bool) -> Checked {
        let deadline = self.now + ms(120_000);
        while !is_done(self) {
            if self.now > deadline {
                return Err(format!("no {what}: {:?}", self.unrepaired()));
            }
            self.run_for(ms(100))?;
        }
        Ok(())
    }
}

#[test]
fn lost_copies_are_made_on_other_disks_and_the_faulty_one_keeps_its_own() {
    let mut world = settled(Shape { copies: 2, ..shape(4) });
    world.hosts[2].fails_snapshots = true;
    world.crash(|host| host == 3, true, FOR_EVER);
    world.time_until(|world| !world.is_member(3));
    let before = world.in_sync_replicas_on(2).len();
    world.time_until(World::is_at_rest);
    assert!(world.in_sync_replicas_on(2).len() >= before * 3 / 4 && world.owned_by(2) >= 0.25);
    // Each try takes a generation to begin, one to give up, and one to switch.
    assert!(world.stay_whole_for(10 * REFUSAL) <= 30);
}

#[test]
fn a_faulty_newcomer_holds_up_no_drain_and_gets_its_share_once_mended_whoever_coordinates() {
    let mut world = settled(Shape { copies: 2, spares: 1, ..shape(4) });
    world.hosts[4].fails_snapshots = true;
    world.start(4);
    world.time_until(|world| world.is_member(4));
    world.drain(0, 3, false).unwrap();
    world.time_until(|world| !world.is_member(3) && world.is_at_rest());
    assert_eq!(world.owned_by(4), 0.0);

    world.hosts[4].fails_snapshots = false;
    world.crash(|host| host != 3, true, ms(100));
    world.time_until(|world| world.owned_by(4) > 0.2 && world.is_at_rest());
    world.stay_whole_for(ms(5000));
    assert_eq!(world.stay_whole_for(3 * REFUSAL), 0);
}

#[test]
fn an_owner_that_cannot_fill_its_own_copy_has_a_stand_in_until_it_can() {
    let mut world = settled(Shape { copies: 2, ..shape(4) });
    world.hosts[3].fails_snapshots = true;
    world.history.bad_disks.insert(3);
    world.crash(|host| host == 3, true, FOR_EVER);
    world.run_for(Duration::ZERO).unwrap();
    world.hosts[3].disk = Default::default();
    world.start(3);
    world.time_until(|world| !world.is_at_rest());
    world.time_until(World::is_at_rest);
    assert!(world.owned_by(3) > 0.2 && world.in_sync_replicas_on(3).is_empty());
    assert_eq!(world.stay_whole_for(3 * REFUSAL), 0);

    // A new process does not know that its disk is faulty.
    world.crash(|host| host == 3, true, FOR_EVER);
    world.run_for(Duration::ZERO).unwrap();
    world.start(3);
    world.stay_whole_for(2 * REFUSAL);
    world.hosts[3].fails_snapshots = false;
    world.stay_whole_for(2 * REFUSAL);
    assert!(world.topology().shards.iter().all(|shard| shard.copies.len() == 2));
}

#[test]
fn a_copy_that_no_other_node_can_take_waits_and_starts_no_generation() {
    let mut world = settled(Shape { spares: 1, ..shape(2) });
    world.hosts[2].fails_snapshots = true;
    world.start(2);
    world.time_until(|world| world.is_member(2));
    assert_eq!(world.count_during(3 * REFUSAL).0, 0);
    world.hosts[2].fails_snapshots = false;
    world.time_until(World::is_at_rest);
}

#[test]
fn a_drain_does_not_go_round_a_faulty_disk_if_the_others_lack_the_memory() {
    let mut world = super::capacity::filled(4, 250, 10_000);
    world.start(4);
    world.time_until(|world| world.is_member(4));
    world.drain(0, 3, false).unwrap();
    world.drain(0, 1, false).unwrap();
    world.time_until(|world| world.topology().draining.len() == 2);
    world.hosts[4].fails_snapshots = true;
    world.run_for(3 * REFUSAL).unwrap();
    assert!(world.is_member(1) && world.is_member(3));
    world.data_bytes /= 2;
    world.time_until(|world| !world.is_member(1) && !world.is_member(3));
}

/// `DELTRIE_SEEDS` chooses others, as in [`super::tests`].
#[test]
fn every_promise_holds_and_copies_go_round_faulty_disks_whatever_the_other_faults() {
    let seeds = std::env::var("DELTRIE_SEEDS").unwrap_or("0..100".into());
    let (start, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    for seed in start.parse().unwrap()..end.parse::<u64>().unwrap() {
        let (nodes, nodes_a_machine) = [(3, 1), (4, 1), (5, 1), (7, 1), (6, 2)][seed as usize % 5];
        let shape = Shape { nodes_a_machine, spares: 1, copies: 2 + seed as u32 % 2, ..shape(nodes) };
        let mut world = World::new(seed, shape, None);
        for _ in 0..world.rng.random_range(1..=2) {
            let host = world.rng.random_range(0..world.hosts.len());
            world.hosts[host].fails_snapshots = true;
        }
        let mut run = || {
            world.draw_faults(ms(3000), 0)?;
            world.heal();
            world.run_for(ms(20_000))?;
            world.run_until("repair beside the faulty disks", World::has_done_what_it_can)?;
            world.hosts.iter_mut().for_each(|host| host.fails_snapshots = false);
            world.run_for(REFUSAL + ms(3000))?;
            world.run_until("end to passing over", |world| world.log.ledger.passed_over.is_empty())?;
            world.await_repair(ms(120_000))
        };
        if let Err(broken) = run() {
            panic!("{}\nseed {seed} {broken}", world.story.join("\n"));
        }
    }
}
