//! Lets the snapshots of subscribers that start together share their passes through an arrangement.
//!
//! A subscriber to some values of a column that is not the key needs a whole pass for a few rows. An owner runs one such pass at a
//! time for an arrangement, and the next serves all who came meanwhile. They may want different times. The pass then reads the history
//! between those, and each adds up its own part.
//!
//! Sharing only spares work. Whoever it fails, for whatever reason, scans by itself.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use dataflow::Reader;
use parking_lot::Mutex;
use repr::{ArrangementId, HashRanges, Time};
use sql::budget::Kept;
use sql::{Result, Scan};
use tokio::sync::oneshot;
use trace::Read;

use super::Serving;
use super::consolidate::Tally;
use super::owner::{STEP_BYTES, check_history, read_chunks};
use super::selection::{Selection, select_for_all};
use super::sieve::{Needles, Sieve};
use crate::memory::Mark;

/// What one pass selects may take one part in this many of the node's memory.
const PASS_SHARE: u64 = 32;
/// Others wait for a scan's expressions no longer than this.
const MAX_SCAN_TIME: Duration = Duration::from_millis(250);

/// For each part of an arrangement through which a pass is under way, those who wait for the next.
#[derive(Default)]
pub struct SharedPasses(Mutex<HashMap<(ArrangementId, HashRanges), Vec<Sharer>>>);

struct Sharer {
    scan: Arc<Scan>,
    needles: Needles,
    time: Time,
    readers: Vec<(Reader, HashRanges)>,
    reply: oneshot::Sender<SharedRows>,
}

/// A scan's rows, each once.
pub struct SharedRows {
    pub rows: Vec<RecordBatch>,
    pub memory: Kept,
}

impl Serving {
    /// The rows of `scan` at `time`, unless it must scan by itself. `readers` have them for `key_hashes`, and no hot keys.
    pub(super) async fn share_a_pass(
        self: &Arc<Self>,
        scan: Arc<Scan>,
        time: Time,
        key_hashes: HashRanges,
        readers: Vec<(Reader, HashRanges)>,
    ) -> Option<SharedRows> {
        let sifted = scan.clone();
        let needles = read_chunks(move || Ok(Needles::of(&sifted))).await.ok()??;
        let part = (scan.arrangement(), key_hashes);
        let run_passes = || {
            tokio::spawn(self.clone().run_passes(part.clone()));
            Vec::new()
        };
        let (reply, rows) = oneshot::channel();
        let sharer = Sharer { scan, needles, time, readers, reply };
        self.shared_passes.0.lock().entry(part.clone()).or_insert_with(run_passes).push(sharer);
        rows.await.ok()
    }

    /// Until nobody waits for one.
    async fn run_passes(self: Arc<Self>, part: (ArrangementId, HashRanges)) {
        loop {
            let sharers = {
                let mut passes = self.shared_passes.0.lock();
                let mut sharers = passes.insert(part.clone(), Vec::new()).unwrap_or_default();
                sharers.retain(|sharer| !sharer.reply.is_closed());
                if sharers.is_empty() {
                    passes.remove(&part);
                    return;
                }
                sharers
            };
            let spare_bytes = self.memory.bytes_at(Mark::Deletes).saturating_sub(self.memory.used_bytes());
            let room_bytes = spare_bytes.min(self.memory.limit_bytes() / PASS_SHARE) as usize;
            // In a task of its own, so that even a panic leaves nobody waiting.
            _ = tokio::spawn(read_chunks(move || pass(sharers, room_bytes))).await;
        }
    }
}

fn pass(sharers: Vec<Sharer>, room_bytes: usize) -> Result<()> {
    let latest = sharers.iter().max_by_key(|sharer| sharer.time).expect("a pass is for someone");
    let last = latest.time;
    let readers = latest.readers.clone();
    let can_share = |sharer: &Sharer| {
        check_history(&readers, sharer.time).is_ok()
            && readers.iter().all(|(reader, _)| reader.hot_keys(sharer.time, last).is_empty())
    };
    let room_bytes = Cell::new(room_bytes);
    let mut all_needles = Vec::new();
    let mut selections = Vec::new();
    let mut replies = Vec::new();
    for (number, Sharer { scan, needles, time, reply, .. }) in (0..).zip(sharers.into_iter().filter(can_share)) {
        all_needles.push((number, needles));
        selections.push(Selection::new(scan, time, MAX_SCAN_TIME, &room_bytes));
        replies.push((time, reply));
    }
    let Some(first) = replies.iter().map(|(time, _)| *time).min() else { return Ok(()) };
    let mut sieve = Sieve::default();
    sieve.extend(all_needles);
    select_for_all(&readers, Read::history(first, last), &sieve, &mut selections)?;

    for (selection, (time, reply)) in selections.into_iter().zip(replies) {
        let scan = selection.scan.clone();
        let Some((mut rows, size_bytes)) = selection.into_rows() else { continue };
        // Nobody could go on in the middle of these rows, so they must be few enough for the asker to await them all.
        if size_bytes > STEP_BYTES {
            continue;
        }
        if time > first {
            rows = Tally::of(scan.schema(), &rows)?.into_rows().collect::<Result<_>>()?;
        }
        _ = reply.send(SharedRows { rows, memory: Kept::of(size_bytes)? });
    }
    Ok(())
}
