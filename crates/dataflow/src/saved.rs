//! What is saved of a table: its rows, and if it can have hot keys, their salted rows and the record of their splits.
//!
//! Each is a spine of plain updates in order of key hash, so logs, copies and snapshots need not tell them apart.

use repr::ArrangementId;
use serde::{Deserialize, Serialize};
use trace::Schema;

use crate::hot;
use crate::part::Part;
use crate::plan::{Plan, TABLE_BITS};
use crate::program::salted;

/// One of a table's spines. That of its rows has the table's own id. This is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SpineId(pub u64);

impl SpineId {
    pub(crate) fn new(table: ArrangementId, part: Part) -> SpineId {
        SpineId(table.0 | u64::from(part.0) << TABLE_BITS)
    }

    pub fn table(self) -> ArrangementId {
        ArrangementId(self.0 & ((1 << TABLE_BITS) - 1))
    }

    /// The like spine of another table.
    pub fn of_table(self, table: ArrangementId) -> SpineId {
        SpineId::new(table, self.part())
    }

    /// A table's rows are the sum of those spines that have any.
    pub fn has_rows(self) -> bool {
        self.part() != Part::SPLITS
    }

    pub(crate) fn part(self) -> Part {
        Part((self.0 >> TABLE_BITS) as u8)
    }
}

impl Plan {
    /// The spines that are saved of an arrangement: none unless it is a table.
    pub(crate) fn saved_spines(&self, id: ArrangementId) -> impl Iterator<Item = SpineId> {
        let parts: &[Part] = match self.arrangement(id) {
            Some(table) if !table.is_table() => &[],
            Some(table) if table.may_spread => &[Part::ROWS, Part::SPREAD, Part::SPLITS],
            Some(_) => &[Part::ROWS],
            None => &[],
        };
        parts.iter().map(move |&part| SpineId::new(id, part))
    }

    /// For a saved spine that has rows: its schema, and those of its columns that are the table's and not a salt.
    pub fn saved_rows(&self, spine: SpineId) -> Option<(Schema, Vec<usize>)> {
        let saved = self.saved_schema(spine).filter(|_| spine.has_rows())?;
        let key = 0..self.arrangement(spine.table())?.schema.key().len();
        let columns = key.chain(saved.key().len()..saved.columns().len()).collect();
        Some((saved, columns))
    }

    /// The schema of a saved spine's batches, or `None` if its table has been dropped.
    pub fn saved_schema(&self, spine: SpineId) -> Option<Schema> {
        self.saved_spines(spine.table()).find(|&saved| saved == spine)?;
        let rows = &self.arrangement(spine.table())?.schema;
        match spine.part() {
            Part::SPREAD => salted(rows).ok(),
            Part::SPLITS => Some(hot::record::schema()),
            _ => Some(rows.clone()),
        }
    }
}
