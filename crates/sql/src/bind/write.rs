//! `INSERT`, `UPDATE` and `DELETE`, each as a query for the rows that it adds and removes.

use std::sync::Arc;

use repr::SqlType;

use super::from::{Mention, Source, both};
use super::query::{QueryClauses, rows_of};
use super::scope::{Scope, name_all};
use super::select::Selection;
use super::{Binder, Bound, RowChange, alias_name, column_name, last_name, refuse, refuse_foreign, syntax};
use crate::catalog::to_insert;
use crate::kernel::Kernel;
use crate::logical_plan::{Branch, JoinKind, Origin, Top, Tree};
use crate::scalar::{Column, Columns, Scalar, build};
use crate::statement::identifier;
use crate::{DIFF, Error, Privilege, Relation, Result, SqlState, ast, types};

pub struct BoundWrite {
    pub table: Arc<Relation>,
    /// For `INSERT`, all of the table's columns and then `_diff`. For `DELETE`, all columns. For `UPDATE`, all columns
    /// as they are, and then all as they will be.
    /// What `RETURNING` asks for comes after these.
    pub rows: Bound,
}

/// The clauses of an `INSERT` that have a meaning here.
struct InsertClauses<'a> {
    name: &'a ast::ObjectName,
    alias: Option<&'a ast::Ident>,
    columns: &'a [ast::ObjectName],
    source: Option<&'a ast::Query>,
    on_conflict: Option<&'a ast::OnConflict>,
    returning: &'a [ast::SelectItem],
    /// Whether it says `OVERRIDING SYSTEM VALUE`.
    overrides: bool,
}

impl<'a> InsertClauses<'a> {
    fn of(insert: &'a ast::Insert) -> Result<Self> {
        let ast::Insert {
            insert_token: _,
            optimizer_hints: _,
            or,
            ignore,
            into: _,
            table,
            table_alias,
            columns,
            overwrite,
            source,
            assignments,
            partitioned,
            after_columns,
            has_table_keyword,
            on,
            returning,
            output,
            replace_into,
            priority,
            insert_alias,
            settings,
            format_clause,
            multi_table_insert_type,
            multi_table_into_clauses,
            multi_table_when_clauses,
            multi_table_else_clause,
        } = insert;
        refuse(&[(*overwrite || or.is_some(), "INSERT OVERWRITE")])?;
        refuse_foreign(&[
            *ignore || *replace_into || priority.is_some() || insert_alias.is_some() || !assignments.is_empty(),
            partitioned.is_some() || !after_columns.is_empty(),
            output.is_some() || settings.is_some() || format_clause.is_some(),
            multi_table_insert_type.is_some() || multi_table_else_clause.is_some(),
            !multi_table_into_clauses.is_empty() || !multi_table_when_clauses.is_empty(),
        ])?;
        let ast::TableObject::TableName(name) = table else { return Err(Error::unsupported(table)) };
        let on_conflict = match on {
            None => None,
            Some(ast::OnInsert::OnConflict(clause)) => Some(clause),
            Some(other) => return Err(Error::unsupported(other)),
        };
        Ok(Self {
            name,
            alias: table_alias.as_ref().map(|ast::TableAliasWithoutColumns { explicit: _, alias }| alias),
            columns,
            source: source.as_deref(),
            on_conflict,
            overrides: *has_table_keyword,
            returning: returning.as_deref().unwrap_or_default(),
        })
    }
}

