//! Filters on the tick's time, with no state but an ordinary arrangement.
//!
//! A row that is present from one time until another is entered in a *schedule* twice: as itself, due
//! at the first, and negated, due at the second. The filter's output is the sum of the entries that
//! are due. The schedule's key is a slot of time, so a tick finds what falls due by probing a few keys.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion_expr_common::operator::Operator::{Divide, Lt};
use datafusion_physical_expr::expressions::{BinaryExpr, is_not_null, lit};

use crate::flow::Flow;
use crate::plan::PlanError;

/// A schedule's key is a slot and a bucket. Its values are the due time, then the row.
pub(crate) const KEY_COLUMNS: usize = 2;
/// Each tick reads its slot again, so a slot is about as long as a tick.
pub(crate) const SLOT_MS: i64 = 256;
/// Spreads the rows of one slot over workers.
pub(crate) const BUCKETS: u32 = 64;

/// The schedule's entries for `flow`.
pub(crate) fn of(mut flow: Flow, from: Option<usize>, until: Option<usize>) -> Result<Flow, PlanError> {
    let width = flow.columns().fields().len();
    for bound in from.into_iter().chain(until) {
        let column = flow.column(bound)?;
        if column.data_type(flow.columns())? != DataType::Int64 {
            return Err(PlanError::new("a bound on the tick's time must be Int64 milliseconds"));
        }
        flow = flow.filter(is_not_null(column)?)?;
    }
    if let (Some(from), Some(until)) = (from, until) {
        let not_empty = BinaryExpr::new(flow.column(from)?, Lt, flow.column(until)?);
        flow = flow.filter(Arc::new(not_empty))?;
    }
    let flow = flow.bucket((0..width).collect(), BUCKETS)?;
    let entries = |bound: Option<usize>| {
        let due = bound.map_or_else(|| Ok(lit(0_i64)), |bound| flow.column(bound))?;
        let slot = Arc::new(BinaryExpr::new(Arc::clone(&due), Divide, lit(SLOT_MS)));
        let row = (0..width).map(|index| flow.column(index));
        flow.clone().map([Ok(slot as _), flow.column(width), Ok(due)].into_iter().chain(row).collect::<Result<_, _>>()?)
    };
    match until {
        Some(_) => Flow::union(vec![entries(from)?, entries(until)?.negate()]),
        None => entries(from),
    }
}
