//! Tables and functions that are not in the catalog, such as `pg_class` and `version()`.
//!
//! A query that uses them is bound by the same rules as any other. One that has to be left to DataFusion's planner,
//! since it needs what the binder lacks, still gets our arithmetic, casts and functions, through [`OwnRules`].

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, ScalarUDF, WindowFrameBound, cast};
use repr::SqlType;

use super::{Binder, Bound};
use crate::logical_plan::Origin;
use crate::scalar::{Column, Op, Scalar, build, builtin};
use crate::statement::identifier;
use crate::types::{self, Declared};
use crate::{Catalog, Error, Result, ast};

/// Some functions copy their arguments, so that nesting them doubles an expression at each level.
const MAX_REWRITTEN_PARTS: usize = 10_000;
/// The aggregates that mean in DataFusion what they do here.
const SAME_AGGREGATES: [&str; 7] = ["count", "min", "max", "bool_and", "bool_or", "string_agg", "array_agg"];
/// Such functions. The last two take the rows of `_pg_expandarray` apart.
const SAME_FUNCTIONS: [&str; 6] = ["coalesce", "now", "current_date", "named_struct", "get_field", "version"];

#[derive(Default)]
pub struct Environment {
    /// By the parts of their names, as the query writes them.
    pub tables: BTreeMap<Vec<String>, Arc<dyn TableProvider>>,
    /// They take arguments of any type, and give values of SQL's.
    pub functions: BTreeMap<String, Arc<ScalarUDF>>,
}

impl Binder<'_> {
    fn environment(&self) -> Option<Arc<Environment>> {
        self.session?.config().get_extension()
    }

    pub(super) fn table_of_environment(&mut self, name: &ast::ObjectName) -> Option<Bound> {
        let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()).map(identifier));
        let provider = self.environment()?.tables.get(&parts)?.clone();
        let schema = provider.schema();
        let mut rows = self.get(Origin::Foreign { name: name.to_string(), provider }, &schema);
        let (available, mut computed) = (rows.tree.columns(), Vec::new());
        for (name, column) in &mut rows.outputs {
            let value = build::cast(column.scalar(), &SqlType::holding(&column.data_type.arrow()));
            *column = self.column_for(value, name, &available, &mut computed);
        }
        Some(Bound { tree: rows.tree.map(computed), ..rows })
    }

    pub(super) fn function_of_environment(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        let Some(function) = self.environment().and_then(|known| known.functions.get(name).cloned()) else {
            return Ok(None);
        };
        let args = args.iter().map(|arg| self.decide(arg.clone(), &SqlType::Text)).collect::<Result<Vec<_>>>()?;
        let data_type = function.return_type(&Vec::from_iter(args.iter().map(|arg| arg.data_type().arrow())))?;
        Ok(Some(build::call(Op::Function(function), args, SqlType::of(&data_type))))
    }
}

/// Replaces the operations in a plan of DataFusion's with ours, and refuses those that differ and can't be replaced.
#[derive(Debug)]
pub struct OwnRules;

