//! The store itself: the order in which disk and index change.
//!
//! The index claims data only after its sync, and a file is deleted only after the index has let go
//! of it. No I/O is done while the index is locked.
//!
//! The log's tail may hold ticks that never committed, and only the next generation can say. So the
//! store answers nobody who is in a later generation than the one it has entered.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use repr::{Generation, HashRange, HashRanges, Time};

use crate::chain::Snapshot;
use crate::compaction::Compaction;
use crate::cover::{Gap, Holding};
use crate::disk::{self, Hint};
use crate::error::{Damage, Error, Harm, Result, during};
use crate::folder::Folder;
use crate::index::{Index, Kind, Listing};
use crate::log::{self, Segment};
use crate::quota::Quota;
use crate::read::{Entries, Position, Scan};
use crate::record::RecordFile;
use crate::series;
use crate::snapshot::{self, Description, SnapshotHead, SnapshotId};
use crate::space::Usage;
use crate::span::Span;
use crate::survey::{self, Survey};
use crate::writer::SnapshotWriter;

/// Cheap to clone.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    directory: PathBuf,
    /// The segment that was last appended to. Locked before the index, and throughout an append or a cut.
    pub tail: Mutex<Option<Segment>>,
    index: Mutex<Index>,
    /// Locked before the index, and throughout a promotion.
    promoting: Mutex<()>,
    /// See [`Store::logged_bytes`].
    pub logged_bytes: AtomicU64,
    takeover_bytes: AtomicU64,
    /// The number of the file that the scrub is in, and how far. Locked before the index, and throughout a compaction.
    scrubbed: Mutex<(u64, Position)>,
    quota: Quota,
}

/// Files that have become needless. Dropping this deletes them, which can take seconds.
pub struct Replaced(Vec<Listing>);

