//! What each file is good for, in memory. No I/O happens here.
//!
//! The readable spans of different files never overlap: a snapshot takes over its key hashes and times from
//! every other file. A file goes when nothing is left of its spans. Damage does not take from those
//! spans, so what is left of a damaged file stays until its data is safe elsewhere.

use std::collections::BTreeMap;
use std::sync::Arc;

use repr::{Generation, HashRange, HashRanges, Lineage, Stamp, Time};
use serde::{Deserialize, Serialize};

use crate::cover::{Holding, cut};
use crate::error::{Damage, Error, Harm, Result};
use crate::record::RecordFile;
use crate::snapshot::Contents;
use crate::span::{Span, Spans};

/// Beyond this, damage is still taken out of the holdings but no longer listed.
const MAX_REPORTS: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Segment,
    Snapshot,
}

/// What was known when a file was written. A segment holds ticks of only that generation.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub generation: Generation,
    pub committed: Time,
}

/// One file, as far as it is known.
#[derive(Clone)]
pub(crate) struct Listing {
    pub file: Arc<RecordFile>,
    pub kind: Kind,
    /// It has no other key hashes. Most questions are about one shard, and need look at nothing else of most files.
    pub bounds: HashRange,
    pub origin: Origin,
    pub stamp: Option<Stamp>,
    pub bytes: u64,
    pub ticks: u64,
    /// What the file is kept for.
    pub spans: Spans,
    /// Those spans, less what is known to be damaged.
    pub readable: Spans,
    /// Whether a read has found any of it lost. The file may even be gone, so nothing more is entrusted to it.
    pub is_damaged: bool,
    /// Whether some of it has been released since it was last considered for compaction.
    pub has_garbage: bool,
    /// Of a segment whose later ticks are void, and are yet to be cut off.
    pub void_after: Option<Time>,
    /// Of a snapshot whose beginning could be read.
    pub contents: Option<Arc<Contents>>,
}

impl Listing {
    pub fn empty(file: Arc<RecordFile>, kind: Kind, origin: Origin) -> Self {
        Self {
            file,
            kind,
            bounds: HashRange::ALL,
            origin,
            stamp: None,
            bytes: 0,
            ticks: 0,
            spans: Spans::default(),
            readable: Spans::default(),
            is_damaged: false,
            has_garbage: false,
            void_after: None,
            contents: None,
        }
    }

    pub fn add(&mut self, span: Span) {
        self.spans.add(span.clone());
        self.readable.add(span);
    }

    /// Whether nothing of it is known to be lost. What a start finds torn or doubled does not count as damage.
    fn is_sound(&self) -> bool {
        let mut lost = self.spans.clone();
        self.readable.iter().for_each(|span| lost.remove(span));
        !self.is_damaged && lost.is_empty()
    }

    /// Whether each key hash of `range` can be read at some time.
    pub fn covers(&self, range: HashRange) -> bool {
        self.bounds.first <= range.first && range.last <= self.bounds.last && self.readable.covers(range)
    }

    pub fn release(&mut self, span: &Span) {
        if !span.key_hashes.overlaps(self.bounds) {
            return;
        }
        self.has_garbage |= self.spans.meets(span);
        self.spans.remove(span);
        self.readable.remove(span);
    }

    pub fn damage(&self, harm: Harm, span: Span) -> Damage {
        Damage { harm, ..span.damaged_in(&self.file) }
    }

    /// Whether it can't have been written in the history that `lineage` and the generations' ends describe.
    pub fn is_foreign(&self, lineage: &Lineage, ended_at: impl Fn(Generation) -> Time) -> bool {
        let Origin { generation, committed } = self.origin;
        // A file with no sound head names no generation, and is not read.
        let Some(before) = generation.0.checked_sub(1).map(Generation) else { return false };
        let start = if before == Generation(0) { Time::MIN } else { ended_at(before) };
        let end = ended_at(generation);
        let time = match self.kind {
            Kind::Segment if committed != start => return true,
            // All its ticks are void.
            Kind::Segment if end == start => return false,
            Kind::Segment => end,
            Kind::Snapshot if committed > end => return true,
            Kind::Snapshot => committed,
        };
        self.stamp != lineage.at(time)
    }

