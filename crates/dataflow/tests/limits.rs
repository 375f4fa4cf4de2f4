//! What happens at the edges: huge keys and fan-outs, overflow, holds, damaged frames and idle ticks.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Float64Type, Int64Type, i256};
use bytes::Bytes;
use dataflow::local::{LocalCluster, LocalExchange};
use dataflow::{Event, Flow, Input, Plan, Ranking, Reducer, Routes, Shortage, Step, StepMemory, Top, Tuning, Worker};
use datafusion::common::ScalarValue;
use datafusion::functions::string::repeat;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, is_null, lit, not};
use repr::{ArrangementId, Exchange, Frame, Received, Stream, Time, WorkerId};
use trace::{Column, Read, Schema, Updates};

const LEFT: ArrangementId = ArrangementId(1);
const RIGHT: ArrangementId = ArrangementId(2);

/// Two tables of a key and one value.
fn tables(value: DataType) -> Plan {
    let schema = Schema::new(vec![Column::new(DataType::Int64, false)], vec![Column::new(value, false)]).unwrap();
    let mut plan = Plan::default();
    [LEFT, RIGHT].into_iter().for_each(|id| plan.add_table(id, schema.clone()).unwrap());
    plan
}

fn integers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn rows(table: ArrangementId, keys: ArrayRef, values: ArrayRef, diff: i64) -> Input {
    let diffs = vec![diff; keys.len()];
    Input {
        table,
        updates: Updates::new(vec![keys, values], Time::MIN, diffs),
        presorted: None,
        producer: "".into(),
        ordinal: 0,
    }
}

/// `values`, all under the key 1.
fn under_one_key(table: ArrangementId, values: ArrayRef, diff: i64) -> Input {
    rows(table, integers(vec![1; values.len()]), values, diff)
}

fn tick(cluster: &mut LocalCluster, inputs: Vec<Input>) {
    cluster.tick(Time(cluster.time().0 + 1_000), inputs).unwrap();
}

fn column(cluster: &LocalCluster, id: ArrangementId, index: usize) -> ArrayRef {
    Updates::concat(&cluster.read(id).unwrap()).unwrap().columns[index].clone()
}

fn summed(value: DataType, sum: DataType) -> (LocalCluster, ArrangementId) {
    let mut plan = tables(value);
    let sums = plan.derive(plan.get(LEFT).unwrap(), 1, Some(Reducer::Accumulate(vec![sum]))).unwrap();
    (LocalCluster::new(3, Arc::new(plan), Time::MIN).unwrap(), sums)
}

#[test]
fn a_sum_of_floats_forgets_a_huge_term_entirely() {
    let (mut cluster, sums) = summed(DataType::Float64, DataType::Float64);
    let floats = |values: &[f64], diff| under_one_key(LEFT, Arc::new(Float64Array::from(values.to_vec())), diff);
    tick(&mut cluster, vec![floats(&[0.1, 1e300], 1), floats(&[0.2, f64::INFINITY], 1)]);
    assert_eq!(column(&cluster, sums, 2).as_primitive::<Float64Type>().values(), &[f64::INFINITY]);
    tick(&mut cluster, vec![floats(&[1e300, f64::INFINITY], -1)]);
    assert_eq!(column(&cluster, sums, 2).as_primitive::<Float64Type>().values(), &[0.1 + 0.2]);
}

#[test]
fn a_decimal_sum_fails_while_it_does_not_fit_and_is_exact_afterwards() {
    let (mut cluster, sums) = summed(DataType::Decimal128(38, 2), DataType::Decimal128(38, 2));
    let largest = 10_i128.pow(38) - 1;
    let decimal = |value: i128, diff| {
        under_one_key(LEFT, Arc::new(Decimal128Array::from(vec![value]).with_precision_and_scale(38, 2).unwrap()), diff)
    };
    tick(&mut cluster, vec![decimal(largest, 1 << 40), decimal(-5, 1)]);
    assert!(cluster.read(sums).unwrap_err().contains("overflow"));
    tick(&mut cluster, vec![decimal(largest, 1 - (1 << 40))]);
    assert_eq!(column(&cluster, sums, 2).as_primitive::<Decimal128Type>().values(), &[largest - 5]);
}

#[test]
fn many_small_decimals_and_then_a_huge_one_sum_past_128_bits() {
    let mut plan = tables(DataType::Decimal128(38, 0));
    let both = Flow::union(vec![plan.get(LEFT).unwrap(), plan.get(RIGHT).unwrap()]).unwrap();
    let sums = plan.derive(both, 1, Some(Reducer::Accumulate(vec![DataType::Decimal256(76, 0)]))).unwrap();
    let mut cluster = LocalCluster::new(1, Arc::new(plan), Time::MIN).unwrap();
    let unit = 10_i128.pow(37);
    let decimal = |table, value: i128, diff| {
        under_one_key(
            table,
            Arc::new(Decimal128Array::from(vec![value]).with_precision_and_scale(38, 0).unwrap()),
            diff,
        )
    };
    tick(&mut cluster, vec![decimal(LEFT, unit, 16), decimal(RIGHT, 9 * unit, 1)]);
    let expected = i256::from_i128(unit) * i256::from_i128(25);
    assert_eq!(column(&cluster, sums, 2).as_primitive::<Decimal256Type>().values(), &[expected]);
}

#[test]
fn a_join_whose_count_overflows_fails_alone_and_heals_once_the_cause_is_gone() {
    let mut plan = tables(DataType::Int64);
    let joined = plan.derive(plan.join(LEFT, RIGHT).unwrap(), 3, None).unwrap();
    let downstream = plan.derive(plan.get(joined).unwrap(), 3, Some(Reducer::Distinct)).unwrap();
    let other = plan.derive(plan.get(LEFT).unwrap(), 2, Some(Reducer::Distinct)).unwrap();
    let mut cluster = LocalCluster::new(3, Arc::new(plan), Time::MIN).unwrap();
    let copies = |table, diff| under_one_key(table, integers([7]), diff);
    tick(&mut cluster, vec![copies(LEFT, 1 << 40), copies(RIGHT, 1 << 40)]);
    for _ in 0..5 {
        tick(&mut cluster, Vec::new());
        assert!([joined, downstream].iter().all(|&view| cluster.read(view).unwrap_err().contains("overflows")));
        assert_eq!(column(&cluster, other, 1).len(), 1);
    }
    tick(&mut cluster, vec![copies(RIGHT, 2 - (1 << 40))]);
    (0..20).for_each(|_| tick(&mut cluster, Vec::new()));
    assert_eq!(Updates::concat(&cluster.read(joined).unwrap()).unwrap().diffs, [1 << 41]);
    assert_eq!(column(&cluster, downstream, 1).len(), 1);
}

