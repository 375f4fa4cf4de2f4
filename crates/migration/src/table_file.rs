//! A segment of the tables' log, with a record for each tick, or a snapshot of one shard.
//!
//! A file claims to hold only what has been verified: its undamaged ticks, or all of a snapshot or none.

use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use dataflow::SpineId;
use repr::{Generation, HashRange, HashRanges, RelationId, Time};
use serde::Deserialize;
use store::record::{Extent, Record, RecordFile, Source};
use store::{Extract, Holding};

use crate::ledger::Ledger;

pub type Holdings = Vec<Holding>;

pub struct TableFile {
    file: RecordFile,
    /// Empty unless it is a segment.
    ticks: Vec<LoggedTick>,
    /// Set if it is a snapshot, and undamaged.
    snapshot: Option<SnapshotDescription>,
    /// A crash may leave a segment so, with nothing lost.
    pub is_damaged: bool,
}

struct LoggedTick {
    offset: u64,
    head: TickSpan,
    /// Whether it has changed a table of the users.
    has_rows: bool,
}

type TickHead = (TickSpan, Vec<TickPart>);

#[derive(Deserialize)]
struct TickSpan {
    generation: Generation,
    /// The generation's start.
    committed: Time,
    previous: Time,
    time: Time,
    /// The key hashes of which the record has all the tick's updates.
    held: HashRanges,
}

/// One sorted batch of a tick.
#[derive(Deserialize)]
struct TickPart {
    range: HashRange,
    spine: SpineId,
    chunks: usize,
}

#[derive(Deserialize)]
enum SnapshotRecord {
    Begin(SnapshotDescription),
    Chunks { spine: SpineId, ends_batch: bool },
    End,
}

#[derive(Deserialize)]
struct SnapshotDescription {
    generation: Generation,
    range: HashRange,
    _since: Vec<(u64, Time)>,
    through: Time,
}

impl TableFile {
    /// Reads all of it. Gives `None` if it is neither a segment nor a snapshot.
    pub fn survey(path: PathBuf) -> Result<Option<Self>> {
        let survey = match path.extension().and_then(|extension| extension.to_str()) {
            Some("log") => Self::survey_segment,
            Some("snapshot") => Self::survey_snapshot,
            _ => return Ok(None),
        };
        let Some(file) = RecordFile::existing(path) else { return Ok(None) };
        let mut source = file.open()?;
        let mut surveyed = Self { file, ticks: Vec::new(), snapshot: None, is_damaged: false };
        survey(&mut surveyed, &mut source);
        Ok(Some(surveyed))
    }

    fn survey_segment(&mut self, source: &mut Source) {
        let mut end = 0;
        while let Some((offset, record)) = source.find_record::<TickHead>(end) {
            let is_sound = read_chunks(source, &record.chunks).is_some();
            self.is_damaged |= offset != end || !is_sound;
            end = record.end;
            if is_sound {
                let (head, parts) = record.head;
                let has_rows = parts.iter().any(|part| part.spine.table().0 >= RelationId::FIRST.0);
                self.ticks.push(LoggedTick { offset, head, has_rows });
            }
        }
        self.is_damaged |= end != source.bytes;
    }

    fn survey_snapshot(&mut self, source: &mut Source) {
        let mut description = None;
        let mut offset = 0;
        while let Some(record) = source.record(offset)
            && read_chunks(source, &record.chunks).is_some()
        {
            offset = record.end;
            match record.head {
                SnapshotRecord::Begin(begun) => description = Some(begun),
                SnapshotRecord::Chunks { .. } => {}
                SnapshotRecord::End => self.snapshot = description.take(),
            }
        }
        self.is_damaged = self.snapshot.is_none();
    }

    pub fn path(&self) -> PathBuf {
        self.file.path()
    }

