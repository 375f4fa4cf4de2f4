//! Rejects Debezium's updates whose NULL may stand for an array that they left alone.
//!
//! For most arrays it has no placeholder, so the message equals that of a true NULL. But only a value that PostgreSQL stores apart
//! from its row is ever left out, and our table has the one before. It also has the very row from which that was moved out, since
//! every update after that one lacks the value.
//!
//! A row that has expired, or whose insertion was never read, is not there to ask. So a source notes each column that has ever had
//! an array that was likely stored apart, and doubts that column's NULLs in updates of such rows.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, StringArray};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use futures::TryStreamExt;
use node::Reading;
use sql::{Connector, Identity, Relation, Result, Rounding, Scan, Source, SqlType};
use xxhash_rust::xxh3::xxh3_64;

use crate::kafka::decode::{ARRAY_HEADER_BYTES, Decoded, Doubt, without_placeholder};
use crate::sink::diffs;
use crate::task::Task;

/// One with so many items or characters may be stored apart in any row.
const MIN_LONG_ITEMS: usize = 16;
const MIN_LONG_BYTES: usize = 128;
/// PostgreSQL moves values out of a row of over 2,032 bytes, and settings that we don't know say which. This allows for its
/// header and its padding.
const FULL_ROW_BYTES: usize = 1800;
/// Every owner is sent all the keys of a scan, and the rows may be large.
const KEYS_A_SCAN: usize = 1024;
/// Twice as many take 2.4 MB.
const MIN_REMEMBERED_EVENTS: usize = 100_000;

/// The digests of the latest events whose NULLs were true. So are those of a repeat, whatever our table has got since.
#[derive(Default)]
pub struct Accepted {
    newer: HashSet<u64>,
    older: HashSet<u64>,
}

/// What we need of a key's last row.
#[derive(Default)]
struct Last {
    exists: bool,
    /// The column of each array that could be stored apart, and whether it is long.
    arrays: Vec<(usize, bool)>,
    /// Of each value. This and the next are known only if the row has any such array.
    hashes: Vec<u64>,
    row_bytes: usize,
}

/// Gives the columns that have ever had a long array in a full row, once those of `signed` have been saved among them.
pub async fn note_long_columns(task: &Task, table: &Relation, signed: &RecordBatch) -> Result<Vec<usize>> {
    let note = |column: usize| format!("long_arrays {}", table.schema.field(column).name());
    let mut long = Vec::new();
    for column in without_placeholder(table) {
        if !task.current(&task.node.known_catalog())?.notes.contains_key(&note(column)) {
            let mut arrays = signed.column(column).as_string::<i32>().iter().enumerate();
            if !arrays.any(|(row, it)| it.is_some_and(is_long) && row_bytes(signed, row, table) >= FULL_ROW_BYTES) {
                continue;
            }
            let add = |_: &mut _, source: &mut Connector| {
                source.notes.insert(note(column), String::new());
                Ok(())
            };
            task.alter(add).await?;
        }
        long.push(column);
    }
    Ok(long)
}

/// `before` has all earlier messages of the partition.
pub async fn reject_doubtful(
    decoded: &mut Decoded,
    table: &Arc<Relation>,
    before: &Reading,
    long_columns: &[usize],
    accepted: &mut Accepted,
) -> Result<()> {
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
        let doubt = doubtful.get(message).filter(|doubt| !doubt.digest.is_some_and(|it| accepted.contains(it)));
        let perhaps_left_alone = |doubt: &Doubt| match last.exists || doubt.has_old_row {
            true => last.perhaps_left_alone(doubt, table, signed, row),
            false => doubt.nulls.iter().copied().find(|column| long_columns.contains(column)),
        };
        if let Some(column) = doubt.and_then(perhaps_left_alone) {
            let name = table.schema.field(column).name();
            rejected.insert(
                *message,
                format!("its NULL may stand for the long value of \"{name}\"; set REPLICA IDENTITY FULL on the upstream table"),
            );
        } else {
            doubt.and_then(|doubt| doubt.digest).into_iter().for_each(|digest| accepted.insert(digest));
            *last = if diffs(signed)[row] > 0 { Last::of(signed, row, columns, table)? } else { Last::default() };
        }
    }
    let is_kept = BooleanArray::from_iter(origins.iter().map(|message| Some(!rejected.contains_key(message))));
    origins.retain(|message| !rejected.contains_key(message));
    *signed = filter_record_batch(signed, &is_kept)?;
    Ok(())
}

