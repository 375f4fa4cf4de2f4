//! What [`Reducer::Window`](crate::Reducer::Window) computes. Positions count value columns from zero.
//!
//! Every window function is an aggregate of a frame. `lag` is the last value of a frame of one row, and a rank is a count.

use arrow::datatypes::DataType;
use trace::ColumnOrder;

/// Appends the result of each call to each row whose count is positive.
///
/// If some frames start with the partition, one more column follows. It is the *carry*: their aggregates of all earlier rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    /// Ties are broken by all value columns, ascending, NULLs last.
    pub order: Vec<ColumnOrder>,
    /// Rows that are equal in so many of the first columns of `order` are peers, and make up a group.
    pub peer_columns: usize,
    pub calls: Vec<Call>,
}

/// A function of the rows from `start` to `end`, with both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub function: Function,
    pub start: Bound,
    pub end: Bound,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Function {
    CountRows,
    CountGroups,
    /// The values that are not NULL.
    Count(usize),
    /// Exact, as in `Reducer::Accumulate`, but of no integer narrower than `Int64`. It is followed by an `Int64` that is 1 if the sum
    /// does not fit its type, and else 0.
    Sum(usize, DataType),
    Min(usize),
    Max(usize),
    /// The value of the frame's row with this number, counted from one.
    Nth(usize, u64),
    Last(usize),
    /// Which of so many equal parts of the frame the current row is in, counted from one. The frame is the whole partition.
    Tile(u64),
}

/// One end of a frame. A negative distance is before the current row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    Unbounded,
    Rows(i64),
    Groups(i64),
    /// Where the one column of the peers reaches the current row's `column`.
    Value {
        column: usize,
        /// A value that is at least as far from the row's own, and that never goes back from one row to the next.
        envelope: usize,
    },
}

impl Window {
    /// Whether a change may need every row of its partition.
    pub(crate) fn reads_whole_partition(&self) -> bool {
        self.calls.iter().any(|call| call.end == Bound::Unbounded)
    }

    pub(crate) fn has_carry(&self) -> bool {
        !self.reads_whole_partition() && self.calls.iter().any(|call| call.start == Bound::Unbounded)
    }

    pub(crate) fn bounds(&self) -> impl Iterator<Item = Bound> {
        self.calls.iter().flat_map(|call| [call.start, call.end])
    }

    /// The columns that its bounds name.
    pub(crate) fn bound_columns(&self) -> impl Iterator<Item = usize> {
        let columns =
            |bound| if let Bound::Value { column, envelope } = bound { Some([column, envelope]) } else { None };
        self.bounds().filter_map(columns).flatten()
    }
}

impl Function {
    pub(crate) fn argument(&self) -> Option<usize> {
        match *self {
            Self::CountRows | Self::CountGroups | Self::Tile(_) => None,
            Self::Count(column)
            | Self::Sum(column, _)
            | Self::Min(column)
            | Self::Max(column)
            | Self::Nth(column, _)
            | Self::Last(column) => Some(column),
        }
    }
}
