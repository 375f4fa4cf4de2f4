//! Rewrites a tool's query into one that DataFusion can plan, and that has the same answer.
//!
//! Most of what it can't plan concerns things that Deltrie does not have, such as triggers and sequences. A `SELECT`
//! from one of their tables has no rows whatever else it says, so it is replaced without being understood.
//!
//! No part of a query is printed and parsed again. The printer does not escape all quotes, so a value could become SQL.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use repr::SqlType;
use sql::ast::{self, BinaryOperator, Expr, Ident, Query, SelectItem, SetExpr, TableFactor, VisitorMut};
use sql::{Error, Result, identifier};

use super::{functions, limits, parts};
use crate::pg_types::postgres_type;

pub const ALWAYS_EMPTY: [&str; 24] = [
    "pg_auth_members",
    "pg_collation",
    "pg_default_acl",
    "pg_description",
    "pg_enum",
    "pg_event_trigger",
    "pg_extension",
    "pg_foreign_data_wrapper",
    "pg_foreign_server",
    "pg_foreign_table",
    "pg_inherits",
    "pg_init_privs",
    "pg_partition_ancestors",
    "pg_partitioned_table",
    "pg_policy",
    "pg_publication",
    "pg_publication_namespace",
    "pg_publication_rel",
    "pg_sequence",
    "pg_shdescription",
    "pg_statistic",
    "pg_statistic_ext",
    "pg_subscription",
    "pg_trigger",
];

/// The columns that are arrays whose first item is number 0.
pub const VECTORS: [&str; 5] = ["indkey", "indclass", "indcollation", "indoption", "proargtypes"];

/// Sets apart columns of one name, which DataFusion does not allow and clients expect.
const REPEAT_MARK: char = '\u{1f}';

pub static VIEWS: LazyLock<HashMap<String, Box<Query>>> = LazyLock::new(|| {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, include_str!("views.sql")).expect("views.sql is valid");
    let view = |statement| match statement {
        ast::Statement::CreateView(view) => Some((view.name.to_string(), view.query)),
        _ => None,
    };
    statements.into_iter().filter_map(view).collect()
});

struct Rewriter<'a> {
    declared: &'a [Option<SqlType>],
    parameters: &'a [ScalarValue],
    parameter_count: usize,
    queries: usize,
    /// Whether one of the [`VECTORS`] gets a name by which it is no longer known for one.
    renames_vector: bool,
}

