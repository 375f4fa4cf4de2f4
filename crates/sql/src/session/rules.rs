//! The only changes that DataFusion may make to a physical plan.
//!
//! Its other rules act on what it believes about constants, orders and statistics, and some of those beliefs are false.
//! These look at one operator and its input, and at no such belief. Nothing adds a sort or merges partitions, so a plan
//! must have one partition throughout, and must itself sort what a window reads.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::combine_partial_final_agg::CombinePartialFinalAggregate;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

pub fn all() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![
        // With one partition, the second phase of an aggregate has nothing to merge.
        Arc::new(CombinePartialFinalAggregate::new()),
        Arc::new(WholeRanges),
        // This only makes sources yield to other tasks.
        Arc::new(EnsureCooperative::new()),
    ]
}

/// Has a `RANGE` frame that ends at an offset wait for its whole partition.
///
/// The streaming operator takes a frame that ends at `n PRECEDING` for complete at once. But for a key that is NULL, NaN
/// or infinite, it ends with the last of the row's peers, which may be in a later batch.
#[derive(Debug)]
struct WholeRanges;

impl PhysicalOptimizerRule for WholeRanges {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let ends_at_offset = |frame: &WindowFrame| {
            frame.units == WindowFrameUnits::Range && frame.end_bound != WindowFrameBound::CurrentRow
        };
        let replace = |operator: Arc<dyn ExecutionPlan>| match operator.downcast_ref::<BoundedWindowAggExec>() {
            Some(window) if window.window_expr().iter().any(|call| ends_at_offset(call.get_window_frame())) => {
                let whole = WindowAggExec::try_new(window.window_expr().to_vec(), window.input().clone(), false)?;
                Ok(Transformed::yes(Arc::new(whole) as _))
            }
            _ => Ok(Transformed::no(operator)),
        };
        plan.transform_up(replace).data()
    }

    fn name(&self) -> &str {
        "WholeRanges"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
