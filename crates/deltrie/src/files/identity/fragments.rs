//! Tells that a file has the rows of one that could not be read to its end, in whatever order and among however many others.
//!
//! What was read of such a file is a *fragment*. The cluster keeps a sample of its rows until its load is finished or a label has
//! replaced it, and each new file is searched for those.

use std::collections::BTreeMap;

use anyhow::Result;
use xxhash_rust::xxh3::xxh3_64;

use super::{Loads, SKETCH, seed};
use crate::files::folders::Input;
use crate::files::restore::set_numbers;

/// The rows with the least hashes.
const SAMPLE: usize = 32;
/// A sampled row is kept as one number: its hash, and in so many lower bits how often it occurs.
const COUNT_BITS: u32 = 16;
const MAX_COUNT: u64 = (1 << COUNT_BITS) - 1;

/// How often each of some rows occurs in a file.
#[derive(Default)]
pub struct Sample(BTreeMap<u64, u64>);

impl Sample {
    pub fn add_row(&mut self, hash: u64) {
        let row = shortened(hash);
        if self.0.len() < SAMPLE || self.0.last_key_value().is_some_and(|(last, _)| row <= *last) {
            *self.0.entry(row).or_default() += 1;
            if self.0.len() > SAMPLE {
                self.0.pop_last();
            }
        }
    }
}

fn shortened(hash: u64) -> u64 {
    hash >> (COUNT_BITS + 1)
}

pub struct Fragment {
    /// The number of its load.
    pub load: u64,
    /// The mark which says that it no longer counts.
    pub end: String,
    /// Whether it has no label, and this run has one.
    pub is_overruled: bool,
    /// What the file that is being searched has not shown yet.
    missing: Sample,
}

impl Fragment {
    pub fn see_row(&mut self, hash: u64) {
        if let Some(missing) = self.missing.0.get_mut(&shortened(hash)) {
            *missing = missing.saturating_sub(1);
        }
    }

    pub fn is_mostly_seen(&self) -> bool {
        4 * self.missing.0.values().filter(|missing| **missing == 0).count() > 3 * self.missing.0.len()
    }
}

impl Loads<'_> {
    /// Those that still count in this partition, with this label or none.
    pub async fn fragments(&mut self, input: &Input) -> Result<Vec<Fragment>> {
        let mut fragments = self.fragments_labelled("", input).await?;
        if !self.label.is_empty() {
            fragments.extend(self.fragments_labelled(self.label, input).await?);
        }
        Ok(fragments)
    }

    async fn fragments_labelled(&mut self, label: &str, input: &Input) -> Result<Vec<Fragment>> {
        let mut fragments = Vec::new();
        for index in 0.. {
            let id @ 1.. = self.client.last_saved(&self.mark_of_fragment(label, input, index)).await? else { break };
            let end = self.table.mark(&format!("{SKETCH}fragment {:016x} {index} end", seed(label, input)));
            let only_asking = self.record_of_fragment(id).chain([end.clone()]).map(|mark| (mark, 0)).collect();
            let found = set_numbers(&mut self.client, &only_asking, true).await?;
            let number = |mark: String| found.get(&mark).map(|(number, _)| *number).filter(|number| *number > 0);
            let mut record = self.record_of_fragment(id).filter_map(number);
            if let (None, Some(load)) = (number(end.clone()), record.next()) {
                let missing = Sample(record.map(|number| (number >> COUNT_BITS, number & MAX_COUNT)).collect());
                fragments.push(Fragment { load, end, is_overruled: label != self.label, missing });
            }
        }
        Ok(fragments)
    }

    /// Records that the load numbered `load` is of a fragment.
    pub(super) async fn note_fragment(&mut self, input: &Input, load: u64, sample: &Sample) -> Result<()> {
        let rows = sample.0.iter().map(|(row, count)| row << COUNT_BITS | count.min(&MAX_COUNT));
        let record = Vec::from_iter([load].into_iter().chain(rows));
        let id = xxh3_64(format!("{record:?}").as_bytes()) >> 1 | 1;
        let marks = self.record_of_fragment(id).zip(record).collect();
        set_numbers(&mut self.client, &marks, true).await?;
        for index in 0.. {
            let mark = self.mark_of_fragment(self.label, input, index);
            set_numbers(&mut self.client, &[(mark.clone(), id)].into(), true).await?;
            if self.client.last_saved(&mark).await? == id {
                break;
            }
        }
        Ok(())
    }

    fn mark_of_fragment(&self, label: &str, input: &Input, index: u64) -> String {
        self.table.mark(&format!("{SKETCH}fragment {:016x} {index}", seed(label, input)))
    }

    fn record_of_fragment(&self, id: u64) -> impl Iterator<Item = String> {
        (0..=SAMPLE).map(move |at| self.table.mark(&format!("{SKETCH}sample {id:016x} {at}")))
    }
}