/// Also counts the parameters. Those without a value are NULL.
pub fn for_datafusion(
    query: &Query,
    declared: &[Option<SqlType>],
    parameters: &[ScalarValue],
) -> Result<(Box<Query>, usize)> {
    limits::check_query(query)?;
    let (mut query, mut rewriter) = (
        Box::new(query.clone()),
        Rewriter { declared, parameters, parameter_count: 0, queries: 0, renames_vector: false },
    );
    if let ControlFlow::Break(error) =
        sql::visit::visit_expressions_mut(&mut query, |expression| flow(rewriter.bind(expression)))
    {
        return Err(error);
    }
    let has_subscripts = sql::visit::visit_expressions(&query, |expression| {
        let name = function_name(expression).unwrap_or_default();
        let has_one = matches!(expression, Expr::CompoundFieldAccess { .. })
            || ["array_lower", "array_upper", "array_position", "array_positions", "generate_subscripts"]
                .contains(&&*name);
        if has_one { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    match sql::visit::visit_mut(&mut query, &mut rewriter) {
        ControlFlow::Break(error) => Err(error),
        _ if rewriter.renames_vector && has_subscripts.is_break() => {
            Err(limits::unsupported("a subscript beside an array that starts at 0 and is renamed"))
        }
        _ => Ok((query, rewriter.parameter_count)),
    }
}

pub fn client_name(column: &str) -> &str {
    column.split(REPEAT_MARK).next().unwrap_or(column)
}

/// Without its schema. `current_schema` and the like are functions though they look like columns.
pub fn function_name(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Function(function) => parts(&function.name).pop(),
        Expr::Identifier(word) => Some(identifier(word)).filter(|name| name == "current_schema"),
        _ => None,
    }
}

impl Rewriter<'_> {
    fn bind(&mut self, expression: &mut Expr) -> Result<()> {
        let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expression else {
            return Ok(());
        };
        let index = name[1..].parse::<u16>().ok().and_then(|number| usize::from(number).checked_sub(1));
        let index = index.ok_or_else(|| Error::unsupported(format!("the parameter {name}")))?;
        self.parameter_count = self.parameter_count.max(index + 1);
        let value = literal(self.parameters.get(index).unwrap_or(&ScalarValue::Null))?;
        *expression = match self.declared.get(index) {
            Some(Some(scalar)) if scalar.item().is_none() => {
                fill(format!("CAST($1 AS {})", postgres_type(&scalar.or_plain_text()).name()), &[&value])?
            }
            _ => value,
        };
        Ok(())
    }
}

fn literal(value: &ScalarValue) -> Result<Expr> {
    Ok(match value {
        _ if value.is_null() => Expr::value(ast::Value::Null),
        ScalarValue::List(list) => {
            let items =
                (0..list.values().len()).map(|item| literal(&ScalarValue::try_from_array(list.values(), item)?));
            Expr::Array(ast::Array { elem: items.collect::<Result<_>>()?, named: true })
        }
        _ => Expr::value(ast::Value::SingleQuotedString(value.to_string())),
    })
}

impl VisitorMut for Rewriter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        // A subquery that stands for a value is copied, with all those within it.
        self.queries += 1;
        if self.queries > limits::MAX_OPERATORS {
            return ControlFlow::Break(Error::too_complex());
        }
        if is_empty(&query.body) {
            query.order_by = None;
        }
        flow(prepare_selects(&mut query.body, &mut self.renames_vector))
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        if matches!(table, TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. }) {
            return ControlFlow::Break(Error::unsupported("TABLESAMPLE"));
        }
        let TableFactor::Table { name, alias, args, .. } = table else { return ControlFlow::Continue(()) };
        let full_name = parts(name).join(".");
        let short_name = full_name.trim_start_matches("pg_catalog.");
        if let Some(view) = VIEWS.get(short_name) {
            let name = Ident::new(short_name.trim_start_matches("information_schema."));
            let alias = alias.take().unwrap_or(ast::TableAlias { explicit: true, name, columns: Vec::new(), at: None });
            *table = TableFactor::Derived { lateral: false, subquery: view.clone(), alias: Some(alias), sample: None };
        } else if args.is_some() {
            *name = vec![Ident::new(short_name)].into();
        } else if short_name.starts_with("pg_") {
            *name = vec![Ident::new("pg_catalog"), Ident::new(short_name)].into();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        while let Some(simpler) = simplified(expression) {
            match simpler {
                Ok(simpler) => *expression = simpler,
                Err(error) => return ControlFlow::Break(error),
            }
        }
        match expression {
            Expr::Function(function) => drop(function.name.0.drain(..function.name.0.len().saturating_sub(1))),
            Expr::CompoundIdentifier(words) => drop(words.drain(..words.len().saturating_sub(2))),
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        sort_distinct_items(expression);
        flow(count_from_zero(expression))
    }
}

/// With `DISTINCT`, PostgreSQL gathers values in their order.
fn sort_distinct_items(expression: &mut Expr) {
    if function_name(expression).is_some_and(|name| name.ends_with("_agg"))
        && let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = expression
        && list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct)
        && list.clauses.is_empty()
        && let Some(expr) = first_argument(list).cloned()
    {
        let key = ast::OrderByExpr { expr, options: ast::OrderByOptions::default(), with_fill: None };
        list.clauses.push(ast::FunctionArgumentClause::OrderBy(vec![key]));
    }
}

pub fn is_vector(array: &Expr) -> bool {
    VECTORS.contains(&&*column_name(array))
}

/// Moves the subscripts that `expression` takes or gives by one, if they are those of one of the [`VECTORS`].
fn count_from_zero(expression: &mut Expr) -> Result<()> {
    use ast::{AccessExpr, Subscript};
    let name = function_name(expression).unwrap_or_default();
    match expression {
        Expr::CompoundFieldAccess { root, access_chain } => {
            let (array, subscript) = match &mut access_chain[..] {
                [AccessExpr::Subscript(subscript)] => (&**root, subscript),
                [.., AccessExpr::Dot(column), AccessExpr::Subscript(subscript)] => (&*column, subscript),
                _ => return Ok(()),
            };
            let bounds = match subscript {
                Subscript::Index { index } => vec![index],
                Subscript::Slice { lower_bound, upper_bound, stride: _ } => {
                    lower_bound.iter_mut().chain(upper_bound).collect()
                }
            };
            for bound in bounds.into_iter().filter(|_| is_vector(array)) {
                *bound = fill("($1) + 1", &[bound])?;
            }
        }
        Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. })
            if first_argument(list).is_some_and(is_vector) =>
        {
            match (&*name, list.args.len()) {
                ("array_lower" | "array_upper" | "array_position", 2) => *expression = fill("($1 - 1)", &[expression])?,
                ("array_position" | "array_positions", _) => {
                    return Err(limits::unsupported(&format!("{name}() of an array that starts at 0")));
                }
                _ => {}
            }
        }
        _ => {}
    }
    Ok(())
}

