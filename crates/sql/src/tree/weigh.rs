//! Makes a one-off query's counts and sums carry signed counts as a view's do.
//!
//! Where groups are formed from filters, inner joins and unions of relations, each row keeps its count as a column, its
//! *weight*, and is not repeated. Everywhere else a query sees only rows whose count is positive.

use arrow::datatypes::DataType;
use datafusion::logical_expr::Operator;

use super::{Aggregate, Aggregator, Ids, JoinKind, Origin, Tree};
use crate::Result;
use crate::kernel::{Arithmetic, Kernel, decimal::scale_of};
use crate::scalar::{Column, Scalar, build};

impl Tree {
    pub fn weigh_groups(&mut self, ids: &mut Ids) -> Result<()> {
        let Self::Reduce { input, keys, aggregates } = self else {
            return self.inputs_mut().into_iter().try_for_each(|input| input.weigh_groups(ids));
        };
        if aggregates.iter().any(|(_, each)| matches!(each.function, Aggregator::Other(..))) {
            return input.weigh_groups(ids);
        }
        let Some(weight) = input.weigh(ids)? else { return Ok(()) };
        let mut sums = Sums { ids, weight, aggregates: Vec::new() };
        let present = is_positive(sums.count(None));
        let mut results = Vec::new();
        for (column, aggregate) in std::mem::take(aggregates) {
            let (result, of_nothing) = sums.result(&column, aggregate);
            results.push((
                column,
                if keys.is_empty() { build::case([(present.clone(), result)], of_nothing) } else { result },
            ));
        }
        let filter = if keys.is_empty() { Vec::new() } else { vec![present] };
        *aggregates = sums.aggregates;
        *self = std::mem::replace(self, Self::unit()).filter(filter).map(results);
        Ok(())
    }

    /// Gives the rows a weight, and says what it is. `None` if each row counts once.
    fn weigh(&mut self, ids: &mut Ids) -> Result<Option<Scalar>> {
        Ok(match self {
            Self::Get { origin, columns } => {
                let Origin::Relation(relation) = origin else { return Ok(None) };
                *origin = Origin::Signed(relation.clone());
                columns.push(ids.column(crate::DIFF, DataType::Int64));
                columns.last().map(Column::scalar)
            }
            // Each copy of a row has random numbers of its own.
            Self::Map { input, computed } if !computed.iter().any(|(_, scalar)| scalar.is_volatile()) => {
                input.weigh(ids)?
            }
            Self::Filter { input, .. } => input.weigh(ids)?,
            Self::Join(join) if join.kind == JoinKind::Inner => match (join.left.weigh(ids)?, join.right.weigh(ids)?) {
                (Some(left), Some(right)) => Some(build::arithmetic(left, Arithmetic::Multiply, right)?),
                (left, right) => left.or(right),
            },
            Self::Union { columns, branches } => {
                for branch in branches {
                    let weight = branch.tree.weigh(ids)?.unwrap_or_else(|| build::literal(1_i64));
                    let column = ids.column(crate::DIFF, DataType::Int64);
                    branch.tree = std::mem::replace(&mut branch.tree, Self::unit()).map(vec![(column.clone(), weight)]);
                    branch.columns.push(column);
                }
                columns.push(ids.column(crate::DIFF, DataType::Int64));
                columns.last().map(Column::scalar)
            }
            _ => self.weigh_groups(ids).map(|()| None)?,
        })
    }
}

/// The aggregates that stand in for those of one `Reduce`.
struct Sums<'a> {
    ids: &'a mut Ids,
    weight: Scalar,
    aggregates: Vec<(Column, Aggregate)>,
}

impl Sums<'_> {
    fn of(&mut self, aggregate: Aggregate, data_type: &DataType) -> Scalar {
        // Sums of an INTEGER and of a BIGINT may have equal terms, and still differ in their types.
        let is_same = |(column, known): &&(Column, Aggregate)| *known == aggregate && column.data_type == *data_type;
        if let Some((column, _)) = self.aggregates.iter().find(is_same) {
            return column.scalar();
        }
        let column = self.ids.column("weighed", data_type.clone());
        self.aggregates.push((column.clone(), aggregate));
        column.scalar()
    }

    /// The weight of all rows, or of those in which `value` is not NULL.
    fn count(&mut self, value: Option<&Scalar>) -> Scalar {
        let counted = |value: &Scalar| build::only_if(build::not(build::is_null(value.clone())), self.weight.clone());
        let weight = value.map_or_else(|| self.weight.clone(), counted);
        build::coalesce(self.of(Aggregate::of(Aggregator::Sum, vec![weight]), &DataType::Int64), build::literal(0_i64))
    }

    /// The aggregate's value, and its value for no rows.
    fn result(&mut self, column: &Column, aggregate: Aggregate) -> (Scalar, Scalar) {
        let of_nothing = if aggregate.function == Aggregator::Count {
            build::literal(0_i64)
        } else {
            build::null(&column.data_type)
        };
        let result = match (&aggregate.function, aggregate.args.first(), aggregate.distinct) {
            (Aggregator::Count, value, false) => self.count(value),
            (Aggregator::Sum, Some(value), false) => {
                let sum = self.of(Aggregate::of(Aggregator::Sum, self.terms(value)), &column.data_type);
                build::only_if(is_positive(self.count(Some(value))), sum)
            }
            _ => {
                let positive = |arg: &Scalar| build::only_if(is_positive(self.weight.clone()), arg.clone());
                let args = aggregate.args.iter().map(positive).collect();
                self.of(Aggregate { args, ..aggregate }, &column.data_type)
            }
        };
        (result, of_nothing)
    }

    /// What to sum for `value`. A float's product would be rounded, so its weight goes beside it.
    fn terms(&self, value: &Scalar) -> Vec<Scalar> {
        let (wide, whole) = match value.data_type() {
            DataType::Float64 => return vec![value.clone(), self.weight.clone()],
            DataType::Decimal128(29.., scale) | DataType::Decimal256(_, scale) => {
                (DataType::Decimal256(76, scale), DataType::Decimal256(19, 0))
            }
            exact => (DataType::Decimal128(38, scale_of(&exact)), DataType::Decimal128(19, 0)),
        };
        let factors = vec![build::cast(value.clone(), &wide), build::cast(self.weight.clone(), &whole)];
        vec![build::kernel(Kernel::Arithmetic(Arithmetic::Multiply), factors, wide)]
    }
}

fn is_positive(number: Scalar) -> Scalar {
    build::test(number, Operator::Gt, build::literal(0_i64))
}
