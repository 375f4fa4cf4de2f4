//! Shares a long scan among as many threads as the node has workers, and has them give way to ticks.
//!
//! Each thread is a *lane*, which takes the next piece that no other has. Only a scan that filters or summarises is shared,
//! since any other is only as fast as its reader.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use dataflow::{Piece, Reader};
use parking_lot::Mutex;
use repr::{HashRanges, Time};
use sql::budget::Planning;
use sql::{Lane, Result, Scan};
use trace::{Read, Updates};

use super::Serving;
use super::owner::Selected;
use crate::errors::from_trace;

/// Fewer stored updates than this are not worth a thread.
const MIN_UPDATES_A_LANE: usize = 100_000;
const CORE_POLL: Duration = Duration::from_millis(1);
/// Each takes about 2 ms, and a step 5. So a lane keeps a tenth of a core however busy the workers are.
const MAX_CORE_POLLS: usize = 24;

/// Pieces that are not taken yet. A reader's chunks are let go with its last piece.
type Queue = Mutex<std::vec::IntoIter<(Arc<Reader>, Piece)>>;

struct Rows {
    /// It is made on the thread of the first step.
    lane: Option<Lane>,
    is_done: bool,
    scan: Arc<Scan>,
    time: Time,
    queue: Arc<Queue>,
    piece: Box<dyn Iterator<Item = trace::Result<Updates>> + Send>,
    nothing: RecordBatch,
}

impl Rows {
    /// Each call does a bounded amount of work, and so often gives no rows.
    fn step(&mut self) -> Result<Option<RecordBatch>> {
        let lane = match &mut self.lane {
            _ if self.is_done => return Ok(None),
            Some(lane) => lane,
            None => self.lane.insert(Planning::Statement.run(|| Lane::new(self.scan.clone(), self.time))?),
        };
        let rows = if let Some(updates) = self.piece.next() {
            lane.apply(&updates.map_err(from_trace)?)?
        } else if let Some((reader, piece)) = { self.queue.lock().next() } {
            self.piece = lane.open(reader.rows_of(piece, self.time, self.scan.columns()));
            None
        } else {
            self.is_done = true;
            lane.finish()?
        };
        Ok(Some(rows.unwrap_or_else(|| self.nothing.clone())))
    }
}

impl Serving {
    /// What `scan` gives of the contents at `time`, in parts that can be computed at once.
    pub(super) fn lanes(&self, readers: Vec<(Reader, HashRanges)>, scan: &Arc<Scan>, time: Time) -> Vec<Selected> {
        let updates: usize = readers.iter().map(|(reader, _)| reader.stored_updates(&Read::all())).sum();
        let mut pieces = Vec::new();
        for (reader, key_hashes) in readers {
            let reader = Arc::new(reader);
            pieces.extend(reader.pieces(&key_hashes).into_iter().map(|piece| (reader.clone(), piece)));
        }
        let count = (updates / host::scaled(MIN_UPDATES_A_LANE as u64).max(1) as usize).clamp(1, self.workers.count());
        let queue = Arc::new(Mutex::new(pieces.into_iter()));
        let start = |_| {
            let mut rows = Rows {
                lane: None,
                is_done: false,
                scan: scan.clone(),
                time,
                queue: queue.clone(),
                piece: Box::new(std::iter::empty()),
                nothing: RecordBatch::new_empty(scan.schema()),
            };
            Box::new(std::iter::from_fn(move || rows.step().transpose())) as Selected
        };
        (0..count).map(start).collect()
    }

    /// Waits a while if a lane's next step would take a core from a worker during a tick.
    pub(super) async fn give_way_to_ticks(&self) {
        for _ in 0..MAX_CORE_POLLS {
            let scanning = self.workers.count() + 1 - self.scanning.available_permits();
            let committed = self.core.progress.borrow().committed;
            let busy = self.workers.busy_after(committed);
            if busy == 0 || busy + scanning < self.cores {
                return;
            }
            tokio::time::sleep(CORE_POLL).await;
        }
    }
}
