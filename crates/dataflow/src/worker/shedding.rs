//! Fails the view that is to blame when its node runs short of memory, and decides when to try a failed view again.
//!
//! Most views grow with their tables. They are not to blame, and the node refuses writes instead. One that has failed
//! is emptied on all workers like any faulty view, and stays so until there is reason to think that it would fit.
//! One such reason is that the node which emptied it has room again, since something else may have filled that for a moment.
//!
//! A view that has failed, for any reason, gives up its history. Otherwise the rows that made it fail would do so
//! again for as long as they were retained, though they had been retracted.

use std::collections::{BTreeMap, BTreeSet};

use repr::{ArrangementId, OUT_OF_MEMORY_MARK, Time};
use trace::Batch;

use crate::fault::Fault;
use crate::plan::Plan;
use crate::round::{Round, StageSummary};
use crate::saved::SpineId;
use crate::shards::{Arrangements, Shards, ViewState};

/// With no sign that it would now fit, a view is tried again after this long.
const RETRY_MS: u64 = 300_000;
/// Room is such a sign once it has lasted this long.
const ROOM_MS: u64 = 1_000;
/// A view that fails in spite of it is probably too large, so room must last this many times longer for each further attempt.
const ROOM_BACKOFF: u64 = 8;
/// Less than this, freed on one worker, is no such sign.
const MIN_RELIEF_BYTES: usize = 1 << 20;
/// A huge row's retraction is one, however much else there is. It goes on being one for this long, since the row and its
/// retraction both take room until they are merged.
const MERGING_MS: u64 = 10_000;

/// A view merely grows with the tables while it has at most so many rows for each of theirs. Workers' shares differ.
const MAX_ROWS_A_TABLE_ROW: usize = 2;
/// That is, unless its rows are larger than this on average.
const MAX_ORDINARY_ROW_BYTES: usize = 4 << 10;
/// A pass that spills as it should holds up to this many times the work's size: one and a half each in what waits and what is
/// being merged, of its input and again of its output, and two in the rows that it reads and sorts.
const MAX_PASS_FACTOR: usize = 8;
/// Work is not cut finer than so many of the tables' rows, however large those are.
const MIN_WORK_ROWS: usize = 12;

/// How short of memory a node is.
#[derive(Clone, Copy, Debug)]
pub struct Shortage {
    /// One worker's share of the node's limit.
    pub share_bytes: usize,
    /// Whether the node is about to pass its limit, and not only too full for more input.
    pub is_acute: bool,
    /// Whether the worker still moves rows to disk. What a build has put in its spines is then not what fills the node.
    pub can_spill: bool,
}

