//! Looks in the table for a file's rows, where no hash of them can be trusted to have outlasted a change of [shape](super::shapes).
//!
//! That takes a scan. So it is done only for a file with a *lead*: a column that shares its values with a file of a former shape.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use arrow::array::{Array, RecordBatch};
use node::Time;
use sql::DIFF;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{FirstRow, Loads};
use crate::files::fit::Fitter;
use crate::files::folders::Input;
use crate::files::load::retracts;
use crate::files::options::Options;
use crate::files::{current_time, read, send, signed_rows};

/// So many of a file's different rows are looked for.
pub const PROBED_ROWS: usize = 32;
/// So many of a column's different values are kept. Any two of them are looked up.
pub const KEPT_VALUES: usize = 10;
/// So many pairs of them get marks. A file that has kept nine values in ten misses them all once in 150 times.
const MARKED_PAIRS: usize = 3;

/// The `MAX` least of some hashes, each with its count and the first row that has it.
#[derive(Clone, Default)]
pub struct Least<const MAX: usize>(BTreeMap<u64, (usize, usize)>);

impl<const MAX: usize> Least<MAX> {
    pub fn add(&mut self, hash: u64, row: usize) {
        if self.0.len() < MAX || self.0.last_key_value().is_some_and(|(last, _)| hash <= *last) {
            self.0.entry(hash).or_insert((0, row)).0 += 1;
            if self.0.len() > MAX {
                self.0.pop_last();
            }
        }
    }

    pub fn rows(&self) -> BTreeSet<usize> {
        self.0.values().map(|(_, row)| *row).collect()
    }

    /// Whether they differ enough for all of them together to tell one file from another.
    pub fn are_varied(&self) -> bool {
        self.0.len() == MAX || self.are_mostly_unique()
    }

    /// Whether so few repeat that even two of them do.
    pub fn are_telling(&self) -> bool {
        self.0.len() == MAX && self.are_mostly_unique()
    }

    fn are_mostly_unique(&self) -> bool {
        4 * self.0.values().filter(|(count, _)| *count == 1).count() >= 3 * self.0.len()
    }

    /// A hash of every two of them, and whether it gets a mark.
    pub fn pairs(&self, seed: u64) -> Vec<(u64, bool)> {
        let hashes = Vec::from_iter(self.0.keys().map(|hash| hash.to_le_bytes()));
        let pair = |(first, second): (usize, usize)| {
            let is_marked = first % 2 == 0 && second == first + 1 && first / 2 < MARKED_PAIRS;
            (xxh3_64_with_seed([hashes[first], hashes[second]].as_flattened(), seed), is_marked)
        };
        (0..hashes.len()).flat_map(|second| (0..second).map(move |first| (first, second))).map(pair).collect()
    }
}

impl Loads<'_> {
    /// Whether the table has three in five of the file's rows with these `numbers`, in the columns that the file gives.
    /// Retractions say nothing, since their rows are meant to be there.
    pub(super) async fn has_most(
        &mut self,
        input: &Input,
        first: &FirstRow,
        numbers: &BTreeSet<usize>,
    ) -> Result<bool> {
        let now = Time(current_time(&mut self.client).await?);
        let rows = self.rows_of(input, numbers, now)?;
        let conditions = rows.iter().filter(|row| !retracts(row)).map(|row| first.condition_for(row));
        let conditions = conditions.collect::<Result<BTreeSet<_>>>()?;
        if 4 * conditions.len() <= rows.len() {
            return Ok(false);
        }
        let cases = String::from_iter(conditions.iter().enumerate().map(|(at, it)| format!(" WHEN {it} THEN {at}")));
        let query = format!("SELECT DISTINCT CASE{cases} END FROM {} WHERE {DIFF} > 0", signed_rows(&self.table.name));
        let mut found = 0;
        let count = |rows: RecordBatch| {
            found += rows.num_rows() - rows.column(0).logical_null_count();
            Ok(())
        };
        self.client.query(&query, None, count).await?;
        Ok(5 * found >= 3 * conditions.len())
    }

    /// As the table takes them. One that it would refuse is left out.
    fn rows_of(&self, input: &Input, numbers: &BTreeSet<usize>, now: Time) -> Result<Vec<RecordBatch>> {
        let (table, options) = (self.table.table()?, Options { is_quiet: true, ..self.options.clone() });
        let parts = read::parts(&input.path, input.format, &input.partitions, &table, &options)?;
        let parts = Fitter::new(&input.path, &table, &options, input.partitions.clone()).fit_all(parts);
        let (mut found, mut start) = (Vec::new(), 0);
        for read::Part { rows, .. } in parts.map_while(Result::ok) {
            let wanted = numbers.range(start..start + rows.num_rows()).map(|number| rows.slice(number - start, 1));
            found.extend(wanted.flat_map(|row| send::signed(&table, &row, 0, Some(now), options.rounding())));
            start += rows.num_rows();
        }
        Ok(found)
    }
}