#[test]
fn a_few_rows_with_millions_of_copies_are_not_all_numbered() {
    let mut plan = tables(DataType::Int64);
    let all = Top { order: Vec::new(), ranking: Ranking::RowNumber, offset: 0, limit: None, with_rank: true };
    let numbered = plan.derive(plan.get(LEFT).unwrap(), 1, Some(Reducer::Top(all))).unwrap();
    let mut cluster = LocalCluster::new(1, Arc::new(plan), Time::MIN).unwrap();
    tick(&mut cluster, vec![under_one_key(LEFT, integers(0..3), 3_000_000)]);
    assert!(cluster.read(numbered).unwrap_err().contains("copies"));
    tick(&mut cluster, vec![under_one_key(LEFT, integers(0..3), -2_999_998)]);
    (0..3).for_each(|_| tick(&mut cluster, Vec::new()));
    assert_eq!(column(&cluster, numbered, 2).len(), 6);
}

#[test]
fn extremes_are_found_behind_many_chunks_of_retracted_rows() {
    let mut plan = tables(DataType::Utf8);
    let [least, greatest] = [false, true].map(|descending| {
        let order = vec![trace::ColumnOrder { column: 0, descending, nulls_first: false }];
        let top = Top { order, ranking: Ranking::RowNumber, offset: 0, limit: Some(1), with_rank: false };
        let first = plan.top(plan.get(LEFT).unwrap(), 1, top).unwrap();
        plan.derive(first, 1, None).unwrap()
    });
    let extremes = plan.derive(plan.join(least, greatest).unwrap(), 1, None).unwrap();
    let mut cluster = LocalCluster::new(2, Arc::new(plan), Time::MIN).unwrap();
    let names = |numbers: std::ops::Range<i64>, diff| {
        let names =
            StringArray::from_iter_values(numbers.clone().map(|number| format!("a rather long name {number:06}")));
        rows(LEFT, integers(numbers.map(|number| number % 3)), Arc::new(names), diff)
    };
    tick(&mut cluster, vec![names(0..50_000, 1), names(50_000..90_000, 1)]);
    tick(&mut cluster, vec![names(0..30_000, -1), names(89_997..90_000, -1)]);
    for (index, expected) in [(1, 30_000..30_003), (2, 89_994..89_997)] {
        let found = column(&cluster, extremes, index);
        let mut found =
            Vec::from_iter(found.as_string::<i32>().iter().flatten().map(|name| name[19..].parse::<i64>().unwrap()));
        found.sort_unstable();
        assert_eq!(found, Vec::from_iter(expected));
    }
}

#[test]
fn equal_definitions_share_one_arrangement_and_different_ones_do_not() {
    let mut plan = tables(DataType::Int64);
    let mut index = |columns| plan.derive(plan.get(LEFT).unwrap().project(columns).unwrap(), 1, None).unwrap();
    assert_eq!(index([1, 0]), index([1, 0]));
    assert_ne!(index([1, 0]), index([0, 1]));
}

#[test]
fn different_definitions_that_print_alike_do_not_share_an_arrangement() {
    let mut plan = tables(DataType::Boolean);
    let flow = plan.get(LEFT).unwrap();
    let flag = || flow.column(1).unwrap();
    let tests = [not(is_null(flag()).unwrap()).unwrap(), is_null(not(flag()).unwrap()).unwrap()];
    assert_eq!(tests[0].to_string(), tests[1].to_string());
    let [first, second] = tests.map(|test| plan.derive(flow.clone().filter(test).unwrap(), 1, None).unwrap());
    assert_ne!(first, second);

    let [first, second] = [[r#"a"), Utf8("b"#, "c"], ["a", r#"b"), Utf8("c"#]].map(|texts| {
        let rows = RecordBatch::try_from_iter([("text", Arc::new(StringArray::from(texts.to_vec())) as ArrayRef)]);
        plan.derive(Flow::constant(rows.unwrap()), 1, None).unwrap()
    });
    assert_ne!(first, second);

    let [first, second] = [2_000_000_000, 2_000_000_001].map(|days| {
        let dated = flow.clone().map(vec![lit(ScalarValue::Date32(Some(days)))]);
        plan.derive(dated.unwrap(), 1, None).unwrap()
    });
    assert_ne!(first, second);
}

/// Workers driven by hand, with an exchange that can be watched and spoiled.
struct Bench {
    workers: Vec<Worker>,
    events: Vec<Event>,
    finishes: Arc<AtomicUsize>,
    /// The sender of each frame that has left its node.
    senders: Arc<Mutex<Vec<WorkerId>>>,
}

struct Watched {
    inner: LocalExchange,
    me: WorkerId,
    senders: Arc<Mutex<Vec<WorkerId>>>,
    finishes: Arc<AtomicUsize>,
    spoils_frames: bool,
}

impl Exchange for Watched {
    fn hops_between_nodes(&self) -> u8 {
        self.inner.hops_between_nodes()
    }

    fn node(&self, worker: WorkerId) -> std::ops::Range<u32> {
        self.inner.node(worker)
    }

    fn worthwhile_updates(&self) -> usize {
        self.inner.worthwhile_updates()
    }

    fn next(&self, hop: u8, destination: WorkerId) -> WorkerId {
        self.inner.next(hop, destination)
    }

    fn has_credit(&mut self, stream: Stream, to: WorkerId) -> bool {
        self.inner.has_credit(stream, to)
    }

    fn send(&mut self, stream: Stream, to: WorkerId, mut frame: Frame) {
        if self.spoils_frames {
            frame.chunks[0] = frame.chunks[0].iter().map(|byte| byte ^ 1).collect();
        }
        self.senders.lock().unwrap().extend((self.node(to) != self.node(self.me)).then_some(self.me));
        self.inner.send(stream, to, frame);
    }

    fn finish(&mut self, stream: Stream, stage_summary: Bytes, goes_on: bool) {
        self.finishes.fetch_add(1, Ordering::Relaxed);
        self.inner.finish(stream, stage_summary, goes_on);
    }

