//! The writes that wait for a transaction's commit.
//!
//! To find those of one key, or to undo the last, costs the same however many there are.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use datafusion::common::HashMap;
use repr::RelationId;
use sql::{Kind, Relation, Result, Scan};

use super::kept_bytes;
use super::overlay::diffs;

/// What a row takes in an index: a hash and a position, in a table that doubles.
const INDEXED_ROW_BYTES: usize = 40;

/// Signed batches, each with its table.
pub type Writes = Vec<(Arc<Relation>, RecordBatch)>;

#[derive(Default)]
pub struct WriteSet {
    /// Shared with the cursors that are open, which must not see later writes.
    tables: BTreeMap<RelationId, Arc<TableWrites>>,
    /// The table of each write.
    order: Vec<RelationId>,
    inserts: Vec<Insert>,
    /// One for each of the first `inserts`: its rows whose keys the transaction had not written before.
    claims: Writes,
    size_bytes: usize,
}

/// A write whose primary keys must be new.
struct Insert {
    /// Its position among all writes, and among those of its table.
    write: usize,
    batch: usize,
}

/// The writes to one table, in order.
#[derive(Clone)]
pub struct TableWrites {
    table: Arc<Relation>,
    batches: Vec<RecordBatch>,
    /// How many of them the two maps cover. A transaction that only writes needs no index.
    indexed: usize,
    last_by_hash: HashMap<u64, Position>,
    previous_with_hash: HashMap<Position, Position>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Position {
    batch: u32,
    row: u32,
}

impl WriteSet {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn tables(&self) -> impl Iterator<Item = RelationId> {
        self.tables.keys().copied()
    }

    pub fn has(&self, table: RelationId) -> bool {
        self.tables.contains_key(&table)
    }

    /// Whether every write needs new keys.
    pub fn has_only_inserts(&self) -> bool {
        self.inserts.len() == self.order.len()
    }

    pub fn push(&mut self, table: &Arc<Relation>, signed: RecordBatch, needs_new_keys: bool) {
        let writes = Arc::make_mut(self.tables.entry(table.id).or_insert_with(|| Arc::new(TableWrites::new(table))));
        self.inserts.extend(needs_new_keys.then_some(Insert { write: self.order.len(), batch: writes.batches.len() }));
        self.size_bytes += kept_bytes(&signed);
        self.order.push(table.id);
        writes.batches.push(signed);
    }

    /// Keeps only the first `len` writes.
    pub fn truncate(&mut self, len: usize) {
        for table in self.order.drain(len..).rev() {
            let writes = Arc::make_mut(self.tables.get_mut(&table).expect("each write is kept under its table"));
            self.size_bytes -= writes.pop();
        }
        self.tables.retain(|_, writes| !writes.batches.is_empty());
        self.inserts.truncate(self.inserts.partition_point(|insert| insert.write < len));
        self.claims.truncate(self.inserts.len());
    }

    /// All of them, in order for each table.
    pub fn all(&self) -> Writes {
        let of_table = |writes: &Arc<TableWrites>| std::iter::repeat(writes.table.clone()).zip(writes.batches.clone());
        self.tables.values().flat_map(of_table).collect()
    }

    /// The writes to `table`, in order.
    pub fn batches_of(&self, table: RelationId) -> &[RecordBatch] {
        self.tables.get(&table).map_or(&[], |writes| &writes.batches)
    }

    /// The writes to `table`, ready to be searched.
    pub fn of(&mut self, table: RelationId) -> Result<Option<Arc<TableWrites>>> {
        let Some(writes) = self.tables.get_mut(&table) else { return Ok(None) };
        if writes.indexed < writes.batches.len() {
            self.size_bytes += Arc::make_mut(writes).index()?;
        }
        Ok(Some(writes.clone()))
    }

    /// The inserted rows whose keys must not be stored, of the inserts since the last call. Fails if one of those inserts
    /// has a key that the transaction itself has given a row.
    pub fn new_claims(&mut self) -> Result<Writes> {
        let first = self.claims.len();
        while let Some(&Insert { write, batch }) = self.inserts.get(self.claims.len()) {
            let writes = self.of(self.order[write])?.expect("each write is kept under its table");
            self.claims.push((writes.table.clone(), writes.claims_of(batch)?));
        }
        Ok(self.claims[first..].to_vec())
    }

    /// The same, of all the inserts.
    pub fn all_claims(&mut self) -> Result<Writes> {
        self.new_claims().map(|_| self.claims.clone())
    }
}

impl TableWrites {
    fn new(table: &Arc<Relation>) -> Self {
        Self {
            table: table.clone(),
            batches: Vec::new(),
            indexed: 0,
            last_by_hash: HashMap::new(),
            previous_with_hash: HashMap::new(),
        }
    }

    fn hashes(&self, batch: usize) -> Result<impl DoubleEndedIterator<Item = (u64, Position)> + use<>> {
        let hashes = self.table.key_hashes(&self.table.keys_of(&self.batches[batch]))?.into_iter().enumerate();
        Ok(hashes.map(move |(row, hash)| (hash, Position { batch: batch as u32, row: row as u32 })))
    }

