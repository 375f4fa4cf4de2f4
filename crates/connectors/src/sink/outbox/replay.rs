//! Gives a sink its changes: from its outbox as far as that has them, and then from its relation.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use node::{Change, Node, Start, Subscribe, Time};
use parking_lot::Mutex;
use sql::{Result, Scan, SignedStream};

use super::{Outbox, Piece, gone};
use crate::sink::census;

/// So many pieces are fetched at once.
const READ_PIECES: i64 = 8;
/// A sink that merges gets the net changes of so many pieces as one time.
const MERGED_PIECES: i64 = 512;
/// A subscription that is so far behind the outbox is ended, since it holds history.
const MAX_SUBSCRIPTION_LAG_MS: u64 = 3_000;

type Changes = BoxStream<'static, Result<Change>>;

/// What a sink follows.
#[derive(Clone)]
pub struct Feed {
    pub node: Node,
    pub sink: u64,
    pub scan: Arc<Scan>,
    pub merge: bool,
    /// It fails rather than complete a time at which these columns do not tell all rows apart.
    pub checked_key: Option<Vec<usize>>,
}

impl Feed {
    /// Gives what a subscription would, if all history were held. It holds nothing until it is first asked.
    pub fn changes(&self, mut start: Start) -> Changes {
        let feed = self.clone();
        let changes = async_stream::try_stream! {
            loop {
                let held = || feed.node.sink_hold(feed.sink).unwrap_or(Time::MIN);
                let held_before = held();
                let delivered = match start {
                    Start::After(time) => Some(time),
                    Start::SnapshotAt(created) => Some(Time(created.0 - 1)),
                    Start::Snapshot | Start::Now => None,
                };
                if let Some(time) = delivered {
                    for await change in feed.clone().replay(time) {
                        let change = change?;
                        start = Start::After(change.time);
                        yield change;
                    }
                }
                // A hold that was already past it is not the outbox's doing.
                let is_overtaken = |start, by_ms| {
                    matches!(start, Start::After(time) | Start::SnapshotAt(time) if held_before <= time && time.0 + by_ms < held().0)
                };
                let mut changes = feed.subscribe(start);
                let mut is_between_times = true;
                while !(is_between_times && is_overtaken(start, MAX_SUBSCRIPTION_LAG_MS)) {
                    let Some(change) = changes.next().await else { return };
                    if change.is_err() && is_between_times && is_overtaken(start, 0) {
                        break;
                    }
                    let change = change?;
                    is_between_times = change.complete;
                    start = Start::After(change.time);
                    yield change;
                }
            }
        };
        changes.boxed()
    }

    /// The outbox is filled from this too, so it has only times that have been checked.
    pub(super) fn subscribe(&self, start: Start) -> Changes {
        match self.checked_key.clone() {
            Some(key) => census::checked(self.clone(), key, start),
            None => self.unchecked(start, matches!(start, Start::After(_))),
        }
    }

    /// `has_start` says that the destination has the time of `start`. A sink that merges then needs no other before the latest,
    /// and so passes over those at which a source's table had stopped, or stood still.
    pub fn unchecked(&self, start: Start, has_start: bool) -> Changes {
        let Self { node, scan, merge, .. } = self.clone();
        let changes = async_stream::try_stream! {
            if let Start::SnapshotAt(time) = start && merge && !has_start {
                let catalog = node.catalog().await?;
                let version = catalog.version_back_at(scan.relation(), time).clone();
                catalog.check_existed(std::slice::from_ref(&version), time)?;
                catalog.check_in_step(&[version], false, time)?;
            }
            let named = vec![scan.relation().clone()];
            for await change in node.subscribe(Subscribe { named, scan, merge, contact: None, start }).await? {
                yield change?;
            }
        };
        changes.boxed()
    }

