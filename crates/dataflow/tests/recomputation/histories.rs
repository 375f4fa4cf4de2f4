//! Every view over a long history that is retained: a few rows that are replaced in each of thousands of ticks.
//!
//! Work is counted and not timed. Twice the history may cost a rebuild about twice as much, and a tick nothing more.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use dataflow::local::LocalExchange;
use dataflow::{Event, Input, Plan, Routes, SpineId, Step, Worker};
use rand::prelude::*;
use repr::{ArrangementId, Time, WorkerId};
use trace::{Batch, Read, Updates};

use crate::views::{BOUNDS, Bag, FACTS, LATEST, Row, VIEWS, View, World, bag, tables};

const WORKERS: u32 = 2;
const TICK_MS: u64 = 100;
/// In twice this many ticks the one hot group gathers more updates than a reducer takes in one step.
const TICKS: usize = 700;
const FACTS_A_TICK: usize = 8;
const LIVE_FACTS: usize = 20;
/// A step may do a few times what it aims for, but its work must not follow the history.
const MAX_STEP_UPDATES: u64 = 150_000;

/// Workers that keep one view, with all of its history.
struct Run {
    view: &'static View,
    id: ArrangementId,
    plan: Arc<Plan>,
    workers: Vec<Worker>,
    saved: Vec<(SpineId, Batch)>,
    /// The tables at each tick.
    worlds: Vec<World>,
    /// The facts that have yet to be retracted, oldest first.
    facts: VecDeque<Row>,
    random: StdRng,
    longest_step_updates: u64,
}

impl Run {
    fn new(view: &'static View) -> Run {
        let mut plan = tables();
        let id = (view.add)(&mut plan).unwrap();
        plan.retain(id, u64::MAX);
        let mut run = Run {
            view,
            id,
            plan: Arc::new(plan),
            workers: Vec::new(),
            saved: Vec::new(),
            worlds: vec![World::default()],
            facts: VecDeque::new(),
            random: StdRng::seed_from_u64(0),
            longest_step_updates: 0,
        };
        run.restart();
        run
    }

    fn time(&self) -> Time {
        Time((self.worlds.len() as u64 - 1) * TICK_MS)
    }

    /// Replaces the workers with ones that have only the tables. Gives the work of their rebuild.
    fn restart(&mut self) -> u64 {
        let time = self.time();
        self.workers.clear();
        for (me, exchange) in (0..).zip(LocalExchange::connect(&[WORKERS], 1 << 20)) {
            let mut worker = Worker::default();
            worker.enter(Routes::even(WORKERS), WorkerId(me), Box::new(exchange), time, self.plan.clone());
            self.saved.iter().for_each(|(spine, batch)| worker.load(*spine, batch.clone(), Time::MIN));
            worker.rebuild(time);
            self.workers.push(worker);
        }
        self.settle();
        self.work()
    }

    fn work(&self) -> u64 {
        self.workers.iter().map(work_of).sum()
    }

