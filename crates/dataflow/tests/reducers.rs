//! Reducers that order a key's rows, with random parameters, against sorting those rows at every time.
//!
//! Each is checked twice: as kept up tick by tick, and as built afterwards from the whole history.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use arrow::datatypes::{DataType, Int64Type};
use dataflow::local::LocalExchange;
use dataflow::{Input, Plan, Ranking, Reducer, Routes, Step, Top, Worker};
use rand::prelude::*;
use repr::{ArrangementId, Time, WorkerId};
use trace::{Column, ColumnOrder, Read, Schema, Updates};

const TABLE: ArrangementId = ArrangementId(1);
const TICKS: u64 = 25;

/// A text, its delimiter, and the score by which rows are ordered.
type Values = (Option<String>, String, i64);
/// Under a key.
type Row = (i64, Values);
/// Output rows, with each column printed.
type Answer = BTreeMap<Vec<Option<String>>, i64>;

fn random_reducer(random: &mut StdRng) -> Reducer {
    let order = vec![ColumnOrder { column: 2, descending: true, nulls_first: false }];
    let Some(&Some(ranking)) =
        [Some(Ranking::RowNumber), Some(Ranking::Rank), Some(Ranking::DenseRank), None].choose(random)
    else {
        return Reducer::Concatenate(order);
    };
    let offset = *[0, 0, 1, 2, 7].choose(random).unwrap();
    let limit = *[None, None, Some(0), Some(1), Some(3), Some(12)].choose(random).unwrap();
    Reducer::Top(Top { order, ranking, offset, limit, with_rank: random.random() })
}

fn random_update(random: &mut StdRng, table: &BTreeMap<Row, i64>) -> (Row, i64) {
    if let Some((row, count)) = table.iter().choose(random).filter(|_| random.random_bool(0.4)) {
        return (row.clone(), -count);
    }
    let text = [None, Some(""), Some("a"), Some("b"), Some("cd")].choose(random).unwrap().map(str::to_owned);
    let delimiter = ["", ", "].choose(random).unwrap().to_string();
    let row = (random.random_range(0..2), (text, delimiter, random.random_range(0..12)));
    (row, *[1, 1, 1, 2, 5, -1].choose(random).unwrap())
}

fn input(updates: &[(Row, i64)]) -> Input {
    let rows = || updates.iter().map(|(row, _)| row);
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(rows().map(|row| row.0))),
        Arc::new(StringArray::from_iter(rows().map(|row| row.1.0.clone()))),
        Arc::new(StringArray::from_iter_values(rows().map(|row| &row.1.1))),
        Arc::new(Int64Array::from_iter_values(rows().map(|row| row.1.2))),
    ];
    let updates = Updates::new(columns, Time::MIN, Vec::from_iter(updates.iter().map(|(_, diff)| *diff)));
    Input { table: TABLE, updates, presorted: None, producer: "".into(), ordinal: 0 }
}

fn recompute(reducer: &Reducer, table: &BTreeMap<Row, i64>) -> Answer {
    let mut keys = BTreeMap::<i64, Vec<&Values>>::new();
    for ((key, values), &count) in table.iter().filter(|(_, count)| **count > 0) {
        keys.entry(*key).or_default().extend(vec![values; count as usize]);
    }
    let mut answer = Answer::new();
    for (key, mut rows) in keys {
        rows.sort_by_key(|(text, delimiter, score)| (-score, text.is_none(), text, delimiter));
        let outputs = if let Reducer::Top(top) = reducer { ranked(top, &rows) } else { vec![concatenated(&rows)] };
        for values in outputs {
            *answer.entry([vec![Some(key.to_string())], values].concat()).or_default() += 1;
        }
    }
    answer
}