impl Replaced {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Oldest first.
fn list_files(directory: &Path) -> Result<Vec<RecordFile>> {
    disk::create_directory(directory)?;
    // The last run may have named a snapshot and died before that was durable. It is about to be relied on.
    disk::sync_directory(directory)?;
    let paths = fs::read_dir(directory).and_then(|all| all.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = paths.map_err(during("list", directory))?;
    paths.sort();
    Ok(paths.into_iter().filter_map(RecordFile::existing).collect())
}

fn require_whole_reading(file: &RecordFile) -> Result<()> {
    file.take_read_failure().map_or(Ok(()), |failure| Err(during("read", &file.path())(failure)))
}

impl Store {
    /// Learns what `directory` holds from the heads of its records. Chunks are verified when they are
    /// read or scrubbed, and now in files where damage was found before. Damage is no error: see
    /// [`Store::take_damage`]. A read that fails is one, since a file that seems to hold nothing is deleted.
    pub fn open(directory: impl Into<PathBuf>) -> Result<Self> {
        let directory = directory.into();
        let files = list_files(&directory)?;
        Self::open_under(Quota::new(directory.clone()), directory, files, 1)
    }

    /// Opens the store of a node's folder, whose other files share any quota with it. Files that were copied in are set aside.
    pub fn open_in(folder: &Folder) -> Result<Self> {
        let directory = folder.tables()?;
        let files = series::keep_own(&directory, list_files(&directory)?)?;
        Self::open_under(Quota::new(folder.path().to_owned()), directory, files, survey::READERS)
    }

    fn open_under(quota: Quota, directory: PathBuf, files: Vec<RecordFile>, readers: usize) -> Result<Self> {
        let (mut index, mut reports) = (Index::default(), Vec::new());
        let mut listings = Vec::new();
        let files = Vec::from_iter(files.into_iter().map(Arc::new));
        let surveys = survey::of_all(&files, readers);
        for (file, survey) in files.into_iter().zip(surveys) {
            index.next_number = index.next_number.max(file.number.saturating_add(1));
            let path = file.path();
            let extension = path.extension().unwrap_or_default();
            let Some(Survey { listing, damage }) = survey else {
                file.set_discarded(extension == snapshot::DRAFT_EXTENSION);
                continue;
            };
            if extension == snapshot::PENDING_EXTENSION {
                // One that is not sound is made again.
                match listing.ok().filter(|listing| !listing.readable.is_empty() && !file.is_suspect()) {
                    Some(listing) => index.add_pending(listing),
                    None => file.set_discarded(true),
                }
                continue;
            }
            reports.extend(damage);
            match listing.and_then(|listing| require_whole_reading(&file).map(|()| listing)) {
                // It is left as it is, since it may be readable another time.
                Err(error) if error.blames_the_file() && !error.may_be_of_every_file() => {
                    tracing::warn!(%error);
                    let (key_hashes, after, through) = (HashRanges::all(), Time::MIN, Time::MAX);
                    reports.push(Damage { path, harm: Harm::Corrupt, key_hashes, after, through });
                }
                listing => listings.push(listing?),
            }
        }
        let segments = || listings.iter().filter(|listing| listing.kind == Kind::Segment);
        for Listing { origin, spans, .. } in segments() {
            spans.iter().for_each(|span| index.note_logging(origin.generation, span.clone()));
        }
        if let Some(Listing { file, .. }) = segments().max_by_key(|segment| segment.origin.generation) {
            // Likewise, it may have died between a write and its sync.
            let path = file.path();
            disk::sync(&File::open(&path).map_err(during("open", &path))?, &path)?;
        }
        reports.extend(log::distrust_overlaps(&mut listings));
        reports.into_iter().for_each(|damage| index.report(damage));
        let store = Self(Arc::new(Shared {
            directory,
            tail: Mutex::default(),
            index: Mutex::new(index),
            promoting: Mutex::default(),
            logged_bytes: AtomicU64::new(0),
            takeover_bytes: AtomicU64::new(0),
            scrubbed: Mutex::default(),
            quota,
        }));
        store.add_surveyed(listings).map(|()| store)
    }

    /// Lists the files found at a start, oldest first.
    fn add_surveyed(&self, listings: Vec<Listing>) -> Result<()> {
        let newest = listings.iter().map(|listing| listing.spans.through()).fold(Time(1), Time::max);
        for mut listing in listings {
            let suspect = listing.file.is_suspect().then(|| Scan::of_all(&listing, Position::default()));
            if listing.kind == Kind::Segment {
                self.0.index.lock().add_segment(listing);
            } else {
                if listing.spans.is_empty() {
                    // It no longer says what it is of, so it stays until everything has been saved afresh.
                    listing.spans.add(Span::new(HashRange::ALL, Time::MIN, newest));
                }
                self.verify_wider_than(&listing)?;
                self.0.index.lock().add_snapshot(listing);
            }
            if let Some(mut scan) = suspect {
                self.scrub_file(&mut scan, u64::MAX)?;
            }
        }
        let mut index = self.0.index.lock();
        index.breaks_between_segments().into_iter().for_each(|damage| index.report(damage));
        Ok(())
    }

    /// A sound snapshot must not give way to a wider one whose damage nobody has seen yet.
    fn verify_wider_than(&self, snapshot: &Listing) -> Result<()> {
        let whole = |wider: &Listing| Scan::of_all(wider, Position::default());
        let scans: Vec<_> = self.0.index.lock().wider_than(snapshot).map(whole).collect();
        scans.into_iter().try_for_each(|mut scan| self.scrub_file(&mut scan, u64::MAX).map(drop))
    }

    /// Until it has entered a generation, its files may be of another cluster.
    pub fn has_entered(&self) -> bool {
        self.0.index.lock().entered.is_some()
    }

    /// What the store has, for an asker in `generation`. The newest ticks may be yet to commit, so
    /// rely on this only through a time that is known to have committed by that generation.
    pub fn holdings(&self, generation: Generation) -> Result<Vec<Holding>> {
        let index = self.0.index.lock();
        index.require(generation).map(|()| index.holdings())
    }

    /// The updates in `range` with times in (`after`, `through`], where `through` had committed by
    /// `generation`. Snapshots and `forget` don't disturb a read that has begun.
    pub fn read(&self, generation: Generation, range: HashRange, after: Time, through: Time) -> Result<Entries> {
        let index = self.0.index.lock();
        index.require(generation)?;
        let holdings = index.holdings();
        let enough = holdings.iter().filter(|holding| holding.can_cut_at(after) && holding.can_cut_at(through));
        let missing = HashRanges::from(range).difference(&enough.map(|holding| holding.range).collect());
        if let Some(&range) = missing.ranges().first().filter(|_| after < through) {
            return Err(Gap { range, after, through }.into());
        }
        let asked = Span::new(range, after, through);
        let files = index.of_kind(Kind::Snapshot).chain(index.of_kind(Kind::Segment));
        let wanted = files.map(|listing| (listing, listing.readable.within(&asked)));
        let mut scans = Vec::from_iter(wanted.filter(|(_, spans)| !spans.is_empty()));
        // Ticks that were missed are in newer files than those that follow them.
        scans.sort_by_key(|(listing, spans)| (listing.kind == Kind::Segment).then(|| spans.through()));
        let scans = scans.into_iter().map(|(listing, spans)| Scan::new(listing, spans, Position::default()));
        Ok(Entries::new(self.clone(), scans.collect()))
    }

    /// How much has been appended since the store was opened, as a measure of the work of replaying it.
    pub fn logged_bytes(&self) -> u64 {
        self.0.logged_bytes.load(Relaxed)
    }

    /// Begins a snapshot, whose checkpoint must be a committed time.
    pub fn begin_snapshot(&self, description: Description) -> Result<SnapshotWriter> {
        let index = self.0.index.lock();
        let ((generation, _), stamp) = (index.witnessed(), index.lineage.at(description.through));
        drop(index);
        let mut writer = self.begin_copy(description.id)?;
        writer.record(SnapshotHead::Begin { generation, description }, stamp, &[])?;
        Ok(writer)
    }

    /// Begins a copy of another store's snapshot.
    pub fn begin_copy(&self, id: SnapshotId) -> Result<SnapshotWriter> {
        let number = self.0.index.lock().take_number();
        let file = RecordFile::name_with_marker(&self.0.directory, number, id.0, snapshot::PENDING_EXTENSION);
        SnapshotWriter::create(self.clone(), file)
    }

    /// Lets the pending snapshots of checkpoints up to `saved` replace the log and the snapshots that they cover.
    pub fn promote(&self, saved: Time) -> Result<Replaced> {
        let mut replaced = Replaced(Vec::new());
        let _promoting = self.0.promoting.lock();
        let is_due = |listing: &&Listing| listing.spans.through() <= saved;
        let whole = |listing: &Listing| Scan::of_all(listing, Position::default());
        let overtaken = Vec::from_iter(self.0.index.lock().overtaken().filter(is_due).map(whole));
        for mut scan in overtaken {
            self.scrub_file(&mut scan, u64::MAX)?;
            replaced.0.extend(self.0.index.lock().collect());
        }
        let due = Vec::from_iter(self.0.index.lock().pending.values().filter(is_due).map(|it| it.file.clone()));
        if due.is_empty() {
            return Ok(replaced);
        }
        for file in &due {
            match file.set_extension(snapshot::EXTENSION) {
                // One that has vanished must not keep the others pending for ever.
                Err(Error::Io { source, .. }) if source.kind() == std::io::ErrorKind::NotFound => {
                    self.change(|index| index.pending.remove(&file.number));
                }
                outcome => outcome?,
            }
        }
        if !host::is_planted(host::Bug::EarlyDeletion) {
            disk::sync_directory(&self.0.directory)?;
        }
        for file in due {
            let Some(listing) = self.0.index.lock().pending.get(&file.number).cloned() else { continue };
            self.verify_wider_than(&listing)?;
            let mut index = self.0.index.lock();
            if let Some(listing) = index.pending.remove(&file.number) {
                index.add_snapshot(listing);
            }
            replaced.0.extend(index.collect());
        }
        Ok(replaced)
    }

    /// The base that has all of `range`, and the increments that follow it without a break. Damaged ones are left out.
    pub fn chain(&self, range: HashRange) -> Vec<Snapshot> {
        self.0.index.lock().chain(range).into_iter().filter_map(|listing| Snapshot::of(self, listing)).collect()
    }

    /// About how much a new base of `range` would free, once the log is compacted.
    pub fn replaceable_bytes(&self, range: HashRange) -> u64 {
        let index = self.0.index.lock();
        index.chain(range).iter().map(|snapshot| snapshot.bytes).sum::<u64>() + index.log_bytes_of(range)
    }

    /// The pending snapshot of all of `range` for the checkpoint `through`.
    pub fn pending(&self, range: HashRange, through: Time) -> Option<Snapshot> {
        let index = self.0.index.lock();
        let is_it = |listing: &&Listing| listing.spans.through() == through && listing.spans.covers(range);
        Snapshot::of(self, index.pending.values().rfind(is_it)?)
    }

    /// Gives up the pending snapshots of `key_hashes`, and any that have been begun, since a sync can't be called back.
    /// It never blocks, since it leaves deleting them to the caller.
    pub fn discard_pending(&self, key_hashes: &HashRanges) -> Replaced {
        let mut index = self.0.index.lock();
        index.give_up_pending(key_hashes);
        Replaced(index.collect())
    }

    /// Gives up all that is held of `key_hashes`, unless the store has left `generation`, which made them
    /// needless. What shares a file with other data is back after a restart.
    pub fn forget(&self, generation: Generation, key_hashes: &HashRanges) {
        let everything = Span::new(key_hashes.clone(), Time::MIN, Time::MAX);
        self.change(|index| {
            if index.is_in(generation) {
                let listings = index.files.values_mut().chain(index.pending.values_mut());
                listings.for_each(|listing| listing.release(&everything));
            }
        });
    }

    /// Rewrites the log's segments up to the checkpoint `saved` without what they no longer need to hold, as far as the disk has
    /// room for that. It stops if the store has left `generation`, by which that checkpoint had committed.
    pub fn compact_log(&self, generation: Generation, saved: Time) -> Result<()> {
        let mut scrubbed = self.0.scrubbed.lock();
        while let Some(segment) = self.take_segment_to_compact(generation, saved) {
            let number = segment.file.number;
            let Some(compaction) = Compaction::plan(&segment, self.usage()?)? else { continue };
            if !self.usage()?.fits_replacement(compaction.kept_bytes) {
                self.0.index.lock().files.entry(number).and_modify(|listing| listing.has_garbage = true);
                break;
            }
            let draft = compaction.write().inspect_err(|error| self.note_failure(error))?;
            let file = Arc::new(segment.file.replace_by(&draft.path)?);
            tracing::debug!(number, from_bytes = segment.bytes, to_bytes = draft.bytes, "compacted a log segment");
            // If it is no longer listed, the old file is discarded, and takes the new one with it.
            if let Some(listing) = self.0.index.lock().files.get_mut(&number) {
                listing.file = file;
                listing.bytes = draft.bytes;
            }
            if scrubbed.0 == number {
                scrubbed.1 = Position::default();
            }
        }
        Ok(())
    }

    fn take_segment_to_compact(&self, generation: Generation, saved: Time) -> Option<Listing> {
        let mut index = Some(self.0.index.lock()).filter(|index| index.is_in(generation))?;
        let segment = index.segment_to_compact(saved)?;
        segment.has_garbage = false;
        Some(segment.clone())
    }

    /// The latest generation that the store has seen, and a time that it knows to have committed.
    pub fn witnessed(&self) -> (Generation, Time) {
        self.0.index.lock().witnessed()
    }

    /// Verifies about `budget_bytes` more of the files, and returns whether that ended a pass over
    /// all of them. Damage leaves the holdings, and is listed by [`Store::take_damage`].
    pub fn scrub(&self, mut budget_bytes: u64) -> Result<bool> {
        let mut scrubbed = self.0.scrubbed.lock();
        while budget_bytes > 0 {
            let (number, position) = *scrubbed;
            let next = self.0.index.lock().first_from(number).map(|(&found, listing)| {
                Scan::of_all(listing, if found == number { position } else { Position::default() })
                    .without_prefetching()
            });
            let Some(mut scan) = next else {
                *scrubbed = Default::default();
                return Ok(true);
            };
            let start = scan.position.offset;
            let next_file = (scan.file.number + 1, Position::default());
            let ended = self.scrub_file(&mut scan, start.saturating_add(budget_bytes));
            let ended = ended.inspect_err(|_| *scrubbed = next_file)?;
            budget_bytes = budget_bytes.saturating_sub(scan.position.offset - start);
            *scrubbed = if ended { next_file } else { (scan.file.number, scan.position) };
        }
        Ok(false)
    }

    /// Verifies records until one ends at `stop` or later, and returns whether the file ended first.
    fn scrub_file(&self, scan: &mut Scan, stop: u64) -> Result<bool> {
        let (mut source, start) = (scan.open()?, scan.position.offset);
        let mut ended = false;
        while !ended && (scan.position.offset < stop || !scan.is_between_records()) {
            match scan.step(&mut source) {
                Ok(entry) => ended = entry.is_none(),
                Err(lost) => self.0.index.lock().lose(scan.file.number, lost),
            }
        }
        // So that the next pass, too, reads the disk and not the cache.
        source.hint(Hint::Evict, if ended { 0..source.bytes } else { start..scan.position.offset });
        scan.remember_damage().map(|()| ended)
    }

    /// Reads again the damaged files in which a read has failed, and takes what is sound back into the holdings.
    pub fn retry_failed_reads(&self) {
        let has_failed = |listing: &&Listing| listing.is_damaged && listing.file.take_read_failure().is_some();
        let failed = Vec::from_iter(self.0.index.lock().files.values().filter(has_failed).cloned());
        for listing in failed {
            let mut scan = Scan::of_all(&listing, Position::default());
            let Ok(mut source) = scan.open() else { continue };
            let mut losses = Vec::new();
            while let Some(step) = scan.step(&mut source).transpose() {
                losses.extend(step.err());
            }
            let _promoting = self.0.promoting.lock();
            if listing.kind == Kind::Segment || losses.is_empty() {
                if listing.kind == Kind::Snapshot
                    && let Err(error) = self.verify_wider_than(&listing)
                {
                    tracing::warn!(%error, "a wider snapshot is left to the scrub");
                }
                self.change(|index| index.regain(&listing, &losses));
            }
        }
    }

    /// The damage found since this was last called, by opening, reading or scrubbing.
    pub fn take_damage(&self) -> Vec<Damage> {
        std::mem::take(&mut self.0.index.lock().reports)
    }

    /// See [`Usage::takeover_bytes`].
    pub fn keep_room_for_takeover(&self, bytes: u64) {
        self.0.takeover_bytes.store(bytes, Relaxed);
    }

    pub fn usage(&self) -> Result<Usage> {
        let mut usage = self.0.quota.narrow(self.usage_of_file_system()?);
        if usage.is_short() {
            usage.baseless_log_bytes = self.0.index.lock().baseless_log_bytes().min(usage.log_bytes);
        }
        Ok(usage)
    }

    /// Measures the disk's quota again, if that is due. `is_stalled` if no tick has come for a while.
    pub fn review_quota(&self, is_stalled: bool) -> Result<()> {
        let usage = self.usage_of_file_system()?;
        if let Some(bytes) = self.0.quota.bytes_to_measure(usage) {
            // A tick must not find the room taken.
            let _tail = self.0.tail.lock();
            self.0.quota.measure(bytes);
        } else if is_stalled {
            // If it was the consensus log that met the quota, no tick comes to meet it here.
            self.0.quota.check(usage);
        }
        Ok(())
    }

    pub(crate) fn note_failure(&self, error: &Error) {
        self.0.quota.note_failure(error);
    }

    fn usage_of_file_system(&self) -> Result<Usage> {
        let (free_bytes, capacity_bytes) = disk::space_bytes(&self.0.directory)?;
        let index = self.0.index.lock();
        let [log_bytes, snapshot_bytes] = [Kind::Segment, Kind::Snapshot].map(|kind| index.bytes(kind));
        let snapshot_bytes = snapshot_bytes + index.pending.values().map(|listing| listing.bytes).sum::<u64>();
        let takeover_bytes = self.0.takeover_bytes.load(Relaxed);
        Ok(Usage { log_bytes, baseless_log_bytes: 0, snapshot_bytes, free_bytes, capacity_bytes, takeover_bytes })
    }

    pub(crate) fn directory(&self) -> &Path {
        &self.0.directory
    }

    pub(crate) fn index(&self) -> parking_lot::MutexGuard<'_, Index> {
        self.0.index.lock()
    }

    /// Changes the index, then deletes the files that are no longer needed.
    pub(crate) fn change<T>(&self, change: impl FnOnce(&mut Index) -> T) -> T {
        let mut index = self.0.index.lock();
        let result = change(&mut index);
        let needless = index.collect();
        drop(index);
        drop(needless);
        result
    }
}
