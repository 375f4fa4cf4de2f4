//! Four tables and views that use every operator, each with its answer written in plain Rust.

mod sliced;
mod stacked;
mod texts;
mod winners;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::DataType;
use dataflow::window::{Bound, Call, Function, Window};
use dataflow::{Expression, Flow, Plan, PlanError, Ranking, Reducer, Top};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use repr::ArrangementId;
use trace::{ColumnOrder, Schema};

pub use sliced::SLICED_VIEWS;
pub use stacked::STACKED_VIEWS;
pub use texts::TEXT_VIEWS;
pub use winners::WINNING_VIEWS;

pub type Row = Vec<Option<i64>>;
pub type Bag = BTreeMap<Row, i64>;

/// `(id; group, amount)`
pub const FACTS: ArrangementId = ArrangementId(1);
/// `(group; bound)`
pub const BOUNDS: ArrangementId = ArrangementId(2);
/// `(id; value)`, an upsert table.
pub const LATEST: ArrangementId = ArrangementId(3);
/// As [`FACTS`], but no row is ever retracted. It has rows only beside [`WINNING_VIEWS`].
pub const EVENTS: ArrangementId = ArrangementId(4);

/// The tables at one time.
#[derive(Clone, Default)]
pub struct World {
    pub now: i64,
    pub facts: Bag,
    pub bounds: Bag,
    pub latest: Bag,
    pub events: Bag,
    /// What the facts will be once a staged write is published.
    pub staged_facts: Option<Bag>,
}

#[derive(Clone, Copy)]
pub struct View {
    pub name: &'static str,
    pub add: fn(&mut Plan) -> Result<ArrangementId, PlanError>,
    /// `None` if reading it must fail.
    pub answer: fn(&World) -> Option<Bag>,
}

pub fn tables() -> Plan {
    let schema = |values| {
        let column = trace::Column::new(DataType::Int64, true);
        Schema::new(vec![column.clone()], vec![column; values]).unwrap()
    };
    let mut plan = Plan::default();
    plan.add_table(FACTS, schema(2)).unwrap();
    plan.add_table(BOUNDS, schema(1)).unwrap();
    plan.add_upsert_table(LATEST, schema(1)).unwrap();
    plan.add_table(EVENTS, schema(2)).unwrap();
    plan.set_only_grows(EVENTS, true);
    plan
}

pub fn bag(updates: impl IntoIterator<Item = (Row, i64)>) -> Bag {
    let mut bag = Bag::new();
    updates.into_iter().for_each(|(row, count)| *bag.entry(row).or_default() += count);
    bag.retain(|_, count| *count != 0);
    bag
}

pub fn binary(left: usize, operator: Operator, right: usize) -> Expression {
    Arc::new(BinaryExpr::new(Arc::new(Column::new("", left)), operator, Arc::new(Column::new("", right))))
}

/// `(group; id, amount)`
pub fn by_group(plan: &mut Plan) -> Result<ArrangementId, PlanError> {
    plan.derive(plan.get(FACTS)?.project([1, 0, 2])?, 1, None)
}

pub fn project(rows: &Bag, columns: &[usize]) -> Bag {
    bag(rows.iter().map(|(row, count)| (columns.iter().map(|&column| row[column]).collect(), *count)))
}

pub fn join(left: &Bag, right: &Bag) -> Bag {
    let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
    let pairs = pairs.filter(|((left, _), (right, _))| left[0] == right[0]);
    bag(pairs.map(|((left, m), (right, n))| ([&left[..], &right[1..]].concat(), m * n)))
}

fn groups(rows: &Bag, keys: usize) -> BTreeMap<Row, Vec<(Row, i64)>> {
    let mut groups = BTreeMap::<Row, Vec<_>>::new();
    rows.iter().for_each(|(row, count)| groups.entry(row[..keys].to_vec()).or_default().push((row.clone(), *count)));
    groups
}

pub fn positive(rows: Bag) -> Bag {
    rows.into_iter().filter(|(_, count)| *count > 0).collect()
}

