//! Lets a hash join outgrow memory, which DataFusion's can't.
//!
//! The side that the join holds is read first. If it fits, the join runs as it is. Otherwise both sides are dealt out among files
//! by a hash of their keys, and each pair of files is joined in the same way. Rows that match are in one pair, so that gives every
//! kind of join's rows, though in another order.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::common::hash_utils::{QualityRandomState, create_hashes};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{JoinType, Result};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream as Rows, SpillFile, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{ChildrenPropertiesMode, ExecutionPlan, ReplaceChildrenOptions, SpillManager};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use super::wide_rows;
use crate::budget;

const PARTITIONS: usize = 16;
/// What is still too large after so many rounds is mostly one key.
const MAX_DEPTH: u64 = 3;
/// The join copies its rows into one batch, and has an entry in its table for each.
const COPIES: usize = 2;
const ENTRY_BYTES: usize = 32;

/// `None` if `operator` is no join, or has promised an order. One with no keys stays in memory.
pub fn execute(operator: &Arc<dyn ExecutionPlan>, context: &Arc<TaskContext>) -> Option<Result<Rows>> {
    let operator = Some(operator).filter(|it| it.properties().output_ordering().is_none())?;
    let by_hashes = operator.downcast_ref::<HashJoinExec>().map(|join| (join.left(), join.right(), 0));
    let by_loops = operator.downcast_ref::<NestedLoopJoinExec>().map(|join| (join.left(), join.right(), MAX_DEPTH));
    let (held, probing, depth) = by_hashes.or(by_loops)?;
    let sides = held.execute(0, context.clone()).and_then(|held| {
        Ok(joined(operator.clone(), held, probing.execute(0, context.clone())?, depth, context.clone()))
    });
    Some(sides)
}

fn joined(
    operator: Arc<dyn ExecutionPlan>,
    mut held: Rows,
    probing: Rows,
    depth: u64,
    context: Arc<TaskContext>,
) -> Rows {
    let schema = operator.schema();
    let rows = async_stream::try_stream! {
        let memory = MemoryConsumer::new("join").with_can_spill(depth < MAX_DEPTH).register(context.memory_pool());
        let mut batches = Vec::new();
        let mut fits = true;
        while fits {
            let Some(batch) = held.try_next().await? else { break };
            fits = memory.try_grow(COPIES * get_record_batch_memory_size(&batch) + ENTRY_BYTES * batch.num_rows()).is_ok();
            batches.push(Ok(batch));
        }
        let holds_nothing = batches.iter().flatten().all(|batch| batch.num_rows() == 0);
        let batches = stream::iter(batches);
        if fits {
            // A join that holds nothing may never read its other side.
            let may_skip = holds_nothing && !keeps_unmatched_probes(&*operator);
            let (probing, context) = wide_rows::measure(probing, usize::from(!may_skip), &context).await?;
            for await batch in in_memory(operator, with_schema(held.schema(), batches), probing, context)? {
                yield batch?;
            }
            return;
        }
        drop(memory);
        let join = operator.downcast_ref::<HashJoinExec>().expect("it is a hash join");
        let (held_keys, probing_keys): (Vec<_>, Vec<_>) = join.on().iter().cloned().unzip();
        let held = partition(with_schema(held.schema(), batches.chain(held)), &held_keys, depth, &context).await?;
        let probing = partition(probing, &probing_keys, depth, &context).await?;
        for (held, probing) in held.into_iter().zip(probing) {
            for await batch in joined(operator.clone(), held, probing, depth + 1, context.clone()) {
                yield batch?;
            }
        }
    };
    with_schema(schema, rows)
}

fn keeps_unmatched_probes(join: &dyn ExecutionPlan) -> bool {
    let by_hashes = join.downcast_ref::<HashJoinExec>().map(HashJoinExec::join_type);
    let kind = by_hashes.or(join.downcast_ref::<NestedLoopJoinExec>().map(NestedLoopJoinExec::join_type));
    !matches!(kind, Some(JoinType::Inner | JoinType::RightSemi))
}

fn in_memory(join: Arc<dyn ExecutionPlan>, held: Rows, probing: Rows, context: Arc<TaskContext>) -> Result<Rows> {
    let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
    join.replace_children(vec![source(held)?, source(probing)?], options)?.reset_state()?.execute(0, context)
}

/// Writes `rows` to files, and gives the rows of each.
async fn partition(
    mut rows: Rows,
    keys: &[Arc<dyn PhysicalExpr>],
    depth: u64,
    context: &TaskContext,
) -> Result<Vec<Rows>> {
    let disk = disk_for(rows.schema(), context);
    let mut files = (0..PARTITIONS).map(|_| disk.create_in_progress_file("join")).collect::<Result<Vec<_>>>()?;
    while let Some(batch) = rows.try_next().await? {
        let columns = keys.iter().map(|key| key.evaluate(&batch)?.into_array(batch.num_rows()));
        let mut hashes = vec![0; batch.num_rows()];
        create_hashes(columns.collect::<Result<Vec<_>>>()?, &QualityRandomState::with_seed(depth), &mut hashes)?;
        let mut shares = vec![Vec::new(); PARTITIONS];
        // Each round takes other bits too, since not every type's hash depends on the seed.
        let share_of = |hash: u64| (hash >> (32 + depth as u32 * PARTITIONS.ilog2())) as usize % PARTITIONS;
        (0..).zip(hashes).for_each(|(row, hash)| shares[share_of(hash)].push(row));
        for (file, share) in files.iter_mut().zip(shares).filter(|(_, share)| !share.is_empty()) {
            file.append_batch(&take_record_batch(&batch, &UInt32Array::from(share))?)?;
        }
    }
    files.into_iter().map(|mut file| read_back(&disk, file.finish()?)).collect()
}

pub(super) fn disk_for(schema: SchemaRef, context: &TaskContext) -> SpillManager {
    SpillManager::new(context.runtime_env(), SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0), schema)
}

pub(super) fn read_back(disk: &SpillManager, file: Option<Arc<dyn SpillFile>>) -> Result<Rows> {
    let rows = file.map(|file| disk.read_spill_as_stream_unbuffered(file, None)).transpose()?;
    let checked = |batch| budget::check().map_err(Into::into).and(batch);
    Ok(with_schema(disk.schema().clone(), stream::iter(rows).flatten().map(checked)))
}

pub(super) fn with_schema(
    schema: SchemaRef,
    batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
) -> Rows {
    Box::pin(RecordBatchStreamAdapter::new(schema, batches))
}

pub(super) fn source(rows: Rows) -> Result<Arc<dyn ExecutionPlan>> {
    let schema = rows.schema();
    let once = Arc::new(Once { schema: schema.clone(), rows: Mutex::new(Some(rows)) });
    Ok(Arc::new(StreamingTableExec::try_new(schema, vec![once], None, [], false, None)?))
}

/// A table that can be read once.
struct Once {
    schema: SchemaRef,
    rows: Mutex<Option<Rows>>,
}

impl PartitionStream for Once {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> Rows {
        self.rows.lock().unwrap_or_else(PoisonError::into_inner).take().expect("an operator reads each input once")
    }
}

impl fmt::Debug for Once {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an operator's input")
    }
}
