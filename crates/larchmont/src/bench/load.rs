//! This load machine's producers, and the schedule that they keep.
//!
//! The load is open-loop: when a batch is due depends only on the phase, so a slow cluster makes
//! batches late but never fewer. Each share has a producer of parcels. Changes to routes, which
//! are few, are gathered from all shares and have one producer between them.

use std::sync::{Arc, Mutex};

use anyhow::{Result, anyhow};
use client::Cluster;

use super::ledger::{Ledger, until};
use super::outlet::{Drawer, Launcher, Outlet};
use super::{Background, Phase, Rate, Settings};
use crate::workload::{Batch, Digest, Format, Generator, Order, Relation, Route, depots};

/// The size of a batch when nothing sets its pace, and the most that any has.
const FULL_BATCH_UPDATES: u64 = 50_000;
const FULL_WIDE_BATCH_UPDATES: u64 = 5_000;
/// Producers' batches are due at this many different moments of a period.
const STAGGERS: u64 = 5;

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
    fn full_batch_updates(&self) -> u64 {
        if self.ledger.settings.format == Format::Wide { FULL_WIDE_BATCH_UPDATES } else { FULL_BATCH_UPDATES }
    }

    async fn preload(self) -> (Self, bool) {
        for batch in self.generator.preload(self.full_batch_updates() as usize) {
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
                self.order(phase, self.full_batch_updates(), due_ms, origin_ms).await;
            }
            return (self, true);
        };
        let period_ms = (self.full_batch_updates() * shares * 1_000 / rate.max(1)).clamp(1, settings.batch_ms);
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
            let Settings { format, upserts, .. } = self.ledger.settings;
            let updates = batch.parcels.len();
            if upserts {
                batch.drop_replaced_parcels();
            }
            self.outlet.send_for(updates, format.parcels(&batch.parcels), order, due_ms).await;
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
