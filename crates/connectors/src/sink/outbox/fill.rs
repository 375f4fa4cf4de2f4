//! Copies a relation's changes to its sink's outbox while the sink is behind, and deletes them once they are delivered.
//!
//! An outbox has one writer, which fences the last as a source's does. The sink's hold moves only past times that have
//! committed here. So whatever fails, each change is in the outbox or in the history.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use futures::TryStreamExt;
use lz4_flex::frame::FrameEncoder;
use node::{Node, Position, PositionWriter, Start, Time};
use sql::{Connector, DIFF, Error, Result, Role, Scan, System};

use super::{EXTENT_NUMBER, Extent, Feed, Outbox, Piece, gone};
use crate::options::Options;
use crate::sink::{Columns, NOT_UNIQUE, OWED, checked_key, skips_snapshot};
use crate::statements::position_name;

const REVIEW_SPACING: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_secs(3);
/// After rows that no sink could deliver. Each attempt copies their whole time.
const BAD_ROWS_PAUSE: Duration = Duration::from_secs(60);
/// A sink that keeps up commits at least once a second.
const MAX_USUAL_LAG_MS: u64 = 2_500;
/// History that takes less than one part in this many of a node's memory is cheaper to hold than to copy,
const LIGHT_HISTORY_SHARE: u64 = 256;
/// up to this size.
const MAX_LIGHT_HISTORY_BYTES: u64 = 32 << 20;
/// A first snapshot is copied only once the history takes so many times its size.
const HISTORY_A_COPIED_BYTE: u64 = 4;
/// A piece is written once it has this size, before compression, or this age.
const PIECE_BYTES: usize = 512 << 10;
const PIECE_AGE: Duration = Duration::from_millis(250);
/// The most that one tick deletes.
const TRIMMED_PIECES: i64 = 32;
/// A deletion logs the rows that it retracts, for which a full disk has little room.
const TRIMMED_PIECES_WHEN_FULL: i64 = 2;

/// Runs on the sink's node, also while the sink is paused.
pub async fn keep(node: Node, sink: u64) {
    loop {
        let Err(error) = try_to_keep(&node, sink).await;
        tracing::debug!(%error, "a sink's outbox can't be written for now, so history is held");
        tokio::time::sleep(if [NOT_UNIQUE, OWED].contains(&error.sqlstate) { BAD_ROWS_PAUSE } else { RETRY_PAUSE })
            .await;
    }
}

async fn try_to_keep(node: &Node, sink: u64) -> Result<Infallible> {
    if Outbox::find(node, &*node.catalog().await?, sink).is_none() {
        while heavy_feed(node, sink).await.is_none() {
            host::next_beat(REVIEW_SPACING).await;
        }
    }
    let mut filler = Filler::open(node, sink).await?;
    // Otherwise attempts that fail within a time would each leave their pieces behind.
    while filler.trim().await? {}
    loop {
        if let Some(feed) = heavy_feed(node, sink).await {
            filler.fill(&feed).await?;
        }
        if !filler.trim().await? {
            host::next_beat(REVIEW_SPACING).await;
        }
    }
}

/// Whether the sink would be better served by an outbox. One that merges catches up by skipping times, unless it is down.
fn is_behind(node: &Node, sink: u64) -> bool {
    let catalog = node.known_catalog();
    let (Some(connector), Some(position)) = (catalog.connector_by_id(sink), node.sink_position(sink)) else {
        return false;
    };
    let is_down = connector.is_paused || node.tasks().is_failing(sink, 0);
    let merges = || {
        connector.system == System::Postgres
            || Options::readable(&connector.options, &catalog).and_then(|it| it.flag("merge")) == Ok(true)
    };
    node.known_time().0.saturating_sub(position.0) > MAX_USUAL_LAG_MS
        && (is_down || !needs_first_snapshot(node, sink, position) && !merges())
}

/// Whether a sink at `position` may yet have to deliver its relation as that was at the sink's creation.
fn needs_first_snapshot(node: &Node, sink: u64, position: Time) -> bool {
    let catalog = node.known_catalog();
    let skips_it =
        |sink: &Connector| Options::readable(&sink.options, &catalog).and_then(|it| skips_snapshot(&it)) == Ok(true);
    catalog
        .connector_by_id(sink)
        .is_some_and(|it| it.system == System::Kafka && it.created == Some(position) && !skips_it(it))
}

/// It asks every node.
async fn live_bytes(node: &Node, scan: &Scan) -> u64 {
    let (status, id) = (node.status().await, scan.arrangement().to_string());
    let parts = status.nodes.iter().flat_map(|node| &node.workers).flat_map(|worker| &worker.arrangements);
    parts.filter(|part| part.id == id).map(|part| part.live_bytes).sum()
}

