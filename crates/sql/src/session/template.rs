//! Spares a prepared write of one row from being bound again for each run.
//!
//! That is right only if its parameters' values have no say in how it is bound. So each must be a whole value that is written,
//! or an operand of a comparison or of plain arithmetic, and of a type in which a literal is no different. Whatever else comes
//! up, as an error does, is left to binding.

use std::ops::ControlFlow;

use datafusion::common::ScalarValue;

use super::lookup::{compared_operands, is_parameter};
use super::{Prepared, bind_unoptimized};
use crate::bind::{Binder, Bound, RowChange};
use crate::budget::Planning;
use crate::logical_plan::Tree;
use crate::scalar::{Op, Scalar, build};
use crate::visit::visit_expressions;
use crate::{KeyedWrite, SqlType, Statement, ast};

/// A larger statement is not worth keeping twice.
const MAX_PLAN_BYTES: usize = 64 << 10;

pub(super) enum Template {
    /// The statement's own bound rows will do.
    Insert,
    Change(Box<RowChange>),
}

impl Prepared {
    /// What [`Self::reach`] would give, if that is a write by key.
    pub(super) fn keyed_from_template(&self, parameters: &[ScalarValue]) -> Option<KeyedWrite> {
        let Template::Change(change) = self.template()? else { return None };
        let values = self.literals(parameters)?;
        let fill_all = |scalars: &Vec<Scalar>| scalars.iter().map(|scalar| fill(scalar, &values)).collect();
        let change = RowChange {
            stored: change.stored.clone(),
            proposed: change.proposed.as_ref().map(|rows| filled(rows, &values)),
            conditions: fill_all(&change.conditions),
            updated: change.updated.as_ref().map(fill_all),
            returned_row: change.returned_row.clone(),
            returned: fill_all(&change.returned),
        };
        KeyedWrite::new(self.target.as_ref()?, change, self.schema())
    }

    /// The row of a plain `INSERT`.
    pub(super) fn row_from_template(&self, parameters: &[ScalarValue]) -> Option<Vec<Vec<Scalar>>> {
        let Template::Insert = self.template()? else { return None };
        Planning::Statement
            .run(|| Ok(self.literals(parameters).and_then(|it| filled(&self.bound, &it).literal_rows(1))))
            .ok()?
    }

    fn literals(&self, parameters: &[ScalarValue]) -> Option<Vec<Scalar>> {
        let mut binder = Binder::new(&self.catalog, Some(&self.state)).in_zone(&self.zone);
        binder.typed_parameters(parameters, &self.parameter_types).ok()?
    }

    fn template(&self) -> Option<&Template> {
        self.template.get_or_init(|| Planning::Statement.run(|| Ok(self.make_template())).ok()?).as_ref()
    }

    fn make_template(&self) -> Option<Template> {
        use SqlType::{Boolean, Date, Float32, Float64, Int16, Int32, Int64, Text, Timestamp, Uuid, Varchar};
        let Statement::Write(write) = &self.statement else { return None };
        let is_plain = |data_type: &SqlType| {
            matches!(data_type, Boolean | Int16 | Int32 | Int64 | Float64 | Text | Varchar | Uuid | Date | Timestamp(_))
        };
        if self.parameter_types.is_empty()
            || self.uses_now
            || self.draws_constants
            || self.effects.uses_sequences
            || self.size_bytes > MAX_PLAN_BYTES
            || !self.parameter_types.iter().all(is_plain)
            || self.declared_types.contains(&Some(Float32))
            || self.bound.tree.all_scalars().any(Scalar::is_volatile)
            || !has_only_plain_uses(&write.ast)
        {
            return None;
        }
        if !self.needs_lock() {
            let has_one_row = |tree: &&Tree| {
                matches!(tree, Tree::Map { .. }) || matches!(tree, Tree::Rows { rows, .. } if rows.len() == 1)
            };
            return self.bound.tree.operators().iter().all(has_one_row).then_some(Template::Insert);
        }
        let mut binder = self.binder(&[]);
        binder.parameters = None;
        bind_unoptimized(&mut binder, &self.statement).ok()?;
        binder.effects.row_change.map(|change| Template::Change(Box::new(change)))
    }
}

fn has_only_plain_uses(write: &ast::Statement) -> bool {
    use ast::BinaryOperator::{Minus, Plus};
    let mut written = Vec::new();
    match write {
        ast::Statement::Update(update) => written.extend(update.assignments.iter().map(|it| &it.value)),
        ast::Statement::Insert(insert) => {
            if let Some(ast::SetExpr::Values(values)) = insert.source.as_ref().map(|source| &*source.body) {
                written.extend(values.rows.iter().flat_map(|row| row.iter()));
            }
            if let Some(ast::OnInsert::OnConflict(clause)) = &insert.on
                && let ast::OnConflictAction::DoUpdate(update) = &clause.action
            {
                written.extend(update.assignments.iter().map(|it| &it.value));
            }
        }
        _ => {}
    }
    let count = |operands: Vec<&ast::Expr>| operands.into_iter().filter(|operand| is_parameter(operand)).count();
    let mut plain_uses = count(written);
    let mut uses = 0;
    _ = visit_expressions(write, |expr| {
        plain_uses += count(match expr {
            ast::Expr::BinaryOp { left, op: Plus | Minus, right } => vec![left, right],
            _ => compared_operands(expr),
        });
        uses += usize::from(matches!(expr, ast::Expr::Value(_)) && is_parameter(expr));
        ControlFlow::<()>::Continue(())
    });
    uses == plain_uses
}

fn filled(rows: &Bound, values: &[Scalar]) -> Bound {
    let mut rows = rows.clone();
    rows.tree.rewrite(&|scalar| fill(scalar, values));
    rows
}

/// `scalar` with `values` for its parameters, and with the constants that this makes folded.
fn fill(scalar: &Scalar, values: &[Scalar]) -> Scalar {
    match scalar.unmarked().as_call() {
        Some((&Op::Parameter(index), _)) => values[index].clone(),
        Some((op, args)) if scalar.has_parameter() => {
            build::call(op.clone(), args.iter().map(|arg| fill(arg, values)).collect(), scalar.unmarked().data_type())
        }
        _ => scalar.clone(),
    }
}
