//! The subscribers: what each follows, and what it has accumulated.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use arrow::array::RecordBatch;

use super::ledger::Ledger;
use super::tally::Tally;
use super::{Background, Settings};
use crate::workload::{DEPOTS, Digest, Relation};
use client::{Changes, Cluster, Failure, subscribe};

/// Complete times that a subscriber remembers, for the checks to look at.
const REMEMBERED_TIMES: usize = 2_048;

/// What one subscriber follows.
#[derive(Clone, Copy, Debug)]
pub enum Interest {
    Inventory,
    CustomerTotals(u32),
    LateAtDepot(u32),
}

impl Interest {
    /// The busiest depots and customers come first, so even a few subscribers have plenty to hear.
    pub fn of(subscriber: u32, settings: &Settings) -> Self {
        let rank = subscriber.saturating_sub(1) / 2;
        match subscriber {
            0 => Self::Inventory,
            _ if subscriber % 2 == 1 => Self::LateAtDepot(rank % DEPOTS),
            _ => Self::CustomerTotals(rank.wrapping_mul(rank) % settings.workload.customers()),
        }
    }

    fn relation(self) -> Relation {
        match self {
            Self::Inventory => Relation::DepotInventory,
            Self::CustomerTotals(_) => Relation::CustomerTotals,
            Self::LateAtDepot(_) => Relation::LateParcels,
        }
    }

    pub fn query(self, settings: &Settings) -> String {
        let filter = match self {
            Self::Inventory => String::new(),
            Self::CustomerTotals(customer) => {
                format!(" WHERE customer_id = {}", settings.format.id_literal(customer.into()))
            }
            Self::LateAtDepot(depot) => format!(" WHERE depot_id = {}", settings.format.depot_literal(depot.into())),
        };
        format!("SELECT * FROM {}{filter}", self.relation().name())
    }
}

/// What one subscriber held at each of its recent complete times.
#[derive(Clone)]
pub struct Watcher {
    pub subscriber: u32,
    history: Arc<Mutex<VecDeque<(u64, Digest)>>>,
}

impl Watcher {
    /// The subscriber's last complete time up to `time`, and its digest then.
    pub fn held_at(&self, time: u64) -> Option<(u64, Digest)> {
        self.history.lock().ok()?.iter().rev().find(|&&(held, _)| held <= time).copied()
    }
}

struct Accumulator {
    watcher: Watcher,
    ledger: Arc<Ledger>,
    interest: Interest,
    held_time: u64,
    held: Tally,
    under_way: Tally,
}

impl Changes for Accumulator {
    fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        self.under_way.add(rows)
    }

    fn complete(&mut self, time: u64) -> Result<()> {
        let digest = self.under_way.complete()?;
        self.held.clone_from(&self.under_way);
        let mut history = self.watcher.history.lock().expect("no task panics while it reads a history");
        if history.len() == REMEMBERED_TIMES {
            history.pop_front();
        }
        history.push_back((time, digest));
        self.ledger.completed(std::mem::replace(&mut self.held_time, time), time);
        Ok(())
    }

    fn interrupted(&mut self, failure: &Failure) {
        self.ledger.interrupted(failure);
        if let Failure::Expired(_) = failure {
            self.ledger.write_this_second(|second| second.restarted_subscribers += 1);
            self.held = Tally::new(self.interest.relation());
        }
        self.under_way.clone_from(&self.held);
    }
}

/// Starts this load machine's subscribers.
pub fn start(cluster: &Cluster, ledger: &Arc<Ledger>, background: &mut Background) -> Vec<Watcher> {
    let settings = &ledger.settings;
    let start = |subscriber| {
        let (interest, watcher) = (Interest::of(subscriber, settings), Watcher { subscriber, history: Arc::default() });
        let held = Tally::new(interest.relation());
        let (ledger, under_way) = (Arc::clone(ledger), held.clone());
        let changes = Accumulator { watcher: watcher.clone(), ledger, interest, held_time: 0, held, under_way };
        // In pairs, so that every node gets both kinds.
        let subscription =
            subscribe(cluster.client(subscriber.div_ceil(2) as usize), interest.query(settings), changes);
        background.spawn(async { subscription.await.map(|never| match never {}) });
        watcher
    };
    settings.mine(settings.subscribers).map(start).collect()
}
