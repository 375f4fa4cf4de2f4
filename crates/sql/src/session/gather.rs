//! Joins small batches, each of which would take more memory to keep than its rows do.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use futures::{Stream, TryStreamExt};

use crate::Result;

const ENOUGH_BYTES: usize = 1 << 20;
const ENOUGH_ROWS: usize = 1024;

/// The next rows of `batches`, in their order. The stream is asked again after its end.
pub async fn next(batches: &mut (impl Stream<Item = Result<RecordBatch>> + Unpin)) -> Result<Option<RecordBatch>> {
    let (mut gathered, mut rows, mut bytes) = (Vec::new(), 0, 0);
    while rows < ENOUGH_ROWS
        && bytes < ENOUGH_BYTES
        && let Some(batch) = batches.try_next().await?
    {
        rows += batch.num_rows();
        for column in batch.columns() {
            bytes += column.to_data().get_slice_memory_size()?;
        }
        gathered.push(batch);
    }
    if gathered.len() < 2 {
        return Ok(gathered.pop());
    }
    Ok(Some(concat_batches(gathered[0].schema_ref(), &gathered)?))
}