/// The count, the sum of the last column, and how many of its values are not NULL.
pub fn sums(rows: &Bag, keys: usize) -> Option<Bag> {
    let mut sums = Bag::new();
    for (key, rows) in groups(rows, keys) {
        let count: i64 = rows.iter().map(|(_, count)| count).sum();
        let values = rows.iter().filter_map(|(row, count)| Some((i128::from(row[keys]?), *count)));
        let present: i64 = values.clone().map(|(_, count)| count).sum();
        let sum: i128 = values.map(|(value, count)| value * i128::from(count)).sum();
        if count > 0 {
            let sum = if present > 0 { Some(i64::try_from(sum).ok()?) } else { None };
            sums.insert([key, vec![Some(count), sum, Some(present)]].concat(), 1);
        }
    }
    Some(sums)
}

pub fn sum_of(plan: &mut Plan, flow: Flow, keys: usize) -> Result<ArrangementId, PlanError> {
    plan.derive(flow, keys, Some(Reducer::Accumulate(vec![DataType::Int64])))
}

fn top(plan: &mut Plan, ranking: Ranking, with_rank: bool) -> Result<ArrangementId, PlanError> {
    let order = vec![ColumnOrder { column: 1, descending: true, nulls_first: false }];
    let top = Top { order, ranking, offset: 1, limit: Some(3), with_rank };
    let kept = plan.top(plan.get(FACTS)?.project([1, 0, 2])?, 1, top)?;
    plan.derive(kept, 1, None)
}

/// Ranks 2 to 4 of each group by falling amount, then by id.
fn ranked(world: &World, rank: fn(&[Row], usize) -> usize) -> Bag {
    let mut kept = Vec::new();
    for rows in groups(&positive(project(&world.facts, &[1, 0, 2])), 1).into_values() {
        let mut rows: Vec<Row> = rows.into_iter().flat_map(|(row, count)| vec![row; count as usize]).collect();
        rows.sort_by_key(|row| (std::cmp::Reverse(row[2]), row[1].is_none(), row[1]));
        let ranks = (0..rows.len()).map(|at| (at, rank(&rows, at))).filter(|(_, rank)| (2..=4).contains(rank));
        kept.extend(ranks.map(|(at, rank)| ([rows[at].clone(), vec![Some(rank as i64)]].concat(), 1)));
    }
    bag(kept)
}

