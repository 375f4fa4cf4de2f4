//! `INSERT ... ON CONFLICT`, as a join of the new rows with the table. What comes out replaces by key like any row.

use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::{Operator, WindowFrame};
use repr::SqlType;

use super::function::borrowed;
use super::scope::{Scope, name_all};
use super::select::Selection;
use super::{Binder, Bound, RowChange};
use crate::kernel::{Kernel, Limit};
use crate::logical_plan::{Aggregator, Direction, JoinKind, Order, Tree, Window, WindowFunction};
use crate::scalar::{Column, Op, Scalar, build};
use crate::statement::identifier;
use crate::{Error, Kind, Relation, Result, SqlState, ast};

impl Binder<'_> {
    /// `new` has the table's columns and then `_diff`, and so has the result. `name` is what the table is called.
    /// If the rows are `returned`, they stay in the order that they came in.
    pub(super) fn on_conflict(
        &mut self,
        table: &std::sync::Arc<Relation>,
        name: String,
        new: Bound,
        clause: &ast::OnConflict,
        returned: bool,
    ) -> Result<Bound> {
        let ast::OnConflict { conflict_target, action } = clause;
        self.effects.skips_any_conflict = conflict_target.is_none();
        let Some(key) = conflict_key(table, conflict_target.as_ref(), action)? else { return Ok(new) };
        self.effects.may_yield = !matches!(action, ast::OnConflictAction::DoUpdate(it) if it.selection.is_none());
        let (old, columns) = (self.relation(table)?, new.columns());
        let old_columns = old.columns();
        let [proposed, stored] =
            [&columns, &old_columns].map(|row| Vec::from_iter(row.iter().map(Column::scalar).map(build::sortable)));
        let equal = |&at: &usize| build::test(proposed[at].clone(), Operator::Eq, stored[at].clone());
        let on = key.iter().map(equal).collect();
        let listed = key.iter().filter_map(|&at| among_literals(&new.tree, &columns[at], &old_columns[at]));
        let existing = old.tree.filter(listed.collect());
        let change = RowChange { stored: old_columns.clone(), proposed: Some(new.clone()), ..RowChange::default() };
        let may_skip_an_update = matches!(action, ast::OnConflictAction::DoUpdate(it) if it.selection.is_some());
        let (new, arrival) = if returned || may_skip_an_update {
            let (tree, arrival) = self.ordered(new.tree, new.order.clone());
            (Bound { tree, order: if returned { arrival.clone() } else { new.order }, ..new }, arrival)
        } else {
            (new, Order::new())
        };
        let new = Bound { tree: checked(table, new.tree, &columns)?, ..new };
        let available = new.tree.columns();
        let mut sort_keys = Vec::new();
        let new_key = Vec::from_iter(
            key.iter().map(|&at| self.column_for(proposed[at].clone(), "key", &available, &mut sort_keys)),
        );
        let ast::OnConflictAction::DoUpdate(ast::DoUpdate { assignments, selection }) = action else {
            self.effects.row_change = Some(change);
            let (rows, order) = self.ordered(new.tree, new.order.clone());
            let first = rows.map(sort_keys).first(new_key, order, &mut self.ids);
            return Ok(Bound { tree: first.join(JoinKind::Anti, existing, on), ..new });
        };
        self.effects.updates_on_conflict = true;
        let excluded = table.schema.fields().iter().map(|field| field.name().clone()).zip(columns.clone());
        let names = [
            name_all(Some(name), None, old.outputs)?,
            name_all(Some("excluded".to_owned()), None, excluded.collect())?,
        ];
        self.within(Scope::of(names.concat()), |binder| {
            let updated = binder.updated(table, &old_columns, assignments)?;
            let condition = selection.as_ref().map(|condition| binder.condition(condition)).transpose()?;
            let conditions = Vec::from_iter(condition.clone());
            binder.effects.row_change = Some(RowChange { conditions, updated: Some(updated.clone()), ..change });
            let keeps_key =
                key.iter().all(|&at| [columns[at].scalar(), old_columns[at].scalar()].contains(&updated[at]));
            binder.moves_keys |= !keeps_key;
            let is_new = build::is_null(old_columns[key[0]].scalar());
            let choose = |(new, updated): (&Column, Scalar)| build::case([(is_new.clone(), new.scalar())], updated);
            let mut values = Vec::from_iter(columns.iter().zip(updated).map(choose));
            let (count, diff) = (binder.ids.column("rows", SqlType::Int64), columns[values.len()].scalar());
            values.push(build::kernel(Kernel::Within(Limit::RowsOfKey), vec![count.scalar(), diff], SqlType::Int64));
            if binder.moves_keys {
                values.extend(old_columns.iter().map(Column::scalar));
            }
            let function = WindowFunction::Aggregate(Aggregator::Count);
            // A row that is written must be the last of its key. So each counts itself, and those that come after it.
            let backwards = |(key, way): (Column, Direction)| {
                (key, Direction { descending: !way.descending, nulls_first: !way.nulls_first })
            };
            let order = Order::from_iter(arrival.into_iter().filter(|_| may_skip_an_update).map(backwards));
            let frame = WindowFrame::new(may_skip_an_update.then_some(false));
            let window = Window { function, args: Vec::new(), partition: new_key, order, ties: Vec::new(), frame };
            let counted =
                Tree::Window { input: Box::new(new.tree.map(sort_keys)), column: count, window: Box::new(window) };
            let kept = condition.map(|condition| build::case([(is_new.clone(), build::boolean(true))], condition));
            let mut subqueries = std::mem::take(&mut binder.scope().subqueries);
            for subquery in &mut subqueries {
                values.iter().chain(&kept).for_each(|scalar| subquery.note_use(scalar));
            }
            let joined = counted.join(JoinKind::Left, existing, on);
            let tree = binder.attach_around(joined, subqueries, Vec::from_iter(kept))?;
            let outputs = values.into_iter().map(|value| (String::new(), value)).collect();
            binder.present(Selection { tree, outputs, order: new.order })
        })
    }

    /// Rows that have no `order` are numbered as they come, and that is their order.
    fn ordered(&mut self, mut rows: Tree, order: Order) -> (Tree, Order) {
        if !order.is_empty() {
            return (rows, order);
        }
        let number = self.ids.column("row", SqlType::Int64);
        let by_number = vec![(number.clone(), Direction::ASCENDING)];
        if number_literals(&mut rows, &number) {
            return (rows, by_number);
        }
        let (function, frame) = (WindowFunction::Other(row_number_udwf()), WindowFrame::new(None));
        let window =
            Box::new(Window { function, args: Vec::new(), partition: Vec::new(), order, ties: Vec::new(), frame });
        (Tree::Window { input: Box::new(rows), column: number, window }, by_number)
    }
}

