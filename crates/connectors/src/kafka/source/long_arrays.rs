//! Rejects Debezium's updates whose NULL may stand for a long array that they left alone.
//!
//! For most arrays it has no placeholder, so the message equals that of a true NULL. But only a long value is ever left out,
//! and our table has the one before.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::TryStreamExt;
use node::Reading;
use sql::{Identity, Relation, Result, Scan, Source};

use crate::kafka::decode::Decoded;
use crate::sink::diffs;

/// PostgreSQL moves a row's largest values out until 2 kB are left. One with fewer items and bytes than these goes only if
/// dozens of other columns fill the row.
const MIN_LONG_ITEMS: usize = 16;
const MIN_LONG_BYTES: usize = 128;
/// Every owner is sent all the keys of a scan, and the rows may be large.
const KEYS_A_SCAN: usize = 1024;

/// `before` has all earlier messages of the partition.
pub async fn reject_doubtful(decoded: &mut Decoded, table: &Arc<Relation>, before: &Reading) -> Result<()> {
    let Decoded { signed, origins, doubtful, rejected } = decoded;
    let identity = Identity::new(table)?;
    let mut columns = Vec::from_iter(doubtful.values().flatten().copied());
    columns.sort_unstable();
    columns.dedup();
    let long_in =
        |rows: &RecordBatch, row| Vec::from_iter(columns.iter().copied().filter(|&it| is_long(rows, it, row)));

    // By key, the columns that have a long value.
    let mut long = HashMap::<Box<[u8]>, Vec<usize>>::new();
    let is_doubtful = BooleanArray::from_iter(origins.iter().map(|message| Some(doubtful.contains_key(message))));
    let wanted = filter_record_batch(signed, &is_doubtful)?;
    for first in (0..wanted.num_rows()).step_by(KEYS_A_SCAN) {
        let keys = table.keys_of(&wanted.slice(first, KEYS_A_SCAN.min(wanted.num_rows() - first)));
        let mut found = before.scan(Arc::new(Scan::of_keys(table, &keys)?));
        while let Some(rows) = found.try_next().await? {
            long.extend(
                identity.of(&rows)?.iter().enumerate().map(|(row, key)| (key.data().into(), long_in(&rows, row))),
            );
        }
    }
    for (row, (key, message)) in identity.of(signed)?.iter().zip(&*origins).enumerate() {
        let was_long = |column: &&usize| long.get(key.data()).is_some_and(|columns| columns.contains(column));
        if let Some(&column) = doubtful.get(message).into_iter().flatten().find(was_long) {
            let name = table.schema.field(column).name();
            rejected.insert(
                *message,
                format!("its NULL may stand for the long value of \"{name}\"; set REPLICA IDENTITY FULL on the upstream table"),
            );
        } else {
            long.insert(key.data().into(), if diffs(signed)[row] > 0 { long_in(signed, row) } else { Vec::new() });
        }
    }
    let is_kept = BooleanArray::from_iter(origins.iter().map(|message| Some(!rejected.contains_key(message))));
    origins.retain(|message| !rejected.contains_key(message));
    *signed = filter_record_batch(signed, &is_kept)?;
    Ok(())
}

fn is_long(rows: &RecordBatch, column: usize, row: usize) -> bool {
    let text = rows.column(column).as_string::<i32>().value(row);
    rows.column(column).is_valid(row) && (text.len() >= MIN_LONG_BYTES || text.split(',').count() >= MIN_LONG_ITEMS)
}
