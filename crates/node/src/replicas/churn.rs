//! Keeps retractions from outrunning checkpoints, so that a disk stays within three times its live size.
//!
//! A retraction and the row that it cancels are both dead, and stay on the disk at least until a checkpoint has passed them.
//! A checkpoint leaves chains of up to 1.7 times the live size, and the next may write that size once more beside them. So what
//! has died since the last may take about a third of it. An owner asks for a checkpoint at half of that, and at all of it has
//! retracting writes wait. Each owner counts its own shards, which bounds every copy of them however uneven the load is.
//!
//! Dead bytes leave with their shard, and live ones come with it. So a node that owns nothing holds nobody back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use repr::{ArrangementId, HashRanges, Time};

const LIVE_BYTES_A_DEAD_BYTE: u64 = 3;
/// The bound on a disk, so the live size is at least that share of it.
const SNAPSHOT_BYTES_A_LIVE_BYTE: u64 = 3;
/// The tables that retract least are not held back, as long as they make up no more than one part in so many.
const SPARED_SHARE: u64 = 8;
/// For all the copies on a disk, however little is live. It is part of the 32 MiB that a node may take beyond the bound.
const SPARE_BYTES: u64 = 12 << 20;

fn max_dead_bytes(live_bytes: u64, copies: u32) -> u64 {
    live_bytes / LIVE_BYTES_A_DEAD_BYTE + host::scaled(SPARE_BYTES) / u64::from(copies.max(1))
}

/// How far checkpoints are behind the retractions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backlog {
    Small,
    CallsForCheckpoint,
    HoldsWritesBack,
}

/// What has died in this node's own shards since the last checkpoint.
#[derive(Default)]
pub struct Churn {
    owned: HashRanges,
    /// For each tick that retracted anything, oldest first.
    ticks: VecDeque<(Time, u64)>,
    dead_bytes: u64,
    /// What bases of the shards would take, when they were last weighed.
    live_bytes: u64,
    /// What each table has retracted. It is halved whenever a checkpoint frees some.
    by_table: BTreeMap<ArrangementId, u64>,
}

impl Churn {
    /// Follows the shards into a generation that began at `start`. Those that it loses are taken to have had their share of
    /// all. `saved_bytes` estimates what bases would take of those that it gains, until they are weighed.
    pub fn enter(&mut self, owned: HashRanges, start: Time, saved_bytes: impl FnOnce(&HashRanges) -> u64) {
        let (kept_width, width) = (self.owned.intersection(&owned).width(), self.owned.width());
        let kept = |bytes: u64| (u128::from(bytes) * kept_width).checked_div(width).unwrap_or(0) as u64;
        self.ticks.iter_mut().for_each(|(_, bytes)| *bytes = kept(*bytes));
        self.ticks.retain(|&(time, bytes)| time <= start && bytes > 0);
        self.dead_bytes = self.ticks.iter().map(|(_, bytes)| bytes).sum();
        self.live_bytes = kept(self.live_bytes) + saved_bytes(&owned.difference(&self.owned));
        self.owned = owned;
    }

    pub fn note_tick(&mut self, time: Time, table: ArrangementId, retracted_bytes: u64) {
        if retracted_bytes > 0 {
            self.ticks.push_back((time, 2 * retracted_bytes));
            self.dead_bytes += 2 * retracted_bytes;
            *self.by_table.entry(table).or_default() += retracted_bytes;
        }
    }

    /// Those whose writes are to wait, if this node is behind.
    pub fn churned_tables(&self) -> BTreeSet<ArrangementId> {
        let mut tables = BTreeSet::from_iter(self.by_table.iter().map(|(table, bytes)| (*bytes, *table)));
        let mut spared_bytes = self.by_table.values().sum::<u64>() / SPARED_SHARE;
        while let Some(left) = tables.first().and_then(|(bytes, _)| spared_bytes.checked_sub(*bytes)) {
            spared_bytes = left;
            tables.pop_first();
        }
        tables.into_iter().map(|(_, table)| table).collect()
    }

