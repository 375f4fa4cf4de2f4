//! Adds a backup's pieces up to the rows of its tables, each row once with its count.
//!
//! The same backup always gives the same batches, which is what lets a restore resume.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use backup::{Location, Piece, Term};
use dataflow::SpineId;
use futures::{FutureExt, Stream, StreamExt};
use repr::{HashRange, Time};
use tokio::runtime::Handle;
use trace::{Batch, Read, Schema, Updates};

use crate::files::dump::with_writable_counts;
use crate::files::read::{Part, Parts};
use crate::files::{Definition, size_bytes};

/// A table is sent in up to this many streams at once, each with a thread, and to a node, of its own.
const MAX_STREAMS: u64 = 8;
const MIN_STREAM_BYTES: u64 = 2 << 20;
const BATCH_BYTES: usize = 2 << 20;

/// The pieces of each table, by its name.
pub struct Tables {
    location: Location,
    pieces: BTreeMap<String, Vec<Piece>>,
}

/// What one shard has of one spine.
struct SpineShard {
    schema: Schema,
    /// Where each of the table's columns is in `schema`.
    columns: Vec<usize>,
    range: HashRange,
    pieces: Vec<Piece>,
}

impl Tables {
    pub fn new(location: Location, relations: &[backup::Relation], pieces: Vec<Piece>) -> Self {
        let mut by_id = BTreeMap::<u64, Vec<Piece>>::new();
        for piece in pieces {
            by_id.entry(SpineId(piece.spine).table().0).or_default().push(piece);
        }
        let pieces = relations.iter().filter_map(|it| Some((it.name.clone(), by_id.remove(&it.table?)?)));
        Self { location, pieces: pieces.collect() }
    }

    fn pieces(&self, table: &Definition) -> &[Piece] {
        self.pieces.get(&table.name).map_or(&[], Vec::as_slice)
    }

    pub fn stream_count(&self, table: &Definition) -> usize {
        let size_bytes = self.pieces(table).iter().map(|piece| piece.size_bytes).fold(0, u64::saturating_add);
        (size_bytes / MIN_STREAM_BYTES).clamp(1, MAX_STREAMS) as usize
    }

    /// They block, so they are for threads other than the runtime's.
    pub fn streams(&self, definition: &Definition) -> Result<Vec<Parts>> {
        let catalog = definition.catalog()?;
        let table = catalog.table(&definition.name)?;
        let layout = table.layout.as_ref().context("it stores no rows")?;
        let mut grouped = BTreeMap::<_, Vec<Piece>>::new();
        for piece in self.pieces(definition).iter().filter(|piece| SpineId(piece.spine).has_rows()) {
            grouped.entry((piece.spine, piece.shard.first)).or_default().push(piece.clone());
        }
        let count = self.stream_count(definition);
        let mut streams = Vec::from_iter((0..count).map(|_| Vec::new()));
        for (position, ((spine, _), pieces)) in grouped.into_iter().enumerate() {
            let saved = catalog.plan().saved_rows(SpineId(spine).of_table(layout.arrangement));
            let (schema, own_columns) = saved.context("the backup has rows that its definition has no place for")?;
            let columns = layout.columns.iter().map(|&column| own_columns[column]).collect();
            streams[position % count].push(SpineShard { schema, columns, range: pieces[0].shard, pieces });
        }
        let names = Vec::from_iter(table.signed_schema().fields().iter().map(|field| field.name().clone()));
        let blocking = |shards| -> Parts {
            let runtime = Handle::current();
            let mut parts = parts(self.location.clone(), names.clone(), shards).boxed();
            Box::new(std::iter::from_fn(move || runtime.block_on(parts.next())).fuse())
        };
        Ok(streams.into_iter().map(blocking).collect())
    }
}

/// The rows of `shards`, in batches whose columns have these `names`.
fn parts(location: Location, names: Vec<String>, shards: Vec<SpineShard>) -> impl Stream<Item = Result<Part>> {
    async_stream::try_stream! {
        let count = shards.len() as f64;
        let mut gathered = Vec::new();
        let mut gathered_bytes = 0;
        for (position, shard) in shards.into_iter().enumerate() {
            for await updates in shard.rows(location.clone()) {
                let Updates { columns, diffs, .. } = updates?;
                let counts: ArrayRef = Arc::new(Int64Array::new(diffs, None));
                let rows = named(&names, [columns, vec![counts]].concat())?;
                gathered_bytes += size_bytes(&rows);
                gathered.push(rows);
                if gathered_bytes >= BATCH_BYTES {
                    gathered_bytes = 0;
                    for rows in joined(&std::mem::take(&mut gathered))? {
                        yield Part { rows, share: position as f64 / count };
                    }
                }
            }
        }
        for rows in joined(&gathered)? {
            yield Part { rows, share: 1.0 };
        }
    }
}

fn named(names: &[String], columns: Vec<ArrayRef>) -> Result<RecordBatch> {
    let nullable = names.iter().zip(columns).map(|(name, column)| (name, column, true));
    Ok(RecordBatch::try_from_iter_with_nullable(nullable)?)
}

fn joined(batches: &[RecordBatch]) -> Result<Vec<RecordBatch>> {
    let Some(first) = batches.first() else { return Ok(Vec::new()) };
    with_writable_counts(arrow::compute::concat_batches(first.schema_ref(), batches)?)
}

impl SpineShard {
    fn rows(self, location: Location) -> impl Stream<Item = Result<Updates>> {
        let Self { schema, columns, range, pieces } = self;
        let term = |piece: Piece| {
            let schema = schema.clone();
            let location = location.clone();
            let key_hashes = piece.key_hashes;
            let load = async move { Ok(Batch::decode(&schema, piece.chunks(&location).await?)?) };
            Term { key_hashes, load: load.boxed() }
        };
        let terms = pieces.into_iter().map(term).collect();
        async_stream::try_stream! {
            for await stretch in backup::sum(schema, range, terms) {
                let (stretch, updates) = stretch?;
                for rows in updates.read(Read::contents(Time::MAX).within(stretch).project(columns.clone())) {
                    let rows = rows?;
                    if !rows.is_empty() {
                        yield rows;
                    }
                }
            }
        }
    }
}
