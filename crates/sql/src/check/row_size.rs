//! Refuses a row that no Flight batch could hold, so that whatever is stored can be dumped and sent again.

use std::ops::Range;

use arrow::array::{Array, RecordBatch, UInt64Array};
use arrow::compute::take_record_batch;

use crate::{Error, Result, SqlState};

/// The size of a Flight batch.
pub const MAX_ROW_BYTES: usize = 64 << 20;
/// What a batch may take beyond that, for its padding.
const FREE_PADDING_BYTES: usize = 16 << 10;
/// A column has up to three buffers, each padded to 64 bytes.
const COLUMN_PADDING_BYTES: usize = 3 * 64;

pub fn check(table: &str, signed: &RecordBatch) -> Result<()> {
    let padding_bytes = signed.num_columns() * COLUMN_PADDING_BYTES;
    let room_bytes = MAX_ROW_BYTES + FREE_PADDING_BYTES - padding_bytes;
    if signed.columns().iter().map(|column| column.get_buffer_memory_size()).sum::<usize>() <= room_bytes {
        return Ok(());
    }
    let Some(row) = first_too_large(signed, 0..signed.num_rows(), room_bytes)? else { return Ok(()) };
    let message =
        format!("a row of table \"{table}\" takes at most {} MiB, but row {row} is larger", MAX_ROW_BYTES >> 20);
    Err(Error::new(SqlState::LIMIT_EXCEEDED, message))
}

fn first_too_large(signed: &RecordBatch, rows: Range<usize>, room_bytes: usize) -> Result<Option<usize>> {
    if rows.is_empty() || size_bytes(&signed.slice(rows.start, rows.len()))? <= room_bytes {
        return Ok(None);
    }
    if rows.len() == 1 {
        // A slice of a nested column counts what lies outside it, and a copy does not.
        let copy = take_record_batch(signed, &UInt64Array::from(vec![rows.start as u64]))?;
        return Ok((size_bytes(&copy)? > room_bytes).then_some(rows.start));
    }
    let middle = rows.start + rows.len() / 2;
    match first_too_large(signed, rows.start..middle, room_bytes)? {
        None => first_too_large(signed, middle..rows.end, room_bytes),
        found => Ok(found),
    }
}

fn size_bytes(rows: &RecordBatch) -> Result<usize> {
    Ok(rows.columns().iter().map(|column| column.to_data().get_slice_memory_size()).sum::<Result<_, _>>()?)
}
