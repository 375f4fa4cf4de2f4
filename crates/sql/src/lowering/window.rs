//! Aggregates over whole partitions, as a join of the rows with their groups.

use super::Maintainer;
use super::join::{Condition, scalars};
use super::rows::Rows;
use crate::Result;
use crate::logical_plan::{Aggregate, JoinKey, Tree, WindowFunction, with_used};
use crate::scalar::Columns;

impl Maintainer<'_> {
    /// Windows that follow one another and have one partition are computed together.
    pub(super) fn windows(&mut self, mut tree: &Tree, needed: &Columns) -> Result<Rows> {
        let (mut partition, mut aggregates) = (None, Vec::new());
        while let Tree::Window { input, column, window } = tree
            && let WindowFunction::Aggregate(function) = &window.function
            && window.aggregates_whole_partition()
            && *partition.get_or_insert(&window.partition) == &window.partition
        {
            if needed.contains(column) {
                aggregates.push((column.clone(), Aggregate::of(function.clone(), window.args.clone())));
            }
            tree = input;
        }
        let keys = scalars(partition.map_or(&[][..], Vec::as_slice));
        let used = with_used(needed, keys.iter().chain(aggregates.iter().flat_map(|(_, each)| &each.args)));
        let rows = self.lower(tree, &used)?;
        if aggregates.is_empty() {
            return Ok(rows);
        }
        let mut args = Vec::from_iter(aggregates.iter().flat_map(|(_, each)| each.args.clone()));
        let rows = self.without_now(rows, &mut args, &with_used(needed, &keys))?;
        aggregates
            .iter_mut()
            .flat_map(|(_, each)| &mut each.args)
            .zip(args)
            .for_each(|(arg, timeless)| *arg = timeless);
        let copies = Vec::from_iter(keys.iter().map(|key| self.scratch(&key.data_type())));
        let groups = self.aggregate(&rows, &keys, &Vec::from_iter(&aggregates))?.naming(copies.iter().zip(0..));
        let keys =
            keys.into_iter().zip(scalars(&copies)).map(|(left, right)| JoinKey { left, right, nulls_match: true });
        self.inner(rows, groups, &Condition { keys: keys.collect(), rest: Vec::new() }, needed)
    }
}
