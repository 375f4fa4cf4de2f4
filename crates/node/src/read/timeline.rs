//! Puts a subscriber's changes in the order of their times, within bounded memory.
//!
//! Owners give changes in the order of their keys, so no time is whole until the last row has come. The rows wait here
//! if they fit. Otherwise they are only weighed, and fetched again in spans that either fit or have a single time, which
//! needs no sorting. So a row is fetched at most twice.
//!
//! Rows come with their time just before their count, as [`sql::Scan::with_times`] gives them, and leave without it.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::Int64Type;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use repr::Time;
use sql::budget::Kept;
use sql::{Result, SignedStream};

use super::owner::{STEP_BYTES, keep};
use super::protocol::Span;

/// A row that waits: its batch, and its position there.
type RowAddress = (usize, usize);

/// All the changes at one time.
pub struct TimeChanges {
    pub time: Time,
    pub rows: SignedStream,
    /// Whether they are those of several ticks, so that a row may come more than once.
    pub may_repeat: bool,
}

/// Where the rows of a span come from.
pub struct Timeline<F> {
    /// Gives the rows of any part of the span.
    pub fetch: F,
    /// The most that waiting rows may take.
    pub max_bytes: usize,
}

#[derive(Default)]
struct Buffer {
    batches: Vec<RecordBatch>,
    rows: BTreeMap<Time, Vec<RowAddress>>,
    size_bytes: usize,
    memory: Kept,
}

/// What each time's rows would take in a [`Buffer`].
#[derive(Default)]
struct Weights {
    size_bytes: BTreeMap<Time, usize>,
}

impl<F: Fn(Span) -> SignedStream + Send + Sync + 'static> Timeline<F> {
    /// Each time at which `rows` has any, in order. They are all the rows of some span that begins `after` a time.
    pub fn in_order(self, after: Time, mut rows: SignedStream) -> BoxStream<'static, Result<TimeChanges>> {
        let times = async_stream::try_stream! {
            let mut weights = Weights::default();
            let mut buffer = Some(Buffer::default());
            while let Some(rows) = rows.try_next().await? {
                weights.add(&rows);
                buffer.iter_mut().for_each(|buffer| buffer.push(rows.clone()));
                buffer.take_if(|buffer| !buffer.fits_in(self.max_bytes));
            }
            if let Some(buffer) = buffer {
                for changes in buffer.into_times() {
                    yield changes;
                }
                return;
            }
            for (span, time_count) in weights.spans(after, self.max_bytes) {
                let mut rows = (self.fetch)(span);
                if time_count == 1 {
                    yield TimeChanges { time: span.through, rows: rows.map_ok(without_times).boxed(), may_repeat: false };
                    continue;
                }
                let mut buffer = Buffer::default();
                while let Some(rows) = rows.try_next().await? {
                    buffer.push(rows);
                    keep(&mut buffer.memory, buffer.size_bytes).await?;
                }
                for changes in buffer.into_times() {
                    yield changes;
                }
            }
        };
        times.boxed()
    }
}

impl Buffer {
    fn push(&mut self, rows: RecordBatch) {
        for (row, time) in times_of(&rows).enumerate() {
            self.rows.entry(time).or_default().push((self.batches.len(), row));
        }
        self.size_bytes += buffered_bytes(&rows);
        self.batches.push(without_times(rows));
    }

    /// Also charges the node's memory for it, unless it is small.
    fn fits_in(&mut self, max_bytes: usize) -> bool {
        self.size_bytes <= max_bytes && (self.size_bytes <= STEP_BYTES || self.memory.resize(self.size_bytes).is_ok())
    }

    /// Rows are copied out a piece at a time, as the subscriber takes them.
    fn into_times(mut self) -> impl Iterator<Item = TimeChanges> {
        let times = std::mem::take(&mut self.rows);
        let row_bytes = Vec::from_iter(self.batches.iter().map(|rows| buffered_bytes(rows) / rows.num_rows().max(1)));
        let shared = Arc::new((self, row_bytes));
        times.into_iter().map(move |(time, addresses)| {
            let shared = shared.clone();
            let mut given = 0;
            let pieces = std::iter::from_fn(move || {
                let (buffer, row_bytes) = &*shared;
                let first = given;
                let mut piece_bytes = 0;
                while given < addresses.len() && piece_bytes < STEP_BYTES {
                    piece_bytes += row_bytes[addresses[given].0];
                    given += 1;
                }
                (first < given).then(|| buffer.copy(&addresses[first..given]))
            });
            TimeChanges { time, rows: stream::iter(pieces).boxed(), may_repeat: false }
        })
    }