    fn receive(&mut self, stream: Stream) -> Received {
        self.inner.receive(stream)
    }

    fn reopen(&mut self, tick: Time) {
        self.inner.reopen(tick);
    }

    fn last_reopened(&self) -> Time {
        self.inner.last_reopened()
    }
}

impl Bench {
    fn new(plan: Plan, tuning: Tuning, spoils_frames: bool) -> Bench {
        Bench::of(4, plan, tuning, spoils_frames)
    }

    fn of(count: u32, plan: Plan, tuning: Tuning, spoils_frames: bool) -> Bench {
        Bench::on(LocalExchange::connect(&[count], 1 << 16), plan, tuning, spoils_frames)
    }

    fn on(exchanges: Vec<LocalExchange>, plan: Plan, tuning: Tuning, spoils_frames: bool) -> Bench {
        let (plan, finishes, count) = (Arc::new(plan), Arc::<AtomicUsize>::default(), exchanges.len() as u32);
        let senders = Arc::<Mutex<_>>::default();
        let workers = (0..).zip(exchanges).map(|(me, inner)| {
            let (finishes, senders) = (finishes.clone(), senders.clone());
            let (mut worker, exchange) =
                (Worker::new(tuning), Watched { inner, me: WorkerId(me), senders, finishes, spoils_frames });
            worker.enter(Routes::even(count), WorkerId(me), Box::new(exchange), Time::MIN, plan.clone());
            worker.rebuild(Time::MIN);
            worker
        });
        let mut bench = Bench { workers: workers.collect(), events: Vec::new(), finishes, senders };
        while bench.step() {}
        bench
    }

    fn step(&mut self) -> bool {
        let busy = self.workers.iter_mut().map(Worker::step).filter(|&step| step == Step::Busy).count();
        self.workers.iter_mut().for_each(|worker| self.events.extend(std::iter::from_fn(|| worker.poll())));
        busy > 0
    }

    fn open(&mut self, time: u64, mut inputs: Vec<Input>) {
        self.workers.iter_mut().for_each(|worker| worker.open(Time(time), std::mem::take(&mut inputs)));
    }

    /// Steps no further than the tick needs, and commits it.
    fn tick(&mut self, time: u64, inputs: Vec<Input>, holds: &[(ArrangementId, Time)]) {
        self.open(time, inputs);
        let is_done = |event: &&Event| matches!(event, Event::Done { time: done, .. } if done.0 == time);
        while self.events.iter().filter(is_done).count() < self.workers.len() {
            assert!(self.step(), "the tick is stuck");
        }
        let holds = BTreeMap::from_iter(holds.iter().copied());
        self.workers.iter_mut().for_each(|worker| worker.commit(Time(time), Time(time), &holds));
    }

    fn frontier(&self, id: ArrangementId) -> Option<Time> {
        self.workers.iter().map(|worker| worker.frontier(id)).min().flatten()
    }

    /// Each worker's number of rows, and the sum of all their `column`.
    fn weigh(&self, id: ArrangementId, time: u64, column: usize) -> (Vec<usize>, i64) {
        let read = |worker: &Worker| {
            Vec::from_iter(worker.reader(id).unwrap().read(Read::contents(Time(time))).map(Result::unwrap))
        };
        let parts = Vec::from_iter(self.workers.iter().map(read));
        let sum =
            parts.iter().flatten().flat_map(|rows| rows.columns[column].as_primitive::<Int64Type>().values()).sum();
        (parts.iter().map(|parts| parts.iter().map(Updates::len).sum()).collect(), sum)
    }
}

#[test]
fn one_row_that_joins_to_very_many_lags_while_ticks_and_other_views_go_on() {
    let mut plan = tables(DataType::Int64);
    let joined = plan.derive(plan.join(LEFT, RIGHT).unwrap(), 3, None).unwrap();
    let other = plan.derive(plan.get(RIGHT).unwrap(), 2, None).unwrap();
    let mut bench = Bench::new(plan, Tuning { allowance_updates: 10_000, ..Tuning::default() }, false);
    bench.tick(1, vec![under_one_key(LEFT, integers(0..600_000), 1)], &[]);
    bench.tick(2, vec![under_one_key(RIGHT, integers([5]), 1)], &[]);
    bench.tick(3, vec![under_one_key(RIGHT, integers([5]), -1), under_one_key(RIGHT, integers([6]), 1)], &[]);
    assert_eq!((bench.frontier(joined), bench.frontier(other)), (Some(Time(1)), Some(Time(3))));

    let holds = [(joined, Time(2))];
    let rejoined = (4..1_000).find(|&time| {
        bench.tick(time, Vec::new(), &holds);
        !bench.workers[0].stats().iter().any(|stats| stats.lagging)
    });
    assert_eq!(bench.weigh(joined, 2, 2).1, 5 * 600_000);
    assert_eq!(bench.weigh(joined, rejoined.unwrap(), 2).1, 6 * 600_000);
}

#[test]
fn rows_that_an_expression_makes_huge_are_computed_a_few_at_a_time_and_those_that_fail_still_cancel() {
    let mut plan = tables(DataType::Int64);
    let flow = plan.get(LEFT).unwrap();
    let length = Arc::new(BinaryExpr::new(lit(1_i64 << 20), Operator::Divide, flow.column(1).unwrap()));
    let text = ScalarFunctionExpr::try_new(repeat(), vec![lit("x"), length], flow.columns(), Arc::default()).unwrap();
    let texts = plan.derive(flow.clone().map(vec![flow.column(0).unwrap(), Arc::new(text)]).unwrap(), 1, None).unwrap();
    let mut bench = Bench::of(1, plan, Tuning::default(), false);
    let failing = |diff| rows(LEFT, integers([100, 101]), integers([0, 0]), diff);
    bench.open(1, vec![rows(LEFT, integers(0..100), integers([1; 100]), 1), failing(1)]);
    let mut computed = vec![0];
    while bench.step() {
        computed.extend(bench.workers[0].stats().iter().filter(|it| it.id == texts).map(|it| it.computed_updates));
    }
    assert!(computed.windows(2).all(|pair| pair[1] - pair[0] <= 24), "{computed:?}");
    assert!(bench.workers[0].reader(texts).unwrap().error_at(Time(1)).is_some());
    bench.tick(2, vec![failing(-1)], &[]);
    let reader = bench.workers[0].reader(texts).unwrap();
    assert_eq!(reader.error_at(Time(2)), None);
    assert_eq!(bench.weigh(texts, 2, 0), (vec![100], (0..100).sum::<i64>()));
}

