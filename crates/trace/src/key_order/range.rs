//! Keys as bytes that compare as SQL's `ORDER BY` would by default, and ranges of those.
//!
//! The bytes are Arrow's row format: each column's after the last's, with none the start of another. So the keys that start with
//! some columns' values are just those that start with their bytes. They are never stored or sent, and may differ between builds.

use arrow::array::ArrayRef;
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};

use crate::Result;

/// The first byte of a NULL, which is above that of any value.
const NULL: u8 = 0xFF;

pub(super) fn converter<'a>(types: impl Iterator<Item = &'a DataType>) -> Result<RowConverter> {
    let options = SortOptions { descending: false, nulls_first: false };
    Ok(RowConverter::new(types.map(|it| SortField::new_with_options(it.clone(), options)).collect())?)
}

/// The keys from `start` on, and before any `end`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    pub(super) start: Vec<u8>,
    pub(super) end: Option<Vec<u8>>,
}

impl KeyRange {
    pub const ALL: Self = Self { start: Vec::new(), end: None };

    /// The keys whose leading columns have the `values`, of which each has one row.
    pub fn starting_with(values: &[ArrayRef]) -> Result<Self> {
        if values.is_empty() {
            return Ok(Self::ALL);
        }
        let rows = converter(values.iter().map(|value| value.data_type()))?.convert_columns(values)?;
        let start = rows.row(0).data().to_vec();
        let end =
            start.iter().rposition(|&byte| byte < u8::MAX).map(|last| [&start[..last], &[start[last] + 1]].concat());
        Ok(Self { start, end })
    }

    /// Of a range that [starts with](Self::starting_with) some values: the part in which the next column is not NULL.
    pub fn without_nulls(&self) -> Self {
        Self { start: self.start.clone(), end: Some([&self.start[..], &[NULL]].concat()) }
    }

    /// All keys before it, and its own if `is_inclusive`.
    pub fn up_to(self, is_inclusive: bool) -> Self {
        Self { start: Vec::new(), end: if is_inclusive { self.end } else { Some(self.start) } }
    }

    /// All keys after it, and its own if `is_inclusive`.
    pub fn onward(self, is_inclusive: bool) -> Self {
        match self.end {
            _ if is_inclusive => Self { start: self.start, end: None },
            Some(end) => Self { start: end, end: None },
            None => Self { start: Vec::new(), end: Some(Vec::new()) },
        }
    }

    pub fn intersection(self, other: Self) -> Self {
        Self { start: self.start.max(other.start), end: self.end.into_iter().chain(other.end).min() }
    }

    /// The least range that has both.
    pub fn hull(self, other: Self) -> Self {
        if self.is_empty() || other.is_empty() {
            return if self.is_empty() { other } else { self };
        }
        Self { start: self.start.min(other.start), end: self.end.zip(other.end).map(|(own, other)| own.max(other)) }
    }

    /// At how many of its two ends it is narrower than `outer`.
    pub fn ends_within(&self, outer: &Self) -> usize {
        usize::from(self.start > outer.start) + usize::from(self.end != outer.end)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && self.end.as_deref().is_none_or(|end| key < end)
    }

    fn is_empty(&self) -> bool {
        self.end.as_ref().is_some_and(|end| *end <= self.start)
    }
}
