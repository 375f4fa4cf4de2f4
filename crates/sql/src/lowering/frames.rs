//! Window functions that depend on the order of their partition, as calls of one [`dataflow::window::Window`].
//!
//! Those that follow one another and sort alike share it, and so see tied rows in one order.

use dataflow::window::{Bound, Call, Function};
use dataflow::{Ranking, Reducer};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Operator, WindowFrame, WindowFrameBound, WindowFrameUnits};
use repr::SqlType;
use trace::ColumnOrder;

use super::join::scalars;
use super::rows::Rows;
use super::summands::position_in;
use super::{Maintainer, unmaintainable};
use crate::Result;
use crate::kernel::{Arithmetic, Kernel, Limit};
use crate::logical_plan::{Aggregator, Direction, Ids, Order, Tree, Window, WindowFunction, with_used};
use crate::scalar::{Column, Columns, Evaluator, Op, Scalar, build};

type Frame = [Bound; 2];

const PARTITION: Frame = [Bound::Unbounded, Bound::Unbounded];
const THROUGH_PEERS: Frame = [Bound::Unbounded, Bound::Groups(0)];
const BEFORE_PEERS: Frame = [Bound::Unbounded, Bound::Groups(-1)];
const LONGEST_MONTH_DAYS: i32 = 31;

/// An operator that adds such a function's column.
pub(super) struct Ordered<'a> {
    input: &'a Tree,
    column: &'a Column,
    partition: &'a [Column],
    kind: Kind<'a>,
    /// See [`Top::kept`](crate::logical_plan::Top::kept).
    kept: Columns,
    sorting: Sorting,
}

enum Kind<'a> {
    Rank(Ranking),
    Function(&'a Window),
}

/// Each is `None` if it makes no difference.
#[derive(Clone)]
pub(super) struct Sorting {
    peers: Option<Order>,
    /// Through ties.
    rows: Option<Order>,
}

impl<'a> Ordered<'a> {
    pub fn of(tree: &'a Tree) -> Option<Self> {
        match tree {
            Tree::Top { input, top } if top.offset == 0 && top.limit.is_none() => {
                let order_if =
                    |is_numbered| (is_numbered == (top.ranking == Ranking::RowNumber)).then(|| top.order.clone());
                let sorting = Sorting { peers: order_if(false), rows: order_if(true) };
                Some(Self {
                    input,
                    column: top.rank.as_ref()?,
                    partition: &top.partition,
                    kind: Kind::Rank(top.ranking),
                    kept: top.kept.clone(),
                    sorting,
                })
            }
            Tree::Window { input, column, window } if !window.aggregates_whole_partition() => {
                let rows = window.depends_on_ties().then(|| [&window.order[..], &window.ties].concat());
                let sorting = Sorting { peers: Some(window.order.clone()), rows };
                Some(Self {
                    input,
                    column,
                    partition: &window.partition,
                    kind: Kind::Function(window),
                    kept: Columns::new(),
                    sorting,
                })
            }
            _ => None,
        }
    }

