//! Recursive views of the same tables, each with its answer from a plain loop over levels.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::DataType;
use dataflow::{Flow, Plan, PlanError, Recursive};
use datafusion::logical_expr::Operator;
use repr::ArrangementId;

use crate::views::{
    BOUNDS, Bag, FACTS, LATEST, View, World, bag, binary, by_group, join, positive, project, sum_of, sums,
};

const MAX_DEPTH: i32 = 7;

/// `step` gets the working rows, each with its depth, and keeps that last.
fn recursion(
    plan: &mut Plan,
    anchor: Flow,
    identity: Option<usize>,
    step: impl FnOnce(&mut Plan, Flow) -> Result<Flow, PlanError>,
) -> Result<ArrangementId, PlanError> {
    let width = anchor.columns().fields().len();
    let working = plan.working_rows(&vec![DataType::Int64; width])?;
    let rows = plan.get(working)?;
    let step = step(plan, rows)?;
    let id = plan.recurse(Recursive { working, anchor, step, identity, max_depth: MAX_DEPTH })?;
    if identity.is_some() { Ok(id) } else { plan.derive(plan.get(id)?.project(0..width)?, 1, None) }
}

/// `None` if a step fails, or if it goes too deep.
fn levels(anchor: Bag, identity: Option<usize>, step: impl Fn(&Bag) -> Option<Bag>) -> Option<Bag> {
    let (mut all, mut found, mut level) = (Bag::new(), BTreeSet::new(), anchor);
    for depth in 0.. {
        if let Some(identity) = identity {
            let is_new = |row: &Vec<_>| found.insert(row[..identity].to_vec());
            level = positive(level).into_keys().filter(is_new).map(|row| (row, 1)).collect();
        }
        if level.is_empty() {
            break;
        } else if depth > MAX_DEPTH {
            return None;
        }
        all = bag(all.into_iter().chain(level.clone()));
        level = step(&level)?;
    }
    Some(all)
}

/// Joins `rows` to `outer` by their first column.
fn joined(plan: &mut Plan, rows: Flow, outer: ArrangementId) -> Result<Flow, PlanError> {
    let inner = plan.derive(rows, 1, None)?;
    plan.join(inner, outer)
}

fn zero() -> Flow {
    Flow::constant(RecordBatch::try_from_iter([("", Arc::new(Int64Array::from(vec![0])) as ArrayRef)]).unwrap())
}

fn reached(plan: &mut Plan) -> Result<ArrangementId, PlanError> {
    recursion(plan, zero(), Some(1), |plan, rows| joined(plan, rows, BOUNDS)?.project([2, 1]))
}

fn expected_reached(world: &World) -> Option<Bag> {
    levels(bag([(vec![Some(0)], 1)]), Some(1), |rows| Some(project(&join(rows, &world.bounds), &[1])))
}

fn filtered(mut rows: Bag, less: usize, greater: usize) -> Bag {
    rows.retain(|row, _| row[less].is_some() && row[less] < row[greater]);
    rows
}

pub const RECURSIVE_VIEWS: &[View] = &[
    View { name: "facts", add: |_| Ok(FACTS), answer: |world| Some(world.facts.clone()) },
    View { name: "an index", add: by_group, answer: |world| Some(project(&world.facts, &[1, 0, 2])) },
    View { name: "what is reached from a constant", add: reached, answer: expected_reached },
    View {
        name: "a closure, with the outer side on the left",
        add: |plan| {
            recursion(plan, plan.get(BOUNDS)?, Some(2), |plan, rows| {
                let (inner, facts) = (plan.derive(rows.project([1, 0, 2])?, 1, None)?, by_group(plan)?);
                plan.join(facts, inner)?.project([3, 1, 4])
            })
        },
        answer: |world| {
            let facts = project(&world.facts, &[1, 0, 2]);
            levels(world.bounds.clone(), Some(2), |rows| Some(project(&join(&facts, &project(rows, &[1, 0])), &[3, 1])))
        },
    },
    View {
        name: "two joins in a row, from a join",
        add: |plan| {
            recursion(plan, plan.join(LATEST, FACTS)?.project([2])?, Some(1), |plan, rows| {
                let half = joined(plan, rows, BOUNDS)?.project([2, 1])?;
                joined(plan, half, FACTS)?.project([2, 1])
            })
        },
        answer: |world| {
            levels(project(&join(&world.latest, &world.facts), &[2]), Some(1), |rows| {
                Some(project(&join(&project(&join(rows, &world.bounds), &[1]), &world.facts), &[1]))
            })
        },
    },
    View {
        name: "the first of several spellings",
        add: |plan| {
            let anchor = plan.get(LATEST)?.filter(binary(0, Operator::Lt, 1))?;
            // The second column says where a row was reached from.
            recursion(plan, anchor, Some(1), |plan, rows| {
                joined(plan, rows, BOUNDS)?.filter(binary(0, Operator::LtEq, 0))?.project([3, 0, 2])
            })
        },
        answer: |world| {
            levels(filtered(world.latest.clone(), 0, 1), Some(1), |rows| {
                let mut pairs = project(&join(rows, &world.bounds), &[2, 0]);
                pairs.retain(|row, _| row[1].is_some());
                Some(pairs)
            })
        },
    },
    View {
        name: "all paths that rise",
        add: |plan| {
            recursion(plan, plan.get(FACTS)?.project([1])?, None, |plan, rows| {
                joined(plan, rows, BOUNDS)?.filter(binary(0, Operator::Lt, 2))?.project([2, 1])
            })
        },
        answer: |world| {
            let step = |rows: &Bag| Some(project(&filtered(join(rows, &world.bounds), 0, 1), &[1]));
            levels(project(&world.facts, &[1]), None, step)
        },
    },
    View {
        name: "all paths, which may not end",
        add: |plan| {
            recursion(plan, zero(), None, |plan, rows| {
                joined(plan, rows, BOUNDS)?.filter(binary(0, Operator::LtEq, 2))?.project([2, 1])
            })
        },
        answer: |world| {
            levels(bag([(vec![Some(0)], 1)]), None, |rows| {
                let mut pairs = join(rows, &world.bounds);
                pairs.retain(|row, _| row[0].is_some() && row[0] <= row[1]);
                Some(project(&pairs, &[1]))
            })
        },
    },
    View {
        name: "a step that may fail",
        add: |plan| {
            recursion(plan, plan.get(BOUNDS)?.project([0])?, Some(1), |plan, rows| {
                let pairs = joined(plan, rows, LATEST)?;
                let depth = pairs.column(1)?;
                pairs.map(vec![binary(0, Operator::Divide, 2), depth])
            })
        },
        answer: |world| {
            levels(project(&world.bounds, &[0]), Some(1), |rows| {
                let quotient =
                    |row: &Vec<Option<i64>>| row[0].zip(row[1]).map_or(Some(None), |(a, b)| a.checked_div(b).map(Some));
                let quotients =
                    join(rows, &world.latest).into_iter().map(|(row, count)| Some((vec![quotient(&row)?], count)));
                Some(bag(quotients.collect::<Option<Vec<_>>>()?))
            })
        },
    },
    View {
        name: "a recursion over a recursion, summed",
        add: |plan| {
            let first = reached(plan)?;
            let second =
                recursion(plan, plan.get(first)?, Some(1), |plan, rows| joined(plan, rows, FACTS)?.project([2, 1]))?;
            sum_of(plan, plan.get(second)?, 0)
        },
        answer: |world| {
            sums(&levels(expected_reached(world)?, Some(1), |rows| Some(project(&join(rows, &world.facts), &[1])))?, 0)
        },
    },
];
