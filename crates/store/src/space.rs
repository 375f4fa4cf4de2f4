//! How much of a disk writes may take, so that a full one still has a way out.
//!
//! Deleting takes room before it frees any: retractions are logged, and the log goes only once snapshots have
//! replaced it. So room is kept for both. Against another program filling the disk there is a ballast file.

use std::fs;
use std::path::Path;

const USUAL_RESERVE_BYTES: u64 = 256 << 20;
/// Enough for some minutes of empty ticks, which keep reads and `DROP` working.
const BALLAST_BYTES: u64 = 4 << 20;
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

    /// Whether a snapshot of about `bytes` can be written without crowding out the log.
    pub fn fits(&self, bytes: u64) -> bool {
        bytes.saturating_mul(2).saturating_add(BALLAST_BYTES / 2) <= self.free_bytes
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

/// Gives up the ballast in `folder` if the disk is about to run out, and takes it back once there is room.
pub(crate) fn tend_ballast(folder: &Path, usage: Usage, has_ballast: &mut Option<bool>) {
    let path = folder.join(BALLAST_FILE);
    if usage.free_bytes < BALLAST_BYTES / 4 && *has_ballast != Some(false) {
        _ = fs::remove_file(path);
        *has_ballast = Some(false);
    } else if usage.spare_bytes() > usage.reserve_bytes() + BALLAST_BYTES && *has_ballast != Some(true) {
        *has_ballast = Some(fs::write(path, vec![0; BALLAST_BYTES as usize]).is_ok());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_small_bases_may_take_the_last_room_of_a_disk() {
        let usage = Usage { free_bytes: 1 << 20, capacity_bytes: 200 << 20, ..Usage::default() };
        assert!(usage.fits_snapshot(8 << 10, true));
        assert!(!usage.fits_snapshot(8 << 10, false));
        assert!(!usage.fits_snapshot(512 << 10, true));
        assert!(!Usage { free_bytes: 100 << 10, ..usage }.fits_snapshot(8 << 10, true));
    }
}