    /// The one that it was written in.
    pub fn generation(&self) -> Generation {
        let of_snapshot = self.snapshot.as_ref().map(|snapshot| snapshot.generation);
        of_snapshot.or(self.ticks.first().map(|tick| tick.head.generation)).unwrap_or_default()
    }

    /// A time that had committed when it was written.
    pub fn committed(&self) -> Time {
        let of_snapshot = self.snapshot.as_ref().map(|snapshot| snapshot.through);
        of_snapshot.or(self.ticks.first().map(|tick| tick.head.committed)).unwrap_or_default()
    }

    /// Those of its ticks that were open in the last generation, each with whether it has rows.
    pub fn uncommitted_times(&self, ledger: &Ledger) -> impl Iterator<Item = (Time, bool)> {
        let latest = self.ticks.iter().filter(|tick| tick.head.generation == ledger.generation);
        latest.map(|tick| (tick.head.time, tick.has_rows)).filter(|&(time, _)| time > ledger.committed)
    }

    /// What it has of the ticks that committed.
    pub fn holdings(&self, ledger: &Ledger) -> Holdings {
        if let Some(SnapshotDescription { range, through, .. }) = self.snapshot {
            return vec![Holding { range, after: Time::MIN, through, snapshot: through }];
        }
        let heads = self.ticks.iter().map(|tick| &tick.head);
        let committed = Vec::from_iter(heads.filter(|head| ledger.has_committed(head.generation, head.time)));
        let mut holdings = Vec::new();
        for run in committed.chunk_by(|earlier, later| earlier.time == later.previous && earlier.held == later.held) {
            let after = run[0].previous;
            let through = run[run.len() - 1].time;
            let ranges = run[0].held.ranges().iter();
            holdings.extend(ranges.map(|&range| Holding { range, after, through, snapshot: Time::MIN }));
        }
        holdings
    }

    /// Gives `add` the chunks of each sorted batch that `extract` has a part of.
    pub fn read(&self, extract: Extract, mut add: impl FnMut(SpineId, Vec<Bytes>) -> Result<()>) -> Result<()> {
        let mut source = self.file.open()?;
        let batches = match self.snapshot {
            Some(_) => snapshot_batches(&mut source),
            None => self.tick_batches(&mut source, extract),
        };
        let batches = batches.context("it has changed since it was verified, or the disk fails");
        let added = batches.and_then(|all| all.into_iter().try_for_each(|(spine, chunks)| add(spine, chunks)));
        added.with_context(|| format!("cannot read {}", self.path().display()))
    }

    fn tick_batches(&self, source: &mut Source, extract: Extract) -> Option<Vec<(SpineId, Vec<Bytes>)>> {
        let mut batches = Vec::new();
        let is_wanted = |tick: &&LoggedTick| extract.after < tick.head.time && tick.head.time <= extract.through;
        for tick in self.ticks.iter().filter(is_wanted) {
            let Record { head: (_, parts), chunks, .. } = source.record::<TickHead>(tick.offset)?;
            let mut rest = &chunks[..];
            for part in parts {
                let extents = rest.split_off(..part.chunks)?;
                if part.range.overlaps(extract.range) {
                    batches.push((part.spine, read_chunks(source, extents)?));
                }
            }
        }
        Some(batches)
    }
}

fn snapshot_batches(source: &mut Source) -> Option<Vec<(SpineId, Vec<Bytes>)>> {
    let mut batches = Vec::new();
    let mut chunks = Vec::new();
    let mut offset = 0;
    loop {
        let record = source.record(offset)?;
        offset = record.end;
        chunks.extend(read_chunks(source, &record.chunks)?);
        match record.head {
            SnapshotRecord::Chunks { spine, ends_batch: true } => batches.push((spine, std::mem::take(&mut chunks))),
            SnapshotRecord::End => return Some(batches),
            _ => {}
        }
    }
}

fn read_chunks(source: &mut Source, extents: &[Extent]) -> Option<Vec<Bytes>> {
    extents.iter().map(|&extent| source.chunk(extent)).collect()
}
