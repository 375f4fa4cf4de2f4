//! Makes a one-off query's counts and sums carry signed counts as a view's do.
//!
//! Where groups are formed from filters, inner joins and unions of relations, each row keeps its count as a column, its
//! *weight*, and is not repeated. Everywhere else a query sees only rows whose count is positive. That is the view's
//! answer as long as no count is negative, so a query first looks at [`Tree::scans_that_drop_counts`].

use std::sync::Arc;

use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::{Aggregate, Aggregator, Ids, Join, JoinKey, JoinKind, Origin, Tree, same};
use crate::kernel::{Arithmetic, Kernel, decimal::scale_of};
use crate::scalar::{Column, Scalar, build};
use crate::{Relation, Result};

/// What is known of the counts of the rows that a query reads.
#[derive(Clone, Copy, PartialEq)]
pub enum Counts {
    /// None is negative where that would matter.
    Positive,
    /// Some are negative. Weights go through all that a view carries them through, whatever it costs.
    Signed,
}

/// A relation, its columns, and the filter that sits on it.
pub type FilteredScan<'a> = (&'a Arc<Relation>, &'a [Column], &'a [Scalar]);

impl Tree {
    pub fn filtered_scan(&self) -> Option<FilteredScan<'_>> {
        let (source, predicates) = match self {
            Self::Filter { input, predicates } => (&**input, &predicates[..]),
            _ => (self, &[][..]),
        };
        let Self::Get { origin: Origin::Relation(relation), columns } = source else { return None };
        Some((relation, columns, predicates))
    }

    /// The scans in which a negative count would make the rows of `outputs` differ from a view's.
    pub fn scans_that_drop_counts(&self, outputs: &[Column]) -> Vec<FilteredScan<'_>> {
        let mut bottom = self;
        while let Self::Map { input, .. } | Self::Filter { input, .. } | Self::Top { input, .. } = bottom {
            bottom = input;
        }
        // Whole rows stay distinct, so none can cancel another.
        if matches!(bottom, Self::Get { columns, .. } if columns.iter().all(|column| outputs.contains(column))) {
            return Vec::new();
        }
        let (mut scans, mut pending) = (Vec::new(), vec![(self, false)]);
        while let Some((tree, is_weighed)) = pending.pop() {
            if let Some(scan) = tree.filtered_scan() {
                scans.extend((!is_weighed).then_some(scan));
                continue;
            }
            let is_weighed = match tree {
                Self::Reduce { aggregates, .. } => aggregates.iter().all(|(_, each)| each.is_linear()),
                _ => is_weighed && tree.carries_weights(Counts::Positive),
            };
            pending.extend(tree.inputs().into_iter().map(|input| (input, is_weighed)));
        }
        scans
    }

    /// Has a `Reduce` add up weights, and says whether it found any. Asked again, no `Reduce` that it has made finds any.
    pub fn weigh_groups(&mut self, ids: &mut Ids, counts: Counts) -> Result<bool> {
        let Self::Reduce { input, keys, aggregates } = self else { return Ok(false) };
        if aggregates.iter().any(|(_, each)| matches!(each.function, Aggregator::Other(..))) {
            return Ok(false);
        }
        if counts == Counts::Signed && !aggregates.iter().all(|(_, each)| each.is_linear()) {
            let has_weights = Self::clone(input).weigh(ids, counts)?.is_some();
            if has_weights {
                *self = reduced_apart(input, keys, aggregates, ids)?;
            }
            return Ok(has_weights);
        }
        let Some(weight) = input.weigh(ids, counts)? else { return Ok(false) };
        let results;
        (*aggregates, results) = add_up(ids, &mut Weight(weight), keys.is_empty(), std::mem::take(aggregates));
        *self = results.of(std::mem::replace(self, Self::unit()));
        Ok(true)
    }

    /// Whether each row that this operator gives counts as often as the rows that it is made from.
    fn carries_weights(&self, counts: Counts) -> bool {
        match self {
            // Each copy of a row has random numbers of its own.
            Self::Map { computed, .. } | Self::Unnest { lists: computed, .. } => {
                !computed.iter().any(|(_, scalar)| scalar.is_volatile())
            }
            Self::Get { .. } | Self::Filter { .. } | Self::Union { .. } => true,
            Self::Join(join) => join.kind == JoinKind::Inner || counts == Counts::Signed && join.is_linear_in_left(),
            Self::Top { top, .. } => counts == Counts::Signed && top.is_fence() && !top.drops_signs,
            _ => false,
        }
    }

    /// Gives the rows a weight, and says what it is. `None` if each row counts once.
    pub fn weigh(&mut self, ids: &mut Ids, counts: Counts) -> Result<Option<Scalar>> {
        if !self.carries_weights(counts) {
            return Ok(None);
        }
        Ok(match self {
            Self::Get { origin, columns } => {
                let Origin::Relation(relation) = origin else { return Ok(None) };
                *origin = Origin::Signed(relation.clone());
                columns.push(ids.column(crate::DIFF, SqlType::Int64));
                columns.last().map(Column::scalar)
            }
            Self::Map { input, .. }
            | Self::Filter { input, .. }
            | Self::Top { input, .. }
            | Self::Unnest { input, .. } => input.weigh(ids, counts)?,
            Self::Join(join) if join.kind != JoinKind::Inner => join.left.weigh(ids, counts)?,
            Self::Join(join) => match (join.left.weigh(ids, counts)?, join.right.weigh(ids, counts)?) {
                (Some(left), Some(right)) => Some(build::arithmetic(left, Arithmetic::Multiply, right)?),
                (left, right) => left.or(right),
            },
            Self::Union { columns, branches } => {
                let weights = branches.iter_mut().map(|branch| branch.tree.weigh(ids, counts));
                let weights = weights.collect::<Result<Vec<_>>>()?;
                if weights.iter().all(Option::is_none) {
                    return Ok(None);
                }
                for (branch, weight) in branches.iter_mut().zip(weights) {
                    let weight = weight.unwrap_or_else(|| build::literal(1_i64));
                    let column = ids.column(crate::DIFF, SqlType::Int64);
                    branch.tree = std::mem::replace(&mut branch.tree, Self::unit()).map(vec![(column.clone(), weight)]);
                    branch.columns.push(column);
                }
                columns.push(ids.column(crate::DIFF, SqlType::Int64));
                columns.last().map(Column::scalar)
            }
            _ => None,
        })
    }
}

