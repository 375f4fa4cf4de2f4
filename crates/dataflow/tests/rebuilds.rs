//! What a rebuild costs and holds up, and which keys are spread by one or by their bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use arrow::datatypes::DataType;
use dataflow::local::{LocalCluster, LocalExchange};
use dataflow::{Event, Input, Plan, Reducer, Routes, SpineId, Step, Worker};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use repr::{ArrangementId, Time, WorkerId};
use trace::{Batch, Column, Read, Schema, Updates};

const TABLE: ArrangementId = ArrangementId(1);
const WORKERS: u32 = 4;
/// Each tick is then a review of hot keys.
const TICK_MS: u64 = 100;

fn table(value: DataType) -> Plan {
    let schema = Schema::new(vec![Column::new(DataType::Int64, false)], vec![Column::new(value, false)]).unwrap();
    let mut plan = Plan::default();
    plan.add_table(TABLE, schema).unwrap();
    plan
}

fn rows(keys: impl IntoIterator<Item = i64>, values: ArrayRef) -> Vec<Input> {
    let diffs = vec![1; values.len()];
    let updates = Updates::new(vec![Arc::new(Int64Array::from_iter_values(keys)), values], Time::MIN, diffs);
    vec![Input { table: TABLE, updates, presorted: None, producer: "".into(), ordinal: 0 }]
}

/// One row for each id, under the key `id % keys`.
fn numbers(ids: Range<i64>, keys: i64) -> Vec<Input> {
    rows(ids.clone().map(|id| id % keys), Arc::new(Int64Array::from_iter_values(ids)))
}

struct Cluster {
    workers: Vec<Worker>,
    plan: Arc<Plan>,
    time: Time,
    saved: Vec<(SpineId, Batch)>,
}

impl Cluster {
    fn new(plan: Plan) -> Cluster {
        let workers = Vec::from_iter((0..WORKERS).map(|_| Worker::default()));
        let mut cluster = Cluster { workers, plan: Arc::new(plan), time: Time::MIN, saved: Vec::new() };
        cluster.lose(0..0);
        cluster.settle();
        cluster
    }

    /// Begins a generation in which some workers have nothing, and steps only until the tables are loaded.
    fn lose(&mut self, lost: Range<usize>) {
        self.workers[lost].iter_mut().for_each(Worker::clear);
        for ((me, exchange), worker) in (0..).zip(LocalExchange::connect(&[WORKERS], 1 << 20)).zip(&mut self.workers) {
            worker.enter(Routes::even(WORKERS), WorkerId(me), Box::new(exchange), self.time, self.plan.clone());
            self.saved.iter().for_each(|(spine, batch)| worker.load(*spine, batch.clone(), Time::MIN));
            worker.rebuild(Time::MIN);
        }
        self.step_until_all_say(|event| matches!(event, Event::Loaded));
    }

    fn step_until_all_say(&mut self, is_awaited: fn(&Event) -> bool) {
        let mut heard = 0;
        while heard < WORKERS {
            assert!(self.step(), "the workers are stuck");
            for event in self.workers.iter_mut().flat_map(|worker| std::iter::from_fn(|| worker.poll())) {
                heard += u32::from(is_awaited(&event));
                if let Event::Tables { batches, .. } = event {
                    self.saved.extend(batches);
                }
            }
        }
    }

    fn step(&mut self) -> bool {
        self.workers.iter_mut().map(Worker::step).filter(|&step| step == Step::Busy).count() > 0
    }

    /// Steps no further than the tick needs, and commits it.
    fn tick(&mut self, mut inputs: Vec<Input>) {
        self.time = Time(self.time.0 + TICK_MS);
        self.workers.iter_mut().for_each(|worker| worker.open(self.time, std::mem::take(&mut inputs)));
        self.step_until_all_say(|event| matches!(event, Event::Done { .. }));
        self.workers.iter_mut().for_each(|worker| worker.commit(self.time, Time::MIN, &BTreeMap::new()));
    }

    /// Lets every view catch up.
    fn settle(&mut self) {
        for _ in 0..4 {
            while self.step() {}
            self.tick(Vec::new());
        }
    }