impl Binder<'_> {
    pub fn write(&mut self, statement: &ast::Statement) -> Result<BoundWrite> {
        self.is_in_query = true;
        let (write, source) = match statement {
            ast::Statement::Insert(insert) => (self.insert(InsertClauses::of(insert)?)?, insert.source.as_deref()),
            ast::Statement::Update(update) => (self.update(update)?, None),
            ast::Statement::Delete(delete) => (self.delete(delete)?, None),
            ast::Statement::Query(query) if let Some(write) = crate::statement::write_in(query) => {
                let clauses = QueryClauses::of(query)?;
                refuse(&[(clauses.is_sorted_or_cut(), "ORDER BY or LIMIT after a write")])?;
                return self.under_with(clauses.with, |binder| binder.write(write));
            }
            _ => return Err(Error::internal("not a write")),
        };
        if source.map(bare_values).transpose()?.flatten().is_none_or(|values| values.rows.len() > 1) {
            self.refuse_volatile_readers_of(&write.table)?;
        }
        Ok(write)
    }

    fn update(&mut self, update: &ast::Update) -> Result<BoundWrite> {
        use ast::UpdateTableFromKind::{AfterSet, BeforeSet};
        let ast::Update {
            update_token: _,
            optimizer_hints: _,
            table,
            assignments,
            from,
            selection,
            returning,
            output,
            or,
            order_by,
            limit,
        } = update;
        refuse(&[(limit.is_some() || !order_by.is_empty(), "UPDATE ... LIMIT")])?;
        refuse_foreign(&[output.is_some(), or.is_some()])?;
        let from = from.as_ref().map_or(&[][..], |(BeforeSet(from) | AfterSet(from))| from);
        self.change(table, from, selection.as_ref(), Some(assignments), returning.as_deref().unwrap_or_default())
    }

    fn delete(&mut self, delete: &ast::Delete) -> Result<BoundWrite> {
        let ast::Delete {
            delete_token: _,
            optimizer_hints: _,
            tables,
            from: ast::FromTable::WithFromKeyword(from) | ast::FromTable::WithoutKeyword(from),
            using,
            selection,
            returning,
            output,
            order_by,
            limit,
        } = delete;
        refuse(&[(limit.is_some() || !order_by.is_empty(), "DELETE ... LIMIT")])?;
        refuse_foreign(&[output.is_some()])?;
        let ([table], []) = (&from[..], &tables[..]) else {
            return Err(Error::unsupported("DELETE from several tables"));
        };
        let using = using.as_deref().unwrap_or_default();
        self.change(table, using, selection.as_ref(), None, returning.as_deref().unwrap_or_default())
    }

    fn insert(&mut self, clauses: InsertClauses) -> Result<BoundWrite> {
        let InsertClauses { name, alias, columns, source, on_conflict, returning, overrides } = clauses;
        let table = self.table(name)?;
        let mut targets = Vec::new();
        for name in columns {
            let name = column_name(name)?;
            let position = if name == DIFF { table.schema.fields().len() } else { table.position(&name)? };
            if targets.contains(&position) {
                return Err(Error::new(
                    SqlState::DUPLICATE_COLUMN,
                    format!("column \"{name}\" is named more than once"),
                ));
            }
            targets.push(position);
        }
        let values = source.map(bare_values).transpose()?.flatten().map(rows_of).transpose()?;
        let is_given = |index: usize| {
            values.as_ref().is_none_or(|rows| rows.iter().any(|row| row.get(index).is_some_and(|it| !is_default(it))))
        };
        let Selection { tree, outputs, order } = match source {
            Some(query) if let Some(values) = bare_values(query)? => {
                self.within(Scope::default(), |binder| binder.inserted_values(&table, &mut targets, values))?
            }
            Some(query) => self.selection(query)?,
            None => Selection { tree: Tree::unit(), outputs: Vec::new(), order: Vec::new() },
        };
        settle_targets(&table, &mut targets, outputs.len())?;
        for (_, &position) in targets.iter().enumerate().filter(|(index, _)| is_given(*index)) {
            refuse_value(&table, position, overrides)?;
        }
        // As in PostgreSQL, a single row uses sequences in the order of the table's columns, defaults included.
        let is_plain = matches!(&tree, Tree::Map { input, .. } if matches!(**input, Tree::Rows { .. }));
        let only_row = values.as_ref().filter(|rows| rows.len() == 1).map(|rows| rows[0]);
        let only_row = only_row.filter(|_| is_plain && tree.all_scalars().any(Scalar::has_effects));
        let tree = if only_row.is_some() { Tree::unit() } else { tree };
        let mut row = Vec::new();
        for position in 0..=table.schema.fields().len() {
            let value = match targets.iter().position(|&target| target == position) {
                Some(given) => match only_row {
                    Some(cells) if is_default(&cells[given]) => self.default(&table, position)?,
                    Some(cells) => self.cell(&cells[given])?,
                    None => outputs[given].1.clone(),
                },
                None => self.default(&table, position)?,
            };
            row.push((String::new(), self.assigned(value, &table, position)?));
        }
        let (names, mut cells): (Vec<_>, Vec<_>) = row.into_iter().unzip();
        compute_generated(&table, &mut cells);
        let row = names.into_iter().zip(cells).collect();
        let has_no_default = |index: usize| values.iter().flatten().all(|row| !is_default(&row[index]));
        let name = alias.map_or_else(|| Ok(table.qualified.name.clone()), alias_name)?;
        let rows = self.present(Selection { tree, outputs: row, order })?;
        let names_diff = targets.contains(&table.schema.fields().len());
        self.effects.privileges = to_insert(&table, names_diff);
        self.effects.signed_columns = names_diff.then(|| columns.iter().map(column_name).collect()).transpose()?;
        let updates = on_conflict.is_some_and(|clause| clause.action != ast::OnConflictAction::DoNothing);
        self.effects.privileges.extend(updates.then_some(Privilege::Update));
        let has_value = |at| targets.iter().position(|&it| it == at).is_some_and(has_no_default);
        self.effects.needs_new_keys = on_conflict.is_none() && table.needs_new_keys(has_value, names_diff);
        let has_on_conflict = on_conflict.is_some();
        if let Some(values) = values.as_ref().filter(|_| (has_on_conflict || returning.is_empty()) && !names_diff) {
            let has_only_parameters = values.iter().flat_map(|row| row.iter()).zip(1..).all(is_parameter);
            self.effects.plain_insert =
                Some(super::effects::PlainInsert { targets, rows: values.len(), has_only_parameters, has_on_conflict });
        }
        let rows = match on_conflict {
            None => rows,
            Some(clause) => self.on_conflict(&table, name.clone(), rows, clause, !returning.is_empty())?,
        };
        self.effects.row_change.take_if(|_| names_diff);
        self.returning(table, name, rows, 0, returning)
    }

    /// Adds `items` to `rows`, in which the table's columns, under its `name`, start at `first`.
    fn returning(
        &mut self,
        table: Arc<Relation>,
        name: String,
        rows: Bound,
        first: usize,
        items: &[ast::SelectItem],
    ) -> Result<BoundWrite> {
        if items.is_empty() {
            return Ok(BoundWrite { table, rows });
        }
        self.named.insert(table.id);
        let names = table.schema.fields().iter().map(|field| field.name().clone());
        let columns = rows.columns().split_off(first);
        let names = name_all(Some(name), None, names.zip(columns.clone()).collect())?;
        self.within(Scope::of(names), |binder| {
            let mut returned = Vec::new();
            items.iter().try_for_each(|item| binder.add_outputs(item, &mut returned))?;
            if let Some(change) = &mut binder.effects.row_change {
                change.returned_row = columns;
                change.returned = returned.iter().map(|(_, value)| value.clone()).collect();
            }
            let outputs =
                rows.columns().iter().map(|column| (String::new(), column.scalar())).chain(returned).collect();
            refuse(&[(!binder.scope().subqueries.is_empty(), "a subquery in RETURNING")])?;
            Ok(BoundWrite { table, rows: binder.present(Selection { tree: rows.tree, outputs, order: rows.order })? })
        })
    }

    /// Each cell takes its column's type, whatever the cells above and below it are.
    fn inserted_values(
        &mut self,
        table: &Relation,
        targets: &mut Vec<usize>,
        values: &ast::Values,
    ) -> Result<Selection> {
        let rows = rows_of(values)?;
        let mut cells = vec![Vec::new(); rows.first().map_or(0, |row| row.len())];
        // Each call is evaluated for all the rows, so equal cells of a column share one.
        let mut calls: Vec<Option<(&ast::Expr, Scalar)>> = vec![None; cells.len()];
        for row in rows {
            settle_targets(table, targets, row.len())?;
            for (((cell, &position), column), call) in row.iter().zip(targets.iter()).zip(&mut cells).zip(&mut calls) {
                let value = match call {
                    Some((written, value)) if *written == cell => value.clone(),
                    _ if is_default(cell) => self.default(table, position)?,
                    _ => self.expr(cell)?,
                };
                if value.has_effects() {
                    *call = Some((cell, value.clone()));
                }
                column.push(self.assigned(value, table, position)?);
            }
        }
        let Branch { tree, columns } = self.rows_with_subqueries(cells)?;
        let outputs = columns.iter().map(|column| (String::new(), column.scalar())).collect();
        Ok(Selection { tree, outputs, order: Vec::new() })
    }

    /// The rows that an `UPDATE`, which has `assignments`, or a `DELETE` applies to.
    fn change(
        &mut self,
        target: &ast::TableWithJoins,
        using: &[ast::TableWithJoins],
        condition: Option<&ast::Expr>,
        assignments: Option<&[ast::Assignment]>,
        returning: &[ast::SelectItem],
    ) -> Result<BoundWrite> {
        let ast::TableWithJoins { relation, joins } = target;
        let (Some(Mention { name, alias, args: None }), []) = (Mention::of(relation)?, &joins[..]) else {
            return Err(Error::unsupported(format!("changing {target}")));
        };
        let table = self.table(name)?;
        table.require_may_retract()?;
        self.effects.privileges = vec![if assignments.is_some() { Privilege::Update } else { Privilege::Delete }];
        let Bound { tree, outputs, .. } = self.get(Origin::Relation(table.clone()), &table.schema);
        let old: Vec<_> = outputs.iter().map(|(_, column)| column.clone()).collect();
        refuse_foreign(&[alias.as_ref().is_some_and(|alias| !alias.columns.is_empty())])?;
        let own_names = name_all(Some(last_name(name)), alias.as_ref(), outputs)?;
        // The other tables can't see the target. Expressions see all of them alike, so a name in two is ambiguous.
        let Source { tree: others, names, order: _ } = self.from(using)?;
        let names = both(own_names, names)?;
        let rows = self.within(Scope { non_null: tree.non_null(), ..Scope::of(names.clone()) }, |binder| {
            let tree = if using.is_empty() {
                binder.filter(tree, condition)?
            } else {
                let kind = if assignments.is_some() { JoinKind::Inner } else { JoinKind::Semi };
                binder.within(Scope::of(names), |binder| binder.matched(tree, &old, kind, others, condition))?
            };
            let new = assignments.map(|assignments| binder.updated(&table, &old, assignments)).transpose()?;
            binder.note_change(&table, &tree, &old, new.as_deref());
            let subqueries = std::mem::take(&mut binder.scope().subqueries);
            let tree = binder.attach(tree, subqueries)?;
            binder.note_looks_at(&table, &old, tree.all_scalars());
            let outputs =
                old.iter().map(Column::scalar).chain(new.into_iter().flatten()).map(|value| (String::new(), value));
            binder.present(Selection { tree, outputs: outputs.collect(), order: Vec::new() })
        })?;
        let name = alias.as_ref().map_or_else(|| last_name(name), |alias| identifier(&alias.name));
        self.returning(table, name, rows, if assignments.is_some() { old.len() } else { 0 }, returning)
    }

    /// A write reads its own table, and so needs `SELECT` on it, if any of its `values` uses a column of the `old` row.
    fn note_looks_at<'v>(&mut self, table: &Relation, old: &[Column], mut values: impl Iterator<Item = &'v Scalar>) {
        let old = Columns::from_iter(old.iter().cloned());
        if values.any(|value| !value.columns().is_disjoint(&old)) {
            self.named.insert(table.id);
        }
    }

    fn note_change(&mut self, table: &Relation, matched: &Tree, old: &[Column], new: Option<&[Scalar]>) {
        let mut key = table.layout.iter().flat_map(|layout| &layout.key);
        self.effects.assigns_key =
            new.is_some_and(|new| key.any(|&at| new[at].unmarked().as_column() != Some(&old[at])));
        if let Tree::Filter { input, predicates } = matched
            && let Tree::Get { .. } = **input
        {
            self.effects.row_change = Some(RowChange {
                stored: old.to_vec(),
                conditions: predicates.clone(),
                updated: new.map(Vec::from),
                ..RowChange::default()
            });
        }
    }

    /// The rows of `target` that match one of `others`. Each comes once, and beside any one match if `kind` is `Inner`.
    fn matched(
        &mut self,
        target: Tree,
        columns: &[Column],
        kind: JoinKind,
        others: Tree,
        condition: Option<&ast::Expr>,
    ) -> Result<Tree> {
        let matches = self.filter(others.clone(), condition)?;
        if !matches.all_scalars().any(Scalar::is_volatile) {
            let matches =
                if kind == JoinKind::Inner { matches.first(Vec::new(), Vec::new(), &mut self.ids) } else { matches };
            return Ok(self.dependent(&target).join(target.clone(), kind, matches, Vec::new()));
        }
        // As a subquery, the condition would be evaluated once for rows that look alike. Each pair needs its own draw.
        let copy = self.ids.column("copy", SqlType::Int64);
        let top = Top { partition: columns.to_vec(), rank: Some(copy.clone()), ..Top::numbered(&mut self.ids) };
        let pairs = Tree::Top { input: Box::new(target), top }.join(JoinKind::Inner, others, Vec::new());
        Ok(self.filter(pairs, condition)?.first([columns, &[copy]].concat(), Vec::new(), &mut self.ids))
    }

    pub(super) fn updated(
        &mut self,
        table: &Relation,
        old: &[Column],
        assignments: &[ast::Assignment],
    ) -> Result<Vec<Scalar>> {
        let mut cells = Vec::new();
        for assignment @ ast::Assignment { target, value } in assignments {
            let (names, values) = match (target, value) {
                (ast::AssignmentTarget::ColumnName(name), value) => {
                    (std::slice::from_ref(name), std::slice::from_ref(value))
                }
                (ast::AssignmentTarget::Tuple(names), ast::Expr::Tuple(values)) if names.len() == values.len() => {
                    (&names[..], &values[..])
                }
                _ => return Err(Error::unsupported(format!("SET {assignment}"))),
            };
            for (name, value) in names.iter().zip(values) {
                cells.push((table.position(&column_name(name)?)?, name, value));
            }
        }
        // As in PostgreSQL, sequences are called in the order of the table's columns.
        cells.sort_by_key(|(position, ..)| *position);
        let mut new = vec![None; old.len()];
        for (position, name, value) in cells {
            if !is_default(value) {
                refuse_value(table, position, false)?;
            }
            let value = if is_default(value) { self.default(table, position)? } else { self.expr(value)? };
            if new[position].replace(self.assigned(value, table, position)?).is_some() {
                return Err(syntax(format!("multiple assignments to column \"{name}\"")));
            }
        }
        self.note_looks_at(table, old, new.iter().flatten());
        require_uncomputed(table, &new)?;
        let mut new = Vec::from_iter(new.into_iter().zip(old).map(|(new, old)| new.unwrap_or_else(|| old.scalar())));
        compute_generated(table, &mut new);
        Ok(new)
    }

    /// The position after the last column is that of `_diff`.
    pub(crate) fn default(&mut self, table: &Relation, position: usize) -> Result<Scalar> {
        table.rules.get(position).and_then(|rule| rule.default_error.clone()).map_or(Ok(()), Err)?;
        let value = match table.rules.get(position).map(|rule| &rule.default) {
            // As in PostgreSQL, `current_date` is the writer's. And each use has draws of its own.
            Some(Some(default))
                if default.is_volatile() || default.uses_now() && table.zone != self.zones.of_operations =>
            {
                let written = crate::parse_expression(table.rules[position].default_sql.as_deref().unwrap_or("NULL"))?;
                let field = table.schema.field(position);
                let zone = std::mem::replace(&mut self.zones.of_literals, table.zone.clone());
                let own = super::resolve::Names {
                    inputs: table.rules[position].default_inputs.clone(),
                    is_settled: true,
                    ..Default::default()
                };
                let names = std::mem::replace(&mut self.names, own);
                let default = self.column_default(&written, field.name(), &SqlType::of_field(field));
                (self.zones.of_literals, self.names) = (zone, names);
                default?
            }
            Some(Some(default)) if default.uses_now() => default.at_time(&self.now()),
            Some(Some(default)) => default.clone(),
            Some(None) => build::null(&SqlType::Unknown),
            None => build::literal(1_i64),
        };
        self.assigned(value, table, position)
    }

    /// Binds the `DEFAULT` of a column.
    pub fn column_default(&mut self, default: &ast::Expr, name: &str, to: &SqlType) -> Result<Scalar> {
        let value = self.cell(default)?;
        Ok(self.convert_for(value, name, to)?.without_marks())
    }

    /// Binds a table's `expires_at`, over its named `columns`.
    pub fn expiry(&mut self, written: &ast::Expr, columns: Vec<(String, Column)>) -> Result<Scalar> {
        self.within(Scope::of(name_all(None, None, columns)?), |binder| {
            let value = binder.expr(written)?;
            refuse(&[
                (!binder.scope().subqueries.is_empty(), "a subquery"),
                (value.uses_now() || value.is_volatile(), "a value that changes, such as now(),"),
                (value.columns().is_empty(), "a value that uses no column"),
            ])?;
            if !matches!(value.data_type(), SqlType::Date | SqlType::Timestamp(..)) {
                let message = format!("a timestamp or a date is needed, and not {}", value.data_type());
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
            }
            Ok(binder.convert(value, &types::timestamptz()).without_marks())
        })
    }

    /// Binds what a column of `table` is computed by, over the columns of `source`.
    pub fn of_row(
        &mut self,
        written: &ast::Expr,
        source: &Relation,
        table: &Relation,
        position: usize,
    ) -> Result<Scalar> {
        let columns = source.schema.fields().iter().map(|field| field.name().clone()).zip(source.scalar_columns());
        self.within(Scope::of(name_all(Some(source.qualified.name.clone()), None, columns.collect())?), |binder| {
            let value = binder.expr(written)?;
            refuse(&[
                (!binder.scope().subqueries.is_empty(), "a subquery here"),
                (value.uses_now() || value.is_volatile(), "here, a value that changes, such as now(),"),
            ])?;
            Ok(binder.assigned(value, table, position)?.without_marks())
        })
    }

    /// Binds a `CHECK` of `table`, over its named `columns`.
    pub fn check(&mut self, written: &ast::Expr, table: &str, columns: Vec<(String, Column)>) -> Result<Scalar> {
        self.within(Scope::of(name_all(Some(table.to_owned()), None, columns)?), |binder| {
            let condition = binder.condition(written)?;
            refuse(&[
                (!binder.scope().subqueries.is_empty(), "a subquery in a CHECK"),
                (condition.uses_now() || condition.is_volatile(), "a CHECK of a value that changes, such as now(),"),
            ])?;
            Ok(condition.without_marks())
        })
    }

    fn assigned(&mut self, value: Scalar, table: &Relation, position: usize) -> Result<Scalar> {
        let field = table.schema.fields().get(position);
        let (name, to) = field.map_or((DIFF, SqlType::Int64), |field| (field.name(), SqlType::of_field(field)));
        let value = self.convert_for(value, name, &to)?;
        Ok(match table.rules.get(position).and_then(|rule| rule.precision) {
            Some(precision) => build::kernel(Kernel::Round(precision), vec![value], to),
            None => value,
        })
    }

    pub(super) fn convert_for(&mut self, value: Scalar, name: &str, to: &SqlType) -> Result<Scalar> {
        let value = self.decide_to_store(value, to)?;
        if !types::assignable(&value.data_type(), to) {
            let from = value.data_type();
            let message = format!("column \"{name}\" is of type {to} but expression is of type {from}");
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Add a cast."));
        }
        let loses_blanks = *to == SqlType::Char && self.text_type(&value) != Some(SqlType::Char);
        let value = self.convert(value, to);
        let value = if loses_blanks { self.without_last_blanks(value)? } else { value };
        Ok(self.marked(value, Some(to.clone())))
    }
}