    fn settle(&mut self) {
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for worker in &mut self.workers {
                let before = work_of(worker);
                is_busy |= worker.step() == Step::Busy;
                self.longest_step_updates = self.longest_step_updates.max(work_of(worker).saturating_sub(before));
                while let Some(event) = worker.poll() {
                    match event {
                        Event::Tables { batches, .. } => self.saved.extend(batches),
                        Event::Failed { why } => panic!("{why}"),
                        _ => {}
                    }
                }
            }
        }
    }

    /// Gives the work of `count` more ticks.
    fn tick(&mut self, count: usize) -> u64 {
        let before = self.work();
        for _ in 0..count {
            let mut inputs = self.write();
            let time = self.time();
            self.workers.iter_mut().for_each(|worker| worker.open(time, std::mem::take(&mut inputs)));
            self.settle();
            self.workers.iter_mut().for_each(|worker| worker.commit(time, time, &BTreeMap::new()));
        }
        self.work() - before
    }

    /// Makes the next world: new facts of one group, with amounts that mostly rise, replace the oldest.
    fn write(&mut self) -> Vec<Input> {
        let tick = self.worlds.len() as i64;
        let mut world = self.worlds.last().unwrap().clone();
        world.now = tick * TICK_MS as i64;
        let mut facts = Vec::new();
        for _ in 0..FACTS_A_TICK {
            let row = vec![Some(self.random.random_range(0..3)), Some(1), Some(tick + self.random.random_range(0..9))];
            self.facts.push_back(row.clone());
            facts.push((row, 1));
        }
        facts.extend(self.facts.drain(..self.facts.len().saturating_sub(LIVE_FACTS)).map(|row| (row, -1)));
        let mut bounds = Vec::from_iter(world.bounds.keys().map(|row| (row.clone(), -1)));
        bounds.push((vec![Some(1), Some(tick + 4)], 1));
        let latest = vec![(vec![Some(tick % 3), Some(1 + tick % 2)], 1)];
        world.facts = bag(world.facts.into_iter().chain(facts.clone()));
        world.bounds = bag(world.bounds.into_iter().chain(bounds.clone()));
        world.latest.retain(|row, _| row[0] != latest[0].0[0]);
        world.latest.extend(latest.clone());
        self.worlds.push(world);
        vec![input(FACTS, &facts), input(BOUNDS, &bounds), input(LATEST, &latest)]
    }

    /// Compares the view with its recomputation, now and at some earlier ticks.
    fn check(&mut self) {
        for world in self.worlds.choose_multiple(&mut self.random, 25).chain(self.worlds.last()) {
            let time = Time(world.now as u64);
            let mut found = Bag::new();
            for worker in &self.workers {
                for updates in worker.reader(self.id).unwrap().read(Read::contents(time)).map(Result::unwrap) {
                    found.extend((0..updates.len()).map(|at| (row_at(&updates, at), updates.diffs[at])));
                }
            }
            assert_eq!(Some(found), (self.view.answer)(world), "{} at {time}", self.view.name);
        }
    }
}

fn work_of(worker: &Worker) -> u64 {
    worker.stats().iter().map(|stats| stats.work_updates).sum()
}

fn input(table: ArrangementId, rows: &[(Row, i64)]) -> Input {
    let column = |index: usize| Arc::new(Int64Array::from_iter(rows.iter().map(|(row, _)| row[index]))) as ArrayRef;
    let diffs = Vec::from_iter(rows.iter().map(|(_, diff)| *diff));
    let updates = Updates::new((0..rows[0].0.len()).map(column).collect(), Time::MIN, diffs);
    Input { table, updates, presorted: None, producer: "".into(), ordinal: 0 }
}

fn row_at(updates: &Updates, at: usize) -> Row {
    let value = |column: &ArrayRef| column.is_valid(at).then(|| column.as_primitive::<Int64Type>().value(at));
    updates.columns.iter().map(value).collect()
}

/// What is wrong with the work that `view` takes.
fn complaints(view: &'static View) -> Vec<String> {
    let mut run = Run::new(view);
    run.tick(TICKS);
    let first_rebuild = run.restart();
    run.tick(TICKS - 100);
    let late_ticks = run.tick(100);
    run.check();
    let second_rebuild = run.restart();
    run.tick(1);
    run.check();
    let early_ticks = Run::new(view).tick(100);

    let mut complaints = Vec::new();
    if second_rebuild > 3 * first_rebuild {
        complaints.push(format!("twice the history takes a rebuild from {first_rebuild} to {second_rebuild}"));
    }
    if late_ticks > early_ticks + early_ticks / 4 {
        complaints.push(format!("a hundred ticks go from {early_ticks} to {late_ticks}"));
    }
    if run.longest_step_updates > MAX_STEP_UPDATES {
        complaints.push(format!("one step takes {}", run.longest_step_updates));
    }
    complaints.into_iter().map(|complaint| format!("{}: {complaint}", view.name)).collect()
}

#[test]
fn a_long_history_costs_a_rebuild_its_length_in_short_steps_and_costs_a_tick_nothing() {
    let complaints: Vec<String> = std::thread::scope(|scope| {
        let runs = Vec::from_iter(VIEWS.iter().map(|view| scope.spawn(|| complaints(view))));
        runs.into_iter().flat_map(|run| run.join().unwrap()).collect()
    });
    assert!(complaints.is_empty(), "{complaints:#?}");
}
