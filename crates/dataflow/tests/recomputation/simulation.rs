//! Workers stepped in a random order under random ticks, plans and failures. One seed replays it all.

mod absences;
mod checkpoints;
mod extremes;
mod shortages;
mod storms;
mod tails;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use dataflow::local::LocalExchange;
use dataflow::{Event, Input, Plan, Reader, Routes, SpineId, Step, Tuning, Worker};
use rand::prelude::*;
use repr::{ArrangementId, HashRange, Time, WorkerId};
use trace::{Batch, Read, Updates};

pub use storms::{Outcome, Storm};

use crate::views::{BOUNDS, Bag, EVENTS, FACTS, LATEST, Row, View, World, bag, tables};

/// The radices of the hops between nodes, and each node's workers.
const SHAPES: &[(&[u32], &[u32])] = &[
    (&[], &[1]),
    (&[], &[3]),
    (&[2], &[1, 1]),
    (&[2], &[2, 2]),
    (&[3], &[1, 3, 2]),
    (&[4], &[1; 4]),
    (&[2, 2], &[2; 4]),
    (&[3, 2], &[1, 2, 1, 1, 2, 1]),
    (&[2, 1, 2], &[3, 1, 1, 2]),
    (&[2, 2, 2], &[1; 8]),
];
/// How far `since` usually lags the committed time.
const HISTORY_MS: u64 = 400;
const SHARDS: usize = 12;
/// Far more than any tick takes. Workers that disagree on a stage would otherwise wait for each other for ever.
const MAX_ACTS_A_COMMIT: usize = 200_000;

/// What a run does besides ticking.
#[derive(Clone, Copy)]
pub struct Weather {
    pub failures: bool,
    /// Whether workers also return after missing a generation, and failures cut rebuilds short.
    pub absences: bool,
    pub new_views: bool,
    pub tuning: Tuning,
}

/// What the runs came across, so that a test can tell that it tested something.
#[derive(Debug, Default)]
pub struct Seen {
    pub answers: usize,
    pub errors: usize,
    pub lagging: usize,
    pub increments: usize,
    pub lost_histories: usize,
    /// Of the stalest view, when a storm ended.
    pub last_lag_ticks: usize,
    /// Views that a worker took from snapshots, and brought up to date.
    pub restored_views: u64,
    /// Views that a worker went on building from where an earlier generation had stopped.
    pub resumed_builds: usize,
    /// Workers whose tails took every view that they restored past the checkpoint.
    pub restored_tails: usize,
    pub spread: usize,
    pub gathered: usize,
    pub spread_in_tables: usize,
    /// Generations that began while a tick that moves a table's rows was open.
    pub cut_switches: usize,
    /// Workers that came back with their state after missing a generation.
    pub returns: usize,
    /// Generations that began during a rebuild.
    pub cut_rebuilds: usize,
    /// Ticks that were committed during one.
    pub commits_in_rebuilds: usize,
    /// How often a worker called the others back to a tick.
    pub reopened: usize,
    /// Reads that found a view emptied.
    pub emptied: usize,
    /// Those that found one paused.
    pub paused: usize,
    /// Staged writes that took effect.
    pub published: usize,
    /// Reads of changes that found some between two ticks.
    pub between_ticks: usize,
}

struct Tick {
    world: World,
    done: usize,
    batches: Vec<(SpineId, Batch)>,
    /// Whether it publishes a staged write. No later tick opens until it has committed.
    publishes: bool,
}

pub struct Simulation<'a> {
    random: StdRng,
    weather: Weather,
    seen: &'a mut Seen,
    workers: Vec<Worker>,
    /// Of each shard.
    owners: [u32; SHARDS],
    /// How many workers have yet to say `Loaded`, and `Rebuilt`.
    loading: usize,
    rebuilding: usize,
    absent: Vec<absences::Absent>,
    commits_on_entry: usize,
    acts_since_commit: usize,
    /// The views that plans are made of.
    definitions: &'static [View],
    plan: Arc<Plan>,
    /// Each view in the plan, with its arrangement and the time from which it must be readable.
    views: BTreeMap<usize, (ArrangementId, Time)>,
    ever_paused: BTreeSet<ArrangementId>,
    committed: Vec<World>,
    uncommitted: VecDeque<Tick>,
    disks: checkpoints::Disks,
    tails: tails::Tails,
    clock: u64,
    /// `None` if memory never runs short.
    memory: Option<Arc<shortages::Fickle>>,
    extremes: extremes::Extremes,
}

