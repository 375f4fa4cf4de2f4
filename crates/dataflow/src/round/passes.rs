//! Takes a background round through the passes that close its view's backfills.
//!
//! Which pass comes next follows from the backfills and the stage summaries alone, so all workers run the same ones. How much a worker
//! covers in a pass is its own choice, which it makes from what its last pass cost and tells in its stage summaries.
//!
//! What a pass makes waits in memory until the pass has ended. So its bytes bound it too, however many passes that takes.

use std::time::Duration;

use repr::{HashRange, HashRanges, Time};
use trace::Read;

use super::allowance::TIME_PER_UPDATE;
use crate::backfills::{Backfills, Pass, Work};
use crate::program::Program;
use crate::shards::{Arrangements, Shards};

/// Nothing is known of what a row costs before the first scan, so that takes this much less than a pass's budget. It is
/// about a hundred rows, or half a second if each takes milliseconds.
const FIRST_SCAN_DIVISOR: usize = 8_192;
/// Reducers run no expressions, so their cost is far less of a guess.
const FIRST_REDUCTION_DIVISOR: usize = 16;
/// A few rows say little about the rest, so a pass covers at most this many times as much as the last.
const MAX_GROWTH: u128 = 16;
/// However costly the last pass seemed, one covers this fraction of what came before it, if that fits. So there are at most some
/// hundreds, and none is long beside the time that the round has lasted.
const MIN_GROWTH_DIVISOR: u128 = 16;

/// A pass ends with a wait for every worker, so it is sized by its time. Still, it reads at most this many times the rows of
/// its budget, which bounds what it holds.
const MAX_ROWS_FACTOR: u64 = 8;
/// A view that keeps pace computes some milliseconds of changes in no more than that. So its first scan needs no trial, and
/// covers the changes of this many times its budget's time, which is two seconds.
const PACED_SCAN_FACTOR: f64 = 4.0;

/// A pass that has made little may have missed a few large rows. So beyond what would fit if the view kept all of its input,
/// a pass covers at most this many times as much as the last.
const MAX_UNSAFE_GROWTH: u128 = 2;

pub(crate) struct Passes {
    backfills: Backfills,
    frontier: Time,
    pub current: Pass,
    /// The key hashes that this worker covers in the current pass.
    pub share: Option<HashRanges>,
    /// Those that all workers cover, as far as their stage summaries have told.
    pub covered: HashRanges,
    /// What the view had cost on this worker when the current pass began.
    work_updates: u64,
    /// The same for [`Shards::sent_bytes`].
    sent_bytes: u64,
    /// What this worker's share of the last pass came to.
    last_bytes: u64,
    /// What the current pass has taken of this worker.
    pub cpu: Duration,
    /// How many key hashes it has covered in earlier passes of the same kind and times.
    earlier_width: u128,
}

impl Passes {
    /// `None` if there are no gaps.
    pub fn new(backfills: Backfills, frontier: Time, program: &Program) -> Option<Passes> {
        let current = backfills.next_pass(frontier, program)?;
        Some(Passes {
            backfills,
            frontier,
            current,
            share: None,
            covered: HashRanges::empty(),
            work_updates: 0,
            sent_bytes: 0,
            last_bytes: 0,
            cpu: Duration::ZERO,
            earlier_width: 0,
        })
    }

    /// Whether a reducer's input is only staged in the current pass.
    pub fn is_staging(&self) -> bool {
        self.current.is_staging(&self.covered)
    }

