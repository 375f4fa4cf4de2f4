//! The layout of backups, in a folder or in S3.
//!
//! ```text
//! DELTRIE-BACKUP                    marks the location; nodes write nowhere else
//! data/SNAPSHOT-CHECKSUM            a piece: some chunks of one table, from one snapshot
//! data/TIME-CHECKSUM                a piece of the difference from an earlier backup
//! manifests/TIME-CHECKSUM           one backup: the catalog, and the pieces that add up to the tables at that time
//! ```
//!
//! An object's name ends in the checksum of its bytes, and it appears whole or not at all. So backups share pieces, none
//! can change what another needs, and damage is found on reading. A manifest is written last, so a backup that is cut
//! short has none. Every later release must read this layout.

mod address;
mod location;
mod manifest;
mod sum;

use serde::{Deserialize, Serialize};

pub use address::{Address, Bucket};
pub use location::{Location, Object};
pub use manifest::{Manifest, PIECE_BYTES, Piece, Relation, Unproved};
pub use sum::{Term, sum};

/// What `deltrie backup` asks of a node.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub address: Address,
}

/// What the node answers, until it is done.
#[derive(Serialize, Deserialize)]
pub enum Report {
    Progress(Progress),
    /// Every piece is stored. The asker is to store this.
    Done(Box<Manifest>),
}

/// What a node says of its catalog to `deltrie dump`.
#[derive(Serialize, Deserialize)]
pub struct Proof {
    /// Each with its name, and its noun if it is no relation.
    pub unproved: Vec<(String, Option<String>, Unproved)>,
    /// What the catalog has that no dump holds, in words.
    pub lacks: Vec<String>,
    pub version: repr::Version,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    pub total_bytes: u64,
    /// Those that earlier backups had stored.
    pub found_bytes: u64,
    pub sent_bytes: u64,
}

impl std::ops::AddAssign for Progress {
    fn add_assign(&mut self, more: Self) {
        self.total_bytes += more.total_bytes;
        self.found_bytes += more.found_bytes;
        self.sent_bytes += more.sent_bytes;
    }
}