    fn args(&self) -> &'a [Scalar] {
        if let Kind::Function(window) = self.kind { &window.args } else { &[] }
    }

    /// How to sort for this and for the operators `below` it, which are sorted by `shared`, if one order serves all.
    fn sorting_with(&self, below: &[Self], shared: &Sorting) -> Option<Sorting> {
        let is_result = |column: &Column| below.iter().any(|each| each.column == column);
        if self.partition != below[0].partition || self.args().iter().flat_map(Scalar::columns).any(|it| is_result(&it))
        {
            return None;
        }
        let is_row_number = |(column, direction): &(Column, Direction)| {
            let numbers = |each: &Self| each.column == column && matches!(each.kind, Kind::Rank(Ranking::RowNumber));
            *direction == Direction::ASCENDING && below.iter().any(numbers)
        };
        let follows_row_number = |own: &Order| {
            let keys = own.iter().position(is_row_number).map(|number| &own[..number]);
            keys.zip(shared.rows.as_ref()).is_some_and(|(keys, rows)| rows.starts_with(keys))
        };
        let agreed = |own: Option<Order>, other: &Option<Order>| match (own, other) {
            (Some(own), Some(other)) if own != *other => None,
            (own, other) => Some(own.or_else(|| other.clone())),
        };
        let peers = agreed(self.sorting.peers.clone(), &shared.peers)?;
        let rows = agreed(self.sorting.rows.clone().filter(|own| !follows_row_number(own)), &shared.rows)?;
        let is_one_order = peers.as_ref().zip(rows.as_ref()).is_none_or(|(peers, rows)| rows.starts_with(peers));
        let sorts_by_result = peers.iter().chain(&rows).flatten().any(|(key, _)| is_result(key));
        (is_one_order && !sorts_by_result).then_some(Sorting { peers, rows })
    }

    /// This and the operators below it with which it is computed, the lowest first.
    ///
    /// `None` if all are ranks. [`Reducer::Top`] reads more rows for those, but renumbers them several times as fast.
    pub fn with_those_alike(self) -> Option<(Vec<Self>, Sorting)> {
        let mut chain = Vec::from_iter(std::iter::successors(Some(self), |above| Self::of(above.input)));
        let mut alike = chain.split_off(chain.len() - 1);
        let mut sorting = alike[0].sorting.clone();
        for next in chain.into_iter().rev() {
            sorting = next.sorting_with(&alike, &sorting).unwrap_or_else(|| {
                alike.clear();
                next.sorting.clone()
            });
            alike.push(next);
        }
        alike.iter().any(|each| matches!(each.kind, Kind::Function(_))).then_some((alike, sorting))
    }
}

impl Maintainer<'_> {
    pub(super) fn frames(&mut self, alike: (Vec<Ordered>, Sorting), needed: &Columns) -> Result<Rows> {
        let (mut functions, Sorting { peers, rows }) = alike;
        let Ordered { input, partition, .. } = functions[0];
        let needed =
            &needed.iter().chain(functions.iter().flat_map(|function| &function.kept)).cloned().collect::<Columns>();
        functions.retain(|function| needed.contains(function.column));
        let peer_columns = peers.as_ref().map_or(0, Vec::len);
        let keys = rows.or(peers).unwrap_or_default();
        let mut used = with_used(needed, functions.iter().flat_map(Ordered::args));
        used.extend(partition.iter().chain(keys.iter().map(|(key, _)| key)).cloned());
        let used = &used & &input.columns();
        let (with_ends, ends) = with_steady_ends(input, &functions, &mut self.ids);
        let wanted = used.iter().chain(ends.iter().map(|(_, steady)| steady)).cloned().collect();
        let rows = self.lower(with_ends.as_ref().unwrap_or(input), &wanted)?;

        let mut calls = Calls { ids: &mut self.ids, ends, values: Vec::new(), calls: Vec::new(), results: Vec::new() };
        let order = Vec::from_iter(keys.iter().map(|(key, Direction { descending, nulls_first })| ColumnOrder {
            column: calls.value(key.scalar()),
            descending: *descending,
            nulls_first: *nulls_first,
        }));
        for column in used.iter().filter(|column| !partition.contains(column)) {
            calls.value(column.scalar());
        }
        let carried = Vec::from_iter(calls.values.iter().filter_map(Scalar::as_column).cloned());
        let define = |function: &Ordered| Ok((function.column.clone(), calls.function(function)?));
        let definitions = functions.iter().map(define).collect::<Result<Vec<_>>>()?;
        let Calls { values, calls, results, .. } = calls;

        let mut columns = [scalars(partition), values].concat();
        let flow = self.without_now(rows, &mut columns, &Columns::new())?.flow(&columns)?;
        let window = dataflow::window::Window { order, peer_columns, calls };
        let id = self.plan.derive(flow, partition.len(), Some(Reducer::Window(window)))?;
        let rows = Rows::stored(self.plan, id)?.naming(partition.iter().chain(&carried).zip(0..));
        Ok(rows.naming(results.iter().flatten().zip(columns.len()..)).define(definitions))
    }
}

/// The value columns and the calls of a window, as they are asked for.
struct Calls<'a> {
    ids: &'a mut Ids,
    /// See [`with_steady_ends`].
    ends: Vec<(Scalar, Column)>,
    values: Vec<Scalar>,
    calls: Vec<Call>,
    /// The columns of each call.
    results: Vec<Vec<Column>>,
}

