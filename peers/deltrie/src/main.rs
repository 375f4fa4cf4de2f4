//! The Larchmont job on Deltrie's workers, one thread each, with no network and no disk.

mod job;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use clap::Parser;
use dataflow::local::LocalExchange;
use dataflow::{Event, Routes, Step, Worker, WorkerId};
use harness::{Input, Meter, Params, Share, Usage};
use job::Job;
use larchmont::workload::{Answers, Format};
use trace::{Read, Time};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CREDIT_BYTES: usize = 4 << 20;
const TICK_MS: u64 = 25;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    params: Params,
    /// Keep this many ticks readable, as a cluster does for its subscribers. The peers keep none.
    #[arg(long, default_value_t = 0)]
    history_ticks: u64,
    /// Print each arrangement's size and merging, and the longest steps, to standard error.
    #[arg(long)]
    stats: bool,
}

type Tick = Vec<dataflow::Input>;

struct Driver<'a> {
    worker: Worker,
    args: &'a Args,
    time: Time,
    steps: Vec<Duration>,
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
        let since = Time(self.time.0.saturating_sub(self.args.history_ticks * TICK_MS));
        self.worker.commit(self.time, since, &BTreeMap::new());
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

    fn catch_up(&mut self) {
        while self.worker.stats().iter().any(|stats| stats.trailing) {
            self.tick(&Vec::new());
        }
    }

    fn answers(&self, job: &Job) -> Answers {
        let mut answers = Answers::default();
        for (relation, id, columns) in &job.checked {
            let reader = self.worker.reader(*id).expect("every view is built");
            assert_eq!(reader.error_at(self.time), None);
            for updates in reader.read(Read::contents(self.time).project(columns.clone())) {
                let updates = updates.expect("counts fit");
                let columns =
                    Vec::from_iter(updates.columns.iter().map(|each| Format::numbers(each).expect("numbers")));
                for (at, &diff) in updates.diffs.iter().enumerate() {
                    answers.add(*relation, &Vec::from_iter(columns.iter().map(|column| column[at])), diff);
                }
            }
        }
        answers
    }

    fn print_stats(&mut self) {
        self.worker.stats().iter().for_each(|stats| eprintln!("{stats:?}"));
        self.steps.sort_by(|first, second| second.cmp(first));
        let longest = |share: usize| self.steps[self.steps.len() / share];
        eprintln!("steps: longest {:?}, 1 in 1,000 {:?}, 1 in 100 {:?}", self.steps[0], longest(1000), longest(100));
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    let (job, format) = (Job::new().expect("the job can be planned"), Format::Integers);
    let input = Input::generate_as(&args.params, format, |batch| {
        vec![
            job::input(job::PARCELS, &format.parcels(&batch.parcels)),
            job::input(job::ROUTES, &format.routes(&batch.routes)),
        ]
    });
    let workers = args.params.workers as u32;
    let mut meter = Some(Meter::before_preload(&args.params));
    let timed = Barrier::new(args.params.workers);
    let run = |me, exchange: LocalExchange, share, meter| {
        let mut driver = Driver { worker: Worker::default(), args: &args, time: Time::MIN, steps: Vec::new() };
        driver.worker.enter(Routes::even(workers), WorkerId(me), Box::new(exchange), Time::MIN, job.plan.clone());
        driver.worker.rebuild(Time::MIN);
        let usage = driver.run(share, meter);
        timed.wait();
        if args.stats {
            driver.print_stats();
        }
        (usage, driver.answers(&job))
    };
    let (usages, answers): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let ends = (0..).zip(LocalExchange::connect(&[workers], CREDIT_BYTES)).zip(&input.shares);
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
