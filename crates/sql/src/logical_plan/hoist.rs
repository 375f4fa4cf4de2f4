//! Takes fields out of a document before its row is repeated for each of its items, and not afterwards.
//!
//! Otherwise each item would carry a copy of the document, and a row's size would grow with the square of its own. Only
//! what can't fail is moved, so a row with no items still causes no error.

use std::cell::RefCell;

use repr::SqlType;

use super::{Ids, Join, JoinKind, Tree};
use crate::scalar::{Column, Columns, Scalar};

impl Tree {
    /// `None` if there is nothing to move.
    pub fn with_fields_before_unnests(&self, ids: &mut Ids) -> Option<Self> {
        if !has_unnest(self) {
            return None;
        }
        let (mut tree, used) = (self.clone(), ids.used());
        hoist(&mut tree, ids);
        (ids.used() > used).then_some(tree)
    }
}

fn has_unnest(tree: &Tree) -> bool {
    tree.operators().iter().any(|operator| matches!(operator, Tree::Unnest { .. }))
}

fn hoist(tree: &mut Tree, ids: &mut Ids) {
    tree.inputs_mut().into_iter().for_each(|input| hoist(input, ids));
    let scalars = Vec::from_iter(tree.scalars().into_iter().cloned());
    let below = RefCell::new((tree.inputs_mut(), ids));
    let moved = |part: &Scalar| {
        let (inputs, ids) = &mut *below.borrow_mut();
        let used = is_movable(part).then(|| part.columns()).filter(|used| used.iter().any(is_document))?;
        inputs.iter_mut().find_map(|input| compute_early(input, part, &used, ids)).map(|column| column.scalar())
    };
    let rewritten = Vec::from_iter(scalars.iter().map(|scalar| scalar.rewrite(&moved)));
    tree.scalars_mut().into_iter().zip(rewritten).for_each(|(old, new)| *old = new);
}

fn is_movable(part: &Scalar) -> bool {
    part.as_call().is_some() && !part.can_fail() && !part.uses_now() && !matches!(part.data_type(), SqlType::Foreign(_))
}

pub(super) fn is_document(column: &Column) -> bool {
    matches!(column.data_type, SqlType::Json | SqlType::Jsonb | SqlType::Array(_))
}

/// A column of `tree` with the `value` of the columns `used`, computed before those would first be repeated for items.
fn compute_early(tree: &mut Tree, value: &Scalar, used: &Columns, ids: &mut Ids) -> Option<Column> {
    let input = match tree {
        Tree::Map { input, .. } | Tree::Filter { input, .. } => return compute_early(input, value, used, ids),
        Tree::Join(join) if join.kind != JoinKind::Full => {
            let (side, other) = match &mut **join {
                Join { left, right, .. } if used.is_subset(&left.columns()) => (left, right),
                Join { kind: JoinKind::Inner, left, right, .. } if used.is_subset(&right.columns()) => (right, left),
                _ => return None,
            };
            if !has_unnest(other) {
                return compute_early(side, value, used, ids);
            }
            side
        }
        Tree::Unnest { input, .. } if used.is_subset(&input.columns()) => &mut **input,
        _ => return None,
    };
    if let Some(column) = compute_early(input, value, used, ids) {
        return Some(column);
    }
    if !matches!(&*input, Tree::Map { computed, .. } if computed.iter().all(|(column, _)| !used.contains(column))) {
        *input = Tree::Map { input: Box::new(std::mem::replace(input, Tree::unit())), computed: Vec::new() };
    }
    let Tree::Map { computed, .. } = input else { return None };
    let known = computed.iter().find(|(_, known)| known == value).map(|(column, _)| column.clone());
    known.or_else(|| {
        let column = ids.column("field", value.data_type());
        computed.push((column.clone(), value.clone()));
        Some(column)
    })
}
