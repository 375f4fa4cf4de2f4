//! Reads files back, for those who load a shard and for the scrub.
//!
//! A read that ends without an error has given all that was asked for, once, and verified. Whatever
//! it finds damaged leaves the holdings before the error is returned.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use repr::{HashRange, HashRanges, Time};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::disk::Hint;
use crate::error::{Error, Result};
use crate::index::{Kind, Listing};
use crate::log::TickHead;
use crate::record::{Extent, RecordFile, Source};
use crate::snapshot::{Description, SnapshotHead, VIEW_SPINE_BIT};
use crate::span::{Span, Spans};

/// An entry holds about this much.
const ENTRY_BYTES: u64 = 1 << 20;
/// A snapshot is fetched this far ahead of its reader.
const PREFETCH_BYTES: u64 = 16 << 20;

/// One step of a read of the tables. Snapshots come first, then ticks in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// The chunks that follow are a snapshot of `key_hashes`, in which each spine has its history from `since`.
    Snapshot { key_hashes: HashRanges, since: BTreeMap<u64, Time>, through: Time },
    /// The next chunks of a sorted batch, which goes on until an entry says `last`. The chunks may
    /// reach beyond `key_hashes`, and **only the updates within `key_hashes` belong to the read**.
    Chunks { spine: u64, key_hashes: HashRanges, chunks: Vec<Bytes>, last: bool },
}

/// How far a scan has come. It is always between records.
#[derive(Clone, Copy, Default)]
pub(crate) struct Position {
    pub offset: u64,
    /// Every tick through this time has been accounted for.
    time: Time,
}

/// Chunks whose head has been read.
struct Run {
    spine: u64,
    key_hashes: HashRanges,
    chunks: VecDeque<Extent>,
    last: bool,
    /// What is lost if one of them is damaged.
    stake: Span,
}

/// A pass over what is wanted of one file.
pub(crate) struct Scan {
    pub file: Arc<RecordFile>,
    kind: Kind,
    synced_bytes: u64,
    wanted: Spans,
    /// All that the file should hold, in one span.
    whole: Span,
    pub position: Position,
    runs: VecDeque<Run>,
    prefetched_bytes: u64,
    ended: bool,
    met_bad_chunk: bool,
    reads_views: bool,
}

/// An entry, the end of the file, or what turned out to be lost.
pub(crate) type Step = std::result::Result<Option<Entry>, Span>;

impl Scan {
    pub fn new(listing: &Listing, wanted: Spans, position: Position) -> Self {
        Self {
            file: listing.file.clone(),
            kind: listing.kind,
            synced_bytes: listing.bytes,
            wanted,
            whole: Span::new(listing.spans.key_hashes(), Time::MIN, listing.spans.through()),
            position,
            runs: VecDeque::new(),
            prefetched_bytes: position.offset,
            ended: false,
            met_bad_chunk: false,
            reads_views: false,
        }
    }

    /// A pass over every record, since what is not held now may be held again after a restart.
    pub fn of_all(listing: &Listing, position: Position) -> Self {
        let everything = Span::new(HashRange::ALL, Time::MIN, Time::MAX);
        Self { reads_views: true, ..Self::new(listing, everything.into(), position) }
    }

    /// For a pass that nobody waits for. The system's own reading ahead takes less CPU.
    pub fn without_prefetching(self) -> Self {
        Self { prefetched_bytes: u64::MAX, ..self }
    }

    /// What lies beyond the synced bytes may be half written, and is left out. A file that can't be opened has lost
    /// all.
    pub fn open(&self) -> Result<Source> {
        let mut source = match self.file.open() {
            Err(error) if error.blames_the_file() => {
                tracing::warn!(%error);
                self.file.empty()
            }
            opened => opened?,
        };
        source.bytes = source.bytes.min(self.synced_bytes);
        Ok(source)
    }

    /// A start finds damaged heads by itself, but must be told where to look for damaged chunks.
    pub fn remember_damage(&self) -> Result<()> {
        if self.met_bad_chunk { self.file.mark_suspect() } else { Ok(()) }
    }

    pub fn is_between_records(&self) -> bool {
        self.runs.is_empty()
    }

    /// After a loss, the scan can go on to find more.
    pub fn step(&mut self, source: &mut Source) -> Step {
        loop {
            if let Some(run) = self.runs.pop_front() {
                return self.read_run(source, run);
            }
            if self.ended {
                return Ok(None);
            }
            let entry = match self.kind {
                Kind::Segment => self.next_tick(source).map(|()| None)?,
                Kind::Snapshot => self.next_of_snapshot(source)?,
            };
            if entry.is_some() {
                return Ok(entry);
            }
        }
    }

