//! A hash of a batch's rows, by which a resent batch is told from another with the same number.
//!
//! It has two halves, and a batch is the same if either is. Both depend on the table's lineage, so a batch of a dropped table
//! never passes for one of a new table with that name. Hashes are saved, so this is part of the stored format.
//!
//! - The lower half is of the values as the table took them. It does not depend on how Arrow holds them: encodings, offsets,
//!   padding, or what lies under a NULL. But it changes with the table's columns, types and defaults.
//! - The upper half is of the batch as it was sent, and so outlasts any `ALTER TABLE`.
//!
//! They are CRCs, which processors compute as fast as they read. They guard a producer only against its own mistakes, so
//! they need not withstand an adversary.

use arrow::array::{Array, ArrayData, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use crc_fast::{CrcAlgorithm, Digest};
use repr::RelationId;

/// The upper half.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SentHash(u32);

impl SentHash {
    /// For a batch that was made in this process.
    pub(super) const NONE: Self = Self(u32::MAX);

    pub fn of(table: &sql::Relation, batch: &RecordBatch) -> Self {
        let mut hasher = Digest::new(CrcAlgorithm::Crc32Iscsi);
        hasher.update(&table.lineage.0.to_le_bytes());
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            hasher.update(format!("{:?} {}", field.name(), field.data_type()).as_bytes());
            hash_buffers(&mut hasher, &column.to_data());
        }
        Self(hasher.finalize() as u32)
    }

    /// The whole hash, given the `lower` half.
    pub(super) fn above(self, lower: u32) -> u64 {
        u64::from(self.0) << u32::BITS | u64::from(lower)
    }

    pub(super) fn is_part_of(self, hash: u64) -> bool {
        self.above(hash as u32) == hash
    }
}

fn hash_buffers(hasher: &mut Digest, data: &ArrayData) {
    hasher.update([data.offset(), data.len()].map(|count| (count as u64).to_le_bytes()).as_flattened());
    data.nulls().into_iter().for_each(|nulls| hasher.update(&nulls.inner().sliced()));
    data.buffers().iter().for_each(|buffer| hasher.update(buffer));
    data.child_data().iter().for_each(|child| hash_buffers(hasher, child));
}

/// The lower half, of a signed batch whose columns already have their table's types.
pub fn hash(table: RelationId, signed: &RecordBatch) -> u32 {
    let mut hasher = Digest::new(CrcAlgorithm::Crc64Nvme);
    hasher.update(&table.0.to_le_bytes());
    hasher.update(&(signed.num_rows() as u64).to_le_bytes());
    for column in signed.columns() {
        match column.nulls().filter(|nulls| nulls.null_count() > 0) {
            None => hash_values(&mut hasher, column.as_ref()),
            Some(nulls) => {
                let present = arrow::array::BooleanArray::new(nulls.inner().clone(), None);
                hash_values(&mut hasher, &present);
                let values = arrow::compute::filter(column, &present).expect("the mask is the column's own");
                hash_values(&mut hasher, values.as_ref());
            }
        }
    }
    hasher.finalize() as u32
}

/// Whether `signed` had the hash `earlier` before the last few columns were added to `table`.
pub fn had_fewer_columns(table: &sql::Relation, signed: &RecordBatch, earlier: u32) -> bool {
    const MAX_ADDED: usize = 16;
    let width = signed.num_columns() - 1;
    let first_columns = |kept: usize| signed.project(&Vec::from_iter((0..kept).chain([width]))).ok();
    let mut narrower = (1..width).rev().take(MAX_ADDED).filter_map(first_columns);
    table.id != table.lineage && narrower.any(|rows| hash(table.lineage, &rows) == earlier)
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

fn fixed_width_bytes(data: &ArrayData) -> &[u8] {
    let width = data.data_type().primitive_width().expect("a table's other types have a fixed width");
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
