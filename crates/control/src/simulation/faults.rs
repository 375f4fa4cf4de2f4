//! Draws a cluster and its faults from a seed, and then checks that the cluster mends itself.
//!
//! Crashes, pauses and partitions are unlimited. Disks keep to the fault budget: between repairs one is lost,
//! damaged or rolled back, or with three copies two are lost at once.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::disk::Disk;
use super::{Bug, Checked, Event, HostId, Shape, World, host_at, ms};

const FAULTS_LAST: Duration = Duration::from_secs(40);
/// A node that kept failing may be left out for over a minute, and then has shards to fill.
const REPAIR_LIMIT: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub(super) enum Fault {
    /// With `refuses`, only the process dies. Otherwise the machine loses power.
    Kill {
        host: HostId,
        refuses: bool,
    },
    Start(HostId),
    Pause(HostId, Duration),
    Cut(HostId, HostId),
    Mend(HostId, HostId),
    /// Restarts a host with this in place of its disk.
    SwapDisk(HostId, Box<Disk>),
    Damage(HostId),
    SlowDisk(HostId, Duration),
    /// Other threads want its cores.
    Rivals(HostId, u32),
    Noise(f64),
}

/// Runs one seed to its end or its first broken promise, and returns the cluster as it is then.
pub(super) fn run(seed: u64, bug: Option<Bug>) -> (World, Checked) {
    let mut rng = SmallRng::seed_from_u64(!seed);
    let (nodes, nodes_a_machine) = [(2, 1), (3, 1), (3, 1), (4, 1), (5, 1), (7, 1), (6, 2), (8, 2)][seed as usize % 8];
    let shape = Shape {
        nodes,
        nodes_a_machine,
        zones: [0, 3, 0, 2, 3][seed as usize / 8 % 5],
        spares: rng.random_range(0..=2),
        workers: rng.random_range(1..=2),
        copies: if nodes == 2 { 2 } else { rng.random_range(2..=3) },
        fan_out: rng.random_range(2..=4),
    };
    let mut world = World::new(seed, shape, bug);
    let mean_gap = ms([400, 1500, 5000][rng.random_range(0..3)]);
    let bad_clock = rng.random_range(0..nodes);
    world.note(format_args!("{shape:?}"));
    let outcome = world.suffer(mean_gap, bad_clock);
    (world, outcome)
}

impl World {
    pub(super) fn suffer(&mut self, mean_gap: Duration, bad_clock: HostId) -> Checked {
        self.draw_faults(mean_gap, bad_clock)?;
        self.heal();
        self.await_repair(REPAIR_LIMIT)
    }

    pub(super) fn draw_faults(&mut self, mean_gap: Duration, bad_clock: HostId) -> Checked {
        while self.now < FAULTS_LAST {
            let gap = self.up_to(2 * mean_gap);
            self.run_for(gap)?;
            self.draw_fault(bad_clock)?;
        }
        Ok(())
    }

    fn fault(&mut self, after: Duration, fault: Fault) {
        self.after(after, Event::Fault(fault));
    }

    pub(super) fn draw_fault(&mut self, bad_clock: HostId) -> Checked {
        let any = self.rng.random_range(0..self.hosts.len());
        let host = self.log.leader.filter(|_| self.rng.random_bool(0.25)).unwrap_or(any);
        let other = self.rng.random_range(0..self.hosts.len());
        let longest = ms([300, 4000, 20_000][self.rng.random_range(0..3)]);
        let lasts = self.up_to(longest);
        match self.rng.random_range(0..23) {
            0 | 1 => self.crash(|it| it == host, true, lasts),
            3 if self.shape.zones > 0 => self.lose_zone(host, lasts),
            2 | 3 => {
                let a_machine = self.shape.nodes_a_machine;
                self.crash(|it| it / a_machine == host / a_machine, false, lasts);
            }
            4 => self.crash(|_| true, false, lasts),
            5 => self.fault(ms(0), Fault::Pause(host, lasts.min(ms(10_000)))),
            6 => self.cut(|from, to| (from, to) == (host, other) || (to, from) == (host, other), lasts),
            7 => self.cut(|from, to| from == host || to == host, lasts),
            8 => self.cut(|from, to| if other % 2 == 0 { from == host } else { to == host }, lasts),
            9 => {
                let sides: u64 = self.rng.random();
                self.cut(|from, to| sides >> from & 1 != sides >> to & 1, lasts);
            }
            10 => self.fault(lasts, Fault::SwapDisk(host, Box::new(self.hosts[host].disk.clone()))),
            11 => self.fault(ms(0), Fault::SwapDisk(host, Box::default())),
            12 => self.fault(ms(0), Fault::Damage(host)),
            13 => {
                self.fault(ms(0), Fault::SlowDisk(host, lasts));
                self.fault(lasts, Fault::SlowDisk(host, ms(3)));
            }
            14 => {
                self.fault(ms(0), Fault::Noise(0.2));
                self.fault(lasts, Fault::Noise(0.0));
            }
            15 => self.hosts[bad_clock].clock_error_ms = self.rng.random_range(-3_600_000..3_600_000),
            16 => self.destroy_two_disks(host, other)?,
            17 => self.roll_back_beside_a_voter_that_is_behind(lasts),
            19 => self.views_behind_until = self.now + lasts,
            20 => {
                (self.wants_checkpoints, self.checkpoint_takes) = (other % 2 == 0, lasts.min(ms(4000)));
                self.preloading_takes = self.checkpoint_takes / 10;
            }
            21 => {
                self.fault(ms(0), Fault::Rivals(host, 3));
                self.fault(lasts, Fault::Rivals(host, 0));
            }
            22 => (0..self.hosts.len()).for_each(|host| {
                self.fault(ms(0), Fault::SlowDisk(host, lasts / 10));
                self.fault(lasts, Fault::SlowDisk(host, ms(3)));
            }),
            _ if self.is_running(host) => self.drain(host, other, false)?,
            _ => self.start(host),
        }
        Ok(())
    }

