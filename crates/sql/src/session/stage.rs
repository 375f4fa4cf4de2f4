//! Part of a one-off query that is planned apart, so that all DataFusion knows of it is its columns.
//!
//! DataFusion reasons about which columns are sorted, equal or constant, and gets some of that wrong. Even with none
//! of its optimizer's rules, an aggregate, a sort or a window acts on what it believes of its input. So each of them
//! reads a stage, from which nothing can be inferred.
//!
//! A union is a stage too. Its branches run one after another, so that only one has memory and scans under way.

use std::fmt;
use std::sync::Arc;

use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::task::unconstrained;

use super::run_plan;
use super::source::repeating;

const GATHERED_ROWS: usize = 256;

pub struct Stage {
    pub plan: LogicalPlan,
    pub state: Arc<SessionState>,
    pub delivery: Delivery,
}

/// How a stage hands on its rows.
#[derive(Clone, Copy)]
pub enum Delivery {
    Unchanged,
    /// The last column is a count, and each row is given that often.
    Repeated,
    /// A row is given only once the operators above have done with the one before.
    Singly,
    /// Rows that came singly are put into batches again.
    Gathered,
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
        let mut rows = match self.delivery {
            Delivery::Unchanged => rows.boxed(),
            Delivery::Repeated => repeating(rows.err_into()).err_into().boxed(),
            Delivery::Singly => rows
                .map_ok(|batch| stream::iter((0..batch.num_rows()).map(move |row| Ok(batch.slice(row, 1)))))
                .try_flatten()
                .boxed(),
            Delivery::Gathered => rows
                .try_chunks(GATHERED_ROWS)
                .map_err(|error| error.1)
                .and_then(async |rows| Ok(concat_batches(rows[0].schema_ref(), &rows)?))
                .boxed(),
        };
        let rows = stream::poll_fn(move |context| unconstrained(rows.next()).poll_unpin(context));
        Box::pin(RecordBatchStreamAdapter::new(self.schema().clone(), rows))
    }
}
