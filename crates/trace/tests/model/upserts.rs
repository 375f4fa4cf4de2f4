//! Writes by key, against a map.

use crate::cold::Disk;
use crate::reference::{Map, add, list, observed};
use arrow::array::{ArrayRef, Int64Array, StringArray, UInt64Array};
use arrow::datatypes::DataType;
use rand::prelude::*;
use repr::Time;
use std::collections::BTreeMap;
use std::sync::Arc;
use trace::*;

/// One number, a long text, or two numbers of which each few neighbours share a key hash.
fn key_columns(kind: u64, keys: &[i64]) -> Vec<ArrayRef> {
    let numbers = |of: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values(keys.iter().copied().map(of))) as ArrayRef;
    let colliding = |key: i64| {
        let mixed = (0x243f_6a88_85a3_08d3 ^ key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 32) as i64 ^ (key / 3)
    };
    match kind {
        0 => vec![numbers(|key| key)],
        1 => vec![Arc::new(StringArray::from_iter_values(keys.iter().map(|key| format!("{key:030}"))))],
        _ => vec![numbers(|key| key), numbers(colliding)],
    }
}

fn columns(kind: u64, keys: &[i64], values: &[Option<usize>]) -> Vec<ArrayRef> {
    let texts = StringArray::from_iter(values.iter().map(|value| value.map(|count| "a longer text".repeat(count))));
    [key_columns(kind, keys), vec![Arc::new(texts)]].concat()
}

#[test]
fn each_key_gets_the_last_write_of_its_greatest_writer_and_loses_the_row_that_it_had() {
    assert!(matches!(hash_rows(&key_columns(2, &[3, 4]), 2).unwrap()[..], [first, second] if first == second));
    for seed in 0..18 {
        let kind = seed % 3;
        let key_count = [3, 300, 9000][seed as usize / 3 % 3];
        let key = key_columns(kind, &[]).iter().map(|column| Column::new(column.data_type().clone(), false)).collect();
        let schema = Schema::new(key, vec![Column::new(DataType::Utf8, false)]).unwrap();
        let mut rng = StdRng::seed_from_u64(seed);
        let mut spine = Spine::new(&schema);
        let mut rows = BTreeMap::new();
        for time in 1..30 {
            let mut writes = Vec::new();
            let mut changes = Vec::new();
            // The order of writers is the reverse of their names'.
            for writer in ["c", "b is a writer with a long name", "a"] {
                let len = (5000.0 * rng.random::<f64>().powi(5)) as usize;
                let keys = Vec::from_iter((0..len).map(|_| rng.random_range(0..key_count)));
                let values = Vec::from_iter((0..len).map(|_| rng.random_ratio(3, 4).then(|| rng.random_range(0..4))));
                for (&key, &value) in keys.iter().zip(&values) {
                    changes.extend(rows.remove(&key).map(|old| (key, Some(old), -1)));
                    rows.extend(value.map(|value| (key, value)));
                    changes.extend(value.map(|_| (key, value, 1)));
                }
                let mut columns = columns(kind, &keys, &values);
                columns.push(Arc::new(StringArray::from(vec![writer; len])));
                columns.push(Arc::new(UInt64Array::from_iter_values(0..len as u64)));
                let diffs = Vec::from_iter(values.iter().map(|value| if value.is_some() { 2 } else { -1 }));
                writes.push(
                    Batch::sort(&schema.of_upserts().unwrap(), &[Updates::new(columns, Time(time), diffs)]).unwrap(),
                );
            }
            writes.shuffle(&mut rng);
            let reversed = |first: &str, second: &str| second.cmp(first);
            let mut upserts = Upserts::new(spine.snapshot(), writes, Time(time - 1), Time(time), reversed).unwrap();
            let resolved = std::iter::repeat_with(|| upserts.work(Fuel(5000)).unwrap()).flatten().next().unwrap();

            let (keys, values, diffs): (Vec<_>, Vec<_>, Vec<i64>) = changes.into_iter().collect();
            let mut expected = Map::new();
            add(&mut expected, list(&schema, &Updates::new(columns(kind, &keys, &values), Time(time), diffs)));
            assert!(observed(&schema, resolved.read(Read::all())) == expected, "seed {seed}, at {time}");
            spine.push(Batch::decode(&schema, resolved.to_bytes()).unwrap());
            spine.commit(Time(time));
            spine.set_since(Time(time.saturating_sub(rng.random_range(0..20))));
            spine.merge(Fuel(4000), CompactionMode::Time);
            if seed >= 9 {
                Disk::new(0, false).take_all(&mut spine);
            }
        }
    }
}
