//! Collects one table's rows as PostgreSQL prints them, and makes signed batches of them.
//!
//! An update leaves out the large values that it has not changed. Each such *gap* is filled from the last version of its row:
//! the one earlier in the same batch, or else the one that our table has.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, Int64Array, RecordBatch, StringArray, UInt32Array};
use arrow::compute::{concat_batches, interleave, take_record_batch};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use node::{Reading, Time};
use sql::{DIFF, Error, Identity, Relation, Result, Scan, Source, SqlState, SqlType};

/// What a value takes besides its text.
const VALUE_BYTES: usize = 4;
/// Every owner is sent all the keys of a scan.
const MAX_KEYS_A_SCAN: usize = 10_000;

pub struct Rows {
    table: Arc<Relation>,
    columns: Vec<BinaryBuilder>,
    /// PostgreSQL pads a `CHAR(n)` with blanks, and we don't.
    is_padded: Vec<bool>,
    diffs: Vec<i64>,
    gaps: Vec<Gap>,
    size_bytes: usize,
}

pub struct Gap {
    row: usize,
    column: usize,
    /// A row with the key that this one had before the update: itself, or the deletion just before it.
    former: usize,
}

impl Rows {
    pub fn new(table: &Arc<Relation>) -> Self {
        let fields = table.schema.fields();
        Self {
            table: table.clone(),
            columns: fields.iter().map(|_| BinaryBuilder::with_capacity(0, 0)).collect(),
            is_padded: fields.iter().map(|field| SqlType::of_field(field) == SqlType::Char).collect(),
            diffs: Vec::new(),
            gaps: Vec::new(),
            size_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.diffs.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Each column of a row gets this or a gap, once.
    pub fn push(&mut self, column: usize, text: Option<&[u8]>) {
        let mut text = text;
        if self.is_padded[column] {
            text = text.map(|text| &text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)]);
        }
        self.size_bytes += VALUE_BYTES + text.map_or(0, <[u8]>::len);
        self.columns[column].append_option(text);
    }

    /// `has_moved` says that the row before this one deletes its former key.
    pub fn push_gap(&mut self, column: usize, has_moved: bool) {
        let row = self.len();
        self.gaps.push(Gap { row, column, former: row - usize::from(has_moved) });
        // Its size is not known yet, but a smaller value would have been sent.
        self.size_bytes += 2 << 10;
        self.push(column, None);
    }

    pub fn end_row(&mut self, diff: i64) {
        self.diffs.push(diff);
        self.size_bytes += size_of::<i64>();
    }

    /// Adds a line of `COPY`'s text format.
    pub fn push_copied(&mut self, line: &[u8]) -> Result<()> {
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        let has_escapes = memchr::memchr(b'\\', line).is_some();
        let mut ends = memchr::memchr_iter(b'\t', line).chain([line.len()]);
        let mut start = 0;
        for column in 0..self.columns.len() {
            let too_few = || Error::new(SqlState::PROTOCOL_VIOLATION, "PostgreSQL has sent a row with too few columns");
            let end = ends.next().ok_or_else(too_few)?;
            match &line[start..end] {
                b"\\N" => self.push(column, None),
                text if has_escapes && text.contains(&b'\\') => self.push(column, Some(&unescaped(text))),
                text => self.push(column, Some(text)),
            }
            start = end + 1;
        }
        self.end_row(1);
        Ok(())
    }

    /// Takes the rows so far, with NULL in their gaps. Fails if our types can't hold one of their values.
    pub fn take(&mut self) -> Result<(RecordBatch, Vec<Gap>)> {
        let Self { table, mut columns, diffs, gaps, .. } = std::mem::replace(self, Self::new(&self.table));
        let mut named = Vec::<(&str, ArrayRef)>::new();
        for (field, column) in table.schema.fields().iter().zip(&mut columns) {
            named.push((field.name(), Arc::new(StringArray::try_from_binary(column.finish())?)));
        }
        named.push((DIFF, Arc::new(Int64Array::from(diffs))));
        Ok((table.assign(&RecordBatch::try_from_iter(named)?, None)?, gaps))
    }
}

fn unescaped(text: &[u8]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(text.len());
    let mut bytes = text.iter().copied();
    while let Some(byte) = bytes.next() {
        plain.push(match if byte == b'\\' { bytes.next() } else { None } {
            None => byte,
            Some(b'b') => 8,
            Some(b't') => b'\t',
            Some(b'n') => b'\n',
            Some(b'v') => 11,
            Some(b'f') => 12,
            Some(b'r') => b'\r',
            Some(other) => other,
        });
    }
    plain
}

