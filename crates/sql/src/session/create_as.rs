//! `CREATE TABLE AS`, as the two statements that it stands for.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::{Prepared, Session};
use crate::logical_plan::{Origin, Tree};
use crate::visit::visit_expressions;
use crate::{Alter, Catalog, Command, Error, Relation, Result, SqlState, SqlType, Statement, ast, parse, spelled};

impl Session {
    /// The `INSERT` is bound once the table is there, and must not take it for one further along the path.
    fn refuse_hidden_input(&self, catalog: &Catalog, query: &Statement, new: &crate::QualifiedName) -> Result<()> {
        let mut binder = self.binder(catalog);
        crate::budget::Planning::Statement.run(|| super::bind_unoptimized(&mut binder, query))?;
        let is_hidden = |input: &crate::catalog::Input| {
            let candidates = self.path().candidates(&input.written);
            let found = catalog.by_id(input.id).map(|relation| &relation.qualified);
            found.is_some() && candidates.take_while(|it| Some(it) != found).any(|it| it == *new)
        };
        match binder.names.found().into_iter().find(is_hidden) {
            Some(input) => {
                Err(Error::unsupported(format!("a new table that would hide \"{}\" from its own query", input.written))
                    .with_hint("Name that with its schema."))
            }
            None => Ok(()),
        }
    }

    /// Fails if the query of `statement` has other columns in the `catalog` of its rows than in the one that gave `create`.
    pub fn require_same_table(&self, catalog: &Arc<Catalog>, statement: &Alter, create: &Alter) -> Result<()> {
        if self.table_of_query(catalog, statement).is_ok_and(|(then, _)| then.text != create.text) {
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, "another session has changed the query's columns")
                .with_hint("Run the transaction again."));
        }
        Ok(())
    }

    /// Gives the `CREATE TABLE`, and the `INSERT` unless the statement says `WITH NO DATA`.
    pub fn table_of_query(&self, catalog: &Arc<Catalog>, statement: &Alter) -> Result<(Alter, Option<Statement>)> {
        let Command::CreateAs { name, if_not_exists, columns, with, query, has_data } = &*statement.command else {
            return Err(Error::internal(statement.tag));
        };
        let Some(parsed @ Statement::Query(crate::Query { as_of: None, .. })) = parse(query)?.pop() else {
            return Err(Error::unsupported("CREATE TABLE AS of anything but a query of the latest time"));
        };
        let prepared = self.prepare(catalog, &parsed, &[])?;
        let schema = prepared.schema();
        if columns.len() > schema.fields().len() {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "too many column names were specified"));
        }
        let non_null = prepared.bound.tree.non_null();
        let column = |(position, field): (usize, &arrow::datatypes::FieldRef)| {
            let stored = prepared.stored_column(position);
            let data_type = match SqlType::of_field(field) {
                SqlType::Unknown => SqlType::Text,
                own if stored.is_some() || prepared.is_cast(position) => own,
                own => without_scale(own),
            };
            let is_as_stored = |&(table, at): &(&Relation, usize)| {
                let own = table.schema.field(at);
                let is_padded = !own.is_nullable() && !non_null.contains(&prepared.bound.outputs[position].1);
                !is_padded && ![own.name(), field.name()].into_iter().any(|name| prepared.may_cast(name))
            };
            let declared = stored.filter(is_as_stored).and_then(|(table, at)| catalog.declared_type(table, at));
            let data_type = declared.unwrap_or_else(|| catalog.type_in_full(&data_type));
            format!("{} {data_type}", spelled(columns.get(position).unwrap_or(field.name())))
        };
        let columns = Vec::from_iter(schema.fields().iter().enumerate().map(column)).join(", ");
        let name = catalog.new_name(name, &statement.path)?;
        self.refuse_hidden_input(catalog, &parsed, &name)?;
        let name = crate::WrittenName::from(&name).sql();
        let unless = if *if_not_exists { "IF NOT EXISTS " } else { "" };
        let Some(Statement::Alter(create)) = parse(&format!("CREATE TABLE {unless}{name} ({columns}) {with}"))?.pop()
        else {
            return Err(Error::internal(statement.tag));
        };
        let insert =
            has_data.then(|| parse(&format!("INSERT INTO {name} SELECT * FROM ({query}) AS rows"))).transpose()?;
        Ok((create.within(self.zone(), self.path()), insert.and_then(|mut statements| statements.pop())))
    }
}

impl Prepared {
    /// The table and the position of the column that an output is.
    fn stored_column(&self, position: usize) -> Option<(&Relation, usize)> {
        let mut column = &self.bound.outputs[position].1;
        for operator in self.bound.tree.operators() {
            match operator {
                Tree::Map { computed, .. } => {
                    for (defined, value) in computed.iter().rev() {
                        column = value.as_column().filter(|_| defined == column).unwrap_or(column);
                    }
                }
                Tree::Get { origin: Origin::Relation(table), columns }
                    if table.is_table()
                        && let Some(at) = columns.iter().position(|own| own == column) =>
                {
                    return Some((table, at));
                }
                _ => {}
            }
        }
        None
    }

    /// Whether the query may cast a column called `name`. A cast that changes no value leaves no trace in the plan.
    fn may_cast(&self, name: &str) -> bool {
        let Statement::Query(query) = &self.statement else { return true };
        let stop_if = |found| if found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        let is_column = |part: &ast::Expr| match part {
            ast::Expr::Identifier(own) => stop_if(crate::identifier(own) == name),
            ast::Expr::CompoundIdentifier(parts) => {
                stop_if(parts.last().is_some_and(|own| crate::identifier(own) == name))
            }
            _ => stop_if(false),
        };
        let is_cast = |part: &ast::Expr| match part {
            ast::Expr::Cast { expr, .. } => visit_expressions(&**expr, is_column),
            _ => stop_if(false),
        };
        self.named().iter().any(|it| it.kind.is_inlined()) || visit_expressions(&*query.query, is_cast).is_break()
    }

    /// Any other output that is computed has only the precision that its own values need.
    fn is_cast(&self, position: usize) -> bool {
        let Statement::Query(query) = &self.statement else { return false };
        let ast::SetExpr::Select(select) = &*query.query.body else { return false };
        let name = &self.bound.outputs[position].0;
        let is_in_place = |at| at == position && select.projection.len() == self.bound.outputs.len();
        select.projection.iter().enumerate().any(|(at, item)| match item {
            ast::SelectItem::ExprWithAlias { expr: ast::Expr::Cast { .. }, alias } => crate::identifier(alias) == *name,
            ast::SelectItem::UnnamedExpr(ast::Expr::Cast { .. }) => is_in_place(at),
            _ => false,
        })
    }
}

/// A type that rounds no later value.
fn without_scale(own: SqlType) -> SqlType {
    match own {
        SqlType::Decimal(..) | SqlType::WideDecimal(..) => SqlType::Numeric,
        SqlType::Array(item) => without_scale(SqlType::clone(&item)).array(),
        own => own,
    }
}
