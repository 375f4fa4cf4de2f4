//! The query of a view with `EMIT ON WINDOW CLOSE`: whether it can be computed a few windows at a time, and how.
//!
//! It can if no operator lets the rows of one window bear on another's. Then a filter on the windows, put where `TUMBLE` or `HOP`
//! makes them, leaves just those windows' rows of the answer, and no other window can make it fail.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::RelationId;

use super::scope::Scope;
use super::{Binder, Bound};
use crate::catalog::{Micros, time_like};
use crate::kernel::{Kernel, MICROS_PER_DAY, Period};
use crate::logical_plan::{JoinKind, Origin, Tree};
use crate::scalar::{Column, Op, Scalar, build};
use crate::types::INTERVAL;
use crate::{Error, Relation, Result, ast};

/// Windows of one `size`, which start at `origin` and at every `slide` before and after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Windows {
    origin: Micros,
    slide: Micros,
    /// A multiple of `slide`.
    size: Micros,
}

impl Windows {
    /// The last end of a window that is not after `time`.
    pub fn last_end(self, time: Micros) -> Micros {
        let since = (i128::from(time) - i128::from(self.origin)).rem_euclid(self.slide.into());
        time.saturating_sub(since as Micros)
    }

    /// An end that parts the windows which end `after` one time and `through` another in halves, if they are several.
    pub fn halfway(self, after: Micros, through: Micros) -> Option<Micros> {
        Some(self.last_end(after.midpoint(through))).filter(|end| *end > after)
    }

    /// The start of the first window that ends after `time`.
    pub fn next_start(self, time: Micros) -> Micros {
        self.last_end(time).saturating_sub(self.size - self.slide)
    }
}

#[derive(Default)]
pub(super) struct Closing {
    /// If it is set, only the windows that lie within it are made.
    span: Option<Range<Micros>>,
    /// The windows of events that have been bound, by the id of their `window_start`.
    found: BTreeMap<usize, (RelationId, Windows)>,
    /// Whether the tree is only to show which rows bear on which, and is never run.
    is_proving: bool,
}

/// The columns that tell which window a row belongs to, each with whether it is the end.
type Edges = BTreeMap<Column, bool>;

