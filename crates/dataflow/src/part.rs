//! The numbers of an arrangement's spines.

/// One of an arrangement's spines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Part(pub u8);

impl Part {
    pub const ROWS: Part = Part(0);
    pub const ERRORS: Part = Part(1);
    /// What a reducer keeps besides its output.
    pub const STATE: Part = Part(2);
    /// The rows of hot keys, in an arrangement that has no reducer. Broadcast rows come after it.
    pub const SPREAD: Part = Part(2);
    /// The record of a table's splits. A table has no broadcast rows.
    pub const SPLITS: Part = Part(3);
    /// The conditional writes to an upsert table. They are only exchanged, and have no spines.
    pub const EDITS: Part = Part(2);
    pub const INSERTS: Part = Part(3);

    pub fn index(self) -> usize {
        self.0.into()
    }
}
