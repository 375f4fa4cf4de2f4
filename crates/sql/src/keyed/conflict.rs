//! The `ON CONFLICT` and `RETURNING` of an `INSERT`, applied to many rows a column at a time.
//!
//! It gives what PostgreSQL would by taking the rows one after another. No stored row is changed twice, so each expression
//! sees a row as it was before the statement, and all can be evaluated at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, interleave, take_arrays};
use arrow::datatypes::SchemaRef;
use datafusion::common::HashMap;
use futures::TryStreamExt;
use repr::Time;

use super::defined;
use crate::bind::RowChange;
use crate::budget::{self, Planning};
use crate::kernel::Limit;
use crate::scalar::{Column, Evaluator, Scalar, build, schema_of};
use crate::session::as_promised;
use crate::{Changes, Error, Identity, Kind, Prepared, Relation, Result, Scan, Source, SqlState, SqlType};

/// The keys of one scan, which every owner is sent, take about this much at most.
const SCANNED_KEYS_BYTES: usize = 1 << 20;

/// Its expressions know the stored row by the table's positions, and the proposed row by those that follow.
pub(crate) struct ConflictClause {
    condition: Scalar,
    /// Each column's new value. `DO NOTHING` has none.
    updated: Option<Vec<Scalar>>,
    /// Of the row that is written, which is in the place of the stored one.
    returned: Vec<Scalar>,
}

impl ConflictClause {
    /// `None` unless it depends on nothing but the two rows and `now()`. It must keep the key.
    pub fn new(table: &Relation, change: &RowChange) -> Option<Self> {
        let layout = table.layout.as_ref().filter(|_| table.kind == Kind::UpsertTable)?;
        // Equal values of these types may differ in their bytes.
        let is_loose = |data_type: SqlType| data_type.is_floating() || data_type == SqlType::Interval;
        if layout.key.iter().any(|&column| is_loose(SqlType::of_field(table.schema.field(column)))) {
            return None;
        }
        let width = table.schema.fields().len();
        let placed = |row: &[Column], first: usize| {
            let place = |(column, id): (&Column, usize)| (column.clone(), Column { id, ..column.clone() }.scalar());
            BTreeMap::from_iter(row.iter().zip(first..first + width).map(place))
        };
        let mut both = placed(&change.stored, 0);
        both.extend(placed(&change.proposed.as_ref()?.columns(), width));
        let all = |scalars: &[Scalar], row: &BTreeMap<Column, Scalar>| {
            let of_row = |scalar| defined(scalar, row).filter(|it| !it.has_parameter() && !it.is_volatile());
            scalars.iter().map(of_row).collect::<Option<Vec<_>>>()
        };
        Some(Self {
            condition: build::and(all(&change.conditions, &both)?),
            updated: change.updated.as_ref().map_or(Some(None), |values| all(values, &both).map(Some))?,
            returned: all(&change.returned, &placed(&change.returned_row, 0))?,
        })
    }
}

/// The rows of one statement that has such a clause.
pub struct Upsert<'a> {
    clause: &'a ConflictClause,
    table: &'a Arc<Relation>,
    /// The columns of `RETURNING`.
    schema: SchemaRef,
    /// A signed batch.
    proposed: RecordBatch,
    identity: Identity,
    /// The distinct keys, numbered in the order that they first come in.
    numbers: HashMap<Box<[u8]>, u32>,
    /// For each proposed row, its key's number.
    row_keys: Vec<u32>,
    scans: Vec<Arc<Scan>>,
}

impl Prepared {
    /// Whether its rows can be given to [`Self::upsert`].
    pub fn upserts_by_columns(&self) -> bool {
        self.conflict_clause.is_some()
    }

    /// The same statement with other rows, which are a signed batch of its table.
    pub fn upsert(&self, proposed: RecordBatch) -> Result<Upsert<'_>> {
        let Some((clause, table)) = self.conflict_clause.as_ref().zip(self.target()) else {
            return Err(Error::internal("the statement does not go by columns"));
        };
        let identity = Identity::new(table)?;
        let mut numbers = HashMap::with_capacity(proposed.num_rows());
        let (mut row_keys, mut first_rows) = (Vec::new(), Vec::new());
        for (key, row) in identity.of(&proposed)?.iter().zip(0..) {
            row_keys.push(*numbers.entry(key.data().into()).or_insert_with(|| {
                first_rows.push(row);
                first_rows.len() as u32 - 1
            }));
        }
        let (keys, mut scans) = (table.keys_of(&proposed), Vec::new());
        let key_bytes = crate::max_row_bytes(&keys).max(size_of::<u64>());
        for rows in first_rows.chunks((SCANNED_KEYS_BYTES / key_bytes).max(1)) {
            let keys = take_arrays(&keys, &UInt32Array::from(rows.to_vec()), None)?;
            scans.push(Arc::new(Planning::Statement.run(|| Scan::of_keys(table, &keys))?));
        }
        Ok(Upsert { clause, table, schema: self.schema(), proposed, identity, numbers, row_keys, scans })
    }
}

