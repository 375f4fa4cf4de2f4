//! The calls that read or change the disk, and the hints that keep the page cache small.
//!
//! Tests make any one of these calls fail, to show that no failure is taken for success.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

use crate::error::{Result, during};
#[cfg(test)]
use crate::tests::{injected_failure, injected_read_failure};

#[cfg(not(test))]
use injected_failure as injected_read_failure;

#[cfg(not(test))]
fn injected_failure() -> io::Result<()> {
    Ok(())
}

pub(crate) fn open(path: &Path) -> io::Result<File> {
    injected_read_failure().and_then(|()| File::open(path))
}

pub(crate) fn read_exactly(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    injected_read_failure().and_then(|()| file.read_exact_at(buffer, offset))
}

pub(crate) fn create(path: &Path) -> Result<File> {
    injected_failure().and_then(|()| File::create(path)).map_err(during("create", path))
}

/// A direct write starts and ends on a multiple of this, in the file and in memory.
pub(crate) const BLOCK_BYTES: usize = 4096;
/// The most in one direct write.
const STAGED_BYTES: usize = 2 << 20;

/// A buffer that ends with a block, and has room for `bytes` more.
fn aligned_buffer(bytes: usize) -> Vec<u8> {
    let mut buffer = Vec::<u8>::with_capacity(bytes + BLOCK_BYTES);
    buffer.resize(buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES, 0);
    buffer
}

/// `pieces` end to end, where a direct write need not copy them again.
pub fn concatenate(pieces: &[Bytes]) -> Bytes {
    let mut buffer = aligned_buffer(pieces.iter().map(Bytes::len).sum());
    let start = buffer.len();
    pieces.iter().for_each(|piece| buffer.extend_from_slice(piece));
    Bytes::from(buffer).slice(start..)
}

/// Like [`write_all`] on a file that is `offset` bytes long, but whole blocks go past the page cache where the file
/// system allows that. They still need a sync. Nothing reads them soon, and finding them pages costs more than the
/// copy.
pub(crate) fn write_direct(mut file: &File, offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
    if let [blocks] = pieces
        && [offset as usize, blocks.as_ptr().addr(), blocks.len()].iter().all(|it| it.is_multiple_of(BLOCK_BYTES))
    {
        let written = try_direct(file, blocks)?;
        return file.write_all(&blocks[written..]).and_then(|()| injected_failure());
    }
    let mut left: usize = pieces.iter().map(|piece| piece.len()).sum();
    let mut staged = aligned_buffer(left.min(STAGED_BYTES));
    let start = staged.len();
    let (mut pieces, mut piece) = (pieces.iter(), &[][..]);
    let mut ragged = offset.wrapping_neg() as usize % BLOCK_BYTES;
    while left > 0 {
        let is_whole = ragged == 0 && left >= BLOCK_BYTES;
        let bytes = match std::mem::take(&mut ragged) {
            0 if is_whole => (left - left % BLOCK_BYTES).min(STAGED_BYTES),
            0 => left,
            ragged => ragged.min(left),
        };
        staged.truncate(start);
        while staged.len() < start + bytes {
            if piece.is_empty() {
                piece = pieces.next().expect("the pieces hold what is left");
            }
            let (now, later) = piece.split_at(piece.len().min(start + bytes - staged.len()));
            staged.extend_from_slice(now);
            piece = later;
        }
        let written = if is_whole { try_direct(file, &staged[start..])? } else { 0 };
        file.write_all(&staged[start + written..])?;
        left -= bytes;
    }
    injected_failure()
}

/// How many of `blocks` one direct write took: none, if the file system has no such writes or wants larger blocks.
#[cfg(target_os = "linux")]
fn try_direct(mut file: &File, blocks: &[u8]) -> io::Result<usize> {
    let descriptor = file.as_raw_fd();
    // SAFETY: this call takes only integers, and the descriptor is open. `create` sets no flag that it would clear.
    let set_flags = |flags: libc::c_int| unsafe { libc::fcntl(descriptor, libc::F_SETFL, flags) } == 0;
    if !set_flags(libc::O_DIRECT) {
        return Ok(0);
    }
    let written = file.write(blocks);
    if !set_flags(0) {
        return Err(io::Error::last_os_error());
    }
    match written {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::Interrupted) => Ok(0),
        written => written,
    }
}

#[cfg(not(target_os = "linux"))]
fn try_direct(_: &File, _: &[u8]) -> io::Result<usize> {
    Ok(0)
}

