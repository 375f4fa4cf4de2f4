//! Keeps each replica's views within about a second of their owner's, so that a takeover has little to compute.
//!
//! An owner sends its replicas what their [`Tail`]s lack, just behind a tick's batches and in the same write. It says
//! where it takes them to end after that, and a replica answers only if they don't. So one procedure serves a lost
//! message, a new replica, a new view and a new owner, and a routine round costs no packet of its own. Tails are a cache in
//! memory: nothing is synced, no tick waits for them, and they are the first thing that a node short of memory lets go.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use control::Owner;
use dataflow::{Changes, Image, SavedViews, Tail, TailEnds, TailExtension};
use exchange::{Address, Call};
use futures::future::join_all;
use parking_lot::Mutex;
use repr::{HashRange, Time};
use serde::{Deserialize, Serialize};
use store::{Part, TickRecord};

use super::Replication;
use super::checkpoint::views_of;
use super::recent::RecentTicks;
use crate::core::{LocalTopology, Progress, blocking};
use crate::memory::Mark;
use crate::read::ticks;
use crate::system::thread_cpu_time;

/// Tells an owner where tails really end.
const ENDS: Call<Vec<(HashRange, TailEnds)>, ()> = Call::bulk("node.tail-ends");

/// In the ticks' time.
const PERIOD_MS: u64 = 500;
/// Owners trim the tails that they extend. The rest are looked at once in so many periods.
const PERIODS_PER_TRIM: u64 = 10;
/// An owner that does not answer holds up the others' tails for this long.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Making a worker's tails may take this share of a core. Past that they come less often.
const MAX_CPU_PERCENT: u32 = 2;
/// The share is saved up for this long. A new replica needs all since the checkpoint, which must not delay the others' tails.
const MAX_CREDIT_MS: u64 = 10_000;
/// While a worker's views change faster than this, which is about 300,000 updates a second, it has no time to spare. Tails
/// would take 8% of its rate, and checkpoints come every few seconds anyway (journal 300).
pub(super) const MAX_CHANGED_BYTES_PER_MS: u64 = 6_000;
/// What one round may carry of a worker's shards. A shard's view that has more by itself waits for a checkpoint.
const MAX_ROUND_BYTES: usize = 8 << 20;
/// On a small node, what a round carries of all its shards is this much less than its memory. It is copied a few times.
const MEMORY_BYTES_PER_SENT_BYTE: usize = 64;
/// The share of a node's memory that tails may take. Checkpoints trim them long before that, unless they are held up.
const MAX_MEMORY_PERCENT: u64 = 10;

#[derive(Default)]
pub(super) struct Tails {
    /// Those of the shards of which this node is a replica.
    by_shard: Mutex<BTreeMap<HashRange, Tail>>,
    /// Their sum, which can be read without a wait. It changes only under their lock.
    size_bytes: AtomicU64,
    /// The same for the tables. They share the tails' memory.
    recent: Mutex<RecentTicks>,
    /// Where those of this node's own shards end on each replica, as far as it knows.
    known_ends: Mutex<BTreeMap<(Address, HashRange), TailEnds>>,
    /// At most one [`TailDelivery`] for each replica and worker, until the next tick takes it along.
    unsent: Mutex<BTreeMap<(Address, usize), Bytes>>,
}

#[derive(Default, Serialize, Deserialize)]
struct TailDelivery {
    /// Each with the fingerprint of the ends that it is meant to leave.
    shards: Vec<(HashRange, TailExtension, u64)>,
}

/// Decides at which ticks one worker's tails are sent.
struct TailSchedule {
    /// The time of the last round, whether or not it sent anything.
    last: Time,
    /// What ticks had added to the worker's views by then.
    appended_bytes: u64,
    /// The time by which its share of a core will have paid for the rounds so far.
    paid_at: Time,
}

impl TailSchedule {
    fn new(start: Time, appended_bytes: u64) -> Self {
        Self { last: start, appended_bytes, paid_at: Time::MIN }
    }

    /// A takeover makes a pass for each time at which some tail ends, so all workers aim at the same ticks. One is the
    /// `checkpoint`, since replicas work its increments out from their tails.
    fn due(&self, checkpoint: Time) -> Time {
        let earliest = Time(self.paid_at.0.max(self.last.0 + 1));
        let beat = Time(earliest.0.next_multiple_of(PERIOD_MS));
        if checkpoint >= earliest { beat.min(checkpoint) } else { beat }
    }

