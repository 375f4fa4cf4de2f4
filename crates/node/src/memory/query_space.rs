//! The scratch files of one-off queries.
//!
//! Together they are held in proportion to what is stored, as a view is, so that a query which explodes fails before it fills the disk. They also leave as much
//! again of the room that inserts need.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use sql::{Error, Result, SpillSpace, SpilledBlock, SqlState};
use store::ScratchChunk;

use crate::{Mark, Node};

/// Queries may spill so many times the size of the cluster's files, and so many times `--memory` besides.
const MAX_SPILLED_BYTES_A_STORED_BYTE: u64 = 16;
const MAX_SPILLED_BYTES_A_MEMORY_BYTE: u64 = 2;

struct QuerySpace {
    node: Node,
    used_bytes: Arc<AtomicU64>,
}

struct Block {
    chunk: Option<ScratchChunk>,
    size_bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

impl Drop for Block {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.size_bytes, Relaxed);
        // Its file is deleted through a queue that others share.
        heap::unlimited(|| drop(self.chunk.take()));
    }
}

impl Node {
    /// To be called once.
    pub fn query_space(&self) -> Arc<dyn SpillSpace> {
        Arc::new(QuerySpace { node: self.clone(), used_bytes: Arc::default() })
    }
}

impl QuerySpace {
    fn check_room(&self, more_bytes: u64) -> Result<()> {
        let used_bytes = self.used_bytes.load(Relaxed) + more_bytes;
        let disk = self.node.0.workers.spill.store.usage().map_err(unwritten)?;
        let stored_bytes = (disk.log_bytes + disk.snapshot_bytes) * self.node.member_incarnations().len() as u64;
        let allowance_bytes = MAX_SPILLED_BYTES_A_MEMORY_BYTE * self.node.memory().limit_bytes();
        if used_bytes > MAX_SPILLED_BYTES_A_STORED_BYTE * stored_bytes + allowance_bytes {
            return Err(Error::new(
                SqlState::OUT_OF_MEMORY,
                "the statement needs more memory than this node can spare",
            )
            .with_detail(format!("Queries have spilled {} MiB, which is far more than is stored.", used_bytes >> 20))
            .with_hint("Use fewer rows or shorter values, and check the conditions of its joins."));
        }
        if disk.fits_views(used_bytes) { Ok(()) } else { Err(unwritten("The disk is nearly full.")) }
    }
}

impl SpillSpace for QuerySpace {
    fn has_room(&self) -> bool {
        // Some of a query's files must not keep it from writing more, and failing for that.
        self.used_bytes.load(Relaxed) > 0
            || heap::unlimited(|| self.check_room(self.node.memory().limit_bytes() / 8).is_ok())
    }

    fn spare_memory_bytes(&self) -> usize {
        self.node.memory().spare_bytes(Mark::GreedyStatements)
    }

    fn write(&self, bytes: Bytes) -> Result<SpilledBlock> {
        let size_bytes = bytes.len() as u64;
        let block = heap::unlimited(|| {
            self.check_room(size_bytes)?;
            let chunk = self.node.0.workers.spill.scratch.write(&[bytes]).map_err(unwritten)?.pop();
            self.used_bytes.fetch_add(size_bytes, Relaxed);
            Ok::<_, Error>(Block { chunk, size_bytes, used_bytes: self.used_bytes.clone() })
        })?;
        Ok(Arc::new(move || block.read()))
    }
}

impl Block {
    fn read(&self) -> Result<Bytes> {
        // A buffer that was refused would pass for damage.
        heap::unlimited(|| self.chunk.as_ref()?.read()).ok_or_else(|| {
            Error::new(SqlState::DATA_CORRUPTED, "a file that the query had spilled to is damaged")
                .with_hint("No stored row is lost. Run it again.")
        })
    }
}

fn unwritten(why: impl ToString) -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "the statement needs more memory than this node can spare, and can't spill")
        .with_detail(why.to_string())
        .with_hint("Use fewer rows or shorter values, or free some of the node's disk.")
}
