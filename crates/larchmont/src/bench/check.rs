//! Checks of the cluster's answers against the oracle, under load and at rest.
//!
//! The oracle has a twin of each generator. To check a time, it gives each twin the orders whose
//! batches were acknowledged up to that time, and computes the views from the twin's parcels.
//! The join needs the routes of every load machine, so it reads them from the cluster; that is
//! sound because the same check compares those routes with what was sent.
//!
//! Load machines need no talk to agree on the times: they are the cluster's time at the start, plus whole intervals.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use futures::future::{try_join, try_join_all};
use tokio::sync::{Mutex, mpsc};

use super::ledger::{Ledger, until};
use super::load::AllReceipts;
use super::record::Sample;
use super::scope::Scope;
use super::tally::{Tally, for_each_row};
use super::watch::{Interest, Watcher};
use super::{Settings, Stage, pin};
use crate::workload::{Answers, DEPOTS, Digest, Etas, Generator, Oracle, Order, Relation};
use client::{Cluster, Failure};

/// Of each relation, unless that would take more than half the interval between checks.
const ROWS_PER_S_UNDER_LOAD: u64 = 500_000;
const NODES_TRIED: usize = 10;
/// Each has all the routes.
const MAX_UNCHECKED_SAMPLES: usize = 16;
const ATTEMPTS_AT_REST: usize = 30;

/// The oracle's half of a check. It takes times in order.
pub struct Checker {
    reader: Reader,
    receipts: AllReceipts,
    /// One for each of `receipts.parcels`.
    twins: Vec<Generator>,
    routes: Digest,
}

/// The cluster's half, which must be done while the time is still readable.
#[derive(Clone)]
struct Reader {
    cluster: Cluster,
    ledger: Arc<Ledger>,
    watchers: Vec<Watcher>,
}

/// A sample that lacks what is expected.
struct Found {
    sample: Sample,
    scope: Scope,
    etas: Etas,
}

/// Checks at every interval, until the load ends. Reads don't wait for the oracle, and a time is held until it has been read.
pub async fn at_intervals(checker: Arc<Mutex<Checker>>, ledger: Arc<Ledger>, start_time: u64) -> Result<()> {
    let check_every_s = ledger.settings.check_every_s;
    if check_every_s == 0 {
        return Ok(());
    }
    let reader = checker.lock().await.reader.clone();
    let unread_time = AtomicU64::new(u64::MAX);
    let (sender, mut unchecked) = mpsc::channel(MAX_UNCHECKED_SAMPLES);
    let read = async {
        for turn in 1..u32::MAX {
            let time = start_time + u64::from(turn) * check_every_s * 1_000;
            unread_time.store(time, Relaxed);
            until(|| ledger.latest_time() >= time).await?;
            if ledger.stage() == Stage::Checking {
                break;
            }
            let Ok(slot) = sender.try_reserve() else {
                ledger.write(|record| record.missed_samples.push("the oracle is too far behind".to_owned()));
                continue;
            };
            match reader.find(time, Some(time), Scope::UnderLoad { turn }).await {
                Ok(found) => slot.send(found),
                Err(Failure::Fatal(error)) => return Err(error.context(format!("cannot check time {time}"))),
                Err(failure) => ledger.write(|record| record.missed_samples.push(failure.to_string())),
            }
        }
        unread_time.store(u64::MAX, Relaxed);
        Ok(())
    };
    let recompute = async {
        while let Some(found) = unchecked.recv().await {
            let mut checker = checker.lock().await;
            if ledger.stage() == Stage::Checking {
                break;
            }
            // Half the cores stay free for the load.
            let sample = checker.complete(found, cores().div_ceil(2)).await?;
            ledger.write(|record| record.samples.push(sample));
        }
        Ok(())
    };
    let due_time = || Some(unread_time.load(Relaxed)).filter(|time| *time <= ledger.latest_time());
    tokio::select! {
        outcome = try_join(read, recompute) => outcome.map(drop),
        never = pin::hold(&reader.cluster, ledger.settings.machine as usize, due_time) => match never {},
    }
}

