//! Gathers one answer from the owners of its key hashes.
//!
//! Each row is delivered exactly once. If an owner fails, [the rest](super::parts) is asked of whoever owns it next. Rows that
//! nobody could go on from, such as summaries, are held until their owner has given them all. If they are too many for that,
//! a lookup asks again for rows in order. Any other answer is [interrupted] with their owner, so a short one never looks complete.
//!
//! A view that is computed again may spread other keys than before, so rows from before and after can't be put together.
//! A read that meets this starts over, unless it has delivered a row.
//!
//! Otherwise what is asked for follows from the committed tables alone, whoever answers. That is why a view of the clock is only
//! ever read at ticks: between them, its changes depend on whether its owner has kept up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use control::Trouble;
use dataflow::HotKeys;
use exchange::{Address, STREAM_CREDIT_BYTES};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use repr::{ArrangementId, Generation, HashRange, HashRanges, Time};
use sql::budget::Kept;
use sql::{Relation, Result, Scan, SignedStream, SqlState};

use super::Serving;
use super::consolidate::Tally;
use super::owner::{STEP_BYTES, keep};
use super::parts::{Attempt, Part};
use super::protocol::{FETCH, Fetch, Pass, RELAY, Rows, Span, Spines, Subject, Want, homes, row_hash};
use super::relay::{Asked, asked_for};
use super::ticks;
use crate::core::LocalTopology;
use crate::deadline;
use crate::errors::{OUT_OF_RANGE, UNAVAILABLE, dropped, unavailable};
use crate::memory::Mark;
use crate::workers::WorkerState;
use crate::write::saved::{self, Saved};

/// An owner speaks every second, even if it has nothing to say.
pub const OWNER_TIMEOUT: Duration = Duration::from_secs(8);
/// While a view is being built, ticks are asked for this often at first, and then ever more rarely.
const FIRST_WAKE_AFTER: Duration = Duration::from_millis(5);
const MAX_WAKE_SPACING: Duration = Duration::from_millis(100);
/// A read that has had no row from an index looks this often at whether the index is built.
const INDEX_CHECK_SPACING: Duration = Duration::from_millis(50);
/// One that is built is worth a wait, since a crowd of scans in its place would only put it further behind.
const MAX_TRAILING_INDEX_WAIT: Duration = Duration::from_secs(3);
/// Ticks don't use every link, so one to an owner that can't be dialled for this long is reported as broken.
pub const MAX_UNREACHABLE: Duration = Duration::from_secs(5);
/// A lookup of more keys than this asks every owner. To route a key costs more than for each to pass it over.
const MAX_ROUTED_KEYS: usize = 1_000;
/// How many owners stream to one reader at a time.
const OWNERS_AT_ONCE: usize = 16;
/// A scan is taken to have at most so many times as much on its way as it has had. That leaves short answers uncharged.
const IN_FLIGHT_BYTES_A_RECEIVED_BYTE: usize = 8;
/// A view's first rows wait this long for the other owners. A query with a `LIMIT` may need no more than those.
const FIRST_ROWS_WAIT: Duration = Duration::from_millis(100);
/// Of one owner's rows that nobody could go on from.
const MAX_HELD_BYTES: usize = 2 * STEP_BYTES;
/// A read asks once to learn the hot keys, and they change only when the view is computed again.
const MAX_FRESH_STARTS: usize = 8;
/// These take some 400 kB of a request, and last from a minute to several hours.
const MAX_TICKS_A_FETCH: u64 = 1 << 16;

/// Owners run ahead of a scan, and what they have sent waits on this node. A crowd of scans would fill it with that.
pub struct InFlight {
    received_bytes: usize,
    largest_step_bytes: usize,
    memory: Kept,
}

impl InFlight {
    pub fn new() -> Self {
        Self { received_bytes: 0, largest_step_bytes: 0, memory: Kept::in_transit() }
    }

