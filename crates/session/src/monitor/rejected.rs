//! The rows of `system.rejected_records`: those that every source keeps in its own table of them.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use futures::TryStreamExt;
use sql::{Result, Scan, Source, System};

use super::Monitor;

impl Monitor {
    pub async fn rejected_records(&self) -> Result<Vec<RecordBatch>> {
        let reading = self.node.read(None).await?;
        let mut batches = Vec::new();
        for source in reading.catalog().connectors().filter(|source| source.system == System::Kafka) {
            let Some(table) = source.tables().get(1).and_then(|table| reading.catalog().current(*table)) else {
                continue;
            };
            let mut stored = reading.scan(Arc::new(Scan::everything(table)?));
            while let Some(rows) = stored.try_next().await? {
                let name: ArrayRef = Arc::new(StringArray::new_repeated(&source.name, rows.num_rows()));
                let column = |name| Some((name, rows.column_by_name(name)?.clone()));
                let others = ["position", "bytes", "reason"].into_iter().filter_map(column);
                batches.push(RecordBatch::try_from_iter([("source", name)].into_iter().chain(others))?);
            }
        }
        Ok(batches)
    }
}
