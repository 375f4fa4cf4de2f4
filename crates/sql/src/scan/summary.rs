//! What an owner makes of a scan's rows, so that few need be sent: partial aggregates, or the first rows in some order.
//!
//! The query aggregates or sorts the summaries again. So it does not matter how the rows are shared out among summaries, or how
//! often one is cut short, and each takes bounded memory.

mod dense;
mod groups;
mod packed;
mod top;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use repr::SqlType;
use serde::{Deserialize, Serialize};

use crate::kernel::decimal::scale_of;
use crate::{Error, Result};

/// A summary that takes more is sent as it is. So much stays in a core's cache.
const MAX_BYTES: usize = 2 << 20;

/// Positions are among the scan's outputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Summary {
    /// The first `keys` outputs, and then the `partials`. Each row counts once. If groups `may_cancel`, those of retracted rows may be
    /// given too, with partials that add up to zero. With `only_extremes` there are no keys, and a count need only tell if there is a row.
    Groups { keys: usize, partials: Vec<Partial>, may_cancel: bool, only_extremes: bool },
    /// The same columns. Each of `order` says whether it descends, and whether NULLs come first.
    Top { order: Vec<(usize, bool, bool)>, limit: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Partial {
    /// The counts of all rows, or of those in which this is not NULL.
    Count(Option<usize>),
    /// Each value times its row's count. It is exact, and can't overflow.
    Sum(usize),
    /// Of the rows whose count is positive.
    Min(usize),
    Max(usize),
}

/// Makes summaries of signed batches.
pub trait Summarizer: Send {
    fn add(&mut self, rows: &RecordBatch) -> Result<()>;
    /// Which rows could still matter, by these values of [`Summary::first_key`]. `None` if any could.
    fn may_need(&self, _first_key: &ArrayRef) -> Result<Option<BooleanArray>> {
        Ok(None)
    }
    /// Whether it is time to [`Self::take`].
    fn is_full(&mut self) -> bool;
    /// The summary of what has been added since the last call.
    fn take(&mut self) -> Result<RecordBatch>;
}

impl Summary {
    /// Each thread of each owner sends up to so many rows.
    pub const MAX_TOP_ROWS: usize = 10_000;

    /// Whether the summaries of a row's updates add up to that of the row.
    pub fn is_linear(&self) -> bool {
        let is_linear = |partial: &Partial| matches!(partial, Partial::Count(_) | Partial::Sum(_));
        matches!(self, Self::Groups { partials, may_cancel: true, .. } if partials.iter().all(is_linear))
    }

    /// The output that rows are ranked by first.
    pub fn first_key(&self) -> Option<usize> {
        if let Self::Top { order, .. } = self { order.first().map(|(key, ..)| *key) } else { None }
    }

    /// The types of its columns, given those of the scan's outputs. `None` if it can't be made of those.
    pub fn types(&self, outputs: &[SqlType]) -> Option<Vec<SqlType>> {
        match self {
            Self::Top { order, .. } => order.iter().all(|(key, ..)| *key < outputs.len()).then(|| outputs.to_vec()),
            Self::Groups { keys, partials, .. } => {
                let keys = outputs.get(..*keys)?.iter().cloned().map(Some);
                keys.chain(partials.iter().map(|partial| partial.data_type(outputs))).collect()
            }
        }
    }

    /// `rows` and `summary` are the signed schemas of what goes in and what comes out.
    pub fn start(&self, rows: &SchemaRef, summary: &SchemaRef) -> Result<Box<dyn Summarizer>> {
        Ok(match self {
            Self::Groups { keys, partials, .. } => Box::new(groups::Groups::new(*keys, partials, rows, summary)?),
            Self::Top { order, .. } if order.is_empty() => return Err(Error::internal("a top has no order")),
            Self::Top { order, limit } => Box::new(top::Top::new(order, *limit, summary)),
        })
    }
}

impl Partial {
    pub fn data_type(self, outputs: &[SqlType]) -> Option<SqlType> {
        use SqlType::{Bytea, Decimal, Float64, Int16, Int32, Int64, Numeric, WideDecimal};
        match self {
            Self::Count(value) => value.is_none_or(|value| value < outputs.len()).then_some(Decimal(28, 0)),
            Self::Sum(value) => match outputs.get(value)? {
                exact @ (Int16 | Int32 | Int64 | Decimal(..)) => Some(WideDecimal(76, scale_of(&exact.arrow()))),
                // An encoded `Exact`.
                Float64 | Numeric => Some(Bytea),
                _ => None,
            },
            Self::Min(value) | Self::Max(value) => outputs.get(value).filter(|it| groups::has_extremes(it)).cloned(),
        }
    }
}
