//! The one layout of log segments and snapshots: a file is a row of records.
//!
//! ```text
//! marker: u64 | head length: u32 | head checksum: u32 | head, with each chunk's length and checksum, and a stamp | chunks
//! ```
//!
//! A reader can hop from head to head without touching the chunks, and verifies each chunk by itself.
//! The marker is drawn at random for each file, shared only by its copies, and kept in its name. A head's checksum covers
//! its offset. So after damage the next record can be found again, and neither a user's data nor a block
//! that landed in the wrong key hash can pass for one.
//!
//! A large record's head ends in zeros, so that the record ends with a block and can go past the page cache.
//! The stamp is zero in all but the first of a snapshot's records.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as checksum;
use parking_lot::RwLock;
use repr::Stamp;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::disk::{self, Hint};
use crate::error::{Result, during};

const PREFIX_BYTES: usize = 16;
/// Small reads are served from a buffer of this size.
const WINDOW_BYTES: usize = 8 << 10;
/// Records with this much in their chunks are large.
const LARGE_BYTES: usize = 256 << 10;

/// A file of records. Once discarded, it is deleted when its last reader lets go.
pub struct RecordFile {
    /// Held throughout a rename, so that nobody looks for the file under its old name.
    path: RwLock<PathBuf>,
    /// Rises with each file that a store makes.
    pub number: u64,
    marker: u64,
    discarded: AtomicBool,
    read_failure: ReadFailure,
    /// Keeps it readable once another file has taken its name.
    unnamed: OnceLock<File>,
}

/// The system's code for the last failure to open or read a file, or zero. Unlike damage, such a failure may pass.
#[derive(Clone, Default)]
struct ReadFailure(Arc<AtomicI32>);

impl ReadFailure {
    fn note(&self, error: &io::Error) {
        if let Some(code) = error.raw_os_error() {
            self.0.store(code, Ordering::Release);
        }
    }
}

impl RecordFile {
    /// Names a file that is yet to be created.
    pub fn name(directory: &Path, number: u64, extension: &str) -> Self {
        Self::name_with_marker(directory, number, RandomState::new().hash_one(number), extension)
    }

    pub fn name_with_marker(directory: &Path, number: u64, marker: u64, extension: &str) -> Self {
        Self::at(directory.join(format!("{number:010}-{marker:016x}.{extension}")), number, marker)
    }

    fn at(path: PathBuf, number: u64, marker: u64) -> Self {
        Self {
            path: RwLock::new(path),
            number,
            marker,
            discarded: AtomicBool::new(false),
            read_failure: ReadFailure::default(),
            unnamed: OnceLock::new(),
        }
    }

    /// `None` if the name is not one of ours.
    pub fn existing(path: PathBuf) -> Option<Self> {
        let (number, marker) = path.file_stem()?.to_str()?.split_once('-')?;
        let (number, marker) = (number.parse().ok()?, u64::from_str_radix(marker, 16).ok()?);
        Some(Self::at(path, number, marker))
    }

    pub fn path(&self) -> PathBuf {
        self.path.read().clone()
    }

