//! Every kind of join, from the inner join of two arrangements.
//!
//! A semijoin is an inner join with the distinct keys of its right side. An antijoin is its left side less the
//! semijoin. An outer join is the inner join, with the antijoin padded by NULLs.

use dataflow::{Flow, Reducer};
use datafusion::common::ScalarValue;
use repr::SqlType;

use super::rows::Rows;
use super::sharing::known_order;
use super::threshold::inequality;
use super::{Maintainer, constant};
use crate::logical_plan::{Join, JoinKey, JoinKind, Tree, with_used};
use crate::scalar::{Column, Columns, Scalar, build};
use crate::{Error, Result};

/// Over how many keys rows are spread that are all joined to one row.
const SPREAD: i32 = 64;
/// A cross join with at most so many literal rows stores nothing.
const MAX_COPIES: usize = 64;

/// What pairs the rows of two sides.
pub struct Condition {
    pub keys: Vec<JoinKey>,
    pub rest: Vec<Scalar>,
}

impl Condition {
    fn swapped(&self) -> Self {
        let swap = |key: &JoinKey| JoinKey { left: key.right.clone(), right: key.left.clone(), ..*key };
        Self { keys: self.keys.iter().map(swap).collect(), rest: self.rest.clone() }
    }
}

impl Maintainer<'_> {
    pub(super) fn join(&mut self, join: &Join, needed: &Columns) -> Result<Rows> {
        let (left_columns, right_columns) = (join.left.columns(), join.right.columns());
        let (keys, rest) = JoinKey::split(&join.on, &left_columns, &right_columns);
        let (mut condition, used) = (Condition { keys, rest }, with_used(needed, &join.on));
        for (many, few) in [(&join.left, &join.right), (&join.right, &join.left)] {
            if let Tree::Rows { columns, rows } = few
                && (join.kind == JoinKind::Inner && condition.keys.is_empty() && rows.len() <= MAX_COPIES)
            {
                let many = self.lower(many, &(&used & &many.columns()))?;
                return self.filter(copies(&many, columns, rows, &used)?, &join.on, needed);
            }
        }
        let left = self.lower(&join.left, &(&used & &left_columns))?;
        let right = self.lower(&join.right, &(&used & &right_columns))?;
        let mut outputs = left.among(needed);
        let key = left.key_among(&outputs).filter(|key| !key.is_empty() && join.kind != JoinKind::Full);
        let flows = match &join.kind {
            JoinKind::Inner => return self.inner(left, right, &condition, needed),
            JoinKind::Semi => return self.matched(left, &right, &condition, needed),
            JoinKind::Anti => {
                let all = self.arrange_all(left, &right, &mut condition, needed)?;
                let matched = self.matched(all.clone(), &right, &condition, needed)?;
                difference(&all, &matched, &scalars(&outputs))?
            }
            JoinKind::Mark(mark) => {
                let all = self.arrange_all(left, &right, &mut condition, needed)?;
                let matched = self.matched(all.clone(), &right, &condition, needed)?;
                let marked = |found| [scalars(&outputs), vec![build::boolean(found)]].concat();
                let flows = [difference(&all, &matched, &marked(false))?, vec![matched.flow(&marked(true))?]].concat();
                outputs.push(mark.clone());
                flows
            }
            JoinKind::Left | JoinKind::Full => {
                outputs.extend(right.among(needed));
                let all = self.arrange_all(left, &right, &mut condition, needed)?;
                let matched = self.matched(all.clone(), &right, &condition, needed)?;
                let mut flows = difference(&all, &matched, &padded(&outputs, &left_columns))?;
                let mut right = right;
                if join.kind == JoinKind::Full {
                    let mut swapped = condition.swapped();
                    right = self.arrange_all(right, &all, &mut swapped, needed)?;
                    let matched = self.matched(right.clone(), &all, &swapped, needed)?;
                    flows.extend(difference(&right, &matched, &padded(&outputs, &right_columns))?);
                    condition = swapped.swapped();
                }
                flows.push(self.inner(all, right, &condition, needed)?.flow_of(&outputs)?);
                flows
            }
        };
        Ok(Rows { key, ..Rows::of(Flow::union(flows)?, &outputs) })
    }

    /// Arranges all of `left`, matched or not, so that whatever computes it runs once and it is stored once. The keys of
    /// `condition` are changed to name the arrangement's.
    fn arrange_all(&mut self, left: Rows, right: &Rows, condition: &mut Condition, needed: &Columns) -> Result<Rows> {
        if condition.keys.is_empty() {
            return Ok(left);
        }
        condition.keys = in_known_order(&left, right, &condition.keys);
        let (keys, _) = sides(&condition.keys);
        let columns = Vec::from_iter(keys.iter().map(|key| self.scratch(&key.data_type())));
        condition.keys.iter_mut().zip(&columns).for_each(|(key, column)| key.left = column.scalar());
        Ok(self.arrange(&left, &keys, &with_used(needed, &condition.rest), false)?.naming(columns.iter().zip(0..)))
    }

    /// The rows of `left` that have a match, each as often as `left` has it.
    fn matched(&mut self, left: Rows, right: &Rows, condition: &Condition, needed: &Columns) -> Result<Rows> {
        let left_columns: Columns = left.defined.keys().cloned().collect();
        let right_keys = Vec::from_iter(condition.keys.iter().map(|key| key.right.clone()));
        if right.is_unique_on(&right_keys) {
            return self.inner(left, right.clone(), condition, needed);
        }
        if condition.rest.iter().all(|test| test.uses_only(&left_columns)) {
            let present =
                Vec::from_iter(condition.keys.iter().filter(|key| !key.nulls_match).map(|key| key.right.clone()));
            let (found, columns) = self.distinct(&without_nulls(right.clone(), &present), &right_keys)?;
            // No NULL is left on the right, unless it should match.
            let key = |(key, column): (&JoinKey, Column)| JoinKey {
                right: column.scalar(),
                nulls_match: true,
                ..key.clone()
            };
            let keys = condition.keys.iter().zip(columns).map(key).collect();
            return self.inner(left, found, &Condition { keys, rest: condition.rest.clone() }, needed);
        }
        // Whether a row has a match depends on all of its columns that the condition uses.
        let used = with_used(&Columns::new(), condition.keys.iter().map(|key| &key.left).chain(&condition.rest));
        let deciding = left.among(&used);
        let asking = self.each_positive(&left, &(&used | needed))?;
        let pairs = self.inner(asking, right.clone(), condition, &deciding.iter().cloned().collect())?;
        let (found, columns) = self.distinct(&pairs, &scalars(&deciding))?;
        let key =
            |(own, found): (&Column, Column)| JoinKey { left: own.scalar(), right: found.scalar(), nulls_match: true };
        self.inner(
            left,
            found,
            &Condition { keys: deciding.iter().zip(columns).map(key).collect(), rest: Vec::new() },
            needed,
        )
    }

    /// `rows` without signs, so that none takes a match from another that differs in `needed`. Nothing is computed early.
    fn each_positive(&mut self, rows: &Rows, needed: &Columns) -> Result<Rows> {
        if rows.unique {
            return Ok(rows.clone());
        }
        let read: Columns = rows.among(needed).iter().flat_map(|column| rows.defined[column].columns()).collect();
        let positions = Vec::from_iter(read.iter().map(|column| column.id));
        let names = Vec::from_iter(read.iter().map(|column| self.scratch(&column.data_type)));
        let unsigned = self.without_signs(&rows.clone().naming(names.iter().zip(positions.iter().copied())), &names)?;
        let unfiltered = Rows { filters: Vec::new(), ..rows.clone() };
        Ok(unfiltered.moved_to(unsigned, |position| positions.iter().position(|&kept| kept == position)))
    }

    /// The distinct values of `keys`, under columns that no query has.
    pub(super) fn distinct(&mut self, rows: &Rows, keys: &[Scalar]) -> Result<(Rows, Vec<Column>)> {
        let id = self.plan.derive(rows.flow(keys)?, keys.len(), Some(Reducer::Distinct))?;
        let columns: Vec<_> = keys.iter().map(|key| self.scratch(&key.data_type())).collect();
        Ok((Rows::stored(self.plan, id)?.naming(columns.iter().zip(0..)), columns))
    }

    /// A column that no query has.
    pub(super) fn scratch(&mut self, data_type: &SqlType) -> Column {
        self.ids.column("", data_type.clone())
    }

    pub(super) fn inner(&mut self, left: Rows, right: Rows, condition: &Condition, needed: &Columns) -> Result<Rows> {
        let mut rest = condition.rest.clone();
        let mut own_tests = |side: Rows| {
            let columns = side.defined.keys().cloned().collect();
            side.filter(&Vec::from_iter(rest.extract_if(.., |test| test.uses_only(&columns) && !test.uses_now())))
        };
        let (left, right) = (own_tests(left), own_tests(right));
        let across = Condition { keys: condition.keys.clone(), rest: rest.clone() };
        for (many, groups, condition) in [(&left, &right, &across), (&right, &left, &across.swapped())] {
            if let Some(passing) = self.against_threshold(many, groups, condition, needed)? {
                return Ok(passing);
            }
        }
        let carried = with_used(needed, &rest);
        let (left_keys, right_keys) = sides(&condition.keys);
        let is_many_to_many = !left.is_unique_on(&left_keys) && !right.is_unique_on(&right_keys);
        let pairs = match (&condition.keys[..], left.is_single(), right.is_single()) {
            ([], false, true) => self.with_single(&left, &right, &carried)?,
            ([], true, false) => self.with_single(&right, &left, &carried)?,
            (_, false, false)
                if is_many_to_many && let Some(near) = self.within_range(&left, &right, &across, &carried)? =>
            {
                near
            }
            (keys, ..) => {
                let is_ordered = || rest.iter().any(|test| inequality(test, &left, &right).is_some());
                self.meets_all_pairs |= is_many_to_many && (keys.is_empty() || is_ordered());
                self.equijoin(left, right, keys, &carried)?
            }
        };
        self.filter(pairs, &rest, needed)
    }

    pub(super) fn equijoin(&mut self, left: Rows, right: Rows, keys: &[JoinKey], needed: &Columns) -> Result<Rows> {
        let keys = in_known_order(&left, &right, keys);
        // Arrangements pair NULL with NULL. One side must be rid of them before the join, or they all meet.
        let nullable =
            |rows: &Rows, key: &Scalar| Rows { filters: Vec::new(), ..rows.clone() }.is_nullable(&rows.resolve(key));
        let unmatched =
            keys.iter().filter(|key| !key.nulls_match && nullable(&left, &key.left) && nullable(&right, &key.right));
        let (left_present, right_present) = sides(&Vec::from_iter(unmatched.cloned()));
        let (left, right) = (without_nulls(left, &left_present), without_nulls(right, &right_present));
        let (left_keys, right_keys) = sides(&keys);
        let left = self.arrange(&left, &left_keys, needed, false)?;
        let must_filter = !right_present.is_empty() && !left.filters.is_empty() && !left.unique && !right.unique;
        let right = self.arrange(&right, &right_keys, needed, must_filter)?;
        self.pair(&left, &right, keys.len())
    }

    /// Joins two arrangements that have `keys` key columns each.
    fn pair(&self, left: &Rows, right: &Rows, keys: usize) -> Result<Rows> {
        let (first, second) = left.stored.zip(right.stored).ok_or_else(|| Error::internal("a join of flows"))?;
        let joined = Rows::of(self.plan.join(first, second)?, []);
        let joined = Rows {
            key: Some((0..keys).collect()),
            unique: left.unique && right.unique,
            aggregated: left.aggregated && right.aggregated,
            ..joined
        };
        let after_left = |position| Some(if position < keys { position } else { position - keys + left.width() });
        Ok(right.moved_to(left.moved_to(joined, Some), after_left))
    }

    /// Pairs `many` rows with a `single` one. With no key they would all be on one worker, so it is copied instead.
    fn with_single(&mut self, many: &Rows, single: &Rows, needed: &Columns) -> Result<Rows> {
        let (bucket, copy) = (self.scratch(&SqlType::Int32), self.scratch(&SqlType::Int32));
        let numbers = Vec::from_iter((0..SPREAD).map(|number| vec![ScalarValue::from(number)]));
        let numbers = Rows::of(constant(std::slice::from_ref(&copy), &numbers)?, [&copy]);
        let copies = self.equijoin(single.clone(), numbers, &[], &with_used(needed, [&copy.scalar()]))?;
        let columns = many.among(needed);
        let spread = many.flow_of(&columns)?.bucket((0..columns.len()).collect(), SPREAD.unsigned_abs())?;
        let spread = Rows::of(spread, columns.iter().chain([&bucket]));
        let key = JoinKey { left: bucket.scalar(), right: copy.scalar(), nulls_match: true };
        let pairs = self.equijoin(spread, copies, &[key], needed)?;
        let key = many.key_among(&columns).and_then(|key| {
            key.into_iter().map(|index| Some(pairs.defined[&columns[index]].as_column()?.id)).collect()
        });
        Ok(Rows { key, unique: false, ..pairs })
    }
}