/// The proposed `rows`, which have the table's `columns` and then `_diff`. As in PostgreSQL, they must keep its constraints
/// even if the clause then leaves them out.
fn checked(table: &Relation, rows: Tree, columns: &[Column]) -> Result<Tree> {
    let (non_null, mut violations) = (rows.non_null(), Vec::new());
    for ((field, rule), column) in table.schema.fields().iter().zip(&table.rules).zip(columns) {
        let fault = |sqlstate, is: &str, holds| {
            let place = format!("column \"{}\" of table \"{}\"", field.name(), table.name);
            Error::new(sqlstate, format!("{place} is {is}, but a proposed row holds {holds}"))
        };
        if !field.is_nullable() && !non_null.contains(column) {
            violations.push((build::is_null(column.scalar()), fault(SqlState::NOT_NULL_VIOLATION, "NOT NULL", "NULL")));
        }
        if let Some(max) = rule.max_characters.filter(|_| column.data_type.item().is_none()) {
            let length = borrowed("character_length", vec![column.scalar()])?;
            let is_longer = build::compare(length, Operator::Gt, build::literal(max.cast_signed()))?;
            violations.push((is_longer, fault(SqlState::STRING_TOO_LONG, &format!("VARCHAR({max})"), "longer text")));
        }
    }
    violations.extend(table.violations(columns));
    if violations.is_empty() {
        return Ok(rows);
    }
    let diff = columns[table.schema.fields().len()].scalar();
    let retraction = (build::test(diff, Operator::LtEq, build::literal(0_i64)), build::boolean(true));
    let refusals = violations.into_iter().map(|(is_broken, error)| (is_broken, build::refusal(&error)));
    // Below a fence, the test could meet rows that their query drops.
    Ok(rows.fenced().filter(vec![build::case([retraction].into_iter().chain(refusals), build::boolean(true))]))
}

/// Adds the column `number` if `rows` are a list of values. A window that a subquery copies would number them by value.
fn number_literals(rows: &mut Tree, number: &Column) -> bool {
    match rows {
        Tree::Rows { columns, rows } => {
            columns.push(number.clone());
            std::sync::Arc::make_mut(rows).iter_mut().zip(0_i64..).for_each(|(row, place)| row.push(place.into()));
            true
        }
        Tree::Map { input, .. } => number_literals(input, number),
        _ => false,
    }
}

/// The primary key, or `None` if nothing can conflict.
fn conflict_key(
    table: &Relation,
    target: Option<&ast::ConflictTarget>,
    action: &ast::OnConflictAction,
) -> Result<Option<Vec<usize>>> {
    let key = table.layout.as_ref().filter(|_| table.kind == Kind::UpsertTable).map(|layout| layout.key.clone());
    let matches = match (target, &key) {
        (None, _) => *action == ast::OnConflictAction::DoNothing,
        (Some(ast::ConflictTarget::Columns(names)), Some(key)) => {
            let named = names.iter().map(|name| table.position(&identifier(name))).collect::<Result<Vec<_>>>()?;
            named.iter().all(|at| key.contains(at)) && key.iter().all(|at| named.contains(at))
        }
        (Some(ast::ConflictTarget::OnConstraint(name)), Some(_)) => {
            [table.primary_key_name(), Some(&format!("{}_pkey", table.qualified.name))]
                .contains(&Some(&super::last_name(name)))
        }
        (Some(_), None) => false,
    };
    let mismatch =
        || Error::new(SqlState::new(b"42P10"), format!("ON CONFLICT must name the PRIMARY KEY of \"{}\"", table.name));
    matches.then_some(key).ok_or_else(mismatch)
}

/// That `stored` has one of the literal values of `column` in `rows`, which makes reading the table a lookup.
fn among_literals(rows: &Tree, column: &Column, stored: &Column) -> Option<Scalar> {
    let values = match rows {
        Tree::Rows { columns, rows } => {
            let at = columns.iter().position(|each| each == column)?;
            rows.iter().map(|row| Scalar::Literal(row[at].clone(), column.data_type.clone())).collect()
        }
        Tree::Map { input, computed } => match computed.iter().find(|(defined, _)| defined == column) {
            Some((_, value)) => vec![Scalar::Literal(value.unmarked().as_literal()?.clone(), column.data_type.clone())],
            None => return among_literals(input, column, stored),
        },
        _ => return None,
    };
    let list = [vec![stored.scalar()], values].concat().into_iter().map(build::sortable).collect();
    (!stored.data_type.is_floating()).then(|| build::call(Op::In, list, SqlType::Boolean))
}
