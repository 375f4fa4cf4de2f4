//! A table's name where a value is expected. There is no type of rows, so only what makes JSON takes one.

use std::collections::BTreeMap;
use std::sync::Arc;

use repr::SqlType;

use super::Binder;
use super::function::arguments;
use super::scope::{Name, no_column};
use super::select::without_parentheses;
use crate::functions::Internal;
use crate::logical_plan::Tree;
use crate::scalar::{Column, Columns, Scalar, build};
use crate::statement::identifier;
use crate::{Error, Result, ast};

#[derive(Default)]
pub struct WholeRows {
    /// For each column that an outer join may pad, those of its side that are NULL only then.
    padded: BTreeMap<Column, Arc<Columns>>,
    /// The only columns of functions in `FROM`, each of which is its function's whole row.
    scalars: Columns,
    /// Set just before an `array_agg` whose array is made into JSON, and which may therefore collect rows.
    pub are_collected: bool,
}

impl WholeRows {
    pub fn note_padded(&mut self, side: &Tree) {
        let witnesses = Arc::new(side.non_null());
        side.columns()
            .into_iter()
            .for_each(|column| _ = self.padded.entry(column).or_insert_with(|| witnesses.clone()));
    }

    /// `column` is now part of the row of an item in `FROM`. What held of it inside that item says nothing of this row.
    pub fn start_row(&mut self, column: &Column, is_scalar: bool) {
        self.padded.remove(column);
        self.scalars.remove(column);
        self.scalars.extend(is_scalar.then(|| column.clone()));
    }
}

impl Binder<'_> {
    /// The columns of the nearest table with this name, and which scope has it.
    fn names_of(&self, table: &str) -> Option<(usize, Vec<Name>)> {
        self.scopes.iter().enumerate().rev().find_map(|(level, scope)| {
            let names = scope.names.iter().filter(|name| name.table.as_deref() == Some(table));
            Some((level, Vec::from_iter(names.cloned()))).filter(|(_, names)| !names.is_empty())
        })
    }

    /// What a name means that is no column's.
    pub(super) fn only_column_of(&mut self, table: &str) -> Result<Scalar> {
        match self.names_of(table) {
            Some((level, names)) if self.whole_rows.scalars.contains(&names[0].column) => {
                self.scopes[level].references += 1;
                Ok(names[0].column.scalar())
            }
            Some(_) => Err(no_column(table).with_hint("A whole row can only be made into JSON, as by to_jsonb().")),
            None if table == "current_schema"
                && let Some(call) = self.call_environment(table, Vec::new()) =>
            {
                Ok(call)
            }
            None => Err(no_column(table)),
        }
    }

    fn table_meant_by(&self, arg: &ast::FunctionArg) -> Option<(usize, Vec<Name>)> {
        use ast::{FunctionArg::Unnamed, FunctionArgExpr};
        let table = match arg {
            Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => super::last_name(table),
            Unnamed(FunctionArgExpr::Expr(expr)) if let ast::Expr::Identifier(name) = without_parentheses(expr) => {
                let is_column = |name: &String| self.scopes.iter().flat_map(|it| &it.names).any(|it| it.name == *name);
                Some(identifier(name)).filter(|name| !is_column(name))?
            }
            _ => return None,
        };
        self.names_of(&table).filter(|(_, names)| !self.whole_rows.scalars.contains(&names[0].column))
    }

    pub(super) fn is_whole_row(&self, arg: &ast::FunctionArg) -> bool {
        self.table_meant_by(arg).is_some()
            || arguments(std::slice::from_ref(arg)).is_ok_and(|arg| is_constructed(arg[0]))
    }

    /// An argument that is to be made into JSON. A row becomes that at once.
    pub(super) fn value_or_row(&mut self, arg: &ast::FunctionArg) -> Result<Scalar> {
        let Some((level, names)) = self.table_meant_by(arg) else {
            let expr = arguments(std::slice::from_ref(arg))?[0];
            if !is_constructed(expr) {
                self.whole_rows.are_collected =
                    matches!(expr, ast::Expr::Function(call) if super::last_name(&call.name) == "array_agg");
                let value = self.expr(expr);
                self.whole_rows.are_collected = false;
                return value;
            }
            let fields = self.row(expr)?.into_iter().zip(1..).map(|(field, number)| (format!("f{number}"), field));
            return self.row_as_json(fields.collect());
        };
        self.scopes[level].references += 1;
        let row = self.row_as_json(names.iter().map(|name| (name.name.clone(), name.column.scalar())).collect())?;
        let Some(witnesses) = self.whole_rows.padded.get(&names[0].column) else { return Ok(row) };
        let witness = names.iter().find(|name| witnesses.contains(&name.column)).ok_or_else(|| {
            Error::unsupported("a whole row that an outer join may pad, if all its columns can be NULL,")
                .with_hint("Name its columns, in jsonb_build_object().")
        })?;
        Ok(build::only_if(build::not(build::is_null(witness.column.scalar())), row))
    }

    fn row_as_json(&mut self, fields: Vec<(String, Scalar)>) -> Result<Scalar> {
        let mut args = Vec::new();
        for (name, field) in fields {
            args.extend([build::literal(name), self.decide(field, &SqlType::Text)?]);
        }
        Ok(self.zoned_call(Internal::RowAsJson, args, SqlType::Json))
    }
}

/// Whether it is `(a, b)` or `ROW(...)`.
fn is_constructed(expr: &ast::Expr) -> bool {
    let expr = without_parentheses(expr);
    matches!(expr, ast::Expr::Tuple(_)) || super::call::args_of(expr, "row").is_ok_and(|args| args.is_some())
}
