//! Rows whose updates would take too much if each had a copy of its row at the same moment.

use crate::cold::Disk;
use crate::reference::*;
use arrow::array::*;
use arrow::datatypes::DataType;
use rand::prelude::*;
use repr::Time;
use std::sync::Arc;
use trace::*;

const HUGE_BYTES: usize = 600_000;
/// A few megabytes of one row's copies, and the rows before it.
const MAX_ITEM_BYTES: usize = 6 << 20;

fn schema() -> Schema {
    Schema::new(vec![Column::new(DataType::Int32, false)], vec![Column::new(DataType::Utf8, false)]).unwrap()
}

/// Each of `rows` is a key, the length of its text, a time and a count.
fn updates(rows: &[(i32, usize, u64, i64)]) -> Updates {
    let keys = Int32Array::from_iter_values(rows.iter().map(|row| row.0));
    let texts = StringArray::from_iter_values(rows.iter().map(|row| "x".repeat(row.1)));
    let times = Vec::from_iter(rows.iter().map(|row| row.2));
    Updates::new(vec![Arc::new(keys), Arc::new(texts)], times, Vec::from_iter(rows.iter().map(|row| row.3)))
}

fn bounded(item: Result<Updates>) -> Result<Updates> {
    let bytes = item.as_ref().unwrap().columns[1].get_buffer_memory_size();
    assert!(bytes <= MAX_ITEM_BYTES, "an item has {bytes} bytes");
    item
}

fn assert_is_read_a_little_at_a_time(snapshot: &Snapshot, map: &Map, last: u64) {
    let keys: [ArrayRef; 1] = [Arc::new(Int32Array::from_iter_values(0..1000))];
    let middle = Time(last / 2);
    for read in [Read::all(), Read::contents(middle), Read::history(Time(3), middle), Read::changes(middle, Time(last))]
    {
        let expected = expected(map, &read);
        assert!(observed(&schema(), snapshot.read(read.clone()).map(bounded)) == expected, "{read:?}");
        let matches = snapshot.probe(&keys, 1000, read.clone()).unwrap();
        assert!(observed(&schema(), matches.map(|found| bounded(Ok(found?.updates)))) == expected, "{read:?}");
    }
}

/// Checks reads of `parts` in a spine before, during and after their merge, both in memory and on disk.
fn check(parts: &[Updates], last: u64) {
    check_with(parts, last, |_| {});
    let disk = Disk::new(0, true);
    check_with(parts, last, |spine| disk.take_all(spine));
}

fn check_with(parts: &[Updates], last: u64, place: impl Fn(&mut Spine)) {
    let mut map = Map::new();
    add(&mut map, parts.iter().flat_map(|part| list(&schema(), part)));
    let mut spine = Spine::new(&schema());
    parts.chunks(1).for_each(|part| spine.push(Batch::sort(&schema(), part).unwrap()));
    place(&mut spine);
    assert_is_read_a_little_at_a_time(&spine.snapshot(), &map, last);
    spine.commit(Time(last));
    let mut steps = 0;
    while spine.merge(Fuel(1), CompactionMode::Time) {
        steps += 1;
        place(&mut spine);
        if steps % 8 == 0 {
            assert!(observed(&schema(), spine.snapshot().read(Read::all())) == map);
        }
    }
    assert!(steps >= 8, "the merge had {steps} steps");
    assert_is_read_a_little_at_a_time(&spine.snapshot(), &map, last);
}

#[test]
fn a_huge_row_that_comes_and_goes_is_read_and_merged_a_few_times_at_once() {
    let parts = (1..=24).map(|time| updates(&[(0, HUGE_BYTES, time, if time % 2 == 1 { 1 } else { -1 })]));
    check(&Vec::from_iter(parts), 24);
}

#[test]
fn huge_rows_among_many_small_ones_are_not_taken_from_every_batch_at_once() {
    let part = |time: u64| {
        let small = (0..1000).map(|key| (key, 1, time, 1));
        updates(&Vec::from_iter(small.chain([(7, HUGE_BYTES, time, 1), (8, HUGE_BYTES + time as usize, time, 1)])))
    };
    check(&Vec::from_iter((1..=16).map(part)), 16);
}

