//! How much of a disk writes may take, so that a full one still has a way out.
//!
//! Deleting takes room before it frees any: retractions are logged, and the log goes only once snapshots have
//! replaced it. So room is kept for both. Against another program filling the disk there is a ballast file,
//! which makes room for reads, `DROP` and some megabytes of deletes.

use std::fs;
use std::path::Path;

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

    /// What deletes may take if the disk has been full to the last byte, and the reserve is gone.
    pub fn last_room_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(EMPTY_TICKS_BYTES)
    }

    /// Whether `bytes` of a snapshot would go into the part of that room that only deletes may take. Such snapshots seldom
    /// all fit, and until they do they free nothing. What deletes must leave is open to them again.
    pub fn crowds_out_deletes(&self, bytes: u64) -> bool {
        let left_bytes = self.last_room_bytes();
        left_bytes > EMPTY_TICKS_BYTES / 4 && left_bytes < bytes + ONLY_FOR_DELETES_BYTES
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

/// Gives up the ballast in `folder` if the disk is about to run out, and takes it back once there is room. Says whether
/// it is there.
pub(crate) fn tend_ballast(folder: &Path, usage: Usage, has_ballast: &mut Option<bool>) -> bool {
    let path = folder.join(BALLAST_FILE);
    if usage.free_bytes < EMPTY_TICKS_BYTES / 4 && *has_ballast != Some(false) {
        _ = fs::remove_file(&path);
        *has_ballast = Some(false);
    } else if usage.spare_bytes() > usage.reserve_bytes() + usage.ballast_bytes() && *has_ballast != Some(true) {
        let written = fs::write(&path, vec![0; usage.ballast_bytes() as usize]);
        *has_ballast = Some(written.inspect_err(|_| _ = fs::remove_file(&path)).is_ok());
    }
    has_ballast.unwrap_or_else(|| path.exists())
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
    fn only_small_bases_may_take_the_last_room_of_a_disk() {
        let usage = Usage { free_bytes: 1 << 20, capacity_bytes: 200 << 20, ..Usage::default() };
        assert!(usage.fits_snapshot(8 << 10, true));
        assert!(!usage.fits_snapshot(8 << 10, false));
        assert!(!usage.fits_snapshot(512 << 10, true));
        assert!(!Usage { free_bytes: 100 << 10, ..usage }.fits_snapshot(8 << 10, true));
    }
}
