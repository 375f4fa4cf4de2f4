//! Writes a snapshot, from its pages or from the sections of another copy.
//!
//! Unless it is finished, it leaves nothing behind, and after any failure it can't be finished. It reaches the disk a
//! little at a time, so the log's next sync never finds much queued before it. Nor does its own sync begin during one of the log's.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use repr::Stamp;

use crate::Store;
use crate::disk::{self, Hint};
use crate::error::{Error, Result, during};
use crate::record::{Record, RecordFile};
use crate::snapshot::{Contents, DRAFT_EXTENSION, Page, SECTION_BYTES, SnapshotHead};

/// One step of this size is on its way to the disk while the next is filled.
const WRITEBACK_BYTES: u64 = 2 << 20;
/// A file that ends with a block needs no page of the cache. From here on that adds at most a thirty-second.
const MIN_PADDED_FILE_BYTES: u64 = 32 * disk::BLOCK_BYTES as u64;

/// What [`Snapshot::read_section`](crate::Snapshot::read_section) will give, once the snapshot is finished.
pub struct WrittenSection {
    pub position: usize,
    /// Where it starts in the file.
    pub offset: u64,
    pub bytes: Bytes,
}

pub struct SnapshotWriter {
    store: Store,
    file: Arc<RecordFile>,
    /// Of what has been written, once that is anything.
    contents: Option<Contents>,
    has_failed: bool,
    draft: PathBuf,
    handle: File,
    /// The records of the section that is being filled.
    unwritten: Vec<Bytes>,
    written_bytes: u64,
    /// The bytes before this are on the disk or on their way.
    started_bytes: u64,
}

impl SnapshotWriter {
    pub(crate) fn create(store: Store, file: RecordFile) -> Result<Self> {
        let draft = file.path().with_extension(DRAFT_EXTENSION);
        let handle = disk::create(&draft)?;
        file.set_discarded(true);
        Ok(Self {
            store,
            file: Arc::new(file),
            contents: None,
            has_failed: false,
            draft,
            handle,
            unwritten: Vec::new(),
            written_bytes: 0,
            started_bytes: 0,
        })
    }

    /// Adds a page, which should hold at most a megabyte or so. Gives the section that it completes, if any.
    pub fn write(&mut self, Page { spine, chunks, summaries, last }: Page) -> Result<Option<WrittenSection>> {
        self.record(SnapshotHead::Page { spine, summaries, last }, None, &chunks)
    }

    /// Adds the next section of the snapshot that it is a copy of, as [`Snapshot::read_section`](crate::Snapshot) gave it.
    pub fn copy(&mut self, section: Bytes) -> Result<()> {
        self.step(|writer| {
            let start = writer.end();
            let mut source = writer.file.view(start, section.clone());
            while writer.end() < source.bytes {
                let record = source.record(writer.end()).filter(|record| record.end <= source.bytes);
                writer.push(record.ok_or(Error::Malformed)?)?;
            }
            writer.write_section(&section)
        })
    }

    /// Ends a snapshot that was written from its pages, syncs it, and leaves it pending. See [`Store::promote`].
    /// Gives its last section.
    pub fn finish(mut self) -> Result<Option<WrittenSection>> {
        let last = self.record(SnapshotHead::End, None, &[])?;
        self.publish().map(|()| last)
    }

    /// The same for a copy, which must have all the sections.
    pub fn finish_copy(self) -> Result<()> {
        // A later generation would count as witnessed, and the store would refuse to enter those before it.
        let (latest, _) = self.store.witnessed();
        match &self.contents {
            Some(contents) if contents.generation > latest => Err(Error::Behind(contents.generation)),
            Some(contents) if contents.pages.iter().all(|page| page.summaries.len() == page.extents.len()) => {
                self.publish()
            }
            _ => Err(Error::Malformed),
        }
    }

    fn publish(mut self) -> Result<()> {
        let contents = self.contents.take().filter(|contents| contents.is_whole && !self.has_failed);
        let contents = contents.ok_or_else(|| Error::Abandoned(self.draft.clone()))?;
        let bytes = contents.end();
        self.store.give_way_to_log();
        if !host::is_planted(host::Bug::UnsyncedPublication) {
            disk::sync(&self.handle, &self.draft)?;
        }
        let _ = disk::hint(&self.handle, Hint::Evict, 0..bytes);
        disk::rename(&self.draft, &self.file.path())?;
        self.file.set_discarded(false);
        self.store.change(|index| index.add_pending(contents.into_listing(self.file.clone(), bytes)));
        Ok(())
    }

    /// Only the first record needs a stamp.
    pub(crate) fn record(
        &mut self,
        head: SnapshotHead,
        stamp: Option<Stamp>,
        chunks: &[Bytes],
    ) -> Result<Option<WrittenSection>> {
        self.step(|writer| {
            let is_last = matches!(head, SnapshotHead::End);
            let full_at = writer.written_bytes + SECTION_BYTES;
            let is_padded = |end| end >= full_at || is_last && end >= MIN_PADDED_FILE_BYTES;
            let (head, record) = writer.file.lay_out(writer.end(), head, stamp, &Vec::from_iter(chunks), is_padded);
            writer.push(record)?;
            writer.unwritten.push(head);
            writer.unwritten.extend_from_slice(chunks);
            if writer.end() < full_at && !is_last {
                return Ok(None);
            }
            let bytes = disk::concatenate(&std::mem::take(&mut writer.unwritten));
            let offset = writer.written_bytes;
            writer.write_section(&bytes)?;
            Ok(writer.contents.as_ref().map(|contents| WrittenSection {
                position: contents.sections.len() - 1,
                offset,
                bytes,
            }))
        })
    }

    fn step<T>(&mut self, write: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(Error::Abandoned(self.draft.clone()));
        }
        let outcome = write(self).inspect_err(|error| self.store.note_failure(error))?;
        self.has_failed = false;
        Ok(outcome)
    }

    fn write_section(&mut self, section: &[u8]) -> Result<()> {
        disk::write_direct(&self.handle, self.written_bytes, &[section]).map_err(during("write", &self.draft))?;
        self.written_bytes += section.len() as u64;
        assert_eq!(self.written_bytes, self.end(), "a section is whole records");
        while self.started_bytes + WRITEBACK_BYTES <= self.written_bytes {
            self.write_back().map_err(during("write", &self.draft))?;
        }
        Ok(())
    }

    fn push(&mut self, record: Record<SnapshotHead>) -> Result<()> {
        let follows = match &mut self.contents {
            Some(contents) => contents.push(record),
            None => {
                self.contents = Contents::begin(record);
                self.contents.is_some()
            }
        };
        if follows { Ok(()) } else { Err(Error::Malformed) }
    }

    /// Where the last record that was added ends, and so its chunks do.
    pub fn end(&self) -> u64 {
        self.contents.as_ref().map_or(0, Contents::end)
    }

    fn write_back(&mut self) -> std::io::Result<()> {
        let edge = self.started_bytes;
        let earlier = edge.saturating_sub(WRITEBACK_BYTES)..edge;
        self.started_bytes += WRITEBACK_BYTES;
        disk::hint(&self.handle, Hint::StartWriting, edge..self.started_bytes)?;
        disk::hint(&self.handle, Hint::FinishWriting, earlier.clone())?;
        disk::hint(&self.handle, Hint::Evict, earlier)
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.draft);
    }
}