    /// For a snapshot, the times that it was written for. They can be read only all together.
    fn times(&self) -> (Time, Time) {
        let span = self.contents.as_ref().map(|contents| contents.description.span());
        span.map_or((Time::MIN, self.spans.through()), |span| (span.after, span.through))
    }
}

#[derive(Default)]
pub(crate) struct Index {
    /// By their numbers, which is oldest first.
    pub files: BTreeMap<u64, Listing>,
    /// Snapshots that are synced and replace nothing yet, by their numbers. Nothing is claimed for them.
    pub pending: BTreeMap<u64, Listing>,
    /// Key hashes whose snapshots are given up if they were begun before the file with that number. None is in two entries.
    given_up: Vec<(HashRanges, u64)>,
    /// Until one is entered, the log's tail may hold ticks that never committed.
    pub entered: Option<Origin>,
    /// As of the generation that is entered.
    pub lineage: Lineage,
    /// The segment that is being appended to.
    pub active: Option<u64>,
    /// The time of the last append that was tried in this generation, whether or not it succeeded.
    pub last_appended: Time,
    pub next_number: u64,
    pub reports: Vec<Damage>,
    /// Every tick that a segment was found with or has been given since, whether or not it is still claimed.
    logged: BTreeMap<Generation, Spans>,
}

impl Index {
    pub fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    pub fn note_logging(&mut self, generation: Generation, span: Span) {
        self.logged.entry(generation).or_default().add(span);
    }

    pub fn may_have_logged(&self, generation: Generation, span: &Span) -> bool {
        self.logged.get(&generation).is_some_and(|logged| logged.meets(span))
    }

    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = &Listing> {
        self.files.values().filter(move |listing| listing.kind == kind)
    }

    pub fn bytes(&self, kind: Kind) -> u64 {
        self.of_kind(kind).map(|listing| listing.bytes).sum()
    }

    pub fn key_hashes_with_bases(&self) -> HashRanges {
        let is_base = |listing: &&Listing| listing.contents.as_ref().is_some_and(|it| it.description.parent.is_none());
        let bases = self.of_kind(Kind::Snapshot).filter(is_base);
        bases.flat_map(|base| Vec::from(base.readable.key_hashes())).collect()
    }

    /// The key hashes whose log goes on from a base and its increments, without a break.
    fn key_hashes_logged_after_chains(&self) -> HashRanges {
        let spans = |kind| self.of_kind(kind).flat_map(|listing| listing.readable.iter());
        let mut saved = Vec::from_iter(spans(Kind::Snapshot));
        saved.sort_by_key(|span| span.after);
        let mut reached = BTreeMap::from([(Time::MIN, HashRanges::all())]);
        for span in saved {
            let Some(joined) = reached.get(&span.after).map(|it| it.intersection(&span.key_hashes)) else { continue };
            reached.entry(span.through).and_modify(|others| *others = others.union(&joined)).or_insert(joined);
        }
        reached.remove(&Time::MIN);
        let joined =
            spans(Kind::Segment).filter_map(|span| Some(reached.get(&span.after)?.intersection(&span.key_hashes)));
        joined.flat_map(Vec::from).collect()
    }

    /// Of the segments that a checkpoint has passed, and that are kept only for key hashes that no base leads up to.
    pub fn baseless_log_bytes(&self) -> u64 {
        let with_bases = Span::new(self.key_hashes_logged_after_chains(), Time::MIN, Time::MAX);
        let saved = self.of_kind(Kind::Snapshot).map(|snapshot| snapshot.spans.through()).max();
        let passed = self.of_kind(Kind::Segment).filter(|segment| Some(segment.spans.through()) <= saved);
        passed.filter(|segment| !segment.spans.meets(&with_bases)).map(|segment| segment.bytes).sum()
    }

