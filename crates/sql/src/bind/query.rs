//! Whole queries: set operations, `VALUES`, and the `ORDER BY` and `LIMIT` around them.

use dataflow::Ranking;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::scope::Scope;
use super::select::Selection;
use super::{Binder, Bound, check_size, refuse, refuse_foreign, syntax};
use crate::logical_plan::{
    Aggregate, Aggregator, Branch, Direction, JoinKind, Order, Top, Tree, definitions, with_used,
};
use crate::scalar::{Column, Scalar, build};
use crate::{Error, Result, SqlState, ast};

/// A query's body, and what is written around it.
///
/// As in PostgreSQL, parentheses do not nest these clauses: `(SELECT ... LIMIT 3) OFFSET 1` has three rows.
pub struct QueryClauses<'a> {
    pub with: Option<&'a ast::With>,
    pub body: &'a ast::SetExpr,
    pub order_by: &'a [ast::OrderByExpr],
    offset: Option<&'a ast::Expr>,
    limit: Option<&'a ast::Expr>,
    fetch: Option<&'a ast::Fetch>,
    lock: Option<&'a ast::LockClause>,
}

impl<'a> QueryClauses<'a> {
    pub fn of(query: &'a ast::Query) -> Result<Self> {
        let mut all = Self::outermost(query)?;
        while let ast::SetExpr::Query(inner) = all.body {
            let inner = Self::outermost(inner)?;
            let listed = |keys: &'a [ast::OrderByExpr]| Some(keys).filter(|keys| !keys.is_empty());
            all = Self {
                with: only_one(all.with, inner.with, "WITH")?,
                body: inner.body,
                order_by: only_one(listed(all.order_by), listed(inner.order_by), "ORDER BY")?.unwrap_or_default(),
                offset: only_one(all.offset, inner.offset, "OFFSET")?,
                limit: only_one(all.limit, inner.limit, "LIMIT")?,
                fetch: only_one(all.fetch, inner.fetch, "LIMIT")?,
                lock: only_one(all.lock, inner.lock, "FOR UPDATE")?,
            };
        }
        Ok(all)
    }

    fn outermost(query: &'a ast::Query) -> Result<Self> {
        let ast::Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        refuse(&[
            (locks.len() > 1, "more than one FOR UPDATE"),
            (locks.iter().any(|lock| lock.lock_type == ast::LockType::Share), "FOR SHARE"),
            (locks.iter().any(|lock| lock.nonblock == Some(ast::NonBlock::SkipLocked)), "SKIP LOCKED"),
            (
                !locks.is_empty() && !matches!(**body, ast::SetExpr::Select(_) | ast::SetExpr::Query(_)),
                "FOR UPDATE of anything but a SELECT",
            ),
        ])?;
        refuse_foreign(&[
            for_clause.is_some(),
            settings.is_some(),
            format_clause.is_some(),
            !pipe_operators.is_empty(),
        ])?;
        let order_by = match order_by {
            None => &[][..],
            Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), interpolate: None }) => keys,
            Some(other) => return Err(Error::unsupported(other)),
        };
        let (offset, limit) = match limit_clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (offset.as_ref().map(|ast::Offset { value, rows: _ }| value), limit.as_ref())
            }
            Some(other) => return Err(Error::unsupported(other)),
        };
        Ok(Self { with: with.as_ref(), body, order_by, offset, limit, fetch: fetch.as_ref(), lock: locks.first() })
    }

    /// Whether it has `ORDER BY`, `OFFSET`, `LIMIT` or `FETCH`.
    pub fn is_sorted_or_cut(&self) -> bool {
        !self.order_by.is_empty() || self.offset.is_some() || self.limit.is_some() || self.fetch.is_some()
    }
}

fn only_one<T>(outer: Option<T>, inner: Option<T>, clause: &str) -> Result<Option<T>> {
    if outer.is_some() && inner.is_some() {
        return Err(syntax(format!("multiple {clause} clauses not allowed")));
    }
    Ok(outer.or(inner))
}