pub const VIEWS: &[View] = &[
    View { name: "facts", add: |_| Ok(FACTS), answer: |world| Some(world.facts.clone()) },
    View { name: "latest", add: |_| Ok(LATEST), answer: |world| Some(world.latest.clone()) },
    View { name: "an index", add: by_group, answer: |world| Some(project(&world.facts, &[1, 0, 2])) },
    View {
        name: "a join with a residual",
        add: |plan| {
            let facts = by_group(plan)?;
            plan.derive(plan.join(facts, BOUNDS)?.filter(binary(2, Operator::Lt, 3))?.project([1, 3])?, 2, None)
        },
        answer: |world| {
            let mut pairs = join(&project(&world.facts, &[1, 0, 2]), &world.bounds);
            pairs.retain(|row, _| row[2].is_some() && row[2] < row[3]);
            Some(project(&pairs, &[1, 3]))
        },
    },
    View {
        name: "a join with a filter of each side",
        add: |plan| {
            let facts = by_group(plan)?;
            let pairs = plan.join(facts, BOUNDS)?.filter(binary(1, Operator::Gt, 2))?;
            plan.derive(pairs.filter(binary(0, Operator::Lt, 3))?, 2, None)
        },
        answer: |world| {
            let mut pairs = join(&project(&world.facts, &[1, 0, 2]), &world.bounds);
            pairs.retain(|row, _| row[2].is_some() && row[1] > row[2] && row[0].is_some() && row[0] < row[3]);
            Some(pairs)
        },
    },
    View {
        name: "a join of two tables",
        add: |plan| plan.derive(plan.join(BOUNDS, FACTS)?, 1, None),
        answer: |world| Some(join(&world.bounds, &world.facts)),
    },
    View {
        name: "a self join, summed",
        add: |plan| {
            let facts = by_group(plan)?;
            let pairs = plan.join(facts, facts)?.project([1, 3])?;
            sum_of(plan, pairs, 1)
        },
        answer: |world| {
            let facts = project(&world.facts, &[1, 0, 2]);
            sums(&project(&join(&facts, &facts), &[1, 3]), 1)
        },
    },
    View {
        name: "a join of two indexes",
        add: |plan| {
            let (facts, latest) = (by_group(plan)?, plan.derive(plan.get(LATEST)?.project([1, 0])?, 1, None)?);
            plan.derive(plan.join(latest, facts)?, 1, None)
        },
        answer: |world| Some(join(&project(&world.latest, &[1, 0]), &project(&world.facts, &[1, 0, 2]))),
    },
    View {
        name: "sums that may overflow",
        add: |plan| sum_of(plan, plan.get(FACTS)?.project([1, 2])?, 1),
        answer: |world| sums(&project(&world.facts, &[1, 2]), 1),
    },
    View {
        name: "a view of sums",
        add: |plan| {
            let sums = sum_of(plan, plan.get(FACTS)?.project([1, 2])?, 1)?;
            plan.derive(plan.get(sums)?.project([1, 0])?, 1, None)
        },
        answer: |world| Some(project(&sums(&project(&world.facts, &[1, 2]), 1)?, &[1, 0])),
    },
    View {
        name: "a sum with no key",
        add: |plan| sum_of(plan, plan.get(LATEST)?.project([1])?, 0),
        answer: |world| sums(&project(&world.latest, &[1]), 0),
    },
    View {
        name: "a division that may fail",
        add: |plan| plan.derive(plan.get(LATEST)?.map(vec![binary(0, Operator::Divide, 1)])?, 1, None),
        answer: |world| {
            let quotient = |row: &Row| row[0].zip(row[1]).map_or(Some(None), |(a, b)| a.checked_div(b).map(Some));
            Some(bag(world.latest.keys().map(|row| Some((vec![quotient(row)?], 1))).collect::<Option<Vec<_>>>()?))
        },
    },
    View {
        name: "a lag and a running count",
        add: |plan| {
            let lag = Call { function: Function::Last(1), start: Bound::Rows(-1), end: Bound::Rows(-1) };
            let count = Call { function: Function::CountRows, start: Bound::Unbounded, end: Bound::Rows(0) };
            let order = [0, 1].map(|column| ColumnOrder { column, descending: false, nulls_first: true }).into();
            let window = Window { order, peer_columns: 0, calls: vec![lag, count] };
            let with_carry = plan.derive(plan.get(FACTS)?.project([1, 0, 2])?, 1, Some(Reducer::Window(window)))?;
            plan.derive(plan.get(with_carry)?.project(0..5)?, 1, None)
        },
        answer: |world| {
            let mut answer = Bag::new();
            for rows in groups(&positive(project(&world.facts, &[1, 0, 2])), 1).into_values() {
                let mut previous = None;
                for (row, count) in rows.into_iter().flat_map(|(row, count)| vec![row; count as usize]).zip(1..) {
                    answer.insert([&row[..], &[std::mem::replace(&mut previous, row[2]), Some(count)]].concat(), 1);
                }
            }
            Some(answer)
        },
    },
    View {
        name: "distinct",
        add: |plan| plan.derive(plan.get(FACTS)?.project([1, 2])?, 2, Some(Reducer::Distinct)),
        answer: |world| Some(positive(project(&world.facts, &[1, 2])).into_keys().map(|row| (row, 1)).collect()),
    },
    View {
        name: "a difference with constants",
        add: |plan| {
            let constant = RecordBatch::try_from_iter([("", Arc::new(Int64Array::from(vec![1, 1, 2])) as ArrayRef)]);
            let (facts, bounds) = (plan.get(FACTS)?.project([1])?, plan.get(BOUNDS)?.project([0])?);
            let flow = Flow::union(vec![facts, bounds.negate(), Flow::constant(constant.unwrap())])?;
            plan.derive(flow, 1, Some(Reducer::Positive))
        },
        answer: |world| {
            let bounds = project(&world.bounds, &[0]).into_iter().map(|(row, count)| (row, -count));
            let constant = [(vec![Some(1)], 2), (vec![Some(2)], 1)];
            Some(positive(bag(project(&world.facts, &[1]).into_iter().chain(bounds).chain(constant))))
        },
    },
    View {
        name: "extremes",
        add: |plan| {
            let mut extreme = |descending| {
                let order = vec![ColumnOrder { column: 0, descending, nulls_first: false }];
                let top = Top { order, ranking: Ranking::RowNumber, offset: 0, limit: Some(1), with_rank: false };
                let first = plan.top(plan.get(FACTS)?.project([1, 2])?, 1, top)?;
                plan.derive(first, 1, None)
            };
            let (least, greatest) = (extreme(false)?, extreme(true)?);
            plan.derive(plan.join(least, greatest)?, 1, None)
        },
        answer: |world| {
            let groups = groups(&positive(project(&world.facts, &[1, 2])), 1);
            Some(bag(groups.into_iter().map(|(key, rows)| {
                let amounts = rows.iter().filter_map(|(row, _)| row[1]);
                (vec![key[0], amounts.clone().min(), amounts.max()], 1)
            })))
        },
    },
    View {
        name: "row_number",
        add: |plan| top(plan, Ranking::RowNumber, true),
        answer: |world| Some(ranked(world, |_, at| at + 1)),
    },
    View {
        name: "a limit",
        add: |plan| top(plan, Ranking::RowNumber, false),
        answer: |world| Some(project(&ranked(world, |_, at| at + 1), &[0, 1, 2])),
    },
    View {
        name: "rank",
        add: |plan| top(plan, Ranking::Rank, true),
        answer: |world| Some(ranked(world, |rows, at| 1 + rows.iter().filter(|row| row[2] > rows[at][2]).count())),
    },
    View {
        name: "dense_rank",
        add: |plan| top(plan, Ranking::DenseRank, true),
        answer: |world| {
            Some(ranked(world, |rows, at| 1 + rows[..=at].windows(2).filter(|two| two[0][2] != two[1][2]).count()))
        },
    },
    View {
        name: "a window of time",
        add: |plan| {
            let square = |column| binary(column, Operator::Multiply, column);
            let cube =
                |column| Arc::new(BinaryExpr::new(square(0), Operator::Multiply, Arc::new(Column::new("", column))));
            let present = plan.during(plan.get(LATEST)?.map(vec![square(0), cube(1)])?, Some(0), Some(1))?;
            plan.derive(present, 1, None)
        },
        answer: |world| {
            let bounds = world.latest.keys().filter_map(|row| Some((row[0]?.pow(2), row[0]?.pow(2) * row[1]?)));
            let present = bounds.filter(|&(from, until)| (from..until).contains(&world.now));
            Some(bag(present.map(|(from, until)| (vec![Some(from), Some(until)], 1))))
        },
    },
];

