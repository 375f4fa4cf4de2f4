//! Rewrites a log segment without the parts that snapshots have replaced.
//!
//! All of a node's shards share its segments, so one that gets no snapshot would keep the ticks of all. The rewritten segment has
//! every tick that the index still claims from the old one. It is synced, and then takes the old one's name, so a crash leaves
//! exactly one of the two.

use std::fs;
use std::path::PathBuf;

use crate::disk::{self, Hint};
use crate::error::{Error, Result};
use crate::index::Listing;
use crate::log::TickHead;
use crate::record::{Record, RecordFile, Source};
use crate::space::Usage;
use crate::span::Span;

/// A rewrite must free the segment's size divided by this, which bounds how often a byte is copied.
const MIN_FREED_SHARE: u64 = 8;
/// Where bases fit only one at a time, the log of one shard must be worth it.
const MIN_FREED_SHARE_IF_STUCK: u64 = 256;

/// What is to be kept of one segment.
pub(crate) struct Compaction<'a> {
    segment: &'a Listing,
    source: Source,
    records: Vec<Record<TickHead>>,
    /// About the size of the rewritten segment.
    pub kept_bytes: u64,
}

/// A rewritten segment that is synced, and is not in the old one's place yet. Dropping it deletes it.
pub(crate) struct Draft {
    pub path: PathBuf,
    pub bytes: u64,
}

impl<'a> Compaction<'a> {
    /// Reads the heads. `None` if too little would be freed, or if a tick is missing, which is for the scrub to report.
    pub fn plan(segment: &'a Listing, usage: Usage) -> Result<Option<Self>> {
        let mut source = segment.file.open()?;
        let mut unseen = segment.spans.clone();
        let mut records = Vec::new();
        let mut freed_bytes = 0;
        let mut offset = 0;
        while let Some(record) = source.record::<TickHead>(offset).filter(|record| record.end <= segment.bytes) {
            let TickHead { previous, time, .. } = record.head;
            let kept = record.within(&segment.spans.key_hashes_at(time));
            if kept.head.held.is_empty() {
                freed_bytes += record.end - offset;
            } else {
                freed_bytes += chunk_bytes(&record) - chunk_bytes(&kept);
                unseen.remove(&Span::new(kept.head.held.clone(), previous, time));
                records.push(kept);
            }
            offset = record.end;
        }
        let share = if usage.is_stuck() { MIN_FREED_SHARE_IF_STUCK } else { MIN_FREED_SHARE };
        let is_worthwhile = unseen.is_empty() && freed_bytes > segment.bytes / share;
        Ok(is_worthwhile.then_some(Self { segment, source, records, kept_bytes: segment.bytes - freed_bytes }))
    }

    /// Each chunk is verified before it gets a new checksum.
    pub fn write(mut self) -> Result<Draft> {
        let file: &RecordFile = &self.segment.file;
        let mut draft = Draft { path: file.path().with_extension(crate::snapshot::DRAFT_EXTENSION), bytes: 0 };
        let handle = disk::create(&draft.path)?;
        for Record { head, stamp, chunks, .. } in self.records {
            let damaged = || Error::Damaged(Span::new(head.held.clone(), head.previous, head.time).damaged_in(file));
            let chunks: Option<Vec<_>> = chunks.iter().map(|&extent| self.source.chunk(extent)).collect();
            let chunks = chunks.ok_or_else(damaged)?;
            draft.bytes = file.append(&handle, draft.bytes, &head, stamp, &Vec::from_iter(&chunks))?;
        }
        disk::sync(&handle, &draft.path)?;
        let _ = disk::hint(&handle, Hint::Evict, 0..draft.bytes);
        Ok(draft)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

fn chunk_bytes(record: &Record<TickHead>) -> u64 {
    record.chunks.iter().map(|chunk| chunk.bytes).sum()
}
