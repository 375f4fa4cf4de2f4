//! Recuts a stream of updates in batch order so that no key is split between two portions.

use std::ops::Range;

use arrow::array::{ArrayRef, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, partition, take};
use trace::{Batch, Read, Updates};

use crate::fault::Result;
use crate::sorter::size_bytes;

/// A key with more updates or bytes than this takes over a millisecond, and so is reduced in several steps.
const LARGE_KEY_UPDATES: usize = 8_000;
const LARGE_KEY_BYTES: usize = 2 << 20;

/// Updates that hold all of each of their keys.
pub(super) struct Groups {
    pub updates: Updates,
    pub key_columns: usize,
    /// Each key's rows.
    pub ranges: Vec<Range<usize>>,
}

impl Groups {
    pub fn of(updates: Updates, key_columns: usize) -> Result<Groups> {
        let ranges = runs(&updates.columns[..key_columns.min(updates.columns.len())], updates.len())?;
        Ok(Groups { updates, key_columns, ranges })
    }

    /// Each key once.
    pub fn keys(&self) -> Result<Vec<ArrayRef>> {
        let keys = &self.updates.columns[..self.key_columns];
        if self.ranges.len() == self.updates.len() {
            return Ok(keys.to_vec());
        }
        take_all(keys, &UInt32Array::from_iter_values(self.ranges.iter().map(|rows| rows.start as u32)))
    }

    pub fn values(&self) -> &[ArrayRef] {
        &self.updates.columns[self.key_columns..]
    }
}

/// The runs of rows that are equal in all of `columns`.
pub(crate) fn runs(columns: &[ArrayRef], rows: usize) -> Result<Vec<Range<usize>>> {
    Ok(match (columns, rows) {
        (_, 0) => Vec::new(),
        ([], _) => std::iter::once(0..rows).collect(),
        _ => partition(columns)?.ranges(),
    })
}

/// The first and the last of [`runs`], found by bisection. There must be rows, and equal ones must be together.
fn outer_runs(columns: &[ArrayRef], rows: usize) -> Result<[Range<usize>; 2]> {
    let comparators = columns.iter().map(|column| make_comparator(column, column, SortOptions::default()));
    let comparators = comparators.collect::<Result<Vec<_>, _>>()?;
    let are_equal = |row: usize, other: usize| comparators.iter().all(|compare| compare(row, other).is_eq());
    let first_row_where = |holds: &dyn Fn(usize) -> bool| {
        let mut unknown = 0..rows;
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            unknown = if holds(middle) { unknown.start..middle } else { middle + 1..unknown.end };
        }
        unknown.start
    };
    Ok([0..first_row_where(&|row| !are_equal(row, 0)), first_row_where(&|row| are_equal(row, rows - 1))..rows])
}

pub(super) fn take_all(columns: &[ArrayRef], rows: &UInt32Array) -> Result<Vec<ArrayRef>> {
    columns.iter().map(|column| Ok(take(column, rows, None)?)).collect()
}

/// All the updates of some keys.
pub(super) enum Whole {
    /// Few enough for one step.
    Keys(Groups),
    /// One key, in the portions in which it was read. None is empty.
    LargeKey(Vec<Updates>),
}

impl Whole {
    /// Makes one portion of it, however large.
    pub fn into_groups(self, key_columns: usize) -> Result<Groups> {
        match self {
            Whole::Keys(groups) => Ok(groups),
            Whole::LargeKey(portions) => Groups::of(Updates::concat(&portions)?, key_columns),
        }
    }
}

/// Holds back the last key's updates, which may go on in the next portion.
pub(super) struct WholeKeys {
    key_columns: usize,
    unfinished: Vec<Updates>,
    unfinished_updates: usize,
    pub unfinished_bytes: usize,
}

impl WholeKeys {
    pub fn new(key_columns: usize) -> WholeKeys {
        WholeKeys { key_columns, unfinished: Vec::new(), unfinished_updates: 0, unfinished_bytes: 0 }
    }

    /// Gives the keys that end before `next`'s last.
    pub fn push(&mut self, next: Updates) -> Result<Vec<Whole>> {
        if next.is_empty() {
            return Ok(Vec::new());
        }
        let [first, last] = outer_runs(&next.columns[..self.key_columns], next.len())?;
        let mut start = 0;
        if self.unfinished.last().map_or(Ok(false), |earlier| continues(earlier, &next, self.key_columns))? {
            self.hold(next.slice(0, first.end));
            start = first.end;
        }
        if start == next.len() {
            return Ok(Vec::new());
        }
        let mut wholes = Vec::new();
        if self.is_large() {
            wholes.push(Whole::LargeKey(self.take()));
        }
        let mut finished = self.take();
        finished.extend((start < last.start).then(|| next.slice(start, last.start - start)));
        if !finished.is_empty() {
            wholes.push(Whole::Keys(Groups::of(Updates::concat(&finished)?, self.key_columns)?));
        }
        self.hold(next.slice(last.start, last.len()));
        Ok(wholes)
    }

    /// Gives the last key, if there is one.
    pub fn finish(&mut self) -> Result<Vec<Whole>> {
        if self.is_large() {
            return Ok(vec![Whole::LargeKey(self.take())]);
        }
        if self.unfinished.is_empty() {
            return Ok(Vec::new());
        }
        Ok(vec![Whole::Keys(Groups::of(Updates::concat(&self.take())?, self.key_columns)?)])
    }

    fn is_large(&self) -> bool {
        self.unfinished_updates > LARGE_KEY_UPDATES || self.unfinished_bytes > LARGE_KEY_BYTES
    }

    fn hold(&mut self, updates: Updates) {
        self.unfinished_updates += updates.len();
        self.unfinished_bytes += size_bytes(&updates);
        self.unfinished.push(updates);
    }

    fn take(&mut self) -> Vec<Updates> {
        std::mem::replace(self, WholeKeys::new(self.key_columns)).unfinished
    }
}

/// The updates of `batch`, in portions that hold all of each of their keys.
pub(super) fn whole_keys(batch: &Batch) -> impl Iterator<Item = Result<Groups>> + Send + use<> {
    let key_columns = batch.schema().key().len();
    let mut keys = WholeKeys::new(key_columns);
    let mut wholes = move |portion: Option<trace::Result<Updates>>| match portion {
        Some(portion) => keys.push(portion?),
        None => keys.finish(),
    };
    batch.read(Read::all()).map(Some).chain([None]).flat_map(move |portion| match wholes(portion) {
        Ok(wholes) => Vec::from_iter(wholes.into_iter().map(|whole| whole.into_groups(key_columns))),
        Err(fault) => vec![Err(fault)],
    })
}

/// Whether `next` starts as `earlier` ends, in their first `columns`. Neither may be empty.
pub(super) fn continues(earlier: &Updates, next: &Updates, columns: usize) -> Result<bool> {
    let is_equal = |(earlier, next): (&ArrayRef, &ArrayRef)| {
        Ok(make_comparator(earlier, next, SortOptions::default())?(earlier.len() - 1, 0).is_eq())
    };
    let mut pairs = earlier.columns.iter().zip(&next.columns).take(columns).map(is_equal);
    pairs.find(|is_equal| *is_equal != Ok(true)).unwrap_or(Ok(true))
}
