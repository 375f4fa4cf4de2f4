//! The writes of one partition of a source with one table: its rows, the records that it has rejected, and its position.
//!
//! Rejected records go to a second table of the source, in the same write. That is a ring for each partition, and so is bounded.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use node::{Node, Position, PositionWriter, Time};
use sql::{Error, Relation, Result, Scan, Source};

use crate::statements::position_name;
use crate::task::Task;

/// The columns of a source's table of rejected records. `number` counts a partition's, and `slot` is its place in the ring.
pub(crate) const REJECTED_COLUMNS: &str = "(partition BIGINT, slot BIGINT, number BIGINT, position TEXT, bytes BYTEA, \
    reason TEXT, PRIMARY KEY (partition, slot))";
const MAX_REJECTED_A_PARTITION: usize = 1_000;
/// Of one record, and of its reason.
const MAX_KEPT_BYTES: usize = 16 << 10;

pub struct Rejected {
    pub position: String,
    pub bytes: Vec<u8>,
    pub reason: String,
}

/// After any error it must be dropped.
pub struct Writer {
    node: Node,
    /// The source's id, and the task's index.
    task: (u64, u32),
    partition: i64,
    positions: PositionWriter,
    rejected_table: Arc<Relation>,
    /// How many records the partition has ever rejected. It is looked up when it is first needed.
    rejected_count: Option<i64>,
}

impl Task {
    /// That of a source with a list of columns.
    pub fn table(&self) -> Result<Arc<Relation>> {
        self.nth_table(0)
    }

    /// Takes over a partition, fencing its last writer on any node.
    pub async fn writer(&self, partition: u32) -> Result<Writer> {
        let name = position_name(self.connector.id, partition);
        Ok(Writer {
            node: self.node.clone(),
            task: (self.connector.id, self.index),
            partition: partition.into(),
            positions: self.node.position_writer(&name, self.permission()).await?,
            rejected_table: self.nth_table(1)?,
            rejected_count: None,
        })
    }

    fn nth_table(&self, index: usize) -> Result<Arc<Relation>> {
        let catalog = self.node.known_catalog();
        let table = self.connector.tables().get(index).and_then(|table| catalog.current(*table));
        table.cloned().ok_or_else(|| Error::internal("a source's table is gone"))
    }
}

impl Writer {
    /// The last position that is known to have committed, and when. Fails if a write has, or another writer has taken over.
    pub fn committed(&mut self) -> Result<Option<(Position, Time)>> {
        self.positions.take_answers().map(|()| self.positions.committed())
    }

    /// Queues signed batches, which may be none, with the `position` after them. It waits only while the cluster is busy.
    pub async fn send(
        &mut self,
        position: Position,
        mut rows: Vec<(Arc<Relation>, RecordBatch)>,
        rejected: Vec<Rejected>,
    ) -> Result<()> {
        if !rejected.is_empty() {
            rows.push((self.rejected_table.clone(), self.ring_rows(&rejected).await?));
            let (source, index) = self.task;
            self.node.tasks().update(source, index, |report| report.status.rejected_records += rejected.len() as u64);
        }
        self.positions.send(position, &rows).await
    }

    /// Waits until all that was sent has committed.
    pub async fn flush(&mut self) -> Result<()> {
        self.positions.flush().await
    }

    async fn ring_rows(&mut self, rejected: &[Rejected]) -> Result<RecordBatch> {
        let before = if let Some(count) = self.rejected_count { count } else { self.stored_count().await? };
        let count = *self.rejected_count.insert(before + rejected.len() as i64);
        let kept = &rejected[rejected.len().saturating_sub(MAX_REJECTED_A_PARTITION)..];
        let numbers = Int64Array::from_iter_values(count - kept.len() as i64..count);
        let text = |text: &str| text[..text.floor_char_boundary(MAX_KEPT_BYTES)].replace('\0', "\u{fffd}");
        let bytes = kept.iter().map(|it| &it.bytes[..it.bytes.len().min(MAX_KEPT_BYTES)]);
        let columns: [(&str, ArrayRef); 6] = [
            ("partition", Arc::new(Int64Array::from_value(self.partition, kept.len()))),
            ("slot", Arc::new(numbers.unary::<_, Int64Type>(|number| number % MAX_REJECTED_A_PARTITION as i64))),
            ("number", Arc::new(numbers)),
            ("position", Arc::new(StringArray::from_iter_values(kept.iter().map(|it| text(&it.position))))),
            ("bytes", Arc::new(BinaryArray::from_iter_values(bytes))),
            ("reason", Arc::new(StringArray::from_iter_values(kept.iter().map(|it| text(&it.reason))))),
        ];
        self.rejected_table.check(&RecordBatch::try_from_iter(columns)?)
    }

    async fn stored_count(&self) -> Result<i64> {
        let mut stored = self.node.read(None).await?.scan(Arc::new(Scan::everything(&self.rejected_table)?));
        let mut count = 0;
        while let Some(rows) = stored.try_next().await? {
            let [partitions, numbers] = [0, 2].map(|column| rows.column(column).as_primitive::<Int64Type>().values());
            let own = partitions.iter().zip(numbers).filter(|(partition, _)| **partition == self.partition);
            count = own.fold(count, |count, (_, number)| count.max(number + 1));
        }
        Ok(count)
    }
}