    /// Charges for what `owners` may send after a step of `step_bytes`: their credit, and one more step each.
    pub async fn charge(&mut self, owners: usize, step_bytes: usize) -> Result<()> {
        self.received_bytes = self.received_bytes.saturating_add(step_bytes);
        self.largest_step_bytes = self.largest_step_bytes.max(step_bytes);
        let max_bytes = owners.min(OWNERS_AT_ONCE) * (STREAM_CREDIT_BYTES + self.largest_step_bytes);
        keep(&mut self.memory, max_bytes.min(self.received_bytes.saturating_mul(IN_FLIGHT_BYTES_A_RECEIVED_BYTE))).await
    }
}

/// What is done with rows that no other owner could go on from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Uncounted {
    PassOn,
    /// Up to [`MAX_HELD_BYTES`].
    Hold,
    /// If they are more, they are dropped. To give them in order costs more for each key, which only a large answer repays.
    HoldOrAskInOrder,
}

/// What is asked, of whichever nodes own it.
#[derive(Clone)]
struct Question {
    arrangement: ArrangementId,
    name: String,
    span: Span,
    /// See [`Fetch::ticks`].
    ticks: Vec<Time>,
    want: Want,
}

impl Question {
    fn new(arrangement: ArrangementId, name: impl Into<String>, span: Span, want: Want) -> Self {
        Self { arrangement, name: name.into(), span, ticks: Vec::new(), want }
    }
}

/// Whether a read through an index may have failed only because the index is gone, has less history than its relation, or
/// has been emptied: for memory, or for falling behind.
pub(super) fn may_be_the_index(error: &sql::Error) -> bool {
    [SqlState::UNDEFINED_TABLE, OUT_OF_RANGE, SqlState::OUT_OF_MEMORY, SqlState::new(b"55000")]
        .contains(&error.sqlstate)
}

fn interrupted(error: sql::Error) -> sql::Error {
    sql::Error { is_interruption: true, ..error }
}

fn only(key_hash: u64) -> HashRanges {
    HashRange::new(key_hash, key_hash).into()
}

/// The same `answers`, but rows are held back until they are all in, or many, or `is_due`. If an owner has other hot keys
/// by then, only those are given.
fn first_rows_held(
    mut answers: BoxStream<'static, Result<Rows>>,
    is_due: impl Future<Output = ()> + Send + 'static,
) -> BoxStream<'static, Result<Rows>> {
    let answers = async_stream::try_stream! {
        let mut is_due = std::pin::pin!(is_due);
        let (mut held, mut held_bytes, mut has_ended) = (Vec::new(), 0, false);
        while held_bytes < STEP_BYTES && !has_ended {
            let answer = tokio::select! {
                biased;
                answer = answers.try_next() => answer,
                () = &mut is_due, if !held.is_empty() => break,
            };
            match answer? {
                Some(Rows::Scanned(rows)) => {
                    held_bytes += rows.size_bytes();
                    held.push(Rows::Scanned(rows));
                }
                Some(other) => (held, has_ended) = (vec![other], true),
                None => has_ended = true,
            }
        }
        for rows in held {
            yield rows;
        }
        if !has_ended {
            for await rows in answers {
                yield rows?;
            }
        }
    };
    answers.boxed()
}

impl Serving {
    /// The key hashes at which `scan` can find rows, unless one of its keys is hot.
    pub(super) fn key_hashes_of(&self, scan: &Scan) -> Result<HashRanges> {
        let plan = self.core.progress.borrow().catalog.plan();
        homes(&plan.arrangement(scan.arrangement()).ok_or_else(|| dropped(&scan.relation().name))?.schema, scan)
    }

    /// Completes when this node is no longer in `generation`.
    pub(super) async fn left(&self, generation: Generation) {
        self.core
            .until(|progress| {
                progress
                    .local_topology
                    .as_ref()
                    .is_none_or(|local_topology| local_topology.topology.generation != generation)
            })
            .await;
    }

