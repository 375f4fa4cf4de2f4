//! Probes for few keys and for many, in batches whose key hashes are far from even.

use arrow::array::*;
use arrow::datatypes::{DataType, Int64Type};
use rand::prelude::*;
use repr::Time;
use std::collections::BTreeMap;
use std::sync::Arc;
use trace::*;

#[test]
fn a_probe_finds_every_row_of_its_keys_however_sparse_they_are_and_however_their_key_hashes_bunch() {
    let number = Column::new(DataType::Int64, false);
    let schema = Schema::new(vec![number.clone()], vec![number]).unwrap();
    let array = |numbers: &[i64]| Arc::new(Int64Array::from(numbers.to_vec())) as ArrayRef;
    let mut rng = StdRng::seed_from_u64(1);
    let all = Vec::from_iter(0..100_000);
    let key_hashes = schema.key_hashes(&[array(&all)], all.len()).unwrap();
    for (is_bunched, most_rows) in [(false, 1), (true, 1), (false, 3), (true, 12)] {
        let is_stored = |key: &&i64| {
            **key % 3 > 0 && (!is_bunched || (key_hashes[**key as usize] >> 58).is_multiple_of(8) || **key % 500 == 1)
        };
        let rows_of =
            BTreeMap::from_iter(all.iter().filter(is_stored).map(|&key| (key, rng.random_range(1..=most_rows))));
        let (keys, values): (Vec<i64>, Vec<i64>) =
            rows_of.iter().flat_map(|(&key, &rows)| (0..rows).map(move |value| (key, value))).unzip();
        let updates = Updates::new(vec![array(&keys), array(&values)], Time(1), vec![1; keys.len()]);
        let batch = Batch::sort(&schema, &[updates]).unwrap();
        let ends = batch.chunks().iter().flat_map(|chunk| {
            let keys = chunk.updates(None).unwrap().columns[0].as_primitive::<Int64Type>().clone();
            [keys.value(0), keys.value(keys.len() - 1)]
        });
        let ends = Vec::from_iter(ends);
        let snapshot = Snapshot::of(&schema, [batch]);
        for step in [1, 7, 60, 333, 5000] {
            let asked = Vec::from_iter(all.iter().step_by(step).chain(&ends).copied());
            let mut found = vec![0; asked.len()];
            for matches in snapshot.probe(&[array(&asked)], asked.len(), Read::all()).unwrap().map(Result::unwrap) {
                let keys = matches.updates.columns[0].as_primitive::<Int64Type>();
                for (&probe, &key) in matches.probes.values().iter().zip(keys.values()) {
                    assert_eq!(asked[probe as usize], key);
                    found[probe as usize] += 1;
                }
            }
            assert!(found.into_iter().eq(asked.iter().map(|key| rows_of.get(key).copied().unwrap_or(0))), "{step}");
        }
    }
}
