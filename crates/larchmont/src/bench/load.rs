//! This load machine's producers, and the schedule that they keep.
//!
//! The load is open-loop: when a batch is due depends only on the phase, so a slow cluster makes
//! batches late but never fewer. Each share has a producer of parcels. Changes to routes, which
//! are few, are gathered from all shares and have one producer between them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, anyhow};
use arrow::array::RecordBatch;
use tokio::sync::mpsc;

use super::ledger::{Ledger, until};
use super::{Background, Phase, Rate};
use crate::workload::{Batch, Digest, Generator, Order, Relation, Route, depots};
use client::{Acknowledgements, Cluster, Failure, Producer};

/// The size of a batch when nothing sets its pace, and the most that any has.
const FULL_BATCH_UPDATES: u64 = 50_000;
/// Producers' batches are due at this many different moments of a period.
const STAGGERS: u64 = 5;

/// What a batch was, and what became of it.
pub struct Receipt<T> {
    /// What the oracle needs to know of it, if anything.
    content: Option<T>,
    due_ms: Option<u64>,
    updates: u64,
}

/// One producer's acknowledged batches that the oracle has not yet taken in.
pub struct Receipts<T> {
    unanswered: usize,
    last_time: u64,
    acknowledged: VecDeque<(u64, T)>,
}

impl<T> Receipts<T> {
    /// Whether all batches up to `time`, which must be complete, are known.
    pub fn are_known_through(&self, time: u64) -> bool {
        self.unanswered == 0 || self.last_time > time
    }

    pub fn take_through(&mut self, time: u64) -> Vec<T> {
        let count = self.acknowledged.partition_point(|&(effect, _)| effect <= time);
        self.acknowledged.drain(..count).map(|(_, content)| content).collect()
    }
}

/// Where a producer's receipts are kept.
pub struct Drawer<T>(Arc<Mutex<Receipts<T>>>);

impl<T> Drawer<T> {
    pub fn open(&self) -> MutexGuard<'_, Receipts<T>> {
        self.0.lock().expect("no task panics while it files a receipt")
    }
}

impl<T> Clone for Drawer<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

/// Files one producer's acknowledgements.
struct Clerk<T>(Drawer<T>, Arc<Ledger>);

impl<T> Acknowledgements for Clerk<T> {
    type Tag = Receipt<T>;

    fn acknowledged(&mut self, receipt: Receipt<T>, time: u64) {
        self.1.acknowledged(receipt.due_ms, receipt.updates, time);
        let mut receipts = self.0.open();
        receipts.unanswered -= 1;
        receipts.last_time = time;
        receipts.acknowledged.extend(receipt.content.map(|content| (time, content)));
    }

    fn interrupted(&mut self, failure: &Failure) {
        self.1.interrupted(failure);
    }
}

/// The way in to one producer.
struct Outlet<T> {
    batches: mpsc::Sender<(RecordBatch, Receipt<T>)>,
    receipts: Drawer<T>,
}

/// What it takes to start a producer.
struct Launcher<'a> {
    cluster: &'a Cluster,
    ledger: &'a Arc<Ledger>,
    background: &'a mut Background,
}

impl Launcher<'_> {
    fn outlet<T: Send + Sync + 'static>(&mut self, table: &str, number: u32, example: RecordBatch) -> Outlet<T> {
        let receipts = Drawer(Arc::new(Receipts { unanswered: 0, last_time: 0, acknowledged: VecDeque::new() }.into()));
        let name = format!("larchmont-{}-{table}-{number}", self.ledger.epoch_ms);
        let listener = Clerk(receipts.clone(), Arc::clone(self.ledger));
        let producer = Producer::new(self.cluster.client(number as usize), name, table, &example.schema(), listener);
        let (batches, input) = mpsc::channel(1);
        self.background.spawn(producer.run(input));
        Outlet { batches, receipts }
    }
}

impl<T> Outlet<T> {
    async fn send(&self, batch: RecordBatch, content: Option<T>, due_ms: Option<u64>) {
        let receipt = Receipt { content, due_ms, updates: batch.num_rows() as u64 };
        self.receipts.open().unanswered += 1;
        if self.batches.send((batch, receipt)).await.is_err() {
            // The producer has failed, and its own error ends the run.
            std::future::pending().await
        }
    }

    fn is_drained(&self) -> bool {
        self.receipts.open().unanswered == 0
    }
}

/// Changes to routes that wait for the next batch.
#[derive(Default)]
struct RouteChanges {
    rows: Vec<(Route, i8)>,
    /// When the earliest of them was due.
    due_ms: Option<u64>,
}

/// One share's generator and its producer.
struct Share {
    number: u32,
    generator: Generator,
    outlet: Outlet<Order>,
    route_changes: Arc<Mutex<RouteChanges>>,
    ledger: Arc<Ledger>,
}

impl Share {
    async fn preload(self) -> (Self, bool) {
        for batch in self.generator.preload(FULL_BATCH_UPDATES as usize) {
            self.send(batch, None, None).await;
        }
        (self, true)
    }

