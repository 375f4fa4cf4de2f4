//! Keeps a reader's expressions from the rows that a plain view hides, since a failure would tell of such a row.
//!
//! A barrier is a fence around the view's query. Only comparisons pass it, of constants and of columns that the view does not
//! compute. [`Scalar::can_fail`] is no test for that: it leaves out the limits on size and on work, which a reader can reach at will.

use datafusion::logical_expr::Operator;

use super::pushdown::push;
use super::{Top, Tree, definitions};
use crate::functions::Internal;
use crate::kernel::{Kernel, Syntax};
use crate::scalar::{Columns, Op, Scalar, build, may_be_long};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Barrier {
    InQuery,
    /// There a row fails once its expressions have read too much text, so not even a comparison of texts passes.
    InMaterializedView,
}

impl Barrier {
    /// Removes and gives the predicates that may be tested on the rows which `view` hides.
    pub(super) fn admit(self, view: &Tree, predicates: &mut Vec<Scalar>) -> Vec<Scalar> {
        let computed = if predicates.is_empty() { Columns::new() } else { self.computed_in(view) };
        predicates.extract_if(.., |test| self.passes(test, &computed)).collect()
    }

    fn passes(self, scalar: &Scalar, computed: &Columns) -> bool {
        if self == Self::InMaterializedView && may_be_long(&scalar.data_type()) {
            return false;
        }
        let Some((op, args)) = scalar.as_call() else { return !scalar.uses_any(computed) };
        // It has one value before any row is read.
        if scalar.has_parameter() && scalar.uses_only(&Columns::new()) && !scalar.is_volatile() {
            return true;
        }
        let is_listed = match op {
            Op::And | Op::Or | Op::Not | Op::IsNull | Op::In => true,
            Op::Infix(Operator::LikeMatch) => {
                let like = Syntax { is_like: true, ignores_case: false };
                args[1].as_text().is_some_and(|pattern| like.only_compares(pattern))
            }
            Op::Infix(operator) => {
                use Operator::{Eq, Gt, GtEq, IsNotDistinctFrom, Lt, LtEq, NotEq};
                matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsNotDistinctFrom)
            }
            Op::Kernel(Kernel::Cast | Kernel::SortKey) => !scalar.can_fail(),
            Op::Builtin(call) => [Internal::SortKey, Internal::Any].iter().any(|it| call.function == it.function()),
            _ => false,
        };
        is_listed && args.iter().all(|arg| self.passes(arg, computed))
    }

    /// The columns in whose place a filter would get an expression that does not pass, on its way down.
    fn computed_in(self, view: &Tree) -> Columns {
        let mut computed = Columns::new();
        for operator in view.operators().into_iter().rev() {
            let defined = match operator {
                Tree::Map { computed: defined, .. } | Tree::Reduce { keys: defined, .. } => defined.clone(),
                Tree::Union { columns, branches } | Tree::Except { columns, branches } => {
                    branches.iter().flat_map(|branch| definitions(columns, &branch.columns)).collect()
                }
                _ => continue,
            };
            for (column, value) in defined {
                if !self.passes(&value, &computed) {
                    computed.insert(column);
                }
            }
        }
        computed
    }
}

impl Tree {
    pub fn behind(self, barrier: Barrier) -> Self {
        Self::Top { input: Box::new(self), top: Top { barrier: Some(barrier), ..Top::fence() } }
    }

    /// The conditions of a view that only filters one relation and computes columns.
    pub fn conditions_of_scan(&self) -> Option<&[Scalar]> {
        match self {
            Self::Map { input, computed } if !computed.iter().any(|(_, it)| it.is_volatile()) => {
                input.conditions_of_scan()
            }
            _ => self.filtered_scan().map(|(.., conditions)| conditions),
        }
    }
}

/// Takes the barriers off the scans of a one-off statement, whose filters are in their last places. The owners can then
/// apply all of a reader's filter, each part under a `CASE` of the view's conditions. An `AND` would go on past a NULL.
pub(super) fn merge_into_scans(tree: &mut Tree) {
    let has_join = tree.operators().iter().any(|operator| matches!(operator, Tree::Join(_)));
    merge(tree, has_join);
}

fn merge(tree: &mut Tree, has_join: bool) {
    let (below, predicates) = match &mut *tree {
        Tree::Filter { input, predicates } => (&mut **input, &predicates[..]),
        other => (other, &[][..]),
    };
    let Tree::Top { input: view, top: Top { barrier: Some(_), .. } } = below else {
        return tree.inputs_mut().into_iter().for_each(|input| merge(input, has_join));
    };
    merge(view, has_join);
    let Some(conditions) = view.conditions_of_scan() else { return };
    let needs_guard = !conditions.is_empty() && !predicates.is_empty();
    // A join may read a scan's keys by only the conditions that can't fail, and choose the other side's rows by those keys.
    let is_lost = |it: &Scalar| it.can_fail() || is_guard(it) && predicates.iter().any(Scalar::can_fail);
    if has_join && conditions.iter().any(is_lost) || conditions.iter().chain(predicates).any(Scalar::is_volatile) {
        return;
    }
    let mut guarded = predicates.to_vec();
    if needs_guard {
        guarded =
            vec![build::case([(build::and(conditions.iter().cloned()), build::and(guarded))], build::boolean(false))];
        drop_guards(view);
    }
    *tree = push(std::mem::replace(&mut **view, Tree::unit()), guarded);
}

fn is_guard(condition: &Scalar) -> bool {
    matches!(condition.as_call(), Some((Op::Case, _)))
}

/// Takes from a scan the guards of the views beneath, once a new guard has them. Or each view would double them.
fn drop_guards(scan: &mut Tree) {
    match scan {
        Tree::Map { input, .. } => drop_guards(input),
        Tree::Filter { predicates, .. } => predicates.retain(|condition| !is_guard(condition)),
        _ => {}
    }
}