    /// The sum of an arrangement's counts, if it is up to date.
    fn count(&self, id: ArrangementId) -> Option<i64> {
        let count = |worker: &Worker| {
            let reader = worker.reader(id).filter(|reader| reader.frontier >= self.time)?;
            Some(
                reader.read(Read::contents(self.time)).map(|rows| rows.unwrap().diffs.iter().sum::<i64>()).sum::<i64>(),
            )
        };
        self.workers.iter().map(count).sum()
    }

    fn figure(&self, id: ArrangementId, of: fn(&dataflow::ArrangementStats) -> u64) -> Vec<u64> {
        self.workers.iter().map(|worker| of(worker.stats().iter().find(|stats| stats.id == id).unwrap())).collect()
    }

    fn hot_keys(&self, id: ArrangementId) -> u64 {
        self.figure(id, |stats| stats.hot_keys as u64)[0]
    }
}

#[test]
fn a_view_that_is_slow_to_rebuild_holds_up_neither_ticks_nor_other_views() {
    for lost in [0..1, 0..WORKERS as usize] {
        let mut plan = table(DataType::Int64);
        let index = plan.derive(plan.get(TABLE).unwrap().project([1, 0]).unwrap(), 1, None).unwrap();
        let quick = plan.derive(plan.get(index).unwrap(), 1, Some(Reducer::Distinct)).unwrap();
        let slow = plan.derive(plan.join(TABLE, TABLE).unwrap().project([0]).unwrap(), 1, None).unwrap();
        let mut cluster = Cluster::new(plan);
        cluster.tick(numbers(0..16_000, 8));
        cluster.settle();
        cluster.lose(lost);
        let mut ids = 16_000;
        while ids == 16_000 || cluster.count(quick).is_none() {
            cluster.tick(numbers(ids..ids + 8, 8));
            ids += 8;
            assert_eq!(cluster.count(TABLE), Some(ids));
        }
        assert_eq!(cluster.count(quick), Some(ids));
        assert_eq!(cluster.workers.iter().map(|worker| worker.frontier(slow)).min(), Some(None));
        cluster.settle();
        assert_eq!(cluster.count(slow), Some(8 * (ids / 8).pow(2)));
    }
}

#[test]
fn a_failure_during_a_rebuild_loses_nothing_that_the_survivors_had() {
    let mut plan = table(DataType::Int64);
    let pairs = plan.derive(plan.join(TABLE, TABLE).unwrap().project([0]).unwrap(), 1, None).unwrap();
    let mut cluster = Cluster::new(plan);
    cluster.tick(numbers(0..32_000, 32));
    cluster.settle();
    let stored = |cluster: &Cluster| cluster.figure(pairs, |stats| stats.spines.stored_updates as u64);
    cluster.lose(0..1);
    cluster.tick(numbers(32_000..32_032, 32));
    assert_eq!(cluster.count(pairs), None);
    cluster.lose(1..2);
    assert!(stored(&cluster)[2..].iter().all(|&updates| updates > 0), "{:?}", stored(&cluster));
    cluster.settle();
    assert_eq!(cluster.count(pairs), Some(32 * 1_001 * 1_001));
}

#[test]
fn a_rebuilt_view_spreads_its_inputs_hot_key_only_if_it_keeps_the_rows() {
    let mut plan = table(DataType::Int64);
    let mut below = |bound: i64| {
        let rows = plan.get(TABLE).unwrap();
        let is_below = Arc::new(BinaryExpr::new(rows.column(1).unwrap(), Operator::Lt, lit(bound)));
        plan.derive(rows.filter(is_below).unwrap(), 1, None).unwrap()
    };
    let [one, half] = [1, 50_000].map(&mut below);
    let mut cluster = Cluster::new(plan);
    cluster.tick(numbers(0..100_000, 1));
    cluster.settle();
    cluster.lose(0..WORKERS as usize);
    while cluster.step() {}
    assert_eq!([TABLE, one, half].map(|id| cluster.hot_keys(id)), [1, 0, 1]);
    assert_eq!([one, half].map(|id| cluster.count(id)), [Some(1), Some(50_000)]);
}

