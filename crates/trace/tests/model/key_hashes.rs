//! Key hashes never change, and sets of them behave as sets.

use arrow::array::*;
use arrow::datatypes::{DataType, Int32Type};
use proptest::prelude::*;
use repr::{HashRange, HashRanges};
use std::sync::Arc;
use trace::*;

#[test]
fn key_hashes_are_a_stored_format() {
    let columns: [ArrayRef; 2] = [
        Arc::new(Int64Array::from(vec![Some(1), None, Some(-5)])),
        Arc::new(StringArray::from(vec![Some(""), Some("more than sixteen bytes"), None])),
    ];
    assert_eq!(hash_rows(&columns, 3).unwrap(), [1161641747790270426, 13997802420829416528, 14355825198799650339]);
}

#[test]
fn a_key_hash_depends_on_neither_encoding_nor_nullability() {
    let texts = ["", "depot", "a name of more than sixteen bytes"];
    let plain: ArrayRef = Arc::new(StringArray::from_iter_values(["skipped"].iter().chain(&texts)));
    let encodings: [ArrayRef; 3] = [
        plain.slice(1, 3),
        Arc::new(StringViewArray::from_iter_values(texts)),
        Arc::new(DictionaryArray::<Int32Type>::from_iter(texts)),
    ];
    let expected = hash_rows(&encodings[..1], 3).unwrap();
    for (array, nullable) in encodings.iter().flat_map(|array| [(array, false), (array, true)]) {
        let schema = Schema::new(vec![Column::new(DataType::Utf8, nullable)], vec![]).unwrap();
        assert_eq!(schema.key_hashes(std::slice::from_ref(array), 3).unwrap(), expected);
    }
}

#[test]
fn pieces_start_at_the_keys_key_hash_and_fall_one_in_each_equal_range() {
    let schema = Schema::with_salt(vec![Column::new(DataType::Int64, false)], vec![]).unwrap();
    let keys: [ArrayRef; 2] = [Arc::new(Int64Array::from(vec![42; 16])), Arc::new(Int32Array::from_iter_values(0..16))];
    let mut key_hashes = schema.key_hashes(&keys, 16).unwrap();
    assert_eq!(key_hashes[0], hash_rows(&keys[..1], 16).unwrap()[0]);
    key_hashes.sort();
    assert!(HashRange::ALL.split(16).zip(key_hashes).all(|(range, key_hash)| range.contains(key_hash)));
}

#[test]
fn regular_keys_are_spread_evenly() {
    for stride in [1, 128, 1000, 1 << 32, 1 << 46] {
        let keys: ArrayRef = Arc::new(Int64Array::from_iter_values((0..128_000).map(|id| id * stride)));
        let mut counts = [0; 128];
        hash_rows(&[keys], 128_000).unwrap().iter().for_each(|key_hash| counts[(key_hash >> 57) as usize] += 1);
        assert!(counts.iter().all(|count| (850..1150).contains(count)), "stride {stride}: {counts:?}");
    }
}

/// Places at both ends of the space.
const KEY_HASHES: [u64; 8] = [0, 1, 2, 3, u64::MAX - 3, u64::MAX - 2, u64::MAX - 1, u64::MAX];

fn ranges() -> impl Strategy<Value = Vec<HashRange>> {
    prop::collection::vec((0..8usize, 0..8usize).prop_map(|(a, b)| HashRange::new(KEY_HASHES[a], KEY_HASHES[b])), 0..4)
}

proptest! {
    #[test]
    fn set_operations_agree_with_membership(left in ranges(), right in ranges()) {
        let (a, b) = (HashRanges::from(left.clone()), HashRanges::from(right.clone()));
        for key_hash in KEY_HASHES {
            let [in_a, in_b] = [&left, &right].map(|ranges| ranges.iter().any(|range| range.contains(key_hash)));
            let results = [a.union(&b), a.intersection(&b), a.difference(&b), a.complement()];
            prop_assert_eq!(results.map(|set| set.contains(key_hash)), [in_a || in_b, in_a && in_b, in_a && !in_b, !in_a]);
        }
        prop_assert_eq!(a.union(&a.complement()), HashRanges::all());
    }
}
