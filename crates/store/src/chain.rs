//! Snapshots as those who copy them and take shards over see them.
//!
//! A handle keeps its file on the disk, whatever replaces it meanwhile. Bytes are verified as they are read, and a file
//! that fails leaves the holdings.

use std::sync::Arc;

use bytes::Bytes;
use repr::{HashRange, HashRanges};
use trace::ChunkSummary;

use crate::Store;
use crate::disk::Hint;
use crate::error::{Error, Result};
use crate::index::{Kind, Listing};
use crate::record::{Extent, RecordFile};
use crate::snapshot::{Contents, Description, SnapshotHead, SnapshotId};

/// One whole snapshot. Cheap to clone.
#[derive(Clone)]
pub struct Snapshot(Arc<Shared>);

struct Shared {
    store: Store,
    file: Arc<RecordFile>,
    contents: Arc<Contents>,
    bytes: u64,
}

/// One sorted batch of a snapshot, none of which has been read.
pub struct StoredBatch {
    pub spine: u64,
    pub chunks: Vec<(ChunkSummary, StoredChunk)>,
}

/// Names a chunk's bytes, in any copy of its snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChunkId {
    pub snapshot: SnapshotId,
    offset: u64,
}

pub struct StoredChunk {
    snapshot: Snapshot,
    extent: Extent,
}

impl Store {
    /// The sound snapshots that have all of `range`: those in its chain, those after a break in it, and pending ones.
    pub fn snapshot_ids(&self, range: HashRange) -> Vec<SnapshotId> {
        let index = self.index();
        let listings = index.of_kind(Kind::Snapshot).chain(index.pending.values());
        let sound = listings.filter(|listing| listing.covers(range));
        sound.filter_map(|listing| Some(listing.contents.as_ref()?.description.id)).collect()
    }

    /// The key hashes of which it has a base, however old. Until it has entered a generation, that is only a hint.
    pub fn key_hashes_with_bases(&self) -> HashRanges {
        self.index().key_hashes_with_bases()
    }
}

impl Snapshot {
    pub(crate) fn of(store: &Store, listing: &Listing) -> Option<Self> {
        let contents = listing.contents.clone()?;
        Some(Self(Arc::new(Shared {
            store: store.clone(),
            file: listing.file.clone(),
            contents,
            bytes: listing.bytes,
        })))
    }

    pub fn description(&self) -> &Description {
        &self.0.contents.description
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.bytes
    }

    /// The share of its size that `range` has, if key hashes are alike. It is all, unless the shard has been split since.
    pub fn size_bytes_of(&self, range: HashRange) -> u64 {
        (u128::from(self.0.bytes) * range.width() / self.description().range.width()) as u64
    }

    pub fn section_count(&self) -> usize {
        self.0.contents.sections.len()
    }

    pub fn section_has_views(&self, position: usize) -> bool {
        self.0.contents.sections[position].has_views
    }

    /// About a megabyte of the file, verified, for [`SnapshotWriter::copy`](crate::SnapshotWriter::copy).
    pub fn read_section(&self, position: usize) -> Result<Bytes> {
        let range = self.0.contents.sections[position].range.clone();
        let section = self.0.file.read(range.clone())?.ok_or_else(|| self.lose())?;
        let mut source = self.0.file.view(range.start, section.clone());
        let mut offset = range.start;
        while offset < range.end {
            let record = source.record::<SnapshotHead>(offset);
            let record = record.filter(|record| record.chunks.iter().all(|&chunk| source.has_sound(chunk)));
            offset = record.ok_or_else(|| self.lose())?.end;
        }
        Ok(section)
    }

    /// Its batches, in the order in which they were written.
    pub fn batches(&self) -> impl Iterator<Item = StoredBatch> {
        self.0.contents.pages.split_inclusive(|page| page.last).map(|pages| {
            let chunks = pages.iter().flat_map(|page| page.summaries.iter().zip(&page.extents));
            let chunks = chunks.map(|(&summary, &extent)| (summary, StoredChunk { snapshot: self.clone(), extent }));
            StoredBatch { spine: pages[0].spine, chunks: chunks.collect() }
        })
    }

    /// Takes the snapshot out of the holdings, now and after a restart.
    fn lose(&self) -> Error {
        let Shared { store, file, contents, .. } = &*self.0;
        let lost = contents.description.span();
        store.change(|index| index.lose(file.number, lost.clone()));
        if let Err(error) = file.mark_suspect() {
            tracing::warn!(%error, "damage will have to be found again after a restart");
        }
        Error::Damaged(lost.damaged_in(file))
    }
}

impl StoredChunk {
    pub fn id(&self) -> ChunkId {
        ChunkId { snapshot: self.snapshot.description().id, offset: self.extent.offset }
    }

    pub fn size_bytes(&self) -> u64 {
        self.extent.bytes
    }

    /// `None` if it can't be read, or is not what was written.
    pub fn read(&self) -> Option<Bytes> {
        self.snapshot.0.file.open().ok()?.chunk(self.extent)
    }

    /// Has the system start reading it.
    pub fn prefetch(&self) {
        if let Ok(source) = self.snapshot.0.file.open() {
            source.hint(Hint::Prefetch, self.extent.offset..self.extent.offset + self.extent.bytes);
        }
    }

    /// Takes its snapshot out of the holdings.
    pub fn report_damage(&self) {
        self.snapshot.lose();
    }
}
