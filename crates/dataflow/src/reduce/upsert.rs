//! Resolves a tick's writes to an upsert table into plain signed updates.
//!
//! Each write carries its producer's name and its position to the key's owner. The greatest wins, so
//! the outcome does not depend on which worker admitted what, or on the order of arrival.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray, UInt32Array, UInt64Array};
use arrow::datatypes::{DataType, UInt64Type};
use trace::{Batch, Column, Read, Schema, Snapshot, Updates};

use super::Reduced;
use super::keys::{Groups, WholeKeys};
use crate::fault::Result;
use crate::span::Span;

/// A sender sifts its writes once more than one in this many repeats a key.
const REPEATED_SHARE: usize = 32;

/// The table's columns, then the producer and the position. A deletion's values may be NULL.
pub(crate) fn ordered_schema(table: &Schema) -> Result<Schema> {
    let values = table.value().iter().map(|column| Column::new(column.data_type.clone(), true));
    let order = [Column::new(DataType::Utf8, false), Column::new(DataType::UInt64, false)];
    Ok(Schema::new(table.key().to_vec(), values.chain(order).collect())?)
}

/// `writes` in the columns of [`ordered_schema`].
pub(crate) fn ordered_writes(mut writes: Updates, producer: &str, first_ordinal: u64) -> Updates {
    let ordinals = (0..writes.len() as u64).map(|row| first_ordinal.saturating_add(row));
    let order: [ArrayRef; 2] = [
        Arc::new(StringArray::new_repeated(producer, writes.len())),
        Arc::new(UInt64Array::from_iter_values(ordinals)),
    ];
    writes.columns.extend(order);
    writes
}

/// The position of each key's last write.
fn last(writes: &Groups) -> Vec<u32> {
    let [.., producers, ordinals] = &writes.updates.columns[..] else { return Vec::new() };
    let (producers, ordinals) = (producers.as_string::<i32>(), ordinals.as_primitive::<UInt64Type>());
    let order = |&write: &usize| (producers.value(write), ordinals.value(write));
    writes.ranges.iter().filter_map(|writes| Some(writes.clone().max_by_key(order)? as u32)).collect()
}

/// Drops the writes that others in the batch replace, if they are many. A hot key then costs its owner one write for
/// each sender.
pub(crate) fn last_writes(writes: Batch) -> Result<Batch> {
    if writes.len() - writes.keys() <= writes.len() / REPEATED_SHARE {
        return Ok(writes);
    }
    let groups = WholeKeys::new(writes.read(Read::all()), writes.schema().key().len());
    let kept = groups.map(|groups| groups.and_then(|groups| Ok(groups.updates.take(&last(&groups).into())?)));
    let mut kept = kept.collect::<Result<Vec<_>>>()?;
    kept.retain(|writes| !writes.is_empty());
    Ok(Batch::sort(writes.schema(), &kept)?)
}

/// Retracts each written key's row, and inserts its last write unless that deletes.
pub(super) fn resolve(writes: &Groups, table: &Snapshot, span: Span) -> Result<Reduced> {
    let mut reduced = Reduced::default();
    let ([row @ .., _, _], Some(before)) = (&writes.updates.columns[..], span.lower) else {
        return Ok(reduced);
    };
    for replaced in table.probe_latest(&writes.keys()?, writes.ranges.len(), before)? {
        reduced.rows.push(Updates { times: span.upper.into(), ..replaced?.updates.negate()? });
    }
    let inserted = last(writes).into_iter().filter(|&write| writes.updates.diffs[write as usize] > 0);
    let inserted = UInt32Array::from_iter_values(inserted);
    reduced.rows.push(Updates::new(super::keys::take_all(row, &inserted)?, span.upper, vec![1; inserted.len()]));
    Ok(reduced)
}