    pub(super) fn crash(&mut self, hit: impl Fn(HostId) -> bool, refuses: bool, lasts: Duration) {
        for host in (0..self.hosts.len()).filter(|host| hit(*host)) {
            self.fault(ms(0), Fault::Kill { host, refuses });
            let boot = self.up_to(lasts / 4);
            self.fault(lasts + boot, Fault::Start(host));
        }
    }

    pub(super) fn cut(&mut self, hit: impl Fn(HostId, HostId) -> bool, lasts: Duration) {
        for (from, to) in (0..self.hosts.len()).flat_map(|from| (0..from).flat_map(move |to| [(from, to), (to, from)]))
        {
            if hit(from, to) {
                self.fault(ms(0), Fault::Cut(from, to));
                self.fault(lasts, Fault::Mend(from, to));
            }
        }
    }

    pub(super) fn inflict(&mut self, fault: Fault) -> Checked {
        self.note(format_args!("{fault:?}"));
        match fault {
            Fault::Kill { host, refuses } => {
                self.history.drop_calls(host);
                let host = &mut self.hosts[host];
                (host.process, host.refuses, host.paused_until) = (None, refuses, Duration::ZERO);
            }
            Fault::Start(host) => self.start(host),
            Fault::Pause(host, lasts) => {
                self.hosts[host].paused_until = self.hosts[host].paused_until.max(self.now + lasts)
            }
            Fault::Cut(from, to) => drop(self.cuts.insert((from, to))),
            Fault::Mend(from, to) => drop(self.cuts.remove(&(from, to))),
            Fault::SwapDisk(host, disk) if self.may_spoil_disk(host) => self.swap_disk(host, *disk)?,
            Fault::Damage(host) if self.is_running(host) && self.may_spoil_disk(host) => {
                let key_hash = self.rng.random();
                self.damage(host, key_hash)?;
            }
            Fault::SwapDisk(..) | Fault::Damage(_) => {}
            Fault::SlowDisk(host, takes) => self.hosts[host].sync_takes = takes,
            Fault::Rivals(host, rivals) => self.hosts[host].machine_state.crowd(rivals),
            Fault::Noise(noise) => self.noise = noise,
        }
        Ok(())
    }

    fn swap_disk(&mut self, host: HostId, disk: Disk) -> Checked {
        self.inflict(Fault::Kill { host, refuses: false })?;
        self.hosts[host].disk = disk;
        self.log.suspect.extend(self.log.voters.iter().find(|voter| **voter == host));
        let boot = self.up_to(ms(3000));
        self.fault(boot, Fault::Start(host));
        Ok(())
    }

    /// One voter is cut off for a time. Then another's disk goes back to when that began, and the third is cut off.
    fn roll_back_beside_a_voter_that_is_behind(&mut self, lasts: Duration) {
        let mut voters = self.log.voters.clone();
        voters.shuffle(&mut self.rng);
        let [behind, old, truthful] = voters[..] else { return };
        self.cut(|from, to| from == behind || to == behind, lasts);
        self.fault(lasts, Fault::SwapDisk(old, Box::new(self.hosts[old].disk.clone())));
        let away = self.up_to(ms(8000));
        for (from, to) in [(behind, truthful), (truthful, behind), (old, truthful), (truthful, old)] {
            self.fault(lasts, Fault::Cut(from, to));
            self.fault(lasts + away, Fault::Mend(from, to));
        }
    }

