//! What a reader asks for: which times, which key hashes and which columns.

use repr::{HashRanges, StagedSpans, Time};

use crate::Chunk;

/// Selects updates by time and key hash, moves their times forward, and picks their columns.
///
/// The answer is exact as long as the spine's `since` is no later than the earliest time that the read tells apart:
/// the time of [`Read::contents`], the `after` of changes, the `since` of [`Read::history`].
#[derive(Clone, Debug, PartialEq)]
pub struct Read {
    /// Updates at or before this time are left out.
    pub after: Option<Time>,
    /// Updates later than this are left out.
    pub through: Time,
    /// Earlier times are given as this one.
    pub floor: Time,
    pub key_hashes: HashRanges,
    /// The columns to give, or all. Rows are consolidated before columns are dropped.
    pub columns: Option<Vec<usize>>,
    /// Whether a count that overflows is given as several updates, and not as an error.
    pub splits_counts: bool,
    /// Whether the updates of a row whose times are made equal may be given apart.
    pub may_repeat_rows: bool,
    /// Whether neighbouring updates that cancel in `columns` may be left out.
    pub skips_cancelling: bool,
    /// Whether the updates of a staged write count from their own times, as they do for its writer.
    pub sees_staged: bool,
    /// Set by the snapshot that is read. The times in them are given as their ends.
    pub staged: StagedSpans,
}

impl Read {
    /// The rows as of `time`, each once, all at that time.
    pub fn contents(time: Time) -> Self {
        Self::history(time, time)
    }

    /// All updates up to `through`, with times before `since` moved up to it.
    pub fn history(since: Time, through: Time) -> Self {
        Self {
            after: None,
            through,
            floor: since,
            key_hashes: HashRanges::all(),
            columns: None,
            splits_counts: false,
            may_repeat_rows: false,
            skips_cancelling: false,
            sees_staged: false,
            staged: StagedSpans::default(),
        }
    }

    /// The updates in `(after, through]`, at their own times.
    pub fn changes(after: Time, through: Time) -> Self {
        Self { after: Some(after), ..Self::history(Time::MIN, through) }
    }

    /// The sum of the updates in `(after, through]`, all at `through`.
    pub fn net_changes(after: Time, through: Time) -> Self {
        Self { after: Some(after), ..Self::contents(through) }
    }

    /// Every update, at its own time.
    pub fn all() -> Self {
        Self::history(Time::MIN, Time::MAX)
    }

    /// The same read, of `key_hashes` only.
    pub fn within(self, key_hashes: impl Into<HashRanges>) -> Self {
        Self { key_hashes: key_hashes.into(), ..self }
    }

    /// The same read, giving only `columns` (counted over key then value), in that order.
    pub fn project(self, columns: impl Into<Vec<usize>>) -> Self {
        Self { columns: Some(columns.into()), ..self }
    }

    /// Like [`Read::project`], for a reader that only adds up what it is given. It is spared most of the corrections that
    /// change none of `columns`.
    pub fn project_net(self, columns: impl Into<Vec<usize>>) -> Self {
        Self { skips_cancelling: true, ..self.project(columns) }
    }

    /// The same read, in the stored times of a spine that has these `spans`.
    pub(crate) fn of_stored(self, spans: &StagedSpans) -> Self {
        if spans.is_empty() || self.sees_staged {
            return self;
        }
        let through = spans.visible_through(self.through);
        let after = self.after.map(|after| spans.visible_through(after));
        // Otherwise each tick of an open span would go through the runs that have times on both sides of its start.
        let after = if after >= Some(through) { Some(Time::MAX) } else { after };
        Self { after, through, staged: spans.clone(), ..self }
    }

    /// Whether any time from `min` to `max` is asked for.
    pub(crate) fn overlaps(&self, min: Time, max: Time) -> bool {
        self.after < Some(max) && min <= self.through
    }

    /// Whether every time from `min` to `max` is asked for.
    pub(crate) fn covers(&self, min: Time, max: Time) -> bool {
        self.after < Some(min) && max <= self.through
    }

    /// Whether all of `chunk`'s updates are asked for, at the times that they have.
    pub(crate) fn keeps(&self, chunk: &Chunk) -> bool {
        let (min, max) = (chunk.min_time(), chunk.max_time());
        self.covers(min, max) && self.floor <= min && !self.staged.moves_any(min, max)
    }
}
