//! Answers reads of the key hashes that this node owns.
//!
//! A worker only hands over an immutable picture of its spine. Rows are read and filtered on other threads, a few
//! milliseconds at a time and only as fast as the asker takes them.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use bytes::Bytes;
use dataflow::{HotKeys, Piece, Reader};
use futures::{Stream, StreamExt};
use repr::{ArrangementId, HashRanges, Time};
use sql::budget::{Budget, Kept, refusable};
use sql::{Error, Result, Scan};
use tokio::sync::mpsc;
use tokio::time::timeout;
use trace::{Unreadable, Updates};

use super::Serving;
use super::lanes::Pieces;
use super::protocol::{
    FETCH, Fetch, Packed, Pass, Place, Places, RELAY, Rows, Span, Spines, Subject, Want, homes, hot_keys, row_hash,
};
use super::snapshots::SharedRows;
use super::stalls::pieces;
use super::ticks;
use crate::core::{LocalTopology, blocking};
use crate::errors::{OUT_OF_RANGE, dropped, failed_meanwhile, from_trace, restore_unfinished, too_old, unavailable};
use crate::memory::spill::Loan;
use crate::memory::{LONGEST_WAIT, Mark, WAIT_STEP};
use crate::write::saved;

/// How long an asker goes without a word.
pub(super) const SILENCE: Duration = Duration::from_secs(1);
const STEP_TIME: Duration = Duration::from_millis(5);
pub const STEP_BYTES: usize = 512 << 10;
/// An ordinary step's rows may wait for memory uncharged. Larger ones come of long values, and a crowd would fill the node.
const MAX_UNCHARGED_BYTES: usize = 2 * STEP_BYTES;
/// On its way to a client a row is read, unpacked, sent and printed, and the next one follows it.
const COPIES_OF_A_ROW: usize = 16;
/// A step that takes longer has a slow expression. Its budget has it take turns with others like it, and not with lookups.
const SLOW_STEP_TIME: Duration = Duration::from_millis(15);
/// A scan that is longer than this takes too long to decode on a thread that serves the network.
const SHORT_SCAN_BYTES: usize = 1 << 10;
/// Each key of a lookup may be a piece, so one with more than this is read by pieces only if it is asked for in order.
const MAX_COUNTED_KEYS: usize = 64;
const MAX_PRODUCERS_A_MESSAGE: usize = 1_000;

pub fn serve(serving: &Arc<Serving>) {
    let (fetching, relaying) = (serving.clone(), serving.clone());
    serving.network.serve_stream(FETCH, move |_, fetch| fetching.clone().answer_fetch(fetch));
    serving.network.serve_stream(RELAY, move |_, fetch| relaying.clone().relay_fetch(fetch));
}

impl Serving {
    /// This node's local topology, once it has come as far as the asker.
    pub(super) async fn caught_up_with(&self, subject: &Subject) -> Result<LocalTopology> {
        let caught_up = self.core.until(|progress| {
            let knows_catalog = progress.catalog_version >= subject.catalog_version;
            progress
                .local_topology
                .as_ref()
                .is_none_or(|local_topology| local_topology.topology.generation >= subject.generation && knows_catalog)
        });
        caught_up.await.local_topology.ok_or_else(|| unavailable("the node that was asked is not a member"))
    }

    /// Each worker's part of `wanted`, once it is complete through `through`.
    pub(super) async fn readers(
        &self,
        subject: &Subject,
        wanted: &HashRanges,
        through: Time,
    ) -> Result<Vec<(Reader, HashRanges)>> {
        let moved = || unavailable("the shard has moved");
        let local_topology = self.caught_up_with(subject).await?;
        let mut key_hashes = BTreeMap::<usize, HashRanges>::new();
        for shard in wanted.ranges().iter().flat_map(|range| local_topology.topology.shards_in(*range)) {
            if shard.owner.node != local_topology.me {
                return Err(moved());
            }
            key_hashes.entry(shard.owner.worker as usize).or_default().insert(shard.range);
        }
        let reader = |(worker, owned): (usize, HashRanges)| {
            let reader = self.workers.reader(worker, local_topology.topology.generation, subject.arrangement, through);
            async move { Ok((reader.await.ok_or_else(moved)?, owned.intersection(wanted))) }
        };
        let gone = self.core.until(|progress| {
            ![saved::TABLE, ticks::TABLE].contains(&subject.arrangement)
                && progress.catalog.plan().arrangement(subject.arrangement).is_none()
        });
        tokio::select! {
            readers = futures::future::try_join_all(key_hashes.into_iter().map(reader)) => readers,
            _ = gone => Err(dropped(&subject.name)),
        }
    }