fn ranked(top: &Top, rows: &[&Values]) -> Vec<Vec<Option<String>>> {
    let mut kept = Vec::new();
    for (at, (text, delimiter, score)) in rows.iter().enumerate() {
        let mut better = Vec::from_iter(rows.iter().map(|row| row.2).filter(|other| other > score));
        if top.ranking == Ranking::DenseRank {
            better.dedup();
        }
        let rank = 1 + if top.ranking == Ranking::RowNumber { at } else { better.len() } as u64;
        if rank > top.offset && top.limit.is_none_or(|limit| rank <= top.offset + limit) {
            let mut values = vec![text.clone(), Some(delimiter.clone()), Some(score.to_string())];
            values.extend(top.with_rank.then(|| Some(rank.to_string())));
            kept.push(values);
        }
    }
    kept
}

fn concatenated(rows: &[&Values]) -> Vec<Option<String>> {
    let parts = Vec::from_iter(rows.iter().filter_map(|row| Some([row.1.as_str(), row.0.as_ref()?])).flatten());
    vec![parts.get(1..).map(<[_]>::concat), Some(parts.concat().len().to_string())]
}

fn read(worker: &Worker, view: ArrangementId, time: Time) -> Answer {
    let mut answer = Answer::new();
    for updates in worker.reader(view).unwrap().read(Read::contents(time)).map(Result::unwrap) {
        for (at, &count) in updates.diffs.iter().enumerate() {
            let print = |column: &ArrayRef| match column.as_string_opt::<i32>() {
                Some(texts) => texts.is_valid(at).then(|| texts.value(at).to_owned()),
                None => Some(column.as_primitive::<Int64Type>().value(at).to_string()),
            };
            answer.insert(updates.columns.iter().map(print).collect(), count);
        }
    }
    answer
}

fn tick(worker: &mut Worker, time: Time, inputs: Vec<Input>) {
    worker.open(time, inputs);
    while worker.step() == Step::Busy {}
    worker.commit(time, Time::MIN, &BTreeMap::new());
}

fn start(plan: &Plan) -> Worker {
    let mut worker = Worker::default();
    let exchange = LocalExchange::connect(&[1], 1 << 20).remove(0);
    worker.enter(Routes::even(1), WorkerId(0), Box::new(exchange), Time::MIN, Arc::new(plan.clone()));
    worker.rebuild(Time::MIN);
    worker
}

#[test]
fn tops_and_concatenations_are_right_at_every_time_whether_kept_up_or_built_from_history() {
    let integer = Column::new(DataType::Int64, false);
    let values = vec![Column::new(DataType::Utf8, true), Column::new(DataType::Utf8, false), integer.clone()];
    let mut bare = Plan::default();
    bare.add_table(TABLE, Schema::new(vec![integer], values).unwrap()).unwrap();
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let reducer = random_reducer(&mut random);
        let mut plan = bare.clone();
        let mut views = vec![plan.derive(plan.get(TABLE).unwrap(), 1, Some(reducer.clone())).unwrap()];
        if let Reducer::Top(top) = &reducer {
            let first_rows = plan.top(plan.get(TABLE).unwrap(), 1, top.clone()).unwrap();
            views.push(plan.derive(first_rows, 1, None).unwrap());
        }
        let mut workers = [start(&plan), start(&bare)];
        let mut table = BTreeMap::new();
        let mut answers = Vec::new();
        for time in (1..=TICKS).map(Time) {
            let updates = Vec::from_iter((0..random.random_range(1..8)).map(|_| random_update(&mut random, &table)));
            updates.iter().for_each(|(row, diff)| *table.entry(row.clone()).or_default() += diff);
            table.retain(|_, count| *count != 0);
            answers.push((time, recompute(&reducer, &table)));
            workers.iter_mut().for_each(|worker| tick(worker, time, vec![input(&updates)]));
        }
        workers[1].set_plan(Arc::new(plan));
        tick(&mut workers[1], Time(TICKS + 1), Vec::new());
        for (time, answer) in answers {
            for (worker, &view) in workers.iter().flat_map(|worker| views.iter().map(move |view| (worker, view))) {
                assert_eq!(read(worker, view, time), answer, "seed {seed}, {reducer:?} at {time}");
            }
        }
    }
}
