//! What lets nodes of two builds work in one cluster.
//!
//! A cluster has one [`Version`], and every node acts as that says, whatever else its build could do: it sends that version's
//! messages, plans by its rules and gives its results. The version is raised only when every node has a newer one.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Only builds of one protocol can be mixed, or use each other's saved views. It is raised for a change that can't wait
/// for a [`Version`], and that release is installed with all nodes stopped.
pub const PROTOCOL: u32 = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// That of a cluster whose catalog names none.
    pub const FIRST: Self = Self(1);
    /// Mends the first one's wrong results, and what it failed to check between nodes.
    pub const SECOND: Self = Self(2);
    pub const THIRD: Self = Self(3);
    pub const FOURTH: Self = Self(4);
    /// The oldest that this build acts as. A cluster that was stopped at an earlier one is raised to it before it is used.
    pub const OLDEST: Self = Self::FOURTH;
    pub const NEWEST: Self = Self::FOURTH;
    /// Stands in for the next version in tests. It differs in the results of `initcap`.
    #[cfg(debug_assertions)]
    pub const REHEARSED: Self = Self(Self::NEWEST.0 + 1);
}

/// A range of versions, with both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    pub const ALL: Self = Self { oldest: Version::FIRST, newest: Version(u32::MAX) };

    /// Those that this build can act as.
    pub fn of_this_build() -> Self {
        // Tests change the last byte in a copy of the program, which saves them a second build. No release has it.
        #[cfg(debug_assertions)]
        if std::hint::black_box(b"rehearses the next version: 0").ends_with(b"1") {
            return Self { oldest: Version::OLDEST, newest: Version::REHEARSED };
        }
        Self { oldest: Version::OLDEST, newest: Version::NEWEST }
    }

    pub fn contains(self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