/// What to copy, if the sink is behind and holds much history. It has every time, since the sink may resume from any.
async fn heavy_feed(node: &Node, sink: u64) -> Option<Feed> {
    let catalog = node.known_catalog();
    let connector = catalog.connector_by_id(sink).filter(|_| is_behind(node, sink))?;
    let Role::Sink { from } = connector.role else { return None };
    let columns = Columns::of(connector, catalog.current(from)?).ok()?;
    let options = Options::readable(&connector.options, &catalog).ok()?;
    let checked_key = checked_key(connector.system, &options, &columns).ok()?;
    let scan = columns.scan;
    let history_bytes = node.history_bytes(&scan, node.sink_hold(sink)?).await;
    let is_heavy = history_bytes > MAX_LIGHT_HISTORY_BYTES.min(node.memory().limit_bytes() / LIGHT_HISTORY_SHARE);
    if is_heavy
        && needs_first_snapshot(node, sink, node.sink_hold(sink)?)
        && history_bytes < HISTORY_A_COPIED_BYTE * live_bytes(node, &scan).await
    {
        tokio::time::sleep(RETRY_PAUSE).await;
        return None;
    }
    is_heavy.then(|| Feed { node: node.clone(), sink, scan, merge: false, checked_key })
}

/// After any error it must be dropped.
struct Filler {
    outbox: Outbox,
    sink: u64,
    /// Its positions count the writes.
    writer: PositionWriter,
    writes: u64,
    /// As the writes so far leave it.
    extent: Extent,
    /// Each write that has yet to commit, with the last time that the outbox then has.
    in_flight: VecDeque<(u64, Time)>,
    /// The first piece is known to be needed until this time has been delivered.
    needed_until: Time,
}

impl Filler {
    async fn open(node: &Node, sink: u64) -> Result<Self> {
        let outbox = Outbox::find_or_create(node, sink).await?;
        let table = outbox.table.id;
        let exists = Arc::new(move |catalog: &sql::Catalog| catalog.by_id(table).map(drop).ok_or_else(gone));
        let writer = node.position_writer(&position_name(sink, 0), exists).await?;
        let writes = writer.committed().map_or(0, |(position, _)| position.offset);
        let extent = outbox.extent().await?;
        node.advance_sink_hold(sink, extent.through);
        Ok(Self { outbox, sink, writer, writes, extent, in_flight: VecDeque::new(), needed_until: Time::MIN })
    }

    fn delivered(&self) -> Result<Time> {
        let node = &self.outbox.node;
        let position = node.sink_position(self.sink).filter(|time| *time != node::RELEASED).ok_or_else(gone)?;
        Ok(Time(position.0 - u64::from(needs_first_snapshot(node, self.sink, position))))
    }

    /// Ends once the sink has caught up, or its relation is quiet.
    async fn fill(&mut self, feed: &Feed) -> Result<()> {
        self.skip_if_delivered()?;
        let (last, next) = (self.extent.through, Time(self.extent.through.0 + 1));
        let is_snapshot = needs_first_snapshot(&feed.node, self.sink, next);
        let mut changes = feed.subscribe(if is_snapshot { Start::SnapshotAt(next) } else { Start::After(last) });
        let mut unwritten = Vec::new();
        // The sizes of the pieces that have a part of the present time.
        let mut unfinished = Vec::new();
        let mut is_within_time = is_snapshot;
        let mut last_review = Instant::now();
        while let Some(change) = changes.try_next().await? {
            self.note_commits()?;
            if change.rows.num_rows() > 0 || is_within_time {
                Piece::encode(&change, &mut unwritten)?;
            }
            is_within_time = !change.complete;
            let is_due = change.complete && last_review.elapsed() >= PIECE_AGE;
            let is_quiet = unwritten.is_empty();
            if is_due || unwritten.len() >= PIECE_BYTES || change.complete && !unfinished.is_empty() {
                let number = self.extent.pieces.end + unfinished.len() as i64;
                let piece = (!is_quiet).then(|| compressed(number, change.time, &unwritten)).transpose()?;
                unwritten = Vec::new();
                unfinished.extend(piece.iter().map(|piece| piece.bytes.len() as u64));
                let end = self.extent.pieces.end + unfinished.len() as i64;
                self.extent.stored.end = self.extent.stored.end.max(end);
                if change.complete {
                    self.extent.pieces.end = end;
                    self.extent.through = change.time;
                    self.extent.size_bytes += unfinished.drain(..).sum::<u64>();
                }
                self.write(piece, 0..0).await?;
            }
            if is_due {
                if is_quiet || !is_behind(&feed.node, self.sink) {
                    break;
                }
                self.trim_front().await?;
                last_review = Instant::now();
            }
        }
        drop(changes);
        self.flush().await
    }