#[test]
fn a_key_with_half_of_the_rows_is_spread_evenly_whether_it_grew_or_was_there_first() {
    let with_index = || {
        let mut plan = tables(DataType::Int64);
        let index = plan.derive(plan.get(LEFT).unwrap().project([1, 0]).unwrap(), 1, None).unwrap();
        (plan, index)
    };
    let (plan, index) = with_index();
    for first_plan in [plan, tables(DataType::Int64)] {
        let mut bench = Bench::new(first_plan, Tuning::default(), false);
        for time in 0..4 {
            let ids = time * 50_000..(time + 1) * 50_000;
            let input = rows(LEFT, integers(ids.clone()), integers(ids.map(|id| id % 2 * id)), 1);
            bench.tick(time.cast_unsigned() * 100 + 100, vec![input], &[]);
        }
        bench.workers.iter_mut().for_each(|worker| worker.set_plan(Arc::new(with_index().0)));
        bench.tick(401, Vec::new(), &[]);
        let (rows, ids) = bench.weigh(index, 401, 1);
        assert_eq!(ids, (0..200_000).sum::<i64>());
        assert!(rows.iter().all(|rows| (45_000..55_000).contains(rows)), "{rows:?}");
    }
}

#[test]
fn the_salts_of_a_hot_key_get_only_those_texts_of_the_other_side_that_the_join_uses() {
    const STAGE_SUMMARIES: ArrangementId = ArrangementId(3);
    const TEXT_BYTES: usize = 200_000;
    let column = |data_type| Column::new(data_type, false);
    let schema = Schema::new(vec![column(DataType::Int64)], vec![column(DataType::Utf8), column(DataType::Utf8)]);
    let mut plan = tables(DataType::Int64);
    plan.add_table(STAGE_SUMMARIES, schema.unwrap()).unwrap();
    let sides = [(plan.join(LEFT, STAGE_SUMMARIES), 3), (plan.join(STAGE_SUMMARIES, LEFT), 2)];
    let views = sides.map(|(join, short)| plan.derive(join.unwrap().project([short]).unwrap(), 1, None).unwrap());
    let stage_summary = |long: &str, short: &str, diff| {
        let mut input =
            under_one_key(STAGE_SUMMARIES, Arc::new(StringArray::from(vec![long.repeat(TEXT_BYTES)])), diff);
        input.updates.columns.push(Arc::new(StringArray::from(vec![short])));
        input
    };
    let mut bench = Bench::new(plan, Tuning { allowance_updates: 100_000_000, ..Tuning::default() }, false);
    bench.tick(
        100,
        vec![stage_summary("a", "old", 1), stage_summary("b", "new", 1), under_one_key(LEFT, integers(0..50_000), 1)],
        &[],
    );
    (2..6).for_each(|time| bench.tick(time * 100, Vec::new(), &[]));
    assert!(bench.weigh(LEFT, 500, 1).0.iter().all(|&rows| rows > 0), "the key is not spread");
    bench.tick(600, vec![stage_summary("a", "old", -1), stage_summary("c", "new", 1)], &[]);
    for view in views {
        assert_eq!(bench.frontier(view), Some(Time(600)));
        let readers = bench.workers.iter().map(|worker| worker.reader(view).unwrap());
        let found = Vec::from_iter(readers.flat_map(|it| it.read(Read::contents(Time(600)))).map(Result::unwrap));
        let found = Updates::concat(&found).unwrap();
        assert_eq!((found.columns[0].as_string::<i32>().value(0), &found.diffs[..]), ("new", &[100_000][..]));
        let stats = bench.workers.iter().flat_map(Worker::stats).filter(|stats| stats.id == view);
        assert!(stats.map(|stats| stats.spines.stored_bytes).sum::<usize>() < TEXT_BYTES);
    }
}

#[test]
fn a_table_with_few_keys_of_one_size_is_spread_evenly() {
    let mut bench = Bench::of(16, tables(DataType::Int64), Tuning::default(), false);
    bench.tick(100, vec![rows(LEFT, integers((0..800_000).map(|id| id % 20)), integers(0..800_000), 1)], &[]);
    (2..10).for_each(|time| bench.tick(time * 100, Vec::new(), &[]));
    let (rows, ids) = bench.weigh(LEFT, 900, 1);
    assert_eq!(ids, (0..800_000).sum::<i64>());
    assert!(rows.iter().all(|rows| (45_000..55_000).contains(rows)), "{rows:?}");
}

#[test]
fn a_key_that_is_hot_only_in_updates_is_spread_and_is_gathered_when_the_heat_moves() {
    move_the_heat(|_| Vec::new());
}

#[test]
fn a_key_that_is_hot_only_in_updates_is_spread_and_gathered_while_a_reader_holds_the_last_second() {
    move_the_heat(|time| vec![(LEFT, Time(time.saturating_sub(1_000)))]);
}

fn move_the_heat(holds_at: fn(u64) -> Vec<(ArrangementId, Time)>) {
    let mut bench = Bench::new(tables(DataType::Int64), Tuning::default(), false);
    let spread = |bench: &Bench| {
        let keys = bench.workers[0].reader(LEFT).unwrap().largest_keys(9).into_iter();
        Vec::from_iter(keys.map(|key| key.columns[0].as_primitive::<Int64Type>().value(0)))
    };
    for (key, ticks) in [(1, 1..11), (2, 11..220)] {
        for time in ticks {
            let diff = if time % 2 == 0 { 1 } else { -1 };
            let holds = holds_at(time * 100);
            bench.tick(time * 100, vec![rows(LEFT, integers(vec![key; 10_000]), integers(0..10_000), diff)], &holds);
        }
        assert_eq!(spread(&bench).first(), Some(&key));
    }
    assert_eq!(bench.workers[0].stats()[0].hot_keys, 1);
}

