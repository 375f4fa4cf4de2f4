//! Brings several aggregates of one group together by adding them up, which needs one arrangement where joins need two each.
//!
//! Each source gives its own columns, and zeros or NULLs for the others. An extreme is the sum of the one row that has it. A
//! group whose count is positive has rows in every source, and no other group is shown, so no zero stands for a missing row.

use dataflow::{Flow, Reducer};
use repr::SqlType;

use super::Maintainer;
use super::join::scalars;
use super::reduce::{Wanted, presence};
use super::rows::Rows;
use crate::Result;
use crate::logical_plan::{Aggregate, Aggregator};
use crate::scalar::{Column, Op, Scalar, build};

/// Every source pays for the columns of all, so no more than this many share an arrangement.
pub const MAX_SUMMANDS: usize = 8;

/// Rows to be counted and summed by group.
pub struct Summands {
    rows: Rows,
    keys: Vec<Scalar>,
    aggregates: Vec<(Column, Aggregate)>,
    /// What the query wants, if that is not the aggregates themselves.
    results: Vec<(Column, Scalar)>,
}

/// The type as which a value can be summed, and be had back unchanged.
fn summable_type(data_type: &SqlType) -> Option<SqlType> {
    match data_type {
        SqlType::Int16 | SqlType::Int32 | SqlType::Int64 | SqlType::Decimal(..) => Some(data_type.clone()),
        SqlType::Date => Some(SqlType::Int32),
        SqlType::Timestamp(_) => Some(SqlType::Int64),
        _ => None,
    }
}

pub fn is_summable(extreme: &Column) -> bool {
    summable_type(&extreme.data_type).is_some()
}

/// An argument as a value and the `FILTER` that it has, if that value may be computed for any row.
fn split_filter<'a>(rows: &Rows, argument: &'a Scalar) -> (&'a Scalar, Option<&'a Scalar>) {
    match argument.as_call() {
        Some((Op::Case, [filter, value, otherwise]))
            if otherwise.as_literal().is_some_and(|it| it.is_null()) && !rows.resolve(value).can_fail() =>
        {
            (value, Some(filter).filter(|filter| **filter != build::boolean(true)))
        }
        _ => (argument, None),
    }
}

