//! Keeps room on the disks for a staged write's rollback.
//!
//! That writes the opposite of all that was staged, and frees nothing until it has ended. One that did not fit would leave the
//! disks full for good.

use parking_lot::Mutex;
use sql::{Error, Result, SqlState};

use crate::Node;

/// What a staged write has taken of a disk. Each of the two estimates can be far too high.
#[derive(Default)]
pub(super) struct UndoRoom(Mutex<Taken>);

#[derive(Default)]
struct Taken {
    /// A disk's share of its rows, before they are packed.
    unpacked_bytes: u64,
    /// All that the fullest disk has lost meanwhile, to any writer.
    lost_bytes: u64,
    last_spare_bytes: u64,
}

impl UndoRoom {
    /// Fails unless a part of `size_bytes` could be undone, with those before it.
    pub fn keep_for(&self, node: &Node, size_bytes: usize) -> Result<()> {
        let (spare_bytes, share_bytes) = {
            let progress = node.0.core.progress.borrow();
            let topology = progress.local_topology.as_ref().map(|local| &local.topology);
            let (copies, disks) = topology.map_or((1, 1), |it| (u64::from(it.copies), it.members.len().max(1) as u64));
            (progress.pressure.spare_disk_bytes, size_bytes as u64 * copies.min(disks) / disks)
        };
        let mut taken = self.0.lock();
        // A new generation has yet to hear of its disks.
        if spare_bytes != control::Pressure::default().spare_disk_bytes {
            taken.lost_bytes += std::mem::replace(&mut taken.last_spare_bytes, spare_bytes).saturating_sub(spare_bytes);
        }
        let staged_bytes = taken.unpacked_bytes.min(taken.lost_bytes);
        taken.unpacked_bytes += share_bytes;
        // The reserve grows by a quarter of what is stored.
        let needed_bytes = staged_bytes / 4 * 5 + node.0.replication.disk_usage().reserve_bytes();
        if size_bytes == 0 || staged_bytes == 0 || needed_bytes <= spare_bytes {
            return Ok(());
        }
        Err(Error::new(SqlState::DISK_FULL, "a node's disk is full, but for the room that it takes to undo this write")
            .with_hint("Try again with fewer rows at a time, or add nodes."))
    }
}
