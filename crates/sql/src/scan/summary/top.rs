//! Keeps at least the first rows in some order. Once it has enough, most others are dropped by one comparison each.

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, Scalar};
use arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use arrow::compute::{
    SortColumn, SortOptions, concat_batches, filter_record_batch, lexsort_to_indices, take_record_batch,
};
use arrow::datatypes::SchemaRef;

use super::{MAX_BYTES, Summarizer};
use crate::Result;

pub struct Top {
    order: Vec<(usize, SortOptions)>,
    limit: usize,
    schema: SchemaRef,
    kept: Vec<RecordBatch>,
    kept_rows: usize,
    kept_bytes: usize,
    /// A value of the first key, not NULL, beyond which no row is needed.
    bound: Option<ArrayRef>,
}

impl Top {
    pub fn new(order: &[(usize, bool, bool)], limit: usize, schema: &SchemaRef) -> Self {
        let key = |&(key, descending, nulls_first): &_| (key, SortOptions::new(descending, nulls_first));
        let order = order.iter().map(key).collect();
        Self { order, limit, schema: schema.clone(), kept: Vec::new(), kept_rows: 0, kept_bytes: 0, bound: None }
    }

    fn keep(&mut self, rows: RecordBatch) {
        self.kept_rows += rows.num_rows();
        self.kept_bytes += rows.get_array_memory_size();
        self.kept.push(rows);
    }
}

impl Summarizer for Top {
    fn may_need(&self, key: &ArrayRef) -> Result<Option<BooleanArray>> {
        let Some(bound) = self.bound.as_ref().map(Scalar::new) else { return Ok(None) };
        let (_, options) = self.order[0];
        let within = if options.descending { gt_eq(key, &bound) } else { lt_eq(key, &bound) }?;
        Ok(Some(match within.nulls() {
            Some(valid) if options.nulls_first => BooleanArray::new(within.values() | &!valid.inner(), None),
            _ => within,
        }))
    }

    fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        let needed = self.may_need(rows.column(self.order[0].0))?;
        let rows = needed.map_or_else(|| Ok(rows.clone()), |needed| filter_record_batch(rows, &needed))?;
        if rows.num_rows() > 0 {
            self.keep(rows);
        }
        if self.kept_rows > 2 * self.limit || self.is_full() {
            let first = self.take()?;
            self.keep(first);
        }
        Ok(())
    }

    fn is_full(&mut self) -> bool {
        self.kept_bytes > MAX_BYTES
    }

    fn take(&mut self) -> Result<RecordBatch> {
        let rows = concat_batches(&self.schema, &std::mem::take(&mut self.kept))?;
        (self.kept_rows, self.kept_bytes) = (0, 0);
        if rows.num_rows() <= self.limit {
            return Ok(rows);
        }
        let key =
            |&(key, options): &(usize, _)| SortColumn { values: rows.column(key).clone(), options: Some(options) };
        let first = lexsort_to_indices(&Vec::from_iter(self.order.iter().map(key)), Some(self.limit))?;
        let first = take_record_batch(&rows, &first)?;
        let last = self.limit.checked_sub(1).map(|last| first.column(self.order[0].0).slice(last, 1));
        self.bound = last.filter(|last| last.null_count() == 0 && !last.data_type().is_nested());
        Ok(first)
    }
}
