//! Tells an interrupted load that its table has been emptied, and so that its first rows are gone.
//!
//! A table's first load creates a record. Each transaction that empties the table advances it just before its own commit, while
//! its lock keeps out every batch. So the record is later than all rows that were removed, and earlier than all that were not.
//! A commit that then fails leaves a record that is too late, which can refuse a load but loses nothing.

use std::sync::Arc;

use sql::Result;

use super::{Position, PositionWriter, SHARED_PRODUCER_PREFIX};
use crate::Node;

impl Node {
    /// The name of the record of the table with this `oid`. Its number is one until the table is first emptied.
    pub fn emptying_record(oid: impl std::fmt::Display) -> String {
        format!("{SHARED_PRODUCER_PREFIX}truncated {oid}")
    }

    /// The caller must hold the table's lock, and may write to it.
    pub async fn note_emptying(&self, oid: i32) -> Result<()> {
        let record = Self::emptying_record(oid);
        if self.last_saved(&record).await?.is_none() {
            return Ok(());
        }
        let mut writer = PositionWriter::of_record(self.0.ingest.clone(), &record, Arc::new(|_| Ok(()))).await?;
        let offset = writer.committed().map_or(1, |(last, _)| last.offset) + 1;
        writer.send_deletion(Position { offset, ..Position::default() }, &[]).await?;
        writer.flush().await
    }
}
