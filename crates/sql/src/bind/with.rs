//! `WITH`. Each of its queries is bound once, where it is defined and whether or not it is used, and each use is a copy.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

use super::recursion::misplaced;
use super::scope::name_all;
use super::{Binder, Bound, last_name, refuse};
use crate::scalar::Column;
use crate::statement::identifier;
use crate::{Error, Result, SqlState, ast};

pub struct Named {
    pub name: String,
    pub meaning: Meaning,
}

pub enum Meaning {
    Rows(Bound),
    /// Within a recursive query's step. They can be used once.
    Working(Bound),
    /// Anywhere else within that query.
    Forbidden(Error),
}

impl Binder<'_> {
    /// Runs `bind` where the queries of `with` are seen.
    pub(super) fn under_with<T>(
        &mut self,
        with: Option<&ast::With>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let enclosing = self.with.len();
        let bound = self.nested(|binder| {
            with.map_or(Ok(()), |with| binder.define_all(with))?;
            bind(binder)
        });
        self.with.truncate(enclosing);
        bound
    }

    fn define_all(&mut self, with: &ast::With) -> Result<()> {
        let ast::With { with_token: _, recursive, cte_tables } = with;
        let mut undefined = BTreeSet::new();
        for name in cte_tables.iter().map(|definition| identifier(&definition.alias.name)) {
            if let Some(name) = undefined.replace(name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return Err(Error::new(SqlState::new(b"42712"), message));
            }
        }
        let mut pending = Vec::from_iter(cte_tables);
        while !pending.is_empty() {
            let uses = |query: &ast::Query, is_sought: &dyn Fn(&String) -> bool| {
                let stop = |used: &ast::ObjectName| {
                    if used.0.len() == 1 && is_sought(&last_name(used)) { Break(()) } else { Continue(()) }
                };
                *recursive && crate::visit::visit_relations(query, stop).is_break()
            };
            // With RECURSIVE, a query may use a later one.
            let is_ready = |cte: &&ast::Cte| {
                !uses(&cte.query, &|used| undefined.contains(used) && *used != identifier(&cte.alias.name))
            };
            let ready = pending.iter().position(is_ready);
            let ready = ready.ok_or_else(|| Error::unsupported("mutual recursion between WITH queries"))?;
            let ast::Cte { alias, query, from, materialized, closing_paren_token: _ } = pending.remove(ready);
            refuse(&[(from.is_some(), "FROM after a WITH query")])?;
            let name = identifier(&alias.name);
            let Bound { mut tree, outputs, order } =
                if uses(query, &|used| *used == name) { self.recursion(alias, query) } else { self.query(query) }?;
            // Once a draw is a column, each copy has one of its own.
            tree.draw_once(&mut self.ids);
            // All uses see the same rows anyway, so this is all that MATERIALIZED adds.
            if *materialized == Some(ast::CteAsMaterialized::Materialized) {
                tree = tree.fenced();
            }
            let outputs = name_all(None, Some(alias), outputs)?.into_iter().map(|name| (name.name, name.column));
            undefined.remove(&name);
            self.names.queries.insert(name.clone());
            self.with.push(Named { name, meaning: Meaning::Rows(Bound { tree, outputs: outputs.collect(), order }) });
        }
        Ok(())
    }

    /// The rows of the innermost `WITH` query called `name`, if there is one.
    pub(super) fn named_query(&mut self, name: &str) -> Result<Option<Bound>> {
        let Some(named) = self.with.iter_mut().rfind(|named| named.name == name) else { return Ok(None) };
        let rows = match &named.meaning {
            Meaning::Rows(rows) => rows,
            Meaning::Working(rows) => {
                let rows = rows.clone();
                named.meaning = Meaning::Forbidden(misplaced(name, "more than once"));
                return Ok(Some(rows));
            }
            Meaning::Forbidden(error) => return Err(error.clone()),
        };
        let (tree, renaming) = rows.tree.renamed(&mut self.ids);
        for (original, copy) in &renaming {
            if let Some(&extent) = self.extents.get(&original.id) {
                self.extents.insert(copy.id, extent);
            }
        }
        let renamed = |column: &Column| renaming[column].clone();
        let outputs = rows.outputs.iter().map(|(name, column)| (name.clone(), renamed(column))).collect();
        let order = rows.order.iter().map(|(column, direction)| (renamed(column), *direction)).collect();
        // This checks how many columns the copy has used up.
        self.nested(|_| Ok(Some(Bound { tree, outputs, order })))
    }
}