    /// Whether an arrangement may be computed again with other hot keys. A table's are saved.
    fn may_be_laid_out_anew(&self, id: ArrangementId) -> bool {
        let progress = self.core.progress.borrow();
        progress.catalog.plan().arrangement(id).is_some_and(|it| !it.is_table())
    }

    /// Completes a while after it is first awaited. After a new generation it never does, as views may be computed again.
    fn first_rows_are_due(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let core = self.core.clone();
        let generation = move || {
            core.progress.borrow().local_topology.as_ref().map(|local_topology| local_topology.topology.generation)
        };
        let asked_in = generation();
        async move {
            tokio::time::sleep(FIRST_ROWS_WAIT).await;
            if generation() != asked_in {
                std::future::pending().await
            }
        }
    }

    /// The rows of `scan`, or the error of a row that makes its view fail. An index only spares work: if it can't
    /// answer, the relation itself does.
    pub(super) fn gather(self: &Arc<Self>, scan: Arc<Scan>, span: Span) -> SignedStream {
        self.gather_in(Pass::Own, scan, span)
    }

    pub(super) fn gather_in(self: &Arc<Self>, pass: Pass, scan: Arc<Scan>, span: Span) -> SignedStream {
        let mut rows = self.gather_as_planned(pass, scan.clone(), span);
        if !scan.uses_index() {
            return rows;
        }
        let serving = self.clone();
        let rows = async_stream::try_stream! {
            let first = tokio::select! {
                biased;
                first = rows.next() => match first {
                    Some(Err(error)) if may_be_the_index(&error) => None,
                    first => Some(first),
                },
                () = serving.until_index_is_late(scan.arrangement(), span.through) => None,
            };
            let Some(first) = first else {
                drop(rows);
                for await batch in serving.gather_as_planned(pass, Arc::new(scan.without_index()?), span) {
                    yield batch?;
                }
                return;
            };
            let Some(first) = first else { return };
            for await next in stream::iter([first]).chain(rows) {
                match next {
                    Err(error) if error.sqlstate == SqlState::UNDEFINED_TABLE => {
                        let name = &scan.relation().name;
                        Err(interrupted(unavailable(format!("an index of {name} was dropped while it was being read"))))?;
                    }
                    next => yield next?,
                }
            }
        };
        rows.boxed()
    }

    /// Completes if an index is not built, or stays short of `through` for long. Any worker knows that of all its key hashes.
    async fn until_index_is_late(&self, index: ArrangementId, through: Time) {
        let began = Instant::now();
        loop {
            tokio::time::sleep(INDEX_CHECK_SPACING).await;
            let has_waited = began.elapsed() >= MAX_TRAILING_INDEX_WAIT;
            let is_late = move |worker_state: &mut WorkerState| {
                let is_short =
                    worker_state.worker.frontier(index).is_none_or(|frontier| has_waited && frontier < through);
                worker_state.loaded && worker_state.committed >= through && is_short
            };
            if self.workers.ask(0, is_late).await {
                return;
            }
        }
    }

    /// Whether one of this node's workers has let go of an arrangement's `time`. A hold could then save nothing, and
    /// would only keep all later history, so the owners must be asked before one is taken.
    pub(super) async fn seems_gone(&self, arrangement: ArrangementId, time: Time) -> Result<bool> {
        let is_gone = move |worker_state: &mut WorkerState| {
            worker_state.worker.reader(arrangement).is_some_and(|reader| time < reader.since)
        };
        self.core.patiently(self.workers.ask(0, is_gone)).await
    }

    /// Fails unless the owners of its key hashes could give the changes of `scan` over `span`.
    pub(super) async fn check_readable(self: &Arc<Self>, scan: &Scan, span: Span) -> Result<()> {
        let (arrangement, name) = (scan.arrangement(), scan.relation().name.clone());
        let question = Question::new(arrangement, name, span, Want::NoErrors);
        self.clone().ask_owners(question, self.key_hashes_of(scan)?).try_collect::<Vec<_>>().await.map(drop)
    }