    /// Says whether the views have changed slowly enough since the last round for this one to send anything.
    fn begin_round(&mut self, time: Time, appended_bytes: u64) -> bool {
        let elapsed_ms = time.0 - std::mem::replace(&mut self.last, time).0;
        let new_bytes = appended_bytes.saturating_sub(std::mem::replace(&mut self.appended_bytes, appended_bytes));
        new_bytes <= MAX_CHANGED_BYTES_PER_MS * elapsed_ms.max(PERIOD_MS)
    }

    fn charge(&mut self, cpu: Duration) {
        let cost_ms = (cpu * 100 / MAX_CPU_PERCENT).as_millis() as u64;
        self.paid_at = Time(self.paid_at.0.max(self.last.0.saturating_sub(MAX_CREDIT_MS)) + cost_ms);
    }
}

impl Tails {
    pub fn of(&self, range: HashRange) -> Tail {
        self.by_shard.lock().get(&range).cloned().unwrap_or_default()
    }

    fn change<T>(&self, tail: &mut Tail, change: impl FnOnce(&mut Tail) -> T) -> T {
        let before = tail.size_bytes() as u64;
        let outcome = change(tail);
        self.size_bytes.store(self.size_bytes.load(Relaxed) - before + tail.size_bytes() as u64, Relaxed);
        outcome
    }
}

impl Replication {
    /// The memory that other nodes' tails take here.
    pub fn tail_bytes(&self) -> u64 {
        self.tails.size_bytes.load(Relaxed)
    }

    /// The memory that their ticks take.
    pub fn recent_tick_bytes(&self) -> u64 {
        self.tails.recent.lock().size_bytes()
    }

    fn has_room_for_tails(&self) -> bool {
        let max_bytes = self.memory.limit_bytes() / 100 * MAX_MEMORY_PERCENT;
        !self.memory.is_past(Mark::GiveBack) && self.tail_bytes() <= max_bytes
    }

    /// Says where the tail then ends. A node that has no room for more says that it ends nowhere, and is then sent no rows.
    pub(super) fn extend_tail(&self, range: HashRange, extension: TailExtension) -> TailEnds {
        if !self.has_room_for_tails() {
            return TailEnds::default();
        }
        let saved = saved_views(self, range);
        self.tails.change(self.tails.by_shard.lock().entry(range).or_default(), |it| it.extend(&saved, extension))
    }

    /// What one round may carry of a worker's shards.
    pub(super) fn max_tail_round_bytes(&self) -> usize {
        MAX_ROUND_BYTES.min(self.memory.limit_bytes() as usize / MEMORY_BYTES_PER_SENT_BYTE / self.workers.count())
    }

    /// Keeps what a tick does to the shards that others own, in the room that tails leave.
    pub(super) fn keep_recent(&self, record: &TickRecord) {
        let Progress { local_topology: Some(local), checkpoints, .. } = self.progress.borrow().clone() else { return };
        let is_mirrored = |part: &Part| local.topology.shard_at(part.range.first).owner.node != local.me;
        let owners = self.workers.count() as u64 * u64::from(local.topology.copies.saturating_sub(1));
        let max_bytes = (self.memory.limit_bytes() / 100 * MAX_MEMORY_PERCENT).saturating_sub(self.tail_bytes());
        let is_short = self.memory.is_past(Mark::Spill);
        let recent = &mut *self.tails.recent.lock();
        recent.trim(checkpoints.saved);
        recent.add(record, is_mirrored, owners * MAX_CHANGED_BYTES_PER_MS);
        if is_short || recent.size_bytes() > max_bytes {
            recent.trim(Time::MAX);
        }
    }

    /// What this replica of `range` has in memory, of the times since the last checkpoint.
    pub(super) fn changes_of(&self, range: HashRange) -> Changes {
        let schemas = self.keeping.lock().schemas.clone();
        let of_tables = self.tails.recent.lock().of(range);
        Changes::new(&schemas, of_tables.into_iter().chain(self.tails.of(range).changes()))
    }

