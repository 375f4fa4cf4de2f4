//! What passes do to a view's spines. Between passes those hold exactly what the view's backfills say.

use repr::{HashRanges, Time};
use trace::{Spine, SpineStats};

use super::{FUEL_PER_UPDATE, Shards};
use crate::backfills::{Backfills, Pass, Work};
use crate::part::Part;

impl Shards {
    /// Takes in what a pass has made, in which the workers `covered` some key hashes, and which leaves `backfills`.
    pub fn end_pass(&mut self, pass: &Pass, covered: &HashRanges, backfills: Backfills, frontier: Time) {
        let owed = if pass.from.complete_through().is_some() { &mut self.owed } else { &mut self.owed_by_build };
        owed.0 += self.pending.iter().map(|(_, batch)| batch.fuel().0 * FUEL_PER_UPDATE).sum::<usize>();
        std::mem::take(&mut self.pending).into_iter().for_each(|(part, batch)| self.push_merged(part, batch));
        if let Some(staged) = self.program.staged.filter(|_| pass.work == Work::Reduce) {
            self.spines[staged.index()].retain(&covered.complement());
        }
        if self.frontier().is_none() {
            self.built_at = frontier;
        }
        self.set_frontier(frontier);
        self.backfills = backfills;
    }

    pub fn staged_stats(&self) -> SpineStats {
        self.program.staged.map(|staged| self.spines[staged.index()].stats()).unwrap_or_default()
    }

    /// What the pass under way has made, in memory or on disk.
    pub fn made_bytes(&self) -> usize {
        self.pending.iter().map(|(_, batch)| batch.size_bytes()).sum()
    }

    /// What it holds of that in memory.
    pub fn pending_bytes(&self) -> usize {
        self.pending.iter().map(|(_, batch)| batch.resident_bytes()).sum()
    }

    /// That, and what it holds of scans that are part of the way through.
    pub fn unfinished_bytes(&self) -> usize {
        let mut bytes = self.pending_bytes();
        for (key_hashes, after) in self.backfills.scans() {
            for spine in self.spines.iter().map(Spine::snapshot) {
                bytes += key_hashes.ranges().iter().map(|&range| spine.bytes_within(range, after)).sum::<usize>();
            }
        }
        bytes
    }

    /// Discards what is later than `after` at some key hashes.
    pub fn pop_within(&mut self, key_hashes: &HashRanges, after: Time) {
        self.note_change(Part::ERRORS);
        for spine in &mut self.spines {
            let snapshot = spine.snapshot();
            spine.retain(&key_hashes.complement());
            key_hashes
                .ranges()
                .iter()
                .flat_map(|&range| snapshot.batches(range, after))
                .for_each(|it| spine.inherit(it));
        }
    }
}
