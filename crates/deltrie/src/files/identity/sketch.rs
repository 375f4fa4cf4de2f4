//! Tells that a file has most of an earlier file's rows, in whatever order.
//!
//! A *sketch* is a MinHash of one permutation: rows fall into buckets by their hashes, and each bucket keeps its least row
//! and how often that occurs. Two files agree in a bucket about as often as they share such pairs. The counts keep unrelated
//! files apart: if both draw their rows by chance from the same few, they agree in at most a sixth of the buckets.
//!
//! The cluster keeps four bits of each bucket, in the numbers of marks. A few whole buckets have marks that lead to those.
//! It keeps them twice: with the names of the row's columns, and with only their order, for when the table has lost the file's [shape](super::shapes).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Loads;
use super::shapes::Shape;
use crate::files::restore::set_numbers;

/// Begins the names of a sketch's marks. A restore keeps their numbers.
pub const SKETCH: &str = "sketch ";
const BITS: usize = 4;
const BUCKETS_A_WORD: usize = 15;
const WORDS: usize = 8;
const BUCKETS: usize = WORDS * BUCKETS_A_WORD;
/// So many buckets lead to a sketch. A file that has kept two thirds of the rows misses them all once in 700 times.
const LEADS: usize = 6;
/// The share of buckets whose bits agree between unrelated files, at worst.
const CHANCE_AGREEMENT: f64 = 0.22;
/// By so many standard deviations an agreement must exceed that. A long file must then share about three rows in five.
const DEVIATIONS: f64 = 5.5;

/// What makes two rows the same.
#[derive(Clone, Copy)]
enum By {
    Values,
    Names,
    Order,
}

pub struct Sketch {
    /// Files with other seeds are not compared.
    seed: u64,
    /// The least hash in each bucket, its count, and the sums of those rows' hashes by name and by order.
    least: [Option<[u64; 4]>; BUCKETS],
}

impl Sketch {
    pub fn with_seed(seed: u64) -> Self {
        Self { seed, least: [None; BUCKETS] }
    }

    /// `hash` is of the row's values alone.
    pub fn add_row(&mut self, hash: u64, named: u64, ordered: u64) {
        match &mut self.least[(hash % BUCKETS as u64) as usize] {
            Some([least, ..]) if *least < hash => {}
            Some([least, sums @ ..]) if *least == hash => {
                sums.iter_mut().zip([1, named, ordered]).for_each(|(sum, more)| *sum = sum.wrapping_add(more));
            }
            bucket => *bucket = Some([hash, 1, named, ordered]),
        }
    }

    fn buckets(&self, by: By) -> [Option<u64>; BUCKETS] {
        let hash = |[row, count, named, ordered]: [u64; 4]| {
            let row = match by {
                By::Values => row,
                By::Names => named,
                By::Order => ordered,
            };
            xxh3_64_with_seed([row, count].map(u64::to_le_bytes).as_flattened(), self.seed)
        };
        self.least.map(|bucket| bucket.map(hash))
    }

    /// Each begins with a set bit, since no mark has the number 0. Only an empty bucket's bits are all clear.
    fn words(&self, by: By) -> Vec<u64> {
        let bits = self.buckets(by).map(|bucket| bucket.map_or(0, |hash| 1 + hash % ((1 << BITS) - 1)));
        bits.chunks(BUCKETS_A_WORD).map(|some| some.iter().fold(1, |word, bits| word << BITS | bits)).collect()
    }
}

fn are_alike(one: &[u64], other: &[u64]) -> bool {
    let buckets = |&word: &u64| (0..BUCKETS_A_WORD).map(move |at| (word >> (BITS * at)) % (1 << BITS));
    let pairs = one.iter().flat_map(buckets).zip(other.iter().flat_map(buckets)).filter(|pair| *pair != (0, 0));
    let by_chance = CHANCE_AGREEMENT * pairs.clone().count() as f64;
    let deviation = (by_chance * (1.0 - CHANCE_AGREEMENT)).sqrt();
    pairs.filter(|(one, other)| one == other).count() as f64 > by_chance + DEVIATIONS * deviation
}

impl Loads<'_> {
    /// The numbers of the loads whose files are like that of `sketch`. Adds the `marks` by which later files find the
    /// load numbered `own`.
    pub(super) async fn loads_like(
        &mut self,
        sketch: &Sketch,
        shape: &Shape,
        own: u64,
        marks: &mut BTreeMap<String, u64>,
    ) -> Result<Vec<u64>> {
        let table = self.table;
        let record_of = |id: u64| (0..2 + 2 * WORDS).map(move |at| table.mark(&format!("{SKETCH}{id:016x} {at}")));
        let record = [vec![own, shape.id()], sketch.words(By::Names), sketch.words(By::Order)].concat();
        let own_id = xxh3_64(format!("{record:?}").as_bytes()) >> 1 | 1;

        let leads = sketch
            .buckets(By::Values)
            .into_iter()
            .flatten()
            .map(|hash| (table.mark(&format!("{SKETCH}of {hash:016x}")), 0));
        let leads = set_numbers(&mut self.client, &leads.collect(), true).await?;
        let ids = BTreeSet::from_iter(leads.values().map(|(id, _)| *id).filter(|id| *id > 0));
        if !ids.contains(&own_id) {
            let unused = leads.into_iter().filter(|(_, (id, _))| *id == 0);
            marks.extend(unused.take(LEADS).map(|(lead, _)| (lead, own_id)));
        }
        marks.extend(record_of(own_id).zip(record.clone()));

        let only_asking = ids.iter().flat_map(|id| record_of(*id)).map(|mark| (mark, 0)).collect();
        let found = set_numbers(&mut self.client, &only_asking, true).await?;
        let number = |mark| found.get(&mark).map_or(0, |(number, _)| *number);
        let others = ids.into_iter().map(|id| Vec::from_iter(record_of(id).map(number)));
        let mut alike = Vec::new();
        for other in others {
            let agrees = |first: usize| are_alike(&other[first..][..WORDS], &record[first..][..WORDS]);
            if agrees(2) || agrees(2 + WORDS) && self.is_former(other[1], shape).await? {
                alike.push(other[0]);
            }
        }
        Ok(alike)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(number: u64, seed: u64) -> u64 {
        xxh3_64([number, seed].map(u64::to_le_bytes).as_flattened())
    }

    fn words(rows: impl Iterator<Item = u64>, seed: u64) -> Vec<u64> {
        let mut sketch = Sketch::with_seed(0);
        rows.for_each(|row| sketch.add_row(hash(row, seed), 0, 0));
        sketch.words(By::Values)
    }

    #[test]
    fn a_file_is_like_itself_reversed_with_every_fourth_row_changed() {
        for (seed, rows) in (0..100).zip([100, 1_000, 10_000].into_iter().cycle()) {
            let changed = (0..rows).rev().map(|row| if row % 4 == 0 { rows + row } else { row });
            assert!(are_alike(&words(0..rows, seed), &words(changed, seed)), "{rows} rows of seed {seed}");
        }
    }

    #[test]
    fn files_that_draw_their_rows_from_the_same_few_are_unlike() {
        for values in [2, 15, 40, 200, 1_000] {
            for rows in [values / 2, values, 10 * values] {
                let files = Vec::from_iter((0..50).map(|file| words((0..rows).map(|row| hash(row, file) % values), 0)));
                for (at, file) in files.iter().enumerate() {
                    assert!(!files[..at].iter().any(|other| are_alike(file, other)), "{rows} rows of {values} values");
                }
            }
        }
    }
}
