//! Under a trickle of writes that never stops, a spine comes within three times its live size, whatever its garbage is.

use arrow::array::{ArrayRef, Int64Array, StringArray};
use arrow::datatypes::DataType;
use repr::Time;
use std::ops::Range;
use std::sync::Arc;
use trace::*;

const TICK_MS: u64 = 100;
const TRICKLE_ROWS: i64 = 3;

/// A spine of (id, number, text) beside every update that it was given.
struct Table {
    schema: Schema,
    spine: Spine,
    given: Vec<Updates>,
    now: Time,
}

impl Table {
    fn new() -> Self {
        let number = Column::new(DataType::Int64, false);
        let schema = Schema::new(vec![number.clone()], vec![number, Column::new(DataType::Utf8, false)]).unwrap();
        Self { spine: Spine::new(&schema), schema, given: Vec::new(), now: Time(1) }
    }

    fn tick(&mut self, updates: Vec<Updates>) {
        self.now.0 += TICK_MS;
        let at = |time| Vec::from_iter(updates.iter().map(|it| Updates { times: Times::from(time), ..it.clone() }));
        self.spine.push(Batch::sort(&self.schema, &at(self.now)).unwrap());
        self.given.extend(at(Time(1)));
        self.spine.commit(self.now);
        self.spine.set_since(self.now);
        while self.spine.merge(Fuel(50_000), CompactionMode::Time) {}
    }

    fn trickle(&mut self, seconds: u64) {
        for _ in 0..seconds * 1000 / TICK_MS {
            let first = (1 << 20) + (self.now.0 / TICK_MS) as i64 * TRICKLE_ROWS;
            self.tick(vec![rows(first..first + TRICKLE_ROWS, 0, 1)]);
        }
    }

    fn assert_is_within_three_times(&self) {
        let live_bytes = Batch::sort(&self.schema, &self.given).unwrap().size_bytes();
        let stats = self.spine.stats();
        assert!(stats.stored_bytes <= 3 * live_bytes + (64 << 10), "{live_bytes} bytes are live in {stats:?}");
    }
}

fn rows(ids: Range<i64>, text_bytes: usize, diff: i64) -> Updates {
    let len = ids.clone().count();
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(ids)),
        Arc::new(Int64Array::from(vec![0; len])),
        Arc::new(StringArray::from_iter_values(std::iter::repeat_n("x".repeat(text_bytes), len))),
    ];
    Updates::new(columns, Time(1), vec![diff; len])
}

#[test]
fn a_few_large_rows_that_are_deleted_go_at_once() {
    let mut table = Table::new();
    table.tick(vec![rows(0..300_000, 0, 1), rows(-500..0, 32_000, 1)]);
    table.trickle(1);
    table.tick(vec![rows(-500..0, 32_000, -1)]);
    table.trickle(1);
    table.assert_is_within_three_times();
}

#[test]
fn large_retractions_are_seen_among_many_small_insertions() {
    let mut table = Table::new();
    table.tick(vec![rows(0..300_000, 0, 1), rows(-500..0, 32_000, 1)]);
    table.trickle(1);
    table.tick(vec![rows(-500..0, 32_000, -1), rows(300_000..350_000, 0, 1)]);
    table.trickle(1);
    table.assert_is_within_three_times();
}

#[test]
fn retractions_that_came_early_go_with_their_insertions() {
    let mut table = Table::new();
    table.tick(vec![rows(0..300_000, 32, -1)]);
    table.trickle(1);
    table.tick(vec![rows(0..300_000, 32, 1)]);
    table.trickle(1);
    table.assert_is_within_three_times();
}

#[test]
fn a_large_row_that_is_inserted_again_and_again_is_stored_about_once() {
    let mut table = Table::new();
    table.tick(vec![rows(0..100_000, 0, 1)]);
    for _ in 0..7 {
        table.tick(vec![rows(-10..0, 300_000, 1)]);
        table.assert_is_within_three_times();
    }
}

#[test]
fn garbage_that_no_estimate_sees_goes_in_the_end() {
    // One outlier in a hundred rows widens every chunk, so retracting them frees far more than they take.
    let outliers = |diff| {
        let mut outliers = rows(100_000..101_000, 0, diff);
        let scattered = (0..1000i64).map(|id| id.wrapping_mul(0x1234_5678_9abc_def1));
        outliers.columns[1] = Arc::new(Int64Array::from_iter_values(scattered));
        outliers
    };
    let mut table = Table::new();
    table.tick(vec![rows(0..100_000, 0, 1), outliers(1)]);
    table.tick(vec![outliers(-1)]);
    table.trickle(5);
    table.assert_is_within_three_times();
}

#[test]
fn deleted_rows_do_not_count_as_live_while_their_history_is_kept() {
    let mut table = Table::new();
    table.tick(vec![rows(0..100_000, 0, 1), rows(-500..0, 32_000, 1)]);
    let deleted = Updates { times: Times::from(Time(9000)), ..rows(-500..0, 32_000, -1) };
    table.spine.push(Batch::sort(&table.schema, &[deleted]).unwrap());
    let stats = table.spine.stats();
    assert!(stats.live_bytes < stats.stored_bytes / 20, "{stats:?}");
}

/// A chunk's bytes, as a snapshot has them.
struct Saved(bytes::Bytes);

impl ChunkSource for Saved {
    fn read(&self) -> Option<bytes::Bytes> {
        Some(self.0.clone())
    }

    fn report_unreadable(&self) {
        panic!("it is whole");
    }
}

#[test]
fn batches_that_are_taken_over_merge_once_they_have_been_loaded_and_not_before() {
    let mut table = Table::new();
    let mut loaders = Vec::new();
    for diff in [1, -1] {
        let batch = Batch::sort(&table.schema, &[rows(0..100_000, 0, diff)]).unwrap();
        let stored = |it: &Chunk| Chunk::stored(&table.schema, it.summary(), Box::new(Saved(it.as_bytes()))).unwrap();
        let chunks = Vec::from_iter(batch.chunks().iter().map(stored));
        loaders.extend(chunks.iter().map(Chunk::loader));
        table.spine.inherit(Batch::from_stored(&table.schema, chunks).unwrap());
    }
    table.trickle(5);
    assert!(loaders.iter().all(|loader| loader.load() > 0), "a merge has read a chunk");
    table.trickle(1);
    table.assert_is_within_three_times();
}
