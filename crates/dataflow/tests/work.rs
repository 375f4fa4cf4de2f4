//! Work that one view causes is cut into steps, is counted, and costs the other views and the ticks little.
//!
//! Time is told by a clock that only the tests' own slow function moves, so nothing here depends on the machine.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, StringArray};
use arrow::datatypes::{DataType, Int64Type};
use dataflow::local::LocalExchange;
use dataflow::{
    Event, Expression, Flow, Input, Overflow, Plan, Ranking, Reducer, Routes, Shortage, Step, StepMemory, Top, Tuning,
    Worker,
};
use datafusion::common::exec_err;
use datafusion::functions::string::repeat;
use datafusion::logical_expr::{ColumnarValue, Operator, ScalarUDF, Volatility, create_udf};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use repr::{ArrangementId, Time, WorkerId};
use trace::{Column, ColumnOrder, Read, Schema, Updates};

#[global_allocator]
static ALLOCATOR: heap::Allocator = heap::Allocator;

const LEFT: ArrangementId = ArrangementId(1);
const RIGHT: ArrangementId = ArrangementId(2);
const SLOW_ROW: Duration = Duration::from_millis(5);

thread_local! {
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static ROW_TIME: Cell<Duration> = const { Cell::new(SLOW_ROW) };
    /// The wall clock, and how long a worker waits for a core between any two looks at it.
    static WALL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static CORE_WAIT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The most text that the function [`weigh`] has been given at once.
    static MAX_WEIGHED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Two tables of an integer key and one value.
fn tables(left: DataType, right: DataType) -> Plan {
    let mut plan = Plan::default();
    for (id, value) in [(LEFT, left), (RIGHT, right)] {
        let schema = Schema::new(vec![Column::new(DataType::Int64, false)], vec![Column::new(value, false)]);
        plan.add_table(id, schema.unwrap()).unwrap();
    }
    plan
}

fn integers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

/// `values`, all under the key 1.
fn rows(table: ArrangementId, values: ArrayRef, diff: i64) -> Vec<Input> {
    let diffs = vec![diff; values.len()];
    let updates = Updates::new(vec![integers(vec![1; values.len()]), values], Time::MIN, diffs);
    vec![Input { table, updates, presorted: None, producer: "".into(), ordinal: 0 }]
}

fn call(function: Arc<ScalarUDF>, arguments: Vec<Expression>, flow: &Flow) -> Expression {
    Arc::new(ScalarFunctionExpr::try_new(function, arguments, flow.columns(), Arc::default()).unwrap())
}

/// Gives its argument, and takes [`ROW_TIME`] for each one that is negative.
fn dawdle() -> Arc<ScalarUDF> {
    let function = |arguments: &[ColumnarValue]| {
        for &value in arguments[0].to_array(1)?.as_primitive::<Int64Type>().values() {
            if dataflow::is_overdue() {
                return exec_err!("overdue");
            }
            NOW.set(NOW.get() + ROW_TIME.get() * u32::from(value < 0));
        }
        Ok(arguments[0].clone())
    };
    Arc::new(create_udf("dawdle", vec![DataType::Int64], DataType::Int64, Volatility::Immutable, Arc::new(function)))
}

/// Gives the length of a text.
fn weigh() -> Arc<ScalarUDF> {
    let function = |arguments: &[ColumnarValue]| {
        let texts = arguments[0].to_array(1)?;
        let texts = texts.as_string::<i32>();
        MAX_WEIGHED_BYTES.set(MAX_WEIGHED_BYTES.get().max(texts.value_data().len()));
        Ok(integers(texts.iter().flatten().map(|text| text.len() as i64)).into())
    };
    Arc::new(create_udf("weigh", vec![DataType::Utf8], DataType::Int64, Volatility::Immutable, Arc::new(function)))
}

/// Workers that are stepped no further than each tick needs.
struct Cluster {
    workers: Vec<Worker>,
    time: Time,
    longest_step: Duration,
    longest_step_updates: u64,
}

impl Cluster {
    fn new(count: u32, plan: Plan, allowance_updates: usize) -> Cluster {
        let plan = Arc::new(plan);
        let workers = (0..).zip(LocalExchange::connect(&[count], 1 << 20)).map(|(me, exchange)| {
            let wall_clock = || WALL.replace(WALL.get() + CORE_WAIT.get());
            let mut worker =
                Worker::new(Tuning { allowance_updates, clock: || NOW.get(), wall_clock, ..Tuning::default() });
            worker.enter(Routes::even(count), WorkerId(me), Box::new(exchange), Time::MIN, plan.clone());
            worker.rebuild(Time::MIN);
            worker
        });
        let mut cluster = Cluster {
            workers: workers.collect(),
            time: Time::MIN,
            longest_step: Duration::ZERO,
            longest_step_updates: 0,
        };
        while cluster.step().0 > 0 {}
        cluster
    }

    fn open(&mut self, mut inputs: Vec<Input>) {
        self.time.0 += 100;
        self.workers.iter_mut().for_each(|worker| worker.open(self.time, std::mem::take(&mut inputs)));
    }

    /// Steps each worker once. Gives how many were busy, and how many finished a tick.
    fn step(&mut self) -> (usize, usize) {
        let work = |worker: &Worker| worker.stats().iter().map(|stats| stats.work_updates).sum::<u64>();
        let mut busy = 0;
        let mut done = 0;
        for worker in &mut self.workers {
            let began = NOW.get();
            let work_before = work(worker);
            busy += usize::from(worker.step() == Step::Busy);
            self.longest_step = self.longest_step.max(NOW.get() - began);
            self.longest_step_updates = self.longest_step_updates.max(work(worker).saturating_sub(work_before));
            done += std::iter::from_fn(|| worker.poll()).filter(|event| matches!(event, Event::Done { .. })).count();
        }
        (busy, done)
    }

    /// Gives the time that the tick took.
    fn tick(&mut self, inputs: Vec<Input>) -> Duration {
        let began = NOW.get();
        self.open(inputs);
        let mut left = self.workers.len();
        while left > 0 {
            let (busy, done) = self.step();
            assert!(busy > 0, "the tick is stuck");
            left -= done;
        }
        self.workers.iter_mut().for_each(|worker| worker.commit(self.time, self.time, &BTreeMap::new()));
        NOW.get() - began
    }

    /// Lets the views that lag finish, and brings them back into the tick.
    fn catch_up(&mut self) {
        while self.workers[0].stats().iter().any(|stats| stats.lagging) {
            while self.step().0 > 0 {}
            self.tick(Vec::new());
        }
    }

    fn lags(&self, id: ArrangementId) -> bool {
        self.workers.iter().all(|worker| worker.frontier(id) < Some(self.time))
    }

    fn read(&self, id: ArrangementId) -> Result<Updates, String> {
        let readers = Vec::from_iter(self.workers.iter().map(|worker| worker.reader(id).unwrap()));
        if let Some(error) = readers.iter().find_map(|reader| reader.error_at(self.time)) {
            return Err(error);
        }
        let rows = readers.iter().flat_map(|reader| reader.read(Read::contents(self.time)));
        Ok(Updates::concat(&Vec::from_iter(rows.map(Result::unwrap))).unwrap())
    }
}

fn column(rows: &Updates, index: usize) -> &[i64] {
    rows.columns[index].as_primitive::<Int64Type>().values()
}

fn slow_view(plan: &mut Plan, tag: i64) -> ArrangementId {
    let flow = plan.get(LEFT).unwrap();
    let slow = call(dawdle(), vec![flow.column(1).unwrap()], &flow);
    plan.derive(flow.map(vec![slow, lit(tag)]).unwrap(), 1, None).unwrap()
}

#[test]
fn an_expression_that_turns_slow_takes_short_steps_and_leaves_the_tick_to_the_other_views() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let slow = slow_view(&mut plan, 0);
    let other = plan.derive(plan.get(LEFT).unwrap(), 2, None).unwrap();
    let mut cluster = Cluster::new(1, plan, Tuning::default().allowance_updates);
    cluster.tick(rows(LEFT, integers(0..10_000), 1));
    assert!(!cluster.lags(slow));

    assert!(cluster.tick(rows(LEFT, integers(-4_000..0), 1)) < Duration::from_millis(500));
    assert!(cluster.lags(slow) && !cluster.lags(other));
    cluster.catch_up();
    assert!(cluster.longest_step < Duration::from_millis(250), "{:?}", cluster.longest_step);
    assert_eq!(column(&cluster.read(slow).unwrap(), 0).iter().sum::<i64>(), (-4_000..10_000).sum::<i64>());
}

