//! Moves a semijoin below the joins on its left, so that they keep and pair only the rows that it lets pass.
//!
//! A semijoin on equalities is a filter of its left rows, and commutes with what only adds columns to them. The rows stay the
//! same. So do the errors: nothing moves unless no expression that would then meet other rows can fail.
//!
//! There are no statistics. As in [`join_order`](super::join_order), only a filter is taken to drop rows.

use super::join_order::is_met_on_key;
use super::{Aggregator, Join, JoinKey, JoinKind, Tree};
use crate::scalar::{Columns, Op, Scalar};

pub(super) fn sink(tree: &mut Tree) {
    // A step must keep the shape that its binder has checked.
    if matches!(tree, Tree::Recursive { .. }) {
        return;
    }
    tree.inputs_mut().into_iter().for_each(sink);
    let Tree::Join(join) = tree else { return };
    let Some(path) = destination(join) else { return };
    let take = |tree: &mut Tree| std::mem::replace(tree, Tree::unit());
    let (mut left, right, on) = (take(&mut join.left), take(&mut join.right), std::mem::take(&mut join.on));
    let place = left.at_mut(&path);
    *place = take(place).join(JoinKind::Semi, right, on);
    *tree = left;
}

/// The path, in its left side, to the input that `join` should filter in its place.
fn destination(join: &Join) -> Option<Vec<usize>> {
    if join.kind != JoinKind::Semi || !is_filtered(&join.right) {
        return None;
    }
    let (keys, rest) = JoinKey::split(&join.on, &join.left.columns(), &join.right.columns());
    if keys.is_empty() || !rest.is_empty() {
        return None;
    }
    let used = keys.iter().flat_map(|key| key.left.columns()).collect();
    let (mut tree, mut path, mut gaining_steps) = (&join.left, Vec::new(), 0);
    while let Some((input, gains)) = step(tree, &used) {
        path.push(input);
        gaining_steps = if gains { path.len() } else { gaining_steps };
        tree = tree.inputs()[input];
    }
    path.truncate(gaining_steps);
    let is_safe = || join.on.iter().all(is_plain) && is_infallible(&join.left) && is_infallible(&join.right);
    (!path.is_empty() && is_safe()).then_some(path)
}

/// The input of `tree` that a filter of the columns `used` should go on to, and whether that spares `tree` any work.
fn step(tree: &Tree, used: &Columns) -> Option<(usize, bool)> {
    let has_all = |input: &Tree| used.is_subset(&input.columns());
    match tree {
        Tree::Map { input, .. } | Tree::Filter { input, .. } => has_all(input).then_some((0, false)),
        Tree::Join(join) if join.kind == JoinKind::Inner => {
            let (input, own, other) = [(0, &join.left, &join.right), (1, &join.right, &join.left)]
                .into_iter()
                .find(|(_, own, _)| has_all(own))?;
            // A join with a filtered table that these rows refer to drops as many of them as the semijoin does.
            (!is_filtered(other) || is_met_on_key(own, other, &join.on)).then_some((input, true))
        }
        Tree::Join(join) if join.kind != JoinKind::Full => {
            has_all(&join.left).then_some((0, join.kind != JoinKind::Semi))
        }
        _ => None,
    }
}

/// Whether the query itself drops some rows. The tests for NULL that a subquery leaves behind don't count.
fn is_filtered(tree: &Tree) -> bool {
    tree.operators().into_iter().any(|operator| match operator {
        Tree::Filter { predicates, .. } => !predicates.iter().all(is_test_of_presence),
        Tree::Top { top, .. } => top.limit.is_some(),
        Tree::Rows { columns, .. } => !columns.is_empty(),
        _ => false,
    })
}

/// Whether nothing can fail that is evaluated only for the rows that are read from `tree`.
///
/// Filters and computed columns are put off until something takes their rows, but never past a `Reduce`. The results of windows
/// and of `string_agg` are checked as they are read.
fn is_infallible(tree: &Tree) -> bool {
    match tree {
        Tree::Reduce { aggregates, .. } => {
            !aggregates.iter().any(|(_, each)| matches!(each.function, Aggregator::Other(..)))
        }
        Tree::Window { .. } => false,
        _ => tree.scalars().into_iter().all(is_plain) && tree.inputs().into_iter().all(is_infallible),
    }
}

fn is_test_of_presence(test: &Scalar) -> bool {
    matches!(test.as_call(), Some((Op::Not, [negated])) if matches!(negated.as_call(), Some((Op::IsNull, _))))
}

fn is_plain(scalar: &Scalar) -> bool {
    !scalar.can_fail() && !scalar.is_volatile() && !scalar.uses_now()
}
