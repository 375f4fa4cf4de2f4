//! How much of a disk writes may take, so that a full one still has a way out.
//!
//! Deleting takes room before it frees any: retractions are logged, and the log goes only once snapshots have
//! replaced it. So room is kept for both. Against another program filling the disk there is a ballast file,
//! which makes room for reads, `DROP` and some megabytes of deletes.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

const USUAL_RESERVE_BYTES: u64 = 256 << 20;
/// Enough for some minutes of empty ticks, which keep reads and `DROP` working.
const EMPTY_TICKS_BYTES: u64 = 4 << 20;
/// The rest is for deletes. It counts towards the 32 MiB that a node may take beyond three times its live data.
const MAX_BALLAST_BYTES: u64 = 12 << 20;
const ONLY_FOR_DELETES_BYTES: u64 = 4 << 20;
/// Many times what the base of an empty shard takes.
const SMALL_BASE_BYTES: u64 = 64 << 10;
/// Enough for the empty ticks of one checkpoint.
const MIN_FREE_BYTES: u64 = 128 << 10;
/// With more than this free, the ballast would add little, and deletes must not take what snapshots are about to use.
const NEARLY_FULL_BYTES: u64 = 32 << 20;
/// A little less than deletes wait before they are refused.
const MAX_STUCK_TIME: Duration = Duration::from_secs(9);
const BALLAST_FILE: &str = "ballast";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub log_bytes: u64,
    pub snapshot_bytes: u64,
    /// Of the file system, or of a quota that is known to be less.
    pub free_bytes: u64,
    pub capacity_bytes: u64,
}

impl Usage {
    /// What is free, less the most that it can take to turn the log into snapshots.
    pub fn spare_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.log_bytes)
    }

    /// How much of [`Usage::spare_bytes`] to keep for deleting.
    pub fn reserve_bytes(&self) -> u64 {
        USUAL_RESERVE_BYTES.min(self.capacity_bytes / 6).max((self.log_bytes + self.snapshot_bytes) / 4)
    }

    /// How much of the reserve deletes must leave, for the snapshots that free room. Those are no larger than the
    /// node's files, however much else is on its disk.
    pub fn reserve_for_snapshots_bytes(&self) -> u64 {
        self.reserve_bytes().min(self.log_bytes + self.snapshot_bytes + 4 * EMPTY_TICKS_BYTES) / 4
    }

    /// What deletes may take once the reserve is gone, and the ballast has been given up.
    pub fn last_room_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(EMPTY_TICKS_BYTES)
    }

    /// Whether `bytes` of a snapshot would go into the part of that room that only deletes may take. Such snapshots seldom
    /// all fit, and until they do they free nothing.
    pub fn crowds_out_deletes(&self, bytes: u64) -> bool {
        self.last_room_bytes() < bytes + ONLY_FOR_DELETES_BYTES
    }

    fn ballast_bytes(&self) -> u64 {
        (self.capacity_bytes / 16).clamp(EMPTY_TICKS_BYTES, MAX_BALLAST_BYTES)
    }

    /// Whether a snapshot of about `bytes` can be written without crowding out the log.
    pub fn fits(&self, bytes: u64) -> bool {
        bytes.saturating_mul(2).saturating_add(EMPTY_TICKS_BYTES / 2) <= self.free_bytes
    }

    /// The same, for a snapshot that may be a base. Small bases go into the log's last room, since they replace far more
    /// than they take: after a `DROP`, nothing else frees the disk.
    pub fn fits_snapshot(&self, bytes: u64, is_base: bool) -> bool {
        self.fits(bytes) || (is_base && bytes <= SMALL_BASE_BYTES && bytes + MIN_FREE_BYTES <= self.free_bytes)
    }

    /// Whether `bytes` more of views would leave the reserve, and half as much again so that inserts are not slowed.
    pub fn fits_views(&self, bytes: u64) -> bool {
        bytes.saturating_add(self.reserve_bytes() / 2 * 3) <= self.spare_bytes()
    }

    /// Whether `bytes` more of a new copy would leave half the reserve, so that deletes can still make room for the rest.
    /// Small bases always fit: the log of a new copy goes only once it has one.
    pub fn fits_new_copy(&self, bytes: u64, is_base: bool) -> bool {
        bytes.saturating_add(self.reserve_bytes() / 2) <= self.spare_bytes() || (is_base && bytes <= SMALL_BASE_BYTES)
    }

    /// Whether to rewrite snapshots for small gains too.
    pub fn is_short(&self) -> bool {
        self.spare_bytes() < 2 * self.reserve_bytes()
    }
}

