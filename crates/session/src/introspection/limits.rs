//! Bounds a query about the catalog, which DataFusion plans and evaluates by itself.
//!
//! Its planner can't be interrupted, so it is given only small queries. Then each expression that can make something
//! long is wrapped in a function that asks the statement's budget first.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result as Evaluated};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ReturnFieldArgs, ScalarFunctionArgs,
    ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility, binary_expr, cast, create_udf, lit,
};
use sql::budget::{self};
use sql::{Error, Result, SqlState, Syntax, ast};

use super::rewrite::function_name;
use super::{arrays, parts, rules};

/// Operators repeat rows to fill a batch, so batches are small.
pub const BATCH_ROWS: usize = 256;
/// Tools' longest queries have a few hundred expressions, not counting constants, and a dozen or two relations.
const MAX_EXPRESSIONS: usize = 1500;
/// DataFusion names each expression again for each that it is inside. So this bounds the squares of their depths.
const MAX_NESTING: usize = 50_000;
pub const MAX_RELATIONS: usize = 48;
/// How often the queries of a `WITH` may be copied into each other.
const MAX_COPIES: usize = 1000;
/// For a plan with its views and `WITH` queries written out, and its expressions with the columns that they use.
const MAX_PLAN_PARTS: usize = 50_000;
pub const MAX_OPERATORS: usize = 400;
/// What a function may make of one row. The planner copies a constant that it has worked out many times.
const MAX_ROW_BYTES: usize = 4 << 20;
/// A constant this short is not worth counting, even in every row of a batch.
const SHORT_BYTES: usize = 256;

/// What these make, or how long they take, does not follow from the lengths of their arguments.
const UNBOUNDED: [&str; 12] = [
    "repeat",
    "lpad",
    "rpad",
    "range",
    "generate_series",
    "array_repeat",
    "list_repeat",
    "array_resize",
    "list_resize",
    "arrow_cast",
    "arrow_try_cast",
    "array_flatten",
];
/// DataFusion's optimiser must see these, since it evaluates them by rewriting them. None makes anything longer.
const REWRITTEN: [&str; 4] = ["coalesce", "now", "current_date", "get_field"];

/// Refuses a query that is too large to be handed to DataFusion.
pub fn check_query(query: &ast::Query) -> Result<()> {
    let mut seen = Expressions::default();
    _ = sql::visit::visit(query, &mut seen);
    if seen.count > MAX_EXPRESSIONS || seen.nesting > MAX_NESTING {
        return Err(Error::too_complex());
    }
    let unbounded = sql::visit::visit_expressions(query, |expression| {
        let name = function_name(expression).unwrap_or_default();
        match expression {
            _ if UNBOUNDED.contains(&&*name) || name.starts_with("regexp_") => ControlFlow::Break(format!("{name}()")),
            ast::Expr::Function(call) if call.over.is_some() && name.ends_with("agg") => {
                ControlFlow::Break(format!("{name}() over a window"))
            }
            ast::Expr::Cube(_) | ast::Expr::Rollup(_) | ast::Expr::GroupingSets(_) => {
                ControlFlow::Break("a grouping set".to_owned())
            }
            ast::Expr::SimilarTo { .. } => ControlFlow::Break("SIMILAR TO".to_owned()),
            _ => ControlFlow::Continue(()),
        }
    });
    if let ControlFlow::Break(construct) = unbounded {
        return Err(unsupported(&construct));
    }
    let mut uses = HashMap::<Vec<String>, usize>::new();
    _ = sql::visit::visit_relations(query, |name| {
        *uses.entry(parts(name)).or_default() += 1;
        ControlFlow::<()>::Continue(())
    });
    let copies = uses.iter().filter(|(name, _)| name.len() == 1).map(|(_, uses)| *uses).fold(1, usize::saturating_mul);
    if uses.values().sum::<usize>() > MAX_RELATIONS || copies > MAX_COPIES {
        return Err(Error::too_complex());
    }
    Ok(())
}

/// Those of a query that are not constants.
#[derive(Default)]
struct Expressions {
    count: usize,
    depth: usize,
    nesting: usize,
}

impl ast::Visitor for Expressions {
    type Break = ();

