//! A query of `WITH RECURSIVE` that refers to itself.
//!
//! It is an *anchor*, `UNION [ALL]`, and a *step*. The step reads the *working rows*, which are those that the last level added.

use repr::SqlType;

use super::scope::name_all;
use super::select::Selection;
use super::with::{Meaning, Named};
use super::{Binder, Bound, QueryClauses, check_size, refuse, syntax};
use crate::logical_plan::{Branch, JoinKind, Origin, Recursion, Tree};
use crate::scalar::{Column, Scalar, build};
use crate::statement::identifier;
use crate::{Error, Result, SqlState, ast};

impl Binder<'_> {
    /// Binds a `query` that has the name of its `alias` in it. An inner `WITH` may yet hide that.
    pub(super) fn recursion(&mut self, alias: &ast::TableAlias, query: &ast::Query) -> Result<Bound> {
        let (name, clauses) = (identifier(&alias.name), QueryClauses::of(query)?);
        let ast::SetExpr::SetOperation { left, op: ast::SetOperator::Union, set_quantifier, right } = clauses.body
        else {
            let form = "does not have the form non-recursive-term UNION [ALL] recursive-term";
            let error = invalid(format!("recursive query \"{name}\" {form}"));
            return self.naming(&name, Meaning::Forbidden(error), |binder| binder.query(query));
        };
        let is_distinct = match set_quantifier {
            ast::SetQuantifier::All => false,
            ast::SetQuantifier::Distinct | ast::SetQuantifier::None => true,
            other => return Err(Error::unsupported(format!("UNION {other}"))),
        };
        refuse(&[(clauses.is_sorted_or_cut(), "ORDER BY, LIMIT or OFFSET in a recursive query")])?;
        let too_early = Meaning::Forbidden(misplaced(&name, "within its non-recursive term"));
        let position = self.with.len();
        self.naming(&name, too_early, |binder| {
            binder.under_with(clauses.with, |binder| {
                let anchor = binder.body(left)?;
                let anchor = binder.anchor(anchor)?;
                let names = name_all(None, Some(alias), anchor.outputs.clone())?;
                let names = Vec::from_iter(names.into_iter().map(|name| name.name));
                let types = Vec::from_iter(anchor.outputs.iter().map(|(_, column)| column.data_type.clone()));
                let number = binder.ids.column("", SqlType::Unknown).id;
                let firsts = anchor.outputs.clone();
                let anchor = binder.carried(anchor, is_distinct)?;

                let columns = Vec::from_iter(anchor.columns.iter().map(|column| binder.ids.copy(column)));
                let outputs = shown(&names, &types, &columns);
                // Under `UNION`, what the step adds is held to the same spellings.
                for ((_, first), (_, working)) in firsts.iter().zip(&outputs).filter(|_| is_distinct) {
                    binder.pass_spellings(&[first.scalar()], &working.scalar());
                }
                let tree = Tree::Get { origin: Origin::Working(number), columns };
                binder.with[position].meaning = Meaning::Working(Bound { tree, outputs, order: Vec::new() });
                let step = binder.body(right)?;
                let step = binder.step(step, &name, &types)?;
                check_place(&step.tree, number, &name).transpose()?;
                let step = binder.carried(step, is_distinct)?;

                let columns = Vec::from_iter(anchor.columns.iter().map(|column| binder.ids.copy(column)));
                let outputs = shown(&names, &types, &columns);
                let recursion = Recursion { name: name.clone(), number, identity: is_distinct.then_some(types.len()) };
                let tree = Tree::recursive(columns, anchor, step, recursion);
                check_size(&tree).map(|()| Bound { tree, outputs, order: Vec::new() })
            })
        })
    }

    fn naming<T>(&mut self, name: &str, meaning: Meaning, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.with.push(Named { name: name.to_owned(), meaning });
        let bound = bind(self);
        self.with.pop();
        bound
    }

    /// Its types are those of all levels. So an exact number has no limit to its digits, which a step may add to.
    fn anchor(&mut self, mut anchor: Selection) -> Result<Bound> {
        for (_, output) in &mut anchor.outputs {
            let is_limited = |it: &SqlType| matches!(it, SqlType::Decimal(..) | SqlType::WideDecimal(..));
            let unlimited = match output.data_type() {
                number if is_limited(&number) => SqlType::Numeric,
                array if array.item().is_some_and(is_limited) => SqlType::Numeric.array(),
                _ => continue,
            };
            *output = self.convert(output.clone(), &unlimited);
        }
        self.present(anchor)
    }

    /// Gives its outputs the anchor's `types`.
    fn step(&mut self, mut step: Selection, name: &str, types: &[SqlType]) -> Result<Bound> {
        if step.outputs.len() != types.len() {
            return Err(syntax("each UNION query must have the same number of columns"));
        }
        for (position, ((_, output), wanted)) in (1..).zip(step.outputs.iter_mut().zip(types)) {
            let anchor = self.ids.column("", wanted.clone()).scalar();
            let value = self.unify("UNION", vec![anchor, output.clone()])?.swap_remove(1);
            let overall = value.data_type();
            if overall.or_plain_text() != wanted.or_plain_text() {
                let types = format!("type {wanted} in non-recursive term but type {overall} overall");
                let message = format!("recursive query \"{name}\" column {position} has {types}");
                let hint = "Cast the output of the non-recursive term to the correct type.";
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint(hint));
            }
            *output = build::cast(value, wanted);
        }
        self.present(step)
    }

    /// What goes from level to level. Under `UNION`, a value that has spellings is compared by its sort key, and itself
    /// comes after all that is compared.
    fn carried(&mut self, rows: Bound, is_distinct: bool) -> Result<Branch> {
        for (_, column) in rows.outputs.iter().filter(|_| is_distinct) {
            self.check_equality(&column.scalar())?;
        }
        let Branch { tree, mut columns } = rows.into_branch();
        let (mut computed, mut spelled) = (Vec::<(Column, Scalar)>::new(), Vec::new());
        for column in columns.iter_mut().filter(|column| is_distinct && column.data_type.has_spellings()) {
            let key = self.new_column(build::equatable(column.scalar()), "key", &mut computed);
            spelled.push(std::mem::replace(column, key));
        }
        Ok(Branch { tree: tree.map(computed), columns: [columns, spelled].concat() })
    }
}