impl<'a> Simulation<'a> {
    fn new(seed: u64, weather: Weather, definitions: &'static [View], seen: &'a mut Seen) -> Self {
        let mut run = Simulation {
            random: StdRng::seed_from_u64(seed),
            weather,
            seen,
            workers: Vec::new(),
            owners: [0; SHARDS],
            loading: 0,
            rebuilding: 0,
            absent: Vec::new(),
            commits_on_entry: 0,
            acts_since_commit: 0,
            definitions,
            plan: Arc::default(),
            views: BTreeMap::new(),
            ever_paused: BTreeSet::new(),
            committed: vec![World::default()],
            uncommitted: VecDeque::new(),
            disks: Default::default(),
            tails: tails::Tails::new(seed),
            clock: 0,
            memory: None,
            extremes: Default::default(),
        };
        run.replan();
        run
    }

    pub fn run(seed: u64, weather: Weather, definitions: &'static [View], ticks: usize, seen: &'a mut Seen) {
        Simulation::new(seed, weather, definitions, seen).run_for(ticks);
    }

    fn run_for(&mut self, ticks: usize) {
        self.new_generation();
        while self.committed.len() <= ticks {
            self.act();
        }
        self.check_caught_up();
    }

    fn check_caught_up(&mut self) {
        self.settle();
        for _ in 0..3 {
            self.open();
            self.settle();
        }
        let time = self.time();
        assert!(self.views.clone().into_keys().all(|view| self.check(view, time)), "every view catches up");
    }

    fn time(&self) -> Time {
        Time(self.committed[self.committed.len() - 1].now as u64)
    }

    fn since(&self) -> Time {
        Time(self.time().0.saturating_sub(self.extremes.history_ms))
    }

    fn act(&mut self) {
        if self.fails_early() {
            return self.new_generation();
        }
        self.acts_since_commit += 1;
        assert!(self.acts_since_commit < MAX_ACTS_A_COMMIT, "stuck");
        let ready = self.loading == 0;
        let may_open = self.uncommitted.len() < 2 && !self.uncommitted.iter().any(|tick| tick.publishes);
        match self.random.random_range(0..100) {
            0 if self.weather.failures && self.random.random_bool(self.extremes.failure_odds) => self.new_generation(),
            1..30 if ready && may_open => self.open(),
            30..60 => self.commit(),
            60..70 if ready => {
                let view = *self.views.keys().choose(&mut self.random).unwrap();
                let recent = self.committed.iter().rev().take(6).choose(&mut self.random).unwrap();
                self.check(view, Time(recent.now as u64));
            }
            70..73 if ready && self.extremes.reads_history => {
                let view = *self.views.keys().choose(&mut self.random).unwrap();
                self.check_history(view);
            }
            90.. if ready && self.extremes.saves_shards_apart => self.save_some_shards(),
            _ => {
                let first = self.random.random_range(0..self.workers.len());
                for worker in (first..self.workers.len()).take(self.random.random_range(1..8)) {
                    for _ in 0..self.random.random_range(1..40) {
                        self.step(worker);
                    }
                }
            }
        }
    }

    fn settle(&mut self) {
        while (0..self.workers.len()).filter(|&worker| self.step(worker) == Step::Busy).count() > 0 {}
        assert!(self.rebuilding == 0 && self.uncommitted.iter().all(|tick| tick.done == self.workers.len()), "stuck");
        self.weather.new_views = false;
        (0..self.uncommitted.len()).for_each(|_| self.commit());
    }

