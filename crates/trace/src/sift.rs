//! Spares a long read the merging of runs, which costs many times as much as to unpack a few columns.
//!
//! A row's count is the sum of its updates in all runs. So a sum over rows is a sum over each run's updates, and a condition on
//! a row's columns can be tested before its updates are added up. Either sees rows that have been retracted since.

use arrow::buffer::BooleanBuffer;
use repr::{HashRange, Time};

use crate::run::Run;
use crate::scratch::Scratch;
use crate::sweep::READ_AHEAD_BYTES;
use crate::{Read, Result, Snapshot, Updates};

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
        let Some(retractions) = Self { runs, ..self.clone() }.picked(columns, max_updates, is_retraction) else {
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
        self.picked(columns, self.stored_updates(&Read::all()) / share, keep)
    }

    fn picked(
        &self,
        columns: &[usize],
        max_updates: usize,
        mut keep: impl FnMut(&Updates) -> Option<BooleanBuffer>,
    ) -> Option<Self> {
        let read = Read::contents(Time::MAX).project(columns);
        let mut room = max_updates;
        let mut picked = Vec::new();
        let mut sift = |mut run: Run| {
            Scratch::with(&self.schema, |Scratch { builder, .. }| {
                let mut chunks = Vec::new();
                while !run.is_empty() {
                    if run.tally.cold_bytes > 0 {
                        run.read_ahead(READ_AHEAD_BYTES);
                    }
                    let (chunk, rows) = (run.chunks()[0].loaded(), run.rows_of(0));
                    let kept = keep(&chunk.export(rows.clone(), &read).ok()?)?;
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
