//! Scans that only pick rows by their values, and so can be applied wherever that is cheapest.

use arrow::array::RecordBatch;
use trace::Updates;

use super::Scan;
use super::keys::limits;
use crate::Result;
use crate::budget::Planning;

/// Each may be one comparison for every row.
const MAX_VALUES: usize = 128;

impl Scan {
    /// Whether it keeps just the rows that have [`Self::allowed_values`], computes no column, and is quick.
    pub fn only_picks_values(&self) -> bool {
        let filter = &self.request.filter;
        let is_exact = || {
            let limits = limits(filter, &self.layout);
            Ok(limits.len() == filter.conjuncts().len()
                && limits.iter().map(|(_, values)| values.len()).sum::<usize>() <= MAX_VALUES
                && self.allowed_values().is_some_and(|(columns, _)| columns.len() == limits.len())
                && !filter.can_fail())
        };
        self.request.outputs.iter().all(|(_, output)| output.as_column().is_some())
            && Planning::Statement.run(is_exact).unwrap_or(false)
    }

    /// Whether [`Self::inputs`] gives the same for both.
    pub fn has_inputs_of(&self, other: &Scan) -> bool {
        self.columns == other.columns && self.inputs == other.inputs && self.input_schema == other.input_schema
    }

    /// The first half of [`Self::apply`], which evaluates nothing.
    pub fn inputs(&self, updates: &Updates) -> Result<RecordBatch> {
        Ok(RecordBatch::try_new(self.input_schema.clone(), self.input_columns(updates))?)
    }

    /// The second half.
    pub fn apply_to_inputs(&self, inputs: &RecordBatch) -> Result<RecordBatch> {
        self.evaluate(inputs.columns().to_vec())
    }
}