    /// The same for a fetch. A row can't be cut, and statements get little of a node that is full of rows. So those make way
    /// for a scan of huge ones, for as long as its loan lives.
    async fn readers_with_room(
        &self,
        subject: &Subject,
        wanted: &HashRanges,
        through: Time,
        want: &Want,
    ) -> Result<(Vec<(Reader, HashRanges)>, Option<Loan>)> {
        let readers = self.readers(subject, wanted, through).await?;
        let Want::Scan(scan, ..) = want else { return Ok((readers, None)) };
        let row_bytes = readers.iter().map(|(reader, _)| reader.widest_row_bytes()).max().unwrap_or(0);
        if row_bytes <= MAX_UNCHARGED_BYTES {
            return Ok((readers, None));
        }
        let (budget, _stop) = Budget::until_dropped();
        if self.decode(scan.clone(), &budget).await?.keys().is_some() {
            return Ok((readers, None));
        }
        match self.workers.spill.lend((COPIES_OF_A_ROW * row_bytes) as u64) {
            Some(loan) if loan.is_outstanding() => {
                // They would keep in memory all the rows that go to disk.
                drop(readers);
                loan.wait(|| self.workers.tell_all(|_| {})).await;
                Ok((self.readers(subject, wanted, through).await?, Some(loan)))
            }
            loan => Ok((readers, loan)),
        }
    }

