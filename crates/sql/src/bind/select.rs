//! One `SELECT`, clause by clause: `FROM`, `WHERE`, groups, windows, `DISTINCT` and `ORDER BY`.

use repr::SqlType;

use super::from::Source;
use super::group::Sets;
use super::naming::output_name;
use super::resolve::Site;
use super::scope::{Grouping, Item, Name, Scope, name_all};
use super::subquery::take_dependents;
use super::{Binder, Bound, alias_name, refuse, refuse_foreign, syntax};
use crate::logical_plan::{Direction, JoinKind, Order, Tree};
use crate::scalar::{Column, Columns, Scalar, build};
use crate::statement::identifier;
use crate::{Error, Result, SqlState, ast};

/// As in PostgreSQL, whose protocol counts columns in 16 bits.
const MAX_OUTPUTS: usize = 1_664;

/// A query whose outputs are still expressions.
pub struct Selection {
    pub tree: Tree,
    pub outputs: Vec<(String, Scalar)>,
    pub order: Order,
}

/// The clauses of a `SELECT` that follow its `WHERE`, as they are written.
struct Projection<'a> {
    items: &'a [ast::SelectItem],
    distinct: Option<&'a ast::Distinct>,
    group_by: &'a ast::GroupByExpr,
    having: Option<&'a ast::Expr>,
    order_by: &'a [ast::OrderByExpr],
}

/// The expressions of a `SELECT` that are evaluated after its groups are formed.
#[derive(Default)]
struct Clauses {
    outputs: Vec<(String, Scalar)>,
    having: Vec<Scalar>,
    distinct_on: Vec<Scalar>,
    order: Vec<(Scalar, Direction)>,
}

impl Clauses {
    fn check_distinct_on(&self) -> Result<()> {
        let leading =
            Vec::from_iter(self.order.iter().map(|(key, _)| key).take_while(|key| self.distinct_on.contains(key)));
        if leading.len() < self.order.len() && !self.distinct_on.iter().all(|key| leading.contains(&key)) {
            return Err(not_listed("SELECT DISTINCT ON expressions must match initial ORDER BY expressions"));
        }
        Ok(())
    }

    fn scalars_mut(&mut self) -> impl Iterator<Item = &mut Scalar> {
        let outputs = self.outputs.iter_mut().map(|(_, scalar)| scalar);
        outputs.chain(&mut self.having).chain(&mut self.distinct_on).chain(self.order.iter_mut().map(|(key, _)| key))
    }
}