#[test]
fn keys_that_cool_together_are_gathered_as_memory_allows() {
    let mut bench = Bench::of(2, tables(DataType::Utf8), Tuning { hot_updates: 200, ..Tuning::default() }, false);
    let spread = |bench: &Bench| bench.workers[0].stats()[0].hot_keys;
    let wide = wide_rows(0..4_800).updates.columns.remove(1);
    bench.tick(100, vec![rows(LEFT, integers((0..4_800).map(|id| id % 6)), wide, 1)], &[]);
    (2..12).for_each(|time| bench.tick(time * 100, Vec::new(), &[]));
    assert_eq!(spread(&bench), 6);
    // Each key has 800 kB, and takes four times that to move.
    bench.workers[1].set_spare_bytes(10 << 20);
    bench.tick(1_200, vec![rows(LEFT, integers(10..600_010), Arc::new(StringArray::from(vec![""; 600_000])), 1)], &[]);
    let mut counts = vec![6];
    for second in 2..120 {
        bench.tick(second * 1_000, Vec::new(), &[]);
        counts.push(spread(&bench));
    }
    counts.dedup();
    assert_eq!(counts, [6, 5, 4, 3, 2, 1, 0]);
}

#[test]
fn a_table_spreads_a_key_with_counts_that_overflow() {
    let mut bench = Bench::new(tables(DataType::Int64), Tuning::default(), false);
    let copies = |value, diff| under_one_key(LEFT, integers([value]), diff);
    let extreme = |sign: i64| {
        vec![copies(-1, sign * i64::MAX), copies(-1, sign * i64::MAX), copies(-2, -sign * i64::MAX), copies(-2, -sign)]
    };
    bench.tick(100, extreme(1), &[]);
    bench.tick(200, vec![under_one_key(LEFT, integers(0..50_000), 1)], &[]);
    (3..6).for_each(|time| bench.tick(time * 100, Vec::new(), &[]));
    bench.tick(600, extreme(-1), &[]);
    let (rows, ids) = bench.weigh(LEFT, 600, 1);
    assert_eq!(ids, (0..50_000).sum::<i64>());
    assert!(rows.iter().all(|&rows| rows > 10_000), "{rows:?}");
}

#[test]
fn a_top_stores_each_row_once_and_finds_the_losers_when_the_winners_go() {
    let mut plan = tables(DataType::Int64);
    let least = Top { order: Vec::new(), ranking: Ranking::RowNumber, offset: 0, limit: Some(3), with_rank: false };
    let least = plan.top(plan.get(LEFT).unwrap(), 1, least).unwrap();
    let top = plan.derive(least, 1, None).unwrap();
    let mut bench = Bench::of(1, plan, Tuning::default(), false);
    let ids =
        |ids: std::ops::Range<i64>, diff| rows(LEFT, integers(ids.clone().map(|id| id % 100)), integers(ids), diff);
    bench.tick(1, vec![ids(0..500, 1)], &[]);
    let between = bench.workers[0].stats().into_iter().filter(|stats| ![LEFT, top].contains(&stats.id));
    let stored_updates: usize = between.map(|stats| stats.spines.stored_updates).sum();
    assert_eq!((stored_updates, bench.weigh(top, 1, 1).1), (500, (0..300).sum::<i64>()));
    bench.tick(2, vec![ids(0..200, -1)], &[]);
    assert_eq!(bench.weigh(top, 2, 1).1, (200..500).sum::<i64>());
}

#[test]
fn many_upserts_of_one_key_leave_their_sender_as_one() {
    let mut plan = Plan::default();
    plan.add_upsert_table(LEFT, tables(DataType::Int64).arrangement(LEFT).unwrap().schema.clone()).unwrap();
    let mut bench = Bench::new(plan, Tuning::default(), false);
    bench.tick(1, vec![under_one_key(LEFT, integers(0..50_000), 1)], &[]);
    assert_eq!((bench.weigh(LEFT, 1, 1).1, bench.workers[0].stats()[0].computed_updates), (49_999, 1));
}

#[test]
fn a_hold_or_a_retention_on_a_view_holds_back_its_inputs_and_nothing_else() {
    let mut plan = tables(DataType::Int64);
    let [held, retained] = [LEFT, RIGHT].map(|table| plan.derive(plan.get(table).unwrap(), 2, None).unwrap());
    let sibling = plan.derive(plan.get(LEFT).unwrap(), 1, None).unwrap();
    plan.retain(retained, 30);
    let mut bench = Bench::new(plan, Tuning::default(), false);
    bench.tick(100, Vec::new(), &[(held, Time(10))]);
    let since = [held, LEFT, retained, RIGHT, sibling].map(|id| bench.workers[0].reader(id).unwrap().since.0);
    assert_eq!(since, [10, 10, 70, 70, 100]);
}

#[test]
fn a_view_of_the_clock_retains_the_last_tick_before_an_outage_until_the_outage_has_passed() {
    let mut plan = tables(DataType::Int64);
    let due = plan.during(plan.get(LEFT).unwrap(), Some(1), None).unwrap();
    let late = plan.derive(due, 1, None).unwrap();
    plan.retain(late, 30_000);
    let mut bench = Bench::new(plan, Tuning::default(), false);
    let ticks = Vec::from_iter((1..=10).chain(30..90).map(|second| second * 1_000));
    for &time in &ticks {
        bench.tick(time, Vec::new(), &[]);
        let oldest_retained = time.saturating_sub(29_500);
        let tick_before = ticks.iter().copied().rfind(|&tick| tick <= oldest_retained).unwrap_or(0);
        let since = bench.workers[0].reader(late).unwrap().since.0;
        assert!((tick_before.saturating_sub(3_000)..=tick_before).contains(&since), "{since} at {time}");
    }
}

#[test]
fn a_worker_that_starts_after_an_outage_retains_the_last_tick_before_it() {
    let mut plan = tables(DataType::Int64);
    let due = plan.during(plan.get(LEFT).unwrap(), Some(1), None).unwrap();
    let late = plan.derive(due, 1, None).unwrap();
    plan.retain(late, 30_000);
    let mut bench = Bench::of(2, plan.clone(), Tuning::default(), false);
    (1..=10).chain(30..=32).for_each(|second| bench.tick(second * 1_000, Vec::new(), &[]));
    bench.workers[1] = Worker::new(Tuning::default());
    for ((me, exchange), worker) in (0..).zip(LocalExchange::connect(&[2], 1 << 16)).zip(&mut bench.workers) {
        worker.enter(Routes::even(2), WorkerId(me), Box::new(exchange), Time(32_000), Arc::new(plan.clone()));
        worker.rebuild(Time(32_000));
    }
    while bench.step() {}
    (33..=50).for_each(|second| bench.tick(second * 1_000, Vec::new(), &[]));
    let since = |worker: usize| bench.workers[worker].reader(late).unwrap().since;
    assert!(since(0) <= Time(10_000));
    assert!(since(1) <= Time(10_000), "the tick before the outage is gone");
}

