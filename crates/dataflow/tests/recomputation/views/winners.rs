//! The first rows of a table that only grows.

use dataflow::{Plan, PlanError, Ranking, Top};
use repr::ArrangementId;
use trace::ColumnOrder;

use super::{Bag, EVENTS, Row, View, World, bag, expected_quotients, groups, project, quotients};

/// Of `(group, id, amount)` by falling amount, in each group or in all. It leaves out the first `offset` ranks of three.
fn first(plan: &mut Plan, keys: usize, ranking: Ranking, offset: u64) -> Result<ArrangementId, PlanError> {
    let order = vec![ColumnOrder { column: 2 - keys, descending: true, nulls_first: false }];
    let top = Top { order, ranking, offset, limit: Some(3 - offset), with_rank: false };
    let kept = plan.top(plan.get(EVENTS)?.project([1, 0, 2])?, keys, top)?;
    let id = plan.derive(kept, 1, None)?;
    assert!(plan.upstream(id).iter().any(|id| plan.arrangement(*id).is_some_and(|it| it.noun() == "winning rows")));
    Ok(id)
}

fn expected(world: &World, keys: usize, ranking: Ranking, offset: usize) -> Option<Bag> {
    let mut kept = Vec::new();
    for rows in groups(&project(&world.events, &[1, 0, 2]), keys).into_values() {
        let mut rows: Vec<Row> = rows.into_iter().flat_map(|(row, count)| vec![row; count as usize]).collect();
        rows.sort_by_key(|row| (std::cmp::Reverse(row[2]), row[0].is_none(), row[0], row[1].is_none(), row[1]));
        for (at, row) in rows.iter().enumerate() {
            let mut better = Vec::from_iter(rows.iter().map(|other| other[2]).take_while(|other| *other > row[2]));
            if ranking == Ranking::DenseRank {
                better.dedup();
            }
            let before = if ranking == Ranking::RowNumber { at } else { better.len() };
            kept.extend((offset..3).contains(&before).then(|| (row.clone(), 1)));
        }
    }
    Some(bag(kept))
}

macro_rules! first {
    ($keys:literal, $ranking:ident, $offset:literal) => {
        View {
            name: concat!("winners by ", $keys, " keys and ", stringify!($ranking), ", after ", $offset),
            add: |plan| first(plan, $keys, Ranking::$ranking, $offset),
            answer: |world| expected(world, $keys, Ranking::$ranking, $offset),
        }
    };
}

pub const WINNING_VIEWS: &[View] = &[
    View { name: "events", add: |_| Ok(EVENTS), answer: |world| Some(world.events.clone()) },
    View { name: "quotients", add: quotients, answer: expected_quotients },
    first!(1, RowNumber, 0),
    first!(1, RowNumber, 1),
    first!(1, Rank, 0),
    first!(1, DenseRank, 1),
    first!(0, RowNumber, 0),
    first!(0, Rank, 1),
    first!(0, DenseRank, 0),
];
