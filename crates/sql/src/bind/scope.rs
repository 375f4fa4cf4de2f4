//! The names that an expression can see, and what binding it leaves for its `SELECT` to compute.

use repr::RelationId;
use sqlparser::tokenizer::Span;

use super::resolve::Qualifier;
use super::subquery::Subquery;
use super::window::Windowed;
use super::{Binder, Bound, alias_name, refuse_foreign, syntax};
use crate::logical_plan::{Aggregate, Order};
use crate::scalar::{Column, Columns, Scalar};
use crate::statement::identifier;
use crate::version_gate::Rule;
use crate::{Error, Result, SqlState, WrittenName, ast};

#[derive(Clone, Debug)]
pub struct Name {
    pub table: Option<String>,
    pub name: String,
    pub column: Column,
    /// `USING` has merged it with another, so only its qualified name finds it.
    pub merged: bool,
    /// `None` outside `FROM`, as for the table that a statement writes.
    pub item: Option<Item>,
}

/// An item of `FROM`, as far as a name with a schema can stand for it.
#[derive(Clone, Debug)]
pub enum Item {
    /// One without an alias. Its name is written at `span`, perhaps with a `schema`.
    Relation {
        id: RelationId,
        schema: Option<String>,
        span: Span,
    },
    Other,
}

#[derive(Default)]
pub struct Scope {
    pub names: Vec<Name>,
    pub non_null: Columns,
    /// The order that its rows come in, if they are those of one subquery that has an `ORDER BY`.
    pub order: Order,
    /// How often one of its names has been used.
    pub references: usize,
    /// Whether it has grouping sets, which can make any expression NULL that turns out to be a key.
    pub has_sets: bool,
    /// Subqueries whose columns expressions use, and which are not joined in yet.
    pub subqueries: Vec<Subquery>,
    /// The outputs and keys that have subqueries, as they are written and bound.
    pub joined: Vec<(ast::Expr, Scalar)>,
    /// With a `GROUP BY`, each expression that has subqueries. It may turn out to be a key.
    pub with_subqueries: Option<Vec<super::subquery::Joined>>,
    /// `None` where aggregates are not allowed.
    pub grouping: Option<Grouping>,
    /// `None` where window functions are not allowed.
    pub windows: Option<Vec<Windowed>>,
    /// The rows of a `generate_series` in the select list.
    pub series: Option<Bound>,
    /// The other calls there that return rows.
    pub sets: super::set_function::Sets,
    pub named_windows: Vec<ast::NamedWindowDefinition>,
}

#[derive(Default)]
pub struct Grouping {
    pub aggregates: Vec<(Column, Aggregate)>,
    /// The calls of `GROUPING`, with their arguments.
    pub bits: Vec<(Column, Vec<Scalar>)>,
    /// Those that keys and the arguments of aggregates use.
    pub subqueries: Vec<Subquery>,
}

impl Scope {
    pub fn of(names: Vec<Name>) -> Self {
        Self { names, ..Self::default() }
    }

    pub fn find(&self, table: Option<&str>, name: &str) -> Result<Option<&Column>> {
        find(&self.names, table, name)
    }
}

pub fn find<'a>(names: &'a [Name], table: Option<&str>, name: &str) -> Result<Option<&'a Column>> {
    let visible = |each: &&Name| if table.is_some() { each.table.as_deref() == table } else { !each.merged };
    let mut found = names.iter().filter(visible).filter(|each| each.name == name);
    match (found.next(), found.next()) {
        (first, None) => Ok(first.map(|first| &first.column)),
        _ => Err(Error::new(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))),
    }
}

pub fn no_column(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"))
}

/// Names `outputs` as the columns of `table`, or as `alias` renames them.
pub fn name_all(
    table: Option<String>,
    alias: Option<&ast::TableAlias>,
    outputs: Vec<(String, Column)>,
) -> Result<Vec<Name>> {
    let (table, renamed) = match alias {
        None => (table, Vec::new()),
        Some(ast::TableAlias { explicit: _, name, columns, at }) => {
            let column = |ast::TableAliasColumnDef { name, data_type }: &_| {
                refuse_foreign(&[data_type.is_some()]).and_then(|()| alias_name(name))
            };
            refuse_foreign(&[at.is_some()])?;
            (Some(alias_name(name)?), columns.iter().map(column).collect::<Result<_>>()?)
        }
    };
    if renamed.len() > outputs.len() {
        return Err(syntax(format!("{} columns are named, but there are only {}", renamed.len(), outputs.len())));
    }
    let name = |(index, (name, column)): (usize, _)| {
        let name = renamed.get(index).cloned().unwrap_or(name);
        Name { table: table.clone(), name, column, merged: false, item: None }
    };
    Ok(outputs.into_iter().enumerate().map(name).collect())
}

