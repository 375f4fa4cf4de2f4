//! The two counters that order everything: ticks' times, and the cluster's generations. Also whose times they are.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A tick's time, in milliseconds since 1970. Times are totally ordered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// Before every tick.
    pub const MIN: Self = Self(0);
    /// After every tick.
    pub const MAX: Self = Self(u64::MAX);
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The milliseconds in which a cluster ticks, once it has been backed up or restored. A restored copy takes the others than
/// its original, so neither takes a time of the other for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parity {
    Even,
    Odd,
}

impl Parity {
    pub const ALL: [Self; 2] = [Self::Even, Self::Odd];
    /// That of a cluster which is no copy.
    pub const ORIGINAL: Self = Self::Even;

    pub fn other(self) -> Self {
        if self == Self::Even { Self::Odd } else { Self::Even }
    }

    pub fn first_from(self, time: Time) -> Time {
        Time(time.0 + u64::from(time.0.is_multiple_of(2) != (self == Self::Even)))
    }

    /// A cluster has it while its catalog has an entry of this name.
    pub fn entry(self) -> &'static str {
        if self == Self::Even { "even times" } else { "odd times" }
    }
}

/// A stretch of ticks during which the members and the shards' owners stay the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

impl Generation {
    /// The generation that follows this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Drawn at random by each process that may coordinate. Files bear it, to say in which history their ticks committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(pub u64);

/// The stamp of every time in one cluster's history. A clone shares it only up to the time when it was made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(Vec<(Time, Stamp)>);

impl Lineage {
    /// Gives `stamp` to all times after `start`, which is no earlier than any start before.
    pub fn push(&mut self, start: Time, stamp: Stamp) {
        self.0.pop_if(|(last, _)| *last == start);
        if self.at(Time::MAX) != Some(stamp) {
            self.0.push((start, stamp));
        }
    }

    /// The stamp of the tick at `time`. There is none before the first tick.
    pub fn at(&self, time: Time) -> Option<Stamp> {
        let entries = self.0.partition_point(|(start, _)| *start < time);
        self.0[..entries].last().map(|(_, stamp)| *stamp)
    }
}
