//! Answers a poll: the changes of this node's key hashes, for many subscribers at once.
//!
//! Each ask has an answer of its own, so one that fails, or has too many rows, costs the others nothing.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::ArrayRef;
use bytes::Bytes;
use dataflow::Reader;
use parking_lot::Mutex;
use repr::{HashRange, HashRanges, Time};
use sql::budget::{self, Budget};
use sql::{Catalog, Error, Result, Scan, SqlState};
use tokio::time::timeout;
use trace::Updates;

use super::Serving;
use super::bundle::{Changed, Polled};
use super::owner::{SILENCE, check_errors, check_history, cursor};
use super::protocol::{Ask, POLL_BYTES, Span, Subject};
use super::relay::Answers;
use super::sieve::{Needle, Sieve};
use crate::errors::{failed_meanwhile, from_trace};

/// On a small node an answer to a poll is smaller, so that this many would fit.
const POLLS_IN_MEMORY: u64 = 128;
/// Decoded scans may take one part in this many of the node's memory.
const SCANS_SHARE: u64 = 16;
/// A scan that takes longer in one poll is sent to fetch its changes by itself, where only its own subscriber waits.
const MAX_SCAN_TIME: Duration = Duration::from_millis(50);

/// Subscribers' scans, decoded, since each asks for the same one every tick. They last as long as their catalog. A
/// query's scan is not kept: most have keys of their own, and would only pile up.
#[derive(Clone, Default)]
pub struct Scans(Arc<Mutex<Decoded>>);

#[derive(Default)]
struct Decoded {
    catalog_version: u64,
    by_request: HashMap<Bytes, Arc<Scan>>,
    size_bytes: usize,
}

impl Scans {
    /// They are all forgotten when they have come to `max_bytes`.
    fn decode(&self, catalog: &Catalog, catalog_version: u64, request: &Bytes, max_bytes: usize) -> Result<Arc<Scan>> {
        let mut known = self.0.lock();
        if known.catalog_version != catalog_version || known.size_bytes > max_bytes {
            *known = Decoded { catalog_version, ..Decoded::default() };
        }
        if let Some(scan) = known.by_request.get(request) {
            return Ok(scan.clone());
        }
        drop(known);
        let (scan, size_bytes) = budget::measured(|| Budget::default().run(|| Scan::decode(catalog, request)));
        let scan = Arc::new(scan?);
        let mut known = self.0.lock();
        if known.catalog_version == catalog_version {
            known.by_request.insert(Bytes::copy_from_slice(request), scan.clone());
            known.size_bytes += request.len() + size_bytes;
        }
        Ok(scan)
    }
}

impl Serving {
    /// Answers a poll from `owned`, which are all of this node's key hashes.
    pub(super) async fn changes_here(
        &self,
        subject: Subject,
        owned: HashRanges,
        through: Time,
        asks: Vec<Ask>,
    ) -> Answers {
        let errors = HashRange::new(dataflow::error_key_hash(), dataflow::error_key_hash());
        let wanted =
            HashRanges::from_iter(asks.iter().flat_map(|ask| ask.key_hashes.ranges()).copied().chain([errors]));
        let wanted = wanted.intersection(&owned);
        let Ok(readers) = timeout(SILENCE, self.readers(&subject, &wanted, through)).await else { return Ok(None) };
        let readers = readers?;
        let (catalog, version) = {
            let progress = self.core.progress.borrow();
            (progress.catalog.clone(), progress.catalog_version)
        };
        let known = self.scans.clone();
        let scans_bytes = (self.memory.limit_bytes() / SCANS_SHARE) as usize;
        let room_bytes = POLL_BYTES.min((self.memory.limit_bytes() / POLLS_IN_MEMORY) as usize);
        super::owner::read_chunks(move || {
            // Views with one definition share an arrangement, and so a poll. One of them may have been dropped.
            let decode = |ask: Ask| Ok((known.decode(&catalog, version, &ask.scan, scans_bytes)?, ask));
            let decoded = Vec::from_iter(asks.into_iter().map(decode));
            check_errors(&readers, &subject.name, through)?;
            check_history(&readers, through)?;
            let scans = Vec::from_iter(decoded.iter().flatten().cloned());
            let mut answers = changes_for_all(&readers, &scans, through, room_bytes)?.into_iter();
            let answer = |scan: Result<_>| scan.map_or_else(|error| Some(Polled::Failed(error)), |_| answers.next());
            Ok(decoded.into_iter().map(answer).collect())
        })
        .await
    }
}

/// The arrangement's column `wanted`, from `updates` that hold its `columns`.
fn column_of(updates: &Updates, columns: &[usize], wanted: usize) -> ArrayRef {
    updates.columns[columns.partition_point(|column| *column < wanted)].clone()
}

/// One scan's part of an answer to a poll, as it grows.
struct Selection<'a> {
    scan: &'a Scan,
    after: Time,
    /// Its rows, until it fails or has too many.
    rows: Result<Changed, Polled>,
    time_left: Duration,
    /// What is left for all the poll's scans.
    room_bytes: &'a Cell<usize>,
}

