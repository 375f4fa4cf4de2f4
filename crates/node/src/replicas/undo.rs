//! Counts what open staged writes have put into this disk's log. Their rollbacks would take as much, so inserts must leave it.
//! Rows of this node's own shards also go into its arrangements, and from there to scratch files if memory can't take them.
//!
//! The count starts anew with the process.

use std::collections::BTreeMap;

use dataflow::SpineId;
use repr::{HashRanges, RelationId, Time};
use store::Part;

#[derive(Default)]
pub struct UndoSizes {
    owned: HashRanges,
    /// By table, and the beginning of its claim.
    claims: BTreeMap<(RelationId, Time), Staged>,
}

#[derive(Default)]
struct Staged {
    logged_bytes: u64,
    /// The part of that which went to this node's own shards.
    owned_bytes: u64,
}

impl UndoSizes {
    pub fn set_owned(&mut self, owned: HashRanges) {
        self.owned = owned;
    }

    /// `claimed_since` gives the beginning of a table's claim, if it has one.
    pub fn note_tick(&mut self, parts: &[Part], claimed_since: impl Fn(RelationId) -> Option<Time>) {
        self.claims.retain(|(table, since), _| claimed_since(*table) == Some(*since));
        for part in parts {
            let table = RelationId(SpineId(part.spine).table().0);
            if let Some(since) = claimed_since(table) {
                let bytes: u64 = part.batch.iter().map(|it| it.len() as u64).sum();
                let staged = self.claims.entry((table, since)).or_default();
                staged.logged_bytes += bytes;
                if self.owned.overlaps(part.range) {
                    staged.owned_bytes += bytes;
                }
            }
        }
    }

    /// What the rollbacks would take of the disk, if the arrangements can keep `memory_room_bytes` more in memory.
    pub fn total_bytes(&self, memory_room_bytes: u64) -> u64 {
        let sum = |bytes: fn(&Staged) -> u64| self.claims.values().map(bytes).sum::<u64>();
        sum(|it| it.logged_bytes) + sum(|it| it.owned_bytes).saturating_sub(memory_room_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_table_has_logged_under_its_present_claim_counts() {
        let part = |spine| Part { range: repr::HashRange::ALL, spine, batch: vec![vec![0; 10].into()] };
        let mut sizes = UndoSizes::default();
        let totals = [None, Some(1), Some(1), Some(2), None].map(|claim| {
            sizes.note_tick(&[part(16), part(17)], |table| claim.filter(|_| table.0 == 16).map(Time));
            sizes.total_bytes(0)
        });
        assert_eq!(totals, [0, 10, 20, 10, 0]);
    }

    #[test]
    fn own_rows_that_memory_cannot_take_count_again_for_their_scratch_files() {
        let part = |range| Part { range, spine: 16, batch: vec![vec![0; 10].into()] };
        let parts = Vec::from_iter(repr::HashRange::ALL.split(2).map(part));
        let mut sizes = UndoSizes::default();
        sizes.set_owned(parts[0].range.into());
        sizes.note_tick(&parts, |_| Some(Time(1)));
        assert_eq!([0, 4, 10, 99].map(|room_bytes| sizes.total_bytes(room_bytes)), [30, 26, 20, 20]);
    }
}
