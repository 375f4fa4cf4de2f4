//! The store against real files, with failures injected into the calls that change them.

mod cases;
mod model;

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use repr::{HashRange, Time};

use crate::{Description, Page, SnapshotId};

thread_local! {
    /// How many calls this thread has made, and the number of the one that is to fail.
    static CALLS: Cell<(u32, Option<u32>)> = const { Cell::new((0, None)) };
    /// How many more of this thread's reads are to succeed, if any are to fail.
    static READS_LEFT: Cell<Option<u32>> = const { Cell::new(None) };
    /// What another thread does in the middle of this one's call of that number.
    static INTERRUPTION: RefCell<Option<(u32, Interruption)>> = const { RefCell::new(None) };
    static BUG: Cell<Option<host::Bug>> = const { Cell::new(None) };
}

type Interruption = Box<dyn FnOnce()>;

pub(crate) fn is_planted(bug: host::Bug) -> bool {
    BUG.get() == Some(bug)
}

pub(crate) fn injected_failure() -> io::Result<()> {
    let (made, failing) = CALLS.get();
    CALLS.set((made + 1, failing));
    if let Some((_, interruption)) = INTERRUPTION.with_borrow_mut(|it| it.take_if(|(call, _)| *call == made)) {
        interruption();
    }
    if failing == Some(made) { Err(io::ErrorKind::QuotaExceeded.into()) } else { Ok(()) }
}

pub(crate) fn injected_read_failure() -> io::Result<()> {
    let left = READS_LEFT.get();
    READS_LEFT.set(left.map(|left| left.saturating_sub(1)));
    if left == Some(0) { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) }
}

/// Runs `work` on a disk that fails to open or read files once it has done so `sound` times.
fn with_failing_reads<T>(sound: u32, work: impl FnOnce() -> T) -> T {
    READS_LEFT.set(Some(sound));
    let result = work();
    READS_LEFT.set(None);
    result
}

/// Runs `work` with its call numbered `failing` made to fail, and also returns how many calls it made.
fn with_failure<T>(failing: Option<u32>, work: impl FnOnce() -> T) -> (T, u32) {
    CALLS.set((0, failing));
    let result = work();
    (result, CALLS.replace((0, None)).0)
}

/// Runs `interruption` in the middle of the call numbered `call`, or after `work` if that makes fewer. Says which it was.
fn interrupted<T>(call: u32, interruption: impl FnOnce() + 'static, work: impl FnOnce() -> T) -> (T, bool) {
    INTERRUPTION.set(Some((call, Box::new(interruption))));
    let result = work();
    (result, INTERRUPTION.take().map(|(_, late)| late()).is_none())
}

/// A base if `after` is the beginning of time. Its id is its checkpoint.
fn description(range: HashRange, after: Time, through: Time) -> Description {
    let parent = (after > Time::MIN).then_some((SnapshotId(after.0), after));
    let since = [(1, Time(2))].into();
    Description { id: SnapshotId(through.0), range, parent, through, since, views: Bytes::new() }
}

/// A whole batch. The store never looks at summaries, so these chunks need none.
fn page(spine: u64, chunks: Vec<Bytes>) -> Page {
    Page { spine, chunks, summaries: Vec::new(), last: true }
}

/// Oldest first.
fn files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

impl crate::Error {
    fn is_disk_full(&self) -> bool {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }
}
