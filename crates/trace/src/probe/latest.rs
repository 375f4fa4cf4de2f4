//! Where a key's one row is only ever replaced, its latest update says what it holds: the row inserted then, or none.
//!
//! That is so only for times after the spine's `since`, as merges move the earlier ones of some runs and not of others.

use crate::Chunk;
use repr::Time;
use std::ops::Range;

/// Where the latest update of a key is, of those found so far.
#[derive(Clone, Copy)]
pub(super) struct Latest {
    pub time: Time,
    pub run: u32,
    pub chunk: u32,
    /// How much of a window it fills. A retraction is not fetched.
    pub weight: usize,
}

impl Latest {
    pub const NONE: Self = Self { time: Time::MIN, run: 0, chunk: 0, weight: 0 };

    #[inline]
    pub fn is_known(&self) -> bool {
        self.time > Time::MIN
    }

    /// The latest of `rows` in `(since, through]`: its time, whether it inserts, and its row. At one time, an insertion is later
    /// than a retraction.
    #[inline]
    pub fn among(chunk: &Chunk, rows: Range<usize>, since: Time, through: Time) -> Option<(Time, bool, usize)> {
        let time = chunk.max_time();
        if chunk.min_time() == time && rows.len() == 1 && chunk.negatives() == 0 {
            return (since < time && time <= through).then_some((time, true, rows.start));
        }
        let changes = rows.map(|row| (chunk.change(row), row)).map(|((time, diff), row)| (time, diff > 0, row));
        changes.filter(|&(time, ..)| since < time && time <= through).max()
    }
}