/// Gives the view that is most to blame a fault, if any is, and says whether it did.
pub(super) fn shed<'a>(
    shortage: Shortage,
    view_of: impl Fn(ArrangementId) -> Option<u64>,
    rounds: impl Iterator<Item = &'a Round>,
    arrangements: &mut Arrangements,
) -> bool {
    let (mut unfinished, mut rebuilding) = (BTreeMap::<ArrangementId, usize>::new(), false);
    for round in rounds {
        rebuilding |= round.is_rebuild;
        round.unfinished_bytes().into_iter().for_each(|(id, bytes)| *unfinished.entry(id).or_default() += bytes);
    }
    let in_rounds = |id| unfinished.get(&id).copied().unwrap_or(0);
    let sizes = Vec::from_iter(arrangements.iter().map(|(id, shards)| (id, shards.stats().live_bytes + in_rounds(id))));
    let Shortage { share_bytes, is_acute, can_spill } = shortage;
    let in_passes = if can_spill { Shards::pending_bytes } else { Shards::unfinished_bytes };
    arrangements.iter().for_each(|(id, shards)| *unfinished.entry(id).or_default() += in_passes(shards));
    let unfinished = |id| unfinished[&id];
    let all_bytes: usize = sizes.iter().map(|(_, bytes)| bytes).sum();
    let (tables, views): (Vec<_>, Vec<_>) = sizes.into_iter().partition(|(id, _)| arrangements[*id].program.is_table());
    let table_bytes: usize = tables.iter().map(|(_, bytes)| bytes).sum();

    let exploded_bytes = (all_bytes / 2).max(3 * table_bytes).max(share_bytes / 8);
    let acute_bytes = share_bytes / 64;
    let table_spines = tables.iter().flat_map(|(id, _)| arrangements[*id].spines());
    let row_bytes = table_spines.map(|(_, spine)| spine.widest_row_bytes()).max().unwrap_or(0);
    let work_bytes = arrangements.work_bytes().max(MIN_WORK_ROWS * row_bytes);
    let pass_bytes = if can_spill { work_bytes.saturating_mul(MAX_PASS_FACTOR) } else { 0 };
    let new_bytes = pass_bytes.max(share_bytes / 16);
    let is_new = |id: ArrangementId| {
        (arrangements[id].frontier().is_none() || arrangements[id].backfills.is_building()) && !rebuilding
    };
    let fault = |what: String, bytes: usize| {
        let taken = bytes.div_ceil(1 << 20);
        Some(Fault(format!("{OUT_OF_MEMORY_MARK}{what} had taken {taken} of one worker's {} MiB", share_bytes >> 20)))
    };
    let table_rows: usize = tables.iter().map(|(id, _)| rows(*id, arrangements)).sum();
    let grows_with_tables = |id: ArrangementId, bytes: usize| {
        let own_rows = rows(id, arrangements);
        let is_ordinary = own_rows <= MAX_ROWS_A_TABLE_ROW * table_rows && bytes <= MAX_ORDINARY_ROW_BYTES * own_rows;
        is_ordinary && !is_acute && !is_new(id)
    };
    // However large a view is, what it has on disk is not what fills the node. Nor is what waits for its turn to go there, since
    // a worker that outruns the disk is made to wait.
    let max_cold_bytes = arrangements.max_cold_bytes();
    let in_memory = |id: ArrangementId| {
        let stats = arrangements[id].stats();
        let is_bound_for_disk = can_spill && !is_acute && stats.cold_bytes < max_cold_bytes;
        stats.resident_bytes - if is_bound_for_disk { stats.spillable_bytes } else { 0 } + unfinished(id)
    };
    let fills_memory = |bytes: usize| !can_spill || bytes > new_bytes;
    let is_to_blame = |&(id, bytes): &(ArrangementId, usize)| {
        let allowed_bytes = if is_acute { Some(acute_bytes) } else { is_new(id).then_some(new_bytes) };
        let has_exploded = bytes > exploded_bytes && fills_memory(in_memory(id)) && !grows_with_tables(id, bytes);
        let is_over = has_exploded || allowed_bytes.is_some_and(|allowed| unfinished(id) > allowed);
        arrangements[id].fault.is_none() && is_over
    };
    if let Some((id, bytes)) = views.iter().copied().filter(is_to_blame).max_by_key(|(_, bytes)| *bytes) {
        arrangements[id].fault = fault(id.to_string(), bytes);
        return true;
    }

    // A view of hundreds of arrangements can fill a node though none of them is large.
    let mut wholes = BTreeMap::<u64, WholeView>::new();
    for (id, bytes) in views {
        let Some(view) = view_of(id) else { continue };
        let whole = wholes.entry(view).or_default();
        whole.arrangements.insert(id);
        whole.bytes += bytes;
        whole.resident_bytes += in_memory(id);
        whole.unfinished_bytes += unfinished(id);
        whole.is_new |= is_new(id);
        whole.has_fault |= arrangements[id].fault.is_some();
    }
    let is_to_blame = |whole: &WholeView| {
        let has_exploded =
            whole.bytes > exploded_bytes && fills_memory(whole.resident_bytes) && (whole.is_new || is_acute);
        let under_way_bytes = if whole.is_new { whole.bytes } else { whole.unfinished_bytes };
        !whole.has_fault && (has_exploded || is_acute && under_way_bytes > acute_bytes)
    };
    let Some(whole) = wholes.into_values().filter(is_to_blame).max_by_key(|whole| whole.bytes) else { return false };
    for &id in &whole.arrangements {
        // The others are emptied because their inputs are.
        let is_first = !arrangements[id].program.inputs.iter().any(|input| whole.arrangements.contains(input));
        if is_first || unfinished(id) > 0 {
            arrangements[id].fault = fault(format!("{id}, with the rest of its view,"), whole.bytes);
        }
    }
    true
}

/// What one worker's views have gained from the work under way, on a node that is too full for inserts. That is mostly their
/// copies of writes that were accepted before, each by its own size.
#[derive(Default)]
pub struct Overflow {
    /// What each view kept when it was first weighed.
    first_bytes: BTreeMap<ArrangementId, usize>,
    gained_bytes: usize,
    /// Whether the gains have turned out not to fit.
    is_limited: bool,
}

impl Overflow {
    pub fn gained_bytes(&self) -> usize {
        self.gained_bytes
    }

