//! What the log has said about its tables: their columns, and the partitions whose changes it gives as theirs.

use std::collections::HashMap;

use super::pgoutput::{Layout, Oid};

#[derive(Default)]
pub struct Layouts {
    latest: HashMap<Oid, Layout>,
    /// The table of the last layout, until a change follows it.
    announced: Option<Oid>,
}

impl Layouts {
    pub fn announce(&mut self, layout: Layout) {
        self.announced = Some(layout.table);
        self.latest.insert(layout.table, layout);
    }

    pub fn of(&self, table: Oid) -> Option<&Layout> {
        self.latest.get(&table)
    }

    /// To be called for every change. A partition's layout comes just before its first change, and again after any DDL, though
    /// the change itself names the published root. So this gives such a partition.
    pub fn note_change(&mut self, table: Oid) -> Option<Oid> {
        self.announced.take().filter(|announced| *announced != table)
    }

    pub fn note_truncation(&mut self) {
        self.announced = None;
    }
}
