//! Views that spell numbers as texts of up to 300 bytes, keep, join and order those, and read the numbers back.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, StringArray};
use arrow::datatypes::{DataType, Int64Type};
use dataflow::{Flow, Plan, PlanError, Ranking, Reducer, Top};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::ScalarFunctionExpr;
use repr::ArrangementId;
use trace::ColumnOrder;

use super::{BOUNDS, FACTS, VIEWS, View, bag, groups, join, positive, project};

/// Many are equally long, and differ only in their last bytes. Some are not ASCII.
fn spelled(number: i64) -> String {
    let letter = if number % 4 == 1 { "é" } else { "a" };
    letter.repeat([0, 14, 15, 31, 47, 63, 140][number.rem_euclid(7) as usize]) + &number.to_string()
}

/// `flow` with one column turned from a number to its text, or back.
fn turned(flow: Flow, column: usize) -> Result<Flow, PlanError> {
    let turn = |arguments: &[ColumnarValue]| {
        let given = arguments[0].to_array(1)?;
        let number = |text: &str| text.trim_start_matches(['a', 'é']).parse().ok().filter(|&it| spelled(it) == text);
        let turned: ArrayRef = match given.as_string_opt::<i32>() {
            Some(texts) => Arc::new(Int64Array::from_iter(texts.iter().map(|text| Some(number(text?).unwrap())))),
            None => {
                Arc::new(StringArray::from_iter(given.as_primitive::<Int64Type>().iter().map(|it| it.map(spelled))))
            }
        };
        Ok(turned.into())
    };
    let from = flow.columns().field(column).data_type().clone();
    let (name, to) = if from == DataType::Utf8 { ("number", DataType::Int64) } else { ("text", DataType::Utf8) };
    let function = Arc::new(create_udf(name, vec![from], to, Volatility::Immutable, Arc::new(turn)));
    let mut columns = (0..flow.columns().fields().len()).map(|it| flow.column(it)).collect::<Result<Vec<_>, _>>()?;
    let call = ScalarFunctionExpr::try_new(function, vec![columns[column].clone()], flow.columns(), Arc::default());
    columns[column] = Arc::new(call.unwrap());
    flow.map(columns)
}

/// `(group; id, amount)`, with the group and the amount as texts.
fn facts(plan: &mut Plan) -> Result<ArrangementId, PlanError> {
    plan.derive(turned(turned(plan.get(FACTS)?.project([1, 0, 2])?, 0)?, 2)?, 1, None)
}

fn with_numbers(plan: &mut Plan, flow: Flow, texts: [usize; 2]) -> Result<ArrangementId, PlanError> {
    plan.derive(texts.into_iter().try_fold(flow, turned)?, 1, None)
}

pub const TEXT_VIEWS: &[View] = &[
    VIEWS[8],
    View {
        name: "a join on a text, which passes another on",
        add: |plan| {
            let (facts, bounds) = (facts(plan)?, plan.derive(turned(plan.get(BOUNDS)?, 0)?, 1, None)?);
            let pairs = plan.derive(plan.join(facts, bounds)?, 1, None)?;
            with_numbers(plan, plan.get(pairs)?, [0, 2])
        },
        answer: |world| Some(join(&project(&world.facts, &[1, 0, 2]), &world.bounds)),
    },
    View {
        name: "distinct pairs of texts",
        add: |plan| {
            let facts = facts(plan)?;
            let distinct = plan.derive(plan.get(facts)?.project([0, 2])?, 2, Some(Reducer::Distinct))?;
            with_numbers(plan, plan.get(distinct)?, [0, 1])
        },
        answer: |world| Some(bag(positive(project(&world.facts, &[1, 2])).into_keys().map(|row| (row, 1)))),
    },
    View {
        name: "the greatest text of each group",
        add: |plan| {
            let order = vec![ColumnOrder { column: 0, descending: true, nulls_first: false }];
            let top = Top { order, ranking: Ranking::RowNumber, offset: 0, limit: Some(1), with_rank: false };
            let facts = facts(plan)?;
            let greatest = plan.top(plan.get(facts)?.project([0, 2])?, 1, top)?;
            with_numbers(plan, greatest, [0, 1])
        },
        answer: |world| {
            let groups = groups(&positive(project(&world.facts, &[1, 2])), 1).into_values();
            let greatest = groups.filter_map(|rows| rows.into_iter().max_by_key(|(row, _)| row[1].map(spelled)));
            Some(bag(greatest.map(|(row, _)| (row, 1))))
        },
    },
];