impl Binder<'_> {
    /// Computes a selection's outputs. Those whose type is still open are text.
    pub(super) fn present(&mut self, Selection { tree, outputs, order }: Selection) -> Result<Bound> {
        let (available, mut computed, mut columns) = (tree.columns(), Vec::new(), Vec::new());
        for (name, scalar) in outputs {
            let scalar = self.decide(scalar, &SqlType::Text)?;
            let mut column = self.column_for(scalar.clone(), &name, &available, &mut computed);
            // Equal outputs are still two: a grouping set further out may make just one of them NULL.
            if columns.iter().any(|(_, earlier)| *earlier == column) {
                column = self.new_column(scalar, &name, &mut computed);
            }
            columns.push((name, column));
        }
        Ok(Bound { tree: self.in_order_for(tree, &order, &computed).map(computed), outputs: columns, order })
    }

    pub(super) fn select(&mut self, select: &ast::Select, order_by: &[ast::OrderByExpr]) -> Result<Selection> {
        let ast::Select {
            select_token: _,
            optimizer_hints: _,
            distinct,
            select_modifiers,
            top,
            top_before_distinct: _,
            projection,
            exclude,
            into,
            from,
            lateral_views,
            prewhere,
            selection,
            connect_by,
            group_by,
            cluster_by,
            distribute_by,
            sort_by,
            having,
            named_window,
            qualify,
            window_before_qualify: _,
            value_table_mode,
            flavor,
        } = select;
        refuse(&[(into.is_some(), "SELECT INTO"), (qualify.is_some(), "QUALIFY")])?;
        refuse_foreign(&[
            select_modifiers.is_some() || top.is_some() || exclude.is_some() || prewhere.is_some(),
            !lateral_views.is_empty() || !connect_by.is_empty(),
            !cluster_by.is_empty() || !distribute_by.is_empty() || !sort_by.is_empty(),
            value_table_mode.is_some() || *flavor != ast::SelectFlavor::Standard,
        ])?;
        super::window::check_names(named_window)?;
        let Source { tree, names, order } = self.from(from)?;
        let scope = Scope { non_null: tree.non_null(), order, named_windows: named_window.clone(), ..Scope::of(names) };
        let rest =
            Projection { items: projection, distinct: distinct.as_ref(), group_by, having: having.as_ref(), order_by };
        self.within(scope, |binder| {
            let tree = binder.filter(tree, selection.as_ref())?;
            binder.project(tree, rest)
        })
    }

    fn project(&mut self, mut tree: Tree, projection: Projection) -> Result<Selection> {
        let Projection { items, distinct, group_by, having, order_by } = projection;
        let mut clauses = Clauses::default();
        let is_of_one_row = matches!(&tree, Tree::Rows { rows, .. } if rows.len() == 1);
        let is_sets =
            |key: &ast::Expr| matches!(key, ast::Expr::Rollup(_) | ast::Expr::Cube(_) | ast::Expr::GroupingSets(_));
        self.scope().has_sets = matches!(group_by, ast::GroupByExpr::Expressions(keys, _) if keys.iter().any(is_sets));
        let has_keys = matches!(group_by, ast::GroupByExpr::Expressions(keys, _) if !keys.is_empty());
        self.scope().with_subqueries = has_keys.then(Vec::new);
        (self.scope().grouping, self.scope().windows) = (Some(Grouping::default()), Some(Vec::new()));
        let mut written = Vec::new();
        for item in items {
            let subqueries = self.scope().subqueries.len();
            self.add_outputs(item, &mut clauses.outputs)?;
            let expr = match item {
                ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, alias: _ } => Some(expr),
                _ => None,
            };
            if let (Some(expr), Some((_, output))) = (expr, clauses.outputs.last())
                && self.scope().subqueries.len() > subqueries
            {
                self.scope().joined.push((without_parentheses(expr).clone(), output.clone()));
            }
            written.resize(clauses.outputs.len(), expr);
        }
        clauses.order = self.order_by(order_by, &clauses.outputs)?;
        if let Some(ast::Distinct::On(keys)) = distinct {
            clauses.distinct_on = keys.iter().map(|key| self.sort_key(key, &clauses.outputs)).collect::<Result<_>>()?;
            clauses.distinct_on.iter().try_for_each(|key| self.check_equality(key))?;
            clauses.check_distinct_on()?;
        }
        self.bind_named_windows()?;
        let (mut series, series_order) = self.scope().series.take().map(|rows| (rows.tree, rows.order)).unzip();
        let mut windows = self.scope().windows.take().unwrap_or_default();
        clauses.having = having.iter().map(|having| self.condition(having)).collect::<Result<_>>()?;
        let mut grouping = self.scope().grouping.take().unwrap_or_default();
        let mut subqueries = std::mem::take(&mut self.scope().subqueries);
        self.scope().sets.binds_keys = true;
        let mut sets = self.grouping_sets(group_by, &clauses.outputs, &written)?;
        let mut listed = std::mem::take(&mut self.scope().sets);
        tree = listed.unnest_for_keys(tree, sets.iter().flatten().flatten());
        let window_columns: Columns = windows.iter().map(|window| window.column.clone()).collect();
        if series.as_ref().is_some_and(|series| subqueries.iter().any(|each| each.needs_any(&series.columns()))) {
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, "a series can't be compared with a subquery"));
        }
        if subqueries.iter().any(|each| each.needs_any(&listed.items())) {
            return Err(Error::unsupported("a subquery that is compared with the rows of a function"));
        }
        let mut given_order = std::mem::take(&mut self.scope().order);

        if let Some(sets) = sets.as_mut().filter(|sets| sets.len() > 1) {
            tree = tree.map(self.constant_keys(sets, &mut grouping, &mut clauses)?);
        }
        if sets.is_some() || !grouping.aggregates.is_empty() || !grouping.bits.is_empty() || having.is_some() {
            let scalars = clauses.scalars_mut().chain(windows.iter_mut().flat_map(|window| window.scalars_mut()));
            let scalars = scalars.chain(listed.lists_mut());
            tree = self.group(tree, &sets.unwrap_or_else(|| vec![Vec::new()]), grouping, scalars, &mut subqueries)?;
            given_order.clear();
            if !tree.free_columns().is_disjoint(&window_columns) {
                return Err(Error::new(SqlState::GROUPING_ERROR, "windows are not allowed in GROUP BY"));
            }
        }
        // In `rank() OVER () IN (SELECT ...)` the subquery needs the rank.
        let after_windows = take_dependents(&mut subqueries, window_columns);
        let tree = self.attach_around(tree, subqueries, std::mem::take(&mut clauses.having))?;
        let tree = self.add_windows(tree, windows, &given_order);
        let tree = self.attach(tree, after_windows)?;

        // As in PostgreSQL, a series that no key of the sort needs comes after the sort, and so after DISTINCT ON.
        let is_distinct = distinct == Some(&ast::Distinct::Distinct);
        let keys = Vec::from_iter(clauses.order.iter().map(|(key, _)| key).chain(&clauses.distinct_on));
        let is_sorted_first = |series: &mut Tree| !keys.iter().any(|key| key.uses_any(&series.columns()));
        let late_series = series.take_if(|series| !order_by.is_empty() && !is_distinct && is_sorted_first(series));
        let is_one_off = self.session.is_some();
        let repeated = |tree: Tree, series: Tree| match &tree {
            // Its join would give a batch for each value.
            Tree::Rows { columns, rows } if is_one_off && columns.is_empty() && rows.len() == 1 => series,
            _ => tree.join(JoinKind::Inner, series, Vec::new()),
        };
        refuse(&[(
            listed.calls > 0 && (series.is_some() || late_series.is_some()),
            "generate_series() beside another function that returns rows",
        )])?;
        let tree = series.into_iter().fold(tree, repeated);
        let is_late = !order_by.is_empty() && !is_distinct && !listed.is_used_by(keys.iter().copied());
        let tree = if is_late { tree } else { listed.unnest(tree) };
        if is_distinct {
            return self.distinct(tree, clauses);
        }
        if order_by.is_empty() {
            clauses.order = given_order.iter().map(|(key, direction)| (key.scalar(), *direction)).collect();
        }
        let Selection { tree, outputs, mut order } = self.arrange(tree, clauses);
        let tree = if is_late { listed.unnest(tree) } else { tree };
        if !order.is_empty() || is_of_one_row && listed.calls > 0 {
            order.extend(series_order.into_iter().flatten().chain(listed.order()));
        }
        Ok(Selection { tree: late_series.into_iter().fold(tree, repeated), outputs, order })
    }

    /// Makes a column of each key that is a literal. It is NULL in the sets that lack it, but only where it is a whole
    /// output or sort key: an equal literal inside an expression is something else.
    fn constant_keys(
        &mut self,
        sets: &mut Sets,
        grouping: &mut Grouping,
        clauses: &mut Clauses,
    ) -> Result<Vec<(Column, Scalar)>> {
        let mut computed = Vec::new();
        for key in sets.iter_mut().flatten().filter(|key| key.as_literal().is_some()) {
            *key = self.column_for(key.clone(), "key", &Columns::new(), &mut computed).scalar();
        }
        for (column, literal) in &computed {
            let is_key = |scalar: &&mut Scalar| {
                *scalar == literal || scalar.as_text().is_some_and(|text| Some(text) == literal.as_text())
            };
            let outputs = Vec::from_iter(clauses.outputs.iter_mut().map(|(_, output)| output).filter(is_key));
            refuse(&[(outputs.len() > 1, "among grouping sets, a constant key that equals several outputs")])?;
            let sort_keys = clauses.order.iter_mut().map(|(key, _)| key).chain(&mut clauses.distinct_on);
            let others = sort_keys.chain(grouping.bits.iter_mut().flat_map(|(_, args)| args)).filter(is_key);
            outputs.into_iter().chain(others).for_each(|scalar| *scalar = column.scalar());
        }
        Ok(computed)
    }

    pub(super) fn add_outputs(&mut self, item: &ast::SelectItem, outputs: &mut Vec<(String, Scalar)>) -> Result<()> {
        outputs.extend(self.outputs(item)?);
        if outputs.len() > MAX_OUTPUTS {
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, format!("a query may have {MAX_OUTPUTS} columns")));
        }
        Ok(())
    }

    fn outputs(&mut self, item: &ast::SelectItem) -> Result<Vec<(String, Scalar)>> {
        use ast::{SelectItem, SelectItemQualifiedWildcardKind::ObjectName};
        let table = match item {
            SelectItem::UnnamedExpr(expr) => return Ok(vec![(output_name(expr), self.expr(expr)?)]),
            SelectItem::ExprWithAlias { expr, alias } => return Ok(vec![(alias_name(alias)?, self.expr(expr)?)]),
            SelectItem::Wildcard(star) if crate::statement::is_of_copy(star) => return Ok(self.copied_columns()),
            SelectItem::Wildcard(options) if is_plain(options) => None,
            SelectItem::QualifiedWildcard(ObjectName(table), options) if is_plain(options) => {
                let parts = Vec::from_iter(table.0.iter().filter_map(|part| part.as_ident()).cloned());
                let (table, depth) = self.table_name(&parts)?;
                let is_hidden = depth > 0 && self.scope().names.iter().any(|it| it.table.as_ref() == Some(&table));
                super::refuse(&[(is_hidden, "* of a table of an outer query")])?;
                Some(table)
            }
            other => return Err(Error::unsupported(other)),
        };
        let names =
            self.scope().names.iter().filter(|name| if table.is_some() { name.table == table } else { !name.merged });
        let outputs: Vec<_> = names.map(|name| (name.name.clone(), name.column.scalar())).collect();
        if outputs.is_empty() {
            return Err(Error::new(SqlState::UNDEFINED_TABLE, format!("{item} names no table of the FROM clause")));
        }
        Ok(outputs)
    }

    fn copied_columns(&mut self) -> Vec<(String, Scalar)> {
        let catalog = self.catalog;
        let is_given = |(position, name): &(usize, &Name)| match name.item {
            Some(Item::Relation { id, .. }) => {
                !catalog.by_id(id).or(catalog.current(id)).is_some_and(|it| it.is_generated(*position))
            }
            _ => true,
        };
        let given = self.scope().names.iter().enumerate().filter(is_given);
        given.map(|(_, name)| (name.name.clone(), name.column.scalar())).collect()
    }

    fn order_by(
        &mut self,
        order_by: &[ast::OrderByExpr],
        outputs: &[(String, Scalar)],
    ) -> Result<Vec<(Scalar, Direction)>> {
        let bind =
            |(key, direction)| Ok((self.sort_key(key, outputs).and_then(|key| self.with_order(key))?, direction));
        sort_keys(order_by)?.into_iter().map(bind).collect()
    }

    /// A name or a number means a column of the output, if there is one. Parentheses around it change nothing.
    pub(super) fn sort_key(&mut self, key: &ast::Expr, outputs: &[(String, Scalar)]) -> Result<Scalar> {
        let found = match without_parentheses(key) {
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } if is_constant(expr) => {
                return Err(not_listed(format!("position {key} is not in the select list")));
            }
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(number, _), span: _ }) => {
                let output = number.parse::<usize>().ok().and_then(|number| outputs.get(number.checked_sub(1)?));
                Some(&output.ok_or_else(|| not_listed(format!("position {number} is not in the select list")))?.1)
            }
            ast::Expr::Identifier(name) => {
                let mut named = outputs.iter().filter(|(each, _)| *each == identifier(name)).map(|(_, scalar)| scalar);
                let first = named.next();
                if named.any(|other| Some(other) != first) {
                    return Err(Error::new(SqlState::AMBIGUOUS_COLUMN, format!("\"{name}\" is ambiguous")));
                }
                first
            }
            other if is_constant(other) => return Err(syntax(format!("{other} is a constant, and not a position"))),
            _ => None,
        };
        let key = found.cloned().map_or_else(|| self.unnamed_key(key), Ok)?;
        self.decide(key, &SqlType::Text)
    }

    /// Each call of a function that has a query gives a new column. So a key with one is the output or key that is written alike.
    fn unnamed_key(&mut self, key: &ast::Expr) -> Result<Scalar> {
        let (mentions, subqueries) = (self.names.mentions.len(), self.scope().subqueries.len());
        // It is bound in any case, since a definition notes each place where it names something.
        let own = self.expr(key)?;
        let has_call = self.names.mentions[mentions..].iter().any(|it| matches!(it.site, Site::Function(..)));
        let (scope, key) = (self.scope(), without_parentheses(key));
        if !has_call || scope.subqueries.len() <= subqueries {
            return Ok(own);
        }
        let Some((_, twin)) = scope.joined.iter().find(|(written, _)| written == key) else {
            scope.joined.push((key.clone(), own.clone()));
            return Ok(own);
        };
        scope.subqueries.truncate(subqueries);
        Ok(twin.clone())
    }

    /// Applies an `ORDER BY` that can see only the outputs.
    pub(super) fn reordered(&mut self, selection: Selection, order_by: &[ast::OrderByExpr]) -> Result<Selection> {
        if order_by.is_empty() {
            return Ok(selection);
        }
        let Bound { tree, outputs: columns, .. } = self.present(selection)?;
        let outputs: Vec<_> = columns.iter().map(|(name, column)| (name.clone(), column.scalar())).collect();
        self.within(Scope::of(name_all(None, None, columns)?), |binder| {
            let order = binder.order_by(order_by, &outputs)?;
            let subqueries = std::mem::take(&mut binder.scope().subqueries);
            let tree = binder.attach(tree, subqueries)?;
            Ok(binder.arrange(tree, Clauses { outputs, order, ..Clauses::default() }))
        })
    }

    fn distinct(&mut self, tree: Tree, mut clauses: Clauses) -> Result<Selection> {
        let (available, mut keys) = (tree.columns(), Vec::<(Column, Scalar)>::new());
        for (name, output) in &mut clauses.outputs {
            let key = self.decide(output.clone(), &SqlType::Text)?;
            self.check_equality(&key)?;
            let own = self.column_for(key.clone(), name, &available, &mut keys);
            if keys.iter().all(|(column, _)| *column != own) {
                keys.push((own.clone(), key));
            }
            *output = own.scalar();
        }
        for (key, _) in &mut clauses.order {
            let missing = || not_listed("for SELECT DISTINCT, ORDER BY expressions must appear in the select list");
            *key = keys.iter().find(|(_, listed)| listed == key).ok_or_else(missing)?.0.scalar();
        }
        refuse(&[(keys.is_empty(), "SELECT DISTINCT of no columns")])?;
        let rows = self.reduce(tree, keys, Vec::new());
        Ok(self.arrange(rows, clauses))
    }

    /// Computes what the rows are ordered by, and applies `DISTINCT ON`.
    fn arrange(&mut self, tree: Tree, Clauses { mut outputs, distinct_on, order, having: _ }: Clauses) -> Selection {
        let (available, mut computed) = (tree.columns(), Vec::new());
        let mut column = |key: Scalar| {
            let key = self.as_number(key);
            self.column_for(build::sortable(key.clone()), &key.to_string(), &available, &mut computed)
        };
        let order: Order = order.into_iter().map(|(key, direction)| (column(key), direction)).collect();
        let partition: Vec<_> = distinct_on.into_iter().map(column).collect();
        for (_, output) in &mut outputs {
            if let Some((column, _)) = computed.iter().find(|(_, scalar)| scalar == output) {
                *output = column.scalar();
            }
        }
        let tree = tree.map(computed);
        let tree = if partition.is_empty() { tree } else { tree.first(partition, order.clone(), &mut self.ids) };
        Selection { tree, outputs, order }
    }
}

