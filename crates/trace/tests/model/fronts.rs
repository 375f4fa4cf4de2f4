//! Ordered schemas against Arrow's row format, and their fronts against ranking whole keys at every time.

use crate::cold::Disk;
use crate::reference::*;
use arrow::array::*;
use arrow::compute::{SortOptions, take};
use arrow::datatypes::{DataType, Decimal128Type};
use arrow::row::{RowConverter, SortField};
use rand::prelude::*;
use repr::Time;
use std::collections::BTreeMap;
use std::sync::Arc;
use trace::*;

/// A value's bytes in the columns of the order, and in all.
type Value = (Vec<u8>, Vec<u8>);
type Keys = BTreeMap<Vec<u8>, Vec<((Value, Time), i64)>>;

/// Adds `updates` to their keys, in the order that they have.
fn gather(schema: &Schema, updates: &Updates, keys: &mut Keys) {
    let (key, value) = updates.columns.split_at(schema.key().len());
    let mut ranked_by = vec![Vec::new(); updates.len()];
    for &ColumnOrder { column, descending, nulls_first } in schema.order().unwrap() {
        let field =
            SortField::new_with_options(value[column].data_type().clone(), SortOptions { descending, nulls_first });
        let rows = RowConverter::new(vec![field]).unwrap().convert_columns(&value[column..=column]).unwrap();
        ranked_by.iter_mut().zip(&rows).for_each(|(bytes, row)| bytes.extend(row.data()));
    }
    let values = ranked_by.into_iter().zip(encode_nulls_last(value, updates.len()));
    for (at, (key, value)) in encode(key, updates.len()).into_iter().zip(values).enumerate() {
        keys.entry(key).or_default().push(((value, updates.times.get(at)), updates.diffs[at]));
    }
}

fn encode_nulls_last(columns: &[ArrayRef], len: usize) -> Vec<Vec<u8>> {
    let with_nullness = |column: &ArrayRef| [Arc::new(arrow::compute::is_null(column).unwrap()), column.clone()];
    encode(&Vec::from_iter(columns.iter().flat_map(with_nullness)), len)
}

fn keys_of(schema: &Schema, items: impl Iterator<Item = Result<Updates>>) -> Keys {
    let mut keys = Keys::new();
    items.for_each(|updates| gather(schema, &updates.unwrap(), &mut keys));
    keys
}

fn snapshot_of(schema: &Schema, batches: impl Iterator<Item = Batch>, is_cold: bool) -> Snapshot {
    let mut spine = Spine::new(schema);
    batches.for_each(|batch| spine.push(batch));
    if is_cold {
        Disk::new(64 << 20, true).take_all(&mut spine);
    }
    spine.snapshot()
}

/// Leaves out the one random number that no decimal can be, and that is not in order.
fn with_possible_decimals(mut updates: Updates) -> Updates {
    for column in 0..updates.columns.len() {
        if let Some(numbers) = updates.columns[column].as_primitive_opt::<Decimal128Type>() {
            updates = updates.filter(&numbers.iter().map(|number| Some(number != Some(i128::MAX))).collect()).unwrap();
        }
    }
    updates
}

/// How many of a key's first updates it takes to have every row that `front` asks for.
fn needed(history: &[((Value, Time), i64)], front: Front) -> usize {
    let mut needed = 0;
    for time in (front.floor.0..=front.through.0).map(Time) {
        let (mut end, mut copies_before, mut rank) = (0, 0, 0);
        let mut last_present = None;
        for row in history.chunk_by(|a, b| a.0.0 == b.0.0) {
            end += row.len();
            let copies: i64 = row.iter().filter(|((_, at), _)| *at <= time).map(|(_, diff)| diff).sum();
            if copies <= 0 {
                continue;
            }
            let ranked_by = &row[0].0.0.0;
            let is_tied = last_present.replace(ranked_by) == Some(ranked_by);
            rank = match front.ranking {
                Ranking::Rank | Ranking::DenseRank if is_tied => rank,
                Ranking::DenseRank => rank + 1,
                Ranking::RowNumber | Ranking::Rank => copies_before + 1,
            };
            if rank > front.ranks {
                break;
            }
            needed = needed.max(end);
            copies_before += copies as u64;
        }
    }
    needed
}

/// Returns how many updates the fronts left out.
fn check_fronts(snapshot: &Snapshot, asked: &Updates, rng: &mut StdRng) -> usize {
    let schema = snapshot.schema();
    let floor = rng.random_range(0..4);
    let front = Front {
        ranking: *[Ranking::RowNumber, Ranking::Rank, Ranking::DenseRank].choose(rng).unwrap(),
        ranks: *[0, 1, 1, 3, 100, 5000, u64::MAX].choose(rng).unwrap(),
        floor: Time(floor),
        through: Time(floor + rng.random_range(0..3)),
        skips_unchanged: rng.random(),
    };
    let whole = keys_of(schema, snapshot.read(Read::history(front.floor, front.through)));
    let key = &asked.columns[..schema.key().len()];
    let mut found = keys_of(schema, snapshot.fronts(key, asked.len(), front).unwrap());
    let asked = std::collections::BTreeSet::from_iter(encode(key, asked.len()));
    let mut left_out = 0;
    for (key, history) in whole.iter().filter(|(key, _)| asked.contains(*key)) {
        assert!(history.is_sorted_by(|a, b| a.0 < b.0), "{schema:?} is out of order");
        let found = found.remove(key).unwrap_or_default();
        assert!(history.starts_with(&found), "{front:?} of {schema:?} is no prefix");
        let next = history.get(found.len()).map(|((value, _), _)| value);
        assert!(found.last().is_none_or(|((value, _), _)| Some(value) != next), "it ends inside a row");
        let needed = &history[..needed(history, front)];
        let may_be_absent = front.skips_unchanged && needed.iter().all(|((_, time), _)| *time == front.floor);
        assert!(found.len() >= needed.len() || may_be_absent && found.is_empty(), "{front:?} of {schema:?} is short");
        left_out += history.len() - found.len();
    }
    assert!(found.is_empty(), "other keys were found");
    left_out
}