/// Fails if a statement may not give that column a value. One that `overrides` may give one to an identity column.
fn refuse_value(table: &Relation, position: usize, overrides: bool) -> Result<()> {
    match table.rules.get(position) {
        Some(rule) if rule.refuses_values && (rule.generated.is_some() || !overrides) => {
            let message = format!(
                "column \"{}\" is GENERATED ALWAYS, and can only be DEFAULT",
                table.schema.field(position).name()
            );
            Err(Error::new(SqlState::new(b"428C9"), message))
        }
        _ => Ok(()),
    }
}

/// A generated column that can't be computed must be `set` whenever a column that it uses is.
fn require_uncomputed(table: &Relation, set: &[Option<Scalar>]) -> Result<()> {
    let crate::Form::Table(form) = &table.form else { return Ok(()) };
    let changed = || form.columns.iter().zip(set).filter(|(_, value)| value.is_some());
    for ((column, rule), value) in form.columns.iter().zip(&table.rules).zip(set) {
        if let (Some(written), Some(error), None) = (&column.generated, &rule.default_error, value)
            && changed().any(|(input, _)| crate::statement::names_column(written, &input.name))
        {
            return Err(error.clone());
        }
    }
    Ok(())
}

/// Puts the values of the generated columns into `row`.
fn compute_generated(table: &Relation, row: &mut [Scalar]) {
    for (position, rule) in table.rules.iter().enumerate() {
        if let Some(value) = &rule.generated {
            row[position] = value.rewrite(&|part| Some(row[part.as_column()?.id].without_marks()));
        }
    }
}

/// With no list of columns, values go to the table's first ones.
fn settle_targets(table: &Relation, targets: &mut Vec<usize>, values: usize) -> Result<()> {
    if targets.is_empty() {
        targets.extend(0..values.min(table.schema.fields().len()));
    }
    if targets.len() != values {
        return Err(syntax(format!("INSERT has {values} expressions for {} target columns", targets.len())));
    }
    Ok(())
}

fn bare_values(query: &ast::Query) -> Result<Option<&ast::Values>> {
    let clauses = QueryClauses::of(query)?;
    let ast::SetExpr::Values(values) = clauses.body else { return Ok(None) };
    Ok((clauses.with.is_none() && !clauses.is_sorted_or_cut()).then_some(values))
}

fn is_parameter((cell, number): (&ast::Expr, usize)) -> bool {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = cell else { return false };
    name.strip_prefix('$').is_some_and(|digits| digits.parse() == Ok(number))
}

fn is_default(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Identifier(word) if word.quote_style.is_none() && identifier(word) == "default")
}