/// Names each column as PostgreSQL would, and empties the `SELECT`s that can have no rows.
fn prepare_selects(body: &mut SetExpr, renames_vector: &mut bool) -> Result<()> {
    let empty = is_empty(body);
    let select = match body {
        // DataFusion does not count how often each row occurs.
        SetExpr::SetOperation { op, set_quantifier: ast::SetQuantifier::All, .. } if *op != ast::SetOperator::Union => {
            return Err(limits::unsupported(&format!("{op} ALL beside arrays or a regclass")));
        }
        SetExpr::SetOperation { left, right, .. } => {
            return prepare_selects(left, renames_vector).and(prepare_selects(right, renames_vector));
        }
        SetExpr::Select(select) => select,
        _ => return Ok(()),
    };
    let mut seen = HashSet::new();
    for (index, item) in select.projection.iter_mut().enumerate() {
        let (name, expr) = match item {
            SelectItem::UnnamedExpr(expr) => (column_name(expr), expr.clone()),
            SelectItem::ExprWithAlias { expr, alias } => (identifier(alias), expr.clone()),
            _ => continue,
        };
        if is_vector(&expr) && !VECTORS.contains(&&*name) && !empty {
            *renames_vector = true;
        }
        let name = if seen.insert(name.clone()) { name } else { format!("{name}{REPEAT_MARK}{index}") };
        let is_plain =
            matches!(&expr, Expr::CompoundIdentifier(_) | Expr::Identifier(_)) && function_name(&expr).is_none();
        if empty || !is_plain || name != column_name(&expr) {
            *item = SelectItem::ExprWithAlias {
                expr: if empty { parse("NULL")? } else { expr },
                alias: Ident::with_quote('"', name),
            };
        }
    }
    if empty {
        (select.from, select.selection, select.having) = (Vec::new(), Some(parse("false")?), None);
        select.group_by = ungrouped();
    }
    Ok(())
}

fn ungrouped() -> ast::GroupByExpr {
    ast::GroupByExpr::Expressions(Vec::new(), Vec::new())
}

pub fn column_name(expression: &Expr) -> String {
    match expression {
        Expr::Identifier(word) => identifier(word),
        Expr::CompoundIdentifier(words) => words.last().map(identifier).unwrap_or_default(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => column_name(expr),
        other => function_name(other).unwrap_or_else(|| "?column?".into()),
    }
}

/// Whether `body` selects named columns from a table with no rows, and does not aggregate them.
fn is_empty(body: &SetExpr) -> bool {
    selects_from_nothing(body, |value| !has_aggregate(value))
}

/// Whether `body` reads a table with no rows, and all its outputs are expressions that pass `test`.
fn selects_from_nothing(body: &SetExpr, test: impl Fn(&Expr) -> bool) -> bool {
    let SetExpr::Select(select) = body else { return false };
    let is_inner =
        |join: &&ast::Join| matches!(join.join_operator, ast::JoinOperator::Join(_) | ast::JoinOperator::Inner(_));
    let pads_left = |join: &ast::Join| {
        use ast::JoinOperator::{FullOuter, Right, RightOuter};
        matches!(join.join_operator, Right(_) | RightOuter(_) | FullOuter(_))
    };
    let lists = select.from.iter().filter(|from| !from.joins.iter().any(pads_left));
    let joined = lists.clone().flat_map(|from| from.joins.iter().filter(is_inner).map(|join| &join.relation));
    let mut tables = lists.map(|from| &from.relation).chain(joined);
    let passes = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => test(expr),
        _ => false,
    };
    // With `HAVING` and no keys, there is a group even of no rows.
    (select.having.is_none() || select.group_by != ungrouped())
        && select.projection.iter().all(passes)
        && tables.any(|table| matches!(table, TableFactor::Table { name, .. } if parts(name).pop().is_some_and(|name| ALWAYS_EMPTY.contains(&&*name))))
}