    fn gather_as_planned(self: &Arc<Self>, pass: Pass, scan: Arc<Scan>, span: Span) -> SignedStream {
        let follows_the_clock = || self.core.progress.borrow().catalog.plan().follows_the_clock(scan.arrangement());
        let Some(mut after) = span.after.filter(|_| scan.has_times() && follows_the_clock()) else {
            return self.gather_at(Vec::new(), pass, scan, span);
        };
        let serving = self.clone();
        let rows = async_stream::try_stream! {
            let ticks = serving.ticks_between(after, span.through).await?;
            for ticks in ticks.chunks(host::scaled(MAX_TICKS_A_FETCH) as usize) {
                let through = ticks[ticks.len() - 1];
                for await rows in serving.gather_at(ticks.to_vec(), pass, scan.clone(), Span::changes(after, through)) {
                    yield rows?;
                }
                after = through;
            }
        };
        rows.boxed()
    }

    fn gather_at(self: &Arc<Self>, ticks: Vec<Time>, pass: Pass, scan: Arc<Scan>, span: Span) -> SignedStream {
        let serving = self.clone();
        let rows = async_stream::try_stream! {
            let (arrangement, name) = (scan.arrangement(), scan.relation().name.clone());
            let question = |span, want| Question { arrangement, name: name.clone(), span, ticks: ticks.clone(), want };
            if !scan.fallible().is_empty() {
                let errors = match scan.has_times() {
                    true => question(span, Want::NeverErrors),
                    false => question(Span::contents(span.through), Want::NoErrors),
                };
                serving.clone().ask_owners(errors, only(dataflow::error_key_hash())).try_collect::<Vec<_>>().await?;
            }
            // Most scans meet no hot key, so that is tried first. All owners agree, and say so before any row.
            let (mut hot, mut delivered, mut fresh_starts) = (HotKeys::default(), false, 0);
            // A row that moves comes from two owners. If there are too many to add up at once, it takes several passes.
            let mut hashes = HashRange::ALL;
            let mut starting = None;
            let mut in_flight = InFlight::new();
            let members = serving.core.progress.borrow().local_topology.as_ref().map_or(1, |local_topology| local_topology.topology.members.len());
            if scan.keys().is_none() {
                let memory = &serving.memory;
                let room_bytes = || memory.bytes_at(Mark::Deletes).saturating_sub(memory.used_bytes());
                starting = Some(serving.starts.admit(room_bytes).await);
                memory.wait_for(STEP_BYTES, Mark::Full, "this read").await?;
            }
            'ask: loop {
                let has_few_keys = scan.keys().and_then(<[_]>::first).is_none_or(|key| key.len() <= MAX_ROUTED_KEYS);
                let key_hashes =
                    if hot.is_empty() && has_few_keys { serving.key_hashes_of(&scan)? } else { HashRanges::all() };
                let want = Want::Scan(scan.encode()?.into(), hot.clone(), pass, Spines::Both);
                // A filter's rows may be far apart, and a query with a `LIMIT` may need only the first.
                let may_trickle = scan.condenses() && !scan.is_summarized() && pass == Pass::Own;
                let uncounted = match scan.keys() {
                    Some(_) if scan.selects_the_same_rows() => Uncounted::HoldOrAskInOrder,
                    _ if may_trickle => Uncounted::PassOn,
                    _ => Uncounted::Hold,
                };
                let mut answers = serving.clone().ask_until_answered(question(span, want), key_hashes, uncounted);
                if serving.may_be_laid_out_anew(arrangement) {
                    answers = first_rows_held(answers, serving.first_rows_are_due());
                }
                // Held rows are let go between two answers, and the wait must end then, as the reader may go away.
                let mut answers = serving.clone().patiently_each(answers, false);
                let moves = hot.moves_in(span.oldest(), span.through);
                let mut moved = moves.then(|| Tally::within(scan.schema(), hashes)).transpose()?;
                while let Some(answer) = answers.try_next().await? {
                    match (answer, moved.take()) {
                        (Rows::Scanned(rows), Some(tally)) => {
                            moved = Some(tally.add_or_narrow(rows.unpack()?, &serving.memory).await?);
                        }
                        (Rows::Scanned(rows), None) => {
                            if scan.keys().is_none() {
                                serving.memory.wait_for(STEP_BYTES, Mark::Full, "this read").await?;
                            }
                            let owners = scan.keys().and_then(<[_]>::first).map_or(members, |key| key.len().min(members));
                            if !span.is_for_rollback() { in_flight.charge(owners, rows.size_bytes()).await?; }
                            drop(starting.take());
                            delivered = true;
                            yield rows.unpack()?;
                        }
                        (Rows::HotKeys(actual), _) if !delivered && fresh_starts < MAX_FRESH_STARTS => {
                            (hot, fresh_starts) = (actual, fresh_starts + 1);
                            continue 'ask;
                        }
                        _ => Err(interrupted(unavailable(format!("{name} was built again while it was being read"))))?,
                    }
                }
                let next_hashes = moved.as_ref().and_then(Tally::next_hashes);
                for rows in moved.into_iter().flat_map(Tally::into_rows) {
                    yield rows?;
                }
                let Some(next_hashes) = next_hashes else { break };
                (hashes, delivered) = (next_hashes, true);
            }
        };
        rows.boxed()
    }

    /// Waits until every worker has built its part of `relation`.
    pub(crate) async fn built(self: &Arc<Self>, relation: &Relation) -> Result<()> {
        let Some(layout) = &relation.layout else { return Ok(()) };
        let span = Span::contents(self.core.latest().await?.committed);
        let (arrangement, name) = (layout.arrangement, relation.name.clone());
        let question = Question::new(arrangement, name, span, Want::Complete);
        let mut built = std::pin::pin!(self.clone().ask_owners(question, HashRanges::all()).try_collect::<Vec<_>>());
        // A view joins the tick only in a tick, and an idle cluster has few of those.
        let mut wait = FIRST_WAKE_AFTER;
        loop {
            self.core.control.wake();
            match tokio::time::timeout(wait, &mut built).await {
                Ok(answers) => return answers.map(drop),
                Err(_) => wait = (2 * wait).min(MAX_WAKE_SPACING),
            }
        }
    }

    /// A producer's saved batches, in order, as of the last time that this node knows to be committed.
    pub(crate) async fn saved_batches(self: &Arc<Self>, producer: &str) -> Result<Vec<Saved>> {
        self.saved_batches_at(producer, self.core.latest().await?.committed).await
    }

    /// The same as of `time`, which has only just committed.
    pub(crate) async fn saved_batches_at(self: &Arc<Self>, producer: &str, time: Time) -> Result<Vec<Saved>> {
        let span = Span::contents(time);
        let _hold = self.holds.hold(Some(saved::TABLE), span.through);
        let want = Want::Saved(producer.to_owned());
        let question = Question::new(saved::TABLE, "producers", span, want);
        let answers =
            self.clone().ask_owners(question, only(saved::key_hash(producer))).try_collect::<Vec<_>>().await?;
        Ok(answers
            .into_iter()
            .flat_map(|rows| if let Rows::Saved(saved) = rows { saved } else { Vec::new() })
            .collect())
    }

    /// One of the rows that make `view` fail at `time`, which is committed.
    pub(crate) async fn failing_row(
        self: &Arc<Self>,
        view: &Relation,
        time: Time,
    ) -> Result<Option<dataflow::FailingRow>> {
        let Some(layout) = &view.layout else { return Ok(None) };
        let span = Span::contents(time);
        let question = Question::new(layout.arrangement, &view.name, span, Want::FailingRow);
        let answers =
            self.clone().ask_owners(question, only(dataflow::error_key_hash())).try_collect::<Vec<_>>().await?;
        Ok(answers.into_iter().find_map(|rows| if let Rows::FailingRow(row) = rows { row } else { None }))
    }

    /// The number of each producer's last batch as of `time`, which is committed.
    pub(crate) async fn last_numbers(self: &Arc<Self>, time: Time) -> Result<BTreeMap<String, u64>> {
        let (span, want) = (Span::contents(time), Want::LastNumbers);
        let question = Question::new(saved::TABLE, "producers", span, want);
        let answers = self.clone().ask_owners(question, HashRanges::all()).try_collect::<Vec<_>>().await?;
        let numbers = |rows| if let Rows::LastNumbers(numbers) = rows { numbers } else { Vec::new() };
        Ok(answers.into_iter().flat_map(numbers).collect())
    }

    /// The last tick at or before `time`, which is committed.
    pub(super) async fn tick_at(self: &Arc<Self>, time: Time) -> Result<Time> {
        let (span, want) = (Span::contents(time), Want::Tick);
        let question = Question::new(ticks::TABLE, "ticks", span, want);
        match self.clone().ask_owners(question, ticks::key_hash().into()).try_next().await? {
            Some(Rows::Tick(tick)) => Ok(tick),
            _ => Err(sql::Error::internal("an owner did not say when the last tick was")),
        }
    }

    /// The ticks in `(after, through]`, which is committed.
    pub(super) async fn ticks_between(self: &Arc<Self>, after: Time, through: Time) -> Result<Vec<Time>> {
        if let Some(ticks) = self.recent_ticks.between(after, through) {
            return Ok(ticks);
        }
        let span = Span::changes(after, through);
        let question = Question::new(ticks::TABLE, "ticks", span, Want::Ticks);
        let answers = self.clone().ask_owners(question, ticks::key_hash().into());
        answers.map_ok(|rows| if let Rows::Ticks(ticks) = rows { ticks } else { Vec::new() }).try_concat().await
    }

    fn ask_owners(self: Arc<Self>, question: Question, key_hashes: HashRanges) -> BoxStream<'static, Result<Rows>> {
        self.clone().patiently_each(self.ask_until_answered(question, key_hashes, Uncounted::Hold), true)
    }

    /// The wait for each answer is part of the caller's request, however often the question must be put again.
    fn patiently_each(
        self: Arc<Self>,
        mut answers: BoxStream<'static, Result<Rows>>,
        needs_ticks: bool,
    ) -> BoxStream<'static, Result<Rows>> {
        let answers = async_stream::try_stream! {
            while let Some(rows) = self.core.patiently_at_work(answers.try_next(), needs_ticks).await?? {
                yield rows;
            }
        };
        answers.boxed()
    }

    fn ask_until_answered(
        self: Arc<Self>,
        question: Question,
        key_hashes: HashRanges,
        uncounted: Uncounted,
    ) -> BoxStream<'static, Result<Rows>> {
        let answers = async_stream::try_stream! {
            let (mut failing_since, mut earlier) = (None, None);
            // Other reads are many and short, or send few of the rows that they go through.
            let may_be_relayed = question.span.after.is_some() && uncounted != Uncounted::HoldOrAskInOrder;
            let relayed = may_be_relayed.then(|| key_hashes.clone());
            let mut turn = 0;
            let mut parts = Vec::from_iter((!key_hashes.is_empty()).then(|| Part::whole(key_hashes)));
            while !parts.is_empty() {
                let LocalTopology { topology, me, .. } = match failing_since {
                    Some(since) => self.core.serving_again(since).await?,
                    None => self.core.serving().await?,
                };
                let earlier = *earlier.get_or_insert_with(deadline::waited);
                let relays = relayed.as_ref().map(|key_hashes| asked_for(&topology, key_hashes, me.index() + turn));
                turn += 1;
                let asked = |node| relays.as_ref().and_then(|it| it.get(&node).copied()).unwrap_or(Asked { node, is_relay: false });
                let shards_in = |range| topology.shards_in(range).iter().map(|shard| (shard.range, asked(shard.owner.node)));
                let attempts = Vec::from_iter(parts.drain(..).flat_map(|part| part.attempts(shards_in)));
                let (generation, since) = (topology.generation, failing_since);
                let ask = |(Asked { node, is_relay }, attempt)| {
                    let owner = (topology.member(node).address.clone(), is_relay);
                    self.clone().ask_owner(generation, owner, attempt, question.clone(), since, uncounted)
                };
                let mut answers = stream::iter(attempts).flat_map_unordered(OWNERS_AT_ONCE, ask);
                while let Some(answer) = answers.next().await {
                    match answer? {
                        Answer::Rows(rows) => {
                            yield rows;
                            // The time that the reader spends on other owners' rows is no wait for the one that failed.
                            failing_since = failing_since.map(|_| Instant::now());
                        }
                        Answer::Next(part) => {
                            parts.push(part);
                            failing_since = failing_since.map(|_| Instant::now());
                        }
                        Answer::AskAgain { parts: unanswered, last_heard, heard } => {
                            parts.extend(unanswered);
                            let since = last_heard.checked_sub(earlier).unwrap_or(last_heard);
                            failing_since = failing_since.filter(|_| !heard).or(Some(since));
                        }
                    }
                }
            }
        };
        answers.boxed()
    }

    fn ask_owner(
        self: Arc<Self>,
        generation: Generation,
        (owner, is_relay): (Address, bool),
        mut attempt: Attempt,
        Question { arrangement, name, span, ticks, want }: Question,
        failing_since: Option<Instant>,
        uncounted: Uncounted,
    ) -> BoxStream<'static, Result<Answer>> {
        let answers = async_stream::try_stream! {
            let catalog_version = self.core.progress.borrow().catalog_version;
            let subject = Subject { generation, catalog_version, arrangement, name };
            let want = match want {
                Want::Scan(scan, hot, pass, _) => Want::Scan(scan, hot, pass, attempt.spines()),
                want => want,
            };
            let max_held_bytes = if uncounted == Uncounted::PassOn { 0 } else { MAX_HELD_BYTES };
            let can_ask_in_order =
                uncounted == Uncounted::HoldOrAskInOrder && matches!(want, Want::Scan(.., Spines::Both));
            let fetch = Fetch { subject, key_hashes: attempt.key_hashes.clone(), span, ticks, want };
            let (mut has_sent_rows, mut heard, mut last_heard) = (false, false, Instant::now());
            let (mut held, mut uncounted_bytes) = (Vec::new(), 0);
            let mut items = self.network.stream(&owner, if is_relay { RELAY } else { FETCH }, &fetch, OWNER_TIMEOUT);
            let began = failing_since.unwrap_or(last_heard);
            let link_failed = |error: &exchange::Error| {
                if began.elapsed() >= MAX_UNREACHABLE && matches!(error, exchange::Error::Unreachable { .. }) {
                    self.core.control.report(generation, Trouble::Link { peer: owner.clone() });
                }
                unavailable(error)
            };
            let failure = loop {
                let items = match &mut items {
                    Ok(items) => items,
                    Err(error) => break Some(link_failed(error)),
                };
                let item = tokio::select! {
                    // The wait may have run out only because the reader was not listening.
                    biased;
                    item = items.next() => item,
                    error = deadline::too_late(began), if !heard => break Some(error),
                    () = self.left(generation), if !has_sent_rows => break Some(unavailable("nodes have joined or left")),
                };
                let rows = match item.map(|item| item.map_err(|error| link_failed(&error)).flatten()) {
                    Some(Ok(rows)) => rows,
                    end => break end.and_then(Result::err),
                };
                has_sent_rows |= rows.is_some();
                match rows {
                    Some(Rows::Counted(rows, places)) => {
                        let skipped = attempt.receive(places, |row| row_hash(&rows.clone().unpack()?, row))?;
                        if let Some(rows) = rows.skip(skipped)? {
                            yield Answer::Rows(Rows::Scanned(rows));
                        }
                    }
                    Some(Rows::Scanned(rows)) => {
                        uncounted_bytes += rows.size_bytes();
                        held.push(Rows::Scanned(rows));
                    }
                    other => held.extend(other),
                }
                if uncounted_bytes > max_held_bytes && can_ask_in_order {
                    for part in attempt.in_order() {
                        yield Answer::Next(part);
                    }
                    return;
                }
                if uncounted_bytes > max_held_bytes {
                    for rows in held.drain(..) {
                        yield Answer::Rows(rows);
                    }
                }
                (heard, last_heard) = (true, Instant::now());
            };
            match failure {
                None => {
                    for answer in held.into_iter().map(Answer::Rows).chain(attempt.finish()?.map(Answer::Next)) {
                        yield answer;
                    }
                }
                Some(failure) if failure.sqlstate == UNAVAILABLE && uncounted_bytes <= max_held_bytes => {
                    yield Answer::AskAgain { parts: attempt.abandon(), last_heard, heard };
                }
                Some(failure) if failure.sqlstate == OUT_OF_RANGE && attempt.is_resumed() => {
                    Err(unavailable(format!("a node stopped while it sent its part, and no other can go on: {failure}")))?;
                }
                Some(failure) if failure.sqlstate == UNAVAILABLE => Err(interrupted(failure))?,
                Some(failure) => Err(failure)?,
            }
        };
        answers.boxed()
    }
}

