//! Takes the updates of one row from several runs, in order of time, without a copy of the row for each.
//!
//! Each run has the row's updates by rising time, so they are merged and added up by their times and counts alone. The
//! row is copied only for sums that are not zero, and for about a chunk's worth of those at once. A time is taken from
//! all runs or from none, so what is left in the runs never has to be added to what was given.

use repr::Time;

use super::WINDOW_ROWS;
use crate::builder::CHUNK_BYTES;
use crate::rows::Rows;
use crate::run::Run;
use crate::{Chunk, Read};

#[derive(Debug)]
pub(super) struct RowHistory {
    /// How many of the first updates of each run are the row's. They are not all zero. They are kept because comparing
    /// huge rows is slow.
    counts: Vec<usize>,
}

impl RowHistory {
    pub fn new(counts: Vec<usize>) -> Self {
        Self { counts }
    }

    /// The history among those of `runs` that are not empty, if any of it is left.
    pub fn without_empty(self, runs: &[Run]) -> Option<Self> {
        let kept = runs.iter().zip(self.counts).filter(|(run, _)| !run.is_empty());
        let counts = Vec::from_iter(kept.map(|(_, count)| count));
        counts.iter().any(|&count| count > 0).then_some(Self { counts })
    }

    /// Appends to `rows` the sums at the next few times, and returns how many updates that took from `runs`.
    pub fn take(&mut self, runs: &mut [Run], read: &Read, rows: &mut Rows) -> usize {
        let (_, first) = self.next_times(runs).next().expect("a history has updates");
        // Its counts are asked for again, below.
        let _pin = runs[first].chunks()[0].read_ahead();
        let chunk = runs[first].chunks()[0].loaded().into_owned();
        let row = runs[first].rows_of(0).start;
        let schema = chunk.schema();
        let updates_before: usize = self.counts.iter().sum();
        let mut taken = 0;
        while taken < WINDOW_ROWS
            && rows.all_tail_bytes() < CHUNK_BYTES
            && let Some((time, _)) = self.next_times(runs).min()
        {
            let through = read.staged.effective_time(time).max(read.staged.visible_through(read.floor));
            let (time, mut sum) = self.add_up(runs, read, through);
            // A sum that doesn't fit stays spread over several updates.
            while sum != 0 {
                let diff = sum.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
                let at = rows.len();
                chunk.unpack(row..row + 1, rows);
                rows.lane_mut(schema.time_lane())[at] = time.0;
                rows.lane_mut(schema.diff_lane())[at] = diff.cast_unsigned();
                sum -= i128::from(diff);
            }
            taken = updates_before - self.counts.iter().sum::<usize>();
        }
        taken
    }

    /// Removes the next chunk if it holds only this row, is large, and could not be changed by consolidating.
    pub fn pop_untouched(&mut self, runs: &mut [Run], read: &Read) -> Option<Chunk> {
        let (_, first) = self.next_times(runs).min()?;
        let chunk = &runs[first].chunks()[0];
        let is_whole = runs[first].rows_of(0).len() == chunk.len() && chunk.len() <= self.counts[first];
        let stands_alone = self.next_times(runs).all(|(time, index)| index == first || chunk.max_time() < time);
        if !(is_whole
            && stands_alone
            && chunk.size_bytes() >= CHUNK_BYTES
            && read.keeps(chunk)
            && !chunk.may_overflow())
        {
            return None;
        }
        self.counts[first] -= chunk.len();
        runs[first].pop()
    }

    /// The time of the row's next update in each run that has one, with the run's index.
    fn next_times(&self, runs: &[Run]) -> impl Iterator<Item = (Time, usize)> {
        (0..runs.len()).filter(|&index| self.counts[index] > 0).map(|index| (runs[index].first_time(), index))
    }

    /// Removes the updates up to `through`. Returns the sum of those that `read` asks for, and the time of one of them.
    fn add_up(&mut self, runs: &mut [Run], read: &Read, through: Time) -> (Time, i128) {
        let mut asked_time = through;
        let mut sum = 0;
        for (run, count) in runs.iter_mut().zip(&mut self.counts) {
            while *count > 0 && run.first_time() <= through {
                let (time, diff) = run.first_change();
                if read.covers(time, time) {
                    asked_time = time;
                    sum += i128::from(diff);
                }
                run.skip_first();
                *count -= 1;
            }
        }
        (asked_time, sum)
    }
}
