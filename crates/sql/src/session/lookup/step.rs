//! What a lookup does to the few rows that it has found. They are all at hand, so each step is a kernel or two of Arrow's.

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{SortColumn, SortOptions, filter_record_batch, lexsort_to_indices, take_arrays};
use arrow::datatypes::SchemaRef;

use crate::Result;
use crate::scalar::Evaluator;

/// There may be no columns.
pub struct Rows {
    pub columns: Vec<ArrayRef>,
    pub count: usize,
}

pub enum Step {
    Filter {
        input: SchemaRef,
        condition: Evaluator,
    },
    /// Adds columns after the others.
    Map {
        input: SchemaRef,
        computed: Vec<Evaluator>,
    },
    /// By the columns at these positions, of which there is at least one.
    Sort(Vec<(usize, SortOptions)>),
    Limit {
        offset: usize,
        limit: usize,
    },
}

impl Rows {
    pub fn into_batch(self, schema: &SchemaRef) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(self.count));
        Ok(RecordBatch::try_new_with_options(schema.clone(), self.columns, &options)?)
    }

    /// Each row as often as its count says.
    pub fn repeated(self, counts: &[i64]) -> Result<Self> {
        if counts.iter().all(|&count| count == 1) {
            return Ok(self);
        }
        let rows = (0..).zip(counts).flat_map(|(row, &count)| (0..count).map(move |_| row));
        self.take(&Vec::<u32>::from_iter(rows).into())
    }

    fn take(&self, rows: &UInt32Array) -> Result<Self> {
        Ok(Self { columns: take_arrays(&self.columns, rows, None)?, count: rows.len() })
    }
}

impl Step {
    pub fn apply(&self, rows: Rows) -> Result<Rows> {
        match self {
            Self::Filter { input, condition } => {
                let batch = rows.into_batch(input)?;
                let (_, columns, count) =
                    filter_record_batch(&batch, condition.evaluate(&batch)?.as_boolean())?.into_parts();
                Ok(Rows { columns, count })
            }
            Self::Map { input, computed } => {
                let batch = rows.into_batch(input)?;
                let computed = computed.iter().map(|scalar| scalar.evaluate(&batch)).collect::<Result<Vec<_>>>()?;
                let (_, mut columns, count) = batch.into_parts();
                columns.extend(computed);
                Ok(Rows { columns, count })
            }
            Self::Sort(order) => {
                let key = |&(column, options): &(usize, SortOptions)| SortColumn {
                    values: rows.columns[column].clone(),
                    options: Some(options),
                };
                rows.take(&lexsort_to_indices(&Vec::from_iter(order.iter().map(key)), None)?)
            }
            &Self::Limit { offset, limit } => {
                let offset = offset.min(rows.count);
                let count = limit.min(rows.count - offset);
                Ok(Rows { columns: rows.columns.iter().map(|column| column.slice(offset, count)).collect(), count })
            }
        }
    }
}