enum Answer {
    Rows(Rows),
    /// The owner is done, and this follows.
    Next(Part),
    /// The owner has failed. `heard` says whether it spoke at all.
    AskAgain {
        parts: Vec<Part>,
        last_heard: Instant,
        heard: bool,
    },
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array, RecordBatch};

    use super::super::protocol::Packed;
    use super::*;

    fn rows(count: usize) -> Rows {
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..count as i64));
        Rows::Scanned(Packed::of(&[RecordBatch::try_from_iter([("id", ids)]).unwrap()]).unwrap())
    }

    /// What is given, and after how many milliseconds, if each of `answers` takes 40.
    async fn given(answers: Vec<Rows>) -> Vec<(&'static str, u128)> {
        let began = tokio::time::Instant::now();
        let slowly = |rows| async {
            tokio::time::sleep(Duration::from_millis(40)).await;
            Ok(rows)
        };
        let is_due = async { tokio::time::sleep(FIRST_ROWS_WAIT).await };
        let name = |rows| if let Ok(Rows::Scanned(_)) = rows { "rows" } else { "hot keys" };
        let held = first_rows_held(stream::iter(answers).then(slowly).boxed(), is_due);
        held.map(|rows| (name(rows), began.elapsed().as_millis())).collect().await
    }

    #[test]
    fn a_table_answers_in_place_of_an_index_that_has_been_emptied_for_any_reason() {
        for mark in [repr::OUT_OF_MEMORY_MARK, repr::FELL_BEHIND_MARK, repr::PAUSED_MARK] {
            assert!(may_be_the_index(&sql::Error::from_error_row("t", mark)), "{mark}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_row_is_given_of_a_short_answer_that_another_owner_lays_out_differently() {
        let answers = vec![rows(1), rows(1), Rows::HotKeys(HotKeys::default()), rows(1)];
        assert_eq!(given(answers).await, [("hot keys", 120)]);
    }

    #[tokio::test(start_paused = true)]
    async fn rows_are_held_only_until_they_are_all_in_or_many_or_due() {
        assert_eq!(given(vec![rows(1), rows(1)]).await, [("rows", 80); 2]);
        assert_eq!(given(vec![rows(STEP_BYTES), rows(1)]).await, [("rows", 40), ("rows", 80)]);
        let slow = given(Vec::from_iter((0..5).map(|_| rows(1)))).await;
        assert_eq!(Vec::from_iter(slow.into_iter().map(|(_, ms)| ms)), [140, 140, 140, 160, 200]);
    }
}