    /// Takes time in proportion to `addresses`, which are in order, however many batches there are.
    fn copy(&self, addresses: &[RowAddress]) -> Result<RecordBatch> {
        let mut batches = Vec::new();
        let mut renumbered = Vec::with_capacity(addresses.len());
        for of_one_batch in addresses.chunk_by(|a, b| a.0 == b.0) {
            renumbered.extend(of_one_batch.iter().map(|(_, row)| (batches.len(), *row)));
            batches.push(&self.batches[of_one_batch[0].0]);
        }
        Ok(interleave_record_batch(&batches, &renumbered)?)
    }
}

impl Weights {
    fn add(&mut self, rows: &RecordBatch) {
        let row_bytes = buffered_bytes(rows).div_ceil(rows.num_rows().max(1));
        for of_one_tick in Vec::from_iter(times_of(rows)).chunk_by(PartialEq::eq) {
            *self.size_bytes.entry(of_one_tick[0]).or_default() += row_bytes * of_one_tick.len();
        }
    }

    /// Spans that follow each other from `after` on, with how many times each has. One that has several fits in `max_bytes`.
    fn spans(self, after: Time, max_bytes: usize) -> Vec<(Span, usize)> {
        let mut spans = Vec::<(Span, usize)>::new();
        let mut last_bytes = 0;
        for (time, size_bytes) in self.size_bytes {
            match spans.last_mut() {
                Some((span, time_count)) if last_bytes + size_bytes <= max_bytes => {
                    span.through = time;
                    *time_count += 1;
                    last_bytes += size_bytes;
                }
                last => {
                    let after = last.map_or(after, |(span, _)| span.through);
                    spans.push((Span::changes(after, time), 1));
                    last_bytes = size_bytes;
                }
            }
        }
        spans
    }
}

fn times_of(rows: &RecordBatch) -> impl Iterator<Item = Time> {
    let times: &Int64Array = rows.column(rows.num_columns() - 2).as_primitive::<Int64Type>();
    times.values().iter().map(|time| Time(time.cast_unsigned()))
}

pub fn without_times(mut rows: RecordBatch) -> RecordBatch {
    rows.remove_column(rows.num_columns() - 2);
    rows
}

fn buffered_bytes(rows: &RecordBatch) -> usize {
    let columns = rows.columns().iter().filter_map(|column| column.to_data().get_slice_memory_size().ok());
    columns.sum::<usize>() + rows.num_rows() * size_of::<RowAddress>()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use arrow::array::ArrayRef;

    use super::*;

    /// Gives each time with its ids, and how many rows were fetched. `changes` pairs ids with times.
    async fn sorted(changes: &[(i64, u64)], max_bytes: usize) -> (Vec<(u64, Vec<i64>)>, usize) {
        let changes = changes.to_vec();
        let fetched = Arc::new(AtomicUsize::new(0));
        let counter = fetched.clone();
        let fetch = move |span: Span| {
            let is_within = |(_, time): &&(i64, u64)| span.after < Some(Time(*time)) && Time(*time) <= span.through;
            let within = Vec::from_iter(changes.iter().filter(is_within).copied());
            counter.fetch_add(within.len(), Relaxed);
            let batch = |some: &[(i64, u64)]| {
                let column = |of: fn(&(i64, u64)) -> i64| Arc::new(Int64Array::from_iter_values(some.iter().map(of)));
                let columns: [(_, ArrayRef); 3] =
                    [("id", column(|it| it.0)), ("_time", column(|it| it.1 as i64)), ("_diff", column(|_| 1))];
                Ok(RecordBatch::try_from_iter(columns)?)
            };
            stream::iter(Vec::from_iter(within.chunks(100).map(batch))).boxed()
        };
        let all = fetch(Span::changes(Time(0), Time::MAX));
        let mut times = Timeline { fetch, max_bytes }.in_order(Time(0), all);
        let mut found = Vec::new();
        while let Some(TimeChanges { time, rows, .. }) = times.try_next().await.unwrap() {
            let rows: Vec<RecordBatch> = rows.try_collect().await.unwrap();
            assert!(rows.iter().all(|rows| rows.num_columns() == 2));
            let ids = rows.iter().flat_map(|rows| rows.column(0).as_primitive::<Int64Type>().values().to_vec());
            found.push((time.0, ids.collect()));
        }
        (found, fetched.load(Relaxed))
    }

    #[tokio::test]
    async fn each_row_comes_at_its_own_time_and_is_fetched_at_most_twice_however_little_fits() {
        // One time has a third of the rows.
        let changes = Vec::from_iter((0..6000).map(|id| (id, if id % 3 == 0 { 50 } else { 1 + id as u64 * 7 % 200 })));
        let mut expected = BTreeMap::<u64, Vec<i64>>::new();
        changes.iter().for_each(|(id, time)| expected.entry(*time).or_default().push(*id));
        let expected = Vec::from_iter(expected);
        for (max_bytes, fetched) in [(1 << 20, 6000), (20_000, 12_000), (1, 12_000)] {
            assert_eq!(sorted(&changes, max_bytes).await, (expected.clone(), fetched));
        }
    }
}
