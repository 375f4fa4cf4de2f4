//! Subqueries in expressions. Each stands for a new column, which a join adds before the expression is evaluated.
//!
//! `IN`, `ANY` and `ALL` become `EXISTS`: of a row for which the comparison is true, and of one for which it is NULL.

use std::collections::BTreeMap;

use datafusion::functions_aggregate::string_agg::string_agg_udaf;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::guard::{self, Reach};
use super::operator::{comparison, operands};
use super::select::without_parentheses;
use super::sequence::sets_a_sequence;
use super::{Binder, Bound, check_size, refuse, syntax};
use crate::logical_plan::{Aggregate, Aggregator, Branch, Dependent, JoinKind, Tree};
use crate::scalar::{Column, Columns, Scalar, build};
use crate::version_gate::Rule;
use crate::{Error, Result, ast};

/// A guard that tests an earlier subquery copies all that is joined so far, so a chain of them doubles the tree each
/// time. Past this size, a tenth of what a statement may have, such tests are left out of guards.
const MAX_COPIED_FOR_GUARD: usize = 100;

pub struct Subquery {
    pub rows: Branch,
    pub column: Column,
    /// Whether the column says if there is a row, or else holds the only one.
    exists: bool,
    /// The columns through which it is read: its own, and those of a test that it is a part or an operand of.
    read_through: Columns,
    /// The whole expression that reads them.
    pub user: Scalar,
    /// What those two were within each operand of a test that it is a part of.
    in_operands: Vec<(Columns, Scalar)>,
}

/// An expression that has subqueries, with the columns of those.
pub struct Joined {
    written: ast::Expr,
    value: Scalar,
    columns: Vec<Column>,
}

impl Joined {
    pub fn of(written: &ast::Expr, value: &Scalar, subqueries: &[Subquery]) -> Self {
        let columns = subqueries.iter().map(|it| it.column.clone()).collect();
        Self { written: without_parentheses(written).clone(), value: value.unmarked().clone(), columns }
    }
}

/// A test of a subquery, before any `NOT`.
pub struct Test {
    /// The test is true if this has a row.
    witnesses: Tree,
    /// If not, it is NULL if one of these has a row.
    doubts: Vec<Tree>,
    negated: bool,
}

impl Subquery {
    pub fn needs_any(&self, columns: &Columns) -> bool {
        !self.rows.tree.free_columns().is_disjoint(columns)
    }

    fn new(rows: Branch, column: Column, exists: bool) -> Self {
        Self {
            rows,
            user: column.scalar(),
            read_through: [column.clone()].into(),
            in_operands: Vec::new(),
            column,
            exists,
        }
    }

    pub fn is_used_by(&self, scalar: &Scalar) -> bool {
        scalar.uses_any(&self.read_through)
    }

    fn read_also_through(&mut self, columns: &Columns) {
        let so_far = (self.read_through.clone(), self.user.clone());
        self.in_operands.extend(self.user.has_branches().then_some(so_far));
        self.read_through.extend(columns.iter().cloned());
    }

    /// Says that it is read only as a part of `scalar`, if it is read there.
    pub fn note_use(&mut self, scalar: &Scalar) {
        if self.is_used_by(scalar) {
            self.user = scalar.clone();
        }
    }
}

/// Appends those of a function's `body`. One of `earlier` that gives them an argument is read wherever they are.
pub fn append_body(earlier: &mut Vec<Subquery>, body: Vec<Subquery>) {
    let needs = Vec::from_iter(body.iter().map(|it| (it.rows.tree.free_columns(), &it.read_through)));
    for argument in earlier.iter_mut() {
        let readers = needs.iter().filter(|(needed, _)| !needed.is_disjoint(&argument.read_through));
        let columns: Columns = readers.flat_map(|(_, columns)| columns.iter().cloned()).collect();
        if !columns.is_empty() {
            argument.read_also_through(&columns);
        }
    }
    earlier.extend(body);
}

/// Takes out the subqueries that need any of `columns`, or may be spared by a test of them, or need a subquery that does.
pub fn take_dependents(subqueries: &mut Vec<Subquery>, mut columns: Columns) -> Vec<Subquery> {
    let is_dependent = |subquery: &mut Subquery| {
        let is_dependent = !columns.is_empty()
            && (subquery.needs_any(&columns) || subquery.user.has_branches() && subquery.user.uses_any(&columns));
        columns.extend(is_dependent.then(|| subquery.column.clone()));
        is_dependent
    };
    subqueries.extract_if(.., is_dependent).collect()
}