    fn answer_fetch(self: Arc<Self>, fetch: Fetch) -> impl Stream<Item = Result<Option<Rows>>> {
        let Fetch { subject, key_hashes, span, ticks, want } = fetch;
        let answer = async_stream::try_stream! {
            let (readers, loan) = {
                let mut readers = pin!(self.readers_with_room(&subject, &key_hashes, span.through, &want));
                loop {
                    match timeout(SILENCE, &mut readers).await {
                        Ok(readers) => break readers?,
                        Err(_) => yield None,
                    }
                }
            };
            if let Some(why) = readers.iter().find_map(|(reader, _)| reader.failure()) {
                Err(Error::from_error_row(&subject.name, why))?;
            }
            if !matches!(want, Want::Complete) {
                check_history(&readers, span.oldest())?;
            }
            let readers = if ticks.is_empty() { readers } else { at_ticks(readers, span.oldest(), &ticks)? };
            match want {
                Want::Complete => {}
                Want::NoErrors => {
                    if readers.iter().any(|(reader, _)| reader.has_had_errors()) {
                        let name = subject.name.clone();
                        read_chunks(move || check_errors(&readers, &name, span.through)).await?;
                    }
                }
                Want::NeverErrors => {
                    if readers.iter().any(|(reader, _)| reader.has_had_errors()) {
                        let name = subject.name.clone();
                        read_chunks(move || check_past_errors(&readers, &name, span)).await?;
                    }
                }
                Want::FailingRow => {
                    let find = move || Ok(readers.iter().find_map(|(reader, _)| reader.failing_row_at(span.through)));
                    yield Some(Rows::FailingRow(read_chunks(find).await?));
                }
                Want::Saved(producer) => {
                    for (reader, _) in &readers {
                        let read = || saved::read(reader, &producer, span.through).map_err(from_trace);
                        yield Some(Rows::Saved(unless_unreadable(read)?));
                    }
                }
                Want::LastNumbers => {
                    for (reader, key_hashes) in readers {
                        let read = move || {
                            let records = saved::summarize(&reader, span.through).map_err(from_trace)?.into_iter();
                            let owned = records.filter(|(producer, _)| key_hashes.contains(saved::key_hash(producer)));
                            let number = |(producer, record): (String, saved::Summary)| match record.is_being_restored {
                                true => Err(restore_unfinished(&producer)),
                                false => Ok((producer, record.last_seq)),
                            };
                            owned.map(number).collect::<Result<Vec<_>>>()
                        };
                        for some in read_chunks(read).await?.chunks(MAX_PRODUCERS_A_MESSAGE) {
                            yield Some(Rows::LastNumbers(some.to_vec()));
                        }
                    }
                }
                Want::Tick => {
                    for (reader, _) in &readers {
                        let read = || ticks::read(reader, span.through).map_err(from_trace);
                        yield Some(Rows::Tick(unless_unreadable(read)?));
                    }
                }
                Want::Ticks => {
                    for (reader, _) in readers {
                        let read = move || ticks::read_between(&reader, span.oldest(), span.through).map_err(from_trace);
                        for some in read_chunks(read).await?.chunks(STEP_BYTES / size_of::<Time>()) {
                            yield Some(Rows::Ticks(some.to_vec()));
                        }
                    }
                }
                Want::Scan(scan, expected, pass, spines) => {
                    let (budget, _stop) = Budget::until_dropped();
                    let mut scan = self.decode(scan, &budget).await?;
                    if let Some(hot) = other_hot_keys(&readers, span, &scan, &expected)? {
                        yield Some(Rows::HotKeys(hot));
                        return;
                    }
                    let has_few_keys = scan.keys().and_then(<[_]>::first).is_none_or(|key| key.len() <= MAX_COUNTED_KEYS);
                    let can_count = (has_few_keys || spines != Spines::Both) && scan.selects_the_same_rows();
                    let mut way = if can_count { Way::Counted(spines) } else { Way::Uncounted };
                    // A lookup gives the rows of hot keys in another order than a scan, so neither could go on from the other.
                    if span.after.is_none() && pass == Pass::Own && (expected.is_empty() || !can_count) {
                        let mut narrowing = pin!(self.by_key_order(scan, span, &readers, &budget));
                        scan = loop {
                            match timeout(SILENCE, &mut narrowing).await {
                                Ok(narrowed) => break narrowed?,
                                Err(_) => yield None,
                            }
                        };
                    }
                    let scan = Arc::new(scan);
                    if pass == Pass::Shared && !way.is_in_order() && span.after.is_none() && scan.keys().is_none() && expected.is_empty() {
                        let mut sharing = pin!(self.share_a_pass(scan.clone(), span.through, key_hashes.clone(), readers.clone()));
                        way = loop {
                            match timeout(SILENCE, &mut sharing).await {
                                Ok(rows) => break rows.map_or(way, Way::Shared),
                                Err(_) => yield None,
                            }
                        };
                    }
                    for await rows in self.clone().stream_scan(subject.clone(), scan, span, readers, way, Means { budget, loan }) {
                        yield rows?;
                    }
                }
            }
        };
        answer.boxed()
    }
}

/// See [`Reader::at_ticks`].
pub(super) fn at_ticks(
    readers: Vec<(Reader, HashRanges)>,
    after: Time,
    ticks: &[Time],
) -> Result<Vec<(Reader, HashRanges)>> {
    if ticks.first() <= Some(&after) || !ticks.is_sorted() || readers.iter().any(|(it, _)| !it.follows_the_clock) {
        return Err(Error::internal("these are not the ticks of a view of the clock"));
    }
    Ok(readers.into_iter().map(|(reader, key_hashes)| (reader.at_ticks(after, ticks), key_hashes)).collect())
}

/// The hot ones among the keys of `scan`, if some reader's are not those that the asker has `expected`.
fn other_hot_keys(
    readers: &[(Reader, HashRanges)],
    span: Span,
    scan: &Scan,
    expected: &HotKeys,
) -> Result<Option<HotKeys>> {
    // That spares hashing the keys of a lookup.
    if expected.is_empty() && hot_keys(readers, span, &HashRanges::all()).all(|hot| hot.is_empty()) {
        return Ok(None);
    }
    let Some((first, _)) = readers.first() else { return Ok(None) };
    let homes = homes(first.schema(), scan)?;
    Ok(hot_keys(readers, span, &homes).find(|hot| hot != expected))
}

