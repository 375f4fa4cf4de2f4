//! A filter above a join that needs only one side drops that side's rows before they are paired.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use dataflow::local::LocalCluster;
use dataflow::{Expression, Flow, Input, Plan};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use repr::{ArrangementId, Time};
use trace::{Column, Schema, Updates};

const LEFT: ArrangementId = ArrangementId(1);
const RIGHT: ArrangementId = ArrangementId(2);

/// Two tables of a key and a value, which keep their history.
fn tables() -> Plan {
    let column = || vec![Column::new(DataType::Int64, false)];
    let mut plan = Plan::default();
    for table in [LEFT, RIGHT] {
        plan.add_table(table, Schema::new(column(), column()).unwrap()).unwrap();
        plan.retain(table, u64::MAX);
    }
    plan
}

/// `values`, all under the key 1.
fn rows(table: ArrangementId, values: impl IntoIterator<Item = i64>, diff: i64) -> Input {
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(values));
    let keys = Arc::new(Int64Array::from(vec![1; values.len()]));
    let diffs = vec![diff; values.len()];
    Input {
        table,
        updates: Updates::new(vec![keys, values], Time::MIN, diffs),
        presorted: None,
        producer: "".into(),
        ordinal: 0,
    }
}

fn binary(left: Expression, operator: Operator, right: Expression) -> Expression {
    Arc::new(BinaryExpr::new(left, operator, right))
}

fn multiples(flow: Flow, column: usize, of: i64) -> Flow {
    let remainder = binary(flow.column(column).unwrap(), Operator::Modulo, lit(of));
    flow.filter(binary(remainder, Operator::Eq, lit(0_i64))).unwrap()
}

fn tick(cluster: &mut LocalCluster, inputs: Vec<Input>) {
    cluster.tick(Time(cluster.time().0 + 1_000), inputs).unwrap();
}

/// The count of each pair of values.
fn pairs(cluster: &LocalCluster, id: ArrangementId) -> BTreeMap<(i64, i64), i64> {
    let mut pairs = BTreeMap::new();
    for rows in cluster.read(id).unwrap() {
        let value = |column: usize, row| rows.columns[column].as_primitive::<Int64Type>().value(row);
        pairs.extend((0..rows.len()).map(|row| ((value(1, row), value(2, row)), rows.diffs[row])));
    }
    pairs
}

fn work_updates(cluster: &LocalCluster, id: ArrangementId) -> u64 {
    let stats = cluster.workers().iter().flat_map(|worker| worker.stats());
    stats.filter(|stats| stats.id == id).map(|stats| stats.work_updates).sum()
}

#[test]
fn a_hot_key_costs_its_rows_and_the_pairs_that_pass_whichever_side_is_filtered_or_changes() {
    const ROWS: i64 = 20_000;
    const STRIDE: i64 = 5_000;
    for (filtered, workers) in [(1, 1), (2, 1), (1, 3), (2, 3)] {
        let mut plan = tables();
        let mut cluster = LocalCluster::new(workers, Arc::new(plan.clone()), Time::MIN).unwrap();
        let flow = multiples(plan.join(LEFT, RIGHT).unwrap(), filtered, STRIDE);
        // One view follows each change, and the other is built from their history.
        let followed = plan.derive(flow.clone(), 3, None).unwrap();
        cluster.set_plan(&Arc::new(plan.clone()));
        tick(&mut cluster, vec![rows(LEFT, 0..ROWS, 1)]);
        tick(&mut cluster, vec![rows(RIGHT, 0..ROWS, 1)]);
        tick(&mut cluster, vec![rows(LEFT, 0..ROWS / 2, -1)]);
        let built = plan.derive(flow, 2, None).unwrap();
        plan.retain(built, u64::MAX);
        cluster.set_plan(&Arc::new(plan));
        tick(&mut cluster, Vec::new());

        let stride = |column| if column == filtered { STRIDE as usize } else { 1 };
        let partners = |left| (0..ROWS).step_by(stride(2)).map(move |right| ((left, right), 1));
        let expected = BTreeMap::from_iter((ROWS / 2..ROWS).step_by(stride(1)).flat_map(partners));
        for view in [followed, built] {
            assert!(pairs(&cluster, view) == expected);
            // Pairing first would take all of ROWS * ROWS.
            let work = work_updates(&cluster, view);
            assert!(work < (ROWS * ROWS / 100) as u64, "{work} updates");
        }
    }
}

#[test]
fn a_row_that_a_filter_fails_on_is_an_error_only_while_it_has_a_partner_that_passes() {
    for (failing, column, other) in [(LEFT, 1, RIGHT), (RIGHT, 2, LEFT)] {
        let mut plan = tables();
        let joined = plan.join(LEFT, RIGHT).unwrap();
        let quotient = binary(lit(12_i64), Operator::Divide, joined.column(column).unwrap());
        let flow = multiples(joined.filter(binary(quotient, Operator::Gt, lit(2_i64))).unwrap(), 3 - column, 2);
        let view = plan.derive(flow, 3, None).unwrap();
        let mut cluster = LocalCluster::new(2, Arc::new(plan), Time::MIN).unwrap();
        tick(&mut cluster, vec![rows(failing, [0, 4, 12], 1), rows(other, [1], 1)]);
        assert!(pairs(&cluster, view).is_empty());
        tick(&mut cluster, vec![rows(other, [4], 1)]);
        assert!(cluster.read(view).unwrap_err().contains("zero"));
        tick(&mut cluster, vec![rows(failing, [0], -1)]);
        assert_eq!(pairs(&cluster, view), BTreeMap::from([((4, 4), 1)]));
    }
}