/// The expressions of an `ORDER BY`, each with its direction. NULL sorts as if it were larger than any value.
pub fn sort_keys(order_by: &[ast::OrderByExpr]) -> Result<Vec<(&ast::Expr, Direction)>> {
    let mut keys = Vec::new();
    for ast::OrderByExpr { expr, options: ast::OrderByOptions { asc, nulls_first }, with_fill } in order_by {
        refuse_foreign(&[with_fill.is_some()])?;
        let descending = *asc == Some(false);
        keys.push((expr, Direction { descending, nulls_first: nulls_first.unwrap_or(descending) }));
    }
    Ok(keys)
}

pub fn without_parentheses(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// Whether it is a literal that has no cast. A parameter is none.
fn is_constant(expr: &ast::Expr) -> bool {
    matches!(without_parentheses(expr), ast::Expr::Value(literal) if !matches!(literal.value, ast::Value::Placeholder(_)))
}

fn is_plain(wildcard: &ast::WildcardAdditionalOptions) -> bool {
    matches!(
        wildcard,
        ast::WildcardAdditionalOptions {
            wildcard_token: _,
            opt_ilike: None,
            opt_exclude: None,
            opt_except: None,
            opt_replace: None,
            opt_rename: None,
            opt_alias: None,
        }
    )
}

fn not_listed(message: impl Into<String>) -> Error {
    Error::new(SqlState::new(b"42P10"), message)
}
