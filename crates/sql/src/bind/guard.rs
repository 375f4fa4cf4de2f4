//! Keeps a subquery from failing for a row that does not evaluate it.
//!
//! A subquery is joined to every row, before the expression that uses it is evaluated. If that expression skips it for
//! some rows, as `CASE` does, then its *guard* is the condition that a row reaches it. What can fail in the subquery
//! is made NULL unless the guard holds. The guard is one more column that it refers to, which decorrelation deals with.
//!
//! A guard may hold for more rows than reach the subquery, and never for fewer.

use datafusion::logical_expr::Operator;

use crate::logical_plan::Tree;
use crate::scalar::{Columns, Op, Scalar, build};

/// Works out which rows evaluate one of `columns`.
pub struct Reach<'a> {
    pub columns: &'a Columns,
    /// The columns that conditions of `CASE` and `coalesce` may use, if they are to count.
    pub for_choices: &'a Columns,
    /// The same for the operands of `AND` and `OR`. With `None`, none of them counts.
    pub for_connectives: Option<&'a Columns>,
}

impl Reach<'_> {
    /// A condition, never NULL, that holds for each row in which evaluating `scalar` reads one of the columns.
    pub fn guard(&self, scalar: &Scalar) -> Scalar {
        if !scalar.uses_any(self.columns) {
            return build::boolean(false);
        }
        let Some((op, args)) = scalar.as_call() else { return build::boolean(true) };
        let is =
            |operand: &Scalar, truth| build::test(operand.clone(), Operator::IsNotDistinctFrom, build::boolean(truth));
        match (op, args, self.for_connectives) {
            (Op::Case, [arms @ .., otherwise], _) => {
                let arms = arms.chunks_exact(2).map(|arm| (arm[0].clone(), self.guard(&arm[1])));
                self.through(arms, otherwise, self.for_choices)
            }
            (Op::Coalesce, [values @ .., last], _) => {
                let present = values.iter().map(|value| build::not(build::is_null(value.clone())));
                self.through(present.map(|present| (present, build::boolean(false))), last, self.for_choices)
            }
            (Op::And | Op::Or, [operands @ .., last], Some(available)) => {
                let decisive = operands.iter().map(|operand| is(operand, *op == Op::Or));
                self.through(decisive.map(|decisive| (decisive, build::boolean(false))), last, available)
            }
            _ => build::or(args.iter().map(|arg| self.guard(arg))),
        }
    }

    /// The guard of a choice. Each arm is a condition that ends it, with the guard of what is evaluated then.
    fn through(
        &self,
        mut arms: impl Iterator<Item = (Scalar, Scalar)>,
        otherwise: &Scalar,
        available: &Columns,
    ) -> Scalar {
        let always = build::boolean(true);
        let never = build::boolean(false);
        let mut kept = Vec::new();
        // Rows that an arm which is left out would have stopped go on, and must meet nothing that can fail.
        let mut left_out = false;
        let rest = loop {
            let Some((condition, guard)) = arms.next() else { break self.guard(otherwise) };
            let reads = condition.uses_any(self.columns);
            let is_known = condition.uses_only(available) && !condition.uses_now() && !condition.is_volatile();
            if !reads && is_known && !(left_out && (condition.can_fail() || guard.can_fail())) {
                kept.push((condition, guard));
            } else if !reads && guard == never {
                left_out = true;
            } else {
                // There is no telling which way a row goes from here, so it may meet any of what remains.
                let certain = self.guard(&condition);
                let later = arms.flat_map(|(condition, guard)| [self.guard(&condition), guard]);
                let mut guards = Vec::from_iter(later.chain([guard, self.guard(otherwise)]));
                guards.retain(|guard| *guard != certain);
                let is_safe = !guards.iter().any(Scalar::can_fail);
                break if is_safe { build::or([certain].into_iter().chain(guards)) } else { always.clone() };
            }
        };
        let rest = if left_out && rest.can_fail() { always } else { rest };
        while kept.pop_if(|(_, guard)| *guard == rest).is_some() {}
        if kept.is_empty() { rest } else { build::case(kept, rest) }
    }
}

/// Makes the parts of `subquery` that can fail NULL unless `guard` holds. With `only_outer` it leaves those alone that
/// do not refer to the outer row, which spares a subquery that is otherwise uncorrelated a domain.
pub fn apply(subquery: &mut Tree, guard: &Scalar, only_outer: bool) {
    let outer = subquery.free_columns();
    let guarded = |scalar: &Scalar| {
        scalar.rewrite(&|part| match part.as_call()? {
            _ if !part.can_fail() || only_outer && !part.uses_any(&outer) => Some(part.clone()),
            // Joins and comparisons with the time are planned from the shape of a condition, so that stays.
            (Op::And | Op::Or | Op::Not | Op::IsNull, _) => None,
            _ if part.uses_now() || !part.comparisons().is_empty() => None,
            _ => Some(build::only_if(guard.clone(), part.clone())),
        })
    };
    subquery.rewrite(&|scalar| match scalar.comparisons().first() {
        // A join's key must be of one side alone, or every row would be paired with every other.
        Some(&(left, Operator::Eq, right)) if !left.columns().is_empty() && !right.columns().is_empty() => {
            let key = |side: &Scalar| if side.uses_any(&outer) { guarded(side) } else { side.clone() };
            build::test(key(left), Operator::Eq, key(right))
        }
        _ => guarded(scalar),
    });
}
