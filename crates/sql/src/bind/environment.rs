//! Tables, views and functions that are not in the catalog, such as `pg_class` and `version()`.
//!
//! A query that uses them is bound by the same rules as any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::logical_expr::ScalarUDF;
use repr::SqlType;

use super::{Binder, Bound};
use crate::logical_plan::Origin;
use crate::scalar::{Op, Scalar, build};
use crate::statement::identifier;
use crate::{Result, ast};

#[derive(Default)]
pub struct Environment {
    /// By the parts of their names, as a query writes them.
    pub tables: BTreeMap<Vec<String>, Arc<dyn TableProvider>>,
    pub views: BTreeMap<Vec<String>, Arc<ast::Query>>,
    /// Each with the type of its result. They take arguments of any type, and a reference as its number.
    ///
    /// For `regclass` and each other [`repr::Referent`], there must be `regclass_name` and `regclass_oid`, which take a name
    /// or a number, and `regclass_names` and `regclass_oids`, which take an array of those.
    pub functions: BTreeMap<String, (Arc<ScalarUDF>, SqlType)>,
}

impl Binder<'_> {
    pub(super) fn environment(&self) -> Option<Arc<Environment>> {
        self.session?.config().get_extension()
    }

    pub(super) fn rows_of_environment(&mut self, name: &ast::ObjectName) -> Result<Option<Bound>> {
        let Some(environment) = self.environment() else { return Ok(None) };
        let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()).map(identifier));
        if let Some(view) = environment.views.get(&parts) {
            let around = (std::mem::take(&mut self.scopes), std::mem::take(&mut self.with));
            let rows = self.query(view);
            (self.scopes, self.with) = around;
            return rows.map(Some);
        }
        let Some(provider) = environment.tables.get(&parts).cloned() else { return Ok(None) };
        let schema = provider.schema();
        let mut rows = self.get(Origin::Foreign { name: name.to_string(), provider }, &schema);
        let (available, mut computed) = (rows.tree.columns(), Vec::new());
        for (name, column) in &mut rows.outputs {
            if let SqlType::Foreign(arrow) = &column.data_type {
                let value = build::cast(column.scalar(), &SqlType::holding(arrow));
                *column = self.column_for(value, name, &available, &mut computed);
            }
        }
        Ok(Some(Bound { tree: rows.tree.map(computed), ..rows }))
    }

    /// The hidden column `tableoid` of `table`. It is NULL where the `first` column is, as an outer join has then padded the row.
    pub(super) fn table_oid(&self, first: Scalar, table: &str) -> Option<Scalar> {
        let number = self.call_environment("regclass_oid", vec![build::literal(table)])?;
        Some(build::only_if(build::not(build::is_null(first)), number))
    }

    pub(super) fn function_of_environment(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        if !self.environment().is_some_and(|known| known.functions.contains_key(name)) {
            return Ok(None);
        }
        let plain = |arg: &Scalar| self.decide(arg.clone(), &SqlType::Text).map(|arg| self.as_number(arg));
        let args = args.iter().map(plain).collect::<Result<_>>()?;
        Ok(self.call_environment(name, args))
    }

    pub(super) fn call_environment(&self, name: &str, args: Vec<Scalar>) -> Option<Scalar> {
        let (function, data_type) = self.environment()?.functions.get(name)?.clone();
        Some(build::call(Op::Function(function), args, data_type))
    }
}
