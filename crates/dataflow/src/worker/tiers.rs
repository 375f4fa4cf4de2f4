//! Offers a worker's chunks for moves between memory and disk.
//!
//! A view that explodes, such as a join that lacks its condition, would fill the disk and stop all writes. So a view goes to
//! disk only in proportion to the tables. The rest of it stays in memory, and if it outgrows that, it fails alone.

use repr::ArrangementId;
use trace::{Movable, Move, Moved};

use super::Worker;
use crate::part::Part;
use crate::reduce::Method;
use crate::round::SpillChunks;
use crate::shards::Shards;

/// Where a worker's arrangements are.
#[derive(Clone, Copy, Debug, Default)]
pub struct Residence {
    pub resident_bytes: usize,
    /// The part of that which could be on disk.
    pub spillable_bytes: usize,
    pub cold_bytes: usize,
}

/// What decides the cost of replacing the rows of one worker's part of an upsert table.
#[derive(Clone, Copy, Debug)]
pub struct UpsertTable {
    pub cold_bytes: usize,
    /// See [`trace::Spine::widest_row_bytes`].
    pub widest_row_bytes: usize,
}

/// The sizes that a move goes by.
#[derive(Clone, Copy, Debug)]
pub struct MoveLimits {
    /// A run with less to give is left alone.
    pub min_bytes: usize,
    pub max_bytes: usize,
    /// What any arrangement may have on disk, however small the tables are.
    pub allowance_bytes: usize,
}

impl Worker {
    /// Lets a pass that has met a very large key write to disk what is in no spine yet.
    pub fn spill_passes(&mut self, spill: SpillChunks) {
        self.arrangements.spill = Some(spill);
    }

    pub fn residence(&self) -> Residence {
        let mut all = Residence::default();
        for stats in self.arrangements.iter().flat_map(|(_, shards)| shards.spines_and_caches()).map(|it| it.stats()) {
            all.resident_bytes += stats.resident_bytes;
            all.spillable_bytes += stats.spillable_bytes;
            all.cold_bytes += stats.cold_bytes;
        }
        all
    }

    pub fn upsert_tables(&self) -> impl Iterator<Item = (ArrangementId, UpsertTable)> {
        let tables =
            self.arrangements.iter().filter(|(_, shards)| matches!(shards.program.method, Some(Method::Upsert)));
        tables.filter_map(|(id, shards)| {
            let (_, rows) = shards.spines().find(|(part, _)| *part == Part::ROWS)?;
            Some((id, UpsertTable { cold_bytes: rows.stats().cold_bytes, widest_row_bytes: rows.widest_row_bytes() }))
        })
    }

    /// The chunks of one kind that it is best to move next.
    pub fn plan_move(&self, movable: Movable, limits: MoveLimits) -> Option<Move> {
        let all = || self.arrangements.iter().map(|(_, shards)| shards);
        let max_cold_bytes = self.arrangements.max_cold_bytes() + limits.allowance_bytes;
        let may_move = |shards: &&Shards| movable != Movable::Resident || shards.stats().cold_bytes < max_cold_bytes;
        let spines = all().filter(may_move).flat_map(Shards::spines_and_caches);
        Move::plan(spines, movable, limits.min_bytes, limits.max_bytes)
    }

    /// Takes in a move that has been carried out. It changes no update, and may come at any moment.
    pub fn apply_move(&mut self, moved: &Moved) {
        for id in self.arrangements.order() {
            self.arrangements[id].spines_and_caches_mut().for_each(|spine| spine.apply(moved));
        }
    }
}
