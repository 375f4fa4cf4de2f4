//! Every call that changes the disk, and the hints that keep the page cache small.
//!
//! Tests make any one of these calls fail, to show that no failure is taken for success.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::Path;

use crate::error::{Result, during};
#[cfg(test)]
use crate::tests::injected_failure;

#[cfg(not(test))]
fn injected_failure() -> io::Result<()> {
    Ok(())
}

pub(crate) fn create(path: &Path) -> Result<File> {
    injected_failure().and_then(|()| File::create(path)).map_err(during("create", path))
}

pub(crate) fn write_all(mut file: &File, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    IoSlice::advance_slices(&mut slices, 0);
    while !slices.is_empty() {
        match file.write_vectored(slices) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => IoSlice::advance_slices(&mut slices, written),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    injected_failure()
}

/// After a failure the kernel may have dropped the data and still report a second sync as a success.
/// So a file whose sync failed must never be written or synced again.
pub(crate) fn sync(file: &File, path: &Path) -> Result<()> {
    injected_failure().and_then(|()| file.sync_data()).map_err(during("sync", path))
}

/// Makes the entry for `path` in its directory durable.
pub(crate) fn sync_entry(path: &Path) -> Result<()> {
    sync_directory(path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new(".")))
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    injected_failure().and_then(|()| File::open(path)?.sync_all()).map_err(during("sync", path))
}

/// Durably creates a directory, and any missing above it.
pub(crate) fn create_directory(path: &Path) -> Result<()> {
    let missing = path.ancestors().take_while(|above| !above.as_os_str().is_empty() && !above.exists()).count();
    fs::create_dir_all(path).map_err(during("create", path))?;
    path.ancestors().take(missing).try_for_each(sync_entry)
}

/// Durably gives a synced file its final name.
pub(crate) fn publish(from: &Path, to: &Path) -> Result<()> {
    injected_failure().and_then(|()| fs::rename(from, to)).map_err(during("rename", from))?;
    sync_entry(to)
}

pub(crate) fn truncate(path: &Path, bytes: u64) -> Result<()> {
    let file = injected_failure().and_then(|()| File::options().write(true).open(path));
    let file = file.and_then(|file| file.set_len(bytes).map(|()| file)).map_err(during("truncate", path))?;
    sync(&file, path)
}

/// The bytes that are free, and the size of the whole file system.
#[allow(clippy::useless_conversion, reason = "the fields' widths differ between systems")]
pub(crate) fn space_bytes(path: &Path) -> Result<(u64, u64)> {
    let directory = File::open(path).map_err(during("open", path))?;
    let mut stats = MaybeUninit::<libc::statvfs>::uninit();
    // SAFETY: the descriptor is open, and `stats` is read only after the call has filled it.
    let stats = unsafe {
        if libc::fstatvfs(directory.as_raw_fd(), stats.as_mut_ptr()) != 0 {
            return Err(during("measure", path)(io::Error::last_os_error()));
        }
        stats.assume_init()
    };
    let block_bytes = u64::from(stats.f_frsize);
    Ok((u64::from(stats.f_bavail) * block_bytes, u64::from(stats.f_blocks) * block_bytes))
}

#[derive(Clone, Copy)]
pub(crate) enum Hint {
    /// Start reading these bytes.
    Prefetch,
    /// Drop these bytes from the page cache.
    Evict,
    /// Start writing these bytes.
    StartWriting,
    /// Wait until these bytes are written. A failure seen here is not reported again by a sync.
    FinishWriting,
}

#[cfg(target_os = "linux")]
pub(crate) fn hint(file: &File, hint: Hint, bytes: Range<u64>) -> io::Result<()> {
    use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE};
    const WAIT: u32 = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if bytes.is_empty() {
        return Ok(());
    }
    let (descriptor, offset, length) = (file.as_raw_fd(), bytes.start as i64, (bytes.end - bytes.start) as i64);
    // SAFETY: these calls take only integers, and the descriptor is open.
    let status = unsafe {
        match hint {
            Hint::Prefetch => libc::posix_fadvise(descriptor, offset, length, libc::POSIX_FADV_WILLNEED),
            Hint::Evict => libc::posix_fadvise(descriptor, offset, length, libc::POSIX_FADV_DONTNEED),
            Hint::StartWriting => libc::sync_file_range(descriptor, offset, length, SYNC_FILE_RANGE_WRITE),
            Hint::FinishWriting => libc::sync_file_range(descriptor, offset, length, WAIT),
        }
    };
    let error = io::Error::last_os_error();
    if status < 0 && error.kind() != io::ErrorKind::Unsupported { Err(error) } else { Ok(()) }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn hint(_: &File, _: Hint, _: Range<u64>) -> io::Result<()> {
    Ok(())
}