pub(super) fn check_history(readers: &[(Reader, HashRanges)], oldest: Time) -> Result<()> {
    let since = readers.iter().map(|(reader, _)| reader.since).max().unwrap_or(Time::MIN);
    if oldest < since { Err(too_old(oldest, since)) } else { Ok(()) }
}

pub(super) fn check_errors(readers: &[(Reader, HashRanges)], view: &str, time: Time) -> Result<()> {
    let error = readers.iter().find_map(|(reader, _)| reader.error_at(time));
    error.map_or(Ok(()), |text| Err(Error::from_error_row(view, &text)))
}

fn check_past_errors(readers: &[(Reader, HashRanges)], view: &str, span: Span) -> Result<()> {
    check_errors(readers, view, span.through)?;
    let error = readers.iter().find_map(|(reader, _)| reader.error_between(span.oldest(), span.through));
    error.map_or(Ok(()), |text| Err(failed_meanwhile(span.oldest(), &Error::from_error_row(view, &text))))
}

/// What a scan may use until it has given its last row.
struct Means {
    budget: Budget,
    loan: Option<Loan>,
}

/// How a scan is answered.
enum Way {
    Shared(SharedRows),
    Counted(Spines),
    Uncounted,
}

impl Way {
    fn is_in_order(&self) -> bool {
        matches!(self, Self::Counted(Spines::Home | Spines::Spread))
    }
}

/// Rows, each batch with its piece if they are read by pieces.
pub(super) type Selected = Box<dyn Iterator<Item = Result<(Option<Piece>, RecordBatch)>> + Send>;
pub(super) type Cursor = Box<dyn Iterator<Item = trace::Result<Updates>> + Send>;

/// The updates that `scan` may select, in the columns that it needs.
pub(super) fn cursor(readers: &[(Reader, HashRanges)], scan: &Scan, span: Span) -> Result<Cursor> {
    let of_reader =
        |(reader, key_hashes): &(Reader, HashRanges)| read(reader, key_hashes.clone(), scan.keys(), scan, span);
    Ok(Box::new(readers.iter().map(of_reader).collect::<Result<Vec<_>>>()?.into_iter().flatten()))
}

/// One reader's part of that, under some of the scan's `keys`.
pub(super) fn read(
    reader: &Reader,
    key_hashes: HashRanges,
    keys: Option<&[ArrayRef]>,
    scan: &Scan,
    span: Span,
) -> Result<Cursor> {
    let read = span.read(scan).within(key_hashes).project(scan.columns());
    Ok(match keys {
        Some(keys) => Box::new(reader.probe(keys, keys.first().map_or(1, |key| key.len()), read).map_err(from_trace)?),
        None => Box::new(reader.read(read)),
    })
}

/// The same updates of some `spines`, as pieces in the order of their key hashes.
fn cursors_by_piece(
    readers: &[(Reader, HashRanges)],
    scan: &Scan,
    span: Span,
    spines: Spines,
) -> Result<Vec<(Option<Piece>, Cursor)>> {
    let mut cursors = BTreeMap::new();
    for (reader, key_hashes) in readers {
        // Each piece gets only its own keys, or the work would be their number times that of the pieces.
        let keys = scan.keys().filter(|keys| keys.first().is_some_and(|key| key.len() > MAX_COUNTED_KEYS));
        let hashes =
            keys.map(|keys| reader.schema().key_hashes(keys, keys[0].len())).transpose().map_err(from_trace)?;
        let mut by_hash = Vec::from_iter(hashes.into_iter().flatten().zip(0..));
        by_hash.sort_unstable();
        let spread_keys = reader.spread_keys();
        let hot = Vec::from_iter(by_hash.iter().copied().filter(|(hash, _)| spread_keys.contains(*hash)));
        let pieces = key_hashes.ranges().iter().flat_map(|range| reader.by_spine(*range));
        for (piece, reader) in pieces.filter(|(piece, _)| spines.include(Spines::of(*piece))) {
            let own = match piece {
                Piece::Home(range) => {
                    let first = by_hash.partition_point(|(hash, _)| *hash < range.first);
                    &by_hash[first..by_hash.partition_point(|(hash, _)| *hash <= range.last)]
                }
                Piece::Spread(_) => &hot[..],
            };
            let positions = || UInt32Array::from_iter_values(own.iter().map(|(_, position)| *position));
            let own = keys.map(|keys| take_arrays(keys, &positions(), None)).transpose()?;
            cursors
                .insert(Some(piece), read(&reader, piece.range().into(), own.as_deref().or(scan.keys()), scan, span)?);
        }
    }
    Ok(cursors.into_iter().collect())
}

