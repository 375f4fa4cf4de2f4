//! `WITH RECURSIVE`, which only queries about the catalog have. Tools follow short chains of types and views with it.
//!
//! The recursion is written out for a fixed number of steps. The query fails if one more would find a row, so its answer
//! is never cut short, and whoever runs it can try again with more.

use super::scope::name_all;
use super::with::Named;
use super::{Binder, Bound};
use crate::statement::{identifier, parse_query};
use crate::{Error, Result, ast};

impl Binder<'_> {
    pub(super) fn recursion(&mut self, alias: &ast::TableAlias, query: &ast::Query) -> Result<Bound> {
        let steps = self.environment().ok_or_else(|| Error::unsupported("WITH RECURSIVE"))?.recursion_steps;
        let clauses = super::QueryClauses::of(query)?;
        let (ast::SetExpr::SetOperation { left, op: ast::SetOperator::Union, set_quantifier, right }, false) =
            (clauses.body, clauses.is_sorted_or_cut())
        else {
            return Err(Error::unsupported("WITH RECURSIVE of anything but a plain UNION"));
        };
        self.under_with(clauses.with, |binder| {
            let mut names = Vec::new();
            for step in 0..=steps + 1 {
                let selection = binder.body(if step == 0 { left } else { right })?;
                let mut rows = binder.present(selection)?;
                if step == 0 {
                    names = name_all(None, Some(alias), rows.outputs.clone())?;
                }
                rows.outputs.iter_mut().zip(&names).for_each(|((name, _), first)| name.clone_from(&first.name));
                rows.tree.draw_once(&mut binder.ids);
                rows.tree = rows.tree.fenced();
                binder.with.push(Named { name: format!("step {step}"), rows: rows.clone() });
                binder.with.push(Named { name: identifier(&alias.name), rows });
            }
            let all = Vec::from_iter((0..=steps + 1).map(|step| format!(r#"SELECT * FROM "step {step}""#)));
            let all = all.join(&format!(" UNION {set_quantifier} "));
            let rows = binder.query(&*parse_query(&format!("{all} WHERE fail_recursion()"))?)?;
            Ok(Bound { tree: rows.tree.fenced(), ..rows })
        })
    }
}