#[test]
fn many_views_that_are_each_a_little_slow_do_not_add_up_to_a_long_tick() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    (0..20).for_each(|tag| _ = slow_view(&mut plan, tag));
    let mut cluster = Cluster::new(1, plan, Tuning::default().allowance_updates);
    let tick = cluster.tick(rows(LEFT, integers(-40..0), 1));
    assert!(tick < 20 * 40 * SLOW_ROW / 3, "{tick:?}");
}

#[test]
fn a_long_text_that_joins_to_many_rows_is_repeated_a_few_megabytes_at_a_time() {
    let mut plan = tables(DataType::Int64, DataType::Utf8);
    let pairs = plan.join(LEFT, RIGHT).unwrap();
    let length = call(weigh(), vec![pairs.column(2).unwrap()], &pairs);
    let lengths = plan.derive(pairs.clone().map(vec![pairs.column(1).unwrap(), length]).unwrap(), 1, None).unwrap();
    let mut cluster = Cluster::new(1, plan, Tuning::default().allowance_updates);
    cluster.tick(rows(LEFT, integers(0..2_000), 1));
    for bytes in [10, 100_000] {
        cluster.tick(rows(RIGHT, Arc::new(StringArray::from(vec!["x".repeat(bytes)])), 1));
    }
    cluster.catch_up();
    assert!(MAX_WEIGHED_BYTES.get() <= 16 << 20, "{}", MAX_WEIGHED_BYTES.get());
    assert_eq!(column(&cluster.read(lengths).unwrap(), 1).iter().sum::<i64>(), 2_000 * 100_010);
}

