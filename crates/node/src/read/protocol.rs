//! What a reader's node asks of the owners, and what they answer.

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use dataflow::{HotKeys, Piece, Reader};
use exchange::Streaming;
use repr::{ArrangementId, Generation, HashRange, HashRanges, Time};
use serde::{Deserialize, Serialize};
use sql::{Error, Result, Scan};
use trace::{Column, Read, Schema};

use crate::errors::from_trace;
use crate::write::saved::Saved;

pub const FETCH: Streaming<Fetch, Result<Option<Rows>>> = Streaming::new("node.fetch");
/// The same of a node that passes it on to the owners.
pub const RELAY: Streaming<Fetch, Result<Option<Rows>>> = Streaming::new("node.relay");

/// An arrangement's contents at `through`, or its changes since `after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub after: Option<Time>,
    pub through: Time,
    /// See [`Read::sees_staged`].
    pub sees_staged: bool,
}

impl Span {
    pub fn contents(time: Time) -> Self {
        Self { after: None, through: time, sees_staged: false }
    }

    pub fn changes(after: Time, through: Time) -> Self {
        Self { after: Some(after), through, sees_staged: false }
    }

    /// Whether it is read to roll back a staged write. That is no statement: it takes a few steps' memory, whatever they have.
    pub fn is_for_rollback(self) -> bool {
        self.sees_staged && self.after.is_some()
    }

    /// The oldest time that must still be readable.
    pub fn oldest(self) -> Time {
        self.after.unwrap_or(self.through)
    }

    /// Changes are added up, unless `scan` wants their times.
    pub fn read(self, scan: &Scan) -> Read {
        let read = match self.after {
            Some(after) if scan.has_times() => Read::changes(after, self.through),
            Some(after) => Read::net_changes(after, self.through),
            None => Read::contents(self.through),
        };
        Read { sees_staged: self.sees_staged, ..read }
    }
}

/// The splits during `span` of the keys whose homes are among `homes`, as each of `readers` has them.
///
/// A view that is built again may spread other keys than before, and its owners may be asked on either side of that. So
/// their parts add up to the view only if all of them give the same here.
pub fn hot_keys(readers: &[(Reader, HashRanges)], span: Span, homes: &HashRanges) -> impl Iterator<Item = HotKeys> {
    readers.iter().map(move |(reader, _)| reader.hot_keys(span.oldest(), span.through).among(homes))
}

/// The key hashes of the keys that `scan` can find in an arrangement of `schema`.
pub fn homes(schema: &Schema, scan: &Scan) -> Result<HashRanges> {
    let Some(keys) = scan.keys() else { return Ok(HashRanges::all()) };
    let key_hashes = schema.key_hashes(keys, keys.first().map_or(1, |key| key.len())).map_err(from_trace)?;
    Ok(key_hashes.into_iter().map(|key_hash| HashRange::new(key_hash, key_hash)).collect())
}

/// An arrangement, as the asker knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subject {
    /// Whoever answers must have come at least this far.
    pub generation: Generation,
    pub catalog_version: u64,
    pub arrangement: ArrangementId,
    /// The relation's name, for errors.
    pub name: String,
}

/// Answered by a stream. An item without rows only says that the owner is alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub subject: Subject,
    /// What the asker believes the other node to own.
    pub key_hashes: HashRanges,
    pub span: Span,
    /// The span's ticks, if the changes of a view of the clock are wanted with their times. See [`Reader::at_ticks`].
    pub ticks: Vec<Time>,
    pub want: Want,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Want {
    /// Only that the arrangement is complete, and has not failed.
    Complete,
    /// That, and that it has no error rows.
    NoErrors,
    /// The rows of an encoded scan, provided that these are the hot ones among its keys. If not, which are.
    /// They are of these spines, and come as [`Rows::Counted`] where that can be done.
    Scan(Bytes, HotKeys, Pass, Spines),
    /// A producer's saved batches.
    Saved(String),
    /// The time of the last tick.
    Tick,
    /// The time of each tick in the span.
    Ticks,
    /// The last number of every producer.
    LastNumbers,
    /// One of the rows that make it fail, if one can be named.
    FailingRow,
    /// As [`Self::NoErrors`], at every time of the span.
    NeverErrors,
}

/// Which of an arrangement's rows are wanted. Those of one spine are given in batch order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spines {
    Both,
    Home,
    Spread,
}

impl Spines {
    pub fn of(piece: Piece) -> Self {
        if let Piece::Home(_) = piece { Self::Home } else { Self::Spread }
    }

    pub fn include(self, other: Self) -> bool {
        self == Self::Both || self == other
    }
}

/// Where some rows of a piece end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub rows: u64,
    /// The [`row_hash`] of the last.
    pub last_row: u64,
}

pub type Places = BTreeMap<Piece, Place>;

impl Place {
    /// Goes on over the rows that end at `next`.
    pub fn pass(&mut self, next: Place) {
        *self = Place { rows: self.rows + next.rows, ..next };
    }
}

/// Of all that a row holds in types that can be stored, with its time and its count.
pub fn row_hash(rows: &RecordBatch, row: usize) -> Result<u64> {
    let columns = rows.columns().iter().filter(|column| Column::supports(column.data_type()));
    let columns = Vec::from_iter(columns.map(|column| column.slice(row, 1)));
    Ok(trace::hash_rows(&columns, 1).map_err(from_trace)?[0])
}

/// How an owner goes through its rows for a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pass {
    Own,
    /// Together with other scans if it can, though the first row then comes late.
    Shared,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Rows {
    Scanned(Packed),
    HotKeys(HotKeys),
    Saved(Vec<Saved>),
    Tick(Time),
    Ticks(Vec<Time>),
    LastNumbers(Vec<(String, u64)>),
    FailingRow(Option<dataflow::FailingRow>),
    /// Scanned rows, after which another owner could go on. See [`super::parts`].
    Counted(Packed, Places),
}

/// A record batch as bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packed(Bytes);

/// More than Arrow's stream adds to a column of a few rows.
const FRAMING_BYTES: usize = 512;

impl Packed {
    /// `batches` have one schema, and there is at least one.
    pub fn of(batches: &[RecordBatch]) -> Result<Self> {
        let rows = arrow::compute::concat_batches(batches[0].schema_ref(), batches)?;
        // A buffer that grew would end twice as large as a huge row.
        let bytes = rows.columns().iter().map(|it| it.to_data().get_slice_memory_size().unwrap_or(0) + FRAMING_BYTES);
        let mut writer = StreamWriter::try_new(Vec::with_capacity(bytes.sum()), rows.schema_ref())?;
        writer.write(&rows)?;
        Ok(Self(writer.into_inner()?.into()))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    /// Without its first `count` rows.
    pub fn skip(self, count: usize) -> Result<Option<Self>> {
        if count == 0 {
            return Ok(Some(self));
        }
        let rows = self.unpack()?;
        (count < rows.num_rows()).then(|| Self::of(&[rows.slice(count, rows.num_rows() - count)])).transpose()
    }

    pub fn unpack(self) -> Result<RecordBatch> {
        let rows = StreamDecoder::new().decode(&mut Buffer::from(self.0))?;
        rows.ok_or_else(|| Error::internal("a peer's answer holds no rows"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Fetch>("fetch").of::<Result<Option<Rows>>>("rows").assert_unchanged("reads");
    }
}
