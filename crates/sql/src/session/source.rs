//! Feeds a scan's signed batches to DataFusion, which knows only plain rows.
//!
//! A row is repeated as often as its count says, a bounded batch at a time, and not at all if that is negative.
//! Where to pass over such a row could change the answer, the scan fails instead.

use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{Int64Type, SchemaRef};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::{Error, Result, RowStream, Scan, Source, SqlState, max_row_bytes};

const BATCH_ROWS: usize = 8192;
const BATCH_BYTES: usize = 4 << 20;

pub struct Scanned {
    pub source: Arc<dyn Source>,
    pub scan: Arc<Scan>,
    /// The scan's columns, the last of which is the count.
    pub schema: SchemaRef,
    pub negative: Negative,
}

/// What a scan does with a row whose count is negative.
#[derive(Clone, Copy)]
pub enum Negative {
    /// It gives each row once, whatever its count.
    Kept,
    PassedOver,
    Refused,
}

impl fmt::Debug for Scanned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.scan.relation().name)
    }
}

impl PartitionStream for Scanned {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let schema = self.schema.clone();
        let renamed = move |batch: Result<RecordBatch>| -> Result<_> {
            Ok(RecordBatch::try_new(schema.clone(), batch?.columns().to_vec())?)
        };
        let batches = self.source.scan(self.scan.clone()).map(renamed);
        let relation = self.scan.relation().clone();
        let rows = match self.negative {
            Negative::Kept => batches.boxed(),
            Negative::PassedOver => repeating(batches),
            Negative::Refused => repeating(batches.map(move |batch| without_negative(batch?, &relation.name))),
        };
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), rows.map_err(Into::into)))
    }
}

fn without_negative(batch: RecordBatch, relation: &str) -> Result<RecordBatch> {
    let counts = batch.column(batch.num_columns() - 1).as_primitive::<Int64Type>();
    if counts.values().iter().all(|&count| count >= 0) {
        return Ok(batch);
    }
    let message = format!("\"{relation}\" has a row whose count is negative, which this query can't take into account");
    let hint = "negative_rows() lists such rows. Insert them to cancel them, or read a materialized view of the query.";
    Err(Error::new(SqlState::DATA_EXCEPTION, message).with_hint(hint))
}

/// Each row as often as its last column says.
pub fn repeating(batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static) -> RowStream {
    batches.map_ok(|batch| stream::iter(repeated(batch))).try_flatten().boxed()
}

fn repeated(batch: RecordBatch) -> Box<dyn Iterator<Item = Result<RecordBatch>> + Send> {
    let counts = batch.column(batch.num_columns() - 1).as_primitive::<Int64Type>().clone();
    if counts.values().iter().all(|&count| count == 1) {
        return Box::new(std::iter::once(Ok(batch)));
    }
    let mut rows = (0..counts.len()).flat_map(move |row| (0..counts.value(row)).map(move |_| row as u32));
    let batch_rows = (BATCH_BYTES / max_row_bytes(batch.columns()).max(1)).clamp(1, BATCH_ROWS);
    Box::new(std::iter::from_fn(move || {
        let rows = UInt32Array::from_iter_values(Vec::from_iter(rows.by_ref().take(batch_rows)));
        (!rows.is_empty()).then(|| Ok(take_record_batch(&batch, &rows)?))
    }))
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, BinaryArray, Int64Array, StringArray};

    use super::*;

    #[test]
    fn a_long_row_is_repeated_a_few_times_in_each_batch() {
        let long = "x".repeat(BATCH_BYTES / 4);
        let values: [ArrayRef; 2] =
            [Arc::new(StringArray::from(vec![long.as_str()])), Arc::new(BinaryArray::from(vec![long.as_bytes()]))];
        for value in values {
            let signed = RecordBatch::try_from_iter([("value", value), ("count", Arc::new(Int64Array::from(vec![9])))]);
            assert_eq!(Vec::from_iter(repeated(signed.unwrap()).map(|rows| rows.unwrap().num_rows())), [4, 4, 1]);
        }
    }
}