    fn step(&mut self, worker: usize) -> Step {
        self.run_short(worker);
        self.press(worker);
        let step = self.workers[worker].step();
        while let Some(event) = self.workers[worker].poll() {
            let at = |time: Time| self.uncommitted.iter().position(|tick| tick.world.now as u64 == time.0).unwrap();
            match event {
                Event::Loaded => {
                    self.loading -= 1;
                    let stats = self.workers[worker].stats();
                    self.seen.restored_views += stats.iter().filter(|stats| stats.is_from_snapshots).count() as u64;
                    let recomputations = self.workers[worker].recomputations();
                    let has_lost_nothing = |id| recomputations.iter().all(|it| it.view != id);
                    let resumed = stats.iter().filter(|stats| stats.built_share < 1.0 && has_lost_nothing(stats.id));
                    self.seen.resumed_builds += resumed.count();
                    self.check_on_loading();
                }
                Event::Rebuilt => self.rebuilding -= 1,
                Event::Tables { time, batches } => {
                    let tick = at(time);
                    self.uncommitted[tick].batches.extend(batches);
                }
                Event::Done { time, was_reopened, .. } => {
                    self.seen.reopened += usize::from(was_reopened);
                    let tick = at(time);
                    self.uncommitted[tick].done += 1;
                }
                Event::Decided { .. } => panic!("no write was conditional"),
                Event::Failed { why } => panic!("{why}"),
                Event::Disputed { arrangements } => panic!("the workers differ on {arrangements:?}"),
            }
        }
        step
    }

    fn commit(&mut self) {
        let Some(tick) = self.uncommitted.pop_front_if(|tick| tick.done == self.workers.len()) else { return };
        self.acts_since_commit = 0;
        self.disks.log.extend(tick.batches);
        self.committed.push(tick.world);
        self.seen.commits_in_rebuilds += usize::from(self.rebuilding > 0);
        let (time, since) = (self.time(), self.since());
        self.tend_checkpoints();
        for worker in &mut self.workers {
            worker.set_checkpoints(self.disks.saved, self.disks.target);
            worker.commit(time, since, &BTreeMap::new());
        }
        self.send_tails();
        self.seen.lagging += self.workers[0].stats().iter().filter(|stats| stats.lagging).count();
        let replans = self.weather.new_views && self.uncommitted.is_empty() && self.random.random_bool(0.7);
        if replans {
            self.replan();
        }
        if self.tend_staged_spans(tick.publishes) || replans {
            self.workers.iter_mut().for_each(|worker| worker.set_plan(self.plan.clone()));
        }
    }

    fn replan(&mut self) {
        let (mut plan, old) = (tables(), std::mem::take(&mut self.views));
        for (index, view) in self.definitions.iter().enumerate() {
            if index == 0
                || !self.weather.new_views
                || self.random.random_bool(if old.contains_key(&index) { 0.8 } else { 0.3 })
            {
                let from = old.get(&index).map_or(self.time(), |(_, from)| *from);
                self.views.insert(index, ((view.add)(&mut plan).unwrap(), from));
            }
        }
        let is_paused = |_: &&_| self.weather.new_views && self.random.random_bool(0.1);
        let (paused, running): (Vec<_>, Vec<_>) = self.views.values().partition(is_paused);
        let needed =
            |views: Vec<&(ArrangementId, Time)>| BTreeSet::from_iter(views.iter().flat_map(|it| plan.upstream(it.0)));
        let paused = &needed(paused) - &needed(running);
        self.ever_paused.extend(&paused);
        plan.set_pace(paused, BTreeSet::new());
        self.plan = Arc::new(plan);
    }

    /// Some workers go, some come with nothing, and shards move.
    fn new_generation(&mut self) {
        self.look_for_deadlock();
        let mut unsaved = self.uncommitted.iter().flat_map(|tick| &tick.batches);
        self.seen.cut_switches += usize::from(unsaved.any(|(_, batch)| batch.schema().key().is_empty()));
        self.uncommitted.clear();
        let credit_bytes = *[0, 300, 1 << 20].choose(&mut self.random).unwrap();
        let (radices, workers) = SHAPES.choose(&mut self.random).unwrap();
        let worthwhile_updates = *[0, 2, 2048].choose(&mut self.random).unwrap();
        let exchanges = LocalExchange::connect_nodes(radices, workers, credit_bytes, worthwhile_updates);
        let survival = *[0.0, 0.7, 1.0].choose(&mut self.random).unwrap();
        self.workers.resize_with(exchanges.len(), || Worker::new(self.weather.tuning));
        if self.weather.absences {
            self.come_and_go();
        }
        self.seen.cut_rebuilds += usize::from(self.rebuilding > 0);
        self.loading = exchanges.len();
        self.rebuilding = exchanges.len();
        let count = exchanges.len() as u32;
        // Sometimes no worker keeps any of its shards, so that all it knows is what it loads.
        let all_move = self.random.random_bool(0.25);
        for (shard, owner) in (0..).zip(&mut self.owners) {
            *owner = match all_move {
                true => (*owner + 1) % count,
                false if self.random.random_bool(0.7) => shard % count,
                false => self.random.random_range(0..count),
            };
        }
        let shards = HashRange::ALL.split(SHARDS).zip(self.owners.map(WorkerId));
        let routes = Routes::new(shards).unwrap();
        let start = self.time();
        for ((me, exchange), worker) in (0..).zip(exchanges).zip(&mut self.workers) {
            if !self.random.random_bool(survival) {
                worker.clear();
            }
            worker.enter(routes.clone(), WorkerId(me), Box::new(exchange), start, self.plan.clone());
        }
        self.load_workers();
    }