    /// Brings the index up to date, and gives the bytes that this took.
    fn index(&mut self) -> Result<usize> {
        let rows = self.batches[self.indexed..].iter().map(RecordBatch::num_rows).sum();
        self.last_by_hash.reserve(rows);
        while self.indexed < self.batches.len() {
            for (hash, position) in self.hashes(self.indexed)? {
                if let Some(previous) = self.last_by_hash.insert(hash, position) {
                    self.previous_with_hash.insert(position, previous);
                }
            }
            self.indexed += 1;
        }
        Ok(rows * INDEXED_ROW_BYTES)
    }

    /// Undoes the last write, and gives the bytes that this frees.
    fn pop(&mut self) -> usize {
        let mut freed_bytes = 0;
        if self.indexed == self.batches.len() {
            self.indexed -= 1;
            for (hash, position) in self.hashes(self.indexed).expect("they were hashed before").rev() {
                match self.previous_with_hash.remove(&position) {
                    Some(previous) => self.last_by_hash.insert(hash, previous),
                    None => self.last_by_hash.remove(&hash),
                };
                freed_bytes += INDEXED_ROW_BYTES;
            }
        }
        freed_bytes + self.batches.pop().as_ref().map_or(0, kept_bytes)
    }

    /// The write at `position`, and then the earlier ones whose keys have the same hash. Each is a batch of one row.
    fn back_from(&self, position: Option<&Position>) -> impl Iterator<Item = RecordBatch> {
        let positions = std::iter::successors(position.copied(), |later| self.previous_with_hash.get(later).copied());
        let rows = positions.map(|Position { batch, row }| self.batches[batch as usize].slice(row as usize, 1));
        rows.filter(|row| diffs(row) != [0])
    }

    /// For each row of a signed batch, false if no write has its primary key.
    pub fn may_have_keys(&self, signed: &RecordBatch) -> Result<Vec<bool>> {
        let hashes = self.table.key_hashes(&self.table.keys_of(signed))?;
        Ok(hashes.iter().map(|hash| self.last_by_hash.contains_key(hash)).collect())
    }

    /// The last write of one primary `key`.
    pub fn last_of(&self, key: &[ArrayRef]) -> Result<Option<RecordBatch>> {
        let mut writes = self.back_from(self.last_by_hash.get(&self.table.key_hashes(key)?[0]));
        Ok(writes.find(|write| self.table.keys_of(write) == key))
    }

    /// Writes that have the same effect on what `scan` selects as all of them do.
    pub fn near(&self, scan: &Scan) -> Result<Vec<RecordBatch>> {
        let Some(keys) = scan.keys().filter(|_| !scan.uses_index()) else { return coalesced_batches(&self.batches) };
        let mut hashes = self.table.key_hashes(keys)?;
        let mut found = Vec::new();
        if self.table.kind == Kind::UpsertTable {
            for row in (0..hashes.len()).filter(|&row| self.last_by_hash.contains_key(&hashes[row])) {
                found.extend(self.last_of(&Vec::from_iter(keys.iter().map(|column| column.slice(row, 1))))?);
            }
        } else {
            hashes.sort_unstable();
            hashes.dedup();
            found.extend(hashes.iter().flat_map(|hash| self.back_from(self.last_by_hash.get(hash))));
        }
        coalesced_batches(&found)
    }

    fn claims_of(&self, batch: usize) -> Result<RecordBatch> {
        let rows = &self.batches[batch];
        let mut is_claimed = vec![true; rows.num_rows()];
        for (row, is_claimed) in is_claimed.iter_mut().enumerate() {
            let previous = self.previous_with_hash.get(&Position { batch: batch as u32, row: row as u32 });
            let has_key = |write: &RecordBatch| self.table.keys_of(write) == self.table.keys_of(&rows.slice(row, 1));
            match self.back_from(previous).find(has_key) {
                Some(write) if diffs(&write)[0] > 0 => return Err(self.table.duplicate_key(rows, row)),
                deletion => *is_claimed = deletion.is_none(),
            }
        }
        Ok(filter_record_batch(rows, &is_claimed.into())?)
    }
}

/// Joins each run of small batches, as a driver's many single rows make. The order within each table is kept.
pub fn coalesced(mut writes: Writes) -> Result<Writes> {
    writes.sort_by_key(|(table, _)| table.id);
    let mut joined = Vec::new();
    for run in writes.chunk_by(|a, b| a.0.id == b.0.id) {
        let batches = coalesced_batches(&Vec::from_iter(run.iter().map(|(_, batch)| batch.clone())))?;
        joined.extend(std::iter::repeat(run[0].0.clone()).zip(batches));
    }
    Ok(joined)
}

fn coalesced_batches(batches: &[RecordBatch]) -> Result<Vec<RecordBatch>> {
    const SMALL_ROWS: usize = 256;
    let runs = batches.chunk_by(|a, b| a.num_rows().max(b.num_rows()) < SMALL_ROWS);
    let joined = |run: &[RecordBatch]| match run {
        [single] => Ok(single.clone()),
        _ => Ok(concat_batches(run[0].schema_ref(), run)?),
    };
    runs.flat_map(|run| run.chunks(SMALL_ROWS)).map(joined).collect()
}
