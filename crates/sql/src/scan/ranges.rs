//! Finds the range of keys that a scan's filter allows, and whether its summary needs only the first rows in key order.
//!
//! An owner can then list the few keys that matter, and look them up. The scan still applies its whole filter and summary, so a
//! range that is too wide is never wrong.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use datafusion::logical_expr::Operator;
use trace::{KeyRange, Updates};

use super::keys::{access_paths, key_positions};
use super::summary::{Partial, Summary};
use super::{Request, Scan};
use crate::budget::Planning;
use crate::scalar::{Op, Scalar, build};
use crate::{Catalog, Kind, Layout, Relation, Result};

/// The keys that a scan needs.
#[derive(Debug)]
pub struct KeysNeeded {
    pub range: KeyRange,
    /// If there are any, only these parts of `range` are needed.
    pub pages: Vec<Page>,
    /// How many of the key's leading columns the filter fixes, and at how many ends it bounds the next.
    fixed_columns: usize,
    bounded_ends: usize,
}

/// The keys from one end of a range, until they have enough rows that [pass](Scan::count_passing).
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Page {
    pub is_descending: bool,
    pub rows: usize,
    /// If this is set, so are all keys that share so many leading columns with the last of those.
    pub tied_columns: Option<usize>,
}

/// An arrangement's key, as the expressions of a scan know it.
struct Key<'a> {
    relation: &'a Relation,
    layout: &'a Layout,
}

impl Key<'_> {
    /// The column of the key that `scalar` is, and that is stored in its order.
    fn position(&self, scalar: &Scalar) -> Option<usize> {
        let column = scalar.sort_keyed().unwrap_or(scalar).as_column()?;
        let is_in_order = match scalar.sort_keyed() {
            Some(_) => self.layout.sort_keyed.contains(&column.id),
            None => !build::needs_sort_key(&column.data_type) && !column.data_type.is_floating(),
        };
        self.layout.key.iter().position(|&key| key == column.id).filter(|_| is_in_order)
    }

    /// The value of a literal that is compared with the key's column at `position`.
    fn bound(&self, column: &Scalar, literal: &Scalar, position: usize) -> Option<ArrayRef> {
        let value = literal.as_literal().filter(|it| !it.is_null() && self.position(column) == Some(position))?;
        value.to_array().ok().filter(|value| *value.data_type() == column.data_type().arrow())
    }

    /// How `test` compares the key's column at `position` with a value.
    fn comparison(&self, test: &Scalar, position: usize) -> Option<(Operator, ArrayRef)> {
        let mut comparisons = test.comparisons().into_iter();
        comparisons.find_map(|(column, operator, literal)| Some((operator, self.bound(column, literal, position)?)))
    }

    fn fixed_by(&self, tests: &[Scalar], position: usize) -> Option<ArrayRef> {
        let mut comparisons = tests.iter().filter_map(|test| self.comparison(test, position));
        comparisons.find(|(operator, _)| *operator == Operator::Eq).map(|(_, value)| value)
    }

    /// A range with every key that starts with `prefix`, and that has a row which passes all `tests`.
    fn range_of_all(&self, tests: &[Scalar], prefix: &[ArrayRef]) -> Result<KeyRange> {
        let mut range = match self.fixed_by(tests, prefix.len()) {
            Some(value) => self.range_of_all(tests, &[prefix, &[value]].concat())?,
            None => KeyRange::ALL,
        };
        for test in tests {
            range = range.intersection(self.range_of(test, prefix)?);
        }
        Ok(range)
    }

    /// The same for one test. A comparison of rows is an `OR` of `AND`s.
    fn range_of(&self, test: &Scalar, prefix: &[ArrayRef]) -> Result<KeyRange> {
        let at = |value: ArrayRef| starting_with(&[prefix, &[value]].concat());
        let hull = |ranges: Result<Vec<KeyRange>>| Ok(ranges?.into_iter().reduce(KeyRange::hull));
        let range: Result<_> = match (test.as_call(), self.comparison(test, prefix.len())) {
            (_, Some((operator, value))) => Ok(match operator {
                Operator::Eq => Some(at(value)?),
                Operator::Lt | Operator::LtEq => Some(at(value)?.up_to(operator == Operator::LtEq)),
                Operator::Gt | Operator::GtEq => Some(at(value)?.onward(operator == Operator::GtEq)),
                _ => None,
            }),
            (Some((Op::And, _)), _) => self.range_of_all(&test.conjuncts(), prefix).map(Some),
            (Some((Op::Or, tests)), _) => hull(tests.iter().map(|test| self.range_of(test, prefix)).collect()),
            _ => Ok(None),
        };
        Ok(starting_with(prefix)?.intersection(range?.unwrap_or(KeyRange::ALL)))
    }

    /// The page that has the first `rows` in `order`, among keys that share `fixed` columns. The next may be known `not_null`.
    fn page(&self, order: &[(&Scalar, bool, bool)], rows: usize, fixed: usize, not_null: bool) -> Option<Page> {
        let order = Vec::from_iter(order.iter().filter(|(key, ..)| self.position(key).is_none_or(|at| at >= fixed)));
        let is_descending = order.first().is_some_and(|(_, descending, _)| *descending);
        let follows_key = |&(&&(key, descending, nulls_first), at): &(&&(&Scalar, bool, bool), usize)| {
            let has_nulls =
                || self.relation.schema.field(self.layout.key[at]).is_nullable() && !(not_null && at == fixed);
            self.position(key) == Some(at) && descending == is_descending && (nulls_first == descending || !has_nulls())
        };
        let followed = order.iter().zip(fixed..).take_while(follows_key).count();
        let tied_columns = (followed < order.len()).then_some(fixed + followed);
        (followed > 0 || order.is_empty()).then_some(Page { is_descending, rows, tied_columns })
    }
}

