//! Retracts the rows that a scan of a table finds, however many, in parts that each take effect at one time.
//!
//! The scan runs with no lock. Each part is then locked, less whatever others have retracted of it since, and written. So no
//! row is retracted twice, and one that has been replaced is left alone. The memory that it takes is that of one part.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch, kernels::cmp::neq};
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, Rows, SortField};
use futures::{StreamExt, TryStreamExt};
use node::{IfLocked, LockSet, Node, Reading};
use sql::{Result, Scan, SignedStream, Source};

use crate::transaction::kept_bytes;

/// Other writers of the table wait for a part's tick.
const MAX_PART_BYTES: usize = 16 << 20;
/// A part and its index take some times its size, which must fit in a node that is otherwise full.
const MEMORY_BYTES_A_PART_BYTE: usize = 256;
/// What a map takes for an entry, beside the row's own bytes.
const ENTRY_BYTES: usize = 48;

pub struct Sweep {
    node: Node,
    /// Gives whole rows.
    scan: Arc<Scan>,
    converter: RowConverter,
    part_bytes: usize,
    /// The rest of the scan, as of the sweep's beginning. `None` if it must begin again.
    found: Option<SignedStream>,
    /// The time through which changes have been accounted for.
    known: Arc<Reading>,
    /// The net changes until then to rows that the scan may yet give.
    changed: HashMap<Box<[u8]>, i128>,
    changed_bytes: usize,
}

/// The present count of each row of a part.
type Counts<'a> = datafusion::common::HashMap<&'a [u8], i128>;

impl Sweep {
    pub fn new(node: &Node, start: Arc<Reading>, scan: Scan) -> Result<Self> {
        let scan = Arc::new(scan);
        let fields = scan.relation().schema.fields().iter().map(|field| SortField::new(field.data_type().clone()));
        Ok(Self {
            node: node.clone(),
            converter: RowConverter::new(fields.collect())?,
            part_bytes: MAX_PART_BYTES.min(node.memory().limit_bytes() as usize / MEMORY_BYTES_A_PART_BYTE),
            found: Some(start.scan(scan.clone()).fuse().boxed()),
            known: start,
            changed: HashMap::new(),
            changed_bytes: 0,
            scan,
        })
    }

    /// The next rows that the scan has found, for [`Self::retract`].
    pub async fn next_part(&mut self) -> Result<Option<RecordBatch>> {
        let found = self.found.get_or_insert_with(|| self.known.scan(self.scan.clone()).fuse().boxed());
        let mut batches = Vec::new();
        let mut size_bytes = 0;
        while size_bytes < self.part_bytes
            && let Some(batch) = found.try_next().await?
        {
            size_bytes += kept_bytes(&batch);
            batches.push(batch);
        }
        Ok((!batches.is_empty()).then(|| concat_batches(&self.scan.schema(), &batches)).transpose()?)
    }

    /// After an error the sweep must be dropped.
    pub async fn retract(&mut self, part: RecordBatch) -> Result<()> {
        let table = self.scan.relation().clone();
        let rows = self.encoded(&part)?;
        let found = || rows.iter().map(|row| row.data()).zip(counts_of(&part).iter().map(|&count| i128::from(count)));
        let present = |(row, found)| (row, found + self.changed.get(row).unwrap_or(&0));
        let mut counts = Counts::from_iter(found().map(present));
        // Most of the changes are read before other writers have to wait.
        self.catch_up(&mut counts).await?;
        let mut wanted = LockSet::default();
        wanted.add_rows(&table, &part);
        let mut lock = None;
        self.node.lock(&mut lock, wanted, IfLocked::Wait).await?;
        self.catch_up(&mut counts).await?;

        let diffs = Int64Array::from_iter_values(found().map(|(row, found)| retraction(found, counts[row])));
        let is_needed = neq(&diffs, &Int64Array::new_scalar(0))?;
        let columns = [&part.columns()[..part.num_columns() - 1], &[Arc::new(diffs)]].concat();
        let signed = filter_record_batch(&RecordBatch::try_new(table.signed_schema(), columns)?, &is_needed)?;
        if signed.num_rows() > 0 {
            self.node.expire(table, signed, lock.as_ref()).await?;
        }
        drop(lock);
        // These retractions need not be remembered.
        self.catch_up(&mut counts).await
    }

    /// Adds the latest changes to `counts`, and remembers those to other rows. If they are too many, a new scan costs less.
    async fn catch_up(&mut self, counts: &mut Counts<'_>) -> Result<()> {
        let latest = self.node.read(None).await?;
        if latest.time() == self.known.time() {
            return Ok(());
        }
        let mut changes = self.known.changes_until(&latest, self.scan.clone());
        while let Some(batch) = changes.try_next().await? {
            for (row, &diff) in self.encoded(&batch)?.iter().zip(counts_of(&batch)) {
                if let Some(count) = counts.get_mut(row.data()) {
                    *count += i128::from(diff);
                } else if self.found.is_some() {
                    *self.changed.entry(row.data().into()).or_default() += i128::from(diff);
                    self.changed_bytes += row.data().len() + ENTRY_BYTES;
                }
            }
            if self.changed_bytes > self.part_bytes {
                self.found = None;
                self.changed.clear();
                self.changed_bytes = 0;
            }
        }
        self.known = latest;
        Ok(())
    }

    fn encoded(&self, signed: &RecordBatch) -> Result<Rows> {
        Ok(self.converter.convert_columns(&signed.columns()[..signed.num_columns() - 1])?)
    }
}

fn counts_of(signed: &RecordBatch) -> &[i64] {
    signed.column(signed.num_columns() - 1).as_primitive::<Int64Type>().values()
}

/// The update that cancels as much of a row's `found` count as is still `present`.
fn retraction(found: i128, present: i128) -> i64 {
    i64::try_from(-present.clamp(found.min(0), found.max(0))).unwrap_or(i64::MAX)
}
