//! Knows a file's rows again after their table has lost a column.
//!
//! A table's *shape* is a hash of its columns' names, in order. While that only grows, a value is known by its column's
//! position. Afterwards only the order of a row's values is left, and the file may have lost a column too.

use std::collections::BTreeMap;

use anyhow::Result;
use sql::Relation;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Loads, SKETCH};
use crate::files::restore::set_numbers;

/// A mark's number has a shape, and in so many lower bits how many columns its file had.
const WIDTH_BITS: u32 = 16;
/// So many of a file's columns get marks. Half as many are looked up, since some may have been dropped.
const MARKED_COLUMNS: usize = 64;

/// A table's shape, after those that it had before each of its last columns was added.
#[derive(Default)]
pub struct Shapes(Vec<u64>);

impl Shapes {
    pub fn of(table: &Relation) -> Self {
        let hashes = table.schema.fields().iter().scan(0, |hash, field| {
            *hash = xxh3_64_with_seed(field.name().as_bytes(), *hash);
            Some(*hash >> (WIDTH_BITS + 1) | 1)
        });
        Self(hashes.collect())
    }

    pub fn present(&self) -> u64 {
        self.0.last().copied().unwrap_or(1)
    }

    /// Whether a column has been dropped or renamed since the table had `shape`.
    pub fn is_former(&self, shape: u64) -> bool {
        !self.0.contains(&shape)
    }
}

/// Hashes of a whole file that don't depend on the order of its rows.
#[derive(Default)]
pub struct Contents {
    /// Of the rows of a file that is too short for its sketch to prove much.
    pub rows: Option<u64>,
    /// Of the values of each column that has any, in the table's order.
    pub columns: Vec<u64>,
}

impl Loads<'_> {
    /// Whether a file with these `contents`, or with more columns beside them, was loaded while the table had a former shape.
    /// Adds the `marks` by which later files find this one.
    pub(super) async fn had_in_former_shape(
        &mut self,
        Contents { rows, columns }: &Contents,
        shapes: &Shapes,
        marks: &mut BTreeMap<String, u64>,
    ) -> Result<bool> {
        let (table, width) = (self.table, columns.len() as u64);
        let mark_of = |hash: &u64| table.mark(&format!("{SKETCH}whole {hash:016x}"));
        let own = rows.iter().chain(columns.iter().take(MARKED_COLUMNS)).map(mark_of);
        let found = set_numbers(&mut self.client, &own.clone().map(|mark| (mark, 0)).collect(), true).await?;
        marks.extend(own.map(|mark| (mark, shapes.present() << WIDTH_BITS | width)));

        let number = |hash| found.get(&mark_of(hash)).map(|(number, _)| *number).filter(|number| *number > 0);
        let is_former = |number: u64| shapes.is_former(number >> WIDTH_BITS);
        let was_wider = |number: u64| is_former(number) && number % (1 << WIDTH_BITS) > width;
        let columns: Option<Vec<_>> = columns.iter().take(MARKED_COLUMNS / 2).map(number).collect();
        Ok(rows.iter().filter_map(number).any(is_former) || columns.is_some_and(|all| all.into_iter().any(was_wider)))
    }
}
