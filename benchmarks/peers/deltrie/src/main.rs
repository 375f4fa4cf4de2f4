//! The Larchmont job on Deltrie's workers, one thread each, with no network and no disk.

mod job;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::{Barrier, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use dataflow::local::LocalExchange;
use dataflow::{ArrangementStats, Event, Routes, SpineId, Step, Worker};
use harness::{Input, Meter, Params, Share, Usage};
use job::Job;
use larchmont::workload::Format;
use repr::{HashRange, Time, WorkerId};
use trace::Batch;

#[global_allocator]
static ALLOCATOR: heap::Allocator = heap::Allocator;

const CREDIT_BYTES: usize = 4 << 20;
const TICK_MS: u64 = 25;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    params: Params,
    #[arg(long, value_enum, default_value_t = Format::Integers)]
    format: Format,
    /// Keep this many ticks readable, as a cluster does for its subscribers. The peers keep none.
    #[arg(long, default_value_t = 0)]
    history_ticks: u64,
    /// Afterwards, give this percentage of all places from the first worker to the second, and time the rebuild.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    move_percent: Option<u64>,
    /// Print each arrangement's size and merging, and the longest steps, to standard error.
    #[arg(long)]
    stats: bool,
}

type Tick = Vec<dataflow::Input>;

/// What the workers' threads have in common.
struct Shared {
    job: Job,
    barrier: Barrier,
    saved: Mutex<Vec<(dataflow::SpineId, Batch, Time)>>,
}

struct Driver<'a> {
    worker: Worker,
    args: &'a Args,
    time: Time,
    steps: Vec<Duration>,
    trailing_ticks: usize,
}

