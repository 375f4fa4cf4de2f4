//! The first look at a store's files, when a node starts.
//!
//! Each record's head says where the next one is, so a file is read one small piece after another, and the time goes on
//! waiting for the disk. Many files are therefore read at once. Nothing here changes a file.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{fs, thread};

use repr::Time;

use crate::error::{Damage, Error, Result};
use crate::index::Listing;
use crate::log::{self, TickHead};
use crate::record::RecordFile;
use crate::snapshot::{self, Contents};

/// With 5 ms for a read, as on a busy network disk, these ask for twice the 3,000 a second that such a disk usually allows.
pub(crate) const READERS: usize = 32;

/// What the heads of one file say.
pub(crate) struct Survey {
    pub listing: Result<Listing>,
    pub damage: Vec<Damage>,
}

/// One for each of `files`, which is `None` unless that is a log segment or a finished snapshot.
pub(crate) fn of_all(files: &[Arc<RecordFile>], readers: usize) -> Vec<Option<Survey>> {
    map_in_parallel(files, readers, |file| {
        let survey = match file.path().extension()?.to_str()? {
            log::EXTENSION => log::survey,
            snapshot::EXTENSION | snapshot::PENDING_EXTENSION => snapshot::survey,
            _ => return None,
        };
        let mut damage = Vec::new();
        Some(Survey { listing: survey(file.clone(), &mut damage), damage })
    })
}

/// Refuses a file without a stamp, which can't be told from another cluster's. What can't be read is left to [`of_all`].
pub(crate) fn require_stamps(directory: &Path) -> Result<()> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let files = Vec::from_iter(entries.filter_map(|entry| RecordFile::existing(entry.path())));
    let unstamped = map_in_parallel(&files, READERS, |file| lacks_stamp(file)?.then(|| file.path()));
    unstamped.into_iter().flatten().min().map_or(Ok(()), |path| Err(Error::Unstamped(path)))
}

fn lacks_stamp(file: &RecordFile) -> Option<bool> {
    match file.path().extension()?.to_str()? {
        log::EXTENSION => Some(file.open().ok()?.record::<TickHead>(0)?.stamp.is_none()),
        snapshot::EXTENSION | snapshot::PENDING_EXTENSION => {
            let contents = Contents::begin(file.open().ok()?.record(0)?)?;
            // The time before the first tick is the same in every history, and has no stamp.
            Some(contents.stamp.is_none() && contents.description.through > Time::MIN)
        }
        _ => None,
    }
}

/// The caller's thread is one of the `threads`, and does it all in a simulation, or if no other can be started.
fn map_in_parallel<T: Sync, U: Send + Sync>(items: &[T], threads: usize, map: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let threads = if host::simulator().is_some() { 1 } else { threads.min(items.len()) };
    let slots = Vec::from_iter(items.iter().map(|item| (item, OnceLock::new())));
    let next = AtomicUsize::new(0);
    let work = || {
        while let Some((item, result)) = slots.get(next.fetch_add(1, Relaxed)) {
            result.get_or_init(|| map(item));
        }
    };
    thread::scope(|scope| {
        (1..threads).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, work)));
        work();
    });
    slots.into_iter().map(|(_, result)| result.into_inner().expect("every item was taken")).collect()
}
