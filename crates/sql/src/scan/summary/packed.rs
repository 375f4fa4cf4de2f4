//! Numbers the groups of keys that fit in 128 bits together, with one multiplication and one comparison a row.

use std::ops::{BitOr, Shl};

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{concat, take_arrays};
use arrow::datatypes::{ArrowNativeType, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::GroupValues;

const FIRST_SLOTS: usize = 256;
/// The table is at most one part in this many full, so that a search seldom takes a second step.
const SLOTS_A_GROUP: usize = 4;
const EMPTY: u32 = u32::MAX;

/// `None` if the keys don't fit. Each takes its own width, and a bit that says whether it is NULL.
pub fn group_values(keys: &Schema) -> Option<Box<dyn GroupValues>> {
    let bits = |width_bytes: usize| matches!(width_bytes, 2 | 4 | 8).then_some(8 * width_bytes + 1);
    let bits = keys.fields().iter().map(|key| bits(key.data_type().primitive_width()?)).sum::<Option<usize>>()?;
    match bits {
        ..=64 => Some(Box::new(Packed::<u64>::new())),
        65..=128 => Some(Box::new(Packed::<u128>::new())),
        _ => None,
    }
}

trait Word: Copy + Default + Eq + Send + From<u64> + BitOr<Output = Self> + Shl<usize, Output = Self> {
    /// Its upper bits are good.
    fn hash(self, odd: [u64; 2]) -> u64;
}

impl Word for u64 {
    fn hash(self, [first, second]: [u64; 2]) -> u64 {
        let product = u128::from(self) * u128::from(first);
        (product as u64 ^ (product >> 64) as u64).wrapping_mul(second)
    }
}

impl Word for u128 {
    fn hash(self, odd: [u64; 2]) -> u64 {
        ((self as u64).wrapping_add(((self >> 64) as u64).wrapping_mul(odd[1]))).hash(odd)
    }
}

struct Packed<W> {
    /// Groups' numbers. Their count is a power of two.
    slots: Vec<u32>,
    /// Each group's key.
    keys: Vec<W>,
    /// The same as they came, in parts. Each has all the columns.
    parts: Vec<Vec<ArrayRef>>,
    /// The last batch's keys.
    words: Vec<W>,
    /// Drawn at random, so that nobody can choose keys that collide.
    odd: [u64; 2],
}

impl<W: Word> Packed<W> {
    fn new() -> Self {
        use std::hash::{BuildHasher, RandomState};
        let odd = [0, 1].map(|seed| RandomState::new().hash_one(seed) | 1);
        Self { slots: vec![EMPTY; FIRST_SLOTS], keys: Vec::new(), parts: Vec::new(), words: Vec::new(), odd }
    }

    fn pack<T: ArrowNativeType + Into<u64>>(&mut self, column: &ArrayRef) {
        let data = column.to_data();
        let values = &data.buffer::<T>(0)[..column.len()];
        let bits = 8 * size_of::<T>();
        match column.nulls() {
            None => self
                .words
                .iter_mut()
                .zip(values)
                .for_each(|(word, &value)| *word = *word << (bits + 1) | value.into().into()),
            Some(valid) => {
                for ((word, &value), is_valid) in self.words.iter_mut().zip(values).zip(valid) {
                    *word = *word << (bits + 1) | if is_valid { value.into().into() } else { W::from(1) << bits };
                }
            }
        }
    }

    /// The slot that has the group of `word`, or the empty one where that belongs.
    #[inline]
    fn slot_of(&self, word: W) -> usize {
        let mut slot = (word.hash(self.odd) >> (u64::BITS - self.slots.len().ilog2())) as usize;
        while self.keys.get(self.slots[slot] as usize).is_some_and(|&key| key != word) {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }

    #[cold]
    fn add(&mut self, word: W, slot: usize) -> u32 {
        let group = self.keys.len() as u32;
        self.slots[slot] = group;
        self.keys.push(word);
        if self.keys.len() * SLOTS_A_GROUP > self.slots.len() {
            self.slots = vec![EMPTY; 2 * self.slots.len()];
            for group in 0..self.keys.len() {
                let slot = self.slot_of(self.keys[group]);
                self.slots[slot] = group as u32;
            }
        }
        group
    }
}

impl<W: Word> GroupValues for Packed<W> {
    fn intern(&mut self, columns: &[ArrayRef], groups: &mut Vec<usize>) -> Result<()> {
        self.words.clear();
        self.words.resize(columns[0].len(), W::default());
        for column in columns {
            match column.data_type().primitive_width() {
                Some(2) => self.pack::<u16>(column),
                Some(4) => self.pack::<u32>(column),
                _ => self.pack::<u64>(column),
            }
        }
        let words = std::mem::take(&mut self.words);
        let mut first_rows = Vec::new();
        groups.clear();
        groups.extend(words.iter().enumerate().map(|(row, &word)| {
            let slot = self.slot_of(word);
            if self.slots[slot] != EMPTY {
                return self.slots[slot] as usize;
            }
            first_rows.push(row as u32);
            self.add(word, slot) as usize
        }));
        self.words = words;
        if !first_rows.is_empty() {
            self.parts.push(take_arrays(columns, &UInt32Array::from(first_rows), None)?);
        }
        Ok(())
    }

    fn size(&self) -> usize {
        /// What an array takes beside its values.
        const PART_BYTES: usize = 256;
        size_of_val(&self.slots[..]) + 2 * size_of_val(&self.keys[..]) + self.parts.len() * PART_BYTES
    }

    fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    fn len(&self) -> usize {
        self.keys.len()
    }

    fn emit(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        assert!(matches!(emit_to, EmitTo::All), "a summary is taken whole");
        let parts = std::mem::replace(self, Self::new()).parts;
        let column = |index: usize| concat(&Vec::from_iter(parts.iter().map(|part| &*part[index])));
        Ok((0..parts.first().map_or(0, Vec::len)).map(column).collect::<Result<_, _>>()?)
    }

    fn clear_shrink(&mut self, _: usize) {
        *self = Self::new();
    }
}
