//! Shares a long scan among as many threads as the node has workers, and has them give way to ticks.
//!
//! Each thread is a *lane*, which takes the next piece that no other has. Only a scan that filters or summarises is shared,
//! since any other is only as fast as its reader.
//!
//! A reader keeps alive every chunk that merges replace, which in a long scan can be a second copy of the arrangement. So later
//! pieces are read from later readers, for as long as those have the scan's time.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use dataflow::{Piece, PieceRows, Reader};
use parking_lot::Mutex;
use repr::{HashRanges, Time};
use sql::budget::Planning;
use sql::{Lane, Result, Scan};
use trace::{Read, Updates};

use super::Serving;
use super::owner::{Selected, check_history};
use super::protocol::Subject;
use crate::errors::from_trace;

/// Fewer stored updates than this are not worth a thread.
const MIN_UPDATES_A_LANE: usize = 100_000;
const CORE_POLL: Duration = Duration::from_millis(1);
/// Each takes about 2 ms, and a step 5. So a lane keeps a tenth of a core however busy the workers are.
const MAX_CORE_POLLS: usize = 24;
/// A busy worker's merges replace about 20 MB in this time.
const READER_LIFE_MS: u64 = 200;

/// The pieces of one scan.
pub(super) struct Pieces {
    time: Time,
    readers: Mutex<Arc<Vec<(Reader, HashRanges)>>>,
    /// Those that no lane has taken yet, each with the position of its reader.
    queue: Mutex<std::vec::IntoIter<(usize, Piece)>>,
}

impl Pieces {
    pub fn new(readers: Vec<(Reader, HashRanges)>, time: Time) -> Arc<Self> {
        let mut queue = Vec::new();
        for (position, (reader, key_hashes)) in readers.iter().enumerate() {
            queue.extend(reader.pieces(key_hashes).into_iter().map(|piece| (position, piece)));
        }
        Arc::new(Self { time, readers: Mutex::new(Arc::new(readers)), queue: Mutex::new(queue.into_iter()) })
    }

    fn take(&self, columns: &[usize]) -> Option<(Piece, PieceRows)> {
        let (position, piece) = self.queue.lock().next()?;
        let readers = self.readers.lock().clone();
        Some((piece, readers[position].0.rows_of(piece, self.time, columns)))
    }

    /// Reads the rest from `later`, if they have the same rows in the same pieces. Says whether they do.
    fn renew(&self, later: Vec<(Reader, HashRanges)>) -> bool {
        let earlier = self.readers.lock().clone();
        let placement =
            |(reader, key_hashes): &(Reader, HashRanges)| (key_hashes.clone(), reader.hot_keys(self.time, self.time));
        let are_alike = check_history(&later, self.time).is_ok()
            && later.iter().all(|(reader, _)| reader.failure().is_none())
            && later.iter().map(placement).eq(earlier.iter().map(placement));
        if are_alike {
            *self.readers.lock() = Arc::new(later);
        }
        are_alike
    }
}

struct Rows {
    /// It is made on the thread of the first step.
    lane: Option<Lane>,
    is_done: bool,
    scan: Arc<Scan>,
    pieces: Arc<Pieces>,
    piece: Option<Piece>,
    updates: Box<dyn Iterator<Item = trace::Result<Updates>> + Send>,
    nothing: RecordBatch,
}

impl Rows {
    /// Each call does a bounded amount of work, and so often gives no rows.
    fn step(&mut self) -> Result<Option<(Option<Piece>, RecordBatch)>> {
        let lane = match &mut self.lane {
            _ if self.is_done => return Ok(None),
            Some(lane) => lane,
            None => self.lane.insert(Planning::Statement.run(|| Lane::new(self.scan.clone(), self.pieces.time))?),
        };
        let rows = if let Some(updates) = self.updates.next() {
            lane.apply(&updates.map_err(from_trace)?)?
        } else if let Some((piece, rows)) = self.pieces.take(self.scan.columns()) {
            (self.piece, self.updates) = (Some(piece), lane.open(rows));
            None
        } else {
            self.is_done = true;
            lane.finish()?
        };
        Ok(Some((self.piece, rows.unwrap_or_else(|| self.nothing.clone()))))
    }
}

impl Serving {
    /// What `scan` gives of `pieces`, in parts that can be computed at once.
    pub(super) fn lanes(&self, pieces: &Arc<Pieces>, scan: &Arc<Scan>) -> Vec<Selected> {
        let updates: usize = pieces.readers.lock().iter().map(|(reader, _)| reader.stored_updates(&Read::all())).sum();
        let count = (updates / host::scaled(MIN_UPDATES_A_LANE as u64).max(1) as usize).clamp(1, self.workers.count());
        let start = |_| {
            let mut rows = Rows {
                lane: None,
                is_done: false,
                scan: scan.clone(),
                pieces: pieces.clone(),
                piece: None,
                updates: Box::new(std::iter::empty()),
                nothing: RecordBatch::new_empty(scan.schema()),
            };
            Box::new(std::iter::from_fn(move || rows.step().transpose())) as Selected
        };
        (0..count).map(start).collect()
    }

    /// Keeps the readers of `pieces` recent. It ends with the generation, or once their time has gone, and the last then stay.
    pub(super) async fn keep_renewing(&self, pieces: &Pieces, subject: &Subject) {
        let ranges = |(_, key_hashes): &(Reader, HashRanges)| key_hashes.ranges().to_vec();
        let key_hashes = HashRanges::from_iter(pieces.readers.lock().iter().flat_map(ranges));
        loop {
            tokio::time::sleep(Duration::from_millis(host::scaled(READER_LIFE_MS))).await;
            let Ok(later) = self.readers(subject, &key_hashes, pieces.time).await else { return };
            let generation = self.core.progress.borrow().local_topology.as_ref().map(|it| it.topology.generation);
            if generation != Some(subject.generation) || !pieces.renew(later) {
                return;
            }
        }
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
