//! A replicated log that stays right when a disk goes back in time.
//!
//! Every node starts a [`Log`]. One on each machine, up to seven, holds a *seat* and runs Raft; the rest only learn
//! which cluster they belong to and who leads it.
//!
//! Raft trusts each disk to remember, and ours may come back old, empty or damaged. So every election, commit and read
//! needs a [`quorum`] that allows for that. A command is *confirmed* once such a quorum has synced it, and callers are
//! shown nothing less. If more disks go bad than was allowed for, a node that is told to discard a confirmed entry
//! stops with [`Error::Fork`].
//!
//! [`quorum`], [`seats`] and [`founding`] decide, without I/O. `gossip`, `init`, `voter`, `wire` and `leader` act on them.
//! `succession` chooses when to replace a leader.

mod answers;
mod disk;
mod folder;
pub mod founding;
mod frames;
mod gossip;
mod init;
pub mod lateness;
mod leader;
mod log;
pub mod quorum;
mod raft;
mod replica;
pub mod seats;
mod succession;
mod testimony;
mod trim;
mod unseated;
mod voter;
mod waiting;
mod wire;

use std::{path::PathBuf, time::Duration};

use exchange::Address;
pub use exchange::ClusterId;
pub use frames::parse as parse_frames;
pub use init::{Init, InitStage};
pub use log::Log;
pub use raft::{Ballot, Position, Vote};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use testimony::{Claim, Testimony};

/// The small, deterministic state that the log replicates. It starts as `Default`.
pub trait Machine: Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned;
    type Reply: Serialize + DeserializeOwned + Send;

    /// Must depend on nothing but the state and the command, and must not panic.
    fn apply(&mut self, command: Self::Command) -> Self::Reply;

    /// When a command changes this, each node that has a log soon erases from its file all commands and states before that one.
    fn erasure(&self) -> Option<u64> {
        None
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    /// A folder that only this log uses. It is created if it is missing.
    pub dir: PathBuf,
    pub me: Node,
    pub seeds: Vec<Address>,
    /// How many machines' disks may be old, empty or damaged at once.
    pub bad_disks: usize,
    /// Whether a log that is read back undamaged is taken to be complete, so that this node starts warm.
    pub disk_never_goes_back: bool,
    /// The cluster that the rest of the node's folder belongs to, if any.
    pub cluster: Option<ClusterId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub address: Address,
    pub machine: String,
    /// The machines that may fail together. Without one, the machine is a zone of its own.
    pub zone: Option<String>,
}

/// Whether a node should hold a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Up,
    /// Loses its seat to another machine, or once the cluster could not outlive another failure if it stayed.
    Evicted,
    /// Gives up its seat, and the lead, even if nobody can take it.
    Leaving,
}

/// One node's unbroken spell as leader. Later terms compare greater, whatever happens to disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub address: Address,
    pub term: Term,
}

/// What this node knows of its cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Set once, when the cluster has been founded or found. The network is told before this is set.
    pub cluster: Option<ClusterId>,
    /// A hint, on every node: it may name a dead leader for up to three seconds.
    pub leader: Option<Leader>,
    /// Set while this node leads and everything that earlier leaders wrote is confirmed or gone for good.
    pub leading: Option<Term>,
    /// How long the last leader had been silent when this node was last elected. It is zero after a handover.
    pub predecessor_silence: Duration,
    /// The nodes that hold a seat or are about to, as last heard.
    pub seats: seats::VoterSet,
    /// Whether this node is a voter that does not yet count towards a warm majority.
    pub is_cold_voter: bool,
    /// How many nodes the cluster was to be founded with, if this process had a part in that, and otherwise zero.
    pub founders: usize,
    /// What keeps a cluster from being founded or a leader from being elected, in words for an operator.
    pub waiting_for: Option<String>,
    /// While no leader is known: why some node that might know one can't be spoken to.
    pub incompatible: Option<String>,
    /// Set if the node must exit.
    pub failure: Option<Error>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A proposal that ends so may still take effect: the next term's `read` tells.
    #[error("this node no longer leads the cluster; ask the new leader")]
    TermEnded,
    #[error(
        "{dir} belongs to another cluster than the seed {seed} does. If the seeds came back empty and a new one was \
         founded, this folder has the old cluster's data: keep it, stop the seeds, set their folders aside, and start all \
         again, with no `deltrie init`. Otherwise check --dir and --seeds"
    )]
    OtherCluster { dir: PathBuf, seed: Address },
    #[error("{dir} belongs to {owner}, a node of this or another cluster; use that address, or an empty folder")]
    OtherNode { dir: PathBuf, owner: Address },
    #[error(
        "the cluster's history has forked: {0}. More disks were lost or went back in time than the cluster allows for. \
         This node has stopped, and its folder still holds what the others have lost: keep it"
    )]
    Fork(String),
    #[error("cannot use {path}: {problem}")]
    Folder { path: PathBuf, problem: String },
}
