//! Groups, and the first rows of each partition.
//!
//! Counts and sums are accumulated. For top rows a group is kept in their order, and a change reads only its first rows.
//! An extreme is the top row of one column.

use dataflow::{Flow, Ranking, Reducer};
use datafusion::common::ScalarValue;
use repr::SqlType;
use trace::ColumnOrder;

use super::join::scalars;
use super::rows::Rows;
use super::summands::{MAX_SUMMANDS, is_summable, position_in};
use super::{Maintainer, constant};
use crate::Result;
use crate::kernel::{Kernel, Limit};
use crate::logical_plan::{Aggregate, Aggregator, Direction, JoinKey, Top, Tree, with_used};
use crate::scalar::{Column, Columns, Scalar, build};

pub type Wanted<'a> = &'a (Column, Aggregate);

impl Maintainer<'_> {
    pub(super) fn reduce(
        &mut self,
        input: &Tree,
        keys: &[(Column, Scalar)],
        aggregates: &[(Column, Aggregate)],
        needed: &Columns,
    ) -> Result<Rows> {
        let aggregates: Vec<Wanted> = aggregates.iter().filter(|(column, _)| needed.contains(column)).collect();
        let (columns, keys): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
        let mut used = Vec::from_iter(keys.iter().chain(aggregates.iter().flat_map(|(_, each)| &each.args)).cloned());
        let rows = self.lower(input, &with_used(&Columns::new(), &used))?;
        let rows = self.without_now(rows, &mut used, &Columns::new())?;
        let (mut used, mut settled) = (used.into_iter(), Vec::from_iter(aggregates.into_iter().cloned()));
        let keys = Vec::from_iter(used.by_ref().take(keys.len()));
        settled.iter_mut().flat_map(|(_, each)| &mut each.args).zip(used).for_each(|(arg, value)| *arg = value);
        let aggregates = Vec::from_iter(&settled);
        if aggregates.is_empty() && !keys.is_empty() {
            return Ok(self.distinct(&rows, &keys)?.0.naming(columns.iter().zip(0..)));
        }
        let mut groups = self.aggregate(&rows, &keys, &aggregates)?.naming(columns.iter().zip(0..));
        if keys.is_empty() {
            groups = or_empty_group(&groups, &aggregates)?;
        }
        Ok(groups)
    }

    /// Each kind of aggregate is reduced apart, and the results are added up or joined on the keys, which come first.
    pub(super) fn aggregate(&mut self, rows: &Rows, keys: &[Scalar], aggregates: &[Wanted]) -> Result<Rows> {
        let is_extreme = |(_, each): &Wanted| matches!(each.function, Aggregator::Min | Aggregator::Max);
        let (extremes, mut rest): (Vec<Wanted>, Vec<Wanted>) = aggregates.iter().partition(|each| is_extreme(each));
        let texts = Vec::from_iter(rest.extract_if(.., |(_, each)| matches!(each.function, Aggregator::Other(..))));
        let mut picks =
            Vec::from_iter(rest.extract_if(.., |(_, each)| matches!(each.function, Aggregator::Pick { .. })));
        let (distinct, plain): (Vec<Wanted>, Vec<Wanted>) = rest.into_iter().partition(|(_, each)| each.distinct);
        // The count decides whether a group has a row. If no row is negative, so does any other part.
        let is_uncounted = plain.is_empty() && !aggregates.is_empty() && !self.plan.may_be_negative(&rows.base);
        let counts = (!is_uncounted).then(|| self.accumulate(rows, keys, &plain)).transpose()?;
        let mut summands = self.distinct_summands(rows, keys, &distinct)?;
        let may_sum = summands.len() + extremes.iter().filter(|(column, _)| is_summable(column)).count() > 1;
        let mut parts = Vec::new();
        for ((column, _), first) in extremes.iter().zip(self.extremes(rows, keys, &extremes)?) {
            match may_sum && is_summable(column) {
                true => summands.push(self.extreme_as_sum(first, keys, column)),
                false => parts.push(first),
            }
        }
        for wanted in texts {
            parts.push(self.concatenate(rows, keys, wanted)?);
        }
        while !picks.is_empty() {
            parts.push(self.pick(rows, keys, &mut picks)?);
        }
        for sources in summands.chunks(MAX_SUMMANDS) {
            parts.push(self.add_up(sources)?);
        }
        let Some(counts) = counts else {
            let groups = self.join_by_halves(parts, keys, aggregates)?;
            if groups.stored.is_some() || aggregates.len() > 1 {
                return Ok(groups);
            }
            // However many read the extreme, the fronts are read once.
            return Ok(groups.moved_to(self.stored_groups(groups.base.clone(), keys.len())?, Some));
        };
        if parts.is_empty() {
            return Ok(counts);
        }
        // The counts change most often, so they are joined last.
        let others = self.join_by_halves(parts, keys, aggregates)?;
        self.join_groups(counts, others, keys, aggregates)
    }

    /// Arranges a `flow` that has one row for each group, with its `keys` first.
    pub(super) fn stored_groups(&mut self, flow: Flow, keys: usize) -> Result<Rows> {
        let id = self.plan.derive(flow, keys, None)?;
        Ok(Rows { unique: true, aggregated: true, ..Rows::stored(self.plan, id)? })
    }

    /// So few joins carry each of `parts`, of which there is at least one.
    fn join_by_halves(&mut self, mut parts: Vec<Rows>, keys: &[Scalar], aggregates: &[Wanted]) -> Result<Rows> {
        if parts.len() == 1 {
            return Ok(parts.remove(0));
        }
        let second = parts.split_off(parts.len() / 2);
        let first = self.join_by_halves(parts, keys, aggregates)?;
        let second = self.join_by_halves(second, keys, aggregates)?;
        self.join_groups(first, second, keys, aggregates)
    }

    /// Joins two sets of `aggregates` on their `keys`, which come first.
    fn join_groups(&mut self, first: Rows, second: Rows, keys: &[Scalar], aggregates: &[Wanted]) -> Result<Rows> {
        let results: Columns = aggregates.iter().map(|(column, _)| column.clone()).collect();
        let mut names = || Vec::from_iter(keys.iter().map(|key| self.scratch(&key.data_type())));
        let (left, right) = (names(), names());
        let on =
            left.iter().zip(&right).map(|(a, b)| JoinKey { left: a.scalar(), right: b.scalar(), nulls_match: true });
        let first = first.naming(left.iter().zip(0..));
        let second = second.naming(right.iter().zip(0..));
        Ok(Rows { unique: true, aggregated: true, ..self.equijoin(first, second, &Vec::from_iter(on), &results)? })
    }

    pub(super) fn accumulate(&mut self, rows: &Rows, keys: &[Scalar], aggregates: &[Wanted]) -> Result<Rows> {
        let sums = aggregates.iter().filter(|(_, each)| each.function == Aggregator::Sum);
        let mut summed = Vec::from_iter(sums.map(|(column, each)| (each.args[0].clone(), column.data_type.clone())));
        let find = |summed: &[(Scalar, SqlType)], value: &Scalar| summed.iter().position(|(each, _)| each == value);
        for value in aggregates.iter().flat_map(|(_, each)| &each.args) {
            let resolved = rows.resolve(value);
            if (rows.is_nullable(&resolved) || resolved.can_fail()) && find(&summed, value).is_none() {
                summed.push((presence(value), SqlType::Int64));
            }
        }
        let (values, types): (Vec<_>, Vec<_>) = summed.iter().map(|(value, sum)| (value.clone(), sum.arrow())).unzip();
        let flow = rows.flow(&[keys, &values].concat())?;
        let nullable = Vec::from_iter(flow.columns().fields()[keys.len()..].iter().map(|field| field.is_nullable()));
        let id = self.plan.derive(flow, keys.len(), Some(Reducer::Accumulate(types)))?;

        // After the keys comes the count, and then each sum, with its own count if it may have passed over NULLs.
        let count = keys.len();
        let sum = |index: usize| count + 1 + index + nullable[..index].iter().filter(|&&nullable| nullable).count();
        let position = |Aggregate { function, args, .. }: &Aggregate| {
            let Some(value) = args.first() else { return count };
            match (function, find(&summed, value), find(&summed, &presence(value))) {
                (Aggregator::Sum, Some(index), _) | (_, None, Some(index)) => sum(index),
                (_, Some(index), _) if nullable[index] => sum(index) + 1,
                _ => count,
            }
        };
        Ok(Rows::stored(self.plan, id)?.naming(aggregates.iter().map(|(column, each)| (column, position(each)))))
    }

    /// For each of `aggregates`, a row for each group, with the keys first.
    fn extremes(&mut self, rows: &Rows, keys: &[Scalar], aggregates: &[Wanted]) -> Result<Vec<Rows>> {
        let mut values = Vec::new();
        let positions =
            Vec::from_iter(aggregates.iter().map(|(_, each)| position_in(&mut values, each.args[0].clone())));
        let mut keys = keys.to_vec();
        let mut rows = rows.clone();
        let is_cheap_to_reread = rows.stored.is_some() && !keys.iter().any(|key| rows.resolve(key).can_fail());
        let needs_distinct = self.plan.may_be_negative(&rows.base) || !is_cheap_to_reread;
        if values.len() > 1 && needs_distinct && !self.plan.only_grows(&rows.base) {
            // A negative count cancels only the rows that are equal in all the values, so it goes before they are parted.
            let columns;
            (rows, columns) = self.distinct(&rows, &[&keys[..], &values].concat())?;
            values = scalars(&columns[keys.len()..]);
            keys = scalars(&columns[..keys.len()]);
        }
        let first_of = |((column, aggregate), position): (Wanted, usize)| {
            let order =
                ColumnOrder { column: 0, descending: aggregate.function == Aggregator::Max, nulls_first: false };
            let first = dataflow::Top {
                order: vec![order],
                ranking: Ranking::RowNumber,
                offset: 0,
                limit: Some(1),
                with_rank: false,
            };
            let flow = rows.flow(&[&keys[..], &values[position..=position]].concat())?;
            let first = self.first_rows(flow, keys.len(), first)?;
            Ok(Rows { unique: true, aggregated: true, ..first }.naming([(column, keys.len())]))
        };
        aggregates.iter().copied().zip(positions).map(first_of).collect()
    }

    /// `string_agg`. A change reads all of its group, and so does whoever reads the new text.
    fn concatenate(&mut self, rows: &Rows, keys: &[Scalar], (column, aggregate): Wanted) -> Result<Rows> {
        let (all, mut order) = ([keys, &aggregate.args].concat(), Vec::new());
        if let Aggregator::Other(_, directions) = &aggregate.function {
            let by = |(way, column): (&Direction, usize)| ColumnOrder {
                column,
                descending: way.descending,
                nulls_first: way.nulls_first,
            };
            order.extend(directions.iter().zip(2..).map(by));
        }
        let flow = if aggregate.distinct { self.distinct(rows, &all)?.0.base } else { rows.flow(&all)? };
        let id = self.plan.derive(flow, keys.len(), Some(Reducer::Concatenate(order)))?;
        let mut texts = Rows::stored(self.plan, id)?;
        let checked = vec![texts.at(keys.len() + 1), texts.at(keys.len())];
        texts.defined.insert(column.clone(), build::kernel(Kernel::Within(Limit::TextBytes), checked, SqlType::Text));
        Ok(texts)
    }

    /// Takes from `wanted` the percentiles and modes that sort as the first does. A change reads all of its group's distinct values.
    fn pick(&mut self, rows: &Rows, keys: &[Scalar], wanted: &mut Vec<Wanted>) -> Result<Rows> {
        let first = &wanted[0].1;
        let descending = matches!(first.function, Aggregator::Pick { is_descending: true, .. });
        let mut columns = Vec::new();
        let mut picks = Vec::new();
        wanted.retain(|(column, each)| match each.function {
            Aggregator::Pick { pick, is_descending } if is_descending == descending && each.args == first.args => {
                columns.push(column);
                picks.push(pick);
                false
            }
            _ => true,
        });
        let reducer = Reducer::Pick(ColumnOrder { column: 0, descending, nulls_first: false }, picks);
        let id = self.plan.derive(rows.flow(&[keys, &first.args].concat())?, keys.len(), Some(reducer))?;
        Ok(Rows::stored(self.plan, id)?.naming(columns.into_iter().zip(keys.len()..)))
    }

    /// What `top` keeps of `flow`, whose first columns are `keys`. None of its columns is named yet.
    fn first_rows(&mut self, flow: Flow, keys: usize, top: dataflow::Top) -> Result<Rows> {
        if top.limit.is_none() {
            let id = self.plan.derive(flow, keys, Some(Reducer::Top(top)))?;
            return Rows::stored(self.plan, id);
        }
        Ok(Rows { key: Some((0..keys).collect()), ..Rows::of(self.plan.top(flow, keys, top)?, []) })
    }

    pub(super) fn top(&mut self, input: &Tree, top: &Top, needed: &Columns) -> Result<Rows> {
        let mut values: Vec<Column> = Vec::new();
        for column in top.order.iter().map(|(column, _)| column).chain(needed.intersection(&input.columns())) {
            if !values.contains(column) && !top.partition.contains(column) {
                values.push(column.clone());
            }
        }
        let order = top.order.iter().filter_map(|(column, direction)| {
            let column = values.iter().position(|value| value == column)?;
            Some(ColumnOrder { column, descending: direction.descending, nulls_first: direction.nulls_first })
        });
        let rank = top.rank.as_ref().filter(|rank| needed.contains(rank));
        let Top { ranking, offset, limit, .. } = *top;
        let kept = dataflow::Top { order: order.collect(), ranking, offset, limit, with_rank: rank.is_some() };

        let (columns, keys) = ([&top.partition[..], &values].concat(), top.partition.len());
        let flow = self.lower(input, &columns.iter().cloned().collect())?.flow_of(&columns)?;
        let single = keys == 0 && limit == Some(1) && ranking == Ranking::RowNumber;
        Ok(self.first_rows(flow, keys, kept)?.naming(columns.iter().chain(rank).zip(0..)).single_if(single))
    }
}

/// One where `value` is not NULL, and else zero.
pub fn presence(value: &Scalar) -> Scalar {
    build::cast(build::not(build::is_null(value.clone())), &SqlType::Int32)
}

/// Without `GROUP BY` there is a row even for no input. It is always added, and taken away while there is a group.
fn or_empty_group(group: &Rows, aggregates: &[Wanted]) -> Result<Rows> {
    let columns = Vec::from_iter(aggregates.iter().map(|(column, _)| column.clone()));
    let of_nothing = |(column, each): &Wanted| match each.function {
        Aggregator::Count => Ok(ScalarValue::from(0_i64)),
        _ => ScalarValue::try_from(column.data_type.arrow()),
    };
    let empty = aggregates.iter().map(of_nothing).collect::<Result<Vec<_>, _>>()?;
    let displaced = group.flow(&Vec::from_iter(empty.iter().cloned().map(build::literal)))?.negate();
    let flows = vec![group.flow_of(&columns)?, constant(&columns, &[empty])?, displaced];
    Ok(Rows::of(Flow::union(flows)?, &columns).single_if(true))
}