    /// Once the shortage `is_acute`, or has cost a view, gives faults to those that have gained most, until the rest have
    /// gained at most `max_bytes`. Otherwise they would leave no room to delete the write. Says whether it gave any.
    pub(super) fn shed<'a>(
        &mut self,
        max_bytes: usize,
        is_acute: bool,
        rounds: impl Iterator<Item = &'a Round>,
        arrangements: &mut Arrangements,
    ) -> bool {
        // What each will take once its rounds have ended and its garbage is gone.
        let sound = arrangements.iter().filter(|(_, it)| !it.program.is_table() && it.fault.is_none());
        let mut kept = BTreeMap::from_iter(sound.map(|(id, it)| (id, it.stats().live_bytes + it.pending_bytes())));
        let mut is_at_work = false;
        for round in rounds {
            is_at_work = true;
            for (id, bytes) in round.unfinished_bytes() {
                kept.entry(id).and_modify(|kept_bytes| *kept_bytes += bytes);
            }
        }
        self.first_bytes.retain(|id, _| kept.contains_key(id));
        let gain = |(id, bytes)| (usize::saturating_sub(bytes, *self.first_bytes.entry(id).or_insert(bytes)), id);
        let mut gains = Vec::from_iter(kept.into_iter().map(gain));
        self.gained_bytes = gains.iter().map(|(bytes, _)| bytes).sum();

        let is_lost =
            |shards: &Shards| shards.fault.as_ref().is_some_and(|Fault(why)| why.starts_with(OUT_OF_MEMORY_MARK));
        self.is_limited |= is_acute || arrangements.iter().any(|(_, shards)| is_lost(shards));
        let is_too_much = self.is_limited && self.gained_bytes > max_bytes;
        if is_too_much {
            let taken = self.gained_bytes.div_ceil(1 << 20);
            gains.sort_unstable();
            while self.gained_bytes > max_bytes
                && let Some((bytes, id)) = gains.pop()
            {
                let why = format!("{id} was among the indexes and views that took {taken} MiB more on a full node");
                arrangements[id].fault = Some(Fault(format!("{OUT_OF_MEMORY_MARK}{why}")));
                self.gained_bytes -= bytes;
            }
        }
        // Gains that have fitted are not to blame for a later shortage.
        let is_settled =
            |shards: &Shards| !shards.is_outside_the_tick() || matches!(shards.view_state, ViewState::Failed { .. });
        if !is_acute && !is_at_work && arrangements.iter().all(|(_, shards)| is_settled(shards)) {
            *self = Overflow::default();
        }
        is_too_much
    }
}

/// All the arrangements that were made for one view.
#[derive(Default)]
struct WholeView {
    arrangements: BTreeSet<ArrangementId>,
    bytes: usize,
    resident_bytes: usize,
    unfinished_bytes: usize,
    /// Whether some of them have yet to be built.
    is_new: bool,
    has_fault: bool,
}

/// The views that have failed for lack of memory and are not yet built again.
#[derive(Default)]
pub(super) struct Shed {
    attempts: BTreeMap<ArrangementId, Attempt>,
    /// When each table last lost a huge row here.
    huge_retractions: BTreeMap<ArrangementId, Time>,
    /// Those that this worker has failed itself. The others' nodes may have had room all along.
    squeezed: BTreeMap<ArrangementId, Squeezed>,
}

/// A view that waits for room on this worker's node.
struct Squeezed {
    /// The last tick at which it was being tried, or the node had no room.
    since: Time,
    wait_ms: u64,
}

impl Squeezed {
    fn has_waited(&self, time: Time) -> bool {
        time.0.saturating_sub(self.since.0) >= self.wait_ms
    }
}

/// What this worker held when a view did not fit.
struct Attempt {
    not_before: Time,
    /// When it was last tried because it might fit.
    tried: Time,
    live_bytes: usize,
    table_rows: Vec<(ArrangementId, usize)>,
}

impl Shed {
    /// Takes note of what the tick at `time` does to the tables.
    pub fn see(&mut self, time: Time, tables: &[(SpineId, Batch)]) {
        let relieved = tables.iter().filter(|(_, batch)| batch.retracts_huge_row());
        self.huge_retractions.extend(relieved.map(|(spine, _)| (spine.table(), time)));
    }

    /// Names the views that might fit now: one of their tables has shrunk or lost a huge row here, or else all that the
    /// worker holds has shrunk, or its node has room again. The stage summary must have this worker's faults.
    pub fn write(&mut self, stage_summary: &mut StageSummary, time: Time, arrangements: &Arrangements) {
        self.write_squeezed(stage_summary, time, arrangements);
        self.huge_retractions.retain(|table, _| arrangements.get(*table).is_some());
        self.attempts.retain(|id, _| arrangements.get(*id).is_some_and(|view| view.failure.is_some()));
        let has_shrunk = |was: usize, is: usize| is < was - was / 8;
        for (id, then) in
            self.attempts.iter().filter(|(id, then)| then.not_before <= time && has_failed(**id, arrangements))
        {
            let fewer_rows = then.table_rows.iter().any(|(table, was)| has_shrunk(*was, rows(*table, arrangements)));
            let mut retractions = then.table_rows.iter().filter_map(|(table, _)| self.huge_retractions.get(table));
            let is_relieved = retractions.any(|at| at.0.saturating_add(MERGING_MS) > then.tried.0);
            if fewer_rows || is_relieved || has_shrunk(then.live_bytes, live_bytes(arrangements) + MIN_RELIEF_BYTES) {
                stage_summary.might_fit.insert(*id);
            }
        }
    }

