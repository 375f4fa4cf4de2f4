//! Runs one of DataFusion's plans within a [`budget`], by standing between each operator and its inputs.
//!
//! At each batch the budget is checked, and the task yields if it has run for long.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, ReplaceChildrenOptions,
    execute_stream,
};
use futures::{StreamExt, stream};

use super::{partitioned_join, spill, wide_rows};
use crate::budget::{self, Budget};
use crate::kernel::text_bytes;

/// A join gives texts as views, which cost nothing to repeat. What follows it spells out this much at a time.
const MAX_SPELLED_BYTES: usize = 1 << 20;
/// A plan whose operators have more columns than this in all may take DataFusion over a time slice.
const MAX_QUICK_COLUMNS: usize = 1000;

/// The rows of `plan`, which is optimised already. Dropping them stops the work, also that in tasks of its own.
pub async fn run_plan(plan: &LogicalPlan, state: &SessionState) -> Result<SendableRecordBatchStream> {
    budget::check()?;
    let mut columns = 0;
    plan.apply(|operator| {
        columns += operator.schema().fields().len();
        Ok(TreeNodeRecursion::Continue)
    })?;
    let planning = state.query_planner().create_physical_plan(plan, state);
    let plan = if columns > MAX_QUICK_COLUMNS { budget::aside(planning).await?? } else { planning.await? };
    let (budget, stop) = Budget::until_dropped();
    let context = state.task_ctx();
    let rows = execute_stream(Arc::new(Paced::of(plan, &budget, &context)?), context)?;
    let schema = rows.schema();
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, rows.inspect(move |_| _ = &stop))))
}

#[derive(Clone)]
struct Paced {
    operator: Arc<dyn ExecutionPlan>,
    /// For when DataFusion runs it in a task of its own.
    budget: Budget,
    /// It goes by this, and not by its parent's, which may be kept from spilling.
    context: Arc<TaskContext>,
}

impl Paced {
    fn of(mut operator: Arc<dyn ExecutionPlan>, budget: &Budget, context: &Arc<TaskContext>) -> Result<Self> {
        if let Some(filter) = operator.downcast_ref::<FilterExec>() {
            // It would gather thousands of rows, however long they are. Now it passes on any two or more as they come.
            operator = Arc::new(filter.with_batch_size(2)?);
        }
        let mut inputs = Vec::<Arc<dyn ExecutionPlan>>::new();
        for input in operator.children() {
            inputs.push(Arc::new(Self::of(input.clone(), budget, context)?));
        }
        if !inputs.is_empty() {
            operator = operator.replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))?;
        }
        let context = if spill::must_stay_in_memory(&*operator) { spill::in_memory(context) } else { context.clone() };
        Ok(Self { operator, budget: budget.clone(), context })
    }
}

fn spelled_bytes(batch: &RecordBatch) -> usize {
    let views =
        batch.columns().iter().filter(|column| matches!(column.data_type(), DataType::Utf8View | DataType::BinaryView));
    views.map(|column| text_bytes(column)).sum()
}

impl ExecutionPlan for Paced {
    fn name(&self) -> &str {
        "Paced"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.operator.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.operator]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut inputs: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { operator: inputs.swap_remove(0), ..Self::clone(&self) }))
    }

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let whole = || self.operator.execute(partition, self.context.clone());
        let spilling = partitioned_join::execute(&self.operator, &self.context);
        let mut batches =
            spilling.or_else(|| wide_rows::execute(&self.operator, &self.context)).unwrap_or_else(whole)?;
        let mut rows = Box::pin(async_stream::try_stream! {
            while let Some(batch) = batches.next().await.transpose()? {
                let mut parts = vec![batch];
                while let Some(part) = parts.pop() {
                    let rows = part.num_rows();
                    if rows > 1 && spelled_bytes(&part) > MAX_SPELLED_BYTES {
                        parts.extend([part.slice(rows / 2, rows - rows / 2), part.slice(0, rows / 2)]);
                        continue;
                    }
                    if budget::should_yield() {
                        tokio::task::yield_now().await;
                    }
                    budget::check()?;
                    yield part;
                }
            }
        });
        let budget = self.budget.clone();
        let rows = stream::poll_fn(move |context| budget.run(|| rows.poll_next_unpin(context)));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}

impl fmt::Debug for Paced {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl DisplayAs for Paced {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