#[test]
fn restarts_that_come_more_often_than_a_view_of_the_clock_retains_do_not_keep_its_history_for_ever() {
    let mut plan = tables(DataType::Int64);
    let due = plan.during(plan.get(LEFT).unwrap(), Some(1), None).unwrap();
    let late = plan.derive(due, 1, None).unwrap();
    plan.retain(late, 30_000);
    let mut bench = Bench::of(1, plan.clone(), Tuning::default(), false);
    let mut worker = Worker::new(Tuning::default());
    worker.recall_ticks(&[20_000, 40_000, 60_000, 80_000].map(Time));
    let exchange = LocalExchange::connect(&[1], 1 << 16).remove(0);
    worker.enter(Routes::even(1), WorkerId(0), Box::new(exchange), Time(80_000), Arc::new(plan));
    worker.rebuild(Time(80_000));
    bench.workers[0] = worker;
    while bench.step() {}
    for (second, since) in [(81, 40_000), (95, 60_000), (111, 79_000)] {
        bench.tick(second * 1_000, Vec::new(), &[]);
        assert_eq!(bench.workers[0].reader(late).unwrap().since, Time(since));
    }
}

/// One write makes a view lag behind a join, while a reducer under the view runs in the tick's last stage. Unless it is
/// `None`, a worker fails a view after so many steps. Gives what each worker then shows of the view at that tick.
fn lag_over_a_reducer(fault: Option<(usize, usize)>) -> (Vec<Option<i64>>, bool) {
    let mut plan = tables(DataType::Int64);
    let distinct = plan.derive(plan.get(LEFT).unwrap().project([1, 0]).unwrap(), 1, Some(Reducer::Distinct)).unwrap();
    let pairs = plan.join(RIGHT, RIGHT).unwrap().project([0]).unwrap();
    let paired = plan.derive(pairs, 1, Some(Reducer::Distinct)).unwrap();
    let view = plan.derive(plan.join(distinct, paired).unwrap().project([1, 0]).unwrap(), 1, None).unwrap();
    let mut bench = Bench::of(2, plan, Tuning { allowance_updates: 10_000, ..Tuning::default() }, false);
    bench.tick(1, vec![rows(RIGHT, integers(0..10), integers([0; 10]), 1)], &[]);
    let keys = |count| integers((0..count).map(|id| id % 10));
    bench.open(2, vec![rows(LEFT, integers(0..200), keys(200), 1), rows(RIGHT, keys(3_000), integers(0..3_000), 1)]);
    let mut has_failed = false;
    for step in 0.. {
        if let Some((worker, _)) = fault.filter(|(_, steps)| *steps == step) {
            bench.workers[worker].shed(Shortage { share_bytes: 0, is_acute: true, can_spill: false }, |_| None);
            has_failed = bench.workers[worker].stats().iter().any(|it| it.id == distinct && it.failure.is_some());
        }
        if !bench.step() {
            break;
        }
    }
    assert!(bench.workers[0].stats().iter().any(|it| it.id == view && it.lagging));
    let shown = |worker: &Worker| {
        let reader = worker.reader(view).filter(|reader| reader.frontier >= Time(2) && reader.failure().is_none())?;
        Some(reader.read(Read::contents(Time(2))).map(|rows| rows.unwrap().diffs.iter().sum::<i64>()).sum())
    };
    (bench.workers.iter().map(shown).collect(), has_failed)
}

#[test]
fn a_lagging_view_is_never_computed_from_an_input_that_has_failed_on_some_worker() {
    let (whole, _) = lag_over_a_reducer(None);
    assert_eq!(whole.iter().flatten().sum::<i64>(), 200);
    let mut failures = 0;
    for fault in (0..2).flat_map(|worker| (0..80).map(move |steps| (worker, steps))) {
        let (shown, has_failed) = lag_over_a_reducer(Some(fault));
        assert!(
            shown.iter().zip(&whole).all(|(shown, whole)| shown.is_none() || shown == whole),
            "{fault:?}: {shown:?}"
        );
        failures += usize::from(has_failed);
    }
    assert!(failures > 0);
}

#[test]
fn a_view_with_a_row_for_each_of_its_tables_is_not_blamed_for_a_full_node_and_one_with_many_is() {
    for (copies, is_blamed) in [(1, false), (8, true)] {
        let mut plan = tables(DataType::Int64);
        let flow = plan.join(LEFT, RIGHT).unwrap();
        let length = Arc::new(BinaryExpr::new(lit(300_i64), Operator::Plus, flow.column(1).unwrap()));
        let text = ScalarFunctionExpr::try_new(repeat(), vec![lit("x"), length], flow.columns(), Arc::default());
        let columns = vec![flow.column(1).unwrap(), flow.column(2).unwrap(), Arc::new(text.unwrap())];
        plan.derive(flow.map(columns).unwrap(), 3, None).unwrap();
        let mut bench = Bench::of(1, plan, Tuning::default(), false);
        let inputs = vec![under_one_key(LEFT, integers(0..1_000), 1), under_one_key(RIGHT, integers(0..copies), 1)];
        bench.tick(1, inputs, &[]);
        assert_eq!(
            bench.workers[0].shed(Shortage { share_bytes: 1 << 20, is_acute: false, can_spill: false }, |_| None),
            is_blamed
        );
    }
}

/// A node that has work cut to a megabyte, and that refuses every step while it is full.
#[derive(Default)]
struct SmallNode {
    is_full: AtomicBool,
}

impl StepMemory for SmallNode {
    fn grant(&self, _: usize, _: usize) -> bool {
        self.is_at_ease()
    }

    fn release(&self, _: usize) {}

    fn work_bytes(&self) -> usize {
        1 << 20
    }

    fn is_at_ease(&self) -> bool {
        !self.is_full.load(Ordering::Relaxed)
    }
}

fn wide_rows(ids: std::ops::Range<i64>) -> Input {
    let texts = StringArray::from_iter_values(ids.clone().map(|id| format!("{id:01000}")));
    rows(LEFT, integers(ids), Arc::new(texts), 1)
}