impl Binder<'_> {
    /// Runs `bind` with `scope` innermost.
    pub(super) fn within<T>(&mut self, scope: Scope, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(scope);
        let bound = bind(self);
        self.scopes.pop();
        bound
    }

    pub(super) fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("expressions are bound within a scope")
    }

    pub(super) fn column(&mut self, parts: &[ast::Ident]) -> Result<Scalar> {
        let (name, qualifiers) = parts.split_last().ok_or_else(|| no_column(""))?;
        let table = (!qualifiers.is_empty()).then(|| self.table_name(qualifiers)).transpose()?;
        let (table, depth) = table.unzip();
        let (name, table) = (&identifier(name), table.as_deref());
        for scope in self.scopes.iter_mut().rev().skip(depth.unwrap_or(0)) {
            if let Some(column) = scope.find(table, name)?.map(Column::scalar) {
                scope.references += 1;
                return Ok(column);
            }
            if name == "tableoid"
                && let Some((first, owner)) = (scope.names.iter())
                    .filter(|each| table.is_none() || each.table.as_deref() == table)
                    .find_map(|each| Some((each.column.scalar(), self.catalog_tables.get(&each.column.id)?.clone())))
            {
                return self.table_oid(first, &owner).ok_or_else(|| no_column(name));
            }
            if table.is_some() && scope.names.iter().any(|each| each.table.as_deref() == table) {
                return Err(no_column(&joined(parts)));
            }
        }
        match table {
            _ if let Some(value) = self.arguments.as_ref().and_then(|it| it.named(qualifiers, name)) => Ok(value),
            Some(table) => Err(no_table(table)),
            None => self.only_column_of(name),
        }
    }

    /// The table that `parts` name, as in `public.t.a` or `t.*`, and how many scopes must be passed over to find it.
    pub(super) fn table_name(&mut self, parts: &[ast::Ident]) -> Result<(String, usize)> {
        // The schema of a stored definition's table may have been left and dropped since.
        let is_stored = !self.names.inputs.is_empty() || crate::budget::is_replaying();
        let is_schema = |schema: &str| is_stored || self.catalog.has_schema(schema) || self.environment().is_some();
        let names = Vec::from_iter(parts.iter().map(identifier));
        let (schema, table) = match Vec::from_iter(names.iter().map(String::as_str))[..] {
            [table] => (None, table),
            [schema, table] | ["deltrie" | "postgres", schema, table] if is_schema(schema) => (Some(schema), table),
            _ => return Err(no_table(&joined(parts))),
        };
        let called_so = |(depth, scope): (usize, &Scope)| {
            Some((depth, scope.names.iter().find(|name| name.table.as_deref() == Some(table))?.item.clone()))
        };
        let items = Vec::from_iter(self.scopes.iter().rev().enumerate().filter_map(called_so));
        let position = match schema.map_or(Some(0), |schema| self.first_in_schema(&items, schema)) {
            Some(position @ 1..) if self.gate.has(Rule::SchemasTellTablesApart) => position,
            None if self.is_one_off() && self.environment().is_none() => {
                return Err(no_table(&joined(parts)));
            }
            _ => 0,
        };
        self.note_overqualified(parts);
        if let Some((_, Some(Item::Relation { span: item, .. }))) = items.get(position) {
            let span = Span::union_iter(parts.iter().map(|part| part.span));
            self.names.qualifiers.push(Qualifier { span, item: *item, needs_schema: position > 0 });
        }
        Ok((table.to_owned(), items.get(position).map_or(0, |(depth, _)| *depth)))
    }

    /// Which of some `items` with one name is meant, if that follows `schema`. A definition's tables may move, so it goes
    /// only by how their names are written.
    fn first_in_schema(&self, items: &[(usize, Option<Item>)], schema: &str) -> Option<usize> {
        let written_so = items.iter().find_map(|(_, item)| match item {
            Some(Item::Relation { id, schema: Some(own), .. }) if own == schema => Some(*id),
            _ => None,
        });
        let is_in_it = |id| {
            self.catalog.name_of_relation(id).is_some_and(|own| {
                let name = WrittenName { schema: Some(schema.to_owned()), name: own.name.clone() };
                self.names.path.candidates(&name).any(|candidate| candidate == *own)
            })
        };
        items.iter().position(|(_, item)| match item {
            Some(Item::Relation { id, .. }) if self.is_one_off() => is_in_it(*id),
            Some(Item::Relation { id, schema, .. }) => written_so.map_or(schema.is_none(), |meant| meant == *id),
            Some(Item::Other) => false,
            None => true,
        })
    }

    pub(super) fn is_one_off(&self) -> bool {
        self.session.is_some() && !self.names.is_settled
    }
}

fn joined(parts: &[ast::Ident]) -> String {
    Vec::from_iter(parts.iter().map(identifier)).join(".")
}

fn no_table(table: &str) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{table}\""))
}