#[test]
fn thousands_of_updates_of_a_long_row_at_interleaved_times_add_up() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut row = |_| (rng.random_range(0..2), 4000, rng.random_range(1..=4000), *[-1, 1, 2].choose(&mut rng).unwrap());
    let parts = (0..8).map(|_| updates(&Vec::from_iter((0..800).map(&mut row))));
    check(&Vec::from_iter(parts), 4000);
}

#[test]
fn a_small_row_that_has_changed_a_million_times_is_merged_in_short_steps() {
    const CHANGES: u64 = 1_000_000;
    let part = |first: u64| {
        let changes = (first..CHANGES).step_by(2).map(|time| (0, 1, time, if first == 0 { 1 } else { -1 }));
        Batch::sort(&schema(), &[updates(&Vec::from_iter(changes))]).unwrap()
    };
    let mut merge = Merge::new(&schema(), vec![part(0), part(1)]);
    let steps = std::iter::from_fn(|| merge.work(Fuel(1)).then_some(())).count();
    assert!(steps >= 100, "the merge had {steps} steps");
    assert_eq!(merge.finish().len() as u64, CHANGES);
}

#[test]
fn a_huge_rows_count_that_overflows_is_an_error_until_enough_is_retracted() {
    let part = |time: u64| updates(&[(0, HUGE_BYTES, time, if time <= 6 { i64::MAX } else { -i64::MAX })]);
    let snapshot = Snapshot::of(&schema(), (1..=11).map(|time| Batch::sort(&schema(), &[part(time)]).unwrap()));
    let counts = |time| snapshot.read(Read::contents(Time(time))).map(|item| Ok(item?.diffs.to_vec()));
    assert!(matches!(counts(10).collect::<Result<Vec<_>>>(), Err(Error::Overflow)));
    assert_eq!(counts(11).collect::<Result<Vec<_>>>().unwrap().concat(), [i64::MAX]);
}

#[test]
fn rows_of_megabytes_go_to_disk_and_a_scan_reads_each_once_when_it_is_due() {
    const ROW_BYTES: usize = 3 << 20;
    let (mut spine, disk) = (Spine::new(&schema()), Disk::new(0, true));
    for run in 0..12 {
        let row = |key| (key, if key % 100 == 0 { ROW_BYTES } else { 1 }, 1, 1);
        spine.push(Batch::sort(&schema(), &[updates(&Vec::from_iter((300 * run..300 * (run + 1)).map(row)))]).unwrap());
    }
    disk.take_all(&mut spine);
    assert!(spine.stats().resident_bytes < 1 << 20);
    let (mut rows, mut given_bytes) = (0, 0);
    for item in spine.snapshot().read(Read::all()).map(Result::unwrap) {
        rows += item.len();
        given_bytes += item.columns[1].as_string::<i32>().values().len();
        assert!(disk.read_bytes() <= given_bytes + 2 * ROW_BYTES);
    }
    assert_eq!((rows, given_bytes / ROW_BYTES), (3600, 36));
}

#[test]
fn the_huge_rows_of_one_key_are_read_a_few_times_however_many_runs_have_them() {
    let (mut spine, disk) = (Spine::new(&schema()), Disk::new(0, true));
    let mut map = Map::new();
    for time in 1..=30 {
        let added = (0..3).map(|row| (7, HUGE_BYTES + 3 * time + row, time as u64, 1));
        let part = updates(&Vec::from_iter(added.chain([(7, HUGE_BYTES + 3 * time - 1, time as u64, -1)])));
        add(&mut map, list(&schema(), &part));
        spine.push(Batch::sort(&schema(), &[part]).unwrap());
    }
    disk.take_all(&mut spine);
    let (key, read): (ArrayRef, _) = (Arc::new(Int32Array::from(vec![7])), Read::contents(Time(30)));
    let matches = spine.snapshot().probe(&[key], 1, read.clone()).unwrap();
    assert!(observed(&schema(), matches.map(|found| bounded(Ok(found?.updates)))) == expected(&map, &read));
    let times = disk.read_bytes() as f64 / spine.stats().stored_bytes as f64;
    assert!(times <= 2.0, "each row was read {times} times");
}