impl Binder<'_> {
    /// Applies a `WHERE` clause. Tests of subqueries among its conjuncts need no column: they are semi- and antijoins.
    pub(super) fn filter(&mut self, tree: Tree, clause: Option<&ast::Expr>) -> Result<Tree> {
        let (mut plain, mut dependent, mut joins) = (Vec::new(), Vec::new(), Vec::new());
        for conjunct in clause.map(|clause| operands(clause, &ast::BinaryOperator::And)).unwrap_or_default() {
            let before = self.scope().subqueries.len();
            match self.test(conjunct)? {
                Some(Test { witnesses, negated: false, .. }) => joins.push((JoinKind::Semi, witnesses)),
                Some(Test { witnesses, doubts, .. }) => {
                    joins.extend([witnesses].into_iter().chain(doubts).map(|rows| (JoinKind::Anti, rows)));
                }
                None => {
                    let condition = self.condition(conjunct)?;
                    if self.scope().subqueries.len() == before { &mut plain } else { &mut dependent }.push(condition);
                }
            }
        }
        let subqueries = std::mem::take(&mut self.scope().subqueries);
        let mut tree = self.attach(tree.filter(plain), subqueries)?.filter(dependent);
        tree = tree.told_apart_for(joins.iter_mut().map(|(_, rows)| rows), &mut self.ids);
        let source = if joins.is_empty() { Tree::unit() } else { tree.clone() };
        for (kind, rows) in joins {
            tree = self.dependent(&source).join(tree, kind, rows, Vec::new());
            check_size(&tree)?;
        }
        Ok(tree)
    }

    /// Adds the columns of `subqueries` to `tree` and filters it. Only those that `predicates` need meet all its rows.
    pub(super) fn attach_around(
        &mut self,
        tree: Tree,
        mut subqueries: Vec<Subquery>,
        predicates: Vec<Scalar>,
    ) -> Result<Tree> {
        let needed = subqueries.extract_if(.., |each| predicates.iter().any(|test| each.is_used_by(test))).collect();
        let filtered = self.attach(tree, needed)?.filter(predicates);
        self.attach(filtered, subqueries)
    }

    /// Takes those of expressions that are written as one of `keys` is out of `subqueries`. Gives the key's columns for theirs.
    pub(super) fn repeated_from(
        &mut self,
        keys: &[&Scalar],
        subqueries: &mut Vec<Subquery>,
    ) -> BTreeMap<Column, Scalar> {
        let (all, mut renaming) = (self.scope().with_subqueries.take().unwrap_or_default(), BTreeMap::new());
        let (of_keys, others): (Vec<_>, Vec<_>) = all.iter().partition(|it| keys.contains(&&it.value));
        // Backwards, an expression comes before its parts.
        for own in others.into_iter().rev() {
            let is_after_groups = |column: &Column| subqueries.iter().any(|it| it.column == *column);
            if let Some(key) =
                of_keys.iter().find(|key| key.columns.len() == own.columns.len() && key.written == own.written)
                && own.columns.iter().all(is_after_groups)
                && self.gate.has(Rule::SubqueriesCanBeKeys)
            {
                subqueries.retain(|it| !own.columns.contains(&it.column));
                renaming.extend(own.columns.iter().cloned().zip(key.columns.iter().map(Column::scalar)));
            }
        }
        renaming
    }

    pub(super) fn dependent<'a>(&'a mut self, source: &'a Tree) -> Dependent<'a> {
        Dependent { ids: &mut self.ids, source, is_of_view: self.session.is_none() }
    }

    /// Adds the columns of `subqueries` to `tree`.
    pub(super) fn attach(&mut self, tree: Tree, subqueries: Vec<Subquery>) -> Result<Tree> {
        self.attach_beside(tree, &Columns::new(), subqueries)
    }

    /// As [`Self::attach`], for a tree that will be joined to the columns `lateral` and may refer to them.
    pub(super) fn attach_beside(
        &mut self,
        mut tree: Tree,
        lateral: &Columns,
        mut subqueries: Vec<Subquery>,
    ) -> Result<Tree> {
        if subqueries.is_empty() {
            return Ok(tree);
        }
        tree = tree.told_apart_for(subqueries.iter_mut().map(|it| &mut it.rows.tree), &mut self.ids);
        let enclosing = self.scopes.iter().rev().skip(1).flat_map(|scope| &scope.names).map(|name| name.column.clone());
        let given = &tree.columns() | &enclosing.collect();
        let mut source = Tree::unit();
        for Subquery { mut rows, column, exists, read_through, user, in_operands } in subqueries {
            let is_small = tree.operators().len() <= MAX_COPIED_FOR_GUARD;
            let for_choices = &(&given | lateral) | &if is_small { tree.columns() } else { Columns::new() };
            let guard_with = |for_connectives: Option<&Columns>| {
                let guard = |columns: &Columns, user: &Scalar| {
                    user.uses_any(columns)
                        .then(|| Reach { columns, for_choices: &for_choices, for_connectives }.guard(user))
                };
                // These are evaluated for rows that may not reach the test.
                let inner = in_operands.iter().filter_map(|(columns, user)| guard(columns, user));
                let mut guards = Vec::from_iter(guard(&read_through, &user));
                guards.extend(inner.filter(|guard| !guard.can_fail()));
                build::and(guards)
            };
            // A needless error is only a nuisance, but a sequence that is set stays so.
            let is_exact = sets_a_sequence(&rows.tree);
            let is_unknowable =
                is_exact && user.has_branches() && user.any(&mut |it| it.is_volatile() && !it.has_effects());
            refuse(&[(is_unknowable, "setval() in a subquery beside a volatile condition")])?;
            let guard = guard_with(Some(if is_exact { &for_choices } else { &given }));
            if guard != build::boolean(true) {
                let only_connectives = !is_exact && guard_with(None) == build::boolean(true);
                let reached = self.ids.column("reached", SqlType::Boolean);
                guard::apply(&mut rows.tree, &reached.scalar(), only_connectives);
                if rows.tree.free_columns().contains(&reached) {
                    if (&guard.columns() & &tree.columns()).is_subset(&source.columns()) {
                        source = source.map(vec![(reached.clone(), guard.clone())]);
                    }
                    tree = tree.map(vec![(reached, guard.clone())]);
                }
            }
            if !(&rows.tree.free_columns() & &tree.columns()).is_subset(&source.columns()) {
                source = tree.clone();
            }
            let mut dependent = self.dependent(&source);
            tree = if exists {
                dependent.join(tree, JoinKind::Mark(column), rows.tree, Vec::new())
            } else {
                dependent.value(tree, rows, column, guard)
            };
            check_size(&tree)?;
        }
        Ok(tree)
    }

    pub(super) fn scalar_subquery(&mut self, query: &ast::Query) -> Result<Scalar> {
        let rows = self.query(query)?.into_branch();
        let [value] = &rows.columns[..] else { return Err(syntax("subquery must return only one column")) };
        // Views ask for a setting in this way. As a constant, it equals its twin in `GROUP BY` or `DISTINCT ON`.
        if let Tree::Map { input, computed } = &rows.tree
            && matches!(&**input, Tree::Rows { rows, .. } if rows.len() == 1)
            && let [(column, constant @ Scalar::Literal(_, SqlType::Text))] = &computed[..]
            && column == value
            && value.data_type == SqlType::Text
        {
            return Ok(constant.clone());
        }
        let column = self.ids.copy(value);
        self.scope().subqueries.push(Subquery::new(rows, column.clone(), false));
        Ok(column.scalar())
    }

    /// `ARRAY(SELECT ...)`, in the query's order.
    pub(super) fn array_of_subquery(&mut self, query: &ast::Query) -> Result<Scalar> {
        let Bound { tree, outputs, order } = self.query(query)?;
        let [(_, value)] = &outputs[..] else { return Err(syntax("subquery must return only one column")) };
        let (collection, mut args) = self.collection("array_agg", vec![value.scalar()], false, None)?;
        args.extend(order.iter().map(|(key, _)| key.scalar()));
        let function = Aggregator::Other(string_agg_udaf(), order.iter().map(|(_, direction)| *direction).collect());
        let (joined, column) = (self.ids.column("items", SqlType::Text), self.ids.column("items", SqlType::Text));
        let tree = tree.reduce(Vec::new(), vec![(joined.clone(), Aggregate::of(function, args))]);
        self.scope().subqueries.push(Subquery::new(Branch { tree, columns: vec![joined] }, column.clone(), false));
        Ok(collection.of(build::coalesce(column.scalar(), build::literal(""))))
    }

    /// A test as a value: true, false or NULL.
    pub(super) fn truth(&mut self, Test { witnesses, doubts, negated }: Test) -> Scalar {
        let operands = witnesses.free_columns();
        let mut exists = |tree| {
            Subquery::new(Branch { tree, columns: Vec::new() }, self.ids.column("exists", SqlType::Boolean), true)
        };
        let mut parts = Vec::from_iter([witnesses].into_iter().chain(doubts).map(&mut exists));
        let columns: Columns = parts.iter().map(|part| part.column.clone()).collect();
        let holds = parts[0].column.scalar();
        let doubted = build::or(parts[1..].iter().map(|part| part.column.scalar()));
        let earlier = &mut self.scope().subqueries;
        let is_operand = |subquery: &&mut Subquery| !subquery.read_through.is_disjoint(&operands);
        earlier.iter_mut().filter(is_operand).chain(&mut parts).for_each(|it| it.read_also_through(&columns));
        earlier.append(&mut parts);
        let truth = build::or([holds, build::and([doubted, build::null(&SqlType::Boolean)])]);
        if negated { build::not(truth) } else { truth }
    }

    /// Binds `expr` if it tests a subquery.
    pub(super) fn test(&mut self, expr: &ast::Expr) -> Result<Option<Test>> {
        use ast::Expr::{AllOp, AnyOp, Exists, InSubquery, Nested, Subquery, UnaryOp};
        let operator = |op| comparison(op).ok_or_else(|| Error::unsupported(format!("{op} with ANY or ALL")));
        Ok(Some(match expr {
            Nested(inner) => return self.test(inner),
            UnaryOp { op: ast::UnaryOperator::Not, expr } => {
                return Ok(self.test(expr)?.map(|test| Test { negated: !test.negated, ..test }));
            }
            Exists { subquery, negated } => {
                Test { witnesses: self.selection(subquery)?.tree, doubts: Vec::new(), negated: *negated }
            }
            InSubquery { expr, subquery, negated } => self.any(expr, Operator::Eq, subquery, *negated)?,
            AnyOp { left, compare_op, right, is_some: _ } if let Subquery(query) = &**right => {
                self.any(left, operator(compare_op)?, query, false)?
            }
            AllOp { left, compare_op, right } if let Subquery(query) = &**right => {
                self.any(left, operator(compare_op)?.negate().unwrap_or(Operator::NotEq), query, true)?
            }
            _ => return Ok(None),
        }))
    }

    fn any(&mut self, left: &ast::Expr, operator: Operator, query: &ast::Query, negated: bool) -> Result<Test> {
        let values = self.row(left)?;
        let Branch { tree, columns } = self.query(query)?.into_branch();
        if values.len() != columns.len() {
            return Err(syntax(format!("the subquery has {} columns, not {}", columns.len(), values.len())));
        }
        let listed = Vec::from_iter(columns.iter().map(Column::scalar));
        let compared = self.compare_rows(values.clone(), operator, listed.clone())?;
        let non_null = &self.scope().non_null | &tree.non_null();
        let has_sets = self.scopes.iter().any(|scope| scope.has_sets);
        let may_be_null = |value: &Scalar| has_sets || value.is_nullable(&non_null);
        // Apart, each is a test of one side, and needs no join of every row with every other.
        let (sides, is_unknown) = match compared.comparisons().first() {
            Some(&(value, _, listed)) => ([vec![listed.clone()], vec![value.clone()]], None),
            None if values.len() > 1 && !compared.is_volatile() => {
                ([listed, values], Some(build::is_null(compared.clone())))
            }
            None => ([vec![compared.clone()], Vec::new()], None),
        };
        let has_null = |side: Vec<Scalar>| {
            let tests = Vec::from_iter(side.into_iter().filter(may_be_null).map(build::is_null));
            (!tests.is_empty()).then(|| [build::or(tests)].into_iter().chain(is_unknown.clone()).collect())
        };
        let doubts = sides.into_iter().filter_map(has_null).map(|tests| tree.clone().filter(tests)).collect();
        Ok(Test { witnesses: tree.filter(vec![compared]), doubts, negated })
    }
}
