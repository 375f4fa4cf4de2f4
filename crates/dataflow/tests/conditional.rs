//! Conditional writes, against a map to which they are applied one at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use dataflow::local::LocalExchange;
use dataflow::{
    ConditionalWrites, Edit, Editor, Event, Input, Insert, Outcomes, Plan, Refusal, Routes, Step, Worker, WriteId,
};
use datafusion_common::ScalarValue;
use rand::prelude::*;
use repr::{ArrangementId, Time, WorkerId};
use trace::{Column, Read, Schema, Updates};

const TABLE: ArrangementId = ArrangementId(16);
const KEYS: i64 = 200;

/// A program is the value to store, or zero to delete. Its answer is the value that it found.
struct Swap;

impl Editor for Swap {
    fn edit(&self, _: ArrangementId, program: &[u8], row: &mut Option<Vec<ScalarValue>>) -> Vec<u8> {
        let Some(old) = row.take() else { return b"absent".to_vec() };
        *row = (program[0] > 0).then(|| vec![old[0].clone(), i64::from(program[0]).into()]);
        old[1].to_string().into()
    }
}

fn updates(columns: &[&[i64]], diff: i64) -> Updates {
    let arrays = columns.iter().map(|column| Arc::new(Int64Array::from(column.to_vec())) as ArrayRef);
    Updates::new(arrays.collect(), Time::MIN, vec![diff; columns[0].len()])
}

fn start(radices: &[u32], workers: &[u32]) -> Vec<Worker> {
    let mut plan = Plan::default();
    let column = || vec![Column::new(DataType::Int64, false)];
    plan.add_upsert_table(TABLE, Schema::new(column(), column()).unwrap()).unwrap();
    let plan = Arc::new(plan);
    let enter = |(me, exchange)| {
        let mut worker = Worker::default();
        // The last owns nothing, and must still get its answers.
        let routes = Routes::even(workers.iter().sum::<u32>() - 1);
        worker.enter(routes, WorkerId(me), Box::new(exchange), Time(1), plan.clone());
        worker.rebuild(Time(1));
        worker
    };
    (0..).zip(LocalExchange::connect_nodes(radices, workers, 1, 2)).map(enter).collect()
}

/// What each worker has heard, once all are idle.
fn settle(workers: &mut [Worker]) -> Vec<Outcomes> {
    while workers.iter_mut().map(Worker::step).filter(|&step| step == Step::Busy).count() > 0 {}
    let heard = |worker: &mut Worker| {
        let outcomes = std::iter::from_fn(|| worker.poll()).filter_map(|event| match event {
            Event::Decided { outcomes, .. } => Some(outcomes),
            Event::Failed { why } => panic!("{why}"),
            _ => None,
        });
        outcomes.last().unwrap_or_default()
    };
    workers.iter_mut().map(heard).collect()
}

fn stored(workers: &[Worker], time: Time) -> Vec<(i64, i64)> {
    let mut rows = Vec::new();
    for updates in workers.iter().flat_map(|worker| worker.reader(TABLE).unwrap().read(Read::contents(time))) {
        let updates = updates.unwrap();
        assert!(updates.diffs.iter().all(|&diff| diff == 1));
        let column = |index: usize| updates.columns[index].as_primitive::<Int64Type>().values().to_vec();
        rows.extend(column(0).into_iter().zip(column(1)));
    }
    rows.sort_unstable();
    rows
}

#[test]
fn upserts_then_edits_then_whole_inserts_take_effect_however_many_hops_lie_between_workers() {
    let shapes: [(&[u32], &[u32]); 7] = [
        (&[2], &[1; 2]),
        (&[5], &[1; 5]),
        (&[2, 3], &[1; 6]),
        (&[2, 2, 2], &[1; 8]),
        (&[], &[3]),
        (&[2], &[2, 3]),
        (&[2, 2], &[3, 1, 2, 2]),
    ];
    for (radices, workers) in shapes {
        let mut random = StdRng::seed_from_u64(radices.len() as u64);
        let mut workers = start(radices, workers);
        let mut table = BTreeMap::new();
        let mut refusals_seen = BTreeSet::new();
        for time in (2..150).map(Time) {
            let mut shares = vec![ConditionalWrites::default(); workers.len()];
            let upserted = Vec::from_iter((0..20).map(|_| random.random_range(0..KEYS)));
            let diff = if random.random_bool(0.2) { 1 } else { -1 };
            for &key in &upserted {
                _ = if diff > 0 { table.insert(key, key) } else { table.remove(&key) };
            }
            let mut answers = vec![BTreeMap::new(); workers.len()];
            for id in (0..random.random_range(0..60)).map(WriteId) {
                let (key, value) = (random.random_range(0..KEYS), random.random_range(0..3_u8));
                let old = table.remove(&key);
                table.extend(old.filter(|_| value > 0).map(|_| (key, i64::from(value))));
                let sender = random.random_range(0..workers.len());
                shares[sender].edits.push(Edit {
                    id,
                    table: TABLE,
                    key: updates(&[&[key]], 1),
                    program: [value].into(),
                });
                answers[sender].insert(id, old.map_or("absent".to_owned(), |old| old.to_string()).into_bytes());
            }
            let mut inserts = BTreeMap::<WriteId, Vec<i64>>::new();
            let is_only_row = random.random_bool(0.3);
            for row in 0..30 {
                let id = WriteId(100 + if is_only_row { row } else { random.random_range(0..12) });
                let key = random.random_range(0..KEYS);
                inserts.entry(id).or_default().push(key);
                let insert = Insert { id, table: TABLE, rows: updates(&[&[key], &[-1]], 1), is_only_row };
                shares.choose_mut(&mut random).unwrap().inserts.push(insert);
            }

            let updates = updates(&[&upserted, &upserted], diff);
            let mut inputs = vec![Input { table: TABLE, updates, presorted: None, producer: "p".into(), ordinal: 0 }];
            for (worker, share) in workers.iter_mut().zip(shares) {
                worker.open_with(time, std::mem::take(&mut inputs), share, Arc::new(Swap));
            }
            let heard = settle(&mut workers);
            assert_eq!(Vec::from_iter(heard.iter().map(|it| it.answers.clone())), answers);
            let before_inserts = table.clone();
            let mut wanted_earlier = BTreeSet::new();
            for (id, keys) in inserts {
                let distinct = BTreeSet::from_iter(keys.iter().copied());
                let is_duplicate =
                    distinct.len() < keys.len() || keys.iter().any(|key| before_inserts.contains_key(key));
                let refusal = (is_duplicate || !distinct.is_disjoint(&wanted_earlier)).then_some(is_duplicate);
                for found in heard.iter().map(|it| it.refusals.get(&id)) {
                    assert_eq!(found.map(|why| *why != Refusal::Contended), refusal, "{id:?} of {keys:?} at {time}");
                }
                table.extend(keys.iter().filter(|_| refusal.is_none()).map(|&key| (key, -1)));
                wanted_earlier.extend(distinct);
                refusals_seen.insert(refusal);
            }
            assert_eq!(stored(&workers, time), Vec::from_iter(table.clone()));
            workers.iter_mut().for_each(|worker| worker.commit(time, Time(time.0 / 20 * 20), &BTreeMap::new()));
        }
        assert_eq!(refusals_seen.len(), 3);
    }
}