impl Upsert<'_> {
    /// Lookups of all the rows that it reads.
    pub fn scans(&self) -> &[Arc<Scan>] {
        &self.scans
    }

    /// As [`Prepared::write`].
    pub async fn changes(&self, source: &dyn Source, limit_bytes: usize) -> Result<Changes> {
        let mut attempt = 1;
        loop {
            let changes = async { self.applied_to(&self.stored(source, limit_bytes).await?, source.now()) };
            match budget::metered(changes).await {
                Err(error) if error.is_interruption && attempt < Prepared::ATTEMPTS => attempt += 1,
                changes => return changes,
            }
        }
    }

    async fn stored(&self, source: &dyn Source, limit_bytes: usize) -> Result<RecordBatch> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        for scan in &self.scans {
            let mut batches = source.scan(scan.clone());
            while let Some(batch) = batches.try_next().await? {
                let sizes = batch.columns().iter().map(|array| array.to_data().get_slice_memory_size());
                bytes += sizes.sum::<Result<usize, _>>()?;
                if bytes > limit_bytes {
                    let message = format!("the statement conflicts with more than {} MiB", limit_bytes >> 20);
                    return Err(Error::new(SqlState::LIMIT_EXCEEDED, message).with_hint("Change fewer rows at a time."));
                }
                found.push(batch);
            }
        }
        Ok(concat_batches(&self.table.signed_schema(), &found)?)
    }

    fn applied_to(&self, stored: &RecordBatch, now: Time) -> Result<Changes> {
        let mut stored_rows = vec![None; self.numbers.len()];
        for (key, row) in self.identity.of(stored)?.iter().zip(0_u32..) {
            let number = self.numbers.get(key.data()).ok_or_else(|| Error::internal("a lookup gave another key"))?;
            stored_rows[*number as usize] = Some(row);
        }
        let stored_row = |row: u32| stored_rows[self.row_keys[row as usize] as usize];
        let width = self.table.schema.fields().len();
        let proposed = &self.proposed.columns()[..width];
        let pairs = |rows: &[u32]| -> Result<Vec<ArrayRef>> {
            let old = UInt32Array::from_iter_values(rows.iter().filter_map(|&row| stored_row(row)).collect::<Vec<_>>());
            let old = take_arrays(&stored.columns()[..width], &old, None)?;
            Ok([old, take_arrays(proposed, &UInt32Array::from(rows.to_vec()), None)?].concat())
        };

        // The proposed rows that update a stored one.
        let all_rows = 0..self.proposed.num_rows() as u32;
        let may_update = |&row: &u32| self.clause.updated.is_some() && stored_row(row).is_some();
        let mut updating = Vec::from_iter(all_rows.clone().filter(may_update));
        if !updating.is_empty() && self.clause.condition != build::boolean(true) {
            let holds = self.evaluate(std::slice::from_ref(&self.clause.condition), pairs(&updating)?, now)?;
            let mut holds = holds[0].as_boolean().iter();
            updating.retain(|_| holds.next() == Some(Some(true)));
        }
        // Each row that is written, among the proposed (0) or the updated (1).
        let (mut written, mut updates) = (Vec::new(), 0);
        let mut is_affected = vec![false; self.numbers.len()];
        for row in all_rows {
            let is_affected = &mut is_affected[self.row_keys[row as usize] as usize];
            if *is_affected && self.clause.updated.is_some() {
                return Err(Limit::RowsOfKey.error());
            } else if updating.get(updates) == Some(&row) {
                written.push((1, updates));
                (*is_affected, updates) = (true, updates + 1);
            } else if !*is_affected && stored_row(row).is_none() {
                written.push((0, row as usize));
                *is_affected = true;
            }
        }
        if written.is_empty() {
            return Ok(Changes::default());
        }

        let updated = match &self.clause.updated {
            Some(values) if updates > 0 => self.evaluate(values, pairs(&updating)?, now)?,
            _ => proposed.to_vec(),
        };
        let column = |at: usize| {
            Ok(interleave(&[&proposed[at], &as_promised(&updated[at], self.table.schema.field(at))?], &written)?)
        };
        let mut columns = (0..width).map(column).collect::<Result<Vec<_>>>()?;
        columns.push(Arc::new(Int64Array::from_value(1, written.len())));
        let signed = self.table.constrained(columns)?;
        let mut returned = Vec::new();
        if !self.clause.returned.is_empty() {
            let values = self.evaluate(&self.clause.returned, signed.columns()[..width].to_vec(), now)?;
            let values = values.iter().zip(self.schema.fields()).map(|(array, field)| as_promised(array, field));
            returned.push(RecordBatch::try_new(self.schema.clone(), values.collect::<Result<_>>()?)?);
        }
        Ok(Changes { batches: vec![signed], rows: written.len() as u64, returned })
    }

    /// `columns` are the table's, once or twice.
    fn evaluate(&self, scalars: &[Scalar], columns: Vec<ArrayRef>, now: Time) -> Result<Vec<ArrayRef>> {
        let fields = self.table.schema.fields().iter().cycle().take(columns.len()).enumerate();
        let schema = schema_of(&Vec::from_iter(fields.map(|(at, field)| Column::at(at, &SqlType::of_field(field)))));
        let compile = |scalar: &Scalar| Evaluator::new(&scalar.at_time(&build::instant(now)), &schema);
        let evaluators: Vec<_> = Planning::Statement.run(|| scalars.iter().map(compile).collect())?;
        let rows = RecordBatch::try_new(schema, columns)?;
        evaluators.iter().map(|evaluator| evaluator.evaluate(&rows)).collect()
    }
}
