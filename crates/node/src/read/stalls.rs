//! Tells a subscriber that reads slowly from one that has stopped, and frees what the second keeps.
//!
//! Changes are handed over in small pieces, so even a slow subscriber comes back for more well within its lease. One that
//! stops keeps one piece. The rest of what was fetched for it stays here, where it can be dropped.

use std::sync::{Arc, Weak};
use std::task::{Poll, ready};
use std::time::Duration;

use arrow::array::{RecordBatch, UInt64Array};
use arrow::compute::take_record_batch;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use sql::{Error, Result};
use tokio::time::Instant;

use super::Change;
use super::holds::SHORT_LEASE;
use super::owner::STEP_BYTES;
use crate::errors::OUT_OF_RANGE;
use crate::memory::Mark;

const WATCH_SPACING: Duration = Duration::from_secs(1);

type Changes = BoxStream<'static, Result<Change>>;

struct Watched {
    /// `None` once they have been dropped.
    changes: Option<Changes>,
    /// When the subscriber took part of what was fetched, unless it has come back for more.
    away_since: Option<Instant>,
}

/// `rows` in batches of about a step's size. They are copies, since a slice would keep all of a round's rows alive.
pub fn pieces(rows: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    let is_small = rows.get_array_memory_size() <= STEP_BYTES;
    let mut piece_rows = rows.num_rows().max(1);
    if !is_small {
        let columns = rows.columns().iter();
        let bytes: usize = columns.filter_map(|column| column.to_data().get_slice_memory_size().ok()).sum();
        piece_rows = piece_rows.div_ceil(bytes.div_ceil(STEP_BYTES).max(1));
    }
    (0..rows.num_rows()).step_by(piece_rows).map(move |first| {
        if is_small {
            return Ok(rows.clone());
        }
        let end = rows.num_rows().min(first + piece_rows);
        Ok(take_record_batch(&rows, &UInt64Array::from_iter_values(first as u64..end as u64))?)
    })
}

/// Whether a subscriber must lose the rest of a time. Small writes go on while subscribers fill a node, so the `lease`
/// stays long, and a crowd that stalls within it would have the node refuse connections and queries.
pub fn must_give_way(stall: Duration, lease: Duration, is_past: impl Fn(Mark) -> bool) -> bool {
    stall >= lease && is_past(Mark::Spill) || stall >= SHORT_LEASE && is_past(Mark::Inserts)
}

/// `changes`, which are dropped and end in an error if their subscriber's stall, while rows wait for it, `is_too_long`.
pub fn unless_stalled(changes: Changes, is_too_long: impl Fn(Duration) -> bool + Send + 'static) -> Changes {
    let watched = Arc::new(Mutex::new(Watched { changes: Some(changes), away_since: None }));
    // Most subscribers get each time in one piece, and need no watching.
    let mut unstarted = Some(watch(Arc::downgrade(&watched), is_too_long));
    let changes = stream::poll_fn(move |context| {
        let mut watched = watched.lock();
        watched.away_since = None;
        let Some(changes) = &mut watched.changes else {
            watched.changes = Some(stream::empty().boxed());
            return Poll::Ready(Some(Err(let_go())));
        };
        let change = ready!(changes.poll_next_unpin(context));
        if matches!(change, Some(Ok(Change { has_more: true, .. }))) {
            watched.away_since = Some(Instant::now());
            drop(unstarted.take().map(tokio::spawn));
        }
        Poll::Ready(change)
    });
    changes.boxed()
}

async fn watch(watched: Weak<Mutex<Watched>>, is_too_long: impl Fn(Duration) -> bool) {
    loop {
        tokio::time::sleep(WATCH_SPACING).await;
        let Some(watched) = watched.upgrade() else { return };
        let Some(mut watched) = watched.try_lock() else { continue };
        if watched.away_since.is_some_and(|since| is_too_long(since.elapsed())) {
            watched.changes = None;
            return;
        }
    }
}

fn let_go() -> Error {
    Error::new(OUT_OF_RANGE, "the subscription was not read for a long while, and its node needed the memory")
        .with_hint("Resume after the last complete time, or start again from a snapshot.")
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, AsArray, Int64Array};
    use arrow::datatypes::Int64Type;
    use repr::Time;

    use super::*;

    fn numbers(count: i64) -> RecordBatch {
        RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from_iter_values(0..count)) as ArrayRef)]).unwrap()
    }

    #[test]
    fn any_part_of_a_large_answer_is_handed_over_in_pieces_that_keep_little_alive() {
        for (first, count) in [(0, 1_000_000), (777, 3), (5, 200_001)] {
            let pieces = Vec::from_iter(pieces(numbers(1_000_000).slice(first, count)).map(Result::unwrap));
            assert!(pieces.iter().all(|piece| piece.get_array_memory_size() < 2 * STEP_BYTES));
            let found = pieces.iter().flat_map(|piece| piece.column(0).as_primitive::<Int64Type>().values().to_vec());
            assert!(found.eq((first as i64..).take(count)));
        }
    }

    #[test]
    fn a_stalled_subscriber_gives_way_soon_on_a_node_that_is_about_to_refuse_queries() {
        let gives_way = |stall_s, percent| {
            must_give_way(Duration::from_secs(stall_s), Duration::from_secs(20), |mark| percent > mark as u64)
        };
        assert!(gives_way(4, 80) && gives_way(21, 60));
        assert!(!gives_way(2, 80) && !gives_way(19, 70) && !gives_way(600, 50));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_long_stall_within_a_time_frees_its_rows_and_ends_the_subscription() {
        let rows = numbers(1);
        let change = |complete: bool| {
            Ok(Change { time: Time(1), complete, rows: rows.clone(), has_more: !complete, has_two_types: false })
        };
        let changes = stream::iter([false, true, false, true].map(change)).boxed();
        let mut changes = unless_stalled(changes, |stall| stall >= Duration::from_secs(3));
        for stall_s in [2, 60, 5] {
            changes.next().await.unwrap().unwrap();
            tokio::time::sleep(Duration::from_secs(stall_s)).await;
        }
        assert_eq!(Arc::strong_count(rows.column(0)), 1);
        assert_eq!(changes.next().await.unwrap().unwrap_err().sqlstate, OUT_OF_RANGE);
        assert!(changes.next().await.is_none());
    }
}
