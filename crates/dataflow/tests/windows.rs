//! Windows and picks, with random parameters, against a test of every pair of rows.
//!
//! Each is checked at every time, in three ways: as kept up tick by tick, as caught up over several ticks at once, and as built
//! afterwards from the whole history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use dataflow::local::LocalExchange;
use dataflow::window::{Bound, Call, Function, Window};
use dataflow::{Event, Input, Pick, Plan, Reducer, Routes, Shortage, Step, Tuning, Worker};
use rand::prelude::*;
use repr::{ArrangementId, Time, WorkerId};
use trace::{Column, ColumnOrder, Read, Schema, Updates};

const TABLE: ArrangementId = ArrangementId(1);
/// The value columns, which follow one key. The last two are the position less 7, and plus 4.
const POSITION: usize = 0;
const AMOUNT: usize = 1;
const MOVED: [usize; 2] = [2, 3];

type Row = Vec<Option<i64>>;
type Bag = BTreeMap<Row, i64>;

fn row(key: i64, position: i64, amount: Option<i64>) -> Row {
    vec![Some(key), Some(position), amount, Some(position - 7), Some(position + 4)]
}

fn by(column: usize) -> ColumnOrder {
    ColumnOrder { column, descending: false, nulls_first: true }
}

fn window(calls: Vec<Call>) -> Reducer {
    Reducer::Window(Window { order: vec![by(POSITION), by(AMOUNT)], peer_columns: 1, calls })
}

fn random_call(random: &mut StdRng) -> Call {
    use Function::*;
    let sum = Sum(AMOUNT, DataType::Int64);
    let functions =
        [CountRows, Count(AMOUNT), sum, Min(AMOUNT), Max(AMOUNT), Nth(AMOUNT, 1), Nth(AMOUNT, 40), Last(AMOUNT)];
    let function = functions.choose(random).unwrap().clone();
    let units = random.random_range(0..7);
    let mut bound = |unbounded_odds| match units {
        _ if random.random_bool(unbounded_odds) => Bound::Unbounded,
        0..3 => Bound::Rows(random.random_range(-6..5)),
        3..5 => Bound::Groups(random.random_range(-3..3)),
        _ => MOVED.choose(random).map(|&column| Bound::Value { column, envelope: column }).unwrap(),
    };
    match (bound(0.4), bound(0.04)) {
        (start, end) if units == 3 => Call { function: CountGroups, start, end },
        (start, end) => Call { function, start, end },
    }
}

/// Each key's copies, in order.
fn partitions(table: &Bag) -> impl Iterator<Item = Vec<&Row>> {
    let mut partitions = BTreeMap::<_, Vec<_>>::new();
    for (row, &count) in table.iter().filter(|(_, count)| **count > 0) {
        partitions.entry(row[0]).or_default().extend(vec![row; count as usize]);
    }
    partitions.into_values()
}

fn windowed(calls: &[Call], table: &Bag) -> Bag {
    let mut answer = Bag::new();
    for rows in partitions(table) {
        let groups = rows.chunk_by(|a, b| a[1 + POSITION] == b[1 + POSITION]).zip(0..);
        let groups = Vec::from_iter(groups.flat_map(|(peers, group): (_, i64)| vec![group; peers.len()]));
        for current in 0..rows.len() {
            let past = |bound, other: usize| match bound {
                Bound::Unbounded => 0,
                Bound::Rows(distance) => other as i64 - current as i64 - distance,
                Bound::Groups(distance) => groups[other] - groups[current] - distance,
                Bound::Value { column, .. } => rows[other][1 + POSITION].unwrap() - rows[current][1 + column].unwrap(),
            };
            let results = calls.iter().map(|call| {
                let frame = (0..rows.len()).filter(|&other| past(call.start, other) >= 0 && past(call.end, other) <= 0);
                let mut amounts = frame.clone().map(|other| rows[other][1 + AMOUNT]);
                match call.function {
                    Function::CountRows => Some(frame.count() as i64),
                    Function::CountGroups => Some(BTreeSet::from_iter(frame.map(|other| groups[other])).len() as i64),
                    Function::Count(_) => Some(amounts.flatten().count() as i64),
                    Function::Sum(..) => amounts.flatten().reduce(|sum, amount| sum + amount),
                    Function::Min(_) => amounts.flatten().min(),
                    Function::Max(_) => amounts.flatten().max(),
                    Function::Nth(_, number) => amounts.nth(number as usize - 1).flatten(),
                    Function::Last(_) => amounts.next_back().flatten(),
                    Function::Tile(_) => unreachable!("it is compared with PostgreSQL's"),
                }
            });
            let with_overflow = |(result, call): (_, &Call)| {
                [result].into_iter().chain(matches!(call.function, Function::Sum(..)).then_some(Some(0)))
            };
            let output = rows[current].iter().copied().chain(results.zip(calls).flat_map(with_overflow));
            *answer.entry(output.collect()).or_default() += 1;
        }
    }
    answer
}

