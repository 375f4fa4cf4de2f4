//! Writes to an upsert table whose effect depends on what it holds, and so is decided by the owners of their keys.
//!
//! Within a tick, the plain upserts come first, then the edits in the order of their numbers, and then the inserts. Each
//! sees all that came before it. Its outcome reaches the worker that was given it before that worker is done with the tick.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{BinaryArray, UInt64Array};
use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use repr::{ArrangementId, Time, WorkerId};
use serde::{Deserialize, Serialize};
use trace::{Column, Schema, Updates};

use crate::fault::Result;
use crate::sorter::{size_bytes, slices};

/// Fewer rows than this are sorted faster than they are shared out.
const MIN_SHARE_ROWS: usize = 4_000;
/// Up to so many inserts are joined before they are sorted, if each is this small.
const MAX_JOINED_INSERTS: usize = 512;
const SMALL_INSERT_BYTES: usize = 1 << 10;

/// Names a conditional write. No two in one tick may have the same, on whichever workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteId(pub u64);

/// Some of a tick's conditional writes.
#[derive(Clone, Default)]
pub struct ConditionalWrites {
    pub inserts: Vec<Insert>,
    pub edits: Vec<Edit>,
}

/// Rows whose keys must be new. All the inserts that have one `id` take effect, or none does.
#[derive(Clone, Debug)]
pub struct Insert {
    pub id: WriteId,
    pub table: ArrangementId,
    /// The table's key columns, then its value columns. Each count is one.
    pub rows: Updates,
    /// Whether all the inserts that have its `id` have one row between them.
    pub is_only_row: bool,
}

/// A change to the row under one key, which an [`Editor`] works out.
#[derive(Clone, Debug)]
pub struct Edit {
    pub id: WriteId,
    pub table: ArrangementId,
    /// One row of the table's key columns.
    pub key: Updates,
    pub program: Arc<[u8]>,
}

/// Runs the programs of edits, on a worker's thread. Each must be quick.
pub trait Editor: Send + Sync {
    /// Changes `row`, but never its key, and gives the answer for the edit's sender. A row has the table's key columns,
    /// then its value columns.
    fn edit(&self, table: ArrangementId, program: &[u8], row: &mut Option<Vec<ScalarValue>>) -> Vec<u8>;
}

/// Why an insert took no effect. Where both reasons hold, the greater is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Refusal {
    /// An earlier insert of the tick has one of its keys. That may have been refused too, so try again.
    Contended,
    /// The table has this key, or the insert has it twice.
    Duplicate { table: ArrangementId, key_hash: u64 },
}

/// What became of conditional writes in one tick.
#[derive(Clone, Debug, Default)]
pub struct Outcomes {
    /// Each edit's answer. It is empty if the editor panicked, and the edit then took no effect.
    pub answers: BTreeMap<WriteId, Vec<u8>>,
    /// Any insert that is not here took effect.
    pub refusals: BTreeMap<WriteId, Refusal>,
}

impl ConditionalWrites {
    /// One share for each of `workers`. No row is copied.
    pub fn into_shares(self, workers: usize) -> Vec<ConditionalWrites> {
        let share_rows = self.updates().div_ceil(workers).max(MIN_SHARE_ROWS);
        let mut shares = vec![ConditionalWrites::default(); workers];
        let mut dealt_rows = 0;
        for mut insert in self.inserts {
            while let len = share_rows - dealt_rows % share_rows
                && len < insert.rows.len()
            {
                shares[dealt_rows / share_rows].inserts.push(Insert { rows: insert.rows.slice(0, len), ..insert });
                insert.rows = insert.rows.slice(len, insert.rows.len() - len);
                dealt_rows += len;
            }
            let len = insert.rows.len();
            if len > 0 {
                shares[dealt_rows / share_rows].inserts.push(insert);
                dealt_rows += len;
            }
        }
        shares[workers - 1].edits = self.edits;
        shares
    }

    pub(crate) fn updates(&self) -> usize {
        self.inserts.iter().map(|insert| insert.rows.len()).sum::<usize>() + self.edits.len()
    }
}

impl Insert {
    /// How inserts travel: the key, the id, and then the values.
    pub(crate) fn schema(table: &Schema) -> Result<Schema> {
        let id = Column::new(DataType::UInt64, false);
        Ok(Schema::new(table.key().to_vec(), [&[id], table.value()].concat())?)
    }

    /// Some `inserts` into one table, in the columns of [`Self::schema`], in pieces that take a short step each.
    pub(crate) fn to_updates(
        inserts: Vec<Insert>,
        key_columns: usize,
        time: Time,
    ) -> impl Iterator<Item = Result<Updates>> {
        let (mut small, large): (Vec<_>, Vec<_>) =
            inserts.into_iter().partition(|insert| size_bytes(&insert.rows) <= SMALL_INSERT_BYTES);
        let joined = std::iter::from_fn(move || {
            let last = small.split_off(small.len().saturating_sub(MAX_JOINED_INSERTS));
            (!last.is_empty()).then(|| Self::join(last, key_columns, time))
        });
        joined.chain(large.into_iter().flat_map(move |insert| insert.into_slices(key_columns, time)).map(Ok))
    }

    fn join(inserts: Vec<Insert>, key_columns: usize, time: Time) -> Result<Updates> {
        let ids = inserts.iter().flat_map(|insert| std::iter::repeat_n(insert.id.0, insert.rows.len()));
        let ids = UInt64Array::from_iter_values(ids);
        let mut rows = Updates::concat(&Vec::from_iter(inserts.into_iter().map(|insert| insert.rows)))?;
        rows.columns.insert(key_columns, Arc::new(ids));
        Ok(Updates { times: time.into(), ..rows })
    }

    fn into_slices(self, key_columns: usize, time: Time) -> impl Iterator<Item = Updates> {
        slices(self.rows).map(move |(_, mut slice)| {
            slice.columns.insert(key_columns, Arc::new(UInt64Array::from_value(self.id.0, slice.len())));
            Updates { times: time.into(), ..slice }
        })
    }
}

impl Edit {
    /// How edits travel: the key, the id, the worker that waits for the answer, and the program.
    pub(crate) fn schema(table: &Schema) -> Result<Schema> {
        let values = [DataType::UInt64, DataType::UInt64, DataType::Binary];
        Ok(Schema::new(table.key().to_vec(), values.map(|data_type| Column::new(data_type, false)).to_vec())?)
    }

    /// Some `edits` of one table, in the columns of [`Self::schema`].
    pub(crate) fn to_updates(edits: &[Edit], sender: WorkerId, time: Time) -> Result<Updates> {
        let mut columns = Updates::concat(&Vec::from_iter(edits.iter().map(|edit| edit.key.clone())))?.columns;
        columns.push(Arc::new(UInt64Array::from_iter_values(edits.iter().map(|edit| edit.id.0))));
        columns.push(Arc::new(UInt64Array::from_value(sender.0.into(), edits.len())));
        columns.push(Arc::new(BinaryArray::from_iter_values(edits.iter().map(|edit| &edit.program))));
        Ok(Updates::new(columns, time, vec![1; edits.len()]))
    }
}
