//! Keeps each replica's views within about half a second of their owner's, so that a takeover has little to compute.
//!
//! An owner asks its replicas where their [`Tail`]s end, and sends them the rest. Only the replica remembers anything, so one
//! procedure serves a routine round, a lost message, a new replica and a new owner. Tails are a cache in memory: nothing is
//! synced, no tick waits for them, and they are the first thing that a node short of memory lets go.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use control::{NodeId, Owner};
use dataflow::{Image, SavedViews, Tail, TailEnds, TailExtension};
use exchange::Call;
use futures::future::join_all;
use parking_lot::Mutex;
use repr::{HashRange, Time};
use serde::{Deserialize, Serialize};

use super::Replication;
use super::checkpoint::views_of;
use crate::core::{LocalTopology, blocking};
use crate::memory::Mark;
use crate::read::ticks;
use crate::system::thread_cpu_time;

const ENDS: Call<Vec<HashRange>, Vec<TailEnds>> = Call::bulk("node.tail-ends");
const EXTEND: Call<TailDelivery, ()> = Call::bulk("node.extend-tails");

/// In the ticks' time.
const PERIOD_MS: u64 = 500;
/// Owners trim the tails that they extend. The rest are looked at once in so many periods.
const PERIODS_PER_TRIM: u64 = 10;
/// A replica that does not answer holds up the others' tails for this long.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Making a worker's tails may take this share of a core. Past that they come less often.
const MAX_CPU_PERCENT: u32 = 2;
/// The share is saved up for this long. A new replica needs all since the checkpoint, which must not delay the others' tails.
const MAX_CREDIT_MS: u64 = 10_000;
/// While a worker's views change faster than this, which is about 300,000 updates a second, it has no time to spare. Tails
/// would take 8% of its rate, and checkpoints come every few seconds anyway (journal 300).
const MAX_CHANGED_BYTES_PER_MS: u64 = 6_000;
/// What one round may carry of a worker's shards. A shard's view that has more by itself waits for a checkpoint.
const MAX_ROUND_BYTES: usize = 8 << 20;
/// On a small node, what a round carries of all its shards is this much less than its memory. It is copied a few times.
const MEMORY_BYTES_PER_SENT_BYTE: usize = 64;
/// The share of a node's memory that tails may take. Checkpoints trim them long before that, unless they are held up.
const MAX_MEMORY_PERCENT: u64 = 10;

/// The tails of the shards of which this node is a replica.
#[derive(Default)]
pub(super) struct Tails {
    by_shard: Mutex<BTreeMap<HashRange, Tail>>,
    /// As of their last change, so that it can be read without a wait.
    size_bytes: AtomicU64,
}

#[derive(Serialize, Deserialize)]
struct TailDelivery {
    shards: Vec<(HashRange, TailExtension)>,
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

