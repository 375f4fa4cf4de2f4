//! A running node: its threads, and the wiring between its parts.
//!
//! Every call that needs the cluster waits through a failure for under 15 s, and then fails with [`UNAVAILABLE`].
#![allow(unused)]

mod status;

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use sql::{Catalog, Relation, Result, Scan, SignedStream, Source, SqlState};
pub use status::{ArrangementStatus, NodeStatus, Status, WorkerStatus};
pub use exchange::Address;
use std::path::PathBuf;
use std::sync::Arc;
pub use trace::Time;

/// A failure is being handled. A statement that fails so took no effect; a producer's batch is in doubt.
pub const UNAVAILABLE: SqlState = SqlState::CANNOT_CONNECT_NOW;
/// A newer stream has taken over the producer.
pub const SUPERSEDED: SqlState = SqlState::new(b"57P01");
/// A gap in a producer's numbers, a number too old to check, or a used number with other content.
pub const OUT_OF_SEQUENCE: SqlState = SqlState::new(b"55000");
/// A time that can't be read: it is too old, or not yet complete.
pub const OUT_OF_RANGE: SqlState = SqlState::SNAPSHOT_TOO_OLD;

#[derive(Clone)]
pub struct Config {
    pub dir: PathBuf,
    /// The node's name, H:P.
    pub address: Address,
    pub seeds: Vec<Address>,
    pub expect: usize,
    pub machine: String,
    pub workers: usize,
    pub copies: Option<u32>,
    pub memory_bytes: Option<u64>,
}

/// A handle on the node. Clones share it.
#[derive(Clone)]
pub struct Node {}

impl Node {
    /// Opens the folder and the peers' port, and returns without waiting for the cluster.
    pub async fn start(config: Config) -> Result<Self> { todo!() }
    /// Waits until the node can't go on, as when its folder belongs to another cluster, and says why.
    pub async fn failed(&self) -> sql::Error { todo!() }
    /// The last catalog that this node has seen. It may be behind; [`Self::catalog`] is not.
    pub fn known_catalog(&self) -> Arc<Catalog> { todo!() }
    /// A catalog with every change that was confirmed before this call.
    pub async fn catalog(&self) -> Result<Arc<Catalog>> { todo!() }
    /// Commits what `change` makes of the current catalog, calling it again if another change comes first.
    pub async fn alter(&self, change: impl Fn(&Catalog) -> Result<sql::Altered> + Send + Sync) -> Result<sql::Altered> { todo!() }
    /// Waits until a new view or index can be read. Dropping the future only stops the waiting.
    pub async fn built(&self, relation: &Relation) -> Result<()> { todo!() }
    /// Holds the latest complete time, or `as_of`, for reading.
    pub async fn read(&self, as_of: Option<Time>) -> Result<Arc<Reading>> { todo!() }
    /// Applies signed batches (see `Relation::check`) to their tables, all at one time, which it returns.
    pub async fn write(&self, batches: Vec<(Arc<Relation>, RecordBatch)>, lock: Option<&Lock>) -> Result<Time> { todo!() }
    /// Holds back all other writes to the tables that `relations` are made from, until the lock is dropped or 20 s
    /// have passed. Read after this returns, then write with the lock. A write with a lock that has been lost takes no
    /// effect, and fails with SQLSTATE 40001.
    pub async fn lock(&self, relations: &[Arc<Relation>]) -> Result<Lock> { todo!() }
    /// Takes over the producer called `name`, ending its older streams on every node.
    pub async fn producer(&self, name: &str) -> Result<Producer> { todo!() }
    /// The number and time of a producer's last saved batch.
    pub async fn last_saved(&self, name: &str) -> Result<Option<(u64, Time)>> { todo!() }
    /// Follows `scan`. Times with no changes are given too, several a second.
    pub async fn subscribe(&self, scan: Arc<Scan>, start: Start) -> Result<BoxStream<'static, Result<Change>>> { todo!() }
    /// Starts moving the shards off a node, so that it can leave.
    pub async fn drain(&self, address: Address) -> Result<()> { todo!() }
    pub fn is_ready(&self) -> bool { todo!() }
    /// This node alone, at no cost to the others.
    pub async fn own_status(&self) -> NodeStatus { todo!() }
    /// Asks every node, and answers within a second or so.
    pub async fn status(&self) -> Status { todo!() }
}

/// One complete time, held while it is being read. The hold is a lease, which lapses if no rows are taken for 20 s.
pub struct Reading {}

impl Reading {
    /// The catalog when the reading began.
    pub fn catalog(&self) -> &Arc<Catalog> { todo!() }
}

impl Source for Reading {
    fn time(&self) -> Time { todo!() }
    fn scan(&self, scan: Arc<Scan>) -> SignedStream { todo!() }
}

pub struct Lock {}

/// One stream of a producer's batches. After any error the stream is over.
pub struct Producer {}

impl Producer {
    /// Queues signed batch number `seq`, waiting while the cluster is busy. Await the receipts in order.
    pub async fn send(&mut self, seq: u64, table: &Arc<Relation>, signed: RecordBatch) -> Result<Receipt> { todo!() }
    /// Completes, with the reason, when something else ends the stream: a newer stream, or a failure.
    pub fn ended(&self) -> BoxFuture<'static, sql::Error> { todo!() }
}

pub type Receipt = BoxFuture<'static, Result<Ack>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub seq: u64,
    pub time: Time,
    pub duplicate: bool,
}

/// Where a subscription begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// With the contents at the latest complete time.
    Snapshot,
    /// With the changes after the latest complete time.
    Now,
    After(Time),
}

/// Some of the changes at one time, in `Scan::schema`'s columns.
#[derive(Clone, Debug)]
pub struct Change {
    pub time: Time,
    /// Whether these are the last of that time. Only then may `rows` be empty.
    pub complete: bool,
    pub rows: RecordBatch,
}
