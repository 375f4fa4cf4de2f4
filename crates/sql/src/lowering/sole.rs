//! The value that all of a group's rows have, from [three totals](crate::kernel::sole) in place of both extremes. No row is kept.

use repr::SqlType;

use super::Maintainer;
use super::join::scalars;
use super::rows::Rows;
use crate::Result;
use crate::kernel::Kernel;
use crate::kernel::sole::{SQUARE, SUM_OF_SQUARES};
use crate::logical_plan::{Aggregate, Aggregator, Tree, with_used};
use crate::scalar::{Column, Columns, Scalar, build};

/// Groups of which nothing is wanted but `CASE WHEN min(value) = max(value) THEN min(value) END`.
pub(super) struct Sole<'a> {
    input: &'a Tree,
    keys: &'a [(Column, Scalar)],
    value: &'a Scalar,
    column: &'a Column,
}

impl<'a> Sole<'a> {
    pub fn of(tree: &'a Tree, needed: &Columns) -> Option<Self> {
        let Tree::Map { input, computed } = tree else { return None };
        let Tree::Reduce { input, keys, aggregates } = &**input else { return None };
        let ([(column, sole)], [(least, min), (greatest, max)]) = (&computed[..], &aggregates[..]) else { return None };
        let [value] = &min.args[..] else { return None };
        let are_extremes =
            (&min.function, &max.function) == (&Aggregator::Min, &Aggregator::Max) && min.args == max.args;
        let is_wanted_alone = needed.contains(column) && !needed.contains(least) && !needed.contains(greatest);
        let is_sole = are_extremes && value.data_type().is_integer() && *sole == build::if_equal(least, greatest);
        let is_timeless = !value.uses_now() && !keys.iter().any(|(_, key)| key.uses_now());
        (is_sole && is_wanted_alone && is_timeless && !keys.is_empty() && input.has_no_signs()).then_some(Self {
            input,
            keys,
            value,
            column,
        })
    }
}

impl Maintainer<'_> {
    pub(super) fn sole(&mut self, Sole { input, keys, value, column }: Sole) -> Result<Rows> {
        let (names, keys): (Vec<_>, Vec<_>) = keys.iter().cloned().unzip();
        let rows = self.lower(input, &with_used(&Columns::new(), keys.iter().chain([value])))?;
        let value = build::cast(value.clone(), &SqlType::Int64);
        let square = build::kernel(Kernel::Square, vec![value.clone()], SQUARE);
        let totals = [
            (SqlType::Int64, Aggregator::Count, value.clone()),
            (SQUARE, Aggregator::Sum, value),
            (SUM_OF_SQUARES, Aggregator::Sum, square),
        ]
        .map(|(data_type, function, arg)| (self.scratch(&data_type), Aggregate::of(function, vec![arg])));
        let groups = self.accumulate(&rows, &keys, &Vec::from_iter(&totals))?.naming(names.iter().zip(0..));
        let sole = build::kernel(Kernel::Sole, totals.map(|(total, _)| total.scalar()).into(), SqlType::Int64);
        // The totals change with every row, and the value seldom does. So it is stored, and those changes cancel before a join.
        let flow = groups.flow(&[scalars(&names), vec![build::cast(sole, &column.data_type)]].concat())?;
        Ok(self.stored_groups(flow, keys.len())?.naming(names.iter().chain([column]).zip(0..)))
    }
}