/// `(id; id / value)`
fn quotients(plan: &mut Plan) -> Result<ArrangementId, PlanError> {
    let latest = plan.get(LATEST)?;
    let columns = vec![latest.column(0)?, binary(0, Operator::Divide, 1)];
    plan.derive(latest.map(columns)?, 1, None)
}

fn expected_quotients(world: &World) -> Option<Bag> {
    let quotient = |row: &Row| row[0].zip(row[1]).map_or(Some(None), |(a, b)| a.checked_div(b).map(Some));
    Some(bag(world.latest.keys().map(|row| Some((vec![row[0], quotient(row)?], 1))).collect::<Option<Vec<_>>>()?))
}

/// `(group; id, amount, bound)`
fn bounded(plan: &mut Plan) -> Result<ArrangementId, PlanError> {
    let facts = by_group(plan)?;
    plan.derive(plan.join(facts, BOUNDS)?, 1, None)
}

fn expected_bounded(world: &World) -> Bag {
    join(&project(&world.facts, &[1, 0, 2]), &world.bounds)
}

/// Joins that want so few columns of a side that its probes leave the others packed.
pub const WIDE_JOIN_VIEWS: &[View] = &[
    View { name: "facts", add: |_| Ok(FACTS), answer: |world| Some(world.facts.clone()) },
    View { name: "quotients", add: quotients, answer: expected_quotients },
    View {
        name: "one column of a wide side",
        add: |plan| {
            let wide = wide_by_group(plan)?;
            plan.derive(plan.join(wide, BOUNDS)?.project([4, 5])?, 1, None)
        },
        answer: |world| Some(project(&join(&project(&world.facts, &[1, 2]), &world.bounds), &[1, 2])),
    },
    View {
        name: "one column of each of two, filtered",
        add: |plan| {
            let wide = wide_by_group(plan)?;
            plan.derive(plan.join(wide, wide)?.filter(binary(0, Operator::Lt, 1))?.project([0, 8])?, 1, None)
        },
        answer: |world| {
            let mut pairs = join(&project(&world.facts, &[1, 0]), &project(&world.facts, &[1, 2]));
            pairs.retain(|row, _| row[0].is_some() && row[0] < row[1]);
            Some(project(&pairs, &[0, 2]))
        },
    },
];

