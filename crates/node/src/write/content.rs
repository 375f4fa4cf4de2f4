//! The hashes of a batch's rows, by which a resent batch is told from another with the same number.
//!
//! There are two, of 64 bits each, and a batch is the same if either is. Both depend on the table's lineage, so a batch of a
//! dropped table never passes for one of a new table with that name. Hashes are saved, so this is part of the stored format.
//!
//! Neither depends on how Arrow holds the values: encodings, offsets, padding, or what lies under a NULL.
//!
//! - One is of the values as the table took them. It changes with the table's columns, types and defaults.
//! - The other is of the names and values as they were sent, and so outlasts any `ALTER TABLE`. Widths and units don't count
//!   in it, but kinds do: a number is not its text.
//!
//! A *narrow* record, which earlier releases wrote, has 32 bits of each in one number.
//!
//! They are CRCs, which processors compute as fast as they read. They guard a producer only against its own mistakes, so
//! they need not withstand an adversary.

use std::collections::BTreeSet;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use crc_fast::{CrcAlgorithm, Digest};
use repr::RelationId;

use super::saved::{Hashes, RESTORING_HASH, UNKNOWN_HASH};

/// Values are widened so many at a time, which keeps them in the cache. It is part of the format.
const SLICE_ROWS: usize = 4096;

/// The hash of a batch as it was sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SentHash(u64);

impl SentHash {
    /// For a batch that was made in this process.
    pub(super) const NONE: Self = Self(u64::MAX);

    /// A column with this key in its field's metadata does not count. `deltrie load` so marks those that it fills in itself.
    pub const LEFT_OUT: &str = "deltrie:filled";

    /// In the form of the record `first` that it will be compared with, if any.
    pub(super) fn of(lineage: RelationId, batch: &RecordBatch, first: Option<Hashes>) -> Self {
        let is_narrow = first.is_some_and(|first| first.sent.is_none());
        let mut hasher = Digest::new(if is_narrow { CrcAlgorithm::Crc32Iscsi } else { CrcAlgorithm::Crc64Nvme });
        hasher.update([lineage.0, batch.num_rows() as u64].map(u64::to_le_bytes).as_flattened());
        let columns = batch.schema_ref().fields().iter().zip(batch.columns());
        let counted = columns.filter(|(field, _)| !field.metadata().contains_key(Self::LEFT_OUT));
        let mut columns = Vec::from_iter(counted.map(|(field, column)| (field.name(), column)));
        columns.retain(|(name, column)| *name != sql::DIFF || !are_all_one(column));
        columns.sort_by_key(|(name, _)| *name);
        for (name, column) in columns {
            hasher.update(format!("{name:?}").as_bytes());
            hash_sent(&mut hasher, column);
        }
        Self(hasher.finalize())
    }

    /// What is saved of a batch whose [`hash`] is `taken`.
    pub(super) fn with(self, taken: u64) -> Hashes {
        Hashes { taken, sent: Some(self.0) }
    }

    pub(super) fn is_in(self, first: Hashes) -> bool {
        first != UNKNOWN_HASH && first.sent.unwrap_or(first.taken >> u32::BITS) == self.0
    }
}

fn hash_sent(hasher: &mut Digest, column: &ArrayRef) {
    if column.data_type().is_null() || column.logical_null_count() == column.len() {
        return;
    }
    for slice in plain_slices(column) {
        let values = hash_nulls(hasher, &slice);
        if let Some(lists) = values.as_list_opt::<i64>() {
            lists.offsets().lengths().for_each(|length| hasher.update(&(length as u64).to_le_bytes()));
            let items = lists.values().slice(lists.offsets()[0] as usize, lists.offsets().lengths().sum());
            hash_sent(hasher, &items);
        } else {
            hasher.update(values.data_type().to_string().as_bytes());
            hash_values(hasher, &values);
        }
    }
}

fn are_all_one(counts: &ArrayRef) -> bool {
    plain_slices(counts).all(|slice| {
        let counts = slice.as_primitive_opt::<Int64Type>();
        counts.is_some_and(|counts| counts.null_count() == 0 && counts.values().iter().all(|&count| count == 1))
    })
}