#[test]
fn a_reader_can_put_together_rows_from_before_and_after_a_rebuild_that_spreads_the_same_key() {
    let mut plan = table(DataType::Int64);
    let rows = plan.get(TABLE).unwrap();
    let is_below = Arc::new(BinaryExpr::new(rows.column(1).unwrap(), Operator::Lt, lit(50_000_i64)));
    let half = plan.derive(rows.filter(is_below).unwrap(), 1, None).unwrap();
    let mut cluster = Cluster::new(plan);
    cluster.tick(numbers(0..100_000, 1));
    cluster.settle();
    let time = cluster.time;
    let before = cluster.workers[0].reader(half).unwrap().hot_keys(time, time);
    cluster.lose(0..WORKERS as usize);
    while cluster.step() {}
    assert!(!before.is_empty());
    assert_eq!(cluster.workers[0].reader(half).unwrap().hot_keys(time, time), before);
}

#[test]
fn a_key_of_few_wide_rows_is_spread_once_every_node_has_room_to_move_it() {
    let mut random = StdRng::seed_from_u64(0);
    let texts = StringArray::from_iter_values((0..1_000).map(|_| Alphanumeric.sample_string(&mut random, 10_000)));
    let mut cluster = Cluster::new(table(DataType::Utf8));
    cluster.workers[2].set_spare_bytes(10_000_000);
    cluster.tick(rows([7; 1_000], Arc::new(texts)));
    cluster.settle();
    assert_eq!(cluster.hot_keys(TABLE), 0);
    cluster.workers[2].set_spare_bytes(100_000_000);
    // Long enough to be gathered again, if it were taken to be cold.
    for _ in 0..300 {
        cluster.tick(Vec::new());
    }
    let reader = cluster.workers[0].reader(TABLE).unwrap();
    assert!(!reader.hot_keys(cluster.time, cluster.time).is_empty());
    assert!(!reader.hot_keys(Time::MIN, cluster.time).moves_in(Time(20 * TICK_MS), cluster.time));
    assert_eq!(cluster.count(TABLE), Some(1_000));
}

#[test]
fn the_history_since_a_checkpoint_is_let_go_only_if_that_frees_much() {
    for replaces_rows in [false, true] {
        let mut cluster = Cluster::new(table(DataType::Int64));
        let lot = |number: i64| numbers(4000 * number..4000 * (number + 1), i64::MAX);
        cluster.tick(lot(0));
        let saved = cluster.time;
        cluster.workers.iter_mut().for_each(|worker| worker.set_checkpoints(saved, saved));
        for number in 1..40 {
            let mut retractions = if replaces_rows { lot(number - 1) } else { Vec::new() };
            retractions.iter_mut().for_each(|input| input.updates.diffs = vec![-1; 4000].into());
            cluster.tick(lot(number).into_iter().chain(retractions).collect());
            let time = cluster.time;
            cluster.workers.iter_mut().for_each(|worker| worker.commit(time, time, &BTreeMap::new()));
            while cluster.step() {}
        }
        let can_follow = |worker: &Worker| worker.image(cluster.time).unwrap().can_follow(saved);
        assert!(cluster.workers.iter().all(|worker| can_follow(worker) != replaces_rows), "{replaces_rows}");
    }
}

#[test]
fn a_table_keeps_history_for_a_retained_view_only_while_that_is_not_paused() {
    let mut plan = table(DataType::Int64);
    let view = plan.derive(plan.get(TABLE).unwrap().project([1, 0]).unwrap(), 1, None).unwrap();
    plan.retain(view, 5_000);
    let mut cluster = LocalCluster::new(1, Arc::default(), Time::MIN).unwrap();
    for (paused, time, since) in [(None, 10_000, 5_000), (Some(view), 11_000, 11_000), (None, 20_000, 15_000)] {
        plan.set_pace(BTreeSet::from_iter(paused), BTreeSet::new());
        cluster.set_plan(&Arc::new(plan.clone()));
        cluster.tick(Time(time), Vec::new()).unwrap();
        assert_eq!(cluster.workers()[0].reader(TABLE).unwrap().since, Time(since));
    }
}
