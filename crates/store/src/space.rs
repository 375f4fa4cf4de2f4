//! How much of a disk writes may take, so that a full one still has a way out.
//!
//! Deleting takes room before it frees any: retractions are logged, and the log goes only once snapshots have
//! replaced it. So room is kept for both. Against another program filling the disk there is a ballast file,
//! which makes room for reads, `DROP` and some megabytes of deletes.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::disk;
use crate::error::Error;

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
/// A little less than deletes wait before they are refused.
const MAX_STUCK_TIME: Duration = Duration::from_secs(9);
const BALLAST_FILE: &str = "ballast";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub log_bytes: u64,
    /// The part of the log that is kept only for new copies that are not filled yet, and so is never turned into snapshots. It is
    /// counted only on a disk that is short.
    pub baseless_log_bytes: u64,
    pub snapshot_bytes: u64,
    /// Of the file system, or of a quota that is known to be less.
    pub free_bytes: u64,
    pub capacity_bytes: u64,
    /// What scratch files would grow by if a neighbour were lost.
    pub takeover_bytes: u64,
}

impl Usage {
    /// What is free, less the most that it can take to turn the log into snapshots.
    pub fn spare_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.log_bytes - self.baseless_log_bytes)
    }

    /// The same, less what a takeover may need.
    pub fn spare_for_inserts_bytes(&self) -> u64 {
        self.spare_bytes().saturating_sub(self.takeover_bytes)
    }

    /// How much of [`Usage::spare_bytes`] to keep for deleting.
    pub fn reserve_bytes(&self) -> u64 {
        USUAL_RESERVE_BYTES.min(self.capacity_bytes / 6).max((self.log_bytes + self.snapshot_bytes) / 4)
    }

    /// How much of the reserve deletes must leave, for the bases that free room. One may be an eighth of the node's
    /// files, but they are no larger for whatever else is on its disk.
    pub fn reserve_for_snapshots_bytes(&self) -> u64 {
        (self.reserve_bytes() / 2).min((self.log_bytes + self.snapshot_bytes) / 4 + EMPTY_TICKS_BYTES)
    }

    /// How much more than that must be spare before deletes that have had to wait go on.
    pub fn enough_for_deletes_bytes(&self) -> u64 {
        self.reserve_for_snapshots_bytes() / 4
    }

    /// Whether deletes that wait can go on only with what the ballast gives them.
    pub(crate) fn is_stuck(&self) -> bool {
        self.spare_bytes() <= self.reserve_for_snapshots_bytes() + self.enough_for_deletes_bytes()
    }

    /// The most that deletes may take once the reserve is gone, and the ballast has been given up.
    fn last_room_bytes(&self) -> u64 {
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

    /// Whether a file of `bytes` can be written beside larger ones that it is to replace.
    pub fn fits_replacement(&self, bytes: u64) -> bool {
        bytes + EMPTY_TICKS_BYTES / 2 <= self.free_bytes
    }

    /// Whether `bytes` more of views would leave the reserve, and half as much again so that inserts are not slowed.
    pub fn fits_views(&self, bytes: u64) -> bool {
        bytes.saturating_add(self.reserve_bytes() / 2 * 3) <= self.spare_for_inserts_bytes()
    }

    /// Whether `bytes` more of scratch files would leave three quarters of the reserve. Inserts stop before that, so a
    /// full disk does not lead to full memory, and a takeover has room.
    pub fn fits_scratch(&self, bytes: u64) -> bool {
        bytes.saturating_add(self.reserve_bytes() / 4 * 3) <= self.spare_bytes()
    }

    /// Whether `bytes` more of a new copy would leave as much, so that deletes can still make room for the rest.
    /// Small bases always fit: the log of a new copy goes only once it has one.
    pub fn fits_new_copy(&self, bytes: u64, is_base: bool) -> bool {
        self.fits_scratch(bytes) || (is_base && bytes <= SMALL_BASE_BYTES)
    }

    /// Whether to rewrite snapshots for small gains too.
    pub fn is_short(&self) -> bool {
        self.spare_for_inserts_bytes() < 2 * self.reserve_bytes()
    }
}