fn read(worker: &Worker, view: ArrangementId, time: Time) -> Bag {
    let mut answer = Bag::new();
    for updates in worker.reader(view).unwrap().read(Read::contents(time)).map(Result::unwrap) {
        let columns =
            Vec::from_iter(updates.columns.iter().filter_map(|column| column.as_primitive_opt::<Int64Type>()));
        for (at, &count) in updates.diffs.iter().enumerate() {
            assert!(count > 0, "a retraction has the carry of its row");
            let row = columns.iter().map(|column| column.is_valid(at).then(|| column.value(at)));
            *answer.entry(row.collect()).or_default() += count;
        }
    }
    answer
}

/// Does no more than the tick needs.
fn tick(worker: &mut Worker, time: Time, updates: &[(Row, i64)]) {
    let column = |index: usize| Arc::new(Int64Array::from_iter(updates.iter().map(|(row, _)| row[index]))) as ArrayRef;
    let diffs = Vec::from_iter(updates.iter().map(|(_, diff)| *diff));
    let updates = Updates::new((0..5).map(column).collect(), Time::MIN, diffs);
    worker.open(time, vec![Input { table: TABLE, updates, presorted: None, producer: "".into(), ordinal: 0 }]);
    while !std::iter::from_fn(|| worker.poll()).any(|event| matches!(event, Event::Done { .. })) {
        worker.step();
    }
    worker.commit(time, Time::MIN, &BTreeMap::new());
}

fn finish(worker: &mut Worker) {
    while worker.step() == Step::Busy {}
}

fn start(plan: &Plan, allowance_updates: usize) -> Worker {
    let mut worker = Worker::new(Tuning { allowance_updates, ..Tuning::default() });
    let exchange = LocalExchange::connect(&[1], 1 << 20).remove(0);
    worker.enter(Routes::even(1), WorkerId(0), Box::new(exchange), Time::MIN, Arc::new(plan.clone()));
    worker.rebuild(Time::MIN);
    finish(&mut worker);
    while worker.poll().is_some() {}
    worker
}

fn table() -> Plan {
    let integer = Column::new(DataType::Int64, true);
    let mut plan = Plan::default();
    plan.add_table(TABLE, Schema::new(vec![integer.clone()], vec![integer; 4]).unwrap()).unwrap();
    plan
}