    fn write_squeezed(&mut self, stage_summary: &mut StageSummary, time: Time, arrangements: &Arrangements) {
        let is_out = |id| arrangements.get(id).is_some_and(|view| view.failure.is_some());
        // One that fails again just after its return has not fitted after all.
        self.squeezed.retain(|&id, squeezed| is_out(id) || !squeezed.has_waited(time));
        for (&id, _) in stage_summary.faults.iter().filter(|(_, why)| why.starts_with(OUT_OF_MEMORY_MARK)) {
            self.squeezed.entry(id).or_insert(Squeezed { since: time, wait_ms: ROOM_MS });
        }
        let has_room = || arrangements.step_memory.as_ref().is_some_and(|memory| memory.is_at_ease());
        for (&id, squeezed) in self.squeezed.iter_mut().filter(|(id, _)| is_out(**id)) {
            if !has_failed(id, arrangements) || !has_room() {
                squeezed.since = time;
            } else if squeezed.has_waited(time) {
                stage_summary.might_fit.insert(id);
                squeezed.wait_ms = RETRY_MS.min(squeezed.wait_ms * ROOM_BACKOFF);
            }
        }
    }

    /// Puts off, or brings forward, the next attempts. Comes once the tick after `previous` has taken in the stage summary's
    /// faults.
    pub fn hear(&mut self, stage_summary: &StageSummary, previous: Time, plan: &Plan, arrangements: &mut Arrangements) {
        for (&id, attempt) in &mut self.attempts {
            if has_failed(id, arrangements) && stage_summary.might_fit.contains(&id) {
                arrangements[id].view_state = ViewState::Failed { retry: previous };
                attempt.tried = previous;
                attempt.table_rows.iter_mut().for_each(|(table, was)| *was = rows(*table, arrangements));
            }
        }
        for (&id, _) in stage_summary.faults.iter().filter(|(_, why)| why.starts_with(OUT_OF_MEMORY_MARK)) {
            let Some(ViewState::Failed { retry }) = arrangements.get_mut(id).map(|view| &mut view.view_state) else {
                continue;
            };
            let not_before = std::mem::replace(retry, Time(previous.0.saturating_add(RETRY_MS)));
            // What counts is the rows that the attempt began with, some of which may have been retracted since.
            let last = self.attempts.remove(&id);
            let tried = last.as_ref().map_or(Time::MIN, |last| last.tried);
            let table_rows = match last {
                Some(last) => last.table_rows.iter().map(|&(id, was)| (id, was.max(rows(id, arrangements)))).collect(),
                None => {
                    let is_table = |id: &ArrangementId| arrangements.get(*id).is_some_and(|it| it.program.is_table());
                    plan.upstream(id)
                        .into_iter()
                        .filter(is_table)
                        .map(|id| (id, insertions(id, arrangements)))
                        .collect()
                }
            };
            self.attempts.insert(id, Attempt { not_before, tried, live_bytes: live_bytes(arrangements), table_rows });
        }
    }
}

/// Has the failed views give up their history before the `committed` time. Reads of those times fail anyway.
pub(super) fn give_up_history(committed: Time, arrangements: &mut Arrangements) {
    let failed = arrangements.outside_the_tick().map(|(id, _)| id).filter(|id| has_failed(*id, arrangements));
    Vec::from_iter(failed).into_iter().for_each(|id| arrangements[id].set_since(committed));
}

fn has_failed(view: ArrangementId, arrangements: &Arrangements) -> bool {
    arrangements.get(view).is_some_and(|view| matches!(view.view_state, ViewState::Failed { .. }))
}

fn live_bytes(arrangements: &Arrangements) -> usize {
    arrangements.iter().map(|(_, shards)| shards.stats().live_bytes).sum()
}

fn rows(table: ArrangementId, arrangements: &Arrangements) -> usize {
    arrangements.get(table).map_or(0, Shards::live_rows)
}

/// A table's rows here, and those whose retractions have yet to meet them.
fn insertions(table: ArrangementId, arrangements: &Arrangements) -> usize {
    let stats = arrangements.get(table).map(|table| table.stats()).unwrap_or_default();
    stats.stored_updates.saturating_sub(stats.negative_updates)
}
