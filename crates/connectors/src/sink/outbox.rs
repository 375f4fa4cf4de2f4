//! A sink's outbox: a hidden table with the changes that its destination has yet to take.
//!
//! To hold a relation's history is to hold that of all its inputs, which slows their writes and reads. So once that history is
//! heavy, the relation's own changes are [copied](fill) here, and the hold moves past them. They are later [replayed](replay).
//!
//! Each row is a numbered [`Piece`], but for one, which is the [`Extent`]. That commits with the pieces, and says which times they have.
//! A first snapshot counts as the changes of the time at which its sink was created.

mod fill;
mod replay;

use std::io::{BufRead, Read};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use futures::TryStreamExt;
use lz4_flex::frame::FrameDecoder;
use node::{Change, Node, Time};
use serde::{Deserialize, Serialize};
use sql::{Altered, Body, Catalog, Error, OUTBOX_PREFIX, QualifiedName, Relation, Result, Scan, SearchPath, Source};

pub use self::fill::keep;
pub use self::replay::Feed;
use crate::statements::{erase_positions, parse_change};

const DEFINITION: &str = "CREATE TABLE pg_temp.outbox (number BIGINT PRIMARY KEY, last_time BIGINT, bytes BYTEA)";
const EXTENT_NUMBER: i64 = -1;

/// What an outbox has.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Extent {
    /// These have every change later than `after` and up to `through`, in order, and no later one. They never change.
    pieces: Range<i64>,
    after: Time,
    through: Time,
    /// Of those pieces.
    size_bytes: u64,
    /// Also has those before them that are yet to be deleted, and those after them that have only a part of a time.
    stored: Range<i64>,
}

/// Some changes, compressed. A time may begin in one piece and end in another.
struct Piece {
    number: i64,
    last_time: Time,
    bytes: Vec<u8>,
}

impl Piece {
    /// Adds `change` to the bytes of a piece, before they are compressed.
    fn encode(change: &Change, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.push(u8::from(change.complete) | u8::from(change.has_two_types) << 1);
        bytes.extend(change.time.0.to_le_bytes());
        let mut writer = StreamWriter::try_new(bytes, change.rows.schema_ref())?;
        writer.write(&change.rows)?;
        Ok(writer.finish()?)
    }

    fn changes(&self) -> Result<Vec<Change>> {
        let mut bytes = FrameDecoder::new(&self.bytes[..]);
        let mut changes = Vec::new();
        while !bytes.fill_buf().map_err(Error::internal)?.is_empty() {
            let mut head = [0; 9];
            bytes.read_exact(&mut head).map_err(Error::internal)?;
            let [flags, time @ ..] = head;
            let (complete, has_two_types) = (flags & 1 != 0, flags & 2 != 0);
            for rows in StreamReader::try_new(&mut bytes, None)? {
                let time = Time(u64::from_le_bytes(time));
                changes.push(Change { time, complete, rows: rows?, has_more: true, has_two_types });
            }
        }
        Ok(changes)
    }
}

#[derive(Clone)]
struct Outbox {
    node: Node,
    table: Arc<Relation>,
}

fn schema_of(sink: u64) -> String {
    format!("{OUTBOX_PREFIX}{sink:x}")
}

impl Outbox {
    fn find(node: &Node, catalog: &Catalog, sink: u64) -> Option<Self> {
        let schema = schema_of(sink);
        let table = catalog.relations().find(|table| table.qualified.schema == schema)?;
        Some(Self { node: node.clone(), table: table.clone() })
    }

    async fn find_or_create(node: &Node, sink: u64) -> Result<Self> {
        let schema = schema_of(sink);
        let create = |catalog: &Catalog| {
            if Self::find(node, catalog, sink).is_some() {
                return Ok(Altered::nothing());
            }
            let (catalog, id) = catalog.with_object(QualifiedName::new("", &schema), Vec::new(), Body::Schema)?;
            let mut path = SearchPath::DEFAULT;
            path.temporary = Some((id, schema.as_str().into()));
            catalog.alter(&parse_change(DEFINITION)?.within(&sql::Zone::default(), &path))
        };
        node.alter(create).await?;
        Self::find(node, &*node.catalog().await?, sink).ok_or_else(gone)
    }

    async fn extent(&self) -> Result<Extent> {
        let Some(row) = self.read(EXTENT_NUMBER..EXTENT_NUMBER + 1).await?.pop() else { return Ok(Extent::default()) };
        serde_json::from_slice(&row.bytes).map_err(Error::internal)
    }

    /// Those of the rows that it has at the latest time, in order.
    async fn read(&self, numbers: Range<i64>) -> Result<Vec<Piece>> {
        let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(numbers));
        let reading = self.node.read(None).await?;
        let mut found = reading.scan(Arc::new(Scan::of_keys(&self.table, &[keys])?));
        let mut pieces = Vec::new();
        while let Some(rows) = found.try_next().await? {
            let [numbers, times] = [0, 1].map(|column| rows.column(column).as_primitive::<Int64Type>());
            pieces.extend((0..rows.num_rows()).map(|row| Piece {
                number: numbers.value(row),
                last_time: Time(times.value(row).cast_unsigned()),
                bytes: rows.column(2).as_binary::<i32>().value(row).to_vec(),
            }));
        }
        pieces.sort_by_key(|piece| piece.number);
        Ok(pieces)
    }
}

fn gone() -> Error {
    Error::new(node::OUT_OF_RANGE, "the sink's backlog no longer has the changes after its time")
}

/// What the outbox of `sink` has for it, if it has one.
pub async fn size_bytes(node: &Node, sink: u64) -> Result<u64> {
    let Some(outbox) = Outbox::find(node, &node.known_catalog(), sink) else { return Ok(0) };
    Ok(outbox.extent().await?.size_bytes)
}

/// Drops the outboxes of sinks that are gone, or that have given up their backlogs.
pub async fn drop_unneeded(node: &Node) -> Result<()> {
    for (schema, name) in Vec::from_iter(node.known_catalog().schemas()) {
        let sink = name.strip_prefix(OUTBOX_PREFIX).and_then(|id| u64::from_str_radix(id, 16).ok());
        let Some(sink) = sink else { continue };
        if node.known_catalog().connector_by_id(sink).is_none() || node.sink_position(sink) == Some(node::RELEASED) {
            node.alter(|catalog: &Catalog| catalog.drop_ids([schema].into(), true)).await?;
            erase_positions(node, sink, |_| true).await?;
        }
    }
    Ok(())
}
