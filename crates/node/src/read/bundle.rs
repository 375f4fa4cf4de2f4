//! The answers to all of a poll's asks, as they travel.
//!
//! An owner has a few rows each for hundreds of subscribers, and to encode a record batch costs far more than a few
//! rows do. So all rows with the same columns travel as one batch, and each ask gets a slice of it.

use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};
use sql::{Error, Result};

use super::protocol::Packed;
use super::slices::{Slice, Slices, concatenate};

/// The answer to one ask.
#[derive(Clone, Debug)]
pub enum Polled {
    Changed(Slices),
    /// Too much for one answer, or among rows that move: fetch it as a stream.
    Many,
    /// One of its keys is spread: fetch it as a stream, and from now on poll every key hash.
    Spread,
    /// Ask again, with the scan itself.
    Unknown,
    Failed(Error),
}

/// Batches with one schema, none of them empty.
#[derive(Clone, Debug, Default)]
pub struct Changed {
    pub rows: Vec<RecordBatch>,
    /// Kept beside them, since a slice of an array claims the size of the whole.
    pub size_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Bundle {
    batches: Vec<Packed>,
    /// One for each ask.
    entries: Vec<Entry>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Entry {
    Unchanged,
    /// The next rows of one of the batches.
    Changed {
        batch: usize,
        rows: usize,
        size_bytes: usize,
        are_inputs: bool,
    },
    Many,
    Spread,
    Unknown,
    Failed(Error),
}

impl Bundle {
    pub fn of(answers: Vec<Polled>) -> Result<Self> {
        let mut alike = Vec::<Vec<Slice>>::new();
        let entry = |answer| match answer {
            Polled::Changed(changed) if changed.is_empty() => Entry::Unchanged,
            Polled::Changed(Slices { slices, size_bytes, are_inputs }) => {
                let schema = slices[0].batch.schema_ref();
                let batch = alike.iter().position(|known| known[0].batch.schema_ref() == schema).unwrap_or(alike.len());
                let rows = slices.iter().map(|slice| slice.rows.len()).sum();
                alike.resize_with(alike.len().max(batch + 1), Vec::new);
                alike[batch].extend(slices);
                Entry::Changed { batch, rows, size_bytes, are_inputs }
            }
            Polled::Many => Entry::Many,
            Polled::Spread => Entry::Spread,
            Polled::Unknown => Entry::Unknown,
            Polled::Failed(error) => Entry::Failed(error),
        };
        let entries = answers.into_iter().map(entry).collect();
        let batches = alike.iter().map(|slices| Packed::of(&[concatenate(slices)?]));
        Ok(Self { batches: batches.collect::<Result<_>>()?, entries })
    }

    pub fn open(self) -> Result<Vec<Polled>> {
        let untaken = self.batches.into_iter().map(|batch| batch.unpack().map(Slice::whole));
        let mut untaken = untaken.collect::<Result<Vec<_>>>()?;
        let answer = |entry| match entry {
            Entry::Unchanged => Ok(Polled::Changed(Slices::default())),
            Entry::Changed { batch, rows, size_bytes, are_inputs } => {
                let found = untaken.get_mut(batch).filter(|rest| (1..=rest.rows.len()).contains(&rows));
                let rest = found.ok_or_else(|| Error::internal("a peer's answer lacks rows that it lists"))?;
                let slice = Slice { batch: rest.batch.clone(), rows: rest.rows.start..rest.rows.start + rows };
                rest.rows.start += rows;
                Ok(Polled::Changed(Slices { slices: vec![slice], size_bytes, are_inputs }))
            }
            Entry::Many => Ok(Polled::Many),
            Entry::Spread => Ok(Polled::Spread),
            Entry::Unknown => Ok(Polled::Unknown),
            Entry::Failed(error) => Ok(Polled::Failed(error)),
        };
        self.entries.into_iter().map(answer).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, StringArray};
    use arrow::compute::concat_batches;

    use super::*;

    #[test]
    fn each_ask_gets_its_own_rows_back_from_one_batch_for_each_schema() {
        let batch = |column: ArrayRef| RecordBatch::try_from_iter([("a", column)]).unwrap();
        let numbers = |numbers: &[i64]| batch(Arc::new(Int64Array::from(numbers.to_vec())));
        let texts = |texts: &[&str]| batch(Arc::new(StringArray::from(texts.to_vec())));
        let sent = [vec![numbers(&[1, 2]), numbers(&[3])], vec![texts(&["x"])], vec![], vec![numbers(&[4])]];
        let changed = |rows: &Vec<RecordBatch>| {
            Polled::Changed(Slices { slices: rows.iter().cloned().map(Slice::whole).collect(), ..Slices::default() })
        };
        let bundle = Bundle::of(sent.iter().map(changed).chain([Polled::Many]).collect()).unwrap();
        assert_eq!(bundle.batches.len(), 2);

        let mut got = bundle.open().unwrap();
        assert!(matches!(got.pop(), Some(Polled::Many)));
        for (got, sent) in got.iter().zip(&sent) {
            let whole = sent.first().map(|first| concat_batches(first.schema_ref(), sent).unwrap());
            let Polled::Changed(got) = got else { panic!("{got:?}") };
            assert_eq!((!got.is_empty()).then(|| concatenate(&got.slices).unwrap()), whole);
        }
    }
}