/// The values of `column`, in the one type that stands for all of their kind. Those that it can't hold stay as they are.
fn plain_slices(column: &ArrayRef) -> impl Iterator<Item = ArrayRef> {
    let cast = |array: ArrayRef, to: &DataType| {
        cast_with_options(&array, to, &CastOptions { safe: false, ..CastOptions::default() }).unwrap_or(array)
    };
    let column = match column.data_type() {
        DataType::Dictionary(_, values) => cast(column.clone(), values),
        DataType::RunEndEncoded(_, values) => cast(column.clone(), values.data_type()),
        _ => column.clone(),
    };
    let to = match column.data_type() {
        // The cast would drop what tells such a value from another.
        finer if sql::require_storable_times(&column).is_err() => finer.clone(),
        kind if kind.is_integer() => DataType::Int64,
        kind if kind.is_floating() => DataType::Float64,
        DataType::LargeUtf8 | DataType::Utf8View => DataType::Utf8,
        DataType::LargeBinary | DataType::BinaryView | DataType::FixedSizeBinary(_) => DataType::Binary,
        DataType::Decimal32(_, scale)
        | DataType::Decimal64(_, scale)
        | DataType::Decimal128(_, scale)
        | DataType::Decimal256(_, scale) => DataType::Decimal128(38, *scale),
        DataType::Date64 => DataType::Date32,
        DataType::Time32(_) | DataType::Time64(_) => DataType::Time64(TimeUnit::Microsecond),
        DataType::Timestamp(_, zone) => {
            DataType::Timestamp(TimeUnit::Microsecond, zone.as_ref().map(|_| "+00:00".into()))
        }
        DataType::Duration(_) => DataType::Duration(TimeUnit::Microsecond),
        DataType::List(items) => DataType::LargeList(items.clone()),
        other => other.clone(),
    };
    let starts = (0..column.len()).step_by(SLICE_ROWS);
    starts.map(move |start| cast(column.slice(start, SLICE_ROWS.min(column.len() - start)), &to))
}

/// Hashes where `column` has NULLs, and gives its other values.
fn hash_nulls(hasher: &mut Digest, column: &ArrayRef) -> ArrayRef {
    let Some(nulls) = column.nulls().filter(|nulls| nulls.null_count() > 0) else { return column.clone() };
    let present = BooleanArray::new(nulls.inner().clone(), None);
    hash_values(hasher, &present);
    arrow::compute::filter(column, &present).expect("the mask is the column's own")
}

/// Of a signed batch whose columns already have their table's types.
pub fn hash(table: RelationId, signed: &RecordBatch) -> u64 {
    let mut hasher = Digest::new(CrcAlgorithm::Crc64Nvme);
    hasher.update(&table.0.to_le_bytes());
    hasher.update(&(signed.num_rows() as u64).to_le_bytes());
    for column in signed.columns() {
        let values = hash_nulls(&mut hasher, column);
        hash_values(&mut hasher, &values);
    }
    // The least numbers are those of marks.
    hasher.finalize().max(RESTORING_HASH.taken + 1)
}

/// Whether `table` took the batch `first` as `signed`, whose [`hash`] is `taken`, or did before its last few columns were added.
/// Only the last `idle` columns can be such, in which `signed` has nothing that the first would not have been given.
pub fn was_taken_as(first: Hashes, table: &sql::Relation, signed: &RecordBatch, idle: usize, taken: u64) -> bool {
    const MAX_ADDED: usize = 16;
    let kept_bits = if first.sent.is_some() { u64::MAX } else { u32::MAX.into() };
    let is_first = |hash: u64| first != UNKNOWN_HASH && (hash ^ first.taken) & kept_bits == 0;
    let width = signed.num_columns() - 1;
    let first_columns = |kept: usize| signed.project(&Vec::from_iter((0..kept).chain([width]))).ok();
    let mut narrower = (1..width).rev().take(idle.min(MAX_ADDED)).filter_map(first_columns);
    is_first(taken) || table.id != table.lineage && narrower.any(|rows| is_first(hash(table.lineage, &rows)))
}

