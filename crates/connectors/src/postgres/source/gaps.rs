//! Completes a batch from the rows that our table has.
//!
//! An update leaves out the large values that it has not changed. Each such *gap* is filled from the last version of its row: the
//! one earlier in the same batch, or else the one that our table has. The log does not say how large a value is, so a batch is
//! filled in slices of a bounded size, each of which must be written before the next is filled.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, interleave, take_record_batch};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use node::{Reading, Time};
use sql::{Identity, Relation, Result, Scan, Source};

/// Every owner is sent all the keys of a scan.
const MAX_KEYS_A_SCAN: usize = 10_000;
/// Owners answer before we can count, so the scans of one lookup start small, and grow by this factor.
const SCAN_GROWTH: usize = 8;

#[derive(Clone, Copy)]
pub struct Gap {
    pub row: usize,
    pub column: usize,
    /// A row with the key that this one had before the update: itself, or the deletion just before it.
    pub former: usize,
}

/// A signed batch, with NULL in its gaps.
pub struct Unfilled {
    pub table: Arc<Relation>,
    pub signed: RecordBatch,
    /// In the order of their rows.
    pub gaps: Vec<Gap>,
    /// The rows whose keys are new upstream, if keys that differ there can be equal here.
    pub new_keys: Vec<usize>,
}

impl Unfilled {
    /// Whether a new row would replace another. `before` has all that came before the batch.
    pub async fn has_clash(&self, before: &Reading) -> Result<bool> {
        let (keys, diffs) = (Identity::new(&self.table)?.of(&self.signed)?, diffs_of(&self.signed));
        let (mut is_taken, mut unknown, mut seen) = (HashMap::new(), Vec::new(), 0);
        for &row in &self.new_keys {
            is_taken.extend((seen..row).map(|earlier| (keys.row(earlier), diffs[earlier] > 0)));
            seen = row;
            match is_taken.get(&keys.row(row)) {
                Some(true) => return Ok(true),
                Some(false) => {}
                None => unknown.push(row as u32),
            }
        }
        Ok(self.look_up(&unknown, before, 0).await?.0.num_rows() > 0)
    }

    /// Takes the first rows, filled, up to about `max_bytes` of large values. `before` has all that came before them. Gives `None`
    /// if a row to fill from is missing, unless the new version has expired, which then becomes a deletion.
    pub async fn take_filled(&mut self, before: &Reading, max_bytes: usize) -> Result<Option<RecordBatch>> {
        let identity = Identity::new(&self.table)?;
        let keys = identity.of(&self.signed)?;
        let earlier = self.earlier_versions(&keys);
        let mut asked = HashSet::new();
        let wanted = self.gaps.iter().zip(&earlier).filter(|(_, earlier)| earlier.is_none()).map(|(gap, _)| gap.former);
        let wanted = Vec::from_iter(wanted.filter(|&row| asked.insert(keys.row(row))).map(|row| row as u32));
        let (stored, answered) = self.look_up(&wanted, before, max_bytes).await?;
        let stored_keys = identity.of(&stored)?;
        let stored_rows: HashMap<_, _> = stored_keys.iter().zip(0..).collect();

        let (batches, diffs) = ([&self.signed, &stored], diffs_of(&self.signed));
        let mut end = wanted.get(answered).map_or(self.signed.num_rows(), |&row| row as usize);
        let mut size_bytes = 0;
        // For each column with gaps, where each row's value is among `batches`.
        let mut origins = HashMap::<usize, Vec<(usize, usize)>>::new();
        // The gaps that stay, as rows and columns.
        let mut unfilled = HashSet::new();
        let mut last_row = 0;
        for (gap, earlier) in self.gaps.iter().zip(earlier) {
            if gap.former >= end || size_bytes > max_bytes && gap.row > last_row {
                end = end.min(gap.former);
                break;
            }
            last_row = gap.row;
            let origin = origins.entry(gap.column).or_insert_with(|| (0..end).map(|row| (0, row)).collect());
            let (batch, row) = match (earlier, stored_rows.get(&keys.row(gap.former))) {
                (Some(row), _) if diffs[row] > 0 && !unfilled.contains(&(row, gap.column)) => origin[row],
                (None, Some(&row)) => (1, row),
                _ => {
                    unfilled.insert((gap.row, gap.column));
                    continue;
                }
            };
            origin[gap.row] = (batch, row);
            size_bytes += bytes_of(&[batches[batch].column(gap.column).slice(row, 1)]);
        }
        let mut columns = self.signed.slice(0, end).columns().to_vec();
        for (column, origin) in origins {
            columns[column] = interleave(&batches.map(|batch| batch.column(column).as_ref()), &origin[..end])?;
        }
        let filled = RecordBatch::try_new(self.signed.schema(), columns)?;
        self.skip(end);
        if unfilled.is_empty() {
            Ok(Some(filled))
        } else {
            delete_expired(&self.table, &filled, &unfilled, before.time())
        }
    }