impl Checker {
    pub fn new(cluster: Cluster, ledger: Arc<Ledger>, receipts: AllReceipts, watchers: Vec<Watcher>) -> Self {
        let twins =
            receipts.parcels.iter().map(|&(share, _)| Generator::new(ledger.settings.workload, share)).collect();
        Self { reader: Reader { cluster, ledger, watchers }, receipts, twins, routes: Digest::default() }
    }

    /// Checks everything. Nothing may have been written after `time`.
    pub async fn at_rest(&mut self, time: u64) -> Result<Sample> {
        let mut attempts = 1;
        let found = loop {
            match self.reader.find(time, None, Scope::AtRest).await {
                Err(Failure::Refused(_) | Failure::Broken(_)) if attempts < ATTEMPTS_AT_REST => attempts += 1,
                outcome => break outcome.context("cannot make the last check")?,
            }
        };
        self.complete(found, cores()).await
    }

    async fn complete(&mut self, Found { mut sample, scope, etas }: Found, threads: usize) -> Result<Sample> {
        let time = sample.time;
        let AllReceipts { parcels, routes } = &self.receipts;
        until(|| parcels.iter().all(|(_, receipts)| receipts.open().are_known_through(time))).await?;
        until(|| routes.open().are_known_through(time)).await?;
        routes.open().take_through(time).into_iter().for_each(|digest| self.routes += digest);
        let orders: Vec<_> = parcels.iter().map(|(_, receipts)| receipts.open().take_through(time)).collect();
        let (settings, mut twins) = (self.reader.ledger.settings, std::mem::take(&mut self.twins));
        let recomputation = tokio::task::spawn_blocking(move || {
            let job = Recomputation { settings, scope, oracle: Oracle { format: settings.format, etas } };
            let parts = job.in_parallel(&mut twins, &orders, threads);
            (twins, parts)
        });
        let parts;
        (self.twins, parts) = recomputation.await.context("the oracle failed")?;
        sample.expected = parts.iter().map(|part| part.answers).sum();
        sample.expected[Relation::Routes] = self.routes;
        let expected = |subscriber| parts.iter().map(|part| part.of(Interest::of(subscriber, &settings))).sum();
        sample.expected_by_subscriber = (0..settings.subscribers).map(expected).collect();
        Ok(sample)
    }
}

impl Reader {
    async fn find(&self, time: u64, as_of: Option<u64>, scope: Scope) -> Result<Found, Failure> {
        let subscribers = async {
            until(|| self.ledger.held_time() >= time).await?;
            let held = self.watchers.iter().filter_map(|watcher| Some((watcher.subscriber, watcher.held_at(time)?)));
            Ok(held.collect())
        };
        let answers = try_join_all(Relation::ALL.map(|relation| self.digest(relation, as_of, scope)));
        let (digests, etas, found_by_subscriber) = tokio::try_join!(answers, self.etas(as_of), subscribers)?;
        let mut sample = Sample { time, found_by_subscriber, ..Sample::default() };
        for (relation, digest) in Relation::ALL.into_iter().zip(digests) {
            sample.found[relation] = digest;
        }
        Ok(Found { sample, scope, etas })
    }

    async fn digest(&self, relation: Relation, as_of: Option<u64>, scope: Scope) -> Result<Digest, Failure> {
        let Some(sql) = scope.query(relation, &self.ledger.settings) else { return Ok(Digest::default()) };
        Ok(self.read(relation, &sql, as_of, || Tally::new(relation), Tally::add).await?.complete()?)
    }

    async fn etas(&self, as_of: Option<u64>) -> Result<Etas, Failure> {
        let insert = |etas: &mut Etas, batch: &RecordBatch| {
            for_each_row(batch, |row, _| row.chunks_exact(2).try_for_each(|r| etas.insert(r[0], r[1])))
        };
        self.read(Relation::Routes, "SELECT route_id, eta FROM routes", as_of, Etas::default, insert).await
    }

