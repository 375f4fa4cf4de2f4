//! Ticks, generations and placement.

mod era;
mod handle;
mod tick;

pub use era::{Catalog, Ends, Era, Goal, Holds, Incarnation, Member, NodeId, Owner, Shard, ShardCopy};
pub use handle::{Config, Control, Error, View, Witnessed};
pub use tick::{Commit, Directive, Open, Order, Pressure, Trouble, Vote};