#[test]
fn values_of_every_type_are_in_order_and_a_front_has_all_the_rows_of_its_ranks() {
    let mut left_out = 0;
    for seed in 0..100_u64 {
        let mut source = Source::new(seed);
        let mut order = Vec::new();
        for column in (0..source.schema.value().len()).rev() {
            let named = ColumnOrder { column, descending: source.rng.random(), nulls_first: source.rng.random() };
            order.extend(source.rng.random_bool(0.7).then_some(named));
        }
        let schema = source.schema.ordered(&order);
        let sizes = [(12_000, 0, 0), (3000, 0, 1), (300, 1, 2), (500, 3, 3), (20, 4, 5)];
        let parts = sizes.map(|(len, first, last)| with_possible_decimals(source.updates(len, first, last)));
        let batches = parts.iter().map(|part| Batch::sort(&schema, std::slice::from_ref(part)).unwrap());
        let snapshot = snapshot_of(&schema, batches, seed.is_multiple_of(2));
        let mut map = Map::new();
        add(&mut map, parts.iter().flat_map(|part| list(&schema, part)));
        assert!(observed(&schema, snapshot.read(Read::all())) == map, "seed {seed}");
        left_out += parts[1..].iter().map(|asked| check_fronts(&snapshot, asked, &mut source.rng)).sum::<usize>();
    }
    assert!(left_out > 100_000, "{left_out}");
}

#[test]
fn keys_whose_hashes_collide_have_fronts_of_their_own() {
    // A pair's hash is that of the second word xor this function of the first.
    let state = |word: u64| {
        let mixed = (0x243f_6a88_85a3_08d3 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mixed ^ mixed >> 32
    };
    let number = Column::new(DataType::UInt64, false);
    let order = [ColumnOrder { column: 0, descending: true, nulls_first: false }];
    let schema = Schema::new(vec![number.clone(); 2], vec![number]).unwrap().ordered(&order);
    for seed in 0..40_u64 {
        let mut rng = StdRng::seed_from_u64(seed);
        let parts = [([60, 900, 20_000][seed as usize % 3], 0), (200, 1), (3, 3)].map(|(len, time)| {
            let first = UInt64Array::from_iter_values((0..len).map(|_| rng.random_range(0..3)));
            let second =
                UInt64Array::from_iter_values(first.values().iter().map(|&word| state(word) ^ rng.random_range(0..2)));
            let value = UInt64Array::from_iter_values((0..len).map(|_| rng.random_range(0..100_000)));
            Updates::new(vec![Arc::new(first), Arc::new(second), Arc::new(value)], Time(time), vec![1; len])
        });
        let batches = parts.iter().map(|part| Batch::sort(&schema, std::slice::from_ref(part)).unwrap());
        let snapshot = snapshot_of(&schema, batches, seed.is_multiple_of(2));
        parts[1..].iter().for_each(|asked| _ = check_fronts(&snapshot, asked, &mut rng));
    }
}

fn assert_sorts_to(rising: impl Array + 'static) {
    let len = rising.len();
    let falling = take(&rising, &UInt32Array::from_iter_values((0..len as u32).rev()), None).unwrap();
    let schema = Schema::new(Vec::new(), vec![Column::new(rising.data_type().clone(), false)]).unwrap().ordered(&[]);
    let batch = Batch::sort(&schema, &[Updates::new(vec![falling], Time(0), vec![1; len])]).unwrap();
    assert_eq!(batch.chunks()[0].updates(None).unwrap().columns, [Arc::new(rising) as ArrayRef]);
}

#[test]
fn floats_rise_from_minus_infinity_to_nan() {
    assert_sorts_to(Float64Array::from(vec![
        f64::NEG_INFINITY,
        -1.5,
        -5e-324,
        0.0,
        5e-324,
        2.0,
        f64::INFINITY,
        f64::NAN,
    ]));
    assert_sorts_to(Float32Array::from(vec![
        f32::NEG_INFINITY,
        -1.5,
        -1e-45,
        0.0,
        1e-45,
        2.0,
        f32::INFINITY,
        f32::NAN,
    ]));
}

#[test]
fn uuids_go_by_their_bytes_and_times_from_midnight() {
    let uuids = [0, 1, 1 << 63, 1 << 64, 1 << 127, u128::MAX].map(u128::to_be_bytes);
    assert_sorts_to(FixedSizeBinaryArray::try_from_iter(uuids.iter()).unwrap());
    assert_sorts_to(Time64MicrosecondArray::from(vec![0, 1, 1 << 32, 86_400_000_000]));
}