    fn row(&mut self, table: ArrangementId) -> Row {
        let mut value = |below: i64| self.random.random_bool(0.93).then(|| self.random.random_range(0..below));
        match table {
            FACTS => {
                // One group is hot, and which one changes.
                let group = if value(2) == Some(0) { Some((self.clock / 900 % 6) as i64) } else { value(6) };
                vec![value(12), group, if value(150) == Some(0) { Some(i64::MAX - 3) } else { value(5) }]
            }
            // One key is hot, and amounts rise, so that winners go on changing.
            EVENTS => {
                let id = if value(2) == Some(0) { Some(0) } else { value(12) };
                vec![id, value(4), value(5).map(|amount| amount + (self.clock / 300) as i64)]
            }
            BOUNDS => vec![value(6), value(6)],
            _ => vec![value(14).map(|id| id * 4), if value(30) == Some(0) { Some(0) } else { value(5).map(|v| v + 1) }],
        }
    }

    fn open(&mut self) {
        self.open_with(&["a", "b", "c"]);
    }

    fn open_with(&mut self, mut producers: &[&str]) {
        self.clock += self.random.random_range(1..200);
        let mut world = self.uncommitted.back().map(|tick| &tick.world).or(self.committed.last()).unwrap().clone();
        world.now = self.clock as i64;
        let mut inputs = vec![Vec::new(); self.workers.len()];
        if let Some(retractions) = world.staged_facts.is_none().then(|| self.emptying(&mut world)).flatten() {
            inputs[0] = retractions;
            producers = &[];
        }
        for &producer in producers {
            let mut ordinal = 0;
            while self.random.random_bool(0.6) {
                let facts = if self.definitions[0].name == "events" { EVENTS } else { FACTS };
                let table = *[facts, facts, BOUNDS, LATEST].choose(&mut self.random).unwrap();
                let rows: Vec<_> = (0..self.random.random_range(1..9)).map(|_| self.write(table, &mut world)).collect();
                let input =
                    Input { table, updates: updates(&rows), presorted: None, producer: producer.into(), ordinal };
                inputs.choose_mut(&mut self.random).unwrap().push(input);
                ordinal += rows.len() as u64;
            }
        }
        self.workers.iter_mut().zip(inputs).for_each(|(worker, inputs)| worker.open(Time(self.clock), inputs));
        let publishes = self.perhaps_publish(&mut world);
        self.uncommitted.push_back(Tick { world, done: 0, batches: Vec::new(), publishes });
    }

    fn write(&mut self, table: ArrangementId, world: &mut World) -> (Row, i64) {
        let (mut row, mut diff) = (self.row(table), *[1, 1, 1, 1, 2, -1].choose(&mut self.random).unwrap());
        if table == LATEST {
            row = self.mistake_or_correction(world).unwrap_or(row);
            world.latest.retain(|old, _| old[0] != row[0]);
            world.latest.extend((diff > 0).then(|| (row.clone(), 1)));
            return (row, diff);
        } else if table == EVENTS {
            *world.events.entry(row.clone()).or_default() += diff.abs();
            return (row, diff.abs());
        }
        let facts = world.staged_facts.as_mut().unwrap_or(&mut world.facts);
        let rows = if table == FACTS { facts } else { &mut world.bounds };
        if let Some((old, count)) = rows.iter().choose(&mut self.random).filter(|_| self.random.random_bool(0.4)) {
            (row, diff) = (old.clone(), -count);
        }
        *rows = bag(std::mem::take(rows).into_iter().chain([(row.clone(), diff)]));
        (row, diff)
    }

