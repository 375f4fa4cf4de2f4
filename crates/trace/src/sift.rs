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
        mut keep: impl FnMut(&Updates) -> Option<BooleanBuffer>,
    ) -> Option<Self> {
        let read = Read::contents(Time::MAX).project(columns);
        let mut room = self.stored_updates(&read) / share;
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