#[test]
fn a_view_of_wide_rows_is_built_a_few_megabytes_at_a_time() {
    for reducer in [None, Some(Reducer::Distinct)] {
        let mut plan = tables(DataType::Utf8);
        let mut bench = Bench::of(2, plan.clone(), Tuning::default(), false);
        bench.tick(1, vec![wide_rows(0..60_000)], &[]);
        let view = plan.derive(plan.get(LEFT).unwrap().project([1, 0]).unwrap(), 1, reducer).unwrap();
        for worker in &mut bench.workers {
            worker.limit_steps(Arc::new(SmallNode::default()));
            worker.set_plan(Arc::new(plan.clone()));
        }
        bench.open(2, Vec::new());
        let shortage = Shortage { share_bytes: 32 << 20, is_acute: false, can_spill: true };
        while bench.step() {
            assert!(!bench.workers.iter_mut().any(|worker| worker.shed(shortage, |_| None)));
        }
        assert_eq!(bench.weigh(view, 2, 1).1, (0..60_000).sum::<i64>());
    }
}

/// A view on a node that is full for the first 20 seconds, and that empties the view whenever it computes before
/// `fits_from_ms`. Gives the times at which it was emptied, and that at which it could be read again.
fn squeeze(fits_from_ms: u64) -> (Vec<u64>, Option<u64>) {
    let mut plan = tables(DataType::Utf8);
    let view = plan.derive(plan.get(LEFT).unwrap().project([1, 0]).unwrap(), 1, Some(Reducer::Distinct)).unwrap();
    let (mut bench, node) = (Bench::of(2, plan, Tuning::default(), false), Arc::new(SmallNode::default()));
    bench.workers[0].limit_steps(node.clone());
    bench.workers[1].limit_steps(Arc::new(SmallNode::default()));
    let mut emptied = Vec::new();
    for time in (1..400).map(|tick| tick * 500) {
        node.is_full.store(time <= 20_000, Ordering::Relaxed);
        bench.open(time, Vec::from_iter((time == 1_000).then(|| wide_rows(0..100))));
        while bench.step() {
            let shortage = Shortage { share_bytes: 0, is_acute: true, can_spill: true };
            emptied.extend((time < fits_from_ms && bench.workers[0].shed(shortage, |_| None)).then_some(time));
        }
        if time > 1_000 && bench.workers.iter().all(|worker| worker.reader(view).unwrap().failure().is_none()) {
            assert_eq!(bench.weigh(view, time, 1).1, (0..100).sum::<i64>());
            return (emptied, Some(time));
        }
    }
    (emptied, None)
}

#[test]
fn an_emptied_view_returns_as_soon_as_its_node_has_room_and_one_that_never_fits_is_seldom_tried() {
    let (emptied, returned) = squeeze(20_000);
    assert!(emptied == [1_000] && (20_000..23_000).contains(&returned.unwrap()), "{emptied:?}, {returned:?}");
    let (emptied, returned) = squeeze(u64::MAX);
    assert!(emptied.len() <= 4 && returned.is_none(), "{emptied:?}, {returned:?}");
}

#[test]
fn each_time_has_its_own_errors_whatever_was_found_for_another_or_in_a_tick_that_was_discarded() {
    let mut plan = tables(DataType::Int64);
    let flow = plan.get(LEFT).unwrap();
    let inverse = Arc::new(BinaryExpr::new(lit(1_i64), Operator::Divide, flow.column(1).unwrap()));
    let inverses = plan.derive(flow.map(vec![inverse]).unwrap(), 1, None).unwrap();
    plan.retain(inverses, 100);
    let mut bench = Bench::of(1, plan.clone(), Tuning::default(), false);
    let fails_at = |bench: &Bench, time| bench.workers[0].reader(inverses).unwrap().error_at(Time(time)).is_some();
    let zero = |diff| vec![under_one_key(LEFT, integers([0]), diff)];
    let fails = [false, false, true, true, false, false, true, false];
    for (time, pair) in (1..).zip(fails.windows(2)) {
        let diff = i64::from(pair[1]) - i64::from(pair[0]);
        bench.tick(time, if diff == 0 { Vec::new() } else { zero(diff) }, &[]);
        (1..=time).for_each(|past| assert_eq!(fails_at(&bench, past), fails[past as usize], "{past} at {time}"));
    }
    bench.open(8, zero(1));
    while bench.step() {}
    assert!(fails_at(&bench, 8));
    let exchange = LocalExchange::connect(&[1], 1 << 16).remove(0);
    bench.workers[0].enter(Routes::even(1), WorkerId(0), Box::new(exchange), Time(7), Arc::new(plan));
    bench.workers[0].rebuild(Time(7));
    while bench.step() {}
    assert!(!fails_at(&bench, 7));
}

#[test]
fn an_idle_tick_is_one_stage_however_deep_the_plan() {
    let mut plan = tables(DataType::Int64);
    (0..10).fold(LEFT, |input, _| plan.derive(plan.get(input).unwrap(), 2, None).unwrap());
    let mut bench = Bench::new(plan, Tuning::default(), false);
    bench.tick(1, vec![under_one_key(LEFT, integers([1]), 1)], &[]);
    bench.finishes.store(0, Ordering::Relaxed);
    bench.tick(2, Vec::new(), &[]);
    assert_eq!(bench.finishes.load(Ordering::Relaxed), bench.workers.len());
}

#[test]
fn an_index_a_join_that_keeps_its_key_and_sums_that_fit_take_one_exchange_between_them() {
    let mut plan = tables(DataType::Int64);
    let by_value = plan.derive(plan.get(LEFT).unwrap().project([1, 0]).unwrap(), 1, None).unwrap();
    let joined = plan.derive(plan.join(by_value, RIGHT).unwrap(), 1, None).unwrap();
    let counted = plan.get(joined).unwrap().project([0, 2]).unwrap();
    let sums = plan.derive(counted, 1, Some(Reducer::Accumulate(vec![DataType::Int64]))).unwrap();
    let mut bench = Bench::new(plan, Tuning::default(), false);
    bench.tick(1, vec![rows(RIGHT, integers(0..100), integers(0..100), 1)], &[]);
    bench.finishes.store(0, Ordering::Relaxed);
    bench.tick(2, vec![rows(LEFT, integers(100..200), integers(0..100), 1)], &[]);
    assert_eq!(bench.weigh(sums, 2, 2).1, (0..100).sum::<i64>());
    assert_eq!(bench.finishes.load(Ordering::Relaxed), bench.workers.len());
}