#[test]
fn a_row_whose_columns_are_too_large_together_is_an_error_until_it_is_retracted() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let flow = plan.get(LEFT).unwrap();
    let text = call(repeat(), vec![lit("x"), flow.column(1).unwrap()], &flow);
    let copies = flow.map(vec![text]).unwrap().project([0; 100]).unwrap();
    let wide = plan.derive(copies, 1, None).unwrap();
    let mut cluster = Cluster::new(1, plan, Tuning::default().allowance_updates);
    cluster.tick(rows(LEFT, integers([1, 1 << 20, 2]), 1));
    assert!(cluster.read(wide).unwrap_err().contains("too large"));
    cluster.tick(rows(LEFT, integers([1 << 20]), -1));
    assert_eq!(cluster.read(wide).unwrap().len(), 2);
}

fn numbered(plan: &mut Plan) -> ArrangementId {
    let order = vec![ColumnOrder { column: 0, descending: false, nulls_first: false }];
    let all = Top { order, ranking: Ranking::RowNumber, offset: 0, limit: None, with_rank: true };
    plan.derive(plan.get(LEFT).unwrap(), 1, Some(Reducer::Top(all))).unwrap()
}

#[test]
fn a_rank_over_a_large_group_takes_short_steps_and_leaves_the_tick_on_every_worker() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let ranks = numbered(&mut plan);
    let mut cluster = Cluster::new(3, plan, 20_000);
    cluster.tick(rows(LEFT, integers(1..200_000), 1));
    cluster.catch_up();
    cluster.tick(rows(LEFT, integers([0]), 1));
    assert!(cluster.lags(ranks));
    cluster.catch_up();
    assert!(cluster.longest_step_updates < 50_000, "{}", cluster.longest_step_updates);
    let ranked = cluster.read(ranks).unwrap();
    assert_eq!(ranked.len(), 200_000);
    assert!(column(&ranked, 1).iter().zip(column(&ranked, 2)).all(|(value, rank)| value + 1 == *rank));
}

fn least(plan: &mut Plan, limit: u64) -> ArrangementId {
    let order = vec![ColumnOrder { column: 0, descending: false, nulls_first: false }];
    let top = Top { order, ranking: Ranking::RowNumber, offset: 0, limit: Some(limit), with_rank: false };
    let least = plan.top(plan.get(LEFT).unwrap(), 1, top).unwrap();
    plan.derive(least, 1, None).unwrap()
}

#[test]
fn a_top_spreads_its_large_group_and_reads_little_of_it_even_as_a_queue() {
    const ROWS: i64 = 300_000;
    const TICKS: i64 = 600;
    const STEP: i64 = 100;
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let top = least(&mut plan, 100);
    let mut cluster = Cluster::new(3, plan, usize::MAX);
    cluster.tick(rows(LEFT, integers(0..ROWS), 1));
    (0..20).for_each(|_| _ = cluster.tick(Vec::new()));
    while cluster.step().0 > 0 {}
    let of_views = |worker: &Worker| worker.stats().into_iter().filter(|stats| stats.id != LEFT);
    for worker in &cluster.workers {
        let stored: usize = of_views(worker).map(|stats| stats.spines.stored_updates).sum();
        assert!((ROWS / 4..ROWS / 2).contains(&(stored as i64)), "{stored}");
    }

    let work =
        |cluster: &Cluster| cluster.workers.iter().flat_map(of_views).map(|stats| stats.work_updates).sum::<u64>();
    let work_before = work(&cluster);
    for first in (1..=TICKS).map(|tick| tick * STEP) {
        cluster.tick(rows(LEFT, integers(first - STEP..first), -1));
        while cluster.step().0 > 0 {}
        assert_eq!(column(&cluster.read(top).unwrap(), 1).iter().sum::<i64>(), (first..first + 100).sum::<i64>());
    }
    // Were the retracted rows left in place, the mean tick would pass over `TICKS * STEP` updates.
    let work_per_tick = (work(&cluster) - work_before) as i64 / TICKS;
    assert!(work_per_tick < TICKS * STEP * 2 / 3, "{work_per_tick}");
}

