//! Keeps an `INSERT` or a `COPY` from replacing a row.
//!
//! An insert locks nothing. Its keys are looked up as it ends, so that the statement itself gets the error. Another
//! transaction may still commit one of them first, so the commit checks them again, and only that check is needed for safety.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use node::Reading;
use sql::{Relation, Result, Scan, Source, text_bytes};

use super::write_set::{Writes, coalesced};
use super::{Isolation, Transaction};

/// Every owner gets all the keys of a lookup, so one has no more than this.
const MAX_KEYS_A_LOOKUP: usize = 16_384;
const MAX_TEXT_BYTES_A_LOOKUP: usize = 1 << 20;
const LOOKUPS_AT_ONCE: usize = 8;

impl Transaction {
    /// Fails with SQLSTATE 23505 if an insert since the last call has a key that exists.
    pub async fn check_inserts(&mut self) -> Result<()> {
        let mut claims = coalesced(self.state.writes.new_claims()?)?;
        claims.retain(|(table, _)| !table.id.is_provisional());
        self.charge()?;
        if claims.is_empty() {
            return Ok(());
        }
        if self.mode().isolation.repeats_reads() {
            // An insert takes the snapshot, as any other first statement does.
            self.reading().await?;
        }
        if let [(table, rows)] = &claims[..]
            && self.node.seem_absent(table, &table.key_hashes(&table.keys_of(rows))?).await
        {
            return Ok(());
        }
        let mut reading = self.reading().await?;
        // As in PostgreSQL, only a serializable transaction goes by its snapshot here.
        if self.mode().isolation == Isolation::RepeatableRead {
            reading = self.with_staged(self.node.read(None).await?).await?;
        }
        claims.retain(|(table, _)| reading.catalog().by_id(table.id).is_some());
        refuse_stored(&reading, claims).await
    }
}

/// Fails if `reading` has a row with the primary key of one of `claims`. No two of those have the same.
pub async fn refuse_stored(reading: &Reading, claims: Writes) -> Result<()> {
    for claims in coalesced(claims)?.chunk_by(|a, b| a.0.id == b.0.id) {
        let table = &claims[0].0;
        let pieces = Vec::from_iter(claims.iter().flat_map(|(_, rows)| pieces(table, rows.clone())));
        // A large load is often a table's first.
        if pieces.len() > 1 && first_row(reading, Scan::everything(table)?).await?.is_none() {
            continue;
        }
        let lookups = Vec::from_iter(pieces.iter().map(|rows| refuse_piece(reading, table, rows)));
        stream::iter(lookups).buffer_unordered(LOOKUPS_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(())
}

async fn refuse_piece(reading: &Reading, table: &Arc<Relation>, rows: &RecordBatch) -> Result<()> {
    let stored = first_row(reading, Scan::of_keys(table, &table.keys_of(rows))?).await?;
    stored.map_or(Ok(()), |stored| Err(table.duplicate_key(&stored, 0)))
}

/// The first batch that has any.
async fn first_row(reading: &Reading, scan: Scan) -> Result<Option<RecordBatch>> {
    reading.scan(Arc::new(scan)).try_filter(|batch| std::future::ready(batch.num_rows() > 0)).try_next().await
}

/// Cuts `rows` into pieces that are one lookup each.
fn pieces(table: &Relation, mut rows: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let key_bytes = |rows: &RecordBatch| table.keys_of(rows).iter().map(|column| text_bytes(column)).sum::<usize>();
    std::iter::from_fn(move || {
        let mut len = rows.num_rows().min(MAX_KEYS_A_LOOKUP);
        while len > 1 && key_bytes(&rows.slice(0, len)) > MAX_TEXT_BYTES_A_LOOKUP {
            len /= 2;
        }
        let piece = rows.slice(0, len);
        rows = rows.slice(len, rows.num_rows() - len);
        (len > 0).then_some(piece)
    })
}