fn starting_with(values: &[ArrayRef]) -> Result<KeyRange> {
    KeyRange::starting_with(values).map_err(crate::Error::internal)
}

impl Request {
    /// `None` if it needs all the keys of `way`, for all that their order tells.
    fn keys_needed(&self, way: &Relation) -> Result<Option<KeysNeeded>> {
        // An index on an expression stores nothing.
        let Some(layout) = &way.layout else { return Ok(None) };
        // A relation that has no key of its own is arranged by whole rows. To list those would double it.
        let has_key = matches!(way.kind, Kind::UpsertTable | Kind::Index { .. }) || layout.key.len() < layout.width;
        if !has_key || layout.key.is_empty() || !key_positions(layout).eq(0..layout.key.len()) {
            return Ok(None);
        }
        let (key, tests) = (Key { relation: way, layout }, self.filter.conjuncts());
        let prefix = Vec::from_iter((0..layout.key.len()).map_while(|position| key.fixed_by(&tests, position)));
        let (under_prefix, fixed_columns) = (starting_with(&prefix)?, prefix.len());
        let mut range = key.range_of_all(&tests, &[])?;
        let bounded_ends = range.ends_within(&under_prefix);
        let next = layout.key.get(fixed_columns);
        let mut not_null = self.filter.proves_non_null().iter().any(|column| Some(&column.id) == next);
        let output = |position: usize| &self.outputs[position].1;
        let pages = match &self.summary {
            Some(Summary::Top { order, limit }) => {
                let order = Vec::from_iter(order.iter().map(|&(at, down, nulls)| (output(at), down, nulls)));
                Vec::from_iter(key.page(&order, *limit, fixed_columns, not_null))
            }
            Some(Summary::Groups { partials, only_extremes: true, .. }) => {
                let end = |partial: &Partial| match *partial {
                    Partial::Min(at) => Some((output(at), false, false)),
                    Partial::Max(at) => Some((output(at), true, true)),
                    Partial::Count(_) | Partial::Sum(_) => None,
                };
                let page = |end: (&Scalar, _, _)| {
                    key.page(&[end], 1, fixed_columns, true).filter(|_| key.position(end.0) == Some(fixed_columns))
                };
                let pages: Option<Vec<_>> = partials.iter().filter_map(end).map(page).collect();
                not_null |= pages.is_some();
                pages.unwrap_or_default()
            }
            _ => Vec::new(),
        };
        if not_null {
            range = range.intersection(under_prefix.without_nulls());
        }
        let is_narrowed = fixed_columns + bounded_ends + pages.len() > 0;
        Ok(is_narrowed.then_some(KeysNeeded { range, pages, fixed_columns, bounded_ends }))
    }
}