    /// Key hashes are taken to have equal shares of the segments that are kept for them.
    pub fn log_bytes_of(&self, range: HashRange) -> u64 {
        let share = |segment: &Listing| {
            let kept = segment.spans.key_hashes();
            (u128::from(segment.bytes) * kept.intersection(&range.into()).width()).checked_div(kept.width())
        };
        self.of_kind(Kind::Segment).filter_map(share).sum::<u128>() as u64
    }

    pub fn require(&self, generation: Generation) -> Result<()> {
        if self.entered.is_some_and(|entered| entered.generation >= generation) {
            Ok(())
        } else {
            Err(Error::Behind(generation))
        }
    }

    /// The latest generation, and the latest committed time, of which there is evidence.
    pub fn witnessed(&self) -> (Generation, Time) {
        let origins = self.files.values().map(|listing| listing.origin).chain(self.entered);
        origins.fold(Default::default(), |(generation, time), origin| {
            (origin.generation.max(generation), origin.committed.max(time))
        })
    }

    pub fn is_in(&self, generation: Generation) -> bool {
        self.entered.is_some_and(|entered| entered.generation == generation)
    }

    /// Within a generation each segment goes on where the last ended. If not, one was lost or cut short.
    pub fn breaks_between_segments(&self) -> Vec<Damage> {
        let segments = || self.of_kind(Kind::Segment).filter(|segment| !segment.readable.is_empty());
        let pairs = segments().zip(segments().skip(1)).filter(|(a, b)| a.origin.generation == b.origin.generation);
        let breaks = pairs.filter_map(|(earlier, later)| {
            let (after, through) = (earlier.spans.through(), later.spans.iter().map(|span| span.after).min()?);
            // Missed ticks are fetched a shard at a time.
            (after < through && earlier.spans.key_hashes().intersection(&later.spans.key_hashes()).width() > 0)
                .then(|| earlier.damage(Harm::Corrupt, Span::new(earlier.spans.key_hashes(), after, through)))
        });
        breaks.collect()
    }

    /// The oldest sound segment with new garbage that is closed, and is kept for no time after `committed`.
    pub fn segment_to_compact(&mut self, committed: Time) -> Option<&mut Listing> {
        self.files.values_mut().find(|listing| {
            let is_closed = listing.kind == Kind::Segment && Some(listing.file.number) != self.active;
            // A cut is made at an offset, which a rewrite would change.
            let is_closed = is_closed && listing.void_after.is_none();
            is_closed && listing.has_garbage && listing.is_sound() && listing.spans.through() <= committed
        })
    }

    /// Notes that a segment's void ticks were cut off, which left it `bytes` long, or that this failed.
    pub fn note_cut(&mut self, number: u64, bytes: Option<u64>) {
        let Some(listing) = self.files.get_mut(&number) else { return };
        let end = listing.void_after.take().expect("only one thread cuts");
        assert!(listing.spans.through() <= end, "no tick that is claimed is cut off");
        listing.bytes = bytes.unwrap_or(listing.bytes);
    }