/// `(group; id, id, amount, amount)`
fn wide_by_group(plan: &mut Plan) -> Result<ArrangementId, PlanError> {
    plan.derive(plan.get(FACTS)?.project([1, 0, 0, 2, 2])?, 1, None)
}

/// Views whose last stages, and some before, move no row from one worker to another.
pub const KEY_KEEPING_VIEWS: &[View] = &[
    View { name: "facts", add: |_| Ok(FACTS), answer: |world| Some(world.facts.clone()) },
    View { name: "quotients", add: quotients, answer: expected_quotients },
    View {
        name: "an index of quotients",
        add: |plan| {
            let quotients = quotients(plan)?;
            plan.derive(plan.get(quotients)?.project([1, 0])?, 1, None)
        },
        answer: |world| Some(project(&expected_quotients(world)?, &[1, 0])),
    },
    View {
        name: "an index that may fail, of a table without upserts",
        add: |plan| plan.derive(plan.get(BOUNDS)?.map(vec![binary(0, Operator::Divide, 1)])?, 1, None),
        answer: |world| {
            let quotient = |row: &Row| row[0].zip(row[1]).map_or(Some(None), |(a, b)| a.checked_div(b).map(Some));
            let quotients = world.bounds.iter().map(|(row, count)| Some((vec![quotient(row)?], *count)));
            Some(bag(quotients.collect::<Option<Vec<_>>>()?))
        },
    },
    View { name: "a join", add: bounded, answer: |world| Some(expected_bounded(world)) },
    View {
        name: "a join's sums, by its key",
        add: |plan| {
            let pairs = bounded(plan)?;
            sum_of(plan, plan.get(pairs)?.project([0, 2])?, 1)
        },
        answer: |world| sums(&project(&expected_bounded(world), &[0, 2]), 1),
    },
    View {
        name: "a join of a join, by the same key",
        add: |plan| {
            let pairs = bounded(plan)?;
            plan.derive(plan.join(pairs, BOUNDS)?.project([0, 1, 4])?, 1, None)
        },
        answer: |world| Some(project(&join(&expected_bounded(world), &world.bounds), &[0, 1, 4])),
    },
    View {
        name: "a join with quotients",
        add: |plan| {
            let (pairs, quotients) = (bounded(plan)?, quotients(plan)?);
            plan.derive(plan.join(quotients, pairs)?, 1, None)
        },
        answer: |world| Some(join(&expected_quotients(world)?, &expected_bounded(world))),
    },
    View {
        name: "a rank within an index's key",
        add: |plan| {
            let order = vec![ColumnOrder { column: 1, descending: true, nulls_first: false }];
            let top = Top { order, ranking: Ranking::Rank, offset: 1, limit: Some(3), with_rank: true };
            let facts = by_group(plan)?;
            let copy = plan.derive(plan.get(facts)?, 1, None)?;
            plan.derive(plan.get(copy)?, 1, Some(Reducer::Top(top)))
        },
        answer: |world| Some(ranked(world, |rows, at| 1 + rows.iter().filter(|row| row[2] > rows[at][2]).count())),
    },
];