impl Scan {
    /// The same scan of the contents at one time, through the index whose order narrows it most, if any does more than its relation's.
    pub(crate) fn through_best_order(self, catalog: &Catalog) -> Result<Self> {
        if self.keys.is_some() {
            return Ok(self);
        }
        let mut best = None;
        for way in access_paths(catalog, &self.relation) {
            let Some(needed) = self.request.keys_needed(way)? else { continue };
            let worth = (needed.fixed_columns, needed.bounded_ends == 2, !needed.pages.is_empty(), needed.bounded_ends);
            if best.as_ref().is_none_or(|(most, _)| worth > *most) {
                best = Some((worth, way.clone()));
            }
        }
        match best.filter(|(_, way)| way.id != self.through.id) {
            Some((_, way)) => Self::compile(Request { through: way.id, ..self.request }, self.relation, way),
            None => Ok(self),
        }
    }

    /// `None` if it is a lookup already, or if the order of keys is of no use to it.
    pub fn keys_needed(&self) -> Result<Option<KeysNeeded>> {
        if self.keys.is_some() || self.request.filter.is_volatile() {
            return Ok(None);
        }
        Planning::Statement.run(|| self.request.keys_needed(&self.through))
    }

    /// How many distinct rows of `updates`, which have [`Self::columns`], are there and pass the filter.
    pub fn count_passing(&self, updates: &Updates) -> Result<usize> {
        let rows = self.select(updates)?;
        let counts = rows.column(rows.num_columns() - 1).as_primitive::<Int64Type>();
        Ok(counts.values().iter().filter(|&&count| count > 0).count())
    }

    /// Whether only rows whose count is negative can pass.
    pub fn wants_only_negative(&self) -> bool {
        self.request.filter.conjuncts().first() == Some(&self.count_is_negative())
    }

    /// A lookup of `keys`, which are distinct, and are all that this node has of [`Self::keys_needed`].
    pub fn with_keys(self, keys: Vec<ArrayRef>) -> Self {
        Self { keys: Some(keys), ..self }
    }

    /// Like [`Self::whole_rows`], for one who will replace or delete up to `written` of them. Of a page it gives only so many more.
    pub fn rows_under_writes(&self, written: usize) -> Result<Arc<Self>> {
        let whole = self.whole_rows()?;
        let tests = self.request.filter.conjuncts();
        let filters_alike = tests.iter().all(|test| !test.can_fail());
        let needed = self.keys_needed()?.filter(|_| filters_alike && self.relation.kind == Kind::UpsertTable);
        let column = |at: usize| Some(self.request.outputs[at].1.as_column()?.id);
        let first = match (&self.request.summary, needed.as_ref().map(|it| &it.pages[..])) {
            (Some(Summary::Top { order, .. }), Some([page])) => {
                let order = order.iter().map(|&(at, descending, nulls)| Some((column(at)?, descending, nulls)));
                order.collect::<Option<Vec<_>>>().map(|order| (order, page.rows))
            }
            // NULLs come last, as they count for nothing.
            (Some(Summary::Groups { .. }), Some([page])) => {
                let next = needed.as_ref().map(|it| self.layout.key[it.fixed_columns]);
                next.filter(|it| !self.layout.sort_keyed.contains(it))
                    .map(|it| (vec![(it, page.is_descending, false)], 1))
            }
            _ => None,
        };
        Ok(Arc::new(match first {
            Some((order, rows)) => whole.summarized(Summary::Top { order, limit: rows + written })?,
            None => whole,
        }))
    }

    /// For `EXPLAIN`.
    pub(crate) fn describe_range(&self) -> Option<String> {
        let what = match self.keys_needed().ok()??.pages[..] {
            [] => "Range of keys".to_owned(),
            [Page { is_descending, rows, .. }] => {
                format!("{} {rows} row(s) by key", if is_descending { "Last" } else { "First" })
            }
            _ => "First and last row by key".to_owned(),
        };
        Some(format!("{what} in {}", self.through.name))
    }
}
