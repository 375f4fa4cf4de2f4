//! Counts what open staged writes have put into this disk's log. Their rollbacks would take as much, so inserts must leave it.
//!
//! The count starts anew with the process.

use std::collections::BTreeMap;

use dataflow::SpineId;
use repr::{RelationId, Time};
use store::Part;

/// By table, and the beginning of its claim.
#[derive(Default)]
pub struct UndoSizes(BTreeMap<(RelationId, Time), u64>);

impl UndoSizes {
    /// `claimed_since` gives the beginning of a table's claim, if it has one.
    pub fn note_tick(&mut self, parts: &[Part], claimed_since: impl Fn(RelationId) -> Option<Time>) {
        self.0.retain(|(table, since), _| claimed_since(*table) == Some(*since));
        for part in parts {
            let table = RelationId(SpineId(part.spine).table().0);
            if let Some(since) = claimed_since(table) {
                *self.0.entry((table, since)).or_default() += part.batch.iter().map(|it| it.len() as u64).sum::<u64>();
            }
        }
    }

    pub fn total_bytes(&self) -> u64 {
        self.0.values().sum()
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
            sizes.total_bytes()
        });
        assert_eq!(totals, [0, 10, 20, 10, 0]);
    }
}
