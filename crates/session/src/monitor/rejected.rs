//! The rows of `system.rejected_records`: those that every source keeps in its own table of them.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::TryStreamExt;
use sql::{Result, Scan, Source, System};

use super::Monitor;

pub static REJECTED_RECORDS: LazyLock<SchemaRef> = LazyLock::new(|| {
    let columns =
        [("source", DataType::Utf8), ("position", DataType::Utf8), ("bytes", DataType::Binary), ("reason", DataType::Utf8)];
    Arc::new(Schema::new(columns.map(|(name, of)| Field::new(name, of, true)).to_vec()))
});

impl Monitor {
    pub async fn rejected_records(&self) -> Result<Vec<RecordBatch>> {
        let reading = self.node.read(None).await?;
        let mut batches = Vec::new();
        for source in reading.catalog().connectors().filter(|source| source.system == System::Kafka) {
            let Some(table) = source.tables().get(1).and_then(|table| reading.catalog().current(*table)) else { continue };
            let mut stored = reading.scan(Arc::new(Scan::everything(table)?));
            while let Some(rows) = stored.try_next().await? {
                let name: ArrayRef = Arc::new(StringArray::new_repeated(&source.name, rows.num_rows()));
                let others = REJECTED_RECORDS.fields()[1..].iter().filter_map(|field| rows.column_by_name(field.name()));
                batches.push(RecordBatch::try_new(REJECTED_RECORDS.clone(), [&name].into_iter().chain(others).cloned().collect())?);
            }
        }
        Ok(batches)
    }
}
