//! Gives a grouping or a join a batch size that suits its rows.
//!
//! DataFusion cuts batches by rows. A join holds a few, and a merge holds several of each file that was spilled, which with rows of
//! kilobytes is all of them. So the first rows are read ahead and measured. A scan gives them by their hashes, so they are typical.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream as Rows, TaskContext};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::{ChildrenPropertiesMode, ExecutionPlan, InputOrderMode, ReplaceChildrenOptions};
use futures::{StreamExt, TryStreamExt, stream};

use super::partitioned_join::{source, with_schema};
use crate::kernel::text_bytes;

/// About how much text a batch should have.
const BATCH_BYTES: usize = 256 << 10;
/// So much that a few long rows at the start don't pass for typical.
const SAMPLE_BYTES: usize = 12 << 20;

/// `None` unless `operator` is a grouping that reads all its input before it gives a row, and may spill it.
pub fn execute(operator: &Arc<dyn ExecutionPlan>, context: &Arc<TaskContext>) -> Option<Result<Rows>> {
    let grouping = operator
        .downcast_ref::<AggregateExec>()
        .filter(|grouping| !grouping.group_expr().is_empty() && *grouping.input_order_mode() == InputOrderMode::Linear);
    let input = grouping?.input();
    let input = Some(input).filter(|input| input.properties().output_ordering().is_none())?;
    Some(input.execute(0, context.clone()).map(|rows| sized(operator.clone(), rows, context.clone())))
}

fn sized(operator: Arc<dyn ExecutionPlan>, input: Rows, context: Arc<TaskContext>) -> Rows {
    let schema = operator.schema();
    let rows = async move {
        let (input, context) = measure(input, context.session_config().batch_size(), &context).await?;
        let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
        operator.replace_children(vec![source(input)?], options)?.execute(0, context)
    };
    with_schema(schema, stream::once(rows).try_flatten())
}

/// All of `input`, and a context for its reader that goes by about the first `sample_rows`.
pub async fn measure(input: Rows, sample_rows: usize, context: &TaskContext) -> Result<(Rows, Arc<TaskContext>)> {
    let (schema, mut input) = (input.schema(), input.fuse());
    let (mut sample, mut rows, mut bytes) = (Vec::new(), 0, 0);
    while rows < sample_rows && bytes < SAMPLE_BYTES {
        let Some(batch) = input.try_next().await? else { break };
        rows += batch.num_rows();
        bytes += batch.columns().iter().map(|column| text_bytes(column)).sum::<usize>();
        sample.extend((batch.num_rows() > 0).then_some(Ok(batch)));
    }
    let max_rows = context.session_config().batch_size();
    let batch_rows = (BATCH_BYTES * rows).checked_div(bytes).unwrap_or(max_rows).clamp(1, max_rows);
    let config = context.session_config().clone().with_batch_size(batch_rows);
    let context = TaskContext::default().with_session_config(config).with_runtime(context.runtime_env());
    Ok((with_schema(schema, stream::iter(sample).chain(input)), Arc::new(context)))
}