    /// All that the outbox has `after` a time, and all that it gets meanwhile. It ends with a complete time.
    fn replay(self, mut after: Time) -> Changes {
        let changes = async_stream::try_stream! {
            let Some(outbox) = Outbox::find(&self.node, &*self.node.catalog().await?, self.sink) else { return };
            // No earlier piece has a later change.
            let mut first = 0;
            loop {
                let extent = outbox.extent().await?;
                if !(extent.after..extent.through).contains(&after) {
                    return;
                }
                first = extent.pieces.start.max(first);
                let mut span = Span { outbox: outbox.clone(), first, end: extent.pieces.end, after, through: extent.through };
                first = span.end.min(first + MERGED_PIECES);
                if first < span.end {
                    span.through = outbox.read(first..first + 1).await?.pop().ok_or_else(gone)?.last_time;
                }
                if span.through > after {
                    after = span.through;
                    for await change in self.whole_times(span) {
                        yield change?;
                    }
                }
            }
        };
        changes.boxed()
    }

    /// Ends with the span's last time, even if that has no rows.
    fn whole_times(&self, span: Span) -> Changes {
        let Self { node, scan, merge, .. } = self.clone();
        let changes = async_stream::try_stream! {
            let time = span.through;
            let mut changes = if merge { span.net_changes(node) } else { span.changes() };
            let mut has_ended = false;
            while let Some(change) = changes.try_next().await? {
                has_ended = change.complete && change.time == time;
                yield Change { has_more: !has_ended, ..change };
            }
            if !has_ended {
                let rows = RecordBatch::new_empty(scan.schema());
                yield Change { time, complete: true, rows, has_more: false, has_two_types: false };
            }
        };
        changes.boxed()
    }
}

/// The changes in `(after, through]`, which are among the pieces `first..end`.
#[derive(Clone)]
struct Span {
    outbox: Outbox,
    first: i64,
    end: i64,
    after: Time,
    through: Time,
}

impl Span {
    fn changes(&self) -> Changes {
        let span = self.clone();
        let changes = async_stream::try_stream! {
            for first in (span.first..span.end).step_by(READ_PIECES as usize) {
                for piece in span.pieces_from(first).await?.iter().filter(|piece| piece.last_time > span.after) {
                    for change in piece.changes()?.into_iter().filter(|change| change.time > span.after) {
                        if change.time > span.through {
                            return;
                        }
                        yield change;
                    }
                }
            }
        };
        changes.boxed()
    }

    /// Their sum, as an incomplete time. Rows have the types that they had then, and those of each are added up apart.
    fn net_changes(self, node: Node) -> Changes {
        let changes = async_stream::try_stream! {
            let Some(first) = self.changes().try_next().await? else { return };
            // A sum gives no row before it has seen all.
            let schemas = Arc::new(Mutex::new(vec![first.rows.schema()]));
            for index in 0.. {
                let Some(schema) = schemas.lock().get(index).cloned() else { break };
                let (span, seen) = (self.clone(), schemas.clone());
                for await rows in node.consolidate(schema, move || span.rows_of(index, seen.clone())) {
                    let has_two_types = schemas.lock().len() > 1;
                    yield Change { time: self.through, complete: false, rows: rows?, has_more: true, has_two_types };
                }
            }
        };
        changes.boxed()
    }

    /// Those that have the schema at `index`. It adds the others that it meets.
    fn rows_of(&self, index: usize, schemas: Arc<Mutex<Vec<SchemaRef>>>) -> SignedStream {
        let is_wanted = move |rows: &RecordBatch| {
            let mut schemas = schemas.lock();
            if !schemas.contains(rows.schema_ref()) {
                schemas.push(rows.schema());
            }
            std::future::ready(schemas[index] == *rows.schema_ref())
        };
        self.changes().map_ok(|change| change.rows).try_filter(is_wanted).boxed()
    }

    async fn pieces_from(&self, first: i64) -> Result<Vec<Piece>> {
        let end = self.end.min(first + READ_PIECES);
        let pieces = self.outbox.read(first..end).await?;
        if pieces.len() as i64 == end - first {
            return Ok(pieces);
        }
        // Those that had only earlier times may just have been deleted.
        let extent = self.outbox.extent().await?;
        let is_there = |number| pieces.iter().any(|piece| piece.number == number);
        let is_whole = extent.after <= self.after && (first.max(extent.pieces.start)..end).all(is_there);
        if is_whole { Ok(pieces) } else { Err(gone()) }
    }
}