impl Binder<'_> {
    /// A watermark's delay, unless it is negative or has no fixed length.
    pub fn delay(&mut self, written: &ast::Expr) -> Result<Option<Micros>> {
        let delay = self.within(Scope::default(), |binder| binder.cell(written))?;
        Ok(match self.implicit(delay, &INTERVAL)? {
            Scalar::Literal(ScalarValue::IntervalMonthDayNano(Some(delay)), _) if delay.months == 0 => {
                let days = i64::from(delay.days).checked_mul(MICROS_PER_DAY);
                days.and_then(|days| days.checked_add(delay.nanoseconds / 1000)).filter(|micros| *micros >= 0)
            }
            _ => None,
        })
    }

    /// The rows that the windows of `view` within `span` have.
    pub fn windows_within(&mut self, view: &Relation, span: Range<Micros>) -> Result<Bound> {
        self.closing.span = Some(span);
        self.compute(view)
    }

    /// `tree` ends with the map that gives rows of this `time` the edges of their windows. `bucket` starts a row's last window.
    pub(super) fn note_windows(&mut self, tree: Tree, time: &Scalar, bucket: &Scalar, size: Micros) -> Tree {
        let Tree::Map { input, computed: edges } = &tree else { return tree };
        let Some(found) = windows_of_events(input, time, bucket, size) else { return tree };
        let [start, end] = [&edges[0].0, &edges[1].0];
        self.closing.found.insert(start.id, found);
        let Some(span) = &self.closing.span else { return tree };
        // Those of the time itself follow from the others, and reach the scan.
        let tests = [
            (time.clone(), Operator::GtEq, span.start),
            (time.clone(), Operator::Lt, span.end),
            (start.scalar(), Operator::GtEq, span.start),
            (end.scalar(), Operator::LtEq, span.end),
        ];
        tree.filter(tests.map(|(value, operator, bound)| build::test(value, operator, time_like(time, bound))).into())
    }

    /// The starts of the windows to make of `rows`, if those are fewer than each row is in. To make all of a row's, and then keep
    /// one, would cost the square of that number over the row's life.
    pub(super) fn few_starts(&self, rows: &Tree, time: &Scalar, bucket: &Scalar, size: Micros) -> Option<Vec<Scalar>> {
        let span = self.closing.span.as_ref()?;
        let (_, windows) = windows_of_events(rows, time, bucket, size)?;
        let first = windows.last_end(span.start - 1).checked_add(windows.slide)?;
        let hops = usize::try_from(size / windows.slide).ok()?;
        let starts = (first..=span.end.checked_sub(size)?).step_by(usize::try_from(windows.slide).ok()?);
        let starts = Vec::from_iter(starts.take(hops).map(|start| time_like(time, start)));
        (1..hops).contains(&starts.len()).then_some(starts)
    }

    /// The table of events whose watermark closes the windows of `query`, and those.
    pub fn windows_to_close(&mut self, query: &ast::Query) -> Result<(RelationId, Windows)> {
        self.closing.is_proving = true;
        let Bound { tree, .. } = self.query(query)?;
        if tree.all_scalars().any(|scalar| scalar.uses_now() || scalar.is_volatile()) {
            return Err(cannot_close("it uses a value that changes, such as now() or random()"));
        }
        // Such a view changes as events come and expire, or as its own windows close, so a window would get any part of it.
        for view in relations_in(&tree).filter(|it| !it.is_table()) {
            if self.catalog.with_all_inputs([view]).values().any(|input| input.watermark.is_some()) {
                return Err(cannot_close(&format!("it reads \"{}\", which is made from events", view.name))
                    .with_hint("Put that query in this one, or join the two in an ordinary view."));
            }
        }
        let mut all = self.closing.found.values();
        let Some(first) = all.next().filter(|_| !self.edges(&tree).is_ok_and(|edges| edges.is_empty())) else {
            return Err(cannot_close("it has no TUMBLE or HOP over the column of a table's WATERMARK"));
        };
        if all.any(|other| other != first) {
            return Err(cannot_close("it has windows of several tables, or of several sizes"));
        }
        one_window(self.edges(&tree)?).map(|_| *first)
    }

    /// Whether any join that gives each row of `left` some of `right` may stand for another, since none could mix windows.
    pub(super) fn any_join_proves(&self, left: &Tree, right: &Tree) -> bool {
        self.closing.is_proving && !has_events(right) && self.edges(left).is_ok_and(|windows| !windows.is_empty())
    }

    /// The edges that `tree` gives to events, if that is its last step.
    fn edges_made_by(&self, tree: &Tree) -> Option<Edges> {
        let Tree::Map { computed, .. } = tree else { return None };
        let [(start, _), (end, _)] = &computed[..] else { return None };
        let is_of_events = self.closing.found.contains_key(&self.ids.original(start));
        is_of_events.then(|| [(start.clone(), false), (end.clone(), true)].into())
    }

    /// For each window that a row of `tree` comes from, the columns that tell it. A product has several, until a filter equates them.
    fn edges(&self, tree: &Tree) -> Result<Vec<Edges>> {
        let of_one = |input: &Tree| self.edges(input).and_then(one_window);
        let partitioned = |input: &Tree, partition: &[Column], what: &str| match of_one(input)? {
            Some(edges) if !partition.iter().any(|column| edges.contains_key(column)) => Err(mixes(what)),
            edges => Ok(Vec::from_iter(edges)),
        };
        match tree {
            Tree::Map { input, .. } if let Some(edges) = self.edges_made_by(tree) => {
                match input.operators().into_iter().any(|below| self.edges_made_by(below).is_some()) {
                    true => Err(cannot_close("it has windows of windows")),
                    false => Ok(vec![edges]),
                }
            }
            Tree::Get { .. } if has_events(tree) => {
                Err(cannot_close("it reads a table with a WATERMARK other than by TUMBLE or HOP over that column"))
            }
            Tree::Get { .. } | Tree::Rows { .. } => Ok(Vec::new()),
            Tree::Map { input, computed } => {
                let mut all = self.edges(input)?;
                all.iter_mut().for_each(|edges| edges.extend(copies(edges, computed)));
                Ok(all)
            }
            Tree::Filter { input, predicates } => Ok(equated(self.edges(input)?, predicates)),
            Tree::Unnest { input, .. } => self.edges(input),
            Tree::Top { input, top } if top.is_fence() => self.edges(input),
            Tree::Top { input, top } => partitioned(input, &top.partition, "a LIMIT or a ranking"),
            Tree::Window { input, window, .. } => partitioned(input, &window.partition, "a window function"),
            Tree::Reduce { input, keys, .. } => match of_one(input)?.map(|edges| copies(&edges, keys)) {
                Some(kept) if kept.is_empty() => Err(mixes("a grouping")),
                kept => Ok(Vec::from_iter(kept)),
            },
            Tree::Join(join) => {
                let (left, right) = (self.edges(&join.left)?, self.edges(&join.right)?);
                let both = equated([left.clone(), right.clone()].concat(), &join.on);
                match join.kind {
                    JoinKind::Inner => Ok(both),
                    _ if both.is_empty() => Ok(both),
                    JoinKind::Full => Err(mixes("a FULL join")),
                    _ if right.is_empty() || left.len() == 1 && both.len() == 1 => Ok(left),
                    _ => Err(mixes("a join or a subquery")),
                }
            }
            Tree::Union { columns, branches } | Tree::Except { columns, branches } => {
                let all = branches.iter().map(|branch| of_one(&branch.tree)).collect::<Result<Vec<_>>>()?;
                let shared = columns.iter().enumerate().filter_map(|(at, column)| {
                    let mut each = all.iter().zip(branches).map(|(edges, it)| edges.as_ref()?.get(&it.columns[at]));
                    let is_end = each.next()??;
                    each.all(|other| other == Some(is_end)).then(|| (column.clone(), *is_end))
                });
                match Edges::from_iter(shared) {
                    _ if all.iter().all(Option::is_none) => Ok(Vec::new()),
                    shared if shared.is_empty() => Err(mixes("a set operation")),
                    shared => Ok(vec![shared]),
                }
            }
            Tree::Recursive { .. } if has_events(tree) => Err(mixes("a recursion")),
            Tree::Recursive { .. } => Ok(Vec::new()),
        }
    }
}

