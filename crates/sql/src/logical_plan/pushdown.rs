//! Moves each filter as far down a tree as it can go, and makes outer joins inner where a filter allows.
//!
//! The rows stay the same. As in PostgreSQL, a filter may then meet, and fail on, a row that a join would have dropped.

use std::collections::BTreeMap;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;

use super::{Join, JoinKind, Top, Tree, definitions, join_order};
use crate::scalar::{Column, Columns, Op, Scalar, build};

pub(super) fn optimize(tree: Tree) -> Tree {
    push(tree, Vec::new())
}

/// `tree` filtered by `predicates`.
pub(super) fn push(mut tree: Tree, mut predicates: Vec<Scalar>) -> Tree {
    if predicates.iter().any(Scalar::is_volatile) {
        return optimize(tree).filter(predicates);
    }
    let sinking = match &mut tree {
        Tree::Filter { input, predicates: own } => {
            let input = std::mem::replace(&mut **input, Tree::unit());
            return push(input, [std::mem::take(own), predicates].concat());
        }
        Tree::Join(join) => {
            let stand_in = Join { kind: JoinKind::Inner, left: Tree::unit(), right: Tree::unit(), on: Vec::new() };
            return push_join(std::mem::replace(join, stand_in), predicates);
        }
        Tree::Union { columns, branches } | Tree::Except { columns, branches } => {
            for branch in branches {
                let below = substituted(&predicates, &definitions(columns, &branch.columns));
                branch.tree = push(std::mem::replace(&mut branch.tree, Tree::unit()), below);
            }
            return tree;
        }
        Tree::Map { computed, .. } if !computed.iter().any(|(_, scalar)| scalar.is_volatile()) => {
            substituted(&std::mem::take(&mut predicates), computed)
        }
        Tree::Reduce { keys, .. } if !keys.is_empty() && !keys.iter().any(|(_, key)| key.is_volatile()) => {
            substituted(&take_within(&mut predicates, &keys.iter().map(|(key, _)| key.clone()).collect()), keys)
        }
        Tree::Unnest { input, .. } => take_within(&mut predicates, &input.columns()),
        Tree::Top { input, top: Top { barrier: Some(barrier), .. } } => barrier.admit(input, &mut predicates),
        Tree::Top { top, .. } if top.drops_signs => std::mem::take(&mut predicates),
        Tree::Top { top, .. } if top.is_fence() => predicates.extract_if(.., |test| !test.can_fail()).collect(),
        Tree::Top { top, .. } => {
            predicates.retain(|predicate| !absorb_bound(top, predicate));
            take_within(&mut predicates, &top.partition.iter().cloned().collect())
        }
        _ => Vec::new(),
    };
    for input in tree.inputs_mut() {
        *input = push(std::mem::replace(input, Tree::unit()), sinking.clone());
    }
    tree.filter(predicates)
}

fn substituted(predicates: &[Scalar], definitions: &[(Column, Scalar)]) -> Vec<Scalar> {
    let definitions: BTreeMap<_, _> = definitions.iter().cloned().collect();
    predicates.iter().flat_map(|predicate| predicate.substitute(&definitions).conjuncts()).collect()
}

/// Removes and gives the predicates that use only `columns`.
pub(super) fn take_within(predicates: &mut Vec<Scalar>, columns: &Columns) -> Vec<Scalar> {
    predicates.extract_if(.., |predicate| predicate.uses_only(columns) && !predicate.is_volatile()).collect()
}

/// Lowers the limit of `top` if `predicate` bounds its rank. Says whether that leaves the predicate nothing to do.
fn absorb_bound(top: &mut Top, predicate: &Scalar) -> bool {
    for (left, operator, right) in predicate.comparisons() {
        let Some(&ScalarValue::Int64(Some(bound))) = right.as_literal() else { continue };
        let highest = match operator {
            _ if top.rank.is_none() || left.as_column() != top.rank.as_ref() => continue,
            Operator::LtEq | Operator::Eq => bound,
            Operator::Lt => bound.saturating_sub(1),
            _ => continue,
        };
        let limit = (highest.max(0) as u64).saturating_sub(top.offset);
        top.limit = Some(top.limit.map_or(limit, |before| before.min(limit)));
        return operator != Operator::Eq || bound == 1;
    }
    false
}

/// Drops the padded rows of an outer join if `predicates` would drop them anyway.
fn strengthen(join: &mut Join, predicates: &[Scalar]) {
    if !matches!(join.kind, JoinKind::Left | JoinKind::Full) {
        return;
    }
    let proven: Columns = predicates.iter().flat_map(Scalar::proves_non_null).collect();
    let present = |side: &Tree| !side.columns().is_disjoint(&proven);
    match (join.kind == JoinKind::Left || present(&join.left), present(&join.right)) {
        (true, true) => join.kind = JoinKind::Inner,
        (true, false) => join.kind = JoinKind::Left,
        (false, true) => {
            std::mem::swap(&mut join.left, &mut join.right);
            join.kind = JoinKind::Left;
        }
        (false, false) => {}
    }
}

