//! Logs committed ticks that this store has missed, as another gives them.
//!
//! They make an ordinary segment, of the generation in which they committed. It gets its name only once all of it is synced. A
//! start trusts no tick that two segments hold, so ticks are refused if any file may ever have had them, sound or not.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;

use repr::{Generation, Time};

use crate::Store;
use crate::cover::Gap;
use crate::disk::{self, Hint};
use crate::error::{Error, Result};
use crate::index::{Kind, Listing, Origin};
use crate::log::{self, Part, TickRecord};
use crate::record::RecordFile;
use crate::snapshot::DRAFT_EXTENSION;
use crate::span::Span;

/// Unless it is finished, it leaves nothing behind.
pub struct MissedTicks {
    store: Store,
    stretch: Gap,
    /// Of what has been written.
    listing: Listing,
    draft: PathBuf,
    handle: File,
}

impl Store {
    /// Begins to log the first ticks of `gap`, which must be before the generation that the store is in. `ended_at` is as for
    /// [`Store::enter`].
    pub fn begin_missed(&self, gap: Gap, ended_at: impl Fn(Generation) -> Time) -> Result<MissedTicks> {
        let mut index = self.index();
        let entered = index.entered.unwrap_or_default();
        if gap.after >= gap.through.min(entered.committed) {
            return Err(refusal(entered, gap, "it is not of an earlier generation"));
        }
        let start_of = |generation: u64| if generation > 1 { ended_at(Generation(generation - 1)) } else { Time::MIN };
        let generation = (1..entered.generation.0).rfind(|&it| start_of(it) <= gap.after).unwrap_or(1);
        let origin = Origin { generation: Generation(generation), committed: start_of(generation) };
        let stretch = Gap { through: gap.through.min(ended_at(origin.generation)), ..gap };
        if index.may_have_logged(origin.generation, &span_of(stretch)) {
            return Err(refusal(origin, stretch, LOGGED_BEFORE));
        }
        let (number, stamp) = (index.take_number(), index.lineage.at(ended_at(origin.generation)));
        drop(index);
        let file = RecordFile::name(self.directory(), number, log::EXTENSION);
        let draft = file.path().with_extension(DRAFT_EXTENSION);
        let handle = disk::create(&draft)?;
        file.set_discarded(true);
        let listing = Listing { stamp, ..Listing::empty(Arc::new(file), Kind::Segment, origin) };
        Ok(MissedTicks { store: self.clone(), stretch, listing, draft, handle })
    }
}

const LOGGED_BEFORE: &str = "it has been logged here before";

fn refusal(origin: Origin, gap: Gap, reason: &'static str) -> Error {
    Error::Refused { generation: origin.generation, time: gap.through, reason }
}

fn span_of(Gap { range, after, through }: Gap) -> Span {
    Span::new(range, after, through)
}

impl MissedTicks {
    /// The part of the gap that this is for: what one generation committed.
    pub fn stretch(&self) -> Gap {
        self.stretch
    }

    /// Adds all that the next tick did. Those that did nothing may be left out.
    pub fn with_tick(mut self, time: Time, parts: Vec<Part>) -> Result<Self> {
        let Listing { origin, stamp, bytes, .. } = self.listing;
        let (range, previous) = (self.stretch.range, self.listing.spans.through().max(self.stretch.after));
        if time <= previous || time > self.stretch.through {
            return Err(refusal(origin, self.stretch, "it does not follow the last one"));
        }
        let record = TickRecord { generation: origin.generation, previous, time, held: range.into(), parts };
        let written = log::write(&self.listing.file, &self.handle, bytes, origin, stamp, &record);
        self.listing.bytes = written.inspect_err(|error| self.store.note_failure(error))?;
        self.listing.ticks += 1;
        self.listing.add(Span::new(range, previous, time));
        Ok(self)
    }

    /// Syncs the ticks, and adds the whole stretch to the holdings.
    pub fn finish(mut self) -> Result<()> {
        let (origin, stretch) = (self.listing.origin, self.stretch);
        if self.listing.spans.through() < stretch.through {
            self = self.with_tick(stretch.through, Vec::new())?;
        }
        self.store.give_way_to_log();
        disk::sync(&self.handle, &self.draft)?;
        let _ = disk::hint(&self.handle, Hint::Evict, 0..self.listing.bytes);
        let mut index = self.store.index();
        if index.may_have_logged(origin.generation, &span_of(stretch)) {
            return Err(refusal(origin, stretch, LOGGED_BEFORE));
        }
        index.note_logging(origin.generation, span_of(stretch));
        drop(index);
        let path = self.listing.file.path();
        disk::rename(&self.draft, &path)?;
        self.store.give_way_to_log();
        disk::sync_entry(&path)?;
        self.listing.file.set_discarded(false);
        self.store.change(|index| index.add_segment(self.listing.clone()));
        Ok(())
    }
}

impl Drop for MissedTicks {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.draft);
    }
}
