//! Snapshots: what became of a range of key hashes between two checkpoints.
//!
//! A *base* has everything through its checkpoint, and an *increment* has the changes since the snapshot before it. A
//! base and the increments that follow it are a *chain*. Besides the tables, a snapshot may hold views. Those can be
//! computed again, so the store only keeps them, and claims nothing for them.
//!
//! A snapshot is a *draft* until all of it is synced, and then *pending* until its checkpoint is saved everywhere. Only
//! then does it replace anything. All copies of a snapshot are the same byte for byte, and it is copied in *sections* of
//! whole records.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use repr::{Generation, HashRange, Stamp, Time};
use serde::{Deserialize, Serialize};
use trace::ChunkSummary;

use crate::error::{Damage, Harm, Result};
use crate::index::{Kind, Listing, Origin};
use crate::record::{Extent, Record, RecordFile};
use crate::span::Span;

pub(crate) const EXTENSION: &str = "snapshot";
pub(crate) const PENDING_EXTENSION: &str = "pending";
pub(crate) const DRAFT_EXTENSION: &str = "partial";
/// Set in the numbers of views' spines, which reads of the tables pass over.
pub const VIEW_SPINE_BIT: u64 = 1 << 63;
/// A section ends with the record that takes it to this size, which is padded to the end of a block.
pub(crate) const SECTION_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum SnapshotHead {
    Begin { generation: Generation, description: Description },
    Page { spine: u64, summaries: Vec<ChunkSummary>, last: bool },
    End,
}

/// Drawn at random by whoever makes a snapshot, and the same in every copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub id: SnapshotId,
    pub range: HashRange,
    /// For an increment, the snapshot that it follows, and that one's checkpoint.
    pub parent: Option<(SnapshotId, Time)>,
    pub through: Time,
    /// The oldest time at which each of the tables' spines can be read.
    pub since: BTreeMap<u64, Time>,
    /// Which views it holds. The store only gives these bytes back.
    pub views: Bytes,
}

impl Description {
    pub(crate) fn span(&self) -> Span {
        Span::new(self.range, self.parent.map_or(Time::MIN, |(_, after)| after), self.through)
    }
}

/// The next chunks of a sorted batch, which goes on until a page says `last`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub spine: u64,
    pub chunks: Vec<Bytes>,
    /// One for each chunk.
    pub summaries: Vec<ChunkSummary>,
    pub last: bool,
}

/// A page's head, and where its chunks are.
pub(crate) struct PageIndex {
    pub spine: u64,
    pub extents: Vec<Extent>,
    pub summaries: Vec<ChunkSummary>,
    pub last: bool,
}

/// Some whole records, by their bytes in the file.
pub(crate) struct Section {
    pub range: Range<u64>,
    pub has_views: bool,
}

/// All of a snapshot but its chunks' bytes. It is kept in memory, so that taking a shard over reads none of the file.
pub(crate) struct Contents {
    /// In which its maker was.
    pub generation: Generation,
    /// That of its checkpoint.
    pub stamp: Option<Stamp>,
    pub description: Description,
    pub pages: Vec<PageIndex>,
    /// They lie end to end from the file's start, and there is at least one.
    pub sections: Vec<Section>,
    /// Whether the last record has been seen.
    pub is_whole: bool,
}

impl Contents {
    /// `None` unless `first` is a snapshot's first record.
    pub fn begin(first: Record<SnapshotHead>) -> Option<Self> {
        let SnapshotHead::Begin { generation, description } = first.head else { return None };
        let sections = vec![Section { range: 0..first.end, has_views: false }];
        Some(Self { generation, stamp: first.stamp, description, pages: Vec::new(), sections, is_whole: false })
    }

    /// Takes the next record, unless it can't follow those before it.
    #[must_use]
    pub fn push(&mut self, Record { head, chunks, end, .. }: Record<SnapshotHead>) -> bool {
        let has_views = match head {
            _ if self.is_whole => return false,
            SnapshotHead::Begin { .. } => return false,
            SnapshotHead::Page { spine, summaries, last } => {
                self.pages.push(PageIndex { spine, extents: chunks, summaries, last });
                spine & VIEW_SPINE_BIT != 0
            }
            SnapshotHead::End => {
                self.is_whole = true;
                false
            }
        };
        let last = self.sections.last_mut().expect("the first record began one");
        if last.range.end - last.range.start >= SECTION_BYTES {
            let range = last.range.end..end;
            self.sections.push(Section { range, has_views });
        } else {
            last.range.end = end;
            last.has_views |= has_views;
        }
        true
    }

    /// Where the next record starts.
    pub fn end(&self) -> u64 {
        self.sections.last().map_or(0, |last| last.range.end)
    }

    pub fn into_listing(self, file: Arc<RecordFile>, bytes: u64) -> Listing {
        let origin = Origin { generation: self.generation, committed: self.description.through };
        let mut listing = Listing::empty(file, Kind::Snapshot, origin);
        listing.add(self.description.span());
        (listing.bytes, listing.stamp, listing.bounds) = (bytes, self.stamp, self.description.range);
        listing.contents = Some(Arc::new(self));
        listing
    }
}

/// Lists a snapshot from its heads, which must lead from its beginning to its end.
pub(crate) fn survey(file: Arc<RecordFile>, reports: &mut Vec<Damage>) -> Result<Listing> {
    let mut source = file.open()?;
    let Some(mut contents) = source.record(0).and_then(Contents::begin) else {
        let listing = Listing { bytes: source.bytes, ..Listing::empty(file, Kind::Snapshot, Origin::default()) };
        reports.push(listing.damage(Harm::Corrupt, Span::new(HashRange::ALL, Time::MIN, Time::MAX)));
        return Ok(listing);
    };
    while !contents.is_whole && source.record(contents.end()).is_some_and(|record| contents.push(record)) {}
    let span = contents.description.span();
    let is_whole = contents.is_whole;
    let mut listing = contents.into_listing(file, source.bytes);
    if !is_whole {
        listing.readable.remove(&span);
        reports.push(listing.damage(Harm::Corrupt, span));
    }
    Ok(listing)
}