#[derive(Default)]
pub(crate) struct Ballast {
    /// `None` until it has been changed in this run.
    kept: Option<Kept>,
    /// Since when the disk has had no room for deletes.
    stuck_since: Option<Instant>,
    /// The least that the log and the snapshots have taken since the part for deletes was given up.
    min_file_bytes: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kept {
    All,
    ForEmptyTicks,
    Nothing,
}

impl Ballast {
    /// Gives up the file in `folder` if the disk is about to run out, and its part for deletes if snapshots have made them
    /// no room. Takes it back once there is room.
    ///
    /// While that part is given up, says how much of it is left. Deletes get no more than that: whatever else is free may
    /// be needed for the snapshots that free room.
    pub fn tend(&mut self, folder: &Path, usage: Usage, now: Instant, on_failure: impl Fn(&Error)) -> Option<u64> {
        let path = folder.join(BALLAST_FILE);
        self.stuck_since = usage.is_stuck().then(|| self.stuck_since.unwrap_or(now));
        let has_waited = self.stuck_since.is_some_and(|at| now >= at + MAX_STUCK_TIME);
        if usage.free_bytes < EMPTY_TICKS_BYTES / 4 && self.kept != Some(Kept::Nothing) {
            _ = fs::remove_file(&path);
            self.kept = Some(Kept::Nothing);
        } else if has_waited && matches!(self.kept, None | Some(Kept::All)) {
            if fs::metadata(&path).is_ok_and(|file| file.len() > EMPTY_TICKS_BYTES) {
                _ = disk::truncate(&path, EMPTY_TICKS_BYTES);
            }
            self.kept = Some(Kept::ForEmptyTicks);
        } else if usage.spare_bytes() > usage.reserve_bytes() + usage.ballast_bytes() && self.kept != Some(Kept::All) {
            // A quota must be noted, or every call would fill it again.
            let written = disk::write_zeros(&path, usage.ballast_bytes()).inspect_err(on_failure);
            let written = written.inspect_err(|_| _ = fs::remove_file(&path));
            self.kept = Some(if written.is_ok() { Kept::All } else { Kept::Nothing });
        }

        let is_whole = self.kept.map_or_else(|| path.exists(), |kept| kept == Kept::All);
        let file_bytes = usage.log_bytes + usage.snapshot_bytes;
        self.min_file_bytes = (!is_whole).then(|| self.min_file_bytes.unwrap_or(file_bytes).min(file_bytes));
        let grown_bytes = file_bytes - self.min_file_bytes?;
        Some((usage.ballast_bytes() - EMPTY_TICKS_BYTES).saturating_sub(grown_bytes).min(usage.last_room_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_with_few_files_keeps_little_from_deletes_however_large_its_disk_is() {
        let usage = Usage { log_bytes: 1 << 20, capacity_bytes: 1 << 40, ..Usage::default() };
        assert!(usage.reserve_for_snapshots_bytes() < 5 << 20);
        assert_eq!(Usage { snapshot_bytes: 800 << 20, ..usage }.reserve_for_snapshots_bytes(), 128 << 20);
    }

    #[test]
    fn a_filling_disk_stops_inserts_and_then_scratch_files_and_new_copies_and_then_deletes() {
        let fits = |free_mib: u64| {
            let usage = Usage {
                snapshot_bytes: 1 << 30,
                free_bytes: free_mib << 20,
                capacity_bytes: 1 << 40,
                ..Usage::default()
            };
            [
                usage.spare_bytes() > usage.reserve_bytes(),
                usage.fits_scratch(8 << 20),
                usage.fits_new_copy(8 << 20, false),
                usage.spare_bytes() > usage.reserve_for_snapshots_bytes(),
            ]
        };
        let expected = [[true; 4], [false, true, true, true], [false, false, false, true], [false; 4]];
        assert_eq!([257, 256, 199, 128].map(fits), expected);
    }

    /// At each second, with so many MiB free and in the log: the MiB in the ballast, and those that it leaves to deletes.
    fn tend<const N: usize>(moments: [(u64, u64, u64); N]) -> [(u64, Option<u64>); N] {
        let (folder, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut ballast = Ballast::default();
        moments.map(|(second, free_mib, log_mib)| {
            let (free_bytes, log_bytes) = (free_mib << 20, log_mib << 20);
            let usage =
                Usage { log_bytes, snapshot_bytes: 1 << 30, free_bytes, capacity_bytes: 1 << 40, ..Usage::default() };
            let left = ballast.tend(folder.path(), usage, start + Duration::from_secs(second), |_| {});
            let kept_bytes = fs::metadata(folder.path().join(BALLAST_FILE)).map_or(0, |file| file.len());
            (kept_bytes >> 20, left.map(|bytes| bytes >> 20))
        })
    }

    #[test]
    fn the_ballast_goes_at_once_on_a_full_disk_and_in_part_after_a_wait_on_one_with_no_room_for_deletes() {
        let moments = [(0, 900), (1, 3), (8, 200), (9, 3), (17, 3), (18, 3), (19, 200), (20, 900), (21, 0)];
        let kept_mib = tend(moments.map(|(second, free_mib)| (second, free_mib, 0))).map(|(kept_mib, _)| kept_mib);
        assert_eq!(kept_mib, [12, 12, 12, 12, 12, 4, 4, 12, 0]);
    }

    #[test]
    fn deletes_get_what_the_ballast_gave_up_and_none_of_what_snapshots_need() {
        for free_mib in [30, 60] {
            let moments =
                [(0, 900, 0), (1, free_mib, 20), (10, free_mib, 20), (11, free_mib + 3, 25), (12, free_mib, 28)];
            assert_eq!(tend(moments), [(12, None), (12, None), (4, Some(8)), (4, Some(3)), (4, Some(0))]);
        }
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
