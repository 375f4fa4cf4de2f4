//! Spreads a node's work on a checkpoint evenly over time, so that ticks don't feel it.
//!
//! All nodes begin a checkpoint at one tick. At full speed it would take all their cores, links and disks at once, and every
//! tick waits for every node. So it is given half as long as the stretch that it saves, and under load four fifths, which still
//! leaves a moment for joins. That time is for increments. Bases follow the size of the data and not the stretch, so under load they
//! add time of their own, at the same pace. All is measured both by the clock and by the log, so writes that speed up take the
//! checkpoint along, and the log grows by at most half of its length or of its limit.
//!
//! It only ever delays, for a bounded time in all, and not until workers would let go of their history. It does not while room or copies wait for the checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use control::{Checkpoints, Topology};
use repr::Time;

use super::Replication;
use super::schedule::{Disks, SNAPSHOT_BYTES_A_LOG_BYTE};
use crate::core::Progress;

/// Half of the ten seconds in which a busy worker gathers a checkpoint's worth. A quieter one has little to spread.
const MAX_SPAN: Duration = Duration::from_secs(5);
/// Four fifths of the longest stretch. Within five seconds a checkpoint would double what a loaded machine has to do, which
/// is more than a slow one can (journal 1031).
const MAX_LOADED_SPAN: Duration = Duration::from_secs(24);
/// A node that logs less has ticks of a few milliseconds, and they have time to spare.
const LOADED_BYTES_PER_S: f64 = (1 << 20) as f64;
/// This takes a few percent of a core, so nothing is gained by going slower.
const MIN_BYTES_PER_S: u64 = 4 << 20;
/// How soon work that waits notices that it should not.
const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// A moment, by the clock and by how much this node has logged.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub at: Instant,
    pub logged_bytes: u64,
}

/// How soon a checkpoint is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    Routine,
    /// Shards change their owners after it, or a repair begins another.
    Soon,
    /// Room or copies wait for it.
    Now,
}

/// What some shards take to write and to send.
#[derive(Clone, Copy)]
pub(super) struct Work {
    pub bytes: u64,
    /// What they would take if none were saved as a base.
    pub increment_bytes: u64,
    /// See [`max_stretches`](super::schedule::max_stretches).
    pub max_stretches: f64,
}

/// One checkpoint's timetable. A change of its pace applies only to what is left, so it causes no burst.
pub(super) struct Spread {
    target: Time,
    pub began: Moment,
    /// The time that the checkpoint saves.
    stretch: Duration,
    /// By how much the log may grow meanwhile.
    span_bytes: u64,
    /// Of each worker's shards.
    expected: BTreeMap<usize, Work>,
    charged_bytes: u64,
    /// The share of its time that had passed at the last look, and the bytes that this allowed.
    looked: Instant,
    spent: f64,
    earned_bytes: f64,
    /// Whether some shards lack copies, and whether some are moving. To find that out takes a pass over all the cluster's.
    unrest: Option<(Arc<Topology>, bool, bool)>,
}

impl Spread {
    pub fn new(began: Moment) -> Self {
        Self {
            target: Time::MIN,
            began,
            stretch: Duration::ZERO,
            span_bytes: 0,
            expected: BTreeMap::new(),
            charged_bytes: 0,
            looked: began.at,
            spent: 0.0,
            earned_bytes: 0.0,
            unrest: None,
        }
    }

    /// A checkpoint that is gone through again in a later generation keeps its timetable.
    pub fn turn_to(&mut self, Checkpoints { saved, target, .. }: Checkpoints, now: Moment, snapshot_bytes: u64) {
        if target != self.target {
            let stretch = Duration::from_millis(target.0.saturating_sub(saved.0));
            let span_bytes =
                (now.logged_bytes - self.began.logged_bytes).max(snapshot_bytes / SNAPSHOT_BYTES_A_LOG_BYTE) / 2;
            *self = Self { target, stretch, span_bytes, ..Self::new(now) };
        }
    }

    pub fn expect(&mut self, worker: usize, work: Work) {
        self.expected.entry(worker).or_insert(work);
    }