#[test]
fn a_large_group_is_concatenated_in_order_outside_the_tick() {
    let mut plan = tables(DataType::Utf8, DataType::Int64);
    let flow = plan.get(LEFT).unwrap();
    let flow = flow.clone().map(vec![flow.column(0).unwrap(), flow.column(1).unwrap(), lit(",")]).unwrap();
    let joined = plan.derive(flow, 1, Some(Reducer::Concatenate(Vec::new()))).unwrap();
    let words = Vec::from_iter((0..100_000).map(|number| format!("{number:06}")));
    let mut cluster = Cluster::new(2, plan, 20_000);
    cluster.tick(rows(LEFT, Arc::new(StringArray::from(words.clone())), 1));
    cluster.catch_up();
    cluster.tick(rows(LEFT, Arc::new(StringArray::from(words[..1].to_vec())), -1));
    assert!(cluster.lags(joined));
    cluster.catch_up();
    assert!(cluster.read(joined).unwrap().columns[1].as_string::<i32>().value(0) == words[1..].join(","));
}

#[test]
fn a_view_is_blamed_for_the_memory_that_its_reducer_holds() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let ranks = numbered(&mut plan);
    let mut cluster = Cluster::new(1, plan, usize::MAX);
    cluster.tick(rows(LEFT, integers(1..200_000), 1));
    let shortage = Shortage { share_bytes: 512 << 20, is_acute: true, can_spill: false };
    assert!(!cluster.workers[0].shed(shortage, |_| None));
    cluster.open(rows(LEFT, integers([0]), 1));
    while !cluster.workers[0].shed(shortage, |_| None) {
        assert_eq!(cluster.step(), (1, 0), "the tick ended before the view was blamed");
    }
    assert!(cluster.read(ranks).unwrap_err().starts_with(repr::OUT_OF_MEMORY_MARK));
}

#[test]
fn a_view_that_retains_its_history_heals_once_the_rows_that_failed_it_are_retracted() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let squared = plan.derive(plan.join(LEFT, LEFT).unwrap(), 1, None).unwrap();
    plan.retain(squared, u64::MAX);
    let mut cluster = Cluster::new(2, plan, Tuning::default().allowance_updates);
    cluster.tick(rows(LEFT, integers([7]), 5_000_000_000));
    (0..5).for_each(|_| _ = cluster.tick(Vec::new()));
    assert!(cluster.read(squared).unwrap_err().contains("overflows"));
    cluster.tick(rows(LEFT, integers([7]), 3 - 5_000_000_000));
    (0..20).for_each(|_| _ = cluster.tick(Vec::new()));
    assert_eq!(cluster.read(squared).unwrap().diffs, [9]);
}

#[test]
fn huge_rows_in_many_batches_are_read_a_few_at_a_time() {
    let mut cluster = Cluster::new(1, tables(DataType::Utf8, DataType::Int64), Tuning::default().allowance_updates);
    for letter in 'a'..='g' {
        cluster.tick(rows(LEFT, Arc::new(StringArray::from(vec![letter.to_string().repeat(2 << 20)])), 1));
    }
    let portions = cluster.workers[0].reader(LEFT).unwrap().read(Read::contents(cluster.time));
    assert_eq!(Vec::from_iter(portions.map(|portion| portion.unwrap().len())), [1; 7]);
}

#[test]
fn a_join_built_from_history_pairs_each_version_of_a_huge_row_only_with_what_was_there_with_it() {
    const VERSIONS: i64 = 7;
    let mut plan = tables(DataType::Int64, DataType::Utf8);
    [LEFT, RIGHT].into_iter().for_each(|table| plan.retain(table, u64::MAX));
    let mut cluster = Cluster::new(1, plan.clone(), usize::MAX);
    let version = |number: i64, diff| {
        let text = StringArray::from(vec![number.to_string().repeat(9 << 20)]);
        [rows(LEFT, integers([number]), diff), rows(RIGHT, Arc::new(text), diff)].concat()
    };
    cluster.tick(version(0, 1));
    (1..VERSIONS).for_each(|number| _ = cluster.tick([version(number - 1, -1), version(number, 1)].concat()));
    let joined = plan.derive(plan.join(LEFT, RIGHT).unwrap(), 1, None).unwrap();
    plan.retain(joined, u64::MAX);
    cluster.workers[0].set_plan(Arc::new(plan));
    cluster.tick(Vec::new());
    let stats = cluster.workers[0].stats().into_iter().find(|stats| stats.id == joined).unwrap();
    assert!(stats.computed_updates <= 6 * VERSIONS as u64, "{}", stats.computed_updates);
    assert_eq!(column(&cluster.read(joined).unwrap(), 1), [VERSIONS - 1]);
}

