//! The least and the greatest word in each lane of some keys. A key that is outside them in any lane is not among those.
//!
//! Keys that rise, as counters, times and time-ordered UUIDs do, are thus never looked for in older runs on disk.

use std::sync::Arc;

use arrow::array::ArrayRef;
use serde::{Deserialize, Serialize};

use super::Chunk;
use crate::hash::Row;
use crate::rows::Rows;
use crate::schema::Lane;
use crate::{Result, Schema, convert};

/// Words are compared with their signs, which suits most numbers. Any order would be right. A lane beyond the last has no bounds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyBounds(Arc<[(i64, i64)]>);

impl Schema {
    /// Those of so many `rows` of the key's columns.
    pub fn key_bounds(&self, keys: &[ArrayRef], rows: usize) -> Result<KeyBounds> {
        Ok(KeyBounds::of_rows(self, &convert::import_keys(self, keys, rows)?))
    }
}

impl KeyBounds {
    /// Of the key's lanes of `rows`.
    pub(crate) fn of_rows(schema: &Schema, rows: &Rows) -> Self {
        let of_lane = |lane: usize| match schema.lanes()[lane] {
            Lane::Tail => (i64::MIN, i64::MAX),
            Lane::Null | Lane::Word => {
                let words = rows.lane(lane).iter().map(|word| word.cast_signed());
                words.fold((i64::MAX, i64::MIN), |(least, greatest), word| (least.min(word), greatest.max(word)))
            }
        };
        Self(schema.key_lanes().map(of_lane).collect())
    }

    pub(crate) fn of_chunks<'a>(chunks: impl IntoIterator<Item = &'a Chunk>) -> Self {
        let mut keys = Rows::default();
        let of_chunk = |chunk: &Chunk| {
            let chunk = chunk.loaded();
            keys.reset(chunk.schema().key_lanes().len());
            chunk.unpack_keys(0..chunk.keys(), &mut keys);
            Self::of_rows(chunk.schema(), &keys)
        };
        chunks.into_iter().map(of_chunk).reduce(|all, next| all.hull(&next)).unwrap_or_default()
    }

    /// The narrowest that cover both.
    pub(crate) fn hull(self, other: &Self) -> Self {
        if self.covers(other) {
            return self;
        }
        Self(self.pairs(other).map(|(own, other)| (own.0.min(other.0), own.1.max(other.1))).collect())
    }

    pub(crate) fn covers(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
            || self.0.len() <= other.0.len()
                && self.pairs(other).all(|(own, other)| own.0 <= other.0 && other.1 <= own.1)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        self.pairs(other).all(|(own, other)| own.0 <= other.1 && other.0 <= own.1)
    }

    pub(crate) fn contains(&self, key: &impl Row) -> bool {
        self.0
            .iter()
            .enumerate()
            .all(|(lane, &(least, greatest))| (least..=greatest).contains(&key.word(lane).cast_signed()))
    }

    fn pairs(&self, other: &Self) -> impl Iterator<Item = ((i64, i64), (i64, i64))> {
        self.0.iter().copied().zip(other.0.iter().copied())
    }
}
