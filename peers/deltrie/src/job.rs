//! Larchmont's tables and views as a plan.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use dataflow::{ArrangementId, Expression, Input, Plan, PlanError, Reducer};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use larchmont::workload::{DELIVERED, Format, Relation};
use trace::{Column, Schema, Time, Updates};

pub const PARCELS: ArrangementId = ArrangementId(1);
pub const ROUTES: ArrangementId = ArrangementId(2);

pub struct Job {
    pub plan: Arc<Plan>,
    /// What is checked, with the arrangement's column for each of the relation's.
    pub checked: Vec<(Relation, ArrangementId, Vec<usize>)>,
}

impl Job {
    pub fn new() -> Result<Job, PlanError> {
        let mut plan = Plan::default();
        for (id, empty) in [(PARCELS, Format::Integers.parcels(&[])), (ROUTES, Format::Integers.routes(&[]))] {
            let columns = input(id, &empty).updates.columns.into_iter();
            let mut key = Vec::from_iter(columns.map(|column| Column::new(column.data_type().clone(), false)));
            let values = key.split_off(1);
            plan.add_table(id, Schema::new(key, values)?)?;
        }
        let binary = |left, operator, right| Arc::new(BinaryExpr::new(left, operator, right)) as Expression;
        let sum = |sum| Some(Reducer::Accumulate(vec![sum]));
        let parcels = plan.get(PARCELS)?;
        let pending = parcels.clone().filter(binary(parcels.column(4)?, Operator::NotEq, lit(DELIVERED)))?;
        let inventory = plan.derive(pending.clone().project([2, 4, 5])?, 2, sum(DataType::Int64))?;
        let totals = plan.derive(parcels.project([1, 6])?, 1, sum(DataType::Decimal128(38, 0)))?;
        let by_route = plan.derive(pending.project([3, 0, 1, 2, 7])?, 1, None)?;
        let pairs = plan.join(by_route, ROUTES)?;
        let (promised, eta) = (pairs.column(4)?, pairs.column(6)?);
        let mut columns = [1, 2, 3, 0].map(|column| pairs.column(column)).into_iter().collect::<Result<Vec<_>, _>>()?;
        columns.push(binary(eta.clone(), Operator::Minus, promised.clone()));
        let late = plan.derive(pairs.filter(binary(eta, Operator::Gt, promised))?.map(columns)?, 5, None)?;
        let checked = [
            (Relation::Parcels, PARCELS, 8),
            (Relation::DepotInventory, inventory, 4),
            (Relation::LateParcels, late, 5),
            (Relation::CustomerTotals, totals, 3),
        ];
        let checked = checked.map(|(relation, id, width)| (relation, id, Vec::from_iter(0..width))).into();
        Ok(Job { plan: Arc::new(plan), checked })
    }
}

/// `rows` end in their counts.
pub fn input(table: ArrangementId, rows: &RecordBatch) -> Input {
    let (diffs, columns) = rows.columns().split_last().expect("rows have counts");
    let updates = Updates::new(columns.to_vec(), Time::MIN, diffs.as_primitive::<Int64Type>().values().clone());
    Input { table, updates, producer: "".into(), ordinal: 0 }
}
