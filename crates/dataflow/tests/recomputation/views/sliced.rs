//! Many views that each want a few values of one column, so that a tick slices the changes and leaves most of them idle.

use datafusion::physical_expr::expressions::lit;

use super::*;

/// The rows of `input` that have one of `values` in `column`.
fn only(plan: &Plan, input: ArrangementId, column: usize, values: &[i64]) -> Result<Flow, PlanError> {
    let is = |&value: &i64| -> Expression {
        Arc::new(BinaryExpr::new(Arc::new(Column::new("", column)), Operator::Eq, lit(value)))
    };
    let any = values.iter().map(is).reduce(|left, right| Arc::new(BinaryExpr::new(left, Operator::Or, right)));
    plan.get(input)?.demanding(column, Arc::new(Int64Array::from(values.to_vec())))?.filter(any.unwrap())
}

fn having(rows: &Bag, column: usize, values: &[i64]) -> Bag {
    bag(rows.clone().into_iter().filter(|(row, _)| row[column].is_some_and(|value| values.contains(&value))))
}

/// They stay where they are.
const fn facts_of<const GROUP: i64>() -> View {
    View {
        name: "one group's facts",
        add: |plan| plan.derive(only(plan, FACTS, 1, &[GROUP])?, 1, None),
        answer: |world| Some(having(&world.facts, 1, &[GROUP])),
    }
}

const fn sum_of_two<const GROUP: i64>() -> View {
    View {
        name: "two groups' sums",
        add: |plan| sum_of(plan, only(plan, FACTS, 1, &[GROUP, GROUP + 2])?.project([1, 2])?, 1),
        answer: |world| sums(&project(&having(&world.facts, 1, &[GROUP, GROUP + 2]), &[1, 2]), 1),
    }
}

const fn joined<const GROUP: i64>() -> View {
    View {
        name: "one group's facts, joined",
        add: |plan| {
            let facts = plan.derive(only(plan, FACTS, 1, &[GROUP])?.project([1, 0, 2])?, 1, None)?;
            plan.derive(plan.join(facts, BOUNDS)?, 1, None)
        },
        answer: |world| Some(join(&project(&having(&world.facts, 1, &[GROUP]), &[1, 0, 2]), &world.bounds)),
    }
}

/// It reads an index, which may have hot keys, lag, or be emptied.
const fn distinct_of<const ID: i64>() -> View {
    View {
        name: "one id's distinct amounts, from an index",
        add: |plan| {
            let facts = by_group(plan)?;
            plan.derive(only(plan, facts, 1, &[ID])?.project([0, 2])?, 1, Some(Reducer::Distinct))
        },
        answer: |world| {
            let amounts = positive(project(&having(&world.facts, 0, &[ID]), &[1, 2]));
            Some(amounts.into_keys().map(|row| (row, 1)).collect())
        },
    }
}

/// It fails only for its own row.
const fn quotient_of<const ID: i64>() -> View {
    View {
        name: "one row's quotient",
        add: |plan| plan.derive(only(plan, LATEST, 0, &[4 * ID])?.map(vec![binary(0, Operator::Divide, 1)])?, 1, None),
        answer: |world| {
            let latest = having(&world.latest, 0, &[4 * ID]);
            Some(project(&expected_quotients(&World { latest, ..World::default() })?, &[1]))
        },
    }
}

/// It reads a view that a local stage derives.
const fn copy_of<const ID: i64>() -> View {
    View {
        name: "one row of the quotients",
        add: |plan| {
            let quotients = quotients(plan)?;
            plan.derive(only(plan, quotients, 0, &[4 * ID])?, 1, None)
        },
        answer: |world| Some(having(&expected_quotients(world)?, 0, &[4 * ID])),
    }
}

macro_rules! views {
    ($($shape:ident: $($value:literal)*;)*) => {
        &[VIEWS[0], VIEWS[2], VIEWS[8], VIEWS[20], $($($shape::<$value>(),)*)*]
    };
}

/// As views come and go, each input has enough readers to be sliced about half of the time.
pub const SLICED_VIEWS: &[View] = views! {
    facts_of: 0 1 2 3 4 5 6;
    sum_of_two: 0 1 2 3;
    joined: 0 1 2 3;
    distinct_of: 0 1 2 3 4 5 6 7 8 9 10 11;
    quotient_of: 0 1 2 3 4 5 6 7 8 9 10 11 12;
    copy_of: 0 1 2 3 4 5 6 7 8 9 10 11 12;
};
