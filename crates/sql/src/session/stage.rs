//! Part of a one-off query that is planned apart, so that all DataFusion knows of it is its columns.
//!
//! DataFusion reasons about which columns are sorted, equal or constant, and gets some of that wrong. Even with none
//! of its optimizer's rules, an aggregate, a sort or a window acts on what it believes of its input. So each of them
//! reads a stage, from which nothing can be inferred.
//!
//! A union is a stage too. Its branches run one after another, so that only one has memory and scans under way.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::empty::EmptyTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::{LogicalPlan, TableScan, TableScanBuilder};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::task::unconstrained;

use super::run_plan;
use super::source::repeating;
use crate::Result;

pub struct Stage {
    pub plan: LogicalPlan,
    pub state: Arc<SessionState>,
    /// Whether the last column is a count, and each row is given that often.
    pub repeats: bool,
}

/// A `plan` that DataFusion has made by itself, with a stage below each operator that would act on its beliefs.
pub fn with_stages(plan: LogicalPlan, state: &Arc<SessionState>) -> Result<LogicalPlan> {
    // DataFusion compares scans by name, and evaluates only one of two subqueries that it takes for equal.
    let mut stages = 0;
    let mut staged = |plan: LogicalPlan| {
        stages += 1;
        let columns = plan.schema().clone();
        let stage = Arc::new(Stage { plan, state: state.clone(), repeats: false });
        let source = provider_as_source(Arc::new(StreamingTable::try_new(columns.inner().clone(), vec![stage])?));
        // Its columns keep the names of their tables.
        let blank = provider_as_source(Arc::new(EmptyTable::new(Arc::new(Schema::empty()))));
        let named = TableScanBuilder::new(format!("stage{stages}"), blank).build()?;
        let scan = TableScan { source, projected_schema: columns, ..named };
        Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
    };
    let plan = plan.transform_up_with_subqueries(|operator| match operator {
        LogicalPlan::Aggregate(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) | LogicalPlan::Limit(_) => {
            operator.map_children(&mut staged)
        }
        _ => Ok(Transformed::no(operator)),
    });
    Ok(plan?.data)
}

impl fmt::Debug for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("stage")
    }
}

impl PartitionStream for Stage {
    fn schema(&self) -> &SchemaRef {
        self.plan.schema().inner()
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let plans = match &self.plan {
            LogicalPlan::Union(union) => union.inputs.clone(),
            plan => vec![Arc::new(plan.clone())],
        };
        let state = self.state.clone();
        let rows = stream::iter(plans).then(move |plan| {
            let state = state.clone();
            async move { run_plan(&plan, &state).await }
        });
        // Each stage spends a unit of the runtime's budget for a poll, so a poll would never reach the bottom of a long
        // chain of them. Within a stage, only time makes the task yield.
        let rows = rows.try_flatten();
        let mut rows = if self.repeats { repeating(rows.err_into()).err_into().boxed() } else { rows.boxed() };
        let rows = stream::poll_fn(move |context| unconstrained(rows.next()).poll_unpin(context));
        Box::pin(RecordBatchStreamAdapter::new(self.schema().clone(), rows))
    }
}