impl Aggregate {
    pub fn is_linear(&self) -> bool {
        matches!(self.function, Aggregator::Count | Aggregator::Sum) && !self.distinct
    }
}

impl Join {
    /// Whether a view matches a left row without regard to its count. It does if only keys pair the two sides.
    fn is_linear_in_left(&self) -> bool {
        let left = self.left.columns();
        let (_, rest) = JoinKey::split(&self.on, &left, &self.right.columns());
        self.kind != JoinKind::Full && rest.iter().all(|test| test.uses_only(&left))
    }
}

/// Groups as a view forms them. Counts and sums decide whether a group has a row. The extremes, and each aggregate with
/// `DISTINCT`, see those values of their arguments whose counts add up to more than zero.
fn reduced_apart(
    input: &Tree,
    keys: &[(Column, Scalar)],
    aggregates: &[(Column, Aggregate)],
    ids: &mut Ids,
) -> Result<Tree> {
    let (mut linear, mut rest): (Vec<_>, Vec<_>) = aggregates.iter().cloned().partition(|(_, each)| each.is_linear());
    let count = ids.column("count", SqlType::Int64);
    linear.push((count.clone(), Aggregate::of(Aggregator::Count, Vec::new())));
    let mut groups = input.clone().reduce(keys.to_vec(), linear);
    groups.weigh_groups(ids, Counts::Signed)?;

    let key_columns = Vec::from_iter(keys.iter().map(|(column, _)| column.clone()));
    let mut results = Vec::new();
    while let Some((_, first)) = rest.first().cloned() {
        let is_alike =
            |each: &Aggregate| each.distinct == first.distinct && (!each.distinct || each.args == first.args);
        let mut distinct = Vec::from_iter(keys.iter().map(|(column, key)| (ids.copy(column), key.clone())));
        let own_keys = Vec::from_iter(distinct.iter().map(|(column, _)| (ids.copy(column), column.scalar())));
        let mut own_aggregates = Vec::new();
        for (column, mut aggregate) in rest.extract_if(.., |(_, each)| is_alike(each)) {
            for arg in &mut aggregate.args {
                let value = ids.column("", arg.data_type());
                distinct.push((value.clone(), std::mem::replace(arg, value.scalar())));
            }
            let own = ids.copy(&column);
            let result = build::case([(is_positive(count.scalar()), own.scalar())], of_no_rows(&column, &aggregate));
            results.push((column, result));
            own_aggregates.push((own, aggregate));
        }
        let mut values = input.clone().reduce(distinct, Vec::new());
        values.weigh_groups(ids, Counts::Signed)?;
        let on = same(&key_columns, &Vec::from_iter(own_keys.iter().map(|(column, _)| column.clone())));
        groups = groups.join(JoinKind::Inner, values.reduce(own_keys, own_aggregates), on);
    }
    Ok(groups.map(results))
}

fn of_no_rows(column: &Column, aggregate: &Aggregate) -> Scalar {
    if aggregate.function == Aggregator::Count { build::literal(0_i64) } else { build::null(&column.data_type) }
}

