//! One producer of the load, and the receipts by which the oracle learns when each of its batches took effect.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use arrow::array::RecordBatch;
use client::{Acknowledgements, Cluster, Failure, Producer};
use tokio::sync::mpsc;

use super::Background;
use super::ledger::Ledger;

/// What a batch was, and what became of it.
struct Receipt<T> {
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
pub struct Outlet<T> {
    batches: mpsc::Sender<(RecordBatch, Receipt<T>)>,
    pub receipts: Drawer<T>,
}

/// What it takes to start a producer.
pub struct Launcher<'a> {
    pub cluster: &'a Cluster,
    pub ledger: &'a Arc<Ledger>,
    pub background: &'a mut Background,
}

impl Launcher<'_> {
    pub fn outlet<T: Send + Sync + 'static>(&mut self, table: &str, number: u32, example: RecordBatch) -> Outlet<T> {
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
    pub async fn send(&self, batch: RecordBatch, content: Option<T>, due_ms: Option<u64>) {
        self.send_for(batch.num_rows(), batch, content, due_ms).await;
    }

    /// Sends a batch that stands for so many `updates`.
    pub async fn send_for(&self, updates: usize, batch: RecordBatch, content: Option<T>, due_ms: Option<u64>) {
        let receipt = Receipt { content, due_ms, updates: updates as u64 };
        self.receipts.open().unanswered += 1;
        if self.batches.send((batch, receipt)).await.is_err() {
            // The producer has failed, and its own error ends the run.
            std::future::pending().await
        }
    }

    pub fn is_drained(&self) -> bool {
        self.receipts.open().unanswered == 0
    }
}
