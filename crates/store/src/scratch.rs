//! Scratch files, which hold the chunks that don't fit in memory.
//!
//! They are no part of the holdings: nothing in them is synced, and all go when the folder is opened. Each is written once,
//! and is deleted with the last of its chunks. A chunk's checksum stays in memory, so other bytes never pass for it.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;

use crate::disk;
use crate::error::{Result, during};
use crate::folder::Folder;

const DIRECTORY: &str = "scratch";

/// A node's directory of scratch files.
pub struct Scratch {
    directory: PathBuf,
    next_number: AtomicU64,
    size_bytes: AtomicU64,
    spawn: Box<dyn Fn(trace::Job) + Send + Sync>,
}

struct ScratchFile {
    scratch: Arc<Scratch>,
    path: PathBuf,
    size_bytes: u64,
}

/// One chunk in a scratch file.
pub struct ScratchChunk {
    file: Arc<ScratchFile>,
    offset: u64,
    size_bytes: u32,
    checksum: u32,
}

impl Scratch {
    /// Deletes what an earlier process left. Later deletions are given to `spawn`, so that dropping a chunk never blocks.
    pub fn open(folder: &Folder, spawn: impl Fn(trace::Job) + Send + Sync + 'static) -> Arc<Self> {
        let directory = folder.path().join(DIRECTORY);
        if let Err(error) = fs::remove_dir_all(&directory)
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(path = %directory.display(), %error, "old scratch files can't be deleted");
        }
        let spawn = Box::new(spawn);
        Arc::new(Self { directory, next_number: AtomicU64::new(0), size_bytes: AtomicU64::new(0), spawn })
    }

    /// Of all its files.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    /// Writes one file. If that fails, nothing is left of it.
    pub fn write(self: &Arc<Self>, chunks: &[Bytes]) -> Result<Vec<ScratchChunk>> {
        use std::os::unix::fs::DirBuilderExt;
        let created = fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.directory);
        created.map_err(during("create", &self.directory))?;
        let path = self.directory.join(self.next_number.fetch_add(1, Relaxed).to_string());
        let size_bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        self.size_bytes.fetch_add(size_bytes, Relaxed);
        let file = Arc::new(ScratchFile { scratch: self.clone(), path, size_bytes });

        let pieces = Vec::from_iter(chunks.iter().map(|chunk| &chunk[..]));
        disk::write_direct(&disk::create(&file.path)?, 0, &pieces).map_err(during("write", &file.path))?;
        let mut end = 0;
        let describe = |chunk: &Bytes| {
            let offset = end;
            end += chunk.len() as u64;
            let checksum = crc_fast::crc32_iscsi(chunk);
            ScratchChunk { file: file.clone(), offset, size_bytes: chunk.len() as u32, checksum }
        };
        Ok(chunks.iter().map(describe).collect())
    }
}

impl ScratchChunk {
    /// `None` if that fails, or it is not what was written.
    pub fn read(&self) -> Option<Bytes> {
        self.read_part(0..self.size_bytes as usize).filter(|bytes| crc_fast::crc32_iscsi(bytes) == self.checksum)
    }

    /// Some of its bytes, for a caller that can check them. It reads past the page cache where the file system allows that.
    pub fn read_part(&self, part: Range<usize>) -> Option<Bytes> {
        let (path, range) = (&self.file.path, self.offset + part.start as u64..self.offset + part.end as u64);
        let through_page_cache = |_| {
            let mut bytes = vec![0; part.len()];
            disk::read_exactly(&disk::open(path)?, &mut bytes, range.start).map(|()| Bytes::from(bytes))
        };
        disk::read_direct(path, range.clone()).or_else(through_page_cache).ok()
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        self.scratch.size_bytes.fetch_sub(self.size_bytes, Relaxed);
        let path = std::mem::take(&mut self.path);
        (self.scratch.spawn)(Box::new(move || _ = fs::remove_file(path)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files(folder: &Folder) -> Vec<PathBuf> {
        let entries = fs::read_dir(folder.path().join(DIRECTORY)).into_iter().flatten();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    #[test]
    fn a_file_goes_with_its_last_chunk_and_a_damaged_chunk_is_not_believed() {
        let directory = tempfile::tempdir().unwrap();
        let folder = Folder::open(directory.path()).unwrap();
        let scratch = Scratch::open(&folder, |job| job());
        let written = [Bytes::from(vec![1; 5000]), Bytes::from(vec![2; 9000])];
        let mut chunks = scratch.write(&written).unwrap();
        assert_eq!(Vec::from_iter(chunks.iter().flat_map(ScratchChunk::read)), written);

        let mut damaged = written.concat();
        damaged[7000] ^= 1;
        fs::write(&files(&folder)[0], damaged).unwrap();
        assert_eq!(chunks.pop().unwrap().read(), None);
        assert_eq!((chunks[0].read(), scratch.size_bytes()), (Some(written[0].clone()), 14_000));
        drop(chunks);
        assert_eq!((files(&folder).len(), scratch.size_bytes()), (0, 0));
    }

    #[test]
    fn a_start_deletes_the_files_of_the_last_process() {
        let directory = tempfile::tempdir().unwrap();
        let folder = Folder::open(directory.path()).unwrap();
        drop(Scratch::open(&folder, drop).write(&[Bytes::from_static(b"left")]));
        assert_eq!(files(&folder).len(), 1);
        Scratch::open(&folder, drop);
        assert_eq!(files(&folder).len(), 0);
    }
}
