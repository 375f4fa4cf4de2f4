//! Input that takes another way for being large has the same effect as any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use dataflow::local::LocalCluster;
use dataflow::{Input, Plan, Presort};
use repr::{ArrangementId, Time};
use trace::{Column, Schema, Updates};

const TABLE: ArrangementId = ArrangementId(1);

fn schema() -> Schema {
    let column = || vec![Column::new(DataType::Int64, false)];
    Schema::new(column(), column()).unwrap()
}

/// Each row is a key, a value and a count.
fn input(producer: &str, rows: &[[i64; 3]]) -> Input {
    let column = |at: usize| -> ArrayRef { Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row[at]))) };
    let updates = Updates::new(vec![column(0), column(1)], Time::MIN, Vec::from_iter(rows.iter().map(|row| row[2])));
    Input { table: TABLE, updates, presorted: None, producer: producer.into(), ordinal: 0 }
}

fn contents(cluster: &LocalCluster) -> BTreeMap<(i64, i64), i64> {
    let mut contents = BTreeMap::new();
    for rows in cluster.read(TABLE).unwrap() {
        let value = |column: usize, row| rows.columns[column].as_primitive::<Int64Type>().value(row);
        contents.extend((0..rows.len()).map(|row| ((value(0, row), value(1, row)), rows.diffs[row])));
    }
    contents
}

#[test]
fn presorted_rows_add_up_with_each_other_and_with_the_rest_of_their_tick() {
    let mut plan = Plan::default();
    plan.add_table(TABLE, schema()).unwrap();
    let rows = Vec::from_iter((0..600_000_i64).map(|n| [n % 400_000, (n % 400_000).pow(3), n % 3 - 1]));
    let others = Vec::from_iter(rows.iter().step_by(1000).map(|&[key, value, count]| [key, value, -count]));
    let mut sort = Presort::new(&plan, TABLE, &input("", &rows).updates).unwrap();
    let presorted = std::iter::repeat_with(|| sort.step().unwrap()).flatten().next();

    let mut cluster = LocalCluster::new(3, Arc::new(plan), Time(1)).unwrap();
    cluster.tick(Time(2), vec![Input { presorted, ..input("a", &[]) }, input("b", &others)]).unwrap();
    let mut expected = BTreeMap::new();
    rows.iter().chain(&others).for_each(|&[key, value, count]| *expected.entry((key, value)).or_default() += count);
    expected.retain(|_, count| *count != 0);
    assert!(contents(&cluster) == expected);
}

#[test]
fn upserts_take_effect_in_the_order_of_their_producers_names_however_long_those_are() {
    let mut plan = Plan::default();
    plan.add_upsert_table(TABLE, schema()).unwrap();
    let plan = Arc::new(plan);
    // Each writes fewer keys than the one before it in order of name.
    let names = ["a".repeat(1000), "b".to_owned(), "c".repeat(1000), "d".repeat(1000), "e".to_owned()];
    let write = |rank: usize| {
        let rows = Vec::from_iter((0..1000 * (5 - rank as i64)).map(|key| [key, rank as i64, 1]));
        input(&names[rank], &rows)
    };
    for workers in [1, 3] {
        let mut cluster = LocalCluster::new(workers, plan.clone(), Time(1)).unwrap();
        cluster.tick(Time(2), [3, 4, 0, 2, 1].map(write).into()).unwrap();
        assert!(contents(&cluster) == (0..5000).map(|key| ((key, 4 - key / 1000), 1)).collect());
    }
}