impl Calls<'_> {
    fn value(&mut self, value: Scalar) -> usize {
        position_in(&mut self.values, value)
    }

    fn call(&mut self, function: Function, [start, end]: Frame, data_type: &SqlType) -> Scalar {
        let is_sum = matches!(function, Function::Sum(..));
        let position = position_in(&mut self.calls, Call { function, start, end });
        if position == self.results.len() {
            let types = [data_type.clone()].into_iter().chain(is_sum.then_some(SqlType::Int64));
            self.results.push(types.map(|data_type| self.ids.column("", data_type)).collect());
        }
        match &scalars(&self.results[position])[..] {
            [sum, overflows] => {
                build::kernel(Kernel::Within(Limit::Overflows), vec![overflows.clone(), sum.clone()], data_type.clone())
            }
            results => results[0].clone(),
        }
    }

    fn count(&mut self, frame: Frame) -> Scalar {
        self.call(Function::CountRows, frame, &SqlType::Int64)
    }

    fn function(&mut self, ordered: &Ordered) -> Result<Scalar> {
        match ordered.kind {
            Kind::Rank(Ranking::RowNumber) => Ok(self.count([Bound::Unbounded, Bound::Rows(0)])),
            Kind::Rank(Ranking::Rank) => {
                build::arithmetic(self.count(BEFORE_PEERS), Arithmetic::Add, build::literal(1_i64))
            }
            Kind::Rank(Ranking::DenseRank) => Ok(self.call(Function::CountGroups, THROUGH_PEERS, &SqlType::Int64)),
            Kind::Function(window) => match window.function.name() {
                "lag" => self.neighbour(&window.args, -1),
                "lead" => self.neighbour(&window.args, 1),
                "ntile" => {
                    let tile = self.call(
                        Function::Tile(whole_number(&window.args[0])?.unsigned_abs()),
                        PARTITION,
                        &SqlType::Int64,
                    );
                    Ok(build::cast(tile, &ordered.column.data_type))
                }
                "cume_dist" => self.share_of_partition(THROUGH_PEERS, 0),
                "percent_rank" => self.share_of_partition(BEFORE_PEERS, 1),
                _ => self.aggregate_of_frame(window, &ordered.column.data_type),
            },
        }
    }

    fn neighbour(&mut self, args: &[Scalar], direction: i64) -> Result<Scalar> {
        let frame = [Bound::Rows(direction * args.get(1).map_or(Ok(1), whole_number)?); 2];
        let last = Function::Last(self.value(args[0].clone()));
        let value = self.call(last, frame, &args[0].data_type());
        let Some(default) = args.get(2) else { return Ok(value) };
        Ok(build::case([(build::test(self.count(frame), Operator::Gt, build::literal(0_i64)), value)], default.clone()))
    }

    /// The rows of `frame` over those of the partition, of which so many are `left_out`. It is zero if that leaves none.
    fn share_of_partition(&mut self, frame: Frame, left_out: i64) -> Result<Scalar> {
        let all = build::arithmetic(self.count(PARTITION), Arithmetic::Subtract, build::literal(left_out))?;
        let has_any = build::test(all.clone(), Operator::Gt, build::literal(0_i64));
        let [part, all] = [self.count(frame), all].map(|count| build::cast(count, &SqlType::Float64));
        Ok(build::case([(has_any, build::arithmetic(part, Arithmetic::Divide, all)?)], build::literal(0.0)))
    }

    fn aggregate_of_frame(&mut self, window: &Window, data_type: &SqlType) -> Result<Scalar> {
        let function = match (window.function.name(), &window.args[..]) {
            ("count", []) => Function::CountRows,
            ("count", [value]) => Function::Count(self.value(value.clone())),
            ("sum", [value]) if value.data_type().is_integer() => {
                Function::Sum(self.value(build::cast(value.clone(), &SqlType::Int64)), data_type.arrow())
            }
            ("sum", [value]) => Function::Sum(self.value(value.clone()), data_type.arrow()),
            ("min", [value]) => Function::Min(self.value(value.clone())),
            ("max", [value]) => Function::Max(self.value(value.clone())),
            ("first_value", [value]) => Function::Nth(self.value(value.clone()), 1),
            ("nth_value", [value, nth]) => Function::Nth(self.value(value.clone()), whole_number(nth)?.unsigned_abs()),
            ("last_value", [value]) => Function::Last(self.value(value.clone())),
            (other, _) => return Err(unmaintainable(format!("the window function {other}()"))),
        };
        let frame = [self.bound(&window.frame.start_bound, window)?, self.bound(&window.frame.end_bound, window)?];
        Ok(self.call(function, frame, data_type))
    }

    fn bound(&mut self, bound: &WindowFrameBound, window: &Window) -> Result<Bound> {
        let in_units = if window.frame.units == WindowFrameUnits::Rows { Bound::Rows } else { Bound::Groups };
        let (offset, is_before) = match bound {
            _ if bound.is_unbounded() => return Ok(Bound::Unbounded),
            WindowFrameBound::CurrentRow => return Ok(in_units(0)),
            WindowFrameBound::Preceding(offset) => (offset, true),
            WindowFrameBound::Following(offset) => (offset, false),
        };
        let (WindowFrameUnits::Range, [(key, direction)]) = (window.frame.units, &window.order[..]) else {
            let distance = whole_number(&build::literal(offset.clone()))?;
            return Ok(in_units(if is_before { -distance } else { distance }));
        };
        let furthest = match *offset {
            ScalarValue::IntervalMonthDayNano(Some(by)) => {
                let days = by.months.max(0).saturating_mul(LONGEST_MONTH_DAYS).saturating_add(by.days);
                ScalarValue::new_interval_mdn(0, days, by.nanoseconds)
            }
            _ => offset.clone(),
        };
        let is_subtracted = is_before != direction.descending;
        let [mut end, envelope] = [offset.clone(), furthest].map(|offset| moved(key, offset, is_subtracted));
        if let Some((_, steady)) = self.ends.iter().find(|(own, _)| *own == end) {
            end = build::only_if(build::not(build::is_null(key.scalar())), steady.scalar());
        }
        Ok(Bound::Value { column: self.value(end), envelope: self.value(envelope) })
    }
}