fn windows_of_events(rows: &Tree, time: &Scalar, bucket: &Scalar, size: Micros) -> Option<(RelationId, Windows)> {
    let (&Op::Kernel(Kernel::Truncate(Period::Micros { length, origin })), _) = bucket.as_call()? else { return None };
    Some((events_under(rows, time.as_column()?)?.id, Windows { origin, slide: length, size }))
}

fn one_window(mut all: Vec<Edges>) -> Result<Option<Edges>> {
    if all.len() > 1 { Err(mixes("a join")) } else { Ok(all.pop()) }
}

/// Those of `defined` that are just one of `edges`.
fn copies(edges: &Edges, defined: &[(Column, Scalar)]) -> Edges {
    defined.iter().filter_map(|(column, value)| Some((column.clone(), *edges.get(value.as_column()?)?))).collect()
}

/// `all`, with the windows that `tests` equate as one.
fn equated(mut all: Vec<Edges>, tests: &[Scalar]) -> Vec<Edges> {
    for (left, operator, right) in tests.iter().flat_map(Scalar::comparisons) {
        let find =
            |value: &Scalar| all.iter().enumerate().find_map(|(at, it)| Some((at, *it.get(value.as_column()?)?)));
        if let (Operator::Eq | Operator::IsNotDistinctFrom, Some((one, is_end)), Some((other, is_other_end))) =
            (operator, find(left), find(right))
            && one < other
            && is_end == is_other_end
        {
            let merged = all.remove(other);
            all[one].extend(merged);
        }
    }
    all
}

fn relations_in(tree: &Tree) -> impl Iterator<Item = &Arc<Relation>> {
    tree.operators().into_iter().filter_map(|operator| match operator {
        Tree::Get { origin: Origin::Relation(it) | Origin::Signed(it) | Origin::Unsigned(it), .. } => Some(it),
        _ => None,
    })
}

fn has_events(tree: &Tree) -> bool {
    relations_in(tree).any(|it| it.watermark.is_some())
}

/// The table whose watermark is for `time`, if each row of `tree` comes from one of its rows, and depends on no other.
fn events_under<'a>(tree: &'a Tree, time: &Column) -> Option<&'a Arc<Relation>> {
    match tree {
        Tree::Get { origin: Origin::Relation(table), columns } => {
            (columns[table.watermark.as_ref()?.column] == *time).then_some(table)
        }
        Tree::Map { input, computed } => match computed.iter().find(|(column, _)| column == time) {
            Some((_, value)) => events_under(input, value.as_column()?),
            None => events_under(input, time),
        },
        Tree::Filter { input, .. } | Tree::Unnest { input, .. } => events_under(input, time),
        Tree::Top { input, top } if top.is_fence() => events_under(input, time),
        Tree::Join(join) if join.kind != JoinKind::Full && !has_events(&join.right) => events_under(&join.left, time),
        Tree::Join(join) if join.kind == JoinKind::Inner && !has_events(&join.left) => events_under(&join.right, time),
        _ => None,
    }
}

fn mixes(what: &str) -> Error {
    cannot_close(&format!("it has {what} that mixes rows of different windows"))
        .with_hint("Group, partition and join by window_start or window_end.")
}

fn cannot_close(why: &str) -> Error {
    Error::new(crate::SqlState::FEATURE_NOT_SUPPORTED, format!("this view can't EMIT ON WINDOW CLOSE: {why}"))
}
