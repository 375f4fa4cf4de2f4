//! Rejects Debezium's updates whose NULL may stand for an array that they left alone.
//!
//! For most arrays it has no placeholder, so the message equals that of a true NULL. But only a value that PostgreSQL stores apart
//! from its row is ever left out, and our table has the one before.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, StringArray};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use futures::TryStreamExt;
use node::Reading;
use sql::{Identity, Relation, Result, Rounding, Scan, Source, SqlType};
use xxhash_rust::xxh3::xxh3_64;

use crate::kafka::decode::{Decoded, Doubt};
use crate::sink::diffs;

/// One with so many items or characters may be stored apart in any row.
const MIN_LONG_ITEMS: usize = 16;
const MIN_LONG_BYTES: usize = 128;
/// PostgreSQL moves a row's largest values out until 2,032 bytes are left. This allows for its header and its padding.
const FULL_ROW_BYTES: usize = 1800;
const ARRAY_HEADER_BYTES: usize = 32;
/// Every owner is sent all the keys of a scan, and the rows may be large.
const KEYS_A_SCAN: usize = 1024;

/// What we need of a key's last row.
#[derive(Default)]
struct Last {
    /// By column, the most that each array takes upstream. A long one has the largest number.
    array_bytes: Vec<(usize, usize)>,
    /// Of each value, if the row has any such array.
    hashes: Vec<u64>,
}

/// `before` has all earlier messages of the partition.
pub async fn reject_doubtful(decoded: &mut Decoded, table: &Arc<Relation>, before: &Reading) -> Result<()> {
    let Decoded { signed, origins, doubtful, rejected } = decoded;
    let identity = Identity::new(table)?;
    let keys = identity.of(signed)?;
    let mut doubted_columns = HashMap::<&[u8], Vec<usize>>::new();
    for (key, doubt) in keys.iter().zip(&*origins).filter_map(|(key, message)| Some((key, doubtful.get(message)?))) {
        let columns = doubted_columns.entry(key.data()).or_default();
        columns.retain(|column| !doubt.nulls.contains(column));
        columns.extend(&doubt.nulls);
    }

    let mut last = HashMap::<&[u8], Last>::new();
    let is_doubtful = BooleanArray::from_iter(origins.iter().map(|message| Some(doubtful.contains_key(message))));
    let wanted = filter_record_batch(signed, &is_doubtful)?;
    for first in (0..wanted.num_rows()).step_by(KEYS_A_SCAN) {
        let keys = table.keys_of(&wanted.slice(first, KEYS_A_SCAN.min(wanted.num_rows() - first)));
        let mut found = before.scan(Arc::new(Scan::of_keys(table, &keys)?));
        while let Some(rows) = found.try_next().await? {
            for (row, key) in identity.of(&rows)?.iter().enumerate() {
                if let Some((key, columns)) = doubted_columns.get_key_value(key.data()) {
                    last.insert(key, Last::of(&rows, row, columns, table)?);
                }
            }
        }
    }
    for (row, (key, message)) in keys.iter().zip(&*origins).enumerate() {
        let Some(columns) = doubted_columns.get(key.data()) else { continue };
        let last = last.entry(key.data()).or_default();
        if let Some(column) = doubtful.get(message).and_then(|doubt| last.perhaps_left_alone(doubt, table, signed, row))
        {
            let name = table.schema.field(column).name();
            rejected.insert(
                *message,
                format!("its NULL may stand for the long value of \"{name}\"; set REPLICA IDENTITY FULL on the upstream table"),
            );
        } else {
            *last = if diffs(signed)[row] > 0 { Last::of(signed, row, columns, table)? } else { Last::default() };
        }
    }
    let is_kept = BooleanArray::from_iter(origins.iter().map(|message| Some(!rejected.contains_key(message))));
    origins.retain(|message| !rejected.contains_key(message));
    *signed = filter_record_batch(signed, &is_kept)?;
    Ok(())
}

impl Last {
    fn of(rows: &RecordBatch, row: usize, arrays: &[usize], table: &Relation) -> Result<Self> {
        let size = |&column: &usize| {
            let text = rows.column(column).as_string::<i32>().value(row);
            (column, upstream_bytes(text, &SqlType::of_field(table.schema.field(column))))
        };
        let array_bytes = Vec::from_iter(arrays.iter().filter(|&&column| rows.column(column).is_valid(row)).map(size));
        let hashed = if array_bytes.is_empty() { &[] } else { rows.columns() };
        Ok(Self { hashes: hashed.iter().map(|column| hash(column.slice(row, 1))).collect::<Result<_>>()?, array_bytes })
    }

    /// A column for which the update that made `row` may have NULL in place of the value.
    fn perhaps_left_alone(&self, doubt: &Doubt, table: &Relation, signed: &RecordBatch, row: usize) -> Option<usize> {
        // All that is larger has been moved out before it.
        let rest_bytes = |bytes: usize| doubt.value_bytes.iter().map(|it| bytes.min(*it)).sum::<usize>();
        let may_be_apart = |bytes: usize| bytes == usize::MAX || bytes + rest_bytes(bytes) >= FULL_ROW_BYTES;
        let (column, _) =
            self.array_bytes.iter().find(|(column, bytes)| doubt.nulls.contains(column) && may_be_apart(*bytes))?;
        // Unless it is whole, an old row comes only if a column of the replica identity has changed, and has that one's last value.
        let may_be_last = |(changed, old): &(usize, String)| {
            hash_as_stored(old, *changed, table, &signed.slice(row, 1))
                .ok()
                .is_none_or(|it| it == self.hashes[*changed])
        };
        doubt.replaced.as_ref().is_none_or(|values| values.iter().any(may_be_last)).then_some(*column)
    }
}

fn upstream_bytes(array: &str, of_type: &SqlType) -> usize {
    use SqlType::{Boolean, Float32, Float64, Int16, Int32, Int64, Time, Timestamp};
    let items = array.split(',').count();
    if array.len() >= MIN_LONG_BYTES || items >= MIN_LONG_ITEMS {
        return usize::MAX;
    }
    ARRAY_HEADER_BYTES
        + match of_type.item() {
            Some(Boolean | Int16 | Int32 | Float32) => 4 * items,
            Some(Int64 | Float64 | Time | Timestamp(_)) => 8 * items,
            _ => 16 * items + array.len(),
        }
}

/// That of the value which `column` of `row` would have, given this `text`.
fn hash_as_stored(text: &str, column: usize, table: &Relation, row: &RecordBatch) -> Result<u64> {
    let value = |it: usize| if it == column { Arc::new(StringArray::from(vec![text])) } else { row.column(it).clone() };
    let given = table.schema.fields().iter().enumerate().map(|(it, field)| (field.name(), value(it)));
    hash(table.import(&RecordBatch::try_from_iter(given)?, 0, None, Rounding::Allowed)?.column(column).clone())
}

fn hash(value: ArrayRef) -> Result<u64> {
    let rows = RowConverter::new(vec![SortField::new(value.data_type().clone())])?.convert_columns(&[value])?;
    Ok(xxh3_64(rows.row(0).data()))
}
