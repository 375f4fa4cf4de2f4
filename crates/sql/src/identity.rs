//! When two rows of a table are the same row: if they have the same primary key or, without one, the same values.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::{filter, is_not_null};
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, Rows, SortField};
use arrow::util::display::array_value_to_string;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;

use crate::kernel::printed::sort_keys;
use crate::{Error, Kind, Layout, Relation, Result, Scan, Source, SqlState, SqlType};

const UNIQUE_VIOLATION: SqlState = SqlState::new(b"23505");
/// What an entry in a set of identities takes beside its bytes: an offset, and its slot in a table that doubles.
const ENTRY_BYTES: usize = 48;
/// An error shows this much of a value.
const MAX_SHOWN_CHARACTERS: usize = 100;

/// Turns rows of one table into bytes that are equal if, and only if, they are the same row.
pub struct Identity {
    columns: Vec<usize>,
    sort_keyed: Vec<usize>,
    schema: SchemaRef,
    converter: RowConverter,
}

impl Identity {
    pub fn new(table: &Relation) -> Result<Self> {
        let by_key = table.layout.as_ref().filter(|_| table.kind == Kind::UpsertTable);
        let columns = by_key.map_or_else(|| (0..table.schema.fields().len()).collect(), |layout| layout.key.clone());
        Self::with_sort_keys(&table.schema, columns, by_key.map(|layout| layout.sort_keyed.clone()).unwrap_or_default())
    }

    /// As if the columns of `schema` at `key` were a primary key.
    pub fn by_key(schema: &SchemaRef, key: &[usize]) -> Result<Self> {
        Self::with_sort_keys(schema, key.to_vec(), Layout::needing_sort_keys(schema, key))
    }

    /// As if those at `columns` were a table without one.
    pub fn by_values(schema: &SchemaRef, columns: Vec<usize>) -> Result<Self> {
        Self::with_sort_keys(schema, columns, Vec::new())
    }

    fn with_sort_keys(schema: &SchemaRef, columns: Vec<usize>, sort_keyed: Vec<usize>) -> Result<Self> {
        let field = |column: &usize| match sort_keyed.contains(column) {
            true => SortField::new(SqlType::Bytea.arrow()),
            false => SortField::new(schema.field(*column).data_type().clone()),
        };
        let converter = RowConverter::new(columns.iter().map(field).collect())?;
        Ok(Self { converter, columns, sort_keyed, schema: schema.clone() })
    }

    /// Bytes to compare in place of a `column` of `rows`, if its equal values can be spelled differently. They are stored, so
    /// no release changes them.
    pub fn sort_keys(&self, rows: &RecordBatch, column: usize) -> Option<ArrayRef> {
        let field = self.sort_keyed.contains(&column).then(|| self.schema.field(column))?;
        Some(sort_keys(rows.column(column), &SqlType::of_field(field)))
    }

    pub fn of(&self, rows: &RecordBatch) -> Result<Rows> {
        let compared = |&column: &usize| self.sort_keys(rows, column).unwrap_or_else(|| rows.column(column).clone());
        Ok(self.converter.convert_columns(&Vec::from_iter(self.columns.iter().map(compared)))?)
    }

    /// The identities of each of `batches`. They, and a set of them, are charged to `memory`.
    pub fn of_all(&self, batches: &[RecordBatch], memory: &MemoryReservation) -> Result<Vec<Rows>> {
        let charged = |batch| {
            let rows = self.of(batch)?;
            memory.try_grow(rows.size() + rows.num_rows() * ENTRY_BYTES).map_err(|_| {
                Error::new(SqlState::OUT_OF_MEMORY, "this node has too little memory to check the keys of so many rows")
                    .with_hint("Nothing was applied. Change fewer rows at a time.")
            })?;
            Ok(rows)
        };
        batches.iter().map(charged).collect()
    }
}

