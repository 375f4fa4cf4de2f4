//! What DataFusion may do to a tool's query.
//!
//! Many of its rules act on beliefs about NULLs and constants that are false. These tables are small, so it is left
//! only the rules without which a query would not run, or would go through every pair of rows. The subqueries that
//! those would make into the wrong joins are refused.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Case, Expr, FetchType, JoinType, LogicalPlan, Operator, SkipType};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::limits::unsupported;

const LOGICAL: [&str; 14] = [
    "rewrite_set_comparison",
    "optimize_unions",
    "replace_distinct_aggregate",
    "decorrelate_predicate_subquery",
    "scalar_subquery_to_join",
    "decorrelate_lateral_join",
    "extract_equijoin_predicate",
    "eliminate_duplicated_expr",
    "eliminate_filter",
    "eliminate_cross_join",
    "eliminate_limit",
    "propagate_empty_relation",
    "push_down_filter",
    "optimize_projections",
];
const PHYSICAL: [&str; 6] = [
    "OutputRequirements",
    "join_selection",
    "EnsureRequirements",
    "CombinePartialFinalAggregate",
    "EnsureCooperative",
    "SanityCheckPlan",
];

pub fn restrict(state: SessionState) -> SessionState {
    let kept = state.optimizers().iter().filter(|rule| LOGICAL.contains(&rule.name())).cloned();
    let logical = [Arc::new(FoldConstants) as _].into_iter().chain(kept).collect();
    let physical = state.physical_optimizers().iter().filter(|rule| PHYSICAL.contains(&rule.name())).cloned().collect();
    let state = SessionStateBuilder::new_from_existing(state);
    state.with_optimizer_rules(logical).with_physical_optimizer_rules(physical).build()
}

/// Evaluates what has only literals for operands, and spells out `coalesce`, which DataFusion can't evaluate.
#[derive(Debug)]
struct FoldConstants;

impl OptimizerRule for FoldConstants {
    fn name(&self) -> &str {
        "fold_constants"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let context = SimplifyContext::builder().with_config_options(config.options());
        let context = context.with_query_execution_start_time(config.query_execution_start_time());
        let (simplifier, names) = (ExprSimplifier::new(context.build()), NamePreserver::new(&plan));
        let fold = |part: Expr| match part {
            Expr::ScalarFunction(mut call) if call.name() == "coalesce" && call.args.len() > 1 => {
                let last = call.args.pop().map(Box::new);
                let arms = call.args.into_iter().map(|arg| (Box::new(arg.clone().is_not_null()), Box::new(arg)));
                Ok(Transformed::yes(Expr::Case(Case::new(None, arms.collect(), last))))
            }
            Expr::ScalarFunction(mut call) if call.name() == "coalesce" => Ok(Transformed::yes(call.args.remove(0))),
            _ if has_only_literals(&part)? => Ok(simplifier.simplify_with_cycle_count_transformed(part)?.0),
            _ => Ok(Transformed::no(part)),
        };
        plan.map_expressions(|expression| {
            let name = names.save(&expression);
            Ok(expression.transform_up(fold)?.update_data(|folded| name.restore(folded)))
        })
    }
}

fn has_only_literals(operation: &Expr) -> Result<bool> {
    use Expr::{AggregateFunction, Alias, Column, Exists, InSubquery, Literal, OuterReferenceColumn, ScalarSubquery};
    let is_operation = !matches!(operation, Literal(..) | Column(_) | OuterReferenceColumn(..) | Alias(_))
        && !matches!(operation, Exists(_) | InSubquery(_) | ScalarSubquery(_) | Expr::SetComparison(_))
        && !matches!(operation, AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_));
    let next = |operand: &Expr| {
        Ok(if matches!(operand, Literal(..)) { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    };
    Ok(is_operation && operation.apply_children(next)? != TreeNodeRecursion::Stop)
}

/// What is asked of a subquery's rows.
#[derive(Clone, Copy, PartialEq)]
enum Asked {
    /// Whether there are any.
    Existence,
    /// The value of the only one.
    Value,
    Rows,
}

/// Refuses the correlated subqueries of `operator` that DataFusion would answer wrongly.
pub fn check_subqueries(operator: &LogicalPlan) -> sql::Result<()> {
    let is_wrong = |part: &Expr| {
        Ok(match part {
            Expr::Exists(test) => !can_be_joined(&test.subquery.subquery, Asked::Existence),
            Expr::ScalarSubquery(query) => !can_be_joined(&query.subquery, Asked::Value),
            Expr::SetComparison(test) => !can_be_joined(&test.subquery.subquery, Asked::Rows),
            Expr::InSubquery(test) if test.negated => is_correlated(&test.subquery.subquery),
            Expr::InSubquery(test) => !can_be_joined(&test.subquery.subquery, Asked::Rows),
            Expr::Not(test) if let Expr::InSubquery(test) = &**test => is_correlated(&test.subquery.subquery),
            _ => false,
        })
    };
    let is_wrong_lateral = |input: &&LogicalPlan| match input {
        LogicalPlan::Subquery(lateral) => !can_be_joined(&lateral.subquery, Asked::Rows),
        _ => false,
    };
    let has_wrong = operator.expressions().iter().any(|expression| expression.exists(is_wrong).unwrap_or(true));
    if has_wrong || operator.inputs().iter().any(is_wrong_lateral) {
        return Err(unsupported("this correlated subquery").with_hint("Use a join, or a plain EXISTS."));
    }
    Ok(())
}

fn is_correlated(rows: &LogicalPlan) -> bool {
    !rows.all_out_ref_exprs().is_empty()
}

/// DataFusion drops an `a = a` of the outer row, though it is not true of NULL.
fn has_idle_equality(condition: &Expr) -> bool {
    let is_idle =
        |part: &Expr| Ok(matches!(part, Expr::BinaryExpr(test) if test.op == Operator::Eq && test.left == test.right));
    condition.exists(is_idle).unwrap_or(true)
}

/// Whether the answer stays the same if the conditions that use the outer row are tested last.
fn can_be_joined(rows: &LogicalPlan, asked: Asked) -> bool {
    let inputs_can = |asked| rows.inputs().into_iter().all(|input| can_be_joined(input, asked));
    match rows {
        _ if !is_correlated(rows) => true,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Sort(_) => inputs_can(asked),
        LogicalPlan::Filter(filter) => !has_idle_equality(&filter.predicate) && inputs_can(Asked::Rows),
        LogicalPlan::Join(join) => join.join_type == JoinType::Inner && inputs_can(Asked::Rows),
        LogicalPlan::Aggregate(groups) => {
            asked == Asked::Value && groups.group_expr.is_empty() && inputs_can(Asked::Rows)
        }
        LogicalPlan::Distinct(_) => asked == Asked::Existence && inputs_can(asked),
        LogicalPlan::Limit(limit) => {
            let keeps_first = matches!(limit.get_skip_type(), Ok(SkipType::Literal(0)))
                && matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(1..))));
            asked == Asked::Existence && keeps_first && inputs_can(asked)
        }
        _ => false,
    }
}