/// Runs `work`. If it meets a chunk that is lost, the shard is about to get another owner.
pub(crate) fn unless_unreadable<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(outcome) => outcome,
        Err(cause) if cause.is::<Unreadable>() => Err(unavailable("a node has found damage on its disk")),
        Err(cause) => resume_unwind(cause),
    }
}

/// The same, on another thread.
pub(super) async fn read_chunks<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    blocking(|| unless_unreadable(work)).await
}

impl Serving {
    async fn decode(&self, scan: Bytes, budget: &Budget) -> Result<Scan> {
        let catalog = self.core.progress.borrow().catalog.clone();
        if scan.len() <= SHORT_SCAN_BYTES {
            return Scan::decode(&catalog, &scan);
        }
        let budget = budget.clone();
        self.in_turn(move || budget.run(|| Scan::decode(&catalog, &scan))).await
    }

    /// Runs a step of a scan on another thread, when few enough others are running.
    pub(super) async fn in_turn<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let turn = self.scanning.acquire().await;
        let mut step = pin!(read_chunks(step));
        if let Ok(outcome) = timeout(SLOW_STEP_TIME, &mut step).await {
            return outcome;
        }
        drop(turn);
        step.await
    }

    /// A scan's rows, from `readers` unless a pass has been `shared`. The cursor keeps chunks alive that merges have replaced, so an asker that stalls loses it.
    fn stream_scan(
        self: Arc<Self>,
        subject: Subject,
        scan: Arc<Scan>,
        span: Span,
        mut readers: Vec<(Reader, HashRanges)>,
        way: Way,
        Means { budget, loan }: Means,
    ) -> impl Stream<Item = Result<Option<Rows>>> {
        // Lanes read only what has taken effect.
        let suits_lanes = span.after.is_none() && !span.sees_staged && scan.condenses() && !way.is_in_order();
        let lanes = if suits_lanes { self.workers.count() } else { 1 };
        let is_counted = matches!(way, Way::Counted(_));
        let (sender, mut steps) = mpsc::channel(lanes);
        let produce = tokio::spawn(async move {
            let _loan = loan;
            let is_shared_out = !matches!(way, Way::Shared(_)) && suits_lanes;
            let shared_out = is_shared_out.then(|| Pieces::new(std::mem::take(&mut readers), span.through));
            let lanes: Vec<Selected> = match (way, &shared_out) {
                (Way::Shared(SharedRows { rows, memory }), _) => {
                    let rows = rows.into_iter().flat_map(pieces).map(|rows| Ok((None, rows?)));
                    vec![Box::new(rows.inspect(move |_| _ = &memory))]
                }
                (_, Some(pieces)) => self.lanes(pieces, &scan),
                (way, None) => {
                    let cursors = unless_unreadable(|| match way {
                        Way::Counted(spines) => cursors_by_piece(&readers, &scan, span, spines),
                        _ => Ok(vec![(None, cursor(&readers, &scan, span)?)]),
                    })?;
                    let updates = cursors.into_iter().flat_map(|(piece, cursor)| cursor.map(move |it| (piece, it)));
                    let scan = scan.clone();
                    vec![Box::new(updates.map(move |(piece, it)| Ok((piece, scan.apply(&it.map_err(from_trace)?)?))))]
                }
            };
            drop(readers);
            let run = |cursor| self.send_steps(cursor, &scan, span, is_shared_out, &budget, &sender);
            let mut sent = pin!(futures::future::try_join_all(lanes.into_iter().map(run)));
            if let Some(pieces) = &shared_out {
                tokio::select! {
                    biased;
                    outcome = &mut sent => return outcome.map(drop),
                    () = self.keep_renewing(pieces, &subject) => {}
                }
            }
            sent.await.map(drop)
        });
        async_stream::try_stream! {
            while let Some(rows) = timeout(SILENCE, steps.recv()).await.unwrap_or(Some(None)) {
                yield rows.map(|(rows, places)| if is_counted { Rows::Counted(rows, places) } else { Rows::Scanned(rows) });
            }
            if span.after.is_some() {
                host::reach(host::Moment::AmidChanges).await;
            }
            produce.await.map_err(Error::internal)??;
        }
    }

    async fn send_steps(
        &self,
        cursor: Selected,
        scan: &Scan,
        span: Span,
        gives_way: bool,
        budget: &Budget,
        sender: &mpsc::Sender<Option<(Packed, Places)>>,
    ) -> Result<()> {
        let mut remaining = Some(cursor);
        let mut memory = Kept::in_transit();
        while let Some(mut cursor) = remaining {
            let place = self.wait_for_asker(sender, scan.arrangement(), span.through).await?;
            if scan.keys().is_none() {
                if self.workers.spill.is_over_budget() {
                    self.workers.tell_all(|_| {});
                }
                self.memory.wait_for(STEP_BYTES, Mark::Full, "this read").await?;
            }
            let budget = budget.clone();
            let step = move || {
                let stepped = if span.is_for_rollback() { step(&mut cursor) } else { budget.run(|| step(&mut cursor)) };
                stepped.map(|(rows, more)| (rows, more.then_some(cursor)))
            };
            let rows;
            (rows, remaining) = self.in_turn(step).await?;
            let bytes = rows.as_ref().filter(|_| !span.is_for_rollback()).map_or(0, |(rows, _)| rows.size_bytes());
            if bytes > MAX_UNCHARGED_BYTES {
                memory.resize(bytes)?;
            }
            // One step waits here while the last is on its way.
            keep(&mut memory, 2 * bytes).await?;
            place.send(rows);
            if gives_way && remaining.is_some() {
                self.give_way_to_ticks().await;
            }
        }
        Ok(())
    }

    /// Waits until the asker has taken the last step's rows, unless it seems to have stalled.
    async fn wait_for_asker<'a, T>(
        &self,
        sender: &'a mpsc::Sender<T>,
        arrangement: ArrangementId,
        time: Time,
    ) -> Result<mpsc::Permit<'a, T>> {
        let stalled = Instant::now();
        while self.may_yet_be_read(arrangement, time, stalled.elapsed()) && !sender.is_closed() {
            if let Ok(Ok(key_hash)) = timeout(SILENCE, sender.reserve()).await {
                return Ok(key_hash);
            }
        }
        Err(Error::new(OUT_OF_RANGE, "the answer was not read for a long while, so the rest of it was let go"))
    }
}

