//! Part of a one-off query that is planned apart, so that all DataFusion knows of it is its columns.
//!
//! DataFusion reasons about which columns are sorted, equal or constant, and moves sorts accordingly. It gets some of
//! that wrong: it has moved a sort below an `OFFSET`. Nothing can be moved into a stage, or inferred from one.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{TryStreamExt, stream};

pub struct Stage {
    pub plan: LogicalPlan,
    pub state: Arc<SessionState>,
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

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (plan, state) = (self.plan.clone(), self.state.clone());
        let rows =
            async move { execute_stream(state.query_planner().create_physical_plan(&plan, &*state).await?, context) };
        Box::pin(RecordBatchStreamAdapter::new(self.schema().clone(), stream::once(rows).try_flatten()))
    }
}
