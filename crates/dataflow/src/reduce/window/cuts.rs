//! Where one stretch of a partition ends and the next begins, which may differ from one time to another.
//!
//! At each time, the cuts give every row to exactly one stretch, which has the row's frames at that time. So the stretches'
//! answers add up to the partition's. A stretch hands on only the rows that are beyond its cut at some time at which they
//! exist. Of a million new rows in a row those are the last few, and the few older ones that were the last before them.

use std::collections::VecDeque;

use arrow::array::BooleanArray;
use repr::Time;
use trace::Updates;

use super::loaded::KeyRows;

/// Where a stretch begins at one time, among rows that may go further back.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Cut {
    pub first_read: usize,
    pub first_answered: usize,
    /// Stands for all rows before `first_read`.
    pub carry: Vec<u8>,
}

/// The default is the start of a partition.
#[derive(Default)]
pub(super) struct Cuts {
    pub before_span: Cut,
    /// Each that replaces it, by rising time.
    pub later: Vec<(Time, Cut)>,
}

impl Cuts {
    pub fn unchanging(cut: Cut) -> Cuts {
        Cuts { before_span: cut, later: Vec::new() }
    }

    pub fn latest(&self) -> &Cut {
        self.later.last().map_or(&self.before_span, |(_, cut)| cut)
    }

    /// Has `cut` apply from `time` on, or before the span.
    pub fn push(&mut self, time: Option<Time>, cut: Cut) {
        match time {
            None => self.before_span = cut,
            Some(time) if *self.latest() != cut => self.later.push((time, cut)),
            Some(_) => {}
        }
    }
}

/// What a stretch leaves to the next.
pub(super) struct Remainder {
    pub cuts: Cuts,
    /// For each of its rows, whether the next one needs it.
    pub is_kept: Vec<bool>,
}

impl Remainder {
    /// The last row is always kept, so that every cut has a row to be at.
    pub fn new(rows: usize) -> Remainder {
        Remainder { cuts: Cuts::default(), is_kept: (1..=rows).map(|count| count == rows).collect() }
    }

    /// The updates of those `rows` that are kept, and the cuts among these.
    pub fn take_from(mut self, rows: KeyRows) -> trace::Result<(VecDeque<Updates>, Cuts)> {
        let kept = Vec::from_iter((0..rows.len()).filter(|&row| self.is_kept[row]));
        for cut in self.cuts.later.iter_mut().map(|(_, cut)| cut).chain([&mut self.cuts.before_span]) {
            for first in [&mut cut.first_read, &mut cut.first_answered] {
                *first = kept.partition_point(|row| row < first);
            }
        }
        let portion_of = |row: usize| rows.first_update(row).portion as usize;
        let portions = kept.chunk_by(|&row, &next| portion_of(row) == portion_of(next)).map(|kept| {
            let portion = &rows.loaded.portions.all[portion_of(kept[0])];
            let mut is_kept = vec![false; portion.len()];
            for &row in kept {
                is_kept[rows.first_update(row).update as usize..=rows.all[row].position().update as usize].fill(true);
            }
            portion.filter(&BooleanArray::from(is_kept))
        });
        Ok((portions.collect::<trace::Result<_>>()?, self.cuts))
    }
}