impl Driver<'_> {
    /// Steps the worker until it has an event that ends a round.
    fn finish_round(&mut self) {
        loop {
            let started = Instant::now();
            match self.worker.step() {
                Step::Busy if self.args.stats => self.steps.push(started.elapsed()),
                Step::Busy => {}
                Step::Idle => std::thread::yield_now(),
            }
            match self.worker.poll() {
                Some(Event::Done { .. } | Event::Rebuilt) => return,
                Some(Event::Failed { why }) => panic!("{why}"),
                _ => {}
            }
        }
    }

    fn tick(&mut self, inputs: &Tick) {
        self.time.0 += TICK_MS;
        self.worker.open(self.time, inputs.clone());
        self.finish_round();
        self.worker.commit(self.time, self.since(), &BTreeMap::new());
        self.trailing_ticks += usize::from(self.args.stats && self.is_trailing());
    }

    /// Runs every tick, the clock stopping only once no view trails.
    fn run(&mut self, share: &Share<Tick>, mut meter: Option<Meter>) -> Option<Usage> {
        self.finish_round();
        share.preload.iter().for_each(|inputs| self.tick(inputs));
        self.catch_up();
        self.steps.clear();
        meter.iter_mut().for_each(Meter::preload_done);
        for (index, inputs) in share.timed.iter().enumerate() {
            self.tick(inputs);
            if index + 1 == share.timed.len() {
                self.catch_up();
            }
            meter.iter_mut().for_each(Meter::tick_done);
        }
        meter.map(Meter::finish)
    }

    /// Enters a generation in which some places have a new owner, which gets their tables through `saved`.
    fn rebuild(&mut self, me: WorkerId, exchange: LocalExchange, moved: HashRange, shared: &Shared) {
        let plan = shared.job.catalog.plan();
        let image = self.worker.image(self.time).expect("its tables are loaded");
        for (spine, chunks) in image.plan_snapshot(moved, None).batches {
            let Some(schema) = plan.saved_schema(SpineId(spine)) else { continue };
            let batch = Batch::from_chunks(&schema, chunks.flatten().collect()).expect("it is in order");
            shared.saved.lock().expect("no worker panics").push((SpineId(spine), batch, self.time));
        }
        shared.barrier.wait();
        let (started, before) = (Instant::now(), Routes::even(self.args.params.workers as u32));
        let kept = before
            .ranges()
            .iter()
            .map(|&(range, owner)| (HashRange::new(range.first.max(moved.last + 1), range.last), owner));
        let routes = Routes::new(kept.chain([(moved, WorkerId(1))])).expect("the first worker keeps some places");
        self.worker.enter(routes, me, Box::new(exchange), self.time, plan);
        for (table, batch, since) in shared.saved.lock().expect("no worker panics").iter() {
            self.worker.load(*table, batch.clone(), *since);
        }
        self.worker.rebuild(self.since());
        self.finish_round();
        eprintln!("worker {} rebuilt in {:?}", me.0, started.elapsed());
    }

    fn since(&self) -> Time {
        Time(self.time.0.saturating_sub(self.args.history_ticks * TICK_MS))
    }

    fn is_trailing(&self) -> bool {
        self.worker.stats().iter().any(|stats| stats.lagging)
    }

    fn catch_up(&mut self) {
        while self.is_trailing() {
            let mut readers = self.worker.stats().into_iter().filter_map(|stats| self.worker.reader(stats.id));
            assert_eq!(readers.find_map(|reader| reader.error_at(self.time)), None, "a view has failed");
            self.tick(&Vec::new());
        }
    }

    fn print_stats(&mut self) {
        for ArrangementStats { id, spines, hot_keys, computed_updates, .. } in self.worker.stats() {
            let (stored, live) = (spines.stored_bytes >> 20, spines.live_bytes >> 20);
            eprintln!(
                "{id}: {stored} MiB, {live} live, {} batches, {hot_keys} hot keys, {computed_updates} computed, {} merged",
                spines.batches, spines.merged_updates
            );
        }
        eprintln!(
            "busy for {:?}, {} ticks with a view trailing",
            self.steps.iter().sum::<Duration>(),
            self.trailing_ticks
        );
        self.steps.sort_by(|first, second| second.cmp(first));
        let longest = |share: usize| self.steps[self.steps.len() / share];
        eprintln!("steps: longest {:?}, 1 in 1,000 {:?}, 1 in 100 {:?}", self.steps[0], longest(1000), longest(100));
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    let job = Job::new(args.format, args.params.mix.is_hot()).expect("the job can be planned");
    let mut input = Input::generate_as(&args.params, args.format, |batch| job.inputs(&batch));
    input.shares[0].preload[0].extend(job.depots());
    let workers = args.params.workers as u32;
    let mut meter = Some(Meter::before_preload(&args.params));
    let shared = Shared { job, barrier: Barrier::new(args.params.workers), saved: Mutex::default() };
    let job = &shared.job;
    let run = |me, (exchange, next): (LocalExchange, LocalExchange), share, meter| {
        let _reuse = heap::BlockReuse::begin();
        let mut driver =
            Driver { worker: Worker::default(), args: &args, time: Time::MIN, steps: Vec::new(), trailing_ticks: 0 };
        driver.worker.enter(Routes::even(workers), WorkerId(me), Box::new(exchange), Time::MIN, job.catalog.plan());
        driver.worker.rebuild(Time::MIN);
        let usage = driver.run(share, meter);
        shared.barrier.wait();
        if let Some(percent) = args.move_percent {
            driver.rebuild(WorkerId(me), next, HashRange::new(0, (u64::MAX / 100).saturating_mul(percent)), &shared);
        }
        if args.stats {
            let _one_at_a_time = std::io::stderr().lock();
            driver.print_stats();
        }
        (usage, job.answers(&driver.worker, driver.time))
    };
    let (usages, answers): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let connect = || LocalExchange::connect(&[workers], CREDIT_BYTES).into_iter();
        let ends = (0..).zip(connect().zip(connect())).zip(&input.shares);
        let threads = Vec::from_iter(ends.map(|((me, exchange), share)| {
            // A tick ends on no worker before all have sent their part, so one clock times them all.
            let meter = meter.take();
            scope.spawn(move || run(me, exchange, share, meter))
        }));
        threads.into_iter().map(|thread| thread.join().expect("the worker finishes")).unzip()
    });
    let usage = usages.into_iter().flatten().next().expect("worker 0 measures");
    harness::report("deltrie", &args.params, &input, usage, answers.into_iter().sum())
}