#[derive(Default)]
pub(crate) struct Ballast {
    /// `None` until it has been written or removed in this run.
    is_there: Option<bool>,
    /// Since when the disk has been nearly full, with no room for deletes.
    stuck_since: Option<Instant>,
}

impl Ballast {
    /// Gives up the file in `folder` if the disk is about to run out, or snapshots have made no room for deletes. Takes
    /// it back once there is room. Says whether it is there.
    pub fn tend(&mut self, folder: &Path, usage: Usage, now: Instant) -> bool {
        let path = folder.join(BALLAST_FILE);
        let is_stuck =
            usage.free_bytes < NEARLY_FULL_BYTES && usage.spare_bytes() <= usage.reserve_for_snapshots_bytes();
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now));
        let is_needed =
            usage.free_bytes < EMPTY_TICKS_BYTES / 4 || self.stuck_since.is_some_and(|at| now >= at + MAX_STUCK_TIME);
        if is_needed && self.is_there != Some(false) {
            _ = fs::remove_file(&path);
            self.is_there = Some(false);
        } else if usage.spare_bytes() > usage.reserve_bytes() + usage.ballast_bytes() && self.is_there != Some(true) {
            let written = fs::write(&path, vec![0; usage.ballast_bytes() as usize]);
            self.is_there = Some(written.inspect_err(|_| _ = fs::remove_file(&path)).is_ok());
        }
        self.is_there.unwrap_or_else(|| path.exists())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_with_few_files_keeps_little_from_deletes_however_large_its_disk_is() {
        let usage = Usage { log_bytes: 1 << 20, capacity_bytes: 1 << 40, ..Usage::default() };
        assert!(usage.reserve_for_snapshots_bytes() < 5 << 20);
        assert_eq!(Usage { snapshot_bytes: 800 << 20, ..usage }.reserve_for_snapshots_bytes(), 64 << 20);
    }

    #[test]
    fn the_ballast_goes_at_once_on_a_full_disk_and_after_a_wait_on_one_with_no_room_for_deletes() {
        let (folder, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut ballast = Ballast::default();
        let is_there = |(second, free_mib): (u64, u64)| {
            let usage =
                Usage { log_bytes: 0, snapshot_bytes: 1 << 30, free_bytes: free_mib << 20, capacity_bytes: 1 << 40 };
            let is_there = ballast.tend(folder.path(), usage, start + Duration::from_secs(second));
            assert_eq!(folder.path().join(BALLAST_FILE).exists(), is_there);
            is_there
        };
        let moments = [(0, 900), (1, 3), (8, 100), (9, 3), (17, 3), (18, 3), (19, 100), (20, 900), (21, 0)];
        assert_eq!(moments.map(is_there), [true, true, true, true, true, false, false, true, false]);
    }

    #[test]
    fn only_small_bases_may_take_the_last_room_of_a_disk() {
        let usage = Usage { free_bytes: 1 << 20, capacity_bytes: 200 << 20, ..Usage::default() };
        assert!(usage.fits_snapshot(8 << 10, true));
        assert!(!usage.fits_snapshot(8 << 10, false));
        assert!(!usage.fits_snapshot(512 << 10, true));
        assert!(!Usage { free_bytes: 100 << 10, ..usage }.fits_snapshot(8 << 10, true));
    }
}
