//! The end of the log: entering a generation, appending ticks, and cutting off those that never committed.
//!
//! **Entering changes only the index,** so it waits neither for the disk nor for an append. Three rules make that safe.
//!
//! 1. The index alone says which ticks count. Entering takes the void ones out of it, and so does the first generation after
//!    any start, since the ledger has the end of every generation. So no answer depends on whether they are still in their
//!    file. They are cut off only for their room, before the next append, and the cut needs no sync.
//! 2. A tick is claimed, under the index's lock, only if the store is still in its generation. One that a later generation
//!    has overtaken was never reported as saved, so it has not committed.
//! 3. All that a record says about its history is read under the same lock as its generation is checked. So an overtaken
//!    record that stays on the disk is an ordinary void one.

use std::sync::atomic::Ordering::Relaxed;

use repr::{Generation, HashRange, Lineage, Stamp, Time};

use crate::Store;
use crate::error::{Error, Result};
use crate::index::{Kind, Listing, Origin};
use crate::log::{self, Segment, TickRecord};
use crate::record::RecordFile;
use crate::span::Span;

/// The log is freed a segment at a time, so a segment is a small share of all that the store holds.
const SEGMENTS_A_STORE: u64 = 64;
const MIN_SEGMENT_BYTES: u64 = 2 << 20;
const MAX_SEGMENT_BYTES: u64 = 32 << 20;
/// A tiny tick costs more to replay than its bytes suggest.
const MIN_TICK_BYTES: u64 = 512;

const OTHER_GENERATION: &str = "the store is in another generation";

impl Store {
    /// Enters `generation`, which began at the committed time `start`. Each earlier generation's ticks
    /// later than its `ended_at` are void. Entering the same one again changes nothing. It never blocks.
    ///
    /// It is refused if a file is of another cluster or of a clone of this one.
    pub fn enter(
        &self,
        generation: Generation,
        start: Time,
        lineage: &Lineage,
        ended_at: impl Fn(Generation) -> Time,
    ) -> Result<()> {
        let mut index = self.index();
        if index.is_in(generation) {
            return Ok(());
        }
        let (latest, committed) = index.witnessed();
        if generation < latest || (generation > latest && start.min(ended_at(latest)) < committed) {
            return Err(Error::Ahead { generation, start });
        }
        let end_of = |other| if other < generation { ended_at(other) } else { Time::MAX };
        let mut listings = index.files.values().chain(index.pending.values());
        if let Some(foreign) = listings.find(|listing| listing.is_foreign(lineage, end_of)) {
            return Err(Error::Foreign(foreign.file.path()));
        }
        index.lineage = lineage.clone();
        for listing in index.files.values_mut() {
            let trusts_cuts = crate::is_planted(host::Bug::TrustedCut) && listing.origin.generation < latest;
            if listing.kind == Kind::Segment && listing.origin.generation < generation && !trusts_cuts {
                let end = ended_at(listing.origin.generation);
                listing.void_after = listing.void_after.or((listing.spans.through() > end).then_some(end));
                listing.release(&Span::new(HashRange::ALL, end, Time::MAX));
            }
        }
        let logged = index.of_kind(Kind::Segment).map(|segment| segment.readable.through());
        index.last_appended = logged.fold(start, Time::max);
        (index.entered, index.active) = (Some(Origin { generation, committed: start }), None);
        Ok(())
    }

    /// Frees the room that void ticks take. It waits for any append that is under way, and spares the next one this work.
    pub fn cut_void_ticks(&self) {
        self.tidy(&mut self.0.tail.lock());
    }

    /// Waits for any append that is under way. The syncs of new files may take turns at their directory, in no fair order, so a
    /// tick that begins a segment could otherwise wait for all of a checkpoint's (journal 1140).
    pub(crate) fn give_way_to_log(&self) {
        drop(self.0.tail.lock());
    }

