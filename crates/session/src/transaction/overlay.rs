//! The tables as a transaction sees them: a committed time, with its own uncommitted writes laid over it.
//!
//! A scan gives exactly what it would if those writes had been committed at that time. So an expression that can
//! fail sees no row that they have removed or replaced.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use futures::StreamExt;
use repr::{RelationId, Time};
use sql::{Error, Identity, Kind, Relation, Result, Scan, SignedStream, Source, SqlState};

use super::validate::ReadSet;
use super::write_set::TableWrites;

pub struct Overlay {
    committed: Arc<dyn Source>,
    now: Time,
    writes: BTreeMap<RelationId, Arc<TableWrites>>,
    /// Where its scans are noted, if they must be checked later.
    reads: Option<Arc<ReadSet>>,
}

/// The net effect of the writes to one table.
struct Pending {
    writes: Vec<RecordBatch>,
    /// Whether a written row replaces the one that it matches, or adds to its count.
    replaces: bool,
    identity: Identity,
    /// For each identity: its last write, and its count.
    net: HashMap<Box<[u8]>, (BatchAndRow, i64)>,
}

type BatchAndRow = (usize, usize);

impl Overlay {
    pub fn new(
        committed: Arc<dyn Source>,
        now: Time,
        writes: BTreeMap<RelationId, Arc<TableWrites>>,
        reads: Option<Arc<ReadSet>>,
    ) -> Self {
        Self { committed, now, writes, reads }
    }
}

impl Source for Overlay {
    fn time(&self) -> Time {
        self.committed.time()
    }

    fn now(&self) -> Time {
        self.now
    }

    fn in_use(&self) -> Box<dyn Send> {
        self.committed.in_use()
    }

    fn scan(&self, scan: Arc<Scan>) -> SignedStream {
        let is_new = scan.relation().id.is_provisional();
        if let Some(Err(error)) = self.reads.as_ref().filter(|_| !is_new).map(|reads| reads.add(&scan)) {
            return futures::stream::iter([Err(error)]).boxed();
        }
        self.probe(scan)
    }

    fn probe(&self, scan: Arc<Scan>) -> SignedStream {
        let is_new = scan.relation().id.is_provisional();
        let writes = match self.writes.get(&scan.relation().id).map(|writes| writes.near(&scan)).transpose() {
            Ok(writes) => writes.unwrap_or_default(),
            Err(error) => return futures::stream::iter([Err(error)]).boxed(),
        };
        if writes.is_empty() {
            return if is_new { futures::stream::empty().boxed() } else { self.committed.scan(scan) };
        }
        let committed = self.committed.clone();
        Box::pin(async_stream::try_stream! {
            let mut pending = Pending::new(scan.relation(), writes)?;
            let candidates = scan.rows_under_writes(pending.net.len())?;
            let mut batches = if is_new { futures::stream::empty().boxed() } else { committed.scan(candidates) };
            while let Some(batch) = batches.next().await {
                yield scan.apply_to(&pending.untouched(&batch?)?)?;
            }
            yield scan.apply_to(&scan.whole_rows()?.apply_to(&pending.into_rows()?)?)?;
        })
    }
}

impl Pending {
    fn new(table: &Relation, writes: Vec<RecordBatch>) -> Result<Self> {
        let replaces = table.kind == Kind::UpsertTable;
        let mut pending = Self { writes: Vec::new(), replaces, identity: Identity::new(table)?, net: HashMap::new() };
        for (index, batch) in writes.iter().enumerate() {
            for (row, (identity, &diff)) in pending.identity.of(batch)?.iter().zip(diffs(batch)).enumerate() {
                if diff != 0 {
                    let (last, count) = pending.net.entry(identity.data().into()).or_default();
                    (*last, *count) = ((index, row), if replaces { i64::from(diff > 0) } else { add(*count, diff)? });
                }
            }
        }
        Ok(Self { writes, ..pending })
    }

    /// The committed rows that no write matches. The others are taken into account here.
    fn untouched(&mut self, committed: &RecordBatch) -> Result<RecordBatch> {
        let mut keep = Vec::with_capacity(committed.num_rows());
        for (identity, &diff) in self.identity.of(committed)?.iter().zip(diffs(committed)) {
            let written = self.net.get_mut(identity.data());
            keep.push(written.is_none());
            if let Some((_, count)) = written.filter(|_| !self.replaces) {
                *count = add(*count, diff)?;
            }
        }
        Ok(filter_record_batch(committed, &keep.into())?)
    }

    fn into_rows(self) -> Result<RecordBatch> {
        let (rows, counts): (Vec<_>, Vec<_>) = self.net.into_values().filter(|(_, count)| *count != 0).unzip();
        let batch = arrow::compute::interleave_record_batch(&self.writes.iter().collect::<Vec<_>>(), &rows)?;
        let (schema, mut columns, _) = batch.into_parts();
        columns.pop();
        columns.push(Arc::new(Int64Array::from(counts)) as ArrayRef);
        Ok(RecordBatch::try_new(schema, columns)?)
    }
}

pub fn diffs(signed: &RecordBatch) -> &[i64] {
    signed.column(signed.num_columns() - 1).as_primitive::<Int64Type>().values()
}

fn add(count: i64, diff: i64) -> Result<i64> {
    count.checked_add(diff).ok_or_else(|| Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "a row's count overflows"))
}
