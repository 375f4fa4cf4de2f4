//! Spreads a node's work on a checkpoint evenly over time, so that ticks don't feel it.
//!
//! All nodes begin a checkpoint at one tick. At full speed it would take all their cores, links and disks at once, and every
//! tick waits for every node. So it is given half as long as the stretch that it saves. That is measured both by the clock and
//! by the log, so writes that speed up take the checkpoint along, and the log grows by half at most.
//!
//! It only ever delays, and never for longer than [`MAX_SPAN`] in all. It does not while something waits for the checkpoint.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use control::Checkpoints;
use repr::Time;

use super::Replication;
use super::schedule::Disks;
use crate::core::Progress;

/// Half of the ten seconds in which a busy worker gathers a checkpoint's worth. A quieter one has little to spread.
const MAX_SPAN: Duration = Duration::from_secs(5);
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

/// One checkpoint's timetable.
pub(super) struct Spread {
    target: Time,
    pub began: Moment,
    span: Duration,
    span_bytes: u64,
    /// What each worker's shards take to write and to send.
    expected_bytes: BTreeMap<usize, u64>,
    charged_bytes: u64,
}

impl Spread {
    pub fn new(began: Moment) -> Self {
        let (span, expected_bytes) = (Duration::ZERO, BTreeMap::new());
        Self { target: Time::MIN, began, span, span_bytes: 0, expected_bytes, charged_bytes: 0 }
    }

    /// A checkpoint that is gone through again in a later generation keeps its timetable.
    pub fn turn_to(&mut self, Checkpoints { saved, target, .. }: Checkpoints, now: Moment) {
        if target != self.target {
            let span = (Duration::from_millis(target.0.saturating_sub(saved.0)) / 2).min(MAX_SPAN);
            let span_bytes = (now.logged_bytes - self.began.logged_bytes) / 2;
            *self = Self { target, span, span_bytes, ..Self::new(now) };
        }
    }

    pub fn expect(&mut self, worker: usize, bytes: u64) {
        self.expected_bytes.entry(worker).or_insert(bytes);
    }

    /// How long to wait, as far as can be told `now`, once so many of the checkpoint's bytes are done.
    fn wait(&self, done_bytes: u64, now: Moment) -> Duration {
        let least_bytes = self.span.as_secs_f64() * host::scaled(MIN_BYTES_PER_S) as f64;
        let all_bytes = (self.expected_bytes.values().sum::<u64>() as f64).max(least_bytes).max(1.0);
        let share = (done_bytes as f64 / all_bytes).min(1.0);
        if (now.logged_bytes - self.began.logged_bytes) as f64 >= share * self.span_bytes as f64 {
            return Duration::ZERO;
        }
        (self.began.at + self.span.mul_f64(share)).saturating_duration_since(now.at)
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
    while !is_awaited(core) {
        let wait = {
            let spread = &core.keeping.lock().spread;
            if spread.target == target { spread.wait(done_bytes, now(core)) } else { Duration::ZERO }
        };
        if wait.is_zero() {
            return;
        }
        tokio::time::sleep(wait.min(LOOK_PERIOD)).await;
    }
}

/// Whether room, copies or a move wait for the checkpoint. Every node can tell, and all must hurry for that to help.
fn is_awaited(core: &Replication) -> bool {
    let Progress { local_topology, checkpoints, pressure, .. } = core.progress.borrow().clone();
    let Some(local_topology) = local_topology else { return false };
    let topology = &local_topology.topology;
    // One from before the generation makes no copy whole, and would only be in the way of the recovery.
    let serves_copies =
        checkpoints.target > topology.start && topology.shards_moving() + topology.shards_short_of_copies() > 0;
    serves_copies
        || pressure.inserts.min(pressure.deletes) <= control::Headroom::AFTER_CHECKPOINT
        || !matches!(super::checkpoint::disks(core, &local_topology), Disks::Ample)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// In ms, for a checkpoint that saves so many seconds and 100 MiB of log, and that has just begun.
    fn waits(seconds: u64, expected_mib: u64, logged_mib: u64, done_mib: [u64; 3]) -> [u128; 3] {
        let at = Instant::now();
        let moment = |mib| Moment { at, logged_bytes: mib * MIB };
        let checkpoints = Checkpoints { saved: Time(1000), target: Time(1000 + 1000 * seconds), is_tables_only: false };
        let mut spread = Spread::new(moment(0));
        spread.turn_to(checkpoints, moment(100));
        (0..2).for_each(|worker| spread.expect(worker, expected_mib * MIB / 2));
        // Another generation changes nothing.
        spread.turn_to(checkpoints, moment(100 + logged_mib));
        spread.expect(0, 0);
        done_mib.map(|mib| spread.wait(mib * MIB, moment(100 + logged_mib)).as_millis())
    }

    #[test]
    fn a_checkpoint_takes_half_as_long_as_what_it_saves_however_wrong_its_estimate() {
        assert_eq!(waits(8, 400, 0, [100, 400, 4000]), [1000, 4000, 4000]);
        assert_eq!(waits(600, 400, 0, [100, 400, 4000]), [1250, 5000, 5000]);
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