    /// Adds the answer up. If a node fails, starts again from `empty` on another.
    async fn read<T>(
        &self,
        relation: Relation,
        sql: &str,
        as_of: Option<u64>,
        empty: impl Fn() -> T,
        add: impl Fn(&mut T, &RecordBatch) -> Result<()>,
    ) -> Result<T, Failure> {
        let Settings { machine, check_rows, check_every_s, .. } = self.ledger.settings;
        let mut client = self.cluster.client(machine as usize * Relation::ALL.len() + relation as usize);
        if as_of.is_some() {
            client = client.paced(ROWS_PER_S_UNDER_LOAD.max(2 * check_rows / check_every_s));
        }
        let mut attempts = 0;
        loop {
            let mut sum = empty();
            match client.query(sql, as_of, |batch| add(&mut sum, &batch)).await {
                Err(Failure::Refused(_) | Failure::Broken(_)) if attempts < NODES_TRIED => attempts += 1,
                outcome => return outcome.map(|()| sum),
            }
            client.move_on().await;
        }
    }
}

/// What some of the parcels add to the relations, and to what subscribers follow.
struct Expected {
    answers: Answers,
    late_by_depot: Vec<Digest>,
    /// As far as the last customer that has a subscriber.
    totals_by_customer: Vec<Digest>,
}

impl Expected {
    fn new(settings: &Settings) -> Self {
        let followed = (0..settings.subscribers).map(|subscriber| match Interest::of(subscriber, settings) {
            Interest::CustomerTotals(customer) => customer as usize + 1,
            _ => 0,
        });
        Self {
            answers: Answers::default(),
            late_by_depot: vec![Digest::default(); DEPOTS as usize],
            totals_by_customer: vec![Digest::default(); followed.max().unwrap_or(0)],
        }
    }

    /// Subscribers hold all of what they follow, whether or not the check's queries cover it.
    #[inline]
    fn add(&mut self, relation: Relation, row: &[i64], covered: bool) {
        if covered {
            self.answers.add(relation, row, 1);
        }
        let followed = match relation {
            Relation::LateParcels => self.late_by_depot.get_mut(row[2] as usize),
            Relation::CustomerTotals => self.totals_by_customer.get_mut(row[0] as usize),
            _ => None,
        };
        if let Some(followed) = followed {
            followed.add(relation, row, 1);
        }
    }

    fn of(&self, interest: Interest) -> Digest {
        match interest {
            Interest::Inventory => self.answers[Relation::DepotInventory],
            Interest::CustomerTotals(customer) => self.totals_by_customer[customer as usize],
            Interest::LateAtDepot(depot) => self.late_by_depot[depot as usize],
        }
    }
}

struct Recomputation {
    settings: Settings,
    scope: Scope,
    oracle: Oracle,
}

impl Recomputation {
    fn in_parallel(&self, twins: &mut [Generator], orders: &[Vec<Order>], threads: usize) -> Vec<Expected> {
        let each = twins.len().div_ceil(threads);
        std::thread::scope(|scope| {
            let parts = twins.chunks_mut(each).zip(orders.chunks(each));
            let threads: Vec<_> = parts.map(|(twins, orders)| scope.spawn(|| self.run(twins, orders))).collect();
            threads.into_iter().map(|thread| thread.join().expect("the oracle does not panic")).collect()
        })
    }

    fn run(&self, twins: &mut [Generator], orders: &[Vec<Order>]) -> Expected {
        let mut expected = Expected::new(&self.settings);
        let slices = Relation::ALL.map(|relation| self.scope.covers(relation, &self.settings));
        for (twin, orders) in twins.iter_mut().zip(orders) {
            orders.iter().for_each(|&order| drop(twin.batch(order)));
            twin.parcels().for_each(|parcel| {
                self.oracle.rows(&parcel, |relation, row| {
                    expected.add(
                        relation,
                        row,
                        slices[relation as usize].is_some_and(|slice| slice.contains(parcel.parcel_id)),
                    );
                });
            });
        }
        expected
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
