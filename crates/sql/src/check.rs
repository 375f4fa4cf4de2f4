//! Checks incoming batches against a table.
#![allow(unused)]

use arrow::array::RecordBatch;
use trace::{Time, Updates};

use crate::{Relation, Result};

impl Relation {
    /// Turns a batch that holds this table's columns by name, and perhaps `_diff`, into a *signed batch*: every column
    /// in SQL's order and type, then `_diff`. Absent columns get their defaults. Nothing is rounded or cut short.
    pub fn check(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        todo!()
    }
    /// As [`Self::check`], but converts as `INSERT` does: text is parsed, and numbers are rounded. For `COPY`.
    pub fn assign(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        todo!()
    }
    /// A signed batch of this table as updates of its arrangement. Nothing is copied.
    pub fn updates(&self, signed: &RecordBatch, time: Time) -> Updates {
        todo!()
    }
}
