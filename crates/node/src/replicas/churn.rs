//! Keeps retractions from outrunning checkpoints, so that a disk stays within three times its live size.
//!
//! A retraction and the row that it cancels are both dead, and stay on the disk at least until a checkpoint has passed them.
//! A checkpoint leaves chains of up to 1.7 times the live size, and the next may write that size once more beside them. So what
//! has died since the last may take about a third of it. An owner asks for a checkpoint at half of that, and at all of it has
//! retracting writes wait. Each owner counts its own shards, which bounds every copy of them however uneven the load is.

use std::collections::VecDeque;

use repr::Time;

const LIVE_BYTES_A_DEAD_BYTE: u64 = 3;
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
}

impl Churn {
    pub fn note_tick(&mut self, time: Time, retracted_bytes: u64) {
        self.ticks.extend((retracted_bytes > 0).then_some((time, 2 * retracted_bytes)));
        self.dead_bytes += 2 * retracted_bytes;
    }

    /// This counts even if no snapshot could be written, so writes never wait for more than one checkpoint.
    pub fn note_saved(&mut self, saved: Time) {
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
    fn writes_wait_until_a_checkpoint_has_passed_enough_of_what_they_retracted() {
        let mut churn = Churn::default();
        churn.note_live(288 << 20);
        let backlogs = [1, 2, 3].map(|time| {
            churn.note_tick(Time(time), 20 << 20);
            churn.backlog(3)
        });
        assert_eq!(backlogs, [Backlog::Small, Backlog::CallsForCheckpoint, Backlog::HoldsWritesBack]);
        churn.note_saved(Time(1));
        assert_eq!(churn.backlog(3), Backlog::CallsForCheckpoint);
        churn.note_saved(Time(3));
        assert_eq!(churn.backlog(3), Backlog::Small);
    }
}
