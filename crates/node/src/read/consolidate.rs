//! Adds up the counts of equal rows, for a subscription whose projection makes different rows alike.
//!
//! Such rows can come from different owners, so nothing may be sent until all are in. They wait in a spine, packed
//! and consolidated as they come.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{Int64Type, SchemaRef};
use futures::{StreamExt, TryStreamExt};
use sql::{Error, Result, SignedStream, SqlState};
use trace::{Batch, Column, Fuel, Read, Schema, Spine, Time, Updates};

use crate::core::blocking;
use crate::errors::from_trace;

const LIMIT_BYTES: usize = 256 << 20;

/// `rows` have `schema`, whose last column is the count.
pub fn consolidate(schema: SchemaRef, mut rows: SignedStream) -> SignedStream {
    let consolidated = async_stream::try_stream! {
        let fields = &schema.fields()[..schema.fields().len() - 1];
        let key = fields.iter().map(|field| Column::new(field.data_type().clone(), true));
        let mut spine = Spine::new(&Schema::new(key.collect(), Vec::new()).map_err(from_trace)?);
        while let Some(batch) = rows.try_next().await? {
            spine = blocking(move || add(spine, &batch)).await?;
        }
        for updates in spine.snapshot().read(Read::contents(Time::MIN)) {
            let Updates { mut columns, diffs, .. } = updates.map_err(from_trace)?;
            columns.push(Arc::new(Int64Array::new(diffs, None)));
            yield RecordBatch::try_new(schema.clone(), columns)?;
        }
    };
    consolidated.boxed()
}

fn add(mut spine: Spine, rows: &RecordBatch) -> Result<Spine> {
    let (diffs, columns) = rows.columns().split_last().expect("a signed batch has its counts");
    let updates = Updates::new(columns.to_vec(), Time::MIN, diffs.as_primitive::<Int64Type>().values().clone());
    spine.push(Batch::sort(spine.schema(), &[updates]).map_err(from_trace)?);
    spine.commit(Time::MIN);
    while spine.work(Fuel(rows.num_rows().max(1))) {}
    if spine.stats().stored_bytes > LIMIT_BYTES {
        return Err(Error::new(
            SqlState::OUT_OF_MEMORY,
            "too many rows of this subscription have to be added up at once",
        )
        .with_hint("Select all the columns, or make the projection a materialized view and subscribe to that."));
    }
    Ok(spine)
}
