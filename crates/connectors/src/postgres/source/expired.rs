//! Keeps rows that have been swept from coming back with a copy, and their retractions from leaving negative ones.
//!
//! A retraction from a table without a key is staged. No sweep runs meanwhile, so only a row that has expired by then can be missing.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use node::{Signs, StagedWrite};
use repr::Time;
use sql::{Kind, Relation, Result, Scan, Source};

use crate::sink::diffs;

/// The `copied` rows that had not expired by `time`.
pub fn leave_out(table: &Relation, copied: RecordBatch, time: Time) -> Result<RecordBatch> {
    let Some(expiry) = &table.expiry else { return Ok(copied) };
    let stays = BooleanArray::from_iter(expiry.has_passed(&copied, time)?.iter().map(|has| Some(has != Some(true))));
    Ok(filter_record_batch(&copied, &stays)?)
}

pub fn may_leave_negative((table, signed): &(Arc<Relation>, RecordBatch)) -> bool {
    table.kind == Kind::Table && table.expiry.is_some() && diffs(signed).iter().any(|diff| *diff < 0)
}

/// Cancels what `batches`, which have been staged, have retracted in vain.
pub async fn cancel_negative(staged: &StagedWrite, batches: &[(Arc<Relation>, RecordBatch)]) -> Result<()> {
    for batch @ (table, signed) in batches {
        let (Some(expiry), true) = (&table.expiry, may_leave_negative(batch)) else { continue };
        let is_retraction = BooleanArray::from_iter(diffs(signed).iter().map(|diff| Some(*diff < 0)));
        let retracted = filter_record_batch(signed, &is_retraction)?;
        let expired = filter_record_batch(&retracted, &expiry.has_passed(&retracted, staged.read().await?.time())?)?;
        if expired.num_rows() > 0 {
            staged.retract(Arc::new(Scan::near(table, &[expired])?), Signs::Negative).await?;
        }
    }
    Ok(())
}