    /// Also returns whether all the phase's batches were sent.
    async fn offer(mut self, phase: Phase, start_ms: u64, origin_ms: u64, give_up_ms: u64) -> (Self, bool) {
        let settings = self.ledger.settings;
        let (shares, end_ms) = (u64::from(settings.workload.shares), start_ms + phase.seconds * 1_000);
        let Rate::PerSecond(rate) = phase.rate else {
            self.ledger.sleep_until(start_ms).await;
            while let due_ms = self.ledger.now_ms()
                && due_ms < end_ms
            {
                self.order(phase, FULL_BATCH_UPDATES, due_ms, origin_ms).await;
            }
            return (self, true);
        };
        let period_ms = (FULL_BATCH_UPDATES * shares * 1_000 / rate.max(1)).clamp(1, settings.batch_ms);
        let first_ms = start_ms + u64::from(self.number) % STAGGERS * period_ms / STAGGERS;
        let mut sent = 0;
        for (periods, due_ms) in (1..).zip((first_ms..end_ms).step_by(period_ms as usize)) {
            self.ledger.sleep_until(due_ms).await;
            if self.ledger.now_ms() > due_ms + give_up_ms {
                return (self, false);
            }
            let owed = (rate * (periods * period_ms).min(end_ms - start_ms)).div_ceil(1_000 * shares);
            if owed > sent {
                sent += self.order(phase, owed - sent, due_ms, origin_ms).await;
            }
        }
        (self, true)
    }

    async fn order(&mut self, phase: Phase, updates: u64, due_ms: u64, origin_ms: u64) -> u64 {
        let order = Order { mix: phase.mix, updates: updates as u32, due_ms: due_ms - origin_ms };
        let batch = self.generator.batch(order);
        let updates = batch.updates() as u64;
        self.send(batch, Some(order), Some(due_ms)).await;
        updates
    }

    async fn send(&self, mut batch: Batch, order: Option<Order>, due_ms: Option<u64>) {
        if !batch.routes.is_empty() {
            let mut changes = self.route_changes.lock().expect("no task panics while it adds routes");
            changes.rows.append(&mut batch.routes);
            changes.due_ms = changes.due_ms.into_iter().chain(due_ms).min();
        }
        if order.is_some() || !batch.parcels.is_empty() {
            self.outlet.send(self.ledger.settings.format.parcels(&batch.parcels), order, due_ms).await;
        }
        tokio::task::yield_now().await;
    }
}

/// The receipts of all this machine's producers.
pub struct AllReceipts {
    /// With the number of each share.
    pub parcels: Vec<(u32, Drawer<Order>)>,
    pub routes: Drawer<Digest>,
}

pub struct Load {
    ledger: Arc<Ledger>,
    shares: Vec<Share>,
    routes: Outlet<Digest>,
    route_changes: Arc<Mutex<RouteChanges>>,
    depots: Option<Outlet<()>>,
    /// When the first phase started.
    origin_ms: Option<u64>,
}

impl Load {
    pub fn start(cluster: &Cluster, ledger: &Arc<Ledger>, background: &mut Background) -> Self {
        let (settings, format) = (ledger.settings, ledger.settings.format);
        let mut launcher = Launcher { cluster, ledger, background };
        let route_changes = Arc::default();
        let shares = settings.mine(settings.workload.shares).map(|number| Share {
            number,
            generator: Generator::new(settings.workload, number),
            outlet: launcher.outlet("parcels", number, format.parcels(&[])),
            route_changes: Arc::clone(&route_changes),
            ledger: Arc::clone(ledger),
        });
        Self {
            shares: shares.collect(),
            routes: launcher.outlet("routes", settings.machine, format.routes(&[])),
            depots: (settings.hot && settings.machine == 0).then(|| launcher.outlet("depots", 0, format.depots(&[]))),
            ledger: Arc::clone(ledger),
            route_changes,
            origin_ms: None,
        }
    }

    pub fn receipts(&self) -> AllReceipts {
        let parcels = self.shares.iter().map(|share| (share.number, share.outlet.receipts.clone()));
        AllReceipts { parcels: parcels.collect(), routes: self.routes.receipts.clone() }
    }

    /// Returns once the rows at the start are all acknowledged.
    pub async fn preload(&mut self) -> Result<()> {
        if let Some(outlet) = self.depots.take() {
            outlet.send(self.ledger.settings.format.depots(&depots()), None, None).await;
            until(|| outlet.is_drained()).await?;
        }
        self.on_all_shares(Share::preload).await?;
        self.drain().await
    }

    /// Returns once the phase's batches have been handed to their producers, and says whether all were.
    pub async fn offer(&mut self, phase: Phase, start_ms: u64, give_up_ms: u64) -> Result<bool> {
        let origin_ms = *self.origin_ms.get_or_insert(start_ms);
        self.on_all_shares(|share| share.offer(phase, start_ms, origin_ms, give_up_ms)).await
    }

    pub async fn drain(&self) -> Result<()> {
        until(|| self.routes.is_drained() && self.shares.iter().all(|share| share.outlet.is_drained())).await
    }

    /// Runs `task` for each share in parallel, and meanwhile sends the routes that they change.
    async fn on_all_shares<F>(&mut self, task: impl Fn(Share) -> F) -> Result<bool>
    where
        F: Future<Output = (Share, bool)> + Send + 'static,
    {
        let mut tasks: tokio::task::JoinSet<_> = self.shares.drain(..).map(task).collect();
        let mut all_finished = true;
        while !tasks.is_empty() {
            self.ledger.sleep_until(self.ledger.now_ms() + self.ledger.settings.batch_ms.div_ceil(STAGGERS)).await;
            while let Some(ended) = tasks.try_join_next() {
                let (share, finished) = ended?;
                self.shares.push(share);
                all_finished &= finished;
            }
            self.send_routes().await?;
        }
        Ok(all_finished)
    }

    async fn send_routes(&self) -> Result<()> {
        let changes = std::mem::take(&mut *self.route_changes.lock().map_err(|_| anyhow!("a share has panicked"))?);
        if !changes.rows.is_empty() {
            let mut digest = Digest::default();
            for (route, diff) in &changes.rows {
                digest.add(Relation::Routes, &route.columns(), (*diff).into());
            }
            self.routes.send(self.ledger.settings.format.routes(&changes.rows), Some(digest), changes.due_ms).await;
        }
        Ok(())
    }
}
