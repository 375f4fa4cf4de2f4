//! Bounds the text that expressions make. It is asked for before it is allocated.
//!
//! In a view the bounds are fixed, so that a row which fails when it arrives fails again when it leaves. A batch that
//! is refused there is tried again in parts. Any other expression is stopped by its budget sooner than by these.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringBuilder};
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;

use crate::{Error, Result, SqlState, budget};

/// How much longer than the text that it is given a function may make one value.
const MAX_GROWTH_BYTES: usize = 16 << 20;
/// For one call on one batch in a view: two of the longest values that a function can make, and a little.
pub const VIEW_BYTES: usize = 34 << 20;
/// Arrow's offsets reach 2 GiB.
const ONE_OFF_BYTES: usize = 1 << 30;
/// What searching one text may take, which can't be interrupted. A step takes a nanosecond or two.
const MAX_SEARCH_STEPS: usize = 1 << 27;

/// A step is priced at its worst, so it counts for less than a byte that is surely copied.
const STEPS_PER_BYTE: usize = 2;

/// Counts a search towards what all of a view's expressions may do for one row. Elsewhere it does nothing.
pub(super) fn count_steps(steps: usize) -> Result<()> {
    if dataflow::count_work(steps / STEPS_PER_BYTE) { Ok(()) } else { Err(super::pattern::too_slow()) }
}

/// What one call may still make, and how long it may search one text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Room {
    left_bytes: usize,
    search_steps: usize,
    has_budget: bool,
}

impl Room {
    pub const VIEW: Self = Self::fixed(VIEW_BYTES);
    pub const ONE_OFF: Self = Self { left_bytes: ONE_OFF_BYTES, search_steps: MAX_SEARCH_STEPS, has_budget: true };

    pub const fn fixed(left_bytes: usize) -> Self {
        Self { left_bytes, search_steps: MAX_SEARCH_STEPS, has_budget: false }
    }

    /// Whether it is the same on every node, and at every time.
    pub fn is_fixed(self) -> bool {
        !self.has_budget
    }

    /// For each of an expression's `searches`. Where nothing can come between them, they share one allowance.
    pub fn shared_by(self, searches: usize) -> Self {
        if self.is_fixed() { Self { search_steps: self.search_steps / searches.max(1), ..self } } else { self }
    }

    pub(super) fn search_steps(self) -> usize {
        self.search_steps
    }

    /// Fails if a one-off statement must stop, or if a view should try again with fewer rows.
    pub fn check(self) -> Result<()> {
        match self.has_budget {
            true => budget::check(),
            false if dataflow::is_overdue() => Err(Error::internal("an expression is too slow for so many rows")),
            false => Ok(()),
        }
    }

    pub fn take(&mut self, bytes: usize) -> Result<()> {
        self.left_bytes = self.left_bytes.checked_sub(bytes).ok_or_else(|| {
            Error::new(SqlState::LIMIT_EXCEEDED, "an expression makes too much text for one batch of rows")
        })?;
        Ok(())
    }

    /// As [`Self::take`], for `bytes` more of a value that was made from `given_bytes` and has `made_bytes` so far.
    pub fn grow(&mut self, given_bytes: usize, made_bytes: usize, bytes: usize) -> Result<()> {
        if made_bytes.saturating_add(bytes) > given_bytes + MAX_GROWTH_BYTES {
            let message = "requested length too large: a function may make a text at most 16 MiB longer";
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        self.take(bytes)
    }

    /// A column of `texts`, which there is room for.
    pub(super) fn column(self, texts: &[Option<String>]) -> Result<ArrayRef> {
        let bytes = texts.iter().flatten().map(String::len).sum();
        let mut column = StringBuilder::with_capacity(texts.len(), bytes);
        column.extend(texts.iter().map(Option::as_deref));
        Ok(Arc::new(column.finish()))
    }
}

/// The length of all the values together, if they are text or bytes.
pub fn text_bytes(values: &dyn Array) -> usize {
    match values.data_type() {
        DataType::Utf8 => {
            let offsets = values.as_string::<i32>().value_offsets();
            (offsets[offsets.len() - 1] - offsets[0]) as usize
        }
        DataType::Binary => {
            let offsets = values.as_binary::<i32>().value_offsets();
            (offsets[offsets.len() - 1] - offsets[0]) as usize
        }
        DataType::BinaryView => values.as_binary_view().lengths().map(|length| length as usize).sum(),
        DataType::Utf8View => values.as_string_view().lengths().map(|length| length as usize).sum(),
        _ => 0,
    }
}

/// The same for one value.
pub fn value_bytes(value: &ScalarValue) -> usize {
    match value {
        ScalarValue::Binary(Some(bytes)) => bytes.len(),
        _ => value.try_as_str().flatten().map_or(0, str::len),
    }
}

/// The most text and binary data that one row of `columns` can have.
pub fn max_row_bytes(columns: &[ArrayRef]) -> usize {
    let longest = |column: &ArrayRef| match column.as_binary_opt::<i32>() {
        Some(values) => values.offsets().lengths().max().unwrap_or(0),
        None => longest_text_bytes(column),
    };
    columns.iter().map(longest).sum()
}

/// The length of the longest value, if they are text.
pub fn longest_text_bytes(values: &dyn Array) -> usize {
    values.as_string_opt::<i32>().and_then(|texts| texts.offsets().lengths().max()).unwrap_or(0)
}