/// `many` once for each of some literal `rows`.
fn copies(many: &Rows, columns: &[Column], rows: &[Vec<ScalarValue>], needed: &Columns) -> Result<Rows> {
    let own = many.among(needed);
    let copy = |row: &Vec<ScalarValue>| {
        many.flow(&Vec::from_iter(scalars(&own).into_iter().chain(row.iter().cloned().map(build::literal))))
    };
    Ok(Rows::of(Flow::union(rows.iter().map(copy).collect::<Result<_>>()?)?, own.iter().chain(columns)))
}

/// `keys` in the order in which one side is arranged already, or else in that of the left side's columns.
fn in_known_order(left: &Rows, right: &Rows, keys: &[JoinKey]) -> Vec<JoinKey> {
    let (left_keys, right_keys) = sides(keys);
    let known = known_order(left, &left_keys).or_else(|| known_order(right, &right_keys));
    let order = known.unwrap_or_else(|| {
        let mut order = Vec::from_iter(0..keys.len());
        order.sort_by_cached_key(|&index| left.resolve(&left_keys[index]).columns());
        order
    });
    order.into_iter().map(|index| keys[index].clone()).collect()
}

fn sides(keys: &[JoinKey]) -> (Vec<Scalar>, Vec<Scalar>) {
    keys.iter().map(|key| (key.left.clone(), key.right.clone())).unzip()
}

fn without_nulls(mut rows: Rows, keys: &[Scalar]) -> Rows {
    for key in keys {
        if rows.is_nullable(&rows.resolve(key)) {
            rows = rows.filter([&build::not(build::is_null(key.clone()))]);
        }
    }
    rows
}

fn difference(all: &Rows, some: &Rows, outputs: &[Scalar]) -> Result<Vec<Flow>> {
    Ok(vec![all.flow(outputs)?, some.flow(outputs)?.negate()])
}

pub fn scalars(columns: &[Column]) -> Vec<Scalar> {
    columns.iter().map(Column::scalar).collect()
}

/// `outputs`, with NULL for those that are not `present`.
fn padded(outputs: &[Column], present: &Columns) -> Vec<Scalar> {
    outputs
        .iter()
        .map(|column| if present.contains(column) { column.scalar() } else { build::null(&column.data_type) })
        .collect()
}