    /// Closes the segment of a generation that is over, and cuts off void ticks.
    fn tidy(&self, tail: &mut Option<Segment>) {
        let index = self.index();
        let closed = tail.take_if(|segment| Some(segment.file.number) != index.active);
        let voided = Vec::from_iter(index.files.values().filter_map(|it| Some((it.file.clone(), it.void_after?))));
        drop(index);
        drop(closed);
        for (file, end) in voided {
            let cut = log::void_after(&file, end);
            let bytes = cut.inspect_err(|error| tracing::warn!(%error, "void ticks stay in a log segment")).ok();
            self.index().note_cut(file.number, bytes);
        }
    }

    /// Writes and syncs a tick. If that fails the tick is a hole in the holdings, and can't be appended
    /// again. Later ticks can. It is refused if the store enters another generation before it is synced.
    pub fn append(&self, record: &TickRecord) -> Result<()> {
        self.append_all(std::slice::from_ref(record))
    }

    /// The same for several ticks in a row, with one sync. All count as saved, or none.
    pub fn append_all(&self, records: &[TickRecord]) -> Result<()> {
        let Some(&TickRecord { generation, time, .. }) = records.last() else { return Ok(()) };
        let refuse = |reason| Err(Error::Refused { generation, time, reason });
        let spans = records.iter().map(|record| Span::new(record.held.clone(), record.previous, record.time));
        let mut tail = self.0.tail.lock();
        let mut index = self.index();
        let Some(origin) = index.entered.filter(|entered| entered.generation == generation) else {
            return refuse(OTHER_GENERATION);
        };
        let follows = |last, it: &TickRecord| {
            (it.generation == generation && last <= it.previous && it.previous < it.time).then_some(it.time)
        };
        if records.iter().try_fold(index.last_appended, follows).is_none() {
            return refuse("it does not follow the last one");
        }
        index.last_appended = time;
        spans.clone().for_each(|span| index.note_logging(generation, span));
        let (stamp, is_first) = (index.lineage.at(time), index.active.is_none());
        drop(index);

        if is_first {
            self.tidy(&mut tail);
        }
        let appended = self
            .segment_with_room(tail.take(), origin, stamp)
            .and_then(|open| Ok((open.bytes, open.append(origin, stamp, records)?)));
        let appended = appended.inspect_err(|error| self.note_failure(error));
        self.0.logged_bytes.fetch_add(records.iter().map(|it| MIN_TICK_BYTES.max(it.chunk_bytes())).sum(), Relaxed);

        let mut index = self.index();
        let (bytes_before, segment) = appended.inspect_err(|_| index.active = None)?;
        if !index.is_in(generation) && !crate::is_planted(host::Bug::OvertakenAppend) {
            index.active = None;
            drop(index);
            segment.cut_back(bytes_before);
            return refuse(OTHER_GENERATION);
        }
        spans.for_each(|span| index.add_tick(segment.file.number, span, segment.bytes));
        *tail = Some(segment);
        Ok(())
    }

    fn segment_with_room(&self, current: Option<Segment>, origin: Origin, stamp: Option<Stamp>) -> Result<Segment> {
        let mut index = self.index();
        let max_bytes = (index.bytes(Kind::Segment) + index.bytes(Kind::Snapshot)) / SEGMENTS_A_STORE;
        let max_bytes = host::scaled(max_bytes.clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES));
        let has_room = |listing: &Listing| listing.bytes.max(listing.ticks * MIN_TICK_BYTES) < max_bytes;
        let listing = current.as_ref().and_then(|segment| index.files.get(&segment.file.number));
        if let Some(listing) = listing.filter(|listing| !listing.is_damaged && has_room(listing)) {
            assert_eq!(listing.origin.generation, origin.generation, "a segment has ticks of one generation");
            return Ok(current.expect("it is listed"));
        }
        let number = index.take_number();
        drop(index);
        let segment = Segment::create(RecordFile::name(self.directory(), number, log::EXTENSION))?;
        let mut index = self.index();
        index.active = Some(number);
        index.add_segment(Listing { stamp, ..Listing::empty(segment.file.clone(), Kind::Segment, origin) });
        Ok(segment)
    }
}