    fn pre_visit_expr(&mut self, expression: &ast::Expr) -> ControlFlow<()> {
        self.depth += 1;
        if !matches!(expression, ast::Expr::Value(_)) {
            self.count += 1;
            self.nesting += self.depth * self.depth;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

pub fn unsupported(construct: &str) -> Error {
    Error::unsupported(format!("{construct}, in a query about the catalog,"))
}

/// `plan`, optimised and safe to run.
pub fn optimized(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    Size::default().of_columns(&plan)?;
    let after_rule = || {
        budget::after_slow_step();
        budget::step();
    };
    refuse_differing(&plan)?;
    let plan = rewritten(plan, arrays::refuse_open_item)?;
    let plan = state.analyzer().execute_and_check(plan, state.config_options(), |_, _| after_rule())?;
    let plan = rewritten(plan, |expression, columns| Ok(refuse_printed_array(expression, columns)))?;
    let plan = rewritten(plan, refuse_printed_value)?;
    let plan = rewritten(plan, arrays::by_own_rules)?;
    // The optimiser evaluates constants, so functions are wrapped before it. It makes new expressions too.
    let plan = rewritten(plan, |expression, _| Ok(guard_call(expression)))?;
    let plan = state.optimizer().optimize(plan, state, |_, _| after_rule())?;
    rewritten(plan, |expression, columns| Ok(guard_value(expression, columns)))
}

/// What has been seen of a plan.
#[derive(Default)]
struct Size {
    operators: usize,
    parts: usize,
}

impl Size {
    /// The size of each of the plan's columns, if the optimiser were to write out all that it is computed from.
    fn of_columns(&mut self, plan: &LogicalPlan) -> Result<Vec<usize>> {
        self.operators += 1;
        self.parts += plan.schema().fields().len();
        if self.operators > MAX_OPERATORS || self.parts > MAX_PLAN_PARTS {
            return Err(Error::too_complex());
        }
        let mut below = HashMap::<&str, usize>::new();
        for input in plan.inputs() {
            for (field, size) in input.schema().fields().iter().zip(self.of_columns(input)?) {
                below.entry(field.name()).and_modify(|known| *known = size.max(*known)).or_insert(size);
            }
        }
        let mut sizes = Vec::new();
        for expression in plan.expressions() {
            let size = self.of_expression(&expression, &below)?;
            self.parts = self.parts.saturating_add(size);
            sizes.push(size);
        }
        if self.parts > MAX_PLAN_PARTS {
            return Err(Error::too_complex());
        }
        let fields = plan.schema().fields().iter();
        let largest = below.values().copied().max().unwrap_or(1);
        Ok(match plan {
            LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => sizes,
            LogicalPlan::Union(_) => fields.map(|_| largest).collect(),
            _ => fields.map(|field| below.get(field.name().as_str()).copied().unwrap_or(largest)).collect(),
        })
    }

    fn of_expression(&mut self, expression: &Expr, columns: &HashMap<&str, usize>) -> Result<usize> {
        // The optimiser spells these out, with some of their arguments more than once.
        let copies = match expression {
            Expr::Column(column) => return Ok(columns.get(column.name()).copied().unwrap_or(1)),
            Expr::Exists(test) => return self.of_columns(&test.subquery.subquery).map(|_| 1),
            Expr::ScalarSubquery(query) => return self.of_columns(&query.subquery).map(|_| 1),
            Expr::InSubquery(test) => self.of_columns(&test.subquery.subquery).map(|_| 2)?,
            Expr::SetComparison(test) => self.of_columns(&test.subquery.subquery).map(|_| 4)?,
            Expr::Cast(cast) if is_of_fixed_size(cast.field.data_type()) => return Err(unsupported("this type")),
            Expr::TryCast(cast) if is_of_fixed_size(cast.field.data_type()) => return Err(unsupported("this type")),
            Expr::Between(_) | Expr::InList(_) | Expr::Case(_) => 3,
            Expr::ScalarFunction(call) if REWRITTEN.contains(&call.name()) => 2,
            _ => 1,
        };
        let mut size = 0_usize;
        expression.apply_children(|child| {
            size = size.saturating_add(self.of_expression(child, columns)?);
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(size.saturating_mul(copies).saturating_add(1))
    }
}

/// Refuses the operators whose rows would differ from PostgreSQL's.
fn refuse_differing(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|operator| {
        rules::check_subqueries(operator)?;
        if operator.expressions().iter().any(|expression| sees_null_of_in(expression, true)) {
            return Err(unsupported("this use of IN with a subquery").with_hint("Use EXISTS.").into());
        }
        // DataFusion would move the NULLs among an array's items too.
        if let LogicalPlan::Sort(sort) = operator
            && let mut moved = sort.expr.iter().filter(|key| key.nulls_first == key.asc)
            && moved.any(|key| key.expr.get_type(sort.input.schema()).is_ok_and(|it| it.is_nested()))
        {
            return Err(unsupported("NULLS FIRST or LAST for an array").into());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(())
}

/// Whether it matters to `condition` that an `IN` of a subquery can be NULL. DataFusion knows that only of a conjunct.
fn sees_null_of_in(condition: &Expr, is_conjunct: bool) -> bool {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            [left, right].iter().any(|operand| sees_null_of_in(operand, is_conjunct && *op == Operator::And))
        }
        Expr::InSubquery(test) => test.negated && !is_conjunct,
        Expr::Not(test) if matches!(**test, Expr::InSubquery(_)) => !is_conjunct,
        other => other.exists(|part| Ok(matches!(part, Expr::InSubquery(_)))).unwrap_or(true),
    }
}

/// A NULL of such a type takes as much room as its type says.
fn is_of_fixed_size(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => is_of_fixed_size(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| is_of_fixed_size(field.data_type())),
        other => matches!(other, DataType::FixedSizeList(..) | DataType::FixedSizeBinary(_)),
    }
}

/// `plan` with `rewrite` applied to each expression from the leaves up. Columns keep their names.
fn rewritten(plan: LogicalPlan, rewrite: impl Fn(Expr, &DFSchema) -> Result<Transformed<Expr>>) -> Result<LogicalPlan> {
    let plan = plan.transform_up_with_subqueries(|operator| {
        budget::step();
        if matches!(operator, LogicalPlan::Unnest(_) | LogicalPlan::TableScan(_) | LogicalPlan::Limit(_)) {
            return Ok(Transformed::no(operator));
        }
        let names = NamePreserver::new(&operator);
        let columns = merge_schema(&operator.inputs());
        operator.map_expressions(|expression| {
            let name = names.save(&expression);
            Ok(expression.transform_up(|part| Ok(rewrite(part, &columns)?))?.update_data(|new| name.restore(new)))
        })
    });
    Ok(plan?.data)
}

/// The casts of single values that a query asks for are ours by now. So this is one that DataFusion has added, as for a
/// number beside a quoted number in a `CASE`, or one of an array's items, which it would print in a form of its own.
fn refuse_printed_value(expression: Expr, columns: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::Cast(conversion) = &expression else { return Ok(Transformed::no(expression)) };
    let differs = match (conversion.expr.get_type(columns).unwrap_or(DataType::Null), conversion.field.data_type()) {
        (DataType::List(from), DataType::List(to)) => {
            to.data_type().is_string() && (from.data_type().is_temporal() || from.data_type().is_floating())
        }
        (from, to) => to.is_string() && (from.is_numeric() || from.is_temporal()),
    };
    if differs {
        return Err(unsupported("this conversion to text").with_hint("Cast each single value."));
    }
    Ok(Transformed::no(expression))
}

/// DataFusion would print an array in another form than PostgreSQL. Tools cast some that are always NULL, and those pass.
fn refuse_printed_array(expression: Expr, columns: &DFSchema) -> Transformed<Expr> {
    let (value, to) = match &expression {
        Expr::Cast(cast) => (&cast.expr, cast.field.data_type().clone()),
        Expr::TryCast(cast) => (&cast.expr, cast.field.data_type().clone()),
        _ => return Transformed::no(expression),
    };
    let Some(from) = value.get_type(columns).ok().filter(|from| from.is_nested() && to.is_string()) else {
        return Transformed::no(expression);
    };
    let null = to.clone();
    let only_null = move |args: &[ColumnarValue]| match args[0].to_array(1)? {
        arrays if arrays.logical_null_count() == arrays.len() => Ok(ColumnarValue::Scalar((&null).try_into()?)),
        _ => Err(unsupported("a cast of an array to text").with_hint("Use array_to_string.").into()),
    };
    let function = create_udf("array_as_text", vec![from], to, Volatility::Immutable, Arc::new(only_null));
    Transformed::yes(function.call(vec![Expr::clone(value)]))
}

fn guard_call(expression: Expr) -> Transformed<Expr> {
    let negated_if = |negated: bool, test: Expr| if negated { !test } else { test };
    Transformed::yes(match expression {
        Expr::ScalarFunction(call) if !REWRITTEN.contains(&call.name()) => Guard::around(Some(call.func), call.args),
        Expr::Like(like) if like.escape_char.is_none_or(|escape| escape == '\\') => {
            let syntax = Syntax { is_like: true, ignores_case: like.case_insensitive };
            negated_if(like.negated, syntax.test(*like.expr, *like.pattern))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if let Some((syntax, negated)) = syntax_of(op) => {
            // In PostgreSQL a dot matches the end of a line too.
            let with_flag = |regex| binary_expr(lit("(?s)"), Operator::StringConcat, cast(regex, DataType::Utf8));
            negated_if(negated, syntax.test(*left, if syntax.is_like { *right } else { with_flag(*right) }))
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::StringConcat, .. }) => Guard::around(None, vec![expression]),
        other => return Transformed::no(other),
    })
}

/// How an operator reads its pattern, and whether it is true if that does not match.
fn syntax_of(operator: Operator) -> Option<(Syntax, bool)> {
    let (is_like, ignores_case, negated) = match operator {
        Operator::RegexMatch => (false, false, false),
        Operator::RegexIMatch => (false, true, false),
        Operator::RegexNotMatch => (false, false, true),
        Operator::RegexNotIMatch => (false, true, true),
        Operator::LikeMatch => (true, false, false),
        Operator::ILikeMatch => (true, true, false),
        Operator::NotLikeMatch => (true, false, true),
        Operator::NotILikeMatch => (true, true, true),
        _ => return None,
    };
    Some((Syntax { is_like, ignores_case }, negated))
}

/// Wraps what copies long values, or gives a constant that will be copied for each row.
fn guard_value(expression: Expr, columns: &DFSchema) -> Transformed<Expr> {
    let may_be_long = || expression.get_type(columns).is_ok_and(|it| it.is_string() || it.is_nested());
    let is_guarded = match &expression {
        Expr::Literal(value, _) => value.size() > size_of_val(value) + SHORT_BYTES,
        Expr::Case(_) | Expr::Cast(_) | Expr::TryCast(_) | Expr::ScalarSubquery(_) => may_be_long(),
        _ => false,
    };
    if is_guarded { Transformed::yes(Guard::around(None, vec![expression])) } else { Transformed::no(expression) }
}

/// Calls a function, or else gives its one argument, once the budget has room for the most that it could make.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Guard {
    function: Option<Arc<ScalarUDF>>,
    signature: Signature,
}

impl Guard {
    fn around(function: Option<Arc<ScalarUDF>>, args: Vec<Expr>) -> Expr {
        let volatility = function.as_ref().map_or(Volatility::Immutable, |function| function.signature().volatility);
        let signature = Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], volatility);
        ScalarUDF::new_from_impl(Self { function, signature }).call(args)
    }
}

impl ScalarUDFImpl for Guard {
    fn name(&self) -> &str {
        self.function.as_ref().map_or("guard", |function| function.name())
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Evaluated<DataType> {
        Err(Error::internal("a guard's type comes from its arguments' fields").into())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Evaluated<FieldRef> {
        budget::step();
        match &self.function {
            Some(function) => function.return_field_from_args(args),
            None => Ok(args.arg_fields[0].clone()),
        }
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Evaluated<ColumnarValue> {
        let widest = |arg: &ColumnarValue| Ok(widest_of(&arg.to_array(1)?));
        let mut widths = call.args.iter().map(widest).collect::<Evaluated<Vec<_>>>()?;
        widths.sort_unstable_by(|a, b| b.cmp(a));
        // `replace`, for one, may put a copy of one argument in the place of each character of another.
        let product = if let [first, second, ..] = widths[..] { first.saturating_mul(second) } else { 0 };
        // The result may be twice its arguments, and `||` may double it again before the next guard.
        let row_bytes = product.saturating_add(4 * widths.iter().sum::<usize>());
        if row_bytes > MAX_ROW_BYTES {
            return Err(
                Error::new(SqlState::LIMIT_EXCEEDED, "a value is too long for a query about the catalog").into()
            );
        }
        budget::check()?;
        match &self.function {
            Some(function) => function.invoke_with_args(call),
            None => Ok(call.args.swap_remove(0)),
        }
    }
}

/// The most that one of `values` takes.
fn widest_of(values: &ArrayRef) -> usize {
    let bytes_of = |items: ArrayRef| items.to_data().get_slice_memory_size().unwrap_or(items.get_buffer_memory_size());
    match values.data_type() {
        DataType::Utf8 => values.as_string::<i32>().offsets().lengths().max().unwrap_or(0),
        DataType::Utf8View => values.as_string_view().lengths().max().unwrap_or(0) as usize,
        DataType::List(_) => values.as_list::<i32>().iter().flatten().map(bytes_of).max().unwrap_or(0),
        DataType::Struct(_) => values.as_struct().columns().iter().map(widest_of).sum(),
        DataType::Boolean | DataType::Null => 1,
        other => other.primitive_width().unwrap_or_else(|| values.get_buffer_memory_size()),
    }
}
