//! Small views on larger ones that may fail, and views on the clock.

use dataflow::{Plan, PlanError};
use datafusion::logical_expr::Operator;
use repr::ArrangementId;

use super::{
    BOUNDS, Bag, FACTS, LATEST, View, World, bag, binary, bounded, expected_bounded, expected_quotients, join, project,
    quotients, sum_of, sums,
};

/// `(id; id / value, group, amount)`
fn priced(plan: &mut Plan) -> Result<ArrangementId, PlanError> {
    let quotients = quotients(plan)?;
    plan.derive(plan.join(quotients, FACTS)?, 1, None)
}

fn expected_priced(world: &World) -> Option<Bag> {
    Some(join(&expected_quotients(world)?, &world.facts))
}

/// `(value; id)` of the rows that are present from the square of their id, for `id` times `value` milliseconds. That is often less
/// than a tick.
fn fleeting(plan: &mut Plan) -> Result<ArrangementId, PlanError> {
    let latest = plan.get(LATEST)?;
    let columns = vec![latest.column(1)?, latest.column(0)?, binary(0, Operator::Multiply, 0)];
    let rows = latest.map([columns, vec![binary(0, Operator::Multiply, 1)]].concat())?;
    let columns = vec![rows.column(0)?, rows.column(1)?, rows.column(2)?, binary(2, Operator::Plus, 3)];
    let present = plan.during(rows.map(columns)?, Some(2), Some(3))?;
    plan.derive(present.project([0, 1])?, 1, None)
}

fn expected_fleeting(world: &World) -> Bag {
    let rows = world.latest.keys().filter_map(|row| row[0].zip(row[1]));
    let present = rows.filter(|(id, value)| (id * id..id * id + id * value).contains(&world.now));
    bag(present.map(|(id, value)| (vec![Some(value), Some(id)], 1)))
}

pub const STACKED_VIEWS: &[View] = &[
    View { name: "facts", add: |_| Ok(FACTS), answer: |world| Some(world.facts.clone()) },
    View { name: "priced facts", add: priced, answer: expected_priced },
    View {
        name: "a total of quotients",
        add: |plan| {
            let quotients = quotients(plan)?;
            sum_of(plan, plan.get(quotients)?.project([1])?, 0)
        },
        answer: |world| sums(&project(&expected_quotients(world)?, &[1]), 0),
    },
    View {
        name: "the quotients that are more than their ids, of which there are none",
        add: |plan| {
            let quotients = quotients(plan)?;
            plan.derive(plan.get(quotients)?.filter(binary(1, Operator::Gt, 0))?, 1, None)
        },
        answer: |world| expected_quotients(world).map(|_| Bag::new()),
    },
    View {
        name: "a total of priced facts",
        add: |plan| {
            let priced = priced(plan)?;
            sum_of(plan, plan.get(priced)?.project([1])?, 0)
        },
        answer: |world| sums(&project(&expected_priced(world)?, &[1]), 0),
    },
    View {
        name: "few of a join's rows, joined again",
        add: |plan| {
            let pairs = bounded(plan)?;
            let few = plan.derive(plan.get(pairs)?.filter(binary(1, Operator::Lt, 3))?.project([0, 1])?, 1, None)?;
            plan.derive(plan.join(few, BOUNDS)?, 1, None)
        },
        answer: |world| {
            let mut pairs = expected_bounded(world);
            pairs.retain(|row, _| row[1].is_some() && row[1] < row[3]);
            Some(join(&project(&pairs, &[0, 1]), &world.bounds))
        },
    },
    View { name: "fleeting rows", add: fleeting, answer: |world| Some(expected_fleeting(world)) },
    View {
        name: "a total of fleeting rows",
        add: |plan| {
            let fleeting = fleeting(plan)?;
            sum_of(plan, plan.get(fleeting)?.project([1])?, 0)
        },
        answer: |world| sums(&project(&expected_fleeting(world), &[1]), 0),
    },
    View {
        name: "a division that fails for a moment",
        add: |plan| {
            let fleeting = fleeting(plan)?;
            let rows = plan.get(fleeting)?;
            let columns = vec![rows.column(1)?, binary(1, Operator::Modulo, 0)];
            plan.derive(rows.map(columns)?.map(vec![binary(0, Operator::Divide, 1)])?, 1, None)
        },
        answer: |world| {
            let quotient = |row: &Vec<Option<i64>>| Some((vec![Some(row[1]?.checked_div(row[1]? % row[0]?)?)], 1));
            Some(bag(expected_fleeting(world).keys().map(quotient).collect::<Option<Vec<_>>>()?))
        },
    },
];
