//! What a scan's filter and outputs are like, so that each can be applied wherever that is cheapest.

use arrow::array::{AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use trace::Updates;

use super::Scan;
use super::keys::limits;
use super::pieces::where_true;
use crate::Result;
use crate::budget::{Planning, refusable};

/// Each may be one comparison for every row.
const MAX_VALUES: usize = 128;

impl Scan {
    pub fn keeps_every_row(&self) -> bool {
        self.filter.is_none()
    }

    pub fn computes_no_column(&self) -> bool {
        self.request.outputs.iter().all(|(_, output)| output.as_column().is_some())
    }

    /// Whether it keeps just the rows that have [`Self::allowed_values`], and finds them quickly.
    pub fn keeps_just_its_values(&self) -> bool {
        let filter = &self.request.filter;
        let is_exact = || {
            let limits = limits(filter, &self.layout);
            Ok(limits.len() == filter.conjuncts().len()
                && limits.iter().map(|(_, values)| values.len()).sum::<usize>() <= MAX_VALUES
                && self.allowed_values().is_some_and(|(columns, _)| columns.len() == limits.len())
                && !filter.can_fail())
        };
        Planning::Statement.run(is_exact).unwrap_or(false)
    }

    /// Which of `updates` pass its filter. They have the arrangement's [`Self::columns`].
    pub fn passes(&self, updates: &Updates) -> Result<BooleanBuffer> {
        let Some(filter) = &self.filter else { return Ok(BooleanBuffer::new_set(updates.len())) };
        let rows = RecordBatch::try_new(self.input_schema.clone(), self.input_columns(updates))?;
        refusable(|| Ok(where_true(filter.evaluate(&rows)?.as_boolean())))
    }
}