    fn need_of_shards(&mut self, topology: &Arc<Topology>) -> Need {
        self.unrest.take_if(|(known, ..)| !Arc::ptr_eq(known, topology));
        let (_, lacks_copies, is_moving) = *self.unrest.get_or_insert_with(|| {
            let is_filling = topology.shards.iter().flat_map(|shard| &shard.copies).any(|copy| !copy.whole);
            (topology.clone(), is_filling || topology.shards_short_of_copies() > 0, topology.shards_moving() > 0)
        });
        // One from before the generation makes no copy whole, and would only be in the way of the recovery.
        match (lacks_copies, is_moving) {
            (true, _) if self.target > topology.start => Need::Now,
            (false, false) => Need::Routine,
            _ => Need::Soon,
        }
    }

    /// How long to wait, as far as can be told `now`, once so many of the checkpoint's bytes are done.
    fn wait(&mut self, done_bytes: u64, now: Moment, need: Need) -> Duration {
        let logged_bytes = (now.logged_bytes - self.began.logged_bytes) as f64;
        let is_loaded = logged_bytes > (now.at - self.began.at).as_secs_f64() * LOADED_BYTES_PER_S;
        let bytes = self.expected.values().map(|work| work.bytes).sum::<u64>() as f64;
        let increment_bytes = self.expected.values().map(|work| work.increment_bytes).sum::<u64>() as f64;
        let with_bases = |span: Duration| {
            let seconds = span.as_secs_f64() * (bytes / increment_bytes.max(1.0)).max(1.0);
            let within_history = self.expected.values().map(|work| work.max_stretches * self.stretch.as_secs_f64());
            Duration::from_secs_f64(within_history.fold(seconds, f64::min).min(MAX_LOADED_SPAN.as_secs_f64()))
        };
        let span = match need {
            Need::Routine if is_loaded => with_bases(self.stretch * 4 / 5),
            Need::Soon if is_loaded => with_bases((self.stretch / 2).min(MAX_SPAN)),
            Need::Routine | Need::Soon => (self.stretch / 2).min(MAX_SPAN),
            Need::Now => return Duration::ZERO,
        };
        if span.is_zero() {
            return span;
        }
        let least_bytes = span.as_secs_f64() * host::scaled(MIN_BYTES_PER_S) as f64;
        let all_bytes = bytes.max(least_bytes);
        let passed = now.at.saturating_duration_since(self.looked).div_duration_f64(span);
        (self.looked, self.spent) = (now.at, self.spent + passed);
        self.earned_bytes += passed * all_bytes;
        if logged_bytes >= (done_bytes as f64 / all_bytes).min(1.0) * self.span_bytes as f64 {
            return Duration::ZERO;
        }
        span.mul_f64(((done_bytes as f64 - self.earned_bytes) / all_bytes).min(1.0 - self.spent).max(0.0))
    }
}

pub(super) fn now(core: &Replication) -> Moment {
    Moment { at: Instant::now(), logged_bytes: core.store.logged_bytes() }
}

