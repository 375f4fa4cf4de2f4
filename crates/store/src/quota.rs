//! Learns of a quota, which the file system's free space leaves out.
//!
//! A write that is refused for a quota shows how much the node's folder may hold, and from then on only the rest of that
//! counts as free. The quota may be raised, or shared with other programs, so it is measured again now and then, by taking
//! room until that is refused too.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::disk;
use crate::error::Error;
use crate::space::Usage;

const PROBE_FILE: &str = "probe";
const PROBE_STEP_BYTES: u64 = 1 << 20;
/// Ticks wait for a probe, which is quick wherever room can be taken without writing to it.
const MAX_PROBE_TIME: Duration = Duration::from_millis(500);
/// For an instant a probe leaves no room for the consensus log, so they are rare unless writes may be waiting for one.
const PROBE_PERIOD: Duration = Duration::from_secs(60);
const SHORT_PROBE_PERIOD: Duration = Duration::from_secs(5);
/// A quota that leaves so many reserves beside the log is forgotten.
const AMPLE_RESERVES: u64 = 4;

pub(crate) struct Quota {
    folder: PathBuf,
    limit: Mutex<Option<Limit>>,
}

#[derive(Clone, Copy)]
struct Limit {
    /// The most that the folder may hold.
    bytes: u64,
    learned: Instant,
}

impl Quota {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, limit: Mutex::default() }
    }

    pub fn note_failure(&self, error: &Error) {
        if matches!(error, Error::Io { source, .. } if source.kind() == ErrorKind::QuotaExceeded) {
            self.set_room(Some(0));
        }
    }

    /// What is left of the file system's `usage` under the quota.
    pub fn narrow(&self, usage: Usage) -> Usage {
        let Some(Limit { bytes, .. }) = *self.limit.lock() else { return usage };
        let free_bytes = usage.free_bytes.min(bytes.saturating_sub(folder_bytes(&self.folder)));
        Usage { free_bytes, capacity_bytes: usage.capacity_bytes.min(bytes), ..usage }
    }

    /// How much room to measure, if it is time to. `usage` is the file system's.
    pub fn bytes_to_measure(&self, usage: Usage) -> Option<u64> {
        let Limit { learned, .. } = (*self.limit.lock())?;
        let is_due = learned.elapsed() >= if self.narrow(usage).is_short() { SHORT_PROBE_PERIOD } else { PROBE_PERIOD };
        // It must not fill the file system itself.
        is_due.then(|| (usage.log_bytes + AMPLE_RESERVES * usage.reserve_bytes()).min(usage.free_bytes / 2))
    }

    /// Unless a quota stands in the way of `wanted_bytes`, there is taken to be none.
    pub fn measure(&self, wanted_bytes: u64) {
        self.set_room(self.probe(wanted_bytes));
    }

    /// Finds a quota that is full, though the disk is taken to have room.
    pub fn check(&self, usage: Usage) {
        if !self.narrow(usage).is_short() && self.probe(PROBE_STEP_BYTES).is_some() {
            self.set_room(Some(0));
        }
    }

    /// Takes up to `wanted_bytes`, and gives them back. If a quota stops it, says how much it had taken.
    fn probe(&self, wanted_bytes: u64) -> Option<u64> {
        let began = Instant::now();
        let mut taken_bytes = 0;
        let outcome = nameless_file(&self.folder.join(PROBE_FILE)).and_then(|file| {
            while taken_bytes < wanted_bytes && began.elapsed() < MAX_PROBE_TIME {
                disk::allocate(&file, taken_bytes, PROBE_STEP_BYTES)?;
                taken_bytes += PROBE_STEP_BYTES;
            }
            Ok(())
        });
        outcome.is_err_and(|error| error.kind() == ErrorKind::QuotaExceeded).then_some(taken_bytes)
    }

    fn set_room(&self, room_bytes: Option<u64>) {
        let limit = room_bytes.map(|room| Limit { bytes: folder_bytes(&self.folder) + room, learned: Instant::now() });
        let earlier = std::mem::replace(&mut *self.limit.lock(), limit);
        if let (None, Some(Limit { bytes, .. })) = (earlier, limit) {
            tracing::warn!(dir = %self.folder.display(), bytes, "a disk quota lets this node's folder hold no more");
        }
    }
}

/// Its room is given back when it is closed, even by a crash.
fn nameless_file(path: &Path) -> io::Result<File> {
    let file = File::create(path)?;
    fs::remove_file(path).map(|()| file)
}

/// Files that vanish meanwhile count for nothing.
fn folder_bytes(folder: &Path) -> u64 {
    let weigh = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { folder_bytes(&entry.path()) } else { metadata.blocks() * 512 })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(weigh).sum()
}
