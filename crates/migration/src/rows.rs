//! Adds one shard's batches up to its rows at one time, as the pieces of a backup.
//!
//! A piece holds only rows that a restore will accept. Format 1 let in a few values that are now refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, UInt64Type};
use backup::{Object, Piece};
use bytes::Bytes;
use dataflow::SpineId;
use repr::{HashRange, Time};
use trace::{Batch, Column, Read, Schema, Snapshot, Updates};

use crate::catalog::{OldCatalog, SpineLayout};

/// Its rows are a producer's name, and the number, time and hash of one of its last batches.
const PRODUCERS: SpineId = SpineId(1);

/// The updates of one shard, by spine.
pub struct ShardRows<'a> {
    catalog: &'a OldCatalog,
    shard: HashRange,
    time: Time,
    batches: BTreeMap<SpineId, Vec<Batch>>,
}

/// A row that its table would no longer accept.
pub struct Rejected<'a> {
    pub table: &'a str,
    /// A signed batch of that one row.
    pub row: RecordBatch,
    pub why: sql::Error,
}

impl<'a> ShardRows<'a> {
    pub(crate) fn new(catalog: &'a OldCatalog, shard: HashRange, time: Time) -> Self {
        Self { catalog, shard, time, batches: BTreeMap::new() }
    }

    /// Adds what a sorted batch has in `range`.
    pub(crate) fn add(&mut self, spine: SpineId, range: HashRange, chunks: Vec<Bytes>) -> Result<()> {
        let schema = match self.catalog.layout_of(spine)? {
            Some(layout) => layout.schema,
            None if spine == PRODUCERS => producers_schema(),
            None => return Ok(()),
        };
        let chunks = chunks.into_iter().map(with_second_header).collect::<Result<Vec<_>>>()?;
        self.batches.entry(spine).or_default().push(Batch::decode(&schema, chunks)?.slice(range));
        Ok(())
    }

    /// The last number of each producer whose record is in this shard.
    pub fn producers(&self) -> Result<BTreeMap<String, u64>> {
        let batches = self.batches.get(&PRODUCERS).cloned().unwrap_or_default();
        let mut numbers = BTreeMap::<String, u64>::new();
        for rows in Snapshot::of(&producers_schema(), batches).read(Read::contents(self.time)) {
            let columns = rows?.columns;
            let names = columns[0].as_string::<i32>().iter().flatten();
            for (name, &number) in names.zip(columns[1].as_primitive::<UInt64Type>().values()) {
                let last = numbers.entry(name.to_owned()).or_default();
                *last = number.max(*last);
            }
        }
        Ok(numbers)
    }

    /// The tables' rows, but for those that it gives to `reject`.
    pub fn into_pieces(self, reject: &mut impl FnMut(Rejected) -> Result<()>) -> Result<Vec<(Piece, Object)>> {
        let mut pieces = Vec::new();
        for (spine, batches) in self.batches {
            let Some(layout) = self.catalog.layout_of(spine)? else { continue };
            let schema = &layout.schema;
            let sum = |batches: Vec<Batch>| {
                let chunks = Snapshot::of(schema, batches).compact(self.shard, Read::contents(self.time));
                Batch::from_chunks(schema, chunks.flatten().collect())
            };
            let mut rows = sum(batches)?;
            let mut retractions = Vec::new();
            for updates in Snapshot::of(schema, [rows.clone()]).read(Read::contents(self.time)) {
                sift(&layout, updates?, reject, &mut retractions)?;
            }
            if !retractions.is_empty() {
                rows = sum(vec![rows, Batch::sort(schema, &retractions)?])?;
            }
            for part in rows.pieces(backup::PIECE_BYTES as usize) {
                let Some((first, last)) = part.chunks().first().zip(part.chunks().last()) else { continue };
                let key_hashes = HashRange::new(first.key_hashes().first, last.key_hashes().last);
                let object = Object::of_chunks(self.time.0, &part.to_bytes());
                pieces.push((object.as_piece(spine.0, self.shard, key_hashes), object));
            }
        }
        Ok(pieces)
    }
}

/// Finds by halving the rows that the table refuses. Gives each to `reject`, and adds its opposite to `retractions`.
fn sift(
    layout: &SpineLayout,
    rows: Updates,
    reject: &mut impl FnMut(Rejected) -> Result<()>,
    retractions: &mut Vec<Updates>,
) -> Result<()> {
    let counts: ArrayRef = Arc::new(Int64Array::new(rows.diffs.clone(), None));
    let columns = layout.columns.iter().map(|&column| rows.columns[column].clone());
    let signed = RecordBatch::try_new(layout.table.signed_schema(), columns.chain([counts]).collect())?;
    // Without the counts, since a restore divides those that are too large for one write.
    let values = signed.project(&Vec::from_iter(0..layout.columns.len()))?;
    let Err(why) = layout.table.check(&values) else { return Ok(()) };
    if let [count] = rows.diffs[..] {
        retractions.push(Updates { diffs: vec![count.wrapping_neg()].into(), ..rows });
        return reject(Rejected { table: &layout.table.name, row: signed, why });
    }
    ensure!(!rows.is_empty(), why);
    let half = rows.len() / 2;
    sift(layout, rows.slice(0, half), reject, retractions)?;
    sift(layout, rows.slice(half, rows.len() - half), reject, retractions)
}

fn producers_schema() -> Schema {
    let number = Column::new(DataType::UInt64, false);
    Schema::new(vec![Column::new(DataType::Utf8, false)], vec![number; 3]).expect("these types are supported")
}

/// Turns a chunk of version 1 into one of version 2, whose header also has the share of its bytes that retractions take.
/// That only guides a spine's merges, and is worked out anew when the batches are added up.
fn with_second_header(chunk: Bytes) -> Result<Bytes> {
    const VERSION: std::ops::Range<usize> = 4..6;
    const SHARE_OFFSET: usize = 14;
    ensure!(chunk.len() > SHARE_OFFSET && chunk[VERSION] == 1u16.to_le_bytes(), "a chunk is not of format 1");
    let (sizes, rest) = chunk[VERSION.end..].split_at(SHARE_OFFSET - VERSION.end);
    let mut bytes = [&[0; VERSION.start][..], &2u16.to_le_bytes(), sizes, &0u16.to_le_bytes(), rest].concat();
    let checksum = crc_fast::crc32_iscsi(&bytes[VERSION.start..]);
    bytes[..VERSION.start].copy_from_slice(&checksum.to_le_bytes());
    Ok(bytes.into())
}