    /// Chooses this worker's share of the current pass, to cost about `budget_updates`.
    pub fn begin(&mut self, view: &Shards, arrangements: &Arrangements, budget_updates: usize) {
        if view.program.step.is_some() {
            // Any of a recursion's rows may rest on any other, so its levels are its only cuts.
            self.share = Some(HashRanges::clone(&arrangements.owned));
            return;
        }
        let last_width = self.share.take().map_or(0, |share| share.width());
        let last_updates = view.work_updates - std::mem::replace(&mut self.work_updates, view.work_updates);
        let last_cost = cost_updates(last_updates, std::mem::take(&mut self.cpu));
        self.sent_bytes = view.sent_bytes;
        let budget_bytes = arrangements.work_bytes();
        let (open, min_width, safe_width) = match &self.current.work {
            Work::Scan { unscanned, .. } => {
                let inputs = view.program.inputs.iter().filter_map(|input| arrangements.get(*input));
                let changes =
                    Read { after: self.current.from.complete_through(), ..Read::contents(self.current.upper) };
                let spines = Vec::from_iter(inputs.flat_map(Shards::spines).map(|(_, spine)| spine.snapshot()));
                let updates = spines.iter().map(|spine| spine.stored_updates(&changes)).sum();
                let bytes = spines.iter().map(|spine| spine.bytes_within(HashRange::ALL, changes.after)).sum();
                let first_updates = match self.current.from.complete_through() {
                    Some(after) if view.keeps_pace && last_width == 0 => {
                        paced_updates(updates, Duration::from_millis(self.current.upper.0 - after.0), budget_updates)
                    }
                    _ => 0,
                };
                let min_updates = first_updates.max(budget_updates / FIRST_SCAN_DIVISOR);
                let min_width = width_of(min_updates, updates, &arrangements.owned);
                let safe_width = width_of(budget_bytes, bytes, &arrangements.owned);
                (unscanned.intersection(&arrangements.owned), min_width, safe_width)
            }
            Work::Reduce => {
                let open = self.current.key_hashes.intersection(&arrangements.owned);
                let staged = view.staged_stats();
                let min_width = width_of(budget_updates / FIRST_REDUCTION_DIVISOR, staged.stored_updates, &open);
                // A reducer may keep its input, and give as much again.
                let safe_width = width_of(budget_bytes / 2, staged.stored_bytes, &open);
                (open, min_width, safe_width)
            }
        };
        let affordable_width = match last_cost {
            // A few changes in large merged batches leave most narrow passes empty, however small the budget.
            0 if self.current.from.complete_through().is_some() => u128::MAX,
            _ => last_width * budget_updates as u128 / u128::from(last_cost.max(1)),
        };
        self.earlier_width += last_width;
        let min_width = min_width.max(self.earlier_width / MIN_GROWTH_DIVISOR);
        let fitting_width = (last_width * budget_bytes as u128).checked_div(self.last_bytes.into());
        let max_width = safe_width.max(MAX_UNSAFE_GROWTH * last_width).min(fitting_width.unwrap_or(u128::MAX));
        let width = affordable_width.min(MAX_GROWTH * last_width).max(min_width);
        self.share = Some(open.prefix(width.min(max_width.max(1))));
    }

    /// Ends the current pass, in the `view` too if this worker still has it. Says whether another follows.
    pub fn end(&mut self, view: Option<&mut Shards>, program: &Program) -> bool {
        let covered = std::mem::take(&mut self.covered);
        self.backfills.end_pass(&self.current, &covered, self.frontier, program);
        if let Some(view) = view {
            self.last_bytes = match self.current.work {
                Work::Scan { .. } => view.sent_bytes - self.sent_bytes,
                Work::Reduce => view.made_bytes() as u64,
            };
            view.end_pass(&self.current, &covered, self.backfills.clone(), self.frontier);
        }
        let Some(next) = self.backfills.next_pass(self.frontier, program) else { return false };
        let kind = |pass: &Pass| (pass.work == Work::Reduce, pass.upper);
        if kind(&next) != kind(&self.current) {
            self.share = None;
            self.earlier_width = 0;
            self.last_bytes = 0;
        }
        self.current = next;
        true
    }
}

/// What a pass that read so many `updates` in `cpu` counts as. Where the clock stands still, only rows count.
fn cost_updates(updates: u64, cpu: Duration) -> u64 {
    if cpu.is_zero() {
        return updates;
    }
    (cpu.div_duration_f64(TIME_PER_UPDATE) as u64).clamp(updates.div_ceil(MAX_ROWS_FACTOR), updates)
}

/// How many of the `updates` that came within `span` the first scan of a view that keeps pace may read.
fn paced_updates(updates: usize, span: Duration, budget_updates: usize) -> usize {
    let share = PACED_SCAN_FACTOR * budget_updates as f64 * TIME_PER_UPDATE.div_duration_f64(span);
    ((share * updates as f64) as usize).min(budget_updates)
}

/// How much of `key_hashes`, over which `all_updates` are spread, has about so many `updates`, and at least one.
fn width_of(updates: usize, all_updates: usize, key_hashes: &HashRanges) -> u128 {
    (key_hashes.width() * updates.max(1) as u128).div_ceil(all_updates.max(1) as u128)
}
