//! The log: one record and one sync a tick, in segments.
//!
//! A segment is appended to by one run of the process, in one generation, and never after a failure or
//! once damage is known. So only its last record can be torn, and ticks that never committed can only be
//! at its end. Each record names the tick before it, so a reader notices any that is missing.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;

use bytes::Bytes;
use repr::{Generation, HashRange, HashRanges, Stamp, Time};
use serde::{Deserialize, Serialize};

use crate::disk::{self, Hint};
use crate::error::{Damage, Harm, Result};
use crate::index::{Kind, Listing, Origin};
use crate::record::{Extent, Record, RecordFile};
use crate::span::{Span, Spans};

pub(crate) const EXTENSION: &str = "log";
/// Synced bytes leave the page cache in steps of this size.
const EVICT_BYTES: u64 = 2 << 20;

/// All that one node saves of one tick.
#[derive(Clone, Debug)]
pub struct TickRecord {
    pub generation: Generation,
    /// The tick before this one, or the generation's start.
    pub previous: Time,
    pub time: Time,
    /// The key hashes for which `parts` are all of this tick's updates.
    pub held: HashRanges,
    pub parts: Vec<Part>,
}

/// One sorted batch of one spine, all within `range`. Damage to its bytes costs only that range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub range: HashRange,
    /// Which of which table's spines. The store only gives the number back.
    pub spine: u64,
    pub batch: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TickHead {
    origin: Origin,
    pub previous: Time,
    pub time: Time,
    pub held: HashRanges,
    parts: Vec<PartHead>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PartHead {
    pub range: HashRange,
    pub spine: u64,
    chunks: usize,
}

impl Record<TickHead> {
    pub fn parts(&self) -> impl Iterator<Item = (&PartHead, &[Extent])> {
        let mut rest = &self.chunks[..];
        self.head.parts.iter().map_while(move |part| Some((part, rest.split_off(..part.chunks)?)))
    }

    /// The same tick, had the node held no more than `key_hashes`. Its chunks stay where they are.
    pub fn within(&self, key_hashes: &HashRanges) -> Self {
        let held = self.head.held.intersection(key_hashes);
        let (parts, chunks): (Vec<PartHead>, Vec<_>) =
            self.parts().filter(|(part, _)| held.overlaps(part.range)).unzip();
        Self { head: TickHead { held, parts, ..self.head }, chunks: chunks.concat(), ..*self }
    }
}

/// The segment that is being appended to.
pub(crate) struct Segment {
    pub file: Arc<RecordFile>,
    handle: File,
    /// All of which are synced.
    pub bytes: u64,
}

impl Segment {
    pub fn create(file: RecordFile) -> Result<Self> {
        file.set_discarded(true);
        let handle = disk::create(&file.path())?;
        disk::sync_entry(&file.path())?;
        file.set_discarded(false);
        Ok(Self { file: Arc::new(file), handle, bytes: 0 })
    }

    /// Writes and syncs. A failure consumes the segment, so it can't be tried again.
    pub fn append(mut self, origin: Origin, stamp: Option<Stamp>, records: &[TickRecord]) -> Result<Self> {
        let write = |bytes, record| write(&self.file, &self.handle, bytes, origin, stamp, record);
        let written = records.iter().try_fold(self.bytes, write);
        let skips_sync = records.len() > 1 && crate::is_planted(host::Bug::UnsyncedGroup);
        let sync = || if skips_sync { Ok(()) } else { disk::sync(&self.handle, &self.file.path()) };
        let end = written.and_then(|end| sync().map(|()| end)).inspect_err(|_| {
            // The page cache may hold what the disk does not, and a restart must not find it there.
            let _ = self.handle.set_len(self.bytes);
        })?;
        let [from, to] = [self.bytes, end].map(|offset| offset - offset % EVICT_BYTES);
        let _ = disk::hint(&self.handle, Hint::Evict, from..to);
        self.bytes = end;
        Ok(self)
    }

    /// Frees the room of the last records, which are void, and began at `bytes`.
    pub fn cut_back(self, bytes: u64) {
        // Not by its name, which a compaction may have given to another file.
        if let Err(error) = disk::set_length(&self.handle, bytes) {
            tracing::warn!(%error, "a void tick stays in a log segment");
        }
    }
}

impl TickRecord {
    pub fn chunk_bytes(&self) -> u64 {
        self.parts.iter().flat_map(|part| &part.batch).map(|chunk| chunk.len() as u64).sum()
    }
}

/// Adds a tick to a segment that is `bytes` long, without syncing it, and returns the new length.
pub(crate) fn write(
    file: &RecordFile,
    handle: &File,
    bytes: u64,
    origin: Origin,
    stamp: Option<Stamp>,
    record: &TickRecord,
) -> Result<u64> {
    let &TickRecord { previous, time, ref held, ref parts, .. } = record;
    let chunks: Vec<_> = parts.iter().flat_map(|part| &part.batch).collect();
    let parts = parts.iter().map(|part| PartHead { range: part.range, spine: part.spine, chunks: part.batch.len() });
    let head = TickHead { origin, previous, time, held: held.clone(), parts: parts.collect() };
    file.append(handle, bytes, &head, stamp, &chunks)
}

/// Lists a segment from its heads. Only the last record's chunks are verified. Those that were to be synced with it may be
/// torn as well, and are then found as any damage is. None of them was reported as saved, so none has committed.
pub(crate) fn survey(file: Arc<RecordFile>, reports: &mut Vec<Damage>) -> Result<Listing> {
    let mut source = file.open()?;
    let mut listing = Listing::empty(file, Kind::Segment, Origin::default());
    listing.bytes = source.bytes;
    let (mut offset, mut last) = (0, None::<Record<TickHead>>);
    let time_of = |last: &Option<Record<TickHead>>| last.as_ref().map_or(Time::MIN, |record| record.head.time);
    while let Some((start, record)) = source.find_record::<TickHead>(offset) {
        let TickHead { origin, previous, time, ref held, .. } = record.head;
        if start > offset {
            reports.push(listing.damage(Harm::Corrupt, Span::new(held.clone(), time_of(&last), previous)));
        }
        (listing.origin, listing.stamp) = (origin, record.stamp);
        listing.ticks += 1;
        listing.add(Span::new(held.clone(), previous, time));
        offset = record.end;
        last = Some(record);
    }
    if offset < source.bytes {
        reports.push(listing.damage(Harm::TornTail, Span::new(HashRanges::all(), time_of(&last), Time::MAX)));
    } else if let Some(record) = last {
        let torn = record.parts().filter(|(_, chunks)| chunks.iter().any(|&chunk| source.chunk(chunk).is_none()));
        let torn: HashRanges = torn.map(|(part, _)| part.range).collect();
        if !torn.is_empty() {
            let lost = Span::new(torn, record.head.previous, record.head.time);
            listing.readable.remove(&lost);
            reports.push(listing.damage(Harm::TornTail, lost));
        }
    }
    Ok(listing)
}

/// A store logs each tick of a generation once. If two segments hold one, either may have been copied in, so it is read from neither.
pub(crate) fn distrust_overlaps(listings: &mut [Listing]) -> Vec<Damage> {
    let mut segments = Vec::from_iter(listings.iter_mut().filter(|listing| listing.kind == Kind::Segment));
    let (mut logged, mut twice) = (BTreeMap::<Generation, Spans>::new(), Vec::new());
    for segment in &segments {
        let generation = segment.origin.generation;
        let logged = logged.entry(generation).or_default();
        for span in segment.readable.iter() {
            twice.extend(logged.within(span).iter().map(|both| (generation, both.clone())));
            logged.add(span.clone());
        }
    }
    let mut reports = Vec::new();
    for (generation, span) in twice {
        for segment in &mut segments {
            if segment.origin.generation == generation && !segment.readable.within(&span).is_empty() {
                segment.readable.remove(&span);
                reports.push(segment.damage(Harm::Corrupt, span.clone()));
            }
        }
    }
    reports
}

/// Cuts off the ticks later than `end`, and returns the segment's new length.
pub(crate) fn void_after(file: &RecordFile, end: Time) -> Result<u64> {
    let (mut source, mut offset) = (file.open()?, 0);
    while let Some((start, record)) = source.find_record::<TickHead>(offset) {
        if record.head.time > end {
            return disk::truncate(&file.path(), start).map(|()| start);
        }
        offset = record.end;
    }
    Ok(source.bytes)
}