#[test]
fn a_view_of_few_rows_but_many_bytes_leaves_the_tick() {
    let mut plan = tables(DataType::Int64, DataType::Utf8);
    let pairs = plan.derive(plan.join(LEFT, RIGHT).unwrap(), 2, None).unwrap();
    let mut cluster = Cluster::new(1, plan, Tuning::default().allowance_updates);
    cluster.tick(rows(LEFT, integers(0..100), 1));
    cluster.tick(rows(RIGHT, Arc::new(StringArray::from(vec!["x".repeat(1 << 20)])), 1));
    assert!(cluster.lags(pairs));
    cluster.catch_up();
    assert_eq!(cluster.read(pairs).unwrap().len(), 100);
}

/// Arrangements of the left table's rows, each made from the one before, and a little slow for negative values.
fn chain(plan: &mut Plan, levels: usize) -> Vec<ArrangementId> {
    let next = |&input: &ArrangementId| {
        let flow = plan.get(input).unwrap();
        let columns = vec![flow.column(0).unwrap(), call(dawdle(), vec![flow.column(1).unwrap()], &flow)];
        plan.derive(flow.map(columns).unwrap(), 1, None).ok()
    };
    std::iter::successors(Some(LEFT), next).skip(1).take(levels).collect()
}

#[test]
fn the_levels_of_a_deep_view_do_not_add_up_to_a_long_tick() {
    for is_new in [false, true] {
        let empty = tables(DataType::Int64, DataType::Int64);
        let mut plan = empty.clone();
        let last = chain(&mut plan, 100)[99];
        let mut cluster =
            Cluster::new(2, if is_new { empty } else { plan.clone() }, Tuning::default().allowance_updates);
        let change = cluster.tick(rows(LEFT, integers(-10..0), 1));
        let plan = Arc::new(plan);
        cluster.workers.iter_mut().for_each(|worker| worker.set_plan(plan.clone()));
        let tick = if is_new { cluster.tick(Vec::new()) } else { change };
        assert!(tick < Duration::from_millis(if is_new { 400 } else { 1_100 }), "{tick:?}");
        cluster.catch_up();
        assert_eq!(cluster.read(last).unwrap().len(), 10);
    }
}

#[test]
fn a_view_is_blamed_for_many_small_arrangements_together() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let other = plan.derive(plan.get(LEFT).unwrap(), 2, None).unwrap();
    let levels = chain(&mut plan, 50);
    let mut cluster = Cluster::new(1, plan, Tuning::default().allowance_updates);
    cluster.tick(rows(LEFT, integers(0..10_000), 1));
    let shortage = Shortage { share_bytes: 1 << 20, is_acute: true, can_spill: false };
    assert!(!cluster.workers[0].shed(shortage, |id| Some(id.0)));
    assert!(cluster.workers[0].shed(shortage, |id| Some(u64::from(id == other))));
    cluster.tick(Vec::new());
    assert!(cluster.read(levels[49]).unwrap_err().starts_with(repr::OUT_OF_MEMORY_MARK));
    assert_eq!(cluster.read(other).unwrap().len(), 10_000);
    let stats = cluster.workers[0].stats();
    assert!(stats.iter().all(|stats| !levels.contains(&stats.id) || stats.spines.stored_updates == 0));
}

#[test]
fn only_the_views_that_overfill_a_node_are_blamed_and_only_while_they_do() {
    const ROW_BYTES: usize = 100_000;
    let mut plan = tables(DataType::Utf8, DataType::Int64);
    let large = plan.derive(plan.get(RIGHT).unwrap(), 2, None).unwrap();
    let left = plan.get(LEFT).unwrap();
    let copy = |tag| left.clone().map(vec![lit(tag), left.column(1).unwrap()]).unwrap();
    let copies = Vec::from_iter((0..20_i64).map(|tag| plan.derive(copy(tag), 1, None).unwrap()));
    let mut cluster = Cluster::new(1, plan, usize::MAX / 2);
    cluster.tick(rows(RIGHT, integers((0..200_000).map(|n| n * n)), 1));
    let mut overflow = Overflow::default();
    let mut failures_after = |inputs, is_acute| {
        cluster.open(inputs);
        while cluster.step().0 > 0 {
            cluster.workers[0].shed_overflow(&mut overflow, 11 * ROW_BYTES / 2, is_acute);
        }
        cluster.tick(Vec::new());
        assert_eq!(cluster.read(large).unwrap().len(), 200_000);
        copies.iter().filter(|copy| cluster.read(**copy).is_err()).count()
    };
    let row = |letter: &str| rows(LEFT, Arc::new(StringArray::from(vec![letter.repeat(ROW_BYTES)])), 1);
    assert_eq!(failures_after(row("a"), false), 0);
    assert_eq!(failures_after(Vec::new(), true), 0);
    assert_eq!(failures_after(row("b"), true), 15);
}