/// `signed` with its `gaps` filled. `before` has all that came before it. Gives `None` if a row to fill from is missing,
/// unless the new version has expired, which then becomes a deletion.
pub async fn fill(
    table: &Arc<Relation>,
    signed: &RecordBatch,
    gaps: &[Gap],
    before: &Reading,
) -> Result<Option<RecordBatch>> {
    let identity = Identity::new(table)?;
    let keys = identity.of(signed)?;
    let earlier = earlier_versions(signed, &keys, gaps);
    let mut wanted = HashMap::new();
    for (gap, _) in gaps.iter().zip(&earlier).filter(|(_, earlier)| earlier.is_none()) {
        wanted.insert(keys.row(gap.former), gap.former as u32);
    }
    let mut stored = Vec::new();
    for rows in Vec::from_iter(wanted.into_values()).chunks(MAX_KEYS_A_SCAN) {
        let rows = take_record_batch(signed, &UInt32Array::from(rows.to_vec()))?;
        let scan = Scan::of_keys(table, &table.keys_of(&rows))?;
        stored.extend(before.scan(Arc::new(scan)).try_collect::<Vec<_>>().await?);
    }
    let stored = concat_batches(&stored.first().map_or_else(|| signed.schema(), RecordBatch::schema), &stored)?;
    let stored_keys = identity.of(&stored)?;
    let stored_rows: HashMap<_, _> = stored_keys.iter().zip(0..).collect();

    // For each column with gaps, where each row's value is: in `signed`, or in `stored`.
    let mut origins = HashMap::<usize, Vec<(usize, usize)>>::new();
    // The gaps that stay, as rows and columns.
    let mut unfilled = HashSet::new();
    for (gap, earlier) in gaps.iter().zip(earlier) {
        let origin = origins.entry(gap.column).or_insert_with(|| (0..signed.num_rows()).map(|row| (0, row)).collect());
        origin[gap.row] = match (earlier, stored_rows.get(&keys.row(gap.former))) {
            (Some(earlier), _) if !unfilled.contains(&(earlier, gap.column)) => origin[earlier],
            (None, Some(&row)) => (1, row),
            _ => {
                unfilled.insert((gap.row, gap.column));
                continue;
            }
        };
    }
    let mut columns = signed.columns().to_vec();
    for (column, origin) in origins {
        let from: [&dyn Array; 2] = [signed.column(column), stored.column(column)];
        columns[column] = interleave(&from, &origin)?;
    }
    let filled = RecordBatch::try_new(signed.schema(), columns)?;
    if unfilled.is_empty() { Ok(Some(filled)) } else { delete_expired(table, &filled, &unfilled, before.time()) }
}

/// Makes deletions of the rows with `unfilled` gaps, if all of them have expired by `time` whatever those held.
fn delete_expired(
    table: &Relation,
    signed: &RecordBatch,
    unfilled: &HashSet<(usize, usize)>,
    time: Time,
) -> Result<Option<RecordBatch>> {
    let Some(expiry) = &table.expiry else { return Ok(None) };
    if unfilled.iter().any(|&(_, column)| expiry.uses(column)) {
        return Ok(None);
    }
    let rows = UInt32Array::from_iter_values(unfilled.iter().map(|&(row, _)| row as u32));
    if !expiry.has_passed_for_all(&take_record_batch(signed, &rows)?, time)? {
        return Ok(None);
    }
    let (diffs, values) = signed.columns().split_last().expect("a signed batch has counts");
    let mut diffs = diffs.as_primitive::<Int64Type>().values().to_vec();
    unfilled.iter().for_each(|&(row, _)| diffs[row] = -1);
    Ok(Some(RecordBatch::try_new(signed.schema(), [values, &[Arc::new(Int64Array::from(diffs))]].concat())?))
}

/// For each gap, the last row before it that was written under its former key.
fn earlier_versions(signed: &RecordBatch, keys: &arrow::row::Rows, gaps: &[Gap]) -> Vec<Option<usize>> {
    let diffs = signed.column(signed.num_columns() - 1).as_primitive::<Int64Type>().values();
    let mut last_written = HashMap::new();
    let mut seen = 0;
    let earlier = |gap: &Gap| {
        last_written.extend((seen..gap.row).filter(|&row| diffs[row] > 0).map(|row| (keys.row(row), row)));
        seen = gap.row;
        last_written.get(&keys.row(gap.former)).copied()
    };
    gaps.iter().map(earlier).collect()
}