    /// What is waiting for [`Replication::extend_tails`] on `replica`.
    pub fn take_unsent_tails(&self, replica: &Address) -> Vec<Bytes> {
        let waiting = (replica.clone(), 0)..(replica.clone(), usize::MAX);
        self.tails.unsent.lock().extract_if(waiting, |_, _| true).map(|(_, delivery)| delivery).collect()
    }

    /// Adds what `owner` has sent, and tells it of the tails that then end elsewhere than it meant.
    pub async fn extend_tails(self: &Arc<Self>, owner: &Address, deliveries: Vec<Bytes>) {
        let replica = self.clone();
        let surprises = blocking(move || extend(&replica, &deliveries)).await;
        if !surprises.is_empty() {
            _ = self.network.call(owner, ENDS, &surprises, TIMEOUT).await;
        }
    }
}

pub fn serve(core: &Arc<Replication>) {
    let owner = core.clone();
    core.network.serve(ENDS, move |replica, ends| {
        owner.tails.known_ends.lock().extend(ends.into_iter().map(|(range, ends)| ((replica.clone(), range), ends)));
        async {}
    });
    tokio::spawn(keep_trimmed(core.clone()));
}

fn saved_views(core: &Replication, range: HashRange) -> SavedViews {
    core.store
        .chain(range)
        .last()
        .map(|snapshot| views_of(snapshot, &core.network.trusted_builds()))
        .unwrap_or_default()
}

fn extend(core: &Replication, deliveries: &[Bytes]) -> Vec<(HashRange, TailEnds)> {
    let deliveries = deliveries.iter().filter_map(|delivery| postcard::from_bytes::<TailDelivery>(delivery).ok());
    let extend = |(range, extension, meant)| {
        let ends = core.extend_tail(range, extension);
        (ends.fingerprint() != meant).then_some((range, ends))
    };
    deliveries.flat_map(|delivery| delivery.shards).filter_map(extend).collect()
}

/// Runs for as long as the node. It frees what no owner extends any more, and everything if memory is short.
async fn keep_trimmed(core: Arc<Replication>) {
    for period in 0_u64.. {
        host::next_beat(Duration::from_millis(PERIOD_MS)).await;
        let is_short = core.memory.is_past(Mark::GiveBack);
        if !is_short && !period.is_multiple_of(PERIODS_PER_TRIM) {
            continue;
        }
        let core = core.clone();
        blocking(move || {
            core.tails.by_shard.lock().retain(|range, tail| {
                let saved = if is_short { SavedViews::default() } else { saved_views(&core, *range) };
                core.tails.change(tail, |tail| tail.trim(&saved));
                !tail.is_empty()
            });
        })
        .await;
    }
}

/// Extends the tails of this node's shards on their other replicas, until it is dropped at the generation's end.
pub async fn send_tails(core: Arc<Replication>, local_topology: LocalTopology) {
    let LocalTopology { topology, me, .. } = &local_topology;
    let owned = topology.shards.iter().filter(|shard| shard.owner.node == *me);
    let replicas =
        owned.flat_map(|shard| shard.copies.iter().map(|it| (&topology.member(it.node).address, shard.range)));
    let replicas = BTreeSet::from_iter(replicas);
    core.tails.known_ends.lock().retain(|(replica, range), _| replicas.contains(&(replica, *range)));
    core.tails.unsent.lock().retain(|(replica, _), _| replicas.iter().any(|(address, _)| *address == replica));
    join_all((0..core.workers.count()).map(|worker| keep_sending(&core, &local_topology, worker))).await;
}

async fn keep_sending(core: &Arc<Replication>, local_topology: &LocalTopology, worker: usize) {
    let appended_bytes = || core.workers.ask(worker, |worker_state| worker_state.worker.appended_view_bytes());
    let mut schedule = TailSchedule::new(local_topology.topology.start, appended_bytes().await);
    loop {
        let progress = core.until(|progress| progress.committed >= schedule.due(progress.checkpoints.target)).await;
        if schedule.begin_round(progress.committed, appended_bytes().await) {
            let cpu = send_owned(core, local_topology, worker, progress.checkpoints.saved, progress.committed).await;
            schedule.charge(cpu);
        }
    }
}