/// Counts `bytes` that were written or sent for the checkpoint, and waits until it is time for more.
pub(super) async fn keep_pace(core: &Replication, bytes: u64) {
    let (target, done_bytes) = {
        let spread = &mut core.keeping.lock().spread;
        spread.charged_bytes += bytes;
        (spread.target, spread.charged_bytes)
    };
    loop {
        let Progress { local_topology, pressure, .. } = core.progress.borrow().clone();
        let wait = {
            let spread = &mut core.keeping.lock().spread;
            let need = local_topology.as_ref().map_or(Need::Soon, |it| spread.need_of_shards(&it.topology));
            if spread.target == target { spread.wait(done_bytes, now(core), need) } else { Duration::ZERO }
        };
        // Every node can tell that room is short, and all must hurry for that to help.
        let lacks_room = |local_topology| {
            pressure.inserts.min(pressure.deletes) <= control::Headroom::AFTER_CHECKPOINT
                || !matches!(super::checkpoint::disks(core, local_topology), Disks::Ample)
        };
        if wait.is_zero() || local_topology.as_ref().is_some_and(lacks_room) {
            return;
        }
        tokio::time::sleep(wait.min(LOOK_PERIOD)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn increments(bytes: u64) -> Work {
        Work { bytes, increment_bytes: bytes, max_stretches: f64::INFINITY }
    }

    /// In ms, for a checkpoint that saves so many seconds and 100 MiB of log, and that has just begun.
    fn waits(seconds: u64, expected_mib: u64, logged_mib: u64, done_mib: [u64; 3]) -> [u128; 3] {
        let at = Instant::now();
        let moment = |mib| Moment { at, logged_bytes: mib * MIB };
        let checkpoints = Checkpoints { saved: Time(1000), target: Time(1000 + 1000 * seconds), is_tables_only: false };
        let mut spread = Spread::new(moment(0));
        spread.turn_to(checkpoints, moment(100), 0);
        (0..2).for_each(|worker| spread.expect(worker, increments(expected_mib * MIB / 2)));
        // Another generation changes nothing.
        spread.turn_to(checkpoints, moment(100 + logged_mib), 0);
        spread.expect(0, increments(0));
        done_mib.map(|mib| spread.wait(mib * MIB, moment(100 + logged_mib), Need::Soon).as_millis())
    }

    #[test]
    fn a_checkpoint_takes_half_as_long_as_what_it_saves_however_wrong_its_estimate() {
        assert_eq!(waits(8, 400, 0, [100, 400, 4000]), [1000, 4000, 4000]);
        assert_eq!(waits(600, 400, 0, [100, 400, 4000]), [1250, 5000, 5000]);
    }

    /// The MiB that are done in each second, of 240 that save 30 s and 150 MiB of log. `need` is by the second.
    fn rates(logged_mib_per_s: u64, snapshot_mib: u64, need: impl Fn(u64) -> Need) -> Vec<u64> {
        rates_of(increments(240 * MIB), 30, logged_mib_per_s, snapshot_mib, need)
    }

    fn rates_of(
        work: Work,
        seconds: u64,
        logged_mib_per_s: u64,
        snapshot_mib: u64,
        need: impl Fn(u64) -> Need,
    ) -> Vec<u64> {
        let (start, checkpoints) =
            (Instant::now(), Checkpoints { saved: Time(0), target: Time(1000 * seconds), is_tables_only: false });
        let moment = |ms| Moment {
            at: start + Duration::from_millis(ms),
            logged_bytes: 150 * MIB + logged_mib_per_s * MIB * (ms + 1) / 1000,
        };
        let mut spread = Spread::new(Moment { at: start, logged_bytes: 0 });
        spread.turn_to(checkpoints, moment(0), snapshot_mib * MIB);
        spread.expect(0, work);
        let (mut rates, mut ms) = (Vec::new(), 0);
        for done_mib in 1..=work.bytes / MIB {
            rates.resize(ms as usize / 1000 + 1, 0);
            rates[ms as usize / 1000] += 1;
            while !spread.wait(done_mib * MIB, moment(ms), need(ms / 1000)).is_zero() {
                ms += 1;
            }
        }
        rates
    }

    #[test]
    fn under_load_a_checkpoint_takes_most_of_the_time_until_the_next_unless_the_log_would_be_too_long() {
        let seconds = |logged_mib_per_s, snapshot_mib| rates(logged_mib_per_s, snapshot_mib, |_| Need::Routine).len();
        assert_eq!([seconds(5, 6000), seconds(5, 100), seconds(0, 6000)], [24, 15, 5]);
    }

    #[test]
    fn a_checkpoint_that_is_wanted_sooner_speeds_up_without_a_burst() {
        let rates = rates(5, 6000, |second| if second < 12 { Need::Routine } else { Need::Soon });
        assert!(rates.len() == 15 && rates.iter().all(|mib| *mib <= 49), "{rates:?}");
    }

    #[test]
    fn under_load_bases_go_at_the_pace_of_increments_within_the_longest_span() {
        let seconds =
            |mib, need| rates_of(Work { bytes: mib * MIB, ..increments(80 * MIB) }, 10, 5, 6000, |_| need).len();
        assert_eq!([80, 160, 1600].map(|mib| seconds(mib, Need::Routine)), [8, 16, 24]);
        assert_eq!([80, 160, 1600].map(|mib| seconds(mib, Need::Soon)), [5, 10, 24]);
    }

    #[test]
    fn no_checkpoint_outlasts_the_history_that_it_needs() {
        let work = Work { bytes: 400 * MIB, increment_bytes: 80 * MIB, max_stretches: 0.5 };
        assert_eq!(rates_of(work, 12, 5, 6000, |_| Need::Routine).len(), 6);
    }

    #[test]
    fn a_small_checkpoint_is_not_drawn_out() {
        assert_eq!(waits(8, 2, 0, [0, 1, 2]), [0, 250, 500]);
    }

    #[test]
    fn a_checkpoint_keeps_up_with_writes_that_have_sped_up() {
        assert_eq!(waits(8, 400, 25, [100, 200, 300]), [0, 0, 3000]);
        assert_eq!(waits(8, 400, 50, [100, 400, 4000]), [0; 3]);
    }
}