/// Refuses one request, after granting so many.
struct RefusesOnce {
    grants_left: AtomicUsize,
    granted_bytes: AtomicUsize,
}

impl StepMemory for RefusesOnce {
    fn grant(&self, _: usize, more_bytes: usize) -> bool {
        let is_granted = self.grants_left.fetch_sub(1, Relaxed) != 0;
        self.granted_bytes.fetch_add(if is_granted { more_bytes } else { 0 }, Relaxed);
        is_granted
    }

    fn release(&self, bytes: usize) {
        self.granted_bytes.fetch_sub(bytes, Relaxed);
    }
}

#[test]
fn a_view_that_is_refused_memory_at_any_point_fails_alone_and_is_right_once_it_is_built_again() {
    const LENGTHS: [i64; 3] = [1_100_000, 1_200_000, 1_300_000];
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let left = plan.get(LEFT).unwrap();
    let text = call(repeat(), vec![lit("x"), left.column(1).unwrap()], &left);
    let texts = left.clone().map(vec![left.column(0).unwrap(), text]).unwrap();
    let distinct = plan.derive(texts, 2, Some(Reducer::Distinct)).unwrap();
    let other = plan.derive(left.project([1]).unwrap(), 1, None).unwrap();
    for grants in 0.. {
        let mut cluster = Cluster::new(2, plan.clone(), usize::MAX / 2);
        let memory = Arc::new(RefusesOnce { grants_left: grants.into(), granted_bytes: 0.into() });
        cluster.workers.iter_mut().for_each(|worker| worker.limit_steps(memory.clone()));
        cluster.tick(Vec::new());
        cluster.tick(rows(LEFT, integers(LENGTHS), 1));
        assert_eq!(cluster.read(other).unwrap().len(), LENGTHS.len());
        assert_eq!(memory.granted_bytes.load(Relaxed), 0);
        if memory.grants_left.load(Relaxed) <= grants {
            assert!(grants > 10 && cluster.read(distinct).unwrap().len() == LENGTHS.len());
            break;
        }
        cluster.tick(Vec::new());
        assert!(cluster.read(distinct).unwrap_err().starts_with(repr::OUT_OF_MEMORY_MARK), "after {grants}");
        cluster.tick(rows(LEFT, integers([LENGTHS[0]]), -1));
        cluster.time.0 += 600_000;
        cluster.catch_up();
        let texts = cluster.read(distinct).unwrap().columns.remove(1);
        let mut lengths = Vec::from_iter(texts.as_string::<i32>().iter().flatten().map(|text| text.len() as i64));
        lengths.sort();
        assert_eq!(lengths, LENGTHS[1..], "after {grants}");
    }
}

#[test]
fn an_emptied_view_returns_soon_after_its_huge_row_is_deleted_however_much_else_there_is() {
    let mut plan = tables(DataType::Utf8, DataType::Int64);
    let copy = plan.derive(plan.get(LEFT).unwrap(), 2, None).unwrap();
    let mut cluster = Cluster::new(1, plan, usize::MAX / 2);
    let texts = (0..1_000).map(|number| format!("{number:04}").repeat(10_000));
    cluster.tick(rows(LEFT, Arc::new(StringArray::from_iter_values(texts)), 1));
    let memory = Arc::new(RefusesOnce { grants_left: 0.into(), granted_bytes: 0.into() });
    cluster.workers[0].limit_steps(memory.clone());
    let huge = |diff| rows(LEFT, Arc::new(StringArray::from(vec!["x".repeat(2 << 20)])), diff);
    let is_back_after = |cluster: &mut Cluster, seconds| {
        for _ in 0..10 * seconds {
            cluster.tick(Vec::new());
            while cluster.step().0 > 0 {}
        }
        cluster.read(copy).is_ok()
    };
    cluster.tick(huge(1));
    assert!(!is_back_after(&mut cluster, 20));
    // The first attempt finds the memory still taken.
    memory.grants_left.store(0, Relaxed);
    cluster.tick(huge(-1));
    assert!(is_back_after(&mut cluster, 5) && memory.grants_left.load(Relaxed) != 0);
    assert_eq!(cluster.read(copy).unwrap().len(), 1_000);
}