impl Binder<'_> {
    pub fn query(&mut self, query: &ast::Query) -> Result<Bound> {
        let selection = self.selection(query)?;
        self.present(selection)
    }

    /// As [`Self::query`], but leaves the types of quoted literals and `NULL`s to the caller.
    pub(super) fn selection(&mut self, query: &ast::Query) -> Result<Selection> {
        self.is_in_query = true;
        let clauses = QueryClauses::of(query)?;
        let earlier = self.drawn_constants;
        let selection = self.under_with(clauses.with, |binder| binder.limited(&clauses))?;
        self.refuse_draws(earlier, || {
            let outputs = selection.outputs.iter().map(|(_, output)| output);
            !with_used(&selection.tree.free_columns(), outputs).is_subset(&selection.tree.columns())
        })?;
        Ok(selection)
    }

    fn limited(&mut self, clauses: &QueryClauses) -> Result<Selection> {
        let QueryClauses { with: _, body, order_by, offset, limit, fetch, lock } = *clauses;
        // All that the statement reads is locked, whichever tables it is `of`.
        if let Some(ast::LockClause { lock_type: _, of: _, nonblock }) = lock {
            refuse(&[(self.session.is_none(), "FOR UPDATE in a view")])?;
            self.effects.locks_rows = true;
            self.effects.fails_if_locked |= nonblock.is_some();
        }
        let mut selection = match body {
            ast::SetExpr::Select(select) => self.select(select, order_by)?,
            body => {
                let selection = self.body(body)?;
                self.reordered(selection, order_by)?
            }
        };
        if fetch.is_some_and(|fetch| limit.is_some() || fetch.with_ties && order_by.is_empty()) {
            return Err(syntax("FETCH can't go with LIMIT, and WITH TIES needs ORDER BY"));
        }
        let offset = self.row_count(offset)?;
        let mut limit = self.row_count(limit)?;
        let mut ranking = Ranking::RowNumber;
        if let Some(ast::Fetch { with_ties, percent, quantity }) = fetch {
            refuse(&[(*percent, "FETCH PERCENT"), (*with_ties && offset.is_some(), "OFFSET WITH TIES")])?;
            limit = if quantity.is_some() { self.row_count(quantity.as_ref())? } else { Some(1) };
            ranking = if *with_ties { Ranking::Rank } else { ranking };
        }
        if limit.is_some() || offset.is_some() {
            let (order, offset) = (selection.order.clone(), offset.unwrap_or(0));
            let top = Top { order, ranking, offset, limit, ..Top::numbered(&mut self.ids) };
            selection.tree = Tree::Top { input: Box::new(selection.tree), top };
        }
        check_size(&selection.tree)?;
        Ok(selection)
    }

    fn row_count(&mut self, count: Option<&ast::Expr>) -> Result<Option<u64>> {
        let Some(count) = count else { return Ok(None) };
        let count = self.within(Scope::default(), |binder| binder.expr(count))?;
        let count = build::cast(self.decide(count, &SqlType::Int64)?, &SqlType::Int64);
        // Any count will do to settle the statement's types.
        let Some(count) = self.constant(&count, "a LIMIT or OFFSET")? else { return Ok(Some(1)) };
        let ScalarValue::Int64(Some(count)) = count else { return Ok(None) };
        let negative = || Error::new(SqlState::new(b"2201W"), "LIMIT and OFFSET must not be negative");
        count.try_into().map(Some).map_err(|_| negative())
    }

    pub(super) fn body(&mut self, body: &ast::SetExpr) -> Result<Selection> {
        match body {
            ast::SetExpr::Select(select) => self.select(select, &[]),
            ast::SetExpr::Query(query) => self.selection(query),
            ast::SetExpr::Values(values) => self.within(Scope::default(), |binder| binder.values(values)),
            ast::SetExpr::SetOperation { left, op, set_quantifier, right } => {
                refuse(&[(*op == ast::SetOperator::Minus, "MINUS")])?;
                let all = match set_quantifier {
                    ast::SetQuantifier::All => true,
                    ast::SetQuantifier::Distinct | ast::SetQuantifier::None => false,
                    other => return Err(Error::unsupported(format!("{op} {other}"))),
                };
                let (left, right) =
                    (self.nested(|binder| binder.body(left))?, self.nested(|binder| binder.body(right))?);
                self.set_operation(left, *op, all, right)
            }
            ast::SetExpr::Table(_) => Err(Error::unsupported("TABLE as a query")),
            ast::SetExpr::Insert(_) | ast::SetExpr::Update(_) | ast::SetExpr::Delete(_) | ast::SetExpr::Merge(_) => {
                Err(Error::unsupported("a write within a query"))
            }
        }
    }

    fn values(&mut self, values: &ast::Values) -> Result<Selection> {
        let rows = rows_of(values)?;
        let width = rows.first().map_or(0, |row| row.len());
        let mut cells = vec![Vec::new(); width];
        for row in rows {
            if row.len() != width {
                return Err(syntax("VALUES lists must all be the same length"));
            }
            for (column, cell) in cells.iter_mut().zip(row) {
                column.push(self.expr(cell)?);
            }
        }
        let cells = cells.into_iter().map(|column| self.unify("VALUES", column)).collect::<Result<Vec<_>>>()?;
        let Branch { tree, columns } = self.rows_with_subqueries(cells)?;
        let outputs = columns.iter().map(|column| (column.name.to_string(), column.scalar())).collect();
        Ok(Selection { tree, outputs, order: Vec::new() })
    }

    pub(super) fn cell(&mut self, cell: &ast::Expr) -> Result<Scalar> {
        self.within(Scope::default(), |binder| {
            let scalar = binder.expr(cell)?;
            refuse(&[(!binder.scope().subqueries.is_empty(), "a subquery here")])?;
            Ok(scalar)
        })
    }

    /// As [`Self::rows`], for cells that were bound in the innermost scope, and may have left subqueries there.
    pub(super) fn rows_with_subqueries(&mut self, cells: Vec<Vec<Scalar>>) -> Result<Branch> {
        let (Branch { tree, columns }, subqueries) = (self.rows(cells), std::mem::take(&mut self.scope().subqueries));
        let Tree::Map { input, computed } = tree else { return Ok(Branch { tree, columns }) };
        Ok(Branch { tree: self.attach(*input, subqueries)?.map(computed), columns })
    }

    /// The rows whose cells are given column by column. There is at least one.
    pub(super) fn rows(&mut self, cells: Vec<Vec<Scalar>>) -> Branch {
        let column = |(index, cells): (usize, &Vec<Scalar>)| {
            self.ids.column(&format!("column{}", index + 1), cells[0].data_type())
        };
        let columns: Vec<_> = cells.iter().enumerate().map(column).collect();
        let rows = 0..cells.first().map_or(1, Vec::len);
        let literals = |row: usize| cells.iter().map(|column| column[row].unmarked().as_literal().cloned()).collect();
        if let Some(rows) = rows.clone().map(literals).collect() {
            return Branch { tree: Tree::Rows { columns: columns.clone(), rows }, columns };
        }
        // One numbered row for each, and for each column a CASE that picks its cell.
        let number = self.ids.column("row", SqlType::Int64);
        let numbers = rows.map(|row| vec![ScalarValue::from(row as i64)]).collect();
        let is = |row: usize| build::test(number.scalar(), Operator::Eq, build::literal(row as i64));
        let pick = |cells: Vec<Scalar>| match &cells[..] {
            [only] => only.clone(),
            _ => build::case((1..cells.len()).map(|row| (is(row), cells[row].clone())), cells[0].clone()),
        };
        let computed = columns.iter().cloned().zip(cells.into_iter().map(pick)).collect();
        Branch { tree: Tree::Rows { columns: vec![number], rows: numbers }.map(computed), columns }
    }

    fn set_operation(
        &mut self,
        mut left: Selection,
        op: ast::SetOperator,
        all: bool,
        mut right: Selection,
    ) -> Result<Selection> {
        if left.outputs.len() != right.outputs.len() {
            return Err(syntax(format!("each {op} query must have the same number of columns")));
        }
        let mut columns = Vec::new();
        for ((name, first), (_, second)) in left.outputs.iter_mut().zip(&mut right.outputs) {
            let both = self.unify(&op.to_string(), vec![first.clone(), second.clone()])?;
            (*first, *second) = (both[0].clone(), both[1].clone());
            let column = self.ids.column(name, first.data_type());
            self.pass_spellings(&both, &column.scalar());
            if op != ast::SetOperator::Union || !all {
                self.check_equality(&column.scalar())?;
            }
            columns.push(column);
        }
        let outputs = columns.iter().map(|column| (column.name.to_string(), column.scalar())).collect();
        let sides = [self.present(left)?, self.present(right)?];
        if op == ast::SetOperator::Union && all && sides.iter().any(|side| !side.order.is_empty()) {
            let (tree, order) = self.appended(columns, sides);
            return check_size(&tree).map(|()| Selection { tree, outputs, order });
        }
        let branches = Vec::from(sides.map(Bound::into_branch));
        let tree = match (op, all) {
            (ast::SetOperator::Union, true) => Tree::Union { columns, branches },
            (ast::SetOperator::Union, false) => self.reduce(
                Tree::Union { columns: columns.clone(), branches },
                definitions(&columns, &columns),
                Vec::new(),
            ),
            (_, true) if columns.iter().any(|column| column.data_type.has_spellings()) => {
                self.by_counts_of_equals(columns, branches, op == ast::SetOperator::Intersect)
            }
            (_, true) => self.by_counts(columns, branches, op == ast::SetOperator::Intersect),
            (_, false) => self.by_presence(columns, branches, op == ast::SetOperator::Intersect),
        };
        check_size(&tree)?;
        Ok(Selection { tree, outputs, order: Vec::new() })
    }

    /// `UNION ALL`, and the order that has the first side's rows in their order, and then the second's in theirs.
    fn appended(&mut self, mut columns: Vec<Column>, sides: [Bound; 2]) -> (Tree, Order) {
        let keys =
            sides.iter().enumerate().flat_map(|(side, rows)| rows.order.iter().map(move |key| (side, key.clone())));
        let keys = Vec::from_iter(keys);
        let mut order = vec![(self.ids.column("side", SqlType::Int32), Direction::ASCENDING)];
        order.extend(keys.iter().map(|(_, (key, direction))| (self.ids.copy(key), *direction)));
        columns.extend(order.iter().map(|(key, _)| key.clone()));
        let mut branches = Vec::new();
        for (side, rows) in sides.into_iter().enumerate() {
            let mut values = vec![build::literal(side as i32)];
            for (owner, (key, _)) in &keys {
                values.push(if *owner == side { key.scalar() } else { build::null(&key.data_type) });
            }
            let computed = Vec::from_iter(order.iter().map(|(key, _)| self.ids.copy(key)).zip(values));
            let Branch { tree, mut columns } = rows.into_branch();
            columns.extend(computed.iter().map(|(column, _)| column.clone()));
            branches.push(Branch { tree: tree.map(computed), columns });
        }
        (Tree::Union { columns, branches }, order)
    }

    /// `INTERSECT ALL`, or else `EXCEPT ALL`.
    fn by_counts(&mut self, columns: Vec<Column>, branches: Vec<Branch>, in_second: bool) -> Tree {
        if !in_second {
            return Tree::Except { columns, branches };
        }
        let first = branches[0].clone();
        let missing = Vec::from_iter(columns.iter().map(|column| self.ids.copy(column)));
        let missing = Branch { tree: Tree::Except { columns: missing.clone(), branches }, columns: missing };
        Tree::Except { columns, branches: vec![first, missing] }
    }

    /// The same for values that can be equal and yet differ. Their sort keys are counted, and each then gets a value back.
    fn by_counts_of_equals(&mut self, columns: Vec<Column>, branches: Vec<Branch>, in_second: bool) -> Tree {
        let first = Tree::Union { columns: columns.clone(), branches: vec![branches[0].clone()] };
        let values = self.reduce(first, definitions(&columns, &columns), Vec::new());
        let key_of = |column: &Column| build::equatable(column.scalar());
        let keys = Vec::from_iter(columns.iter().map(|column| self.ids.column("key", key_of(column).data_type())));
        let keyed = |branch: Branch| {
            let own = Vec::from_iter(keys.iter().map(|key| self.ids.copy(key)));
            Branch {
                tree: branch.tree.map(own.iter().cloned().zip(branch.columns.iter().map(key_of)).collect()),
                columns: own,
            }
        };
        let branches = branches.into_iter().map(keyed).collect();
        let same = |(key, column): (&Column, _)| build::test(key.scalar(), Operator::IsNotDistinctFrom, key_of(column));
        let on = keys.iter().zip(&columns).map(same).collect();
        self.by_counts(keys, branches, in_second).join(JoinKind::Inner, values, on)
    }

    /// The distinct rows that are in the first branch, and are or are not in the second.
    fn by_presence(&mut self, columns: Vec<Column>, mut branches: Vec<Branch>, in_second: bool) -> Tree {
        let (mut tags, mut counts, mut predicates) = (Vec::new(), Vec::new(), Vec::new());
        for (side, wanted) in [true, in_second].into_iter().enumerate() {
            for (index, branch) in branches.iter_mut().enumerate() {
                let tag = self.ids.column("side", SqlType::Int32);
                let tree = std::mem::replace(&mut branch.tree, Tree::unit());
                branch.tree = tree.map(vec![(tag.clone(), build::literal(i32::from(index == side)))]);
                branch.columns.push(tag);
            }
            let (tag, count) = (self.ids.column("side", SqlType::Int32), self.ids.column("rows", SqlType::Int64));
            let operator = if wanted { Operator::Gt } else { Operator::LtEq };
            predicates.push(build::test(count.scalar(), operator, build::literal(0_i64)));
            counts.push((count, Aggregate::of(Aggregator::Sum, vec![tag.scalar()])));
            tags.push(tag);
        }
        let tagged = Tree::Union { columns: [&columns[..], &tags].concat(), branches };
        self.reduce(tagged, definitions(&columns, &columns), counts).filter(predicates)
    }
}

pub fn rows_of(values: &ast::Values) -> Result<Vec<&[ast::Expr]>> {
    let ast::Values { explicit_row, value_keyword, rows } = values;
    refuse_foreign(&[*explicit_row, *value_keyword])?;
    Ok(rows.iter().map(|row| &row.content[..]).collect())
}
