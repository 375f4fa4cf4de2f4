//! The order of a spine's keys has every key that has a row, whatever has been merged, moved or ordered before.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use rand::prelude::*;
use repr::Time;
use trace::*;

use crate::cold::Disk;
use crate::spines::{numbers, numbers_schema};

fn at(key: i64) -> KeyRange {
    KeyRange::starting_with(&[Arc::new(Int64Array::from(vec![key])) as ArrayRef]).unwrap()
}

fn walked(order: &KeyOrder, range: &KeyRange, is_descending: bool) -> Vec<i64> {
    let mut walk = order.walk(range, is_descending);
    let keys = Vec::from_iter(std::iter::from_fn(|| walk.next_key().map(Vec::from)));
    numbers_schema().decode_keys(keys.iter().map(Vec::as_slice)).unwrap()[0]
        .as_primitive::<Int64Type>()
        .values()
        .to_vec()
}

fn unordered(spine: &Spine) -> usize {
    let mut counts = Unordered::default();
    spine.snapshot().count_unordered(&mut counts);
    counts.updates
}

#[test]
fn a_walk_gives_the_keys_of_a_range_in_order_amid_merges_and_moves() {
    for seed in 0..4 {
        let (mut chance, disk) = (StdRng::seed_from_u64(seed), Disk::new(1 << 20, true));
        let (mut spine, mut written) = (Spine::new(&numbers_schema()), BTreeSet::new());
        for time in 1..25 {
            let first = chance.random_range(-200_000..200_000);
            let keys = first..first + [1, 300, 9000, 150_000][chance.random_range(0..if time < 6 { 4 } else { 3 })];
            spine.push(numbers(keys.clone(), |id| id, time, 1));
            written.extend(keys);
            spine.commit(Time(time));
            spine.set_since(Time(time));
            spine.merge(Fuel(chance.random_range(0..60_000)), CompactionMode::Time);
            let planned = Move::plan([&spine].into_iter(), Movable::Resident, 0, 200_000).filter(|_| seed % 2 == 1);
            planned.into_iter().for_each(|planned| spine.apply(&disk.take(planned)));
            if chance.random_bool(0.7) {
                let order = spine.snapshot().key_order(&disk).unwrap();
                let (low, high) = (first - 3000, first + 3000);
                let range = at(low).onward(false).intersection(at(high).up_to(true));
                let mut expected = Vec::from_iter(written.range(low + 1..=high).copied());
                assert_eq!(walked(&order, &range, false), expected);
                expected.reverse();
                assert_eq!(walked(&order, &range, true), expected);
                assert_eq!(unordered(&spine), 0);
            }
        }
        assert_eq!(walked(&spine.snapshot().key_order(&disk).unwrap(), &KeyRange::ALL, false), Vec::from_iter(written));
    }
}

#[test]
fn only_new_rows_are_ordered_and_the_keys_of_deleted_ones_go_with_their_chunks() {
    let (mut spine, disk) = (Spine::new(&numbers_schema()), Disk::new(0, true));
    spine.push(numbers(0..100_000, |id| id, 1, 1));
    assert_eq!((spine.snapshot().want_order(), spine.snapshot().want_order()), (100_000, 0));
    spine.snapshot().key_order(&disk).unwrap();
    spine.push(numbers(0..99_990, |id| id, 2, -1));
    assert_eq!(unordered(&spine), 99_990);
    spine.commit(Time(2));
    spine.set_since(Time(2));
    while spine.merge(Fuel(10_000), CompactionMode::Time) {}
    let order = spine.snapshot().key_order(&disk).unwrap();
    assert_eq!(walked(&order, &KeyRange::ALL, false), Vec::from_iter(99_990..100_000));
    assert!(walked(&order, &at(i64::MAX).onward(false), true).is_empty());
}
