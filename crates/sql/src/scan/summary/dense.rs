//! Remembers the groups of keys that lie in narrow ranges, in an array that the keys index. That spares most rows the hashing.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::take_arrays;

use datafusion::physical_plan::aggregates::group_values::GroupValues;

use crate::Result;

/// Of an index. The array then takes half of a core's second-level cache.
const MAX_BITS: u32 = 17;
/// Each starts with an empty array. Rows come in the order of their hashes, so the ranges soon settle.
const MAX_FITS: usize = 12;
/// Fewer rows than this are not worth an array.
const MIN_ROWS: usize = 256;
const UNKNOWN: u32 = u32::MAX;

#[derive(Default)]
pub struct Dense {
    /// One for each column.
    ranges: Vec<Range>,
    groups: Vec<u32>,
    fits: usize,
    /// The last batch's.
    indexes: Vec<u32>,
}

/// The least and the greatest value that a column had in the batches that it was fitted to.
#[derive(Clone, Copy)]
struct Range {
    min: i64,
    max: i64,
}

impl Range {
    fn bits(self) -> u32 {
        u64::BITS - self.max.abs_diff(self.min).leading_zeros()
    }

    /// The value whose offset is zero. What the bits have to spare goes to both sides.
    fn base(self) -> i64 {
        let spare = (1 << self.bits()) - 1 - (self.max - self.min);
        self.min.wrapping_sub(spare / 2)
    }
}

/// Evaluates `$body` with `$values` as the signed integers that have the bits of `$column`'s values.
macro_rules! with_integers {
    ($column:expr, |$values:ident| $body:expr) => {{
        let data = $column.to_data();
        with_integers!(data, $values, $body, i16, i32, i64)
    }};
    ($data:ident, $values:ident, $body:expr, $($type:ty),*) => {
        match $data.data_type().primitive_width() {
            $(Some(width) if width == size_of::<$type>() => {
                let $values = &$data.buffer::<$type>(0)[..$data.len()];
                $body
            })*
            _ => None,
        }
    };
}

impl Dense {
    /// Does what `values.intern` does. `values` must always be the same.
    pub fn intern(&mut self, values: &mut dyn GroupValues, keys: &[ArrayRef], groups: &mut Vec<usize>) -> Result<()> {
        let has_nulls = keys.iter().any(|key| key.null_count() > 0);
        if has_nulls || self.index(keys).or_else(|| self.fit(keys)).is_none() {
            return Ok(values.intern(keys, groups)?);
        }
        groups.clear();
        let mut all_bits = 0;
        groups.extend(self.indexes.iter().map(|&index| {
            let group = self.groups[index as usize];
            all_bits |= group;
            group as usize
        }));
        if all_bits != UNKNOWN {
            return Ok(());
        }
        let unknown = (0..).zip(&*groups).filter(|&(_, &group)| group == UNKNOWN as usize).map(|(row, _)| row);
        let unknown = UInt32Array::from(Vec::from_iter(unknown));
        let mut found = Vec::new();
        values.intern(&take_arrays(keys, &unknown, None)?, &mut found)?;
        for (&row, group) in unknown.values().iter().zip(found) {
            groups[row as usize] = group;
            self.groups[self.indexes[row as usize] as usize] = group as u32;
        }
        Ok(())
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.groups[..])
    }

    /// Finds each row's index, unless some value is out of its range.
    fn index(&mut self, keys: &[ArrayRef]) -> Option<()> {
        if self.groups.is_empty() {
            return None;
        }
        self.indexes.clear();
        self.indexes.resize(keys[0].len(), 0);
        let mut columns = keys.iter().zip(&self.ranges);
        columns.try_for_each(|(key, &range)| with_integers!(key, |values| append(values, range, &mut self.indexes)))
    }

    /// Widens the ranges to take in `keys`, and indexes those. If that takes too many bits, it is not tried again.
    fn fit(&mut self, keys: &[ArrayRef]) -> Option<()> {
        if keys[0].len() < MIN_ROWS {
            return None;
        }
        self.groups = Vec::new();
        let fits = Some(std::mem::replace(&mut self.fits, MAX_FITS)).filter(|&fits| fits < MAX_FITS)?;
        self.ranges.resize(keys.len(), Range { min: i64::MAX, max: i64::MIN });
        for (key, range) in keys.iter().zip(&mut self.ranges) {
            *range = with_integers!(key, |values| Some(widened(*range, values)))?;
        }
        let bits = Some(self.ranges.iter().map(|range| range.bits()).sum::<u32>()).filter(|&bits| bits <= MAX_BITS)?;
        self.groups = vec![UNKNOWN; 1 << bits];
        self.fits = fits + 1;
        self.index(keys)
    }
}

fn widened<T: Copy + Into<i64>>(range: Range, values: &[T]) -> Range {
    let values = values.iter().map(|&value| value.into());
    values.fold(range, |Range { min, max }, value| Range { min: min.min(value), max: max.max(value) })
}

/// Puts each value's offset below the bits that its index has so far, unless some offset does not fit.
fn append<T: Copy + Into<i64>>(values: &[T], range: Range, indexes: &mut [u32]) -> Option<()> {
    let (base, bits) = (range.base(), range.bits());
    let mut all_bits = 0;
    if size_of::<T>() == size_of::<i64>() {
        all_bits = values.iter().fold(0, |all, &value| all | value.into().wrapping_sub(base).cast_unsigned());
    }
    // Narrow values differ in their lower 32 bits, and twice as many of those fit in a vector.
    let mut lower_bits = 0;
    for (index, &value) in indexes.iter_mut().zip(values) {
        let offset = (value.into() as u32).wrapping_sub(base as u32);
        lower_bits |= offset;
        *index = *index << bits | offset;
    }
    ((all_bits | u64::from(lower_bits)) >> bits == 0).then_some(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use arrow::array::{Int16Array, Int64Array};
    use arrow::datatypes::{DataType, Field, Schema};

    use super::super::packed;
    use super::*;

    #[test]
    fn keys_keep_their_groups_as_their_ranges_widen_and_at_the_ends_of_their_types() {
        let schema = Schema::new([DataType::Int64, DataType::Int16].map(|it| Field::new("", it, true)).to_vec());
        for (first, step) in [(-3, 1), (i64::MAX, -1), (i64::MIN, 1), (0, 1 << 32)] {
            let mut values = packed::group_values(&schema).unwrap();
            let mut dense = Dense::default();
            let mut expected = BTreeMap::new();
            for (batch, spread) in [1, 5, 5, 40, 40, 7, 1_000_000, 5].into_iter().enumerate() {
                let small = |row: i64| (batch != 4 || row % 9 > 0).then_some(i16::MIN + (row % 3) as i16);
                let keys = Vec::from_iter((0..500).map(|row| (first + row * 7919 % spread * step, small(row))));
                let columns: [ArrayRef; 2] = [
                    Arc::new(Int64Array::from_iter_values(keys.iter().map(|key| key.0))),
                    Arc::new(Int16Array::from_iter(keys.iter().map(|key| key.1))),
                ];
                let mut groups = Vec::new();
                dense.intern(&mut *values, &columns, &mut groups).unwrap();
                for (key, group) in keys.into_iter().zip(groups) {
                    let next = expected.len();
                    assert_eq!(group, *expected.entry(key).or_insert(next));
                }
                assert_eq!(dense.size_bytes() > 0, batch < if step.abs() == 1 { 6 } else { 1 });
            }
        }
    }
}
