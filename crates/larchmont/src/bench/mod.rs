//! One load machine's part of a benchmark: preload, phases of load, and checks.
//!
//! A [`Run`] writes down what it sent and saw in a [`Record`], and judges nothing. A [`Report`] is
//! a pure function of the records of all the run's load machines, of which there is often one.

mod check;
mod ledger;
mod load;
mod lookups;
mod meeting;
mod outlet;
mod phase;
mod pin;
mod print;
mod record;
mod report;
mod scope;
mod search;
mod tally;
mod watch;
mod weigh;

pub use ledger::{Monitor, Progress, Stage};
pub use phase::{Phase, Rate, count};
pub use print::grouped;
pub use record::{Record, Settings};
pub use report::Report;
pub use weigh::Process;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio::task::JoinSet;

use crate::workload::statements;
use check::Checker;
use client::Cluster;
use ledger::{Ledger, until};
use load::Load;
use record::{PhaseRecord, Sample};

/// A run in progress. Dropping it stops its producers and subscribers.
pub struct Run {
    cluster: Cluster,
    ledger: Arc<Ledger>,
    load: Load,
    checker: Arc<tokio::sync::Mutex<Checker>>,
    background: Background,
    /// When the next phase starts. Phases follow one another on the schedule, however late the load is.
    next_start_ms: u64,
}

impl Run {
    /// Creates the tables and views, loads the parcels, and waits until every load machine has done
    /// so and every subscriber has its snapshot. `processes` are weighed from now on.
    pub async fn prepare(cluster: Cluster, monitor: &Monitor, processes: Vec<Process>) -> Result<Self> {
        let ledger = Arc::clone(&monitor.0);
        let settings = ledger.settings;
        let mut background = Background::default();
        background.spawn(weigh::each_second(processes, Arc::clone(&ledger)));
        if settings.machine == 0 {
            create(&cluster, &settings).await?;
        }
        meeting::attend(&cluster, &ledger, meeting::CREATED).await?;

        ledger.enter(Stage::Preloading);
        let mut load = Load::start(&cluster, &ledger, &mut background);
        background.guard(load.preload()).await?;
        ledger.enter(Stage::Subscribing);
        meeting::attend(&cluster, &ledger, meeting::PRELOADED).await?;
        let watchers = watch::start(&cluster, &ledger, &mut background);
        let preloaded = ledger.latest_time().max(1);
        background.guard(until(|| ledger.held_time() >= preloaded)).await?;
        let meeting::Outcome { resume_ms: start_ms, resume_time, .. } =
            meeting::attend(&cluster, &ledger, meeting::SUBSCRIBED).await?;

        ledger.start(start_ms);
        let checker = Arc::new(Checker::new(cluster.clone(), Arc::clone(&ledger), load.receipts(), watchers).into());
        background.spawn(check::at_intervals(Arc::clone(&checker), Arc::clone(&ledger), resume_time));
        background.spawn(lookups::at_intervals(cluster.client(settings.machine as usize), Arc::clone(&ledger)));
        Ok(Self { cluster, ledger, load, checker, background, next_start_ms: start_ms })
    }

    /// Offers one phase's load, and abandons it if that falls `give_up_ms` behind.
    pub async fn phase(&mut self, phase: Phase, give_up_ms: u64) -> Result<()> {
        self.ledger.enter(Stage::Running(phase));
        let start_ms = self.next_start_ms;
        let outcome = self.background.guard(self.load.offer(phase, start_ms, give_up_ms)).await;
        let finished = matches!(outcome, Ok(true));
        let end_ms = (start_ms + phase.seconds * 1_000)
            .min(if finished { u64::MAX } else { self.ledger.now_ms() })
            .max(start_ms);
        self.ledger.write(|record| record.phases.push(PhaseRecord { phase, start_ms, end_ms, finished }));
        self.next_start_ms = end_ms;
        outcome.map(drop)
    }

    /// Waits until all that was sent has reached every subscriber here. The next phase starts afresh.
    async fn drain(&mut self) -> Result<()> {
        self.background.guard(self.load.drain()).await?;
        let time = self.ledger.latest_time();
        self.background.guard(until(|| self.ledger.held_time() >= time)).await?;
        self.next_start_ms = self.next_start_ms.max(self.ledger.now_ms().next_multiple_of(1_000));
        Ok(())
    }

    /// Waits for all load machines to finish, and checks everything.
    pub async fn finish(mut self) -> Result<Record> {
        self.ledger.enter(Stage::Checking);
        self.drain().await?;
        let time = meeting::attend(&self.cluster, &self.ledger, meeting::DRAINED).await?.time;
        let checked = async { self.checker.lock().await.at_rest(time).await };
        let sample: Sample = self.background.guard(checked).await?;
        self.ledger.write(|record| record.last_sample = Some(sample));
        Ok(self.ledger.record())
    }
}

async fn create(cluster: &Cluster, settings: &Settings) -> Result<()> {
    let client = cluster.client(0);
    let meetings = (settings.machines > 1).then(|| meeting::TABLE.to_owned());
    for statement in statements(settings.format, settings.hot).into_iter().chain(meetings) {
        let signed = ") WITH (key = 'parcel_id')";
        let key = match settings {
            Settings { upserts: true, .. } => ", PRIMARY KEY (parcel_id))",
            Settings { keyed_by_depot: true, .. } => ") WITH (key = 'depot_id')",
            _ => signed,
        };
        let statement = statement.replace(signed, key);
        let hint = "tables left by an earlier run must be dropped first, with DROP TABLE ... CASCADE";
        client.execute(&statement).await.with_context(|| format!("cannot run `{statement}` ({hint})"))?;
    }
    Ok(())
}

/// Tasks that run for as long as the run does, any of which can fail it.
#[derive(Default)]
struct Background(JoinSet<Result<()>>);

impl Background {
    fn spawn(&mut self, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.0.spawn(task);
    }

    /// Waits for `work`, unless a task fails first.
    async fn guard<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                outcome = &mut work => return outcome,
                Some(ended) = self.0.join_next() => ended??,
            }
        }
    }
}

impl Settings {
    fn validate(&self) -> Result<()> {
        let Self { machine, machines, .. } = *self;
        ensure!(machine < machines, "load machines are numbered from 0 to {}", machines.saturating_sub(1));
        ensure!(self.workload.shares >= machines, "each load machine needs at least one producer");
        ensure!(self.subscribers >= machines, "each load machine needs at least one subscriber");
        ensure!(self.batch_ms > 0, "batches need at least 1 ms between them");
        Ok(())
    }

    /// This load machine's part of `0..count`.
    fn mine(&self, count: u32) -> impl Iterator<Item = u32> + use<> {
        (self.machine..count).step_by(self.machines as usize)
    }
}
