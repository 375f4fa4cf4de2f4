//! Ticks, generations and placement.
//!
//! One *coordinator*, on the leader of the replicated log, opens each tick, gathers every member's vote and commits
//! the tick with one record. When members or owners change, it starts a new *generation* from the last committed
//! time. A node takes part through [`Control`], and is told what to do by [`Directive`]s.
//!
//! | Module | Holds |
//! | --- | --- |
//! | `topology`, `tick`, `catalog`, `handle` | what a node sees |
//! | `ledger`, `retention`, `checkpoint` | the replicated state: commits, the history that they keep, and what is saved |
//! | `coordinator`, `membership` | the two sides of the protocol, with no I/O or clock |
//! | `message`, `tree` | what they say, and along which links |
//! | `direct_read` | a read's time in one round trip |
//! | `placement` | which node holds which shard |
//! | `measurements` | what a node measures of itself, by which stragglers are found |
//! | `backoff` | how long a node that keeps causing trouble is left alone |
//! | `shell`, `syncs`, `machine` | the network, the log, the clocks, the disk and the cores |
//! | `simulation` | the state machines under seeded faults, in tests |

mod backoff;
mod catalog;
mod checkpoint;
mod clock;
mod coordinator;
mod direct_read;
mod handle;
mod ledger;
mod machine;
mod measurements;
mod membership;
mod message;
mod placement;
mod retention;
mod shell;
#[cfg(test)]
mod simulation;
mod syncs;
mod tick;
mod topology;
mod transfers;
mod tree;

pub use backoff::Backoff;
pub use catalog::{Catalog, CatalogEntry, ERASE_ENTRY, Edit, EditedEntries};
pub use checkpoint::{CheckpointVote, Checkpoints};
pub use clock::OVERDUE_TICK;
pub use consensus::{Init, InitStage};
pub use coordinator::{MAX_OPEN_TICKS, STREAMING_TICK};
pub use handle::{Config, Control, Error, Outlook, Witnessed};
pub use measurements::{Delay, Delays, Measurements, Remedy, Slowness, Space, Straggler};
pub use tick::{
    Attachment, BroadcastCommand, Commit, CostlyRows, Demand, Directive, Headroom, Lease, Open, Preparation, Pressure,
    Resource, RoundCost, TableFilter, Trouble, Urgency, Vote,
};
pub use topology::{
    Ends, Goal, Holds, Incarnation, Member, NodeId, Owner, Replica, Shard, Shed, Topology, durable_key, is_durable,
};