/// What a `Reduce` aggregates, if each of its input's rows stands for several.
pub trait Terms {
    /// What sums to the number of rows, or of those in which `value` is not NULL.
    fn counted(&mut self, ids: &mut Ids, value: Option<&Scalar>) -> Scalar;
    /// The arguments of the sum of `value`.
    fn summed(&mut self, ids: &mut Ids, value: &Scalar) -> Vec<Scalar>;
    /// The argument of any other `function`, to which repeats make no difference.
    fn chosen(&mut self, ids: &mut Ids, function: &Aggregator, value: &Scalar) -> Scalar;
}

/// What makes the wanted aggregates of those that stand in for them.
pub struct Results {
    filter: Vec<Scalar>,
    computed: Vec<(Column, Scalar)>,
}

impl Results {
    pub fn of(self, groups: Tree) -> Tree {
        groups.filter(self.filter).map(self.computed)
    }
}

/// The aggregates of `terms` that stand in for `aggregates`.
pub fn add_up(
    ids: &mut Ids,
    terms: &mut dyn Terms,
    has_no_keys: bool,
    aggregates: Vec<(Column, Aggregate)>,
) -> (Vec<(Column, Aggregate)>, Results) {
    let mut sums = Sums { ids, terms, aggregates: Vec::new() };
    let present = is_positive(sums.count(None));
    let mut computed = Vec::new();
    for (column, aggregate) in aggregates {
        let (result, of_nothing) = sums.result(&column, aggregate);
        computed
            .push((column, if has_no_keys { build::case([(present.clone(), result)], of_nothing) } else { result }));
    }
    (sums.aggregates, Results { filter: if has_no_keys { Vec::new() } else { vec![present] }, computed })
}

/// The aggregates that stand in for those of one `Reduce`.
struct Sums<'a> {
    ids: &'a mut Ids,
    terms: &'a mut dyn Terms,
    aggregates: Vec<(Column, Aggregate)>,
}

impl Sums<'_> {
    fn of(&mut self, aggregate: Aggregate, data_type: &SqlType) -> Scalar {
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
        let weight = self.terms.counted(self.ids, value);
        build::coalesce(self.of(Aggregate::of(Aggregator::Sum, vec![weight]), &SqlType::Int64), build::literal(0_i64))
    }

    /// The aggregate's value, and its value for no rows.
    fn result(&mut self, column: &Column, aggregate: Aggregate) -> (Scalar, Scalar) {
        let of_nothing = of_no_rows(column, &aggregate);
        let result = match (&aggregate.function, aggregate.args.first(), aggregate.distinct) {
            (Aggregator::Count, value, false) => self.count(value),
            (Aggregator::Sum, Some(value), false) => {
                let terms = self.terms.summed(self.ids, value);
                let sum = self.of(Aggregate::of(Aggregator::Sum, terms), &column.data_type);
                build::only_if(is_positive(self.count(Some(value))), sum)
            }
            _ => {
                let args =
                    aggregate.args.iter().map(|arg| self.terms.chosen(self.ids, &aggregate.function, arg)).collect();
                self.of(Aggregate { args, ..aggregate }, &column.data_type)
            }
        };
        (result, of_nothing)
    }
}

/// The terms of rows that each stand for so many.
pub struct Weight(pub Scalar);

impl Terms for Weight {
    fn counted(&mut self, _: &mut Ids, value: Option<&Scalar>) -> Scalar {
        let counted = |value: &Scalar| build::only_if(build::not(build::is_null(value.clone())), self.0.clone());
        value.map_or_else(|| self.0.clone(), counted)
    }

    fn chosen(&mut self, _: &mut Ids, _: &Aggregator, value: &Scalar) -> Scalar {
        build::only_if(is_positive(self.0.clone()), value.clone())
    }

    /// A float's product would be rounded, so its weight goes beside it.
    fn summed(&mut self, _: &mut Ids, value: &Scalar) -> Vec<Scalar> {
        let (wide, whole) = match value.data_type() {
            SqlType::Float64 | SqlType::Numeric | SqlType::Bytea => return vec![value.clone(), self.0.clone()],
            SqlType::Decimal(29.., scale) | SqlType::WideDecimal(_, scale) => {
                (SqlType::WideDecimal(76, scale), SqlType::WideDecimal(19, 0))
            }
            exact => (SqlType::Decimal(38, scale_of(&exact.arrow())), SqlType::Decimal(19, 0)),
        };
        let factors = vec![build::cast(value.clone(), &wide), build::cast(self.0.clone(), &whole)];
        vec![build::kernel(Kernel::Arithmetic(Arithmetic::Multiply), factors, wide)]
    }
}

fn is_positive(number: Scalar) -> Scalar {
    build::test(number, Operator::Gt, build::literal(0_i64))
}