/// Reads `range` of a file past the page cache, which costs no copy. It fails where the file system has no such reads.
#[cfg(target_os = "linux")]
pub(crate) fn read_direct(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    use std::os::unix::fs::OpenOptionsExt;
    let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path)?;
    let skipped_bytes = range.start as usize % BLOCK_BYTES;
    let wanted_bytes = skipped_bytes + (range.end - range.start) as usize;
    let block_bytes = wanted_bytes.next_multiple_of(BLOCK_BYTES);
    let mut buffer = aligned_buffer(block_bytes);
    let start = buffer.len();
    let blocks = &mut buffer.spare_capacity_mut()[..block_bytes];
    let offset = (range.start - skipped_bytes as u64) as i64;
    // SAFETY: the descriptor is open, and the call writes only within `blocks`.
    let status = unsafe { libc::pread(file.as_raw_fd(), blocks.as_mut_ptr().cast(), blocks.len(), offset) };
    let read_bytes = usize::try_from(status).map_err(|_| io::Error::last_os_error())?;
    if read_bytes < wanted_bytes {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    // SAFETY: the call has filled at least that much.
    unsafe { buffer.set_len(start + wanted_bytes) };
    Ok(Bytes::from(buffer).slice(start + skipped_bytes..))
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_direct(_: &Path, _: Range<u64>) -> io::Result<Bytes> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(crate) fn write_all(mut file: &File, pieces: &[&[u8]]) -> io::Result<()> {
    let mut slices = &mut Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece)))[..];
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
    injected_failure().and_then(|()| host::Syncs::count(|| file.sync_data())).map_err(during("sync", path))
}

/// Makes the entry for `path` in its directory durable.
pub(crate) fn sync_entry(path: &Path) -> Result<()> {
    sync_directory(path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new(".")))
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    injected_failure().and_then(|()| host::Syncs::count(|| File::open(path)?.sync_all())).map_err(during("sync", path))
}

/// Durably creates a directory, and any missing above it.
pub(crate) fn create_directory(path: &Path) -> Result<()> {
    let missing = path.ancestors().take_while(|above| !above.as_os_str().is_empty() && !above.exists()).count();
    fs::create_dir_all(path).map_err(during("create", path))?;
    path.ancestors().take(missing).try_for_each(sync_entry)
}

/// Durably gives a synced file its final name.
pub(crate) fn publish(from: &Path, to: &Path) -> Result<()> {
    rename(from, to)?;
    sync_entry(to)
}

pub(crate) fn rename(from: &Path, to: &Path) -> Result<()> {
    injected_failure().and_then(|()| fs::rename(from, to)).map_err(during("rename", from))
}

/// Only for the room that it frees: a loss of power may undo it.
pub(crate) fn truncate(path: &Path, bytes: u64) -> Result<()> {
    File::options().write(true).open(path).and_then(|file| set_length(&file, bytes)).map_err(during("truncate", path))
}

pub(crate) fn set_length(file: &File, bytes: u64) -> io::Result<()> {
    injected_failure().and_then(|()| file.set_len(bytes))
}

/// Replaces a file whose contents don't matter.
pub(crate) fn write_zeros(path: &Path, bytes: u64) -> Result<()> {
    injected_failure().and_then(|()| fs::write(path, vec![0; bytes as usize])).map_err(during("write", path))
}

/// Takes room for `bytes` of a file, from `offset` on.
#[cfg(target_os = "linux")]
pub(crate) fn allocate(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
    injected_failure()?;
    // SAFETY: this call takes only integers, and the descriptor is open.
    match unsafe { libc::posix_fallocate(file.as_raw_fd(), offset as i64, bytes as i64) } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn allocate(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
    injected_failure().and_then(|()| file.write_all_at(&vec![0; bytes as usize], offset))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_writes_of_any_length_at_any_offset_give_the_same_file() {
        let bytes = Vec::from_iter((0..5u32 << 20).map(|at| (at % 251) as u8));
        let directory = tempfile::tempdir_in(".").unwrap();
        for cuts in [&[0, 1, 4096, 8192][..], &[5, 4095, 3 << 20, (3 << 20) + 4097], &[4096, 4096, 5 << 20]] {
            let path = directory.path().join("file");
            let (file, mut offset) = (create(&path).unwrap(), 0);
            for &end in cuts {
                let (first, second) = bytes[offset..end].split_at((end - offset) / 3);
                write_direct(&file, offset as u64, &[first, &[], second]).unwrap();
                offset = end;
            }
            assert!(fs::read(&path).unwrap() == bytes[..offset], "{cuts:?}");
            for range in cuts.windows(2).map(|pair| pair[0]..pair[1]) {
                let read = read_direct(&path, range.start as u64..range.end as u64);
                assert!(read.is_err() || read.unwrap() == bytes[range], "{cuts:?}");
            }
        }
    }
}
