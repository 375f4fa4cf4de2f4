//! Gives a sort, a grouping or a join a batch size that suits its rows.
//!
//! DataFusion cuts batches by rows. A join holds a few, and a merge holds several of each file that was spilled, which with rows of
//! kilobytes is all of them. So the first rows are read ahead and measured. A scan gives them by their hashes, so they are typical.
//! A sort keeps every row anyway, so if its first are long, all are measured.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream as Rows, TaskContext};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ChildrenPropertiesMode, ExecutionPlan, InputOrderMode, ReplaceChildrenOptions};
use futures::{StreamExt, TryStreamExt, stream};

use super::partitioned_join::{disk_for, read_back, source, with_schema};
use crate::kernel::text_bytes;

/// About how much text a batch should have.
const BATCH_BYTES: usize = 256 << 10;
/// So much that a few long rows at the start don't pass for typical.
const SAMPLE_BYTES: usize = 12 << 20;
/// A short column can keep alive the whole message that it came in.
const MAX_HELD_BYTES: usize = 2 * SAMPLE_BYTES;

/// `None` unless `operator` is one that reads all its input before it gives a row, and may spill it.
pub fn execute(operator: &Arc<dyn ExecutionPlan>, context: &Arc<TaskContext>) -> Option<Result<Rows>> {
    let sort = operator.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none());
    let grouping = operator
        .downcast_ref::<AggregateExec>()
        .filter(|grouping| !grouping.group_expr().is_empty() && *grouping.input_order_mode() == InputOrderMode::Linear);
    let input = sort.map(SortExec::input).or(grouping.map(AggregateExec::input))?;
    let input = Some(input).filter(|input| input.properties().output_ordering().is_none())?;
    Some(input.execute(0, context.clone()).map(|rows| sized(operator.clone(), rows, context.clone())))
}

fn sized(operator: Arc<dyn ExecutionPlan>, input: Rows, context: Arc<TaskContext>) -> Rows {
    let schema = operator.schema();
    let rows = async move {
        let mut sample = Sample::of(input, context.session_config().batch_size()).await?;
        if operator.downcast_ref::<SortExec>().is_some() && sample.size.rows < context.session_config().batch_size() {
            sample.take_all(&context).await?;
        }
        let (input, context) = sample.finish(&context);
        let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
        operator.replace_children(vec![source(input)?], options)?.execute(0, context)
    };
    with_schema(schema, stream::once(rows).try_flatten())
}

/// All of `input`, and a context for its reader that goes by about the first `sample_rows`.
pub async fn measure(input: Rows, sample_rows: usize, context: &TaskContext) -> Result<(Rows, Arc<TaskContext>)> {
    Ok(Sample::of(input, sample_rows).await?.finish(context))
}

#[derive(Default)]
struct Size {
    rows: usize,
    text_bytes: usize,
}

impl Size {
    fn add(&mut self, batch: &RecordBatch) {
        self.rows += batch.num_rows();
        self.text_bytes += batch.columns().iter().map(|column| text_bytes(column)).sum::<usize>();
    }
}

/// An input, of which some or all has been measured.
struct Sample {
    first: Vec<RecordBatch>,
    rest: Rows,
    size: Size,
}

impl Sample {
    async fn of(input: Rows, rows: usize) -> Result<Self> {
        let (mut first, mut rest) = (Vec::new(), with_schema(input.schema(), input.fuse()));
        let (mut size, mut held_bytes) = (Size::default(), 0);
        while size.rows < rows && size.text_bytes < SAMPLE_BYTES && held_bytes < MAX_HELD_BYTES {
            let Some(batch) = rest.try_next().await? else { break };
            if batch.num_rows() > 0 {
                size.add(&batch);
                held_bytes += get_record_batch_memory_size(&batch);
                first.push(batch);
            }
        }
        Ok(Self { first, rest, size })
    }

    /// Measures the rest too. What does not fit in memory waits in a file.
    async fn take_all(&mut self, context: &TaskContext) -> Result<()> {
        let memory = MemoryConsumer::new("sample").with_can_spill(true).register(context.memory_pool());
        memory.grow(self.first.iter().map(get_record_batch_memory_size).sum());
        let (disk, mut file) = (disk_for(self.rest.schema(), context), None);
        while let Some(batch) = self.rest.try_next().await? {
            self.size.add(&batch);
            if file.is_none() && memory.try_grow(get_record_batch_memory_size(&batch)).is_err() {
                file = Some(disk.create_in_progress_file("sort")?);
            }
            match &mut file {
                Some(file) => _ = file.append_batch(&batch)?,
                None => self.first.push(batch),
            }
        }
        if let Some(mut file) = file {
            self.rest = read_back(&disk, file.finish()?)?;
        }
        Ok(())
    }

    /// The whole input, and a context whose batch size suits what was measured.
    fn finish(self, context: &TaskContext) -> (Rows, Arc<TaskContext>) {
        let Self { first, rest, size } = self;
        let max_rows = context.session_config().batch_size();
        let batch_rows = (BATCH_BYTES * size.rows).checked_div(size.text_bytes).unwrap_or(max_rows).clamp(1, max_rows);
        let config = context.session_config().clone().with_batch_size(batch_rows);
        let context = TaskContext::default().with_session_config(config).with_runtime(context.runtime_env());
        (with_schema(rest.schema(), stream::iter(first).map(Ok).chain(rest)), Arc::new(context))
    }
}
