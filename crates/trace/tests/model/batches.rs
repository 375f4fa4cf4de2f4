//! Sorting, merging and cutting batches, and the values that they hold.

use crate::reference::*;
use crate::spines::{numbers, numbers_schema};
use arrow::array::*;
use arrow::datatypes::DataType;
use proptest::proptest;
use proptest::test_runner::{Config, RngSeed};
use rand::prelude::*;
use repr::{HashRange, HashRanges, Time};
use std::sync::Arc;
use trace::*;

fn stored(batch: &Batch) -> Map {
    observed(batch.schema(), batch.chunks().iter().map(|chunk| chunk.updates(None)))
}

fn map_of(schema: &Schema, parts: &[Updates]) -> Map {
    let mut map = Map::new();
    add(&mut map, parts.iter().flat_map(|part| list(schema, part)));
    map
}

fn assert_numbers_stand_for_keys(grouping: &mut Grouping, keys: &[ArrayRef], len: usize) {
    let numbers = grouping.number(keys, len).unwrap();
    let numbered = encode(&grouping.keys().unwrap(), grouping.len());
    assert!(numbers.iter().map(|&number| &numbered[number as usize]).eq(&encode(keys, len)));
}

proptest! {
    #![proptest_config(Config { cases: 48, rng_seed: RngSeed::Fixed(1), failure_persistence: None, max_shrink_iters: 0, ..Config::default() })]

    #[test]
    fn a_grouping_gives_each_key_one_number(seed: u64) {
        let mut source = Source::new(seed);
        let (key, mut distinct) = (source.schema.key().to_vec(), std::collections::BTreeSet::new());
        let mut grouping = Grouping::new(key.clone()).unwrap();
        for len in [1, 0, 3, 5000, 1, 12_000] {
            let keys = &source.updates(len, 0, 0).columns[..key.len()];
            assert_numbers_stand_for_keys(&mut grouping, keys, len);
            distinct.extend(encode(keys, len));
            assert_eq!(grouping.len(), distinct.len());
        }
    }

    #[test]
    fn sorting_merging_and_splitting_keep_every_update(seed: u64) {
        let mut source = Source::new(seed);
        let (schema, last) = (source.schema.clone(), seed % 3 * 10);
        let parts = [0, 1, 300, 5000, 12_000].map(|len| source.updates(len, 0, last));
        let (map, sorted) = (map_of(&schema, &parts), Batch::sort(&schema, &parts).unwrap());
        assert!(stored(&sorted) == map);

        let batches = parts.map(|part| Batch::sort(&schema, &[part]).unwrap());
        assert!(stored(&Batch::merge(&schema, &batches)) == map);

        let routes = Vec::from_iter(HashRange::ALL.split(20).map(|range| (range, source.rng.random_range(0..3))));
        for (part, batch) in sorted.split(routes.iter().copied(), 3).iter().enumerate() {
            let key_hashes = HashRanges::from_iter(routes.iter().filter(|route| route.1 == part).map(|route| route.0));
            assert!(stored(batch) == expected(&map, &Read::all().within(key_hashes)));
        }
        let in_range = expected(&map, &Read::all().within(routes[7].0));
        assert!(stored(&sorted.slice(routes[7].0)) == in_range);
    }
}

#[test]
fn wide_rows_with_much_text_have_one_order_however_they_are_sorted_and_merged() {
    for seed in 0..6 {
        let types = TYPES.into_iter().chain(vec![DataType::Utf8; 8]);
        let value = types.map(|data_type| Column::new(data_type, seed % 2 == 0)).collect();
        let schema = Schema::new(vec![Column::new(DataType::Utf8, false)], value).unwrap();
        let mut source = Source::of(schema.clone(), StdRng::seed_from_u64(seed), 12_000);
        let parts = [9000, 1, 4000, 700].map(|len| source.updates(len, 0, seed % 3));
        let sorted = Batch::sort(&schema, &parts).unwrap();
        assert!(stored(&sorted) == map_of(&schema, &parts));
        let merged = Batch::merge(&schema, &parts.map(|part| Batch::sort(&schema, &[part]).unwrap()));
        let in_order =
            |batch: &Batch| Vec::from_iter(batch.read(Read::all()).flat_map(|it| list(&schema, &it.unwrap())));
        assert!(in_order(&merged) == in_order(&sorted), "seed {seed}");
    }
}