#[test]
fn small_input_is_one_frame_for_each_peer_and_hop_and_all_workers_pass_large_input_on() {
    let exchanges = LocalExchange::connect_nodes(&[2, 3], &[4; 6], 1 << 16, 100);
    let mut bench = Bench::on(exchanges, tables(DataType::Int64), Tuning::default(), false);
    let mut all = 0;
    let mut senders = |time, each: i64| {
        for worker in &mut bench.workers {
            let numbers = integers(all..all + each);
            worker.open(Time(time), vec![rows(LEFT, numbers.clone(), numbers, 1)]);
            all += each;
        }
        while bench.step() {}
        bench.workers.iter_mut().for_each(|worker| worker.commit(Time(time), Time(time), &BTreeMap::new()));
        assert_eq!(bench.weigh(LEFT, time, 1).1, (0..all).sum::<i64>());
        let mut senders = std::mem::take(&mut *bench.senders.lock().unwrap());
        let frames = senders.len();
        senders.sort();
        senders.dedup();
        (senders.len(), frames)
    };
    // Each of the six nodes has one peer in the first hop, and two in the second.
    assert_eq!(senders(1, 20), (6, 6 * 3));
    assert_eq!(senders(2, 2_000).0, 24);
}

#[test]
fn while_one_worker_admits_a_bulk_load_the_others_share_the_work_of_its_index() {
    let mut plan = tables(DataType::Int64);
    let by_value = plan.derive(plan.get(LEFT).unwrap().project([1, 0]).unwrap(), 1, None).unwrap();
    let mut bench = Bench::new(plan, Tuning::default(), false);
    let load = |tick: i64| {
        let numbers = integers(tick * 50_000..(tick + 1) * 50_000);
        vec![rows(LEFT, numbers.clone(), numbers, 1)]
    };
    let computed = |worker: &Worker| worker.stats().iter().find(|it| it.id == by_value).unwrap().computed_updates;
    (1..4).for_each(|tick| bench.tick(tick as u64, load(tick), &[]));
    let before = Vec::from_iter(bench.workers.iter().map(computed));
    bench.tick(4, load(4), &[]);
    assert!(bench.workers.iter().zip(before).all(|(worker, before)| computed(worker) - before > 10_000));
    assert_eq!(bench.weigh(by_value, 4, 0).1, (50_000..250_000).sum::<i64>());
}

#[test]
fn a_damaged_frame_fails_the_generation_and_finishes_no_tick() {
    let mut bench = Bench::new(tables(DataType::Int64), Tuning::default(), true);
    bench.open(1, vec![rows(LEFT, integers(0..100), integers(0..100), 1)]);
    while bench.step() {}
    let count = |wanted: fn(&Event) -> bool| bench.events.iter().filter(|event| wanted(event)).count();
    assert!(count(|event| matches!(event, Event::Failed { why } if why.contains("damaged"))) > 0);
    assert!(count(|event| matches!(event, Event::Done { .. })) < bench.workers.len());
}

#[test]
fn workers_that_plan_a_view_differently_name_it_unless_their_programs_differ() {
    // With several hops, one that waits for a late neighbour hears stage summaries that it then sends back.
    for (radices, odd_program) in [(&[3][..], 0), (&[2, 3], 0), (&[3, 3], 0), (&[2, 2, 3], 0), (&[2, 3], 1)] {
        let (mut workers, mut expected) = (Vec::new(), Vec::new());
        for (me, exchange) in (0..).zip(LocalExchange::connect(radices, 1 << 16)) {
            let count: u32 = radices.iter().product();
            let is_odd = me >= count - count / 3;
            let mut plan = tables(DataType::Int64);
            plan.derive(plan.get(LEFT).unwrap(), 1, None).unwrap();
            let view = plan.derive(plan.get(LEFT).unwrap(), 1 + usize::from(is_odd), Some(Reducer::Distinct)).unwrap();
            expected.push(Vec::from_iter((is_odd && odd_program == 0).then_some(view)));
            let mut worker = Worker::new(Tuning { program: odd_program * u64::from(is_odd), ..Tuning::default() });
            worker.enter(Routes::even(count), WorkerId(me), Box::new(exchange), Time(1), Arc::new(plan));
            worker.rebuild(Time(1));
            workers.push(worker);
        }
        for first in (0..workers.len()).rev() {
            while workers[first..].iter_mut().map(Worker::step).filter(|&step| step == Step::Busy).count() > 0 {}
        }
        for (worker, expected) in workers.iter_mut().zip(expected) {
            let named = std::iter::from_fn(|| worker.poll()).flat_map(|event| match event {
                Event::Disputed { arrangements } => arrangements,
                _ => Vec::new(),
            });
            assert_eq!(Vec::from_iter(named), expected, "{radices:?}");
        }
    }
}

#[test]
fn a_worker_whose_plan_differs_from_the_others_fails_alone_and_finishes_nothing() {
    let with_view = |key_columns| {
        let mut plan = tables(DataType::Int64);
        plan.derive(plan.get(LEFT).unwrap(), key_columns, Some(Reducer::Distinct)).unwrap();
        Arc::new(plan)
    };
    for at_the_start in [true, false] {
        let mut bench = Bench::new(tables(DataType::Int64), Tuning::default(), false);
        bench.tick(1, Vec::new(), &[]);
        for ((me, worker), exchange) in (0..).zip(&mut bench.workers).zip(LocalExchange::connect(&[4], 1 << 16)) {
            let plan = with_view(if me == 2 { 1 } else { 2 });
            if at_the_start {
                worker.enter(Routes::even(4), WorkerId(me), Box::new(exchange), Time(1), plan);
                worker.rebuild(Time(1));
            } else {
                worker.set_plan(plan);
            }
        }
        bench.open(2, vec![rows(LEFT, integers(0..100), integers(0..100), 1)]);
        while bench.workers.iter_mut().map(Worker::step).filter(|&step| step == Step::Busy).count() > 0 {}
        for (me, worker) in bench.workers.iter_mut().enumerate() {
            match &Vec::from_iter(std::iter::from_fn(|| worker.poll()))[..] {
                [Event::Disputed { .. }, Event::Failed { why }] | [Event::Failed { why }] => {
                    assert!(me == 2 && why.contains("same build"), "{me}: {why}");
                }
                events => assert!(me != 2 && !events.iter().any(|event| matches!(event, Event::Done { .. }))),
            }
        }
    }
}