/// Fails if replacing the rows `old` by `new` would give two rows of `table` one primary key. As the standard has it,
/// that is judged after the whole statement, so a row may take a key that another gives up.
pub(crate) async fn check_unique(
    table: &Arc<Relation>,
    old: &[RecordBatch],
    new: &[RecordBatch],
    source: &dyn Source,
) -> Result<()> {
    let identity = Identity::new(table)?;
    let keeps_keys = |(old, new): (&RecordBatch, &RecordBatch)| {
        identity.columns.iter().all(|&column| old.column(column) == new.column(column))
    };
    if table.kind != Kind::UpsertTable || old.len() == new.len() && old.iter().zip(new).all(keeps_keys) {
        return Ok(());
    }
    let new_keys = new.iter().map(|batch| identity.of(batch)).collect::<Result<Vec<_>>>()?;
    let mut must_be_free = HashSet::new();
    for (batch, keys) in new.iter().zip(&new_keys) {
        if let Some(row) = keys.iter().position(|key| !must_be_free.insert(key.data())) {
            return Err(table.duplicate_key(batch, row));
        }
    }
    for batch in old {
        identity.of(batch)?.iter().for_each(|key| _ = must_be_free.remove(key.data()));
    }
    if must_be_free.is_empty() {
        return Ok(());
    }
    let mut stored = source.scan(Arc::new(Scan::near(table, new)?));
    while let Some(batch) = stored.try_next().await? {
        if let Some(row) = identity.of(&batch)?.iter().position(|key| must_be_free.contains(key.data())) {
            return Err(table.duplicate_key(&batch, row));
        }
    }
    Ok(())
}

/// A signed batch that removes the rows in `columns`, but for those with a NULL key, which stand for no row.
pub(crate) fn removal_of(table: &Relation, columns: &[ArrayRef]) -> Result<RecordBatch> {
    let exists = is_not_null(&columns[table.stored()?.key[0]])?;
    let mut columns = columns.iter().map(|column| filter(column, &exists)).collect::<Result<Vec<_>, _>>()?;
    columns.push(Arc::new(Int64Array::from_value(-1, exists.true_count())));
    table.constrained(columns)
}

impl Relation {
    fn key(&self) -> &[usize] {
        self.layout.as_ref().map_or(&[], |layout| &layout.key)
    }

    /// The keys of `rows`, which have the relation's columns, as they are stored.
    pub fn keys_of(&self, rows: &RecordBatch) -> Vec<ArrayRef> {
        self.layout.as_ref().map(|layout| layout.keys_of(&self.schema, rows)).unwrap_or_default()
    }

    /// The hash under which each of `keys` is stored.
    pub fn key_hashes(&self, keys: &[ArrayRef]) -> Result<Vec<u64>> {
        let rows = keys.first().map_or(0, |column| column.len());
        self.key_schema(keys)?.key_hashes(keys, rows).map_err(Error::internal)
    }

    /// How `keys` are stored.
    pub fn key_schema(&self, keys: &[ArrayRef]) -> Result<trace::Schema> {
        let fields = self.key().iter().map(|&column| self.schema.field(column));
        let key = fields
            .zip(keys)
            .map(|(field, stored)| trace::Column::new(stored.data_type().clone(), field.is_nullable()))
            .collect();
        trace::Schema::new(key, Vec::new()).map_err(Error::internal)
    }

    /// The error for a `row` of `batch` whose primary key is taken.
    pub fn duplicate_key(&self, batch: &RecordBatch, row: usize) -> Error {
        let name = |&column: &usize| self.schema.field(column).name().as_str();
        let value = |&column: &usize| {
            let text = array_value_to_string(batch.column(column), row).unwrap_or_default();
            String::from_iter(text.chars().take(MAX_SHOWN_CHARACTERS))
        };
        let names = Vec::from_iter(self.key().iter().map(name)).join(", ");
        let values = Vec::from_iter(self.key().iter().map(value)).join(", ");
        Error::new(UNIQUE_VIOLATION, format!("duplicate key value violates unique constraint \"{}_pkey\"", self.name))
            .with_detail(format!("Key ({names})=({values}) already exists."))
    }
}
