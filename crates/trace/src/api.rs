use crate::*;
use arrow::array::{ArrayRef, UInt32Array};
use bytes::Bytes;

/// Some thousands of sorted updates, never none. Immutable, cheap to clone.
#[derive(Clone, Debug)]
pub struct Chunk(Bytes);
impl Chunk {
    /// Checks the checksum and all bounds.
    pub fn decode(schema: &Schema, bytes: Bytes) -> Result<Self> {
        todo!()
    }
    pub fn as_bytes(&self) -> Bytes {
        todo!()
    }
    pub fn schema(&self) -> &Schema {
        todo!()
    }
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn size_bytes(&self) -> usize {
        todo!()
    }
    /// The first and last row's places.
    pub fn places(&self) -> PlaceRange {
        todo!()
    }
    pub fn min_time(&self) -> Time {
        todo!()
    }
    pub fn max_time(&self) -> Time {
        todo!()
    }
    pub fn slice(&self, range: PlaceRange) -> Option<Self> {
        todo!()
    }
    /// All updates, with the given columns or all.
    pub fn updates(&self, columns: Option<&[usize]>) -> Result<Updates> {
        todo!()
    }
}

/// Sorted, consolidated updates. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Batch(Vec<Chunk>);
impl Batch {
    pub fn empty(schema: &Schema) -> Self {
        todo!()
    }
    pub fn sort(schema: &Schema, updates: &[Updates]) -> Result<Self> {
        todo!()
    }
    /// Merges any number of batches in one go. For bounded steps use [`Merge`].
    pub fn merge(schema: &Schema, batches: &[Batch]) -> Result<Self> {
        todo!()
    }
    /// Checks that the chunks follow one another in order.
    pub fn from_chunks(schema: &Schema, chunks: Vec<Chunk>) -> Result<Self> {
        todo!()
    }
    /// `Chunk::decode` for each, then `from_chunks`.
    pub fn decode(schema: &Schema, chunks: impl IntoIterator<Item = Bytes>) -> Result<Self> {
        todo!()
    }
    pub fn to_bytes(&self) -> Vec<Bytes> {
        todo!()
    }
    pub fn schema(&self) -> &Schema {
        todo!()
    }
    pub fn chunks(&self) -> &[Chunk] {
        todo!()
    }
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn size_bytes(&self) -> usize {
        todo!()
    }
    /// `Time::MAX` if empty.
    pub fn min_time(&self) -> Time {
        todo!()
    }
    /// `Time::MIN` if empty.
    pub fn max_time(&self) -> Time {
        todo!()
    }
    pub fn slice(&self, range: PlaceRange) -> Self {
        todo!()
    }
    pub fn read(&self, read: Read) -> Cursor {
        todo!()
    }
    /// The keys with at least `min_updates` (taken as 64 or more) updates: key columns only, the number in `diffs`.
    pub fn heavy_keys(&self, min_updates: usize) -> Result<Updates> {
        todo!()
    }
}

/// A merge in bounded steps, which frees its inputs as it goes.
pub struct Merge(());
impl Merge {
    pub fn new(schema: &Schema, batches: Vec<Batch>) -> Self {
        todo!()
    }
    /// Returns whether there is more to do.
    pub fn work(&mut self, fuel: Fuel) -> Result<bool> {
        todo!()
    }
    /// Does whatever work is left.
    pub fn finish(self) -> Result<Batch> {
        todo!()
    }
}

/// An amount of merging, in input updates. 50,000 is about a millisecond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fuel(pub usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpineStats {
    pub batches: usize,
    pub stored_bytes: usize,
    pub stored_updates: usize,
    /// An estimate of `stored_bytes` once everything is consolidated.
    pub live_bytes: usize,
    /// Stored updates with a negative count. Once all is merged these are the negative rows.
    pub negative_updates: usize,
    /// Updates that merges have read so far.
    pub merged_updates: u64,
}

#[derive(Debug)]
pub struct Spine(());
impl Spine {
    pub fn new(schema: &Schema) -> Self {
        todo!()
    }
    pub fn schema(&self) -> &Schema {
        todo!()
    }
    /// Adds a batch, readable at once. It merges once all its times are committed.
    pub fn push(&mut self, batch: Batch) {
        todo!()
    }
    pub fn commit(&mut self, through: Time) {
        todo!()
    }
    /// Discards all updates later than `after`.
    pub fn pop(&mut self, after: Time) {
        todo!()
    }
    /// Lets merges move earlier times up to `since`. It never goes back.
    pub fn set_since(&mut self, since: Time) {
        todo!()
    }
    pub fn since(&self) -> Time {
        todo!()
    }
    /// Does the merging that keeps batches few and garbage bounded. Returns whether there is more.
    pub fn work(&mut self, fuel: Fuel) -> bool {
        todo!()
    }
    /// Like `work`, but also merges for small gains: for a quiet worker, or under memory pressure.
    pub fn tidy(&mut self, fuel: Fuel) -> bool {
        todo!()
    }
    /// Whether merging is so far behind that it should come before new input.
    pub fn is_behind(&self) -> bool {
        todo!()
    }
    pub fn retain(&mut self, places: &PlaceSet) {
        todo!()
    }
    pub fn snapshot(&self) -> Snapshot {
        todo!()
    }
    pub fn stats(&self) -> SpineStats {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Snapshot(());
impl Snapshot {
    /// A snapshot of batches that are in no spine.
    pub fn of(schema: &Schema, batches: impl IntoIterator<Item = Batch>) -> Self {
        todo!()
    }
    pub fn schema(&self) -> &Schema {
        todo!()
    }
    pub fn since(&self) -> Time {
        todo!()
    }
    /// The stored batches, not consolidated with each other, cut to `range` and to times up to `through`.
    pub fn batches(&self, range: PlaceRange, through: Time) -> Vec<Batch> {
        todo!()
    }
    /// Whether any stored update may be later than `after` and at most `through`.
    pub fn may_change(&self, after: Time, through: Time) -> bool {
        todo!()
    }
    pub fn read(&self, read: Read) -> Cursor {
        todo!()
    }
    /// The same updates as `read` gives, as one batch's chunks, all columns.
    pub fn read_chunks(&self, read: Read) -> ChunkCursor {
        todo!()
    }
    /// Pairs each of `rows` keys (any order, repeats allowed, NULL equals NULL) with each update under it.
    pub fn probe(&self, keys: &[ArrayRef], rows: usize, read: Read) -> Result<Probe> {
        todo!()
    }
}

/// Consolidated updates in batch order, some thousands at a time. Owns what it reads. An item may be empty.
pub struct Cursor(());
impl Iterator for Cursor {
    type Item = Result<Updates>;
    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}

pub struct ChunkCursor(());
impl Iterator for ChunkCursor {
    type Item = Result<Vec<Chunk>>;
    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}

/// `updates` row `i` is under the key in probing row `probes[i]`.
#[derive(Clone, Debug)]
pub struct Matches {
    pub probes: UInt32Array,
    pub updates: Updates,
}

/// Consolidated matches in batch order, some thousands at a time. Owns what it reads. An item may be empty.
pub struct Probe(());
impl Iterator for Probe {
    type Item = Result<Matches>;
    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}