/// Takes the tails of one worker's shards up to the committed time `through`. Returns the CPU time that making them took.
async fn send_owned(
    core: &Arc<Replication>,
    LocalTopology { topology, me, .. }: &LocalTopology,
    worker: usize,
    saved: Time,
    through: Time,
) -> Duration {
    if core.memory.is_past(Mark::GiveBack) {
        return Duration::ZERO;
    }
    let owner = Owner { node: *me, worker: worker as u32 };
    let mut replicas = Vec::new();
    for shard in topology.shards.iter().filter(|shard| shard.owner == owner) {
        let others = shard.copies.iter().filter(|replica| replica.node != *me);
        replicas.extend(others.map(|replica| (topology.member(replica.node).address.clone(), shard.range)));
    }
    replicas.retain(|(replica, _)| !core.tails.unsent.lock().contains_key(&(replica.clone(), worker)));
    if replicas.is_empty() {
        return Duration::ZERO;
    }
    let image = core.workers.ask(worker, move |worker_state| worker_state.worker.image(through)).await;
    let has_changed = |image: &Image| image.changed(HashRange::ALL, saved).any(|id| id != ticks::TABLE);
    let Some(image) = image.filter(has_changed) else { return Duration::ZERO };

    let (max_bytes, core) = (core.max_tail_round_bytes(), core.clone());
    blocking(move || {
        let before = thread_cpu_time();
        for (replica, delivery) in deliveries(&core.tails, &image, replicas, max_bytes) {
            let delivery = postcard::to_stdvec(&delivery).expect("tails are plain data");
            core.tails.unsent.lock().insert((replica, worker), delivery.into());
        }
        thread_cpu_time().saturating_sub(before)
    })
    .await
}

/// Replicas whose tails of a shard end alike, as they usually do, share one extension.
fn deliveries(
    tails: &Tails,
    image: &Image,
    replicas: Vec<(Address, HashRange)>,
    mut spare_bytes: usize,
) -> BTreeMap<Address, TailDelivery> {
    let mut alike = BTreeMap::<_, Vec<Address>>::new();
    for key in replicas.into_iter().filter(|(_, range)| image.covers(*range)) {
        let ends = tails.known_ends.lock().remove(&key).unwrap_or_default();
        alike.entry((key.1, ends)).or_default().push(key.0);
    }
    let mut deliveries = BTreeMap::<_, TailDelivery>::new();
    for ((range, mut ends), replicas) in alike {
        let extension = image.extend_tail(range, &ends, spare_bytes);
        spare_bytes -= extension.size_bytes();
        ends.advance(&extension);
        let meant = ends.fingerprint();
        for replica in replicas {
            // What the replica has said meanwhile comes first.
            tails.known_ends.lock().entry((replica.clone(), range)).or_insert_with(|| ends.clone());
            deliveries.entry(replica).or_default().shards.push((range, extension.clone(), meant));
        }
    }
    deliveries
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1_000_000);

    #[test]
    fn one_costly_round_does_not_delay_the_next() {
        let mut schedule = TailSchedule::new(START, 0);
        schedule.charge(Duration::from_millis(150));
        assert_eq!(schedule.due(START), Time(START.0 + 500));
    }

    #[test]
    fn a_checkpoint_has_a_round_of_its_own() {
        let mut schedule = TailSchedule::new(START, 0);
        let checkpoint = Time(START.0 + 250);
        assert_eq!(schedule.due(checkpoint), checkpoint);
        schedule.begin_round(checkpoint, 0);
        assert_eq!(schedule.due(checkpoint), Time(START.0 + 500));
    }

    #[test]
    fn rounds_that_are_all_costly_take_a_fiftieth_of_a_core() {
        let mut schedule = TailSchedule::new(START, 0);
        for _ in 0..1000 {
            schedule.begin_round(schedule.due(START), 0);
            schedule.charge(Duration::from_millis(33));
        }
        assert_eq!((schedule.due(START).0 - START.0).div_ceil(1000 * 33), 50);
    }

    #[test]
    fn tails_pause_for_a_flood_and_resume_in_the_first_round_after_it() {
        let mut schedule = TailSchedule::new(START, 0);
        let sent = [1, 11, 21, 22].map(|megabytes| schedule.begin_round(schedule.due(START), megabytes << 20));
        assert_eq!(sent, [true, false, false, true]);
    }

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<TailEnds>("ends").of::<TailDelivery>("delivery").assert_unchanged("tails");
    }
}