/// Reduces these `columns` of a table that starts with some hundreds of rows. Says whether the view ever lagged by several ticks.
fn check(random: &mut StdRng, columns: &[usize], reducer: Reducer, recompute: impl Fn(&Bag) -> Bag) -> bool {
    const TICKS: u64 = 12;
    let mut plan = table();
    let flow = plan.get(TABLE).unwrap().project(columns.iter().copied()).unwrap();
    let view = plan.derive(flow, 1, Some(reducer.clone())).unwrap();
    let mut workers = [start(&plan, usize::MAX), start(&plan, 0), start(&table(), usize::MAX)];
    let positions = *[20, 150, 2_000].choose(random).unwrap();
    let mut rows = Bag::new();
    let mut answers = Vec::new();
    let mut has_lagged = false;
    for time in (1..=TICKS).map(Time) {
        let mut updates = Vec::new();
        for _ in 0..if time.0 == 1 { 250 } else { *[1, 1, 2, 4, 8, 40].choose(random).unwrap() } {
            let amount = random.random_bool(0.8).then(|| random.random_range(-30..30));
            let Some((old, count)) = rows.iter().choose(random).filter(|_| random.random()) else {
                let new = row(random.random_range(-20..4).max(0), random.random_range(0..positions), amount);
                updates.push((new, *[1, 1, 1, 1, 3, -1].choose(random).unwrap()));
                continue;
            };
            updates.push((old.clone(), -count));
            let moved = row(old[0].unwrap(), old[1 + POSITION].unwrap() + random.random_range(0..20), old[1 + AMOUNT]);
            updates.extend(random.random_bool(0.5).then_some((moved, *count)));
        }
        // Rows that come or go in a long run leave a stretch no row that lasts.
        let (first, length) = (random.random_range(0..positions + 50), random.random_range(20..120));
        match random.random_range(0..10) {
            0 | 1 => updates.extend((0..length).map(|at| (row(0, first + at / 2, Some(at % 9 - 4)), 1))),
            2 => {
                let run = rows.range(row(0, first / 2, None)..).take(length as usize);
                updates.extend(run.map(|(row, count)| (row.clone(), -count)));
            }
            _ => {}
        }
        updates.iter().for_each(|(row, diff)| *rows.entry(row.clone()).or_default() += diff);
        rows.retain(|_, count| *count != 0);
        answers.push((time, recompute(&rows)));
        workers.iter_mut().for_each(|worker| tick(worker, time, &updates));
        has_lagged |= workers[1].frontier(view).is_some_and(|frontier| frontier.0 > 0 && frontier.0 + 1 < time.0);
        if time.0 % 4 == 1 {
            workers.iter_mut().for_each(finish);
        }
    }
    workers[2].set_plan(Arc::new(plan));
    for (way, worker) in workers.iter_mut().enumerate() {
        for time in TICKS + 1..TICKS + 5 {
            tick(worker, Time(time), &[]);
            finish(worker);
        }
        for (time, answer) in &answers {
            let got = read(worker, view, *time);
            let lacking = |a: &Bag, b: &Bag| {
                Bag::from_iter(a.clone().into_iter().filter(|(row, n)| b.get(row) != Some(n)).take(3))
            };
            assert!(
                got == *answer,
                "{reducer:?}, way {way}, at {time}: {:?} for {:?}",
                lacking(&got, answer),
                lacking(answer, &got)
            );
        }
    }
    has_lagged
}

fn seeds(default_count: u64) -> impl Iterator<Item = StdRng> {
    (0..std::env::var("SEEDS").map_or(default_count, |count| count.parse().unwrap())).map(StdRng::seed_from_u64)
}

#[test]
fn window_functions_are_right_at_every_time() {
    let lagged = seeds(150).map(|mut random| {
        let calls = Vec::from_iter((0..random.random_range(1..4)).map(|_| random_call(&mut random)));
        check(&mut random, &[0, 1, 2, 3, 4], window(calls.clone()), |table| windowed(&calls, table))
    });
    assert!(lagged.filter(|&has_lagged| has_lagged).count() > 10);
}

#[test]
fn percentiles_and_modes_are_right_at_every_time() {
    let quarter = 0.25_f64.to_bits();
    let picks = vec![Pick::Covering(quarter), Pick::Before(quarter), Pick::After(quarter), Pick::Commonest];
    let picked = |rows: Vec<&Row>| {
        let amounts = Vec::from_iter(rows.iter().filter_map(|row| row[1]));
        let last = amounts.len().saturating_sub(1);
        let by_position = [last / 4, last / 4, last.div_ceil(4)].map(|position| amounts.get(position).copied());
        let commonest = amounts.chunk_by(i64::eq).rev().max_by_key(|equal| equal.len()).map(|equal| equal[0]);
        ([&rows[0][..1], &by_position, &[commonest]].concat(), 1)
    };
    for mut random in seeds(30) {
        check(&mut random, &[0, 1 + AMOUNT], Reducer::Pick(by(0), picks.clone()), |table| {
            let mut amounts = Bag::new();
            table.iter().for_each(|(row, count)| *amounts.entry(vec![row[0], row[1 + AMOUNT]]).or_default() += count);
            partitions(&amounts).map(picked).collect()
        });
    }
}

