//! The numbers that name workers, arrangements and relations.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A worker's number in one generation. The numbers are dense, from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub u32);

/// A table's catalog id, or a hash of a derived arrangement's definition with the top bit set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ArrangementId(pub u64);

impl fmt::Display for ArrangementId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{:x}", self.0)
    }
}

/// Never reused. A table's id is also its arrangement's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId(pub u64);

impl RelationId {
    /// Lower ids are left to the tables that nodes keep for themselves.
    pub const FIRST: Self = Self(16);
    /// The upper half of the ids that a plan takes for tables, which no cluster lives to reach.
    pub const FIRST_PROVISIONAL: Self = Self(1 << 55);

    /// Whether it stands for what a transaction will create at its commit.
    pub fn is_provisional(self) -> bool {
        self >= Self::FIRST_PROVISIONAL
    }
}