impl Selection<'_> {
    /// Adds what the scan selects of `updates`, which hold the arrangement's `columns`.
    fn add(&mut self, updates: &Updates, columns: &[usize]) {
        let Ok(selected) = &mut self.rows else { return };
        let column = |wanted: &usize| column_of(updates, columns, *wanted);
        let inputs = self.scan.columns().iter().map(column).collect();
        let inputs = Updates::new(inputs, updates.times.clone(), updates.diffs.clone());
        let began = Instant::now();
        let rows = Budget::default().for_at_most(self.time_left).run(|| self.scan.apply(&inputs));
        self.time_left = self.time_left.saturating_sub(began.elapsed());
        match rows {
            _ if self.time_left.is_zero() => self.rows = Err(Polled::Many),
            Err(error) if error.sqlstate == SqlState::QUERY_CANCELED => self.rows = Err(Polled::Many),
            Ok(rows) if rows.num_rows() == 0 => {}
            Ok(rows) if rows.get_array_memory_size() > self.room_bytes.get() => self.rows = Err(Polled::Many),
            Ok(rows) => {
                self.room_bytes.update(|room| room - rows.get_array_memory_size());
                selected.size_bytes += rows.get_array_memory_size();
                selected.rows.push(rows);
            }
            Err(error) => self.rows = Err(Polled::Failed(error)),
        }
    }
}

/// A poll goes only to the `key_hashes` that it names, and its answers are not added up across owners.
fn can_poll(readers: &[(Reader, HashRanges)], scan: &Scan, key_hashes: &HashRanges, span: Span) -> Result<(), Polled> {
    check_history(readers, span.oldest()).map_err(Polled::Failed)?;
    if scan.has_times()
        && let Some(text) = readers.iter().find_map(|(reader, _)| reader.error_between(span.oldest(), span.through))
    {
        let failure = Error::from_error_row(&scan.relation().name, &text);
        return Err(Polled::Failed(failed_meanwhile(span.oldest(), &failure)));
    }
    let Some((reader, _)) = readers.first() else { return Ok(()) };
    match span.hot_keys(reader, scan).map_err(Polled::Failed)? {
        hot if !hot.is_empty() && !key_hashes.covers(HashRange::ALL) => Err(Polled::Spread),
        hot if hot.moves_in(span.oldest(), span.through) => Err(Polled::Many),
        _ => Ok(()),
    }
}

/// Answers each scan, decoding the changes once for all that stand at the same time.
fn changes_for_all(
    readers: &[(Reader, HashRanges)],
    scans: &[(Arc<Scan>, Ask)],
    through: Time,
    room_bytes: usize,
) -> Result<Vec<Polled>> {
    let room_bytes = Cell::new(room_bytes);
    let mut selections = Vec::from_iter(scans.iter().map(|(scan, Ask { after, key_hashes, .. })| Selection {
        scan,
        after: *after,
        rows: can_poll(readers, scan, key_hashes, Span::changes(*after, through)).map(|()| Changed::default()),
        time_left: MAX_SCAN_TIME,
        room_bytes: &room_bytes,
    }));
    let mut sharing = BTreeMap::<(Time, bool), Vec<&mut Selection>>::new();
    for selection in selections.iter_mut().filter(|selection| selection.rows.is_ok()) {
        if selection.scan.keys().is_none() {
            sharing.entry((selection.after, selection.scan.has_times())).or_default().push(selection);
            continue;
        }
        let mut cursor = cursor(readers, selection.scan, Span::changes(selection.after, through))?;
        while selection.rows.is_ok()
            && let Some(updates) = cursor.next()
        {
            selection.add(&updates.map_err(from_trace)?, selection.scan.columns());
        }
    }
    for ((after, _), mut group) in sharing {
        let columns = BTreeSet::from_iter(group.iter().flat_map(|selection| selection.scan.columns()).copied());
        let columns = Vec::from_iter(columns);
        let read = Span::changes(after, through).read(group[0].scan).project(columns.clone());
        let mut cursor =
            readers.iter().flat_map(|(reader, key_hashes)| reader.read(read.clone().within(key_hashes.clone())));
        let needles = Vec::from_iter(group.iter().map(|selection| Needle::of(selection.scan)));
        let mut sieve = Sieve::new(needles.iter().flatten().copied());
        while group.iter().any(|selection| selection.rows.is_ok())
            && let Some(updates) = cursor.next()
        {
            let updates = updates.map_err(from_trace)?;
            sieve.sift(|wanted| column_of(&updates, &columns, wanted));
            for (selection, needle) in group.iter_mut().zip(&needles) {
                match needle.and_then(|needle| sieve.rows(needle)) {
                    None => selection.add(&updates, &columns),
                    Some(rows) if rows.is_empty() || selection.rows.is_err() => {}
                    Some(rows) => selection.add(&updates.take(&rows).map_err(from_trace)?, &columns),
                }
            }
        }
    }
    Ok(selections.into_iter().map(|selection| selection.rows.map_or_else(|ended| ended, Polled::Changed)).collect())
}