fn push_join(mut join: Join, mut predicates: Vec<Scalar>) -> Tree {
    strengthen(&mut join, &predicates);
    if join.kind == JoinKind::Inner {
        let mut inputs = Vec::new();
        flatten(Tree::Join(Box::new(join)), &mut inputs, &mut predicates);
        predicates.extend(implied_constants(&predicates));
        let implied =
            Vec::from_iter(inputs.iter().flat_map(|input| implied_by_alternatives(&predicates, &input.columns())));
        predicates.extend(implied);
        return join_order::order(inputs, predicates);
    }
    let Join { kind, left, mut right, mut on } = join;
    if kind == JoinKind::Full {
        return optimize(left).join(kind, optimize(right), on).filter(predicates);
    }
    let (left_columns, right_columns) = (left.columns(), right.columns());
    narrow_domains(&mut right, &left_columns, &predicates);
    let mut for_left = take_within(&mut predicates, &left_columns);
    on.extend(implied_constants(&[&for_left[..], &on].concat()).into_iter().filter(|c| c.uses_only(&right_columns)));
    let for_right = take_within(&mut on, &right_columns);
    if kind == JoinKind::Semi {
        for_left.extend(take_within(&mut on, &left_columns));
    }
    push(left, for_left).join(kind, push(right, for_right), on).filter(predicates)
}

/// Spares a correlated subquery, on the `right` of a join, the values of left rows that `predicates` drop. It might
/// fail on them.
///
/// Its domain is a `Reduce` of a copy of the left rows, and is the only place on the right that has their columns.
fn narrow_domains(right: &mut Tree, left: &Columns, predicates: &[Scalar]) {
    let is_of_left =
        |test: &&Scalar| test.uses_any(left) && test.uses_only(left) && !test.is_volatile() && !test.uses_now();
    let predicates = Vec::from_iter(predicates.iter().filter(is_of_left));
    let mut pending = if predicates.is_empty() { Vec::new() } else { vec![right] };
    while let Some(operator) = pending.pop() {
        if matches!(operator, Tree::Top { top, .. } if top.barrier.is_some()) {
            continue;
        }
        if !matches!(operator, Tree::Reduce { input, .. } if !input.columns().is_disjoint(left)) {
            pending.extend(operator.inputs_mut());
        } else if let Tree::Reduce { input, .. } = operator {
            let columns = input.columns();
            let own = predicates.iter().filter(|test| test.uses_only(&columns)).copied().cloned().collect();
            **input = std::mem::replace(&mut **input, Tree::unit()).filter(own);
        }
    }
}

/// Takes nested inner joins apart, so that they can be put together in another order.
fn flatten(tree: Tree, inputs: &mut Vec<Tree>, predicates: &mut Vec<Scalar>) {
    match tree {
        Tree::Filter { input, predicates: own } if !own.iter().any(Scalar::is_volatile) => {
            predicates.splice(..0, own);
            flatten(*input, inputs, predicates);
        }
        Tree::Join(mut join) => {
            strengthen(&mut join, predicates);
            if join.kind != JoinKind::Inner {
                return inputs.push(Tree::Join(join));
            }
            predicates.splice(..0, join.on);
            narrow_domains(&mut join.right, &join.left.columns(), predicates);
            flatten(join.left, inputs, predicates);
            flatten(join.right, inputs, predicates);
        }
        other => inputs.push(other),
    }
}

/// What each `OR` that spans several inputs asks of the one that has `columns`, if all its alternatives ask something.
fn implied_by_alternatives(predicates: &[Scalar], columns: &Columns) -> Vec<Scalar> {
    let is_own =
        |test: &Scalar| test.uses_any(columns) && test.uses_only(columns) && !test.can_fail() && !test.uses_now();
    let implied = |predicate: &Scalar| {
        let (Op::Or, alternatives) = predicate.as_call().filter(|_| !predicate.uses_only(columns))? else {
            return None;
        };
        Some(build::or(alternatives.iter().map(|each| build::and(each.conjuncts().into_iter().filter(is_own)))))
    };
    predicates.iter().filter_map(implied).flat_map(|implied| implied.conjuncts()).collect()
}

/// From `a = b` and `a = 1` follows `b = 1`, which may be a lookup.
fn implied_constants(predicates: &[Scalar]) -> Vec<Scalar> {
    let equalities = predicates.iter().flat_map(Scalar::comparisons);
    let equalities: Vec<_> = equalities.filter(|&(a, op, _)| op == Operator::Eq && a.as_column().is_some()).collect();
    let mut known: Vec<_> =
        equalities.iter().filter(|(.., b)| b.as_literal().is_some()).map(|&(a, _, b)| (a, b)).collect();
    let (stated, mut visited) = (known.len(), 0);
    while let Some(&(column, value)) = known.get(visited) {
        for &(a, _, b) in &equalities {
            if a == column && b.as_column().is_some() && !known.contains(&(b, value)) {
                known.push((b, value));
            }
        }
        visited += 1;
    }
    known[stated..].iter().map(|&(column, value)| build::test(column.clone(), Operator::Eq, value.clone())).collect()
}