/// `input` with a column for each end of a `RANGE` of months among `functions`, if there is any. Also gives each row's own end,
/// and that column.
///
/// A month before 30 March at noon is later than a month before 31 March at dawn. As in PostgreSQL, a frame's end never goes back
/// from one row to the next, so it is the furthest that any row so far has reached.
fn with_steady_ends(input: &Tree, functions: &[Ordered], ids: &mut Ids) -> (Option<Tree>, Vec<(Scalar, Column)>) {
    let (mut tree, mut ends) = (None, Vec::<(Scalar, Column)>::new());
    for function in functions {
        let Kind::Function(window) = function.kind else { continue };
        let [(key, direction)] = &window.order[..] else { continue };
        for bound in [&window.frame.start_bound, &window.frame.end_bound] {
            let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else { continue };
            if !matches!(offset, ScalarValue::IntervalMonthDayNano(Some(by)) if by.months != 0) {
                continue;
            }
            let own =
                moved(key, offset.clone(), matches!(bound, WindowFrameBound::Preceding(_)) != direction.descending);
            if ends.iter().any(|(other, _)| *other == own) {
                continue;
            }
            let furthest = Window {
                function: WindowFunction::Aggregate(if direction.descending {
                    Aggregator::Min
                } else {
                    Aggregator::Max
                }),
                args: vec![own.clone()],
                ties: Vec::new(),
                frame: WindowFrame::new(Some(false)),
                ..window.clone()
            };
            let (input, column) = (tree.unwrap_or_else(|| input.clone()), ids.column("", key.data_type.clone()));
            tree = Some(Tree::Window { input: Box::new(input), column: column.clone(), window: Box::new(furthest) });
            ends.push((own, column));
        }
    }
    (tree, ends)
}

/// Binding has given the `key` of a `RANGE` a type that holds the result. A float may overflow to an infinity.
fn moved(key: &Column, offset: ScalarValue, is_subtracted: bool) -> Scalar {
    let op = match key.data_type {
        SqlType::Float64 => Op::Infix(if is_subtracted { Operator::Minus } else { Operator::Plus }),
        _ => Op::Kernel(Kernel::Arithmetic(if is_subtracted { Arithmetic::Subtract } else { Arithmetic::Add })),
    };
    build::call(op, vec![key.scalar(), build::literal(offset)], key.data_type.clone())
}

fn whole_number(constant: &Scalar) -> Result<i64> {
    Ok(Evaluator::constant(constant)?.cast_to(&SqlType::Int64.arrow())?.try_into()?)
}