#[test]
fn a_view_that_has_been_built_again_can_be_read_though_it_lags_in_every_tick() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let slow = slow_view(&mut plan, 0);
    let mut cluster = Cluster::new(2, plan, Tuning::default().allowance_updates);
    let write = |cluster: &mut Cluster| {
        cluster.tick(rows(LEFT, integers(-400..0), 1));
        while cluster.step().0 > 0 {}
    };
    write(&mut cluster);
    let shortage = Shortage { share_bytes: 0, is_acute: true, can_spill: false };
    cluster.tick(rows(LEFT, integers(-400..0), 1));
    while !cluster.workers.iter_mut().any(|worker| worker.shed(shortage, |_| None)) {
        assert!(cluster.step().0 > 0);
    }
    write(&mut cluster);
    assert!(cluster.read(slow).unwrap_err().starts_with(repr::OUT_OF_MEMORY_MARK));

    cluster.time.0 += 600_000;
    for count in 4..8 {
        write(&mut cluster);
        assert!(cluster.workers[0].stats().iter().any(|stats| stats.lagging));
        assert_eq!(cluster.read(slow).unwrap().diffs, [count; 400]);
    }
}

/// Gives its argument, and goes through that many megabytes of text at a millisecond each.
fn toil() -> Arc<ScalarUDF> {
    let function = |arguments: &[ColumnarValue]| {
        for &megabytes in arguments[0].to_array(1)?.as_primitive::<Int64Type>().values() {
            if !dataflow::count_work((megabytes as usize) << 20) {
                return exec_err!("too much");
            }
            NOW.set(NOW.get() + Duration::from_millis(megabytes as u64));
        }
        Ok(arguments[0].clone())
    };
    Arc::new(create_udf("toil", vec![DataType::Int64], DataType::Int64, Volatility::Immutable, Arc::new(function)))
}

fn toiling_view(plan: &mut Plan, columns: usize) -> ArrangementId {
    let flow = plan.get(LEFT).unwrap();
    let column = call(toil(), vec![flow.column(1).unwrap()], &flow);
    plan.derive(flow.map(vec![column; columns]).unwrap(), 1, None).unwrap()
}

#[test]
fn a_row_whose_columns_are_too_costly_together_is_an_error_until_it_is_retracted() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let wide = toiling_view(&mut plan, 100);
    let mut cluster = Cluster::new(1, plan, Tuning::default().allowance_updates);
    cluster.tick(rows(LEFT, integers([0, 100, 4]), 1));
    cluster.catch_up();
    assert!(cluster.read(wide).unwrap_err().contains("too costly"));
    cluster.tick(rows(LEFT, integers([100]), -1));
    cluster.catch_up();
    assert_eq!(cluster.read(wide).unwrap().len(), 2);
    assert!(cluster.longest_step < Duration::from_secs(1), "{:?}", cluster.longest_step);
}

#[test]
fn a_lagging_view_takes_one_costly_row_at_a_time_and_leaves_whole_ticks_between_them() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let slow = toiling_view(&mut plan, 1);
    let mut cluster = Cluster::new(2, plan, Tuning::default().allowance_updates);
    cluster.tick(rows(LEFT, integers(300..310), 1));
    let ticks = Vec::from_iter((0..12).map(|_| cluster.tick(Vec::new())));
    assert!(ticks.iter().all(|tick| tick.as_millis() < 600), "{ticks:?}");
    assert!(ticks.array_windows().all(|[first, second]| first.is_zero() || second.is_zero()), "{ticks:?}");
    cluster.catch_up();
    assert_eq!(cluster.read(slow).unwrap().len(), 10);
}

/// Views of `LEFT`, each of the rows that have one value, and a view of each of those.
fn views_of_one_value(plan: &mut Plan, count: i64) -> Vec<[ArrangementId; 2]> {
    let view = |value| {
        let rows = plan.get(LEFT).unwrap().demanding(1, integers([value])).unwrap();
        let has_value = Arc::new(BinaryExpr::new(rows.column(1).unwrap(), Operator::Eq, lit(value)));
        let first = plan.derive(rows.filter(has_value).unwrap().project([1, 0]).unwrap(), 1, None).unwrap();
        [first, plan.derive(plan.get(first).unwrap().project([1, 0]).unwrap(), 1, None).unwrap()]
    };
    (0..count).map(view).collect()
}

#[test]
fn a_tick_does_nothing_for_the_views_that_want_none_of_its_rows_and_they_are_current_all_the_same() {
    let steps = [10, 300].map(|count| {
        let mut plan = tables(DataType::Int64, DataType::Int64);
        let views = views_of_one_value(&mut plan, count);
        let mut cluster = Cluster::new(2, plan, 500_000);
        cluster.catch_up();
        let work = |cluster: &Cluster| Vec::from_iter(cluster.workers.iter().flat_map(Worker::stats));
        let before = work(&cluster);
        cluster.open(rows(LEFT, integers([7, -1]), 1));
        let steps = std::iter::repeat_with(|| cluster.step().0).take_while(|busy| *busy > 0).sum::<usize>();
        let worked = work(&cluster).into_iter().zip(before).filter(|(now, then)| now.work_updates > then.work_updates);
        assert!(worked.into_iter().all(|(now, _)| now.id == LEFT || views[7].contains(&now.id)));
        for (value, [_, view]) in views.into_iter().enumerate() {
            assert!(!cluster.lags(view));
            assert_eq!(cluster.read(view).unwrap().len(), usize::from(value == 7));
        }
        steps
    });
    assert_eq!(steps[0], steps[1]);
}

