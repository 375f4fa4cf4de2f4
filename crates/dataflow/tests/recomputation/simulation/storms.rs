//! Workers that lose everything in turn, far more often than their views take to build.

use dataflow::local::LocalExchange;
use dataflow::{Routes, Step};
use repr::{HashRange, Time, WorkerId};

use super::{SHARDS, Seen, Simulation, Weather};

const WORKERS: u32 = 3;
/// The tables then have some hundreds of rows.
const FILLING_TICKS: usize = 60;
/// With light input, most failures leave the views nothing to catch up on.
const TICKS_AN_INPUT: usize = 7;
/// A storm lasts as long as this many builds that nothing disturbs.
const BUILDS_A_STORM: usize = 8;

#[derive(Clone, Copy)]
pub struct Storm {
    pub saves_checkpoints: bool,
    /// Whether all producers write in every tick. Otherwise one writes now and then.
    pub has_full_input: bool,
    /// How often each worker fails in the time of a build that nothing disturbs.
    pub failures_a_worker: usize,
}

/// How far the views came while the failures lasted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Unbuilt,
    /// At some moment all were built, if only as of earlier times.
    Built,
    /// At some moment all could be read at the latest time.
    Current,
}

impl Simulation<'_> {
    /// Builds views from nothing. Checks them once they are current, or else after the last failure.
    pub fn run_storm(seed: u64, weather: Weather, storm: Storm, seen: &mut Seen) -> Outcome {
        let mut run = Simulation::new(seed, weather, crate::views::VIEWS, seen);
        run.disks.is_scripted = true;
        run.fail_all();
        while run.committed.len() <= FILLING_TICKS {
            run.open();
            run.settle();
        }
        run.fail_all();
        let calm_steps = std::iter::from_fn(|| run.step_all().then_some(())).count();
        run.fail_all();
        let mut outcome = Outcome::Unbuilt;
        let failures_a_build = storm.failures_a_worker * WORKERS as usize;
        for victim in (0..WORKERS as usize).cycle().take(BUILDS_A_STORM * failures_a_build) {
            // Half of the work between two failures comes after the checkpoint.
            for is_first_half in [true, false] {
                run.tick(storm);
                (0..calm_steps / failures_a_build / 2).for_each(|_| _ = run.step_all());
                if storm.saves_checkpoints && is_first_half {
                    run.disks.target = run.time();
                    run.tick(storm);
                    run.save_checkpoint();
                }
            }
            let time = run.time();
            if run.views.clone().into_keys().all(|view| run.check(view, time)) {
                return Outcome::Current;
            }
            if run.workers.iter().flat_map(|worker| worker.stats()).all(|stats| stats.built_share == 1.0) {
                outcome = Outcome::Built;
            }
            run.workers[victim].clear();
            run.enter_unmoved();
        }
        let stalest =
            run.workers[0].lagging_views().into_values().map(|lag| lag.frontier).min().unwrap_or(Some(Time::MAX));
        run.seen.last_lag_ticks = run.committed.iter().filter(|tick| Some(Time(tick.now as u64)) > stalest).count();
        run.check_caught_up();
        outcome
    }

    fn fail_all(&mut self) {
        self.workers = Vec::from_iter((0..WORKERS).map(|_| dataflow::Worker::new(self.weather.tuning)));
        assert_eq!(self.disks.saved, Time::MIN, "no view may come from a snapshot");
        self.enter_unmoved();
    }

    /// Begins a generation in which every worker has its usual shards, and steps until the tables are loaded.
    fn enter_unmoved(&mut self) {
        self.owners = std::array::from_fn(|shard| shard as u32 % WORKERS);
        let routes = Routes::new(HashRange::ALL.split(SHARDS).zip(self.owners.map(WorkerId))).unwrap();
        let start = self.time();
        for ((me, exchange), worker) in (0..).zip(LocalExchange::connect(&[WORKERS], 1 << 20)).zip(&mut self.workers) {
            worker.enter(routes.clone(), WorkerId(me), Box::new(exchange), start, self.plan.clone());
        }
        self.loading = self.workers.len();
        self.rebuilding = self.workers.len();
        self.load_workers();
        while self.loading > 0 {
            assert!(self.step_all(), "the workers are stuck");
        }
    }

    /// Steps no further than one tick needs, and commits it.
    fn tick(&mut self, storm: Storm) {
        if storm.has_full_input {
            self.open();
        } else {
            self.open_with(if self.committed.len().is_multiple_of(TICKS_AN_INPUT) { &["a"] } else { &[] });
        }
        while !self.uncommitted.is_empty() {
            assert!(self.step_all(), "a tick is stuck");
            self.commit();
        }
    }

    fn step_all(&mut self) -> bool {
        (0..self.workers.len()).filter(|&worker| self.step(worker) == Step::Busy).count() > 0
    }
}