    /// Compares a view with its recomputation, and says whether it could be read.
    fn check(&mut self, view: usize, time: Time) -> bool {
        let (id, created) = self.views[&view];
        let Some(readers) = self.workers.iter().map(|worker| worker.reader(id)).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let name = self.definitions[view].name;
        // A worker may have yet to follow the plan that resumes it.
        if readers.iter().any(|reader| reader.failure() == Some(repr::PAUSED_MARK)) {
            assert!(self.ever_paused.contains(&id), "{name} was never paused");
            self.seen.paused += 1;
            return self.plan.is_paused(id);
        }
        let has_history = readers.iter().all(|reader| reader.since <= self.since().max(created));
        assert!(has_history || self.may_lose_history(), "{name} lost history");
        self.seen.lost_histories += usize::from(!has_history);
        if self.memory.is_some() && readers.iter().any(|reader| reader.failure().is_some()) {
            self.seen.emptied += 1;
            return false;
        }
        if readers.iter().any(|reader| time < reader.since || reader.frontier < time) {
            return false;
        }
        let mut found = Bag::new();
        for updates in readers.iter().flat_map(|reader| reader.read(Read::contents(time))).map(Result::unwrap) {
            for (at, &count) in updates.diffs.iter().enumerate() {
                assert_eq!(found.insert(row_of(&updates, at), count), None, "{name} repeats a row");
            }
        }
        self.check_lookup(&readers, id, time, &found);
        let error = readers.iter().find_map(|reader| reader.error_at(time));
        let world = self.committed.iter().find(|world| world.now as u64 == time.0).unwrap();
        assert_eq!(
            error.is_none().then_some(found),
            (self.definitions[view].answer)(world),
            "{name} at {time}: {error:?}"
        );
        *(if error.is_some() { &mut self.seen.errors } else { &mut self.seen.answers }) += 1;
        true
    }

    /// A key's rows are at its key hash unless every worker says that it is hot, and lookups find them all.
    fn check_lookup(&mut self, readers: &[Reader], id: ArrangementId, time: Time, all: &Bag) {
        let schema = &self.plan.arrangement(id).unwrap().schema;
        let Some(row) = all.keys().choose(&mut self.random) else { return };
        let key = updates(&[(row[..schema.key().len()].to_vec(), 1)]).columns;
        let hot = readers[0].hot_keys(time, time);
        assert!(readers.iter().all(|reader| reader.hot_keys(time, time) == hot));
        let found = readers
            .iter()
            .map(|reader| reader.probe(&key, 1, Read::contents(time)).unwrap().map(|rows| rows.unwrap().len()).sum());
        let found: Vec<usize> = found.filter(|&rows: &usize| rows > 0).collect();
        assert_eq!(
            found.iter().sum::<usize>(),
            all.keys().filter(|other| other[..key.len()] == row[..key.len()]).count()
        );
        assert!(found.len() == 1 || hot.homes().contains(schema.key_hashes(&key, 1).unwrap()[0]));
        self.seen.spread += usize::from(found.len() > 1);
        self.seen.spread_in_tables += usize::from(found.len() > 1 && id == FACTS);
        self.seen.gathered += usize::from(readers[0].hot_keys(self.since(), time).homes() != hot.homes());
    }
}

fn row_of(updates: &Updates, at: usize) -> Row {
    let value = |column: &ArrayRef| column.is_valid(at).then(|| column.as_primitive::<Int64Type>().value(at));
    updates.columns.iter().map(value).collect()
}

fn updates(rows: &[(Row, i64)]) -> Updates {
    let column = |index: usize| Arc::new(Int64Array::from_iter(rows.iter().map(|(row, _)| row[index]))) as ArrayRef;
    Updates::new((0..rows[0].0.len()).map(column).collect(), Time::MIN, Vec::from_iter(rows.iter().map(|row| row.1)))
}