impl Maintainer<'_> {
    /// `first` has each group's `keys`, and then its `extreme`, which [`is_summable`].
    pub(super) fn extreme_as_sum(&mut self, first: Rows, keys: &[Scalar], extreme: &Column) -> Summands {
        let summed_type = summable_type(&extreme.data_type).expect("only such an extreme is summed");
        let sum = self.scratch(if summed_type.is_integer() { &SqlType::Int64 } else { &summed_type });
        let keys = Vec::from_iter(keys.iter().map(|key| self.scratch(&key.data_type())));
        let value = build::cast(extreme.scalar(), &summed_type);
        let restored = build::cast(build::cast(sum.scalar(), &summed_type), &extreme.data_type);
        Summands {
            rows: first.naming(keys.iter().zip(0..)),
            keys: scalars(&keys),
            aggregates: vec![(sum, Aggregate::of(Aggregator::Sum, vec![value]))],
            results: vec![(extreme.clone(), restored)],
        }
    }

    /// Counts and sums with `DISTINCT`. Those of one value share an arrangement, whatever their filters.
    pub(super) fn distinct_summands(
        &mut self,
        rows: &Rows,
        keys: &[Scalar],
        aggregates: &[Wanted],
    ) -> Result<Vec<Summands>> {
        let mut rest = Vec::from_iter(aggregates.iter().map(|&wanted| (wanted, split_filter(rows, &wanted.1.args[0]))));
        let mut all = Vec::new();
        while let Some(&(_, (value, _))) = rest.first() {
            let alike = Vec::from_iter(rest.extract_if(.., |(_, (own, _))| *own == value));
            let mut filters = Vec::new();
            let positions = Vec::from_iter(alike.iter().map(|(_, (_, filter))| position_in(&mut filters, *filter)));
            let (values, own_keys, arguments) = self.distinct_values(rows, keys, value, &filters)?;
            let of_value = |(((column, aggregate), _), position): (&(Wanted, _), usize)| {
                (column.clone(), Aggregate::of(aggregate.function.clone(), vec![arguments[position].clone()]))
            };
            let aggregates = alike.iter().zip(positions).map(of_value).collect();
            all.push(Summands { rows: values, keys: own_keys, aggregates, results: Vec::new() });
        }
        Ok(all)
    }

    /// A row for each group and `value`, its keys, and for each of `filters` the value if that lets it pass.
    fn distinct_values(
        &mut self,
        rows: &Rows,
        keys: &[Scalar],
        value: &Scalar,
        filters: &[Option<&Scalar>],
    ) -> Result<(Rows, Vec<Scalar>, Vec<Scalar>)> {
        let all_filters: Option<Vec<Scalar>> = filters.iter().map(|filter| filter.cloned()).collect();
        let kept = all_filters.map_or_else(|| value.clone(), |all| build::only_if(build::or(all), value.clone()));
        let key = [keys, &[kept]].concat();
        if filters.len() == 1 {
            let (values, columns) = self.distinct(rows, &key)?;
            return Ok((values, scalars(&columns[..keys.len()]), scalars(&columns[keys.len()..])));
        }
        let passes = |filter: &Scalar| build::case([(filter.clone(), build::literal(1))], build::literal(0));
        let counted = Vec::from_iter(filters.iter().flatten().map(|filter| passes(filter)));
        let id = self.plan.derive(rows.flow(&[&key[..], &counted].concat())?, key.len(), Some(Reducer::Tally))?;

        let columns = Vec::from_iter(key.iter().map(|key| self.scratch(&key.data_type())));
        let counts = Vec::from_iter((0..=counted.len()).map(|_| self.scratch(&SqlType::Int64)));
        let values = Rows::stored(self.plan, id)?.naming(columns.iter().chain(&counts).zip(0..));
        let mut filtered_counts = counts[1..].iter();
        let argument = |filter: &Option<&Scalar>| {
            let count = filter.and_then(|_| filtered_counts.next()).unwrap_or(&counts[0]);
            let is_present = build::test(count.scalar(), datafusion::logical_expr::Operator::Gt, build::literal(0_i64));
            build::only_if(is_present, columns[keys.len()].scalar())
        };
        let arguments = filters.iter().map(argument).collect();
        Ok((values, scalars(&columns[..keys.len()]), arguments))
    }

    /// A row for each group, with its keys first. There is at least one source.
    pub(super) fn add_up(&mut self, sources: &[Summands]) -> Result<Rows> {
        let sums = match sources {
            [only] => self.accumulate(&only.rows, &only.keys, &Vec::from_iter(&only.aggregates))?,
            _ => self.accumulate_union(sources)?,
        };
        Ok(sums.define(sources.iter().flat_map(|source| source.results.clone())))
    }

    fn accumulate_union(&mut self, sources: &[Summands]) -> Result<Rows> {
        let mut sums = Vec::new();
        let mut term_columns = Vec::new();
        // Each term's source and value, and what the other sources give for it.
        let mut terms = Vec::new();
        for (position, source) in sources.iter().enumerate() {
            for (column, Aggregate { function, args, .. }) in &source.aggregates {
                let value = if *function == Aggregator::Count { presence(&args[0]) } else { args[0].clone() };
                let data_type = value.data_type();
                let is_nullable = source.rows.is_nullable(&source.rows.resolve(&value));
                let nothing = if is_nullable { build::null(&data_type) } else { build::zero(&data_type)? };
                let term = self.scratch(&data_type);
                sums.push((column.clone(), Aggregate::of(Aggregator::Sum, vec![term.scalar()])));
                term_columns.push(term);
                terms.push((position, value, nothing));
            }
        }
        let flow_of = |(position, source): (usize, &Summands)| {
            let terms = terms.iter().map(|(owner, value, nothing)| if *owner == position { value } else { nothing });
            source.rows.flow(&Vec::from_iter(source.keys.iter().chain(terms).cloned()))
        };
        let flow = Flow::union(sources.iter().enumerate().map(flow_of).collect::<Result<_>>()?)?;
        let keys = Vec::from_iter(sources[0].keys.iter().map(|key| self.scratch(&key.data_type())));
        self.accumulate(&Rows::of(flow, keys.iter().chain(&term_columns)), &scalars(&keys), &Vec::from_iter(&sums))
    }
}

/// Adds `item` unless it is there.
pub fn position_in<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    items.iter().position(|known| *known == item).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}
