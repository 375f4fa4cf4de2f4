//! Sorts a very large write before it is queued, so that its tick has only to deliver it.
//!
//! A write takes effect whole, in one tick, and every other writer waits for that tick. Sorting costs the number of
//! values, of which a batch of booleans can hold five hundred million. Delivering costs only their packed bytes.

use arrow::array::RecordBatch;
use dataflow::Presort;
use repr::{ArrangementId, Time};
use sql::{Error, Result};

use super::Ingest;
use super::queued::Part;
use crate::core::blocking;

/// A worker sorts about so many values in a fifth of a second, which is what a full tick takes.
const MAX_VALUES_A_WORKER: usize = 8_000_000;

impl Ingest {
    /// Sorts those of `parts` that would make a tick long, and says whether there were any. Dropping the future stops it.
    pub(super) async fn presort(&self, parts: &mut [Part]) -> Result<bool> {
        let mut has_sorted = false;
        for part in parts {
            // Each update also has a time and a count.
            let values = part.updates.len() * (part.updates.columns.len() + 2);
            // Late rows are told from the rest only as they are sealed.
            if values <= MAX_VALUES_A_WORKER * self.workers || part.table.watermark.is_some() {
                continue;
            }
            let plan = self.core.progress.borrow().catalog.plan();
            let Some(mut sort) = Presort::new(&plan, ArrangementId(part.table.id.0), &part.updates) else { continue };
            let _turn = self.sorting.acquire().await;
            while part.presorted.is_none() {
                let outcome;
                (outcome, sort) = blocking(move || (sort.step(), sort)).await;
                part.presorted = outcome.map_err(Error::internal)?;
            }
            part.updates = part.table.updates(&RecordBatch::new_empty(part.table.signed_schema()), Time::MIN);
            has_sorted = true;
        }
        Ok(has_sorted)
    }
}
