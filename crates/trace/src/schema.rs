//! The columns of an arrangement, and the lanes that hold them.
//!
//! Inside this crate every column is one or more *lanes* of 64-bit words, so that one set of kernels sorts, merges and
//! packs all types. Two values are equal exactly when their words are. The lanes of a row are its key's, then its
//! value's, then its time, then its count.

use crate::value_order::LaneOrder;
use crate::{ColumnOrder, Error, Result};
use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

/// One column's type.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Column {
    pub data_type: DataType,
    pub nullable: bool,
}

impl Column {
    /// A column of `data_type`, which may hold NULLs if `nullable`.
    pub fn new(data_type: DataType, nullable: bool) -> Self {
        Self { data_type, nullable }
    }

    /// Whether chunks can hold a column of `data_type`.
    pub fn supports(data_type: &DataType) -> bool {
        lanes_of(data_type).is_some()
    }
}

/// What a lane's words mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// 1 where the column is NULL. Its other lanes then hold the type's zero.
    Null,
    /// A number, or part of a value.
    Word,
    /// A string's bytes after the first sixteen, which are kept apart, in [`Tails`](crate::tails::Tails).
    Tail,
}

/// A code for the type that is part of the stored format, and its lanes.
fn lanes_of(data_type: &DataType) -> Option<(u8, &'static [Lane])> {
    use Lane::{Tail, Word};
    Some(match data_type {
        DataType::Boolean => (1, &[Word]),
        DataType::Int16 => (2, &[Word]),
        DataType::Int32 => (3, &[Word]),
        DataType::Int64 => (4, &[Word]),
        DataType::UInt64 => (5, &[Word]),
        DataType::Float64 => (6, &[Word]),
        DataType::Date32 => (7, &[Word]),
        DataType::Timestamp(TimeUnit::Microsecond, _) => (8, &[Word]),
        DataType::Interval(IntervalUnit::MonthDayNano) => (9, &[Word; 3]),
        DataType::Decimal128(..) => (10, &[Word; 2]),
        DataType::Decimal256(..) => (11, &[Word; 4]),
        DataType::Utf8 => (12, &[Word, Word, Word, Tail]),
        DataType::Binary => (13, &[Word, Word, Word, Tail]),
        DataType::FixedSizeBinary(16) => (14, &[Word; 2]),
        DataType::Float32 => (15, &[Word]),
        DataType::Time64(TimeUnit::Microsecond) => (16, &[Word]),
        _ => return None,
    })
}

/// What a chunk's rows may take unpacked, 16 MiB. With much less, the headers of a wide, sparse table outweigh its values.
const MAX_UNPACKED_WORDS: usize = 2 << 20;

/// The key's columns and the value's. Either list may be empty. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Schema(Arc<Layout>);

#[derive(Clone, PartialEq, Eq)]
struct Layout {
    columns: Vec<Column>,
    key_columns: usize,
    has_salt: bool,
    lanes: Vec<Lane>,
    /// Each column's first lane, and then the time's.
    first_lanes: Vec<usize>,
    fingerprint: u32,
    chunk_rows: usize,
    order: Option<Vec<ColumnOrder>>,
    /// Empty unless there is an order.
    value_order: Vec<LaneOrder>,
    /// How many of those are of the columns that were named. The rest only break ties.
    ranking_lanes: usize,
}

impl Schema {
    /// A schema whose rows are placed by a hash of all of `key`.
    pub fn new(key: Vec<Column>, value: Vec<Column>) -> Result<Self> {
        Self::lay_out(key, value, false)
    }

    /// A schema in which a hot key can be spread. After `key` it has one more key column, the *salt*: an Int32 that
    /// is never NULL. Salt 0 has the key hash that `key` alone would have, and salts `0..2^k` of one key are evenly
    /// spaced over all key hashes. While every salt is 0 the column takes no space.
    pub fn with_salt(mut key: Vec<Column>, value: Vec<Column>) -> Result<Self> {
        key.push(Column::new(DataType::Int32, false));
        Self::lay_out(key, value, true)
    }

