//! One subscriber's rows on their way from the owners, as ranges of batches that it shares with others.
//!
//! A subscriber gets a few rows from each of many owners, and to make an Arrow batch costs as much as hundreds of rows do.
//! So nothing is made for one subscriber until all its rows have met, on its own node.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayData, MutableArrayData, RecordBatch, make_array};
use sql::{Result, Scan};

use super::bundle::Changed;
use super::owner::STEP_BYTES;

/// They have one schema, and none is empty.
#[derive(Clone, Debug, Default)]
pub struct Slices {
    pub slices: Vec<Slice>,
    /// Kept beside them, since a slice of an array claims the size of the whole.
    pub size_bytes: usize,
    /// Whether they are [`Scan::inputs`], to which the scan has yet to be applied.
    pub are_inputs: bool,
}

#[derive(Clone, Debug)]
pub struct Slice {
    pub batch: Arc<RecordBatch>,
    pub rows: Range<usize>,
}

impl Slice {
    pub fn whole(batch: RecordBatch) -> Self {
        Self { rows: 0..batch.num_rows(), batch: Arc::new(batch) }
    }

    fn to_batch(&self) -> RecordBatch {
        self.batch.slice(self.rows.start, self.rows.len())
    }
}

impl Slices {
    pub fn is_empty(&self) -> bool {
        self.slices.is_empty()
    }

    pub fn extend(&mut self, more: &Slices) {
        self.slices.extend_from_slice(&more.slices);
        self.size_bytes += more.size_bytes;
        self.are_inputs |= more.are_inputs;
    }

    /// What `scan` selects. It is one batch at most, unless it is large.
    pub fn finish(self, scan: &Scan) -> Result<Changed> {
        let mut rows = match self.slices.len() > 1 && self.size_bytes <= STEP_BYTES {
            true => vec![concatenate(&self.slices)?],
            false => self.slices.iter().map(Slice::to_batch).collect(),
        };
        if self.are_inputs {
            rows = rows.iter().map(|inputs| scan.apply_to_inputs(inputs)).collect::<Result<_>>()?;
            rows.retain(|rows| rows.num_rows() > 0);
        }
        Ok(Changed { rows, size_bytes: self.size_bytes })
    }
}

/// `slices` have one schema, and there is at least one.
pub fn concatenate(slices: &[Slice]) -> Result<RecordBatch> {
    let mut batches = Vec::<&RecordBatch>::new();
    let mut positions = HashMap::new();
    let mut ranges = Vec::<(usize, Range<usize>)>::new();
    for Slice { batch, rows } in slices {
        let position = *positions.entry(Arc::as_ptr(batch)).or_insert_with(|| {
            batches.push(batch);
            batches.len() - 1
        });
        match ranges.last_mut() {
            Some((last, so_far)) if *last == position && so_far.end == rows.start => so_far.end = rows.end,
            _ => ranges.push((position, rows.clone())),
        }
    }
    if let [(_, rows)] = &ranges[..] {
        return Ok(batches[0].slice(rows.start, rows.len()));
    }
    let row_count = ranges.iter().map(|(_, rows)| rows.len()).sum();
    let column = |column: usize| {
        let sources: Vec<ArrayData> = batches.iter().map(|batch| batch.column(column).to_data()).collect();
        let mut values = MutableArrayData::new(sources.iter().collect(), false, row_count);
        ranges.iter().try_for_each(|(source, rows)| values.try_extend(*source, rows.start, rows.end))?;
        Ok(make_array(values.freeze()))
    };
    let columns = (0..batches[0].num_columns()).map(column).collect::<Result<_>>()?;
    Ok(RecordBatch::try_new(batches[0].schema(), columns)?)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, StringArray};

    use super::*;

    #[test]
    fn slices_of_shared_batches_are_concatenated_in_their_order() {
        let batch = |texts: &[Option<&str>]| {
            let column: ArrayRef = Arc::new(StringArray::from(texts.to_vec()));
            RecordBatch::try_from_iter_with_nullable([("a", column, true)]).unwrap()
        };
        let first = Arc::new(batch(&[Some("a"), Some("b"), Some("c"), Some("d")]));
        let second = Arc::new(batch(&[Some("x"), None, Some("z")]).slice(1, 2));
        let slices = [(&first, 1..2), (&first, 2..3), (&second, 0..2), (&first, 0..1)];
        let slices = slices.map(|(batch, rows)| Slice { batch: batch.clone(), rows });
        assert_eq!(concatenate(&slices).unwrap(), batch(&[Some("b"), Some("c"), None, Some("z"), Some("a")]));
        assert_eq!(concatenate(&slices[..2]).unwrap(), batch(&[Some("b"), Some("c")]));
    }
}
