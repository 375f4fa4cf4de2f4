//! A node's handle on the cluster.
#![allow(unused_variables)]

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use exchange::{Address, Network};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use trace::{Generation, PlaceRange, Time};

use crate::{Directive, Era, Trouble, Vote};

/// How a node takes part.
#[derive(Clone, Debug)]
pub struct Config {
    /// A folder for the replicated log alone.
    pub dir: PathBuf,
    pub address: Address,
    pub machine: String,
    pub workers: u32,
    pub seeds: Vec<Address>,
    /// How many nodes a new cluster waits for.
    pub expect: usize,
    /// By default 3, or 2 on two machines.
    pub copies: Option<u32>,
    /// What this node's disk proves about the cluster's past.
    pub witnessed: Witnessed,
}

/// What a node knows to be committed. It refuses a coordinator that knows less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed {
    /// The last generation that it entered.
    pub generation: Generation,
    /// A committed time, such as that generation's start or a snapshot's time. Never a tick that was only logged.
    pub time: Time,
}

impl Default for Witnessed {
    fn default() -> Self {
        Self { generation: Generation(0), time: Time(0) }
    }
}

/// The cluster as this node sees it.
#[derive(Clone, Debug)]
pub struct View {
    /// Whether this node is a member of a cluster that is committing ticks.
    pub ready: bool,
    /// The last time that this node knows to be committed.
    pub time: Time,
    /// The last era that this node entered, at its latest revision.
    pub era: Option<Arc<Era>>,
    /// Why it is not ready, in words for a person.
    pub waiting: Option<String>,
    /// Shards of which no good copy can be reached.
    pub missing: Vec<PlaceRange>,
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It took no effect.
    #[error("the cluster is unavailable: {0}; try again, on any node")]
    Unavailable(String),
    /// It may yet take effect.
    #[error("the outcome is unknown: {0}")]
    Unknown(String),
    /// It took no effect, because another change came first. That one has been sent as a directive.
    #[error("the catalog was changed by someone else; try again")]
    Conflict,
    /// It took no effect, and trying again won't help.
    #[error("{0}")]
    Refused(String),
}

/// A node's handle on the cluster. No call blocks, and those that are not `async` work from any thread. A call that
/// names a generation which is over does nothing. Everything stops when the last clone is dropped.
#[derive(Clone)]
pub struct Control {}

impl Control {
    /// Starts looking for the cluster, and returns without waiting for it. Read the directives promptly.
    pub async fn start(config: Config, network: Network) -> Result<(Control, mpsc::Receiver<Directive>), Error> {
        todo!()
    }

    /// Says that this node has loaded and rebuilt its shards. Call [`Self::copy_lost`] first where it applies.
    pub fn ready(&self, generation: Generation) {
        todo!()
    }

    /// Says that the tick's round is done and its record is synced. Vote on every tick, in order.
    pub fn vote(&self, generation: Generation, time: Time, vote: Vote) {
        todo!()
    }

    /// Asks for a tick, because there is input that no `Open` has taken. It is cheap to call for every batch.
    pub fn wake(&self) {
        todo!()
    }

    /// Asks for `bytes` to be shown to every member in an `Open` of `generation`, and for that tick.
    ///
    /// The order appears exactly once, unless the generation ends first, and never in another generation. So after
    /// an `Enter` or an `Excluded`, an order that this node has not seen in an `Open` was in no tick that committed.
    /// Fails if the generation is over, or thousands of orders are waiting.
    pub fn order(&self, generation: Generation, bytes: Bytes) -> Result<(), Error> {
        todo!()
    }

    /// Replaces the catalog if its version is still `expected_version`, and returns the time of the tick that did
    /// so. By then the directive with the new catalog has been sent. Waits through failures, for under 15 s.
    pub async fn change_catalog(&self, expected_version: u64, bytes: Bytes) -> Result<Time, Error> {
        todo!()
    }

    /// A committed time no earlier than any that a node acknowledged or showed before this call. By then the
    /// directive that commits it has been sent. Waits through failures, for under 15 s.
    pub async fn read_time(&self) -> Result<Time, Error> {
        todo!()
    }

    /// Says that this node's disk has all of the shards within `range`, and logs on without a gap. Say so again
    /// after an `Enter` that still shows the copy as filling.
    pub fn copy_whole(&self, generation: Generation, range: PlaceRange) {
        todo!()
    }

    /// Says that this node's disk lacks part of the shards that overlap `range`. Check after every `Enter`.
    pub fn copy_lost(&self, generation: Generation, range: PlaceRange) {
        todo!()
    }

    /// Says why this node can't do its part in `generation`.
    pub fn report(&self, generation: Generation, trouble: Trouble) {
        todo!()
    }

    /// Starts moving the shards off the node at `address`, which is then left out until its process restarts. An
    /// absent node is just forgotten. Returns once that is decided; the node has left when it is not a member.
    pub async fn drain(&self, address: Address) -> Result<(), Error> {
        todo!()
    }

    /// The cluster as this node sees it now.
    pub fn view(&self) -> View {
        todo!()
    }
}