#[test]
fn input_that_is_in_order_of_key_hash_or_nearly_so_gives_the_batch_that_any_other_order_does() {
    for seed in 0..24 {
        let mut source = if seed % 3 == 0 { Source::corrected(seed) } else { Source::new(seed) };
        let schema = source.schema.clone();
        let drawn = source.updates(14_000, 0, seed % 2 * 3);
        let key_hashes = schema.key_hashes(&drawn.columns[..schema.key().len()], drawn.len()).unwrap();
        let mut rows = Vec::from_iter(0..drawn.len() as u32);
        rows.sort_by_key(|&row| key_hashes[row as usize]);
        if seed % 4 == 3 {
            rows.rotate_left(*[1, 16, 3088, 13_999].choose(&mut source.rng).unwrap());
        }
        let mut cuts =
            Vec::from_iter((0..[0, 5, 300][seed as usize / 3 % 3]).map(|_| source.rng.random_range(0..rows.len())));
        cuts.extend([0, 0, 3072, rows.len(), rows.len()]);
        cuts.sort_unstable();
        let part = |cut: &[usize]| drawn.take(&UInt32Array::from(rows[cut[0]..cut[1]].to_vec())).unwrap();
        let listed = |parts: &[Updates]| {
            let batch = Batch::decode(&schema, Batch::sort(&schema, parts).unwrap().to_bytes()).unwrap();
            Vec::from_iter(batch.chunks().iter().flat_map(|chunk| list(&schema, &chunk.updates(None).unwrap())))
        };
        let (sorted, all) = (listed(&Vec::from_iter(cuts.windows(2).map(part))), [drawn.clone()]);
        assert!(sorted == listed(&all) && Map::from_iter(sorted) == map_of(&schema, &all), "seed {seed}");
    }
}

#[test]
fn texts_of_every_length_are_read_back_and_bytes_that_are_not_text_are_refused() {
    let (text, bytes) = (Column::new(DataType::Utf8, true), Column::new(DataType::Binary, true));
    let schema = Schema::new(vec![], vec![text, bytes]).unwrap();
    for (letter, longest) in ["a", "é"].into_iter().flat_map(|letter| [30, 47, 70, 300].map(|it| (letter, it))) {
        let text = |len: usize| (!len.is_multiple_of(7)).then(|| letter.repeat(len / letter.len()) + &len.to_string());
        let texts = StringArray::from_iter((0..longest).map(text));
        let columns: Vec<ArrayRef> = vec![Arc::new(texts.clone()), Arc::new(BinaryArray::from(texts))];
        let parts = [Updates::new(columns, Time(1), vec![1; longest])];
        let batch = Batch::sort(&schema, &parts).unwrap();
        assert!(stored(&batch) == map_of(&schema, &parts));

        let mut damaged = batch.to_bytes()[0].to_vec();
        let repeated = letter.repeat(8 / letter.len());
        let tails = damaged.windows(9).position(|it| it.starts_with(repeated.as_bytes()) && it[8].is_ascii_digit());
        damaged[tails.unwrap()] = 0xff;
        let checksum = crc_fast::crc32_iscsi(&damaged[4..]);
        damaged[..4].copy_from_slice(&checksum.to_le_bytes());
        let read = Chunk::decode(&schema, damaged.into()).and_then(|chunk| chunk.updates(None));
        assert_eq!(read, Err(Error::Damaged("its text is not UTF-8")), "{letter} {longest}");
    }
}

#[test]
fn input_larger_than_one_sort_is_still_one_batch() {
    let mut source = Source::of(numbers_schema(), StdRng::seed_from_u64(3), 200_000);
    let parts = [source.updates(300_000, 1, 2)];
    assert!(stored(&Batch::sort(&source.schema, &parts).unwrap()) == map_of(&source.schema, &parts));
}