    /// Three whole copies survive that. The model's log has only three voters, so at most one of them is hit.
    fn destroy_two_disks(&mut self, first: HostId, second: HostId) -> Checked {
        let has_three = self
            .log
            .ledger
            .topology
            .as_ref()
            .is_some_and(|topology| topology.copies == 3 && topology.shards_short_of_copies() == 0);
        if has_three && self.unrepaired().is_none() && !self.log.voters.contains(&second) {
            self.note(format_args!("the disks of {first} and {second} are destroyed"));
            self.history.bad_disks = [first, second].into();
            self.swap_disk(first, Disk::default())?;
            self.swap_disk(second, Disk::default())?;
        }
        Ok(())
    }

    /// Spends the budget on `host`, if it allows that.
    fn may_spoil_disk(&mut self, host: HostId) -> bool {
        if self.unrepaired().is_none() {
            self.history.bad_disks.clear();
        }
        let may = self.history.bad_disks.is_empty();
        self.history.bad_disks.extend(may.then_some(host));
        self.note(format_args!("  within the budget: {may}"));
        may
    }

    /// Ends every fault, and starts every node.
    pub(super) fn heal(&mut self) {
        self.events.retain(|_, event| !matches!(event, Event::Fault(_)));
        self.cuts.clear();
        self.noise = 0.0;
        for host in 0..self.hosts.len() {
            self.hosts[host].sync_takes = ms(3);
            self.hosts[host].machine_state.heal();
            self.start(host);
        }
    }

    /// A sync's length is fixed as it begins, so one that is under way would outlast its disk's stall.
    pub(super) fn end_syncs(&mut self) {
        let is_sync =
            |event: &mut Event| matches!(event, Event::For(.., super::Local::Work(_, super::node::Step::Synced)));
        for (_, sync) in Vec::from_iter(self.events.extract_if(.., |_, event| is_sync(event))) {
            self.after(ms(3), sync);
        }
    }

    /// What keeps the cluster from being whole and at rest, if anything.
    pub(super) fn unrepaired(&self) -> Option<String> {
        let Some(topology) = &self.log.ledger.topology else { return Some("there is no generation".into()) };
        for (id, host) in self.hosts.iter().enumerate() {
            let is_member = topology.node_at(&host.address).is_some();
            let Some(process) = &host.process else {
                if is_member {
                    return Some(format!("{} is a member, but down", host.address));
                }
                continue;
            };
            let view = process.membership.outlook(self.clocks(id));
            let is_working = view.ready && process.work.is_sound_in(topology.generation);
            if !is_working && !self.log.ledger.drained.contains(&process.incarnation) {
                return Some(format!("{} is not ready: {:?}", host.address, view.waiting));
            }
        }
        let unsettled = |shard: &&crate::Shard| {
            let has_all = shard.copies.iter().all(|copy| copy.whole);
            shard.goal.is_some() || !has_all || (!shard.former.is_empty() && topology.may_release(shard))
        };
        let absent = topology.absent.iter().find(|member| self.history.bad_disks.contains(&host_at(&member.address)));
        (topology.shards.iter().find(unsettled).map(|shard| format!("{shard:?} has not settled")))
            .or(absent.map(|member| format!("{} is absent", member.address)))
            .or(topology.draining.first().map(|address| format!("{address} is draining")))
            .or(self.log.suspect.first().map(|voter| format!("voter {voter} has not caught up")))
    }

    /// Runs until the cluster is whole, and has then committed ticks for three seconds in one generation.
    pub(super) fn await_repair(&mut self, limit: Duration) -> Checked {
        let deadline = self.now + limit;
        while self.now < deadline {
            let (was_whole, generation, shown) =
                (self.unrepaired().is_none(), self.log.ledger.generation(), self.history.shown);
            self.run_for(ms(if was_whole { 3000 } else { 250 }))?;
            let is_steady = self.log.ledger.generation() == generation && self.history.shown > shown;
            if let Some(topology) =
                self.log.ledger.topology.as_ref().filter(|_| was_whole && is_steady && self.unrepaired().is_none())
            {
                return self.check_replicas(topology).and_then(|()| self.check_zones(topology));
            }
        }
        Err(format!("no repair by {:.0?}: {}", self.now, self.unrepaired().unwrap_or("ticks are not steady".into())))
    }
}