#[test]
fn a_change_that_alters_few_answers_reads_few_rows_and_no_step_reads_many() {
    const ROWS: i64 = 100_000;
    let lag = Call { function: Function::Last(POSITION), start: Bound::Rows(-1), end: Bound::Rows(-1) };
    let sum = Call { function: Function::Sum(AMOUNT, DataType::Int64), start: Bound::Unbounded, end: Bound::Groups(0) };
    let mut plan = table();
    let view = plan.derive(plan.get(TABLE).unwrap(), 1, Some(window(vec![lag, sum]))).unwrap();
    let mut worker = start(&plan, 20_000);
    let work = |worker: &Worker| worker.stats().iter().find(|stats| stats.id == view).unwrap().work_updates;
    let mut time = Time::MIN;
    let mut cost = |updates: &[(Row, i64)]| {
        let work_before = work(&worker);
        for updates in [updates, &[], &[], &[]] {
            time.0 += 1;
            tick(&mut worker, time, updates);
            let mut work_so_far = work(&worker);
            while worker.step() == Step::Busy {
                assert!(work(&worker) - std::mem::replace(&mut work_so_far, work(&worker)) < 50_000);
            }
        }
        work(&worker) - work_before
    };
    cost(&Vec::from_iter((0..ROWS).map(|number| (row(1, 10 * number, Some(1)), 1))));
    assert!(cost(&[(row(1, 0, Some(1)), -1)]) > ROWS as u64);
    assert!(cost(&[(row(1, 10 * ROWS, Some(1)), 1)]) < 5_000);
    let moves = (1..ROWS).step_by(997).flat_map(|number| [(10 * number, -1), (10 * number + 25, 1)]);
    assert!(cost(&Vec::from_iter(moves.map(|(position, diff)| (row(1, position, Some(1)), diff)))) < 50_000);

    let rows = Vec::from_iter(read(&worker, view, time).into_keys());
    assert_eq!(rows.len(), ROWS as usize);
    for (pair, count) in rows.windows(2).zip(2..) {
        assert_eq!(pair[1][5..7], [pair[0][1 + POSITION], Some(count)]);
    }
}

#[test]
fn a_long_run_of_rows_that_come_or_go_is_not_held_all_at_once() {
    const ROWS: i64 = 100_000;
    let around = Call { function: Function::Max(POSITION), start: Bound::Rows(-2), end: Bound::Rows(1) };
    let sum = Call { function: Function::Sum(AMOUNT, DataType::Int64), start: Bound::Unbounded, end: Bound::Groups(0) };
    let mut plan = table();
    let view = plan.derive(plan.get(TABLE).unwrap(), 1, Some(window(vec![around, sum]))).unwrap();
    let mut worker = start(&plan, 0);
    // It may hold 24 MiB, which is a few times its packed input and output.
    let shortage = Shortage { share_bytes: 64 * (24 << 20), is_acute: true, can_spill: false };
    let run = |diff| Vec::from_iter((0..ROWS).map(|position| (row(1, position, Some(1)), diff)));
    let ends = [-2, -1, ROWS, ROWS + 1].map(|position| (row(1, position, Some(1)), 1)).to_vec();
    let mut time = Time::MIN;
    for (updates, count) in [(ends, 4), (run(1), ROWS + 4), (run(-1), 4)] {
        for updates in [&updates[..], &[], &[]] {
            time.0 += 1;
            tick(&mut worker, time, updates);
            while worker.step() == Step::Busy {
                assert!(!worker.shed(shortage, |_| None));
            }
        }
        let rows = Vec::from_iter(read(&worker, view, time).into_keys());
        assert_eq!(rows.len() as i64, count);
        for (pair, count) in rows.windows(2).zip(1..) {
            assert_eq!(pair[0][5..7], [pair[1][1 + POSITION], Some(count)]);
        }
    }
}
