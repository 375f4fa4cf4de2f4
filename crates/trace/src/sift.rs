//! Spares a long read the merging of runs, which costs many times as much as to unpack a few columns.
//!
//! A row's count is the sum of its updates in all runs. So a sum over rows is a sum over each run's updates, and a condition on
//! a row's columns can be tested before its updates are added up. Either sees rows that have been retracted since.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use repr::{HashRange, Time};

use crate::rows::Rows;
use crate::run::Run;
use crate::scratch::Scratch;
use crate::sweep::READ_AHEAD_BYTES;
use crate::{Chunk, Read, Result, Snapshot, Updates};

impl Snapshot {
    /// The part in `range` that may have times of `read`.
    pub fn part(&self, range: HashRange, read: &Read) -> Self {
        let runs = self.runs.iter().filter(|run| run.concerns(read)).map(|run| run.within(range, read));
        Self { runs: runs.filter(|run| !run.is_empty()).collect(), ..self.clone() }
    }

    /// If not, every stored update is of a row that is present at its time and all later ones.
    pub fn has_retractions(&self) -> bool {
        self.runs.iter().any(|run| run.tally.negatives > 0)
    }

    /// Whether a row that `keep` chooses by its `columns` may have a negative count at `time`. Only the keys of retractions are
    /// looked up. If those are more than one update in `share`, or `keep` gives up, the answer is yes.
    pub fn may_have_negative_rows(
        &self,
        time: Time,
        columns: &[usize],
        share: usize,
        mut keep: impl FnMut(&Updates) -> Option<BooleanBuffer>,
    ) -> bool {
        let runs = self.runs.iter().filter(|run| run.tally.negatives > 0).cloned().collect();
        let is_retraction = |updates: &Updates| {
            let diffs = &updates.diffs[..];
            Some(&keep(updates)? & &BooleanBuffer::collect_bool(diffs.len(), |row| diffs[row] < 0))
        };
        let max_updates = self.stored_updates(&Read::all()) / share;
        let Some(retractions) = Self { runs, ..self.clone() }.picked(max_updates, by_columns(columns, is_retraction))
        else {
            return true;
        };
        let key = Vec::from_iter(0..self.schema.key().len());
        let are_covered = |keys: Updates| {
            let mut found = self.probe(&keys.columns, keys.len(), Read::contents(time).project([]))?;
            found.try_fold(true, |all, found| Ok(all && found?.updates.diffs.iter().all(|&count| count >= 0)))
        };
        !retractions.terms(Time::MAX, &key).all(|keys| keys.and_then(are_covered).unwrap_or(false))
    }

    /// Updates that add up to the contents at `time`. A row may come several times.
    pub fn terms(&self, time: Time, columns: &[usize]) -> impl Iterator<Item = Result<Updates>> + use<> {
        let read = Read { splits_counts: true, may_repeat_rows: true, ..Read::contents(time).project(columns) };
        self.each_run(&read).into_iter().flat_map(move |run| run.read(read.clone()))
    }

    /// All updates of the rows that `keep` chooses by their `columns`. `None` if they are more than one in `share`,
    /// or if `keep` gives up.
    pub fn sifted(
        &self,
        columns: &[usize],
        share: usize,
        keep: impl FnMut(&Updates) -> Option<BooleanBuffer>,
    ) -> Option<Self> {
        self.picked(self.stored_updates(&Read::all()) / share, by_columns(columns, keep))
    }

    /// The same for at least the rows whose `column`, which holds integers of at most 64 bits, has `value`. It makes no arrays.
    pub fn sifted_by_integer(&self, column: usize, value: i64, share: usize) -> Option<Self> {
        let lane = self.schema.column_lanes(column).end - 1;
        self.picked(self.stored_updates(&Read::all()) / share, |chunk, rows, unpacked| {
            unpacked.reset(self.schema.lanes().len());
            chunk.prefetch(rows.clone(), |other| other == lane);
            chunk.unpack_some(rows.clone(), unpacked, |other| other == lane);
            Some(BooleanBuffer::new(mark_equal(unpacked.lane(lane), value.cast_unsigned()).into(), 0, rows.len()))
        })
    }

    /// `keep` is given some updates of a chunk, and a buffer that it may unpack them to.
    fn picked(
        &self,
        max_updates: usize,
        mut keep: impl FnMut(&Chunk, Range<usize>, &mut Rows) -> Option<BooleanBuffer>,
    ) -> Option<Self> {
        let mut room = max_updates;
        let mut picked = Vec::new();
        let mut sift = |mut run: Run| {
            Scratch::with(&self.schema, |Scratch { builder, window, .. }| {
                let mut chunks = Vec::new();
                while !run.is_empty() {
                    if run.tally.cold_bytes > 0 {
                        run.read_ahead(READ_AHEAD_BYTES);
                    }
                    let (chunk, rows) = (run.chunks()[0].loaded(), run.rows_of(0));
                    let kept = keep(&chunk, rows.clone(), &mut window.rows)?;
                    picked.clear();
                    picked.extend(kept.set_indices().map(|row| (rows.start + row) as u32));
                    room = room.checked_sub(picked.len())?;
                    builder.pick(&chunk, &picked, &mut chunks);
                    drop(chunk);
                    run.pop();
                }
                builder.flush(&self.schema, &mut chunks);
                Some(Run::new(chunks))
            })
        };
        let runs = self.runs.iter().cloned().map(&mut sift).collect::<Option<_>>()?;
        Some(Self { runs, ..self.clone() })
    }
}

fn by_columns(
    columns: &[usize],
    mut keep: impl FnMut(&Updates) -> Option<BooleanBuffer>,
) -> impl FnMut(&Chunk, Range<usize>, &mut Rows) -> Option<BooleanBuffer> {
    let read = Read::contents(Time::MAX).project(columns);
    move |chunk, rows, _| keep(&chunk.export(rows, &read).ok()?)
}

vectorised! {
    /// A bit for each of `words`, which is set if that is `wanted`.
    fn mark_equal(words: &[u64], wanted: u64) -> Vec<u64> {
        let mut masks = vec![0; words.len().div_ceil(64)];
        for (mask, words) in masks.iter_mut().zip(words.chunks(64)) {
            let mut bits = 0;
            for (bit, &word) in words.iter().enumerate() {
                bits |= u64::from(word == wanted) << bit;
            }
            *mask = bits.to_le();
        }
        masks
    }
}
