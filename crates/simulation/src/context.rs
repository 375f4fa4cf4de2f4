//! What a running node reaches through [`host`] and the C library: chance, the network and its disk.
//!
//! Those calls carry no argument that could lead here, so this state belongs to the simulation's one thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::os::fd::BorrowedFd;
use std::time::Duration;

use futures::future::BoxFuture;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::Xxh3;

use crate::disk::Disk;
use crate::{libc_hooks, network};

/// A node's number, from zero.
pub type NodeId = usize;

/// The part of a node's surroundings that its own calls see.
#[derive(Default)]
pub struct Surroundings {
    pub disk: Disk,
    /// The process dies just before one of its next syncs.
    pub trap: Option<Trap>,
    /// It has, though its code runs on to the end of its turn. Nothing that it does any longer has an effect.
    pub has_died: bool,
    pub saved_views_id: u64,
    pub clock_error_ms: i64,
    pub health: Health,
    pub taken_and_idle_percent: (u32, u32),
    /// Whether its disk fails the renaming that ends each snapshot.
    pub fails_snapshots: bool,
    /// Whether a sync of its process has failed, after which that may give up.
    pub has_met_disk_error: bool,
}

/// What may be wrong with a machine that is running.
#[derive(Clone, Copy, Debug, Default)]
pub struct Health {
    /// The chance that a step of work takes any time, and the longest that it then takes.
    pub slowness: (f64, Duration),
    pub chance_of_failed_sync: f64,
    /// Whether it is now and then late for a round of pushes, while its ticks go on.
    pub is_late_for_pushes: bool,
    /// What its process is told is in use. Writes and allocations succeed all the same.
    pub used_memory_bytes: u64,
    pub used_disk_bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Trap {
    pub syncs_left: u32,
    /// Syncs of directories are rare, and each is at a delicate point.
    pub counts_only_directories: bool,
    /// Syncs are counted only once the node has reached this.
    pub awaits: Option<host::Moment>,
}

thread_local! {
    static RANDOM: RefCell<SmallRng> = RefCell::new(SmallRng::seed_from_u64(0));
    static RUNNING: Cell<Option<NodeId>> = const { Cell::new(None) };
    static NODES: RefCell<BTreeMap<NodeId, Surroundings>> = RefCell::default();
    static COUNTS: RefCell<BTreeMap<&'static str, u64>> = RefCell::default();
    static DIGEST: RefCell<Xxh3> = RefCell::default();
}

pub fn set_seed(seed: u64) {
    RANDOM.set(SmallRng::seed_from_u64(seed));
}

pub fn draw<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    RANDOM.with_borrow_mut(|random| random.random_range(range))
}

pub fn chance(probability: f64) -> bool {
    RANDOM.with_borrow_mut(|random| random.random_bool(probability))
}

pub fn pick<T: Copy>(choices: &[T]) -> T {
    choices[draw(0..choices.len())]
}

pub fn up_to(longest: Duration) -> Duration {
    draw(Duration::ZERO..=longest)
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Adds to a figure of the summary, which shows what the seeds have exercised.
pub fn count(name: &'static str, more: u64) {
    COUNTS.with_borrow_mut(|counts| *counts.entry(name).or_default() += more);
}

/// Adds something that happened, and when, to the digest by which two runs are compared.
pub fn digest(what: impl Hash) {
    DIGEST.with_borrow_mut(|digest| (libc_hooks::now(), what).hash(digest));
}

pub fn counts() -> BTreeMap<&'static str, u64> {
    count("digest", DIGEST.with_borrow(Xxh3::finish));
    COUNTS.take()
}

pub fn name_of(node: NodeId) -> String {
    format!("n{node}")
}

/// The node whose code is running, if any.
pub fn running() -> Option<NodeId> {
    RUNNING.get()
}

/// Runs `work` as a node's own code.
pub fn as_node<T>(node: NodeId, work: impl FnOnce() -> T) -> T {
    assert!(RUNNING.replace(Some(node)).is_none(), "one node runs at a time");
    libc_hooks::set_clock_error_ms(of(node, |it| it.clock_error_ms));
    let outcome = work();
    RUNNING.set(None);
    outcome
}