/// Adds 200 kB of slow rows, and takes those of the last tick away if it `churns`.
fn load(tick: i64, churns: bool) -> Vec<Input> {
    let values = |tick: i64| {
        integers((0..25_000).map(|n: i64| i64::MIN | (tick * 25_000 + n).wrapping_mul(0x1e37_79b9_7f4a_7c15)))
    };
    let mut inputs = rows(LEFT, values(tick), 1);
    inputs.extend(rows(LEFT, values(tick - 1), -1).into_iter().filter(|_| churns && tick > 0));
    inputs
}

/// Runs 10 s of ticks under a view that takes minutes for each, and says what then becomes of a read.
fn fate_of_a_view_that_cannot_keep_up(churns: bool, may_slow_writes: bool) -> Option<String> {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let left = plan.get(LEFT).unwrap();
    let slow = plan
        .derive(left.clone().map(vec![call(dawdle(), vec![left.column(1).unwrap()], &left)]).unwrap(), 1, None)
        .unwrap();
    plan.set_pace([].into(), BTreeSet::from_iter(may_slow_writes.then_some(slow)));
    let mut cluster = Cluster::new(1, plan, 500_000);
    cluster.catch_up();
    for tick in 0..100 {
        cluster.tick(load(tick, churns));
        if let Some(why) = cluster.workers[0].reader(slow).unwrap().failure() {
            return Some(why.to_owned());
        }
    }
    assert_eq!(cluster.workers[0].lagging_views()[&slow].may_slow_writes, may_slow_writes);
    None
}

#[test]
fn a_view_that_cannot_keep_up_is_emptied_only_if_it_pins_retractions_and_may_not_slow_the_writes() {
    assert!(fate_of_a_view_that_cannot_keep_up(true, false).is_some_and(|why| why.starts_with(repr::FELL_BEHIND_MARK)));
    assert_eq!(fate_of_a_view_that_cannot_keep_up(false, false), None);
    assert_eq!(fate_of_a_view_that_cannot_keep_up(true, true), None);
}

#[test]
fn a_cheap_view_that_lags_on_a_worker_with_no_time_to_spare_slows_the_writes_and_is_never_emptied() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let cheap = slow_view(&mut plan, 0);
    let mut cluster = Cluster::new(1, plan, 500_000);
    cluster.catch_up();
    ROW_TIME.set(Duration::from_micros(2));
    CORE_WAIT.set(Duration::from_secs(2));
    for tick in 0..150 {
        cluster.tick(load(tick, true));
        assert_eq!(cluster.workers[0].reader(cheap).unwrap().failure(), None);
    }
    let lag = cluster.workers[0].lagging_views()[&cheap];
    assert!(lag.may_slow_writes && lag.frontier.unwrap().0 + 5_000 < cluster.time.0, "{lag:?}");
}

#[test]
fn under_a_lowered_allowance_a_view_is_costly_only_if_it_takes_longer_than_its_rows_stand_for() {
    // 100 rows stand for a quarter of a second, so each update earns 20 ms.
    for (row_ms, is_costly) in [(5, false), (50, true)] {
        let mut plan = tables(DataType::Int64, DataType::Int64);
        let view = slow_view(&mut plan, 0);
        let mut cluster = Cluster::new(1, plan, 100);
        cluster.catch_up();
        ROW_TIME.set(Duration::from_millis(row_ms));
        cluster.tick(rows(LEFT, integers(-200..0), 1));
        while cluster.step().0 > 0 {}
        // This keeps it out of the tick in which its verdict is told.
        cluster.tick(rows(LEFT, integers(-400..-200), 1));
        assert_eq!(cluster.workers[0].lagging_views()[&view].may_slow_writes, !is_costly, "{row_ms} ms a row");
    }
}

#[test]
fn a_view_that_is_costly_on_one_worker_slows_the_writes_on_none_and_nor_does_its_reader() {
    let mut plan = tables(DataType::Int64, DataType::Int64);
    let slow = slow_view(&mut plan, 0);
    let reader = plan.derive(plan.get(slow).unwrap(), 2, None).unwrap();
    let mut cluster = Cluster::new(3, plan, 500_000);
    cluster.catch_up();
    cluster.tick(rows(LEFT, integers(-4_000..0), 1));
    for _ in 0..100 {
        cluster.step();
    }
    cluster.tick(Vec::new());
    for lagging in cluster.workers.iter().map(Worker::lagging_views) {
        assert!(!lagging[&slow].may_slow_writes && !lagging[&reader].may_slow_writes);
    }
}
