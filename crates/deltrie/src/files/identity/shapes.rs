//! Knows a file's rows again after their table has lost a column.
//!
//! A file's *shape* is the list of the columns that it fills. While the table has those, in that order, a value is known by its
//! column's name. Afterwards only the order of a row's values is left, and the file may have lost a column too.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use sql::Relation;
use xxhash_rust::xxh3::xxh3_64;

use super::{Loads, SKETCH};
use crate::files::restore::set_numbers;

/// A shape's id is a hash, and in so many lower bits the number of its columns.
const WIDTH_BITS: u32 = 16;
/// So many of a file's columns get marks. Half as many are looked up, since some may have been dropped.
const MARKED_COLUMNS: usize = 64;

/// Hashes of columns' names, in the table's order.
#[derive(Default)]
pub struct Shape {
    filled: Vec<u64>,
    all: Vec<u64>,
}

impl Shape {
    pub fn of(table: &Relation, is_filled: impl Fn(usize) -> bool) -> Self {
        let all =
            Vec::from_iter(table.signed_schema().fields().iter().map(|it| xxh3_64(it.name().as_bytes()) >> 1 | 1));
        Self { filled: (0..all.len()).filter(|&at| is_filled(at)).map(|at| all[at]).collect(), all }
    }

    pub fn id(&self) -> u64 {
        let hash = xxh3_64(format!("{:?}", self.filled).as_bytes()) >> (WIDTH_BITS + 1) | 1;
        hash << WIDTH_BITS | self.filled.len() as u64
    }
}

fn width_of(id: u64) -> u64 {
    id % (1 << WIDTH_BITS)
}

/// Hashes of a whole file that don't depend on the order of its rows.
#[derive(Default)]
pub struct Contents {
    /// Of the rows of a file that is too short for its sketch to prove much.
    pub rows: Option<u64>,
    /// Of the values of each column that has any, in the table's order, and whether they are varied enough to be a lead.
    pub columns: Vec<(u64, bool)>,
    /// Of two values of one column, which is a lead too, and whether it gets a mark.
    pub pairs: Vec<(u64, bool)>,
    /// The numbers of the rows that are looked for after a lead.
    pub probed_rows: BTreeSet<usize>,
}

/// What a file shares with those of former shapes.
#[derive(PartialEq)]
pub enum Shared {
    Nothing,
    /// Enough to look for its [remains](super::remains).
    Lead,
    /// One had just its values, or more columns beside them.
    Everything,
}

impl Loads<'_> {
    /// Whether a column of the shape with this `id` has been dropped, renamed or moved.
    pub(super) async fn is_former(&mut self, id: u64, own: &Shape) -> Result<bool> {
        if id == own.id() {
            return Ok(false);
        }
        let only_asking = self.marks_of_shape(id).map(|mark| (mark, 0)).collect();
        let found = set_numbers(&mut self.client, &only_asking, true).await?;
        let (mut names, mut all) = (self.marks_of_shape(id).filter_map(|mark| found.get(&mark)), own.all.iter());
        Ok(!names.all(|(name, _)| all.any(|other| other == name)))
    }

    /// Also adds the `marks` by which later files find this one.
    pub(super) async fn shared_with_former_shapes(
        &mut self,
        Contents { rows, columns, pairs, .. }: &Contents,
        shape: &Shape,
        marks: &mut BTreeMap<String, u64>,
    ) -> Result<Shared> {
        let (table, own_id) = (self.table, shape.id());
        let mark_of = |hash: &u64| table.mark(&format!("{SKETCH}whole {hash:016x}"));
        let columns = &columns[..columns.len().min(MARKED_COLUMNS)];
        let whole = rows.iter().chain(columns.iter().map(|(hash, _)| hash));
        let only_asking = whole.clone().chain(pairs.iter().map(|(hash, _)| hash)).map(|hash| (mark_of(hash), 0));
        let found = set_numbers(&mut self.client, &only_asking.collect(), true).await?;
        let marked = whole.chain(pairs.iter().filter(|(_, is_marked)| *is_marked).map(|(hash, _)| hash));
        marks.extend(marked.map(|hash| (mark_of(hash), own_id)));
        marks.extend(self.marks_of_shape(own_id).zip(shape.filled.clone()));

        let id_of = |hash| found.get(&mark_of(hash)).map(|(id, _)| *id).filter(|id| *id > 0);
        let of_columns: Option<Vec<_>> = columns.iter().take(MARKED_COLUMNS / 2).map(|(hash, _)| id_of(hash)).collect();
        let wider = of_columns.into_iter().flatten().filter(|id| width_of(*id) > width_of(own_id));
        let same = BTreeSet::from_iter(rows.iter().filter_map(id_of).chain(wider));
        let leads = columns.iter().filter(|(_, are_varied)| *are_varied).chain(pairs);
        let leads = BTreeSet::from_iter(leads.filter_map(|(hash, _)| id_of(hash)));
        for (ids, shared) in [(same, Shared::Everything), (leads, Shared::Lead)] {
            for id in ids {
                if self.is_former(id, shape).await? {
                    return Ok(shared);
                }
            }
        }
        Ok(Shared::Nothing)
    }

    fn marks_of_shape(&self, id: u64) -> impl Iterator<Item = String> {
        (0..width_of(id)).map(move |at| self.table.mark(&format!("{SKETCH}shape {id:016x} {at}")))
    }
}
