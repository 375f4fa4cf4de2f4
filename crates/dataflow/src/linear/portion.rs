//! Some thousands of updates on their way through a branch.
//!
//! Filters and joins only note which rows a column has. Its values are gathered when a step first
//! reads them, so a column is never built for rows that a filter drops.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, BooleanArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use repr::{HashRanges, Time};
use trace::{Column, Schema, Times, Updates};

use crate::fault::{Fault, Result};
use crate::sorter::{VALUE_BYTES, column_text_bytes, text_offsets};

#[derive(Clone)]
pub(crate) struct Portion {
    /// `None` where nothing reads the column.
    columns: Vec<Option<Deferred>>,
    /// The times and counts, with no columns.
    counts: Updates,
    /// Whether a filter of one side of a join may have failed on some of these pairs' rows.
    pub(super) has_errors: bool,
    /// If it is empty, the updates that were read and dropped in its place.
    pub(super) dropped_updates: usize,
}

/// The values at `rows`, or all of them.
#[derive(Clone)]
pub(super) struct Deferred {
    pub values: ArrayRef,
    pub rows: Option<ScalarBuffer<u32>>,
}

impl Deferred {
    fn text_bytes(&self) -> usize {
        match (text_offsets(&self.values), &self.rows) {
            (Some(offsets), Some(rows)) => {
                rows.iter().map(|&row| (offsets[row as usize + 1] - offsets[row as usize]) as usize).sum()
            }
            _ => column_text_bytes(&self.values),
        }
    }

    fn gather(&mut self) -> Result<ArrayRef> {
        if let Some(rows) = self.rows.take() {
            self.values = trace::take_column(&self.values, &UInt32Array::new(rows, None))?;
        }
        Ok(self.values.clone())
    }
}

impl Portion {
    pub(super) fn new(columns: Vec<Option<Deferred>>, times: Times, diffs: ScalarBuffer<i64>) -> Portion {
        Portion { columns, counts: Updates::new(Vec::new(), times, diffs), has_errors: false, dropped_updates: 0 }
    }

    /// An empty portion, which lets the caller stop even where work gives nothing.
    pub(super) fn pause(dropped_updates: usize) -> Portion {
        Portion { dropped_updates, ..Portion::new(Vec::new(), Time::MIN.into(), Vec::new().into()) }
    }

    /// A portion whose `needed` columns are those of `updates`, in order.
    pub fn sparse(updates: Updates, needed: &[bool]) -> Portion {
        let mut present = updates.columns.into_iter().map(|values| Deferred { values, rows: None });
        let columns = needed.iter().map(|&needed| if needed { present.next() } else { None });
        Portion::new(columns.collect(), updates.times, updates.diffs)
    }

    pub fn len(&self) -> usize {
        self.counts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub(super) fn column(&mut self, index: usize) -> Result<ArrayRef> {
        let column = self.columns.get_mut(index).and_then(Option::as_mut);
        column.ok_or_else(|| Fault(format!("a flow reads its column {index}, which was not kept")))?.gather()
    }

    /// Adds a column, and returns its position.
    pub(super) fn append(&mut self, values: ArrayRef) -> usize {
        self.columns.push(Some(Deferred { values, rows: None }));
        self.columns.len() - 1
    }

    pub(super) fn project(&mut self, columns: &[Option<usize>]) {
        self.columns = columns.iter().map(|&column| self.columns[column?].clone()).collect();
    }

    pub(super) fn negate(&mut self) -> Result<()> {
        self.counts = self.counts.negate()?;
        Ok(())
    }

    /// Keeps the rows for which `keep` is true, and not NULL.
    pub(super) fn filter(&mut self, keep: &BooleanArray) {
        let keep = keep.nulls().map_or_else(|| keep.values().clone(), |nulls| keep.values() & nulls.inner());
        let count = keep.count_set_bits();
        if count < self.len() {
            let mut rows = Vec::with_capacity(count);
            rows.extend(keep.set_indices_u32());
            *self = self.select(rows.into());
        }
    }

    /// Keeps the rows whose key hash as rows of `schema` is `wanted`.
    pub fn keep_key_hashes(&mut self, schema: &Schema, wanted: &HashRanges) -> Result<()> {
        let keys = (0..schema.key().len()).map(|column| self.column(column)).collect::<Result<Vec<_>>>()?;
        self.filter(&in_key_hashes(schema, &keys, self.len(), wanted)?);
        Ok(())
    }

    /// The given rows. Columns that shared a list of rows still do.
    pub(super) fn select(&self, rows: ScalarBuffer<u32>) -> Portion {
        let mut composed: Vec<(&ScalarBuffer<u32>, ScalarBuffer<u32>)> = Vec::new();
        let mut columns = Vec::with_capacity(self.columns.len());
        for column in &self.columns {
            columns.push(column.as_ref().map(|column| {
                let rows = column.rows.as_ref().map_or_else(
                    || rows.clone(),
                    |earlier| {
                        let known = composed.iter().position(|(from, _)| from.ptr_eq(earlier)).unwrap_or_else(|| {
                            composed.push((earlier, pick(earlier, &rows)));
                            composed.len() - 1
                        });
                        composed[known].1.clone()
                    },
                );
                Deferred { values: column.values.clone(), rows: Some(rows) }
            }));
        }
        let times = match &self.counts.times {
            Times::One(time) => Times::One(*time),
            Times::Each(times) => Times::Each(pick(times, &rows)),
        };
        Portion { has_errors: self.has_errors, ..Portion::new(columns, times, pick(&self.counts.diffs, &rows)) }
    }

    pub(super) fn slice(&self, rows: Range<usize>) -> Portion {
        if rows.len() == self.len() { self.clone() } else { self.select(rows.map(|row| row as u32).collect()) }
    }

    /// About the memory that its columns would take once gathered. A row counts the same in any portion.
    pub(super) fn size_bytes(&self) -> usize {
        self.columns.iter().flatten().map(|column| self.len() * VALUE_BYTES + column.text_bytes()).sum()
    }

    /// The positions of the columns that were kept.
    pub(super) fn kept_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.columns.len()).filter(|&column| self.columns[column].is_some())
    }

    /// The columns that were kept, gathered.
    pub fn into_updates(self) -> Result<Updates> {
        let columns = self.columns.into_iter().flatten().map(|mut column| column.gather());
        Ok(Updates { columns: columns.collect::<Result<_>>()?, ..self.counts })
    }
}

/// Which of `rows` keys have a key hash that is `wanted`.
pub(crate) fn in_key_hashes(
    schema: &Schema,
    keys: &[ArrayRef],
    rows: usize,
    wanted: &HashRanges,
) -> Result<BooleanArray> {
    let key_hashes = schema.key_hashes(keys, rows)?;
    let keep = match wanted.ranges() {
        &[only] => {
            BooleanBuffer::collect_bool(rows, |row| key_hashes[row].wrapping_sub(only.first) <= only.last - only.first)
        }
        _ => BooleanBuffer::collect_bool(rows, |row| wanted.contains(key_hashes[row])),
    };
    Ok(BooleanArray::new(keep, None))
}

fn pick<T: arrow::datatypes::ArrowNativeType>(values: &[T], rows: &[u32]) -> ScalarBuffer<T> {
    trace::take_values(values, rows).into()
}

/// A hash of each row's values that is the same on every worker. Columns of types that can't be
/// stored are left out of it.
pub(crate) fn hash_rows(columns: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    let columns: Vec<_> = columns.iter().filter(|column| Column::supports(column.data_type())).cloned().collect();
    Ok(trace::hash_rows(&columns, rows)?)
}