/// Whether `value` is an aggregate that is NULL for no rows.
fn is_strict_aggregate(value: &Expr) -> bool {
    const NAMES: [&str; 9] = ["min", "max", "sum", "avg", "bool_and", "bool_or", "every", "string_agg", "array_agg"];
    function_name(value).is_some_and(|name| NAMES.contains(&&*name))
}

/// Not counting those of subqueries and windows.
fn has_aggregate(value: &Expr) -> bool {
    struct Search {
        depth: usize,
    }
    impl ast::Visitor for Search {
        type Break = ();

        fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            self.depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            self.depth -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, part: &Expr) -> ControlFlow<()> {
            let is_aggregate = matches!(part, Expr::Function(call) if call.over.is_none())
                && (is_strict_aggregate(part) || function_name(part).is_some_and(|name| name == "count"));
            if is_aggregate && self.depth == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }
    }
    sql::visit::visit(value, &mut Search { depth: 0 }).is_break()
}

/// The same value in other words, if DataFusion needs them.
fn simplified(expression: &Expr) -> Option<Result<Expr>> {
    Some(match expression {
        Expr::Subquery(_) | Expr::Case { .. } if is_null(expression) => parse("NULL"),
        Expr::Exists { subquery, negated } | Expr::InSubquery { subquery, negated, .. } if is_empty(&subquery.body) => {
            parse(negated.to_string())
        }
        // DataFusion can correlate a subquery anywhere only if it aggregates.
        Expr::Exists { subquery, negated } => {
            let count = aggregated(subquery, |value| (!has_aggregate(value)).then(|| parse("count(*)")))?;
            count.and_then(|count| fill(if *negated { "($1 = 0)" } else { "($1 > 0)" }, &[&count]))
        }
        Expr::Subquery(query) if let Some((has_default, query)) = without_test_for_default(query) => {
            fill("CASE WHEN $1 THEN $2 END", &[&has_default, &Expr::Subquery(query)])
        }
        Expr::Subquery(query) => {
            let greatest = aggregated(query, |value| {
                (function_name(value).is_none_or(|name| name == "pg_get_expr") && !has_aggregate(value))
                    .then(|| fill("max($1)", &[value]))
            })?;
            let count = match &query.body.as_select()?.distinct {
                Some(ast::Distinct::On(_)) => return None,
                Some(ast::Distinct::Distinct) => "greatest(count(DISTINCT $1), count(DISTINCT $1 IS NULL))",
                _ => "count(*)",
            };
            let count = aggregated(query, |value| Some(fill(count, &[value])))?;
            // The count is checked outside, and so only for the rows that ask for the value.
            count.and_then(|count| fill("CASE WHEN at_most_one_row($1) THEN $2 END", &[&count, &greatest?]))
        }
        Expr::CompoundFieldAccess { root, access_chain } => match &access_chain[..] {
            [ast::AccessExpr::Dot(Expr::Identifier(field))] => {
                fill("get_field($1, $2)", &[root, &Expr::value(ast::Value::SingleQuotedString(field.value.clone()))])
            }
            [.., ast::AccessExpr::Subscript(_), ast::AccessExpr::Subscript(_)] => {
                Err(limits::unsupported("a second subscript"))
            }
            _ => return None,
        },
        Expr::AtTimeZone { .. } => Err(limits::unsupported("AT TIME ZONE beside arrays or a regclass")),
        Expr::Value(literal) if matches!(literal.value, ast::Value::HexStringLiteral(_)) => {
            Err(Error::unsupported(literal))
        }
        Expr::Collate { expr, .. } => Ok(*expr.clone()),
        Expr::BinaryOp { left, op: BinaryOperator::PGCustomBinaryOperator(name), right } => {
            let operator = name.last().filter(|name| name.chars().all(|each| "+-*/<>=~!@#%^&|".contains(each)))?;
            fill(format!("($1) {operator} ($2)"), &[left, right])
        }
        // This column holds a function's name, and JDBC knows the types of arrays by it.
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
            if column_name(left) == "typinput"
                && ["'array_in'::regproc", "'pg_catalog.array_in'::regproc"].contains(&&*right.to_string()) =>
        {
            fill("$1 = 'array_in'", &[left])
        }
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if matches!(**right, Expr::Subquery(_)) => return None,
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => in_array(left, right)?,
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => fill("(NOT ($1 = ANY ($2)))", &[left, right]),
        Expr::AnyOp { compare_op, .. } => Err(limits::unsupported(&format!("{compare_op} ANY of an array"))),
        Expr::AllOp { compare_op, .. } => Err(limits::unsupported(&format!("{compare_op} ALL of an array"))),
        Expr::Cast { expr, data_type, .. } => cast(expr, &type_name(data_type))?,
        Expr::Identifier(_) => parse(format!("\"{}\"()", function_name(expression)?)),
        Expr::Function(function) => call(&function_name(expression)?, &function.args)?,
        _ => return None,
    })
}

