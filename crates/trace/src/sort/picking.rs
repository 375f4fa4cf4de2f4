//! Sorts rows with much text, which blocks would copy twice and could not make smaller.
//!
//! Only the keys are read at first, to list the rows of each window. A window's rows are then picked straight from their arrays.

use super::{BUCKETS, find_buckets, sort_window};
use crate::builder::CHUNK_BYTES;
use crate::scratch::Scratch;
use crate::{Chunk, Result, Schema, Updates, convert, order};

const MIN_TEXT_BYTES_A_ROW: usize = 48;
/// Each window passes over all of the input, which must therefore stay in the last-level cache.
const MAX_BYTES: usize = 24 << 20;
const MAX_WINDOWS: usize = 64;
/// Each window also starts on every column of every part.
const MIN_PICKED_A_PART: usize = 32;

/// How many of the `len` rows of `parts` a window should take, if this is the way to sort them.
pub(super) fn window_rows(schema: &Schema, parts: &[Updates], len: usize) -> Option<usize> {
    if len <= schema.chunk_rows() {
        return None;
    }
    let text_bytes = parts.iter().map(convert::plain_string_bytes).sum::<Option<usize>>()?;
    let row_text_bytes = Some(text_bytes / len).filter(|&bytes| bytes >= MIN_TEXT_BYTES_A_ROW)?;
    let rows = schema.chunk_rows().min(4 * CHUNK_BYTES / row_text_bytes);
    let fits_cache = text_bytes + len * schema.columns().len() * size_of::<u64>() <= MAX_BYTES;
    (fits_cache && len <= MAX_WINDOWS * rows && rows >= MIN_PICKED_A_PART * parts.len()).then_some(rows)
}

pub(super) fn sort(schema: &Schema, parts: &[Updates], window_rows: usize, scratch: &mut Scratch) -> Result<Vec<Chunk>> {
    let buckets = buckets(schema, parts)?;
    let window_of = windows_of_buckets(&buckets, window_rows);
    let windows = window_of[BUCKETS - 1] + 1;
    let mut buckets = buckets.iter();
    let rows_by_window = |part: &Updates| {
        let mut rows = Vec::from_iter((0..windows).map(|_| Vec::with_capacity(part.len() / windows * 3 / 2)));
        (0..part.len() as u32).zip(&mut buckets).for_each(|(row, &bucket)| rows[window_of[usize::from(bucket)]].push(row));
        rows
    };
    let picked = Vec::from_iter(parts.iter().map(rows_by_window));
    let mut chunks = Vec::new();
    for window in 0..windows {
        for (part, picked) in parts.iter().zip(&picked).filter(|(_, picked)| !picked[window].is_empty()) {
            convert::import_some(schema, part, Some(&picked[window]), &mut scratch.window.rows)?;
        }
        sort_window(schema, scratch, &mut chunks);
    }
    scratch.builder.flush(schema, &mut chunks);
    Ok(chunks)
}

/// The bucket of each row of `parts`.
fn buckets(schema: &Schema, parts: &[Updates]) -> Result<Vec<u8>> {
    let mut key_hashes = Vec::new();
    for part in parts {
        key_hashes.extend(schema.key_hashes(&part.columns[..schema.key().len().min(part.columns.len())], part.len())?);
    }
    let (least, greatest) = order::bounds(&key_hashes);
    let shift = super::bucket_shift(least, greatest);
    let mut buckets = vec![0; key_hashes.len()];
    find_buckets(&key_hashes, least >> shift << shift, shift, &mut buckets);
    Ok(buckets)
}

/// The buckets are halved until a window has at most `window_rows`. So chunks end at round key hashes, and if the owners are a
/// power of two, none has to be cut and packed anew for them.
fn windows_of_buckets(buckets: &[u8], window_rows: usize) -> [usize; BUCKETS] {
    let mut counts = [0; BUCKETS];
    buckets.iter().for_each(|&bucket| counts[usize::from(bucket)] += 1);
    let mut window_of = [0; BUCKETS];
    let mut window = 0;
    let mut first = 0;
    while first < BUCKETS {
        let mut width = 1 << (first | BUCKETS).trailing_zeros();
        while width > 1 && counts[first..first + width].iter().sum::<usize>() > window_rows {
            width /= 2;
        }
        window_of[first..first + width].fill(window);
        window += 1;
        first += width;
    }
    window_of
}