#[test]
fn keys_and_values_whose_hashes_collide_stay_apart() {
    // A pair's hash is that of the second word xor a function of the first, so any first word has a colliding second.
    let state = |word: u64| {
        let mixed = (0x243f_6a88_85a3_08d3 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mixed ^ mixed >> 32
    };
    let pair = vec![Column::new(DataType::UInt64, false); 2];
    let schema = Schema::new(pair.clone(), pair).unwrap();
    let mut rng = StdRng::seed_from_u64(5);
    let mut colliding = |len: usize, firsts: u64| -> Vec<ArrayRef> {
        let first = UInt64Array::from_iter_values((0..len).map(|_| rng.random_range(0..firsts)));
        let second =
            UInt64Array::from_iter_values(first.values().iter().map(|&word| state(word) ^ rng.random_range(0..2)));
        vec![Arc::new(first), Arc::new(second)]
    };
    let parts = [1, -1, 1]
        .map(|diff| Updates::new([colliding(9000, 40), colliding(9000, 90)].concat(), Time(1), vec![diff; 9000]));
    let map = map_of(&schema, &parts);
    assert_eq!(std::collections::BTreeSet::from_iter(map.keys().map(|(row, _)| row.0)).len(), 2);

    let snapshot = Snapshot::of(&schema, parts.map(|part| Batch::sort(&schema, &[part]).unwrap()));
    assert!(observed(&schema, snapshot.read(Read::all())) == map);
    assert_numbers_stand_for_keys(&mut Grouping::new(schema.key().to_vec()).unwrap(), &colliding(9000, 40), 9000);
    let keys = colliding(6, 40);
    let mut found = vec![Map::new(); 6];
    for Matches { probes, updates } in snapshot.probe(&keys, 6, Read::all()).unwrap().map(Result::unwrap) {
        probes
            .values()
            .iter()
            .zip(list(&schema, &updates))
            .for_each(|(&probe, update)| add(&mut found[probe as usize], [update]));
    }
    for (key, found) in encode(&keys, 6).iter().zip(found) {
        assert!(found.iter().eq(map.iter().filter(|((row, _), _)| row.1 == *key)));
    }
}

#[test]
fn one_key_among_many_that_collide_is_found_without_reading_the_others() {
    let colliding = |firsts: std::ops::Range<u64>| -> Vec<ArrayRef> {
        let mixed = firsts.clone().map(|word| (0x243f_6a88_85a3_08d3 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let seconds = UInt64Array::from_iter_values(mixed.map(|mixed| mixed ^ mixed >> 32));
        vec![Arc::new(UInt64Array::from_iter_values(firsts)), Arc::new(seconds)]
    };
    let schema = Schema::new(vec![Column::new(DataType::UInt64, false); 2], vec![]).unwrap();
    let batch = |firsts| Batch::sort(&schema, &[Updates::new(colliding(firsts), Time(1), vec![1; 100_000])]).unwrap();
    let snapshot = Snapshot::of(&schema, [batch(0..100_000), batch(50_000..150_000)]);
    let probe = |firsts: std::ops::Range<u64>| {
        let probe = snapshot.probe(&colliding(firsts.clone()), firsts.count(), Read::all()).unwrap();
        Vec::from_iter(probe.map(|matches| matches.unwrap().updates.diffs.to_vec()))
    };
    assert_eq!(probe(49_999..50_001), [[1], [2]]);
    assert_eq!(probe(200_000..200_001).concat(), [0; 0]);
    assert_eq!(probe(0..200_000).concat().iter().sum::<i64>(), 200_000);
}

#[test]
fn a_null_key_stays_apart_from_the_number_that_has_its_key_hash() {
    let schema = Schema::new(vec![Column::new(DataType::UInt64, true)], vec![]).unwrap();
    let both: ArrayRef = Arc::new(UInt64Array::from(vec![None, Some(0xa409_3822_299f_31d1)]));
    let key_hashes = schema.key_hashes(std::slice::from_ref(&both), 2).unwrap();
    assert_eq!(key_hashes[0], key_hashes[1]);
    let batch = Batch::sort(&schema, &[Updates::new(vec![both.clone()], Time(1), vec![1, 2])]).unwrap();
    for (row, count) in [(0, 1), (1, 2)] {
        let found = Snapshot::of(&schema, [batch.clone()]).probe(&[both.slice(row, 1)], 1, Read::all()).unwrap();
        assert_eq!(Vec::from_iter(found.flat_map(|found| found.unwrap().updates.diffs.to_vec())), [count]);
    }
    assert_numbers_stand_for_keys(&mut Grouping::new(schema.key().to_vec()).unwrap(), &[both], 2);
}

#[test]
fn there_is_one_nan_and_one_zero() {
    let schema = Schema::new(vec![Column::new(DataType::Float64, false)], vec![]).unwrap();
    let floats = Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN, f64::from_bits(u64::MAX)]);
    let batch = Batch::sort(&schema, &[Updates::new(vec![Arc::new(floats)], Time(1), vec![1, -1, 1, 1, 1])]).unwrap();
    assert_eq!(batch.chunks()[0].updates(None).unwrap().diffs[..], [3]);
}

#[test]
fn updates_that_do_not_fit_the_schema_are_refused() {
    let whole: ArrayRef = Arc::new(Int64Array::from(vec![1, 2]));
    let wrong: [ArrayRef; 3] =
        [Arc::new(Int32Array::from(vec![1, 2])), Arc::new(Int64Array::from(vec![Some(1), None])), whole.slice(0, 1)];
    for columns in wrong.map(|column| vec![whole.clone(), column]).into_iter().chain([vec![whole.clone()]]) {
        let sorted = Batch::sort(&numbers_schema(), &[Updates::new(columns, Time(1), vec![1, 1])]);
        assert!(matches!(sorted, Err(Error::Mismatch(_))), "{sorted:?}");
    }
}

#[test]
fn what_does_not_vary_takes_no_space() {
    let batch = numbers(1 << 40..(1 << 40) + (1 << 16), |_| 7, 1_800_000_000_000, 1);
    assert!(batch.size_bytes() < (2 << 16) * 11 / 10, "{} bytes", batch.size_bytes());
}

#[test]
fn long_strings_make_short_chunks_and_short_items() {
    let schema = Schema::new(vec![], vec![Column::new(DataType::Utf8, false)]).unwrap();
    let texts = StringArray::from_iter_values((0..300).map(|id| format!("{id:>60000}")));
    let batch = Batch::sort(&schema, &[Updates::new(vec![Arc::new(texts)], Time(1), vec![1; 300])]).unwrap();
    assert!(batch.chunks().iter().all(|chunk| chunk.size_bytes() < 400_000));
    assert!(batch.read(Read::all()).all(|updates| updates.unwrap().len() < 10));
    let sizes =
        Snapshot::of(&schema, [batch]).probe(&[], 100, Read::all()).unwrap().map(|item| item.unwrap().probes.len());
    assert_eq!(sizes.inspect(|&size| assert!(size < 100)).sum::<usize>(), 30_000);
}

#[test]
fn a_merge_takes_few_long_strings_at_a_time_even_right_after_short_ones() {
    let schema = Schema::new(numbers_schema().key().to_vec(), vec![Column::new(DataType::Utf8, false)]).unwrap();
    for long_key in [0, 1] {
        let batches = (0..2).map(|part| {
            let rows = (0..4096).map(|id| (1 - long_key, format!("{part} {id}")));
            let rows = rows.chain((0..100).map(|id| (long_key, format!("{part} {id:>60000}"))));
            let (keys, texts): (Vec<i64>, Vec<String>) = rows.collect();
            let columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from(keys)), Arc::new(StringArray::from(texts))];
            Batch::sort(&schema, &[Updates::new(columns, Time(1), vec![1; 4196])]).unwrap()
        });
        for updates in Snapshot::of(&schema, batches).read(Read::all()) {
            assert!(updates.unwrap().columns[1].as_string::<i32>().values().len() < 2_000_000);
        }
    }
}

#[test]
fn only_heavy_keys_fill_chunks() {
    let batch = numbers(0..50_000, |id| if id < 30_000 { 0 } else { 1 + id / 99 }, 1, 1);
    let snapshot = Snapshot::of(&batch.schema().clone(), [batch]);
    let filled: usize = snapshot.filled_chunks(&Read::all()).map(|chunk| chunk.len()).sum();
    assert!((15_000..=30_100).contains(&filled), "{filled}");
}

#[test]
fn a_projection_picks_columns_after_consolidating() {
    let items = numbers(0..3, |_| 7, 1, 1).read(Read::all().project([0])).collect::<Result<Vec<_>>>();
    assert_eq!(items, Ok(vec![Updates::new(vec![Arc::new(Int64Array::from(vec![7; 3]))], Time(1), vec![1; 3])]));
}