/// The query's own columns among those that are [carried](Binder::carried).
fn shown(names: &[String], types: &[SqlType], carried: &[Column]) -> Vec<(String, Column)> {
    let mut spelled = carried[types.len()..].iter();
    let own = |(data_type, compared): (&SqlType, &Column)| {
        data_type.has_spellings().then(|| spelled.next()).flatten().unwrap_or(compared).clone()
    };
    names.iter().cloned().zip(types.iter().zip(carried).map(own)).collect()
}

/// Whether PostgreSQL allows the working rows where they are in `tree`. `None` if they are not in it.
fn check_place(tree: &Tree, number: usize, name: &str) -> Option<Result<()>> {
    if tree.is_working_rows(number) {
        return Some(Ok(()));
    }
    // A correlated subquery has a copy of them, which comes later.
    let mut inputs = tree.inputs().into_iter().enumerate();
    let (position, below) = inputs.find_map(|(at, input)| Some((at, check_place(input, number, name)?)))?;
    Some(below.and_then(|()| match tree {
        Tree::Join(join) if join.kind == JoinKind::Full || position > 0 && join.kind != JoinKind::Inner => {
            Err(misplaced(name, "within an outer join or a subquery"))
        }
        Tree::Except { .. } => Err(misplaced(name, "within EXCEPT ALL or INTERSECT ALL")),
        Tree::Reduce { input, aggregates, .. } => match &**input {
            // `EXCEPT` counts the rows of each side.
            Tree::Union { branches, .. } if branches[0].tree.reads_working_rows(number) => Ok(()),
            // `DISTINCT` picks among the spellings of a value.
            _ if aggregates.iter().all(|(column, _)| &*column.name == "least") => Ok(()),
            _ => Err(invalid("aggregate functions are not allowed in a recursive query's recursive term".to_owned())),
        },
        _ => Ok(()),
    }))
}

pub(super) fn misplaced(name: &str, place: &str) -> Error {
    invalid(format!("recursive reference to query \"{name}\" must not appear {place}"))
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::new(b"42P19"), message)
}