    /// This counts even if no snapshot could be written, so writes never wait for more than one checkpoint.
    pub fn note_saved(&mut self, saved: Time) {
        if self.ticks.front().is_some_and(|(time, _)| *time <= saved) {
            self.by_table.values_mut().for_each(|bytes| *bytes /= 2);
            self.by_table.retain(|_, bytes| *bytes > 0);
        }
        while let Some((_, bytes)) = self.ticks.pop_front_if(|(time, _)| *time <= saved) {
            self.dead_bytes -= bytes;
        }
    }

    pub fn note_live(&mut self, live_bytes: u64) {
        self.live_bytes = live_bytes;
    }

    /// What may die in a typical owner's shards. This node's stand for them, or if it has none the `snapshot_bytes` of its replicas.
    pub fn typical_max_dead_bytes(&self, copies: u32, snapshot_bytes: u64) -> u64 {
        let of_replicas = snapshot_bytes / u64::from(copies.max(1)) / SNAPSHOT_BYTES_A_LIVE_BYTE;
        max_dead_bytes(if self.owned.is_empty() { of_replicas } else { self.live_bytes }, copies)
    }

    pub fn backlog(&self, copies: u32) -> Backlog {
        match max_dead_bytes(self.live_bytes, copies) {
            max_bytes if self.dead_bytes > max_bytes => Backlog::HoldsWritesBack,
            max_bytes if self.dead_bytes > max_bytes / 2 => Backlog::CallsForCheckpoint,
            _ => Backlog::Small,
        }
    }
}

#[cfg(test)]
mod tests {
    use repr::HashRange;

    use super::*;

    /// It owns everything, and is two thirds of the way to holding writes back.
    fn busy_owner() -> Churn {
        let mut churn = Churn::default();
        churn.enter(HashRanges::all(), Time::MIN, |_| 900 << 20);
        churn.note_tick(Time(1), ArrangementId(16), 100 << 20);
        assert_eq!(churn.backlog(3), Backlog::CallsForCheckpoint);
        churn
    }

    #[test]
    fn dead_bytes_leave_with_their_shards() {
        let quarter = HashRange::ALL.split(4).next().unwrap().into();
        for (owned, backlog) in [(HashRanges::empty(), Backlog::Small), (quarter, Backlog::CallsForCheckpoint)] {
            let mut churn = busy_owner();
            let live_bytes = if owned.is_empty() { 0 } else { 225 << 20 };
            churn.enter(owned, Time(1), |_| 0);
            churn.note_live(live_bytes);
            assert_eq!(churn.backlog(3), backlog);
        }
    }

    #[test]
    fn what_a_discarded_tick_retracted_is_not_dead() {
        let mut churn = busy_owner();
        churn.note_tick(Time(2), ArrangementId(16), 100 << 20);
        churn.enter(HashRanges::all(), Time(1), |_| 0);
        assert_eq!(churn.backlog(3), Backlog::CallsForCheckpoint);
    }

    #[test]
    fn a_node_that_owns_nothing_sizes_its_ticks_by_its_replicas() {
        assert!(Churn::default().typical_max_dead_bytes(3, 2700 << 20) >= 100 << 20);
    }

    #[test]
    fn a_table_that_retracts_little_does_not_wait_for_the_churn_of_others() {
        let mut churn = Churn::default();
        for (table, bytes) in [(16, 0), (17, 100), (18, 1000), (19, 5000)] {
            churn.note_tick(Time(1), ArrangementId(table), bytes);
        }
        assert_eq!(churn.churned_tables(), [18, 19].map(ArrangementId).into());
    }

    #[test]
    fn writes_wait_until_a_checkpoint_has_passed_enough_of_what_they_retracted() {
        let mut churn = Churn::default();
        churn.note_live(288 << 20);
        let backlogs = [1, 2, 3].map(|time| {
            churn.note_tick(Time(time), ArrangementId(16), 20 << 20);
            churn.backlog(3)
        });
        assert_eq!(backlogs, [Backlog::Small, Backlog::CallsForCheckpoint, Backlog::HoldsWritesBack]);
        churn.note_saved(Time(1));
        assert_eq!(churn.backlog(3), Backlog::CallsForCheckpoint);
        churn.note_saved(Time(3));
        assert_eq!(churn.backlog(3), Backlog::Small);
    }
}
