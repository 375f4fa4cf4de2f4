//! Keeps retractions from outrunning checkpoints, so that a disk stays within three times its live size.
//!
//! A retraction and the row that it cancels are both dead, and stay on the disk at least until a checkpoint has passed them.
//! A checkpoint leaves chains of up to 1.7 times the live size, and the next may write that size once more beside them. So what
//! has died since the last may take about a third of it. An owner asks for a checkpoint at half of that, and at all of it has
//! retracting writes wait. Each owner counts its own shards, which bounds every copy of them however uneven the load is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use repr::{ArrangementId, Time};

const LIVE_BYTES_A_DEAD_BYTE: u64 = 3;
/// The tables that retract least are not held back, as long as they make up no more than one part in so many.
const SPARED_SHARE: u64 = 8;
/// For all the copies on a disk, however little is live. It is part of the 32 MiB that a node may take beyond the bound.
const SPARE_BYTES: u64 = 12 << 20;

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
    /// For each tick that retracted anything, oldest first.
    ticks: VecDeque<(Time, u64)>,
    dead_bytes: u64,
    /// What bases of the shards would take, when they were last weighed.
    live_bytes: u64,
    /// What each table has retracted. It is halved whenever a checkpoint frees some.
    by_table: BTreeMap<ArrangementId, u64>,
}

impl Churn {
    pub fn note_tick(&mut self, time: Time, table: ArrangementId, retracted_bytes: u64) {
        if retracted_bytes > 0 {
            self.ticks.push_back((time, 2 * retracted_bytes));
            self.dead_bytes += 2 * retracted_bytes;
            *self.by_table.entry(table).or_default() += retracted_bytes;
        }
    }

    /// Those whose writes are to wait, whichever owner is behind. This node's shards stand for all.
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

    pub fn max_dead_bytes(&self, copies: u32) -> u64 {
        self.live_bytes / LIVE_BYTES_A_DEAD_BYTE + host::scaled(SPARE_BYTES) / u64::from(copies.max(1))
    }

    pub fn backlog(&self, copies: u32) -> Backlog {
        match self.max_dead_bytes(copies) {
            max_bytes if self.dead_bytes > max_bytes => Backlog::HoldsWritesBack,
            max_bytes if self.dead_bytes > max_bytes / 2 => Backlog::CallsForCheckpoint,
            _ => Backlog::Small,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