    fn lay_out(key: Vec<Column>, value: Vec<Column>, has_salt: bool) -> Result<Self> {
        let key_columns = key.len();
        let columns = [key, value].concat();
        let (mut lanes, mut first_lanes) = (Vec::new(), vec![0]);
        let mut codes = vec![u8::from(has_salt)];
        for (index, Column { data_type, nullable }) in columns.iter().enumerate() {
            let (code, own) = lanes_of(data_type).ok_or_else(|| Error::UnsupportedType(data_type.clone()))?;
            codes.extend([code, u8::from(*nullable), u8::from(index < key_columns)]);
            lanes.extend(nullable.then_some(Lane::Null));
            lanes.extend(own);
            first_lanes.push(lanes.len());
        }
        lanes.extend([Lane::Word; 2]);
        let fingerprint = xxhash_rust::xxh3::xxh3_64(&codes) as u32;
        let chunk_rows = (MAX_UNPACKED_WORDS / lanes.len()).clamp(1, crate::chunk::MAX_ROWS);
        Ok(Self(Arc::new(Layout {
            columns,
            key_columns,
            has_salt,
            lanes,
            first_lanes,
            fingerprint,
            chunk_rows,
            order: None,
            value_order: Vec::new(),
            ranking_lanes: 0,
        })))
    }

    /// The same columns, with each key's values kept in `order` and not in that of their hashes. Ties are broken by the
    /// other value columns, ascending, NULLs last. `order` must name only value columns that there are.
    pub fn ordered(&self, order: &[ColumnOrder]) -> Self {
        let lanes = |order| LaneOrder::of_column(self, order);
        let mut value_order = Vec::from_iter(order.iter().copied().flat_map(lanes));
        let ranking_lanes = value_order.len();
        let others = (0..self.value().len()).filter(|&column| order.iter().all(|named| named.column != column));
        value_order
            .extend(others.flat_map(|column| lanes(ColumnOrder { column, descending: false, nulls_first: false })));
        let codes = Vec::from_iter(value_order.iter().flat_map(|lane| lane.code()));
        let fingerprint = xxhash_rust::xxh3::xxh3_64_with_seed(&codes, self.fingerprint().into()) as u32;
        let order = Some(order.to_vec());
        Self(Arc::new(Layout { order, value_order, ranking_lanes, fingerprint, ..Layout::clone(&self.0) }))
    }

    /// What it was [ordered](Schema::ordered) by, if it was.
    pub fn order(&self) -> Option<&[ColumnOrder]> {
        self.0.order.as_deref()
    }

    /// Every lane of the value, if it is ordered.
    #[inline]
    pub(crate) fn value_order(&self) -> &[LaneOrder] {
        &self.0.value_order
    }

    /// The lanes in which rows of one rank are equal.
    pub(crate) fn ranking_order(&self) -> &[LaneOrder] {
        &self.0.value_order[..self.0.ranking_lanes]
    }

    /// The key's columns, then the value's.
    pub fn columns(&self) -> &[Column] {
        &self.0.columns
    }

    /// The key's columns, with the salt if there is one.
    pub fn key(&self) -> &[Column] {
        &self.0.columns[..self.0.key_columns]
    }

    /// The value's columns.
    pub fn value(&self) -> &[Column] {
        &self.0.columns[self.0.key_columns..]
    }

    /// The key hash of one salt of the key whose own key hash is `home`.
    pub fn salted_hash(home: u64, salt: u32) -> u64 {
        crate::hash::offset_by_salt(home, salt.into())
    }

    /// Whether the last key column is a salt; see [`Schema::with_salt`].
    pub fn has_salt(&self) -> bool {
        self.0.has_salt
    }

    #[inline]
    pub(crate) fn lanes(&self) -> &[Lane] {
        &self.0.lanes
    }

    /// The most updates in a chunk that is made now. Very wide rows get fewer, since they are unpacked a chunk at a time.
    #[inline]
    pub(crate) fn chunk_rows(&self) -> usize {
        self.0.chunk_rows
    }

    #[inline]
    pub(crate) fn column_lanes(&self, column: usize) -> Range<usize> {
        self.0.first_lanes[column]..self.0.first_lanes[column + 1]
    }

    #[inline]
    pub(crate) fn key_lanes(&self) -> Range<usize> {
        0..self.0.first_lanes[self.0.key_columns]
    }

    #[inline]
    pub(crate) fn value_lanes(&self) -> Range<usize> {
        self.key_lanes().end..self.time_lane()
    }

    #[inline]
    pub(crate) fn time_lane(&self) -> usize {
        self.0.lanes.len() - 2
    }

    #[inline]
    pub(crate) fn diff_lane(&self) -> usize {
        self.0.lanes.len() - 1
    }

    /// Tells apart schemas whose chunks can't be read as each other's.
    pub(crate) fn fingerprint(&self) -> u32 {
        self.0.fingerprint
    }
}

impl std::hash::Hash for Schema {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (self.key(), self.value(), self.has_salt()).hash(state);
    }
}

impl fmt::Debug for Schema {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Schema").field("key", &self.key()).field("value", &self.value()).finish()
    }
}