/// Tools look up a default with `atthasdef` among the conditions, and DataFusion can't correlate a subquery by a test of the
/// outer row alone. This takes it out of a query that has no rows without it.
fn without_test_for_default(query: &Query) -> Option<(Expr, Box<Query>)> {
    fn take(condition: &mut Expr) -> Option<Expr> {
        match condition {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => take(left).or_else(|| take(right)),
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) if column_name(condition) == "atthasdef" => {
                Some(std::mem::replace(condition, Expr::value(ast::Value::Boolean(true))))
            }
            _ => None,
        }
    }
    let select = query.body.as_select()?;
    let [ast::TableWithJoins { relation: TableFactor::Table { name, .. }, joins }] = &select.from[..] else {
        return None;
    };
    let [SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }] = &select.projection[..]
    else {
        return None;
    };
    if parts(name).pop()? != "pg_attrdef" || !joins.is_empty() || has_aggregate(value) || select.having.is_some() {
        return None;
    }
    let mut query = Box::new(query.clone());
    let SetExpr::Select(select) = &mut *query.body else { return None };
    Some((take(select.selection.as_mut()?)?, query))
}

fn is_null(expression: &Expr) -> bool {
    match expression {
        Expr::Value(literal) => literal.value == ast::Value::Null,
        Expr::Subquery(query) => is_empty(&query.body) || selects_from_nothing(&query.body, is_strict_aggregate),
        Expr::Case { conditions, else_result, .. } => {
            conditions.iter().map(|branch| &branch.result).chain(else_result.as_deref()).all(is_null)
        }
        _ => false,
    }
}

/// A plain subquery of one column, with what `aggregate` makes of that column in its place.
fn aggregated(query: &Query, aggregate: impl Fn(&Expr) -> Option<Result<Expr>>) -> Option<Result<Expr>> {
    let mut query = Box::new(query.clone());
    let SetExpr::Select(select) = &mut *query.body else { return None };
    let [SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }] = &mut select.projection[..]
    else {
        return None;
    };
    if query.limit_clause.is_some()
        || query.fetch.is_some()
        || select.having.is_some()
        || select.group_by != ungrouped()
    {
        return None;
    }
    select.distinct = None;
    Some(aggregate(value)?.map(|aggregate| *value = aggregate).map(|()| Expr::Subquery(query)))
}

fn in_array(value: &Expr, array: &Expr) -> Option<Result<Expr>> {
    let Expr::Array(ast::Array { elem: items, .. }) = array else { return None };
    let expr = Box::new(Expr::Nested(Box::new(value.clone())));
    (!items.is_empty()).then(|| Ok(Expr::InList { expr, list: items.clone(), negated: false }))
}

/// A name cast to `regclass` or `regtype` stands for its number, and a number is cast so as to be shown by name.
fn cast(value: &Expr, data_type: &str) -> Option<Result<Expr>> {
    let template = match data_type {
        "regclass" if is_name(value) => "regclass_oid($1)",
        "regtype" if is_name(value) => "regtype_oid($1)",
        "regnamespace" if is_name(value) => "regnamespace_oid($1)",
        "regnamespace" => "regnamespace_name($1)",
        "regclass" => "regclass_name($1)",
        "regtype" => "format_type(regtype_oid($1), NULL)",
        "oid" => "CAST($1 AS INT)",
        "name" | "varchar" => "CAST($1 AS TEXT)",
        "\"char\"" | "char" | "character" => "rtrim(left(CAST($1 AS TEXT), 1))",
        _ if let Some((name, length)) = data_type.strip_suffix(')').and_then(|rest| rest.split_once('('))
            && ["varchar", "character varying"].contains(&name)
            && let Ok(length) = length.parse::<u32>() =>
        {
            return Some(fill(format!("left(CAST($1 AS TEXT), {length})"), &[value]));
        }
        // DataFusion would show a number for a name, or pass over a length or a precision.
        _ if data_type.starts_with("reg") || data_type.contains('(') => {
            return Some(Err(limits::unsupported(&format!("this cast to {data_type}"))));
        }
        _ => return None,
    };
    Some(fill(template, &[value]))
}

