//! Filters, and expressions that compare something with `now()`.
//!
//! A comparison of a row with something that only grows with time holds from some tick on, or until some tick. That
//! tick is worked out from the row once, when it arrives, so passing time costs nothing until a row falls due. Where a
//! filter requires such a comparison, it decides when the row is there. Anywhere else it becomes a column.

use dataflow::Flow;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::clock::{bounds, without_calendar};
use super::join::scalars;
use super::rows::Rows;
use super::{Maintainer, unmaintainable};
use crate::Result;
use crate::bind::guard::Reach;
use crate::logical_plan::with_used;
use crate::scalar::{Column, Columns, Op, Scalar, build};

pub const HINT: &str = "A view may compare now(), current_date or current_tick() with an expression of its rows. The \
                        time may be moved by an interval, and cut by date_trunc() or date_bin().";
/// Each has an arrangement.
const MAX_COMPARISONS: usize = 32;

impl Maintainer<'_> {
    pub(super) fn filter(&mut self, rows: Rows, predicates: &[Scalar], needed: &Columns) -> Result<Rows> {
        let (timed, plain): (Vec<_>, Vec<_>) = predicates.iter().cloned().partition(Scalar::uses_now);
        let mut rows = rows.filter(&plain);
        let timed = timed.iter().flat_map(|test| without_calendar(test).conjuncts());
        let (windows, mut others): (Vec<_>, Vec<_>) = timed.partition(|test| bounds(test).is_some());
        if !windows.is_empty() {
            let columns = rows.among(&with_used(needed, &others));
            let flow = self.during(&rows, &windows, scalars(&columns))?;
            rows = Rows { key: rows.key_among(&columns), ..Rows::of(flow, &columns) };
        }
        Ok(self.without_now(rows, &mut others, needed)?.filter(&others))
    }

    /// Adds a column to `rows` for each comparison with the time in `users`, which are changed to use it.
    pub(super) fn without_now(&mut self, mut rows: Rows, users: &mut [Scalar], needed: &Columns) -> Result<Rows> {
        for _ in 0..MAX_COMPARISONS {
            // A comparison can be made plain only once those within its operand have become columns.
            users.iter_mut().filter(|user| user.uses_now()).for_each(|user| *user = without_calendar(user));
            let Some(test) = users.iter().find_map(innermost_comparison) else { return Ok(rows) };
            let (mark, mut columns) = (self.scratch(&SqlType::Boolean), {
                let others =
                    users.iter().map(|user| user.rewrite(&|part| (*part == test).then(|| build::boolean(true))));
                rows.among(&with_used(needed, &Vec::from_iter(others)))
            });
            let (windows, negated, known) = match as_one_window(&test) {
                Some(windows) => (windows, false, None),
                None => {
                    let (window, negated) = match test.comparisons()[0] {
                        (left, Operator::NotEq, right) => {
                            (build::test(left.clone(), Operator::Eq, right.clone()), true)
                        }
                        _ => (test.clone(), false),
                    };
                    let tick = bounds(&window).and_then(|(start, end)| start.or(end));
                    (vec![window], negated, tick.map(|tick| build::not(build::is_null(tick))))
                }
            };
            users.iter_mut().for_each(|user| *user = user.rewrite(&|part| (*part == test).then(|| mark.scalar())));
            let guard = test.can_fail().then(|| guard_of(&mark, users, &columns)).flatten();
            let known = known.map(|known| guard.iter().fold(known, |known, it| build::only_if(it.clone(), known)));
            let holding = Rows::of(self.during(&rows.clone().filter(&guard), &windows, scalars(&columns))?, &columns);
            let marked = |value: Scalar| [scalars(&columns), vec![value]].concat();
            let flow = Flow::union(vec![
                rows.flow(&marked(build::only_if(build::and(known), build::boolean(negated))))?,
                holding.flow(&marked(build::boolean(negated)))?.negate(),
                holding.flow(&marked(build::boolean(!negated)))?,
            ])?;
            let key = rows.key_among(&columns).filter(|key| !key.is_empty());
            columns.push(mark);
            rows = Rows { key, ..Rows::of(flow, &columns) };
        }
        Err(unmaintainable(format!("comparing now() {MAX_COMPARISONS} times or more")))
    }

    /// The `outputs` of each row, while all of `windows` hold.
    fn during(&mut self, rows: &Rows, windows: &[Scalar], mut outputs: Vec<Scalar>) -> Result<Flow> {
        let (width, mut starts, mut ends) = (outputs.len(), Vec::new(), Vec::new());
        for test in windows {
            let refusal = || unmaintainable(format!("this use of now(), {test},")).with_hint(HINT);
            let (start, end) = bounds(test).ok_or_else(refusal)?;
            starts.extend(start);
            ends.extend(end);
        }
        let mut position_of = |bounds: Vec<Scalar>, tighter| {
            outputs.push(tightest(&bounds, tighter)?);
            Some(outputs.len() - 1)
        };
        let (from, until) = (position_of(starts, Operator::Gt), position_of(ends, Operator::Lt));
        Ok(self.plan.during(rows.flow(&outputs)?, from, until)?.project(0..width)?)
    }
}

/// The one of `ticks` that is `tighter` than the others, or null if any is. Each choice repeats its two operands three
/// times, so the list is halved, and not folded.
fn tightest(ticks: &[Scalar], tighter: Operator) -> Option<Scalar> {
    if ticks.len() < 2 {
        return ticks.first().cloned();
    }
    let (left, right) = ticks.split_at(ticks.len().div_ceil(2));
    let (a, b) = (tightest(left, tighter)?, tightest(right, tighter)?);
    let first = build::test(a.clone(), tighter, b.clone());
    Some(build::case([(first.clone(), a), (build::not(first), b)], build::null(&SqlType::Int64)))
}

/// The comparisons of `coalesce(a AND b, false)`, which is true just when a filter by them would keep the row.
/// More than two would make a larger plan as one window than apart.
fn as_one_window(test: &Scalar) -> Option<Vec<Scalar>> {
    let (Op::Coalesce, [all, otherwise]) = test.as_call()? else { return None };
    let windows = (*otherwise == build::boolean(false)).then(|| all.conjuncts())?;
    (windows.len() <= 2 && windows.iter().all(|window| bounds(window).is_some())).then_some(windows)
}

/// A comparison that uses the time, and has no other such within it. Two that make [`as_one_window`] count as one.
fn innermost_comparison(scalar: &Scalar) -> Option<Scalar> {
    let (_, args) = scalar.as_call().filter(|_| scalar.uses_now())?;
    if as_one_window(scalar).is_some() {
        return Some(scalar.clone());
    }
    args.iter().find_map(innermost_comparison).or_else(|| (!scalar.comparisons().is_empty()).then(|| scalar.clone()))
}

/// The condition that a row reaches `mark` in one of `users`, if only some do. The others must not fail in its comparison.
fn guard_of(mark: &Column, users: &[Scalar], available: &[Column]) -> Option<Scalar> {
    let (marks, available) = (Columns::from([mark.clone()]), Columns::from_iter(available.iter().cloned()));
    let reach = Reach { columns: &marks, for_choices: &available, for_connectives: Some(&available) };
    let guard = build::or(users.iter().map(|user| reach.guard(user)));
    (guard != build::boolean(true) && !guard.can_fail()).then_some(guard)
}