impl FunctionRewrite for OwnRules {
    fn name(&self) -> &str {
        "own rules"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> datafusion::common::Result<Transformed<Expr>> {
        let ours = rebound(&expr, schema);
        if let Some(construct) = differing(&expr).or_else(|| ours.is_none().then(|| needs_own_rules(&expr))?) {
            let refusal = Error::unsupported(format!("{construct}, beside what is there only for tools,"));
            return Err(refusal
                .with_hint("Ask for it in a query that has no arrays, and no casts to regclass or oid.")
                .raise());
        }
        let Some(ours) = ours else { return Ok(Transformed::no(expr)) };
        let mut parts = 0;
        ours.apply(|_| {
            parts += 1;
            if parts > MAX_REWRITTEN_PARTS {
                Err(Error::too_complex().raise())
            } else {
                Ok(TreeNodeRecursion::Continue)
            }
        })?;
        Ok(Transformed::yes(ours))
    }
}

/// The name of what `expr` is, if DataFusion has already given it another type or meaning than ours.
fn differing(expr: &Expr) -> Option<String> {
    let aggregate = |name: &str| (!SAME_AGGREGATES.contains(&name)).then(|| format!("{name}()"));
    let has_offset = |bound: &WindowFrameBound| *bound != WindowFrameBound::CurrentRow && !bound.is_unbounded();
    match expr {
        Expr::Literal(ScalarValue::Float64(_) | ScalarValue::UInt64(_), _) => Some("a decimal number".to_owned()),
        Expr::Literal(value, _) if value.data_type() == types::INTERVAL.arrow() => Some("an interval".to_owned()),
        Expr::Cast(cast) if cast.field.data_type().is_decimal() => Some("a decimal number".to_owned()),
        Expr::AggregateFunction(call) => aggregate(call.func.name()),
        Expr::WindowFunction(call) => {
            let frame = &call.params.window_frame;
            if has_offset(&frame.start_bound) || has_offset(&frame.end_bound) {
                return Some("a frame with an offset".to_owned());
            }
            super::aggregate::is_aggregate(call.fun.name()).then(|| aggregate(call.fun.name())).flatten()
        }
        _ => None,
    }
}

/// The name of what `expr` is, if it may not be left to DataFusion.
fn needs_own_rules(expr: &Expr) -> Option<String> {
    use Operator::{Divide, Minus, Modulo, Multiply, Plus, StringConcat};
    match expr {
        Expr::ScalarFunction(call) if builtin(call.name()).is_some() && !SAME_FUNCTIONS.contains(&call.name()) => {
            Some(format!("this use of {}()", call.name()))
        }
        Expr::BinaryExpr(binary) if matches!(binary.op, Plus | Minus | Multiply | Divide | Modulo | StringConcat) => {
            Some(format!("this use of {}", binary.op))
        }
        _ => None,
    }
}

/// The same operation by our rules, in the type that DataFusion expects. `None` if we have no such operation.
fn rebound(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let catalog = Catalog::default();
    let mut binder = Binder::new(&catalog, None);
    let mut operands = Operands { schema, columns: BTreeMap::new() };
    let result = match expr {
        Expr::BinaryExpr(binary) => {
            let op = match binary.op {
                Operator::Plus => ast::BinaryOperator::Plus,
                Operator::Minus => ast::BinaryOperator::Minus,
                Operator::Multiply => ast::BinaryOperator::Multiply,
                Operator::Divide => ast::BinaryOperator::Divide,
                Operator::Modulo => ast::BinaryOperator::Modulo,
                Operator::StringConcat => ast::BinaryOperator::StringConcat,
                Operator::BitwiseShiftLeft => ast::BinaryOperator::PGBitwiseShiftLeft,
                Operator::BitwiseShiftRight => ast::BinaryOperator::PGBitwiseShiftRight,
                _ => return None,
            };
            binder.binary(operands.add(&binary.left)?, &op, operands.add(&binary.right)?)
        }
        Expr::Negative(value) => build::negate(operands.add(value)?),
        Expr::Cast(cast) => {
            let (value, to) = (operands.add(&cast.expr)?, SqlType::holding(cast.field.data_type()));
            (value.data_type() != to && !to.arrow().is_nested()).then(|| binder.cast(value, &Declared::Exactly(to)))?
        }
        Expr::ScalarFunction(call) if call.name() != "coalesce" && builtin(call.name()).is_some() => {
            binder.call(call.name(), call.args.iter().map(|arg| operands.add(arg)).collect::<Option<_>>()?)
        }
        _ => return None,
    };
    let (result, expected) = (result.ok()?, expr.get_type(schema).ok()?);
    types::common(&result.data_type(), &SqlType::holding(&expected))?;
    // DataFusion's type would drop a fraction, or a time zone.
    let is_other_time = expected.is_temporal() && SqlType::holding(&expected) != result.data_type();
    if is_other_time || expected.is_integer() && !result.data_type().is_integer() {
        return None;
    }
    let lowered = build::cast(result, &SqlType::holding(&expected)).expr().ok()?;
    let filled = lowered.transform_up(|part| match &part {
        Expr::Column(column) => Ok(Transformed::yes(operands.columns[&column.name].clone())),
        _ => Ok(Transformed::no(part)),
    });
    Some(filled.ok()?.data)
        .map(|ours| if SqlType::holding(&expected).arrow() == expected { ours } else { cast(ours, expected) })
}

/// DataFusion's expressions as columns that ours can use.
struct Operands<'a> {
    schema: &'a DFSchema,
    columns: BTreeMap<String, Expr>,
}

impl Operands<'_> {
    fn add(&mut self, expr: &Expr) -> Option<Scalar> {
        if let Expr::Literal(ScalarValue::Int64(Some(whole)), _) = expr {
            return super::literal::number(&whole.to_string(), crate::Edition::CURRENT).ok();
        }
        if let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = expr {
            return Some(super::expr::quoted(text.clone()));
        }
        let own = expr.get_type(self.schema).ok().filter(|own| !own.is_nested())?;
        let column = Column::at(self.columns.len(), &SqlType::holding(&own));
        let value =
            if own == column.data_type.arrow() { expr.clone() } else { cast(expr.clone(), column.data_type.arrow()) };
        self.columns.insert(column.field_name(), value);
        Some(column.scalar())
    }
}
