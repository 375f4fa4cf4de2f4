//! Finds the keys that a filter fixes. No row under any other key can pass it.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;

use crate::kernel::value_bytes;
use crate::scalar::{Column, Op, Scalar};
use crate::{Catalog, Kind, Layout, Relation};

/// With more keys than this, a scan reads everything.
const MAX_KEYS: usize = 100_000;
/// So too if they would take more than this. A few long values can be combined into many keys.
const MAX_KEYS_BYTES: usize = 16 << 20;

/// What gives a relation's `columns` their positions for ids, as [`candidates`] needs them.
pub fn by_position(columns: &[Column]) -> BTreeMap<Column, Scalar> {
    let position = |(index, column): (usize, &Column)| (column.clone(), Column::at(index, &column.data_type).scalar());
    columns.iter().enumerate().map(position).collect()
}

/// The relation itself, and then each index through which it can be read.
pub fn access_paths<'a>(catalog: &'a Catalog, relation: &'a Arc<Relation>) -> impl Iterator<Item = &'a Arc<Relation>> {
    let indexes = catalog.relations().filter(|index| index.kind == Kind::Index { on: relation.id });
    [relation].into_iter().chain(indexes.filter(|index| !index.id.is_provisional()))
}

/// An arrangement's column and some given values, if `test` is true just where the column equals one of them.
pub fn candidates<'a>(
    test: &'a Scalar,
    layout: &Layout,
    is_given: fn(&Scalar) -> bool,
) -> Option<(usize, Vec<&'a Scalar>)> {
    let (column, values) = match test.as_call()? {
        (Op::In, [value, list @ ..]) => (value, list),
        (Op::Or, [first, others @ ..]) => {
            return others.iter().try_fold(candidates(first, layout, is_given)?, |(column, mut values), other| {
                values.extend(candidates(other, layout, is_given).filter(|(other, _)| *other == column)?.1);
                Some((column, values))
            });
        }
        _ => {
            let equates = |&(_, operator, value): &(_, _, &Scalar)| operator == Operator::Eq && is_given(value);
            let (column, _, value) = test.comparisons().into_iter().find(equates)?;
            (column, std::slice::from_ref(value))
        }
    };
    let position = match column.sort_keyed() {
        Some(Scalar::Column(column)) if layout.sort_keyed.contains(&column.id) => {
            layout.key.iter().position(|&key| key == column.id)?
        }
        _ => *layout.columns.get(column.as_column()?.id)?,
    };
    Some((position, values.iter().collect()))
}

/// An arrangement's column, and the only values of it for which `test` is true. There is at least one, and none is NULL.
pub fn allowed(test: &Scalar, layout: &Layout) -> Option<(usize, Vec<ScalarValue>)> {
    let (position, values) = candidates(test, layout, |value| value.as_literal().is_some())?;
    let values = values.into_iter().filter_map(Scalar::as_literal).filter(|value| !value.is_null());
    Some((position, Vec::from_iter(values.cloned()))).filter(|(_, values)| !values.is_empty())
}

/// The positions by which [`candidates`] names the columns of the key.
pub fn key_positions(layout: &Layout) -> impl Iterator<Item = usize> {
    let position = |(index, column): (usize, &usize)| {
        if layout.sort_keyed.contains(column) { index } else { layout.columns[*column] }
    };
    layout.key.iter().enumerate().map(position)
}

/// Every combination of the values that `filter` allows in the columns of the key, if it limits all of them.
pub fn keys(filter: &Scalar, layout: &Layout) -> Option<Vec<ArrayRef>> {
    combinations(&limits(filter, layout), &Vec::from_iter(key_positions(layout)))
}

/// What is [`allowed`] by each conjunct of `filter` that limits a column.
pub fn limits(filter: &Scalar, layout: &Layout) -> Vec<(usize, Vec<ScalarValue>)> {
    filter.conjuncts().iter().filter_map(|conjunct| allowed(conjunct, layout)).collect()
}

/// Every combination of the values that `limits` allow in some of an arrangement's `columns`, if they limit all of them.
pub fn combinations(limits: &[(usize, Vec<ScalarValue>)], columns: &[usize]) -> Option<Vec<ArrayRef>> {
    let choice = |position| {
        let lists = limits.iter().filter(|(limited, _)| limited == position).map(|(_, values)| values);
        lists.min_by_key(|values| values.len()).map(Vec::from_iter)
    };
    product(columns.iter().map(choice).collect::<Option<_>>()?, MAX_KEYS)
}

/// The distinct keys that have one of `choices` in each column, unless they are too many. No choice is empty.
pub fn product(mut choices: Vec<Vec<&ScalarValue>>, max_keys: usize) -> Option<Vec<ArrayRef>> {
    for values in choices.iter_mut().filter(|values| values.len() > 1) {
        let mut seen = std::collections::HashSet::new();
        values.retain(|&value| seen.insert(value));
    }
    let count = choices.iter().try_fold(1, |count: usize, values| count.checked_mul(values.len()));
    let longest = |values: &Vec<&ScalarValue>| values.iter().map(|value| value_bytes(value)).max();
    let key_bytes: usize = choices.iter().filter_map(longest).sum();
    let count = count.filter(|&count| count == 1 || count.saturating_mul(key_bytes) <= MAX_KEYS_BYTES);
    let (count, mut stride) = (count.filter(|&count| count <= max_keys && !choices.is_empty())?, 1);
    let column = |values: Vec<&ScalarValue>| {
        let column = ScalarValue::iter_to_array((0..count).map(|row| values[row / stride % values.len()].clone()));
        stride *= values.len();
        column.ok()
    };
    choices.into_iter().map(column).collect()
}