    /// The snapshots that have some of the same key hashes and times as `snapshot`, and other times too.
    pub fn wider_than<'a>(&'a self, snapshot: &Listing) -> impl Iterator<Item = &'a Listing> + use<'a> {
        let (after, through) = snapshot.times();
        let own = Span::new(snapshot.spans.key_hashes(), after, through);
        let is_wider = move |other: &Listing| other.times().0 < after || other.times().1 > through;
        let meets = move |other: &Listing| own.key_hashes.overlaps(other.bounds) && other.readable.meets(&own);
        self.of_kind(Kind::Snapshot).filter(move |other| meets(other) && is_wider(other))
    }

    /// Lists a synced snapshot, which takes over from all that it makes needless, and gives way to wider ones.
    pub fn add_snapshot(&mut self, mut snapshot: Listing) {
        let (after, through) = snapshot.times();
        for wider in self.wider_than(&snapshot) {
            snapshot.release(&Span::new(wider.readable.key_hashes(), after, through));
        }
        let taken = Span::new(snapshot.readable.key_hashes(), after, through);
        for other in self.files.values_mut() {
            other.release(&taken);
        }
        self.files.insert(snapshot.file.number, snapshot);
    }

    /// The file with the least number from `number` on, whether or not it is pending.
    pub fn first_from(&self, number: u64) -> Option<(&u64, &Listing)> {
        let firsts = [&self.files, &self.pending].map(|listings| listings.range(number..).next());
        firsts.into_iter().flatten().min_by_key(|(number, _)| **number)
    }

    /// The pending snapshots that could replace one which was written after them. They must be verified before they do.
    pub fn overtaken(&self) -> impl Iterator<Item = &Listing> {
        self.pending.values().filter(|pending| {
            let covered = Span::new(pending.spans.key_hashes(), Time::MIN, pending.spans.through());
            let mut later = self.files.range(pending.file.number + 1..).map(|(_, listing)| listing);
            later.any(|later| later.kind == Kind::Snapshot && later.readable.meets(&covered))
        })
    }

    /// Gives up the snapshots of `key_hashes` that are pending, and those that are being written.
    pub fn give_up_pending(&mut self, key_hashes: &HashRanges) {
        let everything = Span::new(key_hashes.clone(), Time::MIN, Time::MAX);
        self.pending.values_mut().for_each(|listing| listing.release(&everything));
        self.given_up.retain_mut(|(earlier, _)| {
            *earlier = earlier.difference(key_hashes);
            !earlier.is_empty()
        });
        self.given_up.push((key_hashes.clone(), self.next_number));
    }

    /// Lists a pending snapshot, less what was given up since it was begun, in place of any other of its key hashes and checkpoint.
    pub fn add_pending(&mut self, mut snapshot: Listing) {
        let number = snapshot.file.number;
        for (key_hashes, _) in self.given_up.iter().filter(|(_, next_number)| number < *next_number) {
            snapshot.release(&Span::new(key_hashes.clone(), Time::MIN, Time::MAX));
        }
        let through = snapshot.times().1;
        let taken = Span::new(snapshot.spans.key_hashes(), Time::MIN, through);
        for other in self.pending.values_mut().filter(|other| other.times().1 == through) {
            other.release(&taken);
        }
        self.pending.insert(snapshot.file.number, snapshot);
    }

    /// The latest base that has all of `range`, and the increments that follow it without a break.
    pub fn chain(&self, range: HashRange) -> Vec<&Listing> {
        let whole = self.of_kind(Kind::Snapshot).filter(|snapshot| snapshot.covers(range));
        let by_parent = whole.filter_map(|it| Some((it.contents.as_ref()?.description.parent, it)));
        let mut by_parent = BTreeMap::from_iter(by_parent);
        let mut chain = Vec::new();
        let mut last = None;
        while let Some(next) = by_parent.remove(&last) {
            last = next.contents.as_ref().map(|contents| (contents.description.id, contents.description.through));
            chain.push(next);
        }
        chain
    }

    /// Lists a segment, less what snapshots already hold.
    pub fn add_segment(&mut self, mut segment: Listing) {
        let earliest = segment.spans.iter().map(|span| span.after).min();
        for snapshot in self.of_kind(Kind::Snapshot).filter(|snapshot| Some(snapshot.origin.committed) > earliest) {
            snapshot.readable.iter().for_each(|span| segment.release(span));
        }
        self.files.insert(segment.file.number, segment);
    }

    /// Adds a synced record to the active segment, which has this `number`, and is now `bytes` long.
    pub fn add_tick(&mut self, number: u64, span: Span, bytes: u64) {
        let mut segment = self.files.remove(&number).expect("the active segment is listed");
        segment.bytes = bytes;
        segment.ticks += 1;
        segment.add(span);
        self.add_segment(segment);
    }

    /// Takes damage out of the holdings, and reports it unless that is no news.
    pub fn lose(&mut self, number: u64, lost: Span) {
        if let Some(pending) = self.pending.get_mut(&number) {
            pending.release(&Span::new(HashRange::ALL, Time::MIN, Time::MAX));
        }
        // If an older disk was copied over this one, a snapshot can be both pending and promoted.
        let Some(listing) = self.files.get_mut(&number) else { return };
        if listing.readable.meets(&lost) {
            listing.is_damaged = true;
            listing.readable.remove(&lost);
            let damage = listing.damage(Harm::Corrupt, lost);
            self.report(damage);
        }
    }

    /// Claims a file again that has been read to its end since it was `listed`, but for the `losses` that were met.
    pub fn regain(&mut self, listed: &Listing, losses: &[Span]) {
        let Some(mut listing) = self.files.remove(&listed.file.number) else { return };
        match listing.kind {
            Kind::Segment => {
                let read = Span::new(HashRange::ALL, Time::MIN, listed.spans.through());
                let mut sound = listing.spans.within(&read);
                losses.iter().for_each(|lost| sound.remove(lost));
                listing.readable.remove(&read);
                listing.readable.iter().for_each(|later| sound.add(later.clone()));
                self.add_segment(Listing { readable: sound, ..listing });
            }
            Kind::Snapshot => {
                assert!(losses.is_empty(), "a snapshot counts only as a whole");
                // Narrower ones may have taken some of its times meanwhile, and now give them back.
                let (after, through) = listing.times();
                let spans = Spans::from(Span::new(listing.spans.key_hashes(), after, through));
                self.add_snapshot(Listing { readable: spans.clone(), spans, is_damaged: false, ..listing });
            }
        }
    }

    pub fn report(&mut self, damage: Damage) {
        match damage.harm {
            Harm::TornTail => tracing::info!("{damage}"),
            Harm::Corrupt => tracing::warn!("{damage}"),
        }
        if self.reports.len() < MAX_REPORTS {
            self.reports.push(damage);
        }
    }

    /// Unlists the files that are no longer needed. Dropping the result deletes them, so unlock first.
    #[must_use]
    pub fn collect(&mut self) -> Vec<Listing> {
        // Until then, what seems to replace a file may yet turn out to be foreign.
        if self.entered.is_none() {
            return Vec::new();
        }
        let needless = self.files.extract_if(.., |&n, listing| listing.spans.is_empty() && Some(n) != self.active);
        let needless = needless.chain(self.pending.extract_if(.., |_, listing| listing.spans.is_empty()));
        needless.map(|(_, listing)| listing).inspect(|listing| listing.file.set_discarded(true)).collect()
    }

    /// Joins the files' spans into as few holdings as possible.
    pub fn holdings(&self) -> Vec<Holding> {
        let mut spans: Vec<_> =
            self.files.values().flat_map(|listing| listing.readable.iter().map(|span| (listing.kind, span))).collect();
        spans.sort_by_key(|(_, span)| span.after);
        let mut alike: BTreeMap<_, Vec<HashRange>> = BTreeMap::new();
        for range in cut(HashRange::ALL, spans.iter().flat_map(|(_, span)| span.key_hashes.ranges()).copied()) {
            let mut runs: Vec<(Time, Time, Time)> = Vec::new();
            for (kind, span) in spans.iter().filter(|(_, span)| span.key_hashes.covers(range)) {
                match (runs.last_mut(), kind) {
                    // Increments without a base stay apart, so that another disk can be joined at any of their starts.
                    (Some((Time::MIN, through, snapshot)), Kind::Snapshot)
                        if (*through, *snapshot) == (span.after, span.after) =>
                    {
                        *through = span.through;
                        *snapshot = span.through;
                    }
                    (_, Kind::Snapshot) => runs.push((span.after, span.through, span.through)),
                    (Some((_, through, _)), _) if *through == span.after => *through = span.through,
                    _ => runs.push((span.after, span.through, Time::MIN)),
                }
            }
            runs.into_iter().for_each(|run| alike.entry(run).or_default().push(range));
        }
        let holdings = alike.into_iter().flat_map(|((after, through, snapshot), ranges)| {
            Vec::from(HashRanges::from(ranges)).into_iter().map(move |range| Holding {
                range,
                after,
                through,
                snapshot,
            })
        });
        holdings.collect()
    }
}