    /// If the sink needs none of it, lets it begin again at the sink's position.
    fn skip_if_delivered(&mut self) -> Result<()> {
        let delivered = self.delivered()?;
        if delivered >= self.extent.through {
            let stored = self.extent.stored.clone();
            self.extent =
                Extent { pieces: stored.end..stored.end, after: delivered, through: delivered, size_bytes: 0, stored };
        }
        Ok(())
    }

    /// Deletes some of what is not needed, and says whether there was any.
    async fn trim(&mut self) -> Result<bool> {
        self.note_commits()?;
        self.skip_if_delivered()?;
        self.trim_front().await
    }

    /// The same, while times are being added.
    async fn trim_front(&mut self) -> Result<bool> {
        let delivered = self.delivered()?;
        let most = if self.outbox.node.has_room_for_inserts() { TRIMMED_PIECES } else { TRIMMED_PIECES_WHEN_FULL };
        let Extent { pieces, stored, after, size_bytes, .. } = &mut self.extent;
        let candidates = pieces.start..pieces.end.min(stored.start + most);
        if delivered >= self.needed_until && !candidates.is_empty() {
            // Otherwise a piece that an earlier writer left unfinished could be read in place of ours.
            self.writer.flush().await?;
            for piece in self.outbox.read(candidates).await? {
                self.needed_until = piece.last_time;
                if piece.number != pieces.start || piece.last_time > delivered {
                    break;
                }
                pieces.start += 1;
                *after = piece.last_time;
                *size_bytes = size_bytes.saturating_sub(piece.bytes.len() as u64);
            }
        }
        let deleted = stored.start..pieces.start.min(stored.start + most);
        if deleted.is_empty() {
            return Ok(false);
        }
        stored.start = deleted.end;
        self.write(None, deleted).await?;
        self.flush().await.map(|()| true)
    }

    /// Queues a write, with the extent.
    async fn write(&mut self, piece: Option<Piece>, deleted: Range<i64>) -> Result<()> {
        let bytes = serde_json::to_vec(&self.extent).map_err(Error::internal)?;
        let extent = Piece { number: EXTENT_NUMBER, last_time: self.extent.through, bytes };
        let is_deletion = piece.is_none() && !deleted.is_empty();
        let deletions = deleted.map(|number| (Piece { number, last_time: Time::MIN, bytes: Vec::new() }, -1));
        let rows = Vec::from_iter(piece.into_iter().chain([extent]).map(|row| (row, 1)).chain(deletions));
        let numbers = |of: fn(&(Piece, i64)) -> i64| Arc::new(Int64Array::from_iter_values(rows.iter().map(of)));
        let columns: [(&str, ArrayRef); 4] = [
            ("number", numbers(|(row, _)| row.number)),
            ("last_time", numbers(|(row, _)| row.last_time.0.cast_signed())),
            ("bytes", Arc::new(BinaryArray::from_iter_values(rows.iter().map(|(row, _)| &row.bytes)))),
            (DIFF, numbers(|(_, diff)| *diff)),
        ];
        let table = self.outbox.table.clone();
        let signed = table.check(&RecordBatch::try_from_iter(columns)?)?;
        self.writes += 1;
        let (position, batches) = (Position { offset: self.writes, ..Position::default() }, [(table, signed)]);
        if is_deletion {
            self.writer.send_deletion(position, &batches).await?;
        } else {
            self.writer.send(position, &batches).await?;
        }
        self.in_flight.push_back((self.writes, self.extent.through));
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        self.writer.flush().await?;
        self.note_commits()
    }

    fn note_commits(&mut self) -> Result<()> {
        self.writer.take_answers()?;
        let committed = self.writer.committed().map_or(0, |(position, _)| position.offset);
        while let Some((_, through)) = self.in_flight.pop_front_if(|(write, _)| *write <= committed) {
            self.outbox.node.advance_sink_hold(self.sink, through);
        }
        Ok(())
    }
}

fn compressed(number: i64, last_time: Time, changes: &[u8]) -> Result<Piece> {
    let mut encoder = FrameEncoder::new(Vec::new());
    node::in_place(changes.len(), || encoder.write_all(changes)).map_err(Error::internal)?;
    Ok(Piece { number, last_time, bytes: encoder.finish().map_err(Error::internal)? })
}