/// How many of the last columns of `signed` were not `sent`, or hold only their defaults. The `filled` ones don't count.
pub fn idle_columns(
    table: &sql::Relation,
    signed: &RecordBatch,
    sent: Option<&sql::ColumnNames>,
    filled: &[usize],
) -> usize {
    let is_idle = |at: &usize| {
        let is_sent = sent.is_none_or(|sent| sent.iter().any(|(id, _)| table.position_of(*id) == Some(*at)));
        let mut at_default = BTreeSet::from([*at]);
        if is_sent && !table.is_generated(*at) {
            table.keep_columns_at_default(&mut at_default, signed);
        }
        !at_default.is_empty()
    };
    (0..signed.num_columns() - 1).rev().filter(|at| !filled.contains(at)).take_while(is_idle).count()
}

/// Hashes a column that has no NULLs.
fn hash_values(hasher: &mut Digest, column: &dyn Array) {
    match column.data_type() {
        DataType::Boolean => {
            let words = column.as_boolean().values().bit_chunks();
            words.iter_padded().for_each(|word| hasher.update(&word.to_le_bytes()));
        }
        DataType::Utf8 => hash_strings(hasher, column.as_string::<i32>().offsets(), column.as_string::<i32>().values()),
        DataType::Binary => {
            hash_strings(hasher, column.as_binary::<i32>().offsets(), column.as_binary::<i32>().values());
        }
        DataType::FixedSizeBinary(_) => hasher.update(column.as_fixed_size_binary().value_data()),
        _ => hasher.update(fixed_width_bytes(&column.to_data())),
    }
}

fn hash_strings(hasher: &mut Digest, offsets: &[i32], bytes: &[u8]) {
    let lengths = Vec::from_iter(offsets.iter().zip(&offsets[1..]).map(|(start, end)| (end - start).to_le_bytes()));
    hasher.update(lengths.as_flattened());
    hasher.update(&bytes[offsets[0] as usize..offsets[offsets.len() - 1] as usize]);
}

/// A table takes no other types, so a batch that has one differs from every saved batch by that type's name.
fn fixed_width_bytes(data: &ArrayData) -> &[u8] {
    let Some(width) = data.data_type().primitive_width() else { return &[] };
    &data.buffers()[0][data.offset() * width..][..data.len() * width]
}

#[cfg(test)]
mod tests {
    use super::*;
    use arrow::array::{ArrayRef, BooleanArray, Int64Array, StringArray};
    use std::sync::Arc;

    fn batch(numbers: Int64Array, texts: &[Option<&str>], flags: &[bool]) -> RecordBatch {
        let columns: [(&str, ArrayRef); 3] = [
            ("n", Arc::new(numbers)),
            ("t", Arc::new(StringArray::from(texts.to_vec()))),
            ("f", Arc::new(BooleanArray::from(flags.to_vec()))),
        ];
        RecordBatch::try_from_iter(columns).unwrap()
    }

    #[test]
    fn equal_rows_hash_alike_however_arrow_holds_them() {
        let plain = batch(vec![Some(1), None].into(), &[Some("a"), Some("b")], &[true, false]);
        let numbers = Int64Array::new(vec![7, 1, 99].into(), Some(vec![true, true, false].into()));
        let sliced = batch(numbers, &[None, Some("a"), Some("b")], &[true, true, false]).slice(1, 2);
        assert_eq!(hash(RelationId::FIRST, &plain), hash(RelationId::FIRST, &sliced));
    }

    #[test]
    fn moving_a_null_or_the_end_of_a_string_changes_the_hash() {
        let of = |numbers: [Option<i64>; 2], texts: [&str; 2]| {
            hash(RelationId::FIRST, &batch(numbers.to_vec().into(), &texts.map(Some), &[true, true]))
        };
        assert_ne!(of([Some(1), None], ["a", "b"]), of([None, Some(1)], ["a", "b"]));
        assert_ne!(of([Some(1), None], ["ab", ""]), of([Some(1), None], ["a", "b"]));
    }
}
