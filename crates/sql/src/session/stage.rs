//! Part of a one-off query that is planned apart, so that all DataFusion knows of it is its columns.
//!
//! DataFusion reasons about which columns are sorted, equal or constant, and gets some of that wrong. Even with none
//! of its optimizer's rules, an aggregate, a sort or a window acts on what it believes of its input. So each of them
//! reads a stage, from which nothing can be inferred.
//!
//! A union is a stage too. Its branches run one after another, so that only one has memory and scans under way.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::task::unconstrained;

use super::run_plan;
use super::source::repeating;

pub struct Stage {
    pub plan: LogicalPlan,
    pub state: Arc<SessionState>,
    /// Whether the last column is a count, and each row is given that often.
    pub repeats: bool,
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