impl Accepted {
    fn contains(&self, digest: u64) -> bool {
        self.newer.contains(&digest) || self.older.contains(&digest)
    }

    fn insert(&mut self, digest: u64) {
        if self.newer.len() == MIN_REMEMBERED_EVENTS {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(digest);
    }
}

impl Last {
    fn of(rows: &RecordBatch, row: usize, arrays: &[usize], table: &Relation) -> Result<Self> {
        let arrays = arrays.iter().filter(|&&column| rows.column(column).is_valid(row));
        let arrays = arrays.map(|&column| (column, rows.column(column).as_string::<i32>().value(row)));
        // An empty one is smaller than a pointer to it would be.
        let arrays = Vec::from_iter(arrays.filter(|it| it.1 != "{}").map(|(column, array)| (column, is_long(array))));
        if arrays.is_empty() {
            return Ok(Self { exists: true, ..Self::default() });
        }
        Ok(Self {
            exists: true,
            arrays,
            hashes: rows.columns().iter().map(|column| hash(column.slice(row, 1))).collect::<Result<_>>()?,
            row_bytes: row_bytes(rows, row, table),
        })
    }

    /// A column for which the update that made `row` may have NULL in place of the value.
    fn perhaps_left_alone(&self, doubt: &Doubt, table: &Relation, signed: &RecordBatch, row: usize) -> Option<usize> {
        let is_full = self.row_bytes + doubt.undeclared_bytes >= FULL_ROW_BYTES;
        let (column, _) =
            self.arrays.iter().find(|(column, is_long)| doubt.nulls.contains(column) && (*is_long || is_full))?;
        // Unless it is whole, an old row comes only if a column of the replica identity has changed, and has that one's last value.
        let may_be_last = |(changed, old): &(usize, String)| {
            hash_as_stored(old, *changed, table, &signed.slice(row, 1))
                .ok()
                .is_none_or(|it| it == self.hashes[*changed])
        };
        doubt.replaced.as_ref().is_none_or(|values| values.iter().any(may_be_last)).then_some(*column)
    }
}

fn is_long(array: &str) -> bool {
    array.len() >= MIN_LONG_BYTES || array.split(',').count() >= MIN_LONG_ITEMS
}

fn row_bytes(rows: &RecordBatch, row: usize, table: &Relation) -> usize {
    let columns = table.schema.fields().iter().zip(rows.columns());
    columns.map(|(field, values)| upstream_bytes(values, row, &SqlType::of_field(field))).sum()
}

/// About the most that a value takes in the upstream's row.
fn upstream_bytes(values: &ArrayRef, row: usize, of_type: &SqlType) -> usize {
    use SqlType::{Boolean, Float32, Float64, Int16, Int32, Int64, Time, Timestamp};
    if values.is_null(row) || *of_type == Boolean {
        return values.is_valid(row).into();
    }
    let Some(text) = values.as_string_opt::<i32>().map(|texts| texts.value(row)) else {
        let bytes = values.as_binary_opt::<i32>().map(|it| it.value(row).len());
        return bytes.or(values.data_type().primitive_width()).unwrap_or(size_of::<u128>());
    };
    let items = || text.split(',').count();
    match of_type.item() {
        None if *of_type == SqlType::Jsonb => text.len() + 8 * items(),
        None => text.len() + 1,
        Some(Boolean | Int16 | Int32 | Float32) => ARRAY_HEADER_BYTES + 4 * items(),
        Some(Int64 | Float64 | Time | Timestamp(_)) => ARRAY_HEADER_BYTES + 8 * items(),
        Some(_) => ARRAY_HEADER_BYTES + 8 * items() + text.len(),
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