    /// Its name without the extension, which it keeps for life.
    pub fn stem(&self) -> String {
        self.path.read().file_stem().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// The new name is durable only once the directory is synced.
    pub fn set_extension(&self, extension: &str) -> Result<()> {
        let mut path = self.path.write();
        let renamed = path.with_extension(extension);
        disk::rename(&path, &renamed)?;
        *path = renamed;
        Ok(())
    }

    /// Gives its name to the file at `draft`, which has the same marker. Those who still have `self` go on reading the old bytes.
    pub(crate) fn replace_by(&self, draft: &Path) -> Result<Self> {
        let path = self.path.write();
        let old = disk::open(&path).map_err(during("open", &path))?;
        disk::rename(draft, &path)?;
        assert!(self.unnamed.set(old).is_ok(), "a file is replaced only once");
        Ok(Self::at(path.clone(), self.number, self.marker))
    }

    pub fn set_discarded(&self, discarded: bool) {
        self.discarded.store(discarded, Ordering::Release);
    }

    /// Why it could not be opened or read, if that has happened since this was last called.
    pub fn take_read_failure(&self) -> Option<io::Error> {
        let code = self.read_failure.0.swap(0, Ordering::AcqRel);
        (code != 0).then(|| io::Error::from_raw_os_error(code))
    }

    /// Leaves an empty file beside this one, so that the next start looks for the damage that this run found.
    pub fn mark_suspect(&self) -> Result<()> {
        let mark = self.mark_path();
        if self.is_suspect() { Ok(()) } else { disk::create(&mark).and_then(|_| disk::sync_entry(&mark)) }
    }

    pub fn is_suspect(&self) -> bool {
        self.mark_path().exists()
    }

    fn mark_path(&self) -> PathBuf {
        self.path().with_extension("suspect")
    }

    /// Writes a record to `file`, which is `offset` bytes long, and returns the new length.
    pub fn append(
        &self,
        file: &File,
        offset: u64,
        head: &impl Serialize,
        stamp: Option<Stamp>,
        chunks: &[&Bytes],
    ) -> Result<u64> {
        let is_large = chunks.iter().map(|chunk| chunk.len()).sum::<usize>() >= LARGE_BYTES;
        let (head, record) = self.lay_out(offset, head, stamp, chunks, |_| is_large);
        let pieces = Vec::from_iter([&head[..]].into_iter().chain(chunks.iter().map(|chunk| &chunk[..])));
        let written = if is_large { disk::write_direct(file, offset, &pieces) } else { disk::write_all(file, &pieces) };
        written.map_err(during("write", &self.path()))?;
        Ok(record.end)
    }

    /// A record at `offset`, and the bytes that go before its chunks. Told where it would end, `is_padded` says whether
    /// it should end with a block instead.
    pub fn lay_out<H: Serialize>(
        &self,
        offset: u64,
        head: H,
        stamp: Option<Stamp>,
        chunks: &[&Bytes],
        is_padded: impl FnOnce(u64) -> bool,
    ) -> (Bytes, Record<H>) {
        let sums: Vec<_> = chunks.iter().map(|chunk| (chunk.len() as u64, checksum(chunk))).collect();
        let stamp_or_zero = stamp.map_or(0, |stamp| stamp.0);
        let mut bytes =
            postcard::to_extend(&(&head, &sums, stamp_or_zero), vec![0; PREFIX_BYTES]).expect("heads are plain data");
        let end = offset + bytes.len() as u64 + sums.iter().map(|(bytes, _)| bytes).sum::<u64>();
        if is_padded(end) {
            bytes.resize(bytes.len() + end.wrapping_neg() as usize % disk::BLOCK_BYTES, 0);
        }
        let (mut prefix, body) = bytes.split_at_mut(PREFIX_BYTES);
        prefix.put_u64_le(self.marker);
        prefix.put_u32_le(body.len() as u32);
        prefix.put_u32_le(head_checksum(body, offset));
        let (chunks, end) = extents(offset + bytes.len() as u64, sums).expect("what is in memory has an end");
        (bytes.into(), Record { head, stamp, chunks, end })
    }

    /// A file that has vanished reads as an empty one.
    pub fn open(&self) -> Result<Source> {
        let path = self.path.read();
        let opened = self.unnamed.get().map_or_else(|| disk::open(&path), File::try_clone);
        match opened.and_then(|file| Ok((file.metadata()?.len(), file))) {
            Ok((bytes, file)) => Ok(Source { file: Some(file), bytes, ..self.empty() }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(self.empty()),
            Err(error) => {
                self.read_failure.note(&error);
                Err(during("open", &path)(error))
            }
        }
    }

    /// The bytes in `range`, unverified.
    pub fn read(&self, range: Range<u64>) -> Result<Option<Bytes>> {
        let direct = disk::read_direct(&self.path.read(), range.clone());
        match direct {
            Ok(bytes) => Ok(Some(bytes)),
            Err(_) => Ok(self.open()?.read(range.start, range.end - range.start).map(Bytes::from)),
        }
    }

    /// The file, had it only `bytes`, at `offset`.
    pub fn view(&self, offset: u64, bytes: Bytes) -> Source {
        Source { bytes: offset + bytes.len() as u64, window: bytes, window_offset: offset, ..self.empty() }
    }

    /// The file, had it no bytes.
    pub fn empty(&self) -> Source {
        Source {
            file: None,
            bytes: 0,
            marker: self.marker,
            window: Bytes::new(),
            window_offset: 0,
            read_failure: self.read_failure.clone(),
        }
    }
}

impl Drop for RecordFile {
    fn drop(&mut self) {
        if *self.discarded.get_mut() {
            // A file that stays holds only what is true, and is discarded again at the next start.
            let _ = fs::remove_file(self.path());
            let _ = fs::remove_file(self.mark_path());
        }
    }
}

fn head_checksum(head: &[u8], offset: u64) -> u32 {
    checksum(head) ^ checksum(&offset.to_le_bytes())
}

/// Lays chunks of the given lengths and checksums end to end from `start`. Also gives where the last one ends.
fn extents(start: u64, sums: Vec<(u64, u32)>) -> Option<(Vec<Extent>, u64)> {
    let mut extents = Vec::with_capacity(sums.len());
    let mut end = start;
    for (bytes, checksum) in sums {
        extents.push(Extent { offset: end, bytes, checksum });
        end = end.checked_add(bytes)?;
    }
    Some((extents, end))
}

/// Where a chunk is, and what it must sum to.
#[derive(Clone, Copy)]
pub struct Extent {
    pub offset: u64,
    pub bytes: u64,
    checksum: u32,
}

pub struct Record<H> {
    pub head: H,
    pub stamp: Option<Stamp>,
    pub chunks: Vec<Extent>,
    /// Where the next record starts. It is beyond the file's end if this one is cut short.
    pub end: u64,
}

/// An open file. Whatever can't be read, for any reason, is `None`. See also [`RecordFile::take_read_failure`].
pub struct Source {
    file: Option<File>,
    /// The length when it was opened.
    pub bytes: u64,
    marker: u64,
    window: Bytes,
    window_offset: u64,
    read_failure: ReadFailure,
}

impl Source {
    pub fn record<H: DeserializeOwned>(&mut self, offset: u64) -> Option<Record<H>> {
        let prefix = self.read(offset, PREFIX_BYTES as u64)?;
        let mut prefix = &prefix[..];
        let (marker, head_bytes, sum) = (prefix.get_u64_le(), u64::from(prefix.get_u32_le()), prefix.get_u32_le());
        if marker != self.marker {
            return None;
        }
        let head_start = offset + PREFIX_BYTES as u64;
        let head = self.read(head_start, head_bytes).filter(|head| head_checksum(head, offset) == sum)?;
        let ((head, sums), rest) = postcard::take_from_bytes::<(H, Vec<(u64, u32)>)>(&head).ok()?;
        let stamp = postcard::from_bytes(rest).ok().filter(|&number| number != 0).map(Stamp);
        let (chunks, end) = extents(head_start + head_bytes, sums)?;
        Some(Record { head, stamp, chunks, end })
    }

    /// The first record with a sound head at or after `offset`, and where it starts.
    pub fn find_record<H: DeserializeOwned>(&mut self, mut offset: u64) -> Option<(u64, Record<H>)> {
        let marker = self.marker.to_le_bytes();
        while offset.saturating_add(PREFIX_BYTES as u64) <= self.bytes {
            if let Some(record) = self.record(offset) {
                return Some((offset, record));
            }
            offset += 1;
            let stretch_bytes = (self.bytes - offset).min(WINDOW_BYTES as u64);
            let stretch = self.read(offset, stretch_bytes).unwrap_or_default();
            let found = stretch.windows(marker.len()).position(|bytes| bytes == marker);
            offset += found.map_or(stretch_bytes - marker.len() as u64, |position| position as u64);
        }
        None
    }

    /// Each chunk gets an allocation of its own, so that it can be freed by itself.
    pub fn chunk(&mut self, extent: Extent) -> Option<Bytes> {
        self.read(extent.offset, extent.bytes).filter(|chunk| checksum(chunk) == extent.checksum).map(Bytes::from)
    }

    /// Whether a [`RecordFile::view`] has the chunk as it was written.
    pub fn has_sound(&self, extent: Extent) -> bool {
        let start = extent.offset.checked_sub(self.window_offset);
        let chunk = start.and_then(|start| self.window.get(start as usize..)?.get(..extent.bytes as usize));
        chunk.is_some_and(|chunk| checksum(chunk) == extent.checksum)
    }

    pub(crate) fn hint(&self, hint: Hint, bytes: Range<u64>) {
        if let Some(file) = &self.file {
            let _ = disk::hint(file, hint, bytes.start..bytes.end.min(self.bytes));
        }
    }

    fn read(&mut self, offset: u64, bytes: u64) -> Option<Vec<u8>> {
        let end = offset.checked_add(bytes).filter(|&end| end <= self.bytes)?;
        let read_exactly = |bytes: u64| {
            let mut buffer = vec![0; bytes as usize];
            let outcome = disk::read_exactly(self.file.as_ref()?, &mut buffer, offset);
            outcome.inspect_err(|error| self.read_failure.note(error)).ok().map(|()| buffer)
        };
        if offset < self.window_offset || end > self.window_offset + self.window.len() as u64 {
            let window_bytes = (self.bytes - offset).min(WINDOW_BYTES as u64);
            let Some(window) = (bytes < window_bytes).then(|| read_exactly(window_bytes)).flatten() else {
                return read_exactly(bytes);
            };
            (self.window, self.window_offset) = (window.into(), offset);
        }
        Some(self.window[(offset - self.window_offset) as usize..][..bytes as usize].to_vec())
    }
}