/// Whether `value` is, or starts with, a quoted text, a parameter or NULL.
pub fn is_name(value: &Expr) -> bool {
    match value {
        Expr::Cast { expr, .. } | Expr::Nested(expr) | Expr::BinaryOp { left: expr, .. } => is_name(expr),
        Expr::Value(literal) => !matches!(literal.value, ast::Value::Number(..)),
        _ => false,
    }
}

pub fn type_name(data_type: &ast::DataType) -> String {
    data_type.to_string().to_lowercase().trim_start_matches("pg_catalog.").to_owned()
}

fn call(name: &str, arguments: &ast::FunctionArguments) -> Option<Result<Expr>> {
    Some(match (name, arguments) {
        (_, ast::FunctionArguments::None) if functions::ABOUT_CONNECTION.contains(&name) => {
            parse(format!("\"{name}\"()"))
        }
        ("array", ast::FunctionArguments::Subquery(query)) if is_empty(&query.body) || lists_nothing(&query.body) => {
            parse("CAST(ARRAY[] AS TEXT[])")
        }
        ("array", ast::FunctionArguments::Subquery(_)) => {
            Err(Error::unsupported("ARRAY of a subquery").with_hint("Use array_agg."))
        }
        ("_pg_expandarray", ast::FunctionArguments::List(list)) => {
            let numbers = "unnest(range(1, CAST(cardinality($1) AS BIGINT) + 1))";
            fill(format!("named_struct('x', unnest($1), 'n', {numbers})"), &[first_argument(list)?])
        }
        ("generate_subscripts", ast::FunctionArguments::List(list)) if list.args.len() == 2 => {
            let (array, dimension) = (first_argument(list)?, argument(list, 1)?);
            let first = u8::from(!is_vector(array));
            fill(format!("unnest(range({first}, CAST(array_length($1, $2) AS BIGINT) + {first}))"), &[array, dimension])
        }
        _ => return None,
    })
}

/// Whether `body` is one of the ways in which psql lists what nothing has: the options of a TOAST table or of a foreign
/// column, a column's privileges, and a domain's constraints.
fn lists_nothing(body: &SetExpr) -> bool {
    let text = body.to_string();
    [
        " FROM pg_catalog.unnest(tc.reloptions) x",
        " FROM pg_catalog.pg_options_to_table(attfdwoptions)",
        " WHERE attrelid = c.oid AND NOT attisdropped AND attacl IS NOT NULL",
        " WHERE t.oid = r.contypid",
        " WHERE t.oid = r.contypid AND r.contype = 'c'",
    ]
    .iter()
    .any(|ending| text.ends_with(ending))
}

fn first_argument(list: &ast::FunctionArgumentList) -> Option<&Expr> {
    argument(list, 0)
}

fn argument(list: &ast::FunctionArgumentList, index: usize) -> Option<&Expr> {
    let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) = list.args.get(index)? else { return None };
    Some(argument)
}

/// The expression `template`, with `parts` in the places of `$1`, `$2` and so on.
pub fn fill(template: impl AsRef<str>, parts: &[&Expr]) -> Result<Expr> {
    let mut filled = parse(template)?;
    // This visits an expression after what is inside it, and so never looks into a part.
    _ = sql::visit::visit_expressions_mut(&mut filled, |expression| {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expression
            && let Some((_, &part)) = (1..).zip(parts).find(|(number, _)| *name == format!("${number}"))
        {
            expression.clone_from(part);
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(filled)
}

pub fn parse(text: impl AsRef<str>) -> Result<Expr> {
    sql::parse_expression(text.as_ref())
}

pub fn flow(outcome: Result<()>) -> ControlFlow<Error> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}
