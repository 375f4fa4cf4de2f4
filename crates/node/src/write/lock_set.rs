//! What a lock covers: whole tables, and single keys of tables that have a primary key.
//!
//! A key is known by its hash, so two keys may share a lock. That costs a wait, and never a wrong answer.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{ArrayRef, RecordBatch};
use repr::RelationId;
use serde::{Deserialize, Serialize};
use sql::{Kind, Relation};

/// Every node gets each request. One that names more keys of a table than this asks for the whole table instead.
pub(super) const MAX_LOCKED_KEYS_A_REQUEST: usize = 4_096;
/// Every node keeps each lock. A transaction that has this many keys of a table asks for the whole table next.
const MAX_HELD_KEYS: usize = 100_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Extent {
    Table,
    Keys(BTreeSet<u64>),
    /// These keys, and all that no other lock has. It waits for no other key, and keeps new locks off the table.
    Rest(BTreeSet<u64>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockSet(pub(super) BTreeMap<RelationId, Extent>);

impl LockSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn tables(&self) -> impl Iterator<Item = RelationId> {
        self.0.keys().copied()
    }

    pub fn by_table(&self) -> Vec<LockSet> {
        self.0.iter().map(|(table, extent)| Self([(*table, extent.clone())].into())).collect()
    }

    /// A table that only its own transaction can see yet needs no lock.
    pub fn add_table(&mut self, table: RelationId) {
        if !table.is_provisional() {
            self.0.insert(table, Extent::Table);
        }
    }

    /// Adds `keys`, and all of `table` that no other lock has.
    pub(super) fn add_rest(&mut self, table: RelationId, keys: BTreeSet<u64>) {
        self.extend(&Self([(table, Extent::Rest(keys))].into()));
        if matches!(&self.0[&table], Extent::Rest(keys) if keys.len() > MAX_LOCKED_KEYS_A_REQUEST) {
            self.add_table(table);
        }
    }

    pub(super) fn has_rest_of(&self, table: RelationId) -> bool {
        matches!(self.0.get(&table), Some(Extent::Rest(_)))
    }

    pub fn remove_table(&mut self, table: RelationId) {
        self.0.remove(&table);
    }

    /// Adds the rows under `keys`, which are the columns of the table's key. Without a primary key, it adds the table.
    pub fn add_keys(&mut self, table: &Relation, keys: &[ArrayRef]) {
        let count = keys.first().map_or(0, |column| column.len());
        if table.id.is_provisional() || count == 0 {
            return;
        }
        let extent = self.0.entry(table.id).or_insert(Extent::Keys(BTreeSet::new()));
        if let Extent::Keys(known) = extent
            && table.kind == Kind::UpsertTable
            && known.len() + count <= MAX_LOCKED_KEYS_A_REQUEST
            && let Ok(key_hashes) = table.key_hashes(keys)
        {
            known.extend(key_hashes);
        } else {
            *extent = Extent::Table;
        }
    }

    /// Adds what a signed batch of `table` writes.
    pub fn add_rows(&mut self, table: &Relation, signed: &RecordBatch) {
        self.add_keys(table, &table.keys_of(signed));
    }

    /// What the holder of `held` must ask for, to have all of this.
    pub(super) fn beyond(mut self, held: &LockSet) -> LockSet {
        self.0.retain(|table, wanted| match (held.0.get(table), &mut *wanted) {
            (Some(Extent::Table), _) => false,
            (Some(Extent::Keys(held) | Extent::Rest(held)), Extent::Keys(keys))
            | (Some(Extent::Rest(held)), Extent::Rest(keys)) => {
                keys.retain(|key| !held.contains(key));
                let has_new_keys = !keys.is_empty();
                if held.len() >= MAX_HELD_KEYS {
                    *wanted = Extent::Table;
                }
                has_new_keys
            }
            _ => true,
        });
        self
    }

    pub(super) fn extend(&mut self, more: &LockSet) {
        for (&table, extent) in &more.0 {
            match (self.0.get_mut(&table), extent) {
                (Some(Extent::Table), _) => {}
                (Some(Extent::Keys(known) | Extent::Rest(known)), Extent::Keys(keys))
                | (Some(Extent::Rest(known)), Extent::Rest(keys)) => known.extend(keys),
                (Some(Extent::Keys(known)), Extent::Rest(keys)) => {
                    let mut all = std::mem::take(known);
                    all.extend(keys);
                    self.0.insert(table, Extent::Rest(all));
                }
                _ => drop(self.0.insert(table, extent.clone())),
            }
        }
    }

    pub(super) fn overlaps(&self, other: &LockSet) -> bool {
        self.0.iter().any(|(table, extent)| match (extent, other.0.get(table)) {
            (Extent::Keys(keys), Some(Extent::Keys(others) | Extent::Rest(others)))
            | (Extent::Rest(keys), Some(Extent::Keys(others))) => !keys.is_disjoint(others),
            (_, other) => other.is_some(),
        })
    }

    pub(super) fn has_whole_table(&self) -> bool {
        self.0.values().any(|extent| *extent == Extent::Table)
    }
}