/// Many readers may come at once, as after a failure. Those that there is no memory for wait a while for the others.
pub(super) async fn keep(memory: &mut Kept, bytes: usize) -> Result<()> {
    let deadline = Instant::now() + LONGEST_WAIT;
    loop {
        match memory.resize(bytes) {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(WAIT_STEP).await,
            outcome => return outcome,
        }
    }
}

/// The next few rows, and whether there may be more.
fn step(cursor: &mut Selected) -> Result<(Option<(Packed, Places)>, bool)> {
    // Each piece's number of rows, and the position of its last batch.
    let mut ends = BTreeMap::<Piece, (u64, usize)>::new();
    let (started, mut selected, mut bytes) = (Instant::now(), Vec::new(), 0);
    let more = loop {
        let Some((piece, rows)) = cursor.next().transpose()? else { break false };
        if rows.num_rows() > 0 {
            bytes += rows.get_array_memory_size();
            if let Some(end) = piece.map(|piece| ends.entry(piece).or_default()) {
                *end = (end.0 + rows.num_rows() as u64, selected.len());
            }
            selected.push(rows);
        }
        if bytes >= STEP_BYTES || started.elapsed() >= STEP_TIME {
            break true;
        }
    };
    let rows = (!selected.is_empty()).then(|| refusable(|| Packed::of(&selected))).transpose()?;
    let place = |(piece, (rows, last)): (Piece, (u64, usize))| {
        Ok((piece, Place { rows, last_row: row_hash(&selected[last], selected[last].num_rows() - 1)? }))
    };
    let places = refusable(|| ends.into_iter().map(place).collect::<Result<_>>())?;
    Ok((rows.map(|rows| (rows, places)), more))
}