    fn skip(&mut self, rows: usize) {
        self.signed = self.signed.slice(rows, self.signed.num_rows() - rows);
        self.gaps.retain(|gap| gap.row >= rows);
        self.gaps.iter_mut().for_each(|gap| (gap.row, gap.former) = (gap.row - rows, gap.former - rows));
        self.new_keys.clear();
    }

    /// What is stored under the keys of `rows`, until that passes `max_bytes`. Also gives for how many it has looked.
    async fn look_up(&self, rows: &[u32], before: &Reading, max_bytes: usize) -> Result<(RecordBatch, usize)> {
        let (mut stored, mut answered, mut size_bytes) = (Vec::<RecordBatch>::new(), 0, 0);
        while answered < rows.len() && size_bytes <= max_bytes {
            let fitting = ((max_bytes - size_bytes) * answered).checked_div(size_bytes).unwrap_or(usize::MAX);
            let count =
                (SCAN_GROWTH * answered.max(1)).min(fitting).clamp(1, MAX_KEYS_A_SCAN).min(rows.len() - answered);
            let rows = take_record_batch(&self.signed, &UInt32Array::from(rows[answered..][..count].to_vec()))?;
            let mut found = before.scan(Arc::new(Scan::of_keys(&self.table, &self.table.keys_of(&rows))?));
            while let Some(batch) = found.try_next().await? {
                size_bytes += if batch.num_rows() > 0 { bytes_of(batch.columns()) } else { 0 };
                stored.push(batch);
                // These rows are far larger than the first ones. The next lookup starts small again.
                if answered > 0 && size_bytes > 2 * max_bytes {
                    break;
                }
            }
            answered += if answered > 0 && size_bytes > 2 * max_bytes { 0 } else { count };
        }
        let schema = stored.first().unwrap_or(&self.signed).schema();
        Ok((concat_batches(&schema, &stored)?, answered))
    }

    /// For each gap, the last row before its update that wrote or deleted its former key.
    fn earlier_versions(&self, keys: &arrow::row::Rows) -> Vec<Option<usize>> {
        let mut last = HashMap::new();
        let mut seen = 0;
        let earlier = |gap: &Gap| {
            last.extend((seen..gap.former).map(|row| (keys.row(row), row)));
            seen = gap.former;
            last.get(&keys.row(gap.former)).copied()
        };
        self.gaps.iter().map(earlier).collect()
    }
}

/// In bytes, without the rest of any buffer of which they are a slice.
pub fn bytes_of(columns: &[ArrayRef]) -> usize {
    let size = |column: &ArrayRef| column.to_data().get_slice_memory_size().unwrap_or(column.get_buffer_memory_size());
    columns.iter().map(size).sum()
}

fn diffs_of(signed: &RecordBatch) -> &[i64] {
    signed.column(signed.num_columns() - 1).as_primitive::<Int64Type>().values()
}

/// Makes deletions of the rows with `unfilled` gaps, if all of them have expired by `time` whatever those held.
fn delete_expired(
    table: &Relation,
    signed: &RecordBatch,
    unfilled: &HashSet<(usize, usize)>,
    time: Time,
) -> Result<Option<RecordBatch>> {
    let Some(expiry) = &table.expiry else { return Ok(None) };
    if unfilled.iter().any(|&(_, column)| expiry.uses(column)) {
        return Ok(None);
    }
    let rows = UInt32Array::from_iter_values(unfilled.iter().map(|&(row, _)| row as u32));
    if expiry.has_passed(&take_record_batch(signed, &rows)?, time)?.true_count() < rows.len() {
        return Ok(None);
    }
    let (diffs, values) = signed.columns().split_last().expect("a signed batch has counts");
    let mut diffs = diffs.as_primitive::<Int64Type>().values().to_vec();
    unfilled.iter().for_each(|&(row, _)| diffs[row] = -1);
    Ok(Some(RecordBatch::try_new(signed.schema(), [values, &[Arc::new(Int64Array::from(diffs))]].concat())?))
}