pub fn of<T>(node: NodeId, access: impl FnOnce(&mut Surroundings) -> T) -> T {
    NODES.with_borrow_mut(|nodes| access(nodes.entry(node).or_default()))
}

fn own<T>(access: impl FnOnce(&mut Surroundings) -> T) -> T {
    of(running().expect("only a node calls this, and it starts threads only through `host`"), access)
}

/// Whether what the running node does has any effect.
pub fn is_alive() -> bool {
    own(|it| !it.has_died)
}

/// The running node syncs a file or a directory, unless it dies first. Says whether that succeeded.
pub fn sync(descriptor: BorrowedFd) -> bool {
    let file = std::fs::File::from(descriptor.try_clone_to_owned().expect("a descriptor can be copied"));
    let metadata = file.metadata().expect("an open file has metadata");
    own(|it| {
        if let Some(trap) = &mut it.trap
            && trap.awaits.is_none()
            && (metadata.is_dir() || !trap.counts_only_directories)
        {
            if trap.syncs_left == 0 {
                it.trap = None;
                it.has_died = true;
                it.disk.unmount();
                count("deaths just before a sync", 1);
            } else {
                trap.syncs_left -= 1;
            }
        }
        if chance(it.health.chance_of_failed_sync) {
            count("failed syncs", 1);
            it.has_met_disk_error = true;
            return false;
        }
        it.disk.sync(&file, &metadata);
        true
    })
}

/// A file is about to be cut to `bytes`, by the running node if there is one.
pub fn truncate(descriptor: BorrowedFd, bytes: u64) {
    if running().is_some() {
        let file = std::fs::File::from(descriptor.try_clone_to_owned().expect("a descriptor can be copied"));
        own(|it| it.disk.truncate(&file, bytes));
    }
}

/// Whether the running node may give a file the name `to`.
pub fn may_rename(to: &[u8]) -> bool {
    let fails = to.ends_with(b".pending") && own(|it| it.fails_snapshots);
    if fails {
        count("failed snapshots", 1);
    }
    !fails
}

/// That of the running node.
pub fn health() -> Health {
    own(|it| it.health)
}

/// What is the same for all the nodes of a seed.
pub struct Simulator {
    pub scale_divisor: u64,
    pub spill_budget_bytes: Option<u64>,
    pub bug: Option<host::Bug>,
}

impl host::Simulator for Simulator {
    fn work_time(&self) -> Duration {
        let (probability, longest) = health().slowness;
        if chance(probability) { up_to(longest) } else { Duration::ZERO }
    }

    fn delay_at(&self, moment: host::Moment) -> Duration {
        let springs_trap = own(|it| it.trap.as_mut()?.awaits.take_if(|awaited| *awaited == moment)).is_some();
        let awaited = own(|it| it.trap?.awaits);
        match moment {
            // Both of the ticks that can be open then wait for the log.
            host::Moment::BetweenSyncs if awaited == Some(host::Moment::SharedSync) => return up_to(ms(800)),
            host::Moment::SharedSync if springs_trap => count("traps after a shared sync", 1),
            host::Moment::AmidChanges if springs_trap => {
                count("traps in mid-answer", 1);
                return ms(2000);
            }
            host::Moment::BeforePush if health().is_late_for_pushes && chance(0.2) => return up_to(ms(2000)),
            _ => {}
        }
        Duration::ZERO
    }

    fn listen(&self) -> host::Arrivals {
        network::listen(running().expect("only a node listens"))
    }

    fn connect(&self, host: &str) -> BoxFuture<'static, std::io::Result<Box<dyn host::Socket>>> {
        let to = host.strip_prefix('n').and_then(|number| number.parse().ok()).expect("it is a node's name");
        Box::pin(network::connect(running().expect("only a node connects"), to))
    }

    fn resident_bytes(&self) -> u64 {
        health().used_memory_bytes
    }

    fn taken_and_idle_percent(&self) -> (u32, u32) {
        own(|it| it.taken_and_idle_percent)
    }

    fn saved_views_id(&self) -> u64 {
        own(|it| it.saved_views_id)
    }

    fn spill_budget_bytes(&self) -> Option<u64> {
        self.spill_budget_bytes
    }

    fn scale_divisor(&self) -> u64 {
        self.scale_divisor
    }

    fn planted_bug(&self) -> Option<host::Bug> {
        self.bug
    }
}
