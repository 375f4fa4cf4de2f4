//! One node's log and snapshots.
//!
//! A [`Store`] keeps the tables' batches for the shards that its node copies: a log with one record
//! a tick, and chains of snapshots that let the log be trimmed. It never looks inside a chunk. Its promise is
//! to be exact about its *holdings*: what it claims was synced, what it returns was verified, and
//! damage only makes the claim smaller. So does a read that fails, until it has been tried again. A shard is put together again from the holdings of any
//! nodes, as [`cover()`] directs.
//!
//! All I/O blocks. A store may be shared by threads. Appending waits for none of the others, and entering a generation does no I/O.

mod chain;
mod compaction;
mod cover;
mod disk;
mod error;
mod folder;
mod index;
mod log;
mod missed;
mod quota;
mod read;
pub mod record;
mod scratch;
mod series;
mod snapshot;
mod space;
mod span;
mod store;
mod survey;
mod tail;
#[cfg(test)]
mod tests;
mod writer;

pub use chain::{ChunkId, Snapshot, StoredBatch, StoredChunk};
pub use cover::{Extract, Gap, Holding, cover};
pub use disk::concatenate;
pub use error::{Damage, Error, Harm, Result};
pub use folder::{Folder, Identity};
pub use log::{Part, TickRecord};
pub use missed::MissedTicks;
pub use read::{Entries, Entry};
pub use scratch::{Scratch, ScratchChunk};
pub use snapshot::{Description, Page, SnapshotId, VIEW_SPINE_BIT};
pub use space::Usage;
pub use store::{Replaced, Store};
pub use writer::{SnapshotWriter, WrittenSection};

#[cfg(not(test))]
use host::is_planted;
#[cfg(test)]
use tests::is_planted;
