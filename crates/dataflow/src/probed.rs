//! Keeps history that is retained from slowing every probe.
//!
//! A probe for a key's current rows reads all of the key's stored updates, and with a long history nearly all of them
//! cancel. Once probes of a spine have skipped several times its size, a second spine is started from the same chunks.
//! It gets the same batches but keeps no history, so it soon holds only the live rows. It is a cache: it is never saved
//! or handed over, and goes when the history does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::ArrayRef;
use repr::{HashRange, Time};
use trace::{Front, Matches, Read, SKIPS_PER_UPDATE, Seeker, Snapshot, Spine, Updates};

/// Every spine keeps a few seconds for subscribers, which a probe can afford.
const MIN_LONG_HISTORY_MS: u64 = 10_000;

/// The cache of one spine.
#[derive(Default)]
pub(crate) struct ProbeCache {
    pub spine: Option<Spine>,
    /// Counted by probes, and taken at each commit.
    newly_skipped: Arc<AtomicUsize>,
    /// Since the history became long.
    skipped_updates: usize,
}

impl ProbeCache {
    pub fn probed(&self, spine: &Spine) -> Probed {
        let current = self.spine.as_ref().map(Spine::snapshot);
        Probed { all: spine.snapshot(), current, skipped: self.newly_skipped.clone() }
    }

    /// Follows `spine`, which is committed through `time`. Gives the updates that probes have skipped since last time.
    pub fn commit(&mut self, spine: &mut Spine, time: Time) -> usize {
        let skipped = self.newly_skipped.swap(0, Ordering::Relaxed);
        self.skipped_updates += skipped;
        if time.0.saturating_sub(spine.since().0) < MIN_LONG_HISTORY_MS {
            self.clear();
        } else if self.spine.is_none()
            && skipped > 0
            && self.skipped_updates > SKIPS_PER_UPDATE * spine.stats().stored_updates
        {
            let cache = self.spine.insert(Spine::new(spine.schema()));
            cache.set_staged(spine.staged().clone());
            spine.snapshot().batches(HashRange::ALL, Time::MAX).into_iter().for_each(|batch| cache.push(batch));
        }
        if let Some(cache) = &mut self.spine {
            cache.commit(time);
            cache.set_since(time);
        }
        if spine.schema().order().is_some() {
            // Retractions may gather at the front of a large key, as in a queue, where every read meets them.
            self.spine.as_mut().unwrap_or(spine).note_skipped(skipped);
        }
        skipped
    }

    pub fn clear(&mut self) {
        self.spine = None;
        self.skipped_updates = 0;
    }
}

/// A spine at one moment, which answers a probe from its cache where that can.
#[derive(Clone)]
pub(crate) struct Probed {
    pub all: Snapshot,
    current: Option<Snapshot>,
    skipped: Arc<AtomicUsize>,
}

impl Probed {
    /// The sum of this and `other`.
    pub fn plus(self, other: Snapshot) -> Probed {
        let current = self.current.map(|current| current.plus(other.clone()));
        Probed { all: self.all.plus(other), current, ..self }
    }

    /// See [`Snapshot::probe`].
    pub fn probe(
        &self,
        keys: &[ArrayRef],
        rows: usize,
        read: Read,
    ) -> trace::Result<impl Iterator<Item = trace::Result<Matches>> + Send + use<>> {
        let mut probe = self.snapshot_for(&read).probe(keys, rows, read)?;
        let skipped = self.skipped.clone();
        Ok(std::iter::from_fn(move || {
            let matches = probe.next();
            skipped.fetch_add(probe.take_skipped_updates(), Ordering::Relaxed);
            matches
        }))
    }

    /// See [`Snapshot::fronts`].
    pub fn fronts(
        &self,
        keys: &[ArrayRef],
        rows: usize,
        front: Front,
    ) -> trace::Result<impl Iterator<Item = trace::Result<Updates>> + Send + use<>> {
        let mut fronts = self.snapshot_for(&Read::history(front.floor, front.through)).fronts(keys, rows, front)?;
        let skipped = self.skipped.clone();
        Ok(std::iter::from_fn(move || {
            let updates = fronts.next();
            skipped.fetch_add(fronts.take_skipped_updates(), Ordering::Relaxed);
            updates
        }))
    }

    /// See [`Snapshot::seeker`]. What it skips should be [noted](Self::note_skipped).
    pub fn seeker(&self, read: Read) -> Seeker {
        self.snapshot_for(&read).seeker(read)
    }

    pub fn note_skipped(&self, updates: usize) {
        self.skipped.fetch_add(updates, Ordering::Relaxed);
    }

    fn snapshot_for(&self, read: &Read) -> &Snapshot {
        let current = self.current.as_ref().filter(|current| read.after.is_none() && current.since() <= read.floor);
        current.unwrap_or(&self.all)
    }
}