    /// A takeover makes a pass for each time at which some tail ends, so all workers aim at the same ticks.
    fn due(&self) -> Time {
        Time(self.paid_at.0.max(self.last.0 + 1).next_multiple_of(PERIOD_MS))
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

    fn change<T>(&self, change: impl FnOnce(&mut BTreeMap<HashRange, Tail>) -> T) -> T {
        let mut tails = self.by_shard.lock();
        let outcome = change(&mut tails);
        self.size_bytes.store(tails.values().map(Tail::size_bytes).sum::<usize>() as u64, Relaxed);
        outcome
    }
}

impl Replication {
    /// The memory that other nodes' tails take here.
    pub fn tail_bytes(&self) -> u64 {
        self.tails.size_bytes.load(Relaxed)
    }
}

pub fn serve(core: &Arc<Replication>) {
    let replica = core.clone();
    core.network.serve(ENDS, move |_, ranges| {
        let replica = replica.clone();
        blocking(move || ends(&replica, ranges))
    });
    let replica = core.clone();
    core.network.serve(EXTEND, move |_, delivery| {
        let replica = replica.clone();
        blocking(move || extend(&replica, delivery))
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

/// A node that has no room for more gives none, and is then sent nothing.
fn ends(core: &Replication, ranges: Vec<HashRange>) -> Vec<TailEnds> {
    let max_bytes = core.memory.limit_bytes() / 100 * MAX_MEMORY_PERCENT;
    if core.memory.is_past(Mark::GiveBack) || core.tail_bytes() > max_bytes {
        return Vec::new();
    }
    core.tails.change(|tails| {
        ranges.into_iter().map(|range| tails.entry(range).or_default().trim(&saved_views(core, range))).collect()
    })
}

fn extend(core: &Replication, TailDelivery { shards }: TailDelivery) {
    core.tails.change(|tails| {
        for (range, extension) in shards {
            tails.entry(range).or_default().extend(&saved_views(core, range), extension);
        }
    });
}

/// Runs for as long as the node. It frees what no owner asks about any more, and everything if memory is short.
async fn keep_trimmed(core: Arc<Replication>) {
    for period in 0_u64.. {
        host::next_beat(Duration::from_millis(PERIOD_MS)).await;
        let is_short = core.memory.is_past(Mark::GiveBack);
        if !is_short && !period.is_multiple_of(PERIODS_PER_TRIM) {
            continue;
        }
        let core = core.clone();
        blocking(move || {
            let is_kept = |range: &HashRange, tail: &mut Tail| {
                tail.trim(&saved_views(&core, *range));
                !tail.is_empty()
            };
            core.tails.change(|tails| if is_short { tails.clear() } else { tails.retain(is_kept) });
        })
        .await;
    }
}

/// Extends the tails of this node's shards on their other replicas, until it is dropped at the generation's end.
pub async fn send_tails(core: Arc<Replication>, local_topology: LocalTopology) {
    join_all((0..core.workers.count()).map(|worker| keep_sending(&core, &local_topology, worker))).await;
}

async fn keep_sending(core: &Replication, local_topology: &LocalTopology, worker: usize) {
    let appended_bytes = || core.workers.ask(worker, |worker_state| worker_state.worker.appended_view_bytes());
    let mut schedule = TailSchedule::new(local_topology.topology.start, appended_bytes().await);
    loop {
        let progress = core.until(|progress| progress.committed >= schedule.due()).await;
        if schedule.begin_round(progress.committed, appended_bytes().await) {
            let cpu = send_owned(core, local_topology, worker, progress.checkpoints.saved, progress.committed).await;
            schedule.charge(cpu);
        }
    }
}

/// Takes the tails of one worker's shards up to the committed time `through`. Returns the CPU time that making them took.
async fn send_owned(
    core: &Replication,
    LocalTopology { topology, me, .. }: &LocalTopology,
    worker: usize,
    saved: Time,
    through: Time,
) -> Duration {
    if core.memory.is_past(Mark::GiveBack) {
        return Duration::ZERO;
    }
    let owner = Owner { node: *me, worker: worker as u32 };
    let mut replicas = BTreeMap::<NodeId, Vec<HashRange>>::new();
    for shard in topology.shards.iter().filter(|shard| shard.owner == owner) {
        for replica in shard.copies.iter().filter(|replica| replica.node != *me) {
            replicas.entry(replica.node).or_default().push(shard.range);
        }
    }
    if replicas.is_empty() {
        return Duration::ZERO;
    }
    let image = core.workers.ask(worker, move |worker_state| worker_state.worker.image(through)).await;
    let has_changed = |image: &Image| image.changed(HashRange::ALL, saved).any(|id| id != ticks::TABLE);
    let Some(image) = image.filter(has_changed) else { return Duration::ZERO };

    let ask = |(&node, ranges)| core.network.call(&topology.member(node).address, ENDS, ranges, TIMEOUT);
    let answers = join_all(replicas.iter().map(ask)).await;
    let mut wanted = BTreeMap::<_, Vec<NodeId>>::new();
    for ((node, ranges), ends) in replicas.into_iter().zip(answers) {
        for shard in ranges.into_iter().zip(ends.unwrap_or_default()) {
            wanted.entry(shard).or_default().push(node);
        }
    }
    let node_bytes = core.memory.limit_bytes() as usize / MEMORY_BYTES_PER_SENT_BYTE;
    let max_bytes = MAX_ROUND_BYTES.min(node_bytes / core.workers.count());
    let (deliveries, cpu) = blocking(move || {
        let before = thread_cpu_time();
        (deliveries(&image, wanted, max_bytes), thread_cpu_time().saturating_sub(before))
    })
    .await;
    let deliver = |(node, delivery)| core.network.call(&topology.member(node).address, EXTEND, &delivery, TIMEOUT);
    join_all(deliveries.into_iter().map(deliver)).await;
    cpu
}

/// Replicas whose tails of a shard end alike, as they usually do, share one extension.
fn deliveries(
    image: &Image,
    wanted: BTreeMap<(HashRange, TailEnds), Vec<NodeId>>,
    mut spare_bytes: usize,
) -> BTreeMap<NodeId, TailDelivery> {
    let mut deliveries = BTreeMap::new();
    for ((range, ends), nodes) in wanted.into_iter().filter(|((range, _), _)| image.covers(*range)) {
        let extension = image.extend_tail(range, &ends, spare_bytes);
        spare_bytes -= extension.size_bytes();
        for node in nodes.into_iter().filter(|_| !extension.is_empty()) {
            let delivery = deliveries.entry(node).or_insert(TailDelivery { shards: Vec::new() });
            delivery.shards.push((range, extension.clone()));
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
        assert_eq!(schedule.due(), Time(START.0 + 500));
    }

    #[test]
    fn rounds_that_are_all_costly_take_a_fiftieth_of_a_core() {
        let mut schedule = TailSchedule::new(START, 0);
        for _ in 0..1000 {
            schedule.begin_round(schedule.due(), 0);
            schedule.charge(Duration::from_millis(33));
        }
        assert_eq!((schedule.due().0 - START.0).div_ceil(1000 * 33), 50);
    }

    #[test]
    fn tails_pause_for_a_flood_and_resume_in_the_first_round_after_it() {
        let mut schedule = TailSchedule::new(START, 0);
        let sent = [1, 11, 21, 22].map(|megabytes| schedule.begin_round(schedule.due(), megabytes << 20));
        assert_eq!(sent, [true, false, false, true]);
    }

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<TailEnds>("ends").of::<TailDelivery>("delivery").assert_unchanged("tails");
    }
}
