//! Reads that leave out what cancels in the columns that they give.

use crate::reference::*;
use arrow::array::*;
use arrow::datatypes::DataType;
use proptest::proptest;
use proptest::test_runner::{Config, RngSeed};
use rand::prelude::*;
use repr::Time;
use std::collections::BTreeMap;
use std::sync::Arc;
use trace::*;

/// The sum of the counts of each row at each time.
fn sums(items: impl IntoIterator<Item = Updates>) -> BTreeMap<(Vec<u8>, Time), i128> {
    let mut sums = BTreeMap::new();
    for updates in items {
        for (row, bytes) in encode(&updates.columns, updates.len()).into_iter().enumerate() {
            *sums.entry((bytes, updates.times.get(row))).or_default() += i128::from(updates.diffs[row]);
        }
    }
    sums.retain(|_, sum| *sum != 0);
    sums
}

proptest! {
    #![proptest_config(Config { cases: 96, rng_seed: RngSeed::Fixed(1), failure_persistence: None, max_shrink_iters: 0, ..Config::default() })]

    #[test]
    fn a_net_projection_adds_up_to_the_same_as_its_input(seed: u64) {
        let mut source = Source::new(seed);
        let len = *[1, 2, 64, 65, 300, 9000].choose(&mut source.rng).unwrap();
        let updates = source.updates(len, 0, seed % 2);
        let batch = Batch::sort(&source.schema, std::slice::from_ref(&updates)).unwrap();
        let columns = Vec::from_iter((0..updates.columns.len()).filter(|_| source.rng.random_ratio(1, 3)));
        let projected = Updates { columns: columns.iter().map(|&column| updates.columns[column].clone()).collect(), ..updates };
        assert!(sums(batch.read(Read::all().project_net(columns)).map(Result::unwrap)) == sums([projected]));
    }

    #[test]
    fn a_net_probe_adds_up_to_the_same_as_a_plain_one(seed: u64) {
        let mut source = if seed.is_multiple_of(3) { Source::corrected(seed) } else { Source::new(seed) };
        let len = *[1, 65, 300, 5000].choose(&mut source.rng).unwrap();
        let runs = Vec::from_iter((0..source.rng.random_range(1..5)).map(|time| source.updates(len, time, time + 1)));
        let batch = |updates| Batch::sort(&source.schema, std::slice::from_ref(updates)).unwrap();
        let snapshot = Snapshot::of(&source.schema, runs.iter().map(batch));
        let keys = runs[0].slice(0, len.min(if source.schema.key().is_empty() { 2 } else { 40 }));
        let columns = Vec::from_iter((0..keys.columns.len()).filter(|_| source.rng.random_ratio(1, 3)));
        let found = |read| {
            let probe = snapshot.probe(&keys.columns[..source.schema.key().len()], keys.len(), read).unwrap();
            sums(probe.map(Result::unwrap).map(|Matches { probes, mut updates }| {
                updates.columns.push(Arc::new(probes));
                updates
            }))
        };
        for read in [Read::all(), Read::contents(Time(2)), Read::history(Time(1), Time(3))] {
            assert!(found(read.clone().project_net(columns.clone())) == found(read.project(columns.clone())));
        }
    }
}

#[test]
fn a_correction_is_left_out_unless_it_changes_a_column_that_is_read() {
    const KEYS: i64 = 10_000;
    let number = Column::new(DataType::Int64, false);
    let schema = Schema::new(vec![number.clone()], vec![number, Column::new(DataType::Utf8, true)]).unwrap();
    let version = |version: i64, diff: i64| {
        let note = |key: i64| format!("the same sixteen bytes, and then {}", if key % 2 == 0 { version } else { 0 });
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from_iter_values(0..KEYS)),
            Arc::new(Int64Array::from_iter_values((0..KEYS).map(|_| version))),
            Arc::new(StringArray::from_iter_values((0..KEYS).map(note))),
        ];
        Updates::new(columns, Time(1), vec![diff; KEYS as usize])
    };
    let batch = Batch::sort(&schema, &[version(0, -1), version(1, 1)]).unwrap();
    let given = |columns: &[usize]| -> i64 {
        batch.read(Read::all().project_net(columns)).map(|updates| updates.unwrap().len() as i64).sum()
    };
    assert_eq!([given(&[0]), given(&[0, 2]), given(&[0, 1])], [0, KEYS, 2 * KEYS]);
}