    fn read_run(&mut self, source: &mut Source, mut run: Run) -> Step {
        let (mut chunks, mut bytes) = (Vec::new(), 0);
        while bytes < ENTRY_BYTES
            && let Some(extent) = run.chunks.pop_front()
        {
            let Some(chunk) = source.chunk(extent) else {
                self.met_bad_chunk = true;
                return Err(run.stake);
            };
            chunks.push(chunk);
            bytes += extent.bytes;
        }
        let last = run.last && run.chunks.is_empty();
        let entry = Entry::Chunks { spine: run.spine, key_hashes: run.key_hashes.clone(), chunks, last };
        if !run.chunks.is_empty() {
            self.runs.push_front(run);
        }
        Ok(Some(entry))
    }

    fn next_tick(&mut self, source: &mut Source) -> std::result::Result<(), Span> {
        let Some((_, record)) = source.find_record::<TickHead>(self.position.offset) else {
            self.ended = true;
            return self.skip_to(self.whole.through);
        };
        let TickHead { previous, time, .. } = record.head;
        self.skip_to(previous)?;
        self.position = Position { offset: record.end, time };
        self.ended = time >= self.wanted.through();
        let wanted = self.wanted.key_hashes_at(time);
        for (part, chunks) in record.parts().filter(|(part, _)| wanted.overlaps(part.range)) {
            if let Some((first, last)) = chunks.first().zip(chunks.last()) {
                source.hint(Hint::Prefetch, first.offset..last.offset + last.bytes);
            }
            self.runs.push_back(Run {
                spine: part.spine,
                key_hashes: wanted.intersection(&part.range.into()),
                chunks: chunks.iter().copied().collect(),
                last: true,
                stake: Span::new(part.range, previous, time),
            });
        }
        Ok(())
    }

    /// Passes over times for which the file has no record, which is a loss if any are wanted.
    fn skip_to(&mut self, time: Time) -> std::result::Result<(), Span> {
        let after = std::mem::replace(&mut self.position.time, time);
        if after >= time {
            return Ok(());
        }
        let skipped = Span::new(HashRange::ALL, after, time);
        if self.wanted.within(&skipped).is_empty() { Ok(()) } else { Err(skipped) }
    }

    fn next_of_snapshot(&mut self, source: &mut Source) -> Step {
        while self.prefetched_bytes < self.position.offset.saturating_add(PREFETCH_BYTES).min(source.bytes) {
            source.hint(Hint::Prefetch, self.prefetched_bytes..self.prefetched_bytes + ENTRY_BYTES);
            self.prefetched_bytes += ENTRY_BYTES;
        }
        let Some(record) = source.record(self.position.offset) else {
            self.ended = true;
            return Err(self.whole.clone());
        };
        let start = std::mem::replace(&mut self.position.offset, record.end);
        if start / PREFETCH_BYTES < record.end / PREFETCH_BYTES {
            source.hint(Hint::Evict, start.saturating_sub(2 * PREFETCH_BYTES)..start);
        }
        let key_hashes = self.wanted.key_hashes();
        match record.head {
            SnapshotHead::Begin { description: Description { since, through, .. }, .. } => {
                return Ok(Some(Entry::Snapshot { key_hashes, since, through }));
            }
            SnapshotHead::Page { spine, .. } if spine & VIEW_SPINE_BIT != 0 && !self.reads_views => {}
            SnapshotHead::Page { spine, last, .. } => {
                self.runs.push_back(Run {
                    spine,
                    key_hashes,
                    chunks: record.chunks.into(),
                    last,
                    stake: self.whole.clone(),
                });
            }
            SnapshotHead::End => self.ended = true,
        }
        Ok(None)
    }
}

/// The entries of one read. An error is the last of them. Its files stay on the disk until it is done with them.
pub struct Entries {
    store: Store,
    scans: VecDeque<Scan>,
    /// Of the first scan.
    source: Option<Source>,
}

impl Entries {
    pub(crate) fn new(store: Store, scans: VecDeque<Scan>) -> Self {
        Self { store, scans, source: None }
    }

    /// The time of the tick that the last entry is of, unless that came from a snapshot.
    pub fn tick(&self) -> Time {
        self.scans.front().map_or(Time::MIN, |scan| scan.position.time)
    }

    fn advance(&mut self) -> Result<Option<Entry>> {
        while let Some(scan) = self.scans.front_mut() {
            let source = match &mut self.source {
                Some(source) => source,
                closed => closed.insert(scan.open()?),
            };
            match scan.step(source) {
                Ok(Some(entry)) => return Ok(Some(entry)),
                Ok(None) => source.hint(Hint::Evict, 0..source.bytes),
                Err(lost) => {
                    self.store.change(|index| index.lose(scan.file.number, lost.clone()));
                    scan.remember_damage()?;
                    return Err(Error::Damaged(lost.damaged_in(&scan.file)));
                }
            }
            self.source = None;
            self.scans.pop_front();
        }
        Ok(None)
    }
}

impl Iterator for Entries {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        self.advance().inspect_err(|_| self.scans.clear()).transpose()
    }
}
